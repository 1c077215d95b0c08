//! A backup of a running validator, and a restore from it.
//!
//! A backup has what a peer would fetch: a certified snapshot, the blocks that lead to it, and the epochs and nullifiers
//! that it names. After a restart it has the handover too. It has no votes and no key. The witnesses' copies supply the blocks after it.
//!
//! Each large file is a [`Part`], named for its content, so a later backup adds files and changes none. One small file
//! has the [`Contents`]. It is replaced last, and only then are old parts deleted. So a backup is whole or absent, and
//! a kill at any moment leaves the former one.

mod folders;
mod restore;
mod save;
mod witnessed;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tollgate_engine::{BlockCopy, Founding};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{Digest, Epoch, Network, NetworkId, Timestamp, codec};

pub use self::folders::{RestoreOptions, back_up, put_back_files, restore};
pub use self::restore::CheckedBackup;
use self::restore::has_log;
pub use self::save::Source;
use crate::config::StartError;
use crate::execution::executor::tip_of;
use crate::execution::restart::Handover;
use crate::execution::write_off;
use crate::head::cosignatures;
use crate::storage::data::DiskFile;
use crate::storage::disk::{Disk, Folder, LIST_FILE};
use crate::storage::epoch_files::{self, EpochFiles, Summary};
use crate::storage::secrets;
use crate::storage::segment::Segment;
use crate::storage::snapshot::{self, Loaded, Manifest, OtherRelease};
use crate::sync::epochs::History;

const CONTENTS_FILE: &str = "backup.manifest";
const FORMAT: u32 = 2;
const PARTS_DIR: &str = "backup.parts";
/// In the data folder. It has the [`Position`] of the newest backup of this log that was made from it.
const POSITION_FILE: &str = "committee/backed-up";
/// Small files that are copied as they are. The validator checks each one's signatures or seal when it reads it.
const RECORDS: [&str; 5] =
    [LIST_FILE, cosignatures::FILE, write_off::FILE, secrets::DIRECTORY, secrets::GATEWAY];

/// A finished backup, which is not checked yet.
pub struct Backup {
    disk: Arc<dyn Disk>,
    contents: Contents,
}

/// The small files outside a validator's data folder, for a machine that has lost them.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Papers {
    /// `validator.toml`.
    pub config_file: Vec<u8>,
    /// `network.toml`.
    pub network_file: Vec<u8>,
    /// `founding.bin`.
    pub founding_file: Vec<u8>,
}

/// What a backup or a restore has done.
#[derive(Clone, Debug, Serialize)]
pub struct BackupReport {
    /// The network that the backup is of.
    pub network: NetworkId,
    /// The block that its snapshot follows.
    pub height: u64,
    /// That block's time.
    pub time_ms: Timestamp,
    /// The last epoch that had settled by then.
    pub settled_epoch: Option<Epoch>,
    /// How many files were copied.
    pub copied_files: u64,
    /// Their size.
    pub copied_bytes: u64,
    /// Files that were left out, since they are damaged or missing.
    pub lacking: Vec<String>,
}

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BackupError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Validator(Box<StartError>),
    #[error(transparent)]
    OtherRelease(#[from] OtherRelease),
    #[error(
        "this validator has no certified snapshot yet; it writes one in the middle of each epoch"
    )]
    NoSnapshot,
    #[error(
        "this validator's newest snapshot, of block {0}, is from before its witnesses were appointed, so their copies \
         could not go on from it, and no backup is made; once `tollgate status` shows them, try again within an epoch"
    )]
    BeforeWitnesses(u64),
    #[error(
        "this validator lacks a sound copy of {0}, so the backup is left as it was; try again once it has caught up, or, \
         if it has, restart it, so that it checks its files and fetches the damaged ones"
    )]
    Incomplete(String),
    #[error(
        "the backup there is of block {kept}, and this validator's snapshot is of block {own}, so the backup is left \
         as it was; try again once the validator has caught up"
    )]
    Newer { kept: u64, own: u64 },
    #[error(
        "the backup there is of another network, or of a restart that this validator's network file does not have"
    )]
    OtherNetwork,
    #[error("{} has no finished backup", .0.display())]
    Absent(PathBuf),
    #[error("{} cannot be read", .0.display())]
    Unreadable(PathBuf),
    #[error("{} was written by another release; use that one, or make the backup afresh in an empty folder", .0.display())]
    OtherFormat(PathBuf),
    #[error("{} is damaged or missing; use another backup, which may be any validator's", .0.display())]
    Damaged(PathBuf),
    #[error(
        "{} is damaged or missing; use another backup, which may be any validator's, or add --partial to leave \
         the file to its peers",
        .0.display()
    )]
    DamagedHistory(PathBuf),
    #[error(
        "{} has a log, which may be newer than the backup; move that folder aside, and restore again",
        .0.display()
    )]
    NotEmpty(PathBuf),
}

