//! The nullifiers of notes that the ledger has filed: on disk, in a few sorted [segments](crate::storage::segment).
//!
//! Each snapshot files the epochs before its own, and lists the segments that then hold everything. Which
//! those are follows from the epoch alone, so the list is certified with the snapshot, and a segment
//! from a peer is checked against it. The ledger forgets nullifiers only once their segment is durable here,
//! whenever that is, so no block ever waits for one to be written.
//!
//! A damaged segment is fetched again, and until then whatever needs it waits. If peers have merged it
//! away, the executor is seen to be stuck, and goes on from their next snapshot.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tollgate_ledger::{FlushedNullifiers, Lookup};
use tollgate_protocol::{Checked, Epoch, Verified};

use crate::context::Context;
use crate::storage::catalogue::{Catalogue, Found};
use crate::storage::disk::{Disk, NOTES_DIR, SYNC_BYTES};
use crate::storage::segment::{self, Damaged, Segment};
use crate::sync::peers::{Attempt, Peers};
use crate::wire::message::{CHUNK_BYTES, Fetch, Span};

/// A disk answers many reads at once hardly slower than one.
const THREADS_AT_MOST: usize = 16;
const LOOKUPS_AT_LEAST: usize = 32;
/// Several seconds of Driftway's.
const REMEMBERED: usize = 50_000;
/// At 100 Mbit/s.
const CHUNK_WITHIN: Duration = Duration::from_millis(20);
const CHUNKS_AT_ONCE: usize = 8;
const REPAIR_RETRY: Duration = Duration::from_millis(500);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);

pub struct NullifierStore {
    context: Arc<Context>,
    peers: Arc<Peers>,
    current: Mutex<Current>,
    /// How far the newest finished snapshot had filed.
    kept: Mutex<Epoch>,
    /// Held by whoever writes a file, until the last write is over even if it was cancelled.
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Current {
    catalogue: Arc<Catalogue>,
    /// What it was lately found to say: the newer answers, and the older. Never iterated.
    answers: [HashMap<Lookup, Found>; 2],
}

type WriteGuard = Arc<OwnedMutexGuard<()>>;

impl NullifierStore {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, catalogue: Catalogue) -> Arc<Self> {
        let kept = Mutex::new(catalogue.filed);
        let current = Default::default();
        let write_lock = Default::default();
        let nullifiers = Arc::new(Self { context, peers, current, kept, write_lock });
        nullifiers.adopt(catalogue);
        nullifiers.context.spawn(nullifiers.clone().scrub());
        nullifiers
    }

    /// The nullifiers of all epochs before this are here.
    pub fn filed(&self) -> Epoch {
        self.current().filed
    }

    /// Answers each lookup, however long that takes. It is safe to cancel.
    pub async fn look_up(&self, lookups: &[Lookup]) -> Vec<Found> {
        let each = lookups.len().div_ceil(THREADS_AT_MOST).max(LOOKUPS_AT_LEAST);
        loop {
            match try_join_all(lookups.chunks(each).map(|some| self.search(some))).await {
                Ok(found) => return found.concat(),
                Err(Damaged(segment)) => self.repair(segment).await,
            }
        }
    }

    /// Does a batch's reading on one thread, as part of checking it. Then its block need not wait for
    /// the disk, and whoever sends costly lookups uses up their own share of the checking.
    pub async fn read_ahead(&self, batch: &[Verified<Checked>]) {
        let lookups = Lookup::all(self.context.network.params(), self.context.tip().epoch, batch);
        // Damage is for the executor to find, which must wait for it to be repaired.
        self.search(&lookups).await.ok();
    }

    /// Writes what a snapshot has given up, and returns the catalogue for it. There is none if that
    /// takes a damaged segment, or a peer's snapshot has overtaken it.
    pub async fn file(&self, filing: FlushedNullifiers) -> Option<Catalogue> {
        let write_lock = self.write_lock.clone().lock_owned().await;
        let context = self.context.clone();
        let before = self.current();
        if before.filed > filing.before {
            return None;
        }
        let extend = move || {
            let _write_lock = write_lock;
            before.extend(context.network.params(), &*context.disk, filing)
        };
        match self.context.host.compute(extend).await {
            Ok(catalogue) => {
                self.adopt(catalogue.clone());
                Some(catalogue)
            }
            Err(Damaged(segment)) => {
                self.repair(segment).await;
                None
            }
        }
    }

    /// Gets the segments of a peer's snapshot that are not here. It is safe to cancel.
    pub async fn fetch(&self, catalogue: &Catalogue) -> Option<()> {
        let own = self.current();
        for segment in catalogue.segments.iter().filter(|segment| !own.segments.contains(segment)) {
            self.obtain(*segment).await?;
        }
        Some(())
    }

    /// Goes by a catalogue whose segments are durable here, unless it has a later one.
    pub fn adopt(&self, catalogue: Catalogue) {
        let mut current = self.current.lock();
        if catalogue.filed >= current.catalogue.filed {
            self.context.metrics.flushed_nullifiers.set(catalogue.nullifiers() as i64);
            *current = Current { catalogue: Arc::new(catalogue), ..Current::default() };
        }
    }

