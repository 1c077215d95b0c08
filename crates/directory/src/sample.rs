//! Which relays a pass reveals.
//!
//! The choice must follow the weights, be the same at every validator, resist a buyer who grinds
//! keys, and barely move when weights change or relays come and go, since otherwise asking again
//! would be a free way to list the network.
//!
//! Relays sit on a ring in a secret order. A pass looks at the [`WINDOW`] relays after its own secret
//! point, and takes the best of those by weighted rendezvous hashing (Schindelhauer and Schomaker,
//! "Weighted distributed hash tables", 2005): each gets a waiting time that is
//! exponential with its weight as the rate, and the earliest win.
//!
//! Identities with next to no weight still take places on the ring, and a window that held nothing else would deal
//! them. So the window widens as the weights become uneven.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use tollgate_protocol::{Digest, Discover, PublicKey, RelayId};

/// Wide enough that the ring's uneven gaps average out, and narrow enough to scan in microseconds.
const WINDOW: usize = 256;
/// The window doubles until it holds, on average, the equal of this many relays of even weight.
const LEAST_EFFECTIVE_RELAYS: f64 = 64.0;
/// The same for exits, which are fewer, and have half of the places.
const LEAST_EFFECTIVE_EXITS: f64 = 16.0;
/// A deal then takes milliseconds. It is enough until weightless identities outnumber the rest 250 to 1.
const MAX_WINDOW: usize = 64 * WINDOW;
/// Every path ends in an exit, and one might be blocked.
const LEAST_EXITS: usize = 2;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Candidate {
    pub weight: f64,
    /// For the places that are kept for exits, if it is one.
    pub exit_weight: Option<f64>,
}

#[derive(Debug)]
pub(crate) struct HashRing {
    secret: Digest,
    window: usize,
    /// The weights lie beside the relays, since looking each up would be most of a deal's time.
    relays: BTreeMap<u64, (RelayId, Candidate)>,
}

impl HashRing {
    pub fn new(secret: Digest) -> Self {
        Self { secret, window: WINDOW, relays: BTreeMap::new() }
    }

    pub fn insert(&mut self, relay: RelayId, candidate: Candidate) {
        self.relays.insert(self.hash("place", &relay), (relay, candidate));
    }

    pub fn remove(&mut self, relay: RelayId) {
        self.relays.remove(&self.hash("place", &relay));
    }

    pub fn contains(&self, relay: RelayId) -> bool {
        self.relays.contains_key(&self.hash("place", &relay))
    }

