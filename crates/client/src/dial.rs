//! Putting a new connection on a path, and on another if the first lets it down.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tollgate_session::Liveness;
use tollgate_session::paths::{ConnectionEvent, Destination, Discovery, SessionId, Stall};
use tollgate_transport::{Denial, Target, TunnelError, waking_timeout};
use tollgate_wallet::Wallet;
use tracing::{Instrument, debug, debug_span};

use crate::bypass::Bypass;
use crate::connection::Connection;
use crate::direct::{Bypassed, Sites};
use crate::early_data::EarlyData;
use crate::error::ConnectError;
use crate::path::{Paths, Slot};
use crate::proxy::flow_limit::FlowLimit;
use crate::proxy::password::ProxyPassword;
use crate::relays::directory::Directory;
use crate::stand_ins::StandIns;
use crate::tasks::Tasks;
use crate::timers;

/// How many of its timeouts a path gets to reach a destination, when there is another to try: one
/// each for the relay, the name and the destination.
const ANSWER_TIMEOUTS: u32 = 3;
const ATTEMPTS: usize = 4;

/// Makes applications' connections.
pub(crate) struct Dialer {
    pub paths: Arc<Paths>,
    pub directory: Arc<Directory>,
    pub wallet: Wallet,
    pub tasks: Tasks,
    /// See [`Config::optimistic`](crate::Config::optimistic).
    pub is_optimistic: bool,
    pub password: Option<ProxyPassword>,
    pub bypass: Mutex<Arc<Bypass>>,
    pub udp_flows: FlowLimit,
    pub direct_flows: FlowLimit,
    pub direct_sites: Sites,
    pub stand_ins: StandIns,
    /// Applications have been served, whose sockets may hold uploads.
    pub is_serving: AtomicBool,
    pub on_connected: Option<crate::ConnectionHook>,
}

/// An attempt that went wrong. It counts against its path if another then reaches the destination.
struct Failure {
    path: SessionId,
    began: Instant,
    took: Duration,
    error: TunnelError,
}

/// The connections that give way to new ones.
#[derive(Clone, Copy)]
pub(crate) enum Spare {
    /// Its upload has been delivered, and its site is silent.
    HalfClosed,
    /// Its application has gone, and a direct connection would have dropped what its site has yet to take.
    Deserted,
}

impl Dialer {
    /// Waits until some path can take a connection.
    pub async fn wait_for_path(&self) -> Result<(), ConnectError> {
        self.wait_for(None, || self.paths.has_path(None, &[]).then_some(())).await
    }

    /// The same for an application, whose connection fails if none does.
    pub async fn ready(&self) -> Result<(), ConnectError> {
        self.wait_for(None, || self.paths.has_path_at_hand().then_some(())).await.inspect_err(
            |_| {
                self.paths.count_connection();
                self.paths.count_failure();
            },
        )
    }

    /// Opens a connection, and waits until a relay has reached the destination.
    pub async fn dial<R: AsyncRead + Unpin>(
        &self,
        target: &Target,
        early_data: &mut EarlyData<R>,
    ) -> Result<Connection, ConnectError> {
        // A span's fields are evaluated only if its level is logged.
        let id = self.paths.count_connection();
        let span = debug_span!("connection", id);
        self.try_in_time(target, early_data).instrument(span.clone()).await.inspect_err(|error| {
            debug!(parent: &span, %error, "failed");
            if !matches!(error, ConnectError::Application(_)) {
                self.paths.count_failure();
            }
        })
    }

    /// Moves a connection away from any exit that falls silent, until it is tied to one: it has received
    /// something, or its application has said more than a TLS hello. It also returns when a stop begins.
    ///
    /// One that has said nothing stays, since its site may have spoken first, and would not say that again.
    pub async fn move_until_tied<R: AsyncRead + Unpin>(
        &self,
        connection: &mut Connection,
        target: &Target,
        early_data: &mut EarlyData<R>,
        stop_begins: &CancellationToken,
    ) -> std::io::Result<()> {
        let mut moves = 0;
        while early_data.is_repeatable() && !early_data.has_ended() && moves < ATTEMPTS {
            let path = connection.slot().path();
            let tunnel = connection.slot().tunnel.clone();
            let is_lost = || tunnel.status().ended.is_some();
            if early_data.send(connection).await.is_err() && !is_lost() {
                break;
            }
            let may_move = early_data.has_sent_only_a_hello();
            tokio::select! {
                biased;
                read = connection.fill_buf() => if read.is_ok() || !is_lost() || !may_move {
                    break;
                },
                more = early_data.listen() => {
                    more?;
                    continue;
                }
                () = stop_begins.cancelled() => break,
                () = self.paths.until(|| (!self.paths.is_responsive(path)).then_some(())), if may_move => {}
            }
            // The old exit is given up only once another has reached the destination.
            let is_back = || (self.paths.is_responsive(path) && !is_lost()).then_some(());
            let mut sent = early_data.copy_of_sent();
            let moved = tokio::select! {
                biased;
                Ok(_) = connection.fill_buf() => break,
                () = stop_begins.cancelled() => break,
                () = self.paths.until(is_back) => continue,
                moved = Box::pin(self.try_in_time(target, &mut sent)) => moved,
            };
            let Ok(moved) = moved else { break };
            debug!(from = ?path, to = ?moved.slot().path(), "a connection has left a silent exit");
            *connection = moved;
            moves += 1;
        }
        Ok(())
    }

