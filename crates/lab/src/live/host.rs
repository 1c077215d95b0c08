//! The course of a run on one host: set up, act, drain, and hand in what was seen.
//!
//! A host that has only a validator may really crash or lose power. Started again with the same
//! command, it finds the same run in its folder, and takes it up with whatever its disk has kept.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use tollgate_checker::Entry;
use tollgate_protocol::{ByteCount, codec};

use super::address::Layout;
use super::deal::Deal;
use super::observation::Observations;
use super::setup::{Plan, Spec};
use super::{Observation, Setup, Testbed, Timetable, bulletin, events, speed};
use crate::coordinator::Coordinator;
use crate::libc_shim::true_time;
use crate::measures::quantile;
use crate::population::Member;
use crate::reading::Settled;
use crate::usage::Usage;

const TIME_TO_START: Duration = Duration::from_secs(600);
const TIME_TO_FINISH: Duration = Duration::from_secs(180);

/// Acts out this host's share of a run specification, in an empty folder. The first host returns what all saw.
pub fn act(
    spec: Spec,
    out: &Path,
    hosts: Vec<SocketAddr>,
    here: usize,
    one_quiet_epoch: bool,
) -> anyhow::Result<Option<Observations>> {
    let mut layout = Layout::even(hosts.len().max(1), here);
    let progress =
        if spec.control.is_some() { ProgressBar::hidden() } else { ProgressBar::no_length() };
    let coordinator = Coordinator::open(&hosts, here)?;
    let behind_ns = coordinator.set_clock()?;
    let began = true_time();
    let plan = coordinator.agree("plan", || Plan::found(spec.clone(), layout.hosts))?;
    anyhow::ensure!(
        plan.is_of(&spec),
        "the first host was given another scenario, or other options"
    );
    let resumed = plan.is_saved_in(out);
    if !resumed {
        super::clear(out);
        plan.save(out)?;
    }
    let setup = Setup::load(out)?;
    if layout.is_large() {
        let speeds = speed::of_hosts(&coordinator, &layout, TIME_TO_START)?;
        let reserved = layout.hosts_without_users(&setup.all);
        layout.deal = Some(Arc::new(Deal::by_speed(&setup.all, &speeds[reserved..])));
    }
    let testbed = Arc::new(Testbed::build(setup, layout.clone(), hosts, coordinator, progress)?);
    if here > 0 {
        testbed.say(format!("this host's clock is put on by {:.1} ms", behind_ns as f64 / 1e6));
    }
    let _witnesses =
        (here == 0).then(|| testbed.observer.start_witnesses(&testbed.setup)).transpose()?;
    let timetable = set_up(&testbed)?;
    if here > 0 {
        let testbed = testbed.clone();
        std::thread::spawn(move || correct_drift(&testbed));
    }

    if resumed {
        let at = began;
        let there = testbed.machines().filter(|machine| machine.pid().is_some());
        for machine in there {
            testbed.observe(Observation::Restarted { member: machine.member, at });
        }
    }
    events::schedule(&testbed, if resumed { timetable.now() } else { f64::MIN });
    let watcher = testbed.clone();
    std::thread::spawn(move || {
        if let Some(error) = watch(&watcher).err().filter(|_| !watcher.over()) {
            watcher.observe(Observation::NotRun(format!("keeping the nodes running: {error:#}")));
        }
    });
    testbed.reach(testbed.setup.scenario.epochs as f64)?;
    testbed.coordinator.agree("drained", || drain(&testbed, one_quiet_epoch))?;
    if let Err(error) = read_saved(&testbed) {
        testbed
            .observe(Observation::NotRun(format!("reading what users' channels saved: {error:#}")));
    }
    // The sweep of a large network takes minutes, and needs only the validators.
    let settled = testbed.observer.settled().clone();
    if here == 0 || testbed.machines().any(|machine| matches!(machine.member, Member::Validator(_)))
    {
        barrier(&testbed, "read", TIME_TO_FINISH)?;
        testbed.coordinator.agree("swept", || testbed.observer.sweep())?;
    } else {
        testbed.coordinator.reach("read", here)?;
    }
    let observations = testbed.end();
    testbed.progress.finish_and_clear();

    if here > 0 {
        return upload_results(&testbed, &observations).map(|()| None);
    }
    testbed.coordinator.post("notes of host 0", &())?;
    let mut seen = Observations { timetable, settled, observations };
    let lost = testbed.coordinator.missing_hosts(
        layout.hosts,
        |host| format!("notes of host {host}"),
        TIME_TO_FINISH,
    );
    if !lost.is_empty() {
        let all = &testbed.setup.all;
        let is_lost = |&relay: &usize| lost.contains(&layout.host_of(all, Member::Relay(relay)));
        let relays: Vec<_> = (0..all.relays.len()).filter(is_lost).collect();
        let what = format!("the scores and payout waits of {} relays on lost hosts", relays.len());
        seen.observations.extend([Observation::NotRun(what), Observation::Lost { relays }]);
    }
    for host in (1..layout.hosts).filter(|host| !lost.contains(host)) {
        collect(&testbed, host, &mut seen.observations)?;
    }
    if layout.hosts > 1 {
        // Checking a record of gigabytes can fail, and must not take the measures with it.
        seen.observations.push(Observation::NotRun("the promise checker did not end".to_owned()));
        std::fs::write(out.join(super::SEEN), serde_json::to_vec(&seen)?)?;
        seen.observations.pop();
        testbed.say("all the other hosts have ended".to_owned());
    }
    let mut violations =
        testbed.recorder.check(&testbed.setup.network).context("cannot read the record")?;
    if !lost.is_empty() {
        violations.retain(|violation| !violation.breach.needs_whole_record());
        let what = format!("the checks that need the whole record: hosts {lost:?} were lost");
        seen.observations.push(Observation::NotRun(what));
    }
    testbed.say(format!("the checker saw {}", testbed.recorder.size()?));
    seen.observations
        .extend(violations.iter().map(|violation| Observation::Violation(violation.to_string())));
    Ok(Some(seen))
}

