//! What users move in a scenario's partitions, and over the same spans in its control run.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::measures::ratio;
use crate::report::Measures;
use crate::scenario::Scenario;

pub struct Goodput {
    spans: Vec<Range<f64>>,
    /// Each founder's bytes, and whether it was left without a funded channel.
    users: Vec<(AtomicU64, AtomicBool)>,
}

/// One host's bytes in a run and in its control: of users whose channels lasted, and of all.
pub type Comparison = [(u64, u64); 2];

impl Goodput {
    pub const MEASURE: &str = "partition_goodput_share";

    /// For this scenario or its control. It counts nothing unless a target asks.
    pub fn new(scenario: &Scenario) -> Self {
        let epoch_s = scenario.size.epoch_s;
        let cuts = scenario.events.iter().filter(|event| event.kind.cuts_settlement());
        let users = if scenario.targets.need(Self::MEASURE) { scenario.size.users } else { 0 };
        Self {
            spans: cuts.map(|event| event.starts(epoch_s)..event.undone(epoch_s)).collect(),
            users: (0..users).map(|_| Default::default()).collect(),
        }
    }

    pub fn moved(&self, user: usize, at: f64, bytes: u64) {
        if let Some((moved, _)) = self.counted(user, at) {
            moved.fetch_add(bytes, Relaxed);
        }
    }

    pub fn needed_a_channel(&self, user: usize, at: f64) {
        if let Some((_, ran_dry)) = self.counted(user, at) {
            ran_dry.store(true, Relaxed);
        }
    }

    pub fn beside(&self, calm: &Self) -> Comparison {
        [false, true].map(|dry_too| {
            let sum = |run: &Self| {
                let users = run.users.iter().zip(&self.users);
                let counted = users.filter(|(_, here)| dry_too || !here.1.load(Relaxed));
                counted.map(|(counter, _)| counter.0.load(Relaxed)).sum()
            };
            (sum(self), sum(calm))
        })
    }

    pub fn report(hosts: &[Comparison], measures: &mut Measures) {
        for (place, suffix) in ["", "_all_users"].into_iter().enumerate() {
            let stormy = hosts.iter().map(|host| host[place].0 as f64).sum();
            let calm = hosts.iter().map(|host| host[place].1 as f64).sum();
            measures.set(&format!("{}{suffix}", Self::MEASURE), ratio(stormy, calm));
        }
    }

    fn counted(&self, user: usize, at: f64) -> Option<&(AtomicU64, AtomicBool)> {
        self.users.get(user).filter(|_| self.spans.iter().any(|span| span.contains(&at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::live;

    #[test]
    fn a_user_who_needs_a_new_channel_in_the_partition_counts_only_among_all_users() {
        let scenario = live(
            "[[events]]\nkind = 'partition'\nat = 1\nfor_epochs = 1\nsides = ['relays']
             [targets]\npartition_goodput_share_min = 0.9",
        );
        let [stormy, calm] = [(); 2].map(|()| Goodput::new(&scenario));
        for user in 0..2 {
            calm.moved(user, 1.5, 100);
        }
        stormy.moved(0, 1.5, 90);
        stormy.moved(0, 2.5, 90);
        stormy.needed_a_channel(1, 1.1);
        let mut measures = Measures::default();
        Goodput::report(&[stormy.beside(&calm)], &mut measures);
        assert_eq!(measures.0.into_values().collect::<Vec<_>>(), [0.9, 0.45]);
    }
}
