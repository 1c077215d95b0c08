//! Fetching the batches that a block names, and that never came from their origins. However many
//! they are, all are asked for at once.
//!
//! A peer answers with the batches that it stored next as well, since blocks name them in about that
//! order. A validator that is far behind goes on reading that peer's store, some way ahead of the
//! executor. If it asked only when a block needed something, it would spend its time on round trips.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_protocol::{Digest, ValidatorId, codec};
use tollgate_transfer::Paces;

use crate::context::Context;
use crate::sync::peers::Peers;
use crate::timers;
use crate::wire::batch::{Batch, Payload};
use crate::wire::message::{CHUNK_BYTES, Fetch};

/// An answer ends with the batch that makes it this long.
pub const ANSWER_BYTES: usize = 12 * CHUNK_BYTES;
/// The most batches that one request names.
pub const MAX_WANTED: usize = Payload::MAX_BATCHES.div_ceil(FETCHES_AT_ONCE as usize);

/// How long one peer gets before the next is asked as well, unless even the quickest takes longer.
const HEDGE: Duration = Duration::from_millis(700);
/// A backlog takes this long at 1 Mbit/s, and a silent peer is left long before.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(30);
const FETCHES_AT_ONCE: u32 = 16;
const LOOKAHEAD_BYTES: u64 = 32 << 20;

