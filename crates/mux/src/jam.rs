//! Notices an ordered lane that holds far more than it now passes.
//!
//! A window that was right at 3 Mbps is minutes of a link that has fallen to 30 kbps. Those bytes wait in a
//! socket or a first hop, where nothing can overtake or cancel them. But they have not crossed the slow link
//! yet, so closing the lane takes them back for nothing, and another sends what is still wanted.

use std::time::Duration;

use crate::Time;
use crate::ordered_window::MIN_PACKET;

/// How often a lane is judged, and so how often its peer is told.
const PERIOD: Duration = Duration::from_secs(1);
/// A lane is jammed if it would take longer than this to empty.
const DRAIN_TIME: Duration = Duration::from_secs(6);
/// Closing a lane wastes a packet or two, so it must hold this much, or more than it could now be given.
const LEAST_BYTES: u64 = 24 << 10;
/// Its oldest packet must also have waited for this and [`REPAIR_RTTS`], which no repair of TCP's explains.
const LEAST_WAIT: Duration = Duration::from_millis(1500);
const REPAIR_RTTS: u32 = 5;

#[derive(Debug, Default)]
pub(crate) struct JamWatch {
    /// When it was last judged, and what it had delivered by then.
    judged: (Time, u64),
}

impl JamWatch {
    /// Takes what the lane has `delivered` and has `in_flight`, and says whether it has just been found jammed.
    pub fn judge(
        &mut self,
        delivered: u64,
        in_flight: u64,
        window: u64,
        oldest: Time,
        min_rtt: Duration,
        now: Time,
    ) -> bool {
        if now < self.next_timer(oldest) {
            return false;
        }
        let (since, before) = std::mem::replace(&mut self.judged, (now, delivered));
        let rate = (delivered - before) as f64 / (now - since).as_secs_f64();
        // Express packets may overdraw a window by as much again, and one packet.
        let least = LEAST_BYTES.min(2 * window + MIN_PACKET);
        since >= oldest
            && now >= oldest + LEAST_WAIT + REPAIR_RTTS * min_rtt
            && in_flight > least.max((rate * DRAIN_TIME.as_secs_f64()) as u64)
    }

    /// When to judge a lane whose oldest packet was sent at this time.
    pub fn next_timer(&self, oldest: Time) -> Time {
        self.judged.0.max(oldest) + PERIOD
    }
}
