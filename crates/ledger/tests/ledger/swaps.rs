//! Hash locks, and the board of offers.

use tollgate_ledger::Ledger;
use tollgate_protocol::*;

use crate::world::*;

const PREIMAGE: Preimage = Preimage([7; 32]);
const AMOUNT: Amount = Amount(1 << 30);

fn payee() -> SecretKey {
    user(9)
}

fn terms(expires: u64) -> LockTerms {
    let hash = PREIMAGE.hash();
    LockTerms { tag: Digest::ZERO, to: payee().id(), amount: AMOUNT, hash, expires: Epoch(expires) }
}

fn id() -> LockId {
    LockId::of(user(0).id(), Digest::ZERO)
}

fn offer() -> Offer {
    Offer {
        name: "Harbour".into(),
        chain: 1,
        token: ChainAddress([1; 20]),
        symbol: "USD".into(),
        decimals: 6,
        address: ChainAddress([2; 20]),
        sells_at: Some(20_000),
        buys_at: None,
        budget: 0,
        least: AMOUNT,
        most: AMOUNT,
    }
}

impl World {
    fn swap(&mut self, by: &SecretKey, action: SwapAction) -> Result<(), Refusal> {
        match self.act(by, Action::Swap(action)) {
            TxResult::Refused(refusal) => Err(refusal),
            _ => Ok(()),
        }
    }

    fn unlock(&mut self, preimage: Preimage) -> TxResult {
        self.submit(Transaction::Swap(SwapTx::Unlock(id(), preimage)))
    }

    fn read_swaps(&mut self, query: SwapQuery) -> TxResult {
        self.submit(Transaction::query(Query::Swap(query)))
    }

    fn lock_status(&mut self) -> Option<LockStatus> {
        let TxResult::Locks(locks) = self.read_swaps(SwapQuery::Locks(vec![id()])) else {
            panic!()
        };
        locks[0].map(|lock| lock.status)
    }

    fn listed(&mut self) -> Vec<AccountId> {
        let TxResult::Offers(offers) = self.read_swaps(SwapQuery::Offers) else { panic!() };
        offers.iter().map(|listed| listed.account).collect()
    }
}

#[test]
fn a_lock_pays_its_recipient_once_and_only_for_its_preimage() {
    let mut world = World::new();
    assert_eq!(world.unlock(PREIMAGE), TxResult::Refused(Refusal::UnknownLock));
    for _ in 0..2 {
        world.swap(&user(0), SwapAction::Lock(terms(1))).unwrap();
    }
    assert_eq!(world.swap(&user(0), SwapAction::Lock(terms(2))), Err(Refusal::Malformed));
    assert_eq!(world.settle().summary.supply.escrow, AMOUNT);
    assert_eq!(world.unlock(Preimage([8; 32])), TxResult::Refused(Refusal::WrongPreimage));
    assert_eq!(world.unlock(PREIMAGE), world.unlock(PREIMAGE));
    world.skip(2);
    world.swap(&user(0), SwapAction::Refund(id())).unwrap();
    assert_eq!(world.lock_status(), Some(LockStatus::Unlocked(PREIMAGE)));

    world.skip(params().hold_epochs);
    assert_eq!(world.lock_status(), None);
    assert_eq!(world.swap(&user(0), SwapAction::Lock(terms(1))), Err(Refusal::TxExpired));
    assert_eq!(world.balance(&payee()), AMOUNT);
    assert_eq!(world.balance(&user(0)), RICH - AMOUNT - params().transfer_fee());
    assert_eq!(world.ledger.supply().escrow, Amount::ZERO);
}

#[test]
fn a_lock_that_is_too_small_or_too_large_changes_nothing() {
    let mut world = World::new();
    for amount in [Amount::ZERO, Amount(65_535), RICH, Amount(u64::MAX)] {
        world.swap(&user(0), SwapAction::Lock(LockTerms { amount, ..terms(1) })).unwrap_err();
    }
    assert_eq!((world.balance(&user(0)), world.lock_status()), (RICH, None));
}

#[test]
fn a_halt_uses_up_none_of_a_locks_time_and_only_its_sender_can_take_it_back() {
    let mut world = World::new();
    world.swap(&user(0), SwapAction::Lock(terms(2))).unwrap();
    world.time = world.time.plus_ms(1000 * EPOCH_MS);
    for _ in 0..3 {
        assert_eq!(world.swap(&user(0), SwapAction::Refund(id())), Err(Refusal::LockNotExpired));
        world.settle();
    }
    assert_eq!(world.swap(&user(1), SwapAction::Refund(id())), Err(Refusal::UnknownLock));
    world.swap(&user(0), SwapAction::Refund(id())).unwrap();
    world.unlock(PREIMAGE);
    assert_eq!(world.lock_status(), Some(LockStatus::Refunded));
    assert_eq!(world.balance(&payee()), Amount::ZERO);
    assert_eq!(world.balance(&user(0)), RICH - params().transfer_fee());
}

