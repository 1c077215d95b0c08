//! A relay's data folder: the [`ReceiptLog`], two files that are replaced whole, and the [`Claimed`] receipts.
//!
//! The log, `receipts`, is the only one that holds money. `channels` and `accounts` are written when receipts have
//! been acknowledged, and before the log is compacted to drop them. Each write has a serial number, and `channels`
//! has a copy of the log's snapshot, so a crash between the two loses nothing.
//!
//! A damaged file is set aside, and the relay carries on: `channels` has older copies of the receipts, clients resend
//! their newest, and the ledger has the rest. A file of another network or relay is refused, and left as it is.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tollgate_platform::files::{self, FileError, FolderLock, Problem};
use tollgate_protocol::{ByteCount, Checkpoint, Epoch, NetworkId, Receipt, RelayId};
use tollgate_session::relay::StoredChannel;

use super::accounts::Carried;
use super::claimed::{Claimed, highest};
use super::format1::OldAccounts;
use super::receipt_log::{Content, ReceiptLog};
use super::{Accounts, Unsaved, reserve};

const FORMAT: u32 = 8;
const ACCOUNTS_FORMAT: u32 = 9;
/// Where a99c1319 appended each receipt, between its writes of `receipts`.
const RECENT_FILES: [&str; 2] = ["recent.old", "recent"];

/// Whose files they are. Each begins with this. A network keeps its id through a restart.
pub(super) type Owner = (NetworkId, RelayId);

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

    /// Each channel's last claim in `unsaved`, raised by those of the `recent` receipts that came after the last write.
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

/// One write to the disk.
pub(crate) enum Write {
    /// Adds claims to the log, which must [allow that](Store::can_append).
    Append { changed: Vec<Unsaved>, sync: bool },
    /// Compacts the log, and syncs.
    Whole { unsaved: Vec<Unsaved>, archive: Option<Box<Archive>> },
}

