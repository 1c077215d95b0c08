//! One relay's part in a probe: the channels to it, and the fetches through it.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use tollgate_protocol::{
    ByteCount, ChannelId, Contact, Descriptor, Params, PriorityClaim, ProbeStatus, Rate, Report,
    Reports, RosterRelay, Signed,
};
use tollgate_transport::Funding;
use tollgate_wallet::ChannelSize;

use crate::fault::Fault;
use crate::measurer::{ChannelUsage, ClaimWhen, Fetched, Flow, Limits, ProbeJob, RelayChannel};
use crate::pool::{Machine, SelectedMeasurers};
use crate::round::ProbeRound;
use crate::short_probe::{self, ShortProbe};
use crate::state::ChannelUse;
use crate::timers;
use crate::trace::pull_window;
use crate::{PlannedProbe, ProbeNotice, Trace, plan};

/// A relay, and a flow to it from each machine of the selection.
pub struct ProbeTarget<'a> {
    pub relay: RosterRelay,
    flows: Vec<PaidFlow<'a>>,
    /// What all the selection's machines can take in.
    selection_link: Rate,
    /// The largest fetch of the probe, for one flow to take its share of.
    largest: ByteCount,
    /// A channel for the pull could not be opened.
    lacks_money: bool,
    /// A machine of the selection has no flow, so the others fetch too little.
    lacks_flow: bool,
}

struct PaidFlow<'a> {
    flow: Box<dyn Flow>,
    machine: &'a Machine,
    contact: Contact,
    /// The first channel, and any that was added for a pull.
    channels: Vec<ChannelUsage>,
    hop_channel: Option<ChannelId>,
    /// What its channels can pay for.
    funds: ByteCount,
    /// The channel for a pull, until the relay is shown it.
    top_up: Option<RelayChannel>,
    /// The shortest round trip so far, or why it is not connected.
    round_trip: Result<Duration, Fault>,
}

impl<'a> ProbeTarget<'a> {
    /// Opens the first channels, gives each machine its job, and connects.
    pub async fn open(
        round: &ProbeRound,
        probe: &PlannedProbe,
        selection: &SelectedMeasurers<'a>,
        relay: RosterRelay,
        descriptor: Descriptor,
    ) -> Self {
        let largest = match probe.pull {
            Some(_) => relay.pull_bytes(round.params()).max(relay.probe_bytes()),
            None => relay.probe_bytes(),
        };
        let selection_link = selection.link();
        let open =
            |&machine| Self::open_flow(round, probe, &relay, &descriptor, machine, selection_link);
        let flows =
            Vec::from_iter(join_all(selection.0.iter().map(open)).await.into_iter().flatten());
        let lacks_flow = flows.is_empty() || flows.len() < selection.0.len();
        Self { relay, flows, selection_link, largest, lacks_money: false, lacks_flow }
    }

