//! What the scenario does to the validators: to their processes, disks and clocks, and to the paths
//! between them.
//!
//! When validators are on other hosts, every host works through the same list by its own clock, and
//! does what falls to the validator that it runs. Only who leads is asked of the first host. Faults can overlap, so each takes a hold on a
//! validator and gives it back, and the validator runs when none is left.

use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::time::Duration;

use anyhow::ensure;
use tollgate_checker::system_time;
use tollgate_protocol::{Endpoint, Timestamp};

use super::member_faults::{MemberFaults, is_hands_on};
use super::setup::Setup;
use crate::api;
use crate::outages::Outages;
use crate::population::{Member, Population};
use crate::rig::{Lies, Paths, Rig};
use crate::scenario::{Attack, Event, EventKind, Role, Target};

/// How often [`Faults::act`] should be called.
pub const TICK: Duration = Duration::from_millis(100);

pub struct Faults {
    /// What is still to be done and when, each for the event in some place.
    agenda: VecDeque<(f64, Step, usize)>,
    /// Whom each event hit, once it has begun.
    victims: HashMap<usize, Vec<usize>>,
    machines: Vec<Machine>,
    /// Each that came back, when it did, and when it answered again.
    rejoins: Vec<(usize, f64, f64)>,
    began: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    BackUp,
    /// Tells [`MemberFaults`] whom an event of its own hits.
    NameLeader,
    Begin,
    Undo,
    LearnTheTime,
}

#[derive(Clone, Default)]
struct Machine {
    paths: Paths,
    holds: usize,
    freezes: usize,
    fillings: usize,
    /// Until then it has a good reason to stop by itself.
    excused_until: f64,
    /// Since when it has been back, if it does not answer yet.
    rejoining: Option<f64>,
}

/// Runs this host's validator through the scenario, until the run is over.
pub async fn serve(setup: &Setup, rig: &mut Rig) -> anyhow::Result<()> {
    let member_faults = MemberFaults::new(setup, begin(setup, rig).await?, &mut Vec::new());
    let mut faults = Faults::new(setup, rig);
    let mut over = pin!(setup.cluster.finish());
    loop {
        faults.act(setup, &member_faults, rig).await?;
        if let Ok(finished) = tokio::time::timeout(TICK, &mut over).await {
            return finished.map(drop);
        }
    }
}

/// Starts this host's validators, waits for all, and returns the time of the first block.
pub async fn begin(setup: &Setup, rig: &mut Rig) -> anyhow::Result<Timestamp> {
    liars(setup).try_for_each(|(place, lies)| rig.corrupt(place, &lies))?;
    rig.appoint(&setup.keys.witnesses(setup.scenario.size.witnesses))?;
    let harsh =
        |event: &Event| is_hands_on(&setup.scenario, event) && event.kind.needs_a_file_system();
    if setup.scenario.events.iter().any(harsh) {
        rig.make_fragile()?;
    }
    setup.cluster.meet("founded").await?;
    for (place, validator) in setup.all.validators.iter().enumerate().take(rig.endpoints.len()) {
        rig.inject_fault(place, |condition| condition.clock_ahead_s = validator.clock_error_s);
        rig.start(place, &Paths::default())?;
    }
    let status = rig.ready().await?;
    let first = Timestamp(status.epoch_ends_ms.0 - setup.params.epoch_ms);
    let late = status.epoch.0 > 0 || system_time().ms_since(first) > setup.params.epoch_ms / 2;
    ensure!(!late, "the validators began half an epoch before the load was ready");
    Ok(first)
}

/// The validators that lie, by their places. As the lead goes round, any one is the leader.
pub fn liars(Setup { scenario, all, .. }: &Setup) -> impl Iterator<Item = (usize, Lies)> {
    let adversaries = scenario.adversaries.iter().zip(&all.groups);
    let lying = adversaries.filter_map(|(adversary, group)| {
        let Attack::LyingSettlementNode { acts, victim_share } = adversary.kind.clone() else {
            return None;
        };
        let name = adversary.name.clone();
        let from = adversary.from;
        let relays = all.relays.len();
        let lies = Lies { name, from, acts, victim_share, relays };
        let count = if adversary.target.is_leader() { 1 } else { usize::MAX };
        let validators =
            group.iter().filter(|member| matches!(member, Member::Validator(_))).take(count);
        Some(validators.map(move |&member| (member.index(), lies.clone())))
    });
    lying.flatten()
}

