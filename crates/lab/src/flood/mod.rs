//! The worst moment that settlement can have: every channel's receipt arrives as an epoch ends.
//!
//! The receipts are signed beforehand. At the epoch's end every relay starts to submit its own, in
//! full transactions, as a real relay sends them; it verifies each acknowledgement, and then
//! its payout. Afterwards every channel is read back, and every relay's rows must add up to exactly
//! what its channels signed.

mod workload;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::StreamExt;
use indicatif::ProgressBar;
use tokio::time::Instant;
use tollgate_checker::{Reader, Recorder};
use tollgate_protocol::{ByteCount, Epoch, Params, Timestamp, Transaction, TxResult};
use tollgate_relay::submit_claims;
use tollgate_uplink::Uplink;

use self::workload::{Workload, verify_us};
use crate::generator::Runtimes;
use crate::measures::quantile;
use crate::report::Report;
use crate::rig::{Connections, GenesisSpec, Paths, Placement, Rig, RoundTrip, retry};
use crate::scenario::Targets;
use crate::witnesses::WitnessKeys;

/// What to flood with.
#[derive(Clone, Debug, clap::Args)]
pub struct Flood {
    /// How many channels are open.
    #[arg(long)]
    channels: usize,
    /// How many relays they lead to. Some have a hundred times as many as others.
    #[arg(long)]
    relays: usize,
    /// How many receipts to send, by default one for each channel. With more, channels get several,
    /// out of order, as from relays that never compact; with fewer, some channels stay idle.
    #[arg(long)]
    receipts: Option<usize>,
    /// How many validators to start on this host.
    #[arg(long, default_value_t = 4)]
    validators: usize,
    /// How many witnesses cosign their log, in this process.
    #[arg(long, default_value_t = 0)]
    witnesses: usize,
    /// The epoch's length. It must leave the validators time to start.
    #[arg(long, default_value_t = 30)]
    epoch_s: u64,
    /// A round trip to add between validators.
    #[arg(long, default_value_t = 0)]
    validator_rtt_ms: u64,
    /// A round trip to add between a witness and a validator. The default is that between validators.
    #[arg(long)]
    witness_rtt_ms: Option<u64>,
    /// Where the report and the logs go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    placement: Placement,
}

/// How one relay fared.
struct RelayOutcome {
    acknowledged: Instant,
    paid: Instant,
    /// The last epoch in which a receipt of its was saved.
    epoch: Epoch,
    refused: usize,
}

impl Flood {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        ensure!(self.channels > 0 && self.relays > 0, "a flood needs channels and relays");
        let keys = self.placement.keys();
        let epoch_ms = self.epoch_s * 1000;
        // The epoch is short so that it ends soon, but has the grace of a real one.
        let Params { grace_ms, max_grace_ms, .. } = Params::for_epoch_ms(600_000);
        let max_grace_ms = max_grace_ms.min(epoch_ms.saturating_sub(1));
        let params = Params { grace_ms, max_grace_ms, ..Params::for_epoch_ms(epoch_ms) };
        let workload = Workload::new(&keys, self.channels, self.relays, self.receipts);
        let genesis_spec =
            GenesisSpec { params, validators: self.validators, accounts: Vec::new() };
        let mut rig = Rig::found(&self.out, &self.placement, &keys, genesis_spec, |preload| {
            workload.fill(preload)
        })?;
        let witnesses = keys.witnesses(self.witnesses);
        rig.appoint(&witnesses)?;
        let paths =
            Paths::uniform(&rig.endpoints, Duration::from_millis(self.validator_rtt_ms), None);
        if let Some(place) = self.placement.serve {
            drop(workload);
            rig.start(place, &paths)?;
            return rig.attend();
        }
        let witness_rtt_ms = self.witness_rtt_ms.unwrap_or(self.validator_rtt_ms);
        let mut report = Report::default();
        report.measures.set("verify_us_per_receipt", verify_us(rig.network.id()));
        tokio::runtime::Runtime::new()?.block_on(flood(
            &mut rig,
            &paths,
            &workload,
            &witnesses,
            Duration::from_millis(witness_rtt_ms),
            &mut report,
        ))?;
        report.conclude(&Targets::default(), &self.out)
    }
}

