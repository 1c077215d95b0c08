//! The key to a log's copies, which each validator leaves here encrypted for itself alone.
//!
//! So any member can read the copies with its own key, though its disk and the committee's quorum are lost.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::{NetworkId, ValidatorId};

const FORMAT: u32 = 1;

pub type SealedKeys = BTreeMap<ValidatorId, Vec<u8>>;

/// A damaged file gives none, and running validators leave theirs again.
pub fn load(folder: &Path, log: NetworkId) -> Result<SealedKeys, FileError> {
    match files::load(&path(folder, log), FORMAT) {
        Err(FileError { problem: Problem::Damaged, .. }) => Ok(SealedKeys::new()),
        loaded => Ok(loaded?.unwrap_or_default()),
    }
}

pub fn save(folder: &Path, log: NetworkId, keys: &SealedKeys) -> Result<(), FileError> {
    files::save(&path(folder, log), FORMAT, keys)
}

fn path(folder: &Path, log: NetworkId) -> PathBuf {
    folder.join(format!("keys-{log:.12}"))
}
