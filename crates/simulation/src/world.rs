//! Runs a plan: starts the nodes, moves the clock, and makes the faults happen.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Allocation, Amount, Params, SecretKey};
use tollgate_testkit::libc_overrides::{self, now};
use tollgate_testkit::machine::Machine;
use tollgate_testkit::net::{MachineId, Network, SharedNetwork};
use tollgate_wallet::Gift;

use crate::bugs::Bug;
use crate::check::{Record, Report, SharedRecord};
use crate::nodes::{GIFT, Launch};
use crate::plan::{Exit, Fault, Move, Node, Plan};
use crate::traffic;
use crate::validators::Validators;

/// The clock moves in steps of this. A process runs at each step in which one of its sockets has
/// lately been ready, and otherwise at every [`QUIET_TICK`], so its timers fire up to that late.
const TICK: Duration = Duration::from_millis(2);
const QUIET_TICK: Duration = Duration::from_millis(10);
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// How long users' processes get to stop at the end.
const FAREWELL: Duration = Duration::from_secs(10);
/// In how many epochs after that every receipt must be in a payout.
const EPOCHS_TO_SETTLE: u32 = 3;

pub struct World {
    seed: u64,
    plan: Arc<Plan>,
    bug: Option<Bug>,
    uses_proxies: bool,
    folder: PathBuf,
    network: SharedNetwork,
    validators: Arc<Validators>,
    record: SharedRecord,
    members: BTreeMap<Node, Member>,
    /// How many episodes of [`Fault::NoQuorum`] are under way.
    outages: usize,
    /// How far lulls have put the clock ahead of the plan.
    lulled: Duration,
}

struct Member {
    machine: Machine,
    key: SecretKey,
    gift: Gift,
    stop: CancellationToken,
    /// How many reasons there are for its process not to run.
    holds: usize,
}

enum Step {
    Arrive(Node),
    Begin(Fault),
    End(Fault),
}

impl World {
    /// The thread's clock and entropy must have been [taken over](libc_overrides::take_over).
    pub fn new(
        seed: u64,
        plan: Plan,
        bug: Option<Bug>,
        uses_proxies: bool,
        folder: &Path,
        is_tracing: bool,
    ) -> Self {
        let network = Arc::new(Mutex::new(Network::new(seed)));
        let mut members = BTreeMap::new();
        let mut accounts = Vec::new();
        for node in plan.nodes() {
            let member = Member {
                machine: Machine::new(&network, plan.access(node), rand::random()),
                key: SecretKey::generate(),
                gift: Gift::new(GIFT),
                stop: CancellationToken::new(),
                holds: 1,
            };
            accounts.push(match node {
                Node::User(_) => Allocation { account: member.gift.account(), amount: GIFT },
                _ => Allocation { account: member.key.id(), amount: Amount(1 << 40) },
            });
            members.insert(node, member);
        }
        let relay_ids = (0..plan.relays.len()).map(|relay| members[&Node::Relay(relay)].key.id());
        let record = Arc::new(Mutex::new(Record::new(&plan, relay_ids.collect(), is_tracing)));
        let params =
            Params { committee_size: 3, ..Params::for_epoch_ms(plan.epoch.as_millis() as u64) };
        let validators = Validators::new(Authority::new(params, accounts), record.clone(), bug);
        let folder = folder.to_owned();
        Self {
            seed,
            plan: Arc::new(plan),
            bug,
            uses_proxies,
            folder,
            network,
            validators,
            record,
            members,
            outages: 0,
            lulled: Duration::ZERO,
        }
    }

    pub fn record(&self) -> SharedRecord {
        self.record.clone()
    }

    pub fn run(mut self) -> Report {
        self.describe();
        for (at, step) in self.steps() {
            self.run_until(at + self.lulled, TICK);
            match step {
                Step::Arrive(node) => self.release(node),
                Step::Begin(fault) => self.begin(&fault),
                Step::End(fault) => self.end(&fault),
            }
        }
        self.run_until(self.plan.users_leave + self.lulled, TICK);

        self.trace(format_args!("users and probers leave"));
        let mut leavers = self.plan.nodes();
        leavers.retain(|node| matches!(node, Node::User(_) | Node::Prober(_)));
        leavers.iter().for_each(|node| self.hold(*node, Exit::Stop));
        self.run_until(now() + FAREWELL, QUIET_TICK);
        leavers.iter().for_each(|node| self.hold(*node, Exit::Kill));
        let deadline = now() + EPOCHS_TO_SETTLE * self.plan.epoch;
        while !self.record.lock().is_settled() && now() < deadline {
            self.run_until(now() + Duration::from_secs(1), CHECK_EVERY);
        }
        let exchanged = |user, relay| {
            self.network.lock().exchanged(self.id(Node::User(user)), self.id(Node::Relay(relay)))
        };
        self.record.lock().check_final_accounts(exchanged);

        let report = self.record.lock().report(self.seed, self.network.lock().digest());
        self.members.values_mut().for_each(|member| member.machine.kill());
        report
    }

