//! Witnesses and validators catch up over slow and long links. See journal/pulling-what-is-lacking.md.

use std::slice::from_ref;
use std::time::Duration;

use futures::future::join_all;
use tollgate_engine::simulation::{NetworkFaults, Simulation};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{
    AccountId, Allocation, Amount, ChannelId, Claims, Digest, Genesis, Network, Params, Query,
    Signed, Transaction, codec,
};
use tollgate_validator::{Standing, Status};

use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, Site, TERM_BLOCKS, key};
use crate::operators::{destroy, make_backup, restore_backup};
use crate::restores::{assert_nothing_is_lost, back_up, customers, restore, with_witnesses};
use crate::witnesses::{Witness, ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

/// Round trips of 0 and 200 ms.
const ONE_WAY: [Duration; 2] = [Duration::ZERO, Duration::from_millis(100)];

/// Like [`with_witnesses`], with other epochs, and so many more accounts.
fn with_epochs_of(
    epoch_ms: u64,
    accounts: u32,
    story: impl AsyncFnOnce(&Cluster, &Clients, &[Witness]),
) {
    let _ = tracing_subscriber::fmt::try_init();
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster =
            Cluster::with(&simulation, 4, Params::for_epoch_ms(epoch_ms), TERM_BLOCKS);
        let mut genesis: Genesis = cluster.network.genesis().clone();
        genesis.accounts.extend((0..accounts).map(|number| Allocation {
            account: AccountId(Digest::of("account", &number).0),
            amount: Amount(1 << 30),
        }));
        cluster.network = Network::new(genesis).unwrap();
        cluster.witnesses = ids(&all);
        (0..4).for_each(|number| cluster.add(number, false));
        let story = async { story(&cluster, &customers(&cluster).await, &all).await };
        witnessed(&cluster, &all, story).await;
    });
}

/// So many different claims of 32 kB, which are cheap to check, and their length together.
fn claims(cluster: &Cluster, count: u64) -> (Vec<Transaction>, usize) {
    let claim = |number| {
        let close = vec![ChannelId(Digest::of("channel", &number).0); Transaction::MAX_ITEMS];
        let claims = Claims { receipts: Vec::new(), close };
        Transaction::Claims(Signed::new(cluster.network.id(), &key(RELAY), claims))
    };
    let all = Vec::from_iter((1..=count).map(claim));
    let bytes = codec::encode(&all).len();
    (all, bytes)
}

