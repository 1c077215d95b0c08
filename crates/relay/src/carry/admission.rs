//! Admission control: counts connections, and evicts one when there are too many.
//!
//! Unpaid connections have not shown a channel. They are a [`ConnectionCap`], in which a flood from one IP prefix pushes out
//! only itself. Clients have paid an opening fee. When they fill the relay, the one that has been
//! idle longest gives way. Only traffic that it pays for keeps a client from being idle.
//!
//! The committee has places of its own. A prober in one evicts nobody, and nobody evicts it while it waits to fetch.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tollgate_limit::connections::{ConnectionCap, Permit};
use tollgate_protocol::ByteCount;

use crate::budget::Budget;

#[derive(Debug)]
pub(crate) struct Admission {
    max_clients: usize,
    unpaid: ConnectionCap,
    table: Mutex<Table>,
}

#[derive(Debug, Default)]
struct Table {
    arrivals: u64,
    /// By the number of each one's slot.
    clients: HashMap<u64, Client>,
}

#[derive(Debug)]
struct Client {
    /// When it came, or last paid the whole of [`Admission::BUSY_BYTES`].
    busy_at: Instant,
    paid_since: ByteCount,
    /// Until then it is in one of the committee's places.
    probes_until: Option<Instant>,
    evicted: CancellationToken,
}

impl Client {
    fn is_prober(&self, now: Instant) -> bool {
        self.probes_until.is_some_and(|until| now < until)
    }
}

/// One connection's slot, until it is dropped.
#[derive(Debug)]
pub(crate) struct Slot {
    admission: Arc<Admission>,
    number: u64,
    address: IpAddr,
    /// Held until the connection has attached a channel, and again while it is closing.
    unpaid_permit: Mutex<Option<Permit>>,
    /// Cancelled when it has to make room.
    pub evicted: CancellationToken,
}

/// Keeps a connection out of both counts, until it is dropped.
pub(super) struct Exemption<'a>(&'a Slot);

impl Admission {
    /// A client that has paid for [`Self::BUSY_BYTES`] more recently than this is never evicted.
    const IDLE: Duration = Duration::from_secs(30);
    /// Holding all of the default places then costs 36 Mbps of paid traffic.
    const BUSY_BYTES: ByteCount = ByteCount(32 << 10);

    pub fn new(budget: &Budget) -> Self {
        let unpaid = ConnectionCap::new(budget.unpaid);
        Self { max_clients: budget.clients, unpaid, table: Mutex::default() }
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
            address,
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
        let users = clients.iter().filter(|(_, client)| !client.is_prober(now));
        if users.clone().count() < self.admission.max_clients {
            return true;
        }
        let idlest = users.map(|(number, client)| (client.busy_at, *number)).min();
        let idlest = idlest.filter(|(busy_at, _)| now >= *busy_at + Admission::IDLE);
        let Some(client) = idlest.and_then(|(_, number)| clients.remove(&number)) else {
            return false;
        };
        client.evicted.cancel();
        true
    }

    /// Whether one of `extra` places beyond the limit is free.
    pub fn fits_within(&self, extra: usize) -> bool {
        self.admission.clients() < self.admission.max_clients + extra
    }

    pub fn is_unpaid(&self) -> bool {
        self.unpaid_permit.lock().is_some()
    }

    /// It has attached a channel. Attaching is free, so only the first counts.
    pub fn mark_attached(&self, now: Instant) {
        self.unpaid_permit.lock().take();
        self.admission.table.lock().clients.entry(self.number).or_insert_with(|| Client {
            busy_at: now,
            paid_since: ByteCount::ZERO,
            probes_until: None,
            evicted: self.evicted.clone(),
        });
    }

    /// It has attached in one of the committee's places. Afterwards it is a client like any other.
    pub fn mark_prober(&self, until: Instant) {
        if let Some(client) = self.admission.table.lock().clients.get_mut(&self.number) {
            client.probes_until = Some(until);
        }
    }

    /// It is a sink, of which a census admits only so many. Neither a flood nor a user may push it out, and it
    /// takes no user's place.
    pub(super) fn exempt(&self) -> Exemption<'_> {
        self.unpaid_permit.lock().take();
        Exemption(self)
    }

    /// It has paid for so many more bytes.
    pub fn mark_paid(&self, bytes: ByteCount, now: Instant) {
        if let Some(client) = self.admission.table.lock().clients.get_mut(&self.number) {
            client.paid_since += bytes;
            if client.paid_since >= Admission::BUSY_BYTES {
                client.paid_since = ByteCount::ZERO;
                client.busy_at = now;
            }
        }
    }

    /// Its session is over, so it counts as unpaid until it has closed.
    pub fn mark_closing(&self) {
        let was_client = self.admission.table.lock().clients.remove(&self.number).is_some();
        if was_client {
            self.mark_unpaid();
        }
    }

    fn mark_unpaid(&self) {
        let permit = self.admission.unpaid.enter_with(self.address, self.evicted.clone());
        *self.unpaid_permit.lock() = Some(permit);
    }
}

