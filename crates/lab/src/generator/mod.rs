//! What the full form and the crowd share in making load: hosts, runtimes, users' wallets and relays'
//! announcements.

mod announcing;
mod cluster;
mod runtimes;
mod strain;
mod wallet;

pub use self::announcing::Announcer;
pub use self::cluster::Cluster;
pub use self::runtimes::{Runtimes, Spawner};
pub use self::strain::{Strain, StrainMeter};
pub use self::wallet::{Hop, UserWallet, open_channel};
