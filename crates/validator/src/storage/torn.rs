//! Where to start on a torn disk: one whose folders were copied at different times.
//!
//! A snapshot is finished only once its block, its recent epochs and its nullifiers are on the disk. A torn copy may
//! have the snapshot without those. If [no peer has them either](crate::sync::torn), the snapshot is passed over.
//! It is not deleted, so the validator goes back to it if its operator finds the files.

use std::collections::BTreeSet;

use tollgate_protocol::{Epoch, Network};

use crate::storage::disk::Disk;
use crate::storage::epoch_files::{self, EpochFiles};
use crate::storage::snapshot::{Loaded, Manifest, OtherRelease};
use crate::sync::epochs::History;

/// While this empty file exists, a start takes only a snapshot that needs nothing from peers.
pub const MARKER: &str = "committee/torn";

/// What a disk has besides its snapshots.
pub struct Inventory<'a> {
    pub network: &'a Network,
    pub disk: &'a dyn Disk,
    pub history: History,
    /// The heights of the engine's blocks. A replay with no engine needs none.
    pub blocks: Option<&'a BTreeSet<u64>>,
}

impl Inventory<'_> {
    /// The newest of the `kept` snapshots that has all its files, and a file that the newest of all lacks. The later
    /// ones leave `kept`. It blocks.
    pub fn newest_whole(
        &self,
        kept: &mut Vec<Manifest>,
    ) -> Result<(Option<Loaded>, Option<String>), OtherRelease> {
        let mut lacking = None;
        while let Some(newest) = kept.last() {
            if let Some(loaded) = newest.load(self.network, self.disk)? {
                let Some(missing) = self.first_missing(&loaded) else {
                    return Ok((Some(loaded), lacking));
                };
                let height = newest.height();
                tracing::warn!(height, missing, "a snapshot lacks a file, and is passed over");
                lacking.get_or_insert(missing);
            }
            kept.pop();
        }
        Ok((None, lacking))
    }

    fn first_missing(&self, (position, catalogue): &Loaded) -> Option<String> {
        let height = position.engine_state.height();
        if self.blocks.is_some_and(|blocks| !blocks.contains(&height)) {
            return Some(format!("block {height}"));
        }
        let files = EpochFiles { network: self.network, disk: self.disk };
        let roots = position.ledger.roots();
        // No replay of this log makes an inherited epoch.
        let first =
            self.history.oldest_needed(roots.len()).max(epoch_files::inherited(self.network));
        let mut epochs = (0..).map(Epoch).zip(roots).skip(first.0 as usize);
        if let Some((epoch, _)) = epochs.find(|&(epoch, &root)| !files.is_sound(epoch, root)) {
            return Some(EpochFiles::name(epoch));
        }
        let mut hot = catalogue.segments.iter().filter(|segment| catalogue.is_hot(segment));
        hot.find(|segment| !segment.is_whole(self.disk)).map(|segment| segment.span.file())
    }
}
