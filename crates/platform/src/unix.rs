//! Private files, local sockets and signals, on Unix.

use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, IsTerminal};
use std::os::fd::AsRawFd;
pub use std::os::unix::fs::symlink;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};

use tokio::net::{UnixListener, UnixStream};
use tokio::signal::unix::{SignalKind, signal};

pub const HOW_TO_HIDE: &str = "run `chmod 600` on it";
/// `ENFILE` and `EMFILE`, which have these numbers on every Unix.
pub const OUT_OF_FILES: &[i32] = &[23, 24];

pub fn free_bytes(path: &Path) -> Option<u64> {
    let disk = rustix::fs::statvfs(path).ok()?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub fn open_private(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    options.mode(0o600).open(path)
}

pub fn follow_no_link(options: &mut OpenOptions) -> &mut OpenOptions {
    options.custom_flags(rustix::fs::OFlags::NOFOLLOW.bits().cast_signed())
}

/// [`File::try_lock`] always fails on Android.
pub fn try_lock(file: &File) -> Result<(), TryLockError> {
    match rustix::fs::flock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive) {
        Err(rustix::io::Errno::WOULDBLOCK) => Err(TryLockError::WouldBlock),
        locked => locked.map_err(|error| TryLockError::Error(error.into())),
    }
}

pub fn create_private_folder(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Gives what root has opened at `path` to the owner of `model`, so that a command under `sudo` locks no service out.
pub fn inherit_owner(file: &File, path: &Path, model: &Path) -> io::Result<()> {
    let opened = file.metadata()?;
    let named = fs::symlink_metadata(path)?;
    let model = fs::metadata(model)?;
    // The folder's owner could have put a link to one of root's own files there.
    let is_link = (named.dev(), named.ino()) != (opened.dev(), opened.ino())
        || (opened.is_file() && opened.nlink() > 1);
    // Root may have given it to the folder's owner a moment ago, before a key was the model.
    let is_folders =
        || fs::metadata(path.with_file_name(".")).is_ok_and(|folder| folder.uid() == opened.uid());
    let is_due = opened.uid() == 0 || opened.uid() != model.uid() && is_folders();
    if is_due && model.uid() != 0 && !is_link {
        // Some file systems have no owners, and in a container that user may not exist.
        fchown(file, Some(model.uid()), Some(model.gid())).ok();
    }
    Ok(())
}

/// Lets a key's owner call a client that runs under `sudo`. Until there is a key, that is the folder's owner.
#[cfg(target_os = "linux")]
pub fn give_socket_to_owner_of(key: &Path, path: &Path) -> io::Result<()> {
    use std::os::unix::fs::{FileTypeExt, chown};

    use rustix::fs::{Mode, OFlags};

    let model = fs::metadata(key).or_else(|_| fs::metadata(path.with_file_name(".")))?;
    // The folder's owner could swap the name for a link to one of root's files, so it is looked up only once.
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let socket = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let opened = socket.metadata()?;
    if opened.uid() == 0 && opened.file_type().is_socket() && opened.nlink() == 1 {
        let same = format!("/proc/self/fd/{}", socket.as_raw_fd());
        chown(same, Some(model.uid()), Some(model.gid()))?;
    }
    Ok(())
}

pub fn is_private(path: &Path) -> io::Result<bool> {
    Ok(fs::metadata(path)?.permissions().mode() & 0o077 == 0)
}

pub fn make_public(file: &File) -> io::Result<()> {
    file.set_permissions(Permissions::from_mode(0o644))
}

pub fn open_key_to_lock(path: &Path) -> Option<File> {
    File::open(path).ok()
}

pub struct Listener {
    socket: UnixListener,
    path: PathBuf,
}

impl Listener {
    /// The caller's lock shows that any socket at this path was left by a process that was killed.
    pub fn bind(path: &Path) -> io::Result<Self> {
        fs::remove_file(path).ok();
        let (address, _folder) = socket_address(path)?;
        let listener = Self { socket: UnixListener::bind(address)?, path: path.into() };
        fs::set_permissions(&crate::links::pin(path)?.path, Permissions::from_mode(0o600))?;
        Ok(listener)
    }

    pub async fn accept(&mut self) -> io::Result<UnixStream> {
        Ok(self.socket.accept().await?.0)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

pub async fn connect(path: &Path) -> io::Result<UnixStream> {
    let (address, _folder) = socket_address(path)?;
    UnixStream::connect(address).await
}

/// A socket's address holds about 100 bytes. A longer path goes by way of its folder, while that is open.
fn socket_address(path: &Path) -> io::Result<(PathBuf, Option<File>)> {
    match path.parent().zip(path.file_name()) {
        Some((folder, name)) if SocketAddr::from_pathname(path).is_err() => {
            let folder = File::open(folder)?;
            let short = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
            Ok((short.join(name), Some(folder)))
        }
        _ => Ok((path.into(), None)),
    }
}

pub fn open_folder_to_sync(path: &Path) -> io::Result<File> {
    File::open(path)
}

pub fn stop_request() -> io::Result<impl Future<Output = &'static str> + Send + use<>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => "SIGINT",
            _ = terminate.recv() => "SIGTERM",
        }
    })
}

pub fn hangup() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let hangup = heeds_hangup().then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        match hangup {
            Some(mut hangup) => hangup.recv().await.unwrap_or_default(),
            None => std::future::pending().await,
        }
    })
}

/// Whether SIGHUP would end the process. To catch it under `nohup` would stop a node that was meant to stay.
fn heeds_hangup() -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    match ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()) {
        Some(mask) => mask & 1 == 0,
        // Outside Linux, the sign of `nohup` is that it has redirected the output.
        None => io::stderr().is_terminal(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No test runs on Android, so this reads the source.
    #[test]
    fn no_lock_is_taken_by_the_call_that_android_lacks() {
        let call = [".try", "_lock()"].concat();
        for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
            let path = entry.unwrap().path();
            if path.is_file() && !path.ends_with("windows.rs") {
                assert!(!fs::read_to_string(&path).unwrap().contains(&call), "{}", path.display());
            }
        }
    }
}
