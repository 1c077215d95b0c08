//! The public port: HTTP/1.1 and cleartext HTTP/2, open to anyone.
//!
//! Connections, and the memory of requests and answers on their way, each come out of a [`Budget`].
//! A connection that asks nothing is closed, and sooner when they are scarce.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tollgate_node::web::{self, Audience};
use tollgate_protocol::Line;
use tollgate_protocol::rpc::{self, Reply, Request, RpcError};

use crate::budget::Budget;
use crate::context::Context;
use crate::desk::Desk;
use crate::history::History;
use crate::{Validator, explorer, json};

/// Twice Driftway's relays, or as many as the system allows.
const MAX_CONNECTIONS: u64 = 80_000;
/// Left for the disk and for other validators' port, where strangers can hold 512 handshakes open.
/// A file that cannot be opened stops the validator.
const RESERVED_FILES: u64 = 2048;
const IN_FLIGHT_BYTES: usize = 768 << 20;
/// What a request costs while it waits, besides its body.
const REQUEST_BYTES: usize = 4096;
/// For a connection's first request, and for any request's body.
const SLOW: Duration = Duration::from_secs(10);
/// Longer than any request is held.
const QUIET: Duration = Duration::from_millis(rpc::WAIT_MS + 5_000);
/// So many quiet spells are allowed while connections are plentiful.
const QUIET_SPELLS: usize = 8;

pub async fn serve(listener: TcpListener, routes: Router, context: Arc<Context>) {
    let files = rlimit::increase_nofile_limit(MAX_CONNECTIONS + RESERVED_FILES).unwrap_or(1024);
    let connections = files.saturating_sub(RESERVED_FILES).clamp(256, MAX_CONNECTIONS);
    let connections = Budget::new(connections as usize);
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => {
                let line = Line::of(peer.ip());
                let Some(grant) = connections.take(line, 1) else { continue };
                let (routes, connections) = (routes.clone(), connections.clone());
                let gauge = context.metrics.connections.clone();
                context.spawn(async move {
                    gauge.inc();
                    converse(stream, line, routes, &connections).await;
                    gauge.dec();
                    drop(grant);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

pub fn routes(validator: &Arc<Validator>) -> Router {
    let watched = validator.clone();
    let health = move || match watched.status() {
        status if !status.caught_up => Err("catching up".to_owned()),
        status if status.stalled => Err("no block has come lately: is there a quorum?".to_owned()),
        _ => Ok(()),
    };
    let common = web::common_routes(validator.context.metrics.registry(), health);
    let (history, memory) = (History::follow(validator), Budget::new(IN_FLIGHT_BYTES));
    let desk = Desk { validator: validator.clone(), history, memory };
    let own =
        json::routes().merge(explorer::routes()).route(rpc::PATH, post(exchange)).with_state(desk);
    web::guard(own.merge(common), Audience::Public)
}

async fn converse(stream: TcpStream, line: Line, routes: Router, connections: &Budget) {
    let (routes, asked) = (TowerToHyperService::new(routes), Notify::new());
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        asked.notify_one();
        request.extensions_mut().insert(line);
        routes.call(request)
    });
    let mut server = auto::Builder::new(TokioExecutor::new());
    server.http1().timer(TokioTimer::new()).max_buf_size(64 << 10);
    // One connection may carry the long polls of thousands, who cancel them when another answers.
    (server.http2())
        .max_concurrent_streams(1 << 16)
        .max_pending_accept_reset_streams(1 << 12)
        .initial_stream_window_size(1 << 20)
        .initial_connection_window_size(2 << 20)
        .max_frame_size(128 << 10);
    let quiet = async {
        let mut spells = if timeout(SLOW, asked.notified()).await.is_ok() { 0 } else { usize::MAX };
        while spells == 0 || (spells < QUIET_SPELLS && !connections.is_tight()) {
            spells = if timeout(QUIET, asked.notified()).await.is_ok() { 0 } else { spells + 1 };
        }
    };
    tokio::select! {
        _ = server.serve_connection(TokioIo::new(stream), service) => {}
        () = quiet => {}
    }
}

async fn exchange(
    State(desk): State<Desk>,
    Extension(from): Extension<Line>,
    body: Body,
) -> (StatusCode, Bytes) {
    let reply = async {
        let _waiting = desk.memory.take(from, REQUEST_BYTES).ok_or(RpcError::Busy)?;
        let request = timeout(SLOW, read(&desk, from, body)).await;
        let request =
            request.map_err(|_| RpcError::Malformed("the request came too slowly".into()))?;
        desk.validator.answer(request?, from).await
    };
    let reply: Reply = reply.await;
    let malformed = matches!(reply, Err(RpcError::Malformed(_)));
    let bytes = desk.charge(from, rpc::encode(&reply));
    let bytes = bytes.unwrap_or_else(|busy| rpc::encode(&Reply::Err(busy)).into());
    (if malformed { StatusCode::BAD_REQUEST } else { StatusCode::OK }, bytes)
}

/// Memory is charged as bytes arrive, so that merely announcing a large body costs nothing.
async fn read(desk: &Desk, from: Line, mut body: Body) -> Result<Request, RpcError> {
    let malformed = |error: &dyn std::error::Error| RpcError::Malformed(error.to_string());
    let (mut bytes, mut grant) = (Vec::new(), desk.memory.take(from, 0).ok_or(RpcError::Busy)?);
    while bytes.len() <= rpc::MAX_REQUEST_BYTES
        && let Some(frame) = body.frame().await
    {
        let data = frame.map_err(|error| malformed(&error))?.into_data().unwrap_or_default();
        if !grant.grow(data.len()) {
            return Err(RpcError::Busy);
        }
        bytes.extend_from_slice(&data);
    }
    rpc::decode_request(&bytes).map_err(|error| malformed(&error))
}
