//! One process owns a key's files, and does whatever commands and the page ask of its wallet.
//!
//! The owner is a running client or prober, or else the first command to come. Others reach it by a local socket.
//! Every request is safe to repeat, so a command whose owner goes away asks the next, which may be itself.

mod caller;
#[cfg(test)]
mod interruptions;
mod service;
mod trading;
mod turn;
mod wire;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;
use tollgate_platform::files::{self, FileError};
use tollgate_platform::home::{Home, Listener, Ownership, Stream};
use tollgate_protocol::{Amount, SecretKey};
use tollgate_uplink::Uplink;
use tollgate_wallet::{Balance, Gift, GiftRequest, Wallet, WalletError};

pub(crate) use self::caller::{Caller, LedgerAccess};
use self::service::{Holdings, Relays, collect};
pub(crate) use self::service::{Service, search};
pub use self::trading::customer_of_node;
pub(crate) use self::trading::with_wallet;
use self::wire::Peer;
pub(crate) use self::wire::{GiftsAction, OwnersError, Reply, Report, Request};

/// The pause between two looks for an owner, or for a lock that is free.
const POLL: Duration = Duration::from_millis(50);

/// Takes requests from other processes, until it is dropped.
pub struct Owner {
    connections: Connections,
    stop_listening: CancellationToken,
    _running: DropGuard,
}

#[derive(Clone)]
struct Connections {
    service: Arc<Service>,
    tasks: TaskTracker,
}

/// Becomes the owner for longer than a command does. A command that has the lock gives it up, and carries on as a
/// caller. It fails if a client or a prober has it.
pub async fn take_over(home: &Home) -> Result<Ownership, FileError> {
    /// Enough for a process that has been killed to let go.
    const TIMEOUT: Duration = Duration::from_secs(10);
    let deadline = Instant::now() + TIMEOUT;
    let is_refused = async || {
        let Ok(key) = files::read_key(home.key()) else { return Some(true) };
        let mut peer = Peer::call(home.connect().await?, &key).await.ok()?;
        let reply = peer.exchange(None, Request::StepDown, &mut |_| Ok(())).await.ok()?;
        Some(reply.is_err())
    };
    loop {
        match home.take() {
            Err(error) if error.is_in_use() && Instant::now() < deadline => {
                if let Ok(Some(true)) = timeout(TIMEOUT, is_refused()).await {
                    return Err(error);
                }
                sleep(POLL).await;
            }
            taken => return taken,
        }
    }
}

/// Makes a gift with a node's key, as a command in its folder would.
pub async fn give(
    key: &Path,
    data: &Path,
    uplink: Uplink,
    request: GiftRequest,
) -> anyhow::Result<Gift> {
    let mut gift = None;
    let keep = |report| {
        if let Report::Gave { link, .. } = report {
            gift = Some(link.parse()?);
        }
        Ok(())
    };
    ask_once(Home::of(key, Some(data)), uplink, Request::Give(request), keep).await?;
    gift.context(Reply::WRONG)
}

/// Has one request carried out with a node's key, as a command in its folder would.
pub(crate) async fn ask_once(
    home: Home,
    uplink: Uplink,
    request: Request,
    show: impl FnMut(Report) -> anyhow::Result<()> + Send,
) -> anyhow::Result<Reply> {
    let key = files::read_key(home.key())?;
    let caller = Caller::new(home, key, None, LedgerAccess::Given(uplink))?;
    let reply = caller.ask_and_show(request, show).await;
    caller.finish().await;
    reply
}

/// Moves what a stopped client or prober holds into its account, and has these `relays` close their channels for that.
/// Like any command it steps down for a client that starts, since the change can take an epoch.
pub(crate) async fn collect_stopped(
    ownership: Ownership,
    key: SecretKey,
    data: &Path,
    uplink: Uplink,
    relays: Option<Relays>,
) -> anyhow::Result<Balance> {
    let wallet = Wallet::open_as(&ownership, key, data, uplink.clone(), uplink)?;
    let owner = Owner::start_as(&ownership, true);
    let service = owner.service();
    service.serve(Holdings { wallet: wallet.clone(), relays: Relays::None });
    let collecting = async {
        let balance = collect(&wallet).await?;
        let Some(relays) = relays.filter(|_| balance.channels > Amount::ZERO) else {
            return Ok(balance);
        };
        relays.release_channels(&wallet).await;
        collect(&wallet).await
    };
    let collected = service.stopped.run_until_cancelled(collecting).await;
    wallet.stop().await?;
    collected.context("a client or another command has taken the wallet over; nothing is lost, and running this again collects the rest")?
}

impl Owner {
    /// Opens a wallet that has no client, and answers commands with it.
    pub fn with_wallet(
        ownership: &Ownership,
        key: SecretKey,
        data: &Path,
        uplink: &Uplink,
    ) -> Result<(Wallet, Self), WalletError> {
        let wallet = Wallet::open_as(ownership, key, data, uplink.clone(), uplink.clone())?;
        let owner = Self::start(ownership);
        owner.service().serve(Holdings { wallet: wallet.clone(), relays: Relays::None });
        Ok((wallet, owner))
    }

    /// Starts to listen. Requests wait for a wallet to [serve](Service::serve).
    pub(crate) fn start(ownership: &Ownership) -> Self {
        Self::start_as(ownership, false)
    }

    pub(crate) fn service(&self) -> Arc<Service> {
        self.connections.service.clone()
    }

    fn start_as(ownership: &Ownership, is_command: bool) -> Self {
        let stop = CancellationToken::new();
        let stop_listening = stop.child_token();
        let service = Arc::new(Service::new(ownership.clone(), is_command, stop.clone()));
        let connections = Connections { service, tasks: TaskTracker::new() };
        match ownership.listen() {
            Ok(listener) => {
                let listening = connections.clone().accept(listener);
                connections
                    .tasks
                    .spawn(stop_listening.clone().run_until_cancelled_owned(listening));
            }
            Err(error) if is_command => {
                tracing::debug!("other commands will have to wait: {error}")
            }
            Err(error) => tracing::warn!("wallet commands will not work while this runs: {error}"),
        }
        Self { connections, stop_listening, _running: stop.drop_guard() }
    }

    /// A connection from this same process, unless it has stepped down.
    fn connect(&self) -> Option<Box<dyn Stream>> {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        self.connections.answer(Box::new(ours));
        (!self.stop_listening.is_cancelled()).then(|| Box::new(theirs) as _)
    }

    /// Gives the requests that are under way a moment to end, and stops.
    async fn finish(self) {
        const GRACE: Duration = Duration::from_secs(3);
        self.stop_listening.cancel();
        self.connections.tasks.close();
        timeout(GRACE, self.connections.tasks.wait()).await.ok();
        self.connections.service.stop().await;
    }
}

impl Connections {
    async fn accept(self, mut listener: Listener) {
        loop {
            match listener.accept().await {
                Ok(stream) => self.answer(stream),
                Err(_) => sleep(POLL).await,
            }
        }
    }

    fn answer(&self, stream: Box<dyn Stream>) {
        let service = self.service.clone();
        self.tasks.spawn(service.stopped.clone().run_until_cancelled_owned(async move {
            let key = service.key().map_err(io::Error::other)?;
            Peer::answer(stream, &key).await?.serve(&service).await
        }));
    }
}