impl Faults {
    pub fn new(Setup { scenario, .. }: &Setup, rig: &Rig) -> Self {
        let epoch_s = scenario.size.epoch_s;
        let mut agenda = Vec::new();
        for (place, event) in
            scenario.events.iter().enumerate().filter(|entry| is_hands_on(scenario, entry.1))
        {
            let starts = event.starts(epoch_s);
            let undone = event.undone(epoch_s);
            agenda.extend([(starts, Step::Begin, place), (undone, Step::Undo, place)]);
            agenda.extend(match event.kind {
                EventKind::RollbackDisk { back_epochs } if starts > back_epochs => {
                    Some((starts - back_epochs, Step::BackUp, place))
                }
                EventKind::PowerLoss { .. } => {
                    Some((undone + EventKind::BOOT_CLOCK_S / epoch_s, Step::LearnTheTime, place))
                }
                _ => None,
            });
        }
        for (place, event) in scenario.events.iter().enumerate() {
            if event.leader() == Some(Target::NextLeader) && !is_hands_on(scenario, event) {
                agenda.push((event.starts(epoch_s), Step::NameLeader, place));
            }
        }
        agenda.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let machines = vec![Machine::default(); rig.endpoints.len()];
        let victims = Default::default();
        let rejoins = Default::default();
        Self { agenda: agenda.into(), victims, machines, rejoins, began: system_time() }
    }

    /// Does what has fallen due. It fails if a validator has died by itself, for no good reason.
    pub async fn act(
        &mut self,
        setup: &Setup,
        member_faults: &MemberFaults,
        rig: &mut Rig,
    ) -> anyhow::Result<()> {
        let now = member_faults.now();
        while let Some((_, step, place)) = self.agenda.pop_front_if(|entry| entry.0 <= now) {
            match step {
                Step::BackUp => self.back_up(rig, place)?,
                Step::NameLeader => {
                    let leader = leader(setup, member_faults, rig, place).await?;
                    member_faults.name_leader(setup, place, leader);
                }
                Step::Begin => {
                    let leader = leader(setup, member_faults, rig, place).await?;
                    self.strike(setup, rig, place, leader, now)?;
                }
                Step::Undo | Step::LearnTheTime => self.undo(setup, rig, step, place, now)?,
            }
        }
        self.shape(member_faults, rig);
        rig.correct_clocks();
        for (place, machine) in self.machines.iter_mut().enumerate() {
            if machine.fillings > 0 {
                machine.excused_until = now + 2.0 / setup.scenario.size.epoch_s;
                rig.on_disk(place, |disk| disk.fill())?;
            }
            if let Some(last_words) = rig.ended(place) {
                ensure!(now < machine.excused_until, "validator {place} ended {last_words}");
            }
            if machine.holds == 0 && !rig.is_running(place) {
                rig.start(place, &machine.paths)?;
                rig.freeze(place, machine.freezes > 0);
            }
            if let Some(since) = machine.rejoining.filter(|_| setup.cluster.is_first())
                && rig.status_within(place, 10 * TICK).await.is_some_and(|status| status.caught_up)
            {
                machine.rejoining = None;
                eprintln!("{now:6.2}  validator {place} answers, back since {since:.2}");
                self.rejoins.push((place, since, member_faults.now()));
            }
        }
        Ok(())
    }

    /// The longest that a validator took to answer again. One that never did has taken until now.
    pub fn longest_rejoin(&self, setup: &Setup, now: f64) -> Option<f64> {
        let outages = Outages::of(&setup.scenario, &setup.all);
        let machines = self.machines.iter().enumerate();
        let waiting =
            machines.filter_map(|(place, machine)| Some((place, machine.rejoining?, now)));
        let took =
            |(place, since, until)| outages.rejoin(Member::Validator(place), since, until - since);
        self.rejoins.iter().copied().chain(waiting).map(took).reduce(f64::max)
    }

    /// Who will be leading is not known yet, so everyone's disk is copied.
    fn back_up(&self, rig: &Rig, event: usize) -> anyhow::Result<()> {
        for (place, machine) in self.machines.iter().enumerate() {
            rig.freeze(place, true);
            let copied = rig.on_disk(place, |disk| disk.back_up(event));
            rig.freeze(place, machine.freezes > 0);
            copied?;
        }
        Ok(())
    }

