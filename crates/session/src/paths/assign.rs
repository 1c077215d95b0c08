//! Which path carries a new connection, and what its fate says of that path.
//!
//! A site stays on its exit while that path works, since logins are often tied to an address. It never moves to share
//! the load out. It leaves a path that is only slow once a long download of its own has been slow there, and a relay
//! that is no longer dealt once it has downloaded much from it.
//!
//! A new site goes where it can expect the most: `quality / (1 + other sites that are downloading there)`.
//! A path that has not been timed wins a tie, so each is tried without any being favoured by its score.
//! Ties among the rest are drawn at random, and are common, since speed counts only up to a point
//! (`demand.rs`). Two hops are taken only if they are worth their price (`length.rs`).
//!
//! A connection cannot change its exit. So a path that is running out of money, and cannot be sure of
//! more, takes none while another has several times as much.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use tollgate_protocol::{ByteCount, RelayId};
use tollgate_runtime::Instant;

use super::health::POOR;
use super::reputation::Evidence;
use super::{Opening, Pool, Relay, ServiceRecord, SessionId, Stopwatch, Transfer};
use crate::wire;

/// Where a connection is going.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Destination {
    /// A name or an address.
    pub host: String,
    /// The TCP port.
    pub port: u16,
    /// What must stay on one exit: the host's registrable domain, or else the host.
    pub site: String,
}

/// A connection's place on a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The session with its exit.
    pub path: SessionId,
    connection: u64,
}

/// Names a connection that is waiting for a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WaiterId(u64);

/// A step in a connection's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionEvent {
    /// The exit has reached a destination that another failed to, so its site now belongs here.
    Rescued,
    /// The application has written its first bytes, and received none.
    Asked {
        /// They begin a TLS handshake, which a site answers at once. Any other request may be a long poll.
        is_handshake: bool,
    },
    /// It has received its first.
    Answered,
    /// Its [`Stopwatch`] has timed a download.
    Timed(Transfer),
    /// It has brought this much, and then junk, or its application has hung up on it.
    Spoiled(ByteCount),
    /// It is over, and had been answered with this much.
    Succeeded(ByteCount),
    /// It is over, and that says nothing of the path.
    Closed,
}

/// How a relay that answers pings has let a connection down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Stall {
    #[error("its connections bring nothing")]
    Unanswered,
    #[error("it is slow to reach destinations")]
    Late,
    #[error("it fails to reach destinations")]
    Refused,
    #[error("applications keep hanging up on what it brings")]
    Abandoned,
    #[error("it brings junk in place of TLS records")]
    Garbled,
}

#[derive(Debug)]
pub(super) struct Connection {
    site: String,
    /// When it was opened, or last timed.
    active: Instant,
    pub unanswered: Option<Unanswered>,
}

/// What a connection has sent, and had no byte in return for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Unanswered {
    Handshake,
    Request,
    /// A request, whose whole path stood still from this time. That is a failure if the application gives up.
    Overdue(Instant),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Pin {
    exit: RelayId,
    used: Instant,
    /// Bytes a second in its last download from this exit that lasted a whole lap.
    speed: Option<f64>,
    /// What it has downloaded from this exit by a relay that was no longer dealt.
    undealt_bytes: ByteCount,
    /// A slow site makes every path look slow, and must not be chased from exit to exit.
    settled_until: Instant,
}

impl Destination {
    pub(super) fn is_served_by(&self, relay: &Relay) -> bool {
        let policy = relay.candidate.exit.as_ref();
        policy.is_some_and(|policy| policy.allows(&self.host, self.port))
    }
}

impl Pool {
    /// Streams that are kept for a session's own use.
    const OWN_STREAMS: usize = 16;
    const MAX_PINS: usize = 1024;
    /// A site may download so many opening fees' worth by a relay that is no longer dealt, which is a few pages.
    const UNDEALT_FEES: u64 = 8;
    /// Expectations that are within this factor differ by chance.
    const AS_GOOD: f64 = 0.9;
    /// A path that is running out gives way to one with this many times its money.
    const RICHER: u64 = 4;
    /// One that has less than so many opening fees' worth may not last until an opening is known to have failed.
    const LAST_FEES: u64 = 8;

    /// Whether a path could take a connection to this destination now. Given none, whether a path to most
    /// is open, however full.
    pub fn has_path(&self, to: Option<&Destination>, besides: &[SessionId]) -> bool {
        self.eligible(to, besides).next().is_some()
    }

    /// Whether a path to most destinations is open, or only waits for a relay to take its channel.
    pub fn has_path_at_hand(&self) -> bool {
        self.paths().any(|path| self.is_all_but_open(path) && self.relay_of(path).serves(None))
    }

