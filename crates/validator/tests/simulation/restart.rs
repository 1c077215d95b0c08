//! A new log that goes on from an earlier one's ledger.

use std::time::Duration;

use bytes::Bytes;
use tollgate_engine::simulation::{Disk, Simulation};
use tollgate_ledger::{Block, Ledger};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{Digest, Epoch, Network, Predecessor, Timestamp};

use crate::IN_CALM;
use crate::cluster::{Cluster, Site};

/// In the year 2109, far ahead of the simulation's clocks.
const AHEAD: Timestamp = Timestamp(1 << 42);

fn ledger_that_is_ahead(network: &Network) -> Ledger {
    let mut ledger = Ledger::new(network);
    // An inherited ledger has a time, at height 0.
    ledger.execute(&Block { height: 0, time: AHEAD, drained: true, transactions: &[] });
    ledger
}

#[test]
fn a_ledger_that_is_ahead_of_its_new_founders_clocks_settles_epochs_and_every_founder_leads() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.genesis = ledger_that_is_ahead;
        for number in 0..4 {
            cluster.add(number, false);
            simulation.wait(Duration::from_secs(20)).await;
        }
        let status = || cluster.hosts[0].status();
        let has_settled = || status().settled_epoch >= Some(Epoch(2));
        simulation.expect("epochs to settle", IN_CALM, has_settled).await;

        // A founder that had counted from its own start would be ahead, and its turns would time out.
        let began = simulation.host().uptime();
        let before = status();
        while simulation.host().uptime() < began + Duration::from_secs(20) {
            let height = status().height;
            let has_moved = || status().height > height;
            simulation.expect("the next block", Duration::from_secs(1), has_moved).await;
        }
        let passed_ms = status().time_ms.ms_since(before.time_ms);
        assert!((19_000..22_000).contains(&passed_ms), "{passed_ms} ms in 20 s");
    });
}

const INHERITED: u64 = 4;

/// Four validators whose genesis calls their first epochs inherited.
fn inheriting(simulation: &Simulation) -> Cluster {
    let mut cluster = Cluster::new(simulation, 4);
    let mut genesis = cluster.network.genesis().clone();
    genesis.predecessors.push(Predecessor {
        genesis: genesis.hash(),
        key: genesis.key,
        unsettled: Epoch(INHERITED),
        undrawn: Epoch(INHERITED),
        handover: Digest::ZERO,
    });
    genesis.snapshot = Some(Digest::ZERO);
    cluster.network = Network::new(genesis).unwrap();
    (0..4).for_each(|number| cluster.add(number, false));
    cluster
}

/// The same, once they have run for a minute.
async fn with_inherited_epochs(simulation: &Simulation) -> Cluster {
    let cluster = inheriting(simulation);
    simulation.wait(Duration::from_secs(60)).await;
    cluster
}

/// The roots of the inherited epochs, as far as it shows them.
async fn roots(site: &Site) -> Vec<Option<Digest>> {
    let requests = (0..INHERITED).map(|epoch| Request::Epoch(Epoch(epoch))).collect();
    let root = |reply| match reply {
        Ok(Response::Epoch(summary)) => Some(summary.unverified().root()),
        _ => None,
    };
    site.ask_together(requests).await.unwrap().into_iter().map(root).collect()
}

fn name(epoch: u64) -> String {
    format!("epochs/{epoch}")
}

fn files_of_a_fork() -> Vec<Bytes> {
    let (fork, _) = Simulation::run(0, async |simulation| {
        // The same keys settle epochs with other times.
        simulation.wait(Duration::from_secs(1)).await;
        let disk = with_inherited_epochs(&simulation).await.hosts[0].machine.disk();
        Vec::from_iter((0..INHERITED).map(|epoch| disk.read(&name(epoch)).unwrap()))
    });
    fork
}

/// Reboots so many validators, the first with a fork's files, and the rest after `harm`, which is given their places.
/// All must have the real epochs `within_s`.
fn shows_only_real_epochs(rebooted: usize, within_s: u64, harm: fn(usize, &Disk, &[Bytes])) {
    let fork = files_of_a_fork();
    Simulation::run(0, async |simulation| {
        let cluster = with_inherited_epochs(&simulation).await;
        let real = roots(&cluster.hosts[3]).await;
        assert!(real.iter().all(Option::is_some));

        for (place, site) in cluster.hosts.iter().enumerate().take(rebooted) {
            site.machine.kill();
            match place {
                0 => replace_files(&site.machine.disk(), &fork),
                _ => harm(place, &site.machine.disk(), &fork),
            }
            site.machine.boot();
        }
        for _ in 0..within_s * 20 {
            simulation.wait(Duration::from_millis(50)).await;
            for site in &cluster.hosts {
                let shown = roots(site).await;
                let is_real = shown.iter().zip(&real).all(|(it, real)| it.is_none() || it == real);
                assert!(is_real, "a fork's epoch was shown");
            }
        }
        for site in &cluster.hosts {
            assert_eq!(roots(site).await, real);
            assert!(!site.status().backfilling);
        }
        assert_eq!(cluster.hosts[0].machine.disk().read("epochs/0.forked").as_ref(), fork.first());
    });
}

