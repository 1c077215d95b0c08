//! The few things that a validator asks of a disk, so that a simulation can supply its own.
//!
//! Writes cannot fail: after a failed write or sync the disk's state is unknown, and the process
//! stops. Reads can return garbage, so every reader checks what it gets. A file that cannot be read never
//! passes for an absent one. It is either damaged, and fetched from other validators, or the process stops.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_platform::process::halt;
use tollgate_protocol::Network;

use crate::storage::reading;
use crate::wire::message::CHUNK_BYTES;

pub const EPOCHS_DIR: &str = "epochs";
pub const NOTES_DIR: &str = "notes";
/// What an export leaves for the log that follows.
pub const INHERITED_DIR: &str = "inherited";
pub const SNAPSHOTS_DIR: &str = "snapshots";
pub const BATCHES_DIR: &str = "batches";
pub const READS_DIR: &str = "reads";
/// Of idle channels. They can be built again.
pub const INDEXES_DIR: &str = "indexes";
const COMMITTEE_DIR: &str = "committee";
/// A certified list of validators.
pub const LIST_FILE: &str = "committee/list";
/// A copy of the founding file, for replaying this log once the configuration names a restart's.
pub const FOUNDING_FILE: &str = "committee/founding";
/// A hard link to the handover that this log began from, likewise.
pub const INITIAL_STATE_FILE: &str = "committee/handover";
/// The last grace from which this validator abstained.
pub const ABSTENTION_FILE: &str = "committee/abstention";
/// Has one empty file, named for the genesis that the log belongs to.
const GENESIS_DIR: &str = "genesis";
/// Small syncs along the way keep one huge one from stalling the log's own.
pub const SYNC_BYTES: usize = 32 * CHUNK_BYTES;

/// Files named `directory/name`. Every method may block.
pub trait Disk: Send + Sync + 'static {
    /// Adds to a file, making it if need be. The bytes are durable on return.
    fn append(&self, name: &str, bytes: &[u8]);

    /// Replaces a file, durably and all at once.
    fn write(&self, name: &str, bytes: &[u8]);

    /// Up to `limit` bytes from `offset` on, of a file that can be fetched or made again. `None` means that it is
    /// missing or damaged, and only [`Self::exists`] tells which.
    fn read(&self, name: &str, offset: u64, limit: usize) -> Option<Vec<u8>>;

    /// A whole file, unless there is none. If it cannot be read, the process stops.
    fn load(&self, name: &str) -> Option<Vec<u8>> {
        self.read(name, 0, usize::MAX)
    }

    /// So many bytes from each of these offsets on, unless any read fails or is short.
    fn read_each(&self, name: &str, offsets: &[u64], length: usize) -> Option<Vec<Vec<u8>>> {
        let read = |&offset| self.read(name, offset, length).filter(|bytes| bytes.len() == length);
        offsets.iter().map(read).collect()
    }

    /// Whether there is such a file, even if it cannot be read.
    fn exists(&self, name: &str) -> bool;

    /// A file's length, unless there is none.
    fn size(&self, name: &str) -> Option<u64> {
        Some(self.read(name, 0, usize::MAX)?.len() as u64)
    }

    /// Where a file is, for a message.
    fn locate(&self, name: &str) -> PathBuf {
        name.into()
    }

    /// The names on a directory, without the directory's own, in any order. If it cannot be read, the process stops.
    fn list(&self, dir: &str) -> Vec<String>;

    /// Puts a file in the place of another on the same directory, durably and all at once.
    fn rename(&self, from: &str, to: &str);

    /// Deletes a file if it is there. A power cut may bring it back.
    fn remove(&self, name: &str);
}

/// A real folder.
#[derive(Debug)]
pub struct Folder {
    /// For settled epochs and notes' nullifiers, which a restarted network takes over.
    history: PathBuf,
    /// For all that belongs to one log.
    log: PathBuf,
}

/// A disk in memory, which outlives the validators that are started on it.
#[derive(Debug, Default)]
pub struct MemoryDisk(Mutex<BTreeMap<String, Vec<u8>>>);