pub struct BatchFetcher {
    context: Arc<Context>,
    peers: Arc<Peers>,
    /// A request for a backlog takes them all, since its answer may well have what the others want.
    turns: Semaphore,
    lookahead: Mutex<Lookahead>,
    /// For a few batches, and for a backlog.
    paces: Mutex<[Paces<ValidatorId>; 2]>,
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
        Arc::new(Self { context, peers, turns, lookahead, paces: Mutex::default() })
    }

    /// Those of the batches that any peer sends, in any order. `first` is asked before the others.
    pub async fn fetch(
        self: &Arc<Self>,
        mut wanted: Vec<Digest>,
        first: Option<ValidatorId>,
    ) -> impl Stream<Item = Batch> {
        let mut found = self.lookahead.lock().take_all(&mut wanted);
        if !wanted.is_empty() && self.context.is_behind() {
            found.extend(self.ask_around(vec![wanted.remove(0)], first, true).await);
        }
        let mut requests = vec![Vec::new(); wanted.len().min(FETCHES_AT_ONCE as usize)];
        for (place, digest) in wanted.into_iter().enumerate() {
            requests[place % FETCHES_AT_ONCE as usize].push(digest);
        }
        let asked = FuturesUnordered::new();
        for request in requests {
            asked.push(self.ask_around(request, first, false));
        }
        self.follow_trail();
        stream::iter(found).chain(asked.flat_map(stream::iter))
    }

    /// Asks each peer in turn for what is still wanted.
    async fn ask_around(
        &self,
        mut wanted: Vec<Digest>,
        first: Option<ValidatorId>,
        is_backlog: bool,
    ) -> Vec<Batch> {
        let (turns, hedge) = if is_backlog { (FETCHES_AT_ONCE, 3 * HEDGE) } else { (1, HEDGE) };
        let _turn = self.turns.acquire_many(turns).await;
        let mut found = self.lookahead.lock().take_all(&mut wanted);
        self.context.metrics.fetched_batches.inc_by(wanted.len() as u64);
        let mut peers = self.peers.shuffled();
        peers.sort_by_key(|peer| Some(*peer) != first);
        let mut untried = peers.iter().copied();
        let mut asked = FuturesUnordered::new();
        while !wanted.is_empty() {
            if let Some(peer) = untried.next() {
                let want = match is_backlog {
                    true => Fetch::Backlog(wanted[0]),
                    false => Fetch::Batches(wanted.clone()),
                };
                asked.push(self.ask(peer, want).map(move |answer| (peer, answer)));
            }
            let hedge = self.paces.lock()[usize::from(is_backlog)].hedge_delay(&peers, hedge);
            // Several peers that are late with a backlog are more likely queued in this validator's link.
            let hedge = if is_backlog { hedge * (asked.len() as u32).pow(2).max(1) } else { hedge };
            let Some(answer) = self.context.host.within(hedge, asked.next()).await else {
                continue;
            };
            let Some((peer, answer)) = answer else { break };
            found.extend(self.take_answer(peer, &mut wanted, answer));
        }
        found
    }

    /// Moves what an answer has out of `wanted`.
    fn take_answer(
        &self,
        peer: ValidatorId,
        wanted: &mut Vec<Digest>,
        answer: Option<Vec<u8>>,
    ) -> Vec<Batch> {
        let is_long = answer.as_ref().is_some_and(|answer| answer.len() > CHUNK_BYTES);
        let found = self.lookahead.lock().add(peer, wanted, answer);
        if is_long && !found.is_empty() && self.context.is_behind() {
            // The next blocks may queue behind another such answer.
            let delay = self.paces.lock()[1].hedge_delay(&[peer], Duration::ZERO);
            self.context.recovery.lock().inflow.take_batches(self.context.now(), delay);
        }
        found
    }

    /// One peer's answer. On a slow link a long one takes more than the usual timeout.
    async fn ask(&self, peer: ValidatorId, want: Fetch) -> Option<Vec<u8>> {
        let context = &self.context;
        let is_backlog = matches!(want, Fetch::Backlog(_));
        let kind = usize::from(is_backlog);
        let least = if is_backlog { BACKLOG_TIMEOUT } else { timers::PEER_ANSWER };
        let began = context.now();
        let timeout = self.paces.lock()[kind].timeout(peer, least);
        let answer = context.host.within(timeout, self.peers.ask_for_as_long(peer, want)).await;
        let paces = &mut self.paces.lock()[kind];
        match answer {
            Some(Some(_)) => paces.answered(peer, context.now() - began, context.now()),
            Some(None) => {}
            None => paces.unanswered(peer, timeout, context.now()),
        }
        answer?
    }

    /// Asks for what comes next, in the background, unless enough is waiting to be used. A peer
    /// that is slow about it is dropped, and whoever next misses a batch starts another trail.
    fn follow_trail(self: &Arc<Self>) {
        let trail = self.context.is_behind().then(|| self.lookahead.lock().take_trail());
        let (this, Some((peer, last))) = (self.clone(), trail.flatten()) else { return };
        self.context.spawn(async move {
            let turn = this.turns.acquire_many(FETCHES_AT_ONCE).await;
            let peers = this.peers.shuffled();
            let limit = this.paces.lock()[1].hedge_delay(&peers, 3 * HEDGE);
            let answer = this.ask(peer, Fetch::Backlog(last));
            let answer = this.context.host.within(limit, answer).await.flatten();
            this.take_answer(peer, &mut vec![last], answer);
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

    /// Moves those that are at hand out of `wanted`.
    fn take_all(&mut self, wanted: &mut Vec<Digest>) -> Vec<Batch> {
        let found = wanted.iter().filter_map(|digest| self.take(*digest)).collect();
        wanted.retain(|digest| !self.batches.contains_key(digest));
        found
    }

    fn take_trail(&mut self) -> Option<(ValidatorId, Digest)> {
        self.trail.take_if(|_| self.come - self.used < LOOKAHEAD_BYTES / 2)
    }

    /// Moves what a peer's answer has out of `wanted`, and keeps the batches that follow those.
    fn add(
        &mut self,
        peer: ValidatorId,
        wanted: &mut Vec<Digest>,
        answer: Option<Vec<u8>>,
    ) -> Vec<Batch> {
        let answer = answer.unwrap_or_default();
        // A short answer is the end of the peer's store, or a liar's way to be asked for ever.
        let goes_on = answer.len() >= ANSWER_BYTES / 3;
        let run: Vec<Vec<u8>> = codec::decode(&answer, answer.len()).unwrap_or_default();
        let mut found = Vec::new();
        for batch in run.into_iter().filter_map(|bytes| Batch::parse(bytes.into())) {
            if let Some(place) = wanted.iter().position(|digest| *digest == batch.digest) {
                wanted.remove(place);
                found.push(batch);
            } else if !found.is_empty() && !self.batches.contains_key(&batch.digest) {
                self.come += batch.bytes.len() as u64 + Self::OVERHEAD_BYTES;
                if goes_on {
                    self.trail = Some((peer, batch.digest));
                }
                self.oldest_first.push_back((batch.digest, self.come));
                self.batches.insert(batch.digest, (batch, self.come));
            }
        }
        let is_old = |(_, end): &mut (Digest, u64)| *end + LOOKAHEAD_BYTES < self.come;
        while let Some((oldest, _)) = self.oldest_first.pop_front_if(is_old) {
            self.batches.remove(&oldest);
        }
        found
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
        let add = |lookahead: &mut Lookahead, wanted, sent| {
            lookahead.add(peer, &mut vec![wanted], answer(sent)).len()
        };
        assert_eq!(add(&mut lookahead, store[9].digest, store[0].digest), 0);
        assert_eq!(add(&mut lookahead, store[0].digest, store[0].digest), 1);
        for batch in &store[1..] {
            while let Some((_, last)) = lookahead.take_trail() {
                add(&mut lookahead, last, last);
            }
            assert!(lookahead.take(batch.digest).is_some());
            assert!(lookahead.batches.len() as u64 <= LOOKAHEAD_BYTES / 500_000 + 1);
        }
    }
}
