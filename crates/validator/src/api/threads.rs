//! The public port's own Tokio runtime: a bulkhead between callers and the log.
//!
//! A block passes through many tasks, one after another. On a shared runtime each would queue behind thousands of
//! callers' tasks, views would time out, and every caller would then ask every validator: a metastable
//! failure (Bronson et al., 2021). Apart, the kernel gives the log its turn however long that queue is.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, EnterGuard, Handle};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The threads run until this is stopped or dropped.
pub struct PortThreads {
    runtime: Handle,
    stop: DropGuard,
    stopped: oneshot::Receiver<()>,
}

impl PortThreads {
    /// As many threads as the caller's runtime has.
    pub fn start() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(Handle::current().metrics().num_workers());
        let runtime = builder.thread_name("port").enable_all().build()?;
        let handle = runtime.handle().clone();
        let stop = CancellationToken::new();
        let stopping = stop.clone().cancelled_owned();
        let (has_stopped, stopped) = oneshot::channel();
        // A runtime cannot be dropped by a task.
        std::thread::Builder::new().name("port".into()).spawn(move || {
            runtime.block_on(stopping);
            drop(runtime);
            has_stopped.send(()).ok();
        })?;
        Ok(Self { runtime: handle, stop: stop.drop_guard(), stopped })
    }

    /// Sockets that are opened meanwhile are watched by these threads.
    pub fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    /// Runs a task. When it ends, so do all that it has spawned.
    pub fn run(&self, task: impl Future + Send + 'static) {
        let stop = self.stop.token().clone();
        self.runtime.spawn(async move {
            task.await;
            stop.cancel();
        });
    }

    /// Waits until every task has been dropped, and its socket closed.
    pub async fn stop(self) {
        drop(self.stop);
        self.stopped.await.ok();
    }
}

/// Lets new connections in only while the port keeps up with those that it has, so that work which was
/// begun is finished first. A burst waits in the kernel's queue, and a lasting overload is refused.
pub struct Gate {
    runtime: Handle,
    behind_since: Option<Instant>,
}

impl Gate {
    /// Tasks overflow into the runtime's shared queue when a thread has 256 of its own.
    const QUEUED_PER_THREAD: usize = 128;
    /// A caller gives a handshake 5 s. One that is refused backs off, where one that times out dials again.
    const LONGEST_WAIT: Duration = Duration::from_secs(2);

    pub fn of(runtime: Handle) -> Self {
        Self { runtime, behind_since: None }
    }

    /// Waits for room, and says whether there is any.
    pub async fn admits(&mut self) -> bool {
        let runtime = self.runtime.metrics();
        while runtime.global_queue_depth() > Self::QUEUED_PER_THREAD * runtime.num_workers() {
            if self.behind_since.get_or_insert_with(Instant::now).elapsed() > Self::LONGEST_WAIT {
                return false;
            }
            sleep(Duration::from_millis(5)).await;
        }
        self.behind_since = None;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The port's one thread is stuck, with a queue behind it, while the test's own runtime goes on.
    #[tokio::test(start_paused = true)]
    async fn a_port_that_is_behind_makes_callers_wait_and_then_refuses_them_until_it_catches_up() {
        let port = PortThreads::start().unwrap();
        let mut gate = Gate::of(port.runtime.clone());
        assert!(gate.admits().await);
        let (release, released) = std::sync::mpsc::channel::<()>();
        port.runtime.spawn(async move { released.recv() });
        let crowd: Vec<_> = (0..1_000).map(|_| port.runtime.spawn(async {})).collect();

        let began = Instant::now();
        assert!(!gate.admits().await && began.elapsed() >= Gate::LONGEST_WAIT);
        let refused = Instant::now();
        assert!(!gate.admits().await && refused.elapsed().is_zero());

        drop(release);
        futures::future::join_all(crowd).await;
        assert!(gate.admits().await);
        port.stop().await;
    }
}
