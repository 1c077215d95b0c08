//! The two congestion controllers that Tollgate's connections run under, reduced to what decides
//! how they share a queue. Windows are in segments, and rates in bytes a second.

use std::collections::VecDeque;
use std::time::Duration;

pub const MSS: usize = 1448;

const INITIAL_WINDOW: f64 = 10.0;

/// What one acknowledgement tells the sender.
pub struct Ack {
    pub now: Duration,
    pub acked: u32,
    pub lost: u32,
    pub in_flight: u32,
    pub min_rtt: Duration,
    pub sample: Option<RateSample>,
}

/// A delivery rate, as in draft-cheng-iccrg-delivery-rate-estimation.
#[derive(Clone, Copy)]
pub struct RateSample {
    pub rate: f64,
    pub is_app_limited: bool,
    /// The segment was sent after the previous round trip ended.
    pub starts_round: bool,
}

pub struct Controller {
    window: f64,
    algorithm: Algorithm,
}

enum Algorithm {
    Cubic(Cubic),
    Bbr(Bbr),
}

impl Default for Controller {
    fn default() -> Self {
        Self { window: INITIAL_WINDOW, algorithm: Algorithm::Cubic(Cubic::default()) }
    }
}

impl Controller {
    pub fn switch_to(&mut self, name: &str) {
        self.algorithm = match name {
            "bbr" => Algorithm::Bbr(Bbr::default()),
            _ => Algorithm::Cubic(Cubic::default()),
        };
    }

    pub fn window(&self) -> u32 {
        self.window as u32
    }

    pub fn pacing_rate(&self) -> Option<f64> {
        match &self.algorithm {
            Algorithm::Bbr(bbr) => bbr.pacing_rate,
            Algorithm::Cubic(_) => None,
        }
    }

    pub fn handle_ack(&mut self, ack: &Ack) {
        self.window = match &mut self.algorithm {
            Algorithm::Cubic(cubic) => cubic.next_window(self.window, ack),
            Algorithm::Bbr(bbr) => bbr.next_window(self.window, ack),
        };
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        if let Algorithm::Cubic(cubic) = &mut self.algorithm
            && self.window > 1.0
        {
            cubic.reduction = Some((now, self.window));
        }
        self.window = 1.0;
    }
}

/// RFC 9438, without HyStart.
#[derive(Default)]
struct Cubic {
    /// When the window was last cut, and from what.
    reduction: Option<(Duration, f64)>,
    is_recovering: bool,
}

impl Cubic {
    const BETA: f64 = 0.7;
    const C: f64 = 0.4;

    fn next_window(&mut self, window: f64, ack: &Ack) -> f64 {
        if ack.sample.is_some_and(|sample| sample.starts_round) {
            self.is_recovering = false;
        }
        if ack.lost > 0 && !self.is_recovering {
            self.is_recovering = true;
            self.reduction = Some((ack.now, window));
            return (window * Self::BETA).max(2.0);
        }
        let acked = f64::from(ack.acked);
        let is_window_used = 2.0 * (f64::from(ack.in_flight) + acked) >= window;
        match self.reduction {
            _ if !is_window_used => window,
            Some((cut_at, peak)) if window >= peak * Self::BETA => {
                let plateau = (peak * (1.0 - Self::BETA) / Self::C).cbrt();
                let target = peak + Self::C * ((ack.now - cut_at).as_secs_f64() - plateau).powi(3);
                // The lower bound is Reno's growth.
                window + acked * ((target - window) / window).max(0.53 / window).min(0.5)
            }
            _ => window + acked,
        }
    }
}

/// BBR version 1, without ProbeRTT or the detection of policers. It does not slow down for loss.
#[derive(Default)]
struct Bbr {
    round: u64,
    /// The highest delivery rate in each recent round trip.
    peaks: VecDeque<(u64, f64)>,
    /// In startup, the last rate that was a gain of a quarter, and the round trips since.
    growth: (f64, u32),
    pacing_rate: Option<f64>,
}

impl Bbr {
    const STARTUP_GAIN: f64 = 2.885;
    const GAIN_CYCLE: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
    const FILTER_ROUNDS: u64 = 10;
    const LEAST_WINDOW: f64 = 4.0;

    fn bandwidth(&self) -> f64 {
        self.peaks.iter().map(|(_, rate)| *rate).fold(0.0, f64::max)
    }

    fn is_starting(&self) -> bool {
        self.growth.1 < 3
    }

    fn observe(&mut self, sample: RateSample) {
        self.round += u64::from(sample.starts_round);
        if sample.is_app_limited && sample.rate < self.bandwidth() {
            return;
        }
        self.peaks.retain(|(round, _)| round + Self::FILTER_ROUNDS > self.round);
        match self.peaks.back_mut() {
            Some((round, peak)) if *round == self.round => *peak = peak.max(sample.rate),
            _ => self.peaks.push_back((self.round, sample.rate)),
        }
        if sample.starts_round && !sample.is_app_limited && self.is_starting() {
            if self.bandwidth() >= 1.25 * self.growth.0 {
                self.growth = (self.bandwidth(), 0);
            } else {
                self.growth.1 += 1;
            }
        }
    }

    fn next_window(&mut self, window: f64, ack: &Ack) -> f64 {
        if let Some(sample) = ack.sample {
            self.observe(sample);
        }
        let rtt = ack.min_rtt.as_secs_f64().max(1e-3);
        let bdp = self.bandwidth() * rtt / MSS as f64;
        let target = if self.is_starting() {
            let rate = self.bandwidth().max(INITIAL_WINDOW * MSS as f64 / rtt);
            self.pacing_rate = Some(Self::STARTUP_GAIN * rate);
            (Self::STARTUP_GAIN * bdp).max(INITIAL_WINDOW)
        } else {
            let phase = (ack.now.as_secs_f64() / rtt) as usize % Self::GAIN_CYCLE.len();
            self.pacing_rate = Some(Self::GAIN_CYCLE[phase] * self.bandwidth().max(MSS as f64));
            2.0 * bdp
        };
        let grown = window + f64::from(ack.acked) - f64::from(ack.lost);
        grown.min(target + Self::LEAST_WINDOW).max(Self::LEAST_WINDOW)
    }
}
