//! Teams of real probers on shaped links, with liars among them.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

#[allow(dead_code, reason = "the census's tests use the rest")]
mod shaped;

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_prober::{Conduct, Config, MeasurerConfig, Trace};
use tollgate_protocol::*;
use tollgate_relay::RelayHooks;

use self::shaped::{World, simulate};

const FIRST_RELAY: u8 = 10;
const FIRST_PROBER: u8 = 100;

/// How a prober treats the relays that it is against.
#[derive(Default)]
struct Smear {
    victims: BTreeSet<RelayId>,
    /// Whether it also calls its own probes failed. As a partner it fetches nothing.
    as_lead: bool,
}

impl Conduct for Smear {
    fn report(&self, _: Epoch, report: Report) -> Option<Report> {
        if !self.as_lead || !self.victims.contains(&report.relay) {
            return Some(report);
        }
        let pull_bps = report.pull_bps.map(|_| Rate::ZERO);
        Some(Report { pull_bps, ..Report::failed(report.relay, ProbeStatus::Corrupt) })
    }

    fn partner_fetch(&self, _: Epoch, relay: RelayId, asked: ByteCount) -> ByteCount {
        if self.victims.contains(&relay) { ByteCount::ZERO } else { asked }
    }

    fn partner_count(&self, _: Epoch, relay: RelayId, _: ByteCount, came: Trace) -> Trace {
        if self.victims.contains(&relay) { Trace::default() } else { came }
    }
}

impl World {
    fn relay(&mut self, index: u8, mbps: f64) -> RelayId {
        self.relays(&[FIRST_RELAY + index], mbps, mbps, &RelayHooks::default())[0]
    }

    fn prober(&mut self, index: u8, link_mbps: f64, conduct: impl Conduct) {
        let measurer = MeasurerConfig { link_mbps, ..MeasurerConfig::default() };
        let config = Config { measurer, ..Config::default() };
        self.start_prober(FIRST_PROBER + index, link_mbps, config, Arc::new(conduct));
    }
}

/// `scenarios/lying-partners.toml` at half its rates, with no users and no cheats. It prints every row.
///
/// `LIES` is `none`, `partners` or `all`, and `TOLLGATE_SEED` draws another run.
#[test]
#[ignore = "a measurement, for journal/lying-partners.md"]
fn what_a_tenth_of_the_probers_take_from_the_fastest_relays() {
    const LINKS: [f64; 16] =
        [12., 12., 12., 12., 12., 12., 12., 6., 6., 6., 6., 6., 4., 4., 4., 4.];
    simulate(Params::for_epoch_ms(75_000), 0.0, |world| {
        let lies = std::env::var("LIES").unwrap_or("all".to_owned());
        let relays = Vec::from_iter((0..).zip(LINKS).map(|(index, mbps)| world.relay(index, mbps)));
        for index in 0..40 {
            let is_liar = index % 11 == 0 && lies != "none";
            let victims = relays.iter().take(if is_liar { 7 } else { 0 }).copied().collect();
            let mbps = if index % 5 == 0 { 20.0 } else { 5.0 };
            world.prober(index, mbps, Smear { victims, as_lead: lies == "all" });
        }
        for epoch in 1..8 {
            let (rows, payouts) = world.tables(Epoch(epoch));
            for (row, payout) in rows.iter().zip(payouts) {
                let index = relays.iter().position(|&relay| relay == row.relay).unwrap();
                let share = |rate: Rate| (rate.0 as f64 / 1e4 / LINKS[index]).round();
                let probes = Vec::from_iter(row.reports.iter().map(|report| share(report.bps)));
                let pulls = row.reports.iter().filter_map(|report| report.pull_bps.map(share));
                println!(
                    "epoch {epoch} relay {index} score {} link-seconds {:.1} unrefunded {} {:?} {probes:?} {:?}",
                    share(row.capacity_bps.unwrap_or_default()),
                    payout.probe_bytes.0 as f64 * 8e-6 / LINKS[index],
                    payout.signed_bytes.saturating_sub(payout.probe_bytes).0,
                    row.reason,
                    Vec::from_iter(pulls),
                );
            }
        }
    });
}
