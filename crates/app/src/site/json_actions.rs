//! The page's actions, for programs: JSON both ways, and a true status code.

use std::sync::Arc;

use axum::extract::rejection::JsonRejection;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_client::Client;
use tollgate_protocol::{AccountId, Amount, ChainAddress};
use tollgate_swap::{Choice, Decimal, SwapError};
use tollgate_wallet::{CampaignError, RequestId};

use super::actions::{finish, try_to_join};
use super::state::Site;
use super::visitor::Visitor;
use crate::actions::{self, Cause};
use crate::device::SwitchError;

pub type Outcome = Result<Json<Value>, Failure>;

/// A status, a word for programs, and a sentence for people.
pub struct Failure(StatusCode, Value, String);

pub type Body<T> = Result<Json<T>, JsonRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Join {
    link: String,
    phrase: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Redeem {
    link: String,
}

/// The body of `POST /v1/invite`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invite {
    gift: Option<Gift>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Gift {
    id: String,
    amount: std::num::NonZeroU64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Buy {
    id: String,
    amount: Amount,
    refund_to: ChainAddress,
    exchange: Option<AccountId>,
    max_price: Option<Decimal>,
}

pub fn routes(site: Arc<Site>) -> Router {
    Router::new()
        .route("/v1/join", post(join))
        .route("/v1/redeem", post(redeem))
        .route("/v1/invite", post(invite))
        .route("/v1/detour", post(detour))
        .route(
            "/v1/tun",
            get(super::tun::read).post(super::tun::change).layer(super::tun::BODY_LIMIT),
        )
        .route("/v1/backup", post(backup))
        .merge(super::gifts::json_routes())
        .route("/v1/offers", get(offers))
        .route("/v1/buy", post(buy))
        .route("/v1/swaps", get(swaps))
        .route_layer(from_fn_with_state(site.clone(), require_key))
        .with_state(site)
}

pub async fn require_key(visitor: Visitor, request: Request, next: Next) -> Response {
    if visitor.is_owner() {
        return next.run(request).await;
    }
    let advice = "add ?key= and the content of data/page.key, which is new at each start";
    Failure::no_key(advice).into_response()
}

async fn join(State(site): State<Arc<Site>>, body: Body<Join>) -> Outcome {
    let Json(join) = body?;
    try_to_join(&site, &join.link, join.phrase.as_deref()).await?;
    Ok(Json(json!({ "account": running(&site)?.wallet().account() })))
}

async fn redeem(State(site): State<Arc<Site>>, body: Body<Redeem>) -> Outcome {
    let Json(Redeem { link }) = body?;
    running(&site)?;
    finish(async move { actions::redeem(&site.service, link).await }).await?;
    Ok(Json(json!({})))
}

async fn invite(State(site): State<Arc<Site>>, body: Body<Invite>) -> Outcome {
    let gift = body?.0.gift();
    let client = running(&site)?;
    let invitation =
        finish(async move { actions::invite(&site.service, &client, gift).await }).await?;
    Ok(Json(json!({ "link": invitation.to_string() })))
}

async fn detour(State(site): State<Arc<Site>>, body: Body<super::detour::Fields>) -> Outcome {
    super::detour::add(&site, &body?.0).await?;
    Ok(Json(json!({})))
}

async fn backup(State(site): State<Arc<Site>>) -> Outcome {
    running(&site)?;
    Ok(Json(json!({ "phrase": actions::seed_phrase(&site.wallet_key)? })))
}

async fn offers(State(site): State<Arc<Site>>) -> Outcome {
    running(&site)?;
    Ok(Json(json!(site.service.customer()?.offers().await?)))
}

async fn buy(State(site): State<Arc<Site>>, body: Body<Buy>) -> Outcome {
    let Json(Buy { id, amount, refund_to, exchange, max_price }) = body?;
    running(&site)?;
    let customer = site.service.customer()?;
    let choice = Choice { exchange, token: None, limit: max_price };
    Ok(Json(json!(
        finish(async move { Ok(customer.buy(&id, amount, refund_to, choice).await?) }).await?
    )))
}

async fn swaps(State(site): State<Arc<Site>>) -> Outcome {
    running(&site)?;
    Ok(Json(json!(site.service.customer()?.swaps()?)))
}

pub fn running(site: &Site) -> Result<Arc<Client>, Failure> {
    let unjoined = || {
        Failure(
            StatusCode::CONFLICT,
            json!("not_joined"),
            "post an invitation to /v1/join first".into(),
        )
    };
    site.client.get().cloned().ok_or_else(unjoined)
}

impl Invite {
    /// The gift that is asked for.
    pub fn gift(self) -> Option<(RequestId, Amount)> {
        self.gift.map(|gift| (RequestId::named(&gift.id), Amount(gift.amount.get())))
    }
}

impl Failure {
    /// The request lacks the page's key.
    pub fn no_key(advice: &str) -> Self {
        Self(StatusCode::FORBIDDEN, json!("no_key"), advice.into())
    }

    /// Its body makes no sense.
    pub fn bad_input(why: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, json!(Cause::BadInput), why.to_string())
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        if let Some(refusal) = error.downcast_ref() {
            let (status, cause) = match refusal {
                SwitchError::Unsupported => (StatusCode::NOT_IMPLEMENTED, json!("unsupported")),
                SwitchError::NotRoot(_) => (StatusCode::FORBIDDEN, json!("not_root")),
                SwitchError::InUse(_)
                | SwitchError::SearchesFirst(_)
                | SwitchError::InApp
                | SwitchError::OtherBypass => (StatusCode::CONFLICT, json!(Cause::Conflict)),
            };
            return Self(status, cause, error.to_string());
        }
        let cause = Cause::of(&error);
        let status = match cause {
            _ if matches!(error.downcast_ref(), Some(CampaignError::Unknown(_))) => {
                StatusCode::NOT_FOUND
            }
            Cause::BadInput => StatusCode::BAD_REQUEST,
            Cause::TooLittleCredit => StatusCode::PAYMENT_REQUIRED,
            Cause::SpentGift => StatusCode::GONE,
            Cause::Conflict => StatusCode::CONFLICT,
            Cause::Unreachable => StatusCode::SERVICE_UNAVAILABLE,
            Cause::Other => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self(status, json!(cause), format!("{error:#}"))
    }
}

impl From<SwapError> for Failure {
    fn from(error: SwapError) -> Self {
        anyhow::Error::from(error).into()
    }
}

impl From<JsonRejection> for Failure {
    fn from(rejection: JsonRejection) -> Self {
        Self(rejection.status(), json!(Cause::BadInput), rejection.body_text())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Self(status, cause, message) = self;
        (status, Json(json!({ "error": cause, "message": message }))).into_response()
    }
}
