//! The nullifiers that the ledger has flushed: on disk, in a few sorted [segments](crate::storage::segment).
//!
//! Each snapshot flushes the epochs before its own, and lists the segments that then hold everything.
//! Which those are follows from the epoch alone, so the list is certified with the snapshot, and every
//! page from a peer is checked against it. The ledger drops nullifiers only once their segment is durable
//! here, whenever that is, so no block ever waits for one to be written.
//!
//! A segment that is missing, or damaged beyond its parity, is *backfilled* from peers. Meanwhile lookups read its pages from
//! them, each with a Merkle proof. So a wiped validator waits only for the [hot](Catalogue::is_hot)
//! segments, however many years the network has run. If peers have merged a needed segment away, the
//! executor is seen to be stuck, and goes on from their next snapshot.
//!
//! Only reclaims, and questions about them, read the segments of past eras. No such transaction is admitted or
//! voted for until its pages have been read, so a page that nobody has holds up nothing else.
//!
//! The files of [idle channels](super::idle) are segments too, and are kept in the same way.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OnceCell, OwnedMutexGuard, Semaphore};
use tollgate_engine::Watch;
use tollgate_ledger::{Fingerprint, FlushedNullifiers, IDLE_EPOCHS, Lookup, Nullifier};
use tollgate_protocol::{Checked, Epoch, Verified};

use crate::context::Context;
use crate::storage::catalogue::{Catalogue, Found};
use crate::storage::disk::{Disk, NOTES_DIR, SYNC_BYTES};
use crate::storage::segment::{self, Damaged, Index, Segment};
use crate::sync::peers::{self, Peers};
use crate::timers;
use crate::wire::message::{CHUNK_BYTES, Fetch, Span};

/// A disk answers many reads at once hardly slower than one.
const MAX_THREADS: usize = 16;
const MIN_LOOKUPS_PER_THREAD: usize = 32;
/// Several seconds of Driftway's lookups.
const CACHED_LOOKUPS: usize = 50_000;
/// With [`Download::background`], this stays within the reads that one peer serves at a time.
const CONCURRENT_PAGES: usize = 32;
const INDEX_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(500);
/// After this many downloads in vain, no peer is taken to have the rest of a past era's segment.
const HOPELESS_AFTER: u32 = 3;
/// Such a segment is tried this much more rarely, since each try rewrites its file.
const HOPELESS_RETRY: Duration = Duration::from_secs(600);
/// With more chunks wanting than this, the fault is in the way to the peers.
const MAX_LOST_CHUNKS: usize = 16;

pub struct NullifierStore {
    context: Arc<Context>,
    peers: Arc<Peers>,
    current: Mutex<Current>,
    /// The current segments whose files are missing or damaged.
    missing: Watch<BTreeMap<Span, Arc<Missing>>>,
    /// How far the current catalogue has flushed.
    flushed: Watch<Epoch>,
    /// Those of the snapshots that are kept, newest first.
    kept: Mutex<Vec<Arc<Catalogue>>>,
    /// Held by whoever changes a segment's file, until the last write is over even if it was cancelled.
    write_lock: Arc<AsyncMutex<()>>,
    for_snapshot: Download,
    page_reads: Semaphore,
}

#[derive(Default)]
struct Current {
    catalogue: Arc<Catalogue>,
    /// What it was lately found to say: the newer answers, and the older. Never iterated.
    answers: [HashMap<Lookup, Found>; 2],
}

/// A segment that is to be had only from peers.
struct Missing {
    segment: Segment,
    index: OnceCell<Arc<Index>>,
    /// Downloads that failed although this validator had caught up, and the segment is not hot.
    failures: AtomicU32,
    /// Downloads of a hot segment that failed although a quorum could be asked.
    hot_failures: AtomicU32,
    /// A read of it has failed, which may have been just before it arrived. That is logged once it is confirmed.
    is_suspect: AtomicBool,
}