impl Folder {
    /// Keeps files under this path.
    pub fn new(path: &Path) -> Self {
        Self { history: path.to_owned(), log: path.to_owned() }
    }

    /// The same, but a restarted network keeps its log in a subfolder, and leaves the old one as it is.
    pub fn of(network: &Network, path: &Path) -> Self {
        let mut folder = Self::new(path);
        if network.log() != network.id() {
            folder.log.push(format!("restart-{:.12}", network.log()));
        }
        folder
    }

    /// The same, if it belongs to this genesis or to none yet, and every file in it can be opened. From here
    /// on, a file that fails a check is taken for damaged, so an operator's mistake must be caught now.
    pub(crate) fn open(network: &Network, path: &Path) -> Result<Self, FileError> {
        files::check_links(path)?;
        let folder = Self::of(network, path);
        for dir in [GENESIS_DIR, COMMITTEE_DIR, SNAPSHOTS_DIR, BATCHES_DIR, EPOCHS_DIR, NOTES_DIR] {
            let dir = folder.path(dir);
            if dir.try_exists().map_err(FileError::at(&dir))? {
                for entry in fs::read_dir(&dir).map_err(FileError::at(&dir))? {
                    let file = entry.map_err(FileError::at(&dir))?.path();
                    File::open(&file).map_err(FileError::at(&file))?;
                }
            }
        }
        let genesis = network.log().to_string();
        if let Some(other) = folder.list(GENESIS_DIR).iter().find(|other| **other != genesis) {
            return Err(FileError::at(path)(Problem::Invalid(format!(
                "this folder was written under the genesis {other}, and the network file's is {genesis}; \
                 correct the file, or, if the earlier one was the wrong one, use an empty folder"
            ))));
        }
        Ok(folder)
    }

    /// Binds the folder to this genesis.
    pub(crate) fn claim(&self, network: &Network) {
        self.append(&format!("{GENESIS_DIR}/{}", network.log()), &[]);
    }

    /// Where a directory or a file is.
    pub(crate) fn path(&self, name: &str) -> PathBuf {
        let is_history =
            [EPOCHS_DIR, NOTES_DIR, INHERITED_DIR].iter().any(|dir| name.starts_with(dir));
        if is_history { self.history.join(name) } else { self.log.join(name) }
    }

    fn change(&self, name: &str, change: impl FnOnce(&Path, &Path) -> Result<(), FileError>) {
        let path = self.path(name);
        let dir = path.parent().unwrap_or(&self.log);
        let made = if dir.exists() { Ok(()) } else { files::create_folder(dir) };
        if let Err(error) = made.and_then(|()| change(dir, &path)) {
            halt(format_args!("the disk is full or failing: {error}"));
        }
    }
}

impl Disk for Folder {
    fn append(&self, name: &str, bytes: &[u8]) {
        self.change(name, |dir, path| {
            let attempt = || {
                let mut file = files::open(path, OpenOptions::new().append(true).create(true))?;
                let is_new = file.metadata()?.len() == 0;
                file.write_all(bytes)?;
                file.sync_data()?;
                if is_new {
                    File::open(dir)?.sync_all()?;
                }
                io::Result::Ok(())
            };
            attempt().map_err(FileError::at(path))
        });
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        self.change(name, |_, path| files::write(path, bytes));
    }

    fn read(&self, name: &str, offset: u64, limit: usize) -> Option<Vec<u8>> {
        reading::or_damaged(&self.path(name), |path| {
            let mut file = File::open(path)?;
            let length = file.metadata()?.len().saturating_sub(offset).min(limit as u64);
            read_at(&mut file, offset, length as usize)
        })
    }

    fn load(&self, name: &str) -> Option<Vec<u8>> {
        reading::or_halt(&self.path(name), |path| fs::read(path))
    }

