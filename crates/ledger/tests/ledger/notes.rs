//! Withdrawing and spending notes.

use tollgate_protocol::*;

use crate::world::*;

#[test]
fn each_kind_of_spend_can_be_repeated_and_its_note_buys_nothing_else() {
    let mut world = World::new();
    let uses = [Purpose::Channel(relay(0).id()), Purpose::Pass, Purpose::Deposit(user(9).id())];
    let rivals = [Purpose::Channel(relay(1).id()), Purpose::Deposit(user(8).id())];
    for purpose in uses {
        let note = [world.note(size(3))];
        let result = world.submit(world.spend(&note, purpose));
        assert!(!matches!(result, TxResult::Refused(_)), "{result:?}");
        let supply = world.ledger.supply();
        assert_eq!(world.submit(world.spend(&note, purpose)), result);
        for other in uses.into_iter().chain(rivals).filter(|&other| other != purpose) {
            assert_eq!(
                world.submit(world.spend(&note, other)),
                TxResult::Refused(Refusal::SpentNote)
            );
        }
        assert_eq!(world.ledger.supply(), supply);
    }
}

#[test]
fn a_pass_can_be_repeated_for_a_whole_life_and_never_after_two() {
    let life = 3;
    for offset in 0..life {
        let mut world = World::with(Params { channel_epochs: life, ..params() });
        world.skip(offset);
        let note = [world.note(size(3))];
        let purchase = world.spend(&note, Purpose::Pass);
        let pass = world.submit(purchase.clone());
        assert!(matches!(pass, TxResult::Pass(_)), "{pass:?}");
        for age in 1..=2 * life {
            world.skip(1);
            let supply = world.ledger.supply();
            let repeat = world.submit(purchase.clone());
            assert!(age > life || repeat == pass, "{repeat:?} at {age}");
            assert!(age < 2 * life || matches!(repeat, TxResult::Accounts(_)), "{repeat:?}");
            assert_eq!(world.ledger.supply(), supply);
        }
    }
}

#[test]
fn a_note_worth_exactly_the_fee_buys_a_pass_and_is_shown_as_spent_once_it_is_on_disk() {
    let mut world = World::with(Params { pass_fee: size(1).value(), ..params() });
    let notes = [world.note(size(1)), world.note(size(1))];
    let pass = world.submit(world.spend(&notes[..1], Purpose::Pass));
    assert!(matches!(pass, TxResult::Pass(_)), "{pass:?}");
    world.skip(2);
    let serials = notes.iter().map(|(note, _)| (note.generation, note.key)).collect();
    let answer = world
        .submit(Transaction::Query { nonce: Default::default(), query: Query::Notes(serials) });
    assert_eq!(answer, TxResult::Notes(vec![true, false]));
}

#[test]
fn a_note_listed_twice_counts_for_nothing_and_is_still_good() {
    let mut world = World::new();
    let note = world.note(size(2));
    let deposit = Purpose::Deposit(user(9).id());
    let twice = world.spend(&[note.clone(), note.clone()], deposit);
    assert_eq!(world.submit(twice), TxResult::Refused(Refusal::SpentNote));
    world.submit(world.spend(&[note], deposit));
    assert_eq!(world.balance(&user(9)), size(2).value());
}

#[test]
fn an_opening_with_other_notes_behind_the_first_is_not_taken_for_a_repeat() {
    let mut world = World::new();
    let [first, second, third] = [(); 3].map(|()| world.note(size(2)));
    let channel = Purpose::Channel(relay(0).id());
    let opening = world.spend(&[first.clone(), second], channel);
    let opened = world.submit(opening.clone());
    assert!(opened.channel(first.0.purchase_key().into()).is_some());
    assert_eq!(world.submit(opening), opened);
    let rival = world.spend(&[first, third.clone()], channel);
    assert_eq!(world.submit(rival.clone()), TxResult::Refused(Refusal::SpentNote));
    world.submit(world.spend(&[third], Purpose::Deposit(user(9).id())));
    assert_eq!(world.submit(rival), TxResult::Refused(Refusal::SpentNote));
}

