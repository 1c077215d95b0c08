//! What a client does when a download fills a lane whose link has fallen to a crawl.
//!
//! The lane then holds far more than it passes, and every answer waits behind that. Those bytes have not crossed
//! the slow link, so closing the lane takes them back. The relay reports such a lane, but on another, and across
//! the same link. So the client also goes by what it sees itself: a lane that was fast, and is now late.
//!
//! A direct lane is closed once it has a successor. One through a first hop is closed at once, since the successor's
//! handshake would wait behind it. The session is then resumed like any whose connection has broken.

use std::time::Duration;

use tollgate_mux::Time;
use tollgate_session::Liveness;

use crate::link::{LaneId, LaneStats, Link};
use crate::tunnel::Tunnel;

/// A link is *fast* when it brings this much within [`FAST_TIME`]. Its sender's window is then at least as large.
const FAST_BYTES: u64 = 16 << 10;
const FAST_TIME: Duration = Duration::from_secs(2);
/// A lane that was fast has *fallen* once an acknowledgement is this late.
const FALLEN_AFTER: Duration = Duration::from_secs(3);
/// A lane that delivers, and has owed an acknowledgement for this long, has that much of a queue.
const LONG_QUEUE: Duration = Duration::from_secs(5);
/// It must have delivered this much meanwhile, or it was only silent.
const QUEUE_BYTES: u64 = 6 << 10;
/// A relay repeats that a lane is jammed once a second.
const NOTICE_LIFE: Duration = Duration::from_millis(1500);
/// A direct lane is closed this long after it is found jammed. The sessions that run through it close theirs
/// meanwhile, so that their bytes are not sent again.
const WARNING: Duration = Duration::from_millis(250);

/// Clears one session's jams.
pub(crate) struct Jams {
    /// The oldest lane, and since when it has been that.
    oldest: (LaneId, Time),
    /// When the link was last fast, unless that lane has taken over since.
    fast_at: Option<Time>,
    /// When the next [`FAST_BYTES`] began to count, and how many bytes had come by then.
    lap: (Time, u64),
    pinged_at: Time,
    /// Since when the oldest lane has owed an acknowledgement, and how many bytes had come by then.
    owed: (Option<Time>, u64),
    /// A direct lane that is to be closed, and when.
    closing: Option<(LaneId, Time)>,
}

impl Jams {
    pub fn new(link: &Link) -> Self {
        let now = link.now();
        Self {
            oldest: (0, now),
            fast_at: None,
            lap: (now, link.heard()),
            pinged_at: now,
            owed: (None, 0),
            closing: None,
        }
    }

    /// Closes a lane that is jammed. Returns whether that has to wait for another lane.
    pub fn clear(&mut self, link: &Link, first_hops: &[Tunnel]) -> bool {
        let now = link.now();
        let lanes = link.lanes();
        let Some(&(oldest, _, stats)) = lanes.first() else { return false };
        self.observe(link, oldest, &stats);
        let is_reported =
            |stats: &LaneStats| stats.jammed_at.is_some_and(|at| now < at + NOTICE_LIFE);
        let reported = lanes.iter().find(|(.., stats)| is_reported(stats)).map(|&(id, ..)| id);
        let has_fallen = self.has_fallen(now);
        let has_long_queue = lanes.len() == 1 && self.has_long_queue(link);

        // A first hop that is draining would take no new lane.
        let crawls = |hop: &&Tunnel| hop.link().is_frugal() && !hop.status().draining;
        if let Some(hop) = first_hops.first().filter(crawls) {
            // What jammed the hop was this lane, which it is now sending again.
            let is_new = |at| at > self.oldest.1 && now < at + Liveness::CRAWL_TIMEOUT;
            let has_jammed_hop = hop.link().jammed_at().is_some_and(is_new)
                && (self.fast_at.is_some() || hop.link().jammed_at() > Some(self.settled_at()));
            if has_fallen || has_long_queue || has_jammed_hop {
                // A spare lane through the same hop has been given the bulk meanwhile.
                let count = if first_hops.len() == 1 { lanes.len() } else { 1 };
                lanes[..count].iter().for_each(|&(id, ..)| self.close(link, id));
                return false;
            }
        }
        if lanes.len() == 1 {
            self.closing = None;
            return has_long_queue || has_fallen && first_hops.is_empty();
        }
        // In an outage every lane is late, and none is better than another.
        let has_successor = lanes[1..].iter().any(|(.., other)| {
            other.counts.delivered > 0
                && Some(other.heard_at) > stats.owed_since.map(|since| since + FALLEN_AFTER / 2)
        });
        if self.closing.is_none()
            && let Some(id) = reported.or((has_fallen && has_successor).then_some(oldest))
        {
            link.handle_jam();
            self.closing = Some((id, now + WARNING));
        }
        if let Some((id, _)) = self.closing.take_if(|(_, at)| now >= *at) {
            self.close(link, id);
        }
        false
    }

    /// Whether the link was fast and has paused, which may be the start of a fall.
    pub fn is_pausing(&self, now: Time) -> bool {
        self.fast_at.is_some_and(|at| now > at + FAST_TIME / 2)
    }

    /// Whether time alone can give [`Self::clear`] something to do.
    pub fn is_watching(&self) -> bool {
        self.fast_at.is_some() || self.closing.is_some()
    }

    fn observe(&mut self, link: &Link, id: LaneId, oldest: &LaneStats) {
        let now = link.now();
        let heard = link.heard();
        if self.oldest.0 != id {
            self.oldest = (id, now);
            // A redial has replaced a lane that was fast, and so was full.
            if self.fast_at.take().is_some() {
                link.handle_jam();
            }
        }
        if heard >= self.lap.1 + FAST_BYTES {
            if now < self.lap.0 + FAST_TIME {
                self.fast_at = Some(now);
            }
            self.lap = (now, heard);
        }
        self.fast_at.take_if(|at| now > *at + Liveness::CRAWL_TIMEOUT);
        if self.owed.0 != oldest.owed_since {
            self.owed = (oldest.owed_since, heard);
        }
        // Beside a spare lane, the client sends nothing on the main one that could be late.
        if self.is_pausing(now)
            && link.is_frugal()
            && oldest.owed_since.is_none()
            && now > self.pinged_at + FALLEN_AFTER
        {
            self.pinged_at = now;
            link.ping();
        }
    }

    fn has_fallen(&self, now: Time) -> bool {
        self.fast_at
            .zip(self.owed.0)
            .is_some_and(|(fast, owed)| now > fast.max(owed) + FALLEN_AFTER)
    }

    fn has_long_queue(&self, link: &Link) -> bool {
        let now = link.now();
        let is_late = self.owed.0.is_some_and(|since| now > since + LONG_QUEUE);
        is_late && link.heard() > self.owed.1 + QUEUE_BYTES && now > self.settled_at()
    }

    /// A lane that has just begun or taken over has a window that fits its link. Until this time it is late
    /// only because that link is slow, and another handshake would make it later.
    fn settled_at(&self) -> Time {
        match self.oldest {
            (0, since) => since + Liveness::CRAWL_TIMEOUT,
            (_, since) => since + Liveness::HANDSHAKE_TIMEOUT,
        }
    }

    fn close(&mut self, link: &Link, id: LaneId) {
        // Its last acknowledgements may be lost with it.
        link.report_taken();
        link.close_lane(id);
        self.fast_at = None;
    }
}
