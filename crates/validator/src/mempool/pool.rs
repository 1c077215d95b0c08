//! The batches that wait to be ordered, and who is known to hold them. It does no I/O.
//!
//! A leader names a batch only once a quorum has it checked and on disk, so that its block is never
//! held up. An *eager* batch skips that wait: it is small and had an idle link to itself, so it
//! arrives before any block that names it.
//!
//! Both rest on the origin's word. A liar can keep a batch from a voter whose vote is needed, and
//! nobody can tell that from a voter that lies. So each peer's batches get a limited *share* of this
//! validator's blocks, which is cut when its proposal fails and grows when one succeeds (AIMD). It
//! settles at what voters can fetch in time. A leader's own batches need no share.

use std::cell::RefCell;
use std::collections::hash_map::Entry::Occupied;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use tollgate_engine::Committee;
use tollgate_protocol::{Digest, ValidatorId};

use crate::mempool::recent::RecentDigests;
use crate::mempool::recent_delay::RecentDelay;
use crate::wire::batch::{Batch, Entry, Payload};

/// How much of its own a validator has waiting to be executed: its share of an epoch's last claims
/// at Driftway, with a peer down. More would only move the queue from where it is fair to where it is not.
const WINDOW_BYTES: usize = 16 << 20;
const WINDOW_BATCHES: usize = 512;
/// How much of that a quorum may not have yet: 160 Mbit/s to each peer across 200 ms.
const UNAVAILABLE_BYTES: usize = 4 << 20;
/// With so much weight in the pool, a new transaction has to wait wherever it goes.
const BUSY_BYTES: usize = 2 << 20;
/// A few packets, so that it takes no longer to arrive than a block does.
const EAGER_BYTES: usize = 32 << 10;
/// A peer may be a few blocks ahead, and so have moved its window.
const SLACK: usize = 3;
const AVAILABLE_WITHIN: Duration = Duration::from_secs(1);
const OFFER_EVERY: Duration = Duration::from_secs(1);
/// No origin has more waiting.
const MAX_SHARE: usize = WINDOW_BYTES;
/// Three failures take the whole share down to one eager batch.
const SHARE_CUT: usize = 8;
const SHARE_GROWTH_BYTES: usize = Batch::TARGET_BYTES / 2;
/// Claims leave one part in so many of a full block to other batches, so that no flood of claims can starve those.
const OTHERS_PART: usize = 8;
/// An honest origin's batch is executed within so many blocks of its origin's next turn to lead.
const PIPELINE_BLOCKS: u64 = 8;

/// Each batch comes with a `T`, which is given back when a block names it.
pub struct Pool<T> {
    me: ValidatorId,
    pending: BTreeMap<Digest, Pending<T>>,
    loads: BTreeMap<ValidatorId, Load>,
    /// This validator's own, by their `arrival`.
    sealed: BTreeMap<u64, Digest>,
    /// A peer's word can come before the batch does, so it is kept apart.
    holdings: BTreeMap<ValidatorId, RecentDigests>,
    /// For a transaction, the first waiting batch that holds it. It is never iterated, so simulations replay.
    /// It may name a batch that has left.
    carriers: HashMap<Digest, Digest>,
    /// The batches that have left, with their transactions, until they are [taken out](Self::tidy) of `carriers`.
    gone: VecDeque<(Digest, Vec<Digest>)>,
    /// Of all that wait. A batch weighs its length until it is checked.
    weight: usize,
    transactions: usize,
    arrivals: u64,
    /// Of this validator's own batches.
    recent_wait: RecentDelay,
    /// The last block that was executed.
    height: u64,
    /// How much of a block each peer's batches may weigh.
    share: usize,
    /// This validator's last proposal.
    proposed: Option<Proposed>,
    /// Its last block that was executed.
    led: u64,
}

/// What a batch needs here before it is ready to be named, in either order.
#[derive(Clone, Copy)]
pub enum Step {
    Durable,
    /// It is valid, and has this [weight](super::validity::weight).
    Checked(usize),
}

