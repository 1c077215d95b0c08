//! What a party can see of a swap at one moment.

use tollgate_protocol::{
    Checkpoint, LockState, LockStatus, LockTerms, NetworkId, Preimage, Timestamp,
};

use crate::Order;

/// Either half is missing while it cannot be read.
#[derive(Clone, Copy, Debug)]
pub struct View {
    /// The time, by the ledger if it has answered.
    pub now: Timestamp,
    /// The credit's half.
    pub ledger: Option<LedgerView>,
    /// The tokens' half. A customer who buys can do without it.
    pub chain: Option<ChainView>,
}

/// The ledger's certified word.
#[derive(Clone, Copy, Debug)]
pub struct LedgerView {
    /// The log that gave it.
    pub log: NetworkId,
    /// The block that did.
    pub block: Checkpoint,
    /// The swap's lock.
    pub lock: Option<LockState>,
}

/// The word of the party's own node.
#[derive(Clone, Copy, Debug)]
pub struct ChainView {
    /// In the newest block, which a reorganisation may undo.
    pub latest: Vault,
    /// In the newest that none can.
    pub finalized: Vault,
    /// Whether this party can pay for a claim, even if gas becomes much dearer.
    pub has_gas: bool,
}

/// A swap's vault in one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Vault {
    /// The block's time.
    pub time: Timestamp,
    /// Its tokens.
    pub balance: u128,
    /// What it was claimed with.
    pub preimage: Option<Preimage>,
}

impl View {
    pub(super) fn status(&self) -> Option<LockStatus> {
        Some(self.ledger?.lock?.status)
    }

    /// The lock's terms, while it holds the credit.
    pub(crate) fn locked(&self) -> Option<LockTerms> {
        self.ledger?.lock.filter(|lock| lock.status == LockStatus::Locked).map(|lock| lock.terms)
    }

    /// The preimage of a claim that is final. If finality stalls, one that has stood until the deadline will do,
    /// since the lock's time is running.
    pub(super) fn claim(&self, order: &Order) -> Option<Preimage> {
        let ChainView { latest, finalized, .. } = self.chain?;
        finalized.preimage.or(latest.preimage.filter(|_| latest.time >= order.deadline()))
    }

    /// Whether the seller can never be paid.
    pub(super) fn has_lapsed(&self, order: &Order) -> bool {
        let vault = self.chain.map(|chain| chain.finalized);
        vault.is_some_and(|vault| vault.preimage.is_none() && vault.time >= order.deadline())
    }

    /// Whether the tokens are with one party or the other for good.
    pub(super) fn is_vault_emptied(&self, order: &Order) -> bool {
        let is_emptied = |vault: Vault| vault.is_closed(order) && !vault.is_worth_refunding(order);
        self.chain.is_some_and(|chain| is_emptied(chain.finalized) && is_emptied(chain.latest))
    }
}

impl Vault {
    /// Whether it can no longer be claimed.
    pub fn is_closed(&self, order: &Order) -> bool {
        self.preimage.is_some() || self.time >= order.deadline()
    }

    /// Whether a claim would pay the seller.
    pub fn is_claimable(&self, order: &Order) -> bool {
        !self.is_closed(order) && self.balance >= order.tokens
    }

    /// Anyone can send dust to a vault, and must not make a party spend gas by that. Its owner can still fetch it.
    pub fn is_worth_refunding(&self, order: &Order) -> bool {
        self.balance > order.tokens / 100
    }
}
