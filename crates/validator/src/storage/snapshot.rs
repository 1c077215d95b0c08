//! A snapshot on disk: the ledger, the engine's state and the current draw, after one block,
//! and the catalogue of the nullifiers that the ledger has filed.
//!
//! `HEIGHT.state` holds the same bytes on every validator. `HEIGHT.manifest` lists the hash of each
//! chunk under the validators' certificate, and is written last. So a chunk is checked before it is
//! decoded, wherever it came from, and a state without a manifest is an unfinished one.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::EngineState;
use tollgate_ledger::Ledger;
use tollgate_protocol::{
    Certified, Digest, DrawProof, EraNumber, Network, Statement, UnknownVersion, Version, codec,
};

use crate::head::appointment::HeadState;
use crate::storage::catalogue::Catalogue;
use crate::storage::disk::{Disk, SNAPSHOTS_DIR as DIR, SYNC_BYTES};
use crate::wire::message::CHUNK_BYTES;

const VERSION: u8 = 8;

/// All that a validator needs to go on from a block, but the settled epochs.
pub struct Position<L> {
    pub engine_state: EngineState,
    pub head_state: HeadState,
    pub draw: Option<Arc<DrawProof>>,
    pub ledger: L,
}

/// A snapshot as it is read back.
pub type Loaded = (Position<Ledger>, Catalogue);

/// Why this release must leave a sound disk alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum OtherRelease {
    #[error(transparent)]
    Version(#[from] UnknownVersion),
    #[error(
        "the data folder was written by a release with another format, and is left as it is; see \
         `tollgate validator upgrade --help`, or run that release again"
    )]
    Format,
    #[error(
        "the data folder is of protocol version 2, which this release does not run, and is left as it is; see \
         `tollgate validator upgrade --help`. If the network has switched to version 3 already, start this validator \
         once the others run, or let release a99c1319 run it for two more epochs"
    )]
    Retired,
}

/// What validators certify of a snapshot.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct SnapshotDigest {
    pub height: u64,
    /// The protocol version in force. A program that does not know it may be unable to read the rest.
    pub version: Version,
    chunks: Digest,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub seal: Certified<SnapshotDigest>,
    pub chunks: Vec<Digest>,
}

impl Statement for SnapshotDigest {
    const DOMAIN: &'static str = "tollgate/snapshot/3";
}

impl SnapshotDigest {
    pub fn new(height: u64, version: Version, chunks: &[Digest]) -> Self {
        Self { height, version, chunks: Digest::of(Self::DOMAIN, chunks) }
    }
}

impl Manifest {
    pub fn height(&self) -> u64 {
        self.seal.unverified().height
    }

    pub fn version(&self) -> Version {
        self.seal.unverified().version
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(VERSION, self))
    }

    /// The era that these bytes are said to be certified in.
    pub fn era_of(bytes: &[u8]) -> Option<EraNumber> {
        Some(Certified::<SnapshotDigest>::deserialize(&mut bytes.get(1..)?).ok()?.era())
    }

    /// The manifest in these bytes, if some era certified it.
    pub fn check(network: &Network, bytes: &[u8]) -> Option<Self> {
        let manifest: Self = borsh::from_slice(bytes.strip_prefix(&[VERSION])?).ok()?;
        let seal = SnapshotDigest::new(manifest.height(), manifest.version(), &manifest.chunks);
        (manifest.seal.verify_in_own_era(network) == Ok(&seal)).then_some(manifest)
    }

    pub fn covers(&self, chunk: usize, bytes: &[u8]) -> bool {
        self.chunks.get(chunk) == Some(&hash(bytes))
    }

    /// Makes the state of the same height a finished snapshot.
    pub fn save(&self, disk: &dyn Disk) {
        disk.write(&manifest_name(self.height()), &self.encode());
    }

    /// The state that it describes, or `None` if that is damaged. Certified bytes that do not decode are not.
    pub fn load(&self, network: &Network, disk: &dyn Disk) -> Result<Option<Loaded>, OtherRelease> {
        let mut from = Chunks::new(disk, self.height(), self.chunks.clone());
        match decode(network, &mut from) {
            None if !from.is_damaged => Err(OtherRelease::Format),
            loaded => Ok(loaded),
        }
    }
}

fn decode(network: &Network, mut from: impl Read) -> Option<Loaded> {
    let (engine_state, head_state, draw, catalogue) =
        <(_, _, Option<DrawProof>, _)>::deserialize_reader(&mut from).ok()?;
    let (ledger, _) = Ledger::restore(network, from).ok()?;
    Some((Position { engine_state, head_state, draw: draw.map(Arc::new), ledger }, catalogue))
}

/// The finished snapshots on a disk, oldest first. Unfinished ones are deleted. One that fails its check
/// stays until newer ones replace it, since the fault may pass, and it may be the only copy.
pub fn survey(network: &Network, disk: &dyn Disk) -> Vec<Manifest> {
    let names = disk.list(DIR);
    let finished = |height| {
        if !names.iter().any(|name| format!("{DIR}/{name}") == manifest_name(height)) {
            delete(disk, height);
            return None;
        }
        let bytes = disk.read(&manifest_name(height), 0, usize::MAX).unwrap_or_default();
        let manifest =
            Manifest::check(network, &bytes).filter(|manifest| manifest.height() == height);
        if manifest.is_none() {
            tracing::warn!(height, "a snapshot's manifest is damaged, and is passed over");
        }
        manifest
    };
    let found = heights(&names).into_iter().filter_map(finished);
    // The blocks after one of a retired version cannot be executed.
    found.filter(|manifest| !manifest.version().is_retired()).collect()
}