#[test]
fn a_refused_opening_spends_nothing() {
    let mut world = World::new();
    let note = [world.note(size(1))];
    let unknown = world.submit(world.spend(&note, Purpose::Channel(user(9).id())));
    assert_eq!(unknown, TxResult::Refused(Refusal::UnknownRelay));
    let all_fee = world.submit(world.spend(&note, Purpose::Channel(relay(0).id())));
    assert!(matches!(all_fee, TxResult::Refused(Refusal::InsufficientFunds { .. })));
    let asked = Transaction::query(Query::Notes(vec![(Generation(0), note[0].0.key)]));
    assert_eq!(world.submit(asked), TxResult::Notes(vec![false]));
}

#[test]
fn a_blinded_note_is_issued_in_one_size_only() {
    let mut world = World::new();
    let request =
        |power| NoteRequest { denomination: size(power), blinded: BlindedMessage([1; 48]) };
    let refused = TxResult::Refused(Refusal::IssuedNote);
    assert_eq!(world.act(&user(0), Action::Withdraw(vec![request(0), request(6)])), refused);
    world.act(&user(0), Action::Withdraw(vec![request(0)]));
    assert_eq!(world.act(&user(1), Action::Withdraw(vec![request(6)])), refused);
    assert_eq!(world.ledger.issued_note(Generation(0), &BlindedMessage([1; 48])), Some(size(0)));
}

#[test]
fn paying_for_an_old_blinded_note_again_does_not_shrink_it() {
    let mut world = World::new();
    let request =
        |power| NoteRequest { denomination: size(power), blinded: BlindedMessage([1; 48]) };
    world.act(&user(0), Action::Withdraw(vec![request(6)]));
    world.skip(2 * params().generation_epochs);
    world.act(&user(1), Action::Withdraw(vec![request(0)]));
    assert_eq!(world.ledger.issued_note(Generation(0), &BlindedMessage([1; 48])), Some(size(6)));
}

#[test]
fn a_note_that_has_expired_buys_nothing_and_can_be_paid_into_an_account_once() {
    let mut world = World::new();
    let [spent, staying] = [(); 2].map(|()| [world.note(size(3))]);
    world.submit(world.spend(&spent, Purpose::Pass));
    world.skip(2 * params().generation_epochs);
    for purpose in [Purpose::Pass, Purpose::Channel(relay(0).id())] {
        assert_eq!(
            world.submit(world.spend(&staying, purpose)),
            TxResult::Refused(Refusal::ExpiredNote)
        );
    }
    let [mine, rival] = [9, 8].map(|owner| Purpose::Deposit(user(owner).id()));
    assert_eq!(world.submit(world.spend(&spent, mine)), TxResult::Refused(Refusal::SpentNote));
    let result = world.submit(world.spend(&staying, mine));
    world.skip(params().generation_epochs);
    assert_eq!(world.submit(world.spend(&staying, mine)), result);
    assert_eq!(world.submit(world.spend(&staying, rival)), TxResult::Refused(Refusal::SpentNote));
    assert_eq!(world.balance(&user(9)), size(3).value());
}

#[test]
fn a_generation_is_dropped_whole_and_its_spent_notes_do_not_come_back_to_life() {
    let mut world = World::new();
    let [early, late] = [(); 2].map(|()| [world.note(size(5))]);
    let deposit = Purpose::Deposit(user(9).id());
    world.submit(world.spend(&early, deposit));
    let life_epochs = (params().redeem_generations + 1) * params().generation_epochs;
    world.skip(life_epochs - 1);
    world.submit(world.spend(&late, deposit));
    for (epochs, nullifiers) in [(1, 2), (life_epochs, 0)] {
        world.skip(epochs);
        assert_eq!(world.ledger.record_counts().nullifiers, nullifiers);
        for note in [&early, &late] {
            let again = world.submit(world.spend(note, deposit));
            assert_eq!(again, TxResult::Refused(Refusal::ExpiredNote));
        }
    }
    assert_eq!(world.balance(&user(9)), size(5).value() + size(5).value());
}

