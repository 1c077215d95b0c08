//! A flooder who knows the relay's contact and has no channel, and a user at another address.

use std::net::{IpAddr, Ipv4Addr};

use bytes::Bytes;
use futures::future::join_all;
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{AccountId, Amount, Contact, Digest, Params, codec};
use tollgate_testkit::{Chain, Pace, simulated};
use tollgate_transport::punch::PunchRequest;
use tollgate_transport::{RelayConnection, Tunnel, TunnelOptions, wire};

use crate::punching::start_hidden;
use crate::world::*;

const FLOODER: Option<IpAddr> = Some(IpAddr::V4(Ipv4Addr::new(127, 0, 0, 66)));

async fn links(contact: &Contact, count: usize) -> Vec<RelayConnection> {
    let links = join_all((0..count).map(|_| RelayConnection::connect(contact, FLOODER))).await;
    links.into_iter().map(Result::unwrap).collect()
}

#[simulated]
async fn a_guest_who_floods_the_ledger_uses_up_no_other_lines_ration() {
    let world = World::new().await;
    let relay = world.relay().await;
    let flooder = links(&relay.contact(), 10).await;
    let junk = Bytes::from(vec![0; 120 << 10]);
    join_all(flooder.iter().cycle().take(300).map(|link| link.rpc(junk.clone()))).await;
    let request = Bytes::from(rpc::encode(&Request::Network));
    assert!(links(&relay.contact(), 1).await[0].rpc(request.clone()).await.is_err());

    let user = RelayConnection::connect(&relay.contact(), None).await.unwrap();
    for _ in 0..5 {
        user.rpc(request.clone()).await.unwrap();
    }
}

/// Computing takes no time in a simulation.
#[tokio::test]
async fn a_line_whose_unpaid_connections_have_had_their_time_gets_no_handshake_and_its_clients_go_on()
 {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.unpaid_cpu_ms_per_s = 2).await;
    let contact = relay.contact();
    let flooder = TunnelOptions { source: FLOODER, ..TunnelOptions::default() };
    let client = Tunnel::connect(&contact, &flooder).await.unwrap();
    client.attach(world.network(), world.channel(relay.id(), 15 * MB)).await.unwrap();
    let mut handshakes = 0;
    while RelayConnection::connect(&contact, FLOODER).await.is_ok() {
        handshakes += 1;
        assert!(handshakes < 2_000, "handshakes are free");
    }
    world.download(&client, 10 * MB).await;
    world.download(&world.user(&relay, 3 * MB).await.0, 1000).await;
}

#[tokio::test]
async fn calls_that_lead_nowhere_do_not_keep_a_user_from_a_hidden_relay() {
    let world = World::new().await;
    let rendezvous = world.relay_with(1, |_| {}).await;
    let relay = start_hidden(&world).await;
    // The rendezvous relay waits for calls that the relay ignores, and the relay for those that it takes.
    for knows_the_secret in [false, true] {
        let flooder = links(&rendezvous.contact(), 40).await;
        let call = async |link: &RelayConnection| {
            let nonce: u128 = rand::random();
            let ticket = Digest::of("tollgate/ticket/1", &(relay.contact().bridge_secret, nonce));
            let ticket = if knows_the_secret { ticket } else { Digest::ZERO };
            let call = PunchRequest { relay: relay.id(), port: 9, nonce, proof: ticket };
            link.exchange(wire::Request::Call, codec::encode(&call).into()).await
        };
        let mut calls = Box::pin(join_all(flooder.iter().cycle().take(360).map(call)));
        let _ = tokio::time::timeout(std::time::Duration::from_secs(1), &mut calls).await;
        world.download(&world.user(&relay, 3 * MB).await.0, 1000).await;
    }
}

#[simulated]
async fn a_guest_that_asks_for_streams_holds_none_of_the_relays() {
    let world = World::new().await;
    let relay = world.relay().await;
    let unpaid = links(&relay.contact(), 1).await.remove(0);
    let target = world.target();
    let _waiting = join_all((0..100).map(|_| unpaid.stream(&target))).await;
    // Requests are read in order, so those before this one are in hand.
    unpaid.rpc(rpc::encode(&Request::Network).into()).await.unwrap();
    assert_eq!(relay.overview().streams, 0);
}

#[simulated]
async fn newcomers_get_the_longest_genesis_without_the_validators() {
    newcomers_get_a_genesis_of(10_000).await.unwrap();
}

/// Open: journal/bugs/bug-j102-large-genesis.md.
#[simulated]
#[should_panic(expected = "no genesis")]
async fn newcomers_get_a_longer_genesis_that_an_earlier_release_founded() {
    newcomers_get_a_genesis_of(10_000).await.expect("the control is served");
    newcomers_get_a_genesis_of(62_500).await.expect("no genesis");
}

async fn newcomers_get_a_genesis_of(accounts: i32) -> Option<()> {
    let strangers = (1..accounts).map(|number| AccountId(Digest::of("test", &number).0));
    let funds = Vec::from_iter(strangers.chain([key(0).id()]).map(|id| (id, Amount(1 << 40))));
    let chain = Chain::start_at(Pace::Manual, Params::for_epoch_ms(EPOCH_MS), &funds);
    let world = World { chain, ..World::new().await };
    let relay = world.relay().await;
    world.chain.cut(true);
    for _ in 0..20 {
        let newcomer = RelayConnection::connect(&relay.contact(), None).await.unwrap();
        let reply = newcomer.rpc(rpc::encode(&Request::Network).into()).await.ok()?;
        let Ok(Ok(Response::Network(file))) = rpc::decode_reply(&reply) else { return None };
        assert_eq!(&file.genesis, world.network().genesis());
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    Some(())
}
