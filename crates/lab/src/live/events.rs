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
use super::{Note, Stage};
use crate::disk;
use crate::outages::deal;
use crate::population::{Departure, Member, Population};
use crate::quirks::true_time;
use crate::scenario::{Event, Happening, Party, Scenario, Target};

/// The founding users stand for people who have long been there, so their start is no test.
const FOUNDERS_A_SECOND: f64 = 100.0;

type Job = Box<dyn FnOnce(&Arc<Stage>) -> anyhow::Result<()> + Send>;

/// Starts a thread for everything that is to happen, but for events that were over by `since`.
pub fn schedule(stage: &Arc<Stage>, since: f64) {
    let scenario = &stage.cast.scenario;
    let all = &stage.cast.all;
    let spawn = |what: String, act: Job| {
        let stage = stage.clone();
        std::thread::spawn(move || {
            if let Some(error) = act(&stage).err().filter(|_| !stage.over()) {
                stage.note(Note::NotRun(format!("{what}: {error:#}")));
            }
        });
    };
    for (place, event) in scenario.events.iter().enumerate() {
        if event.undone(scenario.size.epoch_s) < since {
            continue;
        }
        let event = event.clone();
        let what = format!("the event at {}", event.at);
        spawn(what, Box::new(move |stage| Act { stage, place, event: &event }.perform()));
    }
    for (index, relay) in all.relays.iter().enumerate() {
        if let Some(departure) = relay.departure {
            spawn("churn".to_owned(), Box::new(move |stage| depart(stage, index, departure)));
        }
    }
    for (place, adversary) in scenario.adversaries.iter().enumerate() {
        if adversary.target == Target::Leader {
            spawn(adversary.name.clone(), Box::new(move |stage| turn_leader(stage, place)));
        }
    }
    spawn("idle_channels".to_owned(), Box::new(super::idle::open));
    spawn("arrivals".to_owned(), Box::new(arrive));
}

/// Everyone whom the event in this place may hit. Who will be leading is not known beforehand.
pub fn at_risk(scenario: &Scenario, all: &Population, place: usize) -> Vec<Member> {
    match scenario.events[place].target {
        Some(Target::Leader) => all.pool(Target::Leader),
        _ => all.victims(scenario, place),
    }
}

/// The members that need a file system of their own.
pub fn fragile(scenario: &Scenario, all: &Population) -> HashSet<Member> {
    let events = scenario.events.iter().enumerate().filter(|it| it.1.kind.needs_a_file_system());
    events.flat_map(|(place, _)| at_risk(scenario, all, place)).collect()
}

struct Act<'a> {
    stage: &'a Arc<Stage>,
    place: usize,
    event: &'a Event,
}

