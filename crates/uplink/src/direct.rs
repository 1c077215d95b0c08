//! The route straight to one validator.

use std::net::IpAddr;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tollgate_protocol::rpc::{self, RpcError};

use crate::Route;

/// One HTTP/2 connection to a validator, opened when needed.
#[derive(Debug)]
pub struct Direct {
    url: String,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl Direct {
    /// After a partition, TCP alone would wait out a retransmission timer that has grown to minutes.
    const SILENCE: Duration = Duration::from_secs(5);

    /// The route to the API at `host:port`, from `source` if this machine has several addresses.
    pub fn new(api: &str, source: Option<IpAddr>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_local_address(source);
        connector.set_connect_timeout(Some(Self::SILENCE));
        let client = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .http2_only(true)
            .http2_keep_alive_interval(Self::SILENCE)
            .http2_keep_alive_timeout(Self::SILENCE)
            .build(connector);
        Self { url: format!("http://{api}{}", rpc::PATH), client }
    }

    async fn post(&self, body: Bytes) -> Result<Bytes, Box<dyn std::error::Error + Send + Sync>> {
        let request = hyper::Request::post(&self.url).body(Full::new(body))?;
        let body = self.client.request(request).await?.into_body();
        Ok(Limited::new(body, rpc::MAX_RESPONSE_BYTES).collect().await?.to_bytes())
    }
}

#[async_trait]
impl Route for Direct {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.post(request).await.map_err(|error| {
            tracing::debug!(validator = self.url, %error, "no answer");
            RpcError::Unreachable
        })
    }
}
