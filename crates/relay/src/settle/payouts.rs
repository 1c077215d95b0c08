//! Fetches and verifies this relay's row of each settled epoch.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tollgate_protocol::{
    ByteCount, ChannelId, Epoch, EpochSummary, EraNumber, Measurement, Params, Payout, ProbeStatus,
    Rate, Reason, RelayId, Transaction,
};
use tollgate_uplink::{Backoff, Followed, Uplink};

use super::settled::Settled;
use super::{Accounts, Earnings, EpochRecord, LedgerTime, PendingClaims, ledger_time};
use crate::schedule::Scheduler;
use crate::sessions::SessionTable;
use crate::status::Status;
use crate::{Config, PayoutObserver};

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

/// When a relay asks what, around an epoch's end. Every other relay is asking at the same moment.
#[derive(Clone, Copy, Debug)]
pub struct PayoutPolling {
    /// Before it asks a second validator. The first holds the question until the epoch settles, which
    /// is about a second after its grace.
    pub hedge_delay: Duration,
    is_epoch_long: bool,
    max_measurement_delay: Duration,
}

impl PayoutPolling {
    /// For a network with these rules.
    pub fn new(params: &Params) -> Self {
        let grace = Duration::from_millis(params.grace_ms);
        let slack = Duration::from_millis((params.epoch_ms / 600).min(1_000));
        let hedge_delay = grace + Duration::from_millis(1_200);
        let is_epoch_long = params.epoch_ms >= PendingClaims::LONG_EPOCH_MS;
        Self { hedge_delay, is_epoch_long, max_measurement_delay: 3 * slack }
    }

    /// How long before the end it asks for its payout, so that the question is not read with the closing claims.
    pub fn lead(&self) -> Duration {
        let lead_ms = self.is_epoch_long.then(|| tollgate_runtime::random_range(2_000..5_000));
        Duration::from_millis(lead_ms.unwrap_or(0))
    }

    /// Before it asks how it was measured, so that the others get their payouts first.
    pub fn measurement_delay(&self) -> Duration {
        self.max_measurement_delay.mul_f32(tollgate_runtime::random_range(0.5..1.0))
    }
}

/// How many rows a relay that was away reads, to show them. Its sums need none once it has the ledger's totals.
pub(super) const MAX_MISSED_EPOCHS: u64 = 144;

/// Follows a relay's payouts.
pub(crate) struct Payouts {
    pub id: RelayId,
    pub uplink: Uplink,
    pub sessions: SessionTable,
    pub earnings: Arc<Earnings>,
    pub status: watch::Receiver<Status>,
    pub scheduler: Scheduler,
    pub config: watch::Receiver<Arc<Config>>,
    /// Told when a committee could not connect to the relay.
    pub unreached: Arc<Notify>,
    pub on_paid: Option<PayoutObserver>,
}

impl Payouts {
    pub async fn run(self) {
        self.update_limits();
        self.forget_undone_rows().await;
        let missed_row = Notify::new();
        tokio::join!(
            self.follow_rows(&missed_row),
            self.follow_totals(&missed_row),
            self.fetch_missed_rows()
        );
    }

    async fn follow_rows(&self, missed_row: &Notify) {
        let polling = PayoutPolling::new(self.uplink.network().params());
        let uplink = self.uplink.with_hedge_delay(polling.hedge_delay);
        let mut oldest = Epoch(0);
        loop {
            let epoch = self.next_ending(oldest, polling.lead()).await;
            let (payout, summary) = match uplink
                .follow_payout(epoch, self.id, |error| tracing::debug!(%error, "no payout yet"))
                .await
            {
                Followed::Row(row, summary) => (Some(row), summary),
                Followed::Absent(summary) => (None, summary),
                Followed::Unavailable => {
                    tracing::warn!(%epoch, "no validator shows this epoch's rows; going on without it");
                    // Validators prune the oldest first, so halving the distance soon finds one that is kept.
                    let behind = ledger_time(&self.uplink).epoch.0.saturating_sub(epoch.0);
                    oldest = epoch.plus((behind / 2).max(1));
                    continue;
                }
            };
            let end_ms = summary.end_ms;
            if let Some(observer) = &self.on_paid {
                observer(&SettledEpoch { payout, summary, covers: self.covers(epoch).await });
            }
            if let Some(row) = payout {
                let score = row.capacity_bps.map_or("withheld".into(), |score| score.to_string());
                tracing::info!(%epoch, earned = %row.amount, held = %row.held_bytes, score, "settled");
            }
            if epoch.next() == ledger_time(&self.uplink).epoch {
                sleep(polling.measurement_delay()).await;
            }
            let measurement = self.heed_measurement(&uplink, epoch).await;
            let record = EpochRecord { epoch, end_ms, payout, measurement };
            self.settle(|accounts| accounts.with_row(&record)).await;
            self.earnings.accounts.lock().keep(record);
            let needs_totals = |accounts: &Accounts| accounts.is_behind() || accounts.undercounts();
            if needs_totals(&self.earnings.accounts.lock()) {
                missed_row.notify_one();
            }
            self.update_limits();
            self.earnings.archive_soon();
        }
    }

