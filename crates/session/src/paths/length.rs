//! How many hops a path has with [`Hops::Auto`]. Two cost twice as much, so they take a reason.
//!
//! One reason is that exits are blocked. The other is that every direct path is *hindered*, as when a
//! censor throttles or freezes connections to exits. A path that is longer than it now needs to be is
//! *shortened*: its session is resumed directly, with its connections and its channels.
//!
//! A third is that the network has users enter through [any relay](Entry::AnyRelay), so that a *volunteer*, which here is a
//! relay that is no exit, earns. An exit is then dialled only when no volunteer is to be had.

use std::time::Duration;

use tollgate_protocol::Entry;
use tollgate_runtime::Instant;

use super::backoff::Clock;
use super::delivery::MODEST_SPEED;
use super::health::POOR;
use super::reputation::{Evidence, Way};
use super::{Hops, Pool, ServiceRecord, SessionId};
use crate::Liveness;

/// A direct session that is redialled this often within an idle timeout keeps freezing.
const FREEZES: usize = 2;
/// For this long after every direct path was found hindered, none is shortened.
const HINDERED_EPOCHS: u32 = 3;

/// The kind of relay that a new path should begin with, if one of that kind is available.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Entrance {
    Exit,
    FirstHop,
    /// A first hop or nothing, since the path is only to try two hops.
    OnlyFirstHop,
    Either,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Plain,
    /// Its length is not what the network asks for, and a good path has that length. If that is one hop, it is also
    /// so fast that two could save little time.
    Dear,
    /// It has one hop for good, and may freeze as other relays have.
    Unproven,
    Hindered,
}

impl Pool {
    /// The network's setting has been learnt.
    pub fn set_entry(&mut self, entry: Entry) {
        self.entry = entry;
    }

    /// Whether paths are to begin at volunteers.
    pub fn enters_by_volunteers(&self) -> bool {
        self.settings.hops == Hops::Auto && self.entry == Entry::AnyRelay
    }

    /// Whether the next path is to. While none works, the first sign of trouble opens every way.
    pub(super) fn insists_on_volunteer(
        &self,
        is_cut_off: bool,
        is_urgent: bool,
        clock: &Clock,
    ) -> bool {
        let is_any_late = || {
            let mut attempts = self.sessions.iter().filter(|(_, it)| it.connected.is_none());
            attempts.any(|(&id, _)| self.is_overdue(id, is_urgent, clock))
        };
        let has_any_failed = || {
            let reputations = self.relays.values().map(|relay| &relay.reputation);
            let backoffs = reputations
                .flat_map(|it| [it.backoff(Way::Direct), it.backoff(Way::ThroughFirstHop)]);
            let last = backoffs.filter_map(|backoff| backoff.last_failure()).max();
            last.is_some_and(|at| clock.now < at + Liveness::KEEPALIVE)
        };
        self.enters_by_volunteers() && !(is_cut_off && (is_any_late() || has_any_failed()))
    }

    /// Whether a path has a first hop that the network's setting does not ask for.
    fn is_longer_than_asked(&self, path: SessionId) -> bool {
        self.sessions[&path].via.is_some() && !self.enters_by_volunteers()
    }

    /// Paths of equal health are used in this order.
    pub(super) fn class(&self, path: SessionId) -> Class {
        let is_as_asked = |path| self.sessions[&path].via.is_some() == self.enters_by_volunteers();
        let is_ample = |other| {
            let speed = self.speed(other, ServiceRecord::conclusive_speed);
            let is_fast = speed.is_none_or(|speed| speed >= self.demand.ample_speed());
            (is_fast || self.enters_by_volunteers())
                && !self.is_hindered(other)
                && self.is_good(other)
        };
        if self.settings.hops == Hops::One
            && self.knows_of_freezes()
            && !self.relay_of(path).reputation.has_outlasted_freeze()
        {
            Class::Unproven
        } else if self.settings.hops != Hops::Auto {
            Class::Plain
        } else if self.is_hindered(path) {
            Class::Hindered
        } else if !is_as_asked(path) && self.paths().filter(|&it| is_as_asked(it)).any(is_ample) {
            Class::Dear
        } else {
            Class::Plain
        }
    }

