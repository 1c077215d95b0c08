//! The order in which the mint signs when more is asked of it than it can do.
//!
//! A newcomer has no connection until its first few notes are signed. Other withdrawals refill a stock, are
//! larger, and can wait. So small requests have strict priority for three quarters of
//! each round. The last quarter is the large ones', so that a flood of small ones cannot starve them.

use std::collections::VecDeque;

use tollgate_protocol::Note;

/// Requests, each with its number of notes.
pub struct MintQueue<T> {
    small: VecDeque<(usize, T)>,
    large: VecDeque<(usize, T)>,
    /// The notes that large requests may take ahead of small ones, as in deficit round robin.
    large_deficit: usize,
}

impl<T> MintQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && self.large.is_empty()
    }

    pub fn push(&mut self, notes: usize, request: T) {
        let class = if notes <= Note::URGENT_COUNT { &mut self.small } else { &mut self.large };
        class.push_back((notes, request));
    }

    /// The requests to sign next, with at most `room` notes unless one alone has more. Those that are not awaited any more are dropped.
    pub fn take_round(&mut self, room: usize, is_awaited: impl Fn(&T) -> bool) -> Vec<T> {
        let mut round = Vec::new();
        let mut taken = 0;
        let mut take = |class: &mut VecDeque<(usize, T)>, limit: usize| {
            let before = taken;
            while let Some((notes, request)) = class.front() {
                let is_awaited = is_awaited(request);
                let fits = taken == 0 || taken + notes <= room;
                if is_awaited && !(fits && taken - before + notes <= limit) {
                    break;
                }
                taken += if is_awaited { *notes } else { 0 };
                round.extend(class.pop_front().filter(|_| is_awaited).map(|(_, request)| request));
            }
            taken - before
        };
        self.large_deficit += room / 4;
        self.large_deficit -= take(&mut self.large, self.large_deficit);
        take(&mut self.small, usize::MAX);
        take(&mut self.large, usize::MAX);
        if self.large.is_empty() {
            self.large_deficit = 0;
        }
        round
    }
}

impl<T> Default for MintQueue<T> {
    fn default() -> Self {
        Self { small: VecDeque::new(), large: VecDeque::new(), large_deficit: 0 }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Transaction;

    use super::*;

    const ROUND_NOTES: usize = 256;

    /// The notes of small and of large requests in 100 rounds, while both always have more waiting.
    fn shares(small: usize, large: usize) -> [usize; 2] {
        let mut queue = MintQueue::default();
        for size in [large, small] {
            for _ in 0..30_000 {
                queue.push(size, size);
            }
        }
        let rounds: Vec<_> = (0..100).map(|_| queue.take_round(ROUND_NOTES, |_| true)).collect();
        assert!(
            rounds
                .iter()
                .all(|round| round.len() == 1 || round.iter().sum::<usize>() <= ROUND_NOTES)
        );
        [small, large].map(|size| rounds.iter().flatten().filter(|notes| **notes == size).sum())
    }

    #[test]
    fn small_requests_get_most_of_a_busy_mint_and_large_ones_are_not_starved() {
        for large in [Note::URGENT_COUNT + 1, 10, 200, Transaction::MAX_ITEMS] {
            let [small, large] = shares(Note::URGENT_COUNT, large);
            assert!(
                small > 100 * ROUND_NOTES * 2 / 3 && large > 100 * ROUND_NOTES / 5,
                "{small} {large}"
            );
        }
    }

    #[test]
    fn a_request_that_nobody_awaits_takes_no_room_and_a_lone_one_of_any_size_goes_at_once() {
        let mut queue = MintQueue::default();
        for (notes, is_awaited) in [(1, false), (200, false), (Transaction::MAX_ITEMS, true)] {
            queue.push(notes, is_awaited);
        }
        assert_eq!(queue.take_round(ROUND_NOTES, |is_awaited| *is_awaited), [true]);
        assert!(queue.is_empty());
    }
}
