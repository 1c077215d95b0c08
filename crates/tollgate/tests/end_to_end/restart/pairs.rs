//! A restart of the network before and after operators' other procedures. The validators' simulation has the other
//! pairs, and no files to export.

use std::time::Duration;

use self::Procedure::*;
use super::*;
use crate::backups;

const PAYMENT: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
enum Procedure {
    Appoint,
    Dismiss,
    Kill,
    Restart,
    Restore,
}

struct Operators {
    net: Devnet,
    witnesses: Witnesses,
    paid: u64,
}

impl Operators {
    fn new(witnesses: &str) -> Self {
        let net = Devnet::start(&["--relays", "1", "--probers", "0", "--witnesses", witnesses]);
        net.stop(&net.client(), Signal::TERM);
        Self { witnesses: ids_of_witnesses(&net), net, paid: 0 }
    }

    /// Makes one more payment, and checks that the payee has them all.
    fn pay(&mut self) {
        let [key, network] =
            ["payee.key", "network.toml"].map(|name| self.net.path(name).display().to_string());
        let payee = tollgate_platform::files::read_or_create_key(key.as_ref())
            .unwrap()
            .public()
            .to_string();
        let config = self.net.client().command.remove(4);
        self.paid += PAYMENT;
        let id = self.paid.to_string();
        let send = ["wallet", "send", &payee, "1MB", "--id", &id, "--config", &config];
        wait("a payment", || attempt(&send).inspect_err(|why| println!("{why}")).ok());
        let balance = ["wallet", "--network", &network, "--key", &key, "balance"];
        assert_eq!(wait("a balance", || attempt(&balance).ok())["total"], self.paid);
    }

    fn carry_out(&mut self, procedure: Procedure) {
        println!("{procedure:?}");
        match procedure {
            Appoint => self.appoint(ids_of_witnesses(&self.net)),
            Dismiss => self.appoint(Witnesses::default()),
            Kill => self.reboot("validator", |_| {}),
            Restart => {
                let name = format!("handover-{}.bin", self.paid);
                let survivors = stop_when_stalled(&self.net);
                survivors.iter().for_each(|survivor| drop(export(survivor, &name, &[]).unwrap()));
                self.restart_from(&file(&survivors[0], &name));
            }
            Restore => {
                self.back_up();
                self.pay();
                self.reboot("validator", restore);
            }
        }
        self.pay();
    }

    fn reboot(&mut self, role: &str, meanwhile: impl Fn(&Node)) {
        let nodes = self.net.all(role);
        nodes.iter().for_each(|node| self.net.stop(node, Signal::KILL));
        nodes.iter().for_each(meanwhile);
        nodes.iter().for_each(|node| self.net.restart(node));
    }

    fn back_up(&mut self) {
        self.reboot("validator", |validator| {
            let copy = Command::new("cp")
                .arg("-a")
                .arg(&validator.data)
                .arg(file(validator, "backup"))
                .status();
            assert!(copy.unwrap().success());
        });
    }

    fn appoint(&mut self, witnesses: Witnesses) {
        // Until its first block, a founder refuses to start with other witnesses than the plan's.
        for validator in self.net.all("validator") {
            let note = PathBuf::from(file(&validator, "validator.key.first-start"));
            wait("its first block", || (!note.exists()).then_some(()));
        }
        self.reboot("validator", |validator| {
            let settings = Config::load(config_file(validator)).unwrap();
            let settings = Config { witnesses: Some(witnesses.clone()), ..settings };
            tollgate_config::save(config_file(validator), &settings).unwrap();
        });
        let appointed =
            || list(self.net.all("validator")[0].read("/v1/status")["witnesses"].take());
        wait("the appointment", || (appointed().len() == witnesses.iter().count()).then_some(()));
        self.witnesses = witnesses;
    }

    fn restart_from(&mut self, handover: &str) {
        let founders = self.net.all("validator");
        for founder in &founders {
            fs::remove_dir_all(file(founder, "restart")).ok();
        }
        for outcome in try_refound_with(&founders, &self.witnesses, handover, "3m") {
            outcome.unwrap();
        }
        founders.iter().for_each(|founder| self.net.restart(founder));
        fs::copy(file(&founders[0], "restart/network.toml"), self.net.path("network.toml"))
            .unwrap();
        self.reboot("witness", |_| {});
        self.reboot("relay", |_| {});
    }
}

