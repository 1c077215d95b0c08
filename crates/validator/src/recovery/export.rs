//! Replays a log to its end with no running validator, and gives the [`Handover`] for a restart.
//!
//! It begins at a certified snapshot: a backup's, or the data folder's, [whichever serves](super::best_base). The later blocks come from the witnesses'
//! [files](super::copies_file), which also prove that none is missing. Without those files they come from the data
//! folder, and the proof is that over a third of the members export the same.

use std::collections::BTreeSet;
use std::path::PathBuf;

use parking_lot::Mutex;
use tollgate_engine::{EngineState, Founding, Replay};
use tollgate_ledger::Snapshot;
use tollgate_protocol::{
    Digest, Epoch, Network, Remembered, SecretKey, UnknownVersion, Version, WitnessId,
};

use crate::assembly::newest_sound;
use crate::backup::{Backup, CheckedBackup};
use crate::config::StartError;
use crate::execution::executor::tip_of;
use crate::execution::replay::{Replayer, Step};
use crate::execution::restart::{Handover, InitialState};
use crate::head::appointment::WitnessChoice;
use crate::head::copies;
use crate::head::notices::Notices;
use crate::recovery::ceremony::{Declaration, Evidence};
use crate::recovery::copies_file::{CopiesFile, FinalHeads, Reached};
use crate::recovery::hearing::{Hearing, Prior, REMEMBERED_FILE};
use crate::recovery::last_witnesses;
use crate::recovery::replayed_epochs::ReplayedEpochs;
use crate::recovery::tail::{Branches, Tail};
use crate::storage::batches::BatchStore;
use crate::storage::data::DataFolder;
use crate::storage::disk::{BATCHES_DIR, Disk};
use crate::storage::epoch_files::EpochFiles;
use crate::storage::segment::{Damaged, Segment};
use crate::storage::snapshot::{self, Loaded};
use crate::storage::torn::Inventory;
use crate::storage::{eras, secrets};
use crate::sync::epochs::History;

/// A stopped validator, and what its operator has gathered for an export.
pub struct Exporter<'a> {
    /// The network that has halted.
    pub network: &'a Network,
    /// The ceremony with which its log began.
    pub founding: &'a Founding,
    /// Reads the state that its log began from.
    pub initial: &'a dyn Fn() -> Result<InitialState, StartError>,
    /// The validator's identity key, which only the witnesses' files need.
    pub key: Option<&'a SecretKey>,
    /// Its data folder, which may be empty. It gets the epochs and nullifiers that the handover names.
    pub data: &'a dyn DataFolder,
    /// How much of the settled epochs it keeps.
    pub history: History,
    /// The witnesses that its files name.
    pub witnesses: WitnessChoice,
    /// What it knows of the log from outside its data folder.
    pub prior: Prior,
    /// Any validator's backup, to begin from.
    pub backup: Option<&'a Backup>,
    /// The witnesses' files.
    pub copies: Vec<CopiesFile>,
    /// Whether to go on in spite of any [`Shortfall`].
    pub declares_loss: bool,
}

/// What an export has come to.
pub struct Exported {
    /// The head of the file.
    pub handover: Handover,
    /// The rest.
    pub ledger: Snapshot,
    /// What its validator will say of it at the ceremony.
    pub declaration: Declaration,
}

/// An export that is under way.
pub(super) struct Export<'a> {
    pub exporter: Exporter<'a>,
    backup: Option<CheckedBackup<'a>>,
    notices: Mutex<Notices>,
    /// Those of the last replay.
    pub lacks: Vec<Shortfall>,
}

/// Which snapshot a replay begins at. If there is none, it begins at the log's first block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Base {
    Backup,
    /// The data folder's newest.
    Newest,
    /// The newest there that has all its files.
    Whole,
}

/// A replay, and what is known of it.
pub(super) struct Replayed {
    pub replayer: Replayer,
    /// The height that it began at.
    pub base: u64,
    /// The newest file of spent notes that it has to do without.
    lost_notes: Option<Segment>,
    pub evidence: Evidence,
    /// How far the log is known to have come.
    remembered: Remembered,
}

