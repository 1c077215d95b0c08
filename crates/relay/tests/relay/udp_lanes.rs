//! Sessions on UDP. The simulation has none, so these use real sockets.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tollgate_protocol::Contact;
use tollgate_transport::http3::{LongHeader, is_short};
use tollgate_transport::{
    Denial, RelayConnection, Target, Tunnel, TunnelError, TunnelOptions, wire,
};

use crate::world::*;

/// A NAT in front of a relay, which does as it is told.
#[derive(Clone, Default)]
struct Nat(Arc<Mutex<NatState>>);

#[derive(Default)]
struct NatState {
    /// It drops one datagram in so many, each way.
    drops_one_in: Option<u64>,
    /// The next datagram from the client leaves by a new port.
    rebinds: bool,
    /// While it does, whatever arrives has come by UDP, however slow the machine is.
    holds_tcp: watch::Sender<bool>,
    datagrams: u64,
    bytes_down: u64,
    /// Each datagram that came, and whether it was the client's.
    seen: Vec<(bool, Vec<u8>)>,
}

async fn bind_both() -> (TcpListener, UdpSocket) {
    loop {
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(udp) = UdpSocket::bind(tcp.local_addr().unwrap()).await {
            return (tcp, udp);
        }
    }
}

impl Nat {
    async fn before(relay: &Contact) -> (Self, Contact) {
        let (tcp, udp) = bind_both().await;
        let contact = Contact { address: tcp.local_addr().unwrap(), ..relay.clone() };
        let (nat, to) = (Self::default(), relay.address);
        tokio::spawn(nat.clone().pass_udp(udp, to));
        let held = nat.0.lock().holds_tcp.subscribe();
        tokio::spawn(async move {
            while let Ok((near, _)) = tcp.accept().await {
                tokio::spawn(Self::pass_tcp(near, to, held.clone()));
            }
        });
        (nat, contact)
    }

    async fn pass_tcp(mut near: TcpStream, relay: SocketAddr, mut held: watch::Receiver<bool>) {
        let mut far = TcpStream::connect(relay).await.unwrap();
        let mut copy = std::pin::pin!(tokio::io::copy_bidirectional(&mut near, &mut far));
        loop {
            let is_held = *held.borrow_and_update();
            tokio::select! {
                _ = &mut copy, if !is_held => return,
                _ = held.changed() => {}
            }
        }
    }

    fn hold_tcp(&self, is_held: bool) {
        self.0.lock().holds_tcp.send_replace(is_held);
    }

