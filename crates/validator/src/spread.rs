//! Getting batches to every validator, checked and on disk, by the time a block names them.
//!
//! A batch's signatures are checked as soon as it arrives, on as many threads as there are, so that
//! executing its block is only bookkeeping. Its origin checked them before admitting them, and does
//! not do so again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tollgate_engine::{Block, Watch};
use tollgate_protocol::{Checked, Digest, Transaction, ValidatorId, Verified, codec};

use crate::batch::{Batch, Entry, Payload};
use crate::context::Context;
use crate::letter::{CHUNK_BYTES, Letter, Want};
use crate::peers::Peers;
use crate::pool::Pool;
use crate::store::Store;

/// How long a batch that a block names gets to arrive by itself.
const STRAGGLER: Duration = Duration::from_millis(50);
/// How long one peer gets before the next is asked as well.
const HEDGE: Duration = Duration::from_millis(700);
const FETCHES_AT_ONCE: usize = 16;
const LOOKAHEAD_BYTES: usize = 16 << 20;

/// A batch's transactions, ready for the ledger.
pub type Transactions = Arc<Vec<Verified<Checked>>>;
type Checks = Shared<BoxFuture<'static, Transactions>>;

pub struct Spread {
    context: Arc<Context>,
    peers: Arc<Peers>,
    store: Arc<Store>,
    pool: Mutex<Pool<Checks>>,
    /// Woken when this validator's window may have opened.
    room: Notify,
    /// Its watchers are also woken when a write is done.
    unwritten: Watch<Vec<Batch>>,
    fetches: Semaphore,
    lookahead: Mutex<Lookahead>,
}

/// Batches that a peer sent along with one that was asked for. No block is known to name them, so
/// they stay off the disk.
#[derive(Default)]
struct Lookahead {
    batches: BTreeMap<Digest, Batch>,
    oldest_first: VecDeque<Entry>,
    bytes: usize,
}

