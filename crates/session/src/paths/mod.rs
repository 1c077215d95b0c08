//! Which relays a client connects to, and which of them carries each connection.
//!
//! A [`Pool`] holds *sessions*, at most one in use for each relay. A session is reached directly or
//! through another session, its first hop. A *path* is a session with an exit, and the way there.
//!
//! One mechanism decides which relays get traffic. Everything that the client sees of a relay goes into its
//! reputation (`reputation.rs`), and from there into a path's *quality*:
//!
//! ```text
//! quality = min(1, speed / min(best path's speed, sufficient speed))
//!         × share of connections that went well × (1/2 if draining, wasteful or credit-blocked)
//! ```
//!
//! A path is *good* if it answers pings, has money, and its quality is over 1/2. New connections go
//! to good paths (`assign.rs`), and the pool builds paths until enough are good (`plan.rs`). So a
//! silent, slow, failing or crowded relay needs no rule of its own: it stops counting, and gets
//! less traffic.
//!
//! Promise 5 follows from three things. The pool gives no channel back while it has a use for it, so closing a
//! session loses nothing. It plans routes over prepaid relays without waiting for the ledger, in either
//! position. And while a user waits, it retries a prepaid relay every 2 s at most.

mod assign;
mod backoff;
mod defer;
mod delivery;
mod demand;
mod freeze;
mod funds;
mod health;
mod length;
mod passes;
mod plan;
mod reputation;
mod reroute;
mod rest;
mod shortfall;
#[cfg(test)]
mod tests;
mod waste;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{ByteCount, Entry, ExitPolicy, Params, Rate, RelayId};
use tollgate_runtime::Instant;

pub use self::assign::{Assignment, ConnectionEvent, Destination, Stall, WaiterId};
use self::assign::{Connection, Pin};
use self::backoff::{Backoff, Clock};
use self::defer::Batch;
pub use self::delivery::{ServiceRecord, Stopwatch, Transfer};
use self::demand::Demand;
use self::freeze::FreezeWatch;
pub use self::funds::{ChannelSummary, Funds};
pub use self::health::{Health, PathView};
pub use self::passes::{PassCounts, PassPolicy};
use self::reputation::{Evidence, Moment, Reputation, Way};
use self::rest::Rest;
use self::shortfall::Yardstick;
use crate::{Liveness, Responsiveness};

/// A client's sessions, and the decisions about them.
///
/// After any event the driver calls [`Self::handle_timeout`], takes every [`Action`], and sleeps
/// until [`Self::poll_timeout`].
#[derive(Debug)]
pub struct Pool {
    settings: Settings,
    /// The network's setting.
    entry: Entry,
    params: Params,
    random: StdRng,
    relays: BTreeMap<RelayId, Relay>,
    funds: Funds,
    sessions: BTreeMap<SessionId, Session>,
    /// The exit that each site has been using.
    pins: BTreeMap<String, Pin>,
    /// Connections that have no path. One with no destination would take any.
    waiters: BTreeMap<WaiterId, Option<Destination>>,
    next_id: u64,
    actions: VecDeque<Action>,
    deadline: Option<Instant>,
    discovery: Discovery,
    /// When a connection was last asked for, or else when the client started.
    used: Instant,
    /// Bytes downloaded over the last epoch or so, and when that was computed.
    recent_bytes: (f64, Instant),
    /// The last batch of connections that found every path in use.
    batch: Option<Batch>,
    /// The shortest timeout among the sessions, which stands in for that of a relay not yet reached.
    usual_timeout: Duration,
    /// [`delivery::MODEST_SPEED`], or less once several paths have shown the user's own link to be slower.
    modest_speed: f64,
    demand: Demand,
    good_paths: usize,
    /// After a path is lost, no fee is paid until then unless a user is waiting. The path may come
    /// back, and the clients of a blocked relay must not all turn to the ledger at once.
    hold_down: Instant,
    /// When a working path may next be replaced by a new relay.
    next_trial: Instant,
    /// Since when no path has been open, or since a prepaid exit was last given up to get one.
    cut_off_since: Option<Instant>,
    /// Since when some connection has been waiting for a path.
    awaited_since: Option<Instant>,
    /// The last opening, or request for more relays, found no validator by any relay that has been dialled.
    is_ledger_unreachable: bool,
    /// Relays that have turned out to know the address since the last plan, by no dial of the pool's.
    exposed: Vec<RelayId>,
    /// When every direct path was last found to be hindered.
    hindered_at: Option<Instant>,
    freeze_watch: Option<FreezeWatch>,
    /// Grows while openings fail.
    ledger: Backoff,
    /// Grows with each opening that the fee allowance does not cover.
    overdraft: Backoff,
    /// It has none unless it [may rest](Self::allow_rest).
    rest: Option<Rest>,
}

