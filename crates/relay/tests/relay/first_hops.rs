//! An exit behind a first hop that takes all that it is sent, and passes it on slowly.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, timeout};
use tollgate_protocol::Contact;
use tollgate_relay::Relay;
use tollgate_testkit::loopback::{connect, listen};
use tollgate_testkit::simulated;
use tollgate_transport::{Stream, Target, Tunnel, TunnelOptions};

use crate::world::*;

/// A quarter of a credit window, and 5 s of the first hop.
const LONGEST_QUEUE: u64 = MB / 4;

/// A tunnel through a first hop of 50 kB/s each way, and the count of what that has passed on.
async fn behind_a_slow_hop(world: &World, exit: &Relay) -> (Tunnel, Arc<AtomicU64>) {
    let (near, far) = tokio::io::duplex(1 << 16);
    let (from_client, to_client) = tokio::io::split(far);
    let onward = connect(exit.contact().address).await.unwrap();
    let (from_exit, to_exit) = tokio::io::split(onward);
    let passed = Arc::<AtomicU64>::default();
    pass_slowly(from_client, to_exit, passed.clone());
    pass_slowly(from_exit, to_client, passed.clone());
    let tunnel = Tunnel::over(near, &exit.contact(), &TunnelOptions::default()).await.unwrap();
    tunnel.attach(world.network(), world.channel(exit.id(), 15 * MB)).await.unwrap();
    (tunnel, passed)
}

fn pass_slowly(
    mut from: impl AsyncRead + Send + Unpin + 'static,
    mut to: impl AsyncWrite + Send + Unpin + 'static,
    passed: Arc<AtomicU64>,
) {
    let (queue, mut queued) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut piece = [0; 1000];
        while let Ok(length @ 1..) = from.read(&mut piece).await {
            queue.send(piece[..length].to_vec()).ok();
        }
    });
    tokio::spawn(async move {
        while let Some(piece) = queued.recv().await
            && to.write_all(&piece).await.is_ok()
        {
            passed.fetch_add(piece.len() as u64, Relaxed);
            sleep(Duration::from_micros(20 * piece.len() as u64)).await;
        }
    });
}

/// A long download, of which the first hop has passed a second.
async fn download(world: &World, tunnel: &Tunnel) -> Stream {
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    stream.write_u64(5 * MB).await.unwrap();
    stream.read_exact(&mut vec![0; 50_000]).await.unwrap();
    stream
}

async fn assert_answered_soon(world: &World, tunnel: &Tunnel, passed: &AtomicU64) {
    let before = passed.load(Relaxed);
    let mut stream = tunnel.open_early(&world.target()).await.unwrap();
    stream.write_u64(1).await.unwrap();
    stream.read_u8().await.unwrap();
    let ahead = passed.load(Relaxed) - before;
    assert!(ahead < LONGEST_QUEUE, "the answer waited behind {ahead} bytes");
}

#[simulated]
async fn a_connection_does_not_wait_behind_anothers_download_in_a_slow_first_hop() {
    let world = World::new().await;
    let exit = world.relay().await;
    let (tunnel, passed) = behind_a_slow_hop(&world, &exit).await;
    let mut download = download(&world, &tunnel).await;
    tokio::spawn(async move { tokio::io::copy(&mut download, &mut tokio::io::sink()).await });
    assert_answered_soon(&world, &tunnel, &passed).await;
}

/// The way beyond the relay may be too slow to bring a large packet in many seconds.
#[simulated]
async fn a_download_begins_with_small_packets() {
    let world = World::new().await;
    let exit = world.relay().await;
    let (tunnel, _) = behind_a_slow_hop(&world, &exit).await;
    let mut stream = tunnel.open(&world.target()).await.unwrap();
    stream.write_u64(MB).await.unwrap();
    let mut received = 0;
    while received < 100_000 {
        // Each packet is read before the next can have come.
        let packet = stream.read(&mut [0; 100_000]).await.unwrap();
        assert!((1..=(received / 8).max(2800)).contains(&packet), "{packet} after {received}");
        received += packet;
    }
}

#[simulated]
async fn a_cancelled_download_leaves_only_a_short_queue_in_a_slow_first_hop() {
    let world = World::new().await;
    let exit = world.relay().await;
    let (tunnel, passed) = behind_a_slow_hop(&world, &exit).await;
    drop(download(&world, &tunnel).await);
    assert_answered_soon(&world, &tunnel, &passed).await;
}

