//! Fetches and verifies this relay's row of each settled epoch.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::{
    ByteCount, ChannelId, Epoch, EpochSummary, Measurement, Params, Payout, Rate, RelayId,
    Timestamp, Transaction,
};
use tollgate_uplink::{Backoff, CallError, Uplink};

use super::{Earnings, EpochRecord, ledger_time};
use crate::PayoutObserver;
use crate::schedule::Scheduler;
use crate::sessions::SessionTable;
use crate::status::Status;

/// A settled epoch, at the moment when the relay has verified it.
#[derive(Clone, Debug)]
pub struct SettledEpoch {
    /// The relay's row, if it has one.
    pub payout: Option<Payout>,
    /// The epoch.
    pub summary: EpochSummary,
    /// The last epoch of which every receipt is counted in this payout or an earlier one.
    pub covers: Option<Epoch>,
}

/// When a relay asks what, after an epoch's end. Every other relay is asking at the same moment.
#[derive(Clone, Copy, Debug)]
pub struct PayoutPolling {
    /// Before it asks for its payout. Nothing settles in the grace, and claims need the way clear.
    pub first_delay: Duration,
    /// Before it asks a second validator. They hold the question until the epoch settles, and a
    /// network with long epochs is a large one, which takes longer about it.
    pub hedge_delay: Duration,
    max_measurement_delay: Duration,
}

impl PayoutPolling {
    /// For a network with these rules.
    pub fn new(params: &Params) -> Self {
        let grace = Duration::from_millis(params.grace_ms);
        let slack = Duration::from_millis((params.epoch_ms / 600).min(1_000));
        let hedge_delay = grace / 4 + Duration::from_millis(700) + slack;
        Self { first_delay: grace * 3 / 4 + slack, hedge_delay, max_measurement_delay: 3 * slack }
    }

    /// Before it asks how it was measured, so that the others get their payouts first.
    pub fn measurement_delay(&self) -> Duration {
        self.max_measurement_delay.mul_f32(tollgate_runtime::random_range(0.5..1.0))
    }
}

/// How far back a relay that was away looks.
const MAX_MISSED_EPOCHS: u64 = 144;
const TRIES_FOR_OLD_ROWS: usize = 8;
const NO_ROW: CallError = CallError::Unanswered(RpcError::NotFound);

/// Follows a relay's payouts.
pub(crate) struct Payouts {
    pub id: RelayId,
    pub uplink: Uplink,
    pub sessions: SessionTable,
    pub earnings: Arc<Earnings>,
    pub status: watch::Receiver<Status>,
    pub scheduler: Scheduler,
    /// A monthly quota has lowered its claim, so pay is held whenever its users get their full speed.
    pub is_claim_lowered: bool,
    pub on_paid: Option<PayoutObserver>,
}

impl Payouts {
    pub async fn run(self) {
        self.update_limits();
        let polling = PayoutPolling::new(self.uplink.network().params());
        let uplink = self.uplink.with_hedge_delay(polling.hedge_delay);
        loop {
            let epoch = self.next_ended(polling.first_delay).await;
            let (payout, summary) = self.fetch(&uplink, epoch).await.unzip();
            let payout = payout.flatten();
            if let Some((observer, summary)) = self.on_paid.as_ref().zip(summary.as_ref()) {
                observer(&SettledEpoch {
                    payout,
                    summary: summary.clone(),
                    covers: self.covers(epoch).await,
                });
            }
            if let Some(row) = payout {
                let score = row.capacity_bps.map_or("withheld".into(), |score| score.to_string());
                tracing::info!(%epoch, earned = %row.amount, held = %row.held_bytes, score, "settled");
            }
            if epoch.next() == ledger_time(&self.uplink).epoch {
                sleep(polling.measurement_delay()).await;
            }
            let measurement = self.heed_measurement(&uplink, epoch).await;
            let end_ms = summary.map_or_else(|| self.likely_end(epoch), |summary| summary.end_ms);
            let record = EpochRecord { epoch, end_ms, payout, measurement };
            let unplaced = self.earnings.accounts.lock().unplaced_with(&record);
            if let Some(unplaced) = unplaced {
                // If this fails, receipts are held in doubt, and it is tried again with the next row.
                timeout(Duration::from_secs(5), self.check_channels(unplaced, epoch)).await.ok();
            }
            self.sessions.with(|sessions| {
                let mut accounts = self.earnings.accounts.lock();
                accounts.handle_settled(record, sessions.waiting_in_rows(epoch));
                sessions.handle_unplaced(accounts.unplaced());
            });
            self.earnings.ahead.lock().take_if(|ahead| ahead.epoch <= epoch);
            self.update_limits();
            self.earnings.archive_soon();
        }
    }

