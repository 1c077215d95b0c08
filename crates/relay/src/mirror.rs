//! A mirror: a web server that forwards requests to the ledger for users whose relays are all blocked.
//!
//! It answers just what a relay would, so it holds no key and sees only sealed requests and public facts.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tollgate_limit::connections::ConnectionCap;
use tollgate_limit::rate::Limit;
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_protocol::{Digest, IpPrefix, Mirror};
use tollgate_runtime::net::TcpListener;
use tollgate_transport::Transport;
use tollgate_transport::wire::MAX_LEDGER_REQUEST_BYTES;
use tollgate_uplink::Uplink;

use crate::{Countries, forward_request};

const MAX_CONNECTIONS: usize = 900;
/// For a handshake, and for a request's body.
const TIMEOUT: Duration = Duration::from_secs(15);
/// Requests a second. Validators give an address little more for free.
const PREFIX_RATE: u32 = 200;
const TOTAL_RATE: u32 = 400;

/// What a mirror that is not behind another web server shows.
#[derive(Clone)]
pub struct MirrorCertificate {
    acceptor: TlsAcceptor,
    /// What its address must end in, unless an authority has signed it.
    pub pin: Digest,
}

/// Why a certificate cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadCertificate {
    #[error("no certificate in PEM: {0}")]
    Chain(pem::Error),
    #[error("no private key in PEM: {0}")]
    Key(pem::Error),
    #[error("the certificate and the key cannot be used together: {0}")]
    Unusable(#[from] rustls::Error),
}

struct Server {
    uplink: Uplink,
    limit: Limit<IpPrefix>,
    countries: Option<Arc<Countries>>,
    started: Instant,
}

impl MirrorCertificate {
    /// From a chain and its key.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self, BadCertificate> {
        let own = CertificateDer::from_pem_slice(chain).map_err(BadCertificate::Chain)?;
        let chain: Result<_, _> = CertificateDer::pem_slice_iter(chain).collect();
        let key = PrivateKeyDer::from_pem_slice(key).map_err(BadCertificate::Key)?;
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.map_err(BadCertificate::Chain)?, key)?;
        Ok(Self { acceptor: Arc::new(config).into(), pin: Mirror::pin_of(&own) })
    }
}

/// Serves for ever. With no certificate it speaks plain HTTP, for a web server or CDN that has one.
pub async fn serve_mirror(
    listener: TcpListener,
    certificate: Option<MirrorCertificate>,
    uplink: Uplink,
    countries: Option<Arc<Countries>>,
) {
    let limit = Limit::new(PREFIX_RATE, TOTAL_RATE);
    let server = Arc::new(Server { uplink, limit, countries, started: Instant::now() });
    let cap = ConnectionCap::new(MAX_CONNECTIONS);
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let server = server.clone();
        let certificate = certificate.clone();
        tokio::spawn(cap.enter(from.ip()).during(async move {
            let stream: Box<dyn Transport> = match certificate {
                Some(own) => {
                    Box::new(timeout(TIMEOUT, own.acceptor.accept(stream)).await.ok()?.ok()?)
                }
                None => Box::new(stream),
            };
            let service = service_fn(|request| server.respond(request, from.ip()));
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new()).max_buf_size(16 << 10);
            http.serve_connection(TokioIo::new(stream), service).await.ok()
        }));
    }
}

impl Server {
    /// Whatever is no request to the ledger gets an empty 404.
    async fn respond(
        &self,
        request: Request<Incoming>,
        from: IpAddr,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let body = self.answer(request, from).await;
        let response = Response::builder()
            .status(if body.is_some() { StatusCode::OK } else { StatusCode::NOT_FOUND })
            .header(header::CACHE_CONTROL, "no-store");
        Ok(response.body(body.unwrap_or_default().into()).expect("the head is well formed"))
    }

    async fn answer(&self, request: Request<Incoming>, from: IpAddr) -> Option<Vec<u8>> {
        if request.method() != Method::POST {
            return None;
        }
        let body = Limited::new(request.into_body(), MAX_LEDGER_REQUEST_BYTES).collect();
        let body = timeout(TIMEOUT, body).await.ok()?.ok()?.to_bytes();
        rpc::decode_request(&body).ok()?;
        if let Some(countries) = &self.countries {
            countries.add(from);
        }
        let reply = match self.limit.allows(IpPrefix::of(from), 1, self.started.elapsed()) {
            true => forward_request(&self.uplink, &body).await,
            false => Err(RpcError::Busy),
        };
        Some(rpc::encode(&reply))
    }
}
