//! Batches of gifts, and sponsored stakes.

use tollgate_protocol::*;

use crate::world::*;

const GIFT: GiftTerms = GiftTerms { amount: Amount(100), last_epoch: None, is_stake: false };

fn gift(place: u32) -> SecretKey {
    key("gift", place)
}

fn batch(world: &World, terms: GiftTerms, count: u32) -> GiftBatch {
    let consent = Consent { to: user(0).id() };
    let keys = (0..count).map(gift).map(|key| (key.public(), key.sign(world.id(), &consent)));
    GiftBatch { terms, keys: keys.collect() }
}

fn send(world: &mut World, giver: &SecretKey, batch: Option<GiftBatch>) -> TxResult {
    let tx = GiftTx { valid_through: world.epoch(), serial: Digest::ZERO, batch };
    world.submit(Transaction::Gifts(Signed::new(world.id(), giver, tx)))
}

fn give(world: &mut World, terms: GiftTerms, count: u32) -> TxResult {
    send(world, &user(0), Some(batch(world, terms, count)))
}

fn state(world: &mut World) -> BatchState {
    let id = GiftTx::batch_id(user(0).id(), Digest::ZERO);
    match world.submit(Transaction::query(Query::Gifts(vec![id]))) {
        TxResult::Gifts(mut states) => states.remove(0).unwrap(),
        other => panic!("{other:?}"),
    }
}

fn take(world: &mut World, place: u32) -> TxResult {
    world.act(&gift(place), Action::Transfer { to: user(9).id(), amount: GIFT.amount })
}

#[test]
fn a_batch_is_paid_for_once_and_only_its_giver_gets_back_what_was_not_taken() {
    let mut world = World::new();
    give(&mut world, GIFT, 10);
    take(&mut world, 8);
    // Dust that is a gift is not burned, and a refill does not make a gift untaken.
    world.skip(3 * params().hold_epochs);
    world.act(&user(1), Action::Transfer { to: gift(8).id(), amount: GIFT.amount });
    give(&mut world, GIFT, 10);
    assert_eq!(send(&mut world, &user(1), None), TxResult::Gifts(vec![None]));
    let paid = RICH - GIFT.price(&params(), 10);
    assert_eq!((world.balance(&user(0)), state(&mut world).taken), (paid, vec![0, 1]));

    for _ in 0..2 {
        send(&mut world, &user(0), None);
        give(&mut world, GIFT, 10);
        assert_eq!(world.balance(&user(0)), paid + Amount(900));
        assert_eq!(state(&mut world).taken, [0, 1]);
    }
    assert!(matches!(take(&mut world, 0), TxResult::Refused(_)));
    assert_eq!(world.balance(&gift(8)), GIFT.amount);
}

#[test]
fn gifts_can_be_taken_through_their_last_epoch_and_then_return_by_themselves() {
    let mut world = World::new();
    let terms = GiftTerms { last_epoch: Some(world.epoch().plus(2)), ..GIFT };
    give(&mut world, terms, 3);
    world.skip(2);
    assert!(matches!(take(&mut world, 1), TxResult::Accounts(_)));
    world.skip(1);
    world.block(Vec::new());
    assert!(matches!(take(&mut world, 0), TxResult::Refused(_)));
    assert_eq!(world.balance(&user(0)), RICH - terms.price(&params(), 3) + Amount(200));
    let BatchState { closed, taken, .. } = state(&mut world);
    assert_eq!((closed, taken), (Some(world.epoch()), vec![0b010]));
}

#[test]
fn a_batch_that_is_unsound_or_names_a_strangers_account_changes_nothing() {
    let mut world = World::new();
    world.skip(1);
    let mut with_stranger = batch(&world, GIFT, 2);
    with_stranger.keys[1].0 = user(1).public();
    let too_dear = Refusal::InsufficientFunds { needed: Amount(u64::MAX), available: RICH };
    let too_small = Refusal::TooLittleStake { least: params().relay_stake };
    for (batch, refusal) in [
        (with_stranger, Refusal::BadSignature),
        (batch(&world, GIFT, 0), Refusal::Malformed),
        (batch(&world, GIFT, 1025), Refusal::Oversized),
        (batch(&world, GiftTerms { amount: Amount::ZERO, ..GIFT }, 2), Refusal::Malformed),
        (batch(&world, GiftTerms { amount: Amount(1 << 63), ..GIFT }, 2), too_dear),
        (batch(&world, GiftTerms { amount: Amount(1), is_stake: true, ..GIFT }, 2), too_small),
        (batch(&world, GiftTerms { last_epoch: Some(Epoch(0)), ..GIFT }, 2), Refusal::WrongEpoch),
    ] {
        assert_eq!(send(&mut world, &user(0), Some(batch)), TxResult::Refused(refusal));
    }
    assert_eq!(world.balance(&user(0)), RICH);
}

