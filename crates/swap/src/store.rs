//! A party's swaps on disk, one file each.
//!
//! Those that have ended are in a subfolder named after the ledger's log. So a round reads only those under way,
//! until a restart begins another log.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_platform::files::{self, FileError, FolderLock, Problem};
use tollgate_protocol::NetworkId;

use crate::Swap;

const FORMAT: u32 = 1;
const SWAP: &str = "swap";
const ENDED: &str = "ended";

/// The folder. Anyone may read it.
#[derive(Clone)]
pub struct Store(pub PathBuf);

/// The sole right to write it, and so to send anything.
#[derive(Clone)]
pub struct Writer {
    folder: PathBuf,
    _lock: Arc<FolderLock>,
}

impl Store {
    pub fn take(&self) -> Result<Writer, FileError> {
        Ok(Writer { folder: self.0.clone(), _lock: FolderLock::take(&self.0)?.into() })
    }

    /// Its swaps, oldest first. A damaged file must not hold up the others.
    pub fn swaps(&self, unless_ended_in: Option<NetworkId>) -> Result<Vec<Swap>, FileError> {
        let mut swaps = BTreeMap::new();
        let mut read = |folder: &Path| {
            for path in list(folder, SWAP)? {
                match files::load::<Swap>(&path, FORMAT) {
                    Err(error) if matches!(error.problem, Problem::Damaged) => {
                        tracing::warn!("{error}")
                    }
                    Err(error) => return Err(error),
                    Ok(swap) => {
                        _ = swap.map(|swap| {
                            swaps.entry((swap.order.deadline_s, swap.order.id())).or_insert(swap)
                        })
                    }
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
        Ok(swaps.into_values().collect())
    }

    pub fn load<T: BorshDeserialize + Default>(&self, name: &str) -> Result<T, FileError> {
        Ok(files::load(&self.0.join(name), FORMAT)?.unwrap_or_default())
    }
}

impl Writer {
    pub async fn save_swap(&self, swap: Swap) -> Result<(), FileError> {
        self.write(move |folder| {
            let name = name_of(&swap);
            files::save(&folder.join(&name), FORMAT, &swap)?;
            remove_ended(folder, &name);
            let Some(ended) = swap.ended_in.map(|log| ended_in(folder, log)) else { return Ok(()) };
            files::create_folder(&ended)?;
            fs::rename(folder.join(&name), ended.join(&name)).map_err(FileError::at(&ended))
        })
        .await
    }

    /// Changes a swap in memory, once the change is on disk.
    pub async fn replace_swap(&self, swap: &mut Swap, next: Swap) -> Result<(), FileError> {
        // A crash may have kept one that had ended from being moved.
        if next != *swap || next.ended_in.is_some() {
            self.save_swap(next).await?;
            *swap = next;
        }
        Ok(())
    }

    pub fn remove_swap(&self, swap: &Swap) {
        fs::remove_file(self.folder.join(name_of(swap))).ok();
        remove_ended(&self.folder, &name_of(swap));
    }

    pub async fn save(
        &self,
        name: &str,
        value: impl BorshSerialize + Send + 'static,
    ) -> Result<(), FileError> {
        let path = self.folder.join(name);
        self.write(move |_| files::save(&path, FORMAT, &value)).await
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

fn list(folder: &Path, extension: &str) -> Result<Vec<PathBuf>, FileError> {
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
        fs::remove_file(ended.join(name)).ok();
    }
}

fn ended_in(folder: &Path, log: NetworkId) -> PathBuf {
    folder.join(format!("{log:.16}.{ENDED}"))
}

fn name_of(swap: &Swap) -> String {
    format!("{}.{SWAP}", swap.order.id())
}
