//! Tables for whoever tunes the system: every prober's report beside the truth, and what links carried.

use std::collections::HashMap;
use std::fmt::Write;

use tollgate_protocol::{ProberId, Rate};

use super::Setup;
use super::net::LinkUse;
use super::observation::{Observation, Observations};
use crate::measures::Histories;
use crate::population::Member;

const HEADINGS: &str = "epoch,relay,cheat,link_mbps,queue_ms,claim_mbps,paid_bytes,score_mbps,reason,\
                        prober_mbps,prober_is_ring,vote_mbps,status,pull_mbps\n";

/// The content of `votes.csv`.
pub fn table(setup: &Setup, seen: &Observations) -> anyhow::Result<String> {
    let prober = |(index, prober)| (setup.key(Member::Prober(index)).id(), prober);
    let probers: HashMap<ProberId, _> = setup.all.probers.iter().enumerate().map(prober).collect();
    let mbps = |rate: Option<Rate>| {
        rate.map(|rate| format!("{:.2}", rate.0 as f64 / 1e6)).unwrap_or_default()
    };
    let relays = setup.relays_by_id();
    let mut table = HEADINGS.to_owned();
    for settled in &seen.settled {
        let paid: HashMap<_, _> =
            settled.payouts.iter().map(|payout| (payout.relay, payout.paid_bytes.0)).collect();
        for row in &settled.measurements {
            let Some(&index) = relays.get(&row.relay) else { continue };
            let relay = &setup.all.relays[index];
            let cheat =
                relay.traits.adversary_in(&setup.scenario).map_or("", |adversary| &adversary.name);
            let paid = paid.get(&row.relay).copied().unwrap_or(0);
            let [claim, score] = [Some(row.claim_bps), row.capacity_bps].map(mbps);
            let epoch = settled.summary.epoch;
            let link = relay.up_mbps;
            let queue = relay.queue_ms;
            let reason = row.reason;
            for report in &row.reports {
                let Some(prober) = probers.get(&report.prober) else { continue };
                let [found, pull] = [Some(report.bps), report.pull_bps].map(mbps);
                write!(
                    table,
                    "{epoch},{index},{cheat},{link:.2},{queue},{claim},{paid},{score},{reason:?},"
                )?;
                writeln!(
                    table,
                    "{},{},{found},{:?},{pull}",
                    prober.mbps, prober.traits.ring, report.status
                )?;
            }
        }
    }
    Ok(table)
}

/// The content of `links.csv`, in bytes: what each link could carry in each epoch, the users' payload
/// that it carried, and all that it sent.
pub fn links(setup: &Setup, seen: &Observations, histories: &Histories) -> anyhow::Result<String> {
    let mut table = format!("epoch,relay,capacity,payload,{}\n", LinkUse::KINDS.join(","));
    for observation in &seen.observations {
        let Observation::Sent { link, epoch, bytes } = observation else { continue };
        let Some(record) = histories[*link].epochs.get(*epoch) else { continue };
        let capacity = record.link_bps / 8.0 * setup.scenario.size.epoch_s;
        let sent: Vec<_> = bytes.iter().map(u64::to_string).collect();
        let payload = record.delivered_bytes;
        writeln!(table, "{epoch},{link},{capacity:.0},{payload},{}", sent.join(","))?;
    }
    Ok(table)
}
