//! `tollgate validator`: ordering, executing and certifying the log.

use std::fs;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::json;
use tollgate_app::output::Output;
use tollgate_platform::files::{self, FileError, FolderLock};
use tollgate_platform::process;
use tollgate_protocol::{Checkpoint, Digest};
use tollgate_uplink::find_validators;
use tollgate_validator::{Config, Handle, Hooks, Stopped, Validator};

/// Where a founder's note goes if its key's folder is read-only.
const NOTE_IN_DATA: &str = "first-start";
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
    /// Write a stopped validator's last state to a file, to restart a network that has lost its quorum.
    Export {
        /// Its configuration.
        #[arg(long, default_value = "validator.toml", value_name = "FILE")]
        config: PathBuf,
        /// The file to write.
        #[arg(long, default_value = "handover.bin", value_name = "FILE")]
        out: PathBuf,
        /// Accept that the restart may lose confirmed payments: this disk is behind or damaged, or too few survive.
        // Off by default, since a later disk may still be found. Give it only once every one is known to be
        // gone. It has no gain to measure. See journal/cosigned-heads.md.
        #[arg(long)]
        declare_loss: bool,
    },
    Upgrade(crate::upgrade::Arguments),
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
        Command::Export { config, out, declare_loss } => {
            export(Config::load(&config)?, out, declare_loss, output).await
        }
        Command::Upgrade(arguments) => crate::upgrade::run(&arguments, output),
    }
}

async fn export(
    config: Config,
    out: PathBuf,
    declares_loss: bool,
    output: Output,
) -> anyhow::Result<()> {
    ensure!(!out.exists(), "{} exists, and would be replaced", out.display());
    tollgate_validator::check_release(&config)?;
    let key = config.key.clone();
    let data = config.data.clone();
    // An earlier export stays in force, untouched, unless this one succeeds.
    if crate::found::last_export(&key)?.is_none() {
        crate::found::note_survivor(&key)?;
    }
    let (shown, remembered) = tollgate_validator::remembered(&config)?;
    let has_voted = tollgate_validator::has_voted(&config)?;
    let names_no_witnesses = !config.names_witnesses()?;
    // The file gets its name last, so an export that is killed can simply be run again.
    let draft = out.with_added_extension("draft");
    fs::remove_file(&draft).ok();
    let file = draft.clone();
    // The engine's storage brings its own runtime, which cannot start inside this one.
    let (sender, exported) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        drop(sender.send(tollgate_validator::export(&config, &file, declares_loss)))
    });
    let handover = exported.await??;
    let Checkpoint { height, settled, .. } = handover.checkpoint();
    if height < remembered && !declares_loss {
        fs::remove_file(&draft).ok();
        anyhow::bail!(
            "this disk ends at block {height}, and the network has certified block {remembered}; find a later disk, \
             or run this validator beside the witnesses for over 10 minutes; only if none has those blocks, export again with --declare-loss"
        );
    }
    // A start that has the folder by now may have looked for the note already.
    let _folder = FolderLock::take(&data)?;
    crate::found::restart::note_declaration(
        &key,
        handover.digest(),
        crate::found::restart::Declaration {
            loss: declares_loss.then_some(shown),
            has_voted,
            names_no_witnesses,
        },
    )?;
    crate::found::note_export(&key, handover.digest())?;
    fs::rename(&draft, &out).map_err(FileError::at(&out))?;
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

/// Runs the validator until it is stopped, or must be started again.
async fn serve(config: Config) -> anyhow::Result<ControlFlow<()>> {
    tollgate_validator::check_release_or_network(&config).await?;
    let (note, is_first_start) = first_start(&config)?;
    let config = Config { awaits_log: !is_first_start, ..config };
    let signal = process::stop_signal()?;
    // These keep the list of validators beside the network file current, which is how a validator
    // that has lost its data finds its peers.
    find_validators(&config.network, None).await?;
    let handle = start(&config, is_first_start)?;
    let _following = handle.follow_committee(&config)?;
    tracing::info!(id = %handle.validator().status().id, api = %handle.api(), "validator started");
    tollgate_app::api_address::record(&config.key, &config.data, Some(handle.api()));
    let next = tokio::select! {
        why = handle.stopped() => match why {
            Stopped::Torn => ControlFlow::Continue(()),
            why => return Err(why.into()),
        },
        Err(error) = await_first_block(handle.validator(), &config.key, &note, is_first_start) => return Err(error.into()),
        () = signal => ControlFlow::Break(()),
    };
    handle.stop().await;
    Ok(next)
}

/// Starts the validator, which ends its last export: it may now get blocks that the export lacks.
fn start(config: &Config, is_first_start: bool) -> anyhow::Result<Handle> {
    let start = || Ok(tollgate_validator::start(config, Hooks::default())?);
    let (network, _) = tollgate_config::load_network(&config.network)?;
    let began_from = network.origin().restart.map(|restart| restart.handover);
    if is_first_start && let Some(handover) = began_from {
        ensure!(
            crate::found::may_take(&config.key, handover)?,
            "this validator has run on the old network since its export, so the new one may lack confirmed payments; export again with the old configuration, and if the digest is not {handover}, hold a new ceremony"
        );
        return start();
    }
    let Some(earlier) = end_export(&config.key, began_from)? else { return start() };
    start().inspect_err(|_| _ = crate::found::note_export(&config.key, earlier))
}

