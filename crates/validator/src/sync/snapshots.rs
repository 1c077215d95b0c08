//! Taking snapshots, pruning behind them, and fetching one when the log no longer reaches back.
//!
//! Every validator takes them at the same blocks, so that they can be certified: in the middle of
//! an epoch, when no payout waits, and after so many bytes that a restart would be slow. Two are
//! kept, and the log back to the older: a peer may be fetching it, or the newer may get damaged.
//!
//! A large one takes longer to fetch than two last under load. So a validator that is behind says which
//! height it needs, and its peers put off pruning that snapshot and the log after it, within a limit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tollgate_engine::Watch;
use tollgate_ledger::{Ledger, Snapshot};
use tollgate_protocol::{Checkpoint, Epoch, Params, ValidatorId};

use crate::context::Context;
use crate::head::cosignatures;
use crate::storage::batches::BatchStore;
use crate::storage::catalogue::Catalogue;
use crate::storage::disk::SYNC_BYTES;
use crate::storage::reads::BlockReads;
use crate::storage::snapshot::{self, Loaded, Manifest, Position, SnapshotDigest};
use crate::sync::epochs::Archive;
use crate::sync::eras;
use crate::sync::nullifiers::NullifierStore;
use crate::sync::peers::{self, Peers};
use crate::wire::batch::Batch;
use crate::wire::message::{Fetch, PeerMessage};

const KEPT: usize = 2;
/// While a peer needs the oldest. At Driftway's peak that gives it over 10 minutes for 3.4 GB.
const MAX_KEPT: usize = 8;
const NEEDED_FOR: Duration = Duration::from_secs(10);
/// Five million receipts, which eight cores replay in five seconds.
const REPLAY_BYTES: u64 = 512 << 20;
/// A large ledger waits for so many times its own size of log. Its active channels all change within an epoch, so
/// the log is the only short way to say what has changed.
const LOG_PER_SNAPSHOT: u64 = 4;
/// However short the epochs, a snapshot must last long enough to be fetched.
const LEAST_GAP_MS: u64 = 10_000;
/// How long a finished state waits for the others' signatures once a newer one is due.
const LAST_CALL: Duration = Duration::from_secs(2);
/// The same for an era's first. Until that is sealed, a peer takes no snapshot on this validator's word alone.
const FIRST_OF_ERA_LAST_CALL: Duration = Duration::from_secs(30);
/// A round trip to the far side of the world.
const LAST_OFFERS: Duration = Duration::from_millis(300);

pub struct Snapshots {
    context: Arc<Context>,
    peers: Arc<Peers>,
    archive: Arc<Archive>,
    nullifiers: Arc<NullifierStore>,
    /// The next to write. If the disk is slower than they come, some are skipped, but not an era's first.
    due: Watch<Option<(Position<Snapshot>, Option<Epoch>)>>,
    /// Oldest first. The log is kept back to the first. Those that no peer needs may have lost their files.
    kept: Mutex<Vec<Manifest>>,
    cosignatures: Arc<cosignatures::Saver>,
    /// The height from which each peer that is behind needs the log, and when it said so.
    needs: Mutex<BTreeMap<ValidatorId, (u64, Duration)>>,
}

/// Whether a snapshot follows the block that led from `before` to `after`, with so many bytes of
/// batches executed since the last.
pub fn is_due(
    params: &Params,
    before: &Checkpoint,
    after: &Checkpoint,
    bytes: u64,
    ledger: &Ledger,
) -> bool {
    let is_long = bytes >= REPLAY_BYTES && bytes >= LOG_PER_SNAPSHOT * ledger.snapshot_bytes();
    let is_late = |tip: &Checkpoint| tip.epoch_ends.ms_since(tip.time) <= params.epoch_ms / 2;
    let crossed = is_late(after) && !(is_late(before) && before.epoch == after.epoch);
    (crossed && after.epoch.0.is_multiple_of(LEAST_GAP_MS.div_ceil(params.epoch_ms)))
        || (is_long && after.closing().is_none())
}

fn begins_era(position: &Position<Snapshot>) -> bool {
    position.engine_state.height() == position.engine_state.era().start.height + 1
}

