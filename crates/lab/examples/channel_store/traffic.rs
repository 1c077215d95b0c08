//! Skewed traffic: half of the receipts go to any channel, and half by Zipf's law.

use rand::RngExt;
use tollgate_protocol::{ChannelId, Digest, SecretKey};

/// Receipts in a block: a tenth of a second of a flood.
pub const BLOCK: usize = 20_000;
pub const RELAYS: usize = 40_000;
pub const DEPOSIT: u64 = 1 << 33;

pub struct Traffic {
    /// Each receipt's channel and total.
    pub receipts: Vec<(u32, u64)>,
    /// Each channel's highest total.
    pub totals: Vec<u64>,
    secret: SecretKey,
}

impl Traffic {
    pub fn new(channels: usize, blocks: usize) -> Self {
        let mut rng_seed = rand::rng();
        let mut totals = vec![0; channels];
        let receipt = |_| {
            let rank = match rng_seed.random() {
                true => rng_seed.random_range(0..channels),
                false => (channels as f64).powf(rng_seed.random()) as usize,
            };
            // The busiest channels must not be neighbours in the store.
            let channel = rank * 1_000_000_007 % channels;
            totals[channel] += rng_seed.random_range(1..4_000);
            (channel as u32, totals[channel])
        };
        let receipts = (0..blocks * BLOCK).map(receipt).collect();
        Self { receipts, totals, secret: SecretKey::generate() }
    }

    pub fn key(&self, channel: usize) -> SecretKey {
        SecretKey::from_seed(self.secret.derive("channel", &channel))
    }

    /// A channel that never signs needs no key, and making 20 million takes minutes.
    pub fn id(&self, channel: usize) -> ChannelId {
        match self.totals[channel] {
            0 => ChannelId(Digest::of("idle", &channel).0),
            _ => self.key(channel).id(),
        }
    }

    /// The channels that get a receipt.
    pub fn used(&self) -> Vec<usize> {
        (0..self.totals.len()).filter(|&channel| self.totals[channel] > 0).collect()
    }
}
