//! Half of the validators are lost for good, and the rest follow `docs/recovery.md`.

mod allowances;
mod archive;
mod pairs;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tollgate_platform::files::FolderLock;
use tollgate_platform::testing::spare_address;
use tollgate_protocol::Witnesses;
use tollgate_validator::{Config, Lifecycle, LifecycleFile};

use crate::devnet::{Devnet, Node, list, tollgate, total, wait};
use crate::faults::all_saved;
use crate::origin::{Origin, Proxy};
use crate::promises;

const DECLARE_LOSS: &[&str] = &["--declare-loss"];
const RECORD: &str = "validator.key.lifecycle";

pub fn attempt(arguments: &[&str]) -> Result<Value, String> {
    let output = tollgate(&[&["--json"], arguments].concat());
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    Ok(serde_json::from_slice(&output.stdout).unwrap())
}

pub fn succeed(arguments: &[&str]) -> Value {
    attempt(arguments).unwrap()
}

fn config_file(validator: &Node) -> &Path {
    validator.command[4].as_ref()
}

/// A file beside a validator's configuration.
pub fn file(validator: &Node, name: &str) -> String {
    config_file(validator).with_file_name(name).display().to_string()
}

fn lifecycle(validator: &Node) -> LifecycleFile {
    LifecycleFile::beside(file(validator, "validator.key").as_ref())
}

fn await_first_block(founder: &Node) {
    let has_begun = || matches!(lifecycle(founder).load().unwrap(), Lifecycle::Running { .. });
    wait("its first block", || has_begun().then_some(()));
}

/// A validator with a new key and an empty disk, which is not running yet.
fn recruit(net: &Devnet, name: &str, like: &Node) -> Node {
    let folder = net.path(name);
    fs::create_dir(&folder).unwrap();
    let settings = Config::new(&folder, spare_address(), spare_address());
    tollgate_config::save(&folder.join("validator.toml"), &settings).unwrap();
    let made = succeed(&["found", "--key", settings.key.to_str().unwrap()]);
    let mut command = like.command.clone();
    command[4] = folder.join("validator.toml").display().to_string();
    Node {
        name: name.into(),
        id: made["id"].as_str().unwrap().into(),
        command,
        data: settings.data,
        log: folder.join("log"),
        api: format!("http://{}", settings.api),
        ..like.clone()
    }
}

/// Exports a stopped validator's state to a file beside its configuration.
fn export(survivor: &Node, name: &str, flags: &[&str]) -> Result<Value, String> {
    let [settings, out] = ["validator.toml", name].map(|name| file(survivor, name));
    attempt(&[&["validator", "export", "--config", &settings, "--out", &out], flags].concat())
}

/// Declares a loss, once an export without it has found no damage. A kill may leave the disk behind a block that it knows of.
fn export_undamaged(survivor: &Node, name: &str) -> Value {
    let plain = export(survivor, &format!("plain-{name}"), &[]);
    let declared = export(survivor, name, DECLARE_LOSS).unwrap();
    match plain {
        Ok(plain) => assert_eq!(plain["height"].as_u64().unwrap(), declared["height"]),
        Err(refusal) => {
            let behind = format!("ends at block {}, and the network has", declared["height"]);
            assert!(refusal.contains(&behind), "{refusal}");
        }
    }
    declared
}

/// Holds the ceremony, and points each founder's configuration at what came of it.
fn refound(founders: &[Node], handover: &str) {
    for outcome in try_refound(founders, handover, "1h") {
        outcome.unwrap();
    }
}

fn try_refound(founders: &[Node], handover: &str, wait: &str) -> Vec<Result<(), String>> {
    try_refound_with(founders, &Witnesses::default(), handover, wait)
}

fn try_refound_with(
    founders: &[Node],
    witnesses: &Witnesses,
    handover: &str,
    wait: &str,
) -> Vec<Result<(), String>> {
    let witnesses = serde_json::json!(witnesses);
    let mut plan =
        format!("name = 'devnet'\nrestart_from = '{handover}'\nwitnesses = {witnesses}\n");
    for founder in founders {
        let Config { peers, api, .. } = Config::load(config_file(founder)).unwrap();
        plan += &format!("[[founders]]\nid = '{}'\npeers = '{peers}'\napi = '{api}'\n", founder.id);
    }
    let attend = |founder: &Node| {
        let [key, plan_file, out] =
            ["validator.key", "restart.toml", "restart"].map(|name| file(founder, name));
        let settings = Config::load(config_file(founder)).unwrap();
        let listen = settings.peers.to_string();
        fs::write(&plan_file, &plan).unwrap();
        attempt(&[
            "found", "--key", &key, "--plan", &plan_file, "--out", &out, "--listen", &listen,
            "--wait", wait,
        ])?;
        let settings = Config {
            network: "restart/network.toml".into(),
            founding: "restart/founding.bin".into(),
            genesis_snapshot: Some(handover.into()),
            ..settings
        };
        tollgate_config::save(config_file(founder), &settings).unwrap();
        Ok(())
    };
    std::thread::scope(|scope| {
        let running =
            Vec::from_iter(founders.iter().map(|founder| scope.spawn(|| attend(founder))));
        running.into_iter().map(|founder| founder.join().unwrap()).collect()
    })
}

/// Starts each witness with a founder's new network file, which gives its approval. No other node gets that file.
fn restart_witnesses(net: &mut Devnet, founder: &Node) {
    for witness in net.all("witness") {
        net.stop(&witness, Signal::TERM);
        let network = PathBuf::from(file(&witness, "restart.toml"));
        fs::copy(file(founder, "restart/network.toml"), &network).unwrap();
        let settings = tollgate_witness::Config::load(config_file(&witness)).unwrap();
        let settings = tollgate_witness::Config { network, ..settings };
        tollgate_config::save(config_file(&witness), &settings).unwrap();
        net.restart(&witness);
    }
}

