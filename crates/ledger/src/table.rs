//! Millions of small records, found by key and dropped by deadline.
//!
//! Records lie side by side in pages, in one cohort for each deadline. So:
//!
//! - expiry takes a cohort away whole, and looks at no other record;
//! - there are no holes, since the last record of a cohort fills any that opens;
//! - their order follows from the log alone, and a snapshot is just the pages;
//! - a clone shares the pages, and each is copied only when it is next written.
//!
//! The index from key to place is not state. It is hashed under a secret of this process, so chosen
//! keys cannot pile up in it, and it is never iterated, so that secret cannot reach an outcome.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use tollgate_protocol::Epoch;

/// Something that a [`Table`] can hold.
pub trait Record: Clone {
    /// What it is found by.
    type Key: Hash + Eq;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The cohort that it is in.
    pub deadline: Deadline,
    position: u32,
}

/// Records by key and by deadline.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Table<R> {
    cohorts: Cohorts<R>,
    /// Built on first use, so that a clone which is only written out never pays for one.
    #[borsh(skip)]
    index: OnceLock<Index>,
}

impl<R: Record> Table<R> {
    /// How many records there are.
    pub fn len(&self) -> usize {
        self.cohorts.0.values().map(Cohort::len).sum()
    }

    /// Where the record with this key is.
    pub fn find(&self, key: &R::Key) -> Option<Place> {
        let index = self.index();
        let hash = index.hash(key);
        index.shards[shard(hash)].find(hash, |&place| self.at(place).key() == key).copied()
    }

    /// Brings these keys' records into the cache. A lookup is three misses, each waiting for the
    /// last; in short loops like these the processor overlaps the misses of many lookups.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a R::Key>)
    where
        R::Key: Copy + 'a,
    {
        let index = self.index();
        let hashes: Vec<_> = keys.map(|key| index.hash(key)).collect();
        let likely = |&hash: &u64| index.shards[shard(hash)].iter_hash(hash).next();
        for place in hashes.iter().filter_map(likely).copied().collect::<Vec<_>>() {
            std::hint::black_box(*self.at(place).key());
        }
    }

    /// The record with this key.
    pub fn get(&self, key: &R::Key) -> Option<&R> {
        self.find(key).map(|place| self.at(place))
    }

    /// The record at a place.
    pub fn at(&self, place: Place) -> &R {
        self.cohorts.at(place)
    }

    /// The record at a place, to change. Its page is copied first if a clone shares it.
    pub fn at_mut(&mut self, place: Place) -> &mut R {
        self.cohorts.0.get_mut(&place.deadline).expect(STALE).at_mut(place.position)
    }

    /// Adds a record whose key is not there yet.
    pub fn insert(&mut self, deadline: Deadline, record: R) {
        let (cohorts, index) = self.parts();
        let position = cohorts.0.entry(deadline).or_default().push(record);
        index.insert(cohorts, Place { deadline, position });
    }

    /// Gives a record another deadline.
    pub fn refile(&mut self, place: Place, deadline: Deadline) {
        if place.deadline != deadline {
            let record = self.remove(place);
            self.insert(deadline, record);
        }
    }

    /// Takes out a record that lasts through `settled` at the most, while there is one.
    pub fn pop_due(&mut self, settled: Epoch) -> Option<R> {
        let (&deadline, cohort) = self.cohorts.0.first_key_value()?;
        let last = Place { deadline, position: cohort.last() };
        (deadline != Deadline::NEVER && deadline <= settled.into()).then(|| self.remove(last))
    }

    /// Every record, in an order that all validators share.
    pub fn iter(&self) -> impl Iterator<Item = &R> {
        self.cohorts.0.values().flat_map(Cohort::iter)
    }

    /// Builds the index now, instead of in the first lookup.
    pub fn warm(&self) {
        self.index();
    }

    fn remove(&mut self, place: Place) -> R {
        let (cohorts, index) = self.parts();
        let cohort = cohorts.0.get_mut(&place.deadline).expect(STALE);
        let last = Place { position: cohort.last(), ..place };
        index.entry(cohort.at(place.position).key(), place).remove();
        let mut record = cohort.pop();
        if place != last {
            *index.entry(record.key(), last).into_mut() = place;
            std::mem::swap(cohort.at_mut(place.position), &mut record);
        }
        if cohort.pages.is_empty() {
            cohorts.0.remove(&place.deadline);
        }
        record
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| Index::of(&self.cohorts))
    }

    fn parts(&mut self) -> (&mut Cohorts<R>, &mut Index) {
        self.warm();
        (&mut self.cohorts, self.index.get_mut().expect("it was just built"))
    }
}

impl<R> Default for Table<R> {
    fn default() -> Self {
        Self { cohorts: Cohorts(BTreeMap::new()), index: OnceLock::new() }
    }
}

