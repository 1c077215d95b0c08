//! The course of a run on one host: set up, act, drain, and hand in what was seen.
//!
//! A host that has only a validator may really crash or lose power. Started again with the same
//! command, it finds the same run in its folder, and takes it up with whatever its disk has kept.

use std::collections::BTreeSet;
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
use super::bulletin::Bulletin;
use super::cast::{Plan, Script};
use super::note::Seen;
use super::{Cast, Note, Stage, Timetable, events};
use crate::measures::quantile;
use crate::population::Member;
use crate::quirks::{self, true_time};
use crate::reading::Settled;
use crate::usage::Usage;

const TIME_TO_START: Duration = Duration::from_secs(600);
const TIME_TO_FINISH: Duration = Duration::from_secs(180);

/// Acts out this host's share of a script, in an empty folder. The first host returns what all saw.
pub fn act(
    script: Script,
    out: &Path,
    hosts: Vec<SocketAddr>,
    here: usize,
) -> anyhow::Result<Option<Seen>> {
    let layout = Layout { hosts: hosts.len().max(1), here };
    let progress =
        if script.control.is_some() { ProgressBar::hidden() } else { ProgressBar::no_length() };
    let bulletin = Bulletin::open(&hosts, here)?;
    let behind_ns = bulletin.first_hosts_lead_ns(quirks::true_time_ns)?;
    quirks::set_host_behind_ns(quirks::host_behind_ns() + behind_ns);
    let began = true_time();
    let plan = bulletin.agree("plan", || Plan::found(script.clone(), layout.hosts))?;
    anyhow::ensure!(
        plan.is_of(&script),
        "the first host was given another scenario, or other options"
    );
    let resumed = plan.is_saved_in(out);
    if !resumed {
        super::clear(out);
        plan.save(out)?;
    }
    let stage = Arc::new(Stage::build(Cast::load(out)?, layout, hosts, bulletin, progress)?);
    if here > 0 {
        stage.say(format!("this host's clock is put on by {:.1} ms", behind_ns as f64 / 1e6));
    }
    let timetable = set_up(&stage)?;

    if resumed {
        let at = began;
        let there = stage.machines().filter(|it| it.pid().is_some());
        there.for_each(|machine| stage.note(Note::Restarted { member: machine.member, at }));
    }
    events::schedule(&stage, if resumed { timetable.now() } else { f64::MIN });
    let watcher = stage.clone();
    std::thread::spawn(move || {
        if let Some(error) = watch(&watcher).err().filter(|_| !watcher.over()) {
            watcher.note(Note::NotRun(format!("keeping the nodes running: {error:#}")));
        }
    });
    stage.reach(stage.cast.scenario.epochs as f64)?;
    stage.bulletin.agree("drained", || drain(&stage))?;
    if let Err(error) = read_saved(&stage) {
        stage.note(Note::NotRun(format!("reading what users' channels saved: {error:#}")));
    }
    meet(&stage, "read", TIME_TO_FINISH)?;
    stage.bulletin.agree("swept", || stage.observer.sweep())?;
    let notes = stage.end();
    stage.progress.finish_and_clear();

    if here > 0 {
        return hand_in(&stage, &notes).map(|()| None);
    }
    stage.bulletin.post("notes of host 0", &())?;
    let mut seen = Seen { timetable, settled: stage.observer.settled().clone(), notes };
    let lost = stage.bulletin.absentees(
        layout.hosts,
        |host| format!("notes of host {host}"),
        TIME_TO_FINISH,
    );
    for host in (1..layout.hosts).filter(|host| !lost.contains(host)) {
        collect(&stage, host, &mut seen.notes)?;
    }
    if !lost.is_empty() {
        // With receipts missing from the record, honest pay would look like overpayment.
        seen.notes.push(Note::NotRun(format!("the promise checker: hosts {lost:?} were lost")));
        return Ok(Some(seen));
    }
    let violations = stage.recorder.check(&stage.cast.network).context("cannot read the record")?;
    stage.say(format!("the checker saw {}", stage.recorder.size()?));
    seen.notes.extend(violations.iter().map(|violation| Note::Violation(violation.to_string())));
    Ok(Some(seen))
}

