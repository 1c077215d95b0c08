//! The runtimes among which a run's members are shared out.
//!
//! A Tokio runtime has one lock for all its timers, and a member sets several for each request. With
//! Driftway's crowd on a single runtime, that lock held the generator to five cores of thirty-two.
//!
//! A runtime serves its tasks in turn, and a flood is a hundred thousand tasks. So attackers have a runtime
//! to themselves, as they would have machines: nobody else's task or connection waits in its queue.
//! So have witnesses, for whom every answer waits.
//!
//! Members' proofs of work get one thread on each runtime. Real users do them on machines of their own, and
//! Tokio's 512 threads would take the processors from the validators just when those are behind.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use tollgate_witness::Witness;

/// The runtimes, which stop when this is dropped.
pub struct Runtimes {
    members: Vec<Runtime>,
    attackers: Option<Runtime>,
    witnesses: Option<Runtime>,
}

/// Starts tasks on them.
pub struct Spawner {
    members: Vec<Handle>,
    attackers: Handle,
    witnesses: Handle,
}

impl Runtimes {
    const THREADS_EACH: usize = 3;

    pub fn new() -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = |_| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(Self::THREADS_EACH).max_blocking_threads(1).enable_all().build()
        };
        let members =
            (0..cores.div_ceil(Self::THREADS_EACH)).map(runtime).collect::<Result<_, _>>()?;
        let witnesses =
            Builder::new_multi_thread().worker_threads((cores / 2).max(2)).enable_all().build()?;
        Ok(Self { members, attackers: Some(Runtime::new()?), witnesses: Some(witnesses) })
    }

    pub fn spawner(&self) -> Spawner {
        let members = self.members.iter().map(|runtime| runtime.handle().clone()).collect();
        let [attackers, witnesses] = [&self.attackers, &self.witnesses]
            .map(|runtime| runtime.as_ref().expect("it is taken only on drop").handle().clone());
        Spawner { members, attackers, witnesses }
    }
}

impl Drop for Runtimes {
    fn drop(&mut self) {
        self.members
            .drain(..)
            .chain(self.attackers.take())
            .chain(self.witnesses.take())
            .for_each(Runtime::shutdown_background);
    }
}

impl Spawner {
    /// How many runtimes members have.
    pub fn runtimes(&self) -> usize {
        self.members.len()
    }

    /// Runs a task of the member with this number. What that spawns stays on the same runtime.
    pub fn spawn(&self, member: usize, task: impl Future<Output = ()> + Send + 'static) {
        self.members[member % self.members.len()].spawn(task);
    }

    /// Starts witnesses, which run for as long as the runtimes do.
    pub fn run_witnesses(
        &self,
        start: impl FnOnce() -> anyhow::Result<Vec<Witness>>,
    ) -> anyhow::Result<()> {
        let _runtime = self.witnesses.enter();
        for witness in start()? {
            self.witnesses.spawn(async {
                if let Err(error) = witness.run_until(std::future::pending()).await {
                    tracing::error!(%error, "a witness stopped");
                }
            });
        }
        Ok(())
    }

    /// Runs an attacker's task.
    pub fn spawn_attacker(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.attackers.spawn(task);
    }
}
