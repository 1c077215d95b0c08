//! Fetches the summaries and rows that a validator lacks, by their roots.
//!
//! Each round asks all peers what they have, and then fetches from those that have it. A missing epoch is
//! *awaited*: a recent one keeps the validator from counting as caught up, and any keeps a nominee waiting.
//! That ends when no member has it, or after a minute when a quorum lacks it. The search goes on all the same,
//! so a wrong verdict loses nothing, and the epoch counts as missing until every member has had its chance.
//!
//! In a network with witnesses the wait for a recent epoch never ends. It is [reported as lost](crate::sync::torn).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tollgate_protocol::{Digest, Epoch, Holdings, ValidatorId};

use super::Archive;
use super::index::{Gap, Index};
use crate::context::Context;
use crate::head::chain::Chain;
use crate::storage::epoch::Settled;
use crate::storage::epoch_file::{self, Unpacker};
use crate::storage::epoch_files::EpochFiles;
use crate::wire::message::{CHUNK_BYTES, Fetch};

const FETCHES_AT_ONCE: usize = 4;
/// For each fetch. All of them together stay within the reads that one peer serves at a time.
const CHUNKS_AT_ONCE: usize = 8;
/// Every holder gets a short turn before any gets a longer one.
const TURNS: [Duration; 3] =
    [Duration::from_secs(2), Duration::from_secs(10), Duration::from_secs(60)];
/// A longer turn goes on while chunks come at most so many times more slowly than in the best short one.
const MUCH_SLOWER: u32 = 4;
/// The one member that still has an epoch's rows may be the last to connect.
const AWAIT_ALL_PEERS: Duration = Duration::from_secs(60);
/// All that a silent peer can add to the first round.
const FIRST_SURVEY: Duration = Duration::from_millis(500);
const AWAITED_RETRY: Duration = Duration::from_millis(300);
/// A member may come back, or an operator may find a copy.
const UNAWAITED_RETRY: Duration = Duration::from_secs(20);

/// Recent epochs have rounds of their own, so that they never queue behind weeks of old ones.
#[derive(Clone, Copy)]
pub enum Age {
    Recent,
    Old,
}

/// One peer's time to send an epoch's file.
struct Turn {
    peer: ValidatorId,
    ends: Duration,
    /// What each chunk adds to it.
    per_chunk: Duration,
    chunks: u32,
}

impl Turn {
    async fn wait_for<T>(
        &mut self,
        context: &Context,
        chunk: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let chunk = context.host.within(self.ends.saturating_sub(context.now()), chunk).await??;
        self.chunks += 1;
        self.ends += self.per_chunk;
        Some(chunk)
    }
}

/// One try at each gap.
struct Round<'a> {
    archive: &'a Archive,
    /// Of the peers that have answered. `None` stands for nonsense.
    holdings: BTreeMap<ValidatorId, Option<Holdings>>,
    /// The peers that were heard in the round before, and so have had a chance at every gap that is left.
    tried: BTreeSet<ValidatorId>,
    /// The epochs that have a file on this disk, sound or not.
    listed: BTreeSet<Epoch>,
    /// It still waits for every member. Later, as many as may lie can be unheard, or say that they have something.
    is_patient: bool,
    /// For how many epochs in a row each peer has used up its turns.
    failures: Mutex<BTreeMap<ValidatorId, usize>>,
}

impl Age {
    fn epochs(self, index: &Index) -> Range<Epoch> {
        match self {
            Self::Recent => index.oldest_recent()..index.end(),
            Self::Old => Epoch(0)..index.oldest_recent(),
        }
    }
}

impl Archive {
    pub(super) async fn backfill(self: Arc<Self>, age: Age) {
        let context = &self.context;
        let is_waiting = |index: &Index| index.awaited.range(age.epochs(index)).next().is_some();
        let mut waiting_since = None;
        let mut tried = BTreeSet::new();
        loop {
            if self.index.read(is_waiting) {
                context.host.sleep(AWAITED_RETRY).await;
            } else {
                waiting_since = None;
                context.host.within(UNAWAITED_RETRY, self.index.until(is_waiting)).await;
            }
            let gaps = self.update(|index| {
                let epochs = age.epochs(index);
                let gaps = index.gaps(epochs.start, epochs.end);
                let lacking = BTreeSet::from_iter(gaps.iter().map(|gap| gap.epoch));
                for missing in [&mut index.awaited, &mut index.deferred] {
                    missing.retain(|epoch| lacking.contains(epoch) || !epochs.contains(epoch));
                }
                gaps
            });
            if gaps.is_empty() {
                continue;
            }
            let holdings =
                self.survey(waiting_since.is_none() && self.index.read(is_waiting)).await;
            let is_patient =
                context.now() < *waiting_since.get_or_insert(context.now()) + AWAIT_ALL_PEERS;
            let listed = self.on_disk(|files| files.list().collect()).await;
            let round = Round {
                archive: &self,
                holdings,
                tried,
                listed,
                is_patient,
                failures: Mutex::default(),
            };
            round.fetch_summaries(&gaps).await;
            stream::iter(gaps)
                .for_each_concurrent(FETCHES_AT_ONCE, |gap| round.fill(gap.epoch))
                .await;
            tried = round.holdings.into_keys().collect();
        }
    }

