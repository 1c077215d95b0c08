//! SOCKS5 `UDP ASSOCIATE` (RFC 1928, section 7).
//!
//! The datagrams between one of the application's ports and one destination are a *flow*. Each flow
//! is a metered stream to an exit, so it is routed, paid for and resumed like a TCP connection.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep_until;
use tollgate_runtime::net::TcpStream;
use tollgate_transport::{Target, wire};

use super::address::read_address;
use super::flows::Place;
use crate::dial::{Dialer, EarlyData};
use crate::timers;

/// Datagrams that may wait for a flow's stream. More are dropped.
const QUEUE: usize = 128;
const DNS_PORT: u16 = 53;

/// A datagram from the application.
#[derive(Debug, PartialEq)]
pub struct Datagram<'a> {
    /// The header, which the answers carry too.
    pub header: &'a [u8],
    /// Where it goes.
    pub host: String,
    /// And to what port.
    pub port: u16,
    /// What it says.
    pub payload: &'a [u8],
}

struct Flow {
    socket: Arc<UdpSocket>,
    application: SocketAddr,
    header: Vec<u8>,
    target: Target,
    idle_timeout: Duration,
    place: Arc<Place>,
}

impl<'a> Datagram<'a> {
    /// Reads one. Fragments, which the RFC makes optional, are not taken.
    pub async fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut payload = bytes.strip_prefix(&[0, 0, 0])?;
        let (host, port) = read_address(&mut payload).await.ok()??;
        Some(Self { header: &bytes[..bytes.len() - payload.len()], host, port, payload })
    }
}

/// Relays datagrams for as long as the TCP connection that asked for it stays open.
pub(super) async fn associate(
    mut control: TcpStream,
    socket: UdpSocket,
    dialer: Arc<Dialer>,
) -> io::Result<()> {
    let owner = control.peer_addr()?.ip();
    let association = socket.local_addr()?.port();
    let socket = Arc::new(socket);
    let mut queues = BTreeMap::<(SocketAddr, Vec<u8>), mpsc::Sender<Bytes>>::new();
    let mut flows = JoinSet::new();
    let mut buffer = vec![0; wire::MAX_DATAGRAM_BYTES];
    loop {
        let received = tokio::select! {
            biased;
            _ = control.read_u8() => return Ok(()),
            Some(_) = flows.join_next() => {
                queues.retain(|_, queue| !queue.is_closed());
                continue;
            }
            received = socket.recv_from(&mut buffer) => received,
        };
        // Windows reports an earlier datagram's ICMP error here.
        let Ok((size, application)) = received else { continue };
        if application.ip() != owner {
            continue;
        }
        let Some(Datagram { header, host, port, payload }) = Datagram::parse(&buffer[..size]).await
        else {
            continue;
        };
        let frame = wire::datagram(payload);
        let key = (application, header.to_vec());
        if let Some(queue) = queues.get(&key) {
            let _ = queue.try_send(frame);
        } else {
            let (queue, frames) = mpsc::channel(QUEUE);
            let flow = Flow {
                socket: socket.clone(),
                application,
                header: header.to_vec(),
                target: Target::Datagrams { host, port },
                idle_timeout: if port == DNS_PORT { timers::DNS_IDLE } else { timers::UDP_IDLE },
                place: dialer.udp_flows.enter(association),
            };
            let evicted = flow.place.evicted.clone();
            flows.spawn(evicted.run_until_cancelled_owned(flow.carry(
                dialer.clone(),
                frame,
                frames,
            )));
            queues.insert(key, queue);
        }
    }
}

impl Flow {
    /// When it ends, the next datagram starts another, perhaps at another exit.
    async fn carry(self, dialer: Arc<Dialer>, first: Bytes, mut frames: mpsc::Receiver<Bytes>) {
        let mut first = EarlyData::repeatable(first.into());
        let Ok(connection) = dialer.dial(&self.target, &mut first).await else { return };
        let (mut from_exit, mut to_exit) = tokio::io::split(connection);
        self.place.handle_datagram();
        let upload = async {
            while let Some(frame) = frames.recv().await {
                to_exit.write_all(&frame).await?;
                self.place.handle_datagram();
            }
            io::Result::Ok(())
        };
        let download = async {
            while let Ok(size) = from_exit.read_u16().await {
                let mut datagram = self.header.clone();
                datagram.resize(self.header.len() + usize::from(size), 0);
                from_exit.read_exact(&mut datagram[self.header.len()..]).await?;
                let _ = self.socket.send_to(&datagram, self.application).await;
                self.place.handle_datagram();
            }
            io::Result::Ok(())
        };
        let idle = async {
            while self.place.active().elapsed() < self.idle_timeout {
                sleep_until(self.place.active() + self.idle_timeout).await;
            }
        };
        tokio::select! {
            biased;
            _ = download => {}
            _ = upload => {}
            () = idle => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_fragment_or_a_cut_header_is_no_datagram() {
        let whole = b"\0\0\0\x03\x0bexample.org\0\x35hi";
        let header = &whole[..18];
        let expected = Datagram { header, host: "example.org".into(), port: 53, payload: b"hi" };
        assert_eq!(Datagram::parse(whole).await, Some(expected));
        for cut in 0..header.len() {
            assert_eq!(Datagram::parse(&whole[..cut]).await, None);
        }
        assert_eq!(Datagram::parse(b"\0\0\x01\x01\x7f\0\0\x01\0\x35hi").await, None);
    }
}