    /// A snapshot that had filed this far is finished. Deletes what neither it nor the one before needs.
    pub async fn prune(&self, filed: Epoch) {
        let older = std::mem::replace(&mut *self.kept.lock(), filed).min(filed);
        let context = self.context.clone();
        let delete = move || {
            let names = context.disk.list(NOTES_DIR);
            let spans = names.iter().filter_map(|name| Span::parse(name));
            for span in spans.filter(|span| !span.is_wanted(context.network.params(), older)) {
                context.disk.remove(&span.file());
            }
        };
        self.context.host.compute(delete).await;
    }

    /// Answers [`Fetch::Notes`].
    pub async fn serve(&self, span: Span, chunk: u64) -> Option<Vec<u8>> {
        let disk = self.context.disk.clone();
        self.context.host.compute(move || segment::read_chunk(&*disk, span, chunk)).await
    }

    fn current(&self) -> Arc<Catalogue> {
        self.current.lock().catalogue.clone()
    }

    async fn search(&self, lookups: &[Lookup]) -> Result<Vec<Found>, Damaged> {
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
            let find = |lookup| read.find(context.network.params(), &*context.disk, lookup);
            asked.iter().map(find).collect::<Result<Vec<_>, _>>()
        };
        let found = self.context.host.compute(search).await?;
        let Current { catalogue: current, answers: [newer, older] } = &mut *self.current.lock();
        if Arc::ptr_eq(current, &catalogue) {
            if newer.len() >= REMEMBERED {
                *older = std::mem::take(newer);
            }
            newer.extend(lookups.iter().cloned().zip(found.iter().copied()));
        }
        Ok(found)
    }

    /// Makes one try, unless the segment was only deleted under its reader.
    async fn repair(&self, segment: Segment) {
        if self.current().segments.contains(&segment) {
            tracing::warn!(
                file = segment.span.file(),
                "a file of notes is damaged, and is fetched"
            );
            if self.obtain(segment).await.is_none() {
                self.context.host.sleep(REPAIR_RETRY).await;
            }
        }
    }

    async fn obtain(&self, segment: Segment) -> Option<()> {
        let write_lock = Arc::new(self.write_lock.clone().lock_owned().await);
        if self.is_whole(segment).await {
            return Some(());
        }
        let chunks = u32::try_from(segment.chunks()).unwrap_or(u32::MAX);
        for attempt in self.peers.attempts(Duration::from_secs(2) + CHUNK_WITHIN * chunks) {
            if self.download(attempt, segment, &write_lock).await == Some(true) {
                return Some(());
            }
        }
        None
    }

    /// Whether the peer's file was the right one. Pages of a wrong one must never be read, since a
    /// liar can make their checksums, so it has another name until it is known to be right.
    async fn download(
        &self,
        attempt: Attempt,
        segment: Segment,
        write_lock: &WriteGuard,
    ) -> Option<bool> {
        let span = segment.span;
        let mut hasher = blake3::Hasher::new();
        let mut unsynced = Vec::new();
        self.change(write_lock, |disk| disk.remove(segment::INCOMING)).await;
        let ask = |chunk| self.peers.ask_in(attempt, Fetch::Notes { span, chunk });
        let mut chunks = stream::iter(0..segment.chunks()).map(ask).buffered(CHUNKS_AT_ONCE);
        for left in (0..segment.chunks()).rev() {
            unsynced.extend(chunks.next().await?.filter(|bytes| bytes.len() <= CHUNK_BYTES)?);
            if unsynced.len() >= SYNC_BYTES || left == 0 {
                let bytes = std::mem::take(&mut unsynced);
                hasher.update(&bytes);
                self.change(write_lock, move |disk| disk.append(segment::INCOMING, &bytes)).await;
            }
        }
        let is_right = *hasher.finalize().as_bytes() == segment.digest.0;
        if is_right {
            self.change(write_lock, move |disk| disk.rename(segment::INCOMING, &span.file())).await;
        }
        Some(is_right)
    }

    async fn change(
        &self,
        write_lock: &WriteGuard,
        change: impl FnOnce(&dyn Disk) + Send + 'static,
    ) {
        let disk = self.context.disk.clone();
        let write_lock = write_lock.clone();
        let change = move || {
            let _write_lock = write_lock;
            change(&*disk);
        };
        self.context.host.compute(change).await;
    }

    async fn is_whole(&self, segment: Segment) -> bool {
        let disk = self.context.disk.clone();
        self.context.host.compute(move || segment.is_whole(&*disk)).await
    }

    /// Old generations are hardly ever read, and damage must be found while peers have good copies.
    async fn scrub(self: Arc<Self>) {
        let context = &self.context;
        let host = &self.context.host;
        // Catching up comes first.
        host.sleep(Duration::from_millis(context.network.params().epoch_ms)).await;
        loop {
            for &segment in &self.current().segments {
                let began = context.now();
                if !self.is_whole(segment).await {
                    self.repair(segment).await;
                }
                host.sleep(4 * (context.now() - began)).await;
            }
            host.sleep(SCRUB_EVERY).await;
        }
    }
}
