//! What validators use, by the kernel's count, and what they have done, by their own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tollgate_protocol::Endpoint;

use super::node;
use crate::api::{self, Metrics};
use crate::measures::ratio;
use crate::report::Measures;
use crate::usage::{GIB, Usage};

/// Reads a rig's validators. Clones share what has been read.
#[derive(Clone)]
pub struct Meter {
    endpoints: Arc<[Endpoint]>,
    /// Their process ids if they run on this host, with 0 for one that is down.
    pids: Option<Arc<[AtomicU32]>>,
    reading: Arc<Mutex<Reading>>,
}

/// All that has been read so far.
#[derive(Clone, Debug)]
pub struct Reading {
    at: Instant,
    validators: Vec<Validator>,
    peak_cores: f64,
    longest_settling: Duration,
}

#[derive(Clone, Debug, Default)]
struct Validator {
    /// Of its latest process.
    usage: Option<Usage>,
    metrics: Metrics,
    /// Of all its processes.
    cpu_s: f64,
    peak_bytes: u64,
    has_restarted: bool,
}

impl Meter {
    /// Peaks are of the use over this long.
    const PERIOD: Duration = Duration::from_secs(10);

    pub(super) fn new(endpoints: &[Endpoint], is_local: bool) -> Self {
        let reading = Reading {
            at: Instant::now(),
            validators: vec![Validator::default(); endpoints.len()],
            peak_cores: 0.0,
            longest_settling: Duration::ZERO,
        };
        Self {
            endpoints: endpoints.into(),
            pids: is_local.then(|| endpoints.iter().map(|_| AtomicU32::new(0)).collect()),
            reading: Arc::new(Mutex::new(reading)),
        }
    }

    pub(super) fn set_pid(&self, place: usize, pid: Option<u32>) {
        if let Some(pids) = &self.pids {
            pids[place].store(pid.unwrap_or(0), Relaxed);
        }
    }

    /// What each validator that is running has used.
    pub async fn usage(&self) -> Vec<Option<Usage>> {
        match &self.pids {
            Some(pids) => pids.iter().map(|pid| Usage::of(pid.load(Relaxed))).collect(),
            None => join_all(self.endpoints.iter().map(|at| api::get(at, node::USAGE))).await,
        }
    }

    /// Reads them for ever, so that no restart and no epoch is missed.
    pub async fn follow(self) {
        loop {
            tokio::time::sleep(Self::PERIOD).await;
            self.read().await;
        }
    }

    /// Reads them once more.
    pub async fn read(&self) -> Reading {
        let at = Instant::now();
        let (usage, metrics) =
            tokio::join!(self.usage(), join_all(self.endpoints.iter().map(api::metrics)));
        let mut reading = self.reading.lock();
        if at > reading.at {
            reading.add(at, usage, metrics);
        }
        reading.clone()
    }
}

impl Reading {
    /// The CPU time of the busiest validator since an earlier reading.
    pub fn cpu_s_since(&self, earlier: &Self) -> f64 {
        self.cpu_s_of_each(earlier).fold(0.0, f64::max)
    }

    /// That of the average validator.
    pub fn mean_cpu_s_since(&self, earlier: &Self) -> f64 {
        self.all_cpu_s_since(earlier) / self.validators.len() as f64
    }

    /// That of all validators together.
    pub fn all_cpu_s_since(&self, earlier: &Self) -> f64 {
        self.cpu_s_of_each(earlier).sum()
    }

    /// How much a counter has risen since then, on all validators together. A restart loses what one had counted.
    pub fn count_since(&self, earlier: &Self, counter: &str) -> f64 {
        let rise = |(now, before): (&Validator, &Validator)| {
            (now.metrics.get(counter) - before.metrics.get(counter)).max(0.0)
        };
        self.validators.iter().zip(&earlier.validators).map(rise).sum()
    }

    /// How many notes have been issued or spent. The ledger keeps a nullifier for each for ever.
    pub fn nullifiers(&self) -> f64 {
        let kept = |Validator { metrics, .. }: &Validator| {
            metrics.get("nullifiers") + metrics.get("flushed_nullifiers")
        };
        self.validators.iter().map(kept).fold(0.0, f64::max)
    }

    /// The receipts in the log beyond those that were claimed, as a share of those. A validator that has
    /// restarted runs some blocks twice and skips others, so it cannot tell.
    pub fn logged_twice_share(&self, claimed: f64) -> Option<f64> {
        let steady = self.validators.iter().filter(|validator| !validator.has_restarted);
        let logged = steady.map(|validator| validator.metrics.get("receipts_total"));
        ratio((logged.reduce(f64::max)? - claimed).max(0.0), claimed)
    }

