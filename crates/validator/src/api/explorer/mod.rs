//! The public explorer: epochs, payouts, committees, supply and the validators' health.
//!
//! No page grows with the network. Tables are shown a page at a time, and searched by the start of
//! a relay's id, which their order makes a binary search.

mod blocked;
mod epoch;
mod home;
mod usage;

use axum::Router;
use axum::http::StatusCode;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Amount, ByteCount, Rate};
use tollgate_web::page::{self, Markup, Tone, badge};

use crate::api::state::ApiState;
use crate::recovery::phase::Standing;
use crate::validator::Validator;

pub fn routes() -> Router<ApiState> {
    Router::new()
        .route("/", get(home::show))
        .route("/epochs/{epoch}", get(epoch::payouts))
        .route("/epochs/{epoch}/relays/{relay}", get(epoch::relay))
}

fn bad_address(validator: &Validator) -> Response {
    let advice = "Check the address. An epoch is a number, and a relay's id has 64 hex digits.";
    let notice = page::notice(Tone::Warning, "There is nothing here.", advice);
    (StatusCode::BAD_REQUEST, frame(validator, notice)).into_response()
}

fn frame(validator: &Validator, body: Markup) -> Html<String> {
    let status = match validator.standing() {
        Standing::Voting => badge(Tone::Good, "voting"),
        Standing::Following => badge(Tone::Warning, "following"),
        standing if standing.is_caught_up() => badge(Tone::Bad, "no quorum"),
        _ => badge(Tone::Warning, "catching up"),
    };
    page::page("explorer", &validator.context.network, status, body)
}

fn frame_or_excuse(validator: &Validator, body: Result<Markup, RpcError>) -> Response {
    let (status, what, advice) = match body {
        Ok(body) => return frame(validator, body).into_response(),
        Err(RpcError::NotFound) => {
            let advice = "The epoch has not settled yet, or the relay had no part in it.";
            (StatusCode::NOT_FOUND, "There is nothing here.", advice)
        }
        Err(RpcError::Pruned) => {
            let advice = "It has kept only the epoch's summary. Try one that keeps more history.";
            (StatusCode::GONE, "This validator no longer has those rows.", advice)
        }
        Err(_) => {
            let advice = "It is catching up, or cannot reach the others. Try another.";
            (StatusCode::SERVICE_UNAVAILABLE, "This validator cannot answer now.", advice)
        }
    };
    (status, frame(validator, page::notice(Tone::Warning, what, advice))).into_response()
}

fn bytes(name: &str, count: ByteCount) -> Markup {
    page::figure(name, count, count.0)
}

fn money(name: &str, amount: Amount) -> Markup {
    page::figure(name, amount, amount.0)
}

fn speed(name: &str, rate: Rate) -> Markup {
    page::figure(name, rate, rate.0)
}

fn score(rate: Option<Rate>) -> Markup {
    rate.map_or_else(|| badge(Tone::Warning, "withheld"), |rate| speed("capacity_bps", rate))
}
