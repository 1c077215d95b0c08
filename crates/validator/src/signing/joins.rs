//! The rate at which relays join: each needs a certificate for its IP prefix first. It does no I/O.
//!
//! A relay asks every validator. Giving a part of the signature costs a tenth of collecting the whole, so in a crowd
//! each prefix has one collector, and the others only give their parts when it asks. Each collector has a fixed
//! share of the committee's rate, and its relays wait for their turns. One that would wait too long asks again later,
//! and may then have another collector.

use std::time::Duration;

use tollgate_limit::rate::Bucket;
use tollgate_protocol::{Digest, RoutedPrefix, Timestamp, ValidatorId};

/// For the whole committee: 40,000 relays in 80 s, for about half a core of each member.
const JOINS_PER_S: f64 = 500.0;
/// It leaves time to collect the certificate before the request expires.
pub const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// Up to this rate every member collects, so that no dead or lying one delays a relay. A network of 200,000 relays needs 3 a second.
const QUICK_JOINS_PER_S: f64 = 10.0;
const QUICK_BURST: f64 = 100.0;
/// A prefix keeps its collector for this long by the log's time, on which members agree.
const TURN_MS: u64 = 4_000;

pub struct Joins {
    quick: Bucket,
    own: Bucket,
}

/// What a member does about a prefix's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// It collects it now, as the others do.
    WithAll,
    /// It alone collects it, after so long.
    Alone(Duration),
}

impl Default for Joins {
    fn default() -> Self {
        Self {
            quick: Bucket::full(QUICK_JOINS_PER_S, QUICK_BURST, Duration::ZERO),
            own: Bucket::full(JOINS_PER_S, JOINS_PER_S, Duration::ZERO),
        }
    }
}

impl Joins {
    /// Whether and when this member is to collect a prefix's certificate.
    pub fn admit(
        &mut self,
        prefix: RoutedPrefix,
        (me, members): (ValidatorId, &[ValidatorId]),
        log_time: Timestamp,
        now: Duration,
    ) -> Option<Turn> {
        if self.quick.is_open(now) {
            self.quick.charge(1.0);
            return Some(Turn::WithAll);
        }
        let roll = Digest::of("tollgate/collector/1", &(prefix, log_time.0 / TURN_MS)).prefix();
        let collector = u64::from_le_bytes(roll) as usize % members.len().max(1);
        let wait = self.own.wait(now);
        if members.get(collector) != Some(&me) || wait > LONGEST_WAIT {
            return None;
        }
        self.own.charge(members.len() as f64);
        Some(Turn::Alone(wait))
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
            let admit = |(joins, &me): (&mut Joins, _)| match joins.admit(
                prefix,
                (me, &members),
                time,
                now,
            ) {
                Some(Turn::Alone(wait)) => (now + wait).as_secs() < u64::from(SECONDS),
                turn => turn.is_some(),
            };
            let collects = Vec::from_iter(joins.iter_mut().zip(&members).map(admit));
            counts[0] += u32::from(collects.contains(&true));
            counts[1] += u32::from(collects[0]);
        }
        counts.map(|count| count / SECONDS)
    }

    #[test]
    fn relays_that_come_at_once_are_given_turns_and_not_sent_away() {
        let members = [1, 2, 3, 4].map(|member| ValidatorId([member; 32]));
        let mut joins = members.map(|_| Joins::default());
        let mut longest = Duration::ZERO;
        for relay in 0..2_000 {
            let prefix = RoutedPrefix::of(Ipv4Addr::from_bits(relay << 8).into());
            let admit = |(joins, me): (&mut Joins, _)| {
                joins.admit(prefix, (me, &members), Timestamp(0), Duration::ZERO)
            };
            match Vec::from_iter(joins.iter_mut().zip(members).filter_map(admit))[..] {
                [Turn::Alone(wait)] => longest = longest.max(wait),
                ref turns => assert_eq!(turns, [Turn::WithAll; 4]),
            }
        }
        assert!((2_500..3_500).contains(&longest.as_millis()), "{longest:?}");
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
