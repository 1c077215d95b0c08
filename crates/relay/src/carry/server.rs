//! Accepts connections, shakes hands, and sends each request to the part that serves it.
//!
//! Until a connection has shown a channel, its CPU time counts against its IP prefix's rate limit.

use std::future::{poll_fn, ready};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tollgate_limit::cpu::{CpuAccount, CpuLimit};
use tollgate_limit::rate::Bucket;
use tollgate_protocol::IpPrefix;
use tollgate_runtime::net::TcpListener;
use tollgate_transport::link::{Driver, Join};
use tollgate_transport::monitor::{Monitored, Socket};
use tollgate_transport::padding::Padding;
use tollgate_transport::punch::WindowPool;
use tollgate_transport::wire::{Binding, Request};
use tollgate_transport::{Denial, Ending, Link, RawStream, WakeGate};
use tracing::{Instrument, debug_span};

use super::admission::Slot;
use super::dial_limits::DialLimits;
use super::lanes::Joined;
use super::meter::Meter;
use super::overhead::OverheadAccount;
use super::shown_eras::ShownEras;
use super::{
    AddressGuard, Admission, Backlog, Control, Cover, LedgerProxy, Overhead, Pipes,
    RendezvousService, Tickets, UdpService,
};
use crate::census::Census;
use crate::identity::{AddressProofs, RotatingIdentity};
use crate::schedule::Scheduler;
use crate::sessions::SessionTable;
use crate::tasks::Tasks;
use crate::timers;

/// The most that a session's uploads may hold, however much credit it has.
const LARGEST_BUFFER: u64 = 16 << 20;
/// A `ServerHello` with a post-quantum key share, and TCP's own handshake.
const HELLO_BYTES: usize = 1500;
/// How often a busy session asks whether the link crawls. That takes the scheduler's lock.
const CRAWL_CHECK: Duration = Duration::from_millis(100);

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
    pub udp: Arc<UdpService>,
    pub blocking: Arc<crate::blocking::Blocking>,
}

/// The other end of one session, as its requests see it.
pub(super) struct Peer {
    pub address: IpAddr,
    /// It did not come through a first hop.
    pub is_direct: bool,
    pub binding: Binding,
    pub meter: Meter,
    pub slot: Arc<Slot>,
    pub cpu: CpuAccount,
    pub dials: DialLimits,
    /// The rate limit on ledger requests. It runs on [`Self::age`].
    pub requests: Mutex<Bucket>,
    pub open_requests: Semaphore,
    /// The rate limit on complaints that are passed on, likewise.
    pub complaints: Mutex<Bucket>,
    /// Its one place among the requests that wait for a link that crawls.
    pub queued_request: Semaphore,
    pub shown_eras: ShownEras,
    pub link: Link,
    pub overhead: Arc<OverheadAccount>,
    connected: Instant,
    has_control: AtomicBool,
}

impl Peer {
    pub fn age(&self) -> Duration {
        self.connected.elapsed()
    }

