//! Which epochs are settled, and what this validator has of each. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Digest, Epoch, EpochSummary, Holdings};

use super::{CACHED, History};
use crate::storage::epoch::Settled;
use crate::storage::epoch_files::Summary;

#[derive(Default)]
pub struct Index {
    history: History,
    /// The ledger's.
    roots: Vec<Digest>,
    /// Executed here, and not yet both certified and on disk.
    pending: BTreeSet<Epoch>,
    /// The newest that were certified here.
    published: BTreeMap<Epoch, Arc<Settled>>,
    /// All that are on disk, under their roots. Some may be ahead of the ledger, or a fork's.
    summaries: BTreeMap<(Epoch, Digest), Summary>,
    /// The size of each file of rows that has not failed a check.
    files: BTreeMap<Epoch, u64>,
    /// Epochs of which something is missing, that peers are expected to have.
    pub awaited: BTreeSet<Epoch>,
    /// Epochs that are no longer awaited, though a member that is away may have what is missing.
    pub deferred: BTreeSet<Epoch>,
    /// Awaited epochs that cannot be done without, and that no member was last seen to have.
    pub lost: BTreeSet<Epoch>,
    /// Epochs that were recent and missing when the ledger was loaded. A quick replay must not make them old.
    overdue: BTreeSet<Epoch>,
    pub has_followed: bool,
}

/// What is missing of one epoch.
#[derive(Clone, Copy)]
pub struct Gap {
    pub epoch: Epoch,
    pub root: Digest,
    pub lacks_summary: bool,
    /// Only if there is room for them.
    pub lacks_rows: bool,
}

impl Index {
    pub fn new(history: History) -> Self {
        Self { history, ..Self::default() }
    }

    /// The first epoch that is not settled.
    pub fn end(&self) -> Epoch {
        Epoch(self.roots.len() as u64)
    }

    pub fn roots_before(&self, end: Epoch) -> Option<&[Digest]> {
        self.roots.get(..usize::try_from(end.0).ok()?)
    }

    /// Where the ledger [lacks](Self::is_unlisted) a root, the later summaries give it. Without them it is zero.
    pub fn root(&self, epoch: Epoch) -> Option<Digest> {
        let later = self.roots.get(usize::try_from(epoch.0).ok()?..)?;
        let Some(distance) = later.iter().position(|root| *root != Digest::ZERO) else {
            return later.first().copied();
        };
        let step_back =
            |root, after| Some(self.summary_with(epoch.plus(after), root)?.unverified().previous);
        Some(
            (1..=distance as u64)
                .rev()
                .try_fold(later[distance], step_back)
                .unwrap_or(Digest::ZERO),
        )
    }

    /// Whether the upgrade from format 1 found this epoch and the next one lost.
    pub fn is_unlisted(&self, epoch: Epoch) -> bool {
        usize::try_from(epoch.0).is_ok_and(|place| self.roots.get(place) == Some(&Digest::ZERO))
    }

    /// The first epoch for which it does not have the same root as these.
    pub fn agrees_until(&self, roots: &[Digest]) -> Epoch {
        Epoch(self.roots.iter().zip(roots).take_while(|(own, other)| own == other).count() as u64)
    }

    /// Goes on from another ledger. `sizes` has the files of the epochs that are new to it.
    pub fn follow(&mut self, roots: &[Digest], sizes: Vec<(Epoch, u64)>) {
        let first = self.agrees_until(roots);
        self.pending.split_off(&first);
        self.published.split_off(&first);
        self.files.split_off(&first);
        self.awaited.split_off(&first);
        self.deferred.split_off(&first);
        self.roots = roots.to_vec();
        self.files.extend(sizes);
        let gaps = self.gaps(first, self.end());
        self.awaited.extend(gaps.iter().map(|gap| gap.epoch));
        self.overdue.retain(|epoch| self.awaited.contains(epoch));
        self.overdue.extend(self.awaited.range(self.oldest_recent()..));
        self.has_followed = true;
    }

    /// The ledger has just settled this epoch, or has inherited it without a certificate.
    pub fn begin(&mut self, summary: &EpochSummary) {
        if summary.epoch == self.end() {
            self.roots.push(summary.root());
        }
        assert!(self.is_own(summary), "an epoch is not the ledger's");
        self.awaited.remove(&summary.epoch);
        self.files.remove(&summary.epoch);
        self.pending.insert(summary.epoch);
    }

