//! The small files in which a relay keeps its address, and what goes with that, for its next start.
//!
//! A disk can hang, so a running relay reads and changes copies in memory. One task writes those, off the thread that
//! carries traffic, and tries again after a failure.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;
use tokio::time::timeout;
use tollgate_platform::files;
use tollgate_protocol::codec;
use tollgate_uplink::Backoff;

use crate::timers;

const RETRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

/// Clones share it.
#[derive(Clone)]
pub(crate) struct SmallFiles {
    folder: PathBuf,
    copies: watch::Sender<Copies>,
}

#[derive(Default)]
struct Copies {
    /// By name: each file that has been read or saved, unless it is missing.
    contents: BTreeMap<&'static str, Option<Content>>,
    unsaved: BTreeSet<&'static str>,
}

#[derive(Clone, PartialEq)]
struct Content {
    format: u32,
    encoded: Vec<u8>,
}

impl SmallFiles {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), copies: watch::Sender::default() }
    }

    /// Only the first call for a file reads the disk, so make that one at the start. A damaged file counts as missing.
    pub fn load<T: BorshSerialize + BorshDeserialize>(
        &self,
        name: &'static str,
        format: u32,
    ) -> Option<T> {
        if let Some(copy) = self.copies.borrow().contents.get(name) {
            return borsh::from_slice(&copy.as_ref()?.encoded).ok();
        }
        let value = files::load(&self.folder.join(name), format).ok().flatten();
        let copy = value.as_ref().map(|value| Content::new(format, value));
        self.copies.send_modify(|copies| _ = copies.contents.entry(name).or_insert(copy));
        value
    }

    /// Has a file written soon, if it has changed.
    pub fn save(&self, name: &'static str, format: u32, value: &impl BorshSerialize) {
        let content = Some(Content::new(format, value));
        self.copies.send_if_modified(|copies| {
            let is_new = copies.contents.get(name) != Some(&content);
            if is_new {
                copies.contents.insert(name, content);
                copies.unsaved.insert(name);
            }
            is_new
        });
    }

    /// Waits until all is written, unless the disk is slow or fails.
    pub async fn flush(&self) {
        let mut copies = self.copies.subscribe();
        timeout(timers::SLOW_DISK, copies.wait_for(|copies| copies.unsaved.is_empty())).await.ok();
    }

    /// Writes them, for ever.
    pub async fn keep_saved(self) {
        let mut copies = self.copies.subscribe();
        let mut backoff = Backoff::between(RETRY.0, RETRY.1);
        loop {
            let unsaved = copies.wait_for(|copies| !copies.unsaved.is_empty()).await;
            let names = unsaved.map(|copies| copies.unsaved.clone()).unwrap_or_default();
            let mut has_failed = false;
            for name in names {
                has_failed |= !self.write(name).await;
            }
            if has_failed {
                backoff.pause().await;
            } else {
                backoff = Backoff::between(RETRY.0, RETRY.1);
            }
        }
    }

    async fn write(&self, name: &'static str) -> bool {
        let content = self.copies.borrow().contents[name].clone();
        let Some(written) = content.clone() else { return true };
        let path = self.folder.join(name);
        let write = move || files::save(&path, written.format, &written);
        let Ok(saved) = tollgate_runtime::spawn_blocking(write).await else { return false };
        if let Err(error) = saved {
            tracing::warn!("{error}; trying again");
            return false;
        }
        self.copies.send_if_modified(|copies| {
            copies.contents[name] == content && copies.unsaved.remove(name)
        });
        true
    }
}

impl Content {
    fn new(format: u32, value: &impl BorshSerialize) -> Self {
        Self { format, encoded: codec::encode(value) }
    }
}

/// As the value that it was made from.
impl BorshSerialize for Content {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.encoded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_value_is_in_force_at_once_and_is_written_when_the_disk_works_again() {
        let folder = tempfile::tempdir().unwrap();
        let on_disk = || files::load::<u64>(&folder.path().join("serial"), 1).unwrap();
        let obstacle = folder.path().join("serial.draft");
        std::fs::create_dir(&obstacle).unwrap();
        let small = SmallFiles::new(folder.path());
        tokio::spawn(small.clone().keep_saved());
        for serial in [6u64, 7] {
            small.save("serial", 1, &serial);
            small.flush().await;
            assert_eq!((small.load("serial", 1), on_disk()), (Some(serial), None));
        }
        std::fs::remove_dir(&obstacle).unwrap();
        tokio::time::sleep(RETRY.1).await;
        assert_eq!(on_disk(), Some(7));
    }
}
