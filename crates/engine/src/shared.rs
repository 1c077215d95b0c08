//! What an engine's parts have in common, and the parts that need no disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::{
    Certified, Era, EraNumber, Network, NetworkId, SecretKey, Statement, Timestamp, ValidatorId,
};

use crate::clock::{Clock, Refusals};
use crate::consensus::Marshal;
use crate::net::Mux;
use crate::signing::{Demand, Signer};
use crate::{
    Application, Block, Committee, Config, EngineState, Host, Standstill, StartError, Status, Stop,
    Subject, Timing, Watch,
};

/// With more final blocks than this still to execute, a validator is catching up.
const CAUGHT_UP_WITHIN: u64 = 128;

pub(crate) struct Shared {
    pub me: ValidatorId,
    pub identity: SecretKey,
    pub network: Network,
    /// The log that it keeps, even after the network has left that.
    pub log: NetworkId,
    /// That log's first era.
    pub origin: EraNumber,
    pub timing: Timing,
    pub host: Arc<dyn Host>,
    pub application: Arc<dyn Application>,
    pub mux: Arc<Mux>,
    pub signer: Arc<Signer>,
    /// After the last block that the application acknowledged. Everything else follows it.
    pub position: Watch<EngineState>,
    /// The height of the newest list of validators whose members were let in ahead of the log.
    pub listed: Watch<u64>,
    /// The term after which peers' votes were cast on a fork, if they were.
    pub forked_after: Watch<Option<u64>>,
    /// The committees of the floors that the marshal was given, by term. It checks each floor again, and panics if
    /// the position has left that term behind meanwhile. Each jump to a snapshot adds one or two.
    pub floor_committees: Mutex<BTreeMap<u64, Committee>>,
    pub marshal: Watch<Option<Marshal>>,
    /// The next block for the application, and the position after it.
    pub offer: Watch<Option<(Block, EngineState)>>,
    pub progress: Watch<Progress>,
    /// Finished dealings, by round and dealer, to go in this validator's next blocks.
    pub dealings: Mutex<BTreeMap<(u64, ValidatorId), Bytes>>,
    /// The newest era that it has seen certified, for the block that begins it.
    pub certified_era: Watch<Option<Certified<Era>>>,
    pub clock: Mutex<Clock>,
    pub refusals: Mutex<Refusals>,
    pub work: Notify,
    pub prunable: Watch<u64>,
    pub stopping: Watch<bool>,
    pub stopped: Watch<Option<Stop>>,
}

/// What the parts with a disk have reached. It starts over if the disk is set aside.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    /// The lowest block that can still be served.
    pub oldest: u64,
    /// The end of the unbroken run of durable final blocks.
    pub stored: u64,
    /// The highest block whose own finalization is here.
    pub finalized: u64,
    /// The highest block that at least one honest member says is final.
    pub heard: u64,
    /// How many other members say that they are voting.
    pub other_voters: usize,
    /// The first block seen with this run's recovery nonce in it.
    pub recovered: Option<u64>,
    pub standstill: Option<Standstill>,
    pub voting: bool,
    pub leader: Option<ValidatorId>,
    pub needs_snapshot: bool,
}

impl Shared {
    /// Checks the configuration, and starts the tasks that outlive any one disk.
    pub fn start(
        config: Config,
        application: Arc<dyn Application>,
    ) -> Result<Arc<Self>, StartError> {
        let Timing { busy_block, idle_block, leader_timeout } = config.timing;
        if busy_block > idle_block || idle_block >= leader_timeout {
            return Err(StartError::BadTiming);
        }
        let position =
            EngineState::resume(&config.network, &config.founding, config.resume.clone())?;
        let mux = Arc::new(Mux::new(&config));
        mux.follow(position.term(), position.involved());
        let Config { network, identity, timing, host, .. } = config;
        let me = identity.id();
        let signer =
            Signer::new(me, position.era().number, host.clone(), mux.clone(), application.clone());
        let shared = Arc::new(Self {
            me,
            identity,
            log: network.log(),
            origin: network.origin().number,
            network,
            timing,
            listed: Watch::default(),
            forked_after: Watch::default(),
            floor_committees: Mutex::default(),
            marshal: Watch::default(),
            host,
            application,
            mux,
            signer: Arc::new(signer),
            position: Watch::new(position),
            offer: Watch::default(),
            progress: Watch::default(),
            dealings: Mutex::default(),
            certified_era: Watch::default(),
            clock: Mutex::default(),
            refusals: Mutex::default(),
            work: Notify::new(),
            prunable: Watch::default(),
            stopping: Watch::default(),
            stopped: Watch::default(),
        });
        shared.spawn(shared.clone().keep_shares_open());
        shared.spawn(shared.clone().certify_eras());
        shared.spawn(shared.signer.clone().serve());
        Ok(shared)
    }

