//! How a lead finds partners that have room at its moment.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    Contact, Epoch, LocateProbers, ProberContact, ProberId, Rate, Reports, RosterProber,
    RosterRelay, Signed, TeamInvite,
};

use super::wire::{self, Granted};
use crate::dial_policy::may_dial;
use crate::round::ProbeRound;
use crate::{PlannedProbe, plan, team_link, timers};

/// Those who make one probe. Most have no partners.
pub struct Team {
    /// A narrowed probe is widened again, as far as the partners make up for the lead's lack of room.
    pub probe: PlannedProbe,
    pub partners: Vec<Partner>,
    /// How much of its link the lead has booked, if the probe is narrowed.
    narrowed_to: Option<Rate>,
}

impl Team {
    /// Recruits the partners that a probe needs, shortly before it is due to connect.
    pub async fn gather(round: &ProbeRound, planned: &PlannedProbe) -> Self {
        let mut probe = planned.clone();
        let narrowed_to = probe.narrowed_to();
        let lead_ms = timers::MEASURER_ANSWER.as_millis() as u64;
        sleep_until(round.at(probe.connect_ms.saturating_sub(lead_ms))).await;
        let machines = round.prober.pool.up();
        let link =
            machines.iter().map(|machine| machine.link).fold(Rate::ZERO, Rate::saturating_add);
        let draw = round.draw();
        let places = probe.relays.iter().filter_map(|relay| draw.relay_place(relay.id));
        let listed = Vec::from_iter(places.map(|place| draw.roster().relays[place]));
        let lacks = team_link(&listed).saturating_sub(narrowed_to.unwrap_or(link).min(link));
        // A relay lets one prober have only so many connections.
        let most = Reports::CHANNELS_PER_PROBE
            .saturating_sub(machines.len())
            .min(TeamInvite::MAX_PARTNERS);
        if !round.has_teams || lacks == Rate::ZERO || most == 0 || machines.is_empty() {
            return Self { probe, partners: Vec::new(), narrowed_to };
        }
        let partners = recruit(round, &probe, link, lacks, most).await;
        if let Some(own) = narrowed_to {
            let whole = own + partners.iter().map(|partner| partner.weight).sum();
            probe.widen(&listed, whole);
        }
        Self { probe, partners, narrowed_to }
    }

    /// The partners' weights together.
    pub fn partners_link(&self) -> Rate {
        self.partners.iter().map(|partner| partner.weight).sum()
    }

    /// The lead's weight, if the machines that it has chosen have this link.
    pub fn own_weight(&self, link: Rate) -> Rate {
        let narrowed_to = self.narrowed_to.filter(|_| !self.partners.is_empty());
        narrowed_to.map_or(link, |room| room.min(link))
    }

    /// How much of its own link the lead needs for these relays.
    pub fn own_room(&self, relays: &[RosterRelay]) -> Rate {
        plan::room(relays).min(self.narrowed_to.unwrap_or(Rate(u64::MAX)))
    }
}

/// A prober that has agreed to take part in one probe.
pub struct Partner {
    pub(super) contact: Contact,
    pub(super) invitation: Signed<TeamInvite>,
    /// Its part of the team's links.
    pub weight: Rate,
}

/// Where the other probers are. It outlasts an epoch, and so an outage in which validators forget.
#[derive(Default)]
pub struct Contacts(Mutex<Listed>);

#[derive(Default)]
struct Listed {
    known: BTreeMap<ProberId, Signed<ProberContact>>,
    /// When validators were last asked.
    asked: Option<(Epoch, Instant)>,
}

impl Contacts {
    /// One that hid honest probers would give liars their turns, so several are asked.
    const VALIDATORS: usize = 3;

