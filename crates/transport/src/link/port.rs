//! A UDP socket that several lanes share. It hands each the datagrams that have its connection id.

use std::collections::BTreeMap;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::BytesMut;
use parking_lot::Mutex;
use quinn::udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tollgate_runtime::net;

use crate::http3::is_short;

/// The kernel may join datagrams up to this size.
const JOINED_BYTES: usize = 64 << 10;
const READS: usize = if BATCH_SIZE < 8 { BATCH_SIZE } else { 8 };
/// Enough for 10 ms at 3 Gbit/s, if the system allows as much.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// What may wait for one lane. Each read counts as at least a full packet.
const INBOX_BYTES: usize = 2 << 20;
const LEAST_READ_BYTES: usize = 1500;

/// The two addresses of a datagram, as its receiver sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addresses {
    /// The other end.
    pub peer: SocketAddr,
    /// This end, which a host with several addresses must answer from.
    pub local: Option<IpAddr>,
}

/// Datagrams of one route and sender. All but the last have `stride` bytes.
pub(super) struct Batch {
    pub bytes: BytesMut,
    pub stride: usize,
    pub from: Addresses,
}

#[derive(Default)]
struct Inbox {
    batches: Vec<Batch>,
    bytes: usize,
    reader: Option<Waker>,
}

/// A UDP socket, and the routes that are open on it.
pub struct UdpPort {
    socket: UdpSocket,
    state: UdpSocketState,
    /// By connection id. None is the start of another.
    inboxes: Mutex<BTreeMap<Vec<u8>, Inbox>>,
}

/// A lane's place on a port, which is given up when this is dropped.
pub(super) struct Route {
    pub(super) port: Arc<UdpPort>,
    id: Vec<u8>,
}

/// A socket for one peer. Unless it has a `source`, it follows the machine's address.
pub async fn bind_towards(peer: SocketAddr, source: Option<IpAddr>) -> io::Result<UdpSocket> {
    let any =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let source = source.filter(|source| source.is_ipv4() == peer.is_ipv4()).unwrap_or(any);
    net::bind_udp(SocketAddr::new(source, 0)).await
}

impl UdpPort {
    /// Takes over a socket.
    pub fn new(socket: UdpSocket) -> io::Result<Arc<Self>> {
        let state = UdpSocketState::new((&socket).into())?;
        let _ = state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES);
        let _ = state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES);
        Ok(Arc::new(Self { socket, state, inboxes: Mutex::default() }))
    }

    /// Opens a route for the short headers that have this id, unless those could be another route's.
    pub(super) fn open_route(self: &Arc<Self>, id: &[u8]) -> Option<Route> {
        let mut inboxes = self.inboxes.lock();
        let before = inboxes.range::<[u8], _>((Unbounded, Included(id))).next_back();
        let after = inboxes.range::<[u8], _>((Included(id), Unbounded)).next();
        let is_taken = before.is_some_and(|(other, _)| id.starts_with(other))
            || after.is_some_and(|(other, _)| other.starts_with(id));
        (!is_taken).then(|| {
            inboxes.insert(id.to_vec(), Inbox::default());
            Route { port: self.clone(), id: id.to_vec() }
        })
    }

    /// Receives for ever. A datagram of no route is given to `other`.
    pub async fn run(&self, mut other: impl FnMut(&mut [u8], Addresses)) {
        let mut space = vec![0; READS * JOINED_BYTES];
        let mut metas = [RecvMeta::default(); READS];
        while self.socket.readable().await.is_ok() {
            let mut count = 0;
            let _ = self.socket.try_io(Interest::READABLE, || {
                let mut parts = space.chunks_mut(JOINED_BYTES).map(IoSliceMut::new);
                let mut parts: [_; READS] =
                    std::array::from_fn(|_| parts.next().expect("READS parts"));
                count = self.state.recv((&self.socket).into(), &mut parts, &mut metas)?;
                // A short read has emptied the socket, which saves asking again.
                if count < READS { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            for (meta, part) in metas[..count].iter().zip(space.chunks_mut(JOINED_BYTES)) {
                let from = Addresses { peer: meta.addr, local: meta.dst_ip };
                let joined = &mut part[..meta.len];
                let stride = meta.stride.max(1);
                if self.deliver_joined(joined, stride, from) {
                    continue;
                }
                for datagram in joined.chunks_mut(stride) {
                    if !self.deliver(datagram, from) {
                        other(datagram, from);
                    }
                }
            }
            if count == READS {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Hands a datagram to its lane, and returns whether it has one.
    pub fn deliver(&self, datagram: &[u8], from: Addresses) -> bool {
        self.deliver_joined(datagram, datagram.len(), from)
    }

    /// Datagrams that the kernel has joined are of one sender, and go where the first of them does.
    fn deliver_joined(&self, bytes: &[u8], stride: usize, from: Addresses) -> bool {
        let Some(after_flags) = bytes.get(1..).filter(|_| is_short(bytes)) else { return false };
        let mut inboxes = self.inboxes.lock();
        let nearest = inboxes.range_mut::<[u8], _>((Unbounded, Included(after_flags))).next_back();
        let Some((_, inbox)) = nearest.filter(|(id, _)| after_flags.starts_with(id)) else {
            return false;
        };
        if inbox.bytes < INBOX_BYTES {
            inbox.bytes += bytes.len().max(LEAST_READ_BYTES);
            inbox.batches.push(Batch { bytes: bytes.into(), stride, from });
            inbox.reader.take().into_iter().for_each(Waker::wake);
        }
        true
    }

    /// The most datagrams that [`Self::send`] takes at once.
    pub(super) fn most_segments(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Sends datagrams of `stride` bytes each, except the last. What the socket refuses is lost.
    pub fn send(&self, to: Addresses, contents: &[u8], stride: usize) {
        let segment_size = (contents.len() > stride).then_some(stride);
        let transmit =
            Transmit { destination: to.peer, ecn: None, contents, segment_size, src_ip: to.local };
        let _ = self.state.send((&self.socket).into(), &transmit);
    }
}

impl Route {
    /// What has arrived. The task is woken when there is more.
    pub(super) fn take(&self, cx: &Context<'_>) -> Vec<Batch> {
        let mut inboxes = self.port.inboxes.lock();
        let inbox = inboxes.get_mut(&self.id).expect("it is there until the route is dropped");
        inbox.bytes = 0;
        inbox.reader.get_or_insert_with(|| cx.waker().clone());
        std::mem::take(&mut inbox.batches)
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        self.port.inboxes.lock().remove(&self.id);
    }
}