    /// The paths that could take a connection to this destination if they had a stream left.
    pub fn full_paths(&self, to: &Destination) -> impl Iterator<Item = SessionId> {
        self.paths().filter(move |&path| {
            self.is_open(path) && self.serves(path, to) && !self.has_free_streams(path)
        })
    }

    /// Whether a path's exit serves a destination.
    pub fn serves(&self, path: SessionId, to: &Destination) -> bool {
        self.sessions.contains_key(&path) && to.is_served_by(self.relay_of(path))
    }

    /// Whether any exit that is known would serve a destination.
    pub fn knows_exit_for(&self, to: &Destination) -> bool {
        self.relays.values().any(|relay| to.is_served_by(relay))
    }

    /// Puts a connection on a path that it has not tried.
    pub fn assign(
        &mut self,
        to: &Destination,
        tried: &[SessionId],
        now: Instant,
    ) -> Option<Assignment> {
        self.used = now;
        self.handle_attention(now);
        let mut paths: Vec<_> = self.eligible(Some(to), tried).collect();
        if self.roomy_paths(to).any(|path| !self.refuses_streams(path)) {
            paths.retain(|&path| !self.refuses_streams(path));
        }
        let pin = self.pins.get(&to.site).copied();
        let home = self.home(&to.site);
        let is_home_eligible = home.is_some_and(|home| paths.contains(&home));
        let reliable = paths.iter().filter(|&&path| self.is_reliable(path));
        let most = reliable.map(|&path| self.remaining(path)).max().unwrap_or_default();
        paths.retain(|&path| {
            !self.is_running_out(path) || self.remaining(path).0 >= most.0 / Self::RICHER
        });
        let may_stay = home.is_some_and(|home| paths.contains(&home));
        self.rank(&mut paths, |_| 0);
        paths.truncate(self.settings.paths);
        self.rank(&mut paths, |path| self.rivals(path, &to.site, now));
        let best = self.draw_among_best(&paths, &to.site, now)?;
        let path = match pin.zip(home).filter(|_| may_stay) {
            Some((pin, home)) if self.should_stay(&to.site, pin, home, best, now) => home,
            _ => best,
        };
        // A retry, a full path or a port that its exit forbids is no reason for the whole site to move.
        let is_detour = !is_home_eligible && home.is_some_and(|home| self.is_open(home));
        if !is_detour {
            self.pin(&to.site, path, now);
        }
        self.place(to, path, now)
    }

    /// Puts a connection on a full path whose relay takes more streams. Another path is better, so unless it
    /// `has_waited` for one, that is only done if none can come, or if others have waited in vain.
    pub fn assign_to_full_path(
        &mut self,
        to: &Destination,
        has_waited: bool,
        now: Instant,
    ) -> Option<Assignment> {
        let streams = |path: &SessionId| self.sessions[path].connections.len() + Self::OWN_STREAMS;
        let exits = self.relays.values().filter(|relay| to.is_served_by(relay)).count();
        let refusing =
            self.eligible(Some(to), &[]).filter(|&path| self.refuses_streams(path)).count();
        let is_last_resort = has_waited
            || self.full_paths(to).count() + refusing == exits
            || self.full_paths(to).any(|path| streams(&path) > wire::MAX_STREAMS as usize);
        let rank =
            |path: &SessionId| (self.refuses_streams(*path), self.health(*path), streams(path));
        let path = self.roomy_paths(to).min_by_key(rank).filter(|_| is_last_resort)?;
        self.place(to, path, now)
    }

    /// The full paths that have room for paid streams.
    fn roomy_paths(&self, to: &Destination) -> impl Iterator<Item = SessionId> {
        self.full_paths(to).filter(|path| {
            self.sessions[path].connections.len() + Self::OWN_STREAMS
                < wire::MAX_PAID_STREAMS as usize
        })
    }

    fn refuses_streams(&self, path: SessionId) -> bool {
        self.sessions[&path].status.is_draining
    }

    fn place(&mut self, to: &Destination, path: SessionId, now: Instant) -> Option<Assignment> {
        let id = self.take_id();
        let site = to.site.clone();
        let connection = Connection { site, active: now, unanswered: None };
        let session = self.sessions.get_mut(&path)?;
        session.connections.insert(id, connection);
        self.relays.get_mut(&session.relay)?.is_unused = false;
        Some(Assignment { path, connection: id })
    }

    /// A connection has found no path, and one should be built without delay.
    pub fn add_waiter(&mut self, to: Option<Destination>) -> WaiterId {
        let id = WaiterId(self.take_id());
        self.waiters.insert(id, to);
        id
    }

    /// It has a path, or has given up.
    pub fn remove_waiter(&mut self, id: WaiterId) {
        self.waiters.remove(&id);
    }

