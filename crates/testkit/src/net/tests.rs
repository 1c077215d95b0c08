//! The model against what real TCP is known to do.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_runtime::net::{TcpListener, TcpStream};

use super::*;
use crate::libc_overrides;
use crate::machine::Machine;

/// A server that sends without end, and a client that counts what arrives.
struct Download {
    network: SharedNetwork,
    machines: [Machine; 2],
    received: Arc<Mutex<(u64, Option<ErrorKind>)>>,
}

impl Download {
    /// Over a 20 Mbps link with a round trip of 150 ms.
    fn start(algorithm: &'static str, loss: f64, caps_backoff: bool) -> Self {
        libc_overrides::take_over(0);
        let network = Arc::new(Mutex::new(Network::new(0)));
        let down = Shape { mbps: 1000.0, queue: Duration::from_millis(100), loss: 0.0 };
        let up = Shape { mbps: 20.0, loss, ..down };
        let access = Access { up, down, delay: Duration::from_micros(37_500), caps_backoff };
        let [mut server, mut client] = [0, 1].map(|seed| Machine::new(&network, access, seed));
        let address = SocketAddr::new(network.lock().address(server.id), 80);
        server.start(async move {
            let (mut stream, _) = TcpListener::bind(address).unwrap().accept().await.unwrap();
            stream.set_congestion(&[algorithm]);
            stream.limit_backoff(Duration::from_millis(1500), Duration::from_secs(75));
            let pattern: Vec<u8> = (0..251).cycle().take(251 * 64).collect();
            while stream.write_all(&pattern).await.is_ok() {}
        });
        let received = Arc::<Mutex<(u64, Option<ErrorKind>)>>::default();
        let count = received.clone();
        client.start(async move {
            let read: io::Result<()> = async {
                let mut stream = TcpStream::connect(address, None).await?;
                let mut buffer = [0; 251];
                loop {
                    stream.read_exact(&mut buffer).await?;
                    if !buffer.iter().copied().eq(0..251) {
                        return Err(ErrorKind::InvalidData.into());
                    }
                    count.lock().0 += 251;
                }
            }
            .await;
            count.lock().1 = read.err().map(|error| error.kind());
        });
        Self { network, machines: [server, client], received }
    }

    /// Runs for so many seconds, and returns the goodput.
    fn mbps_over(&mut self, seconds: u32) -> f64 {
        let before = self.received.lock().0;
        run(&self.network, &mut self.machines, seconds);
        (self.received.lock().0 - before) as f64 * 8e-6 / f64::from(seconds)
    }

    fn filter(&mut self, filter: Filter, seconds: u32) {
        self.network.lock().add_filter(MachineId(0), MachineId(1), filter);
        self.mbps_over(seconds);
        self.network.lock().remove_filter(MachineId(0), MachineId(1), filter);
    }

    fn error(&self) -> Option<ErrorKind> {
        self.received.lock().1
    }
}

#[test]
fn both_controllers_fill_a_clean_link_and_only_bbr_fills_a_lossy_one() {
    // Mathis's formula gives 0.94 Mbps for Reno at 1% loss on this path.
    for (algorithm, loss, expected) in [
        ("bbr", 0.0, 18.0..19.4),
        ("cubic", 0.0, 18.0..19.4),
        ("bbr", 0.01, 17.0..19.4),
        ("cubic", 0.01, 0.6..1.8),
    ] {
        let mut download = Download::start(algorithm, loss, false);
        download.mbps_over(10);
        let mbps = download.mbps_over(30);
        assert!(expected.contains(&mbps), "{algorithm} at {loss}: {mbps} Mbps");
        assert_eq!(download.error(), None);
    }
}

#[test]
fn after_a_silent_outage_a_sender_waits_out_its_backoff_unless_that_is_capped() {
    for caps_backoff in [false, true] {
        let mut download = Download::start("bbr", 0.0, caps_backoff);
        download.mbps_over(5);
        download.filter(Filter::Drop, 35);
        assert_eq!(download.mbps_over(3) > 0.0, caps_backoff);
        assert!(download.mbps_over(40) > 0.0 && download.error().is_none());
    }
}

#[test]
fn a_firewall_or_a_killed_peer_ends_a_connection_and_a_rebooted_peer_does_not() {
    let mut download = Download::start("bbr", 0.0, false);
    download.mbps_over(2);
    download.filter(Filter::Reset, 1);
    assert_eq!(download.error(), Some(ErrorKind::ConnectionReset));

    for (is_reboot, error) in [(false, Some(ErrorKind::UnexpectedEof)), (true, None)] {
        let mut download = Download::start("bbr", 0.0, false);
        download.mbps_over(2);
        if is_reboot {
            // Or an acknowledgement on its way would be answered with a reset.
            download.filter(Filter::Drop, 1);
            download.network.lock().forget_connections(MachineId(0));
        }
        download.machines[0].kill();
        download.mbps_over(10);
        assert_eq!(download.error(), error);
    }
}