#[test]
fn a_sponsored_stake_bonds_one_relay_and_goes_back_to_its_sponsor() {
    let mut world = World::new();
    let stake = params().relay_stake;
    give(&mut world, GiftTerms { amount: stake, is_stake: true, ..GIFT }, 2);
    let left = world.balance(&user(0));
    let tag = AddressTag([9; 16]);
    let network = world.id();
    let join = |place, relay: &SecretKey| {
        let voucher = Voucher::new(network, user(0).id(), &gift(place), relay.id());
        Action::SponsoredRelay { voucher, claim: SPEED, tag }
    };
    let [volunteer, other] = [8, 9].map(user);
    let walk_off = Action::Transfer { to: volunteer.id(), amount: stake };
    assert!(matches!(world.act(&gift(0), walk_off), TxResult::Refused(_)));
    assert_eq!(world.act(&other, join(0, &volunteer)), TxResult::Refused(Refusal::BadSignature));
    world.act(&volunteer, join(0, &volunteer));
    assert_eq!(world.ledger.account(volunteer.id()).bonds[0].lent, stake);
    let spent = TxResult::Refused(Refusal::SpentVoucher);
    assert_eq!(world.act(&other, join(0, &other)), spent);
    assert_eq!(world.act(&volunteer, join(1, &volunteer)), TxResult::Refused(Refusal::Malformed));
    assert_eq!(state(&mut world).taken, [0b01]);

    let stakes = [0, 1].map(|place| Voucher::account_of(user(0).id(), gift(place).public()));
    let borrowers =
        |world: &mut World| world.submit(Transaction::query(Query::Sponsored(stakes.into())));
    assert_eq!(borrowers(&mut world), TxResult::Sponsored(vec![Some(volunteer.id()), None]));

    // What she adds is hers.
    let own = Amount(1 << 20);
    world.act(&user(1), Action::Transfer { to: volunteer.id(), amount: own });
    world.act(&volunteer, Action::Relay { stake: stake + own, claim: SPEED, tag });
    world.act(&volunteer, Action::Unbond(Role::Relay));
    world.skip(params().unbond_epochs + 1);
    assert_eq!([&volunteer, &user(0)].map(|owner| world.balance(owner)), [own, left + stake]);
    assert_eq!(borrowers(&mut world), TxResult::Sponsored(vec![None, None]));
}

const PROBE: u64 = 100_000;

/// A world whose first relay has the first user's stake.
fn with_a_sponsored_relay(params: &Params) -> World {
    let mut world = World::with(params.clone());
    let (volunteer, stake) = (relay(0), params.relay_stake);
    world.act(&volunteer, Action::Unbond(Role::Relay));
    world.skip(params.unbond_epochs + 1);
    give(&mut world, GiftTerms { amount: stake, is_stake: true, ..GIFT }, 1);
    let voucher = Voucher::new(world.id(), user(0).id(), &gift(0), volunteer.id());
    let tag = AddressTag([0; 16]);
    world.act(&volunteer, Action::SponsoredRelay { voucher, claim: SPEED, tag });
    world.skip(1);
    world
}

#[test]
fn a_sponsored_relays_pay_waits_in_its_bond_only_while_a_prober_could_take_it_back() {
    let mut world = with_a_sponsored_relay(&Params { relay_stake: Amount(1 << 20), ..params() });
    let before = world.balance(&relay(0));
    crate::probes::unnamed(&mut world, PROBE);
    let bonded = |world: &World| world.ledger.account(relay(0).id()).bonds[0].earned;
    assert_eq!(bonded(&world), Amount(PROBE - (1 << 20) / 32));
    for _ in 0..Reports::LATE_EPOCHS {
        assert!(bonded(&world) > Amount::ZERO);
        world.draw();
        for by in 0..PROBERS {
            let (key, _) = world.open();
            world.submit(world.report(by, 0, SPEED, &[(&key, 0)]));
        }
        world.settle();
    }
    assert_eq!(world.balance(&relay(0)) - before, Amount(PROBE / 100 * 98));
}

/// A sponsored relay is paid for a probe, spends that and leaves. Then the prober discloses it.
fn assert_a_late_prober_is_repaid_and_the_sponsor_too(params: Params, leaves_held_pay: bool) {
    let mut world = with_a_sponsored_relay(&params);
    let (volunteer, stake) = (relay(0), params.relay_stake);
    let key = crate::probes::unnamed(&mut world, PROBE);
    let (users, _) = world.open();
    if leaves_held_pay {
        world.claim(&users, CAP - PROBE).unwrap();
        world.settle();
    }
    let amount = world.balance(&volunteer);
    world.act(&volunteer, Action::Transfer { to: user(1).id(), amount });
    world.draw();
    world.submit(world.report(0, 0, SPEED, &[(&key, PROBE)]));
    if leaves_held_pay {
        world.claim(&users, CAP).unwrap();
    }
    let [probers, sponsors] = [prober(0), user(0)].map(|owner| world.balance(&owner));
    world.act(&volunteer, Action::Unbond(Role::Relay));
    world.skip(params.unbond_epochs + 2);
    // This brings fees.
    world.act(&user(1), Action::Transfer { to: user(2).id(), amount });
    world.skip(1);

    assert_eq!(world.balance(&user(0)), sponsors + stake);
    assert_eq!(world.balance(&prober(0)) - probers, Amount(PROBE), "the prober lost credit");
    let rows = world.settled.iter().flat_map(|epoch| &epoch.payouts);
    assert_eq!(rows.map(|row| row.returned_bytes).sum::<ByteCount>(), ByteCount(PROBE));
}

