//! Drives a [`Sequence`] over one TLS connection after another.
//!
//! The client opens each leg with a [`Resume`]. The relay answers a leg that
//! continues a session with one byte, which says whether it has been taken, and then with 8 for
//! how much it has received, if the client [asked](Resume::ASK).

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};

use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Sleep, sleep};
use tollgate_protocol::{Digest, codec};
use tollgate_session::{Expected, Flight, Resume, Sequence};

use crate::io::Transport;
use crate::upload_turns::UploadTurns;

/// The relay's answer to a leg that it takes.
const ACCEPTED: u8 = 1;
/// Its answer to one for a session that it does not have, or cannot continue.
pub const REFUSED: u8 = 0;

/// A byte stream that waits for another leg when its own breaks.
pub struct Resumable {
    sequence: Sequence,
    leg: Option<Take<Box<dyn Transport>>>,
    number: u32,
    role: Role,
    /// To be written on the leg before the stream.
    preamble: Vec<u8>,
    /// What has come of the relay's answer to the leg, until that is whole.
    answer: Option<Vec<u8>>,
    /// When an empty frame is sent, unless another has been by then.
    acknowledgement: Option<Pin<Box<Sleep>>>,
    offers: mpsc::Receiver<Offer>,
    signals: Arc<Signals>,
}

enum Role {
    Client { ticket: Digest },
    Relay,
}

/// A new leg, and at the relay what the client said on it.
type Offer = (Box<dyn Transport>, Option<Resume>);

/// Steers a [`Resumable`] that HTTP/2 has taken over. Clones share it.
#[derive(Clone, Debug)]
pub struct Legs {
    offers: mpsc::Sender<Offer>,
    signals: Arc<Signals>,
}

#[derive(Debug, Default)]
struct Signals {
    capacity: AtomicU64,
    /// When a leg breaks, the stream waits for another. Otherwise it fails.
    waits: AtomicBool,
    is_final: AtomicBool,
    is_broken: AtomicBool,
    has_heard: AtomicBool,
    flight: Mutex<(u32, Flight)>,
    uploads: Mutex<UploadTurns>,
    changed: Notify,
}

impl Legs {
    /// From now on, a broken leg is waited out.
    pub fn wait_for_legs(&self) {
        self.signals.waits.store(true, Relaxed);
    }

    /// Lets the buffer of unacknowledged bytes grow to this size.
    pub fn raise_capacity(&self, bytes: u64) {
        self.signals.capacity.fetch_max(bytes, Relaxed);
    }

    /// Tells the peer, with whatever is written next, not to wait for another leg.
    pub fn finish(&self) {
        self.signals.is_final.store(true, Relaxed);
    }

    /// Moves the stream to a new leg. The relay gives what the client said on it.
    pub fn offer(&self, leg: impl Transport, resume: Option<Resume>) {
        // If legs come faster than they can be taken, this one is dropped, and its sender sees that.
        if self.offers.try_send((Box::new(leg), resume)).is_ok() {
            self.signals.is_broken.store(false, Relaxed);
        }
    }

    /// Whether the leg has broken, and no other has taken its place.
    pub fn is_broken(&self) -> bool {
        self.signals.is_broken.load(Relaxed)
    }

    /// Whether any of the peer's stream has been read since the last call.
    pub fn take_heard(&self) -> bool {
        self.signals.has_heard.swap(false, Relaxed)
    }

    /// The number of the leg that is in use, and how much of a relay's stream is on its way.
    pub fn flight(&self) -> (u32, Flight) {
        *self.signals.flight.lock()
    }

    /// What a client's streams ask before they send.
    pub(crate) fn uploads(&self) -> MutexGuard<'_, UploadTurns> {
        self.signals.uploads.lock()
    }

    /// Waits until a leg breaks or is replaced. It is for one caller only.
    pub async fn changed(&self) {
        self.signals.changed.notified().await;
    }
}

impl Resumable {
    /// The client's end, on the first leg of a session.
    pub fn client(leg: impl Transport, ticket: Digest) -> (Self, Legs) {
        let (mut stream, legs) = Self::new(leg, Role::Client { ticket });
        legs.raise_capacity(Sequence::MOST_CAPACITY);
        stream.preamble = codec::encode(&stream.sequence.start_leg(ticket, 0));
        (stream, legs)
    }

    /// The relay's end, on a leg from which the client's preamble has been read.
    pub fn relay(leg: impl Transport) -> (Self, Legs) {
        Self::new(leg, Role::Relay)
    }

    /// Reads what a client says first on each leg.
    pub async fn read_preamble(leg: &mut impl Transport) -> Option<Resume> {
        let mut preamble = [0; Resume::BYTES];
        leg.read_exact(&mut preamble).await.ok()?;
        codec::decode(&preamble, Resume::BYTES).ok()
    }

