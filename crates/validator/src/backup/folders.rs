//! Backups and restores on a real machine: its locks, and the files outside its data folder.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tollgate_platform::files::{self, FileError, FolderLock};

use super::{Backup, BackupError, BackupReport, Papers, is_founding_of};
use crate::config::Config;
use crate::storage::data::DiskFile;
use crate::storage::disk::{Folder, SNAPSHOTS_DIR};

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

/// Brings the backup in the folder `backup` up to the newest snapshot of the validator that `config_file` describes.
/// If it `rechecks`, it also reads the files that earlier backups copied, and replaces the damaged ones. It blocks.
pub fn back_up(
    config_file: &Path,
    config: &Config,
    backup: &Path,
    rechecks: bool,
) -> Result<BackupReport, BackupError> {
    let file = config.local_network()?;
    let witnesses = config.witness_choice(&file);
    let network = file.network;
    let data = Folder::of(&network, &config.data);
    let snapshots = data.path(SNAPSHOTS_DIR);
    // Otherwise a folder that this user may not read would pass for an empty one.
    match fs::read_dir(&snapshots).map_err(FileError::at(&snapshots)) {
        Err(error) if error.is_missing() => return Err(BackupError::NoSnapshot),
        listed => drop(listed?),
    }
    let read = |path: &Path| fs::read(path).map_err(FileError::at(path));
    let papers = Papers {
        config_file: read(config_file)?,
        network_file: read(&config.network)?,
        founding_file: read(&config.founding)?,
    };
    let handover = config.genesis_snapshot.as_deref().and_then(DiskFile::real);
    let _lock = FolderLock::take(backup)?;
    let source = super::Source {
        network: &network,
        data: &config.data,
        history: config.history,
        witnesses: &witnesses,
        papers: &papers,
        handover: handover.as_ref(),
    };
    let report = source.back_up(Arc::new(Folder::new(backup)), rechecks)?;
    if let Err(error) = report.position().save(&data) {
        tracing::warn!("the validator's metrics will not show this backup: {error}");
    }
    Ok(report)
}

/// Restores the validator that `config_file` describes from the folder `backup`, which may be another validator's.
/// It [puts back](put_back_files) the files that are gone. It blocks.
pub fn restore(
    config_file: &Path,
    backup: &Path,
    options: RestoreOptions,
) -> Result<BackupReport, BackupError> {
    if !options.is_dry_run {
        put_back_files(config_file, backup)?;
    }
    let backup = Backup::open(Arc::new(Folder::new(backup)))?;
    let mut config = Config::load(config_file)?;
    config.data = options.data.map_or(config.data, Path::to_owned);
    let current = config.local_network()?.network;
    let checked = backup.check(&current, config.history, options.is_partial)?;
    if options.is_dry_run {
        return Ok(checked.report);
    }
    let _lock = FolderLock::take(&config.data)?;
    let data = config.open_data(&checked.network)?;
    if super::has_log(&config.data, &checked.network) || super::has_log(&config.data, &current) {
        return Err(BackupError::NotEmpty(config.data));
    }
    data.claim(&checked.network);
    checked.restore(&config.data)
}

/// Writes those of a validator's configuration, network file, founding file and handover that are gone. It blocks.
pub fn put_back_files(config_file: &Path, backup: &Path) -> Result<(), BackupError> {
    let backup = Backup::open(Arc::new(Folder::new(backup)))?;
    let papers = &backup.contents.papers;
    if !exists(config_file)? {
        // Its list of witnesses may be out of date, and would appoint them again. The ledger has the true list.
        let draft = config_file.with_added_extension("restoring");
        put_back(&draft, &papers.config_file)?;
        let text = tollgate_config::edited(&draft, [("witnesses", None::<&str>)]);
        fs::remove_file(&draft).ok();
        put_back(config_file, text?.as_bytes())?;
    }
    let config = Config::load(config_file)?;
    put_back(&config.network, &papers.network_file)?;
    let network = config.local_network()?.network;
    if network.log() != backup.contents.log {
        return Ok(());
    }
    if is_founding_of(&network, &papers.founding_file) {
        put_back(&config.founding, &papers.founding_file)?;
    } else {
        tracing::warn!("the backup's founding file is damaged; any validator's copy serves");
    }
    if let Some(path) = &config.genesis_snapshot
        && !exists(path)?
        && let Some(to) = DiskFile::real(path)
    {
        match backup.copy_handover(&network, &to) {
            Ok(()) => tracing::info!("wrote {} from the backup", path.display()),
            Err(_) => tracing::warn!(
                "the backup has no sound copy of {}; only a validator with no snapshot needs that, so restore this \
                 backup on each such one, or give it another's copy",
                path.display()
            ),
        }
    }
    Ok(())
}

/// A file that cannot be looked at must not be replaced.
fn exists(path: &Path) -> Result<bool, FileError> {
    path.try_exists().map_err(FileError::at(path))
}

fn put_back(path: &Path, content: &[u8]) -> Result<(), FileError> {
    if exists(path)? {
        return Ok(());
    }
    tracing::info!("writing {} from the backup", path.display());
    path.parent().map_or(Ok(()), files::create_folder)?;
    files::write(path, content)
}