    fn strike(
        &mut self,
        setup: &Setup,
        rig: &mut Rig,
        place: usize,
        leader: Option<Member>,
        now: f64,
    ) -> anyhow::Result<()> {
        let scenario = &setup.scenario;
        let victims = setup.all.victims_led_by(scenario, place, leader).into_iter();
        let victims: Vec<_> =
            victims.filter(|victim| victim.role() == Role::Validator).map(Member::index).collect();
        let event = &scenario.events[place];
        eprintln!("{now:6.2}  {}: validators {victims:?}", event.name);
        if matches!(event.kind, EventKind::PowerLoss { .. }) {
            // They lose power in the same instant, though their disks are cut one after another.
            for &victim in victims.iter() {
                rig.freeze(victim, true);
            }
        }
        for &victim in &victims {
            let machine = &mut self.machines[victim];
            match event.kind {
                EventKind::Pause => {
                    machine.freezes += 1;
                    rig.freeze(victim, true);
                }
                EventKind::DiskFull => machine.fillings += 1,
                EventKind::SlowDisk { sync_ms } => {
                    rig.inject_fault(victim, |condition| condition.sync_ms += sync_ms)
                }
                EventKind::ClockStep { step_epochs } => rig.inject_fault(victim, |condition| {
                    condition.clock_ahead_s += step_epochs * scenario.size.epoch_s
                }),
                _ => {
                    machine.holds += 1;
                    rig.kill(victim);
                }
            }
            rig.on_disk(victim, |disk| match event.kind {
                EventKind::PowerLoss { .. } => disk.power_off().and_then(|()| disk.power_on()),
                EventKind::RollbackDisk { .. } => disk.restore(place),
                EventKind::WipeDisk => disk.wipe(),
                EventKind::CorruptDisk { blocks } => {
                    machine.excused_until = event.undone(scenario.size.epoch_s) + 1.0;
                    let luck = &mut scenario.rng_seed.prng(&format!("rot of {victim}"), place);
                    disk.corrupt(blocks.unwrap_or(1), luck)
                }
                _ => Ok(()),
            })?;
        }
        self.victims.insert(place, victims);
        Ok(())
    }

    fn undo(
        &mut self,
        Setup { scenario, .. }: &Setup,
        rig: &mut Rig,
        step: Step,
        place: usize,
        now: f64,
    ) -> anyhow::Result<()> {
        let kind = &scenario.events[place].kind;
        let wrong_s = kind.boot_clock_error_s(self.began);
        for &victim in &self.victims[&place] {
            let machine = &mut self.machines[victim];
            match *kind {
                _ if step == Step::LearnTheTime => {
                    rig.inject_fault(victim, |condition| condition.clock_ahead_s -= wrong_s)
                }
                EventKind::SlowDisk { sync_ms } => {
                    rig.inject_fault(victim, |condition| condition.sync_ms -= sync_ms)
                }
                EventKind::ClockStep { step_epochs } => rig.inject_fault(victim, |condition| {
                    condition.clock_ahead_s -= step_epochs * scenario.size.epoch_s
                }),
                EventKind::Pause => {
                    machine.freezes -= 1;
                    rig.freeze(victim, machine.freezes > 0);
                }
                EventKind::DiskFull => {
                    machine.fillings -= 1;
                    rig.on_disk(victim, |disk| disk.free())?;
                }
                _ => {
                    machine.holds -= 1;
                    rig.inject_fault(victim, |condition| condition.clock_ahead_s += wrong_s);
                }
            }
            if step == Step::Undo && kind.interrupts() {
                machine.rejoining.get_or_insert(now);
            }
        }
        Ok(())
    }

    fn shape(&mut self, member_faults: &MemberFaults, rig: &mut Rig) {
        for (place, machine) in self.machines.iter_mut().enumerate() {
            let path = |(to, endpoint): (usize, &Endpoint)| {
                let from = Member::Validator(place);
                let open = member_faults.carries(from, Member::Validator(to), member_faults.now());
                (endpoint.id, open.then(|| member_faults.distance(from, to) / 2))
            };
            let factor = member_faults.throttle(Member::Validator(place), member_faults.now());
            let mbps = (factor != 1.0).then(|| (factor * Population::VALIDATOR_MBPS).max(0.001));
            let paths =
                Paths { delays: rig.endpoints.iter().enumerate().map(path).collect(), mbps };
            if paths != machine.paths {
                rig.shape(place, &paths);
                machine.paths = paths;
            }
        }
    }
}

/// The leader that an event names, if any does and can be told. Otherwise the seed picks its victims.
async fn leader(
    Setup { scenario, cluster, .. }: &Setup,
    member_faults: &MemberFaults,
    rig: &Rig,
    event: usize,
) -> anyhow::Result<Option<Member>> {
    let target = scenario.events[event].leader().filter(|_| cluster.includes_validators());
    let Some(target) = target else { return Ok(None) };
    let ask = async { Ok(api::leader_for(&rig.endpoints, target, member_faults.first).await) };
    Ok(cluster.agree(&format!("leader at event {event}"), ask).await?.map(Member::Validator))
}
