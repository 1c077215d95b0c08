//! Drives the [`Pool`], which makes every decision about paths.
//!
//! [`Paths`] holds the pool, and is how connections, sessions and the status page reach it. The
//! [`Supervisor`] carries out its actions, with one task for each session.

pub(crate) mod budget;
mod fund;
mod supervisor;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{ByteCount, Entry, Network, RelayId};
use tollgate_session::paths::{
    Assignment, Candidate, ConnectionEvent, Destination, Discovery, EndCause, OpeningOutcome, Pool,
    SessionId, Settings, Shortage, Stall, WaiterId,
};
use tollgate_transport::{Leg, Tunnel, TunnelStatus};
use tollgate_uplink::CallError;
use tollgate_wallet::{Wallet, WalletError};

pub(crate) use self::supervisor::Supervisor;
use crate::config::{Config, Hooks};
use crate::dial::Spare;
use crate::error::ConnectError;
use crate::relays::FailureReason;
use crate::relays::links::LinkCache;
use crate::relays::roster::{RelayTable, choice_weight};
use crate::rest::Rest;
use crate::session::Session;
use crate::status::{HopStatus, PathStatus, Status};
use crate::timers;

/// A client's paths. Its lock is taken before the roster's, and no hook but `pull` runs under it.
pub(crate) struct Paths {
    state: Mutex<State>,
    pub roster: Arc<Mutex<RelayTable>>,
    pub roster_changed: Notify,
    /// A prepaid relay was not found at its address.
    pub relay_missed: Notify,
    pub discovery: watch::Sender<Discovery>,
    pub rest: Rest,
    links: LinkCache,
    hooks: Hooks,
    /// Has the supervisor plan again at once.
    wake: Notify,
    /// Has it do so shortly, so that a run of connections costs one plan.
    wake_soon: Notify,
    /// Touched after each plan.
    planned: watch::Sender<()>,
}

struct State {
    pool: Pool,
    hops: BTreeMap<SessionId, Hop>,
    /// The sessions that the last rest ended, as they were.
    rested: BTreeMap<SessionId, HopSummary>,
    /// The relays that the wallet should not pay: if they are dialled, and if they are behind a first hop.
    foreign: [BTreeSet<RelayId>; 2],
    /// Why the last attempt at a channel or a pass failed, unless a channel has been attached since.
    trouble: Option<ConnectError>,
    connections: u64,
    failed_connections: u64,
    departures: u64,
}

/// The driver's side of one of the pool's sessions.
struct Hop {
    relay: RelayId,
    way: Way,
    /// Once it has connected.
    session: Option<Session>,
    /// What an attempt to resume a session has made.
    leg: Option<Leg>,
    received: Arc<AtomicU64>,
    command: watch::Sender<Command>,
    /// The pool has granted an opening, which has not begun yet.
    may_open: bool,
    /// When its exit last denied a connection because of its destination.
    failed_dial: Option<Instant>,
    /// The tasks of the sessions that run through it.
    dependents: TaskTracker,
}

/// What the status shows of a session.
#[derive(Clone)]
struct HopSummary {
    relay: RelayId,
    status: TunnelStatus,
    received: ByteCount,
}

/// A session's first hop, if it has one. Its task shares this, and it changes when it is resumed.
type Way = Arc<Mutex<Option<FirstHop>>>;

#[derive(Clone)]
struct FirstHop {
    id: SessionId,
    session: Session,
    /// Keeps the first hop from hanging up before the exit has.
    dependent: Option<TaskTrackerToken>,
}

/// What a session's task is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Command {
    Connect,
    Serve,
    /// Pay what is owed, and hang up.
    Close,
    /// The same, and have the relay close its channels.
    Release,
    /// Hang up at once.
    Abort,
}

