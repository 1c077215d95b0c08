//! The live form: real nodes and real bytes, over links that the kernel shapes.
//!
//! Each validator, relay and prober is a process in a network namespace of its own. Each user is a
//! thread with the real client and its own address. The lab is their internet, their disks and their
//! clocks, and learns the truth from there and from bytes checked at both ends.
//!
//! On many hosts, the same command line is started on each. `docs/lab.md` has the details.

mod active_transfers;
pub mod address;
mod bulletin;
mod counters;
mod deal;
mod events;
mod host;
mod idle;
mod judge;
mod machine;
pub mod member;
mod net;
mod node;
mod observation;
mod observer;
pub mod origin;
mod parts;
mod process;
mod reports;
mod sandbox;
mod setup;
mod speed;
mod testbed;
mod timetable;
mod user;
mod user_session;
mod workload;

use std::path::Path;
use std::process::{Child, Command, ExitCode};

use anyhow::{Context, ensure};

use self::judge::Judge;
pub use self::observation::Observation;
use self::observation::Observations;
pub use self::setup::Setup;
use self::setup::{Control, Spec};
pub use self::testbed::Testbed;
pub use self::timetable::Timetable;
use crate::coordinator::Hosts;
use crate::population::Population;
use crate::scenario::{Changes, Nat, Scenario};
use crate::{html, measures, tool};

/// With this many processors for each process, a control runs beside the run that it is for, and not after it.
const ROOM_FOR_A_CONTROL: usize = 24;
const SEEN: &str = "seen.json";

/// What only the live form takes.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "The live form")]
pub struct Options {
    /// Change the system under test, as in `--tune params.pull_ms=6000`. A key begins with
    /// `params`, `policy`, `hosting`, `validator`, `relay`, `prober` or `client`.
    #[arg(long, value_name = "KEY=VALUE")]
    pub tune: Vec<String>,
    /// Make no control run, and so leave out the measures that need one.
    // Off by default, since a cheat's gain is measured against the control. It saves the controls'
    // time: with them run on other hosts, `market` took 20 minutes, and not an hour. Use it then,
    // or when only the promises matter. See journal/live-scenarios.md.
    #[arg(long)]
    pub no_control: bool,
    /// End after one quiet epoch, though pay is still held. That pay then counts as not paid.
    // Off by default, since it understates pay. It saves the epochs in which held pay is released;
    // how long those take was not measured. Use it for a run with long epochs whose pay is not in
    // question. See journal/forty-thousand.md.
    #[arg(long)]
    pub one_quiet_epoch: bool,
    /// Act out only a control run, in a folder within `--out`, for `report` to find there.
    #[arg(long, conflicts_with = "no_control")]
    control: Option<Control>,
    /// Which of one machine's processes this is, where one would need too many open files.
    #[arg(long, hide = true, conflicts_with = "hosts")]
    part: Option<usize>,
}

/// Acts out the live form of a scenario file, and writes the report.
pub fn run(
    text: String,
    changes: Changes,
    options: &Options,
    hosts: &Hosts,
    out: &Path,
) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(hosts.witness_hosts == 0, "only the full form takes --witness-hosts");
    let spec = Spec { text, changes, tuning: options.tune.clone(), control: options.control };
    let scenario = spec.scenario()?;
    check_tools(&scenario)?;
    if let Some(code) = sandbox::enter()? {
        return Ok(code);
    }
    let out = options.control.map_or(out.to_owned(), |control| control.folder(out));
    let out = options.part.map_or(out.clone(), |part| parts::folder(&out, part));
    std::fs::create_dir_all(&out).with_context(|| format!("cannot make {}", out.display()))?;
    let out = &out.canonicalize()?;
    let here = hosts.here();
    // Another host first has to learn whether its folder is from this same run.
    if here == 0 {
        clear(out);
    }
    let mut hosts = hosts.addresses(options.control.map_or(0, |control| 1 + control as u16))?;
    let is_alone = hosts.is_empty();
    let parts = parts::count(&Population::of(&scenario), parts::most_files()?);
    if is_alone && parts > 1 {
        hosts = parts::addresses(parts);
    }
    if let Some(part) = options.part {
        return host::act(spec, out, hosts, part, options.one_quiet_epoch)
            .map(|_| ExitCode::SUCCESS);
    }
    let wanted = [
        (Control::Calm, "victim_score_share"),
        (Control::Calm, "partition_goodput_share"),
        (Control::Calm, "transfer_time_ratio"),
        (Control::Unprobed, "goodput_share"),
        (Control::Truthful, "cheater_gain"),
    ];
    let mut controls: Vec<_> = wanted
        .into_iter()
        .filter(|entry| scenario.targets.need(entry.1))
        .map(|entry| entry.0)
        .collect();
    controls.dedup();
    controls.retain(|_| options.control.is_none() && !options.no_control);
    let room =
        std::thread::available_parallelism()?.get() >= parts * ROOM_FOR_A_CONTROL && is_alone;
    let mut beside =
        controls.first().filter(|_| room).map(|&control| start_control(control)).transpose()?;

    let other_parts = if is_alone && parts > 1 { parts::start(parts)? } else { Vec::new() };
    let seen = host::act(spec, out, hosts, here, options.one_quiet_epoch)?;
    for mut part in other_parts {
        // All that it saw has been handed in, or is reported as lost.
        part.kill().and_then(|()| part.wait())?;
    }
    for &control in &controls {
        let status = beside.take().map_or_else(|| start_control(control), Ok)?.wait()?;
        ensure!(status.success(), "the {control} control run ended with {status}");
    }
    let Some(seen) = seen else { return Ok(ExitCode::SUCCESS) };
    std::fs::write(out.join(SEEN), serde_json::to_vec(&seen)?)?;
    // It can take gigabytes, and is about to be read again.
    drop(seen);
    if options.control.is_some() { Ok(ExitCode::SUCCESS) } else { conclude(out) }
}