/// No receipt says that such bytes have come, and the window would stay shut for every other stream.
#[simulated]
async fn bytes_that_no_application_takes_are_acknowledged_through_a_first_hop() {
    let world = World::new().await;
    let exit = world.relay().await;
    let (tunnel, passed) = behind_a_slow_hop(&world, &exit).await;
    // One stream that nobody reads is soon sent no more, so the bytes are spread over many.
    let site = listen();
    let mut paused = Vec::new();
    for _ in 0..200 {
        let stream = tunnel.open(&site.local_addr().unwrap().into()).await.unwrap();
        paused.push((stream, site.accept().await.unwrap().0));
    }
    let before = passed.load(Relaxed);
    for (_, far) in &mut paused {
        far.write_all(&[0; 4000]).await.unwrap();
    }
    // A keepalive acknowledges them too, but only after 10 s or more.
    let mut so_far = before;
    while so_far <= before + 350_000 {
        let more = || Some(passed.load(Relaxed)).filter(|now| *now > so_far);
        let moved = timeout(Duration::from_secs(8), until("the downloads to go on", more)).await;
        so_far = moved.expect("the exit waited for a keepalive");
    }
}

#[simulated]
async fn a_request_does_not_wait_behind_uploads_in_a_slow_first_hop() {
    let world = World::new().await;
    let exit = world.relay().await;
    let (tunnel, passed) = behind_a_slow_hop(&world, &exit).await;
    let site = listen();
    for _ in 0..5 {
        let mut upload = tunnel.open(&site.local_addr().unwrap().into()).await.unwrap();
        tokio::spawn(async move { tokio::io::copy(&mut tokio::io::repeat(7), &mut upload).await });
    }
    until("the uploads to begin", || (passed.load(Relaxed) > 70_000).then_some(())).await;
    assert_answered_soon(&world, &tunnel, &passed).await;
}

#[simulated]
async fn a_request_does_not_wait_for_a_whole_frame_of_each_of_many_uploads() {
    let world = World::new().await;
    let exit = world.relay().await;
    let (tunnel, passed) = behind_a_slow_hop(&world, &exit).await;
    let site = listen();
    let mut uploads = Vec::new();
    for _ in 0..100 {
        let upload = tunnel.open(&site.local_addr().unwrap().into()).await.unwrap();
        uploads.push((upload, site.accept().await.unwrap().0));
    }
    let before = passed.load(Relaxed);
    for (mut upload, mut far) in uploads {
        tokio::spawn(async move { tokio::io::copy(&mut tokio::io::repeat(7), &mut upload).await });
        tokio::spawn(async move { tokio::io::copy(&mut far, &mut tokio::io::sink()).await });
    }
    until("the uploads to begin", || (passed.load(Relaxed) > before + 70_000).then_some(())).await;
    assert_answered_soon(&world, &tunnel, &passed).await;
}

/// The session's own first hop is well and its spare lanes answer, so the client's pool sees nothing wrong.
async fn assert_outlives_the_first_hop_that_took_over(is_dropped: bool) {
    for seconds_between in [0, 3] {
        let world = World::new().await;
        let exit = world.relay().await;
        let relays = [world.relay_with(1, |_| {}).await, world.relay_with(2, |_| {}).await];
        let (own, _) = world.user(&relays[0], 100 * MB).await;
        let (near, mut far) = tokio::io::duplex(1 << 16);
        let mut onward = connect(relays[1].contact().address).await.unwrap();
        let (silence, silenced) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = silenced => std::future::pending().await,
                _ = tokio::io::copy_bidirectional(&mut far, &mut onward) => {}
            }
        });
        let options = TunnelOptions::default();
        let other = Tunnel::over(near, &relays[1].contact(), &options).await.unwrap();
        other.attach(world.network(), world.channel(relays[1].id(), 100 * MB)).await.unwrap();
        let way = own.open(&Target::Relay(exit.contact())).await.unwrap();
        let tunnel = Tunnel::over(way, &exit.contact(), &options).await.unwrap();
        tunnel.attach(world.network(), world.channel(exit.id(), 100 * MB)).await.unwrap();
        tunnel.set_first_hops(vec![own.clone(), other.clone()]);
        world.download(&tunnel, 2 * MB).await;
        until("two stripes", || (tunnel.link().lanes().len() >= 4).then_some(())).await;

        tunnel.link().close_lane(0);
        sleep(Duration::from_secs(seconds_between)).await;
        silence.send(()).unwrap();
        if is_dropped {
            tunnel.set_first_hops(vec![own]);
        }
        timeout(Duration::from_secs(4), world.download(&tunnel, MB)).await.unwrap();
    }
}

#[simulated]
async fn a_download_outlives_the_first_hop_that_took_over_from_its_closed_lane() {
    assert_outlives_the_first_hop_that_took_over(false).await;
}

