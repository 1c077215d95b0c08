//! The real validator's share of the requests, made as relays and users make them, with every answer verified.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tollgate_protocol::{Refusal, RelayId, Timestamp, Transaction, TxResult};
use tollgate_relay::submit_claims;
use tollgate_uplink::Uplink;

use super::{REAL, seconds_since, sleep_until};
use crate::measures::{quantile, ratio};
use crate::report::Report;
use crate::rig::{Connections, Rig, RoundTrip, retry};
use crate::traffic::{Books, FIRST_EPOCH};

const CONNECTIONS: usize = 200;
const READS_AT_ONCE: usize = 2048;

pub struct Requests {
    /// Each leads to the real validator alone.
    uplinks: Vec<Uplink>,
    /// One of no distance, for reading back.
    near: Uplink,
    one_way: Duration,
    end: Timestamp,
}

/// How the requests fared.
#[derive(Default)]
pub struct Findings {
    claim_waits_s: Vec<f64>,
    other_waits_s: Vec<f64>,
    payout_waits_s: Vec<f64>,
    paid: usize,
    refusals: Vec<Refusal>,
}

impl Requests {
    pub fn new(rig: &Rig, round_trip: Duration, end: Timestamp) -> Arc<Self> {
        let connections = Connections::unrecorded(rig);
        let uplink = |line, round_trip| {
            let reach: RoundTrip = Arc::new(move |_| Some(round_trip));
            Uplink::new(
                rig.network.clone(),
                vec![connections.routes(line, &reach).swap_remove(REAL)],
            )
        };
        let uplinks = (0..CONNECTIONS).map(|line| uplink(line, round_trip)).collect();
        Arc::new(Self { uplinks, near: uplink(0, Duration::ZERO), one_way: round_trip / 2, end })
    }

    /// Submits each transaction so that it arrives when it is due, and asks for these relays' payouts at the end.
    pub async fn make(
        self: Arc<Self>,
        transactions: Vec<(Timestamp, Transaction)>,
        relays: Vec<RelayId>,
    ) -> Findings {
        let mut payouts = JoinSet::new();
        for (relay, uplink) in relays.into_iter().zip(self.uplinks.iter().cycle()) {
            let uplink = uplink.clone();
            let end = self.end;
            payouts.spawn(async move {
                sleep_until(end).await;
                let (row, _) = retry(|| uplink.payout(FIRST_EPOCH, relay)).await?;
                Ok((seconds_since(end), row.is_some_and(|row| row.paid_bytes.0 > 0)))
            });
        }
        let mut answers = JoinSet::new();
        for ((due, transaction), uplink) in
            transactions.into_iter().zip(self.uplinks.iter().cycle())
        {
            let sent = Timestamp(due.0 - self.one_way.as_millis() as u64);
            if sent > crate::libc_shim::true_time() {
                sleep_until(sent).await;
            }
            let uplink = uplink.clone();
            answers.spawn(async move {
                let is_claims = matches!(transaction, Transaction::Claims(_));
                let answer = if is_claims {
                    retry(|| submit_claims(&uplink, transaction.clone())).await
                } else {
                    retry(|| uplink.submit(transaction.clone())).await
                };
                (is_claims, seconds_since(sent), answer.map(|answer| answer.result))
            });
        }

        let mut findings = Findings::default();
        for (is_claims, wait_s, result) in answers.join_all().await {
            let waits =
                if is_claims { &mut findings.claim_waits_s } else { &mut findings.other_waits_s };
            waits.push(wait_s);
            match result {
                Ok(TxResult::Saved { refused, .. }) if is_claims => {
                    findings.refusals.extend(refused.into_iter().map(|(_, refusal)| refusal));
                }
                // A report that is held up past its epoch's settlement is rightly refused.
                Ok(_) | Err(Refusal::WrongEpoch) => {}
                Err(refusal) => findings.refusals.push(refusal),
            }
        }
        for payout in payouts.join_all().await {
            match payout {
                Ok((wait_s, is_paid)) => {
                    findings.payout_waits_s.push(wait_s);
                    findings.paid += usize::from(is_paid);
                }
                Err(refusal) => findings.refusals.push(refusal),
            }
        }
        findings
    }

    /// Takes off the books what the ledger has counted: the epoch's rows, and what has been saved since.
    pub async fn read_back(&self, books: &mut Books) -> anyhow::Result<()> {
        books.count_rows(&retry(|| self.near.payouts(FIRST_EPOCH)).await?.0);
        let read = async |relay| anyhow::Ok((relay, retry(|| self.near.relay(relay)).await?));
        let records =
            stream::iter(books.differences().into_keys()).map(read).buffer_unordered(READS_AT_ONCE);
        for (relay, record) in records.try_collect::<Vec<_>>().await? {
            anyhow::ensure!(
                record.unsettled == FIRST_EPOCH.next(),
                "another epoch has settled meanwhile"
            );
            books.count(relay, record.unsettled_bytes);
        }
        Ok(())
    }
}

impl Findings {
    pub fn report(&self, report: &mut Report) {
        let measures = &mut report.measures;
        measures.set("payout_wait_p99_s", quantile(&self.payout_waits_s, 0.99));
        measures.set("payout_wait_max_s", quantile(&self.payout_waits_s, 1.0));
        measures.set("claim_wait_p99_s", quantile(&self.claim_waits_s, 0.99));
        measures.set("other_wait_p99_s", quantile(&self.other_waits_s, 0.99));
        measures.set("paid_share", ratio(self.paid as f64, self.payout_waits_s.len() as f64));
        if let Some(first) = self.refusals.first() {
            report.violations.push(format!(
                "{} good requests were refused, the first with: {first}",
                self.refusals.len()
            ));
        }
    }
}