    async fn try_in_time<R: AsyncRead + Unpin>(
        &self,
        target: &Target,
        early_data: &mut EarlyData<R>,
    ) -> Result<Connection, ConnectError> {
        let named = self.named(target);
        let tries = self.try_paths(named.as_ref().unwrap_or(target), early_data);
        waking_timeout(timers::CONNECT, tries).await.unwrap_or(Err(TunnelError::Silent.into()))
    }

    /// Where a proxy goes instead of to an exit, if the target is on the bypass list. A guest who asks for one of the
    /// user's fake IPs goes nowhere.
    pub fn bypassed(&self, target: &Target, is_for_guest: impl Fn() -> bool) -> Option<Bypassed> {
        if let Target::Host { host, .. } | Target::Datagrams { host, .. } = target
            && let Ok(address) = host.trim_matches(['[', ']']).parse()
            && self.stand_ins.is_kept_from_guests(address, || false)
            && is_for_guest()
        {
            return Some(Bypassed::new(async { Err(std::io::ErrorKind::NotFound.into()) }, || {
                true
            }));
        }
        let bypass = Some(self.bypass.lock().clone()).filter(|bypass| !bypass.is_empty())?;
        let named = self.named(target);
        let (Target::Host { host, port } | Target::Datagrams { host, port }) =
            named.as_ref().unwrap_or(target)
        else {
            return None;
        };
        let host = host.trim_matches(['[', ']']).to_ascii_lowercase();
        let is_listed = host.parse().map_or_else(|_| bypass.names(&host), |ip| bypass.covers(ip));
        is_listed.then(|| Bypassed::host(host, *port, is_for_guest()))
    }

    /// Under a TUN, an application that resolves names itself gives a proxy their stand-ins.
    fn named(&self, target: &Target) -> Option<Target> {
        let name = |host: &str| self.stand_ins.name_of(host.trim_matches(['[', ']']).parse().ok()?);
        match *target {
            Target::Host { ref host, port } => Some(Target::Host { host: name(host)?, port }),
            Target::Datagrams { ref host, port } => {
                Some(Target::Datagrams { host: name(host)?, port })
            }
            Target::Relay(_) => None,
        }
    }

    async fn try_paths<R: AsyncRead + Unpin>(
        &self,
        target: &Target,
        early_data: &mut EarlyData<R>,
    ) -> Result<Connection, ConnectError> {
        let to = destination(target);
        let mut tried = Vec::new();
        let mut failures = Vec::new();
        let mut slot = self.wait_for_slot(&to).await?;
        loop {
            let path = slot.path();
            let began = Instant::now();
            let tunnel = slot.tunnel.clone();
            tried.push(path);
            let error = match self.attempt(slot, &to, &tried, target, early_data).await {
                Ok(connection) => {
                    debug!(took = ?began.elapsed(), "connected");
                    self.record_success(&connection, began, failures);
                    if let Some(hook) = &self.on_connected {
                        hook(target, &connection.relays());
                    }
                    return Ok(connection);
                }
                Err(ConnectError::Relay(error)) => error,
                Err(error) => return Err(error),
            };
            debug!(%error, "the path failed");
            // A relay that has refused every channel has passed nothing on.
            let status = { tunnel }.status();
            let is_denied = matches!(error, TunnelError::Denied(_))
                || status.channels.is_empty() && !status.attaching;
            // One exit's policy or reach says nothing of another's, so each open path gets a try.
            let is_final = error.is_destinations_fault() || error == Denial::Forbidden.into();
            if is_final {
                self.paths.record_failed_dial(path);
            }
            if tried.len() >= ATTEMPTS && !is_final
                || error == Denial::BadTarget.into()
                || !(is_denied || early_data.may_move())
            {
                return Err(error.into());
            }
            if self.has_new_policy(path, &to, &error).await {
                slot = self.wait_for_slot(&to).await?;
                continue;
            }
            slot = match self.paths.assign(&to, &tried) {
                Some(other) => other,
                None if is_final => return Err(error.into()),
                None => {
                    // An exit limits a client's failed dials, and says `Busy` to those beyond the limit.
                    if error != Denial::Busy.into() || !self.paths.has_recent_failed_dial(path) {
                        self.paths.record_failure(path, Stall::Refused, began);
                    }
                    let other = self.paths.until(|| self.paths.assign(&to, &tried));
                    match timeout(Liveness::MIN_TIMEOUT / 2, other).await {
                        Ok(other) => other,
                        Err(_) => self.wait_for_slot(&to).await?,
                    }
                }
            };
            failures.push(Failure { path, began, took: began.elapsed(), error });
        }
    }

