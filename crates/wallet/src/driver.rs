//! Carries out the [`Machine`]'s actions. It saves before it sends, and decides nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tollgate_protocol::{AccountId, Amount, ChannelId, SecretKey};
use tollgate_uplink::Uplink;

use crate::allowances::KnownAllowances;
use crate::call::{Call, Ways};
use crate::error::WalletError;
use crate::history::History;
use crate::keys::Keys;
use crate::machine::{Action, Event, Job, Machine, Now, Reply, Request, Waiter};
use crate::outbox::Outbox;
use crate::record::Record;
use crate::store::Store;

/// The longest that a signed total stays off the disk. Relays and the ledger have it meanwhile.
const SAVE_EVERY: Duration = Duration::from_secs(20);
/// A wallet that has saved everything, and has no payment under way, wakes only this often.
const IDLE_SAVE_EVERY: Duration = Duration::from_secs(600);

/// What a wallet's clones and tasks share.
pub(crate) struct Driver {
    /// Absent from a wallet that is kept in memory alone. It comes first, to let go of the key before the folder.
    pub history: Option<Arc<History>>,
    pub keys: Keys,
    pub ways: Ways,
    pub store: Store,
    pub machine: Mutex<Machine>,
    pub outbox: Mutex<Outbox>,
    /// Held from a reading of the account until the answer to what was signed by it.
    pub nonce_lock: tokio::sync::Mutex<()>,
    pub gift_lock: tokio::sync::Mutex<()>,
    pub allowances: Mutex<KnownAllowances>,
    pub allowance_lock: tokio::sync::Mutex<()>,
    /// Keeps a lost cap that is being set again from overtaking a new one.
    pub decision_lock: tokio::sync::Mutex<()>,
    /// The ledger has just answered something that names the account.
    pub account_used: Notify,
    /// The outbox may have something that nobody waits for.
    pub has_leftovers: Notify,
    pub stop: CancellationToken,
    pub is_new_key: AtomicBool,
    /// What has been signed in this run.
    pub signed: AtomicU64,
    /// How many questions about its money the ledger has answered in this run.
    pub answered: AtomicUsize,
    /// Channels that the file is known to have had.
    pub saved_channels: Mutex<BTreeSet<ChannelId>>,
    waiters: Mutex<BTreeMap<Waiter, oneshot::Sender<Result<Reply, WalletError>>>>,
    next_waiter: AtomicU64,
    has_planned: Notify,
    runtime: Handle,
}

/// Cancels a request if its caller goes away.
struct Waiting<'a>(&'a Arc<Driver>, Waiter);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if self.0.waiters.lock().remove(&self.1).is_some() {
            self.0.handle(Event::Cancel(self.1));
        }
    }
}

impl Driver {
    pub fn new(
        key: SecretKey,
        store: Store,
        record: Record,
        history: Option<(History, Outbox)>,
        ways: Ways,
    ) -> Arc<Self> {
        let network = ways.anonymous.network();
        let keys = Keys::new(key, network.id());
        let seed = tollgate_runtime::random();
        let now = Now::of(&ways.anonymous);
        let machine = Machine::new(keys.clone(), network.params().clone(), record, seed, now);
        let (history, outbox) = history.unzip();
        Arc::new(Self {
            allowances: Mutex::new(history.as_ref().map(KnownAllowances::load).unwrap_or_default()),
            allowance_lock: Default::default(),
            decision_lock: Default::default(),
            account_used: Notify::new(),
            history: history.map(Arc::new),
            keys,
            ways,
            store,
            machine: Mutex::new(machine),
            outbox: Mutex::new(outbox.unwrap_or_default()),
            nonce_lock: Default::default(),
            gift_lock: Default::default(),
            has_leftovers: Notify::new(),
            stop: CancellationToken::new(),
            is_new_key: false.into(),
            signed: 0.into(),
            answered: 0.into(),
            saved_channels: Mutex::default(),
            waiters: Mutex::default(),
            next_waiter: 0.into(),
            has_planned: Notify::new(),
            runtime: Handle::current(),
        })
    }

    /// Starts the tasks that run until it is stopped.
    pub fn start(self: &Arc<Self>) {
        let this = self.clone();
        self.spawn(async move {
            tokio::join!(this.keep_time(), this.keep_saved(), this.finish_leftovers());
        });
    }