/// Starts the validators once every host is ready, and the clock once they have made a block.
fn set_up(stage: &Arc<Stage>) -> anyhow::Result<Timetable> {
    let Cast { scenario, all, .. } = &stage.cast;
    let absent = meet(stage, "ready", TIME_TO_START)?;
    anyhow::ensure!(absent.is_empty(), "the hosts in places {absent:?} did not get ready");
    let founders = (0..scenario.size.settlement_nodes).map(Member::Validator);
    founders.filter_map(|it| stage.machine(it)).try_for_each(|machine| machine.release(stage))?;
    let zero = stage.bulletin.agree("dawn", || stage.observer.dawn())?;
    let timetable = Timetable { zero, epoch_s: scenario.size.epoch_s };
    stage.begin(timetable);
    if stage.layout.here == 0 {
        let cheats =
            all.members().filter(|&it| !matches!(it, Member::User(_)) && !all.traits(it).honest());
        let mut keys: BTreeSet<_> = cheats.map(|member| stage.cast.key(member).public()).collect();
        // A relay that changes keys is the same cheat under each of them.
        for (id, &relay) in &stage.relays {
            if !all.relays[relay].traits.honest() {
                keys.insert(id.key());
            }
        }
        stage.recorder.record_all(keys.into_iter().map(Entry::Dishonest).collect());
        stage.observer.follow(all.lead_ms());
    }
    let relays = all.relays.len();
    let probers = all.probers.len();
    let users = all.users.len();
    stage.say(format!("{}: {relays} relays, {probers} probers and {users} users", scenario.name));
    stage.progress.set_length(((scenario.epochs + 1) as f64 * scenario.size.epoch_s) as u64);
    stage.progress.set_style(ProgressStyle::with_template("{wide_bar} {pos}/{len} s")?);
    Ok(timetable)
}

/// Waits until every host has got this far, and returns those that did not in time.
fn meet(stage: &Stage, point: &str, time: Duration) -> anyhow::Result<Vec<usize>> {
    let name = |host| format!("{point} on host {host}");
    stage.bulletin.post(&name(stage.layout.here), &())?;
    stage.bulletin.agree(point, || Ok(stage.bulletin.absentees(stage.layout.hosts, name, time)))
}

/// Waits for a quiet epoch to settle, and for a second if honest relays' pay is still held.
fn drain(stage: &Stage) -> anyhow::Result<()> {
    let Cast { scenario, all, .. } = &stage.cast;
    let timetable = stage.timetable();
    let last = scenario.epochs as f64;
    let to_be_paid = |row: &tollgate_protocol::Payout| {
        let honest = stage.relays.get(&row.relay).is_some_and(|&it| all.relays[it].traits.honest());
        honest && row.held_bytes > ByteCount::ZERO && row.capacity_bps.is_some()
    };
    loop {
        let drained = stage.observer.settled().last().is_some_and(|epoch| {
            let quiet = timetable.epoch_at(epoch.ended) - last;
            quiet > 1.5 || quiet > 0.5 && !epoch.payouts.iter().any(to_be_paid)
        });
        // Relays get a moment to fetch their payouts.
        stage.reach(timetable.now() + 1.0 / timetable.epoch_s)?;
        if drained {
            return Ok(());
        }
        if timetable.now() > last + 3.0 {
            stage.note(Note::NotRun("draining: the ledger had stopped settling".to_owned()));
            return Ok(());
        }
    }
}

fn read_saved(stage: &Stage) -> anyhow::Result<()> {
    stage.observer.channels(stage.tally.unsaved()).map(|states| stage.tally.saved(&states))
}

/// Tends the machines twice a second, and takes stock at each epoch's end.
fn watch(stage: &Arc<Stage>) -> anyhow::Result<()> {
    let timetable = stage.timetable();
    let mut stock = Stock::new(stage);
    let mut told = 0;
    for epoch in timetable.now() as usize.. {
        let end = (epoch + 1) as f64;
        while !timetable.until(end).is_zero() {
            stage.reach(end.min(timetable.now() + 0.5 / timetable.epoch_s))?;
            stage.machines().try_for_each(|machine| machine.tend(stage))?;
            stage.progress.set_position((timetable.now() * timetable.epoch_s) as u64);
            for settled in &stage.observer.settled()[told..] {
                stage.say(describe(stage, settled));
                told += 1;
            }
        }
        stock.take(stage, epoch);
        // Closed channels are forgotten in the end, so what they saved is read well before.
        let every = (stage.cast.network.params().closed_epochs / 3).max(1);
        if (epoch as u64 + 1).is_multiple_of(every) {
            let stage = stage.clone();
            std::thread::spawn(move || read_saved(&stage));
        }
    }
    Ok(())
}