    /// Something has happened to a connection.
    pub fn handle_connection(&mut self, at: Assignment, event: ConnectionEvent, now: Instant) {
        self.handle_attention(now);
        let Some(session) = self.sessions.get_mut(&at.path) else { return };
        let Some(connection) = session.connections.get_mut(&at.connection) else { return };
        match event {
            ConnectionEvent::Rescued => {
                let site = connection.site.clone();
                self.pin(&site, at.path, now);
            }
            ConnectionEvent::Asked { is_handshake } => {
                connection.unanswered =
                    Some(if is_handshake { Unanswered::Handshake } else { Unanswered::Request });
            }
            ConnectionEvent::Answered => connection.unanswered = None,
            ConnectionEvent::Timed(transfer) => {
                connection.active = now;
                self.demand.record(transfer);
                let site = connection.site.clone();
                self.record_download(&site, at.path, transfer);
                // Either hop may be the slow one.
                for hop in self.hops(at.path) {
                    self.observe(self.sessions[&hop].relay, Evidence::Timed(transfer), now);
                }
            }
            ConnectionEvent::Spoiled(received) => {
                let site = connection.site.clone();
                let relay = session.relay;
                self.observe(relay, Evidence::Spoiled { site: &site, received }, now);
            }
            ConnectionEvent::Succeeded(_) | ConnectionEvent::Closed => {
                let unanswered = connection.unanswered;
                session.connections.remove(&at.connection);
                if session.connections.is_empty() && session.status.remaining.0 > 0 {
                    session.since = now;
                }
                if let ConnectionEvent::Succeeded(received) = event {
                    let relay = session.relay;
                    self.observe(relay, Evidence::Succeeded(received), now);
                } else if let Some(Unanswered::Overdue(since)) = unanswered {
                    self.handle_failure(at.path, Stall::Unanswered, since, now);
                }
            }
        }
    }

    /// A path has let down a connection that began waiting at `asked`. Connections that were waiting
    /// together met one mishap, and count once. Silence is not counted, since it has its own cost.
    pub fn handle_failure(&mut self, path: SessionId, stall: Stall, asked: Instant, now: Instant) {
        if !self.is_open(path) {
            return;
        }
        let Some(session) = self.sessions.get_mut(&path) else { return };
        if session.last_failure.is_none_or(|(at, _)| asked >= at) {
            session.last_failure = Some((now, stall));
            let relay = session.relay;
            self.observe(relay, Evidence::Stalled(stall), now);
        }
    }

    /// Sorts paths, best first. `rivals` says how many other sites are downloading on each.
    pub(super) fn rank(&self, paths: &mut [SessionId], rivals: impl Fn(SessionId) -> usize) {
        if paths.len() < 2 {
            return;
        }
        paths.sort_by_cached_key(|&path| {
            // Positive floats are ordered as their bits are.
            let share = std::cmp::Reverse(self.share(path, rivals(path)).to_bits());
            (self.health(path), self.class(path), share, self.is_timed(path), path)
        });
    }

    /// The first of these ranked paths, or any other that has been timed as just as good.
    fn draw_among_best(
        &mut self,
        ranked: &[SessionId],
        site: &str,
        now: Instant,
    ) -> Option<SessionId> {
        let kind = |path| (self.health(path), self.class(path));
        let share = |path| self.share(path, self.rivals(path, site, now));
        let &first = ranked.first()?;
        if !self.is_timed(first) {
            return Some(first);
        }
        let mut equals = ranked.to_vec();
        equals.retain(|&path| {
            kind(path) == kind(first) && share(path) >= Self::AS_GOOD * share(first)
        });
        equals.choose(&mut self.random).copied()
    }

    /// What a path's poorer hop can still pay for.
    fn remaining(&self, path: SessionId) -> ByteCount {
        self.hops(path).map(|hop| self.sessions[&hop].status.remaining).min().unwrap_or_default()
    }

    /// Whether a hop is waiting for another channel, which may not come in time.
    pub(super) fn is_running_out(&self, path: SessionId) -> bool {
        let last_bytes = self.params.open_fee.buys().0.saturating_mul(Self::LAST_FEES);
        self.hops(path).map(|hop| &self.sessions[&hop]).any(|hop| {
            hop.opening != Opening::None
                && (hop.status.remaining.0 < last_bytes || self.ledger.last_failure().is_some())
        })
    }

    /// Whether another stream would open at once, with some left for the session's own use.
    pub(super) fn has_free_streams(&self, path: SessionId) -> bool {
        self.sessions[&path].connections.len() + Self::OWN_STREAMS < wire::MAX_STREAMS as usize
    }

    fn is_timed(&self, path: SessionId) -> bool {
        self.speed(path, ServiceRecord::speed).is_some()
    }

    /// The session with the exit that a site has been using.
    pub(super) fn home(&self, site: &str) -> Option<SessionId> {
        self.session_with(self.pinned_exit(site)?)
    }

