//! Keeps every final block that is still whole, whatever has happened to the records around it.
//!
//! Commonware takes the first bad record of a recent file for a write that was cut off, and erases all
//! that follows as it opens the file. But this disk may have the only copy of those blocks. So the files
//! are copied aside before they are opened, read here without their index, and what is missing is put back.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::{Buf, Bytes};
use commonware_codec::{CodecShared, Read};
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::{Crc32, Digestible};
use commonware_storage::archive::{Archive, Identifier, prunable};
use commonware_storage::translator::EightCap;

use super::archive::archive_config;
use super::{FORMAT, Finalization, Runtime, page_cache};
use crate::block::Framed;
use crate::failure::Failure;
use crate::{EngineState, MAX_VALIDATORS};

/// The engine's working files, within its folder.
pub(crate) const LOG: &str = "log";
/// The last log that was set aside.
const DAMAGED: &str = "damaged";
/// Copies of the files that opening the log may cut short.
const SPARE: &str = "spare";

pub(crate) const BLOCKS: &str = "blocks";
pub(crate) const FINALIZATIONS: &str = "finalizations";
/// Commonware's header. After it come the records, each followed by its CRC-32C.
pub(crate) const HEADER_BYTES: usize = 4096;

/// The files in which an engine keeps its log: its folder, or a simulated disk. The engine may be running.
pub trait StoredLog {
    /// Visits each file of the archive with this name, without its header.
    fn read_archive(&self, name: &str, visit: &mut dyn FnMut(Bytes)) -> io::Result<()>;

    /// Whether an engine has ever voted from here. One that has not holds only what its peers have given it.
    fn has_voted(&self) -> bool;

    /// Where the blocks are, for a message.
    fn blocks_folder(&self) -> PathBuf;
}

impl StoredLog for PathBuf {
    fn read_archive(&self, name: &str, visit: &mut dyn FnMut(Bytes)) -> io::Result<()> {
        for copy in [LOG, SPARE, DAMAGED] {
            for file in files(&records_folder(self, copy, name))? {
                let mut records = Bytes::from(fs::read(file)?);
                records.advance(HEADER_BYTES.min(records.len()));
                visit(records);
            }
        }
        Ok(())
    }

    fn has_voted(&self) -> bool {
        // A folder that cannot be listed may have votes. Whoever then reads that log is told why it cannot.
        [LOG, DAMAGED].into_iter().any(|log| {
            let is_of_votes = |partition: &PathBuf| {
                partition.file_name().is_some_and(|name| is_journal(&name.to_string_lossy()))
            };
            files(&self.join(log)).map_or(true, |partitions| partitions.iter().any(is_of_votes))
        })
    }

    fn blocks_folder(&self) -> PathBuf {
        records_folder(self, LOG, BLOCKS)
    }
}

/// Whether a partition has a validator's own votes.
pub(crate) fn is_journal(partition: &str) -> bool {
    partition.starts_with(&format!("{FORMAT}-votes-"))
}

/// What an engine's folder holds of the log, by height. There may be gaps.
pub(crate) struct Salvage {
    pub blocks: BTreeMap<u64, Framed>,
    pub(super) finalizations: BTreeMap<u64, Finalization>,
    /// Whether the newest finalization's block is gone, or every block is.
    pub lacks_last_block: bool,
}

impl Salvage {
    /// Copies aside the newest files. Older ones are never cut short, since Commonware has noted their length.
    pub fn prepare(folder: &Path) -> io::Result<()> {
        for name in [BLOCKS, FINALIZATIONS] {
            let spare = records_folder(folder, SPARE, name);
            fs::create_dir_all(&spare)?;
            for file in files(&records_folder(folder, LOG, name))?.iter().rev().take(2) {
                let copy = spare.join(file.file_name().expect("a folder's entry has a name"));
                // A longer copy is from a start that was cut off after it had opened the log.
                if fs::metadata(&copy).map_or(0, |copy| copy.len()) < fs::metadata(file)?.len() {
                    fs::copy(file, &copy)?;
                    fs::File::open(copy)?.sync_all()?;
                }
            }
            sync_folders(&spare)?;
        }
        Ok(())
    }

