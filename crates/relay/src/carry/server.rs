//! Accepts connections, shakes hands, and sends each request to the part that serves it.
//!
//! Until a connection has shown a channel, its CPU time counts against its IP prefix's rate limit.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use h2::RecvStream;
use h2::server::{Connection, SendResponse};
use http::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tollgate_limit::cpu::{CpuAccount, CpuLimit};
use tollgate_limit::rate::Bucket;
use tollgate_protocol::ByteCount;
use tollgate_protocol::{IpPrefix, Version};
use tollgate_runtime::net::TcpListener;
use tollgate_transport::monitor::{Monitored, Socket};
use tollgate_transport::padding::Padding;
use tollgate_transport::punch::WindowPool;
use tollgate_transport::wire::{self, Binding};
use tollgate_transport::{Denial, Ending, Transport};
use tracing::{Instrument, debug_span};

use super::admission::Slot;
use super::blocked_uploads::BlockedUploads;
use super::dial_limits::DialLimits;
use super::meter::Meter;
use super::overhead::{Charged, OverheadAccount};
use super::resume::{CarriedSession, ResumeEntry};
use super::small_frames::Yielding;
use super::{
    AddressGuard, Admission, Backlog, Control, Cover, LedgerProxy, Overhead, Pipes,
    RendezvousService, Tickets,
};
use crate::census::Census;
use crate::identity::{AddressProofs, RotatingIdentity};
use crate::schedule::{Scheduler, queue_bytes};
use crate::sessions::SessionTable;
use crate::tasks::Tasks;
use crate::timers;

/// A stream takes no quantum while this much of its last is unwritten. What queues here is out of the
/// scheduler's hands, and hides from it that the network is taking less than it grants.
pub(super) const STREAM_QUEUE_BYTES: usize = 1024;
/// Streams that a client may open and reset before the relay has looked at any, as when it moves a
/// page's connections elsewhere during a silence. Beyond this, h2 ends the session as an attack
/// (CVE-2023-44487). It is as many connections as a client's proxy takes.
const MAX_RESET_STREAMS: usize = 16 * wire::MAX_STREAMS as usize;
/// A `ServerHello` with a post-quantum key share, and TCP's own handshake.
const HELLO_BYTES: usize = 1500;

/// The relay's public server.
pub(crate) struct Server {
    pub identity: Arc<RotatingIdentity>,
    pub cover: Arc<Cover>,
    pub padding: Padding,
    pub admission: Arc<Admission>,
    /// The processor time that unpaid connections may take.
    pub cpu_limit: Arc<CpuLimit>,
    pub overhead: Arc<Overhead>,
    pub backlog: Arc<Backlog>,
    pub scheduler: Scheduler,
    pub sessions: SessionTable,
    pub tickets: Tickets,
    /// For connections that come by punched holes.
    pub windows: WindowPool,
    pub guard: Arc<AddressGuard>,
    pub proofs: AddressProofs,
    pub tasks: Tasks,
    pub services: Services,
}

/// What answers each kind of request.
pub(crate) struct Services {
    pub control: Control,
    pub pipes: Arc<Pipes>,
    pub ledger: Arc<LedgerProxy>,
    pub rendezvous: RendezvousService,
    pub census: Arc<Census>,
}

/// The other end of one connection, as its requests see it.
pub(super) struct Peer {
    pub address: IpAddr,
    pub binding: Binding,
    pub meter: Meter,
    pub slot: Arc<Slot>,
    pub cpu: CpuAccount,
    pub dials: DialLimits,
    /// The rate limit on ledger requests. It runs on [`Self::age`].
    pub requests: Mutex<Bucket>,
    pub blocked_uploads: BlockedUploads,
    /// How much each unfinished upload has passed on, by stream.
    pub uploads: Mutex<BTreeMap<u32, ByteCount>>,
    pub open_requests: Semaphore,
    pub ticket: ResumeEntry,
    pub overhead: Arc<OverheadAccount>,
    connected: Instant,
    has_control: AtomicBool,
}

impl Peer {
    pub fn age(&self) -> Duration {
        self.connected.elapsed()
    }

