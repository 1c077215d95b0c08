//! Datagrams through SOCKS5, over real relays.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;
use tollgate_client::{Client, Config, Flow, Hops};
use tollgate_testkit::simulated;
use tollgate_transport::Denial;

use crate::world::{Act, World, content, signed, until};

/// The connection that holds an association open, and a socket that is connected to its port.
pub async fn associate(client: &Client) -> (TcpStream, UdpSocket) {
    let mut control = TcpStream::connect(client.addresses().socks.unwrap()).await.unwrap();
    control.write_all(b"\x05\x01\x00\x05\x03\x00\x01\0\0\0\0\0\0").await.unwrap();
    let mut replies = [0; 12];
    control.read_exact(&mut replies).await.unwrap();
    assert_eq!(replies[..10], [5, 0, 5, 0, 0, 1, 127, 0, 0, 1]);
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket.connect(("127.0.0.1", u16::from_be_bytes([replies[10], replies[11]]))).await.unwrap();
    (control, socket)
}

/// The same from another device.
#[cfg(target_os = "linux")]
pub async fn associate_device(client: &Client) -> (TcpStream, UdpSocket) {
    let device = SocketAddr::from(([127, 0, 0, 2], 0));
    let control = tokio::net::TcpSocket::new_v4().unwrap();
    control.bind(device).unwrap();
    let mut control = control.connect(client.addresses().socks.unwrap()).await.unwrap();
    control.write_all(b"\x05\x01\x00\x05\x03\x00\x01\0\0\0\0\0\0").await.unwrap();
    control.read_exact(&mut [0; 10]).await.unwrap();
    let socket = UdpSocket::bind(device).await.unwrap();
    socket.connect(("127.0.0.1", control.read_u16().await.unwrap())).await.unwrap();
    (control, socket)
}

pub fn datagram(to: SocketAddr, payload: &[u8]) -> Vec<u8> {
    [b"\0\0\0\x01\x7f\0\0\x01", &to.port().to_be_bytes()[..], payload].concat()
}

pub async fn echo() -> SocketAddr {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok((size, from)) = socket.recv_from(&mut buffer).await {
            socket.send_to(&buffer[..size], from).await.unwrap();
        }
    });
    address
}

