//! The TUNs that an app gives, one after another.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet};
use tollgate_client::Client;

use crate::device::{Settings, carry};

/// Carries the newest TUN. Dropping it resets every connection.
#[derive(Default)]
pub struct Tuns {
    /// Those of replaced TUNs go on until their uploads have been passed on.
    tasks: JoinSet<io::Result<()>>,
    /// Dropping the sender tells that task that its TUN is replaced.
    current: Option<(AbortHandle, oneshot::Sender<()>)>,
}

impl Tuns {
    /// Carries this TUN in place of any earlier one. Call it within a runtime.
    pub fn replace(&mut self, client: Arc<Client>, tun: OwnedFd, settings: Settings) {
        while self.tasks.try_join_next().is_some() {}
        let (sender, replaced) = oneshot::channel();
        let task = self.tasks.spawn(carry(client, tun, settings, replaced.map(drop)));
        self.current = Some((task, sender));
    }

    /// Whether it has a TUN, which has not failed.
    pub fn is_carrying(&self) -> bool {
        self.current.as_ref().is_some_and(|(task, _)| !task.is_finished())
    }

    /// Waits until the newest TUN fails.
    pub async fn failure(&mut self) -> io::Error {
        while let Some(ended) = self.tasks.join_next_with_id().await {
            if let Ok((id, Err(error))) = ended
                && self.current.as_ref().is_some_and(|(task, _)| task.id() == id)
            {
                return error;
            }
        }
        std::future::pending().await
    }

    /// Resets every connection, and lets go of the client.
    pub async fn shutdown(mut self) {
        self.tasks.shutdown().await;
    }
}
