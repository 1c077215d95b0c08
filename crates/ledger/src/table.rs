//! Millions of small records, found by key and dropped by deadline.
//!
//! Records lie side by side in pages, in one bucket for each deadline, as in a timing wheel. So:
//!
//! - expiry takes a bucket away whole, and looks at no other record;
//! - there are no holes, since the last record of a bucket fills any that opens;
//! - their order follows from the log alone, and a snapshot is just the pages;
//! - a clone shares the [pages](crate::page).
//!
//! The index from key to position is not state. It is hashed under a secret of this process, so chosen
//! keys cannot pile up in it, and it is iterated only to rebuild it, so that secret cannot reach an outcome.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use tollgate_protocol::{Epoch, parallel};

use crate::page::{PAGE, Page};

/// So many records and their pages still fit in the nearest cache and in the TLB.
pub const AT_ONCE: usize = 128;

/// Something that a [`Table`] can hold.
pub trait Record: Clone {
    /// What it is found by.
    type Key: Hash + Eq + Copy;

    /// Its key, which never changes.
    fn key(&self) -> &Self::Key;
}

/// The last epoch that a record lasts through, in the four bytes that a record can spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Deadline(u32);

impl Deadline {
    /// Beyond every epoch: 136 years away at one a second.
    pub const NEVER: Self = Self(u32::MAX);
}

impl From<Epoch> for Deadline {
    fn from(epoch: Epoch) -> Self {
        u32::try_from(epoch.0).map_or(Self::NEVER, Self)
    }
}

impl From<Deadline> for Epoch {
    fn from(deadline: Deadline) -> Self {
        Self(deadline.0.into())
    }
}

/// Where a record is, until the next removal or move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// The bucket that it is in.
    pub deadline: Deadline,
    /// How many records of that bucket come before it.
    pub offset: u32,
}

/// Records by key and by deadline.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Table<R> {
    buckets: Buckets<R>,
    /// Built on first use, so that a clone which is only written out never pays for one.
    #[borsh(skip)]
    index: OnceLock<Index>,
}

impl<R: Record> Table<R> {
    /// How many records there are.
    pub fn len(&self) -> usize {
        self.buckets.0.values().map(Bucket::len).sum()
    }

    /// Where the record with this key is.
    pub fn find(&self, key: &R::Key) -> Option<Position> {
        self.positions_of(key).next()
    }

    /// Where each record with this key is, in no fixed order. Only a run's table has several.
    pub fn positions_of(&self, key: &R::Key) -> impl Iterator<Item = Position> {
        let index = self.index();
        index.candidates(index.hash(key)).filter(move |&position| self.at(position).key() == key)
    }

    /// What `each` makes of the record with each item's key, if there is one. Several threads search, if the items are
    /// many, and each in short loops, where the processor overlaps the cache misses of many keys.
    pub fn find_each<T: Sync, U: Send>(
        &self,
        items: &[T],
        key: impl Fn(&T) -> R::Key + Sync,
        each: impl Fn(Option<(Position, &R)>) -> U + Sync,
    ) -> Vec<U>
    where
        R: Send + Sync,
    {
        parallel::flat_map_chunks(items, AT_ONCE, |items| {
            self.find_together(items.iter().map(&key)).into_iter().map(&each).collect()
        })
    }

    /// The record with each of a few keys, if there is one. Those records, and the keys' parts of the index, are then in
    /// this thread's cache.
    pub fn find_together(
        &self,
        keys: impl IntoIterator<Item = R::Key>,
    ) -> Vec<Option<(Position, &R)>> {
        let index = self.index();
        let with_record = |position| (position, self.at(position));
        let keys = Vec::from_iter(keys);
        let hashes = keys.iter().map(|key| index.hash(key));
        let shards = Vec::from_iter(hashes.map(|hash| (&index.shards[shard(hash)], hash)));
        // If no position may be a key's, there is no such key. Otherwise the first nearly always is.
        let slots =
            Vec::from_iter(shards.iter().map(|(shard, hash)| shard.iter_hash(*hash).next()));
        let places = Vec::from_iter(slots.into_iter().map(Option::<&Place>::copied));
        let position = |place: Option<_>| Some(index.pages.position(place?));
        let guesses = Vec::from_iter(places.into_iter().map(position));
        let mut found = Vec::from_iter(guesses.into_iter().map(|guess| guess.map(with_record)));
        for (found, key) in found.iter_mut().zip(&keys) {
            if found.is_some_and(|(_, record)| record.key() != key) {
                *found = self.find(key).map(with_record);
            }
        }
        found
    }

