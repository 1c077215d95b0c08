//! Atomic swaps of credit for an ERC-20 token, between a [`Customer`] and an [`Exchange`].
//!
//! ```text
//! ledger   seller ──lock──▶ hash lock ──────────────────unlock──▶ buyer
//!                                              preimage ▲
//! chain    buyer ───pay───▶ vault ──claim──▶ seller ────┘
//! ```
//!
//! The seller of credit always has the preimage, and reveals it on the chain. So the lock that must last longer is
//! the ledger's, whose time runs only while the ledger does, and a halt can only lengthen it.
//!
//! A [`Swap`] makes every decision, with no I/O and no clock. It looks at both sides as they are now, and says what
//! to send. It is on disk before any of that is sent, and everything is safe to send again.
//! `docs/spec/swaps.md` has the rules.

/// Marks what is saved or sent.
macro_rules! record {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize, borsh::BorshDeserializeBounded)]
        $item
    )*};
}

pub mod chain;
mod customer;
mod driver;
mod error;
pub mod exchange;
mod ledger;
pub mod machine;
mod order;
mod price;
mod report;
mod store;

pub use self::customer::{
    Choice, Customer, Destination, Sale, StandingOrder, Transfer, TransferError,
};
pub use self::error::SwapError;
pub use self::exchange::Exchange;
pub use self::machine::{Stage, Swap};
pub use self::order::{Message, Order, Side};
pub use self::price::{BadDecimal, Decimal};
pub use self::report::{Correction, Quote, Refund, Report};