#[test]
fn the_fees_repay_a_probe_that_a_sponsored_relay_has_spent() {
    assert_a_late_prober_is_repaid_and_the_sponsor_too(params(), false);
}

#[test]
fn the_fees_repay_it_though_the_relay_leaves_with_pay_held() {
    assert_a_late_prober_is_repaid_and_the_sponsor_too(params(), true);
}

#[test]
fn a_probe_that_a_sponsored_relay_has_spent_is_repaid_though_it_cost_a_tenth_of_the_stake() {
    let relay_stake = Amount(1 << 20);
    assert_a_late_prober_is_repaid_and_the_sponsor_too(Params { relay_stake, ..params() }, false);
}

#[test]
fn a_sponsor_gets_back_the_stake_of_a_relay_that_has_vanished() {
    let mut world = with_a_sponsored_relay(&params());
    let before = world.balance(&user(0));
    for _ in 0..8 * params().hold_epochs + params().unbond_epochs {
        world.measure_at(Rate::ZERO);
        world.settle();
    }
    assert_eq!(world.balance(&user(0)) - before, params().relay_stake, "the stake is still locked");
}

#[test]
fn a_sponsored_relay_that_pauses_for_three_weeks_at_a_time_keeps_its_stake_across_snapshots() {
    let mut world = with_a_sponsored_relay(&params());
    for _ in 0..3 {
        for _ in 0..3 * params().hold_epochs {
            world.measure_at(Rate::ZERO);
            world.settle();
        }
        let mut bytes = Vec::new();
        let digest = world.ledger.snapshot().write(&mut bytes).unwrap();
        let (copy, _) =
            tollgate_ledger::Ledger::restore(world.authority.network(), &bytes[..]).unwrap();
        assert_eq!(copy.snapshot().write(std::io::sink()).unwrap(), digest);
        for _ in 0..3 {
            world.measure_at(SPEED);
            world.settle();
        }
    }
    assert_eq!(world.ledger.account(relay(0).id()).bonds[0].returns, None);
}

/// A sponsored relay has had pay held, and then no score or receipt for so many weeks. One that is running
/// registers each week.
fn unscored_with_pay_held(weeks: u64, is_running: bool) -> World {
    let mut world = with_a_sponsored_relay(&params());
    let (key, _) = world.open();
    world.claim(&key, 900).unwrap();
    for _ in 0..weeks {
        world.skip(params().hold_epochs);
        if is_running {
            world.act(&relay(0), world.relay_entry(0));
        }
    }
    world
}

#[test]
fn a_sponsored_relay_loses_no_held_pay_however_long_its_score_is_withheld() {
    let mut world = unscored_with_pay_held(60, true);
    assert_eq!(world.ledger.account(relay(0).id()).bonds[0].lent, params().relay_stake);
    assert_eq!(world.row(true).map(|row| row.paid_bytes), Some(ByteCount(900)));
}

#[test]
fn a_sponsor_gets_back_the_stake_of_a_relay_that_has_vanished_with_pay_held() {
    let bonds = unscored_with_pay_held(8, false).ledger.account(relay(0).id()).bonds;
    assert!(bonds.is_empty(), "the stake is still locked");
}

#[test]
fn a_vanished_relay_that_bonds_again_after_two_years_gets_its_held_pay_and_stays() {
    for has_sponsor in [false, true] {
        let mut world = unscored_with_pay_held(105, false);
        let mut entry = world.relay_entry(0);
        if has_sponsor {
            let voucher = Voucher::new(world.id(), user(0).id(), &gift(0), relay(0).id());
            let terms = GiftTerms { amount: params().relay_stake, is_stake: true, ..GIFT };
            let batch = Some(batch(&world, terms, 1));
            let tx = GiftTx { valid_through: world.epoch(), serial: Digest([1; 32]), batch };
            world.submit(Transaction::Gifts(Signed::new(world.id(), &user(0), tx)));
            entry = Action::SponsoredRelay { voucher, claim: SPEED, tag: AddressTag([0; 16]) };
        }
        world.act(&relay(0), entry);
        world.skip(1);
        let paid: ByteCount = (0..3).map(|_| world.row(true).unwrap().paid_bytes).sum();
        assert_eq!(paid, ByteCount(900));
        assert_eq!(world.ledger.account(relay(0).id()).bonds[0].returns, None);
    }
}
