//! The validator's parts, put together on any [`Host`] and [`Disk`].

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::sync::{RwLock, Semaphore};
use tokio_util::sync::CancellationToken;
use tollgate_engine::{Application, Engine, EngineState, Host, Inbox, Log, Watch};
use tollgate_protocol::{Endpoint, Epoch, Network, Timestamp, ValidatorId};

use crate::admission::charges::Charges;
use crate::admission::read_barrier::Barrier;
use crate::admission::service::Intake;
use crate::api::rpc::Limits;
use crate::application::Deputy;
use crate::context::{Context, Progress};
use crate::execution::beacon::Draws;
use crate::execution::executor::{self, Executor};
use crate::inbox;
use crate::mempool::dissemination::Spread;
use crate::metrics::Metrics;
use crate::restart::{Carried, Origin};
use crate::signing::checkpoints::Certifier;
use crate::signing::directory::Addresses;
use crate::signing::gateway::GatewayKeys;
use crate::signing::mint::Mint;
use crate::signing::validator_list::ListSigner;
use crate::storage::batches::Store;
use crate::storage::snapshot::{self, Loaded, Manifest, Position};
use crate::sync::epochs::Archive;
use crate::sync::nullifiers::Register;
use crate::sync::peers::Peers;
use crate::sync::snapshots::Snapshots;
use crate::{Allowance, Disk};

/// With no block for this long, there is no quorum, or this validator is cut off from it.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// Who a validator is, and where it runs.
pub struct Setup {
    /// The network that it serves.
    pub network: Network,
    /// Its name.
    pub id: ValidatorId,
    /// Where validators were last known to be.
    pub endpoints: Vec<Endpoint>,
    /// Its clock and threads.
    pub host: Arc<dyn Host>,
    /// Its files.
    pub disk: Arc<dyn Disk>,
    /// How many threads may check signatures at once.
    pub workers: usize,
    /// How much one line may ask for free.
    pub allowance: Allowance,
}

/// A running validator, without its sockets. [`start`](crate::start) adds those.
pub struct Validator {
    pub(crate) context: Arc<Context>,
    pub(crate) endpoints: Vec<Endpoint>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) spread: Arc<Spread>,
    pub(crate) intake: Arc<Intake>,
    pub(crate) certifier: Arc<Certifier>,
    pub(crate) archive: Arc<Archive>,
    pub(crate) register: Arc<Register>,
    pub(crate) snapshots: Arc<Snapshots>,
    pub(crate) draws: Arc<Draws>,
    pub(crate) addresses: Arc<Addresses>,
    pub(crate) gateway: Arc<GatewayKeys>,
    pub(crate) list_signer: Arc<ListSigner>,
    pub(crate) mint: Mint,
    pub(crate) barrier: Barrier,
    pub(crate) limits: Limits,
}

/// How a validator is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Status {
    /// Who it is.
    pub id: ValidatorId,
    /// It has everything that was final when it started, and is not far behind now.
    pub caught_up: bool,
    /// The newest epoch that it can show.
    pub settled_epoch: Option<Epoch>,
    /// The epoch in which traffic now falls.
    pub epoch: Epoch,
    /// When that is due to end.
    pub epoch_ends_ms: Timestamp,
    /// The last block executed.
    pub height: u64,
    /// That block's time.
    pub time_ms: Timestamp,
    /// No block has come for a while.
    pub stalled: bool,
    /// It is in the committee, and sure that it will not contradict itself.
    pub voting: bool,
    /// Whose turn it is. It changes with every block.
    pub leader: Option<ValidatorId>,
    /// Who votes.
    pub committee: Vec<ValidatorId>,
    /// Whom it has lately heard from.
    pub reachable: Vec<ValidatorId>,
}

