//! One proxied connection, as the client's application sees it.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio_util::sync::CancellationToken;
use tollgate_protocol::ByteCount;
use tollgate_session::{ClientSession, Target};

use crate::error::TunnelError;
use crate::link::{LinkError, RawStream, SendWatch};
use crate::tunnel::Tunnel;

/// A metered byte stream through a relay. It keeps its tunnel open.
///
/// Bytes are paid for when they are read or [consumed](AsyncBufRead::consume). So a reader that
/// uses [`AsyncBufRead`] can check them, or hand them on, before it owes anything.
#[derive(Debug)]
pub struct Stream {
    tunnel: Tunnel,
    raw: RawStream,
    unread: Bytes,
    is_granted: bool,
    /// Nothing more of it is to be paid for.
    is_refused: AtomicBool,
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
        let raw = self.connection().stream(target).await.map_err(|error| self.explain(error))?;
        let is_refused = false.into();
        Ok(Stream {
            tunnel: self.clone(),
            raw,
            unread: Bytes::new(),
            is_granted: false,
            is_refused,
        })
    }
}

impl Stream {
    /// The stream's number, which the relay's log shows too.
    pub fn id(&self) -> u32 {
        self.raw.id()
    }

    /// Waits until the relay has reached the destination.
    pub async fn connected(&mut self) -> Result<(), TunnelError> {
        poll_fn(|cx| self.poll_granted(cx)).await
    }

    fn poll_granted(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), TunnelError>> {
        if !self.is_granted {
            ready!(self.raw.poll_granted(cx)).map_err(|error| self.fail(error))?;
            self.is_granted = true;
            self.tunnel.report(ClientSession::handle_granted);
        }
        Poll::Ready(Ok(()))
    }

    /// Cancelled once the destination, the tunnel or this stream is gone. Reads would show that only after
    /// the rest of the download.
    pub fn gone(&self) -> CancellationToken {
        self.raw.gone()
    }

    /// See [`RawStream::watch`].
    pub fn watch(&self) -> SendWatch {
        self.raw.watch()
    }

    /// Makes sure that nothing unconsumed is ever paid for, as it may be when a stream is just dropped.
    pub fn refuse_rest(&self) {
        self.is_refused.store(true, Relaxed);
    }

    /// Ends the upload with an error, which its destination gets after the last byte. It outlasts this handle.
    pub fn fail_upload(&self) {
        self.raw.fail();
    }

    /// See [`RawStream::see_off`]. A lack of credit is not the destination's pause.
    pub async fn see_off(&self) {
        self.raw.see_off(|| self.tunnel.status().credit_blocked).await;
    }

    /// Gives the download up, as dropping the stream would, and leaves the upload open.
    pub fn cancel_download(&mut self) {
        self.report_end();
        self.refuse_rest();
        self.unread.clear();
        self.raw.stop();
    }

    fn report_end(&self) {
        self.tunnel.report(|session, now| {
            if self.is_refused.load(Relaxed) {
                session.handle_end(now);
            } else {
                self.raw.count_discarded(session.most_paid_when_cancelled());
                session.handle_cancel(now);
            }
        });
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
            ready!(this.poll_granted(cx))?;
            let chunk = ready!(this.raw.poll_chunk(cx));
            let Some(chunk) = chunk.map_err(|error| this.fail(error.into()))? else {
                this.raw.take_end();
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
            self.raw.take(bytes);
            let id = self.id();
            self.tunnel
                .report(|session, now| session.handle_taken(id, ByteCount(bytes as u64), now));
        }
    }
}

crate::impl_read_buffered!(Stream);

impl AsyncWrite for Stream {
    /// Once the destination takes no more, this waits for the download's end, so that an answer is not
    /// cut short by the error. [`Self::gone`] says so at once.
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let room = match ready!(self.raw.poll_room(cx)) {
            Ok(room) => room,
            Err(LinkError::Reset) => {
                let error = ready!(self.raw.poll_refusal(cx));
                return Poll::Ready(Err(self.tunnel.explain(error).into()));
            }
            Err(error) => return Poll::Ready(Err(self.tunnel.explain(error).into())),
        };
        let bytes = &bytes[..room.min(bytes.len())];
        let chunk = Bytes::copy_from_slice(bytes);
        let mut written = None;
        // Counted under the session's lock, or the relay's acknowledgement could overtake the count.
        self.tunnel.report(|session, now| {
            let taken = *written.insert(self.raw.write_some(chunk));
            session.handle_write(ByteCount(taken as u64), now);
        });
        match written {
            None => Poll::Ready(Err(self.tunnel.explain(TunnelError::Closed).into())),
            Some(0) if !bytes.is_empty() => {
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            Some(written) => Poll::Ready(Ok(written)),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.raw.finish();
        self.tunnel.report(ClientSession::handle_request);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.report_end();
    }
}
