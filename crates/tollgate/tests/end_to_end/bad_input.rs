//! Mistakes and garbage get a clear error, and disturb nobody.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use rustix::process::Signal;

use crate::devnet::{Devnet, tollgate, wait};
use crate::origin::{Origin, Proxy};
use crate::promises::{self, earned};

const ROLES: [&str; 4] = ["validator", "relay", "prober", "client"];

/// Runs the program, which must fail without panicking, and say this.
fn assert_fails(arguments: &[&str], saying: &str) {
    let output = tollgate(arguments);
    let error = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{arguments:?}: {error}");
    assert!(error.contains(saying), "{arguments:?} should say {saying:?}: {error}");
}

#[test]
fn a_missing_or_misspelt_configuration_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    let path = path.to_str().unwrap();
    for role in ROLES {
        assert_fails(&[role, "run", "--config", path], path);
    }
    fs::write(path, "colour = 'blue'").unwrap();
    for role in ROLES {
        assert_fails(&[role, "run", "--config", path], "unknown field `colour`");
    }
    assert_fails(&["verify", "--network", path], "bad configuration");
    assert_fails(&["devnet", "--dir", folder.path().to_str().unwrap()], "is not empty");
}

#[test]
#[cfg(target_os = "linux")]
fn a_backup_to_a_full_disk_fails() {
    let folder = tempfile::tempdir().unwrap();
    let key = folder.path().join("wallet.key");
    let key = key.to_str().unwrap();
    assert!(tollgate(&["found", "--key", key]).status.success());
    let mut backup = std::process::Command::new(env!("CARGO_BIN_EXE_tollgate"));
    backup.args(["wallet", "backup", "--key", key]).stdout(fs::File::create("/dev/full").unwrap());
    let error = backup.output().unwrap();
    assert_eq!(error.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&error.stderr).contains("could not be written"));
}

#[test]
fn garbage_and_a_port_in_use_are_refused_and_users_carry_on() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "1"]);
    let origin = Origin::start();
    for node in ROLES.map(|role| net.all(role).remove(0)) {
        net.stop(&node, Signal::TERM);
        let squatter = TcpListener::bind(node.api.strip_prefix("http://").unwrap()).unwrap();
        let arguments: Vec<_> = node.command[1..].iter().map(String::as_str).collect();
        assert_fails(&arguments, "port in use");
        drop(squatter);
        net.restart(&node);
    }

    let client = net.client();
    client.read("/v1/channels");
    let validator = net.all("validator").remove(1).api;
    let rpc = |length: usize| format!("POST /v1/rpc HTTP/1.0\r\nContent-Length: {length}\r\n\r\n");
    let ports = [&validator[7..], client.socks.as_ref().unwrap(), client.http.as_ref().unwrap()];
    for port in ports {
        for opening in [String::new(), "\x05\x7f".into(), rpc(64), rpc(1 << 40)] {
            let mut stream = TcpStream::connect(port).unwrap();
            stream.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
            // Being hung up on halfway is a fine answer.
            let _ = stream.write_all(&[opening.as_bytes(), &[0xfe; 100_000]].concat());
            let _ = stream.read(&mut [0; 1024]);
        }
    }

    let moved = origin.download(&client, Proxy::Socks, 1_000_000);
    assert!(earned(&promises::hold_through(&net, net.settle(2))) >= moved);
}

#[test]
fn a_relay_whose_stake_is_taken_back_says_that_it_has_left() {
    let net = Devnet::without_validators(1);
    let relay = net.all("relay").remove(0);
    let key = relay.data.with_file_name("relay.key");
    let network = net.path("network.toml");
    let files = ["--key", key.to_str().unwrap(), "--network", network.to_str().unwrap()];
    let unstaked = tollgate(&[&["wallet", "unstake", "relay"], &files[..]].concat());
    assert!(String::from_utf8_lossy(&unstaked.stdout).contains("returning at about 20"));
    wait("the relay to notice", || {
        let notices = relay.get("/v1/status")?["notices"].to_string();
        notices.contains("has left the network. Its stake returns").then_some(())
    });
}

#[test]
fn the_status_of_a_node_that_is_not_running_is_not_that_of_another_at_its_address() {
    let net = Devnet::start(&["--relays", "1", "--probers", "1"]);
    for role in ["validator", "relay", "prober"] {
        let settings = std::path::PathBuf::from(&net.all(role)[0].command[4]);
        let status_in = |folder: &std::path::Path| {
            let program = env!("CARGO_BIN_EXE_tollgate");
            std::process::Command::new(program).arg("status").current_dir(folder).output().unwrap()
        };
        assert!(status_in(settings.parent().unwrap()).status.success(), "{role}");

        let twin = tempfile::tempdir().unwrap();
        let mut copy: toml::Table = fs::read_to_string(&settings).unwrap().parse().unwrap();
        copy.insert("key".into(), "twin.key".into());
        fs::write(twin.path().join(format!("{role}.toml")), copy.to_string()).unwrap();
        tollgate_platform::files::read_or_create_key(&twin.path().join("twin.key")).unwrap();
        let error = String::from_utf8(status_in(twin.path()).stderr).unwrap();
        assert!(error.contains("another node answers"), "{role}: {error}");
    }
}

#[test]
fn an_empty_path_in_a_configuration_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    let path = path.to_str().unwrap();
    for setting in ["network", "key", "data"] {
        fs::write(path, format!("{setting} = ''")).unwrap();
        for role in ROLES {
            assert_fails(&[role, "run", "--config", path], &format!("`{setting}` is empty"));
        }
    }
}
