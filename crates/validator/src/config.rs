//! A validator on a real machine: its configuration file, and starting it.

use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use serde::{Deserialize, Serialize};
use tollgate_config::anchor;
use tollgate_config::network_file::LocalNetwork;
use tollgate_engine::wire::Interceptor;
use tollgate_engine::{Application, BadFounding, Founding, Stop, Timing, TokioHost};
use tollgate_ledger::{BadSnapshot, Ledger};
use tollgate_platform::files::{self, FileError, FolderLock};
use tollgate_platform::reserved::ReservedFolder;
use tollgate_protocol::{Network, NetworkId, UnknownVersion, Version, Witnesses};
use tollgate_uplink::Uplink;
use tollgate_web::ListenError;

use crate::admission::rate_limits::RateLimits;
use crate::api::server;
use crate::assembly::Setup;
use crate::backup::{Backup, BackupError};
use crate::context::Versions;
use crate::execution::restart::InitialState;
use crate::head::appointment::WitnessChoice;
use crate::recovery::copies_file::CopiesFile;
use crate::recovery::export::{ExportError, Exported, Exporter};
use crate::recovery::hearing::Prior;
use crate::recovery::phase::Standing;
use crate::signing::validator_list;
use crate::storage::data::ENGINE;
use crate::storage::disk::{Disk, FOUNDING_FILE, Folder, INITIAL_STATE_FILE};
use crate::storage::snapshot::OtherRelease;
use crate::sync::epochs::History;
use crate::timers;
use crate::validator::Validator;

/// The state that an upgraded network's log began from.
pub(crate) const BASE: &str = "upgrade/base.bin";

/// A validator's configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// What the network's key ceremony wrote. It is public.
    pub founding: PathBuf,
    /// The validator's long-term key: its only secret. No [backup](crate::back_up) has it.
    pub key: PathBuf,
    /// The folder for everything else, which can be fetched again from other validators.
    pub data: PathBuf,
    /// Where to listen for other validators.
    pub peers: SocketAddr,
    /// Where to listen for everyone else.
    pub api: SocketAddr,
    /// The ledger to start from, if the genesis names one. After a restart, that is the handover file.
    pub genesis_snapshot: Option<PathBuf>,
    /// How many threads may check signatures at once. By default, one for each core.
    pub workers: Option<NonZeroUsize>,
    /// How much one IP prefix may ask for free.
    #[serde(default, alias = "allowance")]
    pub rate_limits: RateLimits,
    /// How much of the settled epochs to keep.
    #[serde(default)]
    pub history: History,
    /// Signal no later protocol version than this, so that a new release can be tried and taken back.
    // Off by default, since an operator who forgot to remove it would hold up an upgrade. It keeps
    // the way back to the old release open, and has no gain to measure. Set it while trying a new
    // release. See journal/upgrades.md.
    pub signal_at_most: Option<Version>,
    /// The witnesses to appoint, once a quorum names the same. Unset, it keeps those that are appointed.
    /// An empty list dismisses them, or, if the network began with none, only lets it run without.
    pub witnesses: Option<Witnesses>,
    /// The pace of the log.
    #[serde(default)]
    pub timing: Timing,
    /// Whether the log may have begun before. The program sets it, except at a founder's first start.
    #[serde(skip)]
    pub awaits_log: bool,
}

/// Places where a program that embeds a validator can watch or shape what it does.
#[derive(Default)]
pub struct Hooks {
    /// Stands between the engine and its connections.
    pub interceptor: Option<Arc<dyn Interceptor>>,
    /// Stands between the engine and the validator.
    pub application: Option<Wrapper<Arc<dyn Application>>>,
    /// Stands between the public port and its routes.
    pub api: Option<Wrapper<Router>>,
}

/// Takes a part of the validator, and gives what will be used in its place.
pub type Wrapper<T> = Box<dyn FnOnce(T) -> T + Send>;

/// A validator that is listening. It runs until it is [stopped](Self::stop).
pub struct Handle {
    validator: Arc<Validator>,
    api: SocketAddr,
    host: Arc<TokioHost>,
    log: NetworkId,
    /// The engine outlives a handle that is only dropped, and so must this.
    engine_folder: ManuallyDrop<ReservedFolder>,
    _folder: FolderLock,
}

