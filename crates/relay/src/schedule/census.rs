//! Divides the link between users and a census. It has no clock.
//!
//! The two together never pass the link's rate, so no queue forms that a ping could see. Users go first
//! until they have had all that a whole figure can spare, and the census takes what they leave.

use std::time::Duration;

use tollgate_limit::rate::Bucket;

use super::round_robin::CROWDS_SHARE;

/// A figure is 7/6 of what was counted, so 6/7 of the link shows all of it.
const SPARE_SHARE: f64 = 1.0 / 7.0;
/// Sinks count nothing in a window's first round trip. With this much for that, users get 1/8 of 16 s.
const ROUND_TRIP_SECONDS: f64 = 2.0 / 7.0;
/// The most that the census gets. What is over 6/7 makes up for round trips, and for sinks that cheat.
const CENSUS_SHARE: f64 = 15.0 / 16.0;
/// A timer may be this late, in seconds, without the figure suffering.
const SLACK_SECONDS: f64 = 0.1;

/// Rates are in bytes a second, and `now` is the time since any fixed origin.
#[derive(Debug)]
pub(super) struct CensusShare {
    /// Both are charged to it, and only the census waits for it.
    link: Bucket,
    census: Bucket,
    users: Bucket,
    has_held_users: bool,
}

impl CensusShare {
    pub fn new(link: f64, window: Duration, now: Duration) -> Self {
        let empty = |rate: f64, seconds: f64| {
            let mut bucket = Bucket::full(rate, rate * seconds, now);
            bucket.charge(rate * seconds);
            bucket
        };
        let spare_seconds =
            (SPARE_SHARE - CROWDS_SHARE) * window.as_secs_f64() - ROUND_TRIP_SECONDS;
        let at_once = link * spare_seconds.max(CROWDS_SHARE * SLACK_SECONDS);
        Self {
            link: empty(link, SLACK_SECONDS),
            // It catches up on what users displaced, as far as the link has room.
            census: empty(CENSUS_SHARE * link, window.as_secs_f64()),
            users: Bucket::full(CROWDS_SHARE * link, at_once, now),
            has_held_users: false,
        }
    }

    /// Charges so many of the census's bytes, if they are due.
    pub fn take(&mut self, bytes: f64, now: Duration) -> bool {
        let is_due = self.link.is_open(now) && self.census.is_open(now);
        if is_due {
            self.link.charge(bytes);
            self.census.charge(bytes);
        }
        is_due
    }

    /// How long until users may have a quantum.
    pub fn users_wait(&mut self, now: Duration) -> Duration {
        let wait = self.users.wait(now);
        self.has_held_users |= !wait.is_zero();
        wait
    }

    pub fn charge_users(&mut self, bytes: f64) {
        self.link.charge(bytes);
        self.users.charge(bytes);
    }

    /// Whether users are down to the reserved share.
    pub fn has_held_users(&self) -> bool {
        self.has_held_users
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares of a window that users and the census get, if users ask for this share.
    fn shares(demand: f64) -> (f64, f64) {
        const QUANTUM: f64 = 500.0;
        let mut share = CensusShare::new(1e6, Duration::from_secs(16), Duration::ZERO);
        let mut users = 0.0;
        let mut census = 0.0;
        for now in (0..16_000).map(Duration::from_millis) {
            while users < demand * 1e6 * now.as_secs_f64() && share.users_wait(now).is_zero() {
                share.charge_users(QUANTUM);
                users += QUANTUM;
            }
            while share.take(QUANTUM, now) {
                census += QUANTUM;
            }
            assert!(users + census <= 1e6 * now.as_secs_f64() + 3.0 * QUANTUM, "a queue formed");
        }
        (users / 16e6, census / 16e6)
    }

    #[test]
    fn users_go_first_and_always_leave_the_census_enough_to_show_the_whole_link() {
        for (demand, least) in
            [(0.0, 0.0), (0.04, 0.039), (0.12, 0.119), (0.5, 0.124), (1.0, 0.124)]
        {
            let (users, census) = shares(demand);
            assert!(users >= least, "{demand}: {users}");
            assert!((6.0 / 7.0..0.94).contains(&census), "{demand}: {census}");
        }
    }
}
