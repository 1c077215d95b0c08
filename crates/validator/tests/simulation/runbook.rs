//! Backups and exports lose nothing that some disk still has.

use std::sync::Arc;
use std::time::Duration;

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Epoch, codec};
use tollgate_validator::{
    BackupError, BackupReport, DataFolder, ExportError, MemoryDisk, Papers, Shortfall, Source,
    StartError,
};

use crate::clients::Clients;
use crate::cluster::{Cluster, Site};
use crate::eras::{reach, short_eras};
use crate::operators::{
    BackupFolder, Sources, destroy, export, gather_copies, make_backup, restart, restart_without,
    restore_backup,
};
use crate::restores::{assert_nothing_is_lost, customers, with_witnesses};
use crate::way_out::{outdated_backup, shortfall};
use crate::witnesses::{Witness, ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

const PARTS: &str = "backup.parts";
const POSITION: &str = "committee/backed-up";

fn back_up(cluster: &Cluster, site: &Site, to: &BackupFolder) -> Result<BackupReport, BackupError> {
    let settings = site.settings.lock().clone();
    let source = Source {
        network: &settings.network(),
        data: &site.data(),
        history: cluster.history,
        witnesses: &site.choice.lock().clone(),
        papers: &Papers { founding_file: settings.founding.to_bytes(), ..Papers::default() },
        handover: None,
    };
    source.back_up(to.clone(), false)
}

fn empty_folder() -> BackupFolder {
    Arc::new(MemoryDisk::default())
}

fn forget_copies(witnesses: &[Witness]) {
    witnesses.iter().for_each(|witness| witness.journal.borrow_mut().clear());
}

async fn settle(cluster: &Cluster, epoch: u64) {
    let has_settled = || cluster.hosts[0].status().settled_epoch >= Some(Epoch(epoch));
    cluster.simulation.expect("an epoch", 3 * IN_CALM, has_settled).await;
}

/// Five epochs have settled, and validators count only the last two as recent.
fn with_old_epochs(story: impl AsyncFnOnce(&Cluster, &Clients, &[Witness])) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.witnesses = ids(&all);
        cluster.history.recent_epochs = 2.try_into().unwrap();
        (0..4).for_each(|number| cluster.add(number, false));
        witnessed(&cluster, &all, async {
            let clients = customers(&cluster).await;
            settle(&cluster, 5).await;
            story(&cluster, &clients, &all).await;
        })
        .await;
    });
}

fn damage(folder: &BackupFolder, prefix: &str) {
    let part = folder.list(PARTS).into_iter().find(|name| name.starts_with(prefix));
    folder.write(&format!("{PARTS}/{}", part.unwrap()), b"damaged");
}

#[test]
fn survivors_disks_serve_where_the_copies_do_not_reach_back_to_the_backup() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let backup = Some(outdated_backup(cluster, clients).await);
        // By then validators have pruned the blocks after the backup.
        settle(cluster, 12).await;
        forget_copies(all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let copies = gather_copies(cluster, all);
        destroy(cluster, &cluster.hosts[2..]);
        let sources = Sources { backup, copies, declares_loss: false };
        let declared = Sources { declares_loss: true, ..sources.clone() };
        let refusal = export(cluster, &cluster.hosts[0], &declared);
        assert!(matches!(refusal, Err(StartError::Export(ExportError::NothingLost))));
        let file = export(cluster, &cluster.hosts[0], &sources).unwrap();
        assert!(export(cluster, &cluster.hosts[1], &sources).unwrap() == file);
        let without_copies = Sources { copies: Vec::new(), ..sources };
        export(cluster, &cluster.hosts[1], &without_copies).unwrap();
        let own = Sources { backup: None, copies: declared.copies, declares_loss: false };
        assert!(export(cluster, &cluster.hosts[1], &own).unwrap() == file);
        restart(cluster, &file, &cluster.hosts, all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn files_of_copies_that_are_older_than_the_disks_snapshot_are_refused_beside_an_older_backup() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let backup = Some(outdated_backup(cluster, clients).await);
        let copies = Vec::from_iter(all.iter().map(|it| it.export_copies(&cluster.network)));
        all.iter().for_each(Witness::resume);
        outdated_backup(cluster, clients).await;
        gather_copies(cluster, all);
        let sources = Sources { backup, copies, declares_loss: false };
        let refusal = shortfall(export(cluster, &cluster.hosts[0], &sources));
        assert!(matches!(refusal, Shortfall::OldCopies(_)), "{refusal}");
    });
}

