//! Starts everyone and follows the epochs, until the run is over.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::ensure;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};
use tollgate_checker::{Entry, Reader, Recorder, Span};
use tollgate_protocol::{Draw, Endpoint, Epoch, Payout, ProberId};

use super::attackers;
use super::faults::{self, Faults};
use super::findings;
use super::goodput::Goodput;
use super::judge::{Judge, Settled};
use super::mail::{Letter, Mail, Message};
use super::member_faults::MemberFaults;
use super::prober::{EpochDraw, ModelProber};
use super::record;
use super::relay;
use super::setup::Setup;
use super::user::{self, GenesisChannel, Users};
use super::wallets::SharedWallet;
use super::world::{ModelRelay, RunCounters, World, read_clock};
use crate::generator::{Announcer, Cluster, Runtimes, Spawner, StrainMeter};
use crate::libc_shim::true_time;
use crate::measures::Histories;
use crate::population::Member;
use crate::reading;
use crate::report::Report;
use crate::rig::{Connections, Rig, RoundTrip, retry};
use crate::scenario::EventKind;
use crate::timeline::Timeline;

/// Runs this host's share of the world to its end. The first host reports all but the measures that follow from
/// the histories, and returns those.
pub async fn orchestrate(
    setup: Setup,
    users: Users,
    goodput: Arc<Goodput>,
    rig: &mut Rig,
    report: &mut Report,
) -> anyhow::Result<Option<Histories>> {
    let runtimes = Runtimes::new()?;
    let world = create(setup, &users, goodput, runtimes.spawner(), rig, report).await?;
    let cluster = &world.setup.cluster;
    let strain = StrainMeter::start(&world.spawner);
    let first_reading = rig.meter.read().await;
    let reader = Arc::new(reader(&world, rig));
    let watcher = reader.clone();
    tokio::spawn(async move { watcher.watch().await });
    let (settle, settlements) = mpsc::channel(4);
    tokio::spawn(keep_time(world.clone()));
    tokio::spawn(follow_payouts(world.clone(), settle));
    tokio::spawn(share_bookings(world.clone()));
    let mut audits = None;
    if cluster.is_first() {
        tokio::spawn(rig.meter.clone().follow());
        audits = Some(tokio::spawn(audit(world.clone(), rig.endpoints.clone())));
    }
    populate(&world, users);

    let judge = Judge::new(world.clone(), rig.meter.clone());
    let mut judging = tokio::spawn(judge.follow(settlements));
    let mut faults = Faults::new(&world.setup, rig);
    let mut ticks = tokio::time::interval(faults::TICK);
    let judge = loop {
        tokio::select! {
            judge = &mut judging => break judge??,
            _ = ticks.tick() => faults.act(&world.setup, &world.member_faults, rig).await?,
        }
        world.mail.check()?;
        let overdue = world.now() > 2.0 * world.closing_time() + 4.0;
        ensure!(!overdue, "the ledger has stopped settling epochs");
    };
    // Relays are still fetching the last payouts.
    sleep(world.epochs(0.25).min(Duration::from_secs(30))).await;
    for (place, _) in faults::liars(&world.setup).filter(|_| cluster.is_first()) {
        let attack_events = rig.attack_events(place).await;
        world.counters.attack_events.lock().extend(attack_events);
    }
    let last_reading = rig.meter.read().await;
    let mut own = judge.findings(&strain);
    report.measures.set("cosigning_witnesses", rig.cosigning_witnesses().await);
    report.measures.set("footprint_growth", judge.footprint_growth());
    report.measures.set("node_rejoin_epochs", faults.longest_rejoin(&world.setup, world.now()));
    if let Some(audits) = audits {
        own.violations.extend(audits.await?);
    }
    reader.sweep().await?;
    eprintln!("{:6.2}  the checker saw {}", world.now(), world.recorder.size()?);
    own.violations.extend(world.recorder.check(&rig.network)?.iter().map(ToString::to_string));
    world.mail.check()?;
    let hosts = cluster.gather("findings", own).await?;
    rig.check()?;
    report.note_lost_hosts(&cluster.finish().await?);
    let readings = [first_reading, last_reading];
    Ok(cluster.is_first().then(|| findings::report(&world.setup, hosts, readings, report)))
}

