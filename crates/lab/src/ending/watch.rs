//! Follows a run while it is under load, and says what came of it.

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tollgate_protocol::Timestamp;

use super::relay::Relay;
use crate::libc_shim::true_time;
use crate::measures::{quantile, ratio};
use crate::report::Report;
use crate::rig::{Connections, Meter, Reading};

pub struct Watch {
    pub meter: Meter,
    pub connections: Connections,
    pub relays: Arc<[Arc<Relay>]>,
    /// How many validators run.
    pub live: f64,
    /// When the epoch was due to end.
    pub end: Timestamp,
}

/// Where things stood at one moment.
#[derive(Clone)]
pub struct Sample {
    pub at: Timestamp,
    validators: Reading,
    handshakes: u64,
    saved: u64,
    pub paid: usize,
}

impl Watch {
    pub const HEADINGS: &str = "Rates are for a second, and the first three for one validator.\n     \
        s  cores  requests  batches  blocks  handshakes   saved    paid";

    pub async fn sample(&self) -> Sample {
        Sample {
            at: true_time(),
            handshakes: self.connections.handshakes(),
            saved: self.relays.iter().map(|relay| relay.saved.load(Relaxed)).sum(),
            paid: self.relays.iter().filter(|relay| relay.paid.get().is_some()).count(),
            validators: self.meter.read().await,
        }
    }

    /// A row under [`Self::HEADINGS`].
    pub fn row(&self, from: &Sample, to: &Sample) -> String {
        let span_s = seconds(from.at, to.at);
        let rate = |counter| self.count(from, to, counter) / span_s;
        format!(
            "{:6.1} {:6.2} {:9.0} {:8.0} {:7.1} {:11.0} {:7.0} {:7}",
            seconds(self.end, to.at),
            self.core_s(from, to) / span_s,
            rate("replies_total"),
            rate("batches_total"),
            rate("height"),
            (to.handshakes - from.handshakes) as f64 / span_s,
            (to.saved - from.saved) as f64 / span_s,
            to.paid,
        )
    }

    /// Reports the work between two samples, with a prefix to each measure's name.
    pub fn report_work(&self, prefix: &str, from: &Sample, to: &Sample, report: &mut Report) {
        let mut set = |name, value| report.measures.set(&format!("{prefix}{name}"), value);
        let core_s = self.core_s(from, to);
        set("validator_core_s", Some(core_s));
        set("validator_cores", ratio(core_s, seconds(from.at, to.at)));
        set("requests", Some(self.count(from, to, "replies_total") * self.live));
        set("handshakes", Some((to.handshakes - from.handshakes) as f64));
        set("receipts", Some((to.saved - from.saved) as f64));
    }

    /// Reports how long relays waited, and any that were not credited what their users signed. Waits count from
    /// when the end was due, even if a stall has postponed it, or else from when a halt `healed`.
    pub fn report_payouts(&self, healed: Option<Timestamp>, report: &mut Report) {
        let paid = Vec::from_iter(self.relays.iter().filter_map(|relay| relay.paid.get()));
        let in_full = paid.iter().filter(|paid| paid.credit.is_eq());
        let mut waits_s =
            Vec::from_iter(in_full.map(|paid| seconds(healed.unwrap_or(self.end), paid.at)));
        waits_s.resize(self.relays.len(), f64::INFINITY);
        for (name, share) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            report.measures.set(&format!("payout_wait_{name}_s"), quantile(&waits_s, share));
        }
        let credited = |credit| paid.iter().filter(|paid| paid.credit == credit).count();
        for (name, count, fault) in [
            ("short", credited(Ordering::Less), "were credited less than their users signed"),
            ("over", credited(Ordering::Greater), "were credited more than their users signed"),
            ("unpaid", self.relays.len() - paid.len(), "had no payout when the run ended"),
        ] {
            report.measures.set(name, count as f64);
            report.violations.extend((count > 0).then(|| format!("{count} relays {fault}")));
        }
    }

    /// The CPU time of the average validator that runs.
    fn core_s(&self, from: &Sample, to: &Sample) -> f64 {
        to.validators.all_cpu_s_since(&from.validators) / self.live
    }

    fn count(&self, from: &Sample, to: &Sample, counter: &str) -> f64 {
        to.validators.count_since(&from.validators, counter) / self.live
    }
}

/// The result on one line. A wait that has no measure never ended.
pub fn result_line(report: &Report) -> String {
    let verdict = match (report.violations.is_empty(), report.not_run.is_empty()) {
        (false, _) => "wrong",
        (true, false) => "void",
        (true, true) => "exact",
    };
    let mut measures = report.measures.0.clone();
    for wait in ["payout_wait_p50_s", "payout_wait_p99_s"] {
        measures.entry(wait.into()).or_insert(f64::INFINITY);
    }
    let show = |(name, value): (&String, &f64)| format!(" {name}={}", (value * 1e2).round() / 1e2);
    format!("RESULT {verdict}{}", String::from_iter(measures.iter().map(show)))
}

fn seconds(from: Timestamp, to: Timestamp) -> f64 {
    (to.0 as f64 - from.0 as f64) / 1e3
}
