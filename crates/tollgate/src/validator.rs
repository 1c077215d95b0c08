//! `tollgate validator`: ordering, executing and certifying the log.

use std::net::SocketAddr;
use std::path::PathBuf;

use tollgate_node::process;
use tollgate_validator::{Config, Hooks};

/// Keep the settlement log, together with the network's other validators.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a validator until it is interrupted.
    #[command(after_help = "Example:\n  tollgate validator run --config validator.toml")]
    Run {
        /// Its configuration.
        #[arg(long, default_value = "validator.toml")]
        config: PathBuf,
        /// Keep data in this folder instead.
        #[arg(long)]
        data: Option<PathBuf>,
        /// Listen here for other validators instead.
        #[arg(long)]
        peers: Option<SocketAddr>,
        /// Listen here for everyone else instead.
        #[arg(long)]
        api: Option<SocketAddr>,
    },
}

pub async fn run(Command::Run { config, data, peers, api }: Command) -> anyhow::Result<()> {
    let (file, signal) = (Config::load(&config)?, process::stop_signal()?);
    let config = Config {
        data: data.unwrap_or(file.data),
        peers: peers.unwrap_or(file.peers),
        api: api.unwrap_or(file.api),
        ..file
    };
    let handle = tollgate_validator::start(&config, Hooks::default())?;
    tracing::info!(id = %handle.validator().status().id, api = %handle.api(), "validator started");
    tokio::select! {
        why = handle.stopped() => return Err(why.into()),
        () = signal => {}
    }
    handle.stop().await;
    Ok(())
}