// A limit: journal/bugs/bug-n168-notes-are-kept-for-ever.md.
#[test]
fn under_the_default_rules_a_spent_note_costs_three_nullifiers_for_ever_and_stays_spent() {
    let redeem_generations = Params::for_epoch_ms(600_000).redeem_generations;
    let mut world = World::with(Params { redeem_generations, ..params() });
    let [spent, kept] = [(); 2].map(|()| [world.note(size(5))]);
    let [mine, rival] = [9, 8].map(|owner| Purpose::Deposit(user(owner).id()));
    world.submit(world.spend(&spent, mine));
    world.skip(160 * params().generation_epochs);
    assert_eq!(world.submit(world.spend(&spent, rival)), TxResult::Refused(Refusal::SpentNote));
    // One for a note's issue, one for its spending, and one for what that bought.
    assert_eq!(world.ledger.record_counts().nullifiers, 3 + 1);
    world.submit(world.spend(&kept, mine));
    assert_eq!(world.ledger.record_counts().nullifiers, 3 + 3);
    assert_eq!(world.balance(&user(9)), size(5).value() + size(5).value());
}

#[test]
fn a_small_account_that_a_deposit_opened_is_charged_once_even_after_a_free_transfer() {
    let mut world = World::new();
    for (owner, power) in [(7, 3), (8, 3), (9, 5)] {
        let note = [world.note(size(power))];
        world.submit(world.spend(&note, Purpose::Deposit(user(owner).id())));
    }
    let all = Action::Transfer { to: user(6).id(), amount: size(3).value() };
    let valid_through = world.epoch();
    let order = AccountTx { nonce: 0, valid_through, action: all };
    world.submit(Transaction::Account(Signed::new(
        world.authority.network().id(),
        &user(7),
        order,
    )));
    world.skip(4 * (params().generation_epochs + AccountTx::LIFE_EPOCHS));
    let charged = size(3).value() - params().transfer_fee();
    let balances = [6, 8, 9].map(|owner| world.balance(&user(owner)));
    assert_eq!(balances, [charged, charged, size(5).value()]);
}

#[test]
fn a_mint_that_signs_unpaid_notes_cannot_add_to_the_supply() {
    let mut world = World::new();
    let key = user(9);
    let note = world.authority.note(&key, Generation(0), size(6));
    let spend = world.spend(&[(note, key.clone())], Purpose::Deposit(key.id()));
    assert_eq!(world.submit(spend), TxResult::Refused(Refusal::ForgedNote));
}

// An open bug: journal/bugs/bug-k13-past-keys.md.
#[test]
#[should_panic(expected = "the forger has her money")]
fn a_mint_that_signs_unpaid_notes_takes_nothing_from_those_who_paid() {
    let mut world = World::new();
    let paid_for = world.note(size(6));
    let forger = user(9);
    let forged = (world.authority.note(&forger, Generation(0), size(6)), forger.clone());
    world.submit(world.spend(&[forged], Purpose::Deposit(forger.id())));
    let result = world.submit(world.spend(&[paid_for], Purpose::Deposit(user(8).id())));
    assert_ne!(result, TxResult::Refused(Refusal::ForgedNote), "the forger has her money");
}

#[test]
fn one_key_in_two_generations_names_two_channels_and_a_receipt_counts_in_one() {
    let mut world = World::new();
    world.skip(params().generation_epochs);
    let key = key("reused", 0);
    let open = |world: &mut World, generation| {
        let note = world.note_with(key.clone(), generation, size(3));
        let channel = key.bind(generation);
        let opened = world.submit(world.spend(&[note], Purpose::Channel(relay(0).id())));
        assert!(opened.channel(channel.id()).is_some(), "{opened:?}");
        channel
    };
    let first = open(&mut world, Generation(0));
    world.claim(&first, 3 << 20).unwrap();
    world.skip(params().closed_epochs + 2);
    assert_eq!(world.ledger.channel(first.id()), None);

    let second = open(&mut world, Generation(1));
    assert_eq!(world.claim(&first, 3 << 20), Err(Refusal::UnknownChannel));
    world.submit(world.claims(&relay(0), vec![], &[first.id()]));
    let state = world.ledger.channel(second.id()).unwrap();
    assert_eq!((state.saved, state.closed), (ByteCount::ZERO, false));
}
