//! The log of a relay's unacknowledged receipts.
//!
//! It begins with a header and a snapshot of all that was unacknowledged. Each later record replaces its channel's
//! earlier one. Records have one size and a checksum each, so a torn or damaged one hides no other.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::{Digest, codec};

use super::Unsaved;
use super::accounts::Carried;
use super::store::Owner;

/// Earlier releases kept a snapshot alone under the same name, which began with the format's number, 8.
const FORMAT: u32 = 9;
/// A serial, [`Carried`], and an [`Unsaved`] that has a receipt. The header is shorter.
const CONTENT_BYTES: usize = 8 + 19 + 154;
const CHECKSUM_BYTES: usize = 8;
const RECORD_BYTES: usize = CONTENT_BYTES + CHECKSUM_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    format: u32,
    owner: Owner,
    serial: u64,
    snapshot_records: u64,
}

/// What a log holds.
pub(super) struct Content {
    /// Unknown if the header is damaged.
    pub owner: Option<Owner>,
    /// Of the write that made the snapshot, or 0 if that is unknown too.
    pub serial: u64,
    /// Oldest first, each with the serial of its write.
    pub records: Vec<(u64, Unsaved)>,
    /// As the newest record has it.
    pub carried: Carried,
    /// Whether no record of the snapshot is lost.
    pub is_whole: bool,
}

/// Its methods block.
pub(super) struct ReceiptLog {
    path: PathBuf,
    /// Open from an append until the next sync.
    unsynced: Option<File>,
    state: State,
}

#[derive(PartialEq)]
enum State {
    /// The file may be missing, or end in part of a record. It must be replaced before anything is appended.
    Unknown,
    Empty,
    HasRecords,
}

impl ReceiptLog {
    pub fn new(path: PathBuf) -> Self {
        Self { path, unsynced: None, state: State::Unknown }
    }

    /// Reads the file, if it is there and has a log's header or any of its records.
    pub fn read(path: &Path) -> Result<Option<Content>, FileError> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.map_err(FileError::at(path))?,
        };
        let Some((first, records)) = bytes.as_chunks::<RECORD_BYTES>().0.split_first() else {
            return Ok(None);
        };
        let header = decode::<Header>(first);
        if let Some(header) = header.as_ref().filter(|header| header.format != FORMAT) {
            let problem = Problem::Format { found: header.format, expected: FORMAT };
            return Err(FileError::at(path)(problem));
        }
        let records: Vec<(u64, Carried, Unsaved)> = records.iter().filter_map(decode).collect();
        let carried = records.last().map(|(_, carried, _)| *carried).unwrap_or_default();
        let records: Vec<_> =
            records.into_iter().map(|(serial, _, claim)| (serial, claim)).collect();
        let Some(header) = header else {
            let content = Content { owner: None, serial: 0, records, carried, is_whole: false };
            return Ok(Some(content).filter(|content| !content.records.is_empty()));
        };
        let in_snapshot = records.iter().filter(|(serial, _)| *serial == header.serial).count();
        let is_whole = in_snapshot as u64 == header.snapshot_records;
        let owner = Some(header.owner);
        Ok(Some(Content { owner, serial: header.serial, records, carried, is_whole }))
    }

    pub fn can_append(&self) -> bool {
        self.state != State::Unknown
    }

    /// Replaces the log with a snapshot, durably. An empty log that stays empty is not written.
    pub fn compact(
        &mut self,
        owner: Owner,
        serial: u64,
        carried: Carried,
        unsaved: &[Unsaved],
    ) -> Result<(), FileError> {
        if self.state == State::Empty && unsaved.is_empty() {
            return Ok(());
        }
        self.state = State::Unknown;
        self.unsynced = None;
        let header =
            Header { format: FORMAT, owner, serial, snapshot_records: unsaved.len() as u64 };
        files::write(
            &self.path,
            &[encode(&header), encode_all(serial, carried, unsaved)].concat(),
        )?;
        self.state = if unsaved.is_empty() { State::Empty } else { State::HasRecords };
        Ok(())
    }

    /// Adds records. They survive a kill when this returns, and a power cut after the next [sync](Self::sync).
    pub fn append(
        &mut self,
        serial: u64,
        carried: Carried,
        changed: &[Unsaved],
    ) -> Result<(), FileError> {
        if changed.is_empty() {
            return Ok(());
        }
        self.state = State::Unknown;
        let open = || files::open(&self.path, File::options().append(true));
        let file = self.unsynced.take().map_or_else(open, Ok);
        let mut file = file.map_err(FileError::at(&self.path))?;
        file.write_all(&encode_all(serial, carried, changed)).map_err(FileError::at(&self.path))?;
        self.unsynced = Some(file);
        self.state = State::HasRecords;
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), FileError> {
        let Some(file) = self.unsynced.take() else { return Ok(()) };
        let synced = tollgate_runtime::sync(&file).inspect_err(|_| self.state = State::Unknown);
        synced.map_err(FileError::at(&self.path))
    }
}

fn encode_all(serial: u64, carried: Carried, claims: &[Unsaved]) -> Vec<u8> {
    claims.iter().flat_map(|claim| encode(&(serial, carried, claim))).collect()
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut record = codec::encode(value);
    assert!(record.len() <= CONTENT_BYTES, "a record has outgrown the log's format");
    record.resize(CONTENT_BYTES, 0);
    record.extend(&checksum(&record).0[..CHECKSUM_BYTES]);
    record
}

fn decode<T: BorshDeserialize>(record: &[u8; RECORD_BYTES]) -> Option<T> {
    let (mut content, sum) = record.split_at(CONTENT_BYTES);
    checksum(content).0.starts_with(sum).then(|| T::deserialize(&mut content).ok())?
}

fn checksum(content: &[u8]) -> Digest {
    Digest::of("tollgate/receipt-log/1", content)
}
