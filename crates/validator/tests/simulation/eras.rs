//! Eras on real validators: what ends one, and what its keys are worth afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tollgate_directory::DirectorySecret;
use tollgate_engine::HandoverStep;
use tollgate_engine::simulation::{Image, Simulation};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    Action, BadCertificate, Checkpoint, Digest, Epoch, EpochSummary, Era, EraNumber, EraProof,
    Genesis, Network, Params, Query, Restart, Role, RoutedPrefix, ValidatorId, Witnesses,
};
use tollgate_validator::Standing;

use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, Site, endpoint, key};
use crate::restores::{customers, four_validators, newest_head, restore, testify};
use crate::witnesses::{ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

/// What a node that has only the genesis learns from one validator.
async fn follower(cluster: &Cluster, site: &Site) -> Network {
    let network = Network::new(cluster.network.genesis().clone()).unwrap();
    let Some(Response::Eras(eras)) = site.ask(Request::Eras(EraNumber::GENESIS)).await else {
        panic!("it shows no eras")
    };
    network.follow(&eras);
    network
}

/// Four validators whose eras last 13 epochs, and whose witnesses get a say from epoch 2 on.
pub fn short_eras(simulation: &Simulation, witnesses: Witnesses) -> Cluster {
    let _ = tracing_subscriber::fmt::try_init();
    let mut cluster = Cluster::new(simulation, 4);
    let genesis = cluster.network.genesis().clone();
    let params = Params { generation_epochs: 1, channel_epochs: 2, ..genesis.params };
    cluster.network = Network::new(Genesis { params, ..genesis }).unwrap();
    cluster.witnesses = witnesses;
    (0..4).for_each(|number| cluster.add(number, false));
    cluster
}

pub async fn reach(cluster: &Cluster, sites: &[Site], era: u64) {
    let is_there = |site: &Site| site.status().era == EraNumber(era) && site.status().voting;
    cluster.simulation.expect("the era", 2 * IN_CALM, || sites.iter().all(is_there)).await;
}

#[test]
fn a_wholly_replaced_committee_certifies_nothing_that_a_following_node_accepts() {
    Simulation::run(0, async |simulation| {
        let mut cluster = four_validators(&simulation, Witnesses::default());
        simulation.wait(Duration::from_secs(20)).await;
        let ask = async |cluster: &Cluster, request| cluster.insist(request, Some).await;
        let Response::Tip(tip) = ask(&cluster, Request::Tip).await else { panic!() };
        let Response::Epoch(first) = ask(&cluster, Request::Epoch(Epoch(0))).await else {
            panic!()
        };
        let Response::GatewayKey(gateway) = ask(&cluster, Request::GatewayKey).await else {
            panic!()
        };
        // Whatever they sign now, they could as well sign after they have left.
        let later = cluster.certify(Checkpoint { height: 1 << 40, ..*tip.unverified() }).await;
        let other = EpochSummary { payouts: Digest::ZERO, ..first.unverified().clone() };
        let other = cluster.certify(other).await;
        let prefix = RoutedPrefix::of([192, 0, 2, 1].into());
        let lasting = (cluster.certify(prefix).await, cluster.certify(DirectorySecret).await);

        (4..8).for_each(|number| cluster.add(number, false));
        let clients = soon(&simulation, "customers", customers(&cluster)).await;
        let channel = clients.channel_key().id();
        let query = Request::Submit(clients.read(Query::Channels(vec![channel])));
        let Response::Proof(proof) = ask(&cluster, query).await else { panic!() };
        let stake = cluster.network.params().validator_stake;
        let replace = async {
            for newcomer in (4..8).map(key) {
                let endpoint = endpoint(newcomer.id());
                clients.order(&newcomer, Action::Validator { stake, endpoint }).await;
            }
            for (founder, newcomer) in (0..4).zip(4..8) {
                let sitting = cluster.hosts[founder].status().committee;
                for member in (0..8).map(key).filter(|member| sitting.contains(&member.id())) {
                    clients.order(&member, Action::Approve(key(newcomer).id())).await;
                }
                clients.order(&key(founder), Action::Unbond(Role::Validator)).await;
                while cluster.hosts[newcomer].status().committee.contains(&key(founder).id())
                    || !cluster.hosts[newcomer].status().voting
                    || cluster.hosts[newcomer].status().handover.is_some()
                {
                    clients.pay().await;
                }
            }
        };
        simulation.host().within(4 * IN_CALM, replace).await.expect("a new committee");
        cluster.hosts[..4].iter().for_each(|founder| founder.machine.kill());
        // One comes back with nothing but the genesis, and is then needed.
        let wiped = &cluster.hosts[7];
        let committee = wiped.status().committee;
        wiped.machine.restore(Image::default());
        wiped.machine.boot();
        let Response::Validators(list, _) = ask(&cluster, Request::Validators).await else {
            panic!()
        };
        let show = Request::ShowValidators(*list);
        let refusal = wiped.ask_together(vec![show.clone()]).await.unwrap().remove(0);
        assert_eq!(refusal, Err(RpcError::LacksEras(EraNumber::GENESIS)));
        wiped.ask(Request::ShowEras(cluster.network.eras_after(EraNumber::GENESIS))).await.unwrap();
        wiped.ask(show).await.unwrap();
        reach(&cluster, &cluster.hosts[4..], cluster.network.era().0).await;
        cluster.hosts[4].machine.kill();
        soon(&simulation, "a payment", clients.pay()).await;
        soon(&simulation, "the channel", clients.check_channels()).await;

        let network = follower(&cluster, wiped).await;
        assert_eq!(network.newest_era().members, committee);
        assert_eq!(later.verify(&network), Err(BadCertificate::Retired));
        assert_eq!(gateway.verify(&network), Err(BadCertificate::Retired));
        assert_eq!(other.verify(&network), Err(BadCertificate::Retired));
        assert_eq!(proof.verify(&network).err(), Some(BadCertificate::Retired));
        let (sealed, _) = gateway.unverified().seal(&[], 0).unwrap();
        let opened = wiped.ask_together(vec![Request::Sealed(sealed)]).await.unwrap().remove(0);
        assert_eq!(opened, Err(RpcError::StaleKey));

        // What they certified in their time stands.
        assert!(proof.verify_credential(&network).is_ok());
        let Some(Response::Epoch(shown)) = wiped.ask(Request::Epoch(Epoch(0))).await else {
            panic!()
        };
        assert_eq!(
            (shown.verify(&network), shown.signature()),
            (Ok(first.unverified()), first.signature())
        );
        let Some(Response::Draw(draw)) = wiped.ask(Request::Draw(Epoch(0), None)).await else {
            panic!()
        };
        assert!(draw.verify(&network).is_ok());
        drop(clients);
        cluster.hosts.drain(..5);
        assert_eq!(
            (cluster.certify(prefix).await, cluster.certify(DirectorySecret).await),
            lasting
        );
    });
}

#[test]
fn a_committee_that_never_changes_gets_new_keys_in_time_and_every_epoch_keeps_one_certificate() {
    Simulation::run(0, async |simulation| {
        let cluster = short_eras(&simulation, Witnesses::default());
        for era in 1..=2 {
            reach(&cluster, &cluster.hosts, era).await;
        }
        let network = follower(&cluster, &cluster.hosts[0]).await;
        let starts = [1, 2].map(|era| network.era_at(EraNumber(era)).unwrap().start.epoch.0);
        assert!(
            (13..17).contains(&starts[0]) && (13..17).contains(&(starts[1] - starts[0])),
            "{starts:?}"
        );
        simulation.wait(Duration::from_secs(15)).await;
        for epoch in (0..=starts[1]).map(Epoch) {
            let mut certificates = Vec::new();
            for site in &cluster.hosts {
                let Some(Response::Epoch(shown)) = site.ask(Request::Epoch(epoch)).await else {
                    panic!()
                };
                assert!(shown.verify(&network).is_ok(), "{epoch}");
                certificates.push(shown.signature());
            }
            assert!(certificates.iter().all(|it| *it == certificates[0]), "{epoch}");
            let Some(Response::Draw(draw)) = cluster.hosts[1].ask(Request::Draw(epoch, None)).await
            else {
                panic!("{epoch}")
            };
            assert!(draw.verify(&network).is_ok(), "{epoch}");
        }
    });
}

#[test]
fn an_era_names_its_witnesses_and_is_not_certified_until_they_have_cosigned_the_last() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3, 4, 5, 6, 7]);
        let cluster = short_eras(&simulation, ids(&all[..4]));
        witnessed(&cluster, &all, async {
            reach(&cluster, &cluster.hosts, 1).await;
            assert_eq!(cluster.network.newest_era().witnesses, ids(&all[..4]));

            // They die for good a few blocks before an era's end. A dealing that ends with its term gives no notice.
            let status = || cluster.hosts[0].status();
            let is_ending =
                || status().handover == Some(HandoverStep::Dealt) && status().height % 24 > 18;
            let is_due = || is_ending() || status().era > EraNumber(1);
            simulation.expect("the era's end", 2 * IN_CALM, is_due).await;
            simulation.expect("the next era's end", 2 * IN_CALM, is_ending).await;
            let era = status().era;
            all[..4].iter().for_each(|witness| witness.is_down.set(true));
            simulation.wait(Duration::from_secs(30)).await;
            assert_eq!(
                (status().handover, cluster.network.era()),
                (Some(HandoverStep::Certifying), era)
            );

            cluster.hosts.iter().for_each(|site| site.name_witnesses(ids(&all[4..])));
            reach(&cluster, &cluster.hosts, era.0 + 2).await;
            assert_eq!(cluster.network.newest_era().witnesses, ids(&all[4..]));
            soon(&simulation, "an answer", Clients::new(&cluster).query(Query::Accounts(vec![])))
                .await;
        })
        .await;
    });
}

