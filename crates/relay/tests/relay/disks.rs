//! A relay whose disk is full, hangs, or has a file that cannot be read.

use std::fs;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};
use tollgate_relay::RelayHooks;
use tollgate_testkit::simulated;

use crate::network_restarts::run;
use crate::world::*;

/// A folder in the place of the log's draft stands for a full disk.
#[simulated]
async fn a_relay_that_cannot_write_carries_nothing_more_and_keeps_its_receipts_once_it_has_room() {
    let world = World::new().await;
    let relay = world.relay().await;
    let data = world.config(0).data;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    world.chain.cut(true);
    assert!(data.join("reserve").exists());
    fs::remove_file(data.join("receipts")).ok();
    fs::create_dir(data.join("receipts.draft")).unwrap();
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    stream.write_all(&[0; 9]).await.unwrap();
    stream.read_u8().await.unwrap();
    relay.failed().await;

    stream.write_all(&[0; 1_000]).await.unwrap();
    let echo = timeout(Duration::from_secs(2), stream.read_u8()).await;
    assert!(echo.is_err(), "it still carries");
    assert!(!data.join("reserve").exists(), "it has made no room");
    fs::remove_dir(data.join("receipts.draft")).unwrap();
    let began = Instant::now();
    assert!(relay.stop().await.is_err());
    assert!(began.elapsed() < Duration::from_secs(10), "it waited for streams that cannot move");

    world.chain.cut(false);
    world.relay().await.stop().await.unwrap();
    assert_eq!(world.on_ledger(&funding).saved.0, 10);
}

#[simulated]
async fn a_relay_that_starts_on_a_full_disk_serves_nobody_and_claims_what_it_has() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    world.chain.cut(true);
    let moved = world.download(&tunnel, MB).await;
    tunnel.close().await;
    relay.stop().await.unwrap();
    world.chain.cut(false);
    let reserve = world.config(0).data.join("reserve");
    fs::remove_file(&reserve).unwrap();
    fs::create_dir(&reserve).unwrap();

    let relay = world.start(0, world.config(0), RelayHooks::default()).await;
    assert!(world.attach(&relay, &funding).await.is_err());
    relay.failed().await;
    assert!(relay.stop().await.is_err());
    assert_eq!(world.on_ledger(&funding).saved.0, moved);
}

/// The only thread that may block is taken, so any file that appears was written on the thread that carries traffic.
#[test]
fn a_relay_whose_disk_hangs_announces_itself_and_saves_its_address_afterwards() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let world = World::new().await;
        let (thaw, frozen) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || frozen.recv());
        let relay = world.start(0, world.config(0), RelayHooks::default()).await;
        let listed = timeout(Duration::from_secs(60), relay.listed()).await;
        let names = ["address-proofs", "public-address", "ingress", "serial"];
        let are_saved = || names.map(|name| world.config(0).data.join(name).exists());
        assert_eq!((listed.is_ok(), are_saved()), (true, [false; 4]));
        drop(thaw);
        until("the files", || (are_saved() == [true; 4]).then_some(())).await;
    });
}

#[simulated]
async fn after_a_loss_a_file_that_cannot_be_read_holds_up_no_other_and_is_claimed_once_it_can() {
    let world = World::new().await;
    run(&world, async |_| {}).await;
    let channels = [0; 2].map(|_| world.channel(key(0).id(), 15 * MB));
    let backup = world.chain.backup();
    for (epoch, channel) in (0..).zip(&channels) {
        run(&world, async |relay| {
            let (tunnel, _) = world.attach(relay, channel).await.unwrap();
            world.download(&tunnel, 992).await;
            tunnel.close().await;
        })
        .await;
        world.chain.run_until(|tip| tip.settled.is_some_and(|settled| settled.0 >= epoch));
    }
    run(&world, async |_| sleep(Duration::from_secs(30)).await).await;
    world.chain.restart_from(&backup);
    let second = world.config(0).data.join("claimed/1");
    let aside = world.folder.path().join("aside");
    fs::rename(&second, &aside).unwrap();
    fs::create_dir(&second).unwrap();

    let saved = || channels.each_ref().map(|channel| world.on_ledger(channel).saved.0);
    run(&world, async |_| {
        until("the first file's receipt", || (saved() == [1_000, 0]).then_some(())).await;
        fs::remove_dir(&second).unwrap();
        fs::rename(&aside, &second).unwrap();
        until("the second's", || (saved() == [1_000; 2]).then_some(())).await;
    })
    .await;
}
