//! A witness's data folder: two files, to which entries are appended in turn.
//!
//! Each entry has its length before it and a checksum after it. One that was torn by a power cut was never cosigned.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tollgate_platform::files::{self, FileError, FolderLock};
use tollgate_protocol::{Digest, NetworkId, codec};

use crate::record::{Entry, Record};

pub struct Journal {
    /// The first is the one that is being written.
    paths: [PathBuf; 2],
    file: File,
    length: usize,
    _lock: FolderLock,
}

impl Journal {
    /// Each [log](tollgate_protocol::Network::log) has files of its own.
    pub fn open(folder: &Path, log: NetworkId) -> Result<(Self, Record), FileError> {
        let lock = FolderLock::take(folder)?;
        let [first, second] = ["a", "b"].map(|half| folder.join(format!("heads-{log:.12}-{half}")));
        let mut halves = [(read(&first)?, first), (read(&second)?, second)];
        halves.sort_by_key(|((entries, _), _)| {
            entries.last().map(|last| last.head.unverified().height())
        });
        let [((older, _), idle), ((newer, length), active)] = halves;
        let mut record = Record::default();
        older.into_iter().chain(newer).for_each(|entry| record.add(entry));
        let file = open_at(&active, length)?;
        Ok((Self { paths: [active, idle], file, length, _lock: lock }, record))
    }

    /// Makes entries durable, with one sync. It blocks.
    pub fn append(&mut self, entries: &[Entry]) -> Result<(), FileError> {
        if self.length > Record::COPY_BYTES {
            self.paths.reverse();
            self.file = open_at(&self.paths[0], 0)?;
            self.length = 0;
        }
        let frame = |entry| {
            let bytes = codec::encode(entry);
            codec::encode(&(&bytes, checksum(&bytes)))
        };
        let bytes = Vec::from_iter(entries.iter().flat_map(frame));
        self.length += bytes.len();
        let written = self.file.write_all(&bytes).and_then(|()| self.file.sync_data());
        written.map_err(FileError::at(&self.paths[0]))
    }
}

/// It syncs, since a run that was killed may have left entries that it had not.
fn open_at(path: &Path, length: usize) -> Result<File, FileError> {
    files::append(path, &[])?;
    let open = || {
        let file = File::options().append(true).open(path)?;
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
    fn the_files_take_turns_and_stay_bounded() {
        const COPY: usize = Record::COPY_BYTES / 4;
        let folder = tempfile::tempdir().unwrap();
        for height in 1..=13 {
            let (mut journal, record) = Journal::open(folder.path(), GENESIS).unwrap();
            assert_eq!(record.head().map_or(0, Head::height), height - 1);
            assert_eq!(record.restorable_blocks() as u64, (height - 1).min(3));
            journal.append(&[entry(height, COPY)]).unwrap();
            assert!(journal.length < Record::COPY_BYTES + 2 * COPY);
        }
    }
}
