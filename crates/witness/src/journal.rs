//! A witness's data folder: two files, to which entries are appended in turn. A full one goes to the [`archive`].
//!
//! Each entry has its length before it and a checksum after it. One that was torn by a power cut was never cosigned.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tollgate_platform::files::{self, FileError, FolderLock};
use tollgate_protocol::{Digest, Network, NetworkId, codec};

use crate::archive::{self, Archive, Retention, Span};
use crate::copies::copies_from;
use crate::record::{Entry, Record};

/// A start reads two files of about this size.
const FILE_BYTES: usize = 16 << 20;

pub struct Journal {
    folder: PathBuf,
    log: NetworkId,
    /// The first is the one that is being written.
    paths: [PathBuf; 2],
    /// Those two files'.
    spans: [Span; 2],
    file: File,
    length: usize,
    archive: Archive,
    /// Nothing is deleted until it is set.
    retention: Option<Retention>,
    _lock: FolderLock,
}

/// The copies to give back, from this height on, as far as they can be read. A journal may be written meanwhile.
/// It blocks.
pub fn read_copies(folder: &Path, log: NetworkId, first: u64) -> Vec<Vec<u8>> {
    let warn = |error: &FileError| tracing::warn!("copies cannot be given back: {error}");
    let entries = entries_from(folder, log, first).map_while(|it| it.inspect_err(warn).ok());
    copies_from(entries, first)
}

/// Oldest first, from the file that has this height. Each file is read only when it is reached.
pub fn entries_from(
    folder: &Path,
    log: NetworkId,
    first: u64,
) -> impl Iterator<Item = Result<Entry, FileError>> {
    let entries = |path: PathBuf| read(&path).map(|(entries, _)| entries);
    let archived = each(archive::list(folder, log).map_err(FileError::at(folder)))
        .filter(move |file| !file.as_ref().is_ok_and(|file| file.span.last < first.max(1)))
        .map(move |file| entries(file?.path));
    let newest = std::iter::once_with(move || {
        let [one, other] = paths(folder, log).map(entries);
        let mut halves = [one?, other?];
        halves.sort_by_key(|half| half.last().map(Entry::height));
        Ok(Vec::from_iter(halves.into_iter().flatten()))
    });
    archived.chain(newest).flat_map(each)
}

/// The items, or else the error.
fn each<T>(all: Result<Vec<T>, FileError>) -> impl Iterator<Item = Result<T, FileError>> {
    let (items, error) = all.map_or_else(|error| (Vec::new(), Some(error)), |items| (items, None));
    items.into_iter().map(Ok).chain(error.map(Err))
}

impl Journal {
    /// Each [log](tollgate_protocol::Network::log) has files of its own.
    pub fn open(folder: &Path, log: NetworkId) -> Result<(Self, Record), FileError> {
        let lock = FolderLock::take(folder)?;
        let [first, second] = paths(folder, log);
        let mut halves = [(read(&first)?, first), (read(&second)?, second)];
        halves.sort_by_key(|((entries, _), _)| entries.last().map(Entry::height));
        let [((older, _), idle), ((newer, length), active)] = halves;
        let mut record = Record::default();
        older.iter().chain(&newer).for_each(|entry| record.add(entry));
        let spans = [newer, older].map(|half| half.iter().fold(Span::default(), Span::with));
        let journal = Self {
            folder: folder.to_owned(),
            log,
            file: open_at(&active, length)?,
            paths: [active, idle],
            spans,
            length,
            archive: Archive::open(folder, &[log]).map_err(FileError::at(folder))?,
            retention: None,
            _lock: lock,
        };
        Ok((journal, record))
    }