fn replace_files(disk: &Disk, files: &[Bytes]) {
    disk.remove("epochs/summaries");
    (0..INHERITED).for_each(|epoch| disk.remove(&name(epoch)));
    (0..).zip(files).for_each(|(epoch, file)| disk.write(&name(epoch), file.clone()));
}

#[test]
fn a_forks_inherited_epochs_are_never_shown_and_give_way_to_the_ledgers_own() {
    shows_only_real_epochs(3, 20, |place, disk, fork| match place {
        1 => replace_files(disk, &fork[..fork.len() - 1]),
        2 => replace_files(disk, &[]),
        _ => {}
    });
}

#[test]
fn an_inherited_epoch_with_damaged_rows_is_not_repaired_from_a_fork() {
    shows_only_real_epochs(4, 30, |place, disk, _| {
        let mut file = disk.read(&name(0)).unwrap().to_vec();
        *file.last_mut().unwrap() ^= 1;
        disk.write(&name(0), file.into());
        // This one finds the damage before the chain has got there.
        if place == 1 {
            disk.remove(&name(1));
        }
    });
}

#[test]
fn the_only_true_summary_is_not_overwritten_while_a_later_epoch_is_in_doubt() {
    shows_only_real_epochs(4, 30, |place, disk, fork| {
        if place < 3 {
            return replace_files(disk, fork);
        }
        // It finds the damage before the chain has got there.
        disk.remove(&name(INHERITED + 1));
        for epoch in [0, 1] {
            let mut file = disk.read(&name(epoch)).unwrap().to_vec();
            *file.last_mut().unwrap() ^= 1;
            disk.write(&name(epoch), file.into());
        }
    });
}

/// As when it could not be read at a start, and peers had only the real summary.
#[test]
fn a_forks_file_that_was_set_aside_as_damaged_is_not_put_back() {
    shows_only_real_epochs(2, 20, |_, disk, fork| disk.write("epochs/0.damaged", fork[0].clone()));
}

/// It has no snapshot yet, so it settles epoch 0 again, as a founder does an epoch that the handover carries.
#[test]
fn a_forks_file_gives_way_to_an_inherited_epoch_that_is_settled_again() {
    let fork = files_of_a_fork();
    Simulation::run(0, async |simulation| {
        let cluster = inheriting(&simulation);
        let machine = &cluster.hosts[0].machine;
        simulation.expect("a file", IN_CALM, || machine.disk().read(&name(0)).is_some()).await;
        machine.kill();
        replace_files(&machine.disk(), &fork[..1]);
        machine.boot();
        simulation.wait(Duration::from_secs(60)).await;
        let real = roots(&cluster.hosts[3]).await;
        assert!(real.iter().all(Option::is_some));
        assert_eq!(roots(&cluster.hosts[0]).await, real);
        assert_eq!(machine.disk().read("epochs/0.forked").as_ref(), fork.first());
    });
}

#[test]
fn the_draw_of_a_lost_epoch_is_said_to_be_pruned() {
    Simulation::run(0, async |simulation| {
        let cluster = with_inherited_epochs(&simulation).await;
        for site in &cluster.hosts {
            site.machine.kill();
            site.machine.disk().remove("epochs/1");
            site.machine.boot();
        }
        simulation.wait(Duration::from_secs(30)).await;
        let asked = cluster.hosts[0].ask_together(vec![Request::Draw(Epoch(1), None)]).await;
        assert_eq!(asked.unwrap().remove(0).err(), Some(RpcError::Pruned));
    });
}

#[test]
fn a_lost_summary_holds_nothing_up_and_reaches_everyone_once_a_part_of_its_file_is_found() {
    Simulation::run(0, async |simulation| {
        let cluster = with_inherited_epochs(&simulation).await;
        let real = roots(&cluster.hosts[0]).await;
        let file = cluster.hosts[0].machine.disk().read(&name(1)).unwrap();
        for site in &cluster.hosts {
            site.machine.kill();
            site.machine.disk().remove(&name(1));
            site.machine.disk().remove("epochs/summaries");
            site.machine.boot();
        }
        simulation.wait(Duration::from_secs(10)).await;
        for site in &cluster.hosts {
            assert_eq!(roots(site).await, [real[0], None, real[2], real[3]]);
            assert!(site.status().caught_up && !site.status().backfilling);
        }
        cluster.hosts[0].machine.disk().write(&name(1), file.slice(..file.len() - 1));
        simulation.wait(Duration::from_secs(45)).await;
        for site in &cluster.hosts {
            assert_eq!(roots(site).await, real);
        }
    });
}
