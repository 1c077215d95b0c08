//! Answers applications' DNS queries, by the same rules over UDP and TCP.
//!
//! A site's address is a stand-in. A connection can then go to its exit by name, as through SOCKS. That saves a
//! round trip, needs no resolver that anyone could watch or poison, and keeps a site on one exit.

mod recent;
mod resolvers;
mod scope;

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, PacketFlag, QTYPE, RCODE, ResourceRecord, TYPE};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tollgate_client::{Asker, Client, Flow};

use self::recent::RecentSites;
pub use self::resolvers::GivenResolvers;
pub(crate) use self::resolvers::Resolvers;
use self::scope::Scope;
use crate::machine::{self, Lookups};
use crate::tcp::Connection;

/// The interface's own address. It and the next are in the range for benchmarks (RFC 2544), which no site has.
pub const OWN_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// A resolver's address to give the system. Queries to any other address are answered too.
pub const RESOLVER_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
pub(crate) const DNS_PORT: u16 = 53;

const HEADER_BYTES: usize = 12;
/// Short, since a stand-in is no use once Tollgate has stopped.
const TTL_S: u32 = 5;
/// How long a connection may wait for its next query, and a query for an exit's answer.
const IDLE: Duration = Duration::from_secs(30);

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Dns {
    pub client: Arc<Client>,
    pub resolvers: Arc<Resolvers>,
    recent: Arc<Mutex<BTreeMap<Asker, RecentSites>>>,
    /// Whose queries this clone answers.
    asker: Asker,
}

/// How a query came. It is passed on in the same way, so that its answer fits.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Transport {
    Udp,
    Tcp,
}

enum Verdict {
    Answer(RCODE),
    StandIn,
    Direct(Vec<SocketAddr>),
    Exit,
}

/// Whether an address is one that only this interface knows.
pub(crate) fn is_made_up(address: IpAddr) -> bool {
    matches!(address, IpAddr::V4(address) if matches!(address.octets(), [198, 18 | 19, ..]))
}

impl Dns {
    pub fn new(client: Arc<Client>, resolvers: Arc<Resolvers>) -> Self {
        Self { client, resolvers, recent: Arc::default(), asker: Asker::User }
    }

    pub fn for_asker(&self, asker: Asker) -> Self {
        Self { asker, ..self.clone() }
    }

    pub fn is_bypassed(&self, name: &str, asker: Asker) -> bool {
        self.resolvers.bypass.names(name) && self.scope(name, asker, true) == Scope::Bypassed
    }

