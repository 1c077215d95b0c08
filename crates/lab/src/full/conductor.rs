//! Starts everyone and follows the epochs, until the run is over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};
use tollgate_checker::{Entry, Reader, Recorder, Span};
use tollgate_protocol::{Draw, Endpoint, Epoch, SeatId, Timestamp};

use super::bank::Bank;
use super::cast::Cast;
use super::crews::{Crews, Foreman};
use super::faults::{self, Faults};
use super::goodput::Goodput;
use super::judge::{Judge, Settled};
use super::relay::{self, Volunteer};
use super::rogues;
use super::seat::{Round, Seat};
use super::user::{self, Heirloom};
use super::weather::Weather;
use super::world::{Tally, World, read_clock};
use crate::measures::Histories;
use crate::population::Member;
use crate::quirks::true_time;
use crate::reading;
use crate::report::Report;
use crate::rig::{Lines, Rig, persist};
use crate::scenario::Happening;

/// Runs the world to its end, and reports all but the measures that follow from the histories.
pub async fn conduct(
    cast: Cast,
    founders: Vec<Vec<Heirloom>>,
    goodput: Arc<Goodput>,
    rig: &mut Rig,
    report: &mut Report,
) -> anyhow::Result<Histories> {
    let recorder = Recorder::in_memory_by(true_time);
    let size = &cast.scenario.size;
    let epochs = cast.scenario.epochs as usize + 2;
    recorder.reserve(2 * cast.all.users.len() + epochs * (9 * size.relays + size.users / 4));
    recorder.record_all(founders.iter().flatten().map(Heirloom::entry).collect());
    for (place, _) in faults::liars(&cast) {
        recorder.record(Entry::Dishonest(rig.endpoints[place].id.key()));
    }
    let crews = Crews::new()?;
    let first = faults::begin(&cast, rig).await?;
    let world =
        Arc::new(create(cast, first, recorder, goodput, crews.foreman(), rig, report).await?);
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
    let mut faults = Faults::new(&world.cast, rig);
    let mut ticks = tokio::time::interval(faults::TICK);
    let events = world.cast.scenario.events.iter();
    let last_event =
        events.map(|it| it.starts(world.cast.scenario.size.epoch_s)).fold(0.0, f64::max);
    while !judge.is_over() || world.now() < last_event {
        tokio::select! {
            Some(settled) = settlements.recv() => judge.note_epoch(settled, &rig.usage().await),
            _ = ticks.tick() => faults.act(&world.cast, &world.weather, rig).await?,
        }
        let overdue = world.now() > 2.0 * world.closing_time() + 4.0;
        ensure!(!overdue, "the ledger has stopped settling epochs");
    }
    // Relays are still fetching the last payouts.
    sleep(world.epochs(0.25).min(Duration::from_secs(30))).await;
    for (place, _) in faults::liars(&world.cast) {
        let deeds = rig.deeds(place).await;
        world.tally.deeds.lock().extend(deeds);
    }
    let seen = judge.conclude(&rig.usage().await, report);
    report.measures.set("node_rejoin_epochs", faults.longest_rejoin(&world.cast, world.now()));
    report.violations.extend(audits.await?);
    auditor.sweep().await?;
    eprintln!("{:6.2}  the checker saw {}", world.now(), world.recorder.size()?);
    report.violations.extend(world.recorder.check(&rig.network)?.iter().map(ToString::to_string));
    rig.check().map(|()| seen)
}

async fn create(
    cast: Cast,
    first: Timestamp,
    recorder: Recorder,
    goodput: Arc<Goodput>,
    foreman: Foreman,
    rig: &Rig,
    report: &mut Report,
) -> anyhow::Result<World> {
    let lines = Lines::to(rig, &recorder);
    let observer = lines.uplink(0);
    persist(|| observer.tip()).await?;
    let weather = Arc::new(Weather::new(&cast, first, &mut report.not_run));
    let Cast { scenario, all, params, .. } = &cast;
    for (from, until) in weather.partitions() {
        let time = |at: f64| first.plus_ms((at * params.epoch_ms as f64) as u64);
        let until = time(until.min(scenario.epochs as f64));
        recorder.record(Entry::Partition(Span { from: time(from), until }));
    }
    // Those who arrive come with gifts, which were bought beforehand.
    let newcomers = all.users.len() - scenario.size.users;
    Ok(World {
        bank: Bank::new(&cast.keys, 3 * newcomers / 2 + all.relays.len()),
        relays: (0..all.relays.len())
            .map(|it| Volunteer::new(it, cast.first_score_bps(it)))
            .collect(),
        links: all.relays.iter().map(|_| Mutex::default()).collect(),
        odds: RwLock::new(cast.odds(|it| cast.first_score_bps(it))),
        identities: RwLock::default(),
        clock: RwLock::new(read_clock(&observer)),
        ended: watch::Sender::new(0),
        tally: Tally::default(),
        network: rig.network.clone(),
        cast,
        recorder,
        goodput,
        lines,
        foreman,
        weather,
        observer,
    })
}