impl Snapshots {
    pub fn start(
        context: Arc<Context>,
        peers: Arc<Peers>,
        archive: Arc<Archive>,
        batches: Arc<BatchStore>,
        nullifiers: Arc<NullifierStore>,
        kept: Vec<Manifest>,
    ) -> Arc<Self> {
        let due = Watch::new(None);
        let kept = Mutex::new(kept);
        let cosignatures = cosignatures::Saver::start(context.clone());
        let needs = Mutex::default();
        let this =
            Arc::new(Self { context, peers, archive, nullifiers, due, kept, cosignatures, needs });
        this.context.spawn(this.clone().keep(batches));
        this
    }

    /// Writes and certifies a snapshot in the background.
    pub fn take(&self, position: Position<Snapshot>, settled: Option<Epoch>) {
        let is_caught_up = self.context.engine.status().caught_up;
        self.due.update(|due| {
            let is_needed = due.as_ref().is_some_and(|(waiting, _)| begins_era(waiting));
            if begins_era(&position) || !(is_needed && is_caught_up) {
                *due = Some((position, settled));
            }
        });
    }

    /// Whether this validator has the same snapshot.
    pub fn endorses(&self, seal: SnapshotDigest) -> bool {
        self.kept.lock().iter().any(|manifest| *manifest.seal.unverified() == seal)
    }

    /// The height of the snapshot that is being fetched.
    pub fn fetching(&self) -> Option<u64> {
        self.context.recovery.lock().inflow.snapshot()
    }

    /// Asks peers to keep what this validator is catching up from.
    pub fn tell_need(&self) {
        let context = &self.context;
        let replaying = || context.is_behind().then(|| context.tip().height);
        if let Some(height) = self.fetching().or_else(replaying) {
            context.send(&context.peers(), &PeerMessage::Needs(height));
        }
    }

    /// A peer is catching up from this height. That is of no use if it is already pruned here.
    pub fn hear_need(&self, peer: ValidatorId, height: u64) {
        if self.kept.lock().first().is_some_and(|oldest| oldest.height() <= height) {
            self.needs.lock().insert(peer, (height, self.context.now()));
        }
    }

    /// Answers [`Fetch::Manifest`].
    pub fn serve_manifest(&self) -> Option<Vec<u8>> {
        self.kept.lock().last().map(Manifest::encode)
    }

    /// Answers [`Fetch::Snapshot`].
    pub async fn serve_chunk(&self, height: u64, chunk: u32) -> Option<Vec<u8>> {
        let disk = self.context.disk.clone();
        let read = move || snapshot::read_chunk(&*disk, height, chunk as usize);
        self.context.host.compute(read).await
    }

    /// The newest certified snapshot that peers have ahead of the executor, once it is durable here.
    /// When `enough` of them have offered one, the rest are not waited for long. It is safe to cancel.
    pub async fn fetch(&self, enough: usize) -> Option<(Manifest, Loaded)> {
        let context = &self.context;
        let peers = self.peers.shuffled();
        let offers = self.offers(&peers, context.tip().height, enough).await;
        let manifest = offers.values().max_by_key(|manifest| manifest.height())?.clone();
        context.require(manifest.version()).await;
        // A fork's snapshot is certified too, and this disk may have the only copy of the real log.
        let holders = offers.iter().filter(|(_, offer)| offer.height() == manifest.height());
        self.archive.is_shared_with(holders.map(|(peer, _)| *peer)).await.then_some(())?;
        // Blocks may have been executed meanwhile.
        let height = Some(manifest.height()).filter(|height| *height > context.tip().height)?;
        let _fetching = Fetching::new(context, height);
        tracing::info!(height, chunks = manifest.chunks.len(), "fetching a snapshot");
        let fetched = self.fetch_files(manifest).await;
        if fetched.is_none() && !self.peers.shuffled().is_empty() {
            context.recovery.lock().inflow.lack_snapshot();
        }
        fetched
    }

    async fn fetch_files(&self, manifest: Manifest) -> Option<(Manifest, Loaded)> {
        let context = &self.context;
        let unfinished = Unfinished::new(context, manifest.height());
        self.download(&manifest).await?;
        let disk = context.disk.clone();
        let network = context.network.clone();
        let load = move || Some((manifest.load(&network, &*disk).ok()??, manifest));
        let (loaded, manifest) = context.host.compute(load).await?;
        self.nullifiers.fetch(&loaded.1).await?;
        unfinished.keep();
        Some((manifest, loaded))
    }

