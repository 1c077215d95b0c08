//! `tollgate validator backup` and `restore`, on running networks.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::devnet::{Devnet, Node, total, wait};
use crate::faults::all_saved;
use crate::origin::{Origin, Proxy};
use crate::promises;
use crate::restart::{attempt, file, succeed};

const MB: u64 = 1_000_000;

/// Backs up a validator once it has a snapshot, and returns the folder.
pub fn back_up(validator: &Node) -> String {
    let folder = file(validator, "../online-backup");
    wait("a backup", || run("backup", validator, &folder, &[]).ok());
    folder
}

pub fn run(command: &str, validator: &Node, folder: &str, flags: &[&str]) -> Result<Value, String> {
    attempt(&[&["validator", command, folder, "--config", &validator.command[4]], flags].concat())
}

fn metric(node: &Node, name: &str) -> Option<u64> {
    let text = node.text("/metrics")?;
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

/// Leaves each validator only its key.
pub fn destroy_validators(net: &Devnet) {
    let validators = net.all("validator");
    validators.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    for validator in &validators {
        fs::remove_dir_all(&validator.data).unwrap();
        for name in ["network.validators.toml", "network.eras"] {
            fs::remove_file(file(validator, name)).ok();
        }
    }
}

/// Leaves the witnesses no copies of the blocks so far, as when those have rolled over.
fn roll_copies_over(net: &mut Devnet) -> u64 {
    let mut oldest = 0;
    for witness in net.all("witness") {
        net.stop(&witness, Signal::TERM);
        fs::remove_dir_all(&witness.data).unwrap();
        net.restart(&witness);
        let has_begun = || metric(&witness, "tollgate_witness_oldest_copy ").filter(|&at| at > 1);
        oldest = oldest.max(wait("a copy", has_begun));
    }
    oldest
}

#[test]
fn one_backup_and_the_witnesses_bring_back_every_payment_after_every_disk_is_lost_under_load() {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let origin = Origin::start();
    let client = net.client();
    let validators = net.all("validator");
    let first = &validators[0];
    let [key, network] =
        ["payee.key", "network.toml"].map(|name| net.path(name).display().to_string());
    let payee = tollgate_platform::files::read_or_create_key(key.as_ref()).unwrap().public();
    let pay = |id: u64| {
        let [payee, id] = [payee.to_string(), id.to_string()];
        attempt(&["wallet", "send", &payee, "1MB", "--id", &id, "--config", &client.command[4]])
    };
    let too_old = net.path("too-old").display().to_string();
    let epoch = |number| first.read(&format!("/v1/epochs/{number}"));

    let is_over = AtomicBool::new(false);
    let (backup, settled, paid) = std::thread::scope(|threads| {
        let load = threads.spawn(|| {
            let mut paid = 0;
            while !is_over.load(Relaxed) {
                origin.try_download(&client, Proxy::Socks, 300_000).ok();
                wait("a payment", || pay(paid).ok());
                paid += 1;
            }
            paid
        });
        let _end = EndsLoad(&is_over);
        wait("a backup", || run("backup", first, &too_old, &[]).ok());
        let backup = back_up(first);
        let oldest_copy = roll_copies_over(&mut net);
        let height = wait("a later backup", || {
            let height = total([&run("backup", first, &backup, &[]).unwrap()], "height");
            (height >= oldest_copy).then_some(height)
        });
        assert_eq!(metric(first, "tollgate_validator_backup_height "), Some(height));
        let settled = Vec::from_iter((0..=net.settle(1)).map(epoch));

        destroy_validators(&net);
        run("restore", first, &too_old, &[]).unwrap();
        validators.iter().for_each(|validator| net.restart(validator));
        let says = |node: &Node, words| node.text("/health")?.contains(words).then_some(());
        wait("a reason", || says(first, "restore a later backup"));
        wait("a witness's reason", || says(&net.all("witness")[0], "they need a later backup"));
        assert!(validators.iter().all(|node| node.read("/v1/status")["voting"] == false));

        net.stop(first, Signal::TERM);
        let refusal = run("restore", first, &backup, &[]).unwrap_err();
        assert!(refusal.contains("move that folder aside"), "{refusal}");
        let refusal = run("backup", first, &backup, &[]).unwrap_err();
        assert!(refusal.contains("left as it was"), "{refusal}");
        net.restart(first);
        wait("it to start", || first.get("/v1/status"));
        destroy_validators(&net);
        for name in ["validator.toml", "network.toml", "founding.bin"] {
            fs::remove_file(file(first, name)).unwrap();
        }
        run("restore", first, &backup, &[]).unwrap();
        validators.iter().for_each(|validator| net.restart(validator));
        wait("the ledger", || validators.iter().all(Node::is_healthy).then_some(()));
        is_over.store(true, Relaxed);
        (backup, settled, load.join().unwrap())
    });

    let balance = succeed(&["wallet", "--network", &network, "--key", &key, "balance"]);
    assert_eq!(balance["total"], paid * MB);
    assert_eq!(Vec::from_iter((0..settled.len() as u64).map(epoch)), settled);
    all_saved(&net, first);
    promises::hold_through(&net, settled.len() as u64 - 1);
    wait("a backup of another validator", || run("backup", &validators[1], &backup, &[]).ok());
}

/// Or a failed test would never end.
struct EndsLoad<'a>(&'a AtomicBool);