    /// Any byte shows that the client is there. Its receipts and pings would not do, since on a slow
    /// way they wait behind its own upload.
    fn note_arrivals(&self) {
        if self.ticket.take_heard() {
            self.meter.with(|sessions, id| sessions.handle_heard(id, Instant::now()));
        }
        self.meter.handle_flight(self.ticket.forwarded_flight());
    }

    /// Lets uploads queue here in step with the credit, so that filling the relay's memory costs
    /// money. One stream can take only half of it.
    fn size_upload_windows<T: Transport>(
        &self,
        connection: &mut Connection<T, Bytes>,
        windows: &mut UploadWindows,
    ) {
        const WIDEST: u64 = 8 << 20;
        let (credit, tuned) = self
            .meter
            .with(|sessions, id| (sessions.window(id), sessions.upload_window(id, Instant::now())));
        self.ticket.handle_credit(credit);
        let allowed = credit.0.saturating_mul(2).min(WIDEST) as u32;
        if allowed > 0 && allowed / 2 >= windows.widest_stream {
            windows.widest_stream = allowed;
        }
        let wanted = 2 * windows.widest_stream;
        let held = self.blocked_uploads.held();
        let mut stream = windows.widest_stream.min(tuned.0 as u32);
        if BlockedUploads::is_too_much(held, wanted) {
            stream = stream.min(BlockedUploads::CUT_WINDOW);
        }
        if stream != windows.stream && connection.set_initial_window_size(stream).is_ok() {
            windows.stream = stream;
        }
        // The client learns of a cut before it learns of the room that goes with it.
        let is_cut = windows.stream <= BlockedUploads::CUT_WINDOW;
        let whole = BlockedUploads::connection_window(held, wanted, is_cut);
        if std::mem::replace(&mut windows.whole, whole) != whole {
            connection.set_target_window_size(whole);
        }
    }
}

/// The HTTP/2 windows of one connection. Zero leaves HTTP/2's default.
#[derive(Default)]
struct UploadWindows {
    stream: u32,
    /// Half of the connection's window, while no upload is blocked.
    widest_stream: u32,
    whole: u32,
}

