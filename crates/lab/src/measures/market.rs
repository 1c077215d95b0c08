//! How well traffic and pay follow honest relays' links, and how long users wait for transfers.

use std::collections::HashSet;

use super::{RelayHistory, Run, ratio};
use crate::population::Member;
use crate::report::Measures;
use crate::scenario::EventKind;

/// A transfer that is longer than this is timed.
pub const TIMED_TRANSFER_BYTES: u64 = 256_000;

/// The time by which `share` of transfers finish, by the Kaplan-Meier estimator.
///
/// Each is `(seconds, finished)`. One that was still going when its session ended shows only that it
/// took longer than that, and leaving such transfers out would hide the slowest. If too few finish
/// to reach `share`, this is the longest wait seen.
pub fn completion_time(transfers: &[(f32, bool)], share: f64) -> Option<f64> {
    let mut sorted = transfers.to_vec();
    sorted.sort_by(|a, b| a.0.total_cmp(&b.0).then(b.1.cmp(&a.1)));
    let mut still_going = 1.0;
    for (place, &(seconds, finished)) in sorted.iter().enumerate() {
        if finished {
            still_going *= 1.0 - 1.0 / (sorted.len() - place) as f64;
        }
        if still_going <= 1.0 - share + 1e-9 {
            return Some(seconds.into());
        }
    }
    sorted.last().map(|&(seconds, _)| seconds.into())
}

impl Run<'_> {
    /// Moments in each epoch at which demand and capacity are sampled.
    const SAMPLES: usize = 20;

    pub(super) fn market(&self, measures: &mut Measures) {
        self.yields(measures);
        measures.set("small_relay_pay_share", self.small_relay_pay_share());
        measures.set("link_use_share", self.link_use_share());
    }

    /// Pay for each Mbps of link and each epoch of being there.
    fn yields(&self, measures: &mut Measures) {
        let mut relays: Vec<_> = self.honest().collect();
        relays.sort_by(|(a, _), (b, _)| a.mbps().total_cmp(&b.mbps()));
        let yield_of = |places: std::ops::Range<usize>| {
            let mut pay = 0.0;
            let mut link_epochs = 0.0;
            for (relay, history) in &relays[places] {
                pay += history.honest_pay_bytes();
                for (epoch, seen) in
                    history.epochs.iter().enumerate().take(self.scenario.judged().end)
                {
                    link_epochs += seen.link_bps * f64::from(relay.present_at(epoch as f64 + 0.5));
                }
            }
            ratio(pay, link_epochs)
        };
        let count = relays.len();
        let quarter = count.div_ceil(4);
        let over_mean = |places| ratio(yield_of(places)?, yield_of(0..count)?);
        measures.set("bottom_quarter_yield", over_mean(0..quarter));
        measures.set("top_quarter_yield", over_mean(count - quarter..count));
    }

    /// Relays that carried nothing are left out, or an idle half would leave nothing to divide by.
    fn small_relay_pay_share(&self) -> Option<f64> {
        let mut used: Vec<&RelayHistory> = self.honest().map(|(_, history)| history).collect();
        used.retain(|history| history.delivered_bytes > 0);
        used.sort_by_key(|history| history.delivered_bytes);
        used.truncate(used.len().div_ceil(2));
        let delivered: u64 = used.iter().map(|history| history.delivered_bytes).sum();
        ratio(used.iter().map(|history| history.honest_pay_bytes()).sum(), delivered as f64)
    }

    fn link_use_share(&self) -> Option<f64> {
        let outages = self.link_outages();
        let mut moved_bits = 0.0;
        let mut capacity_bits = 0.0;
        for epoch in self.scenario.judged() {
            let moments = (0..Self::SAMPLES)
                .map(|step| epoch as f64 + (step as f64 + 0.5) / Self::SAMPLES as f64);
            let mean = |bps: &dyn Fn(f64) -> f64| {
                moments.clone().map(bps).sum::<f64>() / Self::SAMPLES as f64
            };
            let capacity_bps = mean(&|at| self.reachable_bps(at, &outages));
            if mean(&|at| self.demand_bps(at)) > capacity_bps {
                let epochs = self.seen.iter().filter_map(|history| history.epochs.get(epoch));
                moved_bits += epochs.map(|seen| 8.0 * seen.direct_bytes as f64).sum::<f64>();
                capacity_bits += capacity_bps * self.scenario.size.epoch_s;
            }
        }
        ratio(moved_bits, capacity_bits)
    }

    fn demand_bps(&self, at: f64) -> f64 {
        let users = self.all.users.iter();
        let there =
            users.filter(|user| user.traits.adversary.is_none() && user.traits.arrives <= at);
        there.map(|user| user.demand_bps).sum::<f64>() * self.scenario.traffic.load_at(at)
    }

    /// When users cannot reach which links.
    fn link_outages(&self) -> Vec<(std::ops::Range<f64>, HashSet<usize>)> {
        let epoch_s = self.scenario.size.epoch_s;
        let mut outages = Vec::new();
        for (place, event) in self.scenario.events.iter().enumerate() {
            if event.kind.interrupts() || matches!(event.kind, EventKind::BlockFromUsers) {
                let victims = self.all.victims(self.scenario, place).into_iter();
                let links = victims.filter_map(|member| match member {
                    Member::Relay(relay) => Some(self.all.relays[relay].link),
                    _ => None,
                });
                outages.push((event.starts(epoch_s)..event.undone(epoch_s), links.collect()));
            }
        }
        outages
    }

    fn reachable_bps(&self, at: f64, outages: &[(std::ops::Range<f64>, HashSet<usize>)]) -> f64 {
        let mut total = 0.0;
        for (index, (relay, history)) in self.all.relays.iter().zip(self.seen).enumerate() {
            let is_out =
                outages.iter().any(|(span, links)| span.contains(&at) && links.contains(&index));
            if relay.link == index && relay.present_at(at) && !is_out {
                total += history.epochs.get(at as usize).map_or(0.0, |seen| seen.link_bps);
            }
        }
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_that_never_finished_count_as_slower_than_those_that_did() {
        let mut transfers: Vec<_> = (1..=100u8).map(|seconds| (f32::from(seconds), true)).collect();
        assert_eq!(completion_time(&transfers, 0.95), Some(95.0));
        transfers.extend([(0.1, false); 50]);
        assert_eq!(completion_time(&transfers, 0.95), Some(95.0));
        transfers.extend([(200.0, false); 10]);
        assert_eq!(completion_time(&transfers, 0.95), Some(200.0));
    }
}
