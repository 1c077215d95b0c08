//! Witnesses lose their disks together with the validators, or a restart's plan passes them over.

use std::time::Duration;

use tollgate_validator::{Shortfall, Standing};

use crate::cluster::Cluster;
use crate::operators::{
    BackupFolder, Sources, assert_halt, destroy, export, gather_copies, make_backup,
    restart_without, restore_backup, take_the_way_out,
};
use crate::restores::{assert_nothing_is_lost, assert_wait, with_witnesses};
use crate::way_out::{outdated_backup, shortfall};
use crate::witnesses::Witness;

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

        take_the_way_out(cluster, &cluster.hosts, Some(&backup), (all, all));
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

#[test]
fn a_restore_heals_with_two_emptied_witnesses_and_halts_with_four() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let backup = outdated_backup(cluster, clients).await;
        restore_from(cluster, &backup);
        all[..2].iter().for_each(Witness::lose_disk);
        cluster.simulation.wait(Duration::from_secs(30)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        restore_from(cluster, &backup);
        all.iter().for_each(Witness::lose_disk);
        let halt = (Standing::AwaitingWitnesses, "empty or old disks");
        assert_halts_and_refuses_to_export(cluster, &backup, all, halt).await;
    });
}

#[test]
fn emptied_witnesses_that_replaced_others_after_the_backup_do_not_count_as_new() {
    with_witnesses(async |cluster, clients, all| {
        let (former, present) = all.split_at(4);
        let backup = outdated_backup(cluster, clients).await;
        for site in &cluster.hosts {
            site.name_witnesses(crate::witnesses::ids(present));
            cluster.simulation.wait(Duration::from_secs(20)).await;
        }
        former.iter().for_each(|witness| witness.is_down.set(true));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        restore_from(cluster, &backup);
        present.iter().for_each(Witness::lose_disk);
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
    });
}

#[test]
fn a_restart_that_names_new_witnesses_begins_only_once_the_last_ones_run_on_it() {
    with_witnesses(async |cluster, clients, all| {
        let (last, new) = all.split_at(4);
        // The simulated genesis does not name its witnesses, and a restart's era does.
        take_the_way_out(cluster, &cluster.hosts, None, (last, last));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let sources = Sources { copies: gather_copies(cluster, last), ..Sources::default() };
        let files =
            Vec::from_iter(cluster.hosts.iter().map(|site| export(cluster, site, &sources)));
        restart_without(cluster, files[0].as_ref().unwrap(), &cluster.hosts, (last, new));
        last[1..].iter().for_each(|witness| witness.is_down.set(true));
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
        assert_halt(cluster, &cluster.hosts).await;
        last[1..3].iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}
