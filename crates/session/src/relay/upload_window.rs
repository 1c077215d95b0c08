//! How much of an upload may wait at the relay, for each stream.
//!
//! A stream to a second hop carries a whole session, so whatever waits in it delays that session's
//! requests, receipts and pings. The window therefore holds about one second of traffic, like an
//! autotuned TCP receive buffer (dynamic right-sizing: Fisk and Feng, 2001), and it also shrinks.

use std::time::Duration;

use tollgate_protocol::ByteCount;
use tollgate_runtime::Instant;

#[derive(Debug)]
pub(super) struct UploadWindow {
    size: u64,
    /// When the current period began, and what had been forwarded by then.
    since: Instant,
    forwarded: ByteCount,
}

impl UploadWindow {
    const SMALLEST: u64 = 128 << 10;
    const LARGEST: u64 = 8 << 20;
    /// Longer than the round trip of any path worth serving.
    const PERIOD: Duration = Duration::from_secs(1);

    pub fn new(now: Instant) -> Self {
        Self { size: Self::SMALLEST, since: now, forwarded: ByteCount::ZERO }
    }

    /// Takes the total forwarded so far, and returns the window. It doubles whenever a whole window
    /// passes within a period, and falls once a period has used under a quarter of it.
    pub fn update(&mut self, forwarded: ByteCount, now: Instant) -> ByteCount {
        let moved = (forwarded - self.forwarded).0;
        let periods = now.saturating_duration_since(self.since).div_duration_f64(Self::PERIOD);
        if periods > 1.0 {
            let usual = (moved as f64 / periods) as u64;
            if usual < self.size / 4 {
                self.size = usual.next_power_of_two().max(Self::SMALLEST);
            }
        } else if moved >= self.size {
            self.size = (2 * self.size).min(Self::LARGEST);
        } else {
            return ByteCount(self.size);
        }
        self.since = now;
        self.forwarded = forwarded;
        ByteCount(self.size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_fills_a_long_fast_path_within_seconds_and_shrinks_when_the_path_slows() {
        const ROUND_TRIP: Duration = Duration::from_millis(300);
        let mut now = Instant::now();
        let mut window = UploadWindow::new(now);
        let mut forwarded = ByteCount::ZERO;
        let mut size = ByteCount::ZERO;
        let mut run = |bytes_a_round_trip: u64| {
            for _ in 0..10 {
                now += ROUND_TRIP;
                forwarded += size.min(ByteCount(bytes_a_round_trip));
                size = window.update(forwarded, now);
            }
            size.0
        };
        assert!(run(3_000_000) > 3_000_000);
        assert_eq!(run(3000), UploadWindow::SMALLEST);
    }
}