struct Pending<T> {
    origin: ValidatorId,
    size: u32,
    transactions: usize,
    expires: u64,
    eager: bool,
    is_of_claims: bool,
    durable: bool,
    /// Known once it is checked.
    weight: Option<usize>,
    /// The peers that say that they have it.
    holders: BTreeSet<ValidatorId>,
    /// A committee of which they were found to be a quorum. Leaders and graces ask of every batch, again and again.
    available_in: RefCell<Option<Committee>>,
    arrival: u64,
    arrival_height: u64,
    arrived: Duration,
    offered: Duration,
    contents: Vec<Digest>,
    companion: T,
}

/// A batch that a block could name.
struct Turn {
    /// How much of a block its origin takes, up to and with it.
    served: usize,
    weight: usize,
    is_of_claims: bool,
    entry: Entry,
}

struct Proposed {
    height: u64,
    /// It named no peer's batch, so none is to blame if it failed.
    is_harmless: bool,
}

#[derive(Clone, Copy, Default)]
struct Load {
    bytes: usize,
    batches: usize,
}

impl<T> Pool<T> {
    pub fn new(me: ValidatorId) -> Self {
        let pending = Default::default();
        let loads = Default::default();
        let holdings = Default::default();
        let carriers = Default::default();
        Self {
            me,
            pending,
            loads,
            sealed: BTreeMap::new(),
            holdings,
            carriers,
            gone: VecDeque::new(),
            weight: 0,
            transactions: 0,
            arrivals: 0,
            recent_wait: RecentDelay::default(),
            height: 0,
            share: MAX_SHARE,
            proposed: None,
            led: 0,
        }
    }

    /// Whether this validator may seal another batch.
    pub fn has_room(&self, committee: &Committee) -> bool {
        let load = self.load(self.me);
        load.bytes < WINDOW_BYTES
            && load.batches < WINDOW_BATCHES
            && (load.bytes < UNAVAILABLE_BYTES
                || self.unavailable_bytes(committee) < UNAVAILABLE_BYTES)
    }

    /// Whether this validator's own new batch may be named before a quorum has it.
    ///
    /// Everyone checks such a batch, so while the log is busy it must also be light.
    pub fn may_hurry(&self, batch: &Batch, weight: usize, committee: &Committee) -> bool {
        (if self.is_busy() { weight } else { batch.bytes.len() }) <= EAGER_BYTES
            && self.unavailable_bytes(committee) <= Batch::TARGET_BYTES / 2
    }

    /// Whether a peer is within its window.
    pub fn accepts(&self, origin: ValidatorId) -> bool {
        let load = self.load(origin);
        load.bytes < SLACK * WINDOW_BYTES && load.batches < SLACK * WINDOW_BATCHES
    }

    /// Adds a batch that is not in the pool, with its [contents](Batch::contents).
    pub fn insert(
        &mut self,
        batch: &Batch,
        contents: Vec<Digest>,
        eager: bool,
        now: Duration,
        companion: T,
    ) {
        let origin = batch.origin;
        let size = batch.entry().size;
        let expires = batch.expires;
        let load = self.loads.entry(origin).or_default();
        load.bytes += size as usize;
        load.batches += 1;
        let transactions = batch.count();
        self.transactions += transactions;
        self.weight += size as usize;
        self.arrivals += 1;
        let eager = eager && size as usize <= EAGER_BYTES;
        let arrival = self.arrivals;
        if origin == self.me {
            self.sealed.insert(arrival, batch.digest);
        }
        // So they cannot pile up while no block is executed.
        self.tidy();
        for transaction in &contents {
            let carrier = self.carriers.entry(*transaction).or_insert(batch.digest);
            if *carrier != batch.digest && !self.pending.contains_key(carrier) {
                *carrier = batch.digest;
            }
        }
        let durable = false;
        let holders = self.holdings.iter().filter(|(_, held)| held.contains(batch.digest));
        let holders = holders.map(|(peer, _)| *peer).collect();
        let arrived = now;
        let offered = now;
        let pending = Pending {
            origin,
            size,
            transactions,
            expires,
            eager,
            is_of_claims: batch.is_of_claims(),
            durable,
            weight: None,
            holders,
            available_in: RefCell::default(),
            arrival,
            arrival_height: self.height,
            arrived,
            offered,
            contents,
            companion,
        };
        self.pending.insert(batch.digest, pending);
    }

