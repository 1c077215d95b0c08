//! The test application on simulated machines.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_engine::simulation::{Boot, Machine, Simulation};
use tollgate_engine::wire::Interceptor;
use tollgate_engine::{Config, Engine, Founding};
use tollgate_protocol::{Endpoint, SecretKey, ValidatorId, codec};

use crate::chain::{Chain, Order, Snapshot, World, identities};

/// Enough for two committees with nobody in common, or seven and a spare.
const IDENTITIES: usize = 8;
pub const TERM_BLOCKS: u64 = 24;

pub struct Harness {
    pub simulation: Simulation,
    pub world: Arc<World>,
    pub identities: Vec<SecretKey>,
    pub actors: Vec<Actor>,
}

pub struct Actor {
    pub machine: Machine,
    running: Arc<Mutex<Option<Running>>>,
}

type Running = (Engine, Arc<Chain>);

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

impl Harness {
    /// A network of so many founders, none of them on harness yet.
    pub fn new(simulation: &Simulation, founders: usize) -> Self {
        static FOUNDINGS: [OnceLock<Founding>; IDENTITIES] = [const { OnceLock::new() }; _];
        let identities = identities(IDENTITIES);
        let found = || Founding::seeded(&identities[..founders], [0; 32]).expect("real keys");
        let founding = FOUNDINGS[founders].get_or_init(found).clone().with_term_blocks(TERM_BLOCKS);
        let world = World::new(founding, 10);
        Self { simulation: simulation.clone(), world, identities, actors: Vec::new() }
    }

    /// So many honest founders, all voting.
    pub async fn founded(simulation: &Simulation, founders: usize) -> Self {
        let mut harness = Self::new(simulation, founders);
        (0..founders).for_each(|identity| harness.enter(identity, None));
        harness.all_well(seconds(5)).await;
        harness
    }

    /// Boots a new machine with one of the identities.
    pub fn enter(&mut self, identity: usize, interceptor: Option<Arc<dyn Interceptor>>) {
        let nowhere = |key: &SecretKey| Endpoint { id: key.id(), peers: "".into(), api: "".into() };
        let endpoints: Vec<_> = self.identities.iter().map(nowhere).collect();
        let world = self.world.clone();
        let identity = self.identities[identity].clone();
        let running = Arc::new(Mutex::new(None));
        let id = identity.id();
        let slot = running.clone();
        let machine = self.simulation.machine(id, move |boot: Boot| {
            let saved = boot.disk.read("snapshot");
            let resume: Option<Snapshot> =
                saved.map(|bytes| codec::decode_stored(&bytes).expect("a snapshot"));
            let config = Config {
                network: world.network.clone(),
                founding: world.founding.clone(),
                identity: identity.clone(),
                endpoints: endpoints.clone(),
                resume: resume.as_ref().map(|snapshot| snapshot.engine_state.clone()),
                timing: Default::default(),
                host: boot.host.clone(),
                interceptor: interceptor.clone(),
            };
            let chain = Chain::new(&world);
            let (engine, log, _) = boot.start(config, chain.clone()).expect("it starts");
            *slot.lock() = Some((engine.clone(), chain.clone()));
            let save = move |snapshot| boot.disk.write("snapshot", codec::encode(&snapshot).into());
            let run = chain.run(boot.host.clone(), (engine, log), resume, save);
            boot.host.spawn(Box::pin(async { panic!("{}", run.await) }));
        });
        machine.disk().set_sync_time(Duration::from_millis(1));
        machine.boot();
        self.actors.push(Actor { machine, running });
    }

    pub fn machines(&self, places: impl IntoIterator<Item = usize>) -> Vec<Machine> {
        places.into_iter().map(|place| self.actors[place].machine.clone()).collect()
    }

    /// Names the next committee, in the order that engines list one.
    pub fn nominate(
        &self,
        serial: u64,
        identities: impl IntoIterator<Item = usize>,
    ) -> Vec<ValidatorId> {
        let mut validators: Vec<_> =
            identities.into_iter().map(|index| self.identities[index].id()).collect();
        validators.sort();
        let order = Order::Nominate { serial, validators: validators.clone() };
        self.world.record.lock().waiting.insert(order);
        validators
    }

    /// Waits until every honest machine that is on has caught up, votes if it should, and holds a
    /// certificate for a block that is not made yet.
    pub async fn all_well(&self, limit: Duration) -> Duration {
        let goal = self.world.height() + 1;
        let well = |actor: &Actor| actor.machine.is_well() && actor.chain().certified.get() >= goal;
        self.simulation.expect("everyone to be well", limit, || self.honest().all(well)).await
    }

    pub async fn committee_becomes(&self, validators: &[ValidatorId], limit: Duration) -> Duration {
        let admitted = |actor: &Actor| actor.engine().status().committee == validators;
        self.simulation.expect("the new committee", limit, || self.honest().all(admitted)).await
    }

    /// How many blocks each validator proposes in the next while.
    pub async fn blocks_in(&self, time: Duration) -> BTreeMap<ValidatorId, usize> {
        let first = self.world.height() + 1;
        self.simulation.wait(time).await;
        let mut counts = BTreeMap::new();
        for (_, proposer) in self.world.record.lock().proposers.range(first..) {
            *counts.entry(*proposer).or_default() += 1;
        }
        counts
    }

    fn honest(&self) -> impl Iterator<Item = &Actor> {
        let is_on = |actor: &&Actor| actor.machine.status().is_some();
        self.actors
            .iter()
            .filter(is_on)
            .filter(|actor| self.simulation.is_honest(actor.machine.id()))
    }
}

impl Actor {
    pub fn engine(&self) -> Engine {
        self.running.lock().clone().expect("it has booted").0
    }

    pub fn chain(&self) -> Arc<Chain> {
        self.running.lock().clone().expect("it has booted").1
    }
}
