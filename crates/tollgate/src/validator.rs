//! `tollgate validator`: ordering, executing and certifying the log.

use std::fs;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::json;
use tollgate_app::output::Output;
use tollgate_platform::files::{FileError, FolderLock};
use tollgate_platform::process;
use tollgate_protocol::{Checkpoint, Digest};
use tollgate_uplink::find_validators;
use tollgate_validator::{
    Config, Evidence, ExportOptions, Exported, Handle, Hooks, Lifecycle, LifecycleFile, OwnExport,
    Stopped, Validator, ceremony_digest,
};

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
    Backup(crate::backup::Backup),
    Restore(crate::backup::Restore),
    /// Write the ledger's last state to a file, to restart a network that has halted. The validator must be stopped.
    #[command(after_help = "Examples:
  tollgate validator export --backup /var/backups/tollgate --copies w1.copies w2.copies w3.copies w4.copies
  tollgate validator export      From this validator's own disk, if over a third of the validators have theirs")]
    Export {
        /// Its configuration.
        #[arg(long, default_value = "validator.toml", value_name = "FILE")]
        config: PathBuf,
        /// Its data folder, if it runs with another than the configuration's.
        #[arg(long, value_name = "FOLDER")]
        data: Option<PathBuf>,
        /// The file to write.
        #[arg(long, default_value = "handover.bin", value_name = "FILE")]
        out: PathBuf,
        /// Begin from this backup, which may be any validator's, unless the data folder leads further.
        #[arg(long, value_name = "FOLDER")]
        backup: Option<PathBuf>,
        /// The files from `tollgate witness export-copies`. It takes those of a quorum of the witnesses.
        #[arg(long, value_name = "FILE", num_args = 1..)]
        copies: Vec<PathBuf>,
        /// Accept that the restart may lose confirmed payments, since the last blocks or some files are gone.
        // Off by default, since a later disk may still be found. Give it only once every one is known to be
        // gone. It has no gain to measure. See journal/cosigned-heads.md.
        #[arg(long)]
        declare_loss: bool,
    },
    Upgrade(crate::upgrade::Arguments),
}

/// Tokio would start up to 512 threads for the work that a halt has held back, and then keep them all in use by turns.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    /// Twice as many as a block's reads of idle channels take at once.
    const MAX_BLOCKING_THREADS: usize = 32;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.max_blocking_threads(MAX_BLOCKING_THREADS).enable_all().build()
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
            while serve(config.clone()).await?.is_continue() {}
            Ok(())
        }
        Command::Backup(backup) => backup.run(output),
        Command::Restore(restore) => restore.run(output),
        Command::Export { config, data, out, backup, copies, declare_loss } => {
            if let Some(backup) = &backup {
                tollgate_validator::put_back_files(&config, backup)?;
            }
            let options = ExportOptions { backup, copies, declares_loss: declare_loss };
            let file = Config::load(&config)?;
            export(&Config { data: data.unwrap_or(file.data), ..file }, out, &options, output)
        }
        Command::Upgrade(arguments) => crate::upgrade::run(&arguments, output),
    }
}

fn export(
    config: &Config,
    out: PathBuf,
    options: &ExportOptions,
    output: Output,
) -> anyhow::Result<()> {
    ensure!(!out.exists(), "{} exists, and would be replaced", out.display());
    tollgate_validator::check_release(config)?;
    let lifecycle = LifecycleFile::beside(&config.key);
    let before = lifecycle.load()?;
    lifecycle.update(|record| record.exporting())?;
    // The file gets its name last, so an export that is killed can simply be run again.
    let draft = out.with_added_extension("draft");
    fs::remove_file(&draft).ok();
    let exported = tollgate_validator::export(config, &draft, options);
    if exported.as_ref().is_err_and(says_nothing_of_the_log) {
        // It may still be given a handover, as a newcomer is. A start may have changed the record meanwhile.
        lifecycle
            .update(|now| if *now == before.exporting() { before.clone() } else { now.clone() })?;
    }
    let Exported { handover, declaration, .. } = exported?;
    let digest = handover.digest();
    let is_witnessed = declaration.evidence == Evidence::Witnesses;
    // A start that has the folder by now may have read the record already.
    let _folder = FolderLock::take(&config.data)?;
    lifecycle.update(|record| record.exported(OwnExport { handover: digest, declaration }))?;
    fs::rename(&draft, &out).map_err(FileError::at(&out))?;
    let Checkpoint { height, settled, .. } = handover.checkpoint();
    let advice = if is_witnessed {
        "A quorum of witnesses shows that no confirmed block is missing. Every exporter must print the same digest."
    } else {
        "Compare both with the other survivors. If they differ, run together for longer, and export again."
    };
    let text = format!(
        "Wrote the state after block {height} to {}.\nIts digest is {digest}.\n{advice}",
        out.display()
    );
    let value = json!({
        "height": height, "settled_epoch": settled, "digest": digest, "file": out, "witnessed": is_witnessed,
    });
    output.show(&value, text)
}

