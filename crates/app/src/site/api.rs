//! What a client serves to programs: metrics, a health check and JSON.

use std::fmt;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tollgate_client::{ConnectError, Status};
use tollgate_protocol::Urgency;

use super::pac;
use super::state::{Running, Site};

/// The answer to `/v1/status`.
#[derive(serde::Serialize)]
struct FullStatus {
    #[serde(flatten)]
    client: Status,
    tun: bool,
}

pub fn routes(site: Arc<Site>) -> Router {
    let mut registry = Registry::with_prefix("tollgate_client");
    registry.register_collector(Box::new(Metrics(site.clone())));
    let watched = site.clone();
    let health = move || match watched.client.get().ok_or(Site::NOT_JOINED)?.status() {
        Status { went_back: Some(loss), .. } => Err(loss.to_string()),
        Status { rivals: Some(rivals), .. } => Err(rivals.to_string()),
        Status { upgrade: Some(notice), .. } if notice.urgency == Urgency::Overdue => {
            Err(notice.to_string())
        }
        status if status.ready => Ok(()),
        status => Err(status.trouble.unwrap_or_else(|| ConnectError::NoRelay.to_string())),
    };
    let status = async |State(site): State<Arc<Site>>, Running(client)| {
        client.wallet().review().await;
        let status = client.status();
        let is_whole = status.balance.is_some();
        let status = FullStatus { client: status, tun: site.tun.setting().enabled };
        (if is_whole { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(status))
    };
    Router::new()
        .route(pac::PATH, get(pac::serve))
        .route("/v1/status", get(status))
        .route(
            "/v1/channels",
            get(async |Running(client)| Json(client.wallet().channels_once_saved().await)),
        )
        .with_state(site)
        .merge(tollgate_web::common_routes(registry, health))
}

/// A resting client knows nothing of its relays, so whatever says whether it is connected has it dial them first.
pub async fn check_paths(State(site): State<Arc<Site>>, request: Request, next: Next) -> Response {
    let is_status = matches!(request.uri().path(), "/" | "/v1/status" | "/health" | "/metrics");
    if let Some(client) = site.client.get().filter(|_| is_status) {
        client.check_paths().await;
    }
    next.run(request).await
}

struct Metrics(Arc<Site>);

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(client) = self.0.client.get() else { return Ok(()) };
        let status = client.status();
        let channels = client.wallet().channels();
        let streams: usize = status.paths.iter().map(|path| path.streams).sum();
        let open = channels.iter().filter(|channel| channel.open).count();
        let credit = status.balance.into_iter().flat_map(|balance| {
            [
                ("credit_bytes", "The most credit that the wallet has.", balance.total().0),
                ("prepaid_bytes", "The part of it that is in open channels.", balance.channels.0),
            ]
        });
        for (name, help, value) in credit.chain([
            ("ready", "Whether a connection could be made at once.", status.ready.into()),
            ("channels", "Open channels.", open as u64),
            ("paths", "Paths that are up.", status.paths.len() as u64),
            ("streams", "Connections being carried.", streams as u64),
            ("known_relays", "Relays whose addresses are known.", status.known_relays as u64),
        ]) {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        for (name, help, value) in [
            ("signed_bytes", "Bytes paid for.", client.wallet().signed_since_opening().0),
            ("connections", "Connections that applications have asked for.", status.connections),
            ("failed_connections", "Connections given up on.", status.failed_connections),
            ("departures", "Relays that failed or were left.", status.departures),
        ] {
            let mut counter = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            counter
                .encode_counter::<prometheus_client::encoding::NoLabelSet, _, u64>(&value, None)?;
        }
        Ok(())
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Metrics")
    }
}