fn describe(stage: &Stage, Settled { summary, payouts, measurements, .. }: &Settled) -> String {
    let link = |relay| Some(stage.cast.all.relays[*stage.relays.get(relay)?].up_mbps * 1e6);
    let shares =
        payouts.iter().filter_map(|row| Some(row.capacity_bps?.0 as f64 / link(&row.relay)?));
    let shares: Vec<_> = shares.collect();
    let scored = shares.len();
    let median = quantile(&shares, 0.5).unwrap_or(0.0);
    let paid: ByteCount = payouts.iter().map(|row| row.paid_bytes).sum();
    let held: ByteCount = payouts.iter().map(|row| row.held_bytes).sum();
    let epoch = summary.epoch;
    let relays = measurements.len();
    format!(
        "epoch {epoch} settled: {scored} of {relays} relays scored, the median at {median:.2} of its \
         link; {paid} paid, {held} held"
    )
}

/// Running totals, as they were at the last epoch's end.
struct Stock {
    probed: Vec<u64>,
    delivered: Vec<(u64, u64)>,
    lag: Duration,
    starved_us: Arc<AtomicU64>,
    ticks: (f64, f64),
}

impl Stock {
    fn new(stage: &Stage) -> Self {
        let starved_us = Arc::new(AtomicU64::new(0));
        let canary = starved_us.clone();
        std::thread::spawn(move || {
            const NAP: Duration = Duration::from_millis(20);
            const TOLERATED: Duration = Duration::from_millis(50);
            loop {
                let asleep = Instant::now();
                std::thread::sleep(NAP);
                let overslept =
                    Some(asleep.elapsed().saturating_sub(NAP)).filter(|it| *it > TOLERATED);
                canary.fetch_add(overslept.map_or(0, |it| it.as_micros() as u64), Relaxed);
            }
        });
        let probed = vec![0; stage.cast.all.relays.len()];
        let delivered = vec![(0, 0); probed.len()];
        Self {
            probed,
            delivered,
            lag: stage.net.internet.lag(),
            starved_us,
            ticks: processor_ticks(),
        }
    }

    fn take(&mut self, stage: &Stage, epoch: usize) {
        let internet = &stage.net.internet;
        let epoch_s = stage.timetable().epoch_s;
        for (relay, before) in self.probed.iter_mut().enumerate() {
            let bytes = internet.probed_bytes(relay) - *before;
            *before += bytes;
            if bytes > 0 {
                stage.note(Note::Probed { relay, epoch, bytes, on_wire: true });
            }
        }
        for (relay, before) in self.delivered.iter_mut().enumerate() {
            let now = stage.tally.delivered(relay);
            if now != *before {
                let delivered = now.0 - before.0;
                let direct = now.1 - before.1;
                stage.note(Note::Delivered { relay, epoch, delivered, direct });
            }
            *before = now;
        }
        for machine in stage.machines() {
            if let Some(Usage { bytes, peak_bytes, cpu_s }) = machine.pid().and_then(Usage::of) {
                stage.note(Note::Footprint {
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
        (self.lag, self.ticks) = (lag, ticks);
        stage.note(Note::Strain { host: stage.layout.here, epoch, lagging, starved, busy });
        let (asked, moved) = stage.tally.mbps(epoch, epoch_s);
        if asked > 0.0 {
            let busy = busy * 100.0;
            stage.say(format!(
                "users asked for {asked:.1} Mbps and got {moved:.1}; processors {busy:.0}% busy"
            ));
        }
    }
}

/// The time that the machine's processors have been busy, and their time in all.
fn processor_ticks() -> (f64, f64) {
    let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks: Vec<f64> =
        stat.split_whitespace().skip(1).take(8).filter_map(|it| it.parse().ok()).collect();
    let (all, idle): (f64, f64) = (ticks.iter().sum(), ticks.iter().skip(3).take(2).sum());
    (all - idle, all)
}

fn hand_in(stage: &Stage, notes: &[Note]) -> anyhow::Result<()> {
    let files = std::fs::read_dir(stage.cast.record())?.map(|file| std::fs::read(file?.path()));
    let (files, here) = (files.collect::<Result<Vec<_>, _>>()?, stage.layout.here);
    stage.bulletin.post_bytes(&format!("record of host {here}"), codec::encode(&files))?;
    stage.bulletin.post(&format!("notes of host {here}"), &notes)
}

fn collect(stage: &Stage, host: usize, notes: &mut Vec<Note>) -> anyhow::Result<()> {
    notes.extend(stage.bulletin.read::<Vec<Note>>(&format!("notes of host {host}"))?);
    let record = stage.bulletin.read_bytes(&format!("record of host {host}"))?;
    for (place, file) in codec::decode::<Vec<Vec<u8>>>(&record, usize::MAX)?.iter().enumerate() {
        std::fs::write(stage.cast.record().join(format!("from-host-{host}-{place}.record")), file)?;
    }
    Ok(())
}
