//! Moves the epochs that an export replays out of memory. Driftway's take 50 MB each, and a tail may have days of them.

use parking_lot::Mutex;
use tollgate_protocol::Epoch;

use crate::execution::uncertified::Uncertified;
use crate::head::notices::Notices;
use crate::storage::epoch::Settled;
use crate::storage::epoch_files::EpochFiles;

/// Leaves to the new committee only the epochs whose certificates are not found.
pub struct ReplayedEpochs<'a> {
    files: EpochFiles<'a>,
    /// Those in the witnesses' files. With those files only they count, since validators' disks may differ.
    notices: Option<&'a Mutex<Notices>>,
    newest: Option<Epoch>,
}

impl<'a> ReplayedEpochs<'a> {
    pub fn new(files: EpochFiles<'a>, notices: Option<&'a Mutex<Notices>>) -> Self {
        Self { files, notices, newest: None }
    }

    /// Whether a block has settled an epoch since the last call. The certificate of the one before has come by then.
    pub fn has_new(&mut self, epochs: &[Uncertified]) -> bool {
        let newest = epochs.last().map(Uncertified::epoch).max(self.newest);
        std::mem::replace(&mut self.newest, newest) != newest
    }

    /// Whether the disk has a certificate that contradicts this epoch.
    pub fn has_changed(&self, replayed: &Uncertified) -> bool {
        let stored = self.files.head(replayed.epoch());
        stored.is_some_and(|stored| *stored.unverified() != replayed.summary)
    }

    /// Takes out those that are certified, once they are on the disk. It blocks.
    pub fn store_certified(&self, epochs: &mut Vec<Uncertified>) {
        let Self { files, notices, .. } = *self;
        let Some(notices) = notices else {
            return epochs.retain(|it| files.read(it.epoch(), it.summary.root()).is_none());
        };
        for replayed in std::mem::take(epochs) {
            let found = notices.lock().certificate(files.network, replayed.epoch());
            let found = found.filter(|found| *found.unverified() == replayed.summary);
            let Some(summary) = found.filter(|_| !self.has_changed(&replayed)) else {
                epochs.push(replayed);
                continue;
            };
            if !files.is_sound(replayed.epoch(), replayed.summary.root()) {
                files.append_summaries(std::slice::from_ref(&summary));
                let (settlement, draw) = replayed.into_parts();
                files.write(&Settled::of(summary, settlement, draw));
            }
        }
    }
}
