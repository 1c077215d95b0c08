//! A running client: a wallet, a few paths kept ready, and whatever listens for applications.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;
use tollgate_node::{files, web};
use tollgate_protocol::{Amount, Endpoint, Network, SecretKey};
use tollgate_runtime::net::TcpListener;
use tollgate_tunnel::{Options, Target};
use tollgate_uplink::Backoff;

use crate::dial::Opening;
use crate::path::watch::Floor;
use crate::path::{Path, lane};
use crate::relays::survey::Passes;
use crate::{
    Access, Budget, ChannelSize, Config, ConnectError, Connection, Gift, Health, Hooks, Invitation,
    StartError, Status, Wallet, WalletError, proxy, site,
};

/// A running client. Dropping it ends its tasks at once; [`Client::stop`] says goodbye first.
pub struct Client {
    shared: Arc<Shared>,
    addresses: Addresses,
    _running: DropGuard,
}

/// Where a client listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Addresses {
    /// The SOCKS5 proxy.
    pub socks: Option<SocketAddr>,
    /// The HTTP proxy.
    pub http: Option<SocketAddr>,
    /// The page, metrics and JSON.
    pub api: Option<SocketAddr>,
}

impl Client {
    /// Starts a client from its files. It returns once any gift has been taken; connections made
    /// before there is a path wait for one.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        config.key.parent().filter(|it| *it != "").map(files::create_folder).transpose()?;
        let key = files::read_or_create_key(&config.key)?;
        Self::start_with(config, key, None, Hooks::default()).await
    }

    /// The same, with the key and perhaps the network from elsewhere than the configuration's files.
    pub async fn start_with(
        config: Config,
        key: SecretKey,
        network: Option<(Network, Vec<Endpoint>)>,
        hooks: Hooks,
    ) -> Result<Self, StartError> {
        if !(1..=8).contains(&config.relays_at_once) {
            return Err(StartError::RelaysAtOnce);
        }
        let listen = |address: Option<SocketAddr>| address.map(web::listen).transpose();
        let (socks, http, api) = (listen(config.socks)?, listen(config.http)?, listen(config.api)?);
        let local = |it: &Option<TcpListener>| it.as_ref().and_then(|it| it.local_addr().ok());
        let addresses = Addresses { socks: local(&socks), http: local(&http), api: local(&api) };

        let access = Access::find(&config, network, hooks.route.clone()).await?;
        let wallet =
            Wallet::open_apart(key, &config.data, access.uplink().clone(), access.bank().clone())?;
        let gift = config.invite.as_ref().and_then(|invitation| invitation.gift);
        let shared = Arc::new(Shared::new(config, hooks, access, wallet));
        let client = Self {
            _running: shared.dropped.clone().drop_guard(),
            shared: shared.clone(),
            addresses,
        };

        // Before parked notes are withdrawn again, so that they come back in the sizes that are needed.
        let funds = shared.wallet.balance().total();
        if funds > Amount::ZERO {
            shared.expect(funds);
        }
        // Paths connect while the gift is being taken. The spare has first pick of the exits.
        for lane in (0..shared.config.relays_at_once.max(2)).rev() {
            shared.serve(lane::run(shared.clone(), lane));
        }
        if let Some(gift) = gift {
            shared.take_gift(gift).await?;
        }
        shared.gift_taken.cancel();
        shared.roster_changed.notify_one();
        let chores = shared.clone();
        shared.serve(async move {
            futures::join!(chores.survey(), chores.follow_moves(), chores.keep_roster()).0
        });
        socks
            .into_iter()
            .for_each(|it| shared.serve(proxy::serve(it, shared.clone(), proxy::socks::serve)));
        http.into_iter()
            .for_each(|it| shared.serve(proxy::serve(it, shared.clone(), proxy::http::serve)));
        api.into_iter().for_each(|it| {
            shared.serve(web::serve(it, site::routes(shared.clone()), shared.stopping.clone()))
        });
        Ok(client)
    }

    /// Connects to a destination. A name is resolved by the exit, never here.
    pub async fn connect(&self, host: &str, port: u16) -> Result<Connection, ConnectError> {
        let target = Target::Host { host: host.into(), port };
        self.shared.dial(&target, &mut Opening::new(tokio::io::empty())).await
    }

    /// Waits until there is a path, for as long as a connection would.
    pub async fn ready(&self) -> Result<(), ConnectError> {
        self.shared.wait_for_path().await.map(drop)
    }

    /// Where it listens.
    pub fn addresses(&self) -> Addresses {
        self.addresses
    }

    /// Its money.
    pub fn wallet(&self) -> &Wallet {
        &self.shared.wallet
    }

    /// How things stand.
    pub fn status(&self) -> Status {
        self.shared.status()
    }

    /// An invitation, with no gift, to some of the relays that it knows.
    pub fn invitation(&self) -> Option<Invitation> {
        self.shared.access.invitation()
    }

    /// Pays what is owed and hangs up. Its channels stay open, so the next start needs no ledger.
    pub async fn stop(&self) -> Result<(), WalletError> {
        // Closing channels takes several round trips more, and cutting it short locks money up.
        let patience =
            Duration::from_secs(if self.shared.releasing.load(Relaxed) { 20 } else { 5 });
        self.shared.stopping.cancel();
        self.shared.paths.send_modify(|_| ());
        self.shared.tasks.close();
        timeout(patience, self.shared.tasks.wait()).await.ok();
        self.shared.dropped.cancel();
        self.shared.access.save(&self.shared.config.data).await;
        self.shared.wallet.stop().await
    }

    /// Like [`Self::stop`], but has the channels in use closed. The next start collects the change.
    pub async fn leave(&self) -> Result<(), WalletError> {
        self.shared.releasing.store(true, Relaxed);
        self.stop().await
    }
}

