//! Acts out the scenario's events, arrivals and departures.
//!
//! Every host runs every event, on a thread of its own, and works out the same victims. It changes
//! its own internet for all of them, and lays hands on those whose machines it has.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::RngExt;
use rayon::prelude::*;
use tollgate_checker::{Entry, Span};

use super::machine::Machine;
use super::net::{Cause, Cut};
use super::{Observation, Testbed};
use crate::disk;
use crate::libc_shim::true_time;
use crate::outages::deal;
use crate::population::{Departure, Member, Population};
use crate::scenario::{Event, EventKind, Party, Scenario};

/// The founding users stand for people who have long been there, so their start is no test.
const FOUNDERS_A_SECOND: f64 = 100.0;

/// A new relay takes about 8 ms of each validator's time, so this keeps 2 or 3 cores busy.
const RELAYS_A_SECOND: f64 = 300.0;
/// The founding relays have all started this far into epoch 0, so that they are in the next draw.
const RELAYS_STARTED_BY: f64 = 0.75;

type Job = Box<dyn FnOnce(&Arc<Testbed>) -> anyhow::Result<()> + Send>;

/// Starts a thread for everything that is to happen, but for events that were over by `since`.
pub fn schedule(testbed: &Arc<Testbed>, since: f64) {
    let scenario = &testbed.setup.scenario;
    let all = &testbed.setup.all;
    let spawn = |what: String, act: Job| {
        let testbed = testbed.clone();
        std::thread::spawn(move || {
            if let Some(error) = act(&testbed).err().filter(|_| !testbed.over()) {
                testbed.observe(Observation::NotRun(format!("{what}: {error:#}")));
            }
        });
    };
    for (place, event) in scenario.events.iter().enumerate() {
        if event.undone(scenario.size.epoch_s) < since {
            continue;
        }
        let event = event.clone();
        let what = format!("the event at {}", event.at);
        spawn(what, Box::new(move |testbed| Act { testbed, place, event: &event }.perform()));
    }
    for (index, relay) in all.relays.iter().enumerate() {
        if let Some(departure) = relay.departure {
            spawn("churn".to_owned(), Box::new(move |testbed| depart(testbed, index, departure)));
        }
    }
    for (place, adversary) in scenario.adversaries.iter().enumerate() {
        if adversary.target.is_leader() {
            spawn(adversary.name.clone(), Box::new(move |testbed| turn_leader(testbed, place)));
        }
    }
    spawn("idle_channels".to_owned(), Box::new(super::idle::open));
    spawn("arrivals".to_owned(), Box::new(arrive));
}

/// Everyone whom the event in this place may hit. Who will be leading is not known beforehand.
pub fn at_risk(scenario: &Scenario, all: &Population, place: usize) -> Vec<Member> {
    match scenario.events[place].target {
        Some(target) if target.is_leader() => all.pool(target),
        _ => all.victims(scenario, place),
    }
}

/// The members that need a file system of their own.
pub fn fragile(scenario: &Scenario, all: &Population) -> HashSet<Member> {
    let events =
        scenario.events.iter().enumerate().filter(|entry| entry.1.kind.needs_a_file_system());
    events.flat_map(|(place, _)| at_risk(scenario, all, place)).collect()
}

struct Act<'a> {
    testbed: &'a Arc<Testbed>,
    place: usize,
    event: &'a Event,
}

