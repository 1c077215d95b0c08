//! What each earlier release stored opens whole. `tests/archives/write.py` says what each archive holds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::backups;
use crate::devnet::{Devnet, Node, tollgate, total, wait};
use crate::origin::{Origin, Proxy};
use crate::promises;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tollgate");
/// The most that a start may spend on a pass and on opening channels.
const FEES: u64 = 10_000_000;
const GIFT: u64 = 100_000_000;
/// Format 1 had no witnesses, and these networks go on without.
const OPT_OUT: &str = "witnesses = []\n";

/// What the old programs said before they were killed.
#[derive(Deserialize)]
struct Expected {
    invitation: String,
    /// The second client's.
    phrase: String,
    answers: BTreeMap<String, Value>,
    issued: u64,
    balances: [u64; 2],
    saved: BTreeMap<String, u64>,
    /// With the bytes that relays had not claimed.
    moved: u64,
    /// A link that nobody has taken.
    gift: Option<String>,
    /// The digest of the first validator's export, by the program that ran it.
    export: Option<String>,
    /// What the second client's `wallet allowances` said.
    allowances: Option<Value>,
}

#[test]
fn a_network_of_format_1_loses_nothing() {
    in_own_network(|| loses_nothing("founded", upgrade_from_format_1));
}

#[test]
fn a_network_of_format_1_that_was_restarted_loses_nothing() {
    in_own_network(|| loses_nothing("restarted", upgrade_from_format_1));
}

#[test]
fn a_network_of_version_2_loses_nothing() {
    in_own_network(|| {
        loses_nothing("version2", |net| {
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/upgrade-devnet");
            let done =
                Command::new(script).args(["-", PROGRAM]).arg(net.path("")).output().unwrap();
            assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        });
    });
}

#[test]
fn a_network_of_version_3_loses_nothing_with_no_step() {
    in_own_network(|| loses_nothing("version3", |_| {}));
}

#[test]
fn a_network_of_version_4_loses_nothing_with_no_step() {
    in_own_network(|| loses_nothing("version4", |_| {}));
}

#[test]
fn a_network_of_version_4_is_brought_back_by_its_backup_and_its_witnesses_copies() {
    in_own_network(|| {
        loses_nothing("version4", |net| {
            let validators = net.all("validator");
            validators.iter().for_each(|validator| fs::remove_dir_all(&validator.data).unwrap());
            let backup = net.path("backup").display().to_string();
            backups::run("restore", &validators[0], &backup, &[]).unwrap();
        });
    });
}

#[test]
fn a_backup_and_files_of_copies_of_version_4_export_what_its_disk_did() {
    let folder = unpack("version4");
    let validator = folder.path().join("validator-1");
    fs::remove_dir_all(validator.join("data")).unwrap();
    let copies = [1, 2, 3, 4].map(|number| format!("../witness-{number}.copies"));
    let mut arguments = vec!["validator", "export", "--backup", "../backup", "--copies"];
    arguments.extend(copies.iter().map(String::as_str));
    let export = json(run_in(&validator, &arguments));
    assert_eq!(export["digest"], expected_in(folder.path()).export.unwrap());
}

#[test]
fn a_network_of_version_2_that_has_switched_loses_nothing_with_no_step_and_one_empty_disk() {
    in_own_network(|| {
        loses_nothing("switched", |net| fs::remove_dir_all(net.path("validator-4/data")).unwrap());
    });
}

#[test]
fn a_network_of_version_2_that_has_switched_heals_a_disk_from_before_the_switch() {
    in_own_network(|| {
        let mut net = Devnet::stopped(unpack("switched"));
        let mut validators = net.all("validator");
        let restored = validators.remove(3);
        fs::remove_dir_all(&restored.data).unwrap();
        fs::rename(net.path("data-of-version-2"), &restored.data).unwrap();
        for node in [validators.clone(), net.all("witness")].concat() {
            net.restart(&node);
        }
        validators[0].read("/v1/supply");
        net.restart(&restored);
        for (path, old) in &expected_in(&net.path("")).answers {
            assert!(extends(&restored.read(path), old), "{path}");
        }
        // Without this one, the log needs the restored one's vote.
        net.stop(&validators[0], Signal::KILL);
        let height = || restored.read("/v1/status")["height"].as_u64().unwrap();
        let before = height();
        wait("more blocks", || (height() > before + 20).then_some(()));
    });
}