impl Validator {
    /// Reads the disk, which blocks, and goes on from the newest sound snapshot there or else from
    /// `genesis`. `launch` starts the engine, for this application and from that engine state.
    pub fn start<O: Into<Origin>, E>(
        setup: Setup,
        genesis: impl FnOnce() -> Result<O, E>,
        launch: impl FnOnce(
            Arc<dyn Application>,
            Option<EngineState>,
        ) -> Result<(Engine, Log, Inbox), E>,
    ) -> Result<Arc<Self>, E> {
        let Setup { network, id, endpoints, host, disk, workers, allowance } = setup;
        let (kept, loaded) = newest_sound(&network, &*disk);
        let (resume, Origin { ledger, carried }) = resume_from(loaded, genesis)?;
        let Carried { draw, catalogue, uncertified } = carried;
        let store = Store::open(disk.clone());
        let deputy = Arc::new(Deputy::default());
        let (engine, log, inbox) = launch(deputy.clone(), resume)?;

        let tip = executor::tip_of(&ledger);
        let awaited = ledger.awaited_beacon();
        let committee = log.engine_state().committee().clone();
        let admitted = committee.members().into();
        let list = Arc::new(executor::list_of(&ledger, &committee));
        let progress = Progress { tip, committee, admitted, list, executed_at: host.uptime() };
        let context = Arc::new(Context {
            progress: Watch::new(progress),
            ledger: Arc::new(RwLock::new(ledger)),
            workers: Semaphore::new(workers.max(1)),
            charges: Charges::new(allowance, network.params(), host.random()),
            metrics: Metrics::default(),
            stop: CancellationToken::new(),
            me: id,
            network,
            host,
            disk,
            engine,
        });
        let peers = Arc::new(Peers::new(context.clone()));
        let register = Register::start(context.clone(), peers.clone(), catalogue);
        let spread = Spread::start(context.clone(), peers.clone(), store, register.clone());
        let certifier = Certifier::new(context.clone());
        let intake = Intake::start(context.clone(), spread.clone(), certifier.clone(), workers);
        let archive = Archive::start(context.clone(), peers.clone());
        let snapshots = Snapshots::start(
            context.clone(),
            peers.clone(),
            archive.clone(),
            spread.clone(),
            register.clone(),
            kept,
        );
        let validator = Arc::new(Self {
            draws: Draws::start(&context, intake.clone()),
            addresses: Addresses::start(context.clone(), archive.clone(), workers),
            gateway: GatewayKeys::start(context.clone()),
            list_signer: ListSigner::start(context.clone()),
            mint: Mint::new(context.clone(), register.clone()),
            barrier: Barrier::new(context.clone(), intake.clone()),
            limits: Limits::new(allowance),
            context: context.clone(),
            endpoints,
            peers,
            spread,
            intake,
            certifier,
            archive,
            register,
            snapshots,
        });
        validator.draws.set(draw, awaited);
        deputy.stand_for(&validator);
        context.spawn(inbox::receive(validator.clone(), inbox));
        context.spawn(inbox::tick(validator.clone()));
        let executor = Executor::new(validator.clone(), log);
        let stop = context.stop.clone();
        context.spawn(async move {
            executor.run(uncertified).await;
            stop.cancel();
        });
        Ok(validator)
    }

    /// How it is doing now.
    pub fn status(&self) -> Status {
        let engine = self.context.engine.status();
        let Progress { tip, executed_at, .. } = self.context.progress.get();
        Status {
            id: self.context.me,
            caught_up: engine.caught_up && self.archive.is_whole(),
            settled_epoch: self.archive.newest(),
            epoch: tip.epoch,
            epoch_ends_ms: tip.epoch_ends,
            height: tip.height,
            time_ms: tip.time,
            stalled: self.context.now() > executed_at + STALLED_AFTER,
            voting: engine.voting,
            leader: engine.leader,
            committee: engine.committee,
            reachable: engine.reachable,
        }
    }

    /// The engine that it runs on.
    pub fn engine(&self) -> &Engine {
        &self.context.engine
    }

    /// Stops it and its engine. Nothing needs saving first.
    pub async fn stop(&self) {
        self.context.stop.cancel();
        self.context.engine.stop().await;
    }
}

/// Where execution goes on from: a snapshot, or else the genesis.
pub(crate) fn resume_from<O: Into<Origin>, E>(
    loaded: Option<Loaded>,
    genesis: impl FnOnce() -> Result<O, E>,
) -> Result<(Option<EngineState>, Origin), E> {
    let Some((Position { engine_state, draw, ledger }, catalogue)) = loaded else {
        return Ok((None, genesis()?.into()));
    };
    let carried = Carried { draw, catalogue, uncertified: Vec::new() };
    Ok((Some(engine_state), Origin { ledger, carried }))
}

/// The snapshots worth keeping, and the last one's state.
pub(crate) fn newest_sound(network: &Network, disk: &dyn Disk) -> (Vec<Manifest>, Option<Loaded>) {
    let mut kept = snapshot::survey(network, disk);
    while let Some(newest) = kept.last() {
        if let Some(position) = newest.load(network, disk) {
            return (kept, Some(position));
        }
        tracing::warn!(height = newest.height(), "a snapshot is damaged, and is deleted");
        snapshot::delete(disk, newest.height());
        kept.pop();
    }
    (kept, None)
}
