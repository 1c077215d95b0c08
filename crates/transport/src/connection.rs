//! A connection to a relay, with no meter: a link, and the TLS connections beneath it.

use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;
use tollgate_protocol::codec::{self, DecodeError};
use tollgate_protocol::{Contact, Rendezvous};
use tollgate_runtime::net::TcpStream;
use tollgate_session::wire::{self, Binding, Request};
use tollgate_session::{Liveness, Target};

use crate::error::TunnelError;
use crate::io::Transport;
use crate::link::{Join, LaneId, Link, LinkError, NewLane, RawStream, Role, Side};
use crate::pacer::DialPacer;
use crate::padding::Padding;
use crate::punch::{Forwarder, PunchAnswer, PunchSocket};
use crate::timeout::waking_timeout;
use crate::tls::ServerInfo;
use crate::udp_dialer::{DirectWay, UdpDialer};
use crate::{tcp, tls};

/// The requests of [`wire`], as bare streams. Clones share the connection, and the last one to be
/// dropped closes it.
#[derive(Clone, Debug)]
pub struct RelayConnection {
    link: Link,
    padding: Padding,
    binding: Binding,
    /// Its first lane runs through a first hop.
    pub(crate) is_forwarded: bool,
    next_lane: Arc<AtomicU32>,
    udp: Arc<UdpDialer>,
    pub(crate) pacer: DialPacer,
    _driver: Arc<AbortOnDropHandle<LinkError>>,
}

/// A new TLS connection to a relay, which can become a lane of a [`RelayConnection`].
pub struct Leg {
    connection: Box<dyn Transport>,
    way: Option<DirectWay>,
    /// It runs through a first hop.
    pub(crate) is_forwarded: bool,
}

/// How a connection gets to its relay.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Direct,
    /// The first hop pads its own connection, and would charge for this one's padding.
    ThroughFirstHop,
}

impl RelayConnection {
    /// The relay's credit window is what really limits a stream, so these only have to be larger.
    const STREAM_WINDOW: u64 = 32 << 20;
    const BUFFER: u64 = 128 << 20;
    const UNSENT_BYTES: u32 = 64 << 10;

    /// Reaches a relay.
    pub async fn connect(contact: &Contact, source: Option<IpAddr>) -> Result<Self, TunnelError> {
        Self::connect_paced(contact, source, &DialPacer::default()).await
    }

    /// The same, for a client whose other dials this one and its later lanes take turns with.
    pub async fn connect_paced(
        contact: &Contact,
        source: Option<IpAddr>,
        pacer: &DialPacer,
    ) -> Result<Self, TunnelError> {
        let transport = Self::dial_in_turn(contact, source, pacer).await?;
        let limit = Liveness::HANDSHAKE_TIMEOUT;
        let connection = Self::start(transport, contact.into(), Route::Direct, limit).await?;
        connection.udp.handle_way(DirectWay::of(contact, source));
        Ok(connection.paced_by(pacer))
    }

    /// Has any direct lane that it gets later take turns with these dials.
    pub fn paced_by(self, pacer: &DialPacer) -> Self {
        Self { pacer: pacer.clone(), ..self }
    }

    async fn dial_in_turn(
        contact: &Contact,
        source: Option<IpAddr>,
        pacer: &DialPacer,
    ) -> Result<Box<dyn Transport>, TunnelError> {
        // The first use takes tens of milliseconds, which would come out of the gap.
        tls::seed_keys();
        pacer.take_turn(contact.via.map_or(contact.address, |rendezvous| rendezvous.address)).await;
        Self::dial(contact, source, None).await
    }

    /// A byte stream to a relay, on which nothing has been said yet. A relay that dials for its
    /// client does so as a [`Forwarder`].
    pub async fn dial(
        contact: &Contact,
        source: Option<IpAddr>,
        forwarder: Option<&Forwarder<'_>>,
    ) -> Result<Box<dyn Transport>, TunnelError> {
        match contact.via {
            None => Ok(Box::new(Self::dial_tcp(contact.address, source).await?)),
            Some(rendezvous) => waking_timeout(
                Liveness::DIAL_TIMEOUT,
                Self::punch(contact, rendezvous, source, forwarder),
            )
            .await
            .map_err(|_| TunnelError::Unreachable("no hole could be punched in time".into()))?,
        }
    }