/// Starts the validators, and makes the world once they have made a block.
async fn create(
    setup: Setup,
    users: &Users,
    goodput: Arc<Goodput>,
    spawner: Spawner,
    rig: &mut Rig,
    report: &mut Report,
) -> anyhow::Result<Arc<World>> {
    let own_record = Recorder::in_memory_by(true_time);
    let size = &setup.scenario.size;
    let epochs = setup.scenario.epochs as usize + 2;
    let channels = 2 * setup.all.users.len() + epochs * (9 * size.relays + size.users / 4);
    own_record.reserve(channels / setup.cluster.generators);
    own_record.record_all(users.channels.iter().flatten().map(GenesisChannel::entry).collect());
    for (place, _) in faults::liars(&setup) {
        own_record.record(Entry::Dishonest(rig.endpoints[place].id.key()));
    }
    let (mail, letters) = Mail::open(&setup.cluster).await?;
    let recorder = record::share(&own_record, &setup, &mail);
    let connections = Connections::to(rig, &recorder);
    // Faults are timed from the first block, and that waits for the witnesses.
    let timed_faults = Arc::new(OnceLock::<Arc<MemberFaults>>::new());
    let witness_uplink = |witness| {
        let faults = timed_faults.clone();
        let reach: RoundTrip = Arc::new(move |place| match faults.get() {
            Some(faults) => faults.witness_round_trip(witness, place),
            None => Some(Duration::ZERO),
        });
        connections.own_uplink(&reach)
    };
    let witnesses = setup.keys.witnesses(size.witnesses);
    let witnesses =
        witnesses.only(|place| setup.cluster.host_of_witness(place) == setup.cluster.here);
    spawner.run_witnesses(|| witnesses.start(&rig.network_file(), witness_uplink))?;
    let first = faults::begin(&setup, rig).await?;
    let member_faults = Arc::new(MemberFaults::new(&setup, first, &mut report.not_run));
    timed_faults.get_or_init(|| member_faults.clone());
    let observer = connections.uplink(0);
    retry(|| observer.tip()).await?;
    let Setup { scenario, all, params, .. } = &setup;
    for (from, until) in member_faults.partitions() {
        let time = |at: f64| first.plus_ms((at * params.epoch_ms as f64) as u64);
        let until = time(until.min(scenario.epochs as f64));
        recorder.record(Entry::Partition(Span { from: time(from), until }));
    }
    let world = Arc::new(World {
        announcer: Announcer::default(),
        waits: Timeline::open(
            &rig.network_file().with_file_name("waits.csv"),
            "what,region,wait_ms",
        )?,
        kept_connections: rig.sockets()? / 2,
        relays: (0..all.relays.len())
            .map(|index| ModelRelay::new(index, setup.first_score_bps(index)))
            .collect(),
        links: all.relays.iter().map(|_| Mutex::default()).collect(),
        odds: RwLock::new(setup.odds(setup.cluster.here, |index| setup.first_score_bps(index))),
        identities: RwLock::default(),
        clock: RwLock::new(read_clock(&observer)),
        ended: watch::Sender::new(0),
        counters: RunCounters::default(),
        network: rig.network.clone(),
        attacker_connections: Connections::for_attackers(rig, &recorder),
        setup,
        recorder,
        own_record,
        mail,
        goodput,
        connections,
        spawner,
        member_faults,
        observer,
    });
    tokio::spawn(deliver(world.clone(), letters));
    Ok(world)
}

/// Each validator is watched by one host, and each host watches at least one.
fn reader(world: &World, rig: &Rig) -> Reader {
    let Cluster { here, generators, .. } = world.setup.cluster;
    let shares = generators.min(rig.endpoints.len());
    Reader::new(rig.network.clone(), rig.endpoints.clone(), world.recorder.clone())
        .watching_only(|place| place % shares == here % shares)
}

