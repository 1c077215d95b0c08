//! The files that go with a wallet's key, and the one process that may write them.
//!
//! They are beside the key, so that a lost or old data folder costs no payment's record. Where the key's folder
//! cannot be written, they are in the data folder. Every symbolic link to a key leads to the same ones.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep};

use crate::files::{self, FileError, Problem};
use crate::os;

/// Where a key's files may be.
#[derive(Clone, Debug)]
pub struct Home {
    key: PathBuf,
    /// The paths after which those files may be named, best first.
    names: Vec<PathBuf>,
    /// The one of them in the data folder, unless the key is there.
    fallback: Option<PathBuf>,
}

/// The sole right to write a [`Home`]'s files. It ends when its last clone is dropped, or the process dies.
#[derive(Clone, Debug)]
pub struct Ownership(Arc<Held>);

/// Leads to an [`Ownership`] without prolonging it.
#[derive(Clone, Debug)]
pub struct WeakOwnership(Weak<Held>);

#[derive(Debug)]
struct Held {
    home: Home,
    name: PathBuf,
    is_writable: bool,
    _locks: Vec<File>,
    /// Windows lets only one thread have a private file open.
    writing: Mutex<()>,
}

/// The sole right to do one kind of work with a key, until it is dropped or the process dies.
#[derive(Debug)]
pub struct Turn {
    _lock: Option<File>,
}

/// Takes connections from other processes: a Unix socket, or a named pipe.
pub struct Listener {
    socket: os::Listener,
    _ownership: Ownership,
}

/// A connection between an owner and another process.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

const LOCK: &str = "lock";
const SOCKET: &str = "sock";
/// The files that cannot be rebuilt.
const KEPT: [&str; 4] = ["history", "gifts", "campaigns", "dialled"];
/// A symbolic link beside a key, to the name of that key beside which its files are.
const POINTER: &str = "home";

impl Home {
    /// That of a key file, which need not exist yet.
    pub fn of(key: &Path, data: Option<&Path>) -> Self {
        let target = key.canonicalize().ok();
        let pointer = target.as_ref().map(|target| target.with_added_extension(POINTER));
        let pointed = pointer.and_then(|pointer| fs::read_link(pointer).ok());
        let pointed = pointed.filter(|name| name.canonicalize().ok() == target);
        let in_data = data.zip(key.file_name()).map(|(data, name)| data.join(name));
        let mut names = Vec::new();
        for name in [pointed, Some(key.to_owned()), target, in_data.clone()].into_iter().flatten() {
            if !names.iter().any(|known: &PathBuf| in_real_folder(known) == in_real_folder(&name)) {
                names.push(name);
            }
        }
        let fallback = in_data.filter(|name| name != key && !name.exists() && names.contains(name));
        Self { key: key.into(), names, fallback }
    }

    /// That of a key which is in no file.
    pub fn within(data: &Path) -> Self {
        Self::of(&data.join("wallet.key"), None)
    }

    /// Whether it knows a data folder, apart from the key's own, in which the files may be.
    pub fn has_data_folder(&self) -> bool {
        self.fallback.is_some()
    }

    /// The key's file.
    pub fn key(&self) -> &Path {
        &self.key
    }

    /// The folder with this extension for a relay or a client to write. It has a lock of its own.
    pub fn choose_folder(&self, extension: &str) -> PathBuf {
        if let Some(folder) = self.folder_in_data(extension) {
            return folder;
        }
        let name = self.writable_name().ok().flatten().unwrap_or(&self.key);
        let folder = name.with_extension(extension);
        if Some(name) == self.fallback.as_ref() {
            // Commands that can write beside the key find it by its being there.
            files::create_folder(&folder).ok();
        }
        folder
    }

    /// The folder that a relay or a client has [chosen](Self::choose_folder), whatever this process can write.
    pub fn find_folder(&self, extension: &str) -> PathBuf {
        let mut ranked = self.ranked_names().unwrap_or_default().into_iter();
        let first = ranked
            .find_map(|name| Some(name.with_extension(extension)).filter(|folder| folder.is_dir()));
        self.folder_in_data(extension).or(first).unwrap_or_else(|| self.choose_folder(extension))
    }

