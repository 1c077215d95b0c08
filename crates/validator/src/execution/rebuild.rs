//! Makes again the files that a restarted network inherited, on a disk that was restored from before the restart.
//!
//! A handover names epochs and nullifiers that the old log's last blocks made. If every disk is older than those, only
//! the witnesses' copies of the old log have them. So a validator replays that log from its own last snapshot of it.
//! It keeps an epoch only if the ledger has its root, and a segment only if the handover has its digest.
//!
//! The work is to do for as long as its [`workspace`] exists, so a kill only starts it again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tollgate_engine::{BlockCopy, Founding, Replay, Watch};
use tollgate_ledger::Ledger;
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::rpc::{Reply, Response, RpcError};
use tollgate_protocol::{
    Digest, Epoch, Network, ReturnedCopies, Signed, Version, WitnessId, Witnesses,
};

use crate::assembly::{newest_sound, resume_from};
use crate::context::Context;
use crate::execution::executor::tip_of;
use crate::execution::replay::{Replayer, Step};
use crate::execution::restart::{Carried, Handover, InitialState};
use crate::head::copies::{self, Opened, Pieces};
use crate::head::returns::{MAX_GUEST_BYTES, Need, Returns};
use crate::storage::batches::BatchStore;
use crate::storage::disk::{
    Disk, FOUNDING_FILE, Folder, INITIAL_STATE_FILE, NOTES_DIR, SNAPSHOTS_DIR,
};
use crate::storage::epoch::Settled;
use crate::storage::epoch_files::EpochFiles;
use crate::storage::secrets;
use crate::storage::segment::{Damaged, Segment};
use crate::storage::torn::Inventory;
use crate::sync::epochs::History;
use crate::validator::Validator;
use crate::wire::batch::Batch;
use crate::wire::message::Span;

/// For the next block, while the new log runs. Meanwhile no inherited epoch is called pruned.
const COPIES_TIMEOUT: Duration = Duration::from_secs(600);
/// The same once only certificates are lacking, which the new committee can give too.
const CERTIFICATES_TIMEOUT: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_secs(1);

/// Where witnesses leave their copies of the ended log.
#[derive(Default)]
pub struct EndedLog {
    /// The first block that is lacking.
    wanted: Watch<Option<u64>>,
    /// The lists of those who may have it.
    witnesses: Watch<Vec<Witnesses>>,
    /// Callers that none of those lists names. See [`Returns::guests`].
    guests: Watch<BTreeSet<WitnessId>>,
    pieces: Pieces,
    returned: Watch<BTreeMap<WitnessId, Vec<Vec<u8>>>>,
}

/// A rebuild that is to do.
pub struct Rebuild {
    /// The network as it was before the restart.
    ended: Network,
    handover: Handover,
    history: History,
    live: Folder,
    /// The ended log's folder, with the workspace for its segments.
    old: Arc<Folder>,
    workspace: PathBuf,
}

/// A rebuild that is under way.
struct Progress {
    replayer: Replayer,
    store: BatchStore,
    /// What a witness gave last.
    blocks: Vec<BlockCopy>,
    batches: BTreeMap<Digest, Batch>,
    /// The block that settled each epoch.
    settled_at: BTreeMap<Epoch, u64>,
    has_flushed: bool,
    lacking_since: Duration,
}

/// How long first certificates are waited for, before the new committee gives others.
struct Recall {
    deadline: Duration,
    is_answered: bool,
}

/// Why a replay ended too soon.
enum Failure {
    /// Its blocks were not all on the log that the handover ends.
    WrongBranch(String),
    Other(String),
}

impl From<String> for Failure {
    fn from(why: String) -> Self {
        Self::Other(why)
    }
}

/// It has hard links to the old snapshot's segments, which the new log would prune.
pub fn workspace(network: &Network) -> String {
    format!("{NOTES_DIR}/rebuild-{:.12}", network.log())
}

impl Recall {
    fn new(now: Duration) -> Self {
        Self { deadline: now + COPIES_TIMEOUT, is_answered: false }
    }

    /// A witness has given the blocks, so what they lack is hardly worth a wait.
    fn answer(&mut self, now: Duration) {
        if !std::mem::replace(&mut self.is_answered, true) {
            self.deadline = now + CERTIFICATES_TIMEOUT;
        }
    }

    /// Silence counts only while the new log runs.
    fn is_over(&mut self, now: Duration, has_rejoined: bool) -> bool {
        if !self.is_answered && !has_rejoined {
            *self = Self::new(now);
        }
        now >= self.deadline
    }
}

