//! Fetching a batch that a block names, and that never came from its origin.
//!
//! A peer answers with the batches that it stored next as well, since blocks name them in about that
//! order. A validator that is far behind goes on reading that peer's store, some way ahead of the
//! executor. If it asked only when a block needed something, it would spend its time on round trips.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_protocol::{Digest, ValidatorId, codec};

use crate::context::Context;
use crate::sync::peers::Peers;
use crate::wire::batch::Batch;
use crate::wire::message::Fetch;

/// How long one peer gets before the next is asked as well.
const HEDGE: Duration = Duration::from_millis(700);
const FETCHES_AT_ONCE: u32 = 16;
const LOOKAHEAD_BYTES: u64 = 32 << 20;

pub struct BatchFetcher {
    context: Arc<Context>,
    peers: Arc<Peers>,
    /// A request for a backlog takes them all, since its answer may well have what the others want.
    turns: Semaphore,
    lookahead: Mutex<Lookahead>,
}

/// Batches that a peer sent along with one that was asked for. No block is known to name them, so
/// they stay off the disk.
#[derive(Default)]
struct Lookahead {
    /// Each with how many bytes had come by its end.
    batches: BTreeMap<Digest, (Batch, u64)>,
    oldest_first: VecDeque<(Digest, u64)>,
    come: u64,
    /// As far as the furthest that was asked for.
    used: u64,
    /// Whose store is being read, and the last batch from it.
    trail: Option<(ValidatorId, Digest)>,
}

impl BatchFetcher {
    pub fn new(context: Arc<Context>, peers: Arc<Peers>) -> Arc<Self> {
        let turns = Semaphore::new(FETCHES_AT_ONCE as usize);
        let lookahead = Mutex::default();
        Arc::new(Self { context, peers, turns, lookahead })
    }

    /// Asks the leader that named the batch, and then everyone else.
    pub async fn fetch(self: &Arc<Self>, digest: Digest, proposer: ValidatorId) -> Option<Batch> {
        let at_hand = || self.lookahead.lock().take(digest);
        let (want, turns, hedge) = match self.context.is_behind() {
            true => (Fetch::Backlog(digest), FETCHES_AT_ONCE, 3 * HEDGE),
            false => (Fetch::Batches(digest), 1, HEDGE),
        };
        let batch = match at_hand() {
            Some(batch) => batch,
            None => {
                let _turn = self.turns.acquire_many(turns).await;
                match at_hand() {
                    Some(batch) => batch,
                    None => self.ask_around(want, digest, proposer, hedge).await?,
                }
            }
        };
        self.follow_trail();
        Some(batch)
    }

    async fn ask_around(
        &self,
        want: Fetch,
        digest: Digest,
        proposer: ValidatorId,
        hedge: Duration,
    ) -> Option<Batch> {
        self.context.metrics.fetched_batches.inc();
        let mut peers = self.peers.shuffled();
        peers.sort_by_key(|peer| *peer != proposer);
        let mut untried = peers.into_iter();
        let mut asked = FuturesUnordered::new();
        loop {
            asked.extend(
                untried
                    .next()
                    .map(|peer| self.peers.ask(peer, want).map(move |answer| (peer, answer))),
            );
            let Some(answer) = self.context.host.within(hedge, asked.next()).await else {
                continue;
            };
            let (peer, answer) = answer?;
            if let Some(batch) = self.lookahead.lock().add(peer, digest, answer) {
                return Some(batch);
            }
        }
    }

    /// Asks for what comes next, in the background, unless enough is waiting to be used. A peer
    /// that is slow about it is dropped, and whoever next misses a batch starts another trail.
    fn follow_trail(self: &Arc<Self>) {
        let trail = self.context.is_behind().then(|| self.lookahead.lock().take_trail());
        let (this, Some((peer, last))) = (self.clone(), trail.flatten()) else { return };
        self.context.spawn(async move {
            let turn = this.turns.acquire_many(FETCHES_AT_ONCE).await;
            let answer = this.peers.ask(peer, Fetch::Backlog(last));
            let answer = this.context.host.within(3 * HEDGE, answer).await.flatten();
            this.lookahead.lock().add(peer, last, answer);
            drop(turn);
            this.follow_trail();
        });
    }
}

impl Lookahead {
    /// What an entry costs besides its bytes.
    const OVERHEAD_BYTES: u64 = 256;

    fn take(&mut self, digest: Digest) -> Option<Batch> {
        let (batch, end) = self.batches.get(&digest)?;
        self.used = self.used.max(*end);
        Some(batch.clone())
    }

    fn take_trail(&mut self) -> Option<(ValidatorId, Digest)> {
        self.trail.take_if(|_| self.come - self.used < LOOKAHEAD_BYTES / 2)
    }

    /// Returns the first batch of a peer's answer, if it is the one wanted, and keeps the others.
    fn add(&mut self, peer: ValidatorId, wanted: Digest, answer: Option<Vec<u8>>) -> Option<Batch> {
        let run: Vec<Vec<u8>> = answer.and_then(|bytes| codec::decode(&bytes, bytes.len()).ok())?;
        let mut run = run.into_iter().filter_map(|bytes| Batch::parse(bytes.into()));
        let first = run.next().filter(|batch| batch.digest == wanted)?;
        for batch in run {
            if !self.batches.contains_key(&batch.digest) {
                self.come += batch.bytes.len() as u64 + Self::OVERHEAD_BYTES;
                self.trail = Some((peer, batch.digest));
                self.oldest_first.push_back((batch.digest, self.come));
                self.batches.insert(batch.digest, (batch, self.come));
            }
        }
        let is_old = |(_, end): &mut (Digest, u64)| *end + LOOKAHEAD_BYTES < self.come;
        while let Some((oldest, _)) = self.oldest_first.pop_front_if(is_old) {
            self.batches.remove(&oldest);
        }
        Some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peers_store_is_read_on_only_as_fast_as_its_batches_are_used() {
        let peer = ValidatorId([1; 32]);
        let store: Vec<_> =
            (0..200).map(|height| Batch::new(peer, height, &[vec![0; 500_000]])).collect();
        let answer = |first: Digest| {
            let run = store.iter().skip_while(|batch| batch.digest != first).take(6);
            Some(codec::encode(&Vec::from_iter(run.map(|batch| &*batch.bytes))))
        };
        let mut lookahead = Lookahead::default();
        assert!(lookahead.add(peer, store[1].digest, answer(store[0].digest)).is_none());
        assert!(lookahead.add(peer, store[0].digest, answer(store[0].digest)).is_some());
        for batch in &store[1..] {
            while let Some((_, last)) = lookahead.take_trail() {
                lookahead.add(peer, last, answer(last));
            }
            assert!(lookahead.take(batch.digest).is_some());
            assert!(lookahead.batches.len() as u64 <= LOOKAHEAD_BYTES / 500_000 + 1);
        }
    }
}
