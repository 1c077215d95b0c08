//! Whether one validator and one witness keep up with a large network, at the cost of one machine.
//!
//! Both are real, each in a process of its own. A stand-in holds the other validators' keys, and replays the
//! signed end of an epoch on schedule. The validator gets its share of that as requests. The network is over an
//! hour old, so its idle channels are on disk. Afterwards each relay must have been credited exactly what its
//! channels signed for. `docs/spec/scenarios.md` lists what is left out.

mod backlog;
mod peers;
mod requests;
mod schedule;
mod stage;
mod witness;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep};
use tollgate_engine::wire::Topic;
use tollgate_protocol::Timestamp;

use self::peers::Peers;
use self::requests::Requests;
use self::schedule::Schedule;
use self::stage::Stage;
use self::witness::WitnessProcess;
pub use self::witness::serve_witness;
use crate::cores::{self, Cores};
use crate::libc_shim::{self, true_time};
use crate::measures::ratio;
use crate::report::Report;
use crate::rig::{Keys, Paths, Rig};
use crate::scenario::Targets;
use crate::traffic::{self, PEAK_MS, Scale};
use crate::usage::{GIB, Usage};

/// The real validator's place.
const REAL: usize = 0;
/// How long the validator may go without executing anything of what waits.
const STALL: Duration = Duration::from_secs(120);

