//! One `CONNECT` stream, copied both ways under the meter.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use http::{Request, Response};
use tokio::io::AsyncWrite;
use tokio::sync::SemaphorePermit;
use tokio::time::timeout;
use tokio_util::io::poll_read_buf;
use tollgate_tunnel::{Denial, Target, Transport, poll_drained, wire};

use super::meter::Flow;
use super::session::{Session, deny};

/// A client may ask for a stream before its channel has been answered for.
const CHANNEL_PATIENCE: Duration = Duration::from_secs(3);
const DIAL_PATIENCE: Duration = Duration::from_secs(15);
/// Larger reads save no more system calls worth having, and fall out of the cache.
const LARGEST_READ: usize = 2 * wire::FRAME_BYTES as usize;

pub(super) async fn serve(
    session: &Session,
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
) {
    let (target, mut place) = (Target::of(&request), None);
    let far = tokio::select! {
        biased;
        far = dial(session, target, &mut place) => far,
        _ = poll_fn(|cx| respond.poll_reset(cx)) => {
            return session.dials.lock().charge(1.0);
        }
    };
    let far = match far {
        Ok(far) => far,
        Err(denial) => {
            session.dials.lock().charge(1.0);
            return deny(&mut respond, denial);
        }
    };
    let Ok(send) = respond.send_response(Response::new(()), false) else { return };
    let (id, receive) = (send.stream_id().as_u32(), request.into_body());
    let (upload, reading, writing) = (Bytes::new(), true, true);
    let order = [Flow::Up, Flow::Down(id)];
    let mut pipe = Pipe { session, id, far, send, receive, upload, reading, writing, order };
    session.meter.streams_changed();
    if poll_fn(|cx| pipe.poll(cx)).await.is_err() {
        pipe.send.send_reset(Reason::CONNECT_ERROR);
    }
    session.meter.with_tab(|tab| tab.handle_end(id));
    session.meter.streams_changed();
}

/// One of the relay's streams is taken only once there is a channel, or guests could hold them all.
async fn dial<'a>(
    session: &'a Session,
    target: Result<Target, Denial>,
    place: &mut Option<SemaphorePermit<'a>>,
) -> Result<Box<dyn Transport>, Denial> {
    let (relay, target) = (&session.relay, target?);
    if relay.status.borrow().rest.is_some() {
        return Err(Denial::Resting);
    }
    let _turn = session.open_dials.acquire().await;
    // Connections that fail carry nothing and so cost nothing, which a port scanner would love.
    if !session.dials.lock().is_open(session.age()) {
        return Err(Denial::Busy);
    }
    let customer = timeout(CHANNEL_PATIENCE, poll_fn(|cx| session.meter.poll_customer(cx))).await;
    let customer = customer.map_err(|_| Denial::Unpaid)?;
    *place = Some(relay.streams.try_acquire().map_err(|_| Denial::Busy)?);
    let far = relay.dial.dial(customer, &target);
    timeout(DIAL_PATIENCE, far).await.map_err(|_| Denial::TimedOut)?
}

struct Pipe<'a> {
    session: &'a Session,
    id: u32,
    far: Box<dyn Transport>,
    send: SendStream<Bytes>,
    receive: RecvStream,
    /// From the client, and not yet passed on.
    upload: Bytes,
    reading: bool,
    writing: bool,
    /// The direction that carried last comes second.
    order: [Flow; 2],
}

impl Pipe<'_> {
    /// Carries one chunk at most. Asking for more in the other direction would put the stream back in
    /// line ahead of those that have not had their turn.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.send.poll_reset(cx).is_ready() {
            return Poll::Ready(Ok(()));
        }
        let [first, second] = self.order;
        for (flow, other) in [(first, second), (second, first)] {
            let carried = match flow {
                // A destination that stops listening may still have an answer on its way.
                Flow::Up if self.writing => self.poll_upload(cx).map(|it| it.unwrap_or(0)),
                Flow::Down(_) if self.reading => self.poll_download(cx)?,
                _ => continue,
            };
            match (carried, flow) {
                (Poll::Pending, _) => {}
                (Poll::Ready(0), Flow::Up) => self.writing = false,
                (Poll::Ready(0), Flow::Down(_)) => self.reading = false,
                (Poll::Ready(bytes), _) => {
                    self.session.meter.carried(flow, bytes, cx);
                    self.session.relay.carried.fetch_add(bytes as u64, Relaxed);
                    self.order = [other, flow];
                    return Poll::Pending;
                }
            }
        }
        if self.reading || self.writing { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    /// Passes a chunk on, and returns its size, or 0 at the end.
    fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let mut far = Pin::new(&mut self.far);
        while self.upload.is_empty() {
            ready!(far.as_mut().poll_flush(cx))?;
            match ready!(self.receive.poll_data(cx)) {
                Some(chunk) => self.upload = chunk.map_err(io::Error::other)?,
                None => return far.poll_shutdown(cx).map_ok(|()| 0),
            }
        }
        let room = ready!(self.session.meter.poll_room(Flow::Up, cx)).min(self.upload.len());
        let bytes = ready!(far.poll_write(cx, &self.upload[..room]))?;
        if bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        self.upload.advance(bytes);
        // It fails only for a stream that has been reset, and the bytes have been carried anyway.
        let _ = self.receive.flow_control().release_capacity(bytes);
        Poll::Ready(Ok(bytes))
    }

    /// Likewise, towards the client.
    fn poll_download(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        ready!(poll_drained(&mut self.send, cx)).map_err(io::Error::other)?;
        let room = ready!(self.session.meter.poll_room(Flow::Down(self.id), cx)).min(LARGEST_READ);
        // The buffer lives only while there is data in it, so an idle stream costs no memory.
        let mut chunk = Vec::with_capacity(room);
        let far = Pin::new(&mut self.far);
        let bytes = ready!(poll_read_buf(far, cx, &mut (&mut chunk).limit(room)))?;
        chunk.shrink_to_fit();
        self.send.send_data(chunk.into(), bytes == 0).map_err(io::Error::other)?;
        Poll::Ready(Ok(bytes))
    }
}