impl EndedLog {
    /// Answers [`Request::ReturnEndedLog`](tollgate_protocol::rpc::Request::ReturnEndedLog).
    pub fn take(&self, context: &Context, piece: Option<&Signed<ReturnedCopies>>) -> Reply {
        let wanted = self.wanted.get();
        let Some(signed) = piece.filter(|_| wanted.is_some()) else {
            return Ok(Response::Behind(wanted));
        };
        let network = &context.network;
        let witness: WitnessId = signed.signer();
        let piece = signed.verify(network.id()).ok().filter(|piece| piece.to == context.me);
        let piece = piece.ok_or(RpcError::Forbidden)?;
        if !self.names(witness) && (piece.offset > MAX_GUEST_BYTES || !self.admit_guest(witness)) {
            return Err(RpcError::Forbidden);
        }
        if let Some(copies) = self.pieces.assemble(witness, piece) {
            self.returned.update(|returned| returned.insert(witness, copies));
        }
        Ok(Response::Shown)
    }

    fn names(&self, witness: WitnessId) -> bool {
        self.witnesses.read(|lists| lists.iter().any(|list| list.contains(witness)))
    }

    fn admit_guest(&self, witness: WitnessId) -> bool {
        self.guests.update(|guests| {
            if guests.len() < Witnesses::MAX {
                guests.insert(witness);
            }
            guests.contains(&witness)
        })
    }

    /// What witnesses have given since the last call. It waits a little for some.
    async fn collect(&self, context: &Context) -> BTreeMap<WitnessId, Vec<Vec<u8>>> {
        context.host.within(TICK, self.returned.until(|all| !all.is_empty())).await;
        self.returned.update(std::mem::take)
    }
}

impl Rebuild {
    /// Sets the ended log's segments aside, if this disk lacks what that log made. Call it before the validator starts.
    pub fn prepare(
        network: &Network,
        data: &Path,
        history: History,
        handover: impl FnOnce() -> Option<Handover>,
    ) -> Result<Option<Self>, FileError> {
        let Some(ended) = network.before_restart() else { return Ok(None) };
        let live = Folder::of(network, data);
        let workspace = live.path(&workspace(network));
        let old = Arc::new(Folder::of(&ended, data).with_history_in(&workspace));
        let is_begun = workspace.exists();
        let has_old_log = old.exists(FOUNDING_FILE) || !old.list(SNAPSHOTS_DIR).is_empty();
        let is_old = has_old_log && live.list(SNAPSHOTS_DIR).is_empty();
        let handover = (is_begun || is_old).then(handover).flatten();
        let Some(handover) = handover else {
            fs::remove_dir_all(workspace).ok();
            return Ok(None);
        };
        let rebuild = Self { ended, handover, history, live, old, workspace };
        if !is_begun && !rebuild.is_needed() {
            return Ok(None);
        }
        rebuild.link_segments().inspect_err(|_| _ = fs::remove_dir_all(&rebuild.workspace))?;
        Ok(Some(rebuild))
    }

    pub async fn run(self, validator: Arc<Validator>) {
        tracing::warn!("this disk is from before the restart, so the old log's end is replayed");
        let this = Arc::new(self);
        let mut doubted = 0;
        let outcome = loop {
            let mut returns = Returns::default();
            let outcome = this.replay(&validator, &mut returns, doubted).await;
            let reached = validator.ended_log.wanted.get().unwrap_or(0);
            let is_misled =
                returns.has_taken_alone && matches!(outcome, Err(Failure::WrongBranch(_)));
            if !is_misled || reached <= doubted {
                break outcome;
            }
            tracing::warn!(
                "one witness gave blocks that a restore had dropped, so the replay begins again"
            );
            doubted = reached;
        };
        match outcome {
            Ok(()) => tracing::info!("the old log's end is replayed"),
            Err(Failure::WrongBranch(why) | Failure::Other(why)) => tracing::error!(
                "the old log cannot be replayed, since {why}; its last epochs and notes must come from a peer or a later backup"
            ),
        }
        validator.ended_log.wanted.set(None);
        validator.ended_log.returned.set(BTreeMap::new());
        validator.context.host.compute(move || fs::remove_dir_all(&this.workspace).ok()).await;
    }

