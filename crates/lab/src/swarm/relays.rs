//! A swarm's relays.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tollgate_checker::system_time;
use tollgate_protocol::{
    ByteCount, ChannelTerms, Claims, Epoch, Receipt, Signed, Transaction, TxResult,
};
use tollgate_relay::{Config, RelayHooks, SettledEpoch, submit_claims};
use tollgate_uplink::Uplink;

use super::batch::{Context, Event};
use crate::rig::Keys;

/// The channel on which a relay is paid.
pub(super) fn channel(keys: &Keys, index: usize) -> ChannelTerms {
    let id = keys.of("channel", index).id();
    let relay = keys.of("relay", index).id();
    ChannelTerms { id, relay, deposit: ByteCount(1 << 30), expires: Epoch(144) }
}

pub(super) async fn run_relay(context: Arc<Context>, index: usize) -> anyhow::Result<()> {
    let Context { network, endpoints, keys, data, joining } = &*context;
    sleep(joining.mul_f64(rand::random())).await;
    let began = Instant::now();
    let address = IpAddr::from(Ipv4Addr::new(127, 1 + (index % 254) as u8, (index / 254) as u8, 1));
    let uplink = Uplink::direct(network.clone(), endpoints, Some(address));
    let config = Config {
        data: data.join(index.to_string()),
        listen: (address, 0).into(),
        source: Some(address),
        claim_mbps: 10.0,
        ..Config::default()
    };
    let (tell, mut paid) = watch::channel(None);
    let on_paid = Arc::new(move |settled: &SettledEpoch| {
        tell.send_replace(Some((settled.summary.epoch, system_time())));
    });
    let hooks = RelayHooks { on_paid: Some(on_paid), ..RelayHooks::default() };
    let key = keys.of("relay", index);
    let relay = tollgate_relay::start_with(config, key.clone(), uplink.clone(), hooks)?;
    relay.listed().await;
    Event::Listed { after_s: began.elapsed().as_secs_f64() }.print();

    let payer = keys.of("channel", index);
    loop {
        let Some(tip) = uplink.latest().filter(|tip| tip.epoch_ends > system_time()) else {
            sleep(Duration::from_secs(1)).await;
            continue;
        };
        let receipt = *Receipt::sign(network.id(), &payer, ByteCount(1_000 * tip.epoch.next().0));
        let claims = Claims { receipts: vec![receipt], close: Vec::new() };
        let claims = Transaction::Claims(Signed::new(network.id(), &key, claims));
        sleep(Duration::from_millis(tip.epoch_ends.ms_since(system_time()))).await;
        let saved_in = submit(&uplink, claims).await;
        let covering = paid.wait_for(|paid| paid.is_some_and(|(epoch, _)| epoch >= saved_in));
        if let Some((_, at)) = *covering.await? {
            let wait_s = at.ms_since(tip.epoch_ends) as f64 / 1e3;
            Event::Paid { epoch: tip.epoch, wait_s }.print();
        }
    }
}

/// Submits claims until they are saved, and returns the epoch in which they count.
async fn submit(uplink: &Uplink, claims: Transaction) -> Epoch {
    loop {
        if let Ok(answer) = submit_claims(uplink, claims.clone()).await
            && let TxResult::Saved { epoch, .. } = answer.result
        {
            return epoch;
        }
    }
}