    /// Puts the same relays in another secret's order.
    pub fn set_secret(&mut self, secret: Digest) {
        self.secret = secret;
        for (relay, candidate) in std::mem::take(&mut self.relays).into_values() {
            self.insert(relay, candidate);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(RelayId) -> bool) {
        self.relays.retain(|_, (relay, _)| keep(*relay));
    }

    pub fn reweigh(&mut self, weigh: impl Fn(RelayId) -> Candidate) {
        for (relay, candidate) in self.relays.values_mut() {
            *candidate = weigh(*relay);
        }
        let for_all = self.window_for(LEAST_EFFECTIVE_RELAYS, |candidate| Some(candidate.weight));
        let for_exits = self.window_for(LEAST_EFFECTIVE_EXITS, |candidate| candidate.exit_weight);
        self.window = for_all.max(for_exits).clamp(WINDOW, MAX_WINDOW).next_power_of_two();
    }

    /// How many places hold the equal of so many even relays, by Kish's effective sample size.
    fn window_for(&self, effective: f64, weight_of: fn(&Candidate) -> Option<f64>) -> usize {
        let weights = self.relays.values().filter_map(|(_, candidate)| weight_of(candidate));
        let weights = weights.map(|weight| weight.max(1.0));
        let sum: f64 = weights.clone().sum();
        let squares: f64 = weights.map(|weight| weight * weight).sum();
        (effective * self.relays.len() as f64 * squares / (sum * sum).max(1.0)) as usize
    }

    /// A stale relay is picked only when there are no others, as just after a partition.
    pub fn pick(
        &self,
        pass: PublicKey,
        describe: impl Fn(RelayId, Candidate) -> Option<Candidate>,
        is_fresh: impl Fn(RelayId) -> bool,
    ) -> Vec<RelayId> {
        let start = self.hash("start", &pass);
        let window = self.relays.range(start..).chain(self.relays.range(..start)).take(self.window);
        let queue: Vec<_> = window
            .filter_map(|(place, &(relay, candidate))| {
                let candidate = describe(relay, candidate)?;
                let uniform = (self.hash("wait", &(start, place)) as f64 + 1.0) / 2f64.powi(64);
                Some((relay, candidate, uniform.ln().abs()))
            })
            .collect();
        let mut picked = Vec::new();
        let mut fill = |places: usize, weight_of: fn(&Candidate) -> Option<f64>| {
            // Positive floats sort as their bits do.
            let rank = |(relay, candidate, wait): &(RelayId, Candidate, f64)| {
                Some(((wait / weight_of(candidate)?.max(1.0)).to_bits(), *relay))
            };
            let mut ranked = Vec::from_iter(queue.iter().filter_map(rank));
            ranked.sort_unstable();
            // Freshness takes several cache misses to find, so it is asked only of the first few.
            for must_be_fresh in [true, false] {
                for &(_, relay) in &ranked {
                    if picked.len() < places
                        && !picked.contains(&relay)
                        && (!must_be_fresh || is_fresh(relay))
                    {
                        picked.push(relay);
                    }
                }
            }
        };
        fill(LEAST_EXITS, |candidate| candidate.exit_weight);
        fill(Discover::RELAYS, |candidate| Some(candidate.weight));
        picked
    }

    /// A number from 0 to 1 that is fixed for a pass, and that its buyer cannot foresee.
    pub fn lot(&self, pass: PublicKey) -> f64 {
        self.hash("lot", &pass) as f64 / 2f64.powi(64)
    }

    fn hash<T: BorshSerialize>(&self, domain: &str, value: &T) -> u64 {
        let digest = Digest::of(domain, &(self.secret, value));
        u64::from_le_bytes(digest.prefix())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn name(number: u32) -> [u8; 32] {
        let mut name = Digest::of("name", &number).0;
        name[0] = (number % 10) as u8;
        name
    }

    fn ring(relays: u32) -> HashRing {
        let mut ring = HashRing::new(Digest::ZERO);
        for number in 0..relays {
            ring.insert(RelayId(name(number)), Candidate::default());
        }
        ring
    }

    fn plain(weight: u64) -> Option<Candidate> {
        Some(Candidate { weight: weight as f64, exit_weight: Some(weight as f64) })
    }

    #[test]
    fn a_relay_is_revealed_in_proportion_to_its_weight() {
        let ring = ring(2_000);
        let is_fast = |relay: RelayId| relay.0[0] == 0;
        let describe = |relay, _| plain(if is_fast(relay) { 9 } else { 1 });
        let picks =
            (0..2_000).flat_map(|pass| ring.pick(PublicKey(name(pass)), describe, |_| true));
        // A tenth of the relays have half of the weight.
        let fast = picks.filter(|&relay| is_fast(relay)).count();
        assert!((3_700..4_200).contains(&fast), "{fast} of 8,000");
    }

    #[test]
    fn asking_again_as_scores_wobble_reveals_little_more() {
        let ring = ring(2_000);
        let mut revealed = 0;
        for pass in 0..20 {
            let wobble = |epoch: u32| {
                let weight = move |relay| 900 + u64::from(Digest::of("", &(epoch, relay)).0[0]);
                ring.pick(PublicKey(name(pass)), move |relay, _| plain(weight(relay)), |_| true)
            };
            revealed += (0..144).flat_map(wobble).collect::<BTreeSet<_>>().len();
        }
        assert!(revealed < 20 * (Discover::RELAYS + 2), "{revealed} by 20 passes in a day");
    }

    #[test]
    fn rare_exits_are_always_included_and_stale_relays_come_last() {
        let ring = ring(100);
        let describe = |relay: RelayId, _| {
            let exit_weight = (relay.0[0] == 0).then_some(1.0);
            Some(Candidate { weight: 1.0, exit_weight })
        };
        for pass in 0..100 {
            let picked = ring.pick(PublicKey(name(pass)), describe, |relay| relay.0[0] < 5);
            assert!(picked.iter().filter(|relay| relay.0[0] == 0).count() >= LEAST_EXITS);
            assert!(picked.iter().all(|relay| relay.0[0] < 5));
        }
    }
}
