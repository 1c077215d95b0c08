//! An epoch's last seconds, with a whole committee of real validators and witnesses on one machine, in slow motion.
//!
//! Relays run the real claimer and users the real wallet, so late answers bring whatever work they really would.
//! All clocks are slowed until each validator has the cores that it is meant to have. Afterwards each relay must
//! have been credited exactly what its users signed. `docs/spec/scenarios.md` lists what is left out.

mod books;
mod relay;
mod stage;
mod traffic;
mod users;
mod watch;

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::time::sleep;
use tollgate_protocol::{Endpoint, Epoch, Timestamp};
use tollgate_uplink::Uplink;

use self::relay::Relay;
use self::stage::Stage;
use self::users::Users;
use self::watch::{Sample, Watch};
use crate::cores::{self, Cores};
use crate::generator::{Receipts, RelayConnections, Runtimes, Spawner, Strain, StrainMeter};
use crate::libc_shim::{self, SlowMotion, true_time};
use crate::measures::quantile;
use crate::report::Report;
use crate::rig::{Connections, Paths, Rig, RoundTrip};
use crate::scenario::Targets;

/// The one whose end is run.
const EPOCH: Epoch = Epoch(1);
const DRIFTWAY_RELAYS: f64 = 40_000.0;
/// Between three regions, to which validators, witnesses and relays are each dealt in turn.
const RTT_MS: [[u64; 3]; 3] = [[20, 80, 140], [80, 20, 200], [140, 200, 20]];
const SYNC_MS: f64 = 2.0;
/// A halt begins so long before the end is due.
const HALT_LEAD_MS: i64 = 3_000;
/// Until the load begins, validators need only this part of their cores, so the clock is slowed less.
const CALM_SHARE: f64 = 0.5;
const SAMPLING_MS: u64 = 500;

/// What to put a committee through.
#[derive(Clone, Debug, clap::Args)]
pub struct Ending {
    /// How many times Driftway's relays and users there are.
    #[arg(long, default_value_t = 1.0)]
    multiple: f64,
    /// The cores that each validator has. The default is what a rented host of 8 cores has for each fifth of its
    /// load, so the run stands for five times `--multiple`.
    #[arg(long, default_value_t = 0.75)]
    cores: f64,
    /// How many validators there are.
    #[arg(long, default_value_t = 31)]
    validators: usize,
    /// So many of them are killed just before the load begins.
    #[arg(long, default_value_t = 0)]
    dead: usize,
    /// How many witnesses cosign their log.
    #[arg(long, default_value_t = 7)]
    witnesses: usize,
    /// Channels that users replace in a second, for each multiple.
    #[arg(long, default_value_t = 1400)]
    openings_per_s: u32,
    /// What users sign a receipt for.
    #[arg(long, default_value = "megabyte")]
    receipts: Receipts,
    /// Whether relays make the handshakes that connections of their own would take.
    #[arg(long, default_value = "own")]
    connections: RelayConnections,
    /// Cuts the regions' validators off from each other for this long, from 3 s before the end is due.
    #[arg(long, value_parser = clap::value_parser!(u64).range(10..=3_600))]
    halt_s: Option<u64>,
    /// How long before the end relays have all started, and keep the ledger's time.
    #[arg(long, default_value_t = 62, value_parser = clap::value_parser!(u64).range(..=300))]
    lead_s: u64,
    /// How long before the end the load begins.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(4..=80))]
    before_s: u64,
    /// How long after the end, or the halt, to give up.
    #[arg(long, default_value_t = 90)]
    after_s: u64,
    /// The cores that the validators share, as in `4-7`. The default is up to 3 in 8, and the lab keeps to the rest.
    #[arg(long, value_name = "LIST")]
    validator_cpus: Option<Cores>,
    /// Where the report, the logs and the validators' data go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Ending {
    /// Runs it, writes the report, and prints the result last.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        ensure!((1e-4..=20.0).contains(&self.multiple), "--multiple must be from 0.0001 to 20");
        ensure!((0.01..=64.0).contains(&self.cores), "--cores must be from 0.01 to 64");
        ensure!((4..=64).contains(&self.validators), "--validators must be from 4 to 64");
        ensure!(self.dead <= (self.validators - 1) / 3, "--dead would leave no quorum");
        ensure!(self.lead_s > self.before_s, "--lead-s must be more than --before-s");
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
        let allowed = Cores::allowed()?;
        let shared = self.validator_cpus.clone().unwrap_or_else(|| {
            let count = (allowed.0.len() * 3 / 8).min(self.all_cores() as usize).max(1);
            Cores(allowed.0.iter().rev().take(count).copied().collect())
        });
        let left_over = allowed.without([&shared].into_iter())?;
        let factor = self.all_cores() / shared.0.len() as f64;

