//! Bounds the uploads that wait in a relay's memory, on all connections together.
//!
//! HTTP/2's windows bound each connection. But most windows stay empty, so their sum is far more than
//! a relay could hold. So it counts what is really there, and drops the connections that have the most.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use h2::{FlowControl, RecvStream};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::Rate;
use tollgate_session::relay::SessionId;

use super::server::Peer;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Streams' windows hold about a second of their traffic, and one that is stuck keeps what it had.
const SECONDS_OF_LINK: u64 = 4;
const LEAST_BYTES: u64 = 128 << 20;

/// Every stream that is open.
pub(crate) struct Backlog {
    most_bytes: u64,
    streams: Mutex<BTreeMap<(SessionId, u32), (FlowControl, CancellationToken)>>,
}

/// Counts a stream until it is dropped.
pub(super) struct Counted<'a>(&'a Backlog, (SessionId, u32));

impl Backlog {
    pub fn new(limit: Rate) -> Self {
        let most_bytes = limit.over_ms(1000 * SECONDS_OF_LINK).0.max(LEAST_BYTES);
        Self { most_bytes, streams: Mutex::default() }
    }

    pub(super) fn count(&self, peer: &Peer, body: &mut RecvStream) -> Counted<'_> {
        let key = (peer.meter.id(), body.stream_id().as_u32());
        self.streams.lock().insert(key, (body.flow_control().clone(), peer.slot.evicted.clone()));
        Counted(self, key)
    }

    /// Keeps to the bound, for ever.
    pub async fn enforce(self: Arc<Self>) {
        loop {
            sleep(CHECK_EVERY).await;
            let mut sessions = BTreeMap::new();
            for ((id, _), (flow, evicted)) in &*self.streams.lock() {
                let (bytes, _) = sessions.entry(*id).or_insert_with(|| (0, evicted.clone()));
                *bytes += flow.used_capacity() as u64;
            }
            let mut sessions: Vec<_> = sessions.into_values().collect();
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
        let Self(backlog, key) = self;
        backlog.streams.lock().remove(key);
    }
}
