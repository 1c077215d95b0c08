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
        reports(&["0..8"])
            .iter()
            .map(|report| report["digest"].as_str().unwrap().to_owned())
            .collect()
    };
    let mut first = digests();
    assert_eq!(first, digests());
    assert!(simulate(&["0", "--log", "debug"]).contains(&format!("digest {},", first[0])));
    first.sort();
    first.dedup();
    assert_eq!(first.len(), 8);
}

/// The properties on service fail in about one seed in 400, and which seeds those are changes with
/// any change to the data plane. So this bounds only their number. The program itself fails on any.
/// Of the others, only `Metering` failed in a run of 10,000 seeds, and only once.
#[test]
fn under_random_faults_no_seed_loses_money_or_bytes_and_under_3_percent_stall() {
    const SERVICE: [&str; 5] = ["Stall", "CutOff", "Interruption", "Lockout", "Hang"];
    let reports = reports(&["0..200"]);
    assert_eq!(reports.len(), 200);
    let mut stalled = Vec::new();
    for report in &reports {
        let seed = &report["seed"];
        let violations = report["violations"].as_array().unwrap();
        for violation in violations {
            let is_service = SERVICE.iter().any(|name| violation["property"] == *name);
            assert!(is_service, "seed {seed}: {violation}");
        }
        assert!(report["transfers"].as_array().unwrap().len() > 20, "seed {seed} carried nothing");
        stalled.extend(violations.first().map(|violation| format!("seed {seed}: {violation}")));
    }
    assert!(stalled.len() < 6, "{stalled:#?}");
}

/// Some seed must break the property with the bug, and keep it without.
fn assert_found(bug: &str, property: &str) {
    let breaks = |arguments: &[&str]| {
        let report = &reports(arguments)[0];
        report["violations"]
            .as_array()
            .unwrap()
            .iter()
            .any(|violation| violation["property"] == property)
    };
    let mut seeds = (0..100).map(|seed| seed.to_string());
    let is_found = seeds.any(|seed| breaks(&[&seed, "--plant", bug]) && !breaks(&[&seed]));
    assert!(is_found, "no seed shows {bug} as a violation of {property}");
}

macro_rules! planted_bugs {
    ($($test:ident: $bug:literal breaks $property:literal,)*) => {
        $(#[test]
        fn $test() {
            assert_found($bug, $property);
        })*
    };
}

planted_bugs! {
    a_flipped_bit_is_found: "exit-flips-a-bit" breaks "Integrity",
    a_truncated_download_is_found: "exit-truncates" breaks "Integrity",
    a_connection_that_hangs_is_found: "exit-hangs" breaks "Hang",
    a_relay_that_needs_a_quorum_is_found: "relay-needs-quorum" breaks "Stall",
    a_relay_that_forgets_its_receipts_is_found: "relay-forgets" breaks "Claims",
    a_client_that_forgets_its_channels_is_found: "client-forgets" breaks "Stall",
    a_client_that_never_returns_to_a_relay_is_found: "client-holds-grudges" breaks "Stall",
    a_client_that_gives_up_too_soon_is_found: "client-is-impatient" breaks "CutOff",
    a_receipt_that_is_counted_twice_is_found: "ledger-counts-twice" breaks "Receipts",
}
