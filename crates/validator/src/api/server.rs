//! The public port, open to anyone. A connection's first byte tells TLS from plain HTTP. Pages and
//! the JSON API are served over both, and nodes' requests over TLS only.
//!
//! Connections, and the memory of requests and answers on their way, each come out of a [`Quota`].
//! There may be far more relays than sockets, so open connections are only a cache: when there are too
//! many, the least recently used is closed gracefully, and its node connects again when it needs to.
//! Every relay announces itself to every validator, and asks only one or two for anything else. So once half
//! the sockets are taken, a connection that has only announced is not kept.
//!
//! An answer is charged until its body has left. One with no body, or for which there was no room, gives
//! no sign of having left. So it stays on its connection's *slate*, and a full slate closes the connection.
//!
//! The time that a connection takes comes out of its IP prefix's allowance at a [`CpuLimit`]. Beyond
//! that it is dropped, and the IP prefix's next ones are not read unless they bring a proof of work.
//!
//! Callers are served on [threads] of their own. A witness that has proved itself shares neither those, nor
//! the callers' time, nor their memory.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{Method, StatusCode};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper::rt::Executor;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::io::InspectWriter;
use tokio_util::sync::CancellationToken;
use tollgate_limit::connections::ConnectionCap;
use tollgate_limit::cpu::{ChargedReader, CpuAccount, CpuLimit};
use tollgate_protocol::rpc::{self, Reply, Request, RpcError, Trailer};
use tollgate_protocol::{Challenge, IpPrefix, ProofOfWork, codec};
use tollgate_uplink::tls;
use tollgate_web::Audience;

use crate::admission::charges::Requester;
use crate::admission::quota::{Grant, Quota};
use crate::admission::rate_limits::RateLimits;
use crate::api::explorer;
use crate::api::history::RecentTotals;
use crate::api::holding::Patience;
use crate::api::json;
use crate::api::state::{self, ApiState, REQUEST_BYTES};
use crate::api::status_metrics::StatusMetrics;
use crate::api::threads::{self, Threads};
use crate::api::usage_metrics::UsageMetrics;
use crate::timers;
use crate::validator::{Status, Validator};

/// Left for the validators' own port, and for the disk. A file that cannot be opened stops the validator.
const RESERVED_FILES: u64 = tollgate_engine::MAX_SOCKETS as u64 + 1024;
const UNREAD_BYTES: usize = 128 << 20;
/// What HTTP/2 keeps of a short answer that is not being read.
const SHORT_ANSWER_BYTES: usize = 2048;
/// What a waiting request's stream and tasks take, besides [`REQUEST_BYTES`]: 4,300 were measured.
const STREAM_BYTES: usize = 4608;
/// The longest pause within one round of a relay's announcing.
const ANNOUNCING: Duration = Duration::from_secs(4);
/// What the directory's threads take for a signature.
const SIGNATURE: Duration = Duration::from_micros(60);

/// Marks an answer whose body is charged.
#[derive(Clone)]
pub(super) struct Charged;

/// Marks a request that came over TLS.
#[derive(Clone)]
struct Encrypted;

/// What a connection's requests and its own task know of each other.
#[derive(Default)]
struct Conversation {
    /// It has asked for something besides what relays ask of every validator.
    is_regular: AtomicBool,
    /// It has asked for something that waits for the log. A witness never does, so it hears at once of a refusal.
    has_waited: AtomicBool,
    /// It is being closed, and its requests are held no longer.
    evicted: CancellationToken,
}

/// Who is at the other end of a connection, and what is charged to it.
struct Caller {
    prefix: IpPrefix,
    account: CpuAccount,
    unread: Grant,
    address: IpAddr,
    kept: ConnectionCap,
    threads: Threads,
}

/// Runs each of a connection's requests on its CPU account.
#[derive(Clone)]
struct Spawner(CpuAccount);

impl<Task: Future<Output = ()> + Send + 'static> Executor<Task> for Spawner {
    fn execute(&self, task: Task) {
        let account = self.0.clone();
        let task = Box::pin(task);
        tokio::spawn(async move { account.run(task).await });
    }
}

