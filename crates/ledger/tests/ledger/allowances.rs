//! Gifts that renew.

use proptest::prelude::*;
use tollgate_ledger::{IDLE_EPOCHS, Ledger};
use tollgate_protocol::*;

use crate::world::*;

const AMOUNT: Amount = Amount(50_000_000);
const EVERY_MS: u64 = 8_000;
const SERIAL: Digest = Digest::ZERO;

fn giver() -> SecretKey {
    user(0)
}

fn gift(place: u16) -> SecretKey {
    key("gift", place.into())
}

fn holder(index: u16) -> SecretKey {
    key("holder", index.into())
}

fn refusal(result: TxResult) -> Option<Refusal> {
    if let TxResult::Refused(refusal) = result { Some(refusal) } else { None }
}

impl World {
    fn with_allowances(count: u16) -> Self {
        let mut world = Self::new();
        world.open_batch(count);
        assert_eq!(world.set(&giver(), None), None);
        world
    }

    fn open_batch(&mut self, count: u16) {
        let consent = Consent { to: giver().id() };
        let keys = (0..count).map(gift).map(|key| (key.public(), key.sign(self.id(), &consent)));
        let terms = GiftTerms { amount: AMOUNT, last_epoch: None, is_stake: false };
        self.send_batch(Some(GiftBatch { terms, keys: keys.collect() }));
    }

    fn send_batch(&mut self, batch: Option<GiftBatch>) {
        let tx = GiftTx { valid_through: self.epoch(), serial: SERIAL, batch };
        self.submit(Transaction::Gifts(Signed::new(self.id(), &giver(), tx)));
    }

    fn attempt(&mut self, by: &SecretKey, action: AllowanceAction) -> Option<Refusal> {
        refusal(self.act(by, Action::Allowance(action)))
    }

    fn set(&mut self, by: &SecretKey, max_periods: Option<u32>) -> Option<Refusal> {
        let terms = AllowanceTerms { every_ms: EVERY_MS, max_periods };
        self.attempt(by, AllowanceAction::Set { serials: vec![SERIAL], terms })
    }

    fn revoke(&mut self, by: &SecretKey, places: &[u16]) -> Option<Refusal> {
        self.attempt(by, AllowanceAction::Revoke(vec![(SERIAL, places.to_vec())]))
    }

    /// As a newcomer does, with a withdrawal.
    fn joining(&self, by: &SecretKey, place: u16) -> Transaction {
        let consent = gift(place).sign(self.id(), &Consent { to: by.id() });
        let gift = Some((gift(place).id(), consent));
        let asked = Withdrawal { era: self.ledger.era(), notes: Vec::new(), memo: None, gift };
        self.order(by, Action::Withdraw(asked))
    }

    fn join(&mut self, by: &SecretKey, place: u16) -> Option<Refusal> {
        refusal(self.submit(self.joining(by, place)))
    }

    fn held(&mut self, by: &SecretKey) -> HeldAllowances {
        let query = AllowanceQuery::Held(by.id(), vec![gift(0).id()]);
        match self.submit(Transaction::query(Query::Allowances(query))) {
            TxResult::HeldAllowances(held) => held,
            other => panic!("{other:?}"),
        }
    }

    fn uses(&mut self) -> Vec<(u32, bool)> {
        let query = AllowanceQuery::Given(vec![GiftTx::batch_id(giver().id(), SERIAL)]);
        let answer = self.submit(Transaction::query(Query::Allowances(query)));
        let TxResult::GivenAllowances(mut given) = answer else { panic!("{answer:?}") };
        given.remove(0).unwrap().uses.iter().map(|it| (it.periods, it.is_ended)).collect()
    }

    fn next_period(&mut self, by: &SecretKey) -> Period {
        self.held(by).held[0].next
    }

    fn collect_next(&mut self, by: &SecretKey) -> Option<Refusal> {
        let period = self.next_period(by);
        self.attempt(by, AllowanceAction::Collect(period))
    }
}

