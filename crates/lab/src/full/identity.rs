//! A relay under one key, as the ledger knows it: its receipts, its claims and its payouts.

use std::collections::{BTreeMap, HashSet};

use parking_lot::Mutex;
use tollgate_protocol::{ChannelId, Epoch, RelayId, SecretKey, Timestamp};
use tollgate_relay::PendingClaims;
use tollgate_session::relay::CreditRule;
use tollgate_uplink::Uplink;

pub struct Identity {
    /// Its place in the population.
    pub index: usize,
    pub id: RelayId,
    pub key: SecretKey,
    pub uplink: Uplink,
    pub credit: CreditRule,
    pub receipt_state: Mutex<ReceiptState>,
}

pub struct ReceiptState {
    /// Its receipts are [not signed yet](crate::generator::PackedKey).
    pub book: PendingClaims,
    /// Signed by honest users, and not refused.
    pub honest_bytes: u64,
    /// The channels in the book that are not honest users'.
    pub foreign: HashSet<ChannelId>,
    /// For each epoch in which it was given receipts, the last in which any of them was saved.
    pub saved_in: BTreeMap<Epoch, Epoch>,
    /// When it had verified each epoch's payout.
    pub paid_at: BTreeMap<Epoch, Timestamp>,
}

impl Identity {
    /// What the ledger has saved of all that honest users signed.
    pub fn honest_saved_bytes(&self) -> u64 {
        let receipt_state = self.receipt_state.lock();
        let unsaved = receipt_state
            .book
            .unsaved()
            .filter(|claim| !receipt_state.foreign.contains(&claim.channel));
        receipt_state.honest_bytes.saturating_sub(unsaved.map(|claim| claim.bytes.0).sum())
    }

    /// When it held a verified payout that covered all of an epoch's receipts: never, so far, if
    /// that is `Some(None)`. It waits for nothing if it was given none.
    pub fn covered_at(&self, epoch: Epoch) -> Option<Option<Timestamp>> {
        let receipt_state = self.receipt_state.lock();
        if receipt_state.book.unsaved().any(|claim| claim.receipt.is_some() && claim.since <= epoch)
        {
            return Some(None);
        }
        receipt_state.saved_in.get(&epoch).map(|last| receipt_state.paid_at.get(last).copied())
    }
}
