//! Reads the final blocks in a stopped engine's folder, with no peers and no votes. It changes no file.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};

use commonware_cryptography::Digestible;
use tollgate_protocol::{Digest, Network, ValidatorId};

use crate::block::Framed;
use crate::consensus::copies::{self, BlockCopy};
use crate::consensus::salvage::Salvage;
use crate::{Block, EngineState, Founding, StartError};

/// A [`Log`](crate::Log) that ends with the last final block on this disk.
pub struct Replay {
    network: Network,
    position: EngineState,
    blocks: VecDeque<Framed>,
    incomplete: Option<PathBuf>,
}

impl Replay {
    /// Reads the blocks after `resume`, or from the first, in the folder of [`start`](crate::start).
    pub fn open(
        network: &Network,
        founding: &Founding,
        resume: Option<EngineState>,
        folder: &Path,
    ) -> Result<Self, StartError> {
        Self::after(network, EngineState::resume(network, founding, resume)?, folder)
    }

    /// The same from a certified snapshot's engine state, which needs no founding file.
    pub fn after(
        network: &Network,
        position: EngineState,
        folder: &Path,
    ) -> Result<Self, StartError> {
        let salvage = Salvage::read(folder, position.height() + 1)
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
        let incomplete = is_short.then(|| Salvage::blocks_folder(folder));
        Ok(Self { network: network.clone(), position, blocks, incomplete })
    }

    /// If it has no block left, takes those of these copies that lead on from it, and are proved final.
    pub fn extend(&mut self, copies: &[BlockCopy]) {
        let Self { network, position, blocks, .. } = self;
        if blocks.is_empty() {
            let check =
                |votes, last: &Framed| position.check_finalization(network.log(), votes, last);
            let proved = copies::proved(position, copies, check).flat_map(|(way, _)| way);
            blocks.extend(proved.map(|(_, framed)| framed));
        }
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

    /// That block's [digest](crate::Log::digest).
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
