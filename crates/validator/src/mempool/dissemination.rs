//! Getting batches to every validator, checked and on disk, by the time a block names them.
//!
//! A batch's signatures are checked as soon as it arrives, so that executing its block is only
//! bookkeeping. Its origin checked them before admitting them, and does not do so again. Nobody says
//! that it holds a batch, names it or votes for it before finding it [valid](super::validity). So
//! a liar's forgeries never reach the log, where everyone would have to wait for them. And whoever meets
//! a batch only in a final block, as in catching up, need not check again what a quorum has.
//!
//! While the log is busy, the checking of receipts is [shared out](super::vouching).

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore, oneshot};
use tollgate_engine::{Block, Watch};
use tollgate_limit::rate::Limit;
use tollgate_protocol::{Checked, Digest, Transaction, ValidatorId, Verified, codec};

use crate::context::Context;
use crate::mempool::pool::{Pool, Step};
use crate::mempool::unordered::Unordered;
use crate::mempool::validity;
use crate::mempool::vouching::{self, VOUCHED_WITHIN, Vouchers};
use crate::storage::batches::BatchStore;
use crate::sync::batches::{ANSWER_BYTES, BatchFetcher, MAX_WANTED};
use crate::sync::nullifiers::NullifierStore;
use crate::sync::peers::Peers;
use crate::wire::batch::{Batch, Entry, Payload};
use crate::wire::message::PeerMessage;

/// How long a batch that a block names gets to arrive by itself.
const ARRIVAL_WAIT: Duration = Duration::from_millis(50);
/// How long an origin's batches are ignored after one that no honest validator would have made.
const BAN_FOR: Duration = Duration::from_secs(60);
/// The work that a lying leader can cause with one block, before the first invalid batch ends it.
const UNSOLICITED_AT_ONCE: usize = 8;
const MAX_UNSOLICITED: usize = 64;
/// How much of a block may be batches that were executed before. A leader that has just started cannot
/// know of all those, but a liar would have whole blocks executed, and snapshots taken, at no cost.
const REPEATED_BYTES: usize = 1 << 20;
/// 300 receipts, or a millisecond of checking.
const LEAST_VOUCHED_BYTES: usize = 32 << 10;
/// From one origin, and not yet executed: 3 minutes of a quarter of Driftway's receipts.
const BUFFERED_BYTES: u32 = 256 << 20;
/// Over twice what the pool holds from one origin.
const UNORDERED_BYTES: u32 = 128 << 20;
/// From one origin: four times its window. An offer's answer goes to every validator.
const OFFERED_PER_S: u32 = 2048;

/// A batch's transactions, ready for the ledger.
pub type Transactions = Arc<Vec<Verified<Checked>>>;
/// Filled by whoever needs it first. `None` is an invalid batch.
type Checks = Arc<OnceCell<Option<Valid>>>;

#[derive(Clone)]
struct Valid {
    transactions: Transactions,
    weight: usize,
}

pub struct Mempool {
    context: Arc<Context>,
    fetcher: Arc<BatchFetcher>,
    store: Arc<BatchStore>,
    nullifiers: Arc<NullifierStore>,
    pool: Mutex<Pool<Checks>>,
    vouchers: Mutex<Vouchers>,
    /// Batches that are being left to their checkers, and how to say that those have vouched.
    awaited: Mutex<BTreeMap<Digest, oneshot::Sender<()>>>,
    /// Batches that a block named before their origin's message came.
    unsolicited: Mutex<BTreeMap<Digest, Checks>>,
    /// The engine admits only so many peers, so this is bounded.
    origins: Mutex<BTreeMap<ValidatorId, Author>>,
    threads_per_origin: usize,
    /// Apart from `unordered`, which an honest origin needs whole once this validator has caught up.
    buffered: Mutex<Unordered>,
    offers: Limit<ValidatorId>,
    unordered: Mutex<Unordered>,
    /// Woken when this validator's window may have opened.
    room: Notify,
    /// Its watchers are also woken when a write is done.
    unwritten: Watch<Vec<Batch>>,
}

#[derive(Clone, Copy)]
enum Trust {
    Unverified,
    /// A final block names it, so honest validators found it valid.
    Final,
}

