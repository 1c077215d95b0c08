//! A validator's whole data folder, as the commands that work on a stopped validator see it.

use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use tollgate_engine::{BlockCopy, StoredLog};
use tollgate_protocol::Network;

use crate::storage::disk::{Disk, Folder, SYNC_BYTES};
use crate::storage::reading;

/// The engine's part of a log's folder.
pub const ENGINE: &str = "engine";

/// Each [log](Network::log) has files of its own, and all share the epochs and the nullifiers.
pub trait DataFolder {
    /// The files of this network's present log, with those that are shared.
    fn files(&self, network: &Network) -> Arc<dyn Disk>;

    /// Its engine's.
    fn log(&self, network: &Network) -> Box<dyn StoredLog>;

    /// Leaves a backup's last blocks for that engine's next start.
    fn put_floor(&self, network: &Network, floor: &[BlockCopy]);
}

/// One file of a disk.
#[derive(Clone)]
pub struct DiskFile {
    disk: Arc<dyn Disk>,
    name: String,
}

/// Its readers take a failed read for a log with no blocks, so it is tried again, and logged.
struct EngineFolder(PathBuf);

struct Reader {
    file: DiskFile,
    offset: u64,
}

impl DataFolder for PathBuf {
    fn files(&self, network: &Network) -> Arc<dyn Disk> {
        Arc::new(Folder::of(network, self))
    }

    fn log(&self, network: &Network) -> Box<dyn StoredLog> {
        Box::new(EngineFolder(Folder::of(network, self).path(ENGINE)))
    }

    fn put_floor(&self, network: &Network, floor: &[BlockCopy]) {
        for (name, content) in tollgate_engine::floor_files(floor) {
            self.files(network).write(&format!("{ENGINE}/{}", name.display()), &content);
        }
    }
}

impl StoredLog for EngineFolder {
    fn read_archive(&self, name: &str, visit: &mut dyn FnMut(Bytes)) -> io::Result<()> {
        match reading::attempt(&self.0, |_| self.0.read_archive(name, visit)) {
            Ok(read) => read.ok_or(io::ErrorKind::NotFound.into()),
            Err(error) => {
                tracing::warn!("the log's blocks cannot be read: {error}");
                Err(io::Error::other(error))
            }
        }
    }

    fn has_voted(&self) -> bool {
        self.0.has_voted()
    }

    fn blocks_folder(&self) -> PathBuf {
        self.0.blocks_folder()
    }
}

impl DiskFile {
    /// The file need not exist.
    pub fn new(disk: &Arc<dyn Disk>, name: impl Into<String>) -> Self {
        Self { disk: disk.clone(), name: name.into() }
    }

    pub(crate) fn real(path: &std::path::Path) -> Option<Self> {
        // The parent of a bare name is the empty path, which cannot be opened.
        let disk = Arc::new(Folder::new(std::path::absolute(path).ok()?.parent()?));
        Some(Self { disk, name: path.file_name()?.to_str()?.to_owned() })
    }

    pub(crate) fn reader(&self) -> impl Read + use<> {
        io::BufReader::with_capacity(SYNC_BYTES, Reader { file: self.clone(), offset: 0 })
    }

    /// A disk on which every name is this file's, for code that looks for it under its usual one.
    pub(crate) fn as_disk(&self) -> &dyn Disk {
        self
    }

    pub(crate) fn len(&self) -> Option<u64> {
        self.disk.size(&self.name)
    }

    pub(crate) fn location(&self) -> PathBuf {
        self.disk.locate(&self.name)
    }

    /// Replaces the file `to` with a copy of this one, if that copy `is_sound`, and returns its size.
    pub(crate) fn copy(&self, to: &Self, is_sound: impl FnOnce(&Self) -> bool) -> Option<u64> {
        let name = match to.name.rsplit_once('/') {
            Some((dir, _)) => format!("{dir}/copying"),
            None => format!("{}.copying", to.name),
        };
        let draft = Self::new(&to.disk, name);
        to.disk.remove(&draft.name);
        let size = self.append_to(&draft).filter(|_| is_sound(&draft));
        match size {
            Some(_) => to.disk.rename(&draft.name, &to.name),
            None => to.disk.remove(&draft.name),
        }
        size
    }

    fn append_to(&self, to: &Self) -> Option<u64> {
        let mut size = 0;
        loop {
            let bytes = self.disk.read(&self.name, size, SYNC_BYTES)?;
            to.disk.append(&to.name, &bytes);
            size += bytes.len() as u64;
            if bytes.len() < SYNC_BYTES {
                return Some(size);
            }
        }
    }
}

impl Disk for DiskFile {
    fn append(&self, _: &str, bytes: &[u8]) {
        self.disk.append(&self.name, bytes);
    }

    fn write(&self, _: &str, bytes: &[u8]) {
        self.disk.write(&self.name, bytes);
    }

    fn read(&self, _: &str, offset: u64, limit: usize) -> Option<Vec<u8>> {
        self.disk.read(&self.name, offset, limit)
    }

    fn load(&self, _: &str) -> Option<Vec<u8>> {
        self.disk.load(&self.name)
    }

    fn exists(&self, _: &str) -> bool {
        self.disk.exists(&self.name)
    }

    fn size(&self, _: &str) -> Option<u64> {
        self.len()
    }

    fn list(&self, _: &str) -> Vec<String> {
        Vec::new()
    }

    fn rename(&self, _: &str, _: &str) {}

    fn remove(&self, _: &str) {
        self.disk.remove(&self.name);
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let DiskFile { disk, name } = &self.file;
        let bytes = disk.read(name, self.offset, buffer.len()).ok_or(io::ErrorKind::NotFound)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }
}
