//! Each destination goes to an exit whose policy allows it, and that does not keep sending junk.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_client::{Client, Config, ConnectError, Health, Hops};
use tollgate_protocol::{Policy, RelayId};
use tollgate_testkit::simulated;
use tollgate_transport::Denial;

use crate::world::{Act, World};

/// Two exits that allow only HTTPS.
async fn cautious_world() -> World {
    let mut world = World::new(&[]).await;
    world.allow_ports = vec![443];
    world.add_wired(0, true).await;
    world.add_wired(1, true).await;
    world
}

#[simulated]
async fn a_destination_that_both_paths_forbid_gets_a_path_of_its_own_and_nobody_is_blamed() {
    let mut world = cautious_world().await;
    world.allow_ports = vec![world.origin.port()];
    world.add_wired(2, true).await;
    let mut config = world.config();
    config.invite.as_mut().unwrap().relays.truncate(2);
    let client = world.client(config, 2).await;
    futures::future::try_join_all((0..5).map(|_| world.fetch(&client, 1000))).await.unwrap();
    assert_eq!(client.status().paths.len(), 3);
    assert_eq!(*world.departures.lock(), []);
}

#[simulated]
async fn a_destination_that_no_exit_allows_is_refused_without_being_shown_to_any() {
    let world = cautious_world().await;
    let client = world.client(world.config(), 2).await;
    assert!(matches!(client.connect("localhost", 80).await, Err(ConnectError::NoExit)));
    assert!(matches!(client.connect("localhost", 81).await, Err(ConnectError::NoExit)));
    let asked = world.relays.iter().flat_map(|relay| relay.conduct.targets.lock().clone());
    assert!(!format!("{:?}", asked.collect::<Vec<_>>()).contains("port: 81"));
}

#[simulated]
async fn a_user_learns_of_an_exits_new_rules_and_blames_nobody() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let exit = &world.relays[0];
    let allow = async |allow_ports| {
        let rules = tollgate_relay::ExitConfig { enabled: true, allow_ports, ..Default::default() };
        let config =
            tollgate_relay::Config { claim_mbps: 10_000.0, exit: rules, ..Default::default() };
        exit.relay.change_limits(&config).unwrap();
        tokio::time::sleep(Duration::from_secs(15)).await;
    };
    world.fetch(&client, 1000).await.unwrap();
    allow(vec![443]).await;
    for _ in 0..3 {
        let refused = client.connect("localhost", world.origin.port()).await;
        assert!(matches!(refused, Err(ConnectError::NoExit)));
    }
    // The first fetch, and at most one request that the old descriptor allowed.
    assert!(exit.conduct.targets.lock().len() <= 2);
    allow(Vec::new()).await;
    world.fetch(&client, 1000).await.unwrap();
    assert_eq!(*world.departures.lock(), []);
}

