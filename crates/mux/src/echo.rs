//! Second copies of urgent packets. Where each is lost with probability `p`, both are with `p²`.

use std::collections::VecDeque;
use std::time::Duration;

use crate::streams::Item;
use crate::{LaneId, Time};

/// A copy waits this long for another lane, and may then follow on its own if that is UDP.
const SPACING: Duration = Duration::from_millis(5);
/// A copy that has not left by then would add little.
const LIFETIME: Duration = Duration::from_millis(100);
/// Copies may take this part of the lanes' rate,
const SHARE: f64 = 1.0 / 16.0;
/// and save up for this many seconds.
const SAVING: f64 = 2.0;

#[derive(Debug)]
pub(crate) struct Echo {
    pub frames: Vec<u8>,
    pub items: Vec<Item>,
    pub first_lane: LaneId,
    pub first_at: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Echoes {
    queue: VecDeque<Echo>,
    /// When the copies so far will have been earned.
    earned_at: Time,
}

impl Echoes {
    pub fn offer(&mut self, frames: &[u8], items: &[Item], lane: LaneId, rate: f64, now: Time) {
        let cost = Duration::from_secs_f64(frames.len() as f64 / (SHARE * rate.max(1.0)));
        let earned_at = self.earned_at.max(now) + cost;
        if earned_at <= now + Duration::from_secs_f64(SAVING) {
            self.earned_at = earned_at;
            self.queue.push_back(Echo {
                frames: frames.to_vec(),
                items: items.to_vec(),
                first_lane: lane,
                first_at: now,
            });
        }
    }

    /// The oldest copy that `lane` may send in `room` bytes.
    pub fn take(
        &mut self,
        lane: LaneId,
        may_repeat: bool,
        room: usize,
        is_best: impl Fn(LaneId) -> bool,
        now: Time,
    ) -> Option<Echo> {
        while self.queue.pop_front_if(|echo| now > echo.first_at + LIFETIME).is_some() {}
        let is_due = |echo: &Echo| {
            echo.first_lane != lane && is_best(echo.first_lane)
                || may_repeat && now >= echo.first_at + SPACING
        };
        let at = self.queue.iter().position(|echo| echo.frames.len() <= room && is_due(echo))?;
        self.queue.remove(at)
    }

    pub fn next_timer(&self, now: Time) -> Option<Time> {
        self.queue.iter().map(|echo| echo.first_at + SPACING).find(|&at| at > now)
    }
}
