//! One metered stream, copied both ways under the meter.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::io::poll_read_buf;
use tollgate_limit::connections::{ConnectionCap, Permit};
use tollgate_protocol::{ChannelId, Contact};
use tollgate_session::relay::Direction;
use tollgate_transport::ending::{Closing, Ends, Step, Way};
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
        let is_site = !is_udp && !is_lane;
        let mut pipe = Pipe {
            meter: &peer.meter,
            carried: &self.carried,
            entry: self.uploads.add(is_site.then(|| stream.clone()), evicted.clone()),
            stream,
            onward,
            permit: Some(permit),
            consent: is_udp.then(Consent::new),
            is_upload_short: true,
            is_download_short: true,
            is_site,
            last_bytes: None,
            upload: Bytes::new(),
            copied: [0; 2],
        };
        peer.meter.handle_stream(StreamChange::Opened);
        tracing::debug!("connected");
        let mut closing = Closing::new(Way::Up);
        let carried = poll_fn(|cx| match pipe.poll_cancelled(cx) {
            Poll::Ready(()) => Poll::Ready(Ok(())),
            Poll::Pending => closing.poll(&mut pipe, cx),
        });
        let outcome = evicted.run_until_cancelled(carried).await;
        let outcome = outcome.unwrap_or_else(|| Err(io::ErrorKind::QuotaExceeded.into()));
        tracing::debug!(outcome = ?outcome.as_ref().map_err(io::Error::kind), "closed");
        if outcome.is_err() {
            pipe.stream.fail();
        }
        if is_lane && !pipe.is_download_short {
            peer.meter.handle_lane_closed();
        }
        match unproven {
            Some(attempt) if pipe.copied(Way::Down) > 0 => attempt.succeed(),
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
    /// It leads to a site by TCP, and not to a next hop or by UDP.
    is_site: bool,
    /// The whole upload has been written, and this is what its socket may still be waiting for.
    last_bytes: Option<LastBytes>,
    /// From the client, and not yet passed on.
    upload: Bytes,
    copied: [u64; 2],
}

#[derive(Clone, Copy, PartialEq)]
enum LastBytes {
    Leave,
    /// Closing a socket resets it if its site is still sending, and that discards what is unacknowledged.
    BeAcknowledged,
}

impl Drop for Pipe<'_> {
    /// The client takes its upload for delivered, and may have hung up. The socket still counts as a stream.
    fn drop(&mut self) {
        if let Some(last_bytes) = self.last_bytes
            && !self.stream.is_abandoned()
            && let Some(permit) = self.permit.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
            && (last_bytes == LastBytes::Leave || self.onward.flush().now_or_never().is_none())
        {
            let mut onward = std::mem::replace(&mut self.onward, Box::new(tokio::io::empty()));
            let lingering = self.entry.linger();
            runtime.spawn(async move {
                let delivered = async {
                    if last_bytes == LastBytes::Leave {
                        onward.shutdown().await?;
                    }
                    onward.flush().await
                };
                permit.evicted.run_until_cancelled(timeout(timers::LAST_BYTES, delivered)).await;
                drop((permit, lingering));
            });
        }
    }
}