    /// Makes a fetched snapshot the one that a restart goes on from.
    pub async fn adopt(&self, manifest: Manifest, catalogue: Catalogue) {
        self.due.set(None);
        let flushed = catalogue.flushed;
        self.nullifiers.adopt(catalogue).await;
        self.finish(manifest, flushed).await;
    }

    async fn offers(
        &self,
        peers: &[ValidatorId],
        above: u64,
        enough: usize,
    ) -> BTreeMap<ValidatorId, Manifest> {
        let context = &self.context;
        let mut offers = BTreeMap::new();
        let without_offer = Mutex::new(vec![context.me]);
        let ask = async |peer| {
            let Some(offer) = self.peers.answer_of(peer, Fetch::Manifest).await? else {
                without_offer.lock().push(peer);
                return None;
            };
            eras::catch_up(context, &self.peers, Manifest::era_of(&offer)?).await;
            let manifest = Manifest::check(&context.network, &offer)?;
            if manifest.seal.era() == context.network.era() {
                context.recovery.lock().hearing.see_height(manifest.height());
            }
            if manifest.height() <= above || manifest.version().is_retired() {
                without_offer.lock().push(peer);
                return None;
            }
            Some((peer, manifest))
        };
        let mut asked: FuturesUnordered<_> = peers.iter().copied().map(ask).collect();
        while offers.len() < enough
            && let Some(offer) = asked.next().await
        {
            offers.extend(offer);
        }
        let rest = async {
            while let Some(offer) = asked.next().await {
                offers.extend(offer);
            }
        };
        context.host.within(LAST_OFFERS, rest).await;
        // A retired key can seal anything, so such a snapshot needs an honest member behind it. But if the log has
        // stopped, and every member has said that it has no other, whoever offers it has the only disks left.
        let status = context.engine.status();
        let has_stopped = !status.has_rejoined && status.finalized == status.acknowledged;
        let era = context.network.newest_era();
        let mut backers = offers.clone();
        backers.retain(|peer, _| era.members.contains(peer));
        offers.retain(|_, offer| {
            let is_same = |other: &&Manifest| other.seal.unverified() == offer.seal.unverified();
            let has_no_other = |member| {
                without_offer.lock().contains(member)
                    || backers.get(member).filter(is_same).is_some()
            };
            let is_last_disk = has_stopped
                && offer.height() <= era.start.height
                && era.members.iter().all(has_no_other);
            let backing = backers.values().filter(is_same).count();
            offer.seal.era() == era.number
                || backing > era.max_liars()
                || (is_last_disk && backing > 0)
        });
        // Backups of different ages offer different ones, and with so many stranded no quorum can seal a newer.
        let stranded =
            era.members.iter().filter(|member| without_offer.lock().contains(member)).count();
        let has_everyone = stranded + backers.len() == era.members.len();
        if offers.is_empty() && !status.has_rejoined && stranded > era.max_liars() && has_everyone {
            backers.retain(|_, offer| offer.height() <= era.start.height);
            return backers;
        }
        offers
    }

    async fn download(&self, manifest: &Manifest) -> Option<()> {
        let height = manifest.height();
        let fetch = |chunk: usize| {
            let want = Fetch::Snapshot { height, chunk: chunk as u32 };
            self.peers.pull(want, move |bytes| manifest.covers(chunk, &bytes).then_some(bytes))
        };
        let disk = self.context.disk.clone();
        self.context.host.compute(move || snapshot::delete(&*disk, height)).await;
        let count = manifest.chunks.len();
        let mut unsynced = Vec::new();
        let mut chunks = stream::iter(0..count).map(fetch).buffered(peers::MAX_WINDOW).enumerate();
        while let Some((chunk, bytes)) = chunks.next().await {
            unsynced.extend(bytes?);
            if unsynced.len() >= SYNC_BYTES || chunk + 1 == count {
                let disk = self.context.disk.clone();
                let bytes = std::mem::take(&mut unsynced);
                let append = move || disk.append(&snapshot::state_name(height), &bytes);
                self.context.host.compute(append).await;
            }
        }
        Some(())
    }

