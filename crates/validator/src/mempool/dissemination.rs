//! Getting batches to every validator, checked and on disk, by the time a block names them.
//!
//! A batch's signatures are checked as soon as it arrives, so that executing its block is only
//! bookkeeping. Its origin checked them before admitting them, and does not do so again. Nobody says
//! that it holds a batch, names it or votes for it before finding it [valid](super::validity). So
//! a liar's forgeries never reach the log, where everyone would have to wait for them. And whoever meets
//! a batch only in a final block, as in catching up, need not check again what a quorum has.
//!
//! Batches are [checked](super::checking), written and announced in rounds, at a [pace](super::pace) that follows the
//! load. A block that waits for one ends the pause. While the log is busy, checking is [shared out](super::vouching).

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};
use tollgate_engine::{Block, Committee, Watch};
use tollgate_limit::rate::Limit;
use tollgate_protocol::{Checked, Digest, ValidatorId, Verified, Version, codec};

use crate::context::Context;
use crate::mempool::checking::{Checker, Transactions, Trust, Valid};
use crate::mempool::pace::{self, Pace};
use crate::mempool::pool::{Pool, Step};
use crate::mempool::unordered::Unordered;
use crate::mempool::validity;
use crate::storage::batches::BatchStore;
use crate::sync::batches::{ANSWER_BYTES, BatchFetcher, MAX_WANTED};
use crate::sync::nullifiers::NullifierStore;
use crate::sync::peers::Peers;
use crate::wire::batch::{Batch, Entry, Payload};
use crate::wire::message::PeerMessage;

/// How long a batch that a block names gets to arrive by itself.
const ARRIVAL_WAIT: Duration = Duration::from_millis(50);
/// The work that a lying leader can cause with one block, before the first invalid batch ends it.
const UNSOLICITED_AT_ONCE: usize = 8;
const MAX_UNSOLICITED: usize = 64;
/// How much of a block may be batches that were executed before. A leader that has just started cannot
/// know of all those, but a liar would have whole blocks executed, and snapshots taken, at no cost.
const REPEATED_BYTES: usize = 1 << 20;
/// From one origin, and not yet executed: 3 minutes of a quarter of Driftway's receipts.
const BUFFERED_BYTES: u32 = 256 << 20;
/// Over twice what the pool holds from one origin.
const UNORDERED_BYTES: u32 = 128 << 20;
/// From one origin: four times its window. An offer's answer goes to every validator.
const OFFERED_PER_S: u32 = 2048;

/// Filled by whoever needs it first. `None` is an invalid batch.
type Checks = Arc<OnceCell<Option<Valid>>>;

pub struct Mempool {
    context: Arc<Context>,
    fetcher: Arc<BatchFetcher>,
    store: Arc<BatchStore>,
    nullifiers: Arc<NullifierStore>,
    pool: Mutex<Pool<Checks>>,
    checker: Arc<Checker>,
    /// Batches that a block named before their origin's message came.
    unsolicited: Mutex<BTreeMap<Digest, Checks>>,
    /// Apart from `unordered`, which an honest origin needs whole once this validator has caught up.
    buffered: Mutex<Unordered>,
    offers: Limit<ValidatorId>,
    unordered: Mutex<Unordered>,
    /// Woken when this validator's window may have opened.
    room: Notify,
    /// Its watchers are also woken when a write is done.
    unwritten: Watch<Vec<Batch>>,
    /// Woken when a block waits for a write.
    write_now: Notify,
    /// Batches that have become ready, and that peers have not been told of.
    unannounced: Watch<Vec<Digest>>,
}

