//! Replays a stopped validator's disk to its end, and gives the [`Handover`] for a restart.

use std::path::PathBuf;
use std::sync::Arc;

use tollgate_engine::Replay;
use tollgate_ledger::Snapshot;
use tollgate_protocol::{Epoch, Network, UnknownVersion, Version};

use crate::execution::replay::{Replayer, Step};
use crate::execution::restart::{Handover, InitialState};
use crate::execution::uncertified::Uncertified;
use crate::head::appointment::HeadState;
use crate::storage::batches::BatchStore;
use crate::storage::disk::{BATCHES_DIR, Disk};
use crate::storage::epoch_files::EpochFiles;
use crate::storage::segment::Damaged;
use crate::sync::epochs::History;

/// Why a disk gave no handover.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ExportError {
    #[error("this validator has executed no block")]
    Empty,
    #[error(
        "{0} is damaged or missing; copy it from another survivor's data folder, or restart from another survivor's export"
    )]
    Damaged(String),
    #[error(
        "{0}; copy that from a backup or run beside another survivor, or, if nobody has it, export again with --declare-loss"
    )]
    Undeclared(Shortfall),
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
}

/// Executes the blocks of `log` for as long as they and their batches are on the disk. A final block that is not
/// may have been signed for here, and damaged since.
pub(crate) fn export(
    network: &Network,
    disk: &Arc<dyn Disk>,
    InitialState { ledger, carried, is_placeholder }: InitialState,
    log: (Replay, HeadState),
    history: History,
    declares_loss: bool,
) -> Result<(Handover, Snapshot), ExportError> {
    if is_placeholder {
        return Err(ExportError::Empty);
    }
    let lack = |shortfall| {
        if !declares_loss {
            return Err(ExportError::Undeclared(shortfall));
        }
        tracing::warn!("declaring a loss: {shortfall}");
        Ok(())
    };
    let mut lost_notes = None;
    let mut replayer = Replayer::new(network, disk.clone(), ledger, carried, log);
    for segment in replayer.carried.catalogue.repair(&**disk) {
        // The new ledger would stop at the first lookup in a page that nobody has.
        if segment.span.is_run() {
            lack(Shortfall::Channels(segment.span.file()))?;
            replayer.lose_run(segment);
            continue;
        } else if replayer.carried.catalogue.is_hot(&segment) {
            lack(Shortfall::Notes(segment.span.file()))?;
            lost_notes = Some(segment);
            continue;
        }
        tracing::warn!(
            file = segment.span.file(),
            "a past era's file is damaged or missing; reclaims that need it will wait for a copy"
        );
    }
    let store = BatchStore::open(disk.clone());
    loop {
        match replayer.step(|digest| store.read(digest, 0).pop())? {
            Step::Executed => {}
            Step::Ended => break,
            Step::LacksBatch => {
                lack(Shortfall::Batch(replayer.log.engine_state().height() + 1))?;
                break;
            }
        }
    }
    if let Some((height, segment)) = replayer.first_guess {
        lack(Shortfall::Lookup(height, segment.span.file()))?;
    }
    replayer.close_lost_runs();
    let Replayer { ledger, mut carried, log, .. } = replayer;
    if let (None, Some(folder)) = (log.peek(), log.incomplete()) {
        lack(Shortfall::Block(log.engine_state().height() + 1, folder.into()))?;
    }
    ledger.version().check_known(Version::NEWEST)?;
    let files = EpochFiles { network, disk: &**disk };
    let has_changed = |it: &&Uncertified| {
        files.head(it.epoch()).is_some_and(|stored| *stored.unverified() != it.summary)
    };
    if let Some(changed) = carried.uncertified.iter().find(has_changed) {
        return Err(ExportError::Diverged(changed.epoch()));
    }
    carried.uncertified.retain(|it| files.read(it.epoch(), it.summary.root()).is_none());
    // Another survivor may have these rows, and may not join the new network.
    let roots = (0..).map(Epoch).zip(ledger.roots());
    for (epoch, &root) in roots.skip(history.oldest_needed(ledger.roots().len()).0 as usize) {
        if !carried.has(epoch) && !files.is_sound(epoch, root) {
            return Err(ExportError::Damaged(EpochFiles::name(epoch)));
        }
    }

    // Flushing makes the result the same whichever snapshot the replay began from.
    let mut snapshot = ledger.snapshot();
    let flushed = snapshot.flush_nullifiers();
    if let Some(lost) = lost_notes {
        carried.catalogue.forfeit_through(&lost);
    }
    Handover::seal(network, &**disk, snapshot, flushed, carried)
}

impl From<Damaged> for ExportError {
    fn from(Damaged(segment): Damaged) -> Self {
        Self::Damaged(segment.span.file())
    }
}
