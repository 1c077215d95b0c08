//! The threads that check peers' batches.
//!
//! All origins' waiting batches are checked together, so their notes share one pairing and their signatures one
//! multi-scalar multiplication. A forgery makes such a check several times dearer. So a batch is checked apart, on
//! at most half the threads, if its origin says that it holds a forged receipt, or has lately sent a forgery unsaid.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tollgate_engine::Priority;
use tollgate_protocol::{Checked, Digest, Transaction, ValidatorId, Verified};

use crate::context::Context;
use crate::mempool::pace::Pace;
use crate::mempool::unchecked::{Turn, Unchecked};
use crate::mempool::validity;
use crate::mempool::vouching::Vouchers;
use crate::wire::batch::Batch;

/// How long an origin's batches are ignored after one that no honest validator would have made.
const BAN_FOR: Duration = Duration::from_secs(60);
/// So a liar spoils a shared check once an hour.
const SUSPECT_FOR: Duration = Duration::from_secs(3600);
/// 5,000 receipts, or 20 ms of work. Larger groups gain little, and keep blocks waiting.
const GROUP_WEIGHT: usize = 2 * Batch::TARGET_BYTES;

/// A batch's transactions, ready for the ledger.
pub type Transactions = Arc<Vec<Verified<Checked>>>;

/// A valid batch.
#[derive(Clone)]
pub struct Valid {
    pub transactions: Transactions,
    pub weight: usize,
    /// All its signatures were checked here, and none is forged.
    pub can_vouch: bool,
}

/// Why a batch may be valid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    Unverified,
    /// A final block names it, so honest validators found it valid.
    Final,
}

pub struct Checker {
    context: Arc<Context>,
    state: Mutex<State>,
    /// One for each of [`Lane::ALL`].
    arrivals: [Notify; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Together,
    Apart,
}

struct State {
    lanes: [Unchecked<Job>; 2],
    vouchers: Vouchers,
    /// The engine admits only so many peers, so this is bounded.
    records: BTreeMap<ValidatorId, Record>,
    gather: Duration,
    /// Whether checking is worth sharing out.
    is_busy: bool,
}

#[derive(Clone, Copy, Default)]
struct Record {
    banned_until: Duration,
    suspect_until: Duration,
}

struct Job {
    batch: Batch,
    weight: usize,
    verdict: oneshot::Sender<Option<Valid>>,
}

impl Lane {
    const ALL: [Self; 2] = [Self::Together, Self::Apart];
}

impl Checker {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let workers = context.workers.available_permits();
        let state = Mutex::new(State {
            lanes: [Unchecked::new(GROUP_WEIGHT), Unchecked::new(1)],
            vouchers: Vouchers::default(),
            records: BTreeMap::new(),
            gather: Duration::ZERO,
            is_busy: false,
        });
        let checker = Arc::new(Self { context, state, arrivals: Default::default() });
        for (lane, threads) in Lane::ALL.into_iter().zip([workers, workers.div_ceil(2)]) {
            for _ in 0..threads {
                checker.context.spawn(checker.clone().work(lane));
            }
        }
        checker
    }

    /// Follows the pool's load.
    pub fn set_load(&self, pace: Pace, is_busy: bool) {
        let mut state = self.state.lock();
        state.gather = pace.gather;
        state.is_busy = is_busy;
    }

    pub fn is_banned(&self, origin: ValidatorId) -> bool {
        self.context.now() < self.state.lock().record(origin).banned_until
    }

    /// Queues a batch that came from its origin. The verdict is `None` if it is invalid. There is none if its origin
    /// is banned before its turn.
    pub fn enqueue(&self, batch: Batch, is_tainted: bool) -> oneshot::Receiver<Option<Valid>> {
        let Batch { origin, digest, .. } = batch;
        let weight = validity::weight(&batch);
        let committee = self.context.committee();
        let (verdict, awaited) = oneshot::channel();
        let state = &mut *self.state.lock();
        let is_suspect = self.context.now() < state.record(origin).suspect_until;
        let is_vouched = state.vouchers.is_vouched(digest, &committee);
        let lane = if is_tainted || is_suspect { Lane::Apart } else { Lane::Together };
        self.change(state, lane, |queue| {
            queue.push(origin, digest, weight, self.context.now(), Job { batch, weight, verdict });
            if is_vouched {
                queue.promote(digest);
            }
        });
        awaited
    }

    /// A block waits for this batch.
    pub fn hurry(&self, digest: Digest) {
        let state = &mut *self.state.lock();
        for lane in Lane::ALL {
            self.change(state, lane, |queue| queue.hurry(digest));
        }
    }

    /// A member has checked these batches, and found no forgery.
    pub fn hear(&self, from: ValidatorId, digests: &[Digest]) {
        let committee = self.context.committee();
        let state = &mut *self.state.lock();
        // Where checks are slow, a peer that is at work is silent for longer.
        let heard = self.context.now() + 2 * state.lanes[Lane::Together as usize].check_time();
        for &digest in digests {
            if state.vouchers.hear(from, digest, &committee, heard) {
                for lane in Lane::ALL {
                    self.change(state, lane, |queue| _ = queue.promote(digest));
                }
            }
        }
    }

