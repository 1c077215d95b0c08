//! Reaches what is on the bypass list, with no relay.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, TYPE};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tollgate_runtime::net::{self, TcpStream};

use crate::tun::MTU;

pub(crate) const DNS_PORT: u16 = 53;
const QUERIES: usize = 3;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// As long as a NAT must keep a mapping (RFC 4787, REQ-5).
const UDP_IDLE: Duration = Duration::from_secs(120);

/// A destination that is reached directly.
#[derive(Clone, Debug)]
pub(crate) enum Direct {
    Address(SocketAddr),
    /// The system's own lookup would come back to this interface, so it asks this resolver.
    Name {
        name: String,
        port: u16,
        resolver: IpAddr,
    },
}

impl Direct {
    pub async fn connect(&self) -> io::Result<TcpStream> {
        let mut site = TcpStream::connect_to_any(self.addresses().await?, None).await?;
        site.reset_unless_shut_down()?;
        Ok(site)
    }

    /// Carries one flow until it is idle.
    pub async fn carry(
        self,
        mut sent: mpsc::Receiver<Vec<u8>>,
        deliver: impl Fn(&[u8]),
    ) -> io::Result<()> {
        let to = *self.addresses().await?.first().ok_or(io::ErrorKind::NotFound)?;
        let socket = connected_udp(to).await?;
        let idle = if to.port() == DNS_PORT { 2 * QUERY_TIMEOUT } else { UDP_IDLE };
        let mut answer = vec![0; MTU];
        loop {
            tokio::select! {
                Some(payload) = sent.recv() => drop(socket.send(&payload).await?),
                size = timeout(idle, socket.recv(&mut answer)) => deliver(&answer[..size??]),
            }
        }
    }

    async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let (name, port, resolver) = match self {
            Self::Address(address) => return Ok(vec![*address]),
            Self::Name { name, port, resolver } => (name, *port, *resolver),
        };
        let mut found = look_up(name, TYPE::A, resolver).await?;
        if found.is_empty() {
            found = look_up(name, TYPE::AAAA, resolver).await?;
        }
        Ok(found.into_iter().map(|address| SocketAddr::new(address, port)).collect())
    }
}

async fn look_up(name: &str, kind: TYPE, resolver: IpAddr) -> io::Result<Vec<IpAddr>> {
    let mut query = Packet::new_query(tollgate_runtime::random());
    query.set_flags(PacketFlag::RECURSION_DESIRED);
    query.questions.push(Question::new(
        Name::new_unchecked(name),
        kind.into(),
        CLASS::IN.into(),
        false,
    ));
    let encoded = query.build_bytes_vec().map_err(io::Error::other)?;
    let socket = connected_udp(SocketAddr::new(resolver, DNS_PORT)).await?;
    let mut answer = [0; 4 << 10];
    for _ in 0..QUERIES {
        socket.send(&encoded).await?;
        if let Ok(size) = timeout(QUERY_TIMEOUT, socket.recv(&mut answer)).await
            && let Ok(answer) = Packet::parse(&answer[..size?])
            && answer.id() == query.id()
        {
            let addresses = answer.answers.iter().filter_map(|record| match &record.rdata {
                RData::A(found) => Some(Ipv4Addr::from_bits(found.address).into()),
                RData::AAAA(found) => Some(Ipv6Addr::from_bits(found.address).into()),
                _ => None,
            });
            return Ok(addresses.collect());
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

async fn connected_udp(to: SocketAddr) -> io::Result<UdpSocket> {
    let socket = net::bind_udp(SocketAddr::new(net::local_ip_towards(to)?, 0)).await?;
    socket.connect(to).await?;
    Ok(socket)
}
