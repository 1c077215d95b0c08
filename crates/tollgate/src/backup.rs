//! `tollgate validator backup` and `tollgate validator restore`.

use std::io;
use std::path::{Component, Path, PathBuf};

use tollgate_app::output::Output;
use tollgate_validator::{BackupReport, Config, RestoreOptions};

/// Make a backup in a folder, or bring it up to date. The validator may be running.
///
/// With the witnesses' copies of the later blocks, one backup brings the ledger back after every validator's disk is
/// lost. It does not have the validator's key. Only new files are copied, and a run that fails or is killed leaves the
/// former backup.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate validator backup /mnt/backup/tollgate")]
pub struct Backup {
    /// The backup's folder, on another disk than the validator's.
    folder: PathBuf,
    /// The validator's configuration.
    #[arg(long, default_value = "validator.toml", value_name = "FILE")]
    config: PathBuf,
    /// Its data folder, if it runs with another than the configuration's.
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Read every file that earlier runs copied, and not only 512 MiB of them. Damaged ones are replaced.
    // Off by default, since it reads up to 50 GB, where a plain run reads a sample. Give it if the disk is in doubt.
    // See journal/backups.md.
    #[arg(long)]
    check: bool,
}

/// Fill a stopped validator's empty data folder from a backup, which may be another validator's.
///
/// Every file is checked against the network's certificates first. The configuration, the network file and the founding
/// file are put back too, if they are gone. The key is not.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate validator restore /mnt/backup/tollgate")]
pub struct Restore {
    /// The backup's folder.
    folder: PathBuf,
    /// The validator's configuration.
    #[arg(long, default_value = "validator.toml", value_name = "FILE")]
    config: PathBuf,
    /// Restore to this data folder instead.
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Only check the backup. The validator may be running.
    #[arg(long)]
    dry_run: bool,
    /// Go on without any damaged files of epochs or notes, which the validator then asks its peers for.
    // Off by default, since another backup may be whole. Give it when none is. It has no gain to measure. See
    // journal/backups.md.
    #[arg(long)]
    partial: bool,
}

impl Backup {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let file = Config::load(&self.config)?;
        let config = Config { data: self.data.unwrap_or(file.data), ..file };
        anyhow::ensure!(
            !resolved(&self.folder)?.starts_with(resolved(&config.data)?),
            "{} is in this validator's data folder, and would be lost with it; name a folder on another disk",
            self.folder.display()
        );
        let report = tollgate_validator::back_up(&self.config, &config, &self.folder, self.check)?;
        let text = format!(
            "{} has the ledger as of block {}. Copied {}.",
            self.folder.display(),
            report.height,
            copied(&report)
        );
        show(output, &report, text)
    }
}

impl Restore {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let options = RestoreOptions {
            data: self.data.as_deref(),
            is_dry_run: self.dry_run,
            is_partial: self.partial,
        };
        let report = tollgate_validator::restore(&self.config, &self.folder, options)?;
        let BackupReport { network, height, .. } = report;
        let text = if self.dry_run {
            format!(
                "The backup has network {network:.12} as of block {height}, and can be restored."
            )
        } else {
            format!(
                "Restored network {network:.12} as of block {height}, from {}.\n\
                 Start the validator. Its peers or the witnesses will give it the later blocks.",
                copied(&report)
            )
        };
        show(output, &report, text)
    }
}

/// Where a path leads, through links and `..`, though its last folders may not exist yet.
fn resolved(path: &Path) -> io::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for part in std::path::absolute(path)?.components() {
        if part == Component::ParentDir {
            resolved.pop();
        } else {
            resolved.push(part);
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    Ok(resolved)
}

fn copied(report: &BackupReport) -> String {
    let plural = if report.copied_files == 1 { "" } else { "s" };
    format!(
        "{} file{plural} ({})",
        report.copied_files,
        tollgate_protocol::ByteCount(report.copied_bytes)
    )
}

fn show(output: Output, report: &BackupReport, mut text: String) -> anyhow::Result<()> {
    const NAMED: usize = 20;
    if !report.lacking.is_empty() {
        let (named, others) = report.lacking.split_at(NAMED.min(report.lacking.len()));
        let more =
            if others.is_empty() { String::new() } else { format!(", and {} more", others.len()) };
        text += &format!("\nLeft out, as damaged or missing: {}{more}.", named.join(", "));
    }
    output.show(report, text)
}