    /// Any byte shows that the client is there. Its receipts and pings would not do, since on a slow
    /// way they may be late.
    ///
    /// Uploads may queue here in step with the credit, so that filling the relay's memory costs money.
    fn handle_arrivals(&self, next_look: &mut Instant) {
        let now = Instant::now();
        if now >= *next_look {
            *next_look = now + CRAWL_CHECK;
            if self.meter.is_crawling() {
                self.link.ask_frugality();
            }
        }
        let (credit, stream_window) = self.meter.with(|sessions, id| {
            sessions.handle_heard(id, now);
            (sessions.window(id), sessions.upload_window(id, now))
        });
        if credit.0 > 0 {
            self.link.wait_for_lanes();
            self.link.allow_paid_streams();
            let buffer = credit.0.saturating_mul(4).min(LARGEST_BUFFER);
            self.link.set_buffer(buffer, stream_window.0.min(buffer / 2));
        }
    }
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
        // A connection that has joined a session gives its slot up.
        let weak_slot = Arc::downgrade(&slot);
        let is_paying = move || weak_slot.upgrade().is_none_or(|slot| !slot.is_unpaid());
        let weak_slot = Arc::downgrade(&slot);
        let is_first = move || weak_slot.strong_count() > 0;
        let joined = Joined::default();
        let lane = joined.clone();
        let transport =
            self.scheduler.monitor(socket, is_paying, is_first, move || lane.is_extra());
        let server = self.clone();
        self.tasks.spawn(async move {
            let served =
                Box::pin(server.serve(transport, address, slot.clone(), cpu.clone(), joined));
            slot.evicted.run_until_cancelled(cpu.run_while(|| slot.is_unpaid(), served)).await
        });
    }

    async fn serve(
        &self,
        mut transport: Monitored<impl Socket>,
        address: IpAddr,
        slot: Arc<Slot>,
        cpu: CpuAccount,
        joined: Joined,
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
        let received = Box::pin(async {
            let join = Join::read(&mut stream).await?;
            let is_direct = stream.has_peer_padded();
            if !is_direct {
                stream.get_mut().get_ref().tune(timers::UNACKNOWLEDGED_BY_FIRST_HOP);
            }
            Some((
                self.tickets.receive(stream, join, binding, overhead.clone(), joined).await?,
                is_direct,
            ))
        });
        let ((link, driver, _ticket), is_direct) =
            timeout(timers::HANDSHAKE, received).await.ok()??;
        let peer = Peer {
            meter: Meter::open(&self.sessions, overhead.clone()),
            overhead,
            link,
            connected: Instant::now(),
            address,
            is_direct,
            binding,
            slot,
            cpu,
            dials: DialLimits::new(),
            requests: Mutex::new(Bucket::full(20.0, 200.0, Duration::ZERO)),
            open_requests: Semaphore::new(32),
            complaints: Mutex::new(Bucket::full(2.0 / 60.0, 32.0, Duration::ZERO)),
            queued_request: Semaphore::new(1),
            shown_eras: ShownEras::default(),
            has_control: AtomicBool::new(false),
        };
        let span = debug_span!("session", id = ?peer.meter.id());
        self.run(&peer, driver).instrument(span).await;
        Some(())
    }

    async fn run(&self, peer: &Peer, mut driver: Driver) {
        let _counted = self.backlog.count(&peer.link, &peer.slot.evicted);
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
        let mut heard = 0;
        let mut next_look = Instant::now();
        let mut gate = WakeGate::default();
        poll_fn(|cx| {
            // The link is polled before the streams, so that they see what has just come,
            // and after them, so that what they have to say leaves at once.
            driver.receive(cx);
            loop {
                while let Some((stream, request)) = peer.link.accept() {
                    tasks.extend(self.route(peer, stream, request));
                    gate.open();
                }
                match gate.poll(cx, |cx| tasks.poll_next_unpin(cx)) {
                    Poll::Ready(Some(true)) => return Poll::Ready(()),
                    Poll::Ready(Some(false)) => {}
                    Poll::Ready(None) | Poll::Pending => break,
                }
            }
            if std::mem::replace(&mut heard, peer.link.heard()) != heard {
                peer.handle_arrivals(&mut next_look);
            }
            let sent = driver.poll_send(cx);
            if peer.meter.release_repeats(cx) {
                cx.waker().wake_by_ref();
            }
            sent.map(|error| tracing::debug!(%error, "the link is over"))
        })
        .await;
        // A client that hangs up right after paying leaves its last receipts unread.
        while let Some(Some(_)) = tasks.next().now_or_never() {}
        drop(tasks);
        peer.meter.with(|sessions, id| sessions.end(id, Ending::Stopped));
        peer.slot.mark_closing();
        peer.link.say_last();
        let last_frames = async {
            poll_fn(|cx| match driver.poll_unpin(cx) {
                Poll::Pending if !peer.link.is_flushed() => Poll::Pending,
                _ => Poll::Ready(()),
            })
            .await;
            poll_fn(|cx| driver.poll_shutdown(cx)).await;
        };
        let _ = timeout(timers::LAST_FRAMES, last_frames).await;
    }

    fn route<'a>(
        &'a self,
        peer: &'a Peer,
        stream: RawStream,
        request: Option<Request>,
    ) -> Option<BoxFuture<'a, bool>> {
        let Services { control, pipes, ledger, rendezvous, census, udp, blocking } = &self.services;
        let is_control = stream.id() == RawStream::CONTROL;
        let is_first = || !peer.has_control.swap(true, Relaxed);
        Some(match (request, is_control) {
            (Some(Request::Connect(target)), false) => {
                let span = debug_span!("stream", id = stream.id());
                pipes.serve(peer, target, stream).instrument(span).map(|()| false).boxed()
            }
            (Some(Request::Ledger), false) => {
                // On a busy connection, the request's own opening is over before its answer comes.
                let answer = ledger.forward(peer, stream.clone());
                reply(stream, answer.inspect(|_| peer.link.openings().record())).boxed()
            }
            (Some(Request::Call), false) => {
                reply(stream.clone(), rendezvous.call(peer, stream)).boxed()
            }
            (Some(Request::Callback), false) => {
                reply(stream.clone(), rendezvous.call_back(peer, stream)).boxed()
            }
            (Some(Request::Complaint), false) if is_first() => {
                blocking.handle_complaint();
                reply(stream, ready(Ok(Vec::new()))).boxed()
            }
            (Some(Request::PassComplaint(blocked)), false) => {
                reply(stream, pipes.call_relay(peer, blocked, Some(Request::Complaint))).boxed()
            }
            (Some(Request::CheckRelay(other)), false) => {
                reply(stream, pipes.call_relay(peer, other, None)).boxed()
            }
            (Some(Request::Udp), false) => reply(stream, udp.offer(peer)).boxed(),
            (Some(Request::Census), false) if is_first() => {
                super::sink::serve(census, peer, stream).map(|_| true).boxed()
            }
            (Some(Request::Standby), true) if is_first() => {
                rendezvous.stand_by(peer, stream).map(|_| true).boxed()
            }
            (Some(Request::Session), true) if is_first() => {
                control.serve(peer, stream).map(|()| true).boxed()
            }
            _ => {
                stream.deny(Denial::BadTarget);
                return None;
            }
        })
    }
}

