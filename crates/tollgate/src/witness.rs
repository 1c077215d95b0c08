//! `tollgate witness`: remembering the head of the log.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde_json::json;
use tokio::runtime::Runtime;
use tollgate_app::output::{Output, error_line};
use tollgate_app::restarts::{self, Ended};
use tollgate_platform::{files, process};
use tollgate_protocol::WitnessId;
use tollgate_witness::Config;

/// Cosign the head of the validators' log, so that restoring their disks cannot fork it.
///
/// Run it on a machine that is never backed up or restored together with a validator. It needs no stake
/// and no open port.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tollgate witness init\n  tollgate witness run --config witness.toml"
)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a witness's key and configuration, and print the id by which validators appoint it.
    Init {
        /// The network file. Before a founding, this is where it will be put.
        #[arg(long, default_value = "network.toml", value_name = "FILE")]
        network: PathBuf,
        /// The configuration to write.
        #[arg(long, default_value = "witness.toml", value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a witness until it is stopped.
    Run {
        /// Its configuration.
        #[arg(long, default_value = "witness.toml", value_name = "FILE")]
        config: PathBuf,
        /// Serve the page here instead.
        #[arg(long, value_name = "ADDRESS")]
        api: Option<std::net::SocketAddr>,
    },
    /// Write a stopped witness's copies of the log to a file, for `tollgate validator export --copies`.
    ///
    /// Use it only to restart a halted network. The witness then cosigns no more of this log. The file is encrypted,
    /// and only validators can read it.
    ExportCopies {
        /// The file to write.
        #[arg(value_name = "FILE")]
        file: PathBuf,
        /// Its configuration.
        #[arg(long, default_value = "witness.toml", value_name = "FILE")]
        config: PathBuf,
        /// Leave out the blocks up to this one, which the validators' backup has. After a restart of the network, a
        /// block that an earlier log also reached is taken for that log's.
        // Off by default, since an older backup may have to serve. It makes the file smaller by what came before. See
        // journal/recovery.md.
        #[arg(long, value_name = "BLOCK")]
        after: Option<u64>,
    },
}

pub fn run(Arguments { command }: Arguments, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Init { network, config: path } => {
            ensure!(!path.exists(), "{} already exists; edit it, or name another", path.display());
            if network.exists() {
                tollgate_config::load_network(&network)?;
            }
            let config = Config {
                network: tollgate_config::path_from(&path, &network)?,
                api: Some(([127, 0, 0, 1], 8083).into()),
                ..Config::default()
            };
            let key = path.with_file_name(&config.key);
            let is_new = !key.exists();
            let id: WitnessId = files::read_or_create_key(&key)?.id();
            if is_new {
                tollgate_witness::create_data(&path.with_file_name(&config.data), id)?;
            }
            tollgate_config::save(&path, &config)?;
            if !output.json {
                // Standard output has the id alone, for scripts.
                error_line(format_args!(
                    "Give this id to the validators. With the network file at {}: tollgate witness run --config {}",
                    config.network.display(),
                    path.display()
                ));
            }
            output.show(&json!({ "id": id }), id)
        }
        Command::ExportCopies { file, config, after } => {
            ensure!(!file.exists(), "{} exists, and would be replaced", file.display());
            let exported = tollgate_witness::export_copies(&Config::load(&config)?, &file, after)?;
            let content = if exported.has_forgotten {
                "which says only that this witness's data is empty".to_owned()
            } else if exported.missing_blocks > 0 {
                format!(
                    "with {} blocks up to block {}; it lacks {} among them, which other witnesses may have",
                    exported.blocks, exported.height, exported.missing_blocks
                )
            } else {
                format!("with the last {} blocks up to block {}", exported.blocks, exported.height)
            };
            let text = format!(
                "Wrote {}, {content}.\n\
                 Give it to the validators. Start this witness again only with the restart's network file.",
                file.display(),
            );
            output.show(&exported, text)
        }
        Command::Run { config, api } => {
            let mut config = Config::load(&config)?;
            config.api = api.or(config.api);
            restarts::run_across(Runtime::new, async || serve(&config).await)
        }
    }
}

async fn serve(config: &Config) -> anyhow::Result<Ended> {
    let stop = process::stop_signal()?;
    let witness = tollgate_witness::start(config)?;
    tracing::info!(id = %witness.id(), "witness started");
    tollgate_app::api_address::record(&config.key, &config.data, witness.api());
    let (network, log) = witness.log();
    let mut ended = Ended::ForGood;
    let until_ended = async { ended = restarts::until_ended(stop, &network, log).await };
    let stopped = witness.run_until(until_ended).await;
    stopped.context("the witness stopped because it cannot write its data")?;
    Ok(ended)
}
