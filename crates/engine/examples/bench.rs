//! Measures engines on loopback, all in this process, with real files under the temporary folder.
//!
//!     cargo run --release -p tollgate-engine --example bench -- [VALIDATORS] [ROUND_TRIP_MS]
//!
//! Every block is certified by every validator, as checkpoints are. Every note is checked afterwards.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rayon::prelude::*;
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_engine::{
    Application, Block, Config, Engine, Founding, Host, Log, Subject, TokioHost,
};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    BlindedNote, Denomination, Endpoint, Era, EraNumber, Genesis, Network, Note, NoteRequest,
    SecretKey, Statement, ValidatorId,
};

const WINDOW: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Load {
    payload_bytes: AtomicUsize,
    /// When the first validator had each block certified, and how many milliseconds after its proposal.
    certified: Mutex<Vec<(Instant, u64)>>,
}

/// Holds every message for so many milliseconds.
struct Delay(u64);

#[derive(borsh::BorshSerialize)]
struct Height(u64);

impl Statement for Height {
    const DOMAIN: &'static str = "tollgate/bench/1";
}

#[async_trait]
impl Application for Load {
    fn propose(&self, _: &[Block]) -> Bytes {
        let mut payload = vec![0; self.payload_bytes.load(Ordering::Relaxed)];
        blake3::Hasher::new().update(&rand::random::<[u8; 32]>()).finalize_xof().fill(&mut payload);
        payload.into()
    }

    async fn verify(&self, _: &Block) -> bool {
        true
    }

    async fn endorse(&self, _: &Subject, _: &[u8]) -> bool {
        true
    }

    async fn complete_era(&self, draft: Era) -> Era {
        draft
    }
}

impl Interceptor for Delay {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let delay = Duration::from_millis(self.0);
        let to = to.to_vec();
        let wire = wire.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            wire.send(topic, &to, body);
        });
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let count = std::env::args().nth(1).map_or(Ok(4), |count| count.parse())?;
    let round_trip_ms = std::env::args().nth(2).map_or(Ok(0), |ms| ms.parse())?;
    let identities: Vec<_> = (0..count).map(|_| SecretKey::generate()).collect();
    let started = Instant::now();
    let founding = Founding::among(&identities)?;
    println!("founded in {:.2?}: {} bytes", started.elapsed(), founding.to_bytes().len());
    let network = Network::new(Genesis {
        key: founding.key(),
        mint: founding.mint(),
        validators: founding.validators(),
        ..Authority::default().network().genesis().clone()
    })?;
    let ports =
        (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let addresses: Vec<SocketAddr> = ports.into_iter().flat_map(|port| port.local_addr()).collect();
    let endpoints: Vec<_> = (identities.iter().zip(&addresses))
        .map(|(key, address)| Endpoint { id: key.id(), peers: address.to_string(), api: "".into() })
        .collect();

    let folder = tempfile::tempdir()?;
    let load = Arc::new(Load::default());
    let mut engines = Vec::new();
    for (index, identity) in identities.into_iter().enumerate() {
        let config = Config {
            network: network.clone(),
            founding: founding.clone(),
            identity,
            endpoints: endpoints.clone(),
            resume: None,
            timing: Default::default(),
            host: TokioHost::current(),
            interceptor: (round_trip_ms > 0).then(|| Arc::new(Delay(round_trip_ms / 2)) as _),
        };
        let disk = folder.path().join(index.to_string());
        let (engine, log, _) =
            tollgate_engine::start(config, addresses[index], &disk, load.clone())?;
        tokio::spawn(execute(engine.clone(), log, (index == 0).then(|| load.clone())));
        engines.push(engine);
    }
    while !engines.iter().all(|engine| engine.status().caught_up) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    println!("all caught up {:.2?} after the ceremony began", started.elapsed());

    for (name, bytes) in [("idle", 0), ("1 KiB", 1 << 10), ("1 MiB", 1 << 20)] {
        load.payload_bytes.store(bytes, Ordering::Relaxed);
        watch(name, &load, count).await?;
    }
    load.payload_bytes.store(1 << 10, Ordering::Relaxed);
    for notes_each in [1, 8, 64] {
        mint(&network, &engines, notes_each).await?;
    }
    engines[count - 1].stop().await;
    watch("1 KiB, one just stopped", &load, count - 1).await?;
    futures::future::join_all(engines.iter().map(Engine::stop)).await;
    Ok(())
}