impl Paths {
    pub fn new(
        config: &Config,
        network: &Network,
        roster: Arc<Mutex<RelayTable>>,
        links: LinkCache,
        hooks: &Hooks,
    ) -> Self {
        let settings = Settings {
            hops: config.hops,
            paths: config.relays_at_once,
            keep_relays: config.keep_relays,
        };
        let seed = tollgate_runtime::random();
        let mut pool = Pool::new(settings, network.params().clone(), seed, Instant::now());
        pool.allow_rest(Instant::now());
        let state = State {
            pool,
            rested: BTreeMap::new(),
            hops: BTreeMap::new(),
            foreign: Default::default(),
            trouble: None,
            connections: 0,
            failed_connections: 0,
            departures: 0,
        };
        Self {
            state: Mutex::new(state),
            roster,
            roster_changed: Notify::new(),
            relay_missed: Notify::new(),
            discovery: watch::Sender::default(),
            rest: Rest::default(),
            links,
            hooks: hooks.clone(),
            wake: Notify::new(),
            wake_soon: Notify::new(),
            planned: watch::Sender::default(),
        }
    }

    /// Has the pool plan again.
    pub fn wake(&self) {
        self.wake.notify_one();
    }

    /// See [`Pool::set_entry`].
    pub fn set_entry(&self, entry: Entry) {
        self.state.lock().pool.set_entry(entry);
        self.wake();
    }

    pub fn is_ready(&self) -> bool {
        self.state.lock().pool.is_ready()
    }

    /// Ends a rest, or puts the next one off.
    pub fn handle_attention(&self) {
        let pool = &mut self.state.lock().pool;
        if pool.is_resting() {
            self.wake();
        }
        pool.handle_attention(Instant::now());
    }

    /// Ends a rest, and waits until the paths are back or have failed.
    pub async fn awake(&self) {
        self.handle_attention();
        self.until(|| self.state.lock().pool.is_awake().then_some(())).await;
    }

    /// Calls `find` now and after each plan, until it finds something.
    pub async fn until<T>(&self, find: impl Fn() -> Option<T>) -> T {
        let mut planned = self.planned.subscribe();
        loop {
            if let Some(found) = find() {
                return found;
            }
            planned.changed().await.ok();
        }
    }

    /// Puts a connection on a path that it has not tried.
    pub fn assign(self: &Arc<Self>, to: &Destination, tried: &[SessionId]) -> Option<Slot> {
        self.slot(|pool, now| pool.assign(to, tried, now))
    }

    /// See [`Pool::assign_to_full_path`].
    pub fn assign_to_full_path(
        self: &Arc<Self>,
        to: &Destination,
        has_waited: bool,
    ) -> Option<Slot> {
        self.state.lock().pool.full_paths(to).next()?;
        self.slot(|pool, now| pool.assign_to_full_path(to, has_waited, now))
    }

    fn slot(
        self: &Arc<Self>,
        assign: impl FnOnce(&mut Pool, Instant) -> Option<Assignment>,
    ) -> Option<Slot> {
        let state = &mut *self.state.lock();
        let now = Instant::now();
        state.update_statuses(now);
        let assignment = assign(&mut state.pool, now)?;
        let exit = &state.hops[&assignment.path];
        Some(Slot {
            tunnel: exit.session.as_ref()?.tunnel().clone(),
            route: Route { way: exit.way.clone(), exit: exit.relay },
            received: exit.received.clone(),
            paths: self.clone(),
            assignment,
            is_success: false,
            taken: ByteCount::ZERO,
        })
    }

