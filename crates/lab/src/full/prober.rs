//! A prober: the real timetable, wallet and reports, with the link model for a stopwatch.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use tollgate_checker::Entry;
use tollgate_prober::{Disclosures, Plan, UndisclosedChannels};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    Action, Amount, ByteCount, Delivery, Draw, Epoch, Locate, LocateProbers, Lottery,
    LotteryTicket, ProbeStatus, ProberContact, ProberId, Rate, RelayId, Report, Reports,
    RosterRelay, SecretKey, Signed, Transaction,
};
use tollgate_transport::tls::TlsIdentity;
use tollgate_uplink::Uplink;
use tollgate_wallet::{ChannelSize, Lane, Usage, Wallet};

use super::mail::Message;
use super::setup::rate;
use super::team::ModelTeam;
use super::wallets;
use super::world::World;
use crate::attack::{Bias, PeerKind};
use crate::generator::PackedKey;
use crate::generator::open_channel;
use crate::population::Member;
use crate::rig::retry;
use crate::scenario::Attack;

pub struct ModelProber {
    pub index: usize,
    pub id: ProberId,
    key: SecretKey,
    uplink: Uplink,
    wallet: OnceLock<Wallet>,
    bias: Bias,
    undisclosed: UndisclosedChannels,
}

/// What all probers know of an epoch.
#[derive(Clone)]
pub struct EpochDraw {
    pub draw: Arc<Draw>,
    /// When it began, or would have if it had not been stretched.
    pub start: Instant,
    pub ring: Arc<BTreeSet<ProberId>>,
    /// Real probers plan on machines of their own. Hundreds at once here would hold up everyone else.
    pub planners: Arc<Semaphore>,
}

impl ModelProber {
    pub fn new(world: &World, index: usize) -> Self {
        let key = world.setup.key(Member::Prober(index));
        let bias = Bias::of(&world.setup.scenario, &world.setup.all, index);
        let uplink = world.uplink(Member::Prober(index));
        let undisclosed = UndisclosedChannels::default();
        Self { index, id: key.id(), key, uplink, wallet: OnceLock::new(), bias, undisclosed }
    }

    /// It starts with the prober's first work, and so on the prober's runtime.
    fn wallet(&self, world: &World) -> &Wallet {
        self.wallet.get_or_init(|| {
            let key = wallets::key(&world.setup, Member::Prober(self.index));
            Wallet::for_load_test(key, self.uplink.clone())
        })
    }

    /// Bonds a prober that is not a founder, when its time comes.
    pub async fn join(self: Arc<Self>, world: Arc<World>) {
        world.until(world.setup.all.probers[self.index].traits.arrives).await;
        let (stake, link) = world.setup.prober_entry(self.index);
        let sign = || self.uplink.sign_order(&self.key, Action::Prober { stake, link });
        if let Ok(order) = retry(sign).await {
            retry(|| self.uplink.submit(order.clone())).await.ok();
        }
    }

    /// Does one epoch's work. Like the real prober, it uses any overtime for the probes that are left.
    pub async fn work(self: Arc<Self>, world: Arc<World>, mut round: Arc<EpochDraw>) {
        if let Some(adversary) = world.setup.adversary(Member::Prober(self.index))
            && matches!(adversary.kind, Attack::IdleProber)
            && adversary.from <= world.now()
        {
            return;
        }
        tokio::spawn(super::census::count(world.clone(), round.draw.clone(), self.index));
        let mut done = BTreeSet::new();
        let epoch = round.epoch();
        tokio::spawn(self.clone().meet_partners(epoch));
        self.send(&world, &round, &[]);
        loop {
            self.pass(&world, &round, &mut done).await;
            let left = loop {
                let time = world.ledger_time();
                let left = Duration::from_millis(time.epoch_ends.ms_since(time.now));
                if time.epoch > epoch {
                    return;
                } else if left > world.epochs(0.05) {
                    break left;
                }
                world.sleep_until(Instant::now() + world.epochs(0.0125)).await;
            };
            let start = Instant::now() + left - world.epochs(1.0);
            round = Arc::new(EpochDraw { start, ..EpochDraw::clone(&round) });
        }
    }