#[test]
fn a_period_is_paid_once_to_its_holder_alone_and_missed_ones_are_lost() {
    let mut world = World::with_allowances(2);
    let fee = params().transfer_fee();
    let funds = RICH - Amount(2 * (AMOUNT + fee + fee).0);
    assert_eq!(world.balance(&giver()), funds);
    let her = holder(0);
    world.join(&her, 0);
    world.join(&holder(1), 1);
    assert_eq!(world.collect_next(&her), Some(Refusal::NotDue));

    world.idle(5 * EVERY_MS);
    let period = world.next_period(&her);
    let collect = AllowanceAction::Collect(period);
    assert_eq!(world.attempt(&holder(1), collect.clone()), Some(Refusal::NoAllowance));
    assert_eq!(world.attempt(&gift(0), collect.clone()), Some(Refusal::NoAllowance));
    for false_period in
        [Period { giver: user(1).id(), ..period }, Period { due_ms: world.time, ..period }]
    {
        let refused = world.attempt(&her, AllowanceAction::Collect(false_period));
        assert_eq!(refused, Some(Refusal::NotDue));
    }
    let order = world.order(&her, Action::Allowance(collect.clone()));
    world.block(vec![order.clone(), order.clone()]);
    assert_eq!(world.attempt(&her, collect), Some(Refusal::NameUsed));
    assert_eq!(world.collect_next(&her), Some(Refusal::NotDue));
    let next = world.next_period(&her).due_ms;
    assert!(next <= world.time.plus_ms(EVERY_MS));
    assert_eq!(next.ms_since(period.due_ms) % EVERY_MS, 0);

    world.idle(EVERY_MS);
    assert_eq!(refusal(world.submit(order)), None);
    assert_eq!(world.balance(&her), AMOUNT + AMOUNT);
    assert_eq!(world.balance(&giver()), funds - AMOUNT - fee);
    assert_eq!(world.uses(), [(2, false), (1, false)]);
}

#[test]
fn a_crowd_that_joins_in_one_block_falls_due_over_a_quarter_of_a_period() {
    const COUNT: u16 = 400;
    let mut world = World::with_allowances(COUNT);
    world.block((0..COUNT).map(|place| world.joining(&holder(place), place)).collect());
    let mut sixteenths = [0; 16];
    for place in 0..COUNT {
        let wait_ms = world.next_period(&holder(place)).due_ms.ms_since(world.time);
        sixteenths[((wait_ms - 1) * 16 / EVERY_MS) as usize] += 1;
    }
    assert!(sixteenths[12..].iter().all(|count| (70..130).contains(count)), "{sixteenths:?}");
    assert_eq!(sixteenths[..12], [0; 12]);
}

#[test]
fn a_gift_that_came_by_a_transfer_renews_only_once_its_payee_accepts() {
    let mut world = World::with_allowances(1);
    let her = holder(0);
    let accept = AllowanceAction::Accept(gift(0).id());
    assert_eq!(world.attempt(&her, accept.clone()), Some(Refusal::NoAllowance));
    world.act(&gift(0), Action::Transfer { to: her.id(), amount: AMOUNT });
    assert_eq!(world.held(&her), HeldAllowances { held: Vec::new(), offered: vec![gift(0).id()] });
    // Whoever has seen the link gains nothing by filling it and taking it again.
    world.act(&user(1), Action::Transfer { to: gift(0).id(), amount: AMOUNT });
    world.join(&holder(1), 0);
    assert_eq!(world.attempt(&holder(1), accept.clone()), Some(Refusal::NoAllowance));
    assert_eq!(world.attempt(&her, accept.clone()), None);
    assert_eq!(world.attempt(&her, accept), Some(Refusal::NoAllowance));
    assert_eq!([&her, &holder(1)].map(|it| world.held(it).held.len()), [1, 0]);
}