pub async fn round_trip(socket: &UdpSocket, sent: &[u8]) {
    let mut answer = vec![0; 1 << 16];
    socket.send(sent).await.unwrap();
    let size = timeout(Duration::from_secs(30), socket.recv(&mut answer)).await.unwrap().unwrap();
    assert!(answer[..size] == *sent, "a datagram of {} bytes came back changed", sent.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn datagrams_of_any_size_cross_two_hops_and_the_exit_is_paid_for_exactly_those() {
    let world = World::new(&[false, true]).await;
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 1).await;
    let (control, socket) = associate(&client).await;
    let servers = [echo().await, echo().await];
    let mut carried = 0;
    for (index, size) in [0, 1, 1200, 20_000, 65_000].repeat(4).into_iter().enumerate() {
        round_trip(&socket, &datagram(servers[index % 2], &content(size))).await;
        carried += 2 * (size + 2);
    }
    assert_eq!(client.status().paths[0].streams, 2);
    drop(control);
    until("the flows to end", || client.status().paths[0].streams == 0).await;
    client.stop().await.unwrap();
    assert_eq!(signed(&client, Some(world.relays[1].id())), carried);
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_forbidden_port_nor_another_hosts_datagram_is_served() {
    let server = echo().await;
    let forbidden = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut world = World::new(&[]).await;
    world.allow_ports = vec![443, server.port()];
    world.add_wired(0, true).await;
    let client = world.client(world.config(), 1).await;
    let (_control, socket) = associate(&client).await;
    let intruder = std::net::UdpSocket::bind("127.0.0.2:0").unwrap();
    intruder.send_to(&datagram(server, b"intruder"), socket.peer_addr().unwrap()).unwrap();
    socket.send(&datagram(forbidden.local_addr().unwrap(), b"forbidden")).await.unwrap();
    round_trip(&socket, &datagram(server, b"allowed")).await;
    until("the forbidden flow to be given up", || client.status().failed_connections == 1).await;
    for silent in [forbidden, intruder] {
        silent.set_nonblocking(true).unwrap();
        assert!(silent.recv(&mut [0; 64]).is_err());
    }
    client.stop().await.unwrap();
    assert_eq!(signed(&client, None), 2 * (7 + 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_with_more_flows_than_fit_does_not_shut_out_another() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (_control, busy) = associate(&client).await;
    for _ in 0..150 {
        round_trip(&busy, &datagram(echo().await, b"peer")).await;
    }
    let (_control, other) = associate(&client).await;
    round_trip(&other, &datagram(echo().await, b"query")).await;
    until("the idlest flows to end", || client.status().paths[0].streams == 128).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_ends_with_its_socket_though_the_association_stays_open() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (_control, socket) = associate(&client).await;
    let site = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket.send(&datagram(site.local_addr().unwrap(), b"play")).await.unwrap();
    let (_, exit) = site.recv_from(&mut [0; 4]).await.unwrap();
    tokio::spawn(async move {
        loop {
            site.send_to(b"frame", exit).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    socket.recv(&mut [0; 64]).await.unwrap();
    drop(socket);
    until("the flow to end", || client.status().paths[0].streams == 0).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_ends_at_once_if_its_socket_closed_before_the_first_answer() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    // No other test has this address, so none can take the port once it is free.
    let address = SocketAddr::from(([127, 0, 0, 78], 0));
    let application = UdpSocket::bind(address).await.unwrap().local_addr().ok();
    let site = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let port = site.local_addr().unwrap().port();
    let mut flows = client.flows();
    let deliver = |_: &[u8]| ();
    let flow = Flow { host: "127.0.0.1".into(), port, association: 1, application, deliver };
    flows.send((), b"play", || flow);
    let (_, exit) = site.recv_from(&mut [0; 4]).await.unwrap();
    tokio::spawn(async move {
        loop {
            site.send_to(b"frame", exit).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    // That is sooner than the flow would end for being idle.
    until("the flow to end", || client.status().paths[0].streams == 0).await;
}

/// It takes 10 s. On one thread, the whole burst is queued before its flow begins.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_burst_is_passed_on_whole_though_its_socket_closed_before_the_first_answer() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    *world.relays[0].conduct.act.lock() = Act::Send(b"\0\x02ok".to_vec());
    let address = SocketAddr::from(([127, 0, 0, 79], 0));
    let application = UdpSocket::bind(address).await.unwrap().local_addr().ok();
    let mut flows = client.flows();
    for _ in 0..15 {
        let deliver = |_: &[u8]| ();
        let host = "localhost".into();
        let flow = Flow { host, port: 5004, association: 1, application, deliver };
        flows.send((), &[0; 20_000], || flow);
    }
    until("the flow to begin", || !world.relays[0].conduct.targets.lock().is_empty()).await;
    until("the flow to end", || client.status().paths[0].streams == 0).await;
    client.stop().await.unwrap();
    assert_eq!(signed(&client, None), 15 * (20_000 + 2) + (2 + 2));
}

#[simulated]
async fn no_exit_is_blamed_for_limiting_datagrams_to_a_destination_that_none_can_reach() {
    let world = World::new(&[true; 3]).await;
    let client = world.client(world.config(), 2).await;
    for relay in &world.relays {
        *relay.conduct.act.lock() = Act::Deny(Denial::Refused);
    }
    let mut flows = client.flows();
    for _ in 0..3000 {
        let deliver = |_: &[u8]| ();
        let host = "localhost".into();
        let flow = Flow { host, port: 5004, association: 1, application: None, deliver };
        flows.send((), b"anyone?", || flow);
        tokio::time::sleep(Duration::from_millis(20)).await;
        world.assert_nobody_is_blamed(&client);
    }
}

/// It takes 15 s.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn the_flow_of_a_device_whose_close_was_lost_ends() {
    if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
        return;
    }
    let set_link = |state| tollgate_testkit::ip(&format!("link set lo {state}"));
    set_link("up");
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (control, socket) = associate_device(&client).await;
    round_trip(&socket, &datagram(echo().await, b"hello")).await;
    // An acknowledgement that was still due would be lost too, and its retransmission would bring a reset.
    tokio::time::sleep(Duration::from_secs(1)).await;

    set_link("down");
    control.set_zero_linger().unwrap();
    drop(control);
    set_link("up");
    // That is sooner than the flow would end for being idle.
    until("the flow to end", || client.status().paths.iter().all(|path| path.streams == 0)).await;
}

/// It takes 45 s.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_to_a_device_that_has_vanished_is_not_paid_for_until_it_is_back() {
    if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
        return;
    }
    stream_to_a_device_that_vanished(Duration::from_secs(40)).await;
}

/// Open: see `journal/bugs/bug-n222-a-vanished-device.md`.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "bytes were paid for")]
async fn a_stream_to_a_device_that_has_just_vanished_is_not_paid_for() {
    // The other process passes only by failing as expected.
    if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
        panic!("bytes were paid for");
    }
    stream_to_a_device_that_vanished(Duration::ZERO).await;
}

#[cfg(target_os = "linux")]
async fn stream_to_a_device_that_vanished(ago: Duration) {
    tollgate_testkit::ip("link set lo up");
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    let (_control, socket) = associate_device(&client).await;
    let site = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket.send(&datagram(site.local_addr().unwrap(), b"play")).await.unwrap();
    let (_, exit) = site.recv_from(&mut [0; 10]).await.unwrap();

    tollgate_testkit::ip("route add blackhole 127.0.0.2 table local");
    tokio::time::sleep(ago).await;
    for _ in 0..50 {
        site.send_to(&[0; 1000], exit).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(signed(&client, None) < 10_000, "{} bytes were paid for", signed(&client, None));

    tollgate_testkit::ip("route del blackhole 127.0.0.2 table local");
    socket.send(&datagram(site.local_addr().unwrap(), b"back")).await.unwrap();
    until("the stream to go on", || signed(&client, None) > 10_000).await;
}
