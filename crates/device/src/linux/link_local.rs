//! Brings queries for a link-local resolver into the interface.
//!
//! A socket that names such an address is tied to its link, so no route can. The filter turns its packets back to
//! the machine's own address on that link, where these sockets pass them on.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::dns::{DNS_PORT, RESOLVER_ADDRESS};
use crate::tun::MTU;

/// The kernel goes on sending a kept socket's queries to the port of an earlier run, so each run prefers this one.
/// It is above Linux's ephemeral range.
const USUAL_PORT: u16 = 61_053;
/// For each of UDP and TCP. More wait in the socket.
const MAX_QUERIES: usize = 256;
/// Twice the C library's.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// After a failure such as a lack of files.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Stops when it is dropped.
pub(super) struct Forwarder {
    pub ports: Ports,
    _tasks: JoinSet<()>,
}

/// Where a [`Forwarder`] listens.
#[derive(Clone, Copy)]
pub(super) struct Ports {
    pub udp: u16,
    pub tcp: u16,
}

impl Forwarder {
    /// Fails where IPv6 is off, and outside a runtime.
    pub fn start() -> io::Result<Self> {
        tokio::runtime::Handle::try_current().map_err(io::Error::other)?;
        let socket = UdpSocket::from_std(bind(Type::DGRAM)?.into())?;
        let listener = bind(Type::STREAM)?;
        listener.listen(MAX_QUERIES as i32)?;
        let listener = TcpListener::from_std(listener.into())?;
        let ports = Ports { udp: socket.local_addr()?.port(), tcp: listener.local_addr()?.port() };
        let mut tasks = JoinSet::new();
        tasks.spawn(forward_datagrams(Arc::new(socket)));
        tasks.spawn(forward_connections(listener));
        Ok(Self { ports, _tasks: tasks })
    }
}

fn bind(kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV6, kind.nonblocking(), None)?;
    socket.set_only_v6(true)?;
    let bind = |port| socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)).into());
    bind(USUAL_PORT).or_else(|_| bind(0))?;
    Ok(socket)
}

async fn forward_datagrams(socket: Arc<UdpSocket>) {
    let mut queries = JoinSet::new();
    loop {
        let mut message = Vec::with_capacity(MTU);
        let Ok((_, asker)) = socket.recv_buf_from(&mut message).await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        let socket = socket.clone();
        let forward = async move {
            // It has no mark, so it is routed as an application's.
            let inward = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
            inward.connect((RESOLVER_ADDRESS, DNS_PORT)).await?;
            inward.send(&message).await?;
            message.clear();
            timeout(QUERY_TIMEOUT, inward.recv_buf(&mut message)).await??;
            socket.send_to(&message, asker).await.map(drop)
        };
        spawn_in_turn(&mut queries, forward).await;
    }
}

async fn forward_connections(listener: TcpListener) {
    let mut queries = JoinSet::new();
    loop {
        let Ok((mut asker, _)) = listener.accept().await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        let forward = async move {
            let mut inward = TcpStream::connect((RESOLVER_ADDRESS, DNS_PORT)).await?;
            tokio::io::copy_bidirectional(&mut asker, &mut inward).await.map(drop)
        };
        spawn_in_turn(&mut queries, forward).await;
    }
}

async fn spawn_in_turn(
    queries: &mut JoinSet<io::Result<()>>,
    query: impl Future<Output = io::Result<()>> + Send + 'static,
) {
    if queries.len() >= MAX_QUERIES {
        queries.join_next().await;
    }
    queries.spawn(query);
}