    /// Moves a damaged log out of the way. The last one's blocks may not have been put back yet, and are kept until they are.
    pub fn set_aside(folder: &Path) -> io::Result<()> {
        for name in [BLOCKS, FINALIZATIONS] {
            let spare = records_folder(folder, SPARE, name);
            fs::create_dir_all(&spare)?;
            for (number, file) in
                (files(&spare)?.len()..).zip(files(&records_folder(folder, DAMAGED, name))?)
            {
                fs::rename(file, spare.join(format!("{DAMAGED}-{number}")))?;
            }
            sync_folders(&spare)?;
        }
        let aside = folder.join(DAMAGED);
        if aside.exists() {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(folder.join(LOG), aside)?;
        fs::File::open(folder)?.sync_all()
    }

    /// Finds the blocks from this height on. It changes no file.
    pub fn read(stored: &dyn StoredLog, from: u64) -> io::Result<Self> {
        let mut certified = BTreeMap::new();
        each_record(stored, FINALIZATIONS, &MAX_VALIDATORS, |finalization: Finalization, _| {
            certified.insert(finalization.proposal.payload, finalization);
        })?;
        let mut found = BTreeMap::new();
        let mut known_final = BTreeSet::from_iter(certified.keys().copied());
        let newest = certified.values().max_by_key(|finalization| finalization.round());
        let newest = newest.map(|finalization| finalization.proposal.payload);
        let mut lacks_last_block = newest.is_some() || from > 1;
        each_record(stored, BLOCKS, &(), |framed: Framed, is_in_sequence| {
            let digest = framed.digest();
            lacks_last_block &= newest.is_some_and(|newest| newest != digest);
            if framed.block.height >= from {
                known_final.extend(is_in_sequence.then_some(digest));
                found.insert((framed.block.height, digest), framed);
            }
        })?;
        // What looks like a record after a bad one may be part of it, and so be a leader's forgery. Such a
        // block counts only if a finalization or a final block names it.
        let mut salvage =
            Self { blocks: BTreeMap::new(), finalizations: BTreeMap::new(), lacks_last_block };
        for ((height, digest), framed) in found.into_iter().rev() {
            if known_final.contains(&digest) {
                known_final.insert(framed.parent);
                salvage.blocks.insert(height, framed);
                salvage.finalizations.extend(certified.remove(&digest).map(|it| (height, it)));
            }
        }
        Ok(salvage)
    }

    /// The height of every whole block. It changes no file.
    pub fn heights(stored: &dyn StoredLog) -> io::Result<BTreeSet<u64>> {
        let mut heights = BTreeSet::new();
        each_record(stored, BLOCKS, &(), |framed: Framed, _| {
            heights.insert(framed.block.height);
        })?;
        Ok(heights)
    }

    /// Files with these encoded records, for a start to put back, and their names within an engine's folder.
    pub fn spare_files<'a>(
        blocks: impl Iterator<Item = &'a Vec<u8>>,
        finalizations: impl Iterator<Item = &'a Vec<u8>>,
    ) -> [(PathBuf, Vec<u8>); 2] {
        let file = |name, records: Vec<&Vec<u8>>| {
            let mut content = vec![0; HEADER_BYTES];
            for record in records {
                content.extend(record);
                content.extend(Crc32::checksum(record).to_be_bytes());
            }
            (records_folder(Path::new(""), SPARE, name).join("backup"), content)
        };
        [file(BLOCKS, blocks.collect()), file(FINALIZATIONS, finalizations.collect())]
    }

    /// Deletes the copies, once their records are [put back](Self::put_back).
    pub fn delete_spare(folder: &Path) -> io::Result<()> {
        fs::remove_dir_all(folder.join(SPARE))
    }

    /// Leaves out all from the first block after this one that does not follow its predecessor. It is of another branch.
    fn cut_at_fork(&mut self, height: u64, digest: Digest) {
        let digest_at =
            |at| if at == height { Some(digest) } else { self.blocks.get(&at).map(Framed::digest) };
        let mut later = self.blocks.range(height + 1..);
        let stray = later
            .find(|(at, framed)| digest_at(*at - 1).is_some_and(|before| before != framed.parent));
        if let Some((&fork, _)) = stray {
            self.blocks.split_off(&fork);
            self.finalizations.split_off(&fork);
        }
    }

    /// Writes to the log what it lacks. Nothing else may have it open.
    pub async fn put_back<E: Runtime>(
        mut self,
        context: &E,
        at: &EngineState,
    ) -> Result<(), Failure> {
        self.cut_at_fork(at.height(), at.digest());
        let pages = page_cache();
        let blocks = archive_config(&pages, at, BLOCKS, ());
        fill(context, blocks, &self.blocks, Framed::digest).await?;
        let finalizations = archive_config(&pages, at, FINALIZATIONS, MAX_VALIDATORS);
        fill(context, finalizations, &self.finalizations, |it| it.proposal.payload).await
    }
}

