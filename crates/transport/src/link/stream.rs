//! One stream of a link, with no meter.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tollgate_mux::{Outgoing, Read, SendState, StreamId, Streams};
use tollgate_protocol::{ByteCount, Version, codec};
use tollgate_session::wire::{self, Answer};
use tollgate_session::{Denial, Liveness};

use super::{Entry, Link, LinkError, State};
use crate::error::TunnelError;

/// The codes with which a direction ends.
pub(super) const CLEAN: u64 = 0;
const CANCELLED: u64 = 1;
const FAILED: u64 = 2;
/// Only a stop has it. The destination takes no more, and has acknowledged all that was taken.
const SATISFIED: u64 = 3;

const DESERTED_LOOK: Duration = Duration::from_secs(2);

/// A stream. Clones share it, and one task may read while another writes.
///
/// When the last is dropped, what was finished is still delivered, and the rest is reset.
#[derive(Clone, Debug)]
pub struct RawStream(Arc<Handle>);

#[derive(Debug)]
struct Handle {
    link: Link,
    id: StreamId,
}

/// Tells how far a stream's outgoing direction has come, even after the stream has been dropped.
#[derive(Debug)]
pub struct SendWatch {
    link: Link,
    id: StreamId,
}

impl SendWatch {
    /// Where it stands, or how it has ended.
    pub fn outgoing(&self) -> Outgoing {
        let watched = self.link.0.state.lock().mux.streams.watched(self.id);
        watched.expect("a watched stream is remembered")
    }

    /// Whether the peer has said that its destination takes no more.
    pub fn is_refused(&self) -> bool {
        matches!(self.outgoing().state, SendState::Reset(FAILED | SATISFIED))
    }

    /// Whether it has also said that the destination has acknowledged all that was taken.
    pub fn is_acknowledged(&self) -> bool {
        self.outgoing().state == SendState::Reset(SATISFIED)
    }
}

impl Drop for SendWatch {
    fn drop(&mut self) {
        self.link.0.state.lock().mux.streams.unwatch(self.id);
    }
}

#[derive(Clone, Copy)]
enum Half {
    Reader,
    Writer,
}

impl RawStream {
    /// The number of the control stream.
    pub const CONTROL: StreamId = tollgate_mux::CONTROL;

    pub(super) fn new(link: Link, id: StreamId, state: &mut State) -> Self {
        state.entries.insert(id, Entry::default());
        Self(Arc::new(Handle { link, id }))
    }

    /// Its number, which is the same at both ends.
    pub fn id(&self) -> StreamId {
        self.0.id
    }

    /// From now on what is written is cut into [`wire::datagram`]s, which do not wait for each other.
    pub fn carry_datagrams(&self) {
        self.change(|_, entry| entry.partial_datagram = Some(Vec::new()));
    }

    /// Agrees to the request.
    pub fn grant(&self) {
        self.answer(Ok(Version::NEWEST));
    }

    /// Turns the request down.
    pub fn deny(&self, denial: Denial) {
        self.answer(Err(denial));
        self.finish();
    }

    /// Answers the request. Only the first answer counts.
    pub fn answer(&self, answer: Answer) {
        self.change(|streams, _| streams.send_head(self.id(), codec::encode(&answer).into()));
    }

    /// Waits for the relay to agree, and returns the newest protocol version that it knows.
    pub async fn granted(&self) -> Result<Version, TunnelError> {
        poll_fn(|cx| self.poll_answer(cx, Half::Reader)).await
    }

    /// The same, but bytes that overtake the answer count as agreeing.
    pub fn poll_granted(&self, cx: &mut Context<'_>) -> Poll<Result<(), TunnelError>> {
        let is_overtaken = {
            let streams = &self.0.link.0.state.lock().mux.streams;
            streams.head(self.id()).is_none() && streams.has_arrivals(self.id())
        };
        if is_overtaken {
            return Poll::Ready(Ok(()));
        }
        self.poll_answer(cx, Half::Reader).map_ok(drop)
    }

