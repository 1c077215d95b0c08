//! What a validator deletes. The engine's own files have their test in the engine.

use std::collections::BTreeSet;

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::Query;
use tollgate_validator::wire::Batch;

use crate::clients::Clients;
use crate::cluster::Cluster;
use crate::soon;

#[test]
fn old_batches_and_snapshots_leave_the_disk() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        for number in 0..4 {
            cluster.add(number, false);
        }
        let clients = Clients::new(&cluster);
        let site = &cluster.hosts[0];
        let files_in = |folder: &str| {
            let files = site.machine.disk().list().into_iter();
            files.filter(|name| name.starts_with(folder)).collect::<BTreeSet<_>>()
        };
        // Reads keep batches and blocks coming.
        let run_until = async |is_done: &dyn Fn() -> bool| {
            while !is_done() {
                soon(&simulation, "a read", clients.query(Query::Accounts(Vec::new()))).await;
                assert!(simulation.host().uptime().as_secs() < 3_600, "epochs have stopped");
                let files = files_in("snapshots/");
                let snapshots: BTreeSet<_> =
                    files.iter().map(|name| name.split('.').next()).collect();
                assert!(snapshots.len() <= 3, "two are kept while a third is written: {files:?}");
            }
        };
        let run_for_epochs = async |epochs| {
            let last = site.status().settled_epoch.unwrap_or_default().plus(epochs);
            run_until(&|| site.status().settled_epoch >= Some(last)).await;
        };

        run_for_epochs(1).await;
        let early = [files_in("batches/"), files_in("snapshots/")];
        assert!(early.iter().all(|files| !files.is_empty()), "{early:?}");
        // The newest of those segments takes batches until the log is first pruned, at the second snapshot.
        run_for_epochs(2).await;
        let expired = site.status().height + Batch::LIFE_BLOCKS;
        run_until(&|| site.status().height > expired).await;
        // There is a snapshot in every second epoch, and the log is pruned behind the older of two.
        run_for_epochs(5).await;
        let left = files_in("");
        assert!(early.iter().all(|files| files.is_disjoint(&left)), "{early:?} of {left:?}");
    });
}
