//! Account transactions, and stake.

use tollgate_ledger::Event;
use tollgate_protocol::*;

use crate::world::*;

fn pay(to: &SecretKey, amount: u64) -> Action {
    Action::Transfer { to: to.id(), amount: Amount(amount) }
}

#[test]
fn a_repeated_account_tx_is_answered_again_and_a_rival_for_its_nonce_is_refused() {
    let mut world = World::new();
    let friend = user(9);
    let [first, rival] = [5, 6].map(|amount| world.order(&user(0), pay(&friend, amount)));
    let result = world.submit(first.clone());
    assert!(matches!(result, TxResult::Accounts(_)));
    assert_eq!(world.submit(first), result);
    assert_eq!(world.submit(rival), TxResult::Refused(Refusal::WrongNonce { expected: 1 }));
    assert_eq!(world.balance(&friend), Amount(5));
}

#[test]
fn an_overdraft_is_refused_and_takes_nothing_but_its_nonce() {
    let mut world = World::new();
    let refusal = Refusal::InsufficientFunds { needed: Amount(u64::MAX), available: RICH };
    assert_eq!(world.act(&user(0), pay(&user(1), u64::MAX)), TxResult::Refused(refusal));
    assert_eq!(world.ledger.account(user(0).id()).next_nonce, 1);
    assert_eq!(world.balance(&user(0)), RICH);
}

#[test]
fn a_transfer_costs_its_sender_a_fee_which_also_pays_for_emptying_the_account_once() {
    let mut world = World::new();
    let [gift, friend, next] = [7, 8, 9].map(user);
    let fee = params().transfer_fee();
    world.act(&user(0), pay(&gift, 100));
    assert_eq!(world.balance(&user(0)), RICH - Amount(100) - fee);
    let refusal = |amount| Refusal::InsufficientFunds {
        needed: Amount(amount) + fee,
        available: Amount(100),
    };
    assert_eq!(world.act(&gift, pay(&friend, 99)), TxResult::Refused(refusal(99)));
    world.act(&gift, pay(&friend, 100));
    assert_eq!(world.balance(&friend), Amount(100));
    // Otherwise one unit could open accounts for ever.
    assert_eq!(world.act(&friend, pay(&next, 100)), TxResult::Refused(refusal(100)));
    assert_eq!(world.ledger.supply().fees, fee);
}

#[test]
fn an_empty_account_is_forgotten_and_its_old_tx_never_runs_again() {
    let mut world = World::new();
    let friend = user(9);
    world.act(&user(0), pay(&friend, 100));
    let order = world.order(&friend, pay(&user(1), 100));
    world.submit(order.clone());
    while world.ledger.account(friend.id()).next_nonce > 0 {
        world.skip(1);
    }
    world.act(&user(0), pay(&friend, 100));
    assert_eq!(world.submit(order), TxResult::Refused(Refusal::TxExpired));
    assert_eq!(world.balance(&friend), Amount(100));
}

#[test]
fn dust_lasts_in_proportion_to_its_size_and_a_notes_worth_is_kept() {
    let mut world = World::new();
    for (owner, amount) in [(7, 1), (8, 32_768), (9, 65_536)] {
        world.act(&user(0), pay(&user(owner), amount));
    }
    let balances = |world: &World| [7, 8, 9].map(|owner| world.balance(&user(owner)).0);
    world.skip(AccountTx::LIFE_EPOCHS + params().hold_epochs);
    assert_eq!(balances(&world), [0, 32_768, 65_536]);
    world.skip(1);
    assert_eq!(balances(&world), [0, 0, 65_536]);
    world.skip(2 * params().hold_epochs);
    assert_eq!((balances(&world), world.ledger.supply().burned), ([0, 0, 65_536], Amount(32_769)));
}

#[test]
fn stake_comes_back_whole_and_only_after_the_delay() {
    let mut world = World::new();
    let stake = params().relay_stake;
    let refusal = TxResult::Refused(Refusal::TooLittleStake { least: stake });
    let tag = AddressTag([0; 16]);
    assert_eq!(
        world.act(&relay(0), Action::Relay { stake: Amount(1), claim: SPEED, tag }),
        refusal
    );
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.skip(params().unbond_epochs);
    assert_eq!(world.balance(&relay(0)), RICH - stake);
    let Some(Event::Frozen(roster)) = world.events.last() else { panic!("no roster") };
    assert_eq!(roster.relay_place(relay(0).id()), None);
    world.skip(1);
    assert_eq!(world.balance(&relay(0)), RICH);
}

#[test]
fn bonding_again_calls_the_leaving_off_and_takes_no_more() {
    let mut world = World::new();
    world.act(&relay(0), Action::Unbond(Role::Relay));
    world.act(&relay(0), world.relay_entry(0));
    world.skip(params().unbond_epochs + 2);
    assert_eq!(world.ledger.stake(relay(0).public(), Role::Relay), Some(params().relay_stake));
    assert_eq!(world.balance(&relay(0)), RICH - params().relay_stake);
}

#[test]
fn a_refused_transfer_does_not_run_when_it_is_sent_again_later() {
    let mut world = World::new();
    let [payer, payee] = [user(8), user(9)];
    world.act(&user(0), pay(&payer, 1 << 20));
    let overdraft = world.order(&payer, pay(&payee, 1 << 25));
    let refused = world.submit(overdraft.clone());
    assert!(matches!(refused, TxResult::Refused(Refusal::InsufficientFunds { .. })));
    world.act(&user(0), pay(&payer, 1 << 26));
    world.submit(overdraft);
    assert_eq!(world.balance(&payee), Amount::ZERO, "the refused transfer ran");
}
