//! A running prober: its bond, its wallet, and a round of work for every draw.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_protocol::{
    Action, Amount, Contact, Draw, Epoch, Params, ProberId, Rate, Role, Roster, SecretKey,
};
use tollgate_uplink::{Backoff, CallError, Uplink};
use tollgate_wallet::{PaymentError, RequestId, Wallet, WalletError};

use crate::config::rate;
use crate::first_hops::FirstHops;
use crate::host::address_of;
use crate::measurer::Local;
use crate::measurer::remote::Remote;
use crate::pool::{Machine, MeasurerPool};
use crate::state::ProberState;
use crate::status::Status;
use crate::timers;
use crate::wire::HostCredential;
use crate::{Conduct, Config, Hooks, Host, StartError, epoch, host_key, page, team};

/// Starts a prober on the current runtime. It bonds itself if it has to.
pub fn start(
    config: &Config,
    key: SecretKey,
    uplink: Uplink,
    hooks: Hooks,
) -> Result<Prober, StartError> {
    launch(config, key.clone(), uplink.clone(), hooks, || Wallet::open(key, &config.data, uplink))
}

/// The same, with a wallet that is already open in its data folder.
pub fn start_with(config: &Config, wallet: Wallet, hooks: Hooks) -> Result<Prober, StartError> {
    launch(config, wallet.key().clone(), wallet.uplink().clone(), hooks, || Ok(wallet))
}

fn launch(
    config: &Config,
    key: SecretKey,
    uplink: Uplink,
    hooks: Hooks,
    open_wallet: impl FnOnce() -> Result<Wallet, WalletError>,
) -> Result<Prober, StartError> {
    let api = config.api.map(tollgate_web::listen).transpose()?;
    let listener = config.listen.map(tollgate_web::listen).transpose()?;
    let listening = listener.as_ref().map(address_of).transpose()?;
    let network = uplink.network().clone();
    let hosts_key = host_key(&key);
    let mut machines = Vec::new();
    let mut host = None;
    if rate(config.measurer.link_mbps) > Rate::ZERO || listener.is_some() {
        let Hooks { origin, signed, .. } = hooks.clone();
        let local =
            Arc::new(Local::new(network, &hosts_key, &config.measurer, listening, origin, signed)?);
        host = listener.map(|listener| (listener, local.clone()));
        machines.push(Machine::new(Machine::OWN.into(), rate(config.measurer.link_mbps), local));
    }
    let credential = HostCredential::of(&hosts_key);
    machines.extend(config.hosts.iter().map(|host| {
        let remote =
            Remote { address: host.address, source: config.source, credential: credential.clone() };
        Machine::new(host.address.to_string(), rate(host.link_mbps), Arc::new(remote))
    }));
    let pool = MeasurerPool::new(machines);
    if pool.link() == Rate::ZERO {
        return Err(StartError::NoLink);
    }

    let hops = config.first_hops.iter().flat_map(|invitation| &invitation.relays);
    let first_hops = FirstHops::new(hops.map(|hop| hop.contact.clone()));
    let wallet = open_wallet()?;
    let stop = CancellationToken::new();
    let status = Status::default();
    let conduct = hooks.conduct.unwrap_or(Arc::new(Plain));
    let state = Arc::new(ProberState {
        id: key.id(),
        has_left: config.has_left.into(),
        key,
        uplink,
        wallet,
        disclosed: Default::default(),
        pool,
        first_hops,
        source: config.source,
        signed: hooks.signed,
        partnering: Default::default(),
        contacts: Default::default(),
        conduct,
        status,
        stop,
    });
    let contact = partner_address(config, listening)
        .map(|address| credential.identity.info.contact(hosts_key.id(), address));
    let partner = contact.as_ref().map(|_| state.clone());
    let host = host.map(|(listener, local)| Host::serve(listener, &hosts_key, local, partner));
    let host = host.transpose()?;
    let api_address = api.as_ref().map(address_of).transpose()?;
    if let Some(api) = api {
        tokio::spawn(tollgate_web::serve(api, page::routes(state.clone()), state.stop.clone()));
    }
    let watched = state.clone();
    state.spawn(async move { watched.pool.watch().await });
    state.spawn(state.clone().run(config.stake.unwrap_or_default(), contact));
    Ok(Prober { _running: state.stop.clone().drop_guard(), state, api: api_address, _host: host })
}

