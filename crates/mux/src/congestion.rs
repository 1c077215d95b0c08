//! How fast a UDP lane sends: its measured bandwidth, as in BBR, steered to keep a short queue.
//!
//! Random loss costs only the packets lost. A queue that stands above its target, or heavy loss,
//! makes the lane believe its latest round instead of its best.

use std::time::Duration;

use crate::Time;
use crate::delivery::{Bandwidth, MIN_RTT_PERIOD, Round, Rtt};
use crate::path::USUAL_DATAGRAM_PACKET;

const PACKET: f64 = USUAL_DATAGRAM_PACKET as f64;
/// Chromium's.
const FIRST_WINDOW: f64 = 32.0 * PACKET;
const MIN_RATE: f64 = 1.5 * PACKET;
const STARTUP_GAIN: f64 = 2.5;
const PROBE_GAIN: f64 = 1.25;
/// The gain on an empty queue between probes, which makes up for that much random loss.
const CRUISE_GAIN: f64 = 1.08;
/// A probe has found room if the bandwidth rose by this factor.
const GROWTH: f64 = 1.1;
/// It has not, if this many rounds pass first.
const FLAT_ROUNDS: u32 = 3;
const ROUNDS_BETWEEN_PROBES: u32 = 8;
/// Each lane keeps so many packets queued, unless they would wait longer than so many seconds.
const OWN_PACKETS: f64 = 6.0;
const LONGEST_OWN_QUEUE: f64 = 0.05;
/// The most that the target rises for another sender, in seconds, and the part of that which a round keeps.
const MOST_SLACK: f64 = 0.15;
const SLACK_KEPT: f64 = 0.95;
const LONG_RUN: u64 = 4;
const LONG_QUEUE: Duration = Duration::from_millis(200);
/// Timers are no finer than 1 ms, so the pacer lets this much go at once.
const BURST: Duration = Duration::from_millis(2);
/// A sender that was woken late may make up for this much.
const CATCH_UP: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(crate) struct Congestion {
    is_starting: bool,
    /// Until a round has filled the path, its samples say little, and the first window is a floor.
    has_filled: bool,
    /// The highest and the lowest queue of this round, as parts of the target.
    most_pressure: f64,
    least_pressure: f64,
    was_congested: bool,
    plateau: f64,
    flat_rounds: u32,
    climbs: u32,
    /// After a timeout, the window grows back from nothing, as in slow start.
    recovery_window: f64,
    /// What is added to the target beside a sender that fills the queue, in seconds.
    slack: f64,
    slow_rounds: u32,
    last_queue: f64,
    /// The last round's rate, if a queue stood all through it. The best of several would then be too much.
    share: Option<f64>,
    /// When everything sent so far will have left, at the pacing rate.
    paced_until: Time,
    pub rate: f64,
    pub window: u64,
}

impl Congestion {
    pub fn new(rtt: &Rtt, now: Time) -> Self {
        let mut congestion = Self {
            is_starting: true,
            has_filled: false,
            most_pressure: 0.0,
            was_congested: false,
            plateau: 0.0,
            flat_rounds: 0,
            climbs: 0,
            recovery_window: f64::INFINITY,
            slack: 0.0,
            slow_rounds: 0,
            least_pressure: f64::INFINITY,
            last_queue: 0.0,
            share: None,
            paced_until: now,
            rate: 0.0,
            window: 0,
        };
        congestion.update(&Bandwidth::default(), rtt, now);
        congestion
    }

    /// The queue to aim for, in seconds. A slow lane aims higher, so lanes that share a link
    /// converge on equal rates, as in FAST TCP.
    fn target(&self, bandwidth: f64, rtt: &Rtt) -> f64 {
        let packet_time = PACKET / bandwidth.max(MIN_RATE);
        let own = (OWN_PACKETS * packet_time).min(LONGEST_OWN_QUEUE).max(packet_time / 3.0);
        0.004 + rtt.min().as_secs_f64() / 12.0 + own + self.slack
    }

