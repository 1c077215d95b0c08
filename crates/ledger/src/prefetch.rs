//! Gets a block's receipts their records ahead of time. No outcome depends on it.
//!
//! Saving a receipt is five cache misses, each waiting for the last, on the one thread that every payout waits for.
//! So other threads take the two in the index, and the rest are taken in short loops, where the processor overlaps
//! the misses of many receipts.

use tollgate_protocol::{Body, Checked, Verified, parallel};

use crate::ledger::State;
use crate::table::Position;

/// Their records and pages still fit in the nearest cache and in the TLB.
const AT_ONCE: usize = 128;

/// Where the channel of each genuine receipt of a block's claims probably is.
pub(crate) struct Prefetcher {
    guesses: Vec<Option<Position>>,
    taken: usize,
}

impl Prefetcher {
    pub fn new(State { channels, .. }: &State, transactions: &[Verified<Checked>]) -> Self {
        let mut ids = Vec::new();
        for transaction in transactions {
            if let Ok(Body::Claims { receipts, .. }) = &transaction.body {
                ids.extend(receipts.iter().flatten().map(|receipt| &receipt.channel));
            }
        }
        Self { guesses: parallel::map(&ids, |id| channels.guess(id)), taken: 0 }
    }

    /// The guess for the next receipt.
    pub fn next(&mut self, State { channels, earnings, purses, .. }: &State) -> Option<Position> {
        let coming = self.guesses.get(self.taken..)?;
        if self.taken.is_multiple_of(AT_ONCE) {
            let guesses = coming.iter().take(AT_ONCE).flatten();
            let owners = Vec::from_iter(guesses.filter_map(|&guess| channels.prefetch(guess)));
            for (relay, payer) in owners {
                earnings.prefetch(relay);
                std::hint::black_box(purses.get(payer).map(|purse| purse.escrow));
            }
        }
        self.taken += 1;
        *coming.first()?
    }
}