    /// Reads how the relay was measured, and closes the probes' channels that the row lists as open.
    async fn heed_measurement(&self, uplink: &Uplink, epoch: Epoch) -> Option<Measurement> {
        let read = timeout(Duration::from_secs(5), uplink.measurement(epoch, self.id)).await;
        let (row, _) = read.ok()?.ok()?;
        if !row.open_probe_channels.is_empty() {
            // If this fails, the next row lists them again.
            let open = row.open_probe_channels.clone();
            timeout(Duration::from_secs(5), self.close_named(open)).await.ok();
        }
        Some(row)
    }

    /// Reads an epoch that the accounts cannot take yet. A relay that left probes' channels open meanwhile
    /// would be barred.
    async fn read_ahead(&self, uplink: &Uplink, epoch: Epoch) {
        let measurement = self.heed_measurement(uplink, epoch).await;
        let read = async {
            match uplink.payout(epoch, self.id).await {
                Err(error) if error == NO_ROW => Ok((None, uplink.epoch(epoch).await?)),
                found => found.map(|(payout, summary)| (Some(payout), summary)),
            }
        };
        if let Ok(Ok((payout, summary))) = timeout(Duration::from_secs(5), read).await {
            let record = EpochRecord { epoch, end_ms: summary.end_ms, payout, measurement };
            *self.earnings.ahead.lock() = Some(record);
            self.update_limits();
        }
    }

    /// Tells the scheduler of the newest score.
    fn update_limits(&self) {
        let row = self.earnings.latest().and_then(|record| record.payout);
        let params = self.uplink.network().params();
        self.scheduler.change_limits(|limits| {
            limits.score = row.and_then(|row| row.capacity_bps);
            let lowered_score = limits.score.filter(|_| self.is_claim_lowered);
            let too_much = most_held(params, limits.limit, lowered_score);
            limits.is_over_cap = row.is_some_and(|row| row.held_bytes > too_much);
        });
    }

    /// Asks for the totals of the channels that the `unplaced` bytes of that epoch may be on.
    async fn check_channels(&self, unplaced: Epoch, settled: Epoch) {
        let unchecked = self.sessions.with(|sessions| sessions.unchecked(unplaced));
        for batch in unchecked.chunks(Transaction::MAX_ITEMS) {
            let Ok(states) = self.uplink.channels(batch.to_vec()).await else { return };
            self.sessions.with(|sessions| {
                for state in states.into_iter().flatten() {
                    sessions.handle_checked(state, settled);
                }
            });
        }
    }

    async fn close_named(&self, channels: Vec<ChannelId>) {
        let states = self.uplink.channels(channels).await.into_iter().flatten().flatten();
        for state in states.filter(|state| !state.closed) {
            let time = ledger_time(&self.uplink);
            self.sessions.with(|sessions| sessions.handle_disclosed(state.terms, time));
        }
    }

    /// Waits until the next epoch that the accounts lack has ended, and `pause` more if it has only just ended.
    async fn next_ended(&self, pause: Duration) -> Epoch {
        const LEAST_NAP: Duration = Duration::from_millis(200);
        /// News of the ledger's clock can come with any answer.
        const LONGEST_NAP: Duration = Duration::from_secs(1);
        let mut first = None;
        let mut has_waited = false;
        loop {
            let mut nap = LEAST_NAP;
            if self.status.borrow().has_heard_ledger {
                let time = ledger_time(&self.uplink);
                let first = *first.get_or_insert(time.epoch.previous().unwrap_or(time.epoch));
                let wanted = self.earnings.accounts.lock().next_epoch(first, self.recent());
                if wanted < time.current_epoch() {
                    if has_waited {
                        sleep(pause).await;
                    }
                    return wanted;
                }
                has_waited = true;
                nap = nap.max(Duration::from_millis(time.epoch_ends.ms_since(time.now) / 4));
            }
            sleep(nap.min(LONGEST_NAP)).await;
        }
    }

    /// The oldest epoch that is read whether or not the relay had a part in it.
    fn recent(&self) -> Epoch {
        Epoch(ledger_time(&self.uplink).epoch.0.saturating_sub(MAX_MISSED_EPOCHS))
    }

    /// For an epoch whose summary is lost. It is only shown, and an outage makes it inexact.
    fn likely_end(&self, epoch: Epoch) -> Timestamp {
        let epoch_ms = self.uplink.network().params().epoch_ms;
        let last =
            self.earnings.accounts.lock().epochs().back().map(|last| (last.epoch, last.end_ms));
        let time = ledger_time(&self.uplink);
        let (known, end) = last.unwrap_or((time.epoch, time.epoch_ends));
        Timestamp((end.0 + epoch.0 * epoch_ms).saturating_sub(known.0 * epoch_ms))
    }