        eprintln!("founding");
        let mut stage = self.stage()?;
        let clock = stage.rig.slow_motion()?;
        clock.slow_by((factor * CALM_SHARE).max(factor.min(1.0)));
        for place in 0..self.validators {
            stage.rig.inject_fault(place, |condition| condition.sync_ms = SYNC_MS);
            let paths = paths(&stage.rig.endpoints, place, false);
            cores::with(Some(&shared), || stage.rig.start(place, &paths))??;
        }
        left_over.enter()?;
        let runtime = tokio::runtime::Runtime::new()?;
        let runtimes = Runtimes::new()?;
        let mut report = Report::default();
        let outcome =
            runtime.block_on(self.act(&mut stage, &runtimes.spawner(), clock, factor, &mut report));
        runtime.shutdown_background();
        drop((runtimes, stage));
        outcome?;
        let code = report.conclude(&Targets::default(), &self.out)?;
        println!("{}", watch::result_line(&report));
        Ok(code)
    }

    async fn act(
        &self,
        stage: &mut Stage,
        spawner: &Spawner,
        clock: &SlowMotion,
        factor: f64,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let connections = Connections::unrecorded(&stage.rig);
        self.start_log(stage, &connections, spawner).await?;
        let end = stage.end;
        let load_begins = Timestamp(end.0 - self.before_s * 1_000);
        let relays = self.start_relays(stage, &connections, spawner, load_begins);
        let users = self.start_users(stage, &relays, spawner, load_begins);
        let rig = &mut stage.rig;

        sleep_until(Timestamp(load_begins.0 - 2_000)).await;
        let is_on_time = rig.ready().await?.epoch_ends_ms == end;
        ensure!(is_on_time, "the log stalled before the load began; is the machine busy?");
        (0..self.dead).for_each(|count| rig.kill(3 * count + count % 3));
        clock.slow_by(factor);
        eprintln!("a second now takes {factor:.1}");
        sleep_until(load_begins).await;
        let strain = StrainMeter::start(spawner);
        let live = (self.validators - self.dead) as f64;
        let watch = Watch { meter: rig.meter.clone(), connections, relays, live, end };
        println!("{}", Watch::HEADINGS);
        let first = watch.sample().await;
        let mut last = first.clone();
        let at = |ms| Timestamp(end.0.saturating_add_signed(ms));
        let halt = self.halt_ms().map(|halt| at(halt.start)..at(halt.end));
        if let Some(halt) = &halt {
            follow(&watch, rig, &mut last, halt.start).await?;
            watch.report_work("running_", &first, &last, report);
            shape(rig, true);
            follow(&watch, rig, &mut last, Timestamp(halt.start.0.midpoint(halt.end.0))).await?;
            let halfway = last.clone();
            follow(&watch, rig, &mut last, halt.end).await?;
            shape(rig, false);
            watch.report_work("halted_", &halfway, &last, report);
        }
        let healed = halt.map(|halt| halt.end);
        follow(&watch, rig, &mut last, healed.unwrap_or(end).plus_ms(self.after_s * 1_000)).await?;

        watch.report_work("", &first, &last, report);
        watch.report_payouts(healed, report);
        report.measures.set("opening_p99_s", quantile(&users.waits_s(), 0.99));
        // A halt postpones the end to shortly before the payout.
        let ended = if healed.is_some() { Timestamp(last.at.0 - 3_000) } else { end };
        Strain::report(&[strain.read(&[ended])], report);
        Ok(())
    }

    /// Starts the witnesses, waits for the log to run, and puts all clocks on to its time.
    async fn start_log(
        &self,
        Stage { rig, keys, end, .. }: &mut Stage,
        connections: &Connections,
        spawner: &Spawner,
    ) -> anyhow::Result<()> {
        eprintln!("starting");
        let uplink = |witness| connections.own_uplink(&reach(witness));
        spawner
            .run_witnesses(|| keys.witnesses(self.witnesses).start(&rig.network_file(), uplink))?;
        let status = rig.ready().await?;
        let now = status.time_ms.plus_ms(2_000);
        libc_shim::set_host_behind_ns(now.ms_since(true_time()) as i64 * 1_000_000);
        rig.correct_clocks();
        let left_s = end.ms_since(now) / 1_000;
        eprintln!("the log runs, {left_s} s before the end");
        ensure!(left_s > self.before_s + 2, "the log was not ready in time; raise --lead-s");
        Ok(())
    }

    /// They start one after another, in the time that is left before the lead.
    fn start_relays(
        &self,
        stage: &mut Stage,
        connections: &Connections,
        spawner: &Spawner,
        load_begins: Timestamp,
    ) -> Arc<[Arc<Relay>]> {
        let spare_ms = stage.end.ms_since(true_time().plus_ms(self.lead_s * 1_000));
        let start = |(index, (key, books))| {
            let routes = connections.relay_routes(index, &reach(index), self.connections);
            let uplink = Uplink::new(stage.rig.network.clone(), routes);
            let relay = Relay::new(key, uplink, books, load_begins);
            let running = relay.clone();
            spawner.spawn(index, async move {
                sleep(Duration::from_millis(rand::random_range(0..=spare_ms.max(1_000)))).await;
                running.run().await;
            });
            relay
        };
        std::mem::take(&mut stage.relays).into_iter().enumerate().map(start).collect()
    }

    /// Wallets start over most of the time before the load, since a start costs as much as several channels.
    fn start_users(
        &self,
        stage: &Stage,
        relays: &Arc<[Arc<Relay>]>,
        spawner: &Spawner,
        load_begins: Timestamp,
    ) -> Arc<Users> {
        let users = Users::new(relays.clone());
        let spread_ms = load_begins.ms_since(true_time()) * 9 / 10;
        for wallet in 0..self.wallets() {
            let running = users.clone().run_wallet(stage.keys.of("wallet", wallet), load_begins);
            spawner.spawn(wallet, async move {
                sleep(Duration::from_millis(rand::random_range(0..=spread_ms))).await;
                running.await;
            });
        }
        users
    }

    fn relays(&self) -> usize {
        (self.multiple * DRIFTWAY_RELAYS) as usize
    }

    fn wallets(&self) -> usize {
        let per_s = self.multiple * f64::from(self.openings_per_s);
        (per_s * users::REPLACEMENT_MS as f64 / 1e3).ceil() as usize
    }

    fn all_cores(&self) -> f64 {
        self.cores * (self.validators - self.dead) as f64
    }

    /// How long before the end the log begins. Validators connect and certify the past, and then relays start.
    fn validators_start_ms(&self) -> u64 {
        self.lead_s * 1_000 + 10_000 + 300 * self.validators as u64 + self.relays() as u64 / 5
    }

    /// When it begins and heals, counted from when the end is due.
    fn halt_ms(&self) -> Option<Range<i64>> {
        self.halt_s.map(|length_s| -HALT_LEAD_MS..length_s as i64 * 1_000 - HALT_LEAD_MS)
    }
}