/// Submits one claim after another at this interval, and returns how long each waited.
async fn submit_every(
    (cluster, clients): (&Cluster, &Clients<'_>),
    interval: Duration,
    claims: Vec<Transaction>,
) -> Vec<Duration> {
    let host = &cluster.simulation.host();
    let submit = async |(turn, claim)| {
        host.sleep(interval * turn).await;
        let began = host.uptime();
        clients.submit(claim).await;
        host.uptime() - began
    };
    join_all((0..).zip(claims).map(submit)).await
}

/// The lengths of a validator's files in a folder.
fn sizes(site: &Site, folder: &str) -> Vec<usize> {
    let disk = site.machine.disk();
    let files = disk.list().into_iter().filter(|name| name.starts_with(folder));
    files.map(|name| disk.read(&name).unwrap().len()).collect()
}

fn time_for(bytes: usize, mbps: u64) -> Duration {
    Duration::from_micros(8 * bytes as u64 / mbps)
}

#[test]
fn a_burst_clears_though_two_witnesses_have_slow_links() {
    const MBPS: u64 = 1;
    for one_way in ONE_WAY {
        with_epochs_of(600_000, 0, async |cluster, _, all| {
            for witness in &all[..2] {
                witness.mbps.set(Some(MBPS));
                witness.delay.set(one_way);
            }
            let (burst, _) = claims(cluster, 300);
            let before = all[0].received_bytes.get();
            for (claim, site) in burst.into_iter().zip(cluster.hosts.iter().cycle()) {
                site.ask_and_forget(Request::Submit(claim));
                cluster.simulation.wait(Duration::from_millis(10)).await;
            }
            cluster.simulation.wait(Duration::from_secs(10)).await;
            assert_eq!(cluster.hosts[0].status().standing, Standing::Unwitnessed);
            let bytes = sizes(&cluster.hosts[0], "batches/").iter().sum();
            assert!(time_for(bytes, MBPS) > Duration::from_secs(60), "only {bytes} were logged");
            expect_a_quiet_return(cluster, &cluster.hosts[0], time_for(bytes, MBPS) * 3 / 2).await;
            let received = all[0].received_bytes.get() - before;
            println!("{received} bytes for {bytes}");
            assert!(received < bytes * 3 / 2);
        });
    }
}

#[test]
fn witnesses_with_links_of_twice_the_logs_rate_make_up_for_a_pause() {
    const MBPS: u64 = 8;
    const PAUSE: Duration = Duration::from_secs(4);
    for one_way in ONE_WAY {
        with_epochs_of(600_000, 0, async |cluster, clients, all| {
            let simulation = &cluster.simulation;
            for witness in all {
                witness.mbps.set(Some(MBPS));
                witness.delay.set(one_way);
            }
            let (load, bytes) = claims(cluster, 260);
            let interval = time_for(bytes / load.len(), MBPS / 2);
            let before = all[0].received_bytes.get();
            let pause = async {
                all[..2].iter().for_each(|witness| witness.is_down.set(true));
                simulation.wait(PAUSE).await;
                all[..2].iter().for_each(|witness| witness.is_down.set(false));
            };
            let load =
                soon(simulation, "the load", submit_every((cluster, clients), interval, load));
            let (waits, ()) = futures::join!(load, pause);
            // The spare rate carries the backlog in as long as the pause took.
            let cleared = (3 * PAUSE).div_duration_f64(interval) as usize;
            let longest = waits[cleared..].iter().max().unwrap();
            let received = all[0].received_bytes.get() - before;
            println!("{received} bytes for {bytes}, and then waits of up to {longest:?}");
            assert!(*longest < Duration::from_millis(1500) && received < bytes * 3 / 2);
        });
    }
}

#[test]
fn after_a_power_cut_a_witness_that_was_away_needs_only_the_last_blocks() {
    with_epochs_of(600_000, 0, async |cluster, clients, all| {
        let simulation = &cluster.simulation;
        all[0].is_down.set(true);
        let (load, bytes) = claims(cluster, 300);
        submit_every((cluster, clients), Duration::from_millis(100), load).await;
        all[1].is_down.set(true);
        cluster.hosts.iter().for_each(|site| site.machine.cut_power());
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        simulation.wait(Duration::from_secs(20)).await;
        let before = all[0].received_bytes.get();
        all[0].mbps.set(Some(2));
        all[0].is_down.set(false);
        soon(simulation, "a read", clients.query(Query::Accounts(Vec::new()))).await;
        let received = all[0].received_bytes.get() - before;
        assert!(received < bytes / 2, "{received} bytes for a log of {bytes}");
    });
}

#[test]
fn an_emptied_witness_vouches_for_nothing_on_its_way_to_the_head() {
    with_epochs_of(600_000, 0, async |cluster, clients, all| {
        let cosigned = all[0].height();
        all[..2].iter().for_each(|witness| witness.is_down.set(true));
        let (burst, _) = claims(cluster, 100);
        let burst = submit_every((cluster, clients), Duration::from_millis(30), burst);
        assert!(cluster.simulation.host().within(Duration::from_secs(8), burst).await.is_none());
        let head = cluster.hosts[0].status().height;
        all[0].lose_disk();
        all[0].mbps.set(Some(1));
        all[0].is_down.set(false);
        let vouches = || !all[0].record.borrow().has_forgotten();
        cluster.simulation.expect("it to catch up", IN_CALM, vouches).await;
        assert!(all[0].height() >= head && head > cosigned + 10);
    });
}

#[test]
fn witnesses_with_different_gaps_give_every_block_back() {
    with_witnesses(async |cluster, clients, all| {
        let images = back_up(cluster, clients).await;
        for witness in &all[..4] {
            witness.is_down.set(true);
            let away_until = witness.height() + 2 * tollgate_protocol::Extension::MAX_COPIES as u64;
            while cluster.hosts[0].status().height < away_until {
                clients.pay().await;
            }
            witness.is_down.set(false);
            cluster
                .simulation
                .expect("its return", IN_CALM, || witness.height() >= away_until)
                .await;
        }
        restore(cluster, images);
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

/// Waits until a validator votes, and fails if it raises an alarm first.
async fn expect_a_quiet_return(cluster: &Cluster, site: &Site, limit: Duration) {
    cluster.simulation.wait(Duration::from_millis(100)).await;
    let votes = || {
        let Status { phase, standing, .. } = site.status();
        assert!(phase != "needs_operator" && standing != Standing::RolledBack, "{standing:?}");
        standing == Standing::Voting
    };
    cluster.simulation.expect("it to vote", limit, votes).await;
}

#[test]
fn a_wiped_validator_on_a_slow_link_fetches_its_state_once_and_raises_no_alarm() {
    const MBPS: u64 = 2;
    for one_way in ONE_WAY {
        with_epochs_of(20_000, 80_000, async |cluster, _, _| {
            let simulation = &cluster.simulation;
            let site = &cluster.hosts[3];
            simulation.wait(Duration::from_secs(95)).await;
            // What the idle log takes of the link.
            let per_second = simulation.received_bytes(&site.machine) / 95;
            let share = time_for(per_second, MBPS).as_secs_f64();
            let bytes = sizes(site, "snapshots/").into_iter().max().unwrap();
            site.machine.restore(Default::default());
            simulation.excuse(site.machine.id());
            simulation.set_network_faults(NetworkFaults { delay: one_way, ..Default::default() });
            simulation.set_downlink(&site.machine, MBPS);
            let before = simulation.received_bytes(&site.machine);
            site.machine.boot();
            let began = simulation.host().uptime();
            let limit = 2 * time_for(bytes, MBPS).div_f64(1.0 - share);
            expect_a_quiet_return(cluster, site, limit).await;
            let took = simulation.host().uptime() - began;
            let lacked = bytes + per_second * took.as_secs() as usize;
            let received = simulation.received_bytes(&site.machine) - before;
            println!("{received} bytes for {lacked}, in {took:?} of {limit:?}");
            assert!(received < lacked * 3 / 2);
        });
    }
}

#[test]
fn a_pause_of_the_only_holder_of_a_snapshot_costs_none_of_what_has_come() {
    with_epochs_of(20_000, 80_000, async |cluster, _, all| {
        let simulation = &cluster.simulation;
        simulation.wait(Duration::from_secs(45)).await;
        let [holder, site, ..] = &cluster.hosts[..] else { unreachable!() };
        let backup = make_backup(cluster, holder).await;
        let bytes = sizes(holder, "snapshots/").into_iter().max().unwrap();
        destroy(cluster, &cluster.hosts);
        all.iter().for_each(|witness| witness.is_down.set(true));
        restore_backup(cluster, holder, &backup);
        simulation.set_downlink(&site.machine, 1);
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        let others = &cluster.hosts[2..];
        let refusers = Vec::from_iter(others.iter().map(|site| site.machine.clone()));
        simulation.partition(from_ref(&holder.machine), &refusers);
        let before = simulation.received_bytes(&site.machine);
        let received = || simulation.received_bytes(&site.machine) - before;
        simulation.expect("most of the snapshot", IN_CALM, || received() > bytes * 2 / 3).await;
        simulation.cut(from_ref(&holder.machine), from_ref(&site.machine));
        simulation.wait(Duration::from_secs(40)).await;
        assert_eq!(site.status().height, 0);
        simulation.heal();
        simulation.expect("the rest", IN_CALM, || site.status().height > 0).await;
        println!("{} bytes for {bytes}", received());
        assert!(received() < bytes * 3 / 2);
    });
}

#[test]
fn a_validator_that_was_away_fetches_the_log_once_over_a_slow_link() {
    const MBPS: u64 = 4;
    for one_way in ONE_WAY {
        with_epochs_of(600_000, 0, async |cluster, clients, _| {
            let simulation = &cluster.simulation;
            let site = &cluster.hosts[3];
            site.machine.kill();
            let (load, _) = claims(cluster, 500);
            submit_every((cluster, clients), Duration::from_millis(15), load).await;
            let bytes = sizes(&cluster.hosts[0], "batches/").iter().sum();
            simulation.set_network_faults(NetworkFaults { delay: one_way, ..Default::default() });
            simulation.set_downlink(&site.machine, MBPS);
            let before = simulation.received_bytes(&site.machine);
            site.machine.boot();
            expect_a_quiet_return(cluster, site, 2 * time_for(bytes, MBPS)).await;
            let received = simulation.received_bytes(&site.machine) - before;
            println!("{received} bytes for {bytes}");
            assert!(received < bytes * 3 / 2);
        });
    }
}

#[test]
fn validators_that_restart_before_two_witnesses_ask_for_no_copies() {
    with_epochs_of(600_000, 0, async |cluster, _, all| {
        cluster.hosts.iter().for_each(|site| site.machine.kill());
        all[2..].iter().for_each(|witness| witness.is_down.set(true));
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        cluster.simulation.wait(Duration::from_secs(20)).await;
        assert!(all.iter().all(|witness| !witness.was_asked_for_copies.get()));
    });
}
