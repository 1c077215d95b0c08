//! One metered stream, copied both ways under the meter.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::io::poll_read_buf;
use tollgate_limit::connections::{ConnectionCap, Permit};
use tollgate_protocol::{ChannelId, Contact};
use tollgate_session::relay::Direction;
use tollgate_transport::{Buffer, Denial, RawStream, RelayConnection, Target, Transport, wire};

use super::Dial;
use super::consent::Consent;
use super::dial_limits::Attempt;
use super::meter::{Meter, SHORT_CHUNK};
use super::server::Peer;
use super::uploads::{Entry, Uploads};
use crate::budget::Budget;
use crate::schedule::StreamChange;
use crate::status::Status;
use crate::timers;

/// What fits in one packet. Larger reads save no more system calls worth having, and fall out of the cache.
const LARGEST_READ: usize = (254 << 10) - 64;
/// A datagram and its length.
const LARGEST_DATAGRAM: usize = 2 + wire::MAX_DATAGRAM_BYTES;
/// IPv6's and UDP's headers, less the length that is metered and not sent.
const DATAGRAM_HEADERS: usize = 40 + 8 - 2;
/// What passing a complaint on sends, which is mostly a handshake, and the most that it reads.
const COMPLAINT_BYTES: usize = 2500;
const LONGEST_ANSWER: u64 = 64 << 10;

/// Serves metered streams.
pub(crate) struct Pipes {
    pub dial: Arc<dyn Dial>,
    status: watch::Receiver<Status>,
    /// Counts the payload.
    carried: Arc<AtomicU64>,
    /// Each is shared out by channel, since a channel costs a fee.
    dials: ConnectionCap<ChannelId>,
    streams: ConnectionCap<ChannelId>,
    punched_streams: ConnectionCap<ChannelId>,
    uploads: Uploads,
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
            uploads: Uploads::default(),
        }
    }

    pub fn set_limit(&self, limit: tollgate_protocol::Rate) {
        self.dial.set_limit(limit);
    }

    pub fn open_streams(&self) -> usize {
        self.streams.present() + self.punched_streams.present()
    }

    /// Whether a site has yet to take an upload that its client has ended. If so, it ends every other stream.
    pub fn keep_only_ended_uploads(&self) -> bool {
        self.uploads.keep_only_ended()
    }

    pub(super) async fn serve(&self, peer: &Peer, target: Target, stream: RawStream) {
        let is_udp = matches!(target, Target::Datagrams { .. });
        let is_lane = matches!(target, Target::Relay(_));
        if is_lane {
            peer.meter.with(|sessions, id| sessions.handle_next_hop(id));
        }
        let dialled = tokio::select! {
            biased;
            () = poll_fn(|cx| stream.poll_cancelled(cx)) => return,
            dialled = self.dial(peer, target) => dialled,
        };
        let (onward, permit, attempt) = match dialled {
            Ok(dialled) => dialled,
            Err(denial) => {
                tracing::debug!(%denial, "denied");
                return stream.deny(denial);
            }
        };
        // UDP has no handshake to fail, so a scan shows only as flows that nobody answered.
        let mut unproven = Some(attempt);
        if let Some(attempt) = unproven.take_if(|_| !is_udp) {
            attempt.succeed();
        }
        stream.grant();
        if is_udp {
            stream.carry_datagrams();
        }
        let id = stream.id();
        let evicted = permit.evicted.clone();
        let mut pipe = Pipe {
            meter: &peer.meter,
            carried: &self.carried,
            entry: self.uploads.add((!is_udp && !is_lane).then(|| stream.clone()), evicted.clone()),
            stream,
            onward,
            permit: Some(permit),
            consent: is_udp.then(Consent::new),
            is_upload_short: true,
            is_download_short: true,
            is_shutting_down: false,
            upload: Bytes::new(),
            reading: true,
            writing: true,
            is_answered: false,
            failure: None,
            order: [Direction::Up, Direction::Down(id)],
        };
        peer.meter.handle_stream(StreamChange::Opened);
        tracing::debug!("connected");
        let outcome = evicted.run_until_cancelled(poll_fn(|cx| pipe.poll(cx))).await;
        let outcome = outcome.unwrap_or_else(|| Err(io::ErrorKind::QuotaExceeded.into()));
        tracing::debug!(outcome = ?outcome.as_ref().map_err(io::Error::kind), "closed");
        if outcome.is_err() {
            pipe.stream.fail();
        }
        if is_lane && !pipe.is_download_short {
            peer.meter.handle_lane_closed();
        }
        match unproven {
            Some(attempt) if pipe.is_answered => attempt.succeed(),
            Some(attempt) => attempt.note_failure(),
            None => {}
        }
        peer.meter.with(|sessions, session| sessions.handle_stream_end(session, id));
        peer.meter.handle_stream(StreamChange::Closed);
    }

    /// Shakes hands with a relay that a paying client cannot reach, and makes her `complaint` if there is one.
    pub(super) async fn call_relay(
        &self,
        peer: &Peer,
        blocked: Contact,
        complaint: Option<wire::Request>,
    ) -> Result<Vec<u8>, Denial> {
        {
            let mut complaints = peer.complaints.lock();
            if !complaints.is_open(peer.age()) {
                return Err(Denial::Busy);
            }
            complaints.charge(1.0);
        }
        peer.overhead.spend_on_handshake(COMPLAINT_BYTES).await;
        let (onward, _permit, attempt) = self.dial(peer, Target::Relay(blocked.clone())).await?;
        let call = async {
            // The client has chosen who answers, so little is read.
            let (reader, writer) = tokio::io::split(onward);
            let onward = tokio::io::join(reader.take(LONGEST_ANSWER), writer);
            let connection = RelayConnection::over(onward, &blocked).await?;
            if let Some(complaint) = complaint {
                connection.open(&complaint).await?.granted().await?;
            }
            Ok::<_, tollgate_transport::TunnelError>(())
        };
        let answer = timeout(timers::DIAL, call).await.map_err(|_| Denial::TimedOut)?;
        answer.map_err(|_| Denial::Refused)?;
        attempt.succeed();
        Ok(Vec::new())
    }

    /// One of the relay's streams is taken only once there is a channel, or unpaid connections could hold them all.
    async fn dial<'a>(
        &self,
        peer: &'a Peer,
        target: Target,
    ) -> Result<(Box<dyn Transport>, Permit<ChannelId>, Attempt<'a>), Denial> {
        let target = target.checked()?;
        if self.status.borrow().drain_reason.is_some() {
            return Err(Denial::Resting);
        }
        // Clients of every release try another exit after `Forbidden`, and blame nobody. It comes before the limit on
        // failed dials, beyond which the answer is `Busy`.
        if matches!(target, Target::Datagrams { .. }) && !self.dial.serves_udp() {
            return Err(Denial::Forbidden);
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
    carried: &'a AtomicU64,
    stream: RawStream,
    entry: Entry<'a>,
    /// Only a UDP flow needs it.
    consent: Option<Consent>,
    /// The last chunk of each direction was short, so the next probably is.
    is_upload_short: bool,
    is_download_short: bool,
    onward: Box<dyn Transport>,
    permit: Option<Permit<ChannelId>>,
    /// The whole upload has been written, and its end is waiting to leave.
    is_shutting_down: bool,
    /// From the client, and not yet passed on.
    upload: Bytes,
    reading: bool,
    writing: bool,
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
            let lingering = self.entry.linger();
            runtime.spawn(async move {
                let delivered = timeout(timers::LAST_BYTES, onward.shutdown());
                permit.evicted.run_until_cancelled(delivered).await;
                drop((permit, lingering));
            });
        }
    }
}

