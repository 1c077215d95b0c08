//! Carries out the pool's actions, and tells it how each session stands.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::TaskTracker;
use tollgate_protocol::{ByteCount, Contact, RelayId};
use tollgate_runtime::net::local_ip_towards;
use tollgate_session::Liveness;
use tollgate_session::paths::{
    Action, ChannelSummary, Closing, Funds, Pool, SessionId, SessionStatus,
};
use tollgate_tunnel::{Ending, Options, Status, Tunnel, TunnelError};

use super::fund::{self, Treasurer};
use super::{Hop, Order, Paths, State};
use crate::tasks::Tasks;
use crate::treasury::Treasury;
use crate::{Access, Change, Departure, Session};

pub(crate) struct Supervisor {
    pub paths: Arc<Paths>,
    pub access: Arc<Access>,
    pub treasury: Arc<Treasury>,
    pub options: Options,
    pub tasks: Tasks,
}

impl Supervisor {
    pub async fn run(self: Arc<Self>) {
        let mut carriers = BTreeMap::new();
        let mut saved = Instant::now();
        loop {
            // Epochs pass, and abandoned spends finish, without anyone saying so.
            let latest = Instant::now() + Liveness::KEEPALIVE;
            let deadline = self.plan(&mut saved).map_or(latest, |deadline| deadline.min(latest));
            self.update_carriers(&mut carriers);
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
        let mut state = self.paths.with_roster();
        let State { pool, hops, .. } = &mut *state;
        pool.set_funds(self.funds());
        for (&id, hop) in &*hops {
            if let Some(status) = hop.status() {
                pool.handle_status(id, summary(&status, hop.received.load(Relaxed)), now);
            }
        }
        pool.handle_timeout(now);
        while let Some(action) = state.pool.poll_action() {
            departures.extend(self.perform(action, &mut state.hops));
        }
        self.update_roster(&state.pool, saved);
        let need = state.pool.discovery();
        self.paths.discovery.send_if_modified(|old| std::mem::replace(old, need) != need);
        let deadline = state.pool.poll_timeout();
        drop(state);
        for (relay, why) in departures {
            self.paths.record_departure(relay, &why);
        }
        deadline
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
        hops: &mut BTreeMap<SessionId, Hop>,
    ) -> Option<(RelayId, Departure)> {
        tracing::debug!(?action);
        match action {
            Action::Connect { session, relay, via } => {
                let hop = self.start(session, relay, via, hops);
                hops.insert(session, hop);
            }
            Action::Attach(id) => drop(hops.get(&id)?.order.send_replace(Order::Serve)),
            Action::OpenChannel(id) => hops.get_mut(&id)?.may_open = true,
            Action::Ping(id) => {
                drop(hops.get(&id)?.session.as_ref()?.tunnel().ping().now_or_never())
            }
            Action::Close(id, closing) => {
                let hop = hops.remove(&id)?;
                let (order, why) = match closing {
                    Closing::Unneeded => (Order::Close, None),
                    Closing::Stale => (Order::Abort, None),
                    Closing::Silent => (Order::Abort, Some(TunnelError::Silent.into())),
                    Closing::Slow => (Order::Close, Some(Departure::Slow)),
                    Closing::Failing(stall) => (Order::Close, Some(Departure::Stalling(stall))),
                    Closing::Draining => (Order::Close, Some(Departure::Draining)),
                    Closing::Reassigned => {
                        tracing::warn!(
                            "every known exit has seen this device's address, so {:.8} is used anyway",
                            hop.relay
                        );
                        (Order::Release, None)
                    }
                };
                hop.stop(order);
                return Some((hop.relay, why?));
            }
        }
        None
    }

    /// Copies into the roster what has to outlive the process.
    fn update_roster(&self, pool: &Pool, saved: &mut Instant) {
        let mut should_save = false;
        for (&relay, entry) in &mut self.paths.roster.lock().known.relays {
            let history = pool.history(relay).unwrap_or(entry.history);
            should_save |= history.is_dialled != entry.history.is_dialled
                || history != entry.history && saved.elapsed() >= Liveness::KEEPALIVE;
            entry.history = history;
            entry.is_in_use = pool.is_in_use(relay);
        }
        if should_save {
            *saved = Instant::now();
            self.paths.roster_changed.notify_one();
        }
    }

    /// Sends ledger requests through the direct sessions that answer.
    fn update_carriers(&self, carriers: &mut BTreeMap<SessionId, Tunnel>) {
        let current: BTreeMap<_, _> = {
            let state = self.paths.state.lock();
            let tunnel = |id| Some((id, state.hops.get(&id)?.session.as_ref()?.tunnel().clone()));
            state.pool.carriers().filter_map(tunnel).collect()
        };
        for (_, gone) in carriers.iter().filter(|(id, _)| !current.contains_key(id)) {
            self.access.remove_carrier(gone.relay());
        }
        for (_, new) in current.iter().filter(|(id, _)| !carriers.contains_key(id)) {
            self.access.add_carrier(new);
        }
        *carriers = current;
    }

    /// Spawns a session's task.
    fn start(
        self: &Arc<Self>,
        id: SessionId,
        relay: RelayId,
        via: Option<SessionId>,
        hops: &BTreeMap<SessionId, Hop>,
    ) -> Hop {
        let (order, orders) = watch::channel(Order::Connect);
        let dependents = TaskTracker::new();
        let contact =
            self.paths.roster.lock().known.relays.get(&relay).map(|it| it.contact.clone());
        let first = via.and_then(|via| hops.get(&via));
        let task = SessionTask {
            supervisor: self.clone(),
            id,
            first: via.zip(first.and_then(|first| first.session.clone())),
            orders,
            dependents: dependents.clone(),
        };
        let dependent = first.map(|first| first.dependents.token());
        self.tasks.spawn(async move {
            // The roster may have dropped the relay since the plan, and the first hop may have ended.
            match contact.filter(|_| task.first.is_some() == via.is_some()) {
                Some(contact) => task.run(&contact).await,
                None => task.fail(TunnelError::Closed.into()),
            }
            drop(dependent);
        });
        Hop {
            relay,
            via,
            session: None,
            received: Arc::default(),
            order,
            may_open: false,
            dependents,
        }
    }
}

/// One session, from dialling to hanging up.
struct SessionTask {
    supervisor: Arc<Supervisor>,
    id: SessionId,
    first: Option<(SessionId, Session)>,
    orders: watch::Receiver<Order>,
    dependents: TaskTracker,
}

impl SessionTask {
    async fn run(&self, contact: &Contact) {
        let Supervisor { paths, treasury, tasks, .. } = &*self.supervisor;
        let session = match self.until_stopped(self.connect(contact)).await {
            Some(Ok(session)) => session,
            Some(Err(error)) => return self.fail(error.into()),
            None => return,
        };
        {
            let State { pool, hops, .. } = &mut *paths.state.lock();
            hops.entry(self.id).and_modify(|hop| hop.session = Some(session.clone()));
            pool.handle_connected(self.id, Instant::now());
        }
        paths.wake();
        if let Some(why) = self.until_stopped(self.serve(&session, contact)).await {
            self.fail(why);
        }
        // An exit's last words go through its first hop, so it hangs up first.
        self.dependents.close();
        self.dependents.wait().await;
        let order = *self.orders.borrow();
        if order == Order::Release || (order == Order::Serve && tasks.is_leaving()) {
            fund::gather(&treasury.wallet, &session).await;
            session.release(Change::Notes).await;
        } else {
            session.tunnel().close().await;
        }
    }

