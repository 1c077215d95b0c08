//! Every validator is restored from a backup whose folders were copied at different times.

use std::time::Duration;

use tollgate_engine::simulation::{Image, Simulation};
use tollgate_ledger::{Block, Ledger};
use tollgate_protocol::{Epoch, Network, Params, Timestamp};
use tollgate_validator::Standing;

use super::{
    assert_nothing_is_lost, assert_wait, customers, four_validators, restore, with_witnesses,
};
use crate::clients::Clients;
use crate::cluster::{Cluster, Site};
use crate::witnesses::{ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

/// Stands for the engine's files among the names of the others.
const ENGINE: &str = "engine/";

fn newest_snapshot(site: &Site) -> Option<u64> {
    let height =
        |name: &String| name.strip_prefix("snapshots/")?.strip_suffix(".manifest")?.parse().ok();
    site.machine.disk().list().iter().filter_map(height).max()
}

async fn next_snapshot(cluster: &Cluster, sites: &[Site]) {
    let last = sites.iter().map(newest_snapshot).max().unwrap();
    let is_written = || sites.iter().all(|site| newest_snapshot(site) > last);
    cluster.simulation.expect("a snapshot", IN_CALM, is_written).await;
}

/// An image with the engine's files of `base`, and the files that `is_taken` of `other`. It stops the machine.
fn mix(site: &Site, base: Image, other: Image, is_taken: impl Fn(&str) -> bool) -> Image {
    site.machine.restore(other);
    let from = site.machine.disk();
    site.machine.restore(base);
    let to = site.machine.disk();
    to.list().iter().filter(|name| is_taken(name)).for_each(|name| to.remove(name));
    for name in from.list().iter().filter(|name| is_taken(name)) {
        to.write(name, from.read(name).unwrap());
    }
    site.machine.image()
}

/// What `is_early` is copied so many snapshots before the rest, and a note is spent in between.
async fn restore_torn_backups(
    cluster: &Cluster,
    clients: &Clients<'_>,
    snapshots: usize,
    is_early: fn(&str) -> bool,
) {
    let images = || Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
    next_snapshot(cluster, &cluster.hosts).await;
    let early = images();
    soon(&cluster.simulation, "a second channel", clients.open_channel()).await;
    for _ in 0..snapshots {
        next_snapshot(cluster, &cluster.hosts).await;
    }
    let late = images();
    assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    let tear = |(site, (early, late))| match is_early(ENGINE) {
        true => mix(site, early, late, |name| !is_early(name)),
        false => mix(site, late, early, is_early),
    };
    let torn = Vec::from_iter(cluster.hosts.iter().zip(early.into_iter().zip(late)).map(tear));
    restore(cluster, torn);
}

fn assert_heals(snapshots: usize, is_early: fn(&str) -> bool) {
    with_witnesses(async |cluster, clients, _| {
        restore_torn_backups(cluster, clients, snapshots, is_early).await;
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        soon(&cluster.simulation, "a note to be spent", clients.open_channel()).await;
    });
}

#[test]
fn an_epoch_that_settled_while_the_backups_were_made_is_not_lost() {
    assert_heals(1, |name| name.starts_with("epochs/"));
}

#[test]
fn backups_whose_logs_end_before_their_newest_snapshot_heal() {
    assert_heals(1, |name| name <= ENGINE);
}

#[test]
fn backups_that_lack_their_newest_snapshots_nullifiers_heal() {
    assert_heals(1, |name| name.starts_with("notes/"));
}

#[test]
fn backups_whose_snapshots_were_copied_last_heal() {
    assert_heals(1, |name| !name.starts_with("snapshots/"));
}

#[test]
fn backups_whose_snapshots_were_copied_first_heal() {
    assert_heals(1, |name| name.starts_with("snapshots/"));
}

#[test]
fn no_epoch_is_lost_from_backups_that_took_two_snapshots_to_make() {
    assert_heals(2, |name| name.starts_with("epochs/"));
}

#[test]
fn backups_whose_notes_were_copied_two_snapshots_early_heal() {
    assert_heals(2, |name| name.starts_with("notes/"));
}

#[test]
fn backups_whose_snapshots_are_older_than_their_oldest_blocks_heal() {
    assert_heals(8, |name| name.starts_with("snapshots/"));
}

#[test]
fn backups_whose_epochs_are_older_than_their_oldest_blocks_heal() {
    assert_heals(8, |name| name.starts_with("epochs/"));
}

#[test]
fn torn_backups_that_witnesses_cannot_mend_halt_and_say_so_until_the_files_are_found() {
    with_witnesses(async |cluster, clients, all| {
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        // Until the first blocks are pruned, and both snapshots are past epoch 1.
        let has_first =
            |site: &Site| tollgate_engine::stored_blocks(&site.machine.disk()).contains(&1);
        while cluster.hosts.iter().any(has_first) {
            next_snapshot(cluster, &cluster.hosts).await;
        }
        cluster.hosts.iter().for_each(|site| site.machine.kill());
        let found = cluster.hosts[0].machine.disk().read("epochs/1").unwrap();
        for witness in &all[..4] {
            witness.journal.borrow_mut().drain(..10);
        }
        for site in &cluster.hosts {
            site.machine.disk().remove("epochs/1");
            site.machine.boot();
        }
        cluster.simulation.wait(Duration::from_secs(10)).await;
        assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
        let problem = cluster.hosts[0].status().problem.unwrap();
        assert!(problem.contains("nor a witness gives back block 1:"), "{problem}");

        let finder = &cluster.hosts[0].machine;
        finder.kill();
        finder.disk().write("epochs/1", found);
        finder.boot();
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn one_disk_that_still_has_the_first_blocks_mends_torn_backups_that_witnesses_cannot() {
    with_witnesses(async |cluster, clients, all| {
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let has_first =
            |site: &Site| tollgate_engine::stored_blocks(&site.machine.disk()).contains(&1);
        let keeper = &cluster.hosts[3];
        let mut unpruned = keeper.machine.image();
        while cluster.hosts.iter().any(has_first) {
            if has_first(keeper) {
                unpruned = keeper.machine.image();
            }
            cluster.simulation.wait(Duration::from_millis(100)).await;
        }
        cluster.hosts.iter().for_each(|site| site.machine.kill());
        cluster.simulation.excuse(keeper.machine.id());
        keeper.machine.restore(unpruned);
        for witness in &all[..4] {
            witness.journal.borrow_mut().drain(..10);
        }
        for site in &cluster.hosts {
            site.machine.disk().remove("epochs/1");
            site.machine.boot();
        }
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn validators_that_are_killed_again_and_again_as_they_replay_torn_backups_lose_nothing() {
    with_witnesses(async |cluster, clients, _| {
        restore_torn_backups(cluster, clients, 1, |name| !name.starts_with("snapshots/")).await;
        for life_ms in (100..6_000).step_by(350) {
            cluster.simulation.wait(Duration::from_millis(life_ms)).await;
            cluster.hosts.iter().for_each(Site::restart_process);
        }
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_validator_that_has_jumped_to_a_peers_snapshot_does_not_go_back_across_the_gap() {
    with_witnesses(async |cluster, clients, _| {
        let (away, others) = cluster.hosts.split_first().unwrap();
        next_snapshot(cluster, &cluster.hosts).await;
        away.machine.kill();
        let own_files = away.machine.disk().list();
        for _ in 0..8 {
            next_snapshot(cluster, others).await;
        }
        away.machine.boot();
        cluster.simulation.expect("it to catch up", IN_CALM, || away.machine.is_well()).await;
        away.machine.kill();
        let disk = away.machine.disk();
        for name in disk.list() {
            if name.starts_with("epochs/") && !own_files.contains(&name) {
                disk.remove(&name);
            }
        }
        away.machine.boot();
        assert_eq!(Some(away.status().height), newest_snapshot(away));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn backups_whose_logs_end_before_the_first_snapshot_heal() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let cluster = four_validators(&simulation, ids(&all));
        let story = async {
            let images = || Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
            let early = images();
            next_snapshot(&cluster, &cluster.hosts).await;
            let late = images();
            let first = newest_snapshot(&cluster.hosts[0]).unwrap();
            let clients = customers(&cluster).await;
            let pairs = cluster.hosts.iter().zip(early.into_iter().zip(late));
            let torn = pairs.map(|(site, (early, late))| mix(site, early, late, |_| true));
            restore(&cluster, Vec::from_iter(torn));
            simulation.wait(IN_CALM).await;
            assert!(cluster.hosts[0].status().height > first, "stuck at the first snapshot");
            assert_nothing_is_lost(&cluster, &clients, &cluster.hosts).await;
        };
        witnessed(&cluster, &all, story).await;
    });
}

/// As a restart inherits it from a log that ended after the epoch's snapshot.
fn ledger_late_in_its_epoch(network: &Network) -> Ledger {
    let mut ledger = Ledger::new(network);
    for height in 0..4 {
        // Ahead of the simulation's clocks, so that no outage postpones the epoch's end.
        let time = Timestamp((1 << 42) + height * network.params().epoch_ms / 5);
        ledger.execute(&Block { height, time, drained: true, transactions: &[] });
    }
    ledger.into_new_log()
}

#[test]
fn an_epoch_that_settled_before_a_logs_first_snapshot_is_not_lost() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        // Shorter epochs do not each have a snapshot.
        let mut cluster = Cluster::with(&simulation, 4, Params::for_epoch_ms(10_000), 24);
        cluster.witnesses = ids(&all);
        cluster.genesis = ledger_late_in_its_epoch;
        (0..4).for_each(|number| cluster.add(number, false));
        let story = async {
            let images = || Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
            let early = images();
            next_snapshot(&cluster, &cluster.hosts).await;
            let file = |site: &Site| site.machine.disk().read("epochs/0");
            let settled = file(&cluster.hosts[0]).expect("it precedes the snapshot");
            let is_early = |name: &str| name.starts_with("epochs/");
            let pairs = cluster.hosts.iter().zip(early.into_iter().zip(images()));
            let torn = pairs.map(|(site, (early, late))| mix(site, late, early, is_early));
            restore(&cluster, Vec::from_iter(torn));
            let goes_on = |site: &Site| site.status().settled_epoch > Some(Epoch(1));
            simulation.expect("later epochs", IN_CALM, || cluster.hosts.iter().all(goes_on)).await;
            for site in &cluster.hosts {
                assert_eq!(file(site).as_ref(), Some(&settled), "a settled epoch was lost");
            }
        };
        witnessed(&cluster, &all, story).await;
    });
}