#[test]
fn an_expired_lock_still_opens_until_it_is_abandoned_and_then_goes_back_unasked() {
    let abandoned = terms(0).abandoned(&params()).0;
    for (epochs, paid) in [(abandoned, AMOUNT), (abandoned + 1, Amount::ZERO)] {
        let mut world = World::new();
        world.swap(&user(0), SwapAction::Lock(terms(0))).unwrap();
        world.skip(epochs);
        world.unlock(PREIMAGE);
        assert_eq!(world.balance(&payee()), paid);
        assert_eq!(world.balance(&user(0)), RICH - paid - params().transfer_fee());
    }
}

#[test]
fn a_lock_outlives_an_era_and_a_snapshot() {
    let mut world = World::new();
    world.swap(&user(0), SwapAction::Lock(terms(5))).unwrap();
    world.swap(&user(1), SwapAction::Offer(offer().into())).unwrap();
    let bytes = bytes_of(&world.ledger);
    world.twin = Some(Ledger::restore(world.authority.network(), &bytes[..]).unwrap().0);
    world.begin_era();
    world.settle();
    world.unlock(PREIMAGE);
    assert_eq!(world.listed(), [user(1).id()]);
    assert_eq!(world.twin.unwrap().account(payee().id()).balance, AMOUNT);
}

#[test]
fn a_mailbox_keeps_its_newest_letters_once_each_and_ends_with_its_offer() {
    let mut world = World::new();
    let exchange = user(0).id();
    let post = |nonce, bytes| {
        Transaction::Swap(SwapTx::Post(exchange, Letter { nonce, body: vec![0; bytes] }))
    };
    assert_eq!(world.submit(post(0, 1)), TxResult::Refused(Refusal::NoOffer));
    world.swap(&user(0), SwapAction::Offer(offer().into())).unwrap();
    assert_eq!(world.submit(post(0, Letter::MAX_BYTES + 1)), TxResult::Refused(Refusal::Oversized));
    let count = Letter::MAX_KEPT as u64 + 10;
    world.block((0..count).flat_map(|nonce| [post(nonce, 1), post(nonce, 1)]).collect());
    world.swap(&user(0), SwapAction::Offer(offer().into())).unwrap();

    let mut read = Vec::new();
    let mut first = u64::MAX;
    while let TxResult::Letters { letters, next } =
        world.read_swaps(SwapQuery::Letters(exchange, first))
        && !letters.is_empty()
    {
        assert!(letters.len() <= Letter::MAX_AT_ONCE);
        read.extend(letters.iter().map(|letter| letter.nonce));
        first = next;
    }
    assert_eq!(read, Vec::from_iter(10..count));

    world.time = world.time.plus_ms(3 * Offer::LIFE_MS);
    world.skip(2);
    assert_eq!(world.listed(), [exchange]);
    world.time = world.time.plus_ms(Offer::LIFE_MS);
    world.skip(2);
    assert_eq!(world.listed(), []);
}

#[test]
fn a_full_board_takes_only_an_account_with_more_credit_and_no_offer_has_control_characters() {
    let mut world = World::new();
    let escape = Offer { name: "\x1b[2J".into(), ..offer() };
    assert_eq!(world.swap(&user(0), SwapAction::Offer(escape.into())), Err(Refusal::Malformed));
    let mut list = |index, mib: u64| {
        let key = key("exchange", index);
        world.act(&user(0), Action::Transfer { to: key.id(), amount: Amount(mib << 20) });
        world.swap(&key, SwapAction::Offer(offer().into()))
    };
    for index in 0..Offer::MAX_LISTED as u32 {
        list(index, 10 + u64::from(index)).unwrap();
    }
    list(100, 9).unwrap_err();
    list(101, 11).unwrap();
    let listed = world.listed();
    assert_eq!(listed.len(), Offer::MAX_LISTED);
    assert!(!listed.contains(&key("exchange", 0).id()));
}

#[test]
fn a_locks_recipient_and_nobody_else_can_send_it_back_early() {
    let mut world = World::founded_at(Version::NEWEST, params());
    world.swap(&user(0), SwapAction::Lock(LockTerms { to: user(1).id(), ..terms(5) })).unwrap();
    assert_eq!(world.swap(&user(0), SwapAction::Refund(id())), Err(Refusal::LockNotExpired));
    assert_eq!(world.swap(&user(2), SwapAction::Refund(id())), Err(Refusal::UnknownLock));
    assert_eq!(world.swap(&user(1), SwapAction::Refund(id())), Ok(()));
    assert_eq!((world.lock_status(), world.balance(&user(1))), (Some(LockStatus::Refunded), RICH));
    let held = world.balance(&user(0)) + world.ledger.supply().escrow;
    assert_eq!(held, RICH - params().transfer_fee());
}
