//! The flood, the swarm and the full form from end to end, through the command line, at a small size.

#![cfg(test)]

use std::process::Command;

use tollgate_lab::report::Report;

/// The report of a run that kept every promise and acted everything out. A busy machine may void it.
fn lab(arguments: &[&str]) -> Report {
    let out = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-lab"));
    let status = command.args(arguments).arg("--out").arg(out.path()).status().unwrap();
    let report: Report =
        serde_json::from_slice(&std::fs::read(out.path().join("report.json")).unwrap()).unwrap();
    assert!(status.success() && report.violations.is_empty(), "{:?}", report.violations);
    let void = |line: &String| line.starts_with("the run is void");
    assert!(report.not_run.iter().all(void), "{:?}", report.not_run);
    report
}

#[test]
fn a_flood_of_stale_and_shuffled_receipts_counts_each_byte_once() {
    let report = lab(&["flood", "--channels", "2000", "--relays", "20", "--receipts", "15000"]);
    assert!(report.measures.get("payout_wait_max_s").is_some());
}

#[test]
fn a_small_world_with_cheats_a_liar_and_a_killed_validator_pays_the_honest() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small-full.toml");
    let report = lab(&["run", scenario, "--form", "full"]);
    let measure = |name| report.measures.get(name).unwrap();
    assert!(measure("honest_pay_share") >= 0.99);
    assert!((0.1..=1.05).contains(&measure("cheater_score_ratio")));
    assert!(measure("ring_net_gain") < 0.0);
    assert!(report.by_adversary["double_spend"].get("tricks_tried").unwrap() > 0.0);
}

#[test]
fn a_validator_that_vouches_for_forged_receipts_gets_none_saved() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/false-voucher.toml");
    let report = lab(&["run", scenario, "--form", "full"]);
    assert!(report.by_adversary["lying_settlement_node"].get("false_vouches").unwrap() > 0.0);
    let forgers = &report.by_adversary["poison_submissions"];
    assert!(forgers.get("tricks_tried").unwrap() > 0.0);
    assert_eq!(forgers.get("tricks_worked"), Some(0.0));
    assert!(report.measures.get("honest_pay_share").unwrap() >= 0.99);
}

#[test]
fn a_small_swarm_is_listed_and_gets_payouts_though_the_leader_is_killed() {
    let report = lab(&["swarm", "--relays", "30", "--epoch-s", "8", "--epochs", "3"]);
    assert_eq!(report.measures.get("listed_share"), Some(1.0));
    assert!(report.measures.get("epoch_1_paid_share").unwrap() > 0.0);
}
