//! Receipts and the credit window.

use std::time::{Duration, Instant};

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

pub struct Payer {
    key: SigningKey,
    pub taken: u64,
    pub signed: u64,
    since: Option<Instant>,
}

impl Payer {
    pub fn new() -> Self {
        Self { key: SigningKey::from_bytes(&rand::random()), taken: 0, signed: 0, since: None }
    }

    pub fn poll(&mut self, now: Instant) -> Option<[u8; 104]> {
        if self.taken == self.signed {
            return None;
        }
        let since = *self.since.get_or_insert(now);
        if self.taken - self.signed < (self.signed / 64).clamp(64 << 10, 4 << 20)
            && now - since
                < Duration::from_millis(if self.taken - self.signed < 32 << 10 {
                    3000
                } else {
                    250
                })
        {
            return None;
        }
        (self.signed, self.since) = (self.taken, None);
        let total = self.signed.to_le_bytes();
        [&total[..], &self.key.sign(&total).to_bytes(), self.key.verifying_key().as_bytes()]
            .concat()
            .try_into()
            .ok()
    }
}

#[derive(Default)]
pub struct Account {
    key: Option<VerifyingKey>,
    pub paid: u64,
    pub carried: u64,
}

impl Account {
    pub fn take(&mut self, receipt: &[u8]) {
        let key = self.key.get_or_insert_with(|| VerifyingKey::try_from(&receipt[72..]).unwrap());
        key.verify_strict(&receipt[..8], &Signature::from_slice(&receipt[8..72]).unwrap()).unwrap();
        self.paid = self.paid.max(u64::from_le_bytes(receipt[..8].try_into().unwrap()));
    }

    pub fn limit(&self, mbps: f64) -> u64 {
        self.paid
            + (self.paid / 4).min((mbps * 125_000.0) as u64).clamp(1 << 20, 32 << 20)
            + self.paid / 32
    }
}
