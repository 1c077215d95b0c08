//! A validator's [`Status`], for Prometheus: above all, which of the others it has stopped hearing.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use tollgate_protocol::ValidatorId;

use crate::backup;
use crate::validator::{Status, Validator};

pub struct StatusMetrics(pub Arc<Validator>);

impl Collector for StatusMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let status: Status = self.0.status();
        let is_heard = |id: &ValidatorId| *id == status.id || status.reachable.contains(id);
        let unheard = status.committee.iter().filter(|id| !is_heard(id)).count() as i64;
        let faults = status.committee.len().saturating_sub(1) as i64 / 3;
        // A member that is heard may be waiting with an old disk.
        let silent = status.committee.len() as i64 - self.0.engine().status().voters as i64;
        let spare = faults - unheard.max(silent);
        let context = &self.0.context;
        let backup = backup::Position::load(&*context.disk);
        let age_ms = backup.map_or(0, |backup| context.host.now().ms_since(backup.time));
        for (name, help, value) in [
            (
                "healthy",
                "1 if it has caught up and the log is moving",
                status.problem.is_none().into(),
            ),
            ("upgrade_due", "1 if it must be upgraded", status.upgrade.is_some().into()),
            (
                "unreachable_members",
                "Members of the committee that it has not heard lately",
                unheard,
            ),
            ("spare_faults", "How many more may fail before the ledger halts", spare),
            (
                "backup_height",
                "The block of its newest backup, or 0 with none",
                backup.map_or(0, |backup| backup.height as i64),
            ),
            ("backup_age_seconds", "The age of that block", (age_ms / 1000) as i64),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(metric)?;
        }
        let members = status.committee.iter().map(|id| (id.to_string(), u64::from(is_heard(id))));
        let lags = (status.witnesses.iter())
            .map(|witness| (witness.id.to_string(), status.height.saturating_sub(witness.height)));
        for (name, help, label, values) in [
            (
                "member_reachable",
                "1 if it has heard that member lately",
                "member",
                Vec::from_iter(members),
            ),
            (
                "witness_lag_blocks",
                "Blocks that a witness has yet to cosign",
                "witness",
                lags.collect(),
            ),
        ] {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (id, value) in values {
                ConstGauge::new(value).encode(family.encode_family(&[(label, id)])?)?;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for StatusMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StatusMetrics")
    }
}