    pub(super) fn pinned_exit(&self, site: &str) -> Option<RelayId> {
        Some(self.pins.get(site)?.exit)
    }

    pub(super) fn eligible(
        &self,
        to: Option<&Destination>,
        besides: &[SessionId],
    ) -> impl Iterator<Item = SessionId> {
        let may_hurry = to.is_some() && !self.paths().any(|path| self.is_open(path));
        self.paths().filter(move |&path| {
            !besides.contains(&path)
                && if may_hurry { self.is_all_but_open(path) } else { self.is_open(path) }
                && self.relay_of(path).serves(to)
                && (to.is_none() || self.has_free_streams(path))
        })
    }

    fn share(&self, path: SessionId, rivals: usize) -> f64 {
        self.quality(path, ServiceRecord::speed) * self.thrift(path) / (1 + rivals) as f64
    }

    pub(super) fn rivals(&self, path: SessionId, site: &str, now: Instant) -> usize {
        let connections = self.sessions[&path].connections.values();
        let active = connections.filter(|other| now < other.active + 2 * Stopwatch::LAP);
        active
            .map(|other| &other.site)
            .filter(|other| *other != site)
            .collect::<BTreeSet<_>>()
            .len()
    }

    fn should_stay(
        &self,
        site: &str,
        pin: Pin,
        home: SessionId,
        best: SessionId,
        now: Instant,
    ) -> bool {
        // An unreliable exit may still deliver, and one that gives no credit may not.
        if self.is_credit_blocked(home) {
            return false;
        }
        if !self.is_reliable(home) {
            return !self.is_reliable(best);
        }
        if self.is_wasteful(home) && self.is_good(best) {
            return false;
        }
        if home == best || now < pin.settled_until || !self.is_good(best) {
            return true;
        }
        let is_in_use = self.sessions[&home].connections.values().any(|open| open.site == site);
        let length = |path| self.hops(path).count();
        let has_wrong_length = length(best) != length(home)
            && (self.class(best), length(best)) < (self.class(home), length(home));
        self.is_good_enough(home, pin) && (is_in_use || !has_wrong_length)
    }

    /// Whether a site has no reason of its own to leave a path, even if new sites avoid it.
    fn is_good_enough(&self, path: SessionId, pin: Pin) -> bool {
        let allowed = self.params.open_fee.buys().0.saturating_mul(Self::UNDEALT_FEES);
        let has_waited = self.relative_to(path, pin.speed, ServiceRecord::conclusive_speed) <= POOR;
        self.is_good(path)
            || self.is_only_avoided(path) && !has_waited && pin.undealt_bytes.0 < allowed
    }

    /// Until when a path that new sites avoid is kept for those that stay on it.
    pub(super) fn needed_by_sites_until(&self, path: SessionId) -> Option<Instant> {
        let exit = self.sessions[&path].relay;
        let pins = self.pins.values().filter(|pin| pin.exit == exit);
        let staying = pins.filter(|&&pin| self.is_good_enough(path, pin));
        Some(staying.map(|pin| pin.used).max()? + self.epoch())
    }

    fn record_download(&mut self, site: &str, path: SessionId, transfer: Transfer) {
        let exit = self.sessions[&path].relay;
        let is_displaced = self.is_displaced(path);
        let Some(pin) = self.pins.get_mut(site).filter(|pin| pin.exit == exit) else { return };
        if transfer.duration >= Stopwatch::LAP {
            pin.speed = Some(transfer.bytes.0 as f64 / transfer.duration.as_secs_f64());
        }
        pin.undealt_bytes =
            if is_displaced { pin.undealt_bytes + transfer.bytes } else { ByteCount::ZERO };
    }

    fn pin(&mut self, site: &str, path: SessionId, now: Instant) {
        let exit = self.sessions[&path].relay;
        let epoch = self.epoch();
        let new = Pin {
            exit,
            used: now,
            speed: None,
            undealt_bytes: ByteCount::ZERO,
            settled_until: now,
        };
        if let Some(pin) = self.pins.get_mut(site) {
            if pin.exit != exit {
                *pin = Pin { settled_until: now + epoch, ..new };
            }
            pin.used = now;
            return;
        }
        if self.pins.len() >= Self::MAX_PINS {
            let oldest = self.pins.iter().min_by_key(|(_, pin)| pin.used);
            if let Some(site) = oldest.map(|(site, _)| site.clone()) {
                self.pins.remove(&site);
            }
        }
        self.pins.insert(site.to_owned(), new);
    }
}

impl Relay {
    /// Whether it exits to a destination, or, given none, to most.
    pub(super) fn serves(&self, to: Option<&Destination>) -> bool {
        match to {
            Some(to) => to.is_served_by(self),
            None => self.is_standing_exit,
        }
    }
}
