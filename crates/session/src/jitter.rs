//! Varies a session's intervals, so that its receipts and pings have no period to look for.

use std::time::Duration;

use tollgate_protocol::Digest;

/// A random factor that is drawn again after each use. The default does not vary.
#[derive(Clone, Copy, Debug, Default)]
pub struct Jitter {
    spread: f64,
    /// Uniform in `-spread..=spread`.
    offset: f64,
    state: u128,
}

impl Jitter {
    /// Intervals vary by up to this many percent each way, and by 40 at most. `seed` must be secret.
    pub fn new(percent: u8, seed: u128) -> Self {
        Self { spread: f64::from(percent.min(40)) / 100.0, offset: 0.0, state: seed }
    }

    /// Another with the same spread, whose draws are independent of this one's.
    pub(crate) fn fork(self) -> Self {
        Self { state: !self.state, ..self }
    }

    pub(crate) fn redraw(&mut self) {
        self.state = u128::from_le_bytes(Digest::of("tollgate/jitter/1", &self.state).prefix());
        let uniform = self.state as f64 / u128::MAX as f64;
        self.offset = self.spread * (2.0 * uniform - 1.0);
    }

    /// For an amount whose mean has to stay.
    pub(crate) fn factor(self) -> f64 {
        1.0 + self.offset
    }

    /// For an interval that is an upper bound.
    pub(crate) fn shorten(self, longest: Duration) -> Duration {
        longest.mul_f64(self.factor() - self.spread)
    }
}
