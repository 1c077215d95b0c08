//! What making the load costs a host, and whether that host keeps up. If one does not, the run is void.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval};
use tollgate_protocol::Timestamp;

use super::Spawner;
use crate::libc_shim::true_time;
use crate::measures::{quantile, ratio};
use crate::report::Report;
use crate::usage::{GIB, Usage};

/// Watches this host's runtimes and its use of the machine.
pub struct StrainMeter {
    /// How long tasks waited for a thread, sampled evenly over time, and when each was due.
    task_waits_s: Mutex<Vec<(Timestamp, f64)>>,
    /// The same for proofs of work.
    work_waits_s: Mutex<Vec<f64>>,
    usage: Mutex<Vec<(Instant, Usage)>>,
}

/// What one host's meter found.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// The share of its work that began too late.
    pub late_share: f64,
    /// The share of the time for which proofs of work waited too long.
    late_work_share: f64,
    lag_p99_s: f64,
    /// The 90th percentile in the seconds around an epoch's end, at the worst end.
    end_lag_s: f64,
    cores: f64,
    peak_cores: f64,
    bytes: u64,
}

impl StrainMeter {
    const WAIT_SAMPLING: Duration = Duration::from_millis(50);
    const USAGE_SAMPLING: Duration = Duration::from_secs(10);

    pub fn start(spawner: &Spawner) -> Arc<Self> {
        let meter = Arc::new(Self {
            task_waits_s: Mutex::default(),
            work_waits_s: Mutex::default(),
            usage: Mutex::default(),
        });
        for runtime in 0..spawner.runtimes() {
            spawner.spawn(runtime, meter.clone().time_tasks());
            spawner.spawn(runtime, meter.clone().time_work());
        }
        tokio::spawn(meter.clone().follow_usage());
        meter
    }

    /// What it has found, in a run whose epochs ended at these times.
    pub fn read(&self, ends: &[Timestamp]) -> Strain {
        let late_share = |waits_s: &[f64]| {
            let late = waits_s.iter().filter(|&&wait_s| wait_s > Strain::TOO_LATE.as_secs_f64());
            ratio(late.count() as f64, waits_s.len() as f64).unwrap_or(0.0)
        };
        let cores = |samples: &[(Instant, Usage)]| {
            let (began, before) = samples.first()?;
            let (ended, after) = samples.last()?;
            ratio(after.cpu_s - before.cpu_s, (*ended - *began).as_secs_f64())
        };
        let usage = self.usage.lock();
        let timed_waits_s = self.task_waits_s.lock();
        let task_waits_s = Vec::from_iter(timed_waits_s.iter().map(|&(_, wait_s)| wait_s));
        Strain {
            late_share: late_share(&task_waits_s),
            late_work_share: late_share(&self.work_waits_s.lock()),
            lag_p99_s: quantile(&task_waits_s, 0.99).unwrap_or(0.0),
            end_lag_s: end_lag_s(&timed_waits_s, ends),
            cores: cores(&usage).unwrap_or(0.0),
            peak_cores: usage.windows(2).filter_map(cores).fold(0.0, f64::max),
            bytes: usage.iter().map(|(_, used)| used.bytes).max().unwrap_or(0),
        }
    }

    async fn time_tasks(self: Arc<Self>) {
        let mut ticks = interval(Self::WAIT_SAMPLING);
        loop {
            let wait = ticks.tick().await.elapsed();
            let due = Timestamp(true_time().0.saturating_sub(wait.as_millis() as u64));
            self.task_waits_s.lock().push((due, wait.as_secs_f64()));
        }
    }

    async fn time_work(self: Arc<Self>) {
        let mut ticks = interval(Self::WAIT_SAMPLING);
        loop {
            let due = ticks.tick().await;
            let meter = self.clone();
            let note = move || meter.work_waits_s.lock().push(due.elapsed().as_secs_f64());
            tokio::task::spawn_blocking(note);
        }
    }

