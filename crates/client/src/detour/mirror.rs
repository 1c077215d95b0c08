//! Asking the ledger through a mirror: each request is one POST.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use http::header::{CONTENT_TYPE, HOST};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Digest, Mirror};
use tollgate_transport::wire::MAX_LEDGER_REPLY_BYTES;
use tollgate_uplink::Route;
use url::{Position, Url};

use super::{Dialer, authority};

type Failure = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct MirrorRoute {
    mirror: Mirror,
    dialer: Dialer,
    idle: Mutex<Vec<Sender>>,
}

enum Sender {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

#[derive(Debug)]
struct Pinned(Digest);

impl MirrorRoute {
    pub fn new(mirror: Mirror, dialer: Dialer) -> Self {
        Self { mirror, dialer, idle: Mutex::default() }
    }

    async fn post(&self, body: Bytes) -> Result<Bytes, Failure> {
        let idle = self.idle.lock().pop().filter(|sender| !sender.is_closed());
        let mut sender = match idle {
            Some(sender) => sender,
            None => self.connect().await?,
        };
        let body = sender.post(&self.mirror.url(), body).await?;
        let reply = Limited::new(body, MAX_LEDGER_REPLY_BYTES).collect().await?.to_bytes();
        self.idle.lock().push(sender);
        Ok(reply)
    }

    async fn connect(&self) -> Result<Sender, Failure> {
        let url = self.mirror.url();
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned())?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut tls = match self.mirror.pin() {
            Some(pin) => tollgate_tls::client_config(provider, Pinned(pin)),
            None => ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_root_certificates(RootCertStore {
                    roots: webpki_roots::TLS_SERVER_ROOTS.into(),
                })
                .with_no_client_auth(),
        };
        // Nearly every visitor of a web server offers these, so a hello without them stands out.
        tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let stream = self.dialer.dial(&authority(&url)).await?;
        let stream = TlsConnector::from(Arc::new(tls)).connect(name, stream).await?;
        if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
            let (sender, connection) =
                http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
            tokio::spawn(connection);
            Ok(Sender::Http2(sender))
        } else {
            let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(connection);
            Ok(Sender::Http1(sender))
        }
    }
}

impl Sender {
    fn is_closed(&self) -> bool {
        match self {
            Self::Http1(sender) => sender.is_closed(),
            Self::Http2(sender) => sender.is_closed(),
        }
    }

    async fn post(&mut self, url: &Url, body: Bytes) -> Result<Incoming, Failure> {
        let request = |target_from| {
            http::Request::post(&url[target_from..Position::AfterQuery])
                .header(CONTENT_TYPE, "application/octet-stream")
        };
        let response = match self {
            Self::Http1(sender) => {
                sender.ready().await?;
                let request = request(Position::BeforePath).header(HOST, url.authority());
                sender.send_request(request.body(Full::new(body))?).await?
            }
            Self::Http2(sender) => {
                sender.send_request(request(Position::BeforeScheme).body(Full::new(body))?).await?
            }
        };
        Ok(response.into_body())
    }
}

#[async_trait]
impl Route for MirrorRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.post(request).await.map_err(|error| {
            tracing::debug!(mirror = %self.mirror, %error, "no answer");
            RpcError::Unreachable
        })
    }
}

impl tollgate_tls::CertificateCheck for Pinned {
    fn accepts(&self, certificate: &CertificateDer<'_>) -> bool {
        Mirror::pin_of(certificate) == self.0
    }
}
