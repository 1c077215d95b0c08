//! An HTTP proxy: `CONNECT`, and plain requests for `http://` addresses.
//!
//! Each plain request gets a connection of its own, so that one meant for one site can never follow
//! another to the wrong site.

use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http_body_util::{Either, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, Uri, server};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::AsyncWriteExt;
use tollgate_runtime::net::TcpStream;
use tollgate_transport::{Denial, Target, TunnelError};

use super::Accepted;
use super::exchange::exchange;
use super::http_socket::{Ends, HttpSocket};
use super::upload::Opening;
use crate::dial::{Dialer, EarlyData};
use crate::error::ConnectError;
use crate::timers;

type Answer = Response<Either<Incoming, Full<Bytes>>>;

pub(crate) async fn serve(mut application: TcpStream, dialer: Arc<Dialer>) -> io::Result<()> {
    // An answer to HTTP/1.0 may have no length. hyper shuts the socket down only after a whole one.
    application.reset_unless_shut_down()?;
    let application = HttpSocket::new(application);
    let ends = application.ends.clone();
    let service = service_fn(|request| {
        let answer = answer(request, dialer.clone(), ends.clone());
        async move { Ok::<_, Infallible>(answer.await) }
    });
    let mut connection = server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(timers::REQUEST)
        .half_close(true)
        // Behind an early answer, hyper may write a head while it still holds that answer's end. Only with
        // a single buffer does it keep the two in order.
        .writev(false)
        .preserve_header_case(true)
        .auto_date_header(false)
        .serve_connection(TokioIo::new(application), service)
        .with_upgrades();
    let mut served = (&mut connection).await;
    // After an early answer, hyper waits for the next request while it still holds the end of that answer.
    // Polled again, it goes on writing, and begins the wait anew.
    while served.as_ref().is_err_and(hyper::Error::is_timeout) && ends.is_unflushed.load(Relaxed) {
        served = (&mut connection).await;
    }
    // No further request has come. The last answer was whole, and a reset would discard its unsent end.
    if served.as_ref().is_err_and(hyper::Error::is_timeout)
        && let Some(parts) = connection.into_parts()
    {
        return parts.io.into_inner().shutdown().await;
    }
    served.map_err(io::Error::other)
}

async fn answer(request: Request<Incoming>, dialer: Arc<Dialer>, ends: Arc<Ends>) -> Answer {
    let uri = request.uri();
    let tunnel = request.method() == Method::CONNECT;
    // RFC 9110, 9.3.6. hyper would take the tunnel's first bytes for that content.
    if tunnel && !request.body().is_end_stream() {
        return text(StatusCode::BAD_REQUEST, "a CONNECT request has no content");
    }
    let port = if tunnel { uri.port_u16() } else { http_port(uri) };
    let (Some(host), Some(port)) = (uri.host(), port) else {
        return text(
            StatusCode::BAD_REQUEST,
            "this is a proxy: ask it for a whole http:// address",
        );
    };
    let target = Target::Host { host: host.into(), port };
    let answer = if tunnel {
        connect(request, target, dialer).await
    } else {
        forward(request, target, dialer, &ends).await
    };
    answer.unwrap_or_else(|error| text(status_of(&error), error))
}

/// The port of an `http://` address. `Uri` does not tell one that is out of range from none.
fn http_port(uri: &Uri) -> Option<u16> {
    let authority = uri.authority().filter(|_| uri.scheme_str() == Some("http"))?;
    match authority.as_str().rsplit('@').next()?.strip_prefix(authority.host())? {
        "" | ":" => Some(80),
        _ => authority.port_u16(),
    }
}

