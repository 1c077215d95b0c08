//! One epoch's work: plan, probe, report.
//!
//! Reports are held back until the epoch is nearly over. A relay that could count them in would know
//! when nobody is left to measure it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    Amount, Checkpoint, Draw, Epoch, Lottery, LotteryTicket, Rate, RelayId, Report, Reports,
    RosterRelay, Signed, TeamInvite, Timestamp, Transaction, TxResult, Version,
};
use tollgate_uplink::{Backoff, CallError};
use tollgate_wallet::{ChannelSize, Lane, Usage};

use crate::channels::SpareChannels;
use crate::round::ProbeRound;
use crate::state::ProberState;
use crate::timers;
use crate::{Disclosures, Plan, PlannedProbe, UndisclosedChannels, census, probe, team_link};

/// Does a prober's part in the epoch of this draw, which may be the first since the prober started.
pub async fn work(prober: Arc<ProberState>, draw: Arc<Draw>, is_first: bool) {
    let epoch = draw.roster().epoch;
    let window = census::join(&prober, &draw).await;
    prober.spawn(prober.clone().disclose_earlier(epoch, epoch));
    let mut done = BTreeSet::new();
    if is_first {
        // An allowance covers one probe, and an earlier run may have made it.
        let expires = prober.uplink.network().params().expiry(epoch);
        let channels = prober.wallet.channels().into_iter();
        done.extend(
            channels.filter(|channel| channel.expires >= expires).map(|channel| channel.relay),
        );
    }
    let spare = Arc::default();
    let mut planned_for = Timestamp(0);
    // Overtime is short, and all of it is needed.
    let pause = Duration::from_millis((prober.uplink.network().params().epoch_ms / 80).min(1_000));
    loop {
        match prober.uplink.tip().await {
            Ok(tip) if tip.epoch > epoch => {
                if planned_for == Timestamp(0) {
                    tracing::warn!(%epoch, "an epoch was over before the prober could plan its probes");
                }
                return;
            }
            Ok(tip) if tip.epoch == draw.roster().epoch && tip.epoch_ends > planned_for => {
                planned_for = tip.epoch_ends;
                pass(&prober, &draw, tip, &window, &spare, &mut done).await;
            }
            // Validators that are down are not harmed by being dialled.
            Err(CallError::Unanswered(RpcError::Unreachable)) => sleep(pause).await,
            _ => {
                sleep(pause).await;
                prober.uplink.until_unstalled().await;
            }
        }
    }
}

async fn pass(
    prober: &Arc<ProberState>,
    draw: &Arc<Draw>,
    tip: Checkpoint,
    census: &Range<Timestamp>,
    spare: &Arc<SpareChannels>,
    done: &mut BTreeSet<RelayId>,
) {
    let network = prober.uplink.network();
    let epoch = Duration::from_millis(network.params().epoch_ms);
    let left_ms = tip.epoch_ends.ms_since(prober.uplink.now().unwrap_or(tip.time));
    let ends = Instant::now() + Duration::from_millis(left_ms);
    let start = ends.checked_sub(epoch).unwrap_or_else(Instant::now);
    let now_ms = start.elapsed().as_millis() as u64;
    let wanted = |relay: &RosterRelay| !done.contains(&relay.id);
    let in_plan = |time| network.params().epoch_ms.saturating_sub(tip.epoch_ends.ms_since(time));
    let census_ms = in_plan(census.start)..in_plan(census.end);
    let plan = Plan::around(census_ms, network.params(), draw, &prober.key, now_ms, wanted);
    prober.status.planned(tip.epoch, network.params().epoch_ms, &plan);
    prober.partnering.open(prober, draw.clone(), start, plan.spare.clone());
    let has_teams = tip.version >= Version::FOURTH;
    let round =
        ProbeRound::new(prober.clone(), draw.clone(), start..ends, &plan, has_teams, spare.clone());
    let round = Arc::new(round);
    let channels = |probe: &PlannedProbe| {
        let has_team = has_teams && team_link(&probe.relays) > prober.pool.link();
        probe.relays.len() * (1 + usize::from(has_team) * TeamInvite::MAX_PARTNERS)
    };
    let channels = plan.probes.iter().map(channels).sum::<usize>() as u64;
    prober.wallet.expect(Usage::Prober(Amount(channels * ChannelSize::FIRST.value().0)));

    let (deliver, mut delivered) = mpsc::channel(plan.probes.len().max(1));
    let (has_probes, done_before) = (!plan.probes.is_empty(), done.len());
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

    let first_reports_ms = Plan::first_reports_ms(network.params(), round.prober.key.id());
    sleep_until(start + Duration::from_millis(first_reports_ms)).await;
    let last_reports = start + Duration::from_millis(Plan::last_reports_ms(network.params()));
    let mut probes = Vec::new();
    while delivered.recv_many(&mut probes, usize::MAX).await > 0 {
        let trusted = counts.lock().is_believable();
        let reports =
            probes.drain(..).flatten().filter(|report| trusted || report.bps > Rate::ZERO);
        let reports: Vec<_> =
            reports.filter_map(|report| round.prober.conduct.report(tip.epoch, report)).collect();
        done.extend(reports.iter().map(|report| report.relay));
        for report in &reports {
            spare.disclose(report.relay, &round.undisclosed);
        }
        send(&round, &reports);
        let latest = if Instant::now() < last_reports { last_reports } else { ends };
        sleep_until((Instant::now() + epoch / 40).min(latest)).await;
    }
    if has_probes && done.len() == done_before {
        let problem = prober.status.view().problem;
        tracing::warn!(epoch = %tip.epoch, problem, "none of the epoch's probes gave a report");
    }
    // An allowance covers one probe, even if an outage has cut it short.
    for relay in std::mem::take(&mut *round.fetched_from.lock()) {
        spare.disclose(relay, &round.undisclosed);
        done.insert(relay);
    }
    send(&round, &[]);
}

