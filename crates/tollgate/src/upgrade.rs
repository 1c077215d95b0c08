//! `tollgate validator upgrade`: carries a validator's disk over from storage format 1, or from protocol version 2.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use tollgate_app::output::Output;
use tollgate_protocol::{Checkpoint, Epoch};
use tollgate_validator::{
    Config, Conversion, Handover, LifecycleFile, OwnExport, Past, Upgrade, ceremony_digest,
};

const NOT_OWN_EXPORT: &str = "that is not what this validator has exported since it last ran, so it may lack confirmed \
                              payments; export again with the earlier release";

/// Carry a stopped validator's data over from a release that had protocol version 1 or 2.
#[derive(clap::Args)]
#[command(after_help = "All validators stop, and each runs:
  OLD/tollgate validator export --out upgrade.bin
  tollgate validator upgrade --export upgrade.bin --dry-run

From version 2: if they print the same digest, each runs:
  tollgate validator upgrade --export upgrade.bin
Then they restart the network from the handover.bin that it writes: see `tollgate found --help`.

From version 1: if a quorum prints the same digest, each of those runs:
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
    /// Where to write the handover, if the export is of version 2.
    #[arg(long, default_value = "handover.bin", value_name = "FILE", requires = "export")]
    out: PathBuf,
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
    if let Some(export) = &arguments.export
        && let Some(conversion) = Conversion::prepare(&config, export)?
    {
        return from_version2(arguments, &config.key, &conversion, output);
    }
    from_format1(arguments, &config, output)
}

/// It leaves the data folder alone, so the earlier release can go on with it until the restart.
fn from_version2(
    Arguments { out, dry_run, .. }: &Arguments,
    key: &Path,
    conversion: &Conversion,
    output: Output,
) -> anyhow::Result<()> {
    let digest = conversion.digest();
    let lifecycle = LifecycleFile::beside(key);
    let record = lifecycle.load()?;
    // The record has the new digest if this has run before.
    let own = record.export().filter(|own| [conversion.export(), digest].contains(&own.handover));
    let own = own.context(NOT_OWN_EXPORT)?;
    let Checkpoint { height, settled, .. } = conversion.checkpoint();
    let value = json!({ "digest": digest, "height": height, "settled_epoch": settled, "upgraded": !dry_run });
    if *dry_run {
        return output.show(&value, format!("The digest is {digest}, after block {height}."));
    }
    let is_same = |mut file| Handover::read(&mut file).is_ok_and(|there| there.digest() == digest);
    ensure!(
        !out.exists() || File::open(out).is_ok_and(is_same),
        "{} exists, and would be replaced; give another --out",
        out.display()
    );
    conversion.write(out)?;
    lifecycle.save(&record.exported(OwnExport { handover: digest, ..own.clone() }))?;
    let text = format!(
        "Wrote the state after block {height} to {}, with the digest {digest}.\n\
         Restart the network from it: see `tollgate found --help`.",
        out.display()
    );
    output.show(&value, text)
}

fn from_format1(arguments: &Arguments, config: &Config, output: Output) -> anyhow::Result<()> {
    let past = Past {
        totals_since: Epoch(arguments.totals_since),
        accept_lost_epochs: arguments.accept_lost_epochs,
    };
    let upgrade = Upgrade::prepare(config, arguments.export.as_deref(), past)?;
    let digest = ceremony_digest(&upgrade.founding().to_bytes());
    let settled = upgrade.checkpoint().and_then(|checkpoint| checkpoint.settled);
    let value =
        json!({ "digest": digest, "settled_epoch": settled, "upgraded": !arguments.dry_run });
    let lifecycle = LifecycleFile::beside(&config.key);
    if let Some(export) = upgrade.export() {
        ensure!(
            lifecycle.load()?.export().is_some_and(|own| own.handover == export),
            NOT_OWN_EXPORT
        );
    }
    if arguments.dry_run {
        let text = format!(
            "The digest is {digest}.\nUpgrade only if a quorum of the validators has the same."
        );
        return output.show(&value, text);
    }
    if upgrade.export().is_some() {
        lifecycle.update(|record| record.founded(digest))?;
    }
    upgrade.apply()?;
    let text = format!(
        "Upgraded, with the digest {digest}. Start the validator.\nEvery later validator needs the new {}.",
        config.founding.display()
    );
    output.show(&value, text)
}
