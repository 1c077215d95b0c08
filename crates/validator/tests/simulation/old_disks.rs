//! A quorum comes back with old disks, beside one member whose disk is current. See
//! journal/bugs/bug-n81-founders-begin-a-second-log.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tollgate_engine::simulation::{Disk, Image, Simulation};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Epoch, ValidatorId};
use tollgate_validator::wire::{Fetch, PeerMessage};

use crate::IN_CALM;
use crate::cluster::{Cluster, Site};

/// While it is set, no snapshot's content is sent, as if that were very large.
#[derive(Default)]
struct SlowSnapshots(AtomicBool);

impl Interceptor for SlowSnapshots {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let is_for_content = topic == Topic::Application
            && matches!(
                PeerMessage::decode(&body),
                Ok(PeerMessage::Ask(_, Fetch::Snapshot { .. }))
            );
        if !(is_for_content && self.0.load(Relaxed)) {
            wire.send(topic, to, body);
        }
    }
}

/// A member that has the others' votes would show them that they are old. One that joined after they left has none.
struct NoWitness;

impl Interceptor for NoWitness {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        wire.send(topic, to, body);
    }

    fn incoming(&self, topic: Topic, _: ValidatorId, _: &Bytes) -> bool {
        topic != Topic::Votes
    }
}

#[test]
fn old_disks_do_not_vote_while_they_fetch_the_snapshot_of_the_one_member_that_is_ahead() {
    Simulation::run(0, async |simulation| {
        let slow = Arc::new(SlowSnapshots::default());
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.interceptor = Some(slow.clone());
        (0..3).for_each(|number| cluster.add(number, false));
        cluster.interceptor = Some(Arc::new(NoWitness));
        cluster.add(3, false);
        let (restored, [current]) = cluster.hosts.split_at(3) else { unreachable!() };
        simulation.wait(Duration::from_secs(10)).await;
        let images = Vec::from_iter(restored.iter().map(|site| site.machine.image()));
        // There is a snapshot every 10 s, and the log is pruned behind the older of two.
        simulation.wait(Duration::from_secs(60)).await;
        let height = current.status().height;

        slow.0.store(true, Relaxed);
        current.machine.kill();
        for (site, image) in restored.iter().zip(images) {
            site.machine.restore(image);
        }
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        for _ in 0..600 {
            simulation.wait(Duration::from_millis(100)).await;
            assert!(restored.iter().all(|site| !site.status().voting), "old disks are voting");
        }
        slow.0.store(false, Relaxed);
        let is_on = || cluster.hosts.iter().all(|site| site.status().height > height + 10);
        simulation.expect("the log to go on", IN_CALM, is_on).await;
    });
}

/// See journal/bugs/bug-n148-fork-adopted.md.
#[test]
fn the_one_member_with_the_real_log_keeps_it_when_a_fork_overtakes_it() {
    undo_a_fork(None);
}

#[test]
fn the_real_log_goes_on_once_the_members_that_forked_are_emptied() {
    undo_a_fork(Some(10));
}

/// Three members are cut off with old disks, and overtake the fourth. Returns the height of its log.
async fn fork(simulation: &Simulation, cluster: &Cluster) -> u64 {
    let machines = simulation.machines();
    let (restored, _) = machines.split_at(3);
    let current = &cluster.hosts[3];
    simulation.wait(Duration::from_secs(10)).await;
    let images = Vec::from_iter(restored.iter().map(|machine| machine.image()));
    simulation.wait(Duration::from_secs(30)).await;

    simulation.partition(restored, &machines[3..]);
    for (machine, image) in restored.iter().zip(images) {
        simulation.excuse(machine.id());
        machine.restore(image);
        machine.boot();
    }
    simulation.wait(Duration::from_secs(100)).await;
    let height = current.status().height;
    assert!(cluster.hosts[0].status().height > height + 100, "there is no fork to test with");
    height
}

/// Three members fork and are then emptied. They fetch the real log, and add so many blocks to it.
fn undo_a_fork(new_blocks: Option<u64>) {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        (0..4).for_each(|number| cluster.add(number, false));
        let machines = simulation.machines();
        let (restored, _) = machines.split_at(3);
        let current = &cluster.hosts[3];
        let height = fork(&simulation, &cluster).await;
        simulation.heal();
        simulation.wait(Duration::from_secs(30)).await;
        assert_eq!(current.status().height, height, "it has taken the fork's state");

        restored.iter().for_each(|machine| machine.restore(Image::default()));
        restored.iter().for_each(|machine| machine.boot());
        let is_level = || cluster.hosts.iter().all(|site| site.status().height >= height);
        simulation.expect("the others to fetch the real log", IN_CALM, is_level).await;
        if let Some(blocks) = new_blocks {
            let is_on = || current.status().height > height + blocks;
            simulation.expect("the real log to go on", IN_CALM, is_on).await;
        }
    });
}

