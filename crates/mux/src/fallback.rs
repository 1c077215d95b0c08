//! Moves a session from UDP to TLS when a firewall cuts or throttles only UDP.
//!
//! Both cross the same links. So UDP is suspected when it stalls, queues or loses much while a ping
//! by TLS meets no queue. A stall ends its use at once. Otherwise both carry bulk for a trial, and
//! UDP is set aside if TLS is twice as fast. It is also set aside when it drops [every long packet](crate::black_hole).
//!
//! On a fast path with no loss, bulk also goes by TLS, which is as fast there for half the CPU.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::black_hole::BlackHoleWatch;
use crate::lane::{Carrier, Counts, Lane, Role};
use crate::{LaneId, Time};

/// How often a busy UDP lane is looked at, and how long after a look that cost a ping.
const LOOK: Duration = Duration::from_secs(2);
const LOOK_AFTER_PING: Duration = Duration::from_secs(10);
/// TLS is pinged after this long, or a NAT would forget it while UDP carries everything.
const KEEPALIVE: Duration = Duration::from_secs(20);
/// How long a trial's verdict stands.
const VERDICT: Duration = Duration::from_secs(60);
/// Long enough for TCP's slow start.
const TRIAL_RTTS: u32 = 16;
/// A trial in which TLS carried less had no bulk to compare by.
const LEAST_TRIAL_BYTES: u64 = 64 << 10;
/// More than the worst random loss that is designed for.
const SUSPECT_LOSS: f64 = 0.08;
/// Fewer losses between two looks say nothing.
const SUSPECT_LOSSES: u64 = 4;
/// A lane that delivers more between two looks is judged by its mean loss, which one overflow hardly moves.
const TRICKLE_BYTES: u64 = 128 << 10;
/// A queue that TLS meets explains a stall of UDP for no more than so many of TLS's round trips.
const EXPLAINED_RTTS: u32 = 3;
const SUSPECT_QUEUE: Duration = Duration::from_millis(30);
/// A faster lane has such a queue only for moments, and is not worth a trial. In bytes a second.
const SUSPECT_RATE: f64 = 500_000.0;
/// Above this many bytes a second, and below this loss, bulk is left to TLS.
const FAST_RATE: f64 = 25_000_000.0;
const FAST_LOSS: f64 = 0.005;

/// Which carrier has the bulk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Preference {
    #[default]
    Udp,
    Both,
    /// UDP keeps the urgent packets.
    TlsForBulk,
    Tls,
}

#[derive(Debug, Default)]
pub(crate) struct Fallback {
    verdict: Preference,
    /// When the verdict is next reviewed.
    until: Time,
    /// UDP has won a trial, so until then only heavy loss brings another.
    cleared_until: Time,
    /// Whether it was at the last look. One look may fall in a lane's startup.
    is_suspect: bool,
    /// The totals of UDP and of TLS at the last look.
    counts: [Counts; 2],
    /// When TLS was pinged, if that has not been answered.
    asked_at: Option<Time>,
    /// The stall of UDP for which it was, and what has come of it.
    stall: Option<(Time, Stall)>,
}

#[derive(Clone, Copy, Debug)]
enum Stall {
    /// TLS has not answered either.
    Shared,
    /// TLS has answered through a queue, which may hold up UDP until then.
    Queued(Time),
    OnlyUdp,
}

impl Fallback {
    pub fn preference(&self) -> Preference {
        if matches!(self.stall, Some((_, Stall::OnlyUdp))) { Preference::Tls } else { self.verdict }
    }

