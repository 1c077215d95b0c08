//! What a stall leaves behind must not outlast it.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tollgate_engine::Host;
use tollgate_engine::simulation::{NetworkFaults, Simulation};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::{
    AccountTx, Action, Amount, ByteCount, Digest, Epoch, IpPrefix, Params, Pay, Purchase, Query,
    Signed, Transaction, TxResult, ValidatorId, codec,
};
use tollgate_validator::wire::{Batch, PeerMessage};

use crate::IN_CALM;
use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, Site, USER, key};

async fn four_validators(simulation: &Simulation) -> Cluster {
    let mut cluster = Cluster::new(simulation, 4);
    for number in 0..4 {
        cluster.add(number, false);
    }
    let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
    simulation.expect("a start", IN_CALM, well).await;
    cluster
}

/// How many of 200 reads, one every 25 ms from `start_s` on, the first validator answers.
async fn read_for_five_seconds(cluster: &Cluster, start_s: u64) -> usize {
    let read = async |number: u64| {
        cluster.simulation.wait(Duration::from_millis(1000 * start_s + 25 * number)).await;
        cluster.hosts[0].freshen().await
    };
    join_all((0..200).map(read)).await.into_iter().filter(|&is_answered| is_answered).count()
}

#[test]
fn a_validator_that_is_read_steadily_answers_again_after_a_short_stall() {
    Simulation::run(1, async |simulation| {
        let cluster = four_validators(&simulation).await;
        let delay = Duration::from_millis(20);
        simulation.set_network_faults(NetworkFaults { delay, ..Default::default() });
        let stall = async {
            simulation.wait(Duration::from_secs(6)).await;
            let machines = simulation.machines();
            simulation.partition(&machines[..2], &machines[2..]);
            simulation.wait(Duration::from_millis(2_800)).await;
            simulation.heal();
        };
        let reads = join_all((0..5).map(|turn| read_for_five_seconds(&cluster, 5 * turn)));
        let (answered, ()) = futures::join!(reads, stall);
        assert_eq!((answered[0], answered[3], answered[4]), (200, 200, 200), "{answered:?}");
    });
}

#[test]
fn reads_are_answered_while_blocks_come_slowly_and_not_without_a_quorum() {
    Simulation::run(1, async |simulation| {
        let cluster = four_validators(&simulation).await;
        let machines = simulation.machines();
        for machine in &machines {
            machine.disk().set_sync_time(Duration::from_millis(250));
        }
        assert_eq!(read_for_five_seconds(&cluster, 20).await, 200);
        simulation.partition(&machines[..1], &machines[1..]);
        assert_eq!(read_for_five_seconds(&cluster, 0).await, 0);
    });
}

#[test]
fn a_transaction_whose_sender_hung_up_while_it_queued_is_not_logged_until_it_is_sent_again() {
    Simulation::run(1, async |simulation| {
        let cluster = four_validators(&simulation).await;
        let clients = Clients::new(&cluster);
        let action = Action::Transfer { to: key(RELAY).id(), amount: Amount(1) };
        let order = AccountTx { nonce: 0, valid_through: Epoch(AccountTx::LIFE_EPOCHS), action };
        let transfer = Transaction::Account(Signed::new(cluster.network.id(), &key(USER), order));
        let nonce = async || match clients.query(Query::Accounts(vec![key(USER).id()])).await.0 {
            TxResult::Accounts(accounts) => accounts[0].next_nonce,
            other => panic!("{other:?}"),
        };
        assert_eq!(nonce().await, 0);

        cluster.hosts[0].ask_and_hang_up(Request::Submit(transfer.clone()));
        simulation.wait(Duration::from_secs(2)).await;
        assert_eq!(nonce().await, 0);
        assert!(cluster.hosts[0].ask(Request::Submit(transfer)).await.is_some());
        assert_eq!(nonce().await, 1);
    });
}

/// Keeps its peers' batches from one validator, which then hears of blocks that it cannot execute.
struct Withheld {
    from: ValidatorId,
    is_on: AtomicBool,
}