    async fn keep(self: Arc<Self>, batches: Arc<BatchStore>) {
        let context = &self.context;
        let host = &self.context.host;
        loop {
            self.due.until(Option::is_some).await;
            let Some((mut position, settled)) = self.due.update(Option::take) else { continue };
            let height = position.engine_state.height();
            let version = position.ledger.version();
            // Peers may have pruned one that is being replayed.
            let is_needed = begins_era(&position) && context.engine.status().caught_up;
            let last_call = if is_needed { FIRST_OF_ERA_LAST_CALL } else { LAST_CALL };
            let disk = context.disk.clone();
            let began = context.now();
            let flush = move || (position.ledger.flush_nullifiers(), position);
            let (batch, position) = host.compute(flush).await;
            let Some(catalogue) = self.nullifiers.flush(batch).await else { continue };
            let flushed = catalogue.flushed;
            let write = move || {
                snapshot::delete(&*disk, height);
                snapshot::write(&*disk, position, &catalogue)
            };
            let chunks = host.compute(write).await;
            let unfinished = Unfinished::new(context, height);
            tracing::debug!(height, took = ?context.now() - began, "wrote a snapshot");
            let certify = async {
                // The blocks that settled them are about to be pruned.
                self.archive.durable_through(settled).await;
                context.cosigned(height).await;
                context.engine.sign(SnapshotDigest::new(height, version, &chunks)).await
            };
            let seal = tokio::select! {
                biased;
                seal = certify => seal,
                _ = async { futures::join!(self.due.until(Option::is_some), host.sleep(last_call)) } => continue,
            };
            unfinished.keep();
            self.cosignatures.save().await;
            if let Some(oldest) = self.finish(Manifest { seal, chunks }, flushed).await {
                context.engine.prune(oldest);
                let batches = batches.clone();
                host.compute(move || batches.prune(oldest)).await;
                let disk = context.disk.clone();
                // They stay for as long as their blocks' batches may.
                let through = oldest.saturating_sub(Batch::LIFE_BLOCKS);
                host.compute(move || BlockReads::prune(&*disk, through)).await;
            }
        }
    }

    /// Returns the height before which the log is no longer needed.
    async fn finish(&self, manifest: Manifest, flushed: Epoch) -> Option<u64> {
        let disk = self.context.disk.clone();
        let saved = manifest.clone();
        self.context.host.compute(move || saved.save(&*disk)).await;
        self.context.metrics.snapshots.inc();
        let needs = {
            let now = self.context.now();
            let mut needs = self.needs.lock();
            needs.retain(|_, (_, said_at)| now < *said_at + NEEDED_FOR);
            Vec::from_iter(needs.values().map(|(height, _)| *height))
        };
        let needed = needs.iter().copied().min().unwrap_or(u64::MAX);
        let mut spare = Vec::new();
        let (oldest, count) = {
            let mut kept = self.kept.lock();
            kept.push(manifest);
            kept.sort_by_key(Manifest::height);
            kept.dedup_by_key(|manifest| manifest.height());
            let unneeded = kept.iter().skip(1).filter(|next| next.height() <= needed).count();
            let extra = unneeded
                .clamp(kept.len().saturating_sub(MAX_KEPT), kept.len().saturating_sub(KEPT));
            kept.drain(..extra);
            spare.extend(kept[1..].iter().rev().skip(KEPT).map(Manifest::height));
            spare.retain(|height| !needs.contains(height));
            ((kept.len() >= KEPT).then(|| kept[0].height()), kept.len().max(KEPT))
        };
        let disk = self.context.disk.clone();
        let delete = move || {
            snapshot::delete_before(&*disk, oldest.unwrap_or_default());
            spare.into_iter().for_each(|height| snapshot::delete(&*disk, height));
        };
        self.context.host.compute(delete).await;
        self.nullifiers.prune(flushed, count).await;
        oldest
    }
}

/// Shows a height for as long as its snapshot is being fetched.
struct Fetching<'a>(&'a Context);

impl<'a> Fetching<'a> {
    fn new(context: &'a Context, height: u64) -> Self {
        context.recovery.lock().inflow.begin_snapshot(height);
        Self(context)
    }
}

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.0.recovery.lock().inflow.end_snapshot(self.0.now());
    }
}

/// Deletes the state at a height when it is given up on.
struct Unfinished<'a> {
    context: &'a Context,
    height: Option<u64>,
}

impl<'a> Unfinished<'a> {
    fn new(context: &'a Context, height: u64) -> Self {
        Self { context, height: Some(height) }
    }

    fn keep(mut self) {
        self.height = None;
    }
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        if let Some(height) = self.height.filter(|_| !self.context.stop.is_cancelled()) {
            snapshot::delete(&*self.context.disk, height);
        }
    }
}
