//! Fetching the parts of blocks. The caller supplies the clock and the sockets.
//!
//! Those that the next head needs come first, and are kept until all are here. Validators also name a block's parts when
//! they vote for it, four trips before they offer its head. Such a part is fetched ahead, once more validators than may
//! lie have named it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Digest, OfferedCopy, ValidatorId};
use tollgate_transfer::{Clock, Link, Slot};

use crate::copies::Part;

/// About 32 MiB in flight: a full block.
const MAX_WINDOW: usize = 96;
/// A burst's first parts may fill a slow link for many seconds, and a silent validator is left long before.
const PART_TIMEOUT: Duration = Duration::from_secs(30);
/// Of each validator's word, and of the parts that were begun: over 10 s of full blocks.
const REMEMBERED: usize = 4096;
/// For parts that no head needs yet: four full blocks. Those of dropped proposals stay until others push them out.
const MAX_SPARE_BYTES: usize = 128 << 20;

/// The parts that are coming, or have come.
#[derive(Default)]
pub struct Prefetcher {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// What each validator has named.
    named: BTreeMap<ValidatorId, Recent>,
    /// These are not fetched ahead again.
    begun: Recent,
    /// To be fetched ahead, oldest first.
    ahead: VecDeque<Digest>,
    coming: BTreeSet<Digest>,
    /// Here, and not needed yet. Oldest first.
    spare: VecDeque<(Digest, Vec<u8>)>,
    spare_bytes: usize,
    /// The parts of the head that is being fetched, or of the last one if that failed.
    needed: BTreeMap<Digest, Needed>,
    /// Those of them that are neither here nor coming.
    unasked: VecDeque<Digest>,
    /// How many of them are not here. It is zero too once one is to be had from nobody.
    awaited: usize,
}

struct Needed {
    holders: Vec<ValidatorId>,
    bytes: Option<Vec<u8>>,
    /// How many of the head's blocks have it.
    uses: usize,
}

/// The last digests of many: the newer, and the older.
#[derive(Default)]
struct Recent([BTreeSet<Digest>; 2]);

/// A part that is being asked for.
struct Begun {
    digest: Digest,
    holders: Vec<ValidatorId>,
    is_ahead: bool,
}

impl Prefetcher {
    /// Takes a validator's word that it can serve these parts.
    pub fn hear(&self, from: ValidatorId, digests: Vec<Digest>, max_liars: usize) {
        if digests.is_empty() {
            return;
        }
        self.update(|state| {
            for digest in digests.into_iter().take(REMEMBERED) {
                state.hear(from, digest, max_liars);
            }
        });
    }

    /// Whether a head's parts are on their way.
    pub fn is_fetching_head(&self) -> bool {
        self.state.lock().awaited > 0
    }

    /// Fetches for ever.
    pub async fn run<Reply: Future<Output = Option<Response>>>(
        &self,
        clock: Clock,
        ask: impl Fn(ValidatorId, Request) -> Reply,
    ) {
        let link = Link::new(clock, MAX_WINDOW, PART_TIMEOUT);
        let next = |()| async { Some(((link.slot().await, self.find(State::begin).await), ())) };
        let fetch = |(slot, begun)| self.fetch(slot, begun, &ask);
        stream::unfold((), next).for_each_concurrent(None, fetch).await;
    }

    /// A head's parts with their heights, unless one is to be had from nobody. What has come is then kept for the next head.
    pub(crate) async fn gather(&self, parts: Vec<Part>) -> Option<Vec<(u64, Vec<u8>)>> {
        self.update(|state| state.need(&parts));
        self.find(|state| (state.awaited == 0).then(|| state.take(&parts))).await
    }