    /// What [`Self::find`] gives, and sooner if the guess is right. It may be wrong or stale.
    pub fn find_from(&self, guess: Option<Position>, key: &R::Key) -> Option<Position> {
        let is_right = |&guess: &Position| self.peek(guess).is_some_and(|it| it.key() == key);
        guess.filter(is_right).or_else(|| self.find(key))
    }

    /// Whatever is now at a position that may be stale.
    pub fn peek(&self, Position { deadline, offset }: Position) -> Option<&R> {
        let page = self.buckets.0.get(&deadline)?.pages.get(offset as usize / PAGE)?;
        page.get(offset as usize % PAGE)
    }

    /// The record with this key.
    pub fn get(&self, key: &R::Key) -> Option<&R> {
        self.find(key).map(|position| self.at(position))
    }

    /// The record at a position.
    pub fn at(&self, position: Position) -> &R {
        self.buckets.at(position)
    }

    /// The record at a position, to change.
    pub fn at_mut(&mut self, position: Position) -> &mut R {
        self.buckets.0.get_mut(&position.deadline).expect(STALE).at_mut(position.offset)
    }

    /// Adds a record whose key is not there yet.
    pub fn insert(&mut self, deadline: Deadline, record: R) {
        let (buckets, index) = self.parts();
        let offset = buckets.0.entry(deadline).or_default().push(record);
        index.insert(buckets, Position { deadline, offset });
    }

    /// Gives a record another deadline.
    pub fn set_deadline(&mut self, position: Position, deadline: Deadline) {
        if position.deadline != deadline {
            let record = self.remove(position);
            self.insert(deadline, record);
        }
    }

    /// Takes out a record that lasts through `settled` at the most, while there is one.
    pub fn pop_due(&mut self, settled: Epoch) -> Option<R> {
        let (&deadline, bucket) = self.buckets.0.first_key_value()?;
        let last = Position { deadline, offset: bucket.last() };
        (deadline != Deadline::NEVER && deadline <= settled.into()).then(|| self.remove(last))
    }

    /// Every record, in an order that all validators share.
    pub fn iter(&self) -> impl Iterator<Item = &R> {
        self.buckets.0.values().flat_map(Bucket::iter)
    }

    /// Builds the index now, instead of in the first lookup.
    pub fn build_index(&self) {
        self.index();
    }

    /// The next step of a walk through the buckets in order, and through each from its end. Removing the record at
    /// each step misses no other, and `last` may be stale.
    pub fn next_after(&self, last: Position) -> Option<Position> {
        self.buckets.0.range(last.deadline..).find_map(|(&deadline, bucket)| {
            let before = if deadline == last.deadline { last.offset } else { u32::MAX };
            Some(Position { deadline, offset: before.checked_sub(1)?.min(bucket.last()) })
        })
    }

    /// Takes out a record. The last of its bucket gets its position.
    pub fn remove(&mut self, position: Position) -> R {
        let (buckets, index) = self.parts();
        let bucket = buckets.0.get_mut(&position.deadline).expect(STALE);
        let last = Position { offset: bucket.last(), ..position };
        let (place, _) = index.entry(bucket.at(position.offset).key(), position).remove();
        let mut record = bucket.pop();
        if position != last {
            *index.entry(record.key(), last).into_mut() = place;
            std::mem::swap(bucket.at_mut(position.offset), &mut record);
        }
        index.pages.pop(last);
        if bucket.pages.is_empty() {
            buckets.0.remove(&position.deadline);
        }
        record
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| Index::of(&self.buckets))
    }

    fn parts(&mut self) -> (&mut Buckets<R>, &mut Index) {
        self.build_index();
        (&mut self.buckets, self.index.get_mut().expect("it was just built"))
    }
}

impl<R> Default for Table<R> {
    fn default() -> Self {
        Self { buckets: Buckets(BTreeMap::new()), index: OnceLock::new() }
    }
}

impl<R: Clone> Clone for Table<R> {
    fn clone(&self) -> Self {
        Self { buckets: self.buckets.clone(), index: OnceLock::new() }
    }
}

impl<R: Record> fmt::Debug for Table<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Table({} records)", self.len())
    }
}

const STALE: &str = "a position is used only until the next removal";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Buckets<R>(BTreeMap<Deadline, Bucket<R>>);

impl<R: Clone> Buckets<R> {
    fn at(&self, position: Position) -> &R {
        self.0.get(&position.deadline).expect(STALE).at(position.offset)
    }
}

/// Every page but the last is full, and none is empty.
#[derive(Clone, BorshSerialize)]
struct Bucket<R> {
    pages: Vec<Page<R>>,
}

