//! A set of connections whose uploads can be waited for while the client goes on, such as a TUN's.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{sleep, timeout};
use tollgate_transport::Target;

use super::Accepted;
use crate::dial::Dialer;
use crate::direct::Bypassed;
use crate::error::ConnectError;
use crate::tasks::Tasks;
use crate::timers;

/// Some of a client's connections. Its stop waits for their uploads too. Clones share them.
#[derive(Clone)]
pub struct Uploads {
    pub(crate) dialer: Arc<Dialer>,
    pub(crate) tasks: Tasks,
}

impl Uploads {
    pub(crate) fn all(dialer: &Arc<Dialer>) -> Self {
        Self { dialer: dialer.clone(), tasks: dialer.tasks.clone() }
    }

    /// Takes an application's request for a connection, as the proxies do.
    pub async fn accept(&self, host: &str, port: u16) -> Result<Accepted, ConnectError> {
        self.dialer.is_serving.store(true, Relaxed);
        Accepted::among(&self.tasks, &self.dialer, Target::Host { host: host.into(), port }).await
    }

    /// The same for a destination that is reached directly.
    pub async fn accept_bypassed(&self, bypassed: Bypassed) -> io::Result<Accepted> {
        self.dialer.is_serving.store(true, Relaxed);
        Accepted::bypassing(&self.tasks, &self.dialer, bypassed).await
    }

    /// Resets some connection that only its site keeps open, for a caller that can take no more. Returns whether
    /// there was any.
    pub fn make_room(&self) -> bool {
        self.dialer.free_sockets()
    }

    /// Whether another client will take new connections, so that they should wait and not be refused.
    pub fn is_restarting(&self) -> bool {
        self.tasks.is_restarting()
    }

    /// Whether it takes no new connections.
    pub fn is_finishing(&self) -> bool {
        self.tasks.draining.is_cancelled()
    }

    /// Takes no new connections, and waits for the uploads while they move. If that wait is dropped, a
    /// second call waits only until the uploads that it cuts have been found and counted.
    pub async fn finish(&self) {
        let is_cut_short = self.is_finishing();
        let drain = self.tasks.draining.clone().drop_guard();
        if self.dialer.is_serving.load(Relaxed) && !self.tasks.has_sought_delays() {
            sleep(timers::UNREAD_UPLOAD).await;
        }
        drop(drain);
        self.tasks.listeners_closed().await;
        let Some(finished) = self.tasks.delays() else { return };
        if is_cut_short {
            timeout(timers::UNREAD_UPLOAD, finished).await.ok();
        } else {
            tracing::info!("waiting for uploads to finish");
            finished.await;
        }
    }
}
