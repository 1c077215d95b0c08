//! One of a user's applications keeps asking for destinations that are dead, and another for live ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use tokio::time::Instant;
use tollgate_relay::{Dial, PayingClient, Relay, RelayHooks};
use tollgate_testkit::simulated;
use tollgate_transport::{Denial, Target, Transport, Tunnel, TunnelError};

use crate::world::*;

/// Hosts that do as their names say. It counts the dials of those that are dead.
/// While the flag is set, the live ones refuse too.
#[derive(Default)]
struct Sites(AtomicUsize, AtomicBool);

#[async_trait]
impl Dial for Sites {
    async fn dial(&self, _: PayingClient, to: &Target) -> Result<Box<dyn Transport>, Denial> {
        let Target::Host { host, .. } = to else { return Err(Denial::BadTarget) };
        if host.starts_with("live") && !self.1.load(Relaxed) {
            return Ok(Box::new(tokio::io::empty()));
        }
        self.0.fetch_add(1, Relaxed);
        if host.starts_with("silent") {
            std::future::pending::<()>().await;
        }
        Err(Denial::Refused)
    }
}

struct User {
    tunnel: Tunnel,
    sites: Arc<Sites>,
    _running: (Relay, World),
}

impl User {
    async fn new() -> Self {
        let world = World::new().await;
        let sites = Arc::new(Sites::default());
        let hooks = RelayHooks { dial: Some(sites.clone()), ..RelayHooks::default() };
        let relay = world.start(0, world.config(0), hooks).await;
        relay.listed().await;
        let (tunnel, _) = world.user(&relay, 15 * MB).await;
        Self { tunnel, sites, _running: (relay, world) }
    }

    async fn open(&self, host: &str, port: u16) -> Result<(), TunnelError> {
        self.tunnel.open(&Target::Host { host: host.into(), port }).await.map(drop)
    }

    /// Asks for the hosts that `name` gives, 100 at a time, until the relay turns most of them away.
    async fn fail_until_limited(&self, port: u16, name: impl Fn(usize) -> String) {
        for round in 0..100_usize {
            let open = async |place: usize| self.open(&name(100 * round + place), port).await;
            let answers = join_all((0..100).map(open)).await;
            if answers.iter().filter(|answer| **answer == Err(Denial::Busy.into())).count() > 50 {
                return;
            }
        }
        panic!("failures are not limited");
    }

    /// Opens a connection to a live site while dead ones are still being asked for.
    async fn open_amid(&self, dead: impl Fn(usize) -> String, dead_port: u16, live: (&str, u16)) {
        for round in 0..20_usize {
            let noise = async |place: usize| self.open(&dead(50 * round + place), dead_port).await;
            let noise = join_all((0..50).map(noise));
            let (_, opened) = tokio::join!(biased; noise, self.open(live.0, live.1));
            assert_eq!(opened, Ok(()), "a live site was denied");
        }
    }
}

#[simulated]
async fn a_scan_is_limited_and_shuts_out_neither_the_web_nor_a_site_that_was_reached_before() {
    let user = User::new().await;
    user.open("live-shell", 22).await.unwrap();
    let began = Instant::now();
    user.fail_until_limited(22, |number| format!("refusing-{number}")).await;
    user.open_amid(|number| format!("refusing-b{number}"), 22, ("live-shell", 22)).await;
    user.open_amid(|number| format!("refusing-c{number}"), 22, ("live-web", 443)).await;
    let allowed = 300 + 64 + 10 * (began.elapsed().as_secs() as usize + 1);
    assert!(user.sites.0.load(Relaxed) <= allowed);
}

#[simulated]
async fn retries_of_a_dead_web_site_shut_out_no_new_one() {
    let user = User::new().await;
    user.fail_until_limited(443, |_| "refusing".into()).await;
    user.open_amid(|_| "refusing".into(), 443, ("live", 443)).await;
}

#[simulated]
async fn dials_that_hang_hold_up_no_live_site_and_leave_no_queue() {
    let user = User::new().await;
    user.open("live-shell", 22).await.unwrap();
    let silent = |number| Target::Host { host: format!("silent-{number}"), port: 22 };
    let mut hanging = Vec::new();
    for number in 0..200 {
        hanging.push(user.tunnel.open_early(&silent(number)).await.unwrap());
    }
    user.open("live-shell", 22).await.unwrap();
    user.open("live-web", 443).await.unwrap();
    // The first 64 take 15 s to time out, and none had to for that.
    assert!(user.sites.0.load(Relaxed) <= 64, "the live sites waited for their turn");
    // A queue would come to hold all of the connection's streams.
    let queued = tokio::time::timeout(Duration::from_secs(14), user.open("silent", 22));
    assert_eq!(queued.await, Ok(Err(Denial::Busy.into())));
}

// An open bug: journal/bugs/bug-n147-dead-destinations.md.
#[simulated]
#[should_panic(expected = "a live site was denied")]
async fn a_scan_of_the_web_shuts_out_no_new_web_site() {
    let user = User::new().await;
    user.fail_until_limited(443, |number| format!("refusing-{number}")).await;
    user.open_amid(|number| format!("refusing-b{number}"), 443, ("live", 443)).await;
}

#[simulated]
async fn retries_of_a_dead_site_shut_out_no_site_that_has_restarted() {
    let user = User::new().await;
    user.open("live", 443).await.unwrap();
    // The limit lets a few dials through, and one of them may be the live site's.
    for _ in 0..20 {
        user.fail_until_limited(443, |_| "refusing".into()).await;
        user.sites.1.store(true, Relaxed);
        assert_eq!(user.open("live", 443).await, Err(Denial::Refused.into()));
        user.sites.1.store(false, Relaxed);
        user.open_amid(|_| "refusing".into(), 443, ("live", 443)).await;
    }
}