    /// Anything but a query with one question has no answer.
    pub async fn answer(
        &self,
        message: &[u8],
        asked: IpAddr,
        transport: Transport,
    ) -> Option<Vec<u8>> {
        let query =
            Packet::parse(message).ok().filter(|query| !query.has_flags(PacketFlag::RESPONSE))?;
        let [question] = &query.questions[..] else { return None };
        // Or a guest could choose who hears the user's bypassed names.
        if self.asker == Asker::User {
            self.resolvers.handle_query_to(asked);
        }
        let reply = |code, record: Option<RData<'static>>| {
            let mut reply = Packet::new_reply(query.id());
            *reply.rcode_mut() = code;
            reply.set_flags(PacketFlag::RECURSION_DESIRED | PacketFlag::RECURSION_AVAILABLE);
            reply.questions.push(question.clone());
            let name = question.qname.clone();
            reply
                .answers
                .extend(record.map(|data| ResourceRecord::new(name, CLASS::IN, TTL_S, data)));
            reply.build_bytes_vec().ok()
        };
        let name = question.qname.to_string().to_ascii_lowercase();
        let answer = match self.judge(&name, question.qtype, asked) {
            Verdict::Answer(code) => return reply(code, None),
            Verdict::StandIn => {
                let address = self.client.stand_ins().address_for(self.asker, &name);
                address.and_then(|address| reply(RCODE::NoError, Some(RData::A(address.into()))))
            }
            Verdict::Direct(resolvers) => {
                resolvers::ask_any(resolvers, message, transport).await.ok()
            }
            Verdict::Exit => timeout(IDLE, self.ask_exit(message, transport)).await.ok().flatten(),
        };
        answer.or_else(|| reply(RCODE::ServerFailure, None))
    }

    /// Answers the queries of one connection.
    pub async fn serve(&self, mut application: &Connection, asked: IpAddr) -> io::Result<()> {
        while let Ok(Ok(query)) = timeout(IDLE, read_message(&mut application)).await {
            let answer = self.answer(&query, asked, Transport::Tcp).await;
            write_message(&mut application, &answer.ok_or(io::ErrorKind::InvalidData)?).await?;
        }
        application.shutdown().await
    }

    fn judge(&self, name: &str, kind: QTYPE, asked: IpAddr) -> Verdict {
        // The interface refuses to start so, but the file can change under it.
        if Lookups::read().searches_first() {
            return Verdict::Answer(RCODE::Refused);
        }
        let no_such_name = Verdict::Answer(RCODE::NameError);
        let is_address = matches!(kind, QTYPE::TYPE(TYPE::A | TYPE::AAAA));
        let scope = match scope::reversed_address(name) {
            // A name would tell what others have looked up, to a guest or to another app on a phone.
            Some(address) if is_made_up(address) => return no_such_name,
            Some(address)
                if machine::local_ranges().iter().any(|range| range.contains(&address)) =>
            {
                Scope::Private
            }
            _ if name.is_empty() => return Verdict::Exit,
            _ if !is_address && !name.contains('.') && scope::is_public_suffix(name) => {
                Scope::Public
            }
            _ if kind == TYPE::A.into() => self.scope(name, self.asker, true),
            _ => {
                let scope = self.scope(name, self.asker, false);
                let mut recent = self.recent.lock();
                recent.entry(self.asker).or_default().handle_query(name, scope, Instant::now())
            }
        };
        if matches!(scope, Scope::Private | Scope::Searched) {
            let resolvers = self.resolvers.local(asked);
            if !resolvers.is_empty() {
                return Verdict::Direct(resolvers);
            }
        }
        match (scope, kind) {
            (Scope::Void | Scope::Private, _) => no_such_name,
            (_, QTYPE::TYPE(TYPE::A)) => Verdict::StandIn,
            // These would lead around the stand-in. The exit tries both families.
            (_, QTYPE::TYPE(TYPE::AAAA | TYPE::HTTPS | TYPE::SVCB)) => {
                Verdict::Answer(RCODE::NoError)
            }
            (Scope::Bypassed, _) => Verdict::Direct(self.resolvers.all()),
            (Scope::Public | Scope::Searched, _) => Verdict::Exit,
        }
    }

    /// `has_stand_in` is for an `A` query, and for a connection to its answer.
    fn scope(&self, name: &str, asker: Asker, has_stand_in: bool) -> Scope {
        let search = &Lookups::read().search;
        let bypass = &self.resolvers.bypass;
        match asker {
            Asker::Guest => Scope::for_guest(name, search, bypass),
            Asker::User if has_stand_in => Scope::of_address(name, search, bypass),
            Asker::User => Scope::of(name, search, bypass),
        }
    }

    async fn ask_exit(&self, query: &[u8], transport: Transport) -> Option<Vec<u8>> {
        let host = self.resolvers.settings.resolver.to_string();
        if transport == Transport::Tcp {
            return ask_over(self.client.connect(&host, DNS_PORT).await.ok()?, query).await.ok();
        }
        // A flow that fails drops the sender.
        let (sender, mut answers) = mpsc::channel(1);
        let deliver = move |answer: &[u8]| drop(sender.try_send(answer.to_vec()));
        let mut flows = self.client.flows();
        flows.send((), query, || Flow {
            host,
            port: DNS_PORT,
            association: DNS_PORT,
            application: None,
            deliver,
        });
        answers.recv().await
    }
}

async fn ask_over(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    query: &[u8],
) -> io::Result<Vec<u8>> {
    write_message(&mut stream, query).await?;
    read_message(&mut stream).await
}

async fn read_message(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut message = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut message).await?;
    Ok(message)
}

async fn write_message(stream: &mut (impl AsyncWrite + Unpin), message: &[u8]) -> io::Result<()> {
    let size = u16::try_from(message.len()).map_err(io::Error::other)?;
    stream.write_all(&[&size.to_be_bytes(), message].concat()).await
}
