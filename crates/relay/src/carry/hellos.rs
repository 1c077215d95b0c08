//! The hellos that a relay has accepted lately, so that a replay gets a stranger's answer, also after a restart.
//!
//! There is no timestamp to bound them by, since a user whose clock is wrong must still get in. An older replay gets a
//! flight of the site's sizes, and no more. No handshake waits for the disk.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_platform::files;

/// Over a day's worth at one handshake a second, in about 2 MB.
const GENERATION: usize = 100_000;
/// Each file is a generation: a run of little-endian ids. A damaged one only forgets hellos.
const NEWER_FILE: &str = "hellos";
const OLDER_FILE: &str = "hellos.old";
const ID_BYTES: usize = size_of::<u64>();

pub(super) struct SeenHellos {
    folder: PathBuf,
    ids: Mutex<Ids>,
    has_unsaved: Notify,
}

struct Ids {
    newer: HashSet<u64>,
    older: HashSet<u64>,
    unsaved: Vec<[u8; ID_BYTES]>,
}

impl SeenHellos {
    pub fn load(folder: &Path) -> Self {
        let read = |name| {
            let bytes = std::fs::read(folder.join(name)).unwrap_or_default();
            bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
        };
        let ids = Ids { newer: read(NEWER_FILE), older: read(OLDER_FILE), unsaved: Vec::new() };
        Self { folder: folder.into(), ids: Mutex::new(ids), has_unsaved: Notify::new() }
    }

    /// Whether it is new.
    pub fn insert(&self, hello: u64) -> bool {
        let mut ids = self.ids.lock();
        if ids.newer.len() >= GENERATION {
            ids.older = std::mem::take(&mut ids.newer);
        }
        let is_new = !ids.older.contains(&hello) && ids.newer.insert(hello);
        if is_new && ids.unsaved.len() < GENERATION {
            ids.unsaved.push(hello.to_le_bytes());
            self.has_unsaved.notify_one();
        }
        is_new
    }

    /// Runs for ever.
    pub async fn keep_saved(&self) {
        loop {
            self.has_unsaved.notified().await;
            let unsaved = std::mem::take(&mut self.ids.lock().unsaved);
            let folder = self.folder.clone();
            let saving = tollgate_runtime::spawn_blocking(move || append(&folder, &unsaved));
            if let Ok(Err(error)) = saving.await {
                tracing::debug!(%error, "some hellos were not saved");
            }
        }
    }
}

fn append(folder: &Path, ids: &[[u8; ID_BYTES]]) -> io::Result<()> {
    let path = folder.join(NEWER_FILE);
    let mut file = files::open(&path, File::options().write(true).create(true))?;
    // The last write may have been cut short.
    let saved = file.metadata()?.len() as usize / ID_BYTES;
    file.seek(SeekFrom::Start((saved * ID_BYTES) as u64))?;
    file.write_all(ids.as_flattened())?;
    drop(file);
    if saved + ids.len() >= GENERATION {
        files::rename(&path, &folder.join(OLDER_FILE))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_outlast_a_torn_write_and_keep_two_generations_at_most() {
        let folder = tempfile::tempdir().unwrap();
        let save = |ids: std::ops::Range<u64>| {
            append(folder.path(), &Vec::from_iter(ids.map(u64::to_le_bytes))).unwrap();
            SeenHellos::load(folder.path())
        };
        std::fs::write(folder.path().join(NEWER_FILE), [7; 3]).unwrap();
        assert!(!save(0..100_000).insert(5));
        save(100_000..200_000);
        let seen = save(200_000..200_001);
        assert_eq!([5, 100_000, 200_000].map(|id| seen.insert(id)), [true, false, false]);
    }
}
