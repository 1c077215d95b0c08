//! Files that are whole or absent, never half written, and that only their owner can read.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Digest, SecretKey, codec};

use crate::links::pin;
use crate::{os, text};

/// What went wrong with which file.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    /// The file or folder.
    pub path: PathBuf,
    /// What went wrong.
    pub problem: Problem,
}

/// See [`FileError`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Problem {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("the file is damaged")]
    Damaged,
    #[error(
        "the file is in format {found}, and this program reads format {expected}; run the release that wrote \
         it, or move the file away to go on without it. Keys and seed phrases still work"
    )]
    Format { found: u32, expected: u32 },
    #[error("other users can read this key; {}", os::HOW_TO_HIDE)]
    Exposed,
    #[error("another Tollgate process is using this folder")]
    InUse,
    #[error("bad configuration: {0}")]
    Invalid(String),
}

impl FileError {
    /// For `map_err`: names the file that an error is about.
    pub fn at<P: Into<Problem>>(path: &Path) -> impl FnOnce(P) -> Self {
        move |problem| Self { path: path.to_owned(), problem: problem.into() }
    }

    /// Whether the file just is not there.
    pub fn is_missing(&self) -> bool {
        matches!(&self.problem, Problem::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }

    /// Whether another process has its lock.
    pub fn is_in_use(&self) -> bool {
        matches!(self.problem, Problem::InUse)
    }

    /// Whether a file that had to be new is there already.
    pub fn is_taken(&self) -> bool {
        matches!(&self.problem, Problem::Io(error) if error.kind() == io::ErrorKind::AlreadyExists)
    }

    /// Whether the process or the system has too many files open, which says nothing of the disk.
    pub fn is_out_of_files(&self) -> bool {
        matches!(&self.problem, Problem::Io(error) if is_out_of_files(error))
    }
}

/// Whether the process or the system has too many files open. Sockets count as files.
pub fn is_out_of_files(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| os::OUT_OF_FILES.contains(&code))
}

/// How much more this user may write to the disk that has this path, where the system says.
pub fn free_bytes(path: &Path) -> Option<u64> {
    os::free_bytes(path)
}

/// Opens a private file to change it. One that root makes goes to the folder's owner, and root follows a user's
/// link only to what that user owns.
pub fn open(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    open_with(path, options, os::open_private)
}

fn open_with(
    path: &Path,
    options: &mut OpenOptions,
    open: impl FnOnce(&Path, &mut OpenOptions) -> io::Result<File>,
) -> io::Result<File> {
    let file = match pin(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            in_folder(path, |name| open(name, os::follow_no_link(options)))?
        }
        found => open(&found?.path, options)?,
    };
    os::inherit_owner(&file, path, parent(path))?;
    Ok(file)
}

/// Acts on a name, in a folder that no other user can swap for a link meanwhile.
fn in_folder<T>(path: &Path, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let folder = pin(parent(path))?;
    act(&folder.path.join(path.file_name().ok_or(io::ErrorKind::InvalidFilename)?))
}

/// Replaces a file. When this returns, the new content survives a power cut; until then, the old does.
pub fn write(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_with(path, |file| file.write_all(content))
}

/// Like [`write()`], for a file that exists and is to keep its permissions, and any symbolic link to it.
///
/// A file that is a mount point, as in a container, cannot be replaced. It is overwritten, which a power cut can spoil.
pub fn rewrite(path: &Path, content: &[u8]) -> Result<(), FileError> {
    rewrite_as(path, content, false)
}

/// The same, but the file becomes its owner's alone.
pub fn rewrite_secret(path: &Path, content: &[u8]) -> Result<(), FileError> {
    rewrite_as(path, content, true)
}

fn rewrite_as(path: &Path, content: &[u8], is_secret: bool) -> Result<(), FileError> {
    let old = pin(path).map_err(FileError::at(path))?;
    let target = if path.is_symlink() { old.path.canonicalize() } else { Ok(path.to_owned()) };
    let target = target.map_err(FileError::at(path))?;
    let replaced = write_with(&target, |file| {
        if !is_secret {
            file.set_permissions(fs::metadata(&old.path)?.permissions())?;
        }
        file.write_all(content)
    });
    let overwrite = || {
        let mut file = File::options().write(true).open(&old.path)?;
        if is_secret {
            // A mounted file may be another user's, whose choice that then is.
            file.set_permissions(fs::metadata(draft_of(&target))?.permissions()).ok();
        }
        file.write_all(content)?;
        file.set_len(content.len() as u64)?;
        tollgate_runtime::sync(&file)?;
        remove(&draft_of(&target))
    };
    match replaced {
        Err(FileError { problem: Problem::Io(error), .. })
            if error.kind() == io::ErrorKind::ResourceBusy =>
        {
            overwrite().map_err(FileError::at(path))
        }
        replaced => replaced,
    }
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_added_extension("draft")
}

