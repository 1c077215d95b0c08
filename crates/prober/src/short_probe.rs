//! The short probe: how much to fetch, and when to stop. It has no sockets or clocks.
//!
//! A short probe can only confirm a score or lower it, so it stops as soon as it has confirmed one.
//! The first try is as small as the path allows. If it reads low, the cause may be the connection's slow
//! start, or a busy relay's queue, so a second follows on the warm connection, and the better reading stands.
//!
//! A first try that reads a little off gets a small second one. From far away it ends in slow start, so it reads little
//! over the rate that it was sized for, however fast the link has become. And it shares the link with the relay's
//! acknowledgements of all that the origin sends at once, so it can read a tenth low, which the score would lose.

use std::time::Duration;

use tollgate_protocol::{ByteCount, Params, Rate, RosterRelay};

/// Slow start delivers 1.5 bandwidth-delay products before it fills the link, and one more is timed.
const ROUND_TRIPS: f64 = 2.5;
/// Two, and one more if the second was much faster than the first.
const MAX_TRIES: u8 = 3;
/// A newcomer's claim may be far over its link, so its first try is sized for no more than this.
const NEWCOMER_START: Rate = Rate::mbps(10);

/// The least reading that confirms an expected rate.
pub fn confirming(expected: Rate) -> Rate {
    Rate(expected.0 / 10 * 9)
}

/// The least reading that hints at a faster link. A link that is as expected reads up to 1/12 more.
pub fn hinting_at_rise(expected: Rate) -> Rate {
    expected.saturating_add(Rate(expected.0 / 8))
}

/// One short probe of one relay.
#[derive(Clone, Debug)]
pub struct ShortProbe {
    expected: Rate,
    /// What the first try is sized for.
    start: Rate,
    /// The first try's size, in time at that rate.
    length_ms: u64,
    /// A later try's. On a short path it is longer, to let a busy relay's queue drain.
    retry_ms: u64,
    /// That of a second try after a first that read a little off.
    check_ms: u64,
    /// Whether the relay's claim and the prober's link have room for a rise that the ledger would order pulls for.
    could_rise: bool,
    budget: ByteCount,
    tries: u8,
    /// Whether the last try read a quarter more than any before it.
    is_rising: bool,
    best: Rate,
}

impl ShortProbe {
    /// Begins a probe by a prober that can take in `link`, over a path with this round trip.
    pub fn new(params: &Params, relay: &RosterRelay, link: Rate, round_trip: Duration) -> Self {
        // Packet headers take about a twentieth of the prober's link.
        let expected = relay.expected.min(Rate(link.0 / 20 * 19));
        let length_ms = params.probe_ms.max(round_trip.mul_f64(ROUND_TRIPS).as_millis() as u64);
        Self {
            expected,
            start: if relay.newcomer { expected.min(NEWCOMER_START) } else { expected },
            length_ms: length_ms.min(RosterRelay::LONGEST_PROBE_MS),
            retry_ms: length_ms.max(3 * params.probe_ms).min(RosterRelay::LONGEST_PROBE_MS),
            check_ms: 2 * params.probe_ms,
            could_rise: relay.claim.min(link).0 / 5 * 4 > relay.expected.0,
            budget: relay.probe_bytes(),
            tries: 0,
            is_rising: false,
            best: Rate::ZERO,
        }
    }

    /// The size of the next try, if there is to be one.
    pub fn next_size(&self) -> Option<ByteCount> {
        if self.tries == 0 {
            return Some(self.start.over_ms(self.length_ms).max(ByteCount(1)));
        }
        if self.tries == 1 && self.is_a_little_off() {
            return Some(self.expected.over_ms(self.check_ms).min(self.budget));
        }
        let is_confirmed = self.best >= confirming(self.expected);
        if is_confirmed || !self.is_rising || self.tries == MAX_TRIES {
            return None;
        }
        let rate = Rate(self.best.0.saturating_mul(2)).min(self.expected);
        let size = rate.over_ms(self.retry_ms).max(self.start.over_ms(self.length_ms));
        Some(size.min(self.budget)).filter(|size| size.0 > 0)
    }