/// What the user has chosen.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How many relays a path goes through.
    pub hops: Hops,
    /// How many paths a busy client spreads its connections over.
    pub paths: usize,
    /// Whether to go back to prepaid relays when a new one could be afforded.
    pub keep_relays: bool,
}

/// How many relays a path goes through. Each is paid for every byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hops {
    /// Two if the network has users enter through [any relay](Entry::AnyRelay). Otherwise one, unless exits are blocked
    /// or two are much faster.
    #[default]
    Auto,
    /// Exits only: the cheapest, and the easiest to block.
    One,
    /// Always two, so that no relay sees both the user's address and the destination.
    // Off by default, since every byte is paid for twice. It also took a newcomer 1.36 to 1.48 s to
    // get a first page, against 1.13 to 1.21 s, at a round trip of 120 ms. Its gain is privacy,
    // which was not measured. Turn it on if an exit must not learn who the user is. See
    // journal/invitations.md.
    Two,
}

/// A relay that the client knows of.
#[derive(Clone, Debug, PartialEq)]
pub struct Candidate {
    /// Which.
    pub id: RelayId,
    /// Where it is. A new address ends any backoff.
    pub address: SocketAddr,
    /// Where it exits to, if it is an exit.
    pub exit: Option<ExitPolicy>,
    /// Whether a hole has to be punched to reach it.
    pub is_behind_nat: bool,
    /// The known relay that also sees the client's address when this one is dialled.
    pub rendezvous: Option<RelayId>,
    /// Its weight when a new relay is drawn. Zero rules it out.
    pub weight: f64,
    /// Its published score. It earns nothing here, and only raises the speed that is expected of it.
    pub score: Option<Rate>,
    /// The client's passes have stopped showing it. It then counts as a poor path, or a relay would keep for
    /// good the users that it was dealt for a capacity which it no longer shows.
    pub is_displaced: bool,
    /// Whether a new channel would link two of the client's purses in the log: if it is dialled, and if it is behind
    /// a first hop. It then gets one only if nothing else works, or to keep its connections alive.
    pub is_foreign: [bool; 2],
}

impl Candidate {
    fn is_second_hop_only(&self) -> bool {
        self.exit.as_ref().is_some_and(ExitPolicy::is_second_hop_only)
    }

    /// Whether it was dealt as an approved exit, and is no longer. Even a light user then pays a fee to leave it.
    fn may_be_evicted(&self) -> bool {
        self.is_second_hop_only() && self.is_displaced
    }
}

/// What the client has learnt of a relay at first hand, and keeps across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// How it has served.
    pub delivery: ServiceRecord,
    /// It has been dialled, whether or not it answered. So it may have seen the client's address, and
    /// with [`Hops::Two`] it must not be the exit.
    pub is_dialled: bool,
}

/// Names a session, or an attempt at one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId(u64);

/// How a session stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionStatus {
    /// How promptly its relay answers.
    pub responsiveness: Responsiveness,
    /// What its attached channels can still pay for.
    pub remaining: ByteCount,
    /// A channel has been offered, and the relay has not answered for it yet.
    pub is_attaching: bool,
    /// What its connections have downloaded.
    pub received: ByteCount,
    /// What its lanes have carried since its last handshake, on average, counting both directions.
    pub carried_per_lane: ByteCount,
    /// What has been sent or has arrived since its last handshake.
    pub offered: ByteCount,
    /// What has been uploaded and not passed on. That of a stream which was reset never will be.
    pub backlog: ByteCount,
    /// The end of an upload may not have reached the relay yet.
    pub has_unconfirmed_end: bool,
    /// The relay gives little or no credit, since bytes lost in broken connections have used it up.
    pub is_credit_blocked: bool,
    /// The connection has broken, and the session waits to be resumed.
    pub is_broken: bool,
    /// The relay is stopping or crowded.
    pub is_draining: bool,
    /// The relay says that its link is overloaded.
    pub is_overloaded: bool,
}

