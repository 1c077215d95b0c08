//! What an exit's UDP flows cost its users, and its own link.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::UdpSocket;
use tokio::time::Instant;
use tollgate_transport::{Target, wire};

use crate::world::*;

async fn site() -> (UdpSocket, Target) {
    let site = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let port = site.local_addr().unwrap().port();
    (site, Target::Datagrams { host: "127.0.0.1".into(), port })
}

#[tokio::test]
async fn datagrams_that_an_exit_drops_are_not_paid_for() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let (site, target) = site().await;
    let mut flow = tunnel.open(&target).await.unwrap();
    flow.write_all(&wire::datagram(&[7; 1000]).repeat(300)).await.unwrap();
    let mut arrived = 0;
    let mut datagram = [0; 2000];
    // A marker gets through once the exit has dealt with all before it.
    loop {
        flow.write_all(&wire::datagram(b"")).await.unwrap();
        match tokio::time::timeout(Duration::from_millis(200), site.recv(&mut datagram)).await {
            Ok(Ok(0)) => break,
            Ok(size) => arrived += size.unwrap() as u64 + 2,
            Err(_) => {}
        }
    }
    tunnel.ping().await.unwrap();
    drop(flow);
    tunnel.close().await;
    let site = site.into_std().unwrap();
    arrived += 2 + std::iter::from_fn(|| site.recv(&mut datagram).ok())
        .map(|size| size as u64 + 2)
        .sum::<u64>();
    assert!((17_000..=arrived).contains(&signed(&tunnel)), "{} for {arrived}", signed(&tunnel));
}

#[tokio::test]
async fn the_headers_of_small_datagrams_count_against_the_speed_limit() {
    const COUNT: usize = 10_000;
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.claim_mbps = 1.0).await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let (site, target) = site().await;
    let mut flow = tunnel.open(&target).await.unwrap();
    let began = Instant::now();
    let send = async {
        flow.write_all(&wire::datagram(&[7; 8])).await.unwrap();
        tokio::io::AsyncReadExt::read_u16(&mut flow).await.unwrap();
        flow.write_all(&wire::datagram(&[7; 8]).repeat(COUNT)).await.unwrap();
        loop {
            flow.write_all(&wire::datagram(b"")).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let receive = async {
        let (_, exit) = site.recv_from(&mut [0; 8]).await.unwrap();
        site.send_to(b"yes", exit).await.unwrap();
        while site.recv(&mut [0; 8]).await.unwrap() > 0 {}
    };
    tokio::select! {
        () = send => {}
        () = receive => {}
    }
    let mbps = (COUNT * (28 + 8) * 8) as f64 / began.elapsed().as_secs_f64() / 1e6;
    assert!(mbps < 1.1, "{mbps} Mbps");
}
