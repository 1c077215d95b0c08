//! Gives a ledger from format 1 the roots and the totals of its settled epochs, from their files.
//!
//! Validators have pruned different rows, and all must come to the same state. So nothing here adapts to what
//! a disk has: it reads what [`Past`] says, or fails.

use tollgate_ledger::Ledger;
use tollgate_protocol::Epoch;

use super::UpgradeError;
use crate::execution::uncertified::Uncertified;
use crate::storage::epoch_files::EpochFiles;

/// How much of the settled epochs an upgrade takes over. Every validator must say the same.
#[derive(Clone, Copy, Debug, Default)]
pub struct Past {
    /// Relays' totals count the rows from this epoch on.
    pub totals_since: Epoch,
    /// Whether to go on without the roots of epochs whose summaries are lost.
    pub accept_lost_epochs: bool,
}

impl Past {
    /// The export itself has `carried` the epochs whose files were not written yet.
    pub(super) fn recall(
        self,
        ledger: &mut Ledger,
        files: EpochFiles,
        carried: &[Uncertified],
    ) -> Result<(), UpgradeError> {
        let carried = |epoch| carried.iter().find(|it| it.epoch() == epoch);
        let end = ledger.roots().len() as u64;
        for epoch in (0..end).rev().map(Epoch) {
            let stored = || Some(files.head(epoch)?.unverified().clone());
            let summary = carried(epoch).map(|it| it.summary.clone()).or_else(stored);
            let is_recalled = summary.is_some_and(|summary| ledger.recall_summary(&summary));
            if !is_recalled && !self.accept_lost_epochs {
                return Err(UpgradeError::LostSummary(epoch));
            }
        }
        let roots = ledger.roots().to_vec();
        let root = |epoch: Epoch| roots[epoch.0 as usize];
        for epoch in (self.totals_since.0..end).map(Epoch) {
            if let Some(Uncertified { summary, payouts, .. }) = carried(epoch) {
                ledger.recall_rows(summary, payouts);
            } else if let Some(settled) = files.read(epoch, root(epoch)) {
                ledger.recall_rows(settled.summary.unverified(), settled.payouts.rows());
            } else {
                let is_lacking = |&later: &Epoch| {
                    carried(later).is_none() && !files.is_sound(later, root(later))
                };
                let last = (epoch.0..end).map(Epoch).rfind(is_lacking);
                return Err(UpgradeError::PrunedRows(last.unwrap_or(epoch).next()));
            }
        }
        Ok(())
    }
}