fn ids_of_witnesses(net: &Devnet) -> Witnesses {
    let ids = net.all("witness").into_iter().map(|witness| witness.id.parse().unwrap());
    Vec::from_iter(ids).try_into().unwrap()
}

fn restore(validator: &Node) {
    fs::remove_dir_all(&validator.data).unwrap();
    fs::rename(file(validator, "backup"), &validator.data).unwrap();
}

/// Of the finished snapshots in a data folder.
fn snapshot_heights(data: &Path) -> Vec<u64> {
    let files = fs::read_dir(data.join("snapshots")).into_iter().flatten().flatten();
    let names = files.filter_map(|file| file.file_name().into_string().ok());
    names.filter_map(|name| name.strip_suffix(".manifest")?.parse().ok()).collect()
}

fn lose_nothing_in(procedures: &[Procedure]) {
    let mut operators = Operators::new("4");
    procedures.iter().for_each(|procedure| operators.carry_out(*procedure));
    let network = operators.net.path("network.toml").display().to_string();
    assert_eq!(list(succeed(&["verify", "--network", &network])["declared_losses"].take()), [0; 0]);
}

#[test]
fn a_restart_loses_nothing_before_or_after_a_restore_or_a_kill() {
    lose_nothing_in(&[Restore, Restart, Kill, Restart, Restore]);
}

#[test]
fn a_restart_loses_nothing_before_or_after_a_change_of_witnesses() {
    lose_nothing_in(&[Restart, Dismiss, Restart, Appoint, Restart]);
}

#[test]
fn a_restart_from_the_true_disk_ends_a_fork_that_the_relay_has_followed() {
    let mut operators = Operators::new("0");
    operators.back_up();
    operators.pay();
    let net = &mut operators.net;
    let relay = net.all("relay").remove(0);
    let mut forked = net.all("validator");
    let head = || fs::read(relay.data.join("head")).ok();
    // The first may have been on its way since before the payment.
    for _ in 0..2 {
        let before = head();
        wait("the relay to save a later head", || (head() != before).then_some(()));
    }
    forked.iter().chain([&relay]).for_each(|node| net.stop(node, Signal::KILL));
    let true_disk = forked.remove(0);
    for validator in &forked {
        restore(validator);
        fs::remove_file(file(validator, "network.validators.toml")).unwrap();
        net.restart(validator);
    }
    wait("the fork", || forked[0].is_healthy().then_some(()));
    let before = head();
    net.restart(&relay);
    wait("the relay's alarm", || relay.get("/v1/status")?["went_back"]["height"].as_u64());
    wait("the relay to save the fork's head", || (head() != before).then_some(()));
    let epoch = forked[0].read("/v1/status")["epoch"].as_u64();
    wait("the fork to settle", || (forked[0].settled() >= epoch).then_some(()));

    forked.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    export(&true_disk, "handover.bin", DECLARE_LOSS).unwrap();
    operators.restart_from(&file(&true_disk, "handover.bin"));
    operators.pay();
    let client = operators.net.client();
    operators.net.restart(&client);
    let origin = Origin::start();
    wait("a download", || origin.try_download(&client, Proxy::Socks, 100_000).ok());
    all_saved(&operators.net, &true_disk);
}

#[test]
fn backups_from_before_a_restart_lose_none_of_the_epochs_that_witnesses_have() {
    lose_no_epoch_from_before_a_restart(restore);
}

