//! The commands that need no root from end to end, through the command line, at a small size.

#![cfg(test)]

use std::net::TcpListener;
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

/// The same for a run that is shared among processes, each with a loopback address. All must end well.
fn lab_on_hosts(count: usize, arguments: &[&str]) -> Report {
    let hosts = Vec::from_iter((1..=count).map(|host| format!("127.0.0.{host}"))).join(",");
    let is_free = |port| TcpListener::bind(("0.0.0.0", port)).is_ok();
    let mut firsts = std::iter::repeat_with(|| rand::random_range(20_000..30_000));
    let port = firsts.find(|&first| (first..first + 10).all(is_free)).unwrap().to_string();
    let arguments = [arguments, &["--hosts", &hosts, "--port", &port, "--host-index"]].concat();
    std::thread::scope(|scope| {
        for host in 1..count {
            let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-lab"));
            command.args(&arguments).arg(host.to_string());
            scope.spawn(move || {
                let out = tempfile::tempdir().unwrap();
                assert!(command.arg("--out").arg(out.path()).status().unwrap().success());
            });
        }
        lab(&[&arguments[..], &["0"]].concat())
    })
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
fn relays_that_left_in_a_halt_are_not_counted_as_waiting() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small-halt.toml");
    let load = "--form full --receipts object --connections own".split(' ');
    let report = lab(&Vec::from_iter(["run", scenario].into_iter().chain(load)));
    // The halt lasts 1.3 epochs. Those who left would wait until the run ends, for about 5.
    assert!(report.measures.get("exempt_wait_max_epochs").unwrap() < 3.5);
    assert!(report.measures.get("handshakes").unwrap() > 0.0);
}

#[test]
fn a_small_swarm_is_listed_and_gets_payouts_though_the_leader_is_killed() {
    let report = lab(&["swarm", "--relays", "30", "--epoch-s", "8", "--epochs", "3"]);
    assert_eq!(report.measures.get("listed_share"), Some(1.0));
    assert!(report.measures.get("epoch_1_paid_share").unwrap() > 0.0);
}

#[test]
fn three_generators_and_hosts_for_witnesses_and_validators_make_one_world() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small-spread.toml");
    let report = lab_on_hosts(8, &["run", scenario, "--form", "full", "--witness-hosts", "1"]);
    let measure = |name| report.measures.get(name).unwrap();
    assert!(measure("honest_pay_share") >= 0.99);
    // Two thirds of a relay's probers are on other hosts.
    assert!(measure("scored_share") >= 0.9);
    assert!(measure("new_user_first_byte_p95_s") < 15.0);
    for counted in ["channels_given_back", "passes_bought", "announcements", "node_rejoin_epochs"] {
        assert!(measure(counted) > 0.0, "{counted}");
    }
    assert!(measure("settling_block_max_s") > 0.0);
    assert_eq!(measure("cosigning_witnesses"), 4.0);
}

#[test]
fn newcomers_get_in_by_waiting_out_their_proofs_of_work() {
    let size = "--newcomers-per-s 2 --regulars-per-s 0 --seconds 4 --allowance-us-per-s 1";
    let report = lab(&Vec::from_iter(["crowd"].into_iter().chain(size.split(' '))));
    assert_eq!(report.measures.get("stocked_share"), Some(1.0));
    assert!(report.measures.get("proof_of_work_share").unwrap() > 0.0);
}

#[test]
fn every_newcomer_of_a_small_crowd_on_two_hosts_gets_channels_and_relays() {
    let size = "--newcomers-per-s 2 --regulars-per-s 2 --seconds 4 --warm-up-s 2 --validators 4";
    let report = lab_on_hosts(6, &Vec::from_iter(["crowd"].into_iter().chain(size.split(' '))));
    for share in ["first_byte_share", "stocked_share", "regular_share"] {
        assert_eq!(report.measures.get(share), Some(1.0), "{share}");
    }
}

#[test]
fn no_receipt_of_a_flood_is_acknowledged_before_distant_witnesses_can_have_answered() {
    let size = "--channels 200 --relays 4 --epoch-s 8 --witnesses 4 --witness-rtt-ms 1000";
    let report = lab(&Vec::from_iter(["flood"].into_iter().chain(size.split(' '))));
    assert!(report.measures.get("backlog_s").unwrap() >= 1.0);
}

#[test]
fn a_ledger_with_channels_on_disk_counts_each_claim_of_a_multiplied_trace_once() {
    let report = lab(&["pace", "--multiple", "0.002", "--epochs", "2"]);
    for counted in ["idle_files_gib", "receipts_per_s_peak", "paid_share", "settle_wait_max_s"] {
        assert!(report.measures.get(counted).unwrap() > 0.0, "{counted}");
    }
}

#[test]
fn a_trace_that_a_real_run_has_recorded_can_be_multiplied() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small-full.toml");
    let out = tempfile::tempdir().unwrap();
    let size = "--form full --epochs 2 --scale 0.3 --trace 1 --no-control".split(' ');
    let mut record = Command::new(env!("CARGO_BIN_EXE_tollgate-lab"));
    record.args(["run", scenario, "--out"]).arg(out.path()).args(size);
    assert!(record.status().unwrap().success());
    let trace = out.path().join("trace.csv");
    let report = lab(&["pace", "--multiple", "0.002", "--trace", trace.to_str().unwrap()]);
    assert!(report.measures.get("receipts_per_s_mean").unwrap() > 0.0);
}
