//! Relays that take no connections. One that listens on 127.0.0.2 is seen at 127.0.0.1, where nothing
//! answers, just as if it were behind NAT. The lab has the tests with real routers.

use std::time::Duration;

use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tollgate_protocol::*;
use tollgate_relay::{Config, Reachability, Relay, RelayHooks};
use tollgate_transport::punch::stun;
use tollgate_transport::{Target, Tunnel, TunnelError, TunnelOptions};

use crate::world::*;

fn hidden(world: &World, relay: u8) -> Config {
    // The same port at its address stays shut, or another test's relay could answer the call back.
    let shut = Box::leak(Box::new(tokio::net::TcpSocket::new_v4().unwrap()));
    shut.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listen = ([127, 0, 0, 2], shut.local_addr().unwrap().port()).into();
    Config { listen, ..world.config(relay) }
}

pub async fn start_hidden(world: &World) -> Relay {
    let relay = world.start(0, hidden(world, 0), RelayHooks::default()).await;
    relay.listed().await;
    relay
}

#[tokio::test]
async fn a_hidden_relay_is_reached_and_paid_through_a_hole_and_its_meeting_point_carries_nothing() {
    let world = World::new().await;
    let rendezvous = world.relay_with(1, |_| {}).await;
    let relay = start_hidden(&world).await;
    assert_eq!(relay.overview().reachability, Some(Reachability::Punched));
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    let moved = world.download(&tunnel, 5 * MB).await;
    tunnel.close().await;
    assert_eq!(rendezvous.overview().statement.carried_bytes.0, 0);

    let guess = Contact { bridge_secret: BridgeSecret([0; 16]), ..relay.contact() };
    let refused = Tunnel::connect(&guess, &TunnelOptions::default()).await;
    assert!(matches!(refused, Err(TunnelError::Unreachable(_))));
    relay.stop().await.unwrap();
    assert_eq!(world.on_ledger(&funding).saved.0, moved);
}

#[tokio::test]
async fn a_hidden_relay_can_be_a_second_hop() {
    let world = World::new().await;
    let first = world.relay_with(1, |config| config.exit.enabled = false).await;
    let exit = start_hidden(&world).await;
    let (outer, _) = world.user(&first, 15 * MB).await;
    let stream = outer.open(&Target::Relay(exit.contact())).await.unwrap();
    let inner = Tunnel::over(stream, &exit.contact(), &TunnelOptions::default()).await.unwrap();
    inner.attach(world.network(), world.channel(exit.id(), 15 * MB)).await.unwrap();
    world.download(&inner, 2 * MB).await;
}

#[tokio::test]
async fn a_hidden_relay_says_why_it_is_unlisted_and_finds_a_meeting_point_whenever_there_is_one() {
    let world = World::new().await;
    let relay = world.start(0, hidden(&world, 0), RelayHooks::default()).await;
    let notice = until("a notice", || relay.overview().notices.pop()).await;
    assert!(
        notice.is_fault
            && notice.what.contains("Nobody can connect")
            && notice.advice.contains("UPnP")
    );

    let first = world.relay_with(1, |_| {}).await;
    relay.listed().await;
    let second = world.relay_with(2, |_| {}).await;
    drop(first);
    until("the move", || relay.contact().via.filter(|via| via.address == second.contact().address))
        .await;
    world.download(&world.user(&relay, 3 * MB).await.0, 1000).await;
}

#[tokio::test]
async fn a_contact_works_again_once_the_rendezvous_that_it_names_has_rebooted() {
    let world = World::new().await;
    let first = world.relay_with(1, |_| {}).await;
    let relay = start_hidden(&world).await;
    let invitation = relay.contact();
    let address = first.contact().address;
    let _second = world.relay_with(2, |_| {}).await;
    first.stop().await.unwrap();
    until("the move", || relay.contact().via.filter(|via| via.address != address)).await;
    let _first = world.relay_with(1, |config| config.listen = address).await;
    let reached = async {
        while Tunnel::connect(&invitation, &TunnelOptions::default()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), reached).await.expect("the old contact works");
}

/// A rendezvous relay, and another program's socket on its UDP port.
async fn without_its_udp_port(world: &World) -> (Relay, UdpSocket) {
    let squatter = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    (world.relay_with(1, |config| config.listen = squatter.local_addr().unwrap()).await, squatter)
}

#[tokio::test]
async fn a_relay_takes_its_udp_port_once_that_is_free_and_a_hidden_one_tests_its_nat_again() {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let (_rendezvous, squatter) = without_its_udp_port(&world).await;
    let relay = start_hidden(&world).await;
    assert_eq!(relay.overview().reachability, Some(Reachability::Untested));
    let contact = relay.contact();
    drop(squatter);
    let punched = || relay.overview().reachability.filter(|way| *way == Reachability::Punched);
    until("another test", punched).await;
    assert_eq!(relay.contact(), contact);
}

#[tokio::test]
async fn a_hidden_relay_classifies_its_nat_though_its_first_requests_are_lost() {
    let world = World::new().await;
    let (rendezvous, lossy) = without_its_udp_port(&world).await;
    let secret = rendezvous.contact().bridge_secret;
    tokio::spawn(async move {
        let mut datagram = [0; stun::LONGEST_MESSAGE];
        for number in 1.. {
            let (size, from) = lossy.recv_from(&mut datagram).await.unwrap();
            if number > 3
                && let Some(answer) = stun::answer_masked(&mut datagram[..size], from, secret)
            {
                lossy.send_to(&answer, from).await.unwrap();
            }
        }
    });
    assert_eq!(start_hidden(&world).await.overview().reachability, Some(Reachability::Punched));
}

#[tokio::test]
async fn a_relay_whose_port_is_closed_punches_holes_once_a_committee_has_missed_it() {
    let world = World::new().await;
    let _rendezvous = world.relay_with(1, |_| {}).await;
    let forward = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listen = ([127, 0, 0, 2], forward.local_addr().unwrap().port()).into();
    let router = tokio::spawn(async move {
        while let Ok((mut outside, _)) = forward.accept().await {
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut outside, &mut TcpStream::connect(listen).await?)
                    .await
            });
        }
    });
    let relay = world.relay_with(0, |config| config.listen = listen).await;
    assert_eq!(relay.overview().reachability, Some(Reachability::Direct));

    let (probers, epoch) = crate::priority::draw_committee(&world);
    router.abort();
    for prober in &probers {
        let reports = vec![Report::failed(relay.id(), ProbeStatus::Unreachable)];
        let reports = Reports { epoch, ticket: None, reports, channels: Vec::new() };
        world.chain.submit(Transaction::Reports(Signed::new(
            world.network().id(),
            prober,
            reports,
        )));
    }
    world.chain.run_until(|tip| tip.settled == Some(epoch));
    relay.uplink().tip().await.unwrap();
    until("a rendezvous", || relay.contact().via).await;
    world.download(&world.user(&relay, 3 * MB).await.0, 1000).await;
}