impl Act<'_> {
    fn perform(&self) -> anyhow::Result<()> {
        let Self { testbed, place, event } = *self;
        let scenario = &testbed.setup.scenario;
        let epoch_s = testbed.setup.scenario.size.epoch_s;
        let starts = event.starts(epoch_s);
        if let EventKind::RollbackDisk { back_epochs } = event.kind
            && starts > back_epochs
        {
            testbed.reach(starts - back_epochs)?;
            self.each(&at_risk(scenario, &testbed.setup.all, place), |machine| {
                machine.freeze(true);
                let copied = machine.disk.back_up(place);
                machine.freeze(false);
                copied
            })?;
        }
        testbed.reach(starts)?;
        let victims = &self.victims()?;
        let whom = match &victims[..] {
            [] => String::new(),
            [one] => format!(": {one}"),
            many => format!(": {} members", many.len()),
        };
        testbed.say(format!("{}{whom}", event.name));
        ensure!(
            !victims.is_empty() || event.target.is_none() || matches!(event.kind, EventKind::Join),
            "its target is empty"
        );
        self.warn_checker(victims);
        let cut = |cut| testbed.net.internet.cut(Cause::Event(place), cut);
        let set = || victims.iter().copied().collect::<HashSet<_>>();
        match &event.kind {
            EventKind::Kill => self.while_down(victims, |_| Ok(())),
            EventKind::Pause => self.toggle(victims, |machine, on| {
                if !on {
                    machine.comes_back();
                }
                machine.freeze(on);
            }),
            EventKind::PowerLoss { .. } => self.power_loss(victims),
            EventKind::SlowDisk { sync_ms } => self.toggle(victims, |machine, on| {
                machine.change(|environment| {
                    environment.condition.sync_ms += if on { *sync_ms } else { -sync_ms }
                });
            }),
            EventKind::DiskFull => self.disk_full(victims),
            EventKind::RollbackDisk { .. } => {
                self.while_down(victims, |machine| machine.disk.restore(place))
            }
            EventKind::WipeDisk => self.while_down(victims, |machine| machine.disk.wipe()),
            EventKind::CorruptDisk { blocks } => self.while_down(victims, |machine| {
                machine.excuse(Duration::from_secs_f64(epoch_s));
                let luck =
                    &mut scenario.rng_seed.prng(&format!("rot of {}", machine.member), place);
                machine.disk.corrupt(blocks.unwrap_or(1), luck)
            }),
            EventKind::Clone => self.clone_wallets(victims),
            EventKind::Partition { sides, one_way, flap_s } => {
                self.partition(sides, *one_way, *flap_s)
            }
            EventKind::Disconnect { return_within_s } => self.disconnect(victims, *return_within_s),
            EventKind::DisconnectFromSettlement => {
                cut(Some(Cut::FromValidators(self.links_of(set()))));
                self.until_undone().map(|()| cut(None))
            }
            EventKind::BlockFromUsers => {
                testbed.block(place, self.links_of(set()))?;
                self.until_undone().and_then(|()| testbed.block(place, HashSet::new()))
            }
            // The newcomers are part of the population, and arrive with the rest.
            EventKind::Join => Ok(()),
            EventKind::ThrottleLinks { factor } => {
                testbed.throttle(&self.links_of(set()), *factor)?;
                self.until_undone()?;
                testbed.throttle(&self.links_of(set()), factor.max(f64::MIN_POSITIVE).recip())
            }
            EventKind::ClockStep { step_epochs } => self.toggle(victims, |machine, on| {
                let step_s = step_epochs * if on { epoch_s } else { -epoch_s };
                machine.change(|environment| environment.condition.clock_ahead_s += step_s);
            }),
            EventKind::AuditFromScratch => testbed.audit(victims),
        }
    }

    fn victims(&self) -> anyhow::Result<Vec<Member>> {
        let Self { testbed, place, event } = *self;
        let target = event.target.filter(|target| target.is_leader());
        let leader = target.map(|target| testbed.leader(target, &format!("event {place}")));
        Ok(testbed.setup.all.victims_led_by(&testbed.setup.scenario, place, leader.transpose()?))
    }

    /// Relays that share a link share what happens to it.
    fn links_of(&self, members: HashSet<Member>) -> HashSet<Member> {
        let line = |member| match member {
            Member::Relay(index) => Member::Relay(self.testbed.setup.all.relays[index].link),
            other => other,
        };
        members.into_iter().map(line).collect()
    }

    fn warn_checker(&self, victims: &[Member]) {
        let Self { testbed, event, .. } = *self;
        let ends = event.undone(testbed.setup.scenario.size.epoch_s);
        let linger_s = event.kind.linger_s();
        let from = true_time();
        let until = testbed.timetable().moment(ends).max(from).plus_ms((linger_s * 1e3) as u64);
        let span = Span { from, until };
        let validators = victims.iter().any(|member| matches!(member, Member::Validator(_)));
        if event.kind.cuts_settlement() || validators && event.kind.interrupts() {
            testbed.recorder.record(Entry::Partition(span));
        }
        if event.kind.interrupts() || matches!(event.kind, EventKind::BlockFromUsers) {
            let relays = victims.iter().filter(|member| matches!(member, Member::Relay(_)));
            let outage = |&relay| Entry::Outage(testbed.setup.key(relay).id(), span);
            testbed.recorder.record_all(relays.map(outage).collect());
            let all = &testbed.setup.all;
            let hit = HashSet::<_>::from_iter(victims);
            let is_away =
                |member: Member| hit.contains(&member) || all.traits(member).arrives > ends;
            if (0..all.users.len()).map(Member::User).all(is_away)
                || (0..all.relays.len()).map(Member::Relay).all(is_away)
            {
                testbed.recorder.record(Entry::AllDown(span));
            }
        }
    }

    fn each(
        &self,
        members: &[Member],
        act: impl Fn(&Machine) -> anyhow::Result<()> + Sync + Send,
    ) -> anyhow::Result<()> {
        members.par_iter().filter_map(|member| self.testbed.machine(*member)).try_for_each(act)
    }

    fn until_undone(&self) -> anyhow::Result<()> {
        self.testbed.reach(self.event.undone(self.testbed.setup.scenario.size.epoch_s))
    }

    fn toggle(&self, victims: &[Member], set: impl Fn(&Machine, bool)) -> anyhow::Result<()> {
        let machines = || victims.iter().filter_map(|member| self.testbed.machine(*member));
        for machine in machines() {
            set(machine, true);
        }
        self.until_undone()?;
        for machine in machines() {
            set(machine, false);
        }
        Ok(())
    }

    fn while_down(
        &self,
        victims: &[Member],
        harm: impl Fn(&Machine) -> anyhow::Result<()> + Sync + Send,
    ) -> anyhow::Result<()> {
        self.each(victims, |machine| {
            machine.hold();
            harm(machine)
        })?;
        self.until_undone()?;
        self.each(victims, |machine| {
            if let Member::User(user) = machine.member
                && !matches!(self.event.kind, EventKind::Kill)
            {
                self.testbed.counters.restored(user);
            }
            machine.restart(self.testbed)
        })
    }

    fn power_loss(&self, victims: &[Member]) -> anyhow::Result<()> {
        let testbed = self.testbed;
        let cause = Cause::Event(self.place);
        // A machine without power says no goodbyes, and its node never learns that its disk is gone.
        testbed.net.internet.cut(cause, Some(Cut::Offline(victims.iter().copied().collect())));
        let machines = || victims.iter().filter_map(|member| testbed.machine(*member));
        for machine in machines() {
            machine.freeze(true);
        }
        self.each(victims, |machine| {
            machine.hold();
            machine.freeze(false);
            machine.disk.power_off()?;
            machine.disk.power_on()
        })?;
        self.until_undone()?;
        let wrong_s = self.event.kind.boot_clock_error_s(true_time());
        for machine in machines() {
            machine.change(|environment| environment.condition.clock_ahead_s += wrong_s);
        }
        testbed.net.internet.cut(cause, None);
        self.each(victims, |machine| machine.restart(testbed))?;
        testbed.reach(
            testbed.timetable().now() + EventKind::BOOT_CLOCK_S / testbed.timetable().epoch_s,
        )?;
        for machine in machines() {
            machine.change(|environment| environment.condition.clock_ahead_s -= wrong_s);
        }
        Ok(())
    }

    fn disk_full(&self, victims: &[Member]) -> anyhow::Result<()> {
        let timetable = self.testbed.timetable();
        let ends = self.event.undone(timetable.epoch_s);
        loop {
            self.each(victims, |machine| {
                // A relay that cannot write lets its streams finish before it goes.
                machine.excuse(Duration::from_secs(20));
                machine.disk.fill()
            })?;
            self.testbed.reach(ends.min(timetable.now() + 0.2 / timetable.epoch_s))?;
            if timetable.moment(ends) <= true_time() {
                break;
            }
        }
        self.each(victims, |machine| {
            machine.recover(self.testbed);
            machine.disk.free().map(|()| machine.change(|_| ()))
        })
    }

    fn clone_wallets(&self, victims: &[Member]) -> anyhow::Result<()> {
        let mut twins = Vec::new();
        for machine in victims.iter().filter_map(|member| self.testbed.machine(*member)) {
            let data = disk::Disk::twin_under(&self.testbed.setup.home(machine.member), self.place);
            machine.freeze(true);
            let copied = disk::copy(&machine.disk.data(), &data);
            machine.freeze(false);
            copied?;
            twins.push(machine.twin(self.testbed, self.place)?);
        }
        let undone = self.until_undone();
        for twin in twins.iter_mut() {
            twin.kill();
        }
        undone
    }

    fn partition(
        &self,
        sides: &[Vec<Party>],
        one_way: bool,
        flap_s: Option<f64>,
    ) -> anyhow::Result<()> {
        let testbed = self.testbed;
        let timetable = self.testbed.timetable();
        let occasion = format!("sides {}", self.place);
        let leader = self.event.leader().map(|target| testbed.leader(target, &occasion));
        let scenario = &testbed.setup.scenario;
        let all = &testbed.setup.all;
        let sides = deal(scenario, all, self.place, sides, leader.transpose()?);
        let cut = Cut::Partition { sides, one_way };
        let ends = self.event.undone(timetable.epoch_s);
        let step = flap_s.map_or(f64::MAX, |flap_s| flap_s.max(0.01) / timetable.epoch_s);
        let mut now = self.event.starts(timetable.epoch_s);
        let mut apart = true;
        while now < ends {
            testbed.net.internet.cut(Cause::Event(self.place), apart.then(|| cut.clone()));
            now = ends.min(now + step);
            apart = !apart;
            testbed.reach(now)?;
        }
        testbed.net.internet.cut(Cause::Event(self.place), None);
        testbed.say("the partition heals".to_owned());
        Ok(())
    }

    fn disconnect(&self, victims: &[Member], return_within_s: Option<f64>) -> anyhow::Result<()> {
        const WAVES: usize = 50;
        let testbed = self.testbed;
        let cause = Cause::Event(self.place);
        let offline = |members: &[Member]| {
            Some(Cut::Offline(self.links_of(members.iter().copied().collect())))
        };
        testbed.net.internet.cut(cause, offline(victims));
        if self.event.for_epochs.is_some() || return_within_s.is_none() {
            self.until_undone()?;
        }
        let timetable = testbed.timetable();
        let began = timetable.now();
        let spread = return_within_s.unwrap_or(0.0) / timetable.epoch_s;
        for wave in 1..=WAVES {
            testbed.reach(began + spread * wave as f64 / WAVES as f64)?;
            let [first, next] = [wave - 1, wave].map(|done| victims.len() * done / WAVES);
            victims[first..next]
                .iter()
                .filter_map(|&member| testbed.machine(member))
                .for_each(Machine::comes_back);
            testbed.net.internet.cut(cause, offline(&victims[next..]));
        }
        testbed.net.internet.cut(cause, None);
        Ok(())
    }
}

