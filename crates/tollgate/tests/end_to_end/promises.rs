//! Promises 1 to 4 and conservation, as assertions over what a quiet network's nodes say.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::devnet::{Devnet, Node, list, tollgate, total};

/// Checks epochs up to `last` on every validator, and returns all their payout rows.
pub fn hold_through(net: &Devnet, last: u64) -> Vec<Value> {
    let validators = net.all("validator");
    let (mut rows, mut caps) = (Vec::new(), BTreeMap::<String, u64>::new());
    for epoch in 0..=last {
        let [summary, payouts, probes] = ["", "/payouts", "/probes"]
            .map(|part| the_same_everywhere(&validators, &format!("/v1/epochs/{epoch}{part}")));
        let probes = list(probes);
        let length_ms = total([&summary], "end_ms") - total([&summary], "start_ms");
        for row in list(payouts) {
            let score = row["capacity_bps"].as_u64().unwrap_or(0);
            let probe = probes.iter().find(|probe| probe["relay"] == row["relay"]);
            assert!(score == 0 || a_majority_measured(probe.unwrap(), score), "promise 4: {row}");
            let cap = caps.entry(row["relay"].to_string()).or_default();
            let left = (*cap + score * length_ms / 8_000).checked_sub(total([&row], "paid_bytes"));
            *cap = left.unwrap_or_else(|| panic!("paid over its cap: {row}"));
            rows.push(row);
        }
    }

    let channels = net.channels();
    for validator in &validators {
        for channel in channels.iter().filter(|channel| channel["signed_bytes"] != 0) {
            let state =
                validator.read(&format!("/v1/channels/{}", channel["id"].as_str().unwrap()));
            assert_eq!(state["saved_bytes"], channel["signed_bytes"], "promise 1: {channel}");
            assert!(state["saved_bytes"].as_u64() <= state["deposit_bytes"].as_u64(), "promise 2");
        }
        let supply = validator.read("/v1/supply");
        let parts = supply["where"].as_object().unwrap().values();
        let parts: u64 = parts.map(|part| part.as_u64().unwrap()).sum();
        assert_eq!(supply["issued"], parts, "money is not conserved");
    }

    let network = net.path("network.toml");
    let audit = tollgate(&["verify", "--json", "--network", network.to_str().unwrap()]);
    assert!(audit.status.success(), "{}", String::from_utf8_lossy(&audit.stderr));
    let verdict: Value = serde_json::from_slice(&audit.stdout).unwrap();
    assert!(total([&verdict], "epochs") > last, "{verdict}");
    rows
}

/// What these rows credit to relays for users' traffic, whether paid yet or held.
pub fn earned<'a>(rows: impl IntoIterator<Item = &'a Value> + Clone) -> u64 {
    total(rows.clone(), "signed_bytes") - total(rows, "probe_bytes")
}

fn the_same_everywhere(validators: &[Node], path: &str) -> Value {
    let mut answers: Vec<_> = validators.iter().map(|node| node.read(path)).collect();
    answers.dedup();
    assert_eq!(answers.len(), 1, "promise 3: validators differ on {path}: {answers:?}");
    answers.remove(0)
}

fn a_majority_measured(probe: &Value, score: u64) -> bool {
    let committee = list(probe["committee"].clone());
    let reports = list(probe["reports"].clone());
    let reached = |prober: &&Value| {
        reports
            .iter()
            .any(|report| report["seat"] == **prober && report["bps"].as_u64() >= Some(score))
    };
    2 * committee.iter().filter(reached).count() > committee.len()
}
