//! What the mint has been paid to sign, and which notes have come back.
//!
//! The two cannot be matched, which is the point of blind notes. A note buys things in its own
//! generation and the next. For `redeem_generations` it can still be paid into an account, and after
//! that everything about its generation is dropped.

use tollgate_protocol::{
    AccountTx, Action, Amount, BlindedMessage, Body, Checked, Denomination, Epoch, Generation,
    Note, NoteRequest, Params, PublicKey, Purpose, Query, Refusal, Verified,
};

use crate::accounts::Now;
use crate::nullifiers::{Fingerprint, Lookup, Nullifier, Nullifiers};

state! {
    /// The notes that are not void.
    #[derive(Default)]
    pub struct Notes {
        pub nullifiers: Nullifiers,
        outstanding: Amount,
    }
}

impl Notes {
    /// The worth of all notes issued and not spent.
    pub fn outstanding(&self) -> Amount {
        self.outstanding
    }

    /// Whether a note has been spent. Nothing is known of one that is void.
    pub fn is_spent(&self, now: Now, generation: Generation, key: PublicKey) -> bool {
        generation.is_redeemable_in(now.generation(), now.params)
            && self.nullifiers.has(now.params, &Lookup::spent(generation, key))
    }

    /// Whether a blinded note has been paid for, so that the mint signs it. A void one has not.
    pub fn is_issued(&self, now: Now, generation: Generation, blinded: &BlindedMessage) -> bool {
        generation.is_redeemable_in(now.generation(), now.params)
            && self.nullifiers.has(now.params, &Lookup::issued(generation, blinded))
    }

    /// What these notes cost. A blinded note is issued once, or it could be had in two sizes.
    pub fn quote(&self, now: Now, requests: &[NoteRequest]) -> Result<Amount, Refusal> {
        let blinded = requests.iter().map(|request| request.blinded);
        let issued = |note| self.nullifiers.has(now.params, &Lookup::issued_lately(now, &note));
        if repeats(blinded.clone()) || blinded.clone().any(issued) {
            return Err(Refusal::IssuedNote);
        }
        Ok(requests.iter().map(|request| request.denomination.value()).sum())
    }

    /// Records notes that were quoted and paid for.
    pub fn issue(&mut self, now: Now, requests: &[NoteRequest]) {
        for &NoteRequest { denomination, blinded } in requests {
            self.add(now, Lookup::issued_lately(now, &blinded), denomination);
            self.outstanding += denomination.value();
        }
    }

    /// What these notes are worth, if they can be spent together on this now.
    pub fn check_spendable(
        &self,
        now: Now,
        notes: &[Note],
        on: Purpose,
    ) -> Result<Amount, Refusal> {
        let is_good = |note: &Note| match on {
            Purpose::Deposit(_) => note.generation.is_redeemable_in(now.generation(), now.params),
            Purpose::Channel(_) | Purpose::Pass => note.generation.is_live_in(now.generation()),
        };
        if !notes.iter().all(is_good) {
            return Err(Refusal::ExpiredNote);
        }
        let serials = notes.iter().map(|note| (note.generation, note.key));
        if repeats(serials)
            || notes.iter().any(|note| self.is_spent(now, note.generation, note.key))
        {
            return Err(Refusal::SpentNote);
        }
        let worth = notes.iter().map(|note| note.denomination.value()).sum();
        // Only a mint that signed without payment gets here, and it shall not print money.
        if worth > self.outstanding { Err(Refusal::ForgedNote) } else { Ok(worth) }
    }

    /// Takes back notes that passed [`Self::check_spendable`].
    pub fn spend(&mut self, now: Now, notes: &[Note], purpose: Purpose) {
        for note in notes {
            self.add(now, Lookup::spent(note.generation, note.key), note.denomination);
            self.outstanding -= note.denomination.value();
        }
        if let Some(purchase) = Lookup::purchase(notes, purpose) {
            self.add(now, purchase, notes[0].denomination);
        }
        if purpose == Purpose::Pass {
            self.add(now, Lookup::pass(notes, day(now.params, now.epoch)), notes[0].denomination);
        }
    }

    /// Whether exactly these notes were spent on this. For a channel of one note, that holds only if
    /// the channel is there.
    pub fn were_spent_on(&self, now: Now, notes: &[Note], purpose: Purpose) -> bool {
        self.is_spent(now, notes[0].generation, notes[0].key)
            && Lookup::purchase(notes, purpose)
                .is_none_or(|purchase| self.nullifiers.has(now.params, &purchase))
    }