/// What a client's tasks share.
pub(crate) struct Shared {
    pub config: Config,
    pub hooks: Hooks,
    pub options: Options,
    pub access: Access,
    pub wallet: Wallet,
    /// Also touched whenever a path's health or [`Self::trouble`] changes.
    pub paths: watch::Sender<Vec<Arc<Path>>>,
    /// Why the last attempt at a path or a channel failed, unless one has succeeded since.
    pub trouble: Mutex<Option<ConnectError>>,
    pub floor: Mutex<Floor>,
    pub passes: tokio::sync::Mutex<Passes>,
    /// When the passes were last asked again for new descriptors.
    pub refreshed: tokio::sync::Mutex<Option<tokio::time::Instant>>,
    /// Makes connections that wait for the same exit share one new path.
    pub adding_path: tokio::sync::Mutex<()>,
    pub roster_changed: Notify,
    /// A relay that holds a channel was not found at its address.
    pub relay_missed: Notify,
    pub counts: Counts,
    pub stopping: CancellationToken,
    pub releasing: AtomicBool,
    gift_taken: CancellationToken,
    /// Makes paths that start together read the account once.
    counting: tokio::sync::Mutex<()>,
    dropped: CancellationToken,
    tasks: TaskTracker,
}

#[derive(Default)]
pub(crate) struct Counts {
    pub connections: AtomicU64,
    pub failures: AtomicU64,
    pub departures: AtomicU64,
}

impl Shared {
    fn new(config: Config, hooks: Hooks, access: Access, wallet: Wallet) -> Self {
        let dropped = CancellationToken::new();
        Self {
            options: Options { source: config.source, observer: hooks.signed.clone() },
            config,
            hooks,
            access,
            wallet,
            paths: watch::Sender::default(),
            trouble: Mutex::default(),
            floor: Mutex::default(),
            passes: tokio::sync::Mutex::default(),
            refreshed: tokio::sync::Mutex::default(),
            adding_path: tokio::sync::Mutex::default(),
            roster_changed: Notify::new(),
            relay_missed: Notify::new(),
            counts: Counts::default(),
            stopping: dropped.child_token(),
            releasing: AtomicBool::new(false),
            gift_taken: CancellationToken::new(),
            counting: tokio::sync::Mutex::default(),
            dropped,
            tasks: TaskTracker::new(),
        }
    }

