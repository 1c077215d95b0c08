//! Reading [idle channels and the archive](crate::storage::idle) for a running validator.
//!
//! Their files are segments of the [store](NullifierStore), which writes them with each snapshot, scrubs them, and
//! repairs or fetches them. A page that is missing here is read from a peer, with its proof, and the block waits for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tollgate_engine::Watch;
use tollgate_ledger::{IdleAnswers, IdleLookups, IdleRecord, Slot};
use tollgate_protocol::{ChannelId, Epoch, Transaction};

use crate::context::Context;
use crate::storage::idle::{self, IdleFiles, PageId};
use crate::storage::segment::Damaged;
use crate::sync::nullifiers::NullifierStore;

/// A disk answers many reads at once hardly slower than one.
const MAX_THREADS: usize = 16;
const MIN_PAGES_PER_THREAD: usize = 32;
const INDEXED_AT_ONCE: usize = 4;
/// Of a transaction that nobody has paid for yet. One new claim among them shows that it is no replay.
const LOOKUPS_TO_ADMIT: usize = 4;
const RETRY: Duration = Duration::from_millis(500);

pub struct IdleStore {
    context: Arc<Context>,
    segments: Arc<NullifierStore>,
    /// The runs that were flushed by this epoch.
    indexed: Watch<(Epoch, Arc<IdleFiles>)>,
}

impl IdleStore {
    pub fn start(context: Arc<Context>, segments: Arc<NullifierStore>) -> Arc<Self> {
        let store = Arc::new(Self { context, segments, indexed: Watch::default() });
        store.context.spawn(store.clone().index());
        store
    }

    /// The ledger may drop the runs that a snapshot in this epoch has flushed.
    pub fn flushed(&self) -> Epoch {
        self.indexed.read(|(flushed, _)| *flushed)
    }

    /// What the ledger needs just now to know of one channel.
    pub async fn for_channel(&self, id: ChannelId) -> IdleAnswers {
        let lookups = self.context.ledger.read().await.lookups_of([id], 1);
        self.answer(lookups).await
    }

    /// The first few channels on disk that claims or reports name, or an account's records, if this disk has them at hand.
    pub async fn for_admission(&self, transaction: &Transaction) -> IdleAnswers {
        let ids = match transaction {
            Transaction::Claims(claims) => {
                let claims = claims.unverified();
                let claimed = claims.receipts.iter().map(|receipt| receipt.channel);
                claimed.chain(claims.close.iter().copied()).collect()
            }
            Transaction::Reports(reports) => {
                Vec::from_iter(reports.unverified().channels.iter().map(|it| it.receipt.channel))
            }
            Transaction::Account(_) => {
                let lookups = self.context.ledger.read().await.lookups_for(transaction);
                return self.at_hand(lookups).await;
            }
            _ => return IdleAnswers::default(),
        };
        let lookups = self.context.ledger.read().await.lookups_of(ids, LOOKUPS_TO_ADMIT);
        self.at_hand(lookups).await
    }

    async fn at_hand(&self, lookups: IdleLookups) -> IdleAnswers {
        let lookups = Arc::new(lookups);
        let Some(pages) = self.files().pages(&lookups) else { return IdleAnswers::default() };
        let found = self.read_disk(&pages, &lookups).await;
        found.map(|found| lookups.answer(found)).unwrap_or_default()
    }

    /// About how many pages a question would read.
    pub async fn estimate_pages(&self, question: &Transaction) -> usize {
        let lookups = self.context.ledger.read().await.lookups_for(question);
        self.files().estimate_pages(&lookups)
    }

    /// It takes as long as it must, and is safe to cancel.
    pub async fn answer(&self, lookups: IdleLookups) -> IdleAnswers {
        if lookups.is_empty() {
            return IdleAnswers::default();
        }
        let lookups = Arc::new(lookups);
        loop {
            let (flushed, files) = self.indexed.get();
            let asked = lookups.clone();
            let Some(pages) = self.context.host.compute(move || files.pages(&asked)).await else {
                self.indexed.until(|(later, _)| *later > flushed).await;
                continue;
            };
            let each = pages.len().div_ceil(MAX_THREADS).max(MIN_PAGES_PER_THREAD);
            let reads = join_all(pages.chunks(each).map(|pages| self.read(pages, &lookups))).await;
            match reads.into_iter().collect::<Option<Vec<_>>>() {
                Some(found) => return lookups.answer(found.into_iter().flatten()),
                None => self.context.host.sleep(RETRY).await,
            }
        }
    }

    /// From this disk, or else from peers.
    async fn read(
        &self,
        pages: &[PageId],
        lookups: &Arc<IdleLookups>,
    ) -> Option<Vec<(Slot, IdleRecord)>> {
        if let Ok(found) = self.read_disk(pages, lookups).await {
            return Some(found);
        }
        let fetch = async |page: &PageId| {
            Some(page.wanted(&self.segments.page(page.segment, page.number).await?, lookups))
        };
        let found: Option<Vec<_>> = join_all(pages.iter().map(fetch)).await.into_iter().collect();
        Some(found?.concat())
    }

    async fn read_disk(
        &self,
        pages: &[PageId],
        lookups: &Arc<IdleLookups>,
    ) -> Result<Vec<(Slot, IdleRecord)>, Damaged> {
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        let disk = self.context.disk.clone();
        let pages = pages.to_vec();
        let lookups = lookups.clone();
        self.context.host.compute(move || idle::read(&*disk, &pages, &lookups)).await
    }

    fn files(&self) -> Arc<IdleFiles> {
        self.indexed.read(|(_, files)| files.clone())
    }

    /// Indexes each catalogue's new runs. One that is damaged is tried again once the store has mended it.
    async fn index(self: Arc<Self>) {
        let context = &self.context;
        let mut files = IdleFiles::new(context.random() as u64);
        loop {
            let catalogue = self.segments.flushed_after(self.flushed()).await;
            let new = files.follow(&catalogue);
            let reader = Arc::new(files.clone());
            let build = |segment| {
                let disk = context.disk.clone();
                let reader = reader.clone();
                context.host.compute(move || reader.load_or_index(&*disk, segment))
            };
            let built: Vec<_> =
                stream::iter(new).map(build).buffered(INDEXED_AT_ONCE).collect().await;
            let mut is_whole = true;
            for index in built {
                match index {
                    Ok(index) => files.insert(index),
                    Err(Damaged(segment)) => {
                        is_whole = false;
                        self.segments.mend(segment).await;
                    }
                }
            }
            if is_whole {
                let files = Arc::new(files.clone());
                self.indexed.set((catalogue.flushed, files.clone()));
                let disk = context.disk.clone();
                context.host.compute(move || files.prune(&*disk)).await;
            }
        }
    }
}
