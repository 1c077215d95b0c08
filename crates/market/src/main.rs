//! What relays earn, honest or not. `journal/market-attacks.md` has the figures.
//!
//! The directory's dealer, and every client's pool and stopwatch, are the real ones. The network is a
//! flow-level model, in which downloads share each link max-min fairly. There is no TCP, churn, NAT,
//! upload or probe traffic, and each download has a connection of its own. That makes it
//! some hundred times faster than the lab, which should confirm what it finds.

mod addresses;
mod attack;
mod client;
mod comparison;
mod full_size;
mod outcome;
mod relays;
mod run;
mod world;

use std::path::PathBuf;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use tollgate_protocol::Params;

use crate::attack::{ATTACKS, RINGS, Ring, Sybils};
use crate::comparison::{Comparison, Runs};
use crate::relays::BYTES_PER_MBIT;
use crate::world::World;

/// Models Tollgate's market, in which a tenth of the relays collude.
#[derive(Parser)]
struct Arguments {
    table: Table,
    #[arg(default_value = "lab")]
    world: WorldName,
    /// How many seeds each figure is the mean of.
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    /// Only the attacks whose names contain one of these.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Demand over capacity, in place of the world's. It comes from more users, or fewer.
    #[arg(long)]
    load: Option<f64>,
    /// Deal as when no census is in force.
    #[arg(long)]
    no_census: bool,
    /// For `addresses`: what `location dump` wrote.
    #[arg(long, value_name = "FILE", required_if_eq("table", "addresses"))]
    dump: Option<PathBuf>,
    /// For `addresses`: count only the relays that passes show, which is 20 times as fast.
    #[arg(long)]
    deals_only: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Table {
    /// What honest relays earn and users wait, and what each attack changes.
    Attacks,
    /// What one link gains by appearing as several relays.
    Sybils,
    /// The share of all bytes that each kind of ring takes.
    Rings,
    /// The same among 40,000 relays at real addresses, in Driftway's world with no census.
    Addresses,
}

#[derive(Clone, Copy, ValueEnum)]
enum WorldName {
    /// Small relays, and users who outrun them.
    Lab,
    /// The same, with users who keep to a few sites.
    FewSites,
    /// Large relays, which outrun most users.
    Driftway,
}

fn main() -> std::io::Result<()> {
    let Arguments { table, world, seeds, only, load, no_census, dump, deals_only } =
        Arguments::parse();
    if let (Table::Addresses, Some(dump)) = (table, dump) {
        let world = World { load: load.unwrap_or(World::DRIFTWAY.load), ..World::DRIFTWAY };
        let is_wanted = |name: &str| is_wanted(name, &only);
        full_size::print(&addresses::Internet::read(&dump)?, world, seeds, is_wanted, deals_only);
        return Ok(());
    }
    let mut world = match world {
        WorldName::Lab => World::LAB,
        WorldName::FewSites => World::FEW_SITES,
        WorldName::Driftway => World::DRIFTWAY,
    };
    world.has_census = !no_census;
    if let Some(load) = load {
        world.users = (world.users as f64 * load / world.load) as usize;
        world.load = load;
    }
    let honest = Runs::of(world, Ring::Honest(1.0), seeds);
    print_honest(&honest);
    match table {
        Table::Attacks => print_attacks(world, seeds, &only, honest.transfer_time_s(95)),
        Table::Rings => print_rings(world, seeds, &only),
        Table::Sybils => print_sybils(world, seeds, honest.mean(|outcome| outcome.total_mbps)),
        Table::Addresses => unreachable!("it requires a dump"),
    }
    Ok(())
}

fn print_honest(runs: &Runs) {
    let [p50, p95] = [50, 95].map(|percentile| runs.transfer_time_s(percentile));
    let knee = runs.mean(|outcome| outcome.knee_mbps);
    let channels = runs.mean(|outcome| outcome.channels_per_user);
    println!(
        "No attack: p50 {p50:.2} s, p95 {p95:.2} s, knee {knee:.1} Mbps, {channels:.1} channels each"
    );
    let mut earnings = Vec::new();
    for (quarter, name) in ["smallest", "largest"].into_iter().enumerate() {
        let mbps = runs.mean(|outcome| outcome.quarter_mbps[quarter]);
        let fill = runs.mean(|outcome| outcome.quarter_fill[quarter]);
        let relative = fill / runs.mean(|outcome| outcome.honest_fill);
        let percent = 100.0 * fill;
        println!(
            "The {name} quarter: {mbps:.2} Mbps each, {percent:.0}% full, yield {relative:.2}"
        );
        earnings.push(mbps);
    }
    println!("Largest over smallest: {:.2}", earnings[1] / earnings[0]);
}

fn print_attacks(world: World, seeds: u64, only: &[String], calm_p95_s: f64) {
    let attacks = ATTACKS.par_iter().filter(|(name, _)| is_wanted(name, only));
    let rows: Vec<_> =
        attacks.map(|&(name, attack)| (name, Comparison::of(world, attack, seeds))).collect();
    println!("offers  gain  traffic  p95 ratio");
    for (name, Comparison { offered, gain, traffic_ratio, p95_s }) in rows {
        let slowdown = p95_s / calm_p95_s;
        println!("{offered:6.2} {gain:5.2} {traffic_ratio:8.2} {slowdown:10.2}  {name}");
    }
}

fn print_sybils(world: World, seeds: u64, total_mbps: f64) {
    let identities = world.identities_per_link;
    let links = (world.relays / 10 / identities) as f64;
    let link_mbps =
        |sybils| Runs::of(world, Ring::Sybils(sybils), seeds).ring_share() * total_mbps / links;
    let single = link_mbps(Sybils::Single);
    println!("As one relay, the largest link carries {single:.1} Mbps. As {identities}:");
    let stake = Params::for_epoch_ms(600_000).relay_stake.0 as f64;
    for sybils in [Sybils::OnePrefix, Sybils::Split, Sybils::Shared] {
        let mbps = link_mbps(sybils);
        let minutes = (identities - 1) as f64 * stake / (BYTES_PER_MBIT * mbps) / 60.0;
        let gain = mbps / single;
        println!("{gain:6.2} times that, and the extra stake in {minutes:.0} minutes: {sybils:?}");
    }
}

fn print_rings(world: World, seeds: u64, only: &[String]) {
    let rings = RINGS.par_iter().filter(|(name, _)| is_wanted(name, only));
    let rows: Vec<_> = rings.map(|&(name, ring)| (name, Runs::of(world, ring, seeds))).collect();
    println!("bytes %  worst  p95 s  knee");
    for (name, runs) in rows {
        let percent = 100.0 * runs.ring_share();
        let p95_s = runs.transfer_time_s(95);
        let knee = runs.mean(|outcome| outcome.knee_mbps);
        let worst = 100.0 * runs.worst_ring_share();
        println!("{percent:7.1} {worst:6.1} {p95_s:6.2} {knee:5.0}  {name}");
    }
}

fn is_wanted(name: &str, only: &[String]) -> bool {
    only.is_empty() || only.iter().any(|part| name.contains(part))
}
