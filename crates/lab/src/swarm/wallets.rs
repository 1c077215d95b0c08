//! The wallets of a swarm's users and probers. They are the real library, and never use what they buy.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_protocol::Amount;
use tollgate_uplink::{Backoff, Uplink};
use tollgate_wallet::{ChannelSize, Lane, Usage, Wallet};

use super::batch::{Context, Event, Role};

/// A committee's size, for each of the 100 relays that Driftway has to a prober.
const PROBES_PER_EPOCH: u32 = 900;

/// Arrives within the first epoch and a half, as in a live run. It takes a new client's stock of notes,
/// buys a pass and shows it, and opens two channels.
pub(super) async fn run_user(context: Arc<Context>, index: usize) -> anyhow::Result<()> {
    sleep(context.epoch().mul_f64(rand::random_range(0.02..1.5))).await;
    let began = Instant::now();
    let wallet = open(&context, Role::User, index)?;
    wallet.expect(Usage::Client { has_two_lanes: false });
    let pass = insist(|| wallet.buy_pass(Lane::Direct)).await.request();
    let listings = insist(|| wallet.uplink().listings(&pass)).await;
    let relay = listings[0].descriptor.signer();
    join_all([(); 2].map(|()| insist(|| wallet.open_channel(relay, ChannelSize::FIRST)))).await;
    Event::Served { after_s: began.elapsed().as_secs_f64() }.print();
    std::future::pending().await
}

/// From the first draw on, it stocks notes for each epoch's probes, and opens their channels at random times.
pub(super) async fn run_prober(context: Arc<Context>, index: usize) -> anyhow::Result<()> {
    let epoch = context.epoch();
    let wallet = open(&context, Role::Prober, index)?;
    sleep(epoch.mul_f64(rand::random_range(1.01..1.03))).await;
    wallet
        .expect(Usage::Prober(Amount(u64::from(PROBES_PER_EPOCH) * ChannelSize::FIRST.value().0)));
    let mut due = Instant::now();
    for probe in 0.. {
        due += epoch.mul_f64(rand::random_range(0.0..2.0)) / PROBES_PER_EPOCH;
        sleep_until(due).await;
        let wallet = wallet.clone();
        let relay = context.keys.of("relay", probe).id();
        tokio::spawn(async move {
            insist(|| wallet.open_channel_in(Lane::Probe, relay, ChannelSize::FIRST)).await;
            Event::Opened { after_s: due.elapsed().as_secs_f64() }.print();
        });
    }
    Ok(())
}

fn open(context: &Context, role: Role, index: usize) -> anyhow::Result<Wallet> {
    let Context { network, endpoints, keys, data, .. } = context;
    let address = Ipv4Addr::new(127, 1 + (index >> 8) as u8, index as u8, 1 + role as u8);
    let uplink = Uplink::direct(network.clone(), endpoints, Some(IpAddr::from(address)));
    let folder = data.join(format!("{}-{index}", role.name()));
    Ok(Wallet::open(keys.of(role.name(), index), &folder, uplink)?)
}

async fn insist<T, E, Try: Future<Output = Result<T, E>>>(attempt: impl Fn() -> Try) -> T {
    let mut backoff = Backoff::default();
    loop {
        if let Ok(value) = attempt().await {
            return value;
        }
        backoff.pause().await;
    }
}