impl Server {
    /// Accepts connections for ever.
    pub async fn listen(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, from)) => self.admit(stream, from.ip()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    /// Serves a connection in a task of its own.
    pub fn admit(self: &Arc<Self>, socket: impl Socket, address: IpAddr) {
        let Some(cpu) = self.cpu_limit.enter(IpPrefix::of(address)) else { return };
        let slot = Arc::new(self.admission.enter(address));
        // A connection that has resumed a session gives its slot up.
        let weak_slot = Arc::downgrade(&slot);
        let is_paying = move || weak_slot.upgrade().is_none_or(|slot| !slot.is_unpaid());
        let carried = CarriedSession::default();
        let watched = carried.clone();
        let transport = self.scheduler.monitor(socket, is_paying, move || watched.unacknowledged());
        let server = self.clone();
        self.tasks.spawn(async move {
            let served =
                Box::pin(server.serve(transport, carried, address, slot.clone(), cpu.clone()));
            slot.evicted.run_until_cancelled(cpu.run_while(|| slot.is_unpaid(), served)).await
        });
    }

    async fn serve(
        &self,
        mut transport: Monitored<impl Socket>,
        carried: CarriedSession,
        address: IpAddr,
        slot: Arc<Slot>,
        cpu: CpuAccount,
    ) -> Option<()> {
        let identity = self.identity.current();
        let hello = Box::pin(self.cover.screen(&mut transport, &identity)).await?;
        // Anyone else could tell these settings from a web server's, by acknowledging nothing.
        transport.tune(timers::UNACKNOWLEDGED);
        let shape = self.cover.imitate(identity.info.bridge_secret).await;
        let overhead = self.overhead.open(IpPrefix::of(address));
        let records = shape.flight.iter().chain(&shape.afterwards);
        overhead
            .spend_on_handshake(HELLO_BYTES + records.map(|size| usize::from(*size)).sum::<usize>())
            .await;
        let handshake = Box::pin(identity.accept(transport, hello, &shape, self.padding));
        let (mut stream, binding) =
            timeout(self.cover.handshake_timeout(), handshake).await.ok()?.ok()?;
        let queue_bytes = queue_bytes(self.scheduler.limit()) as usize;
        stream.get_mut().get_mut().1.set_buffer_limit(Some(queue_bytes));
        let preamble = Box::pin(self.tickets.receive(stream, binding, carried, &self.scheduler));
        let (stream, ticket) = timeout(timers::HANDSHAKE, preamble).await.ok()??;
        let handshake = h2::server::Builder::new()
            .max_concurrent_streams(wire::MAX_STREAMS)
            .max_pending_accept_reset_streams(MAX_RESET_STREAMS)
            .max_header_list_size(16 << 10)
            .max_send_buffer_size(STREAM_QUEUE_BYTES)
            .handshake(Yielding::new(Charged::new(stream, overhead.clone())));
        let connection = timeout(timers::HANDSHAKE, Box::pin(handshake)).await.ok()?.ok()?;
        let peer = Peer {
            meter: Meter::open(&self.sessions, overhead.clone()),
            overhead,
            ticket,
            connected: Instant::now(),
            address,
            binding,
            slot,
            cpu,
            dials: DialLimits::new(),
            requests: Mutex::new(Bucket::full(20.0, 200.0, Duration::ZERO)),
            blocked_uploads: BlockedUploads::default(),
            uploads: Mutex::default(),
            open_requests: Semaphore::new(32),
            has_control: AtomicBool::new(false),
        };
        let span = debug_span!("session", id = ?peer.meter.id());
        self.run(&peer, connection).instrument(span).await;
        Some(())
    }

    async fn run<T: Transport>(&self, peer: &Peer, mut connection: Connection<T, Bytes>) {
        // Each task yields whether the session is over.
        let mut tasks = FuturesUnordered::<BoxFuture<'_, bool>>::new();
        tasks
            .push(sleep(timers::UNAUTHENTICATED).map(|()| !peer.has_control.load(Relaxed)).boxed());
        // A client that does not take the news of its session's end must not keep its place by that.
        let ended = async {
            peer.meter.ended().await;
            peer.slot.mark_closing();
            sleep(timers::LAST_FRAMES).await;
            true
        };
        tasks.push(ended.boxed());
        let mut upload_windows = UploadWindows::default();
        poll_fn(|cx| {
            // The connection is polled before the streams, so that they see what has just come,
            // and after them, so that what they have to say leaves at once.
            let mut have_streams_run = false;
            loop {
                match connection.poll_accept(cx) {
                    Poll::Ready(Some(Ok((mut request, respond)))) => {
                        let counted = self.backlog.count(peer, request.body_mut());
                        let task = self.route(peer, request, respond);
                        tasks.extend(task.map(|task| task.inspect(|_| drop(counted)).boxed()));
                        have_streams_run = false;
                    }
                    Poll::Ready(Some(Err(_)) | None) => return Poll::Ready(()),
                    Poll::Pending if have_streams_run => return Poll::Pending,
                    Poll::Pending => {
                        peer.note_arrivals();
                        while let Poll::Ready(Some(is_over)) = tasks.poll_next_unpin(cx) {
                            if is_over {
                                return Poll::Ready(());
                            }
                        }
                        peer.size_upload_windows(&mut connection, &mut upload_windows);
                        have_streams_run = true;
                    }
                }
            }
        })
        .await;
        // A client that hangs up right after paying leaves its last receipts unread.
        while let Some(Some(_)) = tasks.next().now_or_never() {}
        drop(tasks);
        peer.meter.with(|sessions, id| sessions.end(id, Ending::Stopped));
        peer.slot.mark_closing();
        connection.graceful_shutdown();
        let _ = timeout(timers::LAST_FRAMES, poll_fn(|cx| connection.poll_closed(cx))).await;
    }

    fn route<'a>(
        &'a self,
        peer: &'a Peer,
        request: Request<RecvStream>,
        mut respond: SendResponse<Bytes>,
    ) -> Option<BoxFuture<'a, bool>> {
        let Services { control, pipes, ledger, rendezvous, census } = &self.services;
        peer.ticket.openings.record();
        match (request.method(), request.uri().path()) {
            (&Method::CONNECT, _) => {
                let span = debug_span!("stream", id = respond.stream_id().as_u32());
                Some(pipes.serve(peer, request, respond).instrument(span).map(|()| false).boxed())
            }
            (&Method::POST, wire::LEDGER_PATH) => {
                // On a busy connection, the request's own opening is over before its answer comes.
                let answer = ledger.forward(peer, request.into_body());
                Some(reply(respond, answer.inspect(|_| peer.ticket.openings.record())).boxed())
            }
            (&Method::POST, wire::CALL_PATH) => {
                Some(reply(respond, rendezvous.call(peer, request.into_body())).boxed())
            }
            (&Method::POST, wire::CALLBACK_PATH) => {
                Some(reply(respond, rendezvous.call_back(peer, request.into_body())).boxed())
            }
            (&Method::POST, wire::STANDBY_PATH) if !peer.has_control.swap(true, Relaxed) => {
                Some(rendezvous.stand_by(peer, request.into_body(), respond).map(|_| true).boxed())
            }
            (&Method::POST, wire::CENSUS_PATH) if !peer.has_control.swap(true, Relaxed) => Some(
                super::sink::serve(census, peer, request.into_body(), respond)
                    .map(|_| true)
                    .boxed(),
            ),
            (&Method::POST, wire::SESSION_PATH) if !peer.has_control.swap(true, Relaxed) => {
                let send = respond.send_response(wire::session_answer(Version::NEWEST), false).ok();
                let serve = async move {
                    if let Some(send) = send {
                        control.serve(peer, request.into_body(), send).await;
                    }
                };
                Some(serve.map(|()| true).boxed())
            }
            _ => {
                let mut response = Response::new(());
                *response.status_mut() = StatusCode::NOT_FOUND;
                let _ = respond.send_response(response, true);
                None
            }
        }
    }
}

