//! The other validators' transactions, from when they come until the real validator has executed them. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use tollgate_protocol::{Digest, Timestamp, ValidatorId};
use tollgate_validator::wire::{Batch, Entry, Payload, weight};

use super::schedule::Queues;

/// An origin's windows, as in the validator's pool: what it may have that is not executed, and not held by a quorum.
const WINDOW_BYTES: usize = 16 << 20;
const WINDOW_BATCHES: usize = 512;
const UNAVAILABLE_BYTES: usize = 4 << 20;
/// These keep any batch within the work that a valid one may be.
const BATCH_BYTES: usize = Batch::TARGET_BYTES / 2;
const BATCH_CLAIMS: usize = 400;
const BATCH_OTHERS: usize = 64;

pub struct Backlog {
    origins: Vec<Origin>,
    /// Oldest first.
    batches: BTreeMap<u64, Sealed>,
    serials: HashMap<Digest, u64>,
    next_serial: u64,
    /// How many transactions are not executed, those to come included.
    waiting: usize,
}

struct Origin {
    id: ValidatorId,
    queues: Queues,
}

struct Sealed {
    batch: Batch,
    /// When its first transaction came, unless it is the real validator's.
    since: Option<Timestamp>,
    has_claims: bool,
    weight: usize,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Sent,
    /// The real validator has checked and stored it, and so the others are taken to have.
    Held,
    Proposed,
    /// With its block's height.
    Final(u64),
}