#[test]
fn a_backups_damaged_old_epoch_is_made_again_from_the_copies_or_else_named() {
    with_old_epochs(async |cluster, _, all| {
        let backup = make_backup(cluster, &cluster.hosts[0]).await;
        let sound = cluster.hosts[0].machine.disk().read("epochs/1").unwrap();
        damage(&backup, "epochs-1-");
        let copies = gather_copies(cluster, all);
        destroy(cluster, &cluster.hosts);
        let mut sources = Sources { backup: Some(backup), copies, declares_loss: false };
        export(cluster, &cluster.hosts[0], &sources).unwrap();
        assert!(cluster.hosts[0].machine.disk().read("epochs/1") == Some(sound));

        all.iter().for_each(|witness| drop(witness.journal.borrow_mut().drain(..10)));
        sources.copies = gather_copies(cluster, all);
        let refusal = shortfall(export(cluster, &cluster.hosts[1], &sources));
        assert!(matches!(&refusal, Shortfall::Epoch(file) if file == "epochs/1"), "{refusal}");
        export(cluster, &cluster.hosts[1], &Sources { declares_loss: true, ..sources }).unwrap();
    });
}

#[test]
fn an_export_writes_each_epoch_out_before_the_replay_has_ended() {
    with_witnesses(async |cluster, _, all| {
        let backup = Some(make_backup(cluster, &cluster.hosts[0]).await);
        settle(cluster, 7).await;
        // Two files are no quorum, so it stops at the end of its replay.
        let copies = gather_copies(cluster, &all[..2]);
        destroy(cluster, &cluster.hosts);
        shortfall(export(
            cluster,
            &cluster.hosts[0],
            &Sources { backup, copies, declares_loss: false },
        ));
        let disk = cluster.hosts[0].machine.disk();
        assert!((0..=6).all(|epoch| disk.read(&format!("epochs/{epoch}")).is_some()));
    });
}

#[test]
fn a_snapshot_from_before_the_sitting_witnesses_is_not_backed_up_though_one_from_a_halt_is() {
    with_witnesses(async |cluster, _, all| {
        let site = &cluster.hosts[0];
        let folder = make_backup(cluster, site).await;
        cluster.hosts.iter().for_each(|site| site.machine.kill());
        site.name_witnesses(ids(&all[4..]));
        back_up(cluster, site, &folder).expect("they are only named, and the ledger has halted");

        cluster.hosts[1..].iter().for_each(|site| site.name_witnesses(ids(&all[4..])));
        let sit = || site.status().witnesses.iter().map(|it| it.id).eq(ids(&all[4..]).iter());
        cluster.simulation.expect("the appointment", IN_CALM, sit).await;
        let refusal = back_up(cluster, site, &folder);
        assert!(matches!(refusal, Err(BackupError::BeforeWitnesses(_))), "{refusal:?}");
        let appointed = site.status().height;
        make_backup(cluster, site).await;
        assert!(back_up(cluster, site, &folder).unwrap().height + 2 >= appointed);
    });
}

#[test]
fn a_backup_names_an_old_epoch_that_its_validator_has_yet_to_fetch() {
    with_old_epochs(async |cluster, _, _| {
        let site = &cluster.hosts[0];
        site.machine.kill();
        site.machine.disk().remove("epochs/1");
        assert_eq!(back_up(cluster, site, &empty_folder()).unwrap().lacking, ["epochs/1"]);
    });
}

/// A disk that has no room for a copy while this file is on it.
struct Cramped(MemoryDisk, &'static str);

impl tollgate_validator::Disk for Cramped {
    fn append(&self, name: &str, bytes: &[u8]) {
        assert!(!self.0.exists(self.1), "the disk is full");
        self.0.append(name, bytes);
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        self.0.write(name, bytes);
    }

    fn read(&self, name: &str, offset: u64, limit: usize) -> Option<Vec<u8>> {
        self.0.read(name, offset, limit)
    }

    fn exists(&self, name: &str) -> bool {
        self.0.exists(name)
    }

    fn list(&self, dir: &str) -> Vec<String> {
        self.0.list(dir)
    }

    fn rename(&self, from: &str, to: &str) {
        self.0.rename(from, to);
    }

    fn remove(&self, name: &str) {
        self.0.remove(name);
    }
}

#[test]
fn a_backup_deletes_what_a_failed_run_left_before_it_copies_and_a_restore_counts_as_no_backup() {
    with_witnesses(async |cluster, _, _| {
        const LEFTOVER: &str = "backup.parts/snapshots-1.state-0123456789abcdef";
        make_backup(cluster, &cluster.hosts[0]).await;
        let folder: BackupFolder = Arc::new(Cramped(MemoryDisk::default(), LEFTOVER));
        folder.write(LEFTOVER, b"a snapshot");
        back_up(cluster, &cluster.hosts[0], &folder).unwrap();

        destroy(cluster, &cluster.hosts[1..2]);
        restore_backup(cluster, &cluster.hosts[1], &folder);
        assert!(cluster.hosts[1].machine.disk().read(POSITION).is_none());
    });
}

/// The first four witnesses are appointed. The first era ends with epoch 2, and the second names them.
fn with_short_eras(story: impl AsyncFnOnce(&Cluster, &Clients, &[Witness])) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3, 4, 5]);
        let cluster = short_eras(&simulation, ids(&all[..4]));
        witnessed(&cluster, &all, async {
            story(&cluster, &customers(&cluster).await, &all).await
        })
        .await;
    });
}

