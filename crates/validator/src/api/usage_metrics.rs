//! What the relays carry and earn, for Prometheus: just now, and in the last settled epoch.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::api::history::RecentTotals;
use crate::validator::Validator;

pub struct UsageMetrics(pub Arc<Validator>, pub RecentTotals);

impl Collector for UsageMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Self(validator, history) = self;
        let now = validator.usage.totals();
        let mut gauges = vec![(
            "blocked_relays",
            "Relays that say that users cannot reach them",
            validator.blocking.table().len() as u64,
        )];
        if let Some(now) = &now {
            gauges.extend([
                (
                    "user_traffic_bps",
                    "What relays say that they carry for users now",
                    now.traffic_bps.0,
                ),
                ("relays_with_users", "Relays that say so", now.relays_with_users),
            ]);
        }
        if let Some(last) = history.newest() {
            gauges.extend([
                (
                    "epoch_carried_bytes",
                    "Carried for users in the last settled epoch",
                    last.carried.0,
                ),
                ("epoch_probe_bytes", "Carried for probers in it", last.probes.0),
                ("epoch_paid_bytes", "Paid for in it", last.paid.0),
                ("epoch_held_bytes", "Still waiting for cap after it", last.held.0),
                ("epoch_pay", "The money that relays got in it, after the fee", last.pay.0),
                ("epoch_relays", "Relays that had a row in it", last.relays as u64),
                ("scored_relays", "Those that had a score", last.scored as u64),
                ("idle_relays", "Those of which users took under 1% of that", last.idle as u64),
                ("capacity_bps", "The sum of the scores", last.capacity.0),
            ]);
        }
        let gauge = |value: u64| ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX));
        for (name, help, value) in gauges {
            gauge(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        let help = "Addresses that used a relay directly in its last epoch, rounded up and summed over relays";
        let mut family = encoder.encode_descriptor("users", help, None, MetricType::Gauge)?;
        for (country, count) in now.into_iter().flat_map(|now| now.users) {
            gauge(count).encode(family.encode_family(&[("country", country.to_string())])?)?;
        }
        Ok(())
    }
}

impl fmt::Debug for UsageMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("UsageMetrics")
    }
}
