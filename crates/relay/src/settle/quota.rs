//! Keeps the month's count at or above the ledger's, so that an old or empty disk brings no new quota.
//!
//! The relay carries on meanwhile. The ledger knows only what was signed for, so the rest of a lost count
//! stays lost.
//!
//! It also makes the quota last until the held pay has been paid, since a relay that rests gets no score.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::{ByteCount, Epoch, Rate, RelayId, Timestamp};
use tollgate_uplink::{Backoff, CallError, Uplink};

use super::{Earnings, ledger_time};
use crate::hours::month_start;
use crate::overview::Sources;
use crate::schedule::Limits;
use crate::status::Status;

const TICK: Duration = Duration::from_secs(1);
/// Between passes over the missing rows, of which there can be a month's.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
const NO_ROW: [RpcError; 2] = [RpcError::NotFound, RpcError::Pruned];

/// Slows users down whenever the rest of the quota is needed to stay measured until the relay is paid.
pub(crate) async fn pace(quota: ByteCount, relay: Arc<Sources>) {
    loop {
        relay.earnings.count_carried();
        let (statement, row, used) = relay.sessions.with(|sessions| {
            let accounts = relay.earnings.accounts.lock();
            let row = accounts.epochs().back().and_then(|record| record.payout);
            (accounts.statement(&sessions.claims), row, accounts.carried_this_month())
        });
        let unpaid = statement.unsaved_bytes + statement.settling_bytes + statement.held_bytes;
        let uncovered =
            unpaid.saturating_sub(row.map_or(ByteCount::ZERO, |row| row.spare_cap_bytes));
        let rate = row.and_then(|row| row.capacity_bps).unwrap_or(*relay.claim.borrow());
        relay.scheduler.change_limits(|limits| {
            let is_short = is_short(quota.saturating_sub(used), uncovered, limits.limit);
            limits.paying_off = is_short.then_some(rate);
        });
        sleep(TICK).await;
    }
}

/// Whether only just enough is `left` to pay off what no cap has covered. Slowed users and probes take
/// under 1/6 as much as is paid off meanwhile. The rest of 1/4 is slack, as are 2 ticks at the `limit`.
fn is_short(left: ByteCount, uncovered: ByteCount, limit: Rate) -> bool {
    let left = left.saturating_sub(limit.over_ms(2 * TICK.as_millis() as u64));
    left.0 <= 2 * (uncovered.0 / Limits::PAYING_OFF_DIVISOR)
}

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

#[cfg(test)]
mod tests {
    use tollgate_protocol::Params;

    use super::*;
    use crate::Config;

    /// A month, by the second, of a relay whose users take all that they can. It returns the percentages of
    /// the quota that are paid, left held, and carried before users are first slowed.
    fn month(quota_gb: u64, claim_mbps: f64) -> [u64; 3] {
        let config = Config { monthly_quota_gb: Some(quota_gb), claim_mbps, ..Config::default() };
        let quota = config.quota().unwrap().0;
        let cap = config.claim_within_quota(&Params::for_epoch_ms(600_000)).over_ms(1_000).0;
        let (mut used, mut held, mut paid, mut at_full_speed) = (0, 0, 0, None);
        while used < quota {
            let mut carried = config.limit().over_ms(1_000).0;
            if is_short(ByteCount(quota - used), ByteCount(held), config.limit()) {
                at_full_speed.get_or_insert(used);
                carried = cap / Limits::PAYING_OFF_DIVISOR;
            }
            used += carried + cap / 100;
            paid += cap.min(held + carried);
            held = (held + carried).saturating_sub(cap);
        }
        [paid, held, at_full_speed.unwrap_or(used)].map(|bytes| bytes * 100 / quota)
    }

    #[test]
    fn however_fast_the_link_a_quota_lasts_until_it_has_been_paid() {
        for (quota_gb, claim_mbps) in [(2, 400.0), (100, 1000.0), (500, 50.0), (5000, 50.0)] {
            let [paid, held, at_full_speed] = month(quota_gb, claim_mbps);
            assert!(paid >= 98 && held == 0, "{paid}% of {quota_gb} GB is paid, and {held}% held");
            assert!(at_full_speed >= 75);
        }
    }

    // An open bug: journal/bug-n142-quota-is-never-paid.md.
    #[test]
    #[should_panic(expected = "users are slowed after")]
    fn users_get_the_full_speed_for_all_of_a_quota_that_probes_leave() {
        let [_, _, at_full_speed] = month(100, 1000.0);
        assert!(at_full_speed >= 90, "users are slowed after {at_full_speed}% of the quota");
    }
}