/// Why a validator did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StartError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(transparent)]
    Engine(#[from] tollgate_engine::StartError),
    #[error(transparent)]
    Founding(#[from] BadFounding),
    #[error(transparent)]
    Snapshot(#[from] BadSnapshot),
    #[error(transparent)]
    Export(#[from] ExportError),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error(transparent)]
    OtherRelease(#[from] OtherRelease),
    #[error(
        "this network's log began from a snapshot or a handover: set genesis_snapshot to a copy of it, which any \
         other validator has, and which `tollgate validator restore` puts back"
    )]
    NoSnapshot,
    #[error(
        "a validator notes how far the log has come outside its data folder, so let it write in the folder of \
         its network file or of its key: {0}"
    )]
    NoList(FileError),
    #[error(
        "the restart's plan names other witnesses than this validator's configuration; delete the `witnesses` \
         line from the configuration, which would overrule the plan"
    )]
    OtherWitnesses,
}

/// Why a validator stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Stopped {
    #[error(transparent)]
    Engine(Stop),
    #[error(transparent)]
    Outdated(UnknownVersion),
    #[error(
        "the network has been restarted, and this log has ended; to take part again, get the restart's network.toml, \
         founding.bin and handover"
    )]
    Restarted,
    #[error("the data folder is a torn copy; start the validator again, and it replays the log")]
    Torn,
    #[error("{}", Standing::NeedsWitnesses)]
    NoWitnesses,
}

impl Config {
    /// A validator with its files in one folder, under their usual names.
    pub fn new(folder: &Path, peers: SocketAddr, api: SocketAddr) -> Self {
        Self {
            network: folder.join("network.toml"),
            founding: folder.join("founding.bin"),
            key: folder.join("validator.key"),
            data: folder.join("data"),
            peers,
            api,
            genesis_snapshot: None,
            workers: None,
            rate_limits: RateLimits::default(),
            history: History::default(),
            signal_at_most: None,
            witnesses: None,
            timing: Timing::default(),
            awaits_log: false,
        }
    }

    /// Reads a configuration file, whose paths are relative to its own folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = tollgate_config::load(path)?;
        let Self { network, founding, key, data, genesis_snapshot, .. } = &mut config;
        anchor(path, [network, founding, key, data].into_iter().chain(genesis_snapshot));
        Ok(config)
    }

    /// The list of validators guards against an old copy of `data`, so it is never kept there.
    ///
    /// The validator waits for that list's height even after an edit of the network file. Only the members that the
    /// file does not name may have those blocks, so it keeps their addresses.
    pub(crate) fn local_network(&self) -> Result<LocalNetwork, FileError> {
        let fallback = self.key.with_added_extension("validators.toml");
        let mut file = LocalNetwork::load(&self.network, Some(&fallback))?;
        file.endpoints.append(&mut file.overruled);
        Ok(file)
    }

    pub(crate) fn witness_choice(&self, file: &LocalNetwork) -> WitnessChoice {
        let origin = file.network.origin();
        // A file that has followed a restart still names the first plan's.
        let founding = if origin.restart.is_some() { &origin.witnesses } else { &file.witnesses };
        WitnessChoice { founding: founding.clone(), configured: self.witnesses.clone() }
    }

    fn genesis(&self, network: &Network) -> Result<InitialState, StartError> {
        if let Some(base) = self.founding()?.base() {
            let file = Folder::of(network, &self.data).path(BASE);
            return Ok(InitialState::upgraded(network, base, &file));
        }
        let is_restarted = network.origin().restart.is_some();
        if !is_restarted && network.genesis().snapshot.is_none() {
            return Ok(Ledger::new(network).into());
        }
        let path = self.genesis_snapshot.as_ref().ok_or(StartError::NoSnapshot)?;
        let file = File::open(path).map_err(FileError::at(path))?;
        if !is_restarted {
            return Ok(Ledger::inherit(network, file)?.into());
        }
        Ok(InitialState::inherit(network, file)?)
    }

    pub(crate) fn open_data(&self, network: &Network) -> Result<Folder, StartError> {
        let folder = Folder::open(network, &self.data)?;
        if tollgate_engine::is_of_another_format(&folder.path(ENGINE)) {
            return Err(OtherRelease::Format.into());
        }
        Ok(folder)
    }

    fn founding(&self) -> Result<Founding, StartError> {
        let bytes = fs::read(&self.founding).map_err(FileError::at(&self.founding))?;
        Ok(Founding::from_bytes(&bytes)?)
    }
}

/// What an export is made from, besides the data folder.
#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// The folder of any validator's backup.
    pub backup: Option<PathBuf>,
    /// The witnesses' files.
    pub copies: Vec<PathBuf>,
    /// Go on in spite of any [`Shortfall`](crate::Shortfall).
    pub declares_loss: bool,
}

