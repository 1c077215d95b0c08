//! `tollgate devnet`: a whole network on this machine, each node its own process.
//!
//! Nothing here is a shortcut that a real network lacks. Validators hold the real key ceremony, the
//! others bond and find each other through the ledger, and each node runs from an ordinary
//! configuration file that can be read as an example.

mod epochs;
mod layout;
mod ports;
mod processes;
mod sample;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tollgate_app::output::{Output, spinner};
use tollgate_platform::files::{self, FolderLock};
use tollgate_platform::process;
use tollgate_protocol::Witnesses;
use tollgate_uplink::Uplink;

use self::layout::Layout;
use self::ports::Ports;
use self::processes::{Node, Processes};

/// Run a whole network on this machine, until interrupted.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tollgate devnet\n  tollgate devnet --relays 20 --epoch 1m")]
pub struct Arguments {
    /// Where the nodes keep their files. An earlier devnet there is replaced.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// How often relays are measured and paid.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    epoch: Duration,
    /// How many validators. It takes four to survive the loss of one.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=64))]
    validators: u16,
    /// How many witnesses. It takes four to survive the loss of one. With none, a restore of the validators can undo payments.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(..=Witnesses::MAX as i64))]
    witnesses: u16,
    /// How many relays.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    relays: u16,
    /// How many probers. With none, every score is withheld.
    #[arg(long, default_value_t = 9)]
    probers: u16,
    /// How many clients, each with credit for 100 GB.
    #[arg(long, default_value_t = 1)]
    clients: u16,
    /// The speed that each relay claims, and holds itself to.
    #[arg(long, default_value_t = 50.0)]
    relay_mbps: f64,
    /// An HTTPS site for the relays to stand in front of. Its certificate may be self-signed.
    #[arg(long, value_name = "HOST:PORT")]
    cover: Option<tollgate_relay::CoverSite>,
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let stop = process::stop_signal()?;
    let (folder, _lock) = claim_folder(&arguments.dir)?;
    let mut processes = Processes::default();
    let mut ports = Ports::default();
    let result = tokio::select! {
        () = stop => Ok(()),
        result = operate(&arguments, &folder, &mut ports, &mut processes, output) => result,
    };
    processes.stop().await;
    result
}

async fn operate(
    arguments: &Arguments,
    folder: &Path,
    ports: &mut Ports,
    processes: &mut Processes,
    output: Output,
) -> anyhow::Result<()> {
    let progress = spinner("holding the key ceremony");
    let layout = Layout::write(arguments, folder, ports)?;
    layout.found().await?;
    // Each stage needs the one before. Starting all at once would work, through noisy retries.
    // Validators and witnesses need each other.
    for stage in layout.nodes.chunk_by(|a, b| a.role == b.role || b.role == "witness") {
        progress.set_message(format!("starting {}s", stage[0].role));
        for node in stage {
            processes.start(node.clone())?;
        }
        tokio::select! {
            death = processes.death() => bail!(death),
            ready = all_healthy(stage) => ready?,
        }
    }
    progress.finish_and_clear();

    let nodes = processes.nodes().to_vec();
    let listing = serde_json::json!({ "nodes": nodes });
    files::write(&folder.join("devnet.json"), &serde_json::to_vec_pretty(&listing)?)?;
    output.show(&listing, welcome(arguments, &nodes, &sample::serve(ports.next()?)?))?;

    let (network, endpoints) = tollgate_config::load_network(&layout.network_file)?;
    let uplink = Uplink::direct(network, &endpoints, None);
    let report_deaths = async {
        loop {
            let death = processes.death().await;
            output.show(&serde_json::json!({ "died": death }), &death)?;
        }
    };
    tokio::select! {
        result = epochs::follow(&uplink, &nodes, output) => result,
        result = report_deaths => result,
    }
}

/// Takes a folder that is empty, or holds only an earlier devnet, which it clears away.
fn claim_folder(folder: &Path) -> anyhow::Result<(PathBuf, FolderLock)> {
    const MARKER: &str = ".devnet";
    files::create_folder(folder)?;
    let folder = folder.canonicalize()?;
    let entries = fs::read_dir(&folder)?.collect::<Result<Vec<_>, _>>()?;
    ensure!(
        entries.is_empty() || folder.join(MARKER).exists(),
        "{} is not empty, and is not a devnet's; choose another --dir",
        folder.display(),
    );
    let lock = FolderLock::take(&folder.join(MARKER))?;
    for entry in entries.iter().filter(|entry| Layout::writes(&entry.file_name().to_string_lossy()))
    {
        let path = entry.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok((folder, lock))
}

async fn all_healthy(nodes: &[Node]) -> anyhow::Result<()> {
    const LONGEST_START: Duration = Duration::from_secs(90);
    for node in nodes {
        let healthy = async {
            while !node.is_healthy().await {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let late = || format!("{} did not become ready; see {}", node.name, node.log.display());
        tokio::time::timeout(LONGEST_START, healthy).await.ok().with_context(late)?;
    }
    Ok(())
}

fn welcome(arguments: &Arguments, nodes: &[Node], sample: &str) -> String {
    let Arguments { dir, epoch, .. } = arguments;
    let mut lines = vec![format!("Tollgate is running, with its files in {}:", dir.display())];
    for role in nodes.chunk_by(|a, b| a.role == b.role) {
        let plural = if role[0].role.ends_with('s') { "es" } else { "s" };
        let roles = format!("{}{}", role[0].role, if role.len() == 1 { "" } else { plural });
        lines.push(format!("{:4} {roles:11} {}", role.len(), role[0].api));
    }
    if let Some(socks) = nodes.iter().find_map(|node| node.socks) {
        lines.push(format!("\nTry:  curl -o /dev/null --socks5-hostname {socks} {sample}"));
    }
    let epoch = humantime::format_duration(*epoch);
    lines.push(format!("\nRelays are measured and paid every {epoch}. Ctrl-C stops everything."));
    lines.join("\n")
}
