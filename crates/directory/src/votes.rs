//! A rival to capped dealing, for comparisons only: passes that vote. No node uses it.
//!
//! Each epoch, a pass reports how fast each of its four relays was, and its reports weigh what the pass
//! spent on all four. A relay's *service* is its score times a factor from those reports, and takes the
//! score's place in dealing. The design also locks a pass's money to the relays that it was dealt, which
//! is what makes a vote dear; that part is assumed here, and not built.

use std::collections::BTreeMap;

use tollgate_protocol::{Payout, Rate, RelayId};

/// Votes are in quarter-octaves, from as fast as expected down to 1/54 of that.
const BINS: usize = 24;
const BINS_PER_OCTAVE: f64 = 4.0;
/// What is left of an epoch's votes after the next.
const DECAY: f64 = 0.75;
/// The share of the weight that is dropped at each end.
const TRIM: f64 = 0.125;
/// A relay is compared with the median of this many bands by score, and may be this far under it.
const BANDS: usize = 5;
const TOLERANCE: f64 = 0.9;
const MIN_FACTOR: f64 = 0.125;

/// The weight of recent votes on each relay.
#[derive(Debug, Default)]
pub struct Tally(BTreeMap<RelayId, [f64; BINS]>);

impl Tally {
    /// `pace` is the speed that the voter got, over the lesser of the relay's score and its own best.
    pub fn vote(&mut self, relay: RelayId, pace: f64, weight: f64) {
        let bin = (-BINS_PER_OCTAVE * pace.log2()).round().max(0.0) as usize;
        self.0.entry(relay).or_default()[bin.min(BINS - 1)] += weight;
    }

    /// Ends an epoch, and replaces each row's score by its service.
    pub fn settle(&mut self, rows: &mut [Payout]) {
        let mut voted: Vec<_> =
            rows.iter_mut().filter_map(|row| Some((self.pace(row.relay)?, row))).collect();
        voted.sort_by_key(|(_, row)| row.capacity_bps);
        // A band of fewer than eight has no median to speak of.
        let band_size = voted.len().div_ceil((voted.len() / 8).clamp(1, BANDS)).max(1);
        for band in voted.chunks_mut(band_size) {
            let mut paces: Vec<_> = band.iter().map(|(pace, _)| *pace).collect();
            paces.sort_by(f64::total_cmp);
            let expected = TOLERANCE * paces[paces.len() / 2];
            for (pace, row) in band {
                let factor = (*pace / expected).clamp(MIN_FACTOR, 1.0);
                row.capacity_bps =
                    row.capacity_bps.map(|score| Rate((score.0 as f64 * factor) as u64));
            }
        }
        self.0.values_mut().flatten().for_each(|weight| *weight *= DECAY);
    }

    /// The trimmed geometric mean of a relay's votes.
    fn pace(&self, relay: RelayId) -> Option<f64> {
        let bins = self.0.get(&relay)?;
        let total: f64 = bins.iter().sum();
        let (low, high) = (TRIM * total, (1.0 - TRIM) * total);
        let mut below = 0.0;
        let mut sum = 0.0;
        for (bin, weight) in bins.iter().enumerate() {
            sum += bin as f64 * ((below + weight).clamp(low, high) - f64::clamp(below, low, high));
            below += weight;
        }
        (total > 0.0).then(|| (-sum / (high - low) / BINS_PER_OCTAVE).exp2())
    }
}
