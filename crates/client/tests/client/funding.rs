//! What a client buys, and what it keeps, when the ledger halts, relays are blocked or its wallet has a copy.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_client::{Client, Session};
use tollgate_protocol::{Action, Amount, Denomination, Epoch, Params};
use tollgate_testkit::simulated;
use tollgate_wallet::{ChannelSize, Gift, Wallet};

use crate::paths::passes_bought;
use crate::world::{World, until};

const EPOCH: Duration = Duration::from_secs(20);
const SECOND: Duration = Duration::from_secs(1);

/// Channels last 9 epochs, and are replaced in their last 2.
fn short_channels() -> Params {
    Params { channel_epochs: 9, ..Params::for_epoch_ms(EPOCH.as_millis() as u64) }
}

async fn until_epoch(world: &World, epoch: Epoch) {
    while world.chain.uplink().tip().await.unwrap().epoch < epoch {
        sleep(SECOND).await;
    }
}

#[simulated]
async fn a_channel_in_its_last_epochs_is_kept_while_the_ledger_is_halted() {
    let world = World::under(short_channels(), &[true]).await;
    let client = world.client(world.config(), 1).await;
    let old = client.wallet().channels().remove(0);
    until_epoch(&world, Epoch(old.expires.0 - 4)).await;
    client.wallet().open_channel(old.relay, ChannelSize::FIRST).await.unwrap();
    client.stop().await.unwrap();
    drop(client);
    let client = world.client(world.config(), 1).await;
    client.wallet().uplink().tip().await.unwrap();

    // The client first hears of the channel's last epochs once the ledger has halted in them.
    world.ledger_up.send_replace(false);
    until_epoch(&world, Epoch(old.expires.0 - 2)).await;
    world.chain.set_quorum(false);
    sleep(EPOCH + 5 * SECOND).await;
    world.ledger_up.send_replace(true);
    client.wallet().uplink().tip().await.unwrap();
    world.fetch(&client, 100_000).await.unwrap();
    sleep(EPOCH).await;
    let is_open = || client.wallet().funding(old.id).is_some();
    assert!(is_open(), "a channel was given back in a halt");

    world.chain.set_quorum(true);
    until_epoch(&world, old.expires).await;
    until("the channel to be given back", || !is_open()).await;
}

#[simulated]
async fn a_channel_is_kept_through_a_halt_that_begins_at_any_time_before_it_expires() {
    for seconds in [1, 9, 21, 35] {
        let world = World::under(short_channels(), &[true]).await;
        let client = world.client(world.config(), 1).await;
        let old = client.wallet().channels().remove(0);
        let browse = async |time: Duration| {
            for _ in 0..time.as_secs() {
                world.fetch(&client, 1000).await.unwrap();
                sleep(SECOND).await;
            }
        };
        while world.chain.uplink().tip().await.unwrap().epoch.plus(2) < old.expires {
            browse(SECOND).await;
        }
        browse(seconds * SECOND).await;
        client.wallet().uplink().tip().await.unwrap();
        assert_eq!(client.wallet().channels().len(), 2, "it has no successor");
        world.chain.set_quorum(false);
        browse(EPOCH * 3 / 2).await;
        assert!(
            client.wallet().funding(old.id).is_some(),
            "given back, with a halt at {seconds} s"
        );

        // Its change does not wait for the end of the claim window.
        world.chain.set_quorum(true);
        browse(3 * EPOCH).await;
        assert!(client.wallet().funding(old.id).is_none());
        assert_eq!(client.wallet().balance().returning, Amount::ZERO);
        world.assert_nobody_is_blamed(&client);
    }
}

#[simulated]
async fn an_overdue_epoch_makes_a_client_prepay_only_the_least_over_a_fifth() {
    let world = World::under(short_channels(), &[true; 3]).await;
    let gift = Gift::new(Amount(900_000_000));
    let uplink = world.chain.uplink();
    let fund = Action::Transfer { to: gift.account(), amount: gift.amount() };
    uplink.submit(uplink.sign_order(&world.gift.key(), fund).await.unwrap()).await.unwrap();
    let mut config = world.config();
    config.invite.iter_mut().for_each(|invitation| invitation.gift = Some(gift));
    let client = world.client(config, 1).await;
    let wallet = client.wallet();
    let expires = wallet.channels()[0].expires;
    let delay = async {
        until_epoch(&world, Epoch(expires.0 - 3)).await;
        sleep(EPOCH / 2).await;
        // The ledger's time stands still for an epoch, while it goes on taking orders.
        world.chain.start.lock().0 -= EPOCH.as_millis() as u64;
        until_epoch(&world, expires).await;
    };
    let browse = async {
        loop {
            world.fetch(&client, 100_000).await.unwrap();
            sleep(SECOND).await;
            let balance = wallet.balance();
            let most = balance.total().0 / 5 + 3 * wallet.least_size().value().0;
            assert!(balance.channels.0 <= most, "too much is prepaid: {balance:?}");
        }
    };
    tokio::select! {
        () = delay => {}
        () = browse => {}
    }
}