/// Like [`write()`], for content that is not in memory.
pub fn write_with(
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> Result<(), FileError> {
    let attempt = |path: &Path| {
        let draft = draft_of(path);
        // A draft that cannot be removed fails the next step.
        fs::remove_file(&draft).ok();
        let mut file = create_new(&draft)?;
        os::inherit_owner(&file, &draft, if path.exists() { path } else { parent(path) })?;
        fill(&mut file)?;
        tollgate_runtime::sync(&file)?;
        drop(file);
        fs::rename(&draft, path)?;
        sync_parent(path)
    };
    in_folder(path, attempt).map_err(FileError::at(path))
}

fn create_new(path: &Path) -> io::Result<File> {
    os::open_private(path, File::options().write(true).create_new(true))
}

/// Like [`write()`], for a file that anyone may read, and that several processes may write at once.
pub fn write_public(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let attempt = |path: &Path| {
        let mut draft = tempfile::NamedTempFile::new_in(parent(path))?;
        draft.write_all(content)?;
        os::make_public(draft.as_file())?;
        tollgate_runtime::sync(draft.as_file())?;
        draft.persist(path)?;
        sync_parent(path)
    };
    in_folder(path, attempt).map_err(FileError::at(path))
}

/// Adds to the end of a private file, durably. Another process that appends at the same time does
/// not undo it.
pub fn append(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let attempt = || {
        let mut file = open(path, File::options().append(true).create(true))?;
        file.write_all(content)?;
        tollgate_runtime::sync(&file)?;
        sync_parent(path)
    };
    attempt().map_err(FileError::at(path))
}

/// Gives a file another name, durably. Root follows links as in [`open`].
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    in_folder(from, |from| {
        in_folder(to, |to| fs::rename(from, to))?;
        sync_parent(from)
    })
}

/// Makes a hard link. Root follows links as in [`open`].
pub fn link(from: &Path, to: &Path) -> io::Result<()> {
    in_folder(from, |from| in_folder(to, |to| fs::hard_link(from, to)))
}

/// Deletes a file. Root follows links as in [`open`].
pub fn remove(path: &Path) -> io::Result<()> {
    in_folder(path, |name| fs::remove_file(name))
}

/// Deletes a folder and all that is in it. Root follows links as in [`open`].
pub fn remove_folder(path: &Path) -> io::Result<()> {
    in_folder(path, |name| fs::remove_dir_all(name))
}

/// Fails if there is a link under this folder that [`open`] would not follow. It is for a folder in which a library
/// opens files by name, and cannot stop a link that is planted later.
pub fn check_links(folder: &Path) -> Result<(), FileError> {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let path = entry.path();
        if path.is_symlink() {
            pin(&path).map_err(FileError::at(&path))?;
        }
        check_links(&path)?;
    }
    Ok(())
}

/// Makes a folder and any that are missing above it, durably.
pub fn create_folder(path: &Path) -> Result<(), FileError> {
    let missing: Vec<_> = path.ancestors().take_while(|folder| !folder.is_dir()).collect();
    let create = |folder: &Path| {
        os::create_private_folder(folder)?;
        os::inherit_owner(&os::open_folder_to_sync(folder)?, folder, parent(folder))?;
        sync_parent(folder)
    };
    let named = missing.into_iter().filter(|folder| folder.file_name().is_some());
    named.rev().try_for_each(|folder| in_folder(folder, create)).map_err(FileError::at(path))
}

/// Saves a value with its format's version and a checksum.
pub fn save<T: BorshSerialize>(path: &Path, format: u32, value: &T) -> Result<(), FileError> {
    let mut content = codec::encode(&(format, value));
    content.extend(checksum(&content).0);
    write(path, &content)
}

/// Reads what [`save`] wrote, or `None` if it never did.
pub fn load<T: BorshDeserialize>(path: &Path, format: u32) -> Result<Option<T>, FileError> {
    let parse = |content: Vec<u8>| {
        let (content, sum) = content.split_last_chunk().ok_or(Problem::Damaged)?;
        let whole = content.split_first_chunk().filter(|_| checksum(content) == Digest(*sum));
        let (found, value) = whole.ok_or(Problem::Damaged)?;
        match u32::from_le_bytes(*found) {
            found if found != format => Err(Problem::Format { found, expected: format }),
            _ => borsh::from_slice(value).map_err(|_| Problem::Damaged),
        }
    };
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map_err(Problem::Io).and_then(parse).map(Some).map_err(FileError::at(path)),
    }
}

