//! Validators come and go by consent, and nobody else has to be told.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tollgate_platform::testing::spare_address;

use crate::devnet::{Devnet, Node, list, tollgate, total, wait};
use crate::origin::{Origin, Proxy};
use crate::user::failure;

fn succeed(arguments: &[&str]) -> String {
    let output = tollgate(arguments);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// The committee changes when a term of 256 blocks ends, which takes as long as the disks make it.
fn within_two_terms(what: &str, validator: &Node, is_done: impl Fn() -> bool) {
    let height = || validator.read("/v1/status")["height"].as_u64().unwrap();
    let limit = height() + 2 * 256;
    loop {
        let seen = height();
        if is_done() {
            return;
        }
        assert!(seen < limit, "gave up waiting for {what}");
        wait("a block", || (height() > seen).then_some(()));
    }
}

#[test]
fn a_relay_goes_on_claiming_when_the_only_validator_in_its_file_has_left() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "1"]);
    let origin = Origin::start();
    let path = |name: &str| net.path(name).display().to_string();
    let network = path("network.toml");
    let key = path("newcomer.key");
    let leaver_key = path("validator-1/validator.key");
    let rich_key = path("prober-1/prober.key");
    let wallet = |key: &str, arguments: &[&str]| {
        succeed(&[&["wallet", "--network", &network, "--key", key], arguments].concat())
    };

    let refusal = |key: &str, arguments: &[&str]| {
        failure(&[&["wallet", "--network", &network, "--key", key], arguments].concat())
    };
    let prober = succeed(&["found", "--key", &rich_key]);
    assert!(refusal(&leaver_key, &["approve", "exit", &prober]).contains("use `approve prober`"));
    assert!(refusal(&rich_key, &["vote", "census", "off"]).contains("a sitting validator's key"));

    let peers = spare_address();
    let api = spare_address();
    let config = tollgate_validator::Config {
        founding: "validator-1/founding.bin".into(),
        key: key.clone().into(),
        ..tollgate_validator::Config::new(&net.path(""), peers, api)
    };
    tollgate_config::save(&net.path("newcomer.toml"), &config).unwrap();
    let leaver = net.all("validator").remove(0);
    let relay = net.all("relay").remove(0);
    let newcomer = Node {
        name: "newcomer".into(),
        id: succeed(&["found", "--key", &key]),
        command: [&leaver.command[..4], &[path("newcomer.toml")]].concat(),
        data: config.data,
        log: net.path("newcomer.log"),
        api: format!("http://{api}"),
        ..leaver.clone()
    };
    net.add(newcomer.clone());
    wallet(&rich_key, &["send", &newcomer.id, "1TB"]);
    wallet(&key, &["stake", "validator", "--peers", &peers.to_string(), "--api", &api.to_string()]);
    for founder in 1..=3 {
        let key = net.path(&format!("validator-{founder}/validator.key"));
        wallet(key.to_str().unwrap(), &["approve", "validator", &newcomer.id]);
    }

    // The relay is left knowing only the validator that is about to go.
    let mut file: tollgate_config::network_file::Contents =
        tollgate_config::load(network.as_ref()).unwrap();
    file.endpoints.truncate(1);
    tollgate_config::save(&net.path("stale.toml"), &file).unwrap();
    let settings = fs::read_to_string(&relay.command[4]).unwrap();
    fs::write(&relay.command[4], settings.replace("network.toml", "stale.toml")).unwrap();
    net.stop(&relay, Signal::TERM);
    net.restart(&relay);

    let is_active = |node: &Node| {
        let committee = list(newcomer.read("/v1/status")["committee"].take());
        committee.contains(&Value::from(node.id.as_str()))
    };
    let stayer = net.all("validator").remove(1);
    within_two_terms("the newcomer to be active", &stayer, || is_active(&newcomer));
    wallet(&leaver_key, &["unstake", "validator"]);
    within_two_terms("the founder to leave", &stayer, || !is_active(&leaver));
    net.stop(&leaver, Signal::KILL);
    net.stop(&relay, Signal::KILL);
    fs::remove_dir_all(&relay.data).unwrap();
    net.restart(&relay);

    // Commands on the relay's machine use what it has learnt. Elsewhere they need a seed.
    succeed(&["verify", "--network", &net.path("stale.toml").display().to_string()]);
    let elsewhere = net.path("elsewhere.toml").display().to_string();
    let stale = fs::read_to_string(net.path("stale.toml")).unwrap();
    fs::write(&elsewhere, format!("seeds = ['{api}']\n{stale}")).unwrap();
    succeed(&["wallet", "--network", &elsewhere, "--key", &key, "balance"]);

    let client = net.client();
    let moved = wait("a download", || origin.try_download(&client, Proxy::Socks, 1_000_000).ok());
    wait("the newcomer to save it", || {
        let path = |channel: &Value| format!("/v1/channels/{}", channel["id"].as_str().unwrap());
        let states: Vec<_> =
            net.channels().iter().filter_map(|channel| newcomer.get(&path(channel))).collect();
        (total(&states, "saved_bytes") >= moved).then_some(())
    });
}