pub async fn serve(
    listener: TcpListener,
    tls: TlsAcceptor,
    routes: Router,
    rate_limits: RateLimits,
    validator: Arc<Validator>,
) {
    let context = &validator.context;
    let most = u64::from(rate_limits.connections.get());
    let files = rlimit::increase_nofile_limit(most + RESERVED_FILES).unwrap_or(1024);
    let connections = files.saturating_sub(RESERVED_FILES).max(256).min(most);
    if connections < most / 8 {
        tracing::warn!(
            connections,
            files,
            "few callers fit; raise the hard limit on open files (`ulimit -Hn`)"
        );
    }
    // The last quarter is for connections that are being opened or closed. Past that, callers are refused.
    let kept = ConnectionCap::new(connections as usize * 3 / 4);
    let connections = Quota::new(connections as usize);
    let unread_answers = Quota::new(UNREAD_BYTES);
    let cpu_limit =
        CpuLimit::new(rate_limits.port_us_per_s.get(), rate_limits.all_port_us_per_s.get());
    context.spawn(threads::watch_lag(validator.clone()));
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => {
                let prefix = IpPrefix::of(peer.ip());
                let Some(grant) = connections.take(prefix, 1) else {
                    context.metrics.refused_connections.inc();
                    continue;
                };
                let Ok(stream) = stream.into_std() else { continue };
                let unread = unread_answers.open(prefix);
                let routes = routes.clone();
                let kept = kept.clone();
                let cpu_limit = cpu_limit.clone();
                let validator = validator.clone();
                let tls = tls.clone();
                let threads = Threads::new();
                context.spawn(threads.clone().serve(async move {
                    // Only now, so that what arrives does not wake the log's threads.
                    let Ok(mut stream) = TcpStream::from_std(stream) else { return };
                    validator.context.metrics.connections.inc();
                    let entered = admit(&mut stream, prefix, &cpu_limit, &validator);
                    if let Ok(Some(account)) = timeout(timers::SLOW_CALLER, entered).await {
                        let caller = Caller {
                            prefix,
                            account: account.clone(),
                            unread,
                            address: peer.ip(),
                            kept,
                            threads,
                        };
                        account.run(Box::pin(secure(stream, tls, caller, routes))).await;

                        validator.context.metrics.hang_ups.inc_by(account.is_over().into());
                    }
                    validator.context.metrics.connections.dec();
                    drop(grant);
                }));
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
        Status { problem: Some(problem), .. } => Err(problem),
        // It is still well, but this is what its operator's alarm watches.
        Status { upgrade: Some(notice), .. } => Err(notice.to_string()),
        _ => Ok(()),
    };
    let mut metrics = validator.context.metrics.registry();
    metrics.register_collector(Box::new(StatusMetrics(validator.clone())));
    let history = RecentTotals::follow(validator);
    metrics.register_collector(Box::new(UsageMetrics(validator.clone(), history.clone())));
    let common = tollgate_web::common_routes(metrics, health);
    let api = ApiState { validator: validator.clone(), history };
    let pages = json::routes().merge(explorer::routes()).with_state(api.clone()).merge(common);
    let pages = pages.route_layer(middleware::from_fn_with_state(api.clone(), show));
    // The guard is against browsers, which cannot make this TLS connection. It would add to every held request.
    tollgate_web::guard(pages, Audience::Public).route(rpc::PATH, post(exchange).with_state(api))
}

