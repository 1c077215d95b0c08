//! The nullifiers of notes that the ledger has filed: on disk, in a few sorted [volumes](crate::storage::segment).
//!
//! Each snapshot files the epochs before its own, and lists the volumes that then hold everything. Which
//! those are follows from the epoch alone, so the list is certified with the snapshot, and a volume
//! from a peer is checked against it. The ledger forgets nullifiers only once their volume is durable here,
//! whenever that is, so no block ever waits for one to be written.
//!
//! A damaged volume is fetched again, and until then whatever needs it waits. If peers have merged it
//! away, the executor is seen to be stuck, and goes on from their next snapshot.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tollgate_ledger::{FlushedNullifiers, Lookup};
use tollgate_protocol::{Checked, Denomination, Epoch, Generation, Params, Verified};

use crate::Disk;
use crate::context::Context;
use crate::storage::segment::{self, Damaged, Source, Span, Volume};
use crate::storage::snapshot::SYNC_BYTES;
use crate::sync::peers::{Peers, Turn};
use crate::wire::message::{CHUNK_BYTES, Want};

/// A disk answers many reads at once hardly slower than one.
const THREADS_AT_MOST: usize = 16;
const LOOKUPS_AT_LEAST: usize = 32;
/// Several seconds of Driftway's.
const REMEMBERED: usize = 50_000;
/// At 100 Mbit/s.
const CHUNK_WITHIN: Duration = Duration::from_millis(20);
const CHUNKS_AT_ONCE: usize = 8;
const MEND_RETRY: Duration = Duration::from_millis(500);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);

pub struct Register {
    context: Arc<Context>,
    peers: Arc<Peers>,
    current: Mutex<Current>,
    /// How far the newest finished snapshot had filed.
    kept: Mutex<Epoch>,
    /// Held by whoever writes a file, until the last write is over even if it was cancelled.
    pen: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Current {
    catalogue: Arc<Catalogue>,
    /// What it was lately found to say: the newer answers, and the older. Never iterated.
    answers: [HashMap<Lookup, Found>; 2],
}

/// The volumes that hold every nullifier from before an epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalogue {
    pub filed: Epoch,
    /// Oldest first. A span with no nullifiers has none.
    volumes: Vec<Volume>,
}

type Pen = Arc<OwnedMutexGuard<()>>;

/// The newest nullifier that a lookup found, and when it was made.
pub type Found = Option<(Generation, Denomination)>;

