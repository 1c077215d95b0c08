//! What a client serves to its user: a page, metrics, a health check and JSON.

mod page;

use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tollgate_wallet::Wallet;

use crate::error::ConnectError;
use crate::path::Paths;
use crate::status::Status;

/// What the pages are made from.
struct Sources {
    paths: Arc<Paths>,
    wallet: Wallet,
}

impl Sources {
    fn status(&self) -> Status {
        self.paths.status(&self.wallet)
    }
}

pub(crate) fn routes(paths: Arc<Paths>, wallet: Wallet) -> Router {
    type Client = State<Arc<Sources>>;
    let sources = Arc::new(Sources { paths, wallet });
    let mut registry = Registry::with_prefix("tollgate_client");
    registry.register_collector(Box::new(Metrics(sources.clone())));
    let watched = sources.clone();
    let health = move || match watched.status() {
        status if status.ready => Ok(()),
        status => Err(status.trouble.unwrap_or_else(|| ConnectError::NoRelay.to_string())),
    };
    let page = async |State(client): Client| {
        client.wallet.refresh_later();
        page::render(&client.status(), &client.wallet)
    };
    Router::new()
        .route("/", get(page))
        .route("/v1/status", get(async |State(client): Client| Json(client.status())))
        .route("/v1/channels", get(async |State(client): Client| Json(client.wallet.channels())))
        .with_state(sources)
        .merge(tollgate_web::common_routes(registry, health))
}

struct Metrics(Arc<Sources>);

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let status = self.0.status();
        let channels = self.0.wallet.channels();
        let streams: usize = status.paths.iter().map(|path| path.streams).sum();
        let open = channels.iter().filter(|channel| channel.open).count();
        for (name, help, value) in [
            ("ready", "Whether a connection could be made at once.", status.ready.into()),
            ("credit_bytes", "All of the wallet's credit.", status.balance.total().0),
            (
                "prepaid_bytes",
                "The part of it that is in open channels.",
                status.balance.channels.0,
            ),
            ("channels", "Open channels.", open as u64),
            ("paths", "Paths that are up.", status.paths.len() as u64),
            ("streams", "Connections being carried.", streams as u64),
            ("known_relays", "Relays whose addresses are known.", status.known_relays as u64),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        for (name, help, value) in [
            ("signed_bytes", "Bytes paid for.", self.0.wallet.signed_since_opening().0),
            ("connections", "Connections asked of relays.", status.connections),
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
