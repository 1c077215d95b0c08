//! Connections outlive their first hops, with every byte right and paid for once.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_client::{Client, Config, Hops};
use tollgate_protocol::RelayId;
use tollgate_testkit::simulated;

use crate::world::{World, content, signed, until};

const SIZE: usize = 30_000_000;

/// Downloads with no ledger, and runs `havoc` on the connection's first relay a third of the way in.
/// Returns its relays before and after.
async fn download_through(
    world: &mut World,
    client: &Client,
    havoc: impl FnOnce(&mut World, usize),
) -> [Vec<RelayId>; 2] {
    world.ledger_up.send_replace(false);
    let mut connection = client.connect("localhost", world.origin.port()).await.unwrap();
    let before = connection.relays();
    let paid_before = signed(client, before.last().copied());
    connection.write_u64(SIZE as u64).await.unwrap();
    let mut received = vec![0; SIZE / 3];
    connection.read_exact(&mut received).await.unwrap();
    havoc(world, world.relays.iter().position(|member| member.id() == before[0]).unwrap());
    connection.read_to_end(&mut received).await.unwrap();
    assert!(received == content(SIZE as u64));
    // Another lane can finish the download before the session has been moved.
    let has_moved = until("another first hop", || connection.relays() != before);
    let _ = tokio::time::timeout(std::time::Duration::from_secs(10), has_moved).await;
    let after = connection.relays();
    client.stop().await.unwrap();
    assert_eq!(signed(client, before.last().copied()) - paid_before, 8 + SIZE as u64);
    [before, after]
}

/// A client with one exit, which has become busy and so has funded a spare first hop.
async fn with_a_spare_first_hop(world: &World) -> Client {
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 1).await;
    let moved = world.fetch(&client, 2_000_000).await.unwrap();
    until("a spare first hop", || {
        let channels = client.wallet().channels();
        world
            .relays
            .iter()
            .all(|member| channels.iter().any(|channel| channel.relay == member.id()))
            && signed(&client, Some(world.relays[2].id())) == moved
    })
    .await;
    client
}

#[simulated]
async fn a_download_outlives_a_first_hop_that_is_killed() {
    let mut world = World::new(&[false, false, true]).await;
    let client = with_a_spare_first_hop(&world).await;
    let kill = |world: &mut World, first| drop(world.relays.remove(first));
    let [before, after] = download_through(&mut world, &client, kill).await;
    assert!(before[0] != after[0] && before[1] == after[1]);
}

#[simulated]
async fn a_download_outlives_a_first_hop_that_is_blocked() {
    let mut world = World::new(&[false, false, true]).await;
    let client = with_a_spare_first_hop(&world).await;
    let block =
        |world: &mut World, first: usize| _ = world.relays[first].reachable.send_replace(false);
    let [before, after] = download_through(&mut world, &client, block).await;
    assert!(before[0] != after[0] && before[1] == after[1]);
}

#[simulated]
async fn a_download_over_one_hop_outlives_a_connection_that_is_frozen_for_good() {
    let mut world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let freeze = |world: &mut World, exit: usize| {
        *world.relays[exit].wire.hiccup.lock() = std::time::Duration::from_secs(3600);
    };
    download_through(&mut world, &client, freeze).await;
    assert_eq!(*world.departures.lock(), []);
}

#[simulated]
async fn a_download_ends_with_its_exit() {
    let mut world = World::new(&[true, true]).await;
    let client = world.client(world.config(), 2).await;
    let mut connection = client.connect("localhost", world.origin.port()).await.unwrap();
    connection.write_u64(SIZE as u64).await.unwrap();
    connection.read_u8().await.unwrap();
    world.relays.retain(|member| member.id() != connection.relays()[0]);
    assert!(connection.read_to_end(&mut Vec::new()).await.is_err());
    world.fetch(&client, 1000).await.unwrap();
}

/// See `journal/bugs/bug-lanes-2-fewer-hops-after-two.md`.
#[simulated]
#[should_panic(expected = "the stream has ended with its first hop")]
async fn after_two_hops_a_stream_under_default_hops_outlives_its_only_first_hop() {
    let mut world = World::new(&[false, true]).await;
    world.client(Config { hops: Hops::Two, ..world.config() }, 1).await.stop().await.unwrap();
    let user = Some([127, 0, 0, 7].into());
    *world.relays[1].wire.barred.lock() = user;
    let client = world.client(Config { source: user, invite: None, ..world.config() }, 1).await;
    let mut connection = client.connect("localhost", world.origin.port()).await.unwrap();
    *world.relays[1].wire.barred.lock() = None;
    world.kill(0).await;
    let answer = async {
        connection.write_u64(1000).await?;
        connection.read_u8().await
    };
    answer.await.expect("the stream has ended with its first hop");
}
