//! Settled epochs: every summary for ever, and the rows of as many as [`History`] has room for.
//!
//! The ledger has every epoch's root. A summary or a file has that root, or it counts as missing, whether it
//! is on this disk or a peer's. So a fork's is never shown, though it is certified too.
//!
//! The log is pruned, so these files are the only record of old rows. No snapshot is signed here until the
//! recent epochs before it are on this disk. What is missing is fetched by the [`backfill`].

mod backfill;
mod index;
mod reads;

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tollgate_engine::Watch;
use tollgate_ledger::Settlement;
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    Boundary, Digest, DrawChanges, DrawProof, Epoch, EpochSummary, EraNumber, Holdings, ValidatorId,
};

use self::backfill::Age;
use self::index::Index;
use crate::context::Context;
use crate::storage::epoch::Settled;
use crate::storage::epoch_files::{self, EpochFiles, Summary};
use crate::sync::peers::Peers;
use crate::timers;
use crate::wire::message::{CHUNK_BYTES, Fetch};

/// Of the newest epochs, and again of the older ones last read. Driftway's take 50 MB each.
const CACHED: usize = 2;
/// A fork lasts until an operator ends it.
const FORK_RETRY: Duration = Duration::from_secs(10);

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
    /// The operator's word that epochs before this one may be lost. Otherwise a validator with witnesses halts if no
    /// member has a recent epoch.
    // Off by default, since a backup may still have them. Set it once every copy is known to be gone. It has no gain
    // to measure. See journal/torn-disks.md.
    pub lost_before: Epoch,
}

impl Default for History {
    fn default() -> Self {
        Self {
            recent_epochs: const { NonZeroU64::new(144).unwrap() },
            max_bytes: 50_000_000_000,
            lost_before: Epoch(0),
        }
    }
}

impl History {
    /// The first recent epoch, when so many are settled.
    pub(crate) fn oldest_recent(&self, settled: usize) -> Epoch {
        Epoch((settled as u64).saturating_sub(self.recent_epochs.get()))
    }

    /// The first epoch that must not be missing, likewise.
    pub(crate) fn oldest_needed(&self, settled: usize) -> Epoch {
        self.oldest_recent(settled).max(self.lost_before)
    }
}

pub struct Archive {
    context: Arc<Context>,
    peers: Arc<Peers>,
    index: Watch<Index>,
    /// Held while an old epoch is read, so readers of history get one core between them. The thread
    /// that reads holds it, since a reader who hangs up does not stop that thread.
    older: Arc<tokio::sync::Mutex<()>>,
    /// Held while an inherited epoch is written, which the backfill and the new committee may both do.
    inheriting: tokio::sync::Mutex<()>,
    last_read: Mutex<VecDeque<Arc<Settled>>>,
    /// Those that lead to the newest draw.
    draw_changes: tokio::sync::Mutex<Option<Arc<DrawChanges>>>,
    /// The tree over the epochs that an era took over.
    history: Mutex<Option<(EraNumber, Tree)>>,
}

