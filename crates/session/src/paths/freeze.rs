//! Finds a firewall that lets each connection to a relay carry a few kB, and then drops its packets
//! (net4people/bbs #490).
//!
//! A redial always succeeds there, so resuming by the same way would go on for ever. The sign of a freeze is a short
//! connection that is silent while a new one shakes hands. A change of the client's address looks the same, so it
//! takes two within 10 s and at about the same size, or one where another relay is known to be frozen.
//!
//! A frozen relay counts as blocked: its paths do not count as working, and its connections go on through a first
//! hop. It is still used directly while no other relay is open, and one long connection clears it.

use std::time::Duration;

use tollgate_protocol::{ByteCount, RelayId};
use tollgate_runtime::Instant;

use super::backoff::Clock;
use super::reputation::{Evidence, FREEZES_WITHIN};
use super::{Action, Pool, SessionId};
use crate::Liveness;

/// No connection that has carried more is taken for frozen. Firewalls are reported to allow 15 to 20 kB.
const MOST_BEFORE_FREEZE: ByteCount = ByteCount(40_000);
/// Nor is one that has been given less since its handshake. A few pings reach no firewall's limit.
const LEAST_BEFORE_FREEZE: ByteCount = ByteCount(2000);
/// A firewall also counts headers and acknowledgements, which may differ by this much between two connections.
const UNCOUNTED: ByteCount = ByteCount(12_000);
/// Soon after a freeze, the connections that may be next are pinged this often.
const PING_EVERY: Duration = Liveness::MIN_TIMEOUT.checked_div(4).unwrap();

/// Where a firewall's limit must lie, if it was that which silenced a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct FreezeLimit {
    least: ByteCount,
    most: ByteCount,
}

impl FreezeLimit {
    pub fn agrees_with(self, other: Self) -> bool {
        self.least <= other.most && other.least <= self.most
    }
}

/// The time after a freeze in which another is looked for.
#[derive(Clone, Copy, Debug)]
pub(super) struct FreezeWatch {
    until: Instant,
    next_ping: Instant,
}

impl Pool {
    /// Whether direct connections to a relay are known to freeze.
    pub fn is_relay_frozen(&self, relay: RelayId) -> bool {
        self.relays.get(&relay).is_some_and(|relay| relay.reputation.is_frozen())
    }

    /// A new direct connection is about to replace a session's.
    pub(super) fn observe_redial(&mut self, id: SessionId, now: Instant) {
        let session = &self.sessions[&id];
        let has_frozen = session.via.is_none()
            && session.status.responsiveness.missed > 0
            && !session.status.is_broken
            && !session.status.is_overloaded
            && session.status.offered >= LEAST_BEFORE_FREEZE
            && session.status.carried_per_lane <= MOST_BEFORE_FREEZE;
        if !has_frozen {
            return;
        }
        let relay = session.relay;
        let limit = FreezeLimit {
            least: session.status.carried_per_lane,
            most: session.status.offered + UNCOUNTED,
        };
        let was_frozen = self.is_frozen(id);
        let is_expected = self.relays.values().any(|relay| relay.reputation.is_frozen());
        self.observe(relay, Evidence::Froze { limit, is_expected }, now);
        if was_frozen {
            return;
        }
        self.freeze_watch =
            Some(FreezeWatch { until: now + FREEZES_WITHIN, next_ping: now + PING_EVERY });
        if self.is_frozen(id) {
            self.actions.push_back(Action::ReportFrozen(relay));
        }
    }

    /// A download may meet several freezes in turn, and a session's own pings would add a second to each.
    pub(super) fn watch_for_freezes(&mut self, clock: &Clock) {
        self.freeze_watch.take_if(|watch| clock.now >= watch.until);
        let Some(watch) = &mut self.freeze_watch else { return };
        if !clock.has_reached(watch.next_ping) {
            return;
        }
        watch.next_ping = clock.now + PING_EVERY;
        clock.has_reached(watch.next_ping);
        for id in self.direct_sessions().collect::<Vec<_>>() {
            if self.is_carrying(id) && !self.relay_of(id).reputation.has_outlasted_freeze() {
                self.actions.push_back(Action::Ping(id));
            }
        }
    }

    /// Clears a relay whose direct connection has carried more than a freeze allows.
    pub(super) fn observe_carried(&mut self, id: SessionId, now: Instant) {
        let session = &self.sessions[&id];
        if session.via.is_none() && session.status.carried_per_lane > MOST_BEFORE_FREEZE {
            self.observe(session.relay, Evidence::OutlastedFreeze, now);
        }
    }

    /// Whether a session is direct, and its relay's connections freeze.
    pub(super) fn is_frozen(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.via.is_none())
            && self.relay_of(id).reputation.is_frozen()
    }

    /// Whether that is so of a session or of its first hop.
    pub(super) fn has_frozen_hop(&self, id: SessionId) -> bool {
        self.hops(id).any(|hop| self.is_frozen(hop))
    }

    /// Whether it also need not be put up with.
    pub(super) fn is_shunned(&self, id: SessionId) -> bool {
        self.has_frozen_hop(id) && self.has_unfrozen_entrance()
    }

    pub(super) fn has_unfrozen_entrance(&self) -> bool {
        let is_direct = |id: &SessionId| self.sessions[id].via.is_none();
        self.sessions
            .keys()
            .copied()
            .filter(is_direct)
            .any(|id| self.is_open(id) && !self.is_frozen(id))
    }
}