/// An export has the whole snapshot. From the older of a disk's two, the replay settles an epoch too.
#[test]
fn the_same_blocks_give_an_earlier_releases_snapshot_byte_for_byte() {
    for archive in ["version3", "switched", "version4"] {
        let folder = unpack(archive);
        let validator = folder.path().join("validator-1");
        let snapshots = validator.join("data/snapshots");
        let height =
            |name: &PathBuf| name.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap();
        let heights = BTreeSet::from_iter(files_in(&snapshots).keys().map(height));
        assert_eq!(heights.len(), 2);
        fs::remove_file(snapshots.join(format!("{}.manifest", heights.last().unwrap()))).unwrap();
        let export = json(run_in(&validator, &["validator", "export"]));
        assert_eq!(export["digest"], expected_in(folder.path()).export.unwrap(), "{archive}");
    }
}

#[test]
fn a_disk_of_version_2_is_left_as_it_is_and_the_step_is_named() {
    let folder = unpack("version2");
    let before = files_in(folder.path());
    for command in ["run", "export"] {
        let said = refusal(run_in(&folder.path().join("validator-1"), &["validator", command]));
        assert!(said.contains("version 2") && said.contains("validator upgrade --help"), "{said}");
    }
    assert!(files_in(folder.path()) == before);
}

#[test]
fn only_a_validators_own_whole_export_of_version_2_is_converted_and_twice_is_as_once() {
    let folder = unpack("version2");
    let [validator, behind] = ["validator-1", "validator-4"].map(|name| folder.path().join(name));
    let export = fs::read(validator.join("upgrade.bin")).unwrap();
    let mut flipped = export.clone();
    flipped[export.len() - 200] ^= 1;
    for (validator, export, message) in [
        (&behind, &export[..], "not what this validator has exported"),
        (&validator, &export[..export.len() - 1], "the export cannot be used"),
        (&validator, &flipped, "the export cannot be used"),
    ] {
        assert_refused(validator, export, message);
    }
    fs::write(validator.join("upgrade.bin"), export).unwrap();
    let digest = json(upgrade(Command::new(PROGRAM), &validator))["digest"].take();
    let converted = files_in(&validator);
    assert_eq!(json(upgrade(Command::new(PROGRAM), &validator))["digest"], digest);
    assert!(files_in(&validator) == converted);
    assert_refused(&validator, &converted[Path::new("handover.bin")], "needs no upgrade step");
}

#[test]
fn an_older_network_without_witnesses_is_refused_until_its_operators_opt_out() {
    in_own_network(|| {
        let mut net = Devnet::stopped(unpack("founded"));
        let mut validators = net.all("validator");
        // The fourth stopped early, so its export is of no use.
        validators.remove(3);
        let refuse = |validator: &Node| {
            let config = &validator.command[4];
            let settings = fs::read_to_string(config).unwrap();
            fs::write(config, settings.replace(OPT_OUT, "")).unwrap();
            let done = tollgate(&["validator", "run", "--config", config]);
            fs::write(config, settings).unwrap();
            let said = String::from_utf8_lossy(&done.stderr);
            assert!(!done.status.success() && said.contains("has no witnesses"), "{said}");
        };
        for validator in &validators {
            json(upgrade(Command::new(PROGRAM), &net.path(&validator.name)));
        }
        std::thread::scope(|scope| {
            for validator in &validators {
                scope.spawn(|| refuse(validator));
            }
        });
        validators.iter().for_each(|validator| net.restart(validator));
        wait("the log to begin", || validators[0].is_healthy().then_some(()));
    });
}

#[test]
fn an_upgrade_that_is_killed_at_any_step_can_be_run_again() {
    let whole = unpack("founded");
    json(upgrade(Command::new(PROGRAM), &whole.path().join("validator-1")));
    let expected = files_in(&whole.path().join("validator-1"));
    for sync in 1.. {
        let folder = unpack("founded");
        let validator = folder.path().join("validator-1");
        let mut strace = Command::new("strace");
        strace.args(["-f", "-e", &format!("inject=fsync:signal=KILL:when={sync}"), PROGRAM]);
        if upgrade(strace, &validator).status.success() {
            assert!(sync > 8, "it was killed only {sync} times");
            break;
        }
        assert!(sync < 200, "it never succeeds under strace");
        upgrade(Command::new(PROGRAM), &validator);
        let found = files_in(&validator);
        for (name, content) in &expected {
            assert!(found.get(name) == Some(content), "{name:?}, after a kill at sync {sync}");
        }
    }
}

#[test]
fn an_export_that_is_damaged_or_another_validators_is_refused_and_no_file_changes() {
    let folder = unpack("founded");
    let validator = folder.path().join("validator-1");
    let own = fs::read(validator.join("upgrade.bin")).unwrap();
    let earlier = fs::read(folder.path().join("validator-4/upgrade.bin")).unwrap();
    for (export, message) in [
        (&earlier[..], "not what this validator has exported"),
        (&own[..own.len() - 1], "the export cannot be used"),
        (&[], "the export cannot be used"),
    ] {
        assert_refused(&validator, export, message);
    }
}

