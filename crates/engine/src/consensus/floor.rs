//! The last blocks up to a snapshot, for a backup of it.
//!
//! The marshal goes on from a snapshot only once it has a *floor*: a finalization at or before it, and the blocks from
//! there. A peer gives those, but when every disk is lost no peer has them.

use std::path::PathBuf;

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::Digestible;
use tollgate_protocol::Network;

use super::BlockCopy;
use super::salvage::{Salvage, StoredLog};
use crate::EngineState;
use crate::block::Framed;

/// The floor for a snapshot with this engine state, from the files of an engine that may be running. It blocks.
pub fn read_floor(
    network: &Network,
    at: &EngineState,
    stored: &dyn StoredLog,
) -> Option<Vec<BlockCopy>> {
    // Only the last block of a term is sure to have a finalization.
    let first = at.height().saturating_sub(at.term_blocks().get()).max(1);
    let Salvage { blocks, finalizations, .. } = Salvage::read(stored, first).ok()?;
    let mut floor = Vec::new();
    for height in (first..=at.height()).rev() {
        let Some(framed) = blocks.get(&height) else { break };
        let votes = finalizations.get(&height).map(|votes| Vec::from(votes.encode()));
        let is_checkable =
            |votes: &Vec<u8>| at.check_finalization(network.log(), votes.clone(), framed).is_some();
        let finalization = votes.filter(is_checkable);
        floor.push(BlockCopy { block: framed.encode().into(), finalization });
    }
    floor.reverse();
    at.has_floor_in(network, &floor).then_some(floor)
}

/// Every stored block from this height on, with its finalization if it has one. It blocks.
pub fn read_copies(stored: &dyn StoredLog, from: u64) -> Vec<(u64, BlockCopy)> {
    let Ok(Salvage { blocks, finalizations, .. }) = Salvage::read(stored, from) else {
        return Vec::new();
    };
    let copy = |(height, framed): (u64, Framed)| {
        let finalization = finalizations.get(&height).map(|votes| votes.encode().into());
        (height, BlockCopy { block: framed.encode().into(), finalization })
    };
    blocks.into_iter().map(copy).collect()
}

/// The files that give a [checked](EngineState::has_floor_in) floor to an engine at its next start, by their names
/// within its folder.
pub fn floor_files(floor: &[BlockCopy]) -> [(PathBuf, Vec<u8>); 2] {
    let blocks = floor.iter().map(|copy| &copy.block);
    Salvage::spare_files(blocks, floor.iter().flat_map(|copy| &copy.finalization))
}

impl EngineState {
    /// Whether these blocks, oldest first, lead up to this state, and are enough to go on from it.
    pub fn has_floor_in(&self, network: &Network, floor: &[BlockCopy]) -> bool {
        let mut wanted = self.digest();
        let mut has_finalization = false;
        for (place, copy) in floor.iter().enumerate().rev() {
            let framed = Framed::decode(copy.block.clone()).ok();
            let Some(framed) = framed.filter(|framed| framed.digest() == wanted) else {
                return false;
            };
            if let Some(votes) = &copy.finalization {
                if self.check_finalization(network.log(), votes.clone(), &framed).is_none() {
                    return false;
                }
                // The engine takes no floor at its oldest block, and needs none if it has the log's first.
                has_finalization |= place > 0 || framed.block.height == 1;
            }
            wanted = framed.parent;
        }
        has_finalization
    }
}
