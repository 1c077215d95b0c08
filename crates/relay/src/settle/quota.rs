//! Keeps the month's count at or above the ledger's, so that an old or empty disk brings no new quota.
//!
//! The relay carries on meanwhile. The ledger knows only what was signed for, so the rest of a lost count
//! stays lost.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::{ByteCount, Epoch, RelayId, Timestamp};
use tollgate_uplink::{Backoff, CallError, Uplink};

use super::{Earnings, ledger_time};
use crate::hours::month_start;
use crate::status::Status;

const TICK: Duration = Duration::from_secs(1);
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
    let epoch_ms = uplink.network().params().epoch_ms;
    loop {
        let carried_since = earnings.count_carried() - carried_before;
        let time = ledger_time(&uplink);
        let month = month_start(time.now).unwrap_or(Timestamp(0));
        // An outage stretches an epoch, so this may be too early.
        let epochs = time.epoch_ends.ms_since(month) / epoch_ms;
        let mut first = Epoch(time.epoch.next().0.saturating_sub(epochs));
        if is_new {
            first = first.max(started);
        }
        let Some(epoch) = earnings.accounts.lock().next_for_quota(first) else {
            earnings.accounts.lock().count_unsettled_for_quota(first);
            sleep(TICK).await;
            continue;
        };
        let row = signed_in(epoch, id, &uplink, &earnings).await;
        let row = row.filter(|(_, end)| end.ms_since(month) >= epoch_ms);
        // What this run has carried is in no row from before it.
        let besides = if epoch < started { carried_since } else { ByteCount::ZERO };
        earnings.accounts.lock().count_row_for_quota(epoch, row.map(|(signed, _)| signed), besides);
    }
}

/// What was signed for in a settled epoch, and when it ended, if the relay has a row there.
async fn signed_in(
    epoch: Epoch,
    id: RelayId,
    uplink: &Uplink,
    earnings: &Earnings,
) -> Option<(ByteCount, Timestamp)> {
    if let Some(record) = earnings.accounts.lock().epochs().iter().rfind(|kept| kept.epoch == epoch)
    {
        return record.payout.map(|row| (row.signed_bytes, record.end_ms));
    }
    let mut backoff = Backoff::default();
    loop {
        match uplink.payout(epoch, id).await {
            Ok((row, summary)) => return Some((row.signed_bytes, summary.end_ms)),
            Err(CallError::Unanswered(error))
                if NO_ROW.contains(&error)
                    && uplink.is_denied(&Request::Payout(epoch, id), &NO_ROW).await =>
            {
                return None;
            }
            Err(_) => backoff.pause().await,
        }
    }
}
