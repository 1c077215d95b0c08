//! What the mint has been paid to sign, and which notes have come back.
//!
//! The two cannot be matched, which is the point of blind notes, except by a note's owner. She does so to
//! reclaim one that bought nothing. That needs no signature of the mint's, so retired keys are worth nothing.

use std::collections::BTreeSet;

use tollgate_protocol::{Amount, Denomination, Epoch, Note, Opening, Refusal, Withdrawal};

use crate::Keysets;
use crate::nullifiers::{Lookup, Nullifiers};

state! {
    /// Every note that was ever paid for.
    #[derive(Default)]
    pub struct Notes {
        pub nullifiers: Nullifiers,
        outstanding: Amount,
        pub keysets: Keysets,
    }
}

/// Nullifiers that are not in the set yet, and that differ from each other.
pub struct Fresh(Vec<(Lookup, Denomination)>);

impl Fresh {
    /// What their notes are worth.
    pub fn value(&self) -> Amount {
        self.0.iter().map(|(_, size)| size.value()).sum()
    }
}

impl Notes {
    /// The worth of all notes issued and not spent.
    pub fn outstanding(&self) -> Amount {
        self.outstanding
    }

    /// The size of the note, if there is such a nullifier.
    pub fn find(&self, lookup: &Lookup) -> Option<Denomination> {
        self.nullifiers.find(&self.keysets, lookup)
    }

    /// Checks that these notes can be bought. A blinded note is issued once, or it could be had in two sizes.
    pub fn check_issuable(&self, asked: &Withdrawal) -> Result<Fresh, Refusal> {
        if asked.era != self.keysets.era() {
            return Err(Refusal::WrongEra);
        }
        let notes = asked.notes.iter();
        let issued = |blinded| Lookup::issued(asked.era.into(), blinded);
        self.fresh(notes.map(|note| (issued(&note.blinded), note.denomination)).collect())
            .ok_or(Refusal::IssuedNote)
    }

    /// Checks that these notes can be spent together.
    pub fn check_spendable<'a>(
        &self,
        notes: impl Iterator<Item = &'a Note> + Clone,
    ) -> Result<Fresh, Refusal> {
        if notes.clone().any(|note| note.era != self.keysets.era()) {
            return Err(Refusal::WrongEra);
        }
        let spent = |note: &Note| (Lookup::spent(note.era.into(), note.key), note.denomination);
        self.backed(self.fresh(notes.map(spent).collect()).ok_or(Refusal::SpentNote)?)
    }

    /// Those of these notes that were paid for and are not spent.
    pub fn reclaimable(&self, notes: &[Opening]) -> Result<Fresh, Refusal> {
        let mut seen = BTreeSet::new();
        let reclaimable = |note: &Opening| {
            let size = self.find(&Lookup::issued(note.keyset, &note.blinded))?;
            let spent = Lookup::spent(note.keyset, note.key);
            (self.find(&spent).is_none() && seen.insert(spent.fingerprint)).then_some((spent, size))
        };
        self.backed(Fresh(notes.iter().filter_map(reclaimable).collect()))
    }

    /// Records notes that have been paid for.
    pub fn issue(&mut self, now: Epoch, notes: Fresh) {
        self.outstanding += notes.value();
        self.add(now, notes);
    }

    /// Records notes that have come back.
    pub fn spend(&mut self, now: Epoch, notes: Fresh) {
        self.outstanding -= notes.value();
        self.add(now, notes);
    }

    /// Counts notes that were signed before the log began.
    pub fn inherit(&mut self, worth: Amount) {
        self.outstanding += worth;
    }

    fn fresh(&self, notes: Vec<(Lookup, Denomination)>) -> Option<Fresh> {
        let mut seen = BTreeSet::new();
        let is_new = |(lookup, _): &(Lookup, _)| {
            seen.insert(lookup.fingerprint) && self.find(lookup).is_none()
        };
        notes.iter().all(is_new).then_some(Fresh(notes))
    }

    /// Only a mint that signed without payment gets past the sum, and it shall not print money.
    fn backed(&self, notes: Fresh) -> Result<Fresh, Refusal> {
        if notes.value() > self.outstanding { Err(Refusal::ForgedNote) } else { Ok(notes) }
    }

    fn add(&mut self, now: Epoch, notes: Fresh) {
        for (lookup, size) in notes.0 {
            self.nullifiers.add(now, lookup, size);
        }
    }
}
