//! What an exit's UDP flows cost its users, and its own link.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::UdpSocket;
use tokio::time::Instant;
use tollgate_transport::{Denial, Target, wire};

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

/// Sends 50 datagrams, and returns how many arrive and from where.
async fn flood(
    flow: &mut (impl AsyncWrite + Unpin),
    site: &UdpSocket,
    round: u8,
) -> (u64, SocketAddr) {
    flow.write_all(&wire::datagram(b"hello").repeat(50)).await.unwrap();
    let mut arrived = 0;
    let mut datagram = [0; 8];
    loop {
        match tokio::time::timeout(Duration::from_millis(200), site.recv_from(&mut datagram)).await
        {
            Ok(Ok((1, exit))) if datagram[0] == round => return (arrived, exit),
            Ok(received) => arrived += u64::from(&datagram[..received.unwrap().0] == b"hello"),
            Err(_) => flow.write_all(&wire::datagram(&[round])).await.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_sites_answer_gives_consent_and_a_strangers_does_not() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let (stranger, _) = site().await;
    let (site, target) = site().await;
    let began = Instant::now();
    let mut flow = tunnel.open(&target).await.unwrap();
    let (first, exit) = flood(&mut flow, &site, 1).await;
    stranger.send_to(b"stray", exit).await.unwrap();
    let unanswered = first + flood(&mut flow, &site, 2).await.0;
    assert!((17..=17 + began.elapsed().as_secs()).contains(&unanswered), "{unanswered}");

    site.send_to(b"yes", exit).await.unwrap();
    let mut frame = [0; 5];
    flow.read_exact(&mut frame).await.unwrap();
    assert_eq!(&frame, b"\0\x03yes");
    assert_eq!(flood(&mut flow, &site, 3).await.0, 50);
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
        flow.read_u16().await.unwrap();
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

/// Open: see `journal/bugs/bug-j82-censors-and-floods.md`.
#[tokio::test]
#[should_panic(expected = "each flow has its own allowance")]
async fn more_flows_send_no_more_to_a_host_that_never_answers() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 63 * MB).await;
    let (site, target) = site().await;
    let began = Instant::now();
    let mut arrived = 0;
    for round in 0..8 {
        arrived += flood(&mut tunnel.open(&target).await.unwrap(), &site, round).await.0;
    }
    assert!(arrived <= 17 + began.elapsed().as_secs(), "each flow has its own allowance");
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_killed_exit_serves_udp_at_once_and_one_that_has_moved_forbids_only_udp() {
    let world = World::new().await;
    let (_site, target) = site().await;
    drop(world.relay().await);
    let restarted = world.relay().await;
    let (tunnel, _) = world.user(&restarted, 3 * MB).await;
    tunnel.open(&target).await.unwrap();
    drop(restarted);

    let moved = world.relay_with(0, |config| config.data.set_file_name("moved")).await;
    let (tunnel, _) = world.user(&moved, 3 * MB).await;
    // This is more than a client may have of failed dials.
    for _ in 0..1000 {
        assert_eq!(tunnel.open(&target).await.err(), Some(Denial::Forbidden.into()));
    }
    world.download(&tunnel, 1000).await;
}