/// Where in the log a backup is.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub height: u64,
    pub time: Timestamp,
}

/// All of a backup but its parts.
#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    log: NetworkId,
    height: u64,
    /// The snapshot's certified [`Manifest`].
    manifest: Vec<u8>,
    /// The last blocks up to the snapshot, without which the engine cannot go on from it.
    floor: Vec<BlockCopy>,
    summaries: Vec<Summary>,
    /// The size of each part, by its [name](Part::name).
    parts: BTreeMap<String, u64>,
    /// The eras, and those of the [`RECORDS`] that existed.
    records: BTreeMap<String, Vec<u8>>,
    papers: Papers,
}

/// A large file, as a certificate describes it.
#[derive(Clone, Copy)]
enum Part<'a> {
    State(&'a Manifest),
    Segment(Segment),
    Epoch(Epoch, Digest),
    Handover(Digest),
}

impl Position {
    /// That of the newest backup of the log on this disk. It blocks.
    pub fn load(disk: &dyn Disk) -> Option<Self> {
        let bytes = disk.read(POSITION_FILE, 0, usize::MAX)?;
        codec::decode_stored(&bytes).ok()
    }

    fn save(self, data: &Folder) -> Result<(), FileError> {
        files::write(&data.path(POSITION_FILE), &codec::encode(&self))
    }
}

impl From<StartError> for BackupError {
    fn from(error: StartError) -> Self {
        Self::Validator(error.into())
    }
}

impl Backup {
    /// Reads the list of a backup's contents. It blocks.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, BackupError> {
        let path = disk.locate(CONTENTS_FILE);
        let Some(file) = disk.read(CONTENTS_FILE, 0, usize::MAX) else {
            return Err(match disk.exists(CONTENTS_FILE) {
                true => BackupError::Unreadable(path),
                false => BackupError::Absent(disk.locate("")),
            });
        };
        let whole = file.split_last_chunk().filter(|(body, sum)| checksum(body) == Digest(**sum));
        let Some((body, _)) = whole else { return Err(BackupError::Damaged(path)) };
        match codec::decode_stored(body) {
            Ok((FORMAT, contents)) => Ok(Self { disk, contents }),
            _ => Err(BackupError::OtherFormat(path)),
        }
    }

    /// The [log](Network::log) that it is of.
    pub fn log(&self) -> NetworkId {
        self.contents.log
    }
}

impl Contents {
    fn save(&self, disk: &dyn Disk) {
        let mut file = codec::encode(&(FORMAT, self));
        file.extend(checksum(&file).0);
        disk.write(CONTENTS_FILE, &file);
    }
}

fn checksum(body: &[u8]) -> Digest {
    Digest::of("tollgate/backup/1", body)
}

impl BackupReport {
    fn of(network: &Network, (position, _): &Loaded) -> Self {
        let tip = tip_of(&position.ledger);
        Self {
            network: network.id(),
            height: position.engine_state.height(),
            time_ms: tip.time,
            settled_epoch: tip.settled,
            copied_files: 0,
            copied_bytes: 0,
            lacking: Vec::new(),
        }
    }

