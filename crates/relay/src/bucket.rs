//! A token bucket that may be overdrawn, so that a cost can be charged after it is known.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Bucket {
    per_second: f64,
    depth: f64,
    level: f64,
    filled: Instant,
}

impl Bucket {
    pub fn full(per_second: f64, depth: f64, now: Instant) -> Self {
        Self { per_second, depth, level: depth, filled: now }
    }

    /// How long until it is out of debt.
    pub fn wait(&mut self, now: Instant) -> Duration {
        self.fill(now);
        Duration::try_from_secs_f64((-self.level).max(0.0) / self.per_second).unwrap_or_default()
    }

    pub fn is_open(&mut self, now: Instant) -> bool {
        self.wait(now).is_zero()
    }

    pub fn charge(&mut self, tokens: f64) {
        self.level -= tokens;
    }

    fn fill(&mut self, now: Instant) {
        let gained = now.saturating_duration_since(self.filled).as_secs_f64() * self.per_second;
        (self.level, self.filled) = ((self.level + gained).min(self.depth), now.max(self.filled));
    }
}
