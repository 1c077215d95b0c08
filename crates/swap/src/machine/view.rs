//! What a party can see of a swap at one moment.

use tollgate_protocol::{
    AccountId, Checkpoint, LockState, LockStatus, LockTerms, NetworkId, Preimage, Timestamp,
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
    /// Whether the exchange's offer and credit still cover a purchase, if the board has just been read.
    pub is_offered: Option<bool>,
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
    /// In one that none can, if that could be read.
    pub finalized: Option<Vault>,
    /// Whether this party can pay for one more claim than it has begun, even if gas becomes much dearer.
    pub has_gas: bool,
}

record! {
    /// A swap's vault in one block.
    #[derive(Copy, Default)]
    pub struct Vault {
        /// The block's time.
        pub time: Timestamp,
        /// Its tokens.
        pub balance: u128,
        /// What it was claimed with.
        pub preimage: Option<Preimage>,
    }
}

impl View {
    pub(super) fn status(&self) -> Option<LockStatus> {
        Some(self.ledger?.lock?.status)
    }

    /// The lock's terms, while it holds the credit.
    pub(crate) fn locked(&self) -> Option<LockTerms> {
        self.ledger?.lock.filter(|lock| lock.status == LockStatus::Locked).map(|lock| lock.terms)
    }

    /// Whether the credit is locked for this account, which may then decline it.
    pub(crate) fn can_give_back(&self, account: AccountId) -> bool {
        self.locked().is_some_and(|lock| lock.to == account)
    }

    pub(crate) fn finalized(&self) -> Option<Vault> {
        self.chain?.finalized
    }

    /// Whether the vault has been paid for good, and can still be claimed.
    pub(super) fn is_funded(&self, order: &Order) -> bool {
        self.finalized().is_some_and(|vault| vault.is_claimable(order))
            && self.chain.is_some_and(|chain| chain.latest.is_claimable(order))
    }

    /// The preimage of a claim that is final. If finality stalls, one that has stood for 3 hours beyond the deadline
    /// will do, since the lock's time is running.
    pub(crate) fn claim(&self, order: &Order) -> Option<Preimage> {
        let ChainView { latest, finalized, .. } = self.chain?;
        let has_stood = latest.time.ms_since(order.deadline()) >= Order::CLAIM_MS;
        finalized.and_then(|vault| vault.preimage).or(latest.preimage.filter(|_| has_stood))
    }

    /// Whether the seller can never be paid.
    pub(super) fn has_lapsed(&self, order: &Order) -> bool {
        self.finalized().is_some_and(|vault| vault.preimage.is_none() && vault.is_closed(order))
            && self.chain.is_some_and(|chain| chain.latest.preimage.is_none())
    }

    /// Whether the tokens are with one party or the other for good.
    pub(super) fn is_vault_emptied(&self, order: &Order) -> bool {
        let is_emptied = |vault: Vault| vault.is_closed(order) && !vault.is_worth_refunding(order);
        self.finalized().is_some_and(is_emptied)
            && self.chain.is_some_and(|chain| is_emptied(chain.latest))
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

    /// Anyone can send dust to a vault, so a swap does not wait for that. An exchange returns it by a daily quota.
    pub fn is_worth_refunding(&self, order: &Order) -> bool {
        self.balance > order.tokens / 100
    }
}