fn newest_snapshot(validator: &Node) -> PathBuf {
    let files = fs::read_dir(validator.data.join("snapshots")).unwrap();
    let paths = files.map(|entry| entry.unwrap().path());
    let manifests = paths.filter(|path| path.extension().unwrap() == "manifest");
    let height = |path: &PathBuf| path.file_stem().unwrap().to_str().unwrap().parse::<u64>().ok();
    manifests.max_by_key(height).unwrap()
}

#[test]
fn two_survivors_of_four_restart_the_network_and_nobody_loses_anything() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "5"]);
    let origin = Origin::start();
    let client = net.client();
    let mut validators = net.all("validator");
    let lost = validators.split_off(2);
    let witness = validators[0].clone();
    let mut moved = origin.download(&client, Proxy::Socks, 1_000_000);
    let last = net.settle(2);
    moved += origin.download(&client, Proxy::Socks, 1_000_000);
    let epoch = |node: &Node, number: u64| {
        let root = node.read(&format!("/v1/epochs/{number}"))["root"].take();
        (root, node.read(&format!("/v1/epochs/{number}/payouts")))
    };
    let epochs: Vec<_> = (0..=last).map(|number| epoch(&witness, number)).collect();
    let issued = witness.read("/v1/supply")["issued"].take();
    let saved = all_saved(&net, &witness);

    for node in &lost {
        net.stop(node, Signal::KILL);
        net.forget(node);
    }
    // The relay is left holding receipts that no ledger has seen.
    moved += origin.download(&client, Proxy::Socks, 1_000_000);
    let stalled = |node: &Node| node.read("/v1/status")["stalled"] == true;
    wait("the log to stop", || validators.iter().all(stalled).then_some(()));
    let credit = |client: &Node| {
        let balance = client.read("/v1/status")["balance"].take();
        balance.as_object().unwrap().values().filter_map(Value::as_u64).sum::<u64>()
    };
    let credit_before = credit(&client);

    let mut exports = Vec::new();
    for survivor in &validators {
        net.stop(survivor, Signal::KILL);
        // As if the quorum had gone just before the last epoch was certified.
        fs::remove_file(survivor.data.join(format!("epochs/{last}"))).unwrap();
        fs::remove_file(newest_snapshot(survivor)).unwrap();
        let [settings, out] = ["validator.toml", "handover.bin"].map(|name| file(survivor, name));
        exports.push(succeed(&["validator", "export", "--config", &settings, "--out", &out]));
    }
    assert_eq!(exports[0]["digest"], exports[1]["digest"], "{exports:?}");

    let recruits = ["validator-5", "validator-6"].map(|name| recruit(&net, name, &witness));
    refound(&[&validators[..], &recruits].concat(), &file(&witness, "handover.bin"));
    validators.iter().for_each(|survivor| net.restart(survivor));
    recruits.iter().for_each(|recruit| net.add(recruit.clone()));
    restart_witnesses(&mut net, &witness);
    // A recruit has only the handover, and no relay has been able to claim again.
    for (path, &before) in &saved {
        assert!(total([&recruits[0].read(path)], "saved_bytes") >= before);
    }
    for (number, before) in (0..).zip(&epochs) {
        assert_eq!(epoch(&recruits[0], number), *before);
    }
    assert_eq!(recruits[0].read("/v1/supply")["issued"], issued);

    // Nobody else is given a file, or is restarted.
    let old_file = net.path("old.toml");
    fs::copy(net.path("network.toml"), &old_file).unwrap();
    for node in ["relay", "prober", "client"].into_iter().flat_map(|role| net.all(role)) {
        wait("a node to follow", || {
            origin.try_download(&client, Proxy::Socks, 1000).ok();
            let has_followed = fs::read_to_string(&node.log).unwrap().contains("was restarted");
            let status =
                node.get("/v1/status").filter(|status| has_followed && status["era"] == 1)?;
            assert!(status["went_back"].is_null(), "{status}");
            Some(())
        });
    }
    // The second time, its prefix's certificate comes from the validators' caches.
    let relay = net.all("relay").remove(0);
    wait("the relay to be listed", || relay.is_healthy().then_some(()));
    net.stop(&relay, Signal::TERM);
    net.restart(&relay);
    wait("the relay to be listed again", || relay.is_healthy().then_some(()));
    moved += wait("a download", || origin.try_download(&client, Proxy::Socks, 1_000_000).ok());
    let saved_after: u64 = all_saved(&net, &recruits[1]).values().sum();
    assert!(saved_after >= moved, "{saved_after} saved of {moved} moved");
    // It pays for the last download, and for a pass and a channel or two.
    wait("the wallet to be whole", || (credit(&client) + 10_000_000 > credit_before).then_some(()));
    assert!(credit(&client) <= credit_before);

    let is_scored = |number| {
        let rows = list(witness.read(&format!("/v1/epochs/{number}/payouts")));
        rows.iter().any(|row| row["capacity_bps"].as_u64() > Some(0))
    };
    let scored = wait("a score", || Some(net.settle(1)).filter(|&number| is_scored(number)));
    promises::hold_through(&net, scored);
    let network = file(&witness, "restart/network.toml");
    let key = file(&lost[0], "validator.key");
    let bonds =
        succeed(&["wallet", "balance", "--network", &network, "--key", &key])["bonds"].take();
    assert!(bonds[0]["returns"].is_u64(), "a lost validator's stake is kept for it: {bonds}");
    let Config { key, peers, api, .. } = Config::load(config_file(&recruits[0])).unwrap();
    let [key, peers, api] = [key.display().to_string(), peers.to_string(), api.to_string()];
    let place = ["--peers", &peers, "--api", &api, "--network", &network, "--key", &key];
    succeed(&[&["wallet", "stake", "validator"][..], &place].concat());
    assert_eq!(succeed(&["verify", "--network", old_file.to_str().unwrap()])["era"], 1);
}

