//! The threads that compute, in one pool for each priority.
//!
//! Signatures can keep every core busy, and the ledger has one thread that every payout waits for. Among equals it
//! would get a fraction of a core, just when it needs all of one. So the others yield to it.

use std::sync::OnceLock;

use tokio::runtime::Runtime;

/// More would hardly shorten the ledger's parallel steps, which take a few milliseconds.
const MAX_LEDGER_THREADS: usize = 8;

/// Who gets a core first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Executing the log, one step at a time. The step's parallel parts share a Rayon pool that nothing else uses.
    Ledger,
    /// What blocks wait for, and can use every core: checking signatures, and the ledger's chores.
    Checks,
    /// What no block waits for, such as signing notes.
    Background,
}

/// Each pool starts when it is first used.
#[derive(Debug, Default)]
pub(crate) struct Pools {
    ledger: OnceLock<rayon::ThreadPool>,
    checks: OnceLock<Yielding>,
    background: OnceLock<Yielding>,
}

/// Threads of low priority, which take work in order and end when idle. They are the blocking pool of a runtime that
/// runs no tasks. In Rayon's, a thread that waits for a parallel step would take up somebody else's long job.
#[derive(Debug)]
struct Yielding(Option<Runtime>);

impl Pools {
    pub fn spawn(&self, priority: Priority, work: impl FnOnce() + Send + 'static) {
        // Each 5 steps of niceness leave a third of the share. More would starve them beside other programs.
        match priority {
            Priority::Ledger => self.ledger.get_or_init(ledger_pool).spawn(work),
            Priority::Checks => self.checks.get_or_init(|| Yielding::new("checks", 5)).spawn(work),
            Priority::Background => {
                self.background.get_or_init(|| Yielding::new("background", 10)).spawn(work);
            }
        }
    }
}

impl Yielding {
    fn new(name: &str, niceness: i32) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread()
            // With a few more than there are cores, a long job leaves room for short ones.
            .max_blocking_threads(cores() + 2)
            .thread_name(name)
            .on_thread_start(move || lower_priority(niceness))
            .build();
        Self(Some(runtime.expect("a runtime without drivers needs nothing from the system")))
    }

    fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        if let Some(runtime) = &self.0 {
            runtime.spawn_blocking(work);
        }
    }
}

impl Drop for Yielding {
    /// A runtime that is simply dropped waits for its threads, which a task may not do.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The threads that [`Priority::Ledger`] runs on.
pub fn ledger_pool() -> rayon::ThreadPool {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(cores().min(MAX_LEDGER_THREADS));
    pool.thread_name(|_| "ledger".into()).build().expect("threads can be started")
}

/// Only on Linux is niceness a thread's own.
fn lower_priority(niceness: i32) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(niceness) {
        tracing::debug!(%error, "a thread keeps its priority");
    }
    #[cfg(not(target_os = "linux"))]
    let _ = niceness;
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use futures::future::join_all;

    use super::*;
    use crate::{Host, TokioHost};

    fn niceness() -> i32 {
        rustix::process::getpriority_process(None).unwrap()
    }

    #[tokio::test]
    async fn a_crowd_of_jobs_shares_a_few_threads_that_yield_to_the_ledger() {
        let host: Arc<dyn Host> = TokioHost::current();
        let own = niceness();
        for (priority, lower) in
            [(Priority::Checks, 5), (Priority::Background, 10), (Priority::Ledger, 0)]
        {
            let job = || {
                std::thread::sleep(std::time::Duration::from_micros(100));
                (std::thread::current().id(), niceness())
            };
            let ran = join_all((0..500).map(|_| host.compute_at(priority, job))).await;
            assert!(ran.iter().all(|(_, niceness)| *niceness == (own + lower).min(19)));
            assert!(HashSet::<_>::from_iter(ran).len() <= cores() + 2);
        }
        assert_eq!(niceness(), own);
    }
}