#[test]
fn a_backup_keeps_the_notes_that_a_lost_file_was_merged_from_and_copies_no_damaged_paper() {
    with_short_eras(async |cluster, clients, all| {
        let site = &cluster.hosts[0];
        reach(cluster, &cluster.hosts, 1).await;
        soon(&cluster.simulation, "a channel", clients.open_channel()).await;
        let former = empty_folder();
        let has_notes = || {
            back_up(cluster, site, &former).ok();
            former.list(PARTS).iter().any(|name| name.starts_with("notes-2-"))
        };
        cluster.simulation.expect("the second era's notes", IN_CALM, has_notes).await;
        settle(cluster, site.status().epoch.0 + 1).await;
        // That ends the era, whose files of notes then become one.
        cluster.hosts.iter().for_each(|site| site.name_witnesses(ids(&all[1..5])));
        reach(cluster, &cluster.hosts, 2).await;
        settle(cluster, site.status().epoch.0 + 2).await;
        site.machine.kill();
        let disk = site.data().files(&cluster.network);

        let founding = site.settings.lock().founding.to_bytes();
        let eras = disk.load("committee/eras").unwrap();
        disk.write("committee/eras", b"damaged");
        let folder = empty_folder();
        let back_up_with = |founding_file| {
            let source = Source {
                network: &cluster.network,
                data: &site.data(),
                history: cluster.history,
                witnesses: &site.choice.lock().clone(),
                papers: &Papers { founding_file, ..Papers::default() },
                handover: None,
            };
            source.back_up(folder.clone(), false).unwrap();
        };
        back_up_with(founding.clone());
        back_up_with(b"damaged".to_vec());
        destroy(cluster, &cluster.hosts[1..2]);
        restore_backup(cluster, &cluster.hosts[1], &folder);
        assert!(cluster.hosts[1].machine.disk().read("committee/founding").unwrap() == founding);
        disk.write("committee/eras", &eras);

        let parts = former.list(PARTS);
        let is_kept =
            |name: &&String| parts.iter().any(|it| it.starts_with(&format!("notes-{name}-")));
        let notes = disk.list("notes");
        // An older snapshot may still have a shorter merger of them.
        let ends = notes.iter().filter(|name| !is_kept(name));
        let end = ends.filter_map(|name| name.strip_prefix("2-")?.parse::<u64>().ok()).max();
        disk.remove(&format!("notes/2-{}", end.unwrap()));
        let refusal = back_up(cluster, site, &former);
        assert!(matches!(refusal, Err(BackupError::Incomplete(_))), "{refusal:?} of {parts:?}");
        assert_eq!(former.list(PARTS), parts);
    });
}

#[test]
fn a_restart_before_the_era_that_names_new_witnesses_does_not_wait_for_the_replaced_ones() {
    with_short_eras(async |cluster, clients, all| {
        reach(cluster, &cluster.hosts, 1).await;
        let (gone, sitting) = all.split_at(2);
        cluster.hosts.iter().for_each(|site| site.name_witnesses(ids(sitting)));
        let have_cosigned = || sitting.iter().all(|witness| witness.height() > 0);
        cluster.simulation.expect("the appointment", IN_CALM, have_cosigned).await;
        assert_eq!(cluster.hosts[0].status().era.0, 1);
        let sources = Sources { copies: gather_copies(cluster, sitting), ..Sources::default() };
        let files =
            Vec::from_iter(cluster.hosts.iter().map(|it| export(cluster, it, &sources).unwrap()));
        // Their approvals stand for the new network file, which nodes would be given.
        restart_without(cluster, &files[0], &cluster.hosts, (gone, sitting));
        gone.iter().for_each(|witness| witness.is_down.set(true));
        soon(&cluster.simulation, "a payment", clients.pay()).await;
    });
}

#[test]
fn a_validator_tells_witnesses_how_far_its_backup_reaches() {
    with_witnesses(async |cluster, _, all| {
        let site = &cluster.hosts[0];
        let log = cluster.network.log();
        site.data().files(&cluster.network).write(POSITION, &codec::encode(&(17u64, 0u64)));
        cluster.simulation.wait(Duration::from_secs(6)).await;
        let witness = &all[0];
        witness.is_down.set(true);
        cluster.simulation.wait(Duration::from_secs(5)).await;
        let testify = |nonce| -> Request {
            let to = (site.machine.id(), nonce);
            let key = crate::cluster::key(50);
            witness.record.borrow().testify(cluster.network.id(), &key, to)
        };
        let Some(Response::Nonce(nonce)) = site.ask(testify(0)).await else { panic!("no nonce") };
        let Some(Response::Extension(offer)) = site.ask(testify(nonce)).await else {
            panic!("no offer")
        };
        assert_eq!(offer.backup(log), Some(17));
    });
}
