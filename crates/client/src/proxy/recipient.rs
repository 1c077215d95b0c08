//! Decides whether a UDP flow's application is still there, so that nobody pays for a stream to a closed socket.
//!
//! UDP has no close, and ICMP errors may never come. A socket on this machine shows that it is open by holding its
//! port. One on another device shows it only by sending, as it must for a NAT (RFC 4787, REQ-6).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tollgate_runtime::net;

use crate::timers;

const DNS_PORT: u16 = 53;

/// The application's end of a flow.
pub struct Recipient {
    timeout: Duration,
    signs: Mutex<Signs>,
    closed: CancellationToken,
}

struct Signs {
    socket: Socket,
    /// When it last sent a datagram, or had a socket for one.
    latest: Instant,
}

#[derive(Clone, Copy)]
enum Socket {
    Unanswered(SocketAddr),
    Open { address: SocketAddr, checked: Instant },
    OutOfSight,
}

impl Socket {
    /// A free port may be one that has just closed, or one that a NAT on this machine uses for another device.
    /// Few NATs use a loopback address. Other systems than Linux also let a port be bound beside a wildcard socket.
    fn find(address: SocketAddr) -> Self {
        let is_linux = cfg!(any(target_os = "linux", target_os = "android"));
        if is_linux && address.ip().to_canonical().is_loopback()
            || bind_failure(address) == Some(io::ErrorKind::AddrInUse)
        {
            Self::Unanswered(address)
        } else {
            Self::OutOfSight
        }
    }
}

fn bind_failure(address: SocketAddr) -> Option<io::ErrorKind> {
    net::bind_udp_now(address).err().map(|error| error.kind())
}

impl Recipient {
    /// For a flow from this socket, if it has one, to a destination with this port. Call it as soon as the
    /// first datagram comes, while the socket is most likely to be open.
    pub fn new(socket: Option<SocketAddr>, destination_port: u16) -> Self {
        let socket = socket.map_or(Socket::OutOfSight, Socket::find);
        Self {
            timeout: if destination_port == DNS_PORT { timers::DNS_IDLE } else { timers::UDP_IDLE },
            signs: Mutex::new(Signs { socket, latest: Instant::now() }),
            closed: CancellationToken::new(),
        }
    }

    /// Notes a datagram from the application.
    pub fn handle_upload(&self) {
        self.signs.lock().latest = Instant::now();
    }

    /// Notes a datagram that is about to be delivered.
    pub fn handle_download(&self) {
        let now = Instant::now();
        let mut signs = self.signs.lock();
        let (address, is_first) = match signs.socket {
            Socket::Unanswered(address) => (address, true),
            Socket::Open { address, checked } if now >= checked + timers::SOCKET_CHECK => {
                (address, false)
            }
            Socket::Open { .. } | Socket::OutOfSight => return,
        };
        match bind_failure(address) {
            Some(io::ErrorKind::AddrInUse) => {
                *signs = Signs { socket: Socket::Open { address, checked: now }, latest: now };
            }
            Some(_) if is_first => signs.socket = Socket::OutOfSight,
            None | Some(io::ErrorKind::AddrNotAvailable) => self.closed.cancel(),
            Some(_) => {}
        }
    }

    /// Whether an answer has found its socket closed.
    pub fn has_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    /// Waits until its socket has closed, or has given no sign for as long as a flow may be idle.
    pub async fn gone(&self) {
        let deadline = || self.signs.lock().latest + self.timeout;
        let idle = async {
            while Instant::now() < deadline() {
                sleep_until(deadline()).await;
            }
        };
        self.closed.run_until_cancelled(idle).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    const HOUR_S: u64 = 3600;

    /// For how many seconds, up to an hour, a site's stream goes on.
    async fn stream_s(recipient: &Recipient, sends: bool) -> u64 {
        let began = Instant::now();
        for _ in 0..HOUR_S {
            recipient.handle_download();
            if sends {
                recipient.handle_upload();
            }
            if timeout(Duration::from_secs(1), recipient.gone()).await.is_ok() {
                break;
            }
        }
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_to_a_silent_socket_on_this_machine_lasts_until_it_closes() {
        let socket = net::bind_udp_now(([127, 0, 0, 77], 0).into()).unwrap();
        let recipient = Recipient::new(socket.local_addr().ok(), 5004);
        assert_eq!(stream_s(&recipient, false).await, HOUR_S);
        drop(socket);
        assert_eq!(stream_s(&recipient, false).await, 0);
    }

    /// For how many seconds a stream goes on, whose socket closed before or after the flow began.
    #[cfg(target_os = "linux")]
    async fn unanswered_stream_s(closes_first: bool) -> u64 {
        tollgate_testkit::ip("link set lo up");
        tollgate_testkit::ip("address add 192.0.2.2/32 dev lo");
        let socket = net::bind_udp_now(([192, 0, 2, 2], 0).into()).unwrap();
        let address = socket.local_addr().ok();
        let socket = (!closes_first).then_some(socket);
        let recipient = Recipient::new(address, 5004);
        drop(socket);
        stream_s(&recipient, false).await
    }

    #[cfg(target_os = "linux")]
    #[tokio::test(start_paused = true)]
    async fn a_stream_ends_at_once_if_a_socket_outside_loopback_closed_during_the_dial() {
        if !tollgate_testkit::ran_apart(&["unshare", "--net"]) {
            assert_eq!(unanswered_stream_s(false).await, 0);
        }
    }

    /// Open: see `journal/bugs/bug-datagrams-5-socket-closed-early.md`.
    #[cfg(target_os = "linux")]
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a closed socket was paid for")]
    async fn a_stream_ends_at_once_if_a_socket_outside_loopback_closed_before_it_began() {
        // The other process passes only by failing as expected.
        if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
            panic!("a closed socket was paid for");
        }
        assert_eq!(unanswered_stream_s(true).await, 0, "a closed socket was paid for");
    }

    /// Open: see `journal/bugs/bug-blames-3-nat-to-loopback.md`.
    #[cfg(target_os = "linux")]
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a live stream was cut")]
    async fn a_stream_to_a_device_behind_a_nat_to_loopback_lasts_while_it_sends() {
        // The other process passes only by failing as expected.
        if tollgate_testkit::ran_apart(&["unshare", "--net"]) {
            panic!("a live stream was cut");
        }
        tollgate_testkit::ip("link set lo up");
        let recipient = Recipient::new("127.0.0.1:5004".parse().ok(), 5004);
        assert_eq!(stream_s(&recipient, true).await, HOUR_S, "a live stream was cut");
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_to_another_device_ends_two_minutes_after_it_last_sent() {
        let recipient = Recipient::new("192.0.2.1:5004".parse().ok(), 5004);
        assert_eq!(stream_s(&recipient, true).await, HOUR_S);
        recipient.handle_upload();
        assert_eq!(stream_s(&recipient, false).await, 120);
    }
}
