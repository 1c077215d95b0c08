//! Keeps the month's count at or above the ledger's, so that an old or empty disk brings no new quota.
//!
//! The relay carries on meanwhile. The ledger knows only what was signed for, so the rest of a lost count
//! stays lost.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::{ByteCount, Epoch, RelayId, Timestamp};
use tollgate_uplink::{Backoff, CallError, Uplink};

use super::{Earnings, ledger_time};
use crate::hours::month_start;
use crate::status::Status;

const TICK: Duration = Duration::from_secs(1);
/// Between passes over the missing rows, of which there can be a month's.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
const NO_ROW: [RpcError; 2] = [RpcError::NotFound, RpcError::Pruned];

/// Adds up this month's rows, one at a time. It asks the ledger only for those that the accounts lack.
pub(crate) async fn recount(
    id: RelayId,
    uplink: Uplink,
    earnings: Arc<Earnings>,
    mut status: watch::Receiver<Status>,
) {
    let carried_before = earnings.count_carried();
    // A key that has never been used has no rows, and a month of questions would only load the validators.
    let is_fresh = earnings.accounts.lock().last_epoch().is_none();
    let is_new = is_fresh
        && uplink
            .account(id.account())
            .await
            .is_ok_and(|state| state.next_nonce == 0 && state.bonds.is_empty());
    if status.wait_for(|status| status.has_heard_ledger).await.is_err() {
        return;
    }
    let started = ledger_time(&uplink).epoch;
    let since_start = Mutex::default();
    let recount = Recount { id, uplink, earnings, started, carried_before, since_start };
    tokio::join!(recount.follow_rows(is_new), recount.ask_for_missing_rows());
}

struct Recount {
    id: RelayId,
    uplink: Uplink,
    earnings: Arc<Earnings>,
    /// The epoch in which this run began, and what the accounts had as carried then.
    started: Epoch,
    carried_before: ByteCount,
    /// What is signed for in the rows that have been counted from `started` on.
    since_start: Mutex<ByteCount>,
}

/// What was signed for in a settled epoch, and when that epoch ended.
type Row = (ByteCount, Timestamp);

/// More validators than may lie deny a row, but not all of those say that there never was one.
struct Pruned;

impl Recount {
    async fn follow_rows(&self, is_new: bool) {
        let accounts = &self.earnings.accounts;
        loop {
            let time = ledger_time(&self.uplink);
            // An outage stretches an epoch, so this may be too early.
            let epochs = time.epoch_ends.ms_since(self.month()) / self.epoch_ms();
            let mut first = Epoch(time.epoch.next().0.saturating_sub(epochs));
            if is_new {
                first = first.max(self.started);
            }
            // This also moves the accounts on to a new month.
            self.earnings.count_carried();
            let Some(epoch) = accounts.lock().next_for_quota(first) else {
                accounts.lock().count_unsettled_for_quota(first);
                sleep(TICK).await;
                continue;
            };
            match self.row(epoch).await {
                Ok(row) => self.count(epoch, row),
                Err(Pruned) => accounts.lock().postpone_row_for_quota(epoch),
            }
        }
    }

    /// Each operator chooses how much history to keep, so a row is gone only when every validator says so.
    async fn ask_for_missing_rows(&self) {
        let new_backoff = || Backoff::between(TICK, LONGEST_PAUSE);
        let mut backoff = new_backoff();
        loop {
            let missing = self.earnings.accounts.lock().missing_rows().clone();
            if missing.is_empty() {
                backoff = new_backoff();
            }
            // Validators prune the oldest first.
            for epoch in missing.into_iter().rev() {
                let request = Request::Payout(epoch, self.id);
                if let Ok((row, summary)) = self.uplink.payout(epoch, self.id).await {
                    self.count(epoch, Some((row.signed_bytes, summary.end_ms)));
                } else if self.uplink.is_denied_by_all(&request, &NO_ROW).await {
                    self.count(epoch, None);
                }
            }
            backoff.pause().await;
        }
    }

    fn count(&self, epoch: Epoch, row: Option<Row>) {
        let carried = self.earnings.count_carried() - self.carried_before;
        let row = row.filter(|(_, end)| end.ms_since(self.month()) >= self.epoch_ms());
        let signed = row.map(|(signed, _)| signed);
        let mut since_start = self.since_start.lock();
        // What this run has carried is in no row from before it.
        let besides = if epoch < self.started {
            carried.saturating_sub(*since_start)
        } else {
            *since_start += signed.unwrap_or_default();
            ByteCount::ZERO
        };
        self.earnings.accounts.lock().count_row_for_quota(epoch, signed, besides);
    }

    async fn row(&self, epoch: Epoch) -> Result<Option<Row>, Pruned> {
        if let Some(record) =
            self.earnings.accounts.lock().epochs().iter().rfind(|kept| kept.epoch == epoch)
            // The accounts go on without a row that is denied. Only this run's bytes are counted anyway.
            && (record.payout.is_some() || epoch > self.started)
        {
            return Ok(record.payout.map(|row| (row.signed_bytes, record.end_ms)));
        }
        let request = Request::Payout(epoch, self.id);
        let mut backoff = Backoff::default();
        loop {
            match self.uplink.payout(epoch, self.id).await {
                Ok((row, summary)) => return Ok(Some((row.signed_bytes, summary.end_ms))),
                Err(CallError::Unanswered(error)) if NO_ROW.contains(&error) => {
                    if error == RpcError::NotFound
                        && self.uplink.is_denied(&request, &[error]).await
                    {
                        return Ok(None);
                    } else if self.uplink.is_denied(&request, &NO_ROW).await {
                        return Err(Pruned);
                    }
                }
                Err(_) => {}
            }
            backoff.pause().await;
        }
    }

    fn month(&self) -> Timestamp {
        month_start(ledger_time(&self.uplink).now).unwrap_or(Timestamp(0))
    }

    fn epoch_ms(&self) -> u64 {
        self.uplink.network().params().epoch_ms
    }
}
