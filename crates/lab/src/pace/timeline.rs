//! When the ledger's thread would have finished each block, if the blocks had come in real time.

use std::time::Duration;

use tollgate_protocol::{Checked, Timestamp, Verified};

use super::costs;
use crate::measures::ratio;
use crate::report::Measures;
use crate::traffic::PEAK_MS;

/// What a block took.
#[derive(Clone, Copy)]
pub struct Took {
    pub looking_up: Duration,
    pub executing: Duration,
}

#[derive(Default)]
pub struct Timeline {
    epoch_ms: u64,
    /// When the ledger's thread is next free, in seconds of the ledger's time.
    free_s: f64,
    /// The same for the thread that does chores.
    chores_done_s: f64,
    /// Since the last settlement.
    epoch: Work,
    peak: Work,
    worst: Measures,
}

#[derive(Default)]
struct Work {
    busy_s: f64,
    looking_up_s: f64,
    receipts: usize,
}

impl Took {
    pub fn all(self) -> Duration {
        self.looking_up + self.executing
    }
}

impl Timeline {
    pub fn new(epoch_ms: u64) -> Self {
        Self { epoch_ms, ..Self::default() }
    }

    /// For a block that `settles`, it returns how long after the epoch's end it was done.
    pub fn add_block(
        &mut self,
        time: Timestamp,
        took: Took,
        transactions: &[Verified<Checked>],
        settles: bool,
    ) -> Option<f64> {
        let time_s = time.0 as f64 / 1e3;
        let took_s = took.all().as_secs_f64();
        let ready_s = if settles { time_s.max(self.chores_done_s) } else { time_s };
        self.free_s = self.free_s.max(ready_s) + took_s;
        self.worst.raise("lag_max_s", Some(self.free_s - time_s));
        self.worst.raise(
            if settles { "settling_block_max_s" } else { "other_block_max_s" },
            Some(took_s),
        );

        let items = transactions.iter().map(|checked| costs::items(checked));
        let receipts =
            items.filter(|(kind, _)| *kind == costs::RECEIPT).map(|(_, count)| count).sum();
        let peak_ms = PEAK_MS.min(self.epoch_ms / 2);
        self.epoch.add(took, receipts);
        // A block holds what came before its time.
        if (time.0 - 1) % self.epoch_ms >= self.epoch_ms - peak_ms {
            self.peak.add(took, receipts);
        }
        if !settles {
            return None;
        }
        for (name, work, ms) in
            [("mean", &mut self.epoch, self.epoch_ms), ("peak", &mut self.peak, peak_ms)]
        {
            let Work { busy_s, looking_up_s, receipts } = std::mem::take(work);
            let rate = |amount| ratio(amount, ms as f64 / 1e3);
            self.worst.raise(&format!("ledger_busy_{name}"), rate(busy_s));
            self.worst.raise(&format!("lookups_busy_{name}"), rate(looking_up_s));
            self.worst.raise(&format!("receipts_per_s_{name}"), rate(receipts as f64));
        }
        let wait_s = self.free_s - (time.0 - time.0 % self.epoch_ms) as f64 / 1e3;
        self.worst.raise("settle_wait_max_s", Some(wait_s));
        Some(wait_s)
    }

    /// Chores run one at a time beside the log, and the settling block waits for them.
    pub fn add_chore(&mut self, took: Duration) {
        self.chores_done_s = self.chores_done_s.max(self.free_s) + took.as_secs_f64();
    }

    /// Each measure is that of the worst epoch.
    pub fn report(&self, measures: &mut Measures) {
        measures.0.extend(self.worst.0.clone());
    }
}

impl Work {
    fn add(&mut self, took: Took, receipts: usize) {
        self.busy_s += took.all().as_secs_f64();
        self.looking_up_s += took.looking_up.as_secs_f64();
        self.receipts += receipts;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_settling_block_waits_for_slow_blocks_and_for_chores() {
        let took = |ms| Took { looking_up: Duration::ZERO, executing: Duration::from_millis(ms) };
        for (chore_ms, wait_s) in [(0, 2.5), (1_000, 3.5)] {
            let mut timeline = Timeline::new(10_000);
            assert_eq!(timeline.add_block(Timestamp(9_000), took(3_000), &[], false), None);
            timeline.add_chore(Duration::from_millis(chore_ms));
            assert_eq!(timeline.add_block(Timestamp(11_000), took(500), &[], true), Some(wait_s));
            assert_eq!(timeline.worst.get("ledger_busy_peak"), Some(3.0 / 4.5));
        }
    }
}