    pub fn update(&mut self, lanes: &mut BTreeMap<LaneId, Lane>, now: Time) {
        let (mut udp, mut tls) = (None, None::<&mut Lane>);
        for lane in lanes.values_mut() {
            match lane.carrier {
                Carrier::Datagram => udp = Some(lane),
                Carrier::Ordered if lane.role != Role::Main => {}
                Carrier::Ordered if !lane.is_stalled() || tls.is_none() => tls = Some(lane),
                Carrier::Ordered => {}
            }
        }
        let (Some(udp), Some(tls)) = (udp, tls) else {
            *self = Self::default();
            return;
        };
        tls.wants_ping |= now > tls.heard_at + KEEPALIVE && tls.packets_in_flight() == 0;
        let collapsed_at = udp.collapsed_since();
        if self.stall.map(|(since, _)| since) != collapsed_at {
            self.stall = collapsed_at.map(|since| (since, Stall::Shared));
            if collapsed_at.is_some() {
                self.ask(tls, now);
            }
        }
        if self.asked_at.take_if(|at| tls.newest_acked_at >= *at).is_some() {
            let queue = tls.rtt.latest.saturating_sub(tls.rtt.min());
            if let Some((since, stall)) = &mut self.stall {
                let is_free = queue < SUSPECT_QUEUE.max(tls.rtt.min() / 2);
                let until = *since + EXPLAINED_RTTS * tls.rtt.latest;
                *stall = if is_free { Stall::OnlyUdp } else { Stall::Queued(until) };
            } else if self.verdict == Preference::Udp && 3 * queue < udp.rtt.queue() {
                self.begin_trial(tls, now);
            }
        }
        if let Some((since, Stall::Queued(until))) = self.stall
            && now >= until
        {
            self.stall = Some((since, Stall::OnlyUdp));
        }
        // A full queue drops long packets first too, and TLS would do no better there.
        if udp.black_hole.is_found() && !udp.is_stalled() && !udp.is_congested() {
            udp.black_hole = BlackHoleWatch::default();
            self.set_udp_aside(now);
        }
        if now >= self.until {
            self.look(udp, tls, now);
        }
    }

    fn look(&mut self, udp: &Lane, tls: &mut Lane, now: Time) {
        self.until = now + LOOK;
        let totals = [udp.stats().counts, tls.stats().counts];
        let before = std::mem::replace(&mut self.counts, totals);
        let [by_udp, by_tls] = [0, 1].map(|lane| totals[lane].since(before[lane]));
        // A policed lane sends so little that its mean loss would take a minute to rise. One that
        // delivers nothing has stalled, and may come back at any moment.
        let loses_over = |share: f64| {
            by_udp.lost >= SUSPECT_LOSSES
                && by_udp.lost as f64 > share * by_udp.sent as f64
                && (1..TRICKLE_BYTES).contains(&by_udp.delivered)
        };
        let is_losing = loses_over(SUSPECT_LOSS);
        let is_shaped = udp.rtt.queue() > SUSPECT_QUEUE && udp.stats().bandwidth < SUSPECT_RATE;
        let is_suspect = is_losing || udp.is_busy() && (is_shaped || udp.loss > SUSPECT_LOSS);
        let was_suspect = std::mem::replace(&mut self.is_suspect, is_suspect);
        let is_fast = udp.stats().bandwidth > FAST_RATE && udp.loss < FAST_LOSS && udp.is_busy();
        match self.verdict {
            Preference::Udp if now < self.cleared_until && !loses_over(2.0 * SUSPECT_LOSS) => {}
            Preference::Udp if is_fast => self.verdict = Preference::TlsForBulk,
            Preference::TlsForBulk if tls.rate() < FAST_RATE / 2.0 => {
                self.verdict = Preference::Udp;
                self.until = now + if tls.is_busy() { VERDICT } else { LOOK };
            }
            Preference::TlsForBulk => {}
            Preference::Udp if !was_suspect || !is_suspect => {}
            Preference::Udp if udp.rtt.queue() > SUSPECT_QUEUE => {
                self.until = now + LOOK_AFTER_PING;
                self.ask(tls, now);
            }
            Preference::Udp => self.begin_trial(tls, now),
            Preference::Both => {
                // A lane that keeps stalling ends too few rounds to forget its old bandwidth.
                let margin = if is_losing { 2 } else { 8 };
                let is_throttled = tls.stats().bandwidth > 2.0 * udp.stats().bandwidth
                    || by_tls.delivered > LEAST_TRIAL_BYTES.max(margin * by_udp.delivered)
                    || udp.loss > 2.0 * SUSPECT_LOSS;
                if is_throttled {
                    self.set_udp_aside(now);
                } else {
                    self.verdict = Preference::Udp;
                    self.cleared_until = now + VERDICT;
                }
            }
            Preference::Tls => self.begin_trial(tls, now),
        }
    }

    fn ask(&mut self, tls: &mut Lane, now: Time) {
        tls.wants_ping = true;
        self.asked_at = Some(now);
    }

    fn set_udp_aside(&mut self, now: Time) {
        self.verdict = Preference::Tls;
        self.until = now + VERDICT;
    }

    fn begin_trial(&mut self, tls: &Lane, now: Time) {
        self.verdict = Preference::Both;
        self.until = now + LOOK.max(TRIAL_RTTS * tls.rtt.min());
    }
}
