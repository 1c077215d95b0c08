//! Runs the simulation as its users do.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use std::process::Command;

use serde_json::Value;

fn simulate(arguments: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-simulation"));
    String::from_utf8(command.args(arguments).output().unwrap().stdout).unwrap()
}

/// In order of seed.
fn reports(arguments: &[&str]) -> Vec<Value> {
    let output = simulate(&[arguments, &["--json"]].concat());
    let mut reports: Vec<Value> =
        output.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    reports.sort_by_key(|report| report["seed"].as_u64());
    reports
}

#[test]
fn a_seed_replays_exactly_with_or_without_logs_and_another_seed_differs() {
    let digests = || -> Vec<_> {
        reports(&["0..8"]).iter().map(|it| it["digest"].as_str().unwrap().to_owned()).collect()
    };
    let mut first = digests();
    assert_eq!(first, digests());
    assert!(simulate(&["0", "--log", "debug"]).contains(&format!("digest {},", first[0])));
    first.sort();
    first.dedup();
    assert_eq!(first.len(), 8);
}
