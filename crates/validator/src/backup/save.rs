//! Makes a backup. The validator may be running, so any of its files may go at any moment.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use tollgate_platform::files::{self, FileError, FolderLock, Problem};
use tollgate_protocol::{Network, Version};

use super::{
    BackupError, BackupReport, CONTENTS_FILE, Contents, FORMAT, PARTS_DIR, Part, RECORDS, is_own,
};
use crate::config::{Config, ENGINE};
use crate::storage::disk::{Disk, Folder, SNAPSHOTS_DIR};
use crate::storage::epoch_files::{self, EpochFiles, Summary};
use crate::storage::eras;
use crate::storage::snapshot::{self, Loaded, Manifest};

/// The validator may prune a snapshot while it is being copied. A later attempt has less left to copy.
const ATTEMPTS: usize = 3;
/// Among the parts, for the one that is being copied.
const DRAFT: &str = "draft";

/// One attempt at a backup.
struct Attempt<'a> {
    config: &'a Config,
    network: &'a Network,
    data: &'a Folder,
    backup: &'a Path,
    former: Option<&'a Contents>,
    rechecks: bool,
    /// The sizes of the parts that the new backup has so far.
    parts: BTreeMap<String, u64>,
    copied: Vec<u64>,
}

/// Brings the backup in the folder `backup` up to the newest snapshot of the validator that `config_file` describes.
/// If it `rechecks`, it also reads the files that earlier backups copied, and replaces the damaged ones. It blocks.
pub fn back_up(
    config_file: &Path,
    config: &Config,
    backup: &Path,
    rechecks: bool,
) -> Result<BackupReport, BackupError> {
    let network = config.local_network()?.network;
    let data = Folder::of(&network, &config.data);
    let snapshots = data.path(SNAPSHOTS_DIR);
    // Otherwise a folder that this user may not read would pass for an empty one.
    match fs::read_dir(&snapshots).map_err(FileError::at(&snapshots)) {
        Err(error) if error.is_missing() => return Err(BackupError::NoSnapshot),
        listed => drop(listed?),
    }
    let _lock = FolderLock::take(backup)?;
    let former = match Contents::load(backup) {
        Err(error @ FileError { problem: Problem::Damaged, .. }) => {
            tracing::warn!("{error}, so the backup is made afresh");
            None
        }
        former => former?,
    };
    let mut outcome = Err(BackupError::NoSnapshot);
    for _ in 0..ATTEMPTS {
        let attempt = Attempt {
            config,
            network: &network,
            data: &data,
            backup,
            former: former.as_ref(),
            rechecks,
            parts: BTreeMap::new(),
            copied: Vec::new(),
        };
        outcome = attempt.run(config_file);
        if !matches!(outcome, Err(BackupError::Incomplete(_))) {
            break;
        }
    }
    let kept = Contents::load(backup).map(|kept| kept.map(|kept| kept.parts).unwrap_or_default());
    if let Ok(kept) = kept {
        delete_parts_except(backup, &kept)?;
    }
    let report = outcome?;
    if let Err(error) = report.position().save(&data) {
        tracing::warn!("the validator's metrics will not show this backup: {error}");
    }
    Ok(report)
}

