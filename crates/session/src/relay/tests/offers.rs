//! What a relay believes of a channel that is offered to it, and what it remembers across a restart.

use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Outcome, TxResult, Verified};

use super::*;
use crate::wire::{Attach, Binding, Highest, MAX_CHANNELS, Rejection, Revoke};

const DEPOSIT: u64 = 1 << 30;

fn receipt(key: &SecretKey, total: u64) -> Verified<Receipt> {
    Receipt::sign(NETWORK, key, ByteCount(total))
}

/// A channel as its owner shows it, with a receipt for `total` unless that is 0.
fn signed(key: &SecretKey, total: u64) -> Credentials {
    let receipt = (total > 0).then(|| receipt(key, total));
    Credentials { receipt, ..as_opened(terms(key.id(), DEPOSIT)) }
}

/// The relay's answer to an offer on a new session.
fn offer(relay: &mut Sessions, credentials: &Credentials) -> Result<Highest, Rejection> {
    let now = Instant::now();
    let id = relay.open(now);
    relay.handle_attach(id, Ok(credentials), TIME, now);
    let answer = std::iter::from_fn(|| relay.poll_output(id)).find_map(|output| match output {
        Output::Send(FromRelay::Attached(answer)) => Some(answer),
        _ => None,
    });
    relay.close(id);
    answer.unwrap()
}

#[test]
fn an_offer_needs_the_ledgers_proof_the_owners_signature_and_a_receipt_that_fits() {
    let authority = Authority::new(Params::for_epoch_ms(60_000), Vec::new());
    let network = authority.network();
    let key = SecretKey::generate();
    let other = SecretKey::generate();
    let binding = Binding([3; 32]);
    let state = as_opened(terms(key.id(), DEPOSIT)).state;
    let outcome =
        Outcome { transaction: Digest::ZERO, result: TxResult::Channels(vec![Some(state)]) };
    let good = Attach {
        channel: key.id(),
        proof: authority.prove(outcome, CHECKPOINT),
        signature: key.sign(network.id(), &binding),
        receipt: None,
    };
    let check = |offer: &Attach, relay| Credentials::check(offer, network, relay, binding).err();
    let with_receipt = |key, total| Attach {
        receipt: Some(*Receipt::sign(network.id(), key, ByteCount(total))),
        ..good.clone()
    };
    assert_eq!(check(&good, RELAY), None);
    assert_eq!(check(&with_receipt(&key, DEPOSIT), RELAY), None);
    assert_eq!(check(&with_receipt(&key, DEPOSIT + 1), RELAY), Some(Rejection::BadReceipt));
    assert_eq!(check(&with_receipt(&other, 1), RELAY), Some(Rejection::BadReceipt));
    assert_eq!(check(&good, RelayId([9; 32])), Some(Rejection::OtherRelay));
    let replayed = Attach { signature: key.sign(network.id(), &Binding([4; 32])), ..good.clone() };
    assert_eq!(check(&replayed, RELAY), Some(Rejection::NotOwner));
    assert_eq!(check(&Attach { channel: other.id(), ..good }, RELAY), Some(Rejection::BadProof));
}

#[test]
fn a_receipt_that_comes_with_an_offer_is_claimed_if_it_is_news() {
    let mut relay = relay(Vec::new());
    let key = SecretKey::generate();
    for (offered, answer, is_news) in [
        (500, Highest::AsOffered, true),
        (500, Highest::AsOffered, false),
        (300, Highest::Signed(*receipt(&key, 500)), false),
        (700, Highest::AsOffered, true),
    ] {
        let revision = relay.revision();
        assert_eq!(offer(&mut relay, &signed(&key, offered)), Ok(answer));
        assert_eq!(relay.revision() > revision, is_news, "{offered}");
    }
    assert_eq!(relay.claims.get(key.id()).unwrap().bytes, ByteCount(700));
}

