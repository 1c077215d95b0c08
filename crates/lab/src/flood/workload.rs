//! A flood's channels and receipts, all of which follow from its keys.

use std::collections::BTreeMap;
use std::time::Instant;

use rand::RngExt;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use tollgate_checker::{Entry, Recorder};
use tollgate_ledger::Preload;
use tollgate_protocol::{
    AccountId, AddressTag, ByteCount, ChannelId, ChannelState, ChannelTerms, Claims, Digest, Epoch,
    NetworkId, Rate, Receipt, RelayId, SecretKey, SignatureBatch, Signed, Transaction,
};

use crate::rig::Keys;
use crate::rng_seed::RngSeed;
use crate::scenario::lognormal;

pub struct Workload {
    keys: Keys,
    rng_seed: RngSeed,
    relays: Vec<RelayChannels>,
}

/// One relay's channels.
struct RelayChannels {
    key: SecretKey,
    channels: Vec<Channel>,
}

struct Channel {
    index: usize,
    id: ChannelId,
    receipts: u64,
    /// What each adds to the one before.
    step: u64,
}

impl Workload {
    const CHANNELS_TO_A_PURSE: usize = 4;
    const DEPOSIT: ByteCount = ByteCount(1 << 32);

    pub fn new(keys: &Keys, channels: usize, relays: usize, receipts: Option<usize>) -> Self {
        let rng_seed = RngSeed(u64::from_le_bytes(std::array::from_fn(|byte| {
            keys.of("dice", 0).seed()[byte]
        })));
        let prng = &mut rng_seed.prng("pull", 0);
        let receipts = receipts.unwrap_or(channels);
        let pulls: Vec<_> = (0..relays).map(|_| lognormal(1.0, prng)).collect();
        let pull = WeightedIndex::new(pulls).expect("there are relays, and each has some pull");
        let mut dealt = vec![Vec::new(); relays];
        for index in 0..channels {
            dealt[pull.sample(prng)].push(index);
        }

        let channel = |index| {
            let receipts = (receipts / channels + usize::from(index < receipts % channels)) as u64;
            let key = || keys.of("channel", index).id();
            // A channel that never signs needs no key, and making 20 million takes minutes.
            let id = if receipts > 0 { key() } else { ChannelId(Digest::of("idle", &index).0) };
            let most = (2 << 20).min(Self::DEPOSIT.0 / (receipts + 1));
            Channel {
                index,
                id,
                receipts,
                step: rng_seed.prng("step", index).random_range(1..=most),
            }
        };
        let relay_channels = |(relay, dealt): (usize, Vec<usize>)| RelayChannels {
            key: keys.of("relay", relay),
            channels: dealt.into_iter().map(channel).collect(),
        };
        let relays = dealt.into_par_iter().enumerate().map(relay_channels).collect();
        Self { keys: keys.clone(), rng_seed, relays }
    }

    /// Bonds the relays and opens the channels.
    pub fn fill(&self, preload: &mut Preload) {
        for (relay, tag) in self.relays.iter().zip(0u128..) {
            preload.relay(relay.key.id(), Rate::mbps(100), AddressTag(tag.to_be_bytes()));
        }
        // In the order of their numbers, so that a relay's channels are not neighbours in memory.
        let channels = self.relays.iter().flat_map(|relay| {
            let id = relay.key.id();
            relay.channels.iter().map(move |channel| (channel, id))
        });
        let mut channels: Vec<_> = channels.collect();
        channels.par_sort_unstable_by_key(|(channel, _)| channel.index);
        for (channel, relay) in channels {
            // Each receipt also changes a purse's record.
            let purse =
                AccountId(Digest::of("purse", &(channel.index / Self::CHANNELS_TO_A_PURSE)).0);
            preload.purse_channel(purse, channel.terms(relay));
        }
    }

    /// Whether no channel has more than one receipt, as with real relays.
    pub fn is_compact(&self) -> bool {
        self.relays.iter().flat_map(|relay| &relay.channels).all(|channel| channel.receipts <= 1)
    }

    pub fn receipts(&self) -> usize {
        self.relays
            .iter()
            .flat_map(|relay| &relay.channels)
            .map(|channel| channel.receipts as usize)
            .sum()
    }

    /// What each relay's channels sign for in all, beside a zero for its rows to be added to.
    pub fn owed(&self) -> BTreeMap<RelayId, (ByteCount, ByteCount)> {
        let owed = |relay: &RelayChannels| relay.channels.iter().map(Channel::total).sum();
        self.relays.iter().map(|relay| (relay.key.id(), (owed(relay), ByteCount::ZERO))).collect()
    }

    /// Each relay's transactions, with its receipts in any order.
    pub fn sign(&self, network: NetworkId, recorder: &Recorder) -> Vec<Vec<Transaction>> {
        let sign = |(index, RelayChannels { key, channels }): (usize, &RelayChannels)| {
            let mut receipts = Vec::new();
            let mut entries = Vec::new();
            for channel in channels.iter().filter(|channel| channel.receipts > 0) {
                let payer = self.keys.of("channel", channel.index);
                let totals = (1..=channel.receipts).map(|nth| ByteCount(nth * channel.step));
                receipts.extend(totals.map(|total| *Receipt::sign(network, &payer, total)));
                let terms = channel.terms(key.id());
                let saved = ByteCount::ZERO;
                entries.push(Entry::Preloaded(ChannelState { terms, saved, closed: false }));
                entries.push(Entry::Signed { channel: channel.id, total: channel.total() });
            }
            recorder.record_all(entries);
            receipts.shuffle(&mut self.rng_seed.prng("order", index));
            let claims = |receipts: &[Receipt]| {
                let claims = Claims { receipts: receipts.into(), close: Vec::new() };
                Transaction::Claims(Signed::new(network, key, claims))
            };
            receipts.chunks(Transaction::MAX_ITEMS).map(claims).collect()
        };
        self.relays.par_iter().enumerate().map(sign).collect()
    }
}

impl Channel {
    fn total(&self) -> ByteCount {
        ByteCount(self.receipts * self.step)
    }

    fn terms(&self, relay: RelayId) -> ChannelTerms {
        // As in a network that has run for a day, there are channels of every age.
        let expires = Epoch(20 + self.index as u64 % 144);
        ChannelTerms { id: self.id, relay, deposit: Workload::DEPOSIT, expires }
    }
}

/// The microseconds that one core takes to check a receipt in a large batch, at best.
pub fn verify_us(network: NetworkId) -> Option<f64> {
    const BATCH: u64 = 2048;
    let mut batch = SignatureBatch::new(network);
    for total in 0..BATCH {
        Receipt::sign(network, &SecretKey::generate(), ByteCount(total)).verify_in(&mut batch);
    }
    let time = |_| {
        let start = Instant::now();
        assert!(!batch.verify().contains(&false), "a good receipt failed");
        start.elapsed().as_secs_f64() * 1e6 / BATCH as f64
    };
    (0..30).map(time).reduce(f64::min)
}
