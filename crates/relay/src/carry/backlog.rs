//! Bounds the uploads that wait in a relay's memory, on all sessions together.
//!
//! Each session's buffer has a limit. But most stay empty, so the sum of those is far more than a relay
//! could hold. So it counts what is really there, and drops the sessions that have the most.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::Rate;
use tollgate_session::relay::SessionId;
use tollgate_transport::Link;

use super::server::Peer;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Streams' windows hold about a second of their traffic, and one that is stuck keeps what it had.
const SECONDS_OF_LINK: u64 = 4;
const LEAST_BYTES: u64 = 128 << 20;

/// Every session that is open.
pub(crate) struct Backlog {
    most_bytes: u64,
    sessions: Mutex<BTreeMap<SessionId, (Link, CancellationToken)>>,
}

/// Counts a session until it is dropped.
pub(super) struct Counted<'a>(&'a Backlog, SessionId);

impl Backlog {
    pub fn new(limit: Rate) -> Self {
        let most_bytes = limit.over_ms(1000 * SECONDS_OF_LINK).0.max(LEAST_BYTES);
        Self { most_bytes, sessions: Mutex::default() }
    }

    pub(super) fn count(&self, peer: &Peer) -> Counted<'_> {
        let id = peer.meter.id();
        self.sessions.lock().insert(id, (peer.link.clone(), peer.slot.evicted.clone()));
        Counted(self, id)
    }

    /// Keeps to the bound, for ever.
    pub async fn enforce(self: Arc<Self>) {
        loop {
            sleep(CHECK_EVERY).await;
            let size =
                |(link, evicted): &(Link, CancellationToken)| (link.buffered(), evicted.clone());
            let mut sessions: Vec<_> = self.sessions.lock().values().map(size).collect();
            sessions.sort_by_key(|(bytes, _)| *bytes);
            let mut total = 0;
            for (bytes, evicted) in sessions {
                total += bytes;
                if total > self.most_bytes {
                    evicted.cancel();
                }
            }
        }
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let Self(backlog, id) = self;
        backlog.sessions.lock().remove(id);
    }
}
