//! A restart of the network before and after operators' other procedures. The validators' simulation has every
//! order, and these run the real commands.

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
        self.net.all("validator").iter().for_each(await_first_block);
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

    /// Destroys every validator's data, and whatever else `destroy` does. Then it follows the manual, with one witness's
    /// file missing.
    fn take_the_way_out(&mut self, backup: &str, destroy: impl Fn(&Node)) {
        let validators = self.net.all("validator");
        let witnesses = self.net.all("witness");
        validators.iter().for_each(|validator| self.net.stop(validator, Signal::KILL));
        for validator in &validators {
            fs::remove_dir_all(&validator.data).unwrap();
            destroy(validator);
        }
        let mut copies = Vec::new();
        for witness in &witnesses[1..] {
            let out = file(witness, &format!("{}.copies", self.paid));
            let export = ["witness", "export-copies", &out, "--config", &witness.command[4]];
            assert!(attempt(&export).is_err(), "a running witness would go on cosigning");
            self.net.stop(witness, Signal::TERM);
            succeed(&export);
            let refusal =
                attempt(&["witness", "run", "--config", &witness.command[4]]).unwrap_err();
            assert!(refusal.contains("has exported its copies"), "{refusal}");
            copies.push(out);
        }
        let name = format!("rescued-{}.bin", self.paid);
        let export_with = |validator, copies: &[String]| {
            let flags = ["--backup", backup, "--copies"]
                .into_iter()
                .chain(copies.iter().map(String::as_str));
            export(validator, &name, &Vec::from_iter(flags))
        };
        let refusal = export_with(&validators[0], &copies[1..]).unwrap_err();
        assert!(refusal.contains("takes 1 more of these"), "{refusal}");
        let digests = Vec::from_iter(
            validators.iter().map(|it| export_with(it, &copies).unwrap()["digest"].take()),
        );
        assert!(digests.iter().all(|digest| *digest == digests[0]), "{digests:?}");
        self.restart_from(&file(&validators[0], &name));
        self.pay();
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
fn verify_lists_an_epoch_whose_rows_are_declared_lost_though_its_summary_is_left() {
    let mut operators = Operators::new("4");
    operators.net.settle(3);
    operators.reboot("validator", |validator| {
        fs::remove_file(validator.data.join("epochs/1")).unwrap();
        set_history(validator, "lost_before = 2");
    });
    operators.pay();
    operators.net.all("validator").iter().for_each(wait_for_backfill);
    let verify = ["verify", "--network", &operators.net.path("network.toml").display().to_string()];
    let verdict = verify_without_epoch_1(&verify);
    assert_eq!(
        (&verdict["lost_epochs"], &verdict["pruned_epochs"]),
        (&serde_json::json!([1]), &0.into())
    );
}

#[test]
fn a_backup_and_the_witnesses_copies_restart_a_network_that_has_only_keys_left_even_across_a_restart()
 {
    let mut operators = Operators::new("4");
    let validators = operators.net.all("validator");
    let first = &validators[0];
    let before_the_restart = backups::back_up(first);
    operators.pay();
    let epoch = operators.net.settle(2);
    let pages = [format!("/v1/epochs/{epoch}/payouts"), format!("/v1/epochs/{epoch}")];
    let read = || pages.each_ref().map(|page| first.read(page));
    let settled = read();
    operators.carry_out(Restart);
    operators.take_the_way_out(&before_the_restart, |_| {});
    assert_eq!(read()[0], settled[0]);

    // This one is of a restarted log, so it has the handover too.
    fs::remove_dir_all(&before_the_restart).unwrap();
    let backup = backups::back_up(first);
    operators.pay();
    operators.take_the_way_out(&backup, |validator| {
        let Config { genesis_snapshot, .. } = Config::load(config_file(validator)).unwrap();
        fs::remove_file(genesis_snapshot.unwrap()).ok();
        fs::remove_dir_all(file(validator, "restart")).unwrap();
    });
    assert_eq!(read()[0], settled[0]);
    let network = operators.net.path("network.toml").display().to_string();
    assert_eq!(list(succeed(&["verify", "--network", &network])["declared_losses"].take()), [0; 0]);
}

#[test]
fn a_backup_whose_handover_is_damaged_still_serves() {
    let mut operators = Operators::new("4");
    operators.carry_out(Restart);
    let first = &operators.net.all("validator")[0];
    let backup = backups::back_up(first);
    let again = || backups::run("backup", first, &backup, &[]).ok();
    wait("a backup with an epoch", || again()?["settled_epoch"].as_u64());
    operators.net.stop(first, Signal::KILL);
    let handover = Config::load(config_file(first)).unwrap().genesis_snapshot.unwrap();
    fs::remove_file(&handover).unwrap();
    let parts = fs::read_dir(Path::new(&backup).join("backup.parts")).unwrap().flatten();
    for part in parts.filter(|part| part.file_name().to_string_lossy().starts_with("handover")) {
        fs::write(part.path(), "rotten").unwrap();
    }
    fs::remove_dir_all(&first.data).unwrap();
    let refusal = backups::run("restore", first, &backup, &[]).unwrap_err();
    assert!(refusal.contains("--partial"), "{refusal}");

    let elsewhere = file(first, "elsewhere");
    let flags = ["--backup", &backup, "--data", &elsewhere, "--declare-loss"];
    export(first, "rescued.bin", &flags).unwrap();
    assert!(Path::new(&elsewhere).join("epochs").exists() && !first.data.exists());

    backups::run("restore", first, &backup, &["--partial"]).unwrap();
    assert!(!handover.exists());
    operators.net.restart(first);
    wait("the validator", || first.is_healthy().then_some(()));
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