/// Starts everyone but the founding validators, each in its time. The founding users trickle
/// in during the warm-up, behind the relays that they need.
fn arrive(testbed: &Arc<Testbed>) -> anyhow::Result<()> {
    let scenario = &testbed.setup.scenario;
    let all = &testbed.setup.all;
    // A large run's validators may have no more processors than its steady load needs.
    let epochs_for = |members: usize, a_second: f64| {
        let at_a_crowds_pace = members as f64 / a_second / scenario.size.epoch_s;
        if testbed.layout.is_large() { f64::MAX } else { at_a_crowds_pace }
    };
    let trickle = epochs_for(scenario.size.users, FOUNDERS_A_SECOND);
    let trickle = trickle.min(0.75 * scenario.warmup_epochs as f64).max(0.25);
    let relays = scenario.size.relays as f64;
    let ramp = epochs_for(scenario.size.relays, RELAYS_A_SECOND).min(RELAYS_STARTED_BY);
    let when = |machine: &Machine| match (machine.member, all.traits(machine.member).arrives) {
        (Member::Validator(_), 0.0) => None,
        (Member::Relay(index), 0.0) => Some(ramp * index as f64 / relays),
        (Member::User(index), 0.0) => {
            let share = scenario.rng_seed.prng("trickle", index).random::<f64>();
            Some((5.0 / scenario.size.epoch_s).min(0.25) + share * trickle)
        }
        (_, arrives) => Some(arrives),
    };
    let mut queue: Vec<_> =
        testbed.machines().filter_map(|machine| Some((when(machine)?, machine))).collect();
    queue.sort_by(|a, b| a.0.total_cmp(&b.0));
    for (at, machine) in queue {
        testbed.reach(at)?;
        machine.release(testbed)?;
    }
    Ok(())
}

