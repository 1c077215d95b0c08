//! A connection to a relay, with no meter: TLS and HTTP/2.

use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use http::{Method, Request, Response};
use parking_lot::Mutex;
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;
use tollgate_protocol::codec::{self, DecodeError};
use tollgate_protocol::{Contact, Rendezvous};
use tollgate_runtime::net::TcpStream;
use tollgate_session::wire::{self, Binding};
use tollgate_session::{Denial, Liveness, Resume, Target};

use crate::arrivals::Arrivals;
use crate::error::TunnelError;
use crate::inbox::Inboxes;
use crate::io::Transport;
use crate::padding::{Padding, StreamOpenings};
use crate::punch::{Forwarder, PunchAnswer, PunchSocket};
use crate::resume::{Legs, Resumable};
use crate::timeout::waking_timeout;
use crate::tls::ServerInfo;
use crate::{tcp, tls};

/// The requests of [`wire`], as bare HTTP/2 streams. Clones share the connection, and the last one
/// to be dropped closes it.
#[derive(Clone, Debug)]
pub struct RelayConnection {
    requests: SendRequest<Bytes>,
    padding: Padding,
    openings: StreamOpenings,
    binding: Binding,
    heard: Arc<AtomicU64>,
    pub(crate) legs: Legs,
    pub(crate) arrivals: Arc<Mutex<Arrivals>>,
    pub(crate) inboxes: Arc<Mutex<Inboxes>>,
    task: Arc<AbortOnDropHandle<()>>,
}

/// A new TLS connection to a relay, on which a [`RelayConnection`] can go on.
pub struct Leg {
    pub(crate) transport: Box<dyn Transport>,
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
    const STREAM_WINDOW: u32 = 32 << 20;
    const CONNECTION_WINDOW: u32 = 128 << 20;
    const UNSENT_BYTES: u32 = 64 << 10;
    const READ_BYTES: usize = 64 << 10;

    /// Reaches a relay.
    pub async fn connect(contact: &Contact, source: Option<IpAddr>) -> Result<Self, TunnelError> {
        let transport = Self::dial(contact, source, None).await?;
        Self::start(transport, contact.into(), Route::Direct, Liveness::HANDSHAKE_TIMEOUT).await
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
        let answer = connection?.exchange(wire::CALL_PATH, codec::encode(&request).into()).await;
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
        let dial = || Self::dial(contact, source, None);
        let transport = if contact.via.is_none() { tcp::redial(dial).await } else { dial().await };
        self.leg(transport?, contact, Route::Direct).await
    }

    /// What a channel's key has to sign to be used here.
    pub fn binding(&self) -> Binding {
        self.binding
    }

    /// The relay's scheme for padding and jitter.
    pub fn padding(&self) -> Padding {
        self.padding
    }

    /// How many bytes have arrived, whether or not they make up a message yet.
    pub fn heard(&self) -> u64 {
        self.heard.load(Relaxed)
    }

    /// Begins one of the `POST`s.
    pub async fn post(
        &self,
        path: &str,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), TunnelError> {
        self.send(Request::post(format!("https://localhost{path}"))).await
    }

    /// Opens the control stream.
    pub async fn session(&self) -> Result<(ResponseFuture, SendStream<Bytes>), TunnelError> {
        self.post(wire::SESSION_PATH).await
    }

    /// Asks for a stream. Data may follow before the answer comes.
    pub async fn stream(
        &self,
        target: &Target,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), TunnelError> {
        let authority = |host: &str, port: u16| {
            if host.contains(':') && !host.starts_with('[') {
                return format!("[{host}]:{port}");
            }
            format!("{host}:{port}")
        };
        let request = Request::builder().method(Method::CONNECT);
        self.send(match target {
            Target::Host { host, port } => request.uri(authority(host, *port)),
            Target::Datagrams { host, port } => {
                request.uri(authority(host, *port)).header(wire::UDP_HEADER, "1")
            }
            Target::Relay(next) => {
                let contact = hex::encode(codec::encode(next));
                request.uri(next.address.to_string()).header(wire::CONTACT_HEADER, contact)
            }
        })
        .await
    }

    /// Has the relay put one encoded request to the validators. Nothing vouches for the answer.
    pub async fn rpc(&self, request: Bytes) -> Result<Bytes, TunnelError> {
        self.exchange(wire::LEDGER_PATH, request).await
    }

