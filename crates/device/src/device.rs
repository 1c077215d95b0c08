//! Decides where each of a device's connections and flows goes.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use smoltcp::wire::{TcpControl, TcpRepr};
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::{Asker, Client, Flow, Flows, Uploads};
use tollgate_protocol::HostRule;

use crate::direct::Direct;
use crate::dns::{DNS_PORT, Dns, GivenResolvers, Resolvers, Transport, is_made_up};
use crate::fragments::Fragments;
use crate::guests::{Sources, has_forwarder};
use crate::machine::is_private;
use crate::tcp::Connection;
use crate::tun::{Ends, MTU, Packet, Tun};

/// Beyond it new ones are refused, unless one that only its site keeps open can give way.
const MAX_CONNECTIONS: usize = 4096;
/// Beyond it new ones are dropped.
const MAX_QUERIES: usize = 4096;
/// How long a DNS connection that has failed waits for its application to take the answers so far.
const LAST_ANSWERS: Duration = Duration::from_secs(10);
/// How long a site may go on answering a delivered upload once the interface has gone.
const LONGEST_ANSWER: Duration = Duration::from_secs(300);

/// What goes through Tollgate, and who answers the DNS queries that an exit cannot.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Domains and ranges that are reached directly.
    pub bypass: Vec<HostRule>,
    /// Is asked, through an exit, for records other than addresses. If the network has no known resolver, it is
    /// also asked directly about bypassed names and mirrors.
    pub resolver: IpAddr,
    /// The network's own resolvers, for bypassed and local names and for mirrors, on a system that has no `resolv.conf`.
    pub given_resolvers: GivenResolvers,
}

/// Carries the IP packets of a TUN descriptor until it fails or is `replaced`. It then reads no more, and passes on the
/// uploads that it has acknowledged. Dropping the future resets every connection.
///
/// The client's own sockets must be [kept out of the TUN](tollgate_runtime::protect).
pub async fn carry(
    client: Arc<Client>,
    tun: OwnedFd,
    settings: Settings,
    replaced: impl Future<Output = ()>,
) -> io::Result<()> {
    carry_among(client.uploads(), client, tun, settings, replaced).await
}

/// The same until `stop`. It goes on reading while it waits for the uploads that it has taken, as a client's stop
/// does, and resets the connections that are left.
pub async fn carry_until(
    client: Arc<Client>,
    tun: OwnedFd,
    settings: Settings,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let uploads = client.uploads();
    let stopped = async {
        stop.await;
        uploads.finish().await;
    };
    carry_among(uploads.clone(), client, tun, settings, stopped).await
}

async fn carry_among(
    uploads: Uploads,
    client: Arc<Client>,
    tun: OwnedFd,
    settings: Settings,
    stopped: impl Future<Output = ()>,
) -> io::Result<()> {
    let mut device = Device {
        tun: Tun::new(tun)?,
        flows: client.flows(),
        uploads: uploads.clone(),
        dns: Dns::new(client, Resolvers::install(settings)),
        sources: Sources::default(),
        connections: HashMap::new(),
        tasks: JoinSet::new(),
        queries: JoinSet::new(),
    };
    let outcome = tokio::select! {
        failed = device.run() => failed,
        () = stopped => Ok(()),
    };
    if !uploads.is_finishing() {
        device.finish_uploads().await;
    }
    device.tasks.shutdown().await;
    device.queries.shutdown().await;
    outcome
}

struct Device {
    tun: Tun,
    uploads: Uploads,
    dns: Dns,
    sources: Sources,
    connections: HashMap<Ends, Weak<Connection>>,
    flows: Flows<Ends>,
    /// One for each connection, which returns its ends.
    tasks: JoinSet<Ends>,
    queries: JoinSet<()>,
}

enum Way {
    /// To this host and port.
    Tollgate(String, u16),
    Direct(Direct),
    /// In place of the resolver at this address.
    Dns(Dns, IpAddr),
}

impl Device {
    async fn run(&mut self) -> io::Result<()> {
        let mut buffer = vec![0; MTU];
        let mut fragments = Fragments::default();
        loop {
            let packet = self.tun.receive(&mut buffer).await?;
            let joined = fragments.join(packet, Instant::now);
            match Packet::parse(joined.as_deref().unwrap_or(packet)) {
                Some(Packet::Tcp { ends, segment }) => self.handle_segment(ends, &segment),
                Some(Packet::Udp { ends, payload }) => self.handle_datagram(ends, payload),
                Some(Packet::Closed(ends)) => self.flows.end(&ends),
                Some(Packet::TooBig { ends, first, segment_bytes }) => {
                    if let Some(connection) = self.connections.get(&ends).and_then(Weak::upgrade) {
                        connection.handle_too_big(first, segment_bytes);
                    }
                }
                None => {}
            }
        }
    }

