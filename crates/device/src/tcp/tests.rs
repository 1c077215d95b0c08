//! Connections against the kernel's own TCP, through a real TUN in a network namespace.

#![allow(clippy::unwrap_used, reason = "a failed step should fail its test")]

use std::collections::HashMap;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use smoltcp::wire::{TcpControl, TcpSeqNumber};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Connection;
use crate::tun::{Ends, MTU, Packet, Tun};

/// It only tells a hang from a slow machine.
const HANG: Duration = Duration::from_secs(150);

/// One direction of a connection.
#[derive(Clone, Copy, Debug, Default)]
struct Transfer {
    size: usize,
    first_write: usize,
    later_writes: usize,
    /// The reader is busy for this long before its first read, and again halfway.
    pause: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct Case {
    upload: Transfer,
    download: Transfer,
    receive_buffer: Option<u32>,
}

impl Transfer {
    fn content(self) -> Vec<u8> {
        let mut content = vec![0; self.size];
        StdRng::seed_from_u64(self.size as u64).fill_bytes(&mut content);
        content
    }

    async fn write(self, mut to: impl AsyncWrite + Unpin) {
        let content = self.content();
        let (first, rest) = content.split_at(self.first_write.min(self.size));
        to.write_all(first).await.unwrap();
        for piece in rest.chunks(self.later_writes.max(1)) {
            sleep(Duration::from_millis(1)).await;
            to.write_all(piece).await.unwrap();
        }
        to.shutdown().await.unwrap();
    }

    async fn read(self, mut from: impl AsyncRead + Unpin) {
        let mut arrived = vec![0; self.size / 2];
        sleep(self.pause).await;
        from.read_exact(&mut arrived).await.unwrap();
        sleep(self.pause).await;
        from.read_to_end(&mut arrived).await.unwrap();
        assert_eq!(arrived.len(), self.size, "a cut stream ended cleanly");
        assert!(arrived == self.content(), "{self:?} was changed");
    }
}

/// Runs all the cases at once. Of the kernel's packets, `loss` are dropped, as by a TUN's full queue.
async fn run(cases: Vec<Case>, loss: f64) {
    // SAFETY: the table of descriptors stays shared.
    #[allow(unsafe_code, reason = "only this thread may move to the new network")]
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }
        .expect("this test needs root");
    let device = tun_rs::DeviceBuilder::new().ipv4("198.18.0.1", 24, None).mtu(MTU as u16);
    let device = device.build_sync().unwrap();
    let tun = Tun::new(device.as_fd().try_clone_to_owned().unwrap()).unwrap();
    let (accepted, mut far_ends) = mpsc::unbounded_channel();
    tokio::spawn(accept(tun, loss, accepted));
    let mut tasks = JoinSet::new();
    for (port, &case) in (1..).zip(&cases) {
        tasks.spawn(async move {
            let socket = TcpSocket::new_v4().unwrap();
            if let Some(size) = case.receive_buffer {
                socket.set_recv_buffer_size(size).unwrap();
            }
            let site = SocketAddr::from(([198, 18, 0, 9], port));
            let mut stream = socket.connect(site).await.unwrap();
            let (from, to) = stream.split();
            tokio::join!(case.upload.write(to), case.download.read(from));
        });
    }
    for _ in &cases {
        let (port, far_end) = far_ends.recv().await.unwrap();
        let case = cases[usize::from(port) - 1];
        tasks.spawn(async move {
            let far_end = &*far_end;
            tokio::join!(case.upload.read(far_end), case.download.write(far_end), far_end.run());
        });
    }
    timeout(HANG, tasks.join_all()).await.expect("a connection hangs");
}

async fn accept(tun: Tun, loss: f64, accepted: mpsc::UnboundedSender<(u16, Arc<Connection>)>) {
    let mut random = StdRng::seed_from_u64(1);
    let mut connections = HashMap::<_, Weak<Connection>>::new();
    let mut buffer = vec![0; MTU];
    while let Ok(packet) = tun.receive(&mut buffer).await {
        let Some(Packet::Tcp { ends, segment }) = Packet::parse(packet) else { continue };
        if random.random_bool(loss) {
            continue;
        }
        if let Some(connection) = connections.get(&ends).and_then(Weak::upgrade) {
            connection.handle_segment(&segment);
        } else if let Some(connection) = Connection::new(&tun, ends, &segment).map(Arc::new) {
            connection.accept();
            connections.insert(ends, Arc::downgrade(&connection));
            accepted.send((ends.destination.port(), connection)).ok();
        }
    }
}

#[tokio::test]
async fn the_kernels_upload_that_ends_at_the_windows_edge_is_whole() {
    let case = |short: usize| {
        let size = (512 << 10) - short;
        let pause = Duration::from_millis(300);
        let upload = Transfer { size, first_write: size, later_writes: 0, pause };
        Case { upload, ..Case::default() }
    };
    run((0..64).map(case).collect(), 0.0).await;
}

#[tokio::test]
async fn the_kernels_download_goes_on_after_its_reader_has_paused() {
    let case = |number: usize| {
        let pause = Duration::from_millis(1500);
        let size = 200_000 + 2000 * number;
        let download = Transfer { size, first_write: 60_000, later_writes: 2000, pause };
        Case { download, receive_buffer: Some(64 << 10), ..Case::default() }
    };
    run((0..20).map(case).collect(), 0.0).await;
}

fn random_cases() -> Vec<Case> {
    let transfer = |random: &mut StdRng| {
        let size = random.random_range(0..1 << 20) >> [0, 0, 2, 8, 20][random.random_range(0..5)];
        Transfer {
            size,
            first_write: random.random_range(0..=size),
            later_writes: size / random.random_range(1..300) + 1,
            pause: Duration::from_millis([0, 50, 700][random.random_range(0..3)]),
        }
    };
    let case = |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let receive_buffer = random.random_bool(0.7).then(|| 4096 << random.random_range(0..7));
        Case { upload: transfer(random), download: transfer(random), receive_buffer }
    };
    (0..200).map(case).collect()
}

#[tokio::test]
async fn the_kernels_streams_are_whole_with_any_sizes_windows_pauses_and_half_closes() {
    run(random_cases(), 0.0).await;
}

#[tokio::test]
async fn the_kernels_streams_are_whole_though_its_packets_are_lost() {
    run(random_cases(), 0.02).await;
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_told_when_its_silent_application_is_given_up() {
    let (descriptor, _deaf) = std::os::unix::net::UnixDatagram::pair().unwrap();
    let end = "192.0.2.1:5".parse().unwrap();
    let ends = Ends { application: end, destination: end };
    let syn = super::socket::bare(TcpControl::Syn, TcpSeqNumber(0), None);
    let connection = Connection::new(&Tun::new(descriptor.into()).unwrap(), ends, &syn).unwrap();
    // This polls the read only when it has been woken.
    let mut read = FuturesUnordered::from_iter([async { (&connection).read_u8().await }]);
    let served = connection.serve(async { read.next().await.unwrap().map(drop) });
    timeout(HANG, served).await.expect("its stream is kept for ever").unwrap_err();
}
