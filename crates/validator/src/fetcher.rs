//! Fetching a batch that a block names, and that never came from its origin.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_protocol::{Digest, ValidatorId, codec};

use crate::batch::{Batch, Entry};
use crate::context::Context;
use crate::letter::Want;
use crate::peers::Peers;

/// How long one peer gets before the next is asked as well.
const HEDGE: Duration = Duration::from_millis(700);
const FETCHES_AT_ONCE: usize = 16;
const LOOKAHEAD_BYTES: usize = 32 << 20;

pub struct Fetcher {
    context: Arc<Context>,
    peers: Arc<Peers>,
    turns: Semaphore,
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

impl Fetcher {
    pub fn new(context: Arc<Context>, peers: Arc<Peers>) -> Self {
        Self { context, peers, turns: Semaphore::new(FETCHES_AT_ONCE), lookahead: Mutex::default() }
    }

    /// Asks the leader that named the batch, and then everyone else.
    pub async fn fetch(&self, digest: Digest, proposer: ValidatorId) -> Option<Batch> {
        // Blocks come one at a time, so catching up takes large answers, and those overlap.
        let (want, turns, hedge) = match self.context.is_behind() {
            true => (Want::Backlog(digest), FETCHES_AT_ONCE / 2, 3 * HEDGE),
            false => (Want::Batches(digest), 1, HEDGE),
        };
        let _turn = self.turns.acquire_many(turns as u32).await;
        if let Some(batch) = self.lookahead.lock().batches.get(&digest) {
            return Some(batch.clone());
        }
        self.context.metrics.fetched_batches.inc();
        let mut peers = self.peers.shuffled();
        peers.sort_by_key(|peer| *peer != proposer);
        let (mut untried, mut asked) = (peers.into_iter(), FuturesUnordered::new());
        loop {
            asked.extend(untried.next().map(|peer| self.peers.ask(peer, want)));
            let Some(answer) = self.context.host.within(hedge, asked.next()).await else {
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
