//! Peers' batches that wait to be checked, and the groups in which they are. It does no I/O.
//!
//! Origins take turns by work, so one's costly batches hold up no other's. A batch that is
//! [left to others](super::vouching) *stands by* from the moment at which its turn has come. Its checkers have a
//! backlog too, which may be a little longer. So it waits for their word for
//! `400 ms + 2 x the time of a check + half its time in the queue`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tollgate_protocol::{Digest, ValidatorId};

use crate::admission::fair_queue::FairQueue;

/// For a checker to store a batch, and for its word to cross 200 ms of round trip.
const VOUCHED_WITHIN: Duration = Duration::from_millis(400);
/// The second time is for those who stepped in after the first.
const MOST_STANDBYS: u8 = 2;

/// Each batch comes with a `T`, which is given back in its group.
pub struct Unchecked<T> {
    /// A group ends with the batch that makes it this heavy.
    group_weight: usize,
    jobs: BTreeMap<Digest, Job<T>>,
    /// These three may name batches that have left, or that are now in another of them.
    turns: FairQueue<ValidatorId, Digest>,
    first: VecDeque<Digest>,
    standing_by: BTreeSet<(Duration, Digest)>,
    /// Of the batches that do not stand by.
    weight: usize,
    next_partial: Duration,
    /// How long a group has lately taken to check: a moving average.
    check_time: Duration,
}

struct Job<T> {
    origin: ValidatorId,
    weight: usize,
    arrived: Duration,
    standbys: u8,
    is_standing_by: bool,
    companion: T,
}

/// A batch whose turn has come.
#[derive(Clone, Copy)]
pub struct Turn {
    pub origin: ValidatorId,
    pub digest: Digest,
    /// It has stood by in vain.
    pub is_overdue: bool,
}

impl<T> Unchecked<T> {
    pub fn new(group_weight: usize) -> Self {
        Self {
            group_weight,
            jobs: BTreeMap::new(),
            turns: FairQueue::new(usize::MAX),
            first: VecDeque::new(),
            standing_by: BTreeSet::new(),
            weight: 0,
            next_partial: Duration::ZERO,
            check_time: Duration::ZERO,
        }
    }

    pub fn push(
        &mut self,
        origin: ValidatorId,
        digest: Digest,
        weight: usize,
        now: Duration,
        companion: T,
    ) {
        self.remove(digest);
        self.weight += weight;
        let job =
            Job { origin, weight, arrived: now, standbys: 0, is_standing_by: false, companion };
        self.jobs.insert(digest, job);
        self.turns.push(origin, 1, weight as u64, digest).ok();
    }

    /// Puts a batch in the next group, and says whether it is here.
    pub fn promote(&mut self, digest: Digest) -> bool {
        let Some(job) = self.jobs.get_mut(&digest) else { return false };
        if std::mem::take(&mut job.is_standing_by) {
            self.weight += job.weight;
        }
        job.standbys = MOST_STANDBYS;
        self.first.push_back(digest);
        true
    }

    /// The same, and that group waits for no company.
    pub fn hurry(&mut self, digest: Digest) {
        if self.promote(digest) {
            self.next_partial = Duration::ZERO;
        }
    }

    /// A group took so long to check. Peers' cores are taken to be about as full as these.
    pub fn note_check(&mut self, took: Duration) {
        self.check_time = (3 * self.check_time + took) / 4;
    }

    pub fn check_time(&self) -> Duration {
        self.check_time
    }

    /// Drops an origin's batches.
    pub fn remove_origin(&mut self, origin: ValidatorId) {
        let own = self.jobs.iter().filter(|(_, job)| job.origin == origin);
        for digest in Vec::from_iter(own.map(|(digest, _)| *digest)) {
            self.remove(digest);
        }
    }

    /// When a group should be taken, if there is anything to take.
    pub fn due(&self) -> Option<Duration> {
        match self.weight {
            0 if self.jobs.is_empty() => None,
            0 => self.standing_by.first().map(|(until, _)| self.next_partial.max(*until)),
            weight if weight < self.group_weight => Some(self.next_partial),
            _ => Some(Duration::ZERO),
        }
    }

