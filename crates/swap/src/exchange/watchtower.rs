//! Follows the mailboxes of other exchanges.
//!
//! Only someone who knows an order can refund its vault. A buyer may lose her folder after paying, and her exchange
//! may be gone or dishonest. Her order was in its mailbox before she was told where to pay, and mailboxes are public.

use std::collections::VecDeque;

use tollgate_protocol::{AccountId, ListedOffer, Offer};

/// See the module.
#[derive(Default)]
pub struct Watchtower {
    /// The other exchanges of this token, each with the number of its first unread letter. They take turns.
    mailboxes: VecDeque<(AccountId, u64)>,
    /// Whether the ledger has answered since the last page. If not, asking would only make a round longer.
    has_fresh_board: bool,
}

impl Watchtower {
    /// Follows the mailboxes on this board, for the exchange that has this account and this offer.
    pub fn handle_board(&mut self, board: &[ListedOffer], own: AccountId, offer: &Offer) {
        let is_peer = |listed: &&ListedOffer| {
            listed.account != own
                && (listed.offer.chain, listed.offer.token) == (offer.chain, offer.token)
        };
        self.mailboxes.retain(|(known, _)| board.iter().any(|listed| listed.account == *known));
        for listed in board.iter().filter(is_peer) {
            if self.mailboxes.iter().all(|(known, _)| *known != listed.account) {
                self.mailboxes.push_back((listed.account, 0));
            }
        }
        self.has_fresh_board = true;
    }

    /// Whose letters to read next, and from which on.
    pub fn next_mailbox(&mut self) -> Option<(AccountId, u64)> {
        let is_due = std::mem::take(&mut self.has_fresh_board);
        self.mailboxes.front().copied().filter(|_| is_due)
    }

    pub fn handle_page(&mut self, account: AccountId, next_letter: u64) {
        self.mailboxes.retain(|(known, _)| *known != account);
        self.mailboxes.push_back((account, next_letter));
    }
}