    /// The destination was there, so the paths that failed had no excuse, unless it is slow for all.
    fn record_success(&self, connection: &Connection, began: Instant, failures: Vec<Failure>) {
        for failure in failures {
            let stall = match failure.error {
                TunnelError::Denied(Denial::Forbidden) => continue,
                TunnelError::Silent if began.elapsed() > failure.took / 2 => continue,
                TunnelError::Silent => Stall::Late,
                _ => Stall::Refused,
            };
            self.paths.record_failure(failure.path, stall, failure.began);
            connection.slot().report(ConnectionEvent::Rescued);
        }
    }

    /// Whether an exit refused because its policy has changed, so that this was no fair try.
    async fn has_new_policy(&self, path: SessionId, to: &Destination, error: &TunnelError) -> bool {
        match error {
            TunnelError::Denied(Denial::NotAnExit) => self.paths.forget_exit(path),
            TunnelError::Denied(Denial::Forbidden) => {}
            _ => return false,
        }
        let allowed = ANSWER_TIMEOUTS * self.paths.timeout(path);
        timeout(allowed, self.directory.refresh_descriptors()).await.ok();
        !self.paths.serves(path, to)
    }

    /// Waits for a path whose exit allows the destination. One is built if the others do not.
    async fn wait_for_slot(&self, to: &Destination) -> Result<Slot, ConnectError> {
        let has_path = || self.paths.has_path(Some(to), &[]).then_some(());
        if has_path().is_none() && !self.paths.knows_exit_for(to) {
            self.wait_for(None, || self.paths.has_path(None, &[]).then_some(())).await?;
            timeout(timers::PATH, self.directory.discover(Discovery::Ask)).await.ok();
            if !self.paths.knows_exit_for(to) {
                return Err(ConnectError::NoExit);
            }
        }
        let slot = async {
            self.wait_for(Some(to), has_path).await?;
            self.tasks.stopping.run_until_cancelled(self.paths.defer(to)).await;
            self.wait_for(Some(to), || self.paths.assign(to, &[])).await
        };
        tokio::select! {
            biased;
            slot = slot => slot,
            slot = self.overflow(to) => Ok(slot),
            never = self.make_room(to) => match never {},
        }
    }

    /// Waits for a place on a path that is full, if no other comes.
    async fn overflow(&self, to: &Destination) -> Slot {
        let place =
            |has_waited| self.paths.until(move || self.paths.assign_to_full_path(to, has_waited));
        match timeout(timers::EVICT_AFTER, place(false)).await {
            Ok(slot) => slot,
            Err(_) => place(true).await,
        }
    }

    /// Frees streams for a connection that is waiting. An application that closes its socket looks like
    /// one that has only finished sending, so a site that never closes would keep their streams for ever.
    async fn make_room(&self, to: &Destination) -> Infallible {
        let evict_one = |kind| self.paths.evict(kind, Some(to), timers::EVICT_AFTER, 1);
        if !self.paths.evict(Spare::HalfClosed, Some(to), timers::ABANDONED_AFTER, usize::MAX) {
            evict_one(Spare::Deserted);
        }
        loop {
            sleep(timers::EVICT_AFTER).await;
            if !evict_one(Spare::Deserted) {
                evict_one(Spare::HalfClosed);
            }
        }
    }

    /// The same on any path or on none, for a proxy or a TUN that can accept no more. Such streams keep their sockets
    /// too. Returns whether it has freed any.
    pub fn free_sockets(&self) -> bool {
        let evict = |kind, silence, most| {
            self.paths.evict(kind, None, silence, most)
                | self.direct_sites.evict(kind, silence, most)
        };
        evict(Spare::HalfClosed, timers::ABANDONED_AFTER, usize::MAX)
            || evict(Spare::Deserted, timers::EVICT_AFTER, 1)
            || evict(Spare::HalfClosed, timers::EVICT_AFTER, 1)
    }