    fn poll_answer(&self, cx: &mut Context<'_>, half: Half) -> Poll<Result<Version, TunnelError>> {
        let head = ready!(self.wait(half, cx, |streams, _| match streams.head(self.id()) {
            Some(head) => Some(Ok(head.clone())),
            None =>
                (streams.end_code(self.id()) == Some(CANCELLED)).then_some(Err(LinkError::Reset)),
        }))?;
        let answer = codec::decode::<Answer>(&head, wire::MAX_MESSAGE_BYTES);
        Poll::Ready(Ok(answer.map_err(|_| TunnelError::NotARelay)??))
    }

    /// Waits until more should be written, and says how much.
    pub fn poll_room(&self, cx: &mut Context<'_>) -> Poll<Result<usize, LinkError>> {
        let id = self.id();
        let has_ended = self.0.link.0.state.lock().ended;
        if let Some(error) = has_ended {
            return Poll::Ready(Err(error));
        }
        self.wait(Half::Writer, cx, |streams, _| match streams.outgoing(id)?.state {
            SendState::Open => Some(streams.room(id)).filter(|&room| room > 0).map(Ok),
            _ => Some(Err(LinkError::Reset)),
        })
    }

    /// Waits until the peer has ended its own direction, and returns why this one takes no more.
    pub fn poll_refusal(&self, cx: &mut Context<'_>) -> Poll<TunnelError> {
        if let Err(error) = ready!(self.poll_answer(cx, Half::Writer)) {
            return Poll::Ready(error);
        }
        let ended = self.wait(Half::Writer, cx, |streams, _| streams.end_code(self.id()).map(Ok));
        ended.map(|ended| ended.map_or_else(Into::into, |_| LinkError::Reset.into()))
    }

    /// Queues bytes, whether or not there is room.
    pub fn write(&self, bytes: Bytes) {
        self.change(|streams, entry| self.queue(bytes, streams, entry));
    }

    /// The same for a stream of bytes that answer nothing. They bring no report of what has been read.
    pub fn write_unprompted(&self, bytes: Bytes) {
        self.change(|streams, _| streams.write_unprompted(self.id(), bytes));
    }

    /// The same for the control stream, and bytes that may wait while the link [is frugal](Link::is_frugal).
    pub fn write_unhurried(&self, bytes: Bytes) {
        debug_assert_eq!(self.id(), Self::CONTROL);
        self.change(|streams, _| streams.write_unhurried(bytes));
    }

    /// Queues as many of the bytes as there is room for, and returns how many. Writers on other threads may
    /// have taken the room that [`Self::poll_room`] showed, and all together must leave the session's reserve.
    pub fn write_some(&self, mut bytes: Bytes) -> usize {
        self.change(|streams, entry| {
            bytes.truncate(streams.room(self.id()));
            self.queue(bytes.clone(), streams, entry);
        });
        bytes.len()
    }

    fn queue(&self, bytes: Bytes, streams: &mut Streams, entry: &mut Entry) {
        let Some(partial) = &mut entry.partial_datagram else {
            return streams.write(self.id(), bytes);
        };
        partial.extend_from_slice(&bytes);
        let mut rest = &partial[..];
        while let Some((_, after)) = wire::split_datagram(rest) {
            let datagram = &rest[..rest.len() - after.len()];
            streams.write_datagram(self.id(), Bytes::copy_from_slice(datagram));
            rest = after;
        }
        *partial = rest.to_vec();
    }

    /// How many of the bytes written have not arrived yet.
    pub fn outstanding(&self) -> u64 {
        let outgoing = self.0.link.0.state.lock().mux.streams.outgoing(self.id());
        outgoing.map_or(0, |outgoing| outgoing.outstanding)
    }

    /// Starts watching this direction. A stream may have only one watch.
    pub fn watch(&self) -> SendWatch {
        self.0.link.0.state.lock().mux.streams.watch(self.id());
        SendWatch { link: self.0.link.clone(), id: self.id() }
    }

    /// Ends this direction after what has been written.
    pub fn finish(&self) {
        self.end(CLEAN);
    }

    /// The same, but the reader gets an error after the last byte.
    pub fn fail(&self) {
        self.end(FAILED);
    }

    fn end(&self, code: u64) {
        self.0.link.with(|state| {
            if state.mux.streams.outgoing(self.id()).is_some_and(|it| it.state == SendState::Open) {
                state.mux.streams.finish(self.id(), code);
                state.finishing.insert(self.id());
            }
        });
    }