    fn link_segments(&self) -> Result<(), FileError> {
        files::create_folder(&self.old.path(NOTES_DIR))?;
        for span in self.live.list(NOTES_DIR).iter().filter_map(|name| Span::parse(name)) {
            let link = self.old.path(&span.file());
            if !link.exists() {
                files::link(&self.live.path(&span.file()), &link).map_err(FileError::at(&link))?;
            }
        }
        Ok(())
    }

    /// The newest inherited epoch that is not in the handover itself.
    fn last_epoch(&self) -> Option<Epoch> {
        let mut newest_first =
            std::iter::successors(self.handover.checkpoint.settled, |it| it.previous());
        newest_first.find(|&epoch| !self.handover.carried.has(epoch))
    }

    /// It blocks.
    fn is_needed(&self) -> bool {
        let mut segments = self.handover.carried.catalogue.segments.iter();
        segments.any(|segment| segment.read_index(&self.live).is_none())
            || self.last_epoch().is_some_and(|epoch| !self.live.exists(&EpochFiles::name(epoch)))
    }

    /// Up to the `doubted` height it takes only blocks on which enough witnesses agree.
    async fn replay(
        self: &Arc<Self>,
        validator: &Validator,
        returns: &mut Returns,
        doubted: u64,
    ) -> Result<(), Failure> {
        let context = &validator.context;
        let this = self.clone();
        let mut progress = context.host.compute(move || this.open()).await?;
        loop {
            let this = self.clone();
            let shared = context.clone();
            let step;
            (step, progress) =
                context.host.compute(move || (this.step(&shared, &mut progress), progress)).await;
            self.keep_epochs(validator, &mut progress.replayer.carried, false).await?;
            let tip = tip_of(&progress.replayer.ledger);
            let has_all = progress.has_flushed && tip.settled >= self.last_epoch();
            if has_all && progress.replayer.carried.uncertified.is_empty() {
                return Ok(());
            }
            let is_at_end = tip.height >= self.handover.checkpoint.height;
            if step? == Step::Executed && !is_at_end {
                continue;
            }
            let this = self.clone();
            let holds_epochs = !progress.replayer.carried.uncertified.is_empty();
            if !holds_epochs && !context.host.compute(move || this.is_needed()).await {
                return Ok(());
            }
            let timeout = if has_all { CERTIFICATES_TIMEOUT } else { COPIES_TIMEOUT };
            // Era 0 names none, and a restart may name others.
            let witnesses = vec![
                progress.replayer.head_state.appointed.clone().unwrap_or_default(),
                self.ended.newest_era().witnesses.clone(),
                context.network.origin().witnesses.clone(),
            ];
            let has_witnesses = witnesses.iter().any(|list| !list.is_empty());
            validator.ended_log.witnesses.set(witnesses);
            let lacking = tip.height + 1;
            if validator.ended_log.wanted.update(|wanted| wanted.replace(lacking)) != Some(lacking)
                || !context.engine.status().has_rejoined
            {
                progress.lacking_since = context.now();
            }
            if is_at_end || !has_witnesses || context.now() > progress.lacking_since + timeout {
                if has_witnesses {
                    self.recall_certificates(validator, &mut progress).await?;
                }
                let certify = self.keep_epochs(validator, &mut progress.replayer.carried, true);
                context.host.within(COPIES_TIMEOUT, certify).await.transpose()?;
                return has_all
                    .then_some(())
                    .ok_or(format!("no witness gives its block {lacking}").into());
            }
            self.take_copies(validator, returns, &mut progress, lacking, doubted).await?;
        }
    }

    /// It blocks.
    fn open(&self) -> Result<Box<Progress>, String> {
        let (mut kept, _) = newest_sound(&self.ended, &*self.old, Version::NEWEST)
            .map_err(|why| why.to_string())?;
        let folder = self.old.path(crate::config::ENGINE);
        let inventory = Inventory {
            network: &self.ended,
            disk: &*self.old,
            epochs: &self.live,
            history: self.history,
            blocks: None,
        };
        let loaded = inventory.newest_whole(&mut kept).map_err(|why| why.to_string())?;
        let head_state = loaded.as_ref().map(|(position, _)| position.head_state.clone());
        let founding = self.old.read(FOUNDING_FILE, 0, usize::MAX);
        let founding = founding.and_then(|bytes| Founding::from_bytes(&bytes).ok());
        let genesis = || {
            let initial = founding.as_ref().and_then(|founding| self.initial_state(founding));
            initial.ok_or("this disk has no whole snapshot of it")
        };
        let (resume, InitialState { ledger, carried, .. }) = resume_from(loaded, genesis)?;
        if ledger.version().is_retired() {
            return Err(
                "it is of protocol version 2, which release a99c1319 was the last to run".into()
            );
        }
        let open = || match resume {
            Some(position) => Replay::after(&self.ended, position, &folder),
            None => Replay::open(&self.ended, &founding.expect("it was just read"), None, &folder),
        };
        // The engine's storage brings its own runtime, which cannot start inside the validator's.
        let log = std::thread::scope(|threads| threads.spawn(open).join());
        let log = log.expect("it does not panic").map_err(|why| why.to_string())?;
        let log = (log, head_state.unwrap_or_default());
        Ok(Box::new(Progress {
            replayer: Replayer::new(&self.ended, self.old.clone(), ledger, carried, log),
            store: BatchStore::open(self.old.clone()),
            blocks: Vec::new(),
            batches: BTreeMap::new(),
            settled_at: BTreeMap::new(),
            has_flushed: false,
            lacking_since: Duration::ZERO,
        }))
    }

