//! Which connections a client keeps to one relay, besides the first.
//!
//! A quiet session has one, like a browser's visit. A busy one adds *spare* lanes, which carry no bulk, so
//! that requests, receipts and calls do not wait behind a download or its losses. A busy session with an
//! exit also adds a *main* lane through each other first hop, so that their links add up, and the death
//! of one costs only a round trip or two.

use std::time::Duration;

use tollgate_protocol::{ByteCount, RelayId};
use tollgate_runtime::Instant;

use crate::Liveness;

/// A lane that a session should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExtraLane {
    /// Its first hop, if it has one.
    pub via: Option<RelayId>,
    /// Whether it carries bulk.
    pub is_main: bool,
}

/// The ways by which a session can have more lanes.
#[derive(Clone, Copy, Debug)]
pub enum Ways<'a> {
    /// None that would help.
    None,
    /// TCP connections of its own.
    Direct,
    /// These first hops, of which the first has its first lane.
    Through(&'a [RelayId]),
}

/// Follows a session's traffic, and says which lanes it is worth.
#[derive(Debug)]
pub struct LanePlan {
    /// Payload, as a sum that fades over [`Self::MEMORY`].
    recent: f64,
    total: ByteCount,
    updated: Instant,
    /// The most that `recent` has been since the session was last quiet.
    peak: f64,
    is_lossy: bool,
    has_call: bool,
    is_call_lossy: bool,
    overloaded_at: Option<Instant>,
    /// When answers last waited behind a download, on the only lane.
    blocked_at: Option<Instant>,
    /// After lanes have failed, no other is tried until then.
    retry_at: Instant,
    failures: u32,
}

impl LanePlan {
    const MEMORY: Duration = Duration::from_secs(10);
    /// A direct lane costs nobody money. This is 5 s of a voice call.
    const DIRECT_BYTES: f64 = 48_000.0;
    /// A first hop is paid about 8 kB for a lane's handshake, which is under 1% of this.
    const FORWARDED_BYTES: f64 = 1_000_000.0;
    /// Under this a session is quiet again.
    const QUIET_BYTES: f64 = 16_000.0;
    /// On a path that loses more, urgent packets are copied, and need lanes to be copied on.
    const LOSSY: f64 = 0.005;
    /// One may be repairing a loss while the other two carry a packet and its copy.
    const LOSSY_SPARES: usize = 3;
    /// With more loss, a lane that carries every packet of a call is repairing one for half of the time.
    const LOSSY_CALL: f64 = 0.025;
    /// That makes six connections, the most that a browser opens to a site.
    const CALL_SPARES: usize = 5;
    const MOST_FIRST_HOPS: usize = 4;

    /// A plan for a session that has carried nothing.
    pub fn new(now: Instant) -> Self {
        let total = ByteCount::ZERO;
        Self {
            recent: 0.0,
            total,
            updated: now,
            peak: 0.0,
            is_lossy: false,
            has_call: false,
            is_call_lossy: false,
            overloaded_at: None,
            blocked_at: None,
            retry_at: now,
            failures: 0,
        }
    }

    /// Says whether the session carries a call, which should not wait until its bytes have earned lanes.
    pub fn set_call(&mut self, has_call: bool) {
        self.has_call = has_call;
    }

