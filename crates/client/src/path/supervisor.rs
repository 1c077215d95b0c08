//! Carries out the pool's actions, and tells it how each session stands.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::TaskTracker;
use tollgate_protocol::{ByteCount, ChannelId, Contact, RelayId};
use tollgate_runtime::net;
use tollgate_session::Liveness;
use tollgate_session::paths::{Action, ChannelSummary, Closing, Funds, SessionId, SessionStatus};
use tollgate_transport::{Ending, Leg, Target, Tunnel, TunnelError, TunnelOptions, TunnelStatus};
use tollgate_wallet::Lane;
use tracing::{Instrument, debug_span};

use super::fund::{self, ChannelFunder};
use super::{Command, FirstHop, Hop, Paths, State, Way};
use crate::error::ConnectError;
use crate::relays::FailureReason;
use crate::relays::access::Access;
use crate::relays::dial_log::ExitReservation;
use crate::relays::roster::Standing;
use crate::session::{Secret, Session};
use crate::tasks::Tasks;
use crate::treasury::Treasury;

pub(crate) struct Supervisor {
    pub paths: Arc<Paths>,
    pub access: Arc<Access>,
    pub treasury: Arc<Treasury>,
    pub options: TunnelOptions,
    pub tasks: Tasks,
}

impl Supervisor {
    pub async fn run(self: Arc<Self>) {
        let mut session_routes = BTreeMap::new();
        let mut saved = Instant::now();
        let mut lacked_exit = false;
        loop {
            let deadline = self.plan(&mut saved);
            let is_resting = self.paths.state.lock().pool.is_resting();
            self.paths.rest.set(is_resting);
            // Epochs pass, and abandoned spends finish, without anyone saying so.
            let epoch = Duration::from_millis(self.treasury.wallet.network().params().epoch_ms);
            let latest = Instant::now() + if is_resting { epoch / 2 } else { Liveness::KEEPALIVE };
            let deadline = deadline.map_or(latest, |deadline| deadline.min(latest));
            self.update_session_routes(&mut session_routes);
            let lacks_exit = self.paths.state.lock().pool.lacks_private_exit();
            if !std::mem::replace(&mut lacked_exit, lacks_exit) && lacks_exit {
                tracing::warn!("{}", ConnectError::NoPrivateExit);
            }
            self.paths.planned.send_replace(());
            let soon = async {
                self.paths.wake_soon.notified().await;
                sleep(Liveness::MIN_TIMEOUT / 4).await;
            };
            tokio::select! {
                biased;
                () = self.paths.wake.notified() => {}
                () = soon => {}
                () = sleep_until(deadline) => {}
            }
        }
    }

    /// Returns when to plan again.
    fn plan(self: &Arc<Self>, saved: &mut Instant) -> Option<Instant> {
        let now = Instant::now();
        let mut departures = Vec::new();
        self.keep_channels_in_their_roles();
        let foreign =
            |is_behind| self.treasury.wallet.foreign_relays(self.treasury.lane(is_behind));
        self.paths.state.lock().foreign = [false, true].map(foreign);
        let mut state = self.paths.with_roster();
        // Actions that events have already caused come first, or the statuses would be out of date.
        while let Some(action) = state.pool.poll_action() {
            departures.extend(self.perform(action, &mut state));
        }
        state.pool.set_funds(self.funds());
        state.update_statuses(now);
        let was_resting = state.pool.is_resting();
        state.pool.handle_timeout(now);
        if state.pool.is_resting() && !was_resting {
            state.rested =
                state.hops.iter().filter_map(|(&id, hop)| Some((id, hop.summary()?))).collect();
        }
        while let Some(action) = state.pool.poll_action() {
            departures.extend(self.perform(action, &mut state));
        }
        state.share_first_hops();
        self.update_roster(&state, saved);
        let need = state.pool.discovery();
        self.paths.discovery.send_if_modified(|old| std::mem::replace(old, need) != need);
        let deadline = state.pool.poll_timeout();
        drop(state);
        for (relay, why) in departures {
            self.paths.record_session_failure(relay, &why);
        }
        deadline
    }

