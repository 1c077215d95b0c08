//! Every settled epoch, for ever.
//!
//! The log is pruned, so these files are the only record of old payouts. No snapshot is signed here
//! until all the epochs before it are on this disk. A file that is missing or damaged is fetched
//! from a peer, and until then this validator does not count as caught up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tollgate_engine::Watch;
use tollgate_ledger::Settlement;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Certified, DrawProof, Epoch, EpochSummary, Network};

use crate::context::Context;
use crate::storage::disk::{Disk, EPOCHS_DIR};
use crate::storage::epoch::{Settled, Table};
use crate::sync::peers::{Attempt, Peers};
use crate::wire::message::{CHUNK_BYTES, Fetch};

/// Of the newest epochs, and again of the older ones last read. Driftway's take 50 MB each.
const CACHED: usize = 2;
const REPAIRS_AT_ONCE: usize = 4;
const FETCH_WITHIN: Duration = Duration::from_secs(2);
const REPAIR_RETRY: Duration = Duration::from_millis(300);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);

pub struct Archive {
    context: Arc<Context>,
    peers: Arc<Peers>,
    state: Watch<State>,
    /// Held while an old epoch is read, so readers of history get one core between them. The thread
    /// that reads holds it, since a reader who hangs up does not stop that thread.
    older: Arc<tokio::sync::Mutex<()>>,
    last_read: Mutex<VecDeque<Arc<Settled>>>,
}

/// Every epoch below `next` is pending, missing, or else on disk.
#[derive(Default)]
struct State {
    next: Epoch,
    /// Executed here, and not yet both certified and on disk.
    pending: BTreeMap<Epoch, EpochSummary>,
    missing: BTreeSet<Epoch>,
    recent: BTreeMap<Epoch, Arc<Settled>>,
}

