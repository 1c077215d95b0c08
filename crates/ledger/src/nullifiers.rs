//! The nullifier set: a record of every note issued and spent, of which only the newest part is in memory.
//!
//! As in Chaum's e-cash, a spent note leaves a *nullifier*, so that it cannot be spent again. Issued
//! notes and purchases leave one too. A busy network writes billions in a note's life, so a snapshot
//! *flushes* those of past epochs, as an LSM tree flushes its memtable, and the caller keeps them on disk.
//!
//! The nullifiers that a block may need follow from its transactions, and the caller passes their
//! [`LookupResults`] along with the block. So the ledger does no I/O, and its results do not depend on
//! how much was flushed. A ledger that is never flushed keeps every nullifier.

use std::collections::{BTreeMap, BTreeSet};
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

/// The answers to a block's [`Lookup`]s: the generations in which each nullifier was found to be made.
pub type LookupResults = BTreeMap<Fingerprint, BTreeSet<Generation>>;

/// Nullifiers that a snapshot has given up, and the idle channels that go to disk with them.
#[derive(Debug)]
pub struct FlushedNullifiers {
    /// It has none from before this epoch any more.
    pub before: Epoch,
    /// Those that were not flushed already, by the epoch in which they were made.
    pub nullifiers: BTreeMap<Epoch, Vec<Nullifier>>,
    /// Every run that it no longer has in memory, oldest first.
    pub runs: Vec<crate::FlushedRun>,
}

/// Gathers the answers to a block's lookups.
///
/// Two lookups can have one fingerprint and different ranges, if a blinded note was paid for again or
/// someone has found a collision. Both answers are kept, since either alone could hide the other.
pub fn gather_results(
    answers: impl IntoIterator<Item = (Fingerprint, Option<(Generation, Denomination)>)>,
) -> LookupResults {
    let mut results = LookupResults::new();
    for (fingerprint, found) in answers {
        results.entry(fingerprint).or_default().extend(found.map(|(made, _)| made));
    }
    results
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

    /// Whether there is such a nullifier, in memory or in the lookup results.
    ///
    /// # Panics
    ///
    /// If it may be flushed and was not looked up. To go on could let a note be spent twice.
    pub fn has(&self, params: &Params, lookup: &Lookup) -> bool {
        let results = || self.results.get(&lookup.fingerprint).expect("a lookup was left out");
        self.find_recent(params, lookup).is_some()
            || (self.may_be_flushed(params, lookup)
                && results().iter().any(|made| lookup.made_in.contains(made)))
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
        FlushedNullifiers { before, nullifiers, runs: Vec::new() }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paying_for_a_blinded_note_again_does_not_hide_the_first_payment() {
        let params = Params::for_epoch_ms(600_000);
        let first = Lookup::issued(Generation(0), &tollgate_protocol::BlindedMessage([7; 48]));
        let found = |made| (first.fingerprint, Some((Generation(made), Denomination::SMALLEST)));
        let mut nullifiers = Nullifiers::default();
        nullifiers.drop_before(Epoch(4 * params.generation_epochs));
        nullifiers.set_results(gather_results([found(0), found(3)]));
        assert!(nullifiers.has(&params, &first));
    }

    #[test]
    fn a_colliding_lookup_with_a_later_range_does_not_hide_a_spent_note() {
        let params = Params::for_epoch_ms(600_000);
        let fingerprint = Fingerprint([7; 15]);
        let [spent, collision] = [0, 1].map(|first| Lookup::since(Generation(first), fingerprint));
        let found = Some((Generation(0), Denomination::SMALLEST));
        let mut nullifiers = Nullifiers::default();
        nullifiers.drop_before(Epoch(params.generation_epochs + 1));
        for answers in [[found, None], [None, found]] {
            nullifiers.set_results(gather_results(answers.map(|answer| (fingerprint, answer))));
            assert!(nullifiers.has(&params, &spent) && !nullifiers.has(&params, &collision));
        }
    }
}