fn populate(world: &Arc<World>, founders: Vec<Vec<Heirloom>>) {
    let Cast { scenario, all, .. } = &world.cast;
    Bank::open(world);
    for index in 0..scenario.size.relays {
        world.relays[index].state.lock().identity = Some(relay::begin(world, index, 0));
    }
    for index in 0..all.relays.len() {
        world.spawn(Member::Relay(index), relay::live(world.clone(), index));
    }
    let seats: Vec<_> = (0..all.probers.len()).map(|it| Arc::new(Seat::new(world, it))).collect();
    for (seat, prober) in seats.iter().zip(&all.probers) {
        if prober.traits.arrives > 0.0 {
            tokio::spawn(seat.clone().join(world.clone()));
        }
        if !prober.traits.honest() {
            world.recorder.record(Entry::Dishonest(seat.id.key()));
        }
    }
    let in_ring = seats.iter().zip(&all.probers).filter(|(_, it)| it.traits.ring);
    let ring = Arc::new(in_ring.map(|(seat, _)| seat.id).collect());
    rogues::start(world, &ring);
    tokio::spawn(follow_draws(world.clone(), seats, ring));
    let heirlooms = founders.into_iter().chain(std::iter::repeat_with(Vec::new));
    for (index, heirlooms) in (0..all.users.len()).zip(heirlooms) {
        world.spawn(Member::User(index), user::live(world.clone(), index, heirlooms));
    }
}

/// Has a new reader verify the settled epochs whenever the scenario says, and returns what they found.
async fn audit(world: Arc<World>, endpoints: Vec<Endpoint>) -> Vec<String> {
    let Cast { scenario, all, .. } = &world.cast;
    let mut flaws = Vec::new();
    for (place, event) in scenario.events.iter().enumerate() {
        if matches!(event.kind, Happening::AuditFromScratch) {
            world.until(event.starts(scenario.size.epoch_s)).await;
            let settled = world.observer.latest().and_then(|it| it.settled);
            let epochs = settled.map_or(0, |it| it.next().0);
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

/// Sets the seats to work on each draw. They share one copy of it, where real ones each fetch theirs.
async fn follow_draws(world: Arc<World>, seats: Vec<Arc<Seat>>, ring: Arc<BTreeSet<SeatId>>) {
    let mut ended = world.ended.subscribe();
    let params = &world.cast.params;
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
        let (Ok(proof), Ok(tip)) = (proof, persist(|| world.observer.tip()).await) else {
            continue;
        };
        let left = Duration::from_millis(tip.epoch_ends.ms_since(world.ledger_time().now));
        let start = Instant::now() + left - Duration::from_millis(params.epoch_ms);
        // Real seats work on machines of their own, and would not hold up the relays' payouts.
        sleep(world.epochs(0.002)).await;
        let draw = || Draw::new(params, proof.roster, proof.beacon.signature().randomness());
        let draw = Arc::new(tokio::task::block_in_place(draw));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let planners = Arc::new(Semaphore::new(cores.div_ceil(4)));
        let round = Arc::new(Round { draw, start, ring: ring.clone(), planners });
        for (index, seat) in seats.iter().enumerate() {
            world.spawn(Member::Prober(index), seat.clone().work(world.clone(), round.clone()));
        }
    }
}

/// Hands on each settled epoch, once relays and users have learnt its scores.
async fn follow_payouts(world: Arc<World>, judge: mpsc::Sender<Settled>) {
    let mut ended = world.ended.subscribe();
    for epoch in (0..).map(Epoch) {
        ended.wait_for(|&ended| ended > epoch.0).await.map(drop).ok();
        persist(|| world.observer.epoch(epoch)).await.ok();
        let at = world.now();
        let Ok((rows, summary)) = persist(|| world.observer.payouts(epoch)).await else { return };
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
        *world.odds.write() = world.cast.odds(|index| scores[index]);
        if judge.send(Settled { summary, rows, at }).await.is_err() {
            return;
        }
    }
}
