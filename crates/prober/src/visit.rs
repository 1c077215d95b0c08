//! Carrying out one planned visit.
//!
//! A seat reports what a relay did, and keeps silent about what it could not find out through a
//! fault of its own: no channel, no measurer, no time, or a partition that cuts it from the ledger too.

use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tollgate_client::{Change, ChannelSize};
use tollgate_protocol::{
    ByteCount, ChannelId, Contact, Delivery, Descriptor, Finding, Prefix, Rate, Report,
    RosterRelay, SecretKey, Signed,
};
use tollgate_tunnel::Funding;

use crate::fleet::{Crew, Machine};
use crate::measurer::{Errand, Fare, Fetched, Leg, Limits, Lost};
use crate::plan::{self, LEAST_PAUSE_MS};
use crate::round::Round;
use crate::tally::{Figure, tally};
use crate::{Fetch, Notice, Visit};

/// Makes a visit, hands its reports to `deliver`, and then lingers like any user.
pub async fn make(round: &Round, visit: &Visit, deliver: impl FnOnce(Vec<Report>)) {
    sleep_until(round.at(visit.connect_ms)).await;
    let mut parties = Vec::new();
    let reports =
        timeout_at(round.ends + Duration::from_secs(1), measure(round, visit, &mut parties));
    let mut reports = reports.await.unwrap_or_default();
    let mut legs: Vec<_> = parties.into_iter().flat_map(|party: Party| party.legs).collect();
    for paid in &legs {
        round.seat.unnamed.add(paid.key.clone(), paid.signed, paid.delivery.clone());
        paid.hop_channel.inspect(|&id| round.seat.wallet.give_back(id, Change::Notes));
    }
    if reports.iter().any(|it| it.bps == Rate::ZERO) && !round.is_in_touch().await {
        reports.retain(|it| it.bps > Rate::ZERO);
    }
    deliver(reports);

    sleep(Duration::from_millis(visit.linger_ms)).await;
    join_all(legs.iter_mut().map(|paid| paid.leg.leave())).await;
}

/// One relay of a visit.
struct Party<'a> {
    relay: RosterRelay,
    legs: Vec<PaidLeg<'a>>,
    /// The part of its allowance that is left.
    budget: ByteCount,
}

struct PaidLeg<'a> {
    leg: Box<dyn Leg>,
    machine: &'a Machine,
    /// The speed that it is expected to see.
    speed: Rate,
    key: SecretKey,
    hop_channel: Option<ChannelId>,
    signed: ByteCount,
    delivery: Option<Signed<Delivery>>,
    /// The shortest round trip so far, or why it is not connected.
    round_trip: Result<Duration, Finding>,
}

async fn measure<'a>(round: &'a Round, visit: &Visit, parties: &mut Vec<Party<'a>>) -> Vec<Report> {
    let turn = visit.fetches[0];
    let mut reports = Vec::new();
    let mut found = Vec::new();
    for (relay, located) in visit.relays.iter().zip(round.locate(&visit.relays).await) {
        match located.map(|descriptor| check(round, relay, descriptor)) {
            Some(Ok(descriptor)) => found.push((*relay, descriptor)),
            Some(Err(finding)) => {
                reports.push(Report::failed(relay.id, finding, turn.at_ms as u32))
            }
            None => {}
        }
    }
    // Anyone can register another's tag. Such a relay is not at this address, and takes no room.
    let visit = &Visit { relays: found.iter().map(|(relay, _)| *relay).collect(), ..visit.clone() };
    let crew = round.seat.fleet.crew(visit.room());
    let opening =
        found.into_iter().map(|(relay, place)| Party::open(round, visit, &crew, relay, place));
    parties.extend(join_all(opening).await);
    join_all(parties.iter_mut().map(Party::connect)).await;

    let Some((at, figures)) = fetch(round, &crew, parties, turn).await else { return reports };
    let mut audits = vec![None; parties.len()];
    let served = figures.iter().any(|figure| figure.bps > Rate::ZERO);
    for (place, &next) in visit.fetches.iter().enumerate().skip(1).filter(|_| served) {
        sleep(Duration::from_millis(LEAST_PAUSE_MS)).await;
        let Some((_, figures)) = fetch(round, &crew, parties, next).await else { break };
        for (audit, figure) in audits.iter_mut().zip(figures) {
            // The better of the last two, since on a busy relay any one fetch can be unlucky.
            let counts = place + 2 >= visit.fetches.len() || figure.bps == Rate::ZERO;
            if counts && figure.finding != Finding::SeatLimited {
                *audit = Some(figure.bps).max(*audit);
            }
        }
    }
    for ((party, Figure { bps, finding }), audit_bps) in parties.iter().zip(figures).zip(audits) {
        if finding != Finding::SeatLimited || bps > Rate::ZERO {
            let at_ms = at.duration_since(round.at(0)).as_millis() as u32;
            reports.push(Report { relay: party.relay.id, bps, finding, audit_bps, at_ms });
        }
    }
    reports
}

