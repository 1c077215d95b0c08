//! A wallet that comes back after a long time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::*;
use tollgate_testkit::Fate;
use tollgate_uplink::Uplink;
use tollgate_wallet::Outcome::{Done, Unknown};
use tollgate_wallet::{Event, Gift, Movement, Wallet, WalletError};

use crate::accounting::{EPOCH, FUNDS, GENERATION_EPOCHS, SIZE, World};

async fn new_world(redeem_generations: u64) -> World {
    let params = Params {
        generation_epochs: GENERATION_EPOCHS.into(),
        channel_epochs: 8,
        claim_epochs: 2,
        closed_epochs: 2,
        redeem_generations,
        ..Params::for_epoch_ms(EPOCH.as_millis() as u64)
    };
    World::under(params, FUNDS).await
}

/// An old network, and the phrase of a wallet that was killed with notes in hand halfway through its life.
async fn old_world(redeem_generations: u64) -> World {
    let mut world = new_world(redeem_generations).await;
    sleep(20 * GENERATION_EPOCHS * EPOCH).await;
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 4);
    sleep(EPOCH).await;
    assert!(wallet.balance().notes > Amount::ZERO);
    drop(wallet);
    sleep(4 * GENERATION_EPOCHS * EPOCH).await;
    world.keep_only_the_phrase();
    world
}

