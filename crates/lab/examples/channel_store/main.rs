//! What it costs to keep channels: for each receipt, in memory, on disk, and at a restart.
//!
//! ```text
//! cargo run --release --example channel_store -- --channels 4000000 --dir /tmp/store
//! ```
//!
//! Signatures and the log itself are not timed. At the end
//! the store is opened again from disk, and every channel that had a receipt is read back.

mod table;
mod traffic;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::Parser;
use tollgate_lab::usage::Usage;

use crate::traffic::Traffic;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 4_000_000)]
    channels: usize,
    /// How many blocks of 20,000 receipts.
    #[arg(long, default_value_t = 150)]
    blocks: usize,
    /// A folder that does not exist yet. It is removed afterwards.
    #[arg(long)]
    dir: PathBuf,
}

struct Figures {
    blocks: Vec<Lap>,
    restart: Duration,
}

/// How long a block held up execution, and the processor time of all threads meanwhile.
struct Lap {
    wall: Duration,
    cpu_s: f64,
}

/// Starts timing a block.
fn stopwatch() -> impl FnOnce() -> Lap {
    let cpu_s = || Usage::of(std::process::id()).map_or(0.0, |usage| usage.cpu_s);
    let before = cpu_s();
    let start = Instant::now();
    move || Lap { wall: start.elapsed(), cpu_s: cpu_s() - before }
}

fn main() -> anyhow::Result<()> {
    let Options { channels, blocks, dir } = Options::parse();
    std::fs::create_dir(&dir)?;
    let traffic = Traffic::new(channels, blocks);
    let figures = table::run(&traffic, &dir)?;
    let each_us = |seconds: fn(&Lap) -> f64| {
        figures.blocks.iter().map(seconds).sum::<f64>() * 1e6 / (blocks * traffic::BLOCK) as f64
    };
    println!(
        "{channels} channels: {:.2} us a receipt ({:.2} of CPU), slowest block {:.0?}, \
         restart {:.2?}, disk {} MB, peak memory {} MB",
        each_us(|lap| lap.wall.as_secs_f64()),
        each_us(|lap| lap.cpu_s),
        figures.blocks.iter().map(|lap| lap.wall).max().unwrap_or_default(),
        figures.restart,
        size_of(&dir)? / 1_000_000,
        Usage::of(std::process::id()).map_or(0, |usage| usage.peak_bytes) / 1_000_000,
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
