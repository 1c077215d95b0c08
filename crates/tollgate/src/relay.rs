//! `tollgate relay`: for volunteers.

mod cover;
mod earnings;
mod entrance;
mod exit_rules;
mod init;
mod invite;
mod limits;
pub mod report;
mod rotate;
mod settings;
mod site;

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use clap::{Args, Subcommand};
use tokio::sync::watch;
use tollgate_app::output::Output;
use tollgate_app::restarts::{self, Ended};
use tollgate_platform::home::Home;
use tollgate_platform::{files, process};
use tollgate_protocol::Amount;
use tollgate_relay::{Config, Relay};
use tollgate_swap::Customer;
use tollgate_uplink::Uplink;
use tollgate_wallet::{Origin, RequestId};

use self::settings::{Overrides, Settings};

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
  tollgate relay init tollgate-relay:4Fz… --mbps 50      Set up a relay in this folder
  tollgate relay run                                     Start it
  tollgate relay status                                  See how it is doing
  tollgate relay invite 2GB                              Invite a relative to it, with credit
  tollgate relay statement --csv > earnings.csv          Export its epochs
  tollgate relay explain                                 See why its score is what it is";

#[derive(Subcommand)]
enum Command {
    Init(init::Arguments),
    /// Run the relay until it is stopped.
    Run(Overrides),
    /// Show how a running relay is doing.
    Status,
    /// Make an invitation to this relay, for someone you trust with its address.
    Invite {
        /// Credit to include from the relay's earnings, such as 2GB. A newcomer needs some.
        amount: Option<Amount>,
    },
    /// Change the relay's secret and TLS key, so that whoever listed it loses it.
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
        let mut settings = Settings::new(path.clone(), config()?, overrides);
        let mut unserved = Some(path.clone());
        let mut current = None;
        let dashboard = watch::Sender::default();
        let mut has_registered = false;
        return restarts::run_across(runtime, async || {
            let config = Config { has_registered, ..settings.update(config()?) };
            let stop = process::stop_signal()?;
            let relay = start(config.clone())?;
            dashboard.send_replace(relay.dashboard());
            let customer = trade(&config, relay.uplink())?;
            let current = current.get_or_insert_with(|| watch::Sender::new(customer.clone()));
            current.send_replace(customer.clone());
            if let Some(path) = unserved.take_if(|_| settings.file.api.is_some()) {
                let network = relay.network().genesis().name.clone();
                match site::start(
                    path,
                    &settings.file,
                    network,
                    settings.saved.clone(),
                    current.subscribe(),
                    dashboard.subscribe(),
                ) {
                    // A log must not have the key.
                    Ok(link) if std::io::stdout().is_terminal() => output
                        .show(&serde_json::json!({ "page": link }), format!("Your page: {link}"))?,
                    Ok(_) => {}
                    Err(error) => tracing::warn!("the owner's page is not served: {error:#}"),
                }
            }
            let rotated = rotate::until_rotated(path.clone(), config.secret_generation);
            serve(relay, stop, rotated, &mut settings, &mut has_registered).await
        });
    }
    runtime()?.block_on(async {
        match command {
            Command::Init(arguments) => init::run(arguments, &path, output).await,
            Command::Run(_) => unreachable!("it has runtimes of its own"),
            Command::Invite { amount } => {
                let gift = amount.map(|amount| (RequestId::random(), amount));
                let link = invite::make(&config()?, gift, Origin::Command).await?;
                output.show(&serde_json::json!({ "link": link, "amount": amount }), link)
            }
            Command::Rotate => rotate::run(&path, config()?, output).await,
            Command::Status => report::status(&config()?, output).await,
            Command::Statement { csv } => report::statement(&config()?, csv, output).await,
            Command::Explain { epoch } => report::explain(&config()?, epoch, output).await,
        }
    })
}

/// Sees the relay's swaps through, and carries out its standing order.
fn trade(config: &Config, uplink: &Uplink) -> anyhow::Result<Arc<Customer>> {
    let home = Home::of(&config.key, Some(&config.data));
    let key = files::read_key(&config.key)?;
    let customer = Arc::new(tollgate_app::owner::customer_of_node(key, uplink, &home));
    let running = customer.clone();
    let uplink = uplink.clone();
    let send = move |transfer| tollgate_app::pass_on::send(home.clone(), uplink.clone(), transfer);
    tokio::spawn(async move { tokio::join!(running.run(), running.run_standing_order(send)) });
    Ok(customer)
}

fn start(config: Config) -> anyhow::Result<Relay> {
    let relay = tollgate_relay::start(config.clone())?;
    tollgate_app::api_address::record(&config.key, &config.data, relay.api_address());
    let page = relay.api_address().map(|address| format!("http://{address}"));
    tracing::info!(id = %relay.id(), page, "relay started");
    Ok(relay)
}

async fn serve(
    relay: Relay,
    stop: impl Future<Output = ()>,
    rotated: impl Future<Output = ()>,
    settings: &mut Settings,
    has_registered: &mut bool,
) -> anyhow::Result<Ended> {
    let ended = tokio::select! {
        ended = restarts::until_ended(stop, relay.network(), relay.network().log()) => {
            tracing::info!("letting streams finish, and claiming the last receipts");
            // The network's new log may have lost its bond, so it bonds again unless it was meant to leave.
            *has_registered = relay.has_left();
            ended
        }
        () = relay.failed() => Ended::ForGood,
        () = rotated => {
            tracing::info!("restarting with a new secret");
            *has_registered |= relay.overview().listed;
            Ended::ByRestart
        }
        () = settings.follow(&relay) => {
            *has_registered |= relay.overview().listed;
            Ended::ByRestart
        }
    };
    relay.stop().await.context("the relay stopped because it cannot write its data")?;
    Ok(ended)
}
