//! When a detour is taken.
//!
//! It goes by answers and not by connections, since a censor's own relay may take every request and forward none.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, select_ok};
use tokio::time::sleep;
use tollgate_protocol::rpc::RpcError;
use tollgate_uplink::Route;

use super::{Detours, RELAYS_FIRST};

/// Through relays, and by a detour too if they bring no answer in time and the client has no path. Both routes seal.
pub(crate) struct LastResort {
    pub relays: Box<dyn Route>,
    pub detour: Box<dyn Route>,
    pub detours: Arc<Detours>,
}

#[async_trait]
impl Route for LastResort {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.either(|route| route.exchange(request.clone())).await
    }

    async fn exchange_after(&self, skip: u8, request: Bytes) -> Option<Result<Bytes, RpcError>> {
        let or_unreachable = |reply: Option<_>| reply.unwrap_or(Err(RpcError::Unreachable));
        Some(
            self.either(|route| {
                route.exchange_after(skip, request.clone()).map(or_unreachable).boxed()
            })
            .await,
        )
    }
}

impl LastResort {
    async fn either<'a>(
        &'a self,
        ask: impl Fn(&'a dyn Route) -> BoxFuture<'a, Result<Bytes, RpcError>> + Sync,
    ) -> Result<Bytes, RpcError> {
        let by_relay = ask(&*self.relays);
        if !self.detours.is_any() || self.detours.has_path() {
            return by_relay.await;
        }
        let by_detour = async {
            let last_used = *self.detours.last_used.lock();
            if last_used.is_none_or(|at| at.elapsed() > 3 * RELAYS_FIRST) {
                sleep(RELAYS_FIRST).await;
            }
            if self.detours.has_path() {
                return Err(RpcError::Unreachable);
            }
            ask(&*self.detour).await
        };
        Ok(select_ok([by_relay, by_detour.boxed()]).await?.0)
    }
}
