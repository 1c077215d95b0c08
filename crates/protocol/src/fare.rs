//! Work in place of money, for a connection from a line that has had its share of a validator's time.
//!
//! A validator hangs up on such a line unheard, which is the only refusal that costs it no more than
//! the call. Honest people may share the line, so there is a way in that needs no HTTP:
//!
//! 1. The caller's first byte is [`Fare::ASK`].
//! 2. The validator sends a [`Fare`]: 32 random bytes, or zeros if it wants nothing.
//! 3. Unless they were zeros, the caller sends the eight bytes that [pay](Fare::pay) it.
//!
//! HTTP follows, and the connection has [`Fare::BUYS`] of the validator's time to itself.

use std::time::Duration;

use crate::Digest;
use crate::stamp::Puzzle;

byte_string! {
    /// What one connection is asked for.
    Fare, 32
}

impl Fare {
    /// No HTTP request begins with it. Another version would have another.
    pub const ASK: u8 = 0xF1;
    /// Nothing.
    pub const FREE: Self = Self([0; 32]);
    /// Several hundred requests, or several megabytes of claims.
    pub const BUYS: Duration = Duration::from_millis(25);
    /// A search of about 60 ms.
    const HASHES: u64 = 1 << 21;

    /// Searches for the payment. It blocks.
    pub fn pay(self) -> u64 {
        self.puzzle().solve()
    }

    /// Whether a payment was made for this fare.
    pub fn is_paid_by(self, payment: u64) -> bool {
        self.puzzle().is_solved_by(payment)
    }

    fn puzzle(self) -> Puzzle {
        Puzzle::new(Digest::of("tollgate/fare/1", &self), Self::HASHES)
    }
}