    /// The peer's batch that will bring this transaction into the log, if one [can be relied on](Self::is_reliable).
    pub fn carrier(
        &self,
        transaction: Digest,
        committee: &Committee,
        now: Duration,
    ) -> Option<Digest> {
        let batch = self.batch_with(transaction).filter(|it| self.pending[it].origin != self.me);
        batch.filter(|batch| self.is_reliable(*batch, committee, now))
    }

    /// A waiting batch that holds this transaction, whoever made it.
    pub fn batch_with(&self, transaction: Digest) -> Option<Digest> {
        self.carriers.get(&transaction).copied().filter(|batch| self.pending.contains_key(batch))
    }

    /// Whether a waiting batch will get into the log. One that a quorum holds surely will, even while it waits
    /// to be checked here, since an honest peer has found it valid. Another that has only just come may be a
    /// liar's bait, and is relied on only while the log is so busy that its transactions would be waiting anyway.
    /// Nor is any relied on for longer than an honest origin's would wait, since a liar's may be far beyond its share.
    ///
    /// Those limits are for a log that keeps up. In overload every batch outlasts them, and each validator would
    /// log its own copy of every transaction. So any batch may also wait twice as long as this validator's own lately have.
    pub fn is_reliable(&self, batch: Digest, committee: &Committee, now: Duration) -> bool {
        let own_wait = self.own_wait(now);
        self.pending.get(&batch).is_some_and(|pending| {
            let due = pending.arrival_height + committee.members().len() as u64 + PIPELINE_BLOCKS;
            let is_on_course = self.height <= due
                && ((pending.eager && pending.is_ready())
                    || self.is_available(pending, committee)
                    || (now < pending.arrived + AVAILABLE_WITHIN && self.is_busy()));
            is_on_course || now < pending.arrived + 2 * own_wait
        })
    }

    /// Remembers how long this validator's own batches are waiting, for when they are through and its peers' are not.
    pub fn note_wait(&mut self, now: Duration) {
        self.recent_wait.observe(self.oldest_wait(now), now);
    }

    pub fn companion(&self, digest: Digest) -> Option<&T> {
        self.pending.get(&digest).map(|pending| &pending.companion)
    }

    /// When a batch came here.
    pub fn arrived(&self, digest: Digest) -> Option<Duration> {
        self.pending.get(&digest).map(|pending| pending.arrived)
    }

    /// When the oldest batch came that a block could name.
    pub fn oldest_nameable(&self, committee: &Committee) -> Option<Duration> {
        let ready = self.pending.values().filter(|pending| pending.is_ready());
        let nameable =
            ready.filter(|pending| pending.eager || self.is_available(pending, committee));
        nameable.map(|pending| pending.arrived).min()
    }

    /// Whether a block that this validator leads could name a batch.
    pub fn is_nameable(&self, digest: Digest, committee: &Committee) -> bool {
        self.pending.get(&digest).is_some_and(|pending| {
            pending.is_ready() && (pending.eager || self.is_available(pending, committee))
        })
    }

    pub fn is_being_written(&self, digest: Digest) -> bool {
        self.pending.get(&digest).is_some_and(|pending| !pending.durable)
    }

    /// Whether the batch is durable and valid here, if it is in the pool.
    pub fn is_ready(&self, digest: Digest) -> Option<bool> {
        self.pending.get(&digest).map(Pending::is_ready)
    }

    /// Returns whether the batch is now ready, and others wait to hear it.
    pub fn mark(&mut self, digest: Digest, step: Step) -> bool {
        self.pending.get_mut(&digest).is_some_and(|pending| {
            match step {
                Step::Durable => pending.durable = true,
                Step::Checked(weight) => {
                    self.weight += weight;
                    self.weight -= pending.weight.replace(weight).unwrap_or(pending.size as usize);
                }
            }
            pending.is_ready() && !pending.eager
        })
    }

    /// A peer says that the batch is on its disk.
    pub fn mark_held(&mut self, peer: ValidatorId, digest: Digest) {
        match self.pending.get_mut(&digest) {
            Some(pending) => _ = pending.holders.insert(peer),
            None => self.holdings.entry(peer).or_default().insert(digest),
        }
    }

