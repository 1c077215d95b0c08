//! What others send in the name of a relay or a prober must not hold up its own.

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::rpc::{Reply, Request, Response};
use tollgate_protocol::{
    Action, AddressTag, Claims, Epoch, NetworkId, ProbeChannel, ProbeDisclosure, ProbeStatus, Rate,
    Receipt, Report, Reports, Signed, Transaction,
};

use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, USER, key};

/// Four batches' worth.
const REPLAYS: u64 = 12;

fn claims(network: NetworkId, receipts: Vec<Receipt>) -> Transaction {
    Transaction::Claims(Signed::new(network, &key(RELAY), Claims { receipts, close: Vec::new() }))
}

/// A validator gets forged claims, then replays, and then the relay's new claims, which must be logged
/// before the replays are through.
fn new_claims_overtake_replays(forgeries: u64) {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        for number in 0..4 {
            cluster.add(number, false);
        }
        let network = &cluster.network;
        let clients = Clients::new(&cluster);
        let stake = network.params().relay_stake;
        let bond = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        clients.order(&key(RELAY), bond).await;
        clients.open_channel().await;
        clients.submit(claims(network.id(), vec![clients.receipt(100)])).await;
        simulation.wait(std::time::Duration::from_secs(1)).await;

        let full = |total| vec![clients.receipt(total); Transaction::MAX_ITEMS];
        let forged = (0..forgeries).map(|number| claims(NetworkId([0; 32]), full(200 + number)));
        let replays = (1..=REPLAYS).map(|total| claims(network.id(), full(total)));
        let new = claims(network.id(), vec![clients.receipt(101)]);
        let requests = forged.chain(replays).chain([new]).map(Request::Submit).collect();
        let mut replies = cluster.hosts[0].ask_together(requests).await.unwrap();

        let height = |reply: &Reply| match reply {
            Ok(Response::Proof(proof)) => Some(proof.verify(network).unwrap().1.height),
            _ => None,
        };
        let new = height(&replies.pop().unwrap()).expect("the new claims were turned away");
        let (forged, replays) = replies.split_at(forgeries as usize);
        assert!(forged.iter().all(Result::is_err));
        let replayed: Vec<_> = replays.iter().filter_map(height).collect();
        assert!(replayed.iter().any(|&replay| new < replay), "{new} after {replayed:?}");
    });
}

#[test]
fn replays_of_a_relays_old_claims_take_none_of_its_quota() {
    new_claims_overtake_replays(0);
}

#[test]
fn claims_forged_in_a_relays_name_take_none_of_its_quota() {
    new_claims_overtake_replays(2);
}

#[test]
fn replays_of_a_probers_old_reports_do_not_hold_up_its_late_disclosure() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        for number in 0..4 {
            cluster.add(number, false);
        }
        let network = &cluster.network;
        let clients = Clients::new(&cluster);
        let prober = key(USER);
        let stake = network.params().prober_stake;
        clients.order(&prober, Action::Prober { stake, link: Rate::mbps(50) }).await;
        let stake = network.params().relay_stake;
        let bond = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        clients.order(&key(RELAY), bond).await;
        clients.open_channel().await;
        simulation.wait(std::time::Duration::from_millis(3 * network.params().epoch_ms)).await;

        let epoch = Epoch(0);
        let said = |reports, channels| {
            let reports = Reports { epoch, ticket: None, reports, channels };
            Transaction::Reports(Signed::new(network.id(), &prober, reports))
        };
        let replays = (1..=REPLAYS).map(|bps| {
            let status = ProbeStatus::Measured;
            let report = Report { relay: key(RELAY).id(), bps: Rate(bps), status, pull_bps: None };
            said(vec![report; Transaction::MAX_ITEMS], vec![])
        });
        let disclosure = ProbeDisclosure { prober: prober.id(), epoch };
        let signature = clients.channel_key().sign(network.id(), &disclosure);
        let channel = ProbeChannel { receipt: clients.receipt(1), signature, delivery: None };
        let requests = replays.chain([said(vec![], vec![channel])]).map(Request::Submit).collect();
        let mut replies = cluster.hosts[0].ask_together(requests).await.unwrap();

        let height = |reply: &Reply| match reply {
            Ok(Response::Proof(proof)) => Some(proof.verify(network).unwrap().1.height),
            _ => None,
        };
        let new = height(&replies.pop().unwrap()).expect("the disclosure was turned away");
        let replayed: Vec<_> = replies.iter().filter_map(height).collect();
        assert!(replayed.iter().any(|&replay| new < replay), "{new} after {replayed:?}");
    });
}
