//! What goes into the ledger, and what comes out.

use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{
    Amount, Checked, Checkpoint, DrawProof, EpochSummary, Measurement, Outcome, Payout, PublicKey,
    Role, Roster, Timestamp, Verified,
};

use crate::{IdleRecord, Lazy, Nullifier, Slot};

/// One finalized block of the log.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a, T = Verified<Checked>> {
    /// Its place in the log, which must be above the last one executed.
    pub height: u64,
    /// The time that the validators agreed on.
    pub time: Timestamp,
    /// Whether it carries a quorum's word that the [closing](crate::Ledger::closing) epoch's claims are in.
    pub drained: bool,
    /// In the order of the log. They may be references, so that batches need not be copied.
    pub transactions: &'a [T],
}

/// What came of a block.
#[derive(Clone, Debug)]
pub struct Executed {
    /// One for each transaction, in order.
    pub outcomes: Vec<Outcome>,
    /// For each transaction, the fees that it paid or earned the network, and the stake that it locked.
    pub paid: Vec<Amount>,
    /// For each transaction, whether it is claims that raised a channel's total or closed one, and so no replay.
    pub new_claims: Vec<bool>,
    /// The tree over `outcomes`, for their proofs.
    pub tree: Tree,
    /// What to certify once the block is durable.
    pub checkpoint: Checkpoint,
    /// What else happened, in order.
    pub events: Vec<Event>,
    /// The nullifiers that its lookups found, on disk or in memory, in order.
    pub found: Vec<Nullifier>,
    /// The idle channels that it moved back to the active table, as they were before.
    pub woken: Vec<(Slot, IdleRecord)>,
    /// Each key and role whose [stake](crate::Ledger::stake) may have changed, and what that is now.
    pub bonds: Vec<(PublicKey, Role, Option<Amount>)>,
}

/// Something that the validators must act on.
#[derive(Clone, Debug)]
pub enum Event {
    /// An epoch's roster is final. Sign its beacon, and put that in the log.
    Frozen(Lazy<Roster>),
    /// An epoch's committees are drawn.
    Drawn(DrawProof),
    /// An epoch is final. Keep it for good, and certify its summary.
    Settled(Box<Settlement>),
}

/// A settled epoch in full. The ledger keeps none of it but the root.
#[derive(Clone, Debug)]
pub struct Settlement {
    /// What to certify.
    pub summary: EpochSummary,
    /// In order of relay.
    pub payouts: Vec<Payout>,
    /// In order of relay.
    pub measurements: Vec<Measurement>,
    /// The tree over `payouts`.
    pub payout_tree: Tree,
    /// The tree over `measurements`.
    pub measurement_tree: Tree,
}
