//! Uploads that go on after their site has answered in full.
//!
//! Such an application has already read a clean end, so no reset can tell it that its upload was cut.
//! A stop therefore waits for them.

use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tollgate_transport::{Tunnel, TunnelStatus};

use crate::connection::Connection;
use crate::timers;

/// Follows a connection's upload, without keeping the connection.
pub(super) struct LateUpload {
    tunnel: Tunnel,
    gone: CancellationToken,
}

impl LateUpload {
    pub fn of(connection: &Connection) -> Self {
        Self { tunnel: connection.slot().tunnel.clone(), gone: connection.gone() }
    }

    /// Waits until the connection is over, and its exit has passed on what it held.
    pub async fn passed_on(self) {
        self.gone.cancelled().await;
        let is_done = |status: &TunnelStatus| {
            status.ended.is_some() || status.backlog.0 == 0 && !status.unconfirmed_end
        };
        let mut status = self.tunnel.status();
        while !is_done(&status) {
            let backlog = status.backlog;
            let moved = self.tunnel.wait_for(|status| is_done(status) || status.backlog != backlog);
            let Ok(newer) = timeout(timers::STILL_UPLOAD, moved).await else { return };
            status = newer;
        }
    }
}
