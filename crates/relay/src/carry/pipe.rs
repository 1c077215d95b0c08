//! One `CONNECT` stream, copied both ways under the meter.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::io::poll_read_buf;
use tollgate_limit::connections::{ConnectionCap, Permit};
use tollgate_protocol::{ByteCount, ChannelId};
use tollgate_session::relay::Direction;
use tollgate_transport::{Denial, Target, Transport, poll_drained, wire};

use super::Dial;
use super::blocked_uploads::BlockedUploads;
use super::dial_limits::Attempt;
use super::meter::Meter;
use super::server::{Peer, STREAM_QUEUE_BYTES, deny};
use super::small_frames::UploadQueue;
use crate::budget::Budget;
use crate::status::Status;
use crate::timers;

/// Larger reads save no more system calls worth having, and fall out of the cache.
const LARGEST_READ: usize = 2 * wire::FRAME_BYTES as usize;

/// Serves `CONNECT` streams.
pub(crate) struct Pipes {
    dial: Arc<dyn Dial>,
    status: watch::Receiver<Status>,
    /// Counts the payload.
    carried: Arc<AtomicU64>,
    /// Each is shared out by channel, since a channel costs a fee.
    dials: ConnectionCap<ChannelId>,
    streams: ConnectionCap<ChannelId>,
    punched_streams: ConnectionCap<ChannelId>,
}

impl Pipes {
    pub fn new(
        dial: Arc<dyn Dial>,
        budget: &Budget,
        status: watch::Receiver<Status>,
        carried: Arc<AtomicU64>,
    ) -> Self {
        Self {
            dial,
            status,
            carried,
            dials: ConnectionCap::new(budget.dials),
            streams: ConnectionCap::new(budget.streams),
            punched_streams: ConnectionCap::new(budget.punched_streams),
        }
    }

    pub fn open_streams(&self) -> usize {
        self.streams.present() + self.punched_streams.present()
    }

    pub(super) async fn serve(
        &self,
        peer: &Peer,
        request: Request<RecvStream>,
        mut respond: SendResponse<Bytes>,
    ) {
        let target = Target::of(&request);
        let is_udp = matches!(target, Ok(Target::Datagrams { .. }));
        let mut receive = request.into_body();
        let mut queue = UploadQueue::default();
        let reset = poll_fn(|cx| {
            queue.fill(&mut receive, cx);
            respond.poll_reset(cx)
        });
        let dialled = tokio::select! {
            biased;
            dialled = self.dial(peer, target) => dialled,
            _ = reset => return,
        };
        let (onward, permit, attempt) = match dialled {
            Ok(dialled) => dialled,
            Err(denial) => {
                tracing::debug!(%denial, "denied");
                return deny(&mut respond, denial);
            }
        };
        // UDP has no handshake to fail, so a scan shows only as flows that nobody answered.
        let mut unproven = Some(attempt);
        if let Some(attempt) = unproven.take_if(|_| !is_udp) {
            attempt.succeed();
        }
        let Ok(send) = respond.send_response(Response::new(()), false) else { return };
        let stream = send.stream_id().as_u32();
        let evicted = permit.evicted.clone();
        peer.uploads.lock().insert(stream, ByteCount::ZERO);
        let mut pipe = Pipe {
            meter: &peer.meter,
            blocked: &peer.blocked_uploads,
            uploads: &peer.uploads,
            carried: &self.carried,
            id: stream,
            onward,
            permit: Some(permit),
            is_shutting_down: false,
            send,
            receive,
            upload: Bytes::new(),
            queue,
            reading: true,
            writing: true,
            is_blocked: false,
            is_answered: false,
            failure: None,
            order: [Direction::Up, Direction::Down(stream)],
        };
        peer.meter.handle_streams_changed();
        tracing::debug!("connected");
        let outcome = evicted.run_until_cancelled(poll_fn(|cx| pipe.poll(cx))).await;
        let outcome = outcome.unwrap_or_else(|| Err(io::ErrorKind::QuotaExceeded.into()));
        tracing::debug!(outcome = ?outcome.as_ref().map_err(io::Error::kind), "closed");
        peer.blocked_uploads.remove(stream);
        peer.uploads.lock().remove(&stream);
        if outcome.is_err() {
            pipe.send.send_reset(Reason::CONNECT_ERROR);
            pipe.report_gone();
        }
        match unproven {
            Some(attempt) if pipe.is_answered => attempt.succeed(),
            Some(attempt) => attempt.note_failure(),
            None => {}
        }
        peer.meter.with(|sessions, id| sessions.handle_stream_end(id, stream));
        peer.meter.handle_streams_changed();
    }