    fn describe(&self) {
        self.trace(format_args!("seed {}, epochs of {:?}", self.seed, self.plan.epoch));
        for (node, member) in &self.members {
            let address = self.network.lock().address(member.machine.id);
            match *node {
                Node::Relay(place) => {
                    let id = member.key.public();
                    let plan = &self.plan.relays[place];
                    self.trace(format_args!("{node:?} {address} {id:.8} {plan}"));
                }
                Node::User(place) => {
                    self.trace(format_args!("{node:?} {address} {}", self.plan.users[place]));
                }
                _ => self.trace(format_args!("{node:?} {address}")),
            }
        }
    }

    fn steps(&self) -> Vec<(Duration, Step)> {
        let mut steps = Vec::new();
        for node in self.plan.nodes() {
            let arrives = match node {
                Node::User(user) => self.plan.users[user].arrives,
                _ => Duration::ZERO,
            };
            steps.push((arrives, Step::Arrive(node)));
        }
        for episode in &self.plan.faults {
            steps.push((episode.during.start, Step::Begin(episode.fault.clone())));
            steps.push((episode.during.end, Step::End(episode.fault.clone())));
        }
        steps.sort_by_key(|(at, _)| *at);
        steps
    }

    fn run_until(&mut self, end: Duration, tick: Duration) {
        let is_multiple =
            |time: Duration, of: Duration| time.as_nanos().is_multiple_of(of.as_nanos());
        while now() < end {
            let time = tick * (now().as_nanos() / tick.as_nanos() + 1) as u32;
            libc_overrides::set_now(time);
            self.network.lock().advance_to(time);
            let runs_everyone = is_multiple(time, QUIET_TICK);
            for Member { machine, .. } in self.members.values_mut() {
                if runs_everyone || self.network.lock().last_woken(machine.id) + QUIET_TICK > time {
                    machine.step();
                }
            }
            if is_multiple(time, CHECK_EVERY) {
                self.note_reachability();
                self.record.lock().check_service(self.outages == 0);
            }
        }
    }

    fn note_reachability(&self) {
        let network = self.network.lock();
        let mut record = self.record.lock();
        for (&a, member) in &self.members {
            if member.holds > 0 || !member.machine.is_running() {
                record.note_apart(a, a);
            }
            for (&b, other) in self.members.range(..a) {
                if network.filter(member.machine.id, other.machine.id).is_some() {
                    record.note_apart(a, b);
                }
                if let (Node::User(user), Node::Relay(relay)) = (a, b)
                    && network.has_dialled(member.machine.id, other.machine.id)
                {
                    record.handle_dial(user, relay);
                }
            }
        }
    }

    fn begin(&mut self, fault: &Fault) {
        self.trace(format_args!("BEGIN {fault:.2?}"));
        match *fault {
            Fault::NoQuorum => self.outages += 1,
            Fault::Separate(ref ours, ref theirs, filter) => {
                for (a, b) in self.pairs(ours, theirs) {
                    self.network.lock().add_filter(a, b, filter);
                }
            }
            Fault::Congest { node, share, loss } => {
                self.network.lock().degrade(self.id(node), share, loss);
            }
            Fault::Stampede => self.record.lock().stampedes += 1,
            Fault::Restart(node, exit) => self.hold(node, exit),
            Fault::Lull(length) => self.lull(length),
            Fault::ChangeAddress(node, to) => {
                let distance = if to == Move::WithinPrefix { 1 } else { 256 };
                self.network.lock().change_address(self.id(node), distance);
                let mut record = self.record.lock();
                record.note_apart(node, node);
                if let Node::Relay(relay) = node {
                    record.handle_move(relay, to);
                }
            }
        }
        self.validators.chain.set_quorum(self.outages == 0);
        self.note_reachability();
        // A user who has moved can be served at once, from its new address.
        if !matches!(fault, Fault::ChangeAddress(Node::User(_), _)) {
            self.record.lock().check_service(self.outages == 0);
        }
    }

