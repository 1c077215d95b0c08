//! SOCKS5 `UDP ASSOCIATE` (RFC 1928, section 7).

use std::io;
use std::sync::Arc;

use tokio::io::AsyncReadExt;
use tokio::net::UdpSocket;
use tokio::time::{Instant, interval};
use tollgate_runtime::net::TcpStream;
use tollgate_transport::{Target, wire};

use super::address::read_address;
use super::flows::{Flow, Flows};
use crate::dial::Dialer;
use crate::timers;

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
    let is_remote = owner != control.local_addr()?.ip();
    let association = socket.local_addr()?.port();
    let socket = Arc::new(socket);
    let mut flows = Flows::new(dialer.clone());
    let mut buffer = vec![0; wire::MAX_DATAGRAM_BYTES];
    let mut looks = interval(timers::DEVICE_PROBE / 15);
    let mut heard = Instant::now();
    loop {
        let received = tokio::select! {
            biased;
            _ = control.read_u8() => return Ok(()),
            _ = looks.tick(), if is_remote => {
                // The control connection's keepalives show whether the device is there.
                let silence = control.info().map(|info| info.since_ack.min(heard.elapsed()));
                flows.set_paused(silence > Some(timers::ABSENT_DEVICE));
                continue;
            }
            received = socket.recv_from(&mut buffer) => received,
        };
        // Windows reports an earlier datagram's ICMP error here.
        let Ok((size, application)) = received else { continue };
        if application.ip() != owner {
            continue;
        }
        heard = Instant::now();
        let Some(Datagram { header, host, port, payload }) = Datagram::parse(&buffer[..size]).await
        else {
            continue;
        };
        flows.send_or_bypass((application, header.to_vec()), payload, || {
            let socket = socket.clone();
            let header = header.to_vec();
            let deliver = move |answer: &[u8]| {
                let _ = socket.try_send_to(&[&header, answer].concat(), application);
            };
            let target = Target::Datagrams { host: host.clone(), port };
            let bypassed = dialer.bypassed(&target, || is_remote);
            (Flow { host, port, association, application: Some(application), deliver }, bypassed)
        });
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
