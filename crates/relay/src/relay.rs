//! Starting a relay, and stopping it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_limit::cpu::CpuLimit;
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{Contact, Network, Rate, Receipt, RelayId, SecretKey};
use tollgate_session::relay::{CreditRule, Sessions};
use tollgate_transport::link::UdpPort;
use tollgate_uplink::Uplink;
use tollgate_web::ListenError;

use crate::budget::Budget;
use crate::carry::{
    AddressGuard, Admission, Backlog, Control, Cover, LedgerProxy, Lookups, Overhead, Pipes,
    Priority, RendezvousService, Server, Services, Tickets, UdpService,
};
use crate::census::{Census, CensusPlanner};
use crate::countries::Countries;
use crate::identity::{AddressProofs, RotatingIdentity};
use crate::overview::Sources;
use crate::reachability::{CheckLimit, Host, PortMapper, last_prefix, port_mapper};
use crate::registration::Registration;
use crate::schedule::Scheduler;
use crate::sessions::SessionTable;
use crate::settle::Earnings;
use crate::settle::claimed::Claimed;
use crate::settle::claims::{Books, Claimer};
use crate::settle::payouts::Payouts;
use crate::settle::persist::Writer;
use crate::settle::store::Store;
use crate::small_files::SmallFiles;
use crate::status::{self, Status};
use crate::tasks::Tasks;
use crate::timers;
use crate::usage::Usage;
use crate::{
    Config, Dial, DrainReason, Internet, Overview, PendingClaims, SettledEpoch, maintenance, port,
    registration,
};

/// Told of each settled epoch.
pub type PayoutObserver = Arc<dyn Fn(&SettledEpoch) + Send + Sync>;

/// Told of each receipt. It must be quick.
pub type ReceiptObserver = Arc<dyn Fn(&Receipt) + Send + Sync>;

/// Replacements for a relay's usual parts, for programs that embed it.
#[derive(Clone, Default)]
pub struct RelayHooks {
    /// While this is set, it tells clients that its link is congested, whatever the link does.
    pub is_congested: Arc<AtomicBool>,
    /// Instead of [`Internet`].
    pub dial: Option<Arc<dyn Dial>>,
    /// Told of each epoch once it is verified.
    pub on_paid: Option<PayoutObserver>,
    /// Told of each receipt that it takes from a client.
    pub on_receipt: Option<ReceiptObserver>,
    /// Sees, and may change, what it is about to send in a census.
    pub census: Option<CensusPlanner>,
}

/// Why a relay could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StartError {
    #[error("bad configuration: {0}")]
    Config(&'static str),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Listen(#[from] ListenError),
}

/// Starts a relay on the current runtime, from the files that its configuration names.
pub fn start(config: Config) -> Result<Relay, StartError> {
    let uplink = Uplink::following(&config.network, config.uplink_source(), &config.data)?;
    let key = files::read_key(&config.key)?;
    let head = config.data.join("head");
    let relay = start_with(config, key.clone(), uplink.clone(), RelayHooks::default())?;
    relay.tasks.spawn(uplink.remember(&head, Some(key)));
    Ok(relay)
}

