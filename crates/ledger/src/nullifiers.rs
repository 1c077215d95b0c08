//! The nullifier set: a record of every note issued and spent, of which only the newest part is in memory.
//!
//! As in Chaum's e-cash, a spent note leaves a *nullifier*, so that it cannot be spent again. An issued
//! note leaves one too, by which it can be reclaimed. A busy network writes billions in a year, so a snapshot
//! *flushes* those of past epochs, as an LSM tree flushes its memtable, and the caller keeps them on disk.
//!
//! The nullifiers that a block may need follow from its transactions, and the caller passes their
//! [`LookupResults`] along with the block. So the ledger does no I/O, and its results do not depend on
//! how much was flushed. A ledger that is never flushed keeps every nullifier.

use std::collections::BTreeMap;

use tollgate_protocol::{
    AccountTx, Action, BlindedMessage, Body, Checked, Denomination, Deposit, Digest, Epoch,
    EraNumber, Keyset, Pay, PublicKey, Query, Reclaim, Transaction, Verified,
};

use crate::Keysets;
use crate::table::{AT_ONCE, Deadline, Record, Table};

state! {
    /// Stands for a note. To block somebody's, one would need a second preimage.
    #[derive(Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct Fingerprint(pub [u8; 15]);

    /// That a note was issued or spent.
    #[derive(Copy, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Nullifier {
        /// What it is found by.
        pub fingerprint: Fingerprint,
        /// The size of the note.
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

/// A question about the nullifiers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lookup {
    /// Which nullifier.
    pub fingerprint: Fingerprint,
    pub(crate) keyset: Keyset,
    pub(crate) fact: Fact,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Fact {
    Issued,
    Spent,
}

/// What the flushed nullifiers say to each of a block's [`Lookup`]s.
pub type LookupResults = BTreeMap<Lookup, Option<Denomination>>;

/// Nullifiers that a snapshot has given up, and the idle channels that go to disk with them.
#[derive(Debug)]
pub struct FlushedNullifiers {
    /// It has none from before this epoch any more.
    pub before: Epoch,
    /// Those that were not flushed already, by the epoch in which they were made.
    pub nullifiers: BTreeMap<Epoch, Vec<Nullifier>>,
    /// The snapshot's.
    pub keysets: Keysets,
    /// Every run that it no longer has in memory, oldest first.
    pub runs: Vec<crate::FlushedRun>,
}

impl Lookup {
    /// All that these transactions could ask about, if they run in this era or a later one.
    pub fn all(era: EraNumber, transactions: &[Verified<Checked>]) -> Vec<Self> {
        let mut all = Vec::new();
        for body in transactions.iter().flat_map(|checked| &checked.body) {
            match body {
                Body::Pay { pay: Pay { notes, .. }, .. }
                | Body::Account {
                    tx: AccountTx { action: Action::Deposit(Deposit { notes, .. }), .. },
                    ..
                } => {
                    let notes = notes.iter().filter(|(note, _)| note.era >= era);
                    all.extend(notes.map(|(note, _)| Self::spent(note.era.into(), note.key)));
                }
                Body::Account { tx: AccountTx { action: Action::Withdraw(asked), .. }, .. }
                    if asked.era >= era =>
                {
                    let notes = asked.notes.iter();
                    all.extend(notes.map(|note| Self::issued(asked.era.into(), &note.blinded)));
                }
                Body::Reclaim(reclaim) => all.extend(Self::of_reclaim(reclaim)),
                Body::Query(query) => all.extend(Self::of_query(query)),
                _ => {}
            }
        }
        all
    }

    /// Those of a transaction's lookups that may read past eras' records.
    pub fn of_the_past(transaction: &Transaction) -> Vec<Self> {
        match transaction {
            Transaction::Reclaim(reclaim) => Self::of_reclaim(reclaim).collect(),
            Transaction::Query { query, .. } => Self::of_query(query),
            _ => Vec::new(),
        }
    }

    /// Finds the size that was paid for a blinded note.
    pub fn issued(keyset: Keyset, blinded: &BlindedMessage) -> Self {
        let digest = match keyset {
            Keyset::Generation(_) => Digest::of("issued", blinded),
            Keyset::Era(era) => Digest::of("tollgate/issued/2", &(era, blinded)),
        };
        Self { fingerprint: Fingerprint(digest.prefix()), keyset, fact: Fact::Issued }
    }

    /// Finds whether a note is spent.
    pub fn spent(keyset: Keyset, key: PublicKey) -> Self {
        let digest = match keyset {
            Keyset::Generation(generation) => Digest::of("spent", &(generation, key)),
            Keyset::Era(era) => Digest::of("tollgate/spent/2", &(era, key)),
        };
        Self { fingerprint: Fingerprint(digest.prefix()), keyset, fact: Fact::Spent }
    }

    fn of_reclaim(reclaim: &Reclaim) -> impl Iterator<Item = Self> {
        reclaim.notes.iter().flat_map(|note| {
            [Self::issued(note.keyset, &note.blinded), Self::spent(note.keyset, note.key)]
        })
    }

    fn of_query(query: &Query) -> Vec<Self> {
        match query {
            Query::Notes(notes) => {
                notes.iter().map(|&(keyset, key)| Self::spent(keyset, key)).collect()
            }
            Query::Issued(notes) => {
                notes.iter().map(|(keyset, blinded)| Self::issued(*keyset, blinded)).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Nullifiers {
    /// How many are in memory.
    pub fn len(&self) -> usize {
        self.recent.values().map(Table::len).sum()
    }

    pub fn add(&mut self, now: Epoch, lookup: Lookup, denomination: Denomination) {
        let nullifier = Nullifier { fingerprint: lookup.fingerprint, denomination };
        self.recent.entry(now).or_default().insert(Deadline::NEVER, nullifier);
    }

    /// The size of the note, if there is such a nullifier in memory or in the lookup results.
    ///
    /// # Panics
    ///
    /// If it may be flushed and was not looked up. To go on could let a note be spent twice.
    pub fn find(&self, keysets: &Keysets, lookup: &Lookup) -> Option<Denomination> {
        self.find_recent(keysets, lookup).or_else(|| {
            let may_be_flushed = *keysets.made_in(lookup)?.start() < self.flushed_before;
            may_be_flushed.then(|| *self.results.get(lookup).expect("a lookup was left out"))?
        })
    }

    /// Looks in memory only.
    pub fn find_recent(&self, keysets: &Keysets, lookup: &Lookup) -> Option<Denomination> {
        let mut tables = self.recent.range(keysets.made_in(lookup)?).rev();
        tables.find_map(|(_, table)| Some(table.get(&lookup.fingerprint)?.denomination))
    }

    /// Those that were looked up and exist, in order.
    pub fn found(&self, keysets: &Keysets, results: &LookupResults) -> Vec<Nullifier> {
        let find = |(lookup, flushed): (&Lookup, &Option<_>)| {
            let denomination = flushed.or_else(|| self.find_recent(keysets, lookup))?;
            Some(Nullifier { fingerprint: lookup.fingerprint, denomination })
        };
        let mut found = Vec::new();
        for results in Vec::from_iter(results).chunks(AT_ONCE) {
            for table in self.recent.values().rev().take(2) {
                table.find_together(results.iter().map(|(lookup, _)| lookup.fingerprint));
            }
            found.extend(results.iter().copied().filter_map(find));
        }
        found
    }

    pub fn set_results(&mut self, results: LookupResults) {
        self.results = results;
    }

    /// Gives up the nullifiers from before this epoch.
    pub fn flush(&mut self, keysets: Keysets, before: Epoch) -> FlushedNullifiers {
        let flushed = self.recent.range(..before);
        let nullifiers =
            flushed.map(|(epoch, table)| (*epoch, table.iter().copied().collect())).collect();
        self.drop_before(before);
        FlushedNullifiers { before, nullifiers, keysets, runs: Vec::new() }
    }

    /// The same, for nullifiers that somebody has already.
    pub fn drop_before(&mut self, before: Epoch) {
        self.flushed_before = self.flushed_before.max(before);
        self.recent.retain(|epoch, _| *epoch >= before);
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

    /// Somebody who chooses both notes can find two with one fingerprint, in 2^60 steps.
    #[test]
    fn a_colliding_lookup_of_a_later_era_or_another_fact_does_not_hide_a_spent_note() {
        let mut keysets = Keysets::default();
        keysets.begin(EraNumber(1), Epoch(5));
        keysets.begin(EraNumber(2), Epoch(10));
        let fingerprint = Fingerprint([7; 15]);
        let lookup = |era, fact| Lookup { fingerprint, keyset: EraNumber(era).into(), fact };
        let spent = lookup(1, Fact::Spent);
        let answers = [
            (lookup(0, Fact::Issued), None),
            (spent, Some(Denomination::SMALLEST)),
            (lookup(2, Fact::Spent), None),
        ];
        let mut nullifiers = Nullifiers::default();
        nullifiers.add(Epoch(7), spent, Denomination::SMALLEST);
        for flushed_before in [0, 11] {
            nullifiers.drop_before(Epoch(flushed_before));
            nullifiers.set_results(answers.into());
            for (lookup, answer) in answers {
                assert_eq!(nullifiers.find(&keysets, &lookup), answer);
            }
        }
    }
}
