//! `tollgate validator`: ordering, executing and certifying the log.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde_json::json;
use tollgate_app::output::Output;
use tollgate_platform::files::FileError;
use tollgate_platform::process;
use tollgate_protocol::Checkpoint;
use tollgate_uplink::{Uplink, find_validators};
use tollgate_validator::{Config, Hooks, Validator};

/// Long enough to have fetched a small snapshot.
const EXPLAIN_AFTER: Duration = Duration::from_secs(15);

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
    /// Write a stopped validator's last state to a file, to restart a network that has lost its quorum.
    Export {
        /// Its configuration.
        #[arg(long, default_value = "validator.toml", value_name = "FILE")]
        config: PathBuf,
        /// The file to write.
        #[arg(long, default_value = "handover.bin", value_name = "FILE")]
        out: PathBuf,
    },
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Run { config, data, peers, api } => {
            let file = Config::load(&config)?;
            let config = Config {
                data: data.unwrap_or(file.data),
                peers: peers.unwrap_or(file.peers),
                api: api.unwrap_or(file.api),
                ..file
            };
            serve(config).await
        }
        Command::Export { config, out } => export(Config::load(&config)?, out, output).await,
    }
}

async fn export(config: Config, out: PathBuf, output: Output) -> anyhow::Result<()> {
    ensure!(!out.exists(), "{} exists, and would be replaced", out.display());
    let key = config.key.clone();
    crate::found::note_survivor(&key)?;
    // The file gets its name last, so an export that is killed can simply be run again.
    let draft = out.with_added_extension("draft");
    fs::remove_file(&draft).ok();
    let file = draft.clone();
    // The engine's storage brings its own runtime, which cannot start inside this one.
    let (sender, exported) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || drop(sender.send(tollgate_validator::export(&config, &file))));
    let handover = exported.await??;
    crate::found::note_export(&key, &handover)?;
    fs::rename(&draft, &out).map_err(FileError::at(&out))?;
    let Checkpoint { height, settled, .. } = handover.checkpoint();
    let digest = handover.digest();
    let text = format!(
        "Wrote the state after block {height} to {}.\nIts digest is {digest}.\n\
         Compare both with the other survivors. If they differ, run together for longer, and export again.",
        out.display()
    );
    let value =
        json!({ "height": height, "settled_epoch": settled, "digest": digest, "file": out });
    output.show(&value, text)
}

async fn serve(config: Config) -> anyhow::Result<()> {
    let note = crate::found::first_start_note(&config.key);
    let config = Config { awaits_log: !note.exists(), ..config };
    let signal = process::stop_signal()?;
    // These keep the list of validators beside the network file current, which is how a validator
    // that has lost its data finds its peers.
    find_validators(&config.network, None).await?;
    let handle = tollgate_validator::start(&config, Hooks::default())?;
    let _following = Uplink::following(&config.network, None, &config.data)?;
    tracing::info!(id = %handle.validator().status().id, api = %handle.api(), "validator started");
    tokio::select! {
        why = handle.stopped() => return Err(why.into()),
        Err(error) = await_first_block(handle.validator(), &note) => return Err(error.into()),
        () = signal => {}
    }
    handle.stop().await;
    Ok(())
}

/// Deletes a founder's note once the log has begun. A validator that has neither says what it waits for.
async fn await_first_block(validator: &Validator, note: &Path) -> Result<(), FileError> {
    let started = Instant::now();
    let mut must_explain = !note.exists();
    while validator.status().height == 0 {
        if must_explain && started.elapsed() >= EXPLAIN_AFTER {
            must_explain = false;
            tracing::warn!(
                "no peer has sent the log yet; give this validator a current network file, or, only if the network has never run, create the empty file {} and start it again",
                note.display()
            );
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    if note.exists() { fs::remove_file(note).map_err(FileError::at(note)) } else { Ok(()) }
}
