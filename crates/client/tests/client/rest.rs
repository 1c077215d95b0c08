//! A client with nothing to carry hangs up, and is back as soon as it is needed.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, Config, Hops};
use tollgate_protocol::{Params, RelayId};
use tollgate_testkit::simulated;

use crate::world::{World, until};

const MINUTE: Duration = Duration::from_secs(60);

async fn world(exits: &[bool]) -> World {
    World::under(Params::for_epoch_ms(600_000), exits).await
}

fn is_resting(client: &Client) -> bool {
    futures::FutureExt::now_or_never(client.rest().end()).is_none()
}

async fn route_to(site: u32, world: &World, client: &Client) -> Vec<RelayId> {
    client.connect(&format!("site-{site}"), world.origin.port()).await.unwrap().relays()
}

#[simulated]
async fn after_a_rest_each_site_has_its_old_route_at_once_and_without_the_ledger() {
    for (hops, exits) in [(Hops::One, &[true; 2][..]), (Hops::Two, &[false, false, true, true])] {
        let world = world(exits).await;
        let client = world.client(Config { hops, ..world.config() }, 2).await;
        let mut routes = Vec::new();
        let mut held = Vec::new();
        for site in 0..4 {
            held.push(client.connect(&format!("site-{site}"), world.origin.port()).await.unwrap());
            routes.push(held.last().unwrap().relays());
        }
        assert!(routes.iter().any(|route| *route != routes[0]), "they all have one route");
        drop(held);
        world.ledger_up.send_replace(false);
        for (site, route) in (0..).zip(routes) {
            sleep(MINUTE).await;
            assert!(is_resting(&client), "{hops:?}");
            let again = timeout(Duration::from_millis(300), route_to(site, &world, &client));
            assert_eq!(again.await.unwrap(), route);
        }
        world.assert_nobody_is_blamed(&client);
    }
}

#[simulated]
async fn a_resting_client_sends_nothing_until_its_status_is_read() {
    let world = world(&[true, true]).await;
    let client = world.client(world.config(), 2).await;
    sleep(MINUTE).await;
    world.relays.iter().for_each(|member| _ = member.reachable.send_replace(false));
    sleep(3 * MINUTE).await;
    let status = client.status();
    assert!(status.paths.len() == 2 && status.departures == 0, "{status:?}");
    assert!(!status.ready, "it has not checked its paths");
    sleep(Duration::from_secs(3)).await;
    assert!(!client.is_ready());
}

#[simulated]
async fn a_client_that_is_woken_for_its_status_is_ready_only_if_a_relay_answers() {
    for (hops, exits) in [(Hops::One, &[true; 2][..]), (Hops::Two, &[false, false, true, true])] {
        let world = world(exits).await;
        let client = world.client(Config { hops, ..world.config() }, 2).await;
        for is_reachable in [true, false] {
            sleep(MINUTE).await;
            assert!(is_resting(&client));
            world.relays.iter().for_each(|member| _ = member.reachable.send_replace(is_reachable));
            timeout(Duration::from_secs(4), client.check_paths()).await.unwrap();
            assert_eq!(client.status().ready, is_reachable, "{hops:?}");
        }
    }
}

/// Open: see `journal/bugs/bug-clients4-16-resting-client-calls-out.md`.
#[test]
#[should_panic(expected = "it has called out")]
fn a_resting_client_dials_nobody() {
    assert_eq!(tollgate_testkit::count_seeds(8, rests_in_silence), 8, "it has called out");
}

async fn rests_in_silence() -> bool {
    let world = world(&[true, true]).await;
    let client = world.client(world.config(), 2).await;
    sleep(5 * MINUTE).await;
    let dials = || world.relays.iter().map(|it| it.wire.dials.lock().len()).sum::<usize>();
    let before = dials();
    sleep(45 * MINUTE).await;
    assert!(is_resting(&client));
    assert!(dials() <= before + 1, "past today's bound: {} dials", dials() - before);
    dials() == before
}

#[simulated]
async fn a_silent_connection_keeps_its_client_awake() {
    let world = world(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let mut connection = client.connect("localhost", world.origin.port()).await.unwrap();
    sleep(3 * MINUTE).await;
    connection.write_u64(10).await.unwrap();
    assert_eq!(connection.read_to_end(&mut Vec::new()).await.unwrap(), 10);
}

#[simulated]
async fn a_resting_client_renews_its_channel_before_that_expires() {
    let params = Params { channel_epochs: 12, ..Params::for_epoch_ms(20_000) };
    let world = World::under(params, &[true]).await;
    let client = world.client(world.config(), 1).await;
    sleep(5 * MINUTE).await;
    until("a rest", || is_resting(&client)).await;
    world.ledger_up.send_replace(false);
    world.fetch(&client, 1000).await.unwrap();
}

#[simulated]
async fn a_client_that_leaves_from_a_rest_has_its_channels_closed() {
    let world = world(&[true]).await;
    let client = world.client(world.config(), 1).await;
    sleep(MINUTE).await;
    assert!(is_resting(&client));
    client.leave().await.unwrap();
    assert!(client.wallet().channels().iter().all(|channel| !channel.open));
}
