//! A running client: a wallet, a few paths kept ready, and whatever listens for applications.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio_util::sync::DropGuard;
use tollgate_platform::files::{self, FileError};
use tollgate_platform::home::{Home, Ownership};
use tollgate_protocol::{AccountId, Endpoint, Network, NetworkId, SecretKey};
use tollgate_runtime::net::TcpListener;
use tollgate_session::Liveness;
use tollgate_session::paths::Hops;
use tollgate_transport::TunnelOptions;
use tollgate_wallet::{Invitation, Wallet, WalletError};

use crate::bypass::Bypass;
use crate::config::{Config, Hooks, HopsSource};
use crate::connection::Connection;
use crate::detour::Detour;
use crate::dial::Dialer;
use crate::direct::Sites;
use crate::early_data::EarlyData;
use crate::error::{ConnectError, CutUploads, StartError};
use crate::path::{Paths, Supervisor};
use crate::proxy;
use crate::proxy::cuts::Cuts;
use crate::proxy::flow_limit::FlowLimit;
use crate::proxy::ports::Port;
use crate::proxy::uploads::Uploads;
use crate::relays::access::{Access, Caller};
use crate::relays::dial_log::DialLog;
use crate::relays::directory::Directory;
use crate::relays::entry;
use crate::relays::membership::hears_of_restart;
use crate::rest::Rest;
use crate::stand_ins::StandIns;
use crate::status::{Locked, Status};
use crate::stop::{StopReason, StopReport};
use crate::tasks::Tasks;
use crate::treasury::Treasury;

/// A running client. Dropping it ends its tasks at once; [`Client::stop`] says goodbye first.
pub struct Client {
    dialer: Arc<Dialer>,
    access: Arc<Access>,
    addresses: Addresses,
    hops: Hops,
    has_heard_of_restart: AtomicBool,
    _running: DropGuard,
}

/// Where a client listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Addresses {
    /// The SOCKS5 proxy.
    pub socks: Option<SocketAddr>,
    /// The HTTP proxy.
    pub http: Option<SocketAddr>,
}