    /// One of the relay's streams is taken only once there is a channel, or unpaid connections could hold them all.
    async fn dial<'a>(
        &self,
        peer: &'a Peer,
        target: Result<Target, Denial>,
    ) -> Result<(Box<dyn Transport>, Permit<ChannelId>, Attempt<'a>), Denial> {
        let target = target?;
        if self.status.borrow().drain_reason.is_some() {
            return Err(Denial::Resting);
        }
        let (attempt, _turn) = peer.dials.admit(&target).await.ok_or(Denial::Busy)?;
        let client =
            timeout(timers::STREAM_WITHOUT_CHANNEL, poll_fn(|cx| peer.meter.poll_client(cx))).await;
        let client = client.map_err(|_| Denial::Unpaid)?;
        let is_punched = matches!(&target, Target::Relay(next) if next.via.is_some());
        let streams = if is_punched { &self.punched_streams } else { &self.streams };
        let dialling = self.dials.try_enter(client.channel).ok_or(Denial::Busy)?;
        let permit = streams.try_enter(client.channel).ok_or(Denial::Busy)?;
        let onward = attempt.watch(self.dial.dial(client, &target));
        let onward = dialling.during(timeout(timers::DIAL, onward));
        let onward = permit.evicted.run_until_cancelled(onward).await.flatten();
        let onward = onward.ok_or(Denial::Busy)?;
        Ok((onward.map_err(|_| Denial::TimedOut)??, permit, attempt))
    }
}

struct Pipe<'a> {
    meter: &'a Meter,
    blocked: &'a BlockedUploads,
    uploads: &'a Mutex<BTreeMap<u32, ByteCount>>,
    carried: &'a AtomicU64,
    id: u32,
    onward: Box<dyn Transport>,
    permit: Option<Permit<ChannelId>>,
    /// The whole upload has been written, and its end is waiting to leave.
    is_shutting_down: bool,
    send: SendStream<Bytes>,
    receive: RecvStream,
    /// From the client, and not yet passed on.
    upload: Bytes,
    queue: UploadQueue,
    reading: bool,
    writing: bool,
    /// The destination has refused a write, and has not caught up since.
    is_blocked: bool,
    /// The destination has sent something.
    is_answered: bool,
    /// How the connection to the destination broke, if it has.
    failure: Option<io::ErrorKind>,
    /// The direction that carried last comes second.
    order: [Direction; 2],
}

impl Drop for Pipe<'_> {
    /// The client takes its upload for delivered, and may have hung up. The socket still counts as a stream.
    fn drop(&mut self) {
        if self.is_shutting_down
            && let Some(permit) = self.permit.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let mut onward = std::mem::replace(&mut self.onward, Box::new(tokio::io::empty()));
            runtime.spawn(async move {
                let delivered = timeout(timers::LAST_BYTES, onward.shutdown());
                permit.evicted.run_until_cancelled(delivered).await;
                drop(permit);
            });
        }
    }
}

