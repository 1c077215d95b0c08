//! Promise 1 for channels that are on disk alone.

use std::time::Duration;

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Action, AddressTag, Rate};
use tollgate_validator::Standing;

use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, Site, key};
use crate::{IN_CALM, soon};

fn run_file(site: &Site) -> Option<String> {
    site.machine.disk().list().into_iter().find(|name| name.starts_with("notes/channels-"))
}

/// Pays on two channels, and waits until no snapshot that is kept has them.
async fn leave_idle(cluster: &Cluster) -> (Clients<'_>, String) {
    let simulation = &cluster.simulation;
    let clients = Clients::new(cluster);
    soon(simulation, "two channels", async {
        let stake = cluster.network.params().relay_stake;
        let entry = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        clients.order(&key(RELAY), entry).await;
        clients.open_channel().await;
        clients.open_channel().await;
        clients.pay().await;
    })
    .await;
    let are_flushed = || cluster.hosts.iter().all(|site| run_file(site).is_some());
    simulation.expect("the channels to be flushed", 2 * IN_CALM, are_flushed).await;
    simulation.wait(Duration::from_secs(25)).await;
    (clients, run_file(&cluster.hosts[0]).unwrap())
}

fn cluster(simulation: &Simulation) -> Cluster {
    let mut cluster = Cluster::new(simulation, 4);
    (0..4).for_each(|number| cluster.add(number, false));
    cluster
}

#[test]
fn idle_channels_outlast_a_garbled_file_a_lost_one_and_a_lost_disk() {
    Simulation::run(0, async |simulation| {
        let cluster = cluster(&simulation);
        let (clients, file) = leave_idle(&cluster).await;
        let [garbled, restarted, wiped, sound] = &cluster.hosts[..] else { unreachable!() };
        let bytes = sound.machine.disk().read(&file).unwrap();

        wiped.machine.kill();
        wiped.machine.restore(Default::default());
        wiped.machine.boot();
        simulation.expect("a vote", IN_CALM, || wiped.machine.is_well()).await;
        restarted.machine.kill();
        restarted.machine.disk().remove(&file);
        restarted.machine.boot();
        garbled.machine.disk().write(&file, vec![0xa5; bytes.len()].into());
        let saved = soon(&simulation, "a read", clients.check_channels()).await;
        let are_mended = || {
            cluster
                .hosts
                .iter()
                .all(|site| site.machine.disk().read(&file).as_ref() == Some(&bytes))
        };
        simulation.expect("the files to be mended", IN_CALM, are_mended).await;

        // A quorum now needs all three of those, and all must come to the same outcomes.
        sound.machine.kill();
        soon(&simulation, "a claim", clients.pay()).await;
        assert!(soon(&simulation, "a read", clients.check_channels()).await > saved);
    });
}

#[test]
fn old_disks_that_all_lack_a_file_say_that_they_are_rolled_back() {
    Simulation::run(0, async |simulation| {
        let cluster = cluster(&simulation);
        let (clients, file) = leave_idle(&cluster).await;
        soon(&simulation, "a claim", clients.pay()).await;
        let claimed = cluster.hosts[0].status().height;
        // With no witnesses, a head is certified only once a second.
        simulation.wait(Duration::from_secs(3)).await;
        let head = crate::restores::newest_head(&cluster.hosts[0]).await;
        assert!(
            head.unverified().height() > claimed,
            "the head shows no block that needs the file"
        );
        for site in &cluster.hosts {
            site.machine.disk().remove(&file);
            site.restart_process();
        }
        for site in &cluster.hosts {
            site.ask(Request::Head(Some(head.clone().into()))).await.unwrap();
        }
        let is_told = || cluster.hosts[0].status().standing == Standing::RolledBack;
        simulation.expect("a standing that says what to do", 2 * IN_CALM, is_told).await;
    });
}

#[test]
fn with_no_copy_of_an_idle_channel_nothing_is_said_of_it_until_one_is_back() {
    Simulation::run(0, async |simulation| {
        let cluster = cluster(&simulation);
        let (clients, file) = leave_idle(&cluster).await;
        let bytes = cluster.hosts[0].machine.disk().read(&file).unwrap();
        cluster.hosts.iter().for_each(|site| site.machine.disk().remove(&file));
        let read =
            simulation.host().within(Duration::from_secs(20), clients.check_channels()).await;
        assert_eq!(read, None);

        cluster.hosts[2].machine.disk().write(&file, bytes);
        assert!(soon(&simulation, "a read", clients.check_channels()).await > 0);
        soon(&simulation, "a claim", clients.pay()).await;
    });
}