/// Sends these reports, and discloses all the round's channels that are waiting.
fn send(round: &ProbeRound, reports: &[Report]) {
    let mut batches = reports.chunks(Transaction::MAX_ITEMS);
    loop {
        let disclosures = round.undisclosed.take();
        let reports = batches.next().unwrap_or_default().to_vec();
        if reports.is_empty() && disclosures.is_empty() {
            return;
        }
        // The ticket is read last, so that it is there for any routine pull among the channels.
        let said =
            Reports { epoch: round.epoch(), ticket: round.ticket(), reports, channels: vec![] };
        let prober = round.prober.clone();
        round.prober.spawn(async move {
            let epoch = said.epoch;
            let count = said.reports.len();
            if !prober.submit(epoch, said, &disclosures).await {
                tracing::warn!(%epoch, count, "reports did not reach the ledger in time");
            }
        });
    }
}

/// Whether an epoch's channels can be disclosed only by a prober that has been absent since.
fn is_old(epoch: Epoch, now: Epoch) -> bool {
    epoch.plus(Reports::LATE_EPOCHS) < now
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
    /// Discloses all that the wallet has left, for a prober that has stopped probing and may never be back.
    pub(crate) async fn disclose_all(self: Arc<Self>) {
        let is_done = || {
            let channels = self.wallet.channels();
            let disclosed = self.disclosed.lock();
            channels.iter().all(|channel| disclosed.contains(&channel.id))
        };
        if is_done() {
            return;
        }
        let disclose = async {
            if let Ok(tip) = self.uplink.tip().await {
                self.clone().disclose_earlier(tip.epoch.next(), tip.epoch).await;
            }
        };
        timeout(timers::LAST_DISCLOSURE, disclose).await.ok();
        if !is_done() {
            tracing::warn!(
                "Some probes could not be disclosed. Run the prober again within {} epochs, or their relays \
                 keep what they cost.",
                Reports::LATE_EPOCHS
            );
        }
    }

    /// Discloses what the wallet has left from the epochs before `end`. What fails waits for the next epoch.
    async fn disclose_earlier(self: Arc<Self>, end: Epoch, now: Epoch) {
        /// For all the epochs together, so that the last is still disclosed in time. Their pauses take about 5 s.
        const RETRIES: u32 = 6;
        let mut retries = 0;
        let mut backoff = Backoff::default();
        for (epoch, channels) in self.undisclosed_before(end, now) {
            let is_last_chance = epoch.plus(Reports::LATE_EPOCHS - 1) <= now;
            let mut ticket = self.ticket_of(epoch).await;
            while ticket.is_err() && is_last_chance && retries < RETRIES && self.is_unsettled(now) {
                // While the ledger is out of reach, no disclosure could be made either.
                retries += u32::from(self.uplink.tip().await.is_ok());
                backoff.pause().await;
                ticket = self.ticket_of(epoch).await;
            }
            let ticket = match ticket {
                Ok(ticket) => ticket,
                // All but a routine pull is better than nothing.
                Err(_) if is_last_chance => None,
                Err(_) => continue,
            };
            // The ledger hears a prober only under an epoch whose draw it was in. A channel that opened
            // late may be of an epoch that had no draw, or by which the prober had left.
            let recent = (now.0.saturating_sub(Reports::LATE_EPOCHS)..=now.0).rev().map(Epoch);
            let others = recent.filter(|&other| other != epoch && ticket.is_none());
            let epochs = Vec::from_iter(std::iter::once(epoch).chain(others));
            let batches = std::iter::repeat_with(|| channels.take());
            for disclosures in batches.take_while(|disclosures| !disclosures.is_empty()) {
                for &epoch in &epochs {
                    let said = Reports { epoch, ticket, reports: vec![], channels: vec![] };
                    if self.submit(now, said, &disclosures).await {
                        break;
                    }
                }
                // They were taken or refused. If refused, the ledger has forgotten their epoch for good.
                if is_old(epoch, now) && self.is_unsettled(now) {
                    self.disclosed.lock().extend(disclosures.ids());
                    disclosures.ids().for_each(|id| self.wallet.give_back(id));
                }
            }
        }
    }

    /// A routine pull goes back only with its own epoch's ticket.
    async fn ticket_of(&self, epoch: Epoch) -> Result<Option<LotteryTicket>, CallError> {
        match self.uplink.draw(epoch).await {
            Ok(draw) => Ok(draw
                .roster
                .prober_place(self.id)
                .map(|_| Lottery::enter(&self.key, draw.beacon.signature().randomness()).ticket())),
            // The epoch had no draw, or nobody has kept it.
            Err(CallError::Unanswered(RpcError::NotFound | RpcError::Pruned)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn is_unsettled(&self, epoch: Epoch) -> bool {
        self.uplink.latest().is_none_or(|tip| tip.settled < Some(epoch))
    }

    /// The wallet's channels that are still to be disclosed, closed ones too, by the epoch of their opening.
    fn undisclosed_before(&self, end: Epoch, now: Epoch) -> BTreeMap<Epoch, UndisclosedChannels> {
        let channels = self.wallet.channels();
        let known: BTreeSet<_> = channels.iter().map(|channel| channel.id).collect();
        let mut disclosed = self.disclosed.lock();
        disclosed.retain(|id| known.contains(id));
        let mut left = BTreeMap::<_, UndisclosedChannels>::new();
        let params = self.uplink.network().params();
        let openings = channels.iter().map(|channel| params.opening(channel.expires));
        let old = BTreeSet::from_iter(openings.filter(|&opened| is_old(opened, now)));
        // Of old epochs, the ledger waits only for the last before an absence.
        let too_old = old.into_iter().nth_back(Reports::AWAITED_EPOCHS);
        for channel in channels {
            let opened = params.opening(channel.expires);
            if opened >= end || disclosed.contains(&channel.id) {
                continue;
            }
            // A channel that was opened for a first hop has paid for a service, whatever the settings are now.
            let is_to_hop = self.wallet.lane_of(channel.id) == Some(Lane::Direct);
            if is_to_hop || Some(opened) <= too_old {
                self.wallet.give_back(channel.id);
                disclosed.insert(channel.id);
            } else if let Some(key) = self.wallet.channel_key(channel.id) {
                left.entry(opened).or_default().add(key, channel.signed_bytes, None);
            }
        }
        left
    }

    /// Adds the disclosures to what is `said`, and keeps sending it until the ledger has it or the epoch
    /// `last` has settled. Returns whether the ledger took it.
    async fn submit(&self, last: Epoch, said: Reports, disclosures: &Disclosures) -> bool {
        let Self { uplink, key, status, wallet, .. } = self;
        let network = uplink.network().id();
        let epoch = said.epoch;
        let count = said.reports.len();
        let reports = Reports { channels: disclosures.sign(network, self.id, epoch), ..said };
        let signed = Transaction::Reports(Signed::new(network, key, reports));
        let mut backoff = Backoff::default();
        while self.is_unsettled(last) {
            match uplink.submit(signed.clone()).await.map(|answer| answer.result) {
                Ok(TxResult::Saved { refused, .. }) => {
                    self.disclosed.lock().extend(disclosures.ids());
                    // A restart in this epoch tells by the wallet's channels whom it has probed.
                    if self.stop.is_cancelled() {
                        return true;
                    }
                    for id in disclosures.ids() {
                        wallet.give_back(id);
                    }
                    status.acknowledged(epoch, count.saturating_sub(refused.len()));
                    return true;
                }
                Ok(_) | Err(CallError::Refused(_)) => break,
                Err(_) => backoff.pause().await,
            }
        }
        false
    }
}
