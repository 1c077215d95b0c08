//! Caps a TCP socket's pacing rate while it keeps a queue standing, as BBR otherwise does.
//!
//! That queue is usually at the user's own link, where it would delay her calls and requests on
//! the session's other connections. A link that is overrun is left to the relay's estimator.
//!
//! It also says when to restart BBR. On a long and lossy path BBR often leaves its startup at a third
//! of the link's rate, and a page's bursts are too short for its probing to find the rest.

use std::time::Duration;

use crate::monitor::SocketTotals;

/// The queue to aim for is a fifth of the round trip, within these seconds.
const TARGET: std::ops::RangeInclusive<f64> = 0.015..=0.04;
/// In bytes a second. A slower socket's round trips show delayed acknowledgements, and not a queue.
const LEAST_RATE: f64 = 64_000.0;
/// The most that one round cuts the cap to, and what it raises it by with some queue and with none.
const DEEPEST_CUT: f64 = 0.85;
const SLOW_GROWTH: f64 = 1.06;
const FAST_GROWTH: f64 = 1.5;
/// A queue that stands though the rate has fallen to this part is another sender's,
const FUTILE: f64 = 0.5;
/// and the socket is then left alone for this long.
const REST: Duration = Duration::from_secs(20);
/// Such a queue dips now and then. Each round of that keeps this part of the rate to compare with.
const DIP_KEPT: f64 = 0.9;
/// A peer that sends more than this, in bytes a second and as a part of the socket's rate, is uploading.
/// The queue may then be on the acknowledgements' way, where no cap would shorten it.
const UPLOAD_RATE: f64 = 24_000.0;
const UPLOAD_SHARE: f64 = 1.0 / 32.0;
/// On a shorter round trip, BBR's own probing is quick enough.
const LONG_RTT: Duration = Duration::from_millis(80);
/// BBR is restarted if it meets no queue at under this part of the rate at which it last did.
const SLACK: f64 = 0.7;
/// So many round trips pass between restarts, and twice as many after each that found no more.
const RESTART_RTTS: u32 = 6;
/// An estimate under this part of the best rate has *collapsed*, and BBR is restarted without waiting for a backlog.
const COLLAPSE: f64 = 0.5;
/// Each such restart keeps this part of the best rate, since a policer also slows a link with no queue.
const BEST_KEPT: f64 = 0.8;

#[derive(Debug, Default)]
pub(crate) struct Brake {
    cap: Option<f64>,
    /// The rate when the queue last began to stand.
    rate_before: Option<f64>,
    rests_until: Duration,
    round_began: (Duration, SocketTotals),
    /// How many of the round's samples found the socket backlogged, less how many did not.
    backlog_votes: i32,
    /// BBR's estimate when a queue last stood.
    ceiling: Option<f64>,
    /// The most that a round has delivered since then.
    best: f64,
    /// Whether the last round was backlogged. A burst's first round is partly idle, so its rate is not the link's.
    was_backlogged: bool,
    /// What the last round delivered.
    rate: f64,
    /// When BBR was last restarted, its estimate then, and how many restarts in a row have found no more.
    restarted: (Duration, f64, u32),
    wants_restart: bool,
}

impl Brake {
    /// Takes the totals at `now`, and returns the cap in bytes a second.
    pub fn handle_totals(&mut self, totals: SocketTotals, now: Duration) -> Option<u32> {
        self.backlog_votes += if totals.is_backlogged { 1 } else { -2 };
        let (began, before) = self.round_began;
        if now > began + totals.min_rtt {
            let span = (now - began).as_secs_f64();
            let rate = totals.delivered.saturating_sub(before.delivered) as f64 / span;
            let is_backlogged = std::mem::take(&mut self.backlog_votes) > 0;
            self.round_began = (now, totals);
            if (totals.read - before.read) as f64 / span > UPLOAD_RATE.max(UPLOAD_SHARE * rate) {
                self.rests_until = self.rests_until.max(now + REST / 10);
                self.cap = None;
            }
            self.rate = rate;
            self.best = self.best.max(rate);
            self.judge(totals, rate, is_backlogged, span, now);
            self.was_backlogged = is_backlogged;
        }
        self.restart_if_collapsed(totals, now);
        self.cap.map(|cap| cap as u32)
    }

