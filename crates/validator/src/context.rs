//! What every part of a running validator shares.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tokio::sync::{RwLock, Semaphore};
use tokio_util::sync::CancellationToken;
use tollgate_engine::{Committee, Engine, Host, Watch};
use tollgate_ledger::Ledger;
use tollgate_protocol::{
    Certified, Checkpoint, EraNumber, Network, SecretKey, Statement, UnknownVersion, UpgradeNotice,
    ValidatorId, ValidatorList, Version,
};

use crate::execution::bonds::Bonds;
use crate::head::chain::Chain;
use crate::head::notices::Notices;
use crate::metrics::Metrics;
use crate::recovery::machine::{Files, Recovery, View};
use crate::recovery::phase::Standing;
use crate::storage::disk::Disk;
use crate::wire::message::PeerMessage;

pub struct Context {
    pub network: Network,
    pub me: ValidatorId,
    pub key: SecretKey,
    pub versions: Versions,
    /// Set when the network has switched to rules that this validator does not know.
    pub outdated: Watch<Option<UnknownVersion>>,
    pub host: Arc<dyn Host>,
    pub disk: Arc<dyn Disk>,
    pub engine: Engine,
    /// Only the executor writes. Readers wait as tasks, so a long block stalls no thread.
    pub ledger: Arc<RwLock<Ledger>>,
    pub bonds: Arc<Bonds>,
    pub progress: Watch<Progress>,
    /// Whether the executor has a final block and all its batches, and so waits for no peer.
    pub is_executing: AtomicBool,
    /// It is a moment ahead of `progress`.
    pub chain: Watch<Chain>,
    /// Lock it before `chain`.
    pub recovery: parking_lot::Mutex<Recovery>,
    pub notices: parking_lot::Mutex<Notices>,
    /// A permit for each thread that may check signatures.
    pub workers: Semaphore,
    pub metrics: Metrics,
    pub stop: CancellationToken,
}

/// The protocol versions that a validator has, and wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The newest whose rules it has. Only a test has reason to name another than [`Version::NEWEST`].
    pub known: Version,
    /// The newest that it signals, if it knows that.
    pub wanted: Version,
}

impl Default for Versions {
    fn default() -> Self {
        Self { known: Version::NEWEST, wanted: Version::NEWEST }
    }
}

impl Versions {
    /// What it tells the others that it is ready for.
    pub fn signalled(self) -> Version {
        self.known.min(self.wanted)
    }
}

/// How far the executor has come.
#[derive(Clone)]
pub struct Progress {
    pub tip: Checkpoint,
    /// The era whose keys it signs with. The network may know a later one.
    pub era: EraNumber,
    /// Who votes on the next block.
    pub committee: Committee,
    /// The members and the nominees: those who may put batches in the log.
    pub admitted: Arc<[ValidatorId]>,
    /// The committee, as nodes are to be told of it.
    pub list: Arc<ValidatorList>,
    /// The newest protocol version that the ledger counts this validator as ready for.
    pub signal: Version,
    /// When the tip was executed, by [`Host::uptime`].
    pub executed_at: Duration,
}

impl Context {
    /// Runs a task until it ends or the validator stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let stop = self.stop.clone();
        self.host.spawn(Box::pin(async move {
            stop.run_until_cancelled(task).await;
        }));
    }

    /// Returns only if this validator knows a version that is in force. Otherwise the validator stops,
    /// since it could only vote for what it cannot check, and answer from a state that has stood still.
    pub async fn require(&self, version: Version) {
        if let Err(unknown) = version.check_known(self.versions.known) {
            self.outdated.set(Some(unknown));
            self.engine.stop().await;
            self.stop.cancel();
            std::future::pending().await
        }
    }

    /// Where it stands, leaving aside the epochs that it may lack.
    pub fn standing(&self) -> Standing {
        self.recover(|recovery, view| recovery.phase(view, Files::default()).standing())
    }

    /// Shows its recovery the present moment.
    pub fn recover<T>(&self, step: impl FnOnce(&mut Recovery, View) -> T) -> T {
        let engine = &self.engine.status();
        let now = self.now();
        let since_last_block =
            now.saturating_sub(self.progress.read(|progress| progress.executed_at));
        let is_admitted = self.is_admitted(self.me);
        let recovery = &mut *self.recovery.lock();
        self.chain.read(|chain| {
            step(recovery, View { now, engine, chain, since_last_block, is_admitted })
        })
    }

    /// Waits until a quorum of witnesses has cosigned this log up to a height.
    pub async fn cosigned(&self, height: u64) {
        self.chain.until(|chain| chain.cosigned() >= height).await;
    }

    /// The same, up to the last block that has been executed by now.
    pub async fn tip_cosigned(&self) {
        self.cosigned(self.chain.read(|chain| chain.tip().height())).await;
    }

    /// Has the committee certify something that follows from the blocks executed so far.
    pub async fn sign<T: Statement>(&self, statement: T) -> Certified<T> {
        self.tip_cosigned().await;
        self.engine.sign(statement).await
    }

    /// What to signal in a block. An idle block has no payload, so nothing is said twice.
    pub fn signal(&self) -> Option<Version> {
        self.progress.read(|progress| {
            let signal = self.versions.signalled().max(progress.tip.version);
            (signal != progress.signal).then_some(signal)
        })
    }

    /// What its operator should be told of a coming switch.
    pub fn upgrade_notice(&self) -> Option<UpgradeNotice> {
        UpgradeNotice::for_validator(self.versions.known, &self.tip(), self.network.params())
    }

    pub fn now(&self) -> Duration {
        self.host.uptime()
    }

    pub fn random(&self) -> u128 {
        let bytes = self.host.random();
        u128::from_le_bytes(std::array::from_fn(|place| bytes[place]))
    }

    pub fn tip(&self) -> Checkpoint {
        self.progress.read(|progress| progress.tip)
    }

    pub fn committee(&self) -> Committee {
        self.progress.read(|progress| progress.committee.clone())
    }

    /// Whether this is a member or a nominee. An evicted founder can still connect, because network
    /// files name it.
    pub fn is_admitted(&self, id: ValidatorId) -> bool {
        self.progress.read(|progress| progress.admitted.contains(&id))
    }

    /// Whether the executor is working through old blocks, and not just a moment behind new ones.
    pub fn is_behind(&self) -> bool {
        const MOMENT_BLOCKS: u64 = 8;
        let status = self.engine.status();
        !status.caught_up || status.finalized > status.acknowledged + MOMENT_BLOCKS
    }

    pub async fn reach(&self, height: u64) {
        self.progress.until(|progress| progress.tip.height >= height).await;
    }

    /// The other members of the committee, and the candidates that follow the log.
    pub fn peers(&self) -> Vec<ValidatorId> {
        let status = self.engine.status();
        let mut peers = [status.committee, status.reachable].concat();
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|peer| *peer != self.me);
        peers
    }

    pub fn send(&self, to: &[ValidatorId], message: &PeerMessage) {
        self.engine.send(to, message.encode());
    }
}