#[test]
fn disks_from_an_earlier_era_wait_once_they_are_shown_the_next_and_a_retired_key_holds_up_no_start()
{
    Simulation::run(0, async |simulation| {
        let cluster = short_eras(&simulation, Witnesses::default());
        let stake = cluster.network.params().relay_stake;
        let bond = Action::Relay {
            stake,
            claim: Default::default(),
            tag: tollgate_protocol::AddressTag([0; 16]),
        };
        soon(&simulation, "a bond", Clients::new(&cluster).order(&key(RELAY), bond)).await;
        simulation.wait(Duration::from_secs(3)).await;
        let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        let mut far = newest_head(&cluster.hosts[0]).await.unverified().clone();
        far.ancestry.height = 1 << 40;
        let forged = cluster.certify(far).await;
        reach(&cluster, &cluster.hosts, 1).await;

        cluster.hosts.iter().for_each(|site| site.machine.cut_power());
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        simulation.wait(Duration::from_secs(1)).await;
        for site in &cluster.hosts {
            testify(&cluster, site, &key(RELAY), &forged).await.ok();
        }
        soon(&simulation, "an answer", Clients::new(&cluster).query(Query::Accounts(vec![]))).await;
        simulation.wait(Duration::from_secs(3)).await;

        let head = newest_head(&cluster.hosts[0]).await;
        restore(&cluster, images);
        simulation.wait(Duration::from_millis(500)).await;
        for site in &cluster.hosts {
            let refusal = testify(&cluster, site, &key(RELAY), &head).await;
            assert_eq!(refusal, Err(RpcError::LacksEras(EraNumber::GENESIS)));
            site.ask(Request::ShowEras(cluster.network.eras_after(EraNumber::GENESIS)))
                .await
                .unwrap();
        }
        simulation.wait(Duration::from_secs(100)).await;
        assert!(cluster.hosts.iter().all(|site| site.status().standing == Standing::RolledBack));
    });
}

