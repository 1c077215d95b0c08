//! What the mint has been paid to sign, and which notes have come back.
//!
//! The two cannot be matched, which is the point of blind notes. Each is kept as a 15-byte
//! fingerprint: to block somebody's note, one would have to find a second preimage. A note is good
//! for its generation and the next, and after that everything about that generation is dropped.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use tollgate_protocol::{
    Amount, Blinded, Denomination, Digest, Generation, Note, NoteRequest, PublicKey, Purpose,
    Refusal,
};

use crate::table::{Deadline, Record, Table};

/// What the smallest [`Denomination`] is worth.
pub const SMALLEST_NOTE: Amount = Amount(64 << 10);

state! {
    /// The live generations of notes.
    #[derive(Default)]
    pub struct Notes {
        /// By the generation in which they were paid for.
        issued: BTreeMap<Generation, Table<Issued>>,
        /// Notes' keys, by their own generation, and with them what they bought together.
        spent: BTreeMap<Generation, Table<Fingerprint>>,
        outstanding: Amount,
    }

    struct Issued {
        blinded: Fingerprint,
        denomination: Denomination,
    }

    #[derive(PartialEq, Eq, Hash)]
    struct Fingerprint([u8; 15]);
}

impl Notes {
    /// The worth of all notes issued and not spent.
    pub fn outstanding(&self) -> Amount {
        self.outstanding
    }

    /// How many fingerprints are kept.
    pub fn len(&self) -> usize {
        self.issued.values().map(Table::len).chain(self.spent.values().map(Table::len)).sum()
    }

    /// The size that was paid for with this blinded note.
    pub fn issued(&self, blinded: &Blinded) -> Option<Denomination> {
        let fingerprint = Fingerprint::of("issued", blinded);
        self.issued.values().find_map(|table| Some(table.get(&fingerprint)?.denomination))
    }

    /// Whether a note of a live generation has been spent.
    pub fn is_spent(&self, generation: Generation, key: PublicKey) -> bool {
        self.has(generation, &Fingerprint::of("spent", &key))
    }

    /// What these notes cost. A blinded note is issued once, or it could be had in two sizes.
    pub fn quote(&self, requests: &[NoteRequest]) -> Result<Amount, Refusal> {
        let blinded = requests.iter().map(|request| request.blinded);
        if repeats(blinded.clone()) || blinded.clone().any(|note| self.issued(&note).is_some()) {
            return Err(Refusal::IssuedNote);
        }
        Ok(requests.iter().map(|request| request.denomination.value()).sum())
    }

    /// Records notes that were quoted and paid for.
    pub fn issue(&mut self, now: Generation, requests: &[NoteRequest]) {
        let table = self.issued.entry(now).or_default();
        for &NoteRequest { denomination, blinded } in requests {
            let blinded = Fingerprint::of("issued", &blinded);
            table.insert(Deadline::NEVER, Issued { blinded, denomination });
            self.outstanding += denomination.value();
        }
    }

    /// What these notes are worth, if they can be spent together now.
    pub fn appraise(&self, now: Generation, notes: &[Note]) -> Result<Amount, Refusal> {
        if !notes.iter().all(|note| note.generation.is_live_in(now)) {
            return Err(Refusal::ExpiredNote);
        }
        let serials = notes.iter().map(|note| (note.generation, note.key));
        if repeats(serials) || notes.iter().any(|note| self.is_spent(note.generation, note.key)) {
            return Err(Refusal::SpentNote);
        }
        let worth = notes.iter().map(|note| note.denomination.value()).sum();
        // Only a mint that signed without payment gets here, and it shall not print money.
        if worth > self.outstanding { Err(Refusal::ForgedNote) } else { Ok(worth) }
    }

    /// Takes back notes that were appraised.
    pub fn spend(&mut self, notes: &[Note], purpose: Purpose) {
        for note in notes {
            self.add(note.generation, Fingerprint::of("spent", &note.key));
            self.outstanding -= note.denomination.value();
        }
        if !is_its_own_record(notes, purpose) {
            self.add(notes[0].generation, Fingerprint::of("bought", &(notes, purpose)));
        }
    }

    /// Whether exactly these notes were spent on this. For a channel of one note, that holds only if
    /// the channel is there.
    pub fn have_bought(&self, notes: &[Note], purpose: Purpose) -> bool {
        if is_its_own_record(notes, purpose) {
            return self.is_spent(notes[0].generation, notes[0].key);
        }
        self.has(notes[0].generation, &Fingerprint::of("bought", &(notes, purpose)))
    }

    /// Drops the generations that are over.
    pub fn expire(&mut self, now: Generation) {
        self.issued.retain(|generation, _| generation.is_live_in(now));
        self.spent.retain(|generation, _| generation.is_live_in(now));
    }

    /// Counts notes that were signed before the log began.
    pub fn inherit(&mut self, worth: Amount) {
        self.outstanding += worth;
    }

    /// Builds the indexes.
    pub fn warm(&self) {
        self.issued.values().for_each(Table::warm);
        self.spent.values().for_each(Table::warm);
    }

    fn has(&self, generation: Generation, fingerprint: &Fingerprint) -> bool {
        self.spent.get(&generation).is_some_and(|table| table.find(fingerprint).is_some())
    }

    fn add(&mut self, generation: Generation, fingerprint: Fingerprint) {
        self.spent.entry(generation).or_default().insert(Deadline::NEVER, fingerprint);
    }
}

/// A channel of one note has that note's key for its name, and such channels are most of what notes
/// buy. Leaving them out saves a third of the fingerprints.
fn is_its_own_record(notes: &[Note], purpose: Purpose) -> bool {
    notes.len() == 1 && matches!(purpose, Purpose::Channel(_))
}

fn repeats<T: Ord>(items: impl Iterator<Item = T>) -> bool {
    let mut items: Vec<_> = items.collect();
    items.sort_unstable();
    items.windows(2).any(|pair| pair[0] == pair[1])
}

impl Fingerprint {
    fn of(domain: &str, value: &impl BorshSerialize) -> Self {
        let digest = Digest::of(domain, value);
        Self(std::array::from_fn(|place| digest.0[place]))
    }
}

impl Record for Fingerprint {
    type Key = Self;

    fn key(&self) -> &Self {
        self
    }
}

impl Record for Issued {
    type Key = Fingerprint;

    fn key(&self) -> &Fingerprint {
        &self.blinded
    }
}
