//! Resolves names for an exit's clients.
//!
//! The system's resolver takes a thread and cannot be cancelled, so a lookup cannot be taken from one
//! client for another. Instead a channel may have only a share of the lookups that are still free
//! (dynamic thresholds: Choudhury and Hahne, 1998), which leaves some for those that have none.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tollgate_protocol::ChannelId;
use tollgate_runtime::net;
use tollgate_transport::Denial;

/// Three quarters of a runtime's usual 512 blocking threads. Names that never answer must not take
/// those that write receipts to disk.
const MAX_LOOKUPS: usize = 384;
/// One channel alone can then have 77, which is more than a connection's dials.
const FREE_PER_HELD: usize = 4;

/// So many failures in a row are more than users' typing errors.
const FAILURES_IN_A_ROW: usize = 10;

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub(super) struct Resolver {
    /// How many lookups each channel has running.
    running: Arc<Mutex<BTreeMap<ChannelId, usize>>>,
    /// Since the last lookup that succeeded.
    failures: Arc<AtomicUsize>,
}

/// Counts a lookup until it is dropped.
struct Running(Resolver, ChannelId);

impl Resolver {
    pub async fn resolve(
        &self,
        asker: ChannelId,
        host: &str,
        port: u16,
    ) -> Result<Vec<SocketAddr>, Denial> {
        if let Ok(address) = host.parse() {
            return Ok(vec![SocketAddr::new(address, port)]);
        }
        let running = self.begin(asker).ok_or(Denial::Busy)?;
        let name = host.to_owned();
        // The outcome is noted on that thread, since the dial may have been given up by then.
        let lookup = move || {
            let found = net::resolve(&name, port);
            running.0.note_outcome(found.is_ok());
            found
        };
        let found = tollgate_runtime::spawn_blocking(lookup).await;
        found.ok().and_then(Result::ok).ok_or(Denial::NoSuchHost)
    }

    pub fn is_failing(&self) -> bool {
        self.failures.load(Relaxed) >= FAILURES_IN_A_ROW
    }

    fn note_outcome(&self, is_found: bool) {
        if is_found {
            if self.failures.swap(0, Relaxed) >= FAILURES_IN_A_ROW {
                tracing::info!("names resolve again");
            }
        } else if self.failures.fetch_add(1, Relaxed) + 1 == FAILURES_IN_A_ROW {
            tracing::warn!(
                "{FAILURES_IN_A_ROW} names in a row did not resolve; check this machine's DNS"
            );
        }
    }

    fn begin(&self, asker: ChannelId) -> Option<Running> {
        let mut counts = self.running.lock();
        let free = MAX_LOOKUPS - counts.values().sum::<usize>();
        let held = counts.get(&asker).copied().unwrap_or(0);
        (FREE_PER_HELD * held < free).then(|| {
            counts.insert(asker, held + 1);
            Running(self.clone(), asker)
        })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let Self(resolver, asker) = self;
        let mut counts = resolver.running.lock();
        if let Some(held @ 2..) = counts.remove(asker) {
            counts.insert(*asker, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::SecretKey;

    use super::*;

    #[tollgate_testkit::simulated]
    async fn a_resolver_is_failing_from_its_tenth_failure_in_a_row_until_a_name_resolves() {
        let resolver = Resolver::default();
        let resolve = async |host| resolver.resolve(ChannelId([0; 32]), host, 443).await.is_ok();
        for _ in 0..10 {
            assert!(!resolver.is_failing());
            assert!(!resolve("name.invalid").await);
        }
        assert!(resolve("192.0.2.1").await && resolver.is_failing());
        assert!(resolve("localhost").await && !resolver.is_failing());
    }

    #[test]
    fn names_that_never_answer_leave_lookups_for_other_channels() {
        let resolver = Resolver::default();
        let take_all = |_| {
            let channel = SecretKey::generate().id();
            std::iter::from_fn(|| resolver.begin(channel)).collect::<Vec<_>>()
        };
        let held: Vec<_> = (0..20).map(take_all).collect();
        assert!(held[0].len() == 77 && held.iter().all(|lookups| !lookups.is_empty()));
        drop(held);
        assert!(resolver.running.lock().is_empty());
    }
}