impl Ends for Pipe<'_> {
    /// Carries one chunk at most. Asking for more in the other direction would put the stream back in
    /// the queue ahead of those that have not been served.
    fn poll_copy(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<Step> {
        let (direction, carried) = match way {
            Way::Up => (Direction::Up, self.poll_upload(cx)),
            Way::Down => (Direction::Down(self.stream.id()), self.poll_download(cx)),
        };
        let bytes = match ready!(carried) {
            Ok(bytes) => bytes,
            Err(step) => return Poll::Ready(step),
        };
        self.meter.handle_carried(direction, bytes, cx);
        self.carried.fetch_add(bytes as u64, Relaxed);
        self.copied[way as usize] += bytes as u64;
        Poll::Ready(Step::Yield)
    }

    fn poll_end(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if way == Way::Down {
            self.stream.finish();
            return Poll::Ready(Ok(()));
        }
        self.last_bytes = Some(LastBytes::Leave);
        ready!(Pin::new(&mut self.onward).poll_shutdown(cx))?;
        self.last_bytes = self.is_site.then_some(LastBytes::BeAcknowledged);
        self.stream.take_end();
        self.entry.handle_upload_over();
        Poll::Ready(Ok(()))
    }

    fn poll_delivered(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<()> {
        if way == Way::Down {
            // The session delivers it.
            self.stream.fail();
            return Poll::Ready(());
        }
        self.last_bytes = Some(LastBytes::BeAcknowledged);
        match ready!(Pin::new(&mut self.onward).poll_flush(cx)) {
            Ok(()) => self.stream.take_end(),
            Err(_) => self.stream.stop(),
        }
        self.last_bytes = None;
        self.entry.handle_upload_over();
        Poll::Ready(())
    }

    fn refuse(&mut self, way: Way) {
        match way {
            // The stream lives on for its download. An application that is blocked in a write reads
            // nothing, and would not learn of this otherwise.
            Way::Up => {
                if self.is_site && matches!(self.onward.flush().now_or_never(), Some(Ok(()))) {
                    self.stream.stop_acknowledged();
                } else {
                    self.stream.stop();
                }
                self.last_bytes = None;
                self.entry.handle_upload_over();
            }
            Way::Down => {
                let id = self.stream.id();
                self.meter.with(|sessions, session| sessions.handle_stream_end(session, id));
            }
        }
    }

    fn poll_discard(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<u64> {
        if way == Way::Up {
            return Poll::Ready(0);
        }
        let mut chunk = Buffer::wide();
        let onward = Pin::new(&mut self.onward);
        let read = poll_read_buf(onward, cx, &mut (&mut *chunk).limit(LARGEST_READ));
        read.map(|read| read.unwrap_or(0) as u64)
    }

    fn copied(&self, way: Way) -> u64 {
        self.copied[way as usize]
    }
}

/// For a direction that the client has stopped.
fn stopped<E>(_: E) -> Step {
    Step::Refused(io::ErrorKind::BrokenPipe.into())
}

impl Pipe<'_> {
    /// A client that wants no more of a site's download may still have an upload on its way.
    fn poll_cancelled(&self, cx: &mut Context<'_>) -> Poll<()> {
        if self.is_site { self.stream.poll_abandoned(cx) } else { self.stream.poll_cancelled(cx) }
    }

    /// Keeps an eye on the destination while nothing is written to it. A site's flush would wait for acknowledgements.
    fn poll_watch(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Step>> {
        let onward = Pin::new(&mut self.onward);
        if !self.is_site {
            return onward.poll_flush(cx).map_err(Step::Refused);
        }
        match onward.poll_write(cx, &[]) {
            Poll::Ready(Err(error)) => Poll::Ready(Err(Step::Refused(error))),
            _ => Poll::Ready(Ok(())),
        }
    }

    /// Passes a chunk on, and returns its size.
    fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<usize, Step>> {
        while self.upload.is_empty() {
            ready!(self.poll_watch(cx))?;
            let chunk = ready!(self.stream.poll_chunk(cx));
            let chunk = chunk.map_err(|error| Step::Failed(io::Error::other(error)))?;
            let chunk = chunk.ok_or(Step::End)?;
            self.is_upload_short = chunk.len() < SHORT_CHUNK;
            self.upload = self.admit(chunk);
        }
        let Poll::Ready(room) = self.meter.poll_room(Direction::Up, self.is_upload_short, cx)
        else {
            // Credit may be long in coming.
            ready!(self.poll_watch(cx))?;
            return Poll::Pending;
        };
        let chunk = &self.upload[..room.min(self.upload.len())];
        let bytes =
            ready!(Pin::new(&mut self.onward).poll_write(cx, chunk)).map_err(Step::Refused)?;
        if bytes == 0 {
            return Poll::Ready(Err(Step::Refused(io::ErrorKind::WriteZero.into())));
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

    /// Passes a chunk on to the client, and returns its size.
    fn poll_download(&mut self, cx: &mut Context<'_>) -> Poll<Result<usize, Step>> {
        let room = ready!(self.stream.poll_room(cx)).map_err(stopped)?;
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
        let bytes = read.map_err(Step::Failed)?;
        self.is_download_short = bytes < room.min(SHORT_CHUNK);
        if bytes == 0 {
            return Poll::Ready(Err(Step::End));
        }
        if let Some(consent) = &mut self.consent {
            consent.handle_answer();
        }
        self.stream.write(chunk.freeze());
        Poll::Ready(Ok(bytes))
    }
}
