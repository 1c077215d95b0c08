//! What a client does when a download fills a lane whose link has fallen to a crawl.
//!
//! Only the relay knows how much the lane holds, and it can say so only on another. Only the client can have a
//! first hop drop those bytes. So the client adds a lane when answers are late, and closes the first when told.

use std::time::Duration;

use crate::link::{LaneId, LaneStats, Link};
use crate::tunnel::Tunnel;

/// A lane that delivers, and has owed an acknowledgement for this long, has that much of a queue.
const LONG_QUEUE: Duration = Duration::from_secs(5);
/// A relay repeats that a lane is jammed once a second.
const NOTICE_LIFE: Duration = Duration::from_millis(1500);

/// Whether there is only one lane, and answers wait in its queue, or will since its first hop has had a jam.
pub(crate) fn is_blocked(link: &Link, first_hops: &[Tunnel]) -> bool {
    let [(.., only)] = link.lanes()[..] else { return false };
    let now = link.now();
    let has_jammed = |hop: &Link| hop.jammed_at().is_some_and(|at| hop.now() < at + LONG_QUEUE);
    only.owed_since.is_some_and(|since| now > since + LONG_QUEUE)
        && now < only.heard_at + LONG_QUEUE
        || first_hops.first().is_some_and(|hop| has_jammed(hop.link()))
}

/// Closes a lane that the relay says is jammed, if there is another. A first hop's own jam is cleared
/// first, or what that hop has already sent would be thrown away after crossing the slow link.
pub(crate) fn close_jammed_lane(link: &Link, first_hops: &[Tunnel]) {
    if let Some(id) = jammed_lane(link)
        && first_hops.iter().all(|hop| jammed_lane(hop.link()).is_none())
    {
        // Its last acknowledgements may be lost with it.
        link.report_taken();
        link.close_lane(id);
    }
}

fn jammed_lane(link: &Link) -> Option<LaneId> {
    let lanes = link.lanes();
    let is_jammed =
        |stats: &LaneStats| stats.jammed_at.is_some_and(|at| link.now() < at + NOTICE_LIFE);
    lanes.iter().find(|(.., stats)| lanes.len() > 1 && is_jammed(stats)).map(|&(id, ..)| id)
}
