//! Upgrades a validator's disk from storage format 1. [`version2`] is for the release after that.
//!
//! The earlier release replays its own log and exports the last state, so this one needs none of its
//! rules. That state is converted, and a new log begins from it with the same committee and keys.
//!
//! A validator converts only its own export, and the new log needs a quorum with the same result. That
//! quorum shares an honest member with the quorum behind any old certificate, so nothing certified is lost.

mod past;
mod version2;

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::{BadFounding, Founding};
use tollgate_ledger::{BadSnapshot, Ledger, Membership, Snapshot};
use tollgate_platform::files::{self, FileError, FolderLock};
use tollgate_protocol::{
    Checkpoint, Digest, DrawProof, Epoch, Genesis, Network, ThresholdSignature, Version,
};

pub use self::past::Past;
pub use self::version2::{Conversion, check_release, check_release_or_network};
use crate::config::{BASE, Config};
use crate::execution::executor;
use crate::execution::restart::{Carried, Handover};
use crate::execution::uncertified::Uncertified;
use crate::storage::catalogue::Catalogue;
use crate::storage::data::ENGINE;
use crate::storage::disk::{BATCHES_DIR, Disk, Folder, SNAPSHOTS_DIR};
use crate::storage::epoch_files::EpochFiles;
use crate::storage::segment::Segment;
use crate::storage::snapshot::{self, Chunks};

const EXPORT_HEADER: [u8; 19] = *b"tollgate/handover/5";
/// Where the old log is kept.
const ASIDE: &str = "upgrade/format-1";

/// An upgrade that has been checked, and has changed no file yet.
pub struct Upgrade {
    folder: Folder,
    founding_file: PathBuf,
    founding: Founding,
    /// `None` for a validator that will fetch the state from its peers.
    converted: Option<Converted>,
    _lock: FolderLock,
}

struct Converted {
    /// The digest that the earlier release printed.
    export: Digest,
    handover: Handover,
    ledger: Snapshot,
}

/// Why a disk was not upgraded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum UpgradeError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Founding(#[from] BadFounding),
    #[error(
        "the export cannot be used: {0}; write it with the earlier release's `validator export`"
    )]
    Export(#[from] BadSnapshot),
    #[error(
        "the data folder has no log in format 1; if it is of protocol version 2, give --export, and otherwise start the validator"
    )]
    NothingToUpgrade,
    #[error(
        "the export is of protocol version {0}, which needs no upgrade step; start the validator"
    )]
    NeedsNone(Version),
    #[error(
        "the founding file was upgraded from another state than this export's; if a quorum has that file, \
         run this again without --export"
    )]
    OtherState,
    #[error(
        "epochs/{0} is missing or damaged; copy it from another validator's data folder, or, if none has it, \
         give every validator --accept-lost-epochs"
    )]
    LostSummary(Epoch),
    #[error(
        "this disk has all rows only from epoch {0} on; copy the older files in epochs/ from another validator, \
         or give every validator the same --totals-since, of {0} or more"
    )]
    PrunedRows(Epoch),
}

impl Upgrade {
    /// Converts `export`, which the earlier release wrote from this disk. It blocks.
    ///
    /// With no export, the founding file must be a copy of an upgraded validator's.
    pub fn prepare(
        config: &Config,
        export: Option<&Path>,
        past: Past,
    ) -> Result<Self, UpgradeError> {
        let (network, _) = tollgate_config::load_network(&config.network)?;
        let lock = FolderLock::take(&config.data)?;
        let folder = Folder::open(&network, &config.data)?;
        if !tollgate_engine::is_of_another_format(&folder.path(ENGINE)) {
            return Err(UpgradeError::NothingToUpgrade);
        }
        let founding_file = config.founding.clone();
        let file = fs::read(&founding_file).map_err(FileError::at(&founding_file))?;
        let Some(export) = export else {
            let founding = Founding::from_bytes(&file)?;
            return Ok(Self { folder, founding_file, founding, converted: None, _lock: lock });
        };

        let export = File::open(export).map_err(FileError::at(export))?;
        let (export, mut handover, mut ledger) = read_export(&network, export)?;
        let files = EpochFiles { network: &network, disk: &folder };
        past.recall(&mut ledger, files, &handover.carried.uncertified)?;
        let mut committee = ledger.validators();
        committee
            .retain(|each| matches!(each.membership, Membership::Member | Membership::Leaving));
        let committee = Vec::from_iter(committee.iter().map(|member| member.id));
        handover.checkpoint = executor::tip_of(&ledger);
        let ledger = ledger.snapshot();
        handover.ledger = ledger.write(io::sink()).expect("a sink takes any write");
        let base = handover.digest();
        let founding = match Founding::from_bytes(&file) {
            Err(BadFounding::Format1) => {
                Founding::upgrade(&file, newest_snapshot(&folder), &committee, base)?
            }
            // An earlier run was cut short, or validators share the file.
            upgraded => upgraded?,
        };
        if founding.base() != Some(base) || !founding.founded(&network) {
            return Err(UpgradeError::OtherState);
        }
        let converted = Some(Converted { export, handover, ledger });
        Ok(Self { folder, founding_file, founding, converted, _lock: lock })
    }

