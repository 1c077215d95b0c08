//! When a detour is taken.
//!
//! It goes by answers and not by connections, since a censor's own relay may take every request and forward none.
//! A halted ledger gives few answers by any way. So before a detour, relays may prove that they reach validators.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Epoch, Network};
use tollgate_uplink::{Oblivious, Route, follow_eras};

use super::{Detours, RELAYS_FIRST};

/// Proofs that are further apart belong to different outages.
const SAME_OUTAGE: Duration = RELAYS_FIRST.saturating_mul(12);

/// Through relays, and by a detour too if they bring no answer in time and the client has no path. Both routes seal.
pub(crate) struct LastResort<Relays> {
    relays: Arc<Oblivious<Relays>>,
    detour: Box<dyn Route>,
    network: Network,
    /// Whom to ask for a rival before taking an era from a detour.
    others: Vec<Arc<dyn Route>>,
    detours: Arc<Detours>,
    proof: Mutex<Option<Proof>>,
}

/// That relays reached validators, while a request had no answer.
#[derive(Clone, Copy)]
struct Proof {
    at: Instant,
    epoch: Epoch,
}

#[async_trait]
impl<Relays: Route> Route for LastResort<Relays> {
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

impl<Relays: Route> LastResort<Relays> {
    /// `validators` are the client's routes besides these two.
    pub fn new(
        relays: Oblivious<Relays>,
        detour: impl Route,
        detours: Arc<Detours>,
        network: Network,
        validators: &[Arc<dyn Route>],
    ) -> Self {
        let relays = Arc::new(relays);
        let mut others = validators.to_vec();
        others.push(relays.clone());
        Self { relays, detour: Box::new(detour), network, others, detours, proof: Mutex::default() }
    }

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
            if last_used.is_none_or(|at| at.elapsed() > 3 * RELAYS_FIRST)
                && self.wait_for_relays().await
            {
                return Err(RpcError::Unreachable);
            }
            if self.detours.has_path() {
                return Err(RpcError::Unreachable);
            }
            match ask(&*self.detour).await {
                // Left to the uplink, the question for eras would be answered first by any relay that lacks them.
                Err(RpcError::LacksEras(_)) => {
                    follow_eras(&self.network, &*self.detour, &self.others).await;
                    ask(&*self.detour).await
                }
                reply => reply,
            }
        };
        match select(by_relay, by_detour.boxed()).await {
            Either::Left((Ok(reply), _)) | Either::Right((Ok(reply), _)) => Ok(reply),
            Either::Left((Err(error), by_detour)) => match by_detour.await {
                Err(RpcError::Unreachable) => Err(error),
                reply => reply,
            },
            Either::Right((Err(error), by_relay)) => match by_relay.await {
                Err(RpcError::Unreachable) => Err(error),
                reply => reply,
            },
        }
    }

    /// Gives relays their time, and returns whether they have shown that a detour would do no better.
    async fn wait_for_relays(&self) -> bool {
        let due = Instant::now() + RELAYS_FIRST;
        sleep(RELAYS_FIRST / 2).await;
        // Dead validators slow a relay down, so one that is connected gets longer.
        let limit = if self.detours.links.is_any_up() { RELAYS_FIRST } else { RELAYS_FIRST / 2 };
        let is_halted =
            !self.detours.has_path() && timeout(limit, self.is_halted()).await == Ok(true);
        sleep_until(due).await;
        is_halted || self.has_recent_proof()
    }

    fn has_recent_proof(&self) -> bool {
        self.proof.lock().is_some_and(|proof| proof.at.elapsed() < 2 * RELAYS_FIRST)
    }

    /// A relay that forwards nothing but these proofs is found out when the epoch changes.
    async fn is_halted(&self) -> bool {
        let Ok(epoch) = self.relays.confirm_reach().await else { return false };
        let mut proof = self.proof.lock();
        if proof.is_some_and(|last| last.epoch < epoch && last.at.elapsed() < SAME_OUTAGE) {
            return false;
        }
        *proof = Some(Proof { at: Instant::now(), epoch });
        true
    }
}
