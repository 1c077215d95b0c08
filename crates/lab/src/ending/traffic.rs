//! The receipts that each relay is given near an epoch's end, with Driftway's relays and classes of user.

use rand::RngExt;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use crate::generator::Receipts;
use crate::rng_seed::RngSeed;
use crate::scenario::lognormal;

const SEED: RngSeed = RngSeed(43);
const USERS_TO_A_RELAY: usize = 50;
const MEAN_BYTES_PER_S: f64 = 25_000.0;
/// A relay sends new users away once its link is this full.
const FULL: f64 = 0.85;
/// Every user signs at least once an epoch.
const LONGEST_GAP_S: f64 = 600.0;

/// The user of one channel.
#[derive(Clone, Copy)]
pub struct Payer {
    bytes_per_s: f64,
    /// How many relays share those.
    paths: u8,
    object_bytes: f64,
}

/// A receipt, as it reaches a relay.
#[derive(Clone, Copy)]
pub struct Arrival {
    /// Counted from the epoch's end.
    pub ms: i64,
    /// Its payer's place among the relay's.
    pub channel: u32,
    pub total: u64,
    /// How much of the total is new.
    pub more: u64,
}

/// Each relay's payers. Users choose relays unevenly, and a few of them bring most of the bytes.
pub fn payers(relays: usize) -> Vec<Vec<Payer>> {
    let prng = &mut SEED.prng("population", 0);
    let link_mbps = |_| (70.0 * lognormal(0.9, prng)).clamp(20.0, 1e3);
    let links = Vec::from_iter((0..relays).map(link_mbps));
    let weights = links.iter().map(|link| link * lognormal(1.0, prng));
    let odds = WeightedIndex::new(weights).expect("there is a relay");
    let mut room = Vec::from_iter(links.iter().map(|link| FULL * link * 125_000.0));
    let mut payers = vec![Vec::new(); relays];
    for _ in 0..USERS_TO_A_RELAY * relays {
        let chats = prng.random::<f64>() < 0.7;
        let (share, sigma, object_bytes) =
            if chats { (0.05 / 0.7, 0.8_f64, 8e3) } else { (0.95 / 0.3, 1.0, 1.5e6) };
        let weight = lognormal(sigma, prng) / (sigma * sigma / 2.0).exp();
        let bytes_per_s = MEAN_BYTES_PER_S * share * weight;
        let paths = if prng.random::<f64>() < 0.6 { 1 } else { 2 };
        let each = bytes_per_s / f64::from(paths);
        for _ in 0..paths {
            if let Some(relay) = (0..8).map(|_| odds.sample(prng)).find(|&it| room[it] > each) {
                room[relay] -= each;
                payers[relay].push(Payer { bytes_per_s, paths, object_bytes });
            }
        }
    }
    payers
}

/// What one relay is given in a span of time, in order.
pub fn arrivals(
    relay: usize,
    payers: &[Payer],
    receipts: Receipts,
    span_ms: std::ops::Range<i64>,
) -> Vec<Arrival> {
    let prng = &mut SEED.prng("arrivals", relay);
    let mut all = Vec::new();
    for (payer, channel) in payers.iter().zip(0..) {
        let gap_s = (receipts.bytes(payer.object_bytes) / payer.bytes_per_s).min(LONGEST_GAP_S);
        let more = ((payer.bytes_per_s * gap_s) as u64).max(1);
        // It starts some gaps early, so that payers are out of step.
        let mut ms = span_ms.start as f64 - 3e3 * gap_s * (1.0 + prng.random::<f64>());
        let mut total = 0;
        while ms < span_ms.end as f64 {
            if ms >= span_ms.start as f64 && prng.random_range(0..payer.paths) == 0 {
                total += more;
                all.push(Arrival { ms: ms.floor() as i64, channel, total, more });
            }
            ms += 1e3 * gap_s * receipts.spread(false, prng);
        }
    }
    all.sort_unstable_by_key(|arrival| (arrival.ms, arrival.total));
    all
}