impl Act<'_> {
    fn perform(&self) -> anyhow::Result<()> {
        let Self { stage, place, event } = *self;
        let scenario = &stage.cast.scenario;
        let epoch_s = stage.cast.scenario.size.epoch_s;
        let starts = event.starts(epoch_s);
        if let Happening::RollbackDisk { back_epochs } = event.kind
            && starts > back_epochs
        {
            stage.reach(starts - back_epochs)?;
            self.each(&at_risk(scenario, &stage.cast.all, place), |machine| {
                machine.freeze(true);
                let copied = machine.disk.back_up(place);
                machine.freeze(false);
                copied
            })?;
        }
        stage.reach(starts)?;
        let victims = &self.victims()?;
        let whom = match &victims[..] {
            [] => String::new(),
            [one] => format!(": {one}"),
            many => format!(": {} members", many.len()),
        };
        stage.say(format!("{}{whom}", event.name));
        ensure!(
            !victims.is_empty() || event.target.is_none() || matches!(event.kind, Happening::Join),
            "its target is empty"
        );
        self.warn_checker(victims);
        let cut = |cut| stage.net.internet.cut(Cause::Event(place), cut);
        let set = || victims.iter().copied().collect::<HashSet<_>>();
        match &event.kind {
            Happening::Kill => self.while_down(victims, |_| Ok(())),
            Happening::Pause => self.toggle(victims, |machine, on| {
                if !on {
                    machine.comes_back();
                }
                machine.freeze(on);
            }),
            Happening::PowerLoss { .. } => self.power_loss(victims),
            Happening::SlowDisk { sync_ms } => self.toggle(victims, |machine, on| {
                machine.change(|it| it.condition.sync_ms += if on { *sync_ms } else { -sync_ms });
            }),
            Happening::DiskFull => self.disk_full(victims),
            Happening::RollbackDisk { .. } => self.while_down(victims, |it| it.disk.restore(place)),
            Happening::WipeDisk => self.while_down(victims, |machine| machine.disk.wipe()),
            Happening::CorruptDisk { blocks } => self.while_down(victims, |machine| {
                machine.excuse(Duration::from_secs_f64(epoch_s));
                let luck = &mut scenario.dice.stream(&format!("rot of {}", machine.member), place);
                machine.disk.corrupt(blocks.unwrap_or(1), luck)
            }),
            Happening::Clone => self.clone_wallets(victims),
            Happening::Partition { sides, one_way, flap_s } => {
                self.partition(sides, *one_way, *flap_s)
            }
            Happening::Disconnect { return_within_s } => self.disconnect(victims, *return_within_s),
            Happening::DisconnectFromSettlement => {
                cut(Some(Cut::FromValidators(self.lines_of(set()))));
                self.until_undone().map(|()| cut(None))
            }
            Happening::BlockFromUsers => {
                stage.block(place, self.lines_of(set()))?;
                self.until_undone().and_then(|()| stage.block(place, HashSet::new()))
            }
            // The newcomers are part of the population, and arrive with the rest.
            Happening::Join => Ok(()),
            Happening::ThrottleLinks { factor } => {
                stage.throttle(&self.lines_of(set()), *factor)?;
                self.until_undone()?;
                stage.throttle(&self.lines_of(set()), factor.max(f64::MIN_POSITIVE).recip())
            }
            Happening::ClockStep { step_epochs } => self.toggle(victims, |machine, on| {
                let step_s = step_epochs * if on { epoch_s } else { -epoch_s };
                machine.change(|it| it.condition.clock_ahead_s += step_s);
            }),
            Happening::AuditFromScratch => stage.audit(victims),
        }
    }

    fn victims(&self) -> anyhow::Result<Vec<Member>> {
        let Self { stage, place, event } = *self;
        let mut victims = stage.cast.all.victims(&stage.cast.scenario, place);
        if event.target == Some(Target::Leader) {
            let leader = stage.leader(&format!("event {place}"))?;
            if !victims.contains(&leader) {
                victims[0] = leader;
            }
        }
        Ok(victims)
    }

    /// Relays that share a line share what happens to it.
    fn lines_of(&self, members: HashSet<Member>) -> HashSet<Member> {
        let line = |member| match member {
            Member::Relay(index) => Member::Relay(self.stage.cast.all.relays[index].link),
            other => other,
        };
        members.into_iter().map(line).collect()
    }

    fn warn_checker(&self, victims: &[Member]) {
        let Self { stage, event, .. } = *self;
        let ends = event.undone(stage.cast.scenario.size.epoch_s);
        let linger_s = event.kind.linger_s();
        let from = true_time();
        let until = stage.timetable().moment(ends).max(from).plus_ms((linger_s * 1e3) as u64);
        let span = Span { from, until };
        let validators = victims.iter().any(|member| matches!(member, Member::Validator(_)));
        if event.kind.cuts_settlement() || validators && event.kind.interrupts() {
            stage.recorder.record(Entry::Partition(span));
        }
        if event.kind.interrupts() || matches!(event.kind, Happening::BlockFromUsers) {
            let relays = victims.iter().filter(|member| matches!(member, Member::Relay(_)));
            let outage = |&relay| Entry::Outage(stage.cast.key(relay).id(), span);
            stage.recorder.record_all(relays.map(outage).collect());
            let all = &stage.cast.all;
            let hit = HashSet::<_>::from_iter(victims);
            let is_away = |it: Member| hit.contains(&it) || all.traits(it).arrives > ends;
            if (0..all.users.len()).map(Member::User).all(is_away)
                || (0..all.relays.len()).map(Member::Relay).all(is_away)
            {
                stage.recorder.record(Entry::AllDown(span));
            }
        }
    }

    fn each(
        &self,
        members: &[Member],
        act: impl Fn(&Machine) -> anyhow::Result<()> + Sync + Send,
    ) -> anyhow::Result<()> {
        members.par_iter().filter_map(|member| self.stage.machine(*member)).try_for_each(act)
    }

    fn until_undone(&self) -> anyhow::Result<()> {
        self.stage.reach(self.event.undone(self.stage.cast.scenario.size.epoch_s))
    }

    fn toggle(&self, victims: &[Member], set: impl Fn(&Machine, bool)) -> anyhow::Result<()> {
        let machines = || victims.iter().filter_map(|member| self.stage.machine(*member));
        machines().for_each(|machine| set(machine, true));
        self.until_undone()?;
        machines().for_each(|machine| set(machine, false));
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
                && !matches!(self.event.kind, Happening::Kill)
            {
                self.stage.tally.restored(user);
            }
            machine.restart(self.stage)
        })
    }

    fn power_loss(&self, victims: &[Member]) -> anyhow::Result<()> {
        let stage = self.stage;
        let cause = Cause::Event(self.place);
        // A machine without power says no goodbyes, and its node never learns that its disk is gone.
        stage.net.internet.cut(cause, Some(Cut::Offline(victims.iter().copied().collect())));
        let machines = || victims.iter().filter_map(|member| stage.machine(*member));
        machines().for_each(|machine| machine.freeze(true));
        self.each(victims, |machine| {
            machine.hold();
            machine.freeze(false);
            machine.disk.power_off()?;
            machine.disk.power_on()
        })?;
        self.until_undone()?;
        let wrong_s = self.event.kind.boot_clock_error_s(true_time());
        machines().for_each(|machine| machine.change(|it| it.condition.clock_ahead_s += wrong_s));
        stage.net.internet.cut(cause, None);
        self.each(victims, |machine| machine.restart(stage))?;
        stage
            .reach(stage.timetable().now() + Happening::BOOT_CLOCK_S / stage.timetable().epoch_s)?;
        machines().for_each(|machine| machine.change(|it| it.condition.clock_ahead_s -= wrong_s));
        Ok(())
    }

    fn disk_full(&self, victims: &[Member]) -> anyhow::Result<()> {
        let timetable = self.stage.timetable();
        let ends = self.event.undone(timetable.epoch_s);
        loop {
            self.each(victims, |machine| {
                // A relay that cannot write lets its streams finish before it goes.
                machine.excuse(Duration::from_secs(20));
                machine.disk.fill()
            })?;
            self.stage.reach(ends.min(timetable.now() + 0.2 / timetable.epoch_s))?;
            if timetable.moment(ends) <= true_time() {
                break;
            }
        }
        self.each(victims, |machine| {
            self.stage.note(Note::Restarted { member: machine.member, at: true_time() });
            machine.disk.free().map(|()| machine.change(|_| ()))
        })
    }

    fn clone_wallets(&self, victims: &[Member]) -> anyhow::Result<()> {
        let mut twins = Vec::new();
        for machine in victims.iter().filter_map(|member| self.stage.machine(*member)) {
            let data = disk::Disk::twin_under(&self.stage.cast.home(machine.member), self.place);
            machine.freeze(true);
            let copied = disk::copy(&machine.disk.data(), &data);
            machine.freeze(false);
            copied?;
            twins.push(machine.twin(self.stage, self.place)?);
        }
        let undone = self.until_undone();
        twins.iter_mut().for_each(|twin| twin.kill());
        undone
    }

    fn partition(
        &self,
        sides: &[Vec<Party>],
        one_way: bool,
        flap_s: Option<f64>,
    ) -> anyhow::Result<()> {
        let stage = self.stage;
        let timetable = self.stage.timetable();
        let names_leader = sides.iter().flatten().any(|it| *it == Party::Target(Target::Leader));
        let leader = names_leader.then(|| stage.leader(&format!("sides {}", self.place)));
        let scenario = &stage.cast.scenario;
        let all = &stage.cast.all;
        let sides = deal(scenario, all, self.place, sides, leader.transpose()?);
        let cut = Cut::Partition { sides, one_way };
        let ends = self.event.undone(timetable.epoch_s);
        let step = flap_s.map_or(f64::MAX, |flap_s| flap_s.max(0.01) / timetable.epoch_s);
        let mut now = self.event.starts(timetable.epoch_s);
        let mut apart = true;
        while now < ends {
            stage.net.internet.cut(Cause::Event(self.place), apart.then(|| cut.clone()));
            (now, apart) = (ends.min(now + step), !apart);
            stage.reach(now)?;
        }
        stage.net.internet.cut(Cause::Event(self.place), None);
        stage.say("the partition heals".to_owned());
        Ok(())
    }

    fn disconnect(&self, victims: &[Member], return_within_s: Option<f64>) -> anyhow::Result<()> {
        const WAVES: usize = 50;
        let stage = self.stage;
        let cause = Cause::Event(self.place);
        let offline = |members: &[Member]| {
            Some(Cut::Offline(self.lines_of(members.iter().copied().collect())))
        };
        stage.net.internet.cut(cause, offline(victims));
        if self.event.for_epochs.is_some() || return_within_s.is_none() {
            self.until_undone()?;
        }
        let timetable = stage.timetable();
        let began = timetable.now();
        let spread = return_within_s.unwrap_or(0.0) / timetable.epoch_s;
        for wave in 1..=WAVES {
            stage.reach(began + spread * wave as f64 / WAVES as f64)?;
            let [first, next] = [wave - 1, wave].map(|it| victims.len() * it / WAVES);
            victims[first..next]
                .iter()
                .filter_map(|&it| stage.machine(it))
                .for_each(Machine::comes_back);
            stage.net.internet.cut(cause, offline(&victims[next..]));
        }
        stage.net.internet.cut(cause, None);
        Ok(())
    }
}