    async fn punch(
        contact: &Contact,
        rendezvous: Rendezvous,
        source: Option<IpAddr>,
        forwarder: Option<&Forwarder<'_>>,
    ) -> Result<Box<dyn Transport>, TunnelError> {
        let unreachable =
            |error: &dyn std::error::Error| TunnelError::Unreachable(error.to_string());
        let (meet, open) = (Self::meet(rendezvous, source), PunchSocket::open(rendezvous, source));
        let (connection, socket) = match forwarder {
            Some(_) => (Ok(meet.await?), open.await),
            None => tokio::join!(meet, open),
        };
        let socket = socket.map_err(|error| unreachable(&error))?;
        let request = socket.request(contact);
        let answer = connection?.exchange(Request::Call, codec::encode(&request).into()).await;
        let answer = answer.map_err(|error| unreachable(&error))?;
        let answer: PunchAnswer = codec::decode(&answer, wire::MAX_MESSAGE_BYTES)?;
        let port = answer.port;
        if let Some(forwarder) = forwarder
            && !forwarder.may_punch(request, answer, contact.address.ip()).await
        {
            return Err(TunnelError::Unreachable("validators have not seen it there".into()));
        }
        let transport = socket.call(&request, contact, port, forwarder).await;
        Ok(Box::new(transport.map_err(|error| unreachable(&error))?))
    }

    /// Reaches a relay that serves as a rendezvous.
    pub async fn meet(rendezvous: Rendezvous, source: Option<IpAddr>) -> Result<Self, TunnelError> {
        let transport = Self::dial_tcp(rendezvous.address, source).await?;
        Self::start(transport, rendezvous.into(), Route::Direct, Liveness::DIAL_TIMEOUT).await
    }

    /// Speaks to a relay at the far end of a first hop's stream.
    pub async fn over(transport: impl Transport, contact: &Contact) -> Result<Self, TunnelError> {
        Self::start(transport, contact.into(), Route::ThroughFirstHop, Liveness::HANDSHAKE_TIMEOUT)
            .await
    }

    /// Shakes hands with the same relay again, at the far end of a first hop's stream.
    pub async fn new_leg(
        &self,
        transport: impl Transport,
        contact: &Contact,
    ) -> Result<Leg, TunnelError> {
        self.leg(transport, contact, Route::ThroughFirstHop).await
    }

    /// Reaches the same relay again, directly.
    pub async fn dial_leg(
        &self,
        contact: &Contact,
        source: Option<IpAddr>,
    ) -> Result<Leg, TunnelError> {
        let dial = || Self::dial_in_turn(contact, source, &self.pacer);
        let transport = if contact.via.is_none() { tcp::redial(dial).await } else { dial().await };
        let leg = self.leg(transport?, contact, Route::Direct).await?;
        Ok(Leg { way: DirectWay::of(contact, source), ..leg })
    }

    /// What a channel's key has to sign to be used here.
    pub fn binding(&self) -> Binding {
        self.binding
    }

    /// The relay's scheme for padding and jitter.
    pub fn padding(&self) -> Padding {
        self.padding
    }

    /// The session beneath.
    pub fn link(&self) -> &Link {
        &self.link
    }

    /// From now on it has a UDP lane too, while it reaches its relay directly. The session must have a channel.
    pub fn use_udp(&self) {
        self.udp.enable();
    }

    /// Adds a lane beside the others.
    pub fn add_lane(&self, leg: Leg, role: Role) -> LaneId {
        self.join(leg, role, false)
    }

    /// Makes a main lane that takes the place of all the others.
    pub fn replace_lanes(&self, leg: Leg) -> LaneId {
        self.join(leg, Role::Main, true)
    }

    fn join(
        &self,
        Leg { connection, way, is_forwarded }: Leg,
        role: Role,
        is_replacement: bool,
    ) -> LaneId {
        let id = self.next_lane.fetch_add(1, Relaxed);
        let retires = if is_replacement { id } else { 0 };
        let join = Some(Join::new(Join::ticket(self.binding), id, retires, role));
        self.link.add_lane(NewLane {
            id,
            role,
            is_direct: !is_forwarded,
            connection,
            join,
            until: None,
        });
        self.link.retire_lanes(retires);
        if is_replacement {
            self.udp.handle_way(way);
        }
        id
    }

    /// Opens the control stream of a client's session.
    pub fn session(&self) -> RawStream {
        self.link.open_control(&Request::Session)
    }

    /// Makes a request, once there is room for another stream. Data may follow before the answer comes.
    pub async fn open(&self, request: &Request) -> Result<RawStream, TunnelError> {
        Ok(poll_fn(|cx| self.link.poll_open(request, cx)).await?)
    }

