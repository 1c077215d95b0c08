//! The lab's command line.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail};
use clap::Parser;
use tollgate_lab::attack::Censor;
use tollgate_lab::coordinator::Hosts;
use tollgate_lab::crowd::Crowd;
use tollgate_lab::ending::Ending;
use tollgate_lab::flood::Flood;
use tollgate_lab::pace::Pace;
use tollgate_lab::rejoin::Rejoin;
use tollgate_lab::rig::{self, Placement};
use tollgate_lab::scenario::{Changes, Form, Scenario};
use tollgate_lab::soak::Soak;
use tollgate_lab::surge::Surge;
use tollgate_lab::swarm::{Batch, Swarm};
use tollgate_lab::{full, live};
use tollgate_protocol::Epoch;
use tracing_subscriber::EnvFilter;

// The same as the `tollgate` program's, since the nodes that are measured run in this one.
#[path = "../../tollgate/src/allocator.rs"]
mod allocator;

/// Load, faults and attackers for Tollgate.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Acts out a scenario, and writes a report. Fails if a promise was broken.
    Run(Run),
    /// Releases a receipt for every channel at the instant an epoch ends, and times the validators.
    Flood(Flood),
    /// Offers the validators more than they can carry for a while, and times their recovery.
    Surge(Surge),
    /// Runs an epoch's last seconds with a whole committee and real claimers, in slow motion.
    Ending(Ending),
    /// Runs many idle relays against the validators, each with its own address and connections.
    Swarm(Swarm),
    /// Brings a crowd of newcomers to the mint, and times their first bytes.
    Crowd(Crowd),
    /// Wipes a validator of a network with many spent notes, and times its return.
    Rejoin(Rejoin),
    /// Runs days of load through the ledger alone, on virtual time, and prints its memory in each epoch.
    Soak(Soak),
    /// Feeds a ledger of full size a multiplied trace, on virtual time, and says whether it keeps up.
    Pace(Pace),
    /// Measures what a censor learns of the relays in a day, with funded clients or with one prober.
    Censor(Censor),
    /// Writes a live run's reports again, from what it left in its folder.
    Report { folder: PathBuf },
    /// Plays one node of a live run.
    #[command(hide = true)]
    Member { member: String, folder: PathBuf },
    /// Plays some of a swarm's relays.
    #[command(hide = true)]
    SwarmRelays { batch: String },
    /// Plays one validator of a flood or of the full form.
    #[command(hide = true)]
    RigValidator { folder: PathBuf, place: usize },
}

#[derive(clap::Args)]
struct Run {
    /// The scenario file.
    scenario: PathBuf,
    /// How to act it out.
    #[arg(long)]
    form: Form,
    /// Where the report, the record and the logs go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// In the full form, write this epoch's work to `trace.csv`, for `pace` to multiply.
    #[arg(long, value_name = "EPOCH")]
    trace: Option<u64>,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    live: live::Options,
    #[command(flatten)]
    realism: full::Realism,
    #[command(flatten)]
    hosts: Hosts,
    #[command(flatten)]
    placement: Placement,
}

fn main() -> ExitCode {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // A node's log may be on a full disk, where a complaint about that would panic.
    log.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false).init();
    let outcome = match Command::parse() {
        Command::Run(run) => run.act(),
        Command::Flood(flood) => flood.run(),
        Command::Surge(surge) => surge.run(),
        Command::Ending(ending) => ending.run(),
        Command::Swarm(swarm) => swarm.run(),
        Command::SwarmRelays { batch } => Batch::run(&batch).map(|()| ExitCode::SUCCESS),
        Command::Crowd(crowd) => crowd.run(),
        Command::Rejoin(rejoin) => rejoin.run(),
        Command::Soak(soak) => soak.run(),
        Command::Pace(pace) => pace.run(),
        Command::Censor(censor) => censor.run(),
        Command::RigValidator { folder, place } => {
            rig::serve(&folder, place, true).map(|()| ExitCode::SUCCESS)
        }
        Command::Report { folder } => live::conclude(&folder),
        Command::Member { member, folder } => live::member::play(&member, &folder),
    };
    outcome.unwrap_or_else(|error| {
        writeln!(std::io::stderr(), "error: {error:#}").ok();
        ExitCode::from(2)
    })
}

impl Run {
    fn act(self) -> anyhow::Result<ExitCode> {
        let unreadable = || format!("cannot read {}", self.scenario.display());
        let text = std::fs::read_to_string(&self.scenario).with_context(unreadable)?;
        let scenario = Scenario::parse(&text, self.form, &self.changes).with_context(unreadable)?;
        match self.form {
            Form::Live if self.trace.is_some() => bail!("only the full form records a trace"),
            Form::Live if self.realism != full::Realism::default() => {
                bail!("only the full form takes --receipts and --connections")
            }
            Form::Live => live::run(text, self.changes, &self.live, &self.hosts, &self.out),
            Form::Full => {
                let options = full::Options {
                    job: format!("{text} {:?}", self.changes),
                    tuning: &self.live.tune,
                    control: !self.live.no_control,
                    hosts: &self.hosts,
                    placement: &self.placement,
                    traced_epoch: self.trace.map(Epoch),
                    realism: self.realism,
                };
                full::run(&scenario, &options, &self.out)
            }
        }
    }
}
