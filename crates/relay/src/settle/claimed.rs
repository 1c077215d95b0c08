//! Receipts that the ledger has acknowledged, kept in case it goes back.
//!
//! There is a file for each epoch, with each channel's highest receipt of that epoch.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::sleep;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::{
    Checkpoint, Claims, Epoch, Params, Receipt, SecretKey, Signed, Transaction, TxResult,
};
use tollgate_uplink::{Backoff, CallError, Uplink};

use super::claims::submit_claims;

const FORMAT: u32 = 1;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Between tries at a file that cannot be read.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A restart from a backup opens claim windows again, so receipts outlast theirs by this many epochs. That is 90 days
/// at the default length.
const OLDEST_BACKUP_EPOCHS: u64 = 90 * 144;

#[derive(Clone)]
pub(crate) struct Claimed {
    folder: PathBuf,
    /// No channel takes a receipt this many epochs after it took another.
    window_epochs: u64,
}

impl Claimed {
    pub fn new(data: &Path, params: &Params) -> Self {
        Self {
            folder: data.join("claimed"),
            window_epochs: params.channel_epochs + params.claim_epochs + 1,
        }
    }

    /// Adds receipts, by the epoch in which they were saved. It blocks.
    pub fn add(&self, acknowledged: &BTreeMap<Epoch, Vec<Receipt>>) -> Result<(), FileError> {
        for (epoch, receipts) in acknowledged {
            let path = self.folder.join(epoch.0.to_string());
            if !path.exists() {
                files::create_folder(&self.folder)?;
                let kept_epochs = self.window_epochs + OLDEST_BACKUP_EPOCHS;
                for (_, old) in self.files()?.filter(|(old, _)| old.plus(kept_epochs) < *epoch) {
                    fs::remove_file(&old).map_err(FileError::at(&old))?;
                }
            }
            let kept = read(&path)?.into_iter().chain(receipts.iter().copied());
            files::save(&path, FORMAT, &highest(kept))?;
        }
        Ok(())
    }

    /// Claims them again whenever the ledger may have lost some. A receipt that it still has changes nothing.
    pub async fn claim_after_losses(self, key: SecretKey, uplink: Uplink) {
        let mut made_good = 0;
        // What is still to be read for those losses: these files, or else all that are near.
        let mut unread = Some(Vec::new());
        let mut backoff = Backoff::between(LOOK_EVERY, LONGEST_PAUSE);
        loop {
            sleep(LOOK_EVERY).await;
            let losses = uplink.possible_losses();
            if std::mem::replace(&mut made_good, losses) != losses {
                unread = None;
                backoff = Backoff::between(LOOK_EVERY, LONGEST_PAUSE);
            }
            if unread.as_ref().is_some_and(Vec::is_empty) {
                continue;
            }
            let Some(Checkpoint { epoch, .. }) = uplink.latest() else { continue };
            let this = self.clone();
            let paths = unread.clone();
            let read = move || paths.map_or_else(|| this.files_near(epoch), Ok).map(read_all);
            let Ok(read) = tollgate_runtime::spawn_blocking(read).await else { continue };
            let failures = match read {
                Ok((receipts, failures)) => {
                    claim_all(&key, &uplink, &receipts).await;
                    unread = Some(failures.iter().map(|failure| failure.path.clone()).collect());
                    failures
                }
                Err(failure) => vec![failure],
            };
            if let Some(failure) = failures.first() {
                tracing::warn!("{failure}; its old receipts will be claimed once it can be read");
                backoff.pause().await;
            }
        }
    }

    /// Those with channels that a ledger in this epoch may have. Later files are from epochs that a loss has undone.
    fn files_near(&self, epoch: Epoch) -> Result<Vec<PathBuf>, FileError> {
        let near =
            self.files()?.filter(|(saved, _)| saved.0.abs_diff(epoch.0) <= self.window_epochs);
        Ok(near.map(|(_, path)| path).collect())
    }

    fn files(&self) -> Result<impl Iterator<Item = (Epoch, PathBuf)>, FileError> {
        let entries: Vec<_> = match fs::read_dir(&self.folder).and_then(Iterator::collect) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            listed => listed.map_err(FileError::at(&self.folder))?,
        };
        Ok(entries.into_iter().filter_map(|entry: fs::DirEntry| {
            Some((Epoch(entry.file_name().to_str()?.parse().ok()?), entry.path()))
        }))
    }
}

/// The highest receipts in the files that can be read, and what is wrong with the others.
fn read_all(paths: Vec<PathBuf>) -> (Vec<Receipt>, Vec<FileError>) {
    let mut failures = Vec::new();
    let files = paths.iter().filter_map(|path| read(path).map_err(|it| failures.push(it)).ok());
    (highest(files.flatten()), failures)
}

async fn claim_all(key: &SecretKey, uplink: &Uplink, receipts: &[Receipt]) {
    let mut refused = 0;
    for batch in receipts.chunks(Transaction::MAX_ITEMS) {
        refused += claim(key, uplink, batch).await;
    }
    tracing::info!(receipts = receipts.len(), refused, "old receipts were claimed again");
}

