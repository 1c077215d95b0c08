//! Pauses between attempts.

use std::time::Duration;

/// Pauses that double from a tenth of a second to three seconds. Each is shortened at random, so
/// that 40,000 relays do not all come back at the same instant after an outage.
#[derive(Clone, Debug)]
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    const FIRST: Duration = Duration::from_millis(100);
    const LONGEST: Duration = Duration::from_secs(3);

    /// Waits out the next pause.
    pub async fn pause(&mut self) {
        tokio::time::sleep(self.next_pause()).await;
    }

    /// Pauses that double between other bounds.
    pub fn between(first: Duration, longest: Duration) -> Self {
        Self { next: first, longest }
    }

    /// The length of the next pause, for a caller that counts it from some other moment.
    pub fn next_pause(&mut self) -> Duration {
        let pause = self.next.mul_f32(tollgate_runtime::random_range(0.5..1.0));
        self.next = (self.next * 2).min(self.longest);
        pause
    }
}

impl Default for Backoff {
    fn default() -> Self {
        Self::between(Self::FIRST, Self::LONGEST)
    }
}