#[test]
fn torn_backups_from_before_a_restart_lose_no_epoch_and_no_certificate() {
    let mut operators = Operators::new("4");
    let validators = operators.net.all("validator");
    let first = &validators[0];
    operators.net.settle(1);
    let height = |name: &str| first.read("/v1/status")[name].as_u64().unwrap();
    let epoch = height("epoch");
    // A block from after that epoch's snapshot, and before its settlement.
    let mut late_block = 0;
    wait("the epoch to end", || {
        let status = first.get("/v1/status")?;
        if status["epoch"] == epoch {
            late_block = status["height"].as_u64()?;
        }
        (status["epoch"] != epoch).then_some(())
    });
    for validator in &validators {
        let has_next = || snapshot_heights(&validator.data).iter().any(|&at| at > late_block);
        let is_past = || validator.settled() >= Some(epoch) && has_next();
        wait("the next epoch's snapshot", || is_past().then_some(()));
    }
    // The certificate goes to the witnesses with the next blocks.
    let next = height("height") + 2;
    wait("cosignatures", || (height("cosigned_height") >= next).then_some(()));
    operators.back_up();

    // As if `epochs` had been copied first, before that epoch settled.
    for validator in &validators {
        let kept = snapshot_heights(file(validator, "backup").as_ref());
        assert!(kept.iter().any(|&at| at <= late_block), "{kept:?} are all after {late_block}");
        for name in ["summaries".to_owned(), epoch.to_string(), (epoch + 1).to_string()] {
            fs::remove_file(file(validator, &format!("backup/epochs/{name}"))).ok();
        }
    }
    let pages = [format!("/v1/epochs/{epoch}/payouts"), format!("/v1/epochs/{epoch}")];
    let read = || pages.each_ref().map(|page| first.read(page));
    let settled = read();
    lose_no_epoch_in(operators, |operators| {
        operators.reboot("validator", restore);
        assert_eq!(read(), settled);
    });
}

#[test]
fn an_empty_validator_calls_no_epoch_pruned_that_its_peers_are_replaying() {
    lose_no_epoch_from_before_a_restart(|validator| match validator.name.as_str() {
        "validator-1" => fs::remove_dir_all(&validator.data).unwrap(),
        _ => restore(validator),
    });
}

/// The middle log's copies are sealed under a secret that no such backup has.
#[test]
fn backups_from_before_two_restarts_halt_until_a_later_one_is_restored() {
    let mut operators = Operators::new("4");
    operators.back_up();
    lose_no_epoch_in(operators, |operators| {
        operators.carry_out(Restart);
        let validators = operators.net.all("validator");
        let later = backups::back_up(&validators[1]);
        operators.reboot("validator", restore);
        for validator in &validators {
            let is_halted = |status: &Value| status["standing"] == "incomplete";
            let status = wait("a halt", || validator.get("/v1/status").filter(is_halted));
            assert!(status["problem"].as_str().unwrap().contains("from epoch 0 to"), "{status}");
            assert!(!validator.is_healthy() && status["voting"] == false);
        }
        operators.net.stop(&validators[0], Signal::TERM);
        fs::remove_dir_all(&validators[0].data).unwrap();
        backups::run("restore", &validators[0], &later, &[]).unwrap();
        operators.net.restart(&validators[0]);
        operators.pay();
    });
}

#[test]
fn a_restarted_log_that_has_lost_inherited_epochs_goes_on_only_once_they_are_declared_lost() {
    let mut operators = Operators::new("4");
    operators.net.settle(1);
    operators.carry_out(Restart);
    operators.reboot("validator", |validator| {
        fs::remove_dir_all(validator.data.join("epochs")).unwrap();
    });
    let validator = operators.net.all("validator").remove(0);
    let line = wait("advice", || {
        let status = validator.get("/v1/status")?;
        Some(status["problem"].as_str()?.split_once("`history.")?.1.split('`').next()?.to_owned())
    });
    operators.reboot("validator", |validator| set_history(validator, &line));
    operators.pay();
}

