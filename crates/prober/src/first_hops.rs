//! The relays behind which a prober hides its address, and which of them have lately failed.

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Duration, Instant};
use tollgate_protocol::{Contact, RelayId};

/// A prober's first hops.
pub(crate) struct FirstHops(Vec<FirstHop>);

/// One of them.
pub(crate) struct FirstHop {
    pub contact: Contact,
    failed: Mutex<Option<Instant>>,
}

impl FirstHops {
    /// How long a hop that has failed is passed over. Each try locks up a channel until it expires.
    const REST: Duration = Duration::from_secs(600);

    pub fn new(contacts: impl IntoIterator<Item = Contact>) -> Self {
        let hop = |contact| FirstHop { contact, failed: Mutex::new(None) };
        Self(contacts.into_iter().map(hop).collect())
    }

    /// The hops to try on the way to a relay, in order. If all are resting, it is the one that failed first.
    pub fn towards(&self, relay: RelayId) -> Vec<&FirstHop> {
        let others = || self.0.iter().filter(|hop| hop.contact.relay != relay);
        let is_ready =
            |hop: &&FirstHop| hop.failed.lock().is_none_or(|at| at.elapsed() > Self::REST);
        let mut hops = Vec::from_iter(others().filter(is_ready));
        hops.shuffle(&mut tollgate_runtime::rng());
        if hops.is_empty() {
            hops.extend(others().min_by_key(|hop| *hop.failed.lock()));
        }
        hops
    }
}

impl FirstHop {
    pub fn note(&self, has_worked: bool) {
        *self.failed.lock() = (!has_worked).then(Instant::now);
    }
}