/// Starts this host's members.
fn populate(world: &Arc<World>, mut users: Users) {
    let setup = &world.setup;
    let Setup { scenario, all, .. } = setup;
    for index in setup.own_relays() {
        if index < scenario.size.relays {
            world.relays[index].state.lock().identity = Some(relay::begin(world, index, 0));
        }
        world.spawn(Member::Relay(index), relay::live(world.clone(), index));
        world.spawn(Member::Relay(index), relay::announce(world.clone(), index));
    }
    let mut probers = Vec::new();
    for index in (0..all.probers.len()).filter(|&index| setup.is_here(Member::Prober(index))) {
        let prober = Arc::new(ModelProber::new(world, index));
        let traits = &all.probers[index].traits;
        if traits.arrives > 0.0 {
            tokio::spawn(prober.clone().join(world.clone()));
        }
        if !traits.honest() {
            world.recorder.record(Entry::Dishonest(prober.id.key()));
        }
        probers.push(prober);
    }
    let in_ring = (0..all.probers.len()).filter(|&index| all.probers[index].traits.ring);
    let ring = Arc::new(in_ring.map(|index| setup.key(Member::Prober(index)).id()).collect());
    attackers::start(world, &ring);
    tokio::spawn(follow_draws(world.clone(), probers, ring));
    for sharers in users.wallets {
        let wallet = SharedWallet::new(&sharers);
        for index in sharers {
            let channels = users.channels.get_mut(index).map(std::mem::take).unwrap_or_default();
            let life = user::live(world.clone(), index, wallet.clone(), channels);
            world.spawn(Member::User(index), life);
        }
    }
}

/// Acts on what generators send this one.
async fn deliver(world: Arc<World>, mut letters: mpsc::UnboundedReceiver<Letter>) {
    let identity = |relay| world.identities.read().get(&relay).cloned();
    while let Some((sent, message)) = letters.recv().await {
        world.note_waking(Duration::from_millis(true_time().ms_since(sent)));
        match message {
            Message::Probed { relay, epoch, receipt } => {
                let Some(identity) = identity(relay) else { continue };
                identity.take_receipt(&world, receipt, receipt.total, false);
                let probed = &mut world.relays[identity.index].state.lock().probed_bytes;
                probed.resize(probed.len().max(epoch.0 as usize + 1), 0);
                probed[epoch.0 as usize] += receipt.total.0;
            }
            Message::Released { relay, channel } => {
                if let Some(identity) = identity(relay) {
                    identity.close(&world, channel);
                }
            }
            Message::Booked(links) => {
                for (link, booked_bps) in links {
                    world.links[link].lock().booked_bps = booked_bps;
                }
            }
            Message::Heard(heard, entries) => world.own_record.record_at(heard, entries),
        }
    }
}

/// Keeps other hosts' probers informed of how full this host's links are.
async fn share_bookings(world: Arc<World>) {
    loop {
        let booked = |link: usize| (link, world.links[link].lock().booked_bps);
        world.mail.tell_others(&Message::Booked(world.setup.own_relays().map(booked).collect()));
        sleep(world.epochs(0.05)).await;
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
    // So receipts are dated as by a relay, which reads the validators' clocks one trip late.
    let synchronise = async {
        let relay =
            world.observer.sibling(world.connections.routes(0, &world.reach(Member::Relay(0))));
        loop {
            relay.synchronise().await;
            sleep(Duration::from_secs(5)).await;
        }
    };
    tokio::join!(listen, announce, synchronise);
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
        for prober in &probers {
            world.spawn(
                Member::Prober(prober.index),
                prober.clone().work(world.clone(), round.clone()),
            );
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
        let place = |row: Payout| Some((world.setup.relay_keys.get(&row.relay)?.0, row));
        let mut rows: Vec<_> = rows.into_iter().filter_map(place).collect();
        let mut scores = vec![None; world.relays.len()];
        for (index, row) in &rows {
            scores[*index] = row.capacity_bps.map(|score| score.0 as f64).or(scores[*index]);
        }
        for (relay, score) in world.relays.iter().zip(&scores) {
            relay.state.lock().score_bps = *score;
        }
        *world.odds.write() = world.setup.odds(world.setup.cluster.here, |index| scores[index]);
        rows.retain(|(index, _)| world.setup.is_here(Member::Relay(*index)));
        rows.shrink_to_fit();
        if judge.send(Settled { summary, rows, at }).await.is_err() {
            return;
        }
    }
}
