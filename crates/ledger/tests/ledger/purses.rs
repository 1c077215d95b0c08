//! Payments from purses, renewals and change.

use tollgate_protocol::*;

use crate::world::*;

const MIB: u64 = 1 << 20;

fn channel(mib: u64) -> Purchase {
    Purchase::Channel { relay: relay(0).id(), deposit: ByteCount(mib * MIB) }
}

fn renewal(key: &SecretKey, mib: u64) -> Purchase {
    Purchase::Renewal { channel: key.id(), amount: ByteCount(mib * MIB) }
}

fn state(balance_mib: u64, escrow_mib: u64, channels: u32) -> PurseState {
    PurseState {
        balance: Amount(balance_mib * MIB),
        escrow: Amount(escrow_mib * MIB),
        channels,
        memo: None,
    }
}

/// Purse 0 has taken a note of 64 MiB, and opened a channel of 10.
fn funded() -> (World, SecretKey) {
    let mut world = World::new();
    let note = [world.note(size(5))];
    let (payment, key) = world.pay(&purse(0), &note, channel(10));
    world.submit(payment);
    assert_eq!(world.ledger.purse(purse(0).id()), state(53, 10, 1));
    (world, key)
}

#[test]
fn one_note_pays_for_many_channels_in_any_order_and_all_change_returns_by_itself() {
    let (mut world, first) = funded();
    let [(a, closed), (b, spent)] = [20, 5].map(|mib| world.pay(&purse(0), &[], channel(mib)));
    world.block(vec![b, a]);
    world.claim(&first, 3 * MIB).unwrap();
    assert_eq!(world.ledger.purse(purse(0).id()), state(26, 32, 3));
    world.claim(&spent, 5 * MIB).unwrap();
    world.submit(world.claims(&relay(0), vec![world.receipt(&closed, MIB)], &[closed.id()]));
    let answer =
        world.submit(Transaction::query(Query::Purses(vec![purse(0).id(), purse(1).id()])));
    assert_eq!(answer, TxResult::Purses(vec![state(45, 7, 1), PurseState::default()]));
    world.skip(10 * params().channel_epochs);
    assert_eq!(world.ledger.purse(purse(0).id()), state(52, 0, 0));
    assert_eq!(world.ledger.record_counts().nullifiers, 2);
}

#[test]
fn a_purses_number_is_reused_and_no_closed_channel_touches_its_next_owner() {
    let (mut world, first) = funded();
    world.submit(world.claims(&relay(0), Vec::new(), &[first.id()]));
    let note = [world.note(size(5))];
    world.buy(&purse(1), &note, channel(1));
    assert_eq!(
        world.buy(&purse(1), &[], renewal(&first, 1)),
        TxResult::Refused(Refusal::ClosedChannel)
    );
    world.skip(params().closed_epochs + 2);
    assert_eq!(
        [0, 1].map(|id| world.ledger.purse(purse(id).id())),
        [state(63, 0, 0), state(62, 1, 1)]
    );
}

#[test]
fn a_payment_runs_once_even_after_its_channel_and_its_purse_are_forgotten() {
    let mut world = World::new();
    let fund = Action::Transfer { to: purse(0).id(), amount: Amount(2 * MIB) };
    world.act(&user(0), fund.clone());
    let (payment, key) = world.pay(&purse(0), &[], channel(1));
    let opened = world.submit(payment.clone());
    assert_eq!(world.submit(payment.clone()), opened);
    world.claim(&key, MIB).unwrap();
    for _ in 0..3 * AccountTx::LIFE_EPOCHS {
        world.skip(1);
        world.act(&user(0), fund.clone());
        world.submit(payment.clone());
        assert_eq!(world.ledger.supply().escrow, Amount::ZERO);
    }
    assert_eq!(world.submit(payment), TxResult::Refused(Refusal::TxExpired));
    assert_eq!(world.claim(&key, MIB), Err(Refusal::UnknownChannel));
}

#[test]
fn another_payment_with_a_used_nonce_is_not_taken_for_a_repeat() {
    let (mut world, _) = funded();
    let note = [world.note(size(3))];
    let sign = |world: &World, notes, purchase| {
        let pay = Pay::new(world.id(), purse(0).id(), Epoch(1), 77, notes, purchase);
        Transaction::Pay(Signed::new(world.id(), &purse(0), pay))
    };
    world.submit(sign(&world, &[], channel(1)));
    let supply = world.ledger.supply();
    for rival in [
        sign(&world, &[], channel(2)),
        sign(&world, &note, channel(1)),
        sign(&world, &[], Purchase::Pass),
    ] {
        assert_eq!(world.submit(rival), TxResult::Refused(Refusal::WrongNonce { expected: 78 }));
    }
    assert_eq!(world.ledger.supply(), supply);
}

#[test]
fn a_refused_payment_spends_nothing() {
    let mut world = World::new();
    let note = [world.note(size(3))];
    let supply = world.ledger.supply();
    let deposit = ByteCount(1);
    let available = size(3).value();
    for (purchase, refusal) in [
        (Purchase::Channel { relay: user(9).id(), deposit }, Refusal::UnknownRelay),
        (channel(0), Refusal::Malformed),
        (channel(4), Refusal::InsufficientFunds { needed: Amount(5 * MIB), available }),
        (
            Purchase::Channel { relay: relay(0).id(), deposit: ByteCount(u64::MAX) },
            Refusal::InsufficientFunds { needed: Amount(u64::MAX), available },
        ),
        (renewal(&user(9), 1), Refusal::UnknownChannel),
    ] {
        assert_eq!(world.buy(&purse(0), &note, purchase), TxResult::Refused(refusal));
    }
    assert_eq!(world.ledger.supply(), supply);
}