#[test]
fn only_the_giver_caps_and_revokes_and_it_needs_no_credit_for_that() {
    let mut world = World::with_allowances(4);
    for place in 0..2 {
        world.join(&holder(place), place);
    }
    assert_eq!(world.set(&user(1), Some(1)), Some(Refusal::NoAllowance));
    assert_eq!(world.revoke(&user(1), &[0]), Some(Refusal::NoAllowance));
    assert_eq!(world.revoke(&giver(), &[0, 4]), Some(Refusal::NoAllowance));
    let rest = world.balance(&giver()) - params().transfer_fee();
    world.act(&giver(), Action::Transfer { to: user(1).id(), amount: rest });
    world.idle(EVERY_MS);
    let short = world.collect_next(&holder(0));
    assert!(matches!(short, Some(Refusal::InsufficientFunds { .. })), "{short:?}");

    assert_eq!(world.set(&giver(), Some(1)), None);
    let revoked = world.next_period(&holder(1));
    assert_eq!(world.revoke(&giver(), &[1, 2, 2]), None);
    assert_eq!(world.balance(&giver()), AMOUNT);
    assert!(world.join(&holder(2), 2).is_some());
    world.send_batch(None);
    assert_eq!(world.balance(&giver()), AMOUNT + AMOUNT);
    assert_eq!(world.collect_next(&holder(0)), Some(Refusal::NoAllowance));

    assert_eq!(world.set(&giver(), Some(2)), None);
    assert_eq!(world.collect_next(&holder(0)), None);
    assert!(world.held(&holder(0)).held[0].is_capped);
    let refused = world.attempt(&holder(1), AllowanceAction::Collect(revoked));
    assert_eq!((refused, world.held(&holder(1)).held), (Some(Refusal::NoAllowance), Vec::new()));
    assert_eq!(world.uses(), [(2, false), (1, true), (0, true), (0, true)]);
}

#[test]
fn an_account_with_no_room_takes_another_allowance_only_in_the_place_of_a_capped_one() {
    let most = u16::from(Allowance::MAX_HELD);
    let mut world = World::with_allowances(most + 1);
    let her = holder(0);
    for place in (0..=most).rev() {
        assert_eq!(world.join(&her, place), None);
    }
    let accept = AllowanceAction::Accept(gift(0).id());
    assert_eq!(world.attempt(&her, accept.clone()), Some(Refusal::Oversized));
    world.set(&giver(), Some(1));
    assert_eq!(world.attempt(&her, accept), None);
    assert_eq!(world.held(&her).held.len(), most.into());
}

#[test]
fn a_givers_serials_are_listed_newest_first_from_any_of_them() {
    let mut world = World::new();
    let serials = [3, 1, 2].map(|byte| Digest([byte; 32]));
    for (place, serial) in (0..).zip(serials) {
        let key = gift(place);
        let keys = vec![(key.public(), key.sign(world.id(), &Consent { to: giver().id() }))];
        let terms = GiftTerms { amount: AMOUNT, last_epoch: None, is_stake: false };
        let tx =
            GiftTx { valid_through: world.epoch(), serial, batch: Some(GiftBatch { terms, keys }) };
        world.submit(Transaction::Gifts(Signed::new(world.id(), &giver(), tx)));
        let terms = AllowanceTerms { every_ms: EVERY_MS, max_periods: None };
        world.attempt(&giver(), AllowanceAction::Set { serials: vec![serial], terms });
    }
    let [first, second, third] = serials;
    for (of, before, listed) in [
        (giver(), None, vec![third, second, first]),
        (giver(), Some(second), vec![first]),
        (giver(), Some(first), vec![]),
        (user(1), None, vec![]),
        (user(1), Some(third), vec![]),
    ] {
        let query = Query::Allowances(AllowanceQuery::Serials(of.id(), before));
        assert_eq!(world.submit(Transaction::query(query)), TxResult::Serials(listed));
    }
}

#[test]
fn unsound_terms_cost_nothing() {
    let mut world = World::new();
    assert_eq!(world.set(&giver(), None), Some(Refusal::NoAllowance));
    world.open_batch(1);
    let funds = world.balance(&giver());
    for (serials, every_ms) in [
        (vec![SERIAL], 0),
        (vec![SERIAL], u64::MAX),
        (vec![SERIAL; 2], EVERY_MS),
        (vec![], EVERY_MS),
        (vec![SERIAL, Digest([1; 32])], EVERY_MS),
        ((0..17).map(|byte| Digest([byte; 32])).collect(), EVERY_MS),
    ] {
        let terms = AllowanceTerms { every_ms, max_periods: None };
        assert!(world.attempt(&giver(), AllowanceAction::Set { serials, terms }).is_some());
    }
    assert_eq!(world.balance(&giver()), funds);
}

