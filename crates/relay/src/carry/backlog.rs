//! Bounds what waits in a relay's memory, on all sessions together: uploads that sites have not taken, and
//! downloads that are kept until clients acknowledge them.
//!
//! Each session's buffers have limits. But most stay empty, so the sum of those is far more than a relay
//! could hold. So it counts what is really there, and drops the sessions in which the most is stuck.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::Rate;
use tollgate_transport::Link;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Streams' windows hold about a second of their traffic, and one that is stuck keeps what it had.
const SECONDS_OF_LINK: u64 = 4;
const LEAST_BYTES: u64 = 128 << 20;

/// Every session that is open.
pub(crate) struct Backlog {
    limit: Mutex<Rate>,
    sessions: Mutex<BTreeMap<u64, Session>>,
}

struct Session {
    link: Link,
    evicted: CancellationToken,
    /// [`Link::freed`] at the last check.
    freed: u64,
}

/// One direction of a session.
struct Holding {
    bytes: u64,
    /// The part of them that is not about to leave.
    stuck: u64,
}

/// Counts a session until it is dropped.
pub(super) struct Counted<'a>(&'a Backlog, u64);

impl Backlog {
    pub fn new(limit: Rate) -> Self {
        Self { limit: Mutex::new(limit), sessions: Mutex::default() }
    }

    pub fn set_limit(&self, limit: Rate) {
        *self.limit.lock() = limit;
    }

    pub(super) fn count(&self, link: &Link, evicted: &CancellationToken) -> Counted<'_> {
        let mut sessions = self.sessions.lock();
        let key = sessions.last_key_value().map_or(0, |(last, _)| last + 1);
        sessions.insert(key, Session { link: link.clone(), evicted: evicted.clone(), freed: 0 });
        Counted(self, key)
    }

    /// Keeps to the bound, for ever.
    pub async fn enforce(self: Arc<Self>) {
        loop {
            sleep(CHECK_EVERY).await;
            self.evict_excess(Session::uploads);
            self.evict_excess(Session::downloads);
        }
    }

    fn evict_excess(&self, measure: impl Fn(&mut Session) -> Holding) {
        let measure = |session: &mut Session| (measure(session), session.evicted.clone());
        let mut holdings: Vec<_> = self.sessions.lock().values_mut().map(measure).collect();
        holdings.sort_by_key(|(holding, _)| holding.stuck);
        let most_bytes = self.limit.lock().over_ms(1000 * SECONDS_OF_LINK).0.max(LEAST_BYTES);
        let mut total = 0;
        for (holding, evicted) in holdings {
            total += holding.bytes;
            if total > most_bytes {
                evicted.cancel();
            }
        }
    }
}

impl Session {
    fn uploads(&mut self) -> Holding {
        let bytes = self.link.buffered();
        Holding { bytes, stuck: bytes }
    }

    /// A fast download keeps the most, so what it frees in a few seconds is not held against it.
    fn downloads(&mut self) -> Holding {
        let before = std::mem::replace(&mut self.freed, self.link.freed());
        let bytes = self.link.kept();
        Holding { bytes, stuck: bytes.saturating_sub(SECONDS_OF_LINK * (self.freed - before)) }
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let Self(backlog, key) = self;
        backlog.sessions.lock().remove(key);
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use bytes::Bytes;
    use tollgate_transport::RawStream;
    use tollgate_transport::link::Side;
    use tollgate_transport::wire::Request;

    use super::*;

    async fn unacknowledged(link: &Link, mebibytes: usize) -> RawStream {
        let stream = poll_fn(|cx| link.poll_open(&Request::Ledger, cx)).await.unwrap();
        stream.write(Bytes::from(vec![0; mebibytes << 20]));
        stream
    }

    #[tokio::test(start_paused = true)]
    async fn sessions_that_acknowledge_nothing_are_dropped_at_the_bound_and_a_fast_one_is_not() {
        let backlog = Arc::new(Backlog::new(Rate::mbps(100)));
        let mut sessions = Vec::new();
        for mebibytes in [20].into_iter().chain([10; 30]) {
            let (link, driver) = Link::new(Side::Client);
            let evicted = CancellationToken::new();
            let open =
                (backlog.count(&link, &evicted), unacknowledged(&link, mebibytes).await, driver);
            sessions.push((link, evicted, open));
        }
        let (fast, fast_evicted, _) = &sessions[0];
        unacknowledged(fast, 10).await.reset();

        tokio::spawn(backlog.clone().enforce());
        sleep(CHECK_EVERY * 3 / 2).await;
        let left = sessions.iter().filter(|(_, evicted, _)| !evicted.is_cancelled());
        assert_eq!(left.map(|(link, ..)| link.kept() >> 20).sum::<u64>(), 120);
        assert!(!fast_evicted.is_cancelled());
    }
}