#[derive(Clone)]
struct Author {
    /// One origin's costly batches queue here, and not in front of everyone else's.
    threads: Arc<Semaphore>,
    banned_until: Duration,
}

impl Mempool {
    pub fn start(
        context: Arc<Context>,
        peers: Arc<Peers>,
        store: Arc<BatchStore>,
        nullifiers: Arc<NullifierStore>,
    ) -> Arc<Self> {
        let mempool = Arc::new(Self {
            fetcher: BatchFetcher::new(context.clone(), peers),
            store,
            pool: Mutex::new(Pool::new(context.me)),
            vouchers: Mutex::default(),
            awaited: Mutex::default(),
            unsolicited: Mutex::default(),
            origins: Mutex::default(),
            threads_per_origin: context.workers.available_permits().div_ceil(2),
            buffered: Mutex::new(Unordered::new(BUFFERED_BYTES)),
            offers: Limit::new(OFFERED_PER_S, u32::MAX),
            unordered: Mutex::new(Unordered::new(UNORDERED_BYTES)),
            room: Notify::new(),
            unwritten: Watch::default(),
            context,
            nullifiers,
        });
        mempool.context.spawn(mempool.clone().write());
        mempool
    }

    /// Waits until this validator may seal another batch.
    pub async fn room(&self) {
        loop {
            let opened = self.room.notified();
            let committee = self.context.committee();
            if self.pool.lock().has_room(&committee) {
                return;
            }
            opened.await;
        }
    }

    /// The peer's batch that will bring this transaction into the log, if there is one.
    pub fn carrier(&self, transaction: Digest) -> Option<Digest> {
        let committee = self.context.committee();
        let now = self.context.now();
        self.pool.lock().carrier(transaction, &committee, now)
    }

    /// Whether a batch that was a [carrier](Self::carrier) still waits, and can still be relied on.
    pub fn is_reliable(&self, batch: Digest) -> bool {
        let committee = self.context.committee();
        let now = self.context.now();
        self.pool.lock().is_reliable(batch, &committee, now)
    }

    /// When a batch came here, which is now if it had to be fetched.
    pub fn arrived(&self, digest: Digest) -> Duration {
        self.pool.lock().arrived(digest).unwrap_or_else(|| self.context.now())
    }

    /// When the oldest batch came that this validator would name if it led.
    pub fn oldest_nameable(&self) -> Option<Duration> {
        let committee = self.context.committee();
        self.pool.lock().oldest_nameable(&committee)
    }

    /// Disseminates this validator's own batch.
    pub async fn publish(&self, batch: Batch, checked: Vec<Verified<Checked>>) {
        self.nullifiers.read_ahead(&checked).await;
        // First, so that peers have this word by the time that they have the batch.
        self.vouch(&batch, &checked);
        let weight = validity::weight(&batch);
        let valid = Valid { transactions: Arc::new(checked), weight };
        let committee = self.context.committee();
        let now = self.context.now();
        let mut pool = self.pool.lock();
        if pool.companion(batch.digest).is_some() {
            return;
        }
        let eager = pool.may_hurry(&batch, &committee);
        pool.insert(&batch, eager, now, Arc::new(Some(valid).into()));
        pool.mark(batch.digest, Step::Checked(weight));
        drop(pool);
        let message = PeerMessage::Batch { eager, bytes: batch.bytes.to_vec() };
        self.context.send(&self.context.peers(), &message);
        self.unwritten.update(|unwritten| unwritten.push(batch));
    }

