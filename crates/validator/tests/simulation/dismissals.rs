//! Witnesses that have been dismissed: what they say to old disks, and how they serve again.

use std::time::Duration;

use tollgate_engine::simulation::Image;
use tollgate_protocol::Witnesses;
use tollgate_validator::Standing;

use crate::cluster::{Cluster, Site};
use crate::cold_starts::appoint;
use crate::operators::{assert_halt, take_the_way_out};
use crate::restores::{
    assert_nothing_is_lost, back_up, call_until_they_vote, restore, with_witnesses,
};
use crate::witnesses::{Witness, ids};

/// Restores three validators, which name the first witnesses, while the fourth and the later witnesses are down.
async fn assert_old_disks_stay_silent(cluster: &Cluster, all: &[Witness; 8], images: Vec<Image>) {
    let (restored, [fourth]) = cluster.hosts.split_at(3) else { unreachable!() };
    fourth.machine.kill();
    all[4..].iter().for_each(|witness| witness.is_down.set(true));
    restored.iter().for_each(|site| site.name_witnesses(ids(&all[..4])));
    restore(cluster, images.into_iter().take(3));
    // Witnesses give blocks back once an absent member has had 10 minutes.
    cluster.simulation.wait(Duration::from_secs(720)).await;
    assert!(restored.iter().all(|site| !site.status().voting), "an old disk is voting");
}

#[test]
fn dismissed_witnesses_do_not_vouch_for_disks_from_before_their_dismissal() {
    for successors in [0..0, 4..8] {
        with_witnesses(async |cluster, clients, all| {
            let images = back_up(cluster, clients).await;
            appoint(cluster, &cluster.hosts, &ids(&all[successors])).await;
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;

            assert_old_disks_stay_silent(cluster, all, images).await;

            cluster.hosts[3].machine.boot();
            all[4..].iter().for_each(|witness| witness.is_down.set(false));
            call_until_they_vote(cluster, &cluster.hosts).await;
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        });
    }
}

#[test]
fn witnesses_released_before_their_successors_cosigned_vouch_for_no_old_disk() {
    with_witnesses(async |cluster, clients, all| {
        let images = back_up(cluster, clients).await;
        all[4..].iter().for_each(|witness| witness.is_down.set(true));
        appoint(cluster, &cluster.hosts[..3], &ids(&all[4..8])).await;
        cluster.simulation.wait(Duration::from_secs(6)).await;
        all[4..].iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;

        assert_old_disks_stay_silent(cluster, all, images).await;
    });
}

#[test]
fn dismissed_witnesses_cosign_when_they_are_appointed_again_even_if_they_were_away() {
    for were_away in [false, true] {
        with_witnesses(async |cluster, clients, all| {
            all.iter().for_each(|witness| witness.is_down.set(were_away));
            for site in &cluster.hosts {
                site.name_witnesses(Witnesses::default());
                cluster.simulation.wait(Duration::from_secs(20)).await;
            }
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
            appoint(cluster, &cluster.hosts[..3], &ids(&all[..4])).await;
            all.iter().for_each(|witness| witness.is_down.set(false));
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        });
    }
}

#[test]
fn a_witness_that_was_away_while_the_list_changed_cosigns_again() {
    with_witnesses(async |cluster, clients, all| {
        let simulation = &cluster.simulation;
        all[2].is_down.set(true);
        simulation.wait(Duration::from_secs(25)).await;
        for site in &cluster.hosts {
            site.name_witnesses(ids(&all[..3]));
            simulation.wait(Duration::from_secs(10)).await;
        }
        assert_ne!(cluster.hosts[0].status().standing, Standing::Voting);
        all[3].is_down.set(true);
        all[2].is_down.set(false);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn nothing_is_lost_though_one_of_two_witnesses_kept_from_the_backups_list_is_down() {
    with_witnesses(async |cluster, clients, all| {
        let images = back_up(cluster, clients).await;
        appoint(cluster, &cluster.hosts, &ids(&all[2..6])).await;
        all[..2].iter().for_each(|witness| witness.is_down.set(true));
        all[4..].iter().for_each(|witness| witness.journal.borrow_mut().clear());
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        all[2].is_down.set(true);
        restore(cluster, images);
        assert_halt(cluster, &cluster.hosts).await;
        take_the_way_out(cluster, &cluster.hosts, None, (&all[3..6], &all[3..7]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn the_one_witness_that_is_left_of_a_backups_list_gives_its_blocks_back() {
    with_witnesses(async |cluster, clients, all| {
        let images = back_up(cluster, clients).await;
        appoint(cluster, &cluster.hosts, &ids(&all[3..7])).await;
        all[..3].iter().for_each(|witness| witness.is_down.set(true));
        // On a busy log, newcomers are sent nothing that is so old.
        all[4..].iter().for_each(|witness| witness.journal.borrow_mut().clear());
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        cluster.hosts.iter().for_each(Site::restore_configuration);
        restore(cluster, images);
        assert_halt(cluster, &cluster.hosts).await;
        take_the_way_out(cluster, &cluster.hosts, None, (&all[3..7], &all[3..7]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_restore_heals_after_operators_have_gone_back_from_witnesses_that_never_came_up() {
    restore_after_a_list_is_reverted(4..8, async |cluster, _, height| {
        let have_healed = || cluster.hosts.iter().all(|site| site.status().height >= height);
        cluster.simulation.expect("every block", 2 * crate::IN_CALM, have_healed).await;
        call_until_they_vote(cluster, &cluster.hosts).await;
    });
}

#[test]
fn an_export_gets_blocks_from_witnesses_that_neither_the_backup_nor_the_newest_head_names() {
    restore_after_a_list_is_reverted(0..4, async |cluster, all, _| {
        assert_halt(cluster, &cluster.hosts).await;
        take_the_way_out(cluster, &cluster.hosts, None, (all, &all[..4]));
    });
}

/// The first four witnesses are replaced and appointed again. Those that are `away` miss the first change. After
/// the restore, `recover` is given the last height that was cosigned.
fn restore_after_a_list_is_reverted(
    away: std::ops::Range<usize>,
    recover: impl AsyncFnOnce(&Cluster, &[Witness], u64),
) {
    with_witnesses(async |cluster, clients, all| {
        let images = back_up(cluster, clients).await;
        all[away].iter().for_each(|witness| witness.is_down.set(true));
        for list in [&all[4..], &all[..4]] {
            for site in &cluster.hosts {
                site.name_witnesses(ids(list));
                cluster.simulation.wait(Duration::from_secs(20)).await;
            }
            assert!(
                cluster.hosts[0].status().witnesses.iter().map(|it| it.id).eq(ids(list).iter())
            );
            all[..4].iter().for_each(|witness| witness.is_down.set(false));
        }
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let height = cluster.hosts[0].status().cosigned_height;
        restore(cluster, images);
        recover(cluster, all, height).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}
