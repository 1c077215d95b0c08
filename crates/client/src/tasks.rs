//! The lifetime of a client's tasks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

/// Spawns tasks that end with the client. Clones share them.
#[derive(Clone)]
pub(crate) struct Tasks {
    /// Cancelled once the proxies take no new connections, ahead of a stop.
    pub draining: CancellationToken,
    pub stopping: CancellationToken,
    dropped: CancellationToken,
    tracker: TaskTracker,
    /// The proxies' listeners, which empty their backlogs once `draining` is cancelled.
    listeners: TaskTracker,
    /// What a stop waits for before it begins.
    delays: TaskTracker,
    /// For a [part](Self::part), the same of the whole.
    outer_delays: Option<TaskTracker>,
    is_leaving: Arc<AtomicBool>,
    unconfirmed_uploads: Arc<AtomicUsize>,
}

/// An upload that a stop is waiting for, and whose application has closed. Dropping it before the client has
/// stopped says that it has arrived.
pub(crate) struct UnconfirmedUpload {
    count: Option<Arc<AtomicUsize>>,
    stopping: CancellationToken,
}

impl UnconfirmedUpload {
    /// Leaves it in the count.
    pub fn give_up(mut self) {
        self.count = None;
    }
}

impl Drop for UnconfirmedUpload {
    fn drop(&mut self) {
        if let Some(count) = self.count.take().filter(|_| !self.stopping.is_cancelled()) {
            count.fetch_sub(1, Relaxed);
        }
    }
}

impl Tasks {
    /// Dropping the guard ends every task at once.
    pub fn new() -> (Self, DropGuard) {
        let dropped = CancellationToken::new();
        let tasks = Self {
            draining: dropped.child_token(),
            stopping: dropped.child_token(),
            dropped: dropped.clone(),
            tracker: TaskTracker::new(),
            listeners: TaskTracker::new(),
            delays: TaskTracker::new(),
            outer_delays: None,
            is_leaving: Arc::default(),
            unconfirmed_uploads: Arc::default(),
        };
        (tasks, dropped.drop_guard())
    }

    /// The same tasks, with delays that can also be waited for by themselves.
    pub fn part(&self) -> Self {
        Self {
            draining: self.draining.child_token(),
            listeners: TaskTracker::new(),
            delays: TaskTracker::new(),
            outer_delays: Some(self.delays.clone()),
            ..self.clone()
        }
    }

    /// Runs a task that a stop waits for.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tracker.spawn(self.dropped.clone().run_until_cancelled_owned(task));
    }

    /// Runs a task that a stop simply ends.
    pub fn serve(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopping.clone().run_until_cancelled_owned(task));
    }

    /// Runs a proxy's listener.
    pub fn listen(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.serve(self.listeners.track_future(task));
    }

    /// Waits until the listeners have given their last connections.
    pub async fn listeners_closed(&self) {
        self.listeners.close();
        self.listeners.wait().await;
    }

    /// Runs a task that should finish before a stop begins.
    pub fn delay_stop(&self, task: impl Future<Output = ()> + Send + 'static) {
        let outer = self.outer_delays.as_ref().map(TaskTracker::token);
        self.serve(self.delays.track_future(async move { drop((task.await, outer)) }));
    }

    pub fn unconfirmed_upload(&self) -> UnconfirmedUpload {
        self.unconfirmed_uploads.fetch_add(1, Relaxed);
        let count = Some(self.unconfirmed_uploads.clone());
        UnconfirmedUpload { count, stopping: self.stopping.clone() }
    }

    /// How many [`UnconfirmedUpload`]s have not arrived.
    pub fn cut_uploads(&self) -> usize {
        self.unconfirmed_uploads.load(Relaxed)
    }

    /// Waits for the tasks that delay a stop, and for any that join them. It returns `None` if there are none.
    pub fn delays(&self) -> Option<impl Future<Output = ()>> {
        self.delays.close();
        (!self.delays.is_empty()).then(|| self.delays.wait())
    }

    /// Whether [`Self::delays`] has been called.
    pub fn has_sought_delays(&self) -> bool {
        self.delays.is_closed()
    }

    /// Tells the tasks to finish, and ends those that have not within `timeout`.
    pub async fn stop(&self, is_leaving: bool, timeout: Duration) {
        self.is_leaving.store(is_leaving, Relaxed);
        self.stopping.cancel();
        self.tracker.close();
        tokio::time::timeout(timeout, self.tracker.wait()).await.ok();
        self.dropped.cancel();
    }

    /// Whether the client is stopping, and wants its channels closed too.
    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Relaxed)
    }
}
