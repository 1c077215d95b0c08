//! A user who has only an allowance.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tollgate_client::Config;
use tollgate_platform::home::Home;
use tollgate_protocol::{AllowanceTerms, Amount};
use tollgate_testkit::simulated;
use tollgate_wallet::{Invitation, Kind, Order, Wallet};

use crate::detours::{USER, assert_online_within_a_minute, start_mirror};
use crate::world::World;

const AMOUNT: Amount = Amount(16_000_000);
const EVERY: Duration = Duration::from_secs(600);

/// An invitation whose gift renews.
async fn invitation(world: &World) -> Invitation {
    let folder = tempfile::tempdir().unwrap();
    let owner = Home::within(folder.path()).take().unwrap();
    let giver = Wallet::open_account(&owner, world.gift.key(), None, world.chain.uplink()).unwrap();
    let order = Order {
        name: "launch".into(),
        is_named: true,
        kind: Kind::Gift,
        amount: AMOUNT,
        count: 1,
        labels: Vec::new(),
        life_ms: None,
        allowance: Some(AllowanceTerms { every_ms: EVERY.as_millis() as u64, max_periods: None }),
    };
    let (gifts, _) = giver.pay_for(&giver.order_gifts(order).await.unwrap()).await.unwrap();
    let link = gifts.rows(None).next().unwrap().link.unwrap();
    Invitation { gift: link.parse().ok(), ..world.config().invite.unwrap() }
}

#[simulated]
async fn a_user_with_no_credit_whose_relays_are_blocked_is_back_when_her_allowance_is_due() {
    for is_stopped_meanwhile in [false, true] {
        let mut world = World::new(&[true]).await;
        let config = Config {
            invite: Some(invitation(&world).await),
            mirrors: vec![start_mirror(&world, true).0],
            source: Some(USER.into()),
            ..world.config()
        };
        let mut client = world.client(config.clone(), 1).await;
        let due = Instant::now() + EVERY;
        while world.fetch(&client, 2_000_000).await.is_ok() {}
        assert!(client.status().is_out_of_credit);
        assert!(client.status().allowances[0].next_ms.is_some());
        let trouble = client.status().trouble.unwrap();
        assert!(trouble.starts_with("empty wallet: an allowance brings more"), "{trouble}");

        world.relays[0].reachable.send_replace(false);
        *world.relays[0].wire.blackholed.lock() = Some(USER.into());
        world.add_wired(1, true).await;
        if is_stopped_meanwhile {
            client.stop().await.unwrap();
            drop(client);
            sleep(3 * EVERY).await;
            client = world.client(Config { invite: None, ..config }, 0).await;
        } else {
            sleep_until(due).await;
        }
        assert_online_within_a_minute(&world, &client, Instant::now()).await;
        assert!(client.wallet().balance().total() < AMOUNT + Amount(2 << 20));
    }
}

#[simulated]
async fn a_user_with_no_credit_follows_new_keys_by_a_mirror_if_her_relay_is_blocked_or_cut_off() {
    for is_blocked in [true, false] {
        let mut world = World::new(&[]).await;
        world.follows_eras_itself = true;
        world.add_wired(0, true).await;
        let config = Config {
            invite: Some(invitation(&world).await),
            mirrors: vec![start_mirror(&world, true).0],
            source: Some(USER.into()),
            ..world.config()
        };
        let client = world.client(config, 1).await;
        let due = Instant::now() + EVERY;
        while world.fetch(&client, 2_000_000).await.is_ok() {}
        let period = client.wallet().next_allowance();
        assert!(period.is_some());

        if is_blocked {
            world.relays[0].reachable.send_replace(false);
            *world.relays[0].wire.blackholed.lock() = Some(USER.into());
        } else {
            world.relays[0].is_cut_off.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        sleep_until(due - EVERY / 2).await;
        world.chain.begin_era();
        sleep_until(due + Duration::from_secs(60)).await;
        assert_eq!(client.status().era.0, 1, "blocked: {is_blocked}");
        assert!(client.wallet().next_allowance() > period, "blocked: {is_blocked}");
    }
}

#[simulated]
async fn an_empty_wallet_refuses_at_once_though_one_hop_of_two_has_something_left() {
    let world = World::new(&[false, false, true]).await;
    let mut config = Config { hops: tollgate_client::Hops::Two, ..world.config() };
    config.invite = Some(invitation(&world).await);
    let client = world.client(config, 1).await;
    while world.fetch(&client, 2_000_000).await.is_ok() {}
    sleep(Duration::from_secs(15)).await;
    assert!(client.wallet().balance().channels.0 > 0, "nothing is left to wait for");
    for _ in 0..3 {
        let began = Instant::now();
        let error = client.connect("localhost", world.origin.port()).await.err().unwrap();
        assert!(error.to_string().starts_with("empty wallet"), "{error}");
        assert!(began.elapsed() < Duration::from_secs(2), "it took {:?}", began.elapsed());
    }
}
