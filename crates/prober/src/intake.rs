//! What a machine has really taken in of late. It has no sockets or clocks.
//!
//! A machine can be slower than its `link_mbps`: its origin may upload less, or its processor may be too slow. One relay
//! can imitate all of that. So a machine is on a *plateau* only if another relay, which other probers have found to be
//! much faster, also gave it no more than the best that any has.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tollgate_protocol::{AddressTag, Epoch, Rate};

/// One machine's newest probe of each prefix.
#[derive(Default)]
pub struct Intake(Mutex<BTreeMap<AddressTag, Taken>>);

/// What a machine got from a prefix.
#[derive(Clone, Copy)]
pub struct Taken {
    pub epoch: Epoch,
    /// The best rate of any fetch.
    pub got: Rate,
    /// Its share of what the relays that have a score are expected to give, up to its link.
    pub due: Rate,
}

impl Intake {
    /// A probe counts in its own epoch and so many more.
    const EPOCHS: u64 = 2;

    pub fn note(&self, tag: AddressTag, taken: Taken) {
        let mut probes = self.0.lock();
        probes.insert(tag, taken);
        probes.retain(|_, known| known.epoch.plus(Self::EPOCHS) >= taken.epoch);
    }

    /// The rate at which the machine is stuck, if a prefix `besides` this one has shown that.
    pub fn plateau(&self, besides: Option<AddressTag>) -> Option<Rate> {
        let probes = self.0.lock();
        let best = probes.values().map(|taken| taken.got).max()?;
        let mut others = probes.iter().filter(|(tag, _)| Some(**tag) != besides);
        let shows_it = |taken: &Taken| taken.got.0 > best.0 / 2 && best.0 < taken.due.0 / 3 * 2;
        others.any(|(_, taken)| shows_it(taken)).then_some(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The plateau for the first of these prefixes, each with its epoch, and the Mbps that it gave and that were due.
    fn plateau(probes: &[(u64, u64, u64)]) -> Option<u64> {
        let intake = Intake::default();
        for (tag, &(epoch, got, due)) in (0..).zip(probes) {
            let taken = Taken { epoch: Epoch(epoch), got: Rate::mbps(got), due: Rate::mbps(due) };
            intake.note(AddressTag([tag; 16]), taken);
        }
        intake.plateau(Some(AddressTag([0; 16]))).map(|rate| rate.0 / 1_000_000)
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
    fn one_fast_reading_refutes_a_plateau_until_it_is_old() {
        assert_eq!(plateau(&[(1, 29, 30), (3, 8, 30)]), None);
        assert_eq!(plateau(&[(1, 29, 30), (4, 8, 30)]), Some(8));
    }
}