    async fn survey(&self, is_hurried: bool) -> BTreeMap<ValidatorId, Option<Holdings>> {
        let ask = async |peer| {
            let answer = self.peers.ask(peer, Fetch::Holdings).await?;
            Some((peer, borsh::from_slice::<Holdings>(&answer).ok()))
        };
        let mut asked: FuturesUnordered<_> = self.peers.shuffled().into_iter().map(ask).collect();
        let mut holdings = BTreeMap::new();
        let hear_all = async {
            while let Some(answer) = asked.next().await {
                holdings.extend(answer);
            }
        };
        if is_hurried {
            self.context.host.within(FIRST_SURVEY, hear_all).await;
        } else {
            hear_all.await;
        }
        holdings
    }
}

impl Round<'_> {
    async fn fetch_summaries(&self, gaps: &[Gap]) {
        let archive = self.archive;
        let is_lacking =
            |epoch: &Epoch| archive.index.read(|index| index.summary(*epoch).is_none());
        for (peer, holdings) in self.peers() {
            let offered =
                gaps.iter().map(|gap| gap.epoch).filter(|&it| !holdings.lacks_summary(it));
            let mut wanted = BTreeSet::from_iter(offered.filter(is_lacking));
            while let Some(&first) = wanted.first() {
                let later = wanted.split_off(&first.plus(u8::MAX.into()));
                let page = std::mem::replace(&mut wanted, later);
                let count = page.last().map_or(0, |last| last.next().0 - first.0);
                archive.keep_summaries(archive.ask_summaries(peer, first, count as u8).await).await;
                if page.iter().any(is_lacking) {
                    break;
                }
            }
        }
    }

    /// Tries for an epoch's rows if there is still room for them, and decides whether it is still awaited.
    async fn fill(&self, epoch: Epoch) {
        let archive = self.archive;
        let gap = || archive.index.read(|index| index.gaps(epoch, epoch.next()).pop());
        if self.listed.contains(&epoch) && gap().is_some_and(|gap| gap.lacks_summary) {
            let head = archive.on_disk(move |files| files.head(epoch)).await;
            archive.keep_summaries(Vec::from_iter(head)).await;
        }
        let mut unsound = BTreeSet::new();
        if let Some(gap) = gap().filter(|gap| gap.lacks_rows)
            && !self.read_again(gap).await
        {
            self.fetch_rows(gap, &mut unsound).await;
        }
        let holders = gap().map(|gap| self.possible_holders(gap, &unsound)).unwrap_or_default();
        // One that fails in a single round may only have restarted.
        let has_failed = |holder| self.holdings.contains_key(holder) && self.tried.contains(holder);
        let is_gone = holders.iter().flatten().all(has_failed);
        let Context { chain, network, .. } = &*archive.context;
        // The upgrade from format 1 has its own way to declare a loss.
        let is_of_format_1 = archive.is_inherited(epoch) && network.origin().restart.is_none();
        let may_halt = chain.read(Chain::is_witnessed) && !is_of_format_1 && gap().is_some();
        // A member that has not got so far in all this time may be waiting for this validator's snapshot.
        let may_send = |member: &&ValidatorId| {
            let holdings = self.holdings.get(*member).and_then(Option::as_ref);
            self.is_patient || !may_halt || holdings.is_none_or(|holdings| epoch < holdings.end)
        };
        let doubters = if self.is_patient { 0 } else { archive.context.committee().max_faults() };
        let is_awaited =
            holders.iter().any(|holders| holders.iter().filter(may_send).count() > doubters);
        let ends_wait = archive.update(|index| {
            index.lost.remove(&epoch);
            if !is_awaited && may_halt && index.is_needed(epoch) {
                index.lost.insert(epoch);
                return false;
            }
            let ends_wait = !is_awaited && index.awaited.remove(&epoch);
            if is_gone {
                index.deferred.remove(&epoch);
            } else if ends_wait {
                index.deferred.insert(epoch);
            }
            ends_wait
        });
        if ends_wait && gap().is_some_and(|gap| gap.lacks_summary || self.listed.contains(&epoch)) {
            tracing::warn!(%epoch, "no member has a sound file of this epoch; going on without it");
        }
    }

    /// The read that failed may have been the only one, or an operator may have put a copy there.
    async fn read_again(&self, Gap { epoch, root, .. }: Gap) -> bool {
        let read = move |files: EpochFiles| {
            files.set_fork_aside(epoch, root);
            Some((files.read(epoch, root)?.summary, files.size(epoch)?))
        };
        if self.listed.contains(&epoch)
            && let Some((summary, bytes)) = self.archive.on_disk(read).await
        {
            self.archive.enter_file(summary, bytes).await;
            return true;
        }
        false
    }

    /// Peers whose file failed its check are put in `unsound`.
    async fn fetch_rows(&self, Gap { epoch, root, .. }: Gap, unsound: &mut BTreeSet<ValidatorId>) {
        let archive = self.archive;
        let mut holders = self.peers();
        holders.retain(|(peer, holdings)| {
            !holdings.lacks_rows(epoch) && self.failures.lock().get(peer) < Some(&FETCHES_AT_ONCE)
        });
        let mut most_chunks = 1;
        for length in TURNS {
            for (peer, holdings) in std::mem::take(&mut holders) {
                let is_short = length == TURNS[0];
                let per_chunk =
                    if is_short { Duration::ZERO } else { MUCH_SLOWER * TURNS[0] / most_chunks };
                let mut turn =
                    Turn { peer, ends: archive.context.now() + length, per_chunk, chunks: 0 };
                let Some(fetched) = self.download(&mut turn, epoch, root).await else {
                    if is_short {
                        most_chunks = most_chunks.max(turn.chunks);
                    }
                    if archive.context.now() >= turn.ends && Some(&length) != TURNS.last() {
                        holders.push((peer, holdings));
                    } else {
                        *self.failures.lock().entry(peer).or_default() += 1;
                    }
                    continue;
                };
                match fetched {
                    Some(settled) => {
                        self.failures.lock().remove(&peer);
                        return archive.store(Arc::new(settled)).await;
                    }
                    None if is_short => {}
                    None => *self.failures.lock().entry(peer).or_default() += 1,
                }
                unsound.insert(peer);
            }
        }
    }

    /// `None` if the peer fails to answer, and `Some(None)` as soon as its file proves to be unsound.
    async fn download(
        &self,
        turn: &mut Turn,
        epoch: Epoch,
        root: Digest,
    ) -> Option<Option<Settled>> {
        let archive = self.archive;
        let link = &archive.peers.link_for_turn(CHUNKS_AT_ONCE);
        let peer = turn.peer;
        let ask = |chunk| async move {
            let ask = |peer| archive.peers.ask_for_as_long(peer, Fetch::Epoch { epoch, chunk });
            link.slot().await.pull(&[peer], ask).await.ok()
        };
        let first = turn.wait_for(&archive.context, ask(0)).await?;
        let mut is_over = first.len() != CHUNK_BYTES;
        let start = move |files: EpochFiles| {
            (epoch_file::root_of(&first)? == root)
                .then(|| Unpacker::start(files.network, epoch, &first))?
        };
        let mut unpacker = archive.on_disk(start).await;
        let mut chunks = stream::iter(1..).map(ask).buffered(CHUNKS_AT_ONCE);
        while let Some(sound) = unpacker.take_if(|_| !is_over) {
            let chunk = turn.wait_for(&archive.context, chunks.next()).await??;
            is_over = chunk.len() != CHUNK_BYTES;
            unpacker = archive.context.host.compute(move || sound.push(&chunk)).await;
        }
        Some(archive.on_disk(move |files| unpacker?.finish(files.network)).await)
    }

    /// Those that have said what they have, in the order in which to ask them.
    fn peers(&self) -> Vec<(ValidatorId, &Holdings)> {
        let mut peers = self.archive.peers.shuffled();
        self.archive.peers.put_laggards_last(&mut peers);
        peers
            .into_iter()
            .filter_map(|peer| Some((peer, self.holdings.get(&peer)?.as_ref()?)))
            .collect()
    }

    /// The members that may have a gap's summary, and those that may have its rows.
    fn possible_holders(&self, gap: Gap, unsound: &BTreeSet<ValidatorId>) -> [Vec<ValidatorId>; 2] {
        let context = &self.archive.context;
        let mut of_summary = Vec::new();
        let mut of_rows = Vec::new();
        for &member in context.committee().members().iter().filter(|member| **member != context.me)
        {
            let holdings = self.holdings.get(&member).and_then(Option::as_ref);
            if gap.lacks_summary
                && !holdings.is_some_and(|holdings| holdings.lacks_summary(gap.epoch))
            {
                of_summary.push(member);
            }
            let lacks_rows = holdings.is_some_and(|holdings| holdings.lacks_rows(gap.epoch));
            if gap.lacks_rows && !lacks_rows && !unsound.contains(&member) {
                of_rows.push(member);
            }
        }
        [of_summary, of_rows]
    }
}