    /// What the ended log began from, if this disk has it. It blocks.
    fn initial_state(&self, founding: &Founding) -> Option<InitialState> {
        if self.ended.origin().restart.is_some() {
            let handover = fs::File::open(self.old.path(INITIAL_STATE_FILE)).ok()?;
            return InitialState::inherit(&self.ended, handover).ok();
        }
        let began_empty = founding.base().is_none() && self.ended.genesis().snapshot.is_none();
        began_empty.then(|| Ledger::new(&self.ended).into())
    }

    /// Executes the next block, and writes the segments once all their epochs are over. It blocks.
    fn step(&self, context: &Context, progress: &mut Progress) -> Result<Step, String> {
        let Progress { replayer, store, blocks, batches, settled_at, has_flushed, .. } = progress;
        let damaged = |Damaged(segment): Damaged| format!("{} is damaged", segment.span.file());
        replayer.log.extend(blocks);
        if let Some(block) = replayer.log.peek() {
            replayer.pledges.add_returned(&self.ended, block, &context.notices.lock());
        }
        let batch = |digest| batches.get(&digest).cloned().or_else(|| store.read(digest, 0).pop());
        let step = replayer.step(batch).map_err(damaged)?;
        if let Some(settled) = replayer.carried.uncertified.last() {
            settled_at.entry(settled.epoch()).or_insert(tip_of(&replayer.ledger).height);
        }
        let wanted = &self.handover.carried.catalogue;
        if !*has_flushed && tip_of(&replayer.ledger).epoch >= wanted.flushed {
            *has_flushed = true;
            let mut flushed = replayer.ledger.snapshot().flush_nullifiers();
            // An era may have begun later in this epoch.
            flushed.keysets = wanted.keysets.clone();
            let made = replayer.carried.catalogue.extend(&*self.old, flushed).map_err(damaged)?;
            for segment in made.segments.iter().filter(|made| wanted.segments.contains(made)) {
                self.install(segment).map_err(|why| why.to_string())?;
            }
        }
        Ok(step)
    }

    /// The replay may still read the segment, so it stays in the workspace too.
    fn install(&self, segment: &Segment) -> io::Result<()> {
        if segment.is_whole(&self.live) || !segment.is_whole(&*self.old) {
            return Ok(());
        }
        let draft = self.old.path(&format!("{NOTES_DIR}/outgoing"));
        files::remove(&draft).ok();
        files::link(&self.old.path(&segment.span.file()), &draft)?;
        files::rename(&draft, &self.live.path(&segment.span.file()))
    }

    /// Stores the replayed epochs whose first certificates are found, and with `may_certify` the rest too.
    async fn keep_epochs(
        &self,
        Validator { context, archive, .. }: &Validator,
        replayed: &mut Carried,
        may_certify: bool,
    ) -> Result<(), Failure> {
        for settled in std::mem::take(&mut replayed.uncertified) {
            let epoch = settled.epoch();
            let root = context.ledger.read().await.roots().get(epoch.0 as usize).copied();
            if Some(epoch) > self.last_epoch() || self.handover.carried.has(epoch) {
                continue;
            } else if root != Some(settled.summary.root()) {
                let why = format!("it settles epoch {epoch} otherwise than the handover");
                return Err(Failure::WrongBranch(why));
            }
            let mut found = archive.summaries(epoch, 1);
            let summary = match found.pop_if(|found| *found.unverified() == settled.summary) {
                Some(first) => first,
                None if may_certify => context.sign(settled.summary.clone()).await,
                None => {
                    replayed.uncertified.push(settled);
                    continue;
                }
            };
            let (settlement, draw) = settled.into_parts();
            archive.store(Arc::new(Settled::of(summary, settlement, draw))).await;
        }
        Ok(())
    }

