//! One process's share of a swarm's relays.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tollgate_checker::system_time;
use tollgate_protocol::{
    ByteCount, ChannelTerms, Claims, Endpoint, Epoch, Network, Receipt, Signed, Transaction,
    TxResult,
};
use tollgate_relay::{CLAIM_HEDGE_DELAY, CLAIM_TIMEOUT, Config, RelayHooks, SettledEpoch};
use tollgate_uplink::{Backoff, Uplink};

use crate::rig::{Keys, Placement};

/// What a process is to run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Batch {
    pub(super) network: PathBuf,
    pub(super) data: PathBuf,
    pub(super) secret: String,
    pub(super) relays: Range<usize>,
}

/// What a process writes to its output, a line of JSON each.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Event {
    /// A relay was bonded and announced, so long after it started.
    Listed { after_s: f64 },
    /// A relay verified the payout that covers its receipt of this epoch, so long after the end.
    Paid { epoch: Epoch, wait_s: f64 },
}

struct Context {
    network: Network,
    endpoints: Vec<Endpoint>,
    keys: Keys,
    data: PathBuf,
}

impl Batch {
    /// Runs the batch in this JSON, until this process's input ends.
    pub fn run(json: &str) -> anyhow::Result<()> {
        let batch: Self = serde_json::from_str(json)?;
        std::thread::spawn(|| {
            std::io::stdin().lines().count();
            std::process::exit(0)
        });
        let (network, endpoints) = tollgate_config::load_network(&batch.network)?;
        let keys = Placement { secret: Some(batch.secret), ..Placement::default() }.keys();
        let context = Arc::new(Context { network, endpoints, keys, data: batch.data });
        let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(4).enable_all().build()?.block_on(async {
            let mut relays: JoinSet<_> =
                batch.relays.map(|index| run_relay(context.clone(), index)).collect();
            relays.join_next().await.map_or(Ok(()), |ended| ended?)
        })
    }
}

/// The channel on which a relay is paid.
pub(super) fn channel(keys: &Keys, index: usize) -> ChannelTerms {
    let id = keys.of("channel", index).id();
    let relay = keys.of("relay", index).id();
    ChannelTerms { id, relay, deposit: ByteCount(1 << 30), expires: Epoch(144) }
}

async fn run_relay(context: Arc<Context>, index: usize) -> anyhow::Result<()> {
    let Context { network, endpoints, keys, data } = &*context;
    let epoch_ms = network.params().epoch_ms;
    sleep(Duration::from_millis(rand::random_range(0..epoch_ms / 2))).await;
    let began = Instant::now();
    let address = IpAddr::from(Ipv4Addr::new(127, 1 + (index >> 8) as u8, index as u8, 1));
    let uplink = Uplink::direct(network.clone(), endpoints, Some(address));
    let config = Config {
        data: data.join(index.to_string()),
        listen: (address, 0).into(),
        source: Some(address),
        claim_mbps: 10.0,
        ..Config::default()
    };
    let (tell, mut paid) = watch::channel(None);
    let on_paid = Arc::new(move |settled: &SettledEpoch| {
        tell.send_replace(Some((settled.summary.epoch, system_time())));
    });
    let hooks = RelayHooks { on_paid: Some(on_paid), ..RelayHooks::default() };
    let key = keys.of("relay", index);
    let relay = tollgate_relay::start_with(config, key.clone(), uplink.clone(), hooks)?;
    relay.listed().await;
    print(&Event::Listed { after_s: began.elapsed().as_secs_f64() });

    let payer = keys.of("channel", index);
    let claimer = uplink.with_hedge_delay(CLAIM_HEDGE_DELAY);
    loop {
        let Some(tip) = uplink.latest().filter(|tip| tip.epoch_ends > system_time()) else {
            sleep(Duration::from_secs(1)).await;
            continue;
        };
        let receipt = *Receipt::sign(network.id(), &payer, ByteCount(1_000 * tip.epoch.next().0));
        let claims = Claims { receipts: vec![receipt], close: Vec::new() };
        let claims = Transaction::Claims(Signed::new(network.id(), &key, claims));
        sleep(Duration::from_millis(tip.epoch_ends.ms_since(system_time()))).await;
        let saved_in = submit(&claimer, claims).await;
        let covering = paid.wait_for(|paid| paid.is_some_and(|(epoch, _)| epoch >= saved_in));
        if let Some((_, at)) = *covering.await? {
            let wait_s = at.ms_since(tip.epoch_ends) as f64 / 1e3;
            print(&Event::Paid { epoch: tip.epoch, wait_s });
        }
    }
}

/// Submits claims until they are saved, and returns the epoch in which they count.
async fn submit(uplink: &Uplink, claims: Transaction) -> Epoch {
    let mut backoff = Backoff::default();
    loop {
        if let Ok(Ok(answer)) = timeout(CLAIM_TIMEOUT, uplink.submit(claims.clone())).await
            && let TxResult::Saved { epoch, .. } = answer.result
        {
            return epoch;
        }
        backoff.pause().await;
    }
}

fn print(event: &Event) {
    println!("{}", serde_json::to_string(event).expect("plain data can be written"));
}
