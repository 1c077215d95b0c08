//! Bytes become pay, and only under a measured cap.

use rustix::process::Signal;

use crate::devnet::{Devnet, list, tollgate, total, wait};
use crate::origin::{Origin, Proxy};
use crate::promises::{self, earned};

#[test]
fn every_byte_through_either_proxy_is_signed_for_once_and_paid() {
    let net = Devnet::start(&["--relays", "3"]);
    let origin = Origin::start();
    let client = net.client();
    let moved = origin.upload(&client, 3_000_000)
        + origin.download(&client, Proxy::Socks, 9_000_000)
        + origin.download(&client, Proxy::HttpConnect, 2_000_000)
        + origin.download(&client, Proxy::HttpPlain, 300);
    let rows = promises::hold_through(&net, net.settle(4));

    let channels = net.channels();
    let signed = total(&channels, "signed_bytes");
    assert!((moved..moved + 4 * Origin::HEADER_BYTES).contains(&signed), "{signed} for {moved}");
    for relay in net.all("relay") {
        let due =
            total(channels.iter().filter(|channel| channel["relay"] == relay.id), "signed_bytes");
        let own = || rows.iter().filter(|row| row["relay"] == relay.id);
        assert_eq!(total(own(), "paid_bytes"), due, "{} earns from users alone", relay.name);
        assert!(total(own(), "amount") * 100 >= due * 98, "the fee is 2%");
        assert!(total(own(), "probe_bytes") > 0, "{} was never probed", relay.name);
        let best = own().filter_map(|row| row["capacity_bps"].as_u64()).max();
        assert!(best.is_some_and(|best| best <= 50_000_000), "{} scored {best:?}", relay.name);
    }
}

#[test]
fn a_download_longer_than_a_channel_crosses_to_its_successors() {
    let net = Devnet::start(&["--relays", "1", "--probers", "0", "--relay-mbps", "2000"]);
    let moved = Origin::start().download(&net.client(), Proxy::Socks, 400_000_000);
    let rows = promises::hold_through(&net, net.settle(2));

    let channels = net.channels();
    assert!(
        channels.iter().filter(|channel| channel["signed_bytes"] != 0).count() > 1,
        "{channels:?}"
    );
    assert!((moved..moved + Origin::HEADER_BYTES).contains(&earned(&rows)));
}

#[test]
fn without_a_majority_of_probers_the_score_is_withheld_and_the_pay_waits() {
    let mut net = Devnet::start(&["--relays", "1"]);
    let origin = Origin::start();
    let absent = net.all("prober").split_off(4);
    absent.iter().for_each(|prober| net.stop(prober, Signal::KILL));
    let moved = origin.download(&net.client(), Proxy::Socks, 2_000_000);
    let last = net.settle(3);
    let validator = net.all("validator").remove(0);

    let probes = list(validator.read(&format!("/v1/epochs/{last}/probes")));
    assert!(!list(probes[0]["reports"].clone()).is_empty(), "the minority did report");
    let rows = promises::hold_through(&net, last);
    assert!(rows.iter().all(|row| row["capacity_bps"].is_null() && row["paid_bytes"] == 0));
    assert!(total(rows.last(), "held_bytes") >= moved);

    let key = net.all("relay")[0].data.with_file_name("relay.key");
    let network = net.path("network.toml");
    let files = ["--key", key.to_str().unwrap(), "--network", network.to_str().unwrap()];
    let refused = tollgate(&[&["wallet", "unstake", "relay"], &files[..]].concat());
    let why = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && why.contains("has no score to release it"), "{why}");

    absent.iter().for_each(|prober| net.restart(prober));
    let paid = wait("the held pay", || {
        let rows = list(validator.get(&format!("/v1/epochs/{}/payouts", validator.settled()?))?);
        Some(total(&rows, "paid_bytes")).filter(|&paid| paid > 0)
    });
    assert_eq!(paid, total(&net.channels(), "signed_bytes"));
}

#[test]
fn a_relay_does_not_leave_receipts_behind_that_it_has_yet_to_claim() {
    let net = Devnet::start(&["--validators", "1", "--relays", "1", "--probers", "0"]);
    let origin = Origin::start();
    net.settle(1);
    origin.download(&net.client(), Proxy::Socks, 3_000_000);
    let key = net.all("relay")[0].data.with_file_name("relay.key");
    let network = net.path("network.toml");
    let files = ["--key", key.to_str().unwrap(), "--network", network.to_str().unwrap()];
    let refused = tollgate(&[&["wallet", "unstake", "relay"], &files[..]].concat());
    let why = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && why.contains("has no score to release it"), "{why}");
}

#[test]
fn a_relay_that_has_left_its_held_pay_is_not_told_that_it_has_stayed() {
    let net = Devnet::start(&["--validators", "1", "--relays", "1", "--probers", "0"]);
    Origin::start().download(&net.client(), Proxy::Socks, 3_000_000);
    let validator = net.all("validator").remove(0);
    wait("held pay", || {
        let rows = list(validator.get(&format!("/v1/epochs/{}/payouts", validator.settled()?))?);
        (total(&rows, "held_bytes") > 0).then_some(())
    });
    let key = net.all("relay")[0].data.with_file_name("relay.key");
    let network = net.path("network.toml");
    let files = ["--key", key.to_str().unwrap(), "--network", network.to_str().unwrap()];
    for flags in [&["--now"][..], &[]] {
        let left = tollgate(&[&["wallet", "unstake", "relay"], flags, &files[..]].concat());
        assert!(left.status.success(), "{}", String::from_utf8_lossy(&left.stderr));
    }
}

#[test]
fn a_relay_that_is_told_to_leave_is_first_paid_what_its_cap_has_held() {
    let mut net = Devnet::start(&["--relays", "1", "--relay-mbps", "10"]);
    let probers = net.all("prober");
    probers.iter().for_each(|prober| net.stop(prober, Signal::KILL));
    let moved = Origin::start().download(&net.client(), Proxy::Socks, 25_000_000);
    probers.iter().for_each(|prober| net.restart(prober));
    let validator = net.all("validator").remove(0);
    wait("a payout that leaves some pay held", || {
        let rows = list(validator.get(&format!("/v1/epochs/{}/payouts", validator.settled()?))?);
        (total(&rows, "paid_bytes") > 0 && total(&rows, "held_bytes") > 0).then_some(())
    });

    let key = net.all("relay")[0].data.with_file_name("relay.key");
    let network = net.path("network.toml");
    let files = ["--key", key.to_str().unwrap(), "--network", network.to_str().unwrap()];
    let left = tollgate(&[&["wallet", "unstake", "relay"], &files[..]].concat());
    assert!(left.status.success(), "{}", String::from_utf8_lossy(&left.stderr));
    let rows = promises::hold_through(&net, net.settle(1));
    assert!(total(&rows, "paid_bytes") >= moved);
}
