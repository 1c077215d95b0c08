//! A running validator's parts, and its status.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tollgate_engine::{Engine, HandoverStep, Watch};
use tollgate_protocol::{
    Endpoint, Epoch, EraNumber, ProofOfWork, Rivals, Timestamp, UnknownVersion, UpgradeNotice,
    ValidatorId, Version, WitnessId,
};

use crate::admission::grace::Grace;
use crate::admission::rate_limits::ReadLimits;
use crate::admission::read_barrier::ReadBarrier;
use crate::admission::service::Admission;
use crate::api::rush::Rush;
use crate::context::Context;
use crate::execution::beacon::Draws;
use crate::execution::write_off::WriteOffs;
use crate::head::chain::Chain;
use crate::head::service::Heads;
use crate::mempool::dissemination::Mempool;
use crate::recovery::machine::Files;
use crate::recovery::phase::{Phase, Standing};
use crate::signing::blocking::Blocking;
use crate::signing::checkpoints::Certifier;
use crate::signing::directory::DirectoryService;
use crate::signing::gateway::GatewayKeys;
use crate::signing::mint::Mint;
use crate::signing::validator_list::ListSigner;
use crate::sync::epochs::Archive;
use crate::sync::idle::IdleStore;
use crate::sync::nullifiers::NullifierStore;
use crate::sync::peers::Peers;
use crate::sync::snapshots::Snapshots;
use crate::timers;

/// A running validator, without its sockets. [`start`](crate::start) adds those.
pub struct Validator {
    pub(crate) context: Arc<Context>,
    pub(crate) endpoints: Vec<Endpoint>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) mempool: Arc<Mempool>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) grace: Arc<Grace>,
    pub(crate) certifier: Arc<Certifier>,
    pub(crate) archive: Arc<Archive>,
    pub(crate) nullifiers: Arc<NullifierStore>,
    pub(crate) idle: Arc<IdleStore>,
    pub(crate) snapshots: Arc<Snapshots>,
    pub(crate) write_offs: Arc<WriteOffs>,
    pub(crate) heads: Arc<Heads>,
    pub(crate) must_rewind: Watch<bool>,
    pub(crate) draws: Arc<Draws>,
    pub(crate) directory: Arc<DirectoryService>,
    pub(crate) blocking: Arc<Blocking>,
    pub(crate) usage: Arc<crate::usage::Usage>,
    pub(crate) gateway: Arc<GatewayKeys>,
    pub(crate) list_signer: Arc<ListSigner>,
    pub(crate) mint: Arc<Mint>,
    pub(crate) barrier: Arc<ReadBarrier>,
    pub(crate) limits: ReadLimits,
    pub(crate) rush: Rush,
}

/// How a validator is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Status {
    /// Who it is.
    pub id: ValidatorId,
    /// `gathering`, `fetching`, `replaying`, `ready` or `needs_operator`.
    pub phase: &'static str,
    /// Where it stands within that.
    pub standing: Standing,
    /// What that means, unless all is well.
    pub problem: Option<String>,
    /// It has everything that was final when it started, and is not far behind now.
    pub caught_up: bool,
    /// It still lacks old epochs or old nullifiers, so its disk cannot stand in for another's yet.
    pub backfilling: bool,
    /// The newest epoch that it can show.
    pub settled_epoch: Option<Epoch>,
    /// The epoch in which traffic now falls.
    pub epoch: Epoch,
    /// When that is due to end.
    pub epoch_ends_ms: Timestamp,
    /// The era of the last block executed.
    pub era: EraNumber,
    /// The step of the change to the next, if one is under way.
    pub handover: Option<HandoverStep>,
    /// Two eras that both follow the newest that it knows.
    pub rivals: Option<Rivals>,
    /// The last block executed.
    pub height: u64,
    /// The highest block that it knows the log to have reached.
    pub known_height: u64,
    /// The last block that a quorum of the witnesses has cosigned. With none appointed, it is `height`.
    pub cosigned_height: u64,
    /// Who is appointed.
    pub witnesses: Vec<WitnessStatus>,
    /// The last block's time.
    pub time_ms: Timestamp,
    /// No block has come for a while.
    pub stalled: bool,
    /// It is in the committee, and sure that it will not contradict itself.
    pub voting: bool,
    /// Whose turn it is. It changes with every block.
    pub leader: Option<ValidatorId>,
    /// The members of the era. One that leaves is needed until the next has begun.
    pub committee: Vec<ValidatorId>,
    /// Whom it has lately heard from.
    pub reachable: Vec<ValidatorId>,
    /// The protocol version in force.
    pub version: Version,
    /// The first epoch of the next, if a switch is announced.
    pub upgrade_at: Option<Epoch>,
    /// The newest that this validator knows.
    pub known_version: Version,
    /// Whether it must be upgraded before that switch.
    pub upgrade: Option<UpgradeNotice>,
}

