//! The relays that a client with two hops has dialled, and so must never use as its exit.
//!
//! A relay may have seen the address of a dial that failed, so the log is written ahead: a relay is
//! on disk before the first packet leaves for it. It is apart from the relay table, which forgets
//! relays and is not saved until the network is known.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::RelayId;

/// Clones share it.
#[derive(Clone)]
pub(crate) struct DialLog {
    /// Oldest first.
    relays: Arc<Mutex<Vec<RelayId>>>,
    file: Arc<tokio::sync::Mutex<LogFile>>,
}

struct LogFile {
    folder: PathBuf,
    saved: Vec<RelayId>,
}

impl DialLog {
    const FILE: &str = "dialled";
    const FORMAT: u32 = 1;
    /// A year at the rate at which a client that is always blocked buys passes.
    const MAX_RELAYS: usize = 8192;

    pub fn load(folder: &Path) -> Result<Self, FileError> {
        let saved: Vec<_> = match files::load(&folder.join(Self::FILE), Self::FORMAT) {
            // As after a lost folder, the client goes on, and may exit through a relay that saw it.
            Err(error) if matches!(error.problem, Problem::Damaged) => {
                tracing::warn!("{error}, so it is forgotten which relays have seen this address");
                Vec::new()
            }
            saved => saved?.unwrap_or_default(),
        };
        Ok(Self {
            relays: Arc::new(Mutex::new(saved.clone())),
            file: Arc::new(LogFile { folder: folder.to_owned(), saved }.into()),
        })
    }

    pub fn contains(&self, relay: RelayId) -> bool {
        self.relays.lock().contains(&relay)
    }

    /// Returns once the relay is on disk.
    pub async fn record(&self, relay: RelayId) -> std::io::Result<()> {
        {
            let mut relays = self.relays.lock();
            if !relays.contains(&relay) {
                let excess = relays.len().saturating_sub(Self::MAX_RELAYS - 1);
                relays.drain(..excess);
                relays.push(relay);
            }
        }
        self.save().await
    }

    /// Lets a relay be an exit again.
    pub fn forget(&self, relay: RelayId) {
        self.relays.lock().retain(|dialled| *dialled != relay);
    }

    pub async fn save(&self) -> std::io::Result<()> {
        // The guard goes with the write, so that dropping this call cannot let two writes overlap.
        let mut file = self.file.clone().lock_owned().await;
        let relays = self.relays.lock().clone();
        if relays == file.saved {
            return Ok(());
        }
        let write = tollgate_runtime::spawn_blocking(move || {
            files::create_folder(&file.folder)?;
            files::save(&file.folder.join(Self::FILE), Self::FORMAT, &relays)?;
            file.saved = relays;
            Ok::<_, FileError>(())
        });
        write.await?.map_err(std::io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_damaged_log_is_started_again_and_stops_nothing() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(DialLog::FILE), [0xff; 64]).unwrap();
        let relay = RelayId([1; 32]);
        DialLog::load(folder.path()).unwrap().record(relay).await.unwrap();
        assert!(DialLog::load(folder.path()).unwrap().contains(relay));
    }
}
