//! JSON-RPC over HTTP or HTTPS.

use std::str::FromStr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use hyper::{Request, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, de};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tollgate_runtime::net;

use super::answer;

const TIMEOUT: Duration = Duration::from_secs(15);
/// How long to wait before each further try of a call that is over the node's rate limit.
const BACKOFF_MS: [u64; 8] = [50, 100, 200, 400, 800, 1600, 3200, 6400];
const MAX_ANSWER_BYTES: usize = 16 << 20;

static TLS: LazyLock<TlsConnector> = LazyLock::new(|| {
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .with_root_certificates(RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() })
            .with_no_client_auth();
    Arc::new(config).into()
});

type Connection = SendRequest<Full<Bytes>>;
type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Why the chain's node gave nothing. No message has its address, which often holds a secret.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ChainError {
    #[error(
        "a node's address begins with https://, or with http:// if it is on this machine or a private network"
    )]
    BadAddress,
    #[error("the chain's node did not answer: {0}")]
    Unanswered(String),
    #[error("the chain's node refused: {0}")]
    Refused(String),
    #[error("the chain's node refused: {0}")]
    Reverted(String),
    #[error("the chain's node is over its rate limit: {0}")]
    RateLimited(String),
    #[error("the chain's node is now on another chain, {0}")]
    WrongChain(u64),
    #[error("the chain's finality has stalled: its last final block is of {}", .0.utc())]
    Stalled(tollgate_protocol::Timestamp),
    #[error("the chain's node gave an answer that cannot be read: {0}")]
    Unreadable(String),
    #[error("the chain has halted, or its node is behind: its newest block is of {}", .0.utc())]
    Stale(tollgate_protocol::Timestamp),
    #[error("that chain has no such contract as {0}, or it is not final yet")]
    NoContract(tollgate_protocol::ChainAddress),
}

/// The way to one node.
pub struct Rpc {
    uri: Uri,
    is_encrypted: bool,
    idle: Mutex<Vec<Connection>>,
    /// Calls that were over the rate limit are tried again one at a time.
    retrying: tokio::sync::Mutex<()>,
}

/// A number, as Ethereum's JSON has it.
#[derive(Clone, Copy)]
pub(super) struct Quantity(pub u128);

/// Bytes, likewise.
pub(super) struct Data(pub Vec<u8>);

impl FromStr for Rpc {
    type Err = ChainError;

    /// A seller believes the node, so nobody on the way to it may be able to change its answers.
    fn from_str(text: &str) -> Result<Self, ChainError> {
        let uri: Uri = text.parse().or(Err(ChainError::BadAddress))?;
        let is_near = match uri.host().ok_or(ChainError::BadAddress)? {
            "localhost" | "[::1]" => true,
            host => {
                host.parse().is_ok_and(|ip: std::net::Ipv4Addr| ip.is_loopback() || ip.is_private())
            }
        };
        let is_encrypted = match uri.scheme_str() {
            Some("https") => true,
            Some("http") if is_near => false,
            _ => return Err(ChainError::BadAddress),
        };
        Ok(Self { uri, is_encrypted, idle: Mutex::default(), retrying: Default::default() })
    }
}

impl Rpc {
    /// Makes one call, and waits a while for a node that is over its rate limit.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        params: Value,
    ) -> Result<T, ChainError> {
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let body = Bytes::from(request.to_string());
        let mut result = self.try_once(body.clone()).await;
        if let Err(ChainError::RateLimited(_)) = result
            && let Ok(_turn) = timeout(TIMEOUT, self.retrying.lock()).await
        {
            for pause_ms in BACKOFF_MS {
                sleep(Duration::from_millis(pause_ms)).await;
                result = self.try_once(body.clone()).await;
                if !matches!(result, Err(ChainError::RateLimited(_))) {
                    break;
                }
            }
        }
        serde_json::from_value(result?)
            .map_err(|error| ChainError::Unreadable(format!("{method}: {error}")))
    }

    async fn try_once(&self, body: Bytes) -> Result<Value, ChainError> {
        let answer = timeout(TIMEOUT, self.post(body)).await;
        let answer = answer.unwrap_or_else(|late| Err(late.into()));
        let (status, body) = answer.map_err(|error| ChainError::Unanswered(error.to_string()))?;
        answer::result_of(status, &body)
    }

    async fn post(&self, body: Bytes) -> Result<(StatusCode, Bytes), Failure> {
        let idle = self.idle.lock().pop();
        // The node may have closed it meanwhile, and every call is safe to repeat.
        if let Some(connection) = idle
            && let Ok(answer) = self.post_on(connection, body.clone()).await
        {
            return Ok(answer);
        }
        self.post_on(self.connect().await?, body).await
    }

    async fn post_on(
        &self,
        mut connection: Connection,
        body: Bytes,
    ) -> Result<(StatusCode, Bytes), Failure> {
        let mut request =
            Request::post(self.uri.path_and_query().map_or("/".into(), ToString::to_string));
        let mut host = self.uri.authority().map_or("", |authority| authority.as_str());
        if let Some((login, rest)) = host.rsplit_once('@') {
            let colon = (!login.contains(':')).then_some(b':');
            let login =
                BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(login).chain(colon)));
            request = request.header(AUTHORIZATION, format!("Basic {login}"));
            host = rest;
        }
        let request = request.header(HOST, host).header(CONTENT_TYPE, "application/json");
        let request = request.body(Full::new(body))?;
        connection.ready().await?;
        let (head, body) = connection.send_request(request).await?.into_parts();
        let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await?.to_bytes();
        self.idle.lock().push(connection);
        Ok((head.status, body))
    }

    async fn connect(&self) -> Result<Connection, Failure> {
        let host = self.uri.host().unwrap_or_default();
        let port = self.uri.port_u16().unwrap_or(if self.is_encrypted { 443 } else { 80 });
        let stream = net::connect_to_host(&format!("{host}:{port}"), None).await?;
        if !self.is_encrypted {
            return handshake(stream).await;
        }
        handshake(TLS.connect(host.trim_matches(['[', ']']).to_owned().try_into()?, stream).await?)
            .await
    }
}

async fn handshake(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<Connection, Failure> {
    let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(driver);
    Ok(connection)
}

impl<'de> Deserialize<'de> for Quantity {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        u128::from_str_radix(&hex_digits(from)?, 16).map(Self).map_err(de::Error::custom)
    }
}

impl<'de> Deserialize<'de> for Data {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        hex::decode(hex_digits(from)?).map(Self).map_err(de::Error::custom)
    }
}

/// Without the prefix, a decimal number or an empty string would be misread.
fn hex_digits<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    let text = String::deserialize(from)?;
    text.strip_prefix("0x").map(String::from).ok_or_else(|| de::Error::custom("expected `0x`"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_node_is_taken_only_over_tls() {
        for (text, is_taken) in [
            ("https://node.example/v1/secret", true),
            ("http://127.0.0.1:8545", true),
            ("http://192.168.1.9:8545", true),
            ("http://node.example", false),
            ("http://203.0.113.1", false),
            ("ws://localhost", false),
            ("localhost:8545", false),
            ("", false),
        ] {
            assert_eq!(text.parse::<Rpc>().is_ok(), is_taken, "{text}");
        }
    }
}
