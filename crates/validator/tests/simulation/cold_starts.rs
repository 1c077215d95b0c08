//! Whom validators that all start afresh must hear before they vote.

use std::time::Duration;

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::Witnesses;
use tollgate_protocol::rpc::Request;
use tollgate_validator::Standing;

use crate::IN_CALM;
use crate::cluster::{Cluster, RELAY, Site, key};
use crate::operators::{destroy, make_backup, restore_backup};
use crate::restores::{
    assert_nothing_is_lost, assert_wait, back_up, customers, four_validators, newest_head, restore,
    testify, with_witnesses, without_witnesses,
};
use crate::witnesses::{ids, witnessed, witnesses};

/// These operators name the witnesses, one at a time.
pub async fn appoint(cluster: &Cluster, sites: &[Site], witnesses: &Witnesses) {
    for site in sites {
        site.name_witnesses(witnesses.clone());
        cluster.simulation.expect("it to vote", IN_CALM, || site.machine.is_well()).await;
    }
    let are_appointed = || sites[0].status().witnesses.iter().map(|it| it.id).eq(witnesses.iter());
    cluster.simulation.expect("the appointment", IN_CALM, are_appointed).await;
    cluster.simulation.wait(Duration::from_secs(3)).await;
}

#[test]
fn witnesses_that_were_appointed_after_the_backup_keep_old_disks_from_forking() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let cluster = &four_validators(&simulation, Witnesses::default());
        let story = async {
            simulation.wait(Duration::from_secs(12)).await;
            let images = Vec::from_iter(cluster.hosts[..3].iter().map(|it| it.machine.image()));
            appoint(cluster, &cluster.hosts, &ids(&all)).await;
            let clients = customers(cluster).await;
            assert_nothing_is_lost(cluster, &clients, &cluster.hosts).await;
            cluster.hosts[3].machine.kill();
            cluster.hosts[..3].iter().for_each(Site::restore_configuration);
            restore(cluster, images);
            assert_wait(cluster, &cluster.hosts[..3], Standing::RolledBack).await;
            cluster.hosts[3].machine.boot();
            simulation.wait(Duration::from_secs(60)).await;
            assert_nothing_is_lost(cluster, &clients, &cluster.hosts).await;
        };
        witnessed(cluster, &all, story).await;
    });
}

#[test]
fn the_first_backup_that_succeeds_after_witnesses_are_named_brings_back_every_later_payment() {
    without_witnesses(async |cluster, clients| {
        let all = witnesses([0, 1, 2, 3]);
        let story = async {
            make_backup(cluster, &cluster.hosts[0]).await;
            cluster.hosts.iter().for_each(|site| site.name_witnesses(ids(&all)));
            let backup = make_backup(cluster, &cluster.hosts[0]).await;
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
            destroy(cluster, &cluster.hosts);
            restore_backup(cluster, &cluster.hosts[0], &backup);
            cluster.hosts.iter().for_each(|site| site.machine.boot());
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        };
        witnessed(cluster, &all, story).await;
    });
}

#[test]
fn with_no_witnesses_a_clients_head_stops_a_restore_of_every_disk() {
    without_witnesses(async |cluster, clients| {
        let old_head = newest_head(&cluster.hosts[3]).await;
        let images = back_up(cluster, clients).await;
        let head = newest_head(&cluster.hosts[3]).await;
        restore(cluster, images);
        cluster.simulation.wait(Duration::from_secs(2)).await;
        for site in &cluster.hosts {
            site.ask(Request::Head(Some(head.clone().into()))).await.unwrap();
            testify(cluster, site, &key(RELAY), &old_head).await.unwrap();
        }
        assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
    });
}