impl Interceptor for Withheld {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let mut to = to.to_vec();
        if let (
            Topic::Application,
            Ok(PeerMessage::Batch { eager: true, .. } | PeerMessage::Answer(..)),
        ) = (topic, PeerMessage::decode(&body))
            && self.is_on.load(Relaxed)
        {
            to.retain(|peer| *peer != self.from);
        }
        wire.send(topic, &to, body);
    }
}

/// Only the laggard gets these batches, so they stay in its mempool.
fn make_busy(peer: &Site, laggard: &Site) {
    for epoch in 0..40 {
        let query = Query::Roots(Epoch(epoch));
        let costly = codec::encode(&Transaction::Query { nonce: epoch.into(), query });
        let bytes = Batch::new(peer.status().id, laggard.status().height, &[costly]).bytes.into();
        peer.send(&[laggard.status().id], &PeerMessage::Batch { eager: false, bytes });
    }
}

/// Notes every transaction that a validator seals.
#[derive(Default)]
struct Sealed(Mutex<BTreeSet<Digest>>);

impl Interceptor for Sealed {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        if let (Topic::Application, Ok(PeerMessage::Batch { bytes, .. })) =
            (topic, PeerMessage::decode(&body))
        {
            self.0.lock().extend(Batch::parse(bytes.into()).unwrap().contents());
        }
        wire.send(topic, to, body);
    }
}

#[test]
fn while_the_log_is_slow_users_work_waits_unrefused_and_is_never_logged_if_its_caller_goes() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::with(&simulation, 4, Params::for_epoch_ms(600_000), 1024);
        let sealed = Arc::new(Sealed::default());
        cluster.interceptor = Some(sealed.clone());
        (0..4).for_each(|number| cluster.add(number, false));
        let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
        simulation.expect("a start", IN_CALM, well).await;
        let site = &cluster.hosts[0];
        // Each costs 4.1 ms, and the smallest window is 250 ms.
        let read = |nonce| Transaction::Query { nonce, query: Query::Roots(Epoch(0)) };
        let ask = |nonce: u128, patience_s| {
            let from = IpPrefix::of(Ipv4Addr::from_bits((1 + nonce as u32) << 16).into());
            site.ask_from(from, Request::Submit(read(nonce)), Duration::from_secs(patience_s))
        };
        let count_sealed = |nonces: Range<u128>| {
            nonces.filter(|nonce| sealed.0.lock().contains(&read(*nonce).digest())).count()
        };

        let machines = simulation.machines();
        simulation.partition(&machines[..1], &machines[1..]);
        let heal = async {
            simulation.wait(Duration::from_secs(3)).await;
            simulation.heal();
        };
        let (slow, ()) = futures::join!(ask(400, 10), heal);
        assert!(matches!(slow, Some(Ok(_))));

        simulation.partition(&machines[..1], &machines[1..]);
        let patient = join_all((0..100).map(|nonce| ask(nonce, 10)));
        let others = async {
            simulation.wait(Duration::from_millis(500)).await;
            let gone = join_all((300..400).map(|nonce| ask(nonce, 1))).await;
            assert!(gone.iter().all(Option::is_none));
            assert_eq!(count_sealed(0..400), 61);
            simulation.heal();
        };
        let (replies, ()) = futures::join!(patient, others);
        assert!(replies.iter().all(|reply| matches!(reply, Some(Ok(_)))));
        simulation.wait(Duration::from_secs(2)).await;
        assert_eq!(count_sealed(300..400), 0);
    });
}

