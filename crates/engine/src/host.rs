//! What the engine and its application ask of the machine: time, chance and threads.
//!
//! Code that takes these from a [`Host`] runs unchanged on Tokio and in the seeded simulation. To
//! replay from a seed it must also keep to biased `select!`, to ordered maps, and to [`Watch`]
//! instead of Tokio's `watch`, which wakes its waiters in a random order.
//!
//! [`Watch`]: crate::Watch

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::{RwLock, oneshot};
use tollgate_protocol::Timestamp;

use crate::pools::{self, Pools, Priority};

/// A machine, real or simulated.
pub trait Host: Send + Sync + 'static {
    /// The wall clock, which may be wrong and may jump.
    fn now(&self) -> Timestamp;

    /// A clock that only goes forward, from an arbitrary start.
    fn uptime(&self) -> Duration;

    /// Ends after this long.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Bytes that nobody can predict.
    fn random(&self) -> [u8; 32];

    /// Runs a task in the background.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs work that computes or blocks, where it holds up no task.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// The same for work that only computes, on one of a bounded number of threads of that priority.
    fn spawn_at(&self, _priority: Priority, work: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(work);
    }

    /// How many threads can compute at once. A simulated machine has as many as a validator should.
    fn cores(&self) -> usize {
        8
    }
}

impl dyn Host {
    /// The result of work that computes or blocks. If the work panics, so does the caller.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        result_of(work, |work| self.spawn_blocking(work)).await
    }

    /// The same for work that only computes, at a priority.
    pub async fn compute_at<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        result_of(work, |work| self.spawn_at(priority, work)).await
    }

    /// The future's result, unless it takes longer than `limit`.
    pub async fn within<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            value = future => Some(value),
            () = self.sleep(limit) => None,
        }
    }
}

async fn result_of<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
    spawn: impl FnOnce(Box<dyn FnOnce() + Send>),
) -> T {
    let (done, result) = oneshot::channel();
    spawn(Box::new(move || {
        let _ = done.send(std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)));
    }));
    match result.await {
        Ok(Ok(value)) => value,
        Ok(Err(panic)) => std::panic::resume_unwind(panic),
        // The work was dropped unstarted: the machine is stopping, and the caller with it.
        Err(_) => std::future::pending().await,
    }
}

/// This machine, through a Tokio runtime.
#[derive(Debug)]
pub struct TokioHost {
    runtime: Handle,
    started: Instant,
    /// Blocking work holds this for reading.
    blocking: Arc<RwLock<()>>,
    pools: Pools,
}

impl TokioHost {
    /// A host on the runtime that the caller is in.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn current() -> Arc<Self> {
        Arc::new(Self {
            runtime: Handle::current(),
            started: Instant::now(),
            blocking: Arc::default(),
            pools: Pools::default(),
        })
    }

    /// Waits for the blocking work that has begun, and begins no more. Cancelling a task does not
    /// stop its work, which could still write to a folder that has changed hands.
    pub async fn shut_down(&self) {
        std::mem::forget(self.blocking.write().await);
    }
}

impl Host for TokioHost {
    fn now(&self) -> Timestamp {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Timestamp(since_1970.as_millis() as u64)
    }

    fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        // The timer belongs to the runtime that polls it, so that it cannot outlive its clock.
        let deadline = tokio::time::Instant::now() + duration;
        Box::pin(async move { tokio::time::sleep_until(deadline).await })
    }

    fn random(&self) -> [u8; 32] {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let Ok(running) = self.blocking.clone().try_read_owned() else { return };
        self.runtime.spawn_blocking(move || {
            work();
            drop(running);
        });
    }

    fn spawn_at(&self, priority: Priority, work: Box<dyn FnOnce() + Send>) {
        let Ok(running) = self.blocking.clone().try_read_owned() else { return };
        self.pools.spawn(priority, move || {
            work();
            drop(running);
        });
    }

    fn cores(&self) -> usize {
        pools::cores()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn shutting_down_waits_for_blocking_work_and_begins_no_more() {
        let host = TokioHost::current();
        let (release, released) = std::sync::mpsc::channel::<()>();
        let is_done = Arc::new(AtomicBool::new(false));
        let done = is_done.clone();
        host.spawn_blocking(Box::new(move || done.store(released.recv().is_err(), SeqCst)));
        assert_eq!(host.shut_down().now_or_never(), None);
        drop(release);
        host.shut_down().await;
        assert!(is_done.load(SeqCst));

        let (ran, has_run) = oneshot::channel();
        host.spawn_blocking(Box::new(move || _ = ran.send(())));
        assert!(has_run.await.is_err());
    }
}
