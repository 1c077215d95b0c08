//! One host's share of a run: its links, its machines, and what it has seen.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use nix::mount::{MsFlags, mount};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rayon::prelude::*;
use tollgate_checker::Recorder;
use tollgate_protocol::{Contact, RelayId, codec};

use super::address::Layout;
use super::counters::TrafficCounters;
use super::machine::Machine;
use super::net::{Net, Wire};
use super::observer::Observer;
use super::parts::{FILES_PER_NODE, FILES_PER_USER, most_files};
use super::{Observation, Setup, Timetable, events, origin, workload};
use crate::coordinator::Coordinator;
use crate::disk::Disk;
use crate::libc_shim::true_time;
use crate::population::Member;
use crate::scenario::Target;

/// Everything that a host's threads share.
pub struct Testbed {
    /// What is being run.
    pub setup: Setup,
    /// Which host this is.
    pub layout: Layout,
    /// How it agrees with the others.
    pub coordinator: Coordinator,
    /// Its links.
    pub net: Net,
    /// The lab's own view of the ledger.
    pub observer: Observer,
    /// The checker's record, for the lab and for users.
    pub recorder: Recorder,
    /// What honest users have moved.
    pub counters: Arc<TrafficCounters>,
    /// Which relay is behind each name.
    pub relays: HashMap<RelayId, usize>,
    /// What the terminal shows.
    pub progress: ProgressBar,
    /// Users before this place get the network file, and the rest an invitation.
    pub users_with_files: usize,
    machines: BTreeMap<Member, Machine>,
    timetable: OnceLock<Timetable>,
    observations: Mutex<Vec<Observation>>,
    contacts: Mutex<BTreeMap<usize, Contact>>,
    /// The links that each event keeps users from.
    blocked: Mutex<BTreeMap<usize, HashSet<Member>>>,
    throttles: Mutex<HashMap<Member, f64>>,
    over: (Mutex<bool>, Condvar),
}

impl Testbed {
    /// Builds this host's links and disks, and opens the origins. No node runs yet.
    pub fn build(
        setup: Setup,
        layout: Layout,
        hosts: Vec<SocketAddr>,
        coordinator: Coordinator,
        progress: ProgressBar,
    ) -> anyhow::Result<Self> {
        let scenario = &setup.scenario;
        let all = &setup.all;
        std::fs::create_dir_all(setup.out.join("logs"))?;
        std::fs::create_dir_all(setup.memory())?;
        mount(Some("tmpfs"), &setup.memory(), Some("tmpfs"), MsFlags::empty(), None::<&str>)?;
        let net = Net::build(scenario, all, &layout, hosts, &setup.memory())?;

        let fragile = events::fragile(scenario, all);
        let machine = |member| {
            let size = if matches!(member, Member::Validator(_)) { 8 << 30 } else { 128 << 20 };
            let disk = Disk::new(setup.home(member), fragile.contains(&member).then_some(size))?;
            anyhow::Ok((member, Machine::new(member, disk, all.traits(member).clock_error_s)))
        };
        let here: Vec<_> = all.members().filter(|&member| layout.has(all, member)).collect();
        let users_with_files = users_with_files(&setup, &here)?;
        let machines = here.into_par_iter().map(machine).collect::<Result<_, _>>();

        let recorder =
            Recorder::create(&setup.record(), &format!("host-{}", layout.here), true_time)?;
        let observer = Observer::start(&setup, net.machine(Wire::Outside), recorder.clone())?;
        let counters = Arc::new(TrafficCounters::new(&setup)?);
        for (user, _) in all.users.iter().enumerate().filter(|(user, profile)| {
            profile.traits.adversary.is_none() && layout.has(all, Member::User(*user))
        }) {
            counters.expect(&workload::sessions(scenario, all, user, false), scenario.size.epoch_s);
        }
        let credit = counters.clone();
        let origins = all.origins.clone();
        observer.run(async move {
            origin::serve(origins, Arc::new(move |route, bytes| credit.moved(route, bytes)))
        })??;
        Ok(Self {
            machines: machines.context("cannot make the disks")?,
            relays: setup.relays_by_id(),
            users_with_files,
            timetable: OnceLock::new(),
            observations: Mutex::default(),
            contacts: Mutex::default(),
            blocked: Mutex::default(),
            throttles: Mutex::default(),
            over: Default::default(),
            setup,
            layout,
            coordinator,
            net,
            observer,
            recorder,
            counters,
            progress,
        })
    }

    /// Starts the scenario's clock.
    pub fn begin(&self, timetable: Timetable) {
        self.timetable.get_or_init(|| timetable);
        self.counters.begin(timetable);
        for machine in self.machines() {
            machine.change(|environment| environment.timetable = Some(timetable));
        }
    }

    /// The scenario's clock, once it has started.
    pub fn timetable(&self) -> Timetable {
        *self.timetable.wait()
    }

    /// Waits until a moment. Fails if the run ends first.
    pub fn reach(&self, epoch: f64) -> anyhow::Result<()> {
        let wait = self.timetable().until(epoch);
        let mut over = self.over.0.lock();
        self.over.1.wait_while_for(&mut over, |over| !*over, wait);
        ensure!(!*over, "the run is over");
        Ok(())
    }

    /// Whether the run has ended.
    pub fn over(&self) -> bool {
        *self.over.0.lock()
    }