impl Attempt<'_> {
    fn run(mut self, config_file: &Path) -> Result<BackupReport, BackupError> {
        let Self { config, network, data, backup, .. } = self;
        let manifest = self.newest_manifest()?;
        self.check_replaces_former(&manifest)?;
        let state = Part::State(&manifest);
        self.add(state)?.ok_or_else(|| BackupError::Incomplete(state.file()))?;
        let loaded = manifest.load(network, &Folder::new(&state.folder(backup)))?;
        let loaded = loaded.ok_or_else(|| BackupError::Damaged(state.folder(backup)))?;
        let engine = data.path(ENGINE);
        let floor = tollgate_engine::read_floor(network, &loaded.0.engine_state, &engine);
        let floor = floor.ok_or(BackupError::Incomplete(format!("block {}", manifest.height())))?;

        let mut report = BackupReport::of(network, &loaded);
        let summaries = self.summaries(&loaded);
        let mut room = config.history.max_bytes;
        for (part, is_needed) in Part::named_by(network, &loaded, &summaries, config.history) {
            let is_epoch = matches!(part, Part::Epoch(..));
            if is_epoch && room == 0 && !is_needed {
                break;
            }
            match self.add(part)? {
                Some(bytes) if is_epoch => room = room.saturating_sub(bytes),
                Some(_) => {}
                None if is_needed => return Err(BackupError::Incomplete(part.file())),
                // The validator has pruned it.
                None if is_epoch && !data.exists(&part.file()) => {}
                None => report.lacking.push(part.file()),
            }
        }
        self.copied.iter().for_each(|&bytes| report.count(bytes));

        let record = |name: &str| Some((name.to_owned(), data.read(name, 0, usize::MAX)?));
        let read = |path: &Path| fs::read(path).map_err(FileError::at(path));
        let contents = Contents {
            log: network.log(),
            height: manifest.height(),
            manifest: manifest.encode(),
            floor,
            summaries,
            parts: self.parts,
            records: RECORDS.into_iter().filter_map(record).collect(),
            config_file: read(config_file)?,
            network_file: read(&config.network)?,
            founding_file: read(&config.founding)?,
        };
        files::save(&backup.join(CONTENTS_FILE), FORMAT, &contents)?;
        Ok(report)
    }

    /// Unlike a start, it leaves unfinished snapshots alone.
    fn newest_manifest(&self) -> Result<Manifest, BackupError> {
        let heights = snapshot::heights(&self.data.list(SNAPSHOTS_DIR));
        let read = |height| self.data.read(&snapshot::manifest_name(height), 0, usize::MAX);
        let finished = Vec::from_iter(heights.into_iter().rev().filter_map(read));
        // A snapshot's era is saved before it.
        eras::restore(self.network, self.data);
        let newest = finished.iter().find_map(|bytes| Manifest::check(self.network, bytes));
        let newest = newest.ok_or(BackupError::NoSnapshot)?;
        newest.version().check_known(Version::NEWEST).map_err(snapshot::OtherRelease::from)?;
        Ok(newest)
    }

    /// A timer must not replace a good backup with that of a validator that has gone back.
    fn check_replaces_former(&self, manifest: &Manifest) -> Result<(), BackupError> {
        match self.former {
            Some(former) if self.network.succeeds(former.log) => Ok(()),
            Some(former) if former.log != self.network.log() => Err(BackupError::OtherNetwork),
            Some(former) if former.height > manifest.height() => {
                Err(BackupError::Newer { kept: former.height, own: manifest.height() })
            }
            _ => Ok(()),
        }
    }

    /// The former backup, if what it has checked still counts. A restart voids some of the old log's certificates.
    fn checked(&self) -> Option<&Contents> {
        self.former.filter(|former| former.log == self.network.log() && !self.rechecks)
    }

    /// One for each epoch. The former backup may have some that the validator has lost.
    fn summaries(&self, loaded: &Loaded) -> Vec<Summary> {
        let epoch_of = |summary: &Summary| summary.unverified().epoch;
        let checked = self.checked().into_iter().flat_map(|former| former.summaries.clone());
        let mut kept = BTreeMap::from_iter(checked.map(|summary| (epoch_of(&summary), summary)));
        kept.retain(|_, summary| is_own(summary, loaded));
        let own = EpochFiles { network: self.network, disk: self.data }.summaries();
        let former = self.former.into_iter().flat_map(|former| former.summaries.clone());
        // Of two for one epoch, a validator shows the later.
        for summary in own.into_iter().rev().chain(former) {
            if !kept.contains_key(&epoch_of(&summary))
                && is_own(&summary, loaded)
                && epoch_files::is_signed(self.network, &summary)
            {
                kept.insert(epoch_of(&summary), summary);
            }
        }
        kept.into_values().collect()
    }

    /// Copies a part unless the backup has it, and returns its size. `None` if neither has a sound copy.
    fn add(&mut self, part: Part) -> Result<Option<u64>, FileError> {
        let folder = part.folder(self.backup);
        let kept = Folder::new(&folder);
        let mut size = kept.size(&part.file());
        let listed = self.checked().and_then(|former| former.parts.get(&part.name()).copied());
        let is_trusted = size.is_some() && size == listed;
        if !is_trusted && !part.is_sound(self.network, &kept) {
            let draft = self.backup.join(PARTS_DIR).join(DRAFT);
            delete_folder(&draft)?;
            let copy = Folder::new(&draft);
            size = part.copy(self.data, &copy).filter(|_| part.is_sound(self.network, &copy));
            if let Some(size) = size {
                delete_folder(&folder)?;
                files::rename(&draft, &folder).map_err(FileError::at(&folder))?;
                self.copied.push(size);
            }
        }
        self.parts.extend(size.map(|size| (part.name(), size)));
        Ok(size)
    }
}

fn delete_parts_except(backup: &Path, kept: &BTreeMap<String, u64>) -> Result<(), FileError> {
    let mut others = Folder::new(backup).list(PARTS_DIR);
    others.retain(|name| !kept.contains_key(name));
    others.iter().try_for_each(|name| delete_folder(&backup.join(PARTS_DIR).join(name)))
}

fn delete_folder(folder: &Path) -> Result<(), FileError> {
    match files::remove_folder(folder).map_err(FileError::at(folder)) {
        Err(error) if error.is_missing() => Ok(()),
        deleted => deleted,
    }
}
