//! Asks the network's own resolvers, round the tunnel.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, RCODE, TYPE, header_buffer};
use tokio::time::{sleep, timeout};
use tollgate_client::Bypass;
use tollgate_client::direct::connected_udp;
use tollgate_runtime::net::{self, TcpStream};
use tollgate_runtime::protect::resolve_with;

use super::{DNS_PORT, Transport, ask_over, is_made_up};
use crate::device::Settings;
use crate::machine::{self, Lookups};
use crate::tun::MTU;

const QUERIES: u32 = 3;
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long one resolver has before the next is asked too.
const HEAD_START: Duration = Duration::from_millis(400);

/// The resolvers that an app has named. Clones share them, so a change of network cuts no connection.
#[derive(Clone, Debug, Default)]
pub struct GivenResolvers(Arc<Mutex<Vec<SocketAddr>>>);

impl GivenResolvers {
    /// Replaces them, unless one is not an IP address. A link-local one names its link after a `%`.
    pub fn set(&self, resolvers: &[String]) -> io::Result<()> {
        let read = |text: &String| match text.parse() {
            Ok(resolver) => Ok(machine::resolver_address(&resolver)),
            Err(_) => Err(io::Error::other("a resolver must be an IP address")),
        };
        *self.0.lock() = resolvers.iter().map(read).collect::<io::Result<_>>()?;
        Ok(())
    }

    /// Without the interface's own, which a system lists too while the interface is up.
    pub(crate) fn get(&self) -> Vec<SocketAddr> {
        self.0.lock().iter().copied().filter(|resolver| !is_made_up(resolver.ip())).collect()
    }
}

pub(crate) struct Resolvers {
    pub settings: Settings,
    pub bypass: Bypass,
    /// Where an application last sent a query. Behind a stub, that may be the only sign of the network's resolver.
    last_asked: Mutex<Option<IpAddr>>,
}

impl Resolvers {
    /// From now on they also find the hosts that this process dials, such as mirrors. The system would give it a
    /// stand-in, and the interface could not tell its connection from an application's.
    pub fn install(settings: Settings) -> Arc<Self> {
        let bypass = Bypass::new(&settings.bypass);
        let resolvers = Arc::new(Self { settings, bypass, last_asked: Mutex::default() });
        let own = resolvers.clone();
        resolve_with(Some(Arc::new(move |name| Box::pin(own.clone().look_up_own(name)))));
        resolvers
    }

    pub fn handle_query_to(&self, asked: IpAddr) {
        if is_reachable(asked) {
            *self.last_asked.lock() = Some(asked);
        }
    }

    /// Those that are on the local network, beginning with the one that the application `asked`.
    pub fn local(&self, asked: IpAddr) -> Vec<SocketAddr> {
        let ranges = machine::local_ranges();
        let given = self.settings.given_resolvers.get();
        let mut resolvers = self.known();
        if is_reachable(asked) && resolvers.iter().all(|resolver| resolver.ip() != asked) {
            resolvers.push((asked, DNS_PORT).into());
        }
        resolvers.sort_by_key(|resolver| resolver.ip() != asked);
        resolvers.retain(|resolver| {
            let address = resolver.ip();
            given.contains(resolver)
                || ranges.iter().any(|range| range.contains(&address))
                || self.bypass.covers(address)
        });
        resolvers
    }

    /// Those that may hear a bypassed name.
    pub fn all(&self) -> Vec<SocketAddr> {
        let known = self.known();
        if known.is_empty() { vec![(self.settings.resolver, DNS_PORT).into()] } else { known }
    }

    pub async fn look_up(&self, name: &str) -> io::Result<Vec<IpAddr>> {
        both_families(self.look_up_kind(name, TYPE::A), self.look_up_kind(name, TYPE::AAAA)).await
    }

    fn known(&self) -> Vec<SocketAddr> {
        let on_port = |address| SocketAddr::new(address, DNS_PORT);
        let mut known = self.settings.given_resolvers.get();
        known.extend(Lookups::read().resolvers);
        if known.is_empty() {
            known.extend(self.last_asked.lock().map(on_port));
        }
        known
    }

    async fn look_up_own(self: Arc<Self>, name: String) -> io::Result<Vec<IpAddr>> {
        let mut found = machine::listed_addresses(&name);
        let Lookups { resolvers, search, .. } = Lookups::read();
        let is_given = !self.settings.given_resolvers.get().is_empty();
        if found.is_empty() && resolvers.is_empty() && !is_given {
            // A stub either knows the name, or shows whom it asks.
            let name = name.clone();
            let by_system =
                tollgate_runtime::spawn_blocking(move || net::resolve(&name, 0)).await?;
            found.extend(
                by_system.iter().flatten().map(SocketAddr::ip).filter(|&ip| !is_made_up(ip)),
            );
        }
        let domains = if name.contains('.') { &[][..] } else { &search };
        let mut names = Vec::from_iter(domains.iter().map(|domain| format!("{name}.{domain}")));
        names.push(name);
        for name in names {
            if found.is_empty() {
                found = self.look_up(&name).await?;
            }
        }
        Ok(found)
    }

