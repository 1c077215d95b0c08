//! Finds out that the true link is slower than the limit, from what it loses. No clock or sockets.
//!
//! While the relay sends more than its modem takes, the queue is in the modem, and dozens of
//! connections that all push for more make it drop a third of their packets. An unlucky one then
//! backs off for longer than its user will wait. So when many connections lose much at once, the
//! relay holds itself a little under what it was getting through, and from there tries for more.
//!
//! Loss may also be the users' own, or be staged. Then slowing down does not cure it, so the ceiling
//! is lifted and that much loss is taken as normal. And one busy connection that loses nothing while
//! the others do shows that the link is not to blame, so they cannot slow it down.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_tunnel::Loss;

const PERIOD: Duration = Duration::from_secs(1);
/// What one report counts for at most, and what a period needs: three connections, in segments.
const MAX_WEIGHT: f64 = 20.0;
const LEAST_WEIGHT: f64 = 90.0;
/// For a few periods on end. A healthy link loses as much for a second whenever a burst begins.
const HEAVY_LOSS: f64 = 0.15;
/// A connection clears the link if it has just sent this many segments, and has been spared this many.
const WITNESS_SENT: u32 = 10;
const WITNESS_SPARED: u32 = 100;
const STEP_DOWN: f64 = 0.88;
/// Each calm period raises the ceiling by this much more than the one before.
const STEP_UP: f64 = 0.012;
/// Under this share of where loss last began, it rises by this much instead.
const SAFE_SHARE: f64 = 0.8;
const SAFE_STEP_UP: f64 = 0.08;
/// The lowest ceiling, as a share of what was getting through.
const DEEPEST_CUT: f64 = 0.5;
/// Lossy periods there, by which a backlog in the sockets would have drained.
const PATIENCE: u32 = 6;
/// Traffic under this share of the ceiling is being held back by something else.
const BINDING: f64 = 0.95;
const SMOOTHING: f64 = 0.4;
/// What is left of the normal loss after each period.
const MEMORY: f64 = 0.997;

#[derive(Debug)]
pub(super) struct Ceiling {
    began: Instant,
    granted: f64,
    /// Over a few periods. One alone says little: grants pause while sockets drain what they hold.
    usual: f64,
    usual_loss: f64,
    weight: f64,
    lost: f64,
    is_cleared: bool,
    normal_loss: f64,
    hold: Option<Hold>,
}

#[derive(Debug)]
struct Hold {
    speed: f64,
    /// What the link has been seen to carry.
    found: f64,
    /// Where loss last began.
    edge: f64,
    calm_periods: u32,
    vain_periods: u32,
}