    /// A restart of the network may have undone epochs that were read. Their rows and sums are dropped, back to
    /// one that the ledger still has.
    async fn forget_undone_rows(&self) {
        if self.uplink.network().origin().restart.is_none() {
            return;
        }
        let mut backoff = Backoff::default();
        let unsettled = loop {
            self.status.clone().wait_for(|status| status.is_ledger_reachable).await.ok();
            // The newest checkpoint that the relay has may be the old log's.
            match self.uplink.relay(self.id).await {
                Ok(record) => break record.unsettled,
                Err(_) => backoff.pause().await,
            }
        };
        self.earnings.accounts.lock().handle_undone(unsettled);
        let newest = || self.earnings.accounts.lock().epochs().back().cloned();
        while let Some(own) = newest() {
            if self.correction(&own).await.is_none() {
                break;
            }
            self.earnings.accounts.lock().handle_undone(own.epoch);
        }
        // An older release read on after undone rows, so those may also lie under good ones.
        let network = self.uplink.network();
        let eras = (0..=network.era().0).filter_map(|number| network.era_at(EraNumber(number)));
        for era in eras.filter(|era| era.restart.is_some()) {
            let kept = self.earnings.accounts.lock().epochs().clone();
            for own in kept.iter().filter(|own| own.epoch >= era.start.unsettled) {
                let Some(record) = self.correction(own).await else { break };
                self.earnings.accounts.lock().correct(record);
            }
        }
    }

    /// The ledger's record of the same epoch, if it has one that differs.
    async fn correction(&self, own: &EpochRecord) -> Option<EpochRecord> {
        let (payout, end_ms) = match self.uplink.follow_payout(own.epoch, self.id, |_| {}).await {
            Followed::Row(row, summary) => (Some(row), summary.end_ms),
            Followed::Absent(summary) => (None, summary.end_ms),
            Followed::Unavailable => return None,
        };
        let record = EpochRecord { epoch: own.epoch, end_ms, payout, measurement: None };
        ((payout, end_ms) != (own.payout, own.end_ms)).then_some(record)
    }

    /// Takes the accounts on to the sums that `later` gives, and returns whether it gave any.
    pub(super) async fn settle(&self, later: impl Fn(&Accounts) -> Option<Settled>) -> bool {
        let to_check = {
            let accounts = self.earnings.accounts.lock();
            later(&accounts)
                .and_then(|settled| accounts.unplaced_with(&settled).zip(settled.last()))
        };
        if let Some((unplaced, last)) = to_check {
            // If this fails, receipts are held in doubt, and it is tried again with the next row.
            timeout(Duration::from_secs(5), self.check_channels(unplaced, last)).await.ok();
        }
        self.sessions.with(|sessions| {
            let mut accounts = self.earnings.accounts.lock();
            let Some(settled) = later(&accounts) else { return false };
            let in_rows = settled.last().map(|last| sessions.waiting_in_rows(last));
            if self.uplink.possible_losses() > 0 {
                accounts.handle_possible_loss();
            }
            accounts.handle_settled(settled, in_rows.unwrap_or_default());
            sessions.handle_unplaced(accounts.unplaced());
            true
        })
    }

    /// Reads how the relay was measured, and closes the probes' channels that the row lists as open.
    async fn heed_measurement(&self, uplink: &Uplink, epoch: Epoch) -> Option<Measurement> {
        let read = timeout(Duration::from_secs(5), uplink.measurement(epoch, self.id)).await;
        let row = read.ok()?.ok()?.0?;
        let is_unreached =
            row.reports.iter().any(|report| report.status == ProbeStatus::Unreachable);
        if row.reason == Reason::Failed && is_unreached {
            self.unreached.notify_one();
        }
        if !row.open_probe_channels.is_empty() {
            // If this fails, the next row lists them again.
            let open = row.open_probe_channels.clone();
            timeout(Duration::from_secs(5), self.close_named(open)).await.ok();
            if epoch.next() < ledger_time(&self.uplink).epoch {
                self.sessions.with(|sessions| sessions.claims.hurry_closes());
            }
        }
        Some(row)
    }

    /// Tells the scheduler of the newest score.
    fn update_limits(&self) {
        let row = self.earnings.latest().and_then(|record| record.payout);
        let params = self.uplink.network().params();
        let config = self.config.borrow().clone();
        // Pay is then held whenever users get their full speed.
        let is_claim_lowered = config.claim_within_quota(params) < config.claim();
        self.scheduler.change_limits(|limits| {
            limits.score = row.and_then(|row| row.capacity_bps);
            let lowered_score = limits.score.filter(|_| is_claim_lowered);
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

    /// Waits until the next epoch that the accounts lack, from `oldest` on, has at most `lead` left to run.
    async fn next_ending(&self, oldest: Epoch, lead: Duration) -> Epoch {
        const LEAST_NAP: Duration = Duration::from_millis(200);
        /// News of the ledger's clock can come with any answer.
        const LONGEST_NAP: Duration = Duration::from_secs(1);
        let mut first = self.earnings.accounts.lock().next_epoch();
        loop {
            let mut nap = LEAST_NAP;
            if self.status.borrow().has_heard_ledger {
                let time = ledger_time(&self.uplink);
                let first = *first.get_or_insert(time.epoch.previous().unwrap_or(time.epoch));
                let mut wanted = first.max(oldest);
                // Sums from format 1 may need every later row before they can be joined to the ledger's totals.
                if !self.earnings.accounts.lock().needs_row(wanted) {
                    wanted = wanted.max(Epoch(time.epoch.0.saturating_sub(MAX_MISSED_EPOCHS)));
                }
                let time = LedgerTime { now: time.now.plus_ms(lead.as_millis() as u64), ..time };
                if wanted < time.current_epoch() {
                    return wanted;
                }
                nap = nap.max(Duration::from_millis(time.epoch_ends.ms_since(time.now) / 4));
            }
            sleep(nap.min(LONGEST_NAP)).await;
        }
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
