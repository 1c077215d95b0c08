//! Learning a network from the relays of an invitation.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{sleep, timeout};
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{Certified, Checkpoint, Contact, EraNumber, EraProof, GatewayKey, Network};
use tollgate_session::Liveness;
use tollgate_uplink::{Backoff, RIVALS_WITHIN, Route, read_eras};
use tollgate_wallet::{Introduction, Invitation};

use super::links::{LinkCache, LinkRoute};
use super::membership;
use crate::detour::{DetourRoute, Detours, RELAYS_FIRST};
use crate::error::StartError;
use crate::timers;

/// What an invited relay said, checked against the invitation.
pub(super) struct Greeting {
    pub network: Network,
    /// Its offer, which `network` has not taken yet.
    eras: Vec<EraProof>,
    /// Not checked yet.
    pub tip: Option<Certified<Checkpoint>>,
    /// Likewise.
    pub gateway_key: Option<Certified<GatewayKey>>,
}

/// Asks an invitation's relays, and takes the first true answer. It asks all at once, unless it
/// `spares_exits`.
pub(super) async fn greet(
    invitation: &Invitation,
    links: &LinkCache,
    spares_exits: bool,
    detours: &Arc<Detours>,
) -> Result<Greeting, StartError> {
    const RETRIES: usize = 4;
    let persist = async |contact: &Contact, delay: Duration| {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let mut backoff = Backoff::default();
        let mut retries = 0..RETRIES;
        loop {
            let answer = match links.share(contact).await {
                Ok(link) => ask(&LinkRoute(link), invitation).await,
                Err(error) => Err(unanswered(error)),
            };
            if answer.is_err() {
                links.forget(contact.relay);
            }
            match answer {
                Err(StartError::Unanswered(_)) if retries.next().is_some() => backoff.pause().await,
                answer => return answer,
            }
        }
    };
    let ask_by_detour = async |delay: Duration| {
        sleep(delay).await;
        // A proxy may dial from the user's own address, so it follows the direct dials, and costs no other exit.
        let mut contacts =
            Vec::from_iter(invitation.relays.iter().map(|relay| relay.contact.clone()));
        contacts.retain(|contact| !spares_exits || links.has_dialled(contact));
        ask(&DetourRoute::new(detours.clone(), Box::new(move || contacts.clone())), invitation)
            .await
    };
    let turns = if spares_exits {
        turns_that_spare_exits(&invitation.relays, |contact| links.has_dialled(contact))
    } else {
        invitation.relays.iter().map(|relay| (&relay.contact, Duration::ZERO)).collect()
    };
    let last_turn = turns.last().map(|(_, delay)| *delay).unwrap_or_default();
    let mut asked: FuturesUnordered<_> =
        turns.into_iter().map(|(contact, delay)| persist(contact, delay).left_future()).collect();
    let mut limit = timers::GREETING.max(last_turn + Liveness::MAX_TIMEOUT);
    if detours.is_any() {
        asked.push(ask_by_detour(RELAYS_FIRST).right_future());
        if !last_turn.is_zero() {
            asked.push(ask_by_detour(last_turn + RELAYS_FIRST).right_future());
        }
        limit = last_turn + RELAYS_FIRST + timers::GREETING;
    }
    let mut failure = StartError::Unanswered("no answer in time".into());
    let first = async {
        while let Some(answer) = asked.next().await {
            match answer {
                Ok(greeting) => return Some(greeting),
                Err(_)
                    if matches!(
                        failure,
                        StartError::ForeignRelays | StartError::UnprovenRestart
                    ) => {}
                Err(error) => failure = error,
            }
        }
        None
    };
    let first = timeout(limit, first).await;
    let mut greeting = first.ok().flatten().ok_or(failure)?;
    // Only the other relays can show that an era beyond the invitation's has a rival.
    if greeting.eras.last().is_some_and(|last| Some(last.era.digest()) != invitation.era) {
        let others = async {
            while let Some(answer) = asked.next().await {
                greeting.eras.extend(answer.into_iter().flat_map(|other| other.eras));
            }
        };
        timeout(RIVALS_WITHIN, others).await.ok();
    }
    invitation.era.inspect(|era| greeting.network.prefer(*era));
    greeting.network.follow(&greeting.eras);
    match greeting.network.rivals() {
        Some(rivals) => Err(StartError::Rivals(rivals)),
        None => Ok(greeting),
    }
}