impl Archive {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>) -> Arc<Self> {
        let state = Default::default();
        let older = Default::default();
        let last_read = Default::default();
        let archive = Arc::new(Self { context, peers, state, older, last_read });
        archive.context.spawn(archive.clone().repair());
        archive.context.spawn(archive.clone().scrub());
        archive
    }

    /// The ledger was restored to a state in which this epoch and all before it are settled.
    pub async fn expect(&self, settled: Option<Epoch>) {
        let disk = self.context.disk.clone();
        let names = self.context.host.compute(move || disk.list(EPOCHS_DIR)).await;
        let stored: BTreeSet<u64> = names.iter().flat_map(|name| name.parse()).collect();
        self.state.update(|state| {
            let next = settled.map_or(Epoch(0), Epoch::next);
            let absent = (state.next.0..next.0).filter(|epoch| !stored.contains(epoch));
            state.missing.extend(absent.map(Epoch));
            state.next = next;
        });
    }

    /// Certifies and keeps an epoch that the ledger has just settled.
    pub fn add(self: &Arc<Self>, settlement: Settlement, draw: Option<Arc<DrawProof>>) {
        let Settlement { summary, payouts, measurements, payout_tree, measurement_tree } =
            settlement;
        let payouts = Table::with_tree(payouts, payout_tree);
        let probes = Table::with_tree(measurements, measurement_tree);
        let this = self.clone();
        let epoch = summary.epoch;
        self.state.update(|state| {
            state.pending.insert(epoch, summary.clone());
            state.next = epoch.next();
        });
        self.context.spawn(async move {
            let context = &this.context;
            let host = &this.context.host;
            let summary = match host.compute(this.summary_reader(epoch)).await {
                Some(stored) => {
                    assert_eq!(*stored.unverified(), summary, "a settled epoch changed");
                    stored
                }
                None => context.engine.sign(summary).await,
            };
            // Relays need not wait for the file: until it is written, the log is kept.
            let settled = Arc::new(Settled { summary, payouts, probes, draw });
            this.state.update(|state| state.publish(settled.clone()));
            let disk = context.disk.clone();
            host.compute(move || disk.write(&name(epoch), &settled.to_file())).await;
            this.state.update(|state| state.pending.remove(&epoch));
        });
    }

    /// The newest epoch that can be shown.
    pub fn newest(&self) -> Option<Epoch> {
        self.state.read(State::newest)
    }

    /// The same with its rows, once it is this one or a later.
    pub async fn newest_from(&self, least: Epoch) -> Arc<Settled> {
        loop {
            let newest =
                self.state.find(|state| state.newest().filter(|newest| *newest >= least)).await;
            if let Ok(settled) = self.get(newest).await {
                return settled;
            }
        }
    }

    pub fn is_whole(&self) -> bool {
        self.state.read(|state| state.missing.is_empty())
    }

    /// Waits until this epoch and all before it are on disk.
    pub async fn durable_through(&self, settled: Option<Epoch>) {
        let later = |epoch: Option<&Epoch>| epoch.is_none_or(|epoch| Some(*epoch) > settled);
        self.state
            .until(|state| later(state.missing.first()) && later(state.pending.keys().next()))
            .await;
    }

    /// An epoch with its rows. It waits for one that is not certified yet.
    pub async fn get(&self, epoch: Epoch) -> Result<Arc<Settled>, RpcError> {
        if let Some(settled) = self.cached(epoch).await? {
            return Ok(settled);
        }
        let guard = self.older.clone().lock_owned().await;
        if let Some(settled) = self.cached(epoch).await? {
            return Ok(settled);
        }
        let disk = self.context.disk.clone();
        let network = self.context.network.clone();
        let read = move || {
            Settled::from_file(&network, epoch, &disk.read(&name(epoch), 0, Settled::MAX_BYTES)?)
        };
        let (read, _guard) = self.context.host.compute(move || (read(), guard)).await;
        let settled = Arc::new(read.ok_or_else(|| self.damaged(epoch))?);
        let mut last_read = self.last_read.lock();
        last_read.push_front(settled.clone());
        last_read.truncate(CACHED);
        Ok(settled)
    }

    /// An epoch's certificate, without unpacking its rows. It waits likewise.
    pub async fn summary(&self, epoch: Epoch) -> Result<Certified<EpochSummary>, RpcError> {
        if let Some(settled) = self.cached(epoch).await? {
            return Ok(settled.summary.clone());
        }
        let guard = self.older.clone().lock_owned().await;
        let read = self.summary_reader(epoch);
        let (read, _guard) = self.context.host.compute(move || (read(), guard)).await;
        read.ok_or_else(|| self.damaged(epoch))
    }

    /// Whether this validator settled the epoch the same way.
    pub async fn endorses(&self, summary: &EpochSummary) -> bool {
        let epoch = summary.epoch;
        let find = |state: &State| (epoch < state.next).then(|| state.pending.get(&epoch).cloned());
        match self.state.find(find).await {
            Some(pending) => pending == *summary,
            None => self.summary(epoch).await.is_ok_and(|own| own.unverified() == summary),
        }
    }

    /// Answers [`Fetch::Epoch`].
    pub async fn serve(&self, epoch: Epoch, chunk: u32) -> Option<Vec<u8>> {
        let disk = self.context.disk.clone();
        let offset = u64::from(chunk) * CHUNK_BYTES as u64;
        self.context.host.compute(move || disk.read(&name(epoch), offset, CHUNK_BYTES)).await
    }

    /// Waits until the epoch is certified. `None` then means that it has to be read from disk.
    async fn cached(&self, epoch: Epoch) -> Result<Option<Arc<Settled>>, RpcError> {
        let recent = self.state.find(|state| match state.missing.contains(&epoch) {
            true => Some(Err(RpcError::CatchingUp)),
            false => state.can_show(epoch).then(|| Ok(state.recent.get(&epoch).cloned())),
        });
        let older =
            || self.last_read.lock().iter().find(|settled| settled.epoch() == epoch).cloned();
        Ok(recent.await?.or_else(older))
    }

    /// Reads an epoch's certificate from its file, and checks it, which takes a pairing.
    fn summary_reader(
        &self,
        epoch: Epoch,
    ) -> impl FnOnce() -> Option<Certified<EpochSummary>> + use<> {
        let disk = self.context.disk.clone();
        let network = self.context.network.clone();
        move || {
            Settled::summary_of(&network, epoch, &disk.read(&name(epoch), 0, Settled::HEAD_BYTES)?)
        }
    }

    fn damaged(&self, epoch: Epoch) -> RpcError {
        tracing::warn!(%epoch, "an epoch's file is damaged, and will be fetched again");
        self.state.update(|state| state.missing.insert(epoch));
        RpcError::CatchingUp
    }

    async fn repair(self: Arc<Self>) {
        loop {
            let missing = |state: &State| state.missing.iter().rev().copied().collect::<Vec<_>>();
            self.state.until(|state| !state.missing.is_empty()).await;
            let repair = async |epoch| {
                for attempt in self.peers.attempts(FETCH_WITHIN) {
                    if self.fetch(attempt, epoch).await.is_some() {
                        self.state.update(|state| state.missing.remove(&epoch));
                        break;
                    }
                }
            };
            stream::iter(self.state.read(missing))
                .for_each_concurrent(REPAIRS_AT_ONCE, repair)
                .await;
            self.context.host.sleep(REPAIR_RETRY).await;
        }
    }

    async fn fetch(&self, attempt: Attempt, epoch: Epoch) -> Option<()> {
        let mut file = Vec::new();
        for chunk in 0..(Settled::MAX_BYTES / CHUNK_BYTES) as u32 {
            let piece = self.peers.ask_in(attempt, Fetch::Epoch { epoch, chunk }).await?;
            file.extend_from_slice(&piece);
            if piece.len() != CHUNK_BYTES {
                break;
            }
        }
        let disk = self.context.disk.clone();
        let network = self.context.network.clone();
        let keep = move || {
            let settled = Settled::from_file(&network, epoch, &file)?;
            disk.write(&name(epoch), &settled.to_file());
            Some(())
        };
        self.context.host.compute(keep).await
    }

    /// Finds damage while peers still have good copies, instead of when somebody asks.
    async fn scrub(self: Arc<Self>) {
        self.state.until(|state| state.next > Epoch(0)).await;
        loop {
            for epoch in (0..self.state.read(|state| state.next.0)).rev().map(Epoch) {
                let stored =
                    |state: &State| !state.pending.contains_key(&epoch) && state.can_show(epoch);
                let disk = self.context.disk.clone();
                let read = move || disk.read(&name(epoch), 0, Settled::MAX_BYTES);
                let whole = move || read().is_some_and(|file| Settled::is_whole(&file));
                let began = self.context.now();
                if self.state.read(stored) && !self.context.host.compute(whole).await {
                    self.damaged(epoch);
                }
                // Years of epochs take hours to read, and the log needs the disk meanwhile.
                self.context.host.sleep(4 * (self.context.now() - began)).await;
            }
            self.context.host.sleep(SCRUB_EVERY).await;
        }
    }
}

impl State {
    fn newest(&self) -> Option<Epoch> {
        (0..self.next.0).rev().map(Epoch).find(|epoch| self.can_show(*epoch))
    }

    fn can_show(&self, epoch: Epoch) -> bool {
        let stored = !self.pending.contains_key(&epoch) && !self.missing.contains(&epoch);
        self.recent.contains_key(&epoch) || (epoch < self.next && stored)
    }

    fn publish(&mut self, settled: Arc<Settled>) {
        self.recent.insert(settled.epoch(), settled);
        if self.recent.len() > CACHED {
            self.recent.pop_first();
        }
    }
}

/// Whether an epoch's file is on the disk, certified and whole.
pub fn is_stored(network: &Network, disk: &dyn Disk, epoch: Epoch) -> bool {
    let file = disk.read(&name(epoch), 0, Settled::MAX_BYTES);
    file.is_some_and(|file| Settled::from_file(network, epoch, &file).is_some())
}

fn name(epoch: Epoch) -> String {
    format!("{EPOCHS_DIR}/{epoch}")
}
