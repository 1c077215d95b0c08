//! Sessions on UDP. The simulation has none, so these use real sockets.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};
use tollgate_protocol::Contact;
use tollgate_transport::{Denial, RelayConnection, Target, Tunnel, TunnelOptions, wire};

use crate::world::*;

/// A NAT in front of a relay, which passes TCP and does as it is told with UDP.
#[derive(Clone, Default)]
struct Nat(Arc<Mutex<NatState>>);

#[derive(Default)]
struct NatState {
    /// It drops one datagram in so many, each way.
    drops_one_in: Option<u64>,
    /// The next datagram from the client leaves by a new port.
    rebinds: bool,
    datagrams: u64,
    bytes_down: u64,
    last_up: Vec<u8>,
}

impl Nat {
    async fn before(relay: &Contact) -> (Self, Contact) {
        let (tcp, udp) = loop {
            let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
            if let Ok(udp) = UdpSocket::bind(tcp.local_addr().unwrap()).await {
                break (tcp, udp);
            }
        };
        let contact = Contact { address: tcp.local_addr().unwrap(), ..relay.clone() };
        let (nat, to) = (Self::default(), relay.address);
        tokio::spawn(nat.clone().pass_udp(udp, to));
        tokio::spawn(async move {
            while let Ok((mut near, _)) = tcp.accept().await {
                tokio::spawn(async move {
                    tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(to).await?)
                        .await
                });
            }
        });
        (nat, contact)
    }

    async fn pass_udp(self, near: UdpSocket, relay: SocketAddr) {
        let mut far = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (mut up, mut down, mut client) = ([0; 2000], [0; 2000], None);
        loop {
            tokio::select! {
                Ok((size, from)) = near.recv_from(&mut up) => {
                    client = Some(from);
                    self.0.lock().last_up = up[..size].to_vec();
                    if std::mem::take(&mut self.0.lock().rebinds) {
                        far = UdpSocket::bind("127.0.0.1:0").await.unwrap();
                    }
                    if self.passes() {
                        far.send_to(&up[..size], relay).await.unwrap();
                    }
                }
                Ok(size) = far.recv(&mut down) => if self.passes() {
                    self.0.lock().bytes_down += size as u64;
                    near.send_to(&down[..size], client.unwrap()).await.unwrap();
                },
            }
        }
    }

    fn passes(&self) -> bool {
        let state = &mut *self.0.lock();
        state.datagrams += 1;
        state.drops_one_in.is_none_or(|every| !state.datagrams.is_multiple_of(every))
    }
}

fn with_udp() -> TunnelOptions {
    TunnelOptions { uses_udp: true, ..TunnelOptions::default() }
}

async fn user_behind_nat(
    world: &World,
    relay: &tollgate_relay::Relay,
    options: TunnelOptions,
) -> (Nat, Tunnel) {
    let (nat, contact) = Nat::before(&relay.contact()).await;
    let tunnel = Tunnel::connect(&contact, &options).await.unwrap();
    tunnel.attach(world.network(), world.channel(relay.id(), 63 * MB)).await.unwrap();
    (nat, tunnel)
}

async fn user_on_udp(world: &World, relay: &tollgate_relay::Relay) -> (Nat, Tunnel) {
    let (nat, tunnel) = user_behind_nat(world, relay, with_udp()).await;
    until("UDP", || tunnel.link().has_udp().then_some(())).await;
    // The relay's own full ping follows the client's by a round trip.
    tunnel.ping().await.unwrap();
    (nat, tunnel)
}

#[tokio::test]
async fn a_download_comes_by_udp_and_what_is_repeated_is_paid_for_once() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.udp = true).await;
    let (nat, tunnel) = user_on_udp(&world, &relay).await;
    nat.0.lock().drops_one_in = Some(29);
    let moved = world.download(&tunnel, 2 * MB).await;
    tunnel.close().await;
    assert!(nat.0.lock().bytes_down > MB);
    assert_eq!(signed(&tunnel), moved);
}

#[tokio::test]
async fn a_download_outlives_a_new_port_and_then_the_end_of_udp() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.udp = true).await;
    let (nat, tunnel) = user_on_udp(&world, &relay).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    stream.write_u64(9 * MB).await.unwrap();
    let mut body = vec![0; 9 * MB as usize];
    let [first, second, third] =
        body.get_disjoint_mut([0..1 << 20, 1 << 20..5 << 20, 5 << 20..9 << 20]).unwrap();
    stream.read_exact(first).await.unwrap();
    nat.0.lock().rebinds = true;
    stream.read_exact(second).await.unwrap();
    assert!(nat.0.lock().bytes_down > 3 * MB);
    nat.0.lock().drops_one_in = Some(1);
    timeout(Duration::from_secs(10), stream.read_exact(third)).await.unwrap().unwrap();
    assert!(body == pattern(9 * MB));
}

#[tokio::test]
async fn the_port_answers_neither_noise_nor_a_replay_nor_a_guest() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.udp = true).await;
    let (nat, tunnel) = user_on_udp(&world, &relay).await;
    let replay = nat.0.lock().last_up.clone();
    world.download(&tunnel, 100_000).await;
    let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for datagram in [&[][..], &[7; 23], &[7; 24], &[7; 1400], &[7; 9000], &replay] {
        stranger.send_to(datagram, relay.contact().address).await.unwrap();
    }
    world.download(&tunnel, 100_000).await;
    assert!(timeout(Duration::from_millis(500), stranger.recv(&mut [0; 2000])).await.is_err());

    let guest = RelayConnection::connect(&relay.contact(), None).await.unwrap();
    assert_eq!(
        guest.exchange(wire::Request::Udp, Vec::new().into()).await,
        Err(Denial::Unpaid.into())
    );
}

#[tokio::test]
async fn no_datagram_is_sent_unless_both_ends_choose_udp_nor_to_an_exit_behind_a_first_hop() {
    let world = World::new().await;
    let (open, shut) =
        (world.relay_with(0, |config| config.udp = true).await, world.relay_with(1, |_| ()).await);
    let (first_nat, first) = user_behind_nat(&world, &open, TunnelOptions::default()).await;
    let (second_nat, second) = user_behind_nat(&world, &shut, with_udp()).await;

    let (exit_nat, exit) = Nat::before(&open.contact()).await;
    let stream = second.open(&Target::Relay(exit.clone())).await.unwrap();
    let nested = Tunnel::over(stream, &exit, &with_udp()).await.unwrap();
    nested.attach(world.network(), world.channel(open.id(), 15 * MB)).await.unwrap();
    for tunnel in [first, second, nested] {
        world.download(&tunnel, MB).await;
    }
    sleep(Duration::from_millis(300)).await;
    assert_eq!([first_nat, second_nat, exit_nat].map(|nat| nat.0.lock().datagrams), [0; 3]);
}

#[tokio::test]
async fn a_client_stops_knocking_where_udp_is_blocked() {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.udp = true).await;
    let (nat, contact) = Nat::before(&relay.contact()).await;
    nat.0.lock().drops_one_in = Some(1);
    let tunnel = Tunnel::connect(&contact, &with_udp()).await.unwrap();
    tunnel.attach(world.network(), world.channel(relay.id(), 15 * MB)).await.unwrap();
    world.download(&tunnel, MB).await;
    sleep(Duration::from_secs(7)).await;
    let knocks = nat.0.lock().datagrams;
    world.download(&tunnel, MB).await;
    tunnel.ping().await.unwrap();
    assert!((1..20).contains(&knocks) && nat.0.lock().datagrams == knocks, "{knocks}");
}
