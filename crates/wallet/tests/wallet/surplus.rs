//! Credit that the wallet does not need goes back to the account, and all of it can be sent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::*;
use tollgate_testkit::Fate;
use tollgate_wallet::{ChannelSize, Lane, Origin, PaymentError, RequestId, Usage, Wallet};

use crate::accounting::{CLIENT, EPOCH, FUNDS, SIZE, World};
use crate::histories::holdings;
use crate::privacy::are_linked;

const MIB: u64 = 1 << 20;
const LIMIT: Amount = Amount(512 * MIB);
/// A day is 144 epochs, as by default.
const SIX_HOURS: Duration = EPOCH.saturating_mul(36);

async fn start() -> (World, Wallet) {
    let world = World::under(Params { channel_epochs: 144, ..World::rules() }, FUNDS).await;
    let wallet = world.wallet().await;
    wallet.expect(CLIENT);
    sleep(EPOCH).await;
    (world, wallet)
}

fn in_account(world: &World) -> Amount {
    world.chain.ledger(|ledger| ledger.account(world.key.id())).balance
}

pub fn in_notes_and_purses(world: &World) -> Amount {
    holdings(world).0 - in_account(world) - world.chain.ledger(|ledger| ledger.supply()).escrow
}

async fn download(world: &World, wallet: &Wallet, size: ChannelSize, mib: u64) -> PublicKey {
    let channel = wallet.open_channel(world.relay.id(), size).await.unwrap();
    let terms = channel.proof.unverified().result.channel(channel.key.id()).unwrap().terms;
    let total = ByteCount(mib * MIB).min(terms.deposit);
    wallet.observer(None)(&terms, total);
    world.claim(&channel, total.0, true).await;
    wallet.give_back(terms.id);
    channel.key.public()
}