/// Starts the validators once every host is ready, and the clock once they have made a block.
fn set_up(testbed: &Arc<Testbed>) -> anyhow::Result<Timetable> {
    let Setup { scenario, all, .. } = &testbed.setup;
    let absent = barrier(testbed, "ready", TIME_TO_START)?;
    anyhow::ensure!(absent.is_empty(), "the hosts in places {absent:?} did not get ready");
    let founders = (0..scenario.size.settlement_nodes).map(Member::Validator);
    founders
        .filter_map(|member| testbed.machine(member))
        .try_for_each(|machine| machine.release(testbed))?;
    let zero = testbed.coordinator.agree("dawn", || testbed.observer.epoch_zero())?;
    let timetable = Timetable { zero, epoch_s: scenario.size.epoch_s };
    testbed.begin(timetable);
    if testbed.layout.here == 0 {
        let cheats = all
            .members()
            .filter(|&member| !matches!(member, Member::User(_)) && !all.traits(member).honest());
        let mut keys: BTreeSet<_> =
            cheats.map(|member| testbed.setup.key(member).public()).collect();
        // A relay that changes keys is the same cheat under each of them.
        for (id, &relay) in &testbed.relays {
            if !all.relays[relay].traits.honest() {
                keys.insert(id.key());
            }
        }
        testbed.recorder.record_all(keys.into_iter().map(Entry::Dishonest).collect());
        testbed.observer.follow(all.lead_ms());
    }
    let relays = all.relays.len();
    let probers = all.probers.len();
    let users = all.users.len();
    testbed.say(format!("{}: {relays} relays, {probers} probers and {users} users", scenario.name));
    testbed.progress.set_length(((scenario.epochs + 1) as f64 * scenario.size.epoch_s) as u64);
    testbed.progress.set_style(ProgressStyle::with_template("{wide_bar} {pos}/{len} s")?);
    Ok(timetable)
}

/// Keeps the clocks of this host's nodes with the first host's.
fn correct_drift(testbed: &Testbed) {
    while !testbed.over() {
        if let Some(behind_ns) = testbed.coordinator.correct_drift() {
            for machine in testbed.machines() {
                machine.change(|environment| environment.host_behind_ns = behind_ns);
            }
        }
    }
}

fn barrier(testbed: &Testbed, point: &str, time: Duration) -> anyhow::Result<Vec<usize>> {
    testbed.coordinator.barrier(point, testbed.layout.hosts, testbed.layout.here, time)
}