#[simulated]
async fn a_destination_is_reached_by_whichever_one_open_path_can() {
    let world = World::new(&[true; 3]).await;
    let client = world.client(world.config(), 2).await;
    // A third path is opened only for a heavy load.
    let load = async {
        while client.status().paths.len() < 3 {
            world.fetch(&client, 3_000_000).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(90), load).await.expect("a third path");
    for able in 0..3 {
        for (place, relay) in world.relays.iter().enumerate() {
            let denial = Act::Deny(Denial::Forbidden);
            *relay.conduct.act.lock() = if place == able { Act::Honest } else { denial };
        }
        let outcome = world.fetch(&client, 1000).await;
        assert!(outcome.is_ok(), "only {able} allows it: {outcome:?}");
    }

    for relay in &world.relays {
        *relay.conduct.act.lock() = Act::Deny(Denial::Refused);
        relay.conduct.targets.lock().clear();
    }
    world.fetch(&client, 1000).await.unwrap_err();
    assert!(world.relays.iter().all(|relay| relay.conduct.targets.lock().len() == 1));
}

/// Open: see `journal/bugs/bug-datagrams-3-site-of-one-family.md`.
#[simulated]
#[should_panic(expected = "the exit that has a route was never tried")]
async fn a_site_that_no_open_path_has_a_route_to_is_reached_by_another_known_exit() {
    let world = World::new(&[true; 3]).await;
    let client = world.client(world.config(), 2).await;
    let paths = client.status().paths;
    assert_eq!(paths.len(), 2);
    for relay in &world.relays {
        if paths.iter().any(|path| path.hops[0].relay == relay.id()) {
            *relay.conduct.act.lock() = Act::Deny(Denial::Refused);
        }
    }
    for _ in 0..10 {
        if world.fetch(&client, 1000).await.is_ok() {
            return;
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    panic!("the exit that has a route was never tried");
}

#[simulated]
async fn an_exit_that_is_always_busy_is_blamed_though_it_once_refused_a_dead_site() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let exit = &world.relays[0];
    *exit.conduct.act.lock() = Act::Deny(Denial::Refused);
    world.fetch(&client, 1000).await.unwrap_err();
    *exit.conduct.act.lock() = Act::Deny(Denial::Busy);
    for _ in 0..20 {
        world.fetch(&client, 1000).await.unwrap_err();
    }
    assert_eq!(client.status().paths[0].health, Health::Poor);
}

const PAGE: usize = 100_000;

/// An application loads a page, and hangs up if it is wrong. Returns the exit, and whether it was right.
async fn visit(world: &World, client: &Client, site: usize) -> (RelayId, bool) {
    let connection = client.connect(&format!("site-{site}"), world.origin.port()).await.unwrap();
    let exit = *connection.relays().last().unwrap();
    let (mut application, socket) = tokio::io::duplex(16 << 10);
    let load = async move {
        application.write_u64(PAGE as u64).await.unwrap();
        let mut page = vec![0; PAGE];
        application.read_exact(&mut page).await.unwrap();
        page == crate::world::content(PAGE as u64)
    };
    (exit, tokio::join!(connection.carry(socket), load).1)
}

fn junk() -> Act {
    Act::Send(vec![0; 2 * PAGE])
}

/// Has an exit send junk on every third of its connections, and returns how many those were.
async fn browse_past_a_cheat(world: &World, client: &Client, sites: usize) -> usize {
    let cheat = world.exit_of(client);
    let mut carried = 0;
    let mut spoiled = 0;
    for site in 0..sites {
        *cheat.conduct.act.lock() = if carried % 3 == 2 { junk() } else { Act::Honest };
        let (exit, is_right) = visit(world, client, site).await;
        carried += usize::from(exit == cheat.id());
        spoiled += usize::from(!is_right);
    }
    *cheat.conduct.act.lock() = Act::Honest;
    spoiled
}

#[simulated]
async fn an_exit_that_spoils_every_third_connection_loses_its_sites_and_is_only_a_last_resort() {
    let world = World::new(&[true, true]).await;
    let [cheat, honest] = &world.relays[..] else { unreachable!() };
    honest.reachable.send_replace(false);
    let client = world.client(world.config(), 1).await;
    assert_eq!(browse_past_a_cheat(&world, &client, 36).await, 12);
    for site in 0..12 {
        assert_eq!(visit(&world, &client, site).await, (cheat.id(), true));
    }
    assert_eq!(client.status().paths[0].health, Health::Poor);

    honest.reachable.send_replace(true);
    crate::world::until("the other exit", || world.exit_of(&client).id() == honest.id()).await;
    for site in 0..36 {
        assert_eq!(visit(&world, &client, site).await, (honest.id(), true));
    }
}

#[simulated]
async fn an_honest_exit_is_not_left_for_dead_sites_or_for_one_that_keeps_sending_junk() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    for site in 1..=20 {
        assert!(client.connect(&format!("site-dead-{site}"), 1).await.is_err());
        *world.relays[0].conduct.act.lock() = junk();
        assert!(!visit(&world, &client, 0).await.1);
        *world.relays[0].conduct.act.lock() = Act::Honest;
        for _ in 0..2 {
            assert!(visit(&world, &client, site).await.1);
        }
    }
    world.assert_nobody_is_blamed(&client);
}

#[simulated]
async fn an_evicted_exit_loses_its_users_in_a_small_network_and_a_restart_brings_none_back() {
    let epoch = Duration::from_secs(20);
    let mut world = World::new(&[false, false, true]).await;
    world.second_hop_only = true;
    world.add_wired(3, true).await;
    let exit = world.relays[3].id();
    let vote = async |is_approved: bool| {
        let approved_exits = is_approved.then_some(exit).into_iter().collect();
        world.chain.deal_by(Policy { approved_exits, ..Policy::default() });
        tokio::time::sleep(2 * epoch).await;
    };
    let share_over = async |client: &Client, epochs| {
        let signed = || [Some(exit), None].map(|relay| crate::world::signed(client, relay));
        let before = signed();
        for _ in 0..4 * epochs {
            world.fetch(client, 1_000_000).await.unwrap();
            tokio::time::sleep(epoch / 4).await;
        }
        let after = signed();
        // Each byte is paid at two hops.
        2.0 * after[0].saturating_sub(before[0]) as f64 / (after[1] - before[1]) as f64
    };
    vote(true).await;
    let mut config = Config { hops: Hops::Two, ..world.config() };
    config.invite.as_mut().unwrap().relays.truncate(2);
    let client = world.client(config.clone(), 1).await;
    let approved = share_over(&client, 3).await;
    assert!(approved > 0.9, "{approved}");

    vote(false).await;
    share_over(&client, 6).await;
    let evicted = share_over(&client, 2).await;
    assert!(evicted < 0.01, "{evicted}");
    client.stop().await.unwrap();
    drop(client);
    let restarted = share_over(&world.client(config, 1).await, 2).await;
    assert!(restarted < 0.01, "{restarted}");
}
