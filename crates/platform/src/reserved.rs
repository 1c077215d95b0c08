//! A folder for a library that opens its files by name, and would follow any link there.
//!
//! If root runs in a folder of another user's, it takes that folder for as long as it needs it, so that the user
//! cannot plant a link meanwhile. A kill leaves it root's, and the user then goes on with a copy.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::Path;

use nix::unistd::User;
use rustix::fs::{Access, CWD, RenameFlags};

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
        let is_root = rustix::process::geteuid().is_root();
        let attempt = || {
            if !is_root && is_left_by_root(path)? {
                take_back(path).map_err(|error| {
                    let why = format!("it is root's, and cannot be copied ({error}); give it to this user with `chown -R`");
                    io::Error::new(error.kind(), why)
                })?;
            }
            let mut reserved = Self { folder: pin(path)?, owner: None };
            if is_root {
                // After a kill it is still root's.
                let owners =
                    [fs::metadata(reserved.path())?, fs::metadata(reserved.path().join(".."))?];
                reserved.owner = owners.iter().map(|it| (it.uid(), it.gid())).find(|it| it.0 != 0);
            }
            if let Some((user, group)) = reserved.owner {
                seize(reserved.path(), (user, readers(user, group)))?;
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

/// The group through which a folder's owner reads it while it is root's. `chown USER` leaves a folder in root's
/// group, and she is not in that.
fn readers(user: u32, group: u32) -> u32 {
    let primary = || Some(User::from_uid(user.into()).ok()??.gid.as_raw());
    if group == 0 { primary().unwrap_or(group) } else { group }
}

fn is_left_by_root(folder: &Path) -> io::Result<bool> {
    let is_denied = rustix::fs::access(folder, Access::WRITE_OK) == Err(rustix::io::Errno::ACCESS);
    Ok(is_denied && fs::metadata(folder)?.uid() == 0)
}

/// Exchanges root's folder for a copy in one step. Only root can delete the original.
fn take_back(folder: &Path) -> io::Result<()> {
    let aside = folder.with_added_extension(format!("root-{}", fs::metadata(folder)?.ino()));
    fs::remove_dir_all(&aside).ok();
    copy_durably(folder, &aside).inspect_err(|_| _ = fs::remove_dir_all(&aside))?;
    rustix::fs::renameat_with(CWD, folder, CWD, &aside, RenameFlags::EXCHANGE)?;
    File::open(folder.join(".."))?.sync_all()?;
    tracing::warn!(left = %aside.display(), "a run as root was killed, so its files were copied; root may delete what it left");
    Ok(())
}

fn copy_durably(from: &Path, to: &Path) -> io::Result<()> {
    if fs::symlink_metadata(from)?.is_dir() {
        DirBuilder::new().mode(0o700).create(to)?;
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            copy_durably(&from.join(&name), &to.join(&name))?;
        }
    } else {
        fs::copy(from, to)?;
    }
    File::open(to)?.sync_all()
}

/// A folder is taken before its names are read, so they cannot change afterwards. Its owner's group may still read it.
fn seize(folder: &Path, (user, group): (u32, u32)) -> io::Result<()> {
    chown(folder, Some(0), Some(group))?;
    let mode = (fs::metadata(folder)?.mode() & 0o755) | 0o050;
    fs::set_permissions(folder, fs::Permissions::from_mode(mode))?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let found = entry.metadata()?;
        if found.is_dir() {
            seize(&entry.path(), (user, group))?;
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
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    #[test]
    fn what_root_writes_is_its_owners_again_after_a_kill() {
        start_after_roots_kill(65534);
    }

    #[test]
    fn what_root_writes_is_its_owners_again_after_a_kill_though_the_group_is_roots() {
        start_after_roots_kill(0);
    }

    fn start_after_roots_kill(group: u32) {
        let folder = tempfile::tempdir().unwrap();
        chown(folder.path(), Some(65534), Some(group)).expect("this test needs root");
        let engine = folder.path().join("engine");
        std::mem::forget(ReservedFolder::take(&engine).unwrap());
        let votes = engine.join("log/votes");
        fs::create_dir(engine.join("log")).unwrap();
        fs::write(&votes, "a vote").unwrap();
        let start_as_owner = || {
            rustix::thread::set_thread_groups(&[]).unwrap();
            rustix::thread::set_thread_gid(rustix::fs::Gid::from_raw(65534)).unwrap();
            rustix::thread::set_thread_uid(rustix::fs::Uid::from_raw(65534)).unwrap();
            ReservedFolder::take(&engine).map_err(|error| error.to_string())
        };
        std::thread::scope(|scope| scope.spawn(start_as_owner).join().unwrap()).unwrap();
        for path in [&engine, &votes] {
            assert_eq!(fs::metadata(path).unwrap().uid(), 65534, "its owner is locked out");
        }
        assert_eq!(fs::read(votes).unwrap(), b"a vote");
    }
}