/// Waits for a quiet epoch to settle, and for a second if honest relays' pay is still held.
fn drain(testbed: &Testbed, one_quiet_epoch: bool) -> anyhow::Result<()> {
    let Setup { scenario, all, .. } = &testbed.setup;
    let timetable = testbed.timetable();
    let last = scenario.epochs as f64;
    let to_be_paid = |row: &tollgate_protocol::Payout| {
        let honest =
            testbed.relays.get(&row.relay).is_some_and(|&index| all.relays[index].traits.honest());
        honest && row.held_bytes > ByteCount::ZERO && row.capacity_bps.is_some()
    };
    loop {
        let drained = testbed.observer.settled().last().is_some_and(|epoch| {
            let quiet = timetable.epoch_at(epoch.ended) - last;
            quiet > 1.5 || quiet > 0.5 && (one_quiet_epoch || !epoch.payouts.iter().any(to_be_paid))
        });
        // Relays get a moment to fetch their payouts.
        testbed.reach(timetable.now() + 1.0 / timetable.epoch_s)?;
        if drained {
            return Ok(());
        }
        if timetable.now() > last + 3.0 {
            testbed.observe(Observation::NotRun(
                "draining: the ledger had stopped settling".to_owned(),
            ));
            return Ok(());
        }
    }
}

fn read_saved(testbed: &Testbed) -> anyhow::Result<()> {
    testbed
        .observer
        .channels(testbed.counters.unsaved())
        .map(|states| testbed.counters.saved(&states))
}

/// Tends the machines twice a second, and takes stock at each epoch's end.
fn watch(testbed: &Arc<Testbed>) -> anyhow::Result<()> {
    let timetable = testbed.timetable();
    let mut totals = EpochTotals::new(testbed);
    let mut told = 0;
    for epoch in timetable.now() as usize.. {
        let end = (epoch + 1) as f64;
        while !timetable.until(end).is_zero() {
            testbed.reach(end.min(timetable.now() + 0.5 / timetable.epoch_s))?;
            testbed.machines().try_for_each(|machine| machine.supervise(testbed))?;
            testbed.progress.set_position((timetable.now() * timetable.epoch_s) as u64);
            for settled in &testbed.observer.settled()[told..] {
                testbed.say(describe(testbed, settled));
                told += 1;
            }
        }
        totals.take(testbed, epoch);
        if testbed.layout.hosts > 1 {
            let testbed = testbed.clone();
            std::thread::spawn(move || bulletin::gather(&testbed, epoch));
        }
        // Closed channels are forgotten in the end, so what they saved is read well before.
        let every = (testbed.setup.network.params().closed_epochs / 3).max(1);
        if (epoch as u64 + 1).is_multiple_of(every) {
            let testbed = testbed.clone();
            std::thread::spawn(move || read_saved(&testbed));
        }
    }
    Ok(())
}

fn describe(testbed: &Testbed, Settled { summary, payouts, measurements, .. }: &Settled) -> String {
    let link = |relay| Some(testbed.setup.all.relays[*testbed.relays.get(relay)?].up_mbps * 1e6);
    let shares =
        payouts.iter().filter_map(|row| Some(row.capacity_bps?.0 as f64 / link(&row.relay)?));
    let shares: Vec<_> = shares.collect();
    let scored = shares.len();
    let median = quantile(&shares, 0.5).unwrap_or(0.0);
    let paid: ByteCount = payouts.iter().map(|row| row.paid_bytes).sum();
    let held: ByteCount = payouts.iter().map(|row| row.held_bytes).sum();
    let epoch = summary.epoch;
    let relays = measurements.len();
    let mut reasons = BTreeMap::<_, usize>::new();
    for row in measurements.iter().filter(|row| row.capacity_bps.is_none()) {
        *reasons.entry(row.reason).or_default() += 1;
    }
    let withheld =
        if reasons.is_empty() { String::new() } else { format!("; withheld {reasons:?}") };
    format!(
        "epoch {epoch} settled: {scored} of {relays} relays scored, the median at {median:.2} of its \
         link; {paid} paid, {held} held{withheld}"
    )
}

/// Running totals, as they were at the last epoch's end.
struct EpochTotals {
    probed: Vec<u64>,
    delivered: Vec<(u64, u64)>,
    lag: Duration,
    starved_us: Arc<AtomicU64>,
    ticks: (f64, f64),
}

