//! The last blocks that were proposed, and what a quorum has made of them. It does no I/O.
//!
//! All of this is known well before a block is executed, so the [grace](super::grace) need not wait for an executor.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tollgate_engine::{Block, Quorum};
use tollgate_protocol::{Digest, Timestamp};

use crate::wire::batch::Payload;

/// A validator that executes further behind than this waits for its claims to be executed.
const REMEMBERED: usize = 16;
/// Over any honest leader's payload.
const MAX_PAYLOAD_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Proposals {
    /// Oldest first.
    recent: VecDeque<Proposal>,
    /// The latest that is known to be final, and its time.
    last_final: Option<(Timestamp, Digest)>,
}

struct Proposal {
    digest: Digest,
    parent: Digest,
    time: Timestamp,
    payload: Bytes,
    notarized_at: Option<Duration>,
}

impl Proposals {
    pub fn insert(&mut self, digest: Digest, parent: Digest, block: &Block) {
        if self.get(digest).is_none() && block.payload.len() <= MAX_PAYLOAD_BYTES {
            if self.recent.len() == REMEMBERED {
                self.recent.pop_front();
            }
            let payload = block.payload.clone();
            let time = block.time;
            self.recent.push_back(Proposal { digest, parent, time, payload, notarized_at: None });
        }
    }

    pub fn mark(&mut self, digest: Digest, quorum: Quorum, now: Duration) {
        let Some(proposal) = self.recent.iter_mut().find(|it| it.digest == digest) else { return };
        match quorum {
            Quorum::Notarized => _ = proposal.notarized_at.get_or_insert(now),
            Quorum::Finalized => {
                self.last_final = self.last_final.max(Some((proposal.time, digest)))
            }
        }
    }

    /// The time of the first final block that is not before `end`, and when it was notarized.
    pub fn first_final_from(&self, end: Timestamp) -> Option<(Timestamp, Option<Duration>)> {
        let (time, last) = self.last_final.filter(|(time, _)| *time >= end)?;
        let first = self.ancestry(self.get(last)).take_while(|it| it.time >= end).last();
        Some(first.map_or((time, None), |first| (first.time, first.notarized_at)))
    }

    /// Takes out of `batches` those that are on the way to the newest proposal. If there were any, it returns the
    /// first block that has them all in it or in its ancestors, and is not before `end`.
    pub fn cover(&self, batches: &mut BTreeSet<Digest>, end: Timestamp) -> Option<Digest> {
        let mut covering = None;
        let mut uncovered = Vec::new();
        for proposal in Vec::from_iter(self.ancestry(self.recent.back())).into_iter().rev() {
            let named = Payload::decode(&proposal.payload).unwrap_or_default().batches;
            uncovered.extend(named.iter().filter_map(|entry| batches.get(&entry.digest).copied()));
            if proposal.time >= end && !uncovered.is_empty() {
                uncovered.drain(..).for_each(|digest| _ = batches.remove(&digest));
                covering = Some(proposal.digest);
            }
        }
        covering
    }

    fn ancestry<'a>(&'a self, from: Option<&'a Proposal>) -> impl Iterator<Item = &'a Proposal> {
        std::iter::successors(from, |child| self.get(child.parent))
    }

    fn get(&self, digest: Digest) -> Option<&Proposal> {
        self.recent.iter().find(|proposal| proposal.digest == digest)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::ValidatorId;

    use super::*;
    use crate::wire::batch::Entry;

    fn digest(number: u8) -> Digest {
        Digest([number; 32])
    }

    /// A block's time is its number.
    fn propose(proposals: &mut Proposals, number: u8, parent: u8, batch: u8) {
        let batches = vec![Entry { digest: digest(batch), size: 1 }];
        let payload = Payload { batches, ..Payload::default() }.encode();
        let time = Timestamp(number.into());
        let block = Block { height: 0, time, proposer: ValidatorId([0; 32]), payload };
        proposals.insert(digest(number), digest(parent), &block);
    }

    #[test]
    fn a_batch_in_a_block_that_was_skipped_is_not_ordered_until_another_names_it() {
        let mut proposals = Proposals::default();
        let mut after = |block, parent, batch| {
            propose(&mut proposals, block, parent, batch);
            let mut batches = [digest(10), digest(20)].into();
            proposals.cover(&mut batches, Timestamp(0)).filter(|_| batches.is_empty())
        };
        assert_eq!(after(1, 0, 10), None);
        assert_eq!(after(2, 1, 20), Some(digest(2)));
        assert_eq!(after(3, 1, 30), None);
        assert_eq!(after(4, 3, 20), Some(digest(4)));
        assert_eq!(after(5, 4, 50), Some(digest(4)));
    }

    #[test]
    fn batches_from_before_the_end_are_covered_by_the_first_block_of_the_grace() {
        let mut proposals = Proposals::default();
        (1..=4).for_each(|number| propose(&mut proposals, number, number - 1, 10 * number));
        let mut batches = [digest(10), digest(90)].into();
        assert_eq!(proposals.cover(&mut batches, Timestamp(3)), Some(digest(3)));
        assert_eq!(batches, [digest(90)].into());
    }

    #[test]
    fn only_a_final_block_shows_that_the_end_has_passed() {
        let mut proposals = Proposals::default();
        let at = Duration::from_secs;
        for number in 1..=3 {
            propose(&mut proposals, number, number - 1, 0);
            proposals.mark(digest(number), Quorum::Notarized, at(number.into()));
        }
        proposals.mark(digest(1), Quorum::Finalized, at(8));
        assert_eq!(proposals.first_final_from(Timestamp(2)), None);
        proposals.mark(digest(3), Quorum::Finalized, at(9));
        assert_eq!(proposals.first_final_from(Timestamp(2)), Some((Timestamp(2), Some(at(2)))));
    }
}