    /// A queue that stays above the target while this lane slows down is another sender's. Yielding
    /// to it would starve this lane, so the target follows it up, and sinks back slowly.
    fn track_slack(&mut self, queue: f64, target: f64, round: Round) {
        let is_draining = queue < 0.9 * std::mem::replace(&mut self.last_queue, queue);
        let is_held_down = queue > target && round.is_saturated && !is_draining;
        self.slow_rounds = if is_held_down { self.slow_rounds + 1 } else { 0 };
        if queue < self.slack / 4.0 {
            // The queue empties when lanes drain it together, so it was theirs.
            self.slack /= 2.0;
        } else if self.slow_rounds >= 2 && 8 * (round.lost + 1) < round.acked {
            // Not in a lane of a few packets a round, whose crowd would only overflow a longer queue.
            self.slack = (self.slack + queue - target).min(MOST_SLACK);
        } else if queue <= target || round.acked < 8 {
            self.slack *= SLACK_KEPT;
        }
    }

    pub fn handle_ack(
        &mut self,
        bytes: u64,
        round: Option<Round>,
        bandwidth: &mut Bandwidth,
        rtt: &Rtt,
        now: Time,
    ) {
        let target = self.target(self.share.unwrap_or(bandwidth.get()), rtt);
        let pressure = rtt.queue().as_secs_f64() / target;
        // With no queue at all, the link has not shrunk: it was only silent for a while.
        let growth = if rtt.queue() < rtt.min() / 16 {
            3.0
        } else {
            (1.0 - pressure / 2.0).max(0.0).powi(2)
        };
        self.recovery_window += growth * bytes as f64;
        self.least_pressure = self.least_pressure.min(pressure);
        self.most_pressure = self.most_pressure.max(pressure);
        // A queue that was already full at the first ping shows only as loss.
        let is_spilling =
            bandwidth.round.lost >= 4 && 6 * bandwidth.round.lost > bandwidth.round.acked;
        if pressure > 1.0 || is_spilling {
            self.climbs = 0;
            self.is_starting &= !bandwidth.round.is_saturated;
        }
        if let Some(round) = round {
            let is_overrun = round.lost >= 4 && 3 * round.lost > round.acked;
            let is_congested = round.is_saturated && (is_overrun || pressure > 2.0);
            // One such round may be a pause of either host.
            let is_repeated = std::mem::replace(&mut self.was_congested, is_congested);
            // Lanes that each remember having the link alone would overflow it with every page.
            let has_overflowed =
                self.most_pressure > 1.5 && round.lost >= 4 && 16 * round.lost > round.acked;
            if is_congested && is_repeated || has_overflowed {
                bandwidth.replace(round.rate);
                self.is_starting = false;
                self.has_filled = true;
                self.plateau = round.rate;
                self.flat_rounds = FLAT_ROUNDS;
                self.climbs = 0;
            } else {
                // Only a round that met the path's limit is evidence that the bandwidth has fallen.
                let has_met_limit = self.most_pressure > 0.5 || 8 * round.lost > round.acked;
                bandwidth.record(round.rate, round.is_saturated && has_met_limit);
                self.track_growth(bandwidth.get(), round.is_saturated);
            }
            self.most_pressure = 0.0;
            let least_pressure = std::mem::replace(&mut self.least_pressure, f64::INFINITY);
            self.share = (round.is_saturated && least_pressure > 0.5).then_some(round.rate);
            self.track_slack(least_pressure * target, target + 0.15 * (target - self.slack), round);
        }
        self.update(bandwidth, rtt, now);
    }

    fn track_growth(&mut self, bandwidth: f64, is_saturated: bool) {
        self.plateau = self.plateau.min(bandwidth);
        if bandwidth > GROWTH * self.plateau {
            self.plateau = bandwidth;
            self.flat_rounds = 0;
            self.climbs += 1;
            self.is_starting |= self.climbs > FLAT_ROUNDS;
        } else if is_saturated {
            self.flat_rounds += 1;
            if self.flat_rounds >= FLAT_ROUNDS {
                self.is_starting = false;
                self.has_filled = true;
                self.climbs = 0;
            }
        }
    }

