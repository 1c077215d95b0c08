//! Starting a relay, and stopping it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_node::files::{self, FileError};
use tollgate_node::turnstile::Turnstile;
use tollgate_node::web::{self, ListenError};
use tollgate_protocol::{Contact, Rate, Receipt, RelayId, SecretKey};
use tollgate_tunnel::{CreditRule, tls};
use tollgate_uplink::Uplink;

use crate::carry::{self, Decoy, Lobby, Rations, Switchboard, session};
use crate::schedule::Scheduler;
use crate::settle::store::Store;
use crate::settle::{Desk, claims, payouts};
use crate::shared::Shared;
use crate::{ClaimBook, Config, Dial, Internet, Overview, Paid, Rest, enrol, upkeep};

/// Told of each settled epoch.
pub type PaidObserver = Arc<dyn Fn(&Paid) + Send + Sync>;

/// Told of each receipt. It must be quick.
pub type ReceiptObserver = Arc<dyn Fn(&Receipt) + Send + Sync>;

/// Replacements for a relay's usual parts, for programs that embed it.
#[derive(Clone, Default)]
pub struct Parts {
    /// While this is set, it tells clients that its link is congested, whatever the link does.
    pub is_congested: Arc<AtomicBool>,
    /// Instead of [`Internet`].
    pub dial: Option<Arc<dyn Dial>>,
    /// Told of each epoch once it is verified.
    pub on_paid: Option<PaidObserver>,
    /// Told of each receipt that it takes from a client.
    pub on_receipt: Option<ReceiptObserver>,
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
    let uplink = Uplink::following(&config.network, config.source, &config.data)?;
    let key = files::read_key(&config.key)?;
    start_with(config, key, uplink, Parts::default())
}

/// Like [`start`], but reads neither the key file nor the network file.
pub fn start_with(
    config: Config,
    key: SecretKey,
    uplink: Uplink,
    parts: Parts,
) -> Result<Relay, StartError> {
    if let Some(flaw) = config.flaw() {
        return Err(StartError::Config(flaw));
    }
    let (listener, api) = (web::listen(config.listen)?, config.api.map(web::listen).transpose()?);
    let address = listener.local_addr().map_err(|it| ListenError::Other(config.listen, it))?;
    let api_address = api.as_ref().and_then(|api| api.local_addr().ok());
    let (shared, store) = assemble(config, key, uplink, parts)?;
    shared.update_pace();

    shared.spawn(|relay| relay.scheduler.clone().run());
    shared.spawn(|relay| async move { session::listen(&relay, listener).await });
    shared.spawn(|relay| async move { claims::run(&relay).await });
    shared.spawn(|relay| async move { payouts::run(&relay).await });
    shared.spawn(|relay| async move { upkeep::keep_hours(&relay).await });
    shared.spawn(|relay| async move { upkeep::keep_in_touch(&relay).await });
    shared.spawn(|relay| async move { enrol::run(&relay, address).await });
    shared.spawn(|relay| async move { carry::reflect(&relay, address).await });
    if let Some(api) = api {
        tokio::spawn(web::serve(api, crate::web::routes(&shared), shared.killed.clone()));
    }
    let disk_done = CancellationToken::new();
    let disk = shared.spawn(|relay| {
        let done = disk_done.clone();
        async move {
            let _failed = done.clone().drop_guard();
            upkeep::keep_disk(&relay, &store, done.cancelled()).await
        }
    });
    let _alive = shared.killed.clone().drop_guard();
    Ok(Relay { shared, address, api_address, disk, disk_done, _alive })
}

/// A running relay. Dropping it is like killing its process.
pub struct Relay {
    shared: Arc<Shared>,
    address: SocketAddr,
    api_address: Option<SocketAddr>,
    disk: JoinHandle<Option<Result<(), FileError>>>,
    disk_done: CancellationToken,
    _alive: DropGuard,
}

impl Relay {
    /// Longer than the gap between two receipts of a user who is still reading.
    const LAST_RECEIPTS: Duration = Duration::from_secs(1);
    const LAST_CLAIMS: Duration = Duration::from_secs(5);

    /// Its name, which is also its account.
    pub fn id(&self) -> RelayId {
        self.shared.id
    }

    /// Where its page is served, if it is.
    pub fn api_address(&self) -> Option<SocketAddr> {
        self.api_address
    }

    /// How to reach it. Until it has learnt its public address, this has the one it listens on.
    pub fn contact(&self) -> Contact {
        let (relay, address, identity) = (self.id(), self.address, &self.shared.identity);
        let local = Contact { relay, address, pin: identity.pin, knock: identity.knock, via: None };
        self.shared.enrolment.borrow().contact.clone().unwrap_or(local)
    }

