//! From receipts to money: keeping receipts, claiming, and checking the pay.

mod accounts;
pub(crate) mod claims;
mod clock;
mod earnings;
pub(crate) mod payouts;
pub(crate) mod quota;
pub(crate) mod store;

pub(crate) use accounts::Accounts;
pub use accounts::{EpochRecord, Statement, StatementLine};
pub(crate) use clock::{PAY_AT_RISK, is_pay_at_risk, ledger_time};
pub(crate) use earnings::Earnings;
pub use payouts::{PayoutPolling, SettledEpoch};
pub use tollgate_session::relay::{Acknowledged, LedgerTime, PendingClaims, Unsaved};
