//! A client tells a relay that is slow from one that is gone, and gives up only the second.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};
use tollgate_client::{Client, Config, FailureReason, Hooks, Hops};
use tollgate_testkit::simulated;

use crate::world::{Act, Member, World, until};

/// Longer than a silent relay is given if it does not answer a redial.
const LONG_SILENCE: Duration = Duration::from_secs(16);

async fn ask_through_a_silence(world: &World, client: &Client, silent: &Member) {
    world.ledger_up.send_replace(false);
    let mut connection = client.connect("localhost", world.origin.port()).await.unwrap();
    *silent.wire.hiccup.lock() = LONG_SILENCE;
    connection.write_u64(10).await.unwrap();
    assert_eq!(connection.read_to_end(&mut Vec::new()).await.unwrap(), 10);
    assert_eq!(world.why_left(silent), None);
}

#[simulated]
async fn a_relay_that_is_silent_on_one_connection_and_answers_another_is_waited_for() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    ask_through_a_silence(&world, &client, &world.relays[0]).await;
}

#[simulated]
async fn a_silent_second_hop_is_redialled_through_the_first() {
    let world = World::new(&[false, true]).await;
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 1).await;
    ask_through_a_silence(&world, &client, &world.relays[1]).await;
}

#[simulated]
async fn a_second_hop_that_is_gone_is_not_waited_for_because_the_first_answers() {
    let world = World::new(&[false, true]).await;
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 1).await;
    let mut connection = client.connect("localhost", world.origin.port()).await.unwrap();
    world.relays[1].reachable.send_replace(false);
    let cut = Instant::now();
    connection.write_u64(10).await.unwrap();
    assert!(connection.read_u8().await.is_err());
    assert!(cut.elapsed() < Duration::from_secs(26), "it was given as long as a congested one");
}

/// Silences a two-hop download's exit after 4 s at 13 Mbps, and returns how much later it fails.
async fn time_to_give_up(first_hops: Act) -> Duration {
    let world = World::new(&[false, false, true, true]).await;
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 2).await;
    let exit = world.exit_of(&client);
    *exit.conduct.act.lock() = Act::Pour;
    let mut connection = client.connect("localhost", 1).await.unwrap();
    connection.write_u8(0).await.unwrap();
    let mut sink = tokio::io::sink();
    let mut download = std::pin::pin!(tokio::io::copy(&mut connection, &mut sink));
    tokio::time::timeout(Duration::from_secs(4), &mut download).await.unwrap_err();
    exit.reachable.send_replace(false);
    for first_hop in &world.relays[..2] {
        *first_hop.conduct.act.lock() = first_hops.clone();
    }
    let died = Instant::now();
    download.await.unwrap_err();
    world.relays.iter().for_each(|relay| *relay.conduct.act.lock() = Act::Honest);
    world.fetch(&client, 1000).await.unwrap();
    died.elapsed()
}

#[simulated]
async fn an_exit_that_no_first_hop_reaches_any_more_is_left_once_the_dials_have_timed_out() {
    let took = time_to_give_up(Act::Hesitate).await;
    assert!((10..26).contains(&took.as_secs()), "{took:?}");
}

#[simulated]
async fn a_silent_exit_whose_machine_still_takes_connections_is_waited_for() {
    let took = time_to_give_up(Act::Honest).await;
    assert!(took > Duration::from_secs(10), "{took:?}");
}

#[simulated]
async fn a_relay_that_is_slow_to_shake_hands_is_passed_over_without_blame() {
    let world = World::new(&[true; 4]).await;
    let slow = &world.relays[0];
    let _client =
        have_overtaken(&world, || *slow.wire.hiccup.lock() = Duration::from_secs(3)).await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(world.why_left(slow), None);
}

#[simulated]
async fn a_relay_that_was_passed_over_and_never_answers_is_blamed_after_all() {
    let world = World::new(&[true; 4]).await;
    let blocked = &world.relays[0];
    let _client = have_overtaken(&world, || _ = blocked.reachable.send_replace(false)).await;
    until("the blame", || matches!(world.why_left(blocked), Some(FailureReason::Failed(_)))).await;
}

