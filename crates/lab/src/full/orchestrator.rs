//! Starts everyone and follows the epochs, until the run is over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};
use tollgate_checker::{Entry, Reader, Recorder, Span};
use tollgate_protocol::{Draw, Endpoint, Epoch, ProberId, Timestamp};

use super::attackers;
use super::bank::Bank;
use super::faults::{self, Faults};
use super::goodput::Goodput;
use super::judge::{Judge, Settled};
use super::member_faults::MemberFaults;
use super::prober::{EpochDraw, ModelProber};
use super::relay;
use super::restock;
use super::runtimes::{Runtimes, Spawner};
use super::setup::Setup;
use super::user::{self, GenesisChannel};
use super::world::{ModelRelay, RunCounters, World, read_clock};
use crate::libc_shim::true_time;
use crate::measures::Histories;
use crate::population::Member;
use crate::reading;
use crate::report::Report;
use crate::rig::{Connections, Rig, retry};
use crate::scenario::EventKind;

/// Runs the world to its end, and reports all but the measures that follow from the histories.
pub async fn orchestrate(
    setup: Setup,
    founders: Vec<Vec<GenesisChannel>>,
    goodput: Arc<Goodput>,
    rig: &mut Rig,
    report: &mut Report,
) -> anyhow::Result<Histories> {
    let recorder = Recorder::in_memory_by(true_time);
    let size = &setup.scenario.size;
    let epochs = setup.scenario.epochs as usize + 2;
    recorder.reserve(2 * setup.all.users.len() + epochs * (9 * size.relays + size.users / 4));
    recorder.record_all(founders.iter().flatten().map(GenesisChannel::entry).collect());
    for (place, _) in faults::liars(&setup) {
        recorder.record(Entry::Dishonest(rig.endpoints[place].id.key()));
    }
    let runtimes = Runtimes::new()?;
    let first = faults::begin(&setup, rig).await?;
    let world =
        Arc::new(create(setup, first, recorder, goodput, runtimes.spawner(), rig, report).await?);
    let reader = || Reader::new(rig.network.clone(), rig.endpoints.clone(), world.recorder.clone());
    let watcher = reader();
    let auditor = reader();
    tokio::spawn(async move { watcher.watch().await });
    let (settle, mut settlements) = mpsc::channel(4);
    tokio::spawn(keep_time(world.clone()));
    tokio::spawn(follow_payouts(world.clone(), settle));
    let audits = tokio::spawn(audit(world.clone(), rig.endpoints.clone()));
    populate(&world, founders);

    let mut judge = Judge::new(world.clone());
    let mut faults = Faults::new(&world.setup, rig);
    let mut ticks = tokio::time::interval(faults::TICK);
    let events = world.setup.scenario.events.iter();
    let last_event =
        events.map(|event| event.starts(world.setup.scenario.size.epoch_s)).fold(0.0, f64::max);
    while !judge.is_over() || world.now() < last_event {
        tokio::select! {
            Some(settled) = settlements.recv() => judge.note_epoch(settled, &rig.usage().await),
            _ = ticks.tick() => faults.act(&world.setup, &world.member_faults, rig).await?,
        }
        let overdue = world.now() > 2.0 * world.closing_time() + 4.0;
        ensure!(!overdue, "the ledger has stopped settling epochs");
    }
    // Relays are still fetching the last payouts.
    sleep(world.epochs(0.25).min(Duration::from_secs(30))).await;
    for (place, _) in faults::liars(&world.setup) {
        let attack_events = rig.attack_events(place).await;
        world.counters.attack_events.lock().extend(attack_events);
    }
    let seen = judge.conclude(&rig.usage().await, report);
    report.measures.set("node_rejoin_epochs", faults.longest_rejoin(&world.setup, world.now()));
    report.violations.extend(audits.await?);
    auditor.sweep().await?;
    eprintln!("{:6.2}  the checker saw {}", world.now(), world.recorder.size()?);
    report.violations.extend(world.recorder.check(&rig.network)?.iter().map(ToString::to_string));
    rig.check().map(|()| seen)
}

async fn create(
    setup: Setup,
    first: Timestamp,
    recorder: Recorder,
    goodput: Arc<Goodput>,
    spawner: Spawner,
    rig: &Rig,
    report: &mut Report,
) -> anyhow::Result<World> {
    let connections = Connections::to(rig, &recorder);
    let observer = connections.uplink(0);
    retry(|| observer.tip()).await?;
    let member_faults = Arc::new(MemberFaults::new(&setup, first, &mut report.not_run));
    let Setup { scenario, all, params, .. } = &setup;
    for (from, until) in member_faults.partitions() {
        let time = |at: f64| first.plus_ms((at * params.epoch_ms as f64) as u64);
        let until = time(until.min(scenario.epochs as f64));
        recorder.record(Entry::Partition(Span { from: time(from), until }));
    }
    // Those who arrive come with gifts, which were bought beforehand.
    let newcomers = all.users.len() - scenario.size.users;
    Ok(World {
        bank: Bank::new(&setup.keys, 3 * newcomers / 2 + all.relays.len()),
        relays: (0..all.relays.len())
            .map(|index| ModelRelay::new(index, setup.first_score_bps(index)))
            .collect(),
        links: all.relays.iter().map(|_| Mutex::default()).collect(),
        odds: RwLock::new(setup.odds(|index| setup.first_score_bps(index))),
        identities: RwLock::default(),
        clock: RwLock::new(read_clock(&observer)),
        ended: watch::Sender::new(0),
        counters: RunCounters::default(),
        network: rig.network.clone(),
        attacker_connections: Connections::to(rig, &recorder),
        setup,
        recorder,
        goodput,
        connections,
        spawner,
        member_faults,
        observer,
    })
}

