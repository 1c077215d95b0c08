//! From receipts to money: checking channels, keeping receipts, claiming, and checking the pay.

mod accounts;
mod book;
pub(crate) mod claims;
mod desk;
pub(crate) mod payouts;
pub(crate) mod store;

pub(crate) use accounts::Accounts;
pub use accounts::{EpochRecord, Statement, StatementLine};
pub use book::{Acknowledged, ClaimBook, LedgerTime, Unsaved};
pub(crate) use desk::{Credentials, Desk};
pub use payouts::{Paid, PayoutPace};
