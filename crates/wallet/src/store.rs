//! The record on disk. Calls that ask for a save at about the same time share one write.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tokio::sync::SetOnce;
use tollgate_platform::files::{self, FileError, Flag, FolderLock, Problem};
use tollgate_protocol::{AccountId, Network, NetworkId};

use crate::error::WalletError;
use crate::record::WalletRecord;

#[derive(Default)]
pub(crate) struct Store {
    asked: AtomicU64,
    unsaved: AtomicBool,
    /// Absent from a wallet that is kept in memory alone.
    file: Option<Arc<tokio::sync::Mutex<File>>>,
    folder: Option<PathBuf>,
    vouched: parking_lot::Mutex<Option<Option<Flag>>>,
    /// The first write that the disk failed.
    failure: SetOnce<Arc<FileError>>,
}

struct File {
    path: PathBuf,
    /// The last request that a finished write has covered.
    covered: u64,
    _running: Flag,
    _lock: FolderLock,
}

impl Store {
    const NAME: &str = "wallet";
    /// Stands for a record that is behind, until it is known which network the record is for.
    const REQUEST: &str = "restore";
    /// Says that the key was given by its phrase. Unlike the request, it stays.
    const RESTORED: &str = "restored";
    const FORMAT: u32 = 7;
    /// Flags that tell a command whether a wallet is open, and whether the ledger has borne its record out.
    /// To test the folder's own lock could make a start fail.
    const RUNNING: &str = "wallet.running";
    const VOUCHED: &str = "wallet.checked";

    pub fn open(
        folder: &Path,
        network: &Network,
        account: AccountId,
    ) -> Result<(Self, WalletRecord), WalletError> {
        let lock = FolderLock::take(folder).map_err(Arc::new)?;
        let genesis = network.genesis_hash();
        // A folder that was moved by a false network file can go back to a genesis that it has left.
        let mark = |genesis: NetworkId| folder.join(format!("left-{genesis}"));
        let may_move = |from| from != genesis && (network.succeeds(from) || mark(genesis).exists());
        let mut record = match Self::read(folder) {
            // The new mint signs every note that was paid for, and the new ledger proves every channel.
            Ok(Some(old)) if may_move(old.owner.0) && old.owner.1 == account => {
                files::write(&mark(old.owner.0), &[]).map_err(Arc::new)?;
                tracing::info!(
                    "the network was restarted; reading the wallet back from the ledger"
                );
                // What a network that it goes back from said of its gifts may be false.
                let gifts = if network.succeeds(old.owner.0) { old.gifts } else { Vec::new() };
                WalletRecord { behind: true, gifts, ..WalletRecord::new(genesis, account) }
            }
            Ok(record) => record.unwrap_or_else(|| WalletRecord::new(genesis, account)),
            Err(error)
                if matches!(
                    error.problem,
                    Problem::Damaged | Problem::Format { found: ..Self::FORMAT, .. }
                ) =>
            {
                tracing::warn!("{error}; reading the wallet back from the ledger");
                WalletRecord { behind: true, ..WalletRecord::new(genesis, account) }
            }
            Err(error) => return Err(error.into()),
        };
        if record.owner != (genesis, account) {
            return Err(WalletError::ForeignFolder);
        }
        let request = folder.join(Self::REQUEST);
        if request.exists() {
            record.require_full_recovery();
            files::save(&folder.join(Self::NAME), Self::FORMAT, &record).map_err(Arc::new)?;
            std::fs::remove_file(&request).map_err(FileError::at(&request)).map_err(Arc::new)?;
        }
        let running = Flag::raise(&folder.join(Self::RUNNING)).map_err(Arc::new)?;
        record.checked_in.take_if(|place| Some(&*place) != Self::place(folder).as_ref());
        let file =
            File { path: folder.join(Self::NAME), covered: 0, _running: running, _lock: lock };
        Ok((
            Self {
                asked: AtomicU64::new(0),
                unsaved: AtomicBool::new(false),
                file: Some(Arc::new(file.into())),
                folder: Some(folder.into()),
                vouched: Default::default(),
                failure: SetOnce::new(),
            },
            record,
        ))
    }

