//! The nullifier set: a record of every note issued and spent, of which only the newest part is in memory.
//!
//! As in Chaum's e-cash, a spent note leaves a *nullifier*, so that it cannot be spent again. Issued
//! notes and purchases leave one too. A busy network writes billions in a note's life, so a snapshot
//! *flushes* those of past epochs, as an LSM tree flushes its memtable, and the caller keeps them on disk.
//!
//! The nullifiers that a block may need follow from its transactions, and the caller passes their
//! [`LookupResults`] along with the block. So the ledger does no I/O, and its results do not depend on
//! how much was flushed. A ledger that is never flushed keeps every nullifier.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::BorshSerialize;
use tollgate_protocol::{Denomination, Digest, Epoch, Generation, Params};

use crate::table::{Deadline, Record, Table};

state! {
    /// Stands for a note, or a purchase. To block somebody's, one would need a second preimage.
    #[derive(Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct Fingerprint(pub [u8; 15]);

    /// That a note was issued or spent, or that some notes bought something together.
    #[derive(Copy, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Nullifier {
        /// What it is found by.
        pub fingerprint: Fingerprint,
        /// The size that was paid for an issued note.
        pub denomination: Denomination,
    }

    #[derive(Default)]
    pub(crate) struct Nullifiers {
        /// The nullifiers of earlier epochs are flushed.
        flushed_before: Epoch,
        /// By the epoch in which they were made.
        recent: BTreeMap<Epoch, Table<Nullifier>>,
        /// For the block that is running.
        #[borsh(skip)]
        results: LookupResults,
    }
}

/// A question about the flushed nullifiers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lookup {
    /// Which nullifier.
    pub fingerprint: Fingerprint,
    /// The generations in which it could have been made.
    pub made_in: RangeInclusive<Generation>,
}

/// The answer to each of a block's [`Lookup`]s: the newest such nullifier, and when it was made.
pub type LookupResults = BTreeMap<Fingerprint, Option<(Generation, Denomination)>>;

/// Nullifiers that a snapshot has given up.
#[derive(Debug)]
pub struct FlushedNullifiers {
    /// It has none from before this epoch any more.
    pub before: Epoch,
    /// Those that were not flushed already, by the epoch in which they were made.
    pub nullifiers: BTreeMap<Epoch, Vec<Nullifier>>,
}

impl Nullifier {
    /// One that says only that something happened, under the short form of this fingerprint.
    pub fn short(fingerprint: Fingerprint) -> Self {
        Self { fingerprint: fingerprint.shortened(), denomination: Denomination::SMALLEST }
    }

    /// Whether it is one of [those](Self::short), which take half as much disk.
    pub fn is_short(&self) -> bool {
        *self == Self::short(self.fingerprint)
    }
}

impl Fingerprint {
    /// The length of a spent note's fingerprint, which zeros follow.
    ///
    /// A collision there can only refuse a good note, and never pass a spent one. Among a year's 2^36
    /// that happens to 1 note in 2^44, and to cause it takes a second preimage of a key that is still
    /// secret. The other fingerprints stand for a right, such as to a signature, and are not shortened.
    pub const SHORT_BYTES: usize = 10;

    pub(crate) fn shortened(mut self) -> Self {
        self.0[Self::SHORT_BYTES..].fill(0);
        self
    }

    pub(crate) fn of(domain: &str, value: &impl BorshSerialize) -> Self {
        let digest = Digest::of(domain, value);
        Self(digest.prefix())
    }
}

impl Lookup {
    pub(crate) fn since(first: Generation, fingerprint: Fingerprint) -> Self {
        Self { fingerprint, made_in: first..=Generation(u64::MAX) }
    }
}

impl Nullifiers {
    /// How many are in memory.
    pub fn len(&self) -> usize {
        self.recent.values().map(Table::len).sum()
    }

    pub fn add(&mut self, now: Epoch, nullifier: Nullifier) {
        self.recent.entry(now).or_default().insert(Deadline::NEVER, nullifier);
    }

    /// Whether there is such a nullifier, in memory or in the lookup results.
    ///
    /// # Panics
    ///
    /// If it may be flushed and was not looked up. To go on could let a note be spent twice.
    pub fn has(&self, params: &Params, lookup: &Lookup) -> bool {
        let results = || self.results.get(&lookup.fingerprint).expect("a lookup was left out");
        self.find_recent(params, lookup).is_some()
            || (self.may_be_flushed(params, lookup)
                && results().is_some_and(|(made, _)| lookup.made_in.contains(&made)))
    }

    /// Looks in memory only.
    pub fn find_recent(&self, params: &Params, lookup: &Lookup) -> Option<Denomination> {
        (self.recent.iter().rev())
            .filter(|(epoch, _)| lookup.made_in.contains(&params.generation(**epoch)))
            .find_map(|(_, table)| Some(table.get(&lookup.fingerprint)?.denomination))
    }

    fn may_be_flushed(&self, params: &Params, lookup: &Lookup) -> bool {
        let last = self.flushed_before.previous();
        last.is_some_and(|last| params.generation(last) >= *lookup.made_in.start())
    }

    pub fn set_results(&mut self, results: LookupResults) {
        self.results = results;
    }

    /// Gives up the nullifiers from before this epoch.
    pub fn flush(&mut self, before: Epoch) -> FlushedNullifiers {
        let flushed = self.recent.range(..before);
        let nullifiers =
            flushed.map(|(epoch, table)| (*epoch, table.iter().copied().collect())).collect();
        self.drop_before(before);
        FlushedNullifiers { before, nullifiers }
    }

    /// The same, for nullifiers that somebody has already.
    pub fn drop_before(&mut self, before: Epoch) {
        self.flushed_before = self.flushed_before.max(before);
        self.recent.retain(|epoch, _| *epoch >= before);
    }

    /// Drops those that can only be about notes that are void.
    pub fn expire(&mut self, params: &Params, now: Generation) {
        self.recent.retain(|epoch, _| params.generation(*epoch).is_redeemable_in(now, params));
    }

    /// Builds the indexes.
    pub fn build_index(&self) {
        for table in self.recent.values() {
            table.build_index();
        }
    }
}

impl Record for Nullifier {
    type Key = Fingerprint;

    fn key(&self) -> &Fingerprint {
        &self.fingerprint
    }
}
