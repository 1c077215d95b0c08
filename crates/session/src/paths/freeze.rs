//! Finds a firewall that lets each connection to a relay carry a few kB, and then drops its packets
//! (net4people/bbs #490).
//!
//! A redial always succeeds there, so resuming by the same way would go on for ever. The sign of a freeze is a short
//! connection that is silent while a new one shakes hands. A change of the client's address looks the same, so it
//! takes two within 10 s and at about the same size, or one where another relay is known to be frozen.
//!
//! A frozen relay counts as blocked: its paths do not count as working, and its connections go on through a first
//! hop. It is still used directly while no other relay is open, and one long connection clears it.
//!
//! Opening a channel takes more bytes than a freeze allows. So a path that is being built through such a relay is not
//! waited for, and requests to the ledger go by another as well.

use std::time::Duration;

use tollgate_protocol::{ByteCount, RelayId};
use tollgate_runtime::Instant;

use super::backoff::Clock;
use super::reputation::{Evidence, FREEZES_WITHIN, Reputation};
use super::{Action, Destination, Hops, Opening, Pool, Session, SessionId};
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

    /// Whether there are paths, and each has a frozen hop.
    pub fn is_every_path_frozen(&self) -> bool {
        self.paths().next().is_some() && self.paths().all(|path| self.has_frozen_hop(path))
    }

    /// Whether connections are left on a frozen exit, since the user allows them no first hop.
    pub fn has_stranded_connections(&self) -> bool {
        self.settings.hops == Hops::One
            && self.paths().any(|path| self.is_frozen(path) && self.has_connections(path))
    }

    /// While some relay seems frozen, the direct session that is most likely to carry a long request.
    pub fn way_past_freezes(&self) -> Option<SessionId> {
        self.relays.values().find(|relay| relay.reputation.seems_frozen())?;
        let others =
            self.direct_sessions().filter(|&id| !self.relay_of(id).reputation.seems_frozen());
        others.min_by_key(|&id| !self.relay_of(id).reputation.has_outlasted_freeze())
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
        let is_expected = self.knows_of_freezes();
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
        let is_opening = self.sessions.values().any(|session| session.opening == Opening::Granted);
        for id in self.direct_sessions().collect::<Vec<_>>() {
            if (is_opening || self.is_carrying(id))
                && !self.relay_of(id).reputation.has_outlasted_freeze()
            {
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

    /// Whether the relay that a session begins at is frozen, or has once looked it.
    pub(super) fn has_doubtful_entrance(&self, id: SessionId) -> bool {
        self.hops(id).any(|hop| {
            self.sessions[&hop].via.is_none() && self.relay_of(hop).reputation.seems_frozen()
        })
    }

    pub(super) fn knows_of_freezes(&self) -> bool {
        self.relays.values().any(|relay| relay.reputation.is_frozen())
    }

    /// Whether a frozen relay has a direct session, and no other is connected or being dialled.
    pub(super) fn has_only_frozen_entrances(&self, clock: &Clock) -> bool {
        let direct = || self.sessions.iter().filter(|(_, it)| it.via.is_none()).map(|(&id, _)| id);
        let is_failing =
            |id| self.sessions[&id].connected.is_none() && self.is_overdue(id, false, clock);
        direct().any(|id| self.is_frozen(id))
            && direct().all(|id| self.is_frozen(id) || is_failing(id))
    }

    /// Whether resuming a session would only meet its freeze again, for no connection's sake.
    pub(super) fn is_idle_and_frozen(&self, id: SessionId) -> bool {
        self.is_frozen(id)
            && self.has_unfrozen_entrance()
            && !self.exits_behind(id).chain([id]).any(|id| self.has_traffic(id))
    }

    /// With two hops, the exit to make do with until some first hop has outlasted the freezes. A relay that has been an
    /// exit cannot be dialled, and may be the only one that is not frozen.
    pub(super) fn only_exit(&self, to: Option<&Destination>) -> Option<RelayId> {
        let reputations = || self.relays.values().map(|relay| &relay.reputation);
        if self.settings.hops != Hops::Two
            || !reputations().any(Reputation::seems_frozen)
            || reputations().any(Reputation::has_outlasted_freeze)
        {
            return None;
        }
        let exits = self.sessions.iter().filter(|(_, session)| session.via.is_some());
        let will_do = |&(&id, _): &(&SessionId, _)| {
            self.relay_of(id).serves(to) && self.relay_of(id).reputation.is_reliable()
        };
        let most_needed = |&(&id, session): &(&SessionId, &Session)| {
            (!self.has_traffic(id), session.connected.is_none(), id)
        };
        exits.filter(will_do).min_by_key(most_needed).map(|(_, session)| session.relay)
    }

    /// Whether a frozen relay is worth a new session, which it is only if there is no other way out at all.
    pub(super) fn needs_frozen_entrance(&self) -> bool {
        !self.sessions.values().any(|session| {
            session.via.is_none() && session.connected.is_some() && session.status.remaining.0 > 0
        })
    }

    /// Whether a frozen hop need not be put up with.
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
