//! The purses that pay for users' channels. Each is filled with notes, used for a while, and left with what it has.

use curve25519_dalek::edwards::CompressedEdwardsY;
use tollgate_protocol::{Amount, Denomination, Digest, PublicKey};

/// That is 48 new purses a second at Driftway, as `journal/linkage_model.py` finds for users of two hops.
const PAYMENTS_TO_A_PURSE: u32 = 24;

/// The purses that are in use. A new one takes the place of an old one.
#[derive(Clone)]
pub struct Purses {
    in_use: Vec<Option<Purse>>,
    payments: u32,
}

#[derive(Clone, Copy)]
struct Purse {
    key: PublicKey,
    /// It may have more, since its channels' change is not counted.
    balance: Amount,
    /// The nonce of its first payment.
    since: u32,
}

impl Purses {
    pub fn new(places: usize) -> Self {
        Self { in_use: vec![None; places], payments: 0 }
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&*self.in_use) as u64
    }

    /// Whether the payment with this nonce was made by the purse that is in this place now.
    pub fn has_paid(&self, place: u32, nonce: u32) -> bool {
        self.in_use[place as usize].is_some_and(|purse| purse.since <= nonce)
    }

    /// Every so often, leaves the purse in this place for a new one.
    pub fn wear(&mut self, place: u32) {
        self.payments += 1;
        if self.payments.is_multiple_of(PAYMENTS_TO_A_PURSE) {
            self.in_use[place as usize] = None;
        }
    }

    /// The purse in this place, and whether it needs one of the largest notes to pay this price.
    pub fn pay(&mut self, place: u32, nonce: u32, price: Amount) -> (PublicKey, bool) {
        let new = || Purse { key: key_of(&nonce), balance: Amount::ZERO, since: nonce };
        let purse = self.in_use[place as usize].get_or_insert_with(new);
        let needs_note = purse.balance < price;
        if needs_note {
            purse.balance += Denomination::LARGEST.value();
        }
        purse.balance -= price;
        (purse.key, needs_note)
    }
}

/// A purse's key that nobody has the secret of.
pub fn key_of(name: &impl borsh::BorshSerialize) -> PublicKey {
    let mut candidates = (0u8..).map(|attempt| PublicKey(Digest::of("purse", &(name, attempt)).0));
    let is_point = |key: &PublicKey| CompressedEdwardsY(key.0).decompress().is_some();
    candidates.find(is_point).expect("half of all keys are points")
}