    async fn connect(&self, contact: &Contact) -> Result<Session, TunnelError> {
        let Supervisor { access, treasury, options, .. } = &*self.supervisor;
        match &self.first {
            Some((_, first)) => first.extend(contact, options).await,
            None => {
                let link = access.links.take(contact).await?;
                Session::on(&treasury.wallet, link, contact, options).await
            }
        }
    }

    async fn serve(&self, session: &Session, contact: &Contact) -> Departure {
        let Supervisor { paths, treasury, .. } = &*self.supervisor;
        let funding = async {
            self.orders.clone().wait_for(|order| *order == Order::Serve).await.ok();
            Treasurer::new(self.id, session, paths, treasury).run().await
        };
        let why = tokio::select! {
            biased;
            error = self.watch(session.tunnel(), contact) => error.into(),
            Err(why) = funding => why,
        };
        if let Departure::Failed(TunnelError::Ended(Ending::Superseded(id) | Ending::Expired(id))) =
            why
            && session.tunnel().receipt(id).is_some()
        {
            // If too many copies of this wallet share the channel, coming back would push one out.
            treasury.wallet.give_back(id, Change::Notes);
        }
        why
    }

    /// Wakes the supervisor when a tunnel changes in a way that matters to the pool, until it ends.
    async fn watch(&self, tunnel: &Tunnel, contact: &Contact) -> TunnelError {
        let is_routed = self.first.is_none() && self.supervisor.options.source.is_none();
        let home = || is_routed.then(|| local_ip_towards(contact.address).ok());
        let first_home = home();
        let gist = |status: &Status| {
            (status.responsiveness, status.remaining.0 > 0, status.draining, status.strained)
        };
        let mut seen = None;
        loop {
            let status = tunnel.wait_for(|status| Some(gist(status)) != seen).await;
            if let Some(error) = status.ended {
                return error;
            }
            // The relay would answer a redial, but this connection went with the old network.
            if status.responsiveness.missed > 0
                && home().flatten().is_some()
                && home() != first_home
            {
                return TunnelError::Broken("this device's address has changed".into());
            }
            seen = Some(gist(&status));
            self.supervisor.paths.wake();
        }
    }

    fn fail(&self, why: Departure) {
        // A session ends with its first hop through no fault of its own.
        if let Some((id, first)) = &self.first
            && let Some(error) = first.tunnel().status().ended
        {
            self.supervisor.paths.end(*id, &error.into());
        }
        self.supervisor.paths.end(self.id, &why);
    }

    async fn until_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut orders = self.orders.clone();
        tokio::select! {
            biased;
            _ = orders.wait_for(|order| *order > Order::Serve) => None,
            () = self.supervisor.tasks.stopping.cancelled() => None,
            outcome = work => Some(outcome),
        }
    }
}

fn summary(status: &Status, received: u64) -> SessionStatus {
    SessionStatus {
        responsiveness: status.responsiveness,
        remaining: status.remaining,
        received: ByteCount(received),
        has_backlog: status.backlog.0 > 0,
        is_draining: status.draining,
        is_strained: status.strained,
    }
}