#[test]
fn epochs_keep_their_certificates_when_every_disk_is_restored_from_an_earlier_era() {
    keep_certificates(false);
}

#[test]
fn epochs_keep_their_certificates_though_restored_validators_are_killed_as_they_heal() {
    keep_certificates(true);
}

fn keep_certificates(are_killed: bool) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let cluster = short_eras(&simulation, ids(&all));
        let certificates = async |site: &Site, last: Epoch| {
            let mut certificates = Vec::new();
            for epoch in (0..=last.0).map(Epoch) {
                let Some(Response::Epoch(shown)) = site.ask(Request::Epoch(epoch)).await else {
                    panic!("{epoch} is not shown")
                };
                certificates.push(shown.signature());
            }
            certificates
        };
        witnessed(&cluster, &all, async {
            reach(&cluster, &cluster.hosts, 1).await;
            let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
            reach(&cluster, &cluster.hosts, 2).await;
            simulation.wait(Duration::from_secs(1)).await;
            let last = cluster.hosts[0].status().settled_epoch.unwrap();
            let before = certificates(&cluster.hosts[0], last).await;
            let height = cluster.hosts[0].status().cosigned_height;

            restore(&cluster, images);
            for site in &cluster.hosts {
                let eras = cluster.network.eras_after(EraNumber::GENESIS);
                site.ask(Request::ShowEras(eras)).await.unwrap();
            }
            if are_killed {
                let have_blocks =
                    || cluster.hosts.iter().all(|site| site.status().height >= height);
                simulation.expect("the witnesses' copies", IN_CALM, have_blocks).await;
                cluster.hosts.iter().for_each(Site::restart_process);
            }
            reach(&cluster, &cluster.hosts, 2).await;
            simulation.wait(Duration::from_secs(10)).await;
            for site in &cluster.hosts {
                assert!(certificates(site, last).await == before, "a certificate has changed");
            }
        })
        .await;
    });
}

