//! What a client does when a download fills a lane whose link has fallen to a crawl.
//!
//! Only the relay knows how much the lane holds, and it can say so only on another. Only the client can have a
//! first hop drop those bytes. So the client adds a lane when answers are late, and closes the first when told.
//! A lane that an upload has jammed needs no telling.

use std::time::Duration;

use tollgate_mux::Time;
use tollgate_session::Liveness;

use crate::link::{LaneId, LaneStats, Link};
use crate::tunnel::Tunnel;

/// A lane that delivers, and has owed an acknowledgement for this long, has that much of a queue.
const LONG_QUEUE: Duration = Duration::from_secs(5);
/// It must have delivered this much meanwhile, or it was only silent.
const QUEUE_BYTES: u64 = 6 << 10;
/// A relay repeats that a lane is jammed once a second.
const NOTICE_LIFE: Duration = Duration::from_millis(1500);

/// Clears one session's jams.
pub(crate) struct Jams {
    /// A first hop's jams before this have been dealt with.
    cleared_at: Time,
    /// A lane that has just begun or taken over has a window that fits its link. Until this time it is late
    /// only because that link is slow, and another handshake would make it later.
    settled_at: Time,
    /// Since when the only lane has owed an acknowledgement, and how many bytes had come by then.
    owed_since: Option<Time>,
    heard_before: u64,
}

impl Jams {
    pub fn new(link: &Link) -> Self {
        Self {
            cleared_at: link.now(),
            settled_at: link.now() + Liveness::CRAWL_TIMEOUT,
            owed_since: None,
            heard_before: 0,
        }
    }

    /// Whether there is only one lane, and answers wait in its queue.
    pub fn is_blocked(&mut self, link: &Link, first_hops: &[Tunnel]) -> bool {
        let [(.., only)] = link.lanes()[..] else { return false };
        let now = link.now();
        if std::mem::replace(&mut self.owed_since, only.owed_since) != only.owed_since {
            self.heard_before = link.heard();
        }
        let is_late = only.owed_since.is_some_and(|since| now > since + LONG_QUEUE);
        let has_delivered = link.heard() > self.heard_before + QUEUE_BYTES;
        is_late && has_delivered && now > self.settled_at || self.has_hop_jammed(first_hops)
    }

    /// Closes a jammed lane, if there is another. A first hop's own jam is cleared first.
    pub fn clear(&mut self, link: &Link, first_hops: &[Tunnel]) {
        let behind_hop = || match link.lanes()[..] {
            [(first, ..), _, ..] => Some(first),
            _ => None,
        };
        let jammed =
            jammed_lane(link).or_else(|| self.has_hop_jammed(first_hops).then(behind_hop)?);
        if let Some(id) = jammed
            && first_hops.iter().all(|hop| jammed_lane(hop.link()).is_none())
        {
            // Its last acknowledgements may be lost with it.
            link.report_taken();
            link.close_lane(id);
            self.cleared_at = link.now();
            self.settled_at = self.cleared_at + Liveness::HANDSHAKE_TIMEOUT;
        }
    }

    /// What jammed a crawling first hop was this session's first lane, which the hop is now sending again. The
    /// exit's word of that would have to wait its turn.
    fn has_hop_jammed(&self, first_hops: &[Tunnel]) -> bool {
        first_hops.first().map(Tunnel::link).is_some_and(|hop| {
            let is_new = |at| at > self.cleared_at && hop.now() < at + Liveness::HANDSHAKE_TIMEOUT;
            hop.jammed_at().is_some_and(is_new) && hop.is_frugal()
        })
    }
}

fn jammed_lane(link: &Link) -> Option<LaneId> {
    let lanes = link.lanes();
    let is_jammed =
        |stats: &LaneStats| stats.jammed_at.is_some_and(|at| link.now() < at + NOTICE_LIFE);
    lanes.iter().find(|(.., stats)| lanes.len() > 1 && is_jammed(stats)).map(|&(id, ..)| id)
}
