//! Which snapshot to start from when the disk is a torn backup: one whose folders were copied at different times.
//!
//! A snapshot is finished only once its block, its recent epochs and its nullifiers are on the disk. A torn backup may
//! have the snapshot without those, and so may every peer's. Replaying from an older snapshot makes them again.

use std::collections::BTreeSet;

use tollgate_protocol::{Epoch, Network};

use crate::execution::restart::InitialState;
use crate::storage::disk::Disk;
use crate::storage::epoch_files::EpochFiles;
use crate::storage::snapshot::{Loaded, Manifest, OtherRelease};
use crate::sync::epochs::History;

/// What a disk has besides its snapshots.
pub struct Inventory<'a> {
    pub network: &'a Network,
    pub disk: &'a dyn Disk,
    /// Where settled epochs are kept. An ended log's are not on its `disk`.
    pub epochs: &'a dyn Disk,
    pub history: History,
    /// The heights of the engine's blocks.
    pub blocks: &'a BTreeSet<u64>,
}

impl Inventory<'_> {
    /// The `newest` of the snapshots that are `kept`, unless an older one lacks only a part of what that lacks, and the
    /// log leads on from it. Those after the one returned leave `kept`, and stay on the disk. It blocks.
    pub fn best_start(
        &self,
        kept: &mut Vec<Manifest>,
        newest: Loaded,
    ) -> Result<Loaded, OtherRelease> {
        let height = newest.0.engine_state.height();
        let first_epoch = self.history.oldest_recent(newest.0.ledger.roots().len());
        let missing = self.missing(&newest, first_epoch);
        if missing.is_empty() {
            return Ok(newest);
        }
        let mut best = newest;
        let mut least = missing.clone();
        for older in kept.iter().rev().skip(1) {
            if least.is_empty() || !self.leads_on(older.height(), height) {
                break;
            }
            let Some(loaded) = older.load(self.network, self.disk)? else { continue };
            let missing = self.missing(&loaded, first_epoch);
            if missing.len() < least.len() && missing.is_subset(&least) {
                best = loaded;
                least = missing;
            }
        }
        let start = best.0.engine_state.height();
        if start < height {
            tracing::warn!(
                height,
                ?missing,
                start,
                "the newest snapshot needs what this disk lacks, so the log is replayed from an older one"
            );
        }
        kept.retain(|manifest| manifest.height() <= start);
        Ok(best)
    }

    /// Whether to start from the log's `initial` state, since the disk lacks what that would make again, and the `best`
    /// of so many `snapshots` is too early to have an older one. It blocks.
    pub fn prefers_genesis(
        &self,
        best: &Loaded,
        snapshots: usize,
        initial: impl FnOnce() -> Option<InitialState>,
    ) -> bool {
        let height = best.0.engine_state.height();
        let settled = best.0.ledger.roots().len();
        // Any later one with no blocks is a peer's, and starting afresh would only fetch it again.
        let is_early = settled as u64 <= self.network.origin().start.epoch.0 + 1;
        // A second snapshot prunes the batches before the first.
        let has_batches = snapshots == 1 || self.last_block() < height;
        if !is_early || !has_batches || !self.leads_on(0, height) {
            return false;
        }
        let mut missing = self.missing(best, self.history.oldest_recent(settled));
        if missing.is_empty() {
            return false;
        }
        let Some(InitialState { ledger, carried, is_placeholder: false }) = initial() else {
            return false;
        };
        // No replay of this log makes these.
        for inherited in (0..ledger.roots().len() as u64).map(Epoch) {
            if !carried.has(inherited) {
                missing.remove(&EpochFiles::name(inherited));
            }
        }
        let is_better = !missing.is_empty() && carried.catalogue.absent(self.disk).is_empty();
        if is_better {
            tracing::warn!(
                height,
                ?missing,
                "the snapshot needs what this disk lacks, so the log is replayed from its start"
            );
        }
        is_better
    }

    /// Names what a snapshot needs and the disk lacks. Epochs before `first_epoch` may have been pruned.
    fn missing(&self, (position, catalogue): &Loaded, first_epoch: Epoch) -> BTreeSet<String> {
        let epochs = (first_epoch.0..position.ledger.roots().len() as u64).map(Epoch);
        let mut missing = BTreeSet::from_iter(epochs.map(EpochFiles::name));
        missing.retain(|name| !self.epochs.exists(name));
        missing.extend(catalogue.absent(self.disk).iter().map(|segment| segment.span.file()));
        if self.last_block() < position.engine_state.height() {
            missing.insert("blocks".into());
        }
        missing
    }

    /// Whether the log reaches one snapshot, and has no gap from there to a later one or to its own end. A jump to a
    /// peer's snapshot leaves a gap, which the engine never fills.
    fn leads_on(&self, older: u64, newer: u64) -> bool {
        let last = self.last_block();
        last >= older && (older + 1..=last.min(newer)).all(|height| self.blocks.contains(&height))
    }

    fn last_block(&self) -> u64 {
        self.blocks.last().copied().unwrap_or_default()
    }
}
