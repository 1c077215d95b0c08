//! A number that outlives a process and is on no disk, so that no backup or snapshot of a volume brings it back.
//!
//! It is in Linux's shared memory. A reboot loses it, and so does a new container. Other systems never have it.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use tollgate_protocol::Digest;

use crate::os;

/// Where one such number is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Volatile {
    file: PathBuf,
    key: PathBuf,
}

impl Volatile {
    /// The number that the node with this key file keeps about a topic.
    pub fn of(key: &Path, topic: Digest) -> Self {
        let key = key.canonicalize().unwrap_or_else(|_| key.into());
        let name = Digest::of("tollgate/volatile/1", &(key.as_os_str().as_encoded_bytes(), topic));
        Self { file: format!("/dev/shm/tollgate-{name:.32}").into(), key }
    }

    /// What was last set, unless it is lost, or this user could not keep it current.
    pub fn get(&self) -> Option<u64> {
        let mut bytes = [0; 8];
        self.open(false)?.read_exact_at(&mut bytes, 0).ok()?;
        Some(u64::from_le_bytes(bytes))
    }

    /// Keeps a number, if this machine can.
    pub fn set(&self, number: u64) {
        if let Some(file) = self.open(false).or_else(|| self.open(true)) {
            file.write_all_at(&number.to_le_bytes(), 0).ok();
        }
    }

    /// Loses it, as a reboot does.
    pub fn forget(&self) {
        fs::remove_file(&self.file).ok();
    }

    /// Every user may make files in that folder, so only this one's and the key's owner's count.
    fn open(&self, is_new: bool) -> Option<File> {
        let mut options = OpenOptions::new();
        os::follow_no_link(options.read(true).write(true).create_new(is_new));
        let file = os::open_private(&self.file, &mut options).ok()?;
        if is_new {
            os::inherit_owner(&file, &self.file, &self.key).ok();
        }
        let opened = file.metadata().ok()?;
        let is_own = opened.uid() == rustix::process::geteuid().as_raw()
            || opened.uid() == fs::metadata(&self.key).ok()?.uid();
        (is_own && opened.nlink() == 1).then_some(file)
    }
}