    /// Probes the relays that are not `done`, and holds its reports until the last fifth.
    async fn pass(
        self: &Arc<Self>,
        world: &Arc<World>,
        round: &Arc<EpochDraw>,
        done: &mut BTreeSet<RelayId>,
    ) {
        let params = &world.setup.params;
        let turn = round.planners.acquire().await;
        let now_ms = round.start.elapsed().as_millis() as u64;
        let wanted = |relay: &RosterRelay| !done.contains(&relay.id);
        let plan = || Plan::new(params, &round.draw, &self.key, now_ms, wanted);
        let plan = tokio::task::block_in_place(plan);
        drop(turn);
        let relays = plan.probes.iter().flat_map(|probe| &probe.relays);
        let relays: Vec<_> = relays.map(|relay| relay.id).collect();
        self.wallet(world)
            .expect(Usage::Prober(Amount(relays.len() as u64 * ChannelSize::FIRST.value().0)));
        if let Some(first_ms) = plan.probes.iter().map(|probe| probe.connect_ms).min() {
            tokio::spawn(self.clone().locate(round.clone(), first_ms, relays));
        }
        let gathered = Arc::new(Mutex::new(Vec::new()));
        for probe in plan.probes {
            let this = self.clone();
            let world = world.clone();
            let round = round.clone();
            let gathered = gathered.clone();
            tokio::spawn(async move {
                world.sleep_until(round.at(probe.connect_ms)).await;
                let team = ModelTeam::gather(&world, &round.draw, this.id, probe);
                let meet = |relay| this.meet(&world, &round, &team, relay, &gathered);
                join_all(team.probe.relays.iter().map(meet)).await;
            });
        }
        let ends = round.at(params.epoch_ms);
        let last_reports = round.at(Plan::last_reports_ms(params));
        let mut next = round.at(Plan::first_reports_ms(params, self.id));
        loop {
            world.sleep_until(next.min(ends)).await;
            let reports = std::mem::take(&mut *gathered.lock());
            done.extend(reports.iter().map(|report: &Report| report.relay));
            self.send(world, round, &reports);
            if next >= ends {
                return;
            }
            let latest = if next < last_reports { last_reports } else { ends };
            next = (next + world.epochs(0.025)).min(latest);
        }
    }

    /// Asks where its relays are as [`Uplink::locate_many`] does, at the time of its first probe. The model needs no
    /// address, so the answers are not checked.
    async fn locate(self: Arc<Self>, round: Arc<EpochDraw>, at_ms: u64, relays: Vec<RelayId>) {
        tokio::time::sleep_until(round.at(at_ms)).await;
        for relays in relays.chunks(Transaction::MAX_ITEMS) {
            let request = |relays: &BTreeSet<RelayId>| {
                let locate =
                    Locate { epoch: round.epoch(), relays: relays.iter().copied().collect() };
                Request::Locate(Signed::new(self.uplink.network().id(), &self.key, locate))
            };
            let mut missing = BTreeSet::from_iter(relays.iter().copied());
            for response in self.uplink.ask_some(2, &request(&missing)).await.unwrap_or_default() {
                let Response::Listings(listings) = response else { continue };
                for listing in listings {
                    missing.remove(&listing.descriptor.signer());
                }
            }
            if !missing.is_empty() {
                self.uplink.ask_all(&request(&missing)).await.ok();
            }
        }
    }

    /// Tells every validator where it takes invitations, and asks some where the others do.
    async fn meet_partners(self: Arc<Self>, epoch: Epoch) {
        const ASKED: usize = 3;
        let network = self.uplink.network().id();
        let contact =
            TlsIdentity::of(&self.key).info.contact(self.key.id(), ([192, 0, 2, 1], 443).into());
        let contact = Signed::new(network, &self.key, ProberContact { epoch, contact });
        self.uplink.ask_all(&Request::AnnounceProber(contact.into())).await.ok();
        let request = Signed::new(network, &self.key, LocateProbers { epoch });
        self.uplink.ask_some(ASKED, &Request::LocateProbers(request)).await.ok();
    }

