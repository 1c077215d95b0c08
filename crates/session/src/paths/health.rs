//! How each path is doing.
//!
//! A path that has missed a timeout takes no new connections, and no longer counts towards those that
//! are wanted. `reroute.rs` then looks for another way for it.

use std::time::Duration;

use serde::Serialize;
use tollgate_protocol::{ByteCount, Rate};

use super::assign::{Connection, Unanswered};
use super::backoff::Clock;
use super::delivery::MODEST_SPEED;
use super::{Action, Closing, Hops, Pool, Relay, ServiceRecord, Session, SessionId, Stall};
use crate::Liveness;

/// A path whose quality is no more than this is not good.
pub(super) const POOR: f64 = 0.5;

/// How a path is doing, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Nothing is wrong.
    Good,
    /// It delivers no more than half of what it should, and takes connections as a last resort.
    Poor,
    /// Its channels are spent or its relay gives no credit, and a successor is on its way.
    Unfunded,
    /// It has not answered a ping in time, and takes no connections until it does.
    Silent,
}

/// One path at one moment.
#[derive(Clone, Debug, PartialEq)]
pub struct PathView {
    /// Its sessions, nearest first.
    pub hops: Vec<SessionId>,
    /// How it is doing.
    pub health: Health,
    /// How many connections it carries.
    pub connections: usize,
    /// What it has delivered lately, if it has been timed.
    pub speed: Option<Rate>,
}

impl Pool {
    /// The paths that have had money, the one that a new site would get first.
    pub fn view(&self) -> Vec<PathView> {
        let mut paths: Vec<_> = self.paths().collect();
        paths.retain(|path| self.sessions[path].funded.is_some());
        if let Some(view) = self.view_at_rest().filter(|view| view.len() > paths.len()) {
            return view.to_vec();
        }
        self.rank(&mut paths, |_| 0);
        let view = |path| PathView {
            hops: self.hops(path).collect(),
            health: self.health(path),
            connections: self.sessions[&path].connections.len(),
            speed: self.speed(path, ServiceRecord::speed).map(|speed| Rate((8.0 * speed) as u64)),
        };
        paths.into_iter().map(view).collect()
    }

    /// Whether a session, and its first hop, are connected and answering.
    pub fn is_responsive(&self, id: SessionId) -> bool {
        let answers = |hop| {
            let session = self.sessions.get(&hop);
            session.is_some_and(|session| session.connected.is_some() && !session.is_silent())
        };
        self.hops(id).all(answers)
    }

    /// How long an answer by way of a session can reasonably take.
    pub fn timeout(&self, id: SessionId) -> Duration {
        let session = self.sessions.get(&id);
        session.map_or(self.usual_timeout, |session| session.status.responsiveness.timeout)
    }

    /// The sessions that are connected to exits, and may be used as such.
    pub(super) fn paths(&self) -> impl Iterator<Item = SessionId> {
        let connected = self.sessions.iter().filter(|(_, session)| session.connected.is_some());
        connected.map(|(&id, _)| id).filter(|&id| self.is_exit(id))
    }

    pub(super) fn is_exit(&self, id: SessionId) -> bool {
        let is_hidden = self.sessions[&id].via.is_some() || self.settings.hops != Hops::Two;
        is_hidden && self.relay_of(id).candidate.exit.is_some()
    }

    /// A session's first hop, if it has one, and then itself.
    pub(super) fn hops(&self, id: SessionId) -> impl Iterator<Item = SessionId> + use<> {
        let session = self.sessions.get(&id).filter(|session| !session.has_lost_first_hop);
        session.and_then(|session| session.via).into_iter().chain([id])
    }

    pub(super) fn relay_of(&self, id: SessionId) -> &Relay {
        &self.relays[&self.sessions[&id].relay]
    }

    /// Whether a session can carry bytes now.
    pub(super) fn is_open(&self, id: SessionId) -> bool {
        self.is_responsive(id)
            && self.hops(id).all(|hop| self.sessions[&hop].status.remaining > ByteCount::ZERO)
    }

    /// Whether a session is open, or will be once a relay has taken its first channel. A request that is
    /// sent now arrives just behind that channel, which saves a round trip.
    pub(super) fn is_all_but_open(&self, id: SessionId) -> bool {
        let has_money = |session: &Session| {
            session.status.remaining > ByteCount::ZERO
                || session.status.is_attaching && session.funded.is_none()
        };
        self.is_responsive(id) && self.hops(id).all(|hop| has_money(&self.sessions[&hop]))
    }