#[test]
fn after_every_disk_is_restored_a_declared_loss_costs_the_relay_nothing_and_nodes_report_it() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "1", "--witnesses", "0"]);
    let origin = Origin::start();
    let validators = net.all("validator");
    origin.download(&net.client(), Proxy::Socks, 100_000);
    let saved_at_backup = all_saved(&net, &validators[0]);
    let backup = net.path("backup");
    net.signal(&validators[0], Signal::STOP);
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    copy(&validators[0].data, &backup);
    net.signal(&validators[0], Signal::CONT);
    origin.download(&net.client(), Proxy::Socks, 200_000);
    let mut saved = all_saved(&net, &validators[0]);
    saved.retain(|channel, _| saved_at_backup.contains_key(channel));
    assert_ne!(saved, saved_at_backup);
    net.settle(3);
    // An idle client would have seen nothing of those epochs.
    let head = || fs::read(net.client().data.join("head")).ok();
    let idle = head();
    succeed(&["wallet", "balance", "--config", &net.client().command[4]]);
    wait("the client to note that answer", || (head() != idle).then_some(()));

    // The user is gone, so she cannot send her receipt again.
    net.stop(&net.client(), Signal::KILL);
    validators.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    for validator in &validators {
        fs::remove_dir_all(&validator.data).unwrap();
        fs::remove_file(file(validator, "network.validators.toml")).unwrap();
    }
    copy(&backup, &validators[0].data);
    validators.iter().for_each(|validator| net.restart(validator));
    wait("the old disk to be found out", || {
        (validators[0].read("/v1/status")["standing"] == "rolled_back").then_some(())
    });
    wait("a note of that", || {
        validators[0].data.join("committee/remembered").exists().then_some(())
    });
    validators.iter().for_each(|validator| net.stop(validator, Signal::TERM));
    let [settings, out] = ["validator.toml", "handover.bin"].map(|name| file(&validators[0], name));
    let export = ["validator", "export", "--config", &settings, "--out", &out, "--declare-loss"];
    let refusal = String::from_utf8(tollgate(&export[..6]).stderr).unwrap();
    assert!(refusal.contains("--declare-loss"), "{refusal}");
    succeed(&export);

    refound(&validators, &out);
    validators.iter().for_each(|validator| net.restart(validator));
    // One survivor is too few for nodes to follow by themselves.
    let network = file(&validators[0], "restart/network.toml");
    fs::copy(&network, net.path("network.toml")).unwrap();
    for node in [net.all("relay"), net.all("prober")].concat() {
        net.stop(&node, Signal::KILL);
        net.restart(&node);
        wait("an alarm", || node.read("/v1/status")["went_back"]["height"].as_u64());
        assert!(fs::read_to_string(&node.log).unwrap().contains("The ledger has gone back"));
    }
    for (channel, &bytes) in &saved {
        let is_saved = || total([&validators[1].read(channel)], "saved_bytes") == bytes;
        wait("the receipt to be claimed again", || is_saved().then_some(()));
    }
    net.restart(&net.client());
    wait("a download", || origin.try_download(&net.client(), Proxy::Socks, 5_000_000).ok());
    all_saved(&net, &validators[1]);
    wait("the user's alarm", || net.client().get("/v1/status")?["went_back"]["height"].as_u64());
    let declared = succeed(&["verify", "--network", &network])["declared_losses"].take();
    assert!(declared[0].as_str().unwrap().contains("restart lost blocks"), "{declared}");
    let is_ledgers = |own: &Value| {
        let epoch = format!("/v1/epochs/{}", own["epoch"]);
        own["payout"] == validators[1].read(&format!("{epoch}/payouts"))[0]
            && own["end_ms"] == validators[1].read(&epoch)["end_ms"]
    };
    wait("the relay's rows to be the ledger's", || {
        let rows = list(net.all("relay")[0].read("/v1/epochs"));
        (!rows.is_empty() && rows.iter().all(is_ledgers)).then_some(())
    });
}

/// Makes an invitation, loses two validators, and restarts the network from so many of the others' exports.
fn invite_and_restart(net: &mut Devnet, exporters: usize) -> String {
    let gift = ["wallet", "gift", "2GB", "--invite", "--config", &net.client().command[4]];
    let link = succeed(&gift)["link"].as_str().unwrap().to_owned();
    let validators = net.all("validator");
    stop_when_stalled(net);
    for survivor in &validators[..exporters] {
        if exporters == 1 {
            export_undamaged(survivor, "handover.bin");
        } else {
            export(survivor, "handover.bin", &[]).unwrap();
        }
    }
    let recruits = ["validator-5", "validator-6"].map(|name| recruit(net, name, &validators[0]));
    refound(&[&validators[..2], &recruits].concat(), &file(&validators[0], "handover.bin"));
    validators[..2].iter().for_each(|survivor| net.restart(survivor));
    recruits.iter().for_each(|recruit| net.add(recruit.clone()));
    restart_witnesses(net, &validators[0]);
    link
}

#[test]
fn a_user_with_only_an_old_invitation_gets_online_after_a_restart() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let link = invite_and_restart(&mut net, 2);
    let relay = net.all("relay").remove(0);
    let has_followed = || {
        let log = fs::read_to_string(&relay.log).unwrap();
        log.matches("relay started").count() == 2
            && relay.get("/v1/status").is_some_and(|it| it["listed"] == true)
    };
    wait("the relay to follow", || has_followed().then_some(()));

    let [socks, http, api] = [(); 3].map(|()| spare_address().to_string());
    let folder = net.path("newcomer").display().to_string();
    let join = ["client", "--dir", &folder, "--invite", &link, "--no-browser"];
    let arguments = [&join[..], &["--socks", &socks, "--http", &http, "--api", &api]].concat();
    let old = net.client();
    let newcomer = Node {
        name: "newcomer".into(),
        command: [&old.command[0]]
            .into_iter()
            .cloned()
            .chain(arguments.into_iter().map(Into::into))
            .collect(),
        log: net.path("newcomer.log"),
        api: format!("http://{api}"),
        socks: Some(socks),
        ..old
    };
    net.add(newcomer.clone());
    let origin = Origin::start();
    wait("a download", || origin.try_download(&newcomer, Proxy::Socks, 5_000_000).ok());
    assert_eq!(newcomer.read("/v1/status")["era"], 1);
}