    async fn pass_udp(self, near: UdpSocket, relay: SocketAddr) {
        let mut far = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (mut up, mut down, mut client) = ([0; 2000], [0; 2000], None);
        loop {
            tokio::select! {
                Ok((size, from)) = near.recv_from(&mut up) => {
                    client = Some(from);
                    self.0.lock().seen.push((true, up[..size].to_vec()));
                    if std::mem::take(&mut self.0.lock().rebinds) {
                        far = UdpSocket::bind("127.0.0.1:0").await.unwrap();
                    }
                    if self.passes() {
                        far.send_to(&up[..size], relay).await.unwrap();
                    }
                }
                Ok(size) = far.recv(&mut down) => if self.passes() {
                    self.0.lock().seen.push((false, down[..size].to_vec()));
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
    // The relay's own ping follows the client's by a round trip.
    tunnel.ping().await.unwrap();
    (nat, tunnel)
}

#[tokio::test]
async fn a_download_comes_by_udp_and_what_is_repeated_is_paid_for_once() {
    let world = World::new().await;
    let relay = world.relay_with(0, |_| ()).await;
    let (nat, tunnel) = user_on_udp(&world, &relay).await;
    nat.0.lock().drops_one_in = Some(29);
    nat.hold_tcp(true);
    let moved = world.download(&tunnel, 2 * MB).await;
    nat.hold_tcp(false);
    tunnel.close().await;
    assert!(nat.0.lock().bytes_down > MB);
    assert_eq!(signed(&tunnel), moved);
}

#[tokio::test]
async fn a_download_outlives_a_new_port_and_then_the_end_of_udp() {
    let world = World::new().await;
    let relay = world.relay_with(0, |_| ()).await;
    let (nat, tunnel) = user_on_udp(&world, &relay).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    nat.hold_tcp(true);
    stream.write_u64(9 * MB).await.unwrap();
    let mut body = vec![0; 9 * MB as usize];
    let [first, second, third] =
        body.get_disjoint_mut([0..1 << 20, 1 << 20..5 << 20, 5 << 20..9 << 20]).unwrap();
    stream.read_exact(first).await.unwrap();
    nat.0.lock().rebinds = true;
    stream.read_exact(second).await.unwrap();
    assert!(nat.0.lock().bytes_down > 3 * MB);
    nat.0.lock().drops_one_in = Some(1);
    nat.hold_tcp(false);
    timeout(Duration::from_secs(10), stream.read_exact(third)).await.unwrap().unwrap();
    assert!(body == pattern(9 * MB));
}

/// A cover site, which tells how each QUIC handshake ended.
async fn site(
    has_http3: bool,
) -> (SocketAddr, mpsc::UnboundedReceiver<Result<quinn::Connection, quinn::ConnectionError>>) {
    let pair = rcgen::KeyPair::generate().unwrap();
    let certificate = rcgen::CertificateParams::default().self_signed(&pair).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], pair.serialize_der().try_into().unwrap())
        .unwrap();
    tls.alpn_protocols = vec![b"h2".to_vec(), b"h3".to_vec()];
    let (tcp, udp) = bind_both().await;
    let address = tcp.local_addr().unwrap();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(tls.clone()));
    tokio::spawn(async move {
        while let Ok((stream, _)) = tcp.accept().await {
            let accepting = acceptor.accept(stream);
            tokio::spawn(async move {
                // HTTP/2's preface and settings, and their acknowledgement.
                let mut stream = accepting.await?;
                stream.read_exact(&mut [0; 24 + 9]).await?;
                stream.write_all(&[0, 0, 0, 4, 1, 0, 0, 0, 0]).await?;
                stream.read_u8().await
            });
        }
    });
    if !has_http3 {
        tls.alpn_protocols = vec![b"doq".to_vec()];
    }
    let quic = quinn::crypto::rustls::QuicServerConfig::try_from(tls).unwrap();
    let config = Some(quinn::ServerConfig::with_crypto(Arc::new(quic)));
    let runtime = Arc::new(quinn::TokioRuntime);
    let endpoint =
        quinn::Endpoint::new(Default::default(), config, udp.into_std().unwrap(), runtime).unwrap();
    let (tell, handshakes) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some(caller) = endpoint.accept().await {
            let tell = tell.clone();
            tokio::spawn(async move { tell.send(caller.await) });
        }
    });
    (address, handshakes)
}

async fn relay_before(world: &World, site: SocketAddr) -> tollgate_relay::Relay {
    let cover = |config: &mut tollgate_relay::Config| {
        config.cover = "www.example.org".parse().ok();
        config.cover_address = Some(site.to_string());
    };
    world.relay_with(0, cover).await
}

async fn ask_for_lane(tunnel: &Tunnel) -> Result<(), TunnelError> {
    poll_fn(|cx| tunnel.link().poll_open(&wire::Request::Udp, cx)).await?.granted().await?;
    Ok(())
}

