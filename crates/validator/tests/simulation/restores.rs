//! Validators come back from old copies of their disks, beside those who remember the log. See
//! journal/cosigned-heads.md.

mod first_blocks;
mod torn;

use std::time::Duration;

use tollgate_engine::Priority;
use tollgate_engine::simulation::{Image, Machine, NetworkFaults, Simulation};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{
    Action, AddressTag, Ancestry, Certified, Epoch, Head, Query, Rate, Remembered, SecretKey,
    Signed, Testimony, Transaction, ValidatorList, Witnesses,
};
use tollgate_validator::Standing;

use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, Site, USER, key};
use crate::witnesses::{Witness, ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

/// Longer than any wait after which validators would go on unheard.
const WATCH: Duration = Duration::from_secs(100);

pub fn four_validators(simulation: &Simulation, founding: Witnesses) -> Cluster {
    let _ = tracing_subscriber::fmt::try_init();
    let mut cluster = Cluster::new(simulation, 4);
    cluster.witnesses = founding;
    (0..4).for_each(|number| cluster.add(number, false));
    cluster
}

/// Four validators, a relay with a channel, and eight witnesses of which the first four are appointed.
pub fn with_witnesses(story: impl AsyncFnOnce(&Cluster, &Clients, &[Witness; 8])) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3, 4, 5, 6, 7]);
        let cluster = four_validators(&simulation, ids(&all[..4]));
        witnessed(&cluster, &all, async {
            story(&cluster, &customers(&cluster).await, &all).await
        })
        .await;
    });
}

pub fn without_witnesses(story: impl AsyncFnOnce(&Cluster, &Clients)) {
    Simulation::run(0, async |simulation| {
        let cluster = four_validators(&simulation, Witnesses::default());
        story(&cluster, &customers(&cluster).await).await;
    });
}

pub async fn customers(cluster: &Cluster) -> Clients<'_> {
    let clients = Clients::new(cluster);
    let stake = cluster.network.params().relay_stake;
    let bond = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
    soon(&cluster.simulation, "a bond", clients.order(&key(RELAY), bond)).await;
    soon(&cluster.simulation, "a channel", clients.open_channel()).await;
    clients
}

/// Copies every disk. Then a receipt is saved, and two more epochs settle.
pub async fn back_up(cluster: &Cluster, clients: &Clients<'_>) -> Vec<Image> {
    let images = cluster.hosts.iter().map(|site| site.machine.image()).collect();
    assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    cluster.simulation.wait(Duration::from_secs(5)).await;
    images
}

/// What the old disks have forgotten includes votes on blocks that were never certified.
pub fn restore(cluster: &Cluster, images: impl IntoIterator<Item = Image>) {
    for (site, image) in cluster.hosts.iter().zip(images) {
        cluster.simulation.excuse(site.machine.id());
        site.machine.restore(image);
        site.machine.boot();
    }
}

pub async fn assert_wait(cluster: &Cluster, sites: &[Site], standing: Standing) {
    for _ in 0..WATCH.as_secs() {
        cluster.simulation.wait(Duration::from_secs(1)).await;
        for site in sites {
            assert!(!site.status().voting, "an old disk is voting");
            assert!(!site.freshen().await && site.ask(Request::Tip).await.is_none());
        }
    }
    sites.iter().for_each(|site| assert_eq!(site.status().standing, standing));
}

/// These validators go on, with every receipt and every epoch as the clients saw them.
pub async fn assert_nothing_is_lost(cluster: &Cluster, clients: &Clients<'_>, sites: &[Site]) {
    let simulation = &cluster.simulation;
    let all_vote = || sites.iter().all(|site| site.status().standing == Standing::Voting);
    simulation.expect("the log to go on", IN_CALM, all_vote).await;
    soon(simulation, "a read", clients.check_channels()).await;
    soon(simulation, "a payment", clients.pay()).await;
    let saved = soon(simulation, "a read", clients.check_channels()).await;
    let last = clients.last_epoch.get();
    let is_settled = || sites.iter().all(|site| site.status().settled_epoch >= Some(last));
    simulation.expect("its epoch to settle", IN_CALM, is_settled).await;
    for site in sites {
        let mut counted = 0;
        for epoch in (0..=last.0).map(Epoch) {
            counted += clients.read_epoch(site, epoch).await.expect("a settled epoch was lost");
        }
        assert_eq!(counted, saved);
    }
}