    /// An epoch's certificate is in the copies of the blocks that follow its settlement. Nobody was asked for those
    /// if this disk has the blocks, as a torn backup does.
    async fn recall_certificates(
        &self,
        validator: &Validator,
        progress: &mut Progress,
    ) -> Result<(), Failure> {
        let Validator { context, ended_log, .. } = validator;
        let mut recall = Recall::new(context.now());
        while let Some(oldest) = progress.replayer.carried.uncertified.first()
            && let Some(&height) = progress.settled_at.get(&oldest.epoch())
            && !recall.is_over(context.now(), context.engine.status().has_rejoined)
        {
            ended_log.wanted.set(Some(height));
            for sealed in ended_log.collect(context).await.into_values() {
                // Without the key, no answer can be better.
                let opened = self.open_copies(context, sealed).await;
                if opened.is_none_or(|(blocks, _)| !blocks.is_empty()) {
                    recall.answer(context.now());
                }
            }
            self.keep_epochs(validator, &mut progress.replayer.carried, false).await?;
        }
        Ok(())
    }

    /// It takes back their notices too. `None` if this disk lacks the key.
    async fn open_copies(&self, context: &Arc<Context>, sealed: Vec<Vec<u8>>) -> Option<Opened> {
        let shared = context.clone();
        let old = self.old.clone();
        let log = self.ended.log();
        let open = move || {
            let secret = secrets::load_from(&*old, &shared.key, log, secrets::DIRECTORY)?;
            Some(copies::open(&shared, copies::key_of(&secret), sealed, drop))
        };
        context.host.compute(open).await
    }

    /// Waits a little for witnesses' copies.
    async fn take_copies(
        &self,
        Validator { context, ended_log, .. }: &Validator,
        returns: &mut Returns,
        progress: &mut Progress,
        height: u64,
        doubted: u64,
    ) -> Result<(), Failure> {
        for (witness, sealed) in ended_log.collect(context).await {
            let opened = self.open_copies(context, sealed).await;
            let (blocks, batches) =
                opened.ok_or("this disk lacks the key to its copies".to_owned())?;
            let max_faults =
                ended_log.witnesses.get().iter().map(Witnesses::max_faults).max().unwrap_or(0);
            // A restart may have dropped the other witnesses, so one is believed until it has misled the replay.
            let has_heard_witnesses = height > doubted;
            let need = Need { height, max_faults, has_heard_witnesses, now: context.now() };
            returns.guests = ended_log.guests.get();
            returns.guests.retain(|guest| !ended_log.names(*guest));
            let has_taken_alone = returns.has_taken_alone;
            let blocks = returns.choose(witness, blocks, need);
            let find = |blocks: &[BlockCopy], height| {
                blocks.iter().filter_map(BlockCopy::identify).find(|block| block.height == height)
            };
            if let (Some(tip), Some(next)) =
                (find(&progress.blocks, height - 1), find(&blocks, height))
                && !next.follows(&tip)
                // Of two branches, the earlier is the one that was dropped.
                && next.time > tip.time
                && has_taken_alone
            {
                return Err(Failure::WrongBranch(format!("its block {height} has another parent")));
            }
            if blocks.iter().any(|copy| copy.identify().is_some()) {
                (progress.blocks, progress.batches) = (blocks, batches);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_secs(35);

    #[test]
    fn a_late_witness_is_awaited_before_an_epoch_gets_another_certificate() {
        let mut recall = Recall::new(Duration::ZERO);
        assert!(!recall.is_over(LATE, true));
        recall.answer(LATE);
        assert!(!recall.is_over(LATE + TICK, true));
        recall.answer(LATE + TICK);
        assert!(recall.is_over(LATE + CERTIFICATES_TIMEOUT, false));
    }

    #[test]
    fn silent_witnesses_are_given_up_only_once_the_new_log_has_run_for_a_while() {
        let mut recall = Recall::new(Duration::ZERO);
        assert!(!recall.is_over(COPIES_TIMEOUT, false));
        assert!(!recall.is_over(COPIES_TIMEOUT + LATE, true));
        assert!(recall.is_over(2 * COPIES_TIMEOUT, true));
    }
}