    /// What has been acknowledged needs no interface.
    async fn finish_uploads(&mut self) {
        let known = &self.connections;
        let connections = || known.values().filter_map(Weak::upgrade);
        connections().for_each(|connection| connection.detach());
        self.uploads.finish().await;
        // Until its answer ends, a site may not have read all that its system has taken.
        let answered = async {
            while connections().any(|connection| connection.awaits_answer()) {
                sleep(Duration::from_secs(1)).await;
            }
        };
        timeout(LONGEST_ANSWER, answered).await.ok();
    }

    fn handle_segment(&mut self, ends: Ends, segment: &TcpRepr<'_>) {
        let known = self.connections.get(&ends).and_then(Weak::upgrade);
        if known.is_some_and(|connection| connection.handle_segment(segment)) {
            return;
        }
        // A SYN that has no answer is sent again.
        if segment.control == TcpControl::Syn
            && (self.uploads.is_restarting() || !self.has_room() && self.uploads.make_room())
        {
            return;
        }
        // Dropping it answers with a reset.
        if let Some(connection) = Connection::new(&self.tun, ends, segment).map(Arc::new)
            && self.has_room()
            && let Some(way) = self.way_to(ends)
        {
            self.connections.insert(ends, Arc::downgrade(&connection));
            let uploads = self.uploads.clone();
            self.tasks.spawn(async move {
                serve(&uploads, &connection, ends, way).await.ok();
                ends
            });
        }
    }

    fn handle_datagram(&mut self, ends: Ends, payload: &[u8]) {
        let tun = self.tun.clone();
        let deliver = move |answer: &[u8]| tun.answer(ends, answer);
        let (host, port, direct) = match self.way_to(ends) {
            Some(Way::Tollgate(host, port)) => (host, port, None),
            Some(Way::Direct(direct)) => (String::new(), ends.destination.port(), Some(direct)),
            Some(Way::Dns(dns, asked)) => {
                while self.queries.try_join_next().is_some() {}
                if self.queries.len() < MAX_QUERIES {
                    let query = payload.to_vec();
                    self.queries.spawn(async move {
                        if let Some(answer) = dns.answer(&query, asked, Transport::Udp).await {
                            deliver(&answer);
                        }
                    });
                }
                return;
            }
            None => return,
        };
        let association = ends.application.port();
        self.flows.send_or_bypass(ends, payload, || {
            let flow =
                Flow { host, port, association, application: Some(ends.application), deliver };
            (flow, direct.map(|direct| direct.between(ends, Transport::Udp)))
        });
    }

    /// There is none to a stand-in whose name is not known, or is not a guest's to know.
    fn way_to(&mut self, Ends { application, destination }: Ends) -> Option<Way> {
        let Dns { client, resolvers, .. } = &self.dns;
        let address = destination.ip();
        let port = destination.port();
        let asker = self.sources.asker_at(application.ip());
        if port == DNS_PORT {
            return Some(Way::Dns(self.dns.for_asker(asker), address));
        }
        if !is_made_up(address) {
            // An app's TUN may have no routes that exempt the local network.
            if is_private(address) || resolvers.bypass.covers(address) {
                return Some(Way::Direct(Direct::Address));
            }
            return Some(Way::Tollgate(address.to_string(), port));
        }
        if asker == Asker::Guest && client.stand_ins().is_kept_from_guests(address, has_forwarder) {
            return None;
        }
        let name = client.stand_ins().name_of(address)?;
        if self.dns.is_bypassed(&name, asker) {
            return Some(Way::Direct(Direct::Name(name, resolvers.clone())));
        }
        Some(Way::Tollgate(name, port))
    }

    /// Forgets what has ended, and says whether there is room for another connection.
    fn has_room(&mut self) -> bool {
        while let Some(ended) = self.tasks.try_join_next() {
            let Ok(ends) = ended else { continue };
            if self.connections.get(&ends).is_some_and(|connection| connection.strong_count() == 0)
            {
                self.connections.remove(&ends);
            }
        }
        self.tasks.len() < MAX_CONNECTIONS
    }
}

/// The handshake waits until there is a way, so that an application is told when there is none.
async fn serve(
    uploads: &Uploads,
    application: &Connection,
    ends: Ends,
    way: Way,
) -> io::Result<()> {
    let accepted = match way {
        Way::Tollgate(host, port) => uploads.accept(&host, port).await.map_err(io::Error::other)?,
        Way::Direct(direct) => {
            uploads.accept_bypassed(direct.between(ends, Transport::Tcp)).await?
        }
        Way::Dns(dns, asked) => {
            let answered = async {
                let served = dns.serve(application, asked).await;
                if served.is_err() {
                    timeout(LAST_ANSWERS, { application }.flush()).await.ok();
                }
                served
            };
            return application.serve(answered).await;
        }
    };
    application.serve(accepted.carry(application)).await
}
