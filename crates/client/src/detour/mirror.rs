//! Asking the ledger through a mirror: each request is one POST.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use http::header::{CONTENT_TYPE, HOST};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Digest, Mirror};
use tollgate_transport::wire::MAX_LEDGER_REPLY_BYTES;
use tollgate_uplink::Route;
use url::Position;

use super::{Dialer, authority};

type Failure = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct MirrorRoute {
    mirror: Mirror,
    dialer: Dialer,
    idle: Mutex<Vec<SendRequest<Full<Bytes>>>>,
}

#[derive(Debug)]
struct Pinned(Digest);

impl MirrorRoute {
    pub fn new(mirror: Mirror, dialer: Dialer) -> Self {
        Self { mirror, dialer, idle: Mutex::default() }
    }

    async fn post(&self, body: Bytes) -> Result<Bytes, Failure> {
        let url = self.mirror.url();
        let request = http::Request::post(&url[Position::BeforePath..Position::AfterQuery])
            .header(HOST, url.authority())
            .header(CONTENT_TYPE, "application/octet-stream")
            .body(Full::new(body))?;
        let idle = self.idle.lock().pop().filter(|sender| !sender.is_closed());
        let mut sender = match idle {
            Some(sender) => sender,
            None => self.connect().await?,
        };
        sender.ready().await?;
        let body = sender.send_request(request).await?.into_body();
        let reply = Limited::new(body, MAX_LEDGER_REPLY_BYTES).collect().await?.to_bytes();
        self.idle.lock().push(sender);
        Ok(reply)
    }

    async fn connect(&self) -> Result<SendRequest<Full<Bytes>>, Failure> {
        let url = self.mirror.url();
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned())?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = match self.mirror.pin() {
            Some(pin) => tollgate_tls::client_config(provider, Pinned(pin)),
            None => ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_root_certificates(RootCertStore {
                    roots: webpki_roots::TLS_SERVER_ROOTS.into(),
                })
                .with_no_client_auth(),
        };
        let stream = self.dialer.dial(&authority(&url)).await?;
        let stream = TlsConnector::from(Arc::new(tls)).connect(name, stream).await?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(sender)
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
