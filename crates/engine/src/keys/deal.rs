//! Plays this validator's parts in whichever round of dealing the log has under way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ValidatorId, codec};

use super::Round;
use super::dealer::Dealer;
use super::round::{Acceptance, Dealing, Offer};
use crate::net::Topic;
use crate::shared::Shared;

const REPEAT_EVERY: Duration = Duration::from_secs(1);
/// How long a dealer waits for the last sitting members, before it reveals their secrets to go on.
const TIMEOUT: Duration = Duration::from_secs(15);

#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) enum Message {
    Offer(Offer),
    Acceptance(Acceptance),
    /// From a dealer that leads no block yet, for a sitting member to put in the log.
    Dealing(Arc<Dealing>),
}

/// Runs for as long as the engine does.
pub(crate) async fn deal(shared: Arc<Shared>) {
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
    let mut unlogged = None;
    let started = host.uptime();
    let mut next_repeat = host.uptime();
    // When each dealer may next have an offer checked.
    let mut next_check =
        BTreeMap::from_iter(round.dealers().members().iter().map(|&dealer| (dealer, started)));
    loop {
        let now = host.uptime();
        let at = shared.position.get();
        let is_given_up = |player| now - started >= TIMEOUT || at.missed_last_round(player);
        let can_finish = |dealer: &mut Dealer| {
            let unaccepted = dealer.offers();
            unaccepted.len() <= round.players().max_faults()
                && unaccepted.keys().copied().all(is_given_up)
                && !round.newcomers().any(|newcomer| unaccepted.contains_key(&newcomer))
        };
        if let Some(done) = dealer.take_if(can_finish) {
            let dealing = Arc::new(host.compute(|| done.finish()).await);
            carry(shared, round, shared.me, &dealing);
            unlogged = Some(dealing).filter(|_| !at.committee().contains(shared.me));
            if unlogged.is_some() {
                next_repeat = now;
            }
        }
        if now >= next_repeat {
            next_repeat = now + REPEAT_EVERY;
            for (&player, offer) in dealer.iter().flat_map(Dealer::offers) {
                send(shared, round, player, Message::Offer(offer.clone()));
            }
            unlogged = unlogged.filter(|_| at.awaits_dealing(round.number(), shared.me));
            if let Some(dealing) = &unlogged {
                let message = codec::encode(&(round.number(), Message::Dealing(dealing.clone())));
                shared.mux.send(Topic::Dealing, at.committee().members(), message.into());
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
                next_check.insert(from, next_turn(began, host.uptime(), next_check.len()));
            }
            Some((number, Message::Acceptance(acceptance))) if number == round.number() => {
                if let Some(dealer) = &mut dealer {
                    dealer.receive(from, acceptance);
                }
            }
            Some((number, Message::Dealing(dealing))) if number == round.number() => {
                let began = host.uptime();
                let is_carried = shared.dealings.lock().contains_key(&(number, from));
                if is_carried || next_check.get(&from).is_none_or(|&next| began < next) {
                    continue;
                }
                let terms = round.clone();
                let admit = move || terms.admits(from, &dealing).then_some(dealing);
                if let Some(dealing) = host.compute(admit).await {
                    carry(shared, round, from, &dealing);
                }
                next_check.insert(from, next_turn(began, host.uptime(), next_check.len()));
            }
            _ => {}
        }
    }
}

/// Messages are checked one at a time, so no dealer gets more than its share of that time.
fn next_turn(began: Duration, ended: Duration, dealers: usize) -> Duration {
    began + ((ended - began) * dealers as u32).clamp(REPEAT_EVERY / 2, TIMEOUT / 3)
}

/// Keeps a dealing for this validator's next block.
fn carry(shared: &Shared, round: &Round, dealer: ValidatorId, dealing: &Dealing) {
    let mut dealings = shared.dealings.lock();
    dealings.retain(|(number, _), _| *number == round.number());
    dealings.insert((round.number(), dealer), codec::encode(&(dealer, dealing)).into());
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
        if round.is_fresh() {
            return Dealer::new(&round, &identity, None, seed);
        }
        let shares = at.keys().lasting.open(&identity).shares?;
        Dealer::new(
            &round,
            &identity,
            Some(std::slice::from_ref(super::era::lasting_in(&shares))),
            seed,
        )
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