/// Why a session wants a channel to be opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// Its traffic is using up those that it has, and pays for the next.
    Traffic,
    /// It has none, or they are about to expire. The pool decides whether it is worth a fee.
    Maintenance,
}

/// What came of opening a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpeningOutcome {
    /// The ledger has opened it.
    Opened,
    /// No validator answered.
    Unreachable,
    /// It failed for any other reason.
    Failed,
}

/// What the pool asks of its driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect to a relay, and report [`Pool::handle_connected`] or [`Pool::handle_ended`].
    Connect {
        /// The attempt's name.
        session: SessionId,
        /// To whom.
        relay: RelayId,
        /// The first hop, if there is one.
        via: Option<SessionId>,
        /// The session that the relay already has, if the attempt is only a new way to it.
        resumes: Option<SessionId>,
    },
    /// Move a session to the connection that an attempt has made, which ends the attempt.
    Resume {
        /// The session.
        session: SessionId,
        /// The attempt.
        attempt: SessionId,
    },
    /// Attach the relay's channels to this session, and keep it in funds.
    Attach(SessionId),
    /// Open the channel that it asked for, and report [`Pool::handle_opening`].
    OpenChannel(SessionId),
    /// Check that the relay is still there.
    Ping(SessionId),
    /// Use none of a relay's channels again. It is changing between exit and first hop, and they
    /// would let it join the client's address to its destinations.
    AbandonChannels(RelayId),
    /// Tell the user, and the relay, that a firewall freezes direct connections to it.
    ReportFrozen(RelayId),
    /// Hang up. The relay's channels stay in the wallet.
    Close(SessionId, Closing),
}

/// Why the pool closes a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// It carries nothing, and is not needed.
    Unneeded,
    /// The client has been idle for a while, and will be back.
    Resting,
    /// The way to the relay has gone, through no fault of its own.
    Stale,
    /// The relay has stopped answering, by every way that there is.
    Silent,
    /// It carries nothing, and enough paths are better, since it is slow.
    Slow,
    /// Likewise, since its connections fail.
    Failing(Stall),
    /// Likewise, since its relay is stopping or crowded.
    Draining,
}

/// How a session or an attempt ended by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndCause {
    /// No connection was made, or it broke, or the relay refused to serve.
    Failed,
    /// The relay did what an honest one never would.
    Cheated,
}

/// How far to go for more relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Discovery {
    /// Those that are known will do.
    #[default]
    None,
    /// Ask the directory again with the passes that are held, which is free.
    Ask,
    /// Buy another pass if that shows nothing new.
    Buy,
    /// The same, and soon, since the client has no path.
    Urgent,
}

#[derive(Debug)]
struct Relay {
    candidate: Candidate,
    reputation: Reputation,
    /// See [`History::is_dialled`].
    is_dialled: bool,
    /// It is an exit for most destinations, or the best that is known.
    is_standing_exit: bool,
    /// It had no channel when this pool asked for one, and has been given no connection since.
    is_unused: bool,
}

