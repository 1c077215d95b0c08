//! What one user is waiting for. It goes into the record when the user gives up on a relay, so that
//! the cause can be traced: a transfer's seed names it in the origins' log too.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::origin::Transfer;

/// One user's transfers, and how promptly its own thread has been running.
#[derive(Debug, Default)]
pub struct ActiveTransfers {
    transfers: Mutex<BTreeMap<u64, Progress>>,
    /// When the thread is next due to wake.
    due: Mutex<Option<Instant>>,
    /// When it was last held up, and for how long.
    held_up: Mutex<Option<(Instant, Duration)>>,
}

/// Takes its transfer off the list when it is dropped.
#[derive(Debug)]
pub struct Listed<'a>(&'a ActiveTransfers, u64);

#[derive(Debug)]
struct Progress {
    transfer: Transfer,
    began: Instant,
    received: usize,
}

impl ActiveTransfers {
    const PULSE: Duration = Duration::from_secs(1);

    /// Lists a transfer whose stream is open.
    pub fn begin(&self, transfer: Transfer) -> Listed<'_> {
        let progress = Progress { transfer, began: Instant::now(), received: 0 };
        self.transfers.lock().insert(transfer.seed, progress);
        Listed(self, transfer.seed)
    }

    /// Runs for ever on the user's thread, and notes when that is kept waiting.
    pub async fn take_pulse(&self) {
        loop {
            let due = *self.due.lock().insert(Instant::now() + Self::PULSE);
            sleep(Self::PULSE).await;
            if due.elapsed() > Self::PULSE / 2 {
                *self.held_up.lock() = Some((Instant::now(), due.elapsed()));
            }
        }
    }
}

impl fmt::Display for ActiveTransfers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let late = self.due.lock().map_or(Duration::ZERO, |due| due.elapsed());
        write!(f, "its thread is {late:.1?} late")?;
        if let Some((at, length)) = *self.held_up.lock() {
            write!(f, ", and was {length:.1?} late {:.1?} ago", at.elapsed())?;
        }
        self.transfers.lock().values().try_for_each(|Progress { transfer, began, received }| {
            write!(f, "; {transfer} has had {received} in {:.1?}", began.elapsed())
        })
    }
}

impl Listed<'_> {
    /// So many more bytes have come.
    pub fn received(&self, bytes: usize) {
        self.0.transfers.lock().entry(self.1).and_modify(|progress| progress.received += bytes);
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.transfers.lock().remove(&self.1);
    }
}
