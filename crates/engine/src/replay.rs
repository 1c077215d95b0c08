//! Reads the final blocks in a stopped engine's folder, with no peers and no votes. It changes no file.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};

use commonware_cryptography::Digestible;
use tollgate_protocol::{Digest, Network, ValidatorId};

use crate::block::Framed;
use crate::consensus::copies::{self, BlockCopy};
use crate::consensus::salvage::{Salvage, StoredLog};
use crate::{Block, EngineState, Founding, StartError};

/// A [`Log`](crate::Log) that ends with the last final block on this disk.
pub struct Replay {
    network: Network,
    position: EngineState,
    blocks: VecDeque<Framed>,
    incomplete: Option<PathBuf>,
}

/// A block that is proved final.
pub struct FinalBlock(Framed);

impl Replay {
    /// Reads the blocks after `resume`, or from the first, in the folder of [`start`](crate::start).
    pub fn open(
        network: &Network,
        founding: &Founding,
        resume: Option<EngineState>,
        stored: &dyn StoredLog,
    ) -> Result<Self, StartError> {
        Self::after(network, EngineState::resume(network, founding, resume)?, stored)
    }

    /// One that has no block until it is [given](Self::push) one.
    pub fn at(network: &Network, position: EngineState) -> Self {
        Self { network: network.clone(), position, blocks: VecDeque::new(), incomplete: None }
    }

    /// The same from a certified snapshot's engine state, which needs no founding file.
    pub fn after(
        network: &Network,
        position: EngineState,
        stored: &dyn StoredLog,
    ) -> Result<Self, StartError> {
        let salvage = Salvage::read(stored, position.height() + 1)
            .map_err(|error| StartError::UnreadableLog(error.to_string()))?;
        let mut blocks = VecDeque::new();
        let mut parent = position.digest();
        let mut is_short = salvage.lacks_last_block;
        for (height, (found, block)) in (position.height() + 1..).zip(salvage.blocks) {
            if found != height || block.parent != parent {
                is_short = true;
                break;
            }
            parent = block.digest();
            blocks.push_back(block);
        }
        let incomplete = is_short.then(|| stored.blocks_folder());
        Ok(Self { network: network.clone(), position, blocks, incomplete })
    }

    /// The blocks among these copies that could be the next, the latest first. There are several only if a restore has
    /// dropped final blocks. Any copy may be repeated or false.
    pub fn successors(&self, copies: &[BlockCopy]) -> Vec<FinalBlock> {
        let Self { network, position, .. } = self;
        let check = |votes, last: &Framed| position.check_finalization(network.log(), votes, last);
        let mut found = copies::successors(position, copies, check);
        found.sort_by_key(|framed| std::cmp::Reverse(framed.block.time));
        found.into_iter().map(FinalBlock).collect()
    }

    /// The height up to which copies may be needed to prove the next block. A term's last has votes of its own.
    pub fn proof_horizon(&self) -> u64 {
        self.position.term_end()
    }

    /// Makes one of the [`Self::successors`] the next block.
    pub fn push(&mut self, FinalBlock(next): FinalBlock) {
        self.blocks = [next].into();
    }

    /// The folder that lacks the block after this replay's last, if the disk shows that the log went on.
    pub fn incomplete(&self) -> Option<&Path> {
        self.incomplete.as_deref()
    }

    /// The engine's state after the last acknowledged block.
    pub fn engine_state(&self) -> &EngineState {
        &self.position
    }

    /// The block after the last acknowledged one, unless the log ends here.
    pub fn peek(&self) -> Option<&Block> {
        self.blocks.front().map(|next| &next.block)
    }

    /// That block, and all the later ones that it has.
    pub fn coming(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().map(|framed| &framed.block)
    }

    /// The next block's [digest](crate::Log::digest).
    pub fn digest(&self) -> Option<Digest> {
        self.blocks.front().map(|next| Digest(next.digest().0))
    }

    /// Moves past that block, as [`Log::acknowledge`](crate::Log::acknowledge) does.
    pub fn acknowledge(&mut self, validators: &[ValidatorId], wants_new_keys: bool) {
        if let Some(next) = self.blocks.pop_front() {
            let after = self.position.after(&next, next.digest(), &self.network);
            self.position = after.nominate(validators, wants_new_keys);
        }
    }
}
