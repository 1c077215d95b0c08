//! The journal's full files, which are kept for the copies in them. Only a restore reads them.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use tollgate_protocol::NetworkId;

use crate::record::Entry;

const PREFIX: &str = "copies-";

/// The blocks at a file's end of which it has copies, with no gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub after: u64,
    pub last: u64,
}

pub struct Archived {
    /// Empty for a file of another log.
    pub span: Span,
    pub path: PathBuf,
    bytes: u64,
}

impl Span {
    pub fn with(mut self, entry: &Entry) -> Self {
        for &(height, _) in &entry.copies {
            if height > self.last + 1 {
                self.after = height - 1;
            }
            self.last = self.last.max(height);
        }
        if entry.height() > self.last {
            self = Self { after: entry.height(), last: entry.height() };
        }
        self
    }

    pub fn file(self, folder: &Path, log: NetworkId) -> PathBuf {
        folder.join(format!("{PREFIX}{log:.12}-{}-{}", self.after, self.last))
    }

    fn parse(name: &str, log: NetworkId) -> Option<Self> {
        let (after, last) = name.strip_prefix(&format!("{PREFIX}{log:.12}-"))?.split_once('-')?;
        Some(Self { after: after.parse().ok()?, last: last.parse().ok()? })
    }
}

/// Oldest first.
pub fn list(folder: &Path, log: NetworkId) -> io::Result<Vec<Archived>> {
    let mut files = Vec::new();
    for file in fs::read_dir(folder)? {
        let file = file?;
        if let Some(name) = file.file_name().to_str().filter(|name| name.starts_with(PREFIX)) {
            let span = Span::parse(name, log).unwrap_or_default();
            files.push(Archived { span, path: file.path(), bytes: file.metadata()?.len() });
        }
    }
    files.sort_by_key(|file| file.span.last);
    Ok(files)
}

/// Deletes the oldest files beyond this size, and returns the spans of the rest, newest first.
pub fn prune(folder: &Path, log: NetworkId, max_bytes: u64) -> io::Result<Vec<Span>> {
    let mut kept = Vec::new();
    let mut bytes = 0;
    for file in list(folder, log)?.into_iter().rev() {
        bytes += file.bytes;
        if bytes > max_bytes {
            fs::remove_file(file.path)?;
        } else {
            kept.push(file.span);
        }
    }
    Ok(kept)
}
