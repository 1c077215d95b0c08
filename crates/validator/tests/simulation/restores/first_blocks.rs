//! Every validator is restored from before a log's first block, as it is from any backup that predates a restart.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tollgate_directory::DirectorySecret;
use tollgate_engine::Subject;
use tollgate_engine::simulation::Simulation;
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::{Digest, ValidatorId};

use super::{assert_nothing_is_lost, customers, restore};
use crate::IN_CALM;
use crate::cluster::Cluster;
use crate::witnesses::{ids, witnessed, witnesses};

/// Drops the parts of one threshold signature, while it is on.
struct PartFilter {
    subject: Digest,
    is_on: AtomicBool,
}

impl Interceptor for PartFilter {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let is_part = topic == Topic::Signing && body.windows(32).any(|id| id == self.subject.0);
        if !(is_part && self.is_on.load(Relaxed)) {
            wire.send(topic, to, body);
        }
    }
}

#[test]
fn witnesses_give_back_the_blocks_that_came_before_the_key_to_their_copies() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster = Cluster::new(&simulation, 4);
        let secret = Subject::of(cluster.network.id(), &DirectorySecret);
        let subject = Digest::of("tollgate/subject/1", &secret);
        let filter = Arc::new(PartFilter { subject, is_on: true.into() });
        cluster.interceptor = Some(filter.clone());
        cluster.witnesses = ids(&all);
        (0..4).for_each(|number| cluster.add(number, false));
        let empty = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        let story = async {
            let has_blocks = || cluster.hosts.iter().all(|site| site.status().height >= 8);
            simulation.expect("the first blocks", IN_CALM, has_blocks).await;
            for site in &cluster.hosts {
                assert!(site.machine.disk().read("secrets/directory").is_none());
            }
            filter.is_on.store(false, Relaxed);
            let clients = customers(&cluster).await;
            assert_nothing_is_lost(&cluster, &clients, &cluster.hosts).await;
            filter.is_on.store(true, Relaxed);
            restore(&cluster, empty);
            simulation.wait(Duration::from_secs(60)).await;
            let problem = cluster.hosts[0].status().problem.unwrap();
            assert!(problem.contains("cannot decrypt the witnesses' copies"), "{problem}");
            filter.is_on.store(false, Relaxed);
            simulation.wait(Duration::from_secs(60)).await;
            assert_nothing_is_lost(&cluster, &clients, &cluster.hosts).await;
        };
        witnessed(&cluster, &all, story).await;
    });
}
