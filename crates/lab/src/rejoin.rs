//! A validator loses its disk in a network that has years of notes behind it, and must come back.
//!
//! The network starts from a handover whose nullifiers are made up, all in the present era. That is
//! the worst case, since a validator serves before it has fetched older ones. Among them are some whose
//! keys the run knows, and the returning validator must say that those are spent and that others are not.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use tokio::time::{Instant, sleep};
use tollgate_checker::Recorder;
use tollgate_ledger::{Block, Event, Fingerprint, Ledger, Lookup, Nullifier, Settlement};
use tollgate_protocol::{
    Denomination, Digest, EraNumber, Network, Params, PublicKey, Query, Timestamp, Transaction,
    TxResult,
};
use tollgate_uplink::Uplink;

use crate::api;
use crate::report::Report;
use crate::rig::{GenesisSpec, Paths, Placement, Rig, retry};
use crate::scenario::Targets;
use crate::usage::GIB;

const EPOCH_MS: u64 = 20_000;
/// The made-up nullifiers are in one file, which is not merged again for as many epochs.
const PAST_EPOCHS: usize = 128;
const WIPED: usize = 3;

/// How much there is to fetch, and over what.
#[derive(Clone, Debug, clap::Args)]
pub struct Rejoin {
    /// How many notes have been issued and spent. Each has left two nullifiers.
    #[arg(long, default_value_t = 200_000_000)]
    notes: u64,
    /// The round trip between validators.
    #[arg(long, default_value_t = 140)]
    rtt_ms: u64,
    /// The speed at which each validator can send.
    #[arg(long, default_value_t = 300.0)]
    mbps: f64,
    /// How long it stays away. Within about three minutes its peers prune the start of the log, and it
    /// then needs a snapshot, with the present era's nullifiers, before it answers.
    #[arg(long, default_value_t = 300)]
    down_s: u64,
    /// Where the report and the logs go. It needs 50 bytes for each note while it runs.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Rejoin {
    /// Runs it, and writes the report.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let placement = Placement::default();
        let spec = GenesisSpec {
            params: Params::for_epoch_ms(EPOCH_MS),
            validators: 4,
            accounts: Vec::new(),
        };
        let mut rig = Rig::found(&self.out, &placement, &placement.keys(), spec, |_| ())?;
        let (ledger, past) = run_empty_epochs(&rig.network, &rig.genesis_path())?;
        let nullifiers = self.nullifiers(&rig.network);
        let began = Instant::now();
        let first = rig.data(0);
        rig.go_on_from(ledger, past, nullifiers, None)?;
        let mut report = Report::default();
        report.measures.set("write_s", began.elapsed().as_secs_f64());
        let mut bytes = 0;
        for file in fs::read_dir(first.join("notes"))? {
            let file = file?;
            bytes += file.metadata()?.len();
            for place in 1..rig.endpoints.len() {
                fs::create_dir_all(rig.data(place).join("notes"))?;
                fs::hard_link(file.path(), rig.data(place).join("notes").join(file.file_name()))?;
            }
        }
        report.measures.set("disk_bytes_per_note", bytes as f64 / self.notes as f64);
        tokio::runtime::Runtime::new()?.block_on(self.act(&mut rig, &mut report))?;
        report.conclude(&Targets::default(), &self.out)
    }

    fn nullifiers(&self, network: &Network) -> Vec<Nullifier> {
        let nullifier =
            |fingerprint| Nullifier { fingerprint, denomination: Denomination::LARGEST };
        let made_up =
            |number: u64| nullifier(Fingerprint(Digest::of("nullifier", &number).prefix()));
        let spent = Transaction::check_prevalidated(network, vec![question(0)]);
        let known = Lookup::all(EraNumber::GENESIS, &spent);
        let known = known.into_par_iter().map(|lookup| nullifier(lookup.fingerprint));
        let mut all: Vec<_> = (0..2 * self.notes as usize)
            .into_par_iter()
            .map(|number| made_up(number as u64))
            .chain(known)
            .collect();
        all.par_sort_unstable();
        all
    }

    async fn act(&self, rig: &mut Rig, report: &mut Report) -> anyhow::Result<()> {
        let paths =
            Paths::uniform(&rig.endpoints, Duration::from_millis(self.rtt_ms), Some(self.mbps));
        for place in 0..rig.endpoints.len() {
            rig.start(place, &paths)?;
        }
        rig.ready().await?;
        rig.kill(WIPED);
        fs::remove_dir_all(rig.data(WIPED))?;
        sleep(Duration::from_secs(self.down_s)).await;

        let began = Instant::now();
        rig.start(WIPED, &paths)?;
        let mut answered = None;
        loop {
            rig.check()?;
            ensure!(began.elapsed() < Duration::from_secs(3600), "the validator never came back");
            if let Some(status) =
                api::status(&rig.endpoints[WIPED]).await.filter(|status| status.caught_up)
            {
                answered.get_or_insert(began.elapsed());
                if !status.backfilling {
                    break;
                }
            }
            sleep(Duration::from_millis(200)).await;
        }
        report.measures.set("rejoin_s", answered.map(|time| time.as_secs_f64()));
        report.measures.set("backfill_s", began.elapsed().as_secs_f64());
        let usage = rig.usage().await[WIPED].context("the validator is gone")?;
        report.measures.set("validator_rss_gib", usage.peak_bytes as f64 / GIB);

        // With another one down, no proof comes unless the returning validator has the same answers.
        rig.kill(0);
        let uplink = Uplink::direct(rig.network.clone(), &rig.endpoints[WIPED..], None);
        for (series, are_spent) in [(0, true), (1, false)] {
            let question = question(series);
            let answer = retry(|| uplink.submit(question.clone())).await?.result;
            if answer != TxResult::Notes(vec![are_spent; Transaction::MAX_ITEMS]) {
                report
                    .violations
                    .push(format!("of notes that are spent ({are_spent}) it said otherwise"));
            }
        }
        Ok(())
    }
}

/// Asks whether a series of notes are spent. Those of series 0 are.
fn question(series: u8) -> Transaction {
    let serial = |number| {
        (EraNumber::GENESIS.into(), PublicKey(Digest::of("note", &(series, number as u64)).0))
    };
    Transaction::query(Query::Notes((0..Transaction::MAX_ITEMS).map(serial).collect()))
}

/// The ledger after [`PAST_EPOCHS`] that ended just now, and those epochs.
fn run_empty_epochs(
    network: &Network,
    genesis: &Path,
) -> anyhow::Result<(Ledger, Vec<Settlement>)> {
    let mut ledger = Ledger::inherit(network, File::open(genesis)?)?;
    let began = Recorder::in_memory().now().0 - (PAST_EPOCHS as u64 + 1) * EPOCH_MS;
    let mut settled = Vec::new();
    let mut height = 0;
    while settled.len() < PAST_EPOCHS {
        height += 1;
        let time = Timestamp(began + height * 250);
        let block = Block { height, time, drained: true, transactions: &[] };
        for event in ledger.execute(&block).events {
            if let Event::Settled(settlement) = event {
                settled.push(*settlement);
            }
        }
    }
    Ok((ledger, settled))
}