    pub(super) fn is_reliable(&self, path: SessionId) -> bool {
        self.relay_of(path).reputation.is_reliable()
            && !self.relay_of(path).candidate.may_be_evicted()
            && !self.is_credit_blocked(path)
            && !self.has_frozen_hop(path)
    }

    pub(super) fn is_credit_blocked(&self, path: SessionId) -> bool {
        self.hops(path).any(|hop| self.sessions[&hop].status.is_credit_blocked)
    }

    pub(super) fn is_wasteful(&self, path: SessionId) -> bool {
        self.relay_of(path).reputation.is_wasteful()
    }

    pub(super) fn is_good(&self, path: SessionId) -> bool {
        self.health(path) == Health::Good
    }

    pub(super) fn health(&self, path: SessionId) -> Health {
        if !self.is_responsive(path) {
            Health::Silent
        } else if !self.is_open(path) || self.is_credit_blocked(path) {
            Health::Unfunded
        } else if self.quality(path, ServiceRecord::conclusive_speed) <= POOR {
            Health::Poor
        } else {
            Health::Good
        }
    }

    /// From 0 to 1. A path that has not been timed counts as being as fast as the best.
    pub(super) fn quality(&self, path: SessionId, read: ReadSpeed) -> f64 {
        let speed = self.relative_to(path, self.speed(path, read), read);
        let reliability = self.relay_of(path).reputation.service().reliability();
        let is_avoided = self.is_to_be_left(path) || self.is_displaced(path);
        speed * reliability * if is_avoided { POOR } else { 1.0 }
    }

    /// A speed as a share of what this path should give.
    pub(super) fn relative_to(&self, path: SessionId, speed: Option<f64>, read: ReadSpeed) -> f64 {
        let scores = self.hops(path).map(|hop| self.relay_of(hop).candidate.score);
        self.relative(speed, scores.min().flatten(), read)
    }

    fn is_to_be_left(&self, path: SessionId) -> bool {
        self.is_outlived(path)
            || self.is_draining(path)
            || self.is_wasteful(path)
            || self.has_frozen_hop(path)
            || self.is_credit_blocked(path)
    }

    /// Whether nothing can be wrong with a path but its speed, or that one of its relays is no longer dealt.
    pub(super) fn is_only_avoided(&self, path: SessionId) -> bool {
        self.is_open(path) && self.is_reliable(path) && !self.is_to_be_left(path)
    }

    /// Whether a relay's record is that of a poor path, so that it is not worth connecting to.
    pub(super) fn has_poor_record(&self, relay: &Relay) -> bool {
        let delivery = relay.reputation.service();
        let speed = self.relative(
            delivery.conclusive_speed(),
            relay.candidate.score,
            ServiceRecord::conclusive_speed,
        );
        speed * delivery.reliability() <= POOR
            || relay.candidate.is_displaced
            || relay.reputation.is_wasteful()
    }

    /// The slower hop's speed.
    pub(super) fn speed(&self, path: SessionId, read: ReadSpeed) -> Option<f64> {
        let speeds =
            self.hops(path).filter_map(|hop| read(self.relay_of(hop).reputation.service()));
        speeds.reduce(f64::min)
    }

    /// Why a session that is not good is being closed.
    pub(super) fn verdict(&self, id: SessionId) -> Closing {
        match self.sessions[&id].last_failure {
            // It has been reported already.
            _ if self.has_frozen_hop(id) => Closing::Unneeded,
            // Answers that come late have not been withheld.
            Some((_, stall)) if !self.is_reliable(id) && stall != Stall::Late => {
                Closing::Failing(stall)
            }
            _ if self.is_wasteful(id) => Closing::Failing(Stall::Abandoned),
            _ if self.sessions[&id].status.is_draining => Closing::Draining,
            _ if self.is_draining(id) || self.is_displaced(id) || self.is_outlived(id) => {
                Closing::Unneeded
            }
            _ => Closing::Slow,
        }
    }

