//! What a prober's tasks share.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::{ChannelId, ProberId, SecretKey};
use tollgate_uplink::Uplink;
use tollgate_wallet::{Lane, Wallet};

use crate::Conduct;
use crate::first_hops::FirstHops;
use crate::pool::MeasurerPool;
use crate::status::Status;

/// A prober's key, money, machines and status.
pub(crate) struct ProberState {
    /// The log that it started on has shown that its owner unstaked it.
    pub has_left: std::sync::atomic::AtomicBool,
    pub id: ProberId,
    pub key: SecretKey,
    pub uplink: Uplink,
    pub wallet: Wallet,
    /// Those of the wallet's channels that need no disclosing: the ledger has acknowledged them in this
    /// run, or they are too old.
    pub disclosed: Mutex<BTreeSet<ChannelId>>,
    pub pool: MeasurerPool,
    pub first_hops: FirstHops,
    /// The address to reach other probers from.
    pub source: Option<std::net::IpAddr>,
    /// Told of each total that is signed for a partner.
    pub signed: Option<tollgate_transport::ReceiptObserver>,
    pub partnering: crate::team::Partnering,
    pub contacts: crate::team::Contacts,
    pub conduct: Arc<dyn Conduct>,
    pub status: Status,
    pub stop: CancellationToken,
}

/// What a channel pays for.
#[derive(Clone, Copy)]
pub(crate) enum ChannelUse {
    /// A probe of its relay, which earns that relay nothing.
    Probe,
    /// The way to another relay, which is paid for like any user's.
    FirstHop,
}

impl ChannelUse {
    /// A first hop gets channels of both uses. Their lane tells them apart, even after a lost disk.
    pub fn lane(self) -> Lane {
        match self {
            Self::Probe => Lane::Probe,
            Self::FirstHop => Lane::Direct,
        }
    }
}

impl ProberState {
    /// Runs a task until the prober stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }
}
