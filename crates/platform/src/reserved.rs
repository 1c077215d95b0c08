//! A folder for a library that opens its files by name, and would follow any link there.
//!
//! If root runs in a folder of another user's, it takes that folder for as long as it needs it, so that the user
//! cannot plant a link meanwhile. For anyone else this only makes the folder.

use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::{fs, io};

use crate::files::{self, FileError};
use crate::links::{Pinned, pin};

/// A folder in which no other user can change a name. Dropping it gives the folder back, with any new files.
#[derive(Debug)]
pub struct ReservedFolder {
    folder: Pinned,
    /// The user and group that it was taken from.
    owner: Option<(u32, u32)>,
}

impl ReservedFolder {
    /// Makes the folder if it is missing, and takes it.
    pub fn take(path: &Path) -> Result<Self, FileError> {
        files::create_folder(path)?;
        let attempt = || {
            let mut reserved = Self { folder: pin(path)?, owner: None };
            if rustix::process::geteuid().is_root() {
                // After a kill it is still root's.
                let owners =
                    [fs::metadata(reserved.path())?, fs::metadata(reserved.path().join(".."))?];
                reserved.owner = owners.iter().map(|it| (it.uid(), it.gid())).find(|it| it.0 != 0);
            }
            if let Some((user, _)) = reserved.owner {
                seize(reserved.path(), user)?;
            }
            io::Result::Ok(reserved)
        };
        attempt().map_err(FileError::at(path))
    }

    /// A path that leads to it for as long as it is held.
    pub fn path(&self) -> &Path {
        &self.folder.path
    }
}

impl Drop for ReservedFolder {
    fn drop(&mut self) {
        if let Some(owner) = self.owner {
            give_back(self.path(), owner).ok();
        }
    }
}

/// A folder is taken before its names are read, so they cannot change afterwards.
fn seize(folder: &Path, user: u32) -> io::Result<()> {
    chown(folder, Some(0), None)?;
    fs::set_permissions(folder, fs::Permissions::from_mode(fs::metadata(folder)?.mode() & 0o755))?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let found = entry.metadata()?;
        if found.is_dir() {
            seize(&entry.path(), user)?;
        } else if found.is_symlink() || (found.nlink() > 1 && found.uid() != user) {
            let name = entry.file_name();
            let why = format!(
                "`{}` is a link, which root does not follow here; remove it, or run this as user {user}",
                name.display()
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
    }
    Ok(())
}

/// It enters only folders that are root's, and gives each after its files.
fn give_back(folder: &Path, (user, group): (u32, u32)) -> io::Result<()> {
    let held = fs::metadata(folder)?;
    if held.uid() != 0 || held.mode() & 0o022 != 0 {
        return Ok(());
    }
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let found = entry.metadata()?;
        if found.is_dir() {
            give_back(&entry.path(), (user, group))?;
        } else if found.is_file() && found.nlink() == 1 {
            chown(entry.path(), Some(user), Some(group))?;
        }
    }
    chown(folder, Some(user), Some(group))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Open: journal/bugs/bug-known-6-root-writes-through-a-link.md.
    #[test]
    #[should_panic(expected = "its owner is locked out")]
    fn what_root_writes_is_its_owners_again_after_a_kill() {
        let folder = tempfile::tempdir().unwrap();
        chown(folder.path(), Some(65534), None).expect("this test needs root");
        let engine = folder.path().join("engine");
        std::mem::forget(ReservedFolder::take(&engine).unwrap());
        assert_eq!(fs::metadata(engine).unwrap().uid(), 65534, "its owner is locked out");
    }
}
