//! The relays that may have seen this device's address, and so must never be its exit with two hops.
//!
//! A relay may have seen the address of a dial that failed, so the log is written ahead: a relay is
//! on disk before the first packet leaves for it. It is kept with any number of hops, since the user
//! may choose two later, and the client and wallet commands all add to it. It is apart from the relay
//! table, which forgets relays and is not saved until the network is known.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_platform::files::{self, FileError, FileLock, Problem};
use tollgate_protocol::{Contact, Digest, RelayId};

/// Clones share it.
#[derive(Clone)]
pub(crate) struct DialLog {
    current: Arc<Mutex<Contents>>,
    file: Arc<tokio::sync::Mutex<LogFile>>,
}

struct LogFile {
    folder: PathBuf,
    /// As this process last read or wrote it.
    saved: Contents,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Contents {
    /// Whether the folder's client last ran with two hops.
    spares_exits: bool,
    /// Oldest first.
    marks: Vec<Mark>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Mark {
    Dialled(RelayId),
    /// A contact names its rendezvous only by this pin.
    Rendezvous(Digest),
}

impl DialLog {
    const FILE: &str = "dialled";
    const FORMAT: u32 = 3;
    /// A year at the rate at which a client that is always blocked buys passes, each relay with a rendezvous.
    const MAX_MARKS: usize = 2 * 8192;

    pub fn load(folder: &Path) -> Result<Self, FileError> {
        let saved = Self::read(folder)?.unwrap_or_default();
        Ok(Self {
            current: Arc::new(Mutex::new(saved.clone())),
            file: Arc::new(LogFile { folder: folder.to_owned(), saved }.into()),
        })
    }

    /// Whether a relay that may become the exit must be kept from seeing the address.
    pub fn spares_exits(&self) -> bool {
        self.current.lock().spares_exits
    }

    pub fn set_spares_exits(&self, spares_exits: bool) {
        self.current.lock().spares_exits = spares_exits;
    }

    pub fn contains(&self, contact: &Contact) -> bool {
        self.has(Mark::Dialled(contact.relay)) || self.has(Mark::Rendezvous(contact.pin))
    }

    /// Returns once all who will see a dial of this contact are on disk. With fewer than two hops, a
    /// disk that fails does not stop the dial.
    pub async fn record(&self, contact: &Contact) -> std::io::Result<()> {
        self.assume_dialled(contact.relay);
        if let Some(rendezvous) = contact.via {
            self.current.lock().add(Mark::Rendezvous(rendezvous.pin));
        }
        self.save().await.or_else(|error| if self.spares_exits() { Err(error) } else { Ok(()) })
    }

    pub fn assume_dialled(&self, relay: RelayId) {
        self.current.lock().add(Mark::Dialled(relay));
    }

    /// Writes this process's changes, and takes up those of any other.
    pub async fn save(&self) -> std::io::Result<()> {
        // The guard goes with the write, so that dropping this call cannot let two writes overlap.
        let mut file = self.file.clone().lock_owned().await;
        let own = self.current.lock().clone();
        // A join that fails leaves no folder behind, unless an exit depends on it.
        if own == file.saved || !own.spares_exits && !file.folder.exists() {
            return Ok(());
        }
        let current = self.current.clone();
        let write = tollgate_runtime::spawn_blocking(move || {
            files::create_folder(&file.folder)?;
            let path = file.folder.join(Self::FILE);
            let _turn = FileLock::take(&path.with_extension("lock"))?;
            let mut merged = Self::read(&file.folder)?.unwrap_or_else(|| file.saved.clone());
            merged.apply(&file.saved, &own);
            files::save(&path, Self::FORMAT, &merged)?;
            current.lock().apply(&own, &merged);
            file.saved = merged;
            Ok::<_, FileError>(())
        });
        write.await?.map_err(std::io::Error::other)
    }

    fn has(&self, mark: Mark) -> bool {
        self.current.lock().marks.contains(&mark)
    }

    fn read(folder: &Path) -> Result<Option<Contents>, FileError> {
        match files::load(&folder.join(Self::FILE), Self::FORMAT) {
            // The client goes on by what its relay table and its channels tell.
            Err(error) if matches!(error.problem, Problem::Damaged) => {
                tracing::warn!("{error}, so it is forgotten which relays have seen this address");
                Ok(Some(Contents { spares_exits: true, marks: Vec::new() }))
            }
            saved => saved,
        }
    }
}

impl Contents {
    fn add(&mut self, mark: Mark) {
        if !self.marks.contains(&mark) {
            let excess = self.marks.len().saturating_sub(DialLog::MAX_MARKS - 1);
            self.marks.drain(..excess);
            self.marks.push(mark);
        }
    }

    /// Makes the changes that led from `before` to `after`.
    fn apply(&mut self, before: &Self, after: &Self) {
        let old = BTreeSet::from_iter(before.marks.iter().copied());
        for &mark in after.marks.iter().filter(|mark| !old.contains(mark)) {
            self.add(mark);
        }
        if before.spares_exits != after.spares_exits {
            self.spares_exits = after.spares_exits;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contact(number: u8) -> Contact {
        Contact {
            relay: RelayId([number; 32]),
            address: ([192, 0, 2, number], 443).into(),
            pin: Digest([number; 32]),
            bridge_secret: tollgate_protocol::BridgeSecret([number; 16]),
            disguise: Default::default(),
            via: None,
        }
    }

    #[tokio::test]
    async fn a_damaged_log_is_started_again_and_stops_nothing() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(DialLog::FILE), [0xff; 64]).unwrap();
        DialLog::load(folder.path()).unwrap().record(&contact(1)).await.unwrap();
        assert!(DialLog::load(folder.path()).unwrap().contains(&contact(1)));
    }

    #[tokio::test]
    async fn a_client_and_a_command_keep_each_others_dials() {
        let folder = tempfile::tempdir().unwrap();
        let load = || DialLog::load(folder.path()).unwrap();
        let client = load();
        let command = load();
        client.set_spares_exits(true);
        client.record(&contact(1)).await.unwrap();
        command.record(&contact(2)).await.unwrap();
        client.record(&contact(3)).await.unwrap();
        for log in [client, load()] {
            assert!(log.spares_exits() && (1..=3).all(|number| log.contains(&contact(number))));
        }
    }
}
