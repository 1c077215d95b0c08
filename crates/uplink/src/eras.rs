//! Following the validators' keys from era to era.
//!
//! Every certificate names its era. When an answer names one that this node lacks, it asks that route for the eras
//! in between. If they are proven, it asks its other routes too, so that a rival is seen before either is taken.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{EraNumber, EraProof, Network, Rivals};

use crate::uplink::exchange;
use crate::{CallError, Route, Uplink};

/// All that silent routes can add to a change of era.
pub const RIVALS_WITHIN: Duration = Duration::from_millis(1500);
/// Anyone can name an era that does not exist.
const HEARSAY_EVERY: Duration = Duration::from_secs(1);

/// The eras that a route offers after the network's newest, from their `first_page` on. None is taken yet.
pub async fn read_eras(
    network: &Network,
    route: &dyn Route,
    first_page: Vec<EraProof>,
) -> Vec<EraProof> {
    let trial = network.detached();
    let mut offered = Vec::new();
    let mut page = first_page;
    while EraProof::is_page(&page) {
        let before = trial.era();
        let is_full = page.len() == EraProof::MAX_AT_ONCE;
        if is_full {
            trial.follow(&page);
        }
        offered.append(&mut page);
        // Only a page that is proven earns its sender another request.
        if trial.era().0 != before.0 + EraProof::MAX_AT_ONCE as u64 {
            break;
        }
        page = ask(route, trial.era()).await;
    }
    offered
}

/// Takes the eras that `route` offers, unless one of `all` routes offers a rival in time.
pub async fn follow_eras(network: &Network, route: &dyn Route, all: &[Arc<dyn Route>]) {
    if let Some(offered) = proven_offer(network, route).await {
        compare_and_take(network, offered, all).await;
    }
}

async fn ask(route: &dyn Route, after: EraNumber) -> Vec<EraProof> {
    match exchange(route, rpc::encode(&Request::Eras(after)).into()).await {
        Ok(Response::Eras(page)) => page,
        _ => Vec::new(),
    }
}

async fn offer(network: &Network, route: &dyn Route) -> Vec<EraProof> {
    let network = network.detached();
    read_eras(&network, route, ask(route, network.era()).await).await
}

/// A route's offer, if it leads anywhere. So a liar that has no keys troubles no other route.
async fn proven_offer(network: &Network, route: &dyn Route) -> Option<Vec<EraProof>> {
    let offered = offer(network, route).await;
    let trial = network.detached();
    let before = (trial.era(), trial.rivals());
    trial.follow(&offered);
    ((trial.era(), trial.rivals()) != before).then_some(offered)
}

async fn compare_and_take(network: &Network, mut offered: Vec<EraProof>, all: &[Arc<dyn Route>]) {
    let before = network.era();
    let asked: FuturesUnordered<_> = all.iter().map(|route| offer(network, &**route)).collect();
    let quorum = all.len() - all.len().saturating_sub(1) / 3;
    let mut asked = asked.filter(|theirs| std::future::ready(!theirs.is_empty())).take(quorum);
    let hear = async {
        while let Some(theirs) = asked.next().await {
            offered.extend(theirs);
        }
    };
    timeout(RIVALS_WITHIN, hear).await.ok();
    let following = network.clone();
    tollgate_runtime::spawn_blocking(move || following.follow(&offered)).await.ok();
    if network.era() > before {
        tracing::info!(era = %network.era(), "following the validators to their new keys");
    }
    if let Some(rivals) = network.rivals() {
        tracing::error!("{rivals} {}", Rivals::ADVICE);
    }
}

impl Uplink {
    /// Like [`exchange`], but whichever end lacks an era is given it first.
    pub async fn exchange(&self, route: &dyn Route, request: Bytes) -> Result<Response, CallError> {
        let mut shown = None;
        loop {
            let reply = exchange(route, request.clone()).await;
            match reply {
                Ok(ref response) if response.era() > self.network().era() => {
                    Box::pin(self.learn_from(route)).await;
                    return reply;
                }
                Err(CallError::Unanswered(RpcError::LacksEras(theirs))) if Some(theirs) > shown => {
                    shown = Some(theirs);
                    if !Box::pin(self.share_eras(route, theirs)).await {
                        return reply;
                    }
                }
                reply => return reply,
            }
        }
    }

    /// Looks for an era that someone other than a route has named, if it is not known.
    pub async fn catch_up(&self, era: EraNumber) {
        if era <= self.network().era() {
            return;
        }
        let look = async {
            let mut asked = self.keeper().hearsay.lock().await;
            if era > self.network().era() && asked.is_none_or(|at| at.elapsed() >= HEARSAY_EVERY) {
                *asked = Some(Instant::now());
                self.tip().await.ok();
            }
        };
        timeout(2 * RIVALS_WITHIN, Box::pin(look)).await.ok();
    }

    /// The eras to show a node that knows this one. A restart's network file is written before its witnesses approve,
    /// so their approvals may have to be fetched first.
    pub async fn eras_after(&self, known: EraNumber) -> Vec<EraProof> {
        let network = self.network();
        let is_approved = |proof: &EraProof| {
            let last =
                network.era_at(EraNumber(proof.era.number.0 - 1)).expect("eras form a chain");
            let witnesses = proof
                .approvals
                .iter()
                .filter(|approval| last.witnesses.contains(approval.signer.into()));
            proof.era.restart.is_none() || witnesses.count() >= last.witnesses.quorum()
        };
        let gather = async {
            let mut asked = self.keeper().hearsay.lock().await;
            if asked.is_some_and(|at| at.elapsed() < HEARSAY_EVERY) {
                return;
            }
            *asked = Some(Instant::now());
            let routes = self.routes();
            let mut pages = FuturesUnordered::new();
            pages.extend(routes.iter().map(|route| ask(&**route, known)));
            while let Some(mut page) = pages.next().await {
                // A later era is taken only after a look for its rivals.
                page.retain(|proof| proof.era.number <= network.era());
                if EraProof::is_page(&page) {
                    let following = network.clone();
                    tollgate_runtime::spawn_blocking(move || following.follow(&page)).await.ok();
                }
                if network.eras_after(known).iter().all(is_approved) {
                    return;
                }
            }
        };
        if !network.eras_after(known).iter().all(is_approved) {
            timeout(RIVALS_WITHIN, Box::pin(gather)).await.ok();
        }
        network.eras_after(known)
    }

    /// Returns whether the request is worth sending again. A relay's route speaks for this node itself.
    async fn share_eras(&self, route: &dyn Route, theirs: EraNumber) -> bool {
        let network = self.network();
        if theirs >= network.era() {
            self.learn_from(route).await;
        } else if route.validator().is_some() {
            let show = Request::ShowEras(network.eras_after(theirs));
            return exchange(route, rpc::encode(&show).into()).await.is_ok();
        }
        theirs < network.era()
    }

    async fn learn_from(&self, route: &dyn Route) {
        let network = self.network();
        let Some(offered) = proven_offer(network, route).await else { return };
        let _turn = self.keeper().following.lock().await;
        if offered.iter().any(|proof| proof.era.number > network.era()) {
            compare_and_take(network, offered, &self.routes()).await;
        }
        self.memorise(|_| None);
    }
}

#[cfg(test)]
mod tests;
