//! A relay's process.

use std::net::Ipv4Addr;
use std::sync::Arc;

use tollgate_protocol::codec;
use tollgate_relay::{Config, Relay, RelayHooks};

use super::Part;
use super::claims::Claims;
use crate::attack::Operator;
use crate::live::Note;
use crate::live::address::RELAY_PORT;

/// Runs the relay in this place until `stop`.
pub async fn run(part: &Part, index: usize, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let claims = Claims::new(part, index);
    let routes: Vec<_> = part.routes().into_iter().map(|route| claims.watch(route)).collect();
    let watcher = claims.clone();
    let hooks = RelayHooks {
        on_receipt: Some(Arc::new(move |receipt| watcher.given(receipt))),
        ..RelayHooks::default()
    };
    let drained = async {
        part.timetable().await.reach(part.cast.scenario.epochs as f64 + 1.0).await;
        claims.close();
        std::future::pending().await
    };
    let mut stop = std::pin::pin!(stop);
    let mut drained = std::pin::pin!(drained);
    let operator = Operator::new(part, index).await?;
    loop {
        let relay = operator.start(config(part, index)?, routes.clone(), hooks.clone()).await?;
        part.answering();
        let changes_key = tokio::select! {
            () = &mut stop => false,
            () = relay.failed() => false,
            () = recommend(part, index, &relay) => false,
            () = &mut drained => false,
            () = operator.act(&relay) => true,
        };
        relay.stop().await?;
        if !changes_key {
            return Ok(());
        }
    }
}

fn config(part: &Part, index: usize) -> anyhow::Result<Config> {
    let relay = &part.cast.all.relays[index];
    let source = part.source();
    // Identities that share an address each need a port.
    let port = if relay.link == index || source.is_some() {
        RELAY_PORT
    } else {
        10_000 + (index % 20_000) as u16
    };
    let mut config = Config {
        data: part.data(),
        listen: (source.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), part.port(port)).into(),
        source,
        public_address: relay.replay_mbps.map(|_| (part.address(0), RELAY_PORT).into()),
        claim_mbps: relay.claim_mbps,
        ..Config::default()
    };
    config.exit.enabled = relay.exit;
    part.cast.script.tune("relay", config)
}

/// Keeps the host told of how to reach it, for the invitations that users pass around.
async fn recommend(part: &Part, index: usize, relay: &Relay) {
    let mut told = None;
    loop {
        let contact = relay.listed().await;
        if told.replace(contact.clone()).as_ref() != Some(&contact) {
            part.note(&Note::Listening { relay: index, contact: codec::encode(&contact) });
        }
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
}
