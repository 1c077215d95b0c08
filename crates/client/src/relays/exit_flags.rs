//! Tells the other processes of a key which relays a two-hop client is using as exits, so that none dials them.
//!
//! The client raises a flag and then reads the [log of dials](super::dial_log). A dialler writes that log and then
//! looks for a flag. So at least one sees the other, as in Dekker's algorithm, and gives way.

use std::path::{Path, PathBuf};

use tollgate_platform::files::{self, FileError, FileLock, Flag};
use tollgate_protocol::RelayId;

/// The flags beside one copy of the log. Each is a file that is named for its relay, and for its session.
pub(super) struct ExitFlags {
    folder: PathBuf,
}

/// It is lowered when this is dropped, or the process dies.
pub(crate) struct ExitFlag {
    path: PathBuf,
    _flag: Flag,
}

impl ExitFlags {
    pub fn beside(log: &Path) -> Self {
        Self { folder: log.with_added_extension("exits") }
    }

    /// It blocks.
    pub fn raise(&self, exit: RelayId) -> Result<ExitFlag, FileError> {
        files::create_folder(&self.folder)?;
        // Or another client could take a file that is about to be raised for one that a kill has left.
        let _turn = FileLock::take(&self.folder.with_added_extension("lock"))?;
        for left in self.files("").filter(|path| matches!(Flag::is_raised(path), Ok(false))) {
            std::fs::remove_file(left).ok();
        }
        let path = self.folder.join(format!("{exit}-{}", tollgate_runtime::random::<u64>()));
        Ok(ExitFlag { _flag: Flag::raise(&path)?, path })
    }

    pub fn is_raised(&self, relay: RelayId) -> bool {
        self.files(&relay.to_string()).any(|path| matches!(Flag::is_raised(&path), Ok(true)))
    }

    fn files(&self, prefix: &str) -> impl Iterator<Item = PathBuf> {
        let entries = std::fs::read_dir(&self.folder).into_iter().flatten().flatten();
        entries
            .filter(move |entry| entry.file_name().to_string_lossy().starts_with(prefix))
            .map(|entry| entry.path())
    }
}

impl Drop for ExitFlag {
    fn drop(&mut self) {
        std::fs::remove_file(&self.path).ok();
    }
}
