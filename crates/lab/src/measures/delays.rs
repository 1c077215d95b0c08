//! How long honest relays wait for their pay, and for their scores to follow their links.

use super::{RelayHistory, Run, quantile};
use crate::population::Member;
use crate::report::Measures;
use crate::scenario::EventKind;

impl Run<'_> {
    /// A score has followed its link once it is no more than this many times the link.
    const FOLLOWED: f64 = 1.1;

    pub(super) fn delays(&self, measures: &mut Measures) {
        let waits = self.payout_waits_s(false, |_| true);
        measures.set("payout_wait_p99_s", quantile(&waits, 0.99));
        measures.set("payout_wait_max_s", quantile(&waits, 1.0));
        let victims = self.payout_waits_s(false, |history| history.is_ignored);
        measures.set("victim_wait_max_s", quantile(&victims, 1.0));
        let exempt_s = quantile(&self.payout_waits_s(true, |_| true), 1.0);
        measures.set(
            "exempt_wait_max_epochs",
            exempt_s.map(|wait_s| wait_s / self.scenario.size.epoch_s),
        );
        measures.set("score_follows_drop_epochs", quantile(&self.follow_times(), 0.95));
    }

    /// Of the epochs that end in a `wait_exempt` span, or else of the others. An exempt wait counts from
    /// when the epoch was due to end, since an outage delays the end itself.
    fn payout_waits_s(&self, exempt: bool, counts: impl Fn(&RelayHistory) -> bool) -> Vec<f64> {
        let mut waits = Vec::new();
        for (_, history) in self.honest().filter(|(_, history)| counts(history)) {
            for epoch in self.scenario.judged() {
                if self.scenario.targets.waits_for(epoch as u64) != exempt {
                    let Some(seen) = history.epochs.get(epoch) else { continue };
                    let overtime_s = if exempt { seen.overtime_s } else { 0.0 };
                    waits.extend(seen.payout_wait_s.map(|wait_s| wait_s + overtime_s));
                }
            }
        }
        waits
    }

    /// For each honest relay that is slowed: until the end of the first epoch whose score has followed.
    /// One that never follows has waited for as long as it was slow.
    fn follow_times(&self) -> Vec<f64> {
        let epoch_s = self.scenario.size.epoch_s;
        let mut times = Vec::new();
        for (place, event) in self.scenario.events.iter().enumerate() {
            let EventKind::ThrottleLinks { factor: factor @ ..1.0 } = event.kind else { continue };
            let starts = event.starts(epoch_s);
            for member in self.all.victims(self.scenario, place) {
                let Member::Relay(index) = member else { continue };
                let relay = &self.all.relays[index];
                let epochs = &self.seen[index].epochs;
                let ends = event.undone(epoch_s).min(epochs.len() as f64);
                if !relay.traits.honest() || !relay.present_at(ends) {
                    continue;
                }
                let most_bps = Self::FOLLOWED * factor * relay.mbps() * 1e6;
                let has_followed =
                    |&epoch: &usize| epochs[epoch].score_bps.is_some_and(|score| score <= most_bps);
                let first = (starts as usize..ends as usize).find(has_followed);
                times.push(first.map_or(ends, |epoch| epoch as f64 + 1.0) - starts);
            }
        }
        times
    }
}