    /// Every file with this extension that exists, under any name of the key.
    pub fn files(&self, extension: &str) -> Vec<PathBuf> {
        let mut paths = Vec::<PathBuf>::new();
        for path in self.names.iter().map(|name| name.with_extension(extension)) {
            let is_listed = paths.iter().any(|it| in_real_folder(it) == in_real_folder(&path));
            if path.exists() && !is_listed {
                paths.push(path);
            }
        }
        paths
    }

    /// Becomes the owner, or fails with [`Problem::InUse`]. Where nothing can be written, the owner can still read.
    pub fn take(&self) -> Result<Ownership, FileError> {
        let name = self.writable_name()?;
        // Two folders that share a read-only key have nothing else in common.
        let mut locks = Vec::from_iter(os::open_key_to_lock(&self.key));
        if locks.iter().any(|key| matches!(os::try_lock(key), Err(TryLockError::WouldBlock))) {
            return Err(FileError::at(&self.key)(Problem::InUse));
        }
        if let Some(name) = name {
            let path = name.with_added_extension(LOCK);
            locks.push(files::lock(&path).map_err(FileError::at(name))?);
            files::give_to_owner_of(&self.key, &path);
            self.point_to(name).ok();
        }
        let is_writable = name.is_some();
        let name = name.unwrap_or(&self.key).clone();
        Ok(Ownership(Arc::new(Held {
            home: self.clone(),
            name,
            is_writable,
            _locks: locks,
            writing: Mutex::new(()),
        })))
    }

    /// The same, but it gives an owner that has just stopped a moment to finish its last write.
    pub async fn take_soon(&self) -> Result<Ownership, FileError> {
        const TIMEOUT: Duration = Duration::from_secs(2);
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.take() {
                Err(error) if error.is_in_use() && Instant::now() < deadline => {
                    sleep(TIMEOUT / 100).await
                }
                taken => return taken,
            }
        }
    }

    /// Takes the turn for this `work`, or fails with [`Problem::InUse`]. It is independent of the ownership.
    pub fn take_turn(&self, work: &str) -> Result<Turn, FileError> {
        let Some(name) = self.writable_name()? else { return Ok(Turn { _lock: None }) };
        let path = name.with_added_extension(work).with_added_extension(LOCK);
        let lock = files::lock(&path).map_err(FileError::at(&path))?;
        files::give_to_owner_of(&self.key, &path);
        Ok(Turn { _lock: Some(lock) })
    }

    /// Connects to the owner, if one is listening.
    pub async fn connect(&self) -> Option<Box<dyn Stream>> {
        for name in &self.names {
            if let Ok(stream) = os::connect(&socket_of(name)).await {
                return Some(Box::new(stream));
            }
        }
        None
    }

    fn folder_in_data(&self, extension: &str) -> Option<PathBuf> {
        Some(self.fallback.as_ref()?.with_extension(extension)).filter(|folder| folder.is_dir())
    }

    fn writable_name(&self) -> Result<Option<&PathBuf>, FileError> {
        Ok(self.ranked_names()?.into_iter().find(|name| is_writable(files::parent(name))))
    }

    /// A name that has had an owner comes first. A link may not last, so it comes before the key's own name only
    /// if files are beside it already.
    fn ranked_names(&self) -> Result<Vec<&PathBuf>, FileError> {
        let was_owned = |name: &Path| name.with_added_extension(LOCK).exists();
        let target = self.key.canonicalize().ok();
        let is_preferred = |name: &Path| match name.is_symlink() {
            true => KEPT.iter().any(|extension| name.with_extension(extension).exists()),
            false => Some(in_real_folder(name)) == target,
        };
        let mut names: Vec<_> = self.names.iter().collect();
        names.sort_by_key(|name| (!was_owned(name), !is_preferred(name)));
        if let Some(pointer) = target.as_ref().map(|target| target.with_added_extension(POINTER))
            && let Ok(gone) = fs::read_link(&pointer)
            && gone.canonicalize().ok() != target
            && !was_owned(names[0])
        {
            return Err(FileError::at(&pointer)(Problem::Invalid(format!(
                "this key's payments and gifts are recorded beside {}, which no longer leads to it; make that link \
                 again, or move those files beside the key and delete this one",
                gone.display()
            ))));
        }
        Ok(names)
    }

    fn point_to(&self, name: &Path) -> io::Result<()> {
        let pointer = name.canonicalize()?.with_added_extension(POINTER);
        let name = in_real_folder(name);
        if name.is_symlink() && fs::read_link(&pointer).ok().as_ref() != Some(&name) {
            if pointer.is_symlink() {
                fs::remove_file(&pointer)?;
            }
            os::symlink(name, pointer)?;
        }
        Ok(())
    }
}

