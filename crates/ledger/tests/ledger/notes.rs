//! Withdrawing, spending and reclaiming notes.

use tollgate_ledger::Ledger;
use tollgate_protocol::*;

use crate::world::*;

fn refused(refusal: Refusal) -> TxResult {
    TxResult::Refused(refusal)
}

fn blinded(power: usize) -> NoteRequest {
    NoteRequest { denomination: size(power), blinded: BlindedMessage([1; 48]) }
}

#[test]
fn a_note_goes_into_one_purse_or_back_to_its_buyer_and_only_once() {
    let mut world = World::new();
    let [spent, reclaimed] = [(); 2].map(|()| [world.note(size(3))]);
    let (payment, _) = world.pay(&purse(0), &spent, Purchase::Pass);
    let first = [payment, world.reclaim(&user(0), &reclaimed)];
    let results = first.clone().map(|transaction| world.submit(transaction));
    assert!(matches!(results, [TxResult::Pass(_), TxResult::Accounts(_)]), "{results:?}");
    assert_eq!(world.balance(&user(0)), RICH - size(3).value());
    world.skip(2);

    let supply = world.ledger.supply();
    assert_eq!(first.map(|transaction| world.submit(transaction)), results);
    let more = Purchase::Channel { relay: relay(0).id(), deposit: world.balance(&purse(0)).buys() };
    let again = world.buy(&purse(0), &spent, more);
    assert!(matches!(again, TxResult::Refused(Refusal::InsufficientFunds { .. })), "{again:?}");
    assert_eq!(world.buy(&purse(0), &reclaimed, Purchase::Pass), refused(Refusal::SpentNote));
    for note in [&spent, &reclaimed] {
        assert_eq!(world.buy(&purse(1), note, Purchase::Pass), refused(Refusal::SpentNote));
        world.submit(world.reclaim(&user(1), note));
    }
    assert_eq!(world.ledger.supply(), supply);
}

#[test]
fn queries_find_notes_once_they_are_on_disk() {
    let mut world = World::new();
    let notes = [world.note(size(2)), world.note(size(3))];
    world.buy(&purse(0), &notes[..1], Purchase::Pass);
    world.skip(2);
    let serials = notes.iter().map(|(note, _)| (note.era.into(), note.key)).collect();
    let answer = world.submit(Transaction::query(Query::Notes(serials)));
    assert_eq!(answer, TxResult::Notes(vec![true, false]));
    let era = Keyset::Era(EraNumber::GENESIS);
    let keys = [&notes[0].1, &notes[1].1, &user(9)];
    let points = keys.map(|key| (era, BlindedNote::new(key, era).blind(world.id())));
    let answer = world.submit(Transaction::query(Query::Issued(points.into())));
    assert_eq!(answer, TxResult::Issued(vec![Some(size(2)), Some(size(3)), None]));
}

#[test]
fn a_note_listed_twice_counts_once_at_most() {
    let mut world = World::new();
    let note = world.note(size(3));
    let twice = [note.clone(), note];
    assert_eq!(world.buy(&purse(0), &twice, Purchase::Pass), refused(Refusal::SpentNote));
    world.submit(world.reclaim(&user(0), &twice));
    assert_eq!(world.balance(&user(0)), RICH);
}

#[test]
fn a_serial_that_was_paid_for_under_two_factors_comes_back_once() {
    let mut world = World::new();
    let note = [world.note(size(3))];
    let Transaction::Reclaim(mut reclaim) = world.reclaim(&user(0), &note) else { unreachable!() };
    // Doubling the factor doubles the point.
    let mut second = reclaim.notes[0];
    let point = second.blinded.point().unwrap();
    second.blinded = BlindedMessage(ThresholdSignature::from(point + &point).0);
    second.factor = double(second.factor);
    assert!(second.holds(world.id()));
    let request = NoteRequest { denomination: size(3), blinded: second.blinded };
    world.act(&user(0), world.withdrawal(vec![request]));
    reclaim.notes.push(second);
    world.submit(Transaction::Reclaim(reclaim));
    assert_eq!(world.balance(&user(0)), RICH - size(3).value());
}

/// Twice a big-endian scalar of BLS12-381.
fn double(scalar: [u8; 32]) -> [u8; 32] {
    const ORDER: (u128, u128) =
        (0x73ed_a753_299d_7d48_3339_d808_09a1_d805, 0x53bd_a402_fffe_5bfe_ffff_ffff_0000_0001);
    let half = |from: usize| u128::from_be_bytes(scalar[from..from + 16].try_into().unwrap());
    let mut sum = (half(0) << 1 | half(16) >> 127, half(16) << 1);
    if sum >= ORDER {
        let (low, borrow) = sum.1.overflowing_sub(ORDER.1);
        sum = (sum.0 - ORDER.0 - u128::from(borrow), low);
    }
    [sum.0.to_be_bytes(), sum.1.to_be_bytes()].concat().try_into().unwrap()
}