impl Register {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, catalogue: Catalogue) -> Arc<Self> {
        let kept = Mutex::new(catalogue.filed);
        let (current, pen) = Default::default();
        let register = Arc::new(Self { context, peers, current, kept, pen });
        register.adopt(catalogue);
        register.context.spawn(register.clone().scrub());
        register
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
                Err(Damaged(volume)) => self.mend(volume).await,
            }
        }
    }

    /// Does a batch's reading on one thread, as part of checking it. Then its block need not wait for
    /// the disk, and whoever sends costly lookups uses up their own share of the checking.
    pub async fn read_ahead(&self, batch: &[Verified<Checked>]) {
        let lookups = Lookup::all(self.context.network.params(), self.context.tip().epoch, batch);
        // Damage is for the executor to find, which must wait for it to be mended.
        self.search(&lookups).await.ok();
    }

    /// Writes what a snapshot has given up, and returns the catalogue for it. There is none if that
    /// takes a damaged volume, or a peer's snapshot has overtaken it.
    pub async fn file(&self, filing: FlushedNullifiers) -> Option<Catalogue> {
        let pen = self.pen.clone().lock_owned().await;
        let context = self.context.clone();
        let before = self.current();
        if before.filed > filing.before {
            return None;
        }
        let extend = move || {
            let _pen = pen;
            before.extend(context.network.params(), &*context.disk, filing)
        };
        match self.context.host.compute(extend).await {
            Ok(catalogue) => {
                self.adopt(catalogue.clone());
                Some(catalogue)
            }
            Err(Damaged(volume)) => {
                self.mend(volume).await;
                None
            }
        }
    }

    /// Gets the volumes of a peer's snapshot that are not here. It is safe to cancel.
    pub async fn fetch(&self, catalogue: &Catalogue) -> Option<()> {
        let own = self.current();
        for volume in catalogue.volumes.iter().filter(|it| !own.volumes.contains(it)) {
            self.obtain(*volume).await?;
        }
        Some(())
    }

    /// Goes by a catalogue whose volumes are durable here, unless it has a later one.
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
            let names = context.disk.list(segment::SHELF);
            let spans = names.iter().filter_map(|name| Span::parse(name));
            for span in spans.filter(|span| !span.is_wanted(context.network.params(), older)) {
                context.disk.remove(&span.file());
            }
        };
        self.context.host.compute(delete).await;
    }

    /// Answers [`Want::Notes`].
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
            let known = |lookup| match catalogue.volumes.is_empty() {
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

    /// Makes one try, unless the volume was only deleted under its reader.
    async fn mend(&self, volume: Volume) {
        if self.current().volumes.contains(&volume) {
            tracing::warn!(file = volume.span.file(), "a file of notes is damaged, and is fetched");
            if self.obtain(volume).await.is_none() {
                self.context.host.sleep(MEND_RETRY).await;
            }
        }
    }

    async fn obtain(&self, volume: Volume) -> Option<()> {
        let pen = Arc::new(self.pen.clone().lock_owned().await);
        if self.is_whole(volume).await {
            return Some(());
        }
        let chunks = u32::try_from(volume.chunks()).unwrap_or(u32::MAX);
        for turn in self.peers.turns(Duration::from_secs(2) + CHUNK_WITHIN * chunks) {
            if self.download(turn, volume, &pen).await == Some(true) {
                return Some(());
            }
        }
        None
    }

    /// Whether the peer's file was the right one. Pages of a wrong one must never be read, since a
    /// liar can make their checksums, so it has another name until it is known to be right.
    async fn download(&self, turn: Turn, volume: Volume, pen: &Pen) -> Option<bool> {
        let span = volume.span;
        let mut hasher = blake3::Hasher::new();
        let mut unsynced = Vec::new();
        self.change(pen, |disk| disk.remove(segment::INCOMING)).await;
        let ask = |chunk| self.peers.ask_in(turn, Want::Notes { span, chunk });
        let mut chunks = stream::iter(0..volume.chunks()).map(ask).buffered(CHUNKS_AT_ONCE);
        for left in (0..volume.chunks()).rev() {
            unsynced.extend(chunks.next().await?.filter(|bytes| bytes.len() <= CHUNK_BYTES)?);
            if unsynced.len() >= SYNC_BYTES || left == 0 {
                let bytes = std::mem::take(&mut unsynced);
                hasher.update(&bytes);
                self.change(pen, move |disk| disk.append(segment::INCOMING, &bytes)).await;
            }
        }
        let is_right = *hasher.finalize().as_bytes() == volume.digest.0;
        if is_right {
            self.change(pen, move |disk| disk.rename(segment::INCOMING, &span.file())).await;
        }
        Some(is_right)
    }

    async fn change(&self, pen: &Pen, change: impl FnOnce(&dyn Disk) + Send + 'static) {
        let disk = self.context.disk.clone();
        let pen = pen.clone();
        let change = move || {
            let _pen = pen;
            change(&*disk);
        };
        self.context.host.compute(change).await;
    }

    async fn is_whole(&self, volume: Volume) -> bool {
        let disk = self.context.disk.clone();
        self.context.host.compute(move || volume.is_whole(&*disk)).await
    }

    /// Old generations are hardly ever read, and damage must be found while peers have good copies.
    async fn scrub(self: Arc<Self>) {
        let context = &self.context;
        let host = &self.context.host;
        // Catching up comes first.
        host.sleep(Duration::from_millis(context.network.params().epoch_ms)).await;
        loop {
            for &volume in &self.current().volumes {
                let began = context.now();
                if !self.is_whole(volume).await {
                    self.mend(volume).await;
                }
                host.sleep(4 * (context.now() - began)).await;
            }
            host.sleep(SCRUB_EVERY).await;
        }
    }
}

impl Catalogue {
    fn nullifiers(&self) -> u64 {
        self.volumes.iter().map(|volume| volume.nullifiers).sum()
    }