async fn execute(engine: Engine, mut log: Log, record: Option<Arc<Load>>) {
    let host = TokioHost::current();
    let validators = engine.status().committee;
    while let Ok(block) = log.next().await {
        log.acknowledge(&validators, false);
        engine.prune(block.height / 256 * 256);
        let engine = engine.clone();
        let host = host.clone();
        let record = record.clone();
        tokio::spawn(async move {
            engine.sign(Height(block.height)).await;
            if let Some(load) = record {
                load.certified.lock().push((Instant::now(), host.now().0 - block.time.0));
            }
        });
    }
}

async fn watch(name: &str, load: &Load, validators: usize) -> anyhow::Result<()> {
    let started = Instant::now();
    let cpu = cpu_seconds()?;
    load.certified.lock().clear();
    tokio::time::sleep(WINDOW).await;
    let cores = (cpu_seconds()? - cpu) / WINDOW.as_secs_f64() / validators as f64;
    let (mut times, mut waits): (Vec<_>, Vec<_>) = load.certified.lock().iter().copied().unzip();
    anyhow::ensure!(!waits.is_empty(), "no block was certified");
    waits.sort_unstable();
    times.insert(0, started);
    let gaps = times.windows(2).map(|pair| (pair[1] - pair[0]).as_millis());
    println!(
        "{name}: {:.1} blocks/s, certified in {} ms (p50) {} ms (p99), {cores:.3} cores each, pauses {:?} ms",
        waits.len() as f64 / WINDOW.as_secs_f64(),
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        gaps.filter(|&gap| gap > 400).collect::<Vec<_>>(),
    );
    Ok(())
}

/// Withdrawals of mixed sizes, 512 at a time, spread over the validators.
async fn mint(network: &Network, engines: &[Engine], notes_each: usize) -> anyhow::Result<()> {
    let sizes: Vec<_> = Denomination::all().collect();
    let blinded_note = |_| {
        let blinded_note = BlindedNote::new(&SecretKey::generate(), EraNumber(0));
        let denomination = sizes[rand::random_range(..sizes.len())];
        (NoteRequest { denomination, blinded: blinded_note.blind(network.id()) }, blinded_note)
    };
    let (requests, blinded_notes): (Vec<_>, Vec<_>) =
        (0..16_384).into_par_iter().map(blinded_note).unzip();
    let started = Instant::now();
    let cpu = cpu_seconds()?;
    let withdrawals = requests.chunks(notes_each).zip(engines.iter().cycle());
    let minted = stream::iter(withdrawals)
        .map(|(notes, engine)| engine.mint(EraNumber::GENESIS, notes.into(), Vec::new()));
    let signed = minted.buffered(512).collect::<Vec<_>>().await.into_iter().flatten().flatten();
    let seconds = started.elapsed().as_secs_f64();
    let cpu = cpu_seconds()? - cpu;

    let signed: Vec<_> = signed.collect();
    let notes: Vec<_> =
        blinded_notes.par_iter().zip(&signed).flat_map(|(it, by)| it.unblind(by)).collect();
    let good = notes.par_chunks(1024).flat_map(|notes| Note::verify_all(network, notes));
    anyhow::ensure!(good.filter(|&good| good).count() == blinded_notes.len(), "a note was bad");
    println!(
        "{notes_each} notes a withdrawal: {:.0} notes/s, {:.0} µs of CPU a note on each validator",
        blinded_notes.len() as f64 / seconds,
        1e6 * cpu / (blinded_notes.len() * engines.len()) as f64,
    );
    Ok(())
}

fn cpu_seconds() -> anyhow::Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(2);
    Ok(ticks.map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}
