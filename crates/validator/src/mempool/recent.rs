//! What a peer has said of batches, within a bound.

use std::collections::{BTreeSet, VecDeque};

use tollgate_protocol::Digest;

const REMEMBERED: usize = 8192;

/// A set that forgets its oldest members.
#[derive(Default)]
pub struct RecentDigests {
    digests: BTreeSet<Digest>,
    oldest_first: VecDeque<Digest>,
}

impl RecentDigests {
    pub fn insert(&mut self, digest: Digest) {
        if self.digests.insert(digest) {
            self.oldest_first.push_back(digest);
        }
        if self.oldest_first.len() > REMEMBERED
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.digests.remove(&oldest);
        }
    }

    pub fn contains(&self, digest: Digest) -> bool {
        self.digests.contains(&digest)
    }
}
