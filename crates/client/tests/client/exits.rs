//! Each destination goes to an exit whose policy allows it.

use tollgate_client::ConnectError;

use crate::world::World;

/// Two exits that allow only HTTPS.
async fn cautious_world() -> World {
    let mut world = World::new(&[]).await;
    world.allow_ports = vec![443];
    world.add_wired(0, true).await;
    world.add_wired(1, true).await;
    world
}

#[tokio::test(flavor = "multi_thread")]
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

#[tokio::test(flavor = "multi_thread")]
async fn a_destination_that_no_exit_allows_is_refused_without_being_shown_to_any() {
    let world = cautious_world().await;
    let client = world.client(world.config(), 2).await;
    assert!(matches!(client.connect("localhost", 80).await, Err(ConnectError::NoExit)));
    assert!(matches!(client.connect("localhost", 81).await, Err(ConnectError::NoExit)));
    let asked = world.relays.iter().flat_map(|relay| relay.conduct.targets.lock().clone());
    assert!(!format!("{:?}", asked.collect::<Vec<_>>()).contains("port: 81"));
}
