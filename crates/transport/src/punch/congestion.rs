//! Congestion control for a relay's QUIC connections: quinn's BBR, held to what is being acknowledged.
//!
//! Quinn estimates bandwidth from the gap between two acknowledgements and never lowers it, so its
//! window can grow to many times the path's. And its statistics do not count acknowledged bytes, which
//! the relay's link estimator needs.
//!
//! Quinn also paces by the window, and not by BBR's rate. Behind a short queue, a window of two
//! bandwidth-delay products then loses almost half of what it sends. So losses cut it, as far as one.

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
/// A loss is repaired within this many, even if the packet is lost again.
const REPAIR_ROUNDS: usize = 2;
/// Each round adds this to the gain, and takes off the share that it lost. They balance at about 2% loss.
const GAIN_STEP: f64 = 1.0 / 48.0;
/// If cuts cost this much of the bandwidth, the losses are probably the path's own, and the gain is restored.
const NEEDLESS_CUT: f64 = 1.0 / 8.0;
/// BBR's test of a slow start that is still finding room.
const GROWTH: f64 = 1.25;
/// QUIC's default `max_ack_delay`, which a window has to cover too.
const ACK_DELAY: Duration = Duration::from_millis(25);

/// Makes the controllers of one connection, and shows what they know.
#[derive(Clone, Debug, Default)]
pub(super) struct Gauges {
    acked: Arc<AtomicU64>,
    buffered: Arc<AtomicU64>,
}

impl Gauges {
    pub fn acked(&self) -> u64 {
        self.acked.load(Relaxed)
    }

    /// What quinn has to buffer: the congestion window, and acknowledged bytes that wait behind a loss.
    pub fn buffered(&self) -> u64 {
        self.buffered.load(Relaxed).max(INITIAL_WINDOW)
    }
}

impl ControllerFactory for Gauges {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = BbrConfig::default();
        config.initial_window(INITIAL_WINDOW);
        Box::new(Bounded {
            bbr: Arc::new(config).build(now, mtu),
            gauges: (*self).clone(),
            bound: WindowBound::new(now),
        })
    }
}

struct Bounded {
    bbr: Box<dyn Controller>,
    gauges: Gauges,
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
        self.gauges.acked.fetch_add(bytes, Relaxed);
        self.bound.handle_ack(bytes, rtt.min(), now);
        self.gauges.buffered.store(self.bound.window + self.bound.behind_losses(), Relaxed);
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
        self.bound.round_lost += lost_bytes;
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
            gauges: self.gauges.clone(),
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
    round_lost: u64,
    /// From 1 to [`WINDOW_GAIN`].
    gain: f64,
    /// The most that a round has delivered since the gain was last restored.
    peak: f64,
    /// What each recent round had acknowledged and lost, oldest first.
    recent: VecDeque<(u64, u64)>,
    /// What each recent round delivered in one round trip's time.
    delivered: VecDeque<f64>,
}

impl WindowBound {
    fn new(now: Instant) -> Self {
        Self {
            window: INITIAL_WINDOW,
            round_began: now,
            round_bytes: 0,
            round_lost: 0,
            gain: WINDOW_GAIN,
            peak: 0.0,
            recent: VecDeque::new(),
            delivered: VecDeque::new(),
        }
    }

    fn handle_ack(&mut self, bytes: u64, min_rtt: Duration, now: Instant) {
        let round_trip = min_rtt + ACK_DELAY;
        let length = now.saturating_duration_since(self.round_began);
        if length >= round_trip {
            self.end_round(round_trip.div_duration_f64(length));
            self.round_began = now;
        }
        self.round_bytes += bytes;
        // The round so far counts too, so that the window doubles in each round trip of a slow start.
        let best = self.best().max(self.round_bytes as f64);
        let window = self.gain * best + (self.gain - 1.0) * INITIAL_WINDOW as f64;
        self.window = INITIAL_WINDOW.max(window as u64);
    }

    /// `share` is the part of the round that one round trip took.
    fn end_round(&mut self, share: f64) {
        self.recent.push_back((self.round_bytes, self.round_lost));
        if self.recent.len() > REPAIR_ROUNDS {
            self.recent.pop_front();
        }
        let acked = std::mem::take(&mut self.round_bytes) as f64;
        let lost = std::mem::take(&mut self.round_lost) as f64;
        let before = self.best();
        self.delivered.push_front(share * acked);
        self.delivered.truncate(ROUNDS);
        let best = self.best();
        self.peak = self.peak.max(best);
        if best >= GROWTH * before || best < (1.0 - NEEDLESS_CUT) * self.peak {
            self.gain = WINDOW_GAIN;
            self.peak = best;
        } else {
            let cut = self.gain * acked / (acked + lost).max(1.0);
            self.gain = (cut + GAIN_STEP).clamp(1.0, WINDOW_GAIN);
        }
    }

    /// About how many bytes have been acknowledged since a loss that may not be repaired yet.
    fn behind_losses(&self) -> u64 {
        let rounds = self.recent.iter().copied().chain([(self.round_bytes, self.round_lost)]);
        rounds.skip_while(|&(_, lost)| lost == 0).map(|(acked, _)| acked).sum()
    }

    fn best(&self) -> f64 {
        self.delivered.iter().copied().fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares of a link of 8 Mbps that a download fills, and of its bytes that it loses, 240 ms away.
    fn fill_and_loss(queue_ms: f64, own_loss: f64) -> (f64, f64) {
        let min_rtt = Duration::from_millis(240);
        let mut now = Instant::now();
        let mut bound = WindowBound::new(now);
        let mut delivered = 0.0;
        let mut lost = 0.0;
        for ms in 0..60_000 {
            now += Duration::from_millis(1);
            let window = bound.window as f64;
            let sent = window / (window / 1_000.0).clamp(240.0, 240.0 + queue_ms);
            let acked = sent.min(1_000.0) * (1.0 - own_loss);
            bound.round_lost += (sent - acked) as u64;
            bound.handle_ack(acked as u64, min_rtt, now);
            if ms >= 10_000 {
                delivered += acked;
                lost += sent - acked;
            }
        }
        (delivered / 50e6, lost / (delivered + lost))
    }

    #[test]
    fn a_download_fills_a_link_with_a_short_queue_and_loses_little() {
        let (fill, loss) = fill_and_loss(40.0, 0.0);
        assert!(fill > 0.99 && loss < 0.03, "{fill}, {loss}");
    }

    #[test]
    fn a_paths_own_losses_cost_little_more_than_themselves() {
        for loss in [0.01, 0.05, 0.1, 0.12, 0.15, 0.25] {
            let (fill, _) = fill_and_loss(400.0, loss);
            assert!(fill > 0.85 * (1.0 - loss), "{fill} at {loss}");
        }
    }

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
