//! Channels that are open and never used: dead weight for the ledger, paid for like any others.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tollgate_protocol::RelayId;
use tollgate_uplink::Backoff;
use tollgate_wallet::{Usage, Wallet};

use super::Testbed;
use crate::population::Member;

const OPENED_AT_ONCE: usize = 64;

/// Opens this host's share of them, to the relays that are here. They have until the warm-up ends, or
/// the first epoch if there is none.
pub fn open(testbed: &Arc<Testbed>) -> anyhow::Result<()> {
    let scenario = &testbed.setup.scenario;
    let timetable = testbed.timetable();
    let founders = scenario.size.relays;
    let here =
        |place: &usize| testbed.layout.has(&testbed.setup.all, Member::Relay(place % founders));
    let places: Vec<_> =
        (0..scenario.size.idle_channels).filter(|index| founders > 0 && here(index)).collect();
    if places.is_empty() {
        return Ok(());
    }
    let relay = |index| testbed.setup.key(Member::Relay(index)).id();
    let relays: Vec<RelayId> = (0..founders).map(relay).collect();
    let key = testbed.setup.idle_key(testbed.layout.here);
    let folder = testbed.setup.memory().join("idle");
    let uplink = testbed.observer.uplink();
    let deadline = timetable.until(scenario.warmup_epochs.max(1) as f64);
    let opened = testbed.observer.run(async move {
        let wallet = &Wallet::open(key, &folder, uplink)?;
        let size = wallet.least_size();
        wallet.expect(Usage::Client { has_two_lanes: false });
        let relays = &relays;
        let open = |place: usize| async move {
            let mut backoff = Backoff::default();
            while wallet.open_channel(relays[place % founders], size).await.is_err() {
                backoff.pause().await;
            }
        };
        let all = stream::iter(places).for_each_concurrent(OPENED_AT_ONCE, open);
        anyhow::Ok(tokio::time::timeout(deadline, all).await.is_ok())
    })??;
    anyhow::ensure!(opened, "they could not all be opened during the warm-up");
    Ok(())
}