/// Reads a text file that must be its owner's alone.
pub fn read_secret(path: &Path) -> Result<String, FileError> {
    let read = || {
        let file = pin(path)?;
        if !os::is_private(&file.path)? {
            return Err(Problem::Exposed);
        }
        Ok(text::decode(&fs::read(&file.path)?)?)
    };
    read().map_err(FileError::at(path))
}

/// Reads a key file: 64 hexadecimal digits.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    let mut seed = [0; 32];
    hex::decode_to_slice(read_secret(path)?.trim(), &mut seed)
        .map_err(|_| FileError::at(path)(Problem::Damaged))?;
    Ok(SecretKey::from_seed(seed))
}

/// Gives a file that root has made beside a key to the key's owner, who may not own the folder.
pub fn give_to_owner_of(key_file: &Path, path: &Path) {
    File::open(path).and_then(|file| os::inherit_owner(&file, path, key_file)).ok();
}

/// Writes a key file, in the place of any that is there.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    write(path, key_text(key).as_bytes())
}

/// Writes a key file unless its name [is taken](FileError::is_taken), even by another process at the same moment.
pub fn create_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    let attempt = |path: &Path| {
        let draft = tempfile::Builder::new().make_in(parent(path), create_new)?;
        let (mut file, draft) = draft.into_parts();
        os::inherit_owner(&file, &draft, parent(path))?;
        file.write_all(key_text(key).as_bytes())?;
        tollgate_runtime::sync(&file)?;
        drop(file);
        match draft.persist_noclobber(path) {
            Err(failed) if failed.error.kind() != io::ErrorKind::AlreadyExists => {
                rename_unless_taken(failed.path, path)?
            }
            persisted => persisted?,
        }
        sync_parent(path)
    };
    in_folder(path, attempt).map_err(FileError::at(path))
}

