//! Threads for one kind of signing: a bulkhead.
//!
//! Given a thread each, a crowd's jobs would share the cores evenly with each other and with the log. All would
//! then end too late, and none could be taken back. Here they wait in order, as tasks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::Semaphore;

use crate::{Host, Priority};

/// A step takes up to 2 ms, so these are through well before anyone asks again.
const WAITING_PER_THREAD: usize = 32;

/// Subjects that compete with each other, and with no others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// Statements that follow from the log, whose pace bounds them.
    Log,
    /// Statements that [strangers ask for](crate::Application::is_on_request).
    OnRequest,
    Notes,
}

pub(super) struct Lane {
    host: Arc<dyn Host>,
    kind: Kind,
    threads: usize,
    idle: Arc<Semaphore>,
    waiting: AtomicUsize,
}

/// Counts a job as waiting until it is dropped.
struct Waiting<'a>(&'a AtomicUsize);

impl Kind {
    pub const ALL: [Self; 3] = [Self::Log, Self::OnRequest, Self::Notes];
}

impl Lane {
    pub fn new(host: Arc<dyn Host>, kind: Kind) -> Self {
        let threads = match kind {
            Kind::OnRequest => host.cores().div_ceil(2),
            Kind::Log | Kind::Notes => host.cores().min(8),
        };
        Self {
            host,
            kind,
            threads,
            idle: Semaphore::new(threads).into(),
            waiting: AtomicUsize::new(0),
        }
    }

    /// Whether a new job would wait so long that it had better not be begun. The log's always are.
    pub fn is_congested(&self) -> bool {
        self.kind != Kind::Log && self.waiting.load(Relaxed) / WAITING_PER_THREAD >= self.threads
    }

    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.waiting.fetch_add(1, Relaxed);
        let waiting = Waiting(&self.waiting);
        let thread = self.idle.clone().acquire_owned().await;
        drop(waiting);
        // Work that has begun goes on if its caller does not, so the permit goes with the work.
        let work = move || {
            let _thread = thread;
            work()
        };
        match self.kind {
            Kind::Log => self.host.compute(work).await,
            Kind::OnRequest | Kind::Notes => self.host.compute_at(Priority::Background, work).await,
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use futures::FutureExt;

    use super::*;
    use crate::TokioHost;

    #[tokio::test]
    async fn work_whose_caller_has_gone_is_dropped_unless_begun_and_then_keeps_its_thread() {
        let idle = Semaphore::new(1).into();
        let lane = Lane {
            host: TokioHost::current(),
            kind: Kind::Notes,
            threads: 1,
            idle,
            waiting: 0.into(),
        };
        let (release, released) = std::sync::mpsc::channel::<()>();
        assert!(lane.compute(move || released.recv()).now_or_never().is_none());
        let has_run = Arc::new(AtomicBool::new(false));
        let mut crowd = Vec::new();
        while !lane.is_congested() {
            let has_run = has_run.clone();
            let mut job = lane.compute(move || has_run.store(true, Relaxed)).boxed();
            assert!((&mut job).now_or_never().is_none() && crowd.len() < WAITING_PER_THREAD);
            crowd.push(job);
        }
        drop((crowd, release));
        lane.compute(|| ()).await;
        assert!(!lane.is_congested() && !has_run.load(Relaxed));
    }
}
