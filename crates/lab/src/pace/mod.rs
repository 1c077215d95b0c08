//! Whether one ledger keeps up with a large network: a multiplied trace, on virtual time.
//!
//! The ledger is the real one, at full size and over an hour old, so its idle channels are in files. Only its own
//! work is timed: finding what a block needs from disk, and executing that block. No signature is checked. Each
//! epoch's rows must show exactly what the traffic signed for, and the money must add up.

mod costs;
mod timeline;

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, ensure};
use tollgate_ledger::{Block, Event, Executed, Settlement};
use tollgate_protocol::{Checked, Timestamp, TxResult, Verified, Version};

use self::costs::Costs;
use self::timeline::{Timeline, Took};
use crate::measures::ratio;
use crate::report::Report;
use crate::scenario::Targets;
use crate::stored_ledger::StoredLedger;
use crate::traffic::{self, BLOCK_MS, FIRST_EPOCH, Scale, Traffic};
use crate::usage::{GIB, Usage};

/// One block in so many is split by kind of work, to time each.
const BLOCKS_TO_A_SAMPLE: u64 = 16;
const HOUR_MS: u64 = 3_600_000;

/// What to feed the ledger.
#[derive(Clone, Debug, clap::Args)]
pub struct Pace {
    #[command(flatten)]
    scale: Scale,
    /// How many epochs of traffic to run. From 3 hours on, the report says how memory has grown since the second.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1000))]
    epochs: u64,
    /// The protocol version whose rules the ledger follows.
    #[arg(long, default_value_t = Version::NEWEST.0, value_parser = clap::value_parser!(u8).range(i64::from(Version::OLDEST.0)..=i64::from(Version::NEWEST.0)))]
    rules: u8,
    /// Where the report, `epochs.csv` and the idle channels' files go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

struct Run {
    stored: StoredLedger,
    /// As a validator has for its ledger.
    pool: rayon::ThreadPool,
    traffic: Traffic,
    timeline: Timeline,
    costs: Costs,
    report: Report,
    table: File,
    /// The ledger's resident memory as each epoch settled.
    resident_gib: Vec<f64>,
}

impl Pace {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let traffic = Traffic::new(&self.scale)?;
        let params = traffic.params();
        let epoch_ms = params.epoch_ms;
        fs::create_dir_all(&self.out)
            .with_context(|| format!("cannot make {}", self.out.display()))?;
        let folder = tempfile::tempdir_in(&self.out)?;
        let (network, mut stored) = StoredLedger::found(
            params,
            Version(self.rules),
            Vec::new(),
            folder.path(),
            |preload| traffic.fill(preload),
        )?;
        traffic::age(&mut stored.ledger, Timestamp(0));
        stored.begin_snapshot();
        stored.end_snapshot()?;
        ensure!(
            stored.ledger.has_flushed_channels(),
            "no channel has gone to disk in the first hour"
        );

        let mut table = File::create(self.out.join("epochs.csv"))?;
        writeln!(
            table,
            "epoch,channels,idle_channels,accounts,archived,resident_gib,files_gib,settle_wait_s"
        )?;
        let mut run = Run {
            stored,
            pool: tollgate_engine::ledger_pool(),
            traffic,
            timeline: Timeline::new(epoch_ms),
            costs: Costs::default(),
            report: Report::default(),
            table,
            resident_gib: Vec::new(),
        };
        let zero = FIRST_EPOCH.0 * epoch_ms;
        let mut ms = run.stored.ledger.checkpoint().context("it has run")?.time.0 - zero;
        while (run.resident_gib.len() as u64) < self.epochs && run.report.violations.is_empty() {
            let transactions = run.traffic.block(&network, &run.stored.ledger, ms..ms + BLOCK_MS);
            ms += BLOCK_MS;
            let is_calm = (epoch_ms / 4..epoch_ms * 19 / 20).contains(&(ms % epoch_ms));
            if is_calm && (ms / BLOCK_MS).is_multiple_of(BLOCKS_TO_A_SAMPLE) {
                run.sample(Timestamp(zero + ms), transactions)?;
            } else {
                run.block(Timestamp(zero + ms), &transactions)?;
            }
            if ms % epoch_ms == epoch_ms / 4 {
                run.stored.begin_snapshot();
            } else if ms % epoch_ms == epoch_ms / 2 {
                run.report.measures.set("snapshot_gib", run.stored.end_snapshot()? as f64 / GIB);
            }
        }
        run.measure((HOUR_MS / epoch_ms) as usize);
        run.report.conclude(&Targets::default(), &self.out)
    }
}

