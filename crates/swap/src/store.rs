//! A party's swaps on disk, one file each, with a copy that is read if that file cannot be.
//!
//! Those that have ended are in a subfolder named after the ledger's log. So a round reads only those under way,
//! until a restart begins another log.
//!
//! Several processes may share the folder. A swap is changed only if it is still as its writer read it.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, sleep};
use tollgate_platform::files::{self, FileError, FolderLock, Problem};
use tollgate_protocol::NetworkId;

use crate::Swap;
use crate::machine::FirstFormat;

const FORMAT: u32 = 1;
const SWAP_FORMAT: u32 = 2;
const SWAP: &str = "swap";
const COPY: &str = "copy";
const ENDED: &str = "ended";
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// The folder. Anyone may read it.
#[derive(Clone)]
pub struct Store(pub PathBuf);

/// The sole right to write it. Nobody waits for the network while holding this.
#[derive(Clone)]
pub struct Writer {
    folder: PathBuf,
    _lock: Arc<FolderLock>,
}

/// What a folder has. A file that cannot be read must not hold up the others.
pub struct Loaded {
    /// Oldest first.
    pub swaps: Vec<Swap>,
    pub unreadable: Vec<FileError>,
}

impl Store {
    /// The lock by which processes take turns at whole rounds, so that they do not send everything twice.
    pub async fn take_turn(&self) -> Result<FolderLock, FileError> {
        lock_soon(&self.0).await
    }

    pub async fn writer(&self) -> Result<Writer, FileError> {
        let lock = lock_soon(&self.0.join("writing")).await?;
        Ok(Writer { folder: self.0.clone(), _lock: lock.into() })
    }

    pub fn swaps(&self, unless_ended_in: Option<NetworkId>) -> Result<Loaded, FileError> {
        let mut swaps = BTreeMap::new();
        let mut unreadable = Vec::new();
        let mut read = |folder: &Path| {
            for path in list(folder, SWAP)? {
                match or_copy(&path, load_swap) {
                    Ok(Some(swap)) => {
                        swaps.entry((swap.order.deadline_s, swap.order.id())).or_insert(swap);
                    }
                    Ok(None) => {}
                    Err(error) => unreadable.push(error),
                }
            }
            Ok(())
        };
        read(&self.0)?;
        let skipped = unless_ended_in.map(|log| ended_in(&self.0, log));
        for folder in
            list(&self.0, ENDED)?.iter().filter(|folder| Some(*folder) != skipped.as_ref())
        {
            read(folder)?;
        }
        Ok(Loaded { swaps: swaps.into_values().collect(), unreadable })
    }

    pub fn load<T: BorshDeserialize + Default>(&self, name: &str) -> Result<T, FileError> {
        Ok(or_copy(&self.0.join(name), |path| files::load(path, FORMAT))?.unwrap_or_default())
    }

    /// Changes a swap in memory, once the change is on disk. If another process has changed it first, this takes
    /// that version instead, and returns `false`.
    pub async fn replace_swap(&self, swap: &mut Swap, next: Swap) -> Result<bool, FileError> {
        // A crash may have kept one that had ended from being moved.
        if next == *swap && next.ended_in.is_none() {
            return Ok(true);
        }
        let writer = self.writer().await?;
        let saved = self.find(swap)?.filter(|saved| saved != swap);
        if saved.is_none() {
            writer.save_swap(next).await?;
        }
        *swap = saved.unwrap_or(next);
        Ok(saved.is_none())
    }

    pub fn remove_swap(&self, swap: &Swap) {
        remove(&self.0.join(name_of(swap)));
        remove_ended(&self.0, &name_of(swap));
    }

    pub fn find(&self, swap: &Swap) -> Result<Option<Swap>, FileError> {
        let mut folders = [self.0.clone()].into_iter().chain(list(&self.0, ENDED)?);
        Ok(folders.find_map(|folder| or_copy(&folder.join(name_of(swap)), load_swap).ok()?))
    }
}

impl Writer {
    pub async fn save_swap(&self, swap: Swap) -> Result<(), FileError> {
        self.write(move |folder| {
            let name = name_of(&swap);
            let path = folder.join(&name);
            files::save(&path.with_added_extension(COPY), SWAP_FORMAT, &swap)?;
            files::save(&path, SWAP_FORMAT, &swap)?;
            remove_ended(folder, &name);
            let Some(ended) = swap.ended_in.map(|log| ended_in(folder, log)) else { return Ok(()) };
            files::create_folder(&ended)?;
            for name in [format!("{name}.{COPY}"), name] {
                fs::rename(folder.join(&name), ended.join(&name)).map_err(FileError::at(&ended))?;
            }
            Ok(())
        })
        .await
    }

    pub async fn save(
        &self,
        name: &str,
        value: impl BorshSerialize + Send + 'static,
    ) -> Result<(), FileError> {
        let path = self.folder.join(name);
        self.write(move |_| save_with_copy(&path, &value)).await
    }