/// What to put one validator through.
#[derive(Clone, Debug, clap::Args)]
pub struct Solo {
    #[command(flatten)]
    scale: Scale,
    /// How much of the epoch's end to replay.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How long traffic goes on after the end.
    #[arg(long, default_value_t = 10)]
    after_s: u64,
    /// Multiplies the traffic until the end, and not the network's size. With more than the validator can carry,
    /// `recovery_s` says how long its backlog then lasted.
    #[arg(long, default_value_t = 1.0)]
    surge: f64,
    /// Keeps the network's past and the signed replay here, or takes them from here for up to a day.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Other surges to sign for when those are made, as in `1.5,2`.
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires = "keep")]
    later_surges: Vec<f64>,
    /// Another build of `tollgate-lab`, whose validator is tested instead of this one's.
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// How many validators there are, the real one included.
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u16).range(4..=64))]
    validators: u16,
    /// How many witnesses there are, the real one included.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..))]
    witnesses: u16,
    /// The round trip between validators, and from a relay or a user to a validator.
    #[arg(long, default_value_t = 200)]
    validator_rtt_ms: u64,
    /// The round trip between a witness and a validator. The default is that between validators.
    #[arg(long)]
    witness_rtt_ms: Option<u64>,
    /// The validator's cores, as in `0-7`. A node that is given none shares the rest with the stand-in.
    #[arg(long, value_name = "LIST")]
    validator_cpus: Option<Cores>,
    /// The same for the witness.
    #[arg(long, value_name = "LIST")]
    witness_cpus: Option<Cores>,
    /// Where the report, the logs and both nodes' data go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Solo {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        for surge in [&self.surge].into_iter().chain(&self.later_surges) {
            ensure!((0.01..=100.0).contains(surge), "a surge must be from 0.01 to 100");
        }
        let left_over =
            Cores::allowed()?.without(self.validator_cpus.iter().chain(&self.witness_cpus))?;
        let Stage { mut rig, keys, schedule, mut books } = self.stage()?;
        rig.program.clone_from(&self.program);

        left_over.enter()?;
        let mut paths = Paths::uniform(&rig.endpoints, self.round_trip(), None);
        paths.asks_at_once = true;
        cores::with(self.validator_cpus.as_ref(), || rig.start(REAL, &paths))??;
        let mut witness =
            cores::with(self.witness_cpus.as_ref(), || WitnessProcess::start(&self, &rig))??;
        let runtime = tokio::runtime::Runtime::new()?;
        let mut report = Report::default();
        let outcome = runtime.block_on(async {
            let requests =
                self.act(&mut rig, &keys, &mut witness, schedule, &books, &mut report).await?;
            eprintln!("reading back what each relay has been credited");
            tokio::time::timeout(5 * STALL, requests.read_back(&mut books))
                .await
                .context("the validator does not answer")?
        });
        runtime.shutdown_background();
        outcome?;
        report.violations.extend(books.violation());
        report.conclude(&Targets::default(), &self.out)
    }

    fn round_trip(&self) -> Duration {
        Duration::from_millis(self.validator_rtt_ms)
    }

    /// Replays the schedule, and waits until all of it is executed and paid for.
    async fn act(
        &self,
        rig: &mut Rig,
        keys: &Keys,
        witness: &mut WitnessProcess,
        schedule: Schedule,
        books: &traffic::Books,
        report: &mut Report,
    ) -> anyhow::Result<Arc<Requests>> {
        let Schedule { start, end, own, others, receipts, peak_receipts } = schedule;
        eprintln!("starting");
        until(rig, witness, async |rig| rig.status_within(REAL, STALL).await)
            .await
            .context("the validator did not start")?;
        let peers = Peers::start(rig, keys, self.round_trip() / 2, end, others)?;
        let ready = until(rig, witness, async |rig| {
            let status = rig.status_within(REAL, STALL).await?;
            let cosigners = status.witnesses.iter().filter(|witness| witness.height > Some(0));
            (status.caught_up && cosigners.count() == usize::from(self.witnesses))
                .then_some(status.time_ms)
        });
        let now = ready.await.context("the log did not start")?.plus_ms(1_000);
        libc_shim::set_host_behind_ns(now.ms_since(true_time()) as i64 * 1_000_000);
        rig.correct_clocks();
        if now > start {
            report.void(format!("the log was ready {} ms late", now.ms_since(start)));
        }
        let requests = Requests::new(rig, self.round_trip(), end);
        tokio::spawn(peers.clone().seal());
        let relays =
            books.relays().filter(|(_, number)| number % usize::from(self.validators) == REAL);
        let asked =
            tokio::spawn(requests.clone().make(own, relays.map(|(relay, _)| relay).collect()));

        sleep_until(start).await;
        eprintln!("replaying");
        let began = Instant::now();
        let pids = [witness.pid(), std::process::id()];
        let usage = pids.map(Usage::of);
        let first = rig.meter.read().await;
        let sent_before = peers.messages();
        let meter = rig.meter.clone();
        let peak = tokio::spawn(async move {
            sleep_until(Timestamp(end.0 - PEAK_MS).max(start)).await;
            let (before, began) = (meter.read().await, Instant::now());
            sleep_until(end).await;
            ratio(meter.read().await.cpu_s_since(&before), began.elapsed().as_secs_f64())
        });
        let mut waiting = usize::MAX;
        while waiting > 0 {
            let is_less = async |_: &Rig| {
                let now_waiting = peers.waiting() + usize::from(!asked.is_finished());
                (now_waiting < waiting).then_some(now_waiting)
            };
            let stalled =
                || format!("the replay stalled with {} transactions waiting", peers.waiting());
            waiting = until(rig, witness, is_less).await.with_context(stalled)?;
        }
        let last = rig.meter.read().await;
        let sent = peers.messages();
        let took_s = began.elapsed().as_secs_f64();

        asked.await?.report(report);
        peers.report(report);
        let measures = &mut report.measures;
        last.report(&first, measures);
        measures.set("validator_cores_peak", peak.await?);
        measures
            .set("validator_cpu_us_per_receipt", ratio(last.cpu_s_since(&first) * 1e6, receipts));
        measures.set("receipts", receipts);
        for ((topic, before), after) in Topic::ALL.iter().zip(sent_before).zip(sent) {
            let name = format!("messages_per_s_{topic:?}").to_lowercase();
            measures.set(&name, ratio((after - before) as f64, took_s));
        }
        measures.set(
            "receipts_per_s_peak",
            ratio(peak_receipts, (self.seconds as f64).min(PEAK_MS as f64 / 1e3)),
        );
        let metrics = crate::api::metrics(&rig.endpoints[REAL]).await.unwrap_or_default();
        measures.set("idle_files_gib", metrics.get("idle_channel_bytes") / GIB);
        for ((name, pid), before) in ["witness", "stand_in"].into_iter().zip(pids).zip(usage) {
            let Some((before, after)) = before.zip(Usage::of(pid)) else { continue };
            measures.set(
                &format!("{name}_cores"),
                (after.cpu_s - before.cpu_s) / began.elapsed().as_secs_f64(),
            );
            measures.set(&format!("{name}_rss_gib"), after.peak_bytes as f64 / GIB);
        }
        Ok(requests)
    }
}

/// Asks until there is an answer. It fails if a node ends first, or after [`STALL`].
async fn until<T>(
    rig: &mut Rig,
    witness: &mut WitnessProcess,
    ask: impl AsyncFn(&Rig) -> Option<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + STALL;
    loop {
        if let Some(answer) = ask(rig).await {
            return Ok(answer);
        }
        rig.check()?;
        witness.check()?;
        ensure!(
            Instant::now() < deadline,
            "nothing happened for {STALL:?}; see rig/validator-{REAL}.log"
        );
        sleep(Duration::from_millis(100)).await;
    }
}

async fn sleep_until(time: Timestamp) {
    sleep(Duration::from_millis(time.ms_since(true_time()))).await;
}

fn seconds_since(time: Timestamp) -> f64 {
    true_time().ms_since(time) as f64 / 1e3
}
