//! A relay that comes back to a network which was restarted from a backup.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::*;
use tollgate_relay::{Relay, Statement};
use tollgate_testkit::simulated;
use tollgate_uplink::Route;

use crate::world::*;

/// Runs a relay that keeps the log's head, as the program does, for as long as `work` takes.
pub async fn run<T>(world: &World, work: impl AsyncFnOnce(&Relay) -> T) -> T {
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
async fn a_relay_that_has_left_is_not_told_to_wait_for_its_next_score() {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let relay = world.relay().await;
    let is_told = || relay.overview().notices.iter().any(|notice| notice.what.contains("withheld"));
    world.chain.run_until(|tip| tip.settled >= Some(Epoch(1)));
    until("a withheld score", || is_told().then_some(())).await;
    let uplink = world.chain.uplink();
    let order = uplink.sign_order(&key(0), Action::Unbond(Role::Relay)).await.unwrap();
    uplink.submit(order).await.unwrap();
    until("it to notice", || relay.has_left().then_some(())).await;
    assert!(!is_told());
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

/// A validator that shows no payouts before this epoch, and notes which it is asked for.
struct ShowsFrom(Arc<dyn Route>, Epoch, Mutex<Vec<u64>>);

#[async_trait]
impl Route for ShowsFrom {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if let Request::Payout(epoch, _) = rpc::decode_request(&request).unwrap() {
            self.2.lock().push(epoch.0);
            if epoch < self.1 {
                return Err(RpcError::Pruned);
            }
        }
        self.0.exchange(request).await
    }
}

#[simulated]
async fn undone_rows_that_lie_under_good_ones_are_read_again_once() {
    undone_rows_are_read_again_once(false).await;
}

#[simulated]
async fn rows_that_an_earlier_restart_undid_are_read_again_once() {
    undone_rows_are_read_again_once(true).await;
}

async fn undone_rows_are_read_again_once(restarts_again: bool) {
    let world = World::new().await;
    let backup = world.chain.backup();
    for _ in 0..3 {
        earn(&world, MB).await;
    }
    world.chain.restart_from(&backup);
    world.chain.run_until(|tip| tip.settled >= Some(Epoch(8)));
    let rereads = async |first| {
        let validator = Arc::new(ShowsFrom(world.chain.clone(), Epoch(first), Mutex::default()));
        let relay =
            world.start_behind(validator.clone(), 0, world.config(0), Default::default()).await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert_eq!(relay.overview().latest.unwrap().epoch, Epoch(8));
        relay.stop().await.unwrap();
        validator.2.lock().contains(&1)
    };
    let while_hidden = rereads(3).await;
    if restarts_again {
        world.chain.restart_from(&world.chain.backup());
    }
    assert_eq!([while_hidden, rereads(0).await, rereads(0).await], [false, true, false]);
}

/// Replaces the relay's accounts with those of format 1, which end with epoch `last` and have kept no earlier one.
fn write_old_accounts(world: &World, paid: ByteCount, held: ByteCount, last: Epoch) {
    let none = ByteCount::ZERO;
    let signed = paid + held;
    let no_items = Vec::<u8>::new();
    let month = (((2027_i16, 1_i8), none), (last, none, &no_items));
    let acknowledged = (signed, None::<Epoch>, none, none, &no_items);
    let settled = ([signed, none, paid, held, none, none], paid.price(), Amount::ZERO);
    let epochs = vec![(last, Timestamp(0), None::<u8>, None::<u8>)];
    let owner = (world.network().id(), key(0).id::<RelayId>());
    let accounts = (owner, signed, month, acknowledged, settled, epochs);
    tollgate_platform::files::save(&world.config(0).data.join("accounts"), 8, &accounts).unwrap();
}

#[simulated]
async fn sums_from_format_1_lose_no_epoch_though_the_relay_first_starts_over_a_day_later() {
    let world = World::new().await;
    world.chain.run_until(|tip| tip.settled >= Some(Epoch(1)));
    let shared = earn(&world, MB).await.saved_bytes;
    let last = world.chain.ledger(|ledger| ledger.checkpoint()).unwrap().epoch;
    world.chain.run_until(|tip| tip.settled == Some(last));
    let in_ledger = earn(&world, 2 * MB).await.saved_bytes;
    let pruned = ByteCount(5 * MB);
    write_old_accounts(&world, pruned, shared, last);
    world.chain.run_until(|tip| tip.settled >= Some(last.plus(160)));

    let statement = run(&world, async |relay| {
        tokio::time::sleep(Duration::from_secs(120)).await;
        relay.overview().statement
    })
    .await;
    assert_eq!(statement.saved_bytes, pruned + in_ledger, "it counts too little");
}
