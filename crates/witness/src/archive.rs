//! The journal's full files, which are kept for the copies in them. Only a restore reads them.
//!
//! They are deleted oldest first: for want of room, or once they are past their hours and a backup covers them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tollgate_protocol::NetworkId;

use crate::record::Entry;

const PREFIX: &str = "copies-";
/// This much is kept however old it is, which is weeks of a small network's log.
const LEAST_BYTES: u64 = 4_000_000_000;
/// Beyond that, copies leave this much of the disk free.
const FREE_BYTES: u64 = 2_000_000_000;
/// They always leave this much, since a witness that cannot write stops cosigning.
const LEAST_FREE_BYTES: u64 = 128 << 20;
/// A file counts for at most this long, so that neither a halt nor a jump of the clock uses up the hours.
const LONGEST_FILE: Duration = Duration::from_secs(600);

/// How much of the log to keep.
#[derive(Clone, Copy)]
pub struct Retention {
    pub time: Duration,
    pub max_bytes: u64,
}

/// The files, which at 5 times Driftway are too many to list for each new one.
#[derive(Default)]
pub struct Archive {
    /// Oldest first, each with how long it took to fill.
    files: VecDeque<(Archived, Duration)>,
    bytes: u64,
    lasted: Duration,
    /// The height of the present log that backups have reached.
    pub covered: Option<u64>,
    /// The end of the newest file that was deleted.
    dropped: Option<Place>,
}

/// Where a block is among all that a witness keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// How many restarts ago its log ended. A log that the network has passed over counts as the oldest.
    age: Reverse<usize>,
    height: u64,
}

/// The blocks at a file's end of which it has copies, with no gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub after: u64,
    pub last: u64,
}

pub struct Archived {
    pub span: Span,
    pub path: PathBuf,
    /// Its log's, as in [`Place`].
    age: usize,
    bytes: u64,
    written: SystemTime,
}

impl Archived {
    fn at(span: Span, age: usize, path: PathBuf) -> io::Result<Self> {
        let metadata = fs::metadata(&path)?;
        Ok(Self { span, path, age, bytes: metadata.len(), written: metadata.modified()? })
    }

    fn end(&self) -> Place {
        Place { age: Reverse(self.age), height: self.span.last }
    }
}

impl Span {
    pub fn with(mut self, entry: &Entry) -> Self {
        for &(height, _) in &entry.copies {
            if height > self.last + 1 {
                self.after = height - 1;
            }
            self.last = self.last.max(height);
        }
        if entry.height() > self.last {
            self = Self { after: entry.height(), last: entry.height() };
        }
        self
    }

    pub fn file(self, folder: &Path, log: NetworkId) -> PathBuf {
        folder.join(format!("{PREFIX}{log:.12}-{}-{}", self.after, self.last))
    }

    /// A file's span, and the start of its log's id.
    fn parse(name: &str) -> Option<(Self, &str)> {
        let (log, heights) = name.strip_prefix(PREFIX)?.split_once('-')?;
        let (after, last) = heights.split_once('-')?;
        Some((Self { after: after.parse().ok()?, last: last.parse().ok()? }, log))
    }
}

/// One log's files, oldest first.
pub fn list(folder: &Path, log: NetworkId) -> io::Result<Vec<Archived>> {
    let mut files = list_all(folder, &[log])?;
    files.retain(|file| file.age == 0);
    Ok(files)
}

/// Every log's files, oldest first. The network's `logs` are newest first.
fn list_all(folder: &Path, logs: &[NetworkId]) -> io::Result<Vec<Archived>> {
    let names = Vec::from_iter(logs.iter().map(|log| format!("{log:.12}")));
    let mut files = Vec::new();
    for file in fs::read_dir(folder)? {
        let file = file?;
        if let Some((span, log)) = file.file_name().to_str().and_then(Span::parse) {
            let age = names.iter().position(|name| name == log).unwrap_or(names.len());
            match Archived::at(span, age, file.path()) {
                // A running witness has just pruned it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => files.push(file?),
            }
        }
    }
    files.sort_by_key(|file| (file.end(), file.written));
    Ok(files)
}

