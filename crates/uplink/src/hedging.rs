//! When a request that goes through the log is sent by another route as well. It does no I/O.
//!
//! A second copy gets past a dead or lying validator, and only adds to the load of busy ones. Users and their relays
//! both send copies, so with a fixed delay a crowd that slows the log is multiplied. As in TCP, the delay therefore
//! follows recent answers, and doubles with each copy.
//!
//! Validators that are swamped give no answers to follow, so copies also come out of the [budget](crate::budget).

use std::time::Duration;

use tokio::time::Instant;

/// The longest delay, in usual ones.
const LONGEST: u32 = 4;
/// After this long a slow answer says nothing of the log.
const REMEMBERED: Duration = Duration::from_secs(30);
/// One request in so many keeps the usual delay, so that a validator cannot hold a node by answering slowly.
const PROBE_EVERY: u32 = 8;

#[derive(Default)]
pub(crate) struct Hedging {
    /// The slowest recent answer, which fades by a tenth with each later one, and when the last came.
    slowest: Option<(Duration, Instant)>,
    requests: u32,
}

impl Hedging {
    /// A route has answered, this long after it was asked.
    pub fn handle_answer(&mut self, took: Duration, now: Instant) {
        self.slowest = Some((took.max(self.slowest(now) * 9 / 10), now));
    }

    /// The delay before a new request's first copy.
    pub fn first_delay(&mut self, usual: Duration, now: Instant) -> Duration {
        self.requests = (self.requests + 1) % PROBE_EVERY;
        let expected = if self.requests == 0 { usual } else { self.slowest(now) * 3 / 2 };
        expected.clamp(usual, LONGEST * usual)
    }

    /// The delay doubles with each copy, up to this.
    pub fn longest_delay(usual: Duration) -> Duration {
        usual.saturating_mul(LONGEST)
    }

    fn slowest(&self, now: Instant) -> Duration {
        self.slowest
            .filter(|(_, at)| now < *at + REMEMBERED)
            .map_or(Duration::ZERO, |(took, _)| took)
    }
}