    async fn fetch<Reply: Future<Output = Option<Response>>>(
        &self,
        slot: Slot<'_, ValidatorId>,
        mut begun: Begun,
        ask: &impl Fn(ValidatorId, Request) -> Reply,
    ) {
        let digest = begun.digest;
        let first = usize::from(digest.0[0]).checked_rem(begun.holders.len());
        begun.holders.rotate_left(first.unwrap_or(0));
        let ask = |holder| async move {
            match ask(holder, Request::CopyPart(digest)).await? {
                Response::CopyPart(part) if OfferedCopy::digest_of(&part) == digest => Some(part),
                _ => None,
            }
        };
        let part = slot.pull(&begun.holders, ask).await.ok();
        self.update(|state| state.finish(&begun, part));
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_waiters();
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
        self.named.entry(from).or_default().insert(digest);
        if self.begun.contains(digest) || self.namers(digest).len() <= max_liars {
            return;
        }
        self.begun.insert(digest);
        if self.ahead.len() == REMEMBERED {
            self.ahead.pop_front();
        }
        self.ahead.push_back(digest);
    }

    fn namers(&self, digest: Digest) -> Vec<ValidatorId> {
        let namers = self.named.iter().filter(|(_, named)| named.contains(digest));
        namers.map(|(validator, _)| *validator).collect()
    }

    fn need(&mut self, parts: &[Part]) {
        let before = std::mem::take(&mut self.needed);
        self.unasked.clear();
        for Part { digest, holders, .. } in parts {
            self.begun.insert(*digest);
            let needed = self.needed.entry(*digest).or_insert_with(|| {
                self.unasked.push_back(*digest);
                Needed { holders: holders.clone(), bytes: None, uses: 0 }
            });
            needed.uses += 1;
        }
        self.awaited = self.needed.len();
        self.spare_bytes = 0;
        let kept = before.into_iter().filter_map(|(digest, needed)| Some((digest, needed.bytes?)));
        for (digest, part) in kept.chain(std::mem::take(&mut self.spare)) {
            self.keep(digest, part);
        }
        self.unasked.retain(|it| self.needed[it].bytes.is_none() && !self.coming.contains(it));
        // What was named before these is of blocks that were dropped, or that this head passes over.
        if let Some(last) = self.ahead.iter().rposition(|digest| self.needed.contains_key(digest)) {
            self.ahead.drain(..=last);
        }
    }

    fn begin(&mut self) -> Option<Begun> {
        loop {
            let is_ahead = self.unasked.is_empty();
            let digest = self.unasked.pop_front().or_else(|| self.ahead.pop_front())?;
            let needed = self.needed.get(&digest);
            if (is_ahead && needed.is_some()) || !self.coming.insert(digest) {
                continue;
            }
            // An offer may have come since its head was backed.
            let mut holders = self.namers(digest);
            holders.extend(needed.iter().flat_map(|needed| &needed.holders));
            holders.sort_unstable();
            holders.dedup();
            return Some(Begun { digest, holders, is_ahead });
        }
    }

    fn finish(&mut self, begun: &Begun, part: Option<Vec<u8>>) {
        self.coming.remove(&begun.digest);
        match part {
            Some(part) => self.keep(begun.digest, part),
            None if !self.needed.contains_key(&begun.digest) => {}
            // Its head's backers may not have been asked.
            None if begun.is_ahead => self.unasked.push_front(begun.digest),
            None => {
                self.unasked.clear();
                self.awaited = 0;
            }
        }
    }

    fn keep(&mut self, digest: Digest, part: Vec<u8>) {
        if let Some(needed) = self.needed.get_mut(&digest) {
            if needed.bytes.replace(part).is_none() {
                self.awaited = self.awaited.saturating_sub(1);
            }
            return;
        }
        self.spare_bytes += part.len();
        self.spare.push_back((digest, part));
        while self.spare_bytes > MAX_SPARE_BYTES || self.spare.len() > REMEMBERED {
            self.spare_bytes -= self.spare.pop_front().map_or(0, |(_, oldest)| oldest.len());
        }
    }

