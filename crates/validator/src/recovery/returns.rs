//! Which of the blocks that witnesses give back may go into a running validator's log.
//!
//! A restore drops final blocks that only absent witnesses had cosigned, and those witnesses keep their copies. They
//! are no more than may be faulty. So a block is taken if more than that many give it, or if a quorum has either given
//! it or cosigned nothing so high. Any other needs an export, which can try every branch.

use std::collections::BTreeMap;

use tollgate_engine::{BlockCopy, CopiedBlock};
use tollgate_protocol::WitnessId;

use crate::recovery::testimony::Tally;

/// The blocks that each witness gave last.
#[derive(Default)]
pub struct Returns(BTreeMap<WitnessId, Vec<CopiedBlock>>);

/// Whose word counts.
pub struct Jury<'a> {
    /// Of the newest list that is known.
    pub tally: Tally<'a>,
    pub max_faults: usize,
}

impl Returns {
    /// Those of a witness's copies that may be taken.
    pub fn choose(
        &mut self,
        witness: WitnessId,
        copies: Vec<(Option<CopiedBlock>, BlockCopy)>,
        jury: &Jury,
    ) -> Vec<BlockCopy> {
        let mut blocks = Vec::from_iter(copies.iter().filter_map(|(block, _)| *block));
        blocks.sort();
        self.0.insert(witness, blocks);
        let is_taken = |block: CopiedBlock| {
            let holders =
                self.0.values().filter(|given| given.binary_search(&block).is_ok()).count();
            let behind = jury.tally.knowing.values().filter(|&&at| at < block.height).count();
            holders > jury.max_faults || jury.tally.suffices(holders + behind)
        };
        // Votes without a block can only prove one that is taken.
        let taken = copies.into_iter().filter(|(block, _)| block.is_none_or(is_taken));
        taken.map(|(_, copy)| copy).collect()
    }
}
