//! The receipts of the last few seconds, appended to a file as they come.
//!
//! The [store](super::store) is synced once a second. These files are never synced: they are for a process that
//! is killed, whose writes the kernel still has. A disk that hangs holds up the thread that writes.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tollgate_platform::files;
use tollgate_protocol::{NetworkId, Receipt, codec};

use super::claimed::highest;

/// How long one file is added to. The store has had its receipts long before the next has been.
const FILE_LIFE: Duration = Duration::from_secs(10);
/// A receipt that would wait longer for another's write is left to the store.
const LONGEST_WAIT: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(crate) struct Recent {
    current: PathBuf,
    former: PathBuf,
    file: Arc<Mutex<Option<File>>>,
}

impl Recent {
    pub fn new(data: &Path) -> Self {
        Self { current: data.join("recent"), former: data.join("recent.old"), file: Arc::default() }
    }

    /// Each channel's highest. A power cut may have left anything in the files, so signatures are checked.
    pub fn read(&self, network: NetworkId) -> Vec<Receipt> {
        let mut receipts = Vec::new();
        for content in [&self.former, &self.current].into_iter().flat_map(fs::read) {
            let mut rest = &content[..];
            receipts.extend(std::iter::from_fn(|| Receipt::deserialize(&mut rest).ok()));
        }
        let mut receipts = highest(receipts.into_iter());
        receipts.retain(|receipt| receipt.verify(network).is_ok());
        receipts
    }

    /// It is for the store to find that the disk has failed.
    pub fn add(&self, receipt: &Receipt) {
        if let Some(mut file) = self.file.try_lock_for(LONGEST_WAIT) {
            file.take_if(|file| file.write_all(&codec::encode(receipt)).is_err());
        }
    }

    /// Goes on to a new file, and drops the one before the last.
    pub fn begin_file(&self) {
        files::rename(&self.current, &self.former).ok();
        let file = files::open(&self.current, OpenOptions::new().create(true).append(true));
        *self.file.lock() = file.ok();
    }

    /// Does that from time to time, unless no receipt has come.
    pub async fn rotate(self) {
        loop {
            tokio::time::sleep(FILE_LIFE).await;
            let this = self.clone();
            let rotate = move || {
                let is_empty = fs::metadata(&this.current).is_ok_and(|file| file.len() == 0);
                if !is_empty || this.file.lock().is_none() {
                    this.begin_file();
                }
            };
            tollgate_runtime::spawn_blocking(rotate).await.ok();
        }
    }

    /// Removes the files, once the store has all that is in them.
    pub fn clear(&self) {
        files::remove(&self.former).ok();
        files::remove(&self.current).ok();
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{ByteCount, SecretKey};

    use super::*;

    const NETWORK: NetworkId = NetworkId([0; 32]);

    fn receipt(channel: u8, total: u64) -> Receipt {
        *Receipt::sign(NETWORK, &SecretKey::from_seed([channel; 32]), ByteCount(total))
    }

    /// One run of a relay that takes these receipts.
    fn run(recent: &Recent, receipts: &[Receipt]) {
        recent.begin_file();
        receipts.iter().for_each(|receipt| recent.add(receipt));
    }

    #[test]
    fn a_torn_or_garbled_receipt_hides_no_other_channels_and_old_files_go() {
        let folder = tempfile::tempdir().unwrap();
        let recent = Recent::new(folder.path());
        let garbled = Receipt { total: ByteCount(9), ..receipt(2, 1) };
        run(&recent, &[receipt(1, 5), garbled, receipt(1, 7)]);
        files::append(&recent.current, &[0; 30]).unwrap();
        run(&recent, &[receipt(3, 1)]);
        assert_eq!(recent.read(NETWORK), highest([receipt(1, 7), receipt(3, 1)].into_iter()));
        run(&recent, &[receipt(3, 2)]);
        assert_eq!(recent.read(NETWORK), [receipt(3, 2)]);
    }

    /// Open: see `journal/bugs/bug-record5-2-stalled-disk.md`. A pipe that nobody reads stands for the disk.
    #[cfg(unix)]
    #[test]
    #[should_panic(expected = "the disk has held up the sessions")]
    fn a_disk_that_hangs_holds_up_no_session() {
        use std::sync::mpsc::{RecvTimeoutError, channel};
        let (_unread, disk) = std::io::pipe().unwrap();
        let recent = Recent::new(Path::new("unused"));
        *recent.file.lock() = Some(std::os::fd::OwnedFd::from(disk).into());
        let (done, is_done) = channel();
        std::thread::spawn(move || {
            let receipt = receipt(1, 1);
            (0..2_000).for_each(|_| recent.add(&receipt));
            done.send(()).ok();
        });
        let outcome = is_done.recv_timeout(Duration::from_secs(5));
        assert!(outcome != Err(RecvTimeoutError::Timeout), "the disk has held up the sessions");
        outcome.unwrap();
    }
}