async fn fill<E: Runtime, T: CodecShared>(
    context: &E,
    config: prunable::Config<EightCap, T::Cfg>,
    records: &BTreeMap<u64, T>,
    key: impl Fn(&T) -> Digest,
) -> Result<(), Failure> {
    let filled = async {
        let mut archive = prunable::Archive::init(context.child("salvage"), config).await?;
        for (&height, record) in records {
            if !archive.has(Identifier::Index(height)).await? {
                archive = archive.put(height, key(record), record).await?;
            }
        }
        archive.sync().await.map(drop)
    };
    filled.await.map_err(Failure::of_storage)
}

/// Visits each whole record in every copy of an archive, and says whether all before it in its file were whole.
fn each_record<T: Read>(
    stored: &dyn StoredLog,
    name: &str,
    limits: &T::Cfg,
    mut visit: impl FnMut(T, bool),
) -> io::Result<()> {
    stored.read_archive(name, &mut |records| each_record_in(records, limits, &mut visit))
}

/// The same for one file, without its header.
fn each_record_in<T: Read>(mut rest: Bytes, limits: &T::Cfg, mut visit: impl FnMut(T, bool)) {
    let mut is_in_sequence = true;
    while !rest.is_empty() {
        if let Some((record, after)) = first_record(&rest, limits) {
            visit(record, is_in_sequence);
            rest = after;
        } else {
            is_in_sequence = false;
            rest.advance(1);
        }
    }
}

/// The record that these bytes begin with, if it is whole, and the bytes after it.
fn first_record<T: Read>(bytes: &Bytes, limits: &T::Cfg) -> Option<(T, Bytes)> {
    let mut rest = bytes.clone();
    let record = T::read_cfg(&mut rest, limits).ok()?;
    let checksum = Crc32::checksum(&bytes[..bytes.len() - rest.len()]);
    (rest.try_get_u32().ok()? == checksum).then_some((record, rest))
}

fn records_folder(folder: &Path, copy: &str, name: &str) -> PathBuf {
    folder.join(copy).join(format!("{FORMAT}-{name}-values"))
}

/// Syncs a [folder of records](records_folder), and those above it up to the engine's.
fn sync_folders(records: &Path) -> io::Result<()> {
    records.ancestors().take(3).try_for_each(|made| fs::File::open(made)?.sync_all())
}

/// Oldest first.
fn files(folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::Encode;

    use super::*;

    fn record(framed: &Framed) -> Vec<u8> {
        let encoded = framed.encode();
        [&encoded[..], &Crc32::checksum(&encoded).to_be_bytes()].concat()
    }

    fn after(parent: &Framed, payload: Vec<u8>) -> Framed {
        let mut next = Framed { parent: parent.digest(), ..parent.clone() };
        next.block.height += 1;
        next.block.payload = payload.into();
        next
    }

    #[test]
    fn blocks_of_another_branch_are_not_put_back() {
        let genesis = Framed::genesis([0; 32]);
        let own = after(&genesis, b"own".into());
        let second = after(&after(&genesis, b"dropped".into()), Vec::new());
        let third = after(&second, Vec::new());
        let blocks = [(1, own.clone()), (2, second), (3, third)].into();
        let mut salvage =
            Salvage { blocks, finalizations: BTreeMap::new(), lacks_last_block: false };
        salvage.cut_at_fork(0, genesis.digest());
        assert_eq!(salvage.blocks, [(1, own)].into());
    }

    #[test]
    fn a_block_that_a_leader_hid_in_its_own_is_not_salvaged_from_a_torn_write() {
        let first = after(&Framed::genesis([0; 32]), Vec::new());
        let forged = after(&first, b"forged".into());
        let second = after(&first, record(&forged));
        let mut file = [vec![0; HEADER_BYTES], record(&first), record(&second)].concat();
        file.pop();
        let folder = tempfile::tempdir().unwrap();
        let records = records_folder(folder.path(), LOG, BLOCKS);
        fs::create_dir_all(&records).unwrap();
        fs::write(records.join("0"), file).unwrap();
        assert_eq!(
            Salvage::read(&folder.path().to_owned(), 0).unwrap().blocks,
            [(1, first)].into()
        );
    }

    #[test]
    fn blocks_outlive_any_number_of_alarms_before_they_are_put_back() {
        let folder = tempfile::tempdir().unwrap();
        for height in 1..=4 {
            let mut framed = Framed::genesis([0; 32]);
            framed.block.height = height;
            let records = records_folder(folder.path(), LOG, BLOCKS);
            fs::create_dir_all(&records).unwrap();
            fs::write(records.join("0"), [vec![0; HEADER_BYTES], record(&framed)].concat())
                .unwrap();
            Salvage::set_aside(folder.path()).unwrap();
        }
        assert_eq!(Salvage::read(&folder.path().to_owned(), 0).unwrap().blocks.len(), 4);
    }
}