    /// Resets up to `most` connections of this kind that have been silent for this long.
    /// The longest silent go first. With a destination, only the full paths that serve it are looked at.
    pub fn evict(
        &self,
        kind: Spare,
        to: Option<&Destination>,
        silence: Duration,
        most: usize,
    ) -> bool {
        let state = self.state.lock();
        let paths: Vec<_> = match to {
            Some(to) => state.pool.full_paths(to).collect(),
            None => state.hops.keys().copied().collect(),
        };
        let sessions = paths.iter().filter_map(|id| state.hops.get(id)?.session.as_ref());
        let mut streams = Vec::new();
        for tunnel in sessions.map(Session::tunnel) {
            let spare = match kind {
                Spare::HalfClosed => tunnel.half_closed(),
                Spare::Deserted => tunnel.deserted(),
            };
            let silent = spare.into_iter().filter(|(at, _)| at.elapsed() >= silence);
            streams.extend(silent.map(|(since, stream)| (since, stream, tunnel)));
        }
        streams.sort_by_key(|&(since, ..)| since);
        streams.iter().take(most).for_each(|(_, stream, tunnel)| tunnel.evict(*stream));
        !streams.is_empty()
    }

    /// Waits if the pool would rather put a connection on a path that is about to open.
    pub async fn defer(&self, to: &Destination) {
        self.until(|| (!self.state.lock().pool.awaits_home(to)).then_some(())).await;
        if self.state.lock().pool.defer(to, Instant::now()) {
            self.wake();
            self.until(|| (!self.state.lock().pool.is_deferring()).then_some(())).await;
        }
    }

