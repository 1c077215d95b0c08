//! Resolves names for an exit's clients.
//!
//! The system's resolver takes a thread and cannot be cancelled, so a lookup cannot be taken from one
//! client for another. Instead a channel may have only a share of the lookups that are still free
//! (dynamic thresholds: Choudhury and Hahne, 1998), which leaves some for those that have none.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_protocol::ChannelId;
use tollgate_runtime::net;
use tollgate_transport::Denial;

/// Three quarters of a runtime's usual 512 blocking threads. Names that never answer must not take
/// those that write receipts to disk.
const MAX_LOOKUPS: usize = 384;
/// One channel alone can then have 77, which is more than a connection's dials.
const FREE_PER_HELD: usize = 4;

/// How many lookups each channel has running.
#[derive(Clone, Debug, Default)]
pub(super) struct Resolver(Arc<Mutex<BTreeMap<ChannelId, usize>>>);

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
        let lookup = move || {
            let _running = running;
            net::resolve(&name, port)
        };
        let found = tollgate_runtime::spawn_blocking(lookup).await;
        found.ok().and_then(Result::ok).ok_or(Denial::NoSuchHost)
    }

    fn begin(&self, asker: ChannelId) -> Option<Running> {
        let mut counts = self.0.lock();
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
        let mut counts = resolver.0.lock();
        if let Some(held @ 2..) = counts.remove(asker) {
            counts.insert(*asker, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::SecretKey;

    use super::*;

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
        assert!(resolver.0.lock().is_empty());
    }
}
