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
use tokio::time::{Instant, sleep, timeout};
use tollgate_limit::connections::ConnectionCap;
use tollgate_limit::rate::Limit;
use tollgate_protocol::IpPrefix;
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_runtime::net::TcpListener;
use tollgate_transport::Transport;
use tollgate_transport::wire::MAX_LEDGER_REQUEST_BYTES;
use tollgate_uplink::Uplink;

use crate::{Countries, MirrorCertificate, forward_request};

const MAX_CONNECTIONS: usize = 900;
/// For a handshake, and for a request's body.
const TIMEOUT: Duration = Duration::from_secs(15);
/// Requests a second. Validators give an address little more for free.
const PREFIX_RATE: u32 = 200;
const TOTAL_RATE: u32 = 400;

struct Server {
    uplink: Uplink,
    limit: Limit<IpPrefix>,
    countries: Option<Arc<Countries>>,
    started: Instant,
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
                    Box::new(timeout(TIMEOUT, own.acceptor().accept(stream)).await.ok()?.ok()?)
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
