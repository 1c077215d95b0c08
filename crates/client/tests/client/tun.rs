//! A TUN in a network namespace, as `--tun`, `--app` and the library all carry one.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_client::Client;
use tollgate_device::{GivenResolvers, Settings};
use tollgate_testkit::loopback::{TcpListener, TcpStream};
use tollgate_testkit::{ip, ran_apart};

use crate::endings::{client, compare};
use crate::world::World;

/// All that is sent from here goes into the TUN.
const APPLICATION: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// An address of this machine's that the TUN reaches directly.
const PRIVATE_SITE: Ipv4Addr = Ipv4Addr::new(10, 9, 9, 9);

async fn covered() -> (World, Arc<Client>) {
    ip("link set lo up");
    let tun = tun_rs::DeviceBuilder::new().name("tun0").ipv4(APPLICATION, 15, None).mtu(9000);
    let tun = tun.build_sync().unwrap();
    ip(&format!("address add {PRIVATE_SITE}/32 dev lo"));
    ip("route add 10.1.0.0/16 dev lo");
    ip("route add 10.0.0.0/8 dev tun0 table 5");
    ip(&format!("rule add priority 1 from {APPLICATION} lookup 5"));
    ip("rule add priority 2 lookup local");
    ip("rule del priority 0");
    std::fs::write("/proc/sys/net/ipv4/conf/tun0/accept_local", "1").unwrap();
    let world = World::new(&[true]).await;
    let client = Arc::new(client(&world, false).await);
    let settings = Settings {
        bypass: Vec::new(),
        resolver: Ipv4Addr::LOCALHOST.into(),
        given_resolvers: GivenResolvers::default(),
    };
    let tun = tun.as_fd().try_clone_to_owned().unwrap();
    tokio::spawn(tollgate_device::carry(client.clone(), tun, settings, std::future::pending()));
    (world, client)
}

async fn connect(address: Ipv4Addr, port: u16) -> TcpStream {
    TcpStream::connect((address, port).into(), Some(APPLICATION.into())).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_through_a_tun_end_as_direct_ones_do() {
    if ran_apart(&["unshare", "--net"]) {
        return;
    }
    let (_world, client) = covered().await;
    let fake = client.stand_ins().address_of("localhost").unwrap();
    compare("through an exit", async |port| connect(fake, port).await).await;
    compare("bypassed", async |port| connect(PRIVATE_SITE, port).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tuns_bypassed_site_is_probed_while_it_is_idle() {
    if ran_apart(&["unshare", "--net"]) {
        return;
    }
    let _running = covered().await;
    let listener = TcpListener::bind((PRIVATE_SITE, 0).into()).unwrap();
    let _application = connect(PRIVATE_SITE, listener.local_addr().unwrap().port()).await;
    let (_site, caller) = listener.accept().await.unwrap();
    let socket = std::process::Command::new("ss").args(["-Htno", "src", &caller.to_string()]).output();
    let socket = String::from_utf8(socket.unwrap().stdout).unwrap();
    assert!(socket.contains("keepalive"), "{socket}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spray_of_direct_datagrams_leaves_a_tun_open_to_connections() {
    if ran_apart(&["unshare", "--net"]) {
        return;
    }
    let (world, client) = covered().await;
    let sprayer = tokio::net::UdpSocket::bind((APPLICATION, 0)).await.unwrap();
    let witness = tokio::net::UdpSocket::bind((PRIVATE_SITE, 0)).await.unwrap();
    for third in 0..44 {
        for fourth in 1..=100 {
            sprayer.send_to(b"anyone?", SocketAddr::from(([10, 1, third, fourth], 137))).await.unwrap();
        }
        // Waiting for this one keeps the interface's queue from overflowing.
        sprayer.send_to(b"!", witness.local_addr().unwrap()).await.unwrap();
        witness.recv(&mut [0]).await.unwrap();
    }
    let fake = client.stand_ins().address_of("localhost").unwrap();
    let mut application = connect(fake, world.origin.port()).await;
    application.write_u64(1).await.unwrap();
    application.read_u8().await.unwrap();
}