/// Why a disk gave no handover.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ExportError {
    #[error("this validator has executed no block")]
    Empty,
    #[error(
        "{0} is damaged or missing; export from a backup that has it, or copy it from another survivor's data folder, or restart from another survivor's export"
    )]
    Damaged(String),
    #[error("{0}; {advice}, export again with --declare-loss", advice = .0.advice())]
    Undeclared(Shortfall),
    #[error(
        "the backup falls short, but this validator's data and the witnesses' files have every block, so nothing is \
         lost; export again without --declare-loss"
    )]
    NothingLost,
    #[error(
        "{} is damaged, and said how far the log has come; export with the witnesses' --copies, or run this validator \
         until relays have told it again, or delete the file if none is left",
        .0.display()
    )]
    Forgotten(PathBuf),
    #[error(
        "{0} is damaged, or is not from `tollgate witness export-copies` on this network; have the witness export again"
    )]
    NotCopies(String),
    #[error(
        "{0} is from after a restart that this validator's network file lacks; set that restart's network.toml, \
         founding.bin and handover.bin in its configuration"
    )]
    LaterLog(String),
    #[error(
        "this validator's key does not decrypt the witnesses' copies; export on a validator that has been a member since \
         the network switched to protocol version 4, or on the one that made the backup"
    )]
    NoKey,
    #[error(
        "without the lost files, the settled epoch {0} would change; copy them from a backup, or restart from \
         another survivor's export"
    )]
    Diverged(Epoch),
    #[error(transparent)]
    Outdated(#[from] UnknownVersion),
}

/// What a handover lacks. A restart from it is a loss, which its founders must declare.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Shortfall {
    #[error("the final block {0} is damaged or missing in {folder}", folder = .1.display())]
    Block(u64, PathBuf),
    #[error(
        "a batch of the final block {0} is damaged or missing in the data folder's {BATCHES_DIR}/"
    )]
    Batch(u64),
    #[error(
        "{0} is damaged or missing, and without it the unspent notes that were bought until then are lost"
    )]
    Notes(String),
    #[error(
        "{0} is damaged or missing, and without it those channels are closed, with any unclaimed receipts unpaid"
    )]
    Channels(String),
    #[error(
        "the final block {0} read {1}, and without it reclaimed notes may be taken back, with any payment made from them"
    )]
    Lookup(u64, String),
    #[error(
        "the backup's {0} is damaged, and without it that epoch's payouts and measurements are lost"
    )]
    Epoch(String),
    #[error("this disk ends at block {height}, and the network has certified block {known}")]
    Behind { height: u64, known: u64 },
    #[error("a witness has cosigned block {cosigned}, and no file has block {lacking}")]
    Copies { lacking: u64, cosigned: u64 },
    #[error(
        "only a quorum of witnesses can show where the log ends, which takes {more} more of these: {}",
        listed(.absent)
    )]
    Witnesses { more: usize, absent: Vec<WitnessId> },
    #[error(
        "too few witnesses can show where the log ends, since the data or the files of these are empty or old: {}",
        listed(.0)
    )]
    Forgotten(Vec<WitnessId>),
    #[error("every witness's file ends before block {0}, which a quorum of witnesses has cosigned")]
    OldCopies(u64),
    #[error(
        "no witnesses are appointed at the end of the log, so their files cannot show where it ends"
    )]
    NoWitnesses,
}

fn listed(witnesses: &[WitnessId]) -> String {
    Vec::from_iter(witnesses.iter().map(|id| format!("{id:.12}"))).join(", ")
}

impl Shortfall {
    fn advice(&self) -> &'static str {
        match self {
            Self::Block(..) | Self::Batch(_) | Self::Behind { .. } => {
                "export with every witness's --copies, or run beside a survivor that has more; only if nobody has those blocks"
            }
            Self::Notes(_) | Self::Channels(_) | Self::Lookup(..) | Self::Epoch(_) => {
                "export from a --backup that has it, or copy it from another survivor; only if nobody has it"
            }
            Self::Copies { .. } => {
                "use a later --backup, which `tollgate validator backup` can make on any survivor that has its data, or add \
                 the files of the other witnesses, also of former ones; only if there are none"
            }
            Self::Witnesses { .. } => "add their files; only if those are lost",
            Self::Forgotten(_) => "add a fresh file from every witness; only if that is not enough",
            Self::OldCopies(_) => "have the witnesses export again; only if their data is lost",
            Self::NoWitnesses => {
                "export from the survivors' disks without --copies; only if those are lost"
            }
        }
    }
}