/// Where other probers can invite this process, unless it cannot be a partner. One that hides behind first hops is none.
fn partner_address(config: &Config, listening: Option<SocketAddr>) -> Option<SocketAddr> {
    let measures = rate(config.measurer.link_mbps) > Rate::ZERO && config.first_hops.is_none();
    let listening = listening.filter(|_| measures)?;
    let is_own = |origin: &&SocketAddr| !config.hosts.iter().any(|host| host.address == **origin);
    let origins = || config.measurer.origins.iter().filter(is_own).copied();
    let direct = Some(listening).filter(|address| !address.ip().is_unspecified());
    // Behind NAT, only `origins` has its public address.
    origins().find(|origin| origin.port() == listening.port()).or(origins().next()).or(direct)
}

/// A running prober. It stops when dropped.
pub struct Prober {
    state: Arc<ProberState>,
    api: Option<SocketAddr>,
    _host: Option<Host>,
    _running: DropGuard,
}

impl Prober {
    /// Its name in the draw.
    pub fn id(&self) -> ProberId {
        self.state.id
    }

    /// Where its page is served.
    pub fn api(&self) -> Option<SocketAddr> {
        self.api
    }

    /// Whether it has seen its owner unstake it.
    pub fn has_left(&self) -> bool {
        self.state.has_left.load(Relaxed)
    }

    /// What pays for its channels.
    pub fn wallet(&self) -> &Wallet {
        &self.state.wallet
    }

    /// Stops, discloses its probes, and saves the wallet. It stays bonded.
    pub async fn stop(self) -> Result<(), WalletError> {
        self.state.stop.cancel();
        self.state.clone().disclose_all().await;
        self.state.wallet.stop().await
    }
}

