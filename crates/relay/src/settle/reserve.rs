//! A file that only takes up room. When the disk is full it is deleted, so that the last receipts can still be written.
//!
//! A relay that cannot make it again at its next start carries nothing, since it would soon fail with no such room.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use tollgate_platform::files::{self, FileError};
use tollgate_protocol::Digest;

const FILE: &str = "reserve";
/// A snapshot of the log with 5,500 channels.
const BYTES: usize = 1 << 20;

/// Makes the file, unless it is there. It blocks.
pub(super) fn hold(folder: &Path) -> Result<(), FileError> {
    let path = folder.join(FILE);
    if path.metadata().is_ok_and(|file| file.is_file() && file.len() == BYTES as u64) {
        return Ok(());
    }
    // Some file systems would compress zeros away.
    let noise = (0u64..).flat_map(|count| Digest::of("tollgate/reserve/1", &count).0);
    let content = Vec::from_iter(noise.take(BYTES));
    let file = files::open(&path, File::options().write(true).create(true).truncate(true));
    let written = file.and_then(|mut file| file.write_all(&content));
    written.inspect_err(|_| free(folder)).map_err(FileError::at(&path))
}

/// Deletes it. It blocks.
pub(super) fn free(folder: &Path) {
    files::remove(&folder.join(FILE)).ok();
}
