//! Replays the blocks after a snapshot from the witnesses' files. Only a few blocks are in memory at once.
//!
//! A restore can drop final blocks that no quorum had cosigned, and a witness that had them keeps its copies. So the
//! copies may fork. A replay takes the later block first, and its caller has it try the other if the end is wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_engine::{BlockCopy, FinalBlock, Replay, StoredLog};
use tollgate_protocol::{Digest, FiledCopy, Network};

use crate::execution::replay::{Replayer, Step};
use crate::head::copies;
use crate::head::notices::{self, Notices};
use crate::recovery::copies_file::CopiesFile;
use crate::storage::batches::BatchStore;
use crate::storage::disk::Disk;
use crate::storage::segment::Damaged;
use crate::wire::batch::Batch;

/// One log's blocks, from witnesses and from whatever the exporter's own disk has.
pub struct Tail<'a> {
    pub network: &'a Network,
    pub files: &'a mut [CopiesFile],
    pub key: [u8; 32],
    pub disk: Arc<dyn Disk>,
    pub stored: &'a dyn StoredLog,
    /// No later block is executed.
    pub last: u64,
    /// Takes those in the copies.
    pub notices: &'a Mutex<Notices>,
}

/// Which way a replay goes at each fork.
#[derive(Default)]
pub struct Branches {
    /// The place of the block taken, and how many there are.
    forks: Vec<(usize, usize)>,
    passed: usize,
    is_exhausted: bool,
}

/// The copies of the next few blocks.
struct Window<'a, Copies: Iterator> {
    sources: Vec<Peekable<Copies>>,
    key: [u8; 32],
    notices: &'a Mutex<Notices>,
    /// The exporter's own.
    stored: BTreeMap<u64, BlockCopy>,
    heights: BTreeMap<u64, (Vec<BlockCopy>, BTreeMap<Digest, Batch>)>,
    /// The first height that is not read yet.
    unread: u64,
}

impl Tail<'_> {
    /// Executes blocks for as long as they lead on, and shows the replayer to `executed` after each. It blocks.
    pub fn replay(
        &mut self,
        replayer: &mut Replayer,
        branches: &mut Branches,
        mut executed: impl FnMut(&mut Replayer),
    ) -> Result<(), Damaged> {
        let Self { network, files, key, disk, stored, last, notices } = self;
        let first = replayer.log.engine_state().height() + 1;
        let mut window = Window {
            sources: files.iter_mut().map(|file| file.copies(network.log()).peekable()).collect(),
            key: *key,
            notices,
            stored: tollgate_engine::read_copies(*stored, first).into_iter().collect(),
            heights: BTreeMap::new(),
            unread: first,
        };
        let store = BatchStore::open(disk.clone());
        branches.passed = 0;
        for _ in first..=*last {
            let Some(next) = branches.choose(window.successors(&replayer.log)) else { break };
            replayer.log.push(next);
            let block = replayer.log.peek().expect("it was just pushed");
            replayer.pledges.add_returned(network, block, &notices.lock());
            let batch = |digest| window.batch(digest).or_else(|| store.read(digest, 0).pop());
            if replayer.step(batch)? != Step::Executed {
                break;
            }
            executed(replayer);
        }
        Ok(())
    }
}

impl Branches {
    /// Whether the last replay may be followed by another. After every way has failed, the first is taken once more.
    pub fn try_another(&mut self) -> bool {
        if self.is_exhausted || self.forks.is_empty() {
            return false;
        }
        while self.forks.pop_if(|(taken, count)| *taken + 1 == *count).is_some() {}
        match self.forks.last_mut() {
            Some((taken, _)) => *taken += 1,
            None => self.is_exhausted = true,
        }
        true
    }

    fn choose<T>(&mut self, mut blocks: Vec<T>) -> Option<T> {
        if blocks.len() < 2 {
            return blocks.pop();
        }
        if self.passed == self.forks.len() {
            self.forks.push((0, blocks.len()));
        }
        self.passed += 1;
        blocks.into_iter().nth(self.forks[self.passed - 1].0)
    }
}

impl<Copies: Iterator<Item = FiledCopy>> Window<'_, Copies> {
    fn successors(&mut self, log: &Replay) -> Vec<FinalBlock> {
        let next = log.engine_state().height() + 1;
        self.heights = self.heights.split_off(&next);
        // A block's pledges, if it was written off, may be in any of these.
        self.read_through(next + notices::REPEATS as u64);
        let found = log.successors(&self.blocks());
        let offered = self.heights.get(&next).into_iter().flat_map(|(blocks, _)| blocks);
        let offered = BTreeSet::from_iter(offered.filter_map(BlockCopy::identify));
        if found.len() >= offered.len() {
            return found;
        }
        self.read_through(log.proof_horizon());
        log.successors(&self.blocks())
    }

    fn read_through(&mut self, last: u64) {
        for height in self.unread..=last {
            // Witnesses mostly have the same copies.
            let mut sealed = BTreeSet::new();
            for source in &mut self.sources {
                while let Some(copy) = source.next_if(|copy| copy.height <= height) {
                    sealed.extend((copy.height == height).then_some(copy.sealed));
                }
            }
            let (blocks, batches) =
                copies::open(self.notices, self.key, Vec::from_iter(sealed), drop);
            let blocks =
                blocks.into_iter().map(|(_, copy)| copy).chain(self.stored.remove(&height));
            self.heights.insert(height, (blocks.collect(), batches));
            self.unread = height + 1;
        }
    }

    fn blocks(&self) -> Vec<BlockCopy> {
        self.heights.values().flat_map(|(blocks, _)| blocks).cloned().collect()
    }

    fn batch(&self, digest: Digest) -> Option<Batch> {
        self.heights.values().find_map(|(_, batches)| batches.get(&digest).cloned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_branch_is_tried_once_and_then_the_first_again() {
        let mut branches = Branches::default();
        let mut ends = Vec::new();
        loop {
            branches.passed = 0;
            let first = branches.choose(vec!['a', 'b']).unwrap();
            let only = branches.choose(vec!['-']).unwrap();
            let second = if first == 'a' { branches.choose(vec!['x', 'y']) } else { None };
            ends.push(String::from_iter([first, only].into_iter().chain(second)));
            if !branches.try_another() {
                break;
            }
        }
        assert_eq!(ends, ["a-x", "a-y", "b-", "a-x"]);
    }
}
