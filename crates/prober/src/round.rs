//! One epoch's work: plan, probe, report.
//!
//! Reports are held back until the epoch is nearly over. A relay that could count them in would know
//! when nobody is left to measure it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Barrier, OnceCell, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_protocol::{
    Checkpoint, Descriptor, Draw, Epoch, Locate, Lottery, LotteryTicket, Params, Rate, RelayId,
    Report, Reports, RosterRelay, Signed, Timestamp, Transaction, TxResult,
};
use tollgate_transport::Funding;
use tollgate_uplink::{Backoff, CallError};
use tollgate_wallet::{ChangeTo, ChannelSize, WalletError};

use crate::prober::ProberState;
use crate::{Disclosures, Plan, PullKind, probe};

/// One pass over a prober's duties. An epoch that an outage stretches gets another, for what is left.
pub struct Round {
    pub prober: Arc<ProberState>,
    /// After this no byte may be fetched.
    pub ends: Instant,
    draw: Arc<Draw>,
    /// Where the plan's times count from: an epoch's length before its end.
    start: Instant,
    relays: Vec<RelayId>,
    /// As the directory had them when the round began.
    listed: OnceCell<BTreeMap<RelayId, Descriptor>>,
    routine_pulls: Barrier,
    /// The prober's lottery ticket, once it has made all the routine pulls that it gives away.
    ticket: OnceLock<LotteryTicket>,
}

