//! What acknowledgements show of a lane: its round trip, its queue and its bandwidth.
//!
//! Rates are sampled as in BBR (draft-cheng-iccrg-delivery-rate-estimation).

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::inbound::MAX_ACK_DELAY;

/// The least round trip is forgotten after one to two of these, in case the route has changed.
pub(crate) const MIN_RTT_PERIOD: Duration = Duration::from_secs(10);
/// The bandwidth is the best of this many rounds.
const ROUNDS: usize = 8;

/// The least sample of this period and the last.
#[derive(Debug, Default)]
struct RecentMin {
    began: Time,
    current: Option<Duration>,
    previous: Option<Duration>,
}

impl RecentMin {
    fn add(&mut self, sample: Duration, period: Duration, now: Time) {
        if now >= self.began + period {
            self.previous = self.current.take().filter(|_| now < self.began + 2 * period);
            self.began = now;
        }
        self.current = Some(self.current.map_or(sample, |least| least.min(sample)));
    }

    fn get(&self) -> Option<Duration> {
        self.current.into_iter().chain(self.previous).min()
    }
}

#[derive(Debug)]
pub(crate) struct Rtt {
    pub latest: Duration,
    pub smoothed: Duration,
    variation: Duration,
    base: RecentMin,
    /// The way out alone, plus an unknown constant: its least, and its least of late.
    outward_base: RecentMin,
    standing: RecentMin,
    /// This end's clock less the peer's, at the first acknowledgement.
    clock_offset: Option<u32>,
    pub way_back: WayBack,
}

/// The part of an ordered lane's delay that its acknowledgements meet. It follows the changes of the peer's
/// clock against this one, and stays within the whole delay, which corrects any drift.
#[derive(Debug, Default)]
pub(crate) struct WayBack {
    clock_offset: Option<u32>,
    latest: Duration,
    pub smoothed: Duration,
}

impl WayBack {
    fn add(&mut self, whole: Duration, clock_offset: u32) -> Duration {
        let before = self.clock_offset.replace(clock_offset).unwrap_or(clock_offset);
        let change = clock_offset.wrapping_sub(before).cast_signed();
        let micros = (self.latest.as_micros() as u64).saturating_add_signed(change.into());
        self.latest = Duration::from_micros(micros).min(whole);
        self.smoothed = (7 * self.smoothed + self.latest) / 8;
        self.latest
    }
}

impl Rtt {
    pub fn new(guess: Duration) -> Self {
        Self {
            latest: guess,
            smoothed: guess,
            variation: guess / 2,
            base: RecentMin::default(),
            outward_base: RecentMin::default(),
            standing: RecentMin::default(),
            clock_offset: None,
            way_back: WayBack::default(),
        }
    }

    /// Unless the lane `may_reroute`, its least round trip never rises. With the peer's `clock`, a
    /// queue on the way back is told from one on the way out, as in LEDBAT (RFC 6817).
    pub fn add(&mut self, sample: Duration, clock: Option<u32>, may_reroute: bool, now: Time) {
        if !self.is_measured() {
            *self = Self::new(sample);
        }
        self.latest = sample;
        self.variation = (3 * self.variation + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (7 * self.smoothed + sample) / 8;
        let least = if may_reroute { sample } else { sample.min(self.min()) };
        self.base.add(least, MIN_RTT_PERIOD, now);
        let outward = clock.map_or(sample, |clock| {
            let offset = (now.as_micros() as u32).wrapping_sub(clock);
            if !may_reroute {
                return sample - self.way_back.add(sample - least, offset);
            }
            let first = *self.clock_offset.get_or_insert(offset);
            sample + Duration::from_micros(first.wrapping_sub(offset).wrapping_add(1 << 31).into())
        });
        let least = self
            .outward_base
            .get()
            .filter(|_| !may_reroute)
            .map_or(outward, |least| least.min(outward));
        self.outward_base.add(least, MIN_RTT_PERIOD, now);
        self.standing.add(outward, self.smoothed / 6, now);
    }

    pub fn is_measured(&self) -> bool {
        self.base.current.is_some()
    }

    pub fn min(&self) -> Duration {
        self.base.get().unwrap_or(self.smoothed)
    }

    /// The delay that every recent packet had, as in Copa. Jitter does not add to it.
    pub fn queue(&self) -> Duration {
        let base = self.outward_base.get().unwrap_or_default();
        self.standing.get().unwrap_or_default().saturating_sub(base)
    }

    pub fn forget_queue(&mut self) {
        self.standing = RecentMin::default();
    }

    pub fn timeout(&self) -> Duration {
        self.smoothed + (4 * self.variation).max(self.smoothed / 4) + MAX_ACK_DELAY
    }
}

/// A lane's state when a packet was sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stamp {
    pub sent_at: Time,
    delivered: u64,
    delivered_at: Time,
    flight_began: Time,
    pub is_app_limited: bool,
}

/// One round trip of packets.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Round {
    /// The best sample, in bytes a second.
    pub rate: f64,
    /// Whether the sender had data for all of some sample.
    pub is_saturated: bool,
    pub acked: u32,
    pub lost: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Bandwidth {
    delivered: u64,
    delivered_at: Time,
    flight_began: Time,
    app_limited_until: u64,
    round_ends: u64,
    pub round: Round,
    /// The newest sample.
    pub latest: f64,
    recent: VecDeque<f64>,
}

impl Bandwidth {
    /// Bytes a second.
    pub fn get(&self) -> f64 {
        self.recent.iter().copied().fold(self.round.rate, f64::max)
    }

    pub fn replace(&mut self, rate: f64) {
        self.recent.clear();
        self.recent.push_back(rate);
    }

    pub fn handle_no_data(&mut self, in_flight: u64) {
        self.app_limited_until = self.delivered + in_flight + 1;
    }

    pub fn stamp(&mut self, in_flight: u64, now: Time) -> Stamp {
        if in_flight == 0 {
            self.delivered_at = now;
            self.flight_began = now;
        }
        Stamp {
            sent_at: now,
            delivered: self.delivered,
            delivered_at: self.delivered_at,
            flight_began: self.flight_began,
            is_app_limited: self.delivered < self.app_limited_until,
        }
    }

    /// Takes an acknowledgement of `bytes`, whose newest packet has `stamp`. Returns a round that ended.
    pub fn handle_ack(
        &mut self,
        bytes: u64,
        stamp: Stamp,
        min_rtt: Duration,
        now: Time,
    ) -> Option<Round> {
        self.delivered += bytes;
        self.delivered_at = now;
        self.flight_began = self.flight_began.max(stamp.sent_at);
        let interval = (now - stamp.delivered_at).max(stamp.sent_at - stamp.flight_began);
        let interval = interval.max(min_rtt).max(Duration::from_micros(1));
        let rate = (self.delivered - stamp.delivered) as f64 / interval.as_secs_f64();
        self.latest = rate;
        self.round.rate = self.round.rate.max(rate);
        self.round.is_saturated |= !stamp.is_app_limited;
        if stamp.delivered < self.round_ends {
            return None;
        }
        self.round_ends = self.delivered;
        Some(std::mem::take(&mut self.round))
    }

    /// Records a round's rate. Unless it `is_limit`, it can only raise the estimate.
    pub fn record(&mut self, rate: f64, is_limit: bool) {
        if is_limit || rate > self.get() {
            self.recent.push_front(rate);
            self.recent.truncate(ROUNDS);
        }
    }
}
