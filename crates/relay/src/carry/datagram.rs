//! An exit's end of a UDP flow: a socket that reads and writes as a stream of [frames](wire::datagram).
//!
//! The socket is connected, so it hears from its one destination alone, and what it hears goes only
//! to the client that pays for it. It cannot be made to reflect or amplify anything.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tollgate_protocol::ChannelId;
use tollgate_transport::wire;

use super::udp_ports::{UdpPort, UdpPorts};
use super::udp_search::Search;

pub(super) struct UdpFlow {
    port: UdpPort,
    /// While a name that has other addresses has not answered.
    search: Option<Search>,
    /// The client's frames that are not sent yet. The last may be only begun.
    outgoing: Vec<u8>,
    /// The rest of a frame for the client.
    incoming: Bytes,
}

impl UdpFlow {
    pub fn open(
        ports: &UdpPorts,
        user: ChannelId,
        addresses: Vec<SocketAddr>,
        source: Option<IpAddr>,
    ) -> Option<Self> {
        let ports = ports.clone();
        let mut untried = addresses.into_iter().map(move |to| {
            let any: IpAddr = if to.is_ipv4() {
                Ipv4Addr::UNSPECIFIED.into()
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            let source = source.filter(|source| source.is_ipv4() == to.is_ipv4());
            ports.connect(user, source.unwrap_or(any), to)
        });
        let port = untried.find_map(Result::ok)?;
        let search = (untried.len() > 0).then(|| Search::new(untried));
        Some(Self { port, search, outgoing: Vec::new(), incoming: Bytes::new() })
    }

    /// Moves a flow that has had no answer to its next address, if this error is its address's refusal.
    fn handle_error(&mut self, error: &io::Error) {
        use io::ErrorKind::{
            ConnectionRefused, HostUnreachable, NetworkUnreachable, PermissionDenied,
        };
        if matches!(
            error.kind(),
            ConnectionRefused | HostUnreachable | NetworkUnreachable | PermissionDenied
        ) && let Some((port, sent)) = self.search.as_mut().and_then(Search::handle_refusal)
        {
            self.port = port;
            self.outgoing.splice(..0, sent);
        }
    }

    fn poll_answer(&mut self, cx: &mut Context<'_>, answer: &mut ReadBuf<'_>) -> Poll<()> {
        // An error alone does not make a socket readable.
        if self.search.is_some()
            && let Ok(Some(error)) = self.port.socket.take_error()
        {
            self.handle_error(&error);
        }
        loop {
            if !self.outgoing.is_empty() {
                let _ = Pin::new(&mut *self).poll_flush(cx);
            }
            match self.port.socket.poll_recv(cx, answer) {
                Poll::Ready(Ok(())) => {
                    self.search = None;
                    return Poll::Ready(());
                }
                // An error reports an ICMP message about one datagram, and does not end a flow.
                Poll::Ready(Err(error)) => self.handle_error(&error),
                Poll::Pending => break,
            }
        }
        let Some(search) = &mut self.search else { return Poll::Pending };
        let found = ready!(search.poll_answer(cx, answer));
        self.search = None;
        let Some(port) = found else { return Poll::Pending };
        self.port = port;
        Poll::Ready(())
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
            if self.poll_answer(cx, &mut datagram).is_pending() {
                // The client then opens a new flow, from the address that the exit has now.
                ready!(self.port.source_gone.as_mut().poll(cx));
                return Poll::Ready(Err(io::ErrorKind::AddrNotAvailable.into()));
            }
            self.incoming = wire::datagram(datagram.filled());
        }
        let size = self.incoming.len().min(buffer.remaining());
        buffer.put_slice(&self.incoming[..size]);
        self.incoming.advance(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for UdpFlow {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        self.outgoing.extend_from_slice(bytes);
        let _: Poll<()> = self.poll_flush(cx)?;
        Poll::Ready(Ok(bytes.len()))
    }

    /// What has been written is paid for, so it waits for room in the socket.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flow = self.get_mut();
        let mut done = 0;
        let mut is_retry = false;
        let flushed = loop {
            let Some((datagram, after)) = wire::split_datagram(&flow.outgoing[done..]) else {
                break Poll::Ready(Ok(()));
            };
            match flow.port.socket.poll_send(cx, datagram) {
                Poll::Pending => break Poll::Pending,
                // That may have been an ICMP message about an earlier datagram.
                Poll::Ready(Err(error)) if !is_retry => {
                    flow.outgoing.drain(..std::mem::take(&mut done));
                    flow.handle_error(&error);
                    is_retry = true;
                }
                Poll::Ready(_) => {
                    if let Some(search) = &mut flow.search {
                        search.handle_sent(datagram);
                    }
                    done = flow.outgoing.len() - after.len();
                    is_retry = false;
                }
            }
        };
        flow.outgoing = flow.outgoing[done..].to_vec();
        flushed
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::carry::consent::{CONSENT_LASTS, Consent};

    fn open(addresses: Vec<SocketAddr>) -> UdpFlow {
        let folder = tempfile::tempdir().unwrap();
        let ports =
            UdpPorts::load(&crate::Config { data: folder.path().into(), ..Default::default() });
        ports.handle_first_run();
        UdpFlow::open(&ports, ChannelId([0; 32]), addresses, None).unwrap()
    }

    /// Writes 50 datagrams in pieces that do not follow the frames, and counts those that arrive.
    async fn flood(
        flow: &mut UdpFlow,
        consent: &mut Consent,
        victim: &std::net::UdpSocket,
    ) -> usize {
        for piece in wire::datagram(b"hello").repeat(50).chunks(11) {
            flow.write_all(&consent.filter(piece).frames).await.unwrap();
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
        let mut flow = open(vec![victim.local_addr().unwrap()]);
        let mut consent = Consent::new();
        let exit = flow.port.socket.local_addr().unwrap();
        assert_eq!(flood(&mut flow, &mut consent, &victim).await, 17);

        bind().send_to(b"stray", exit).unwrap();
        victim.send_to(b"yes", exit).unwrap();
        let mut frame = [0; 5];
        flow.read_exact(&mut frame).await.unwrap();
        assert_eq!(&frame, b"\0\x03yes");
        consent.handle_answer();
        assert_eq!(flood(&mut flow, &mut consent, &victim).await, 50);

        tokio::time::advance(CONSENT_LASTS).await;
        assert_eq!(flood(&mut flow, &mut consent, &victim).await, 17);
    }

    async fn site() -> (tokio::net::UdpSocket, SocketAddr) {
        let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    async fn say(flow: &mut UdpFlow, datagram: &[u8]) {
        flow.write_all(&wire::datagram(datagram)).await.unwrap();
        flow.flush().await.unwrap();
    }

    #[tokio::test]
    async fn a_name_is_reached_though_its_first_addresses_refuse_or_lose_everything() {
        let (_silent, losing) = site().await;
        let (server, working) = site().await;
        let (_, refusing) = site().await;
        tokio::spawn(async move {
            let mut byte = [0];
            while let Ok((_, from)) = server.recv_from(&mut byte).await {
                server.send_to(&byte, from).await.unwrap();
            }
        });
        let addresses = vec![refusing, losing, working];
        let mut flow = open(addresses);
        for byte in [1, 2] {
            say(&mut flow, &[byte]).await;
            let mut frame = [0; 3];
            let answer = tokio::time::timeout(Duration::from_secs(30), flow.read_exact(&mut frame));
            answer.await.expect("only the first address was tried").unwrap();
            assert_eq!(frame, [0, 1, byte]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flow_that_nobody_answers_keeps_its_first_address() {
        let (first, address) = site().await;
        let (_second, other) = site().await;
        let addresses = vec![address, other];
        let mut flow = open(addresses);
        for sent in 0..5 {
            say(&mut flow, &[sent]).await;
            tokio::time::timeout(Duration::from_secs(1), flow.read_u8()).await.unwrap_err();
            let mut byte = [9];
            first.recv(&mut byte).await.unwrap();
            assert_eq!(byte, [sent]);
        }
    }

    #[tokio::test]
    async fn a_one_way_flow_that_its_first_address_refuses_arrives_whole_at_the_next() {
        let (server, working) = site().await;
        let (_, refusing) = site().await;
        let addresses = vec![refusing, working];
        let mut flow = open(addresses);
        for sent in 0..5 {
            say(&mut flow, &[sent]).await;
        }
        tokio::spawn(async move { flow.read_u8().await });
        for sent in 0..5 {
            let mut byte = [9];
            tokio::time::timeout(Duration::from_secs(30), server.recv(&mut byte))
                .await
                .unwrap()
                .unwrap();
            assert_eq!(byte, [sent]);
        }
    }
}