    /// Takes the session's payload so far, and the share of packets that its lanes lose.
    pub fn handle_traffic(&mut self, total: ByteCount, loss: f64, now: Instant) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.updated, now));
        let more = total.saturating_sub(std::mem::replace(&mut self.total, total));
        self.recent = self.recent * (-elapsed.div_duration_f64(Self::MEMORY)).exp() + more.0 as f64;
        self.peak = if self.recent < Self::QUIET_BYTES { 0.0 } else { self.peak.max(self.recent) };
        self.is_lossy =
            self.is_busy() && (self.is_lossy || loss > Self::LOSSY) && !self.was_overloaded(now);
        self.is_call_lossy = self.has_call && (self.is_call_lossy || loss > Self::LOSSY_CALL);
    }

    /// Its relay or first hop is overloaded. That explains any loss, and each connection and handshake
    /// takes a share of the little that there is.
    pub fn handle_overload(&mut self, now: Instant) {
        self.is_lossy = false;
        self.overloaded_at = Some(now);
    }

    /// The session's only lane still delivers, but its answers wait behind a download. Another lane is then
    /// worth a handshake, however little there is of the link: it overtakes that queue, or takes its place.
    pub fn handle_blocked(&mut self, now: Instant) {
        self.blocked_at = Some(now);
        self.handle_overload(now);
    }

    fn was_blocked(&self) -> bool {
        self.blocked_at.is_some_and(|at| self.updated < at + Liveness::IDLE_TIMEOUT)
    }

    fn was_overloaded(&self, now: Instant) -> bool {
        self.overloaded_at.is_some_and(|at| now < at + Self::MEMORY)
    }

    /// Whether the session may want other lanes, now or until it has been quiet for a while.
    pub fn is_busy(&self) -> bool {
        self.peak >= Self::DIRECT_BYTES || self.has_call
    }

    /// The lanes to have. One that is listed twice is wanted twice.
    pub fn wanted(&self, ways: Ways) -> Vec<ExtraLane> {
        let mut wanted = self.earned(ways);
        if wanted.is_empty() && self.was_blocked() {
            let via = match ways {
                Ways::None | Ways::Through([]) => return wanted,
                Ways::Direct => None,
                Ways::Through([first, ..]) => Some(*first),
            };
            wanted.push(ExtraLane { via, is_main: false });
        }
        wanted
    }

    /// The lanes that the session's traffic is worth.
    fn earned(&self, ways: Ways) -> Vec<ExtraLane> {
        let spare = |via| ExtraLane { via, is_main: false };
        let spares = if self.is_lossy { Self::LOSSY_SPARES } else { 1 };
        match ways {
            Ways::Direct if self.is_lossy && self.is_call_lossy => {
                vec![spare(None); Self::CALL_SPARES]
            }
            Ways::Direct if self.is_busy() => vec![spare(None); spares],
            Ways::Through(hops) if self.is_busy() => {
                let is_bulk = self.peak >= Self::FORWARDED_BYTES;
                let hops = hops.iter().take(Self::MOST_FIRST_HOPS).map(|&hop| Some(hop));
                let mains = hops.clone().skip(1).map(|via| ExtraLane { via, is_main: true });
                // The news that a first hop has died must have a spare lane through another.
                let spares = spares.max(hops.len().min(2));
                mains.chain(hops.cycle().take(spares).map(spare)).filter(|_| is_bulk).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether a lane may be dialled now.
    pub fn may_dial(&self, now: Instant) -> bool {
        self.may_retry(now) && (!self.was_overloaded(now) || self.blocked_at == Some(now))
    }

    /// The same for a lane that is needed however overloaded the way is.
    pub fn may_retry(&self, now: Instant) -> bool {
        now >= self.retry_at
    }

    /// A lane could not be made, or has ended by itself after lasting this long.
    pub fn handle_lost(&mut self, lasted: Duration, now: Instant) {
        self.failures = if lasted >= Liveness::KEEPALIVE { 0 } else { (self.failures + 1).min(6) };
        self.retry_at = now + Liveness::MIN_TIMEOUT * (1 << self.failures);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOPS: [RelayId; 2] = [RelayId([1; 32]), RelayId([2; 32])];

    fn counts(plan: &LanePlan, ways: Ways) -> (usize, usize) {
        let wanted = plan.wanted(ways);
        let mains = wanted.iter().filter(|lane| lane.is_main).count();
        (mains, wanted.len() - mains)
    }

    #[test]
    fn lanes_come_with_traffic_and_loss_and_go_when_the_session_is_quiet() {
        let now = Instant::now();
        let mut plan = LanePlan::new(now);
        plan.handle_traffic(ByteCount(20_000), 0.05, now);
        assert_eq!(counts(&plan, Ways::Direct), (0, 0));
        plan.handle_traffic(ByteCount(100_000), 0.0, now);
        assert_eq!(counts(&plan, Ways::Direct), (0, 1));
        assert_eq!(counts(&plan, Ways::Through(&HOPS)), (0, 0));
        plan.handle_traffic(ByteCount(2_000_000), 0.05, now);
        assert_eq!(counts(&plan, Ways::Direct), (0, 3));
        assert_eq!(counts(&plan, Ways::Through(&HOPS)), (1, 3));
        assert_eq!(counts(&plan, Ways::None), (0, 0));

        plan.handle_traffic(ByteCount(2_000_000), 0.0, now + Duration::from_secs(30));
        assert_eq!(counts(&plan, Ways::Through(&HOPS)), (1, 3));
        plan.handle_traffic(ByteCount(2_000_000), 0.0, now + Duration::from_secs(60));
        assert_eq!(counts(&plan, Ways::Direct), (0, 0));
    }

    #[test]
    fn a_call_gets_lanes_at_once_and_more_of_them_under_heavy_loss() {
        let now = Instant::now();
        let mut plan = LanePlan::new(now);
        for (has_call, loss, spares) in
            [(true, 0.0, 1), (true, 0.01, 3), (true, 0.04, 5), (true, 0.01, 5), (false, 0.04, 0)]
        {
            plan.set_call(has_call);
            plan.handle_traffic(ByteCount(8000), loss, now);
            assert_eq!(counts(&plan, Ways::Direct), (0, spares));
            assert_eq!(counts(&plan, Ways::Through(&HOPS)), (0, 0));
        }
    }

    #[test]
    fn a_relay_that_keeps_closing_lanes_is_dialled_about_once_a_minute() {
        let start = Instant::now();
        let mut plan = LanePlan::new(start);
        let mut dials = 0;
        for now in (0..600).map(|second| start + Duration::from_secs(second)) {
            if plan.may_dial(now) {
                dials += 1;
                plan.handle_lost(Duration::ZERO, now);
            }
        }
        assert!((10..20).contains(&dials), "{dials}");
    }
}
