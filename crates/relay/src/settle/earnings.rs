//! A relay's [`Accounts`], as its tasks share them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tollgate_protocol::ByteCount;

use super::Accounts;

pub(crate) struct Earnings {
    pub accounts: Mutex<Accounts>,
    /// Bytes that streams have carried, and that the accounts do not have yet.
    pub carried: Arc<AtomicU64>,
    is_archive_due: AtomicBool,
}

impl Earnings {
    pub fn new(accounts: Accounts) -> Self {
        Self {
            accounts: Mutex::new(accounts),
            carried: Arc::default(),
            is_archive_due: false.into(),
        }
    }

    /// Moves the bytes that streams have counted into the accounts, and returns their total.
    pub fn count_carried(&self) -> ByteCount {
        let bytes = ByteCount(self.carried.swap(0, Relaxed));
        let today = crate::hours::now();
        self.accounts.lock().handle_carried(bytes, (today.year(), today.month()))
    }

    /// Has the accounts and the channels written at the disk's next tick.
    pub fn archive_soon(&self) {
        self.is_archive_due.store(true, Relaxed);
    }

    pub fn take_archive_request(&self) -> bool {
        self.is_archive_due.swap(false, Relaxed)
    }
}
