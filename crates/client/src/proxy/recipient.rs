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
    Unchecked(SocketAddr),
    Open { address: SocketAddr, checked: Instant },
    OutOfSight,
}

impl Recipient {
    /// For a flow from this socket, if it has one, to a destination with this port.
    pub fn new(socket: Option<SocketAddr>, destination_port: u16) -> Self {
        let socket = socket.map_or(Socket::OutOfSight, Socket::Unchecked);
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
        let (address, was_open) = match signs.socket {
            Socket::Unchecked(address) => (address, false),
            Socket::Open { address, checked } if now >= checked + timers::SOCKET_CHECK => {
                (address, true)
            }
            Socket::Open { .. } | Socket::OutOfSight => return,
        };
        let failure = net::bind_udp_now(address).err().map(|error| error.kind());
        match failure {
            Some(io::ErrorKind::AddrInUse) => {
                *signs = Signs { socket: Socket::Open { address, checked: now }, latest: now };
            }
            _ if !was_open => signs.socket = Socket::OutOfSight,
            None | Some(io::ErrorKind::AddrNotAvailable) => self.closed.cancel(),
            Some(_) => {}
        }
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

    #[tokio::test(start_paused = true)]
    async fn a_stream_to_another_device_ends_two_minutes_after_it_last_sent() {
        let recipient = Recipient::new("192.0.2.1:5004".parse().ok(), 5004);
        assert_eq!(stream_s(&recipient, true).await, HOUR_S);
        recipient.handle_upload();
        assert_eq!(stream_s(&recipient, false).await, 120);
    }
}