async fn flood(
    rig: &mut Rig,
    paths: &Paths,
    workload: &Workload,
    witnesses: &WitnessKeys,
    witness_rtt: Duration,
    report: &mut Report,
) -> anyhow::Result<()> {
    let recorder = Recorder::in_memory();
    let claims = workload.sign(rig.network.id(), &recorder);
    (0..rig.endpoints.len()).try_for_each(|place| rig.start(place, paths))?;
    let unrecorded = Connections::unrecorded(rig);
    let reach: RoundTrip = Arc::new(move |_| Some(witness_rtt));
    // On the relays' runtime, each step of a witness would queue behind all of their tasks.
    let runtimes = Runtimes::new()?;
    let start = || witnesses.start(&rig.network_file(), |_| unrecorded.own_uplink(&reach));
    runtimes.spawner().run_witnesses(start)?;
    rig.ready().await?;
    let connections = Connections::to(rig, &recorder);
    let observer = connections.uplink(0);
    let progress = ProgressBar::new(workload.receipts() as u64);
    let release = next_end(&observer, &recorder).await?;
    // Validators put a relay in their slow queue if it has more on its way than its channels explain.
    let in_flight = if workload.is_compact() { tollgate_relay::CLAIMS_IN_FLIGHT } else { 1 };
    let mut relays = tokio::task::JoinSet::new();
    for (index, claims) in claims.into_iter().enumerate().filter(|(_, batches)| !batches.is_empty())
    {
        relays.spawn(relay(
            connections.uplink(index),
            claims,
            in_flight,
            release,
            progress.clone(),
        ));
    }
    tokio::time::sleep_until(release - Duration::from_millis(200)).await;
    let before = rig.meter.read().await;
    let outcomes = tokio::select! {
        outcomes = relays.join_all() => outcomes.into_iter().collect::<anyhow::Result<Vec<_>>>()?,
        failure = watch(rig, &progress) => return Err(failure),
    };
    let after = rig.meter.read().await;
    progress.finish_and_clear();

    let measures = &mut report.measures;
    let receipts = workload.receipts() as f64;
    let since = |moment: Instant| (moment - release).as_secs_f64();
    let drained_s = outcomes.iter().map(|outcome| since(outcome.acknowledged)).reduce(f64::max);
    let waits: Vec<_> = outcomes.iter().map(|outcome| since(outcome.paid)).collect();
    eprintln!("saved in {:.2} s; reading every channel back", drained_s.unwrap_or(0.0));
    measures.set("backlog_s", drained_s);
    measures.set("receipts_per_s", drained_s.map(|seconds| receipts / seconds));
    measures.set("payout_wait_p99_s", quantile(&waits, 0.99));
    measures.set("payout_wait_max_s", quantile(&waits, 1.0));
    measures.set("validator_cpu_us_per_receipt", after.cpu_s_since(&before) * 1e6 / receipts);
    measures.set("logged_twice_share", after.logged_twice_share(receipts));
    after.report(&before, measures);

    let refused: usize = outcomes.iter().map(|outcome| outcome.refused).sum();
    report
        .violations
        .extend((refused > 0).then(|| format!("{refused} good receipts were refused")));
    let mut signed = workload.owed();
    for epoch in (0..=outcomes.iter().map(|outcome| outcome.epoch.0).max().unwrap_or(0)).map(Epoch)
    {
        for row in retry(|| observer.payouts(epoch)).await?.0 {
            signed.entry(row.relay).or_default().1 += row.signed_bytes;
        }
    }
    let wrong = signed.iter().filter(|(_, (due, rows))| due != rows).take(10);
    report.violations.extend(wrong.map(|(relay, (ByteCount(due), ByteCount(rows)))| {
        format!("{relay}'s channels signed for {due} bytes, and its rows show {rows}")
    }));
    Reader::new(rig.network.clone(), rig.endpoints.clone(), recorder.clone()).sweep().await?;
    report.violations.extend(recorder.check(&rig.network)?.iter().map(ToString::to_string));
    rig.check()
}

/// The next end of an epoch that leaves time to get ready. The ledger's time is this machine's, or
/// as near as the hosts' clocks are.
async fn next_end(uplink: &Uplink, clock: &Recorder) -> anyhow::Result<Instant> {
    loop {
        let ends: Timestamp = retry(|| uplink.tip()).await?.epoch_ends;
        let left = Duration::from_millis(ends.ms_since(clock.now()));
        if left > Duration::from_secs(3) {
            return Ok(Instant::now() + left);
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn relay(
    uplink: Uplink,
    claims: Vec<Transaction>,
    in_flight: usize,
    release: Instant,
    progress: ProgressBar,
) -> anyhow::Result<RelayOutcome> {
    // A relay has a connection to its validator long before an epoch ends.
    retry(|| uplink.tip()).await?;
    tokio::time::sleep_until(release).await;
    let mut id = None;
    let mut last = Epoch(0);
    let mut refusals = 0;
    let submit = |transaction: Transaction| {
        let uplink = uplink.clone();
        async move { (retry(|| submit_claims(&uplink, transaction.clone())).await, transaction) }
    };
    let mut answers = futures::stream::iter(claims).map(submit).buffer_unordered(in_flight);
    while let Some((answer, transaction)) = answers.next().await {
        if let (TxResult::Saved { epoch, refused, .. }, Transaction::Claims(sent)) =
            (answer?.result, transaction)
        {
            id = Some(sent.signer());
            last = last.max(epoch);
            refusals += refused.len();
            progress.inc(sent.unverified().receipts.len() as u64);
        }
    }
    let id = id.context("claims were answered as something else")?;
    let acknowledged = Instant::now();
    let patient =
        uplink.with_hedge_delay(Duration::from_millis(uplink.network().params().grace_ms + 700));
    retry(|| patient.payout(last, id)).await?;
    Ok(RelayOutcome { acknowledged, paid: Instant::now(), epoch: last, refused: refusals })
}

/// Returns only when a validator has died, or nothing has been acknowledged for two minutes.
async fn watch(rig: &mut Rig, progress: &ProgressBar) -> anyhow::Error {
    let mut saved = 0;
    let mut since = Instant::now();
    while since.elapsed() < Duration::from_secs(120) {
        if let Err(failure) = rig.check() {
            return failure;
        }
        if std::mem::replace(&mut saved, progress.position()) != saved {
            since = Instant::now();
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    anyhow::anyhow!("the flood stalled with {saved} receipts acknowledged")
}