impl Pipe<'_> {
    /// Carries one chunk at most. Asking for more in the other direction would put the stream back in
    /// the queue ahead of those that have not been served.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.stream.poll_cancelled(cx).is_ready() {
            return Poll::Ready(Ok(()));
        }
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
                    self.entry.handle_upload_over();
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
            Some(failure) => Poll::Ready(Err(failure.into())),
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
        // The stream lives on for its download. An application that is blocked in a write reads
        // nothing, and would not learn of this otherwise.
        self.stream.stop();
        0
    }

    /// Passes a chunk on, and returns its size, or 0 at the end.
    fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        while self.upload.is_empty() {
            let mut onward = Pin::new(&mut self.onward);
            ready!(onward.as_mut().poll_flush(cx))?;
            match ready!(self.stream.poll_chunk(cx)).map_err(io::Error::other)? {
                Some(chunk) => {
                    self.is_upload_short = chunk.len() < SHORT_CHUNK;
                    self.upload = self.admit(chunk);
                }
                None => {
                    let shut = onward.poll_shutdown(cx);
                    self.is_shutting_down = shut.is_pending();
                    ready!(shut)?;
                    self.stream.take_end();
                    return Poll::Ready(Ok(0));
                }
            }
        }
        let onward = Pin::new(&mut self.onward);
        let Poll::Ready(room) = self.meter.poll_room(Direction::Up, self.is_upload_short, cx)
        else {
            // Credit may be long in coming, and a flush watches the destination meanwhile.
            ready!(onward.poll_flush(cx))?;
            return Poll::Pending;
        };
        let bytes = ready!(onward.poll_write(cx, &self.upload[..room.min(self.upload.len())]))?;
        if bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        self.upload.advance(bytes);
        self.stream.take(bytes);
        Poll::Ready(Ok(bytes))
    }

    /// The part of a chunk that is to be passed on.
    fn admit(&mut self, chunk: Bytes) -> Bytes {
        let Some(consent) = &mut self.consent else { return chunk };
        let filtered = consent.filter(&chunk);
        self.stream.take(filtered.dropped_bytes);
        self.meter.handle_headers(filtered.count * DATAGRAM_HEADERS);
        filtered.frames.into()
    }

    /// Passes a chunk on to the client, and returns its size, or 0 at the end.
    fn poll_download(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let room = ready!(self.stream.poll_room(cx)).map_err(io::Error::other)?;
        let room = room.min(ready!(self.meter.poll_room(
            Direction::Down(self.stream.id()),
            self.is_download_short,
            cx
        )));
        // Part of a datagram could not be sent, and so would never be paid for.
        let room = if self.consent.is_some() { LARGEST_DATAGRAM } else { room.min(LARGEST_READ) };
        let mut chunk = Buffer::wide();
        let onward = Pin::new(&mut self.onward);
        let read = ready!(poll_read_buf(onward, cx, &mut (&mut *chunk).limit(room)));
        let bytes = read.inspect_err(|error| self.failure = Some(error.kind())).unwrap_or(0);
        if bytes == 0 && self.failure.is_some() {
            return Poll::Ready(Ok(0));
        }
        self.is_download_short = bytes < room.min(SHORT_CHUNK);
        self.is_answered |= bytes > 0;
        if let Some(consent) = &mut self.consent {
            consent.handle_answer();
        }
        self.stream.write(chunk.freeze());
        if bytes == 0 {
            self.stream.finish();
        }
        Poll::Ready(Ok(bytes))
    }
}