    /// Whether these notes bought a pass today or yesterday.
    pub fn bought_pass_lately(&self, now: Now, notes: &[Note]) -> bool {
        let today = day(now.params, now.epoch);
        (today.saturating_sub(1)..=today)
            .any(|day| self.nullifiers.has(now.params, &Lookup::pass(notes, day)))
    }

    /// Counts notes that were signed before the log began.
    pub fn inherit(&mut self, worth: Amount) {
        self.outstanding += worth;
    }

    fn add(&mut self, now: Now, Lookup { fingerprint, .. }: Lookup, denomination: Denomination) {
        self.nullifiers.add(now.epoch, Nullifier { fingerprint, denomination });
    }
}

impl Lookup {
    /// All that these transactions could ask about, if they run after a block of this epoch.
    pub fn all(params: &Params, epoch: Epoch, transactions: &[Verified<Checked>]) -> Vec<Self> {
        let now = Now { params, epoch };
        // The next block may begin the next epoch.
        let days = day(params, epoch).saturating_sub(1)..=day(params, epoch.plus(1));
        let mut all = Vec::new();
        for body in transactions.iter().flat_map(|checked| &checked.body) {
            match body {
                Body::Spend { notes, purpose, .. } => {
                    all.extend(notes.iter().map(|note| Self::spent(note.generation, note.key)));
                    all.extend(Self::purchase(notes, *purpose));
                    if *purpose == Purpose::Pass {
                        all.extend(days.clone().map(|day| Self::pass(notes, day)));
                    }
                }
                Body::Account {
                    tx: AccountTx { action: Action::Withdraw(requests), .. }, ..
                } => {
                    all.extend(
                        requests.iter().map(|request| Self::issued_lately(now, &request.blinded)),
                    );
                }
                Body::Query(Query::Notes(serials)) => {
                    all.extend(
                        serials.iter().map(|&(generation, key)| Self::spent(generation, key)),
                    );
                }
                Body::Query(Query::Issued(notes)) => {
                    all.extend(
                        notes.iter().map(|(generation, note)| Self::issued(*generation, note)),
                    );
                }
                _ => {}
            }
        }
        all.retain(|lookup| lookup.made_in.start().is_redeemable_in(now.generation(), params));
        all
    }

    /// Finds the size that was paid for a blinded note of this generation.
    ///
    /// Its withdrawal ran in that generation or just after. Blinded notes are public, and once those
    /// two are over anyone can pay for the same again in a smaller size, which must not count.
    pub fn issued(generation: Generation, blinded: &BlindedMessage) -> Self {
        let made_in = generation..=Generation(generation.0.saturating_add(1));
        Self { fingerprint: Fingerprint::of("issued", blinded), made_in }
    }

    fn issued_lately(now: Now, blinded: &BlindedMessage) -> Self {
        let before = Generation(now.generation().0.saturating_sub(1));
        Self::since(before, Fingerprint::of("issued", blinded))
    }

    fn spent(generation: Generation, key: PublicKey) -> Self {
        Self::since(generation, Fingerprint::of("spent", &(generation, key)))
    }

    /// A channel of one note is named after that note, and such channels are most of what
    /// notes buy. Leaving them out saves a third of the nullifiers.
    fn purchase(notes: &[Note], purpose: Purpose) -> Option<Self> {
        let is_its_own_record = notes.len() == 1 && matches!(purpose, Purpose::Channel(_));
        (!is_its_own_record)
            .then(|| Self::since(notes[0].generation, Fingerprint::of("bought", &(notes, purpose))))
    }

    fn pass(notes: &[Note], day: u64) -> Self {
        Self::since(notes[0].generation, Fingerprint::of("pass", &(notes, day)))
    }
}

/// Counts in spans of a pass's life, which is a day by default.
fn day(params: &Params, epoch: Epoch) -> u64 {
    epoch.0 / params.channel_epochs
}

fn repeats<T: Ord>(items: impl Iterator<Item = T>) -> bool {
    let mut items: Vec<_> = items.collect();
    items.sort_unstable();
    items.windows(2).any(|pair| pair[0] == pair[1])
}