    /// Opening a file takes longer than reading a page of it from the cache.
    fn read_each(&self, name: &str, offsets: &[u64], length: usize) -> Option<Vec<Vec<u8>>> {
        let pieces = reading::or_damaged(&self.path(name), |path| {
            let mut file = File::open(path)?;
            match offsets.iter().map(|&offset| read_at(&mut file, offset, length)).collect() {
                Err::<_, io::Error>(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    Ok(None)
                }
                pieces => pieces.map(Some),
            }
        });
        pieces.flatten()
    }

    fn exists(&self, name: &str) -> bool {
        !fs::symlink_metadata(self.path(name)).is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
    }

    fn size(&self, name: &str) -> Option<u64> {
        reading::or_halt(&self.path(name), |path| Ok(fs::metadata(path)?.len()))
    }

    fn locate(&self, name: &str) -> PathBuf {
        self.path(name)
    }

    fn list(&self, dir: &str) -> Vec<String> {
        let list = |path: &Path| fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect();
        let names: Vec<_> = reading::or_halt(&self.path(dir), list).unwrap_or_default();
        names.into_iter().filter_map(|name| name.into_string().ok()).collect()
    }

    fn rename(&self, from: &str, to: &str) {
        self.change(to, |_, path| {
            files::rename(&self.path(from), path).map_err(FileError::at(path))
        });
    }

    fn remove(&self, name: &str) {
        if let Err(error) = files::remove(&self.path(name))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(name, %error, "cannot delete a file that is no longer needed");
        }
    }
}

fn read_at(file: &mut File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(&mut bytes)?;
    Ok(bytes)
}

impl Clone for MemoryDisk {
    /// A backup, from which a validator can be rolled back.
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl Disk for MemoryDisk {
    fn append(&self, name: &str, bytes: &[u8]) {
        self.0.lock().entry(name.to_owned()).or_default().extend_from_slice(bytes);
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        self.0.lock().insert(name.to_owned(), bytes.to_vec());
    }

    fn read(&self, name: &str, offset: u64, limit: usize) -> Option<Vec<u8>> {
        let files = self.0.lock();
        let rest = files.get(name)?.get(offset as usize..).unwrap_or_default();
        Some(rest[..rest.len().min(limit)].to_vec())
    }

    fn exists(&self, name: &str) -> bool {
        self.0.lock().contains_key(name)
    }

    fn list(&self, dir: &str) -> Vec<String> {
        let within = |name: &String| Some(name.strip_prefix(dir)?.strip_prefix('/')?.to_owned());
        self.0.lock().keys().filter_map(within).collect()
    }

    fn rename(&self, from: &str, to: &str) {
        let mut files = self.0.lock();
        let content = files.remove(from).unwrap_or_default();
        files.insert(to.to_owned(), content);
    }

    fn remove(&self, name: &str) {
        self.0.lock().remove(name);
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::{MetadataExt, chown};

    use super::*;

    #[test]
    fn what_root_writes_or_deletes_never_goes_through_a_link_that_the_validator_has_planted() {
        const SERVICE: Option<u32> = Some(65534);
        let [data, roots] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        chown(data.path(), SERVICE, SERVICE).expect("this test needs root");
        fs::write(roots.path().join("0-8"), b"root's").unwrap();
        std::os::unix::fs::symlink(roots.path(), data.path().join(NOTES_DIR)).unwrap();
        std::os::unix::fs::lchown(data.path().join(NOTES_DIR), SERVICE, SERVICE).unwrap();
        Folder::new(data.path()).remove("notes/0-8");
        assert!(roots.path().join("0-8").exists());
    }

    #[test]
    fn what_root_writes_in_a_validators_folder_belongs_to_the_validator() {
        const SERVICE: u32 = 65534;
        let data = tempfile::tempdir().unwrap();
        chown(data.path(), Some(SERVICE), Some(SERVICE)).expect("this test needs root");
        let folder = Folder::new(data.path());
        folder.append("notes/0-8", b"page");
        assert_eq!(fs::metadata(folder.path("notes/0-8")).unwrap().uid(), SERVICE);
    }
}