/// See journal/bugs/bug-n197-fork-beside-a-damaged-epoch.md.
#[test]
fn the_one_member_with_the_real_log_keeps_it_though_its_epochs_are_damaged() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        (0..4).for_each(|number| cluster.add(number, false));
        let height = fork(&simulation, &cluster).await;
        let current = &cluster.hosts[3];
        current.machine.kill();
        let disk = current.machine.disk();
        for name in disk.list().iter().filter(|name| name.starts_with("epochs/")) {
            let mut content = disk.read(name).unwrap().to_vec();
            content[40] ^= 1;
            disk.write(name, content.into());
        }
        current.machine.boot();
        simulation.heal();
        simulation.wait(Duration::from_secs(60)).await;
        assert_eq!(current.status().height, height, "it has taken the fork's state");
    });
}

/// The member with the real log has each epoch's file harmed, and then meets the fork.
fn keeps_no_epoch_of_a_fork(reboots: bool, harm: fn(&Disk, &str)) {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        (0..4).for_each(|number| cluster.add(number, false));
        fork(&simulation, &cluster).await;
        let current = &cluster.hosts[3];
        let epochs = 0..=current.status().settled_epoch.unwrap().0;
        let names = Vec::from_iter(epochs.clone().map(|epoch| format!("epochs/{epoch}")));
        let files =
            |site: &Site| Vec::from_iter(names.iter().map(|it| site.machine.disk().read(it)));
        let real = files(current);
        let mut forked = files(&cluster.hosts[0]);
        forked.retain(|file| !real.contains(file));
        assert!(forked.len() > 2 && forked.iter().all(Option::is_some));

        names.iter().for_each(|name| harm(&current.machine.disk(), name));
        current.machine.disk().remove("epochs/summaries");
        if reboots {
            current.machine.kill();
            current.machine.boot();
        } else {
            let reads = epochs.map(|epoch| Request::Payouts(Epoch(epoch), 0));
            current.ask_together(reads.collect()).await;
        }
        simulation.heal();
        simulation.wait(Duration::from_secs(30)).await;
        let kept = files(current);
        assert!(!kept.iter().any(|file| forked.contains(file)), "it has taken a fork's epoch");
        // Both logs have the first.
        assert!(kept[0] == real[0], "nothing was repaired");
    });
}

fn damage_summary(disk: &Disk, name: &str) {
    let mut content = disk.read(name).unwrap().to_vec();
    content[40] ^= 1;
    disk.write(name, content.into());
}

#[test]
fn epochs_that_are_damaged_while_it_runs_are_not_repaired_from_a_fork() {
    keeps_no_epoch_of_a_fork(false, damage_summary);
}

#[test]
fn epochs_that_are_damaged_at_a_start_are_not_repaired_from_a_fork() {
    keeps_no_epoch_of_a_fork(true, damage_summary);
}

#[test]
fn damaged_rows_are_repaired_behind_an_epoch_that_nobody_has() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        (0..4).for_each(|number| cluster.add(number, false));
        let site = &cluster.hosts[3];
        simulation.wait(Duration::from_secs(200)).await;
        assert!(site.status().settled_epoch > Some(Epoch(5)));
        cluster.hosts.iter().for_each(|site| damage_summary(&site.machine.disk(), "epochs/2"));
        site.machine.kill();
        let sound = site.machine.disk().read("epochs/1").unwrap();
        let mut damaged = sound.to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        site.machine.disk().write("epochs/1", damaged.into());
        site.machine.boot();
        simulation.wait(Duration::from_secs(30)).await;
        site.ask_together(vec![Request::Payouts(Epoch(1), 0)]).await;
        let is_repaired = || site.machine.disk().read("epochs/1").as_ref() == Some(&sound);
        simulation.expect("the rows to be repaired", IN_CALM, is_repaired).await;
    });
}

#[test]
fn epochs_that_are_missing_at_a_start_are_not_fetched_from_a_fork() {
    keeps_no_epoch_of_a_fork(true, Disk::remove);
}

#[test]
fn old_disks_take_the_snapshot_of_a_member_whose_older_epochs_have_been_damaged() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        (0..4).for_each(|number| cluster.add(number, false));
        let (restored, [current]) = cluster.hosts.split_at(3) else { unreachable!() };
        simulation.wait(Duration::from_secs(30)).await;
        let images = Vec::from_iter(restored.iter().map(|site| site.machine.image()));
        let mut files = restored[0].machine.disk().list();
        files.retain(|name| name.starts_with("epochs/"));
        assert!(!files.is_empty(), "there is no epoch to damage");
        simulation.wait(Duration::from_secs(60)).await;
        let height = current.status().height;

        let disk = current.machine.disk();
        for name in files {
            let mut content = disk.read(&name).unwrap().to_vec();
            content[40] ^= 1;
            disk.write(&name, content.into());
        }
        for (site, image) in restored.iter().zip(images) {
            site.machine.restore(image);
            site.machine.boot();
        }
        let is_on = || cluster.hosts.iter().all(|site| site.status().height > height + 10);
        simulation.expect("the log to go on", IN_CALM, is_on).await;
    });
}