/// Why a prober has not joined.
#[derive(Debug, thiserror::Error)]
enum BondError {
    #[error(
        "The prober needs a stake of {needed}, and has {available}. Send the difference to its \
         account; it then joins by itself."
    )]
    NoStake { needed: Amount, available: Amount },
    #[error("The prober cannot bond its stake yet: {0}. It keeps trying.")]
    Ledger(#[from] CallError),
    #[error("The prober cannot bond its stake yet: {0}. It keeps trying.")]
    Payment(#[from] PaymentError),
}

struct Plain;

impl Conduct for Plain {}

impl ProberState {
    async fn run(self: Arc<Self>, stake: Amount, contact: Option<Contact>) {
        let mut backoff = Backoff::default();
        while let Err(error) = self.bond(stake).await {
            self.status.set_problem(Some(error.to_string()));
            backoff.pause().await;
        }
        if let Some(contact) = contact {
            self.spawn(team::announce(self.clone(), contact));
        }
        // The wallet may have read the account before the stake was sent to it.
        self.wallet.refresh_later();
        // Only the ledger knows which channels a lost disk had.
        while let Err(error) = self.wallet.catch_up().await {
            self.status.set_problem(Some(error.to_string()));
            backoff.pause().await;
        }
        self.status.set_problem(None);
        self.spawn(self.clone().watch_account());
        self.spawn(self.clone().wait_out_stalls());
        let mut last: Option<Arc<Draw>> = None;
        let mut backoff = Backoff::default();
        loop {
            match self.follow(last.as_deref().map(Draw::roster)).await {
                Ok(draw) => {
                    let is_listed = draw.roster().prober_place(self.id).is_some();
                    self.status.saw_roster(!is_listed && !self.has_left.load(Relaxed));
                    last = Some(draw);
                    backoff = Backoff::default();
                }
                Err(CallError::Unanswered(tollgate_protocol::rpc::RpcError::NotYet)) => {}
                Err(error) => {
                    tracing::debug!(%error, "no draw");
                    backoff.pause().await;
                }
            }
        }
    }

    /// Keeps the status true. A halted ledger still gives out its last checkpoint, so only the answer to
    /// a read shows that it is running.
    async fn watch_account(self: Arc<Self>) {
        const LONGEST_PAUSE: Duration = Duration::from_secs(30);
        const SILENT: &str = "The ledger is not answering. The prober keeps trying. If the network \
            has been restarted, start the prober again with the new network file.";
        const LEFT: &str = "The prober has left, and its stake is back in its account. Stop it, and \
            run `tollgate wallet collect` in its folder. If it is started again, it bonds again.";
        let epoch = Duration::from_millis(self.uplink.network().params().epoch_ms);
        let pause = (epoch / 6).min(LONGEST_PAUSE);
        let uplink = self.uplink.with_hedge_delay(timers::LEDGER_HEALTH / 3);
        let log = uplink.network().log();
        loop {
            let problem = match timeout(timers::LEDGER_HEALTH, uplink.account(self.id.account()))
                .await
            {
                Ok(Ok(account)) => {
                    let bond = account.bonds.iter().find(|bond| bond.role == Role::Prober).copied();
                    // A new log that lacks its bond may only have lost it.
                    if uplink.network().log() == log {
                        self.has_left
                            .store(bond.is_none_or(|bond| bond.returns.is_some()), Relaxed);
                    }
                    self.status.set_account(account);
                    bond.is_none().then_some(LEFT)
                }
                Ok(Err(_)) | Err(_) => Some(SILENT),
            };
            self.status.set_problem(problem.map(str::to_owned));
            sleep(pause.mul_f32(tollgate_runtime::random_range(0.5..1.0))).await;
        }
    }

    /// Overtime is short, so the end of a halt must be noticed at once.
    async fn wait_out_stalls(self: Arc<Self>) {
        loop {
            sleep(Duration::from_secs(1)).await;
            self.uplink.wait_out_stall().await;
        }
    }

    /// Bonds, and declares the link. A prober that its owner is unbonding is left to leave.
    async fn bond(&self, stake: Amount) -> Result<(), BondError> {
        let account = self.uplink.account(self.id.account()).await?;
        let bond = account.bonds.iter().find(|bond| bond.role == Role::Prober);
        if bond.map_or(!self.has_left.load(Relaxed), |bond| bond.returns.is_none()) {
            let least = self.uplink.network().params().prober_stake;
            let stake = stake.max(least).max(bond.map_or(least, |bond| bond.stake));
            let available = account.balance + bond.map_or(Amount::ZERO, |bond| bond.stake);
            if available < stake {
                return Err(BondError::NoStake { needed: stake, available });
            }
            let action = Action::Prober { stake, link: self.pool.link() };
            self.wallet.payment(RequestId::random()).act(action).await?;
        }
        Ok(())
    }

    /// Waits for a later draw than the `last`, and sets to work on it.
    async fn follow(self: &Arc<Self>, last: Option<&Roster>) -> Result<Arc<Draw>, CallError> {
        let network = self.uplink.network().clone();
        let next = last.map_or(Epoch(0), |roster| roster.epoch.next());
        let spread =
            last.map_or(Duration::ZERO, |roster| download_spread(network.params(), roster));
        let unsettled = self.uplink.tip().await?.settled.map_or(Epoch(0), Epoch::next);
        // A long wait is hedged to every validator, and each would send the whole draw.
        if next > unsettled {
            self.uplink.epoch(unsettled).await?;
        }
        // Relays are fetching their payouts now, and come first.
        sleep(spread.mul_f32(tollgate_runtime::random_range(0.3..1.0))).await;
        let hedge_delay = Duration::from_millis((network.params().epoch_ms / 60).max(1_500));
        let proof =
            self.uplink.with_hedge_delay(hedge_delay).draw_after(last, next.max(unsettled)).await?;
        // With 40,000 relays this takes long enough to spoil the timing of a fetch.
        let draw = tollgate_runtime::spawn_blocking(move || proof.verify(&network)).await;
        let draw = draw.ok().and_then(Result::ok).ok_or(CallError::Forged)?;
        let draw = Arc::new(draw);
        let is_first = next == Epoch(0);
        self.spawn(epoch::work(self.clone(), draw.clone(), is_first));
        Ok(draw)
    }
}

/// Over how long probers spread their downloads of a draw like this one: 6.4 s for 40,000 relays and 400 probers.
fn download_spread(params: &Params, roster: &Roster) -> Duration {
    /// About 1.7 Gbps from all validators together if every prober needs the whole draw, and 0.25 if none does.
    const ROWS_PER_MS: u64 = 2_500;
    let rows = roster.relays.len() as u64 * roster.probers.len() as u64;
    Duration::from_millis((rows / ROWS_PER_MS).min(params.epoch_ms / 40))
}
