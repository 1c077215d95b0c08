//! The alert rules in `deploy`, evaluated by Prometheus's own `promtool`.

use std::collections::BTreeSet;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;
use tollgate_platform::files;
use tollgate_platform::testing::spare_address;

use crate::devnet::{Devnet, Node, wait};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn promtool(arguments: &[&str]) {
    let done =
        Command::new("promtool").args(arguments).output().expect("run scripts/install-test-tools");
    let said = [done.stdout, done.stderr].concat();
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&said));
}

/// Exactly these alerts fire after 50 minutes of these series, which have a sample for each minute.
fn assert_firing(series: &[(impl AsRef<str>, impl AsRef<str>)], alerts: &[&str]) {
    assert_firing_at(series, "1m", &[("50m", alerts)]);
}

/// The same at each of these times, if the rules are evaluated `every` so often.
fn assert_firing_at(
    series: &[(impl AsRef<str>, impl AsRef<str>)],
    every: &str,
    moments: &[(&str, &[&str])],
) {
    let series = series
        .iter()
        .map(|(name, values)| json!({ "series": name.as_ref(), "values": values.as_ref() }));
    let sample = |name| json!({ "labels": format!("{{alertname={name:?}}}"), "value": 1 });
    let checks = moments.iter().map(|(time, alerts)| {
        json!({
            "expr": r#"group by (alertname) (ALERTS{alertstate="firing"})"#,
            "eval_time": time,
            "exp_samples": Vec::from_iter(alerts.iter().map(sample)),
        })
    });
    let test = json!({
        "rule_files": [format!("{DEPLOY}/alerts.yml")],
        "evaluation_interval": every,
        "tests": [{
            "interval": "1m",
            "input_series": Vec::from_iter(series),
            "promql_expr_test": Vec::from_iter(checks),
        }],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    serde_json::to_writer(&file, &test).unwrap();
    promtool(&["test", "rules", file.path().to_str().unwrap()]);
}

/// Each series that a node exports, and its value.
fn scrape(node: &Node) -> Vec<(String, f64)> {
    let text = wait("metrics", || node.text("/metrics").filter(|text| text.contains("# EOF")));
    let sample = |line: &str| {
        let (series, value) = line.rsplit_once(' ').unwrap();
        let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
        (format!("{name}{{instance={:?},{labels}", node.name), value.parse().unwrap())
    };
    text.lines().filter(|line| line.starts_with("tollgate_")).map(sample).collect()
}

fn start_exchange_with_no_chain(net: &mut Devnet) -> Node {
    let [api, chain] = [(); 2].map(|()| spare_address());
    let config = net.path("exchange.toml").display().to_string();
    let token = "11".repeat(20);
    let settings = format!("api = '{api}'\nrpc = 'http://{chain}'\ntoken = '0x{token}'\n");
    std::fs::write(&config, settings).unwrap();
    files::read_or_create_key(&net.path("exchange.key")).unwrap();
    let command = [env!("CARGO_BIN_EXE_tollgate"), "exchange", "run", "--config", &config];
    let node = Node {
        name: "exchange".into(),
        command: command.map(String::from).into(),
        data: net.path("data"),
        log: net.path("exchange.log"),
        api: format!("http://{api}"),
        ..Node::default()
    };
    net.add(node.clone());
    node
}

#[test]
fn each_alert_fires_for_its_own_fault() {
    promtool(&["check", "config", &format!("{DEPLOY}/prometheus.yml")]);
    let low_score = [("tollgate_relay_score_bps", "4x60"), ("tollgate_relay_claim_bps", "9x60")];
    for (series, alert) in [
        (&[(r#"up{job="tollgate"}"#, "0x60")][..], "NodeDown"),
        (&[("tollgate_validator_height", "0+60x40 2400x20")], "LedgerHalted"),
        (&[("tollgate_validator_settled_epochs", "1x10 2x50")], "EpochsNotSettling"),
        (&[("tollgate_validator_healthy", "0x60")], "ValidatorUnhealthy"),
        (&[("tollgate_validator_witness_lag_blocks", "0+60x60")], "WitnessBehind"),
        (&[("tollgate_validator_backup_height", "0x60")], "BackupMissing"),
        (&[("tollgate_validator_backup_age_seconds", "1500+60x60")], "BackupStale"),
        (&[("tollgate_witness_dropped_uncovered", "1x60")], "WitnessDropsCopies"),
        (&[("tollgate_validator_upgrade_due", "1x60")], "UpgradeDue"),
        (
            &[(r#"tollgate_validator_replies_total{result="busy"}"#, "0+1x60")],
            "ValidatorOverloaded",
        ),
        (&[("tollgate_validator_known_relays", "90x30 40x30")], "RelaysVanishing"),
        (&[("tollgate_relay_healthy", "0x60")], "RelayNotEarning"),
        (&[("tollgate_relay_blocked", "1x60")], "RelayBlocked"),
        (&low_score, "RelayScoreLow"),
        (&[("tollgate_prober_epoch", "7x60")], "ProberIdle"),
        (&[("tollgate_exchange_healthy", "0x60")], "ExchangeHeldUp"),
    ] {
        assert_firing(series, &[alert]);
    }
    let unwitnessed = [
        ("tollgate_validator_witness_lag_blocks", "12x60"),
        ("tollgate_validator_height", "99x60"),
    ];
    assert_firing(&unwitnessed, &["LedgerHalted", "WitnessBehind"]);
    let copies_from = |oldest| {
        [
            (r#"tollgate_validator_backup_height{instance="a"}"#, "0x60"),
            (r#"tollgate_validator_backup_height{instance="b"}"#, "500x60"),
            (r#"tollgate_witness_oldest_copy{instance="c"}"#, "1x60"),
            (r#"tollgate_witness_oldest_copy{instance="d"}"#, oldest),
        ]
    };
    assert_firing(&copies_from("501x60"), &[]);
    assert_firing(&copies_from("502x60"), &["BackupOlderThanCopies"]);
    let resting = [("tollgate_relay_healthy", "0x60"), ("tollgate_relay_resting", "1x60")];
    assert_firing(&[low_score, resting].concat(), &[]);
}

#[test]
fn a_blackout_is_noticed_within_three_minutes_of_its_reports_and_a_normal_day_is_not() {
    let traffic = "tollgate_validator_user_traffic_bps";
    assert_firing(&[(traffic, "9000x47 900x12")], &["UsersCutOff"]);
    assert_firing(&[(traffic, "9000x38 0x21")], &["UsersCutOff"]);
    let one_liar = [(traffic, "9000x60"), ("tollgate_validator_relays_with_users", "90x46 9x13")];
    assert_firing(&one_liar, &["UsersCutOff"]);
    let evening = "9000-140x60";
    let burst = "900x30 90000x14 900x14";
    let two_users = "0x9 900x9 0x9 900x14 0x14";
    let gap = "9000x48 0 9000x10";
    for values in [evening, burst, two_users, gap, "0x60"] {
        assert_firing(&[(traffic, values)], &[]);
    }
    let users = |country| format!("tollgate_validator_users{{country={country:?}}}");
    assert_firing(&[(users("IR"), "800x40 stale"), (users("RU"), "800x60")], &["CountryCutOff"]);
    assert_firing(&[(users("IR"), "800x40 400x19"), (users("FO"), "8x40 stale")], &[]);
}

#[test]
fn a_blackouts_alerts_fire_for_days_and_again_after_a_respite_until_the_users_are_back() {
    // Users for 4 hours, few or none for 30, users for 1, few or none for 2, and then half of them.
    let series = [
        ("tollgate_validator_user_traffic_bps", "9000x239 900x1799 9000x59 0x119 4500x60"),
        (r#"tollgate_validator_users{country="IR"}"#, "800x239 stale _x1799 800x59 8x119 400x60"),
    ];
    let both = &["CountryCutOff", "UsersCutOff"][..];
    let moments = [
        ("3h50m", &[][..]),
        ("4h10m", both),
        ("12h", both),
        ("33h50m", both),
        ("34h10m", &[]),
        ("36h50m", both),
        ("37h10m", &[]),
    ];
    assert_firing_at(&series, "5m", &moments);
}

#[test]
fn a_false_report_and_a_slow_decline_leave_no_alert_behind() {
    let traffic = "tollgate_validator_user_traffic_bps";
    assert_firing_at(&[(traffic, "900000x29 9000x330")], "5m", &[("6h", &[])]);
    assert_firing_at(&[(traffic, "9000x239 900000x59 9000x60")], "5m", &[("6h", &[])]);
    let eighth_in_three_days = "8000-3x1333 4000-1.5x1333 2000-0.75x1333";
    assert_firing_at(&[(traffic, eighth_in_three_days)], "5m", &[("66h", &[])]);
}

#[test]
fn nodes_export_what_the_alerts_read_and_a_dead_validator_is_noticed_by_the_others() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "1"]);
    let mut nodes = ["validator", "witness", "relay", "prober"].map(|role| net.all(role)).concat();
    let exchange = start_exchange_with_no_chain(&mut net);
    let held = scrape(&exchange).into_iter().map(|(series, value)| (series, format!("{value}x60")));
    assert_firing(&Vec::from_iter(held), &["ExchangeHeldUp"]);
    nodes.push(exchange);
    let exported = Vec::from_iter(nodes.iter().flat_map(scrape));
    let names =
        BTreeSet::from_iter(exported.iter().filter_map(|(series, _)| series.split('{').next()));
    let rules = std::fs::read_to_string(format!("{DEPLOY}/alerts.yml")).unwrap();
    let words = rules.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for metric in words.filter(|word| word.starts_with("tollgate_")) {
        // No relay here counts users by country, so that family has only its description.
        let is_described = metric == "tollgate_validator_users"
            && nodes[0].text("/metrics").unwrap().contains(&format!("# TYPE {metric} "));
        assert!(names.contains(metric) || is_described, "no node exports {metric}");
    }

    // What they say now, held for an hour in which the log goes on.
    let hour_of = |validators: &[Node], unheard: f64| {
        let settled = |node: &Node| {
            let all = scrape(node);
            let has = |name, value| all.iter().any(|it| it.0.contains(name) && it.1 == value);
            let lags = all.iter().any(|it| it.0.contains("_lag_blocks{") && it.1 > 100.0);
            (has("_unreachable_members{", unheard) && has("_healthy{", 1.0) && !lags).then_some(all)
        };
        let samples = validators.iter().flat_map(|node| wait("a steady state", || settled(node)));
        Vec::from_iter(samples.map(|(series, value)| {
            let rises = series.contains("validator_height{") || series.contains("_settled_epochs{");
            (series, format!("{value}+{}x60", u8::from(rises)))
        }))
    };
    let validators = net.all("validator");
    assert_firing(&hour_of(&validators, 0.0), &["BackupMissing"]);
    crate::backups::back_up(&validators[1]);
    assert_firing(&hour_of(&validators, 0.0), &[]);
    net.signal(&validators[0], Signal::KILL);
    let hour = hour_of(&validators[1..], 1.0);
    assert!(
        hour.iter()
            .any(|(series, values)| series.contains(&validators[0].id) && values == "0+0x60")
    );
    assert_firing(&hour, &["ValidatorUnreachable", "NoFaultToSpare"]);
}