/// For a file system with neither hard links nor `RENAME_NOREPLACE`, such as exFAT through FUSE. A lock on the folder
/// keeps another process from taking the name between the check and the rename.
fn rename_unless_taken(draft: tempfile::TempPath, path: &Path) -> io::Result<()> {
    let folder = File::open(parent(path))?;
    folder.lock()?;
    match path.symlink_metadata() {
        Ok(_) => Err(io::ErrorKind::AlreadyExists.into()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(draft.persist(path)?),
        Err(error) => Err(error),
    }
}

fn key_text(key: &SecretKey) -> String {
    format!("{}\n", hex::encode(key.seed()))
}

/// Reads a key file, making it first if there is none.
pub fn read_or_create_key(path: &Path) -> Result<SecretKey, FileError> {
    match read_key(path) {
        Err(error) if error.is_missing() => {
            let key = SecretKey::generate();
            match create_key(path, &key) {
                Err(error) if error.is_taken() => read_key(path),
                created => created.map(|()| key),
            }
        }
        read => read,
    }
}

/// Keeps a second process out of a data folder until this is dropped, or the process dies.
#[derive(Debug)]
pub struct FolderLock {
    _file: File,
}

impl FolderLock {
    /// Makes the folder if need be, and takes it.
    pub fn take(folder: &Path) -> Result<Self, FileError> {
        create_folder(folder)?;
        Ok(Self { _file: lock(&folder.join("lock")).map_err(FileError::at(folder))? })
    }
}

/// Locks the file with this name until it is closed, making it first if need be.
pub(crate) fn lock(path: &Path) -> Result<File, Problem> {
    // A private file could not be opened twice on Windows.
    let file = open_with(path, File::options().write(true).create(true), |path, options| {
        options.open(path)
    })?;
    match os::try_lock(&file) {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Problem::InUse),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// A new name is only durable once the folder that lists it is.
fn sync_parent(path: &Path) -> io::Result<()> {
    tollgate_runtime::sync(&os::open_folder_to_sync(parent(path))?)
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn checksum(content: &[u8]) -> Digest {
    Digest::of("tollgate/file/1", content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_or_missing_byte_is_noticed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state");
        assert_eq!(load::<u64>(&path, 1).unwrap(), None);
        save(&path, 1, &7u64).unwrap();
        assert_eq!(load::<u64>(&path, 1).unwrap(), Some(7));
        let problem = |format| load::<u64>(&path, format).unwrap_err().problem;
        assert!(matches!(problem(2), Problem::Format { found: 1, expected: 2 }));

        let whole = fs::read(&path).unwrap();
        for place in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for damaged in [&flipped, &whole[..place]] {
                fs::write(&path, damaged).unwrap();
                assert!(matches!(problem(1), Problem::Damaged));
            }
        }
    }

    #[test]
    fn a_key_is_made_once_and_refused_when_others_can_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        let key = read_or_create_key(&path).unwrap();
        assert_eq!(read_or_create_key(&path).unwrap().public(), key.public());
        fs::remove_file(&path).unwrap();
        write_public(&path, hex::encode(key.seed()).as_bytes()).unwrap();
        assert!(matches!(read_or_create_key(&path).unwrap_err().problem, Problem::Exposed));
    }

    #[test]
    fn without_hard_links_only_one_of_several_drafts_takes_a_name() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("key");
        let take = || {
            let draft = tempfile::NamedTempFile::new_in(folder.path()).unwrap();
            rename_unless_taken(draft.into_temp_path(), path).is_ok()
        };
        let taken = std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(take)).map(|thread| thread.join().unwrap())
        });
        assert_eq!(taken.into_iter().filter(|has_name| *has_name).count(), 1);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn those_who_make_one_key_at_once_all_get_the_key_that_is_on_disk() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        let start = std::sync::Barrier::new(8);
        let make = || {
            start.wait();
            read_or_create_key(&path).unwrap().public()
        };
        let made = std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(make)).map(|thread| thread.join().unwrap())
        });
        assert!(create_key(&path, &SecretKey::generate()).unwrap_err().is_taken());
        assert_eq!(made, [read_key(&path).unwrap().public(); 8]);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[cfg(unix)]
    #[test]
    fn what_root_writes_in_a_services_folder_belongs_to_the_service() {
        use std::os::unix::fs::{MetadataExt, chown, symlink};

        const SERVICE: u32 = 65534;
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        let owner = |name| fs::metadata(path(name)).unwrap().uid();
        write(&path("roots"), b"").unwrap();
        fs::create_dir(path("service")).unwrap();
        chown(path("service"), Some(SERVICE), Some(SERVICE)).expect("this test needs root");

        (0..2).for_each(|_| write(&path("service/relay.toml"), b"").unwrap());
        append(&path("service/history"), b"").unwrap();
        FolderLock::take(&path("service/data/wallet")).unwrap();
        FolderLock::take(&path("service")).unwrap();
        for name in
            ["service/relay.toml", "service/history", "service/data/wallet/lock", "service/lock"]
        {
            assert_eq!(owner(name), SERVICE, "{name}");
        }
        symlink(path("roots"), path("service/link")).unwrap();
        append(&path("service/link"), b"").unwrap();
        assert_eq!(owner("roots"), 0);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn what_root_writes_never_goes_through_a_link_that_a_service_has_planted() {
        use std::os::unix::fs::{lchown, symlink};

        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        let give =
            |name: &str| lchown(path(name), Some(65534), None).expect("this test needs root");
        for name in ["roots", "service", "service/own"] {
            fs::create_dir(path(name)).unwrap();
        }
        ["service", "service/own"].into_iter().for_each(give);
        fs::write(path("roots/file"), "root's").unwrap();
        for (link, target) in [
            ("service/state.draft", "roots/file"),
            ("service/history", "roots/file"),
            ("service/gifts", "roots/new"),
            ("service/lock", "roots/lock"),
            ("service/data", "roots"),
            ("service/moved", "service/own"),
        ] {
            symlink(path(target), path(link)).unwrap();
            give(link);
        }
        fs::hard_link(path("roots/file"), path("service/hard")).unwrap();

        write(&path("service/state"), b"planted").unwrap();
        let outcomes = [
            append(&path("service/history"), b"planted"),
            append(&path("service/gifts"), b"planted"),
            append(&path("service/hard"), b"planted"),
            FolderLock::take(&path("service")).map(drop),
            write(&path("service/data/file"), b"planted"),
            write_public(&path("service/data/file"), b"planted"),
            create_key(&path("service/data/key"), &SecretKey::generate()),
            create_folder(&path("service/data/a/b")),
        ];
        assert_eq!(fs::read_to_string(path("roots/file")).unwrap(), "root's");
        assert_eq!(fs::read_dir(path("roots")).unwrap().count(), 1);
        assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");

        write(&path("service/moved/state"), b"kept").unwrap();
        assert_eq!(fs::read(path("service/own/state")).unwrap(), b"kept");
    }

    #[test]
    fn a_folder_has_one_user_at_a_time() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("a/b");
        let lock = FolderLock::take(&folder).unwrap();
        assert!(matches!(FolderLock::take(&folder).unwrap_err().problem, Problem::InUse));
        drop(lock);
        FolderLock::take(&folder).unwrap();
    }
}
