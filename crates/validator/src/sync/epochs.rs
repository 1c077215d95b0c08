//! Settled epochs: every summary for ever, and the rows of as many as [`History`] has room for.
//!
//! The log is pruned, so these files are the only record of old payouts. No snapshot is signed here
//! until the recent epochs before it are on this disk. A file that is missing or damaged is fetched from
//! a peer. If it is recent, this validator does not count as caught up until then. Older ones are
//! *backfilled* while it serves, and whoever asks for one meanwhile is told to ask another.
//!
//! A fork's epochs are certified too. So each file is *linked* to the ledger's last root, through the root that each
//! summary gives for the one before, and a damaged file is replaced only by one with its root. A restarted network
//! inherits its survivors' files, and shows none of those until it is linked, unless a later one is lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tollgate_engine::{Committee, Watch};
use tollgate_ledger::Settlement;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Certified, Digest, DrawProof, Epoch, EpochSummary, Network, ValidatorId};

use crate::context::Context;
use crate::storage::disk::{Disk, EPOCHS_DIR};
use crate::storage::epoch::{Settled, Table};
use crate::sync::peers::{Attempt, Peers};
use crate::wire::message::{CHUNK_BYTES, Fetch};

/// Of the newest epochs, and again of the older ones last read. Driftway's take 50 MB each.
const CACHED: usize = 2;
const REPAIRS_AT_ONCE: usize = 4;
/// After this many, a recent epoch that was found damaged meanwhile goes first.
const BACKFILL_ROUND: usize = 256;
/// The one member that still has an epoch's rows may be the last to connect.
const AWAIT_ALL_PEERS: Duration = Duration::from_secs(60);
const FETCH_WITHIN: Duration = Duration::from_secs(2);
/// A peer's second and last turn at rows that over `f` others have pruned: Driftway's 50 MB across 200 ms.
const RARE_ROWS_WITHIN: Duration = Duration::from_secs(60);
/// One that had such a turn, and did not send them, gets no other for this long.
const SLOW_FOR: Duration = Duration::from_secs(600);
/// After this, peers are asked for an epoch's certificate as well as for their signatures.
const CERTIFIED_WITHIN: Duration = Duration::from_secs(10);
const REPAIR_RETRY: Duration = Duration::from_millis(300);
/// A fork lasts until an operator ends it.
const FORK_RETRY: Duration = Duration::from_secs(10);
const LOST_RETRY: Duration = Duration::from_secs(20);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);

/// How much of the settled epochs' rows a validator keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct History {
    /// The newest epochs, which are kept whatever their size, and fetched before it answers. The default
    /// is as far as a relay that was away looks back.
    pub recent_epochs: NonZeroU64,
    /// Once the files take this much, older epochs keep only their certified summaries. The default is
    /// five weeks of Driftway's, or years of a network of 1,000 relays.
    pub max_bytes: u64,
}

impl Default for History {
    fn default() -> Self {
        Self { recent_epochs: const { NonZeroU64::new(144).unwrap() }, max_bytes: 50_000_000_000 }
    }
}

pub struct Archive {
    history: History,
    context: Arc<Context>,
    peers: Arc<Peers>,
    state: Watch<State>,
    /// Held while an old epoch is read, so readers of history get one core between them. The thread
    /// that reads holds it, since a reader who hangs up does not stop that thread.
    older: Arc<tokio::sync::Mutex<()>>,
    last_read: Mutex<VecDeque<Arc<Settled>>>,
    /// Until when. The engine admits only so many peers, so this is bounded.
    slow: Mutex<BTreeMap<ValidatorId, Duration>>,
}

/// Every epoch below `next` is pending, missing, lost, or else on disk.
#[derive(Default)]
struct State {
    next: Epoch,
    /// The ledger's last settled epoch and its root, whatever has become of the file.
    last: Option<(Epoch, Digest)>,
    /// Executed here, and not yet both certified and on disk.
    pending: BTreeMap<Epoch, EpochSummary>,
    missing: BTreeSet<Epoch>,
    /// From before a restart of the network, and no member has even its summary. Nothing waits for these.
    lost: BTreeSet<Epoch>,
    recent: BTreeMap<Epoch, Arc<Settled>>,
    /// The epochs below this are from before a restart of the network.
    inherited: Epoch,
    /// The newest epoch that is still to be linked, and the root that it must have.
    unlinked: Option<(Epoch, Digest)>,
    /// The roots of the epochs that have been linked, or settled here, since their files may yet need repair.
    linked: BTreeMap<Epoch, Digest>,
    /// Since nothing was last missing.
    fetched_bytes: u64,
}

