//! How a lead finds partners that have room at its moment.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    Contact, LocateProbers, ProberContact, ProberId, Rate, Reports, RosterProber, RosterRelay,
    Signed, TeamInvite,
};

use super::wire::{self, Granted};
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
        let link = round.prober.pool.link();
        let draw = round.draw();
        let places = probe.relays.iter().filter_map(|relay| draw.relay_place(relay.id));
        let listed = Vec::from_iter(places.map(|place| draw.roster().relays[place]));
        let lacks = team_link(&listed).saturating_sub(narrowed_to.unwrap_or(link));
        // A relay lets one prober have only so many connections.
        let machines = round.prober.pool.machines().len();
        let most =
            Reports::CHANNELS_PER_PROBE.saturating_sub(machines).min(TeamInvite::MAX_PARTNERS);
        if !round.has_teams || lacks == Rate::ZERO || most == 0 {
            return Self { probe, partners: Vec::new(), narrowed_to };
        }
        let lead_ms = timers::MEASURER_ANSWER.as_millis() as u64;
        sleep_until(round.at(probe.connect_ms.saturating_sub(lead_ms))).await;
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

/// Where the other probers are.
#[derive(Default)]
pub struct Contacts(Mutex<Listed>);

#[derive(Default)]
struct Listed {
    known: BTreeMap<ProberId, Signed<ProberContact>>,
    /// When validators were last asked.
    asked: Option<Instant>,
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
        let is_due = asked
            .is_none_or(|at| at.elapsed() > Duration::from_millis(round.params().epoch_ms / 8));
        if is_due && probers.iter().any(|prober| !known.contains_key(&prober.id)) {
            let request = LocateProbers { epoch: round.epoch() };
            let request = Request::LocateProbers(Signed::new(network, &round.prober.key, request));
            let asking = timeout(timers::LEDGER_ALIVE, uplink.ask_some(Self::VALIDATORS, &request));
            let responses = asking.await.ok().and_then(Result::ok).unwrap_or_default();
            *asked = Some(Instant::now());
            for response in responses {
                let Response::Probers(listed) = response else { continue };
                for signed in listed.into_iter().take(round.draw().roster().probers.len()) {
                    let is_news = known
                        .get(&signed.signer())
                        .is_none_or(|old| old.unverified().epoch < signed.unverified().epoch);
                    if is_news && signed.verify(network).is_ok() {
                        known.insert(signed.signer(), signed);
                    }
                }
            }
        }
        let contact = |prober: &RosterProber| {
            Some((*prober, known.get(&prober.id)?.unverified().contact.clone()))
        };
        probers.iter().filter_map(contact).collect()
    }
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
    let drawn = round.draw().partners(round.prober.id, probe.relays[0].tag);
    let mut candidates = round.contacts.of(round, &drawn).await.into_iter();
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