    /// Whether the last round came near the best, so that BBR's estimate is of the link and not of a pause.
    pub fn is_at_speed(&self) -> bool {
        self.rate >= COLLAPSE * self.best
    }

    /// Whether BBR should search for the link's rate again.
    pub fn take_restart(&mut self) -> bool {
        std::mem::take(&mut self.wants_restart)
    }

    /// BBR takes one overflow for a policer, and a burst's last repairs for the link's rate.
    fn restart_if_collapsed(&mut self, totals: SocketTotals, now: Duration) {
        if let Some(estimate) = totals.settled_rate.map(|estimate| estimate as f64)
            && estimate.max(LEAST_RATE) < COLLAPSE * self.best
            && totals.min_rtt >= LONG_RTT
            && totals.queueing_delay.as_secs_f64() < target(totals.min_rtt)
            && now >= self.restarted.0 + RESTART_RTTS / 2 * totals.min_rtt
        {
            self.restarted = (now, estimate, 0);
            self.wants_restart = true;
            self.cap = Some(self.best / BEST_KEPT);
            self.best *= BEST_KEPT;
        }
    }

    /// The socket is backlogged, and meets no queue at BBR's `estimate`.
    fn consider_restart(&mut self, estimate: f64, min_rtt: Duration, now: Duration) {
        let (at, before, futile) = self.restarted;
        let futile = if estimate > 1.25 * before { 0 } else { (futile + 1).min(8) };
        if min_rtt >= LONG_RTT
            && self.ceiling.is_none_or(|ceiling| estimate < SLACK * ceiling)
            && now >= at + (RESTART_RTTS << futile) * min_rtt
        {
            self.restarted = (now, estimate, futile);
            self.wants_restart = true;
            // It would begin at 2.9 times its window in a round trip, which is 6 times the estimate.
            self.cap = Some(2.0 * estimate.max(LEAST_RATE));
        }
    }

    fn judge(
        &mut self,
        totals: SocketTotals,
        rate: f64,
        is_backlogged: bool,
        span: f64,
        now: Duration,
    ) {
        let min_rtt = totals.min_rtt.as_secs_f64();
        let queue = totals.queueing_delay.as_secs_f64();
        let target = target(totals.min_rtt);
        if queue <= target {
            let growth = if queue < target / 3.0 { FAST_GROWTH } else { SLOW_GROWTH };
            self.cap = self.cap.map(|cap| cap * growth).filter(|&cap| cap < 4.0 * rate);
            self.rate_before =
                self.rate_before.map(|before| DIP_KEPT * before).filter(|&before| before > rate);
            if let Some(estimate) = totals.settled_rate
                && is_backlogged
                && queue < target / 3.0
            {
                self.consider_restart(estimate as f64, totals.min_rtt, now);
            }
        } else if is_backlogged && self.was_backlogged && now >= self.rests_until {
            self.ceiling = Some(rate.max(totals.settled_rate.unwrap_or(0) as f64));
            self.best = rate;
            let gain = (1.0 - (queue - target) / (4.0 * span + min_rtt)).max(DEEPEST_CUT);
            let cap = (gain * rate).max(DEEPEST_CUT * self.cap.unwrap_or(0.0));
            let is_futile = cap < FUTILE * *self.rate_before.get_or_insert(rate);
            self.cap = Some(cap).filter(|&cap| cap >= LEAST_RATE && !is_futile);
            if is_futile {
                self.rests_until = now + REST;
                self.rate_before = None;
            }
        }
    }
}