enum Fetched {
    /// Checked: with all of its rows, or pruned.
    File(Vec<u8>),
    /// Its rows fail the check. This is its summary, as a pruned file.
    Damaged(Vec<u8>),
    /// The peer is looking for it too, or its summary fails the check or is a fork's.
    Missing,
}

/// The peers that say that they have no rows of an epoch.
#[derive(Default)]
struct Rowless {
    pruned: BTreeSet<ValidatorId>,
    damaged: BTreeSet<ValidatorId>,
    /// Only for an epoch from before a restart of the network, which the newcomers never had.
    missing: BTreeSet<ValidatorId>,
}

impl Rowless {
    /// Whether an honest member has pruned it. But a restart may have `f` survivors or fewer, so it is
    /// also enough that somebody has, and that all but `f` members are without the rows. Damage
    /// is no sign that the rows are old, so it is enough only if no member at all has them.
    fn are_enough(&self, committee: &Committee, me: ValidatorId) -> bool {
        let pruned = self.pruned.iter().filter(|peer| committee.contains(**peer)).count();
        pruned > committee.max_faults()
            || (pruned > 0 && self.unheard(committee, me) <= committee.max_faults())
            || (self.damaged.iter().any(|peer| committee.contains(*peer))
                && self.unheard(committee, me) == 0)
    }

    /// How many members may still have the rows.
    fn unheard(&self, committee: &Committee, me: ValidatorId) -> usize {
        let is_heard = |id: &ValidatorId| {
            self.pruned.contains(id) || self.damaged.contains(id) || self.missing.contains(id)
        };
        committee.members().iter().filter(|id| **id != me && !is_heard(id)).count()
    }
}