    /// The write goes on if this call is dropped, so it keeps the lock.
    async fn write(
        &self,
        write: impl FnOnce(&Path) -> Result<(), FileError> + Send + 'static,
    ) -> Result<(), FileError> {
        let writer = self.clone();
        let written = tollgate_runtime::spawn_blocking(move || {
            let Self { folder, _lock } = writer;
            write(&folder)
        });
        written.await.map_err(std::io::Error::other).map_err(FileError::at(&self.folder))?
    }
}

async fn lock_soon(folder: &Path) -> Result<FolderLock, FileError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match FolderLock::take(folder) {
            Err(error) if error.is_in_use() && Instant::now() < deadline => {
                sleep(LOCK_TIMEOUT / 100).await
            }
            taken => return taken,
        }
    }
}

/// Earlier releases wrote the file in format 1, and kept the notes only in its copy.
fn load_swap(path: &Path) -> Result<Option<Swap>, FileError> {
    match files::load(path, SWAP_FORMAT) {
        Err(FileError { problem: Problem::Format { found: 1, .. }, .. }) => {
            let plain = files::load::<FirstFormat>(path, 1)?;
            let copy = files::load(&path.with_added_extension(COPY), SWAP_FORMAT);
            Ok(plain.map(|plain| plain.completed_by(copy.unwrap_or_default())))
        }
        loaded => loaded,
    }
}

fn or_copy<T>(
    path: &Path,
    load: impl Fn(&Path) -> Result<Option<T>, FileError>,
) -> Result<Option<T>, FileError> {
    let copy = || load(&path.with_added_extension(COPY)).ok().filter(Option::is_some);
    load(path).or_else(|error| copy().ok_or(error))
}

/// The copy goes first, so that it is never the older one.
fn save_with_copy(path: &Path, value: &impl BorshSerialize) -> Result<(), FileError> {
    files::save(&path.with_added_extension(COPY), FORMAT, value)?;
    files::save(path, FORMAT, value)
}

fn remove(path: &Path) {
    fs::remove_file(path).ok();
    fs::remove_file(path.with_added_extension(COPY)).ok();
}

pub fn list(folder: &Path, extension: &str) -> Result<Vec<PathBuf>, FileError> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
    };
    let mut paths: Vec<PathBuf> = entries.map_err(FileError::at(folder))?;
    paths.retain(|path| path.extension().is_some_and(|own| own == extension));
    Ok(paths)
}

fn remove_ended(folder: &Path, name: &str) {
    for ended in list(folder, ENDED).unwrap_or_default() {
        remove(&ended.join(name));
    }
}

fn ended_in(folder: &Path, log: NetworkId) -> PathBuf {
    folder.join(format!("{log:.16}.{ENDED}"))
}

fn name_of(swap: &Swap) -> String {
    format!("{}.{SWAP}", swap.order.id())
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::codec;

    use super::*;
    use crate::machine::{Notes, Source};
    use crate::{Side, Stage};

    /// Release c20f3a7e wrote these folders, and was killed once it had sent the claims of a purchase and a sale.
    #[tokio::test]
    async fn the_swap_files_of_format_1_open_whole_and_can_be_changed() {
        for (party, sells_in) in [("customer", Side::Sell), ("exchange", Side::Buy)] {
            let folder = tempfile::tempdir().unwrap();
            let store = Store(folder.path().into());
            let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format1").join(party);
            for file in list(&old, SWAP).unwrap() {
                fs::copy(&file, store.0.join(file.file_name().unwrap())).unwrap();
            }
            let mut swaps = store.swaps(None).unwrap().swaps;
            assert_eq!(swaps.len(), 2);
            for swap in &mut swaps {
                assert_eq!(swap.has_revealed(), swap.order.side() == sells_in);
                let file = fs::read(old.join(name_of(swap))).unwrap();
                let (format, rest) = file.split_at(4);
                let fields = &rest[..rest.len() - 32];
                assert_eq!(format, 1u32.to_le_bytes());
                assert_eq!(
                    codec::encode(swap),
                    [fields, &codec::encode(&Notes::default())].concat()
                );
                let mut done = *swap;
                done.stage = Stage::Done;
                assert!(store.replace_swap(swap, done).await.unwrap());
            }
            assert_eq!(store.swaps(None).unwrap().swaps, swaps);
        }
    }

    /// Release a99c1319 left the file in format 1, beside a copy that has the notes.
    #[tokio::test]
    async fn a_file_of_format_1_takes_its_notes_from_its_copy_and_keeps_them_once_it_is_saved() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store(folder.path().into());
        let old = Store(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format1/customer"));
        let mut swap = old.swaps(None).unwrap().swaps[0];
        swap.notes.source = Source::Unnamed;
        let path = store.0.join(name_of(&swap));
        let copy = path.with_added_extension(COPY);
        fs::copy(old.0.join(name_of(&swap)), &path).unwrap();
        files::save(&copy, SWAP_FORMAT, &swap).unwrap();
        assert_eq!(store.swaps(None).unwrap().swaps, [swap]);

        store.writer().await.unwrap().save_swap(swap).await.unwrap();
        fs::write(copy, "damaged").unwrap();
        assert_eq!(store.swaps(None).unwrap().swaps, [swap]);
    }
}