    /// Waits until it is registered, and validators have its contact.
    pub async fn listed(&self) -> Contact {
        let _ = self.shared.enrolment.subscribe().wait_for(|it| it.is_listed).await;
        self.contact()
    }

    /// How it is doing.
    pub fn overview(&self) -> Overview {
        Overview::of(&self.shared)
    }

    /// Registers another claim. The limit stays as it is.
    pub fn set_claim(&self, claim: Rate) {
        self.shared.claim.send_replace(claim);
    }

    /// Changes the speed that it holds itself to.
    pub fn set_limit(&self, limit: Rate) {
        self.shared.scheduler.change_limits(|limits| limits.limit = limit);
    }

    /// Resolves if the disk has failed. The relay should then be stopped, which gives the error.
    pub async fn failed(&self) {
        self.disk_done.cancelled().await;
    }

    /// Sends users elsewhere, lets their streams finish, and submits the last receipts. What the
    /// ledger has not acknowledged by then stays on disk for the next start.
    pub async fn stop(self) -> Result<(), FileError> {
        let relay = &self.shared;
        relay.change_status(|status| status.rest = Some(Rest::Stopping));
        // Claimed at once as well, in case whoever is stopping the relay loses patience.
        relay.desk.lock().book.flush();
        let drain = Duration::from_secs(relay.config.drain_seconds);
        let _ = timeout(drain, self.drained()).await;
        relay.change_status(|status| status.is_shut = true);
        wait_until(Self::LAST_RECEIPTS, || relay.lobby.clients() == 0).await;
        relay.desk.lock().book.flush();
        if !wait_until(Self::LAST_CLAIMS, || relay.desk.lock().book.unsaved().len() == 0).await {
            tracing::warn!("some receipts are unacknowledged; start the relay again to claim them");
        }
        upkeep::count_carried(relay);
        self.disk_done.cancel();
        self.disk.await.ok().flatten().unwrap_or(Ok(()))
    }

    /// A stream ends here when its last byte is queued, well before a slow user has it. Receipts
    /// that keep coming show that bytes are still arriving.
    async fn drained(&self) {
        let (relay, mut seen) = (&self.shared, None);
        loop {
            wait_until(Duration::MAX, || relay.open_streams() == 0).await;
            let revision = relay.desk.lock().revision;
            if seen.replace(revision) == Some(revision)
                || wait_until(Self::LAST_RECEIPTS, || relay.lobby.clients() == 0).await
            {
                return;
            }
        }
    }
}

fn assemble(
    config: Config,
    key: SecretKey,
    uplink: Uplink,
    parts: Parts,
) -> Result<(Arc<Shared>, Store), FileError> {
    let (store, unsaved, archive) = Store::open(&config.data)?;
    archive.checkpoint.inspect(|checkpoint| uplink.observe(*checkpoint));
    let read = |path| std::fs::read(path).map_err(FileError::at(path));
    let home = config.decoy_page.as_deref().map(read).transpose()?;
    let (id, identity, params) = (key.id(), tls::Identity::of(&key), uplink.network().params());
    let credit = CreditRule::new(params, config.limit());
    let desk = Desk::new(ClaimBook::new(id, params, unsaved), credit, archive.channels);
    let guests_us_per_s = 1000 * u32::from(config.guests_ms_per_s);
    let shared = Shared {
        id,
        token: session::token_digest(format!("Bearer {}", identity.knock).as_bytes()),
        identity,
        scheduler: Scheduler::new(config.limit()),
        dial: parts.dial.clone().unwrap_or_else(|| Arc::new(Internet::new(&config))),
        decoy: Decoy::new(&key, home),
        credit,
        lobby: Arc::new(Lobby::new(config.max_clients)),
        turnstile: Turnstile::new(guests_us_per_s, 5 * guests_us_per_s),
        switchboard: Switchboard::default(),
        workers: Arc::new(Semaphore::new(2)),
        streams: Semaphore::new(Shared::MAX_STREAMS),
        ledger_rations: Rations::new(),
        desk: Mutex::new(desk),
        accounts: Mutex::new(archive.accounts),
        lookups: Mutex::default(),
        carried: 0.into(),
        traffic: Mutex::default(),
        is_archive_stale: false.into(),
        claim: watch::Sender::new(config.claim_within_quota(uplink.network().params())),
        enrolment: watch::Sender::default(),
        status: watch::Sender::default(),
        killed: CancellationToken::new(),
        config,
        key,
        uplink,
        parts,
    };
    Ok((Arc::new(shared), store))
}

async fn wait_until(patience: Duration, is_done: impl Fn() -> bool) -> bool {
    let wait = async {
        while !is_done() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(patience, wait).await.is_ok()
}