/// Like [`start`], but reads neither the key file nor the network file, and keeps no head of the log.
pub fn start_with(
    config: Config,
    key: SecretKey,
    uplink: Uplink,
    hooks: RelayHooks,
) -> Result<Relay, StartError> {
    if let Some(error) = config.validation_error() {
        return Err(StartError::Config(error));
    }
    let started = tokio::time::Instant::now();
    let countries = Countries::load(&config.geoip, uplink.network().params(), started)?;
    let (listener, udp) = port::listen(&config, &key)?;
    let api = config.api.map(tollgate_web::listen).transpose()?;
    let address =
        listener.local_addr().map_err(|error| ListenError::Other(config.listen, error))?;
    let api_address = api.as_ref().and_then(|api| api.local_addr().ok());
    let claimed = Claimed::new(&config.data, uplink.network().params());
    let (store, unsaved, archive) =
        Store::open(&config.data, (uplink.network().id(), key.id()), claimed.clone())?;
    let reserve_error = store.hold_reserve().err().filter(|error| !error.is_out_of_files());
    let files = SmallFiles::new(&config.data);
    if let Some(checkpoint) = archive.checkpoint {
        uplink.observe(checkpoint);
    }

    let id = key.id();
    let config = Arc::new(config);
    let params = uplink.network().params();
    let credit = CreditRule::new(params, config.limit());
    let pending = PendingClaims::new(id, params, unsaved);
    let sessions = SessionTable::new(Sessions::new(pending, credit, archive.channels));
    sessions.with(|sessions| sessions.handle_unplaced(archive.accounts.unplaced()));
    let earnings = Arc::new(Earnings::new(archive.accounts, uplink.clone()));
    let status = watch::Sender::<Status>::default();
    let has_left = config.has_registered;
    let registration = watch::Sender::new(Registration { has_left, ..Registration::default() });
    let current = watch::Sender::new(config.clone());
    let unreached = Arc::new(Notify::new());
    let claim = watch::Sender::new(config.claim_within_quota(params));
    let usage = Arc::new(Usage::new(params, countries, started));
    let server = assemble_server(
        &config, &key, &uplink, &hooks, &sessions, &earnings, &status, &usage, udp, &files,
    );
    let Server { tasks, scheduler, identity, .. } = &*server;
    tasks.spawn(server.services.blocking.clone().report(key.clone()));
    tasks.spawn(usage.report(key.clone(), uplink.clone()));
    let sources = Arc::new(Sources {
        id,
        blocking: server.services.blocking.clone(),
        config: current.subscribe(),
        uplink: uplink.clone(),
        registration: registration.subscribe(),
        status: status.subscribe(),
        claim: claim.subscribe(),
        sessions: sessions.clone(),
        earnings: earnings.clone(),
        scheduler: scheduler.clone(),
        traffic: Arc::default(),
        prospects: Default::default(),
        admission: server.admission.clone(),
        pipes: server.services.pipes.clone(),
    });
    let claimer = Claimer {
        key: key.clone(),
        uplink: uplink.clone(),
        store: Books { sessions: sessions.clone(), earnings: earnings.clone() },
    };
    let payouts = Payouts {
        id,
        uplink: uplink.clone(),
        sessions: sessions.clone(),
        earnings: earnings.clone(),
        status: status.subscribe(),
        scheduler: scheduler.clone(),
        config: current.subscribe(),
        unreached: unreached.clone(),
        on_paid: hooks.on_paid,
    };
    tasks.spawn(claimed.claim_after_losses(key.clone(), uplink.clone()));
    let mapper = port_mapper(&config, &key, address.port());
    let host = Host {
        config: config.clone(),
        key,
        uplink: uplink.clone(),
        server: server.clone(),
        checks: CheckLimit::new().into(),
        mapper: mapper.clone(),
        files: files.clone(),
    };

    tasks.spawn(files.clone().keep_saved());
    tasks.spawn(scheduler.clone().run());
    tasks.spawn(server.clone().listen(listener));
    tasks.spawn(server.cover.clone().follow_site());
    tasks.spawn(server.cover.clone().save_hellos());
    tasks.spawn(server.backlog.clone().enforce());
    tasks.spawn(claimer.run());
    tasks.spawn(payouts.run());
    let traffic = sources.traffic.clone();
    tasks.spawn(maintenance::enforce_hours_and_quota(
        current.subscribe(),
        earnings.clone(),
        traffic,
        status.clone(),
    ));
    tasks.spawn(crate::settle::quota::pace(sources.clone(), status.clone()));
    tasks.spawn(crate::idleness::follow_prospects(sources.clone()));
    tasks.spawn(maintenance::expire_channels(uplink.clone(), sessions.clone()));
    tasks.spawn(maintenance::follow_ledger(
        id,
        uplink.clone(),
        sessions.clone(),
        status.clone(),
        registration.clone(),
    ));
    tasks.spawn(registration::run(
        host,
        address,
        claim.subscribe(),
        status.subscribe(),
        registration,
        unreached,
    ));
    tasks.spawn(server.services.udp.clone().run(address, identity.clone()));
    if let Some(api) = api {
        tokio::spawn(tollgate_web::serve(api, crate::web::routes(&sources), tasks.killed.clone()));
    }
    let disk_done = CancellationToken::new();
    let writer =
        Writer { store, reserve_error, uplink, sessions, earnings, status: status.clone() };
    let disk = tasks.spawn(writer.run(disk_done.clone()));
    Ok(Relay {
        sources,
        status,
        claim,
        config: current,
        server: server.clone(),
        local_contact: identity.info().contact(id, address),
        api_address,
        mapper,
        drain: Duration::from_secs(config.drain_seconds),
        disk,
        disk_done,
        files,
        tasks: tasks.clone(),
        _alive: tasks.killed.clone().drop_guard(),
    })
}

/// A running relay. Dropping it is like killing its process.
pub struct Relay {
    sources: Arc<Sources>,
    status: watch::Sender<Status>,
    claim: watch::Sender<Rate>,
    config: watch::Sender<Arc<Config>>,
    server: Arc<Server>,
    /// With the address that it listens on.
    local_contact: Contact,
    api_address: Option<SocketAddr>,
    mapper: Arc<PortMapper>,
    drain: Duration,
    disk: JoinHandle<Option<Result<(), FileError>>>,
    disk_done: CancellationToken,
    files: SmallFiles,
    tasks: Tasks,
    _alive: DropGuard,
}