impl Ceiling {
    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            granted: 0.0,
            usual: 0.0,
            usual_loss: 0.0,
            weight: 0.0,
            lost: 0.0,
            is_cleared: false,
            normal_loss: 0.0,
            hold: None,
        }
    }

    /// In bytes a second.
    pub fn speed(&self) -> f64 {
        self.hold.as_ref().map_or(f64::INFINITY, |hold| hold.speed)
    }

    /// Whether the last period lost much, in spite of the ceiling.
    pub fn is_overfull(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.calm_periods == 0)
    }

    /// Whether it is in force, or would be if that helped.
    pub fn is_strained(&self) -> bool {
        self.hold.is_some() || self.usual_loss > HEAVY_LOSS
    }

    pub fn handle_grant(&mut self, bytes: f64) {
        self.granted += bytes;
    }

    pub fn handle_loss(&mut self, Loss { sent, resent, spared }: Loss) {
        self.is_cleared |= sent >= WITNESS_SENT && spared >= WITNESS_SPARED;
        let weight = f64::from(sent).min(MAX_WEIGHT);
        self.weight += weight;
        self.lost += weight * f64::from(resent.min(sent)) / f64::from(sent.max(1));
    }

    /// Judges the period, if it is over. The ceiling stays above `least`, and is lifted at `limit`.
    pub fn advance(&mut self, least: f64, limit: f64, now: Instant) {
        let length = now.saturating_duration_since(self.began);
        if length < PERIOD {
            return;
        }
        let speed = self.granted / length.as_secs_f64();
        let loss = if self.weight >= LEAST_WEIGHT { self.lost / self.weight } else { 0.0 };
        (self.began, self.granted, self.weight, self.lost) = (now, 0.0, 0.0, 0.0);
        self.normal_loss *= MEMORY;
        tracing::trace!(speed, loss, ceiling = self.speed(), "a period of the link");
        self.usual += SMOOTHING * (speed - self.usual);
        self.usual_loss += SMOOTHING * (loss - self.usual_loss);
        // One period is enough to trim a ceiling that is in force, and not to set a new one.
        let is_binding = self.usual.max(speed) >= BINDING * self.speed();
        let loss = if is_binding { loss } else { loss.min(self.usual_loss) };
        if !std::mem::take(&mut self.is_cleared) && loss > HEAVY_LOSS + self.normal_loss {
            self.lower(speed, least, loss);
        } else if let Some(hold) = &mut self.hold {
            hold.calm_periods += 1;
            hold.vain_periods = hold.vain_periods.saturating_sub(hold.calm_periods / 3);
            hold.found = hold.found.max(self.usual);
            let is_safe = hold.speed < SAFE_SHARE * hold.edge;
            let step = if is_safe { SAFE_STEP_UP } else { STEP_UP * f64::from(hold.calm_periods) };
            hold.speed *= 1.0 + step * length.as_secs_f64();
            self.hold.take_if(|hold| hold.speed >= limit);
        }
    }

    fn lower(&mut self, speed: f64, least: f64, loss: f64) {
        let usual = self.usual.max(speed).max(least);
        let Some(hold) = self.hold.as_mut().filter(|hold| usual >= BINDING * hold.speed) else {
            let (found, speed) = (usual, STEP_DOWN * usual);
            self.hold = Some(Hold { speed, found, edge: found, calm_periods: 0, vain_periods: 0 });
            return;
        };
        let lowest = DEEPEST_CUT * hold.found;
        if std::mem::take(&mut hold.calm_periods) > 0 {
            hold.edge = hold.speed;
        }
        // A probe that goes over the ceiling does not show that the ceiling is too high.
        if STEP_DOWN * speed <= hold.speed {
            hold.speed = (STEP_DOWN * hold.speed).max(lowest);
            hold.vain_periods += u32::from(hold.speed <= lowest);
        }
        if hold.vain_periods > PATIENCE {
            (self.hold, self.normal_loss) = (None, loss);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: f64 = 1e6;

    /// The speed and loss of each second, when users want all that they can get.
    fn run(seconds: u64, connections: u32, loss_at: impl Fn(u64, f64) -> f64) -> Vec<(f64, f64)> {
        let start = Instant::now();
        let mut ceiling = Ceiling::new(start);
        let second = |second| {
            let speed = ceiling.speed().min(LIMIT);
            let loss = loss_at(second, speed);
            ceiling.handle_grant(speed);
            for _ in 0..2 * connections {
                ceiling.handle_loss(Loss { sent: 100, resent: (100.0 * loss) as u32, spared: 0 });
            }
            ceiling.advance(LIMIT / 8.0, LIMIT, start + Duration::from_secs(second));
            (speed, loss)
        };
        (1..=seconds).map(second).collect()
    }

    fn mean(seconds: &[(f64, f64)]) -> (f64, f64) {
        let sum = seconds.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        (sum.0 / seconds.len() as f64, sum.1 / seconds.len() as f64)
    }

    #[test]
    fn loss_that_slowing_down_does_not_cure_costs_little() {
        for loss in [0.02, 0.09, 0.16, 0.5] {
            let (speed, _) = mean(&run(600, 30, |_, _| loss));
            assert!(speed > 0.9 * LIMIT, "{speed} with a loss of {loss}");
        }
    }

    #[test]
    fn the_loss_with_which_each_burst_begins_costs_nothing() {
        assert_eq!(mean(&run(60, 30, |second, _| f64::from(second % 4 == 0) * 0.3)).0, LIMIT);
    }

    #[test]
    fn two_lossy_users_cannot_slow_the_rest() {
        assert_eq!(mean(&run(60, 2, |_, _| 0.9)).0, LIMIT);
    }

    #[test]
    fn a_crowd_that_stages_loss_cannot_slow_a_user_who_has_none() {
        let start = Instant::now();
        let mut ceiling = Ceiling::new(start);
        for second in 1..60 {
            (0..100).for_each(|_| ceiling.handle_loss(Loss { sent: 20, resent: 18, spared: 0 }));
            ceiling.handle_loss(Loss { sent: 50, resent: 0, spared: 100 });
            ceiling.advance(LIMIT / 8.0, LIMIT, start + Duration::from_secs(second));
            assert!(ceiling.speed() >= LIMIT);
        }
    }

    #[test]
    fn the_ceiling_is_lifted_soon_after_the_link_recovers() {
        let seconds = run(75, 30, |second, speed| f64::from(second < 60 && speed > 8e5) * 0.3);
        assert!(mean(&seconds[10..60]).1 < 0.1);
        assert_eq!(seconds[70].0, LIMIT);
    }
}
