//! Connections made only to reach the ledger, kept for a few seconds.
//!
//! A newcomer greets its invitation's relays and then builds paths through the same ones. Reaching a
//! relay behind NAT takes some seven round trips, so a path takes over a connection that is already
//! there, or on its way.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use parking_lot::Mutex;
use tollgate_protocol::{Contact, RelayId};
use tollgate_session::Liveness;
use tollgate_transport::{RelayConnection, TunnelError};

/// Clones share their connections.
#[derive(Clone)]
pub(crate) struct LinkCache {
    source: Option<IpAddr>,
    cached: Arc<Mutex<BTreeMap<RelayId, CachedLink>>>,
}

struct CachedLink {
    contact: Contact,
    link: Shared<BoxFuture<'static, Result<RelayConnection, TunnelError>>>,
    /// A connection has room for one session.
    taken: bool,
}

impl LinkCache {
    /// Long enough for a run of requests, and short enough that a liar is soon replaced.
    const KEPT_FOR: Duration = Liveness::MAX_TIMEOUT.saturating_mul(2);

    pub fn new(source: Option<IpAddr>) -> Self {
        Self { source, cached: Arc::default() }
    }

    /// A connection for ledger requests, which others may be using too.
    pub async fn share(&self, contact: &Contact) -> Result<RelayConnection, TunnelError> {
        let relay = contact.relay;
        let link =
            self.cached.lock().entry(relay).or_insert_with(|| self.call(contact)).link.clone();
        link.await.inspect_err(|_| self.forget(relay))
    }

    /// A connection for a session.
    pub async fn take(&self, contact: &Contact) -> Result<RelayConnection, TunnelError> {
        let waiting = self.cached.lock().get_mut(&contact.relay).and_then(|call| {
            let free = call.contact == *contact && !std::mem::replace(&mut call.taken, true);
            free.then(|| call.link.clone())
        });
        match OptionFuture::from(waiting).await {
            None => RelayConnection::connect(contact, self.source).await,
            Some(link) => link,
        }
    }

    /// A connection that is up, and if possible not one that a path has taken.
    pub fn ready(&self) -> Option<(RelayId, RelayConnection)> {
        let cached = self.cached.lock();
        let up = cached
            .iter()
            .filter_map(|(id, call)| Some((call.taken, *id, call.link.peek()?.clone().ok()?)));
        up.min_by_key(|(taken, ..)| *taken).map(|(_, relay, link)| (relay, link))
    }

    pub fn forget(&self, relay: RelayId) {
        self.cached.lock().remove(&relay);
    }

    fn call(&self, contact: &Contact) -> CachedLink {
        let to = contact.clone();
        let source = self.source;
        let cached = Arc::downgrade(&self.cached);
        let link = async move { RelayConnection::connect(&to, source).await }.boxed().shared();
        let own = link.clone();
        let relay = contact.relay;
        tokio::spawn(async move {
            let kept = if own.clone().await.is_ok() { Self::KEPT_FOR } else { Duration::ZERO };
            tokio::time::sleep(kept).await;
            if let Some(cached) = cached.upgrade() {
                cached.lock().retain(|id, call| *id != relay || !call.link.ptr_eq(&own));
            }
        });
        CachedLink { contact: contact.clone(), link, taken: false }
    }
}
