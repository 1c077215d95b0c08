//! The JSON API, for people and their scripts. `docs/reference/api.md` lists its paths.
//!
//! An answer is [never older than the question](crate::api::linearizable). A validator that cannot reach a
//! quorum says 503 instead.

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use tollgate_ledger::{Candidate, Ledger, Terms};
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_protocol::{ChannelId, Epoch, IpPrefix, Measurement, Payout, RelayId};

use crate::api::state::ApiState;
use crate::api::tables::table;

/// Why there is no answer.
pub struct Failure(RpcError);

pub fn routes() -> Router<ApiState> {
    Router::new()
        .route("/v1/status", get(async |api: State<ApiState>| Json(api.validator.status())))
        .route("/v1/epochs/{epoch}", get(epoch))
        .route("/v1/epochs/{epoch}/payouts", get(table::<Payout>))
        .route("/v1/epochs/{epoch}/probes", get(table::<Measurement>))
        .route("/v1/channels/{id}", get(channel))
        .route("/v1/relays/{id}", get(relay))
        .route("/v1/blocked", get(blocked))
        .route("/v1/usage", get(usage))
        .route("/v1/supply", get(supply))
        .route("/v1/validators", get(validators))
        .route("/v1/policy", get(policy))
        .route("/v1/eras", get(eras))
        .route("/v1/endpoints", get(endpoints))
}

/// Makes any validator a seed, from which a node with an old network file learns of the others.
async fn endpoints(
    api: State<ApiState>,
    Extension(from): Extension<IpPrefix>,
    headers: HeaderMap,
) -> Result<Json<Value>, Failure> {
    if headers.get(header::CACHE_CONTROL).is_none_or(|allowed| allowed != "max-stale") {
        api.validator.freshen().await?;
    }
    match api.validator.answer(rpc::Request::Network, from).await? {
        rpc::Response::Network(file) => Ok(Json(json!(file.endpoints))),
        _ => Err(RpcError::NotFound.into()),
    }
}

async fn usage(api: State<ApiState>) -> Result<Json<Value>, Failure> {
    Ok(Json(json!(api.validator.usage.totals().ok_or(RpcError::CatchingUp)?)))
}

async fn blocked(
    api: State<ApiState>,
    Extension(from): Extension<IpPrefix>,
) -> Result<Response, Failure> {
    api.validator.freshen().await?;
    api.validator.charge_rows(from, api.validator.blocking.reports().max(1))?;
    api.validator.blocking.catch_up().await;
    let rows = serde_json::to_vec(&api.validator.blocking.table()).expect("rows are JSON");
    Ok(([(header::CONTENT_TYPE, "application/json")], api.charge(from, rows)?).into_response())
}

async fn epoch(api: State<ApiState>, Path(epoch): Path<Epoch>) -> Result<Json<Value>, Failure> {
    let validator = &api.validator;
    let certified = validator.if_settled(epoch, validator.archive.summary(epoch)).await?;
    let mut answer = json!(certified.unverified());
    answer["root"] = json!(certified.unverified().root());
    answer["certificate"] = json!(certified.signature());
    answer["era"] = json!(certified.era());
    Ok(Json(answer))
}

/// From era 1 on. Each can be checked against the one before.
async fn eras(
    api: State<ApiState>,
    Extension(from): Extension<IpPrefix>,
) -> Result<Json<Value>, Failure> {
    /// An era is as long as so many rows.
    const ROWS: usize = 50;
    api.validator.freshen().await?;
    let network = &api.validator.context.network;
    api.validator.charge_rows(from, network.era().0 as usize * ROWS)?;
    Ok(Json(json!(network.saved_eras().proofs)))
}

async fn channel(api: State<ApiState>, Path(id): Path<ChannelId>) -> Result<Json<Value>, Failure> {
    let channel = api.validator.read_channel(id).await?;
    let channel = channel.ok_or(RpcError::NotFound)?;
    Ok(Json(json!({
        "relay": channel.terms.relay,
        "deposit_bytes": channel.terms.deposit,
        "saved_bytes": channel.saved,
        "expires_epoch": channel.terms.expires,
        "closed": channel.closed,
    })))
}

async fn relay(api: State<ApiState>, Path(id): Path<RelayId>) -> Result<Json<Value>, Failure> {
    Ok(Json(api.validator.read_ledger(|ledger| json!(ledger.relay(id))).await?))
}

async fn supply(api: State<ApiState>) -> Result<Json<Value>, Failure> {
    let supply = |ledger: &Ledger| json!({ "issued": ledger.issued(), "where": ledger.supply() });
    Ok(Json(api.validator.read_ledger(supply).await?))
}

async fn validators(api: State<ApiState>) -> Result<Json<Value>, Failure> {
    let row = |ledger: &Ledger, Candidate { id, stake, membership, votes, .. }| {
        json!({
            "id": id,
            "stake": stake,
            "membership": membership.name(),
            "votes": votes,
            "signal": ledger.signal_of(id),
        })
    };
    let rows =
        |ledger: &Ledger| ledger.validators().into_iter().map(|each| row(ledger, each)).collect();
    Ok(Json(api.validator.read_ledger(rows).await?))
}

async fn policy(
    api: State<ApiState>,
    Extension(from): Extension<IpPrefix>,
) -> Result<Json<Value>, Failure> {
    let governance = api.validator.read_ledger(|ledger| ledger.governance().clone()).await?;
    let votes = Vec::from_iter(governance.open_votes());
    let next = &governance.next().policy;
    let rows = votes.len() + next.approved_exits.len() + next.approved_probers.len();
    api.validator.charge_rows(from, rows.max(1))?;
    let describe = |Terms { policy, hosting_list: list }: &Terms| {
        let mut terms = json!(**policy);
        let list =
            (!list.is_empty()).then(|| json!({ "digest": list.digest(), "ranges": list.len() }));
        terms["hosting_list"] = json!(list);
        terms
    };
    let votes = votes.into_iter().map(|(voter, vote)| json!({ "validator": voter, "for": vote }));
    Ok(Json(json!({
        "in_force": describe(governance.in_force()),
        "next": describe(governance.next()),
        "votes": Vec::from_iter(votes),
    })))
}

impl From<RpcError> for Failure {
    fn from(error: RpcError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = match self.0 {
            RpcError::NotFound => StatusCode::NOT_FOUND,
            RpcError::Pruned => StatusCode::GONE,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(json!({ "error": self.0.to_string() }))).into_response()
    }
}
