//! Destinations on the bypass list, through each of the proxies.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_client::{Bypass, Client, Config};
use tollgate_testkit::loopback::listen;
use tollgate_testkit::simulated;

use crate::proxies::{exchange, get, read_head, socks};
use crate::udp::{associate, datagram, echo, round_trip};
use crate::world::{World, content, signed};

async fn client(world: &World, rule: &str) -> Client {
    world.client(Config { bypass: vec![rule.parse().unwrap()], ..world.config() }, 1).await
}

#[simulated(and_real)]
async fn a_bypassed_site_costs_nothing_and_is_hidden_from_the_exit_by_every_proxy() {
    let world = World::new(&[true]).await;
    let client = client(&world, "localhost").await;
    let size = 3_000_000u64;
    let port = world.origin.port();
    let mut answer = Vec::new();
    let (code, mut stream) = socks(&client, port, &size.to_be_bytes()).await;
    stream.read_to_end(&mut answer).await.unwrap();
    assert!(code == 0 && answer == content(size));

    let http = client.addresses().http;
    let request = format!("CONNECT LocalHost:{port} HTTP/1.1\r\n\r\n");
    let answer = exchange(http, &[request.as_bytes(), &size.to_be_bytes()].concat()).await;
    assert!(answer.strip_prefix(b"HTTP/1.1 200 OK\r\n\r\n") == Some(&content(size)));

    let site = listen();
    let port = site.local_addr().unwrap().port();
    let url = format!("http://localhost:{port}/");
    let serving = async {
        let mut stream = site.accept().await.unwrap().0;
        assert!(read_head(&mut stream).await.starts_with("GET / HTTP/1.1"));
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok").await.unwrap();
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
    };
    assert!(tokio::join!(get(http, &url), serving).0.ends_with("\r\n\r\nok"));

    // A site that is down is not tried through the exit instead.
    drop(site);
    assert!(get(http, &url).await.starts_with("HTTP/1.1 502"));
    assert_eq!(socks(&client, port, &[]).await.0, 5);
    client.stop().await.unwrap();
    assert_eq!(*world.relays[0].conduct.targets.lock(), []);
    assert_eq!(signed(&client, None), 0);
}

#[simulated]
async fn a_range_covers_its_addresses_and_no_name_is_resolved_to_test_it() {
    let world = World::new(&[true]).await;
    let client = client(&world, &world.origin.ip().to_string()).await;
    let targets_after = async |host: &str| {
        let request = format!("CONNECT {host}:{} HTTP/1.1\r\n\r\n", world.origin.port());
        let request = [request.as_bytes(), &9u64.to_be_bytes()].concat();
        assert!(exchange(client.addresses().http, &request).await.ends_with(&content(9)));
        world.relays[0].conduct.targets.lock().len()
    };
    let address = world.origin.ip().to_string();
    assert_eq!(targets_after(&address).await, 0);
    assert_eq!(targets_after("localhost").await, 1);
    client.set_bypass(Bypass::default());
    assert_eq!(targets_after(&address).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn bypassed_datagrams_take_no_exit_and_another_device_cannot_reach_loopback() {
    let world = World::new(&[true]).await;
    let client = client(&world, "127.0.0.0/8").await;
    let private = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    #[cfg(target_os = "linux")]
    let _device = {
        let (control, socket) = crate::udp::associate_device(&client).await;
        socket.send(&datagram(private.local_addr().unwrap(), b"guest")).await.unwrap();
        control
    };
    let (_control, socket) = associate(&client).await;
    let server = echo().await;
    for size in [0, 1, 1200, 65_000] {
        round_trip(&socket, &datagram(server, &content(size))).await;
    }
    private.set_nonblocking(true).unwrap();
    assert!(private.recv(&mut [0; 64]).is_err());
    assert_eq!(*world.relays[0].conduct.targets.lock(), []);
}

/// Any server at such an address, the proxy included, would take the guest for a local program.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn another_device_reaches_no_address_of_this_machine() {
    if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
        return;
    }
    tollgate_testkit::ip("link set lo up");
    tollgate_testkit::ip("address add 192.0.2.1/32 dev lo");
    let world = World::new(&[true]).await;
    let client = client(&world, "192.0.2.0/24").await;
    let server = std::net::TcpListener::bind("192.0.2.1:0").unwrap();
    for (caller, status) in [([127, 0, 0, 1], "200"), ([127, 0, 0, 2], "403")] {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind((caller, 0).into()).unwrap();
        let mut stream = socket.connect(client.addresses().http.unwrap()).await.unwrap();
        let request = format!("CONNECT {} HTTP/1.1\r\n\r\n", server.local_addr().unwrap());
        stream.write_all(request.as_bytes()).await.unwrap();
        let head = read_head(&mut stream).await;
        assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{head}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bypassed_flow_outlasts_a_datagram_that_is_refused() {
    let world = World::new(&[true]).await;
    let client = client(&world, "127.0.0.0/8").await;
    let (_control, socket) = associate(&client).await;
    let server = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = server.local_addr().unwrap();
    socket.send(&datagram(address, b"play")).await.unwrap();
    let (_, flow) = server.recv_from(&mut [0; 4]).await.unwrap();
    // A socket that is connected elsewhere refuses the flow's datagrams, and keeps its port.
    server.connect("127.0.0.1:9").await.unwrap();
    socket.send(&datagram(address, b"lost")).await.unwrap();
    // The proxy takes an association's datagrams in order.
    round_trip(&socket, &datagram(echo().await, b"later")).await;
    server.connect(flow).await.unwrap();
    server.send(b"stream").await.unwrap();
    let mut answer = [0; 64];
    let heard = tokio::time::timeout(std::time::Duration::from_secs(60), socket.recv(&mut answer));
    let size = heard.await.expect("the flow has ended").unwrap();
    assert_eq!(answer[..size], datagram(address, b"stream"));
}