impl Relay {
    /// Its name, which is also its account.
    pub fn id(&self) -> RelayId {
        self.sources.id
    }

    /// Where its page is served, if it is.
    pub fn api_address(&self) -> Option<SocketAddr> {
        self.api_address
    }

    /// How to reach it. Until it has learnt its public address, this has the one it listens on.
    pub fn contact(&self) -> Contact {
        let listed = self.sources.registration.borrow().contact.clone();
        listed.unwrap_or_else(|| self.local_contact.clone())
    }

    /// Waits until it is registered, and validators have its contact.
    pub async fn listed(&self) -> Contact {
        let _ =
            self.sources.registration.clone().wait_for(|registration| registration.is_listed).await;
        self.contact()
    }

    /// How it is doing.
    pub fn overview(&self) -> Overview {
        Overview::of(&self.sources)
    }

    /// The settled epochs of the last week, oldest first.
    pub fn epochs(&self) -> Vec<crate::EpochRecord> {
        self.sources.earnings.accounts.lock().epochs().clone().into()
    }

    /// The parts of its page, for another page to show.
    pub fn dashboard(&self) -> crate::Dashboard {
        crate::Dashboard(Arc::downgrade(&self.sources))
    }

    /// Whether it has seen its owner unstake it.
    pub fn has_left(&self) -> bool {
        self.sources.registration.borrow().has_left
    }

    /// Takes on the [limits](Config::with_limits_of) of another configuration. Open streams go on within them,
    /// unless its exit rules forbid them.
    pub fn change_limits(&self, other: &Config) -> Result<(), StartError> {
        let config = self.config.borrow().with_limits_of(other);
        if let Some(error) = config.validation_error() {
            return Err(StartError::Config(error));
        }
        let params = self.network().params();
        let limit = config.limit();
        let Server { sessions, overhead, backlog, cover, services, .. } = &*self.server;
        self.set_limit(limit);
        sessions.with(|sessions| sessions.set_credit_rule(CreditRule::new(params, limit)));
        overhead.set_limit(limit);
        backlog.set_limit(limit);
        cover.set_limit(limit);
        services.pipes.set_limit(limit);
        self.server.guard.set_rules(&config.exit);
        services.pipes.dial.set_rules(&config.exit);
        // This also has it announce itself at once, with the new rules.
        self.set_claim(config.claim_within_quota(params));
        self.config.send_replace(Arc::new(config));
        Ok(())
    }

    /// Registers another claim. The limit stays as it is.
    pub fn set_claim(&self, claim: Rate) {
        self.claim.send_replace(claim);
    }

    /// Changes the speed that it holds itself to.
    pub fn set_limit(&self, limit: Rate) {
        self.sources.scheduler.change_limits(|limits| limits.limit = limit);
    }

    /// Resolves if the disk has failed. The relay then carries nothing more, and should be stopped, which gives the error.
    pub async fn failed(&self) {
        let mut status = self.status.subscribe();
        self.disk_done.run_until_cancelled(status.wait_for(|status| status.has_disk_failed)).await;
    }

    /// The network that it serves. If that [leaves its log](Network::leave), stop the relay and start it again.
    pub fn network(&self) -> &Network {
        self.sources.uplink.network()
    }

    /// Its way to the ledger.
    pub fn uplink(&self) -> &Uplink {
        &self.sources.uplink
    }

    /// Sends users elsewhere, lets their streams finish, and submits the last receipts. What the
    /// ledger has not acknowledged by then stays on disk for the next start.
    pub async fn stop(self) -> Result<(), FileError> {
        let Sources { sessions, admission, earnings, pipes, .. } = &*self.sources;
        status::change(&self.status, |status| status.drain_reason = Some(DrainReason::Stopping));
        // Claimed at once as well, in case whoever is stopping the relay does not wait.
        sessions.with(|sessions| sessions.claims.flush());
        let _ = timeout(self.drain, self.drained()).await;
        let is_delivering = || {
            let used = earnings.accounts.lock().carried_this_month();
            maintenance::drain_reason(&self.config.borrow(), used) != Some(DrainReason::QuotaUsed)
                && !self.status.borrow().has_disk_failed
                && pipes.keep_only_ended_uploads()
        };
        if is_delivering() {
            let longest = timers::last_uploads(self.drain);
            tracing::info!(
                "waiting up to {} s for sites to take finished uploads",
                longest.as_secs()
            );
            wait_until(longest, || !is_delivering()).await;
        }
        status::change(&self.status, |status| status.is_shut = true);
        wait_until(timers::LAST_RECEIPTS, || admission.clients() == 0).await;
        sessions.with(|sessions| sessions.claims.flush());
        let is_saved = || sessions.with(|sessions| sessions.claims.unsaved().len() == 0);
        if !wait_until(timers::LAST_CLAIMS, is_saved).await {
            tracing::warn!("some receipts are unacknowledged; start the relay again to claim them");
        }
        earnings.count_carried();
        self.files.flush().await;
        self.disk_done.cancel();
        let saved = self.disk.await.ok().flatten().unwrap_or(Ok(()));
        self.mapper.release().await;
        saved
    }