#[derive(Debug)]
struct Session {
    relay: RelayId,
    via: Option<SessionId>,
    connected: Option<Instant>,
    /// When it began its current step: connecting, being funded, or standing idle.
    since: Instant,
    status: SessionStatus,
    /// When it first had a channel attached.
    funded: Option<Instant>,
    opening: Opening,
    /// For an attempt, the session that it would resume.
    resumes: Option<SessionId>,
    /// The ways that have failed since it went silent, the latest last. `None` is the direct one.
    failed_ways: Vec<Option<SessionId>>,
    /// One of those attempts timed out, which a lossy link explains as well as a dead relay does.
    has_timed_out: bool,
    /// When it last came back from a silence, or its relay was overloaded, or any
    /// direct session was resumed.
    last_trouble: Option<Instant>,
    /// When it was lately resumed by the way that it already had.
    redials: Vec<Instant>,
    /// Its direct connections have gone silent one after another.
    keeps_freezing: bool,
    /// For an attempt, it is to save the price of a first hop that works.
    is_shortcut: bool,
    /// `via` has ended.
    has_lost_first_hop: bool,
    /// It was resumed by another way than was planned for it, and is closed once it is idle.
    is_detour: bool,
    /// It has asked for a channel that would link two purses, so new connections go elsewhere.
    is_outlived: bool,
    /// Grows while exits cannot be reached through it.
    extension: Backoff,
    connections: BTreeMap<u64, Connection>,
    /// Since when connections have waited for a first answer while nothing moved.
    stalled_since: Option<Instant>,
    /// When its backlog last changed.
    backlog_moved: Instant,
    /// Its relay may still be passing on an upload. A connection is over once its application has
    /// written all and read the site's end, but the relay drops what it holds when the session closes.
    is_uploading: bool,
    last_failure: Option<(Instant, Stall)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Opening {
    None,
    Asked(Shortage),
    Granted,
}

impl Pool {
    /// A pool with no relays. `seed` is all of its randomness.
    pub fn new(settings: Settings, params: Params, seed: [u8; 32], now: Instant) -> Self {
        Self {
            settings,
            entry: Entry::default(),
            params,
            random: StdRng::from_seed(seed),
            relays: BTreeMap::new(),
            funds: Funds::default(),
            sessions: BTreeMap::new(),
            pins: BTreeMap::new(),
            waiters: BTreeMap::new(),
            next_id: 0,
            actions: VecDeque::new(),
            deadline: None,
            discovery: Discovery::None,
            used: now,
            recent_bytes: (0.0, now),
            batch: None,
            usual_timeout: Liveness::MIN_TIMEOUT,
            modest_speed: delivery::MODEST_SPEED,
            demand: Demand::default(),
            good_paths: 0,
            hold_down: now,
            next_trial: now,
            cut_off_since: Some(now),
            awaited_since: None,
            is_ledger_unreachable: false,
            exposed: Vec::new(),
            hindered_at: None,
            freeze_watch: None,
            ledger: Backoff::default(),
            overdraft: Backoff::default(),
            rest: None,
        }
    }

    /// Replaces the relays that are known. Of one that the pool knew already, only a dial is news.
    pub fn set_relays(&mut self, known: impl IntoIterator<Item = (Candidate, History)>) {
        let mut old = std::mem::take(&mut self.relays);
        for (candidate, history) in known {
            if self.settings.hops == Hops::One && candidate.is_second_hop_only() {
                continue;
            }
            let mut relay = old.remove(&candidate.id).unwrap_or_else(|| Relay {
                candidate: candidate.clone(),
                reputation: Reputation::new(history.delivery),
                is_dialled: history.is_dialled,
                is_standing_exit: false,
                is_unused: false,
            });
            if relay.candidate.address != candidate.address {
                relay.reputation.handle_new_address();
            }
            relay.candidate = candidate;
            if history.is_dialled && !relay.is_dialled {
                relay.is_dialled = true;
                self.exposed.push(relay.candidate.id);
            }
            self.relays.insert(relay.candidate.id, relay);
        }
        old.retain(|id, _| self.sessions.values().any(|session| session.relay == *id));
        self.relays.append(&mut old);
        let is_general = |relay: &Relay| relay.candidate.exit.as_ref().map(ExitPolicy::is_general);
        let best = self.relays.values().filter_map(is_general).max();
        for relay in self.relays.values_mut() {
            relay.is_standing_exit = best.is_some() && is_general(relay) == best;
        }
    }

    /// The wallet has changed.
    pub fn set_funds(&mut self, funds: Funds) {
        self.funds = funds;
    }

    /// Whether a request for more relays found no validator. A client with money at every hop opens
    /// no channel, and has no other way to learn that its first hops are cut off.
    pub fn set_ledger_unreachable(&mut self, is_unreachable: bool) {
        self.is_ledger_unreachable = is_unreachable;
    }

    /// An attempt has shaken hands.
    pub fn handle_connected(&mut self, id: SessionId, now: Instant) {
        let Some(&Session { relay, resumes, .. }) = self.sessions.get(&id) else { return };
        if let Some(old) = resumes {
            return self.resume(old, id, now);
        }
        if self.session_with(relay).is_some() {
            self.sessions.remove(&id);
            return self.actions.push_back(Action::Close(id, Closing::Unneeded));
        }
        self.update(id, |session| {
            session.connected = Some(now);
            session.since = now;
        });
        self.actions.push_back(Action::Attach(id));
    }