/// Lets a caller in on its address's allowance, or for a proof of work. [`Challenge`] has the protocol.
async fn admit(
    stream: &mut TcpStream,
    prefix: IpPrefix,
    cpu_limit: &Arc<CpuLimit>,
    Validator { context, admission, .. }: &Validator,
) -> Option<CpuAccount> {
    let mut first = [0];
    stream.peek(&mut first).await.ok().filter(|&read| read == 1)?;
    if first != [Challenge::ASK] {
        return cpu_limit.enter(prefix);
    }
    stream.read_u8().await.ok()?;
    let must_pay = cpu_limit.is_strained(prefix);
    let challenges = &admission.charges.challenges;
    let hashes = if must_pay { Challenge::CONNECTION_HASHES } else { 1 };
    let challenge = challenges.issue(hashes, context.now());
    stream.write_all(&codec::encode(&challenge)).await.ok()?;
    let proof = ProofOfWork { challenge, nonce: stream.read_u64().await.ok()? };
    if !must_pay {
        return cpu_limit.enter(prefix);
    }
    if !challenges.redeem(proof, hashes, context.now()) {
        return None;
    }
    context.metrics.paid_connections.inc();
    Some(cpu_limit.enter_prepaid(prefix, Challenge::CONNECTION_TIME))
}

/// Serves a connection, inside TLS if that is how it begins.
async fn secure(stream: TcpStream, acceptor: TlsAcceptor, caller: Caller, routes: Router) {
    let mut first = [0];
    let Ok(Ok(1)) = timeout(timers::SLOW_CALLER, stream.peek(&mut first)).await else { return };
    let (reader, writer) = stream.into_split();
    let stream = tokio::io::join(ChargedReader(caller.account.clone(), reader), writer);
    if first != [tls::HANDSHAKE] {
        Box::pin(converse(stream, None, caller, routes)).await;
    } else if let Ok(Ok(stream)) = timeout(timers::SLOW_CALLER, acceptor.accept(stream)).await {
        Box::pin(converse(stream, Some(Encrypted), caller, routes)).await;
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    encrypted: Option<Encrypted>,
    Caller { prefix, account, unread, address, kept, threads }: Caller,
    routes: Router,
) {
    let routes = TowerToHyperService::new(routes);
    let asked = Notify::new();
    let written_at = Arc::new(Mutex::new(Instant::now()));
    let noted = written_at.clone();
    let stream = InspectWriter::new(stream, move |_| *noted.lock() = Instant::now());
    let conversation = Arc::new(Conversation::default());
    let unread = Arc::new(Mutex::new(unread));
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        asked.notify_one();

        request.extensions_mut().insert(prefix);
        request.extensions_mut().insert(encrypted.clone());
        request.extensions_mut().insert(account.clone());
        request.extensions_mut().insert(conversation.clone());
        request.extensions_mut().insert(threads.clone());
        let is_head = request.method() == Method::HEAD;
        let unread = unread.clone();
        let account = account.clone();
        routes.call(request).inspect_ok(move |answer| {
            let is_charged = answer.extensions().get::<Charged>().is_some()
                && !(is_head || answer.body().is_end_stream());
            if !is_charged && !unread.lock().grow(SHORT_ANSWER_BYTES) {
                account.end();
            }
        })
    });
    let mut server = auto::Builder::new(Spawner(account.clone()));
    server.http1().timer(TokioTimer::new()).max_buf_size(32 << 10);
    // One connection may carry the long polls of thousands, who cancel them when another answers.
    (server.http2())
        .max_concurrent_streams(1 << 16)
        .max_pending_accept_reset_streams(1 << 12)
        .initial_stream_window_size(1 << 20)
        .initial_connection_window_size(2 << 20)
        .max_frame_size(32 << 10);
    // It enters the cache only with its first request. Evicted sooner, a crowd would only shake hands.
    let is_evicted = async {
        if timeout(timers::SLOW_CALLER, asked.notified()).await.is_err() {
            return false;
        }
        loop {
            // Each request gets a new permit, so the oldest permit is the least recently used connection.
            let next_request = async {
                if timeout(ANNOUNCING, asked.notified()).await.is_err() {
                    // Three quarters of the sockets may be kept, so this is half of them.
                    if !conversation.is_regular.load(Relaxed)
                        && 3 * kept.present() > 2 * kept.capacity()
                    {
                        return None;
                    }
                    asked.notified().await;
                }
                Some(())
            };
            tokio::select! {
                biased;
                next = kept.enter(address).during(next_request) => {
                    if next.flatten().is_none() {
                        return true;
                    }
                }
                () = until_idle(&written_at) => return false,
            }
        }
    };
    let mut connection = pin!(server.serve_connection(TokioIo::new(stream), service));
    let is_evicted = tokio::select! {
        _ = &mut connection => false,
        is_evicted = is_evicted => is_evicted,
    };
    if is_evicted {
        // A GOAWAY (RFC 9113, section 6.8) loses no request, even one that is already on its way.
        connection.as_mut().graceful_shutdown();
        conversation.evicted.cancel();
        let _ = timeout(timers::LINGER, connection).await;
    }
}