/// Writes the report from what a run left in its folder.
pub fn conclude(out: &Path) -> anyhow::Result<ExitCode> {
    let load = |folder: &Path| {
        let seen: Observations = serde_json::from_slice(&std::fs::read(folder.join(SEEN))?)?;
        anyhow::Ok((Setup::load(folder)?, seen))
    };
    let (setup, seen) =
        load(out).with_context(|| format!("no live run ended in {}", out.display()))?;
    let judge = Judge::new(&setup, &seen);
    let histories = judge.histories();
    let mut report = judge.report(&histories);
    for control in Control::ALL {
        let Ok((its_setup, its_seen)) = load(&control.folder(out)) else { continue };
        let other = Judge::new(&its_setup, &its_seen);
        let theirs = other.histories();
        let its_report = other.report(&theirs);
        let theirs_too = |line: &String| format!("in the {control} control run, {line}");
        report.violations.extend(its_report.violations.iter().map(theirs_too));
        report.not_run.extend(
            its_report
                .not_run
                .iter()
                .filter(|line| !setup.scenario.not_run.contains(line))
                .map(theirs_too),
        );
        if control == Control::Calm {
            let share =
                measures::victim_score_share(&setup.scenario, &setup.all, &histories, &theirs);
            report.measures.set("victim_score_share", share);
            judge.partition_goodput(&other, &mut report);
            let times = [&report, &its_report].map(|run| run.measures.get("transfer_time_p95_s"));
            if let [Some(here), Some(calm)] = times {
                report.measures.set("transfer_time_ratio", measures::ratio(here, calm));
            }
        } else if control == Control::Truthful {
            measures::gain(&setup.scenario, &setup.all, &histories, &theirs, &mut report);
        } else {
            report
                .measures
                .set("goodput_share", measures::ratio(judge.goodput().1, other.goodput().1));
        }
    }
    for (count, what) in judge.complaints().iter().take(12) {
        eprintln!("{count:>8} times, {what}");
    }
    let code = report.conclude(&setup.scenario.targets, out)?;
    let traffic: Vec<_> = judge.seconds().into_values().collect();
    std::fs::write(out.join("votes.csv"), reports::table(&setup, &seen)?)?;
    std::fs::write(out.join("links.csv"), reports::links(&setup, &seen, &histories)?)?;
    html::write(&setup.scenario, &setup.all, &histories, &traffic, &report, out)?;
    Ok(code)
}

fn check_tools(scenario: &Scenario) -> anyhow::Result<()> {
    let all = Population::of(scenario);
    let nat = |kinds: &[Nat]| all.relays.iter().any(|relay| kinds.contains(&relay.nat));
    let needs = [
        ("ip", "iproute2", true),
        ("tc", "iproute2", true),
        (
            "nft",
            "nftables",
            net::Net::walled(scenario)
                || nat(&[Nat::Mapped, Nat::Cone, Nat::Symmetric])
                || all.relays.iter().any(|relay| relay.replay_mbps.is_some()),
        ),
        ("miniupnpd", "miniupnpd-nftables", nat(&[Nat::Mapped])),
        ("mkfs.ext4", "e2fsprogs", !events::fragile(scenario, &all).is_empty()),
    ];
    for (program, package, needed) in needs {
        ensure!(
            !needed || tool::installed(program),
            "this scenario needs `{program}`: install {package}"
        );
    }
    Ok(())
}

/// Clears a folder of what an earlier run left, and of nothing else.
fn clear(out: &Path) {
    if out.join(Setup::PLAN).exists() {
        let controls = Control::ALL.map(|control| control.folder(out));
        let folders = ["machines", "logs", "record", parts::FOLDER].map(|name| out.join(name));
        for folder in folders.into_iter().chain(controls) {
            drop(std::fs::remove_dir_all(folder));
        }
        let tables = ["relays.csv", "votes.csv", "links.csv"];
        for name in tables.into_iter().chain([SEEN, "report.json", "report.html", Setup::PLAN]) {
            drop(std::fs::remove_file(out.join(name)));
        }
    }
}

fn start_control(control: Control) -> anyhow::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command.args(std::env::args_os().skip(1)).arg(format!("--control={control}"));
    command.env_remove(sandbox::INSIDE).spawn().context("cannot start a control run")
}
