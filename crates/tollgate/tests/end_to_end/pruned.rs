//! What `verify` says of a history whose old rows are gone, or whose end cannot be confirmed.

use std::time::Instant;

use rustix::process::Signal;
use serde_json::Value;
use tollgate_config::network_file::Contents;
use tollgate_validator::Config;

use crate::devnet::{Devnet, tollgate, wait};
use crate::origin::{Origin, Proxy};

/// Waits until the validators have pruned some rows, and returns what `verify` then says.
fn prune(net: &mut Devnet) -> Value {
    net.settle(4);
    // Rows are pruned at each start.
    for validator in net.all("validator") {
        net.stop(&validator, Signal::TERM);
        let file = std::path::Path::new(&validator.command[4]);
        let mut settings = Config::load(file).unwrap();
        settings.history = toml::from_str("recent_epochs = 2\nmax_bytes = 1").unwrap();
        tollgate_config::save(file, &settings).unwrap();
        net.restart(&validator);
    }
    for validator in net.all("validator") {
        validator.read("/v1/supply");
    }
    net.settle(1);
    let network = net.path("network.toml");
    wait("the rows to be pruned", || {
        let audit = tollgate(&["verify", "--json", "--network", network.to_str().unwrap()]);
        assert!(audit.status.success(), "{}", String::from_utf8_lossy(&audit.stderr));
        let verdict: Value = serde_json::from_slice(&audit.stdout).unwrap();
        (verdict["pruned_epochs"].as_u64() > Some(0)).then_some(verdict)
    })
}

#[test]
fn verify_checks_the_summaries_of_pruned_epochs_and_the_rest_in_full() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "5"]);
    Origin::start().download(&net.client(), Proxy::Socks, 1_000_000);
    let verdict = prune(&mut net);
    assert!(verdict["payouts"].as_u64() > Some(0), "{verdict}");
}

#[test]
fn verify_checks_pruned_epochs_with_a_file_in_which_one_address_is_still_right() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    prune(&mut net);
    let mut file: Contents = tollgate_config::load(&net.path("network.toml")).unwrap();
    file.endpoints[1..].iter_mut().for_each(|moved| moved.api = "127.0.0.1:1".into());
    let older = net.path("older.toml");
    tollgate_config::save(&older, &file).unwrap();
    let audit = tollgate(&["verify", "--network", older.to_str().unwrap()]);
    assert!(audit.status.success(), "an older network file was not enough");
}

#[test]
fn verify_is_not_slowed_in_each_pruned_epoch_by_a_validator_that_is_silent() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    net.settle(11);
    prune(&mut net);
    net.signal(&net.all("validator")[3], Signal::STOP);
    let network = net.path("network.toml");
    let (seconds, pruned) = wait("a verdict", || {
        let began = Instant::now();
        let audit = tollgate(&["verify", "--json", "--network", network.to_str().unwrap()]);
        let verdict: Value = serde_json::from_slice(&audit.stdout).ok()?;
        let pruned = verdict["pruned_epochs"].as_u64().filter(|pruned| *pruned >= 6)?;
        Some((began.elapsed().as_secs(), pruned))
    });
    assert!(seconds < 15 + 2 * pruned, "it waited for the silent validator in each epoch");
}

#[test]
fn verify_does_not_take_the_end_of_the_books_from_a_validator_that_is_cut_off() {
    let net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let validators = net.all("validator");
    let (alone, others) = validators.split_last().unwrap();
    wait("an epoch", || alone.settled());
    for validator in others {
        net.signal(validator, Signal::STOP);
    }

    let audit = tollgate(&["verify", "--network", net.path("network.toml").to_str().unwrap()]);
    let complaint = String::from_utf8_lossy(&audit.stderr);
    assert!(!audit.status.success(), "one validator's word was taken");
    assert!(complaint.contains("epochs are sound, but no quorum confirmed"), "{complaint}");
}