    async fn open_flow(
        round: &ProbeRound,
        probe: &PlannedProbe,
        relay: &RosterRelay,
        descriptor: &Descriptor,
        machine: &'a Machine,
        selection_link: Rate,
    ) -> Option<PaidFlow<'a>> {
        let prober = &round.prober;
        let need = |with_pull| {
            share(relay.allowance(round.params(), with_pull), machine.link, selection_link)
        };
        // The first channel is the same with a pull as without, so it tells the relay nothing.
        let (payment, funds) =
            pay(round, &descriptor.contact, need(false), ChannelUse::Probe).await?;
        let channel = ChannelUsage::new(payment.key.clone());
        prober.conduct.before_probe(&ProbeNotice {
            epoch: round.epoch(),
            relay: relay.id,
            channel: channel.key.id(),
        });
        let claim = PriorityClaim { epoch: round.epoch(), channel: channel.key.id() };
        let claim = Signed::new(prober.uplink.network().id(), &prober.key, claim);
        let mut job =
            ProbeJob { relay: payment, exit: descriptor.exit.is_some(), first_hop: None, claim };
        let hop_bytes = need(probe.pull.is_some());
        let mut begun = begin(round, machine, &job, hop_bytes).await;
        if let Some(failed) = &mut begun
            && failed.round_trip == Err(Fault::Relay(ProbeStatus::Unreachable))
            && let Some(contact) =
                round.relocate(relay).await.filter(|now| *now != job.relay.contact)
        {
            failed.flow.leave().await;
            if let Some(id) = failed.hop_channel {
                prober.wallet.give_back(id);
            }
            job.relay.contact = contact;
            begun = begin(round, machine, &job, hop_bytes).await;
        }
        let Some(Begun { flow, hop_channel, round_trip }) = begun else {
            channel.disclose(&round.undisclosed);
            return None;
        };
        Some(PaidFlow {
            flow,
            machine,
            contact: job.relay.contact,
            channels: vec![channel],
            hop_channel,
            funds,
            top_up: None,
            round_trip,
        })
    }

    /// Opens the second channels that a pull needs. They are attached at the next [`Self::connect`].
    pub async fn fund_pull(&mut self, round: &ProbeRound) {
        let allowance = self.relay.allowance(round.params(), true);
        for paid in self.flows.iter_mut().filter(|paid| paid.round_trip.is_ok()) {
            let missing =
                share(allowance, paid.machine.link, self.selection_link).saturating_sub(paid.funds);
            if missing == ByteCount::ZERO {
                continue;
            }
            let Some((payment, funds)) =
                pay(round, &paid.contact, missing, ChannelUse::Probe).await
            else {
                self.lacks_money = true;
                return;
            };
            let epoch = round.epoch();
            let channel = payment.key.id();
            round.prober.conduct.before_probe(&ProbeNotice {
                epoch,
                relay: self.relay.id,
                channel,
            });
            paid.channels.push(ChannelUsage::new(payment.key.clone()));
            paid.funds += funds;
            paid.top_up = Some(payment);
        }
    }

    pub fn is_connected(&self) -> bool {
        self.flows.iter().any(|paid| paid.round_trip.is_ok())
    }

    /// Connects each flow, unless it is connected, and times its round trip.
    pub async fn connect(&mut self) {
        join_all(self.flows.iter_mut().map(PaidFlow::connect)).await;
    }

    /// Opens each flow's stream to its origin. A flow that cannot counts as not connected.
    pub async fn open_stream(&mut self) {
        let opening = self.flows.iter_mut().map(async |paid| {
            let largest = share(self.largest, paid.machine.link, self.selection_link);
            let timeout_ms = timers::PROBE.as_millis() as u64;
            let opened = paid
                .fetch(Limits {
                    size: ByteCount::ZERO,
                    largest,
                    timeout_ms,
                    claim: ClaimWhen::Never,
                })
                .await;
            if let Some(fault) = opened.fault {
                paid.round_trip = Err(fault);
            }
        });
        join_all(opening).await;
    }

    /// Makes a short probe. It gives no report if the fault for getting nothing is the prober's.
    pub async fn probe(&mut self, round: &ProbeRound) -> Option<Report> {
        if self.is_connected() {
            round.fetched_from.lock().insert(self.relay.id);
        }
        let link = self.flows.iter().map(|paid| paid.machine.link).sum();
        let mut probe = ShortProbe::new(round.params(), &self.relay, link, self.round_trip());
        let mut fault = None;
        let mut claim = self.claim_if_slow(round.params());
        while let Some(size) = probe.next_size().filter(|_| fault.is_none()) {
            let timeout = timers::PROBE.min(round.ends.saturating_duration_since(Instant::now()));
            let fetched = self.fetch(round, size, timeout, claim).await;
            claim = ClaimWhen::Now;
            fault = fetched.fault;
            if fetched.is_whole {
                probe.record(size, fetched.trace.peak_rate(self.relay.expected));
            } else if Instant::now() >= round.ends {
                // The epoch ended. A score is better withheld than made of such figures.
                fault = Some(Fault::Prober);
            } else {
                probe.record(size, fetched.trace.mean_rate(timeout));
                break;
            }
        }
        let bps = probe.reading().min(self.relay.ceiling());
        let status = match fault {
            None => ProbeStatus::Measured,
            Some(Fault::Relay(status)) => return Some(Report::failed(self.relay.id, status)),
            Some(_) if bps == Rate::ZERO => return None,
            // A floor does the relay more good than silence, which counts as zero.
            Some(_) => ProbeStatus::ProberLimited,
        };
        Some(Report { relay: self.relay.id, bps, status, pull_bps: None })
    }

    /// Fetches a byte now and then. A relay takes a pause of 2 s for the end of a download, so a slow
    /// neighbour could otherwise cost a busy relay's pull its priority.
    pub async fn keep_busy_until(&mut self, round: &ProbeRound, until: impl Future) {
        const INTERVAL: Duration = Duration::from_millis(500);
        let mut until = std::pin::pin!(until);
        while timeout(INTERVAL, &mut until).await.is_err() {
            let size = ByteCount(Reports::CHANNELS_PER_PROBE as u64);
            if !self.fetch(round, size, 2 * INTERVAL, ClaimWhen::Never).await.is_whole {
                return;
            }
        }
    }

    /// Makes a long pull. It gives no figure if a fault of the prober's own spoiled it.
    pub async fn pull(&mut self, round: &ProbeRound) -> Option<Rate> {
        let params = round.params();
        if self.lacks_money {
            return None;
        }
        let size = self.relay.pull_bytes(params).min(self.affordable());
        // With no pause to earn it priority, a pull would find only a user's share of a rise.
        let may_have_risen =
            self.relay.pulls > 0 && self.relay.claim.0 / 5 * 4 > self.relay.expected.0;
        let claim = if may_have_risen && plan::pause_ms(params) == 0 {
            ClaimWhen::Now
        } else {
            self.claim_if_slow(params)
        };
        let fetched = self.fetch(round, size, pull_window(params), claim).await;
        match fetched.fault {
            None => Some(fetched.trace.sustained_rate(params, size)),
            Some(Fault::Relay(_)) => Some(Rate::ZERO),
            Some(_) => None,
        }
    }

    /// A fetch claims priority once it has run slow for longer than a short probe should take: the
    /// request, slow start and the timed bytes. If a new channel's credit window is too small for the
    /// path it is sure to read low, and claims before slow start reaches that window.
    fn claim_if_slow(&self, params: &Params) -> ClaimWhen {
        let round_trip_ms = self.round_trip().as_millis() as u64;
        let expected = self.relay.expected.min(self.selection_link);
        // One stream gets about 4/5 of a window, and receipts take some time to gather.
        let is_short_of_credit = expected.over_ms(round_trip_ms * 3 / 2) > params.open_fee.buys();
        let period_ms = if is_short_of_credit {
            3 * round_trip_ms
        } else {
            3 * params.probe_ms + 8 * round_trip_ms
        };
        ClaimWhen::Under { rate: short_probe::confirming(expected), period_ms }
    }

    fn round_trip(&self) -> Duration {
        self.flows.iter().filter_map(|paid| paid.round_trip.ok()).max().unwrap_or_default()
    }

    /// The largest pull whose every share its flow can pay for, after a short probe and the origin's framing.
    fn affordable(&self) -> ByteCount {
        let whole = |paid: &PaidFlow| share(paid.funds, self.selection_link, paid.machine.link);
        let funds = self.flows.iter().map(whole).min().unwrap_or_default();
        ByteCount(funds.0 - funds.0 / 128).saturating_sub(self.relay.probe_bytes())
    }

    /// Fetches on every flow at once, each taking its machine's share.
    async fn fetch(
        &mut self,
        round: &ProbeRound,
        size: ByteCount,
        timeout: Duration,
        claim: ClaimWhen,
    ) -> Fetched {
        let fetches = self.flows.iter_mut().map(|paid| {
            let claim = match claim {
                ClaimWhen::Under { rate, period_ms } => ClaimWhen::Under {
                    rate: rate.part(paid.machine.link, self.selection_link),
                    period_ms,
                },
                other => other,
            };
            let limits = Limits {
                claim,
                size: share(size, paid.machine.link, self.selection_link),
                largest: share(self.largest, paid.machine.link, self.selection_link),
                timeout_ms: timeout.as_millis() as u64,
            };
            paid.fetch(limits)
        });
        let flows = join_all(fetches).await;
        let trace = Trace::sum(flows.iter().map(|flow| &flow.trace));
        round.prober.status.fetched(round.epoch(), trace.bytes());
        let faults = flows.iter().filter_map(|flow| flow.fault);
        let fault = faults.chain(self.lacks_flow.then_some(Fault::Prober)).max();
        tracing::trace!(target: "traces", relay = %self.relay.id, size = size.0, ?fault, ?trace);
        let is_whole = !flows.is_empty() && flows.iter().all(|flow| flow.is_whole);
        Fetched { trace, fault, is_whole }
    }

    /// Ends the fetching, and notes how far its channels are used.
    pub async fn finish(&mut self, round: &ProbeRound) {
        join_all(self.flows.iter_mut().map(|paid| paid.finish(round))).await;
    }

    /// Hands its channels over to be disclosed as probes, and gives back those to a first hop.
    pub fn disclose_channels(&self, round: &ProbeRound) {
        for paid in &self.flows {
            for channel in &paid.channels {
                channel.disclose(&round.undisclosed);
            }
            if let Some(id) = paid.hop_channel {
                round.prober.wallet.give_back(id);
            }
        }
    }

    pub async fn leave(&mut self) {
        join_all(self.flows.iter_mut().map(|paid| paid.flow.leave())).await;
    }
}