fn depart(testbed: &Arc<Testbed>, index: usize, departure: Departure) -> anyhow::Result<()> {
    let member = Member::Relay(index);
    let timetable = testbed.timetable();
    let Some(machine) = testbed.machine(member) else { return Ok(()) };
    testbed.reach(departure.at)?;
    let until = timetable.moment(departure.returns.unwrap_or(Event::NEVER));
    testbed
        .recorder
        .record(Entry::Outage(testbed.setup.key(member).id(), Span { from: true_time(), until }));
    if departure.silent {
        testbed.net.internet.cut(Cause::Departure(index), Some(Cut::Offline([member].into())));
        machine.hold();
    } else {
        machine.terminate();
    }
    let Some(returns) = departure.returns else { return Ok(()) };
    testbed.reach(returns)?;
    testbed.net.internet.cut(Cause::Departure(index), None);
    machine.change(|environment| environment.line = 1);
    machine.release(testbed)
}

fn turn_leader(testbed: &Arc<Testbed>, place: usize) -> anyhow::Result<()> {
    let adversary = testbed.setup.scenario.adversaries.get(place).context("no such adversary")?;
    testbed.reach(adversary.from)?;
    let leader = testbed.leader(adversary.target, &format!("adversary {place}"))?;
    testbed.say(format!("{}: {leader}", adversary.name));
    testbed.recorder.record(Entry::Dishonest(testbed.setup.key(leader).public()));
    if let Some(machine) = testbed.machine(leader) {
        machine.change(|environment| environment.turned = Some(place));
    }
    Ok(())
}
