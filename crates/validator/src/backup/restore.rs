//! Fills an empty data folder from a backup, once every file of that has passed its check.
//!
//! The snapshot's manifest is written last. So a restore that is killed leaves what a validator takes for an empty
//! folder, and can be run again.

use tollgate_protocol::{Digest, Epoch, Network, Version};

use super::{
    Backup, BackupError, BackupReport, CONTENTS_FILE, Part, RECORDS, is_founding_of, is_own,
};
use crate::storage::data::{DataFolder, DiskFile};
use crate::storage::disk::{Disk, FOUNDING_FILE, MemoryDisk, SNAPSHOTS_DIR};
use crate::storage::epoch_files::{self, EpochFiles};
use crate::storage::eras;
use crate::storage::snapshot::{self, Loaded, Manifest, OtherRelease};
use crate::sync::epochs::History;

/// A backup whose files have passed their checks.
pub struct CheckedBackup<'a> {
    backup: &'a Backup,
    /// As of the backup's log, which may have ended since.
    pub(crate) network: Network,
    manifest: Manifest,
    /// The sound epochs and segments.
    history: Vec<Part<'static>>,
    /// The epochs that it lists, and whose files fail their checks.
    pub(crate) damaged_epochs: Vec<(Epoch, Digest)>,
    pub(crate) report: BackupReport,
}

impl Backup {
    /// Checks every file against the certificates of a network that is on the backup's log, or on a later one. If the
    /// restore `is_partial`, damaged epochs and nullifiers are left out. It blocks.
    pub fn check(
        &self,
        current: &Network,
        history: History,
        is_partial: bool,
    ) -> Result<CheckedBackup<'_>, BackupError> {
        let contents = &self.contents;
        let mut logs = std::iter::successors(Some(current.clone()), Network::before_restart);
        let network = logs.find(|network| network.log() == contents.log);
        let network = network.ok_or(BackupError::OtherNetwork)?;
        let damaged = || BackupError::Damaged(self.disk.locate(CONTENTS_FILE));
        eras::restore(&network, &self.records());
        let manifest = Manifest::check(&network, &contents.manifest).ok_or_else(damaged)?;
        manifest.version().check_known(Version::NEWEST).map_err(OtherRelease::from)?;
        let loaded = self.load(&network, &manifest)?;
        let is_genuine = loaded.0.engine_state.has_floor_in(&network, &contents.floor)
            && (contents.summaries.iter()).all(|summary| {
                is_own(summary, &loaded) && epoch_files::is_signed(&network, summary)
            });
        if !is_genuine {
            return Err(damaged());
        }

        let mut report = BackupReport::of(&network, &loaded);
        let mut sound = Vec::new();
        let mut damaged_epochs = Vec::new();
        let named = Part::named_by(&network, &loaded, &contents.summaries, history);
        for part in named.into_iter().map(|(part, _)| part).chain(Part::handover(&network)) {
            let file = part.within(&self.disk);
            if !contents.parts.contains_key(&part.name()) {
                continue;
            } else if part.is_sound(&network, &file) {
                sound.push(part);
            } else if is_partial {
                report.lacking.push(part.file());
                if let Part::Epoch(epoch, root) = part {
                    damaged_epochs.push((epoch, root));
                }
            } else {
                return Err(BackupError::DamagedHistory(file.location()));
            }
        }
        sound.retain(|part| !matches!(part, Part::Handover(_)));
        Ok(CheckedBackup {
            backup: self,
            network,
            manifest,
            history: sound,
            damaged_epochs,
            report,
        })
    }

    /// Copies the handover that the backup's log began from, if that log is a restart's. It blocks.
    pub fn copy_handover(&self, network: &Network, to: &DiskFile) -> Result<(), BackupError> {
        let Some(part) = Part::handover(network) else { return Ok(()) };
        let file = part.within(&self.disk);
        let copied = file.copy(to, |copy| part.is_sound(network, copy));
        copied.map(drop).ok_or_else(|| BackupError::Damaged(file.location()))
    }

    fn records(&self) -> MemoryDisk {
        let records = MemoryDisk::default();
        self.contents.records.iter().for_each(|(name, record)| records.write(name, record));
        records
    }

    fn load(&self, network: &Network, manifest: &Manifest) -> Result<Loaded, BackupError> {
        let file = Part::State(manifest).within(&self.disk);
        manifest.load(network, file.as_disk())?.ok_or_else(|| BackupError::Damaged(file.location()))
    }
}

impl CheckedBackup<'_> {
    /// Fills a data folder that has no log. It blocks.
    pub fn restore(self, data: &dyn DataFolder) -> Result<BackupReport, BackupError> {
        let mut report = self.report.clone();
        let contents = &self.backup.contents;
        let files = data.files(&self.network);
        // An earlier release copied it unchecked. Every validator has its own, and a start saves that.
        if is_founding_of(&self.network, &contents.papers.founding_file) {
            files.write(FOUNDING_FILE, &contents.papers.founding_file);
        }
        for name in RECORDS.into_iter().chain([eras::FILE]) {
            // What the folder has already is later.
            if let Some(record) = contents.records.get(name).filter(|_| !files.exists(name)) {
                files.write(name, record);
            }
        }
        EpochFiles { network: &self.network, disk: &*files }.append_summaries(&contents.summaries);
        for part in [Part::State(&self.manifest)].into_iter().chain(self.history.iter().copied()) {
            report.count(self.copy(part, &DiskFile::new(&files, part.file()))?);
        }
        data.put_floor(&self.network, &contents.floor);
        self.manifest.save(&*files);
        Ok(report)
    }

    /// Gives a data folder the epochs and nullifiers that it lacks, and leaves its logs alone. A later log may have a
    /// file of the same name, so a file is replaced only if the backup is of the `current` log. It blocks.
    pub(crate) fn restore_history(
        &self,
        data: &dyn DataFolder,
        current: &Network,
    ) -> Result<(), BackupError> {
        let files = data.files(&self.network);
        let epochs = EpochFiles { network: &self.network, disk: &*files };
        let kept = epochs.summaries();
        let mut summaries = self.backup.contents.summaries.clone();
        let signatures =
            std::collections::BTreeSet::from_iter(kept.iter().map(|it| it.signature()));
        summaries.retain(|summary| !signatures.contains(&summary.signature()));
        epochs.append_summaries(&summaries);
        let may_replace = self.network.log() == current.log();
        for &part in &self.history {
            let to = DiskFile::new(&files, part.file());
            if !files.exists(&part.file()) || (may_replace && !part.is_sound(&self.network, &to)) {
                self.copy(part, &to)?;
            }
        }
        Ok(())
    }

    /// Its snapshot. It blocks.
    pub(crate) fn load(&self) -> Result<Loaded, BackupError> {
        self.backup.load(&self.network, &self.manifest)
    }

    /// Its small files, under their names in a data folder.
    pub(crate) fn records(&self) -> MemoryDisk {
        self.backup.records()
    }

    fn copy(&self, part: Part, to: &DiskFile) -> Result<u64, BackupError> {
        let file = part.within(&self.backup.disk);
        file.copy(to, |_| true).ok_or_else(|| BackupError::Damaged(file.location()))
    }
}

/// A validator that was only started on an empty folder has neither a snapshot nor votes.
pub(super) fn has_log(data: &dyn DataFolder, network: &Network) -> bool {
    let files = data.files(network);
    let mut heights = snapshot::heights(&files.list(SNAPSHOTS_DIR)).into_iter();
    heights.any(|height| files.exists(&snapshot::manifest_name(height)))
        || data.log(network).has_voted()
}