    /// Makes a `POST` that has one short body each way.
    pub async fn exchange(&self, path: &str, request: Bytes) -> Result<Bytes, TunnelError> {
        let (response, mut body) = self.post(path).await?;
        body.send_data(request, true)?;
        let mut body = Self::granted(response.await?)?;
        let mut reply = BytesMut::new();
        while let Some(chunk) = body.data().await.transpose()? {
            let size = reply.len() + chunk.len();
            let limit = wire::MAX_LEDGER_REPLY_BYTES;
            if size > limit {
                return Err(DecodeError::Oversized { size, limit }.into());
            }
            reply.extend_from_slice(&chunk);
            body.flow_control().release_capacity(chunk.len())?;
        }
        Ok(reply.freeze())
    }

    /// The body of an answer, unless the relay said no.
    pub fn granted(response: Response<RecvStream>) -> Result<RecvStream, TunnelError> {
        if response.status().is_success() {
            return Ok(response.into_body());
        }
        Err(Denial::from_status(response.status()).map_or(TunnelError::NotARelay, Into::into))
    }

    /// Drops the connection at once, for every clone and stream.
    pub fn abort(&self) {
        self.task.abort();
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
        let heard = self.heard.clone();
        let (mut leg, _) =
            Self::handshake(transport, contact.into(), route, heard, Liveness::HANDSHAKE_TIMEOUT)
                .await?;
        leg.follow(&self.openings);
        Ok(Leg { transport: Box::new(leg), is_forwarded: route == Route::ThroughFirstHop })
    }

    async fn start(
        transport: impl Transport,
        server: ServerInfo,
        route: Route,
        limit: Duration,
    ) -> Result<Self, TunnelError> {
        let heard = Arc::<AtomicU64>::default();
        let openings = StreamOpenings::default();
        let (mut leg, binding) =
            Self::handshake(transport, server, route, heard.clone(), limit).await?;
        leg.follow(&openings);
        let padding = leg.scheme();
        let (stream, legs) = Resumable::client(leg, Resume::ticket(binding));
        legs.uploads().is_forwarded = route == Route::ThroughFirstHop;
        let arrivals = Arc::<Mutex<Arrivals>>::default();
        let counter = arrivals.clone();
        let inboxes = Arc::<Mutex<Inboxes>>::default();
        let joiner = inboxes.clone();
        let stream = InspectReader::new(stream, move |bytes: &[u8]| {
            let mut counter = counter.lock();
            counter.handle_bytes(bytes);
            joiner.lock().handle_frames(counter.frames());
        });
        let (requests, mut connection) = Self::http2().handshake(stream).await?;
        // How the connection ended is told to each of its streams.
        let turns = legs.clone();
        let task = tokio::spawn(poll_fn(move |cx| {
            let ended = Pin::new(&mut connection).poll(cx).map(drop);
            turns.uploads().handle_written();
            ended
        }));
        let task = AbortOnDropHandle::new(task).into();
        Ok(Self { requests, padding, openings, binding, heard, legs, arrivals, inboxes, task })
    }

    fn http2() -> h2::client::Builder {
        let mut builder = h2::client::Builder::new();
        builder
            .initial_window_size(Self::STREAM_WINDOW)
            .initial_connection_window_size(Self::CONNECTION_WINDOW)
            .max_frame_size(wire::FRAME_BYTES)
            .max_send_buffer_size(Self::UNSENT_BYTES as usize)
            .max_header_list_size(16 << 10)
            .enable_push(false);
        builder
    }

    async fn handshake<T: Transport>(
        transport: T,
        server: ServerInfo,
        route: Route,
        heard: Arc<AtomicU64>,
        limit: Duration,
    ) -> Result<(tls::ClientStream<impl Transport + use<T>>, Binding), TunnelError> {
        // TLS hands nothing over until a whole record is there, which on an overloaded link can take
        // many seconds. Counting beneath it tells a slow relay from one that has gone.
        let is_counted = Arc::new(AtomicBool::new(false));
        let counts = is_counted.clone();
        let transport = InspectReader::new(transport, move |bytes: &[u8]| {
            // A new leg's handshake says nothing for the leg that is in use.
            if counts.load(Relaxed) {
                heard.fetch_add(bytes.len() as u64, Relaxed);
            }
        });
        // TLS asks for a few kilobytes at a time, and each asking would be a system call.
        let transport = tokio::io::BufReader::with_capacity(Self::READ_BYTES, transport);
        let handshake = waking_timeout(limit, tls::connect(transport, server));
        let (mut stream, binding) = handshake.await.map_err(|_| TunnelError::Silent)??;
        is_counted.store(true, Relaxed);
        if route == Route::Direct {
            stream.start_padding();
        }
        Ok((stream, binding))
    }

    async fn send(
        &self,
        request: http::request::Builder,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), TunnelError> {
        let request = request.body(()).map_err(|_| Denial::BadTarget)?;
        self.openings.record();
        let mut requests = self.requests.clone();
        poll_fn(|cx| requests.poll_ready(cx)).await?;
        Ok(requests.send_request(request, false)?)
    }
}
