//! Decides where each of a device's connections and flows goes.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tollgate_client::{Client, Flow, Flows};
use tollgate_protocol::HostRule;

use crate::direct::{DNS_PORT, Direct};
use crate::names::{Names, Verdict};
use crate::tcp::Connection;
use crate::tun::{Ends, MTU, Packet, Tun};

/// Connections and direct flows. Beyond it, new ones are refused.
const MAX_TASKS: usize = 4096;
/// Datagrams that may wait for a direct flow's lookup.
const QUEUE: usize = 128;

/// What goes through Tollgate, and who answers the DNS queries that an exit cannot.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Domains and ranges that are reached directly.
    pub bypass: Vec<HostRule>,
    /// Is asked, through an exit, for records other than addresses.
    pub resolver: IpAddr,
    /// Is asked directly, about bypassed and local names, if their query was sent to
    /// [`RESOLVER_ADDRESS`](crate::RESOLVER_ADDRESS). With none, `resolver` is.
    pub local_resolver: Option<IpAddr>,
}

/// Carries the IP packets of a TUN descriptor until it fails. Dropping the future resets every connection.
///
/// The client's own sockets must be [kept out of the TUN](tollgate_runtime::protect).
pub async fn carry(client: Arc<Client>, tun: OwnedFd, settings: Settings) -> io::Result<()> {
    let mut device = Device {
        tun: Tun::new(tun)?,
        flows: client.flows(),
        client,
        settings,
        names: Names::default(),
        connections: HashMap::new(),
        direct_flows: HashMap::new(),
        tasks: JoinSet::new(),
    };
    let mut buffer = vec![0; MTU];
    loop {
        let packet = device.tun.receive(&mut buffer).await?;
        match Packet::parse(packet) {
            Some(Packet::Tcp { ends, is_first }) => device.handle_segment(ends, is_first, packet),
            Some(Packet::Udp { ends, payload }) => drop(device.handle_datagram(ends, payload)),
            None => {}
        }
    }
}

struct Device {
    client: Arc<Client>,
    tun: Tun,
    settings: Settings,
    names: Names,
    connections: HashMap<Ends, Weak<Connection>>,
    flows: Flows<Ends>,
    direct_flows: HashMap<Ends, mpsc::Sender<Vec<u8>>>,
    /// Each returns its ends.
    tasks: JoinSet<Ends>,
}

enum Way {
    /// To this host and port.
    Tollgate(String, u16),
    Direct(Direct),
}

impl Device {
    fn handle_segment(&mut self, ends: Ends, is_first: bool, packet: &[u8]) {
        if let Some(connection) = self.connections.get(&ends).and_then(Weak::upgrade) {
            return connection.handle_packet(packet);
        }
        // Dropping it answers with a reset.
        let connection = Arc::new(Connection::new(&self.tun, ends, packet));
        if is_first
            && self.has_room()
            && let Some(way) = self.way_to(ends.destination)
        {
            self.connections.insert(ends, Arc::downgrade(&connection));
            let client = self.client.clone();
            self.tasks.spawn(async move {
                serve(&client, &connection, way).await.ok();
                ends
            });
        }
    }

    fn handle_datagram(&mut self, ends: Ends, payload: &[u8]) -> Option<()> {
        let to = ends.destination;
        let way = if to.port() == DNS_PORT {
            let direct = Direct::Address(SocketAddr::new(self.local_resolver(to.ip()), DNS_PORT));
            match self.names.handle_query(payload, to.ip())? {
                Verdict::Answer(answer) => {
                    self.tun.answer(ends, &answer);
                    return Some(());
                }
                Verdict::Forward(name) if !self.bypasses(&name) => self.way_to(to)?,
                Verdict::Local | Verdict::Forward(_) => Way::Direct(direct),
            }
        } else {
            self.way_to(to)?
        };
        let tun = self.tun.clone();
        let deliver = move |answer: &[u8]| tun.answer(ends, answer);
        match way {
            Way::Tollgate(host, port) => {
                let association = ends.application.port();
                self.flows.send(ends, payload, || Flow { host, port, association, deliver });
                Some(())
            }
            Way::Direct(direct) => {
                if self.direct_flows.get(&ends).is_none_or(mpsc::Sender::is_closed)
                    && self.has_room()
                {
                    let (queue, sent) = mpsc::channel(QUEUE);
                    self.direct_flows.insert(ends, queue);
                    self.tasks.spawn(async move {
                        direct.carry(sent, deliver).await.ok();
                        ends
                    });
                }
                self.direct_flows.get(&ends)?.try_send(payload.to_vec()).ok()
            }
        }
    }

    /// There is none to a stand-in whose name is not known.
    fn way_to(&mut self, destination: SocketAddr) -> Option<Way> {
        let address = destination.ip();
        let port = destination.port();
        if port == DNS_PORT {
            return Some(Way::Tollgate(self.settings.resolver.to_string(), port));
        }
        if !Names::is_made_up(address) {
            if self.settings.bypass.iter().any(|rule| rule.covers(address)) {
                return Some(Way::Direct(Direct::Address(destination)));
            }
            return Some(Way::Tollgate(address.to_string(), port));
        }
        let named = self.names.get(address)?;
        let name = named.name.clone();
        let asked = named.resolver;
        if self.bypasses(&name) || self.client.is_dialling(&name, port) {
            return Some(Way::Direct(Direct::Name {
                name,
                port,
                resolver: self.local_resolver(asked),
            }));
        }
        Some(Way::Tollgate(name, port))
    }

    fn bypasses(&self, name: &str) -> bool {
        self.settings.bypass.iter().any(|rule| rule.names(name))
    }

    fn local_resolver(&self, asked: IpAddr) -> IpAddr {
        let Settings { resolver, local_resolver, .. } = self.settings;
        if Names::is_made_up(asked) { local_resolver.unwrap_or(resolver) } else { asked }
    }

    /// Forgets what has ended, and says whether there is room for another task.
    fn has_room(&mut self) -> bool {
        while let Some(ended) = self.tasks.try_join_next() {
            let Ok(ends) = ended else { continue };
            if self.connections.get(&ends).is_some_and(|connection| connection.strong_count() == 0)
            {
                self.connections.remove(&ends);
            }
            if self.direct_flows.get(&ends).is_some_and(mpsc::Sender::is_closed) {
                self.direct_flows.remove(&ends);
            }
        }
        self.tasks.len() < MAX_TASKS
    }
}

/// The handshake waits until there is a way, so that an application is told when there is none.
async fn serve(client: &Client, mut application: &Connection, way: Way) -> io::Result<()> {
    let connection = application;
    let timers = async {
        connection.run().await;
        io::Result::Ok(())
    };
    match way {
        Way::Tollgate(host, port) => {
            let accepted = client.accept(&host, port).await.map_err(io::Error::other)?;
            application.accept()?;
            tokio::try_join!(accepted.carry(application), timers).map(drop)
        }
        Way::Direct(direct) => {
            let mut site = direct.connect().await?;
            application.accept()?;
            tokio::try_join!(tokio::io::copy_bidirectional(&mut application, &mut site), timers)
                .map(drop)
        }
    }
}
