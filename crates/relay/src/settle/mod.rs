//! From receipts to money: keeping receipts, claiming, and checking the pay.

mod accounts;
pub(crate) mod claimed;
pub(crate) mod claims;
mod clock;
mod earnings;
mod format1;
mod missed_rows;
pub(crate) mod payouts;
pub(crate) mod persist;
pub(crate) mod quota;
mod receipt_log;
mod reserve;
mod settled;
mod statement;
pub(crate) mod store;
mod totals;

pub(crate) use accounts::Accounts;
pub use accounts::EpochRecord;
pub(crate) use clock::{PAY_AT_RISK, is_pay_at_risk, ledger_time};
pub(crate) use earnings::Earnings;
pub use payouts::{PayoutPolling, SettledEpoch};
pub use statement::{Statement, StatementLine};
pub use tollgate_session::relay::{Acknowledged, LedgerTime, PendingClaims, Unsaved};