/// Whether a disk has snapshots, and all are of a retired version. It checks no certificate, and changes nothing.
pub fn are_all_retired(disk: &dyn Disk) -> bool {
    let version = |height| {
        let bytes = disk.read(&manifest_name(height), 0, usize::MAX)?;
        Some(borsh::from_slice::<Manifest>(bytes.strip_prefix(&[VERSION])?).ok()?.version())
    };
    heights(&disk.list(DIR)).into_iter().filter_map(version).max().is_some_and(Version::is_retired)
}

/// Deletes every snapshot before this height, sound or not.
pub fn delete_before(disk: &dyn Disk, oldest: u64) {
    heights(&disk.list(DIR)).range(..oldest).for_each(|&height| delete(disk, height));
}

pub fn heights(names: &[String]) -> BTreeSet<u64> {
    names.iter().filter_map(|name| name.split('.').next()?.parse().ok()).collect()
}

/// Writes a state, and returns the hashes of its chunks.
pub fn write(
    disk: &dyn Disk,
    position: Position<tollgate_ledger::Snapshot>,
    catalogue: &Catalogue,
) -> Vec<Digest> {
    let name = state_name(position.engine_state.height());
    let mut to = Chunker { disk, name, unsynced: Vec::new(), chunks: Vec::new() };
    let head = (&position.engine_state, &position.head_state, position.draw.as_deref(), catalogue)
        .serialize(&mut to);
    head.and_then(|()| position.ledger.write(&mut to)).expect("a failed write stops the process");
    to.sync();
    to.chunks
}

pub fn delete(disk: &dyn Disk, height: u64) {
    disk.remove(&manifest_name(height));
    disk.remove(&state_name(height));
}

pub fn read_chunk(disk: &dyn Disk, height: u64, chunk: usize) -> Option<Vec<u8>> {
    disk.read(&state_name(height), chunk as u64 * CHUNK_BYTES as u64, CHUNK_BYTES)
}

pub fn state_name(height: u64) -> String {
    format!("{DIR}/{height}.state")
}

pub fn manifest_name(height: u64) -> String {
    format!("{DIR}/{height}.manifest")
}

fn hash(chunk: &[u8]) -> Digest {
    Digest(blake3::hash(chunk).into())
}

struct Chunker<'a> {
    disk: &'a dyn Disk,
    name: String,
    unsynced: Vec<u8>,
    chunks: Vec<Digest>,
}

impl Chunker<'_> {
    fn sync(&mut self) {
        self.chunks.extend(self.unsynced.chunks(CHUNK_BYTES).map(hash));
        self.disk.append(&self.name, &self.unsynced);
        self.unsynced.clear();
    }
}

impl Write for Chunker<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced.len() == SYNC_BYTES {
            self.sync();
        }
        let taken = bytes.len().min(SYNC_BYTES - self.unsynced.len());
        self.unsynced.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads a state, and checks each chunk against its hash.
pub struct Chunks<'a> {
    disk: &'a dyn Disk,
    height: u64,
    hashes: Vec<Digest>,
    next: usize,
    rest: io::Cursor<Vec<u8>>,
    is_damaged: bool,
}

impl<'a> Chunks<'a> {
    pub fn new(disk: &'a dyn Disk, height: u64, hashes: Vec<Digest>) -> Self {
        Self { disk, height, hashes, next: 0, rest: io::Cursor::default(), is_damaged: false }
    }
}

impl Read for Chunks<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let used_up = self.rest.position() == self.rest.get_ref().len() as u64;
        if used_up && self.next < self.hashes.len() {
            let chunk = read_chunk(self.disk, self.height, self.next);
            let chunk = chunk.filter(|bytes| hash(bytes) == self.hashes[self.next]);
            self.is_damaged |= chunk.is_none();
            self.rest = io::Cursor::new(chunk.ok_or(io::ErrorKind::InvalidData)?);
            self.next += 1;
        }
        self.rest.read(into)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;

    use super::*;
    use crate::assembly::newest_sound;
    use crate::storage::disk::MemoryDisk;

    #[test]
    fn a_certified_snapshot_that_does_not_decode_is_refused_and_not_taken_for_damaged() {
        let authority = Authority::default();
        let disk = MemoryDisk::default();
        let state = b"what another release wrote";
        let chunks = vec![hash(state)];
        let seal = authority.certify(SnapshotDigest::new(7, Version::NEWEST, &chunks));
        Manifest { seal, chunks }.save(&disk);
        let refusal = |state: &[u8]| {
            disk.write(&state_name(7), state);
            newest_sound(authority.network(), &disk, Version::NEWEST).err()
        };
        assert_eq!(refusal(state), Some(OtherRelease::Format));
        assert_eq!(refusal(b"garbled"), None);
    }
}