#[test]
fn a_user_is_told_of_a_restart_that_too_few_approved_and_to_keep_her_invitation() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let client = net.client();
    let link = invite_and_restart(&mut net, 1);
    let validators = net.all("validator");
    fs::copy(file(&validators[0], "restart/network.toml"), net.path("network.toml")).unwrap();
    let relay = net.all("relay").remove(0);
    net.stop(&relay, Signal::KILL);
    net.restart(&relay);

    let origin = Origin::start();
    let api = client.api.trim_start_matches("http://");
    let status = wait("the client to hear of it", || {
        origin.try_download(&client, Proxy::Socks, 1000).ok();
        Some(succeed(&["status", "--api", api])).filter(|status| status["is_restarted"] == true)
    });
    assert!(status["trouble"].as_str().unwrap().contains("--network"), "{status}");
    let folder = net.path("newcomer");
    let ports = ["--socks", "127.0.0.1:0", "--http", "127.0.0.1:0", "--api", "127.0.0.1:0"];
    let join = ["client", "--dir", folder.to_str().unwrap(), "--invite", &link];
    let told = String::from_utf8(tollgate(&[&join[..], &ports].concat()).stderr).unwrap();
    assert!(told.contains("was restarted") && told.contains("Keep the invitation"), "{told}");
}

#[test]
fn a_survivor_takes_no_handover_on_trust_and_comes_to_the_same_by_fetching_blocks() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let validators = net.all("validator");
    let survivors = &validators[..2];
    let height = |node: &Node| node.get("/v1/status").and_then(|status| status["height"].as_u64());
    // Killed in mid-run, a validator may know of a final block that it has yet to fetch.
    net.stop(&survivors[0], Signal::KILL);
    let behind = export_undamaged(&survivors[0], "first.bin");
    // The first misses a whole epoch, whose certificate no quorum will sign again.
    let missed = behind["settled_epoch"].as_u64().map_or(0, |epoch| epoch + 1);
    let has_file = |node: &Node, epoch: u64| node.data.join(format!("epochs/{epoch}")).exists();
    wait("another epoch", || has_file(&survivors[1], missed).then_some(()));
    validators[1..].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    let ahead = export_undamaged(&survivors[1], "first.bin");

    // For all that the first can tell, the second has made its file up.
    let mut plan = format!("name = 'devnet'\nrestart_from = {}\nwitnesses = []\n", ahead["file"]);
    for founder in &validators {
        let Config { peers, api, .. } = Config::load(config_file(founder)).unwrap();
        plan += &format!("[[founders]]\nid = '{}'\npeers = '{peers}'\napi = '{api}'\n", founder.id);
    }
    let [key, plan_file, out] =
        ["validator.key", "restart.toml", "restart"].map(|name| file(&survivors[0], name));
    fs::write(&plan_file, plan).unwrap();
    let is_refused = || {
        let found = ["found", "--key", &key, "--plan", &plan_file, "--out", &out, "--wait", "1s"];
        let error = String::from_utf8(tollgate(&found).stderr).unwrap();
        assert!(error.contains("not the one that this validator exported"), "{error}");
    };
    is_refused();

    // Nor does it help to make the genesis up too.
    let theirs = ahead["file"].as_str().unwrap();
    let mut renamed = fs::read(theirs).unwrap();
    let name = renamed.windows(6).position(|bytes| bytes == b"devnet").unwrap();
    renamed[name] ^= 1;
    fs::write(theirs, renamed).unwrap();
    is_refused();

    survivors.iter().for_each(|survivor| net.restart(survivor));
    let survivors = &net.all("validator")[..2];
    let is_level = || {
        let first = height(&survivors[0]);
        first >= ahead["height"].as_u64() && first == height(&survivors[1])
    };
    wait("equal heights", || is_level().then_some(()));
    let last = ahead["settled_epoch"].as_u64().unwrap() + 1;
    let is_alike = |epoch| has_file(&survivors[0], epoch) == has_file(&survivors[1], epoch);
    wait("the same epochs", || (0..=last).all(is_alike).then_some(()));
    survivors.iter().for_each(|survivor| net.stop(survivor, Signal::TERM));
    let digest = |survivor| export(survivor, "second.bin", &[]).unwrap()["digest"].take();
    assert_eq!(digest(&survivors[0]), digest(&survivors[1]));
}

/// A network whose validators are dead, one of them, and the handover of another.
fn halted() -> (Devnet, Node, PathBuf) {
    let net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let validators = net.all("validator");
    stop_when_stalled(&net);
    export_undamaged(&validators[1], "handover.bin");
    (net, validators[0].clone(), file(&validators[1], "handover.bin").into())
}

