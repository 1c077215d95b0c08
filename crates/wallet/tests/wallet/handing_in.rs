//! A wallet hands in the receipts that its relay has lost.

use tokio::time::sleep;
use tollgate_protocol::*;
use tollgate_transport::Funding;
use tollgate_wallet::Wallet;

use crate::accounting::{EPOCH, FUNDS, World};
use crate::privacy::are_linked;

async fn world(channel_epochs: u64) -> World {
    World::under(Params { channel_epochs, ..World::rules() }, FUNDS).await
}

fn state(world: &World, channel: &Funding) -> ChannelState {
    world.chain.ledger(|ledger| ledger.channel(channel.key.id())).unwrap()
}

/// As a tunnel does.
fn sign(world: &World, wallet: &Wallet, channel: &Funding, total: u64) {
    wallet.observer(None)(&state(world, channel).terms, ByteCount(total));
}

/// How many questions about channels the log has, and who sent its claims, besides the relay.
fn traces(world: &World) -> (usize, Vec<PublicKey>) {
    let log = world.chain.log();
    let is_question =
        |tx: &&Transaction| matches!(tx, Transaction::Query { query: Query::Channels(_), .. });
    let senders = log.iter().filter_map(|tx| match tx {
        Transaction::Claims(claims) => Some(claims.signer()),
        _ => None,
    });
    let senders = senders.filter(|sender| *sender != world.relay.public());
    (log.iter().filter(is_question).count(), senders.collect())
}

#[tokio::test(start_paused = true)]
async fn a_receipt_that_its_relay_has_lost_is_handed_in_under_its_channels_key_once_it_is_quiet() {
    let world = world(144).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    for total in 1..=20 {
        sign(&world, &wallet, &channel, 1_000 * total);
        sleep(EPOCH / 2).await;
    }
    world.claim(&channel, 12_000, false).await;
    sleep(EPOCH / 2).await;
    assert_eq!(traces(&world), (0, Vec::new()), "it did not wait for two epochs to settle");
    sleep(3 * EPOCH).await;
    assert_eq!(state(&world, &channel).saved, ByteCount(20_000));
    sleep(30 * EPOCH).await;
    assert_eq!(traces(&world), (1, vec![channel.key.public()]));
    assert!(!are_linked(&world, channel.key.public(), world.key.public()));
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_was_stopped_hands_in_at_its_next_start_and_asks_nothing_at_later_ones() {
    let world = world(144).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    sign(&world, &wallet, &channel, 5_000);
    wallet.stop().await.unwrap();
    drop(wallet);
    for _ in 0..3 {
        let _wallet = world.wallet().await;
        sleep(5 * EPOCH).await;
        assert_eq!(state(&world, &channel).saved, ByteCount(5_000));
        assert_eq!(traces(&world).0, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wallet_that_only_runs_briefly_hands_in_though_it_uses_another_channel_in_each_run() {
    let world = world(144).await;
    let wallet = world.wallet().await;
    let lost = world.open(&wallet).await.unwrap();
    let used = world.open(&wallet).await.unwrap();
    sign(&world, &wallet, &lost, 5_000);
    wallet.stop().await.unwrap();
    drop(wallet);
    let mut saved = Vec::new();
    for run in 1..=20 {
        let wallet = world.wallet().await;
        // A client learns the epoch from its first relay.
        wallet.uplink().tip().await.unwrap();
        sleep(EPOCH / 3).await;
        sign(&world, &wallet, &used, run);
        wallet.stop().await.unwrap();
        saved.push(state(&world, &lost).saved.0);
    }
    assert_eq!((saved[2], saved[19]), (0, 5_000), "{saved:?}");
    assert_eq!(state(&world, &used).saved, ByteCount::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_day_of_pauses_costs_four_questions_and_the_last_comes_before_the_channel_expires() {
    let world = world(144).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    let mut total = 0;
    for pause in [[4; 10].as_slice(), &[10; 4], &[35], &[4; 5]].concat() {
        total += 1_000;
        sign(&world, &wallet, &channel, total);
        world.claim(&channel, total, false).await;
        sleep(pause * EPOCH).await;
    }
    assert_eq!(traces(&world), (3, Vec::new()));
    sign(&world, &wallet, &channel, total + 1);
    let expires = state(&world, &channel).terms.expires;
    while world.chain.ledger(|ledger| ledger.checkpoint()).unwrap().epoch.next() < expires {
        sleep(EPOCH / 10).await;
    }
    sleep(EPOCH / 2).await;
    assert_eq!(state(&world, &channel).saved, ByteCount(total + 1));
    assert_eq!(traces(&world).0, 4);
}

/// The record also takes totals on the ledger's word, which may be a false network's (J88).
#[tokio::test(start_paused = true)]
async fn a_total_that_only_the_record_has_is_not_signed() {
    let world = world(144).await;
    let wallet = world.wallet().await;
    let channel = world.open(&wallet).await.unwrap();
    sign(&world, &wallet, &channel, 2_000);
    let own = world.copy_of_folder();
    sign(&world, &wallet, &channel, 9_000);
    wallet.stop().await.unwrap();
    drop(wallet);
    std::fs::copy(own.path().join("totals"), world.folder.path().join("totals")).unwrap();
    let wallet = world.wallet().await;
    assert_eq!(wallet.channels()[0].signed_bytes, ByteCount(9_000));
    sleep(5 * EPOCH).await;
    assert_eq!(state(&world, &channel).saved, ByteCount(2_000));
}