    /// A session's status may have changed.
    pub fn handle_status(&mut self, id: SessionId, status: SessionStatus, now: Instant) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let before = std::mem::replace(&mut session.status, status);
        if (before.remaining.0 > 0) != (status.remaining.0 > 0) {
            session.since = now;
            session.funded.get_or_insert(now);
        }
        if (before.remaining, before.received) != (status.remaining, status.received) {
            session.stalled_since = None;
        }
        if before.backlog != status.backlog {
            session.backlog_moved = now;
        }
        let was_silent = before.responsiveness.missed > 0 || before.is_broken;
        if status.is_overloaded || was_silent && !session.is_silent() {
            session.last_trouble = Some(now);
        }
        let has_gone_silent = !was_silent && session.is_silent();
        if has_gone_silent && self.has_traffic(id) {
            // Relays are often blocked together, and the next connection should not find that out.
            for (&other, session) in &self.sessions {
                if session.connected.is_some() && !session.is_silent() {
                    self.actions.push_back(Action::Ping(other));
                }
            }
        }
        self.observe_carried(id, now);
        let more = status.received.saturating_sub(before.received);
        self.recent_bytes = (self.recent_bytes(now) + more.0 as f64, now);
    }

    /// A session wants a channel to be opened, or does not. Returns whether that is news.
    pub fn handle_shortage(&mut self, id: SessionId, shortage: Option<Shortage>) -> bool {
        let opening = shortage.map_or(Opening::None, Opening::Asked);
        let session = self.sessions.get_mut(&id);
        session.is_some_and(|session| std::mem::replace(&mut session.opening, opening) != opening)
    }

    /// The ledger has opened a channel that was granted, or has not.
    pub fn handle_opening(&mut self, id: SessionId, outcome: OpeningOutcome, now: Instant) {
        let is_open = outcome == OpeningOutcome::Opened;
        self.is_ledger_unreachable = outcome == OpeningOutcome::Unreachable;
        self.update(id, |session| {
            session.opening =
                if is_open { Opening::None } else { Opening::Asked(Shortage::Maintenance) };
            session.since = if is_open { now } else { session.since };
        });
        if is_open {
            self.ledger = Backoff::default();
        } else {
            self.ledger.fail(now, &mut self.random);
        }
    }

    /// A session or an attempt has ended. Returns whether that is its own relay's failure, rather than
    /// its first hop's, or that of a second attempt at a relay which is connected.
    pub fn handle_ended(&mut self, id: SessionId, fault: EndCause, now: Instant) -> bool {
        let Some(session) = self.remove(id, now) else { return false };
        let way_is_down = session.via.is_some_and(|via| !self.is_all_but_open(via));
        if way_is_down && fault != EndCause::Cheated {
            return false;
        }
        if let Some(first) = session.via.and_then(|via| self.sessions.get_mut(&via)) {
            if session.funded.is_some() {
                first.extension = Backoff::default();
            }
            first.extension.fail(now, &mut self.random);
        }
        self.observe_end(&session, now);
        if session.via.is_some() && session.connected.is_none() {
            self.observe(session.relay, Evidence::OutOfReach, now);
        }
        if fault == EndCause::Cheated {
            self.observe(session.relay, Evidence::Cheated, now);
        }
        if let Some(old) = session.resumes {
            self.update(old, |old| {
                old.failed_ways.retain(|way| *way != session.via);
                old.failed_ways.push(session.via);
                old.has_timed_out |= now >= session.since + Liveness::MAX_TIMEOUT;
            });
        }
        session.resumes.is_none() && self.session_with(session.relay).is_none()
    }

    /// Decides what to do, in the light of all that has been reported.
    pub fn handle_timeout(&mut self, now: Instant) {
        let clock = Clock::new(now);
        let yardstick = Yardstick::of(self.relays.values());
        for relay in self.relays.values_mut() {
            relay.reputation.expire(now, self.funds.epoch, yardstick.bar(relay.candidate.score));
        }
        self.watch_sessions(&clock);
        self.review_rest(&clock);
        if self.is_resting() {
            self.deadline = None;
            return;
        }
        self.watch_for_freezes(&clock);
        self.review_lengths(&clock);
        let good_paths = self.paths().filter(|&path| self.is_good(path)).count();
        if good_paths < std::mem::replace(&mut self.good_paths, good_paths) {
            self.hold_down =
                now + Liveness::MAX_TIMEOUT.mul_f64(self.random.random_range(1.0..2.0));
        }
        let is_cut_off = !self.has_path(None, &[]);
        self.cut_off_since = is_cut_off.then(|| self.cut_off_since.unwrap_or(now));
        self.awaited_since = (!self.waiters.is_empty()).then(|| self.awaited_since.unwrap_or(now));
        self.plan(&clock);
        self.deadline = clock.next_deadline();
    }

