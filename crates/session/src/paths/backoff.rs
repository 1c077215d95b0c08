//! The one exponential backoff, and the clock that remembers the next deadline.

use std::cell::Cell;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tollgate_runtime::Instant;

use crate::Liveness;

/// Waits of 0.5, 2, 8, 32 s and so on, each shortened by up to half at random.
///
/// The cap is given when the backoff is read, not when it grows. So the same failures hold back an
/// idle client for minutes, and one whose user is waiting for seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backoff {
    failed: Option<Instant>,
    delay: Duration,
    jitter: f64,
}

impl Backoff {
    const GROWTH: u32 = 4;

    pub fn fail(&mut self, now: Instant, random: &mut StdRng) {
        self.delay = self.delay.saturating_mul(Self::GROWTH).max(Liveness::MIN_TIMEOUT / 2);
        self.failed = Some(now);
        self.jitter = random.random_range(0.5..1.0);
    }

    pub fn raise_to(&mut self, delay: Duration) {
        self.delay = self.delay.max(delay);
    }

    /// Whether it has failed 3 times or more.
    pub fn keeps_failing(&self) -> bool {
        self.delay >= Liveness::MIN_TIMEOUT / 2 * Self::GROWTH.pow(2)
    }

    pub fn last_failure(&self) -> Option<Instant> {
        self.failed
    }

    pub fn is_over(&self, clock: &Clock, cap: Duration) -> bool {
        self.failed
            .is_none_or(|at| clock.has_reached(at + self.delay.min(cap).mul_f64(self.jitter)))
    }
}

/// The time during one round of decisions. It keeps the earliest deadline that was asked about and
/// has not come, so no rule needs a timer of its own.
#[derive(Debug)]
pub(super) struct Clock {
    pub now: Instant,
    next: Cell<Option<Instant>>,
}

impl Clock {
    pub fn new(now: Instant) -> Self {
        Self { now, next: Cell::new(None) }
    }

    pub fn has_reached(&self, deadline: Instant) -> bool {
        if deadline > self.now && self.next.get().is_none_or(|next| deadline < next) {
            self.next.set(Some(deadline));
        }
        deadline <= self.now
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.next.get()
    }
}
