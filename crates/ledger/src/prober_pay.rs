//! How the network's fees are divided among probers.
//!
//! A prober is paid for probes that it *proves*, with the relay's signed statement of what it sent.
//! What the prober reported plays no part, so agreeing with others earns nothing.
//!
//! Relays that collude can sign for a friend who never came, and refuse to sign for anyone else. So if
//! the scores of the relays that a prober was assigned add up to `n`, and those that it proves to `p`,
//! its share is
//!
//! ```text
//! clamp(p - n/5, 0, 3n/5)
//! ```
//!
//! While colluding relays have under a fifth of the measured bandwidth, they can neither give an idle
//! prober a share nor take any from a diligent one. Counting relays would not do: identities are cheap.

use std::collections::BTreeMap;

use tollgate_protocol::{Amount, ProberId, Rate};

/// One epoch's assignments and proved probes, for each prober.
#[derive(Debug, Default)]
pub struct Shares(pub BTreeMap<ProberId, Work>);

/// The scores of the relays that one prober was assigned, and of those whose probes it proved.
#[derive(Clone, Debug, Default)]
pub struct Work {
    assigned: u128,
    proved: u128,
}

impl Shares {
    /// Each prober's pay. The sum is at most `fees`.
    pub fn divide(&self, fees: Amount) -> impl Iterator<Item = (ProberId, Amount)> {
        let all: u128 = self.0.values().map(Work::share).sum();
        self.0.iter().filter(|(_, work)| work.share() > 0).map(move |(&prober, work)| {
            let pay = u128::from(fees.0) * work.share() / all;
            (prober, Amount(u64::try_from(pay).expect("a share is at most the whole")))
        })
    }
}

impl Work {
    /// Counts one assignment, at a relay with this score.
    pub fn count(&mut self, score: Rate, proved: bool) {
        self.assigned += u128::from(score.0);
        if proved {
            self.proved += u128::from(score.0);
        }
    }

    /// The module's formula, times 5.
    fn share(&self) -> u128 {
        (5 * self.proved).saturating_sub(self.assigned).min(3 * self.assigned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pay of probers who each prove so many of 100 assignments.
    fn pay(proved: &[u8], fees: u64) -> Vec<u64> {
        let mut shares = Shares::default();
        for (prober, &proved) in (0..).zip(proved) {
            for probe in 0..100 {
                shares
                    .0
                    .entry(ProberId([prober; 32]))
                    .or_default()
                    .count(Rate::mbps(50), probe < proved);
            }
        }
        let mut paid = vec![0; proved.len()];
        for (prober, amount) in shares.divide(Amount(fees)) {
            paid[usize::from(prober.0[0])] = amount.0;
        }
        paid
    }

    #[test]
    fn a_fifth_of_the_relays_can_neither_pay_an_idle_prober_nor_rob_a_diligent_one() {
        assert_eq!(pay(&[100, 80, 20, 0], 1_000), [500, 500, 0, 0]);
    }

    #[test]
    fn between_those_bounds_each_probe_earns_the_same() {
        assert_eq!(pay(&[80, 79, 50, 21], 1_500), [600, 590, 300, 10]);
    }

    #[test]
    fn many_identities_on_a_slow_link_decide_nothing() {
        let idle = ProberId([0; 32]);
        let diligent = ProberId([1; 32]);
        let mut shares = Shares::default();
        for prober in [idle, diligent] {
            let work = shares.0.entry(prober).or_default();
            work.count(Rate::mbps(50), prober == diligent);
            for _ in 0..10 {
                work.count(Rate::mbps(1), prober == idle);
            }
        }
        assert_eq!(Vec::from_iter(shares.divide(Amount(1_000))), [(diligent, Amount(1_000))]);
    }

    #[test]
    fn with_nothing_proved_nothing_is_paid() {
        assert_eq!(pay(&[0, 0], 1_000), [0, 0]);
    }
}
