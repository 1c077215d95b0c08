//! A simulated machine, and the one process that runs on it.
//!
//! Each process has a Tokio runtime of its own, with no I/O driver. So every task belongs to one
//! machine, killing the process ends them all, and code that reaches for a real socket panics.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use tollgate_runtime::host::{self, Host};

use crate::libc_overrides::now;
use crate::net::{self, Access, MachineId, SharedNetwork};

/// The true time when a simulation begins, since the Unix epoch.
pub const START: Duration = Duration::from_secs(1_800_000_000);
/// Every name but `localhost` and those under `.invalid` resolves to this machine, the first to be attached.
pub const ORIGIN: MachineId = MachineId(0);
const LOCALHOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

thread_local! {
    static RUNNING: Cell<Option<MachineId>> = const { Cell::new(None) };
}

/// The machine whose code is running.
pub fn running() -> Option<MachineId> {
    RUNNING.get()
}

/// A machine whose process runs only when it is [stepped](Self::step).
pub struct Machine {
    /// Its name in the network.
    pub id: MachineId,
    system: Rc<System>,
    process: Option<Process>,
}

struct Process {
    runtime: Runtime,
    main: JoinHandle<()>,
    idle: Arc<Idle>,
}

/// Set when a runtime has nothing left to do and is about to sleep.
#[derive(Default)]
struct Idle {
    is_set: AtomicBool,
    waker: AtomicWaker,
}

/// What a machine has in place of an operating system.
pub(crate) struct System {
    id: MachineId,
    network: SharedNetwork,
    rng: RefCell<SmallRng>,
    /// What its wall clock reads when the simulation begins.
    wall_start: SystemTime,
}

impl Machine {
    /// Its wall clock is up to two minutes wrong.
    pub fn new(network: &SharedNetwork, access: Access, seed: u64) -> Self {
        let system = Rc::new(System::new(network, access, seed));
        Self { id: system.id, system, process: None }
    }

    /// Starts a process, which exits when `main` returns.
    pub fn start(&mut self, main: impl Future<Output = ()> + Send + 'static) {
        self.kill();
        let idle = Arc::new(Idle::default());
        let signal = idle.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .on_thread_park(move || {
                signal.is_set.store(true, Relaxed);
                signal.waker.wake();
            })
            .build()
            .expect("a runtime without I/O needs nothing from the system");
        let main = runtime.spawn(main);
        self.process = Some(Process { runtime, main, idle });
    }

    /// Drops every task. The machine closes the sockets that they held.
    pub fn kill(&mut self) {
        let process = self.process.take();
        self.enter(|| drop(process));
    }

    /// Whether it has a process.
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Fires the timers that are due, and runs tasks until all of them wait.
    pub fn step(&mut self) {
        let Some(Process { runtime, main, idle }) = &self.process else { return };
        let until_idle = async {
            // Yielding makes the runtime look at its timers.
            tokio::task::yield_now().await;
            idle.is_set.store(false, Relaxed);
            poll_fn(|cx| {
                idle.waker.register(cx.waker());
                if idle.is_set.load(Relaxed) { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
        };
        self.enter(|| runtime.block_on(until_idle));
        if main.is_finished() {
            self.kill();
        }
    }

    fn enter(&self, work: impl FnOnce()) {
        RUNNING.set(Some(self.id));
        host::enter(self.system.clone(), work);
        RUNNING.set(None);
    }
}

impl System {
    pub fn new(network: &SharedNetwork, access: Access, seed: u64) -> Self {
        let id = network.lock().attach(access);
        let mut rng = SmallRng::seed_from_u64(seed);
        let earliest = SystemTime::UNIX_EPOCH + START - Duration::from_secs(120);
        let wall_start = earliest + Duration::from_millis(rng.random_range(0..240_000));
        Self { id, network: network.clone(), rng: RefCell::new(rng), wall_start }
    }
}

impl Host for System {
    fn wall_time(&self) -> SystemTime {
        self.wall_start + now()
    }

    fn random(&self) -> u64 {
        self.rng.borrow_mut().next_u64()
    }

    /// A pairing, or a write to a disk.
    fn blocking_delay(&self) -> Duration {
        Duration::from_millis(self.rng.borrow_mut().random_range(1..20))
    }

    fn sync(&self, file: &std::fs::File) -> io::Result<()> {
        crate::power::note_sync(file)
    }

    fn local_ip(&self, peer: IpAddr) -> IpAddr {
        if peer.is_loopback() { LOCALHOST } else { self.network.lock().address(self.id) }
    }

    fn resolve(&self, name: &str) -> Option<IpAddr> {
        match name {
            "localhost" => Some(LOCALHOST),
            _ if name.ends_with(".invalid") => None,
            _ => Some(self.network.lock().address(ORIGIN)),
        }
    }

    fn connect(
        &self,
        to: SocketAddr,
        source: Option<IpAddr>,
    ) -> BoxFuture<'static, io::Result<Box<dyn host::Stream>>> {
        let from = source.unwrap_or_else(|| self.local_ip(to.ip()));
        let connecting = net::connect(self.network.clone(), self.id, from, to);
        async { Ok(Box::new(connecting.await?) as _) }.boxed()
    }

    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn host::Listener>> {
        Ok(Box::new(net::listen(self.network.clone(), self.id, address)?))
    }
}