    /// Limits the archive's size from now on, and makes room at once if the disk is full.
    pub fn keeping(mut self, retention: Retention, network: &Network) -> Result<Self, FileError> {
        let ended = std::iter::successors(network.before_restart(), Network::before_restart);
        let logs = Vec::from_iter([self.log].into_iter().chain(ended.map(|it| it.log())));
        self.archive = Archive::open(&self.folder, &logs).map_err(FileError::at(&self.folder))?;
        self.retention = Some(retention);
        self.make_room(0)?;
        Ok(self)
    }

    /// Takes the height that backups have reached. Later blocks are kept for as long as there is room.
    pub fn cover(&mut self, height: Option<u64>) {
        self.archive.covered = height;
    }

    /// Whether it has deleted blocks that backups still do not cover.
    pub fn has_dropped_uncovered(&self) -> bool {
        self.archive.has_dropped_uncovered()
    }

    /// How many blocks it could give back, counted from its head.
    pub fn restorable_blocks(&self) -> u64 {
        let head = self.spans[0].last;
        let join = |after, span: Span| if span.last == after { span.after } else { after };
        head.saturating_sub(self.spans.into_iter().chain(self.archive.spans()).fold(head, join))
    }

    /// Archives the older file, and begins a new one in its place.
    fn turn(&mut self) -> Result<(), FileError> {
        let Self { folder, log, paths, spans, archive, .. } = self;
        paths.reverse();
        let archived = spans[1].file(folder, *log);
        match fs::rename(&paths[0], &archived) {
            Ok(()) => archive.add(spans[1], archived).map_err(FileError::at(folder))?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(FileError::at(&paths[0])(error)),
        }
        *spans = [Span::default(), spans[0]];
        self.file = open_at(&paths[0], 0)?;
        self.length = 0;
        Ok(())
    }

    /// Prunes the archive, as if so many more bytes were written. Other programs may share the disk.
    fn make_room(&mut self, coming: usize) -> Result<(), FileError> {
        let Some(retention) = self.retention else { return Ok(()) };
        let free = files::free_bytes(&self.folder).map(|free| free.saturating_sub(coming as u64));
        self.archive.prune(retention, free).map_err(FileError::at(&self.folder))
    }

    /// Makes entries durable, with one sync. It blocks.
    pub fn append(&mut self, entries: &[Entry]) -> Result<(), FileError> {
        if self.length > FILE_BYTES {
            self.turn()?;
        }
        let frame = |entry| {
            let bytes = codec::encode(entry);
            codec::encode(&(&bytes, checksum(&bytes)))
        };
        let bytes = Vec::from_iter(entries.iter().map(frame)).concat();
        self.make_room(bytes.len())?;
        self.length += bytes.len();
        self.spans[0] = entries.iter().fold(self.spans[0], Span::with);
        let written = self.file.write_all(&bytes).and_then(|()| self.file.sync_data());
        written.map_err(FileError::at(&self.paths[0]))
    }
}

/// The last entry in each of the files of the logs that are not `known`. It blocks.
pub fn last_of_other_logs(folder: &Path, known: &[NetworkId]) -> Result<Vec<Entry>, FileError> {
    let known = Vec::from_iter(known.iter().flat_map(|&log| paths(folder, log)));
    let mut entries = Vec::new();
    for file in fs::read_dir(folder).map_err(FileError::at(folder))? {
        let file = file.map_err(FileError::at(folder))?;
        if file.file_name().to_string_lossy().starts_with("heads-") && !known.contains(&file.path())
        {
            entries.extend(read(&file.path())?.0.pop());
        }
    }
    Ok(entries)
}

fn paths(folder: &Path, log: NetworkId) -> [PathBuf; 2] {
    ["a", "b"].map(|half| folder.join(format!("heads-{log:.12}-{half}")))
}

/// It syncs, since a run that was killed may have left entries that it had not.
fn open_at(path: &Path, length: usize) -> Result<File, FileError> {
    files::append(path, &[])?;
    let open = || {
        let file = files::open(path, File::options().append(true))?;
        file.set_len(length as u64)?;
        file.sync_all()?;
        io::Result::Ok(file)
    };
    open().map_err(FileError::at(path))
}