    /// What a block with this height and room should name, given what its ancestors do, and the last of them that
    /// this validator led. If not everything fits, claims go first. Among those, and among the rest, origins
    /// take turns, so no validator's batches can crowd out another's.
    pub fn select(
        &mut self,
        height: u64,
        room: usize,
        named: &BTreeSet<Digest>,
        led: Option<u64>,
        committee: &Committee,
    ) -> Vec<Entry> {
        // An idle leader asks many times for one block.
        let is_asked_again =
            |proposed: &Proposed| proposed.is_harmless && proposed.height == height;
        if let Some(proposed) = self.proposed.take().filter(|proposed| !is_asked_again(proposed)) {
            self.share = match proposed.is_harmless || led.unwrap_or(self.led) >= proposed.height {
                true => (self.share + SHARE_GROWTH_BYTES).min(MAX_SHARE),
                false => self.share / SHARE_CUT,
            };
        }
        let mut ready: Vec<_> = (self.pending.iter())
            .filter(|(digest, pending)| pending.is_ready() && !named.contains(digest))
            .filter(|(_, pending)| Batch::is_live(pending.expires, height))
            .filter(|(_, pending)| pending.eager || self.is_available(pending, committee))
            .collect();
        ready.sort_unstable_by_key(|(_, pending)| (!pending.is_of_claims, pending.arrival));
        let mut served = BTreeMap::<ValidatorId, usize>::new();
        let mut turns = Vec::new();
        let mut is_harmless = true;
        for (digest, pending) in ready {
            let weight = pending.weight.expect("a ready batch has been checked");
            let served = served.entry(pending.origin).or_default();
            *served += weight.max(MAX_SHARE / Payload::MAX_BATCHES);
            if pending.origin == self.me || *served <= self.share {
                is_harmless &= pending.origin == self.me;
                let entry = Entry { digest: *digest, size: pending.size };
                turns.push(Turn {
                    served: *served,
                    weight,
                    is_of_claims: pending.is_of_claims,
                    entry,
                });
            }
        }
        self.proposed = Some(Proposed { height, is_harmless });
        fill_block(turns, room)
    }

    /// This validator's batches that have waited so long that a message may have been lost.
    pub fn overdue(&mut self, now: Duration) -> Vec<Digest> {
        let own = self
            .pending
            .iter_mut()
            .filter(|(_, pending)| pending.origin == self.me && pending.durable);
        own.filter(|(_, pending)| now >= pending.offered + OFFER_EVERY)
            .map(|(digest, pending)| {
                pending.offered = now;
                *digest
            })
            .collect()
    }

    pub fn remove(&mut self, digest: Digest) -> Option<T> {
        let Pending { origin, size, transactions, weight, arrival, contents, companion, .. } =
            self.pending.remove(&digest)?;
        self.transactions -= transactions;
        self.weight -= weight.unwrap_or(size as usize);
        self.sealed.remove(&arrival);
        self.gone.push_back((digest, contents));
        let load = self.loads.get_mut(&origin).expect("an origin with a batch has a load");
        load.bytes -= size as usize;
        load.batches -= 1;
        if load.batches == 0 {
            self.loads.remove(&origin);
        }
        Some(companion)
    }

    /// Forgets the transactions of one batch that has left, and says whether there was one. It is most of a
    /// removal's work, and no answer depends on it.
    pub fn tidy(&mut self) -> bool {
        let Some((batch, contents)) = self.gone.pop_front() else { return false };
        if !self.pending.contains_key(&batch) {
            for transaction in contents {
                if let Occupied(carrier) = self.carriers.entry(transaction)
                    && *carrier.get() == batch
                {
                    carrier.remove();
                }
            }
        }
        true
    }

    /// Takes note of an executed block, and drops what no later one can name. Returns this validator's own.
    pub fn advance(&mut self, height: u64, proposer: ValidatorId) -> Vec<T> {
        self.height = height;
        if proposer == self.me {
            self.led = height;
        }
        self.expire(height)
    }

    /// Drops what no block above this height can name. Returns this validator's own.
    pub fn expire(&mut self, height: u64) -> Vec<T> {
        let dead = self.pending.iter().filter(|(_, pending)| pending.expires <= height);
        let dead: Vec<_> = dead.map(|(digest, pending)| (*digest, pending.origin)).collect();
        let me = self.me;
        dead.into_iter()
            .filter_map(|(digest, origin)| self.remove(digest).filter(|_| origin == me))
            .collect()
    }

