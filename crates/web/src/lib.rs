//! The web server on every node.
//!
//! A node's page shows money and, on a client, what its user is doing. Being on loopback does not
//! keep a foreign site's scripts out, so [`guard`] refuses requests that a browser marks as coming
//! from another site, and names that a stranger could point at this address (DNS rebinding).

pub mod chart;
pub mod form;
pub mod page;
mod tab;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;
use tollgate_limit::connections::ConnectionCap;
use tollgate_runtime::net::TcpListener;

/// Ten browsers' worth. A node that runs out of files stops, and the page may be open to others.
const MAX_CONNECTIONS: usize = 64;

/// A node could not listen.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ListenError {
    #[error("port in use: something else listens on {0}; stop it, or choose another port")]
    PortInUse(SocketAddr),
    #[error("cannot listen on {0}: {1}")]
    Other(SocketAddr, io::Error),
}

/// Listens, even if a process that was just killed had the port.
pub fn listen(address: SocketAddr) -> Result<TcpListener, ListenError> {
    TcpListener::bind(address).map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => ListenError::PortInUse(address),
        _ => ListenError::Other(address, error),
    })
}

/// The routes that every node has: `/metrics`, `/health`, and what pages load. `health` says what
/// is wrong, if anything is.
pub fn common_routes(
    metrics: Registry,
    health: impl Fn() -> Result<(), String> + Send + Sync + 'static,
) -> Router {
    const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let metrics = Arc::new(metrics);
    let health = Arc::new(health);
    let metrics = async move || {
        let mut text = String::new();
        match prometheus_client::encoding::text::encode(&mut text, &metrics) {
            Ok(()) => Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], text)),
            Err(_) => Err(StatusCode::INTERNAL_SERVER_ERROR),
        }
    };
    let health = async move || match health() {
        Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
        Err(problem) => (StatusCode::SERVICE_UNAVAILABLE, problem + "\n"),
    };
    assets().route("/metrics", get(metrics)).route("/health", get(health))
}

/// What pages load.
pub fn assets() -> Router {
    let asset = |kind, content: &'static str| get(([(header::CONTENT_TYPE, kind)], content));
    Router::new()
        .route("/page.css", asset("text/css", include_str!("page.css")))
        .route("/page.js", asset("text/javascript", include_str!("page.js")))
}

/// Who a server is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Its operator. It answers only to `localhost` or a bare address.
    Operator,
    /// Anyone, under any name.
    Public,
}

/// Keeps foreign pages from reading, framing or driving these routes. Each listener needs a guard of its own, by
/// which its open pages know it.
pub fn guard(routes: Router, audience: Audience) -> Router {
    routes
        .layer(middleware::from_fn_with_state(tab::TabKey::default(), tab::vouch))
        .layer(middleware::from_fn_with_state(audience, screen))
}

/// Serves guarded routes to the node's operator until `stop`.
pub async fn serve(listener: TcpListener, routes: Router, stop: CancellationToken) {
    let routes = guard(routes.layer(middleware::from_fn(form::seal)), Audience::Operator);
    let cap = ConnectionCap::new(MAX_CONNECTIONS);
    let mut server = http1::Builder::new();
    // With a timer, it hangs up on whoever asks nothing for 30 s.
    server.timer(TokioTimer::new()).max_buf_size(64 << 10);
    while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
        let Ok((stream, from)) = accepted else {
            // Out of file descriptors, most likely, until some connection ends.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let service = TowerToHyperService::new(routes.clone());
        let connection = server.serve_connection(TokioIo::new(stream), service);
        let connection = cap.enter(from.ip()).during(connection);
        tokio::spawn(stop.clone().run_until_cancelled_owned(connection));
    }
}

async fn screen(State(audience): State<Audience>, request: Request, next: Next) -> Response {
    if is_foreign(&request) || (audience == Audience::Operator && !names_this_machine(&request)) {
        let why = "this server does not answer other sites, or other names than its address\n";
        return (StatusCode::FORBIDDEN, why).into_response();
    }
    let mut response = next.run(request).await;
    let policy = "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'self'";
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "same-origin"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// Following a link from elsewhere is fine, since the linking page sees nothing of the answer.
fn is_foreign(request: &Request) -> bool {
    let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let link = request.method() == Method::GET && text("sec-fetch-dest") == Some("document");
    let marked = text("sec-fetch-site").is_some_and(|site| !matches!(site, "same-origin" | "none"));
    let origin = text("origin").map(|origin| origin.split_once("://").map(|(_, host)| host));
    (marked && !link) || origin.is_some_and(|origin| origin != text("host"))
}

fn names_this_machine(request: &Request) -> bool {
    let header = request.headers().get(header::HOST).map(HeaderValue::as_bytes);
    header.and_then(|host| Authority::try_from(host).ok()).is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn status(address: SocketAddr, headers: &str) -> u16 {
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        let request = format!("GET /health HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response[9..12].parse().unwrap()
    }

    #[tokio::test]
    async fn idle_connections_make_room_for_the_operator() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let routes = common_routes(Registry::default(), || Ok(()));
        tokio::spawn(serve(listener, routes, CancellationToken::new()));
        let mut idle = Vec::new();
        for _ in 0..128 {
            idle.push(tokio::net::TcpStream::connect(address).await.unwrap());
        }
        assert_eq!(status(address, "Host: localhost").await, 200);
        for mut connection in idle.drain(..64) {
            let closed = tokio::time::timeout(Duration::from_secs(20), connection.read_u8());
            assert!(closed.await.expect("it is still open").is_err());
        }
    }

    #[tokio::test]
    async fn a_foreign_page_is_refused_and_the_operator_is_not() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        assert!(matches!(listen(address), Err(ListenError::PortInUse(_))));
        let routes = common_routes(Registry::default(), || Ok(()));
        tokio::spawn(serve(listener, routes, CancellationToken::new()));

        for (headers, expected) in [
            ("Host: localhost:1", 200),
            ("Host: [::1]:1\r\nOrigin: http://[::1]:1", 200),
            ("Host: 127.0.0.1\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document", 200),
            ("Host: rebound.example", 403),
            ("Host: 127.0.0.1\r\nOrigin: https://foreign.example", 403),
            ("Host: 127.0.0.1\r\nOrigin: null", 403),
            ("Host: 127.0.0.1\r\nSec-Fetch-Site: same-site\r\nSec-Fetch-Dest: script", 403),
        ] {
            assert_eq!(status(address, headers).await, expected, "{headers}");
        }
    }
}