/// A file's whole entries, and where the last of them ends. Damage to an old one must not hide the newest.
fn read(path: &Path) -> Result<(Vec<Entry>, usize), FileError> {
    let content = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        content => content.map_err(FileError::at(path))?,
    };
    let mut entries = Vec::new();
    let mut end = 0;
    let mut offset = 0;
    while offset < content.len() {
        if let Some((entry, length)) = first_entry(&content[offset..]) {
            entries.push(entry);
            offset += length;
            end = offset;
        } else {
            offset += 1;
        }
    }
    Ok((entries, end))
}

fn first_entry(bytes: &[u8]) -> Option<(Entry, usize)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let (sum, rest) = rest.split_first_chunk()?;
    // Decoding refuses garbage sooner than hashing would.
    let entry = borsh::from_slice(body).ok()?;
    (checksum(body) == Digest(*sum)).then_some((entry, bytes.len() - rest.len()))
}

fn checksum(body: &[u8]) -> Digest {
    Digest::of("tollgate/witness-entry/1", body)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Ancestry, Head, Timestamp};

    use super::*;

    const GENESIS: NetworkId = NetworkId([1; 32]);

    fn entry(height: u64, bytes: usize) -> Entry {
        let ancestry = Ancestry { height, chain: Digest::ZERO };
        let head =
            Head { ancestry, time: Timestamp(0), settled: None, witnesses: Default::default() };
        Entry { head: Authority::default().certify(head), copies: vec![(height, vec![7; bytes])] }
    }

    fn height(folder: &Path) -> Option<u64> {
        Journal::open(folder, GENESIS).unwrap().1.head().map(Head::height)
    }

    #[test]
    fn neither_a_torn_write_nor_an_old_entrys_damage_loses_the_head() {
        let folder = tempfile::tempdir().unwrap();
        let (mut journal, _) = Journal::open(folder.path(), GENESIS).unwrap();
        journal.append(&[1, 2, 3].map(|height| entry(height, 100))).unwrap();
        let path = journal.paths[0].clone();
        drop(journal);
        let mut content = fs::read(&path).unwrap();
        content[0] ^= 1;
        content.pop();
        fs::write(&path, content).unwrap();
        assert_eq!(height(folder.path()), Some(2));
        Journal::open(folder.path(), GENESIS).unwrap().0.append(&[entry(4, 100)]).unwrap();
        assert_eq!(height(folder.path()), Some(4));
    }

    #[test]
    fn three_full_blocks_are_given_back_together_in_no_more_than_a_validator_takes() {
        let full = (1..=5).map(|height| entry(height, (32 << 20) + 1_000));
        assert_eq!(copies_from(full, 1).len(), 3);
    }

    #[test]
    fn the_files_take_turns_and_stay_bounded_and_every_copy_in_them_is_given_back() {
        const COPY: usize = FILE_BYTES / 4;
        let folder = tempfile::tempdir().unwrap();
        let retention = Retention { time: Duration::MAX, max_bytes: FILE_BYTES as u64 * 3 / 2 };
        let network = Authority::default().network().clone();
        for height in 1..=21 {
            let (journal, record) = Journal::open(folder.path(), GENESIS).unwrap();
            assert_eq!(record.head().map_or(0, Head::height), height - 1);
            let mut journal = journal.keeping(retention, &network).unwrap();
            journal.append(&[entry(height, COPY)]).unwrap();
            assert!(journal.length < FILE_BYTES + 2 * COPY);
            let kept = height.min(9 + (height - 1) % 4);
            assert_eq!(journal.restorable_blocks(), kept);
            assert_eq!(read_copies(folder.path(), GENESIS, height - kept + 1).len() as u64, kept);
            assert!(read_copies(folder.path(), GENESIS, height - kept).is_empty());
        }
    }
}
