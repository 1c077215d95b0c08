//! Puts a validator's parts together, on any [`Host`] and [`Disk`].

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::{RwLock, Semaphore};
use tokio_util::sync::CancellationToken;
use tollgate_engine::{Application, Engine, EngineState, Host, Inbox, Log, Watch};
use tollgate_protocol::{Endpoint, Network, SecretKey, Version};

use crate::admission::charges::Charges;
use crate::admission::grace::Grace;
use crate::admission::proof_of_work::Challenges;
use crate::admission::rate_limits::RateLimits;
use crate::admission::rate_limits::ReadLimits;
use crate::admission::read_barrier::ReadBarrier;
use crate::admission::service::Admission;
use crate::application::EngineAdapter;
use crate::context::{Context, Progress, Versions};
use crate::execution::beacon::Draws;
use crate::execution::bonds::Bonds;
use crate::execution::executor::{self, Executor};
use crate::execution::restart::{Carried, InitialState};
use crate::execution::write_off::WriteOffs;
use crate::head::appointment::WitnessChoice;
use crate::head::chain::Chain;
use crate::head::notices::{self, Notices};
use crate::head::service::Heads;
use crate::inbox;
use crate::mempool::dissemination::Mempool;
use crate::metrics::Metrics;
use crate::recovery::hearing::{Hearing, Prior};
use crate::recovery::machine::Recovery;
use crate::signing::blocking::Blocking;
use crate::signing::checkpoints::Certifier;
use crate::signing::directory::DirectoryService;
use crate::signing::gateway::GatewayKeys;
use crate::signing::mint::Mint;
use crate::signing::validator_list::ListSigner;
use crate::storage::batches::BatchStore;
use crate::storage::disk::Disk;
use crate::storage::eras;
use crate::storage::snapshot::{self, Loaded, Manifest, OtherRelease};
use crate::storage::torn::{self, Inventory};
use crate::sync;
use crate::sync::epochs::{Archive, History};
use crate::sync::idle::IdleStore;
use crate::sync::nullifiers::NullifierStore;
use crate::sync::peers::Peers;
use crate::sync::snapshots::Snapshots;
use crate::usage::Usage;
use crate::validator::Validator;

/// Who a validator is, and where it runs.
pub struct Setup {
    /// The network that it serves.
    pub network: Network,
    /// Its identity key.
    pub key: SecretKey,
    /// Where validators were last known to be.
    pub endpoints: Vec<Endpoint>,
    /// Its clock and threads.
    pub host: Arc<dyn Host>,
    /// Its files.
    pub disk: Arc<dyn Disk>,
    /// The heights of the blocks that its engine has on disk.
    pub stored_blocks: BTreeSet<u64>,
    /// How many threads may check signatures at once.
    pub workers: usize,
    /// How much one IP prefix may ask for free.
    pub rate_limits: RateLimits,
    /// How much of the settled epochs it keeps.
    pub history: History,
    /// The protocol versions that it has, and wants.
    pub versions: Versions,
    /// The witnesses that its files name.
    pub witnesses: WitnessChoice,
    /// The mirrors that its network file names.
    pub mirrors: Vec<tollgate_protocol::Mirror>,
    /// What it knows of the log from outside its disk.
    pub prior: Prior,
}

