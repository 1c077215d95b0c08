//! A congestion controller that bears random loss and yields to queues.
//!
//! It estimates bandwidth and least round trip as BBR does, and keeps
//! `bandwidth x (least round trip + target queue) / (1 - loss)` in flight.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::config::PACKET_BYTES;

const PACKET: f64 = PACKET_BYTES as f64;
const FIRST_WINDOW: f64 = 32.0 * PACKET;
/// Loss above this is taken for congestion.
const RANDOM_LOSS: f64 = 0.12;
const STARTUP_GAIN: f64 = 2.5;
const PROBE_GAIN: f64 = 1.25;
const BANDWIDTH_ROUNDS: usize = 6;
const LEAST_RTT_LIFETIME: Duration = Duration::from_secs(10);
/// The pacer sends this much at a time.
const BURST: Duration = Duration::from_millis(4);
/// How late the pacer may be woken and still catch up.
const CATCH_UP: Duration = Duration::from_millis(20);
/// A queue this long is congestion, whatever is lost.
const LONG_QUEUE: Duration = Duration::from_millis(80);

#[derive(Debug, Clone, Copy)]
struct Sent {
    number: u64,
    at: Instant,
    delivered: u64,
    delivered_at: Instant,
    flight_began: Instant,
}

#[derive(Debug, Default)]
struct Round {
    rate: f64,
    acked: u64,
    lost: u64,
    was_limited: bool,
    least_queue: Option<Duration>,
}

#[derive(Debug)]
pub(crate) struct Controller {
    sent: VecDeque<Sent>,
    pub in_flight: u64,
    delivered: u64,
    /// The last acknowledgement, or the start of a flight.
    pub progress_at: Instant,
    flight_began: Instant,
    round: Round,
    round_began: Instant,
    last_was_limited: bool,
    rates: VecDeque<f64>,
    /// The samples of the last third of a round trip that no later one undercuts, so the least is first.
    rtts: VecDeque<(Instant, Duration)>,
    /// The least ever seen, which a standing queue cannot raise.
    floor_rtt: Duration,
    newest_rtt: Option<Duration>,
    least_rtt: Option<(Duration, Instant)>,
    /// While the queue is drained to measure the least round trip again: since when, and the least so far.
    drain: Option<(Instant, Duration)>,
    pub loss: f64,
    is_overrun: bool,
    is_starting: bool,
    calm_rounds: u32,
    peak: f64,
    slack: Duration,
    dither: f64,
    tokens: f64,
    refilled_at: Instant,
}

impl Controller {
    pub fn new(now: Instant) -> Self {
        Self {
            sent: VecDeque::new(),
            in_flight: 0,
            delivered: 0,
            progress_at: now,
            flight_began: now,
            round: Round::default(),
            round_began: now,
            last_was_limited: false,
            rates: VecDeque::new(),
            rtts: VecDeque::new(),
            floor_rtt: Duration::MAX,
            newest_rtt: None,
            least_rtt: None,
            drain: None,
            loss: 0.0,
            is_overrun: false,
            is_starting: true,
            calm_rounds: 0,
            peak: 0.0,
            slack: Duration::ZERO,
            dither: 0.0,
            tokens: 10.0 * PACKET,
            refilled_at: now,
        }
    }

    pub fn on_sent(&mut self, now: Instant, number: u64, bytes: u64) {
        if self.in_flight == 0 {
            self.progress_at = now;
            self.flight_began = now;
        }
        self.in_flight += bytes;
        self.tokens -= bytes as f64;
        let Self { delivered, progress_at, flight_began, .. } = *self;
        self.sent.push_back(Sent {
            number,
            at: now,
            delivered,
            delivered_at: progress_at,
            flight_began,
        });
    }