    /// Takes a batch from its origin.
    pub fn receive(self: &Arc<Self>, from: ValidatorId, eager: bool, bytes: Bytes) {
        let height = self.context.tip().height;
        let now = self.context.now();
        let Author { threads, banned_until } = self.origin(from, |origin| origin.clone());
        let Some(batch) = Batch::parse(bytes).filter(|batch| batch.origin == from) else { return };
        // An honest origin is a block ahead, and will offer it again.
        if batch.era() > self.context.network.era() {
            return;
        }
        let mut pool = self.pool.lock();
        if now < banned_until
            || pool.companion(batch.digest).is_some()
            || self.is_executed(batch.digest)
        {
            return;
        }
        if !Batch::is_live(batch.expires, height + 1) || !pool.accepts(from) {
            drop(pool);
            return self.buffer(batch);
        }
        if !self.unordered.lock().admits(from, &batch, now) {
            return;
        }
        let checks = self.unsolicited.lock().remove(&batch.digest).unwrap_or_default();
        pool.insert(&batch, eager, now, checks.clone());
        let is_busy = pool.is_busy();
        drop(pool);
        self.unwritten.update(|unwritten| unwritten.push(batch.clone()));
        let this = self.clone();
        let digest = batch.digest;
        self.context.spawn(async move {
            if is_busy {
                this.await_checkers(from, digest).await;
            }
            let _thread = threads.acquire().await;
            let banned = this.origin(from, |origin| this.context.now() < origin.banned_until);
            if !banned
                && let Some(Valid { transactions, weight }) =
                    checks.get_or_init(|| this.check(batch, Trust::Unverified)).await
            {
                if validity::version_needed(transactions) > this.context.tip().version {
                    // An honest origin has seen the switch a moment sooner, and will offer it again.
                    this.pool.lock().remove(digest);
                    return;
                }
                return this.advance(vec![digest], Step::Checked(*weight));
            }
            this.pool.lock().remove(digest);
            if !banned {
                tracing::warn!(validator = %from, "a validator sent a batch of forgeries");
                this.origin(from, |origin| origin.banned_until = this.context.now() + BAN_FOR);
            }
        });
    }

    pub fn held(&self, from: ValidatorId, digests: &[Digest]) {
        if self.context.committee().contains(from) {
            let mut pool = self.pool.lock();
            for digest in digests.iter().take(Payload::MAX_BATCHES) {
                pool.mark_held(from, *digest);
            }
            drop(pool);
            self.room.notify_waiters();
            self.context.engine.wake();
        }
    }

    /// A peer says that it has checked a batch's receipts, and that none is forged.
    pub fn vouched(&self, from: ValidatorId, digest: Digest) {
        let committee = self.context.committee();
        if committee.contains(from) {
            let mut vouchers = self.vouchers.lock();
            vouchers.hear(from, digest, self.context.now());
            if vouchers.is_vouched(digest, &committee) {
                self.awaited.lock().remove(&digest);
            }
        }
    }

    /// Reminds peers of this validator's batches that are slow to be ordered.
    pub fn offer(&self) {
        let overdue = self.pool.lock().overdue(self.context.now());
        if !overdue.is_empty() {
            self.context.send(&self.context.peers(), &PeerMessage::Offer(overdue));
        }
    }

    pub fn offered(&self, from: ValidatorId, mut digests: Vec<Digest>) {
        digests.truncate(Payload::MAX_BATCHES);
        if !self.offers.allows(from, digests.len(), self.context.now()) {
            return;
        }
        self.held(from, &digests);
        let mut held = Vec::new();
        let mut missing = Vec::new();
        for digest in digests {
            let executed = self.is_executed(digest);
            match self.pool.lock().is_ready(digest) {
                Some(true) => held.push(digest),
                None if executed => held.push(digest),
                None => missing.push(digest),
                Some(false) => {}
            }
        }
        if !held.is_empty() {
            self.context.send(&self.context.peers(), &PeerMessage::Held(held));
        }
        // A validator that is catching up would only throw them away.
        if !missing.is_empty() && self.context.engine.status().caught_up {
            self.context.send(&[from], &PeerMessage::Missing(missing));
        }
    }

    /// Sends again some of the waiting batches that a peer lacks, and returns their length. The next offer
    /// brings up the rest.
    pub async fn resend(&self, to: ValidatorId, digests: Vec<Digest>) -> usize {
        let mut sent = 0;
        for digest in digests.into_iter().take(Payload::MAX_BATCHES) {
            let pooled = self.pool.lock().companion(digest).is_some();
            if pooled
                && sent < 4 * Batch::TARGET_BYTES
                && let Some(batch) = self.read(digest, 0).await.pop()
            {
                sent += batch.bytes.len();
                self.context
                    .send(&[to], &PeerMessage::Batch { eager: true, bytes: batch.bytes.into() });
            }
        }
        sent
    }

