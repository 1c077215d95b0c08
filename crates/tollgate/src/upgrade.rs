//! `tollgate validator upgrade`: carries a validator's disk over from storage format 1.

use std::path::PathBuf;

use anyhow::ensure;
use serde_json::json;
use tollgate_app::output::Output;
use tollgate_protocol::Epoch;
use tollgate_validator::{Config, Past, Upgrade};

use crate::found;

/// Carry a stopped validator's data over from the release that had protocol version 1.
#[derive(clap::Args)]
#[command(after_help = "All validators stop, and each runs:
  OLD/tollgate validator export --out upgrade.bin
  tollgate validator upgrade --export upgrade.bin --dry-run
If a quorum prints the same digest, each of those runs:
  tollgate validator upgrade --export upgrade.bin
Any other validator copies the founding file from one of them, and runs:
  tollgate validator upgrade")]
pub struct Arguments {
    /// Its configuration.
    #[arg(long, default_value = "validator.toml", value_name = "FILE")]
    config: PathBuf,
    /// What the earlier release's `validator export` wrote from this disk.
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Print the digest to compare with other validators, and change no file.
    // Off by default, since it upgrades nothing. It shows unequal exports while the earlier release
    // can still run. Use it before every upgrade. See journal/format-2.md.
    #[arg(long)]
    dry_run: bool,
    /// Count relays' totals only from this epoch on. Every validator must give the same.
    // 0 by default, since a later epoch leaves the totals incomplete. It lets validators that have pruned
    // old rows upgrade. See journal/totals-on-the-ledger.md.
    #[arg(long, value_name = "EPOCH", default_value_t = 0, requires = "export")]
    totals_since: u64,
    /// Go on without the epochs that no validator has. Every validator must give it.
    // Off by default, since a validator that alone lacks a file would come to another state. It lets a
    // network that has lost an epoch upgrade. See journal/epochs-by-root.md.
    #[arg(long, requires = "export")]
    accept_lost_epochs: bool,
}

pub fn run(arguments: &Arguments, output: Output) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config)?;
    let past = Past {
        totals_since: Epoch(arguments.totals_since),
        accept_lost_epochs: arguments.accept_lost_epochs,
    };
    let upgrade = Upgrade::prepare(&config, arguments.export.as_deref(), past)?;
    let digest = found::founding_digest(&upgrade.founding().to_bytes());
    let settled = upgrade.checkpoint().and_then(|checkpoint| checkpoint.settled);
    let value =
        json!({ "digest": digest, "settled_epoch": settled, "upgraded": !arguments.dry_run });
    if let Some(export) = upgrade.export() {
        ensure!(
            found::last_export(&config.key)? == Some(export),
            "that is not what this validator has exported since it last ran, so it may lack confirmed payments; \
             export again with the earlier release"
        );
    }
    if arguments.dry_run {
        let text = format!(
            "The digest is {digest}.\nUpgrade only if a quorum of the validators has the same."
        );
        return output.show(&value, text);
    }
    if upgrade.export().is_some() {
        found::note_first_start(&config.key, digest)?;
    }
    upgrade.apply()?;
    let text = format!(
        "Upgraded, with the digest {digest}. Start the validator.\nEvery later validator needs the new {}.",
        config.founding.display()
    );
    output.show(&value, text)
}