/// Waits from a request until the connection is idle. One whose answer is still being read is not.
async fn until_idle(written_at: &Mutex<Instant>) {
    let mut deadline = Instant::now() + timers::IDLE_CALLER;
    while Instant::now() < deadline {
        sleep_until(deadline).await;
        deadline = *written_at.lock() + timers::IDLE_CALLER;
    }
}

/// Charges a page, or some JSON, to its asker for as long as it is unread.
async fn show(
    State(api): State<ApiState>,
    Extension(to): Extension<IpPrefix>,
    Extension(account): Extension<CpuAccount>,
    Extension(threads): Extension<Threads>,
    request: hyper::Request<Body>,
    next: Next,
) -> Result<Response, StatusCode> {
    let busy = StatusCode::SERVICE_UNAVAILABLE;
    let _waiting = api.validator.charge_memory(to, REQUEST_BYTES).or(Err(busy))?;
    let page = threads.answer(Box::pin(async move { account.run(pin!(next.run(request))).await }));
    let (head, body) = page.await.flatten().ok_or(busy)?.into_parts();
    if head.extensions.get::<Charged>().is_some() {
        return Ok(Response::from_parts(head, body));
    }
    let body = body.collect().await.or(Err(busy))?.to_bytes();
    Ok((head, Extension(Charged), Body::from(api.charge(to, body.into()).or(Err(busy))?))
        .into_response())
}

async fn exchange(
    State(api): State<ApiState>,
    Extension(from): Extension<IpPrefix>,
    Extension(account): Extension<CpuAccount>,
    Extension(encrypted): Extension<Option<Encrypted>>,
    Extension(conversation): Extension<Arc<Conversation>>,
    Extension(threads): Extension<Threads>,
    body: Body,
) -> Response {
    let arrived = api.validator.context.now();
    let limits = &api.validator.limits;
    let memory = || if threads.is_witness() { &limits.witnesses_memory } else { &limits.memory };
    let reply = async {
        encrypted.ok_or_else(|| RpcError::Malformed("requests are taken only over TLS".into()))?;
        let mut waiting =
            memory().take(from, STREAM_BYTES + REQUEST_BYTES).ok_or(RpcError::Busy)?;
        let request = timeout(timers::SLOW_CALLER, read(memory().open(from), body)).await;
        let ((request, Trailer { is_backup, proof }), bytes) =
            request.map_err(|_| RpcError::Malformed("the request came too slowly".into()))??;
        if !waiting.grow(bytes) {
            return Err(RpcError::Busy);
        }
        if !matches!(
            request,
            Request::IpPrefix
                | Request::Sighting(_)
                | Request::Announce(_)
                | Request::Heartbeat(_)
                | Request::Validators
        ) {
            conversation.is_regular.store(true, Relaxed);
        }
        let patience = Patience::of(&request);
        conversation.has_waited.fetch_or(patience != Patience::None, Relaxed);
        if !account.charge(work_elsewhere(&request)) {
            return Err(RpcError::Busy);
        }
        let from = Requester { address: from, proof, has_paid: false, is_backup };
        let validator = api.validator.clone();
        let account = account.clone();
        let evicted = conversation.evicted.clone();
        let answer = async move {
            let may_hold_on = || !evicted.is_cancelled() && validator.may_hold_on(patience);
            account.run(pin!(validator.answer_from(request, from, may_hold_on))).await
        };
        threads.answer(Box::pin(answer)).await.flatten().unwrap_or(Err(RpcError::Busy))
    };
    // What it takes is given back before a refusal is held.
    let reply: Reply = Box::pin(reply).await;
    if reply.is_err() && conversation.has_waited.load(Relaxed) {
        let held = Box::pin(api.validator.hold_refusal(&reply, from, arrived));
        conversation.evicted.run_until_cancelled(held).await;
    }
    // Only a witness's signed testimony is answered with these.
    if matches!(reply, Ok(rpc::Response::Extension(_) | rpc::Response::ComingParts(_))) {
        threads.promote();
        account.exempt();
    }
    let malformed = matches!(reply, Err(RpcError::Malformed(_)));
    let status = if malformed { StatusCode::BAD_REQUEST } else { StatusCode::OK };
    match state::charge(memory(), from, rpc::encode(&reply)) {
        Ok(bytes) => (status, Extension(Charged), bytes).into_response(),
        Err(busy) => (status, rpc::encode(&Reply::Err(busy))).into_response(),
    }
}