#[test]
fn a_blinded_note_is_issued_in_one_size_only() {
    let mut world = World::new();
    let both = world.withdrawal(vec![blinded(0), blinded(6)]);
    assert_eq!(world.act(&user(0), both), refused(Refusal::IssuedNote));
    world.act(&user(0), world.withdrawal(vec![blinded(0)]));
    world.skip(3);
    assert_eq!(
        world.act(&user(1), world.withdrawal(vec![blinded(6)])),
        refused(Refusal::IssuedNote)
    );
    assert_eq!(world.ledger.issued_note(EraNumber::GENESIS, &blinded(0).blinded), Some(size(0)));
}

#[test]
fn paying_for_a_past_eras_blinded_note_again_neither_shrinks_it_nor_gets_it_signed() {
    let mut world = World::new();
    let note = [world.note(size(6))];
    let blinded = BlindedNote::new(&note[0].1, note[0].0.era).blind(world.id());
    let late = world.withdrawal(vec![NoteRequest { denomination: size(0), blinded }]);
    world.begin_era();
    assert_eq!(world.act(&user(1), late), refused(Refusal::WrongEra));
    assert_eq!(world.ledger.issued_note(EraNumber::GENESIS, &blinded), None);
    world.act(&user(1), world.withdrawal(vec![NoteRequest { denomination: size(0), blinded }]));
    world.submit(world.reclaim(&user(0), &note));
    assert_eq!(world.balance(&user(0)), RICH);
}

#[test]
fn a_past_eras_note_buys_nothing_and_comes_back_whole_after_any_absence() {
    let mut world = World::new();
    let [spent, kept] = [(); 2].map(|()| [world.note(size(5))]);
    world.buy(&purse(0), &spent, Purchase::Pass);
    for _ in 0..5 {
        world.begin_era();
        assert_eq!(world.buy(&purse(0), &kept, Purchase::Pass), refused(Refusal::WrongEra));
        world.skip(30);
    }
    for _ in 0..2 {
        world.submit(world.reclaim(&user(0), &[&spent[..], &kept].concat()));
        assert_eq!(world.balance(&user(0)), RICH - size(5).value());
        world.begin_era();
        world.skip(2);
    }
    // One for each note's issue, and one for its return. What a note bought leaves none.
    assert_eq!(world.ledger.record_counts().nullifiers, 4);
    assert_eq!(world.balance(&purse(0)), size(5).value() - params().pass_fee);
}

/// Open: see `journal/bugs/bug-n168-notes-are-kept-for-ever.md`.
#[test]
#[should_panic(expected = "is still kept")]
fn a_spent_note_is_forgotten_in_the_end() {
    let mut world = World::new();
    let note = [world.note(size(5))];
    world.buy(&purse(0), &note, Purchase::Pass);
    for _ in 0..160 {
        world.begin_era();
        world.skip(2);
    }
    assert_eq!(world.ledger.record_counts().nullifiers, 0, "its nullifier is still kept");
}

/// Withdraws as many of the smallest notes as one transaction can, and reclaims them.
fn churn(world: &mut World, by: &SecretKey, round: u32) -> TxResult {
    let era = world.ledger.era();
    let count = Note::MAX_AT_ONCE as u32;
    let keys = (0..count).map(|place| (era.into(), key("churned", round * count + place)));
    let keys = Vec::from_iter(keys);
    let request = |(_, key): &(_, _)| NoteRequest {
        denomination: Denomination::SMALLEST,
        blinded: BlindedNote::new(key, era).blind(world.id()),
    };
    let result = world.act(by, world.withdrawal(keys.iter().map(request).collect()));
    world.submit(Transaction::Reclaim(Reclaim::new(world.id(), by.id(), &keys)));
    result
}

