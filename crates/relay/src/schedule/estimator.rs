//! Estimates the link's true rate, so that the queue forms in the scheduler and not in the modem.
//!
//! It works like BBR (draft-ietf-ccwg-bbr), for all of a relay's connections together. `capacity` is
//! the most that they have delivered, and the relay is paced at `gain * capacity`. Once a period the
//! connections each report what they see: the link is *congested* if nearly all of them see queueing delay or heavy loss,
//! since the link is the only part of their paths that they share.
//!
//! - While it is congested the gain is [`DRAIN_GAIN`], which empties the modem's queue. If connections are held up by the network and not
//!   by the pace, `capacity` falls towards what is being delivered.
//! - Otherwise the gain grows: slowly while the reports are split, and else by squaring, so that a relay
//!   with room to spare is not paced at all.
//! - Users' own delay and loss can look like congestion. So in lasting congestion the pace is raised
//!   now and then (or halved, if backlogs have kept the link full), and
//!   reports are ignored while deliveries are growing.

use std::time::Duration;

use tollgate_transport::monitor::{Sample, Sampler};

/// The share of reports that it takes to call the link congested.
const CONGESTED_SHARE: f64 = 0.7;
/// How far under a rate the relay keeps to work off a backlog.
pub(super) const DRAIN_GAIN: f64 = 1.0 - 0.125;
/// The first gain after congestion, and the least growth in deliveries that is not noise. What
/// four periods at this gain add to the modem's queue, one period of draining takes away.
const PROBE_GAIN: f64 = 1.0 + (1.0 - DRAIN_GAIN) / 4.0;
/// In lasting congestion, the last quarter of each cycle of this many periods tries another pace.
const CYCLE_PERIODS: u32 = 12;
const TRIAL_PHASE: u32 = CYCLE_PERIODS * 3 / 4;

/// Rates are in bytes a second, and `now` is the time since any fixed origin.
#[derive(Debug)]
pub(super) struct LinkEstimator {
    capacity: f64,
    gain: f64,
    /// The rates of deliveries and of grants, averaged over about two periods.
    delivery_rate: f64,
    grant_rate: f64,
    /// The part of deliveries that took no quanta (framing, handshakes, ledger requests), averaged over a cycle.
    overhead_rate: f64,
    /// Congested periods in a row.
    congested_periods: u32,
    period: Period,
}

#[derive(Debug, Default)]
struct Period {
    began: Duration,
    delivered: u64,
    granted: f64,
    /// For how long connections were waiting for quanta.
    waited: Duration,
    reports: u32,
    congested: u32,
    /// The congested reports of connections that were backlogged.
    backlogged: u32,
}

impl LinkEstimator {
    pub fn new(now: Duration) -> Self {
        Self {
            capacity: 0.0,
            gain: f64::INFINITY,
            delivery_rate: 0.0,
            grant_rate: 0.0,
            overhead_rate: 0.0,
            congested_periods: 0,
            period: Period { began: now, ..Period::default() },
        }
    }

    /// The best guess at the link's rate. It is low until the link has once been full.
    pub fn capacity(&self) -> f64 {
        self.capacity.max(super::round_robin::SLOWEST_RATE)
    }

    /// The rate to send payload at. It is infinite while the link has room.
    pub fn pace(&self) -> f64 {
        self.gain * self.payload_capacity()
    }

    /// A rate at which the modem's queue empties.
    pub fn draining_pace(&self) -> f64 {
        DRAIN_GAIN * self.payload_capacity()
    }

    fn payload_capacity(&self) -> f64 {
        self.capacity() - self.overhead_rate.clamp(0.0, self.capacity() / 2.0)
    }

    pub fn handle_grant(&mut self, bytes: f64) {
        self.period.granted += bytes;
    }

    pub fn handle_wait(&mut self, time: Duration) {
        self.period.waited += time;
    }

    pub fn is_congested(&self) -> bool {
        self.congested_periods > 0
    }

    /// Others have measured the link at this rate.
    pub fn handle_score(&mut self, rate: f64) {
        if !self.is_congested() {
            self.capacity = self.capacity.max(rate);
        }
    }

    pub fn handle_sample(&mut self, sample: Sample, now: Duration) {
        self.advance(now);
        self.period.delivered += sample.delivered;
        let Some(vote) = sample.signal else { return };
        self.period.reports += 1;
        if vote.is_congested {
            self.period.congested += 1;
            self.period.backlogged += u32::from(vote.is_backlogged);
        }
    }

    /// Judges the period, if it is over.
    pub fn advance(&mut self, now: Duration) {
        let length = now.saturating_sub(self.period.began);
        if length < Sampler::PERIOD {
            return;
        }
        let period =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        let rate = period.delivered as f64 / length.as_secs_f64();
        self.delivery_rate = self.delivery_rate.midpoint(rate);
        let grant_rate = period.granted / length.as_secs_f64();
        // While it is the scheduler that holds connections up, they say nothing against the estimate.
        let was_paced = period.waited > length / 2;
        let overhead_rate = rate - grant_rate;
        self.overhead_rate += (overhead_rate - self.overhead_rate) / f64::from(CYCLE_PERIODS);
        self.grant_rate = self.grant_rate.midpoint(grant_rate);
        // Acknowledgements come in lumps, and show no rate higher than the one that was sent at.
        let sending_rate = self.grant_rate + self.overhead_rate.max(0.0);
        let shown = self.delivery_rate.min(sending_rate);
        let is_growing = shown > PROBE_GAIN * self.capacity;
        self.capacity = self.capacity.max(shown);

        let share = |reports: u32| f64::from(reports) / f64::from(period.reports.max(1));
        // One connection alone cannot tell the link from the rest of its path.
        let congested =
            if period.congested > 1 && !is_growing { share(period.congested) } else { 0.0 };
        if congested >= CONGESTED_SHARE {
            if !was_paced {
                self.capacity -=
                    share(period.backlogged) * (self.capacity - self.delivery_rate).max(0.0);
            }
            let phase = self.congested_periods % CYCLE_PERIODS;
            if phase == 0 && self.congested_periods > 0 && sending_rate > self.capacity {
                // The trial sent more and delivered no more, so this is all that the link carries now.
                self.capacity = self.capacity.min(self.delivery_rate);
            }
            if phase < TRIAL_PHASE {
                self.gain = DRAIN_GAIN;
            } else if phase == TRIAL_PHASE {
                // If draining has not even dented deliveries, the congestion is real and the backlog large.
                let is_still_full = share(period.backlogged) > 0.5
                    && self.delivery_rate > DRAIN_GAIN.midpoint(1.0) * self.capacity;
                self.gain = if is_still_full { DRAIN_GAIN / 2.0 } else { 1.0 / DRAIN_GAIN };
            }
            self.congested_periods += 1;
        } else {
            let step = if congested > 1.0 - CONGESTED_SHARE { PROBE_GAIN } else { self.gain };
            self.gain = (self.gain * step).max(PROBE_GAIN);
            self.congested_periods = 0;
        }
        tracing::trace!(rate, self.capacity, self.gain, ?period, "judged the link");
    }
}
