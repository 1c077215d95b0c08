//! One epoch's work: plan, probe, report.
//!
//! Reports are held back until the epoch is nearly over. A relay that could count them in would know
//! when nobody is left to measure it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_protocol::{
    Checkpoint, Draw, Epoch, LotteryTicket, Rate, RelayId, Report, Reports, RosterRelay, Signed,
    Timestamp, Transaction, TxResult,
};
use tollgate_uplink::{Backoff, CallError};
use tollgate_wallet::{ChangeTo, ChannelSize};

use crate::round::ProbeRound;
use crate::state::ProberState;
use crate::{Disclosures, Plan, probe};

/// Does a prober's part in the epoch of this draw.
pub async fn work(prober: Arc<ProberState>, draw: Arc<Draw>) {
    let epoch = draw.roster().epoch;
    let first_hops = prober.first_hops.iter().map(|hop| hop.relay);
    prober.undisclosed.adopt(&prober.wallet, epoch, &first_hops.collect());
    prober.send(epoch, None, &[]);
    let mut done = BTreeSet::new();
    let mut planned_for = Timestamp(0);
    // Overtime is short, and all of it is needed.
    let pause = Duration::from_millis((prober.uplink.network().params().epoch_ms / 80).min(1_000));
    loop {
        match prober.uplink.tip().await {
            Ok(tip) if tip.epoch > draw.roster().epoch => return,
            Ok(tip) if tip.epoch == draw.roster().epoch && tip.epoch_ends > planned_for => {
                planned_for = tip.epoch_ends;
                pass(&prober, &draw, tip, &mut done).await;
            }
            _ => sleep(pause).await,
        }
    }
}

async fn pass(
    prober: &Arc<ProberState>,
    draw: &Arc<Draw>,
    tip: Checkpoint,
    done: &mut BTreeSet<RelayId>,
) {
    let network = prober.uplink.network();
    let epoch = Duration::from_millis(network.params().epoch_ms);
    let left_ms = tip.epoch_ends.ms_since(prober.uplink.now().unwrap_or(tip.time));
    let ends = Instant::now() + Duration::from_millis(left_ms);
    let start = ends.checked_sub(epoch).unwrap_or_else(Instant::now);
    let now_ms = start.elapsed().as_millis() as u64;
    let wanted = |relay: &RosterRelay| !done.contains(&relay.id);
    let plan = Plan::new(network.params(), draw, &prober.key, now_ms, wanted);
    prober.status.planned(tip.epoch, network.params().epoch_ms, &plan);
    let round = Arc::new(ProbeRound::new(prober.clone(), draw.clone(), start..ends, &plan));
    round
        .prober
        .wallet
        .expect(ChannelSize::FIRST, plan.probes.iter().map(|probe| probe.relays.len()).sum());

    let (deliver, mut delivered) = mpsc::channel(plan.probes.len().max(1));
    let counts = Arc::new(Mutex::new(ProbeCounts::default()));
    for planned in plan.probes {
        let this = round.clone();
        let deliver = deliver.clone();
        let counts = counts.clone();
        round.prober.spawn(async move {
            let report = |reports: Vec<Report>| {
                // Bonds with no relay behind them are cheap, and must not make the prober doubt itself.
                if planned.relays.iter().any(|relay| !relay.newcomer) {
                    counts.lock().count(&reports);
                }
                this.prober.status.probed(this.epoch(), &planned, &reports);
                let _ = { deliver }.try_send(reports);
            };
            probe::make(&this, &planned, report).await;
        });
    }
    drop(deliver);

    sleep_until(ends - epoch / 5).await;
    let mut probes = Vec::new();
    while delivered.recv_many(&mut probes, usize::MAX).await > 0 {
        let trusted = counts.lock().is_believable();
        let reports =
            probes.drain(..).flatten().filter(|report| trusted || report.bps > Rate::ZERO);
        let reports: Vec<_> =
            reports.filter_map(|report| round.prober.conduct.report(tip.epoch, report)).collect();
        done.extend(reports.iter().map(|report| report.relay));
        round.prober.send(tip.epoch, round.ticket(), &reports);
        sleep_until((Instant::now() + epoch / 40).min(ends)).await;
    }
}

/// How many of a round's probes got anything through.
#[derive(Default)]
struct ProbeCounts {
    good: usize,
    failed: usize,
}

impl ProbeCounts {
    fn count(&mut self, reports: &[Report]) {
        match reports.iter().map(|report| report.bps).max() {
            Some(Rate::ZERO) => self.failed += 1,
            Some(_) => self.good += 1,
            None => {}
        }
    }

    /// When most addresses seem to have failed, it is far likelier that the prober or its origin has.
    fn is_believable(&self) -> bool {
        self.failed <= self.good.max(3)
    }
}

impl ProberState {
    /// Sends these reports, and discloses all the channels that are waiting.
    fn send(self: &Arc<Self>, epoch: Epoch, ticket: Option<LotteryTicket>, reports: &[Report]) {
        let mut batches = reports.chunks(Transaction::MAX_ITEMS);
        loop {
            let may_disclose = Some(epoch) > self.interrupted;
            let disclosures =
                if may_disclose { self.undisclosed.take() } else { Disclosures::default() };
            let reports = batches.next().unwrap_or_default();
            if reports.is_empty() && disclosures.is_empty() {
                return;
            }
            self.spawn(self.clone().submit(epoch, ticket, reports.to_vec(), disclosures));
        }
    }

    /// Keeps sending until the ledger has them, or their epoch has settled.
    async fn submit(
        self: Arc<Self>,
        epoch: Epoch,
        ticket: Option<LotteryTicket>,
        reports: Vec<Report>,
        disclosures: Disclosures,
    ) {
        let Self { uplink, key, status, wallet, .. } = &*self;
        let network = uplink.network().id();
        let count = reports.len();
        let channels = disclosures.sign(network, self.id, epoch);
        let reports = Reports { epoch, ticket, reports, channels };
        let signed = Transaction::Reports(Signed::new(network, key, reports));
        let mut backoff = Backoff::default();
        while uplink.latest().is_none_or(|tip| tip.settled < Some(epoch)) {
            match uplink.submit(signed.clone()).await.map(|answer| answer.result) {
                Ok(TxResult::Saved { refused, .. }) => {
                    // They are linked to the prober now anyway, so their change needs no blinding.
                    for id in disclosures.ids() {
                        wallet.give_back(id, ChangeTo::Account);
                    }
                    return status.acknowledged(epoch, count.saturating_sub(refused.len()));
                }
                Ok(_) | Err(CallError::Refused(_)) => break,
                Err(_) => backoff.pause().await,
            }
        }
        self.undisclosed.put_back(disclosures);
        tracing::warn!(%epoch, count, "reports did not reach the ledger in time");
    }
}