#[test]
fn nobody_adds_to_the_permanent_record_for_free() {
    let fee = params().note_fee();
    let exact = Amount(Note::MAX_AT_ONCE as u64 * Denomination::SMALLEST.value().0);
    // With nothing to spare for fees, it can put off those of as many notes as it had prepaid.
    for (funds, prepaid, rounds) in [(RICH - Amount(1 << 30), 256, 20), (exact, 512, 16)] {
        let mut world = World::new();
        world.act(&user(0), Action::Transfer { to: user(9).id(), amount: funds });
        let mut done = 0;
        for round in 0..20 {
            done += u64::from(!matches!(churn(&mut world, &user(9), round), TxResult::Refused(_)));
            let notes = done * Note::MAX_AT_ONCE as u64;
            let paid = Amount(fee.0 * notes.saturating_sub(prepaid));
            assert_eq!(world.balance(&user(9)), funds - paid, "the record grew for free");
            assert_eq!(world.ledger.supply().fees, params().transfer_fee() + paid);
            world.twin = Some(
                Ledger::restore(world.authority.network(), &bytes_of(&world.ledger)[..]).unwrap().0,
            );
        }
        assert_eq!(done, rounds);

        // The count outlasts a stay in the archive.
        world.skip(2 * tollgate_ledger::IDLE_EPOCHS + 2);
        let before = world.balance(&user(9));
        let result = churn(&mut world, &user(9), 20);
        assert!(matches!(result, TxResult::Refused(_)) || world.balance(&user(9)) < before);
    }
}

#[test]
fn under_version_3_notes_have_no_fee() {
    let mut world = World::founded_at(Version::THIRD, params());
    (0..10).for_each(|round| drop(churn(&mut world, &user(0), round)));
    assert_eq!(world.balance(&user(0)), RICH);
}

#[test]
fn a_mint_that_signs_unpaid_notes_cannot_add_to_the_supply() {
    let mut world = World::new();
    let forged = [(world.authority.note(&user(9), size(6)), user(9))];
    assert_eq!(world.buy(&purse(0), &forged, Purchase::Pass), refused(Refusal::ForgedNote));
}

#[test]
fn a_retired_mint_that_signs_unpaid_notes_takes_nothing_from_those_who_paid() {
    let mut world = World::new();
    let paid_for = [world.note(size(6))];
    let forged = [(world.authority.note(&user(9), size(6)), user(9))];
    world.begin_era();
    let supply = world.ledger.supply();
    assert_eq!(world.buy(&purse(0), &forged, Purchase::Pass), refused(Refusal::WrongEra));
    world.submit(world.reclaim(&user(1), &forged));

    // Nor can it open another's purchase as its own.
    let Transaction::Reclaim(mut theft) = world.reclaim(&user(1), &forged) else { unreachable!() };
    theft.notes[0].blinded = BlindedNote::new(&paid_for[0].1, EraNumber::GENESIS).blind(world.id());
    assert_eq!(world.submit(Transaction::Reclaim(theft)), refused(Refusal::ForgedNote));
    assert_eq!(world.ledger.supply(), supply);
    world.submit(world.reclaim(&user(0), &paid_for));
    assert_eq!(world.balance(&user(0)), RICH);
}

#[test]
fn whoever_forwards_a_reclaim_cannot_redirect_it() {
    let mut world = World::new();
    let note = [world.note(size(3))];
    let Transaction::Reclaim(reclaim) = world.reclaim(&user(0), &note) else { unreachable!() };
    let redirected = Transaction::Reclaim(Reclaim { to: user(1).id(), ..reclaim });
    assert_eq!(world.submit(redirected), refused(Refusal::BadSignature));
}

#[test]
fn a_reclaim_opens_no_account_for_free() {
    let mut world = World::new();
    let [small, large] = [0, 3].map(|power| [world.note(size(power))]);
    let result = world.submit(world.reclaim(&user(9), &small));
    assert!(matches!(result, TxResult::Refused(Refusal::InsufficientFunds { .. })), "{result:?}");
    world.submit(world.reclaim(&user(9), &large));
    assert_eq!(world.balance(&user(9)), size(3).value() - params().transfer_fee());

    // Nor does one renew the right to a free transfer, by which one note would open them without end.
    let empty =
        |world: &World| Action::Transfer { to: user(8).id(), amount: world.balance(&user(9)) };
    assert!(matches!(world.act(&user(9), empty(&world)), TxResult::Accounts(_)));
    world.submit(world.reclaim(&user(9), &small));
    assert!(matches!(world.act(&user(9), empty(&world)), TxResult::Refused(_)));
}

