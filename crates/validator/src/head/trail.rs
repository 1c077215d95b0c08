//! Reads one witness's copies ahead of the log, to find a later block that other witnesses have too.
//!
//! Witnesses that were appointed after a backup have none of the blocks that it lacks first. But each block names its
//! parent, so whoever has a block vouches for all of its ancestors. A dropped branch leads to no block of theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_engine::CopiedBlock;
use tollgate_protocol::WitnessId;

use crate::head::returns::Need;

/// A trail that nobody backs is given up when it has not grown for this long, so that another witness gets a turn.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Trail {
    witness: WitnessId,
    /// Never empty. Each is the parent of the next.
    blocks: Vec<CopiedBlock>,
    /// The height of the last of them that each other witness has given.
    backed: BTreeMap<WitnessId, u64>,
    pub begun_at: Duration,
    grown_at: Duration,
}

impl Trail {
    pub fn new(witness: WitnessId, first: CopiedBlock, now: Duration) -> Self {
        Self { witness, blocks: vec![first], backed: BTreeMap::new(), begun_at: now, grown_at: now }
    }

    /// Takes a witness's blocks, oldest first.
    pub fn add(&mut self, witness: WitnessId, blocks: &[CopiedBlock], now: Duration) {
        for block in blocks {
            if witness == self.witness && block.follows(self.last()) {
                self.blocks.push(*block);
                self.grown_at = now;
            } else if witness != self.witness && self.has(block) {
                let backed = self.backed.entry(witness).or_default();
                *backed = block.height.max(*backed);
            }
        }
    }

    pub fn last(&self) -> &CopiedBlock {
        self.blocks.last().expect("it is never empty")
    }

    pub fn has(&self, block: &CopiedBlock) -> bool {
        self.blocks.binary_search(block).is_ok()
    }

    /// Whether more witnesses than may be faulty have given its block at this height, or a later one.
    pub fn is_agreed_at(&self, height: u64, max_faults: usize) -> bool {
        let others = self.backed.values().filter(|backed| **backed >= height).count();
        usize::from(height <= self.last().height) + others > max_faults
    }

    /// Whether it vouches for the lacking block, or may yet.
    pub fn is_of_use(&self, need: Need) -> bool {
        self.is_agreed_at(need.height, need.max_faults)
            || (self.blocks[0].height == need.height && need.now < self.grown_at + STALL_TIMEOUT)
    }
}
