//! What a mirror tells its operator. It has a port of its own, since the public one must not say what it is.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Json;
use axum::routing::get;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tollgate_app::output::Output;
use tollgate_app::{api_address, status};
use tollgate_relay::Countries;
use tollgate_uplink::Uplink;

/// Between questions to the ledger, and for each answer.
const CHECK: Duration = Duration::from_secs(15);
const PROBLEM: &str = "no validator answers this mirror, so it can help no user";
/// Names the record of its address, as another node's key does.
const NAME: &str = "mirror";

type UsersByCountry = Family<[(&'static str, String); 1], Gauge>;

#[derive(Serialize, Deserialize)]
struct Status {
    reaches_ledger: bool,
}

/// Serves `/health`, `/metrics` and `/v1/status` until the runtime ends.
pub fn serve(
    api: SocketAddr,
    data: &Path,
    uplink: Uplink,
    countries: Option<Arc<Countries>>,
) -> anyhow::Result<()> {
    let listener = tollgate_web::listen(api)?;
    api_address::record(&data.join(NAME), data, listener.local_addr().ok());
    let gauge = Gauge::<i64>::default();
    let mut registry = Registry::with_prefix("tollgate_mirror");
    registry.register(
        "reaches_ledger",
        "Whether a validator answered its last check",
        gauge.clone(),
    );
    if let Some(countries) = countries {
        let users = UsersByCountry::default();
        registry.register(
            "users",
            "Addresses that asked in the last epoch, rounded up",
            users.clone(),
        );
        tokio::spawn(follow_users(countries, users));
    }
    let read = gauge.clone();
    let status = move || Status { reaches_ledger: read.get() == 1 };
    let checked = status.clone();
    let health = move || checked().reaches_ledger.then_some(()).ok_or_else(|| PROBLEM.to_owned());
    let routes = tollgate_web::common_routes(registry, health)
        .route("/v1/status", get(async move || Json(status())));
    tokio::spawn(tollgate_web::serve(listener, routes, Default::default()));
    tokio::spawn(async move {
        loop {
            gauge.set(matches!(timeout(CHECK, uplink.tip()).await, Ok(Ok(_))).into());
            sleep(CHECK).await;
        }
    });
    Ok(())
}

async fn follow_users(countries: Arc<Countries>, users: UsersByCountry) {
    let mut shown = Vec::new();
    loop {
        sleep(Duration::from_secs(1)).await;
        let counts = countries.last_epoch(Instant::now());
        if counts != shown {
            users.clear();
            for (country, count) in &counts {
                users.get_or_create(&[("country", country.to_string())]).set((*count).into());
            }
            shown = counts;
        }
    }
}

/// `tollgate status`, for the mirror that has this data folder.
pub async fn show(data: &Path, output: Output) -> anyhow::Result<()> {
    let api = api_address::candidates(&data.join(NAME), data, None).into_iter().next();
    let api = api.context("this mirror serves no status; start it with --api 127.0.0.1:8085")?;
    let asked = status::ask::<Status>(api, "/v1/status").await;
    let status =
        asked.with_context(|| format!("no mirror answers at {api}; start it with --api"))?;
    let state = if status.reaches_ledger { "forwarding" } else { PROBLEM };
    output.show(&status, format!("mirror  {state}"))
}