/// Where one segment at a time is put together, and how fast.
struct Download {
    file: &'static str,
    /// Held like [`NullifierStore::write_lock`].
    lock: Arc<AsyncMutex<()>>,
    concurrent_chunks: usize,
    /// Whether a file that lacks a few chunks is better than none.
    keeps_part: bool,
}

impl Download {
    fn for_snapshot() -> Self {
        Self {
            file: "notes/incoming",
            lock: Arc::default(),
            concurrent_chunks: peers::MAX_WINDOW,
            keeps_part: false,
        }
    }

    /// It shares each link with the log's batches, so it keeps little queued ahead of them.
    fn background() -> Self {
        Self {
            file: "notes/backfill",
            lock: Arc::default(),
            concurrent_chunks: 8,
            keeps_part: true,
        }
    }
}

impl NullifierStore {
    /// It blocks, to see which segments are on the disk.
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, catalogue: Catalogue) -> Arc<Self> {
        let absent = catalogue.absent(&*context.disk);
        let store = Arc::new(Self {
            context,
            peers,
            current: Mutex::default(),
            missing: Watch::default(),
            flushed: Watch::default(),
            kept: Mutex::new(vec![Arc::new(catalogue.clone())]),
            write_lock: Arc::default(),
            for_snapshot: Download::for_snapshot(),
            page_reads: Semaphore::new(CONCURRENT_PAGES),
        });
        store.set_catalogue(catalogue, absent);
        store.context.spawn(store.clone().backfill());
        store.context.spawn(store.clone().scrub());
        store
    }

    /// The nullifiers of all epochs before this are in the store.
    pub fn flushed(&self) -> Epoch {
        self.current().flushed
    }

    /// The catalogue, once it has flushed more than this.
    pub async fn flushed_after(&self, epoch: Epoch) -> Arc<Catalogue> {
        self.flushed.until(|flushed| *flushed > epoch).await;
        self.current()
    }

    /// Has a damaged segment repaired or fetched, and waits until it is, or is no longer needed.
    pub async fn mend(&self, segment: Segment) {
        self.mark_missing(segment);
        self.missing.until(|missing| !missing.contains_key(&segment.span)).await;
    }

    /// A page's content, from this disk or else a peer's.
    pub async fn page(&self, segment: Segment, page: u64) -> Option<Vec<u8>> {
        let _permit = self.page_reads.acquire().await;
        if let Ok(content) = self.on_disk(move |disk| segment.page(disk, page)).await {
            return Some(content);
        }
        let index = self.index(&*self.mark_missing(segment)?).await?;
        let want = Fetch::NullifierPage { span: segment.span, page };
        let content = self.peers.ask_any(want, |proof| index.check_page(page, &proof)).await?;
        self.context.metrics.borrowed_pages.inc();
        Some(content)
    }

    /// Whether every segment is on this disk, as far as is known, and as far as peers have those of past eras.
    pub fn is_whole(&self) -> bool {
        self.missing.read(|missing| missing.values().all(|missing| missing.is_hopeless()))
    }

    /// Whether every hot segment is on this disk, as far as is known.
    pub fn has_hot(&self) -> bool {
        let catalogue = self.current();
        self.missing.read(|all| !all.values().any(|missing| catalogue.is_hot(&missing.segment)))
    }

    /// A hot segment that no peer seems to have.
    pub fn lost(&self) -> Option<Span> {
        let is_lost =
            |missing: &&Arc<Missing>| missing.hot_failures.load(Relaxed) >= HOPELESS_AFTER;
        self.missing.read(|all| all.values().find(is_lost).map(|missing| missing.segment.span))
    }

    /// Answers each lookup, however long that takes. It is safe to cancel.
    pub async fn look_up(&self, lookups: &[Lookup]) -> Vec<Found> {
        let each = lookups.len().div_ceil(MAX_THREADS).max(MIN_LOOKUPS_PER_THREAD);
        let look_up = async |lookups: &[Lookup]| match self.search_disk(lookups).await {
            Ok(found) => found,
            Err(_) => join_all(lookups.iter().map(|lookup| self.search_with_peers(lookup))).await,
        };
        join_all(lookups.chunks(each).map(look_up)).await.concat()
    }

    /// Whether these lookups need no segment that is known to be missing.
    pub fn can_answer_alone(&self, lookups: &[Lookup]) -> bool {
        let catalogue = self.current();
        let mut needed = lookups.iter().flat_map(|lookup| catalogue.candidates(lookup));
        self.missing.read(|missing| !needed.any(|segment| missing.contains_key(&segment.span)))
    }

    /// How many pages of past eras these lookups may read.
    pub fn cold_pages(&self, lookups: &[Lookup]) -> usize {
        let catalogue = self.current();
        let needed = lookups.iter().flat_map(|lookup| catalogue.candidates(lookup));
        needed.filter(|segment| !catalogue.is_hot(segment)).count()
    }

    /// Reads these lookups' pages, and says whether all are on this disk.
    pub async fn read_here(&self, lookups: &[Lookup]) -> bool {
        let found = self.search_disk(lookups).await;
        found.inspect_err(|Damaged(segment)| drop(self.mark_missing(*segment))).is_ok()
    }

    /// Does a batch's reading on one thread, as part of checking it. Then its block need not wait for
    /// the disk, and whoever sends costly lookups uses up their own share of the checking.
    ///
    /// It returns only once the pages of past eras have been read, here or at a peer. That may be never.
    pub async fn read_ahead(&self, batch: &[Verified<Checked>]) {
        let mut lookups = Lookup::all(self.context.network.era(), batch);
        if !self.read_here(&lookups).await {
            // The running era's are left to the executor.
            lookups.retain(|lookup| self.cold_pages(std::slice::from_ref(lookup)) > 0);
            for lookup in lookups {
                self.search_with_peers(&lookup).await;
            }
        }
    }

    /// Writes what a snapshot has given up, and returns the catalogue for it. There is none if that
    /// takes a damaged segment, or a peer's snapshot has overtaken it.
    pub async fn flush(&self, batch: FlushedNullifiers) -> Option<Catalogue> {
        let write_lock = self.write_lock.clone().lock_owned().await;
        let context = self.context.clone();
        let before = self.current();
        if before.flushed > batch.before {
            return None;
        }
        let extend = move || {
            let _write_lock = write_lock;
            before.extend(&*context.disk, batch)
        };
        match self.context.host.compute(extend).await {
            Ok(catalogue) => {
                self.set_catalogue(catalogue.clone(), Vec::new());
                Some(catalogue)
            }
            Err(Damaged(segment)) => {
                self.mark_missing(segment);
                None
            }
        }
    }

    /// Gets the hot segments of a peer's snapshot that are not here. It is safe to cancel.
    pub async fn fetch(&self, catalogue: &Catalogue) -> Option<()> {
        let own = self.current();
        for segment in &catalogue.segments {
            let is_here = own.segments.contains(segment)
                && !self.missing.read(|missing| missing.contains_key(&segment.span));
            if !is_here && catalogue.is_hot(segment) {
                self.download(&Missing::new(*segment), &self.for_snapshot).await?;
            }
        }
        Some(())
    }

    /// Goes by the catalogue of a peer's snapshot, unless it has a later one.
    pub async fn adopt(&self, catalogue: Catalogue) {
        let disk = self.context.disk.clone();
        let survey = move || (catalogue.absent(&*disk), catalogue);
        let (absent, catalogue) = self.context.host.compute(survey).await;
        self.set_catalogue(catalogue, absent);
    }

    /// A snapshot that had flushed this far is finished. Deletes what none of the last `count` needs.
    pub async fn prune(&self, flushed: Epoch, count: usize) {
        let kept = {
            let mut kept = self.kept.lock();
            kept.insert(0, self.current());
            kept.truncate(count);
            kept.clone()
        };
        let older = kept.iter().map(|catalogue| catalogue.flushed).fold(flushed, Epoch::min);
        let context = self.context.clone();
        let catalogue = self.current();
        let delete = move || {
            let names = context.disk.list(NOTES_DIR);
            let spans = names.iter().filter_map(|name| Span::parse(name));
            let is_wanted = |span: &Span| match span.is_run() {
                // A recent one may have come with a peer's snapshot that is still being fetched.
                true => {
                    span.began().plus(IDLE_EPOCHS) >= older
                        || kept.iter().flat_map(|it| it.runs()).any(|run| run.span == *span)
                }
                false => span.is_wanted(&catalogue.keysets, older),
            };
            for span in spans.filter(|span| !is_wanted(span)) {
                context.disk.remove(&span.file());
            }
        };
        self.context.host.compute(delete).await;
    }

    /// Answers [`Fetch::Nullifiers`].
    pub async fn serve(&self, span: Span, offset: u64) -> Option<Vec<u8>> {
        self.on_disk(move |disk| segment::read_at(disk, span, offset)).await
    }

    /// Answers [`Fetch::NullifierPage`].
    pub async fn serve_page(&self, span: Span, page: u64) -> Option<Vec<u8>> {
        self.on_disk(move |disk| segment::prove_page(disk, span, page)).await
    }

    fn current(&self) -> Arc<Catalogue> {
        self.current.lock().catalogue.clone()
    }

    fn set_catalogue(&self, catalogue: Catalogue, absent: Vec<Segment>) {
        let mut current = self.current.lock();
        if catalogue.flushed < current.catalogue.flushed {
            return;
        }
        let size = |segment: &Segment| segment.index_range().end;
        let bytes: u64 = catalogue.of_nullifiers().map(size).sum();
        self.context.metrics.idle_channel_bytes.set(catalogue.runs().map(size).sum::<u64>() as i64);
        self.context.metrics.flushed_nullifiers.set(catalogue.nullifiers() as i64);
        self.context.metrics.nullifier_bytes.set(bytes as i64);
        self.update_missing(|missing| {
            missing.retain(|_, missing| catalogue.segments.contains(&missing.segment));
            for segment in absent {
                missing.entry(segment.span).or_insert_with(|| Missing::new(segment));
            }
        });
        self.flushed.set(catalogue.flushed);
        *current = Current { catalogue: Arc::new(catalogue), ..Current::default() };
    }

    /// Has a segment backfilled, unless it was only deleted under its reader.
    fn mark_missing(&self, segment: Segment) -> Option<Arc<Missing>> {
        let current = self.current.lock();
        if !current.catalogue.segments.contains(&segment) {
            return None;
        }
        let damaged = || {
            let missing = Missing::new(segment);
            missing.is_suspect.store(true, Relaxed);
            missing
        };
        Some(
            self.update_missing(|missing| {
                missing.entry(segment.span).or_insert_with(damaged).clone()
            }),
        )
    }

    fn update_missing<T>(&self, change: impl FnOnce(&mut BTreeMap<Span, Arc<Missing>>) -> T) -> T {
        self.missing.update(|missing| {
            let result = change(missing);
            self.context.metrics.missing_segments.set(missing.len() as i64);
            result
        })
    }

    async fn search_disk(&self, lookups: &[Lookup]) -> Result<Vec<Found>, Damaged> {
        let catalogue = {
            let Current { catalogue, answers } = &*self.current.lock();
            let known = |lookup| match catalogue.segments.is_empty() {
                true => Some(None),
                false => answers.iter().find_map(|answers| answers.get(lookup).copied()),
            };
            match lookups.iter().map(known).collect() {
                Some(found) => return Ok(found),
                None => catalogue.clone(),
            }
        };
        let context = self.context.clone();
        let read = catalogue.clone();
        let asked = lookups.to_vec();
        let search = move || {
            let find = |lookup| read.find(&*context.disk, lookup);
            asked.iter().map(find).collect::<Result<Vec<_>, _>>()
        };
        let found = self.context.host.compute(search).await?;
        let Current { catalogue: current, answers: [newer, older] } = &mut *self.current.lock();
        if Arc::ptr_eq(current, &catalogue) {
            if newer.len() >= CACHED_LOOKUPS {
                *older = std::mem::take(newer);
            }
            newer.extend(lookups.iter().copied().zip(found.iter().copied()));
        }
        Ok(found)
    }

    /// Tries until every segment that the answer depends on has been read, here or at a peer.
    async fn search_with_peers(&self, lookup: &Lookup) -> Found {
        'retry: loop {
            let catalogue = self.current();
            let candidates: Vec<_> = catalogue.candidates(lookup).copied().collect();
            let searches =
                candidates.iter().map(|segment| self.search_segment(*segment, lookup.fingerprint));
            for result in join_all(searches).await {
                match result {
                    Ok(None) => {}
                    Ok(Some(nullifier)) => return Some(nullifier.denomination),
                    Err(Damaged(_)) => {
                        self.context.host.sleep(RETRY).await;
                        continue 'retry;
                    }
                }
            }
            return None;
        }
    }

    async fn search_segment(
        &self,
        segment: Segment,
        wanted: Fingerprint,
    ) -> Result<Option<Nullifier>, Damaged> {
        let mut search = segment.search(wanted);
        while let Some(page) = search.next_page() {
            search
                .advance(segment.reader(&self.page(segment, page).await.ok_or(Damaged(segment))?));
        }
        Ok(search.found)
    }

    /// A segment's index, from the file here if that part of it is sound, or else from a peer.
    async fn index(&self, missing: &Missing) -> Option<Arc<Index>> {
        let segment = missing.segment;
        let obtain = async || {
            if let Some(index) = self.on_disk(move |disk| segment.read_index(disk)).await {
                return Ok(Arc::new(index));
            }
            for attempt in self.peers.attempts(INDEX_TIMEOUT) {
                let ask = |offset| {
                    self.peers.ask_in(attempt, Fetch::Nullifiers { span: segment.span, offset })
                };
                let pieces = join_all(segment.index_range().step_by(CHUNK_BYTES).map(ask)).await;
                let bytes = pieces.into_iter().flatten().flatten().collect();
                if let Some(index) = segment.check_index(bytes) {
                    return Ok(Arc::new(index));
                }
            }
            Err(())
        };
        missing.index.get_or_try_init(obtain).await.ok().cloned()
    }

    /// Repairs a segment's file, or else puts it together from the chunks that are sound here, and the
    /// rest from all peers at once. If a few chunks are nowhere, it fails, but keeps the others. It is safe to cancel.
    async fn download(&self, missing: &Missing, download: &Download) -> Option<()> {
        let segment = missing.segment;
        let lock = Arc::new(download.lock.clone().lock_owned().await);
        let mut lost = 0;
        if !self.on_disk(move |disk| segment.is_whole(disk)).await {
            if missing.is_suspect.swap(false, Relaxed) {
                let file = segment.span.file();
                tracing::warn!(file, "a file of nullifiers or idle channels is damaged");
            }
            let file = download.file;
            let mut unsynced = Vec::new();
            if !self.while_holding(&lock, move |disk| segment.repair_into(disk, file)).await {
                let index = self.index(missing).await?;
                let chunks = stream::iter(0..segment.chunks())
                    .map(|chunk| self.chunk(segment.span, &index, chunk));
                let mut chunks = chunks.buffered(download.concurrent_chunks);
                while let Some(chunk) = chunks.next().await {
                    lost += usize::from(chunk.is_err());
                    if lost > 0 && (lost > MAX_LOST_CHUNKS || !download.keeps_part) {
                        return None;
                    }
                    unsynced.extend(chunk.unwrap_or_else(|remains| remains));
                    if unsynced.len() >= SYNC_BYTES {
                        let bytes = std::mem::take(&mut unsynced);
                        self.while_holding(&lock, move |disk| disk.append(file, &bytes)).await;
                    }
                }
                unsynced.extend(&index.bytes);
            }
            let write_lock = self.write_lock.clone().lock_owned().await;
            let finish = move |disk: &dyn Disk| {
                let _write_lock = write_lock;
                disk.append(file, &unsynced);
                disk.rename(file, &segment.span.file());
            };
            self.while_holding(&lock, finish).await;
        }
        (lost == 0).then(|| drop(self.update_missing(|missing| missing.remove(&segment.span))))
    }

    /// A sound chunk, or else what is left of it here.
    async fn chunk(&self, span: Span, index: &Arc<Index>, chunk: u64) -> Result<Vec<u8>, Vec<u8>> {
        let local = index.clone();
        if let Some(bytes) = self.on_disk(move |disk| local.read_chunk(disk, chunk)).await {
            return Ok(bytes);
        }
        let want = Fetch::Nullifiers { span, offset: chunk * CHUNK_BYTES as u64 };
        if let Some(bytes) = self.peers.pull(want, |bytes| index.check_chunk(chunk, bytes)).await {
            return Ok(bytes);
        }
        let local = index.clone();
        Err(self.on_disk(move |disk| local.remains_of_chunk(disk, chunk)).await)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) -> T {
        let disk = self.context.disk.clone();
        self.context.host.compute(move || work(&*disk)).await
    }

    async fn while_holding<T: Send + 'static>(
        &self,
        lock: &Arc<OwnedMutexGuard<()>>,
        change: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) -> T {
        let lock = lock.clone();
        self.on_disk(move |disk| {
            let _lock = lock;
            change(disk)
        })
        .await
    }

    /// Newest first, since those are read most.
    async fn backfill(self: Arc<Self>) {
        let download = Download::background();
        let mut next_hopeless = Duration::ZERO;
        loop {
            self.missing.until(|missing| !missing.is_empty()).await;
            self.context.host.sleep(RETRY).await;
            let is_due = self.context.now() >= next_hopeless;
            for missing in self.missing.get().into_values().rev() {
                if missing.is_hopeless() && !is_due {
                    continue;
                }
                let is_done = |all: &BTreeMap<Span, _>| !all.contains_key(&missing.segment.span);
                let has_failed = tokio::select! {
                    biased;
                    () = self.missing.until(is_done) => false,
                    whole = self.download(&missing, &download) => whole.is_none(),
                };
                let is_cold = !self.current().is_hot(&missing.segment);
                let has_quorum =
                    self.peers.shuffled().len() + 1 >= self.context.committee().quorum();
                if has_failed && !is_cold && has_quorum {
                    missing.hot_failures.fetch_add(1, Relaxed);
                }
                if has_failed && is_cold && self.context.engine.status().caught_up {
                    missing.failures.fetch_add(1, Relaxed);
                    next_hopeless = self.context.now() + HOPELESS_RETRY;
                }
            }
        }
    }

    /// Past eras are hardly ever read, and damage must be found while peers have good copies.
    async fn scrub(self: Arc<Self>) {
        let context = &self.context;
        let host = &self.context.host;
        // Catching up comes first.
        host.sleep(Duration::from_millis(context.network.params().epoch_ms)).await;
        loop {
            for &segment in &self.current().segments {
                let began = context.now();
                if !self.on_disk(move |disk| segment.is_whole(disk)).await {
                    self.mark_missing(segment);
                }
                host.sleep(4 * (context.now() - began)).await;
            }
            host.sleep(timers::SCRUB_EVERY).await;
        }
    }
}

impl Missing {
    fn new(segment: Segment) -> Arc<Self> {
        Arc::new(Self {
            segment,
            index: OnceCell::new(),
            failures: AtomicU32::new(0),
            hot_failures: AtomicU32::new(0),
            is_suspect: AtomicBool::new(false),
        })
    }

    fn is_hopeless(&self) -> bool {
        self.failures.load(Relaxed) >= HOPELESS_AFTER
    }
}
