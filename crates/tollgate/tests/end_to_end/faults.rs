//! Nodes are killed, frozen, wiped and restarted under traffic.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::devnet::{Devnet, EPOCH_S, Node, total, wait};
use crate::origin::{Origin, Proxy};
use crate::promises::{self, earned};

const ONE_RELAY: &[&str] = &["--relays", "1", "--probers", "0"];

/// Each channel's total, once this validator has saved all that the client has signed.
pub fn all_saved(net: &Devnet, validator: &Node) -> BTreeMap<String, u64> {
    wait("every receipt to be saved", || {
        let used = net.channels().into_iter().filter(|channel| channel["signed_bytes"] != 0);
        let saved = used.map(|channel| {
            let path = format!("/v1/channels/{}", channel["id"].as_str().unwrap());
            let saved = total([&validator.get(&path)?], "saved_bytes");
            (channel["signed_bytes"] == saved).then_some((path, saved))
        });
        saved.collect::<Option<BTreeMap<_, _>>>().filter(|saved| !saved.is_empty())
    })
}

/// A validator that has just come back may be slow to answer, but its first answer must be right.
fn assert_remembers(validator: &Node, saved: &BTreeMap<String, u64>) {
    for (path, &before) in saved {
        let after = total([&validator.read(path)], "saved_bytes");
        assert!(after >= before, "{} answered {after}, after {before} was saved", validator.name);
    }
}

#[test]
fn one_dead_validator_stops_nothing_and_a_lost_quorum_stops_only_settlement() {
    let mut net = Devnet::start(&["--relays", "2"]);
    let origin = Origin::start();
    let client = net.client();
    let validators = net.all("validator");
    let witness = &validators[3];
    let mut moved = origin.download(&client, Proxy::Socks, 1_000_000);

    net.stop(&validators[0], Signal::KILL);
    moved += origin.download(&client, Proxy::Socks, 1_000_000);
    let saved = all_saved(&net, witness);
    let first = witness.read("/v1/epochs/0/payouts");

    net.signal(&validators[1], Signal::STOP);
    // A block that was already voted on may still become final.
    std::thread::sleep(Duration::from_secs(2));
    let stuck_at = witness.settled();
    let since = Instant::now();
    let mut requests = 2;
    while since.elapsed() < Duration::from_secs(2 * EPOCH_S) {
        moved += origin.download(&client, Proxy::Socks, 500_000);
        requests += 1;
        assert!(witness.settled() <= stuck_at, "two of four validators settled an epoch");
        std::thread::sleep(Duration::from_secs(1));
    }

    net.signal(&validators[1], Signal::CONT);
    net.restart(&validators[0]);
    assert_remembers(&validators[0], &saved);
    all_saved(&net, &validators[0]);
    let rows = promises::hold_through(&net, net.settle(4));
    assert_eq!(validators[0].read("/v1/epochs/0/payouts"), first, "a settled epoch changed");
    let signed = total(&net.channels(), "signed_bytes");
    assert!((moved..moved + requests * Origin::HEADER_BYTES).contains(&signed));
    assert!(total(&rows, "paid_bytes") >= signed, "the backlog was not paid in full");
}

#[test]
fn receipts_are_saved_and_epochs_settle_after_every_freeze_of_all_validators() {
    let net = Devnet::start(ONE_RELAY);
    let origin = Origin::start();
    let validators = net.all("validator");
    // The longest outlasts the leader's timeout, and the time after which a log counts as stalled.
    for frozen_ms in [200, 200, 200, 1_500, 6_000] {
        origin.download(&net.client(), Proxy::Socks, 150_000);
        validators.iter().for_each(|validator| net.signal(validator, Signal::STOP));
        std::thread::sleep(Duration::from_millis(frozen_ms));
        validators.iter().for_each(|validator| net.signal(validator, Signal::CONT));
        all_saved(&net, &validators[0]);
    }
    let rows = promises::hold_through(&net, net.settle(3));
    assert_eq!(earned(&rows), total(&net.channels(), "signed_bytes"));
}

#[test]
fn what_was_saved_survives_all_validators_dying_at_once_and_one_losing_its_disk() {
    let mut net = Devnet::start(ONE_RELAY);
    let origin = Origin::start();
    let client = net.client();
    let validators = net.all("validator");
    origin.download(&client, Proxy::Socks, 2_000_000);
    net.settle(1);
    origin.download(&client, Proxy::Socks, 2_000_000);
    let saved = all_saved(&net, &validators[0]);

    validators.iter().for_each(|validator| net.signal(validator, Signal::STOP));
    validators.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    fs::remove_dir_all(&validators[0].data).unwrap();
    validators.iter().for_each(|validator| net.restart(validator));
    validators.iter().for_each(|validator| assert_remembers(validator, &saved));

    // With another gone, nothing more is saved unless the wiped one votes again.
    net.stop(&validators[1], Signal::KILL);
    origin.download(&client, Proxy::Socks, 2_000_000);
    all_saved(&net, &validators[0]);
    net.restart(&validators[1]);
    let rows = promises::hold_through(&net, net.settle(2));
    assert_eq!(earned(&rows), total(&net.channels(), "signed_bytes"));
}

