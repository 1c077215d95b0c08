//! The last blocks that were proposed, whether or not they will be final. It does no I/O.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tollgate_protocol::Digest;

use crate::wire::batch::Payload;

/// A validator that executes further behind than this waits for its claims to be executed.
const REMEMBERED: usize = 16;
/// Over any honest leader's payload.
const MAX_PAYLOAD_BYTES: usize = 64 << 10;

/// Oldest first.
#[derive(Default)]
pub struct Proposals(VecDeque<Proposal>);

struct Proposal {
    digest: Digest,
    parent: Digest,
    payload: Bytes,
}

impl Proposals {
    pub fn insert(&mut self, digest: Digest, parent: Digest, payload: &Bytes) {
        if self.get(digest).is_none() && payload.len() <= MAX_PAYLOAD_BYTES {
            if self.0.len() == REMEMBERED {
                self.0.pop_front();
            }
            self.0.push_back(Proposal { digest, parent, payload: payload.clone() });
        }
    }

    /// The first block that has all these batches in it or in its ancestors, on the way to the newest proposal.
    pub fn first_with(&self, mut batches: BTreeSet<Digest>) -> Option<Digest> {
        let chain = std::iter::successors(self.0.back(), |child| self.get(child.parent));
        Vec::from_iter(chain).into_iter().rev().find_map(|proposal| {
            for entry in Payload::decode(&proposal.payload)?.batches {
                batches.remove(&entry.digest);
            }
            batches.is_empty().then_some(proposal.digest)
        })
    }

    fn get(&self, digest: Digest) -> Option<&Proposal> {
        self.0.iter().find(|proposal| proposal.digest == digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::batch::Entry;

    #[test]
    fn a_batch_in_a_block_that_was_skipped_is_not_ordered_until_another_names_it() {
        let digest = |number| Digest([number; 32]);
        let mut proposals = Proposals::default();
        let mut propose = |block, parent, batch| {
            let batches = vec![Entry { digest: digest(batch), size: 1 }];
            let payload = Payload { batches, ..Payload::default() }.encode();
            proposals.insert(digest(block), digest(parent), &payload);
            proposals.first_with([digest(10), digest(20)].into())
        };
        assert_eq!(propose(1, 0, 10), None);
        assert_eq!(propose(2, 1, 20), Some(digest(2)));
        assert_eq!(propose(3, 1, 30), None);
        assert_eq!(propose(4, 3, 20), Some(digest(4)));
        assert_eq!(propose(5, 4, 50), Some(digest(4)));
    }
}
