//! A backup of a running validator, and a restore from it.
//!
//! A backup has what a peer would fetch: a certified snapshot, the blocks that lead to it, and the epochs and nullifiers
//! that it names. It has no votes and no key. The witnesses' copies supply the blocks after it.
//!
//! Each large file is a [`Part`], named for its content, so a later backup adds files and changes none. One small file
//! has the [`Contents`]. It is replaced last, and only then are old parts deleted. So a backup is whole or absent, and
//! a kill at any moment leaves the former one.

mod restore;
mod save;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tollgate_engine::BlockCopy;
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{Digest, Epoch, Network, NetworkId, Timestamp, codec};

pub use self::restore::{RestoreOptions, restore};
pub use self::save::back_up;
use crate::config::StartError;
use crate::execution::executor::tip_of;
use crate::execution::write_off;
use crate::head::cosignatures;
use crate::storage::disk::{Disk, Folder, LIST_FILE, SYNC_BYTES};
use crate::storage::epoch_files::{self, EpochFiles, Summary};
use crate::storage::segment::Segment;
use crate::storage::snapshot::{self, Loaded, Manifest, OtherRelease};
use crate::storage::{eras, secrets};
use crate::sync::epochs::History;

const CONTENTS_FILE: &str = "backup.manifest";
const FORMAT: u32 = 1;
const PARTS_DIR: &str = "backup.parts";
/// In the data folder. It has the [`Position`] of the newest backup of this log.
const POSITION_FILE: &str = "committee/backed-up";
/// Small files that are copied as they are. The validator checks each one's signatures or seal when it reads it.
const RECORDS: [&str; 6] = [
    eras::FILE,
    LIST_FILE,
    cosignatures::FILE,
    write_off::FILE,
    secrets::DIRECTORY,
    secrets::GATEWAY,
];

/// What a backup or a restore has done.
#[derive(Debug, Serialize)]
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
    Validator(#[from] StartError),
    #[error(transparent)]
    OtherRelease(#[from] OtherRelease),
    #[error(
        "this validator has no certified snapshot yet; it writes one in the middle of each epoch"
    )]
    NoSnapshot,
    #[error(
        "this validator lacks a sound copy of {0}, so the backup is left as it was; try again once it has caught up"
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
    /// Those of the [`RECORDS`] that existed.
    records: BTreeMap<String, Vec<u8>>,
    /// `validator.toml`, for a machine that has lost it.
    config_file: Vec<u8>,
    /// `network.toml`, likewise.
    network_file: Vec<u8>,
    /// `founding.bin`, likewise.
    founding_file: Vec<u8>,
}

/// A large file, as a certificate describes it.
#[derive(Clone, Copy)]
enum Part<'a> {
    State(&'a Manifest),
    Segment(Segment),
    Epoch(Epoch, Digest),
}

impl Position {
    /// That of the newest backup of the log on this disk. It blocks.
    pub fn load(disk: &dyn Disk) -> Option<Self> {
        let bytes = disk.read(POSITION_FILE, 0, usize::MAX)?;
        codec::decode(&bytes, bytes.len()).ok()
    }

    fn save(self, data: &Folder) -> Result<(), FileError> {
        files::write(&data.path(POSITION_FILE), &codec::encode(&self))
    }
}

impl Contents {
    fn load(backup: &Path) -> Result<Option<Self>, FileError> {
        files::load(&backup.join(CONTENTS_FILE), FORMAT)
    }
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
        }
    }

    /// The name of the folder in a backup that has this one file.
    fn name(self) -> String {
        let digest = match self {
            Self::State(manifest) => Digest::of("tollgate/backup-part/1", &manifest.chunks),
            Self::Segment(segment) => segment.digest,
            Self::Epoch(_, root) => root,
        };
        format!("{}-{digest:.16}", self.file().replace('/', "-"))
    }

    fn folder(self, backup: &Path) -> PathBuf {
        backup.join(PARTS_DIR).join(self.name())
    }

    /// Checks every byte of its file on a disk.
    fn is_sound(self, network: &Network, disk: &dyn Disk) -> bool {
        match self {
            Self::State(manifest) => (0..manifest.chunks.len()).all(|chunk| {
                let bytes = snapshot::read_chunk(disk, manifest.height(), chunk);
                bytes.is_some_and(|bytes| manifest.covers(chunk, &bytes))
            }),
            Self::Segment(segment) => segment.is_whole(disk),
            Self::Epoch(epoch, root) => EpochFiles { network, disk }.read(epoch, root).is_some(),
        }
    }

    /// Copies its file, unchecked, and returns the size. The copy gets its name last.
    fn copy(self, from: &dyn Disk, to: &dyn Disk) -> Option<u64> {
        let file = self.file();
        let (dir, _) = file.split_once('/')?;
        let draft = format!("{dir}/copying");
        to.remove(&draft);
        let mut size = 0;
        loop {
            let bytes = from.read(&file, size, SYNC_BYTES)?;
            to.append(&draft, &bytes);
            size += bytes.len() as u64;
            if bytes.len() < SYNC_BYTES {
                to.rename(&draft, &file);
                return Some(size);
            }
        }
    }
}

/// Whether a summary is of the snapshot's log.
fn is_own(summary: &Summary, (position, _): &Loaded) -> bool {
    let summary = summary.unverified();
    let root = position.ledger.roots().get(summary.epoch.0 as usize);
    root.is_some_and(|&root| root == summary.root() || root == Digest::ZERO)
}