/// Runs the validator until it is stopped, or must be started again.
async fn serve(config: Config) -> anyhow::Result<ControlFlow<()>> {
    tollgate_validator::check_release_or_network(&config).await?;
    let signal = process::stop_signal()?;
    // These keep the list of validators beside the network file current, which is how a validator
    // that has lost its data finds its peers.
    find_validators(&config.network, None).await?;
    let founding = fs::read(&config.founding).map_err(FileError::at(&config.founding))?;
    let ceremony = ceremony_digest(&founding);
    let lifecycle = LifecycleFile::find(&config.key, &config.data);
    let handle = start(&config, &lifecycle, ceremony)?;
    let _following = handle.follow_committee(&config)?;
    tracing::info!(id = %handle.validator().status().id, api = %handle.api(), "validator started");
    tollgate_app::api_address::record(&config.key, &config.data, Some(handle.api()));
    let next = tokio::select! {
        why = handle.stopped() => match why {
            Stopped::Torn => ControlFlow::Continue(()),
            why => return Err(why.into()),
        },
        Err(error) = await_first_block(handle.validator(), &lifecycle, ceremony) => return Err(error.into()),
        () = signal => ControlFlow::Break(()),
    };
    handle.stop().await;
    Ok(next)
}

/// Whether an export failed before it could find anything against another's handover.
fn says_nothing_of_the_log(error: &tollgate_validator::StartError) -> bool {
    use tollgate_validator::{ExportError, StartError};
    match error {
        StartError::Export(error) => {
            matches!(error, ExportError::NoKey | ExportError::Empty | ExportError::NotCopies(_))
        }
        StartError::File(error) => error.is_missing(),
        _ => false,
    }
}

/// Starts the validator, which voids its last export: it may now get blocks that the export lacks.
fn start(config: &Config, lifecycle: &LifecycleFile, ceremony: Digest) -> anyhow::Result<Handle> {
    let (network, endpoints) = tollgate_config::load_network(&config.network)?;
    if let Some(witnesses) = &config.witnesses {
        let own = tollgate_platform::files::read_key(&config.key)?.id();
        let validators = endpoints.iter().map(|endpoint| endpoint.id).chain([own]);
        crate::witness_list::check(witnesses, validators, "the configuration")?;
    }
    let began_from = network.origin().restart.map(|restart| restart.handover);
    let [before, after] = record_start(config, lifecycle, ceremony, began_from)?;
    let config = Config { awaits_log: !after.may_begin(ceremony), ..config.clone() };
    let started = tollgate_validator::start(&config, Hooks::default());
    if started.is_err() && before != after {
        lifecycle.save(&before).ok();
    }
    Ok(started?)
}

/// The record before and after a start, once the second is on disk.
fn record_start(
    config: &Config,
    lifecycle: &LifecycleFile,
    ceremony: Digest,
    began_from: Option<Digest>,
) -> anyhow::Result<[Lifecycle; 2]> {
    let advice = || {
        format!(
            "this validator must read and replace {}; if that folder is read-only, move the file to {}",
            lifecycle.path().display(),
            config.data.join(lifecycle.path().extension().unwrap_or_default()).display()
        )
    };
    let before = lifecycle.load().with_context(advice)?;
    let after = before.starting(ceremony, began_from)?;
    // A record that could not be replaced at the first block would allow a second log.
    if after != before || after.may_begin(ceremony) {
        lifecycle.save(&after).with_context(advice)?;
    }
    Ok([before, after])
}

