//! What it costs to keep channels: for each receipt, in memory, on disk, and at a restart.
//!
//! ```text
//! cargo run --release --example channel_store -- table --channels 4000000 --dir /tmp/store
//! ```
//!
//! Signatures and the log itself cost the same whatever the store, so neither is timed. At the end
//! the store is opened again from disk, and every channel that had a receipt is read back.

mod qmdb;
mod table;
mod traffic;

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Parser;

use crate::traffic::Traffic;

#[derive(Parser)]
struct Options {
    store: Store,
    #[arg(long, default_value_t = 4_000_000)]
    channels: usize,
    /// How many blocks of 20,000 receipts.
    #[arg(long, default_value_t = 150)]
    blocks: usize,
    /// A folder that does not exist yet. It is removed afterwards.
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Store {
    Table,
    Qmdb,
}

struct Figures {
    /// How long each block held up execution.
    blocks: Vec<Duration>,
    restart: Duration,
}

fn main() -> anyhow::Result<()> {
    let Options { store, channels, blocks, dir } = Options::parse();
    std::fs::create_dir(&dir)?;
    let traffic = Traffic::new(channels, blocks);
    let figures = match store {
        Store::Table => table::run(&traffic, &dir)?,
        Store::Qmdb => qmdb::run(&traffic, &dir)?,
    };
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    let spent: Duration = figures.blocks.iter().sum();
    println!(
        "{store:?}, {channels} channels: {:.3} us a receipt, slowest block {:.1?}, restart {:.2?}, \
         disk {} MB, peak memory {}",
        spent.as_secs_f64() * 1e6 / (blocks * traffic::BLOCK) as f64,
        figures.blocks.iter().max().unwrap_or(&Duration::ZERO),
        figures.restart,
        size_of(&dir)? / 1_000_000,
        peak.trim(),
    );
    Ok(std::fs::remove_dir_all(&dir)?)
}

fn size_of(path: &Path) -> std::io::Result<u64> {
    if path.is_dir() {
        path.read_dir()?.map(|entry| size_of(&entry?.path())).sum()
    } else {
        Ok(path.metadata()?.len())
    }
}
