//! One relay's part in a probe: the channels to it, and the fetches through it.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tollgate_protocol::{
    ByteCount, ChannelId, Descriptor, Params, PriorityClaim, ProbeStatus, Rate, Reports,
    RosterRelay, Signed,
};

use crate::channels::{Holder, MAX_CHANNELS, Need, PaidChannel, affordable_pull_ms, top_ups};
use crate::fault::Fault;
use crate::limit::Figure;
use crate::measurer::{ClaimWhen, Fetched, Flow, Limits, ProbeJob, RelayChannel};
use crate::paid_flow::{Member, PaidFlow, Step, share};
use crate::pool::{Machine, SelectedMeasurers};
use crate::round::ProbeRound;
use crate::short_probe::{self, ShortProbe};
use crate::state::ChannelUse;
use crate::team::{Partner, Takeover, Tally, Team};
use crate::trace::pull_window;
use crate::{PlannedProbe, ProbeNotice, Trace, plan, standstill, timers};

/// A relay, and a flow to it from each machine of the selection and from each partner.
pub struct ProbeTarget<'a> {
    pub relay: RosterRelay,
    flows: Vec<PaidFlow<'a>>,
    /// The weights of all that should have a flow.
    whole: Rate,
    /// The same without the heaviest partner. Each flow has money for its share of a pull by so few.
    reduced: Rate,
    /// The weights of the partners that have none.
    absent: Vec<Rate>,
    /// The largest fetch of the probe, for one flow to take its share of.
    largest: ByteCount,
    pull_funds: PullFunds,
    /// Whether a short probe has begun, after which the allowance has no room for another.
    has_fetched: bool,
    /// A machine of the selection has no flow, so the others fetch too little.
    lacks_flow: bool,
}

/// Where the channels for a pull stand.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PullFunds {
    /// A relay that has not answered gets none, since they could stay locked for days.
    Unopened,
    Open,
    /// One could not be opened.
    Lacking,
}

impl<'a> ProbeTarget<'a> {
    /// Opens the first channels, gives each machine its job, and connects.
    pub async fn open(
        round: &ProbeRound,
        team: &Team,
        selection: &SelectedMeasurers<'a>,
        relay: RosterRelay,
        descriptor: Descriptor,
    ) -> Self {
        let probe = &team.probe;
        let largest = match probe.pull {
            Some(_) => relay.pull_bytes(round.params()).max(relay.probe_bytes()),
            None => relay.probe_bytes(),
        };
        let own_weight = team.own_weight(selection.link());
        let whole = own_weight + team.partners_link();
        let heaviest = team.partners.iter().map(|partner| partner.weight).max();
        let reduced = whole - heaviest.unwrap_or_default();
        let own = selection.0.iter().map(|&machine| {
            let weight = machine.link.part(own_weight, selection.link());
            let weights = [weight, whole, reduced];
            Self::open_flow(round, probe, &relay, &descriptor, machine, weights)
        });
        let partners = team.partners.iter().map(|partner| {
            Self::open_partners_flow(round, probe, &relay, &descriptor, partner, whole)
        });
        let (own, partners) = tokio::join!(join_all(own), join_all(partners));
        let mut flows = Vec::from_iter(own.into_iter().flatten());
        let lacks_flow = flows.is_empty() || flows.len() < selection.0.len();
        let absent = team.partners.iter().zip(&partners).filter(|(_, flow)| flow.is_none());
        let absent = absent.map(|(partner, _)| partner.weight).collect();
        flows.extend(partners.into_iter().flatten());
        Self {
            relay,
            flows,
            whole,
            reduced,
            absent,
            largest,
            pull_funds: PullFunds::Unopened,
            has_fetched: false,
            lacks_flow,
        }
    }

