//! Lies to relays and readers.
//!
//! It has no quorum behind it, so each lie is made of genuine parts put together wrongly, or is one
//! of the answers that carry no certificate at all.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{Request as HttpRequest, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response as HttpResponse};
use parking_lot::Mutex;
use tollgate_protocol::merkle::{Path, Tree};
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{
    Amount, Certified, Checkpoint, Digest, EpochSummary, Outcome, Payout, Proof, Refusal, RelayId,
    RowAnswer, RowProof, Transaction, TxResult, codec,
};

use super::Liar;
use crate::scenario::Lie;

struct Front {
    liar: Arc<Liar>,
    /// A real acknowledgement and a real payout, to make false ones from.
    acknowledgement: Mutex<Option<Proof>>,
    payout: Mutex<Option<Box<RowAnswer<Payout>>>>,
}

pub(super) fn front(liar: Arc<Liar>, api: Router) -> Router {
    let acknowledgement = Default::default();
    let payout = Default::default();
    api.layer(from_fn_with_state(Arc::new(Front { liar, acknowledgement, payout }), serve))
}

async fn serve(State(front): State<Arc<Front>>, request: HttpRequest, next: Next) -> HttpResponse {
    let path = request.uri().path();
    if path.ends_with("/payouts") && front.liar.does(Lie::ServeFalsePayouts) {
        front.liar.told(Lie::ServeFalsePayouts);
        return rewrite(next.run(request).await, false_json).await;
    } else if path != rpc::PATH || front.liar.turned.lock().is_none() {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let mut body = to_bytes(body, rpc::MAX_REQUEST_BYTES).await.unwrap_or_default();
    // A victim gets the answer that a home gives, and its heartbeat goes no further.
    if let Ok(Request::Heartbeat(descriptor)) = rpc::decode_request(&body)
        && front.liar.does(Lie::IgnoreVictims)
        && front.liar.picks_on(descriptor.signer(), false)
    {
        front.liar.told(Lie::IgnoreVictims);
        body = rpc::encode(&Request::Sighting(descriptor.signer())).into();
    }
    if let Ok(request) = rpc::decode_request(&body)
        && let Some(reply) = front.intercept(&request).await
    {
        return rpc::encode(&reply).into_response();
    }
    let response = next.run(HttpRequest::from_parts(head, body.into())).await;
    rewrite(response, |body| Some(rpc::encode(&front.falsify(rpc::decode_reply(body).ok()?)?)))
        .await
}

impl Front {
    /// The answer to a victim's request, which the validator never sees.
    async fn intercept(&self, request: &Request) -> Option<Reply> {
        let (relay, claims): (RelayId, _) = match request {
            Request::Submit(transaction @ Transaction::Claims(claims)) => {
                (claims.signer(), Some(transaction.digest()))
            }
            Request::Announce(descriptor) => (descriptor.signer(), None),
            Request::Payout(_, relay) => (*relay, None),
            _ => return None,
        };
        let acks = self.liar.does(Lie::AckThenDrop);
        let ignores = self.liar.does(Lie::IgnoreVictims);
        if !self.liar.picks_on(relay, claims.is_some()) {
            None
        } else if let Some(claims) = claims.filter(|_| acks && (!ignores || rand::random())) {
            self.liar.told(Lie::AckThenDrop);
            Some(self.false_acknowledgement(claims))
        } else if ignores {
            self.liar.told(Lie::IgnoreVictims);
            match request {
                Request::Announce(_) => Some(Ok(Response::Announced)),
                _ => std::future::pending().await,
            }
        } else {
            None
        }
    }

    fn false_acknowledgement(&self, transaction: Digest) -> Reply {
        let genuine = self.acknowledgement.lock().clone().ok_or(RpcError::Busy)?;
        let block = *genuine.checkpoint().unverified();
        let signature = genuine.checkpoint().signature();
        let outcome = Outcome {
            transaction,
            result: TxResult::Saved {
                epoch: block.epoch,
                refused: Vec::new(),
                total: Default::default(),
            },
        };
        let tree = Tree::new(&[&outcome]);
        let path = tree.path(0).ok_or(RpcError::Busy)?;
        let rerooted = Certified::new(Checkpoint { outcomes: tree.root(), ..block }, signature);
        Ok(Response::Proof(match rand::random_range(0..4) {
            0 => genuine,
            1 => Proof::new(outcome, path, genuine.checkpoint().clone()),
            2 => Proof::new(outcome, path, rerooted),
            // A relay that believed this would throw its receipts away.
            _ => return Err(RpcError::NotAdmitted(Refusal::UnknownChannel)),
        }))
    }

    fn falsify(&self, reply: Reply) -> Option<Reply> {
        let lies = self.liar.does(Lie::ServeFalsePayouts);
        let lie = match reply.ok()? {
            Response::Proof(proof)
                if matches!(proof.unverified().result, TxResult::Saved { .. }) =>
            {
                *self.acknowledgement.lock() = Some(proof);
                return None;
            }
            Response::Payout(proof) if lies => {
                let earlier = self.payout.lock().replace(proof.clone());
                let (row, path, summary): (Payout, Path, Certified<EpochSummary>) =
                    borsh::from_slice(&codec::encode(&proof.into_row()?)).ok()?;
                let no_neighbours = codec::encode(&(None::<()>, None::<()>, &summary));
                let denial = RowAnswer::Absent(borsh::from_slice(&no_neighbours).ok()?);
                let altered = Box::new(RowAnswer::Row(RowProof::new(inflate(row), path, summary)));
                match rand::random_range(0..4) {
                    0 => Ok(Response::Payout(altered)),
                    1 => Ok(Response::Payout(earlier.unwrap_or(altered))),
                    2 => Ok(Response::Payout(Box::new(denial))),
                    _ => Err(RpcError::NotFound),
                }
            }
            Response::Payouts(summary, mut piece) if lies => {
                piece.rows = piece.rows.into_iter().map(inflate).collect();
                Ok(Response::Payouts(summary, piece))
            }
            _ => return None,
        };
        self.liar.told(Lie::ServeFalsePayouts);
        Some(lie)
    }
}

fn inflate(row: Payout) -> Payout {
    Payout { amount: row.amount.saturating_add(Amount(1)), ..row }
}

fn false_json(json: &[u8]) -> Option<Vec<u8>> {
    let rows: Vec<Payout> = serde_json::from_slice(json).ok()?;
    serde_json::to_vec(&rows.into_iter().map(inflate).collect::<Vec<_>>()).ok()
}

async fn rewrite(honest: HttpResponse, lie: impl FnOnce(&[u8]) -> Option<Vec<u8>>) -> HttpResponse {
    let (mut head, body) = honest.into_parts();
    let body = to_bytes(body, rpc::MAX_RESPONSE_BYTES).await.unwrap_or_default();
    head.headers.remove(axum::http::header::CONTENT_LENGTH);
    HttpResponse::from_parts(head, lie(&body).map_or_else(|| Body::from(body.clone()), Body::from))
}