impl Run {
    /// Executes a block, checks what came of it, and does the chores that it has left.
    fn block(
        &mut self,
        time: Timestamp,
        transactions: &[Verified<Checked>],
    ) -> anyhow::Result<Took> {
        let (executed, took) = self.execute(time, transactions)?;
        let is_refusal = |result: &&TxResult| match result {
            TxResult::Saved { refused, .. } => !refused.is_empty(),
            result => matches!(result, TxResult::Refused(_)),
        };
        if let Some(result) =
            executed.outcomes.iter().map(|outcome| &outcome.result).find(is_refusal)
        {
            self.report.violations.push(format!("a good transaction was answered {result:?}"));
        }
        let settlement = executed.events.into_iter().find_map(|event| match event {
            Event::Settled(settlement) => Some(settlement),
            _ => None,
        });
        let wait_s = self.timeline.add_block(time, took, transactions, settlement.is_some());
        if let Some((settlement, wait_s)) = settlement.zip(wait_s) {
            self.check(&settlement);
            self.record(&settlement, wait_s)?;
        }
        while let Some(chore) = self.stored.ledger.next_chore() {
            let began = Instant::now();
            chore.run();
            self.timeline.add_chore(began.elapsed());
        }
        Ok(took)
    }

    /// Executes a block's transactions as one block for each kind of work.
    fn sample(
        &mut self,
        time: Timestamp,
        transactions: Vec<Verified<Checked>>,
    ) -> anyhow::Result<()> {
        let (_, empty) = self.execute(time, &[])?;
        for (kind, transactions) in costs::by_kind(transactions) {
            let took = self.block(time, &transactions)?;
            self.costs.add(kind, &transactions, took.all().saturating_sub(empty.all()));
        }
        Ok(())
    }

    fn execute(
        &mut self,
        time: Timestamp,
        transactions: &[Verified<Checked>],
    ) -> anyhow::Result<(Executed, Took)> {
        let height = self.stored.ledger.checkpoint().map_or(0, |tip| tip.height) + 1;
        let began = Instant::now();
        let stored = &mut self.stored;
        let results = self.pool.install(|| stored.look_up(transactions))?;
        let looking_up = began.elapsed();
        let block = Block { height, time, drained: true, transactions };
        let executed = self.pool.install(|| stored.ledger.execute_with(&block, results));
        Ok((executed, Took { looking_up, executing: began.elapsed() - looking_up }))
    }

    fn check(&mut self, Settlement { summary, payouts, .. }: &Settlement) {
        let ledger = &self.stored.ledger;
        self.traffic.books.count_rows(payouts);
        self.report.violations.extend(self.traffic.books.violation());
        if summary.supply.total() != ledger.issued() {
            self.report
                .violations
                .push(format!("money is not conserved in epoch {}", summary.epoch));
        }
    }

    fn record(&mut self, settlement: &Settlement, wait_s: f64) -> anyhow::Result<()> {
        let counts = self.stored.ledger.record_counts();
        let usage = Usage::of(std::process::id()).context("cannot read the memory used")?;
        let resident_gib = usage.bytes.saturating_sub(self.traffic.bytes()) as f64 / GIB;
        let files_gib = self.stored.file_bytes() as f64 / GIB;
        self.resident_gib.push(resident_gib);
        let rows = &settlement.payouts;
        let paid = rows.iter().filter(|row| row.paid_bytes.0 > 0).count();
        let measures = &mut self.report.measures;
        measures.set("paid_share", ratio(paid as f64, rows.len() as f64));
        measures.set("channels", counts.channels as f64);
        measures.set("idle_channels", counts.idle_channels as f64);
        measures.set("idle_files_gib", files_gib);
        measures.raise("ledger_rss_gib", Some(resident_gib));
        let epoch = settlement.summary.epoch;
        write!(
            self.table,
            "{epoch},{},{},{},{},",
            counts.channels, counts.idle_channels, counts.accounts, counts.archived
        )?;
        Ok(writeln!(self.table, "{resident_gib:.3},{files_gib:.3},{wait_s:.3}")?)
    }

    fn measure(&mut self, epochs_in_an_hour: usize) {
        let measures = &mut self.report.measures;
        self.timeline.report(measures);
        self.costs.report(measures);
        // Sweeps are hourly, so whole hours are compared.
        let hours = self.resident_gib.chunks_exact(epochs_in_an_hour);
        if let [_, second, .., last] =
            Vec::from_iter(hours.map(|hour| hour.iter().sum::<f64>()))[..]
        {
            measures.set("ledger_rss_growth", ratio(last - second, second));
        }
    }
}
