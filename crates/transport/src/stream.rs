//! One proxied connection, as the client's application sees it.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use h2::SendStream;
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio_util::sync::CancellationToken;
use tollgate_protocol::ByteCount;
use tollgate_session::{ClientSession, Target};

use crate::error::TunnelError;
use crate::inbox::Inbox;
use crate::io::poll_drained;
use crate::tunnel::Tunnel;

/// A metered byte stream through a relay. It keeps its tunnel open.
///
/// Bytes are paid for when they are read or [consumed](AsyncBufRead::consume). So a reader that
/// uses [`AsyncBufRead`] can check them, or hand them on, before it owes anything.
#[derive(Debug)]
pub struct Stream {
    tunnel: Tunnel,
    send: SendStream<Bytes>,
    inbox: Arc<Mutex<Inbox>>,
    unread: Bytes,
    taken: u64,
    shut: bool,
}

impl Tunnel {
    /// Opens a stream, and waits until the relay has reached the destination.
    pub async fn open(&self, target: &Target) -> Result<Stream, TunnelError> {
        let mut stream = self.open_early(target).await?;
        stream.connected().await?;
        Ok(stream)
    }

    /// Opens a stream a round trip sooner. If the relay says no, the first read fails.
    pub async fn open_early(&self, target: &Target) -> Result<Stream, TunnelError> {
        self.report(ClientSession::handle_request);
        let (answer, send) =
            self.connection().stream(target).await.map_err(|error| self.explain(error))?;
        let id = send.stream_id().as_u32();
        self.connection().arrivals.lock().open(id);
        let inbox = self.connection().inboxes.lock().open(id, answer);
        Ok(Stream {
            tunnel: self.clone(),
            send,
            inbox,
            unread: Bytes::new(),
            taken: 0,
            shut: false,
        })
    }
}

impl Stream {
    /// The HTTP/2 stream's number, which the relay's log shows too.
    pub fn id(&self) -> u32 {
        self.send.stream_id().as_u32()
    }

    /// Waits until the relay has reached the destination.
    pub async fn connected(&mut self) -> Result<(), TunnelError> {
        poll_fn(|cx| self.inbox.lock().poll_open(cx)).await.map_err(|error| self.fail(error))
    }

    /// Cancelled once the destination, the tunnel or this stream is gone. Reads would show that only after
    /// the rest of the download.
    pub fn gone(&self) -> CancellationToken {
        self.inbox.lock().gone.clone()
    }

    /// Makes sure that nothing unconsumed is ever paid for, as it may be when a stream is just dropped.
    pub fn refuse_rest(&self) {
        self.tunnel.connection().arrivals.lock().close(self.id());
    }

    /// A stream that its relay has ended was not cancelled.
    fn fail(&self, error: TunnelError) -> TunnelError {
        self.refuse_rest();
        if matches!(error, TunnelError::Broken(_)) { self.tunnel.explain(error) } else { error }
    }
}

impl AsyncBufRead for Stream {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        while this.unread.is_empty() {
            let chunk = ready!(this.inbox.lock().poll_chunk(cx));
            let Some(chunk) = chunk.map_err(|error| this.fail(error))? else {
                this.refuse_rest();
                this.tunnel.report(ClientSession::handle_end);
                break;
            };
            this.unread = chunk;
        }
        Poll::Ready(Ok(&this.unread))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        if bytes > 0 {
            self.unread.advance(bytes);
            self.taken += bytes as u64;
            let id = self.send.stream_id().as_u32();
            self.tunnel
                .report(|session, now| session.handle_taken(id, ByteCount(bytes as u64), now));
        }
    }
}

crate::impl_read_buffered!(Stream);

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(poll_drained(&mut self.send, cx)).map_err(|error| self.tunnel.explain(error))?;
        let turn = self.tunnel.connection().legs.uploads().poll_turn(self.id(), bytes.len(), cx);
        let mut size = ready!(turn);
        // Counted first, or the relay's acknowledgement could overtake the count.
        self.tunnel.report(|session, now| {
            size = session.handle_write(ByteCount(size as u64), now).0 as usize;
        });
        self.tunnel.connection().legs.uploads().handle_sent(ByteCount(size as u64));
        let bytes = Bytes::copy_from_slice(&bytes[..size]);
        self.send.send_data(bytes, false).map_err(|error| self.tunnel.explain(error))?;
        Poll::Ready(Ok(size))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.shut, true) {
            // It fails only if the stream is already over, and the reader learns how that ended.
            let _ = self.send.send_data(Bytes::new(), true);
            self.tunnel.report(ClientSession::handle_shutdown);
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.tunnel.connection().legs.uploads().forget(self.id());
        self.tunnel.connection().inboxes.lock().close(self.id());
        self.tunnel.report(|session, now| {
            let arrivals = &self.tunnel.connection().arrivals;
            if arrivals.lock().cancel(self.id(), self.taken, session.most_paid_when_cancelled()) {
                session.handle_cancel(now);
            } else {
                session.handle_end(now);
            }
        });
    }
}
