//! Rolling upgrades under payments. The next version has the same rules here, and only the validators
//! that are told so know it. `scripts/try-upgrade` runs two programs that really differ.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_engine::simulation::{Image, Simulation};
use tollgate_engine::{Application, Block, Subject};
use tollgate_ledger::Ledger;
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{
    AccountId, AccountTx, Action, AddressTag, Amount, Epoch, Era, Network, Query, Rate, Signed,
    Transaction, TxResult, UnknownVersion, Urgency, Version, codec,
};
use tollgate_validator::Versions;
use tollgate_validator::wire::{Batch, Entry, Payload, PeerMessage};

use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, Site, USER, key};
use crate::{IN_CALM, soon};

const OLD: Versions = Versions { known: Version::NEWEST, wanted: Version::NEWEST };
const NEXT: Version = Version(Version::NEWEST.0 + 1);
const NEW: Versions = Versions { known: NEXT, wanted: NEXT };

/// Acts out a story while a user pays, and then checks that every validator counts each byte once.
fn under_payments(seed: u64, story: impl AsyncFnOnce(&Cluster)) {
    Simulation::run(seed, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        for number in 0..4 {
            cluster.add(number, false);
        }
        let clients = Clients::new(&cluster);
        let stake = cluster.network.params().relay_stake;
        let bond = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        soon(&simulation, "a bond", clients.order(&key(RELAY), bond)).await;
        soon(&simulation, "a channel", clients.open_channel()).await;
        until(&cluster, "this release's version", || {
            cluster.hosts.iter().all(|site| runs(site, OLD))
        })
        .await;

        let is_over = Cell::new(false);
        let pay = async {
            while !is_over.get() {
                clients.pay().await;
                simulation.wait(Duration::from_millis(700)).await;
            }
        };
        futures::join!(pay, async {
            story(&cluster).await;
            is_over.set(true);
        });

        let saved = soon(&simulation, "a last read", clients.check_channels()).await;
        let last = clients.last_epoch.get();
        let has_settled = |site: &Site| site.status().settled_epoch >= Some(last);
        until(&cluster, "the last epoch", || cluster.hosts.iter().all(has_settled)).await;
        for site in &cluster.hosts {
            let mut counted = 0;
            for epoch in (0..=last.0).map(Epoch) {
                counted += clients.read_epoch(site, epoch).await.expect("an epoch was lost");
            }
            assert_eq!(counted, saved);
        }
    });
}

async fn until(cluster: &Cluster, what: &str, condition: impl Fn() -> bool) {
    cluster.simulation.expect(what, IN_CALM, condition).await;
}

fn runs(site: &Site, versions: Versions) -> bool {
    site.machine.is_well() && site.status().caught_up && site.status().version == versions.known
}

async fn install(cluster: &Cluster, site: &Site, versions: Versions) {
    site.install(versions);
    until(cluster, "a restart", || site.machine.is_well()).await;
}

async fn pass_epochs(cluster: &Cluster, epochs: u64) {
    let goal = cluster.hosts[0].status().epoch.plus(epochs);
    until(cluster, "epochs to pass", || cluster.hosts[0].status().epoch >= goal).await;
}

async fn expect_outdated(cluster: &Cluster, site: &Site) {
    until(cluster, "the old release to stop", || site.outdated().is_some()).await;
    assert_eq!(site.outdated(), Some(UnknownVersion { active: NEXT, known: OLD.known }));
    cluster.simulation.wait(Duration::from_secs(1)).await;
    assert_eq!(site.ask(Request::Tip).await, None);
}

#[test]
fn a_validator_that_lags_is_warned_stops_at_the_switch_and_catches_up_once_upgraded() {
    under_payments(1, async |cluster| {
        let (laggard, others) = cluster.hosts.split_last().unwrap();
        for site in others {
            install(cluster, site, NEW).await;
        }
        until(cluster, "a warning", || laggard.status().upgrade.is_some()).await;
        let warned = laggard.status();
        assert_eq!(warned.upgrade.unwrap().urgency, Urgency::Due);

        expect_outdated(cluster, laggard).await;
        let stopped = laggard.status();
        assert_eq!((Some(stopped.epoch), stopped.version), (warned.upgrade_at, NEXT));
        // Starting the old release again gets it no further.
        laggard.install(OLD);
        expect_outdated(cluster, laggard).await;
        pass_epochs(cluster, 2).await;
        assert_eq!(laggard.status().height, stopped.height);

        laggard.install(NEW);
        until(cluster, "the laggard to vote", || runs(laggard, NEW)).await;
    });
}