    /// As many of these batches as fit in an answer, and those after the last up to so many bytes.
    pub async fn serve(&self, mut digests: Vec<Digest>, following: usize) -> Option<Vec<u8>> {
        digests.truncate(MAX_WANTED);
        let store = self.store.clone();
        let read = move || {
            let mut run = Vec::new();
            for (place, digest) in digests.iter().enumerate() {
                if run.iter().map(Bytes::len).sum::<usize>() < ANSWER_BYTES {
                    let limit = if place + 1 == digests.len() { following } else { 0 };
                    run.extend(store.read(*digest, limit).into_iter().map(|batch| batch.bytes));
                }
            }
            let run: Vec<&[u8]> = run.iter().map(|bytes| &**bytes).collect();
            (!run.is_empty()).then(|| codec::encode(&run))
        };
        self.context.host.compute(read).await
    }

    /// The batches for a block that follows these.
    pub fn select(&self, ancestors: &[Block]) -> Vec<Entry> {
        let payloads = ancestors.iter().filter_map(|block| Payload::decode(&block.payload));
        let named: BTreeSet<_> =
            payloads.flat_map(|payload| payload.batches).map(|entry| entry.digest).collect();
        let parent = ancestors.last().map_or(self.context.tip().height, |block| block.height);
        let led = ancestors.iter().rfind(|block| block.proposer == self.context.me);
        let committee = self.context.committee();
        self.pool.lock().select(parent + 1, &named, led.map(|block| block.height), &committee)
    }

    /// Waits until every batch that a block names is durable, and says whether it may name them.
    pub async fn secure(&self, block: &Block, payload: &Payload) -> bool {
        if !self.obtain(block, &payload.batches, Trust::Unverified).await {
            return false;
        }
        let open = async |entry: Entry| (entry, self.open(block, entry, Trust::Unverified).await);
        let mut opened =
            stream::iter(payload.batches.clone()).map(open).buffer_unordered(UNSOLICITED_AT_ONCE);
        let mut total = 0;
        let mut repeated = 0;
        let mut needed = self.context.tip().version;
        while let Some((entry, valid)) = opened.next().await {
            let Some(Valid { transactions, weight }) = valid else { return false };
            total += weight;
            if total > Payload::MAX_BYTES {
                return false;
            }
            repeated += if self.is_executed(entry.digest) { weight } else { 0 };
            if repeated > REPEATED_BYTES {
                drop(opened);
                // Others may not know of it, so this is no proof that the block is invalid.
                return std::future::pending().await;
            }
            needed = needed.max(validity::version_needed(&transactions));
        }
        self.context.progress.until(|progress| progress.tip.version >= needed).await;
        true
    }

    /// The transactions of a final block's batches, which are durable here on return.
    pub async fn gather(&self, block: &Block, payload: &Payload) -> Vec<Transactions> {
        self.obtain(block, &payload.batches, Trust::Final).await;
        let opened = payload.batches.iter().map(|entry| self.open(block, *entry, Trust::Final));
        join_all(opened).await.into_iter().flatten().map(|valid| valid.transactions).collect()
    }

    /// Forgets a block's batches. Returns the transactions of this validator's own batches that have now
    /// expired without being ordered. That a peer's has says nothing, since anyone may copy a transaction.
    pub fn executed(&self, height: u64, proposer: ValidatorId, named: &[Entry]) -> Vec<Digest> {
        let committee = self.context.committee();
        let expired = {
            let mut pool = self.pool.lock();
            let mut unordered = self.unordered.lock();
            let mut buffered = self.buffered.lock();
            for entry in named {
                self.context.metrics.batches.inc();
                self.context.metrics.batch_bytes.inc_by(entry.size.into());
                self.store.mark_executed(entry.digest);
                if let Some(stored) = self.store.get(entry.digest) {
                    unordered.refund(entry.digest, stored.expires);
                    buffered.refund(entry.digest, stored.expires);
                }
                pool.remove(entry.digest);
                self.unsolicited.lock().remove(&entry.digest);
            }
            unordered.expire(height);
            buffered.expire(height);
            pool.retain_peers(&committee);
            let expired = pool.advance(height, proposer);
            self.context.metrics.pooled_bytes.set(pool.bytes() as i64);
            expired
        };
        self.vouchers.lock().retain_peers(&committee);
        self.room.notify_waiters();
        contents(&expired)
    }