#[derive(Clone)]
pub(crate) struct Store {
    folder: PathBuf,
    owner: Owner,
    claimed: Claimed,
    log: Arc<Mutex<ReceiptLog>>,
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
        let log = Arc::new(Mutex::new(ReceiptLog::new(folder.join("receipts"))));
        let mut store =
            Self { folder: folder.to_owned(), owner, claimed, log, serial: 0, _lock: lock };
        let (checkpoint, channels, (copy_serial, copy)): (_, _, Receipts) =
            store.load("channels")?.unwrap_or_default();
        let accounts = store.load_accounts()?.unwrap_or_default();
        let mut archive = Archive { checkpoint, channels, accounts, ..Archive::default() };
        let log = store.load_log()?;
        archive.accounts.recover_carried(log.as_ref().map(|log| log.carried).unwrap_or_default());
        let mut unsaved = match &log {
            Some(log) if log.serial <= copy_serial => copy,
            Some(log) if log.is_whole => Vec::new(),
            _ => archive.receipts(),
        };
        store.serial = log.as_ref().map_or(0, |log| log.serial).max(copy_serial);
        for (serial, claim) in log.into_iter().flat_map(|log| log.records) {
            if serial > copy_serial {
                unsaved.push(claim);
                store.serial = store.serial.max(serial);
            }
        }
        let unsaved = archive.with_recent(unsaved, store.load_recent());
        Ok((store, unsaved, archive))
    }

    /// Sets room aside on the disk for a last write of the log. It blocks.
    pub fn hold_reserve(&self) -> Result<(), FileError> {
        reserve::hold(&self.folder)
    }

    /// Gives that room up.
    pub async fn free_reserve(&self) {
        let store = self.clone();
        tollgate_runtime::spawn_blocking(move || reserve::free(&store.folder)).await.ok();
    }

    /// False until the log has been compacted in this run, and after a write that failed.
    pub fn can_append(&self) -> bool {
        self.log.lock().can_append()
    }

    pub async fn save(&mut self, write: Write, carried: Carried) -> Result<(), FileError> {
        self.serial += 1;
        let store = self.clone();
        let written = tollgate_runtime::spawn_blocking(move || store.write(write, carried)).await;
        written.map_err(|error| FileError::at(&self.folder)(std::io::Error::from(error)))?
    }

    fn write(&self, write: Write, carried: Carried) -> Result<(), FileError> {
        let Self { owner, serial, .. } = *self;
        let path = |name| self.folder.join(name);
        let mut log = self.log.lock();
        match write {
            Write::Append { changed, sync } => {
                log.append(serial, carried, &changed)?;
                if sync {
                    log.sync()?;
                }
            }
            Write::Whole { unsaved, archive } => {
                if let Some(archive) = archive {
                    let Archive { checkpoint, channels, accounts, acknowledged } = *archive;
                    self.claimed.add(&acknowledged)?;
                    let channels = (owner, checkpoint, channels, (serial, &unsaved));
                    files::save(&path("channels"), FORMAT, &channels)?;
                    files::save(&path("accounts"), ACCOUNTS_FORMAT, &(owner, accounts))?;
                }
                log.compact(owner, serial, carried, &unsaved)?;
                for name in RECENT_FILES {
                    files::remove(&path(name)).ok();
                }
            }
        }
        Ok(())
    }

    fn load_log(&self) -> Result<Option<Content>, FileError> {
        if let Some(log) = ReceiptLog::read(&self.folder.join("receipts"))? {
            log.owner.map_or(Ok(()), |owner| self.check_owner(owner))?;
            return Ok(Some(log));
        }
        let snapshot = self.load::<Receipts>("receipts")?;
        Ok(snapshot.map(|(serial, unsaved)| {
            let records = unsaved.into_iter().map(|claim| (serial, claim)).collect();
            Content {
                owner: Some(self.owner),
                serial,
                records,
                carried: Carried::default(),
                is_whole: true,
            }
        }))
    }

    /// Each channel's highest. Those files were never synced, so signatures are checked.
    fn load_recent(&self) -> Vec<Receipt> {
        let mut receipts = Vec::new();
        for content in RECENT_FILES.iter().flat_map(|name| std::fs::read(self.folder.join(name))) {
            let mut rest = &content[..];
            receipts.extend(std::iter::from_fn(|| Receipt::deserialize(&mut rest).ok()));
        }
        highest(receipts.into_iter().filter(|receipt| receipt.verify(self.owner.0).is_ok()))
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
            loaded => {
                let Some((owner, content)) = loaded? else { return Ok(None) };
                self.check_owner(owner)?;
                Ok(Some(content))
            }
        }
    }

    fn check_owner(&self, owner: Owner) -> Result<(), FileError> {
        if owner == self.owner {
            return Ok(());
        }
        let whose = if owner.0 == self.owner.0 { "relay's key" } else { "network" };
        Err(FileError::at(&self.folder)(Problem::Invalid(format!(
            "this folder belongs to another {whose}; set `data` to a new one"
        ))))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tollgate_protocol::{Params, SecretKey, codec};

    use super::*;

    const OWNER: Owner = (NetworkId([0; 32]), RelayId([1; 32]));

    fn claim(channel: u8, total: u64) -> Unsaved {
        let key = SecretKey::from_seed([channel; 32]);
        Archive::default().claim(*Receipt::sign(OWNER.0, &key, ByteCount(total)))
    }

    /// The store, and the totals of the receipts that it has found, lowest first.
    fn open(folder: &Path) -> (Store, Vec<u64>) {
        let claimed = Claimed::new(folder, &Params::for_epoch_ms(600_000));
        let (store, unsaved, _) = Store::open(folder, OWNER, claimed).unwrap();
        let mut totals = Vec::from_iter(unsaved.iter().map(|claim| claim.receipt.unwrap().total.0));
        totals.sort_unstable();
        (store, totals)
    }

    fn archive(unsaved: &[Unsaved]) -> Write {
        Write::Whole { unsaved: unsaved.to_vec(), archive: Some(Box::default()) }
    }

    fn append(claim: Unsaved) -> Write {
        Write::Append { changed: vec![claim], sync: true }
    }

    #[tokio::test]
    async fn a_torn_or_garbled_record_hides_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("receipts");
        let (mut store, _) = open(folder.path());
        store.save(archive(&[claim(1, 10)]), Carried::default()).await.unwrap();
        let mut ends = Vec::new();
        for claim in [claim(2, 20), claim(1, 30), claim(3, 40)] {
            store.save(append(claim), Carried::default()).await.unwrap();
            ends.push(fs::read(&path).unwrap().len());
        }
        drop(store);
        let whole = fs::read(&path).unwrap();
        assert_eq!(open(folder.path()).1, [20, 30, 40]);
        for place in ends[0]..ends[1] {
            let mut garbled = whole.clone();
            garbled[place] ^= 1;
            fs::write(&path, garbled).unwrap();
            assert_eq!(open(folder.path()).1, [10, 20, 40]);
            fs::write(&path, &whole[..place]).unwrap();
            assert_eq!(open(folder.path()).1, [10, 20]);
        }
        assert!(!open(folder.path()).0.can_append(), "a record would follow half of another");
    }

    #[tokio::test]
    async fn a_garbled_header_hides_no_record() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("receipts");
        let (mut store, _) = open(folder.path());
        store.save(archive(&[claim(1, 10), claim(2, 20)]), Carried::default()).await.unwrap();
        store.save(append(claim(1, 30)), Carried::default()).await.unwrap();
        store.save(append(claim(3, 40)), Carried::default()).await.unwrap();
        drop(store);
        let whole = fs::read(&path).unwrap();
        for place in 0..whole.len() / 5 {
            let mut garbled = whole.clone();
            garbled[place] ^= 1;
            fs::write(&path, garbled).unwrap();
            assert_eq!(open(folder.path()).1, [20, 30, 40], "byte {place}");
        }
    }

    #[tokio::test]
    async fn compacting_drops_acknowledged_receipts_and_an_empty_log_is_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("receipts");
        let (mut store, _) = open(folder.path());
        store.save(archive(&[claim(1, 10)]), Carried::default()).await.unwrap();
        store.save(archive(&[]), Carried::default()).await.unwrap();
        let empty = fs::read(&path).unwrap();
        store.save(archive(&[]), Carried::default()).await.unwrap();
        assert_eq!(fs::read(&path).unwrap(), empty);
        store.save(append(claim(2, 20)), Carried::default()).await.unwrap();
        drop(store);
        assert_eq!(open(folder.path()).1, [20]);
    }

    #[tokio::test]
    async fn a_kill_leaves_the_count_of_what_was_carried_no_older_than_the_receipts() {
        let folder = tempfile::tempdir().unwrap();
        let carried = |all, in_month| Carried {
            all: ByteCount(all),
            month: ((2027, 1), ByteCount(in_month)),
        };
        let reopen = || {
            let claimed = Claimed::new(folder.path(), &Params::for_epoch_ms(600_000));
            let (store, _, archive) = Store::open(folder.path(), OWNER, claimed).unwrap();
            (store, archive.accounts.carried())
        };
        let (mut store, _) = reopen();
        store.save(archive(&[]), Carried::default()).await.unwrap();
        store.save(append(claim(1, 10)), carried(12, 2)).await.unwrap();
        store.save(append(claim(1, 20)), carried(22, 12)).await.unwrap();
        drop(store);
        let (mut store, found) = reopen();
        assert_eq!(found, carried(22, 12));
        // The log is compacted before the accounts are next written.
        store
            .save(Write::Whole { unsaved: vec![claim(1, 20)], archive: None }, found)
            .await
            .unwrap();
        drop(store);
        assert_eq!(reopen().1, found);
    }

    #[tokio::test]
    async fn an_append_that_fails_loses_no_earlier_one() {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, _) = open(folder.path());
        store.save(archive(&[]), Carried::default()).await.unwrap();
        store.save(append(claim(1, 10)), Carried::default()).await.unwrap();
        let path = folder.path().join("receipts");
        let aside = folder.path().join("aside");
        fs::rename(&path, &aside).unwrap();
        fs::create_dir(&path).unwrap();
        assert!(store.save(append(claim(1, 20)), Carried::default()).await.is_err());
        assert!(!store.can_append());
        fs::remove_dir(&path).unwrap();
        fs::rename(&aside, &path).unwrap();
        drop(store);
        assert_eq!(open(folder.path()).1, [10]);
    }

    #[tokio::test]
    async fn the_snapshot_and_recent_files_of_earlier_releases_go_into_the_log() {
        let folder = tempfile::tempdir().unwrap();
        let snapshot: Receipts = (7, vec![claim(1, 10), claim(2, 20)]);
        files::save(&folder.path().join("receipts"), 8, &(OWNER, snapshot)).unwrap();
        let [newer, other] = [claim(1, 30), claim(3, 40)].map(|claim| claim.receipt.unwrap());
        let garbled = Receipt { total: ByteCount(99), ..newer };
        fs::write(folder.path().join("recent.old"), codec::encode(&(newer, garbled))).unwrap();
        fs::write(folder.path().join("recent"), codec::encode(&(other, [0u8; 30]))).unwrap();
        let (mut store, totals) = open(folder.path());
        assert_eq!(totals, [20, 30, 40]);
        store.save(archive(&[claim(3, 40)]), Carried::default()).await.unwrap();
        drop(store);
        assert_eq!(open(folder.path()).1, [40]);
    }
}