    /// The time, for making and judging blocks.
    pub fn now(&self) -> Timestamp {
        self.clock.lock().now(&*self.host)
    }

    /// Signs a statement that every validator signs of its own accord.
    pub async fn sign<T: Statement>(&self, statement: T) -> Certified<T> {
        self.sign_for(statement, Demand::Common).await
    }

    pub async fn sign_for<T: Statement>(&self, statement: T, demand: Demand) -> Certified<T> {
        let subject = Subject::of(self.network.id(), &statement);
        let signed = self.signer.sign(subject, demand).await;
        let (era, signatures) = signed.expect("every statement hashes to a point");
        Certified::in_era(if T::IS_LASTING { self.origin } else { era }, statement, signatures[0])
    }

    pub fn move_to(&self, position: EngineState) {
        self.signer.begin(position.era().number);
        self.mux.follow(position.term(), position.involved());
        if position.height() >= self.listed.get() {
            self.mux.expect(Vec::new(), Vec::new());
        }
        self.position.set(position);
    }

    pub fn status(&self) -> Status {
        let at = self.position.get();
        let progress = self.progress.get();
        let finalized = progress.finalized.max(progress.heard).max(at.height());
        // One liar can have a snapshot looked for, but must not take this validator out of service.
        let stranded = progress.needs_snapshot && finalized > at.height();
        Status {
            caught_up: progress.recovered.is_some_and(|height| height <= at.height())
                && finalized - at.height() <= CAUGHT_UP_WITHIN
                && !stranded,
            has_rejoined: progress.recovered.is_some(),
            standstill: progress.standstill,
            voting: progress.voting,
            voters: progress.other_voters + usize::from(progress.voting),
            needs_snapshot: progress.needs_snapshot,
            lacks_floor: self.marshal.read(Option::is_some) && progress.stored < at.height(),
            acknowledged: at.height(),
            finalized,
            committee: at.committee().members().to_vec(),
            signers: at.keys().holders().members().to_vec(),
            handover: at.handover(),
            leader: progress.leader,
            reachable: self.mux.reachable(),
        }
    }

    /// Keeps the first reason given.
    pub fn finish(&self, why: Stop) {
        self.stopping.set(true);
        self.stopped.update(|stopped| {
            stopped.get_or_insert(why);
        });
    }

    /// Runs a task until the engine stops, and stops the engine if the task panics.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let shared = self.clone();
        self.host.spawn(Box::pin(async move {
            tokio::select! {
                biased;
                () = shared.stopping.until(|stopping| *stopping) => {}
                Err(panic) = std::panic::AssertUnwindSafe(task).catch_unwind() => {
                    shared.finish(Stop::Failed(crate::failure::panic_text(&*panic)));
                }
            }
        }));
    }

    /// The next era's are opened as soon as they are dealt, so that signing does not pause for that.
    async fn keep_shares_open(self: Arc<Self>) {
        let mut open = None;
        loop {
            let unopened = |at: &EngineState| {
                let mut keys = [at.keys()].into_iter().chain(at.next_keys());
                keys.find(|keys| Some(keys.era) > open).cloned()
            };
            let keys = self.position.find(unopened).await;
            let identity = self.identity.clone();
            let ring = self.host.compute(move || keys.open(&identity)).await;
            open = Some(ring.era);
            self.signer.add_ring(Arc::new(ring));
        }
    }

    /// At each era's end, has the old key certify the next. Validators that hold no share of it collect the parts.
    async fn certify_eras(self: Arc<Self>) {
        loop {
            let at = self.position.find(|at| at.seated().map(|_| at.clone())).await;
            let height = at.height();
            let certify = async {
                let draft = self.host.compute(move || at.draft_era()).await;
                let era = self.application.complete_era(draft.expect("it is seated")).await;
                // Old copies of a quorum's disks must not give an era a second successor.
                if self.network.digest_of(era.number).is_none_or(|known| known == era.digest()) {
                    self.certified_era.set(Some(self.sign(era).await));
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.position.until(|at| at.height() != height) => {}
                () = certify => {}
            }
        }
    }
}