/// One witness, as a validator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct WitnessStatus {
    /// Who it is.
    pub id: WitnessId,
    /// The last block that it has cosigned since this validator started, or zero.
    pub height: u64,
}

impl Validator {
    /// For load tests: takes some proofs of work though they solve nothing. Each must still be fresh and unused.
    pub fn excuse_work(&self, is_excused: fn(&ProofOfWork) -> bool) {
        self.admission.charges.challenges.is_excused.get_or_init(|| is_excused);
    }

    /// Where it stands now.
    pub fn standing(&self) -> Standing {
        self.phase().standing()
    }

    pub(crate) fn phase(&self) -> Phase {
        let files = Files {
            lacks_recent_epochs: !self.archive.has_recent(),
            lacks_copy_key: !self.heads.has_copy_key(),
        };
        self.context.recover(|recovery, view| recovery.phase(view, files))
    }

    /// How it is doing now.
    pub fn status(&self) -> Status {
        let engine = self.context.engine.status();
        let tip = self.context.tip();
        let phase = self.phase();
        let standing = phase.standing();
        let problem = self.context.recovery.lock().problem(phase);
        let (known_height, since_last_block) =
            self.context.recover(|recovery, view| (recovery.known_height(), view.since_last_block));
        let witnesses = |chain: &Chain| {
            let appointed = chain.tip().witnesses.iter();
            appointed.map(|id| WitnessStatus { id, height: chain.height_of(id) }).collect()
        };
        Status {
            id: self.context.me,
            phase: phase.name(),
            standing,
            problem: problem.or_else(|| self.time_problem(since_last_block, &engine)),
            caught_up: standing.is_caught_up(),
            known_height: known_height.max(engine.finalized),
            cosigned_height: self.context.chain.read(Chain::cosigned).min(tip.height),
            witnesses: self.context.chain.read(witnesses),
            backfilling: !self.is_whole() || self.archive.is_backfilling(),
            settled_epoch: self.archive.newest(),
            epoch: tip.epoch,
            epoch_ends_ms: tip.epoch_ends,
            era: self.context.progress.read(|progress| progress.era),
            handover: engine.handover,
            rivals: self.context.network.rivals(),
            height: tip.height,
            time_ms: tip.time,
            stalled: since_last_block > timers::STALLED_AFTER,
            voting: engine.voting,
            leader: engine.leader,
            committee: engine.signers,
            reachable: engine.reachable,
            version: tip.version,
            upgrade_at: tip.upgrade_at,
            known_version: self.context.versions.known,
            upgrade: self.context.upgrade_notice(),
        }
    }

    /// While a member is away, the log may need the vote of one whose clock is slow, and then keeps that clock's time.
    fn time_problem(
        &self,
        since_last_block: Duration,
        engine: &tollgate_engine::Status,
    ) -> Option<String> {
        let Context { host, me, .. } = &*self.context;
        let is_away = |member| member != me && !engine.reachable.contains(member);
        let age = Duration::from_millis(host.now().ms_since(self.context.tip().time));
        let lag = age.saturating_sub(since_last_block);
        (lag > timers::SLOW_LOG && engine.committee.iter().any(is_away)).then(|| {
            format!(
                "a member is away, and the ledger's time is {} s behind this clock: check every validator's clock",
                lag.as_secs()
            )
        })
    }

    /// Why it has stopped, if that was for a protocol version that it does not know.
    pub fn outdated(&self) -> Option<UnknownVersion> {
        self.context.outdated.get()
    }

    /// Whether all of the network's history is on its disk.
    pub(crate) fn is_whole(&self) -> bool {
        self.archive.is_whole() && self.nullifiers.is_whole()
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