    /// Has a path built without delay, until `find` finds one. An empty wallet is not waited for.
    async fn wait_for<T>(
        &self,
        to: Option<&Destination>,
        find: impl Fn() -> Option<T>,
    ) -> Result<T, ConnectError> {
        if let Some(found) = find() {
            return Ok(found);
        }
        let _waiter = self.paths.add_waiter(to.cloned());
        let outcome = self.paths.until(|| {
            let empty = || self.paths.trouble(&self.wallet).filter(ConnectError::is_empty_wallet);
            let is_spent =
                || self.wallet.balance().channels.0 == 0 || !self.paths.may_have_prepaid_path();
            let hopeless = || empty().filter(|_| is_spent());
            find().map(Ok).or_else(|| hopeless().map(Err))
        });
        match self.tasks.stopping.run_until_cancelled(timeout(timers::PATH, outcome)).await {
            Some(Ok(outcome)) => outcome,
            Some(Err(_)) => Err(self.paths.trouble(&self.wallet).unwrap_or(ConnectError::NoRelay)),
            None => Err(ConnectError::Stopped),
        }
    }

    /// Tries one path. It is given up only when it is late or silent, and another is there to try.
    async fn attempt<R: AsyncRead + Unpin>(
        &self,
        slot: Slot,
        to: &Destination,
        tried: &[SessionId],
        target: &Target,
        early_data: &mut EarlyData<R>,
    ) -> Result<Connection, ConnectError> {
        let path = slot.path();
        let give_up = async {
            let silent = self.paths.until(|| (!self.paths.is_responsive(path)).then_some(()));
            waking_timeout(ANSWER_TIMEOUTS * self.paths.timeout(path), silent).await.ok();
            let has_other = || tried.len() < ATTEMPTS && self.paths.has_path(Some(to), tried);
            self.paths.until(|| has_other().then_some(())).await;
        };
        // A quiet exit may have been silent for long. What would tie the connection to it waits for its answer.
        let is_in_doubt = slot.tunnel.is_quiet() && self.paths.has_path(Some(to), tried);
        early_data.rewind();
        let mut give_up = std::pin::pin!(give_up);
        let mut connection = tokio::select! {
            biased;
            opened = Connection::open(slot, target) => opened?,
            () = &mut give_up => return Err(TunnelError::Silent.into()),
        };
        loop {
            let may_send = !is_in_doubt || early_data.is_repeatable();
            if may_send && early_data.send(&mut connection).await.is_err() {
                // The relay's answer, if it gave one, is the better explanation.
                return connection.connected().await.map(|()| connection).map_err(Into::into);
            }
            let may_move = early_data.may_move();
            tokio::select! {
                biased;
                answer = connection.connected() => return Ok(answer.map(|()| connection)?),
                more = early_data.listen() => more.map_err(|error| ConnectError::Application(error.into()))?,
                () = &mut give_up, if may_move => return Err(TunnelError::Silent.into()),
            }
        }
    }
}

/// The end of a name that is on the public suffix list, if any is.
// Each crate that calls `psl` gets its own copy of the list, which is half a megabyte.
#[inline(never)]
pub fn known_suffix(name: &str) -> Option<&[u8]> {
    Some(psl::suffix(name.as_bytes()).filter(psl::Suffix::is_known)?.as_bytes())
}

fn destination(target: &Target) -> Destination {
    let (host, port) = match target {
        Target::Host { host, port } | Target::Datagrams { host, port } => {
            (host.trim_matches(['[', ']']).to_ascii_lowercase(), *port)
        }
        Target::Relay(contact) => (contact.address.ip().to_string(), contact.address.port()),
    };
    let is_address = host.parse::<std::net::IpAddr>().is_ok();
    let domain = psl::domain_str(host.trim_end_matches('.')).filter(|_| !is_address);
    Destination { site: domain.unwrap_or(&host).to_owned(), host, port }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_a_registrable_domain_or_an_address() {
        let site = |host: &str| destination(&Target::Host { host: host.into(), port: 443 }).site;
        assert_eq!(site("Login.Bank.co.uk."), site("www.bank.co.uk"));
        assert_ne!(site("bank.co.uk"), site("news.co.uk"));
        assert_ne!(site("10.0.3.4"), site("10.1.3.4"));
    }
}
