//! An owner changes her limits while the relay runs.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;
use tollgate_protocol::Rate;
use tollgate_relay::{Config, DrainReason, ExitConfig};
use tollgate_testkit::simulated;
use tollgate_transport::{Denial, Target};

use crate::world::*;

#[simulated]
async fn a_long_download_outlasts_new_limits_and_keeps_to_each_speed() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.claim_mbps = 8.0).await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    stream.write_u64(36 * MB).await.unwrap();
    let mut body = vec![0; 36 * MB as usize];
    for (part, claim_mbps) in body.chunks_mut(12 * MB as usize).zip([40.0, 2.0, 8.0]) {
        let config = Config { claim_mbps, monthly_quota_gb: Some(5_000), ..world.config(0) };
        relay.change_limits(&config).unwrap();
        let began = Instant::now();
        stream.read_exact(part).await.unwrap();
        let mbps = part.len() as f64 * 8e-6 / began.elapsed().as_secs_f64();
        assert!((0.8..1.1).contains(&(mbps / claim_mbps)), "{mbps} Mbps of {claim_mbps}");
    }
    assert!(body == pattern(36 * MB));
    assert_eq!(relay.overview().claim_bps, Rate::mbps(8));
}

#[simulated]
async fn a_pause_and_a_used_quota_take_effect_and_are_lifted_and_a_bad_limit_changes_nothing() {
    let world = World::new().await;
    let relay = world.relay().await;
    assert!(relay.change_limits(&Config { claim_mbps: 0.0, ..world.config(0) }).is_err());
    for (config, reason) in [
        (Config { paused: true, ..world.config(0) }, DrainReason::Paused),
        (Config { monthly_quota_gb: Some(0), ..world.config(0) }, DrainReason::QuotaUsed),
    ] {
        for (config, resting) in [(config, Some(reason)), (world.config(0), None)] {
            relay.change_limits(&config).unwrap();
            tokio::time::sleep(Duration::from_secs(15)).await;
            assert_eq!(relay.overview().resting, resting);
        }
        let began = Instant::now();
        world.download(&world.user(&relay, 3 * MB).await.0, MB).await;
        assert!(began.elapsed() < Duration::from_secs(5));
        assert_eq!(relay.overview().health(), Ok(()));
    }
}

#[simulated]
async fn a_download_that_outlasts_its_channel_can_finish_while_a_paused_relay_drains() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 2 * MB).await;
    let pause = async {
        until("the first bytes", || (signed(&tunnel) > 0).then_some(())).await;
        relay.change_limits(&Config { paused: true, ..world.config(0) }).unwrap();
        until("the pause", || relay.overview().resting).await;
        assert!(world.attach(&relay, &world.channel(relay.id(), MB)).await.is_err());
        tunnel.attach(world.network(), world.channel(relay.id(), 3 * MB)).await.unwrap();
    };
    tokio::join!(world.download(&tunnel, 3 * MB), pause);
}

#[simulated]
async fn new_exit_rules_end_only_the_streams_that_they_forbid_and_can_be_lifted() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 3 * MB).await;
    let named = Target::Host { host: "localhost".into(), port: world.origin.port() };
    let mut denied = tunnel.open(&named).await.unwrap();
    let mut allowed = tunnel.open(&world.target()).await.unwrap();
    let change = |change: fn(&mut ExitConfig)| {
        let mut config = world.config(0);
        change(&mut config.exit);
        relay.change_limits(&config).unwrap();
    };
    change(|exit| exit.deny_hosts = vec!["localhost".parse().unwrap()]);
    let cut = tokio::time::timeout(Duration::from_secs(1), denied.read_u8()).await;
    assert!(cut.unwrap().is_err());
    assert_eq!(tunnel.open(&named).await.unwrap_err(), Denial::Forbidden.into());
    allowed.write_u64(MB).await.unwrap();
    allowed.read_exact(&mut vec![0; MB as usize]).await.unwrap();

    change(|exit| exit.enabled = false);
    assert_eq!(tunnel.open(&world.target()).await.unwrap_err(), Denial::NotAnExit.into());
    change(|_| {});
    tunnel.open(&named).await.unwrap();
}
