//! How long this validator's work has lately waited. Its peers' has probably waited as long, and may still be waiting.

use std::time::Duration;

/// Peers that were about as far behind are through by then. A halt's delay would otherwise be remembered for as long as
/// the halt lasted.
const REMEMBERED: Duration = Duration::from_secs(12);

/// The longest recent delay, which fades by 1 s a second.
#[derive(Default)]
pub struct RecentDelay {
    longest: Duration,
    seen_at: Duration,
}

impl RecentDelay {
    pub fn observe(&mut self, delay: Duration, now: Duration) {
        if delay >= self.at(now) {
            *self = Self { longest: delay, seen_at: now };
        }
    }

    pub fn at(&self, now: Duration) -> Duration {
        let age = now.saturating_sub(self.seen_at);
        if age < REMEMBERED { self.longest.saturating_sub(age) } else { Duration::ZERO }
    }
}