/// Runs an [`Exporter`] for a stopped validator, and writes the handover to the new file `to`. It blocks.
pub fn export(config: &Config, to: &Path, options: &ExportOptions) -> Result<Exported, StartError> {
    let file = config.local_network()?;
    let network = &file.network;
    let _lock = FolderLock::take(&config.data)?;
    config.open_data(network)?;
    let mut copies = Vec::new();
    for path in &options.copies {
        let opened = File::open(path).map_err(FileError::at(path))?;
        copies.push(CopiesFile::open(path.display().to_string(), opened)?);
    }
    let backup = options.backup.as_ref().map(|folder| Backup::open(Arc::new(Folder::new(folder))));
    let backup = backup.transpose()?;
    let key = files::read_key(&config.key);
    let key = if copies.is_empty() { key.ok() } else { Some(key?) };
    let exporter = Exporter {
        network,
        founding: &config.founding()?,
        initial: &|| config.genesis(network),
        key: key.as_ref(),
        data: &config.data,
        history: config.history,
        witnesses: config.witness_choice(&file),
        prior: prior_of(&file),
        backup: backup.as_ref(),
        copies,
        declares_loss: options.declares_loss,
    };
    let exported = exporter.run()?;
    let write = || {
        let file = File::create_new(to)?;
        exported.handover.write(&exported.ledger, &file)?;
        file.sync_all()
    };
    write().map_err(FileError::at(to))?;
    files::give_to_owner_of(&config.data, to);
    Ok(exported)
}

fn prior_of(file: &LocalNetwork) -> Prior {
    Prior { listed: file.height, is_list_damaged: has_lost_height(file) }
}

/// Starts a validator on the caller's Tokio runtime. It blocks while the newest snapshot is loaded.
pub fn start(config: &Config, hooks: Hooks) -> Result<Handle, StartError> {
    let file = config.local_network()?;
    let prior = prior_of(&file);
    let witnesses = config.witness_choice(&file);
    let LocalNetwork { network, endpoints, unreadable, mirrors, .. } = file;
    for path in unreadable {
        tracing::warn!(path = %path.display(), "the saved list of validators cannot be read, so a halted log may wait for every member; if the data folder is not an old copy, delete the list and start again");
    }
    let is_restart = network.origin().restart.is_some();
    if is_restart
        && !config.awaits_log
        && config.witnesses.as_ref().is_some_and(|own| *own != witnesses.founding)
    {
        return Err(StartError::OtherWitnesses);
    }
    if witnesses.is_opt_out() {
        tracing::warn!(
            "`witnesses = []` lets this network run without witnesses, which is only for tests; it dismisses none that are appointed"
        );
    } else if config.witnesses.as_ref().is_some_and(Witnesses::is_empty) {
        tracing::warn!(
            "`witnesses = []` votes to dismiss every witness, after which a restore from backups can undo payments; delete that line to keep them"
        );
    }
    let founding = config.founding()?;
    let identity = files::read_key(&config.key)?;
    let folder = FolderLock::take(&config.data)?;
    let listener = tollgate_web::listen(config.api)?.into_tokio();
    let listener = listener.map_err(|error| ListenError::Other(config.api, error))?;
    let api = listener.local_addr().map_err(|error| ListenError::Other(config.api, error))?;
    let tls = tollgate_uplink::tls::acceptor(network.id(), &identity);
    let host = TokioHost::current();
    let workers = config.workers.or(std::thread::available_parallelism().ok());
    let disk = config.open_data(&network)?;
    if !founding.founded(&network) {
        return Err(tollgate_engine::StartError::WrongFounding.into());
    }
    disk.claim(&network);
    if !disk.exists(FOUNDING_FILE) {
        disk.write(FOUNDING_FILE, &founding.to_bytes());
    }
    if let Some(handover) = &config.genesis_snapshot {
        // It takes no room, and only a torn copy needs it. So it may be left out, as on another file system.
        files::link(handover, &disk.path(INITIAL_STATE_FILE)).ok();
    }
    let log = network.log();
    let engine_folder = ReservedFolder::take(&disk.path(ENGINE))?;
    let setup = Setup {
        network: network.clone(),
        key: identity.clone(),
        endpoints: endpoints.clone(),
        host: host.clone(),
        disk: Arc::new(disk),
        stored_blocks: tollgate_engine::stored_blocks(&engine_folder.path().to_owned()),
        workers: workers.map_or(1, NonZeroUsize::get),
        rate_limits: config.rate_limits,
        history: config.history,
        versions: Versions {
            wanted: config.signal_at_most.unwrap_or(Version::NEWEST),
            ..Versions::default()
        },
        mirrors,
        witnesses,
        prior: Prior { listed: prior.listed.max(config.awaits_log.into()), ..prior },
    };
    let launch = |application, resume| {
        let network = network.clone();
        let timing = config.timing;
        let interceptor = hooks.interceptor;
        let engine = tollgate_engine::Config {
            network,
            founding,
            identity,
            endpoints,
            resume,
            timing,
            host: host.clone(),
            interceptor,
        };
        let application =
            hooks.application.into_iter().fold(application, |inner, wrap| wrap(inner));
        Ok(tollgate_engine::start(engine, config.peers, engine_folder.path(), application)?)
    };
    let validator = Validator::start::<_, StartError>(setup, || config.genesis(&network), launch)?;
    let routes = hooks.api.into_iter().fold(server::routes(&validator), |inner, wrap| wrap(inner));
    validator.context.spawn(server::serve(
        listener,
        tls,
        routes,
        config.rate_limits,
        validator.clone(),
    ));
    validator.context.spawn(validator_list::show_to_absent(validator.clone()));
    let engine_folder = ManuallyDrop::new(engine_folder);
    Ok(Handle { validator, api, host, log, engine_folder, _folder: folder })
}