impl Drop for Exemption<'_> {
    fn drop(&mut self) {
        let Self(slot) = self;
        let is_client = slot.admission.table.lock().clients.contains_key(&slot.number);
        if !is_client {
            slot.mark_unpaid();
        }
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
        let admission = Arc::new(Admission::new(&Budget::within(1 << 16, 1)));
        let now = Instant::now();
        let [old, new] = [(); 2].map(|()| admission.enter([192, 0, 2, 1].into()));
        old.mark_attached(now);
        assert!(!new.make_room(now + Admission::IDLE / 2));
        assert!(new.make_room(now + Admission::IDLE) && old.evicted.is_cancelled());
    }

    #[test]
    fn a_place_is_kept_by_real_traffic_and_not_by_attaching_again_or_paying_for_a_byte() {
        let admission = Arc::new(Admission::new(&Budget::within(1 << 16, 1)));
        let began = Instant::now();
        let [old, new] = [(); 2].map(|()| admission.enter([192, 0, 2, 1].into()));
        old.mark_attached(began);
        let later = began + Admission::IDLE;
        old.mark_paid(Admission::BUSY_BYTES, later);
        assert!(!new.make_room(later));
        let last = later + Admission::IDLE;
        old.mark_attached(last);
        old.mark_paid(ByteCount(1), last);
        assert!(new.make_room(last));
    }

    #[test]
    fn a_waiting_prober_is_not_evicted_and_takes_no_users_place_until_its_time_is_up() {
        let admission = Arc::new(Admission::new(&Budget::within(1 << 16, 1)));
        let began = Instant::now();
        let [prober, user, late] = [(); 3].map(|()| admission.enter([192, 0, 2, 1].into()));
        let until = began + 10 * Admission::IDLE;
        prober.mark_attached(began);
        prober.mark_prober(until);
        let later = began + Admission::IDLE;
        assert!(user.make_room(later));
        user.mark_attached(later);
        assert!(!late.make_room(later) && !prober.evicted.is_cancelled());
        assert!(late.make_room(until) && prober.evicted.is_cancelled());
    }

    #[test]
    fn a_sink_takes_no_users_place_and_is_unpaid_again_after_its_census() {
        let admission = Arc::new(Admission::new(&Budget::within(1 << 16, 1)));
        let [sink, user] = [(); 2].map(|()| admission.enter([192, 0, 2, 1].into()));
        let exemption = sink.exempt();
        assert!(user.make_room(Instant::now()) && !sink.is_unpaid());
        drop(exemption);
        assert!(sink.is_unpaid() && !sink.evicted.is_cancelled());
    }

    /// Open: journal/bugs/bug-j44-cheap-exhaustion.md.
    #[test]
    #[should_panic(expected = "the newcomer was shut out")]
    fn one_address_that_pays_for_a_trickle_in_every_place_does_not_shut_a_newcomer_out() {
        let admission = Arc::new(Admission::new(&Budget::within(1 << 16, 8)));
        let now = Instant::now();
        let held = [(); 8].map(|()| admission.enter([192, 0, 2, 1].into()));
        for slot in &held {
            slot.mark_attached(now);
            slot.mark_paid(Admission::BUSY_BYTES, now + Admission::IDLE);
        }
        let newcomer = admission.enter([198, 51, 100, 1].into());
        assert!(newcomer.make_room(now + Admission::IDLE), "the newcomer was shut out");
    }

    /// Open: journal/bugs/bug-j82-censors-and-floods.md.
    #[test]
    #[should_panic(expected = "the newcomer was pushed out")]
    fn a_flood_from_a_newcomers_own_address_does_not_push_her_out() {
        let budget = Budget::within(1 << 16, 8);
        let admission = Arc::new(Admission::new(&budget));
        let enter = || admission.enter([192, 0, 2, 1].into());
        let newcomer = enter();
        let _flood = Vec::from_iter(std::iter::repeat_with(enter).take(budget.unpaid));
        assert!(!newcomer.evicted.is_cancelled(), "the newcomer was pushed out");
    }
}
