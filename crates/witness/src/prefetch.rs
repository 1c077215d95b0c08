//! Fetching the parts of large blocks before any head needs them. The caller supplies the clock and the sockets.
//!
//! Validators name a block's parts when they vote for it, four trips before they offer its head. A part is fetched
//! once more validators than may lie have named it. Nothing depends on this: a head fetches whatever is not here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Digest, ValidatorId};

use crate::copies::{CONCURRENT_PARTS, fetch_part};

/// Of each validator's word, and of the parts that were begun: over 10 s of full blocks.
const REMEMBERED: usize = 4096;
/// For parts that no head has taken yet: eight full blocks. Those of dropped proposals stay until others push them out.
const MAX_BYTES: usize = 128 << 20;

/// The parts that are coming, or have come.
#[derive(Default)]
pub struct Prefetcher {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// What each validator has named: the newer digests, and the older.
    named: BTreeMap<ValidatorId, [BTreeSet<Digest>; 2]>,
    parts: BTreeMap<Digest, Progress>,
    /// The keys of `parts`, oldest first.
    order: VecDeque<Digest>,
    /// Each with its holders.
    unasked: VecDeque<(Digest, Vec<ValidatorId>)>,
    bytes: usize,
}

enum Progress {
    Coming,
    Here(Vec<u8>),
    /// Taken, dropped, or not to be had. It is not fetched ahead again.
    Over,
}

impl Prefetcher {
    /// Takes a validator's word that it can serve these parts.
    pub fn hear(&self, from: ValidatorId, digests: Vec<Digest>, max_liars: usize) {
        if digests.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        for digest in digests.into_iter().take(REMEMBERED) {
            state.hear(from, digest, max_liars);
        }
        self.changed.notify_waiters();
    }

    /// Fetches for ever. `ask` sends a request after a delay.
    pub async fn run<Reply: Future<Output = Option<Response>>>(
        &self,
        ask: impl Fn(Duration, ValidatorId, Request) -> Reply,
    ) {
        let next = |()| async { Some((self.find(|state| state.unasked.pop_front()).await, ())) };
        let ask = &ask;
        let fetch = |(digest, holders)| async move {
            let part = fetch_part(digest, holders, ask).await;
            self.state.lock().finish(digest, part);
            self.changed.notify_waiters();
        };
        stream::unfold((), next).for_each_concurrent(CONCURRENT_PARTS, fetch).await;
    }

    /// A part, if it is here or on its way.
    pub(crate) async fn take(&self, digest: Digest) -> Option<Vec<u8>> {
        let take = |state: &mut State| {
            let is_coming = matches!(state.parts.get(&digest), Some(Progress::Coming));
            (!is_coming).then(|| state.remove(digest))
        };
        self.find(take).await
    }

    async fn find<T>(&self, look: impl Fn(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = look(&mut self.state.lock()) {
                return found;
            }
            changed.await;
        }
    }
}

impl State {
    fn hear(&mut self, from: ValidatorId, digest: Digest, max_liars: usize) {
        if self.parts.contains_key(&digest) {
            return;
        }
        let [newer, older] = self.named.entry(from).or_default();
        if newer.len() == REMEMBERED {
            *older = std::mem::take(newer);
        }
        newer.insert(digest);
        let holders =
            self.named.iter().filter(|(_, sets)| sets.iter().any(|it| it.contains(&digest)));
        let holders = Vec::from_iter(holders.map(|(validator, _)| *validator));
        if holders.len() <= max_liars {
            return;
        }
        if self.order.len() == REMEMBERED
            && let Some(oldest) = self.order.pop_front()
        {
            self.remove(oldest);
            self.parts.remove(&oldest);
            self.unasked.pop_front_if(|(unasked, _)| *unasked == oldest);
        }
        self.parts.insert(digest, Progress::Coming);
        self.order.push_back(digest);
        self.unasked.push_back((digest, holders));
    }

    fn finish(&mut self, digest: Digest, part: Option<Vec<u8>>) {
        let Some(progress @ Progress::Coming) = self.parts.get_mut(&digest) else { return };
        self.bytes += part.as_ref().map_or(0, Vec::len);
        *progress = part.map_or(Progress::Over, Progress::Here);
        while self.bytes > MAX_BYTES {
            let is_here = |digest: &&Digest| matches!(self.parts[digest], Progress::Here(_));
            self.remove(*self.order.iter().find(is_here).expect("some part has those bytes"));
        }
    }

    fn remove(&mut self, digest: Digest) -> Option<Vec<u8>> {
        let progress = std::mem::replace(self.parts.get_mut(&digest)?, Progress::Over);
        let Progress::Here(part) = progress else { return None };
        self.bytes -= part.len();
        Some(part)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use tollgate_protocol::OfferedCopy;

    use super::*;

    #[test]
    fn a_part_is_fetched_once_and_only_when_an_honest_validator_has_named_it() {
        let digest = OfferedCopy::digest_of(&[7]);
        let prefetcher = Prefetcher::default();
        let asked = Cell::new(0);
        let ask = |delay: Duration, _, _| {
            asked.set(asked.get() + usize::from(delay.is_zero()));
            async { Some(Response::CopyPart(vec![7])) }
        };
        let hear = |from| {
            prefetcher.hear(ValidatorId([from; 32]), vec![digest], 1);
            assert!(prefetcher.run(ask).now_or_never().is_none());
            (asked.get(), prefetcher.take(digest).now_or_never().unwrap())
        };
        assert_eq!([hear(1), hear(1)], [(0, None), (0, None)]);
        assert_eq!([hear(2), hear(3)], [(1, Some(vec![7])), (1, None)]);
    }

    #[test]
    fn neither_a_liars_names_nor_parts_that_no_head_takes_pile_up() {
        let mut state = State::default();
        for number in 0..5 * REMEMBERED {
            state.hear(ValidatorId([0; 32]), Digest::of("lie", &number), 1);
            let digest = Digest::of("part", &number);
            (1..=2).for_each(|from| state.hear(ValidatorId([from; 32]), digest, 1));
            state.finish(digest, (number % 32 == 0).then(|| vec![0; 2 << 20]));
        }
        assert!(state.named.values().flatten().all(|named| named.len() <= REMEMBERED));
        assert_eq!((state.parts.len(), state.unasked.len()), (REMEMBERED, REMEMBERED));
        assert_eq!(state.bytes, MAX_BYTES);
    }
}
