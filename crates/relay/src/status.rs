//! Whether a relay is working, and whether it can reach the ledger.

use tokio::sync::watch;
use tollgate_protocol::Rate;

use crate::DrainReason;

/// Every connection is woken when this changes, so it holds only what seldom does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Status {
    /// Why it takes no new streams, if it does not.
    pub drain_reason: Option<DrainReason>,
    /// The time for draining is over.
    pub is_shut: bool,
    /// The ledger has answered this process at least once.
    pub has_heard_ledger: bool,
    /// It answered the last time that it was asked.
    pub is_ledger_reachable: bool,
    /// A write to the data folder has failed, so the relay carries nothing more.
    pub has_disk_failed: bool,
    /// What it claims just now in place of its usual claim, if it is [probed on demand](crate::settle::quota).
    pub claim_on_demand: Option<Rate>,
}

/// Changes the status, and wakes its watchers if that made a difference.
pub(crate) fn change(status: &watch::Sender<Status>, change: impl FnOnce(&mut Status)) {
    status.send_if_modified(|status| {
        let before = *status;
        change(status);
        *status != before
    });
}