/// Logs a block that is too large to be sent to witnesses with its head.
async fn log_a_large_block(cluster: &Cluster, clients: &Clients<'_>) {
    log_large_claims(cluster, clients, 0).await;
}

/// Each `number` gives another transaction.
pub async fn log_large_claims(cluster: &Cluster, clients: &Clients<'_>, number: usize) {
    let receipts = vec![clients.receipt(1); Transaction::MAX_ITEMS - number];
    let claims = tollgate_protocol::Claims { receipts, close: Vec::new() };
    let claims = Transaction::Claims(Signed::new(cluster.network.id(), &key(RELAY), claims));
    soon(&cluster.simulation, "large claims", clients.submit(claims)).await;
}

pub async fn newest_head(site: &Site) -> Certified<Head> {
    let Some(Response::Head(head, _)) = site.ask(Request::Head(None)).await else {
        panic!("no head")
    };
    *head
}

pub async fn testify(
    cluster: &Cluster,
    site: &Site,
    key: &SecretKey,
    head: &Certified<Head>,
) -> Result<(), RpcError> {
    show(cluster, site, key, &Remembered { head: Some(head.clone()), checkpoint: None }).await
}

/// The relay tells these validators that it knows of nothing newer, and they go on.
pub async fn call_until_they_vote(cluster: &Cluster, sites: &[Site]) {
    cluster.simulation.wait(Duration::from_secs(20)).await;
    for site in sites {
        show(cluster, site, &key(RELAY), &Remembered::default()).await.unwrap();
    }
    let all_vote = || sites.iter().all(|site| site.status().voting);
    cluster.simulation.expect("them to vote", IN_CALM, all_vote).await;
}

async fn show(
    cluster: &Cluster,
    site: &Site,
    key: &SecretKey,
    remembered: &Remembered,
) -> Result<(), RpcError> {
    let mut nonce = 0;
    loop {
        let remembered = remembered.clone();
        let to = site.machine.id();
        let testimony = Testimony { to, nonce, remembered, cosignature: None, copies: Vec::new() };
        let request = Request::Testify(Signed::new(cluster.network.id(), key, testimony).into());
        match site.ask_together(vec![request]).await.unwrap().remove(0)? {
            Response::Nonce(new) => nonce = new,
            _ => return Ok(()),
        }
    }
}

