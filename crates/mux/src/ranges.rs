//! A set of numbers, kept as sorted ranges that do not touch.

use std::collections::VecDeque;
use std::ops::Range;

#[derive(Debug, Default)]
pub(crate) struct Ranges(VecDeque<Range<u64>>);

/// The packet numbers that have arrived (RFC 9000, section 13.2.3).
#[derive(Debug, Default)]
pub(crate) struct ReplayWindow {
    pub ranges: Ranges,
    /// All below it count as seen. It only rises.
    floor: u64,
}

impl ReplayWindow {
    /// Adds `number`, and says whether it is new. To stay within `most` ranges, it forgets the oldest.
    pub fn admit(&mut self, number: u64, most: usize) -> bool {
        if number < self.floor || self.ranges.contains(number) {
            return false;
        }
        self.ranges.insert(number..number + 1);
        if self.ranges.len() > most {
            self.ranges.0.pop_front();
            self.floor = self.ranges.0[0].start;
        }
        true
    }
}

impl Ranges {
    pub fn insert(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let after = self.0.partition_point(|range| range.start <= new.end);
        if first == after {
            return self.0.insert(first, new);
        }
        self.0[first] = new.start.min(self.0[first].start)..new.end.max(self.0[after - 1].end);
        self.0.drain(first + 1..after);
    }

    pub fn remove(&mut self, old: Range<u64>) {
        let first = self.0.partition_point(|range| range.end <= old.start);
        let after = self.0.partition_point(|range| range.start < old.end);
        if first >= after {
            return;
        }
        let kept = [self.0[first].start..old.start, old.end..self.0[after - 1].end];
        self.0.drain(first..after);
        for range in kept {
            self.insert(range);
        }
    }

    pub fn contains(&self, number: u64) -> bool {
        let at = self.0.partition_point(|range| range.end <= number);
        self.0.get(at).is_some_and(|range| range.start <= number)
    }

    /// The first part of `within` that is not in the set.
    pub fn first_gap(&self, within: Range<u64>) -> Option<Range<u64>> {
        let at = self.0.partition_point(|range| range.end <= within.start);
        let mut later = self.0.range(at..).peekable();
        let covering = later.next_if(|range| range.start <= within.start);
        let start = covering.map_or(within.start, |range| range.end);
        let end = later.next().map_or(within.end, |range| range.start.min(within.end));
        (start < end).then_some(start..end)
    }

    pub fn first(&self) -> Option<Range<u64>> {
        self.0.front().cloned()
    }

    /// One more than the highest number.
    pub fn end(&self) -> u64 {
        self.0.back().map_or(0, |range| range.end)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Range<u64>> + Clone {
        self.0.iter().rev().cloned()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_number_stays_refused_after_a_late_one_has_joined_two_ranges() {
        const MOST: usize = 3;
        let mut seen = ReplayWindow::default();
        for number in [0, 2, 4, 6] {
            assert!(seen.admit(number, MOST));
        }
        assert!(!seen.admit(0, MOST));
        assert!(seen.admit(5, MOST));
        assert!(!seen.admit(0, MOST), "a replay was admitted");
    }
}
