//! Sends requests to the ledger by another relay as well, while a firewall freezes connections.
//!
//! A call keeps the routes that it began with. If those freeze it would wait out its timeout, and so would every
//! opening behind it, though the client has since reached a relay that works.

use std::pin::pin;

use bytes::Bytes;
use tokio::sync::watch;
use tollgate_protocol::RelayId;
use tollgate_protocol::rpc::RpcError;
use tollgate_transport::Tunnel;

/// Clones share the session that they go by.
#[derive(Clone, Default)]
pub(crate) struct FreezeBypass(watch::Sender<Option<Tunnel>>);

impl FreezeBypass {
    /// See [`Pool::way_past_freezes`](tollgate_session::paths::Pool::way_past_freezes).
    pub fn set(&self, tunnel: Option<Tunnel>) {
        self.0.send_if_modified(|old| {
            let is_new = old.as_ref().map(Tunnel::relay) != tunnel.as_ref().map(Tunnel::relay);
            *old = tunnel;
            is_new
        });
    }

    /// The outcome of `exchange`, which goes by the relay `own` if that is known, unless a copy is answered first.
    pub async fn beside(
        &self,
        own: Option<RelayId>,
        request: Bytes,
        exchange: impl Future<Output = Result<Bytes, RpcError>>,
    ) -> Result<Bytes, RpcError> {
        let mut exchange = pin!(exchange);
        let mut way = self.0.subscribe();
        loop {
            let other = way.borrow_and_update().clone().filter(|it| Some(it.relay()) != own);
            let copy = Box::pin(async { other?.rpc(request.clone()).await.ok() });
            tokio::select! {
                biased;
                reply = &mut exchange => return reply,
                Some(reply) = copy => return Ok(reply),
                _ = way.changed() => {}
            }
        }
    }
}