#[test]
fn a_validator_that_a_busy_log_has_outrun_sends_its_callers_elsewhere_until_it_has_caught_up() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::with(&simulation, 4, Params::for_epoch_ms(600_000), 1024);
        let withheld = Arc::new(Withheld { from: key(3).id(), is_on: false.into() });
        cluster.interceptor = Some(withheld.clone());
        for number in 0..4 {
            cluster.add(number, false);
        }
        let [peer, .., laggard] = &cluster.hosts[..] else { unreachable!() };
        let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
        simulation.expect("a start", IN_CALM, well).await;
        let refusal =
            async |request| laggard.ask_together(vec![request]).await.unwrap().remove(0).err();
        let lag = || peer.status().height.saturating_sub(laggard.status().height);

        withheld.is_on.store(true, Relaxed);
        while lag() < tollgate_engine::MAX_BACKLOG + 10 {
            assert!(peer.freshen().await);
        }
        assert_eq!(refusal(Request::Clock).await, None, "the log is not busy yet");

        make_busy(peer, laggard);
        simulation.wait(Duration::from_millis(500)).await;
        assert_eq!(refusal(Request::Clock).await, Some(RpcError::CatchingUp));
        assert_eq!(refusal(Request::Network).await, None);

        withheld.is_on.store(false, Relaxed);
        simulation.expect("it catches up", IN_CALM, || lag() <= 1).await;
        assert_eq!(refusal(Request::Clock).await, None);
    });
}

#[test]
fn a_busy_validator_holds_users_reads_from_just_before_an_end_until_its_payout_but_no_renewal() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::with(&simulation, 4, Params::for_epoch_ms(300_000), 1024);
        (0..4).for_each(|number| cluster.add(number, false));
        let [calm, .., busy] = &cluster.hosts[..] else { unreachable!() };
        let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
        simulation.expect("a start", IN_CALM, well).await;
        let clients = Clients::new(&cluster);
        let read = || clients.read(Query::Purses(vec![key(USER).id()]));
        let host = simulation.host();
        let end = busy.status().epoch_ends_ms;
        let until_before_end =
            |lead_ms| simulation.wait(Duration::from_millis(end.ms_since(host.now()) - lead_ms));
        let is_answered_before_end = async |site: &Site, transaction| {
            let request = vec![Request::Submit(transaction)];
            assert_ne!(site.ask_together(request).await.unwrap()[0], Err(RpcError::NotYet));
            host.now() < end
        };

        until_before_end(9_000).await;
        make_busy(calm, busy);
        until_before_end(8_000).await;
        assert!(is_answered_before_end(busy, read()).await);

        until_before_end(4_000).await;
        let purchase = Purchase::Renewal { channel: key(USER).id(), amount: ByteCount(1) };
        let pay = Pay { valid_through: Epoch(1), nonce: 0, notes: Vec::new(), purchase };
        let renewal = Transaction::Pay(Signed::new(cluster.network.id(), &key(USER), pay));
        assert!(is_answered_before_end(busy, renewal).await);
        assert!(is_answered_before_end(calm, read()).await);
        assert!(!is_answered_before_end(busy, read()).await);
        assert_eq!(busy.status().settled_epoch, Some(Epoch(0)));
        assert!(host.now().ms_since(end) < 3_000, "it was held beyond the payout");
    });
}

/// A validator's CPU, on which each message takes its turn. That is all the work that is modelled.
struct Starved {
    host: Arc<dyn Host>,
    cost: Arc<Mutex<Duration>>,
    busy_until: Mutex<Duration>,
}

impl Interceptor for Starved {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let now = self.host.uptime();
        let mut busy_until = self.busy_until.lock();
        for &peer in to {
            *busy_until = now.max(*busy_until) + *self.cost.lock();
            let turn = self.host.sleep(*busy_until - now);
            let wire = wire.clone();
            let body = body.clone();
            self.host.spawn(Box::pin(async move {
                turn.await;
                wire.send(topic, &[peer], body);
            }));
        }
    }
}

