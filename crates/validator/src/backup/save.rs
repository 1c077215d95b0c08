//! Makes a backup. The validator may be running, so any of its files may go at any moment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_protocol::{Digest, Epoch, Network, Version, codec};

use super::{
    Backup, BackupError, BackupReport, Contents, PARTS_DIR, Papers, Part, RECORDS, is_founding_of,
    is_own, witnessed,
};
use crate::head::appointment::WitnessChoice;
use crate::storage::data::{DataFolder, DiskFile};
use crate::storage::disk::{Disk, FOUNDING_FILE, SNAPSHOTS_DIR};
use crate::storage::epoch_files::{self, EpochFiles, Summary};
use crate::storage::eras;
use crate::storage::snapshot::{self, Loaded, Manifest};
use crate::sync::epochs::History;
use crate::wire::message::Span;

/// The validator may prune a snapshot while it is being copied. A later attempt has less left to copy.
const ATTEMPTS: usize = 3;
/// A plain run reads about this much of what earlier runs copied, to find files that have rotted since. Every 10
/// minutes, that comes to a backup of 70 GB in a day.
const RECHECKED_BYTES: u64 = 512 << 20;

/// A validator that is to be backed up.
pub struct Source<'a> {
    /// Its network.
    pub network: &'a Network,
    /// Its data folder.
    pub data: &'a dyn DataFolder,
    /// How much of the settled epochs it keeps.
    pub history: History,
    /// The witnesses that its files name.
    pub witnesses: &'a WitnessChoice,
    /// Its other small files.
    pub papers: &'a Papers,
    /// The file that its log began from, if it has one.
    pub handover: Option<&'a DiskFile>,
}

/// One attempt at a backup.
struct Attempt<'a> {
    source: &'a Source<'a>,
    network: &'a Network,
    data: &'a Arc<dyn Disk>,
    backup: &'a Arc<dyn Disk>,
    former: Option<&'a Contents>,
    rechecks: bool,
    /// Of all the former backup's parts.
    former_bytes: u64,
    /// The sizes of the parts that the new backup has so far.
    parts: BTreeMap<String, u64>,
    copied: Vec<u64>,
}

impl Source<'_> {
    /// Brings a backup up to the newest snapshot. If it `rechecks`, it reads every file that earlier backups
    /// copied, and otherwise a sample. It replaces the damaged ones. It blocks.
    pub fn back_up(
        &self,
        backup: Arc<dyn Disk>,
        rechecks: bool,
    ) -> Result<BackupReport, BackupError> {
        let former = match Backup::open(backup.clone()) {
            Ok(former) => Some(former.contents),
            Err(BackupError::Absent(_)) => None,
            Err(BackupError::Damaged(file)) => {
                tracing::warn!("{} is damaged, so the backup is made afresh", file.display());
                None
            }
            Err(error) => return Err(error),
        };
        let mut outcome = Err(BackupError::NoSnapshot);
        for _ in 0..ATTEMPTS {
            let attempt = Attempt {
                source: self,
                network: self.network,
                data: &self.data.files(self.network),
                backup: &backup,
                former: former.as_ref(),
                rechecks,
                former_bytes: former.iter().flat_map(|former| former.parts.values()).sum(),
                parts: BTreeMap::new(),
                copied: Vec::new(),
            };
            outcome = attempt.run();
            if !matches!(outcome, Err(BackupError::Incomplete(_))) {
                break;
            }
        }
        match Backup::open(backup.clone()) {
            Ok(kept) => {
                delete_parts_except(&*backup, |name| kept.contents.parts.contains_key(name))
            }
            Err(BackupError::Absent(_)) => delete_parts_except(&*backup, |_| false),
            Err(_) => {}
        }
        outcome
    }
}