    /// When to call [`Self::handle_timeout`], if nothing happens first.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// How badly it wants more relays.
    pub fn discovery(&self) -> Discovery {
        self.discovery
    }

    /// What has been learnt of a relay.
    pub fn history(&self, relay: RelayId) -> Option<History> {
        let relay = self.relays.get(&relay)?;
        Some(History { delivery: *relay.reputation.service(), is_dialled: relay.is_dialled })
    }

    /// Whether the wallet has a usable channel to a relay.
    pub fn is_prepaid(&self, relay: RelayId) -> bool {
        self.funds.prepaid.contains(&relay)
    }

    /// Whether the channels that are open, or being opened, might make a whole path.
    pub fn may_have_prepaid_path(&self) -> bool {
        let has_first_hop = self.funds.prepaid.len() > 1 && self.settings.hops != Hops::One;
        let is_usable_exit = |relay: &Relay| {
            let candidate = &relay.candidate;
            let needs_first_hop = self.settings.hops == Hops::Two || candidate.is_second_hop_only();
            candidate.exit.is_some() && (has_first_hop || !needs_first_hop)
        };
        self.funds.prepaid.iter().any(|id| self.relays.get(id).is_none_or(is_usable_exit))
            || self.sessions.values().any(|session| session.opening == Opening::Granted)
    }