/// Voids the last export, and returns it. The one that this log `began_from` is dealt with at its first block.
fn end_export(key: &Path, began_from: Option<Digest>) -> anyhow::Result<Option<Digest>> {
    const ADVICE: &str = "a start must void this validator's last export, so let it read and \
                          replace that note; or delete the note and the handover, and export again when they are needed";
    let earlier = crate::found::last_export(key).context(ADVICE)?;
    let earlier = earlier.filter(|&handover| Some(handover) != began_from);
    if earlier.is_some() {
        crate::found::note_survivor(key).context(ADVICE)?;
    }
    Ok(earlier)
}

/// Where a founder's note is, and whether it lets this log begin. An empty one is its operator's word for that.
fn first_start(config: &Config) -> anyhow::Result<(PathBuf, bool)> {
    let note = note_of(config);
    if !note.exists() {
        return Ok((note, false));
    }
    // A note that outlived the first block would allow a second log, so it must be one that can be deleted.
    let rewrite = || {
        let named = fs::read(&note).map_err(FileError::at(&note))?;
        files::write(&note, &named).map(|()| named)
    };
    let named = rewrite().with_context(|| {
        format!(
            "this validator could not delete {} at the first block; move it to {}, or delete it if the network has run",
            note.display(),
            config.data.join(NOTE_IN_DATA).display()
        )
    })?;
    Ok((note, named.is_empty() || named == founding_of(config)?.0))
}

fn founding_of(config: &Config) -> Result<Digest, FileError> {
    let founding = fs::read(&config.founding).map_err(FileError::at(&config.founding))?;
    Ok(crate::found::founding_digest(&founding))
}

fn note_of(config: &Config) -> PathBuf {
    let beside_key = crate::found::first_start_note(&config.key);
    if beside_key.exists() { beside_key } else { config.data.join(NOTE_IN_DATA) }
}

/// Deletes a founder's note once the log has begun. A validator that has neither says what it waits for.
async fn await_first_block(
    validator: &Validator,
    key: &Path,
    note: &Path,
    is_first_start: bool,
) -> Result<(), FileError> {
    let started = Instant::now();
    let mut must_explain = !is_first_start;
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
    // One of another ceremony is for a restart that has yet to run.
    if is_first_start && note.exists() {
        fs::remove_file(note).map_err(FileError::at(note))?;
    }
    // A restarted network has now gone beyond the export that it began from.
    if crate::found::last_export(key)?.is_some()
        && let Err(error) = crate::found::note_survivor(key)
    {
        tracing::warn!("{error}; delete that note, since this network has gone beyond its export");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::found::{first_start_note, founding_digest};

    fn founder(folder: &Path) -> Config {
        let anywhere = SocketAddr::from(([127, 0, 0, 1], 0));
        let config = Config::new(folder, anywhere, anywhere);
        fs::write(&config.founding, b"this ceremony").unwrap();
        config
    }

    #[test]
    fn an_export_that_cannot_be_voided_stops_a_start_on_the_old_network_and_none_on_the_new() {
        let folder = tempfile::tempdir().unwrap();
        let key = founder(folder.path()).key;
        let handover = Digest([1; 32]);
        crate::found::note_export(&key, handover).unwrap();
        fs::create_dir(key.with_added_extension("exported.draft")).unwrap();
        end_export(&key, None).unwrap_err();
        assert_eq!(end_export(&key, Some(handover)).unwrap(), None);
    }

    /// Putting a note back could undo its voiding by a start.
    #[tokio::test]
    async fn a_refused_export_does_not_write_the_note_of_the_last() {
        let folder = tempfile::tempdir().unwrap();
        let config = founder(folder.path());
        crate::found::note_export(&config.key, Digest([1; 32])).unwrap();
        fs::create_dir(config.key.with_added_extension("exported.draft")).unwrap();
        let _running = FolderLock::take(&config.data).unwrap();
        let out = folder.path().join("handover.bin");
        let refusal =
            export(config, out, false, Output { json: true }).await.unwrap_err().to_string();
        assert!(!refusal.contains("exported"), "{refusal}");
    }

    #[test]
    fn a_note_of_an_export_that_cannot_be_read_stops_a_start() {
        let folder = tempfile::tempdir().unwrap();
        let key = founder(folder.path()).key;
        // Not even root can read a folder as a file.
        fs::create_dir(key.with_added_extension("exported")).unwrap();
        end_export(&key, None).unwrap_err();
    }

    #[test]
    fn a_note_begins_only_the_log_of_its_own_ceremony() {
        let folder = tempfile::tempdir().unwrap();
        let config = founder(folder.path());
        let begins = |ceremony: &[u8]| {
            fs::write(first_start_note(&config.key), founding_digest(ceremony).0).unwrap();
            first_start(&config).unwrap().1
        };
        assert!(begins(b"this ceremony") && !begins(b"a later one"));
    }

    #[test]
    fn a_note_that_cannot_be_deleted_is_refused_before_any_vote_and_works_from_the_data_folder() {
        let folder = tempfile::tempdir().unwrap();
        let config = founder(folder.path());
        let note = first_start_note(&config.key);
        let moved = config.data.join("first-start");
        fs::write(&note, founding_digest(b"this ceremony").0).unwrap();
        // Not even root can write a draft in the place of a folder.
        fs::create_dir(note.with_added_extension("draft")).unwrap();
        let refusal = first_start(&config).unwrap_err().to_string();
        assert!(refusal.contains(&format!("move it to {}", moved.display())), "{refusal}");
        fs::create_dir(&config.data).unwrap();
        fs::rename(&note, &moved).unwrap();
        assert_eq!(first_start(&config).unwrap(), (moved, true));
    }
}
