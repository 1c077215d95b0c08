//! Restores a relay's statement and its month's count from the ledger's totals.
//!
//! It reads them at each start, since its disk may be old or empty, and whenever it has missed a row or
//! counted less than the rows. It serves meanwhile. The ledger knows only what was signed for, so the rest of a
//! lost count stays lost.

use std::time::Duration;

use tokio::sync::Notify;
use tollgate_protocol::{ByteCount, RelayRecord, Timestamp};
use tollgate_uplink::Backoff;

use super::ledger_time;
use super::payouts::Payouts;
use crate::hours::month_start;

const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// Each read goes through the log, and a whole network of relays may be trying.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

impl Payouts {
    pub(super) async fn follow_totals(&self, missed_row: &Notify) {
        loop {
            let mut backoff = Backoff::between(FIRST_PAUSE, LONGEST_PAUSE);
            while !self.read_totals().await {
                backoff.pause().await;
            }
            missed_row.notified().await;
        }
    }

    async fn read_totals(&self) -> bool {
        // While the ledger is away, one task's questions are all the load that it can take.
        self.status.clone().wait_for(|status| status.is_ledger_reachable).await.ok();
        let Ok(record) = self.uplink.relay(self.id).await else { return false };
        let is_taken = self.settle(|accounts| accounts.with_totals(&record)).await;
        // This also moves the accounts on to a new month.
        self.earnings.count_carried();
        let in_month = self.signed_this_month(&record);
        self.sessions.with(|sessions| {
            self.earnings.accounts.lock().raise_counts(&record, in_month, &sessions.claims);
        });
        self.earnings.archive_soon();
        is_taken
    }

    fn signed_this_month(&self, record: &RelayRecord) -> ByteCount {
        let month = month_start(ledger_time(&self.uplink).now).unwrap_or(Timestamp(0));
        if self.uplink.start_of(record.unsettled) < Some(month) {
            return ByteCount::ZERO;
        }
        record.signed_in_month(month).saturating_add(record.unsettled_bytes)
    }
}