    /// The next group, without the batches that `is_left_to_others`. Unless it is full, the next follows after `gather`.
    pub fn take(
        &mut self,
        now: Duration,
        gather: Duration,
        mut is_left_to_others: impl FnMut(Turn) -> bool,
    ) -> Vec<T> {
        let mut group = Vec::new();
        let mut weight = 0;
        while weight < self.group_weight
            && let Some((digest, is_overdue)) = self.next(now)
        {
            let job = self.jobs.get_mut(&digest);
            let Some(job) = job.filter(|job| job.is_standing_by == is_overdue) else { continue };
            let turn = Turn { origin: job.origin, digest, is_overdue };
            if job.standbys < MOST_STANDBYS && is_left_to_others(turn) {
                job.standbys += 1;
                if !std::mem::replace(&mut job.is_standing_by, true) {
                    self.weight -= job.weight;
                }
                let queued_for = if is_overdue { Duration::ZERO } else { now - job.arrived };
                let wait = VOUCHED_WITHIN + 2 * self.check_time + queued_for / 2;
                self.standing_by.insert((now + wait, digest));
            } else {
                weight += job.weight;
                group.extend(self.remove(digest));
            }
        }
        if self.first.is_empty() {
            self.next_partial = now + gather;
        }
        if self.jobs.is_empty() {
            self.turns = FairQueue::new(usize::MAX);
            self.first.clear();
            self.standing_by.clear();
        }
        group
    }

    /// A batch, and whether it comes from standing by.
    fn next(&mut self, now: Duration) -> Option<(Digest, bool)> {
        if let Some(digest) = self.first.pop_front() {
            Some((digest, false))
        } else if self.standing_by.first().is_some_and(|(until, _)| *until <= now) {
            self.standing_by.pop_first().map(|(_, digest)| (digest, true))
        } else {
            self.turns.pop().map(|digest| (digest, false))
        }
    }

    fn remove(&mut self, digest: Digest) -> Option<T> {
        let job = self.jobs.remove(&digest)?;
        self.weight -= if job.is_standing_by { 0 } else { job.weight };
        Some(job.companion)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GATHER: Duration = Duration::from_millis(50);
    const NOW: Duration = Duration::from_secs(100);

    fn push(queue: &mut Unchecked<u8>, origin: u8, number: u8, weight: usize) {
        queue.push(ValidatorId([origin; 32]), Digest([number; 32]), weight, NOW, number);
    }

    #[test]
    fn small_batches_of_all_origins_wait_for_one_group_unless_a_block_needs_one() {
        let mut queue = Unchecked::new(1_000);
        push(&mut queue, 0, 0, 10);
        assert_eq!(queue.take(NOW, GATHER, |_| false), [0]);
        (1..=30).for_each(|origin| push(&mut queue, origin, origin, 10));
        assert_eq!(queue.due(), Some(NOW + GATHER));
        queue.hurry(Digest([7; 32]));
        assert_eq!(queue.due(), Some(Duration::ZERO));
        let group = queue.take(NOW, GATHER, |_| false);
        assert_eq!((group[0], group.len(), queue.due()), (7, 30, None));
    }

    #[test]
    fn one_origins_backlog_holds_up_no_other_origin() {
        let mut queue = Unchecked::new(1_000);
        (0..100).for_each(|number| push(&mut queue, 0, number, 1_000));
        push(&mut queue, 1, 200, 500);
        assert_eq!(queue.take(NOW, GATHER, |_| false), [200, 0]);
        queue.remove_origin(ValidatorId([0; 32]));
        assert_eq!(queue.due(), None);
    }

    #[test]
    fn a_batch_stands_by_from_its_turn_on_and_only_twice() {
        let mut queue = Unchecked::new(1_000);
        push(&mut queue, 0, 0, 1_000);
        push(&mut queue, 0, 1, 1_000);
        assert_eq!(queue.take(NOW, GATHER, |_| false), [0]);
        let mut now = NOW + Duration::from_secs(5);
        queue.note_check(4 * GATHER);
        for (is_overdue, backlog_ms) in [(false, 2_500), (true, 0)] {
            assert!(queue.take(now, GATHER, |turn| turn.is_overdue == is_overdue).is_empty());
            now += VOUCHED_WITHIN + 2 * GATHER + Duration::from_millis(backlog_ms);
            assert_eq!(queue.due(), Some(now));
        }
        assert_eq!(queue.take(now, GATHER, |_| true), [1]);
    }

    #[test]
    fn a_batch_that_is_promoted_stops_standing_by_and_is_taken_once() {
        let mut queue = Unchecked::new(1_000);
        push(&mut queue, 0, 0, 1_000);
        assert!(queue.take(NOW, GATHER, |_| true).is_empty());
        assert!(queue.promote(Digest([0; 32])) && queue.promote(Digest([0; 32])));
        assert_eq!(queue.take(NOW, GATHER, |_| true), [0]);
        assert_eq!(queue.due(), None);
    }
}