/// An upgrade with this export fails with these words, and changes no file.
fn assert_refused(validator: &Path, export: &[u8], message: &str) {
    fs::write(validator.join("upgrade.bin"), export).unwrap();
    let before = files_in(validator);
    let said = refusal(upgrade(Command::new(PROGRAM), validator));
    assert!(said.contains(message), "{said}");
    assert!(files_in(validator) == before);
}

#[test]
fn validators_that_lack_different_epochs_come_to_one_state_or_are_told_what_to_do() {
    let folder = unpack("founded");
    let digest = |validator: &str, options: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.args(["--json", "validator", "upgrade", "--export", "upgrade.bin", "--dry-run"]);
        let done =
            command.args(options).current_dir(folder.path().join(validator)).output().unwrap();
        if !done.status.success() {
            return Err(String::from_utf8(done.stderr).unwrap());
        }
        Ok(json(done)["digest"].take())
    };
    let since_2 = ["--totals-since", "2"];
    let expected = digest("validator-1", &since_2).unwrap();
    assert_ne!(digest("validator-1", &[]).unwrap(), expected);

    // The earlier release pruned a file to its checksum, its version and its summary.
    const HEAD_BYTES: usize = 32 + 1 + 177 + 48;
    let file = folder.path().join("validator-2/data/epochs/1");
    let head = &fs::read(&file).unwrap()[32..HEAD_BYTES];
    fs::write(&file, [blake3::hash(head).as_bytes(), head].concat()).unwrap();
    let refusal = digest("validator-2", &[]).unwrap_err();
    assert!(refusal.contains("the same --totals-since, of 2 or more"), "{refusal}");
    assert_eq!(digest("validator-2", &since_2).unwrap(), expected);

    fs::remove_file(folder.path().join("validator-3/data/epochs/1")).unwrap();
    let refusal = digest("validator-3", &since_2).unwrap_err();
    assert!(refusal.contains("epochs/1 is missing"), "{refusal}");
    let options = [&since_2[..], &["--accept-lost-epochs"]].concat();
    assert_eq!(digest("validator-3", &options).unwrap(), expected);
}

#[test]
fn two_epochs_that_the_upgrade_went_without_are_shown_and_verified_once_they_are_found() {
    in_own_network(|| {
        let (mut net, expected, validators) = upgraded_without(&[1, 2]);
        wait("new keys", || {
            (validators[0].read("/v1/status")["era"].as_u64() > Some(0)).then_some(())
        });
        net.stop(&validators[0], Signal::TERM);
        for file in ["epochs/1", "epochs/2"] {
            fs::copy(net.path("validator-4/data").join(file), validators[0].data.join(file))
                .unwrap();
        }
        net.restart(&validators[0]);
        let network = net.path("network.toml").display().to_string();
        let verify = || tollgate(&["verify", "--network", &network]).status.success();
        wait("whole books", || verify().then_some(()));
        let path = "/v1/epochs/1/payouts";
        assert!(extends(&validators[0].read(path), &expected.answers[path]));
    });
}

/// Open: journal/bugs/bug-j96-to-j98-format-1.md.
#[test]
#[should_panic(expected = "a settled epoch's answer has changed")]
fn the_upgrade_adds_no_field_to_a_settled_epochs_answers() {
    in_own_network(|| {
        let (_net, expected, validators) = upgraded_without(&[]);
        let path = "/v1/epochs/1/payouts";
        if validators[0].read(path) != expected.answers[path] {
            // Only what it prints reaches the outer test.
            println!("a settled epoch's answer has changed");
            panic!("{path}");
        }
    });
}

/// Upgrades and starts all validators but the fourth, which stopped early, with these epochs' files lost.
fn upgraded_without(epochs: &[u64]) -> (Devnet, Expected, Vec<Node>) {
    let mut net = Devnet::stopped(unpack("founded"));
    let expected = expected_in(&net.path(""));
    let mut validators = net.all("validator");
    validators.remove(3);
    for validator in &validators {
        for epoch in epochs {
            fs::remove_file(validator.data.join(format!("epochs/{epoch}"))).unwrap();
        }
        let mut command = Command::new(PROGRAM);
        command.args(["--json", "validator", "upgrade", "--export", "upgrade.bin"]);
        command.args(["--accept-lost-epochs", "--totals-since", "3"]);
        json(command.current_dir(net.path(&validator.name)).output().unwrap());
    }
    for node in [validators.clone(), net.all("relay"), net.all("prober")].concat() {
        net.restart(&node);
    }
    (net, expected, validators)
}