#[test]
fn a_certificate_that_only_a_switched_off_wallet_saw_outlives_a_restore_of_every_disk() {
    with_witnesses(async |cluster, clients, _| {
        let images = back_up(cluster, clients).await;
        soon(&cluster.simulation, "a second channel", clients.open_channel()).await;
        restore(cluster, images);
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn witnesses_give_back_large_blocks_even_from_while_they_were_away() {
    with_witnesses(async |cluster, clients, all| {
        let images = back_up(cluster, clients).await;
        log_a_large_block(cluster, clients).await;
        all.iter().for_each(|witness| witness.is_down.set(true));
        let come_back = async {
            cluster.simulation.wait(Duration::from_secs(3)).await;
            all.iter().for_each(|witness| witness.is_down.set(false));
        };
        let large = (1..=10).map(|number| log_large_claims(cluster, clients, number));
        futures::join!(futures::future::join_all(large), come_back);
        soon(&cluster.simulation, "a payment", clients.pay()).await;
        restore(cluster, images);
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_distant_witness_that_was_away_catches_up_while_large_blocks_keep_coming() {
    with_witnesses(async |cluster, clients, all| {
        let simulation = &cluster.simulation;
        let height = || cluster.hosts[0].status().height;
        let flood = async {
            for number in 0.. {
                log_large_claims(cluster, clients, number % 300).await;
            }
        };
        let come_back = async {
            all[0].delay.set(Duration::from_millis(150));
            all[0].is_down.set(true);
            let missed = height() + 2 * tollgate_protocol::Extension::MAX_COPIES as u64;
            simulation.expect("many blocks", IN_CALM, || height() > missed).await;
            all[0].is_down.set(false);
            let has_caught_up = || all[0].height() > missed;
            simulation.expect("it to catch up", Duration::from_secs(15), has_caught_up).await;
        };
        tokio::select! {
            biased;
            () = come_back => {}
            () = flood => {}
        }
    });
}

#[test]
fn witnesses_give_back_a_block_of_50_kb() {
    with_witnesses(async |cluster, clients, _| {
        let images = back_up(cluster, clients).await;
        log_large_claims(cluster, clients, Transaction::MAX_ITEMS - 480).await;
        restore(cluster, images);
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn witnesses_are_asked_at_once_though_a_member_was_evicted_after_the_backup() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster = Cluster::new(&simulation, 5);
        cluster.witnesses = ids(&all);
        (0..5).for_each(|number| cluster.add(number, false));
        let (members, [evicted]) = cluster.hosts.split_at(4) else { unreachable!() };
        let story = async {
            let clients = customers(&cluster).await;
            let images = back_up(&cluster, &clients).await;
            evicted.machine.kill();
            for member in 0..4 {
                let eviction = Action::Evict(evicted.machine.id());
                soon(&simulation, "a vote", clients.order(&key(member), eviction)).await;
            }
            let has_left = || members.iter().all(|site| site.status().committee.len() == 4);
            simulation.expect("the eviction", 3 * IN_CALM, has_left).await;
            assert_nothing_is_lost(&cluster, &clients, members).await;
            restore(&cluster, images.into_iter().take(4));
            for site in members {
                let eras = cluster.network.eras_after(tollgate_protocol::EraNumber::GENESIS);
                site.ask(Request::ShowEras(eras)).await.unwrap();
            }
            call_until_they_vote(&cluster, members).await;
            assert_nothing_is_lost(&cluster, &clients, members).await;
        };
        witnessed(&cluster, &all, story).await;
    });
}

#[test]
fn old_disks_wait_for_the_true_one_when_witnesses_cannot_give_the_blocks_back() {
    with_witnesses(async |cluster, clients, all| {
        let old_head = newest_head(&cluster.hosts[0]).await;
        let images = back_up(cluster, clients).await;
        log_a_large_block(cluster, clients).await;
        soon(&cluster.simulation, "a payment", clients.pay()).await;
        let true_disk = cluster.hosts[0].machine.image();
        // The backups are older than the oldest copies.
        all.iter().for_each(|witness| witness.journal.borrow_mut().clear());
        restore(cluster, images);
        for site in &cluster.hosts {
            testify(cluster, site, &key(RELAY), &old_head).await.ok();
        }
        assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
        restore(cluster, [true_disk]);
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn witnesses_give_back_what_the_one_true_disk_missed_by_going_down_first() {
    with_witnesses(async |cluster, clients, all| {
        let images = back_up(cluster, clients).await;
        log_a_large_block(cluster, clients).await;
        all.iter().for_each(|witness| witness.journal.borrow_mut().clear());
        cluster.simulation.wait(Duration::from_secs(1)).await;
        cluster.hosts[3].machine.kill();
        // For more than a term.
        assert_nothing_is_lost(cluster, clients, &cluster.hosts[..3]).await;
        cluster.simulation.wait(Duration::from_secs(10)).await;
        restore(cluster, images.into_iter().take(3));
        assert_wait(cluster, &cluster.hosts[..3], Standing::RolledBack).await;
        cluster.hosts[3].machine.boot();
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_witness_that_is_restored_with_the_validators_does_not_let_them_fork() {
    with_witnesses(async |cluster, clients, all| {
        let old_record = all[0].record.borrow().clone();
        let images = back_up(cluster, clients).await;
        all[0].record.replace(old_record);
        all[1..].iter().for_each(|witness| witness.is_down.set(true));
        restore(cluster, images);
        assert_wait(cluster, &cluster.hosts, Standing::AwaitingWitnesses).await;
        // The restored one must catch up, since the quorum now needs it.
        all[2..].iter().for_each(|witness| witness.is_down.set(false));
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

/// Images of validators' memory would do the same: both committees are sure that they are at the end of the log.
#[test]
fn of_two_running_copies_of_the_whole_committee_only_one_certifies_anything() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster = four_validators(&simulation, ids(&all));
        (0..4).for_each(|number| cluster.add(number, false));
        let machines = simulation.machines();
        let (originals, copies) = machines.split_at(4);
        copies.iter().for_each(Machine::kill);
        simulation.partition(originals, copies);
        let split = async {
            simulation.wait(Duration::from_secs(12)).await;
            let images = Vec::from_iter(originals.iter().map(Machine::image));
            let before = cluster.hosts[0].status().height + 5;
            restore(&cluster, images.iter().chain(&images).cloned());
            let all_vote = || machines.iter().all(Machine::is_well);
            simulation.expect("both committees to vote", IN_CALM, all_vote).await;
            simulation.wait(Duration::from_secs(30)).await;
            let mut certifying = Vec::new();
            for (place, site) in cluster.hosts.iter().enumerate() {
                if let Some(Response::Tip(tip)) = site.ask(Request::Tip).await {
                    assert!(tip.unverified().height > before);
                    certifying.push(place / 4);
                } else {
                    assert_eq!(site.status().standing, Standing::Forked);
                    assert!(site.status().cosigned_height < before);
                }
            }
            certifying.dedup();
            assert!(certifying.len() <= 1, "both have certified");
        };
        witnessed(&cluster, &all, split).await;
    });
}

#[test]
fn a_lying_witness_stops_neither_the_log_nor_its_return_from_a_power_cut_with_one_dead() {
    with_witnesses(async |cluster, clients, all| {
        all[0].lies.set(true);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let head = newest_head(&cluster.hosts[0]).await;
        cut_power_and_testify(cluster, &head).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts[..3]).await;
    });
}

/// The fourth stays dead. The others must be voting within 10 s.
async fn cut_power_and_testify(cluster: &Cluster, head: &Certified<Head>) {
    let survivors = &cluster.hosts[..3];
    cluster.hosts.iter().for_each(|site| site.machine.cut_power());
    survivors.iter().for_each(|site| site.machine.boot());
    call_after_a_start(cluster, survivors, head).await;
    expect_votes(cluster, survivors).await;
}

async fn call_after_a_start(cluster: &Cluster, sites: &[Site], head: &Certified<Head>) {
    cluster.simulation.wait(Duration::from_secs(2)).await;
    for site in sites {
        testify(cluster, site, &key(RELAY), head).await.unwrap();
    }
}

async fn expect_votes(cluster: &Cluster, sites: &[Site]) {
    let all_vote = || sites.iter().all(|site| site.status().voting);
    cluster.simulation.expect("the survivors to vote", Duration::from_secs(8), all_vote).await;
}

#[test]
fn a_witness_that_was_away_for_longer_than_validators_remember_catches_up() {
    with_witnesses(async |cluster, clients, all| {
        all[0].is_down.set(true);
        cluster.simulation.wait(Duration::from_secs(25)).await;
        for site in &cluster.hosts {
            site.machine.kill();
            site.machine.boot();
            cluster.simulation.expect("it to vote", IN_CALM, || site.machine.is_well()).await;
        }
        all[0].is_down.set(false);
        all[1].is_down.set(true);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_witness_that_was_away_catches_up_after_a_power_cut_that_another_does_not_survive() {
    with_witnesses(async |cluster, clients, all| {
        all[0].is_down.set(true);
        cluster.simulation.wait(Duration::from_secs(25)).await;
        let head = newest_head(&cluster.hosts[0]).await;
        all[1].is_down.set(true);
        cluster.hosts.iter().for_each(|site| site.machine.cut_power());
        all[0].is_down.set(false);
        cut_power_and_testify(cluster, &head).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts[..3]).await;
    });
}

#[test]
fn without_a_quorum_of_witnesses_nothing_is_certified_until_a_quorum_of_operators_replaces_them() {
    with_witnesses(async |cluster, clients, all| {
        let simulation = &cluster.simulation;
        all[..2].iter().for_each(|witness| witness.is_down.set(true));
        let host = simulation.host();
        let answer = host.within(WATCH, clients.query(Query::Accounts(Vec::new())));
        assert!(answer.await.is_none(), "an answer was certified");
        let cosigned = all[0].height().max(all[1].height());
        for site in &cluster.hosts {
            let status = site.status();
            assert_eq!(status.standing, Standing::Unwitnessed);
            assert!(
                !site.freshen().await && newest_head(site).await.unverified().height() <= cosigned
            );
            let uncosigned = all[2].record.borrow().head().unwrap().clone();
            let last = all[0].record.borrow().head().unwrap().clone();
            assert!(uncosigned.settled > last.settled, "no epoch has settled meanwhile");
            assert_eq!(status.settled_epoch, last.settled.map(|(epoch, _)| epoch));
            assert!(status.time_ms.ms_since(last.time) < 8_000, "the ledger's clock has run on");
        }

        let name_others = async |site: &Site| {
            site.name_witnesses(ids(&all[2..6]));
            simulation.wait(Duration::from_secs(20)).await;
        };
        name_others(&cluster.hosts[0]).await;
        assert!(cluster.hosts.iter().all(|site| site.status().cosigned_height <= cosigned));
        name_others(&cluster.hosts[1]).await;
        name_others(&cluster.hosts[2]).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_running_network_appoints_its_first_witnesses() {
    without_witnesses(async |cluster, clients| {
        let all = witnesses([0, 1, 2, 3]);
        let appoint = async {
            for site in &cluster.hosts[..3] {
                assert_eq!(cluster.hosts[3].status().witnesses, []);
                site.name_witnesses(ids(&all));
                assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
            }
            assert_eq!(cluster.hosts[3].status().witnesses.len(), 4);
            assert!(all.iter().all(|witness| witness.height() > 0));
        };
        witnessed(cluster, &all, appoint).await;
    });
}

/// The median times for a receipt's acknowledgement, and from an epoch's end to its payouts.
fn latencies(seed: u64, one_way: Duration, appointed: usize) -> [Duration; 2] {
    let story = async |simulation: Simulation| {
        simulation.set_network_faults(NetworkFaults { delay: one_way, ..NetworkFaults::default() });
        let all = witnesses([0, 1, 2, 3]);
        all.iter().for_each(|witness| witness.delay.set(one_way));
        let cluster = four_validators(&simulation, ids(&all[..appointed]));
        let host = simulation.host();
        let measure = async {
            let clients = customers(&cluster).await;
            let answers = async {
                let mut times = Vec::new();
                for _ in 0..21 {
                    simulation.wait(Duration::from_millis(simulation.roll(0..500))).await;
                    let asked = host.uptime();
                    clients.pay().await;
                    times.push(host.uptime() - asked);
                }
                times
            };
            let payouts = async {
                let first = cluster.hosts[0].status().epoch;
                let mut times = Vec::new();
                for epoch in (0..5).map(|later| first.plus(later)) {
                    let end =
                        cluster.insist(Request::Payouts(epoch, 0), |response| match response {
                            Response::Payouts(summary, _) => Some(summary.unverified().end_ms),
                            _ => None,
                        });
                    let end = end.await;
                    times.push(Duration::from_millis(host.now().ms_since(end)));
                }
                times
            };
            <[_; 2]>::from(futures::join!(answers, payouts)).map(|mut times| {
                times.sort();
                times[times.len() / 2]
            })
        };
        witnessed(&cluster, &all, measure).await
    };
    Simulation::run(seed, story).0
}

/// One trip certifies the head, and two cosign it.
#[test]
fn witnesses_add_under_five_one_way_trips_to_an_answer_and_to_a_payout() {
    const ONE_WAY: Duration = Duration::from_millis(70);
    let [without, with] = [0, 4].map(|appointed| {
        let runs = [0, 1, 2].map(|seed| latencies(seed, ONE_WAY, appointed));
        println!("an answer and a payout with {appointed} witnesses: {runs:.3?}");
        // Where an epoch's end falls between blocks moves one run's payouts by as much as witnesses do.
        [0, 1].map(|kind| runs.iter().map(|run| run[kind]).sum::<Duration>() / 3)
    });
    assert!(with.iter().zip(without).all(|(with, without)| *with < without + 5 * ONE_WAY));
}

#[test]
fn witnesses_cosign_a_block_while_it_is_executed() {
    with_witnesses(async |cluster, _, all| {
        let slow = Duration::from_millis(200);
        cluster.hosts.iter().for_each(|site| site.machine.set_work_time(Priority::Ledger, slow));
        let is_ahead = || cluster.hosts.iter().all(|site| site.status().height < all[0].height());
        cluster.simulation.expect("a cosignature before the execution", IN_CALM, is_ahead).await;
        assert!(cluster.hosts.iter().all(|site| site.milestones().cosigned < all[0].height()));
    });
}

#[test]
fn the_early_head_of_a_settling_block_names_its_epoch_and_is_never_disowned() {
    with_witnesses(async |cluster, _, all| {
        let site = &cluster.hosts[0];
        cluster
            .hosts
            .iter()
            .for_each(|it| it.machine.set_work_time(Priority::Ledger, Duration::from_millis(100)));
        let epoch = site.status().epoch.next();
        let early = || {
            all[0].record.borrow().head().filter(|it| it.settled.unzip().0 == Some(epoch)).cloned()
        };
        cluster.simulation.expect("its head", IN_CALM, || early().is_some()).await;
        let early = early().unwrap();
        let Some(Response::Epoch(summary)) = site.ask(Request::Epoch(epoch)).await else {
            panic!()
        };
        assert_eq!(early.settled, Some((epoch, summary.unverified().previous)));
        // Like one that is too old to be remembered, a head at this height is judged by its root.
        let ancestry = Ancestry { height: 1 << 40, ..early.ancestry };
        let is_disowned = async |root| {
            let head =
                cluster.certify(Head { ancestry, settled: Some((epoch, root)), ..early.clone() });
            let answer = site.ask(Request::Head(Some(head.await.into()))).await;
            let Some(Response::Head(_, disowned)) = answer else { panic!("{answer:?}") };
            disowned.is_some()
        };
        assert!(!is_disowned(summary.unverified().previous).await);
        assert!(!is_disowned(summary.unverified().root()).await);
        assert!(is_disowned(tollgate_protocol::Digest([7; 32])).await);
    });
}

/// Its parts are fetched while it becomes final. Fetching them afterwards would take two trips more.
#[test]
fn witnesses_add_under_four_one_way_trips_to_a_large_block() {
    const ONE_WAY: Duration = Duration::from_millis(100);
    let mean_wait = |appointed| {
        let story = async |simulation: Simulation| {
            simulation.set_network_faults(NetworkFaults { delay: ONE_WAY, ..Default::default() });
            let all = witnesses([0, 1, 2, 3]);
            all.iter().for_each(|witness| witness.delay.set(ONE_WAY));
            let cluster = four_validators(&simulation, ids(&all[..appointed]));
            let measure = async {
                let clients = customers(&cluster).await;
                let began = simulation.host().uptime();
                for number in 0..20 {
                    log_large_claims(&cluster, &clients, number).await;
                    simulation.wait(Duration::from_millis(37 * number as u64)).await;
                }
                (simulation.host().uptime() - began) / 20
            };
            witnessed(&cluster, &all, measure).await
        };
        Simulation::run(0, story).0
    };
    let added = mean_wait(4).saturating_sub(mean_wait(0));
    println!("witnesses add {added:?} to a large block");
    assert!(added < 4 * ONE_WAY, "{added:?}");
}

#[test]
fn with_no_witnesses_a_relays_head_keeps_old_disks_waiting_for_the_true_one() {
    without_witnesses(async |cluster, clients| {
        let images = back_up(cluster, clients).await;
        let head = newest_head(&cluster.hosts[0]).await;
        let true_disk = cluster.hosts[0].machine.image();
        restore(cluster, images);
        // The longest pause between a relay's calls.
        cluster.simulation.wait(Duration::from_secs(4)).await;
        for site in &cluster.hosts {
            testify(cluster, site, &key(RELAY), &head).await.unwrap();
        }
        assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
        // The relay is away at the next start.
        restore(cluster, cluster.hosts.iter().map(|site| site.machine.image()));
        assert_wait(cluster, &cluster.hosts, Standing::RolledBack).await;
        restore(cluster, [true_disk]);
        cluster.simulation.wait(Duration::from_secs(60)).await;
        for site in &cluster.hosts {
            testify(cluster, site, &key(RELAY), &head).await.unwrap();
        }
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_head_forged_with_retired_keys_halts_no_running_log_even_one_that_needs_a_restarted_member() {
    without_witnesses(async |cluster, clients| {
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let real = newest_head(&cluster.hosts[0]).await.unverified().clone();
        let far = Head { ancestry: Ancestry { height: 1 << 40, ..real.ancestry }, ..real };
        let forged = cluster.certify(far).await;
        let members = cluster.network.genesis().validators.clone();
        let list = cluster
            .certify(ValidatorList { height: 1 << 40, members, ..ValidatorList::default() })
            .await;
        let survivors = &cluster.hosts[..3];
        cluster.hosts[3].machine.kill();
        survivors[0].machine.kill();
        survivors[0].machine.boot();
        cluster.simulation.wait(Duration::from_secs(1)).await;
        for site in survivors {
            assert_eq!(testify(cluster, site, &key(USER), &forged).await, Err(RpcError::Forbidden));
            testify(cluster, site, &key(RELAY), &forged).await.unwrap();
            site.ask(Request::ShowValidators(list.clone())).await.unwrap();
        }
        assert_nothing_is_lost(cluster, clients, survivors).await;
        // Nor is it held against them later.
        cut_power_and_testify(cluster, &newest_head(&survivors[0]).await).await;
    });
}

#[test]
fn a_fork_of_a_network_without_witnesses_disowns_the_lost_head_though_it_has_outrun_it() {
    without_witnesses(async |cluster, clients| {
        let images = back_up(cluster, clients).await;
        let lost = newest_head(&cluster.hosts[0]).await;
        restore(cluster, images);
        let site = &cluster.hosts[0];
        let has_outrun = || site.status().height > lost.unverified().height() + 10;
        cluster.simulation.expect("a fork", 2 * IN_CALM, has_outrun).await;
        let disowned = async |head: Certified<Head>| {
            let answer = site.ask(Request::Head(Some(head.into()))).await;
            let Some(Response::Head(_, disowned)) = answer else { panic!("{answer:?}") };
            disowned.map(|disowned| disowned.verify(&cluster.network).unwrap().head.clone())
        };
        assert_eq!(disowned(lost.clone()).await.as_ref(), Some(lost.unverified()));
        assert_eq!(disowned(newest_head(site).await).await, None);
    });
}
