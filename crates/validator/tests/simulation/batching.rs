//! What goes into batches, and how many of them there are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tollgate_engine::Host;
use tollgate_engine::simulation::{NetworkFaults, Simulation};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Digest, Transaction, ValidatorId};
use tollgate_validator::wire::{Batch, PeerMessage};

use crate::IN_CALM;
use crate::cluster::Cluster;
use crate::one_liar::{ms, read};

/// Links on which batches take so long, and which remember what each held.
struct Links {
    host: Arc<dyn Host>,
    delay: Duration,
    batches: Mutex<BTreeMap<Digest, Vec<Digest>>>,
}

impl Interceptor for Links {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let (Topic::Application, Ok(PeerMessage::Batch { bytes, .. })) =
            (topic, PeerMessage::decode(&body))
        else {
            return wire.send(topic, to, body);
        };
        let batch = Batch::parse(bytes.into()).unwrap();
        self.batches.lock().insert(batch.digest, batch.contents());
        let arrival = self.host.sleep(self.delay);
        let wire = wire.clone();
        let to = to.to_vec();
        self.host.spawn(Box::pin(async move {
            arrival.await;
            wire.send(topic, &to, body);
        }));
    }
}

async fn start(simulation: &Simulation, delay: Duration) -> (Cluster, Arc<Links>) {
    let mut cluster = Cluster::new(simulation, 4);
    let links = Arc::new(Links { host: simulation.host(), delay, batches: Mutex::default() });
    cluster.interceptor = Some(links.clone());
    for number in 0..4 {
        cluster.add(number, false);
    }
    let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
    simulation.expect("a start", IN_CALM, well).await;
    (cluster, links)
}

/// How often a transaction is sealed, if batches take 2 s to arrive and its sender asks a second validator after 0.6 s.
fn times_sealed(is_first_asked: bool, is_marked: bool) -> usize {
    let story = async |simulation: Simulation| {
        let (cluster, links) = start(&simulation, ms(2_000)).await;
        let large = || read(&simulation, Transaction::MAX_ITEMS);
        let transaction = large();
        let request = || Request::Submit(transaction.clone());
        let [first, second, ..] = &cluster.hosts[..] else { unreachable!() };
        let original = async { !is_first_asked || first.ask(request()).await.is_some() };
        let copy = async {
            simulation.wait(ms(600)).await;
            if is_marked {
                second.ask_as_backup(request()).await
            } else {
                second.ask(request()).await
            }
        };
        let (other, original, copy) =
            futures::join!(second.ask(Request::Submit(large())), original, copy);
        assert!(other.is_some() && original && copy.is_some());
        let batches = links.batches.lock();
        batches.values().filter(|contents| contents.contains(&transaction.digest())).count()
    };
    Simulation::run(1, story).0
}

#[test]
fn a_validator_that_is_behind_leaves_a_backup_to_the_first_that_was_asked() {
    assert_eq!([times_sealed(true, false), times_sealed(true, true)], [2, 1]);
}

#[test]
fn a_backup_is_logged_if_the_first_validator_sits_on_it() {
    assert_eq!(times_sealed(false, true), 1);
}

#[test]
fn a_steady_load_is_sealed_in_ten_batches_a_second() {
    Simulation::run(1, async |simulation| {
        let (cluster, links) = start(&simulation, Duration::ZERO).await;
        simulation.set_network_faults(NetworkFaults { delay: ms(100), ..Default::default() });
        let ask = async |number: u64| {
            simulation.wait(ms(4 * number)).await;
            cluster.hosts[number as usize % 4].ask(Request::Submit(read(&simulation, 1))).await
        };
        let sealed_by = async |second: u64| {
            simulation.wait(ms(1_000 * second)).await;
            links.batches.lock().len()
        };
        // The pace follows the load within a second.
        let (answers, before, after) =
            futures::join!(join_all((0..1_000).map(ask)), sealed_by(1), sealed_by(4));
        assert!(answers.iter().all(Option::is_some));
        assert!(
            after - before <= 4 * (3 * 10 + 1),
            "4 validators sealed {} in 3 s",
            after - before
        );
    });
}