#[simulated]
async fn a_client_that_is_stopping_buys_no_notes_for_its_stock() {
    let params = Params { channel_epochs: 16, ..Params::for_epoch_ms(1000) };
    let world = World::under(params, &[true]).await;
    let client = world.client_with_ledger(world.config()).await;
    world.fetch(&client, 1000).await.unwrap();
    let wallet = client.wallet();
    until("a note in stock", || wallet.balance().notes > Denomination::LARGEST.value()).await;
    // This takes that note, so it would restock within an eighth of a channel's life.
    let size = ChannelSize::within(Denomination::LARGEST.value()).unwrap();
    wallet.open_channel(world.relays[0].id(), size).await.unwrap();
    let account = || world.chain.ledger(|ledger| ledger.account(wallet.account())).balance;
    let before = account();
    world.relays[0].wire.is_deaf.send_replace(true);
    let began = tokio::time::Instant::now();
    client.stop().await.unwrap();
    assert!(began.elapsed() > 2 * SECOND, "the stop took only {:?}", began.elapsed());
    assert_eq!(account(), before);
}

/// A client whose next `count` orders repeat another device's. The relay has closed their channels, and the ledger has not
/// heard of that.
async fn client_behind_another_device(count: usize) -> (World, Client) {
    let world = World::under(Params::for_epoch_ms(600_000), &[true]).await;
    // The orders are equal only while both devices have the same notes, and a gift would bring too few.
    let uplink = world.chain.uplink();
    let fund = Action::Transfer { to: world.key.id(), amount: Amount(world.gift.amount().0 / 2) };
    uplink.submit(uplink.sign_order(&world.gift.key(), fund).await.unwrap()).await.unwrap();
    let mut config = world.config();
    config.invite.iter_mut().for_each(|invitation| invitation.gift = None);
    let client = world.client_with_ledger(config.clone()).await;
    world.fetch(&client, 1000).await.unwrap();
    let relay = &world.relays[0];
    relay.is_cut_off.store(true, Relaxed);

    let folder = tempfile::tempdir().unwrap();
    std::fs::copy(config.data.join("wallet"), folder.path().join("wallet")).unwrap();
    let other = Wallet::open(world.key.clone(), folder.path(), world.chain.uplink()).unwrap();
    let contact = &relay.introduction.contact;
    let session = Session::connect(&other, contact, &Default::default()).await.unwrap();
    for _ in 0..count {
        let funding = other.open_channel(relay.id(), ChannelSize::FIRST).await.unwrap();
        let id = funding.key.id();
        session.attach(funding).await.unwrap();
        session.release_channel(id).await.unwrap();
    }
    session.tunnel().close().await;
    (world, client)
}

/// Downloads slowly enough for a successor to be of the first size, until the relay is left or the first channel is spent.
async fn use_first_channel(world: &World, client: &Client) {
    for _ in 0..70 {
        if world.fetch(client, 1_000_000).await.is_err() || !world.departures.lock().is_empty() {
            return;
        }
        sleep(SECOND).await;
    }
}

#[simulated]
async fn a_session_goes_on_though_its_orders_repeat_those_of_another_devices_spent_channels() {
    let (world, client) = client_behind_another_device(2).await;
    use_first_channel(&world, &client).await;
    world.assert_nobody_is_blamed(&client);
    world.fetch(&client, 1_000_000).await.unwrap();
}

#[simulated]
async fn a_relay_that_calls_four_purchases_in_a_row_closed_is_left() {
    let (world, client) = client_behind_another_device(4).await;
    use_first_channel(&world, &client).await;
    let why = world.why_left(&world.relays[0]).expect("it was never left");
    assert!(why.to_string().contains("closed or spent"), "{why}");
}

#[simulated]
async fn a_restart_does_not_make_a_blocked_user_without_a_detour_buy_passes_faster() {
    // Her passes must keep showing new relays, since a client that knows them all buys none.
    let world = World::under(Params::for_epoch_ms(600_000), &[true; 120]).await;
    let mut config = world.config();
    config.invite.iter_mut().for_each(|invitation| invitation.relays.truncate(1));
    let set_reachable = |is_reachable| {
        for relay in &world.relays {
            relay.reachable.send_replace(is_reachable);
        }
    };
    let run = async || {
        let before = passes_bought(&world);
        let client = world.client_with_ledger(config.clone()).await;
        let wanting = async {
            loop {
                world.fetch(&client, 1000).await.unwrap_err();
                sleep(SECOND).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), wanting).await.ok();
        client.stop().await.unwrap();
        passes_bought(&world) - before
    };
    world.client(config.clone(), 1).await.stop().await.unwrap();
    set_reachable(false);
    let passes = [run().await, run().await];
    assert!(passes[1] <= 2, "a restart reset the backoff: {passes:?}");

    set_reachable(true);
    world.client(config.clone(), 1).await.stop().await.unwrap();
    set_reachable(false);
    let later = run().await;
    assert!(later > 2, "a new block began with the last one's backoff: {later} passes");
}
