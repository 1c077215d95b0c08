//! How much an exit, or its client, may have on its way through a first hop.
//!
//! The first hop's TCP takes whatever it is sent, however slowly that hop passes it on. Those bytes
//! are then a fixed part of the session's one byte stream. They stand before every other stream's bytes and
//! every pong, also once their own stream has been cancelled. So the queue has to form at the sender, where
//! streams take turns and a reset empties it. That takes a window from end to end, like BBR's:
//!
//! ```text
//! window = LEAST + 2 * (bytes acknowledged over the last horizon)
//! horizon = least round trip + time for a receipt to fall due
//! ```
//!
//! It about doubles in each round trip until the way is full. It keeps its peak through a page's pauses,
//! and then falls back, as in RFC 7661, since the way may have slowed meanwhile.

use std::time::Duration;

use tollgate_protocol::ByteCount;
use tollgate_runtime::Instant;

use crate::Flight;

/// The window of one leg.
#[derive(Debug)]
pub struct FlightWindow {
    flight: Flight,
    /// Payload that has been carried since `flight` was read.
    carried: u64,
    /// The bytes acknowledged, each weighted by `exp(-age / horizon)` as of `updated`.
    recent: f64,
    updated: Instant,
    /// The most that `recent` has lately been, and when.
    peak: (f64, Instant),
    /// The place in the stream whose acknowledgement is being timed, and when it was written.
    timed: Option<(u64, Instant)>,
    least_round_trip: Duration,
}

impl FlightWindow {
    /// TCP's first flight, and 16 s on a way that passes 1 kB/s.
    const LEAST: u64 = 16 << 10;
    /// Less room than this would only make small frames.
    const LEAST_ROOM: u64 = 1 << 10;
    const GAIN: f64 = 2.0;
    /// A page's next connections take a few of the longest round trips to ask for more.
    const PEAK_LASTS: Duration = Self::LONGEST_ROUND_TRIP.saturating_mul(3);
    /// A client pays, and so acknowledges, when its traffic has paused for about 40 ms.
    const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(100);
    /// That of any path worth serving.
    const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);

    /// The window of a leg that has just begun.
    pub fn new(flight: Flight, now: Instant) -> Self {
        Self {
            flight,
            carried: 0,
            recent: 0.0,
            updated: now,
            peak: (0.0, now),
            timed: None,
            least_round_trip: Self::LONGEST_ROUND_TRIP,
        }
    }

    /// Takes the stream's counts, and returns whether there is more room than before.
    pub fn handle_flight(&mut self, flight: Flight, now: Instant) -> bool {
        let room = self.room();
        if let Some((_, written)) = self.timed.take_if(|(place, _)| *place <= flight.acknowledged) {
            let round_trip = now.saturating_duration_since(written);
            self.least_round_trip = self.least_round_trip.min(round_trip);
        }
        // A write's first byte is timed, since on a slow way its last waits behind the others.
        let first = self.flight.written + 1;
        if (flight.acknowledged + 1..=flight.written).contains(&first) {
            self.timed.get_or_insert((first, now));
        }
        let horizon = self.least_round_trip + Self::ACKNOWLEDGEMENT_DELAY;
        let age = now.saturating_duration_since(std::mem::replace(&mut self.updated, now));
        let acknowledged = flight.acknowledged.saturating_sub(self.flight.acknowledged);
        self.recent = self.recent * (-age.div_duration_f64(horizon)).exp() + acknowledged as f64;
        let (peak, reached) = self.peak;
        if self.recent >= peak {
            self.peak = (self.recent, now);
        } else if now > reached + Self::PEAK_LASTS {
            self.peak = (self.recent, reached);
        }
        self.flight = flight;
        self.carried = 0;
        self.room() > room
    }

    /// A stream has sent these bytes.
    pub fn handle_carried(&mut self, bytes: ByteCount) {
        self.carried += bytes.0;
    }

    /// How much may be on its way.
    pub fn size(&self) -> ByteCount {
        ByteCount(Self::LEAST + (Self::GAIN * self.peak.0) as u64)
    }

    /// How much more payload may be sent now.
    pub fn room(&self) -> ByteCount {
        let on_its_way = self.flight.written - self.flight.acknowledged + self.carried;
        let room = self.size().0.saturating_sub(on_its_way);
        ByteCount(if room < Self::LEAST_ROOM { 0 } else { room })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TICK: Duration = Duration::from_millis(10);
    const ROUND_TRIP: Duration = Duration::from_millis(300);

    /// An exit that always has bytes to send, behind a first hop with an endless queue.
    struct Way {
        window: FlightWindow,
        flight: Flight,
        passed: u64,
        acknowledgements: VecDeque<(Instant, u64)>,
        now: Instant,
    }

    impl Way {
        fn new() -> Self {
            let now = Instant::now();
            let flight = Flight::default();
            let window = FlightWindow::new(flight, now);
            Self { window, flight, passed: 0, acknowledgements: VecDeque::new(), now }
        }

        /// Returns what the first hop has passed on.
        fn run(&mut self, seconds: u64, bytes_a_second: u64, is_sending: bool) -> u64 {
            let before = self.passed;
            for _ in 0..100 * seconds {
                self.now += TICK;
                let now = self.now;
                while let Some((_, place)) =
                    self.acknowledgements.pop_front_if(|(at, _)| *at <= now)
                {
                    self.flight.acknowledged = place;
                }
                self.window.handle_flight(self.flight, now);
                self.flight.written += if is_sending { self.window.room().0 } else { 0 };
                self.passed = self.flight.written.min(self.passed + bytes_a_second / 100);
                self.acknowledgements.push_back((now + ROUND_TRIP, self.passed));
            }
            self.passed - before
        }

        fn queue(&self) -> u64 {
            self.flight.written - self.passed
        }
    }

    #[test]
    fn any_way_is_soon_full_and_its_queue_is_short_beyond_the_least_window() {
        for rate in [2_000, 100_000, 10_000_000] {
            let mut way = Way::new();
            way.run(5, rate, true);
            assert_eq!(way.run(20, rate, true), 20 * rate);
            assert!(way.queue() < FlightWindow::LEAST + rate, "{} at {rate}", way.queue());
        }
    }

    #[test]
    fn a_short_pause_does_not_shrink_the_window() {
        let mut way = Way::new();
        way.run(1, 1_000_000, true);
        let before = way.window.size();
        way.run(2, 1_000_000, false);
        assert!(way.window.size() >= before && before.0 > 4 * FlightWindow::LEAST);
    }

    #[test]
    fn a_way_that_slows_while_it_is_idle_is_not_sent_its_old_window() {
        let mut way = Way::new();
        way.run(10, 10_000_000, true);
        way.run(6, 10_000_000, false);
        way.run(1, 1000, true);
        assert!(way.queue() < FlightWindow::LEAST + 1000, "{}", way.queue());
    }
}