/// Records that the log has begun. A validator that may not begin it says what it waits for.
async fn await_first_block(
    validator: &Validator,
    lifecycle: &LifecycleFile,
    ceremony: Digest,
) -> Result<(), FileError> {
    let started = Instant::now();
    let is_first_start = lifecycle.load()?.may_begin(ceremony);
    let mut must_explain = !is_first_start;
    while validator.status().height == 0 {
        if must_explain && started.elapsed() >= EXPLAIN_AFTER {
            must_explain = false;
            tracing::warn!(
                "no peer has sent the log yet; give this validator a current network file, or, only if the network has never run, create the empty file {} and start it again",
                lifecycle.first_start().display()
            );
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    match lifecycle.update(|record| record.begun(ceremony)) {
        Err(error) if !is_first_start => {
            tracing::warn!(
                "{error}; delete that file, since this network has gone beyond its export"
            );
            Ok(())
        }
        updated => updated,
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tollgate_validator::Declaration;

    use super::*;

    const CEREMONY: Digest = Digest([1; 32]);
    const HANDOVER: Digest = Digest([2; 32]);

    /// A validator with this record, which not even root can replace: a folder has the place of its draft.
    fn with_fixed(folder: &Path, record: &Lifecycle) -> Config {
        let anywhere = SocketAddr::from(([127, 0, 0, 1], 0));
        let config = Config::new(folder, anywhere, anywhere);
        let lifecycle = LifecycleFile::beside(&config.key);
        lifecycle.save(record).unwrap();
        fs::create_dir(lifecycle.path().with_added_extension("draft")).unwrap();
        config
    }

    fn exported() -> Lifecycle {
        let declaration =
            Declaration { loss: None, evidence: Evidence::OwnVotes, names_no_witnesses: false };
        Lifecycle::Exported(OwnExport { handover: HANDOVER, declaration })
    }

    fn starts(config: &Config, began_from: Option<Digest>) -> anyhow::Result<Lifecycle> {
        let lifecycle = LifecycleFile::find(&config.key, &config.data);
        record_start(config, &lifecycle, CEREMONY, began_from).map(|[_, after]| after)
    }

    #[test]
    fn an_export_that_cannot_be_voided_stops_a_start_on_the_old_network_and_none_on_the_new() {
        let folder = tempfile::tempdir().unwrap();
        let config = with_fixed(folder.path(), &exported());
        starts(&config, None).unwrap_err();
        assert_eq!(starts(&config, Some(HANDOVER)).unwrap(), exported());
    }

    /// Putting a record back could undo its voiding by a start.
    #[test]
    fn a_refused_export_does_not_write_the_record_of_the_last() {
        let folder = tempfile::tempdir().unwrap();
        let config = with_fixed(folder.path(), &exported());
        let _running = FolderLock::take(&config.data).unwrap();
        let out = folder.path().join("handover.bin");
        let refusal = export(&config, out, &ExportOptions::default(), Output { json: true });
        let refusal = refusal.unwrap_err().to_string();
        assert!(!refusal.contains("lifecycle"), "{refusal}");
    }

    #[test]
    fn a_record_that_cannot_be_read_stops_a_start() {
        for name in ["lifecycle", "exported"] {
            let folder = tempfile::tempdir().unwrap();
            let anywhere = SocketAddr::from(([127, 0, 0, 1], 0));
            let config = Config::new(folder.path(), anywhere, anywhere);
            // Not even root can read a folder as a file.
            fs::create_dir(config.key.with_added_extension(name)).unwrap();
            starts(&config, None).unwrap_err();
        }
    }

    #[test]
    fn a_record_that_cannot_be_replaced_is_refused_before_any_vote_and_works_from_the_data_folder()
    {
        let folder = tempfile::tempdir().unwrap();
        let config = with_fixed(folder.path(), &Lifecycle::Founding { ceremony: CEREMONY });
        let moved = config.data.join("lifecycle");
        let refusal = starts(&config, None).unwrap_err().to_string();
        assert!(refusal.contains(&format!("move the file to {}", moved.display())), "{refusal}");
        fs::create_dir(&config.data).unwrap();
        fs::rename(LifecycleFile::beside(&config.key).path(), &moved).unwrap();
        assert!(starts(&config, None).unwrap().may_begin(CEREMONY));
    }
}
