//! Power cuts in a simulation, for files that are only appended to or replaced whole.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

thread_local! {
    /// Each file's length at its last sync, by its inode.
    static SYNCED: RefCell<BTreeMap<u64, u64>> = RefCell::default();
}

/// Drops what was not synced from the end of each file in a folder.
pub fn cut(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_file() {
            let synced = SYNCED.with_borrow(|synced| synced.get(&metadata.ino()).copied());
            File::options().write(true).open(entry.path())?.set_len(synced.unwrap_or(0))?;
        }
    }
    Ok(())
}

pub(crate) fn note_sync(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    SYNCED.with_borrow_mut(|synced| synced.insert(metadata.ino(), metadata.len()));
    Ok(())
}