    /// The export's digest, as the earlier release printed it.
    pub fn export(&self) -> Option<Digest> {
        self.converted.as_ref().map(|converted| converted.export)
    }

    /// The ledger that the new log begins from.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.converted.as_ref().map(|converted| converted.handover.checkpoint())
    }

    /// The new log's founding. A quorum needs the same.
    pub fn founding(&self) -> &Founding {
        &self.founding
    }

    /// Writes the new files, and sets the old log aside. If it is cut short, it can be prepared and applied again.
    ///
    /// The earlier release refuses the new founding file, and this one refuses the old engine's folder,
    /// which moves last. So neither runs on a disk that is half upgraded.
    pub fn apply(self) -> Result<(), FileError> {
        let aside = self.folder.path(ASIDE);
        files::create_folder(&aside)?;
        if let Some(Converted { handover, ledger, .. }) = &self.converted {
            files::write_with(&self.folder.path(BASE), |file| handover.write(ledger, file))?;
        }
        let before = fs::read(&self.founding_file).map_err(FileError::at(&self.founding_file))?;
        let after = self.founding.to_bytes();
        if before != after {
            files::write_public(&aside.join("founding.bin"), &before)?;
            files::write_public(&self.founding_file, &after)?;
        }
        for part in [SNAPSHOTS_DIR, BATCHES_DIR, "committee", ENGINE] {
            let path = self.folder.path(part);
            if path.exists() {
                files::rename(&path, &aside.join(part)).map_err(FileError::at(&path))?;
            }
        }
        Ok(())
    }
}

/// The head of an export in format 1.
#[derive(BorshSerialize, BorshDeserialize)]
struct OldHandover {
    genesis: Genesis,
    checkpoint: Checkpoint,
    ledger: Digest,
    draw: Option<Arc<DrawProof>>,
    flushed: Epoch,
    segments: Vec<Segment>,
    uncertified: Vec<Uncertified>,
}

/// An export's digest, and its head and its ledger converted.
fn read_export(network: &Network, file: File) -> Result<(Digest, Handover, Ledger), BadSnapshot> {
    let mut from = BufReader::new(file);
    if <[u8; EXPORT_HEADER.len()]>::deserialize_reader(&mut from)? != EXPORT_HEADER {
        return Err(BadSnapshot::Format);
    }
    let handover = OldHandover::deserialize_reader(&mut from)?;
    let (ledger, digest) = Ledger::from_format1(network, from)?;
    if digest != handover.ledger {
        return Err(io::Error::other("its digest is wrong").into());
    }
    if handover.genesis.hash() != network.genesis_hash() {
        return Err(BadSnapshot::NotTheGenesis);
    }
    let export = Digest::of("tollgate/handover/1", &handover);
    let OldHandover { genesis, checkpoint, draw, flushed, segments, uncertified, .. } = handover;
    let catalogue = Catalogue { flushed, segments, keysets: ledger.keysets().clone() };
    let carried = Carried { draw, catalogue, uncertified, successors: None };
    Ok((
        export,
        Handover { genesis, checkpoint, ledger: digest, carried, eras: Vec::new() },
        ledger,
    ))
}

/// The old log's newest snapshot whose first chunk is sound. The engine's state is at its head.
fn newest_snapshot(disk: &dyn Disk) -> Option<Chunks<'_>> {
    /// The format, the height, the version, the hash of the list, the certificate, and the list of chunks.
    type Manifest = (u8, u64, Version, Digest, ThresholdSignature, Vec<Digest>);
    snapshot::heights(&disk.list(SNAPSHOTS_DIR)).into_iter().rev().find_map(|height| {
        let file = disk.load(&snapshot::manifest_name(height))?;
        let (.., chunks) = borsh::from_slice::<Manifest>(&file).ok()?;
        u8::deserialize_reader(&mut Chunks::new(disk, height, chunks.clone())).ok()?;
        Some(Chunks::new(disk, height, chunks))
    })
}