    /// Whether any connection leaves by this session's relay.
    pub fn has_connections(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|session| !session.connections.is_empty())
    }

    /// Whether there is a session with a relay, or an attempt at one.
    pub fn is_in_use(&self, relay: RelayId) -> bool {
        self.sessions.values().any(|session| session.relay == relay)
    }

    /// The direct sessions that answer and are not shunned as frozen, and so can forward requests to the ledger.
    pub fn direct_sessions(&self) -> impl Iterator<Item = SessionId> {
        let direct = self.sessions.iter().filter(|(_, session)| session.via.is_none());
        direct.map(|(&id, _)| id).filter(|&id| self.is_responsive(id) && !self.is_shunned(id))
    }

    /// A session's first hop, and then the others that its downloads may be striped over.
    pub fn first_hops(&self, id: SessionId) -> Vec<SessionId> {
        let session = self.sessions.get(&id).filter(|session| !session.has_lost_first_hop);
        let Some(own) = session.and_then(|session| session.via) else { return Vec::new() };
        // One that is only silent keeps its lane, which takes nothing until it answers again.
        let is_other = |(&first, session): (&SessionId, &Session)| {
            let is_usable = session.via.is_none()
                && session.status.remaining.0 > 0
                && !session.status.is_draining
                && !self.is_exit(first)
                && !self.is_frozen(first);
            (first != own && is_usable).then_some(first)
        };
        [own].into_iter().chain(self.sessions.iter().filter_map(is_other)).collect()
    }

    fn show_address(&mut self, relay: RelayId, now: Instant) {
        let is_first_dial = self.relays.get(&relay).is_some_and(|it| !it.is_dialled);
        if is_first_dial {
            self.relay_mut(relay).is_dialled = true;
            self.is_ledger_unreachable = false;
        }
        if is_first_dial && self.settings.hops == Hops::Two {
            self.close_all(relay, Closing::Stale, now);
            if self.funds.prepaid.remove(&relay) {
                self.actions.push_back(Action::AbandonChannels(relay));
                self.cut_off_since = self.cut_off_since.and(Some(now));
            }
        }
    }

    fn connect(&mut self, relay: RelayId, via: Option<SessionId>, now: Instant) -> SessionId {
        let id = SessionId(self.take_id());
        if via.is_none() {
            for witness in [relay].into_iter().chain(self.relays[&relay].candidate.rendezvous) {
                self.show_address(witness, now);
            }
        }
        let resumes = self.session_with(relay);
        let session = Session {
            relay,
            via,
            connected: None,
            since: now,
            status: SessionStatus::default(),
            funded: None,
            opening: Opening::None,
            resumes,
            failed_ways: Vec::new(),
            has_timed_out: false,
            last_trouble: None,
            redials: Vec::new(),
            keeps_freezing: false,
            is_shortcut: false,
            has_lost_first_hop: false,
            is_detour: false,
            is_outlived: false,
            extension: Backoff::default(),
            connections: BTreeMap::new(),
            stalled_since: None,
            backlog_moved: now,
            is_uploading: false,
            last_failure: None,
        };
        self.sessions.insert(id, session);
        self.actions.push_back(Action::Connect { session: id, relay, via, resumes });
        id
    }

    fn close(&mut self, id: SessionId, why: Closing, now: Instant) {
        let Some(session) = self.remove(id, now) else { return };
        self.actions.push_back(Action::Close(id, why));
        if why != Closing::Stale {
            self.observe_end(&session, now);
        }
        if why == Closing::Draining {
            self.observe(session.relay, Evidence::Draining(Way::of(session.via)), now);
        }
    }

    /// Closes a relay's session, and every attempt at one.
    fn close_all(&mut self, relay: RelayId, why: Closing, now: Instant) {
        for id in self.sessions.keys().copied().collect::<Vec<_>>() {
            if self.sessions.get(&id).is_some_and(|session| session.relay == relay) {
                self.close(id, why, now);
            }
        }
    }

    /// Takes a session out, with the attempts to resume it and those that run through it. An exit that
    /// it led to waits for another way.
    fn remove(&mut self, id: SessionId, now: Instant) -> Option<Session> {
        for other in self.sessions.keys().copied().collect::<Vec<_>>() {
            let Some(session) = self.sessions.get_mut(&other) else { continue };
            if session.via == Some(id) && session.funded.is_some() {
                session.has_lost_first_hop = true;
            } else if session.via == Some(id) || session.resumes == Some(id) {
                self.close(other, Closing::Stale, now);
            }
        }
        self.sessions.remove(&id)
    }

    fn observe(&mut self, relay: RelayId, evidence: Evidence, now: Instant) {
        let at =
            Moment { now, epoch: self.funds.epoch, epoch_length: self.epoch(), day: self.day() };
        if let Some(relay) = self.relays.get_mut(&relay) {
            relay.reputation.observe(evidence, at, &mut self.random);
        }
    }

    fn observe_end(&mut self, session: &Session, now: Instant) {
        let has_lasted = session.funded.is_some()
            && session.connected.is_some_and(|at| now >= at + Liveness::KEEPALIVE);
        self.observe(session.relay, Evidence::Ended { way: Way::of(session.via), has_lasted }, now);
    }

    fn update(&mut self, id: SessionId, change: impl FnOnce(&mut Session)) {
        self.sessions.get_mut(&id).map(change);
    }

    fn relay_mut(&mut self, id: RelayId) -> &mut Relay {
        self.relays.get_mut(&id).expect("a relay is kept while it has a session")
    }

    /// The connected session with a relay.
    fn session_with(&self, relay: RelayId) -> Option<SessionId> {
        let mut connected = self.sessions.iter().filter(|(_, session)| session.connected.is_some());
        connected.find(|(_, session)| session.relay == relay).map(|(&id, _)| id)
    }

    fn exits_behind(&self, first: SessionId) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().filter(move |(_, exit)| exit.via == Some(first)).map(|(&id, _)| id)
    }

    fn recent_bytes(&self, now: Instant) -> f64 {
        let (bytes, at) = self.recent_bytes;
        bytes * (-now.saturating_duration_since(at).div_duration_f64(self.epoch())).exp()
    }

    fn epoch(&self) -> Duration {
        Duration::from_millis(self.params.epoch_ms)
    }

    /// The life of a channel.
    fn day(&self) -> Duration {
        self.epoch().saturating_mul(self.params.channel_epochs as u32)
    }

    fn take_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}

impl Session {
    fn is_silent(&self) -> bool {
        self.status.responsiveness.missed > 0 || self.is_broken()
    }

    fn forget_failed_ways(&mut self) {
        self.failed_ways.clear();
        self.has_timed_out = false;
    }

    fn is_broken(&self) -> bool {
        self.status.is_broken || self.has_lost_first_hop
    }
}
