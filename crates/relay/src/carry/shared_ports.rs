//! Keeps the exits of one machine off each other's quarantined UDP mappings, whatever their keys and users.
//!
//! They share one table in memory, with a slot for each [`Key`]. Only the exit that has a port bound reads that port's
//! slots to decide on them, so the table needs no lock. Every user may write it. That gives nobody more than binding
//! those ports would.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tollgate_platform::clock;

use super::port_log::{CHECKSUMS, Key};

const MACHINE_TABLE: &str = "/dev/shm/tollgate-udp-ports-1";
/// A slot has the second at which its quarantine ends, and the run that wrote it, in 16 bits each.
const SLOT_BYTES: u64 = 4;
/// No quarantine is longer. A slot that seems to end later is old, and its seconds have wrapped.
const LONGEST_S: u16 = 180;

/// The default shares nothing.
#[derive(Default)]
pub(super) struct SharedPorts {
    path: Option<PathBuf>,
    file: Option<File>,
    /// Never 0, which an empty slot has.
    run: u16,
}

impl SharedPorts {
    pub fn of_machine() -> Self {
        if cfg!(target_os = "linux") && !tollgate_runtime::host::is_simulated() {
            Self::at(MACHINE_TABLE.as_ref())
        } else {
            Self::default()
        }
    }

    pub fn at(path: &Path) -> Self {
        let run = tollgate_runtime::random::<u16>().max(1);
        let file = open(path);
        if file.is_none() {
            tracing::info!(
                "{} cannot be used, so no other exit may use UDP at this address",
                path.display()
            );
        }
        Self { path: Some(path.into()), file, run }
    }

    /// Opens the table again if it was deleted, as systemd does when its maker's service stops. Says whether it was.
    pub fn reopen(&mut self) -> bool {
        let Some(path) = &self.path else { return false };
        if self.file.as_ref().is_some_and(|file| is_named(file, path)) {
            return false;
        }
        self.file = open(path);
        true
    }

    /// Whether another run has this mapping in quarantine.
    pub fn is_anothers(&self, key: Key) -> bool {
        let mut slot = [0; SLOT_BYTES as usize];
        self.seek(key).and_then(|mut file| file.read_exact(&mut slot).ok());
        let run = u16::from_le_bytes([slot[2], slot[3]]);
        let left = u16::from_le_bytes([slot[0], slot[1]]).wrapping_sub(second());
        run != 0 && run != self.run && left <= LONGEST_S
    }

    /// Keeps others off this mapping for so long.
    pub fn reserve(&self, key: Key, time: Duration) {
        let until = second().wrapping_add(time.as_secs() as u16 + 1);
        let slot = [until.to_le_bytes(), self.run.to_le_bytes()];
        if let Some(Err(error)) = self.seek(key).map(|mut file| file.write_all(slot.as_flattened()))
        {
            tracing::debug!(%error, "other exits were not told of a UDP port");
        }
    }

    fn seek(&self, [low, high, checksum]: Key) -> Option<&File> {
        let port = u64::from(u16::from_le_bytes([low, high]));
        let slot = port * u64::from(CHECKSUMS) + u64::from(checksum);
        let mut file = self.file.as_ref()?;
        file.seek(SeekFrom::Start(slot * SLOT_BYTES)).ok()?;
        Some(file)
    }
}

fn second() -> u16 {
    (clock::now().0 / 1000) as u16
}

fn open(path: &Path) -> Option<File> {
    #[cfg(unix)]
    if let Ok(new) = File::create_new(path) {
        new.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o666)).ok();
    }
    path.symlink_metadata().ok().filter(std::fs::Metadata::is_file)?;
    File::options().read(true).write(true).open(path).ok().filter(|file| is_named(file, path))
}

/// Whether this is the file's only name. Another user may have put a link to some other file there.
#[cfg(unix)]
fn is_named(file: &File, path: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    let (Ok(opened), Ok(named)) = (file.metadata(), path.symlink_metadata()) else { return false };
    opened.is_file()
        && opened.nlink() == 1
        && (opened.dev(), opened.ino()) == (named.dev(), named.ino())
}

#[cfg(not(unix))]
fn is_named(_: &File, _: &Path) -> bool {
    false
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_link_in_the_tables_place_is_not_written_through() {
        let folder = tempfile::tempdir().unwrap();
        let [precious, soft, hard] = ["precious", "soft", "hard"].map(|it| folder.path().join(it));
        std::fs::write(&precious, "whole").unwrap();
        std::os::unix::fs::symlink(&precious, &soft).unwrap();
        SharedPorts::at(&soft).reserve([0; 3], Duration::ZERO);
        std::fs::hard_link(&precious, &hard).unwrap();
        SharedPorts::at(&hard).reserve([0; 3], Duration::ZERO);
        assert_eq!(std::fs::read(&precious).unwrap(), b"whole");
    }
}
