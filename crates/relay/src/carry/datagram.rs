//! An exit's end of a UDP flow: a socket that reads and writes as a stream of [frames](wire::datagram).
//!
//! The socket is connected, so it hears from its one destination alone, and what it hears goes only
//! to the client that pays for it. It cannot be made to reflect or amplify anything.
//!
//! Unlike TCP, UDP lets a client send to a host that never agreed to it. So a flow needs *consent*, as
//! in WebRTC (RFC 7675): it sends freely only while its destination has answered in the last 30 s.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::UdpSocket;
use tokio::time::Instant;
use tollgate_limit::rate::Bucket;
use tollgate_runtime::net;
use tollgate_transport::wire;

const CONSENT_LASTS: Duration = Duration::from_secs(30);
/// Without consent: QUIC's initial window (RFC 9002, section 7.2) with room for retries, and then
/// enough for keepalives.
const UNANSWERED_BURST: f64 = 16.0;
const UNANSWERED_PER_S: f64 = 1.0;

pub(super) struct UdpFlow {
    socket: UdpSocket,
    consent: Consent,
    /// The start of a frame from the client.
    outgoing: Vec<u8>,
    /// The rest of a frame for the client.
    incoming: Bytes,
}

struct Consent {
    opened: Instant,
    answered: Option<Instant>,
    unanswered: Bucket,
}

impl UdpFlow {
    pub async fn open(to: SocketAddr, source: Option<IpAddr>) -> io::Result<Self> {
        let any: IpAddr =
            if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let source = source.filter(|source| source.is_ipv4() == to.is_ipv4());
        let socket = net::bind_udp((source.unwrap_or(any), 0).into()).await?;
        socket.connect(to).await?;
        // Until the runtime has seen it writable, a first datagram would be dropped.
        socket.writable().await?;
        Ok(Self { socket, consent: Consent::new(), outgoing: Vec::new(), incoming: Bytes::new() })
    }
}

impl AsyncRead for UdpFlow {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.incoming.is_empty() {
            let mut space = [const { std::mem::MaybeUninit::uninit() }; wire::MAX_DATAGRAM_BYTES];
            let mut datagram = ReadBuf::uninit(&mut space);
            // An error reports an ICMP message about one datagram, and does not end a flow.
            if ready!(self.socket.poll_recv(cx, &mut datagram)).is_ok() {
                self.consent.answered = Some(Instant::now());
                self.incoming = wire::datagram(datagram.filled());
            }
        }
        let size = self.incoming.len().min(buffer.remaining());
        buffer.put_slice(&self.incoming[..size]);
        self.incoming.advance(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for UdpFlow {
    /// A datagram that cannot be sent at once is dropped, as a router would drop it.
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, consent, outgoing, .. } = self.get_mut();
        outgoing.extend_from_slice(bytes);
        let mut rest = &outgoing[..];
        while let Some((datagram, after)) = wire::split_datagram(rest) {
            if consent.allows_one() {
                let _ = socket.try_send(datagram);
            }
            rest = after;
        }
        *outgoing = rest.to_vec();
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Consent {
    fn new() -> Self {
        let unanswered = Bucket::full(UNANSWERED_PER_S, UNANSWERED_BURST, Duration::ZERO);
        Self { opened: Instant::now(), answered: None, unanswered }
    }

    fn allows_one(&mut self) -> bool {
        if self.answered.is_some_and(|time| time.elapsed() < CONSENT_LASTS) {
            return true;
        }
        let is_allowed = self.unanswered.is_open(self.opened.elapsed());
        if is_allowed {
            self.unanswered.charge(1.0);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Writes 50 datagrams in pieces that do not follow the frames, and counts those that arrive.
    async fn flood(flow: &mut UdpFlow, victim: &std::net::UdpSocket) -> usize {
        for piece in wire::datagram(b"hello").repeat(50).chunks(11) {
            flow.write_all(piece).await.unwrap();
        }
        let mut datagram = [0; 16];
        std::iter::from_fn(|| {
            let size = victim.recv(&mut datagram).ok()?;
            assert_eq!(&datagram[..size], b"hello");
            Some(())
        })
        .count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_host_that_answers_can_be_sent_much_and_nobody_else_is_heard() {
        let bind = || std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let victim = bind();
        victim.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        let mut flow = UdpFlow::open(victim.local_addr().unwrap(), None).await.unwrap();
        let exit = flow.socket.local_addr().unwrap();
        assert_eq!(flood(&mut flow, &victim).await, 17);

        bind().send_to(b"stray", exit).unwrap();
        victim.send_to(b"yes", exit).unwrap();
        let mut frame = [0; 5];
        flow.read_exact(&mut frame).await.unwrap();
        assert_eq!(&frame, b"\0\x03yes");
        assert_eq!(flood(&mut flow, &victim).await, 50);

        tokio::time::advance(CONSENT_LASTS).await;
        assert_eq!(flood(&mut flow, &victim).await, 17);
    }
}