fn upgrade_from_format_1(net: &Devnet) {
    // The fourth stopped early, so its export is of no use.
    let mut validators = net.all("validator");
    let behind = validators.remove(3);
    for validator in &validators {
        json(upgrade(Command::new(PROGRAM), &net.path(&validator.name)));
    }
    let config = |node: &Node| tollgate_validator::Config::load(node.command[4].as_ref()).unwrap();
    fs::copy(config(&validators[0]).founding, config(&behind).founding).unwrap();
    json(tollgate(&["--json", "validator", "upgrade", "--config", &behind.command[4]]));
}

/// Starts an archive's nodes after the `step`, and looks for all that the old programs had.
fn loses_nothing(archive: &str, step: impl FnOnce(&Devnet)) {
    let mut net = Devnet::stopped(unpack(archive));
    let expected = expected_in(&net.path(""));
    step(&net);
    let validators = net.all("validator");
    // With no validator up, a relay has only its own files.
    let old_rows = expected.answers.iter().filter(|(path, _)| path.ends_with("/payouts"));
    let old_rows = Vec::from_iter(old_rows.flat_map(|(_, rows)| rows.as_array().unwrap()));
    let mut relays = Vec::new();
    for relay in net.all("relay") {
        net.restart(&relay);
        let status = relay.read("/v1/status");
        let own =
            Vec::from_iter(old_rows.iter().copied().filter(|row| row["relay"] == status["id"]));
        assert!(total(own.clone(), "signed_bytes") > 0);
        for field in ["probe_bytes", "paid_bytes", "fee"] {
            assert_eq!(status["statement"][field], total(own.clone(), field), "{field}");
        }
        relays.push((format!("/v1/relays/{}", status["id"].as_str().unwrap()), own));
    }
    for node in [validators.clone(), net.all("witness"), net.all("prober")].concat() {
        net.restart(&node);
    }
    for (path, own) in relays {
        let totals = validators[0].read(&path)["totals"].take();
        assert!(total([&totals], "signed_bytes") >= total(own, "signed_bytes"), "{totals}");
    }

    for validator in &validators {
        for (path, old) in &expected.answers {
            let new = validator.read(path);
            assert!(extends(&new, old), "{path} of {} was {old}, and is {new}", validator.name);
        }
        for (path, &saved) in &expected.saved {
            assert!(total([&validator.read(path)], "saved_bytes") >= saved, "{path}");
        }
        assert_eq!(validator.read("/v1/supply")["issued"], expected.issued);
    }

    let origin = Origin::start();
    let user = net.client();
    net.restart(&user);
    let used = wait("a download", || origin.try_download(&user, Proxy::Socks, 2_000_000).ok());
    let rows = promises::hold_through(&net, net.settle(3));
    assert!(promises::earned(&rows) >= expected.moved + used);
    let balance = json(tollgate(&["--json", "wallet", "balance", "--config", &user.command[4]]));
    let spent = expected.balances[0] - total([&balance], "total");
    assert!((used..used + FEES).contains(&spent), "she used {used}, and spent {spent}");

    let network = net.path("network.toml").display().to_string();
    if let Some(gift) = &expected.gift {
        let wallet = ["--json", "wallet", "--config", &user.command[4]];
        json(tollgate(&[&wallet[..], &["redeem", gift]].concat()));
        let after = json(tollgate(&[&wallet[..], &["balance"]].concat()));
        let gained = total([&after], "total") - total([&balance], "total");
        assert!((GIFT - FEES..=GIFT).contains(&gained), "the gift brought {gained}");
    }
    if expected.export.is_none() {
        // After a step, the old file leads to new keys, and those vouch for every old summary.
        wait("new keys", || {
            (validators[0].read("/v1/status")["era"].as_u64() > Some(0)).then_some(())
        });
        let audit = json(tollgate(&["--json", "verify", "--network", &network]));
        assert!(audit["era"].as_u64() > Some(0), "{audit}");
    }
    if let Some(old) = &expected.allowances {
        let holder = &net.all("client")[1];
        let new =
            json(tollgate(&["--json", "wallet", "allowances", "--config", &holder.command[4]]));
        for field in ["amount", "every_ms", "giver", "state"] {
            assert_eq!(new["allowances"][0][field], old["allowances"][0][field], "{field}");
        }
    }
    let found = restore(&expected.phrase, &net.path("restored"), &network);
    assert!(expected.balances[1] - found < FEES, "the phrase finds {found}");

    let folder = net.path("invited").display().to_string();
    let mut command = vec![PROGRAM, "client", "--invite", &expected.invitation, "--dir", &folder];
    command.extend(["--no-browser", "--socks", "127.0.0.1:1080"]);
    if archive == "restarted" {
        command.extend(["--network", &network]);
    }
    let invited = Node {
        name: "invited".into(),
        command: command.into_iter().map(String::from).collect(),
        log: net.path("invited.log"),
        socks: Some("127.0.0.1:1080".into()),
        ..user
    };
    net.add(invited.clone());
    wait("the invitation to work", || origin.try_download(&invited, Proxy::Socks, 1_000).ok());
    let backup = backups::back_up(&validators[0]);
    let data = net.path("from-backup");
    backups::run("restore", &validators[0], &backup, &["--data", data.to_str().unwrap()]).unwrap();
    assert!(data.join("epochs/0").exists(), "a backup lacks the earlier release's epochs");
    for node in [validators, net.all("relay"), net.all("prober"), vec![net.client()]].concat() {
        assert!(!fs::read_to_string(&node.log).unwrap().contains("damaged"), "{}", node.name);
    }
}

