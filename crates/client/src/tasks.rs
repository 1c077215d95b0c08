//! The lifetime of a client's tasks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::proxy::cuts::{Cuts, UnconfirmedUpload};
use crate::stop::StopReason;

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
    /// The first that was given holds.
    pub stop_reason: Arc<OnceLock<StopReason>>,
    pub cuts: Arc<Cuts>,
}

impl Tasks {
    /// Dropping the guard ends every task at once.
    pub fn new(cuts: Arc<Cuts>) -> (Self, DropGuard) {
        let dropped = CancellationToken::new();
        let tasks = Self {
            draining: dropped.child_token(),
            stopping: dropped.child_token(),
            dropped: dropped.clone(),
            tracker: TaskTracker::new(),
            listeners: TaskTracker::new(),
            delays: TaskTracker::new(),
            outer_delays: None,
            stop_reason: Arc::default(),
            cuts,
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
        self.cuts.doubt(self.stopping.clone())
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
    pub async fn stop(&self, timeout: Duration) {
        self.stopping.cancel();
        self.tracker.close();
        tokio::time::timeout(timeout, self.tracker.wait()).await.ok();
        self.dropped.cancel();
    }

    /// Whether the client is stopping, and wants its channels closed too.
    pub fn is_leaving(&self) -> bool {
        self.stop_reason.get() == Some(&StopReason::Leave)
    }

    /// Whether it is stopping, and another will take its new connections.
    pub fn is_restarting(&self) -> bool {
        self.stop_reason.get() == Some(&StopReason::Restart)
    }
}