impl WeakOwnership {
    /// The ownership, unless it has ended.
    pub fn upgrade(&self) -> Option<Ownership> {
        self.0.upgrade().map(Ownership)
    }
}

impl Ownership {
    /// For work that may outlive the owner.
    pub fn downgrade(&self) -> WeakOwnership {
        WeakOwnership(Arc::downgrade(&self.0))
    }

    /// What is owned.
    pub fn home(&self) -> &Home {
        &self.0.home
    }

    /// Whether its files would be found by every name of the key, from any folder.
    pub fn is_found_by_key(&self) -> bool {
        let Ok(target) = self.0.home.key.canonicalize() else { return true };
        let own = in_real_folder(&self.0.name);
        self.0.is_writable && Home::of(&target, None).names.contains(&own)
    }

    /// The file with this extension that is written.
    pub fn file(&self, extension: &str) -> PathBuf {
        self.0.name.with_extension(extension)
    }

    /// Every file with this extension that exists. The others were written under another name of the key.
    pub fn files(&self, extension: &str) -> Vec<PathBuf> {
        self.0.home.files(extension)
    }

    /// Has `write` write the [file](Self::file) with this extension, which then belongs to the key's owner.
    pub fn write(
        &self,
        extension: &str,
        write: impl FnOnce(&Path) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let path = self.file(extension);
        let _turn = self.0.writing.lock();
        let written = write(&path);
        files::give_to_owner_of(&self.0.home.key, &path);
        written
    }

    /// Lets other processes [connect](Home::connect).
    pub fn listen(&self) -> Result<Listener, FileError> {
        let path = socket_of(&self.0.name);
        let socket = os::Listener::bind(&path).map_err(FileError::at(&path))?;
        #[cfg(target_os = "linux")]
        os::give_socket_to_owner_of(&self.0.home.key, &path).ok();
        Ok(Listener { socket, _ownership: self.clone() })
    }
}

impl Listener {
    /// The next connection. It may be from another user.
    pub async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.socket.accept().await?))
    }
}

fn socket_of(name: &Path) -> PathBuf {
    in_real_folder(name).with_added_extension(SOCKET)
}

/// A path in which only the last part can be a link.
fn in_real_folder(path: &Path) -> PathBuf {
    let real = || Some(files::parent(path).canonicalize().ok()?.join(path.file_name()?));
    real().unwrap_or_else(|| path.to_owned())
}

