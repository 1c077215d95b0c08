//! A relay that comes back to a network which was restarted from a backup.

use tollgate_protocol::*;
use tollgate_relay::{Relay, Statement};
use tollgate_testkit::simulated;

use crate::world::*;

/// Runs a relay that keeps the log's head, as the program does, for as long as `work` takes.
async fn run<T>(world: &World, work: impl AsyncFnOnce(&Relay) -> T) -> T {
    let relay = world.relay().await;
    let head = world.config(0).data.join("head");
    let outcome = tokio::select! {
        biased;
        () = relay.uplink().remember(&head, Some(key(0))) => unreachable!(),
        outcome = work(&relay) => outcome,
    };
    relay.stop().await.unwrap();
    outcome
}

/// Has the relay carry so much in the running epoch, and returns its statement once that has settled.
async fn earn(world: &World, size: u64) -> Statement {
    run(world, async |relay| {
        let (tunnel, _) = world.user(relay, 15 * MB).await;
        world.download(&tunnel, size).await;
        tunnel.close().await;
    })
    .await;
    let epoch = world.chain.ledger(|ledger| ledger.checkpoint()).unwrap().epoch;
    world.chain.run_until(|tip| tip.settled == Some(epoch));
    run(world, async |relay| {
        until("its row", || relay.overview().latest.filter(|record| record.epoch == epoch)).await;
        relay.overview().statement
    })
    .await
}

#[simulated]
async fn a_statement_follows_the_ledger_after_a_restart_that_undid_its_epochs() {
    for (kept_epochs, epochs_away) in [(1, 0), (0, 5)] {
        let world = World::new().await;
        for _ in 0..kept_epochs {
            earn(&world, MB).await;
        }
        let backup = world.chain.backup();
        for _ in 0..3 {
            earn(&world, MB).await;
        }
        world.chain.restart_from(&backup);
        world.chain.run_until(|tip| tip.settled >= Epoch(epochs_away).previous());

        let statement = earn(&world, 1_000).await;
        let totals = world.chain.uplink().relay(key(0).id()).await.unwrap().totals.unwrap();
        assert_eq!(
            [statement.saved_bytes, statement.held_bytes, statement.unknown_bytes],
            [totals.signed_bytes, totals.held_bytes, ByteCount::ZERO]
        );
    }
}

#[simulated]
async fn a_running_relay_knows_that_it_has_left_and_not_that_a_restart_has_lost_its_bond() {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let leaver = world.relay_with(1, |_| {}).await;
    let uplink = world.chain.uplink();
    let order = uplink.sign_order(&key(1), Action::Unbond(Role::Relay)).await.unwrap();
    uplink.submit(order).await.unwrap();
    until("it to notice", || leaver.has_left().then_some(())).await;
    let backup = world.chain.backup();
    let newcomer = world.relay().await;
    world.chain.restart_from(&backup);
    until("its bond to be missed", || newcomer.overview().health().err()).await;
    assert_eq!([leaver.has_left(), newcomer.has_left()], [true, false]);
}

#[simulated]
async fn a_paused_relay_knows_that_it_has_left() {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let relay = world.relay().await;
    relay.change_limits(&tollgate_relay::Config { paused: true, ..world.config(0) }).unwrap();
    until("the pause", || relay.overview().resting).await;
    let uplink = world.chain.uplink();
    let order = uplink.sign_order(&key(0), Action::Unbond(Role::Relay)).await.unwrap();
    uplink.submit(order).await.unwrap();
    until("it to notice", || relay.has_left().then_some(())).await;
}