impl Exporter<'_> {
    /// It fails on any [`Shortfall`], unless a loss is declared. It blocks.
    pub fn run(self) -> Result<Exported, StartError> {
        let Self { network, data, history, declares_loss, .. } = self;
        let disk = data.files(network);
        eras::restore(network, &*disk);
        let heads = FinalHeads::of(network, &self.copies)?;
        // What a damaged backup lacks is a shortfall only if the data folder lacks it too.
        let backup = self.backup.map(|backup| backup.check(network, history, true)).transpose()?;
        if let Some(backup) = &backup {
            backup.restore_history(data, network)?;
        }
        let mut export =
            Export { exporter: self, backup, notices: Mutex::default(), lacks: Vec::new() };
        let Replayed { replayer, lost_notes, evidence, remembered, .. } =
            export.replay_best(&heads)?;
        let (handover, ledger) = export.seal(replayer, lost_notes)?;
        if let (Some(identity), Ok(key)) = (export.exporter.key, export.copy_key(network)) {
            secrets::bequeath_copy_key(&*disk, identity, network.log(), key);
        }
        let declaration = Declaration {
            loss: declares_loss.then_some(remembered),
            evidence,
            names_no_witnesses: !export.exporter.witnesses.names_any(),
        };
        Ok(Exported { handover, ledger, declaration })
    }
}

