//! Connections made only to reach the ledger, kept for a few seconds.
//!
//! A newcomer greets its invitation's relays and then builds paths through the same ones. Reaching a
//! relay behind NAT takes some seven round trips, so a path takes over a connection that is already
//! there, or on its way.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use parking_lot::Mutex;
use tokio::time::timeout;
use tollgate_protocol::rpc::{self, Request, RpcError};
use tollgate_protocol::{Contact, RelayId};
use tollgate_transport::{Denial, DialPacer, RelayConnection, TunnelError};

use super::dial_log::{DialLog, ExitReservation};
use crate::timers;

/// Makes every first connection to a relay. Clones share their connections.
#[derive(Clone)]
pub(crate) struct LinkCache {
    source: Option<IpAddr>,
    dial_log: DialLog,
    pacer: DialPacer,
    cached: Arc<Mutex<BTreeMap<RelayId, CachedLink>>>,
}

type Connecting = BoxFuture<'static, Result<RelayConnection, TunnelError>>;

struct CachedLink {
    contact: Contact,
    link: Shared<Connecting>,
    /// A connection has room for one session.
    taken: bool,
}

impl LinkCache {
    /// The relay is there, and its way to the validators is not.
    pub const CUT_OFF: TunnelError = TunnelError::Denied(Denial::Refused);

    pub fn new(source: Option<IpAddr>, dial_log: DialLog) -> Self {
        Self { source, dial_log, pacer: DialPacer::default(), cached: Arc::default() }
    }

    /// A connection for ledger requests, which others may be using too.
    pub async fn share(&self, contact: &Contact) -> Result<RelayConnection, TunnelError> {
        self.share_or(contact, self.connect(contact)).await
    }

    /// The same, but a new one is not up until its relay has been asked for a checkpoint. It fails with
    /// [`Self::CUT_OFF`] if that request reaches no validator.
    pub async fn share_if_forwarding(
        &self,
        contact: &Contact,
    ) -> Result<RelayConnection, TunnelError> {
        let connect = self.connect(contact);
        let checked = async {
            let link = connect.await?;
            let asked =
                timeout(2 * timers::SPARE_LINK, link.rpc(rpc::encode(&Request::Tip).into()));
            let is_unreachable =
                |reply: Bytes| matches!(rpc::decode_reply(&reply), Ok(Err(RpcError::Unreachable)));
            let is_cut_off = asked.await.ok().is_none_or(|reply| reply.is_ok_and(is_unreachable));
            if is_cut_off { Err(Self::CUT_OFF) } else { Ok(link) }
        };
        self.share_or(contact, checked).await
    }

    /// A connection for a session.
    pub async fn take(&self, contact: &Contact) -> Result<RelayConnection, TunnelError> {
        let waiting = self.cached.lock().get_mut(&contact.relay).and_then(|call| {
            let free = call.contact == *contact && !std::mem::replace(&mut call.taken, true);
            free.then(|| call.link.clone())
        });
        match OptionFuture::from(waiting).await {
            None => self.connect(contact).await,
            Some(link) => link,
        }
    }

    /// A connection that is up, and if possible not one that a path has taken. `rank` breaks ties.
    pub fn ready<R: Ord>(&self, rank: impl Fn(RelayId) -> R) -> Option<(RelayId, RelayConnection)> {
        let cached = self.cached.lock();
        let up = cached
            .iter()
            .filter_map(|(id, call)| Some((call.taken, *id, call.link.peek()?.clone().ok()?)));
        up.min_by_key(|(taken, relay, _)| (*taken, rank(*relay)))
            .map(|(_, relay, link)| (relay, link))
    }

    /// Logs a dial that is about to be made by other means. Its relay may have a new rendezvous.
    pub async fn record(&self, contact: &Contact) -> Result<(), TunnelError> {
        self.dial_log.record(contact).await.map_err(unrecorded)
    }

    /// With two hops, keeps an exit from being dialled, if only as another relay's rendezvous.
    pub fn reserve_exit(&self, exit: RelayId) -> Option<ExitReservation> {
        self.dial_log.spares_exits().then(|| self.dial_log.reserve_exit(exit))
    }

    /// Whether the log has a dial of this relay, from this run or an earlier one.
    pub fn has_dialled(&self, contact: &Contact) -> bool {
        self.dial_log.contains(contact.relay)
    }

    /// The local address that dials leave from, if one is set.
    pub fn source(&self) -> Option<IpAddr> {
        self.source
    }

    /// What all of the client's dials take turns by.
    pub fn pacer(&self) -> &DialPacer {
        &self.pacer
    }

    pub fn is_any_up(&self) -> bool {
        self.ready(|_| ()).is_some()
    }

    pub fn forget(&self, relay: RelayId) {
        self.cached.lock().remove(&relay);
    }

    fn connect(
        &self,
        contact: &Contact,
    ) -> impl Future<Output = Result<RelayConnection, TunnelError>> + use<> {
        let contact = contact.clone();
        let source = self.source;
        let dial_log = self.dial_log.clone();
        let pacer = self.pacer.clone();
        async move {
            dial_log.record(&contact).await.map_err(unrecorded)?;
            RelayConnection::connect_paced(&contact, source, &pacer).await
        }
    }

    async fn share_or(
        &self,
        contact: &Contact,
        connect: impl Future<Output = Result<RelayConnection, TunnelError>> + Send + 'static,
    ) -> Result<RelayConnection, TunnelError> {
        let relay = contact.relay;
        let call = || self.call(contact, connect.boxed());
        let link = self.cached.lock().entry(relay).or_insert_with(call).link.clone();
        link.await.inspect_err(|_| self.forget(relay))
    }

    fn call(&self, contact: &Contact, connect: Connecting) -> CachedLink {
        let cached = Arc::downgrade(&self.cached);
        let link = connect.shared();
        let own = link.clone();
        let relay = contact.relay;
        tokio::spawn(async move {
            let kept = if own.clone().await.is_ok() { timers::SPARE_LINK } else { Duration::ZERO };
            tokio::time::sleep(kept).await;
            if let Some(cached) = cached.upgrade() {
                cached.lock().retain(|id, call| *id != relay || !call.link.ptr_eq(&own));
            }
        });
        CachedLink { contact: contact.clone(), link, taken: false }
    }
}

/// To the ledger through the relay at the other end of a connection.
pub(crate) struct LinkRoute(pub RelayConnection);

#[async_trait::async_trait]
impl tollgate_uplink::Route for LinkRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.0.rpc(request).await.or(Err(RpcError::Unreachable))
    }
}

fn unrecorded(error: std::io::Error) -> TunnelError {
    TunnelError::Unreachable(error.to_string())
}