    /// Adds the measures that every kind of run gives, for the time since an earlier reading.
    pub fn report(&self, earlier: &Self, measures: &mut Measures) {
        let lasted_s = (self.at - earlier.at).as_secs_f64();
        let peak_bytes = self.validators.iter().map(|validator| validator.peak_bytes).max();
        let requests = self.count_since(earlier, "replies_total");
        let paid_requests = self.count_since(earlier, "paid_requests_total");
        let settling = Some(self.longest_settling).filter(|took| !took.is_zero());
        let count = |counter| self.count_since(earlier, counter);
        let written = |validator: &Validator| validator.usage.map_or(0, |it| it.written_bytes);
        let pairs = self.validators.iter().zip(&earlier.validators);
        let written: u64 =
            pairs.map(|(now, then)| written(now).saturating_sub(written(then))).sum();
        let written = (written > 0).then_some(written as f64);
        let kept = count("batch_bytes_total");
        measures.set("written_over_kept", written.and_then(|written| ratio(written, kept)));
        measures.set("batch_bytes", ratio(kept, count("batches_total")));
        measures
            .set("vouched_share", ratio(count("vouched_batches_total"), count("batches_total")));
        measures.set("validator_cores", ratio(self.cpu_s_since(earlier), lasted_s));
        measures.set("validator_rss_gib", peak_bytes.map(|bytes| bytes as f64 / GIB));
        measures.set("requests_per_s", ratio(requests, lasted_s));
        measures.set("proof_of_work_share", ratio(paid_requests, requests));
        measures.set("settling_block_max_s", settling.map(|took| took.as_secs_f64()));
    }

    /// The most cores that a validator has used from one [regular](Meter::follow) reading to the next.
    pub fn peak_cores(&self) -> f64 {
        self.peak_cores
    }

    fn cpu_s_of_each(&self, earlier: &Self) -> impl Iterator<Item = f64> {
        let pairs = self.validators.iter().zip(&earlier.validators);
        pairs.map(|(now, before)| now.cpu_s - before.cpu_s)
    }

    fn add(&mut self, at: Instant, usage: Vec<Option<Usage>>, metrics: Vec<Option<Metrics>>) {
        self.at = at;
        for (validator, usage) in self.validators.iter_mut().zip(usage) {
            let Some(usage) = usage else { continue };
            let before = validator.usage.replace(usage);
            let before_s = before.map_or(0.0, |before| before.cpu_s);
            let is_new = usage.cpu_s < before_s;
            let used_s = if is_new { usage.cpu_s } else { usage.cpu_s - before_s };
            validator.cpu_s += used_s;
            validator.has_restarted |= is_new;
            validator.peak_bytes = validator.peak_bytes.max(usage.peak_bytes);
            // A validator may have missed readings, so the span is its own.
            let span = Duration::from_millis(before.map_or(0, |it| usage.at.ms_since(it.at)));
            if span >= Meter::PERIOD / 2 {
                self.peak_cores = self.peak_cores.max(used_s / span.as_secs_f64());
            }
        }
        for (validator, metrics) in self.validators.iter_mut().zip(metrics) {
            let Some(metrics) = metrics else { continue };
            let settling = Duration::from_micros(metrics.get("settling_block_microseconds") as u64);
            self.longest_settling = self.longest_settling.max(settling);
            validator.metrics = metrics;
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Timestamp;

    use super::*;

    fn unread(validators: usize) -> Reading {
        Reading {
            at: Instant::now(),
            validators: vec![Validator::default(); validators],
            peak_cores: 0.0,
            longest_settling: Duration::ZERO,
        }
    }

    fn used_by(second: u64, cpu_s: f64) -> Option<Usage> {
        let at = Timestamp(1_000 * second);
        Some(Usage { at, bytes: 0, peak_bytes: 0, cpu_s, written_bytes: 0 })
    }

    #[test]
    fn what_a_validator_used_while_it_missed_readings_is_no_peak() {
        let mut reading = unread(1);
        for usage in [used_by(10, 1.0), None, None, used_by(42, 225.0)] {
            reading.add(reading.at + Meter::PERIOD, vec![usage], vec![None]);
        }
        assert_eq!(reading.peak_cores(), 7.0);
    }

    #[test]
    fn a_restart_loses_no_cpu_time_and_its_replayed_receipts_are_not_counted_as_logged_twice() {
        let start = unread(2);
        let used = |cpu_s| used_by(0, cpu_s);
        let ran =
            |count| Some(Metrics::parse(&format!("tollgate_validator_receipts_total {count}")));
        let mut reading = start.clone();
        reading.add(start.at + Meter::PERIOD, vec![used(9.0), used(1.0)], vec![ran(50), ran(50)]);
        let at = start.at + 2 * Meter::PERIOD;
        reading.add(at, vec![used(3.0), used(2.0)], vec![ran(170), ran(125)]);
        assert_eq!(reading.cpu_s_since(&start), 12.0);
        assert_eq!(reading.logged_twice_share(100.0), Some(0.25));
    }
}