    async fn open_partners_flow(
        round: &ProbeRound,
        probe: &PlannedProbe,
        relay: &RosterRelay,
        descriptor: &Descriptor,
        partner: &Partner,
        whole: Rate,
    ) -> Option<PaidFlow<'a>> {
        let weight = partner.weight;
        let need = |with_pull| share(relay.allowance(round.params(), with_pull), weight, whole);
        let (channel, claim) =
            first_channel(round, descriptor, Holder::Partner, need(false)).await?;
        let payment = channel.payment.clone();
        let most = need(probe.pull.is_some());
        let due = round.at(probe.open_ms).max(Instant::now());
        let Some((flow, account)) =
            partner.begin(&round.prober, descriptor, payment, claim, most).await
        else {
            round.spare.put(Holder::Partner, channel);
            return None;
        };
        let mut paid = PaidFlow {
            round_trip: Err(Fault::Partner),
            flow,
            member: Member::Partner(account.clone()),
            weight,
            contact: descriptor.contact.clone(),
            channels: vec![channel],
            given: 1,
            hop_channel: None,
        };
        // The wait for its answer counts too.
        account.patience.spend(due.elapsed());
        account.patience.wait(sleep_until(due), paid.connect()).await;
        Some(paid)
    }

    async fn open_flow(
        round: &ProbeRound,
        probe: &PlannedProbe,
        relay: &RosterRelay,
        descriptor: &Descriptor,
        machine: &'a Machine,
        [weight, whole, reduced]: [Rate; 3],
    ) -> Option<PaidFlow<'a>> {
        let prober = &round.prober;
        let need =
            |with_pull, team| share(relay.allowance(round.params(), with_pull), weight, team);
        let (channel, claim) =
            first_channel(round, descriptor, Holder::Own, need(false, whole)).await?;
        let payment = channel.payment.clone();
        let mut job =
            ProbeJob { relay: payment, exit: descriptor.exit.is_some(), first_hop: None, claim };
        let hop_bytes = need(probe.pull.is_some(), reduced);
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
            round.spare.put(Holder::Own, channel);
            return None;
        };
        Some(PaidFlow {
            flow,
            member: Member::Own(machine),
            weight,
            contact: job.relay.contact,
            channels: vec![channel],
            given: 1,
            hop_channel,
            round_trip,
        })
    }

    /// Opens the further channels that a pull needs, once the relay has answered, and says whether it has just opened
    /// any. They are attached at the next [`Self::connect`].
    pub async fn fund_pull(&mut self, round: &ProbeRound) -> bool {
        if !self.is_connected() || self.pull_funds != PullFunds::Unopened {
            return false;
        }
        let allowance = self.relay.allowance(round.params(), true);
        let need = |paid: &PaidFlow| Need {
            weight: paid.weight,
            funds: paid.funds(),
            wanted: share(allowance, paid.weight, self.reduced).min(allowance),
        };
        let most = MAX_CHANNELS.saturating_sub(self.flows.len());
        let planned = top_ups(round.params(), self.flows.iter().map(need).collect(), most);
        let opening = planned.iter().map(|&(place, bytes)| {
            let paid = &self.flows[place];
            round.probe_channel(&paid.contact, paid.holder(), bytes)
        });
        let opened = join_all(opening).await;
        self.pull_funds = PullFunds::Open;
        for (&(place, _), channel) in planned.iter().zip(opened) {
            let Some(channel) = channel else {
                self.pull_funds = PullFunds::Lacking;
                continue;
            };
            notify(round, &channel);
            self.flows[place].channels.push(channel);
        }
        !planned.is_empty()
    }

    /// Whether any of the prober's own machines is.
    pub fn is_connected(&self) -> bool {
        self.flows.iter().any(|paid| paid.is_own() && paid.round_trip.is_ok())
    }

    /// Connects each flow, unless it is connected, and times its round trip.
    pub async fn connect(&mut self) {
        let step = Step::of(&self.flows);
        let connecting = self.flows.iter_mut().map(async |paid| {
            if step.take(paid.account(), paid.connect()).await.is_none() {
                paid.round_trip = Err(Fault::Partner);
            }
        });
        join_all(connecting).await;
    }

    /// Opens each flow's stream to its origin. A flow that cannot counts as not connected.
    pub async fn open_stream(&mut self) {
        let step = Step::of(&self.flows);
        let opening = self.flows.iter_mut().map(async |paid| {
            let largest = share(self.largest, paid.weight, self.whole);
            let timeout = if paid.is_own() { timers::PROBE } else { timers::MEASURER_ANSWER };
            let timeout_ms = timeout.as_millis() as u64;
            let limits =
                Limits { size: ByteCount::ZERO, largest, timeout_ms, claim: ClaimWhen::Never };
            let opened = step.take(paid.account(), paid.open_stream(limits)).await;
            if let Some(fault) = opened.unwrap_or(Some(Fault::Partner)) {
                paid.round_trip = Err(fault);
            }
        });
        join_all(opening).await;
    }

    /// Makes a short probe.
    pub async fn probe(&mut self, round: &ProbeRound) -> Figure {
        if self.is_connected() {
            self.has_fetched = true;
            round.fetched_from.lock().insert(self.relay.id);
        }
        let link = self.flows.iter().map(|paid| paid.weight).sum();
        let expected = self.relay.expected;
        let mut is_short_handed = false;
        let mut own_bps = Rate::ZERO;
        let mut probe = ShortProbe::new(round.params(), &self.relay, link, self.round_trip());
        let mut fault = None;
        let mut claim = self.claim_if_slow(round.params());
        while let Some(size) = probe.next_size().filter(|_| fault.is_none()) {
            let timeout = timers::PROBE.min(round.ends.saturating_duration_since(Instant::now()));
            let timeouts = [timeout, self.partners_timeout(size).min(timeout)];
            let fetched = self.fetch(round, size, timeouts, claim).await;
            claim = ClaimWhen::Now;
            fault = fetched.fault;
            let round_trip = self.round_trip();
            let rate_of = |trace: &Trace| match fetched.is_whole {
                true => trace.peak_rate(expected, round_trip),
                false => trace.mean_rate(timeout),
            };
            let reading = fetched.tally.read(expected, rate_of);
            own_bps = rate_of(&fetched.tally.lead.0);
            if fetched.is_whole {
                is_short_handed |= reading.is_short_handed;
                probe.record(size, reading.bps);
            } else if Instant::now() >= round.ends {
                // The epoch ended. A score is better withheld than made of such figures.
                fault = Some(Fault::Prober);
            } else {
                probe.record(size, reading.bps);
                break;
            }
        }
        let bps = probe.reading().min(self.relay.ceiling());
        Figure {
            bps,
            own_bps,
            fault,
            is_short_handed: is_short_handed && bps < short_probe::confirming(expected),
        }
    }

    /// Fetches a byte now and then. A relay takes a pause of 2 s for the end of a download, so a slow
    /// neighbour could otherwise cost a busy relay's pull its priority.
    pub async fn keep_busy_until(&mut self, round: &ProbeRound, until: impl Future) {
        const INTERVAL: Duration = Duration::from_millis(500);
        let mut until = std::pin::pin!(until);
        while timeout(INTERVAL, &mut until).await.is_err() {
            let size = ByteCount(Reports::CHANNELS_PER_PROBE as u64);
            if !self.fetch(round, size, [2 * INTERVAL; 2], ClaimWhen::Never).await.is_whole {
                return;
            }
        }
    }

    /// For how long its channels can pay for a pull, after a short probe that read `probed`.
    pub fn affordable_pull_ms(&self, params: &Params, probed: Rate) -> u64 {
        let length = |funds| affordable_pull_ms(params, &self.relay, probed, funds);
        self.affordable_pull().map_or(params.pull_ms, length)
    }

    /// The largest pull that its channels can pay for, once they are open.
    fn affordable_pull(&self) -> Option<ByteCount> {
        let whole = |paid: &PaidFlow| share(paid.payload_funds(), self.whole, paid.weight);
        let funds = self.flows.iter().map(whole).min().unwrap_or_default();
        (self.pull_funds == PullFunds::Open).then(|| funds.saturating_sub(self.relay.probe_bytes()))
    }

    /// Makes a long pull of the length that `params` give. It also says whether bytes stopped coming for a while.
    pub async fn pull(&mut self, round: &ProbeRound, params: &Params) -> (Figure, bool) {
        if self.pull_funds == PullFunds::Lacking {
            return (Figure::missed(), false);
        }
        let size = self.relay.pull_bytes(params);
        let size = self.affordable_pull().map_or(size, |most| size.min(most));
        // With no pause to earn it priority, a pull would find only a user's share of a rise.
        let may_have_risen =
            self.relay.pulls > 0 && self.relay.claim.0 / 5 * 4 > self.relay.expected.0;
        // Among bursts the newest takes all, and only claims share.
        let is_team = self.flows.iter().any(|paid| !paid.is_own());
        let claim = if is_team || may_have_risen && plan::pause_ms(params) == 0 {
            ClaimWhen::Now
        } else {
            self.claim_if_slow(params)
        };
        let window = pull_window(params);
        let fetched = self.fetch_pull(round, size, window, claim).await;
        let (own, _) = &fetched.tally.lead;
        let figure = Figure {
            bps: fetched.tally.sustained(params, size, self.relay.expected).bps,
            own_bps: own.mean_rate(window),
            fault: fetched.fault,
            // A partner that lagged is no excuse, since a relay can starve one.
            is_short_handed: false,
        };
        let took = if fetched.is_whole { Duration::ZERO } else { window };
        (figure, own.longest_silence(took) > timers::LEDGER_ALIVE)
    }

    /// A fetch claims priority once it has run slow for longer than a short probe should take: the
    /// request, slow start and the timed bytes. If a new channel's credit window is too small for the
    /// path it is sure to read low, and claims before slow start reaches that window.
    fn claim_if_slow(&self, params: &Params) -> ClaimWhen {
        let round_trip_ms = self.round_trip().as_millis() as u64;
        let expected = self.relay.expected.min(self.whole);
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

    /// How long partners get for a try of this size. One that stalls must not hold up the team.
    fn partners_timeout(&self, size: ByteCount) -> Duration {
        let length_ms = size.0.saturating_mul(8_000) / self.relay.expected.0.max(1);
        Duration::from_millis(length_ms.saturating_mul(3))
            + 8 * self.round_trip()
            + timers::STALL / 2
    }

    /// Fetches on every flow at once, each taking its share. The prober's machines have the first
    /// timeout, and partners the second.
    async fn fetch(
        &mut self,
        round: &ProbeRound,
        size: ByteCount,
        [own_timeout, partners_timeout]: [Duration; 2],
        claim: ClaimWhen,
    ) -> TeamFetch {
        let latency = self.latency();
        let step = Step::of(&self.flows);
        let fetches = self.flows.iter_mut().map(async |paid| {
            let timeout = if paid.is_own() { own_timeout } else { partners_timeout };
            let limits = paid.part_of(self.whole, [size, self.largest], timeout, claim);
            let fetched = step.take(paid.account(), paid.fetch_in(latency, limits)).await;
            fetched.unwrap_or(Fetched::nothing(Fault::Partner))
        });
        let fetched = standstill::watch(join_all(fetches)).await;
        self.add_up(round, size, fetched)
    }

    /// The same for a pull. A flow that has finished its share goes on with what a partner is not fetching.
    async fn fetch_pull(
        &mut self,
        round: &ProbeRound,
        size: ByteCount,
        window: Duration,
        claim: ClaimWhen,
    ) -> TeamFetch {
        let latency = self.latency();
        let mut takeover = Takeover::default();
        for paid in self.flows.iter().filter(|paid| !paid.is_own()) {
            takeover.add(share(size, paid.weight, self.whole), paid.account());
        }
        for &weight in &self.absent {
            takeover.add(share(size, weight, self.whole), None);
        }
        let began = Instant::now() + latency;
        let fetches = self.flows.iter_mut().map(async |paid| {
            let limits = paid.part_of(self.whole, [size, self.largest], window, claim);
            let first = paid.fetch_in(latency, limits).await;
            // Earlier than this, paces are not known, and only a liar can have finished.
            let elapsed = began.elapsed();
            if !first.is_whole || elapsed < window / 3 {
                return first;
            }
            let delay = elapsed + paid.flow.latency();
            let timeout_ms = window.saturating_sub(delay).as_millis() as u64;
            let spent = share(size + self.relay.probe_bytes(), paid.weight, self.whole);
            let affordable = paid.payload_funds().saturating_sub(spent);
            let wanted = paid.weight.over_ms(timeout_ms).min(affordable).min(limits.size);
            let size = takeover.take(wanted, elapsed, window);
            if size == ByteCount::ZERO {
                return first;
            }
            paid.account().inspect(|account| account.raise(size));
            let second = paid.fetch(Limits { size, timeout_ms, ..limits }).await;
            Fetched { trace: Trace::sum([&first.trace, &second.trace.delayed(delay)]), ..first }
        });
        let fetched = standstill::watch(join_all(fetches)).await;
        self.add_up(round, size, fetched)
    }

    /// That of the flow whose fetches take longest to begin.
    fn latency(&self) -> Duration {
        self.flows.iter().map(|paid| paid.flow.latency()).max().unwrap_or_default()
    }

    /// `fetched` is in the order of the flows. A lead that `stood_still` has paid no partner, and cannot place its hosts' traces.
    fn add_up(
        &self,
        round: &ProbeRound,
        size: ByteCount,
        (fetched, stood_still): (Vec<Fetched>, bool),
    ) -> TeamFetch {
        let (own, partners): (Vec<_>, Vec<_>) =
            self.flows.iter().zip(fetched).partition(|(paid, _)| paid.is_own());
        let trace = Trace::sum(own.iter().map(|(_, flow)| &flow.trace));
        round.prober.status.fetched(round.epoch(), trace.bytes());
        let faults = own.iter().filter_map(|(_, flow)| flow.fault);
        let fault = faults.chain(self.lacks_flow.then_some(Fault::Prober)).max();
        let fault = if stood_still { Some(Fault::Prober) } else { fault };
        let is_whole = !own.is_empty() && own.iter().all(|(_, flow)| flow.is_whole);
        let partners = partners.into_iter().map(|(paid, flow)| (flow.trace, paid.weight));
        let absent = self.absent.iter().map(|&weight| (Trace::default(), weight));
        let partners = Vec::from_iter(partners.chain(absent));
        let own_weight = self.whole - partners.iter().map(|&(_, weight)| weight).sum();
        let tally = Tally { lead: (trace, own_weight), partners };
        tracing::trace!(target: "traces", relay = %self.relay.id, size = size.0, ?fault, ?tally);
        TeamFetch { tally, fault, is_whole }
    }

    /// Ends the fetching, and notes how far its channels are used.
    pub async fn finish(&mut self, round: &ProbeRound) {
        join_all(self.flows.iter_mut().map(|paid| paid.finish(round))).await;
    }

    /// Hands its channels over to be disclosed as probes, or kept for another try, and gives back those to a first hop.
    pub fn hand_over_channels(&self, round: &ProbeRound) {
        for paid in &self.flows {
            for channel in &paid.channels {
                if self.has_fetched {
                    channel.usage.disclose(&round.undisclosed);
                } else {
                    round.spare.put(paid.holder(), channel.clone());
                }
            }
            if let Some(id) = paid.hop_channel {
                round.prober.wallet.give_back(id);
            }
        }
    }

    /// Lingers for so long, like any user, and leaves. Channels that are kept for another try are let go at once.
    pub async fn leave(&mut self, linger: Duration) {
        if self.has_fetched {
            sleep(linger).await;
        }
        join_all(self.flows.iter_mut().map(|paid| paid.flow.leave())).await;
    }
}