    fn take(&mut self, parts: &[Part]) -> Option<Vec<(u64, Vec<u8>)>> {
        if self.needed.values().any(|needed| needed.bytes.is_none()) {
            return None;
        }
        let mut all = std::mem::take(&mut self.needed);
        let take = |part: &Part| {
            let needed = all.get_mut(&part.digest)?;
            needed.uses -= 1;
            let bytes = if needed.uses == 0 { needed.bytes.take() } else { needed.bytes.clone() };
            Some((part.height, bytes?))
        };
        parts.iter().map(take).collect()
    }
}

impl Recent {
    fn insert(&mut self, digest: Digest) {
        let [newer, older] = &mut self.0;
        if newer.len() == REMEMBERED {
            *older = std::mem::take(newer);
        }
        newer.insert(digest);
    }

    fn contains(&self, digest: Digest) -> bool {
        self.0.iter().any(|digests| digests.contains(&digest))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;

    use super::*;

    fn part(content: u8) -> Part {
        let holders = vec![ValidatorId([1; 32])];
        Part { height: 1, digest: OfferedCopy::digest_of(&[content]), holders }
    }

    /// Gathers the parts with these contents from a validator that has those below `served`. Also counts the requests.
    async fn gather(prefetcher: &Prefetcher, contents: &[u8], served: u8) -> (bool, usize) {
        let asked = Cell::new(0);
        let ask = |_, request| {
            asked.set(asked.get() + 1);
            let content = (0..served).find(|it| request == Request::CopyPart(part(*it).digest));
            async move { Some(Response::CopyPart(vec![content?])) }
        };
        tokio::select! {
            biased;
            gathered = prefetcher.gather(contents.iter().copied().map(part).collect()) => {
                (gathered.is_some(), asked.get())
            }
            () = prefetcher.run(Clock::tokio(), ask) => unreachable!(),
        }
    }

    #[tokio::test]
    async fn a_part_is_fetched_ahead_once_and_only_when_an_honest_validator_has_named_it() {
        let prefetcher = Prefetcher::default();
        let asked = Cell::new(0);
        let ask = |_, _| {
            asked.set(asked.get() + 1);
            async { Some(Response::CopyPart(vec![7])) }
        };
        let hear = |from| {
            prefetcher.hear(ValidatorId([from; 32]), vec![part(7).digest], 1);
            assert!(prefetcher.run(Clock::tokio(), ask).now_or_never().is_none());
            asked.get()
        };
        assert_eq!([1, 1, 2, 3].map(hear), [0, 0, 1, 1]);
        assert_eq!(gather(&prefetcher, &[7], 0).await, (true, 0));
    }

    #[tokio::test]
    async fn the_parts_that_have_come_are_kept_when_one_is_not_to_be_had() {
        let prefetcher = Prefetcher::default();
        assert_eq!(gather(&prefetcher, &[0, 1, 2, 3], 3).await, (false, 4));
        assert!(!prefetcher.is_fetching_head());
        assert_eq!(gather(&prefetcher, &[0, 1, 2, 3, 4, 4], 5).await, (true, 2));
    }

    #[test]
    fn neither_a_liars_names_nor_parts_that_no_head_takes_pile_up() {
        let mut state = State::default();
        for number in 0..5 * REMEMBERED {
            state.hear(ValidatorId([0; 32]), Digest::of("lie", &number), 1);
            let digest = Digest::of("part", &number);
            (1..=2).for_each(|from| state.hear(ValidatorId([from; 32]), digest, 1));
            if number % 32 == 0 {
                state.keep(digest, vec![0; 2 << 20]);
            }
        }
        let sets = state.named.values().chain([&state.begun]).flat_map(|recent| &recent.0);
        assert!(sets.into_iter().all(|digests| digests.len() <= REMEMBERED));
        assert_eq!((state.ahead.len(), state.spare_bytes), (REMEMBERED, MAX_SPARE_BYTES));
        (0..2 * REMEMBERED).for_each(|number| state.keep(Digest::of("empty", &number), Vec::new()));
        assert_eq!(state.spare.len(), REMEMBERED);
    }
}
