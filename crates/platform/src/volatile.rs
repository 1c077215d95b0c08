//! A number that outlives a process and is on no disk, so that no backup or snapshot of a volume brings it back.
//!
//! It is in a file in Linux's memory. A reboot loses it, and so does a container that has its own `/dev/shm`. Other
//! systems never have it.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::Access;
use tollgate_protocol::{Digest, PublicKey};

use crate::{files, os};

/// The systemd unit keeps this, since systemd deletes a dynamic user's shared memory at each stop.
const SERVICE_FOLDER: &str = "/run/tollgate-validator";
const SHARED_MEMORY: &str = "/dev/shm";
const PREFIX: &str = "tollgate-mark-";
/// A number whose key file is gone is kept this long after it was last set, since a restore may be under way.
const KEEP_ORPHANS: Duration = Duration::from_secs(3600);
/// A file holds the number, and then the key file's path.
const NUMBER_BYTES: usize = size_of::<u64>();
const MAX_FILE_BYTES: u64 = 8 << 10;

/// Where one such number is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Volatile {
    file: PathBuf,
    key: PathBuf,
}

impl Volatile {
    /// The number that the node with this key file keeps about a topic.
    pub fn of(key: &Path, topic: Digest) -> Self {
        let is_service = rustix::fs::access(SERVICE_FOLDER, Access::WRITE_OK).is_ok();
        Self::in_folder(
            if is_service { SERVICE_FOLDER } else { SHARED_MEMORY }.as_ref(),
            key,
            topic,
        )
    }

    fn in_folder(folder: &Path, key: &Path, topic: Digest) -> Self {
        let key = key.canonicalize().unwrap_or_else(|_| key.into());
        // Containers that share the folder may each have another key at the same path.
        let node: Option<PublicKey> = files::read_key(&key).ok().map(|key| key.id());
        let name = Digest::of("tollgate/volatile/1", &(key.as_os_str().as_bytes(), node, topic));
        Self { file: folder.join(format!("{PREFIX}{name:.32}")), key }
    }

    /// What was last set, unless it is lost, or this user could not keep it current.
    pub fn get(&self) -> Option<u64> {
        let mut bytes = [0; NUMBER_BYTES];
        self.open(&self.file, false)?.read_exact_at(&mut bytes, 0).ok()?;
        Some(u64::from_le_bytes(bytes))
    }

    /// Keeps a number, if this machine can.
    pub fn set(&self, number: u64) {
        let number = number.to_le_bytes();
        if let Some(file) = self.open(&self.file, false) {
            file.write_all_at(&number, 0).ok();
        } else if let Some(file) = self.open(&self.file, true) {
            file.write_all_at(&[&number, self.key.as_os_str().as_bytes()].concat(), 0).ok();
            self.remove_orphans().ok();
        }
    }

    /// Loses it, as a reboot does.
    pub fn forget(&self) {
        fs::remove_file(&self.file).ok();
    }

    /// Removes the numbers of nodes that have been deleted.
    fn remove_orphans(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.file.parent().expect("it is in a folder"))?.flatten() {
            if entry.file_name().as_bytes().starts_with(PREFIX.as_bytes())
                && self.is_orphan(&entry.path()) == Some(true)
            {
                fs::remove_file(entry.path()).ok();
            }
        }
        Ok(())
    }

    fn is_orphan(&self, path: &Path) -> Option<bool> {
        let file = self.open(path, false)?;
        let age = file.metadata().ok()?.modified().ok()?.elapsed().ok()?;
        let mut bytes = Vec::new();
        file.take(MAX_FILE_BYTES).read_to_end(&mut bytes).ok()?;
        let key = Path::new(OsStr::from_bytes(bytes.get(NUMBER_BYTES..)?));
        Some(age > KEEP_ORPHANS && key.is_absolute() && !key.try_exists().ok()?)
    }

    /// Every user may make files in shared memory, so only this one's and the key's owner's count.
    fn open(&self, path: &Path, is_new: bool) -> Option<File> {
        let mut options = OpenOptions::new();
        os::follow_no_link(options.read(true).write(true).create_new(is_new));
        let file = os::open_private(path, &mut options).ok()?;
        if is_new {
            os::inherit_owner(&file, path, &self.key).ok();
        }
        let opened = file.metadata().ok()?;
        let is_own = opened.uid() == rustix::process::geteuid().as_raw()
            || opened.uid() == fs::metadata(&self.key).ok()?.uid();
        (is_own && opened.is_file() && opened.nlink() == 1).then_some(file)
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use tollgate_protocol::SecretKey;

    use super::*;

    fn node(folder: &Path, name: &str) -> Volatile {
        files::write_key(&folder.join(name), &SecretKey::generate()).unwrap();
        Volatile::in_folder(folder, &folder.join(name), Digest::ZERO)
    }

    #[test]
    fn the_validators_unit_keeps_the_folder_across_a_stop() {
        let unit = include_str!("../../../deploy/tollgate-validator.service");
        let folder = SERVICE_FOLDER.replace("/run/", "RuntimeDirectory=");
        for setting in [&folder, "RuntimeDirectoryPreserve=yes"] {
            assert!(unit.lines().any(|line| line == setting), "it lacks {setting}");
        }
    }

    #[test]
    fn containers_with_different_keys_at_one_path_keep_different_numbers() {
        let folder = tempfile::tempdir().unwrap();
        node(folder.path(), "key").set(7);
        assert_eq!(node(folder.path(), "key").get(), None);
    }

    #[test]
    fn a_new_node_removes_only_old_numbers_of_deleted_ones() {
        let folder = tempfile::tempdir().unwrap();
        let [stopped, deleted, restoring] = ["a", "b", "c"].map(|name| node(folder.path(), name));
        for node in [&stopped, &deleted, &restoring] {
            node.set(7);
        }
        for node in [&stopped, &deleted] {
            File::open(&node.file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        for node in [&deleted, &restoring] {
            fs::remove_file(&node.key).unwrap();
        }
        node(folder.path(), "new").set(0);
        assert_eq!([stopped.get(), deleted.get(), restoring.get()], [Some(7), None, Some(7)]);
    }
}