    /// Asks for a metered stream.
    pub async fn stream(&self, target: &Target) -> Result<RawStream, TunnelError> {
        let stream = self.open(&Request::Connect(target.clone().checked()?)).await?;
        if matches!(target, Target::Datagrams { .. }) {
            stream.carry_datagrams();
        }
        Ok(stream)
    }

    /// Has the relay put one encoded request to the validators. Nothing vouches for the answer.
    pub async fn rpc(&self, request: Bytes) -> Result<Bytes, TunnelError> {
        self.exchange(Request::Ledger, request).await
    }

    /// Makes a request that has one short body each way.
    pub async fn exchange(&self, request: Request, body: Bytes) -> Result<Bytes, TunnelError> {
        let stream = self.open(&request).await?;
        stream.write(body);
        stream.finish();
        stream.granted().await?;
        let mut reply = BytesMut::new();
        while let Some(chunk) = stream.data().await? {
            let size = reply.len() + chunk.len();
            let limit = wire::MAX_LEDGER_REPLY_BYTES;
            if size > limit {
                return Err(DecodeError::Oversized { size, limit }.into());
            }
            reply.extend_from_slice(&chunk);
        }
        Ok(reply.freeze())
    }

    /// Drops the connection at once, for every clone and stream.
    pub fn abort(&self) {
        self.link.abort();
    }

    async fn dial_tcp(to: SocketAddr, source: Option<IpAddr>) -> Result<TcpStream, TunnelError> {
        tls::seed_keys();
        let stream = waking_timeout(Liveness::DIAL_TIMEOUT, TcpStream::connect(to, source))
            .await
            .map_err(|_| TunnelError::Unreachable("timed out".into()))?
            .map_err(|error| TunnelError::Unreachable(error.to_string()))?;
        tcp::tune(&stream, Self::UNSENT_BYTES);
        Ok(stream)
    }

    async fn leg(
        &self,
        transport: impl Transport,
        contact: &Contact,
        route: Route,
    ) -> Result<Leg, TunnelError> {
        let limit = Liveness::HANDSHAKE_TIMEOUT;
        let (leg, _) = Self::handshake(transport, contact.into(), route, &self.link, limit).await?;
        Ok(Leg {
            connection: Box::new(leg),
            way: None,
            is_forwarded: route == Route::ThroughFirstHop,
        })
    }

    async fn start(
        transport: impl Transport,
        server: ServerInfo,
        route: Route,
        limit: Duration,
    ) -> Result<Self, TunnelError> {
        let (link, driver) = Link::new(Side::Client);
        link.set_buffer(Self::BUFFER, Self::STREAM_WINDOW);
        let (leg, binding) = Self::handshake(transport, server, route, &link, limit).await?;
        let padding = leg.scheme();
        let join = Some(Join::new(Join::ticket(binding), 0, 0, Role::Main));
        link.add_lane(NewLane {
            id: 0,
            role: Role::Main,
            is_direct: route == Route::Direct,
            connection: Box::new(leg),
            join,
            until: None,
        });
        // How the link ended is told to each of its streams.
        let driver = AbortOnDropHandle::new(tokio::spawn(driver));
        Ok(Self {
            udp: Arc::new(UdpDialer::new(link.clone())),
            pacer: DialPacer::default(),
            link,
            padding,
            binding,
            is_forwarded: route == Route::ThroughFirstHop,
            next_lane: Arc::new(1.into()),
            _driver: driver.into(),
        })
    }

    async fn handshake<T: Transport>(
        transport: T,
        server: ServerInfo,
        route: Route,
        link: &Link,
        limit: Duration,
    ) -> Result<(tls::ClientStream<impl Transport + use<T>>, Binding), TunnelError> {
        // TLS hands nothing over until a whole record is there, which on an overloaded link can take
        // many seconds. Counting beneath it tells a slow relay from one that has gone.
        let is_counted = Arc::new(AtomicBool::new(false));
        let counts = is_counted.clone();
        let counter = link.clone();
        let transport = InspectReader::new(transport, move |bytes: &[u8]| {
            // A new leg's handshake says nothing for the lanes that are in use.
            if counts.load(Relaxed) {
                counter.handle_received(bytes.len());
            }
        });
        let handshake = waking_timeout(limit, tls::connect(transport, server));
        let (mut stream, binding) = handshake.await.map_err(|_| TunnelError::Silent)??;
        is_counted.store(true, Relaxed);
        stream.follow(link.openings());
        if route == Route::Direct {
            stream.start_padding();
        }
        Ok((stream, binding))
    }
}
