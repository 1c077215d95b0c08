//! A simulated machine, and what can be done to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use commonware_runtime::{Handle, Spawner, Supervisor};
use parking_lot::Mutex;
use tollgate_protocol::ValidatorId;

use super::context::{SimulatedHost, WithDisk, WorkTimes};
use super::network::Wire;
use super::{Disk, Image, Simulation};
use crate::net::Mux;
use crate::shared::Shared;
use crate::{
    Application, Config, Engine, Host, Inbox, Log, Priority, StartError, Status, consensus, handle,
};

type Program = Box<dyn Fn(Boot) + Send + Sync>;

/// One validator's computer. Clones are cheap.
#[derive(Clone)]
pub struct Machine(Arc<Inner>);

/// What a program is given when its machine boots. It all dies with the machine.
#[derive(Clone)]
pub struct Boot {
    /// The machine's clock and threads.
    pub host: Arc<dyn Host>,
    /// Its disk.
    pub disk: Disk,
    life: Arc<SimulatedHost>,
    machine: Machine,
}

struct Inner {
    simulation: Simulation,
    place: usize,
    id: ValidatorId,
    program: Mutex<Option<Program>>,
    clock_error_ms: Arc<AtomicI64>,
    work_times: WorkTimes,
    disk: Mutex<Disk>,
    life: Mutex<Option<Life>>,
}

struct Life {
    host: Arc<SimulatedHost>,
    /// Every task descends from this one.
    root: Handle<()>,
    engine: Option<Arc<Shared>>,
}

impl Machine {
    pub(super) fn new(
        simulation: &Simulation,
        place: usize,
        id: ValidatorId,
        program: Program,
    ) -> Self {
        Self(Arc::new(Inner {
            simulation: simulation.clone(),
            place,
            id,
            program: Mutex::new(Some(program)),
            clock_error_ms: Arc::default(),
            work_times: Arc::default(),
            disk: Mutex::default(),
            life: Mutex::default(),
        }))
    }

    /// Whose it is.
    pub fn id(&self) -> ValidatorId {
        self.0.id
    }

    /// Its disk, until it next stops.
    pub fn disk(&self) -> Disk {
        self.0.disk.lock().clone()
    }

    /// How its engine is doing, if it has one running.
    pub fn status(&self) -> Option<Status> {
        self.engine().map(|engine| engine.status())
    }

    /// Whether its engine has caught up, and votes if it is a member.
    pub fn is_well(&self) -> bool {
        self.status().is_some_and(|status| {
            status.caught_up && status.voting == status.committee.contains(&self.id())
        })
    }

    /// Runs its program, unless it is running.
    pub fn boot(&self) {
        let Some(context) = self.0.simulation.0.host.context() else { return };
        if self.0.life.lock().is_some() {
            return;
        }
        let (give, take) = std::sync::mpsc::channel();
        let root = context.with_attribute("machine", self.0.place).spawn(move |context| {
            let _ = give.send(context.child("boot"));
            std::future::pending()
        });
        let context = take.try_recv().expect("the runtime makes a task's future at once");
        let life =
            SimulatedHost::new(context, self.0.clock_error_ms.clone(), self.0.work_times.clone());
        *self.0.life.lock() = Some(Life { host: life.clone(), root, engine: None });
        if let Some(program) = &*self.0.program.lock() {
            program(Boot { host: life.clone(), disk: self.disk(), life, machine: self.clone() });
        }
    }

    /// Kills its process. All that it wrote is kept.
    pub fn kill(&self) {
        self.restore(self.image());
    }

    /// Cuts its power. Each file loses some of what was written since its last sync.
    pub fn cut_power(&self) {
        self.restore(self.disk().image(|_, unsynced| self.0.simulation.roll(0..=unsynced)));
    }

    /// Cuts its power. Only partitions with this in their name lose what was written since their last sync.
    pub fn cut_power_losing(&self, name: &str) {
        let keep = |partition: &str, unsynced| if partition.contains(name) { 0 } else { unsynced };
        self.restore(self.disk().image(keep));
    }

    /// A copy of its disk, taken as it runs.
    pub fn image(&self) -> Image {
        self.disk().image(|_, unsynced| unsynced)
    }

    /// Stops it, and replaces its disk with an image: an old one, or an empty one.
    pub fn restore(&self, image: Image) {
        if let Some(life) = self.0.life.lock().take() {
            life.root.abort();
            life.host.halt();
            if let Some(engine) = life.engine {
                engine.mux.attach(None);
                engine.marshal.set(None);
            }
        }
        let mut disk = self.0.disk.lock();
        *disk = disk.with(image);
    }

    /// Sets its wall clock this far ahead of the true time.
    pub fn set_clock_error_ms(&self, ahead: i64) {
        self.0.clock_error_ms.store(ahead, Ordering::Relaxed);
    }

    /// Makes each piece of work at a priority take this long. At first none takes any time.
    pub fn set_work_time(&self, priority: Priority, takes: Duration) {
        self.0.work_times.lock()[priority as usize] = takes;
    }

    pub(super) fn place(&self) -> usize {
        self.0.place
    }

    pub(super) fn mux(&self) -> Option<Arc<Mux>> {
        self.engine().map(|engine| engine.mux.clone())
    }

    pub(super) fn describe(&self) -> String {
        let state =
            self.engine().map(|engine| (engine.position.get().height(), engine.progress.get()));
        format!("machine {} ({:.6}): {state:?}", self.0.place, self.0.id)
    }

    pub(super) fn scrap(&self) {
        self.restore(Image::default());
        self.0.program.lock().take();
    }

    fn engine(&self) -> Option<Arc<Shared>> {
        self.0.life.lock().as_ref()?.engine.clone()
    }
}

impl Boot {
    /// Starts the machine's engine, as [`crate::start`] would. Give it [`Self::host`].
    /// The simulation panics if the engine ever fails.
    pub fn start(
        &self,
        config: Config,
        application: Arc<dyn Application>,
    ) -> Result<(Engine, Log, Inbox), StartError> {
        let shared = Shared::start(config, application)?;
        shared.spawn(crate::keys::deal(shared.clone()));
        let machine = &self.machine;
        let ends = handle::ends(&shared);
        let Some(inner) = self.life.context() else { return Ok(ends) };
        let wire = Wire { simulation: machine.0.simulation.clone(), from: machine.clone() };
        shared.mux.attach(Some(Arc::new(wire)));
        if let Some(life) = &mut *machine.0.life.lock() {
            life.engine = Some(shared.clone());
        }
        let place = machine.0.place;
        let disk = self.disk.clone();
        WithDisk { inner, own: (self.disk.clone(), self.life.clone()) }.spawn(
            move |context| async move {
                disk.put_back(&context, &shared.position.get()).await;
                tokio::select! {
                    biased;
                    () = shared.stopping.until(|stopping| *stopping) => shared.finish(crate::Stop::Requested),
                    failure = consensus::run(context, shared.clone()) => {
                        panic!("the engine of machine {place} failed: {failure:?}")
                    }
                }
                assert_eq!(shared.stopped.get(), Some(crate::Stop::Requested));
            },
        );
        Ok(ends)
    }
}
