//! Hangs up when the client has nothing to carry, so that a phone's radio can sleep.
//!
//! Keepalives cannot be made rare enough, since NATs and relays forget a connection within a minute or two. A
//! *resting* pool has no sessions and no timers. It keeps its channels, so its paths are back after two round trips a
//! hop, with no help from the ledger. It wakes for a connection, for someone who looks at its status, and to renew a
//! channel.

use std::time::Duration;

use tollgate_protocol::RelayId;
use tollgate_runtime::Instant;

use super::backoff::Clock;
use super::{Action, Closing, Destination, Discovery, Hops, Opening, PathView, Pool};

/// Longer than most pauses between two pages. New handshakes cost about as many bytes as 3 minutes of keepalives.
const REST_AFTER: Duration = Duration::from_secs(45);

#[derive(Debug)]
pub(super) struct Rest {
    /// When the pool last had a connection, or anyone's attention.
    needed_at: Instant,
    phase: Phase,
    /// The sessions that it hung up, and has yet to get back.
    sessions: Vec<Rested>,
    /// Its paths as they were.
    view: Vec<PathView>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Awake,
    Resting,
    Waking { since: Instant },
}

#[derive(Clone, Copy, Debug)]
struct Rested {
    relay: RelayId,
    first_hop: Option<RelayId>,
    /// Its channel was not about to expire.
    was_lasting: bool,
    is_redialled: bool,
}

impl Pool {
    /// From now on the pool hangs up whenever it has been idle for 45 s.
    pub fn allow_rest(&mut self, now: Instant) {
        self.rest = Some(Rest {
            needed_at: now,
            phase: Phase::Awake,
            sessions: Vec::new(),
            view: Vec::new(),
        });
    }

    /// Someone needs the paths, or wants to know how they stand.
    pub fn handle_attention(&mut self, now: Instant) {
        if let Some(rest) = &mut self.rest {
            rest.needed_at = now;
            if rest.phase == Phase::Resting {
                rest.phase = Phase::Waking { since: now };
            }
        }
    }

    /// Whether it has hung up, and nobody has needed it since.
    pub fn is_resting(&self) -> bool {
        self.rest.as_ref().is_some_and(|rest| rest.phase == Phase::Resting)
    }

    /// Whether it is neither resting nor still dialling after a rest.
    pub fn is_awake(&self) -> bool {
        self.view_at_rest().is_none()
    }

    /// Whether a path is open, or was when the pool hung up and has not been found to fail.
    pub fn is_ready(&self) -> bool {
        self.has_path(None, &[]) || !self.is_awake()
    }

    /// Whether a connection should wait for its site's exit, which is being dialled again after a rest.
    pub fn awaits_home(&self, to: &Destination) -> bool {
        let is_coming = |exit: RelayId| {
            self.rest.iter().flat_map(|rest| &rest.sessions).any(|rested| rested.relay == exit)
                && !self.eligible(Some(to), &[]).any(|path| self.sessions[&path].relay == exit)
        };
        self.pinned_exit(&to.site).is_some_and(is_coming)
    }

    /// The paths as they were, until they are back or have failed.
    pub(super) fn view_at_rest(&self) -> Option<&[PathView]> {
        Some(&self.rest.as_ref().filter(|rest| rest.phase != Phase::Awake)?.view)
    }

    /// Whether an exit is only waiting for the first hop that it had.
    pub(super) fn awaits_first_hop(&self, relay: RelayId) -> bool {
        let mut rested = self.rest.iter().flat_map(|rest| &rest.sessions);
        rested.any(|rested| rested.relay == relay && !rested.is_redialled)
    }

    pub(super) fn review_rest(&mut self, clock: &Clock) {
        let is_in_use = !self.waiters.is_empty()
            || self.sessions.values().any(|session| !session.connections.is_empty());
        let is_renewal_due =
            |rested: &Rested| rested.was_lasting && !self.funds.lasting.contains(&rested.relay);
        let Some(rest) = &self.rest else { return };
        if is_in_use || self.is_resting() && rest.sessions.iter().any(is_renewal_due) {
            self.handle_attention(clock.now);
        }
        let Some(mut rest) = self.rest.take() else { return };
        match rest.phase {
            Phase::Awake => {
                if !is_in_use && clock.has_reached(rest.needed_at + REST_AFTER) && self.may_rest() {
                    self.hang_up(&mut rest, clock.now);
                }
            }
            Phase::Resting => {}
            Phase::Waking { since } => {
                rest.sessions.retain_mut(|rested| self.bring_back(rested, since, clock));
                if rest.sessions.is_empty() {
                    rest.phase = Phase::Awake;
                }
            }
        }
        self.rest = Some(rest);
    }

    /// It takes a path that will need nothing of the ledger when it is next used.
    fn may_rest(&self) -> bool {
        let is_lasting = |hop| self.funds.lasting.contains(&self.sessions[&hop].relay);
        self.eligible(None, &[]).any(|path| self.hops(path).all(is_lasting))
            && self.sessions.values().all(|session| session.opening != Opening::Granted)
            // An upload only delays a rest until it ends, since the wallet's own calls look the same.
            && !self.sessions.keys().any(|&id| self.has_traffic(id))
    }

    fn hang_up(&mut self, rest: &mut Rest, now: Instant) {
        rest.phase = Phase::Resting;
        rest.view = self.view();
        for (&id, session) in &self.sessions {
            if self.is_open(id) && !self.is_shunned(id) {
                rest.sessions.push(Rested {
                    relay: session.relay,
                    first_hop: session.via.map(|via| self.sessions[&via].relay),
                    was_lasting: self.funds.lasting.contains(&session.relay),
                    is_redialled: false,
                });
            }
        }
        // An exit's last words go through its first hop, so it hangs up first.
        let mut ids = Vec::from_iter(self.sessions.keys().copied());
        ids.sort_by_key(|id| self.sessions[id].via.is_none());
        self.sessions.clear();
        self.actions.extend(ids.into_iter().map(|id| Action::Close(id, Closing::Resting)));
        self.discovery = Discovery::None;
        self.good_paths = 0;
        self.hold_down = now;
    }

    /// Dials a relay by the way that it had. Returns whether it is still worth waiting for.
    fn bring_back(&mut self, rested: &mut Rested, since: Instant, clock: &Clock) -> bool {
        let hops = 1 + u32::from(rested.first_hop.is_some());
        let is_back = self.session_with(rested.relay).is_some_and(|id| self.is_open(id));
        if is_back || clock.has_reached(since + hops * self.usual_timeout) {
            return false;
        }
        if self.is_in_use(rested.relay) {
            return true;
        }
        if rested.is_redialled || !self.may_bring_back(rested, clock) {
            return false;
        }
        let via = rested.first_hop.and_then(|first| self.session_with(first));
        if rested.first_hop.is_none() || via.is_some_and(|via| self.is_all_but_open(via)) {
            rested.is_redialled = true;
            self.connect(rested.relay, via, clock.now);
        }
        true
    }

    /// The relay may have been dropped, or shown the client's address, in the meantime.
    fn may_bring_back(&self, rested: &Rested, clock: &Clock) -> bool {
        self.relays.get(&rested.relay).is_some_and(|relay| {
            let is_way_allowed = match rested.first_hop {
                None => self.may_dial(relay),
                Some(_) => !(self.settings.hops == Hops::Two && relay.is_dialled),
            };
            is_way_allowed && self.is_prepaid(rested.relay) && !relay.reputation.is_banned(clock)
        })
    }
}
