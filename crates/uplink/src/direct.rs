//! The route straight to one validator, over [TLS](crate::tls).
//!
//! A validator hangs up on an IP prefix that takes too much of its time, and this node may share one with
//! a flooder. So when a connection breaks, the request is sent once more, on a connection that
//! offers to solve a [`Challenge`]. Every request may be repeated. Claims then get a connection of their
//! own, in case the flooder is one of this relay's users.
//!
//! A validator that hangs up on that one too has no socket or time to spare. The route then dials no more for a
//! while, whoever asks, and answers [`RpcError::Busy`] itself. This is gRPC's connection backoff. A validator
//! that is down or cut off is not harmed by being dialled, so its return is noticed at once.

use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Full, Limited};
use hyper::Uri;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_protocol::{Challenge, Endpoint, NetworkId, ValidatorId};
use tollgate_runtime::net::{self, TcpStream};
use tower_service::Service;

use crate::{Backoff, Route, tls, work};

/// One HTTP/2 connection to a validator, opened when needed.
#[derive(Debug)]
pub struct Direct {
    validator: ValidatorId,
    url: String,
    client: Client<Connector, Full<Bytes>>,
    claims_client: Client<Connector, Full<Bytes>>,
    broken: Broken,
    pushback: Pushback,
}

#[derive(Clone)]
struct Connector {
    api: Arc<str>,
    source: Option<IpAddr>,
    tls: TlsConnector,
    broken: Broken,
    pushback: Pushback,
}

/// Until when not to dial, and the pauses to come, while the validator is turning callers away.
#[derive(Clone, Debug, Default)]
struct Pushback(Arc<Mutex<Option<(Instant, Backoff)>>>);

/// A TLS stream that hyper's pool accepts.
struct Encrypted(TlsStream<TcpStream>);

/// When a connection last broke.
#[derive(Clone, Debug, Default)]
struct Broken(Arc<Mutex<Option<Instant>>>);

type Failure = Box<dyn std::error::Error + Send + Sync>;

impl Direct {
    /// After a partition, TCP alone would wait out a retransmission timer that has grown to minutes.
    const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

    /// The route to a validator's API, from `source` if this machine has several addresses.
    pub fn new(network: NetworkId, validator: &Endpoint, source: Option<IpAddr>) -> Self {
        let broken = Broken::default();
        let tls = tls::connector(network, validator.id);
        let pushback = Pushback::default();
        let api = validator.api.as_str().into();
        let connector =
            Connector { api, source, tls, broken: broken.clone(), pushback: pushback.clone() };
        let client = || {
            Client::builder(TokioExecutor::new())
                .timer(TokioTimer::new())
                .pool_timer(TokioTimer::new())
                .http2_only(true)
                .http2_keep_alive_interval(Self::IDLE_TIMEOUT)
                .http2_keep_alive_timeout(Self::IDLE_TIMEOUT)
                .build(connector.clone())
        };
        Self {
            validator: validator.id,
            url: format!("https://{}{}", validator.api, rpc::PATH),
            client: client(),
            claims_client: client(),
            broken,
            pushback,
        }
    }

    async fn post(&self, body: Bytes) -> Result<Bytes, Failure> {
        let is_separate = rpc::is_claims(&body) && self.broken.lately();
        let client = if is_separate { &self.claims_client } else { &self.client };
        let limit = rpc::max_reply_bytes(&body);
        let request = hyper::Request::post(&self.url).body(Full::new(body))?;
        let body = client.request(request).await?.into_body();
        Ok(Limited::new(body, limit).collect().await?.to_bytes())
    }
}

#[async_trait]
impl Route for Direct {
    fn validator(&self) -> Option<ValidatorId> {
        Some(self.validator)
    }

    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let began = Instant::now();
        let mut reply = self.post(request.clone()).await;
        if let Err(error) = &reply {
            if !error.downcast_ref().is_some_and(legacy::Error::is_connect) {
                self.broken.record();
            }
            // A validator that kept silent is not waited for twice.
            if self.broken.is_since(began) && began.elapsed() < Self::IDLE_TIMEOUT {
                reply = self.post(request).await;
            }
        }
        reply.map_err(|error| {
            tracing::debug!(validator = self.url, %error, "no answer");
            if self.pushback.is_on() { RpcError::Busy } else { RpcError::Unreachable }
        })
    }
}

impl Pushback {
    const FIRST: Duration = Duration::from_millis(500);
    /// After an outage, the ledger gives relays 10 s to find it again.
    const LONGEST: Duration = Duration::from_secs(6);

    fn record(&self) {
        let now = Instant::now();
        let mut state = self.0.lock();
        let (until, backoff) =
            state.get_or_insert((now, Backoff::between(Self::FIRST, Self::LONGEST)));
        if *until <= now {
            *until = now + backoff.next_pause();
        }
    }

    fn clear(&self) {
        *self.0.lock() = None;
    }

    fn is_on(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|(until, _)| Instant::now() < *until)
    }
}

impl Broken {
    /// An offer costs a round trip, and a second connection costs the validator a file.
    const REMEMBERED_FOR: Duration = Duration::from_secs(60);

    fn record(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    fn is_since(&self, moment: Instant) -> bool {
        self.0.lock().is_some_and(|at| at >= moment)
    }

    fn lately(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < Self::REMEMBERED_FOR)
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<Encrypted>;
    type Error = Failure;
    type Future = BoxFuture<'static, Result<Self::Response, Failure>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let Self { api, source, tls, broken, pushback } = self.clone();
        Box::pin(async move {
            if pushback.is_on() {
                return Err(RpcError::Busy.into());
            }
            let mut stream =
                timeout(Direct::IDLE_TIMEOUT, net::connect_to_host(&api, source)).await??;
            // On an overloaded relay this shares the link with users' connections, which use BBR and
            // ignore loss. Under CUBIC it would get a few packets a second, for claims and all users'
            // requests together.
            stream.set_congestion(&["bbr"]);
            if broken.lately() {
                offer_work(&mut stream).await.inspect_err(|error| {
                    // A validator that is frozen keeps silent, and takes 5 s over each attempt as it is.
                    if error.is::<io::Error>() {
                        pushback.record();
                    }
                })?;
            }
            let handshake = timeout(Direct::IDLE_TIMEOUT, tls.connect(tls::server_name(), stream));
            let stream = handshake.await?.inspect_err(|_| broken.record())?;
            pushback.clear();
            Ok(TokioIo::new(Encrypted(stream)))
        })
    }
}

impl Connection for Encrypted {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Encrypted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Encrypted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

/// The validator asks for one hash if this node's address still has CPU time.
async fn offer_work(stream: &mut TcpStream) -> Result<(), Failure> {
    let mut challenge = [0; Challenge::BYTES];
    stream.write_u8(Challenge::ASK).await?;
    timeout(Direct::IDLE_TIMEOUT, stream.read_exact(&mut challenge)).await??;
    let challenge: Challenge = borsh::from_slice(&challenge)?;
    if challenge.hashes > Challenge::CONNECTION_HASHES {
        return Err(RpcError::WorkRequired(challenge).into());
    }
    Ok(stream.write_u64(work::solve(challenge).await.nonce).await?)
}
