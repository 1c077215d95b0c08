//! The live form from end to end, through the command line. These need root.
//!
//! A busy machine can only lower a score, so honest relays' scores are left to the scenarios that are
//! run by hand, and a run that is void for want of processors still has to keep every promise.

#![cfg(test)]

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tollgate_lab::report::Report;

fn start(scenario: &str, out: &Path) -> Child {
    let scenario = format!("{}/../../scenarios/{scenario}.toml", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-lab"));
    command.args(["run", &scenario, "--form", "live", "--out"]).arg(out);
    command.stdin(Stdio::null()).spawn().unwrap()
}

/// The processes whose command lines name a folder.
fn processes_in(folder: &Path) -> usize {
    let folder = folder.to_str().unwrap();
    let command_line =
        |entry: std::fs::DirEntry| std::fs::read_to_string(entry.path().join("cmdline")).ok();
    std::fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(command_line)
        .filter(|command| command.contains(folder))
        .count()
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "never: {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_relay_that_claims_thirty_times_its_link_gains_nothing_and_the_honest_are_paid() {
    let out = tempfile::tempdir().unwrap();
    let status = start("small-cheater", out.path()).wait().unwrap();
    let report: Report =
        serde_json::from_slice(&std::fs::read(out.path().join("report.json")).unwrap()).unwrap();
    assert!(status.success() && report.violations.is_empty(), "{:?}", report.violations);
    assert!(
        report.not_run.iter().all(|line| line.starts_with("the run is void")),
        "{:?}",
        report.not_run
    );
    let measure = |name| report.measures.get(name).unwrap();
    assert!((0.1..=1.25).contains(&measure("cheater_score_ratio")));
    assert!(measure("cheater_pay_ratio") <= 1.01);
    assert!(measure("honest_pay_share") >= 0.99);
    assert!(measure("scored_share") >= 0.9);
    assert_eq!(measure("unexplained_deaths"), 0.0);
    assert!(std::fs::read_to_string(out.path().join("report.html")).unwrap().contains("<svg"));
}

#[test]
fn a_run_that_is_killed_leaves_no_node_and_no_mount_behind() {
    let out = tempfile::tempdir().unwrap();
    let mut lab = start("small-cheater", out.path());
    eventually("its 21 nodes run", || processes_in(out.path()) > 21);
    lab.kill().and_then(|()| lab.wait()).unwrap();
    eventually("they are gone", || processes_in(out.path()) == 0);
    assert!(
        !std::fs::read_to_string("/proc/mounts").unwrap().contains(out.path().to_str().unwrap())
    );
}
