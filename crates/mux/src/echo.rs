//! Copies of urgent packets. Where each is lost or held up with probability `p`, two are with `p²`.

use std::collections::VecDeque;
use std::time::Duration;

use crate::streams::Item;
use crate::{LaneId, Time};

/// A copy waits this long for another lane, and may then follow on its own if that is UDP.
const SPACING: Duration = Duration::from_millis(5);
/// A copy that has not left by then would add little.
const LIFETIME: Duration = Duration::from_millis(100);
/// Copies may take this part of the session's rate,
const SHARE: f64 = 1.0 / 16.0;
/// and save up for this many seconds.
const SAVING: f64 = 2.0;
/// The rate whose share is two copies of a voice call, in bytes a second.
pub(crate) const CALL_RATE: f64 = 24_000.0 / SHARE;

#[derive(Debug)]
struct Echo {
    frames: Vec<u8>,
    items: Vec<Item>,
    /// The lanes that have sent it.
    lanes: Vec<LaneId>,
    copies_left: u32,
    sent_at: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Echoes {
    queue: VecDeque<Echo>,
    /// When the copies so far will have been earned.
    earned_at: Time,
}

impl Echoes {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues copies of a packet that `lane` has just sent, if a session at `rate` can afford them.
    pub fn offer(
        &mut self,
        frames: &[u8],
        items: &[Item],
        lane: LaneId,
        copies: u32,
        rate: f64,
        now: Time,
    ) {
        let cost = Duration::from_secs_f64(frames.len() as f64 / (SHARE * rate.max(1.0)));
        let earned_at = self.earned_at.max(now) + copies * cost;
        if earned_at <= now + Duration::from_secs_f64(SAVING) {
            self.earned_at = earned_at;
            let (frames, items) = (frames.to_vec(), items.to_vec());
            self.queue.push_back(Echo {
                frames,
                items,
                lanes: vec![lane],
                copies_left: copies,
                sent_at: now,
            });
        }
    }

    /// Appends the oldest copy that `lane` may send before `end`, and returns what it holds.
    /// `is_best` is given the lanes that have sent it.
    pub fn emit(
        &mut self,
        lane: LaneId,
        may_repeat: bool,
        is_best: impl Fn(&[LaneId]) -> bool,
        out: &mut Vec<u8>,
        end: usize,
        now: Time,
    ) -> Option<Vec<Item>> {
        let is_due = |echo: &Echo| {
            !echo.lanes.contains(&lane) && is_best(&echo.lanes)
                || may_repeat && now >= echo.sent_at + SPACING
        };
        let at = self
            .queue
            .iter()
            .position(|echo| out.len() + echo.frames.len() <= end && is_due(echo))?;
        let echo = &mut self.queue[at];
        out.extend_from_slice(&echo.frames);
        echo.lanes.push(lane);
        echo.copies_left -= 1;
        if echo.copies_left > 0 {
            Some(echo.items.clone())
        } else {
            self.queue.remove(at).map(|echo| echo.items)
        }
    }

    pub fn next_timer(&self, now: Time) -> Option<Time> {
        self.queue.iter().map(|echo| echo.sent_at + SPACING).find(|&at| at > now)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while self.queue.pop_front_if(|echo| now > echo.sent_at + LIFETIME).is_some() {}
    }
}