#[test]
fn a_release_can_be_held_back_or_taken_back_before_the_switch_and_not_after() {
    under_payments(2, async |cluster| {
        let [first, second, third, fourth] = &cluster.hosts[..] else { unreachable!() };
        let notice_epochs = cluster.network.params().notice_epochs;
        install(cluster, first, NEW).await;
        install(cluster, second, NEW).await;
        install(cluster, third, Versions { wanted: OLD.wanted, ..NEW }).await;
        pass_epochs(cluster, 2).await;
        assert_eq!(first.status().upgrade_at, None);

        install(cluster, third, NEW).await;
        until(cluster, "an announcement", || first.status().upgrade_at.is_some()).await;
        install(cluster, third, OLD).await;
        until(cluster, "its withdrawal", || first.status().upgrade_at.is_none()).await;
        pass_epochs(cluster, notice_epochs).await;
        assert!(cluster.hosts.iter().all(|site| runs(site, OLD)));

        install(cluster, third, NEW).await;
        install(cluster, fourth, NEW).await;
        until(cluster, "the switch", || cluster.hosts.iter().all(|site| runs(site, NEW))).await;
        // By now there are snapshots of the new version.
        pass_epochs(cluster, 4).await;
        let files = || fourth.machine.disk().list();
        fourth.machine.kill();
        let before = files();
        fourth.install(OLD);
        expect_outdated(cluster, fourth).await;
        assert_eq!(files(), before, "the old release deleted what it could not read");

        fourth.machine.restore(Image::default());
        fourth.install(OLD);
        expect_outdated(cluster, fourth).await;
        assert_eq!(fourth.status().version, OLD.known, "it took a snapshot of unknown rules");
        fourth.install(NEW);
        until(cluster, "the wiped validator to vote", || runs(fourth, NEW)).await;
    });
}

/// A leader that names a batch of its choice in its blocks.
struct Smuggler {
    honest: Arc<dyn Application>,
    batch: Arc<Mutex<Option<Entry>>>,
}

#[async_trait]
impl Application for Smuggler {
    fn propose(&self, ancestors: &[Block]) -> Bytes {
        let mut payload = Payload::decode(&self.honest.propose(ancestors)).unwrap();
        payload.batches.extend(*self.batch.lock());
        payload.encode()
    }

    async fn verify(&self, block: &Block) -> bool {
        block.proposer == key(0).id() || self.honest.verify(block).await
    }

    async fn endorse(&self, subject: &Subject, evidence: &[u8]) -> bool {
        self.honest.endorse(subject, evidence).await
    }

    async fn complete_era(&self, draft: Era) -> Era {
        self.honest.complete_era(draft).await
    }
}

/// A ledger under version 0, for which every transaction that exists is too new.
fn before_the_first_version(network: &Network) -> Ledger {
    // After the snapshot's header, and an absent checkpoint.
    const PLACE_OF_VERSION: usize = 16 + 1;
    let mut bytes = Vec::new();
    Ledger::new(network).snapshot().write(&mut bytes).unwrap();
    bytes[PLACE_OF_VERSION] = 0;
    let (ledger, _) = Ledger::restore(network, &*bytes).unwrap();
    assert_eq!(ledger.version(), Version(0));
    ledger
}

#[test]
fn a_liar_gets_no_transaction_in_before_its_version_and_holds_up_no_other_leader() {
    const PAYEE: AccountId = AccountId([7; 32]);
    Simulation::run(3, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.genesis = before_the_first_version;
        let smuggled = Arc::new(Mutex::new(None));
        let batch = smuggled.clone();
        cluster.wrapper =
            Some(Arc::new(move |honest| Arc::new(Smuggler { honest, batch: batch.clone() })));
        for number in 0..4 {
            cluster.add(number, false);
            cluster.wrapper = None;
            cluster.hosts[number].install(Versions { wanted: Version(0), ..OLD });
        }
        let cluster = &cluster;
        until(cluster, "a start", || cluster.hosts.iter().all(|site| site.machine.is_well())).await;
        let liar = &cluster.hosts[0];
        let smuggle = async |amount| {
            let status = liar.status();
            let valid_through = status.epoch.plus(AccountTx::LIFE_EPOCHS);
            let action = Action::Transfer { to: PAYEE, amount: Amount(amount) };
            let order = AccountTx { nonce: 0, valid_through, action };
            let order = Transaction::Account(Signed::new(cluster.network.id(), &key(USER), order));
            assert!(
                status.version >= order.version()
                    || liar.ask(Request::Submit(order.clone())).await.is_none()
            );
            let batch = Batch::new(status.id, status.height, &[codec::encode(&order)]);
            liar.send(
                &status.committee,
                &PeerMessage::Batch { eager: true, bytes: batch.bytes.to_vec() },
            );
            *smuggled.lock() = Some(batch.entry());
            pass_epochs(cluster, 2).await;
            *smuggled.lock() = None;
        };
        let clients = Clients::new(cluster);
        let received = async || {
            let read = clients.query(Query::Accounts(vec![PAYEE]));
            let (TxResult::Accounts(accounts), _) = soon(&simulation, "a read", read).await else {
                panic!()
            };
            accounts[0].balance
        };

        smuggle(1 << 30).await;
        for site in &cluster.hosts {
            install(cluster, site, OLD).await;
        }
        until(cluster, "the switch", || cluster.hosts.iter().all(|site| runs(site, OLD))).await;
        assert_eq!(received().await, Amount::ZERO);
        smuggle(1 << 31).await;
        assert_eq!(received().await, Amount(1 << 31), "the same trick works once it is in force");
    });
}
