//! What a relay's tasks share. Where two locks are held, `desk` is taken first.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tollgate_node::turnstile::Turnstile;
use tollgate_protocol::{ChannelId, Digest, Epoch, Network, Rate, RelayId, SecretKey, Timestamp};
use tollgate_tunnel::{CreditRule, tls};
use tollgate_uplink::Uplink;

use crate::carry::{Decoy, Lobby, Rations, Switchboard};
use crate::enrol::Enrolment;
use crate::schedule::{Limits, Scheduler};
use crate::settle::{Accounts, Desk};
use crate::{Config, Dial, LedgerTime, Parts, Rest};

pub(crate) struct Shared {
    pub config: Config,
    pub key: SecretKey,
    pub id: RelayId,
    pub identity: tls::Identity,
    /// What a request that knocks has in its `authorization` header.
    pub token: Digest,
    pub uplink: Uplink,
    pub parts: Parts,
    pub scheduler: Scheduler,
    pub dial: Arc<dyn Dial>,
    pub decoy: Decoy,
    pub credit: CreditRule,
    pub lobby: Arc<Lobby>,
    /// The time that guests may take.
    pub turnstile: Arc<Turnstile>,
    pub switchboard: Switchboard,
    pub streams: Semaphore,
    /// Turns at [`Self::compute`].
    pub workers: Arc<Semaphore>,
    pub ledger_rations: Rations,
    pub desk: Mutex<Desk>,
    pub accounts: Mutex<Accounts>,
    /// The channels that the ledger is being asked about.
    pub lookups: Mutex<HashSet<ChannelId>>,
    /// Bytes carried that the accounts do not have yet.
    pub carried: AtomicU64,
    /// The speed in each of the last few seconds.
    pub traffic: Mutex<VecDeque<Rate>>,
    pub is_archive_stale: AtomicBool,
    pub claim: watch::Sender<Rate>,
    pub enrolment: watch::Sender<Enrolment>,
    pub status: watch::Sender<Status>,
    /// Ends every task at once.
    pub killed: CancellationToken,
}

/// Every connection is woken when this changes, so it holds only what seldom does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Status {
    /// Why it takes no new streams, if it does not.
    pub rest: Option<Rest>,
    /// The time for draining is over.
    pub is_shut: bool,
    /// The ledger has answered this process at least once.
    pub has_heard_ledger: bool,
    /// It answered the last time that it was asked.
    pub is_in_touch: bool,
}

impl Shared {
    pub const MAX_STREAMS: usize = 32_768;

    pub fn network(&self) -> &Network {
        self.uplink.network()
    }

    pub fn spawn<Task: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(Arc<Self>) -> Task,
    ) -> JoinHandle<Option<Task::Output>> {
        tokio::spawn(self.killed.clone().run_until_cancelled_owned(task(self.clone())))
    }

    /// Does a millisecond's work, such as a pairing, off the thread that carries traffic.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let turn = self.workers.clone().acquire_owned().await.ok()?;
        tollgate_runtime::spawn_blocking(move || (work(), turn).0).await.ok()
    }

    pub fn change_status(&self, change: impl FnOnce(&mut Status)) {
        self.status.send_if_modified(|status| {
            let before = *status;
            change(status);
            *status != before
        });
    }

    pub fn open_streams(&self) -> usize {
        Self::MAX_STREAMS - self.streams.available_permits()
    }

    pub fn archive_soon(&self) {
        self.is_archive_stale.store(true, Relaxed);
    }

    /// Before any checkpoint has been seen, time stands at the beginning.
    pub fn ledger_time(&self) -> LedgerTime {
        let unknown =
            LedgerTime { now: Timestamp(0), epoch: Epoch(0), epoch_ends: Timestamp(u64::MAX) };
        let known = self.uplink.now().zip(self.uplink.latest());
        known.map_or(unknown, |(now, latest)| LedgerTime::new(now, &latest))
    }

    /// The epoch by which channels expire.
    ///
    /// A relay that hears nothing cannot tell a halted ledger, which passes no deadline, from a
    /// running one that it is cut off from. It serves on for half of the claim window, which leaves
    /// the other half to get back in touch.
    pub fn expiry_epoch(&self) -> Epoch {
        let (time, params) = (self.ledger_time(), self.network().params());
        let unheard = time.now.ms_since(time.epoch_ends) / params.epoch_ms;
        time.epoch.plus(unheard.saturating_sub(params.claim_epochs / 2))
    }

    pub fn update_pace(&self) {
        let row = self.accounts.lock().epochs().back().and_then(|record| record.payout);
        let score = row.and_then(|row| row.capacity_bps);
        // Held pay is lost only after a week, so a score that is wrong for a while slows nobody.
        let too_much = self.scheduler.limit().over_ms(2 * self.network().params().epoch_ms);
        let is_over_cap = row.is_some_and(|row| row.held_bytes > too_much);
        self.scheduler.change_limits(|limits| *limits = Limits { score, is_over_cap, ..*limits });
    }
}