#[test]
fn an_allowance_outlasts_snapshots_and_the_archiving_of_its_giver_and_its_batch() {
    let mut world = World::with_allowances(2);
    let her = holder(0);
    world.join(&her, 0);
    world.send_batch(None);
    for periods in 2..4 {
        let mut bytes = Vec::new();
        world.ledger.snapshot().write(&mut bytes).unwrap();
        world.twin = Some(Ledger::restore(world.authority.network(), &bytes[..]).unwrap().0);
        world.skip(2 * IDLE_EPOCHS + 2);
        let read = Transaction::query(Query::Accounts(vec![giver().id()]));
        assert!(world.would_read(&read));
        assert_eq!(world.collect_next(&her), None);
        assert_eq!(world.balance(&her), Amount(periods * AMOUNT.0));
    }
    let [flushed, whole] = world.snapshot_digests();
    assert_eq!(flushed, whole);
}

#[test]
fn an_account_that_names_its_payments_makes_no_other_from_version_4() {
    for (version, refused) in [(Version::THIRD, None), (Version::FOURTH, Some(Refusal::Malformed))]
    {
        let mut world = World::founded_at(version, params());
        let (to, amount, name) = (user(0).id(), Amount(1), AccountTx::NAMES_ONLY);
        world.act(&user(0), Action::NamedTransfer { to, amount, name });
        world.skip(2 * IDLE_EPOCHS + 2);
        assert_eq!(refusal(world.act(&user(0), Action::Transfer { to, amount })), refused);
        assert_eq!(refusal(world.act(&user(1), Action::Transfer { to, amount })), None);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Each block also checks that money is conserved, and that a ledger which flushes agrees.
    #[test]
    fn whatever_is_done_a_giver_pays_exactly_the_periods_that_it_lists(
        steps in prop::collection::vec((0..12u8, 0..3u16, 0..4u16), 1..60),
    ) {
        const COUNT: u16 = 4;
        let mut world = World::with_allowances(COUNT);
        let began = world.time;
        for (kind, who, place) in steps {
            let by = holder(who);
            match kind {
                0 | 1 => _ = world.join(&by, place),
                2 => _ = world.act(&gift(place), Action::Transfer { to: by.id(), amount: AMOUNT }),
                3 => _ = world.attempt(&by, AllowanceAction::Accept(gift(place).id())),
                4 => _ = world.set(&giver(), (who > 0).then_some(place.into())),
                5 if who == 0 => world.send_batch(None),
                5 => _ = world.revoke(&giver(), &[place]),
                6..9 => world.idle(EVERY_MS / 2 * u64::from(place)),
                _ => for allowance in world.held(&holder(place % 3)).held {
                    for by in (0..3).map(holder) {
                        world.attempt(&by, AllowanceAction::Collect(allowance.next));
                    }
                },
            }
        }
        world.send_batch(None);
        let periods = Vec::from_iter(world.uses().iter().map(|(periods, _)| u64::from(*periods)));
        let most = 1 + (world.time.ms_since(began) + EVERY_MS / 4) / EVERY_MS;
        prop_assert!(periods.iter().all(|periods| *periods <= most));
        let paid = Amount(periods.iter().sum::<u64>() * AMOUNT.0);
        let renewals: u64 = periods.iter().map(|periods| periods.saturating_sub(1)).sum();
        let fees = Amount((2 * u64::from(COUNT) + renewals) * params().transfer_fee().0);
        prop_assert_eq!(world.balance(&giver()), RICH - paid - fees);
        prop_assert_eq!((0..3).map(|who| world.balance(&holder(who))).sum::<Amount>(), paid);
    }
}