impl Drop for EndsLoad<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn a_backup_survives_kills_copies_only_new_files_and_is_refused_if_any_file_is_damaged() {
    let net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let validator = &net.all("validator")[0];
    let backup = back_up(validator);
    let link = net.path("link");
    std::os::unix::fs::symlink(&validator.data, &link).unwrap();
    for inside in [&validator.data, &link.join("inner/most"), &net.path("none/../link/inner")] {
        let refusal = run("backup", validator, inside.to_str().unwrap(), &[]).unwrap_err();
        assert!(refusal.contains("would be lost with it"), "{refusal}");
    }
    assert!(!link.join("inner").exists());
    let check = || run("restore", validator, &backup, &["--dry-run"]);
    let mut round = 0;
    wait("a backup with an epoch", || {
        for _ in 0..5 {
            round += 1;
            let mut running = Command::new(&validator.command[0])
                .args(["validator", "backup", &backup, "--config", &validator.command[4]])
                .stdout(Stdio::null())
                .spawn()
                .unwrap();
            std::thread::sleep(Duration::from_micros(round * 1_700 % 120_000));
            running.kill().unwrap();
            running.wait().unwrap();
            check().unwrap();
        }
        let has_epoch = validator.data.join("epochs/0").exists();
        let report = has_epoch.then(|| run("backup", validator, &backup, &[]).unwrap())?;
        // On a slow machine the first notes are bought after epoch 0.
        let is_notes = |path: &PathBuf| path.to_string_lossy().contains("backup.parts/notes-");
        report["settled_epoch"]
            .as_u64()
            .filter(|_| files_under(backup.as_ref()).iter().any(is_notes))
    });

    net.stop(validator, Signal::TERM);
    run("backup", validator, &backup, &[]).unwrap();
    assert_eq!(run("backup", validator, &backup, &[]).unwrap()["copied_files"], 0);
    let config = PathBuf::from(&validator.command[4]);
    let settings = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("witnesses = [\"{}\"]\n{settings}", net.all("witness")[0].id))
        .unwrap();
    run("backup", validator, &backup, &[]).unwrap();
    fs::remove_file(&config).unwrap();
    fs::remove_dir_all(&validator.data).unwrap();
    run("restore", validator, &backup, &[]).unwrap();
    assert_eq!(
        fs::read_to_string(&config).unwrap(),
        settings,
        "an old list would be appointed again"
    );

    let mut files = files_under(backup.as_ref());
    files.retain(|path| !path.ends_with("lock"));
    assert!(files.len() >= 4, "a snapshot, an epoch, notes and the manifest: {files:?}");
    for path in files {
        let mut content = fs::read(&path).unwrap();
        let middle = content.len() / 2;
        content[middle] ^= 1;
        for flags in [&["--check"][..], &[]] {
            fs::write(&path, &content).unwrap();
            let refusal = check().unwrap_err();
            assert!(refusal.contains(path.file_name().unwrap().to_str().unwrap()), "{refusal}");
            run("backup", validator, &backup, flags).unwrap();
            check().unwrap();
        }
    }
}
