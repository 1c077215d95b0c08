//! The runtimes among which a run's members are shared out.
//!
//! A Tokio runtime has one lock for all its timers, and a member sets several for each request. With
//! Driftway's crowd on a single runtime, that lock held the generator to five cores of thirty-two.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// The runtimes, which stop when this is dropped.
pub struct Runtimes(Vec<Runtime>);

/// Starts tasks on them.
pub struct Spawner(Vec<Handle>);

impl Runtimes {
    const THREADS_EACH: usize = 3;

    pub fn new() -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime =
            |_| Builder::new_multi_thread().worker_threads(Self::THREADS_EACH).enable_all().build();
        (0..cores.div_ceil(Self::THREADS_EACH)).map(runtime).collect::<Result<_, _>>().map(Self)
    }

    pub fn spawner(&self) -> Spawner {
        Spawner(self.0.iter().map(|runtime| runtime.handle().clone()).collect())
    }
}

impl Drop for Runtimes {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}

impl Spawner {
    /// Runs a task of the member with this number. What that spawns stays on the same runtime.
    pub fn spawn(&self, member: usize, task: impl Future<Output = ()> + Send + 'static) {
        self.0[member % self.0.len()].spawn(task);
    }
}