/// Whether a relay is where its tag says. Otherwise identities could pass for strangers.
fn check(
    round: &Round,
    relay: &RosterRelay,
    found: Option<Descriptor>,
) -> Result<Descriptor, Finding> {
    let descriptor = found.ok_or(Finding::NotListed)?;
    let prefix = descriptor.prefix.verify(round.seat.uplink.network()).ok();
    let is_there = prefix == Some(&Prefix::of(descriptor.contact.address.ip()));
    if is_there && descriptor.prefix.tag() == relay.tag {
        Ok(descriptor)
    } else {
        Err(Finding::WrongAddress)
    }
}

/// Fetches from every party at once, and returns when that began and what it showed.
async fn fetch(
    round: &Round,
    crew: &Crew<'_>,
    parties: &mut [Party<'_>],
    Fetch { at_ms, link_ms }: Fetch,
) -> Option<(Instant, Vec<Figure>)> {
    sleep_until(round.at(at_ms)).await;
    // Anyone can also copy another's address. Those that did not answer there take no room, and are
    // not waited for again while others did.
    let nobody = !parties.iter().any(Party::is_connected);
    join_all(parties.iter_mut().filter(|it| nobody || it.is_connected()).map(Party::connect)).await;
    let present: Vec<_> =
        parties.iter().filter(|it| it.is_connected()).map(|it| it.relay).collect();
    let wanted = plan::room(&present);
    let room = timeout_at(round.ends, crew.room(wanted)).await.ok()?;
    for Party { relay, legs, .. } in parties.iter_mut() {
        for paid in legs {
            paid.speed = relay.expected.part(paid.machine.link, wanted.max(crew.link()));
        }
    }
    let began = Instant::now();
    let deadline_ms = round.ends.checked_duration_since(began)?.as_millis() as u64;
    let fetched =
        join_all(parties.iter_mut().map(|party| party.fetch(round, link_ms, deadline_ms))).await;
    let figures = tally(&fetched, room.ceiling);
    tracing::debug!(at_ms, link_ms, took = ?began.elapsed(), ?figures, "fetched");
    Some((began, figures))
}

impl<'a> Party<'a> {
    async fn open(
        round: &Round,
        visit: &Visit,
        crew: &Crew<'a>,
        relay: RosterRelay,
        Descriptor { contact, exit, .. }: Descriptor,
    ) -> Self {
        let (seat, params) = (&round.seat, round.seat.uplink.network().params());
        let link_ms: u64 = visit.fetches.iter().map(|fetch| fetch.link_ms).sum();
        let open = async |&machine: &&'a Machine| {
            let speed = relay.expected.part(machine.link, crew.link()).min(machine.link);
            let most = speed.over_ms(link_ms + PaidLeg::LONGEST_RAMP_MS) + params.open_fee.buys();
            let size = ChannelSize::covering(most).max(ChannelSize::FIRST);
            let first_hop = seat
                .first_hops
                .iter()
                .filter(|hop| hop.relay != relay.id)
                .choose(&mut tollgate_runtime::rng());
            let pay = async |contact: &Contact| {
                let Funding { key, proof, .. } = round.open_channel(contact.relay, size).await?;
                Some((Fare { contact: contact.clone(), key: key.clone(), proof }, key))
            };
            let (fare, key) = pay(&contact).await?;
            let (first_hop, hop_key) =
                OptionFuture::from(first_hop.map(pay)).await.flatten().unzip();
            let hop_channel = hop_key.map(|key| key.id());
            let (epoch, channel, audit) = (round.epoch(), key.id(), visit.is_audit());
            let turn = round.at(visit.fetches[0].at_ms);
            seat.conduct.before_visit(&Notice { epoch, relay: relay.id, channel, audit, turn });
            let errand = Errand { relay: fare, exit: exit.is_some(), first_hop };
            let Ok(leg) = machine.measurer.begin(errand).await else {
                machine.note_lost();
                hop_channel.inspect(|&id| seat.wallet.give_back(id, Change::Notes));
                seat.unnamed.add(key, ByteCount::ZERO, None);
                return None;
            };
            Some(PaidLeg {
                leg,
                machine,
                speed,
                key,
                hop_channel,
                signed: ByteCount::ZERO,
                delivery: None,
                round_trip: Err(Finding::Unreachable),
            })
        };
        let legs = join_all(crew.0.iter().map(open)).await.into_iter().flatten().collect();
        Self { relay, legs, budget: relay.allowance(params, visit.is_audit()) }
    }

    fn is_connected(&self) -> bool {
        self.legs.iter().any(|paid| paid.round_trip.is_ok())
    }

    async fn connect(&mut self) {
        join_all(self.legs.iter_mut().map(PaidLeg::connect)).await;
    }

    async fn fetch(
        &mut self,
        round: &Round,
        link_ms: u64,
        deadline_ms: u64,
    ) -> (RosterRelay, Vec<Fetched>) {
        // A known relay may be finishing other bursts, and the size bounds what waiting costs. A
        // newcomer may just be far slower than it claims.
        let patience_ms = if self.relay.newcomer { link_ms + 1_000 } else { 4 * link_ms + 5_000 };
        // A twentieth is kept back for what the origin's own protocol adds.
        let size = ByteCount(self.budget.0 / 20 * 19 / self.legs.len().max(1) as u64);
        let limits = Limits { size, patience_ms, deadline_ms };
        let mut fetched =
            join_all(self.legs.iter_mut().map(|leg| leg.fetch(link_ms, limits))).await;
        let planned: Rate = self.legs.iter().map(|paid| paid.speed).sum();
        for (paid, fetched) in self.legs.iter().zip(&mut fetched) {
            self.budget = self.budget.saturating_sub(fetched.trace.bytes());
            round.seat.status.fetched(round.epoch(), fetched.trace.bytes());
            round.seat.wallet.resume(paid.key.id(), paid.signed);
            if planned.0 < self.relay.expected.0 / 2 && fetched.finding == Finding::Measured {
                fetched.finding = Finding::SeatLimited;
            }
        }
        (self.relay, fetched)
    }
}