#[test]
fn a_restored_disk_that_is_level_with_the_witnesses_counts_as_a_survivor() {
    let mut operators = Operators::new("4");
    let backup = backups::back_up(&operators.net.all("validator")[0]);
    operators.pay();
    let survivors = stop_when_stalled(&operators.net);
    let restored = &survivors[1];
    fs::remove_dir_all(&restored.data).unwrap();
    backups::run("restore", restored, &backup, &[]).unwrap();
    survivors.iter().for_each(|survivor| operators.net.restart(survivor));
    let position = |node: &Node| {
        let status = node.get("/v1/status").filter(|status| status["standing"] == "halted")?;
        Some((status["height"].as_u64(), status["settled_epoch"].as_u64()))
    };
    wait("equal heights", || (position(&survivors[0])? == position(restored)?).then_some(()));
    for survivor in &survivors {
        operators.net.stop(survivor, Signal::TERM);
        export(survivor, "handover.bin", &[]).unwrap();
    }
    for lost in &operators.net.all("validator")[2..] {
        fs::remove_dir_all(&lost.data).unwrap();
    }
    operators.restart_from(&file(restored, "handover.bin"));
    operators.pay();
    let network = operators.net.path("network.toml").display().to_string();
    assert_eq!(list(succeed(&["verify", "--network", &network])["declared_losses"].take()), [0; 0]);
}

#[test]
fn an_online_backup_from_before_a_restart_loses_no_epoch() {
    let operators = Operators::new("4");
    let backup = backups::back_up(&operators.net.all("validator")[0]);
    lose_no_epoch_in(operators, |operators| {
        operators.reboot("validator", |validator| {
            fs::remove_dir_all(&validator.data).unwrap();
            backups::run("restore", validator, &backup, &[]).unwrap();
        });
        operators.pay();
    });
}

#[test]
fn backups_that_are_torn_across_a_restarted_logs_first_snapshot_lose_no_epoch_after_another_restart()
 {
    let mut operators = Operators::new("4");
    operators.carry_out(Restart);
    let validators = operators.net.all("validator");
    let first = &validators[0];
    let epoch = operators.net.settle(1);
    let log_of = |data: &Path| {
        let mut paths = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
        paths
            .find(|path| path.file_name().unwrap().to_string_lossy().starts_with("restart-"))
            .unwrap()
    };
    let settled_at = first.read("/v1/status")["height"].as_u64().unwrap();
    for validator in &validators {
        let has_next =
            || snapshot_heights(&log_of(&validator.data)).iter().any(|&at| at > settled_at);
        wait("the next epoch's snapshot", || has_next().then_some(()));
    }
    operators.back_up();

    // As if that had been the log's first snapshot, and `epochs` had been copied before the epoch settled.
    for validator in &validators {
        let backup = PathBuf::from(file(validator, "backup"));
        let log = log_of(&backup);
        for height in snapshot_heights(&log).into_iter().filter(|&at| at <= settled_at) {
            fs::remove_file(log.join(format!("snapshots/{height}.manifest"))).unwrap();
        }
        for name in ["summaries".to_owned(), epoch.to_string()] {
            fs::remove_file(backup.join("epochs").join(name)).unwrap();
        }
    }
    let pages = [format!("/v1/epochs/{epoch}/payouts"), format!("/v1/epochs/{epoch}")];
    let read = || pages.each_ref().map(|page| first.read(page));
    let settled = read();
    operators.carry_out(Restart);
    operators.reboot("validator", restore);
    assert_eq!(read(), settled);
    operators.pay();
}

#[test]
fn blocks_that_a_restore_has_dropped_do_not_end_the_replay_of_the_log_before_a_restart() {
    let mut operators = Operators::new("4");
    let mut others = operators.net.all("witness");
    let ahead = others.remove(0);
    let validator = operators.net.all("validator").remove(0);
    let await_standing = |standing: &str| {
        wait(standing, || (validator.get("/v1/status")?["standing"] == standing).then_some(()));
    };
    operators.pay();
    operators.back_up();
    await_standing("voting");
    others.iter().for_each(|witness| operators.net.stop(witness, Signal::KILL));
    await_standing("unwitnessed");
    operators.net.stop(&ahead, Signal::KILL);
    operators.reboot("validator", restore);
    operators.back_up();
    others.iter().for_each(|witness| operators.net.restart(witness));
    operators.pay();
    operators.net.restart(&ahead);

    lose_no_epoch_in(operators, |operators| {
        others.iter().for_each(|witness| operators.net.stop(witness, Signal::KILL));
        operators.reboot("validator", restore);
        std::thread::sleep(Duration::from_secs(20));
        others.iter().for_each(|witness| operators.net.restart(witness));
    });
}

