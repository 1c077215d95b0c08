//! Witnesses lose their disks together with the validators, or a restart's plan passes them over.

use std::time::Duration;

use tollgate_engine::simulation::Simulation;
use tollgate_validator::{Shortfall, Standing};

use crate::clients::Clients;
use crate::cluster::{Cluster, Site};
use crate::operators::{
    BackupFolder, Sources, assert_halt, destroy, export, gather_copies, make_backup, restart,
    restart_without, restore_backup, take_the_way_out,
};
use crate::restores::{
    assert_nothing_is_lost, assert_wait, customers, four_validators, restore, with_witnesses,
};
use crate::way_out::{outdated_backup, shortfall};
use crate::witnesses::{Witness, ids, witnessed, witnesses};

fn restore_from(cluster: &Cluster, backup: &BackupFolder) {
    destroy(cluster, &cluster.hosts);
    restore_backup(cluster, &cluster.hosts[0], backup);
    cluster.hosts.iter().for_each(|site| site.machine.boot());
}

async fn assert_halts_and_refuses_to_export(
    cluster: &Cluster,
    backup: &BackupFolder,
    witnesses: &[Witness],
    (standing, reason): (Standing, &str),
) {
    assert_wait(cluster, &cluster.hosts, standing).await;
    assert_halt(cluster, &cluster.hosts).await;
    let problem = cluster.hosts[0].status().problem.unwrap();
    assert!(problem.contains(reason), "{problem}");
    let copies = gather_copies(cluster, witnesses);
    let sources = Sources { backup: Some(backup.clone()), copies, declares_loss: false };
    let refusal = shortfall(export(cluster, &cluster.hosts[0], &sources));
    assert!(matches!(refusal, Shortfall::Forgotten(_)), "{refusal}");
}

/// Even every witness's file shows too little, so the exporters must declare a loss.
fn restart_with_a_possible_loss(cluster: &Cluster, backup: BackupFolder, witnesses: &[Witness]) {
    let copies = gather_copies(cluster, witnesses);
    let mut sources = Sources { backup: Some(backup), copies, declares_loss: false };
    let refusal = shortfall(export(cluster, &cluster.hosts[0], &sources));
    assert!(matches!(refusal, Shortfall::Forgotten(_)), "{refusal}");
    sources.declares_loss = true;
    let files =
        Vec::from_iter(cluster.hosts.iter().map(|site| export(cluster, site, &sources).unwrap()));
    assert!(files.iter().all(|file| *file == files[0]), "the exports differ");
    restart(cluster, &files[0], &cluster.hosts, witnesses);
}

/// One witness lags, two `forget`, and the only one that has the last payments is away.
fn only_an_absent_witness_knows(forget: impl Fn(&Witness, tollgate_witness::Record)) {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let old = Vec::from_iter(all.iter().map(|it| it.record.borrow().clone()));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        cluster.simulation.wait(Duration::from_secs(10)).await;
        let backup = make_backup(cluster, &cluster.hosts[0]).await;
        all[0].is_down.set(true);
        outdated_backup(cluster, clients).await;
        all[3].is_down.set(true);
        restore_from(cluster, &backup);
        for place in [1, 2] {
            forget(&all[place], old[place].clone());
        }
        all[0].is_down.set(false);
        // The one that lags is alone in giving back the blocks after the backup.
        let halt = (Standing::RolledBack, "start every witness");
        assert_halts_and_refuses_to_export(cluster, &backup, &all[..3], halt).await;

        restart_with_a_possible_loss(cluster, backup, all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn two_emptied_witnesses_do_not_stand_in_for_the_one_that_has_the_last_payments() {
    only_an_absent_witness_knows(|witness, _| witness.lose_disk());
}

#[test]
fn two_witnesses_with_disks_from_before_the_backup_do_not_either() {
    only_an_absent_witness_knows(|witness, old| {
        witness.record.replace(old);
        witness.journal.take();
    });
}

/// Every validator is restored. One witness has lagged, one has an old disk, and the others `forget`.
async fn restore_beside_a_laggard_and_an_old_disk(
    (cluster, clients): (&Cluster, &Clients<'_>),
    all: &[Witness],
    forget: impl Fn(&Witness, &Witness),
) -> BackupFolder {
    let backup = outdated_backup(cluster, clients).await;
    all[0].is_down.set(true);
    outdated_backup(cluster, clients).await;
    restore_from(cluster, &backup);
    take_old_disk(&all[1], &all[0]);
    all[2..].iter().for_each(|witness| forget(witness, &all[0]));
    all[0].is_down.set(false);
    backup
}

/// Gives a witness the disk that it had when the `laggard` went away.
fn take_old_disk(witness: &Witness, laggard: &Witness) {
    witness.record.replace(laggard.record.borrow().clone());
    witness.journal.replace(laggard.journal.borrow().clone());
}

#[test]
fn an_old_disk_and_a_laggard_show_nothing_though_the_other_two_say_that_they_are_empty() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let empty = |witness: &Witness, _: &Witness| witness.lose_disk();
        let backup = restore_beside_a_laggard_and_an_old_disk((cluster, clients), all, empty).await;
        let halt = (Standing::AwaitingWitnesses, "empty or old disks");
        assert_halts_and_refuses_to_export(cluster, &backup, all, halt).await;
    });
}