    /// `None` if a restart of the network has lost even the epoch's summary.
    async fn fetch(&self, uplink: &Uplink, epoch: Epoch) -> Option<(Option<Payout>, EpochSummary)> {
        let mut backoff = Backoff::default();
        let mut denials = 0;
        let mut failures = 0;
        let mut halted = false;
        let mut newest_read = epoch;
        loop {
            // The ledger halted with this epoch open. If it is back, its grace waits for what came since.
            if std::mem::take(&mut halted) {
                self.sessions.with(|sessions| sessions.claims.handle_slow_answer());
            }
            match uplink.payout(epoch, self.id).await {
                Ok((payout, summary)) => return Some((Some(payout), summary)),
                Err(error) if error == NO_ROW => {
                    denials += 1;
                    if denials >= 3
                        && let Ok(found) = self.after_denials(uplink, epoch).await
                    {
                        return Some(found);
                    }
                }
                Err(CallError::Unanswered(RpcError::Unreachable | RpcError::CatchingUp)) => {
                    halted = true
                }
                Err(error) => tracing::debug!(%epoch, %error, "no payout yet"),
            }
            // Its rows may have been pruned everywhere, and newer epochs must not wait for ever.
            failures += 1;
            let is_too_old = failures >= TRIES_FOR_OLD_ROWS && epoch < self.recent();
            let settled = uplink.latest().and_then(|tip| tip.settled);
            let may_be_pruned = settled > Some(epoch) && failures > denials;
            let request = Request::Payout(epoch, self.id);
            if is_too_old
                || (may_be_pruned && uplink.is_denied(&request, &[RpcError::Pruned]).await)
            {
                if let Ok(summary) = uplink.epoch(epoch).await {
                    return Some((None, summary));
                } else if uplink.is_denied(&Request::Epoch(epoch), &[RpcError::Pruned]).await {
                    tracing::warn!(%epoch, "the network has lost this epoch; going on without it");
                    return None;
                }
            }
            // After a restart of the network, validators can wait for a row for as long as a member is away.
            if failures >= TRIES_FOR_OLD_ROWS
                && let Some(newest) = settled.filter(|&settled| settled > newest_read)
            {
                newest_read = newest;
                self.read_ahead(uplink, newest).await;
            }
            // An outage's length must not decide how late the payout is noticed.
            if timeout(Duration::from_millis(700), backoff.pause()).await.is_err() {
                backoff = Backoff::default();
            }
        }
    }

    /// Only the whole table proves that a row is missing, so a relay reads it when it holds an
    /// acknowledgement for the epoch. Even then it may have none: a receipt that is sent again after a
    /// crash is acknowledged again, and was counted long ago.
    async fn after_denials(
        &self,
        uplink: &Uplink,
        epoch: Epoch,
    ) -> Result<(Option<Payout>, EpochSummary), CallError> {
        if self.earnings.accounts.lock().saved_for(epoch).0 == 0 {
            return Ok((None, uplink.epoch(epoch).await?));
        }
        let (rows, summary) = uplink.payouts(epoch).await?;
        Ok((rows.into_iter().find(|row| row.relay == self.id), summary))
    }

    /// A payout can overtake the acknowledgement of its last claims, so this gives them a moment.
    async fn covers(&self, epoch: Epoch) -> Option<Epoch> {
        let earliest_unsaved = || {
            self.sessions.with(|sessions| {
                let receipts =
                    sessions.claims.unsaved().filter(|unsaved| unsaved.receipt.is_some());
                receipts.map(|unsaved| unsaved.since).min()
            })
        };
        for _ in 0..20 {
            if earliest_unsaved().is_none_or(|since| since > epoch) {
                break;
            }
            sleep(Duration::from_millis(25)).await;
        }
        let unsaved = earliest_unsaved();
        let late = self.earnings.accounts.lock().earliest_after(epoch);
        [unsaved, late].into_iter().flatten().fold(epoch.next(), Epoch::min).previous()
    }
}

/// How much pay may be held before users are slowed. It is lost only after a week, so a score that is wrong for
/// a while slows nobody, nor does one that a quota has lowered.
fn most_held(params: &Params, limit: Rate, lowered_score: Option<Rate>) -> ByteCount {
    let half_a_week_ms = params.epoch_ms.saturating_mul(params.hold_epochs / 2);
    limit
        .over_ms(2 * params.epoch_ms)
        .max(lowered_score.unwrap_or_default().over_ms(half_a_week_ms))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn a_claim_that_a_quota_has_lowered_makes_held_pay_no_backlog() {
        let params = Params::for_epoch_ms(600_000);
        let config = Config { claim_mbps: 50.0, monthly_quota_gb: Some(500), ..Config::default() };
        let score = config.claim_within_quota(&params);
        let most = most_held(&params, config.limit(), Some(score));
        assert!(Some(most) >= config.quota());
        assert!(most < score.over_ms(params.hold_epochs * params.epoch_ms), "pay would burn");
    }
}
