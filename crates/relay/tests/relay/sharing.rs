//! Copies of one wallet on one channel, with no ledger to open another.

use futures::future::join_all;
use tollgate_testkit::simulated;
use tollgate_transport::Ending;

use crate::world::*;

#[simulated]
async fn three_copies_download_at_once_and_each_byte_is_signed_for_once() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.claim_mbps = 60.0).await;
    let (first, funding) = world.user(&relay, 63 * MB).await;
    world.chain.cut(true);
    let mut copies = vec![first];
    for _ in 0..2 {
        copies.push(world.attach(&relay, &funding).await.unwrap().0);
    }
    let moved = join_all(copies.iter().map(|copy| world.download(copy, 6 * MB))).await;
    for copy in &copies {
        copy.release(funding.key.id()).await.unwrap();
    }
    world.chain.cut(false);
    relay.stop().await.unwrap();
    let channel = world.on_ledger(&funding);
    assert_eq!((channel.saved.0, channel.closed), (moved.iter().sum(), true));
}

#[simulated]
async fn a_copy_that_gives_the_channel_back_leaves_it_open_for_the_other() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (first, funding) = world.user(&relay, 15 * MB).await;
    let (second, _) = world.attach(&relay, &funding).await.unwrap();
    let mut moved = world.download(&first, 1000).await + world.download(&second, 1000).await;
    tokio::try_join!(first.ping(), second.ping()).unwrap();
    second.release(funding.key.id()).await.unwrap();
    moved += world.download(&first, 3 * MB).await;
    first.close().await;
    relay.stop().await.unwrap();
    let channel = world.on_ledger(&funding);
    assert_eq!((channel.saved.0, channel.closed), (moved, false));
}

#[simulated]
async fn one_channel_cannot_hold_more_than_four_connections_open() {
    let world = World::new().await;
    let relay = world.relay().await;
    let funding = world.channel(relay.id(), 3 * MB);
    let mut copies = Vec::new();
    for _ in 0..5 {
        copies.push(world.attach(&relay, &funding).await.unwrap().0);
    }
    let ended =
        until("one to be ended", || copies.iter().find_map(|copy| copy.status().ended)).await;
    assert_eq!(ended, Ending::Superseded(funding.key.id()).into());
}