/// Returns how many the ledger refused, because their channels are closed or were lost.
async fn claim(key: &SecretKey, uplink: &Uplink, receipts: &[Receipt]) -> usize {
    let claims = Claims { receipts: receipts.to_vec(), close: Vec::new() };
    let claims = Transaction::Claims(Signed::new(uplink.network().id(), key, claims));
    let mut backoff = Backoff::between(LOOK_EVERY, 10 * LOOK_EVERY);
    loop {
        match submit_claims(uplink, claims.clone()).await.map(|answer| answer.result) {
            Ok(TxResult::Saved { refused, .. }) => return refused.len(),
            Ok(_) | Err(CallError::Refused(_)) => return receipts.len(),
            Err(_) => backoff.pause().await,
        }
    }
}

/// A damaged file counts as empty, since the ledger has what was in it.
fn read(path: &Path) -> Result<Vec<Receipt>, FileError> {
    match files::load(path, FORMAT) {
        Err(FileError { problem: Problem::Damaged, .. }) => Ok(Vec::new()),
        loaded => Ok(loaded?.unwrap_or_default()),
    }
}

pub(super) fn highest(receipts: impl Iterator<Item = Receipt>) -> Vec<Receipt> {
    let mut by_channel = BTreeMap::new();
    for receipt in receipts {
        let kept = by_channel.entry(receipt.channel).or_insert(receipt);
        if receipt.total > kept.total {
            *kept = receipt;
        }
    }
    by_channel.into_values().collect()
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{ByteCount, NetworkId};

    use super::*;

    impl Claimed {
        fn claimable_in(&self, epoch: Epoch) -> Result<Vec<Receipt>, FileError> {
            Ok(read_all(self.files_near(epoch)?).0)
        }
    }

    #[test]
    fn a_folder_that_cannot_be_listed_does_not_pass_for_an_empty_one() {
        let folder = tempfile::tempdir().unwrap();
        let claimed = Claimed::new(folder.path(), &Params::for_epoch_ms(600_000));
        assert!(claimed.claimable_in(Epoch(0)).unwrap().is_empty());
        fs::write(&claimed.folder, "").unwrap();
        assert!(claimed.claimable_in(Epoch(0)).is_err());
    }

    #[test]
    fn a_channels_highest_receipt_is_kept_until_its_claim_window_has_ended() {
        let folder = tempfile::tempdir().unwrap();
        let params = Params::for_epoch_ms(600_000);
        let claimed = Claimed::new(folder.path(), &params);
        let add = |epoch, channel, total| {
            let key = SecretKey::from_seed([channel; 32]);
            let receipt = *Receipt::sign(NetworkId([0; 32]), &key, ByteCount(total));
            claimed.add(&[(Epoch(epoch), vec![receipt])].into()).unwrap();
            claimed.claimable_in(Epoch(epoch)).unwrap().iter().map(|kept| kept.total.0).sum::<u64>()
        };
        assert_eq!([add(0, 1, 100), add(1, 1, 300), add(1, 1, 200)], [100, 300, 300]);
        let window = params.channel_epochs + params.claim_epochs;
        assert_eq!([add(2 + window, 2, 1), add(3 + window, 2, 2)], [301, 2]);
    }

    #[test]
    fn a_ledger_that_goes_back_for_months_is_given_the_receipts_of_the_channels_that_it_had() {
        let folder = tempfile::tempdir().unwrap();
        let params = Params::for_epoch_ms(600_000);
        let claimed = Claimed::new(folder.path(), &params);
        let add = |epoch, channel| {
            let key = SecretKey::from_seed([channel; 32]);
            let receipt = *Receipt::sign(NetworkId([0; 32]), &key, ByteCount(100));
            claimed.add(&[(epoch, vec![receipt])].into()).unwrap();
            receipt
        };
        let backup = Epoch(1_000);
        let last_chance = backup.plus(params.channel_epochs + params.claim_epochs);
        let undone = highest([add(backup, 1), add(last_chance, 2)].into_iter());
        add(backup.plus(90 * 144), 3);
        assert_eq!(claimed.claimable_in(backup).unwrap(), undone);

        add(backup.plus(100 * 144), 4);
        assert_eq!(claimed.files().unwrap().count(), 2, "the folder must not grow for ever");
    }

    /// Open: journal/bugs/bug-owners-8-old-backup-unpaid-channels.md.
    #[test]
    #[should_panic(expected = "the receipt is gone")]
    fn a_ledger_that_goes_back_for_100_days_is_given_its_receipts() {
        let folder = tempfile::tempdir().unwrap();
        let claimed = Claimed::new(folder.path(), &Params::for_epoch_ms(600_000));
        let receipt =
            *Receipt::sign(NetworkId([0; 32]), &SecretKey::from_seed([1; 32]), ByteCount(100));
        claimed.add(&[(Epoch(0), vec![receipt]), (Epoch(100 * 144), Vec::new())].into()).unwrap();
        assert_eq!(claimed.claimable_in(Epoch(0)).unwrap(), [receipt], "the receipt is gone");
    }
}