/// Answers a short request, which never ends the session.
async fn reply(stream: RawStream, answer: impl Future<Output = Result<Vec<u8>, Denial>>) -> bool {
    match answer.await {
        Ok(body) => {
            stream.grant();
            stream.write(body.into());
            stream.finish();
            let _ = timeout(timers::REPLY, poll_fn(|cx| stream.poll_delivered(cx))).await;
            stream.reset();
        }
        Err(denial) => stream.deny(denial),
    }
    false
}

/// Reads a short request's body.
pub(super) async fn read_body(stream: RawStream, limit: usize) -> Result<Vec<u8>, Denial> {
    let read = async {
        let mut whole = Vec::new();
        while let Some(chunk) = stream.data().await.map_err(|_| Denial::TimedOut)? {
            if whole.len() + chunk.len() > limit {
                return Err(Denial::Oversized);
            }
            whole.extend_from_slice(&chunk);
        }
        Ok(whole)
    };
    timeout(timers::BODY, read).await.map_err(|_| Denial::TimedOut)?
}

#[cfg(test)]
mod tests {
    use tollgate_transport::LinkError;
    use tollgate_transport::link::Side;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_is_never_taken_is_thrown_away() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let client = Link::spawn(Side::Client, near);
        let relay = Link::spawn(Side::Relay, far);
        let asked = poll_fn(|cx| client.poll_open(&Request::Ledger, cx)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let (stream, _) = relay.accept().unwrap();
        timeout(2 * timers::REPLY, reply(stream, async { Ok(vec![0; 1 << 20]) })).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(asked.data().await, Err(LinkError::Reset));
        assert!(relay.is_flushed());
    }
}
