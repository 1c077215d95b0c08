//! The [`Overview`], for Prometheus.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::Overview;
use crate::overview::Sources;

pub(super) fn registry(relay: &Arc<Sources>) -> Registry {
    let mut registry = Registry::with_prefix("tollgate_relay");
    registry.register_collector(Box::new(Metrics(relay.clone())));
    registry
}

struct Metrics(Arc<Sources>);

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let overview = Overview::of(&self.0);
        let statement = overview.statement;
        for (name, help, value) in [
            ("carried_bytes", "Payload carried", statement.carried_bytes.0),
            ("saved_bytes", "Payload that the ledger has acknowledged", statement.saved_bytes.0),
            ("probe_bytes", "Payload that was probes", statement.probe_bytes.0),
            ("paid_bytes", "Payload paid for", statement.paid_bytes.0),
            ("earned", "Money paid out, after the fee", statement.earned.0),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(value).encode(metric)?;
        }
        for (name, help, value) in [
            (
                "healthy",
                "1 if the relay is listed and hears the ledger",
                overview.health().is_ok().into(),
            ),
            (
                "blocked",
                "Whether users say that they cannot reach it",
                overview.blocked.is_some().into(),
            ),
            (
                "resting",
                "1 if it takes no users, as its owner has asked",
                overview.resting.is_some().into(),
            ),
            ("clients", "Connections with a channel", overview.clients as u64),
            ("unpaid_connections", "Connections without one", overview.unpaid_connections as u64),
            ("streams", "Open streams", overview.streams as u64),
            ("unsaved_bytes", "Signed for and not yet acknowledged", statement.unsaved_bytes.0),
            ("held_bytes", "Saved and waiting for cap", statement.held_bytes.0),
            ("kept", "Money paid out, less what went back to probers", statement.kept.0),
            ("month_bytes", "Carried in this calendar month", overview.month_bytes.0),
            ("claim_bps", "The speed that the relay claims", overview.claim_bps.0),
            ("score_bps", "Its score, or 0 if withheld", overview.score_bps.unwrap_or_default().0),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(metric)?;
        }
        Ok(())
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Metrics")
    }
}