/// No fix is possible: journal/forgetful-witnesses.md.
#[test]
#[should_panic(expected = "an old disk is voting")]
fn validators_notice_that_over_a_third_of_the_witnesses_have_old_disks() {
    with_witnesses(async |cluster, clients, all| {
        restore_beside_a_laggard_and_an_old_disk((cluster, clients), &all[..4], take_old_disk)
            .await;
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
    });
}

#[test]
fn a_restore_heals_with_one_emptied_witness_and_with_two_it_takes_a_declared_loss_that_drops_nothing()
 {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let backup = outdated_backup(cluster, clients).await;
        restore_from(cluster, &backup);
        all[0].lose_disk();
        cluster.simulation.wait(Duration::from_secs(30)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        restore_from(cluster, &backup);
        all[..2].iter().for_each(Witness::lose_disk);
        let halt = (Standing::AwaitingWitnesses, "empty or old disks");
        assert_halts_and_refuses_to_export(cluster, &backup, all, halt).await;

        restart_with_a_possible_loss(cluster, backup, all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_restore_halts_with_four_emptied_witnesses() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let backup = outdated_backup(cluster, clients).await;
        restore_from(cluster, &backup);
        all.iter().for_each(Witness::lose_disk);
        let halt = (Standing::AwaitingWitnesses, "empty or old disks");
        assert_halts_and_refuses_to_export(cluster, &backup, all, halt).await;
    });
}

