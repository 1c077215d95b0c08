//! A party's swaps on disk, one file each.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_platform::files::{self, FileError, FolderLock, Problem};

use crate::Swap;

const FORMAT: u32 = 1;
const EXTENSION: &str = "swap";

/// The folder. Anyone may read it.
#[derive(Clone)]
pub struct Store(pub PathBuf);

/// The sole right to write it, and so to send anything.
pub struct Writer {
    folder: PathBuf,
    lock: std::sync::Arc<FolderLock>,
}

impl Store {
    pub fn take(&self) -> Result<Writer, FileError> {
        Ok(Writer { folder: self.0.clone(), lock: FolderLock::take(&self.0)?.into() })
    }

    /// Every swap, oldest first. A damaged file must not hold up the others.
    pub fn swaps(&self) -> Result<Vec<Swap>, FileError> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.map_err(FileError::at(&self.0))?,
        };
        let mut swaps = Vec::<Swap>::new();
        for entry in entries {
            let path = entry.map_err(FileError::at(&self.0))?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                match files::load::<Swap>(&path, FORMAT) {
                    Err(error) if matches!(error.problem, Problem::Damaged) => {
                        tracing::warn!("{error}")
                    }
                    swap => swaps.extend(swap?),
                }
            }
        }
        swaps.sort_by_key(|swap| swap.order.deadline_s);
        Ok(swaps)
    }

    pub fn load<T: BorshDeserialize + Default>(&self, name: &str) -> Result<T, FileError> {
        Ok(files::load(&self.0.join(name), FORMAT)?.unwrap_or_default())
    }
}

impl Writer {
    pub async fn save_swap(&self, swap: Swap) -> Result<(), FileError> {
        self.save(name_of(&swap), swap).await
    }

    /// Changes a swap in memory, once the change is on disk.
    pub async fn replace_swap(&self, swap: &mut Swap, next: Swap) -> Result<(), FileError> {
        if next != *swap {
            self.save_swap(next).await?;
            *swap = next;
        }
        Ok(())
    }

    pub fn remove_swap(&self, swap: &Swap) {
        fs::remove_file(self.folder.join(name_of(swap))).ok();
    }

    pub async fn save(
        &self,
        name: impl AsRef<Path>,
        value: impl BorshSerialize + Send + 'static,
    ) -> Result<(), FileError> {
        let path = self.folder.join(name);
        // The write goes on if this call is dropped, and nobody else may begin one meanwhile.
        let lock = self.lock.clone();
        let write = tollgate_runtime::spawn_blocking(move || {
            let _lock = lock;
            files::save(&path, FORMAT, &value)
        });
        write.await.map_err(|error| FileError::at(&self.folder)(std::io::Error::other(error)))?
    }
}

fn name_of(swap: &Swap) -> String {
    format!("{}.{EXTENSION}", swap.order.id())
}