    /// Abandons this direction, with whatever has not arrived.
    pub fn reset(&self) {
        self.change(|streams, _| streams.reset(self.id(), CANCELLED));
    }

    /// Waits until the peer has passed on this direction's end, or never will.
    pub fn poll_delivered(&self, cx: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        self.wait(Half::Writer, cx, |streams, _| match streams.outgoing(self.id())?.state {
            SendState::Open | SendState::Finished(_) => None,
            SendState::Delivered => Some(Ok(())),
            SendState::Reset(_) => Some(Err(LinkError::Reset)),
        })
    }

    /// Keeps the stream's place for as long as the peer does, once it has ended and its application has gone.
    ///
    /// It is abandoned if it is [evicted](Link::deserted), or stands still. Time that `is_excused` does not count.
    pub async fn see_off(&self, is_excused: impl Fn() -> bool) {
        let mut progress = None;
        let mut still = Duration::ZERO;
        loop {
            let outgoing = self.0.link.0.state.lock().mux.streams.outgoing(self.id());
            let Some(Outgoing { state: SendState::Finished(code), written, taken, .. }) = outgoing
            else {
                return;
            };
            if progress.replace(taken) != Some(taken) {
                still = Duration::ZERO;
                self.change(|_, entry| entry.deserted_at = Some(Instant::now()));
            }
            // Once the peer has taken all, only it can see whether its destination reads.
            let longest = if code == FAILED && taken < written {
                Liveness::GIVE_UP_AFTER
            } else {
                Liveness::LONGEST_UPLOAD_PAUSE
            };
            if still > longest {
                return self.reset();
            }
            match timeout(DESERTED_LOOK, poll_fn(|cx| self.poll_delivered(cx))).await {
                Ok(Err(LinkError::Evicted)) => return self.reset(),
                Ok(_) => return,
                Err(_) if is_excused() => {}
                Err(_) => still += DESERTED_LOOK,
            }
        }
    }

    /// Waits until the peer has given the stream up, in either direction.
    pub fn poll_cancelled(&self, cx: &mut Context<'_>) -> Poll<()> {
        let cancelled = self.wait(Half::Writer, cx, |streams, _| {
            let is_stopped = matches!(streams.outgoing(self.id())?.state, SendState::Reset(_));
            (is_stopped || streams.end_code(self.id()) == Some(CANCELLED)).then_some(Ok(()))
        });
        cancelled.map(drop)
    }

    /// Waits until the peer has abandoned its own direction, or the link is over. A change to this direction wakes it too.
    pub fn poll_abandoned(&self, cx: &mut Context<'_>) -> Poll<()> {
        let abandoned = self.wait(Half::Writer, cx, |streams, _| {
            (streams.end_code(self.id()) == Some(CANCELLED)).then_some(Ok(()))
        });
        abandoned.map(drop)
    }

    /// Whether the peer has abandoned its own direction.
    pub fn is_abandoned(&self) -> bool {
        self.0.link.0.state.lock().mux.streams.end_code(self.id()) == Some(CANCELLED)
    }

