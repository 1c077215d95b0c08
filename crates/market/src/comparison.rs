//! Averages runs over seeds, and compares an attack with telling the truth.

use rayon::prelude::*;

use crate::attack::{Ring, Sybils};
use crate::outcome::Outcome;
use crate::run::Run;
use crate::world::World;

/// The outcomes of several seeds.
pub struct Runs(pub Vec<Outcome>);

impl Runs {
    pub fn of(world: World, ring: Ring, seeds: u64) -> Self {
        Self((0..seeds).into_par_iter().map(|seed| Run::new(world, ring, seed).finish()).collect())
    }

    pub fn mean(&self, figure: impl Fn(&Outcome) -> f64) -> f64 {
        self.0.iter().map(figure).sum::<f64>() / self.0.len() as f64
    }

    pub fn ring_share(&self) -> f64 {
        self.mean(|outcome| outcome.ring_share)
    }

    pub fn worst_ring_share(&self) -> f64 {
        self.0.iter().map(|outcome| outcome.ring_share).fold(0.0, f64::max)
    }

    pub fn transfer_time_s(&self, percentile: usize) -> f64 {
        self.mean(|outcome| {
            outcome.transfer_times_s[outcome.transfer_times_s.len() * percentile / 100]
        })
    }
}

/// An attack beside its truthful twin, whose links really are what the attack gave users.
#[derive(Debug)]
pub struct Comparison {
    /// That, as a share of the ring's links.
    pub offered: f64,
    /// The ring's bytes over its twin's.
    pub gain: f64,
    /// Its share of bytes over its share of identities.
    pub traffic_ratio: f64,
    pub p95_s: f64,
}

impl Comparison {
    pub fn of(world: World, attack: Ring, seeds: u64) -> Self {
        let runs = Runs::of(world, attack, seeds);
        let offered = runs.mean(|outcome| outcome.ring_sent / outcome.ring_could_send);
        let twin = match attack {
            Ring::Sybils(_) => Ring::Sybils(Sybils::Separate),
            _ => Ring::Honest(offered),
        };
        Self {
            offered,
            gain: runs.ring_share() / Runs::of(world, twin, seeds).ring_share(),
            traffic_ratio: 10.0 * runs.ring_share(),
            p95_s: runs.transfer_time_s(95),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attack::Blocks;

    const SMALL: World = World { relays: 200, users: 600, epochs: 6, ..World::LAB };

    #[test]
    fn identities_on_one_fast_link_get_little_more_than_their_share() {
        for has_census in [false, true] {
            let world = World { has_census, ..SMALL };
            let traffic_ratio =
                10.0 * Runs::of(world, Ring::Sybils(Sybils::Shared), 4).ring_share();
            assert!((1.0..1.3).contains(&traffic_ratio), "{traffic_ratio}, census: {has_census}");
        }
    }

    #[test]
    fn one_ipv6_block_takes_under_3_percent_of_the_bytes() {
        let world = World { has_census: false, users: 1000, epochs: 5, ..World::DRIFTWAY };
        let share = Runs::of(world, Ring::Hosted(Blocks::V6), 1).ring_share();
        assert!(share < 0.03, "{share}");
    }

    #[test]
    fn a_relay_that_imitates_long_polls_loses_its_users() {
        let traffic_ratio = 10.0 * Runs::of(SMALL, Ring::Pauses(11.0), 1).ring_share();
        assert!(traffic_ratio < 0.5, "{traffic_ratio}");
    }
}