    fn new(leg: impl Transport, role: Role) -> (Self, Legs) {
        let (sender, offers) = mpsc::channel(2);
        let legs = Legs { offers: sender, signals: Arc::default() };
        legs.raise_capacity(Sequence::LEAST_CAPACITY);
        let leg: Box<dyn Transport> = Box::new(leg);
        let stream = Self {
            sequence: Sequence::new(Sequence::LEAST_CAPACITY),
            leg: Some(leg.take(0)),
            number: 0,
            role,
            preamble: Vec::new(),
            answer: None,
            acknowledgement: None,
            offers,
            signals: legs.signals.clone(),
        };
        (stream, legs)
    }

    fn take_offers(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(Some((mut leg, resume))) = self.offers.poll_recv(cx) {
            match (&self.role, resume) {
                (&Role::Client { ticket }, _) => {
                    self.number += 1;
                    self.preamble = codec::encode(&self.sequence.start_leg(ticket, self.number));
                    self.answer = Some(Vec::new());
                }
                (Role::Relay, Some(resume))
                    if resume.leg > self.number && self.sequence.accept_leg(&resume) =>
                {
                    self.number = resume.leg;
                    self.preamble = vec![ACCEPTED];
                    if resume.resends_from == Resume::ASK {
                        self.preamble.extend(self.sequence.received().to_le_bytes());
                    }
                }
                (Role::Relay, _) => {
                    let _ = Pin::new(&mut leg).poll_write(cx, &[REFUSED]);
                    let _ = Pin::new(&mut leg).poll_flush(cx);
                    continue;
                }
            }
            self.set_leg(Some(leg.take(0)));
            // The caller polls one direction, and the other is still waiting on the old leg.
            cx.waker().wake_by_ref();
        }
    }

    fn set_leg(&mut self, leg: Option<Take<Box<dyn Transport>>>) {
        self.signals.is_broken.store(leg.is_none(), Relaxed);
        self.signals.changed.notify_one();
        self.leg = leg;
    }

    /// Turns the leg's failure into a wait for the next, if there may be one.
    fn wait_out_failure<T>(&mut self, polled: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        let is_over = self.sequence.is_peer_final() || self.signals.is_final.load(Relaxed);
        if matches!(polled, Poll::Ready(Err(_))) && self.signals.waits.load(Relaxed) && !is_over {
            self.set_leg(None);
            return Poll::Pending;
        }
        polled
    }

    /// The same for a write or a flush, of which uploads learn whether it has to wait.
    fn note_fullness(&mut self, polled: Poll<io::Result<()>>) -> Poll<io::Result<()>> {
        let polled = self.wait_out_failure(polled);
        if let Role::Client { .. } = self.role {
            // Until the relay says where to go on, frames only pile up here. They are taken all the
            // same, since HTTP/2 may not read that answer while a write waits.
            self.signals.uploads.lock().is_leg_full =
                polled.is_pending() || self.sequence.awaits_position();
        }
        polled
    }

    /// Hands the leg all that it has not taken yet.
    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(leg) = &mut self.leg else { return Poll::Pending };
        loop {
            let unsent =
                if self.preamble.is_empty() { self.sequence.unsent() } else { &self.preamble };
            if unsent.is_empty() {
                return Poll::Ready(Ok(()));
            }
            match ready!(Pin::new(leg.get_mut()).poll_write(cx, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                taken if self.preamble.is_empty() => self.sequence.handle_sent(taken),
                taken => drop(self.preamble.drain(..taken)),
            }
        }
    }

    fn poll_send_and_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        self.leg.as_mut().map_or(Poll::Pending, |leg| Pin::new(leg.get_mut()).poll_flush(cx))
    }

    /// Sends an empty frame when it is due. HTTP/2 flushes after each read that has to wait.
    fn poll_acknowledgement(&mut self, cx: &mut Context<'_>) {
        if !self.sequence.is_acknowledgement_owed() {
            self.acknowledgement = None;
            return;
        }
        let delay = || Box::pin(sleep(Sequence::ACKNOWLEDGEMENT_DELAY));
        if self.acknowledgement.get_or_insert_with(delay).as_mut().poll(cx).is_ready() {
            self.write_frame(&[]);
        }
    }

    fn write_frame(&mut self, payload: &[IoSlice<'_>]) -> usize {
        self.acknowledgement = None;
        let length = self.sequence.write(payload);
        self.publish_flight();
        length
    }

    fn publish_flight(&self) {
        let flight = self.sequence.flight();
        match self.role {
            Role::Relay => *self.signals.flight.lock() = (self.number, flight),
            Role::Client { .. } => self.signals.uploads.lock().handle_flight(self.number, flight),
        }
    }

    /// Reads payload into `buffer`, and says whether the relay has taken this leg.
    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<bool>> {
        let Some(leg) = &mut self.leg else { return Poll::Pending };
        while let Some(answer) = &mut self.answer {
            let mut byte = [0];
            ready!(poll_some(leg, cx, &mut ReadBuf::new(&mut byte), 1))?;
            answer.extend(byte);
            if answer[0] != ACCEPTED {
                return Poll::Ready(Ok(false));
            }
            if let Ok(position) = answer[1..].try_into() {
                if !self.sequence.handle_position(u64::from_le_bytes(position)) {
                    return Poll::Ready(Ok(false));
                }
                // There is now something to send.
                cx.waker().wake_by_ref();
            }
            if !self.sequence.awaits_position() {
                self.answer = None;
            }
        }
        loop {
            match self.sequence.expected() {
                Expected::Payload(most) => {
                    self.sequence.handle_payload(ready!(poll_some(leg, cx, buffer, most))?);
                    self.signals.has_heard.store(true, Relaxed);
                    return Poll::Ready(Ok(true));
                }
                Expected::Framing(most) => {
                    let mut space = [0; 256];
                    let mut framing = ReadBuf::new(&mut space);
                    ready!(poll_some(leg, cx, &mut framing, most as u64))?;
                    self.sequence.handle_framing(framing.filled());
                }
            }
        }
    }
}