#[test]
fn one_withdrawal_takes_a_gift_buys_notes_and_leaves_a_memo_or_does_none_of_it() {
    let mut world = World::new();
    let [gift, newcomer, thief] = [7, 8, 9].map(user);
    world.act(&user(0), Action::Transfer { to: gift.id(), amount: size(4).value() + Amount(5) });
    let consent = gift.sign(world.id(), &Consent { to: newcomer.id() });
    let memo = Some(Memo([3; 64]));
    let withdrawal = |power| {
        let gift = Some((gift.id(), consent));
        let era = EraNumber::GENESIS;
        Action::Withdraw(Withdrawal { era, notes: vec![blinded(power)], memo, gift })
    };
    assert_eq!(world.act(&thief, withdrawal(4)), refused(Refusal::BadSignature));
    let too_much = world.act(&newcomer, withdrawal(5));
    assert!(matches!(too_much, TxResult::Refused(Refusal::InsufficientFunds { .. })));
    assert_eq!(world.ledger.account(newcomer.id()), AccountState::default());

    let fees = world.ledger.supply().fees;
    world.act(&newcomer, withdrawal(4));
    assert_eq!((world.balance(&gift), world.ledger.supply().fees), (Amount::ZERO, fees));
    world.skip(AccountTx::LIFE_EPOCHS + 3 * params().hold_epochs);
    let kept = AccountState { balance: Amount(5), next_nonce: 1, bonds: Vec::new(), memo };
    assert_eq!(world.ledger.account(newcomer.id()), kept);
}

#[test]
fn an_account_that_nobody_has_paid_for_keeps_no_memo() {
    let mut world = World::new();
    let memo = Some(Memo([3; 64]));
    let only_memo = Withdrawal { era: EraNumber::GENESIS, notes: Vec::new(), memo, gift: None };
    for (owner, kept) in [(user(0), memo), (user(9), None)] {
        world.act(&owner, Action::Withdraw(only_memo.clone()));
        assert_eq!(world.ledger.account(owner.id()).memo, kept);
    }
}

#[test]
fn a_deposit_takes_each_note_once_in_its_own_era_and_only_into_the_account_that_it_names() {
    let mut world = World::new();
    let [first, second] = [(); 2].map(|()| world.note(size(3)));
    let network = world.id();
    let deposit = |to: &SecretKey, notes: &[&(Note, SecretKey)]| {
        Action::Deposit(Deposit::new(network, to.id(), notes.iter().copied().cloned(), None))
    };
    let owner = user(1);
    let inflated = (Note { denomination: size(4), ..first.0 }, first.1.clone());
    assert_eq!(world.act(&owner, deposit(&owner, &[&inflated])), refused(Refusal::ForgedNote));
    assert_eq!(world.act(&user(0), deposit(&owner, &[&first])), refused(Refusal::BadSignature));
    assert_eq!(world.act(&purse(0), deposit(&purse(0), &[&first])), refused(Refusal::Malformed));
    world.act(&owner, deposit(&owner, &[&first]));
    world.skip(2);
    assert_eq!(world.act(&owner, deposit(&owner, &[&second, &first])), refused(Refusal::SpentNote));
    assert_eq!(world.buy(&purse(0), &[first], Purchase::Pass), refused(Refusal::SpentNote));
    world.begin_era();
    assert_eq!(world.act(&owner, deposit(&owner, &[&second])), refused(Refusal::WrongEra));
    assert_eq!(world.balance(&owner), RICH + size(3).value());
}

#[test]
fn a_purse_that_has_erased_its_memo_is_forgotten() {
    let mut world = World::new();
    let refunder = purse(0);
    world.act(&user(0), Action::Transfer { to: refunder.id(), amount: size(3).value() });
    let memo = Some(Memo([1; 64]));
    let withdrawal = Withdrawal { memo, ..Withdrawal::new(EraNumber::GENESIS, vec![blinded(3)]) };
    world.act(&refunder, Action::Withdraw(withdrawal));
    world.skip(AccountTx::LIFE_EPOCHS + 3);
    assert_eq!(world.ledger.purse(refunder.id()), PurseState { memo, ..Default::default() });
    let bare = |memo| Action::Deposit(Deposit { notes: Vec::new(), memo });
    assert_eq!(world.act(&refunder, bare(memo)), refused(Refusal::Malformed));
    world.act(&refunder, bare(None));
    assert_eq!(world.act(&refunder, bare(None)), refused(Refusal::Malformed));
    world.skip(AccountTx::LIFE_EPOCHS + 3);
    assert_eq!(world.ledger.account(refunder.id()), AccountState::default());
}

/// Open: journal/bugs/bug-j17-to-j19-what-attackers-can-waste.md.
#[test]
#[should_panic(expected = "two notes with one fingerprint take only 2^60 hashes")]
fn a_paid_notes_fingerprint_is_too_long_for_a_birthday_attack() {
    let work_bits = 8 * size_of::<tollgate_ledger::Fingerprint>() / 2;
    assert!(work_bits >= 100, "two notes with one fingerprint take only 2^{work_bits} hashes");
}