    /// Logs the channels at relays that have not seen the address. With two hops, it gives one up once
    /// its relay has, by whatever dial.
    ///
    /// A recovered channel that the log neither has nor expects shows a gap in it. Its relay may have seen the
    /// address or the destinations, so with two hops it is no exit, and is not shown that channel again. If the user
    /// has accepted such gaps, it is ruled out only if the channel was not a hidden one, and she can do without it.
    fn keep_channels_in_their_roles(&self) {
        let wallet = &self.treasury.wallet;
        // These are read first, so that one which is recovered meanwhile cannot pass for this device's.
        let channels = wallet.channels();
        let roster = self.paths.roster.lock();
        let log = roster.dial_log.clone();
        let mut is_changed = false;
        let mut spoilt = Vec::new();
        for relay in wallet.take_recovered_relays() {
            let found = wallet.channels().into_iter().filter(|channel| channel.relay == relay);
            let found: Vec<_> = found.map(|channel| channel.id).collect();
            for &id in &found {
                if log.expects_exit_channel(relay) && wallet.lane_of(id) == Some(Lane::Hidden) {
                    is_changed |= log.add_exit_channel(relay, id);
                }
            }
            if found.is_empty() || !found.iter().all(|&id| log.is_exit_channel(id)) {
                let was_hidden = found.iter().all(|&id| wallet.lane_of(id) == Some(Lane::Hidden));
                if !log.are_gaps_accepted(wallet.account())
                    || !was_hidden && roster.can_spare_exit(relay)
                {
                    log.assume_dialled(relay);
                    is_changed = true;
                }
                spoilt.extend(found);
            }
        }
        // A recovery finds closed channels too, and those of relays that the roster has dropped.
        for channel in &channels {
            let entry = roster.known.relays.get(&channel.relay);
            let is_dialled =
                log.contains(channel.relay) || entry.is_some_and(|entry| entry.history.is_dialled);
            if !is_dialled {
                is_changed |= log.add_exit_channel(channel.relay, channel.id);
            } else if channel.open
                && (log.is_exit_channel(channel.id)
                    || wallet.lane_of(channel.id) == Some(Lane::Hidden))
            {
                // An opening that the ledger held up may arrive after the dial, and is then in no log.
                spoilt.push(channel.id);
            }
        }
        drop(roster);
        if log.spares_exits() && !spoilt.is_empty() {
            self.give_up(spoilt);
        }
        if is_changed {
            self.tasks.spawn(async move { drop(log.save().await) });
        }
    }

    fn give_up(&self, channels: impl IntoIterator<Item = ChannelId>) {
        let wallet = self.treasury.wallet.clone();
        for channel in channels {
            wallet.give_back(channel);
        }
        self.tasks.spawn(async move { drop(wallet.save().await) });
    }

    fn funds(&self) -> Funds {
        let wallet = &self.treasury.wallet;
        let mut channels = Vec::new();
        for channel in wallet.channels() {
            channels.push(ChannelSummary {
                relay: channel.relay,
                expires: channel.expires,
                signed: channel.signed_bytes,
                is_usable: channel.open && channel.signed_bytes < channel.deposit_bytes,
            });
        }
        Funds::new(wallet.network().params(), wallet.epoch(), wallet.balance().free(), &channels)
    }

    /// Returns the relay that it leaves, if the action is a verdict on one.
    fn perform(
        self: &Arc<Self>,
        action: Action,
        State { hops, .. }: &mut State,
    ) -> Option<(RelayId, FailureReason)> {
        tracing::debug!(?action);
        match action {
            Action::Connect { session, relay, via, resumes } => {
                let hop = self.start(session, relay, via, resumes, hops);
                hops.insert(session, hop);
            }
            Action::Resume { session, attempt } => {
                let attempt = hops.remove(&attempt)?;
                let hop = hops.get(&session)?;
                *hop.way.lock() = attempt.way.lock().take();
                hop.session.as_ref()?.tunnel().resume(attempt.leg?);
            }
            Action::Attach(id) => drop(hops.get(&id)?.command.send_replace(Command::Serve)),
            Action::OpenChannel(id) => hops.get_mut(&id)?.may_open = true,
            Action::Ping(id) => {
                drop(hops.get(&id)?.session.as_ref()?.tunnel().ping().now_or_never())
            }
            Action::AbandonChannels(relay) => {
                let channels = self.treasury.wallet.channels();
                self.give_up(channels.iter().filter(|it| it.relay == relay).map(|it| it.id));
            }
            Action::ReportFrozen(relay) => return Some((relay, FailureReason::Frozen)),
            Action::Close(id, closing) => {
                let hop = hops.remove(&id)?;
                let (command, why) = match closing {
                    Closing::Unneeded | Closing::Resting => (Command::Close, None),
                    Closing::Stale => (Command::Abort, None),
                    Closing::Silent if hop.status().is_some_and(|status| status.broken) => {
                        let error = TunnelError::Broken("it could not be reached again".into());
                        (Command::Abort, Some(error.into()))
                    }
                    Closing::Silent => (Command::Abort, Some(TunnelError::Silent.into())),
                    Closing::Slow => (Command::Close, Some(FailureReason::Slow)),
                    Closing::Failing(stall) => {
                        (Command::Close, Some(FailureReason::Stalling(stall)))
                    }
                    Closing::Draining => (Command::Close, Some(FailureReason::Draining)),
                };
                hop.stop(command);
                return Some((hop.relay, why?));
            }
        }
        None
    }