#[test]
fn a_disk_with_a_damaged_block_or_batch_is_exported_only_with_a_declared_loss() {
    let net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let payee = tollgate_protocol::SecretKey::from_seed([47; 32]).public();
    let client = &net.client().command[4];
    let payment = ["wallet", "send", &payee.to_string(), "1MB", "--config", client];
    succeed(&payment);
    let survivor = &stop_when_stalled(&net)[0];
    // The replay then begins at the first block.
    fs::remove_dir_all(survivor.data.join("snapshots")).ok();
    let whole = export(survivor, "whole.bin", &[]).unwrap()["height"].take();

    let flip_in_payment = |bytes: &mut Vec<u8>| {
        for at in 0..bytes.len() {
            bytes[at] ^= u8::from(bytes[at..].starts_with(&payee.0));
        }
    };
    // A file of blocks has a header of 4,096 bytes.
    let middle = |bytes: &[u8]| usize::midpoint(4096, bytes.len());
    let flip_in_middle = |bytes: &mut Vec<u8>| {
        let at = middle(bytes);
        bytes[at] ^= 1;
    };
    let cut_short = |bytes: &mut Vec<u8>| bytes.truncate(middle(bytes));
    let blocks = "engine/log/v3-blocks-values";
    let is_noticed = |folder: &str, harm: &dyn Fn(&mut Vec<u8>)| {
        let files = fs::read_dir(survivor.data.join(folder)).unwrap().flatten();
        let sound = Vec::from_iter(files.map(|file| (file.path(), fs::read(file.path()).unwrap())));
        for (path, mut bytes) in sound.clone() {
            harm(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
        let refusal = export(survivor, "short.bin", &[]).unwrap_err();
        assert!(refusal.contains(folder) && refusal.contains("--declare-loss"), "{refusal}");
        let short = export(survivor, "short.bin", DECLARE_LOSS).unwrap();
        assert!(short["height"].as_u64() < whole.as_u64());
        fs::remove_file(file(survivor, "short.bin")).unwrap();
        sound.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    };
    is_noticed("batches", &flip_in_payment);
    is_noticed(blocks, &flip_in_middle);
    is_noticed(blocks, &cut_short);
}

#[test]
fn a_file_of_notes_that_nobody_has_costs_a_declared_loss_and_no_balance() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0", "--witnesses", "0"]);
    let origin = Origin::start();
    let client = net.client();
    origin.download(&client, Proxy::Socks, 100_000);
    net.stop(&client, Signal::TERM);
    net.settle(3);
    let survivors = stop_when_stalled(&net);
    for survivor in &survivors {
        fs::remove_dir_all(survivor.data.join("notes")).unwrap();
        let refusal = export(survivor, "handover.bin", &[]).unwrap_err();
        assert!(refusal.contains("notes/") && refusal.contains("--declare-loss"), "{refusal}");
        export(survivor, "handover.bin", DECLARE_LOSS).unwrap();
    }
    net.all("validator")[2..].iter().for_each(|lost| net.forget(lost));
    let recruits = ["validator-5", "validator-6"].map(|name| recruit(&net, name, &survivors[0]));
    refound(&[&survivors[..], &recruits].concat(), &file(&survivors[0], "handover.bin"));
    survivors.iter().for_each(|survivor| net.restart(survivor));
    recruits.iter().for_each(|recruit| net.add(recruit.clone()));
    net.settle(2);

    // Her old notes are lost, and she buys new ones.
    net.restart(&client);
    succeed(&["wallet", "send", &survivors[0].id, "1MB", "--config", &client.command[4]]);
    succeed(&["wallet", "collect", "--config", &client.command[4]]);
    let has_flushed = || {
        origin.try_download(&client, Proxy::Socks, 5_000_000).ok()?;
        let mut notes = fs::read_dir(recruits[0].data.join("notes")).ok()?.flatten();
        notes.find(|note| note.file_name().to_string_lossy().starts_with(char::is_numeric))
    };
    wait("her new notes to be flushed", has_flushed);
    let verify = ["verify", "--network", &file(&survivors[0], "restart/network.toml")];
    let declared = succeed(&verify)["declared_losses"].take();
    assert!(declared[0].as_str().unwrap().contains("unspent notes"), "{declared}");
}

#[test]
fn an_export_without_a_file_of_notes_keeps_every_block() {
    let net = Devnet::start(&["--relays", "1", "--probers", "0", "--witnesses", "0"]);
    let client = net.client();
    Origin::start().download(&client, Proxy::Socks, 100_000);
    net.stop(&client, Signal::TERM);
    net.settle(3);
    // This spends notes, in a block after the last snapshot.
    succeed(&["wallet", "collect", "--config", &client.command[4]]);
    let survivor = &stop_when_stalled(&net)[0];
    let whole = export(survivor, "whole.bin", &[]).unwrap();
    fs::remove_dir_all(survivor.data.join("notes")).unwrap();
    assert_eq!(export(survivor, "handover.bin", DECLARE_LOSS).unwrap()["height"], whole["height"]);
}

/// Loses two validators, and stops and returns the others once they have every final block.
fn stop_when_stalled(net: &Devnet) -> Vec<Node> {
    let mut survivors = net.all("validator");
    survivors.split_off(2).iter().for_each(|lost| net.stop(lost, Signal::KILL));
    let stalled = |node: &Node| node.read("/v1/status")["stalled"] == true;
    wait("the log to stop", || survivors.iter().all(stalled).then_some(()));
    survivors.iter().for_each(|survivor| net.stop(survivor, Signal::KILL));
    survivors
}

#[test]
fn a_disk_that_was_emptied_and_filled_from_the_lone_survivor_is_no_second_survivor() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0", "--witnesses", "0"]);
    let survivors = stop_when_stalled(&net);
    let height = export(&survivors[0], "first.bin", &[]).unwrap()["height"].take();
    fs::remove_dir_all(&survivors[1].data).unwrap();
    survivors.iter().for_each(|survivor| net.restart(survivor));
    let is_level = |node: &Node| {
        node.get("/v1/status").is_some_and(|status| {
            status["height"].as_u64() >= height.as_u64() && status["stalled"] == true
        })
    };
    wait("equal heights", || survivors.iter().all(is_level).then_some(()));
    for survivor in &net.all("validator")[..2] {
        net.stop(survivor, Signal::TERM);
        export(survivor, "handover.bin", &[]).unwrap();
    }
    let outcomes = try_refound(&net.all("validator"), &file(&survivors[0], "handover.bin"), "30s");
    assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
    assert!(format!("{outcomes:?}").contains("too few of the last validators"), "{outcomes:?}");
}