impl Validator {
    /// Reads the disk, which blocks, and goes on from a sound snapshot there or else from
    /// `genesis`. `launch` starts the engine, for this application and from that engine state.
    pub fn start<O: Into<InitialState>, E: From<OtherRelease>>(
        setup: Setup,
        genesis: impl FnOnce() -> Result<O, E>,
        launch: impl FnOnce(
            Arc<dyn Application>,
            Option<EngineState>,
        ) -> Result<(Engine, Log, Inbox), E>,
    ) -> Result<Arc<Self>, E> {
        let Setup {
            network,
            key,
            endpoints,
            host,
            disk,
            stored_blocks,
            workers,
            rate_limits,
            history,
            versions,
            witnesses,
            mirrors,
            mut prior,
        } = setup;
        let id = key.id();
        eras::keep(&network, disk.clone());
        let (mut kept, newest) = newest_sound(&network, &*disk, versions.known)?;
        // From an older snapshot, it must not vote or write a block off before it is back here.
        prior.listed = prior.listed.max(kept.last().map_or(0, Manifest::height));
        let mut loaded = newest;
        let mut lacking = None;
        if disk.exists(torn::MARKER) {
            let blocks = Some(&stored_blocks);
            let inventory = Inventory { network: &network, disk: &*disk, history, blocks };
            let snapshots = kept.len();
            drop(loaded);
            (loaded, lacking) = inventory.newest_whole(&mut kept)?;
            if kept.len() == snapshots {
                disk.remove(torn::MARKER);
            }
        }
        let (resume, head_state, InitialState { ledger, carried, is_placeholder }) =
            match loaded.map(InitialState::of_snapshot) {
                Some((engine_state, head_state, state)) => (Some(engine_state), head_state, state),
                None => (None, Default::default(), genesis()?.into()),
            };
        let Carried { draw, catalogue, uncertified, successors } = carried;
        let store = Arc::new(BatchStore::open(disk.clone()));
        let adapter = Arc::new(EngineAdapter::default());
        let (engine, log, inbox) = launch(adapter.clone(), resume)?;

        let tip = executor::tip_of(&ledger);
        engine.see_time(tip.time);
        let awaited = ledger.coming_beacon();
        let committee = log.engine_state().committee().clone();
        let admitted = committee.members().into();
        let list = Arc::new(executor::list_of(&ledger, &log.engine_state()));
        let era = log.engine_state().era().number;
        let signal = ledger.signal_of(id);
        let progress =
            Progress { tip, era, committee, admitted, list, signal, executed_at: host.uptime() };
        let charges =
            Charges::new(rate_limits, network.params(), Challenges::new(id, host.random()));
        let chain = Chain::new(witnesses, head_state, executor::head_of(&ledger), host.uptime());
        let hearing = Hearing::open(prior, &network, &*disk);
        let mut recovery = Recovery::new(network.clone(), id, hearing, lacking, host.uptime());
        recovery.last_witnesses.replace(&network, successors);
        let context = Arc::new(Context {
            chain: Watch::new(chain),
            recovery: recovery.into(),
            notices: Notices::load(&*disk).into(),
            progress: Watch::new(progress),
            is_executing: false.into(),
            bonds: Arc::new(Bonds::of(&ledger)),
            ledger: Arc::new(RwLock::new(ledger)),
            workers: Semaphore::new(workers.max(1)),
            metrics: Metrics::default(),
            stop: CancellationToken::new(),
            me: id,
            key,
            versions,
            outdated: Watch::default(),
            network,
            host,
            disk,
            engine,
        });
        let peers = Arc::new(Peers::new(context.clone()));
        let nullifiers = NullifierStore::start(context.clone(), peers.clone(), catalogue);
        let idle = IdleStore::start(context.clone(), nullifiers.clone());
        let mempool =
            Mempool::start(context.clone(), peers.clone(), store.clone(), nullifiers.clone());
        let certifier = Certifier::new(context.clone());
        let admission = Admission::start(
            context.clone(),
            mempool.clone(),
            certifier.clone(),
            idle.clone(),
            charges,
            workers,
        );
        let archive = Archive::start(context.clone(), peers.clone(), history);
        let snapshots = Snapshots::start(
            context.clone(),
            peers.clone(),
            archive.clone(),
            store.clone(),
            nullifiers.clone(),
            kept,
        );
        let validator = Arc::new(Self {
            write_offs: WriteOffs::open(context.clone(), peers.clone(), store),
            heads: Heads::start(context.clone(), peers.clone(), mempool.clone()),
            must_rewind: Watch::default(),
            grace: Grace::start(&context, admission.clone(), mempool.clone(), peers.clone()),
            draws: Draws::start(&context, admission.clone()),
            directory: DirectoryService::start(context.clone(), archive.clone(), workers),
            gateway: GatewayKeys::start(context.clone()),
            list_signer: ListSigner::start(context.clone()),
            mint: Mint::start(context.clone(), nullifiers.clone()),
            barrier: ReadBarrier::start(context.clone(), admission.clone()),
            blocking: Blocking::start(context.clone(), peers.clone(), mirrors),
            usage: Usage::start(context.clone()),
            limits: ReadLimits::new(rate_limits),
            rush: Default::default(),
            context: context.clone(),
            endpoints,
            peers,
            mempool,
            admission,
            certifier,
            archive,
            nullifiers,
            idle,
            snapshots,
        });
        validator.draws.set(draw, awaited);
        adapter.attach(&validator);
        context.spawn(inbox::receive(validator.clone(), inbox));
        context.spawn(inbox::tick(validator.clone()));
        context.spawn(sync::torn::watch(validator.clone()));
        context.spawn(delete_notices(validator.clone()));
        let executor = Executor {
            context: context.clone(),
            mempool: validator.mempool.clone(),
            admission: validator.admission.clone(),
            grace: validator.grace.clone(),
            certifier: validator.certifier.clone(),
            archive: validator.archive.clone(),
            nullifiers: validator.nullifiers.clone(),
            idle: validator.idle.clone(),
            snapshots: validator.snapshots.clone(),
            draws: validator.draws.clone(),
            write_offs: validator.write_offs.clone(),
            heads: validator.heads.clone(),
            mint: validator.mint.clone(),
            awaits_snapshot: is_placeholder,
        };
        let stop = context.stop.clone();
        context.spawn(async move {
            executor.run(log, uncertified).await;
            stop.cancel();
        });
        Ok(validator)
    }
}

/// Deletes what witnesses have given back, once an epoch has settled since the log went on.
async fn delete_notices(validator: Arc<Validator>) {
    let Validator { context, archive, .. } = &*validator;
    context.progress.until(|_| context.engine.status().caught_up).await;
    if context.disk.exists(notices::FILE) {
        archive.newest_from(context.tip().epoch.next()).await;
        let disk = context.disk.clone();
        context.host.compute(move || disk.remove(notices::FILE)).await;
    }
}

/// The snapshots worth keeping, and the last one's state. One of another format, or of a version that is not
/// `known`, is not damaged, and stays for the release that wrote it.
pub(crate) fn newest_sound(
    network: &Network,
    disk: &dyn Disk,
    known: Version,
) -> Result<(Vec<Manifest>, Option<Loaded>), OtherRelease> {
    let mut kept = snapshot::survey(network, disk);
    while let Some(newest) = kept.last() {
        newest.version().check_known(known)?;
        if let Some(position) = newest.load(network, disk)? {
            return Ok((kept, Some(position)));
        }
        tracing::warn!(height = newest.height(), "a snapshot is damaged, and is passed over");
        kept.pop();
    }
    Ok((kept, None))
}