/// A way to the ledger that takes so many requests at once, and then one in each `pause`.
fn limited(world: &World, burst: u32, pause: Duration, beyond: Fate) -> Uplink {
    let paid_until = Mutex::new(Instant::now());
    world.chain.uplink_with(move |_| {
        let mut paid_until = paid_until.lock();
        if *paid_until >= Instant::now() + burst * pause {
            return beyond;
        }
        *paid_until = Instant::now().max(*paid_until) + pause;
        Fate::Answer
    })
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_longer_than_a_rate_limits_burst_finishes() {
    for redeem_generations in [Params::for_epoch_ms(10_000).redeem_generations, 6] {
        let world = old_world(redeem_generations).await;
        let uplink = limited(&world, 20, Duration::from_millis(500), Fate::Busy);
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        sleep(30 * EPOCH).await;
        assert_eq!(wallet.balance().total(), FUNDS, "with notes good for {redeem_generations}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_cut_off_and_killed_again_and_again_finishes() {
    let world = old_world(Params::for_epoch_ms(10_000).redeem_generations).await;
    let mut found = Amount::ZERO;
    for _ in 0..8 {
        let uplink = limited(&world, 25, 100 * EPOCH, Fate::LoseRequest);
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        // Long enough for the record to be saved.
        sleep(3 * EPOCH).await;
        found = wallet.balance().total();
        assert!(found <= FUNDS);
    }
    assert_eq!(found, FUNDS);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_cut_off_and_asked_for_again_goes_on_from_where_it_was() {
    let world = old_world(Params::for_epoch_ms(10_000).redeem_generations).await;
    for _ in 0..8 {
        Wallet::restore_later(world.folder.path()).unwrap();
        let uplink = limited(&world, 25, 100 * EPOCH, Fate::LoseRequest);
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        sleep(3 * EPOCH).await;
        if wallet.balance().total() == FUNDS {
            return;
        }
    }
    panic!("it never finished");
}

#[tokio::test(start_paused = true)]
async fn a_search_of_void_generations_that_is_cut_off_and_killed_again_and_again_finishes() {
    let mut world = new_world(2).await;
    sleep(12 * GENERATION_EPOCHS * EPOCH).await;
    park(&world).await;
    sleep(4 * GENERATION_EPOCHS * EPOCH).await;
    world.keep_only_the_phrase();
    for _ in 0..8 {
        let uplink = limited(&world, 40, 100 * EPOCH, Fate::LoseRequest);
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        sleep(3 * EPOCH).await;
        if let Some(balance) = wallet.known_balance() {
            return assert_eq!(balance.total(), FUNDS);
        }
    }
    panic!("it never finished");
}

/// Leaves some credit in a one-time account, as a clean stop does.
async fn park(world: &World) {
    let wallet = world.wallet().await;
    wallet.expect(SIZE, 4);
    sleep(EPOCH).await;
    wallet.sweep_to_accounts().await.unwrap();
    wallet.stop().await.unwrap();
    assert!(wallet.balance().returning > Amount::ZERO);
}

async fn sleep_to_last_second_of(world: &World, generation: u64) {
    let last = Epoch((generation + 1) * u64::from(GENERATION_EPOCHS) - 1);
    while world.chain.ledger(|ledger| ledger.checkpoint()).unwrap().epoch < last {
        sleep(EPOCH / 100).await;
    }
    sleep(EPOCH - Duration::from_secs(1)).await;
}

/// Begins a restore in generation 0, and returns in generation 1. The search is held up until the flag is cleared.
async fn restore_across_generations(world: &World, folder: &TempDir) -> (Wallet, Arc<AtomicBool>) {
    let is_held = Arc::new(AtomicBool::new(true));
    let holds = is_held.clone();
    let uplink = world.chain.uplink_with(move |request| match request.transaction() {
        Some(Transaction::Query { query: Query::Issued(_), .. }) if holds.load(Relaxed) => {
            Fate::Busy
        }
        _ => Fate::Answer,
    });
    Wallet::restore_later(folder.path()).unwrap();
    sleep_to_last_second_of(world, 0).await;
    let wallet = world.wallet_in(folder.path(), uplink).await;
    sleep(EPOCH / 2).await;
    (wallet, is_held)
}

#[tokio::test(start_paused = true)]
async fn a_recovery_keeps_the_notes_that_are_bought_in_a_generation_that_begins_meanwhile() {
    let world = World::new(FUNDS).await;
    let (wallet, is_held) = restore_across_generations(&world, &world.folder).await;
    wallet.expect(SIZE, 4);
    world.open(&wallet).await.unwrap();
    assert!(wallet.balance().notes > Amount::ZERO && wallet.known_balance().is_none());
    is_held.store(false, Relaxed);
    assert_eq!(world.audit(&wallet).await, world.fee(1));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_finds_what_a_copy_moves_into_a_generation_that_begins_meanwhile() {
    let world = World::new(FUNDS).await;
    park(&world).await;
    let folder = tempfile::tempdir().unwrap();
    let (wallet, is_held) = restore_across_generations(&world, &folder).await;
    let copy = world.wallet().await;
    sleep(EPOCH).await;
    assert!(copy.balance().notes > Amount::ZERO);
    drop(copy);
    is_held.store(false, Relaxed);
    sleep(3 * EPOCH).await;
    assert_eq!(wallet.known_balance().unwrap().total(), FUNDS);
}

/// Starts with an empty folder, so slowly that the generation of a parked account is void by its second question.
async fn finds_what_was_parked_in_a_generation_that_becomes_void(is_restore: bool) {
    let world = new_world(2).await;
    park(&world).await;
    let folder = tempfile::tempdir().unwrap();
    if is_restore {
        Wallet::restore_later(folder.path()).unwrap();
    }
    sleep_to_last_second_of(&world, 2).await;
    *world.chain.latency.lock() = Duration::from_secs(2);
    let wallet = world.wallet_in(folder.path(), world.chain.uplink()).await;
    sleep(Duration::from_secs(1)).await;
    *world.chain.latency.lock() = Duration::ZERO;
    assert_eq!(world.audit(&wallet).await, Amount::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_searches_a_generation_that_becomes_void_meanwhile() {
    finds_what_was_parked_in_a_generation_that_becomes_void(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_start_recovers_if_a_generation_becomes_void_while_it_looks_ahead() {
    finds_what_was_parked_in_a_generation_that_becomes_void(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_command_gives_no_balance_if_a_generation_becomes_void_while_it_looks_ahead() {
    let world = new_world(2).await;
    park(&world).await;
    let folder = tempfile::tempdir().unwrap();
    sleep_to_last_second_of(&world, 2).await;
    *world.chain.latency.lock() = Duration::from_secs(2);
    let balance = world.saved_balance(folder.path(), &world.chain.uplink()).await;
    assert_eq!(balance, None);
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_arrived_just_before_a_long_absence_is_listed_and_not_blamed_on_another() {
    let world = World::new(Amount::ZERO).await;
    let uplink = world.chain.uplink_with(|request| match request {
        Request::Submit(Transaction::Account(_)) => Fate::LoseAnswer,
        _ => Fate::Answer,
    });
    let wallet = world.wallet_in(world.folder.path(), uplink).await;
    assert!(matches!(wallet.redeem(world.gift).await, Err(WalletError::Ledger(_))));
    drop(wallet);
    sleep(20 * EPOCH).await;

    let wallet = world.wallet().await;
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().total(), world.gift.amount());
    let listed = wallet.history(&[]);
    assert!(
        matches!(listed[..], [Movement { event: Event::Redeemed { amount }, outcome: Unknown, .. }] if amount == world.gift.amount()),
        "{listed:?}"
    );
    assert!(matches!(wallet.redeem(world.gift).await, Err(WalletError::UnconfirmedGift)));
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_waits_for_the_ledger_outlasts_a_kill_at_once() {
    let world = World::new(Amount::ZERO).await;
    let halted = Uplink::new(world.chain.network().clone(), Vec::new());
    let wallet = world.wallet_in(world.folder.path(), halted).await;
    let redeemed =
        tokio::time::timeout(std::time::Duration::from_secs(1), wallet.redeem(world.gift));
    assert!(!matches!(redeemed.await, Ok(Ok(_))));
    drop(wallet);
    sleep(EPOCH).await;

    let wallet = world.wallet().await;
    sleep(EPOCH).await;
    assert_eq!(wallet.balance().total(), world.gift.amount());
}

#[tokio::test(start_paused = true)]
async fn a_gift_is_said_to_have_arrived_if_it_has_whenever_the_disk_fills() {
    for fills_after_transfer in [false, true] {
        let world = World::new(Amount::ZERO).await;
        // No file can be written while a folder is in the place of its draft.
        let draft = world.folder.path().join("wallet.draft");
        let history = world.folder.path().join("wallet.history");
        let aside = world.folder.path().join("aside");
        std::fs::write(&history, "").unwrap();
        let paths = (draft.clone(), history.clone(), aside.clone());
        let fill = move || {
            let (draft, history, aside) = &paths;
            std::fs::rename(history, aside).unwrap();
            [draft, history].into_iter().try_for_each(std::fs::create_dir).unwrap();
        };
        let fill_later = fill.clone();
        let uplink = world.chain.uplink_with(move |request| {
            if matches!(request, Request::Submit(Transaction::Account(_))) {
                fill_later();
            }
            Fate::Answer
        });
        let wallet = world.wallet_in(world.folder.path(), uplink).await;
        sleep(3 * EPOCH).await;
        if !fills_after_transfer {
            fill();
        }
        let told = wallet.redeem(world.gift).await;
        sleep(EPOCH).await;
        let arrived = world.chain.ledger(|ledger| ledger.account(world.key.id())).balance;
        assert_eq!(arrived > Amount::ZERO, fills_after_transfer);
        assert_eq!(*told.as_ref().unwrap_or(&Amount::ZERO), arrived, "{told:?}");
        drop(wallet);
        [&draft, &history].into_iter().try_for_each(std::fs::remove_dir).unwrap();
        std::fs::rename(aside, history).unwrap();

        let wallet = world.wallet().await;
        wallet.redeem(world.gift).await.unwrap();
        assert_eq!(wallet.balance().total(), world.gift.amount());
        let listed = wallet.history(&[]);
        assert!(matches!(listed[..], [Movement { outcome: Done, .. }]), "{listed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_the_network_keeps_the_gifts_that_were_taken_and_those_that_wait() {
    let world = World::new(Amount::ZERO).await;
    let folder = world.folder.path();
    let wallet = world.wallet().await;
    wallet.redeem(world.gift).await.unwrap();
    wallet.stop().await.unwrap();
    drop(wallet);
    let open_in_a_halt = async |network: &Network| {
        world.wallet_in(folder, Uplink::new(network.clone(), Vec::new())).await
    };
    let old = world.chain.network();
    let waiting = Gift::new(Amount(1));
    let wallet = open_in_a_halt(old).await;
    assert!(matches!(wallet.redeem(waiting).await, Err(WalletError::Ledger(_))));
    wallet.stop().await.unwrap();
    let listed = wallet.history(&[]);
    drop(wallet);
    assert_eq!(listed.len(), 1);

    let predecessor = Predecessor {
        genesis: old.genesis_hash(),
        key: old.genesis().key,
        unsettled: Epoch(0),
        undrawn: Epoch(0),
        handover: Digest::ZERO,
    };
    let new = Network::new(Genesis { predecessors: vec![predecessor], ..old.genesis().clone() });
    let new = new.unwrap();
    let wallet = open_in_a_halt(&new).await;
    assert!(wallet.knows(waiting) && wallet.history(&[]) == listed);
    wallet.stop().await.unwrap();
    drop(wallet);

    // As if it was the new genesis that said so.
    let lines = std::fs::read_to_string(folder.join("wallet.history")).unwrap();
    let [from, to] = [old, &new].map(|it| format!(r#""genesis":"{}""#, it.genesis_hash()));
    std::fs::write(folder.join("wallet.history"), lines.replace(&from, &to)).unwrap();
    let listed = open_in_a_halt(old).await.history(&[]);
    assert!(listed.iter().all(|it| it.outcome != Done), "it believes a network that it has left");
}

/// Open: journal/bugs/bug-n198-recovery-begins-again.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the balance does not stay known")]
async fn a_recovery_that_is_slower_than_generations_pass_finishes() {
    let params = Params {
        generation_epochs: 4,
        channel_epochs: 2,
        claim_epochs: 1,
        closed_epochs: 1,
        redeem_generations: 2,
        ..Params::for_epoch_ms(EPOCH.as_millis() as u64)
    };
    let world = World::under(params, FUNDS).await;
    sleep(20 * EPOCH).await;
    Wallet::restore_later(world.folder.path()).unwrap();
    // With a quarter of this latency, it settles after about 100 epochs.
    *world.chain.latency.lock() = 2 * EPOCH;
    let wallet = world.wallet_in(world.folder.path(), world.chain.uplink()).await;
    let mut known_epochs = 0;
    for _ in 0..400 {
        sleep(EPOCH).await;
        // It may be known for a moment between two searches.
        known_epochs = if wallet.known_balance().is_some() { known_epochs + 1 } else { 0 };
        if known_epochs == 10 {
            return;
        }
    }
    panic!("the balance does not stay known");
}
