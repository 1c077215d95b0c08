//! A relay's process.

use std::net::Ipv4Addr;
use std::sync::Arc;

use tollgate_protocol::codec;
use tollgate_relay::{Config, Relay, RelayHooks};

use super::MemberContext;
use super::claims::Claims;
use crate::attack::Operator;
use crate::live::Observation;
use crate::live::address::RELAY_PORT;

/// Runs the relay in this place until `stop`.
pub async fn run(
    context: &MemberContext,
    index: usize,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let claims = Claims::new(context, index);
    let routes: Vec<_> = context.routes().into_iter().map(|route| claims.watch(route)).collect();
    let watcher = claims.clone();
    let hooks = RelayHooks {
        on_receipt: Some(Arc::new(move |receipt| watcher.given(receipt))),
        ..RelayHooks::default()
    };
    let drained = async {
        context.timetable().await.reach(context.setup.scenario.epochs as f64 + 1.0).await;
        claims.close();
        std::future::pending().await
    };
    let mut stop = std::pin::pin!(stop);
    let mut drained = std::pin::pin!(drained);
    let operator = Operator::new(context, index).await?;
    loop {
        let relay = operator.start(config(context, index)?, routes.clone(), hooks.clone()).await?;
        context.answering();
        let changes_key = tokio::select! {
            () = &mut stop => false,
            () = relay.failed() => false,
            () = recommend(context, index, &relay) => false,
            () = &mut drained => false,
            () = operator.act(&relay) => true,
        };
        relay.stop().await?;
        if !changes_key {
            return Ok(());
        }
    }
}

fn config(context: &MemberContext, index: usize) -> anyhow::Result<Config> {
    let relay = &context.setup.all.relays[index];
    let source = context.source();
    // Identities that share an address each need a port.
    let port = if relay.link == index || source.is_some() {
        RELAY_PORT
    } else {
        10_000 + (index % 20_000) as u16
    };
    let mut config = Config {
        data: context.data(),
        listen: (source.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), context.port(port)).into(),
        source,
        public_address: relay.replay_mbps.map(|_| format!("{}:{RELAY_PORT}", context.address(0))),
        claim_mbps: relay.claim_mbps,
        ..Config::default()
    };
    config.exit.enabled = relay.exit;
    context.setup.spec.tune("relay", config)
}

/// Keeps the host told of how to reach it, for the invitations that users pass around.
async fn recommend(context: &MemberContext, index: usize, relay: &Relay) {
    let mut told = None;
    loop {
        let contact = relay.listed().await;
        if told.replace(contact.clone()).as_ref() != Some(&contact) {
            context.observe(&Observation::Listening {
                relay: index,
                contact: codec::encode(&contact),
            });
        }
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
}
