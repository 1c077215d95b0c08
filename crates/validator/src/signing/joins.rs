//! The rate at which relays join: each needs a certificate for its IP prefix first. It does no I/O.
//!
//! A relay asks every validator. Giving a part of the signature costs a tenth of collecting the whole, so in a crowd
//! each prefix has one collector, and the others only give their parts when it asks. Each collector has a fixed
//! share of the committee's rate. A relay that is turned away asks again later, and may then have another collector.

use std::time::Duration;

use tollgate_limit::rate::Bucket;
use tollgate_protocol::{Digest, RoutedPrefix, Timestamp, ValidatorId};

/// For the whole committee: 40,000 relays in 80 s, for about half a core of each member.
const JOINS_PER_S: f64 = 500.0;
const BURST_S: f64 = 2.0;
/// Up to this rate every member collects, which spares the relay 500 ms. A network of 200,000 relays needs 3 a second.
const QUICK_JOINS_PER_S: f64 = 10.0;
const QUICK_BURST: f64 = 100.0;
/// A prefix keeps its collector for this long by the log's time, on which members agree.
const TURN_MS: u64 = 4_000;

pub struct Joins {
    quick: Bucket,
    own: Bucket,
}

impl Default for Joins {
    fn default() -> Self {
        Self {
            quick: Bucket::full(QUICK_JOINS_PER_S, QUICK_BURST, Duration::ZERO),
            own: Bucket::full(JOINS_PER_S, JOINS_PER_S * BURST_S, Duration::ZERO),
        }
    }
}

impl Joins {
    /// Whether this member is to collect a prefix's certificate.
    pub fn admit(
        &mut self,
        prefix: RoutedPrefix,
        (me, members): (ValidatorId, &[ValidatorId]),
        log_time: Timestamp,
        now: Duration,
    ) -> bool {
        let roll = Digest::of("tollgate/collector/1", &(prefix, log_time.0 / TURN_MS)).prefix();
        let collector = u64::from_le_bytes(roll) as usize % members.len().max(1);
        if members.get(collector) == Some(&me) && self.own.is_open(now) {
            self.own.charge(members.len() as f64);
        } else if self.quick.is_open(now) {
            self.quick.charge(1.0);
        } else {
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// How many relays a second join, and how many certificates one member collects, when so many a second ask.
    fn rates(members: u8, asking_per_s: u32) -> [u32; 2] {
        const SECONDS: u32 = 20;
        let members = Vec::from_iter((0..members).map(|member| ValidatorId([member; 32])));
        let mut joins = Vec::from_iter(members.iter().map(|_| Joins::default()));
        let mut counts = [0, 0];
        for relay in 0..SECONDS * asking_per_s {
            let prefix = RoutedPrefix::of(Ipv4Addr::from_bits(relay << 8).into());
            let now = Duration::from_secs(1) * relay / asking_per_s;
            let time = Timestamp(now.as_millis() as u64);
            let admit =
                |(joins, &me): (&mut Joins, _)| joins.admit(prefix, (me, &members), time, now);
            let collects = Vec::from_iter(joins.iter_mut().zip(&members).map(admit));
            counts[0] += u32::from(collects.contains(&true));
            counts[1] += u32::from(collects[0]);
        }
        counts.map(|count| count / SECONDS)
    }

    #[test]
    fn a_committee_of_any_size_admits_500_a_second_and_shares_the_work() {
        assert_eq!(rates(31, 5), [5, 5]);
        assert_eq!(rates(4, 300)[0], 300);
        for (members, most_collected) in [(4, 170), (31, 35)] {
            let [joined, collected] = rates(members, 1_500);
            assert!(
                (500..800).contains(&joined) && collected <= most_collected,
                "{joined} {collected}"
            );
        }
    }
}
