//! Rules that deployed firewalls are reported to apply.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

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
    *world.relays[0].wire.frozen.lock() = None;
    world.fetch(&client, 1_000_000).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.status().avoided, []);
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
