//! A file that outlives a process and is on no disk, so that no backup brings back an old version of it.
//!
//! It is in the service's `RuntimeDirectory`, or else in `/dev/shm`. A reboot loses it, and so does a container that
//! has its own `/dev/shm`. Only Linux has such files.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::time::Duration;

use tollgate_protocol::Digest;

use crate::{files, os};

const PREFIX: &str = "tollgate-memory-";

/// Where one such file is kept.
#[derive(Debug)]
pub struct MemoryFile(PathBuf);

impl MemoryFile {
    /// A file that has not been written for this long may be removed, since its node may be gone for good.
    pub const KEPT_FOR: Duration = Duration::from_secs(600);

    /// This user's file with that name, unless the system has none.
    pub fn named(name: Digest) -> Option<Self> {
        let user = user_id().filter(|_| !tollgate_runtime::host::is_simulated())?;
        let folder = std::env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from);
        let folder = folder.filter(|folder| folder.is_dir()).unwrap_or_else(|| "/dev/shm".into());
        for entry in fs::read_dir(&folder).ok()?.flatten() {
            let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            if entry.file_name().to_string_lossy().starts_with(PREFIX)
                && age() > Some(Self::KEPT_FOR)
            {
                fs::remove_file(entry.path()).ok();
            }
        }
        Some(Self(folder.join(format!("{PREFIX}{user}-{name:.32}"))))
    }

    /// Its content. Every user may make files in `/dev/shm`, so another's counts as none.
    pub fn read(&self) -> Option<Vec<u8>> {
        let metadata = fs::symlink_metadata(&self.0).ok()?;
        if !metadata.is_file() || owner_of(&metadata) != user_id() {
            return None;
        }
        let mut content = Vec::new();
        let mut file = os::follow_no_link(File::options().read(true)).open(&self.0).ok()?;
        file.read_to_end(&mut content).ok()?;
        Some(content)
    }

    /// Replaces the content at one stroke, and returns the file, for appending.
    pub fn replace(&self, content: &[u8]) -> io::Result<File> {
        let folder = files::parent(&self.0);
        let mut draft = tempfile::Builder::new().prefix(PREFIX).tempfile_in(folder)?;
        draft.write_all(content)?;
        Ok(draft.persist(&self.0)?)
    }

    /// Loses it, as a reboot does.
    pub fn remove(&self) {
        fs::remove_file(&self.0).ok();
    }
}

#[cfg(target_os = "linux")]
fn user_id() -> Option<u32> {
    Some(rustix::process::geteuid().as_raw())
}

#[cfg(target_os = "linux")]
fn owner_of(metadata: &fs::Metadata) -> Option<u32> {
    Some(std::os::unix::fs::MetadataExt::uid(metadata))
}

#[cfg(not(target_os = "linux"))]
fn user_id() -> Option<u32> {
    None
}

#[cfg(not(target_os = "linux"))]
fn owner_of(_: &fs::Metadata) -> Option<u32> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn it_is_read_back_with_what_was_appended_and_a_link_is_not_followed() {
        let folder = tempfile::tempdir().unwrap();
        let [file, link] = ["file", "link"].map(|name| MemoryFile(folder.path().join(name)));
        file.replace(b"whole").unwrap().write_all(b" and more").unwrap();
        assert_eq!(file.read().unwrap(), b"whole and more");
        std::os::unix::fs::symlink(&file.0, &link.0).unwrap();
        assert_eq!(link.read(), None);
    }
}