#[test]
fn a_lone_survivor_restarts_only_with_a_declared_loss_which_verify_lists() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0", "--witnesses", "0"]);
    let survivor = stop_when_stalled(&net).remove(0);
    let recruits =
        ["validator-5", "validator-6", "validator-7"].map(|name| recruit(&net, name, &survivor));
    let founders = [std::slice::from_ref(&survivor), &recruits].concat();
    export(&survivor, "undeclared.bin", &[]).unwrap();
    let outcomes = try_refound(&founders, &file(&survivor, "undeclared.bin"), "30s");
    assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
    assert!(outcomes[0].as_ref().unwrap_err().contains("--declare-loss"), "{outcomes:?}");

    export(&survivor, "handover.bin", DECLARE_LOSS).unwrap();
    refound(&founders, &file(&survivor, "handover.bin"));
    net.restart(&survivor);
    recruits.iter().for_each(|recruit| net.add(recruit.clone()));
    let verify = ["verify", "--network", &file(&survivor, "restart/network.toml")];
    let declared = wait("the new log", || attempt(&verify).ok())["declared_losses"].take();
    assert!(declared[0].as_str().unwrap().contains("may have lost blocks"), "{declared}");
    assert!(String::from_utf8(tollgate(&verify).stdout).unwrap().contains("may have lost blocks"));
}

#[test]
fn a_note_that_a_volumes_snapshot_brings_back_does_not_begin_a_restart_again() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0", "--witnesses", "0"]);
    net.stop(&net.client(), Signal::KILL);
    let survivors = stop_when_stalled(&net);
    survivors.iter().for_each(|survivor| drop(export(survivor, "handover.bin", &[]).unwrap()));
    refound(&net.all("validator"), &file(&survivors[0], "handover.bin"));
    // A second name brings back the very file, as a snapshot does.
    let notes = Vec::from_iter(net.all("validator").iter().map(|founder| file(founder, RECORD)));
    notes.iter().for_each(|note| fs::hard_link(note, format!("{note}.snapshot")).unwrap());
    net.all("validator").iter().for_each(|founder| net.restart(founder));
    for founder in net.all("validator") {
        await_first_block(&founder);
    }
    let relay = net.all("relay").remove(0);
    wait("the relay to follow", || (relay.get("/v1/status")?["era"] == 1).then_some(()));
    let head = || fs::read(relay.data.join("head")).ok();
    // The first may have been the old log's.
    for _ in 0..2 {
        let before = head();
        wait("the relay to save a later head", || (head() != before).then_some(()));
    }
    net.stop(&relay, Signal::KILL);

    for founder in net.all("validator") {
        net.stop(&founder, Signal::KILL);
        let mut folders = fs::read_dir(&founder.data).unwrap().flatten();
        let log = folders.find(|it| it.file_name().to_string_lossy().starts_with("restart-"));
        fs::remove_dir_all(log.unwrap().path()).unwrap();
        fs::remove_file(file(&founder, "restart/network.validators.toml")).ok();
    }
    notes.iter().for_each(|note| fs::rename(format!("{note}.snapshot"), note).unwrap());
    net.all("validator").iter().for_each(|founder| net.restart(founder));
    std::thread::sleep(std::time::Duration::from_secs(8));
    net.restart(&relay);
    for founder in net.all("validator") {
        wait("its halt", || {
            (founder.get("/v1/status")?["standing"] == "rolled_back").then_some(())
        });
        assert_eq!(founder.read("/v1/status")["height"], 0, "a second log has begun");
    }
}

#[test]
fn a_restart_plan_may_leave_out_witnesses_only_if_the_network_has_opted_out() {
    for (witnesses, refusal) in [("4", "the plan has no `witnesses`"), ("0", "gave up waiting")] {
        let net = Devnet::start(&["--relays", "1", "--probers", "0", "--witnesses", witnesses]);
        let survivor = stop_when_stalled(&net).remove(0);
        export(&survivor, "handover.bin", DECLARE_LOSS).unwrap();
        let error = found_alone_with(&net, &survivor, file(&survivor, "handover.bin").as_ref(), "");
        assert!(error.contains(refusal), "{error}");
    }
}

/// Why a founder that is alone at the ceremony gives up.
fn found_alone(net: &Devnet, founder: &Node, handover: &Path) -> String {
    found_alone_with(net, founder, handover, "witnesses = []")
}

fn found_alone_with(net: &Devnet, founder: &Node, handover: &Path, setting: &str) -> String {
    let mut plan = format!("name = 'devnet'\nrestart_from = '{}'\n{setting}\n", handover.display());
    for founder in net.all("validator") {
        let Config { peers, api, .. } = Config::load(config_file(&founder)).unwrap();
        plan += &format!("[[founders]]\nid = '{}'\npeers = '{peers}'\napi = '{api}'\n", founder.id);
    }
    let [key, plan_file, out] =
        ["validator.key", "restart.toml", "restart"].map(|name| file(founder, name));
    fs::write(&plan_file, plan).unwrap();
    let found = ["found", "--key", &key, "--plan", &plan_file, "--out", &out, "--wait", "1s"];
    String::from_utf8(tollgate(&found).stderr).unwrap()
}

#[test]
fn a_survivor_whose_export_is_cut_off_takes_no_other_handover_and_can_export_again() {
    let (net, survivor, theirs) = halted();
    let [settings, out] = ["validator.toml", "handover.bin"].map(|name| file(&survivor, name));
    let export = ["validator", "export", "--config", &settings, "--out", &out, "--declare-loss"];
    // It is killed by the first write that takes a file past 1 kB at most.
    let mut limited = Command::new("sh");
    limited.args(["-c", "ulimit -c 0; ulimit -f 1; exec \"$0\" \"$@\"", &survivor.command[0]]);
    assert!(!limited.args(export).output().unwrap().status.success());

    let error = found_alone(&net, &survivor, &theirs);
    assert!(error.contains("not the one that this validator exported"), "{error}");
    succeed(&export);
    let error = found_alone(&net, &survivor, out.as_ref());
    assert!(error.contains("gave up waiting"), "{error}");
}

