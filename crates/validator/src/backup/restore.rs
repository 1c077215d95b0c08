//! Fills an empty data folder from a backup, once every file of that has passed its check.
//!
//! The snapshot's manifest is written last. So a restore that is killed leaves what a validator takes for an empty
//! folder, and can be run again.

use std::path::Path;

use tollgate_engine::Founding;
use tollgate_platform::files::{self, FolderLock};
use tollgate_protocol::{Network, Version};

use super::{BackupError, BackupReport, CONTENTS_FILE, Contents, Part, RECORDS, is_own};
use crate::config::{Config, ENGINE, StartError};
use crate::storage::disk::{Disk, FOUNDING_FILE, Folder, MemoryDisk, SNAPSHOTS_DIR};
use crate::storage::epoch_files::{self, EpochFiles};
use crate::storage::eras;
use crate::storage::snapshot::{self, Loaded, Manifest, OtherRelease};

/// How to restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions<'a> {
    /// The data folder, if it is not the configuration's.
    pub data: Option<&'a Path>,
    /// Only check the backup.
    pub is_dry_run: bool,
    /// Leave out damaged epochs and nullifiers, for the validator to fetch from its peers.
    pub is_partial: bool,
}

/// Restores the validator that `config_file` describes from the folder `backup`, which may be another validator's.
/// That file, the network file and the founding file are put back if they are gone. It blocks.
pub fn restore(
    config_file: &Path,
    backup: &Path,
    options: RestoreOptions,
) -> Result<BackupReport, BackupError> {
    let contents = Contents::load(backup)?.ok_or_else(|| BackupError::Absent(backup.to_owned()))?;
    let put_back = |path: &Path, content: &[u8]| {
        if options.is_dry_run || path.exists() {
            return Ok(());
        }
        tracing::info!("writing {} from the backup", path.display());
        path.parent().map_or(Ok(()), files::create_folder)?;
        files::write(path, content)
    };
    if !options.is_dry_run && !config_file.exists() {
        // Its list of witnesses may be out of date, and would appoint them again. The ledger has the true list.
        let draft = config_file.with_added_extension("restoring");
        put_back(&draft, &contents.config_file)?;
        let text = tollgate_config::edited(&draft, [("witnesses", None::<&str>)]);
        std::fs::remove_file(&draft).ok();
        put_back(config_file, text?.as_bytes())?;
    }
    let mut config = Config::load(config_file)?;
    config.data = options.data.map_or(config.data, Path::to_owned);
    put_back(&config.network, &contents.network_file)?;
    let current = config.local_network()?.network;
    // After a restart, the validator replays the ended log from this backup.
    let mut logs = std::iter::successors(Some(current.clone()), Network::before_restart);
    let network = logs.find(|network| network.log() == contents.log);
    let network = network.ok_or(BackupError::OtherNetwork)?;

    let (manifest, loaded) = contents.check(&network, backup)?;
    let mut report = BackupReport::of(&network, &loaded);
    let mut parts = vec![Part::State(&manifest)];
    for (part, _) in Part::named_by(&network, &loaded, &contents.summaries, config.history) {
        let folder = Folder::new(&part.folder(backup));
        if !contents.parts.contains_key(&part.name()) {
            continue;
        } else if part.is_sound(&network, &folder) {
            parts.push(part);
        } else if options.is_partial {
            report.lacking.push(part.file());
        } else {
            return Err(BackupError::DamagedHistory(folder.path(&part.file())));
        }
    }
    if options.is_dry_run {
        return Ok(report);
    }

    let _lock = FolderLock::take(&config.data)?;
    let data = config.open_data(&network)?;
    if has_log(&data) || has_log(&Folder::of(&current, &config.data)) {
        return Err(BackupError::NotEmpty(config.data));
    }
    if network.log() == current.log() {
        put_back(&config.founding, &contents.founding_file)?;
    }
    data.claim(&network);
    data.write(FOUNDING_FILE, &contents.founding_file);
    for name in RECORDS {
        // What the folder has already is later.
        if let Some(record) = contents.records.get(name).filter(|_| !data.exists(name)) {
            data.write(name, record);
        }
    }
    EpochFiles { network: &network, disk: &data }.append_summaries(&contents.summaries);
    for part in parts {
        let folder = Folder::new(&part.folder(backup));
        let copied = part.copy(&folder, &data);
        report.count(copied.ok_or_else(|| BackupError::Damaged(folder.path(&part.file())))?);
    }
    for (name, content) in tollgate_engine::floor_files(&contents.floor) {
        data.write(&format!("{ENGINE}/{}", name.display()), &content);
    }
    report.position().save(&data)?;
    manifest.save(&data);
    Ok(report)
}

impl Contents {
    /// Checks itself and the snapshot against the network's certificates, and returns the snapshot.
    fn check(&self, network: &Network, backup: &Path) -> Result<(Manifest, Loaded), BackupError> {
        let damaged = || BackupError::Damaged(backup.join(CONTENTS_FILE));
        let records = MemoryDisk::default();
        self.records.iter().for_each(|(name, record)| records.write(name, record));
        eras::restore(network, &records);
        let manifest = Manifest::check(network, &self.manifest).ok_or_else(damaged)?;
        manifest.version().check_known(Version::NEWEST).map_err(OtherRelease::from)?;
        let state = Part::State(&manifest);
        let folder = Folder::new(&state.folder(backup));
        let loaded = manifest.load(network, &folder)?;
        let loaded = loaded.ok_or_else(|| BackupError::Damaged(folder.path(&state.file())))?;
        let founding = Founding::from_bytes(&self.founding_file).map_err(StartError::from)?;
        let is_genuine = founding.founded(network)
            && loaded.0.engine_state.has_floor_in(network, &self.floor)
            && (self.summaries.iter()).all(|summary| {
                is_own(summary, &loaded) && epoch_files::is_signed(network, summary)
            });
        is_genuine.then_some((manifest, loaded)).ok_or_else(damaged)
    }
}

/// A validator that was only started on an empty folder has neither a snapshot nor votes.
fn has_log(data: &Folder) -> bool {
    let mut heights = snapshot::heights(&data.list(SNAPSHOTS_DIR)).into_iter();
    heights.any(|height| data.exists(&snapshot::manifest_name(height)))
        || tollgate_engine::has_voted(&data.path(ENGINE))
}
