//! A resident's pace: all the bytes that it downloaded, over all the time that it waited for them.
//!
//! Time counts while any download has been asked for and has not ended, so a slow byte weighs as much
//! as it hurts, and a relay gains nothing by sitting on an answer and then sending it fast. Each such
//! stretch is let off three round trips: to connect, to ask, and to get up to speed.
//!
//! On a fast link a user's download is over in a few round trips, and what is left of its time after
//! those is only jitter. So a resident that has waited less than it has let off finds no fault.

use std::time::{Duration, Instant};

use tollgate_protocol::Rate;

/// Times one resident's downloads.
#[derive(Debug, Default)]
pub(super) struct Stopwatch {
    bytes: u64,
    waited: Duration,
    let_off: Duration,
    flowing: usize,
    /// Up to when the present stretch has been counted, or is let off.
    counted: Option<Instant>,
}

impl Stopwatch {
    /// An origin takes time too, and a relay can make its round trip look as long as it likes.
    const RAMP: (Duration, Duration) = (Duration::from_millis(60), Duration::from_millis(750));
    /// Less than this much of the link shows nothing, unless it took several times as long.
    const LEAST_MS: u64 = 400;
    /// A finer figure would help the relay to tell which of its users gave it.
    const STEPS: u64 = 32;

    /// A download is asked for.
    pub fn begin(&mut self, round_trip: Duration, now: Instant) {
        self.flowing += 1;
        if self.counted.is_none() {
            let ramp = (3 * round_trip).clamp(Self::RAMP.0, Self::RAMP.1);
            (self.counted, self.let_off) = (Some(now + ramp), self.let_off + ramp);
        }
    }

    pub fn arrived(&mut self, bytes: usize, now: Instant) {
        self.bytes += bytes as u64;
        if let Some(counted) = self.counted.as_mut().filter(|counted| **counted < now) {
            self.waited += now - std::mem::replace(counted, now);
        }
    }

    /// A download is over, whole or not.
    pub fn end(&mut self) {
        self.flowing -= 1;
        self.counted = self.counted.filter(|_| self.flowing > 0);
    }

    /// At most what is `expected`, which is also the answer when the seat's own `link` was the limit.
    /// Once it has given one, it starts afresh.
    pub fn take_pace(&mut self, expected: Rate, link: Rate) -> Option<Rate> {
        let waited_ms = self.waited.as_millis() as u64;
        if waited_ms < 4 * Self::LEAST_MS && self.bytes < expected.over_ms(Self::LEAST_MS).0 {
            return None;
        }
        let found = self.bytes.saturating_mul(8_000) / waited_ms.max(1);
        let step = (expected.0 / Self::STEPS).max(1);
        let limited = found > link.0 / 3 * 2 || self.waited < self.let_off;
        (self.bytes, self.waited, self.let_off) = Default::default();
        Some(if limited { expected } else { Rate((found + step / 2) / step * step).min(expected) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPECTED: Rate = Rate::mbps(32);
    const LINK: Rate = Rate::mbps(1000);

    /// Four megabytes, at this speed.
    fn download(watch: &mut Stopwatch, mbps: u64, from: Instant) {
        watch.begin(Duration::ZERO, from);
        watch.arrived(4_000_000, from + Duration::from_millis(32_000 / mbps));
        watch.end();
    }

    #[test]
    fn a_slow_download_weighs_as_long_as_it_takes_and_the_pause_between_counts_for_nothing() {
        let (mut watch, now) = (Stopwatch::default(), Instant::now());
        assert_eq!(watch.take_pace(EXPECTED, LINK), None);
        download(&mut watch, 32, now);
        download(&mut watch, 2, now + Duration::from_secs(100));
        assert_eq!(watch.take_pace(EXPECTED, LINK), Some(Rate::mbps(4)));
        assert_eq!(watch.take_pace(EXPECTED, LINK), None);
    }

    #[test]
    fn downloads_that_share_the_time_add_up() {
        let (mut watch, now) = (Stopwatch::default(), Instant::now());
        watch.begin(Duration::ZERO, now);
        download(&mut watch, 8, now);
        watch.arrived(4_000_000, now + Duration::from_secs(4));
        assert_eq!(watch.take_pace(EXPECTED, LINK), Some(Rate::mbps(16)));
    }

    #[test]
    fn an_answer_that_is_held_back_and_then_sent_at_once_is_slow_and_one_from_far_away_is_not() {
        let (now, round_trip) = (Instant::now(), Duration::from_millis(200));
        for (took_ms, mbps) in [(4_600, 8), (1_190, 80)] {
            let mut watch = Stopwatch::default();
            watch.begin(round_trip, now);
            watch.arrived(4_000_000, now + Duration::from_millis(took_ms));
            let expected = Rate::mbps(mbps.max(32));
            assert_eq!(watch.take_pace(expected, Rate::mbps(10_000)), Some(Rate::mbps(mbps)));
        }
    }

    #[test]
    fn a_seat_whose_own_link_is_full_finds_no_fault() {
        let mut watch = Stopwatch::default();
        download(&mut watch, 8, Instant::now());
        assert_eq!(watch.take_pace(EXPECTED, Rate::mbps(10)), Some(EXPECTED));
    }
}