impl<R: Clone> Clone for Table<R> {
    fn clone(&self) -> Self {
        Self { cohorts: self.cohorts.clone(), index: OnceLock::new() }
    }
}

impl<R: Record> fmt::Debug for Table<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Table({} records)", self.len())
    }
}

const STALE: &str = "a place is used only until the next removal";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Cohorts<R>(BTreeMap<Deadline, Cohort<R>>);

impl<R: Clone> Cohorts<R> {
    fn at(&self, place: Place) -> &R {
        self.0.get(&place.deadline).expect(STALE).at(place.position)
    }
}

/// Every page but the last is full, and none is empty.
#[derive(Clone, BorshSerialize)]
struct Cohort<R> {
    pages: Vec<Arc<Vec<R>>>,
}

/// 64 KiB of channels: ten microseconds to copy, and 20,000 pages for a clone of 20 million.
const PAGE: usize = 1024;

impl<R: Clone> Cohort<R> {
    fn len(&self) -> usize {
        self.pages.last().map_or(0, |last| (self.pages.len() - 1) * PAGE + last.len())
    }

    fn last(&self) -> u32 {
        u32::try_from(self.len() - 1).expect("memory runs out before a cohort has 2^32 records")
    }

    fn at(&self, position: u32) -> &R {
        &self.pages[position as usize / PAGE][position as usize % PAGE]
    }

    fn at_mut(&mut self, position: u32) -> &mut R {
        &mut Arc::make_mut(&mut self.pages[position as usize / PAGE])[position as usize % PAGE]
    }

    fn push(&mut self, record: R) -> u32 {
        match self.pages.last_mut().filter(|page| page.len() < PAGE).map(Arc::make_mut) {
            Some(page) => {
                // A copied page has no room to spare, and doubling it would overshoot.
                page.reserve_exact((page.len() + 1).next_power_of_two() - page.len());
                page.push(record);
            }
            None => self.pages.push(Arc::new(vec![record])),
        }
        self.last()
    }

    fn pop(&mut self) -> R {
        let record = self.pages.last_mut().and_then(|page| Arc::make_mut(page).pop());
        self.pages.pop_if(|page| page.is_empty());
        record.expect("an empty cohort is removed at once")
    }

    fn iter(&self) -> impl Iterator<Item = &R> {
        self.pages.iter().flat_map(|page| page.iter())
    }
}

impl<R> Default for Cohort<R> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<R: BorshDeserialize> BorshDeserialize for Cohort<R> {
    fn deserialize_reader<From: std::io::Read>(from: &mut From) -> std::io::Result<Self> {
        let pages = Vec::<Vec<R>>::deserialize_reader(from)?;
        let pages: Vec<_> = pages.into_iter().map(Arc::new).collect();
        let tidy = pages.split_last().is_some_and(|(last, others)| {
            (1..=PAGE).contains(&last.len()) && others.iter().all(|page| page.len() == PAGE)
        });
        if tidy { Ok(Self { pages }) } else { Err(std::io::Error::other("a page has holes")) }
    }
}

#[allow(clippy::disallowed_types, reason = "the index is never iterated")]
struct Index {
    secret: std::hash::RandomState,
    shards: Vec<HashTable<Place>>,
}

/// A shard that outgrows its room is rehashed alone: milliseconds, where all would take seconds.
const SHARDS: usize = 256;

/// The hash table takes the lowest bits and the highest, so these are independent of both.
fn shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}

impl Index {
    fn of<R: Record>(cohorts: &Cohorts<R>) -> Self {
        let room = cohorts.0.values().map(Cohort::len).sum::<usize>() / SHARDS;
        let shards = (0..SHARDS).map(|_| HashTable::with_capacity(room)).collect();
        let mut index = Self { secret: Default::default(), shards };
        for (&deadline, cohort) in &cohorts.0 {
            for position in 0..=cohort.last() {
                index.insert(cohorts, Place { deadline, position });
            }
        }
        index
    }

    fn hash(&self, key: &impl Hash) -> u64 {
        self.secret.hash_one(key)
    }

    fn insert<R: Record>(&mut self, cohorts: &Cohorts<R>, place: Place) {
        let hash_at = |place: &Place| self.secret.hash_one(cohorts.at(*place).key());
        let hash = hash_at(&place);
        self.shards[shard(hash)].insert_unique(hash, place, hash_at);
    }

    fn entry(
        &mut self,
        key: &impl Hash,
        place: Place,
    ) -> hashbrown::hash_table::OccupiedEntry<'_, Place> {
        let hash = self.hash(key);
        let entry = self.shards[shard(hash)].find_entry(hash, |&other| other == place);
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
                        Some(place) => {
                            table.at_mut(place).1 = value;
                            table.refile(place, Epoch(epoch).into());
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
                    for (key, (_, value)) in model {
                        prop_assert_eq!(table.get(&key), Some(&(key, value)));
                    }
                }
            }
        }
}