/// Whether a list of validators was saved, and none that can be read says how far the log has come.
fn has_lost_height(file: &LocalNetwork) -> bool {
    file.height == 0 && !file.unreadable.is_empty()
}

/// Has a validator whose list was damaged go on as it would after a start, once that list has been replaced.
async fn await_mended_list(config: Config, validator: Weak<Validator>) {
    while validator.strong_count() > 0 {
        if let Ok(file) = config.local_network()
            && !has_lost_height(&file)
            && let Some(validator) = validator.upgrade()
        {
            return validator.context.recovery.lock().hearing.mend_list(file.height);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

impl Handle {
    /// The validator itself.
    pub fn validator(&self) -> &Arc<Validator> {
        &self.validator
    }

    /// Where it listens for everyone but validators.
    pub fn api(&self) -> SocketAddr {
        self.api
    }

    /// Keeps the list of validators beside the network file, or else beside the key, current for as long as the uplink is held.
    ///
    /// After a start, the validator waits for that list's height. A fork's list is certified too, and the real log
    /// may never get to its height without this validator. So while it votes, it saves none beyond its own ledger.
    pub fn follow_committee(&self, config: &Config) -> Result<Uplink, StartError> {
        let mut file = config.local_network()?;
        file.network = self.validator.context.network.clone();
        // A damaged list stays until a certified one replaces it, so that the next start waits too.
        if has_lost_height(&file) {
            tokio::spawn(await_mended_list(config.clone(), Arc::downgrade(&self.validator)));
        } else {
            file.save_endpoints(file.epoch, file.height, &file.endpoints)
                .map_err(StartError::NoList)?;
        }
        let validator = Arc::downgrade(&self.validator);
        let ceiling = move || {
            let status = validator.upgrade()?.engine().status();
            status.voting.then_some(status.acknowledged)
        };
        Ok(Uplink::following_up_to(file, None, ceiling))
    }

    /// Waits until it has stopped, which it does by itself only on a failure, if it is out of date, if its log has
    /// ended, or if its network needs witnesses.
    pub async fn stopped(&self) -> Stopped {
        let stop = tokio::select! {
            stop = self.validator.engine().stopped() => stop,
            () = self.validator.until_torn() => return Stopped::Torn,
            () = self.validator.context.network.leave(self.log) => {
                self.validator.stop().await;
                return Stopped::Restarted;
            }
            () = self.until_it_needs_witnesses() => {
                self.validator.stop().await;
                return Stopped::NoWitnesses;
            }
        };
        self.validator.outdated().map_or(Stopped::Engine(stop), Stopped::Outdated)
    }

    async fn until_it_needs_witnesses(&self) {
        while self.validator.standing() != Standing::NeedsWitnesses {
            tokio::time::sleep(timers::TICK).await;
        }
    }

    /// Stops it, and lets go of its ports and its folder.
    pub async fn stop(self) {
        self.validator.stop().await;
        self.host.shut_down().await;
        drop(ManuallyDrop::into_inner(self.engine_folder));
    }
}