fn target(min_rtt: Duration) -> f64 {
    (min_rtt.as_secs_f64() / 5.0).clamp(*TARGET.start(), *TARGET.end())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: f64 = 2_500_000.0;

    /// A sender that keeps 100 ms queued unless it is capped, beside a queue of `foreign` seconds at each step.
    /// Returns its mean share of the link and its mean queue.
    fn run(foreign: impl Fn(u32) -> f64, upload_rate: f64) -> (f64, f64) {
        const STEP: f64 = 0.0625;
        let mut brake = Brake::default();
        let mut totals = SocketTotals {
            min_rtt: Duration::from_millis(100),
            is_backlogged: true,
            ..SocketTotals::default()
        };
        let (mut cap, mut queued, mut queue_sum) = (None::<u32>, 0.0, 0.0);
        for step in 1..=960 {
            let offered = queued + cap.map_or(1.25 * LINK, f64::from).min(1.25 * LINK) * STEP;
            let delivered = offered.min(LINK * STEP);
            queued = (offered - delivered).min(0.1 * LINK);
            queue_sum += queued / LINK;
            totals.delivered += delivered as u64;
            totals.queueing_delay = Duration::from_secs_f64(foreign(step) + queued / LINK);
            totals.read += (upload_rate * STEP) as u64;
            cap = brake.handle_totals(totals, Duration::from_secs_f64(f64::from(step) * STEP));
        }
        (totals.delivered as f64 / (60.0 * LINK), queue_sum / 960.0)
    }

    #[test]
    fn a_standing_queue_is_cut_to_a_third_at_no_cost_in_speed() {
        let (share, queue) = run(|_| 0.0, 0.0);
        assert!(share > 0.98 && queue < 0.033, "{share} {queue}");
    }

    /// How often a backlogged socket whose rate never changes is restarted in a minute.
    fn restarts(rtt_ms: u64, queue_ms: impl Fn(u64) -> u64) -> usize {
        let mut brake = Brake::default();
        let mut is_restarted = |step: u64| {
            let totals = SocketTotals {
                min_rtt: Duration::from_millis(rtt_ms),
                queueing_delay: Duration::from_millis(queue_ms(step)),
                delivered: 40_000 * step,
                settled_rate: Some(400_000),
                is_backlogged: true,
                ..SocketTotals::default()
            };
            brake.handle_totals(totals, Duration::from_millis(100 * step));
            brake.take_restart()
        };
        (1..=600).filter(|&step| is_restarted(step)).count()
    }

    #[test]
    fn bbr_is_restarted_ever_less_often_and_only_on_a_long_path_that_it_has_not_filled() {
        assert_eq!(restarts(300, |_| 0), 5);
        assert_eq!(restarts(20, |_| 0), 0);
        assert_eq!(restarts(300, |step| if step < 10 { 60 } else { 0 }), 0);
    }

    #[test]
    fn another_senders_queue_does_not_starve_the_socket() {
        let (share, _) = run(|_| 0.08, 0.0);
        assert!(share > 0.95, "{share}");
    }

    #[test]
    fn nor_does_one_that_dips_and_an_uploads_costs_it_nothing() {
        let dipping = |step| if step % 8 < 2 { 0.015 } else { 0.2 };
        let (beside_another, _) = run(dipping, 0.0);
        let (beside_upload, _) = run(dipping, 125_000.0);
        assert!(beside_another > 0.8 && beside_upload > 0.999, "{beside_another} {beside_upload}");
    }

    #[test]
    fn an_estimate_that_collapses_is_restarted_at_the_old_rate_but_a_policer_is_soon_believed() {
        let mut brake = Brake::default();
        let mut totals =
            SocketTotals { min_rtt: Duration::from_millis(300), ..SocketTotals::default() };
        let mut caps = Vec::new();
        for step in 1..=600 {
            let rate = if step <= 20 { 1_000_000 } else { 100_000 };
            totals.delivered += rate / 10;
            totals.settled_rate = Some(rate);
            let cap = brake.handle_totals(totals, Duration::from_millis(100 * step));
            caps.extend(cap.filter(|_| brake.take_restart()));
        }
        assert!(caps[0] > 1_000_000 && caps.len() < 10, "{caps:?}");
    }
}