    /// Forgets the word of validators that have gone.
    pub fn retain_peers(&self) {
        let committee = self.context.committee();
        self.state.lock().vouchers.retain_peers(&committee);
    }

    /// Checks a batch that a block names, at once and by itself.
    pub async fn check_now(&self, batch: Batch, trust: Trust) -> Option<Valid> {
        let _worker = self.context.workers.acquire().await;
        let is_vouched = self.is_vouched(batch.digest);
        let network = self.context.network.clone();
        let check = move || {
            let checked = match trust {
                Trust::Final if !is_vouched => {
                    Transaction::check_prevalidated(&network, batch.transactions())
                }
                _ => validity::check(&network, &[(&batch, is_vouched)]).pop()??,
            };
            let weight = validity::weight(&batch);
            Some(Valid { transactions: Arc::new(checked), weight, can_vouch: false })
        };
        self.context.host.compute_at(Priority::Checks, check).await
    }

    fn is_vouched(&self, digest: Digest) -> bool {
        let committee = self.context.committee();
        self.state.lock().vouchers.is_vouched(digest, &committee)
    }

    /// Changes a lane's queue, and wakes a thread if that brings its next group forward.
    fn change(&self, state: &mut State, lane: Lane, change: impl FnOnce(&mut Unchecked<Job>)) {
        let queue = &mut state.lanes[lane as usize];
        let before = queue.due();
        change(queue);
        if queue.due() != before {
            self.arrivals[lane as usize].notify_one();
        }
    }

    async fn work(self: Arc<Self>, lane: Lane) {
        let context = &self.context;
        let arrivals = &self.arrivals[lane as usize];
        loop {
            let due = self.state.lock().lanes[lane as usize].due();
            match due.map(|due| due.saturating_sub(context.now())) {
                None => arrivals.notified().await,
                Some(Duration::ZERO) => {
                    let _worker = context.workers.acquire().await;
                    let group = self.take(lane);
                    if !group.is_empty() {
                        let began = context.now();
                        self.check(lane, group).await;
                        self.state.lock().lanes[lane as usize].note_check(context.now() - began);
                    }
                }
                Some(wait) => _ = context.host.within(wait, arrivals.notified()).await,
            }
        }
    }

    fn take(&self, lane: Lane) -> Vec<Job> {
        let me = self.context.me;
        let committee = self.context.committee();
        let now = self.context.now();
        let State { lanes, vouchers, gather, is_busy, .. } = &mut *self.state.lock();
        let queue = &mut lanes[lane as usize];
        if queue.due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        let group = queue.take(now, *gather, |Turn { origin, digest, is_overdue }| {
            if is_overdue {
                vouchers.time_out(origin, digest, &committee, now);
            }
            lane == Lane::Together
                && *is_busy
                && vouchers.is_left_to_others(me, origin, digest, &committee, now)
        });
        if !group.is_empty() && queue.due().is_some() {
            self.arrivals[lane as usize].notify_one();
        }
        group
    }

    async fn check(&self, lane: Lane, group: Vec<Job>) {
        let network = self.context.network.clone();
        let vouched = Vec::from_iter(group.iter().map(|job| self.is_vouched(job.batch.digest)));
        let check = move || {
            let batches = Vec::from_iter(group.iter().map(|job| &job.batch).zip(vouched.clone()));
            let verdicts = validity::check(&network, &batches);
            let judge = |((job, is_vouched), checked): ((Job, bool), Option<Vec<_>>)| {
                let valid = checked.map(|checked| Valid {
                    can_vouch: !is_vouched && !validity::is_tainted(&checked),
                    transactions: Arc::new(checked),
                    weight: job.weight,
                });
                (job, is_vouched, valid)
            };
            Vec::from_iter(group.into_iter().zip(vouched).zip(verdicts).map(judge))
        };
        for (job, is_vouched, valid) in self.context.host.compute_at(Priority::Checks, check).await
        {
            match &valid {
                None => self.ban(job.batch.origin),
                Some(_) if is_vouched => _ = self.context.metrics.vouched_batches.inc(),
                Some(valid) if !valid.can_vouch && lane == Lane::Together => {
                    let until = self.context.now() + SUSPECT_FOR;
                    self.state.lock().record(job.batch.origin).suspect_until = until;
                }
                Some(_) => {}
            }
            job.verdict.send(valid).ok();
        }
    }

    fn ban(&self, origin: ValidatorId) {
        tracing::warn!(validator = %origin, "a validator sent a batch of forgeries");
        let now = self.context.now();
        let mut state = self.state.lock();
        *state.record(origin) =
            Record { banned_until: now + BAN_FOR, suspect_until: now + SUSPECT_FOR };
        for queue in &mut state.lanes {
            queue.remove_origin(origin);
        }
    }
}

impl State {
    fn record(&mut self, origin: ValidatorId) -> &mut Record {
        self.records.entry(origin).or_default()
    }
}