    /// Has a path built without delay, for as long as the guard lives.
    pub fn add_waiter(&self, to: Option<Destination>) -> Waiter<'_> {
        let id = self.state.lock().pool.add_waiter(to);
        self.wake();
        Waiter { paths: self, id }
    }

    pub fn has_path(&self, to: Option<&Destination>, besides: &[SessionId]) -> bool {
        self.state.lock().pool.has_path(to, besides)
    }

    pub fn may_have_prepaid_path(&self) -> bool {
        self.state.lock().pool.may_have_prepaid_path()
    }

    pub fn has_path_at_hand(&self) -> bool {
        self.state.lock().pool.has_path_at_hand()
    }

    pub fn is_responsive(&self, path: SessionId) -> bool {
        self.state.lock().pool.is_responsive(path)
    }

    pub fn timeout(&self, path: SessionId) -> Duration {
        self.state.lock().pool.timeout(path)
    }

    pub fn serves(&self, path: SessionId, to: &Destination) -> bool {
        self.with_roster().pool.serves(path, to)
    }

    pub fn knows_exit_for(&self, to: &Destination) -> bool {
        self.with_roster().pool.knows_exit_for(to)
    }

    /// A path's exit says that it is none.
    pub fn forget_exit(&self, path: SessionId) {
        if let Some(hop) = self.state.lock().hops.get(&path) {
            self.roster.lock().forget_exit(hop.relay);
        }
        self.roster_changed.notify_one();
        self.wake();
    }

    /// A path has let down a connection that began waiting at `asked`.
    pub fn record_failure(&self, path: SessionId, stall: Stall, asked: Instant) {
        self.state.lock().pool.handle_failure(path, stall, asked, Instant::now());
        self.wake();
    }

    /// A path's exit has denied a connection because of its destination.
    pub fn record_failed_dial(&self, path: SessionId) {
        if let Some(hop) = self.state.lock().hops.get_mut(&path) {
            hop.failed_dial = Some(Instant::now());
        }
    }

    pub fn has_recent_failed_dial(&self, path: SessionId) -> bool {
        let latest = self.state.lock().hops.get(&path).and_then(|hop| hop.failed_dial);
        latest.is_some_and(|at| at.elapsed() < timers::FAILED_DIAL)
    }

    pub fn set_ledger_unreachable(&self, is_unreachable: bool) {
        self.state.lock().pool.set_ledger_unreachable(is_unreachable);
        self.wake();
    }

    /// Counts a connection that an application has asked for, however many paths it takes, and returns its number.
    pub fn count_connection(&self) -> u64 {
        let mut state = self.state.lock();
        state.connections += 1;
        state.connections - 1
    }

    pub fn count_failure(&self) {
        self.state.lock().failed_connections += 1;
    }

    pub fn trouble(&self, wallet: &Wallet) -> Option<ConnectError> {
        let free = wallet.balance().free();
        let State { pool, trouble, .. } = &mut *self.state.lock();
        trouble.take_if(|trouble| trouble.is_cured_by(free));
        // Without credit no other exit can be found either.
        let is_broke = trouble.as_ref().is_some_and(ConnectError::is_empty_wallet);
        if pool.lacks_private_exit() && !is_broke {
            return Some(ConnectError::NoPrivateExit);
        }
        let due = is_broke.then(|| wallet.next_allowance()).flatten();
        due.map(ConnectError::AwaitsAllowance).or_else(|| trouble.clone())
    }

    /// Keeps an error to explain why there is no path, and logs it if there is none.
    pub fn report(&self, error: ConnectError) {
        let mut state = self.state.lock();
        // The way to the validators is through relays, so while none answers, that is the cause.
        let has_relay = state.pool.is_ready()
            || state.pool.direct_sessions().next().is_some()
            || self.links.is_any_up();
        let is_cut_off = error.is_ledger_unreachable() && !has_relay;
        // While the first dials are under way, it is not known whom to blame.
        if is_cut_off && state.departures == 0 && !state.hops.is_empty() {
            return;
        }
        let error = match error {
            _ if is_cut_off => ConnectError::RelaysUnreachable,
            // This is what validators without a quorum say, and it tells a user nothing.
            ConnectError::Wallet(WalletError::Ledger(CallError::Unanswered(RpcError::NotYet))) => {
                CallError::Unanswered(RpcError::Unreachable).into()
            }
            error => error,
        };
        let text = error.to_string();
        let is_repeated = state.trouble.replace(error).is_some_and(|old| old.to_string() == text);
        if !is_repeated && !state.pool.is_ready() {
            tracing::warn!("{text}");
        }
        self.wake();
    }

    /// It leaves out the balance, since asking for that has the wallet put questions to the ledger.
    pub fn status(&self, wallet: &Wallet) -> Status {
        let epoch = wallet.epoch();
        let trouble = self.trouble(wallet);
        let state = self.state.lock();
        let is_frozen = state.pool.is_every_path_frozen();
        let freeze = if is_frozen {
            Some(ConnectError::Frozen)
        } else {
            state.pool.has_stranded_connections().then_some(ConnectError::FrozenExit)
        };
        // Without credit, no other relay can be paid.
        let trouble = trouble.clone().filter(ConnectError::is_empty_wallet).or(freeze).or(trouble);
        let has_session = state.pool.is_ready() || state.pool.direct_sessions().next().is_some();
        let have_relays_failed = match trouble {
            None => state.departures > 0 && !has_session,
            Some(
                ConnectError::Wallet(_)
                | ConnectError::AwaitsAllowance(_)
                | ConnectError::NoPrivateExit,
            ) => !has_session && !self.links.is_any_up(),
            Some(_) => true,
        };
        let roster = self.roster.lock();
        let relays = &roster.known.relays;
        let mut paths = Vec::new();
        for view in state.pool.view() {
            let summary =
                |id| state.rested.get(id).cloned().or_else(|| state.hops.get(id)?.summary());
            let hops: Vec<_> = view.hops.iter().filter_map(summary).collect();
            let describe = |hop: &HopSummary| HopStatus {
                relay: hop.relay,
                score_bps: relays.get(&hop.relay).and_then(|entry| entry.score),
                version: hop.status.version,
                prepaid_bytes: hop.status.remaining,
            };
            let round_trip = hops.last().and_then(|exit| exit.status.responsiveness.round_trip);
            paths.push(PathStatus {
                hops: hops.iter().map(describe).collect(),
                health: view.health,
                streams: view.connections,
                received_bytes: hops.last().map_or(ByteCount::ZERO, |exit| exit.received),
                round_trip_ms: round_trip.map(|time| time.as_millis()),
                speed_bps: view.speed,
            });
        }
        let avoided = relays.iter().filter_map(|(id, entry)| Some((*id, entry.avoided.as_ref()?)));
        Status {
            network: wallet.network().id(),
            account: wallet.account(),
            epoch,
            ready: state.pool.has_path(None, &[]) && !is_frozen,
            trouble: trouble.as_ref().map(ToString::to_string),
            is_out_of_credit: trouble.as_ref().is_some_and(ConnectError::is_empty_wallet),
            locked: None,
            is_restarted: false,
            have_relays_failed,
            may_have_halted: trouble.as_ref().is_some_and(ConnectError::is_ledger_unreachable),
            upgrade: wallet.uplink().upgrade_notice(),
            went_back: wallet.uplink().went_back(),
            era: wallet.network().era(),
            rivals: wallet.network().rivals(),
            balance: None,
            allowances: wallet.allowances(),
            paths,
            enters_by_volunteers: state.pool.enters_by_volunteers(),
            known_relays: relays.len(),
            avoided: avoided.map(|(id, why)| (id, why.to_string())).collect(),
            connections: state.connections,
            failed_connections: state.failed_connections,
            cut_uploads: 0,
            last_cut_ms: None,
            departures: state.departures,
        }
    }

    /// The state, with the pool told of the roster as it now is.
    fn with_roster(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let pull = |relay| self.hooks.weight.as_ref().map_or(1.0, |pull| pull(relay));
        let roster = self.roster.lock();
        let State { pool, foreign, .. } = &mut *state;
        pool.set_relays(roster.known.relays.iter().map(|(&id, entry)| {
            let candidate = Candidate {
                score: entry.score,
                is_displaced: entry.is_displaced(),
                is_foreign: foreign.each_ref().map(|foreign| foreign.contains(&id)),
                id,
                address: entry.newest_address(),
                exit: entry.exit.clone(),
                is_behind_nat: entry.contact.via.is_some(),
                rendezvous: roster.rendezvous_of(entry).map(|relay| relay.contact.relay),
                weight: choice_weight(entry.score) * pull(id),
            };
            (candidate, roster.history(entry))
        }));
        state
    }

    /// How many sessions share what may be prepaid.
    fn funded_sessions(&self) -> usize {
        let state = self.state.lock();
        let statuses = state.hops.values().filter_map(Hop::status);
        statuses.filter(|status| !status.channels.is_empty()).count()
    }

    /// Tells the pool whether a session is short of money, and waits until it may open a channel.
    async fn permit_opening(&self, id: SessionId, shortage: Option<Shortage>) {
        let ask = || {
            let State { pool, hops, .. } = &mut *self.state.lock();
            if std::mem::take(&mut hops.get_mut(&id)?.may_open) && shortage.is_some() {
                return Some(());
            }
            if pool.handle_shortage(id, shortage) {
                self.wake();
            }
            None
        };
        self.until(ask).await;
    }

    fn record_opening(&self, id: SessionId, error: Option<&WalletError>) {
        let outcome = match error {
            None => OpeningOutcome::Opened,
            Some(WalletError::Ledger(error)) if *error == RpcError::Unreachable.into() => {
                OpeningOutcome::Unreachable
            }
            Some(_) => OpeningOutcome::Failed,
        };
        self.state.lock().pool.handle_opening(id, outcome, Instant::now());
        match error {
            Some(error) => self.report(error.clone().into()),
            None => self.wake(),
        }
    }

    /// A session has had a channel attached.
    fn clear_trouble(&self, id: SessionId) {
        let mut state = self.state.lock();
        state.trouble = None;
        if let Some(hop) = state.hops.get(&id).filter(|hop| !state.pool.is_relay_frozen(hop.relay))
        {
            self.roster
                .lock()
                .known
                .relays
                .entry(hop.relay)
                .and_modify(|entry| entry.avoided = None);
        }
        self.wake();
    }

    /// A session or an attempt has ended, and not by the pool's choice.
    fn end(&self, id: SessionId, why: &FailureReason) {
        let (relay, is_blamed) = {
            let mut state = self.state.lock();
            let Some(hop) = state.hops.remove(&id) else { return };
            tracing::debug!(?id, %why, "a session ended");
            hop.stop(match why {
                FailureReason::Failed(_) => Command::Abort,
                _ if why.cause() == EndCause::Cheated => Command::Release,
                _ => Command::Close,
            });
            (hop.relay, state.pool.handle_ended(id, why.cause(), Instant::now()))
        };
        if is_blamed {
            self.record_session_failure(relay, why);
        } else {
            self.consider_a_move(relay, why);
        }
        self.wake();
    }

    /// A prepaid relay that cannot be reached may only have a new address, which the directory would know.
    fn consider_a_move(&self, relay: RelayId, why: &FailureReason) {
        if why.may_have_moved() && self.state.lock().pool.is_prepaid(relay) {
            self.relay_missed.notify_one();
        }
    }

    fn record_session_failure(&self, relay: RelayId, why: &FailureReason) {
        if *why == FailureReason::Frozen {
            tracing::warn!("relay {relay:.8}: {why}");
        } else {
            tracing::info!("relay {relay:.8}: {why}");
        }
        self.state.lock().departures += 1;
        self.roster.lock().known.relays.entry(relay).and_modify(|entry| entry.handle_failure(why));
        self.consider_a_move(relay, why);
        if let Some(hook) = &self.hooks.left {
            hook(relay, why);
        }
    }
}

