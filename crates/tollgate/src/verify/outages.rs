//! How much of earlier outages a relay's score also covers, worked out again from the rows.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tollgate_protocol::{Epoch, EpochSummary, Measurement, Params, RelayId, Version};

/// The recent epochs that were longer than usual, or may have been.
#[derive(Default)]
pub struct Outages(Vec<Outage>);

struct Outage {
    epoch: Epoch,
    extra_ms: u64,
    /// The relays whose scores it withheld, unless its rows are pruned.
    withheld: Option<BTreeSet<RelayId>>,
    /// The relays that have been scored since.
    covered: BTreeSet<RelayId>,
}

impl Outages {
    /// Takes note of an epoch that has been checked, with its rows unless they are pruned.
    pub fn enter(&mut self, params: &Params, summary: &EpochSummary, rows: Option<&[Measurement]>) {
        let epoch = summary.epoch;
        self.0.retain(|outage| outage.epoch.plus(params.cap_epochs) > epoch);
        let extra_ms = summary.end_ms.ms_since(summary.start_ms).saturating_sub(params.epoch_ms);
        if extra_ms > 0 && summary.version >= Version::THIRD {
            let withheld = rows.map(|rows| {
                rows.iter().filter(|row| row.capacity_bps.is_none()).map(|row| row.relay).collect()
            });
            self.0.push(Outage { epoch, extra_ms, withheld, covered: BTreeSet::new() });
        }
    }

    /// Takes note of an epoch of which even the length is lost.
    pub fn pass_over(&mut self, epoch: Epoch) {
        self.0 =
            vec![Outage { epoch, extra_ms: u64::MAX, withheld: None, covered: BTreeSet::new() }];
    }

    /// The least and the most milliseconds that a relay's score in the next epoch covers.
    pub fn cover(&mut self, relay: RelayId, last_pruned: Option<Epoch>) -> RangeInclusive<u64> {
        let mut least = 0_u64;
        let mut most = 0_u64;
        for outage in &mut self.0 {
            if outage.withheld.as_ref().is_none_or(|relays| relays.contains(&relay))
                && outage.covered.insert(relay)
            {
                most = most.saturating_add(outage.extra_ms);
                if last_pruned < Some(outage.epoch) {
                    least = least.saturating_add(outage.extra_ms);
                }
            }
        }
        least..=most
    }
}