/// The old ledgers name fixed ports, so the calling test starts again in a network namespace.
pub fn in_own_network(test: impl FnOnce()) {
    const INSIDE: &str = "TOLLGATE_TEST_IN_NAMESPACE";
    if std::env::var_os(INSIDE).is_some() {
        return test();
    }
    let done = Command::new("unshare")
        .args(["--net", "sh", "-c", r#"ip link set lo up && exec "$@""#, "-"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(INSIDE, "1")
        .stderr(Stdio::inherit())
        .output()
        .expect("this test needs unshare, and root");
    let said = String::from_utf8_lossy(&done.stdout);
    assert!(done.status.success() && said.contains("1 passed"), "{said}");
}

pub fn unpack(name: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/archives/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["xJf", &archive, "-C"]).arg(folder.path()).status();
    assert!(tar.unwrap().success());
    let is_format_1 = !folder.path().join("witness-1").exists();
    for (file, content) in files_in(folder.path()) {
        if file.extension().is_some_and(|kind| kind == "toml" || kind == "json") {
            let text = String::from_utf8(content).unwrap();
            let moved = text.replace("/tmp/format1/", "/tmp/archives/");
            let moved =
                moved.replace(&format!("/tmp/archives/{name}"), folder.path().to_str().unwrap());
            let opts_out = is_format_1 && file.ends_with("validator.toml");
            let setting = if opts_out { OPT_OUT } else { "" };
            fs::write(folder.path().join(file), setting.to_owned() + &moved).unwrap();
        }
    }
    folder
}

fn expected_in(folder: &Path) -> Expected {
    serde_json::from_slice(&fs::read(folder.join("expected.json")).unwrap()).unwrap()
}

fn run_in(folder: &Path, arguments: &[&str]) -> Output {
    Command::new(PROGRAM).arg("--json").args(arguments).current_dir(folder).output().unwrap()
}

fn refusal(done: Output) -> String {
    assert!(!done.status.success());
    String::from_utf8(done.stderr).unwrap()
}

/// Every file under `folder`, by its path from there.
fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    let mut pending = vec![folder.to_owned()];
    while let Some(path) = pending.pop() {
        if path.is_dir() {
            pending.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            files.insert(path.strip_prefix(folder).unwrap().to_owned(), fs::read(&path).unwrap());
        }
    }
    files
}

pub fn upgrade(mut program: Command, validator: &Path) -> Output {
    program.args(["--json", "validator", "upgrade", "--export", "upgrade.bin"]);
    program.current_dir(validator).output().unwrap()
}

/// The credit that a bare phrase finds.
fn restore(phrase: &str, folder: &Path, network: &str) -> u64 {
    let wallet = ["--json", "wallet", "--dir", folder.to_str().unwrap(), "--network", network];
    let mut command = Command::new(PROGRAM);
    command.args(wallet).arg("restore").stdin(Stdio::piped()).stdout(Stdio::null());
    let mut restoring = command.spawn().unwrap();
    writeln!(restoring.stdin.take().unwrap(), "{phrase}").unwrap();
    assert!(restoring.wait().unwrap().success());
    total([&json(tollgate(&[&wallet[..], &["balance"]].concat()))], "total")
}

pub fn json(done: Output) -> Value {
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    serde_json::from_slice(&done.stdout).unwrap()
}

/// Whether `new` says all that `old` said. It may have more fields.
fn extends(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            old.iter().all(|(name, old)| new.get(name).is_some_and(|new| extends(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| extends(new, old))
        }
        _ => new == old,
    }
}