    /// A stream ends here when its last byte is queued, well before a slow user has it. Receipts
    /// that keep coming show that bytes are still arriving.
    async fn drained(&self) {
        let Sources { sessions, admission, pipes, .. } = &*self.sources;
        let mut seen = None;
        loop {
            let is_over = || pipes.open_streams() == 0 || self.status.borrow().has_disk_failed;
            wait_until(Duration::MAX, is_over).await;
            let revision = sessions.with(|sessions| sessions.revision());
            if seen.replace(revision) == Some(revision)
                || wait_until(timers::LAST_RECEIPTS, || admission.clients() == 0).await
            {
                return;
            }
        }
    }
}

#[allow(clippy::too_many_arguments, reason = "each part is handed only what it needs")]
fn assemble_server(
    config: &Arc<Config>,
    key: &SecretKey,
    uplink: &Uplink,
    hooks: &RelayHooks,
    sessions: &SessionTable,
    earnings: &Earnings,
    status: &watch::Sender<Status>,
    usage: &Arc<Usage>,
    udp: Option<Arc<UdpPort>>,
    files: &SmallFiles,
) -> Arc<Server> {
    let tasks = Tasks::default();
    let budget = Budget::of_process(config.max_clients);
    let scheduler = Scheduler::new(config.limit());
    let lookups = Lookups {
        uplink: uplink.clone(),
        sessions: sessions.clone(),
        status: status.subscribe(),
        tasks: tasks.clone(),
        running: Default::default(),
    };
    let control = Control {
        key: key.clone(),
        uplink: uplink.clone(),
        status: status.subscribe(),
        scheduler: scheduler.clone(),
        lookups: Arc::new(lookups),
        priority: Priority::new(key.id(), uplink.clone()),
        usage: usage.clone(),
        pairings: Arc::new(Semaphore::new(2)),
        on_receipt: hooks.on_receipt.clone(),
        is_congested: hooks.is_congested.clone(),
    };
    let dial = hooks.dial.clone().unwrap_or_else(|| Arc::new(Internet::new(config, uplink)));
    let ledger = Arc::new(LedgerProxy::new(uplink.clone(), scheduler.clone()));
    let guard = Arc::new(AddressGuard::new(config));
    let admission = Arc::new(Admission::new(&budget));
    let cover = Arc::new(Cover::new(config));
    let udp =
        UdpService::new(udp, config, &budget, cover.clone(), scheduler.clone(), tasks.clone());
    let services = Services {
        blocking: Arc::new(crate::blocking::Blocking::new(uplink.clone(), admission.clone())),
        udp: Arc::new(udp),
        control,
        pipes: Arc::new(Pipes::new(dial, &budget, status.subscribe(), earnings.carried.clone())),
        rendezvous: RendezvousService::new(
            config.clone(),
            guard.clone(),
            uplink.clone(),
            ledger.clone(),
            status.subscribe(),
        ),
        ledger,
        census: Arc::new(Census {
            key: key.clone(),
            uplink: uplink.clone(),
            scheduler: scheduler.clone(),
            status: status.subscribe(),
            sent: earnings.overhead.clone(),
            planner: hooks.census.clone(),
            tasks: tasks.clone(),
            newest: Default::default(),
        }),
    };
    let unpaid_us_per_s = 1000 * u32::from(config.unpaid_cpu_ms_per_s);
    Arc::new(Server {
        tickets: Tickets::new(&budget),
        windows: Default::default(),
        guard,
        proofs: AddressProofs::load(files.clone()),
        identity: Arc::new(RotatingIdentity::new(key, config, last_prefix(config))),
        cover,
        padding: config.padding,
        admission,
        overhead: Arc::new(Overhead::new(
            config.limit(),
            status.subscribe(),
            earnings.overhead.clone(),
        )),
        backlog: Arc::new(Backlog::new(config.limit())),
        cpu_limit: CpuLimit::new(unpaid_us_per_s, 5 * unpaid_us_per_s),
        scheduler,
        sessions: sessions.clone(),
        tasks,
        services,
    })
}

async fn wait_until(longest: Duration, is_done: impl Fn() -> bool) -> bool {
    let wait = async {
        while !is_done() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(longest, wait).await.is_ok()
}