/// Does a prober's part in the epoch of this draw.
pub async fn work(prober: Arc<ProberState>, draw: Arc<Draw>) {
    let epoch = draw.roster().epoch;
    let first_hops = prober.first_hops.iter().map(|it| it.relay);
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
    let relays = plan.probes.iter().flat_map(|probe| &probe.relays).map(|relay| relay.id).collect();
    let routine = plan.probes.iter().filter(|probe| probe.pull == Some(PullKind::Routine));
    let round = Arc::new(Round {
        prober: prober.clone(),
        ends,
        draw: draw.clone(),
        start,
        relays,
        listed: OnceCell::new(),
        routine_pulls: Barrier::new(routine.count()),
        ticket: OnceLock::new(),
    });
    round.prober.wallet.expect(ChannelSize::FIRST, round.relays.len());

    let (deliver, mut delivered) = mpsc::channel(plan.probes.len().max(1));
    let gathered = Arc::new(Mutex::new(Gathered::default()));
    for planned in plan.probes {
        let this = round.clone();
        let deliver = deliver.clone();
        let gathered = gathered.clone();
        round.prober.spawn(async move {
            let report = |reports: Vec<Report>| {
                // Bonds with no relay behind them are cheap, and must not make the prober doubt itself.
                if planned.relays.iter().any(|relay| !relay.newcomer) {
                    gathered.lock().count(&reports);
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
        let trusted = gathered.lock().is_believable();
        let reports = probes.drain(..).flatten().filter(|it| trusted || it.bps > Rate::ZERO);
        let reports: Vec<_> =
            reports.filter_map(|it| round.prober.conduct.report(tip.epoch, it)).collect();
        done.extend(reports.iter().map(|report| report.relay));
        round.prober.send(tip.epoch, round.ticket.get().copied(), &reports);
        sleep_until((Instant::now() + epoch / 40).min(ends)).await;
    }
}

/// How many of a round's probes got anything through.
#[derive(Default)]
struct Gathered {
    good: usize,
    failed: usize,
}

impl Gathered {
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

impl Round {
    pub fn epoch(&self) -> Epoch {
        self.draw.roster().epoch
    }

    pub fn params(&self) -> &Params {
        self.prober.uplink.network().params()
    }

    /// Waits for the round's other routine pulls, since the ticket that goes with a report of one would
    /// tell a colluding validator of the rest.
    pub async fn finish_routine_pull(&self) {
        self.routine_pulls.wait().await;
        self.ticket
            .get_or_init(|| Lottery::enter(&self.prober.key, self.draw.randomness()).ticket());
    }

    /// When a time in the plan comes.
    pub fn at(&self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }

    /// Each relay's descriptor if the directory has one, or `None` where it could not be asked.
    pub async fn locate(&self, relays: &[RosterRelay]) -> Vec<Option<Option<Descriptor>>> {
        let listed = self.listed.get_or_try_init(|| self.ask_directory(&self.relays)).await;
        let known = |id: &RelayId| listed.as_ref().ok().and_then(|listed| listed.get(id));
        // One that was missing then may have been starting up.
        let missing: Vec<_> =
            relays.iter().map(|it| it.id).filter(|it| known(it).is_none()).collect();
        let late = self.ask_directory(&missing).await;
        let find = |id: RelayId| match known(&id) {
            Some(descriptor) => Some(Some(descriptor.clone())),
            None => late.as_ref().ok().map(|late| late.get(&id).cloned()),
        };
        relays.iter().map(|relay| find(relay.id)).collect()
    }

    /// Whether the ledger answers now. If it does not, a relay that failed may just be across a partition.
    pub async fn is_in_touch(&self) -> bool {
        const PATIENCE: Duration = Duration::from_secs(3);
        let account = self.prober.uplink.account(self.prober.id.account());
        timeout(PATIENCE, account).await.is_ok_and(|it| it.is_ok())
    }

    /// Opens a channel, trying for as long as the epoch lasts.
    pub async fn open_channel(&self, relay: RelayId, size: ChannelSize) -> Option<Funding> {
        let mut backoff = Backoff::default();
        loop {
            let opened =
                timeout_at(self.ends, self.prober.wallet.open_channel(relay, size)).await.ok()?;
            self.prober.status.set_problem(opened.as_ref().err().map(ToString::to_string));
            match opened {
                Err(WalletError::Ledger(CallError::Refused(_))) => return None,
                Err(_) => backoff.pause().await,
                Ok(funding) => return Some(funding),
            }
        }
    }

    async fn ask_directory(
        &self,
        relays: &[RelayId],
    ) -> Result<BTreeMap<RelayId, Descriptor>, CallError> {
        let mut found = BTreeMap::new();
        for relays in relays.chunks(Transaction::MAX_ITEMS) {
            let locate = Locate { epoch: self.epoch(), relays: relays.to_vec() };
            let locate = Signed::new(self.prober.uplink.network().id(), &self.prober.key, locate);
            found.extend(
                self.prober
                    .uplink
                    .locate(locate)
                    .await?
                    .into_iter()
                    .map(|it| (it.contact.relay, it)),
            );
        }
        Ok(found)
    }
}

impl ProberState {
    /// Sends these reports, and the names of all the channels that are waiting.
    fn send(self: &Arc<Self>, epoch: Epoch, ticket: Option<LotteryTicket>, reports: &[Report]) {
        let mut batches = reports.chunks(Transaction::MAX_ITEMS);
        loop {
            let may_name = Some(epoch) > self.interrupted;
            let names = if may_name { self.undisclosed.take() } else { Disclosures::default() };
            let reports = batches.next().unwrap_or_default();
            if reports.is_empty() && names.is_empty() {
                return;
            }
            self.spawn(self.clone().submit(epoch, ticket, reports.to_vec(), names));
        }
    }

    /// Keeps sending until the ledger has them, or their epoch has settled.
    async fn submit(
        self: Arc<Self>,
        epoch: Epoch,
        ticket: Option<LotteryTicket>,
        reports: Vec<Report>,
        names: Disclosures,
    ) {
        let Self { uplink, key, status, wallet, .. } = &*self;
        let network = uplink.network().id();
        let count = reports.len();
        let channels = names.sign(network, self.id, epoch);
        let reports = Reports { epoch, ticket, reports, channels };
        let signed = Transaction::Reports(Signed::new(network, key, reports));
        let mut backoff = Backoff::default();
        while uplink.latest().is_none_or(|tip| tip.settled < Some(epoch)) {
            match uplink.submit(signed.clone()).await.map(|answer| answer.result) {
                Ok(TxResult::Saved { refused, .. }) => {
                    // They are linked to the prober now anyway, so their change needs no blinding.
                    names.ids().for_each(|id| wallet.give_back(id, ChangeTo::Account));
                    return status.acknowledged(epoch, count.saturating_sub(refused.len()));
                }
                Ok(_) | Err(CallError::Refused(_)) => break,
                Err(_) => backoff.pause().await,
            }
        }
        self.undisclosed.put_back(names);
        tracing::warn!(%epoch, count, "reports did not reach the ledger in time");
    }
}
