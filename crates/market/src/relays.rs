//! A run's relays and their links. Rates are in bytes a second.

use std::net::{Ipv4Addr, Ipv6Addr};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tollgate_directory::Dealer;
use tollgate_protocol::testing::payout;
use tollgate_protocol::{ByteCount, Digest, Entry, Rate, RelayId, RoutedPrefix};

use crate::attack::{Blocks, CENSUS_GAIN, Ring, Sybils};
use crate::world::World;

pub const BYTES_PER_MBIT: f64 = 125_000.0;

/// The number of the first /16 of homes. A ring's come before.
const FIRST_HOME_BLOCK: usize = 1 << 15;

pub struct Relays {
    /// The honest ones are in order of size.
    pub all: Vec<Relay>,
    pub dealer: Dealer,
    /// The sum of all links when nobody cheats, which sets the demand whatever the ring does.
    pub honest_capacity: f64,
    pub entry: Entry,
    /// How many users each modelled one stands for. Those who are not modelled load relays by their weights.
    pub users_for_each: f64,
    pub ring: Ring,
}

/// What a relay is dealt as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Volunteer,
    Exit,
    ApprovedExit,
}

pub struct Relay {
    /// The number of the first relay on its link.
    pub link: usize,
    pub link_rate: f64,
    pub is_ring: bool,
    pub part: Part,
    /// What users who are not modelled take of its link.
    pub background_rate: f64,
    /// What it has carried in this epoch, and in all those after the warm-up.
    pub carried: f64,
    pub earned: f64,
    /// Zero if it has none.
    pub score: f64,
}

impl Relay {
    /// An exit that has carried nothing yet.
    pub fn new(link: usize, link_rate: f64, is_ring: bool, score: f64) -> Self {
        let part = Part::Exit;
        Self {
            link,
            link_rate,
            is_ring,
            part,
            background_rate: 0.0,
            carried: 0.0,
            earned: 0.0,
            score,
        }
    }
}

impl Relays {
    pub fn new(world: &World, ring: Ring, seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let payload = |mbps: f64| World::PAYLOAD_SHARE * BYTES_PER_MBIT * mbps;
        // Quantiles of a large sample, so that a ring has the same share of the capacity in every seed.
        let mut rates: Vec<_> =
            (0..200 * world.relays).map(|_| payload(world.relay_mbps.sample(rng))).collect();
        rates.sort_by(f64::total_cmp);
        let rates: Vec<_> = rates.into_iter().skip(100).step_by(200).collect();
        let honest_capacity: f64 = rates.iter().sum();
        let largest = payload(world.relay_mbps.max);
        let part = largest / world.identities_per_link as f64;
        let mut dealer = Dealer::new(Digest::of("secret", &seed));
        dealer.set_has_census(world.has_census);
        let mut all = Vec::new();
        for (number, &own) in rates.iter().enumerate() {
            let is_ring = number % 10 == 5;
            let shared = number - number % (10 * world.identities_per_link) + 5;
            let conduct = if is_ring { ring } else { Ring::Honest(1.0) };
            let (link, link_rate, score) = match conduct {
                Ring::Honest(share) => (number, share * own, share * own),
                Ring::Throttles(..) | Ring::Pauses(_) => (number, own, own),
                Ring::Crowd(..) | Ring::Hosted(_) => (number, own, own),
                Ring::OnCall => (number, own, largest),
                Ring::Sybils(Sybils::Separate) => (number, part, part),
                Ring::Sybils(Sybils::Split | Sybils::OnePrefix) => (shared, largest, part),
                Ring::Sybils(_) if world.has_census => (shared, largest, CENSUS_GAIN * part),
                Ring::Sybils(_) => (shared, largest, largest),
            };
            all.push(Relay::new(link, link_rate, is_ring, score));
            let home = prefix_of(FIRST_HOME_BLOCK + rng.random_range(0..world.home_blocks), number);
            let prefix = match conduct {
                Ring::Sybils(Sybils::OnePrefix) => prefix_of(link, 0),
                Ring::Sybils(_) | Ring::OnCall => prefix_of(number, 0),
                _ => home,
            };
            let is_listed = match conduct {
                Ring::Sybils(Sybils::Single) => link == number,
                Ring::Crowd(..) | Ring::Hosted(_) => false,
                _ => true,
            };
            if is_listed {
                dealer.insert(id_of(number), prefix, true);
            }
        }
        let crowd = match ring {
            Ring::Crowd(prefixes, shown) => Some((prefixes, shown)),
            Ring::Hosted(_) => Some((70, 70.0)),
            _ => None,
        };
        if let Some((prefixes, shown)) = crowd {
            for _ in 0..(honest_capacity / 10.0 / largest).round() as usize {
                let link = all.len();
                for number in link..link + prefixes {
                    dealer.insert(id_of(number), rented_prefix(ring, number), true);
                    let score = shown * largest / prefixes as f64;
                    all.push(Relay::new(link, largest, true, score));
                }
            }
        }
        let mut relays =
            Self { all, dealer, honest_capacity, entry: Entry::Exits, users_for_each: 1.0, ring };
        relays.settle(world.epoch_s, false);
        relays
    }