impl<R: Clone> Bucket<R> {
    fn len(&self) -> usize {
        self.pages.last().map_or(0, |last| (self.pages.len() - 1) * PAGE + last.len())
    }

    fn last(&self) -> u32 {
        u32::try_from(self.len() - 1).expect("memory runs out before a bucket has 2^32 records")
    }

    fn at(&self, offset: u32) -> &R {
        self.pages[offset as usize / PAGE].get(offset as usize % PAGE).expect(STALE)
    }

    fn at_mut(&mut self, offset: u32) -> &mut R {
        self.pages[offset as usize / PAGE].get_mut(offset as usize % PAGE).expect(STALE)
    }

    fn push(&mut self, record: R) -> u32 {
        match self.pages.last_mut().filter(|page| page.len() < PAGE) {
            Some(page) => page.push(record),
            None => self.pages.push(Page::new(record)),
        }
        self.last()
    }

    fn pop(&mut self) -> R {
        let record = self.pages.last_mut().and_then(Page::pop);
        self.pages.pop_if(|page| page.len() == 0);
        record.expect("an empty bucket is removed at once")
    }

    fn iter(&self) -> impl Iterator<Item = &R> {
        self.pages.iter().flat_map(Page::iter)
    }
}

impl<R> Default for Bucket<R> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<R: BorshDeserialize> BorshDeserialize for Bucket<R> {
    fn deserialize_reader<From: std::io::Read>(from: &mut From) -> std::io::Result<Self> {
        let pages = Vec::<Page<R>>::deserialize_reader(from)?;
        let tidy = pages.split_last().is_some_and(|(last, others)| {
            (1..=PAGE).contains(&last.len()) && others.iter().all(|page| page.len() == PAGE)
        });
        if tidy { Ok(Self { pages }) } else { Err(std::io::Error::other("a page has holes")) }
    }
}

#[allow(clippy::disallowed_types, reason = "no outcome depends on the order of the index")]
struct Index {
    secret: std::hash::RandomState,
    shards: Vec<HashTable<Place>>,
    pages: PageNumbers,
}

/// A [`Position`] in half its bytes: `page's number * PAGE + offset in that page`.
#[derive(Clone, Copy, Debug)]
struct Place(u32);

/// Numbers the pages of all buckets.
#[derive(Default)]
struct PageNumbers {
    /// The position of each page's first record.
    starts: Vec<Position>,
    of_buckets: BTreeMap<Deadline, Vec<u32>>,
    vacant: Vec<u32>,
}

impl PageNumbers {
    fn position(&self, Place(place): Place) -> Position {
        let start = self.starts[place as usize / PAGE];
        Position { offset: start.offset + place % PAGE as u32, ..start }
    }

    /// The place of a record that has been added to the end of its bucket.
    fn push(&mut self, position: Position) -> Place {
        let numbers = self.of_buckets.entry(position.deadline).or_default();
        let offset = position.offset as usize;
        if offset.is_multiple_of(PAGE) {
            let number = self.vacant.pop().unwrap_or_else(|| {
                self.starts.push(position);
                self.starts.len() as u32 - 1
            });
            self.starts[number as usize] = position;
            numbers.push(number);
        }
        let place = numbers[offset / PAGE] as usize * PAGE + offset % PAGE;
        Place(u32::try_from(place).expect("memory runs out before a table has 2^22 pages"))
    }

    /// Notes that the last record of a bucket has gone.
    fn pop(&mut self, last: Position) {
        if (last.offset as usize).is_multiple_of(PAGE) {
            self.vacant.extend(self.of_buckets.get_mut(&last.deadline).expect(STALE).pop());
        }
        if last.offset == 0 {
            self.of_buckets.remove(&last.deadline);
        }
    }
}

/// A shard that outgrows its room is rehashed alone: milliseconds, where all would take seconds.
const SHARDS: usize = 256;

/// The last shard gets twice as many keys as the first. Equal ones would all outgrow their room at once.
fn shard(hash: u64) -> usize {
    // The hash table takes the lowest bits and the highest 7, so these are independent of both.
    let bits = (hash >> 32) as usize % (1 << 24);
    (SHARDS * SHARDS + bits % (3 * SHARDS * SHARDS)).isqrt() - SHARDS
}

impl Index {
    fn of<R: Record>(buckets: &Buckets<R>) -> Self {
        let mean = buckets.0.values().map(Bucket::len).sum::<usize>() / SHARDS;
        let room = |shard| mean * 2 * (SHARDS + shard) / (3 * SHARDS);
        let shards = (0..SHARDS).map(room).map(HashTable::with_capacity).collect();
        let mut index = Self { secret: Default::default(), shards, pages: PageNumbers::default() };
        for (&deadline, bucket) in &buckets.0 {
            for offset in 0..=bucket.last() {
                index.insert(buckets, Position { deadline, offset });
            }
        }
        index
    }

