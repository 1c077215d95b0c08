//! Each destination goes to an exit whose policy allows it.

use std::time::Duration;

use tollgate_client::ConnectError;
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