    /// Copies into the roster what has to outlive the process.
    fn update_roster(&self, State { pool, hops, .. }: &State, saved: &mut Instant) {
        let working = pool.direct_sessions().filter_map(|id| Some(hops.get(&id)?.relay));
        let working: Vec<_> = working.collect();
        let mut should_save = pool.has_path(None, &[])
            && std::mem::take(&mut self.paths.roster.lock().known.passes_without_path)
                != Default::default();
        for (&relay, entry) in &mut self.paths.roster.lock().known.relays {
            let history = pool.history(relay).unwrap_or(entry.history);
            entry
                .avoided
                .take_if(|why| *why == FailureReason::Frozen && !pool.is_relay_frozen(relay));
            let standing = match entry.avoided {
                _ if working.contains(&relay) => Standing::Working,
                _ if pool.is_resting() && entry.standing == Standing::Working => Standing::Working,
                Some(_) => Standing::Failed,
                None => Standing::Unknown,
            };
            should_save |= history.is_dialled != entry.history.is_dialled
                || standing != entry.standing
                || pool.is_prepaid(relay) != entry.is_prepaid
                || history != entry.history && saved.elapsed() >= Liveness::KEEPALIVE;
            entry.history = history;
            entry.standing = standing;
            entry.is_prepaid = pool.is_prepaid(relay);
            entry.is_in_use = pool.is_in_use(relay);
        }
        if should_save {
            *saved = Instant::now();
            self.paths.roster_changed.notify_one();
        }
    }

    /// Sends ledger requests through the direct sessions that answer.
    fn update_session_routes(&self, session_routes: &mut BTreeMap<SessionId, Tunnel>) {
        let current: BTreeMap<_, _> = {
            let state = self.paths.state.lock();
            let tunnel = |id| Some((id, state.hops.get(&id)?.session.as_ref()?.tunnel().clone()));
            let way = state.pool.way_past_freezes().and_then(tunnel);
            self.access.freeze_bypass.set(way.map(|(_, tunnel)| tunnel));
            state.pool.direct_sessions().filter_map(tunnel).collect()
        };
        for (_, gone) in session_routes.iter().filter(|(id, _)| !current.contains_key(id)) {
            self.access.remove_session_route(gone.relay());
        }
        for (_, new) in current.iter().filter(|(id, _)| !session_routes.contains_key(id)) {
            self.access.add_session_route(new);
        }
        *session_routes = current;
    }

