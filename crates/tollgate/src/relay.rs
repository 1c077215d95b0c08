//! `tollgate relay`: for volunteers.

mod cover;
mod init;
pub mod report;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, Subcommand};
use tollgate_app::output::Output;
use tollgate_app::restarts::{self, Ended};
use tollgate_platform::{files, process, text};
use tollgate_relay::Config;

/// Carry users' traffic, and be paid for it.
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The relay's configuration.
    #[arg(long, global = true, default_value = "relay.toml", value_name = "FILE")]
    config: PathBuf,
}

const EXAMPLES: &str = "\
Examples:
  tollgate relay init --network network.toml --mbps 50   Set up a relay in this folder
  tollgate relay run                                     Start it
  tollgate relay status                                  See how it is doing
  tollgate relay statement --csv > earnings.csv          Export its epochs
  tollgate relay explain                                 See why its score is what it is";

#[derive(Subcommand)]
enum Command {
    Init(init::Arguments),
    /// Run the relay until it is stopped.
    Run(Overrides),
    /// Show how a running relay is doing.
    Status,
    /// Change the relay's secret and TLS key from its next start, so that whoever listed it loses it.
    Rotate,
    /// Show where every byte that it carried has got to.
    Statement {
        /// Print one row for each epoch, for a spreadsheet.
        // Off by default, since most operators want the totals. Use it to keep accounts by the
        // epoch. It changes only the form, so nothing was measured and it has no journal entry.
        #[arg(long)]
        csv: bool,
    },
    /// Show each prober's report, and the rule that set the score.
    Explain {
        /// Which epoch, if not the latest.
        #[arg(long)]
        epoch: Option<u64>,
    },
}

#[derive(Args, Clone, Copy)]
struct Overrides {
    /// Where clients connect.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Where to serve the page and the metrics.
    #[arg(long, value_name = "ADDRESS")]
    api: Option<SocketAddr>,
    /// The speed to claim, in megabits a second.
    #[arg(long, value_name = "MBPS")]
    claim_mbps: Option<f64>,
    /// The speed to hold all traffic to.
    #[arg(long, value_name = "MBPS")]
    limit_mbps: Option<f64>,
}

pub fn run(Arguments { command, config: path }: Arguments, output: Output) -> anyhow::Result<()> {
    // One thread carries ten gigabits a second. With four it carried less, for a third more CPU.
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let config = || match Config::load(&path) {
        Err(error) if error.is_missing() => {
            Err(error).context("no relay is set up here; see `tollgate relay init --help`")
        }
        loaded => Ok(loaded?),
    };
    if let Command::Run(overrides) = command {
        return restarts::run_across(runtime, async || serve(config()?, overrides).await);
    }
    runtime()?.block_on(async {
        match command {
            Command::Init(arguments) => init::run(arguments, &path, output).await,
            Command::Run(_) => unreachable!("it has runtimes of its own"),
            Command::Rotate => config().and_then(|_| rotate(&path, output)),
            Command::Status => report::status(&config()?, output).await,
            Command::Statement { csv } => report::statement(&config()?, csv, output).await,
            Command::Explain { epoch } => report::explain(&config()?, epoch, output).await,
        }
    })
}

fn rotate(path: &Path, output: Output) -> anyhow::Result<()> {
    // Editing the document keeps the operator's comments, and the paths as they were written.
    let mut document: toml_edit::DocumentMut = text::read(path)?.parse()?;
    Config::load(path)?;
    let generation = tollgate_relay::new_secret_generation();
    document["secret_generation"] = toml_edit::value(i64::from(generation));
    let permissions = std::fs::metadata(path)?.permissions();
    files::write(path, document.to_string().as_bytes())?;
    std::fs::set_permissions(path, permissions)?;
    output.show(
        &serde_json::json!({ "secret_generation": generation }),
        "Restart the relay to use its new secret. Invitations that name it will no longer reach it.",
    )
}

async fn serve(config: Config, overrides: Overrides) -> anyhow::Result<Ended> {
    let config = Config {
        listen: overrides.listen.unwrap_or(config.listen),
        api: overrides.api.or(config.api),
        claim_mbps: overrides.claim_mbps.unwrap_or(config.claim_mbps),
        limit_mbps: overrides.limit_mbps.or(config.limit_mbps),
        ..config
    };
    let stop = process::stop_signal()?;
    let relay = tollgate_relay::start(config)?;
    let page = relay.api_address().map(|address| format!("http://{address}"));
    tracing::info!(id = %relay.id(), page, "relay started");
    let ended = tokio::select! {
        ended = restarts::until_ended(stop, relay.network(), relay.network().log()) => {
            tracing::info!("letting streams finish, and claiming the last receipts");
            ended
        }
        () = relay.failed() => Ended::ForGood,
    };
    relay.stop().await.context("the relay stopped because it cannot write its data")?;
    Ok(ended)
}
