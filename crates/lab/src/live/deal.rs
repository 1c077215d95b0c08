//! Deals members among hosts in proportion to the hosts' speeds, so that all are about equally busy.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::population::Population;

/// A prober costs its host about as much as this many relays do, with their users.
const RELAYS_TO_A_PROBER: f64 = 25.0;

/// For each member, the place of its host among those that were dealt to.
#[derive(Debug)]
pub struct Deal {
    /// By a prober's index.
    pub probers: Vec<usize>,
    /// By a relay's or a user's index.
    pub others: Vec<usize>,
}

impl Deal {
    /// Deals the probers first. They are too few to come out even, and the others make up for that.
    pub fn by_speed(all: &Population, speeds: &[u64]) -> Self {
        let speeds: Vec<_> = speeds.iter().map(|&speed| speed.max(1) as f64).collect();
        let probers = in_proportion(&speeds, all.probers.len());
        let work = all.relays.len() as f64 + RELAYS_TO_A_PROBER * probers.len() as f64;
        let total_speed: f64 = speeds.iter().sum();
        let mut room: Vec<_> = speeds.iter().map(|speed| work * speed / total_speed).collect();
        for &host in &probers {
            // Users are invited to relays on their own host, so none may go without.
            room[host] -= RELAYS_TO_A_PROBER.min(room[host] / 2.0);
        }
        let others = in_proportion(&room, all.relays.len().max(all.users.len()));
        Self { probers, others }
    }
}

/// So many places in `weights`, by the Sainte-Laguë method. Every prefix is in proportion too, so members
/// that start in order of their index start evenly on all hosts.
fn in_proportion(weights: &[f64], count: usize) -> Vec<usize> {
    // The bits of positive floats sort as the floats do.
    let turn = |place: usize, had: u32| {
        Reverse((((f64::from(had) + 0.5) / weights[place]).to_bits(), place, had))
    };
    let mut turns: BinaryHeap<_> = (0..weights.len()).map(|place| turn(place, 0)).collect();
    let next = || {
        let Reverse((_, place, had)) = turns.pop()?;
        turns.push(turn(place, had + 1));
        Some(place)
    };
    std::iter::from_fn(next).take(count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::live;

    #[test]
    fn hosts_of_unequal_speed_get_equal_work_for_their_speed() {
        let all = Population::of(&live("relays = 4000\nprobers = 40\nusers = 5000"));
        let speeds: Vec<u64> = (0..11).map(|host| 1000 + 100 * host).collect();
        let deal = Deal::by_speed(&all, &speeds);
        assert_eq!((deal.probers.len(), deal.others.len()), (40, 5000));
        let count = |dealt: &[usize], host| dealt.iter().filter(|&&to| to == host).count() as f64;
        for (host, &speed) in speeds.iter().enumerate() {
            let relays = count(&deal.others[..4000], host);
            let work = relays + RELAYS_TO_A_PROBER * count(&deal.probers, host);
            let fair = (4000.0 + RELAYS_TO_A_PROBER * 40.0) * speed as f64 / 16_500.0;
            assert!((work - fair).abs() < 2.0, "host {host} has {work}, and not {fair}");
            assert!((count(&deal.others[..400], host) - relays / 10.0).abs() < 2.0);
        }
    }
}