fn purses_with_a_memo(world: &World) -> usize {
    let purses = world.chain.log().into_iter().filter_map(|transaction| match transaction {
        Transaction::Pay(pay) => Some(pay.signer()),
        _ => None,
    });
    purses.filter(|id| world.chain.ledger(|ledger| ledger.purse(*id)).memo.is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn what_a_large_download_leaves_is_back_in_six_hours_and_the_log_does_not_say_whose_it_was() {
    let (world, wallet) = start().await;
    let large = SIZE.grown().grown();
    let channel = download(&world, &wallet, large, 1000).await;
    download(&world, &wallet, large.grown(), 301).await;
    assert!(in_notes_and_purses(&world).0 > 3500 * MIB);
    sleep(SIX_HOURS).await;
    assert!(in_notes_and_purses(&world) <= LIMIT, "{}", in_notes_and_purses(&world));
    assert!(!are_linked(&world, channel, world.key.public()));
    let log = world.chain.log();
    let mut bought = log.iter().filter_map(Transaction::withdrawal).flat_map(|it| &it.notes);
    assert!(bought.all(|note| note.denomination == Denomination::LARGEST));
    assert_eq!(world.audit(&wallet).await, world.fee(2) + Amount(1301 * MIB));
    assert_eq!(purses_with_a_memo(&world), 0);
}

/// The scenario of journal/bugs/bug-n229-credit-that-cannot-be-sent.md.
#[tokio::test(start_paused = true)]
async fn late_change_and_lost_disks_pile_up_no_surplus() {
    let mut world = World::new(FUNDS).await;
    for round in 0..8 {
        let wallet = world.wallet().await;
        wallet.expect(CLIENT);
        for _ in 0..5 + round {
            world.open(&wallet).await.unwrap();
        }
        sleep(30 * EPOCH).await;
        assert!(in_notes_and_purses(&world) <= LIMIT, "{}", in_notes_and_purses(&world));
        drop(wallet);
        if round % 2 == 0 {
            world.keep_only_the_phrase();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_refund_on_its_way_is_found_by_the_phrase_also_after_its_era() {
    for eras in [0, 2] {
        let (mut world, wallet) = start().await;
        let channel = download(&world, &wallet, SIZE.grown().grown(), 1).await;
        while purses_with_a_memo(&world) == 0 {
            sleep(Duration::from_millis(100)).await;
        }
        drop(wallet);
        assert!(in_notes_and_purses(&world) > LIMIT);
        world.pass_eras(eras).await;
        world.keep_only_the_phrase();
        let wallet = world.wallet().await;
        wallet.expect(CLIENT);
        assert_eq!(world.audit(&wallet).await, world.fee(1) + Amount(MIB));
        assert!(in_notes_and_purses(&world) <= LIMIT);
        assert!(!are_linked(&world, channel, world.key.public()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_device_does_not_count_twice_what_the_first_has_put_back() {
    let (world, first) = start().await;
    download(&world, &first, SIZE, 1).await;
    sleep(SIX_HOURS).await;
    let copy = world.copy_of_folder();
    let second = world.wallet_in(copy.path(), world.chain.uplink()).await;
    second.catch_up().await.unwrap();
    first.collect().await.unwrap();
    second.refresh().await.unwrap();
    assert_eq!(second.known_balance_within(EPOCH).await.unwrap().total(), holdings(&world).0);
}

#[tokio::test(start_paused = true)]
async fn a_payment_takes_notes_back_by_itself_and_after_collecting_every_unit_can_be_sent() {
    let (world, wallet) = start().await;
    let channel = download(&world, &wallet, SIZE, 6).await;
    sleep(SIX_HOURS).await;
    let friend = world.relay.id();
    let send = async |amount| {
        wallet.payment(RequestId::random()).send(friend, amount, Origin::KeepsId).await
    };
    let before = in_account(&world);
    assert!(matches!(send(wallet.balance().total()).await, Err(PaymentError::Short(_))));
    assert_eq!(in_account(&world), before);
    send(before + Amount(100 * MIB)).await.unwrap();

    wallet.collect().await.unwrap();
    assert_eq!(in_notes_and_purses(&world), Amount::ZERO);
    // By now it has bought a stock again.
    sleep(SIX_HOURS).await;
    send(wallet.balance().total()).await.unwrap();
    assert_eq!(wallet.balance().total(), Amount::ZERO);
    let received = world.chain.ledger(|ledger| ledger.account(friend)).balance;
    assert_eq!(received, FUNDS - world.fee(2) - Amount(6 * MIB));
    assert!(!are_linked(&world, channel, world.key.public()));
}

#[tokio::test(start_paused = true)]
async fn change_that_another_device_has_put_back_unseen_is_not_taken_for_spent() {
    let world = World::new(FUNDS).await;
    let is_cut = Arc::new(AtomicBool::new(false));
    let cut = is_cut.clone();
    let fate = move |_: &_| if cut.load(Relaxed) { Fate::LoseRequest } else { Fate::Answer };
    let wallet = world.wallet_in(world.folder.path(), world.chain.uplink_with(fate)).await;
    wallet.catch_up().await.unwrap();
    wallet.open_channel(world.relay.id(), SIZE.grown()).await.unwrap();
    is_cut.store(true, Relaxed);
    sleep(20 * EPOCH).await;
    let copy = world.copy_of_folder();
    world.wallet_in(copy.path(), world.chain.uplink()).await.collect().await.unwrap();
    is_cut.store(false, Relaxed);
    sleep(10 * EPOCH).await;
    assert_eq!(wallet.known_balance().unwrap().account, FUNDS - world.fee(1));
}

#[tokio::test(start_paused = true)]
async fn notes_and_purses_stay_under_the_limit_during_a_large_download() {
    let (world, wallet) = start().await;
    for _ in 0..3 {
        download(&world, &wallet, SIZE.grown().grown(), 1000).await;
    }
    sleep(EPOCH).await;
    assert!(in_notes_and_purses(&world) <= LIMIT, "the stock has grown");
}

#[tokio::test(start_paused = true)]
async fn the_saved_balance_of_a_client_that_was_killed_counts_all_that_it_signed() {
    let (world, wallet) = start().await;
    let channel = world.open(&wallet).await.unwrap();
    sleep(EPOCH).await;
    wallet.save().await.unwrap();
    let terms = channel.proof.unverified().result.channel(channel.key.id()).unwrap().terms;
    wallet.observer(None)(&terms, ByteCount(MIB));
    let at_the_kill = world.copy_of_folder();
    let saved = world.saved_balance(at_the_kill.path(), &world.chain.uplink()).await.unwrap();
    assert_eq!(saved.channels, wallet.balance().channels, "the last receipts are not counted");
}

#[tokio::test(start_paused = true)]
async fn a_restore_counts_the_purses_that_another_device_collects_between_two_of_its_readings() {
    let world = World::new(FUNDS).await;
    let first = world.wallet().await;
    first.buy_pass(Lane::Direct).await.unwrap();
    let is_cut = Arc::new(AtomicBool::new(true));
    let cut = is_cut.clone();
    let fate = move |request: &rpc::Request| match request.transaction() {
        Some(Transaction::Query { query: Query::Purses(_), .. }) if cut.load(Relaxed) => {
            Fate::LoseRequest
        }
        _ => Fate::Answer,
    };
    // Two more memos say that format 1's purse is empty. A question about that one has the account read again anyway.
    for _ in 0..2 {
        first.expect(CLIENT);
        sleep(20 * EPOCH).await;
        first.expect(Usage::Idle);
        first.release(first.balance().account).await.unwrap();
    }
    let folder = tempfile::tempdir().unwrap();
    let restored = world.wallet_in(folder.path(), world.chain.uplink_with(fate)).await;
    assert_eq!(restored.known_balance_within(EPOCH).await, None);
    first.collect().await.unwrap();
    is_cut.store(false, Relaxed);
    assert_eq!(restored.known_balance_within(EPOCH).await.unwrap().total(), in_account(&world));
}

#[tokio::test(start_paused = true)]
async fn a_renewal_at_an_odd_price_leaves_nothing_that_cannot_be_collected() {
    let (world, wallet) = start().await;
    let channel = world.open(&wallet).await.unwrap();
    wallet.renew_channel(channel.key.id(), Amount(5_000_001)).await.unwrap();
    wallet.collect().await.unwrap();
    assert_eq!(in_notes_and_purses(&world), Amount::ZERO);
}