impl Attempt<'_> {
    fn run(mut self) -> Result<BackupReport, BackupError> {
        let Self { source, network, data, backup, .. } = self;
        let founding_file = self.founding_file()?;
        let manifest = self.newest_manifest()?;
        self.check_replaces_former(&manifest)?;
        let state = Part::State(&manifest);
        let loaded = match manifest.load(network, &**data)? {
            None => manifest.load(network, state.within(backup).as_disk())?,
            loaded => loaded,
        };
        let loaded = loaded.ok_or_else(|| BackupError::Incomplete(state.file()))?;
        let log = source.data.log(network);
        witnessed::check(network, source.witnesses, &loaded, &*log)?;
        let floor = tollgate_engine::read_floor(network, &loaded.0.engine_state, &*log);
        let floor = floor.ok_or(BackupError::Incomplete(format!("block {}", manifest.height())))?;

        let mut report = BackupReport::of(network, &loaded);
        let summaries = self.summaries(&loaded);
        let named = Part::named_by(network, &loaded, &summaries, source.history);
        let wanted = named.iter().map(|&(part, _)| part).chain([state]);
        self.delete_leftovers(wanted.chain(Part::handover(network)));
        self.add(state).ok_or_else(|| BackupError::Incomplete(state.file()))?;
        let mut room = source.history.max_bytes;
        for (part, is_needed) in named {
            let is_epoch = matches!(part, Part::Epoch(..));
            if is_epoch && room == 0 && !is_needed {
                break;
            }
            match self.add(part) {
                Some(bytes) if is_epoch => room = room.saturating_sub(bytes),
                Some(_) => {}
                None if is_needed || self.would_drop_sources_of(part) => {
                    return Err(BackupError::Incomplete(part.file()));
                }
                None if self.is_given_up(part, room, &report) => {}
                None => report.lacking.push(part.file()),
            }
        }
        // The snapshot does not need it, and only a start does. So its loss must not stop backups.
        if let Some(handover) = Part::handover(network)
            && self.add(handover).is_none()
        {
            report.lacking.push(handover.file());
        }
        self.copied.iter().for_each(|&bytes| report.count(bytes));

        let record = |name: &str| Some((name.to_owned(), data.load(name)?));
        let mut records = BTreeMap::from_iter(RECORDS.into_iter().filter_map(record));
        // These are checked, unlike the file. A restore cannot check the snapshot without them.
        records.insert(eras::FILE.to_owned(), codec::encode(&network.saved_eras()));
        let contents = Contents {
            log: network.log(),
            height: manifest.height(),
            manifest: manifest.encode(),
            floor,
            summaries,
            parts: self.parts,
            records,
            papers: Papers { founding_file, ..source.papers.clone() },
        };
        contents.save(&**backup);
        Ok(report)
    }

    /// A sound copy. The validator reads its own only as it starts, so that may have been damaged since.
    fn founding_file(&self) -> Result<Vec<u8>, BackupError> {
        let own = self.source.papers.founding_file.clone();
        if is_founding_of(self.network, &own) {
            return Ok(own);
        }
        tracing::warn!(
            "this validator's founding file is damaged; replace it before the next start"
        );
        let former = self.former.map(|former| former.papers.founding_file.clone());
        let mut others = former.into_iter().chain(self.data.load(FOUNDING_FILE));
        let sound = others.find(|other| is_founding_of(self.network, other));
        sound.ok_or_else(|| BackupError::Incomplete("its founding file".into()))
    }

    /// Unlike a start, it leaves unfinished snapshots alone.
    fn newest_manifest(&self) -> Result<Manifest, BackupError> {
        let heights = snapshot::heights(&self.data.list(SNAPSHOTS_DIR));
        let read = |height| self.data.load(&snapshot::manifest_name(height));
        let finished = Vec::from_iter(heights.into_iter().rev().filter_map(read));
        // A snapshot's era is saved before it.
        eras::restore(self.network, &**self.data);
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

    /// Deletes what runs that failed have left, since it takes the room that this one needs.
    fn delete_leftovers<'a>(&self, wanted: impl Iterator<Item = Part<'a>>) {
        let mut kept = BTreeSet::from_iter(wanted.map(Part::name));
        kept.extend(self.former.into_iter().flat_map(|former| former.parts.keys().cloned()));
        delete_parts_except(&**self.backup, |name| kept.contains(name));
    }

    /// Whether the former backup has files of notes that were merged into this one, and may be their last copies.
    fn would_drop_sources_of(&self, part: Part) -> bool {
        let Part::Segment(merged) = part else { return false };
        let span_of = |name: &String| Span::parse(name.strip_prefix("notes-")?.rsplit_once('-')?.0);
        let is_source = |span: Span| {
            let is_within = merged.span.start <= span.start && span.end <= merged.span.end;
            is_within && span != merged.span && !span.is_run()
        };
        self.former.is_some_and(|former| former.parts.keys().filter_map(span_of).any(is_source))
    }

    /// Whether this is an epoch that the validator has pruned, or its operator has declared lost. The backup has so much
    /// `room` left, and the validator's also holds the epochs after the snapshot.
    fn is_given_up(&self, part: Part, room: u64, report: &BackupReport) -> bool {
        let Part::Epoch(epoch, _) = part else { return false };
        let files = EpochFiles { network: self.network, disk: &**self.data };
        let first_later = report.settled_epoch.map_or(0, |settled| settled.0 + 1);
        let later = (first_later..).map_while(|later| files.size(Epoch(later)));
        !self.data.exists(&part.file())
            && (epoch < self.source.history.lost_before || room <= later.sum::<u64>())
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
        let own = EpochFiles { network: self.network, disk: &**self.data }.summaries();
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

    /// Whether this run reads a part again. Each snapshot has another sample, and a small backup's has every part.
    fn is_sampled(&self, name: &str) -> bool {
        let draw = Digest::of("tollgate/backup-sample/1", &(name, self.former.map(|it| it.height)));
        u64::from_le_bytes(draw.prefix()) % self.former_bytes.max(1) < RECHECKED_BYTES
    }

    /// Copies a part unless the backup has it, and returns its size. `None` if neither has a sound copy.
    fn add(&mut self, part: Part) -> Option<u64> {
        let kept = part.within(self.backup);
        let mut size = kept.len();
        let listed = self.checked().and_then(|former| former.parts.get(&part.name()).copied());
        let is_read = matches!(part, Part::State(_)) || self.is_sampled(&part.name());
        let is_trusted = size.is_some() && size == listed && !is_read;
        if !is_trusted && !part.is_sound(self.network, &kept) {
            let original = match part {
                Part::Handover(_) => self.source.handover?.clone(),
                _ => DiskFile::new(self.data, part.file()),
            };
            size = original.copy(&kept, |copy| part.is_sound(self.network, copy));
            self.copied.extend(size);
        }
        self.parts.extend(size.map(|size| (part.name(), size)));
        size
    }
}

fn delete_parts_except(backup: &dyn Disk, is_kept: impl Fn(&str) -> bool) {
    let others = backup.list(PARTS_DIR).into_iter().filter(|name| !is_kept(name));
    others.for_each(|name| backup.remove(&format!("{PARTS_DIR}/{name}")));
}
