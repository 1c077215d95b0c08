//! Goes back for the rows that a relay has passed over, so that its statement has one for each epoch that validators keep.

use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::Epoch;
use tollgate_protocol::rpc::RpcError;
use tollgate_uplink::CallError;

use super::payouts::{MAX_MISSED_EPOCHS, Payouts};
use super::{EpochRecord, ledger_time};

/// After so many rows that nobody shows just now, the rest wait for the next round.
const FAILURES_PER_ROUND: usize = 3;

impl Payouts {
    /// Makes a round about once an epoch. With no row missing it asks nothing.
    pub(super) async fn fetch_missed_rows(&self) {
        let pause = Duration::from_millis(self.uplink.network().params().epoch_ms);
        let mut oldest = Epoch(0);
        loop {
            sleep(pause).await;
            self.status.clone().wait_for(|status| status.is_ledger_reachable).await.ok();
            let now = ledger_time(&self.uplink).epoch;
            oldest = oldest.max(Epoch(now.0.saturating_sub(MAX_MISSED_EPOCHS)));
            let missed = self.earnings.accounts.lock().missed_epochs(oldest);
            let mut failures = 0;
            for epoch in missed {
                match self.uplink.payout(epoch, self.id).await {
                    Ok((payout, summary)) => {
                        let end_ms = summary.end_ms;
                        let record = EpochRecord { epoch, end_ms, payout, measurement: None };
                        self.earnings.accounts.lock().keep_missed(record);
                        self.earnings.archive_soon();
                    }
                    // Validators prune the oldest first.
                    Err(CallError::Unanswered(RpcError::Pruned)) => {
                        oldest = epoch.next();
                        break;
                    }
                    Err(_) if failures + 1 == FAILURES_PER_ROUND => break,
                    Err(_) => failures += 1,
                }
            }
        }
    }
}
