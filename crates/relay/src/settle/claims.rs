//! Sends what the [pending claims](super::PendingClaims) say is due, until a quorum has acknowledged it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{Claims, SecretKey, Signed, Transaction, TxResult};
use tollgate_uplink::{Answer, Uplink};

use super::{Earnings, ledger_time};
use crate::sessions::SessionTable;

/// The most batches on their way at once: 16,000 channels.
pub const CLAIMS_IN_FLIGHT: usize = 16;
/// After this a batch is made afresh, with newer receipts. A validator that is only slow still logs
/// the old one.
pub const CLAIM_TIMEOUT: Duration = Duration::from_secs(6);
/// A validator that sits on a batch for this long is not waited for alone. The grace is two seconds.
pub const CLAIM_HEDGE_DELAY: Duration = Duration::from_millis(600);

/// Submits a relay's claims.
pub(crate) struct Claimer {
    pub key: SecretKey,
    pub uplink: Uplink,
    pub sessions: SessionTable,
    pub earnings: Arc<Earnings>,
}

impl Claimer {
    pub async fn run(self) {
        let mut in_flight = FuturesUnordered::new();
        let longest_pause = (self.uplink.network().params().epoch_ms / 300).clamp(250, 1_000);
        loop {
            let time = ledger_time(&self.uplink);
            let next_sweep = self.sessions.with(|sessions| {
                let pending = &mut sessions.claims;
                while in_flight.len() < CLAIMS_IN_FLIGHT
                    && let Some(claims) = pending.poll_claims(time)
                {
                    in_flight.push(self.submit(claims));
                }
                pending.poll_timeout(time)
            });
            // News of the ledger's clock can come with any answer, so never sleep for long.
            let pause = next_sweep.map_or(u64::MAX, |at| at.ms_since(time.now)).min(longest_pause);
            tokio::select! {
                Some(()) = in_flight.next() => {}
                () = sleep(Duration::from_millis(pause)) => {}
            }
        }
    }

    async fn submit(&self, claims: Claims) {
        let signed = Signed::new(self.uplink.network().id(), &self.key, claims.clone());
        let uplink = self.uplink.with_hedge_delay(CLAIM_HEDGE_DELAY);
        let answer = timeout(CLAIM_TIMEOUT, uplink.submit(Transaction::Claims(signed))).await;
        let Ok(Ok(Answer { result: TxResult::Saved { epoch, refused, total }, .. })) = answer
        else {
            let error = answer.ok().and_then(Result::err).map(tracing::field::display);
            tracing::debug!(
                receipts = claims.receipts.len(),
                error,
                "claims were not acknowledged"
            );
            sleep(Duration::from_millis(tollgate_runtime::random_range(200..600))).await;
            return self.sessions.with(|sessions| sessions.claims.handle_failure(&claims));
        };
        let outcome = self.sessions.with(|sessions| {
            let outcome = sessions.claims.handle_saved(&claims, &refused);
            for channel in &outcome.dead {
                sessions.handle_dead(*channel);
            }
            // Under the same lock, or the disk could be written without these receipts and their record.
            self.earnings.accounts.lock().handle_acknowledged(epoch, total, &outcome);
            self.earnings.archive_soon();
            outcome
        });
        if outcome.refused.0 > 0 {
            tracing::warn!(lost = %outcome.refused, "the ledger refused receipts of ended channels");
        }
    }
}