/// What came of a fetch on all of a target's flows.
struct TeamFetch {
    tally: Tally,
    /// Of the prober's own machines. A partner's word never fails a relay.
    fault: Option<Fault>,
    /// Likewise.
    is_whole: bool,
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
        let Some(PaidChannel { payment, .. }) =
            round.pay(&hop.contact, hop_bytes, ChannelUse::FirstHop).await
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

/// Gets a flow's first channel, and signs its claim of priority. It is the same with a pull as without, so it tells the
/// relay nothing.
async fn first_channel(
    round: &ProbeRound,
    Descriptor { contact, .. }: &Descriptor,
    holder: Holder,
    bytes: ByteCount,
) -> Option<(PaidChannel, Signed<PriorityClaim>)> {
    let prober = &round.prober;
    let channel = round.probe_channel(contact, holder, bytes).await?;
    notify(round, &channel);
    let claim = PriorityClaim { epoch: round.epoch(), channel: channel.payment.key.id() };
    Some((channel, Signed::new(prober.uplink.network().id(), &prober.key, claim)))
}

fn notify(round: &ProbeRound, PaidChannel { payment, .. }: &PaidChannel) {
    let notice = ProbeNotice {
        epoch: round.epoch(),
        relay: payment.contact.relay,
        channel: payment.key.id(),
    };
    round.prober.conduct.before_probe(&notice);
}
