//! Files that are whole or absent, never half written, and that only their owner can read.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Digest, SecretKey, codec};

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

/// Replaces a file. When this returns, the new content survives a power cut; until then, the old does.
pub fn write(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let draft = path.with_added_extension("draft");
    let attempt = || {
        let mut file =
            os::open_private(&draft, File::options().write(true).create(true).truncate(true))?;
        os::inherit_owner(&file, &draft, if path.exists() { path } else { parent(path) })?;
        file.write_all(content)?;
        tollgate_runtime::sync(&file)?;
        drop(file);
        fs::rename(&draft, path)?;
        sync_parent(path)
    };
    attempt().map_err(FileError::at(path))
}

/// Like [`write()`], for a file that anyone may read, and that several processes may write at once.
pub fn write_public(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let attempt = || {
        let folder = std::path::absolute(path)?.with_file_name("");
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(content)?;
        os::make_public(draft.as_file())?;
        tollgate_runtime::sync(draft.as_file())?;
        draft.persist(path)?;
        sync_parent(path)
    };
    attempt().map_err(FileError::at(path))
}

/// Adds to the end of a private file, durably. Another process that appends at the same time does
/// not undo it.
pub fn append(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let attempt = || {
        let mut file = os::open_private(path, File::options().append(true).create(true))?;
        os::inherit_owner(&file, path, parent(path))?;
        file.write_all(content)?;
        tollgate_runtime::sync(&file)?;
        sync_parent(path)
    };
    attempt().map_err(FileError::at(path))
}

/// Makes a folder and any that are missing above it, durably.
pub fn create_folder(path: &Path) -> Result<(), FileError> {
    let missing: Vec<_> = path.ancestors().take_while(|folder| !folder.exists()).collect();
    os::create_private_folder(path).map_err(FileError::at(path))?;
    let finish = |folder: &Path| {
        os::inherit_owner(&os::open_folder_to_sync(folder)?, folder, parent(folder))?;
        sync_parent(folder)
    };
    let named = missing.into_iter().filter(|folder| !folder.as_os_str().is_empty());
    named.rev().try_for_each(finish).map_err(FileError::at(path))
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
        if !os::is_private(path)? {
            return Err(Problem::Exposed);
        }
        Ok(text::decode(&fs::read(path)?)?)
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
    let attempt = || {
        let folder = std::path::absolute(path)?.with_file_name("");
        let open =
            |name: &Path| os::open_private(name, File::options().write(true).create_new(true));
        let (mut file, draft) = tempfile::Builder::new().make_in(folder, open)?.into_parts();
        os::inherit_owner(&file, &draft, parent(path))?;
        file.write_all(key_text(key).as_bytes())?;
        tollgate_runtime::sync(&file)?;
        drop(file);
        draft.persist_noclobber(path)?;
        sync_parent(path)
    };
    attempt().map_err(FileError::at(path))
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
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    os::inherit_owner(&file, path, parent(path))?;
    match file.try_lock() {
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
