//! What each purse has in channels, and the memory that stops a payment from running twice.
//!
//! A purse's balance is its account's. While it has open channels it also has a numbered record here, so that a
//! channel can name it in 4 bytes, and a receipt can reach it with no hashing.

use tollgate_protocol::{AccountId, Amount, Digest, Epoch, Note, Pay, PublicKey, Refusal};

use crate::page::{PAGE, Page};
use crate::table::{Record, Table};

state! {
    /// Every purse that has an open channel.
    #[derive(Default)]
    pub struct Purses {
        pages: Vec<Page<Purse>>,
        vacant: Vec<Payer>,
        /// Payments that ran and have not expired.
        payments: Table<Payment>,
    }

    /// Whose a channel's change is: a purse's number, from 1.
    #[derive(Copy, Default, PartialEq, Eq)]
    pub struct Payer(pub u32);

    #[derive(Copy)]
    pub struct Purse {
        pub id: AccountId,
        pub escrow: Amount,
        pub channels: u32,
    }

    /// Prefixes are enough, since only the purse itself could gain by a collision, and all it would gain is a refusal.
    #[derive(Copy, PartialEq, Eq)]
    pub struct Payment {
        key: [u8; 16],
        content: [u8; 12],
    }
}

impl Payer {
    /// No purse. The channel is from format 1, and its change goes to the account of its own key.
    pub const NONE: Self = Self(0);

    fn place(self) -> Option<(usize, usize)> {
        let index = self.0.checked_sub(1)? as usize;
        Some((index / PAGE, index % PAGE))
    }
}

impl Payment {
    pub fn new(key: PublicKey, pay: &Pay) -> Self {
        let content = Digest::of("tollgate/payment/1", pay).prefix();
        Self { key: Digest(key.0).prefix(), content }
    }

    /// The keys of all the records that a payment leaves.
    pub fn keys(purse: AccountId, key: PublicKey, pay: &Pay) -> impl Iterator<Item = [u8; 16]> {
        let notes = pay.notes.iter().map(move |(note, _)| Self::of_note(purse, note).key);
        notes.chain([Digest(key.0).prefix()])
    }

    /// That a payment has put this note into this purse.
    pub fn of_note(purse: AccountId, note: &Note) -> Self {
        let key = Digest::of("tollgate/payments-note/1", &(purse, note.era, note.key)).prefix();
        Self { key, content: Default::default() }
    }
}

impl Purses {
    /// The record of a purse that has an open channel.
    pub fn get(&self, payer: Payer) -> Option<&Purse> {
        let (page, offset) = payer.place()?;
        self.pages.get(page)?.get(offset)
    }

    /// The same, to change.
    pub fn get_mut(&mut self, payer: Payer) -> Option<&mut Purse> {
        let (page, offset) = payer.place()?;
        self.pages.get_mut(page)?.get_mut(offset)
    }

    /// Numbers a purse that is about to open its first channel.
    pub fn add(&mut self, id: AccountId) -> Payer {
        let purse = Purse { id, escrow: Amount::ZERO, channels: 0 };
        if let Some(payer) = self.vacant.pop() {
            *self.get_mut(payer).expect("a vacant number has been used") = purse;
            return payer;
        }
        match self.pages.last_mut().filter(|page| page.len() < PAGE) {
            Some(page) => page.push(purse),
            None => self.pages.push(Page::new(purse)),
        }
        let count = (self.pages.len() - 1) * PAGE + self.pages[self.pages.len() - 1].len();
        Payer(u32::try_from(count).expect("memory runs out before there are 2^32 purses"))
    }

    /// Frees the number of a purse whose last channel has closed.
    pub fn remove(&mut self, payer: Payer) {
        self.vacant.push(payer);
    }

    /// What all purses have in channels, counted afresh.
    pub fn recount(&self) -> u128 {
        self.pages.iter().flat_map(Page::iter).map(|purse| u128::from(purse.escrow.0)).sum()
    }

    /// Brings the places of a few [keys](Payment::keys) into the cache.
    pub fn prefetch(&self, keys: Vec<[u8; 16]>) {
        self.payments.find_together(keys);
    }

    /// Whether this payment has run. Another one with its key is refused.
    pub fn has_run(&self, payment: Payment, nonce: u64) -> Result<bool, Refusal> {
        match self.payments.get(&payment.key) {
            Some(earlier) if *earlier != payment => {
                Err(Refusal::WrongNonce { expected: nonce.wrapping_add(1) })
            }
            earlier => Ok(earlier.is_some()),
        }
    }

    /// Whether a payment that has not expired has put this note into this purse.
    pub fn has_taken(&self, purse: AccountId, note: &Note) -> bool {
        let taken = Payment::of_note(purse, note);
        self.payments.get(&taken.key) == Some(&taken)
    }

    /// Notes that a payment has run.
    pub fn record(&mut self, payment: Payment, valid_through: Epoch) {
        if self.payments.get(&payment.key).is_none() {
            self.payments.insert(valid_through.into(), payment);
        }
    }

    /// Forgets so many of the payments that have expired once an epoch has settled.
    pub fn expire(&mut self, settled: Epoch, most: usize) {
        for _ in 0..most {
            if self.payments.pop_due(settled).is_none() {
                break;
            }
        }
    }

    /// Builds the index.
    pub fn build_index(&self) {
        self.payments.build_index();
    }
}

impl Record for Payment {
    type Key = [u8; 16];

    fn key(&self) -> &[u8; 16] {
        &self.key
    }
}