impl Backlog {
    pub fn new(origins: impl Iterator<Item = (ValidatorId, Queues)>) -> Self {
        let origins = Vec::from_iter(origins.map(|(id, queues)| Origin { id, queues }));
        let waiting = origins
            .iter()
            .map(|origin| origin.queues.claims.len() + origin.queues.others.len())
            .sum();
        Self { origins, batches: BTreeMap::new(), serials: HashMap::new(), next_serial: 0, waiting }
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// Seals what has come to an origin by `now`, as far as its windows allow. Claims go first.
    pub fn seal(
        &mut self,
        origin: usize,
        now: Timestamp,
        height: u64,
        only_claims: bool,
    ) -> Vec<Batch> {
        let id = self.origins[origin].id;
        let mut new = Vec::new();
        for has_claims in [true, false].into_iter().take(if only_claims { 1 } else { 2 }) {
            while self.has_room(id) {
                let Queues { claims, others } = &mut self.origins[origin].queues;
                let queue = if has_claims { claims } else { others };
                let Some(&(since, _)) = queue.front().filter(|(due, _)| *due <= now) else { break };
                let most = if has_claims { BATCH_CLAIMS } else { BATCH_OTHERS };
                let transactions = take_batch(queue, now, most);
                let batch = Batch::new(id, height, &transactions);
                self.insert(batch.clone(), Some(since), has_claims, Stage::Sent);
                new.push(batch);
            }
        }
        new
    }

    /// Takes a batch of the real validator's.
    pub fn receive(&mut self, batch: Batch) {
        if !self.serials.contains_key(&batch.digest) {
            self.insert(batch, None, false, Stage::Held);
        }
    }

    pub fn held(&mut self, digests: &[Digest]) {
        self.advance(digests.iter().copied(), Stage::Held);
    }

    pub fn proposed(&mut self, payload: &Payload) {
        self.advance(payload.batches.iter().map(|entry| entry.digest), Stage::Proposed);
    }

    pub fn finalized(&mut self, height: u64, payload: &Payload) {
        self.advance(payload.batches.iter().map(|entry| entry.digest), Stage::Final(height));
    }

    /// Forgets the batches of the blocks up to this height, and returns those that may have withdrawals.
    pub fn executed(&mut self, height: u64) -> Vec<Batch> {
        let mut others = Vec::new();
        let is_done = |stage| matches!(stage, Stage::Final(own) if own <= height);
        for (_, done) in self.batches.extract_if(.., |_, sealed| is_done(sealed.stage)) {
            self.serials.remove(&done.batch.digest);
            if done.since.is_some() {
                self.waiting -= done.batch.count();
            }
            if !done.has_claims {
                others.push(done.batch);
            }
        }
        others
    }

    /// The batches for a block whose ancestors have named these, oldest first.
    pub fn select(&self, named: &BTreeSet<Digest>) -> Vec<Entry> {
        let mut room = Payload::MAX_BYTES;
        let is_ready = |sealed: &&Sealed| {
            matches!(sealed.stage, Stage::Held | Stage::Proposed)
                && !named.contains(&sealed.batch.digest)
        };
        let fit = |sealed: &Sealed| {
            room = room.checked_sub(sealed.weight)?;
            Some(sealed.batch.entry())
        };
        self.batches.values().filter(is_ready).map_while(fit).take(Payload::MAX_BATCHES).collect()
    }

    /// An origin's batches from before some time that the real validator has not said that it holds.
    pub fn unheld(&self, origin: usize, before: Timestamp) -> Vec<Digest> {
        let own = self.of(self.origins[origin].id);
        own.filter(|sealed| sealed.stage == Stage::Sent && sealed.since < Some(before))
            .map(|sealed| sealed.batch.digest)
            .collect()
    }

    pub fn get(&self, digest: &Digest) -> Option<Batch> {
        Some(self.batches[self.serials.get(digest)?].batch.clone())
    }

    /// Whether a block has been proposed for every claim that came before this time.
    pub fn has_proposed_claims(&self, before: Timestamp) -> bool {
        let queued = self.origins.iter().filter_map(|origin| Some(origin.queues.claims.front()?.0));
        let unnamed = self
            .batches
            .values()
            .filter(|sealed| sealed.has_claims && sealed.stage < Stage::Proposed);
        queued.chain(unnamed.filter_map(|sealed| sealed.since)).all(|since| since >= before)
    }

    /// When the oldest transaction that is not executed came, or will.
    pub fn oldest(&self) -> Option<Timestamp> {
        let queues =
            self.origins.iter().flat_map(|origin| [&origin.queues.claims, &origin.queues.others]);
        let queued = queues.filter_map(|queue| Some(queue.front()?.0));
        queued.chain(self.batches.values().filter_map(|sealed| sealed.since)).min()
    }

    fn of(&self, origin: ValidatorId) -> impl Iterator<Item = &Sealed> {
        self.batches.values().filter(move |sealed| sealed.batch.origin == origin)
    }

    fn has_room(&self, origin: ValidatorId) -> bool {
        let mut count = 0;
        let mut bytes = 0;
        let mut unavailable = 0;
        for Sealed { batch, stage, .. } in self.of(origin) {
            count += 1;
            bytes += batch.bytes.len();
            unavailable += if *stage == Stage::Sent { batch.bytes.len() } else { 0 };
        }
        count < WINDOW_BATCHES && bytes < WINDOW_BYTES && unavailable < UNAVAILABLE_BYTES
    }

    fn insert(&mut self, batch: Batch, since: Option<Timestamp>, has_claims: bool, stage: Stage) {
        let weight = weight(&batch);
        self.serials.insert(batch.digest, self.next_serial);
        self.batches.insert(self.next_serial, Sealed { batch, since, has_claims, weight, stage });
        self.next_serial += 1;
    }

    fn advance(&mut self, digests: impl Iterator<Item = Digest>, stage: Stage) {
        for serial in digests.filter_map(|digest| self.serials.get(&digest)) {
            let sealed = self.batches.get_mut(serial).expect("each serial has its batch");
            sealed.stage = sealed.stage.max(stage);
        }
    }
}

fn take_batch(
    queue: &mut VecDeque<(Timestamp, Vec<u8>)>,
    now: Timestamp,
    most: usize,
) -> Vec<Vec<u8>> {
    let mut transactions = Vec::new();
    let mut bytes = 0;
    while bytes < BATCH_BYTES
        && transactions.len() < most
        && let Some((_, encoded)) = queue.pop_front_if(|(due, _)| *due <= now)
    {
        bytes += encoded.len();
        transactions.push(encoded);
    }
    transactions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_named_only_once_it_is_held_and_waits_until_its_block_is_executed() {
        let claims = [(Timestamp(5), vec![1]), (Timestamp(50), vec![2])].into();
        let origin = (ValidatorId([1; 32]), Queues { claims, ..Queues::default() });
        let mut backlog = Backlog::new([origin].into_iter());
        let [batch] = &backlog.seal(0, Timestamp(10), 0, false)[..] else { panic!("one is due") };
        assert!(backlog.select(&BTreeSet::new()).is_empty());
        backlog.held(&[batch.digest]);
        let payload = Payload { batches: backlog.select(&BTreeSet::new()), ..Payload::default() };
        assert!(!backlog.has_proposed_claims(Timestamp(10)));
        backlog.finalized(3, &payload);
        assert!(backlog.has_proposed_claims(Timestamp(10)));
        backlog.executed(2);
        assert_eq!((backlog.waiting(), backlog.oldest()), (2, Some(Timestamp(5))));
        backlog.executed(3);
        assert_eq!((backlog.waiting(), backlog.oldest()), (1, Some(Timestamp(50))));
    }
}