#[tokio::test]
async fn a_lane_begins_as_a_visit_to_the_site_and_strangers_and_replays_get_the_sites_answer() {
    let world = World::new().await;
    let (site, mut handshakes) = site(true).await;
    let relay = relay_before(&world, site).await;
    let _relays_own = handshakes.recv().await.unwrap().unwrap();
    let (nat, tunnel) = user_on_udp(&world, &relay).await;
    let hello = handshakes.recv().await.unwrap().unwrap().handshake_data().unwrap();
    let hello = hello.downcast::<quinn::crypto::rustls::HandshakeData>().unwrap();
    assert_eq!(hello.server_name.as_deref(), Some("www.example.org"));
    assert_eq!(hello.protocol.as_deref(), Some(&b"h3"[..]));
    nat.hold_tcp(true);
    world.download(&tunnel, 100_000).await;

    let seen = nat.0.lock().seen.clone();
    let headers =
        seen.iter().filter(|(is_up, _)| !is_up).filter_map(|(_, it)| LongHeader::read(it));
    let site_id = headers.map(|header| header.source).next().unwrap();
    for (_, datagram) in seen.iter().filter(|(is_up, _)| *is_up) {
        let is_lanes = is_short(datagram) && datagram[1..].starts_with(&site_id);
        assert!(datagram.len() <= 1250 && (is_lanes || LongHeader::read(datagram).is_some()));
    }

    // The site answers the last of these with its versions, and the others not at all.
    let (_, packet) = seen.iter().rfind(|(is_up, it)| *is_up && is_short(it)).unwrap();
    let mut other_version = seen[0].1.clone();
    other_version[1] = 7;
    let mut answers = Vec::new();
    for address in [site, relay.contact().address] {
        let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let replay = if address == site { &[] } else { &packet[..] };
        for datagram in [&[][..], &[7; 5], &[0xc7; 24], replay, &other_version] {
            stranger.send_to(datagram, address).await.unwrap();
        }
        let mut answer = [0; 2000];
        let size = stranger.recv(&mut answer).await.unwrap();
        answers.push(answer[1..size].to_vec());
    }
    assert_eq!(answers[0], answers[1]);
    world.download(&tunnel, 100_000).await;
}

#[tokio::test]
async fn no_lane_is_offered_that_could_not_pass_for_a_sites_http3() {
    let world = World::new().await;
    let (site, mut handshakes) = site(false).await;
    let covered = relay_before(&world, site).await;
    assert!(handshakes.recv().await.unwrap().is_err());
    let bare = world.relay_with(1, |config| config.exit.allow_private = false).await;
    for relay in [covered, bare] {
        let (nat, tunnel) = user_behind_nat(&world, &relay, with_udp()).await;
        let mut answer = ask_for_lane(&tunnel).await;
        while answer == Err(Denial::Busy.into()) {
            sleep(Duration::from_millis(50)).await;
            answer = ask_for_lane(&tunnel).await;
        }
        assert_eq!(answer, Err(Denial::Forbidden.into()));
        assert_eq!(nat.0.lock().datagrams, 0);
    }
}

#[tokio::test]
async fn a_guest_is_offered_no_lane() {
    let world = World::new().await;
    let relay = world.relay_with(0, |_| ()).await;
    let guest = RelayConnection::connect(&relay.contact(), None).await.unwrap();
    assert_eq!(
        guest.exchange(wire::Request::Udp, Vec::new().into()).await,
        Err(Denial::Unpaid.into())
    );
}

#[tokio::test]
async fn no_datagram_is_sent_if_either_end_has_udp_off_nor_to_an_exit_behind_a_first_hop() {
    let world = World::new().await;
    let (open, shut) =
        (world.relay_with(0, |_| ()).await, world.relay_with(1, |config| config.udp = false).await);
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
    let relay = world.relay_with(0, |_| ()).await;
    let (nat, contact) = Nat::before(&relay.contact()).await;
    nat.0.lock().drops_one_in = Some(1);
    let tunnel = Tunnel::connect(&contact, &with_udp()).await.unwrap();
    tunnel.attach(world.network(), world.channel(relay.id(), 15 * MB)).await.unwrap();
    world.download(&tunnel, MB).await;
    until("a knock", || (nat.0.lock().datagrams > 0).then_some(())).await;
    sleep(Duration::from_secs(7)).await;
    let knocks = nat.0.lock().datagrams;
    world.download(&tunnel, MB).await;
    tunnel.ping().await.unwrap();
    assert!((1..20).contains(&knocks) && nat.0.lock().datagrams == knocks, "{knocks}");
}