/// What a request takes on other threads than its connection's. A transaction is
/// [charged](crate::admission::charges) for that by itself.
fn work_elsewhere(request: &Request) -> Duration {
    match request {
        Request::Discover(_) | Request::Inquire(_) => Duration::from_micros(request.cost_us()),
        Request::Announce(_)
        | Request::Heartbeat(_)
        | Request::Locate(_)
        | Request::AnnounceProber(_)
        | Request::LocateProbers(_)
        | Request::FindRendezvous(_) => SIGNATURE,
        _ => Duration::ZERO,
    }
}

/// Returns the request, and the memory that it holds. Its body is charged as it arrives, so that merely announcing a
/// large one costs nothing.
async fn read(mut grant: Grant, mut body: Body) -> Result<((Request, Trailer), usize), RpcError> {
    let malformed = |error: &dyn std::error::Error| RpcError::Malformed(error.to_string());
    let mut bytes = Vec::new();
    while bytes.len() <= rpc::MAX_REQUEST_BYTES
        && let Some(frame) = body.frame().await
    {
        let data = frame.map_err(|error| malformed(&error))?.into_data().unwrap_or_default();
        if !grant.grow(data.len()) {
            return Err(RpcError::Busy);
        }
        bytes.extend_from_slice(&data);
    }
    rpc::decode_and_weigh(&bytes).map_err(|error| malformed(&error))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE_BYTES: usize = 100_000;

    /// How much of a table arrives at a caller who pauses so long after each kilobyte.
    async fn read_slowly(pause: Duration) -> usize {
        let address = IpAddr::from([192, 0, 2, 1]);
        let prefix = IpPrefix::of(address);
        let caller = Caller {
            prefix,
            account: CpuLimit::new(1_000_000, 1_000_000).enter(prefix).unwrap(),
            unread: Quota::new(UNREAD_BYTES).open(prefix),
            address,
            kept: ConnectionCap::new(100),
            threads: Threads::new(),
        };
        let routes = Router::new().fallback(async || "#".repeat(TABLE_BYTES));
        let (mut near, far) = tokio::io::duplex(1000);
        tokio::spawn(converse(far, None, caller, routes));
        near.write_all(b"GET / HTTP/1.1\r\nHost: validator\r\n\r\n").await.unwrap();
        let mut arrived = 0;
        let mut piece = [0; 1000];
        while let Ok(length @ 1..) = near.read(&mut piece).await {
            arrived += String::from_utf8_lossy(&piece[..length]).matches('#').count();
            sleep(pause).await;
        }
        arrived
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_gets_the_whole_answer_and_one_who_has_stopped_is_dropped() {
        assert_eq!(read_slowly(timers::IDLE_CALLER / 10).await, TABLE_BYTES);
        assert!(read_slowly(2 * timers::IDLE_CALLER).await < TABLE_BYTES);
    }
}
