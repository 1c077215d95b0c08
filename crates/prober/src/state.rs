//! What a prober's tasks share.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::{ChannelId, Contact, ProberId, SecretKey};
use tollgate_uplink::Uplink;
use tollgate_wallet::Wallet;

use crate::Conduct;
use crate::pool::MeasurerPool;
use crate::status::Status;

/// A prober's key, money, machines and status.
pub(crate) struct ProberState {
    pub id: ProberId,
    pub key: SecretKey,
    pub uplink: Uplink,
    pub wallet: Wallet,
    /// Those of the wallet's channels that need no disclosing: the ledger has acknowledged them in this
    /// run, or they are too old.
    pub disclosed: Mutex<BTreeSet<ChannelId>>,
    /// Those that this run opened for probes. No other channel to a first hop is known to be one.
    pub probe_channels: Mutex<BTreeSet<ChannelId>>,
    pub pool: MeasurerPool,
    pub first_hops: Vec<Contact>,
    pub conduct: Arc<dyn Conduct>,
    pub status: Status,
    pub stop: CancellationToken,
}

impl ProberState {
    /// Runs a task until the prober stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }
}
