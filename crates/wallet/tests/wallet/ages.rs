//! A wallet that comes back after a long time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::*;
use tollgate_uplink::Uplink;
use tollgate_wallet::{Wallet, WalletError};

use crate::accounting::{EPOCH, FUNDS, GENERATION_EPOCHS, SIZE, World};
use crate::chain::Fate;

/// An old network, and the phrase of a wallet that was killed with notes in hand halfway through its life.
async fn old_world(redeem_generations: u64) -> World {
    let params = Params {
        generation_epochs: GENERATION_EPOCHS.into(),
        channel_epochs: 8,
        claim_epochs: 2,
        closed_epochs: 2,
        redeem_generations,
        ..Params::for_epoch_ms(EPOCH.as_millis() as u64)
    };
    let mut world = World::under(params, FUNDS).await;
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
    let listed = Wallet::saved_gifts(world.folder.path(), world.chain.network()).unwrap();
    assert!(
        matches!(listed[..], [(_, amount, false)] if amount == world.gift.amount()),
        "{listed:?}"
    );
    assert!(matches!(wallet.redeem(world.gift).await, Err(WalletError::UnconfirmedGift)));
}
