//! When a request that goes through the log is sent by another route as well. It does no I/O.
//!
//! A second copy gets past a dead or lying validator, and only adds to the load of busy ones. Users and their relays
//! both send copies, so with a fixed delay a crowd that slows the log is multiplied. As in TCP, the delay therefore
//! follows recent answers, and doubles with each copy.
//!
//! Validators that are swamped give no answers to follow, and reading the copies is then all that they do. So a node's
//! copies also come out of a budget, which prompt answers fill. A few copies find a validator that works, if there is
//! one, and its answers release the rest.

use std::time::Duration;

use tokio::time::Instant;

/// The longest delay, in usual ones.
const LONGEST: u32 = 4;
/// After this long a slow answer says nothing of the log.
const REMEMBERED: Duration = Duration::from_secs(30);
/// One request in so many keeps the usual delay, so that a validator cannot hold a node by answering slowly.
const PROBE_EVERY: u32 = 8;
/// The copies that a node may send at once. It then gets one more for each longest delay.
const BUDGET: u32 = 6;

#[derive(Default)]
pub(crate) struct Hedging {
    /// The slowest recent answer, which fades by a tenth with each later one, and when the last came.
    slowest: Option<(Duration, Instant)>,
    requests: u32,
    /// When the budget will be full again.
    refilled: Option<Instant>,
    /// When the last prompt answer came.
    prompt: Option<Instant>,
}

impl Hedging {
    /// A route has answered, this long after it was asked.
    pub fn handle_answer(&mut self, usual: Duration, took: Duration, now: Instant) {
        self.slowest = Some((took.max(self.slowest(now) * 9 / 10), now));
        if took <= usual {
            self.refilled = None;
            self.prompt = Some(now);
        }
    }

    /// Takes a copy out of the budget, if it has one. It is free if a prompt answer has come since its call began to wait.
    pub fn may_copy(&mut self, usual: Duration, since: Instant, now: Instant) -> bool {
        if self.prompt > Some(since) {
            return true;
        }
        let refilled = self.refilled.map_or(now, |at| at.max(now)) + LONGEST * usual;
        let is_within = refilled <= now + BUDGET * LONGEST * usual;
        if is_within {
            self.refilled = Some(refilled);
        }
        is_within
    }

    /// The delay before a new request's first copy.
    pub fn first_delay(&mut self, usual: Duration, now: Instant) -> Duration {
        self.requests = (self.requests + 1) % PROBE_EVERY;
        let expected = if self.requests == 0 { usual } else { self.slowest(now) * 3 / 2 };
        expected.clamp(usual, LONGEST * usual)
    }

    /// The delay before the copy after that.
    pub fn next_delay(usual: Duration, last: Duration) -> Duration {
        (2 * last).min(LONGEST * usual)
    }

    fn slowest(&self, now: Instant) -> Duration {
        self.slowest
            .filter(|(_, at)| now < *at + REMEMBERED)
            .map_or(Duration::ZERO, |(took, _)| took)
    }
}