impl Archive {
    /// The first of the `logs` is the present one, and each other was ended by the one before it.
    pub fn open(folder: &Path, logs: &[NetworkId]) -> io::Result<Self> {
        let mut archive = Self::default();
        list_all(folder, logs)?.into_iter().for_each(|file| archive.push(file));
        Ok(archive)
    }

    /// Those of the present log, newest first.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        let files = self.files.iter().rev().map(|(file, _)| file);
        files.take_while(|file| file.age == 0).map(|file| file.span)
    }

    /// Whether it has deleted blocks that backups still do not cover.
    pub fn has_dropped_uncovered(&self) -> bool {
        self.dropped.is_some_and(|place| !self.is_covered(place))
    }

    /// Takes in the file that has been moved to this path.
    pub fn add(&mut self, span: Span, path: PathBuf) -> io::Result<()> {
        // It has replaced any other of that name.
        if let Some(place) =
            self.files.iter().position(|(file, _)| file.span == span && file.path == path)
        {
            self.forget(place);
        }
        self.push(Archived::at(span, 0, path)?);
        Ok(())
    }

    /// Deletes the oldest files that are not to be kept, on a disk that has so much room. If that is unknown, no file
    /// outlasts its hours, or the disk would fill.
    pub fn prune(&mut self, retention: Retention, mut free_bytes: Option<u64>) -> io::Result<()> {
        while let Some((oldest, lasted)) = self.files.front() {
            let is_large = self.bytes > LEAST_BYTES;
            let reserve = if is_large { FREE_BYTES } else { LEAST_FREE_BYTES };
            let lacks_room =
                self.bytes > retention.max_bytes || free_bytes.is_some_and(|free| free < reserve);
            let is_old = is_large && self.lasted - *lasted >= retention.time;
            let is_covered = self.is_covered(oldest.end());
            let is_spare = is_old && (is_covered || free_bytes.is_none());
            if !lacks_room && !is_spare {
                break;
            }
            if !is_covered && !self.has_dropped_uncovered() {
                tracing::warn!(
                    "deleting the oldest copies, though too few validators have said that a backup covers them; over \
                     a third of the validators must back up, or this witness needs more room"
                );
            }
            match fs::remove_file(&oldest.path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => free_bytes = free_bytes.map(|free| free.saturating_add(oldest.bytes)),
            }
            self.dropped = Some(oldest.end());
            self.forget(0);
        }
        Ok(())
    }

    /// A backup of the present log needs nothing of the earlier ones.
    fn is_covered(&self, place: Place) -> bool {
        self.covered.is_some_and(|height| place <= Place { age: Reverse(0), height })
    }

    fn push(&mut self, file: Archived) {
        let before = self.files.back().map_or(file.written, |(before, _)| before.written);
        let lasted = file.written.duration_since(before).unwrap_or_default().min(LONGEST_FILE);
        self.bytes += file.bytes;
        self.lasted += lasted;
        self.files.push_back((file, lasted));
    }

    fn forget(&mut self, place: usize) {
        if let Some((file, lasted)) = self.files.remove(place) {
            self.bytes -= file.bytes;
            self.lasted -= lasted;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    const SIX_HOURS: Retention =
        Retention { time: Duration::from_secs(6 * 3600), max_bytes: u64::MAX };

    /// Files of 1 GB that were finished at these minutes, each at the block of that number.
    fn archive(folder: &Path, minutes: impl Iterator<Item = u64>) -> Archive {
        let mut archive = Archive::default();
        for minute in minutes {
            let written = SystemTime::UNIX_EPOCH + Duration::from_secs(60 * minute);
            let path = folder.join(minute.to_string());
            fs::write(&path, []).unwrap();
            let span = Span { after: 0, last: minute };
            archive.push(Archived { span, path, age: 0, bytes: GB, written });
        }
        archive
    }

    /// How many of those are kept, if backups cover them all.
    fn kept(minutes: impl Iterator<Item = u64>, max_bytes: u64, free_bytes: u64) -> usize {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = archive(folder.path(), minutes);
        archive.covered = Some(u64::MAX);
        archive.prune(Retention { max_bytes, ..SIX_HOURS }, Some(free_bytes)).unwrap();
        assert_eq!(fs::read_dir(&folder).unwrap().count(), archive.spans().count());
        assert!(!archive.has_dropped_uncovered());
        archive.spans().count()
    }

    #[test]
    fn it_keeps_its_hours_of_a_busy_log_through_a_halt_and_gives_way_to_a_full_disk() {
        let busy = || (0..600).step_by(5);
        assert_eq!(kept(busy(), u64::MAX, u64::MAX), 72);
        assert_eq!(kept(busy().chain([10_000]), u64::MAX, u64::MAX), 71);
        assert_eq!(kept(busy(), 10 * GB, u64::MAX), 10);
        assert_eq!(kept((0..300).step_by(5), u64::MAX, FREE_BYTES - 2 * GB), 58);
        assert_eq!(kept(0..5, u64::MAX, 0), 4, "it has 4 GB before it leaves 2 GB free");
    }

    #[test]
    fn it_does_not_fill_a_disk_of_4_gb() {
        assert_eq!(kept(0..4, u64::MAX, 60_000_000), 3);
    }

    #[test]
    fn what_no_backup_covers_is_kept_while_there_is_room_and_its_loss_shows_until_one_does() {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = archive(folder.path(), (0..600).step_by(5));
        let mut prune = |covered, free_bytes| {
            archive.covered = covered;
            archive.prune(SIX_HOURS, free_bytes).unwrap();
            (archive.spans().last().unwrap().last, archive.has_dropped_uncovered())
        };
        assert_eq!(prune(None, Some(100 * GB)), (0, false));
        assert_eq!(prune(Some(52), Some(100 * GB)), (55, false));
        assert_eq!(prune(Some(52), Some(0)), (65, true));
        assert_eq!(prune(Some(59), Some(100 * GB)), (65, true));
        assert_eq!(prune(Some(60), Some(100 * GB)), (65, false));
        assert_eq!(prune(Some(60), None), (240, true));
    }

    #[test]
    #[should_panic(expected = "a block that no backup has is gone")]
    fn a_witness_with_a_full_disk_still_has_every_block_that_no_backup_covers() {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = archive(folder.path(), 0..10);
        archive.prune(SIX_HOURS, Some(0)).unwrap();
        assert_eq!(archive.spans().count(), 10, "a block that no backup has is gone");
    }

    #[test]
    fn after_restarts_files_go_by_log_and_then_by_height_whatever_their_times() {
        let folder = tempfile::tempdir().unwrap();
        let [rival, first, second, present] = [2, 9, 1, 5].map(|byte| NetworkId([byte; 32]));
        let spans = [(0, 9), (9, 80), (80, 700)].map(|(after, last)| Span { after, last });
        let of_log = |log| spans.map(|span| span.file(folder.path(), log));
        let oldest_first = [rival, first, second, present].map(of_log).concat();
        for place in [7, 2, 11, 0, 5, 9, 3, 10, 1, 6, 4, 8] {
            fs::write(&oldest_first[place], [0]).unwrap();
        }
        let mut archive = Archive::open(folder.path(), &[present, second, first]).unwrap();
        assert_eq!(archive.spans().count(), 3);
        for gone in 0..oldest_first.len() {
            let max_bytes = (oldest_first.len() - gone) as u64;
            archive.prune(Retention { max_bytes, ..SIX_HOURS }, None).unwrap();
            let (older, newer) = oldest_first.split_at(gone);
            assert!(!older.iter().any(|it| it.exists()) && newer.iter().all(|it| it.exists()));
        }
    }
}