    /// Gives the machine an event. A wallet that has stopped still takes note, and does nothing.
    pub fn handle(self: &Arc<Self>, event: Event) {
        let now = Now::of(&self.ways.anonymous);
        let uses_account = matches!(
            event,
            Event::Account(..) | Event::Answer(Job::Account | Job::Withdraw, Ok(_))
        );
        let mut actions = self.machine.lock().handle(event, now);
        if uses_account {
            self.account_used.notify_one();
        }
        self.has_planned.notify_one();
        self.follow_losses();
        let save = actions.iter().position(|action| matches!(action, Action::Save));
        let after_save = actions.split_off(save.unwrap_or(actions.len()));
        actions.into_iter().for_each(|action| self.perform(action, &Ok(())));
        if !after_save.is_empty() {
            let this = self.clone();
            self.spawn(async move {
                let saved = this.save().await;
                after_save.into_iter().for_each(|action| this.perform(action, &saved));
            });
        }
    }

    pub async fn request(self: &Arc<Self>, request: Request) -> Result<Reply, WalletError> {
        let waiting = Waiting(self, Waiter(self.next_waiter.fetch_add(1, Relaxed)));
        let (done, reply) = oneshot::channel();
        self.waiters.lock().insert(waiting.1, done);
        self.handle(Event::Request(waiting.1, request));
        let reply = self.stop.run_until_cancelled(reply).await.and_then(Result::ok);
        reply.unwrap_or(Err(WalletError::Stopped))
    }

    /// Has notes put back into the account, which has just been read, and says whether it can now send this much.
    pub async fn release(self: &Arc<Self>, amount: Amount) -> Result<bool, WalletError> {
        if self.stop.is_cancelled() {
            return Ok(false);
        }
        match self.request(Request::Release(amount)).await {
            Err(WalletError::Empty { .. }) => Ok(false),
            released => released.map(|_| true),
        }
    }

    /// See [`Store::save`].
    pub async fn save(&self) -> Result<(), WalletError> {
        let now = self.ways.anonymous.now();
        self.store.save(|| self.machine.lock().snapshot(now)).await
    }

    /// The way to the ledger for this account's business.
    pub fn uplink_of(&self, account: AccountId) -> &Uplink {
        if account == self.keys.id() { &self.ways.account } else { &self.ways.anonymous }
    }

    fn perform(self: &Arc<Self>, action: Action, saved: &Result<(), WalletError>) {
        match (action, saved) {
            (Action::Save, _) => {}
            (Action::Call(job, call), Ok(())) => self.spawn(self.clone().call(job, call)),
            (Action::Call(job, _), Err(error)) => {
                self.handle(Event::Answer(job, Err(error.clone())))
            }
            (Action::Done(waiter, outcome), _) => {
                if let Some(done) = self.waiters.lock().remove(&waiter) {
                    done.send(outcome).ok();
                }
            }
        }
    }

    async fn call(self: Arc<Self>, job: Job, mut call: Call) {
        let mut _turn = None;
        if job == Job::Withdraw {
            _turn = Some(self.nonce_lock.lock().await);
            self.machine.lock().renew_nonce(job, &mut call);
        }
        let outcome = Box::pin(call.perform(&self.keys, &self.ways)).await;
        match &outcome {
            Ok(_) => drop(self.answered.fetch_add(usize::from(job != Job::Tip), Relaxed)),
            Err(error) => tracing::debug!(?job, "the wallet's call has failed: {error}"),
        }
        self.handle(Event::Answer(job, outcome));
    }

    async fn keep_time(self: &Arc<Self>) {
        self.handle(Event::Wake);
        loop {
            let planned = self.has_planned.notified();
            let Some(due) = self.machine.lock().next_wake() else {
                planned.await;
                continue;
            };
            if timeout_at(due, planned).await.is_err() {
                self.handle(Event::Wake);
            }
        }
    }

    async fn keep_saved(&self) {
        loop {
            sleep(SAVE_EVERY.mul_f32(tollgate_runtime::random_range(0.5..1.0))).await;
            if self.store.has_unsaved_changes()
                && let Err(error) = self.save().await
            {
                tracing::warn!("the wallet cannot be saved, and so cannot open channels: {error}");
            }
            let is_saved = self.save_outbox().await.is_ok() && !self.store.has_unsaved_changes();
            if is_saved && self.outbox.lock().pending().next().is_none() {
                timeout(IDLE_SAVE_EVERY, self.store.changed.notified()).await.ok();
            }
        }
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        if !self.stop.is_cancelled() {
            self.runtime.spawn(self.stop.clone().run_until_cancelled_owned(task));
        }
    }
}
