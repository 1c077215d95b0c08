//! Plays this validator's parts in whichever round of dealing the log has under way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ValidatorId, codec};

use super::Round;
use super::dealer::Dealer;
use super::round::{Acceptance, Offer};
use crate::net::Topic;
use crate::shared::Shared;

const REPEAT_EVERY: Duration = Duration::from_secs(1);
/// How long a dealer waits for the last sitting members, before it reveals their secrets to go on.
const TIMEOUT: Duration = Duration::from_secs(15);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    Offer(Offer),
    Acceptance(Acceptance),
}

/// Runs for as long as the engine does.
pub(crate) async fn reshare(shared: Arc<Shared>) {
    loop {
        let round = shared.position.find(|at| at.round().cloned()).await;
        tokio::select! {
            biased;
            () = shared.position.until(|at| at.round().map(|now| now.number()) != Some(round.number())) => {}
            () = take_part(&shared, &round) => {}
        }
    }
}

async fn take_part(shared: &Arc<Shared>, round: &Arc<Round>) {
    let host = &shared.host;
    let mut dealer = start_dealing(shared, round).await;
    let started = host.uptime();
    let mut next_repeat = host.uptime();
    // When each dealer may next have an offer checked.
    let mut next_check =
        BTreeMap::from_iter(round.dealers().members().iter().map(|&dealer| (dealer, started)));
    loop {
        let now = host.uptime();
        let may_miss = if now - started < TIMEOUT { 0 } else { round.players().max_faults() };
        let can_finish = |dealer: &mut Dealer| {
            let unaccepted = dealer.offers();
            unaccepted.len() <= may_miss
                && !round.newcomers().any(|newcomer| unaccepted.contains_key(&newcomer))
        };
        if let Some(done) = dealer.take_if(can_finish) {
            let dealing = host.compute(|| codec::encode(&done.finish())).await;
            *shared.dealing.lock() = Some((round.number(), dealing.into()));
        }
        if now >= next_repeat {
            next_repeat = now + REPEAT_EVERY;
            for (&player, offer) in dealer.iter().flat_map(Dealer::offers) {
                send(shared, round, player, Message::Offer(offer.clone()));
            }
        }
        let inbox = shared.mux.queue(Topic::Dealing);
        let Some(inbound) = host.within(next_repeat - now, inbox.pop()).await else { continue };
        let from = inbound.peer;
        match inbound.decode::<(u64, Message)>() {
            Some((number, Message::Offer(offer))) if number == round.number() => {
                // A newcomer's acceptance is what seats it. The dealer repeats its offer meanwhile.
                let is_ready = shared.status().caught_up && shared.application.is_ready_to_join();
                if !round.dealers().contains(shared.me) && !is_ready {
                    continue;
                }
                let began = host.uptime();
                if next_check.get(&from).is_none_or(|&next| began < next) {
                    continue;
                }
                let terms = round.clone();
                let identity = shared.identity.clone();
                let answer = host.compute(move || terms.accept(&identity, from, &offer));
                if let Some(acceptance) = answer.await {
                    send(shared, round, from, Message::Acceptance(acceptance));
                }
                // Offers are checked one at a time, so no dealer gets more than its share of that time.
                let share = (host.uptime() - began) * next_check.len() as u32;
                next_check.insert(from, began + share.clamp(REPEAT_EVERY / 2, TIMEOUT / 3));
            }
            Some((number, Message::Acceptance(acceptance))) if number == round.number() => {
                if let Some(dealer) = &mut dealer {
                    dealer.receive(from, acceptance);
                }
            }
            _ => {}
        }
    }
}

async fn start_dealing(shared: &Arc<Shared>, round: &Arc<Round>) -> Option<Dealer> {
    let at = shared.position.get();
    if !at.awaits_dealing(round.number(), shared.me) || !round.dealers().contains(shared.me) {
        return None;
    }
    let round = round.clone();
    let identity = shared.identity.clone();
    let seed = shared.host.random();
    let deal = move || {
        let shares = at.keys().open(&identity).shares?;
        Dealer::new(&round, &identity, Some(&shares), seed)
    };
    shared.host.compute(deal).await
}

fn send(shared: &Shared, round: &Round, to: ValidatorId, message: Message) {
    let body = codec::encode(&(round.number(), message)).into();
    if to == shared.me {
        shared.mux.queue(Topic::Dealing).push(to, body);
    } else {
        shared.mux.send(Topic::Dealing, &[to], body);
    }
}