    /// Spawns a session's task.
    fn start(
        self: &Arc<Self>,
        id: SessionId,
        relay: RelayId,
        via: Option<SessionId>,
        resumes: Option<SessionId>,
        hops: &BTreeMap<SessionId, Hop>,
    ) -> Hop {
        let (command, commands) = watch::channel(Command::Connect);
        let dependents = TaskTracker::new();
        let contact =
            self.paths.roster.lock().known.relays.get(&relay).map(|entry| entry.contact.clone());
        let first = via.and_then(|id| {
            let hop = hops.get(&id)?;
            Some(FirstHop {
                id,
                session: hop.session.clone()?,
                dependent: Some(hop.dependents.token()),
            })
        });
        let resumed = resumes.and_then(|id| hops.get(&id)?.session.clone());
        // Since the plan, the roster may have dropped the relay, and another session may have ended.
        let is_current = first.is_some() == via.is_some() && resumed.is_some() == resumes.is_some();
        let way = Way::new(first.into());
        let task = SessionTask {
            supervisor: self.clone(),
            id,
            way: way.clone(),
            commands,
            dependents: dependents.clone(),
        };
        let run = async move {
            match (contact.filter(|_| is_current), resumed) {
                (Some(contact), None) => task.run(&contact).await,
                (Some(contact), Some(session)) => task.find_leg(&session, &contact).await,
                (None, _) => task.fail(TunnelError::Closed.into()),
            }
        };
        self.tasks.spawn(
            run.instrument(debug_span!("session", ?id, relay = %format_args!("{relay:.8}"), ?via)),
        );
        let received = Arc::default();
        Hop {
            relay,
            way,
            session: None,
            leg: None,
            received,
            command,
            may_open: false,
            failed_dial: None,
            dependents,
        }
    }
}

/// One session, from dialling to hanging up.
struct SessionTask {
    supervisor: Arc<Supervisor>,
    id: SessionId,
    way: Way,
    commands: watch::Receiver<Command>,
    dependents: TaskTracker,
}

impl SessionTask {
    async fn run(&self, contact: &Contact) {
        let Supervisor { treasury, tasks, .. } = &*self.supervisor;
        let (session, _reservation) = match self.until_stopped(self.connect(contact)).await {
            Some(Ok(connected)) => connected,
            Some(Err(error)) => return self.fail(error.into()),
            None => return,
        };
        session.tunnel().await_resumption();
        self.report_connected(|hop| hop.session = Some(session.clone()));
        if let Some(why) = self.until_stopped(self.serve(&session)).await {
            self.fail(why);
        }
        // An exit's last words go through its first hop, so it hangs up first.
        self.dependents.close();
        self.dependents.wait().await;
        let command = *self.commands.borrow();
        if command == Command::Release || (command == Command::Serve && tasks.is_leaving()) {
            fund::gather(&treasury.wallet, &self.supervisor.paths, &session).await;
            session.release().await;
        } else {
            session.tunnel().close().await;
        }
        if let Some(first) = &mut *self.way.lock() {
            first.dependent = None;
        }
    }

    /// Makes a new connection for a tunnel, and leaves it for the pool to use or drop.
    async fn find_leg(&self, session: &Session, contact: &Contact) {
        match self.until_stopped(self.shake_hands(session, contact)).await {
            Some(Ok(leg)) => self.report_connected(|hop| hop.leg = Some(leg)),
            Some(Err(error)) => self.fail(error.into()),
            None => {}
        }
    }

    async fn shake_hands(&self, session: &Session, contact: &Contact) -> Result<Leg, TunnelError> {
        let tunnel = session.tunnel();
        match self.first_hop() {
            Some((_, first)) => {
                let stream = first.tunnel().open_early(&Target::Relay(contact.clone())).await?;
                tunnel.new_leg(stream, contact).await
            }
            None if !session.try_show(Secret::Address) => {
                Err(TunnelError::Unreachable("its channel was opened with two hops".into()))
            }
            None => {
                self.supervisor.access.links.record(contact).await?;
                // Between two networks a dial fails at once, which would pass for the relay's refusal.
                timeout(Liveness::DIAL_TIMEOUT, net::route_to(contact.address)).await.ok();
                tunnel.dial_leg(contact, self.supervisor.options.source).await
            }
        }
    }

    fn report_connected(&self, keep: impl FnOnce(&mut Hop)) {
        let paths = &self.supervisor.paths;
        let State { pool, hops, .. } = &mut *paths.state.lock();
        hops.entry(self.id).and_modify(keep);
        pool.handle_connected(self.id, Instant::now());
        paths.wake();
    }

    fn first_hop(&self) -> Option<(SessionId, Session)> {
        self.way.lock().as_ref().map(|first| (first.id, first.session.clone()))
    }