impl Archive {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, history: History) -> Arc<Self> {
        let index = Watch::new(Index::new(history));
        let older = Default::default();
        let inheriting = Default::default();
        let last_read = Default::default();
        let history = Default::default();
        let draw_changes = Default::default();
        let archive = Arc::new(Self {
            context,
            peers,
            index,
            older,
            inheriting,
            last_read,
            draw_changes,
            history,
        });
        archive.context.spawn(archive.clone().backfill(Age::Recent));
        archive.context.spawn(archive.clone().backfill(Age::Old));
        archive.context.spawn(archive.clone().scrub());
        archive
    }

    /// The ledger was restored to a state whose settled epochs have these roots.
    pub async fn expect(&self, roots: &[Digest]) {
        if self.index.read(Index::end) == Epoch(0) {
            let summaries = self.on_disk(|files| files.summaries()).await;
            self.update(|index| index.add_summaries(summaries));
        }
        let new = self.index.read(|index| index.agrees_until(roots))..Epoch(roots.len() as u64);
        let mut listed = self.on_disk(|files| Vec::from_iter(files.list())).await;
        listed.retain(|epoch| new.contains(epoch));
        let with_roots = listed.iter().map(|&epoch| (epoch, roots[epoch.0 as usize]));
        let unsummarised = self.index.read(|index| {
            Vec::from_iter(
                with_roots.filter(|&(epoch, root)| index.summary_with(epoch, root).is_none()),
            )
        });
        let survey = move |files: EpochFiles| {
            let head =
                |(epoch, root)| files.head(epoch).filter(|it| it.unverified().root() == root);
            let heads = Vec::from_iter(unsummarised.into_iter().filter_map(head));
            files.append_summaries(&heads);
            for epoch in heads.iter().map(|head| head.unverified().epoch) {
                if files.has_no_rows(epoch) {
                    files.remove(epoch);
                }
            }
            let sizes = listed.into_iter().filter_map(|epoch| Some((epoch, files.size(epoch)?)));
            (heads, Vec::from_iter(sizes))
        };
        let (heads, sizes) = self.on_disk(survey).await;
        self.update(|index| {
            index.add_summaries(heads);
            index.follow(roots, sizes);
        });
    }

    /// Certifies and keeps an epoch that the ledger has settled.
    pub fn add(self: &Arc<Self>, settlement: Settlement, draw: Option<Arc<DrawProof>>) {
        let summary = settlement.summary.clone();
        let this = self.clone();
        self.update(|index| index.begin(&summary));
        // Later blocks may be executed before the task runs, and their cosignatures are not waited for.
        let height = self.context.chain.read(|chain| chain.tip().height());
        self.context.spawn(async move {
            let context = &this.context;
            let sign = async {
                context.cosigned(height).await;
                context.engine.sign(summary.clone()).await
            };
            let summary = match this.stored_certificate(&summary).await {
                Some(stored) => stored,
                None => tokio::select! {
                    biased;
                    signed = sign => this.earliest(signed).await,
                    fetched = this.fetch_certificate(&summary) => fetched,
                },
            };
            context.notices.lock().send_certificate(&summary);
            // Relays need not wait for the file: until it is written, the log is kept.
            let settled = Arc::new(Settled::of(summary, settlement, draw));
            this.update(|index| index.publish(settled.clone()));
            this.store(settled).await;
        });
    }

    /// The newest epoch that can be shown.
    pub fn newest(&self) -> Option<Epoch> {
        self.index.read(Index::newest)
    }

    /// The same with its rows, once it is this one or a later.
    pub async fn newest_from(&self, least: Epoch) -> Arc<Settled> {
        loop {
            let newest = self.index.find(|index| index.newest().filter(|&it| it >= least)).await;
            if let Ok(settled) = self.get(newest).await {
                return settled;
            }
        }
    }

    /// Whether it has all that it can get, and has room for.
    pub fn is_whole(&self) -> bool {
        self.index.read(|index| index.awaited.is_empty())
    }

    /// Whether it lacks something that a member may have, even one that is away.
    pub fn is_backfilling(&self) -> bool {
        self.index.read(Index::missing) > 0
    }

    pub fn has_recent(&self) -> bool {
        self.index.read(|index| index.first_recent_awaited().is_none())
    }

    /// The same, but false until it has been told the ledger's epochs.
    pub fn is_ready(&self) -> bool {
        self.index.read(|index| index.has_followed) && self.has_recent()
    }

    /// The first and the last of the needed epochs that no member has.
    pub fn lost(&self) -> Option<(Epoch, Epoch)> {
        self.index.read(|index| {
            let lost = || index.lost.intersection(&index.awaited).copied();
            lost().min().zip(lost().max())
        })
    }

    /// Waits until this epoch and the recent ones before it are on disk.
    pub async fn durable_through(&self, settled: Option<Epoch>) {
        let later = |epoch: Option<Epoch>| epoch.is_none_or(|epoch| Some(epoch) > settled);
        self.index
            .until(|index| later(index.first_recent_awaited()) && later(index.first_pending()))
            .await;
    }

    /// An epoch with its rows. It waits for one that is not certified yet.
    pub async fn get(&self, epoch: Epoch) -> Result<Arc<Settled>, RpcError> {
        let root = self.index.find(|index| index.stored_root(epoch)).await?;
        if let Some(settled) = self.cached(root) {
            return Ok(settled);
        }
        let guard = self.older.clone().lock_owned().await;
        if let Some(settled) = self.cached(root) {
            return Ok(settled);
        }
        let (read, _guard) = self.on_disk(move |files| (files.read(epoch, root), guard)).await;
        let settled = Arc::new(read.ok_or_else(|| self.damaged(epoch))?);
        let mut last_read = self.last_read.lock();
        last_read.push_front(settled.clone());
        last_read.truncate(CACHED);
        Ok(settled)
    }

    /// An epoch's certificate. It waits likewise.
    pub async fn summary(&self, epoch: Epoch) -> Result<Summary, RpcError> {
        let find = |index: &Index| match index.summary(epoch) {
            Some(summary) => Some(Ok(summary.clone())),
            // No summary is ever pruned, so one that is missing is still being looked for.
            None => index.excuse(epoch).map(|_| Err(RpcError::CatchingUp)),
        };
        self.index.find(find).await
    }

    /// A summary as nodes are shown it. One of a retired era needs its path to the newest era's root.
    pub fn show(&self, summary: &Summary) -> Summary {
        let era = self.context.network.newest_era();
        if summary.era() == era.number {
            return summary.clone();
        }
        let mut history = self.history.lock();
        if history.as_ref().is_none_or(|(of, _)| *of != era.number) {
            let tree =
                |index: &Index| index.roots_before(era.start.unsettled).map(Boundary::epochs_tree);
            *history = self.index.read(tree).map(|tree| (era.number, tree));
        }
        let place = summary.unverified().epoch.0 as usize;
        match history.as_ref().and_then(|(_, tree)| tree.path(place)) {
            Some(path) => summary.clone().included_in(era.number, path),
            None => summary.clone(),
        }
    }

    /// The epoch, unless no era vouches for it. Only a reader of the next epoch's summary can check such a one.
    pub fn provable(&self, epoch: Epoch) -> Result<Epoch, RpcError> {
        if self.index.read(|index| index.is_unlisted(epoch)) {
            Err(RpcError::Pruned)
        } else {
            Ok(epoch)
        }
    }

    /// Whether this validator settled the epoch the same way.
    pub async fn endorses(&self, summary: &EpochSummary) -> bool {
        self.index.find(|index| index.root(summary.epoch)).await == summary.root()
    }

    /// Whether these peers' log has the newest epoch that is settled here, as the first to show it says. Each
    /// summary names the one before, so this tells a fork that began before that epoch's end.
    pub async fn is_shared_with(&self, peers: impl Iterator<Item = ValidatorId>) -> bool {
        // Every log of a restarted network has the epochs that it inherited.
        let last = self.index.read(Index::end).previous().filter(|&last| !self.is_inherited(last));
        let Some(epoch) = last else { return true };
        let root = self.index.read(|index| index.root(epoch));
        let mut asked: stream::FuturesUnordered<_> =
            peers.map(|peer| self.ask_summaries(peer, epoch, 1)).collect();
        while let Some(answer) = asked.next().await {
            let Some(theirs) = answer.first() else { continue };
            let is_same = Some(theirs.unverified().root()) == root;
            if !is_same {
                tracing::error!(%epoch, "the log has forked: peers have settled this epoch differently, so keep this data folder");
                self.context.engine.see_fork();
                self.context.host.sleep(FORK_RETRY).await;
            }
            return is_same;
        }
        false
    }

    /// Answers [`Fetch::Epoch`].
    pub async fn serve(&self, epoch: Epoch, chunk: u32) -> Option<Vec<u8>> {
        let offset = u64::from(chunk) * CHUNK_BYTES as u64;
        self.on_disk(move |files| files.disk.read(&EpochFiles::name(epoch), offset, CHUNK_BYTES))
            .await
    }

    /// Answers [`Fetch::Summaries`].
    pub fn summaries(&self, first: Epoch, count: u8) -> Vec<Summary> {
        let epochs = (first.0..first.0.saturating_add(count.into())).map(Epoch);
        let find = |epoch| {
            let own = self.index.read(|index| index.summary(epoch).cloned());
            own.or_else(|| self.returned_certificate(epoch))
        };
        epochs.filter_map(find).collect()
    }

    /// Answers [`Fetch::Holdings`].
    pub fn holdings(&self) -> Holdings {
        self.index.read(Index::holdings)
    }

    fn cached(&self, root: Digest) -> Option<Arc<Settled>> {
        let has_root = |settled: &&Arc<Settled>| settled.summary.unverified().root() == root;
        let newest = self.index.read(|index| index.published().find(has_root).cloned());
        newest.or_else(|| self.last_read.lock().iter().find(has_root).cloned())
    }

    fn is_inherited(&self, epoch: Epoch) -> bool {
        epoch < epoch_files::inherited(&self.context.network)
    }

    /// The certificate from an earlier run, of an epoch that is being replayed.
    async fn stored_certificate(&self, summary: &EpochSummary) -> Option<Summary> {
        let epoch = summary.epoch;
        // A handover carries no certificate, and all founders must show the same. A survivor's may be a fork's too.
        if self.is_inherited(epoch) {
            return None;
        }
        let mut stored =
            self.index.read(|index| Vec::from_iter(index.all_summaries(epoch).cloned()));
        let check = move |files: EpochFiles| {
            stored.retain(|stored| epoch_files::is_signed(files.network, stored));
            stored.extend(files.head(epoch));
            stored
        };
        let stored = self.on_disk(check).await;
        let same = stored.iter().find(|stored| stored.unverified() == summary);
        assert!(same.is_some() || stored.is_empty(), "a settled epoch changed");
        same.cloned()
    }

    /// Peers that certified an epoch while this validator was away may no longer be a quorum, and
    /// then only their files have its certificate.
    async fn fetch_certificate(&self, summary: &EpochSummary) -> Summary {
        loop {
            self.context.host.sleep(timers::EPOCH_CERTIFICATE).await;
            if let Some(fetched) = self.find_certificate(summary, EraNumber(u64::MAX)).await {
                return fetched;
            }
        }
    }

    /// An epoch that settles as its era ends can be certified in the next one too, and so can one that is
    /// replayed after a restore. All should show its first certificate.
    async fn earliest(&self, signed: Summary) -> Summary {
        let era = self.context.network.era_at(signed.era()).filter(|era| era.restart.is_none());
        if era.is_none_or(|era| signed.unverified().epoch >= era.start.unsettled) {
            return signed;
        }
        self.find_certificate(signed.unverified(), signed.era()).await.unwrap_or(signed)
    }

    /// The earliest that witnesses have given back.
    fn returned_certificate(&self, epoch: Epoch) -> Option<Summary> {
        self.context.notices.lock().certificate(&self.context.network, epoch)
    }

    /// A witness's or a peer's, from before this era.
    async fn find_certificate(&self, summary: &EpochSummary, before: EraNumber) -> Option<Summary> {
        let fits = |found: &Summary| found.unverified() == summary && found.era() < before;
        if let Some(returned) = self.returned_certificate(summary.epoch).filter(fits) {
            return Some(returned);
        }
        for peer in self.peers.shuffled() {
            let mut answer = self.ask_summaries(peer, summary.epoch, 1).await;
            if let Some(fetched) = answer.pop_if(|fetched| fits(fetched)) {
                return Some(fetched);
            }
        }
        None
    }

    /// A peer's certified summaries of these epochs, which may be a fork's.
    async fn ask_summaries(&self, peer: ValidatorId, first: Epoch, count: u8) -> Vec<Summary> {
        let answer = self.peers.ask(peer, Fetch::Summaries { first, count }).await;
        let summaries: Vec<Summary> = answer
            .and_then(|bytes| tollgate_protocol::codec::decode(&bytes, bytes.len()).ok())
            .unwrap_or_default();
        let asked = first..first.plus(count.into());
        let network = self.context.network.clone();
        let is_genuine = move |it: &Summary| {
            asked.contains(&it.unverified().epoch) && epoch_files::is_signed(&network, it)
        };
        let check =
            move || summaries.into_iter().take(count.into()).take_while(is_genuine).collect();
        self.context.host.compute(check).await
    }

    /// Writes an epoch's file.
    pub async fn store(&self, settled: Arc<Settled>) {
        let is_inherited = self.is_inherited(settled.epoch());
        let _turn = if is_inherited { Some(self.inheriting.lock().await) } else { None };
        let summary = settled.summary.clone();
        let bytes = self.on_disk(move |files| files.write(&settled)).await;
        self.enter_file(summary, bytes).await;
    }

    /// Takes note of a sound file on this disk.
    async fn enter_file(&self, summary: Summary, bytes: u64) {
        let stored = summary.unverified().clone();
        self.keep_summaries(vec![summary]).await;
        self.update(|index| index.add_file(&stored, bytes));
    }

    /// Stores those of these certified summaries that are the ledger's, and new.
    async fn keep_summaries(&self, mut summaries: Vec<Summary>) {
        self.index.read(|index| summaries.retain(|summary| index.needs(summary)));
        let append = move |files: EpochFiles| {
            files.append_summaries(&summaries);
            summaries
        };
        let summaries = self.on_disk(append).await;
        self.update(|index| index.add_summaries(summaries));
    }

    fn damaged(&self, epoch: Epoch) -> RpcError {
        if self.update(|index| index.lose_file(epoch)) {
            tracing::warn!(%epoch, "an epoch's file is damaged, and will be fetched again");
        }
        RpcError::CatchingUp
    }

    /// Prunes the rows that there is no more room for. And it finds damage while peers still have good
    /// copies, instead of when somebody asks.
    async fn scrub(self: Arc<Self>) {
        self.index.until(|index| index.end() > Epoch(0)).await;
        loop {
            let mut summaries =
                self.index.read(|index| Vec::from_iter(index.own_summaries().cloned()));
            let pruned = self.update(Index::prune);
            self.on_disk(move |files| {
                // Pruning deletes the second copy of a summary, so the first is mended before.
                let sound = BTreeSet::from_iter(files.summaries().iter().map(Summary::signature));
                summaries.retain(|summary| !sound.contains(&summary.signature()));
                files.append_summaries(&summaries);
                pruned.into_iter().for_each(|epoch| files.remove(epoch));
            })
            .await;
            for (epoch, root) in self.index.read(Index::files).into_iter().rev() {
                let began = self.context.now();
                if !self.on_disk(move |files| files.is_sound(epoch, root)).await {
                    self.damaged(epoch);
                }
                // Weeks of epochs take many minutes to read, and the log needs the disk meanwhile.
                self.context.host.sleep(4 * (self.context.now() - began)).await;
            }
            self.context.host.sleep(timers::SCRUB_EVERY).await;
        }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(EpochFiles) -> T + Send + 'static,
    ) -> T {
        let disk = self.context.disk.clone();
        let network = self.context.network.clone();
        self.context
            .host
            .compute(move || work(EpochFiles { network: &network, disk: &*disk }))
            .await
    }

    fn update<T>(&self, change: impl FnOnce(&mut Index) -> T) -> T {
        self.index.update(|index| {
            let result = change(index);
            self.context.metrics.missing_epochs.set(index.missing() as i64);
            result
        })
    }
}