    pub fn find(
        &self,
        params: &Params,
        disk: &dyn Disk,
        lookup: &Lookup,
    ) -> Result<Found, Damaged> {
        for volume in self.volumes.iter().rev() {
            let made = volume.span.generation(params);
            if lookup.made_in.contains(&made)
                && let Some(nullifier) = volume.find(disk, lookup.fingerprint)?
            {
                return Ok(Some((made, nullifier.denomination)));
            }
        }
        Ok(None)
    }

    /// Writes the volumes that a later catalogue has and this one has not.
    pub fn extend(
        &self,
        params: &Params,
        disk: &dyn Disk,
        filing: FlushedNullifiers,
    ) -> Result<Self, Damaged> {
        let FlushedNullifiers { before: filed, mut nullifiers } = filing;
        let mut spans = BTreeMap::<Span, (u64, Vec<Source>)>::new();
        let mut add = |first: Epoch, count, source| {
            let (nullifiers, sources) = spans.entry(Span::of(params, first, filed)).or_default();
            *nullifiers += count;
            sources.push(source);
        };
        self.volumes.iter().for_each(|it| add(it.span.start, it.nullifiers, it.source(disk)));
        for (epoch, mut nullifiers) in nullifiers.split_off(&self.filed) {
            nullifiers.sort_unstable();
            add(epoch, nullifiers.len() as u64, Box::new(nullifiers.into_iter().map(Ok)));
        }
        let wanted = spans.into_iter().filter(|(span, _)| span.is_wanted(params, filed));
        let volumes = wanted.map(|(span, (nullifiers, sources))| {
            let kept = self.volumes.iter().find(|volume| volume.span == span);
            kept.map_or_else(|| Volume::write(disk, span, nullifiers, sources), |it| Ok(*it))
        });
        Ok(Self { filed, volumes: volumes.collect::<Result<_, _>>()? })
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Fingerprint, Nullifier};

    use super::*;
    use crate::MemoryDisk;

    fn nullifiers(epoch: u64) -> Vec<Nullifier> {
        let denomination = Denomination::all().nth(epoch as usize % 7).unwrap();
        let nullifier =
            |it| Nullifier { fingerprint: Fingerprint([3 * epoch as u8 + it; 15]), denomination };
        (0..epoch as u8 % 3).map(nullifier).collect()
    }

    #[test]
    fn validators_that_skip_different_snapshots_come_to_the_same_volumes_with_every_mark() {
        let params =
            Params { generation_epochs: 6, redeem_generations: 2, ..Params::for_epoch_ms(1000) };
        let file_every = |step: usize, last: u64| {
            let disk = MemoryDisk::default();
            let mut catalogue = Catalogue::default();
            for before in (0..last).step_by(step).chain([last]).map(Epoch) {
                // A ledger that is slow to forget hands some over again.
                let epochs = (before.0.saturating_sub(step as u64 + 1)..before.0).map(Epoch);
                let nullifiers =
                    epochs.map(|it| (it, nullifiers(it.0))).filter(|it| !it.1.is_empty());
                let filing = FlushedNullifiers { before, nullifiers: nullifiers.collect() };
                catalogue = catalogue.extend(&params, &disk, filing).unwrap();
            }
            (disk, catalogue)
        };
        for last in 0..40 {
            let (disk, catalogue) = file_every(1, last);
            assert!([2, 5, 40].into_iter().all(|step| file_every(step, last).1 == catalogue));
            for (epoch, nullifier) in
                (0..40).flat_map(|it| nullifiers(it).into_iter().map(move |m| (it, m)))
            {
                let [made, now] = [epoch, last].map(|it| params.generation(Epoch(it)));
                let kept = epoch < last && made.is_redeemable_in(now, &params);
                let find = |first| {
                    let made_in = first..=Generation(u64::MAX);
                    catalogue.find(
                        &params,
                        &disk,
                        &Lookup { fingerprint: nullifier.fingerprint, made_in },
                    )
                };
                assert_eq!(find(made), Ok(kept.then_some((made, nullifier.denomination))));
                assert_eq!(find(Generation(made.0 + 1)), Ok(None));
            }
        }
    }
}
