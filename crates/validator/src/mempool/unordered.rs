//! How much each peer can have written to this disk that the log never uses. It does no I/O.
//!
//! A batch is charged before it is written, to whoever sent it or proposed it, and refunded when it is
//! executed. Nearly all that an honest validator sends is executed, so its load is not limited here.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_limit::rate::Limit;
use tollgate_protocol::{Digest, ValidatorId};

use crate::wire::batch::Batch;

/// A batch is kept for an hour at most, so a liar gets about 1 GB.
const WASTED_BYTES_PER_S: u32 = 256 << 10;
/// For a batch's place in the store's index, which is in memory.
const OVERHEAD_BYTES: usize = 1024;

pub struct Unordered {
    limit: Limit<ValidatorId>,
    /// By each batch's expiry: who was charged, and how much.
    charges: BTreeMap<(u64, Digest), (ValidatorId, usize)>,
}

impl Unordered {
    /// Each peer may have so many bytes written that are not yet executed.
    pub fn new(bytes: u32) -> Self {
        let burst = Duration::from_secs((bytes / WASTED_BYTES_PER_S).into());
        let limit = Limit::with_burst(WASTED_BYTES_PER_S, u32::MAX, burst);
        Self { limit, charges: BTreeMap::new() }
    }

    /// Whether a batch may be written on this peer's word.
    pub fn admits(&mut self, peer: ValidatorId, batch: &Batch, now: Duration) -> bool {
        let key = (batch.expires, batch.digest);
        let bytes = batch.bytes.len() + OVERHEAD_BYTES;
        if !self.charges.contains_key(&key) && self.limit.allows(peer, bytes, now) {
            self.charges.insert(key, (peer, bytes));
        }
        self.charges.contains_key(&key)
    }

    /// Refunds a batch that has been executed.
    pub fn refund(&mut self, digest: Digest, expires: u64) {
        if let Some((peer, bytes)) = self.charges.remove(&(expires, digest)) {
            self.limit.refund(peer, bytes);
        }
    }

    /// Refunds every batch, since the blocks that a snapshot skips may have executed it.
    pub fn refund_all(&mut self) {
        for (peer, bytes) in std::mem::take(&mut self.charges).into_values() {
            self.limit.refund(peer, bytes);
        }
    }

    /// Forgets what no block above this height can name. It is never refunded.
    pub fn expire(&mut self, height: u64) {
        self.charges = self.charges.split_off(&(height + 1, Digest::ZERO));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_to_a_snapshot_gives_a_peer_its_whole_allowance_again() {
        let peer = ValidatorId([1; 32]);
        let mut unordered = Unordered::new(8 << 20);
        let mut batches = (0..).map(|height| Batch::new(peer, height, &[vec![0; 700_000]]));
        let mut fill = |unordered: &mut Unordered| {
            (&mut batches).take_while(|it| unordered.admits(peer, it, Duration::ZERO)).count()
        };
        let allowance = fill(&mut unordered);
        unordered.refund_all();
        assert_eq!(fill(&mut unordered), allowance);
    }

    #[test]
    fn a_peer_whose_batches_are_executed_is_never_refused() {
        let [honest, liar] = [1, 2].map(|byte| ValidatorId([byte; 32]));
        let mut unordered = Unordered::new(128 << 20);
        let mut wasted = 0;
        for height in 0..300 {
            let [used, junk] =
                [honest, liar].map(|peer| Batch::new(peer, height, &[vec![0; 700_000]]));
            assert!(unordered.admits(honest, &used, Duration::ZERO));
            unordered.refund(used.digest, used.expires);
            if unordered.admits(liar, &junk, Duration::ZERO) {
                wasted += junk.bytes.len();
            }
            unordered.expire(junk.expires);
        }
        assert!(wasted < 129 << 20 && unordered.charges.is_empty(), "{wasted} bytes");
    }
}
