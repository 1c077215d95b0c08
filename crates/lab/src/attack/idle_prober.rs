//! Reports without probing, and stakes all that it earns.
//!
//! It reports what the roster expects of each relay, so that its reports agree with the others'. If it
//! is the ring's, the ring's relays also sign for probes that it never made. Pay that is not collected
//! counts as stake in the draw, so it never collects any.

use std::time::Duration;

use anyhow::Context;
use tollgate_prober::UndisclosedChannels;
use tollgate_protocol::{
    Action, Amount, ByteCount, Delivery, Draw, ProbeStatus, Rate, RelayId, Report, Reports, Role,
    Signed, Transaction,
};

use super::{AttackEvent, Attacker};

/// Declaring a link costs nothing, and slow probers are passed over in the draw.
const DECLARED_LINK: Rate = Rate(1_000_000_000_000);

/// Runs until something fails.
pub(super) async fn round(attacker: &Attacker) -> anyhow::Result<()> {
    let uplink = attacker.uplink();
    let bond = async || {
        let account = uplink.account(attacker.key.id()).await?;
        anyhow::Ok(account.bonds.into_iter().find(|bond| bond.role == Role::Prober))
    };
    let least = Amount(
        (attacker.network.params().prober_stake.0 as f64 * attacker.attack_target.stakes) as u64,
    );
    let stake = bond().await?.map_or(least, |bond| bond.stake);
    let order =
        uplink.sign_order(&attacker.key, Action::Prober { stake, link: DECLARED_LINK }).await?;
    uplink.submit(order).await?;

    // Its first epoch is not counted, since it may be paid there for real work.
    let mut before = None;
    loop {
        let epoch = uplink.tip().await?.epoch;
        let draw = uplink.draw(epoch).await?.verify(&attacker.network)?;
        let reports = report(attacker, &draw).await?;
        while uplink.tip().await?.settled < Some(epoch) {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let total = bond().await?.context("its bond is gone")?.earned;
        let earned = total.saturating_sub(before.replace(total).unwrap_or(total));
        (attacker.tell)(AttackEvent::Idled { reports, earned: earned.0 });
    }
}

/// Reports on every relay that it is drawn for, and returns how many those were.
async fn report(attacker: &Attacker, draw: &Draw) -> anyhow::Result<usize> {
    let network = attacker.network.id();
    let epoch = draw.roster().epoch;
    let mut assigned = Vec::new();
    for (group, place) in draw.duties(attacker.key.id()) {
        assigned.extend(draw.members(group).map(|relay| (relay, group.orders_pull(place))));
    }
    let uplink = attacker.uplink();
    for batch in assigned.chunks(Transaction::MAX_ITEMS / 4) {
        let undisclosed = UndisclosedChannels::default();
        let mut reports = Vec::new();
        for &(relay, with_pull) in batch {
            let bps = relay.expected.min(relay.claim);
            reports.push(Report {
                bps,
                pull_bps: with_pull.then_some(bps),
                ..Report::failed(relay.id, ProbeStatus::Measured)
            });
            let friends = &attacker.attack_target.friends;
            if let Some(friend) = friends.iter().find(|key| key.id::<RelayId>() == relay.id) {
                let bytes = ByteCount(
                    relay.least_probe(attacker.network.params(), relay.expected, with_pull).0 + 1,
                );
                let channel = attacker.open(relay.id, bytes.0).await?;
                attacker.recorder.signed(channel.terms.id, bytes);
                let delivery = Delivery { channel: channel.terms.id, bytes };
                undisclosed.add(channel.key, bytes, Some(Signed::new(network, friend, delivery)));
            }
        }
        let channels = undisclosed.take().sign(network, attacker.key.id(), epoch);
        let reports = Reports { epoch, ticket: None, reports, channels };
        let signed = Signed::new(network, &attacker.key, reports);
        uplink.submit(Transaction::Reports(signed)).await.context("its reports were not taken")?;
    }
    Ok(assigned.len())
}