/// Starts everyone but the founding validators, each in its time. The founding users trickle
/// in during the warm-up, behind the relays that they need.
fn arrive(stage: &Arc<Stage>) -> anyhow::Result<()> {
    let scenario = &stage.cast.scenario;
    let all = &stage.cast.all;
    let at_a_crowds_pace = scenario.size.users as f64 / FOUNDERS_A_SECOND / scenario.size.epoch_s;
    let trickle = at_a_crowds_pace.min(0.75 * scenario.warmup_epochs as f64).max(0.25);
    let when = |machine: &Machine| match (machine.member, all.traits(machine.member).arrives) {
        (Member::Validator(_), 0.0) => None,
        (Member::User(index), 0.0) => {
            let share = scenario.dice.stream("trickle", index).random::<f64>();
            Some((5.0 / scenario.size.epoch_s).min(0.25) + share * trickle)
        }
        (_, arrives) => Some(arrives),
    };
    let mut queue: Vec<_> = stage.machines().filter_map(|it| Some((when(it)?, it))).collect();
    queue.sort_by(|a, b| a.0.total_cmp(&b.0));
    for (at, machine) in queue {
        stage.reach(at)?;
        machine.release(stage)?;
    }
    Ok(())
}

fn depart(stage: &Arc<Stage>, index: usize, departure: Departure) -> anyhow::Result<()> {
    let member = Member::Relay(index);
    let timetable = stage.timetable();
    let Some(machine) = stage.machine(member) else { return Ok(()) };
    stage.reach(departure.at)?;
    let until = timetable.moment(departure.returns.unwrap_or(Event::NEVER));
    stage
        .recorder
        .record(Entry::Outage(stage.cast.key(member).id(), Span { from: true_time(), until }));
    if departure.silent {
        stage.net.internet.cut(Cause::Departure(index), Some(Cut::Offline([member].into())));
        machine.hold();
    } else {
        machine.dismiss();
    }
    let Some(returns) = departure.returns else { return Ok(()) };
    stage.reach(returns)?;
    stage.net.internet.cut(Cause::Departure(index), None);
    machine.change(|it| it.line = 1);
    machine.release(stage)
}

fn turn_leader(stage: &Arc<Stage>, place: usize) -> anyhow::Result<()> {
    let adversary = stage.cast.scenario.adversaries.get(place).context("no such adversary")?;
    stage.reach(adversary.from)?;
    let leader = stage.leader(&format!("adversary {place}"))?;
    stage.say(format!("{}: {leader}", adversary.name));
    stage.recorder.record(Entry::Dishonest(stage.cast.key(leader).public()));
    stage.machine(leader).into_iter().for_each(|it| it.change(|it| it.turned = Some(place)));
    Ok(())
}
