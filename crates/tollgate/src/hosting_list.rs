//! `tollgate hosting-list`: the ranges that can be rented, from IPFire's location database.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;
use tollgate_app::output::Output;
use tollgate_directory::{LocationDatabase, as_number};
use tollgate_platform::files;

/// Build a list of hosting firms' addresses, for validators to vote on.
///
/// Relays on the list share a small part of all users, so renting addresses gains a ring little. Scores and pay do not
/// depend on it. The same dump and flags give everyone the same digest.
#[derive(clap::Args)]
#[command(after_help = "Example, on Debian:
  apt install location libloc-database
  location dump location.txt
  tollgate hosting-list location.txt --out hosting.txt
  tollgate wallet vote hosting-list hosting.txt")]
pub struct Arguments {
    /// What `location dump` wrote.
    dump: PathBuf,
    /// Where to write the list.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The numbers of ASes to list, whatever their names.
    #[arg(long, value_name = "NUMBER", value_delimiter = ',', value_parser = as_number)]
    add: Vec<u32>,
    /// The numbers of ASes to leave out.
    #[arg(long, value_name = "NUMBER", value_delimiter = ',', value_parser = as_number)]
    omit: Vec<u32>,
}

pub fn run(Arguments { dump, out, add, omit }: Arguments, output: Output) -> anyhow::Result<()> {
    let read = || LocationDatabase::read(BufReader::new(File::open(&dump)?));
    let database = read().with_context(|| format!("cannot read {}", dump.display()))?;
    let mut firms = database.hosting_firms();
    firms.extend(add);
    firms.retain(|firm| !omit.contains(firm));
    let list = database
        .hosting_list(&firms)
        .context("the list would be too long; leave out some with --omit")?;
    let digest = list.digest();
    let text = format!(
        "# Hosting firms' addresses, and all of IPv6.\n\
         # From the IPFire Project's location database, https://location.ipfire.org/, under CC BY-SA 4.0.\n{list}"
    );
    files::write_public(&out, text.as_bytes())?;
    let firms = firms.len();
    let ranges = list.len();
    output.show(
        &json!({ "digest": digest, "firms": firms, "ranges": ranges }),
        format!(
            "Wrote {}: {ranges} ranges of {firms} firms.\nIts digest is {digest}.",
            out.display()
        ),
    )
}