#[test]
fn a_refused_export_leaves_the_last_in_force_unless_the_validator_has_run_since() {
    let (mut net, _, handover) = halted();
    let survivor = net.all("validator")[1].clone();
    let [settings, out] = ["validator.toml", "second.bin"].map(|name| file(&survivor, name));
    let export_in_vain = || {
        let export = ["validator", "export", "--config", &settings, "--out", &out];
        assert!(!tollgate(&export).status.success());
    };
    let lock = FolderLock::take(&survivor.data).unwrap();
    export_in_vain();
    drop(lock);
    let error = found_alone(&net, &survivor, &handover);
    assert!(error.contains("gave up waiting"), "{error}");

    net.restart(&survivor);
    let note = PathBuf::from(file(&survivor, RECORD));
    wait("it to run", || net.all("validator")[1].get("/v1/status"));
    net.stop(&net.all("validator")[1], Signal::TERM);
    let _lock = FolderLock::take(&survivor.data).unwrap();
    export_in_vain();
    let error = found_alone(&net, &survivor, &handover);
    assert!(error.contains(note.to_str().unwrap()), "{error}");
}

#[test]
fn an_export_with_nothing_to_read_bars_no_founder_and_a_start_on_a_restart_bars_a_rival_ceremony() {
    let (mut net, _, handover) = halted();
    let validators = net.all("validator");
    let emptied = &validators[3];
    fs::remove_dir_all(&emptied.data).unwrap();
    fs::remove_file(file(emptied, RECORD)).ok();
    export(emptied, "nothing.bin", &["--copies", &file(emptied, "mistyped")]).unwrap_err();
    assert!(export(emptied, "nothing.bin", &[]).unwrap_err().contains("executed no block"));
    refound(&validators, handover.to_str().unwrap());

    let exporter = &validators[1];
    net.restart(exporter);
    wait("it to run", || exporter.get("/v1/status"));
    net.stop(&net.all("validator")[1], Signal::TERM);
    let error = found_alone(&net, exporter, &handover);
    assert!(error.contains("would not follow a rival"), "{error}");
}

#[test]
fn a_survivor_whose_old_log_has_gone_on_since_the_ceremony_does_not_begin_the_new_one() {
    let (mut net, _, handover) = halted();
    let validators = net.all("validator");
    let old_settings =
        Vec::from_iter(validators.iter().map(|it| fs::read(config_file(it)).unwrap()));
    refound(&validators, handover.to_str().unwrap());
    let new_settings = file(&validators[1], "restarted.toml");
    fs::copy(config_file(&validators[1]), &new_settings).unwrap();
    for (validator, settings) in validators.iter().zip(old_settings) {
        fs::write(config_file(validator), settings).unwrap();
        net.restart(validator);
    }
    wait("the old log to go on", || validators.iter().all(Node::is_healthy).then_some(()));
    net.settle(1);
    let survivor = &stop_when_stalled(&net)[1];

    let is_refused = || {
        let mut run = Command::new("timeout");
        run.args(["60", &survivor.command[0], "validator", "run", "--config", &new_settings]);
        let error = String::from_utf8(run.output().unwrap().stderr).unwrap();
        assert!(error.contains("may lack confirmed payments"), "{error}");
    };
    is_refused();
    export_undamaged(survivor, "second.bin");
    is_refused();
}

#[test]
fn a_survivor_whose_old_setting_would_overrule_the_plans_witnesses_is_told_to_delete_it() {
    let (net, _, handover) = halted();
    let validators = net.all("validator");
    refound(&validators, handover.to_str().unwrap());
    let path = config_file(&validators[1]);
    let witnesses = vec![tollgate_protocol::SecretKey::generate().id()].try_into().ok();
    tollgate_config::save(path, &Config { witnesses, ..Config::load(path).unwrap() }).unwrap();
    let mut run = Command::new("timeout");
    run.args(["60", &validators[1].command[0], "validator", "run", "--config"]).arg(path);
    let error = String::from_utf8(run.output().unwrap().stderr).unwrap();
    assert!(error.contains("delete the `witnesses` line"), "{error}");
}

#[test]
fn a_start_on_the_old_network_keeps_the_note_that_lets_its_successor_begin() {
    let (mut net, ..) = halted();
    let validators = net.all("validator");
    let later_ceremony = tollgate_protocol::Digest([7; 32]);
    lifecycle(&validators[0]).update(|record| record.founded(later_ceremony)).unwrap();
    validators.iter().for_each(|validator| net.restart(validator));
    let founder = &net.all("validator")[0];
    let height = || founder.get("/v1/status").and_then(|status| status["height"].as_u64());
    // A first start's record is replaced within a block or two of the first.
    let first = wait("a block", || height().filter(|&height| height > 0));
    wait("20 more", || height().filter(|&height| height > first + 20));
    assert!(lifecycle(founder).load().unwrap().may_begin(later_ceremony));
}

#[test]
fn no_ceremony_is_held_for_a_handover_with_a_true_head_and_a_false_or_short_ledger() {
    let (net, founder, handover) = halted();
    let whole = fs::read(&handover).unwrap();
    let mut changed = whole.clone();
    changed[whole.len() - 50] ^= 1;
    for content in [&changed[..], &whole[..whole.len() - 50]] {
        fs::write(&handover, content).unwrap();
        let error = found_alone(&net, &founder, &handover);
        assert!(error.contains("is damaged or false"), "{error}");
    }
}

/// Stops all the validators, lets `harm` change the first one's folder, and restarts the network from that one
/// and three newcomers. It returns them all, the survivor first, once each has what it can get.
fn restart_from_one(net: &mut Devnet, history: &str, harm: impl FnOnce(&Path)) -> Vec<Node> {
    let founders = refound_from_one(net, history, harm);
    net.restart(&founders[0]);
    founders[1..].iter().for_each(|recruit| net.add(recruit.clone()));
    founders.iter().rev().for_each(wait_for_backfill);
    founders
}

fn wait_for_backfill(validator: &Node) {
    let is_whole = |status: Value| status["caught_up"] == true && status["backfilling"] == false;
    wait("the backfill", || is_whole(validator.read("/v1/status")).then_some(()));
}