impl Spread {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, store: Store) -> Arc<Self> {
        let spread = Arc::new(Self {
            pool: Mutex::new(Pool::new(context.me)),
            store: Arc::new(store),
            fetches: Semaphore::new(FETCHES_AT_ONCE),
            room: Notify::new(),
            unwritten: Watch::default(),
            lookahead: Mutex::default(),
            context,
            peers,
        });
        spread.context.spawn(spread.clone().write());
        spread
    }

    /// Waits until this validator may seal another batch.
    pub async fn room(&self) {
        loop {
            let (opened, committee) = (self.room.notified(), self.context.committee());
            if self.pool.lock().has_room(&committee) {
                return;
            }
            opened.await;
        }
    }

    /// Whether a peer's batch will bring this transaction into the log.
    pub fn carries(&self, transaction: Digest) -> bool {
        let (committee, now) = (self.context.committee(), self.context.now());
        self.pool.lock().carries(transaction, &committee, now)
    }

    /// Spreads this validator's own batch.
    pub fn publish(&self, batch: Batch, checked: Vec<Verified<Checked>>) {
        let (committee, now) = (self.context.committee(), self.context.now());
        let mut pool = self.pool.lock();
        if pool.companion(batch.digest).is_some() {
            return;
        }
        let eager = pool.may_hurry(&batch, &committee);
        pool.insert(&batch, eager, now, std::future::ready(Arc::new(checked)).boxed().shared());
        drop(pool);
        let letter = Letter::Batch { eager, bytes: batch.bytes.to_vec() };
        self.context.send(&self.context.peers(), &letter);
        self.unwritten.update(|unwritten| unwritten.push(batch));
    }

    /// Takes a batch from its origin.
    pub fn receive(&self, from: ValidatorId, eager: bool, bytes: Bytes) {
        let Some(batch) = Batch::parse(bytes).filter(|batch| batch.origin == from) else { return };
        let (height, now) = (self.context.tip().height, self.context.now());
        let mut pool = self.pool.lock();
        if !Batch::is_live(batch.expires, height + 1)
            || !pool.accepts(from)
            || pool.companion(batch.digest).is_some()
            || self.store.get(batch.digest).is_some_and(|stored| stored.executed)
        {
            return;
        }
        let checks = check(self.context.clone(), batch.clone()).boxed().shared();
        pool.insert(&batch, eager, now, checks.clone());
        drop(pool);
        self.context.spawn(checks.map(drop));
        self.unwritten.update(|unwritten| unwritten.push(batch));
    }

    pub fn held(&self, from: ValidatorId, digests: &[Digest]) {
        if self.context.committee().contains(from) {
            let mut pool = self.pool.lock();
            digests.iter().take(Payload::MAX_BATCHES).for_each(|it| pool.mark_held(from, *it));
            drop(pool);
            self.room.notify_waiters();
            self.context.engine.wake();
        }
    }

    /// Reminds peers of this validator's batches that are slow to be ordered.
    pub fn offer(&self) {
        let overdue = self.pool.lock().overdue(self.context.now());
        if !overdue.is_empty() {
            self.context.send(&self.context.peers(), &Letter::Offer(overdue));
        }
    }

    pub fn offered(&self, from: ValidatorId, mut digests: Vec<Digest>) {
        digests.truncate(Payload::MAX_BATCHES);
        self.held(from, &digests);
        let (mut held, mut missing) = (Vec::new(), Vec::new());
        for digest in digests {
            let pooled = self.pool.lock().companion(digest).is_some();
            match self.store.get(digest) {
                Some(stored) if pooled || stored.executed => held.push(digest),
                None if pooled => {}
                _ => missing.push(digest),
            }
        }
        if !held.is_empty() {
            self.context.send(&self.context.peers(), &Letter::Held(held));
        }
        // A validator that is catching up would only throw them away.
        if !missing.is_empty() && self.context.engine.status().caught_up {
            self.context.send(&[from], &Letter::Missing(missing));
        }
    }

    /// Sends again some of the waiting batches that a peer lacks. The next offer brings up the rest.
    pub async fn resend(&self, to: ValidatorId, digests: Vec<Digest>) {
        let mut sent = 0;
        for digest in digests.into_iter().take(Payload::MAX_BATCHES) {
            let pooled = self.pool.lock().companion(digest).is_some();
            if pooled
                && sent < 4 * Batch::TARGET_BYTES
                && let Some(batch) = self.read(digest, 0).await.pop()
            {
                sent += batch.bytes.len();
                self.context.send(&[to], &Letter::Batch { eager: true, bytes: batch.bytes.into() });
            }
        }
    }

    /// Answers [`Want::Batches`].
    pub async fn serve(&self, digest: Digest) -> Option<Vec<u8>> {
        let run = self.read(digest, CHUNK_BYTES / 2).await;
        let run: Vec<&[u8]> = run.iter().map(|batch| &*batch.bytes).collect();
        (!run.is_empty()).then(|| codec::encode(&run))
    }

    /// The batches for a block that follows these.
    pub fn select(&self, ancestors: &[Block]) -> Vec<Entry> {
        let payloads = ancestors.iter().filter_map(|block| Payload::decode(&block.payload));
        let named: BTreeSet<_> = payloads.flat_map(|it| it.batches).map(|it| it.digest).collect();
        let parent = ancestors.last().map_or(self.context.tip().height, |block| block.height);
        let committee = self.context.committee();
        self.pool.lock().select(parent + 1, &named, &committee)
    }

    /// Waits until every batch that a block names is durable, and says whether it may name them.
    pub async fn secure(&self, block: &Block, payload: &Payload) -> bool {
        let secure = async |entry: &Entry| {
            let stored = self.durable(entry.digest, block.proposer).await;
            stored.size == entry.size && Batch::is_live(stored.expires, block.height)
        };
        join_all(payload.batches.iter().map(secure)).await.into_iter().all(|fits| fits)
    }

    /// The transactions of a final block's batches, which are durable here on return.
    pub async fn gather(&self, block: &Block, payload: &Payload) -> Vec<Transactions> {
        let gather = async |entry: &Entry| loop {
            self.durable(entry.digest, block.proposer).await;
            let checks = self.pool.lock().companion(entry.digest).cloned();
            if let Some(checks) = checks {
                return checks.await;
            }
            if let Some(batch) = self.read(entry.digest, 0).await.pop() {
                return check(self.context.clone(), batch).await;
            }
        };
        join_all(payload.batches.iter().map(gather)).await
    }

    /// Forgets a block's batches, and returns those that have now expired without being ordered.
    pub async fn executed(&self, height: u64, named: &[Entry]) -> Vec<Transactions> {
        let committee = self.context.committee();
        let expired = {
            let mut pool = self.pool.lock();
            for entry in named {
                self.store.mark_executed(entry.digest);
                pool.remove(entry.digest);
            }
            pool.retain_peers(&committee);
            let expired = pool.expire(height);
            self.context.metrics.pooled_bytes.set(pool.bytes() as i64);
            expired
        };
        self.room.notify_waiters();
        join_all(expired).await
    }

    pub async fn prune(&self, height: u64) {
        let store = self.store.clone();
        self.context.host.compute(move || store.prune(height)).await;
    }

    async fn read(&self, digest: Digest, limit: usize) -> Vec<Batch> {
        let store = self.store.clone();
        self.context.host.compute(move || store.read(digest, limit)).await
    }

    /// One task writes, so that all that arrives during a sync shares the next.
    async fn write(self: Arc<Self>) {
        loop {
            self.unwritten.until(|unwritten| !unwritten.is_empty()).await;
            let (batches, store) = (self.unwritten.update(std::mem::take), self.store.clone());
            let mut digests: Vec<_> = batches.iter().map(|batch| batch.digest).collect();
            self.context.host.compute(move || store.put(&batches)).await;
            digests.retain(|digest| self.pool.lock().mark_durable(*digest));
            if !digests.is_empty() {
                self.context.send(&self.context.peers(), &Letter::Held(digests));
            }
            self.unwritten.update(|_| ());
            self.context.engine.wake();
        }
    }

    async fn durable(&self, digest: Digest, proposer: ValidatorId) -> crate::store::Stored {
        let obtain = async {
            let batch = self.obtain(digest, proposer).await;
            self.unwritten.update(|unwritten| unwritten.push(batch));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            stored = self.unwritten.find(|_| self.store.get(digest)) => stored,
            never = obtain => never,
        }
    }

    async fn obtain(&self, digest: Digest, proposer: ValidatorId) -> Batch {
        let early = || self.lookahead.lock().batches.get(&digest).cloned();
        let mut wait = self.context.engine.status().caught_up;
        loop {
            if let Some(batch) = early() {
                return batch;
            }
            if std::mem::replace(&mut wait, true) {
                self.context.host.sleep(STRAGGLER).await;
            }
            if self.pool.lock().is_being_written(digest) {
                continue;
            }
            let _turn = self.fetches.acquire().await;
            let fetched = match early() {
                None => self.fetch(digest, proposer).await,
                found => found,
            };
            if let Some(batch) = fetched {
                self.context.metrics.fetched_batches.inc();
                return batch;
            }
        }
    }

    /// Asks the leader that named the batch, and then everyone else.
    async fn fetch(&self, digest: Digest, proposer: ValidatorId) -> Option<Batch> {
        let mut peers = self.peers.shuffled();
        peers.sort_by_key(|peer| *peer != proposer);
        let (mut untried, mut asked) = (peers.into_iter(), FuturesUnordered::new());
        loop {
            asked.extend(untried.next().map(|peer| self.peers.ask(peer, Want::Batches(digest))));
            let Some(answer) = self.context.host.within(HEDGE, asked.next()).await else {
                continue;
            };
            let Some(answer) = answer? else { continue };
            let run: Vec<Vec<u8>> = codec::decode(&answer, answer.len()).unwrap_or_default();
            let mut run = run.into_iter().filter_map(|bytes| Batch::parse(bytes.into()));
            if let Some(batch) = run.next().filter(|batch| batch.digest == digest) {
                let mut lookahead = self.lookahead.lock();
                run.for_each(|later| lookahead.insert(later));
                return Some(batch);
            }
        }
    }
}

impl Lookahead {
    /// What an entry costs besides its bytes.
    const OVERHEAD_BYTES: usize = 256;

    fn insert(&mut self, batch: Batch) {
        let entry = batch.entry();
        if self.batches.insert(entry.digest, batch).is_none() {
            self.oldest_first.push_back(entry);
            self.bytes += entry.size as usize + Self::OVERHEAD_BYTES;
        }
        while self.bytes > LOOKAHEAD_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.batches.remove(&oldest.digest);
            self.bytes -= oldest.size as usize + Self::OVERHEAD_BYTES;
        }
    }
}

async fn check(context: Arc<Context>, batch: Batch) -> Transactions {
    let (_worker, network) = (context.workers.acquire().await, context.network.clone());
    let check = move || Arc::new(Transaction::check_all(&network, batch.transactions()));
    context.host.compute(check).await
}