    /// Probes one of the relays at an address.
    async fn meet(
        &self,
        world: &World,
        round: &EpochDraw,
        team: &ModelTeam,
        listed: &RosterRelay,
        gathered: &Mutex<Vec<Report>>,
    ) -> Option<()> {
        let probe = &team.probe;
        let params = &world.setup.params;
        let epoch = round.epoch();
        let &(index, life) = world.setup.relay_keys.get(&listed.id)?;
        let relay = &world.relays[index];
        let host = world.setup.host_of(Member::Relay(index));
        let pull_ms = if probe.pull.is_some() { params.pull_ms } else { 0 };
        // The lead opens a channel for each member, and its own comes first.
        let weights = [team.own].into_iter().chain(team.partners.iter().map(|&(_, weight)| weight));
        let open = async |weight: Rate| {
            let bytes =
                listed.expected.part(weight, team.whole()).over_ms(params.probe_ms + pull_ms);
            let size =
                ChannelSize::covering(bytes + params.open_fee.buys()).max(ChannelSize::FIRST);
            let opened = open_channel(self.wallet(world), Lane::Probe, listed.id, size).await;
            let (key, terms) = opened.inspect_err(|error| world.note_refusal(error)).ok()?;
            world.counters.opened.add(1);
            Some((key, terms, bytes))
        };
        let opening = join_all(weights.map(open));
        let opened = timeout_at(round.at(params.epoch_ms), opening).await.ok()?;
        let mut channels = Vec::from_iter(opened.into_iter().flatten());
        world.sleep_until(round.at(probe.start_ms + params.probe_ms + pull_ms)).await;
        if world.member_faults.is_down(Member::Prober(self.index), world.now()) {
            for (key, ..) in channels {
                self.undisclosed.add(key, ByteCount::ZERO, None);
            }
            return None;
        }

        let mut report = Report::failed(listed.id, ProbeStatus::Unreachable);
        report.pull_bps = probe.pull.map(|_| Rate::ZERO);
        let mut has_fetched = false;
        channels.retain(|_| relay.is_running(world));
        if listed.tag != world.setup.tag(index) {
            report.status = ProbeStatus::WrongAddress;
        } else if let Some((_, terms, _)) = channels.first() {
            if f64::from(terms.id.0[0]) < relay.strategy(world).junk * 256.0 {
                report.status = ProbeStatus::Corrupt;
            } else {
                let time = |fetch_ms| {
                    let (bps, status) = self.time(world, team, index, fetch_ms);
                    (bps.min(listed.ceiling()), status)
                };
                (report.bps, report.status) = time(params.probe_ms);
                report.pull_bps = probe.pull.map(|_| time(pull_ms).0.min(listed.claim));
                has_fetched = true;
            }
        }
        for &(ref key, terms, bytes) in &channels {
            let mut delivery = None;
            let mut paid = ByteCount::ZERO;
            if has_fetched {
                paid = bytes.min(terms.deposit);
                let signed = Entry::Signed { channel: terms.id, total: paid };
                world.recorder.record_all(vec![signed, Entry::NoUser(terms.id)]);
                let receipt = PackedKey::new(key).unsigned_receipt(terms.id, paid);
                world.mail.send(host, Message::Probed { relay: listed.id, epoch, receipt });
                let sent = Delivery { channel: terms.id, bytes };
                let relay_key = world.setup.relay_key(index, life);
                delivery = Some(Signed::new(world.network.id(), &relay_key, sent));
            }
            self.wallet(world).resume(terms.id, paid);
            self.undisclosed.add(key.clone(), paid, delivery);
        }
        let report = self.bend(round, index, listed, probe.report(report));
        gathered.lock().extend(report);
        world.sleep_until(Instant::now() + Duration::from_millis(probe.linger_ms)).await;
        for (_, terms, _) in channels {
            world.mail.send(host, Message::Released { relay: listed.id, channel: terms.id });
        }
        Some(())
    }