    pub fn score(&self, id: RelayId) -> Rate {
        Rate(8 * self.all[number_of(id)].score as u64)
    }

    /// Tells the dealer of an epoch's scores and traffic.
    pub fn settle(&mut self, epoch_s: f64, is_judged: bool) {
        if self.users_for_each > 1.0 {
            self.spread_background(epoch_s);
        }
        let mut rows = Vec::new();
        for (number, relay) in self.all.iter_mut().enumerate() {
            let mut signed = std::mem::take(&mut relay.carried);
            if is_judged {
                relay.earned += signed;
            }
            if self.users_for_each > 1.0 {
                signed = relay.background_rate * epoch_s;
            }
            if relay.is_ring && self.ring == Ring::Sybils(Sybils::SelfDealing) {
                signed = relay.score * epoch_s;
            }
            let score = (relay.score > 0.0).then_some(Rate(8 * relay.score as u64));
            rows.push(payout(id_of(number), score, ByteCount(signed as u64)));
        }
        self.dealer.settle(&rows, (epoch_s * 1000.0) as u64, |_| true);
    }

    /// Scales up what the modelled users sent through each kind of relay, and spreads it over that kind by weight.
    fn spread_background(&mut self, epoch_s: f64) {
        /// However full a link is, a new download gets some of it.
        const FULLEST: f64 = 0.9;
        let weight = |(number, relay): (usize, &Relay)| {
            self.dealer.weight(id_of(number)).unwrap_or(relay.score)
        };
        let weights = Vec::from_iter(self.all.iter().enumerate().map(weight));
        for part in [Part::Volunteer, Part::Exit, Part::ApprovedExit] {
            let alike = self.all.iter_mut().zip(&weights).filter(|(relay, _)| relay.part == part);
            let alike = Vec::from_iter(alike);
            let carried: f64 = alike.iter().map(|(relay, _)| relay.carried).sum();
            let whole: f64 = alike.iter().map(|(_, weight)| **weight).sum();
            for (relay, weight) in alike {
                let rate = self.users_for_each * carried / epoch_s * weight / whole;
                relay.background_rate = rate.min(FULLEST * relay.link_rate);
            }
        }
    }
}

/// A /24 in the /16 of this number.
fn prefix_of(block: usize, place: usize) -> RoutedPrefix {
    RoutedPrefix::of(Ipv4Addr::from_bits(((block << 16) + ((place % 256) << 8)) as u32).into())
}

fn rented_prefix(ring: Ring, number: usize) -> RoutedPrefix {
    match ring {
        Ring::Hosted(Blocks::V4(blocks)) => prefix_of(number % blocks, number / blocks),
        Ring::Hosted(Blocks::V6) => {
            let number = number as u16;
            RoutedPrefix::of(Ipv6Addr::new(0x2a00, number % 8, number, 0, 0, 0, 0, 1).into())
        }
        _ => prefix_of(number, 0),
    }
}

pub fn id_of(number: usize) -> RelayId {
    let mut id = [0; 32];
    id[..4].copy_from_slice(&(number as u32).to_le_bytes());
    RelayId(id)
}

pub fn number_of(id: RelayId) -> usize {
    u32::from_le_bytes([id.0[0], id.0[1], id.0[2], id.0[3]]) as usize
}
