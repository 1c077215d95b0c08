//! A UDP socket that several lanes share. It hands each its datagrams, and answers nobody else.

use std::collections::BTreeMap;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::BytesMut;
use parking_lot::Mutex;
use quinn::udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tollgate_mux::Mask;
use tollgate_runtime::{net, random};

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

/// Datagrams of one route and sender, unmasked. All but the last have `stride` bytes.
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
    pub(super) mask: Mask,
    inboxes: Mutex<BTreeMap<u32, Inbox>>,
}

/// A lane's place on a port, which is given up when this is dropped.
pub struct Route {
    pub(super) port: Arc<UdpPort>,
    pub(super) number: u32,
}

impl UdpPort {
    /// Binds a socket, whose datagrams' headers have this mask.
    pub async fn bind(address: SocketAddr, mask: Mask) -> io::Result<Arc<Self>> {
        let socket = net::bind_udp(address).await?;
        let state = UdpSocketState::new((&socket).into())?;
        let _ = state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES);
        let _ = state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES);
        Ok(Arc::new(Self { socket, state, mask, inboxes: Mutex::default() }))
    }

    /// Opens a route with a number that nobody can guess.
    pub fn new_route(self: &Arc<Self>) -> Route {
        loop {
            if let Some(route) = self.open_route(random()) {
                return route;
            }
        }
    }

    pub(super) fn open_route(self: &Arc<Self>, number: u32) -> Option<Route> {
        let mut inboxes = self.inboxes.lock();
        let is_free = !inboxes.contains_key(&number);
        is_free.then(|| {
            inboxes.insert(number, Inbox::default());
            Route { port: self.clone(), number }
        })
    }

    /// Receives for ever. A datagram of no route is given to `answer`, as it came.
    pub async fn run(&self, mut answer: impl FnMut(&mut [u8], SocketAddr) -> Option<Vec<u8>>) {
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
                self.sort(&mut part[..meta.len], meta.stride.max(1), from, &mut answer);
            }
            if count == READS {
                tokio::task::yield_now().await;
            }
        }
    }

    fn sort(
        &self,
        bytes: &mut [u8],
        stride: usize,
        from: Addresses,
        answer: &mut impl FnMut(&mut [u8], SocketAddr) -> Option<Vec<u8>>,
    ) {
        let mut inboxes = self.inboxes.lock();
        let (mut last_route, mut left) = (None, bytes.len());
        for datagram in bytes.chunks_mut(stride) {
            let route = self.mask.apply(datagram);
            match route.and_then(|route| inboxes.get_mut(&route)) {
                Some(inbox) if last_route == route => {
                    inbox
                        .batches
                        .last_mut()
                        .expect("it was begun")
                        .bytes
                        .extend_from_slice(datagram);
                }
                Some(inbox) if inbox.bytes < INBOX_BYTES => {
                    let mut bytes = BytesMut::with_capacity(left);
                    bytes.extend_from_slice(datagram);
                    inbox.bytes += left.max(LEAST_READ_BYTES);
                    inbox.batches.push(Batch { bytes, stride, from });
                    inbox.reader.take().into_iter().for_each(Waker::wake);
                    last_route = route;
                }
                Some(_) => {}
                None => {
                    self.mask.apply(datagram);
                    if let Some(reply) = answer(datagram, from.peer) {
                        self.send(from, &reply, reply.len());
                    }
                }
            }
            left -= datagram.len();
        }
    }

    /// The most datagrams that [`Self::send`] takes at once.
    pub(super) fn most_segments(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Sends datagrams of `stride` bytes each, except the last. What the socket refuses is lost.
    pub(super) fn send(&self, to: Addresses, contents: &[u8], stride: usize) {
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
        let inbox = inboxes.entry(self.number).or_default();
        inbox.bytes = 0;
        inbox.reader.get_or_insert_with(|| cx.waker().clone());
        std::mem::take(&mut inbox.batches)
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        self.port.inboxes.lock().remove(&self.number);
    }
}