#[test]
fn a_relays_head_stops_validators_that_are_restored_together_with_all_their_witnesses() {
    with_witnesses(async |cluster, clients, all| {
        let records = all.each_ref().map(|witness| witness.record.borrow().clone());
        let images = back_up(cluster, clients).await;
        let head = newest_head(&cluster.hosts[3]).await;
        for (witness, record) in all.iter().zip(records) {
            witness.record.replace(record);
            witness.journal.borrow_mut().clear();
        }
        restore(cluster, images);
        // The longest pause between a relay's calls.
        cluster.simulation.wait(Duration::from_secs(4)).await;
        for site in &cluster.hosts {
            testify(cluster, site, &key(RELAY), &head).await.unwrap();
        }
        assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
    });
}

#[test]
fn with_no_witnesses_a_power_cut_with_one_dead_heals_with_no_relay_and_no_operator() {
    without_witnesses(async |cluster, clients| {
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let survivors = &cluster.hosts[..3];
        cluster.hosts.iter().for_each(|site| site.machine.cut_power());
        survivors.iter().for_each(|site| site.machine.boot());
        assert_nothing_is_lost(cluster, clients, survivors).await;
    });
}

#[test]
fn an_opt_out_that_comes_back_with_old_files_dismisses_no_witness() {
    without_witnesses(async |cluster, clients| {
        let all = witnesses([0, 1, 2, 3]);
        let story = async {
            appoint(cluster, &cluster.hosts, &ids(&all)).await;
            cluster.hosts.iter().for_each(|site| site.name_witnesses(Witnesses::default()));
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
            assert_eq!(cluster.hosts[0].status().witnesses.len(), 4);
        };
        witnessed(cluster, &all, story).await;
    });
}

#[test]
fn with_no_witnesses_and_a_member_down_the_others_reboot_or_upgrade_one_at_a_time() {
    without_witnesses(async |cluster, clients| {
        let survivors = &cluster.hosts[..3];
        cluster.hosts[3].machine.kill();
        for site in survivors {
            site.machine.cut_power();
            site.machine.boot();
            assert_nothing_is_lost(cluster, clients, survivors).await;
        }
    });
}

#[test]
fn a_validator_that_cannot_read_what_it_was_shown_waits_for_every_member() {
    without_witnesses(async |cluster, clients| {
        let old_head = newest_head(&cluster.hosts[0]).await;
        let images = back_up(cluster, clients).await;
        let head = newest_head(&cluster.hosts[0]).await;
        let restored = &cluster.hosts[..3];
        let show = async |head| {
            cluster.simulation.wait(Duration::from_secs(2)).await;
            for site in restored {
                testify(cluster, site, &key(RELAY), head).await.unwrap();
            }
            cluster.simulation.wait(Duration::from_secs(2)).await;
        };
        cluster.hosts[3].machine.kill();
        restore(cluster, images.into_iter().take(3));
        show(&head).await;
        for site in restored {
            *site.unreadable.lock() = ("committee/remembered", usize::MAX);
        }
        restore(cluster, restored.iter().map(|site| site.machine.image()));
        show(&old_head).await;
        assert_wait(cluster, restored, Standing::AwaitingMembers).await;
    });
}

#[test]
fn a_file_that_names_former_witnesses_does_not_hold_up_the_return_from_a_power_cut() {
    for successors in [2..6, 0..0] {
        with_witnesses(async |cluster, clients, all| {
            appoint(cluster, &cluster.hosts[3..], &ids(&all[..4])).await;
            appoint(cluster, &cluster.hosts[..3], &ids(&all[successors.clone()])).await;
            all[..2].iter().for_each(|witness| witness.is_down.set(true));
            let head = newest_head(&cluster.hosts[0]).await;
            let awake = &cluster.hosts[1..];
            cluster.hosts.iter().for_each(|site| site.machine.cut_power());
            for site in awake {
                site.machine.boot();
                cluster.simulation.wait(Duration::from_secs(2)).await;
                testify(cluster, site, &key(RELAY), &head).await.unwrap();
            }
            assert_nothing_is_lost(cluster, clients, awake).await;
        });
    }
}
