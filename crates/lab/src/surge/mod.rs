//! Whether overload ends: real validators get more than they can carry for a while, and then their usual load.
//!
//! Relays and users come at the offered rate whatever the validators do. A relay, like a real one, has one claim on
//! its way, and its next has the newest receipt of each channel. A user asks again until she gives up. Afterwards each
//! relay must have been credited exactly what its channels signed for.

mod relays;
mod users;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tollgate_protocol::Params;

use self::relays::Relays;
use self::users::Users;
use crate::cores::{self, Cores};
use crate::measures::{quantile, ratio};
use crate::report::Report;
use crate::rig::{Connections, GenesisSpec, Paths, Placement, Rig, RoundTrip};
use crate::scenario::Targets;

/// Longer than any run, so that all its claims count in one epoch.
const EPOCH_MS: u64 = 3_600_000;
const TICK: Duration = Duration::from_millis(10);
/// The usual load comes for this long before the surge.
const BEFORE: Duration = Duration::from_secs(10);
/// Of the requests in a blackout's trace. The rest are reads.
const CLAIMS_SHARE: f64 = 0.6;
const OPENINGS_SHARE: f64 = 0.15;
/// Whatever waits longer than this is a backlog.
const BACKLOG_S: f64 = 3.0;
/// If the lab offers its load later than this, it is what limits the run.
const MAX_LATENESS: Duration = Duration::from_secs(2);
const DRAINED_WITHIN: Duration = Duration::from_secs(300);

/// What to overload validators with.
#[derive(Clone, Debug, clap::Args)]
pub struct Surge {
    /// Requests a second in the surge: 60% are claims of 3 receipts, 15% openings and 25% reads.
    #[arg(long)]
    rate: f64,
    /// The same before and after it.
    #[arg(long)]
    usual_rate: f64,
    /// How long the surge lasts.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How long the usual load goes on after it.
    #[arg(long, default_value_t = 45)]
    after_s: u64,
    /// How many relays there are. Each has 70 channels on average, and some have a hundred times as many as others.
    #[arg(long, default_value_t = 10_000)]
    relays: usize,
    /// How many validators to start on this host.
    #[arg(long, default_value_t = 4)]
    validators: usize,
    /// How many witnesses cosign their log, in this process.
    #[arg(long, default_value_t = 4)]
    witnesses: usize,
    /// The round trip between a validator and any other node.
    #[arg(long, default_value_t = 200)]
    rtt_ms: u64,
    /// The cores that the validators share, as in `0-7`. The lab keeps to the rest.
    #[arg(long, value_name = "LIST")]
    validator_cpus: Option<Cores>,
    /// Where the report and the logs go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// When some work came, and when it was answered or given up.
#[derive(Clone, Copy)]
struct Wait {
    came: Instant,
    ended: Instant,
    is_answered: bool,
}

type Waits = Mutex<Vec<Wait>>;

impl Surge {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        ensure!(self.relays > 0 && self.seconds > 0, "a surge needs relays and a length");
        let is_rate = |rate| (1.0..=1e6).contains(&rate);
        ensure!(is_rate(self.rate) && is_rate(self.usual_rate), "a rate is from 1 to 1,000,000");
        ensure!(self.seconds.saturating_add(self.after_s) <= 1_800, "a run lasts at most 1,800 s");
        let left_over = Cores::allowed()?.without(self.validator_cpus.iter())?;
        let placement = Placement::default();
        let keys = placement.keys();
        let relays = Arc::new(Relays::new(&keys, self.relays));
        let users = Arc::new(Users::new(&keys, relays.clone()));
        let params = Params::for_epoch_ms(EPOCH_MS);
        let spec = GenesisSpec { params, validators: self.validators, accounts: Vec::new() };
        let mut rig = Rig::found(&self.out, &placement, &keys, spec, |preload| {
            relays.fill(preload);
            users.fill(preload);
        })?;
        let witnesses = keys.witnesses(self.witnesses);
        rig.appoint(&witnesses)?;
        let round_trip = Duration::from_millis(self.rtt_ms);
        let paths = Paths::uniform(&rig.endpoints, round_trip, None);
        for place in 0..self.validators {
            cores::with(self.validator_cpus.as_ref(), || rig.start(place, &paths))??;
        }
        left_over.enter()?;
        // The load must not hold them up.
        let witnesses_runtime = tokio::runtime::Runtime::new()?;
        let runtime = left_over.runtime()?;
        let mut report = Report::default();
        let outcome = runtime.block_on(async {
            let connections = Connections::unrecorded(&rig);
            let reach: RoundTrip = Arc::new(move |_| Some(round_trip));
            let entered = witnesses_runtime.enter();
            let _witnesses =
                witnesses.start(&rig.network_file(), |_| connections.own_uplink(&reach))?;
            drop(entered);
            rig.ready().await?;
            relays.connect(&rig.network, &connections, &reach);
            self.offer(&mut rig, &relays, &users, &mut report).await?;
            eprintln!("reading back what each relay has been credited");
            let read = timeout(DRAINED_WITHIN, relays.violations()).await;
            report.violations.extend(read.context("the validators do not answer")??);
            report.violations.extend(users.violation());
            rig.check()
        });
        runtime.shutdown_background();
        witnesses_runtime.shutdown_background();
        outcome?;
        report.conclude(&Targets::default(), &self.out)
    }