    /// Forgets the word of validators that have gone.
    pub fn retain_peers(&mut self, committee: &Committee) {
        self.holdings.retain(|peer, _| committee.contains(*peer));
    }

    pub fn is_busy(&self) -> bool {
        self.weight >= BUSY_BYTES
    }

    pub fn transactions(&self) -> usize {
        self.transactions
    }

    /// When the oldest of this validator's batches that a quorum still lacks was sealed.
    pub fn oldest_unavailable(&self, committee: &Committee) -> Option<Duration> {
        self.unavailable(committee).map(|pending| pending.arrived).min()
    }

    /// When the oldest of this validator's waiting batches was sealed.
    pub fn oldest_own(&self) -> Option<Duration> {
        self.sealed.values().next().and_then(|oldest| self.arrived(*oldest))
    }

    pub fn bytes(&self) -> usize {
        self.loads.values().map(|load| load.bytes).sum()
    }

    fn own_wait(&self, now: Duration) -> Duration {
        self.oldest_wait(now).max(self.recent_wait.at(now))
    }

    fn oldest_wait(&self, now: Duration) -> Duration {
        now.saturating_sub(self.oldest_own().unwrap_or(now))
    }

    fn load(&self, origin: ValidatorId) -> Load {
        self.loads.get(&origin).copied().unwrap_or_default()
    }

    fn unavailable_bytes(&self, committee: &Committee) -> usize {
        self.unavailable(committee).map(|pending| pending.size as usize).sum()
    }

    fn unavailable(&self, committee: &Committee) -> impl Iterator<Item = &Pending<T>> {
        let own = self.sealed.values().map(|digest| &self.pending[digest]);
        own.filter(|pending| !pending.eager && !self.is_available(pending, committee))
    }

    fn is_available(&self, pending: &Pending<T>, committee: &Committee) -> bool {
        let mut found_in = pending.available_in.borrow_mut();
        if found_in.as_ref() == Some(committee) {
            return true;
        }
        let holds = |member: &&ValidatorId| **member == self.me || pending.holders.contains(member);
        let is_available = pending.holders.len() + 1 >= committee.quorum()
            && committee.members().iter().filter(holds).count() >= committee.quorum();
        *found_in = is_available.then(|| committee.clone());
        is_available
    }
}

impl<T> Pending<T> {
    fn is_ready(&self) -> bool {
        self.durable && self.weight.is_some()
    }
}

