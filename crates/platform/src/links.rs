//! Keeps root from being led to one of its own files by a link that another user has planted.
//!
//! Root runs commands in folders that a service or a user owns. So it looks a path up one name at a time, and
//! follows a user's link only to what that user owns, as systemd does. Anyone else is held by the kernel's checks.

use std::io;
use std::path::{Path, PathBuf};

/// A path that no other user can make lead elsewhere.
#[derive(Debug)]
pub(crate) struct Pinned {
    pub path: PathBuf,
    _open: Option<std::fs::File>,
}

/// Looks up a file or folder that exists.
pub(crate) fn pin(path: &Path) -> io::Result<Pinned> {
    #[cfg(target_os = "linux")]
    if rustix::process::geteuid().is_root() {
        use std::os::fd::AsRawFd;

        let mut walk = linux::Walk::default();
        let found = walk.follow(None, &std::path::absolute(path)?)?;
        if walk.has_met_a_user {
            let path = format!("/proc/self/fd/{}", found.as_raw_fd()).into();
            return Ok(Pinned { path, _open: Some(found) });
        }
    }
    std::fs::metadata(path)?;
    Ok(Pinned { path: path.to_owned(), _open: None })
}

#[cfg(target_os = "linux")]
mod linux {
    use std::ffi::OsStr;
    use std::fs::File;
    use std::io;
    use std::os::fd::AsFd;
    use std::os::unix::ffi::OsStrExt;
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;

    use rustix::fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC, fstatfs, openat, readlinkat};

    /// The kernel's own limit.
    const MAX_LINKS: usize = 40;

    #[derive(Default)]
    pub struct Walk {
        /// Something on the way is not root's.
        pub has_met_a_user: bool,
        links: usize,
    }

    impl Walk {
        pub fn follow(&mut self, mut at: Option<File>, path: &Path) -> io::Result<File> {
            for name in path {
                at = Some(self.step(at, name)?);
            }
            at.ok_or_else(|| io::ErrorKind::NotFound.into())
        }

        fn step(&mut self, folder: Option<File>, name: &OsStr) -> io::Result<File> {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let within = folder.as_ref().map_or(CWD, File::as_fd);
            let entry = File::from(openat(within, name, flags, Mode::empty())?);
            let found = entry.metadata()?;
            self.has_met_a_user |= found.uid() != 0;
            let (maker, target) = if found.is_symlink() {
                self.links += 1;
                if self.links > MAX_LINKS {
                    return Err(rustix::io::Errno::LOOP.into());
                }
                let text = readlinkat(&entry, "", Vec::new())?;
                // The kernel's links to open pipes, such as `/dev/fd/63`, hold no path.
                let is_pipe = text.as_bytes().starts_with(b"pipe:")
                    && fstatfs(&entry)?.f_type == PROC_SUPER_MAGIC;
                let target = if is_pipe {
                    openat(within, name, flags - OFlags::NOFOLLOW, Mode::empty())?.into()
                } else {
                    self.follow(folder, Path::new(OsStr::from_bytes(text.as_bytes())))?
                };
                (found.uid(), target)
            } else if let Some(folder) = folder.filter(|_| !found.is_dir() && found.nlink() > 1) {
                // A hard link has no owner of its own, so it counts as the folder's.
                (folder.metadata()?.uid(), entry)
            } else {
                return Ok(entry);
            };
            if maker != 0 && maker != target.metadata()?.uid() {
                let why = format!(
                    "`{}` is a link of user {maker} to something of another user's, which root does not \
                     follow; remove it, or run this as that user",
                    name.display()
                );
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
            }
            Ok(target)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn a_secret_can_come_from_a_pipe() {
        use std::io::Write;
        use std::os::fd::AsRawFd;

        let (from, mut to) = io::pipe().unwrap();
        to.write_all(b"secret").unwrap();
        drop(to);
        let path = format!("/dev/fd/{}", from.as_raw_fd());
        assert_eq!(crate::files::read_secret(path.as_ref()).unwrap(), "secret");
    }

    /// Its user may be unable to search the folders above the current one.
    #[test]
    fn a_relative_path_is_not_opened_from_the_top() {
        let pinned = pin(Path::new("src")).unwrap();
        assert!(pinned.path.is_dir());
        assert!(!pinned.path.starts_with(std::env::current_dir().unwrap()));
    }
}