    pub fn on_acked(&mut self, now: Instant, sent_at: Instant, number: u64, bytes: u64) {
        self.delivered += bytes;
        self.round.acked += bytes;
        self.progress_at = now;
        self.newest_rtt = Some(now - sent_at);
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.number <= number) {
            if sent.number == number {
                self.flight_began = sent_at;
                let span = (now - sent.delivered_at).max(sent_at - sent.flight_began).as_secs_f64();
                self.round.rate =
                    self.round.rate.max((self.delivered - sent.delivered) as f64 / span.max(1e-5));
            }
        }
    }

    pub fn on_lost(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.saturating_sub(bytes);
        self.round.lost += bytes;
    }

    pub fn on_end_acks(&mut self, now: Instant, in_flight: u64) {
        self.in_flight = in_flight;
        let Some(rtt) = self.newest_rtt.take() else { return };
        let memory = (self.least_rtt() / 3).max(Duration::from_millis(30));
        self.rtts.retain(|(at, other)| *other < rtt && now - *at < memory);
        self.rtts.push_back((now, rtt));
        self.floor_rtt = self.floor_rtt.min(rtt);
        self.track_least_rtt(now, rtt);
        self.round.least_queue = self.round.least_queue.into_iter().chain([self.queue()]).min();
        if self.queue() > self.target_queue() && self.round.acked as f64 > 2.0 * PACKET
            || self.queue() > LONG_QUEUE
        {
            self.is_starting = false;
        }
        if now - rtt >= self.round_began {
            self.end_round(now);
        }
    }

    fn track_least_rtt(&mut self, now: Instant, rtt: Duration) {
        let (least, since) = *self.least_rtt.get_or_insert((rtt, now));
        if rtt <= least + Duration::from_millis(2) {
            self.least_rtt = Some((rtt.min(least), now));
            self.drain = None;
        } else if let Some((began, lowest)) = self.drain {
            self.drain = Some((began, lowest.min(rtt)));
            if now - rtt > began + least {
                self.least_rtt = Some((lowest.min(rtt), now));
                self.drain = None;
            }
        } else if now - since
            > LEAST_RTT_LIFETIME * if self.window() < 4.0 * PACKET { 3 } else { 1 }
        {
            self.drain = Some((now, rtt));
        }
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::take(&mut self.round);
        let span = now - std::mem::replace(&mut self.round_began, now);
        self.dither = (self.dither + 0.618).fract();
        let bytes = (round.acked + round.lost) as f64;
        let loss = round.lost as f64 / bytes.max(1.0);
        self.loss += (loss.min(RANDOM_LOSS) - self.loss) * bytes / (bytes + 400.0 * PACKET);
        // Two standard deviations above the most that counts as random.
        self.is_overrun =
            round.lost as f64 > RANDOM_LOSS * bytes + 2.0 * (RANDOM_LOSS * bytes * PACKET).sqrt();
        self.is_overrun |= round.lost > 0
            && self.window() < 8.0 * PACKET
            && self.least_rtt() + self.queue() > self.floor_rtt + LONG_QUEUE;
        // What a round acknowledges was sent in the round before it.
        let was_limited =
            std::mem::replace(&mut self.last_was_limited, round.was_limited) && round.was_limited;
        let best = self.rates.iter().copied().fold(0.0, f64::max);
        if was_limited {
            // A queue that stays while the rate falls is somebody else's, or is jitter. Yielding to it would starve this lane.
            self.peak = (self.peak * (-span.as_secs_f64() / 10.0).exp()).max(round.rate.min(best));
            let is_starving =
                round.rate < 0.8 * self.peak && !self.is_calm() && !self.is_congested();
            self.slack = if is_starving {
                (self.slack + self.slack / 4 + Duration::from_millis(4)).min(LONG_QUEUE)
            } else {
                self.slack * 7 / 8
            };
        }
        if self.is_congested() && was_limited {
            self.rates.clear();
        }
        // A lower rate is believed only if a queue stood, or packets overflowed: else the sender was slow.
        let was_full = self.is_congested() || round.least_queue > Some(self.target_queue() / 2);
        if (was_limited && was_full) || round.rate > best {
            if self.rates.len() == BANDWIDTH_ROUNDS {
                self.rates.pop_front();
            }
            self.rates.push_back(round.rate);
        }
        if self.is_overrun || !self.is_calm() {
            self.calm_rounds = 0;
        } else if was_limited {
            self.calm_rounds += 1;
        }
        self.is_starting = !self.is_overrun && (self.is_starting || self.calm_rounds >= 4);
    }

    pub fn least_rtt(&self) -> Duration {
        self.least_rtt.map_or(Duration::from_millis(100), |(rtt, _)| rtt)
    }

    fn target_queue(&self) -> Duration {
        (self.least_rtt() / 5).clamp(Duration::from_millis(12), Duration::from_millis(25))
            + self.slack
    }

    fn queue(&self) -> Duration {
        self.rtts.front().map_or(Duration::ZERO, |(_, rtt)| rtt.saturating_sub(self.least_rtt()))
    }

    /// How much longer than the least ever the round trip now takes.
    pub fn delay(&self, now: Instant) -> Duration {
        self.sent
            .front()
            .map_or(Duration::ZERO, |sent| (now - sent.at).saturating_sub(self.floor_rtt))
    }

    pub fn is_congested(&self) -> bool {
        self.is_overrun || self.queue() > LONG_QUEUE + self.slack
    }

    fn is_calm(&self) -> bool {
        self.queue() < self.target_queue() / 3
    }

    /// In bytes a second, with those that will be lost at random.
    pub fn bandwidth(&self) -> f64 {
        let best = self.rates.iter().copied().fold(self.round.rate, f64::max).max(2.0 * PACKET);
        if self.is_overrun {
            best
        } else if self.is_starting && self.calm_rounds < 4 {
            best.max(
                FIRST_WINDOW
                    / STARTUP_GAIN
                    / (self.least_rtt() + self.target_queue()).as_secs_f64(),
            )
        } else {
            best / (1.0 - self.loss)
        }
    }

    fn gain(&self) -> f64 {
        match () {
            () if self.is_starting => STARTUP_GAIN,
            () if self.drain.is_some() || self.is_overrun => 0.85,
            () if self.is_calm() => PROBE_GAIN,
            () => 1.0,
        }
    }

    pub fn window(&self) -> f64 {
        let queue = if self.drain.is_some() { Duration::ZERO } else { self.target_queue() };
        // Each lane keeps this much queued, which makes their shares equal, as in FAST TCP.
        let is_crowded = self.is_overrun
            || self.least_rtt() + self.queue() > self.floor_rtt.saturating_add(LONG_QUEUE);
        let share = if is_crowded { PACKET / 3.0 } else { 3.0 * PACKET };
        (self.gain() * self.bandwidth() * (self.least_rtt() + queue).as_secs_f64() + share)
            .max(1.1 * PACKET)
    }

    fn pace(&self) -> f64 {
        // On a round trip shorter than the queue's target, the window alone limits the queue.
        let short = (self.target_queue() - self.slack).as_secs_f64()
            / self.least_rtt().as_secs_f64().max(1e-3);
        self.bandwidth() * self.gain().max(1.1).max(short) + 2.0 * PACKET
    }

    /// How many packets may go now, or else when to ask again. `Err(None)` waits for an acknowledgement.
    pub fn allowance(&mut self, now: Instant) -> Result<usize, Option<Instant>> {
        if self.round.lost as f64 > self.round.acked as f64 + 6.0 * PACKET {
            self.round.rate = self.round.acked as f64
                / (now - self.round_began).max(self.least_rtt()).as_secs_f64();
            self.rates.clear();
            self.end_round(now);
        }
        let pace = self.pace();
        let bucket = (pace * CATCH_UP.as_secs_f64()).max(2.0 * PACKET);
        self.tokens = (self.tokens + pace * (now - self.refilled_at).as_secs_f64()).min(bucket);
        self.refilled_at = now;
        // Dithered, so that a window of 1.5 packets sends more than one of 1.
        let room = self.window() + self.dither * PACKET - self.in_flight as f64;
        if room < PACKET {
            Err(None)
        } else if self.tokens < PACKET {
            Err(Some(
                now + Duration::from_secs_f64(
                    ((pace * BURST.as_secs_f64()).max(PACKET) - self.tokens) / pace,
                ),
            ))
        } else {
            Ok((room.min(self.tokens) / PACKET) as usize)
        }
    }

    /// Data is waiting that this lane could not take.
    pub fn on_limited(&mut self) {
        self.round.was_limited = true;
    }

    pub fn describe(&self) -> String {
        let (mbps, queue) = (self.bandwidth() * 8e-6, self.queue());
        let (window, gain, least) = (self.window(), self.gain(), self.least_rtt());
        format!(
            "{mbps:.2} Mbps x{gain} flight {}/{window:.0} rtt {least:.0?}+{queue:.0?} loss {:.3}",
            self.in_flight, self.loss
        )
    }
}