/// Claims up to their part of a block, then the others, and then more claims, for as long as they fit.
fn fill_block(mut turns: Vec<Turn>, mut room: usize) -> Vec<Entry> {
    turns.sort_by_key(|turn| turn.served);
    let (claims, others): (Vec<_>, Vec<_>) = turns.iter().partition(|turn| turn.is_of_claims);
    let mut taken = 0;
    let is_in_part = |turn: &&&Turn| {
        // A block has only so many entries, so each takes at least its part of the room.
        taken += turn.weight.max(room / Payload::MAX_BATCHES);
        taken <= room - room / OTHERS_PART
    };
    let (first, last) = claims.split_at(claims.iter().take_while(is_in_part).count());
    let fit = |turn: &&Turn| {
        room = room.checked_sub(turn.weight)?;
        Some(turn.entry)
    };
    first.iter().chain(&others).chain(last).take(Payload::MAX_BATCHES).map_while(fit).collect()
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{SecretKey, Version};

    use super::*;

    struct Table {
        pool: Pool<()>,
        committee: Committee,
        ids: [ValidatorId; 4],
    }

    impl Table {
        fn new() -> Self {
            let ids = [0, 1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]).id());
            Self { pool: Pool::new(ids[0]), committee: Committee::new(&ids).unwrap(), ids }
        }

        fn add(&mut self, origin: usize, size: usize, eager: bool, holders: &[usize]) -> Digest {
            self.add_of(0, origin, size, eager, holders)
        }

        /// A transaction's first byte is its kind, and 0 is for claims.
        fn add_of(
            &mut self,
            kind: u8,
            origin: usize,
            size: usize,
            eager: bool,
            holders: &[usize],
        ) -> Digest {
            let serial = [&[kind][..], &self.pool.arrivals.to_le_bytes()].concat();
            let batch = Batch::new(self.ids[origin], 0, &[serial, vec![kind; size]]);
            for peer in holders {
                self.pool.mark_held(self.ids[*peer], batch.digest);
            }
            self.pool.insert(&batch, batch.contents(), eager, Duration::ZERO, ());
            self.pool.mark(batch.digest, Step::Durable);
            self.pool.mark(batch.digest, Step::Checked(batch.bytes.len()));
            batch.digest
        }

        /// After a proposal of its own that succeeded.
        fn select(&mut self, height: u64, named: &[Digest]) -> Vec<Digest> {
            let named = named.iter().copied().collect();
            let entries = self.pool.select(
                height,
                Payload::room(Version::THIRD),
                &named,
                Some(height),
                &self.committee,
            );
            entries.iter().map(|entry| entry.digest).collect()
        }
    }

    #[test]
    fn a_large_batch_is_named_only_once_a_quorum_has_it_whatever_its_origin_says() {
        let mut table = Table::new();
        let small = table.add(1, 100, true, &[]);
        let large = table.add(1, 100_000, true, &[1]);
        assert_eq!(table.select(1, &[]), [small]);
        table.pool.mark_held(table.ids[2], large);
        assert_eq!(table.select(1, &[small]), [large]);
        assert_eq!(table.select(Batch::LIFE_BLOCKS + 1, &[]), []);
    }

    #[test]
    fn a_validator_that_floods_fills_its_own_window_and_crowds_nobody_out() {
        let mut table = Table::new();
        while table.pool.accepts(table.ids[3]) {
            table.add(3, 500_000, false, &[2, 3]);
        }
        assert!(table.pool.accepts(table.ids[1]));
        let honest = table.add(1, 500_000, false, &[1, 2]);
        assert_eq!(table.select(1, &[])[1], honest);
    }

    #[test]
    fn a_full_block_takes_later_claims_before_earlier_openings_and_leaves_those_an_eighth() {
        let mut table = Table::new();
        let mut add = |kind| {
            Vec::from_iter((0..90).map(|nth| table.add_of(kind, nth % 3, 250_000, false, &[1, 2])))
        };
        let (openings, claims) = (add(1), add(0));
        let named = table.select(1, &[]);
        let count = |batches: &[Digest]| batches.iter().filter(|it| named.contains(it)).count();
        assert_eq!((count(&claims), count(&openings)), (58, 9));
    }

    #[test]
    fn a_block_of_version_4_takes_twice_the_batches() {
        let mut table = Table::new();
        (0..150).for_each(|nth| _ = table.add(nth % 3, 250_000, false, &[1, 2]));
        let named = [Version::THIRD, Version::FOURTH].map(|version| {
            let room = Payload::room(version);
            table.pool.select(1, room, &BTreeSet::new(), Some(1), &table.committee).len()
        });
        assert_eq!(named, [67, 134]);
    }

    #[test]
    fn a_blocks_worth_of_tiny_batches_crowds_out_no_large_one() {
        let mut table = Table::new();
        while table.pool.accepts(table.ids[3]) {
            table.add(3, 0, true, &[]);
        }
        let large = [0, 1].map(|origin| table.add(origin, 500_000, false, &[1, 2]));
        let named = table.select(1, &[]);
        assert!(large.iter().all(|batch| named.contains(batch)));
    }

    #[test]
    fn a_batch_that_only_this_validator_was_sent_is_not_relied_on_to_carry_anything() {
        let mut table = Table::new();
        let bait = table.add(3, 100_000, false, &[3]);
        let transaction = table.pool.pending[&bait].contents[0];
        let carried = |table: &Table| {
            table.pool.carrier(transaction, &table.committee, Duration::ZERO).is_some()
        };
        assert!(!carried(&table));
        table.pool.mark_held(table.ids[1], bait);
        assert!(carried(&table));
        table.pool.remove(bait);
        assert!(!carried(&table));
        while table.pool.tidy() {}
        assert!(table.pool.carriers.is_empty());
    }

    #[test]
    fn a_validator_that_is_behind_with_its_checks_relies_on_what_its_peers_have_checked() {
        let mut table = Table::new();
        let batch = Batch::new(table.ids[3], 0, &[vec![0; 100_000]]);
        table.pool.insert(&batch, batch.contents(), false, Duration::ZERO, ());
        let late = 10 * AVAILABLE_WITHIN;
        table.pool.mark_held(table.ids[3], batch.digest);
        assert!(!table.pool.is_reliable(batch.digest, &table.committee, late));
        table.pool.mark_held(table.ids[1], batch.digest);
        assert!(table.pool.is_reliable(batch.digest, &table.committee, late));
        assert_eq!(table.select(1, &[]), [], "it names nothing that it has not checked");
    }

    #[test]
    fn a_batch_that_is_passed_over_for_a_whole_round_of_leaders_is_no_longer_relied_on() {
        let mut table = Table::new();
        let bait = table.add(3, 100, true, &[]);
        let mut is_reliable_at = |height| {
            table.pool.advance(height, table.ids[1]);
            table.pool.is_reliable(bait, &table.committee, Duration::ZERO)
        };
        assert_eq!([4, 20].map(&mut is_reliable_at), [true, false]);
    }

    #[test]
    fn a_batch_that_is_no_slower_than_this_validators_own_is_relied_on_until_they_get_through() {
        let mut table = Table::new();
        let own = table.add(0, 500_000, false, &[]);
        let peers = table.add(1, 500_000, false, &[1]);
        table.pool.advance(40, table.ids[1]);
        let later = 5 * AVAILABLE_WITHIN;
        assert!(table.pool.is_reliable(peers, &table.committee, later), "it would be logged twice");

        table.pool.remove(own);
        let newer = Batch::new(table.ids[0], 40, &[vec![0; 100]]);
        table.pool.insert(&newer, newer.contents(), true, later - AVAILABLE_WITHIN, ());
        assert!(!table.pool.is_reliable(peers, &table.committee, later));
    }

    #[test]
    fn a_validator_that_is_first_through_a_backlog_still_relies_on_its_peers_batches() {
        let mut table = Table::new();
        let own = table.add(0, 500_000, false, &[]);
        let peers = table.add(1, 500_000, false, &[1]);
        table.pool.note_wait(Duration::from_secs(30));
        table.pool.remove(own);
        let is_reliable_at =
            |s| table.pool.is_reliable(peers, &table.committee, Duration::from_secs(s));
        assert_eq!([39, 41].map(is_reliable_at), [true, false]);
    }

    #[test]
    fn a_batch_that_is_kept_from_the_others_is_not_relied_on_for_as_long_as_an_earlier_halt() {
        let mut table = Table::new();
        let own = table.add(0, 500_000, false, &[]);
        let withheld = table.add(1, 500_000, false, &[1]);
        table.pool.note_wait(Duration::from_secs(780));
        table.pool.remove(own);
        let is_reliable_at =
            |s| table.pool.is_reliable(withheld, &table.committee, Duration::from_secs(s));
        assert_eq!([781, 800].map(is_reliable_at), [true, false]);
    }

    #[test]
    fn a_share_that_failures_have_cut_to_nothing_keeps_no_own_batch_out_and_grows_again() {
        let mut table = Table::new();
        let own = table.add(0, 500_000, false, &[1, 2]);
        let peers = table.add(1, 500_000, false, &[1, 2]);
        for _ in 0..20 {
            table.pool.select(1, Payload::MAX_BYTES, &BTreeSet::new(), None, &table.committee);
        }
        assert_eq!(table.select(1, &[]), [own]);
        assert!((2..8).any(|height| table.select(height, &[own]) == [peers]));
    }

    #[test]
    fn a_peers_word_for_a_waiting_batch_outlasts_whatever_else_it_is_made_to_say() {
        let mut table = Table::new();
        let batch = table.add(1, 100_000, false, &[1, 2]);
        for number in 0..10_000 {
            table.pool.mark_held(table.ids[2], Digest::of("test", &number));
        }
        assert_eq!(table.select(1, &[]), [batch]);
    }

    #[test]
    fn sealing_pauses_while_the_links_are_full() {
        let mut table = Table::new();
        let own: Vec<_> = (0..9).map(|_| table.add(0, 500_000, false, &[1])).collect();
        assert!(!table.pool.has_room(&table.committee));
        table.pool.mark_held(table.ids[2], own[0]);
        assert!(table.pool.has_room(&table.committee));
    }
}
