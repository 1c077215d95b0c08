//! A relay's data folder: three files, each replaced whole.
//!
//! `receipts` is the only one that holds money. It has just the unacknowledged receipts, so it is
//! small enough to write every second. `channels` and `accounts` are written when receipts have been
//! acknowledged, and before the `receipts` that no longer has them. Each write has a serial number, and
//! `channels` has a copy of `receipts`, so a crash between the two loses nothing.
//!
//! A damaged file is set aside, and
//! the relay carries on: `channels` has older copies of the receipts, clients resend their newest, and
//! the ledger has the rest.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tollgate_platform::files::{self, FileError, FolderLock, Problem};
use tollgate_protocol::{ByteCount, Checkpoint, Receipt};
use tollgate_session::relay::StoredChannel;

use super::{Accounts, Unsaved};

const FORMAT: u32 = 8;

/// The number of a write, and what was unacknowledged then.
type Receipts = (u64, Vec<Unsaved>);

/// What changes slowly.
#[derive(Default)]
pub(crate) struct Archive {
    pub checkpoint: Option<Checkpoint>,
    pub channels: Vec<StoredChannel>,
    pub accounts: Accounts,
}

impl Archive {
    /// Any of these may be unacknowledged, and claiming one twice does no harm.
    fn receipts(&self) -> Vec<Unsaved> {
        let since = self.checkpoint.map(|checkpoint| checkpoint.epoch).unwrap_or_default();
        let bytes = ByteCount::ZERO;
        let claim = |receipt: Receipt| Unsaved {
            channel: receipt.channel,
            receipt: Some(receipt),
            bytes,
            since,
            close: false,
        };
        self.channels.iter().filter_map(|kept| kept.receipt).map(claim).collect()
    }
}

#[derive(Clone)]
pub(crate) struct Store {
    folder: PathBuf,
    /// Of the last write.
    serial: u64,
    _lock: Arc<FolderLock>,
}

impl Store {
    pub fn open(folder: &Path) -> Result<(Self, Vec<Unsaved>, Archive), FileError> {
        let lock = FolderLock::take(folder)?.into();
        let mut store = Self { folder: folder.to_owned(), serial: 0, _lock: lock };
        let (checkpoint, channels, copy): (_, _, Receipts) =
            store.load("channels")?.unwrap_or_default();
        let accounts = store.load("accounts")?.unwrap_or_default();
        let archive = Archive { checkpoint, channels, accounts };
        let (serial, unsaved) = match store.load::<Receipts>("receipts")? {
            Some(receipts) if receipts.0 >= copy.0 => receipts,
            Some(_) => copy,
            None => (copy.0, archive.receipts()),
        };
        store.serial = serial;
        Ok((store, unsaved, archive))
    }

    pub async fn save(
        &mut self,
        unsaved: Vec<Unsaved>,
        archive: Option<Archive>,
    ) -> Result<(), FileError> {
        self.serial += 1;
        let receipts = (self.serial, unsaved);
        let store = self.clone();
        let write = move || {
            let path = |name| store.folder.join(name);
            if let Some(Archive { checkpoint, channels, accounts }) = archive {
                files::save(&path("channels"), FORMAT, &(checkpoint, channels, &receipts))?;
                files::save(&path("accounts"), FORMAT, &accounts)?;
            }
            files::save(&path("receipts"), FORMAT, &receipts)
        };
        let written = tollgate_runtime::spawn_blocking(write).await;
        written.map_err(|error| FileError::at(&self.folder)(std::io::Error::from(error)))?
    }

    fn load<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>, FileError> {
        let path = self.folder.join(name);
        match files::load(&path, FORMAT) {
            Err(error @ FileError { problem: Problem::Damaged, .. }) => {
                tracing::warn!("{error}; carrying on without it");
                std::fs::rename(&path, path.with_extension("damaged"))
                    .map_err(FileError::at(&path))?;
                Ok(None)
            }
            loaded => loaded,
        }
    }
}