fn lose_no_epoch_from_before_a_restart(restore: impl Fn(&Node)) {
    let mut operators = Operators::new("4");
    operators.back_up();
    lose_no_epoch_in(operators, |operators| operators.reboot("validator", restore));
}

/// An epoch settles and the network is restarted, before the `mishap`.
fn lose_no_epoch_in(mut operators: Operators, mishap: impl FnOnce(&mut Operators)) {
    operators.pay();
    let validator = operators.net.all("validator").remove(0);
    let epoch = validator.read("/v1/status")["epoch"].as_u64().unwrap();
    wait("two epochs", || (validator.settled() > Some(epoch)).then_some(()));
    operators.carry_out(Restart);
    let payouts = format!("/v1/epochs/{epoch}/payouts");
    let settled = wait("that epoch", || validator.get(&payouts));

    mishap(&mut operators);
    assert_eq!(wait("that epoch again", || validator.get(&payouts)), settled);
}

#[test]
fn backups_from_before_a_restart_lose_none_of_the_notes_that_witnesses_have() {
    let mut operators = Operators::new("4");
    let config = operators.net.client().command.remove(4);
    let use_notes = |net: &mut Devnet| {
        let client = net.client();
        wait("its notes", || attempt(&["wallet", "collect", "--config", &config]).ok());
        net.restart(&client);
        let notes = || {
            attempt(&["wallet", "balance", "--config", &config]).ok()?["where"]["notes"].as_u64()
        };
        wait("new notes", || notes().filter(|&notes| notes > 0));
        net.stop(&client, Signal::TERM);
    };
    operators.back_up();
    use_notes(&mut operators.net);
    operators.net.settle(2);
    operators.carry_out(Restart);
    operators.reboot("validator", restore);
    use_notes(&mut operators.net);
    operators.pay();
}

#[test]
fn witnesses_that_a_restart_has_dropped_still_give_back_the_old_log() {
    get_the_old_log_from_dropped_witnesses(|_| {});
}

fn get_the_old_log_from_dropped_witnesses(before_the_restore: impl FnOnce(&mut Operators)) {
    let mut operators = Operators::new("4");
    operators.pay();
    operators.back_up();
    let validator = operators.net.all("validator").remove(0);
    let epoch = validator.read("/v1/status")["epoch"].as_u64().unwrap() + 1;
    wait("later epochs", || (validator.settled() > Some(epoch)).then_some(()));
    operators.witnesses = Witnesses::default();
    operators.carry_out(Restart);
    before_the_restore(&mut operators);
    operators.reboot("validator", restore);
    let file = validator.data.join(format!("epochs/{epoch}"));
    wait("that epoch's file", || file.exists().then_some(()));
}

#[test]
fn witnesses_that_a_restart_has_dropped_are_neither_saved_nor_awaited_from_an_older_network_file() {
    use tollgate_config::network_file::Contents;
    let mut operators = Operators::new("4");
    let dropped = std::mem::take(&mut operators.witnesses);
    operators.carry_out(Restart);
    let validator = operators.net.all("validator").remove(0);
    let path = Config::load(config_file(&validator)).unwrap().network;
    operators.net.stop(&validator, Signal::TERM);
    let followed = Contents { witnesses: dropped, ..tollgate_config::load(&path).unwrap() };
    tollgate_config::save_public(&path, &followed).unwrap();
    operators.net.restart(&validator);
    wait("it to serve", || validator.get("/v1/supply"));

    let saved = file(&validator, "saved.toml");
    succeed(&["verify", "--network", path.to_str().unwrap(), "--save", &saved]);
    assert!(tollgate_config::load::<Contents>(saved.as_ref()).unwrap().witnesses.is_empty());
}

#[test]
fn witnesses_that_no_list_names_give_back_the_log_before_a_restart() {
    get_the_old_log_from_dropped_witnesses(|operators| {
        operators.reboot("witness", |witness| {
            let key = file(witness, "witness.key");
            fs::remove_file(&key).unwrap();
            tollgate_platform::files::read_or_create_key(key.as_ref()).unwrap();
        });
    });
}
