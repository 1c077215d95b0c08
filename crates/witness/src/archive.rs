//! The journal's full files, which are kept for the copies in them. Only a restore reads them.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tollgate_protocol::NetworkId;

use crate::record::Entry;

const PREFIX: &str = "copies-";
/// This much is kept however old it is, which is months of a small network's log.
const LEAST_BYTES: u64 = 4_000_000_000;
/// Beyond that, copies leave this much of the disk free. A witness that cannot write stops cosigning.
const FREE_BYTES: u64 = 2_000_000_000;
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
}

/// The blocks at a file's end of which it has copies, with no gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub after: u64,
    pub last: u64,
}

pub struct Archived {
    /// Empty for a file of another log.
    pub span: Span,
    pub path: PathBuf,
    bytes: u64,
    written: SystemTime,
}

impl Archived {
    fn at(span: Span, path: PathBuf) -> io::Result<Self> {
        let metadata = fs::metadata(&path)?;
        Ok(Self { span, path, bytes: metadata.len(), written: metadata.modified()? })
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

    fn parse(name: &str, log: NetworkId) -> Option<Self> {
        let (after, last) = name.strip_prefix(&format!("{PREFIX}{log:.12}-"))?.split_once('-')?;
        Some(Self { after: after.parse().ok()?, last: last.parse().ok()? })
    }
}

/// Oldest first.
pub fn list(folder: &Path, log: NetworkId) -> io::Result<Vec<Archived>> {
    let mut files = Vec::new();
    for file in fs::read_dir(folder)? {
        let file = file?;
        if let Some(name) = file.file_name().to_str().filter(|name| name.starts_with(PREFIX)) {
            let span = Span::parse(name, log).unwrap_or_default();
            files.push(Archived::at(span, file.path())?);
        }
    }
    files.sort_by_key(|file| file.span.last);
    Ok(files)
}

impl Archive {
    pub fn open(folder: &Path, log: NetworkId) -> io::Result<Self> {
        let mut archive = Self::default();
        list(folder, log)?.into_iter().for_each(|file| archive.push(file));
        Ok(archive)
    }

    /// Newest first.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.files.iter().rev().map(|(file, _)| file.span)
    }

    /// Takes in the file that has been moved to this path.
    pub fn add(&mut self, span: Span, path: PathBuf) -> io::Result<()> {
        // It has replaced any other of that name.
        if let Some(place) =
            self.files.iter().position(|(file, _)| file.span == span && file.path == path)
        {
            self.forget(place);
        }
        self.push(Archived::at(span, path)?);
        Ok(())
    }

    /// Deletes the oldest files that are not to be kept, on a disk that has so much room.
    pub fn prune(&mut self, retention: Retention, mut free_bytes: u64) -> io::Result<()> {
        while let Some((oldest, lasted)) = self.files.front() {
            let is_spare = self.lasted - *lasted >= retention.time || free_bytes < FREE_BYTES;
            if self.bytes <= retention.max_bytes && (self.bytes <= LEAST_BYTES || !is_spare) {
                break;
            }
            match fs::remove_file(&oldest.path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => free_bytes = free_bytes.saturating_add(oldest.bytes),
            }
            self.forget(0);
        }
        Ok(())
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

    /// How many files of 1 GB are kept of those that were finished at these minutes.
    fn kept(minutes: impl Iterator<Item = u64>, max_bytes: u64, free_bytes: u64) -> usize {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = Archive::default();
        for minute in minutes {
            let written = SystemTime::UNIX_EPOCH + Duration::from_secs(60 * minute);
            let path = folder.path().join(minute.to_string());
            fs::write(&path, []).unwrap();
            archive.push(Archived { span: Span::default(), path, bytes: GB, written });
        }
        let retention = Retention { time: Duration::from_secs(6 * 3600), max_bytes };
        archive.prune(retention, free_bytes).unwrap();
        assert_eq!(fs::read_dir(&folder).unwrap().count(), archive.spans().count());
        archive.spans().count()
    }

    #[test]
    fn it_keeps_its_hours_of_a_busy_log_through_a_halt_and_gives_way_to_a_full_disk() {
        let busy = || (0..600).step_by(5);
        assert_eq!(kept(busy(), u64::MAX, u64::MAX), 72);
        assert_eq!(kept(busy().chain([10_000]), u64::MAX, u64::MAX), 71);
        assert_eq!(kept(busy(), 10 * GB, u64::MAX), 10);
        assert_eq!(kept((0..300).step_by(5), u64::MAX, FREE_BYTES - 2 * GB), 58);
        assert_eq!(kept(0..5, u64::MAX, 0), 4, "it never has less than 4 GB for want of room");
    }
}