#[test]
fn running_validators_refill_two_emptied_witnesses_and_after_a_power_cut_operators_replace_them() {
    with_witnesses(async |cluster, clients, all| {
        all[..2].iter().for_each(Witness::lose_disk);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        cluster.hosts.iter().for_each(|site| site.machine.cut_power());
        all[..2].iter().for_each(Witness::lose_disk);
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
        all[..2].iter().for_each(|witness| witness.is_down.set(true));
        cluster.hosts.iter().for_each(|site| site.name_witnesses(ids(&all[2..6])));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn emptied_witnesses_that_replaced_others_after_the_backup_do_not_count_as_new() {
    with_witnesses(async |cluster, clients, all| {
        let (former, present) = all.split_at(4);
        let backup = outdated_backup(cluster, clients).await;
        for site in &cluster.hosts {
            site.name_witnesses(ids(present));
            cluster.simulation.wait(Duration::from_secs(20)).await;
        }
        former.iter().for_each(|witness| witness.is_down.set(true));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        restore_from(cluster, &backup);
        present.iter().for_each(Witness::lose_disk);
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
    });
}

/// Restarts the network from the `last` witnesses' files, with no loss declared.
async fn restart_with_others(
    cluster: &Cluster,
    clients: &Clients<'_>,
    (last, new): (&[Witness], &[Witness]),
) {
    // The simulated genesis does not name its witnesses, and a restart's era does.
    take_the_way_out(cluster, &cluster.hosts, None, (last, last));
    assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    let sources = Sources { copies: gather_copies(cluster, last), ..Sources::default() };
    let files = Vec::from_iter(cluster.hosts.iter().map(|site| export(cluster, site, &sources)));
    restart_without(cluster, files[0].as_ref().unwrap(), &cluster.hosts, (last, new));
}

#[test]
fn a_restart_that_names_new_witnesses_begins_only_once_the_last_ones_run_on_it() {
    with_witnesses(async |cluster, clients, all| {
        let (last, new) = all.split_at(4);
        restart_with_others(cluster, clients, (last, new)).await;
        last[1..].iter().for_each(|witness| witness.is_down.set(true));
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
        assert_halt(cluster, &cluster.hosts).await;
        last[1..3].iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_restart_confirms_nothing_until_the_last_witnesses_have_a_head_and_then_runs_without_them() {
    with_witnesses(async |cluster, clients, all| {
        let (last, new) = all.split_at(4);
        restart_with_others(cluster, clients, (last, new)).await;
        last[..2].iter().for_each(|witness| witness.accepts_nothing.set(true));
        cluster.simulation.wait(Duration::from_secs(100)).await;
        for status in cluster.hosts.iter().map(Site::status) {
            assert!(status.height > 0 && status.cosigned_height == 0);
            assert!(status.problem.unwrap().contains("the witnesses from before it"));
        }
        last[0].accepts_nothing.set(false);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        last.iter().for_each(|witness| witness.is_down.set(true));
        let backup = outdated_backup(cluster, clients).await;
        restore_from(cluster, &backup);
        cluster.simulation.wait(Duration::from_secs(30)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

/// Lets a log that is about to begin confirm payments. Then the founders come back as they are now, with their records.
async fn pay_and_go_back(cluster: &Cluster, pay: impl Future<Output = ()>) {
    let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
    let files = Vec::from_iter(cluster.hosts.iter().map(|site| site.settings.lock().clone()));
    pay.await;
    for (site, files) in cluster.hosts.iter().zip(files) {
        *site.settings.lock() = files;
    }
    restore(cluster, images);
}

#[test]
fn the_last_witnesses_stop_founders_that_go_back_to_the_ceremony_together_with_the_new_ones() {
    let as_made = |witness: &Witness| {
        witness.record.take();
        witness.journal.take();
    };
    for forget in [Witness::lose_disk, as_made] {
        with_witnesses(async |cluster, clients, all| {
            let (last, new) = all.split_at(4);
            restart_with_others(cluster, clients, (last, new)).await;
            pay_and_go_back(cluster, assert_nothing_is_lost(cluster, clients, &cluster.hosts))
                .await;
            new.iter().for_each(forget);
            assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
            assert_halt(cluster, &cluster.hosts).await;
        });
    }
}

/// A new network, whose witnesses have keys and no data, confirms payments. Then its founders go back to the ceremony.
fn after_going_back_to_the_founding(story: impl AsyncFnOnce(&Cluster, &[Witness])) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        all.iter().for_each(Witness::lose_disk);
        let cluster = &four_validators(&simulation, ids(&all));
        let story = async {
            pay_and_go_back(cluster, async { drop(customers(cluster).await) }).await;
            story(cluster, &all).await;
        };
        witnessed(cluster, &all, story).await;
    });
}

#[test]
fn before_a_first_block_empty_witnesses_do_not_stand_in_for_one_that_is_away() {
    after_going_back_to_the_founding(async |cluster, all| {
        all[1..].iter().for_each(Witness::lose_disk);
        all[0].is_down.set(true);
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
        all[0].is_down.set(false);
        assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
    });
}

/// No fix is possible, since every disk is as it was at the first start: journal/forgetful-witnesses.md.
#[test]
#[should_panic(expected = "an old disk is voting")]
fn founders_notice_that_they_and_every_witness_have_gone_back_to_the_founding() {
    after_going_back_to_the_founding(async |cluster, all| {
        all.iter().for_each(Witness::lose_disk);
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
    });
}