/// Turns a request down.
pub(super) fn deny(respond: &mut SendResponse<Bytes>, denial: Denial) {
    let mut response = Response::new(());
    *response.status_mut() = denial.status();
    let _ = respond.send_response(response, true);
}

/// Answers a short request, which never ends the session.
async fn reply(
    mut respond: SendResponse<Bytes>,
    answer: impl Future<Output = Result<Vec<u8>, Denial>>,
) -> bool {
    match answer.await {
        Ok(body) => {
            if let Ok(mut stream) = respond.send_response(Response::new(()), false) {
                let _ = stream.send_data(body.into(), true);
                // HTTP/2 does not say when a last frame has left. If it has, the reset sends nothing.
                let _ = timeout(timers::REPLY, poll_fn(|cx| stream.poll_reset(cx))).await;
                stream.send_reset(h2::Reason::CANCEL);
            }
        }
        Err(denial) => deny(&mut respond, denial),
    }
    false
}

/// Reads a short request's body.
pub(super) async fn read_body(mut body: RecvStream, limit: usize) -> Result<Vec<u8>, Denial> {
    let read = async {
        let mut whole = Vec::new();
        while let Some(chunk) = body.data().await.transpose().map_err(|_| Denial::TimedOut)? {
            if whole.len() + chunk.len() > limit {
                return Err(Denial::Oversized);
            }
            whole.extend_from_slice(&chunk);
            let _ = body.flow_control().release_capacity(chunk.len());
        }
        Ok(whole)
    };
    timeout(timers::BODY, read).await.map_err(|_| Denial::TimedOut)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_is_never_taken_is_thrown_away() {
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::spawn(async {
            let mut connection = h2::server::handshake(far).await.unwrap();
            while let Some(Ok((_, respond))) = connection.accept().await {
                tokio::spawn(reply(respond, async { Ok(vec![0; 1 << 20]) }));
            }
        });
        let deaf = h2::client::Builder::new().initial_window_size(0).handshake::<_, Bytes>(near);
        let (mut requests, connection) = deaf.await.unwrap();
        tokio::spawn(connection);
        let request = Request::post("https://localhost/").body(()).unwrap();
        let answer = requests.send_request(request, true).unwrap().0.await.unwrap();
        let ending = timeout(2 * timers::REPLY, answer.into_body().data()).await.unwrap();
        assert!(ending.unwrap().unwrap_err().is_reset());
    }
}
