//! The key ceremony, between real processes.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use tollgate_engine::Founding;
use tollgate_platform::testing::spare_address;

fn found(folder: &Path, founder: usize, arguments: &[&str]) -> Child {
    Command::new(env!("CARGO_BIN_EXE_tollgate"))
        .current_dir(folder)
        .args(["found", "--key", &format!("{founder}.key"), "--out", &founder.to_string()])
        .args(arguments)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .expect("the program starts")
}

/// Writes a plan, and returns each founder's address.
fn plan(folder: &Path, founders: usize) -> Vec<String> {
    let addresses: Vec<_> = (0..founders).map(|_| spare_address().to_string()).collect();
    let mut plan = String::from("name = 'test'\nepoch_ms = 30000\nwitnesses = []\n");
    for (founder, address) in addresses.iter().enumerate() {
        let id = found(folder, founder, &[]).wait_with_output().expect("it ends").stdout;
        let id = String::from_utf8_lossy(&id);
        plan += &format!("[[founders]]\nid = '{}'\npeers = '{address}'\n", id.trim());
        plan += "api = 'localhost:7001'\n";
    }
    fs::write(folder.join("plan.toml"), plan).expect("the plan is written");
    addresses
}

#[test]
fn four_founders_end_with_the_same_two_files() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let start = |(founder, address): (usize, &String)| {
        found(folder, founder, &["--plan", "plan.toml", "--listen", address, "--wait", "2m"])
    };
    for founder in plan(folder, 4).iter().enumerate().map(start).collect::<Vec<_>>() {
        let output = founder.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let files = |founder: usize| {
        ["network.toml", "founding.bin"]
            .map(|name| fs::read(folder.join(format!("{founder}/{name}"))).unwrap())
    };
    assert!((1..4).all(|founder| files(founder) == files(0)));
    let (network, endpoints) =
        tollgate_config::load_network(&folder.join("0/network.toml")).unwrap();
    let founding = Founding::from_bytes(&files(0)[1]).unwrap();
    assert_eq!(
        (founding.key(), &founding.mint()),
        (network.genesis().key, &network.genesis().mint)
    );
    assert_eq!(endpoints.len(), 4);
}

#[test]
fn a_founder_left_alone_says_whom_it_waited_for_and_writes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let address = &plan(folder.path(), 2)[0];
    let alone =
        found(folder.path(), 0, &["--plan", "plan.toml", "--listen", address, "--wait", "1s"]);
    let output = alone.wait_with_output().unwrap();
    let absent = found(folder.path(), 1, &[]).wait_with_output().unwrap().stdout;
    assert!(!output.status.success());
    assert!(
        String::from_utf8_lossy(&output.stderr).contains(&*String::from_utf8_lossy(&absent[..8]))
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("If another founder has finished"));
    assert_eq!(fs::read_dir(folder.path().join("0")).unwrap().count(), 0);
    assert!(!folder.path().join("0.key.lifecycle").exists(), "it could begin a second log");
}

#[test]
fn a_plan_is_refused_if_it_leaves_out_witnesses_or_has_an_address_that_is_only_for_listening() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let address = &plan(folder, 1)[0];
    let sound = fs::read_to_string(folder.join("plan.toml")).unwrap();
    for (old, new, message) in [
        ("witnesses = []", "", "the plan has no `witnesses`"),
        ("localhost:7001", "0.0.0.0:7001", "`0.0.0.0:7001` is not an address that others can dial"),
        (address, "[::]:7000", "`[::]:7000` is not"),
        ("witnesses = []", "witnesses = []\nseeds = ['0.0.0.0:80']", "`0.0.0.0:80` is not"),
    ] {
        fs::write(folder.join("plan.toml"), sound.replace(old, new)).unwrap();
        let done = found(folder, 0, &["--plan", "plan.toml", "--listen", address]);
        let done = done.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&done.stderr);
        assert!(!done.status.success() && said.contains(message), "{said}");
        assert!(!folder.join("0/network.toml").exists());
    }
}

#[test]
fn a_validator_is_refused_as_a_witness_and_a_short_list_is_told_what_it_tolerates() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let address = &plan(folder, 1)[0];
    let sound = fs::read_to_string(folder.join("plan.toml")).unwrap();
    let naming = |key: usize| {
        let id = found(folder, key, &[]).wait_with_output().unwrap().stdout;
        format!("witnesses = ['{}']", String::from_utf8_lossy(&id).trim())
    };
    let hold = |plan: String| {
        fs::write(folder.join("plan.toml"), plan).unwrap();
        let done = found(folder, 0, &["--plan", "plan.toml", "--listen", address]);
        let done = done.wait_with_output().unwrap();
        (done.status.success(), String::from_utf8(done.stderr).unwrap())
    };
    for beginning in ["epoch_ms = 30000", "restart_from = 'handover.bin'"] {
        let plan = sound.replace("epoch_ms = 30000", beginning);
        let (is_founded, said) = hold(plan.replace("witnesses = []", &naming(0)));
        assert!(!is_founded && said.contains("in the plan names validator"), "{said}");
    }
    let (is_founded, said) = hold(sound.replace("witnesses = []", &naming(1)));
    assert!(is_founded && said.contains("names only 1, which tolerates no fault"), "{said}");

    // Key 0 is a member's, and key 2 a newcomer's.
    for (own, named) in [(0, 0), (2, 0), (2, 2)] {
        naming(own);
        let files = "network = '0/network.toml'\nfounding = '0/founding.bin'\ndata = 'data'";
        let ports = format!("peers = '{}'\napi = '{}'", spare_address(), spare_address());
        let settings = format!("{}\nkey = '{own}.key'\n{files}\n{ports}", naming(named));
        fs::write(folder.join("validator.toml"), settings).unwrap();
        let mut run = Command::new("timeout");
        run.args(["60", env!("CARGO_BIN_EXE_tollgate"), "validator", "run"]).current_dir(folder);
        let said = String::from_utf8(run.output().unwrap().stderr).unwrap();
        assert!(said.contains("in the configuration names validator"), "{said}");
    }
}