#[test]
fn keepalives_keep_an_idle_connection_and_end_one_whose_address_has_gone() {
    let mut download = Download::start("bbr", 0.0, false);
    let address = SocketAddr::new(download.network.lock().address(MachineId(0)), 80);
    download.machines[0].start(async move {
        let _stream = TcpListener::bind(address).unwrap().accept().await;
        std::future::pending().await
    });
    let received = download.received.clone();
    download.machines[1].start(async move {
        let mut stream = TcpStream::connect(address, None).await.unwrap();
        stream.keep_alive(Duration::from_secs(5), Duration::from_secs(20));
        let read = stream.read_u8().await;
        received.lock().1 = read.err().map(|error| error.kind());
    });
    download.mbps_over(60);
    assert_eq!(download.error(), None);
    download.network.lock().change_address(MachineId(1), 256);
    download.mbps_over(21);
    assert_eq!(download.error(), Some(ErrorKind::TimedOut));
}

/// Linux has one `TCP_USER_TIMEOUT` for both, and does not wait out its backoff to apply it.
#[test]
fn the_limit_on_keepalives_also_ends_a_connection_whose_data_goes_unanswered() {
    let mut download = Download::start("bbr", 0.0, false);
    let address = SocketAddr::new(download.network.lock().address(MachineId(0)), 80);
    download.machines[0].start(async move {
        let _stream = TcpListener::bind(address).unwrap().accept().await;
        std::future::pending().await
    });
    let received = download.received.clone();
    download.machines[1].start(async move {
        let mut stream = TcpStream::connect(address, None).await.unwrap();
        stream.keep_alive(Duration::from_secs(5), Duration::from_secs(75));
        tokio::time::sleep(Duration::from_secs(2)).await;
        stream.write_u8(0).await.unwrap();
        let read = stream.read_u8().await;
        received.lock().1 = read.err().map(|error| error.kind());
    });
    download.mbps_over(1);
    // The link is back long before the next retransmission.
    download.filter(Filter::Drop, 65);
    download.mbps_over(10);
    assert_eq!(download.error(), None);
    download.mbps_over(2);
    assert_eq!(download.error(), Some(ErrorKind::TimedOut));
}

/// Goodput in Mbps, and the percentage of segments that are retransmissions, when so many endless
/// BBR flows share a link with a round trip of 100 ms.
fn share_link(mbps: f64, queue_ms: u64, flows: u32) -> (f64, f64) {
    libc_overrides::take_over(0);
    let network = Arc::new(Mutex::new(Network::new(0)));
    let down = Shape { mbps: 1000.0, queue: Duration::from_millis(queue_ms), loss: 0.0 };
    let up = Shape { mbps, ..down };
    let access = Access { up, down, delay: Duration::from_millis(25), caps_backoff: false };
    let mut sender = Machine::new(&network, access, 0);
    let mut receiver = Machine::new(&network, Access { up: down, ..access }, 1);
    let address = SocketAddr::new(network.lock().address(receiver.id), 80);
    receiver.start(async move {
        let listener = TcpListener::bind(address).unwrap();
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move { tokio::io::copy(&mut stream, &mut tokio::io::sink()).await });
        }
    });
    let send = move |flow| async move {
        tokio::time::sleep(flow * Duration::from_millis(200)).await;
        let mut stream = TcpStream::connect(address, None).await.unwrap();
        stream.set_congestion(&["bbr"]);
        tokio::io::copy(&mut tokio::io::repeat(0), &mut stream).await
    };
    sender.start(async move { drop(futures::future::join_all((0..flows).map(send)).await) });
    let mut machines = [sender, receiver];
    let mut totals_after = |seconds| {
        run(&network, &mut machines, seconds);
        let mut totals = [0.0; 3];
        for socket in network.lock().sockets.iter().flatten() {
            let info = socket.connection.info();
            totals[0] += info.bytes_acked as f64;
            totals[1] += f64::from(info.segments_lost);
            totals[2] += f64::from(info.segments_sent);
        }
        totals
    };
    let before = totals_after(15);
    let after = totals_after(40);
    let [acked, resent, sent] = [0, 1, 2].map(|place| after[place] - before[place]);
    (acked * 8e-6 / 40.0, 100.0 * resent / sent)
}

fn run(network: &SharedNetwork, machines: &mut [Machine], seconds: u32) {
    for _ in 0..500 * seconds {
        libc_overrides::set_now(libc_overrides::now() + Duration::from_millis(2));
        network.lock().advance_to(libc_overrides::now());
        machines.iter_mut().for_each(Machine::step);
    }
}

#[test]
fn flows_that_share_a_link_fill_it_and_lose_at_least_as_much_as_on_linux() {
    // The last figure is the percentage that Linux retransmitted through a `tbf` queue.
    for (mbps, queue_ms, flows, on_linux) in [
        (2.0, 60, 4, 17.0),
        (2.0, 60, 16, 25.0),
        (10.0, 30, 1, 0.0),
        (10.0, 30, 4, 10.0),
        (10.0, 30, 16, 18.0),
        (10.0, 350, 4, 0.0),
        (10.0, 350, 16, 18.0),
    ] {
        let (goodput, resent) = share_link(mbps, queue_ms, flows);
        let is_alike = goodput > 0.93 * mbps && (on_linux..=1.7 * on_linux + 1.0).contains(&resent);
        assert!(is_alike, "{flows} flows on {mbps} Mbps: {goodput} Mbps, {resent}% resent");
    }
}
