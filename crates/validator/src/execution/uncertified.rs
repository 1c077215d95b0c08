//! Epochs that a restarted network takes over without their certificates.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::Settlement;
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{DrawProof, Epoch, EpochSummary, Measurement, Payout};

/// An epoch that had settled when the quorum was lost, and whose certificate is not on the disk. The
/// new committee certifies it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Uncertified {
    pub summary: EpochSummary,
    pub payouts: Vec<Payout>,
    pub measurements: Vec<Measurement>,
    pub draw: Option<Arc<DrawProof>>,
}

impl Uncertified {
    pub fn epoch(&self) -> Epoch {
        self.summary.epoch
    }

    pub fn into_parts(self) -> (Settlement, Option<Arc<DrawProof>>) {
        let Self { summary, payouts, measurements, draw } = self;
        let payout_tree = Tree::new(&payouts);
        let measurement_tree = Tree::new(&measurements);
        (Settlement { summary, payouts, measurements, payout_tree, measurement_tree }, draw)
    }
}