    /// Forgets every waiting batch, since the blocks that a snapshot skips may have named it. Peers offer
    /// theirs again. Returns the transactions of this validator's own.
    pub fn clear(&self) -> Vec<Digest> {
        let own = self.pool.lock().expire(u64::MAX);
        self.room.notify_waiters();
        contents(&own)
    }

    fn is_executed(&self, digest: Digest) -> bool {
        self.store.get(digest).is_some_and(|stored| stored.executed)
    }

    /// Writes batches that final blocks name.
    pub fn keep(&self, batches: Vec<Batch>) {
        self.unwritten.update(|unwritten| unwritten.extend(batches));
    }

    pub async fn read(&self, digest: Digest, limit: usize) -> Vec<Batch> {
        let store = self.store.clone();
        self.context.host.compute(move || store.read(digest, limit)).await
    }

    /// One task writes, so that all that arrives during a sync shares the next.
    async fn write(self: Arc<Self>) {
        loop {
            self.unwritten.until(|unwritten| !unwritten.is_empty()).await;
            let batches = self.unwritten.update(std::mem::take);
            let store = self.store.clone();
            let digests = batches.iter().map(|batch| batch.digest).collect();
            self.context.host.compute(move || store.put(&batches)).await;
            self.unwritten.update(|_| ());
            self.advance(digests, Step::Durable);
        }
    }

    /// Keeps a batch that is too far ahead for the pool, if this validator is behind. Otherwise it
    /// would have to fetch all that came while it was catching up, and might never finish.
    fn buffer(&self, batch: Batch) {
        let status = self.context.engine.status();
        // Only execution leads to pruning, so the allowance must stand still when that does.
        let log_time = Duration::from_millis(self.context.tip().time.0);
        let waiting = self
            .unwritten
            .read(|batches| batches.iter().map(|batch| batch.bytes.len()).sum::<usize>());
        if self.context.is_behind()
            && Batch::is_live(batch.expires, status.finalized)
            && waiting < Payload::MAX_BYTES
            && self.buffered.lock().admits(batch.origin, &batch, log_time)
        {
            self.unwritten.update(|unwritten| unwritten.push(batch));
        }
    }

    /// Tells the others, and the engine, of batches that this step has made ready.
    fn advance(&self, mut digests: Vec<Digest>, step: Step) {
        digests.retain(|digest| self.pool.lock().mark(*digest, step));
        if !digests.is_empty() {
            self.context.send(&self.context.peers(), &PeerMessage::Held(digests));
        }
        self.context.engine.wake();
    }

    fn origin<R>(&self, id: ValidatorId, with: impl FnOnce(&mut Author) -> R) -> R {
        let threads = || Arc::new(Semaphore::new(self.threads_per_origin));
        let new = || Author { threads: threads(), banned_until: Duration::ZERO };
        with(self.origins.lock().entry(id).or_insert_with(new))
    }

    /// A batch that a block names, and that has been [obtained](Self::obtain), unless it is invalid.
    async fn open(&self, block: &Block, entry: Entry, trust: Trust) -> Option<Valid> {
        let digest = entry.digest;
        let pooled = self.pool.lock().companion(digest).cloned();
        let checks = pooled.unwrap_or_else(|| {
            let mut unsolicited = self.unsolicited.lock();
            if unsolicited.len() >= MAX_UNSOLICITED && !unsolicited.contains_key(&digest) {
                unsolicited.pop_first();
            }
            unsolicited.entry(digest).or_default().clone()
        });
        let check = async || loop {
            if let Some(batch) = self.read(digest, 0).await.pop() {
                self.context.network.reach(batch.era()).await;
                return self.check(batch, trust).await;
            }
            // Its record is damaged. The same digest is the same batch, so it still fits.
            self.obtain(block, &[entry], Trust::Final).await;
        };
        checks.get_or_init(check).await.clone()
    }

    /// Gives a batch's checkers a moment to vouch for it, unless that would be in vain.
    async fn await_checkers(&self, origin: ValidatorId, digest: Digest) {
        let Context { me, host, .. } = &*self.context;
        let committee = self.context.committee();
        let (on_vouched, vouched) = oneshot::channel();
        {
            let vouchers = self.vouchers.lock();
            if vouchers.is_vouched(digest, &committee)
                || !vouchers.is_worth_awaiting(*me, origin, digest, &committee, self.context.now())
            {
                return;
            }
            self.awaited.lock().insert(digest, on_vouched);
        }
        if host.within(VOUCHED_WITHIN, vouched).await.is_none() {
            self.vouchers.lock().time_out(origin, digest, &committee, self.context.now());
        }
        self.awaited.lock().remove(&digest);
    }