    /// Ends the run, and hands over what was seen.
    pub fn end(&self) -> Vec<Observation> {
        *self.over.0.lock() = true;
        self.over.1.notify_all();
        self.machines.par_iter().for_each(|(_, machine)| machine.hold());
        let mut observations = std::mem::take(&mut *self.observations.lock());
        observations.extend(self.counters.observations());
        observations
    }

    /// Notes something that was seen.
    pub fn observe(&self, observation: Observation) {
        match observation {
            Observation::Listening { relay, contact } => {
                self.contacts
                    .lock()
                    .extend(codec::decode(&contact, contact.len()).map(|contact| (relay, contact)));
            }
            observation => self.observations.lock().push(observation),
        }
    }

    /// What this host has seen so far.
    pub fn observations(&self) -> MutexGuard<'_, Vec<Observation>> {
        self.observations.lock()
    }

    /// Tells whoever is watching.
    pub fn say(&self, what: String) {
        let when = self.timetable.get().map_or(0.0, |timetable| timetable.now());
        let control = self.setup.spec.control.map(|control| format!("({control} control) "));
        self.progress.suspend(|| eprintln!("{when:6.2}  {}{what}", control.unwrap_or_default()));
    }

    /// A member's machine, if it is on this host.
    pub fn machine(&self, member: Member) -> Option<&Machine> {
        self.machines.get(&member)
    }

    /// Whether a wait that ends now may have begun while this member was paused or offline.
    pub fn is_just_back(&self, member: Member) -> bool {
        self.machine(member).is_some_and(Machine::is_just_back)
    }

    /// This host's machines.
    pub fn machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.values()
    }

    /// The wire behind which a member is, on the first or second of its links.
    pub fn wire(&self, member: Member, line: u8) -> Wire {
        match member {
            Member::Relay(index) => {
                Wire::Own(Member::Relay(self.setup.all.relays[index].link), line)
            }
            Member::User(_) => Wire::Users,
            other => Wire::Own(other, 0),
        }
    }

    /// The relays on this host that a friend could recommend just now: listening, there, and not blocked.
    pub fn recommendable(&self) -> Vec<Contact> {
        let now = self.timetable().now();
        let mut contacts = self.contacts.lock().clone();
        contacts.retain(|&index, _| {
            self.setup.all.relays[index].present_at(now) && !self.is_blocked(index)
        });
        contacts.into_values().collect()
    }

    /// Whether users are being kept from a relay.
    pub fn is_blocked(&self, relay: usize) -> bool {
        let line = Member::Relay(self.setup.all.relays[relay].link);
        self.blocked.lock().values().any(|lines| lines.contains(&line))
    }

    /// Sets the links that the event in this place keeps users from.
    pub fn block(&self, place: usize, lines: HashSet<Member>) -> anyhow::Result<()> {
        let mut blocked = self.blocked.lock();
        blocked.insert(place, lines);
        self.net.block(blocked.values().flatten().copied())?;
        drop(blocked);
        self.counters.strand(|relay| self.is_blocked(relay));
        Ok(())
    }

    /// Multiplies the speed of these members' links.
    pub fn throttle(&self, lines: &HashSet<Member>, factor: f64) -> anyhow::Result<()> {
        let mut throttles = self.throttles.lock();
        for &member in lines {
            let product = throttles.entry(member).or_insert(1.0);
            *product *= factor.max(f64::MIN_POSITIVE);
            self.net.internet.shaper.throttle(member, *product);
            let links = (0..2).filter_map(|line| self.net.link(Wire::Own(member, line)));
            links.into_iter().try_for_each(|link| link.throttle(*product))?;
        }
        Ok(())
    }

    /// The leader that a target names now, the same on every host that asks on this occasion.
    pub fn leader(&self, target: Target, occasion: &str) -> anyhow::Result<Member> {
        self.coordinator.agree(&format!("leader at {occasion}"), || {
            self.observer.leader(target, self.timetable().zero).map(Member::Validator)
        })
    }

    /// Has a new reader verify the settled epochs, as these validators serve them.
    pub fn audit(&self, validators: &[Member]) -> anyhow::Result<()> {
        if self.layout.here == 0 {
            match self.observer.audit(&self.setup.out.join(Setup::NETWORK), validators)? {
                Ok(epochs) => self.say(format!("a new reader verified {epochs} epochs")),
                Err(flaw) => {
                    self.observe(Observation::Violation(format!("a new reader found that {flaw}")))
                }
            }
        }
        Ok(())
    }
}

/// A user who has the network file keeps a socket to each validator, and a process may have only so
/// many open. Those for whom there is no room reach the ledger through relays, as behind a wall.
fn users_with_files(setup: &Setup, here: &[Member]) -> anyhow::Result<usize> {
    const MAX_AT_A_VALIDATOR: usize = 2_000;
    let users: Vec<_> = here
        .iter()
        .filter_map(|member| if let Member::User(user) = *member { Some(user) } else { None })
        .collect();
    let most = most_files()?;
    let needed = FILES_PER_USER * users.len() + FILES_PER_NODE * (here.len() - users.len());
    let spare = most.checked_sub(needed).with_context(|| {
        format!(
            "{} members need more than {most} open files: raise `ulimit -n`, or use more hosts",
            here.len()
        )
    })?;
    let room = if setup.scenario.network.users_reach_only_relays {
        0
    } else {
        spare / (setup.endpoints.len() + 1)
    };
    Ok(users.get(room).map_or(MAX_AT_A_VALIDATOR, |&user| user.min(MAX_AT_A_VALIDATOR)))
}
