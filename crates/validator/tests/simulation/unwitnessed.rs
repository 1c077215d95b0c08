//! A log whose witnesses are away stands still, and goes on when they are back.

use std::time::Duration;

use crate::restores::{assert_nothing_is_lost, with_witnesses};
use crate::witnesses::ids;

const HALT: Duration = Duration::from_secs(150);

#[test]
fn no_epoch_passes_while_operators_name_different_witnesses_however_often_they_try() {
    with_witnesses(async |cluster, clients, all| {
        let simulation = &cluster.simulation;
        all[..2].iter().for_each(|witness| witness.is_down.set(true));
        simulation.wait(Duration::from_secs(10)).await;
        let before = cluster.hosts[3].status();
        for _ in 0..3 {
            for (site, first) in cluster.hosts.iter().zip([2, 2, 3]) {
                site.name_witnesses(ids(&all[first..first + 4]));
            }
            simulation.wait(HALT).await;
        }
        let after = cluster.hosts[3].status();
        assert_eq!(after.epoch, before.epoch);
        assert!(after.height < before.height + 200, "{} blocks", after.height - before.height);
        cluster.hosts[2].name_witnesses(ids(&all[2..6]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

/// Each view has a file in the journal, which stays open until a block is final.
#[test]
fn no_view_passes_while_the_witnesses_are_away() {
    with_witnesses(async |cluster, clients, all| {
        all[..2].iter().for_each(|witness| witness.is_down.set(true));
        cluster.simulation.wait(Duration::from_secs(15)).await;
        let leader = cluster.hosts[0].status().leader;
        for _ in 0..HALT.as_secs() {
            cluster.simulation.wait(Duration::from_secs(1)).await;
            assert_eq!(cluster.hosts[0].status().leader, leader);
        }
        all[..2].iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}