    fn is_a_little_off(&self) -> bool {
        let low = confirming(self.expected)..Rate(self.expected.0 / 20 * 19);
        // The ledger orders pulls for a rise of 1/4, so a reading of 3/2 leaves no doubt.
        let high = hinting_at_rise(self.expected)..Rate(self.expected.0 / 2 * 3);
        low.contains(&self.best) || self.could_rise && high.contains(&self.best)
    }

    /// Notes what a try of this size read.
    pub fn record(&mut self, size: ByteCount, reading: Rate) {
        self.tries += 1;
        self.is_rising = reading.0 / 5 * 4 > self.best.0;
        self.budget = self.budget.saturating_sub(size);
        self.best = self.best.max(reading);
    }

    /// The best reading so far.
    pub fn reading(&self) -> Rate {
        self.best
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AddressTag, RelayId};

    use super::*;

    /// The kilobytes of each try at a relay expected at 40 Mbps, when the tries read these Mbps.
    fn tries(newcomer: bool, round_trip_ms: u64, readings: [u64; 3]) -> Vec<u64> {
        let relay = RosterRelay::new(RelayId([0; 32]), Rate::mbps(40), AddressTag([0; 16]));
        tries_at(&RosterRelay { newcomer, ..relay }, round_trip_ms, readings)
    }

    fn tries_at(relay: &RosterRelay, round_trip_ms: u64, readings: [u64; 3]) -> Vec<u64> {
        let params = Params::for_epoch_ms(600_000);
        let round_trip = Duration::from_millis(round_trip_ms);
        let mut probe = ShortProbe::new(&params, relay, Rate::mbps(100), round_trip);
        let mut sizes = Vec::new();
        while let Some(size) = probe.next_size() {
            probe.record(size, Rate::mbps(readings[sizes.len()]));
            sizes.push(size.0 / 1000);
        }
        assert!(1000 * sizes.iter().sum::<u64>() <= relay.probe_bytes().0);
        sizes
    }

    #[test]
    fn a_probe_that_confirms_the_rate_stops_and_is_longer_from_far_away() {
        assert_eq!(tries(false, 10, [39; 3]), [1000]);
        assert_eq!(tries(false, 200, [39; 3]), [2500]);
        assert_eq!(tries(false, 5000, [39; 3]), [4000]);
    }

    #[test]
    fn a_low_reading_gets_one_more_try() {
        assert_eq!(tries(false, 10, [30; 3]), [1000, 3000]);
        assert_eq!(tries(false, 10, [1; 3]), [1000, 1000]);
        assert_eq!(tries(false, 5000, [1; 3]), [4000, 4000]);
    }

    #[test]
    fn a_reading_that_would_take_over_a_twentieth_off_the_score_gets_one_small_try() {
        assert_eq!(tries(false, 10, [37; 3]), [1000, 2000]);
        assert_eq!(tries(false, 10, [38; 3]), [1000]);
    }

    #[test]
    fn a_hint_of_a_rise_gets_one_small_try_if_the_claim_has_room_for_it() {
        let relay = RosterRelay::new(RelayId([0; 32]), Rate::mbps(40), AddressTag([0; 16]));
        let at_claim = RosterRelay { newcomer: false, ..relay };
        let under_claim = RosterRelay { claim: Rate::mbps(90), ..at_claim };
        assert_eq!(tries_at(&under_claim, 200, [45, 50, 0]), [2500, 2000]);
        assert_eq!(tries_at(&under_claim, 200, [43; 3]), [2500]);
        assert_eq!(tries_at(&under_claim, 200, [85; 3]), [2500]);
        assert_eq!(tries_at(&at_claim, 200, [45; 3]), [2500]);
    }

    #[test]
    fn a_newcomers_tries_start_small_and_grow_with_what_they_read() {
        assert_eq!(tries(true, 200, [2; 3]), [625, 625]);
        assert_eq!(tries(true, 200, [12, 30, 40]), [625, 1800, 3000]);
    }
}