/// The same, but it starts none of them.
fn refound_from_one(net: &mut Devnet, history: &str, harm: impl FnOnce(&Path)) -> Vec<Node> {
    let validators = net.all("validator");
    let survivor = &validators[0];
    for validator in &validators {
        net.stop(validator, Signal::TERM);
    }
    validators[1..].iter().for_each(|lost| net.forget(lost));
    set_history(survivor, history);
    harm(&survivor.data);

    let handover = file(survivor, "handover.bin");
    export(survivor, "handover.bin", DECLARE_LOSS).unwrap();
    let recruits =
        ["validator-5", "validator-6", "validator-7"].map(|name| recruit(net, name, survivor));
    let founders = [&validators[..1], &recruits].concat();
    refound(&founders, &handover);
    founders
}

fn set_history(validator: &Node, history: &str) {
    let mut settings = Config::load(config_file(validator)).unwrap();
    settings.history = toml::from_str(history).unwrap();
    tollgate_config::save(config_file(validator), &settings).unwrap();
}

#[test]
fn newcomers_to_a_restart_get_the_epochs_that_the_only_survivor_has_pruned() {
    const HISTORY: &str = "recent_epochs = 2\nmax_bytes = 1";
    let mut net = Devnet::start(&["--relays", "1", "--probers", "5"]);
    let survivor = net.all("validator").remove(0);
    net.settle(4);
    let first = survivor.read("/v1/epochs/0");
    let rows = survivor.data.join("epochs/0");
    wait("the first epoch's file", || rows.exists().then_some(()));
    // Rows are pruned at each start.
    net.stop(&survivor, Signal::TERM);
    set_history(&survivor, HISTORY);
    net.restart(&survivor);
    wait("the rows to be pruned", || (!rows.exists()).then_some(()));
    survivor.read("/v1/supply");

    for founder in restart_from_one(&mut net, HISTORY, |_| {}) {
        assert_eq!(founder.read("/v1/epochs/0")["root"], first["root"]);
    }
    let verdict = succeed(&["verify", "--network", &file(&survivor, "restart/network.toml")]);
    assert!(verdict["pruned_epochs"].as_u64() > Some(0), "{verdict}");
    assert!(verdict["pruned_epochs"].as_u64() < verdict["epochs"].as_u64(), "{verdict}");
}

#[test]
fn a_restart_keeps_the_summary_of_an_epoch_whose_rows_are_damaged_and_waits_for_no_lost_file() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "5"]);
    net.settle(4);
    let witness = net.all("validator").remove(0);
    let root = |node: &Node, epoch: u64| node.read(&format!("/v1/epochs/{epoch}"))["root"].take();
    let roots = [0, 1].map(|epoch| root(&witness, epoch));
    let found_later = net.path("epoch-1");
    let founders = restart_from_one(&mut net, "recent_epochs = 2", |data| {
        let mut bytes = fs::read(data.join("epochs/0")).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(data.join("epochs/0"), bytes).unwrap();
        fs::rename(data.join("epochs/1"), &found_later).unwrap();
        fs::remove_file(data.join("epochs/summaries")).unwrap();
    });
    for founder in &founders {
        assert_eq!(root(founder, 0), roots[0]);
    }
    let verify = ["verify", "--network", &file(&witness, "restart/network.toml")];
    assert_eq!(verify_without_epoch_1(&verify)["lost_epochs"], serde_json::json!([1]));

    fs::rename(&found_later, witness.data.join("epochs/1")).unwrap();
    assert_eq!(root(&founders[1], 1), roots[1]);
    let verdict = succeed(&verify);
    assert_eq!(verdict["pruned_epochs"], 1);
    assert_eq!(verdict["lost_epochs"], serde_json::json!([]));
}

fn verify_without_epoch_1(verify: &[&str]) -> Value {
    let refusal = attempt(verify).expect_err("a lost epoch went unnoticed");
    assert!(refusal.contains("--accept-lost 1"), "{refusal}");
    succeed(&[verify, &["--accept-lost", "1"]].concat())
}

#[test]
fn verify_accepts_a_restart_whose_only_survivor_has_lost_an_epoch() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "5"]);
    net.settle(4);
    let lose = |data: &Path| {
        for name in ["epochs/1", "epochs/summaries"] {
            fs::remove_file(data.join(name)).unwrap();
        }
    };
    let founders = restart_from_one(&mut net, "recent_epochs = 2", lose);
    founders.iter().for_each(|founder| drop(founder.read("/v1/supply")));
    let verify = ["verify", "--network", &file(&founders[0], "restart/network.toml")];
    let verdict = verify_without_epoch_1(&verify);
    assert_eq!(verdict["lost_epochs"], serde_json::json!([1]));
    assert_eq!(verdict["pruned_epochs"], 0, "more than that epoch was left unchecked");

    // One that is down may have the epoch.
    net.stop(&founders[3], Signal::KILL);
    let done = tollgate(&verify);
    let said = String::from_utf8_lossy(&done.stderr);
    assert!(!done.status.success() && said.contains("1 did not answer"), "{said}");
}

#[test]
fn damaged_rows_are_not_given_up_while_a_member_is_unheard() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "5"]);
    net.settle(4);
    let mut sound = Vec::new();
    let founders = refound_from_one(&mut net, "recent_epochs = 2", |data| {
        sound = fs::read(data.join("epochs/0")).unwrap();
        let mut bytes = sound.clone();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(data.join("epochs/0"), bytes).unwrap();
    });
    net.restart(&founders[0]);
    founders[1..3].iter().for_each(|recruit| net.add(recruit.clone()));
    founders[1].read("/v1/status");
    // Pruned rows are given up after a minute.
    std::thread::sleep(std::time::Duration::from_secs(80));
    let copy = founders[1].data.join("epochs/0");
    assert!(!copy.exists(), "the rows were given up");

    fs::write(founders[0].data.join("epochs/0"), &sound).unwrap();
    assert_eq!(wait("the rows", || fs::read(&copy).ok()), sound);
}

#[test]
fn a_restart_whose_plan_has_no_seeds_or_mirrors_says_so() {
    let (net, founder, handover) = halted();
    let said = found_alone(&net, &founder, &handover);
    assert!(said.contains("no `seeds`") && said.contains("no `mirrors`"), "{said}");
}
