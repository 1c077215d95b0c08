//! A relay's background tasks.

use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// Spawns tasks that all end at once when the relay is dropped.
#[derive(Clone, Default)]
pub(crate) struct Tasks {
    pub killed: CancellationToken,
}

impl Tasks {
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        tokio::spawn(self.killed.clone().run_until_cancelled_owned(task))
    }
}
