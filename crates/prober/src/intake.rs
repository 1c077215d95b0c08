//! What a machine has really taken in of late. It has no sockets or clocks.
//!
//! A machine can be slower than its `link_mbps`: its origin may upload less, or its processor may be too slow. One relay
//! can imitate all of that. So a machine is on a *plateau* only if another relay, which other probers have found to be
//! much faster, also gave it no more than the best that any has.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tollgate_protocol::{AddressTag, Draw, Epoch, Rate, RelayId};

/// One machine's newest probe of each prefix.
#[derive(Default)]
pub struct Intake(Mutex<BTreeMap<AddressTag, Taken>>);

/// What a machine got from a prefix.
pub struct Taken {
    pub epoch: Epoch,
    pub got: Rate,
    /// The relays that gave it that, each with the machine's share of their bytes.
    pub shares: Vec<(RelayId, f64)>,
}

impl Intake {
    /// A probe counts in its own epoch and so many more.
    const EPOCHS: u64 = 2;

    pub fn note(&self, tag: AddressTag, taken: Taken) {
        let mut probes = self.0.lock();
        probes.retain(|_, known| known.epoch.plus(Self::EPOCHS) >= taken.epoch);
        probes.insert(tag, taken);
    }

    /// The rate at which a machine with this `link` is stuck, if a prefix `besides` this one has shown that.
    pub fn plateau(&self, link: Rate, draw: &Draw, besides: Option<AddressTag>) -> Option<Rate> {
        self.plateau_by(link, besides, |id| {
            let relay = draw.roster().relays[draw.relay_place(id)?];
            // What is expected of a newcomer is only its own word.
            (!relay.newcomer).then_some(relay.expected)
        })
    }

    /// The same, given the rates that other probers have `found`.
    fn plateau_by(
        &self,
        link: Rate,
        besides: Option<AddressTag>,
        found: impl Fn(RelayId) -> Option<Rate>,
    ) -> Option<Rate> {
        let probes = self.0.lock();
        let best = probes.values().map(|taken| taken.got).max()?;
        let part = |&(id, share): &(_, f64)| Some(Rate((found(id)?.0 as f64 * share) as u64));
        let due = |taken: &Taken| taken.shares.iter().filter_map(part).sum::<Rate>().min(link);
        let shows_it = |taken: &Taken| taken.got.0 > best.0 / 2 && best.0 < due(taken).0 / 3 * 2;
        let mut others = probes.iter().filter(|(tag, _)| Some(**tag) != besides);
        others.any(|(_, taken)| shows_it(taken)).then_some(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The plateau for the first of these prefixes, each with its epoch, and the Mbps that it gave and that were due.
    fn plateau(probes: &[(u64, u64, u64)]) -> Option<u64> {
        let intake = Intake::default();
        for (tag, &(epoch, got, _)) in (0..).zip(probes) {
            let shares = vec![(RelayId([tag; 32]), 1.0)];
            let taken = Taken { epoch: Epoch(epoch), got: Rate::mbps(got), shares };
            intake.note(AddressTag([tag; 16]), taken);
        }
        let found = |id: RelayId| Some(Rate::mbps(probes[usize::from(id.0[0])].2));
        let plateau = intake.plateau_by(Rate::mbps(100), Some(AddressTag([0; 16])), found);
        plateau.map(|rate| rate.0 / 1_000_000)
    }

    #[test]
    fn a_machine_that_two_fast_relays_give_the_same_low_rate_is_on_a_plateau() {
        assert_eq!(plateau(&[(1, 8, 30), (1, 7, 50), (1, 2, 2)]), Some(8));
    }

    #[test]
    fn one_relay_cannot_make_a_plateau_even_beside_slow_dead_or_new_ones() {
        assert_eq!(plateau(&[(1, 8, 30), (1, 7, 7), (1, 0, 30), (1, 8, 0)]), None);
    }

    #[test]
    fn a_machine_that_fills_the_link_that_it_has_declared_is_on_no_plateau() {
        assert_eq!(plateau(&[(1, 90, 300), (1, 90, 300)]), None);
    }

    #[test]
    fn one_fast_reading_refutes_a_plateau_until_it_is_old() {
        assert_eq!(plateau(&[(1, 29, 30), (3, 8, 30)]), None);
        assert_eq!(plateau(&[(1, 29, 30), (4, 8, 30)]), Some(8));
    }
}