#[test]
fn a_channel_that_is_closed_spent_or_disclosed_is_refused_ever_after() {
    let mut relay = relay(Vec::new());
    let [closed, spent, disclosed] = [(); 3].map(|()| SecretKey::generate());
    let mut proved_closed = signed(&closed, 0);
    proved_closed.state.closed = true;
    assert_eq!(offer(&mut relay, &proved_closed), Err(Rejection::Closed));
    assert_eq!(offer(&mut relay, &signed(&spent, DEPOSIT)), Err(Rejection::Closed));
    let revision = relay.revision();
    relay.handle_disclosed(terms(disclosed.id(), DEPOSIT), TIME);
    assert!(relay.claims.get(disclosed.id()).unwrap().close && relay.revision() > revision);

    let mut restarted = super::relay(relay.stored());
    for key in [&closed, &spent, &disclosed] {
        assert_eq!(offer(&mut relay, &signed(key, 5)), Err(Rejection::Closed));
        assert_eq!(offer(&mut restarted, &signed(key, 5)), Err(Rejection::Closed));
    }
    assert!(relay.claims.get(closed.id()).is_none(), "the ledger would refuse that receipt");
}

#[test]
fn a_restart_takes_the_newer_of_the_stored_channel_and_the_unsaved_receipt() {
    let params = Params::for_epoch_ms(60_000);
    let key = SecretKey::generate();
    let mut relay = relay(Vec::new());
    let mut files = Vec::new();
    for total in [100, 200] {
        offer(&mut relay, &signed(&key, total)).unwrap();
        files.push((relay.stored(), relay.claims.unsaved().cloned().collect::<Vec<_>>()));
    }
    let restart = |stored: &Vec<_>, unsaved: &Vec<_>| {
        let claims = PendingClaims::new(RELAY, &params, unsaved.clone());
        let rule = CreditRule::new(&params, Rate::mbps(50));
        offer(&mut Sessions::new(claims, rule, stored.clone()), &signed(&key, 0))
    };
    let newest = Ok(Highest::Signed(*receipt(&key, 200)));
    assert_eq!(restart(&files[0].0, &files[1].1), newest);
    assert_eq!(restart(&files[1].0, &files[0].1), newest);
    assert_eq!(restart(&files[1].0, &Vec::new()), newest);

    relay.claims.handle_close(key.id(), TIME);
    let closing = relay.claims.unsaved().cloned().collect();
    assert_eq!(restart(&files[1].0, &closing), Err(Rejection::Closed));
}

#[test]
fn only_a_proof_from_after_the_relays_start_is_beyond_doubt() {
    let key = SecretKey::generate();
    let credentials = signed(&key, 0);
    assert!(relay(Vec::new()).is_in_doubt(&credentials));
    for (started_at, is_in_doubt) in [(CHECKPOINT.height, true), (CHECKPOINT.height - 1, false)] {
        let mut relay = relay(Vec::new());
        relay.handle_height(started_at);
        relay.handle_height(CHECKPOINT.height + 100);
        assert_eq!(relay.is_in_doubt(&credentials), is_in_doubt);
        offer(&mut relay, &credentials).unwrap();
        assert_eq!(relay.is_in_doubt(&credentials), is_in_doubt);
        assert!(super::relay(relay.stored()).is_in_doubt(&credentials));
        relay.handle_dead(key.id());
        assert!(!relay.is_in_doubt(&credentials));
    }
}

#[test]
fn a_session_takes_each_channel_once_and_only_so_many() {
    let mut pair = Pair::new();
    let attach = |pair: &mut Pair, key: &SecretKey| {
        pair.relay.handle_attach(pair.id, Ok(&signed(key, 0)), TIME, pair.now)
    };
    for _ in 0..MAX_CHANNELS {
        let key = SecretKey::generate();
        assert_eq!([attach(&mut pair, &key), attach(&mut pair, &key)], [Some(true), None]);
    }
    assert_eq!(attach(&mut pair, &SecretKey::generate()), None);
}