impl Client {
    /// Starts a client from its files. It returns once any gift has been taken, unless it has other credit
    /// and the ledger is slow. Connections made before there is a path wait for one.
    ///
    /// If there is no key yet it makes one. A join that fails before any credit can have come leaves
    /// none in its place, so that a seed phrase can still be given.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        Self::start_as(&config.home().take_soon().await?, config).await
    }

    /// The same, for a process that already owns the [key's files](Config::home).
    pub async fn start_as(owner: &Ownership, config: Config) -> Result<Self, StartError> {
        let key = match files::read_key(&config.key) {
            Err(error) if error.is_missing() => None,
            key => Some(key?),
        };
        let started = match Self::launch(owner, config.clone(), key, None, Hooks::default(), false)
            .await
        {
            // A key has appeared meanwhile, and it may have credit.
            Err(StartError::File(error)) if error.is_taken() && error.path == config.key => {
                let key = files::read_key(&config.key)?;
                Self::launch(owner, config.clone(), Some(key), None, Hooks::default(), false).await
            }
            started => started,
        };
        Ok(started?.remembering(&config))
    }

    /// The same, for a key that has used this invitation before. Even if its data is lost, it does not wait
    /// for the ledger to say what became of the gift.
    pub async fn start_again(owner: &Ownership, config: Config) -> Result<Self, StartError> {
        let key = files::read_key(&config.key)?;
        let started = Self::launch(owner, config.clone(), Some(key), None, Hooks::default(), true);
        Ok(started.await?.remembering(&config))
    }

    /// The same, with the key and perhaps the network from elsewhere than the configuration's files. It keeps no
    /// head of the log.
    pub async fn start_with(
        config: Config,
        key: SecretKey,
        network: Option<(Network, Vec<Endpoint>)>,
        hooks: Hooks,
    ) -> Result<Self, StartError> {
        let home = if config.key.exists() { config.home() } else { Home::within(&config.data) };
        Self::launch(&home.take_soon().await?, config, Some(key), network, hooks, false).await
    }

    /// Sets aside the key that a failed join left, so that a seed phrase can be given. It does nothing if
    /// the client has ever joined, or unless the ledger shows that the key owns nothing and awaits no gift.
    pub async fn set_unused_key_aside(
        owner: &Ownership,
        config: &Config,
    ) -> Result<(), StartError> {
        let key = files::read_key(&config.key)?;
        if Access::has_joined(&config.data) {
            return Ok(());
        }
        let access = Access::find(owner, config, None, None).await?;
        let wallet =
            Wallet::open_account(owner, key.clone(), Some(&config.data), access.bank().clone())?;
        if wallet.is_unused(&config.data).await? {
            Wallet::remove_saved(&config.data)?;
            set_key_aside(&config.key, key.id())?;
        }
        Ok(())
    }

    fn remembering(self, config: &Config) -> Self {
        self.dialer.tasks.serve(self.access.uplink().remember(&config.data.join("head"), None));
        self
    }

    async fn launch(
        owner: &Ownership,
        mut config: Config,
        key: Option<SecretKey>,
        network: Option<(Network, Vec<Endpoint>)>,
        hooks: Hooks,
        is_returning: bool,
    ) -> Result<Self, StartError> {
        if !(1..=8).contains(&config.relays_at_once) {
            return Err(StartError::RelaysAtOnce);
        }
        let mut proxies = [config.socks, config.http].into_iter().flatten();
        if let Some(address) = proxies.find(|address| !address.ip().to_canonical().is_loopback())
            && config.proxy_password.is_none()
        {
            return Err(StartError::OpenProxy(address));
        }
        let ports = [config.socks.map(Port::Socks), config.http.map(Port::Http)];
        config.kept_ports.retain(&ports);
        let listen = |port| config.kept_ports.listen(port).map(|listener| (port, listener));
        let socks = ports[0].map(listen).transpose()?;
        let http = ports[1].map(listen).transpose()?;
        let local = |proxy: &Option<(Port, TcpListener)>| proxy.as_ref()?.1.local_addr().ok();
        let addresses = Addresses { socks: local(&socks), http: local(&http) };

        let account = key.as_ref().map(SecretKey::id);
        let dial_log = DialLog::load(owner, &config.data, account)?;
        let mut hops_setting = config.hops;
        match config.hops_source {
            HopsSource::ChosenOver(setting) => hops_setting = setting,
            HopsSource::Settings
                if config.hops != Hops::Two && dial_log.remembers_two_hops(config.hops) =>
            {
                tracing::warn!(
                    "two hops stay on from the last run, at twice the price; to end that, start once with --hops auto"
                );
                config.hops = Hops::Two;
            }
            HopsSource::Settings | HopsSource::Caller => {}
        }
        let lost = DialLog::lost_copies(owner, &config.data);
        if config.hops == Hops::Two && !lost.is_empty() {
            return Err(StartError::LostDials(lost));
        }
        if let Some(account) = account {
            if config.accept_lost_dials {
                dial_log.accept_gaps(account);
                // If this fails, the user is only asked again.
                dial_log.save().await.ok();
            } else if config.hops == Hops::Two && !dial_log.is_complete(account) {
                return Err(StartError::RestoredWithoutDials(config.key.with_extension("dialled")));
            }
        }
        dial_log.set_hops(config.hops, hops_setting);
        let access = Access::find_for(
            Caller::Client,
            account,
            dial_log.clone(),
            &config,
            network,
            hooks.route.clone(),
        )
        .await?;
        let access = Arc::new(access);
        let is_new = key.is_none();
        let key = key.unwrap_or_else(SecretKey::generate);
        // Before the wallet is opened, which would take up a request that is meant for that key.
        if is_new && config.key.exists() {
            let taken = std::io::Error::from(std::io::ErrorKind::AlreadyExists);
            return Err(FileError::at(&config.key)(taken).into());
        }
        let is_restored = !is_new && Wallet::is_restored(&config.data);
        let wallet = Wallet::open_as(
            owner,
            key.clone(),
            &config.data,
            access.uplink().clone(),
            access.bank().clone(),
        )?;
        if let Some(invitation) = &config.invite {
            access.begin_join(invitation)?;
        }
        if is_new {
            wallet.assume_new_key();
            if let Err(error) = save_new_key(&config, &key) {
                wallet.discard().await.ok();
                return Err(error.into());
            }
            dial_log.assume_complete(key.id(), &config.key);
        }
        // Each dial tries again, and with two hops waits for it.
        dial_log.save().await.ok();
        let (tasks, running) = Tasks::new(Cuts::load(&config.data));
        let treasury =
            Arc::new(Treasury::new(wallet.clone(), config.first_channel_bytes, config.hops));
        let roster = access.roster.clone();
        let links = access.links.clone();
        let paths = Arc::new(Paths::new(&config, wallet.network(), roster, links, &hooks));
        paths.set_entry(entry::last_known(&config.data, wallet.network()));
        let watched = Arc::downgrade(&paths);
        let has_path = move || watched.upgrade().is_some_and(|paths| paths.is_ready());
        access.detours.has_path.get_or_init(|| Box::new(has_path));
        let directory =
            Arc::new(Directory::new(treasury.clone(), paths.clone(), access.detours.clone()));
        let complaints = crate::relays::complaints::run(access.clone(), paths.clone());
        let supervisor = Supervisor {
            paths: paths.clone(),
            access: access.clone(),
            treasury: treasury.clone(),
            options: TunnelOptions {
                source: config.source,
                observer: hooks.signed,
                uses_udp: config.udp,
            },
            tasks: tasks.clone(),
        };

        // Relays are dialled while the gift is being taken.
        tasks.serve(Arc::new(supervisor).run());
        tasks.serve(access.clone().fetch_first_gateway_key());
        if let Some(gift) = config.invite.as_ref().and_then(|invitation| invitation.gift) {
            let _user_is_waiting = paths.add_waiter(None);
            let has_joined = !is_new && Access::has_joined(&config.data);
            match treasury.take_gift(gift, is_returning || has_joined).await {
                // No other invitation is asked for after a join, so it must start, to be given another gift.
                // So must a wallet that was restored while it had nothing.
                Err(error) if error.is_empty_gift() && (has_joined || is_restored) => {
                    tracing::warn!("the invitation's gift was not taken: {error}");
                }
                Err(error) if error.is_empty_gift() => {
                    access.end_join();
                    if is_new {
                        wallet.discard().await?;
                        set_key_aside(&config.key, wallet.account())?;
                    }
                    return Err(error.into());
                }
                taken => taken?,
            }
        }
        // Saved relays are the sign that it has joined, after which its page asks for no invitation.
        tasks.serve(access.clone().keep_saved(paths.clone()));
        tasks
            .serve(access.detours.clone().keep_listed(access.uplink().clone(), paths.rest.clone()));
        if config.hops != Hops::One {
            tasks.serve(complaints);
        }
        if config.hops == Hops::Auto {
            tasks.serve(entry::follow(config.data.clone(), access.uplink().clone(), paths.clone()));
        }
        treasury.open();
        tasks.serve(wallet.clone().keep_collecting());
        paths.wake();
        tasks.serve(directory.clone().run());
        tasks.serve(tasks.cuts.clone().keep_saved());
        let is_optimistic = config.optimistic;
        let dialer = Arc::new(Dialer {
            paths,
            directory,
            wallet,
            tasks,
            is_optimistic,
            password: config.proxy_password.clone(),
            bypass: Arc::new(Bypass::new(&config.bypass)).into(),
            udp_flows: FlowLimit::through_exits(),
            direct_flows: FlowLimit::direct(),
            direct_sites: Sites::default(),
            stand_ins: StandIns::new(&config.data),
            is_serving: AtomicBool::new(socks.is_some() || http.is_some()),
            on_connected: hooks.connected,
        });
        config.kept_ports.retain(&[]);
        let kept = || config.kept_ports.clone();
        if let Some(listener) = socks {
            dialer.tasks.listen(proxy::serve(
                listener,
                kept(),
                dialer.clone(),
                proxy::socks::serve,
            ));
        }
        if let Some(listener) = http {
            dialer.tasks.listen(proxy::serve(listener, kept(), dialer.clone(), proxy::http::serve));
        }
        Ok(Self {
            dialer,
            access,
            addresses,
            hops: config.hops,
            has_heard_of_restart: AtomicBool::new(false),
            _running: running,
        })
    }

    /// Connects to a destination. A name is resolved by the exit, never here.
    pub async fn connect(&self, host: &str, port: u16) -> Result<Connection, ConnectError> {
        let target = tollgate_transport::Target::Host { host: host.into(), port };
        self.dialer.dial(&target, &mut EarlyData::new(tokio::io::empty())).await
    }

    /// Takes an application's request for a connection, as the proxies do.
    pub async fn accept(&self, host: &str, port: u16) -> Result<proxy::Accepted, ConnectError> {
        self.all_uploads().accept(host, port).await
    }

    /// An empty set of connections, which can be finished without stopping the client.
    pub fn uploads(&self) -> Uploads {
        proxy::raise_file_limit();
        Uploads { dialer: self.dialer.clone(), tasks: self.dialer.tasks.part() }
    }

    fn all_uploads(&self) -> Uploads {
        Uploads::all(&self.dialer)
    }

    /// The addresses that a TUN gives for names. A connection or flow to one goes to its name.
    pub fn stand_ins(&self) -> &StandIns {
        &self.dialer.stand_ins
    }

    /// What the proxies reach directly.
    pub fn bypass(&self) -> Arc<Bypass> {
        self.dialer.bypass.lock().clone()
    }

    /// Replaces that, for new connections and flows.
    pub fn set_bypass(&self, bypass: Bypass) {
        *self.dialer.bypass.lock() = Arc::new(bypass);
    }

    /// An empty table of UDP flows.
    pub fn flows<Key: Ord>(&self) -> proxy::flows::Flows<Key> {
        proxy::flows::Flows::new(self.dialer.clone())
    }

    /// Waits until there is a path, for as long as a connection would.
    pub async fn ready(&self) -> Result<(), ConnectError> {
        self.dialer.wait_for_path().await
    }

    /// Where it listens.
    pub fn addresses(&self) -> Addresses {
        self.addresses
    }

    /// The log that it started on. If its network [leaves](Network::leave) that, stop it and start it again.
    pub fn log(&self) -> NetworkId {
        self.access.log
    }

    /// Its money.
    pub fn wallet(&self) -> &Wallet {
        &self.dialer.wallet
    }

    /// For work that need not be done while the client rests.
    pub fn rest(&self) -> Rest {
        self.dialer.paths.rest.clone()
    }

    /// Ends a rest, as a connection would.
    pub fn wake(&self) {
        self.dialer.paths.handle_attention();
    }

    /// Ends a rest, and gives its paths a moment to come back or fail, so that its [status](Self::status) is of now.
    pub async fn check_paths(&self) {
        tokio::time::timeout(crate::timers::CHECK_PATHS, self.dialer.paths.awake()).await.ok();
    }

    /// Whether it has a path, or had one when it began to rest. This does not wake it.
    pub fn is_ready(&self) -> bool {
        self.dialer.paths.is_ready()
    }

    /// How things stand. A client that is resting wakes, and is not ready until a path is back: see
    /// [`Self::check_paths`].
    pub fn status(&self) -> Status {
        self.wake();
        let mut status = self.dialer.paths.status(self.wallet());
        status.balance = self.wallet().known_balance();
        let cuts = self.dialer.tasks.cuts.known();
        (status.cut_uploads, status.last_cut_ms) = (cuts.count, cuts.latest);
        if self.has_heard_of_restart.load(Relaxed) && !status.ready {
            status.is_restarted = true;
            status.trouble = Some(ConnectError::Restarted.to_string());
        } else if status.is_out_of_credit && !status.ready {
            let balance = self.wallet().balance();
            let amount = balance.total() - balance.free();
            let is_of_use = balance.total() >= self.wallet().least_size().value() && amount.0 > 0;
            if let Some(until_ms) = self.wallet().locked_until().filter(|_| is_of_use) {
                status.locked = Some(Locked { amount, until_ms });
                status.trouble = Some(format!(
                    "no free credit: {amount} is prepaid at relays that cannot be used now, and comes back \
                     by about {}; until then, redeem a gift, or have credit sent to this wallet's account",
                    until_ms.utc()
                ));
            }
        }
        status
    }

    /// If it has no path and something is wrong, asks a relay whether the network was restarted. Its
    /// [status](Self::status) then says so.
    pub async fn check_for_restart(&self) {
        let status = self.dialer.paths.status(self.wallet());
        let is_stuck = !status.ready && status.trouble.is_some() && !status.is_out_of_credit;
        let has_heard = is_stuck && hears_of_restart(self.wallet().uplink()).await;
        if has_heard && !self.has_heard_of_restart.load(Relaxed) {
            tracing::warn!("{}", ConnectError::Restarted);
        }
        self.has_heard_of_restart.store(has_heard, Relaxed);
    }

    /// How many relays its paths go through.
    pub fn hops(&self) -> Hops {
        self.hops
    }

    /// An invitation, with no gift, to some of the relays that it knows.
    pub fn invitation(&self) -> Option<Invitation> {
        self.access.invitation()
    }

    /// Learns of an invitation's relays, as a start with that invitation would. It leaves any gift.
    pub fn introduce(&self, invitation: &Invitation) -> Result<(), StartError> {
        self.access.introduce(invitation)?;
        self.dialer.paths.wake();
        Ok(())
    }

    /// Keeps a mirror or a proxy, for whenever no relay answers.
    pub async fn add_detour(&self, detour: Detour) -> std::io::Result<()> {
        self.access.detours.add(detour);
        self.dialer.paths.wake();
        self.access.try_save().await
    }

    /// Whether one of its detours is another tool on this machine, whose own traffic a TUN would capture.
    pub fn has_local_detour(&self) -> bool {
        self.access.detours.has_local_proxy()
    }

    /// Returns once the relays that it knows would survive a power cut.
    pub async fn save_relays(&self) -> std::io::Result<()> {
        self.access.try_save().await
    }

    /// Waits for the uploads that the proxies have taken, and takes no new connections.
    /// A stop begins with this, unless it has been called before.
    pub async fn finish_uploads(&self) {
        self.dialer.tasks.cuts.handle_stop();
        self.all_uploads().finish().await;
    }

    /// Fails if a stop has cut uploads whose applications had closed, and so were not told. Those that were cut before
    /// are in the [status](Status::cut_uploads).
    pub fn check_uploads(&self) -> Result<(), CutUploads> {
        self.dialer.tasks.cuts.check_stop()
    }

    /// [Quits](StopReason::Quit), however long its uploads take.
    pub async fn stop(&self) -> Result<(), WalletError> {
        self.stop_for(StopReason::Quit, std::future::pending()).await.wallet
    }

    /// [Leaves](StopReason::Leave), however long its uploads take.
    pub async fn leave(&self) -> Result<(), WalletError> {
        self.stop_for(StopReason::Leave, std::future::pending()).await.wallet
    }

    /// Takes no new connections, and waits for uploads until the `deadline`. It then pays what is owed, and hangs up.
    pub async fn stop_for(
        &self,
        reason: StopReason,
        deadline: impl Future<Output = ()>,
    ) -> StopReport {
        let tasks = &self.dialer.tasks;
        tasks.stop_reason.get_or_init(|| reason);
        // From here on it buys only the notes that an upload needs, and none for its stock.
        self.wallet().expect(tollgate_wallet::Usage::Idle);
        let is_late = tokio::select! {
            biased;
            () = self.finish_uploads() => false,
            () = deadline => true,
        };
        if is_late {
            // This one only counts them.
            self.finish_uploads().await;
        }
        if tasks.is_leaving() {
            // Only a session can have its channels closed.
            self.dialer.paths.awake().await;
        }
        // Closing channels takes several round trips more, and cutting it short locks money up.
        tasks.stop(Liveness::MAX_TIMEOUT * if tasks.is_leaving() { 4 } else { 1 }).await;
        tasks.cuts.clone().save().await;
        self.access.save().await;
        StopReport { uploads: self.check_uploads(), wallet: self.wallet().stop().await }
    }
}

fn save_new_key(config: &Config, key: &SecretKey) -> Result<(), FileError> {
    if let Some(folder) = config.key.parent().filter(|folder| *folder != "") {
        files::create_folder(folder)?;
    }
    files::create_key(&config.key, key)
}

/// The ledger has shown that the key has nothing. It is kept all the same, since a key cannot be made again.
fn set_key_aside(path: &Path, account: AccountId) -> Result<(), FileError> {
    let aside = path.with_added_extension(format!("unused-{account:.8}"));
    std::fs::rename(path, aside).map_err(FileError::at(path))
}