    fn position(&self) -> Position {
        Position { height: self.height, time: self.time_ms }
    }

    fn count(&mut self, bytes: u64) {
        self.copied_files += 1;
        self.copied_bytes += bytes;
    }
}

impl Part<'_> {
    /// The handover that a network's present log began from, if it is a restart's.
    fn handover(network: &Network) -> Option<Self> {
        Some(Self::Handover(network.origin().restart?.handover))
    }

    /// The segments and then the epochs that a snapshot names, newest first, and whether it is of no use without each.
    fn named_by(
        network: &Network,
        (position, catalogue): &Loaded,
        summaries: &[Summary],
        history: History,
    ) -> Vec<(Self, bool)> {
        let mut parts = Vec::new();
        for segment in &catalogue.segments {
            parts.push((Self::Segment(*segment), catalogue.is_hot(segment)));
        }
        let roots = position.ledger.roots();
        let mut first_needed = history.oldest_needed(roots.len());
        if network.origin().restart.is_none() {
            // The upgrade from format 1 has its own way to declare a loss.
            first_needed = first_needed.max(epoch_files::inherited(network));
        }
        let summarised = BTreeMap::from_iter(
            summaries
                .iter()
                .map(Summary::unverified)
                .map(|summary| (summary.epoch, summary.root())),
        );
        for (place, &root) in roots.iter().enumerate().rev() {
            let epoch = Epoch(place as u64);
            // That upgrade may have left the ledger without a root.
            let root =
                summarised.get(&epoch).copied().filter(|_| root == Digest::ZERO).unwrap_or(root);
            parts.push((Self::Epoch(epoch, root), epoch >= first_needed));
        }
        parts
    }

    /// Its name in a data folder.
    fn file(self) -> String {
        match self {
            Self::State(manifest) => snapshot::state_name(manifest.height()),
            Self::Segment(segment) => segment.span.file(),
            Self::Epoch(epoch, _) => EpochFiles::name(epoch),
            Self::Handover(_) => "handover.bin".into(),
        }
    }

    /// Its name among a backup's parts.
    fn name(self) -> String {
        let digest = match self {
            Self::State(manifest) => Digest::of("tollgate/backup-part/1", &manifest.chunks),
            Self::Segment(segment) => segment.digest,
            Self::Epoch(_, digest) | Self::Handover(digest) => digest,
        };
        format!("{}-{digest:.16}", self.file().replace('/', "-"))
    }

    fn within(self, backup: &Arc<dyn Disk>) -> DiskFile {
        DiskFile::new(backup, format!("{PARTS_DIR}/{}", self.name()))
    }

    /// Checks every byte of a copy.
    fn is_sound(self, network: &Network, file: &DiskFile) -> bool {
        let disk = file.as_disk();
        match self {
            Self::State(manifest) => (0..manifest.chunks.len()).all(|chunk| {
                let bytes = snapshot::read_chunk(disk, manifest.height(), chunk);
                bytes.is_some_and(|bytes| manifest.covers(chunk, &bytes))
            }),
            Self::Segment(segment) => segment.is_whole(disk),
            Self::Epoch(epoch, root) => EpochFiles { network, disk }.read(epoch, root).is_some(),
            Self::Handover(digest) => Handover::is_whole(digest, file.reader()),
        }
    }
}

fn is_founding_of(network: &Network, file: &[u8]) -> bool {
    Founding::from_bytes(file).is_ok_and(|founding| founding.founded(network))
}

/// Whether a summary is of the snapshot's log.
fn is_own(summary: &Summary, (position, _): &Loaded) -> bool {
    let summary = summary.unverified();
    let root = position.ledger.roots().get(summary.epoch.0 as usize);
    root.is_some_and(|&root| root == summary.root() || root == Digest::ZERO)
}