/// While it is set, nothing can be certified.
#[derive(Default)]
struct LateSignatures(AtomicBool);

impl Interceptor for LateSignatures {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        if !(topic == Topic::Signing && self.0.load(Relaxed)) {
            wire.send(topic, to, body);
        }
    }
}

/// The fifth key stakes, and three founders approve it.
async fn approve_a_newcomer(cluster: &Cluster) {
    let clients = Clients::new(cluster);
    let stake = cluster.network.params().validator_stake;
    let newcomer = key(4).id();
    clients.order(&key(4), Action::Validator { stake, endpoint: endpoint(newcomer) }).await;
    for founder in (0..3).map(key) {
        clients.order(&founder, Action::Approve(newcomer)).await;
    }
}

#[test]
fn a_nominee_that_never_starts_does_not_keep_the_committee_from_new_keys() {
    Simulation::run(0, async |simulation| {
        let cluster = short_eras(&simulation, Witnesses::default());
        soon(&simulation, "the approval", approve_a_newcomer(&cluster)).await;
        // The era lasts 65 s, and then the nominee may have a turn of 60 s.
        simulation.wait(Duration::from_secs(65)).await;
        reach(&cluster, &cluster.hosts, 1).await;
    });
}

#[test]
fn a_leaver_may_stop_as_soon_as_its_status_leaves_it_out_though_another_is_down() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 5);
        (0..5).for_each(|number| cluster.add(number, false));
        let (staying, [down, leaver]) = cluster.hosts.split_at(3) else { unreachable!() };
        reach(&cluster, &cluster.hosts, 0).await;
        down.machine.kill();
        let leave = async {
            Clients::new(&cluster).order(&key(4), Action::Unbond(Role::Validator)).await;
            while leaver.status().committee.contains(&key(4).id()) {
                simulation.wait(Duration::from_millis(1)).await;
            }
        };
        soon(&simulation, "the leaver to be left out", leave).await;
        assert_eq!(leaver.status().era, EraNumber(1), "its signature is still needed");
        leaver.machine.kill();
        reach(&cluster, staying, 1).await;
    });
}

/// Has the fifth machine admitted, and returns as soon as anyone has executed the first block of its era.
async fn seat_a_newcomer(cluster: &Cluster) {
    let seat = async {
        approve_a_newcomer(cluster).await;
        while cluster.hosts.iter().all(|site| site.status().era == EraNumber::GENESIS) {
            // A quorum may execute that block within a millisecond.
            let is_next = cluster.hosts[0].status().handover == Some(HandoverStep::Certifying);
            cluster.simulation.wait(Duration::from_micros(if is_next { 10 } else { 1000 })).await;
        }
    };
    soon(&cluster.simulation, "era 1", seat).await;
}

/// See journal/bugs/bug-n310-rolled-back-as-an-era-begins.md.
#[test]
fn old_disks_that_are_shown_an_era_and_no_list_let_its_members_in() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        (0..5).for_each(|number| cluster.add(number, false));
        let (founders, [newcomer]) = cluster.hosts.split_at(4) else { unreachable!() };
        simulation.wait(Duration::from_secs(2)).await;
        let images = Vec::from_iter(founders.iter().map(|site| site.machine.image()));
        seat_a_newcomer(&cluster).await;
        simulation.wait(Duration::from_secs(2)).await;
        let height = newcomer.status().height;

        restore(&cluster, images);
        for site in founders {
            let eras = cluster.network.eras_after(EraNumber::GENESIS);
            site.ask(Request::ShowEras(eras)).await.unwrap();
        }
        let is_on = || cluster.hosts.iter().all(|site| site.status().height > height + 10);
        simulation.expect("the log to go on", IN_CALM, is_on).await;
    });
}