    /// What a path's speed is worth for its price. Two hops must promise over twice what one does.
    pub(super) fn thrift(&self, path: SessionId) -> f64 {
        if self.is_longer_than_asked(path) { 0.4 } else { 1.0 }
    }

    pub(super) fn entrance(&self, is_urgent: bool, clock: &Clock) -> Entrance {
        if self.were_hindered(self.hindrance(), clock) && !self.has_long_path() {
            let is_trial = self.wants_long_path(clock) && self.good_paths > 0;
            return if is_trial { Entrance::OnlyFirstHop } else { Entrance::FirstHop };
        }
        let mut sessions = self.sessions.iter();
        let is_any_late = sessions.any(|(&id, session)| {
            session.via.is_none()
                && session.connected.is_none()
                && self.is_exit(id)
                && self.is_overdue(id, is_urgent, clock)
        });
        let mut exits = self.relays.values().filter(|relay| relay.serves(None));
        let has_any_failed = exits.any(|exit| exit.reputation.last_failure(Way::Direct).is_some());
        let is_any_open = self.direct_paths().any(|path| self.is_open(path));
        if (is_any_late || has_any_failed) && !is_any_open {
            Entrance::Either
        } else {
            Entrance::Exit
        }
    }

    /// Whether to build one more path, to find out whether two hops do better.
    pub(super) fn wants_long_path(&self, clock: &Clock) -> bool {
        self.were_hindered(Liveness::KEEPALIVE, clock)
            && self.relays.values().any(|relay| !relay.serves(None))
    }

    pub(super) fn review_lengths(&mut self, clock: &Clock) {
        if self.settings.hops != Hops::Auto {
            return;
        }
        for session in self.sessions.values_mut() {
            session.keeps_freezing |= session.via.is_none() && session.redials.len() >= FREEZES;
        }
        // No first hop gets more out of an overloaded exit, and its crowd must not all turn to the ledger.
        let is_hindered =
            |path| self.is_hindered(path) && !self.sessions[&path].status.is_overloaded;
        let hindered: Vec<_> = self.direct_paths().map(is_hindered).collect();
        if self.were_hindered(self.hindrance(), clock) {
            return;
        }
        if !hindered.is_empty() && !hindered.contains(&false) {
            self.hindered_at = Some(clock.now);
        } else if clock.now < self.used + self.epoch() || self.is_busy(clock) {
            for path in self.paths().collect::<Vec<_>>() {
                if self.may_shorten(path, clock) {
                    self.shorten(path, clock.now);
                }
            }
        }
    }

    fn may_shorten(&self, path: SessionId, clock: &Clock) -> bool {
        let session = &self.sessions[&path];
        let settled = session.last_trouble.max(session.funded);
        self.is_longer_than_asked(path)
            && self.may_dial(self.relay_of(path))
            && !session.keeps_freezing
            && !self.relay_of(path).reputation.is_frozen()
            && self.is_open(path)
            && self.sessions.values().all(|attempt| attempt.resumes != Some(path))
            && settled.is_some_and(|at| clock.has_reached(at + Liveness::KEEPALIVE))
            && self.relay_of(path).reputation.backoff(Way::Direct).is_over(clock, self.epoch())
    }

    fn shorten(&mut self, path: SessionId, now: Instant) {
        let relay = self.sessions[&path].relay;
        self.observe(relay, Evidence::Shortcut, now);
        let attempt = self.connect(relay, None, now);
        self.update(attempt, |attempt| attempt.is_shortcut = true);
    }

    fn is_hindered(&self, path: SessionId) -> bool {
        let session = &self.sessions[&path];
        match self.speed(path, ServiceRecord::conclusive_speed) {
            Some(speed) => speed <= POOR * MODEST_SPEED,
            None => session.keeps_freezing && session.via.is_none(),
        }
    }

    fn were_hindered(&self, within: Duration, clock: &Clock) -> bool {
        self.hindered_at.is_some_and(|at| !clock.has_reached(at + within))
    }

    fn hindrance(&self) -> Duration {
        HINDERED_EPOCHS * self.epoch()
    }

    fn has_long_path(&self) -> bool {
        self.sessions.values().any(|session| session.via.is_some())
    }

    fn direct_paths(&self) -> impl Iterator<Item = SessionId> {
        self.paths().filter(|path| self.sessions[path].via.is_none())
    }
}