#[test]
fn a_released_channel_is_closed_early_unless_it_owes_more_than_its_fee_covered() {
    for (unpaid, is_closed) in [(FIRST_WINDOW, true), (FIRST_WINDOW + 1, false)] {
        let mut pair = Pair::new();
        let key = pair.attach(DEPOSIT);
        pair.relay.handle_carried(pair.id, Direction::Up, ByteCount(unpaid));
        pair.relay.handle_release(pair.id, key.id(), TIME);
        assert_eq!(pair.relay.claims.get(key.id()).is_some_and(|claim| claim.close), is_closed);
        assert!(!pair.relay.is_funded(pair.id));
    }
}

#[test]
fn a_payer_signs_nothing_on_a_revoked_channel_and_what_it_owes_once_that_is_returned() {
    let mut pair = Pair::new();
    let key = pair.attach(1000);
    pair.payer.handle_sent(ByteCount(300));
    pair.payer.handle_forwarded(ByteCount(100), pair.now).unwrap();
    assert_eq!([pair.payer.backlog(), pair.payer.remaining()], [200, 900].map(ByteCount));
    assert!(!pair.payer.awaits_turn());

    let revoke = Revoke { channel: key.id(), superseded: true };
    assert_eq!([pair.payer.handle_revoke(revoke), pair.payer.handle_revoke(revoke)], [true, false]);
    assert!(pair.payer.awaits_turn() && pair.payer.poll_timeout().is_none());

    pair.payer.handle_return(key.id(), ByteCount(500));
    let paid = pair.payer.poll_payment(pair.now).unwrap().receipts;
    assert_eq!(paid, [*receipt(&key, 600)]);
    assert_eq!(pair.payer.receipt(key.id()), Some(paid[0]));
    pair.payer.handle_revoke(revoke);
    assert!(!pair.payer.awaits_turn(), "it owes nothing");
}

#[test]
fn a_renewals_proof_raises_the_deposit_in_place_and_an_older_proof_never_lowers_it() {
    let mut pair = Pair::new();
    let key = pair.attach(1000);
    assert_eq!(pair.send(0, u64::MAX), 1000);
    let show = |pair: &mut Pair, deposit| {
        let proved = as_opened(terms(key.id(), deposit));
        pair.relay.handle_attach(pair.id, Ok(&proved), TIME, pair.now)
    };
    assert_eq!(
        [3000, 3000, 1000].map(|deposit| show(&mut pair, deposit)),
        [Some(false), None, None]
    );
    assert_eq!(pair.send(0, u64::MAX), 2000);
    pair.reconnect(terms(key.id(), 1000));
    assert!(pair.relay.handle_receipt(pair.id, &receipt(&key, 2999), TIME).is_ok());
    let over = pair.relay.handle_receipt(pair.id, &receipt(&key, 3001), TIME);
    assert_eq!(over, Err(Ending::OverflowingReceipt));
}

#[test]
fn two_copies_of_a_wallet_can_each_show_one_renewal() {
    let mut pair = Pair::new();
    let key = pair.attach(1000);
    let copy = pair.relay.open(pair.now);
    let mut show = |session, deposit| {
        let proved = as_opened(terms(key.id(), deposit));
        pair.relay.handle_attach(session, Ok(&proved), TIME, pair.now).is_some()
    };
    assert!(show(copy, 1000) && show(copy, 3000) && show(pair.id, 3000));
}

#[test]
fn a_renewal_reopens_a_channel_that_was_only_spent_and_none_that_the_relay_has_closed() {
    for (total, is_released, is_disclosed) in
        [(1000, false, false), (10, true, false), (1000, false, true)]
    {
        let mut pair = Pair::new();
        let key = pair.attach(1000);
        pair.relay.handle_receipt(pair.id, &receipt(&key, total), TIME).unwrap();
        if is_released {
            pair.relay.handle_release(pair.id, key.id(), TIME);
        }
        if is_disclosed {
            pair.relay.handle_disclosed(terms(key.id(), 1000), TIME);
        }
        let answer = offer(&mut pair.relay, &as_opened(terms(key.id(), 3000)));
        assert_eq!(answer.is_ok(), !is_released && !is_disclosed);
    }
}
