//! What a validator deletes. The engine's own files have their test in the engine.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::Duration;

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::{Epoch, Query};
use tollgate_validator::History;
use tollgate_validator::wire::Batch;

use crate::clients::Clients;
use crate::cluster::{Cluster, Site};
use crate::{IN_CALM, soon};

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

/// Four validators, of which only the first has kept the rows of epoch 1. So many of its reads of them fail.
async fn archive_with_failed_reads(simulation: &Simulation, failures: usize) -> Cluster {
    let mut cluster = Cluster::new(simulation, 4);
    cluster.add(0, false);
    cluster.history =
        History { recent_epochs: NonZeroU64::MIN, max_bytes: 1, ..History::default() };
    (1..4).for_each(|number| cluster.add(number, false));
    simulation.wait(Duration::from_secs(60)).await;
    for site in &cluster.hosts[1..] {
        // It prunes as it starts.
        reboot(simulation, site).await;
        assert_eq!(rows(site).await, Err(RpcError::Pruned));
    }
    let archive = &cluster.hosts[0];
    *archive.unreadable.lock() = ("epochs/1", failures);
    assert_eq!(rows(archive).await, Err(RpcError::CatchingUp));
    simulation.expect("the repair", IN_CALM, || !archive.status().backfilling).await;
    cluster
}

async fn reboot(simulation: &Simulation, site: &Site) {
    site.machine.kill();
    site.machine.boot();
    simulation.wait(Duration::from_secs(10)).await;
}

async fn rows(site: &Site) -> Result<(), RpcError> {
    site.ask_together(vec![Request::Payouts(Epoch(1), 0)]).await.unwrap().remove(0).map(drop)
}

#[test]
fn one_failed_read_does_not_cost_the_only_rows_of_an_epoch() {
    Simulation::run(0, async |simulation| {
        let cluster = archive_with_failed_reads(&simulation, 1).await;
        assert_eq!(rows(&cluster.hosts[0]).await, Ok(()));
    });
}

#[test]
fn the_only_rows_of_an_epoch_come_back_once_their_file_can_be_read_again() {
    Simulation::run(0, async |simulation| {
        let cluster = archive_with_failed_reads(&simulation, usize::MAX).await;
        let archive = &cluster.hosts[0];
        archive.unreadable.lock().1 = 0;
        assert_eq!(rows(archive).await, Err(RpcError::Pruned));
        reboot(&simulation, archive).await;
        assert_eq!(rows(archive).await, Ok(()));
        assert_eq!(archive.machine.disk().read("epochs/1.damaged"), None);
    });
}

#[test]
fn an_archive_with_a_new_disk_is_backfilling_until_it_has_the_rows_of_one_that_was_away() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 7);
        (0..2).for_each(|number| cluster.add(number, false));
        cluster.history =
            History { recent_epochs: NonZeroU64::MIN, max_bytes: 1, ..History::default() };
        (2..7).for_each(|number| cluster.add(number, false));
        let [replaced, holder, others @ ..] = &cluster.hosts[..] else { unreachable!() };
        simulation.wait(Duration::from_secs(30)).await;
        for site in others {
            reboot(&simulation, site).await;
            assert_eq!(rows(site).await, Err(RpcError::Pruned));
        }
        holder.machine.kill();
        replaced.machine.restore(Default::default());
        replaced.machine.boot();
        simulation.wait(Duration::from_secs(100)).await;
        assert_eq!(replaced.status().problem, None);
        holder.machine.boot();
        simulation.expect("the backfill", IN_CALM, || !replaced.status().backfilling).await;
        assert_eq!(rows(replaced).await, Ok(()));
    });
}
