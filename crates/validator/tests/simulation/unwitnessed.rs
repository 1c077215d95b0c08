//! A log whose witnesses are away stands still, and goes on when they are back.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_engine::simulation::Simulation;
use tollgate_engine::{Application, Block, Subject};
use tollgate_ledger::Ledger;
use tollgate_protocol::{Era, Genesis, Network, Version};
use tollgate_validator::Versions;

use crate::cluster::Cluster;
use crate::restores::{assert_nothing_is_lost, customers, with_witnesses};
use crate::witnesses::{ids, witnessed, witnesses};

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

/// Never holds the time, as before version 3.
struct Unheld(Arc<dyn Application>);

#[async_trait]
impl Application for Unheld {
    fn propose(&self, ancestors: &[Block]) -> Bytes {
        self.0.propose(ancestors)
    }

    fn may_vote(&self) -> bool {
        self.0.may_vote()
    }

    async fn verify(&self, block: &Block) -> bool {
        self.0.verify(block).await
    }

    async fn endorse(&self, subject: &Subject, evidence: &[u8]) -> bool {
        self.0.endorse(subject, evidence).await
    }

    async fn complete_era(&self, draft: Era) -> Era {
        self.0.complete_era(draft).await
    }
}

fn of_version_2(network: &Network) -> Ledger {
    let genesis = Genesis { version: Version::FIRST, ..network.genesis().clone() };
    let mut bytes = Vec::new();
    Ledger::new(&Network::new(genesis).unwrap()).snapshot().write(&mut bytes).unwrap();
    Ledger::restore(network, &*bytes).unwrap().0
}

#[test]
fn lost_witnesses_are_replaced_while_only_half_of_the_validators_are_upgraded() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3, 4, 5]);
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.witnesses = ids(&all[..4]);
        cluster.genesis = of_version_2;
        for number in 0..4 {
            if number == 2 {
                cluster.wrapper = Some(Arc::new(|upgraded| Arc::new(Unheld(upgraded))));
            }
            cluster.add(number, false);
            cluster.hosts[number]
                .install(Versions { wanted: Version::FIRST, ..Versions::default() });
        }
        witnessed(&cluster, &all, async {
            let clients = customers(&cluster).await;
            all[..2].iter().for_each(|witness| witness.is_down.set(true));
            for site in &cluster.hosts {
                simulation.wait(Duration::from_secs(20)).await;
                site.name_witnesses(ids(&all[2..]));
            }
            assert_nothing_is_lost(&cluster, &clients, &cluster.hosts).await;
            assert_eq!(cluster.hosts[0].status().version, Version::FIRST);
        })
        .await;
    });
}