    fn end(&mut self, fault: &Fault) {
        self.trace(format_args!("END {fault:.2?}"));
        self.note_reachability();
        match *fault {
            Fault::NoQuorum => self.outages -= 1,
            Fault::Separate(ref ours, ref theirs, filter) => {
                for (a, b) in self.pairs(ours, theirs) {
                    self.network.lock().remove_filter(a, b, filter);
                }
            }
            Fault::Congest { node, .. } => self.network.lock().degrade(self.id(node), 1.0, 0.0),
            Fault::Stampede => self.record.lock().stampedes -= 1,
            Fault::Restart(node, _) => self.release(node),
            Fault::ChangeAddress(..) | Fault::Lull(_) => {}
        }
        self.validators.chain.set_quorum(self.outages == 0);
    }

    /// Days pass in a few thousand steps. At that pace no request is answered in time, as in an outage.
    fn lull(&mut self, length: Duration) {
        const STEPS: u32 = 6000;
        let began = now();
        let users: Vec<_> = (0..self.plan.users.len()).map(Node::User).collect();
        users.iter().for_each(|user| self.hold(*user, Exit::Stop));
        self.run_until(now() + FAREWELL, QUIET_TICK);
        let tick = CHECK_EVERY * (length / STEPS).div_duration_f64(CHECK_EVERY).ceil() as u32;
        self.run_until(now() + length, tick);
        users.iter().for_each(|user| self.release(*user));
        self.lulled += now() - began;
    }

    /// Ends a node's process, and keeps it from starting until it is [released](Self::release).
    fn hold(&mut self, node: Node, exit: Exit) {
        if let Node::User(user) = node {
            self.record.lock().handle_user_gone(user);
        }
        let member = self.member(node);
        member.holds += 1;
        member.stop.cancel();
        if exit == Exit::Reboot {
            self.network.lock().forget_connections(self.id(node));
        }
        if exit != Exit::Stop {
            self.kill(node);
        }
    }

    fn kill(&mut self, node: Node) {
        if let Node::Relay(relay) = node
            && self.member(node).machine.is_running()
        {
            self.record.lock().handle_relay_killed(relay);
        }
        self.member(node).machine.kill();
    }

    fn release(&mut self, node: Node) {
        self.member(node).holds -= 1;
        if self.member(node).holds > 0 {
            return;
        }
        // It may still be stopping.
        self.kill(node);
        let address_of = |node| self.network.lock().address(self.id(node));
        let address = address_of(node);
        let launch = Launch {
            key: self.members[&node].key.clone(),
            data: self.folder.join(format!("{node:?}")),
            validators: self.validators.clone(),
            endpoints: vec![self.validators.endpoint(address_of(Node::Validators))],
            record: self.record.clone(),
            bug: self.bug,
            uses_proxies: self.uses_proxies,
            stop: CancellationToken::new(),
        };
        let plan = self.plan.clone();
        let Member { machine, gift, stop, .. } = self.member(node);
        *stop = launch.stop.clone();
        match node {
            Node::Origin => machine.start(traffic::run_origin(launch.record)),
            Node::Validators => machine.start(launch.validators.run()),
            Node::Relay(place) => machine.start(launch.relay(place, plan.relays[place].clone())),
            Node::User(place) => {
                machine.start(launch.user(place, plan.users[place].clone(), *gift))
            }
            Node::Prober(_) => machine.start(launch.prober(address)),
        }
    }

    fn pairs(&self, ours: &[Node], theirs: &[Node]) -> Vec<(MachineId, MachineId)> {
        let pairs = ours.iter().flat_map(|a| theirs.iter().map(|b| (self.id(*a), self.id(*b))));
        pairs.filter(|(a, b)| a != b).collect()
    }

    fn id(&self, node: Node) -> MachineId {
        self.members[&node].machine.id
    }

    fn member(&mut self, node: Node) -> &mut Member {
        self.members.get_mut(&node).expect("every node of the plan is a member")
    }

    fn trace(&self, event: std::fmt::Arguments<'_>) {
        self.record.lock().trace(event);
    }
}
