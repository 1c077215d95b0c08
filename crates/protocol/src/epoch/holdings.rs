//! Which settled epochs a validator has.

use crate::Epoch;

message! {
    /// One validator's word on what it can show. Nothing certifies it: it only says whom to ask.
    #[derive(Default)]
    pub struct Holdings {
        /// The first epoch of which this says nothing, since it is not yet stored there.
        pub end: Epoch,
        /// The epochs whose summaries it has.
        pub summaries: EpochRanges,
        /// The epochs whose rows it has.
        pub rows: EpochRanges,
    }

    /// A set of epochs, as the first and the last of each run, in order.
    #[derive(Default)]
    pub struct EpochRanges(Vec<(Epoch, Epoch)>);
}

impl Holdings {
    /// Whether it says that it cannot show this epoch's summary.
    pub fn lacks_summary(&self, epoch: Epoch) -> bool {
        epoch < self.end && !self.summaries.contains(epoch)
    }

    /// Whether it lacks this epoch's rows, and has an earlier one's. Pruning takes the oldest first, and leaves no hole.
    pub fn has_hole_at(&self, epoch: Epoch) -> bool {
        self.lacks_rows(epoch) && self.rows.0.first().is_some_and(|&(first, _)| first < epoch)
    }

    /// Whether it says that it cannot show this epoch's rows.
    pub fn lacks_rows(&self, epoch: Epoch) -> bool {
        epoch < self.end && !self.rows.contains(epoch)
    }
}

impl EpochRanges {
    fn contains(&self, epoch: Epoch) -> bool {
        let run = self.0.partition_point(|&(_, last)| last < epoch);
        self.0.get(run).is_some_and(|&(first, _)| first <= epoch)
    }
}

impl FromIterator<Epoch> for EpochRanges {
    /// The epochs must come in order.
    fn from_iter<I: IntoIterator<Item = Epoch>>(epochs: I) -> Self {
        let mut runs = Vec::<(Epoch, Epoch)>::new();
        for epoch in epochs {
            match runs.last_mut() {
                Some((_, last)) if last.next() == epoch => *last = epoch,
                _ => runs.push((epoch, epoch)),
            }
        }
        Self(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_stored_epochs_outside_its_runs_are_lacking() {
        let rows = [1, 2, 3, 6].map(Epoch).into_iter().collect();
        let holdings = Holdings { end: Epoch(8), rows, ..Holdings::default() };
        assert_eq!(holdings.rows.0.len(), 2);
        let lacking = (0..10).filter(|&epoch| holdings.lacks_rows(Epoch(epoch)));
        assert_eq!(Vec::from_iter(lacking), [0, 4, 5, 7]);
    }
}