#[test]
fn one_member_brings_back_a_quorum_that_lost_its_disks_before_the_eras_first_snapshot() {
    Simulation::run(0, async |simulation| {
        let late = Arc::new(LateSignatures::default());
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.interceptor = Some(late.clone());
        (0..5).for_each(|number| cluster.add(number, false));
        // By then the log's beginning is pruned.
        simulation.wait(Duration::from_secs(50)).await;
        seat_a_newcomer(&cluster).await;
        late.0.store(true, Relaxed);
        simulation.wait(Duration::from_secs(1)).await;
        let [survivor, wiped @ ..] = &cluster.hosts[..] else { unreachable!() };
        let height = survivor.status().height;

        for site in wiped {
            simulation.excuse(site.machine.id());
            site.machine.restore(Image::default());
        }
        late.0.store(false, Relaxed);
        for site in wiped {
            site.machine.boot();
            let eras = cluster.network.eras_after(EraNumber::GENESIS);
            site.ask(Request::ShowEras(eras)).await.unwrap();
        }
        let is_on = || cluster.hosts.iter().all(|site| site.status().height > height + 10);
        simulation.expect("the log to go on", IN_CALM, is_on).await;
    });
}

/// See journal/bugs/bug-n310-rolled-back-as-an-era-begins.md.
#[test]
fn an_eras_first_snapshot_is_not_given_up_when_its_signatures_come_after_the_next_is_due() {
    Simulation::run(0, async |simulation| {
        let late = Arc::new(LateSignatures::default());
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.interceptor = Some(late.clone());
        (0..5).for_each(|number| cluster.add(number, false));
        seat_a_newcomer(&cluster).await;
        let name = format!("snapshots/{}.manifest", cluster.network.newest_era().start.height + 1);
        let has_it = |site: &Site| site.machine.disk().read(&name).is_some();

        late.0.store(true, Relaxed);
        // There is a snapshot every 10 s.
        simulation.wait(Duration::from_secs(15)).await;
        assert!(!cluster.hosts.iter().any(has_it), "the signatures were not late");
        late.0.store(false, Relaxed);
        simulation.expect("the snapshot", IN_CALM, || cluster.hosts.iter().all(has_it)).await;
    });
}

#[test]
fn an_era_that_ends_as_witnesses_are_replaced_waits_until_their_successors_have_its_last_block() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3, 4, 5, 6, 7]);
        let cluster = short_eras(&simulation, ids(&all[..4]));
        let story = async {
            reach(&cluster, &cluster.hosts, 1).await;
            let status = || cluster.hosts[0].status();
            while status().handover != Some(HandoverStep::Dealt) || status().height % 24 < 18 {
                simulation.wait(Duration::from_millis(1)).await;
            }
            let era = status().era;
            all.iter().for_each(|witness| witness.is_down.set(true));
            simulation.wait(Duration::from_secs(10)).await;
            cluster.hosts.iter().for_each(|site| site.name_witnesses(ids(&all[4..])));
            all[4..6].iter().for_each(|witness| witness.is_down.set(false));
            simulation.wait(Duration::from_secs(60)).await;
            assert_eq!(cluster.network.era(), era, "an era has begun with two witnesses of four");
            for successor in &all[4..6] {
                assert_eq!(successor.height(), status().height);
            }
            all[6].is_down.set(false);
            reach(&cluster, &cluster.hosts, era.0 + 2).await;
        };
        simulation.host().within(9 * IN_CALM, witnessed(&cluster, &all, story)).await.unwrap();
    });
}

#[test]
fn no_era_begins_without_cosignatures_while_operators_name_different_witnesses() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3, 4, 5, 6, 7]);
        let cluster = short_eras(&simulation, ids(&all[..4]));
        let story = async {
            reach(&cluster, &cluster.hosts, 1).await;
            for (site, choice) in cluster.hosts.iter().zip(all[4..].chunks(1)) {
                site.name_witnesses(ids(choice));
                simulation.expect("it to vote", IN_CALM, || site.machine.is_well()).await;
            }
            // The era ends with this term, well within the 5 s for which the log runs on.
            while cluster.hosts[0].status().handover != Some(HandoverStep::Dealt) {
                simulation.wait(Duration::from_millis(1)).await;
            }
            all.iter().for_each(|witness| witness.is_down.set(true));
            simulation.wait(Duration::from_secs(120)).await;
        };
        simulation.host().within(5 * IN_CALM, witnessed(&cluster, &all, story)).await.unwrap();
        let start = cluster.network.newest_era().start.height;
        assert!(all[0].height() >= start, "an era has begun after a block that no witness has");
    });
}