#[test]
fn founders_that_come_back_with_only_their_keys_do_not_begin_a_second_log() {
    let mut net = Devnet::start(ONE_RELAY);
    let validators = net.all("validator");
    Origin::start().download(&net.client(), Proxy::Socks, 2_000_000);
    net.settle(1);
    let saved = all_saved(&net, &validators[0]);
    validators.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    for validator in &validators[1..] {
        fs::remove_dir_all(&validator.data).unwrap();
        net.restart(validator);
    }
    // They would confirm each other after 3 s.
    std::thread::sleep(Duration::from_secs(10));
    for validator in &validators[1..] {
        assert_eq!(validator.read("/v1/status")["height"], 0, "a second log has begun");
    }
    net.restart(&validators[0]);
    validators.iter().for_each(|validator| assert_remembers(validator, &saved));
}

#[test]
fn a_full_disk_stops_a_validator_cleanly_even_with_its_log_there_and_it_comes_back_right() {
    // Runs it on a copy of its data with so many bytes to spare, and keeps what it leaves. Its exit
    // code comes back plus 100, since `unshare` also exits with 1 when it is refused.
    const CRAMPED: &str = r#"data=$1 disk=$1.full spare=$2; shift 2
        mkdir -p $disk && mount -t tmpfs -o size=64m tmpfs $disk && cp -a $data $disk/data || exit 99
        fallocate -l $(($(df -B1 --output=avail $disk | tail -1) - spare)) $disk/ballast || exit 99
        timeout 80 "$@" --data $disk/data 2>$disk/log; status=$?
        rm -r $data && cp -a $disk/data $data && exit $((100 + status))"#;
    let mut net = Devnet::start(ONE_RELAY);
    let origin = Origin::start();
    let validator = net.all("validator").remove(0);
    origin.download(&net.client(), Proxy::Socks, 1_000_000);
    let saved = all_saved(&net, &validator);
    for spare in ["0", "4096", "16384"] {
        net.stop(&validator, Signal::KILL);
        let mut cramped = Command::new("unshare");
        cramped.args(["--mount", "sh", "-c", CRAMPED, "sh"]).arg(&validator.data).arg(spare);
        let status =
            cramped.args(&validator.command).status().expect("this test needs unshare, and root");
        assert_eq!(status.code(), Some(101), "with {spare} bytes to spare; it needs root");
        net.restart(&validator);
        assert_remembers(&validator, &saved);
        assert!(!validator.data.join("engine/damaged").exists(), "a good log was set aside");
    }
}

#[test]
fn a_prober_that_cannot_write_stops_with_the_reason_and_comes_back_right() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "1"]);
    let prober = net.all("prober").remove(0);
    net.stop(&prober, Signal::KILL);
    // Not even root can write a file in the place of a folder.
    let draft = prober.data.join("wallet.draft");
    fs::remove_file(&draft).ok();
    fs::create_dir(&draft).unwrap();
    let run = Command::new("timeout").arg("80").args(&prober.command).output().unwrap();
    let log = String::from_utf8_lossy(&run.stderr);
    assert_eq!(run.status.code(), Some(1), "{log}");
    assert!(log.contains("the prober stopped because it cannot write its data"), "{log}");

    fs::remove_dir(&draft).unwrap();
    net.restart(&prober);
    let is_bonded = || prober.get("/v1/status")?["account"]["bonds"].get(0).cloned();
    assert_eq!(wait("the prober's bond", is_bonded)["role"], "prober");
}

#[test]
fn every_node_can_be_restarted_in_turn_without_losing_a_byte() {
    let mut net = Devnet::start(ONE_RELAY);
    let origin = Origin::start();
    let client = net.client();
    let mut moved = 0;
    let nodes = [net.all("validator"), net.all("relay"), net.all("client")].concat();
    for node in &nodes {
        net.stop(node, Signal::TERM);
        net.restart(node);
        if node.role == "validator" {
            node.read("/v1/supply");
        }
        moved += wait("a download", || origin.try_download(&client, Proxy::Socks, 1_000_000).ok());
    }
    let rows = promises::hold_through(&net, net.settle(2));
    assert_eq!(earned(&rows), total(&net.channels(), "signed_bytes"));
    assert!((moved..moved + 20 * Origin::HEADER_BYTES).contains(&earned(&rows)));
}

#[test]
fn a_killed_client_keeps_its_wallet_and_moves_on_from_a_killed_relay() {
    let mut net = Devnet::start(&["--relays", "3", "--probers", "0"]);
    let origin = Origin::start();
    let client = net.client();
    let validator = net.all("validator").remove(0);
    let mut moved = origin.download(&client, Proxy::Socks, 3_000_000);
    all_saved(&net, &validator);
    let before = net.channels();

    net.stop(&client, Signal::KILL);
    net.restart(&client);
    moved += wait("a download", || origin.try_download(&client, Proxy::Socks, 1_000_000).ok());
    let after = net.channels();
    assert!(before.iter().all(|old| after.iter().any(|new| new["id"] == old["id"])));

    let busiest = after.iter().max_by_key(|channel| channel["signed_bytes"].as_u64()).unwrap();
    let relay = net.all("relay").into_iter().find(|relay| busiest["relay"] == relay.id).unwrap();
    all_saved(&net, &validator);
    net.stop(&relay, Signal::KILL);
    moved += origin.download(&client, Proxy::Socks, 3_000_000);

    net.restart(&relay);
    let rows = promises::hold_through(&net, net.settle(2));
    assert!((moved..moved + 20 * Origin::HEADER_BYTES).contains(&earned(&rows)));
}
