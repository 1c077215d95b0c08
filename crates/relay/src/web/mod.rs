//! What a relay serves to its operator.
//!
//! | `GET` | Answer |
//! | --- | --- |
//! | `/` | The page |
//! | `/v1/status` | An [`Overview`] |
//! | `/v1/epochs` | The [`EpochRecord`](crate::EpochRecord)s of the last week, oldest first |
//! | `/metrics`, `/health` | As on every node |

mod metrics;
mod page;

use std::sync::Arc;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};

pub use self::page::Dashboard;
use crate::Overview;
use crate::overview::Sources;

type Relay = State<Arc<Sources>>;

pub(crate) fn routes(relay: &Arc<Sources>) -> Router {
    let checked = relay.clone();
    Router::new()
        .route("/", get(async |relay: Relay| page::render(&relay)))
        .route("/v1/status", get(async |relay: Relay| Json(Overview::of(&relay))))
        .route(
            "/v1/epochs",
            get(async |relay: Relay| Json(relay.earnings.accounts.lock().epochs().clone())),
        )
        .with_state(relay.clone())
        .merge(tollgate_web::common_routes(metrics::registry(relay), move || {
            Overview::of(&checked).health()
        }))
}