    /// A packet that was given up has arrived after all.
    pub fn handle_false_loss(&mut self, bytes: u64) {
        self.recovery_window += bytes as f64;
    }

    /// Takes a run of `lost` packets in a row. Behind a long queue, a long run means that the link has shrunk.
    pub fn handle_run(&mut self, lost: u64, rtt: &Rtt) {
        let queue = rtt.latest.saturating_sub(rtt.min());
        if lost >= LONG_RUN && queue > rtt.min().max(LONG_QUEUE) {
            self.handle_collapse();
        }
    }

    /// Each first ping that is lost halves the first window, since the link may be crowded.
    pub fn handle_probe_lost(&mut self) {
        self.recovery_window = self.recovery_window.min(FIRST_WINDOW) / 2.0;
    }

    pub fn handle_collapse(&mut self) {
        self.recovery_window = PACKET;
        self.window = PACKET as u64;
    }

    fn update(&mut self, bandwidth: &Bandwidth, rtt: &Rtt, now: Time) {
        let min_rtt = rtt.min().as_secs_f64().max(1e-4);
        let floor = if self.has_filled { MIN_RATE } else { FIRST_WINDOW / 2.0 / min_rtt };
        let queue = rtt.queue().as_secs_f64();
        let share = self.share.filter(|&share| queue > self.target(share, rtt) / 4.0);
        let bandwidth = share.unwrap_or(bandwidth.get().max(floor));
        let target = self.target(bandwidth, rtt);
        // Emptying the queue now and then keeps the least round trip true. Lanes on one clock do it together.
        let since_drain = now.as_secs_f64() % (MIN_RTT_PERIOD / 2).as_secs_f64();
        let is_draining =
            since_drain < (3.0 * target).min(min_rtt + 2.0 * self.slack) && queue > target / 8.0;
        // A sender that fills the queue takes whatever room is not claimed at once.
        let is_probing = self.flat_rounds < FLAT_ROUNDS
            || self.slack > target / 4.0
            || self.flat_rounds.is_multiple_of(ROUNDS_BETWEEN_PROBES);
        let gain = if self.is_starting {
            STARTUP_GAIN
        } else if is_draining {
            0.5
        } else if queue > target {
            (1.0 - (queue - target) / (2.0 * (min_rtt + queue))).max(0.5)
        } else if is_probing && queue < target / 2.0 {
            PROBE_GAIN
        } else {
            CRUISE_GAIN - (CRUISE_GAIN - 1.0) * queue / target
        };
        self.rate = (gain * bandwidth).max(MIN_RATE);
        // The rate reacts a round trip late, so the window bounds the queue meanwhile. It allows for
        // acknowledgements that are held up by jitter, or by a queue on their own way.
        let held_up = (rtt.smoothed.as_secs_f64() - min_rtt - queue).max(0.0);
        let flight = match () {
            () if self.is_starting => 2.0 * min_rtt + target,
            () if self.flat_rounds < FLAT_ROUNDS
                || self.share.is_none() && queue < target / 4.0 =>
            {
                PROBE_GAIN * min_rtt + 2.0 * target
            }
            () => CRUISE_GAIN * min_rtt + 1.5 * target,
        };
        let window = bandwidth * (flight + 3.0 * held_up);
        self.window = window.min(self.recovery_window).max(PACKET) as u64;
    }

    /// When the pacer lets the next packet go.
    pub fn next_send(&self) -> Time {
        self.paced_until.saturating_sub(BURST)
    }

    pub fn handle_sent(&mut self, bytes: u64, now: Time) {
        self.paced_until = self.paced_until.max(now.saturating_sub(CATCH_UP))
            + Duration::from_secs_f64(bytes as f64 / self.rate);
    }
}