/// What an origin says of its batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Label {
    Plain,
    /// It may be ordered without waiting to hear who holds it.
    Eager,
    /// It has a forged receipt.
    Tainted,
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
            checker: Checker::start(context.clone()),
            unsolicited: Mutex::default(),
            buffered: Mutex::new(Unordered::new(BUFFERED_BYTES)),
            offers: Limit::new(OFFERED_PER_S, u32::MAX),
            unordered: Mutex::new(Unordered::new(UNORDERED_BYTES)),
            room: Notify::new(),
            unwritten: Watch::default(),
            write_now: Notify::new(),
            unannounced: Watch::default(),
            context,
            nullifiers,
        });
        mempool.context.spawn(mempool.clone().write());
        mempool.context.spawn(mempool.clone().announce());
        mempool
    }

    /// How long work should wait for company just now.
    pub fn pace(&self) -> Pace {
        let (members, is_epoch_ending) = (self.context.progress)
            .read(|at| (at.committee.members().len(), pace::is_epoch_ending(&at.tip)));
        Pace::new(self.pool.lock().transactions(), members, is_epoch_ending)
    }

    /// Whether so much waits that a new transaction has to wait wherever it goes.
    pub fn is_busy(&self) -> bool {
        self.pool.lock().is_busy()
    }

    /// How long the oldest of this validator's batches has been waiting for a quorum to hold it.
    pub fn unavailable_for(&self) -> Duration {
        let committee = self.context.committee();
        let oldest = self.pool.lock().oldest_unavailable(&committee);
        oldest.map_or(Duration::ZERO, |sealed| self.context.now().saturating_sub(sealed))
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

    /// A waiting batch for each of these transactions, if all have one.
    pub fn batches_with(
        &self,
        transactions: impl Iterator<Item = Digest>,
    ) -> Option<BTreeSet<Digest>> {
        let pool = self.pool.lock();
        transactions.map(|transaction| pool.batch_with(transaction)).collect()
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

    /// Whether a batch is executed, or this validator could name it if it led.
    pub fn can_complete(&self, digest: Digest, committee: &Committee) -> bool {
        self.is_executed(digest) || self.pool.lock().is_nameable(digest, committee)
    }

    /// Disseminates this validator's own batch.
    pub async fn publish(&self, batch: Batch, checked: Vec<Verified<Checked>>) {
        self.nullifiers.read_ahead(&checked).await;
        let weight = validity::weight(&batch);
        let can_vouch = !validity::is_tainted(&checked);
        let contents = checked.iter().map(|checked| checked.digest).collect();
        let valid = Valid { transactions: Arc::new(checked), weight, can_vouch };
        let committee = self.context.committee();
        let now = self.context.now();
        let mut pool = self.pool.lock();
        if pool.companion(batch.digest).is_some() {
            return;
        }
        let eager = can_vouch && pool.may_hurry(&batch, weight, &committee);
        pool.insert(&batch, contents, eager, now, Arc::new(Some(valid).into()));
        pool.mark(batch.digest, Step::Checked(weight));
        drop(pool);
        let pace = self.pace();
        let wait = if batch.is_of_claims() { pace.claims_coalescing } else { pace.coalescing };
        self.broadcast(wait, &message(&batch, eager, !can_vouch));
        self.unwritten.update(|unwritten| unwritten.push(batch));
    }

    /// Takes a batch from its origin.
    pub fn receive(self: &Arc<Self>, from: ValidatorId, label: Label, bytes: Bytes) {
        let height = self.context.tip().height;
        let now = self.context.now();
        if self.checker.is_banned(from) {
            return;
        }
        let Some(batch) = Batch::parse(bytes).filter(|batch| batch.origin == from) else { return };
        // An honest origin is a block ahead, and will offer it again.
        if batch.era() > self.context.network.era() {
            return;
        }
        let contents = batch.contents();
        let mut pool = self.pool.lock();
        if pool.companion(batch.digest).is_some() || self.is_executed(batch.digest) {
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
        pool.insert(&batch, contents, label == Label::Eager, now, checks.clone());
        drop(pool);
        self.follow_load();
        self.unwritten.update(|unwritten| unwritten.push(batch.clone()));
        let this = self.clone();
        let digest = batch.digest;
        let verdict = self.checker.enqueue(batch, label == Label::Tainted);
        self.context.spawn(async move {
            let check = async || match verdict.await {
                Ok(verdict) => Ok(this.read_ahead(verdict).await),
                Err(dropped) => Err(dropped),
            };
            match checks.get_or_try_init(check).await {
                Ok(Some(Valid { transactions, weight, .. }))
                    if validity::version_needed(transactions) <= this.context.tip().version =>
                {
                    this.advance(vec![digest], Step::Checked(*weight));
                }
                // An honest origin may have seen a switch of versions a moment sooner, and will offer it again.
                _ => drop(this.pool.lock().remove(digest)),
            }
        });
    }

    /// A peer holds these batches, and has found no forgery in those that it has vouched for.
    pub fn held(&self, from: ValidatorId, vouched: &[Digest], others: &[Digest]) {
        if vouched.len() + others.len() <= Payload::MAX_BATCHES
            && self.context.committee().contains(from)
        {
            self.checker.hear(from, vouched);
            let mut pool = self.pool.lock();
            for digest in vouched.iter().chain(others) {
                pool.mark_held(from, *digest);
            }
            drop(pool);
            self.room.notify_waiters();
            self.context.engine.wake();
        }
    }

    /// Reminds peers of this validator's batches that are slow to be ordered.
    pub fn offer(&self) {
        self.pool.lock().note_wait(self.context.now());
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
        self.held(from, &[], &digests);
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
            self.context.send(&self.context.peers(), &PeerMessage::held(held));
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
            let valid = self.pool.lock().companion(digest).and_then(|checks| checks.get().cloned());
            if let Some(Some(Valid { transactions, .. })) = valid
                && sent < 4 * Batch::TARGET_BYTES
                && let Some(batch) = self.read(digest, 0).await.pop()
            {
                sent += batch.bytes.len();
                self.context
                    .send(&[to], &message(&batch, true, validity::is_tainted(&transactions)));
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
        let room = Payload::room(self.context.tip().version);
        self.pool.lock().select(parent + 1, room, &named, led.map(|block| block.height), &committee)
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
            let Some(Valid { transactions, weight, .. }) = valid else { return false };
            total += weight;
            if total > Payload::MAX_BYTES {
                return false;
            }
            if total > Payload::room(needed) {
                needed = Version::FOURTH;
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
        self.context.is_executing.store(true, Relaxed);
        let opened = payload.batches.iter().map(|entry| self.open(block, *entry, Trust::Final));
        join_all(opened).await.into_iter().flatten().map(|valid| valid.transactions).collect()
    }

    /// Forgets a block's batches. Returns the transactions of this validator's own batches that have now
    /// expired without being ordered. That a peer's has says nothing, since anyone may copy a transaction.
    pub fn executed(
        self: &Arc<Self>,
        height: u64,
        proposer: ValidatorId,
        named: &[Entry],
    ) -> Vec<Digest> {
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
        let this = self.clone();
        // The lock is taken for each batch, so that nobody waits for a whole block's.
        self.context.host.spawn_blocking(Box::new(move || while this.pool.lock().tidy() {}));
        self.checker.retain_peers();
        self.follow_load();
        self.room.notify_waiters();
        contents(&expired)
    }

    /// Forgets every waiting batch, since the blocks that a snapshot skips may have named it. Peers offer
    /// theirs again. Returns the transactions of this validator's own.
    pub fn clear(&self) -> Vec<Digest> {
        let own = self.pool.lock().expire(u64::MAX);
        self.unordered.lock().refund_all();
        self.buffered.lock().refund_all();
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

    /// The bytes of these batches, if all are here.
    pub async fn read_all(&self, digests: &[Digest]) -> Option<Vec<Bytes>> {
        let store = self.store.clone();
        let read = move |digest| Some(store.read(digest, 0).pop()?.bytes);
        let digests = digests.to_vec();
        self.context.host.compute(move || digests.into_iter().map(read).collect()).await
    }

    /// One task writes, so that all that arrives during a sync, or the pause after it, shares the next.
    async fn write(self: Arc<Self>) {
        loop {
            self.unwritten.until(|unwritten| !unwritten.is_empty()).await;
            let began = self.context.now();
            let batches = self.unwritten.update(std::mem::take);
            let store = self.store.clone();
            let digests = batches.iter().map(|batch| batch.digest).collect();
            self.context.host.compute(move || store.put(&batches)).await;
            self.unwritten.update(|_| ());
            self.advance(digests, Step::Durable);
            let pause = self.pace().gather.saturating_sub(self.context.now() - began);
            if !pause.is_zero() {
                self.context.host.within(pause, self.write_now.notified()).await;
            }
        }
    }

    /// Tells peers which batches are ready here, in one message for each round.
    async fn announce(self: Arc<Self>) {
        loop {
            self.unannounced.until(|digests| !digests.is_empty()).await;
            let pace = self.pace();
            let can_vouch = |digest: &Digest| {
                let pool = self.pool.lock();
                let valid = pool.companion(*digest).and_then(|checks| checks.get()?.as_ref());
                valid.is_some_and(|valid| valid.can_vouch)
            };
            for digests in self.unannounced.update(std::mem::take).chunks(Payload::MAX_BATCHES) {
                let (vouched, others) = digests.iter().copied().partition(can_vouch);
                self.broadcast(pace.claims_coalescing, &PeerMessage::Held { vouched, others });
            }
            if !pace.gather.is_zero() {
                self.context.host.sleep(pace.gather).await;
            }
        }
    }

    fn broadcast(&self, wait: Duration, message: &PeerMessage) {
        self.context.engine.send_within(wait, &self.context.peers(), message.encode());
    }

    fn follow_load(&self) {
        self.checker.set_load(self.pace(), self.is_busy());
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
            self.unannounced.update(|unannounced| unannounced.extend(digests));
        }
        self.context.engine.wake();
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
                return self.read_ahead(self.checker.check_now(batch, trust).await).await;
            }
            // Its record is damaged. The same digest is the same batch, so it still fits.
            self.obtain(block, &[entry], Trust::Final).await;
        };
        if !checks.initialized() {
            self.checker.hurry(digest);
        }
        checks.get_or_init(check).await.clone()
    }

    /// A batch counts as checked only once its nullifiers have been read.
    async fn read_ahead(&self, verdict: Option<Valid>) -> Option<Valid> {
        self.nullifiers.read_ahead(&verdict.as_ref()?.transactions).await;
        verdict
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
                let Some(stored) = self.store.get(entry.digest) else {
                    self.write_now.notify_one();
                    return None;
                };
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
                    if is_final {
                        self.context.recovery.lock().inflow.take_batches(now, Duration::ZERO);
                    } else if !self.unordered.lock().admits(block.proposer, &batch, now) {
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

fn message(batch: &Batch, eager: bool, is_tainted: bool) -> PeerMessage {
    let bytes = batch.bytes.to_vec();
    if is_tainted { PeerMessage::Tainted(bytes) } else { PeerMessage::Batch { eager, bytes } }
}

/// The digests of these batches' transactions.
fn contents(batches: &[Checks]) -> Vec<Digest> {
    let valid = batches.iter().filter_map(|checks| checks.get()?.as_ref());
    valid.flat_map(|valid| valid.transactions.iter().map(|checked| checked.digest)).collect()
}
