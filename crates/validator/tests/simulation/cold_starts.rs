//! Whom validators that all start afresh must hear before they vote.

use std::time::Duration;

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::Witnesses;
use tollgate_protocol::rpc::Request;
use tollgate_validator::Standing;

use crate::cluster::{Cluster, RELAY, Site, key};
use crate::restores::{
    assert_nothing_is_lost, assert_wait, back_up, call_after_a_start, customers, four_validators,
    newest_head, restore, resume_without_the_absent, testify, with_witnesses, without_witnesses,
};
use crate::witnesses::{ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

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
fn with_no_witnesses_old_disks_wait_for_the_relay_however_long_it_is_away() {
    without_witnesses(async |cluster, clients| {
        let images = back_up(cluster, clients).await;
        let head = newest_head(&cluster.hosts[3]).await;
        cluster.hosts[3].machine.kill();
        restore(cluster, images.into_iter().take(3));
        assert_wait(cluster, &cluster.hosts[..3], Standing::AwaitingBonded).await;
        cluster.hosts[3].machine.boot();
        cluster.simulation.wait(Duration::from_secs(2)).await;
        for site in &cluster.hosts[2..] {
            testify(cluster, site, &key(RELAY), &head).await.unwrap();
        }
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn with_no_witnesses_old_disks_wait_though_the_relay_has_seen_nothing_since_the_backup() {
    without_witnesses(async |cluster, clients| {
        let head = newest_head(&cluster.hosts[3]).await;
        let images = back_up(cluster, clients).await;
        cluster.hosts[3].machine.kill();
        restore(cluster, images.into_iter().take(3));
        cluster.simulation.wait(Duration::from_secs(2)).await;
        for site in &cluster.hosts[..3] {
            testify(cluster, site, &key(RELAY), &head).await.unwrap();
        }
        assert_wait(cluster, &cluster.hosts[..3], Standing::AwaitingMembers).await;
    });
}

#[test]
fn with_no_witnesses_a_clients_head_or_the_machines_memory_stops_a_restore_of_every_disk() {
    for is_rebooted in [true, false] {
        without_witnesses(async |cluster, clients| {
            let old_head = newest_head(&cluster.hosts[3]).await;
            let images = back_up(cluster, clients).await;
            let head = newest_head(&cluster.hosts[3]).await;
            restore(cluster, images);
            if !is_rebooted {
                cluster.hosts.iter().for_each(Site::restart_process);
            }
            cluster.simulation.wait(Duration::from_secs(2)).await;
            for site in &cluster.hosts {
                if is_rebooted {
                    site.ask(Request::Head(Some(head.clone().into()))).await.unwrap();
                }
                testify(cluster, site, &key(RELAY), &old_head).await.unwrap();
            }
            assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
        });
    }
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

/// To all three this looks like two reboots beside a member that is down.
#[test]
fn with_no_witnesses_two_old_disks_wait_beside_a_member_that_never_stopped_but_was_cut_off() {
    without_witnesses(async |cluster, clients| {
        let simulation = &cluster.simulation;
        let machines = simulation.machines();
        let head = newest_head(&cluster.hosts[2]).await;
        simulation.partition(&machines[2..3], &[0, 1, 3].map(|place| machines[place].clone()));
        let images = [0, 1].map(|place| machines[place].image());
        soon(simulation, "a payment", clients.pay()).await;
        machines[3].kill();
        restore(cluster, images);
        simulation.heal();
        call_after_a_start(cluster, &cluster.hosts[..2], &head).await;
        assert_wait(cluster, &cluster.hosts[..2], Standing::AwaitingMembers).await;
    });
}

#[test]
fn with_nobody_outside_to_ask_old_disks_wait_for_every_member() {
    Simulation::run(0, async |simulation| {
        let cluster = &four_validators(&simulation, Witnesses::default());
        simulation.wait(Duration::from_secs(12)).await;
        let images = Vec::from_iter(cluster.hosts[..3].iter().map(|site| site.machine.image()));
        simulation.wait(Duration::from_secs(12)).await;
        let last = cluster.hosts[3].status().height;
        cluster.hosts[3].machine.kill();
        restore(cluster, images);
        assert_wait(cluster, &cluster.hosts[..3], Standing::AwaitingMembers).await;
        cluster.hosts[3].machine.boot();
        let goes_on = || cluster.hosts.iter().all(|site| site.status().height > last + 10);
        simulation.expect("the log to go on", IN_CALM, goes_on).await;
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
            if successors.is_empty() {
                resume_without_the_absent(cluster, awake, &head).await;
            }
            assert_nothing_is_lost(cluster, clients, awake).await;
        });
    }
}