    /// The next bytes, or nothing at the end. They fill the window until they are [taken](Self::take).
    pub fn poll_chunk(&self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, LinkError>> {
        self.wait(Half::Reader, cx, |streams, entry| {
            let chunk = match streams.read(self.id()) {
                Read::Data(bytes) => Ok(Some(bytes)),
                Read::End(CLEAN) => Ok(None),
                Read::End(_) => Err(LinkError::Failed),
                Read::Reset(_) => Err(LinkError::Reset),
                Read::Blocked => {
                    entry.waiting_since.get_or_insert_with(Instant::now);
                    return None;
                }
            };
            entry.waiting_since = None;
            Some(chunk)
        })
    }

    /// Whether the peer has ended its direction, cleanly or with an error, even if bytes are unread.
    pub fn has_ended(&self) -> bool {
        matches!(self.0.link.0.state.lock().mux.streams.end_code(self.id()), Some(CLEAN | FAILED))
    }

    /// So many more bytes have been passed on.
    pub fn take(&self, bytes: usize) {
        self.change(|streams, _| streams.take(self.id(), bytes as u64));
    }

    /// So has the end, which the peer is told.
    pub fn take_end(&self) {
        self.change(|streams, _| streams.take_end(self.id()));
    }

    /// Reads and takes the next bytes, or the end. It is safe to cancel.
    pub async fn data(&self) -> Result<Option<Bytes>, LinkError> {
        let chunk = poll_fn(|cx| self.poll_chunk(cx)).await?;
        match &chunk {
            Some(bytes) => self.take(bytes.len()),
            None => self.take_end(),
        }
        Ok(chunk)
    }

    /// Discards the other direction, and tells the peer that nothing more of it will be passed on.
    pub fn stop(&self) {
        self.change(|streams, _| streams.stop(self.id(), FAILED));
    }

    /// The same, and that the destination has acknowledged all that was [taken](Self::take).
    pub fn stop_acknowledged(&self) {
        self.change(|streams, _| streams.stop(self.id(), SATISFIED));
    }

    /// Has [`Link::take_discarded`] count up to `most` of what has arrived and is not taken, or still arrives.
    pub fn count_discarded(&self, most: ByteCount) {
        self.change(|streams, _| streams.count_discarded(self.id(), most.0));
    }

    /// Cancelled once the peer takes no more, or the stream has failed or been dropped, or the link is over.
    pub fn gone(&self) -> CancellationToken {
        self.0.link.0.state.lock().entries.entry(self.id()).or_default().gone.clone()
    }

    fn change(&self, change: impl FnOnce(&mut Streams, &mut Entry)) {
        self.0.link.with(|state| {
            change(&mut state.mux.streams, state.entries.entry(self.id()).or_default())
        });
    }

    /// Waits until `look` finds something. It may still do so after the link has ended.
    fn wait<T>(
        &self,
        half: Half,
        cx: &mut Context<'_>,
        look: impl FnOnce(&mut Streams, &mut Entry) -> Option<Result<T, LinkError>>,
    ) -> Poll<Result<T, LinkError>> {
        let State { mux, entries, ended, .. } = &mut *self.0.link.0.state.lock();
        let entry = entries.entry(self.id()).or_default();
        if entry.is_evicted {
            return Poll::Ready(Err(LinkError::Evicted));
        }
        if let Some(found) = look(&mut mux.streams, entry).or(ended.map(Err)) {
            return Poll::Ready(found);
        }
        let waker = match half {
            Half::Reader => &mut entry.reader,
            Half::Writer => &mut entry.writer,
        };
        *waker = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.link.with(|state| {
            state.entries.remove(&self.id).inspect(|entry| entry.gone.cancel());
            state.mux.streams.release(self.id, CANCELLED);
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;
    use tollgate_session::wire::Request;

    use super::*;
    use crate::link::Side;

    #[tokio::test(start_paused = true)]
    async fn the_time_that_an_upload_took_is_not_silence() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (link, driver) = Link::on(near);
        let (accepted, mut streams) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(driver);
        tokio::spawn(Link::serve(far, move |stream, _| drop(accepted.send(stream))));
        let upload = poll_fn(|cx| link.poll_open(&Request::Ledger, cx)).await.unwrap();
        let far_end = streams.recv().await.unwrap();
        assert!(upload.data().now_or_never().is_none());
        sleep(Duration::from_secs(65)).await;
        assert_eq!(link.half_closed(), []);

        let ended_at = Instant::now();
        upload.finish();
        assert_eq!(far_end.data().await, Ok(None));
        far_end.take_end();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(link.half_closed(), [(ended_at, upload.id())]);
    }

    #[tokio::test]
    async fn writers_that_all_saw_the_same_room_leave_some_for_a_request() {
        let (link, _driver) = Link::new(Side::Client);
        let open =
            || poll_fn(|cx| link.poll_open(&Request::Ledger, cx)).now_or_never().unwrap().unwrap();
        let room = |stream: &RawStream| poll_fn(|cx| stream.poll_room(cx)).now_or_never();
        let uploads = [(); 30].map(|()| open());
        for _ in 0..2 {
            for upload in &uploads {
                upload.write_some(vec![0; 16 << 10].into());
            }
        }
        assert!(room(&open()).is_some());
    }
}