impl PaidLeg<'_> {
    /// A connection takes about a round trip's worth of bytes to get up to speed, and as long again to
    /// mend what that overflowed in a short queue. Both must be over within the first third of a fetch.
    const ROUND_TRIPS: u64 = 7;
    const LONGEST_RAMP_MS: u64 = 1_400;

    async fn connect(&mut self) {
        self.round_trip = match self.leg.connect().await {
            Ok(now) => now.map(|now| self.round_trip.unwrap_or(now).min(now)),
            Err(Lost) => Err(self.lose()),
        };
    }

    async fn fetch(&mut self, link_ms: u64, limits: Limits) -> Fetched {
        let ramp_ms = match self.round_trip {
            Ok(round_trip) => Self::ROUND_TRIPS * round_trip.as_millis() as u64,
            Err(finding) => return Fetched::nothing(finding),
        };
        let ramp_ms = ramp_ms.min(Self::LONGEST_RAMP_MS);
        let size = self.speed.over_ms(link_ms.max(ramp_ms)).min(limits.size);
        let limits = Limits { size, patience_ms: limits.patience_ms + ramp_ms, ..limits };
        let fetched =
            self.leg.fetch(limits).await.unwrap_or_else(|Lost| Fetched::nothing(self.lose()));
        self.signed = fetched.receipt.map_or(self.signed, |receipt| receipt.total);
        self.delivery = fetched.delivery.clone().or(self.delivery.take());
        fetched
    }

    fn lose(&self) -> Finding {
        self.machine.note_lost();
        Finding::SeatLimited
    }
}
