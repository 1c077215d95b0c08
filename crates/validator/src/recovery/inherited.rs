//! Makes again the files that a restarted log inherited, for an export from a backup that is older than the restart.
//!
//! The handover names epochs and nullifiers that the ended log's last blocks made. So that log is replayed from the
//! backup. An epoch is kept only if the handover has its root, and a segment only if the handover has its digest.

use std::collections::BTreeSet;

use tollgate_engine::{Founding, Replay};
use tollgate_ledger::Ledger;
use tollgate_protocol::{Epoch, Network};

use crate::config::StartError;
use crate::execution::executor::tip_of;
use crate::execution::replay::Replayer;
use crate::execution::restart::InitialState;
use crate::execution::uncertified::Uncertified;
use crate::head::copies;
use crate::recovery::export::{Base, Export, ExportError};
use crate::recovery::replayed_epochs::ReplayedEpochs;
use crate::recovery::tail::Branches;
use crate::storage::data::DiskFile;
use crate::storage::disk::{FOUNDING_FILE, INITIAL_STATE_FILE};
use crate::storage::epoch_files::{self, EpochFiles};
use crate::storage::snapshot;

/// How many of each witness's copies a key is tried on.
const KEY_SAMPLES: usize = 64;

impl Export<'_> {
    /// Writes the segments that the log's `initial` state lacks, and adds the epochs that it lacks to those that it
    /// carries. It blocks.
    pub(super) fn remake_inherited(
        &mut self,
        initial: &mut InitialState,
    ) -> Result<(), StartError> {
        let mut later = self.exporter.network.clone();
        let mut key = self.copy_key(&later).ok();
        while let Some(ended) = later.before_restart() {
            key = self.copy_key(&ended).ok().or_else(|| self.handed_on_key(&ended, &later, key?));
            let epochs = self.remake_from(&ended, key, later.origin().start.height, initial)?;
            initial.carried.uncertified.extend(epochs);
            initial.carried.uncertified.sort_by_key(Uncertified::epoch);
            later = ended;
        }
        Ok(())
    }

    /// The key to an ended log's copies, as its exporters have left it for the members of the `next`.
    fn handed_on_key(
        &mut self,
        ended: &Network,
        next: &Network,
        next_key: [u8; 32],
    ) -> Option<[u8; 32]> {
        let files = &mut self.exporter.copies;
        let left =
            BTreeSet::from_iter(files.iter().flat_map(|it| it.ended_keys(next.log(), next_key)));
        // A lying member can have sealed some of the copies with its false key, but not most.
        let samples = Vec::from_iter(
            files.iter_mut().flat_map(|it| it.copies(ended.log()).take(KEY_SAMPLES)),
        );
        left.into_iter().max_by_key(|&key| {
            samples.iter().filter(|copy| copies::opens(key, &copy.sealed)).count()
        })
    }

    /// Replays an ended log up to its `last` block, if anything is lacking, and returns the epochs that it has made.
    fn remake_from(
        &mut self,
        ended: &Network,
        key: Option<[u8; 32]>,
        last: u64,
        initial: &InitialState,
    ) -> Result<Vec<Uncertified>, StartError> {
        let network = self.exporter.network;
        let disk = self.exporter.data.files(network);
        let files = EpochFiles { network, disk: &*disk };
        let roots = initial.ledger.roots();
        let wanted = &initial.carried.catalogue;
        let is_lacking = |epoch: Epoch| {
            let root = roots.get(epoch.0 as usize);
            !initial.carried.has(epoch) && root.is_some_and(|&root| !files.is_sound(epoch, root))
        };
        let first = self.exporter.history.oldest_needed(roots.len());
        let last_lacking =
            (first.0..epoch_files::inherited(network).0).map(Epoch).rfind(|&it| is_lacking(it));
        let lacks_segments = wanted.segments.iter().any(|segment| !segment.is_whole(&*disk));
        if last_lacking.is_none() && !lacks_segments {
            return Ok(Vec::new());
        }
        let is_true =
            |it: &Uncertified| roots.get(it.epoch().0 as usize) == Some(&it.summary.root());
        let mut branches = Branches::default();
        let mut base = if self.backup_of(ended).is_some() { Base::Backup } else { Base::Whole };
        let Replayer { ledger, carried, .. } = loop {
            let Some(mut replayer) = self.ended_log(ended, base)? else { return Ok(Vec::new()) };
            let Some(key) = key else {
                tracing::warn!(
                    "no witness has the key to the log before the restart; export on a member from then"
                );
                return Ok(Vec::new());
            };
            let replayed = self.with_tail(ended, key, last, |tail| {
                let mut epochs = ReplayedEpochs::new(files, Some(tail.notices));
                tail.replay(&mut replayer, &mut branches, |Replayer { carried, .. }| {
                    let made = &mut carried.uncertified;
                    if epochs.has_new(made) && made.iter().all(is_true) {
                        made.retain(|it| is_lacking(it.epoch()));
                        epochs.store_certified(made);
                    }
                })
            });
            replayed.map_err(ExportError::from)?;
            let tip = tip_of(&replayer.ledger);
            let is_whole = replayer.carried.uncertified.iter().all(is_true)
                && tip.settled >= last_lacking
                && (tip.epoch >= wanted.flushed || !lacks_segments);
            if !is_whole && branches.try_another() {
                continue;
            }
            // The copies may reach back only to the disk's snapshot.
            let own = snapshot::survey(ended, &*self.exporter.data.files(ended));
            if is_whole
                || base == Base::Whole
                || own.last().is_none_or(|own| own.height() <= tip.height)
            {
                break replayer;
            }
            base = Base::Whole;
            branches = Branches::default();
        };
        if lacks_segments && tip_of(&ledger).epoch == wanted.flushed {
            let mut flushed = ledger.snapshot().flush_nullifiers();
            // An era may have begun later in this epoch.
            flushed.keysets = wanted.keysets.clone();
            // The export then checks each segment against the handover's digest.
            carried.catalogue.extend(&*disk, flushed).map_err(ExportError::from)?;
        }
        let mut epochs = carried.uncertified;
        epochs.retain(|it| is_true(it) && is_lacking(it.epoch()));
        Ok(epochs)
    }

    /// A replayer at the backup's or the disk's newest whole state of the ended log, if there is any.
    fn ended_log(&self, ended: &Network, base: Base) -> Result<Option<Replayer>, StartError> {
        let disk = self.exporter.data.files(ended);
        let (position, head_state, InitialState { ledger, carried, .. }) =
            match self.snapshot(ended, base)? {
                Some(loaded) => InitialState::of_snapshot(loaded),
                None => {
                    let founding = disk.load(FOUNDING_FILE).unwrap_or_default();
                    let Ok(founding) = Founding::from_bytes(&founding) else { return Ok(None) };
                    let handover = DiskFile::new(&disk, INITIAL_STATE_FILE);
                    let initial = if ended.origin().restart.is_some() {
                        InitialState::inherit(ended, handover.reader()).ok()
                    } else {
                        let began_empty =
                            founding.base().is_none() && ended.genesis().snapshot.is_none();
                        began_empty.then(|| Ledger::new(ended).into())
                    };
                    let Some(initial) = initial.filter(|it| !it.is_placeholder) else {
                        return Ok(None);
                    };
                    let position = tollgate_engine::EngineState::resume(ended, &founding, None)?;
                    (position, Default::default(), initial)
                }
            };
        let log = (Replay::at(ended, position), head_state);
        Ok(Some(Replayer::new(ended, disk, ledger, carried, log)))
    }
}