/// Whom to ask, and when. An exit that sees the address, if only as a rendezvous, is lost as an exit.
///
/// So those come last, and of several exits one is left out. An invitation's only exit is asked once
/// the others have had all of their time, since it may be the one way in. An earlier start that failed
/// may have dialled any of them.
fn turns_that_spare_exits(
    relays: &[Introduction],
    has_dialled: impl Fn(&Contact) -> bool,
) -> Vec<(&Contact, Duration)> {
    let exits = || relays.iter().filter(|relay| relay.exit).map(|relay| &relay.contact);
    let hidden: Vec<_> = exits().filter(|exit| !has_dialled(exit)).collect();
    let sees = |exit: &Contact, relay: &Introduction| {
        exit.relay == relay.contact.relay
            || relay.contact.via.is_some_and(|it| it.relay == exit.relay)
    };
    let seen_by = |exit: &Contact| relays.iter().filter(|relay| sees(exit, relay)).count();
    let spare = hidden.iter().rev().min_by_key(|exit| seen_by(exit));
    let costs_spare = |relay: &Introduction| spare.is_some_and(|spare| sees(spare, relay));

    let mut order: Vec<_> = relays.iter().collect();
    let cost = |relay: &Introduction| hidden.iter().filter(|exit| sees(exit, relay)).count();
    order.sort_by_key(|relay| (costs_spare(relay), cost(relay), relay.exit));
    let has_other_way = !relays.iter().all(costs_spare);
    order.retain(|relay| !(costs_spare(relay) && has_other_way && exits().count() > 1));
    let turn = |rank: u32, relay: &Introduction| {
        let held_back =
            if costs_spare(relay) && has_other_way { timers::GREETING } else { Duration::ZERO };
        rank * Liveness::MAX_TIMEOUT + held_back
    };
    (0..).zip(order).map(|(rank, relay)| (&relay.contact, turn(rank, relay))).collect()
}

async fn ask(link: &impl Route, invitation: &Invitation) -> Result<Greeting, StartError> {
    let id = invitation.network;
    let ask = async |request| {
        let reply = link.exchange(rpc::encode(&request).into()).await.map_err(unanswered)?;
        rpc::decode_reply(&reply).map_err(unanswered)?.map_err(unanswered)
    };
    // A relay may learn of an era only as it fetches the tip, and its first page would then lack that.
    let first_eras = || ask(Request::Eras(EraNumber::GENESIS));
    let (file, mut eras, tip, key) = tokio::join!(
        ask(Request::Network),
        first_eras(),
        ask(Request::Tip),
        ask(Request::GatewayKey)
    );
    if let (Ok(Response::Eras(page)), Ok(tip)) = (&eras, &tip)
        && tip.era().0 > page.len() as u64
    {
        eras = first_eras().await;
    }
    let Response::Network(file) = file? else { return Err(StartError::ForeignRelays) };
    let network = Network::new(file.genesis).or(Err(StartError::ForeignRelays))?;
    if network.succeeds(id) {
        return Err(StartError::UnprovenRestart);
    }
    if network.genesis_hash() != id {
        return Err(StartError::ForeignRelays);
    }
    let Response::Eras(first_page) = eras? else { return Err(StartError::ForeignRelays) };
    let eras = read_eras(&network, link, first_page).await;
    let trial = network.detached();
    trial.follow(&eras);
    if membership::has_unproven_restart(&trial, &eras) {
        return Err(StartError::UnprovenRestart);
    }
    if invitation.era.is_some_and(|era| trial.number_of(era).is_none()) {
        return Err(unanswered("it does not show the validators that the invitation names"));
    }
    let tip = match tip {
        Ok(Response::Tip(tip)) => Some(tip),
        _ => None,
    };
    let gateway_key = match key {
        Ok(Response::GatewayKey(key)) => Some(key),
        _ => None,
    };
    Ok(Greeting { network, eras, tip, gateway_key })
}

fn unanswered(why: impl ToString) -> StartError {
    StartError::Unanswered(why.to_string())
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{BridgeSecret, Digest, RelayId, Rendezvous};

    use super::*;

    fn relay(number: u8, exit: bool) -> Introduction {
        let contact = Contact {
            relay: RelayId([number; 32]),
            address: ([192, 0, 2, number], 443).into(),
            pin: Digest([number; 32]),
            bridge_secret: BridgeSecret([number; 16]),
            disguise: Default::default(),
            via: None,
        };
        Introduction { contact, exit }
    }

    /// Each relay that is asked, and after how many seconds.
    fn turns(relays: &[Introduction], dialled: &[u8]) -> Vec<(u8, u64)> {
        let turns = turns_that_spare_exits(relays, |contact| dialled.contains(&contact.relay.0[0]));
        turns.into_iter().map(|(contact, delay)| (contact.relay.0[0], delay.as_secs())).collect()
    }

    #[test]
    fn a_second_greeting_spares_the_exit_that_the_first_start_left_undialled() {
        let relays = [0, 1, 2, 3].map(|number| relay(number, number < 3));
        let asked = |dialled| Vec::from_iter(turns(&relays, dialled).iter().map(|turn| turn.0));
        assert_eq!(asked(&[]), [3, 0, 1]);
        assert_eq!(asked(&[0, 2]), [3, 0, 2]);
        assert_eq!(asked(&[0, 1, 2]), [3, 0, 1, 2]);
    }

    #[test]
    fn a_greeting_spares_an_exit_that_is_not_a_rendezvous() {
        let mut relays = [relay(0, true), relay(1, true), relay(2, false)];
        let Contact { relay, address, pin, bridge_secret, disguise, .. } = relays[1].contact;
        relays[2].contact.via = Some(Rendezvous { relay, address, pin, bridge_secret, disguise });
        assert_eq!(turns(&relays, &[]), [(2, 0), (1, 5)]);
    }

    #[test]
    fn a_slow_first_hop_does_not_cost_the_only_exit() {
        assert_eq!(turns(&[relay(0, true), relay(1, false)], &[]), [(1, 0), (0, 20)]);
        assert_eq!(turns(&[relay(0, true)], &[]), [(0, 0)]);
    }
}
