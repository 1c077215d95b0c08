//! A relay's [`Accounts`], as its tasks share them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tollgate_protocol::{ByteCount, Epoch, Receipt};
use tollgate_uplink::Uplink;

use super::{Accounts, EpochRecord};

pub(crate) struct Earnings {
    pub accounts: Mutex<Accounts>,
    /// Bytes that streams have carried, and that the accounts do not have yet.
    pub carried: Arc<AtomicU64>,
    /// Likewise what was sent besides, which counts only against the quota.
    pub overhead: Arc<AtomicU64>,
    /// Receipts that the ledger has saved, by epoch, until they are on disk.
    pub acknowledged: Mutex<BTreeMap<Epoch, Vec<Receipt>>>,
    is_archive_due: AtomicBool,
    uplink: Uplink,
}

impl Earnings {
    pub fn new(accounts: Accounts, uplink: Uplink) -> Self {
        Self {
            accounts: Mutex::new(accounts),
            carried: Arc::default(),
            overhead: Arc::default(),
            acknowledged: Mutex::default(),
            is_archive_due: false.into(),
            uplink,
        }
    }

    /// The newest settled epoch that the relay has read.
    pub fn latest(&self) -> Option<EpochRecord> {
        self.accounts.lock().epochs().back().cloned()
    }

    /// Moves the bytes that streams have counted into the accounts, and returns their total.
    pub fn count_carried(&self) -> ByteCount {
        self.accounts.lock().handle_overhead(ByteCount(self.overhead.swap(0, Relaxed)));
        let bytes = ByteCount(self.carried.swap(0, Relaxed));
        // By the ledger's clock, since a machine's own may be years out in either direction.
        let month = self.uplink.now().and_then(crate::hours::month_of).unwrap_or_default();
        self.accounts.lock().handle_carried(bytes, month)
    }

    /// Has the accounts and the channels written at the disk's next tick.
    pub fn archive_soon(&self) {
        self.is_archive_due.store(true, Relaxed);
    }

    pub fn take_archive_request(&self) -> bool {
        self.is_archive_due.swap(false, Relaxed)
    }
}