    pub(super) fn watch_sessions(&mut self, clock: &Clock) {
        let measured = self.sessions.values().map(|session| session.status.responsiveness);
        let timeouts = measured.filter_map(|found| found.round_trip.and(Some(found.timeout)));
        self.usual_timeout = timeouts.min().unwrap_or(self.usual_timeout);
        let timed = self
            .working_paths()
            .filter_map(|path| self.speed(path, ServiceRecord::conclusive_speed));
        if let speeds @ [_, _, ..] = &timed.collect::<Vec<_>>()[..] {
            self.modest_speed = speeds.iter().copied().fold(0.0, f64::max).min(MODEST_SPEED);
        }
        for session in self.sessions.values_mut() {
            session.is_uploading = session.status.has_unconfirmed_end
                || session.status.backlog.0 > 0
                    && !clock.has_reached(session.backlog_moved + Liveness::LONGEST_UPLOAD_PAUSE);
        }
        for id in self.sessions.keys().copied().collect::<Vec<_>>() {
            if self.sessions.contains_key(&id) {
                self.watch_for_stall(id, clock);
                if self.is_responsive(id) {
                    self.update(id, Session::forget_failed_ways);
                }
                self.reroute(id, clock);
            }
        }
    }

    /// Counts a failure for every two timeouts in which a relay answers pings, a handshake waits for
    /// its answer, and not one byte moves. Other requests only become overdue.
    fn watch_for_stall(&mut self, id: SessionId, clock: &Clock) {
        let session = &self.sessions[&id];
        let is_waited_on =
            session.connections.values().any(|connection| connection.unanswered.is_some());
        let since =
            (is_waited_on && self.is_open(id)).then(|| session.stalled_since.unwrap_or(clock.now));
        // An upload may be held up by its destination, and an overloaded link holds up everything.
        let has_excuse = session.status.backlog.0 > 0
            || self.hops(id).any(|hop| self.sessions[&hop].status.is_overloaded);
        let allowed = self.timeout(id) * if has_excuse { 8 } else { 2 };
        self.update(id, |session| session.stalled_since = since);
        if let Some(since) = since
            && clock.has_reached(since + allowed)
        {
            let mut connections = self.sessions[&id].connections.values();
            if connections.any(|connection| connection.unanswered == Some(Unanswered::Handshake)) {
                self.handle_failure(id, Stall::Unanswered, since, clock.now);
            }
            self.update(id, |session| {
                for connection in session.connections.values_mut() {
                    if connection.unanswered == Some(Unanswered::Request) {
                        connection.unanswered = Some(Unanswered::Overdue(since));
                    }
                }
            });
            // The last pong is old by now, and the way may have gone silent since.
            self.actions.push_back(Action::Ping(id));
            self.update(id, |session| session.stalled_since = Some(clock.now));
            clock.has_reached(clock.now + allowed);
        }
    }

    /// A session's own connections, and those of the exits behind it.
    pub(super) fn connections_over(&self, id: SessionId) -> impl Iterator<Item = &Connection> {
        let sessions = self.exits_behind(id).chain([id]);
        sessions.flat_map(|id| self.sessions[&id].connections.values())
    }

    fn is_draining(&self, path: SessionId) -> bool {
        self.hops(path).any(|hop| self.sessions[&hop].status.is_draining)
    }

    pub(super) fn is_displaced(&self, path: SessionId) -> bool {
        self.hops(path).any(|hop| self.relay_of(hop).candidate.is_displaced)
    }

    /// Whether a hop has asked for a channel that would link two purses.
    fn is_outlived(&self, path: SessionId) -> bool {
        self.hops(path).any(|hop| self.sessions[&hop].is_outlived && self.is_foreign(hop))
    }

    pub(super) fn is_foreign(&self, id: SessionId) -> bool {
        self.relay_of(id).candidate.is_foreign[usize::from(self.sessions[&id].via.is_some())]
    }

    /// A speed as a share of the best among the paths that work, or of a sufficient one if that is less.
    fn relative(&self, speed: Option<f64>, score: Option<Rate>, read: ReadSpeed) -> f64 {
        let Some(speed) = speed else { return 1.0 };
        let speeds =
            self.working_paths().map(|path| self.speed(path, read).unwrap_or(self.modest_speed));
        let wanted = self.demand.sufficient_speed(score, speeds.fold(speed, f64::max));
        (speed / wanted).min(1.0)
    }

    fn working_paths(&self) -> impl Iterator<Item = SessionId> {
        self.paths().filter(|&path| self.is_open(path) && self.is_reliable(path))
    }
}

/// How much evidence a speed needs: [`ServiceRecord::speed`] or [`ServiceRecord::conclusive_speed`].
pub(super) type ReadSpeed = fn(&ServiceRecord) -> Option<f64>;
