//! An account and a payment's name that are in the archive's files alone, through every way of losing a validator.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use tollgate_platform::files;

use super::{
    DECLARE_LOSS, attempt, export, file, newest_snapshot, recruit, refound, restart_witnesses,
    succeed,
};
use crate::backups::{back_up, destroy_validators, run};
use crate::devnet::{Devnet, Node, wait};

fn archive_files(validator: &Node) -> Vec<PathBuf> {
    let files = fs::read_dir(validator.data.join("notes")).into_iter().flatten().flatten();
    let files = files.filter(|file| file.file_name().to_string_lossy().starts_with("accounts-"));
    files.map(|file| file.path()).collect()
}

/// Whether the files that make up the newest snapshot are without this key. The archive's have only a hash of it.
fn snapshot_lacks(validator: &Node, key: &[u8]) -> bool {
    let newest = newest_snapshot(validator);
    let files = fs::read_dir(validator.data.join("snapshots")).unwrap().flatten();
    let mut own =
        files.map(|file| file.path()).filter(|path| path.file_stem() == newest.file_stem());
    own.all(|path| fs::read(path).is_ok_and(|bytes| !bytes.windows(key.len()).any(|it| it == key)))
}

#[test]
fn archived_credit_and_names_outlast_kills_a_lost_disk_a_restore_and_a_restart() {
    let mut net = Devnet::with_epochs(3, &["--relays", "1", "--probers", "0"]);
    let validators = net.all("validator");
    let first = &validators[0];
    let [payer_key, payee_key, network] =
        ["payer.key", "payee.key", "network.toml"].map(|name| net.path(name).display().to_string());
    let [payer, payee] = [&payer_key, &payee_key]
        .map(|key| files::read_or_create_key(key.as_ref()).unwrap().public());
    let client = net.client().command[4].clone();
    wait("credit", || {
        attempt(&["wallet", "send", &payer.to_string(), "20MB", "--id", "a", "--config", &client])
            .ok()
    });
    // Each copy of a key has no record of what it has paid, so only the ledger can tell it.
    let wallet = |key: &str, arguments: &[&str]| {
        let folder = tempfile::tempdir().unwrap();
        let copy = folder.path().join("copy.key").display().to_string();
        fs::copy(key, &copy).unwrap();
        wait("an answer", || {
            attempt(&[&["wallet", "--network", &network, "--key", &copy], arguments].concat()).ok()
        })
    };
    let pay = || wallet(&payer_key, &["send", &payee.to_string(), "5MB", "--id", "rent"]);
    let check = |after: &str| {
        pay();
        assert_eq!(wallet(&payee_key, &["balance"])["total"], 5_000_000, "after {after}");
    };
    pay();
    net.settle(1);
    let is_manifest = |file: fs::DirEntry| file.path().extension() == Some("manifest".as_ref());
    let snapshots = || fs::read_dir(first.data.join("snapshots")).into_iter().flatten().flatten();
    wait("a first snapshot", || snapshots().any(is_manifest).then_some(()));
    wait("a snapshot with the account", || (!snapshot_lacks(first, &payee.0)).then_some(()));
    // That takes two sweeps, and then both of the snapshots that are kept.
    for _ in 0..14 {
        net.settle(1);
    }
    wait("the account to be on disk", || {
        validators.iter().all(|it| snapshot_lacks(it, &payee.0)).then_some(())
    });
    check("it was archived");

    validators.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    validators.iter().for_each(|validator| net.restart(validator));
    check("every validator was killed");

    let wiped = &validators[3];
    net.stop(wiped, Signal::KILL);
    fs::remove_dir_all(&wiped.data).unwrap();
    net.restart(wiped);
    wait("it to catch up", || {
        (wiped.is_healthy() && !archive_files(wiped).is_empty()).then_some(())
    });
    net.stop(&validators[2], Signal::KILL);
    check("a quorum came to need the one that lost its disk");
    net.restart(&validators[2]);

    let backup = back_up(first);
    destroy_validators(&net);
    run("restore", first, &backup, &[]).unwrap();
    validators.iter().for_each(|validator| net.restart(validator));
    wait("the ledger", || validators.iter().all(Node::is_healthy).then_some(()));
    check("a restore");

    let (survivors, lost) = validators.split_at(2);
    for node in lost {
        net.stop(node, Signal::KILL);
        net.forget(node);
    }
    let is_stalled = |node: &Node| node.read("/v1/status")["stalled"] == true;
    wait("the log to stop", || survivors.iter().all(is_stalled).then_some(()));
    survivors.iter().for_each(|survivor| net.stop(survivor, Signal::KILL));
    let hidden = Vec::from_iter(
        archive_files(first).into_iter().map(|path| (fs::read(&path).unwrap(), path)),
    );
    hidden.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    let refusal = export(first, "lossy.bin", DECLARE_LOSS).unwrap_err();
    assert!(refusal.contains("notes/accounts-"), "{refusal}");
    hidden.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    for survivor in survivors {
        export(survivor, "handover.bin", &[]).unwrap();
    }
    let recruits = ["validator-5", "validator-6"].map(|name| recruit(&net, name, first));
    refound(&[survivors, &recruits].concat(), &file(first, "handover.bin"));
    survivors.iter().for_each(|survivor| net.restart(survivor));
    recruits.iter().for_each(|recruit| net.add(recruit.clone()));
    restart_witnesses(&mut net, first);
    check("a restart");

    wallet(&payee_key, &["send", &payer.to_string(), "5MB"]);
    assert_eq!(wallet(&payee_key, &["balance"])["total"], 0);
    net.settle(1);
    assert_eq!(succeed(&["verify", "--network", &network])["era"], 1);
}