    /// The contacts of those of these probers that have announced one, in order.
    async fn of(
        &self,
        round: &ProbeRound,
        probers: &[RosterProber],
    ) -> Vec<(RosterProber, Contact)> {
        let uplink = &round.prober.uplink;
        let network = uplink.network().id();
        let Listed { known, asked } = &mut *self.0.lock().await;
        let found = probers.iter().filter(|prober| known.contains_key(&prober.id)).count();
        let pause = if found < TeamInvite::MAX_PARTNERS {
            timers::contacts_retry(round.params())
        } else {
            timers::contacts_refresh(round.params())
        };
        let is_due = asked.is_none_or(|(epoch, at)| {
            epoch < round.epoch() || found < probers.len() && at.elapsed() >= pause
        });
        if is_due {
            let request = LocateProbers { epoch: round.epoch() };
            let request = Request::LocateProbers(Signed::new(network, &round.prober.key, request));
            let asking = timeout(timers::LEDGER_ALIVE, uplink.ask_some(Self::VALIDATORS, &request));
            let responses = asking.await.ok().and_then(Result::ok).unwrap_or_default();
            *asked = Some((round.epoch(), Instant::now()));
            for response in responses {
                let Response::Probers(listed) = response else { continue };
                for signed in listed.into_iter().take(round.draw().roster().probers.len()) {
                    let is_news = known.get(&signed.signer()).is_none_or(|old| {
                        *old != signed && old.unverified().epoch <= signed.unverified().epoch
                    });
                    if is_news && signed.verify(network).is_ok() {
                        known.insert(signed.signer(), signed);
                    }
                }
            }
            known.retain(|&id, _| round.draw().roster().prober_place(id).is_some());
        }
        let contact = |prober: &RosterProber| {
            Some((*prober, known.get(&prober.id)?.unverified().contact.clone()))
        };
        probers.iter().filter_map(contact).collect()
    }
}

/// The drawn partners that may be invited, in order. After a power cut they may be a moment later than the lead.
async fn candidates(round: &ProbeRound, probe: &PlannedProbe) -> Vec<(RosterProber, Contact)> {
    const ASKS: u32 = 3;
    let drawn = round.draw().partners(round.prober.id, probe.relays[0].tag);
    let pause = timers::contacts_retry(round.params());
    let mut contacts = round.prober.contacts.of(round, &drawn).await;
    for _ in 1..ASKS {
        let is_late = Instant::now() + pause + timers::MEASURER_ANSWER > round.at(probe.open_ms);
        if is_late || contacts.len() >= drawn.len().min(TeamInvite::MAX_PARTNERS) {
            break;
        }
        sleep(pause).await;
        contacts = round.prober.contacts.of(round, &drawn).await;
    }
    let relay = round.address_of_any(&probe.relays).await;
    contacts
        .retain(|(_, contact)| relay.is_some_and(|relay| may_dial(contact.address.ip(), relay)));
    contacts
}

/// Invites the drawn partners in order, until the team has the links that it `wants`, or the `most` partners, or time is up.
///
/// None weighs more than the lead's `link`, which bounds what a false count can gain.
async fn recruit(
    round: &ProbeRound,
    probe: &PlannedProbe,
    link: Rate,
    mut wants: Rate,
    most: usize,
) -> Vec<Partner> {
    let mut candidates = candidates(round, probe).await.into_iter();
    let deadline = round.at(probe.open_ms).max(Instant::now() + timers::MEASURER_ANSWER);
    let mut partners = Vec::new();
    let mut invited = FuturesUnordered::new();
    let mut hoped_for = Rate::ZERO;
    loop {
        while hoped_for < wants && partners.len() + invited.len() < most {
            let Some((prober, contact)) = candidates.next() else { break };
            let room = prober.link.min(link);
            hoped_for += room;
            invited
                .push(async move { (room, invite(round, probe, prober.id, contact, room).await) });
        }
        let Ok(Some((room, partner))) = timeout_at(deadline, invited.next()).await else {
            return partners;
        };
        hoped_for -= room;
        if let Some(partner) = partner {
            wants = wants.saturating_sub(partner.weight);
            partners.push(partner);
        }
    }
}

async fn invite(
    round: &ProbeRound,
    probe: &PlannedProbe,
    partner: ProberId,
    contact: Contact,
    room: Rate,
) -> Option<Partner> {
    let prober = &round.prober;
    let sign = || {
        let starts_in = round.at(probe.start_ms).saturating_duration_since(Instant::now());
        let invitation = TeamInvite {
            epoch: round.epoch(),
            tag: probe.relays[0].tag,
            partner,
            starts_in_ms: starts_in.as_millis() as u64,
            has_pull: probe.pull.is_some(),
            room,
        };
        Signed::new(prober.uplink.network().id(), &prober.key, invitation)
    };
    let inviting = wire::invite(&contact, prober.source, sign);
    let Granted { room: granted, .. } =
        timeout(timers::MEASURER_ANSWER, inviting).await.ok()?.ok()?;
    let weight = granted?.min(room);
    // One that offers little would take the place of one that has more.
    (weight.0 >= room.0.div_ceil(2).max(1)).then(|| Partner { contact, invitation: sign(), weight })
}
