//! Which parts of a stream or a datagram have arrived.

use std::ops::Range;

/// It bounds the work for each packet. A window of full-sized segments with every other one lost has 90.
const MAX_RANGES: usize = 128;

/// In order, and no two touch.
#[derive(Default)]
pub(crate) struct Ranges(Vec<Range<usize>>);

impl Ranges {
    /// Returns false if it would make too many.
    pub fn insert(&mut self, new: Range<usize>) -> bool {
        let first = self.0.partition_point(|range| range.end < new.start);
        let after = self.0.partition_point(|range| range.start <= new.end);
        if new.is_empty() || first == after && self.0.len() == MAX_RANGES {
            return false;
        }
        let join =
            |all: Range<usize>, one: &Range<usize>| all.start.min(one.start)..all.end.max(one.end);
        let joined = self.0[first..after].iter().fold(new, join);
        self.0.splice(first..after, [joined]);
        true
    }

    /// Moves the origin forward, and forgets what is behind it.
    pub fn advance(&mut self, size: usize) {
        self.0.retain_mut(|range| {
            *range = range.start.saturating_sub(size)..range.end.saturating_sub(size);
            range.end > 0
        });
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<usize>> + Clone {
        self.0.iter().cloned()
    }

    /// What is missing before the end of the last.
    pub fn gaps(&self) -> impl Iterator<Item = Range<usize>> {
        let ends = std::iter::once(0).chain(self.iter().map(|range| range.end));
        ends.zip(self.iter()).map(|(end, next)| end..next.start).filter(|gap| !gap.is_empty())
    }

    /// How much has arrived with no gap before it.
    pub fn leading(&self) -> usize {
        self.0.first().filter(|range| range.start == 0).map_or(0, |range| range.end)
    }

    /// The end of the last, or 0.
    pub fn end(&self) -> usize {
        self.0.last().map_or(0, |range| range.end)
    }
}
