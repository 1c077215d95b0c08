//! Admission control: counts connections, and evicts one when there are too many.
//!
//! Unpaid connections have not shown a channel. They are a [`ConnectionCap`], in which a flood from one IP prefix pushes out
//! only itself. Clients have paid an opening fee. When they fill the relay, the one that has been
//! idle longest gives way.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tollgate_limit::connections::{ConnectionCap, Permit};

#[derive(Debug)]
pub(crate) struct Admission {
    max_clients: usize,
    unpaid: ConnectionCap,
    table: Mutex<Table>,
}

#[derive(Debug, Default)]
struct Table {
    arrivals: u64,
    /// When each client last paid, by the number of its slot.
    clients: HashMap<u64, (Instant, CancellationToken)>,
}

/// One connection's slot, until it is dropped.
#[derive(Debug)]
pub(crate) struct Slot {
    admission: Arc<Admission>,
    number: u64,
    /// Held until the connection has attached a channel.
    unpaid_permit: Mutex<Option<Permit>>,
    /// Cancelled when it has to make room.
    pub evicted: CancellationToken,
}

impl Admission {
    const MAX_UNPAID: usize = 1024;
    /// A client that paid more recently than this is never evicted.
    const IDLE: Duration = Duration::from_secs(30);

    pub fn new(max_clients: usize) -> Self {
        Self { max_clients, unpaid: ConnectionCap::new(Self::MAX_UNPAID), table: Mutex::default() }
    }

    pub fn enter(self: &Arc<Self>, address: IpAddr) -> Slot {
        let unpaid_permit = self.unpaid.enter(address);
        let mut table = self.table.lock();
        table.arrivals += 1;
        let number = table.arrivals;
        let evicted = unpaid_permit.evicted.clone();
        Slot {
            admission: self.clone(),
            number,
            unpaid_permit: Mutex::new(Some(unpaid_permit)),
            evicted,
        }
    }

    pub fn clients(&self) -> usize {
        self.table.lock().clients.len()
    }

    pub fn unpaid(&self) -> usize {
        self.unpaid.present()
    }
}

impl Slot {
    /// Whether this is, or could become, a client's slot. An idle one may be evicted for it.
    pub fn make_room(&self, now: Instant) -> bool {
        let clients = &mut self.admission.table.lock().clients;
        if clients.len() < self.admission.max_clients || clients.contains_key(&self.number) {
            return true;
        }
        let idlest = clients.iter().map(|(number, (paid, _))| (*paid, *number)).min();
        let idlest = idlest.filter(|(paid, _)| now >= *paid + Admission::IDLE);
        let Some((_, evicted)) = idlest.and_then(|(_, number)| clients.remove(&number)) else {
            return false;
        };
        evicted.cancel();
        true
    }

    pub fn is_unpaid(&self) -> bool {
        self.unpaid_permit.lock().is_some()
    }

    /// It has attached a channel, or paid.
    pub fn mark_paying(&self, now: Instant) {
        self.unpaid_permit.lock().take();
        let mut table = self.admission.table.lock();
        table.clients.entry(self.number).or_insert_with(|| (now, self.evicted.clone())).0 = now;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.admission.table.lock().clients.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_relay_drops_an_idle_client_for_a_new_one_and_never_a_busy_one() {
        let admission = Arc::new(Admission::new(1));
        let now = Instant::now();
        let [old, new] = [(); 2].map(|()| admission.enter([192, 0, 2, 1].into()));
        old.mark_paying(now);
        assert!(!new.make_room(now + Admission::IDLE / 2));
        assert!(new.make_room(now + Admission::IDLE) && old.evicted.is_cancelled());
    }
}
