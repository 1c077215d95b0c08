//! The record on disk. Calls that ask for a save at about the same time share one write.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tokio::sync::SetOnce;
use tollgate_platform::files::{self, FileError, FolderLock, Problem};
use tollgate_protocol::{AccountId, ByteCount, ChannelId, Epoch, Network, NetworkId};

use crate::error::WalletError;
use crate::format1;
use crate::record::{Channel, Record};
use crate::totals::Totals;

#[derive(Default)]
pub(crate) struct Store {
    pub totals: parking_lot::Mutex<Totals>,
    asked: AtomicU64,
    unsaved: AtomicBool,
    /// Something may need saving, here or in the outbox.
    pub changed: tokio::sync::Notify,
    /// Absent from a wallet that is kept in memory alone.
    file: Option<Arc<tokio::sync::Mutex<File>>>,
    /// The first write that the disk failed.
    failure: SetOnce<Arc<FileError>>,
}

struct File {
    path: PathBuf,
    /// The last request that a finished write has covered.
    covered: u64,
    _lock: FolderLock,
}

impl Store {
    pub const NAME: &str = "wallet";
    /// Stands for a record that is behind, until it is known which network the record is for.
    const REQUEST: &str = "restore";
    /// Says that the key was given by its phrase. Unlike the request, it stays.
    const RESTORED: &str = "restored";
    const FORMAT: u32 = 9;

    pub fn open(
        folder: &Path,
        network: &Network,
        account: AccountId,
    ) -> Result<(Self, Record), WalletError> {
        let lock = FolderLock::take(folder).map_err(Arc::new)?;
        let genesis = network.genesis_hash();
        // A folder that was moved by a false network file can go back to a genesis that it has left.
        let mark = |genesis: NetworkId| folder.join(format!("left-{genesis}"));
        let may_move = |from| from != genesis && (network.succeeds(from) || mark(genesis).exists());
        let lost = || {
            let mut record = Record::new(network, account);
            record.start_over();
            record
        };
        let mut record = match Self::read(folder) {
            // The new mint signs every note that was paid for, and the new ledger proves every channel.
            Ok(Some(old)) if may_move(old.owner.0) && old.owner.1 == account => {
                files::write(&mark(old.owner.0), &[]).map_err(Arc::new)?;
                tracing::info!(
                    "the network was restarted; reading the wallet back from the ledger"
                );
                lost()
            }
            Ok(record) => record.unwrap_or_else(|| Record::new(network, account)),
            Err(error)
                if matches!(
                    error.problem,
                    Problem::Damaged | Problem::Format { found: ..Self::FORMAT, .. }
                ) =>
            {
                tracing::warn!("{error}; reading the wallet back from the ledger");
                lost()
            }
            Err(error) => return Err(error.into()),
        };
        if record.owner != (genesis, account) {
            return Err(WalletError::ForeignFolder);
        }
        let request = folder.join(Self::REQUEST);
        if request.exists() {
            record.start_over();
            files::save(&folder.join(Self::NAME), Self::FORMAT, &record).map_err(Arc::new)?;
            std::fs::remove_file(&request).map_err(FileError::at(&request)).map_err(Arc::new)?;
        }
        let file = File { path: folder.join(Self::NAME), covered: 0, _lock: lock };
        let totals = Totals::open(folder).into();
        Ok((Self { totals, file: Some(Arc::new(file.into())), ..Self::default() }, record))
    }

    pub fn ask_for_restoring(folder: &Path) -> Result<(), FileError> {
        files::create_folder(folder)?;
        files::write(&folder.join(Self::REQUEST), &[])?;
        files::write(&folder.join(Self::RESTORED), &[])
    }

    pub fn is_restored(folder: &Path) -> bool {
        folder.join(Self::RESTORED).exists()
    }

    pub fn remove_from(folder: &Path) -> Result<(), FileError> {
        let _lock = FolderLock::take(folder)?;
        files::remove(&Totals::path(folder)).ok();
        let path = folder.join(Self::NAME);
        match std::fs::remove_file(&path).map_err(FileError::at(&path)) {
            Err(error) if error.is_missing() => Ok(()),
            removed => removed,
        }
    }

    pub fn read(folder: &Path) -> Result<Option<Record>, Arc<FileError>> {
        let path = folder.join(Self::NAME);
        match files::load(&path, Self::FORMAT) {
            Err(FileError {
                problem: Problem::Format { found: format1::File::FORMAT, .. },
                ..
            }) => Ok(format1::File::read(&path)?.map(format1::File::into_record)),
            record => {
                let mut record: Option<Record> = record?;
                let totals = Totals::read(folder);
                for (id, channel) in record.iter_mut().flat_map(|record| &mut record.channels) {
                    channel.signed = channel.signed.max(totals.get(*id).min(channel.terms.deposit));
                }
                Ok(record)
            }
        }
    }

    /// Returns once the record, as it is now or later, would survive a power cut. A failure leaves the
    /// previous file whole, so the caller has only to hold back what it was about to send.
    pub async fn save(&self, snapshot: impl FnOnce() -> Record) -> Result<(), WalletError> {
        let Some(file) = &self.file else { return Ok(()) };
        let request = self.asked.fetch_add(1, SeqCst) + 1;
        // The guard goes with the write, so that dropping this call cannot let two writes overlap.
        let mut file = file.clone().lock_owned().await;
        if file.covered >= request {
            return Ok(());
        }
        let covered = self.asked.load(SeqCst);
        self.unsaved.store(false, SeqCst);
        let record = snapshot();
        self.totals.lock().retain(|id| record.channels.get(&id).is_some_and(Channel::is_live));
        let write = move || {
            files::save(&file.path, Store::FORMAT, &record).map(|()| file.covered = covered)
        };
        let Err(error) = on_disk(write).await else { return Ok(()) };
        self.save_later();
        if let WalletError::File(error) = &error
            && !error.is_out_of_files()
        {
            self.failure.set(error.clone()).ok();
        }
        Err(error)
    }

    pub async fn failed(&self) -> WalletError {
        self.failure.wait().await.clone().into()
    }

    /// Removes the file. Later saves write nothing.
    pub async fn remove(&self) -> Result<(), FileError> {
        let Some(file) = &self.file else { return Ok(()) };
        let mut file = file.lock().await;
        file.covered = u64::MAX;
        *self.totals.lock() = Totals::default();
        files::remove(&Totals::path(&file.path.with_file_name(""))).ok();
        match std::fs::remove_file(&file.path).map_err(FileError::at(&file.path)) {
            Err(error) if error.is_missing() => Ok(()),
            removed => removed,
        }
    }

    /// Notes a total for which this wallet's key has signed a receipt.
    pub fn note_signed(&self, id: ChannelId, total: ByteCount, now: Option<Epoch>) {
        // Only a save frees the slots of closed channels.
        if self.file.is_some() {
            self.totals.lock().raise(id, total, now);
        }
    }

    /// For changes that the ledger or a relay would tell again.
    pub fn save_later(&self) {
        self.unsaved.store(true, SeqCst);
        self.changed.notify_one();
    }

    pub fn has_unsaved_changes(&self) -> bool {
        self.unsaved.load(SeqCst)
    }
}

/// Writes on a thread that may block. Dropping the call does not stop the write.
pub(crate) async fn on_disk(
    write: impl FnOnce() -> Result<(), FileError> + Send + 'static,
) -> Result<(), WalletError> {
    let written = tollgate_runtime::spawn_blocking(write).await.or(Err(WalletError::Stopped))?;
    Ok(written.map_err(Arc::new)?)
}