impl Hop {
    fn summary(&self) -> Option<HopSummary> {
        let received = ByteCount(self.received.load(Relaxed));
        Some(HopSummary { relay: self.relay, status: self.status()?, received })
    }

    fn status(&self) -> Option<TunnelStatus> {
        Some(self.session.as_ref()?.tunnel().status())
    }

    fn stop(&self, command: Command) {
        // Not left to the task, since the relay's channels may be attached elsewhere at once.
        if let Some(session) = self.session.as_ref().filter(|_| command == Command::Abort) {
            session.tunnel().abort();
        }
        self.command.send_replace(command);
    }
}

/// The relays that a connection goes through. Its first hop may change while it lasts.
#[derive(Clone)]
pub struct Route {
    way: Way,
    exit: RelayId,
}

impl Route {
    /// The relays as they are now, nearest first.
    pub fn relays(&self) -> Vec<RelayId> {
        let first = self.way.lock().as_ref().map(|first| first.session.relay());
        first.into_iter().chain([self.exit]).collect()
    }
}

/// A connection's place on a path.
pub(crate) struct Slot {
    pub tunnel: Tunnel,
    pub route: Route,
    /// What all the path's connections have downloaded.
    pub received: Arc<AtomicU64>,
    /// Whether the connection, if it ended now, would be to the path's credit.
    pub is_success: bool,
    /// What its own application has taken.
    pub taken: ByteCount,
    paths: Arc<Paths>,
    assignment: Assignment,
}

impl Slot {
    pub fn path(&self) -> SessionId {
        self.assignment.path
    }

    pub fn report(&self, event: ConnectionEvent) {
        self.paths.state.lock().pool.handle_connection(self.assignment, event, Instant::now());
        self.paths.wake_soon.notify_one();
    }

    pub fn fail(&mut self, stall: Stall, asked: Instant) {
        self.is_success = false;
        self.report(ConnectionEvent::Spoiled(self.taken));
        self.paths.record_failure(self.path(), stall, asked);
    }

    pub fn reject(&self) {
        self.paths.end(self.path(), &FailureReason::BadData);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        use ConnectionEvent::{Closed, Succeeded};
        self.report(if self.is_success { Succeeded(self.taken) } else { Closed });
    }
}

/// A connection that is waiting for a path.
pub(crate) struct Waiter<'a> {
    paths: &'a Paths,
    id: WaiterId,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.paths.state.lock().pool.remove_waiter(self.id);
        self.paths.wake_soon.notify_one();
    }
}
