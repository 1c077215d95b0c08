//! Copies of small blocks, which witnesses keep and cannot read.
//!
//! The one disk that survives a bad day is often a few blocks short of the head, because that validator went
//! down first. Witnesses would then halt the log for good, if they could not give those blocks back.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tollgate_directory::DirectorySecret;
use tollgate_engine::{BlockCopy, Watch};
use tollgate_protocol::{Certified, Digest, Extension};

use crate::context::Context;
use crate::mempool::dissemination::Mempool;
use crate::storage::secrets;
use crate::wire::batch::{Batch, Payload};

/// Every member sends each witness its own copy of a block. Together they send at most this.
const COMMITTEE_BYTES: usize = 256 << 10;

type Content = (BlockCopy, Vec<Vec<u8>>);

pub struct Copies {
    context: Arc<Context>,
    mempool: Arc<Mempool>,
    /// It follows from the directory's secret, which every committee has.
    key: Watch<Option<[u8; 32]>>,
    recent: Mutex<BTreeMap<u64, Arc<Recent>>>,
}

struct Recent {
    batches: Vec<Digest>,
    sealed: OnceCell<Option<Vec<u8>>>,
}

impl Copies {
    pub fn start(context: Arc<Context>, mempool: Arc<Mempool>) -> Arc<Self> {
        let copies =
            Arc::new(Self { context, mempool, key: Watch::default(), recent: Mutex::default() });
        let this = copies.clone();
        let saved = secrets::load(&this.context, secrets::DIRECTORY);
        copies.context.spawn(async move {
            let secret: Certified<DirectorySecret> = match saved {
                Some(saved) => saved,
                None => this.context.engine.sign(DirectorySecret).await,
            };
            this.key.set(Some(Digest::of("tollgate/copy-key/1", &secret).0));
        });
        copies
    }

    /// Takes note of a block that has been executed.
    pub fn add(&self, height: u64, payload: &Payload) {
        if payload.size() <= self.max_bytes() {
            let batches = payload.batches.iter().map(|entry| entry.digest).collect();
            let mut recent = self.recent.lock();
            recent.insert(height, Arc::new(Recent { batches, sealed: OnceCell::new() }));
            if recent.len() > Extension::MAX_COPIES {
                recent.pop_first();
            }
        }
    }

    /// The copies of the blocks after one height, up to another.
    pub async fn between(&self, after: u64, last: u64) -> Vec<(u64, Vec<u8>)> {
        let mut wanted = self.recent.lock().clone();
        wanted.retain(|height, _| (after + 1..=last).contains(height));
        let mut copies = Vec::new();
        for (height, block) in wanted {
            let sealed = block.sealed.get_or_init(|| self.seal(height, &block.batches)).await;
            copies.extend(sealed.clone().map(|sealed| (height, sealed)));
        }
        copies
    }

    /// Puts back what leads on from the log, and returns the last height of that.
    pub async fn restore(&self, copies: &[Vec<u8>]) -> Option<u64> {
        let key = self.key.get()?;
        let opened = copies.iter().map_while(|sealed| secrets::open::<Content>(key, sealed));
        let (blocks, batches): (Vec<_>, Vec<_>) = opened.unzip();
        let batches = batches.into_iter().flatten().filter_map(|bytes| Batch::parse(bytes.into()));
        let mut batches = BTreeMap::from_iter(batches.map(|batch| (batch.digest, batch)));
        let blocks = self.context.engine.restore_blocks(blocks).await;
        let payloads = blocks.iter().filter_map(|block| Payload::decode(&block.payload));
        let named = payloads.flat_map(|payload| payload.batches);
        self.mempool.keep(named.filter_map(|entry| batches.remove(&entry.digest)).collect());
        Some(blocks.last()?.height)
    }

    fn max_bytes(&self) -> usize {
        let members = self.context.committee().members().len();
        (COMMITTEE_BYTES / members).min(Extension::MAX_COPY_BYTES)
    }

    async fn seal(&self, height: u64, digests: &[Digest]) -> Option<Vec<u8>> {
        let mut batches = Vec::new();
        for &digest in digests {
            batches.push(self.mempool.read(digest, 0).await.pop()?.bytes.into());
        }
        let content: Content = (self.context.engine.copy_block(height).await?, batches);
        let sealed = secrets::seal(self.key.get()?, self.context.host.random(), &content);
        (sealed.len() <= self.max_bytes()).then_some(sealed)
    }
}
