//! How much an ordered lane may have in flight.
//!
//! TCP does the congestion control, so this only bounds what waits in sockets and first hops, where
//! nothing can overtake it. It goes by the last few seconds and not by rounds, as in RFC 7661: behind a
//! crowded first hop one round can last 15 s, and the way may have slowed during any pause.

use std::time::Duration;

use crate::Time;
use crate::delivery::Rtt;
use crate::frugal::FRUGAL_ACK_DELAY;

/// With TLS's framing, this fills two TCP segments.
pub(crate) const MIN_PACKET: u64 = 2800;
/// A packet holds this much of the lane's traffic, and a rate is never sampled over less.
pub(crate) const PACKET_TIME: Duration = Duration::from_millis(10);
/// About TCP's own first window.
const LEAST: u64 = 16 << 10;
/// A direct lane with no long queue may send a page's document at once. With 1 MiB, a crowd on a fallen link stalled.
const DIRECT_LEAST: u64 = 64 << 10;
/// A direct lane that waits for repairs gets this many times the window. They delay the acknowledgements
/// that would grow it, and a socket that runs dry does not grow its own.
const LOSSY_GAIN: f64 = 2.0;
/// A rate is remembered for one to two of these, or of 8 round trips, which outlasts a page's pauses.
const MEMORY: Duration = Duration::from_millis(1500);
/// The most round trips that are allowed for TCP's repairs, during which nothing is acknowledged.
const REPAIR_RTTS: u32 = 4;

#[derive(Debug)]
pub(crate) struct OrderedWindow {
    /// The best rates of this period and the last, in bytes a second.
    rates: [f64; 2],
    /// The longest waits for a repair in them.
    pauses: [Duration; 2],
    period_began: Time,
    pub is_direct: bool,
}

impl OrderedWindow {
    pub fn new(now: Time) -> Self {
        Self { rates: [0.0; 2], pauses: [Duration::ZERO; 2], period_began: now, is_direct: false }
    }

    /// Its lane has no first hop, so its own socket pushes back when the way slows.
    pub fn handle_direct(&mut self) {
        self.is_direct = true;
    }

    /// Forgets what is too old.
    pub fn advance(&mut self, rtt: &Rtt, now: Time) {
        let period = MEMORY.max(8 * rtt.min());
        for periods in 1..=2 {
            if now >= self.period_began + periods * period {
                self.rates = [0.0, self.rates[0]];
                self.pauses = [Duration::ZERO, self.pauses[0]];
            }
        }
        if now >= self.period_began + period {
            self.period_began = now;
        }
    }

    /// An acknowledgement has shown this rate, perhaps after a `pause` for a repair.
    pub fn handle_ack(&mut self, rate: f64, pause: Duration, rtt: &Rtt, now: Time) {
        self.advance(rtt, now);
        self.rates[0] = self.rates[0].max(rate);
        self.pauses[0] = self.pauses[0].max(pause);
    }

    /// How much to send between requests for an acknowledgement: about 1/8 of a round trip.
    pub fn ping_bytes(&self, rtt: &Rtt) -> u64 {
        MIN_PACKET.max((self.rate() * (rtt.min() + PACKET_TIME).as_secs_f64() / 8.0) as u64)
    }

    /// The longest recent wait for a repair.
    pub fn longest_pause(&self) -> Duration {
        self.pauses[0].max(self.pauses[1])
    }

    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        self.rates[0].max(self.rates[1])
    }

    /// It triples in each round trip until a queue forms, and then holds two round trips and the repairs.
    pub fn get(&self, rtt: &Rtt, is_frugal: bool) -> u64 {
        let rtts = if rtt.queue() < rtt.min() / 2 { 3 } else { 2 };
        let repairs = (4 * self.longest_pause()).min(REPAIR_RTTS * rtt.min());
        let is_lossy = !repairs.is_zero() && rtt.queue() < 3 * rtt.min() && !is_frugal;
        let rate = if is_lossy && self.is_direct { LOSSY_GAIN * self.rate() } else { self.rate() };
        // Acknowledgements wait behind the peer's bulk on the same lane, whatever this window is.
        let round_trip = if is_frugal { rtt.min() } else { rtt.min() + rtt.way_back.smoothed };
        let window = rate * (rtts * round_trip + repairs + 2 * PACKET_TIME).as_secs_f64();
        let is_crawling = rtt.queue() > MEMORY.max(REPAIR_RTTS * rtt.min());
        let least = if is_frugal || is_crawling {
            // Each acknowledgement of a forwarded lane crosses its first hop's link, so that has fewer.
            let forwarded = ((self.rate() * FRUGAL_ACK_DELAY.as_secs_f64()) as u64)
                .clamp(2 * MIN_PACKET, LEAST);
            if self.is_direct { forwarded / 2 } else { forwarded }
        } else if self.is_direct && rtt.queue() < 3 * rtt.min() {
            DIRECT_LEAST
        } else {
            LEAST
        };
        (window as u64).max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_outlasts_a_pages_pause_but_not_a_long_one() {
        let mut rtt = Rtt::new(Duration::from_millis(100));
        rtt.add(Duration::from_millis(100), None, false, Time::ZERO);
        let mut window = OrderedWindow::new(Time::ZERO);
        window.handle_ack(1e6, Duration::ZERO, &rtt, Duration::from_millis(1400));
        window.advance(&rtt, Duration::from_millis(2400));
        assert_eq!(window.get(&rtt, false), 320_000);
        window.advance(&rtt, Duration::from_millis(4400));
        assert_eq!(window.get(&rtt, false), LEAST);
    }
}