    pub fn publish(&mut self, settled: Arc<Settled>) {
        if self.is_own(settled.summary.unverified()) {
            self.published.insert(settled.epoch(), settled);
        }
        if self.published.len() > CACHED {
            self.published.pop_first();
        }
    }

    pub fn add_summaries(&mut self, summaries: Vec<Summary>) {
        for summary in summaries {
            self.summaries
                .insert((summary.unverified().epoch, summary.unverified().root()), summary);
        }
    }

    pub fn add_file(&mut self, summary: &EpochSummary, bytes: u64) {
        if self.is_own(summary) {
            self.files.insert(summary.epoch, bytes);
            self.pending.remove(&summary.epoch);
            self.awaited.remove(&summary.epoch);
            self.deferred.remove(&summary.epoch);
            self.lost.remove(&summary.epoch);
            self.overdue.remove(&summary.epoch);
        }
    }

    /// Returns whether that is news.
    pub fn lose_file(&mut self, epoch: Epoch) -> bool {
        self.files.remove(&epoch).is_some() && self.awaited.insert(epoch)
    }

    /// Forgets the files that there is no room for, and returns them.
    pub fn prune(&mut self) -> Vec<Epoch> {
        let kept = self.files.split_off(&self.oldest_with_room());
        std::mem::replace(&mut self.files, kept).into_keys().collect()
    }

    /// Newest first.
    pub fn published(&self) -> impl Iterator<Item = &Arc<Settled>> {
        self.published.values().rev()
    }

    pub fn newest(&self) -> Option<Epoch> {
        self.published.keys().next_back().max(self.files.keys().next_back()).copied()
    }

    pub fn files(&self) -> Vec<(Epoch, Digest)> {
        self.files.keys().filter_map(|&epoch| Some((epoch, self.root(epoch)?))).collect()
    }

    pub fn summary(&self, epoch: Epoch) -> Option<&Summary> {
        let published = self.published.get(&epoch).map(|settled| &settled.summary);
        let stored = self.summary_with(epoch, self.root(epoch)?);
        published.or(stored.filter(|_| !self.pending.contains(&epoch)))
    }

    pub fn summary_with(&self, epoch: Epoch, root: Digest) -> Option<&Summary> {
        self.summaries.get(&(epoch, root))
    }

    /// Whatever their roots.
    pub fn all_summaries(&self, epoch: Epoch) -> impl Iterator<Item = &Summary> {
        let keys = (epoch, Digest::ZERO)..(epoch.next(), Digest::ZERO);
        self.summaries.range(keys).map(|(_, summary)| summary)
    }

    /// Those on disk that have the ledger's roots, in order.
    pub fn own_summaries(&self) -> impl Iterator<Item = &Summary> {
        let own =
            self.summaries.iter().filter(|((epoch, root), _)| self.root(*epoch) == Some(*root));
        own.map(|(_, summary)| summary)
    }

    /// Whether a summary is the ledger's, and is not on disk.
    pub fn needs(&self, certified: &Summary) -> bool {
        let summary = certified.unverified();
        self.is_own(summary) && self.summary_with(summary.epoch, summary.root()) != Some(certified)
    }

    /// The root of an epoch whose rows can be shown, or else its [excuse](Self::excuse).
    pub fn stored_root(&self, epoch: Epoch) -> Option<Result<Digest, RpcError>> {
        if self.published.contains_key(&epoch) || self.files.contains_key(&epoch) {
            return self.root(epoch).map(Ok);
        }
        self.excuse(epoch).map(Err)
    }

    /// What to tell whoever asks for a missing part of an epoch. `None` means that it is on its way.
    pub fn excuse(&self, epoch: Epoch) -> Option<RpcError> {
        let error =
            if self.awaited.contains(&epoch) { RpcError::CatchingUp } else { RpcError::Pruned };
        (epoch < self.end() && !self.pending.contains(&epoch)).then_some(error)
    }