impl Pipe<'_> {
    /// Carries one chunk at most. Asking for more in the other direction would put the stream back in
    /// the queue ahead of those that have not been served.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.send.poll_reset(cx).is_ready() {
            return Poll::Ready(Ok(()));
        }
        self.queue.fill(&mut self.receive, cx);
        let [first, second] = self.order;
        for (direction, other) in [(first, second), (second, first)] {
            let carried = match direction {
                Direction::Up if self.writing => self
                    .poll_upload(cx)
                    .map(|sent| sent.unwrap_or_else(|error| self.stop_upload(&error))),
                Direction::Down(_) if self.reading => self.poll_download(cx)?,
                _ => continue,
            };
            match (carried, direction) {
                (Poll::Pending, _) => {}
                (Poll::Ready(0), Direction::Up) => {
                    self.writing = false;
                    self.uploads.lock().remove(&self.id);
                }
                (Poll::Ready(0), Direction::Down(_)) => self.reading = false,
                (Poll::Ready(bytes), _) => {
                    self.meter.handle_carried(direction, bytes, cx);
                    self.carried.fetch_add(bytes as u64, Relaxed);
                    self.order = [other, direction];
                    return Poll::Pending;
                }
            }
        }
        match self.failure {
            _ if self.reading => Poll::Pending,
            Some(failure) => self.poll_sent(cx).map(|()| Err(failure.into())),
            None if self.writing => Poll::Pending,
            None => Poll::Ready(Ok(())),
        }
    }

    /// A destination that stops listening may still have an answer on its way, so this returns 0.
    ///
    /// Linux reports a reset or a timeout once. If a write gets it, reads show a clean end.
    /// The other errors mean that the destination finished first, or are still there for a read.
    fn stop_upload(&mut self, error: &io::Error) -> usize {
        use io::ErrorKind::{BrokenPipe, NotConnected};
        if self.reading && !matches!(error.kind(), BrokenPipe | NotConnected) {
            self.failure = Some(error.kind());
        }
        // The stream lives on for its download, and whatever else is uploaded stays in its queue.
        self.blocked.insert(self.id, self.receive.flow_control().clone());
        self.report_gone();
        0
    }

    /// An application that is blocked in a write reads nothing, and would not learn of it otherwise.
    fn report_gone(&self) {
        self.meter.with(|sessions, id| sessions.handle_gone(id, self.id));
    }

    /// Waits until the last byte has left, since a reset discards what is queued.
    fn poll_sent(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.send.reserve_capacity(STREAM_QUEUE_BYTES);
        while self.send.capacity() < STREAM_QUEUE_BYTES {
            let Some(Ok(_)) = ready!(self.send.poll_capacity(cx)) else { break };
        }
        Poll::Ready(())
    }

    /// Passes a chunk on, and returns its size, or 0 at the end.
    fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let mut onward = Pin::new(&mut self.onward);
        while self.upload.is_empty() {
            ready!(onward.as_mut().poll_flush(cx))?;
            match ready!(self.queue.pop())? {
                Some(chunk) => self.upload = chunk,
                None => {
                    let shut = onward.poll_shutdown(cx);
                    self.is_shutting_down = shut.is_pending();
                    ready!(shut)?;
                    self.meter.with(|sessions, id| sessions.handle_upload_end(id, self.id));
                    return Poll::Ready(Ok(0));
                }
            }
        }
        let Poll::Ready(room) = self.meter.poll_room(Direction::Up, cx) else {
            // Credit may be long in coming, and a flush watches the destination meanwhile.
            ready!(onward.poll_flush(cx))?;
            return Poll::Pending;
        };
        let written = onward.poll_write(cx, &self.upload[..room.min(self.upload.len())]);
        if written.is_pending() && !std::mem::replace(&mut self.is_blocked, true) {
            self.blocked.insert(self.id, self.receive.flow_control().clone());
        }
        let bytes = ready!(written)?;
        if bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        self.upload.advance(bytes);
        *self.uploads.lock().entry(self.id).or_default() += ByteCount(bytes as u64);
        // It fails only for a stream that has been reset, and the bytes have been carried anyway.
        let _ = self.receive.flow_control().release_capacity(bytes);
        if self.is_blocked && self.receive.flow_control().used_capacity() == 0 {
            self.is_blocked = false;
            self.blocked.remove(self.id);
        }
        Poll::Ready(Ok(bytes))
    }

    /// Likewise, towards the client.
    fn poll_download(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        ready!(poll_drained(&mut self.send, cx)).map_err(io::Error::other)?;
        let room = ready!(self.meter.poll_room(Direction::Down(self.id), cx)).min(LARGEST_READ);
        // The buffer lives only while there is data in it, so an idle stream costs no memory.
        let mut chunk = Vec::with_capacity(room);
        let onward = Pin::new(&mut self.onward);
        let read = ready!(poll_read_buf(onward, cx, &mut (&mut chunk).limit(room)));
        let bytes = read.inspect_err(|error| self.failure = Some(error.kind())).unwrap_or(0);
        if bytes == 0 && self.failure.is_some() {
            return Poll::Ready(Ok(0));
        }
        chunk.shrink_to_fit();
        self.is_answered |= bytes > 0;
        self.send.send_data(chunk.into(), bytes == 0).map_err(io::Error::other)?;
        Poll::Ready(Ok(bytes))
    }
}