    async fn check(&self, batch: Batch, trust: Trust) -> Option<Valid> {
        let worker = self.context.workers.acquire().await;
        let committee = self.context.committee();
        let is_vouched = self.vouchers.lock().is_vouched(batch.digest, &committee);
        let network = self.context.network.clone();
        let copy = batch.clone();
        let check = move || {
            let checked = match trust {
                Trust::Unverified if is_vouched => validity::check_vouched(&network, &copy)?,
                Trust::Unverified => validity::check(&network, &copy)?,
                Trust::Final => Transaction::check_prevalidated(&network, copy.transactions()),
            };
            Some((checked, validity::weight(&copy)))
        };
        let (checked, weight) = self.context.host.compute(check).await?;
        match trust {
            Trust::Unverified if is_vouched => _ = self.context.metrics.vouched_batches.inc(),
            Trust::Unverified => self.vouch(&batch, &checked),
            Trust::Final => {}
        }
        drop(worker);
        self.nullifiers.read_ahead(&checked).await;
        Some(Valid { transactions: Arc::new(checked), weight })
    }

    /// Vouches for a batch whose receipts were all checked here, if none was forged and they are enough
    /// to be worth a message.
    fn vouch(&self, batch: &Batch, checked: &[Verified<Checked>]) {
        if batch.bytes.len() >= LEAST_VOUCHED_BYTES && vouching::deserves_vouching(checked) {
            self.context.send(&self.context.peers(), &PeerMessage::Vouch(batch.digest));
        }
    }

    /// Waits until these batches of a block are durable, unless one turns out not to be what the block
    /// may name. That is found before it is written.
    async fn obtain(&self, block: &Block, entries: &[Entry], trust: Trust) -> bool {
        let is_final = matches!(trust, Trust::Final);
        let fits = |entry: &Entry, size, expires| {
            is_final || (size == entry.size && Batch::is_live(expires, block.height))
        };
        let verdict = |_: &Vec<Batch>| {
            let mut all_fit = true;
            for entry in entries {
                let stored = self.store.get(entry.digest)?;
                all_fit &= fits(entry, stored.size, stored.expires);
            }
            Some(all_fit)
        };
        let fetch = async {
            let mut missing =
                BTreeMap::from_iter(entries.iter().map(|entry| (entry.digest, *entry)));
            // Only the leader surely has a proposal's batches. A quorum has a final block's.
            let first = (!is_final).then_some(block.proposer);
            // No message is on its way with an old block's batches.
            let mut wait = !self.context.is_behind();
            loop {
                if std::mem::replace(&mut wait, true) {
                    self.context.host.sleep(ARRIVAL_WAIT).await;
                }
                let mut wanted = Vec::from_iter(entries.iter().map(|entry| entry.digest));
                wanted.retain(|digest| {
                    missing.contains_key(digest)
                        && !self.pool.lock().is_being_written(*digest)
                        && self.store.get(*digest).is_none()
                });
                let mut fetched = pin!(self.fetcher.fetch(wanted, first).await);
                while let Some(batch) = fetched.next().await {
                    let Some(entry) = missing.remove(&batch.digest) else { continue };
                    if !fits(&entry, batch.entry().size, batch.expires) {
                        return Some(false);
                    }
                    let now = self.context.now();
                    if !is_final && !self.unordered.lock().admits(block.proposer, &batch, now) {
                        return None;
                    }
                    self.unwritten.update(|unwritten| unwritten.push(batch));
                }
            }
        };
        // If the leader has wasted too much of this disk, the rest must come from their origins.
        tokio::select! {
            biased;
            all_fit = self.unwritten.find(verdict) => all_fit,
            Some(all_fit) = fetch => all_fit,
        }
    }
}

/// The digests of these batches' transactions.
fn contents(batches: &[Checks]) -> Vec<Digest> {
    let valid = batches.iter().filter_map(|checks| checks.get()?.as_ref());
    valid.flat_map(|valid| valid.transactions.iter().map(|checked| checked.digest)).collect()
}
