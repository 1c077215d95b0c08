//! Rules that deployed firewalls are reported to apply.

use std::net::{IpAddr, Ipv4Addr};
use std::pin::pin;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tollgate_client::{Config, FailureReason, Hops};
use tollgate_testkit::simulated;

use crate::world::{Member, World};

const USER: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 9));

fn config(world: &World) -> Config {
    Config { source: Some(USER), udp: false, ..world.config() }
}

fn freeze(relays: &[Member], after: usize) {
    for member in relays {
        *member.wire.frozen.lock() = Some((USER, after));
    }
}

fn dials(member: &Member) -> usize {
    member.wire.dials.lock().iter().filter(|(from, _)| *from == USER).count()
}

#[simulated]
async fn a_download_gets_past_frozen_exits_by_any_relay_that_is_not_frozen() {
    for (after, is_last_an_exit) in [(16_000, true), (32_000, true), (32_000, false)] {
        let world = World::new(&[true, true, is_last_an_exit]).await;
        freeze(&world.relays[..2], after);
        let client = world.client(config(&world), 1).await;
        for _ in 0..3 {
            let page = timeout(Duration::from_secs(15), world.fetch(&client, 1_000_000));
            page.await.unwrap_or_else(|_| panic!("frozen after {after}")).unwrap();
        }
        assert_ne!(world.why_left(&world.relays[2]), Some(FailureReason::Frozen));
        let says_so = client.status().avoided.iter().any(|(_, why)| why.contains("freezes"));
        assert!(says_so || is_last_an_exit, "{:?}", client.status());
    }
}

#[simulated]
async fn an_only_relay_that_is_frozen_is_still_used_and_is_cleared_when_the_firewall_goes() {
    let world = World::new(&[true]).await;
    freeze(&world.relays, 32_000);
    let client = world.client(Config { hops: Hops::One, ..config(&world) }, 1).await;
    world.fetch(&client, 100_000).await.unwrap();
    assert_eq!(world.why_left(&world.relays[0]), Some(FailureReason::Frozen));
    let status = client.status();
    assert!(!status.ready && status.trouble.unwrap().starts_with("frozen:"));
    *world.relays[0].wire.frozen.lock() = None;
    world.fetch(&client, 1_000_000).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let status = client.status();
    assert_eq!((status.ready, status.trouble, status.avoided), (true, None, Vec::new()));
}

#[simulated]
async fn no_two_handshakes_to_a_relay_begin_within_half_a_second() {
    let world = World::new(&[true]).await;
    let client = world.client(config(&world), 1).await;
    world.fetch(&client, 30_000_000).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let dials = world.relays[0].wire.dials.lock().clone();
    let times = Vec::from_iter(dials.iter().filter(|(from, _)| *from == USER).map(|(_, at)| *at));
    assert!(times.len() >= 2, "it has no spare lane");
    for gap in times.windows(2).map(|pair| pair[1] - pair[0]) {
        assert!(gap > Duration::from_millis(500), "{gap:?}");
    }
}

#[simulated]
async fn with_two_hops_a_newcomers_first_page_gets_past_four_frozen_relays_of_six() {
    for after in [16_000, 32_000].repeat(4) {
        let world = World::new(&[true; 6]).await;
        freeze(&world.relays[..4], after);
        let client = world.client(Config { hops: Hops::Two, ..config(&world) }, 0).await;
        let page = timeout(Duration::from_secs(15), world.fetch(&client, 300_000));
        page.await.unwrap_or_else(|_| panic!("frozen after {after}")).unwrap();
        sleep(Duration::from_secs(15)).await;
        assert!(world.relays.iter().all(|member| dials(member) <= 8), "it keeps redialling");
    }
}

#[simulated]
async fn with_two_hops_an_exit_that_has_seen_no_destination_replaces_frozen_first_hops() {
    let world = World::new(&[true; 4]).await;
    let client = world.client(Config { hops: Hops::Two, ..config(&world) }, 2).await;
    let (first_hops, exits): (Vec<_>, Vec<_>) =
        world.relays.iter().partition(|member| dials(member) > 0);
    assert_eq!(exits.len(), 2);
    // A connection that has had no answer would be tried at both exits.
    let mut connection = client.connect("localhost", world.origin.port()).await.unwrap();
    let exit = exits.iter().find(|exit| connection.relays().contains(&exit.id())).unwrap();
    for member in first_hops {
        *member.wire.frozen.lock() = Some((USER, 32_000));
    }
    connection.write_u64(300_000).await.unwrap();
    let mut page = Vec::new();
    timeout(Duration::from_secs(20), connection.read_to_end(&mut page)).await.unwrap().unwrap();
    assert_eq!(page.len(), 300_000);
    assert_eq!(dials(exit), 0, "the exit has seen the address");
}

/// A one-hop client whose first download meets a frozen exit, beside one that is not. It gets 15 s.
async fn download_from_a_frozen_exit() -> bool {
    let world = World::new(&[true, true]).await;
    let client = world.client(Config { hops: Hops::One, ..config(&world) }, 2).await;
    let frozen = world.exit_of(&client);
    *frozen.wire.frozen.lock() = Some((USER, 32_000));
    let mut download = pin!(world.fetch(&client, 1_000_000));
    if timeout(Duration::from_secs(15), &mut download).await.is_ok() {
        return true;
    }
    assert!(client.status().trouble.unwrap().starts_with("frozen exit:"));
    timeout(Duration::from_secs(1), world.fetch(&client, 300_000)).await.unwrap().unwrap();
    timeout(Duration::from_secs(120), download).await.unwrap().unwrap();
    false
}

#[simulated]
async fn with_one_hop_a_download_from_a_frozen_exit_arrives_whole_and_the_client_says_why_it_crawls()
 {
    download_from_a_frozen_exit().await;
}

/// Open: see `journal/firewall-rules.md`.
#[simulated]
#[should_panic(expected = "the download crawls")]
async fn with_one_hop_a_download_from_a_frozen_exit_is_prompt() {
    assert!(download_from_a_frozen_exit().await, "the download crawls");
}