impl EpochTotals {
    fn new(testbed: &Testbed) -> Self {
        let starved_us = Arc::new(AtomicU64::new(0));
        let canary = starved_us.clone();
        std::thread::spawn(move || {
            const NAP: Duration = Duration::from_millis(20);
            const TOLERATED: Duration = Duration::from_millis(50);
            loop {
                let asleep = Instant::now();
                std::thread::sleep(NAP);
                let overslept =
                    Some(asleep.elapsed().saturating_sub(NAP)).filter(|delay| *delay > TOLERATED);
                canary.fetch_add(overslept.map_or(0, |delay| delay.as_micros() as u64), Relaxed);
            }
        });
        let probed = vec![0; testbed.setup.all.relays.len()];
        let delivered = vec![(0, 0); probed.len()];
        Self {
            probed,
            delivered,
            lag: testbed.net.internet.lag(),
            starved_us,
            ticks: processor_ticks(),
        }
    }

    fn take(&mut self, testbed: &Testbed, epoch: usize) {
        let internet = &testbed.net.internet;
        let epoch_s = testbed.timetable().epoch_s;
        for (relay, before) in self.probed.iter_mut().enumerate() {
            let bytes = internet.probed_bytes(relay) - *before;
            *before += bytes;
            if bytes > 0 {
                testbed.observe(Observation::Probed { relay, epoch, bytes, on_wire: true });
            }
            let bytes = internet.link_use(relay).take();
            if bytes.iter().any(|&total| total > 0) {
                testbed.observe(Observation::Sent { link: relay, epoch, bytes });
            }
        }
        for (relay, before) in self.delivered.iter_mut().enumerate() {
            let now = testbed.counters.delivered(relay);
            if now != *before {
                let delivered = now.0 - before.0;
                let direct = now.1 - before.1;
                testbed.observe(Observation::Delivered { relay, epoch, delivered, direct });
            }
            *before = now;
        }
        for machine in testbed.machines() {
            if let Some(Usage { bytes, peak_bytes, cpu_s, .. }) = machine.pid().and_then(Usage::of)
            {
                testbed.observe(Observation::Footprint {
                    member: machine.member,
                    epoch,
                    bytes,
                    peak_bytes,
                    cpu_s,
                });
            }
        }
        let lag = internet.lag();
        let ticks = processor_ticks();
        let lagging = (lag - self.lag).as_secs_f64() / epoch_s;
        let starved = self.starved_us.swap(0, Relaxed) as f64 / 1e6 / epoch_s;
        let busy = (ticks.0 - self.ticks.0) / (ticks.1 - self.ticks.1).max(1.0);
        self.lag = lag;
        self.ticks = ticks;
        testbed.observe(Observation::Strain {
            host: testbed.layout.here,
            epoch,
            lagging,
            starved,
            busy,
        });
        let (asked, moved) = testbed.counters.mbps(epoch, epoch_s);
        if asked > 0.0 {
            let busy = busy * 100.0;
            testbed.say(format!(
                "users asked for {asked:.1} Mbps and got {moved:.1}; processors {busy:.0}% busy"
            ));
        }
    }
}

/// The time that the processors which the lab may use have been busy, and their time in all.
fn processor_ticks() -> (f64, f64) {
    let allowed = nix::sched::sched_getaffinity(nix::unistd::Pid::this()).unwrap_or_default();
    let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let mut all = 0.0;
    let mut idle = 0.0;
    for (core, ticks) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
        if core.parse().is_ok_and(|core| allowed.is_set(core) == Ok(true)) {
            let ticks = ticks.split(' ').take(8).filter_map(|field| field.parse::<f64>().ok());
            all += ticks.clone().sum::<f64>();
            idle += ticks.skip(3).take(2).sum::<f64>();
        }
    }
    (all - idle, all)
}

fn upload_results(testbed: &Testbed, observations: &[Observation]) -> anyhow::Result<()> {
    let files = std::fs::read_dir(testbed.setup.record())?.map(|file| std::fs::read(file?.path()));
    let files = files.collect::<Result<Vec<_>, _>>()?;
    let here = testbed.layout.here;
    testbed.coordinator.post_bytes(&format!("record of host {here}"), &codec::encode(&files))?;
    testbed.coordinator.post(&format!("notes of host {here}"), &observations)
}

fn collect(
    testbed: &Testbed,
    host: usize,
    observations: &mut Vec<Observation>,
) -> anyhow::Result<()> {
    observations
        .extend(testbed.coordinator.read::<Vec<Observation>>(&format!("notes of host {host}"))?);
    let record = testbed.coordinator.read_bytes(&format!("record of host {host}"))?;
    for (place, file) in codec::decode::<Vec<Vec<u8>>>(&record, usize::MAX)?.iter().enumerate() {
        std::fs::write(
            testbed.setup.record().join(format!("from-host-{host}-{place}.record")),
            file,
        )?;
    }
    Ok(())
}