/// A full disk does not count, or a key's files would move whenever it filled.
fn is_writable(folder: &Path) -> bool {
    let probe = || tempfile::tempfile_in(folder).map_err(FileError::at(folder));
    match files::create_folder(folder).and_then(|()| probe()) {
        Err(FileError { problem: Problem::Io(error), .. }) => {
            !matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_key_has_one_owner_whom_others_reach_however_long_its_path() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path().join("deep".repeat(30));
        let home = Home::of(&folder.join("wallet.key"), None);
        let mut listener = home.take().unwrap().listen().unwrap();
        assert!(home.take().unwrap_err().is_in_use());
        Home::of(&folder.join("wallet.old"), None).take().unwrap();

        let mut caller = home.connect().await.unwrap();
        let mut owner = listener.accept().await.unwrap();
        caller.write_u8(7).await.unwrap();
        assert_eq!(owner.read_u8().await.unwrap(), 7);
        drop((listener, owner));
        assert!(home.connect().await.is_none());
        home.take().unwrap();
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn what_root_writes_for_a_user_includes_the_socket_that_her_commands_call() {
        use std::os::unix::fs::{MetadataExt, chown};
        const USER: u32 = 4321;
        let folder = tempfile::tempdir().unwrap();
        chown(folder.path(), Some(USER), Some(USER)).expect("this test needs root");
        let key = folder.path().join("wallet.key");
        let _listener = Home::of(&key, None).take().unwrap().listen().unwrap();
        let socket = fs::metadata(socket_of(&key)).unwrap();
        assert_eq!((socket.uid(), socket.mode() & 0o777), (USER, 0o600));
    }

    #[cfg(unix)]
    #[test]
    fn every_name_of_a_key_leads_to_the_files_beside_the_first_that_was_used() {
        const NAMES: [&str; 4] = ["real.key", "link.key", "second.key", "chained.key"];
        for first in NAMES {
            let folder = tempfile::tempdir().unwrap();
            let path = |name: &str| folder.path().canonicalize().unwrap().join(name);
            fs::write(path("real.key"), "").unwrap();
            os::symlink("real.key", path("link.key")).unwrap();
            os::symlink("real.key", path("second.key")).unwrap();
            os::symlink("link.key", path("chained.key")).unwrap();
            fs::write(path(first).with_extension("history"), "").unwrap();
            let take = |name| Home::of(&path(name), None).take();
            let owner = take(first).unwrap();
            assert!(NAMES.into_iter().all(|name| take(name).unwrap_err().is_in_use()));
            drop(owner);
            for name in NAMES {
                assert_eq!(take(name).unwrap().file("gifts"), path(first).with_extension("gifts"));
            }
        }
    }

    #[cfg(unix)]
    #[test]
    fn a_key_that_is_moved_and_leaves_a_link_keeps_its_history() {
        for moved in ["safe.key", "wallet.real"] {
            let folder = tempfile::tempdir().unwrap();
            let path = |name: &str| folder.path().join(name);
            let history = |name| Home::of(&path(name), None).take().unwrap().file("history");
            fs::write(path("wallet.key"), "").unwrap();
            fs::write(history("wallet.key"), "paid").unwrap();
            fs::rename(path("wallet.key"), path(moved)).unwrap();
            os::symlink(path(moved), path("wallet.key")).unwrap();
            for name in ["wallet.key", moved] {
                assert_eq!(fs::read(history(name)).unwrap(), b"paid", "{name}");
            }
        }
    }

    #[cfg(unix)]
    #[test]
    fn a_link_that_is_removed_takes_no_record_with_it_unnoticed() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().canonicalize().unwrap().join(name);
        let history = |name| Home::of(&path(name), None).take().map(|own| own.file("history"));
        for (key, link) in [("new.key", "passing.key"), ("moved.key", "old.key")] {
            fs::write(path(key), "").unwrap();
            os::symlink(key, path(link)).unwrap();
        }
        assert_eq!(history("passing.key").unwrap(), path("new.history"));

        fs::write(path("old.history"), "").unwrap();
        assert_eq!(history("old.key").unwrap(), path("old.history"));
        fs::remove_file(path("old.key")).unwrap();
        assert!(history("moved.key").unwrap_err().to_string().contains("old.key"));
    }

    /// A hard link stands for a read-only key: the two folders share the key's file and nothing else.
    #[cfg(unix)]
    #[test]
    fn two_folders_that_share_only_the_key_cannot_both_own_it() {
        let [one, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [key, same] = [&one, &other].map(|folder| folder.path().join("wallet.key"));
        fs::write(&key, "").unwrap();
        fs::hard_link(&key, &same).unwrap();
        let _owner = Home::of(&key, None).take().unwrap();
        assert!(Home::of(&same, None).take().unwrap_err().is_in_use());
    }
}