#[simulated]
async fn a_funded_relay_that_is_very_slow_to_greet_and_to_take_the_channel_is_kept() {
    let world = World::new(&[true]).await;
    world.client(world.config(), 1).await.stop().await.unwrap();
    world.ledger_up.send_replace(false);
    *world.relays[0].wire.first_waits.lock() = [10, 8].map(Duration::from_secs).into();
    let client = world.client(Config { invite: None, ..world.config() }, 1).await;
    world.fetch(&client, 1000).await.unwrap();
    assert!(!matches!(world.why_left(&world.relays[0]), Some(FailureReason::Failed(_))));
}

/// A client with two paths, and the relay of the first, which says that it is strained.
async fn with_a_strained_relay(world: &World, act: Act) -> (Client, &Member) {
    let client = world.client(world.config(), 2).await;
    let relay = world.exit_of(&client);
    relay.is_congested.store(true, Relaxed);
    *relay.conduct.act.lock() = act;
    (client, relay)
}

#[simulated]
async fn a_relay_that_says_it_is_overloaded_has_longer_to_bring_an_answer() {
    let world = World::new(&[true, true]).await;
    let (client, relay) = with_a_strained_relay(&world, Act::Ponder(LONG_SILENCE)).await;
    let mut connection = client.connect("localhost", 1).await.unwrap();
    assert_eq!(connection.relays(), [relay.id()]);
    connection.write_u8(0).await.unwrap();
    assert_eq!(connection.read_u8().await.unwrap(), 1);
    world.assert_nobody_is_blamed(&client);
}

#[simulated]
async fn a_black_hole_that_says_it_is_overloaded_still_gets_no_more() {
    let world = World::new(&[true, true]).await;
    let (client, relay) = with_a_strained_relay(&world, Act::Swallow).await;
    world.await_a_handshake_until_poor(&client, relay).await;
    world.fetch(&client, 1000).await.unwrap();
}

#[simulated]
async fn a_strained_relay_that_is_late_with_a_stream_is_not_asked_for_the_next() {
    let world = World::new(&[true, true]).await;
    let (client, relay) = with_a_strained_relay(&world, Act::Hesitate).await;
    for _ in 0..3 {
        world.fetch(&client, 1000).await.unwrap();
    }
    assert_eq!(relay.conduct.targets.lock().len(), 1);
    assert_ne!(world.exit_of(&client).id(), relay.id());
}

/// Makes a client replace a path, trying the first of four relays before the other that is free.
async fn have_overtaken(world: &World, hinder: impl FnOnce()) -> Client {
    let first = world.relays[0].id();
    let is_wanted = Arc::new(AtomicBool::new(false));
    let wanted = is_wanted.clone();
    let departures = world.departures.clone();
    let pull =
        move |relay| if relay == first { 1e12 * f64::from(wanted.load(Relaxed)) } else { 1.0 };
    let left = move |relay, why: &FailureReason| departures.lock().push((relay, why.clone()));
    let hooks =
        Hooks { weight: Some(Arc::new(pull)), left: Some(Arc::new(left)), ..Hooks::default() };
    let client = Client::start_with(world.config(), world.key.clone(), None, hooks).await.unwrap();
    until("two paths", || client.status().paths.len() == 2).await;
    // Until the connections with which it greeted the relays have been dropped.
    sleep(Duration::from_secs(9)).await;
    hinder();
    is_wanted.store(true, Relaxed);
    let connection = client.connect("localhost", world.origin.port()).await.unwrap();
    let rejected = connection.relays()[0];
    connection.reject();
    until("another path", || {
        client.status().paths.iter().filter(|path| path.hops[0].relay != rejected).count() == 2
    })
    .await;
    client
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_device_between_two_networks_keeps_its_connections() {
    if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
        return;
    }
    tollgate_testkit::ip("link set lo up");
    let world = World::new(&[true, true]).await;
    let client = world.client(Config { hops: Hops::One, ..world.config() }, 2).await;
    world.relays.iter().for_each(|relay| *relay.conduct.act.lock() = Act::Pour);
    let mut connection = client.connect("localhost", 1).await.unwrap();
    connection.write_u8(0).await.unwrap();
    connection.read_exact(&mut vec![0; 1_000_000]).await.unwrap();
    let change = async {
        tollgate_testkit::ip("address del 127.0.0.1/8 dev lo");
        sleep(Duration::from_millis(1500)).await;
        tollgate_testkit::ip("address add 127.0.0.1/8 dev lo");
    };
    let mut rest = vec![0; 4_000_000];
    tokio::join!(change, connection.read_exact(&mut rest)).1.unwrap();
}