async fn connect(
    request: Request<Incoming>,
    target: Target,
    dialer: Arc<Dialer>,
) -> Result<Answer, ConnectError> {
    let accepted = Accepted::new(&dialer, target).await?;
    dialer.clone().tasks.serve(async move {
        let upgraded = hyper::upgrade::on(request).await.ok();
        if let Some(parts) =
            upgraded.and_then(|upgraded| upgraded.downcast::<TokioIo<HttpSocket>>().ok())
        {
            let (application, ahead) = parts.io.into_inner().into_parts();
            let early = [&parts.read_buf[..], &ahead].concat();
            accepted.carry(&dialer, application, &early, &[]).await.ok();
        }
    });
    Ok(Response::new(Either::Right(Full::default())))
}

async fn forward(
    mut request: Request<Incoming>,
    target: Target,
    dialer: Arc<Dialer>,
    ends: &Ends,
) -> Result<Answer, ConnectError> {
    let has_content = !request.body().is_end_stream();
    let opening = has_content.then(|| Opening::new(&dialer.tasks)).transpose()?;
    // Requests on a kept connection could otherwise prolong a stop, one after another.
    if opening.is_none() && dialer.tasks.draining.is_cancelled() {
        return Err(ConnectError::Stopped);
    }
    let connection = dialer.dial(&target, &mut EarlyData::new(tokio::io::empty())).await?;
    drop(opening);
    *ends.site.lock() = Some(connection.gone());
    let uri = std::mem::take(request.uri_mut());
    *request.uri_mut() = uri.path_and_query().cloned().map(Uri::from).unwrap_or_default();
    let headers = request.headers_mut();
    strip_hop_headers(headers);
    let host = uri.authority().and_then(|authority| authority.as_str().rsplit('@').next());
    if let Some(host) = host.and_then(|host| HeaderValue::from_str(host).ok()) {
        headers.insert(header::HOST, host);
    }
    headers.insert(header::CONNECTION, HeaderValue::from_static("close"));

    let is_chunked = request.body().size_hint().exact().is_none();
    let response = exchange(request, connection, ends.application.clone(), &dialer.tasks).await;
    if response.as_ref().is_err_and(is_evicted) {
        // Its socket is wanted too, and a pipelined request would keep it.
        let mut refusal = text(StatusCode::BAD_GATEWAY, TunnelError::Evicted);
        refusal.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        return Ok(refusal);
    }
    let mut response = response.map_err(|error| TunnelError::Broken(error.to_string()))?;
    strip_hop_headers(response.headers_mut());
    // hyper would withhold trailers that follow the answer until the next request came.
    if is_chunked {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response.map(Either::Left))
}

fn is_evicted(error: &hyper::Error) -> bool {
    let cause = error.source().and_then(|source| source.downcast_ref::<io::Error>()?.get_ref());
    cause.and_then(|cause| cause.downcast_ref()) == Some(&TunnelError::Evicted)
}

/// Removes the headers that are about one connection and not about the message (RFC 9110, 7.6.1).
fn strip_hop_headers(headers: &mut HeaderMap) {
    const ALWAYS: &str = "connection,keep-alive,proxy-authorization,proxy-connection,te,upgrade";
    let listed = headers.get_all(header::CONNECTION).iter().filter_map(|value| value.to_str().ok());
    let names: Vec<_> = listed
        .chain([ALWAYS])
        .flat_map(|list| list.split(','))
        .map(|name| name.trim().to_owned())
        .collect();
    for name in names {
        headers.remove(name);
    }
}

fn status_of(error: &ConnectError) -> StatusCode {
    match error {
        ConnectError::NoExit | ConnectError::Relay(TunnelError::Denied(Denial::Forbidden)) => {
            StatusCode::FORBIDDEN
        }
        ConnectError::Relay(TunnelError::Denied(Denial::TimedOut)) => StatusCode::GATEWAY_TIMEOUT,
        ConnectError::Relay(_) => StatusCode::BAD_GATEWAY,
        _ if error.is_empty_wallet() => StatusCode::PAYMENT_REQUIRED,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

fn text(status: StatusCode, message: impl std::fmt::Display) -> Answer {
    let mut response = Response::new(Either::Right(format!("Tollgate: {message}\n").into()));
    *response.status_mut() = status;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("text/plain"));
    response
}
