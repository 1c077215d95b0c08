//! The record of every note issued and spent, of which only the newest part is in memory.
//!
//! Each is a 16-byte [`Nullifier`], written once and read about once. A busy network writes billions in a
//! note's life, so a snapshot can *file* those of past epochs: hand them to whoever runs the ledger,
//! to keep on disk. Which nullifiers a block may need follows from its transactions, and the ledger is given
//! the answers along with it. So it still does no I/O, and what it decides does not depend on how
//! much was filed. A ledger that nobody files keeps them all.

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
        /// The size of the note, or of the first.
        pub denomination: Denomination,
    }

    #[derive(Default)]
    pub(crate) struct Nullifiers {
        /// The nullifiers of earlier epochs are filed.
        filed_before: Epoch,
        /// By the epoch in which they were made.
        recent: BTreeMap<Epoch, Table<Nullifier>>,
        /// For the block that is running.
        #[borsh(skip)]
        recalled: LookupResults,
    }
}

/// A question about the filed nullifiers.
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
    /// Those that were not filed already, by the epoch in which they were made.
    pub nullifiers: BTreeMap<Epoch, Vec<Nullifier>>,
}

impl Fingerprint {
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

    /// Whether there is such a nullifier, in memory or among those recalled.
    ///
    /// # Panics
    ///
    /// If it may be filed and was not looked up. To go on could let a note be spent twice.
    pub fn has(&self, params: &Params, lookup: &Lookup) -> bool {
        let recalled = || self.recalled.get(&lookup.fingerprint).expect("a lookup was left out");
        self.find_recent(params, lookup).is_some()
            || (self.may_be_filed(params, lookup)
                && recalled().is_some_and(|(made, _)| lookup.made_in.contains(&made)))
    }

    /// Looks in memory only.
    pub fn find_recent(&self, params: &Params, lookup: &Lookup) -> Option<Denomination> {
        (self.recent.iter().rev())
            .filter(|(epoch, _)| lookup.made_in.contains(&params.generation(**epoch)))
            .find_map(|(_, table)| Some(table.get(&lookup.fingerprint)?.denomination))
    }

    fn may_be_filed(&self, params: &Params, lookup: &Lookup) -> bool {
        let last = self.filed_before.previous();
        last.is_some_and(|last| params.generation(last) >= *lookup.made_in.start())
    }

    pub fn recall(&mut self, recalled: LookupResults) {
        self.recalled = recalled;
    }

    /// Gives up the nullifiers from before this epoch.
    pub fn file(&mut self, before: Epoch) -> FlushedNullifiers {
        let filed = self.recent.range(..before);
        let nullifiers =
            filed.map(|(epoch, table)| (*epoch, table.iter().copied().collect())).collect();
        self.forget(before);
        FlushedNullifiers { before, nullifiers }
    }

    /// The same, for nullifiers that somebody has already.
    pub fn forget(&mut self, before: Epoch) {
        self.filed_before = self.filed_before.max(before);
        self.recent.retain(|epoch, _| *epoch >= before);
    }

    /// Drops those that can only be about notes that are void.
    pub fn expire(&mut self, params: &Params, now: Generation) {
        self.recent.retain(|epoch, _| params.generation(*epoch).is_redeemable_in(now, params));
    }

    /// Builds the indexes.
    pub fn warm(&self) {
        self.recent.values().for_each(Table::warm);
    }
}

impl Record for Nullifier {
    type Key = Fingerprint;

    fn key(&self) -> &Fingerprint {
        &self.fingerprint
    }
}