    /// Runs a task that a stop waits for.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.dropped.clone().run_until_cancelled_owned(task));
    }

    /// Runs a task that a stop simply ends.
    pub fn serve(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopping.clone().run_until_cancelled_owned(task));
    }

    pub fn report(&self, error: ConnectError) {
        // Lanes often find no relay: all may be taken by other lanes. That is trouble only for a user
        // who has been cut off, and even then an empty wallet would be the better explanation.
        if matches!(error, ConnectError::NoRelay)
            && (!self.is_cut_off() || self.trouble.lock().is_some())
        {
            return;
        }
        let text = error.to_string();

        let repeated =
            self.trouble.lock().replace(error).is_some_and(|old| old.to_string() == text);

        self.paths.send_modify(|_| ());
        if !repeated && self.is_desperate() {
            tracing::warn!("{text}");
        }
    }

    /// Whether no path can take a stream.
    pub fn is_desperate(&self) -> bool {
        self.pick_path(None, &[]).is_none()
    }

    /// Whether that is because relays have failed it, and not because it has only just started.
    pub fn is_cut_off(&self) -> bool {
        let quiet = self.paths.borrow().iter().any(|path| path.health() == Health::Quiet);
        (quiet || self.counts.departures.load(Relaxed) > 0) && self.is_desperate()
    }

    pub fn epoch_length(&self) -> Duration {
        Duration::from_millis(self.wallet.network().params().epoch_ms)
    }

    /// The size of a first channel to a relay.
    pub fn first_size(&self) -> ChannelSize {
        self.size_for(self.wallet.balance().total())
    }

    /// Waits until it is known what the wallet can afford, and returns the size of a first channel.
    pub async fn ready_funds(&self) -> Result<ChannelSize, WalletError> {
        self.gift_taken.cancelled().await;
        let _turn = self.counting.lock().await;
        if self.wallet.balance().free() < self.wallet.least_size().value() {
            self.wallet.refresh().await?;
        }
        let balance = self.wallet.balance();
        self.expect(balance.total());
        Ok(self
            .first_size()
            .min(ChannelSize::within(balance.free()).unwrap_or(ChannelSize::SMALLEST)))
    }

    fn size_for(&self, funds: Amount) -> ChannelSize {
        Budget::first_size(ChannelSize::covering(self.config.first_channel_bytes), funds)
            .max(self.wallet.least_size())
    }

    /// Keeps notes for two paths of two hops, and for a pass or two.
    fn expect(&self, funds: Amount) {
        self.wallet.expect(self.wallet.pass_size(), 2);
        self.wallet.expect(self.size_for(funds), 4);
    }

    /// A gift that has gone stops only a client that has nothing else to pay with.
    async fn take_gift(&self, gift: Gift) -> Result<(), WalletError> {
        const ATTEMPTS: usize = 10;
        self.expect(self.wallet.balance().total().saturating_add(gift.amount()));
        let (mut backoff, mut outcome) = (Backoff::default(), self.wallet.redeem(gift).await);
        for _ in 1..ATTEMPTS {
            if !matches!(outcome, Err(WalletError::Ledger(_))) {
                break;
            }
            backoff.pause().await;
            outcome = self.wallet.redeem(gift).await;
        }
        if let Err(WalletError::SpentGift) = outcome {
            self.wallet.refresh().await?;
            self.wallet.catch_up().await?;
        }
        match outcome {
            Err(error) if self.wallet.balance().total() > Amount::ZERO => {
                tracing::warn!("the invitation's gift was not taken: {error}");
                Ok(())
            }
            outcome => outcome,
        }
    }
}