    pub fn holdings(&self) -> Holdings {
        Holdings {
            end: self.first_pending().unwrap_or(self.end()),
            summaries: self.own_summaries().map(|summary| summary.unverified().epoch).collect(),
            rows: self.files.keys().copied().collect(),
        }
    }

    /// What is missing from `first` until just before `end`, newest first.
    pub fn gaps(&self, first: Epoch, end: Epoch) -> Vec<Gap> {
        let oldest_with_room = self.oldest_with_room();
        let gap = |epoch| {
            let root = self.root(epoch).filter(|root| *root != Digest::ZERO)?;
            let lacks_summary = self.summary_with(epoch, root).is_none();
            let lacks_rows = epoch >= oldest_with_room && !self.files.contains_key(&epoch);
            let is_gap = (lacks_summary || lacks_rows) && !self.pending.contains(&epoch);
            is_gap.then_some(Gap { epoch, root, lacks_summary, lacks_rows })
        };
        (first.0..end.0).rev().map(Epoch).filter_map(gap).collect()
    }

    /// How many epochs may yet be fetched.
    pub fn missing(&self) -> usize {
        self.awaited.len() + self.deferred.len()
    }

    pub fn first_pending(&self) -> Option<Epoch> {
        self.pending.first().copied()
    }

    /// One that its operator has declared lost holds nothing up.
    pub fn first_recent_awaited(&self) -> Option<Epoch> {
        let overdue =
            self.overdue.intersection(&self.awaited).find(|&&epoch| self.is_needed(epoch));
        let first_needed = self.history.oldest_needed(self.roots.len());
        overdue.into_iter().chain(self.awaited.range(first_needed..).next()).min().copied()
    }

    /// Whether it takes an operator's word to go on without this epoch.
    pub fn is_needed(&self, epoch: Epoch) -> bool {
        epoch >= self.history.lost_before
            && (epoch >= self.oldest_recent() || self.overdue.contains(&epoch))
    }

    pub fn oldest_recent(&self) -> Epoch {
        self.history.oldest_recent(self.roots.len())
    }

    /// There is room for an epoch's rows if it is recent, or if later files take under `max_bytes`.
    pub fn oldest_with_room(&self) -> Epoch {
        let mut left = self.history.max_bytes;
        let mut oldest = self.end();
        let mut newest_first = self.files.iter().rev();
        while left > 0 {
            let Some((&epoch, &bytes)) = newest_first.next() else { return Epoch(0) };
            left = left.saturating_sub(bytes);
            oldest = epoch;
        }
        oldest.min(self.oldest_recent())
    }

    fn is_own(&self, summary: &EpochSummary) -> bool {
        self.root(summary.epoch) == Some(summary.root())
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use tollgate_protocol::testing::Authority;

    use super::*;

    /// So many summaries, each of which names the one before, and their roots.
    fn chain(epochs: u64) -> (Vec<Summary>, Vec<Digest>) {
        let authority = Authority::default();
        let blank = EpochSummary::deserialize(&mut &[0; 256][..]).unwrap();
        let mut previous = Digest::ZERO;
        let settle = |epoch| {
            let summary = EpochSummary { epoch: Epoch(epoch), previous, ..blank.clone() };
            previous = summary.root();
            (authority.certify(summary), previous)
        };
        (0..epochs).map(settle).unzip()
    }

    /// Open: journal/bugs/bug-j7-j9-memory.md.
    #[test]
    #[should_panic(expected = "every summary is in memory")]
    fn old_summaries_leave_the_memory() {
        let (summaries, roots) = chain(5 * History::default().recent_epochs.get());
        let mut index = Index::default();
        index.add_summaries(summaries);
        index.follow(&roots, Vec::new());
        index.prune();
        assert!(index.summaries.len() < roots.len(), "every summary is in memory");
    }

    #[test]
    fn two_epochs_in_a_row_that_an_upgrade_found_lost_are_taken_when_they_turn_up() {
        let (summaries, mut roots) = chain(3);
        roots[0] = Digest::ZERO;
        let mut index = Index::default();
        index.follow(&roots, Vec::new());
        assert!(index.needs(&summaries[1]));
        index.add_summaries(summaries[1..].to_vec());
        assert!(index.needs(&summaries[0]), "the older one is refused");
    }
}