impl PaidFlow<'_> {
    async fn connect(&mut self) {
        let measured = self.flow.connect(self.top_up.take()).await;
        self.round_trip = measured.map(|now| self.round_trip.unwrap_or(now).min(now));
        if measured == Err(Fault::Machine) {
            self.machine.note_lost();
        }
    }

    async fn fetch(&mut self, limits: Limits) -> Fetched {
        if let Err(fault) = self.round_trip {
            return Fetched::nothing(fault);
        }
        let fetched = self.flow.fetch(limits).await;
        if fetched.fault == Some(Fault::Machine) {
            self.round_trip = Err(Fault::Machine);
            self.machine.note_lost();
        }
        fetched
    }

    async fn finish(&mut self, round: &ProbeRound) {
        for (known, now) in
            self.channels.iter_mut().zip(self.flow.finish().await.unwrap_or_default())
        {
            round.prober.wallet.resume(now.key.id(), now.total());
            *known = now;
        }
    }
}

/// A flow after its first try to connect.
struct Begun {
    flow: Box<dyn Flow>,
    hop_channel: Option<ChannelId>,
    round_trip: Result<Duration, Fault>,
}

/// Gives a machine its job, by way of the first hop that works, which is paid for `hop_bytes`.
async fn begin(
    round: &ProbeRound,
    machine: &Machine,
    job: &ProbeJob,
    hop_bytes: ByteCount,
) -> Option<Begun> {
    let attempt = async |first_hop: Option<RelayChannel>| {
        let hop_channel = first_hop.as_ref().map(|payment| payment.key.id());
        let mut flow = machine.measurer.begin(ProbeJob { first_hop, ..job.clone() }).await?;
        match flow.connect(None).await {
            Err(fault @ (Fault::FirstHop | Fault::Machine)) => Err(fault),
            Err(fault @ Fault::NotForwarded) => {
                // The hop then closes the channel, which returns its deposit.
                timeout(timers::MEASURER_ANSWER, flow.leave()).await.ok();
                Err(fault)
            }
            round_trip => Ok(Begun { flow, hop_channel, round_trip }),
        }
    };
    let hops = round.prober.first_hops.towards(job.relay.contact.relay);
    let mut has_paid_a_hop = false;
    for hop in &hops {
        let Some((payment, _)) = pay(round, &hop.contact, hop_bytes, ChannelUse::FirstHop).await
        else {
            continue;
        };
        has_paid_a_hop = true;
        let channel = payment.key.id();
        let outcome = attempt(Some(payment)).await;
        if outcome.is_err() {
            round.prober.wallet.give_back(channel);
        }
        let has_worked = !matches!(outcome, Err(Fault::FirstHop));
        hop.note(has_worked);
        if has_worked && !matches!(outcome, Err(Fault::NotForwarded)) {
            return outcome.ok();
        }
    }
    if has_paid_a_hop {
        return None;
    }
    if !hops.is_empty() {
        tracing::warn!("none of `first_hops` can be paid, so a probe goes directly");
    }
    attempt(None).await.ok()
}

/// Opens a channel of a usual size for so many bytes, or the largest, and says what it can pay for.
async fn pay(
    round: &ProbeRound,
    contact: &Contact,
    bytes: ByteCount,
    used_for: ChannelUse,
) -> Option<(RelayChannel, ByteCount)> {
    let Params { open_fee, .. } = *round.params();
    let size = ChannelSize::covering(bytes + open_fee.buys()).max(ChannelSize::FIRST);
    let Funding { key, proof, .. } = round.open_channel(contact.relay, size, used_for).await?;
    Some((
        RelayChannel { contact: contact.clone(), key, proof },
        size.value().saturating_sub(open_fee).buys(),
    ))
}

fn share(bytes: ByteCount, part: Rate, whole: Rate) -> ByteCount {
    let share = u128::from(bytes.0) * u128::from(part.0) / u128::from(whole.0.max(1));
    ByteCount(u64::try_from(share).unwrap_or(u64::MAX))
}
