//! Shares a client's UDP flows out among its applications.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tollgate_transport::wire;

/// Half of the streams that one relay allows, so that flows cannot crowd out connections.
const MAX_FLOWS: usize = wire::MAX_STREAMS as usize / 2;
/// Each flow that takes no exit has a socket.
const MAX_DIRECT_FLOWS: usize = 1024;

/// The open flows of all associations.
pub(crate) struct FlowLimit {
    flows: Mutex<Vec<Weak<Place>>>,
    most: usize,
}

/// One flow's place, until it is dropped or evicted.
pub(super) struct Place {
    /// The port of its association.
    association: u16,
    active: Mutex<Instant>,
    pub evicted: CancellationToken,
}

impl FlowLimit {
    pub fn through_exits() -> Self {
        Self { flows: Mutex::default(), most: MAX_FLOWS }
    }

    pub fn direct() -> Self {
        Self { flows: Mutex::default(), most: MAX_DIRECT_FLOWS }
    }

    /// If there is no room, the flow with the greatest `idle time * its association's flows` gives way. So a
    /// program that sprays new flows evicts its own, and not a call or a query that awaits its answer.
    pub(super) fn enter(&self, association: u16) -> Arc<Place> {
        let now = Instant::now();
        let mut flows = self.flows.lock();
        let mut open: Vec<_> = flows.iter().filter_map(Weak::upgrade).collect();
        if open.len() >= self.most {
            let mut counts = BTreeMap::<u16, u32>::new();
            for place in &open {
                *counts.entry(place.association).or_default() += 1;
            }
            open.sort_by_cached_key(|place| {
                let count = counts[&place.association];
                ((now - place.active()) * count, count)
            });
            if let Some(place) = open.pop() {
                place.evicted.cancel();
            }
        }
        let evicted = CancellationToken::new();
        let place = Arc::new(Place { association, active: Mutex::new(now), evicted });
        *flows = open.iter().chain([&place]).map(Arc::downgrade).collect();
        place
    }
}

impl Place {
    pub fn handle_datagram(&self) {
        *self.active.lock() = Instant::now();
    }

    /// When it last carried a datagram.
    pub fn active(&self) -> Instant {
        *self.active.lock()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_spray_of_flows_evicts_its_own_and_neither_a_call_nor_a_query() {
        let flows = FlowLimit::through_exits();
        let query = flows.enter(1);
        let call = flows.enter(2);
        let mut spray = Vec::new();
        for _ in 0..2000 {
            tokio::time::advance(Duration::from_millis(1)).await;
            spray.push(flows.enter(2));
            call.handle_datagram();
        }
        assert!(!query.evicted.is_cancelled() && !call.evicted.is_cancelled());
        let (old, new) = spray.split_at(spray.len() - (MAX_FLOWS - 2));
        assert!(old.iter().all(|place| place.evicted.is_cancelled()));
        assert!(new.iter().all(|place| !place.evicted.is_cancelled()));
    }
}
