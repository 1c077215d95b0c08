//! One direction of a link: a bottleneck with a drop-tail queue, then delay, jitter and loss.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tollgate_mux::Time;

/// IP, UDP and the seal.
const HEADER_BYTES: usize = 52;
/// The queue holds this much however slow the link is.
const LEAST_QUEUE_BYTES: f64 = 24_000.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub mbps: f64,
    pub rtt_ms: u64,
    pub queue_ms: u64,
    /// The share of packets that are lost, and the mean length of a run of them.
    pub loss: f64,
    pub burst: f64,
    /// Packets are held up to this long, in order, as a radio link holds them.
    pub jitter_ms: u64,
    /// The share of packets that are overtaken for 10 ms, and that arrive twice.
    pub reordered: f64,
    pub duplicated: f64,
    /// A token bucket drops what exceeds `mbps`, and nothing queues.
    pub is_policed: bool,
    /// The bucket lets a packet pass only if it has tokens for all of it, so short ones mostly do.
    pub spares_short: bool,
    /// The path's MTU, if it is short.
    pub longest_packet: Option<usize>,
}

impl Conditions {
    pub fn new(mbps: f64, rtt_ms: u64, loss: f64) -> Self {
        Self { mbps, rtt_ms, loss, queue_ms: 100, burst: 1.0, ..Self::default() }
    }

    pub fn rtt(&self) -> Duration {
        Duration::from_millis(self.rtt_ms)
    }
}

#[derive(Debug)]
pub struct Wire {
    pub conditions: Conditions,
    free_at: Time,
    held_until: Time,
    is_losing: bool,
    pub offered_bytes: u64,
}

impl Wire {
    pub fn new(conditions: Conditions) -> Self {
        let (free_at, held_until) = (Time::ZERO, Time::ZERO);
        Self { conditions, free_at, held_until, is_losing: false, offered_bytes: 0 }
    }

    pub fn queue(&self, now: Time) -> Duration {
        self.free_at.saturating_sub(now)
    }

    /// When a packet that is sent now arrives, unless the queue is full. Nothing is lost at random.
    pub fn pass(&mut self, bytes: usize, now: Time, rng: &mut StdRng) -> Option<Time> {
        let Conditions { mbps, queue_ms, jitter_ms, is_policed, .. } = self.conditions;
        let rate = mbps * 125_000.0;
        let wait = self.queue(now).as_secs_f64();
        self.offered_bytes += bytes as u64;
        let is_too_long =
            self.conditions.longest_packet.is_some_and(|most| bytes + HEADER_BYTES > most);
        let held = wait * rate + if self.conditions.spares_short { bytes as f64 } else { 0.0 };
        if is_too_long || wait > queue_ms as f64 / 1000.0 && held > LEAST_QUEUE_BYTES {
            return None;
        }
        self.free_at = now + Duration::from_secs_f64(wait + (bytes + HEADER_BYTES) as f64 / rate);
        let arrival = if is_policed { now } else { self.free_at } + self.conditions.rtt() / 2;
        if arrival > self.held_until {
            self.held_until =
                arrival + Duration::from_micros(rng.random_range(0..=1000 * jitter_ms));
        }
        Some(self.held_until)
    }

    /// Whether the next packet is lost, in a Gilbert-Elliott model.
    pub fn loses(&mut self, rng: &mut StdRng) -> bool {
        let Conditions { loss, burst, .. } = self.conditions;
        let goes_on = (1.0 - 1.0 / burst).max(loss);
        let begins = if loss < 1.0 { loss * (1.0 - goes_on) / (1.0 - loss) } else { 1.0 };
        self.is_losing = rng.random_bool(if self.is_losing { goes_on } else { begins });
        self.is_losing
    }
}

/// A download by CUBIC (RFC 9438), which fills any queue.
#[derive(Debug, Default)]
pub struct Cubic {
    /// When each packet in flight is acknowledged or missed, when it was sent, and whether it arrived.
    flight: std::collections::VecDeque<(Time, Time, bool)>,
    window: f64,
    /// The last loss, and the window then.
    epoch: Option<(Time, f64)>,
    pub delivered_bytes: u64,
}

impl Cubic {
    const SEGMENT: usize = 1448;

    pub fn step(&mut self, wire: &mut Wire, now: Time, rng: &mut StdRng) {
        while let Some((_, sent_at, has_arrived)) = self.flight.pop_front_if(|sent| sent.0 <= now) {
            self.delivered_bytes += u64::from(has_arrived) * Self::SEGMENT as u64;
            if !has_arrived && self.epoch.is_none_or(|(began, _)| sent_at > began) {
                self.epoch = Some((now, self.window));
            }
            self.window = self.epoch.map_or(self.window + 1.0, |(began, peak)| {
                let past_plateau = (now - began).as_secs_f64() - (0.75 * peak).cbrt();
                peak + 0.4 * past_plateau.powi(3)
            });
        }
        while (self.flight.len() as f64) < self.window.max(2.0) {
            let arrival = wire.pass(Self::SEGMENT, now, rng);
            let answer = arrival.map_or(now, |arrival| arrival + wire.conditions.rtt() / 2);
            self.flight.push_back((answer, now, arrival.is_some()));
        }
    }
}
