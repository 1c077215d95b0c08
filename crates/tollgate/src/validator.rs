//! `tollgate validator`: ordering, executing and certifying the log.

use std::net::SocketAddr;
use std::path::PathBuf;

use tollgate_node::process;
use tollgate_uplink::{Uplink, find_validators};
use tollgate_validator::{Config, Hooks};

/// Keep the settlement log, together with the network's other validators.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate validator run --config validator.toml")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a validator until it is stopped.
    Run {
        /// Its configuration.
        #[arg(long, default_value = "validator.toml", value_name = "FILE")]
        config: PathBuf,
        /// Keep data in this folder instead.
        #[arg(long, value_name = "FOLDER")]
        data: Option<PathBuf>,
        /// Listen here for other validators instead.
        #[arg(long, value_name = "ADDRESS")]
        peers: Option<SocketAddr>,
        /// Listen here for everyone else instead.
        #[arg(long, value_name = "ADDRESS")]
        api: Option<SocketAddr>,
    },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Command::Run { config, data, peers, api } = arguments.command;
    let (file, signal) = (Config::load(&config)?, process::stop_signal()?);
    let config = Config {
        data: data.unwrap_or(file.data),
        peers: peers.unwrap_or(file.peers),
        api: api.unwrap_or(file.api),
        ..file
    };
    // These keep the list of validators beside the network file current, which is how a validator
    // that has lost its data finds its peers.
    find_validators(&config.network, None).await?;
    let handle = tollgate_validator::start(&config, Hooks::default())?;
    let _following = Uplink::following(&config.network, None, &config.data)?;
    tracing::info!(id = %handle.validator().status().id, api = %handle.api(), "validator started");
    tokio::select! {
        why = handle.stopped() => return Err(why.into()),
        () = signal => {}
    }
    handle.stop().await;
    Ok(())
}