    async fn follow_usage(self: Arc<Self>) {
        loop {
            let used = Usage::of(std::process::id());
            self.usage.lock().extend(used.map(|used| (Instant::now(), used)));
            tokio::time::sleep(Self::USAGE_SAMPLING).await;
        }
    }
}

/// A payout's wait is decided in a few seconds, which are too few to show in a whole run's share of late work.
fn end_lag_s(waits_s: &[(Timestamp, f64)], ends: &[Timestamp]) -> f64 {
    const BEFORE_MS: u64 = 5_000;
    const AFTER_MS: u64 = 3_000;
    let lag_s = |end: &Timestamp| {
        let around = Timestamp(end.0.saturating_sub(BEFORE_MS))..end.plus_ms(AFTER_MS);
        let near = waits_s.iter().filter(|(due, _)| around.contains(due));
        quantile(&Vec::from_iter(near.map(|&(_, wait_s)| wait_s)), 0.9)
    };
    ends.iter().filter_map(lag_s).fold(0.0, f64::max)
}

impl Strain {
    pub const TOO_LATE: Duration = Duration::from_secs(1);
    const MAX_LATE_SHARE: f64 = 0.01;
    /// A last claim waits for a thread several times, and has only 1 s to reach a validator.
    const MAX_END_LAG_S: f64 = 0.25;

    /// Adds what the generators used to a report, and voids it if any one of them fell behind.
    pub fn report(hosts: &[Self], report: &mut Report) {
        let most = |figure: fn(&Self) -> f64| hosts.iter().map(figure).reduce(f64::max);
        let measures = &mut report.measures;
        measures.set("generator_cores", hosts.iter().map(|host| host.cores).sum::<f64>());
        measures.set("generator_host_peak_cores", most(|host| host.peak_cores));
        measures.set("generator_host_rss_gib", most(|host| host.bytes as f64 / GIB));
        measures.set("generator_lag_p99_s", most(|host| host.lag_p99_s));
        measures.set("generator_end_lag_s", most(|host| host.end_lag_s));
        measures.set("generator_late_share", most(|host| host.late_share));
        for (place, host) in hosts.iter().enumerate() {
            let shares = [(host.late_share, "work"), (host.late_work_share, "proofs of work")];
            if let Some((share, what)) = shares.iter().find(|late| late.0 > Self::MAX_LATE_SHARE) {
                let percent = 100.0 * share;
                report.void(format!(
                    "the generator fell behind on host {place}, for {percent:.1}% of its {what}"
                ));
            } else if host.end_lag_s > Self::MAX_END_LAG_S {
                let lag_s = host.end_lag_s;
                report.void(format!(
                    "the generator was {lag_s:.2} s behind on host {place}, around an epoch's end"
                ));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_host_that_falls_behind_voids_the_run_however_many_keep_up() {
        let mut hosts = [Strain::default(); 40];
        let mut report = Report::default();
        Strain::report(&hosts, &mut report);
        assert_eq!(report.not_run, [""; 0]);
        hosts[7].late_share = 0.02;
        Strain::report(&hosts, &mut report);
        assert_eq!(
            report.not_run,
            ["the run is void: the generator fell behind on host 7, for 2.0% of its work"]
        );
    }

    #[test]
    fn a_host_that_is_behind_for_2_s_of_an_hour_voids_the_run_only_if_that_is_at_an_end() {
        let end = Timestamp(1_200_000);
        let voids = |behind_from: u64| {
            let wait_s =
                |ms| if (behind_from..behind_from + 2_000).contains(&ms) { 1.5 } else { 0.0 };
            let waits_s =
                (0..3_600_000).step_by(50).map(|ms| (Timestamp(ms), wait_s(ms))).collect();
            let meter = StrainMeter {
                task_waits_s: Mutex::new(waits_s),
                work_waits_s: Mutex::default(),
                usage: Mutex::default(),
            };
            let mut report = Report::default();
            Strain::report(&[meter.read(&[Timestamp(600_000), end])], &mut report);
            !report.not_run.is_empty()
        };
        assert_eq!([voids(end.0 - 1_000), voids(end.0 - 60_000)], [true, false]);
    }
}