fn populate(world: &Arc<World>, founders: Vec<Vec<GenesisChannel>>) {
    let Setup { scenario, all, .. } = &world.setup;
    restock::start(world);
    for index in 0..scenario.size.relays {
        world.relays[index].state.lock().identity = Some(relay::begin(world, index, 0));
    }
    for index in 0..all.relays.len() {
        world.spawn(Member::Relay(index), relay::live(world.clone(), index));
    }
    let probers: Vec<_> =
        (0..all.probers.len()).map(|index| Arc::new(ModelProber::new(world, index))).collect();
    for (prober, member) in probers.iter().zip(&all.probers) {
        if member.traits.arrives > 0.0 {
            tokio::spawn(prober.clone().join(world.clone()));
        }
        if !member.traits.honest() {
            world.recorder.record(Entry::Dishonest(prober.id.key()));
        }
    }
    let in_ring = probers.iter().zip(&all.probers).filter(|(_, member)| member.traits.ring);
    let ring = Arc::new(in_ring.map(|(prober, _)| prober.id).collect());
    attackers::start(world, &ring);
    tokio::spawn(follow_draws(world.clone(), probers, ring));
    let genesis_channels = founders.into_iter().chain(std::iter::repeat_with(Vec::new));
    for (index, genesis_channels) in (0..all.users.len()).zip(genesis_channels) {
        world.spawn(Member::User(index), user::live(world.clone(), index, genesis_channels));
    }
}

/// Has a new reader verify the settled epochs whenever the scenario says, and returns what they found.
async fn audit(world: Arc<World>, endpoints: Vec<Endpoint>) -> Vec<String> {
    let Setup { scenario, all, .. } = &world.setup;
    let mut flaws = Vec::new();
    for (place, event) in scenario.events.iter().enumerate() {
        if matches!(event.kind, EventKind::AuditFromScratch) {
            world.until(event.starts(scenario.size.epoch_s)).await;
            let settled = world.observer.latest().and_then(|tip| tip.settled);
            let epochs = settled.map_or(0, |last| last.next().0);
            let asked = all.victims(scenario, place);
            let verdict =
                reading::audit(&world.network, &endpoints, &asked, &world.recorder, epochs).await;
            flaws.extend(verdict.err().map(|flaw| format!("a new reader found that {flaw}")));
        }
    }
    flaws
}

async fn keep_time(world: Arc<World>) {
    let listen = async {
        loop {
            world.observer.tip().await.ok();
            sleep(Duration::from_millis(200)).await;
        }
    };
    let announce = async {
        loop {
            *world.clock.write() = read_clock(&world.observer);
            let Epoch(ended) = world.ledger_time().current_epoch();
            world.ended.send_if_modified(|known| std::mem::replace(known, ended) != ended);
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::join!(listen, announce);
}

/// Sets the probers to work on each draw. They share one copy of it, where real ones each fetch theirs.
async fn follow_draws(
    world: Arc<World>,
    probers: Vec<Arc<ModelProber>>,
    ring: Arc<BTreeSet<ProberId>>,
) {
    let mut ended = world.ended.subscribe();
    let params = &world.setup.params;
    for epoch in (0..).map(Epoch) {
        ended.wait_for(|&ended| ended >= epoch.0).await.map(drop).ok();
        let proof = loop {
            match world.observer.draw(epoch).await {
                Err(_) if world.ledger_time().epoch <= epoch => {
                    sleep(Duration::from_millis(200)).await
                }
                answer => break answer,
            }
        };
        let (Ok(proof), Ok(tip)) = (proof, retry(|| world.observer.tip()).await) else {
            continue;
        };
        let left = Duration::from_millis(tip.epoch_ends.ms_since(world.ledger_time().now));
        let start = Instant::now() + left - Duration::from_millis(params.epoch_ms);
        // Real probers work on machines of their own, and would not hold up the relays' payouts.
        sleep(world.epochs(0.002)).await;
        let draw = || Draw::new(params, proof.roster, proof.beacon.signature().randomness());
        let draw = Arc::new(tokio::task::block_in_place(draw));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let planners = Arc::new(Semaphore::new(cores.div_ceil(4)));
        let round = Arc::new(EpochDraw { draw, start, ring: ring.clone(), planners });
        for (index, prober) in probers.iter().enumerate() {
            world.spawn(Member::Prober(index), prober.clone().work(world.clone(), round.clone()));
        }
    }
}

/// Hands on each settled epoch, once relays and users have learnt its scores.
async fn follow_payouts(world: Arc<World>, judge: mpsc::Sender<Settled>) {
    let mut ended = world.ended.subscribe();
    for epoch in (0..).map(Epoch) {
        ended.wait_for(|&ended| ended > epoch.0).await.map(drop).ok();
        retry(|| world.observer.epoch(epoch)).await.ok();
        let at = world.now();
        let Ok((rows, summary)) = retry(|| world.observer.payouts(epoch)).await else { return };
        let rows: Vec<_> = {
            let identities = world.identities.read();
            rows.into_iter()
                .filter_map(|row| Some((identities.get(&row.relay)?.index, row)))
                .collect()
        };
        let mut scores = vec![None; world.relays.len()];
        for (index, row) in &rows {
            scores[*index] = row.capacity_bps.map(|score| score.0 as f64).or(scores[*index]);
        }
        for (relay, score) in world.relays.iter().zip(&scores) {
            relay.state.lock().score_bps = *score;
        }
        *world.odds.write() = world.setup.odds(|index| scores[index]);
        if judge.send(Settled { summary, rows, at }).await.is_err() {
            return;
        }
    }
}
