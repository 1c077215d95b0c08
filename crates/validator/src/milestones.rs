//! How far each stage of a validator has come, for tools that time the stages.

use tollgate_protocol::{Checkpoint, Epoch};

use crate::head::chain::Chain;
use crate::validator::Validator;

/// The stages that a block passes, in their order. Reading them is far cheaper than a [`Status`](crate::Status).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Milestones {
    /// The last block that is final.
    pub finalized: u64,
    /// The last block executed.
    pub executed: Checkpoint,
    /// How many receipts this process has executed.
    pub receipts: u64,
    /// The last block that a quorum of the witnesses has cosigned.
    pub cosigned: u64,
    /// The newest epoch whose payouts are certified and served.
    pub served: Option<Epoch>,
}

impl Validator {
    /// How far each stage has come.
    pub fn milestones(&self) -> Milestones {
        Milestones {
            finalized: self.context.engine.status().finalized,
            executed: self.context.tip(),
            receipts: self.context.metrics.receipts.get(),
            cosigned: self.context.chain.read(Chain::cosigned),
            served: self.archive.newest(),
        }
    }
}
