//! Reports without probing, and stakes all that it earns.
//!
//! It reports what the roster expects of each relay, so that its votes agree with the others'. If it
//! is the ring's, the ring's relays also sign for probes that it never made. Pay that is not collected
//! counts as stake in the draw, so it never collects any.

use std::time::Duration;

use anyhow::Context;
use tollgate_prober::Unnamed;
use tollgate_protocol::{
    Action, Amount, ByteCount, Delivery, Draw, Finding, Rate, RelayId, Report, Reports, Role,
    Signed, Transaction,
};

use super::{Deed, Rogue};

/// Declaring a link costs nothing, and slow probers are passed over in the draw.
const DECLARED_LINK: Rate = Rate(1_000_000_000_000);

/// Runs until something fails.
pub(super) async fn round(rogue: &Rogue) -> anyhow::Result<()> {
    let uplink = rogue.uplink();
    let bond = async || {
        let account = uplink.account(rogue.key.id()).await?;
        anyhow::Ok(account.bonds.into_iter().find(|bond| bond.role == Role::Seat))
    };
    let least = Amount((rogue.network.params().seat_stake.0 as f64 * rogue.quarry.stakes) as u64);
    let stake = bond().await?.map_or(least, |bond| bond.stake);
    let order = uplink.sign_order(&rogue.key, Action::Seat { stake, link: DECLARED_LINK }).await?;
    uplink.submit(order).await?;

    // Its first epoch is not counted, since it may be paid there for real work.
    let mut before = None;
    loop {
        let epoch = uplink.tip().await?.epoch;
        let draw = uplink.draw(epoch).await?.verify(&rogue.network)?;
        let reports = report(rogue, &draw).await?;
        while uplink.tip().await?.settled < Some(epoch) {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let total = bond().await?.context("its bond is gone")?.earned;
        let earned = total.saturating_sub(before.replace(total).unwrap_or(total));
        (rogue.tell)(Deed::Idled { reports, earned: earned.0 });
    }
}

/// Reports on every relay that it is drawn for, and returns how many those were.
async fn report(rogue: &Rogue, draw: &Draw) -> anyhow::Result<usize> {
    let network = rogue.network.id();
    let epoch = draw.roster().epoch;
    let mut assigned = Vec::new();
    for (group, place) in draw.duties(rogue.key.id()) {
        assigned.extend(draw.members(group).map(|relay| (relay, group.orders_pull(place))));
    }
    let uplink = rogue.uplink();
    for batch in assigned.chunks(Transaction::MAX_ITEMS / 4) {
        let unnamed = Unnamed::default();
        let mut reports = Vec::new();
        for &(relay, with_pull) in batch {
            let bps = relay.expected.min(relay.claim);
            reports.push(Report {
                bps,
                pull_bps: with_pull.then_some(bps),
                ..Report::failed(relay.id, Finding::Measured)
            });
            let friends = &rogue.quarry.friends;
            if let Some(friend) = friends.iter().find(|key| key.id::<RelayId>() == relay.id) {
                let bytes = ByteCount(
                    relay.least_probe(rogue.network.params(), relay.expected, with_pull).0 + 1,
                );
                let channel = rogue.open(relay.id, bytes.0).await?;
                rogue.recorder.signed(channel.terms.id, bytes);
                let delivery = Delivery { channel: channel.terms.id, bytes };
                unnamed.add(channel.key, bytes, Some(Signed::new(network, friend, delivery)));
            }
        }
        let channels = unnamed.take().sign(network, rogue.key.id(), epoch);
        let reports = Reports { epoch, ticket: None, reports, channels };
        let signed = Signed::new(network, &rogue.key, reports);
        uplink.submit(Transaction::Reports(signed)).await.context("its reports were not taken")?;
    }
    Ok(assigned.len())
}
