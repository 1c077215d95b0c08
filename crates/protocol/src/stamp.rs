//! Work in place of money, for transactions that cost their sender nothing.
//!
//! A read has no account to charge, and a refused or repeated transaction moves no money. While a
//! validator has allowance to spare they are free. Beyond it, it asks for a [`Stamp`]: a hash search
//! that takes about thirty times as long as the transaction takes one validator. The sender makes it
//! and relays pass it on, so a flooder who shares a relay with others pays for its own flood.

use crate::{Action, Digest, Query, Timestamp, Transaction};

message! {
    /// Shows that its maker worked for one transaction. A validator takes each stamp once.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Stamp {
        /// The ledger's time when it was begun.
        pub time: Timestamp,
        /// What the search found.
        pub nonce: u64,
    }
}

impl Stamp {
    /// How long a stamp is good for: a slow telephone's time for the largest withdrawal.
    pub const LIFE_MS: u64 = 120_000;
    /// Hashes asked for each microsecond of a validator's work. One takes about 30 ns.
    const HASHES_PER_US: u64 = 1024;

    /// Searches for a stamp. It blocks, for about 2 ms if the transaction is a small read.
    pub fn make(transaction: &Transaction, time: Timestamp) -> Self {
        Self { time, nonce: puzzle(transaction, time).solve() }
    }

    /// Whether it was made for this transaction.
    pub fn pays_for(&self, transaction: &Transaction) -> bool {
        puzzle(transaction, self.time).is_solved_by(self.nonce)
    }
}

impl Transaction {
    /// Roughly the microseconds that it costs the validator that takes it in, from its request to its
    /// proof, and then its notes' signatures if it buys any.
    ///
    /// This is a price, which sender and validator must agree on. It is not the weight by which
    /// validators bound a batch, which leaves out the request and the mint: a batch causes neither.
    /// They are kept apart so that a new price never changes which batches are valid.
    pub fn work_us(&self) -> u64 {
        const REQUEST: usize = 60;
        const LOOKUP: usize = 4;
        const LOOKUP_ON_DISK: usize = 30;
        const SIGNATURE: usize = 7;
        const NOTE: usize = 220;
        const PAIRING: usize = 1200;
        let own = match self {
            Self::Claims(claims) => {
                let claims = claims.unverified();
                SIGNATURE * claims.receipts.len() + LOOKUP * claims.close.len()
            }
            Self::Spend(spend) => NOTE * spend.notes.len(),
            Self::Order(order) => match &order.unverified().action {
                Action::Withdraw(notes) => SIGNATURE + NOTE * notes.len(),
                _ => SIGNATURE,
            },
            Self::Reports(reports) => {
                let reports = reports.unverified();
                LOOKUP * reports.reports.len() + 3 * SIGNATURE * reports.channels.len()
            }
            Self::Beacon(_) => PAIRING,
            Self::Query { query: Query::Accounts(ids), .. } => LOOKUP * ids.len(),
            Self::Query { query: Query::Channels(ids), .. } => LOOKUP * ids.len(),
            Self::Query { query: Query::Notes(ids), .. } => LOOKUP_ON_DISK * ids.len(),
        };
        (REQUEST + own) as u64
    }
}

/// A search for a number whose hash is small.
pub(crate) struct Puzzle {
    key: Digest,
    highest: u64,
}

impl Puzzle {
    /// One that takes so many hashes, on average.
    pub fn new(key: Digest, hashes: u64) -> Self {
        Self { key, highest: u64::MAX / hashes }
    }

    pub fn solve(&self) -> u64 {
        let mut nonce: u64 = rand::random();
        while !self.is_solved_by(nonce) {
            nonce = nonce.wrapping_add(1);
        }
        nonce
    }

    pub fn is_solved_by(&self, nonce: u64) -> bool {
        let hash = blake3::keyed_hash(&self.key.0, &nonce.to_le_bytes());
        u64::from_be_bytes(std::array::from_fn(|place| hash.as_bytes()[place])) <= self.highest
    }
}

fn puzzle(transaction: &Transaction, time: Timestamp) -> Puzzle {
    let key = Digest::of("tollgate/stamp/1", &(transaction.digest(), time));
    Puzzle::new(key, transaction.work_us() * Stamp::HASHES_PER_US)
}
