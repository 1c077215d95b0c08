//! Chooses the snapshot that an export begins at: the first that loses nothing, or else the one that loses least.
//!
//! The backup comes first, so that all who export from the same files come to the same handover. Only one replay is in
//! memory at a time.

use std::cmp::Reverse;

use crate::config::StartError;
use crate::execution::executor::tip_of;
use crate::recovery::ceremony::Evidence;
use crate::recovery::copies_file::FinalHeads;
use crate::recovery::export::{Base, Export, ExportError, Replayed};
use crate::storage::snapshot::{self, Manifest};

/// A base that falls short.
struct Tried {
    base: Base,
    /// Its snapshot's.
    height: u64,
    /// Whether the witnesses show that it has every block.
    is_witnessed: bool,
    /// The block that it has reached and its number of shortfalls, unless it failed.
    end: Option<(u64, Reverse<usize>)>,
    refusal: StartError,
}

impl Export<'_> {
    /// It fails on any shortfall, unless a loss is declared. It blocks.
    pub(super) fn replay_best(&mut self, heads: &FinalHeads) -> Result<Replayed, StartError> {
        let network = self.exporter.network;
        let in_backup = self.backup_of(network).map(|backup| backup.report.height);
        let snapshots = snapshot::survey(network, &*self.exporter.data.files(network));
        let on_disk = snapshots.last().map(Manifest::height);
        let certified = in_backup.max(on_disk).unwrap_or(0);
        let has_copies = !self.exporter.copies.is_empty();
        let bases = [
            in_backup.map(|height| (Base::Backup, height)),
            has_copies.then_some((Base::Whole, 0)),
            // To lose a file is better than to lose every block since the last whole snapshot.
            on_disk.or((!has_copies).then_some(0)).map(|height| (Base::Newest, height)),
        ];
        let mut best: Option<Tried> = None;
        let mut was_newest_whole = false;
        for (base, height) in bases.into_iter().flatten() {
            if was_newest_whole {
                break;
            }
            let tried = match self.replay(base, heads, certified) {
                Ok(replayed) if self.lacks.is_empty() => {
                    let has_rescued = in_backup.is_some() && base != Base::Backup;
                    let is_witnessed = replayed.evidence == Evidence::Witnesses;
                    if self.exporter.declares_loss && has_rescued && is_witnessed {
                        return Err(ExportError::NothingLost.into());
                    }
                    return Ok(replayed);
                }
                outcome => self.fall_short(base, height, outcome),
            };
            was_newest_whole = base == Base::Whole && on_disk == Some(tried.height);
            if best.as_ref().is_none_or(|best| tried.beats(best)) {
                best = Some(tried);
            }
        }
        let best = best.expect("the data folder is always a base");
        if !self.exporter.declares_loss || best.end.is_none() {
            return Err(best.refusal);
        }
        let replayed = self.replay(best.base, heads, certified)?;
        self.lacks.iter().for_each(|shortfall| tracing::warn!("declaring a loss: {shortfall}"));
        Ok(replayed)
    }

    fn fall_short(
        &mut self,
        base: Base,
        height: u64,
        outcome: Result<Replayed, StartError>,
    ) -> Tried {
        let lacks = std::mem::take(&mut self.lacks);
        let count = Reverse(lacks.len());
        let undeclared = lacks.into_iter().next().map(|it| ExportError::Undeclared(it).into());
        match outcome {
            Ok(replayed) => Tried {
                base,
                height: replayed.base,
                is_witnessed: replayed.evidence == Evidence::Witnesses,
                end: Some((tip_of(&replayed.replayer.ledger).height, count)),
                refusal: undeclared.expect("it fell short"),
            },
            Err(error) => Tried {
                base,
                height,
                is_witnessed: false,
                end: None,
                refusal: undeclared.filter(|_| !self.exporter.declares_loss).unwrap_or(error),
            },
        }
    }
}

impl Tried {
    fn beats(&self, other: &Self) -> bool {
        match (self.end, other.end) {
            (Some(own), Some(others)) => (self.is_witnessed, own) > (other.is_witnessed, others),
            // Once its fault is mended, a later snapshot leads at least as far.
            _ => (self.is_witnessed, self.height) > (other.is_witnessed, other.height),
        }
    }
}