/// Six running validators, and what each message costs them.
async fn starvable(simulation: &Simulation) -> (Cluster, Arc<Mutex<Duration>>) {
    let mut cluster = Cluster::new(simulation, 6);
    let cost = Arc::<Mutex<Duration>>::default();
    for number in 0..6 {
        let busy_until = Mutex::default();
        let starved = Starved { host: simulation.host(), cost: cost.clone(), busy_until };
        cluster.interceptor = Some(Arc::new(starved));
        cluster.add(number, false);
    }
    let sites = &cluster.hosts;
    simulation.expect("a start", IN_CALM, || sites.iter().all(|site| site.machine.is_well())).await;
    simulation.expect("an epoch", IN_CALM, || sites[0].status().settled_epoch.is_some()).await;
    (cluster, cost)
}

/// How long an epoch takes to settle among six validators, when a message costs so much and the leader dies.
fn settling_when_starved(message_ms: u64) -> Duration {
    let story = async |simulation: Simulation| {
        let (cluster, cost) = starvable(&simulation).await;
        let sites = &cluster.hosts;
        *cost.lock() = Duration::from_millis(message_ms);
        let ending = sites[0].status();
        simulation
            .wait(Duration::from_millis(ending.epoch_ends_ms.ms_since(simulation.host().now())))
            .await;
        let leader = sites[0].status().leader;
        let (dead, alive): (Vec<_>, Vec<_>) =
            sites.iter().partition(|site| Some(site.machine.id()) == leader);
        dead[0].machine.kill();
        let began = simulation.host().uptime();
        let waited = || simulation.host().uptime() - began;
        let is_over =
            || alive[0].status().settled_epoch >= Some(ending.epoch) || waited() > IN_CALM;
        simulation.expect("an end", 2 * IN_CALM, is_over).await
    };
    Simulation::run(1, story).0
}

#[test]
fn validators_that_send_250_messages_a_second_settle_within_30_s_of_their_leaders_death() {
    let waited = settling_when_starved(4);
    assert!(waited <= Duration::from_secs(30), "pay was {waited:?} late");
}

#[test]
fn validators_that_send_50_messages_a_second_settle_within_30_s_of_their_leaders_death() {
    let waited = settling_when_starved(20);
    println!("paid after {waited:?}");
    assert!(waited <= Duration::from_secs(30), "starved validators paid late: {waited:?}");
}

#[test]
fn overload_ends_with_its_cause_though_callers_give_up_and_ask_again_throughout() {
    Simulation::run(1, async |simulation| {
        let (cluster, cost) = starvable(&simulation).await;
        let host = simulation.host();
        let answered = std::cell::Cell::new(0);
        // Each has one question a second, and asks another validator anew after 500 ms.
        let call = async |_| loop {
            let site = &cluster.hosts[simulation.roll(..cluster.hosts.len())];
            let nonce = simulation.roll(..u128::MAX);
            let query = Transaction::Query { nonce, query: Query::Accounts(Vec::new()) };
            let answer = host.within(Duration::from_millis(500), site.ask(Request::Submit(query)));
            let is_answered = answer.await.flatten().is_some();
            answered.set(answered.get() + usize::from(is_answered));
            simulation.wait(Duration::from_millis(if is_answered { 1000 } else { 50 })).await;
        };
        let answers_in_five_seconds = async || {
            answered.set(0);
            simulation.wait(Duration::from_secs(5)).await;
            answered.get()
        };
        let story = async {
            *cost.lock() = Duration::from_micros(500);
            let before = answers_in_five_seconds().await;
            *cost.lock() *= 10;
            simulation.wait(Duration::from_secs(8)).await;
            let during = answers_in_five_seconds().await;
            *cost.lock() /= 10;
            simulation.wait(Duration::from_secs(60)).await;
            let after = answers_in_five_seconds().await;
            assert!(before > 100 && during < before / 10, "no overload: {before}, {during}");
            assert!(after > before * 8 / 10, "it has outlasted its cause: {before}, {after}");
            let status = cluster.hosts[0].status();
            assert!(status.settled_epoch.unwrap().plus(2) >= status.epoch);
        };
        tokio::select! {
            biased;
            () = story => {}
            _ = join_all((0..40).map(call)) => {}
        }
    });
}
