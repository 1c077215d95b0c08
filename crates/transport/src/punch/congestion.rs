//! Congestion control for a relay's QUIC connections: quinn's BBR, held to what is being acknowledged.
//!
//! Quinn estimates bandwidth from the gap between two acknowledgements and never lowers it, so its
//! window can grow to many times the path's. And its statistics do not count acknowledged bytes, which
//! the relay's link estimator needs.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quinn::congestion::{BbrConfig, Controller, ControllerFactory};
use quinn_proto::RttEstimator;

/// As in RFC 9002, section 7.2. Quinn's BBR starts with 200 packets, which is several times a modem's queue.
const INITIAL_WINDOW: u64 = 14_720;

/// The window is at most this many bandwidth-delay products, by the best of this many round trips, as
/// in BBR (draft-ietf-ccwg-bbr).
const WINDOW_GAIN: f64 = 2.0;
const ROUNDS: usize = 10;
/// QUIC's default `max_ack_delay`, which a window has to cover too.
const ACK_DELAY: Duration = Duration::from_millis(25);

/// Makes the controllers of one connection, and counts for them.
#[derive(Clone, Debug, Default)]
pub(super) struct AckCounter(Arc<AtomicU64>);

impl AckCounter {
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl ControllerFactory for AckCounter {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = BbrConfig::default();
        config.initial_window(INITIAL_WINDOW);
        Box::new(Bounded {
            bbr: Arc::new(config).build(now, mtu),
            acked: (*self).clone(),
            bound: WindowBound::new(now),
        })
    }
}

struct Bounded {
    bbr: Box<dyn Controller>,
    acked: AckCounter,
    bound: WindowBound,
}

impl Controller for Bounded {
    fn on_sent(&mut self, now: Instant, bytes: u64, last_packet: u64) {
        self.bbr.on_sent(now, bytes, last_packet);
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.acked.0.fetch_add(bytes, Relaxed);
        self.bound.handle_ack(bytes, rtt.min(), now);
        self.bbr.on_ack(now, sent, bytes, app_limited, rtt);
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight: u64,
        app_limited: bool,
        largest: Option<u64>,
    ) {
        self.bbr.on_end_acks(now, in_flight, app_limited, largest);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.bbr.on_congestion_event(now, sent, is_persistent, lost_bytes);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.bbr.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.bbr.window().min(self.bound.window)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self {
            bbr: self.bbr.clone_box(),
            acked: self.acked.clone(),
            bound: self.bound.clone(),
        })
    }

    fn initial_window(&self) -> u64 {
        self.bbr.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[derive(Clone, Debug)]
struct WindowBound {
    window: u64,
    round_began: Instant,
    round_bytes: u64,
    /// What each recent round delivered in one round trip's time.
    delivered: VecDeque<f64>,
}

impl WindowBound {
    fn new(now: Instant) -> Self {
        Self {
            window: INITIAL_WINDOW,
            round_began: now,
            round_bytes: 0,
            delivered: VecDeque::new(),
        }
    }

    fn handle_ack(&mut self, bytes: u64, min_rtt: Duration, now: Instant) {
        let round_trip = min_rtt + ACK_DELAY;
        let length = now.saturating_duration_since(self.round_began);
        if length >= round_trip {
            let share = round_trip.div_duration_f64(length);
            self.delivered.push_front(share * std::mem::take(&mut self.round_bytes) as f64);
            self.delivered.truncate(ROUNDS);
            self.round_began = now;
        }
        self.round_bytes += bytes;
        // The round so far counts too, so that the window doubles in each round trip of a slow start.
        let best = self.delivered.iter().copied().fold(self.round_bytes as f64, f64::max);
        self.window = INITIAL_WINDOW + (WINDOW_GAIN * best) as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_follows_what_is_acknowledged_up_and_down() {
        let min_rtt = Duration::from_millis(75);
        let mut now = Instant::now();
        let mut bound = WindowBound::new(now);
        for bytes_a_ms in [10_000, 1_000] {
            for _ in 0..2_000 {
                now += Duration::from_millis(1);
                bound.handle_ack(bytes_a_ms, min_rtt, now);
            }
            assert_eq!(bound.window, INITIAL_WINDOW + 2 * 100 * bytes_a_ms);
        }
    }
}
