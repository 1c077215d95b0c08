//! A deterministic simulation of Tollgate's data plane.
//!
//! Real clients, relays and probers, and the real ledger, run on one thread over a simulated
//! network while faults strike. A seed decides everything, so a run that breaks a promise can be
//! replayed exactly. `docs/simulation.md` says what is modelled and what is checked.

mod batch;
mod bugs;
mod check;
mod libc_overrides;
mod machine;
mod net;
mod nodes;
mod plan;
mod traffic;
mod validators;
mod world;

use std::io::Write;
use std::ops::Range;
use std::process::ExitCode;

use anyhow::anyhow;
use clap::Parser;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::prelude::*;

use crate::bugs::Bug;
use crate::check::{Property, Report};
use crate::plan::{Node, Plan};
use crate::world::World;

/// Runs Tollgate's clients, relays, probers and ledger in a seeded simulation.
#[derive(Parser)]
struct Arguments {
    /// A seed such as 7, to print its trace; or a range such as 0..1000, to list those that fail.
    #[arg(value_parser = parse_seeds)]
    seeds: Seeds,
    /// Adds the nodes' logs to a trace, as in `debug` or `tollgate_client=trace`.
    #[arg(long)]
    log: Option<Targets>,
    /// Prints each seed's report as a line of JSON, and nothing else.
    #[arg(long)]
    json: bool,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    jobs: Option<usize>,
    #[command(flatten)]
    variant: Variant,
}

/// What changes the world that a seed makes.
#[derive(Clone, Copy, clap::Args)]
struct Variant {
    /// Plants a bug, which some seeds should find.
    #[arg(long)]
    plant: Option<Bug>,
    /// In place of faults, a market in which two of eight relays give users this share of their links.
    #[arg(long, value_name = "SHARE")]
    throttle: Option<f64>,
    /// Keeps a seed's nodes, links and faults, and draws everything else anew. A seed that has failed
    /// once is far likelier than others to fail again.
    #[arg(long, value_name = "N", default_value_t = 0)]
    redraw: u32,
}

#[derive(Clone)]
enum Seeds {
    One(u64),
    Many(Range<u64>),
}

fn parse_seeds(text: &str) -> Result<Seeds, std::num::ParseIntError> {
    Ok(match text.split_once("..") {
        Some((start, end)) => Seeds::Many(start.parse()?..end.parse()?),
        None => Seeds::One(text.parse()?),
    })
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    let is_clean = match arguments.seeds.clone() {
        Seeds::Many(seeds) => batch::run(seeds, &arguments)?,
        Seeds::One(seed) => {
            let report = simulate(seed, &arguments)?;
            if arguments.json {
                println!("{}", serde_json::to_string(&report)?);
            } else {
                let Report { digest, cpu_s, .. } = &report;
                let violations = batch::describe_violations(&report);
                writeln!(std::io::stdout(), "{violations}digest {digest}, {cpu_s:.2} s of CPU")
                    .ok();
            }
            report.violations.is_empty()
        }
    };
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs one seed. A process can do so only once.
fn simulate(seed: u64, arguments: &Arguments) -> anyhow::Result<Report> {
    /// Simulated time stands still while a task spins, so only real time can end that.
    const CPU_LIMIT_S: u64 = 120;
    rlimit::Resource::CPU.set(CPU_LIMIT_S, CPU_LIMIT_S)?;
    let Variant { plant, throttle, redraw } = arguments.variant;
    let plan = throttle.map_or_else(|| Plan::with_faults(seed), |share| Plan::market(seed, share));
    if let Some(targets) = arguments.log.clone() {
        let layer = tracing_subscriber::fmt::layer().with_timer(Prefix(plan.nodes()));
        tracing_subscriber::registry().with(layer.with_ansi(false)).with(targets).init();
    }
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let run = || {
        libc_overrides::take_over(seed ^ (u64::from(redraw) << 32));
        let world = World::new(seed, plan, plant, folder.path(), !arguments.json);
        // Tokio would swallow a task's panic.
        let record = world.record();
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            print_panic(panic);
            match record.try_lock() {
                Some(mut record) => record.violate(Property::Crash, panic.to_string()),
                None => std::process::abort(),
            }
        }));
        world.run()
    };
    std::thread::scope(|scope| scope.spawn(run).join()).map_err(|_| anyhow!("the world panicked"))
}

/// Begins a log line like a line of the trace.
struct Prefix(Vec<Node>);

impl FormatTime for Prefix {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        writer.write_str(&check::prefix(&self.0))
    }
}