    fn hash(&self, key: &impl Hash) -> u64 {
        self.secret.hash_one(key)
    }

    fn candidates(&self, hash: u64) -> impl Iterator<Item = Position> {
        self.shards[shard(hash)].iter_hash(hash).map(|&place| self.pages.position(place))
    }

    fn insert<R: Record>(&mut self, buckets: &Buckets<R>, position: Position) {
        let place = self.pages.push(position);
        let hash_at =
            |&place: &Place| self.secret.hash_one(buckets.at(self.pages.position(place)).key());
        let hash = self.secret.hash_one(buckets.at(position).key());
        let shard = &mut self.shards[shard(hash)];
        // Left to itself, a full shard would wait for each of its records in turn, and hold up a block for 0.1 s.
        if shard.len() == shard.capacity() {
            let room = shard.len() + shard.len() / 4 + 1;
            let places = Vec::from_iter(std::mem::replace(shard, HashTable::with_capacity(room)));
            for places in places.chunks(AT_ONCE) {
                let records = places.iter().map(|&place| buckets.at(self.pages.position(place)));
                let keys = Vec::from_iter(Vec::from_iter(records).into_iter().map(|it| *it.key()));
                for (key, &place) in keys.iter().zip(places) {
                    shard.insert_unique(self.secret.hash_one(key), place, hash_at);
                }
            }
        }
        shard.insert_unique(hash, place, hash_at);
    }

    fn entry(
        &mut self,
        key: &impl Hash,
        position: Position,
    ) -> hashbrown::hash_table::OccupiedEntry<'_, Place> {
        let hash = self.hash(key);
        let entry = self.shards[shard(hash)]
            .find_entry(hash, |&other| self.pages.position(other) == position);
        entry.expect("every record is in the index")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    impl Record for (u16, u32) {
        type Key = u16;

        fn key(&self) -> &u16 {
            &self.0
        }
    }

    #[test]
    fn shards_outgrow_their_room_a_few_at_a_time() {
        const ROOM: usize = 7 << 10;
        const STEP: u64 = 20_000;
        let mut sizes = [0; SHARDS];
        let mut grown_in_step = BTreeMap::<u64, usize>::new();
        for number in 0..(2 * SHARDS * ROOM) as u64 {
            let size = &mut sizes[shard(number.wrapping_mul(0x9e37_79b9_7f4a_7c15))];
            *size += 1;
            if *size == ROOM {
                *grown_in_step.entry(number / STEP).or_default() += 1;
            }
        }
        assert_eq!(grown_in_step.values().sum::<usize>(), SHARDS);
        assert!(grown_in_step.values().all(|&grown| grown <= 9), "{grown_in_step:?}");
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn a_table_acts_like_a_map_and_its_clone_stays_as_it_was(
            steps in prop::collection::vec((0..6000u16, 0..3u64, 0..4000u32), 1..9000),
        ) {
            let mut table = Table::default();
            let mut model = BTreeMap::new();
            let mut frozen = None;
            for (step, &(key, epoch, value)) in steps.iter().enumerate() {
                if value == 0 {
                    while let Some((key, value)) = table.pop_due(Epoch(epoch)) {
                        let (due, expected) = model.remove(&key).unwrap();
                        prop_assert!(due <= epoch && value == expected);
                    }
                    prop_assert!(model.values().all(|&(due, _)| due > epoch));
                }
                match table.find(&key) {
                    Some(position) => {
                        table.at_mut(position).1 = value;
                        table.set_deadline(position, Epoch(epoch).into());
                    }
                    None => table.insert(Epoch(epoch).into(), (key, value)),
                }
                model.insert(key, (epoch, value));
                if step == steps.len() / 2 {
                    frozen = Some((table.clone(), model.clone()));
                }
            }
            let decoded = borsh::from_slice(&borsh::to_vec(&table).unwrap()).unwrap();
            for (table, model) in [frozen.unwrap(), (decoded, model.clone()), (table, model)] {
                prop_assert_eq!(table.len(), model.len());
                let keys = Vec::from_iter(0..6000);
                let found = table.find_each(&keys, |key| *key, |found| found.map(|(at, record)| (at, *record)));
                for (key, found) in keys.iter().zip(found) {
                    prop_assert_eq!(found, table.find(key).zip(table.get(key).copied()));
                }
                for (key, (_, value)) in model {
                    prop_assert_eq!(table.get(&key), Some(&(key, value)));
                }
            }
        }
    }
}