    /// What its team finds at a relay that shares the team's attention, and its own link, with others.
    fn time(
        &self,
        world: &World,
        team: &ModelTeam,
        relay: usize,
        fetch_ms: u64,
    ) -> (Rate, ProbeStatus) {
        let prober = &world.setup.all.probers[self.index];
        let now = world.now();
        let strategy = world.relays[relay].strategy(world);
        let tipped = if prober.traits.ring { strategy.pace(PeerKind::RingProber) } else { 0.0 };
        let traits = &world.setup.all.relays[relay];
        let on_call = traits.on_call_mbps.filter(|_| team.tips_off(world)).map(|mbps| mbps * 1e6);
        let speed = on_call.unwrap_or_else(|| world.relays[relay].link_bps(world, now));
        let allowed = speed * strategy.pace(PeerKind::Probe).max(tipped);
        let link = world.links[traits.link].lock();
        let peak = strategy.claim_mbps * 1e6;
        let burst_s = traits.burst_s.max(traits.on_call_burst_s);
        let found = link.read_bps(allowed, peak, burst_s, fetch_ms as f64 / 1e3);
        let own = prober.mbps * 1e6 * world.member_faults.throttle(Member::Prober(self.index), now);
        let (bps, is_floor) = team.read(world, relay, found, own);
        let status = if is_floor { ProbeStatus::ProberLimited } else { ProbeStatus::Measured };
        (rate(bps / team.probe.relays.len() as f64), status)
    }

    /// What it says, given what it found.
    fn bend(
        &self,
        round: &EpochDraw,
        relay: usize,
        listed: &RosterRelay,
        found: Report,
    ) -> Option<Report> {
        let committee = round.draw.committee(round.draw.group_of(listed.id)?);
        let probers = committee.fold((0, 0), |(ring, all), entry| {
            (ring + usize::from(round.ring.contains(&entry)), all + 1)
        });
        let say = |bps: Rate| {
            let bps = bps.0 as f64;
            let claim_bps = listed.claim.0 as f64;
            self.bias.report(round.epoch().0, relay, bps, claim_bps, probers).map(rate)
        };
        let bps = say(found.bps)?;
        let status = match bps {
            same if same == found.bps => found.status,
            Rate::ZERO => ProbeStatus::Stalled,
            _ => ProbeStatus::Measured,
        };
        Some(Report { bps, status, pull_bps: found.pull_bps.and_then(say), ..found })
    }

    /// Sends these reports, and the names of all the channels that are waiting.
    fn send(self: &Arc<Self>, world: &Arc<World>, round: &EpochDraw, reports: &[Report]) {
        let ticket = Lottery::enter(&self.key, round.draw.randomness()).ticket();
        let mut batches = reports.chunks(Transaction::MAX_ITEMS);
        loop {
            let reports = batches.next().unwrap_or_default();
            let names = self.undisclosed.take();
            if reports.is_empty() && names.is_empty() {
                return;
            }
            tokio::spawn(self.clone().submit(
                world.clone(),
                round.epoch(),
                ticket,
                reports.to_vec(),
                names,
            ));
        }
    }

    async fn submit(
        self: Arc<Self>,
        world: Arc<World>,
        epoch: Epoch,
        ticket: LotteryTicket,
        reports: Vec<Report>,
        names: Disclosures,
    ) {
        let network = world.network.id();
        let count = reports.len() as u64;
        let channels = names.sign(network, self.id, epoch);
        let signed = Signed::new(
            network,
            &self.key,
            Reports { epoch, ticket: Some(ticket), reports, channels },
        );
        match retry(|| self.uplink.submit(Transaction::Reports(signed.clone()))).await {
            Ok(_) => {
                world.counters.reports.add(count);
                for channel in names.ids() {
                    self.wallet(&world).give_back(channel);
                }
            }
            Err(_) => self.undisclosed.put_back(names),
        }
    }
}

impl EpochDraw {
    pub fn epoch(&self) -> Epoch {
        self.draw.roster().epoch
    }

    fn at(&self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }
}