#[test]
fn a_receipt_for_a_renewal_that_a_restart_has_lost_takes_the_deposit_and_no_more() {
    let (mut world, key) = funded();
    let deposit = world.ledger.channel(key.id()).unwrap().terms.deposit;
    world.restart();
    for _ in 0..2 {
        assert_eq!(world.claim(&key, deposit.0 + MIB), Err(Refusal::OverDeposit { deposit }));
        let channel = world.ledger.channel(key.id()).unwrap();
        assert_eq!((channel.saved, channel.closed), (deposit, true));
        assert_eq!(world.ledger.purse(purse(0).id()).escrow, Amount::ZERO);
    }
}

#[test]
fn a_renewal_raises_the_deposit_once_and_only_from_the_channels_own_purse() {
    let (mut world, key) = funded();
    let before = world.ledger.channel(key.id()).unwrap().terms;
    assert_eq!(world.claim(&key, 11 * MIB), Err(Refusal::OverDeposit { deposit: before.deposit }));
    let (payment, _) = world.pay(&purse(0), &[], renewal(&key, 4));
    let executed = world.block(vec![payment.clone(), payment]);
    let terms = executed.outcomes[1].result.channel(key.id()).unwrap().terms;
    assert_eq!(terms, ChannelTerms { deposit: ByteCount(14 * MIB), ..before });
    assert_eq!(executed.paid, [params().renewal_fee(), Amount::ZERO]);
    world.claim(&key, 11 * MIB).unwrap();
    assert_eq!(world.ledger.purse(purse(0).id()).escrow, Amount(3 * MIB));

    let note = [world.note(size(5))];
    for notes in [&note[..], &[]] {
        assert_eq!(
            world.buy(&purse(1), notes, renewal(&key, 1)),
            TxResult::Refused(Refusal::UnknownChannel)
        );
        world.buy(&purse(1), notes, channel(1));
    }
    world.skip(params().channel_epochs);
    assert_eq!(
        world.buy(&purse(0), &[], renewal(&key, 1)),
        TxResult::Refused(Refusal::ClosedChannel)
    );
}

#[test]
fn a_purse_with_an_open_channel_keeps_its_last_unit() {
    let mut world = World::new();
    world.act(&user(0), Action::Transfer { to: purse(0).id(), amount: Amount(2 * MIB + 1) });
    world.buy(&purse(0), &[], channel(1));
    world.skip(10 * params().channel_epochs);
    assert_eq!(world.balance(&purse(0)), Amount(MIB + 1));
}

#[test]
fn payments_of_one_purse_may_carry_the_same_note_and_it_counts_once() {
    let mut world = World::new();
    let note = [world.note(size(5))];
    let payments = [10, 20, 40].map(|mib| world.pay(&purse(0), &note, channel(mib)).0);
    let outcomes = world.block(payments.into()).outcomes;
    assert!(matches!(outcomes[2].result, TxResult::Refused(Refusal::InsufficientFunds { .. })));
    assert_eq!(world.ledger.purse(purse(0).id()), state(32, 30, 2));
    let spent = TxResult::Refused(Refusal::SpentNote);
    assert_eq!(world.buy(&purse(1), &note, Purchase::Pass), spent);
    world.skip(AccountTx::LIFE_EPOCHS + 3);
    assert_eq!(world.buy(&purse(0), &note, Purchase::Pass), spent);
}

#[test]
fn a_lost_run_of_idle_channels_gives_its_change_back_and_leaves_every_other_channel() {
    let mut world = World::with(Params { channel_epochs: 60, ..params() });
    let note = [world.note(size(5))];
    let (payment, lost) = world.pay(&purse(0), &note, channel(10));
    world.submit(payment);
    world.claim(&lost, 3 * MIB).unwrap();
    for mib in [20, 5] {
        world.skip(2 * tollgate_ledger::IDLE_EPOCHS + 2);
        world.buy(&purse(0), &[], channel(mib));
    }
    let mut snapshot = world.ledger.snapshot();
    let mut runs = snapshot.flush_nullifiers().runs;
    runs.retain(|run| run.name < tollgate_ledger::ARCHIVE_RUNS);
    let [first, second] = &runs[..] else { panic!("not two runs") };
    let mut bytes = Vec::new();
    snapshot.write(&mut bytes).unwrap();
    let restore = |bytes: &[u8]| tollgate_ledger::Ledger::restore(world.authority.network(), bytes);
    let (mut ledger, _) = restore(&bytes).unwrap();
    let slots = (0..).map(|place| tollgate_ledger::Slot { run: second.name, place });
    ledger.close_lost_runs(&[first.name], slots.zip(second.records().unwrap().1));

    // A ledger whose money does not add up cannot be read back.
    let (ledger, _) = restore(&bytes_of(&ledger)).unwrap();
    assert_eq!(ledger.purse(purse(0).id()), state(53 - 21 - 6 + 7, 25, 2));
    assert_eq!(ledger.record_counts().channels, 2);
    assert_eq!(ledger.supply().burned, world.ledger.supply().burned);
}
