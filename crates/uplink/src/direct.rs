//! The route straight to one validator.
//!
//! A validator hangs up on a line that takes too much of its time, and this node may share one with
//! a flooder. So when a connection breaks, the request is sent once more, on a connection that
//! offers to pay a [`Fare`]. Every request may be repeated. Claims then get a connection of their
//! own, in case the flooder is one of this relay's users.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Full, Limited};
use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tollgate_protocol::Fare;
use tollgate_protocol::rpc::{self, RpcError};
use tower_service::Service;

use crate::Route;

/// One HTTP/2 connection to a validator, opened when needed.
#[derive(Debug)]
pub struct Direct {
    url: String,
    client: Client<Connector, Full<Bytes>>,
    aside: Client<Connector, Full<Bytes>>,
    broken: Broken,
}

#[derive(Clone, Debug)]
struct Connector {
    tcp: HttpConnector,
    broken: Broken,
}

/// When a connection last broke.
#[derive(Clone, Debug, Default)]
struct Broken(Arc<Mutex<Option<Instant>>>);

type Failure = Box<dyn std::error::Error + Send + Sync>;

impl Direct {
    /// After a partition, TCP alone would wait out a retransmission timer that has grown to minutes.
    const SILENCE: Duration = Duration::from_secs(5);

    /// The route to the API at `host:port`, from `source` if this machine has several addresses.
    pub fn new(api: &str, source: Option<IpAddr>) -> Self {
        let (mut tcp, broken) = (HttpConnector::new(), Broken::default());
        tcp.set_nodelay(true);
        tcp.set_local_address(source);
        tcp.set_connect_timeout(Some(Self::SILENCE));
        let client = || {
            Client::builder(TokioExecutor::new())
                .timer(TokioTimer::new())
                .pool_timer(TokioTimer::new())
                .http2_only(true)
                .http2_keep_alive_interval(Self::SILENCE)
                .http2_keep_alive_timeout(Self::SILENCE)
                .build(Connector { tcp: tcp.clone(), broken: broken.clone() })
        };
        Self {
            url: format!("http://{api}{}", rpc::PATH),
            client: client(),
            aside: client(),
            broken,
        }
    }

    async fn post(&self, body: Bytes) -> Result<Bytes, Failure> {
        let is_aside = rpc::is_claims(&body) && self.broken.lately();
        let client = if is_aside { &self.aside } else { &self.client };
        let request = hyper::Request::post(&self.url).body(Full::new(body))?;
        let body = client.request(request).await?.into_body();
        Ok(Limited::new(body, rpc::MAX_RESPONSE_BYTES).collect().await?.to_bytes())
    }
}

#[async_trait]
impl Route for Direct {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let (began, mut reply) = (Instant::now(), self.post(request.clone()).await);
        if let Err(error) = &reply
            && !error.downcast_ref().is_some_and(legacy::Error::is_connect)
        {
            *self.broken.0.lock() = Some(Instant::now());
            // A validator that kept silent is not waited for twice.
            if began.elapsed() < Self::SILENCE {
                reply = self.post(request).await;
            }
        }
        reply.map_err(|error| {
            tracing::debug!(validator = self.url, %error, "no answer");
            RpcError::Unreachable
        })
    }
}

impl Broken {
    /// An offer costs a round trip, and a second connection costs the validator a file.
    const WARY_FOR: Duration = Duration::from_secs(60);

    fn lately(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < Self::WARY_FOR)
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = Failure;
    type Future = BoxFuture<'static, Result<Self::Response, Failure>>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        self.tcp.poll_ready(cx).map_err(Failure::from)
    }

    fn call(&mut self, target: Uri) -> Self::Future {
        let (connecting, broken) = (self.tcp.call(target), self.broken.clone());
        Box::pin(async move {
            let mut stream = connecting.await?;
            if broken.lately() {
                offer_fare(stream.inner_mut()).await?;
            }
            Ok(stream)
        })
    }
}

async fn offer_fare(stream: &mut TcpStream) -> Result<(), Failure> {
    let mut fare = Fare::FREE;
    stream.write_u8(Fare::ASK).await?;
    timeout(Direct::SILENCE, stream.read_exact(&mut fare.0)).await??;
    if fare != Fare::FREE {
        stream.write_u64(tokio::task::spawn_blocking(move || fare.pay()).await?).await?;
    }
    Ok(())
}
