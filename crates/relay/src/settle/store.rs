//! A relay's data folder: three files, each replaced whole, and the [`Claimed`] and [`Recent`] receipts.
//!
//! `receipts` is the only one that holds money. It has just the unacknowledged receipts, so it is
//! small enough to write every second. `channels` and `accounts` are written when receipts have been
//! acknowledged, and before the `receipts` that no longer has them. Each write has a serial number, and
//! `channels` has a copy of `receipts`, so a crash between the two loses nothing.
//!
//! A damaged file is set aside, and
//! the relay carries on: `channels` has older copies of the receipts, clients resend their newest, and
//! the ledger has the rest. A file of another network or relay is refused, and left as it is.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tollgate_platform::files::{self, FileError, FolderLock, Problem};
use tollgate_protocol::{ByteCount, Checkpoint, Epoch, NetworkId, Receipt, RelayId};
use tollgate_session::relay::StoredChannel;

use super::claimed::Claimed;
use super::format1::OldAccounts;
use super::recent::Recent;
use super::{Accounts, Unsaved};

const FORMAT: u32 = 8;
const ACCOUNTS_FORMAT: u32 = 9;

/// Whose files they are. Each begins with this. A network keeps its id through a restart.
type Owner = (NetworkId, RelayId);

/// The number of a write, and what was unacknowledged then.
type Receipts = (u64, Vec<Unsaved>);

/// What changes slowly.
#[derive(Default)]
pub(crate) struct Archive {
    pub checkpoint: Option<Checkpoint>,
    pub channels: Vec<StoredChannel>,
    pub accounts: Accounts,
    /// The receipts that were acknowledged since the last write. They are not read back.
    pub acknowledged: BTreeMap<Epoch, Vec<Receipt>>,
}

impl Archive {
    /// Any of these may be unacknowledged, and claiming one twice does no harm.
    fn receipts(&self) -> Vec<Unsaved> {
        self.channels.iter().filter_map(|kept| Some(self.claim(kept.receipt?))).collect()
    }

    /// Adds to what is `unsaved` those of the `recent` receipts that came after the last write.
    fn with_recent(&self, unsaved: Vec<Unsaved>, recent: Vec<Receipt>) -> Vec<Unsaved> {
        let kept = self.channels.iter().filter_map(|kept| kept.receipt);
        let kept = BTreeMap::from_iter(kept.map(|receipt| (receipt.channel, receipt.total)));
        let mut claims =
            BTreeMap::from_iter(unsaved.into_iter().map(|claim| (claim.channel, claim)));
        for receipt in recent {
            if kept.get(&receipt.channel) < Some(&receipt.total) {
                let claim = claims.entry(receipt.channel).or_insert(self.claim(receipt));
                claim.receipt =
                    claim.receipt.filter(|held| held.total > receipt.total).or(Some(receipt));
            }
        }
        claims.into_values().collect()
    }

    /// It counts for no bytes, so the accounts take those from the ledger's rows.
    fn claim(&self, receipt: Receipt) -> Unsaved {
        Unsaved {
            channel: receipt.channel,
            receipt: Some(receipt),
            bytes: ByteCount::ZERO,
            since: self.checkpoint.map(|checkpoint| checkpoint.epoch).unwrap_or_default(),
            close: false,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Store {
    folder: PathBuf,
    owner: Owner,
    claimed: Claimed,
    /// Of the last write.
    serial: u64,
    _lock: Arc<FolderLock>,
}

impl Store {
    pub fn open(
        folder: &Path,
        owner: Owner,
        claimed: Claimed,
    ) -> Result<(Self, Vec<Unsaved>, Archive), FileError> {
        let lock = FolderLock::take(folder)?.into();
        let mut store = Self { folder: folder.to_owned(), owner, claimed, serial: 0, _lock: lock };
        let (checkpoint, channels, copy): (_, _, Receipts) =
            store.load("channels")?.unwrap_or_default();
        let accounts = store.load_accounts()?.unwrap_or_default();
        let archive = Archive { checkpoint, channels, accounts, ..Archive::default() };
        let (serial, unsaved) = match store.load::<Receipts>("receipts")? {
            Some(receipts) if receipts.0 >= copy.0 => receipts,
            Some(_) => copy,
            None => (copy.0, archive.receipts()),
        };
        store.serial = serial;
        let unsaved = archive.with_recent(unsaved, Recent::new(folder).read(owner.0));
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
            let owner = store.owner;
            if let Some(Archive { checkpoint, channels, accounts, acknowledged }) = archive {
                store.claimed.add(&acknowledged)?;
                files::save(&path("channels"), FORMAT, &(owner, checkpoint, channels, &receipts))?;
                files::save(&path("accounts"), ACCOUNTS_FORMAT, &(owner, accounts))?;
            }
            files::save(&path("receipts"), FORMAT, &(owner, receipts))
        };
        let written = tollgate_runtime::spawn_blocking(write).await;
        written.map_err(|error| FileError::at(&self.folder)(std::io::Error::from(error)))?
    }

    fn load<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>, FileError> {
        self.load_as(name, FORMAT)
    }

    fn load_accounts(&self) -> Result<Option<Accounts>, FileError> {
        match self.load_as("accounts", ACCOUNTS_FORMAT) {
            Err(FileError {
                problem: Problem::Format { found: OldAccounts::FORMAT, .. }, ..
            }) => Ok(self
                .load_as::<OldAccounts>("accounts", OldAccounts::FORMAT)?
                .map(Accounts::from)),
            loaded => loaded,
        }
    }

    fn load_as<T: BorshDeserialize>(
        &self,
        name: &str,
        format: u32,
    ) -> Result<Option<T>, FileError> {
        let path = self.folder.join(name);
        match files::load::<(Owner, T)>(&path, format) {
            Err(error @ FileError { problem: Problem::Damaged, .. }) => {
                tracing::warn!("{error}; carrying on without it");
                std::fs::rename(&path, path.with_extension("damaged"))
                    .map_err(FileError::at(&path))?;
                Ok(None)
            }
            Ok(Some((owner, _))) if owner != self.owner => {
                let whose = if owner.0 == self.owner.0 { "relay's key" } else { "network" };
                Err(FileError::at(&self.folder)(Problem::Invalid(format!(
                    "this folder belongs to another {whose}; set `data` to a new one"
                ))))
            }
            loaded => Ok(loaded?.map(|(_, content)| content)),
        }
    }
}