    async fn connect(
        &self,
        contact: &Contact,
    ) -> Result<(Session, Option<ExitReservation>), TunnelError> {
        let Supervisor { access, treasury, options, .. } = &*self.supervisor;
        match self.first_hop() {
            Some((_, first)) => {
                // If it has been dialled meanwhile, the next plan closes this session before it is paid or used.
                let reservation = access.links.reserve_exit(contact.relay);
                let link = first.reach(contact).await?.paced_by(access.links.pacer());
                Ok((Session::on(&treasury.wallet, link, contact, options).await?, reservation))
            }
            None => {
                let link = access.links.take(contact).await?;
                let session = Session::on(&treasury.wallet, link, contact, options).await?;
                session.try_show(Secret::Address);
                Ok((session, None))
            }
        }
    }

    async fn serve(&self, session: &Session) -> FailureReason {
        let Supervisor { paths, treasury, .. } = &*self.supervisor;
        let funding = async {
            self.commands.clone().wait_for(|command| *command == Command::Serve).await.ok();
            ChannelFunder::new(self.id, session, self.first_hop().is_some(), paths, treasury)
                .run()
                .await
        };
        let why = tokio::select! {
            biased;
            error = self.watch(session.tunnel()) => error.into(),
            Err(why) = funding => why,
        };
        if let FailureReason::Failed(TunnelError::Ended(
            Ending::Superseded(id) | Ending::Expired(id),
        )) = why
            && session.tunnel().receipt(id).is_some()
        {
            // If too many copies of this wallet share the channel, coming back would push one out.
            treasury.wallet.give_back(id);
        }
        why
    }

    /// Wakes the supervisor when a tunnel changes in a way that matters to the pool, until it ends.
    async fn watch(&self, tunnel: &Tunnel) -> TunnelError {
        let gist = |status: &TunnelStatus| {
            let is_funded = status.remaining.0 > 0;
            let flags = [
                is_funded,
                status.attaching,
                status.credit_blocked,
                status.broken,
                status.draining,
                status.overloaded,
                status.unconfirmed_end,
            ];
            (status.responsiveness, flags)
        };
        let mut seen = None;
        loop {
            let status = tunnel.wait_for(|status| Some(gist(status)) != seen).await;
            if let Some(error) = status.ended {
                return error;
            }
            seen = Some(gist(&status));
            tracing::trace!(id = ?self.id, status = ?summary(&status, 0));
            self.supervisor.paths.wake();
        }
    }

    fn fail(&self, why: FailureReason) {
        // An attempt fails with its first hop through no fault of its own.
        if let Some((id, first)) = self.first_hop()
            && let Some(error) = first.tunnel().status().ended
        {
            self.supervisor.paths.end(id, &error.into());
        }
        self.supervisor.paths.end(self.id, &why);
    }

    async fn until_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut commands = self.commands.clone();
        tokio::select! {
            biased;
            _ = commands.wait_for(|command| *command > Command::Serve) => None,
            () = self.supervisor.tasks.stopping.cancelled() => None,
            outcome = work => Some(outcome),
        }
    }
}

impl State {
    /// Tells each tunnel which first hops it may use.
    fn share_first_hops(&self) {
        let tunnel = |id| Some(self.hops.get(&id)?.session.as_ref()?.tunnel());
        for &id in self.hops.keys() {
            let first_hops = self.pool.first_hops(id).into_iter().filter_map(tunnel).cloned();
            tunnel(id).inspect(|exit| exit.set_first_hops(first_hops.collect()));
        }
    }

    /// Tells the pool how each session stands. A fall in what remains of its channels wakes nobody.
    pub(super) fn update_statuses(&mut self, now: Instant) {
        for (&id, hop) in &self.hops {
            if let Some(status) = hop.status() {
                self.pool.handle_status(id, summary(&status, hop.received.load(Relaxed)), now);
            }
        }
    }
}

fn summary(status: &TunnelStatus, received: u64) -> SessionStatus {
    SessionStatus {
        responsiveness: status.responsiveness,
        remaining: status.remaining,
        is_attaching: status.attaching,
        received: ByteCount(received),
        carried_per_lane: status.carried_per_lane,
        offered: status.offered,
        backlog: status.backlog,
        has_unconfirmed_end: status.unconfirmed_end,
        is_credit_blocked: status.credit_blocked,
        is_broken: status.broken,
        is_draining: status.draining,
        is_overloaded: status.overloaded,
    }
}