/// Prints a row for each sample, until some time or until every relay is paid.
async fn follow(
    watch: &Watch,
    rig: &mut Rig,
    last: &mut Sample,
    until: Timestamp,
) -> anyhow::Result<()> {
    while last.at < until && last.paid < watch.relays.len() {
        sleep_until(last.at.plus_ms(SAMPLING_MS).min(until)).await;
        rig.check()?;
        let sample = watch.sample().await;
        println!("{}", watch.row(last, &sample));
        *last = sample;
    }
    Ok(())
}

/// Cuts the regions' validators off from each other, or joins them again.
fn shape(rig: &mut Rig, is_parted: bool) {
    for place in 0..rig.endpoints.len() {
        rig.shape(place, &paths(&rig.endpoints, place, is_parted));
    }
}

fn paths(validators: &[Endpoint], from: usize, is_parted: bool) -> Paths {
    let path = |(to, validator): (usize, &Endpoint)| {
        let is_open = !is_parted || from % RTT_MS.len() == to % RTT_MS.len();
        (validator.id, is_open.then(|| round_trip(from, to) / 2))
    };
    Paths { delays: validators.iter().enumerate().map(path).collect(), mbps: None }
}

fn reach(node: usize) -> RoundTrip {
    Arc::new(move |place| Some(round_trip(node, place)))
}

fn round_trip(from: usize, to: usize) -> Duration {
    Duration::from_millis(RTT_MS[from % RTT_MS.len()][to % RTT_MS.len()])
}

async fn sleep_until(time: Timestamp) {
    sleep(Duration::from_millis(time.ms_since(true_time()))).await;
}