impl Archive {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, history: History) -> Arc<Self> {
        let predecessor = context.network.genesis().predecessors.last();
        let inherited = predecessor.map_or(Epoch(0), |earlier| earlier.unsettled);
        let state = Watch::new(State { inherited, ..State::default() });
        let older = Default::default();
        let last_read = Default::default();
        let slow = Default::default();
        let archive = Arc::new(Self { history, context, peers, state, older, last_read, slow });
        archive.context.spawn(archive.clone().backfill());
        archive.context.spawn(archive.clone().retry_lost());
        archive.context.spawn(archive.clone().scrub());
        archive.context.spawn(archive.clone().link());
        archive
    }

    /// The ledger was restored to a state in which this epoch, with this root, and all before it are settled.
    pub async fn expect(&self, settled: Option<Epoch>, root: Option<Digest>) {
        let disk = self.context.disk.clone();
        let names = self.context.host.compute(move || disk.list(EPOCHS_DIR)).await;
        let stored: BTreeSet<u64> = names.iter().flat_map(|name| name.parse()).collect();
        self.update(|state| {
            let next = settled.map_or(Epoch(0), Epoch::next);
            let absent = (state.next.0..next.0).filter(|epoch| !stored.contains(epoch));
            state.missing.extend(absent.map(Epoch));
            state.next = next;
            state.last = settled.zip(root);
            state.unlinked = state.last;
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
            state.last = Some((epoch, summary.root()));
            state.linked.extend(state.last);
        });
        self.context.spawn(async move {
            let context = &this.context;
            let host = &this.context.host;
            let mut stored = host.compute(this.summary_reader(epoch)).await;
            let is_inherited = this.state.read(|state| epoch < state.inherited);
            if stored.take_if(|stored| is_inherited && *stored.unverified() != summary).is_some() {
                let disk = context.disk.clone();
                host.compute(move || set_fork_aside(&*disk, epoch)).await;
            }
            let summary = match stored {
                Some(stored) => {
                    assert_eq!(*stored.unverified(), summary, "a settled epoch changed");
                    stored
                }
                None => tokio::select! {
                    biased;
                    signed = context.engine.sign(summary.clone()) => signed,
                    fetched = this.fetch_certificate(&summary) => fetched,
                },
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
            let newest = |state: &State| {
                state
                    .newest()
                    .filter(|&newest| newest >= least && state.awaited_link(newest).is_none())
            };
            let newest = self.state.find(newest).await;
            if let Ok(settled) = self.get(newest).await {
                return settled;
            }
        }
    }

    pub fn is_whole(&self) -> bool {
        self.state.read(|state| state.missing.is_empty() && state.awaited_link(Epoch(0)).is_none())
    }

    /// [`RpcError::Pruned`] if no member has even the epoch's summary, so that nodes wait for it no longer.
    pub fn unless_lost(&self, epoch: Epoch) -> Result<Epoch, RpcError> {
        let is_lost = self.state.read(|state| state.lost.contains(&epoch));
        if is_lost { Err(RpcError::Pruned) } else { Ok(epoch) }
    }

    pub fn has_recent(&self) -> bool {
        self.state.read(|state| self.oldest_recent_missing(state).is_none())
    }

    /// Waits until this epoch and the recent ones before it are on disk.
    pub async fn durable_through(&self, settled: Option<Epoch>) {
        let later = |epoch: Option<&Epoch>| epoch.is_none_or(|epoch| Some(*epoch) > settled);
        self.state
            .until(|state| {
                later(self.oldest_recent_missing(state)) && later(state.pending.keys().next())
            })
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
            let file = disk.read(&name(epoch), 0, Settled::MAX_BYTES)?;
            if Settled::is_pruned(&file) {
                return Some(Err(RpcError::Pruned));
            }
            Settled::from_file(&network, epoch, &file).map(Ok)
        };
        let (read, _guard) = self.context.host.compute(move || (read(), guard)).await;
        let settled = Arc::new(read.ok_or_else(|| self.damaged(epoch))??);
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

    /// Whether these peers' log has the newest epoch that is settled here, as the first to show it says. Each
    /// summary names the one before, so this tells a fork that began before that epoch's end.
    pub async fn is_shared_with(&self, peers: impl Iterator<Item = ValidatorId>) -> bool {
        // Every log of a restarted network has the epochs that it inherited.
        let last = self.state.read(|state| state.last.filter(|last| last.0 >= state.inherited));
        let Some((epoch, root)) = last else { return true };
        let ask = async |peer| {
            let file = self.peers.ask(peer, Fetch::Epoch { epoch, chunk: 0 }).await?;
            let network = self.context.network.clone();
            self.context.host.compute(move || Settled::summary_of(&network, epoch, &file)).await
        };
        let mut asked: stream::FuturesUnordered<_> = peers.map(ask).collect();
        while let Some(answer) = asked.next().await {
            let Some(theirs) = answer else { continue };
            let is_same = theirs.unverified().root() == root;
            if !is_same {
                tracing::error!(%epoch, "the log has forked: peers have settled this epoch differently, so keep this data folder");
                self.context.host.sleep(FORK_RETRY).await;
            }
            return is_same;
        }
        false
    }

    /// Answers [`Fetch::Epoch`].
    pub async fn serve(&self, epoch: Epoch, chunk: u32) -> Option<Vec<u8>> {
        let disk = self.context.disk.clone();
        let offset = u64::from(chunk) * CHUNK_BYTES as u64;
        let network = self.context.network.clone();
        // The asker may wait for this summary, and nothing else would notice its damage until the next scrub.
        let checks_head = chunk == 0 && self.state.read(|state| state.can_show(epoch));
        let read = move || {
            let piece = disk.read(&name(epoch), offset, CHUNK_BYTES);
            let is_damaged = |head: &Vec<u8>| Settled::summary_of(&network, epoch, head).is_none();
            (checks_head && piece.as_ref().is_some_and(is_damaged), piece)
        };
        let (is_damaged, piece) = self.context.host.compute(read).await;
        if is_damaged && !self.state.read(|state| state.lacks(epoch)) {
            self.damaged(epoch);
        }
        piece.or_else(|| self.state.read(|state| state.lacks(epoch)).then(Vec::new))
    }

    /// Waits until the epoch is certified. `None` then means that it has to be read from disk.
    async fn cached(&self, epoch: Epoch) -> Result<Option<Arc<Settled>>, RpcError> {
        let recent = self.state.find(|state| {
            let link = state.awaited_link(epoch);
            if state.lacks(epoch) || link.is_some_and(|link| state.lacks(link)) {
                return Some(Err(RpcError::CatchingUp));
            }
            (link.is_none() && state.can_show(epoch)).then(|| Ok(state.recent.get(&epoch).cloned()))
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
        self.update(|state| {
            state.missing.insert(epoch);
        });
        RpcError::CatchingUp
    }

    /// Follows the chain of roots back from the ledger's, and has each file that is off it fetched again.
    async fn link(self: Arc<Self>) {
        let next = |state: &State| {
            let (epoch, root) = state.unlinked.filter(|(epoch, _)| !state.lacks(*epoch))?;
            Some((epoch, root, state.pending.get(&epoch).cloned()))
        };
        loop {
            let (epoch, root, pending) = self.state.find(next).await;
            let context = self.context.clone();
            let read = move || {
                pending.or_else(|| linked_summary(&context.network, &*context.disk, epoch, root))
            };
            let summary = self.context.host.compute(read).await;
            self.update(|state| match summary {
                // The ledger has jumped meanwhile.
                _ if state.unlinked != Some((epoch, root)) => {}
                Some(summary) => {
                    state.linked.insert(epoch, root);
                    state.unlinked = epoch.previous().zip(Some(summary.previous));
                }
                None => _ = state.missing.insert(epoch),
            });
        }
    }

    /// Newest first.
    async fn backfill(self: Arc<Self>) {
        let newest = |state: &State| {
            Vec::from_iter(state.missing.iter().rev().take(BACKFILL_ROUND).copied())
        };
        loop {
            self.state.until(|state| !state.missing.is_empty()).await;
            let began = self.context.now();
            while self.state.read(|state| !state.missing.is_empty()) {
                let awaits_all = self.context.now() < began + AWAIT_ALL_PEERS;
                stream::iter(self.state.read(newest))
                    .for_each_concurrent(REPAIRS_AT_ONCE, |epoch| self.repair(epoch, awaits_all))
                    .await;
                self.context.host.sleep(REPAIR_RETRY).await;
            }
        }
    }

    /// An operator may yet find a copy.
    async fn retry_lost(self: Arc<Self>) {
        loop {
            self.state.until(|state| !state.lost.is_empty()).await;
            self.context.host.sleep(LOST_RETRY).await;
            for epoch in self.state.read(|state| state.lost.clone()) {
                self.repair(epoch, true).await;
            }
        }
    }

    /// Makes one try at each peer. An epoch that there is room for is taken without its rows only if no
    /// peer sends them, and all the other members say that they have none. Unless it `awaits_all`,
    /// [enough](Rowless::are_enough) of them will do.
    async fn repair(&self, epoch: Epoch, awaits_all: bool) {
        // The read that failed may have been the only one, and no peer may have these rows.
        let context = self.context.clone();
        let read = move || read_sound(&context.network, &*context.disk, epoch, &name(epoch));
        if let Some(file) = self.context.host.compute(read).await {
            return self.repaired(epoch, file.len() as u64);
        }
        // Only the chain can overrule a summary that is still sound here.
        let own = self.context.host.compute(self.summary_reader(epoch)).await;
        let own_root = own.map(|own| own.unverified().root());
        let is_inherited = self.state.read(|state| epoch < state.inherited);
        // A damaged file may have the only true summary, and a fork's cannot be told from that yet.
        if (own_root.is_none() || is_inherited) && self.state.read(|state| state.awaits_root(epoch))
        {
            let disk = self.context.disk.clone();
            if self.context.host.compute(move || disk.exists(&name(epoch))).await {
                return;
            }
        }
        let wants_rows = self.state.read(|state| self.has_room(state, epoch, state.fetched_bytes));
        let committee = self.context.committee();
        let mut rowless = Rowless::default();
        let mut pruned_file = None;
        let mut file = None;
        let mut tried = BTreeSet::new();
        let mut retried = BTreeSet::new();
        for mut attempt in self.peers.attempts(FETCH_WITHIN) {
            let peer = attempt.peer;
            if !tried.insert(peer) && rowless.are_enough(&committee, self.context.me) {
                let now = self.context.now();
                let is_slow = self.slow.lock().get(&peer).is_some_and(|until| now < *until);
                if is_slow || !retried.insert(peer) {
                    continue;
                }
                attempt.ends = now + RARE_ROWS_WITHIN;
            }
            match self.fetch(attempt, epoch, own_root, wants_rows).await {
                Some(Fetched::File(fetched)) if wants_rows && Settled::is_pruned(&fetched) => {
                    rowless.pruned.insert(peer);
                    pruned_file = Some(fetched);
                }
                Some(Fetched::File(fetched)) => {
                    retried.remove(&peer);
                    file = Some(fetched);
                    break;
                }
                Some(Fetched::Damaged(summary)) => {
                    rowless.damaged.insert(peer);
                    pruned_file = Some(summary);
                }
                Some(Fetched::Missing) if is_inherited => {
                    rowless.missing.insert(peer);
                }
                Some(Fetched::Missing) | None => {}
            }
        }
        let until = self.context.now() + SLOW_FOR;
        self.slow.lock().extend(retried.into_iter().map(|peer| (peer, until)));
        let has_heard_all = rowless.unheard(&committee, self.context.me) == 0;
        if is_inherited
            && has_heard_all
            && file.is_none()
            && !rowless.are_enough(&committee, self.context.me)
        {
            return self.update(|state| {
                if state.missing.remove(&epoch) && state.lost.insert(epoch) {
                    tracing::warn!(%epoch, "no member has this epoch's file; going on without it");
                }
            });
        }
        let are_rows_gone =
            rowless.are_enough(&committee, self.context.me) && (!awaits_all || has_heard_all);
        let Some(file) = file.or(pruned_file.filter(|_| are_rows_gone)) else { return };
        let bytes = file.len() as u64;
        let disk = self.context.disk.clone();
        let write = move || {
            let aside = aside_name(epoch);
            if Settled::is_pruned(&file) && disk.exists(&name(epoch)) && !disk.exists(&aside) {
                tracing::warn!(%epoch, "a file that may have the only rows is kept as {aside}");
                disk.rename(&name(epoch), &aside);
            }
            disk.write(&name(epoch), &file);
        };
        self.context.host.compute(write).await;
        self.repaired(epoch, bytes);
    }

    fn repaired(&self, epoch: Epoch, bytes: u64) {
        self.update(|state| {
            state.missing.remove(&epoch);
            state.lost.remove(&epoch);
            state.fetched_bytes =
                if state.missing.is_empty() { 0 } else { state.fetched_bytes + bytes };
        });
    }

    /// Peers that certified an epoch while this validator was away may no longer be a quorum, and
    /// then only their files have its certificate.
    async fn fetch_certificate(&self, summary: &EpochSummary) -> Certified<EpochSummary> {
        let epoch = summary.epoch;
        loop {
            self.context.host.sleep(CERTIFIED_WITHIN).await;
            for attempt in self.peers.attempts(FETCH_WITHIN) {
                let Some(Fetched::File(file)) = self.fetch(attempt, epoch, None, false).await
                else {
                    continue;
                };
                let network = self.context.network.clone();
                let read = move || Settled::summary_of(&network, epoch, &file);
                if let Some(fetched) = self.context.host.compute(read).await
                    && fetched.unverified() == summary
                {
                    return fetched;
                }
            }
        }
    }

    /// What a peer has of an epoch, unless it is too slow. It must have the chain's root, or else `own_root`.
    async fn fetch(
        &self,
        attempt: Attempt,
        epoch: Epoch,
        own_root: Option<Digest>,
        wants_rows: bool,
    ) -> Option<Fetched> {
        let mut file = Vec::new();
        for chunk in 0..(Settled::MAX_BYTES / CHUNK_BYTES) as u32 {
            let piece = self.peers.ask_in(attempt, Fetch::Epoch { epoch, chunk }).await?;
            file.extend_from_slice(&piece);
            if piece.len() != CHUNK_BYTES || !wants_rows {
                break;
            }
        }
        let network = self.context.network.clone();
        let root = self.state.read(|state| state.root(epoch)).or(own_root);
        let check = move || {
            if let Some(root) = root {
                Settled::summary_with_root(root, &file)?;
            }
            let has_rows = wants_rows && !Settled::is_pruned(&file);
            if has_rows && let Some(settled) = Settled::from_file(&network, epoch, &file) {
                return Some(Fetched::File(settled.to_file()));
            }
            let summary = Settled::pruned_file(&Settled::summary_of(&network, epoch, &file)?);
            Some(if has_rows { Fetched::Damaged(summary) } else { Fetched::File(summary) })
        };
        Some(self.context.host.compute(check).await.unwrap_or(Fetched::Missing))
    }

    /// Finds damage while peers still have good copies, instead of when somebody asks, and prunes the
    /// rows that there is no more room for.
    async fn scrub(self: Arc<Self>) {
        self.state.until(|state| state.next > Epoch(0)).await;
        loop {
            let mut newer_bytes = 0;
            for epoch in (0..self.state.read(|state| state.next.0)).rev().map(Epoch) {
                let (is_stored, keeps_rows) = self.state.read(|state| {
                    let is_stored = !state.pending.contains_key(&epoch) && state.can_show(epoch);
                    (is_stored, self.has_room(state, epoch, newer_bytes))
                });
                if !is_stored {
                    continue;
                }
                let context = self.context.clone();
                let root = self.state.read(|state| state.root(epoch));
                let scrub = move || {
                    put_back(&context.network, &*context.disk, epoch, root);
                    scrub_file(&context.network, &*context.disk, epoch, keeps_rows)
                };
                let began = self.context.now();
                match self.context.host.compute(scrub).await {
                    Some(bytes) => newer_bytes += bytes,
                    None => drop(self.damaged(epoch)),
                }
                // Weeks of epochs take many minutes to read, and the log needs the disk meanwhile.
                self.context.host.sleep(4 * (self.context.now() - began)).await;
            }
            self.context.host.sleep(SCRUB_EVERY).await;
        }
    }

    /// Whether to keep an epoch's rows, when the files of later epochs take so many bytes.
    fn has_room(&self, state: &State, epoch: Epoch, newer_bytes: u64) -> bool {
        epoch >= self.oldest_recent(state) || newer_bytes < self.history.max_bytes
    }

    fn oldest_recent(&self, state: &State) -> Epoch {
        Epoch(state.next.0.saturating_sub(self.history.recent_epochs.get()))
    }

    fn oldest_recent_missing<'a>(&self, state: &'a State) -> Option<&'a Epoch> {
        state.missing.range(self.oldest_recent(state)..).next()
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        self.state.update(|state| {
            change(state);
            self.context
                .metrics
                .missing_epochs
                .set((state.missing.len() + state.lost.len()) as i64);
        });
    }
}

/// A file of an epoch, with its rows or pruned, if all of it is what the network certified.
fn read_sound(network: &Network, disk: &dyn Disk, epoch: Epoch, name: &str) -> Option<Vec<u8>> {
    disk.read(name, 0, Settled::MAX_BYTES).filter(|file| {
        if Settled::is_pruned(file) {
            return Settled::summary_of(network, epoch, file).is_some();
        }
        Settled::from_file(network, epoch, file).is_some()
    })
}

/// An epoch's summary, if its file has this root. A file that is certified with another is moved out of the way.
fn linked_summary(
    network: &Network,
    disk: &dyn Disk,
    epoch: Epoch,
    root: Digest,
) -> Option<EpochSummary> {
    let head = disk.read(&name(epoch), 0, Settled::HEAD_BYTES)?;
    let summary = Settled::summary_with_root(root, &head);
    if summary.is_none() && Settled::summary_of(network, epoch, &head).is_some() {
        set_fork_aside(disk, epoch);
    }
    summary
}

fn set_fork_aside(disk: &dyn Disk, epoch: Epoch) {
    let aside = format!("{}.forked", name(epoch));
    tracing::warn!(%epoch, "an epoch's file is from a fork, and is moved to {aside}");
    disk.rename(&name(epoch), &aside);
}

/// Takes up a file that was set aside, if its fault has passed. It must have the chain's root, or else that of the
/// file in its place.
fn put_back(network: &Network, disk: &dyn Disk, epoch: Epoch, root: Option<Digest>) {
    let aside = aside_name(epoch);
    let Some(file) = read_sound(network, disk, epoch, &aside) else { return };
    let own_root = || {
        let head = disk.read(&name(epoch), 0, Settled::HEAD_BYTES)?;
        Some(Settled::summary_of(network, epoch, &head)?.unverified().root())
    };
    if root.or_else(own_root).is_some_and(|root| Settled::summary_with_root(root, &file).is_none())
    {
        return;
    }
    if Settled::is_pruned(&file) {
        // The file in its place has as much, or more.
        disk.remove(&aside);
    } else {
        disk.rename(&aside, &name(epoch));
    }
}

/// Checks an epoch's file, and returns the bytes of it that are kept, unless it is damaged.
fn scrub_file(network: &Network, disk: &dyn Disk, epoch: Epoch, keeps_rows: bool) -> Option<u64> {
    let mut file =
        disk.read(&name(epoch), 0, Settled::MAX_BYTES).filter(|file| Settled::is_whole(file))?;
    if !keeps_rows && !Settled::is_pruned(&file) {
        file = Settled::pruned_file(&Settled::summary_of(network, epoch, &file)?);
        disk.write(&name(epoch), &file);
    }
    Some(file.len() as u64)
}

impl State {
    fn newest(&self) -> Option<Epoch> {
        (0..self.next.0).rev().map(Epoch).find(|epoch| self.can_show(*epoch))
    }

    fn lacks(&self, epoch: Epoch) -> bool {
        self.missing.contains(&epoch) || self.lost.contains(&epoch)
    }

    /// The root that an epoch must have, if the chain has given it.
    fn root(&self, epoch: Epoch) -> Option<Digest> {
        let next = self.unlinked.filter(|(link, _)| *link == epoch).map(|(_, root)| root);
        next.or_else(|| self.linked.get(&epoch).copied())
    }

    /// Whether the chain has yet to give an epoch's root, and still may.
    fn awaits_root(&self, epoch: Epoch) -> bool {
        self.root(epoch).is_none()
            && self.unlinked.is_some_and(|(link, _)| link > epoch && !self.lost.contains(&link))
    }

    /// The epoch that has to be linked next, before this one may be shown.
    fn awaited_link(&self, epoch: Epoch) -> Option<Epoch> {
        let (link, _) = self.unlinked?;
        (epoch < self.inherited && epoch <= link && !self.lost.contains(&link)).then_some(link)
    }

    fn can_show(&self, epoch: Epoch) -> bool {
        let stored = !self.pending.contains_key(&epoch) && !self.lacks(epoch);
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

/// The file of a recent epoch, up to `settled`, that is neither sound on the disk nor `carried` otherwise. No
/// validator counts as caught up without it.
pub fn lacking_file(
    network: &Network,
    disk: &dyn Disk,
    history: History,
    settled: Option<Epoch>,
    carried: &[Epoch],
) -> Option<String> {
    let next = settled.map_or(0, |epoch| epoch.0 + 1);
    let mut recent = (next.saturating_sub(history.recent_epochs.get())..next).map(Epoch);
    recent
        .find(|epoch| !carried.contains(epoch) && scrub_file(network, disk, *epoch, true).is_none())
        .map(name)
}

fn name(epoch: Epoch) -> String {
    format!("{EPOCHS_DIR}/{epoch}")
}

/// Where a file that failed its check is kept, if only a summary could be fetched in its place.
fn aside_name(epoch: Epoch) -> String {
    format!("{EPOCHS_DIR}/{epoch}.damaged")
}
