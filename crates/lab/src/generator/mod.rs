//! What the full form, `crowd` and `ending` share in making load: hosts, runtimes, users' wallets and relays'
//! announcements.

mod announcing;
mod cluster;
mod payout;
mod realism;
mod receipt;
mod runtimes;
mod strain;
mod wallet;

pub use self::announcing::Announcer;
pub use self::cluster::Cluster;
pub use self::payout::{follow_payout, ledger_time, until_payout_is_due};
pub use self::realism::{Receipts, RelayConnections};
pub use self::receipt::{PackedKey, sign_receipt};
pub use self::runtimes::{Runtimes, Spawner};
pub use self::strain::{Strain, StrainMeter};
pub use self::wallet::{Hop, UserWallet, open_channel};