    async fn offer(
        &self,
        rig: &mut Rig,
        relays: &Arc<Relays>,
        users: &Arc<Users>,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let begins = Instant::now() + BEFORE;
        let surge = begins..begins + Duration::from_secs(self.seconds);
        let ends = surge.end + Duration::from_secs(self.after_s);
        let first = rig.meter.read().await;
        let mut tasks = JoinSet::new();
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
        let mut due = 0.0;
        let lateness = Arc::new(Mutex::new(Duration::ZERO));
        loop {
            let now = ticks.tick().await;
            if now >= ends {
                break;
            }
            // It queues behind the requests that are due.
            let worst = lateness.clone();
            tasks.spawn(async move {
                let mut worst = worst.lock();
                *worst = now.elapsed().max(*worst);
            });
            due +=
                TICK.as_secs_f64() * if surge.contains(&now) { self.rate } else { self.usual_rate };
            while due >= 1.0 {
                due -= 1.0;
                let kind: f64 = rand::random();
                if kind >= CLAIMS_SHARE {
                    tasks.spawn(users.clone().ask(kind < CLAIMS_SHARE + OPENINGS_SHARE, now));
                } else if let Some(relay) = relays.receive(now) {
                    tasks.spawn(relays.clone().claim(relay));
                }
            }
            while tasks.try_join_next().is_some() {}
        }
        let last = rig.meter.read().await;
        let deadline = Instant::now() + DRAINED_WITHIN;
        while !tasks.is_empty() {
            ensure!(Instant::now() < deadline, "{} requests are never answered", tasks.len());
            rig.check()?;
            sleep(10 * TICK).await;
            while tasks.try_join_next().is_some() {}
        }
        let lateness = *lateness.lock();
        report.measures.set("lab_late_max_s", lateness.as_secs_f64());
        if lateness > MAX_LATENESS {
            report.void(format!("the lab fell {lateness:.1?} behind its schedule"));
        }

        let measures = &mut report.measures;
        last.report(&first, measures);
        measures.set("full_windows", last.count_since(&first, "full_windows_total"));
        measures.set("replies", last.count_since(&first, "replies_total"));
        let claimed = relays.receipts_sent() as f64;
        measures.set("logged_twice_share", rig.meter.read().await.logged_twice_share(claimed));
        let mut carried = 0;
        let mut backlog_until = surge.end;
        for (name, waits) in
            [("claim", &relays.waits), ("opening", &users.openings), ("read", &users.reads)]
        {
            let waits = waits.lock();
            let in_surge = Vec::from_iter(waits.iter().filter(|wait| surge.contains(&wait.came)));
            let answered = in_surge.iter().filter(|wait| wait.is_answered).count();
            let seconds = Vec::from_iter(in_surge.iter().map(|wait| wait.seconds()));
            measures.set(&format!("{name}_wait_p50_s"), quantile(&seconds, 0.5));
            measures.set(&format!("{name}_wait_p99_s"), quantile(&seconds, 0.99));
            measures.set(
                &format!("{name}_answered_share"),
                ratio(answered as f64, seconds.len() as f64),
            );
            carried +=
                waits.iter().filter(|it| it.is_answered && surge.contains(&it.ended)).count();
            let late = waits.iter().filter(|wait| wait.seconds() > BACKLOG_S);
            backlog_until = late.map(|wait| wait.ended).fold(backlog_until, Ord::max);
        }
        measures.set("carried_per_s", carried as f64 / self.seconds as f64);
        measures.set("recovery_s", (backlog_until - surge.end).as_secs_f64());
        Ok(())
    }
}

impl Wait {
    fn seconds(&self) -> f64 {
        (self.ended - self.came).as_secs_f64()
    }
}
