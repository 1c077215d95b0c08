//! A witness's page, metrics and JSON.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Html;
use axum::routing::get;
use axum::{Json, Router};
use tollgate_web::chart::{Series, time_chart};
use tollgate_web::page::{self, Tone, badge, exact, html, section, text, tiles};

use crate::witness::Shared;

pub fn routes(witness: Arc<Shared>) -> Router {
    let watched = witness.clone();
    let health = move || watched.view().problem.map_or(Ok(()), Err);
    let common = tollgate_web::common_routes(witness.status.metrics(), health);
    let status = async |witness: State<Arc<Shared>>| Json(witness.view());
    Router::new()
        .route("/", get(home))
        .route("/v1/status", get(status))
        .with_state(witness)
        .merge(common)
}

async fn home(witness: State<Arc<Shared>>) -> Html<String> {
    let view = witness.view();
    let status = match view.problem {
        Some(_) => badge(Tone::Bad, "not cosigning"),
        None => badge(Tone::Good, "cosigning"),
    };
    let (minutes, heads) = witness.status.by_minute();
    let body = html! {
        @if let Some(problem) = &view.problem {
            (page::notice(Tone::Bad, problem, "Keep this witness's data folder as it is, and ask the validators' operators."))
        }
        (tiles([
            ("Block", view.height.map_or_else(|| text("…"), |height| exact("height", height)), view.time_ms.map_or_else(|| text("none yet"), page::time)),
            ("Copies", exact("restorable_blocks", view.restorable_blocks), text("blocks that it could give back")),
            ("Validators", exact("validators", view.validators as u64), html! { "answer witness " (page::id(view.id)) }),
        ]))
        (section(
            "Cosignatures",
            "Validators certify nothing until more than two thirds of the witnesses have cosigned its block.",
            time_chart(&minutes, &[Series::bars("heads a minute", heads)], |count| count.to_string()),
        ))
    };
    page::page("witness", witness.uplink.network(), status, body)
}