#[simulated]
async fn a_session_keeps_a_lane_when_the_hop_that_took_over_is_dropped_and_no_spare_is_left() {
    let world = World::new().await;
    let exit = world.relay().await;
    let relays = [world.relay_with(1, |_| {}).await, world.relay_with(2, |_| {}).await];
    let (own, _) = world.user(&relays[0], 100 * MB).await;
    let (other, _) = world.user(&relays[1], 100 * MB).await;
    let way = own.open(&Target::Relay(exit.contact())).await.unwrap();
    let tunnel = Tunnel::over(way, &exit.contact(), &TunnelOptions::default()).await.unwrap();
    tunnel.attach(world.network(), world.channel(exit.id(), 15 * MB)).await.unwrap();
    tunnel.set_first_hops(vec![own.clone(), other.clone()]);
    world.download(&tunnel, 2 * MB).await;
    until("two stripes", || (tunnel.link().lanes().len() >= 4).then_some(())).await;
    tunnel.link().close_lane(0);
    sleep(Duration::from_secs(3)).await;
    for (id, role, _) in tunnel.link().lanes() {
        if role == tollgate_transport::link::Role::Spare {
            tunnel.link().close_lane(id);
        }
    }
    tunnel.set_first_hops(vec![own]);
    sleep(Duration::from_secs(1)).await;
    timeout(Duration::from_secs(4), world.download(&tunnel, MB)).await.unwrap();
}

/// The pool drops a first hop whose channel has expired, though its connection stays open.
#[simulated]
async fn a_download_outlives_a_first_hop_that_took_over_and_was_then_dropped() {
    assert_outlives_the_first_hop_that_took_over(true).await;
}

/// There is no first hop here: the client's own uplink slows, and its socket fills.
async fn assert_answered_on_a_fallen_uplink(resumptions: usize) {
    const FAST_BYTES: u64 = 4 * MB;
    let world = World::new().await;
    let exit = world.relay().await;
    let uplink = TcpSocket::new_v4().unwrap();
    uplink.set_recv_buffer_size(32 << 10).unwrap();
    uplink.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let uplink = uplink.listen(1).unwrap();
    let contact = Contact { address: uplink.local_addr().unwrap(), ..exit.contact() };
    let exit_address = exit.contact().address;
    let passed = Arc::<AtomicU64>::default();
    let count = passed.clone();
    let carry = move |client: TcpStream, count: Arc<AtomicU64>, turn: Arc<Mutex<()>>| async move {
        let (mut from_client, mut to_client) = client.into_split();
        let (mut from_exit, mut to_exit) = TcpStream::connect(exit_address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_exit, &mut to_client).await });
        let mut piece = [0; 8000];
        while let length @ 1.. = from_client.read(&mut piece).await? {
            to_exit.write_all(&piece[..length]).await?;
            if count.fetch_add(length as u64, Relaxed) > FAST_BYTES {
                // All of the session's connections share the one uplink.
                let _turn = turn.lock().await;
                sleep(Duration::from_micros(5 * length as u64)).await;
            }
        }
        std::io::Result::Ok(())
    };
    let connections = Arc::new(Mutex::new(tokio::task::JoinSet::new()));
    let carried = connections.clone();
    tokio::spawn(async move {
        let turn = Arc::<Mutex<()>>::default();
        while let Ok((client, _)) = uplink.accept().await {
            carried.lock().await.spawn(carry(client, count.clone(), turn.clone()));
        }
    });
    let tunnel = Tunnel::connect(&contact, &TunnelOptions::default()).await.unwrap();
    tunnel.attach(world.network(), world.channel(exit.id(), 15 * MB)).await.unwrap();
    let site = listen();
    let mut uploads = Vec::new();
    for _ in 0..100 {
        let upload = tunnel.open(&site.local_addr().unwrap().into()).await.unwrap();
        uploads.push((upload, site.accept().await.unwrap().0));
    }
    for (mut upload, mut far) in uploads {
        tokio::spawn(async move { tokio::io::copy(&mut tokio::io::repeat(7), &mut upload).await });
        tokio::spawn(async move { tokio::io::copy(&mut far, &mut tokio::io::sink()).await });
    }
    until("the uplink to fall", || (passed.load(Relaxed) > FAST_BYTES + MB / 4).then_some(()))
        .await;
    for _ in 0..resumptions.max(1) {
        if resumptions > 0 {
            tunnel.await_resumption();
            connections.lock().await.abort_all();
            tunnel.resume(tunnel.dial_leg(&contact, None).await.unwrap());
            let caught_up = passed.load(Relaxed) + MB / 2;
            until("the new leg to carry", || (passed.load(Relaxed) > caught_up).then_some(()))
                .await;
        }
        let before = passed.load(Relaxed);
        let mut stream = tunnel.open_early(&world.target()).await.unwrap();
        stream.write_u64(1).await.unwrap();
        stream.read_u8().await.unwrap();
        let ahead = passed.load(Relaxed) - before;
        assert!(ahead < MB, "the answer waited behind {ahead} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_does_not_wait_behind_many_uploads_when_the_uplink_falls() {
    assert_answered_on_a_fallen_uplink(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_does_not_wait_behind_many_uploads_after_a_resumption_on_a_fallen_uplink() {
    // The queue varies in length, so there are several tries.
    assert_answered_on_a_fallen_uplink(6).await;
}