    /// Tells commands whether the ledger has borne the file out.
    pub fn vouch(&self, is_checked: bool) {
        let mut vouched = self.vouched.lock();
        if is_checked != vouched.is_some() {
            let raise = |folder: &PathBuf| Flag::raise(&folder.join(Self::VOUCHED));
            *vouched =
                is_checked.then(|| self.folder.as_ref().map(raise).transpose().ok()).flatten();
        }
    }

    pub fn is_vouched_for(&self) -> bool {
        self.vouched.lock().is_some()
    }

    /// `None` if no wallet has the folder open, or else whether that wallet vouches for its file.
    pub fn word_of_user(folder: &Path) -> Result<Option<bool>, Arc<FileError>> {
        let is_raised = |name| Flag::is_raised(&folder.join(name));
        Ok(if is_raised(Self::RUNNING)? { Some(is_raised(Self::VOUCHED)?) } else { None })
    }

    /// What tells a folder from a copy of it, if anything does.
    pub fn place(folder: &Path) -> Option<String> {
        Flag::identity(&folder.join(Self::RUNNING))
    }

    pub fn own_place(&self) -> Option<String> {
        Self::place(self.folder.as_ref()?)
    }

    pub fn ask_for_restoring(folder: &Path) -> Result<(), FileError> {
        files::create_folder(folder)?;
        files::write(&folder.join(Self::REQUEST), &[])?;
        files::write(&folder.join(Self::RESTORED), &[])
    }

    pub fn is_restored(folder: &Path) -> bool {
        folder.join(Self::RESTORED).exists()
    }

    pub fn is_asked_to_restore(folder: &Path) -> bool {
        folder.join(Self::REQUEST).exists()
    }

    pub fn remove_from(folder: &Path) -> Result<(), FileError> {
        let _lock = FolderLock::take(folder)?;
        let path = folder.join(Self::NAME);
        match std::fs::remove_file(&path).map_err(FileError::at(&path)) {
            Err(error) if error.is_missing() => Ok(()),
            removed => removed,
        }
    }

    pub fn read(folder: &Path) -> Result<Option<WalletRecord>, Arc<FileError>> {
        Ok(files::load(&folder.join(Self::NAME), Self::FORMAT)?)
    }

    /// Returns once the record, as it is now or later, would survive a power cut. A failure leaves the
    /// previous file whole, so the caller has only to hold back what it was about to send.
    pub async fn save(&self, snapshot: impl FnOnce() -> WalletRecord) -> Result<(), WalletError> {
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
        let path = file.path.clone();
        let write = tollgate_runtime::spawn_blocking(move || {
            files::save(&file.path, Store::FORMAT, &record).map(|()| file.covered = covered)
        });
        let written = write
            .await
            .unwrap_or_else(|lost| Err(FileError::at(&path)(std::io::Error::from(lost))));
        let Err(error) = written.map_err(Arc::new) else { return Ok(()) };
        self.save_later();
        self.vouch(false);
        if !error.is_out_of_files() {
            self.failure.set(error.clone()).ok();
        }
        Err(error.into())
    }

    pub async fn failed(&self) -> WalletError {
        self.failure.wait().await.clone().into()
    }

    /// Removes the file. Later saves write nothing.
    pub async fn remove(&self) -> Result<(), FileError> {
        let Some(file) = &self.file else { return Ok(()) };
        let mut file = file.lock().await;
        file.covered = u64::MAX;
        match std::fs::remove_file(&file.path).map_err(FileError::at(&file.path)) {
            Err(error) if error.is_missing() => Ok(()),
            removed => removed,
        }
    }

    /// For changes that the ledger or a relay would tell again.
    pub fn save_later(&self) {
        self.unsaved.store(true, SeqCst);
    }

    pub fn has_unsaved_changes(&self) -> bool {
        self.unsaved.load(SeqCst)
    }
}