#[test]
fn two_backups_of_different_ages_bring_back_two_empty_disks_in_a_later_era() {
    bring_back_two(1, 1, |_| Image::default());
}

#[test]
fn two_backups_of_different_ages_bring_back_two_that_predate_the_witnesses_copies() {
    bring_back_two(1, 1, |site| site.machine.image());
}

#[test]
fn two_backups_of_different_ages_bring_back_two_from_an_earlier_era() {
    bring_back_two(0, 2, |site| site.machine.image());
}

/// The old disks are from `old_era`. The recent backups are from `era`, and are restored in the next.
fn bring_back_two(old_era: u64, era: u64, old_disk: fn(&Site) -> Image) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let cluster = short_eras(&simulation, ids(&all));
        let story = async {
            match old_era {
                0 => simulation.wait(Duration::from_secs(8)).await,
                _ => reach(&cluster, &cluster.hosts, old_era).await,
            }
            let old_disks = Vec::from_iter(cluster.hosts[2..].iter().map(old_disk));
            for era in old_era + 1..=era {
                reach(&cluster, &cluster.hosts, era).await;
            }
            simulation.wait(Duration::from_secs(15)).await;
            all.iter().for_each(|witness| witness.journal.borrow_mut().clear());
            let mut images = Vec::new();
            for site in &cluster.hosts[..2] {
                simulation.wait(Duration::from_secs(15)).await;
                images.push(site.machine.image());
            }
            reach(&cluster, &cluster.hosts, era + 1).await;
            simulation.wait(Duration::from_secs(3)).await;
            let height = cluster.hosts[0].status().cosigned_height;
            images.extend(old_disks);
            restore(&cluster, images);
            cluster.hosts.iter().for_each(|site| site.machine.kill());
            // The empty disks start once the backups have healed, and so hear of final blocks at once.
            for pair in cluster.hosts.chunks(2) {
                for site in pair {
                    site.machine.boot();
                    let eras = cluster.network.eras_after(EraNumber::GENESIS);
                    site.ask(Request::ShowEras(eras)).await.unwrap();
                }
                let have_healed = || pair.iter().all(|site| site.status().height >= height);
                simulation.expect("the last block", 11 * IN_CALM, have_healed).await;
            }
            reach(&cluster, &cluster.hosts, era + 1).await;
        };
        witnessed(&cluster, &all, story).await;
    });
}

#[test]
fn two_founders_cannot_restart_a_witnessed_network_on_its_first_day() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let genesis = Cluster::new(&simulation, 4).network.genesis().clone();
        let network = &Network::new(genesis.with_witnesses(&ids(&all))).unwrap();
        let last = network.newest_era();
        let Genesis { key: false_key, mint, .. } = Authority::default().network().genesis().clone();
        let era = Era {
            number: last.number.next(),
            previous: network.digest_of(last.number).unwrap(),
            key: false_key,
            mint,
            restart: Some(Restart { handover: Digest::ZERO, lost: None }),
            ..Era::clone(&last)
        };
        let approvals = [0, 1].map(|founder| era.approve(network.id(), &key(founder))).into();
        let node = Network::new(network.genesis().clone()).unwrap();
        node.follow(&network.saved_eras().proofs);
        let mut proof = EraProof { era: era.clone(), certificate: None, approvals };
        node.follow(std::slice::from_ref(&proof));
        assert_eq!(node.era(), last.number, "no witness approved that restart");
        proof.approvals.extend(all[..3].iter().filter_map(|it| it.follow_restart(network, &era)));
        node.follow(&[proof]);
        assert_eq!(node.era(), era.number);
    });
}

/// Open: journal/bugs/bug-j84-to-j86-old-keys.md.
#[test]
#[should_panic(expected = "the retired keys give the directory's secret")]
fn the_directorys_secret_changes_with_the_keys() {
    Simulation::run(0, async |simulation| {
        let cluster = short_eras(&simulation, Witnesses::default());
        reach(&cluster, &cluster.hosts, 1).await;
        let retired = cluster.certify(DirectorySecret).await;
        reach(&cluster, &cluster.hosts, 2).await;
        let secret = cluster.certify(DirectorySecret).await;
        assert_ne!(retired, secret, "the retired keys give the directory's secret");
    });
}
