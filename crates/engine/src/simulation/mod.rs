//! Whole networks of engines on Commonware's deterministic runtime, where one seed replays a run.
//!
//! A [`Machine`] runs a program, which gets its time, threads, files and engine from a [`Boot`].
//! Everything above the sockets and the disk is the code that runs for real. Time is virtual, so a
//! minute takes only as long as its signatures do.
//!
//! The simulation watches every vote that arrives anywhere, and panics if an honest validator
//! contradicts itself. [`Simulation::fault_schedule`] supplies faults, and [`Liar`] a Byzantine member.

mod context;
mod disk;
mod faults;
mod liar;
mod machine;
mod network;
mod survey;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::{Metrics, Runner, Supervisor, deterministic};
use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::ValidatorId;

use self::context::SimulatedHost;
pub use self::disk::{Disk, Image};
pub use self::liar::Liar;
pub use self::machine::{Boot, Machine};
use self::network::Network;
pub use self::network::NetworkFaults;
pub use self::survey::survey;
use crate::Host;

/// When every simulation begins: the start of 2027.
const START: Duration = Duration::from_secs(1_798_761_600);

/// The world outside the machines. Clones are cheap.
#[derive(Clone)]
pub struct Simulation(Arc<World>);

struct World {
    host: Arc<SimulatedHost>,
    rng: Mutex<StdRng>,
    network: Mutex<Network>,
    machines: Mutex<Vec<Machine>>,
}

/// Lets go of the runtime when a run ends, even in a panic. It insists on having no users left.
struct Teardown(Simulation);

impl Simulation {
    /// Runs a story, and returns its result with a digest of everything that the runtime did.
    pub fn run<T>(seed: u64, story: impl AsyncFnOnce(Simulation) -> T) -> (T, String) {
        let config = deterministic::Config::new()
            .with_seed(seed)
            .with_start_time(SystemTime::UNIX_EPOCH + START)
            // Every pass over the tasks takes this long, and a block takes a hundred passes.
            .with_cycle(Duration::from_micros(20));
        deterministic::Runner::new(config).start(|context| async move {
            let simulation = Self(Arc::new(World {
                host: SimulatedHost::new(context.child("world"), Arc::default(), Arc::default()),
                rng: Mutex::new(StdRng::seed_from_u64(seed)),
                network: Mutex::default(),
                machines: Mutex::default(),
            }));
            let teardown = Teardown(simulation.clone());
            let result = story(simulation).await;
            drop(teardown);
            (result, context.auditor().state())
        })
    }

    /// A host with the true time, which never fails: for clients and checks.
    pub fn host(&self) -> Arc<dyn Host> {
        self.0.host.clone()
    }

    /// Adds a machine that runs `program` whenever it boots. It is off, and its disk is empty.
    ///
    /// Two machines with one identity are twins: both get its messages, and each votes as it
    /// pleases. That is the classic way to make a validator that equivocates.
    pub fn machine(
        &self,
        id: ValidatorId,
        program: impl Fn(Boot) + Send + Sync + 'static,
    ) -> Machine {
        let mut machines = self.0.machines.lock();
        let machine = Machine::new(self, machines.len(), id, Box::new(program));
        if machines.iter().any(|other| other.id() == id) {
            self.excuse(id);
        }
        machines.push(machine.clone());
        machine
    }

    /// Every machine, in the order they were added.
    pub fn machines(&self) -> Vec<Machine> {
        self.0.machines.lock().clone()
    }

    /// A number that follows from the seed.
    pub fn roll<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.rng.lock().random_range(range)
    }

    /// Lets this much time pass.
    pub async fn wait(&self, duration: Duration) {
        self.0.host.sleep(duration).await;
    }

    /// Waits for a condition, and returns how long it took.
    ///
    /// # Panics
    /// If it takes longer than `limit`.
    pub async fn expect(
        &self,
        what: &str,
        limit: Duration,
        mut holds: impl FnMut() -> bool,
    ) -> Duration {
        let host = &self.0.host;
        let started = self.0.host.uptime();
        while !holds() {
            if host.uptime() - started > limit {
                panic!("waited {limit:?} for {what}:\n{}", self.describe());
            }
            host.sleep(Duration::from_millis(20)).await;
        }
        host.uptime() - started
    }

    /// How many tasks are running, on all machines together.
    pub fn running_tasks(&self) -> u64 {
        let metrics = self.0.host.context().map(|context| context.encode()).unwrap_or_default();
        let gauges = metrics.lines().filter(|line| line.starts_with("runtime_tasks_running{"));
        gauges.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
    }

    /// Where each machine's engine has got to, a line each.
    pub fn describe(&self) -> String {
        self.machines().iter().map(Machine::describe).collect::<Vec<_>>().join("\n")
    }
}

impl Drop for Teardown {
    fn drop(&mut self) {
        let machines = std::mem::take(&mut *self.0.0.machines.lock());
        machines.iter().for_each(Machine::scrap);
        self.0.0.host.halt();
    }
}
