//! What a prober's tasks share.

use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use tollgate_protocol::{Contact, Epoch, ProberId, SecretKey};
use tollgate_uplink::Uplink;
use tollgate_wallet::Wallet;

use crate::pool::MeasurerPool;
use crate::status::Status;
use crate::{Conduct, UndisclosedChannels};

/// A prober's key, money, machines and status.
pub(crate) struct ProberState {
    pub id: ProberId,
    pub key: SecretKey,
    pub uplink: Uplink,
    pub wallet: Wallet,
    pub undisclosed: UndisclosedChannels,
    /// The last epoch in which an earlier run left a probe undisclosed. Its last total may not have reached
    /// the disk, so nothing is disclosed until that epoch has settled and the ledger has the relay's.
    pub interrupted: Option<Epoch>,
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