impl Export<'_> {
    /// Replays from one base, and notes what it [`lacks`](Self::lacks). Some snapshot has the `certified` height.
    pub(super) fn replay(
        &mut self,
        base: Base,
        heads: &FinalHeads,
        certified: u64,
    ) -> Result<Replayed, StartError> {
        let Exporter { network, data, prior, .. } = self.exporter;
        let disk = data.files(network);
        self.lacks.clear();
        let mut hearing = Hearing::open(prior, network, &*disk);
        hearing.see_height(certified);
        let mut replayed = if self.exporter.copies.is_empty() {
            self.replay_own_log(base)?
        } else {
            self.replay_copies(base, heads, hearing.known_height(network), certified)?
        };
        if replayed.evidence == Evidence::Witnesses {
            // If that is beyond the export, no quorum has cosigned it.
            hearing.remembered.head.take_if(|head| heads.has(head.unverified().ancestry));
        } else if hearing.has_forgotten {
            return Err(ExportError::Forgotten(disk.locate(REMEMBERED_FILE)).into());
        } else if let Some(head) = heads.highest()
            && head.unverified().height() > hearing.remembered.height()
        {
            hearing.remembered = Remembered { head: Some(head.clone()), checkpoint: None };
        }
        let height = tip_of(&replayed.replayer.ledger).height;
        let known = hearing.known_height(network);
        if height < known {
            self.lacks.push(Shortfall::Behind { height, known });
        }
        if let Some((height, segment)) = replayed.replayer.first_guess {
            self.lacks.push(Shortfall::Lookup(height, segment.span.file()));
        }
        self.check_epochs(&replayed.replayer)?;
        replayed.remembered = hearing.remembered;
        Ok(replayed)
    }

    /// Another survivor may have the rows that this disk lacks, and may not join the new network.
    fn check_epochs(
        &mut self,
        Replayer { ledger, carried, .. }: &Replayer,
    ) -> Result<(), ExportError> {
        let Exporter { network, data, history, .. } = self.exporter;
        ledger.version().check_known(Version::NEWEST)?;
        let files = EpochFiles { network, disk: &*data.files(network) };
        let is_lacking =
            |&(epoch, root): &(Epoch, Digest)| !carried.has(epoch) && !files.is_sound(epoch, root);
        let roots = (0..).map(Epoch).zip(ledger.roots().iter().copied());
        let first_needed = history.oldest_needed(ledger.roots().len());
        if let Some((epoch, _)) = roots.skip(first_needed.0 as usize).find(is_lacking) {
            return Err(ExportError::Damaged(EpochFiles::name(epoch)));
        }
        let damaged = self.backup.iter().flat_map(|backup| &backup.damaged_epochs).copied();
        let older =
            damaged.filter(|(epoch, _)| (history.lost_before..first_needed).contains(epoch));
        let lost =
            older.filter(is_lacking).map(|(epoch, _)| Shortfall::Epoch(EpochFiles::name(epoch)));
        self.lacks.extend(lost);
        Ok(())
    }

    /// Executes the disk's blocks for as long as they and their batches are there. A final block that is not may have
    /// been signed for here, and damaged since.
    fn replay_own_log(&mut self, base: Base) -> Result<Replayed, StartError> {
        let Exporter { network, data, .. } = self.exporter;
        let mut replayed = self.begin(base)?;
        let replayer = &mut replayed.replayer;
        let stored = data.log(network);
        // An empty log is no damage beside a backup.
        let has_own_log = base != Base::Backup || stored.has_voted();
        if has_own_log {
            replayer.log = Replay::after(network, replayer.log.engine_state().clone(), &*stored)?;
        }
        let disk = data.files(network);
        let store = BatchStore::open(disk.clone());
        let mut epochs = ReplayedEpochs::new(EpochFiles { network, disk: &*disk }, None);
        loop {
            let step = replayer.step(|digest| store.read(digest, 0).pop());
            if epochs.has_new(&replayer.carried.uncertified) {
                epochs.store_certified(&mut replayer.carried.uncertified);
            }
            let next = replayer.log.engine_state().height() + 1;
            match (step.map_err(ExportError::from)?, replayer.log.peek(), replayer.log.incomplete())
            {
                (Step::Executed, ..) => continue,
                (Step::LacksBatch, ..) => self.lacks.push(Shortfall::Batch(next)),
                (Step::Ended, None, Some(folder)) => {
                    self.lacks.push(Shortfall::Block(next, folder.into()));
                }
                (Step::Ended, ..) => {}
            }
            let evidence = if stored.has_voted() { Evidence::OwnVotes } else { Evidence::None };
            return Ok(Replayed { evidence, ..replayed });
        }
    }

    /// Executes the witnesses' copies. The disk's own blocks fill gaps, up to the highest that anyone is `known` to have.
    fn replay_copies(
        &mut self,
        base: Base,
        heads: &FinalHeads,
        known: u64,
        certified: u64,
    ) -> Result<Replayed, StartError> {
        let highest = heads.highest().map_or(0, |head| head.unverified().height());
        let (replayed, reached) = self.search(base, heads, highest.max(known))?;
        // A quorum cosigned every snapshot, also those that this replay did not begin at.
        let are_old = (highest < certified).then_some(Shortfall::OldCopies(certified));
        let shortfall = heads.shortfall(&reached).or(are_old);
        let evidence = if shortfall.is_none() { Evidence::Witnesses } else { Evidence::None };
        self.lacks.extend(shortfall);
        Ok(Replayed { evidence, ..replayed })
    }

    /// Replays the branch that the witnesses' heads are on, or else the latest.
    fn search(
        &mut self,
        base: Base,
        heads: &FinalHeads,
        last: u64,
    ) -> Result<(Replayed, Reached), StartError> {
        let network = self.exporter.network;
        let disk = self.exporter.data.files(network);
        let files = EpochFiles { network, disk: &*disk };
        let mut branches = Branches::default();
        loop {
            self.lacks.clear();
            let mut replayed = self.begin(base)?;
            let base = replayed.base;
            let replayer = &mut replayed.replayer;
            let appointed_at_base = replayer.head_state.appointed.clone();
            let mut passed = BTreeSet::new();
            let mut pass = |replayer: &Replayer| {
                let ancestry = replayer.head_state.ancestry;
                passed.extend(heads.has(ancestry).then_some((ancestry.height, ancestry.chain)));
            };
            pass(replayer);
            if heads.highest().is_some_and(|head| head.unverified().height() > base) {
                let key = self.copy_key(network)?;
                let outcome = self.with_tail(network, key, last, |tail| {
                    let mut epochs = ReplayedEpochs::new(files, Some(tail.notices));
                    tail.replay(replayer, &mut branches, |replayer| {
                        pass(replayer);
                        if epochs.has_new(&replayer.carried.uncertified) {
                            epochs.store_certified(&mut replayer.carried.uncertified);
                        }
                    })
                });
                outcome.map_err(ExportError::from)?;
            }
            let tip = tip_of(&replayer.ledger);
            let witnesses = replayer.head_state.in_force(&self.exporter.witnesses).clone();
            let is_base_theirs = appointed_at_base.as_ref() == Some(&witnesses);
            let reached = Reached {
                base,
                is_base_theirs,
                passed,
                height: tip.height,
                time: tip.time,
                witnesses,
            };
            if heads.shortfall(&reached).is_none() || !branches.try_another() {
                return Ok((replayed, reached));
            }
        }
    }

    /// A replayer of the present log that has no block yet.
    fn begin(&mut self, base: Base) -> Result<Replayed, StartError> {
        let Exporter { network, founding, data, initial, .. } = self.exporter;
        let (position, head_state, mut state) = match self.snapshot(network, base)? {
            Some(loaded) => InitialState::of_snapshot(loaded),
            None => (EngineState::resume(network, founding, None)?, Default::default(), initial()?),
        };
        if state.is_placeholder {
            return Err(ExportError::Empty.into());
        }
        if position.height() == 0 && !self.exporter.copies.is_empty() {
            self.remake_inherited(&mut state)?;
        }
        let disk = data.files(network);
        let log = (Replay::at(network, position), head_state);
        let mut replayer = Replayer::new(network, disk.clone(), state.ledger, state.carried, log);
        let mut lost_notes = None;
        for segment in replayer.carried.catalogue.repair(&*disk) {
            // The new ledger would stop at the first lookup in a page that nobody has.
            if segment.span.is_run() {
                replayer.lose_run(segment).map_err(ExportError::from)?;
                self.lacks.push(Shortfall::Channels(segment.span.file()));
            } else if replayer.carried.catalogue.is_hot(&segment) {
                self.lacks.push(Shortfall::Notes(segment.span.file()));
                lost_notes = Some(segment);
            } else {
                tracing::warn!(
                    file = segment.span.file(),
                    "a past era's file is damaged or missing; reclaims that need it will wait for a copy"
                );
            }
        }
        Ok(Replayed {
            base: replayer.head_state.ancestry.height,
            replayer,
            lost_notes,
            evidence: Evidence::None,
            remembered: Remembered::default(),
        })
    }

    /// The backup, if it is of this network's present log.
    pub(super) fn backup_of(&self, network: &Network) -> Option<&CheckedBackup<'_>> {
        self.backup.as_ref().filter(|backup| backup.network.log() == network.log())
    }

    pub(super) fn snapshot(
        &self,
        network: &Network,
        base: Base,
    ) -> Result<Option<Loaded>, StartError> {
        if let (Base::Backup, Some(backup)) = (base, &self.backup) {
            return Ok(Some(backup.load()?));
        }
        let disk = &*self.exporter.data.files(network);
        if base == Base::Newest {
            return Ok(newest_sound(network, disk, Version::NEWEST)?.1);
        }
        let inventory = Inventory { network, disk, history: self.exporter.history, blocks: None };
        Ok(inventory.newest_whole(&mut snapshot::survey(network, disk))?.0)
    }

    /// The key to a log's copies, from the witnesses, the data folder or the backup.
    pub(super) fn copy_key(&self, network: &Network) -> Result<[u8; 32], ExportError> {
        let Exporter { key, data, ref copies, .. } = self.exporter;
        let key = key.ok_or(ExportError::NoKey)?;
        let saved = |disk: &dyn Disk| {
            let secret = secrets::load_from(disk, key, network.log(), secrets::DIRECTORY)?;
            Some(copies::key_of(&secret))
        };
        (copies.iter().find_map(|file| file.key(key, network.log())))
            .or_else(|| saved(&*data.files(network)))
            .or_else(|| saved(&self.backup.as_ref()?.records()))
            .ok_or(ExportError::NoKey)
    }

    pub(super) fn with_tail<T>(
        &mut self,
        network: &Network,
        key: [u8; 32],
        last: u64,
        work: impl FnOnce(&mut Tail) -> T,
    ) -> T {
        let Self { exporter: Exporter { data, copies, .. }, notices, .. } = self;
        let disk = data.files(network);
        let stored = &*data.log(network);
        work(&mut Tail { network, files: copies, key, disk, stored, last, notices })
    }

    fn seal(
        &self,
        mut replayer: Replayer,
        lost_notes: Option<Segment>,
    ) -> Result<(Handover, Snapshot), ExportError> {
        let Exporter { network, data, ref copies, .. } = self.exporter;
        replayer.close_lost_runs();
        let Replayer { ledger, mut carried, head_state, .. } = replayer;
        if head_state.ancestry.height > 0 {
            // A ledger from before the last era's start knows nothing of that era's witnesses.
            let is_current = ledger.era() >= network.era();
            let appointed = head_state.appointed.filter(|_| is_current);
            carried.successors = last_witnesses::successors(network, appointed);
        }
        let disk = &*data.files(network);
        let notices = (!copies.is_empty()).then_some(&self.notices);
        let epochs = ReplayedEpochs::new(EpochFiles { network, disk }, notices);
        if let Some(changed) = carried.uncertified.iter().find(|it| epochs.has_changed(it)) {
            return Err(ExportError::Diverged(changed.epoch()));
        }
        epochs.store_certified(&mut carried.uncertified);

        // Flushing makes the result the same whichever snapshot the replay began from.
        let mut snapshot = ledger.snapshot();
        let flushed = snapshot.flush_nullifiers();
        if let Some(lost) = lost_notes {
            carried.catalogue.forfeit_through(&lost);
        }
        Handover::seal(network, disk, snapshot, flushed, carried)
    }
}

impl From<Damaged> for ExportError {
    fn from(Damaged(segment): Damaged) -> Self {
        Self::Damaged(segment.span.file())
    }
}