/// Reads at least one byte, and at most `most`.
fn poll_some(
    leg: &mut Take<Box<dyn Transport>>,
    cx: &mut Context<'_>,
    buffer: &mut ReadBuf<'_>,
    most: u64,
) -> Poll<io::Result<usize>> {
    leg.set_limit(most);
    ready!(Pin::new(&mut *leg).poll_read(cx, buffer))?;
    match most - leg.limit() {
        0 => Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
        read => Poll::Ready(Ok(read as usize)),
    }
}

impl AsyncRead for Resumable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if buffer.remaining() == 0 {
            return Poll::Ready(Ok(()));
        }
        self.take_offers(cx);
        let received = self.poll_receive(cx, buffer);
        self.publish_flight();
        if ready!(self.wait_out_failure(received))? {
            return Poll::Ready(Ok(()));
        }
        Poll::Ready(Err(io::Error::other("the relay no longer has this session")))
    }
}

impl AsyncWrite for Resumable {
    crate::write_through_vectored!();

    /// Takes no frame until the leg has taken the last, so that no queue forms here.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.take_offers(cx);
        let sent = self.poll_send(cx);
        ready!(self.note_fullness(sent))?;
        let capacity = self.signals.capacity.load(Relaxed);
        self.sequence.set_capacity(capacity);
        if self.signals.is_final.load(Relaxed) {
            self.sequence.finish();
        }
        Poll::Ready(Ok(self.write_frame(slices)))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.take_offers(cx);
        self.poll_acknowledgement(cx);
        let flushed = self.poll_send_and_flush(cx);
        self.note_fullness(flushed)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.signals.is_final.swap(true, Relaxed) {
            self.sequence.finish();
            self.sequence.write(&[]);
        }
        if self.leg.is_some() {
            ready!(self.poll_send(cx))?;
        }
        let leg = self.leg.as_mut();
        leg.map_or(Poll::Ready(Ok(())), |leg| Pin::new(leg.get_mut()).poll_shutdown(cx))
    }
}

impl Drop for Resumable {
    /// Says goodbye if that takes no waiting, so that the peer does not keep the session in vain.
    fn drop(&mut self) {
        self.sequence.finish();
        self.sequence.write(&[]);
        let _ = self.poll_send_and_flush(&mut Context::from_waker(Waker::noop()));
        self.signals.uploads.lock().close();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncWriteExt, duplex};
    use tollgate_protocol::ByteCount;

    use super::*;

    /// Writes as a stream and HTTP/2 would, until it has to wait or has written 4 MiB.
    async fn upload(stream: &mut Resumable, legs: &Legs) -> usize {
        const FRAME: usize = 64 << 10;
        let mut sent = 0;
        loop {
            stream.flush().await.unwrap();
            legs.uploads().handle_written();
            let turn = legs.uploads().poll_turn(1, FRAME, &Context::from_waker(Waker::noop()));
            match turn {
                Poll::Ready(size) if sent < 4 << 20 => {
                    legs.uploads().handle_sent(ByteCount(size as u64));
                    stream.write_all(&vec![0; size]).await.unwrap();
                    sent += size;
                }
                _ => return sent,
            }
        }
    }

    #[tokio::test]
    async fn uploads_wait_until_the_relay_has_said_where_a_new_leg_goes_on() {
        let (old, _old_far) = duplex(16 << 20);
        let (mut stream, legs) = Resumable::client(old, Digest::of("ticket", &0u8));
        stream.write_all(&[0; 32 << 10]).await.unwrap();
        let (new, mut relay) = duplex(16 << 20);
        legs.offer(new, None);
        assert_eq!(upload(&mut stream, &legs).await, 128 << 10);

        relay.write_u8(ACCEPTED).await.unwrap();
        relay.write_u64_le(0).await.unwrap();
        assert!(tokio::task::unconstrained(stream.read_u8()).now_or_never().is_none());
        assert_eq!(upload(&mut stream, &legs).await, 4 << 20);
    }
}