    async fn look_up_kind(&self, name: &str, kind: TYPE) -> io::Result<Vec<IpAddr>> {
        let mut query = Packet::new_query(tollgate_runtime::random());
        query.set_flags(PacketFlag::RECURSION_DESIRED);
        query.questions.push(Question::new(
            Name::new_unchecked(name),
            kind.into(),
            CLASS::IN.into(),
            false,
        ));
        let query = query.build_bytes_vec().map_err(io::Error::other)?;
        let mut answer = ask_any(self.all(), &query, Transport::Udp).await?;
        if header_buffer::has_flags(&answer, PacketFlag::TRUNCATION).unwrap_or(false) {
            answer = ask_any(self.all(), &query, Transport::Tcp).await?;
        }
        let answer = Packet::parse(&answer).map_err(io::Error::other)?;
        let addresses = answer.answers.iter().filter_map(|record| match &record.rdata {
            RData::A(found) => Some(Ipv4Addr::from_bits(found.address).into()),
            RData::AAAA(found) => Some(Ipv6Addr::from_bits(found.address).into()),
            _ => None,
        });
        // A stand-in would lead back into the interface.
        Ok(addresses.filter(|&address| !is_made_up(address)).collect())
    }
}

/// Some resolvers never answer for IPv6, so once there is an IPv4 address that answer has only a moment.
async fn both_families(
    ipv4: impl Future<Output = io::Result<Vec<IpAddr>>>,
    ipv6: impl Future<Output = io::Result<Vec<IpAddr>>>,
) -> io::Result<Vec<IpAddr>> {
    let mut ipv4 = pin!(ipv4);
    let mut ipv6 = pin!(ipv6);
    let (ipv4, ipv6) = tokio::select! {
        found = &mut ipv6 => (ipv4.await, found),
        found = &mut ipv4 => match found {
            Ok(found) if !found.is_empty() => {
                (Ok(found), timeout(HEAD_START, ipv6).await.unwrap_or(Ok(Vec::new())))
            }
            none => (none, ipv6.await),
        },
    };
    let found = Vec::from_iter(ipv4.iter().chain(&ipv6).flatten().copied());
    if found.is_empty() { ipv4.and(ipv6) } else { Ok(found) }
}

/// The first answer of any resolver. A refusal or a failure counts only if no other has better.
pub(super) async fn ask_any(
    resolvers: Vec<SocketAddr>,
    query: &[u8],
    transport: Transport,
) -> io::Result<Vec<u8>> {
    let mut attempts = FuturesUnordered::new();
    for (rank, resolver) in (0..).zip(resolvers) {
        attempts.push(async move {
            sleep(HEAD_START * rank).await;
            timeout(QUERY_TIMEOUT * QUERIES, ask(resolver, query, transport)).await?
        });
    }
    let mut best = Err(io::ErrorKind::NotFound.into());
    while let Some(outcome) = attempts.next().await {
        let code = outcome.as_deref().map(header_buffer::rcode);
        if matches!(code, Ok(Ok(RCODE::NoError | RCODE::NameError))) {
            return outcome;
        }
        best = best.or(outcome);
    }
    best
}

async fn ask(resolver: SocketAddr, query: &[u8], transport: Transport) -> io::Result<Vec<u8>> {
    if transport == Transport::Tcp {
        return ask_over(TcpStream::connect(resolver, None).await?, query).await;
    }
    let socket = connected_udp(resolver).await?;
    loop {
        socket.send(query).await?;
        let mut answer = Vec::with_capacity(MTU);
        if let Ok(received) = timeout(QUERY_TIMEOUT, socket.recv_buf(&mut answer)).await {
            received?;
            if answer.get(..2) == query.get(..2) && answer.len() >= super::HEADER_BYTES {
                return Ok(answer);
            }
        }
    }
}

/// A packet does not say which link a link-local address is on.
fn is_reachable(asked: IpAddr) -> bool {
    !is_made_up(asked) && !matches!(asked, IpAddr::V6(address) if address.is_unicast_link_local())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_name_has_its_addresses_of_both_families_unless_one_answer_never_comes() {
        let addresses: [IpAddr; 2] = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        let answer = async |family: usize, ms| {
            sleep(Duration::from_millis(ms)).await;
            Ok(vec![addresses[family]])
        };
        for (ipv4_ms, ipv6_ms) in [(10, 100), (2000, 10)] {
            let found = both_families(answer(0, ipv4_ms), answer(1, ipv6_ms)).await;
            assert_eq!(found.unwrap(), addresses);
        }
        let found = both_families(answer(0, 10), std::future::pending()).await;
        assert_eq!(found.unwrap(), addresses[..1]);
    }
}
