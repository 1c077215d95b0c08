//! Reads the final blocks in a stopped engine's folder, with no peers and no votes.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use commonware_cryptography::Digestible;
use commonware_runtime::{Runner, tokio as runtime};
use tollgate_protocol::{Network, ValidatorId};

use crate::block::Framed;
use crate::failure::panic_text;
use crate::net::tcp;
use crate::{Block, EngineState, Founding, StartError, consensus};

/// A [`Log`](crate::Log) that ends with the last final block on this disk.
pub struct Replay {
    position: EngineState,
    blocks: VecDeque<Framed>,
}

impl Replay {
    /// Reads the blocks after `resume`, or from the first, in the folder of [`start`](crate::start).
    pub fn open(
        network: &Network,
        founding: &Founding,
        resume: Option<EngineState>,
        folder: &Path,
    ) -> Result<Self, StartError> {
        let position = EngineState::resume(network, founding, resume)?;
        let config = tcp::runtime_config().with_storage_directory(folder.join("log"));
        let read = || {
            runtime::Runner::new(config).start(|context| consensus::read_blocks(context, &position))
        };
        let blocks = catch_unwind(AssertUnwindSafe(read))
            .unwrap_or_else(|panic| Err(panic_text(&*panic)))
            .map_err(StartError::UnreadableLog)?;
        Ok(Self { position, blocks: blocks.into() })
    }

    /// The engine's state after the last acknowledged block.
    pub fn engine_state(&self) -> &EngineState {
        &self.position
    }

    /// The block after the last acknowledged one, unless the log ends here.
    pub fn peek(&self) -> Option<&Block> {
        self.blocks.front().map(|next| &next.block)
    }

    /// Moves past that block, as [`Log::acknowledge`](crate::Log::acknowledge) does.
    pub fn acknowledge(&mut self, validators: &[ValidatorId]) {
        if let Some(next) = self.blocks.pop_front() {
            self.position = self.position.after(&next, next.digest()).nominate(validators);
        }
    }
}
