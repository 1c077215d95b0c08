//! One proxied connection, as the client's application sees it.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use h2::client::ResponseFuture;
use h2::{RecvStream, SendStream};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tollgate_protocol::ByteCount;
use tollgate_session::ClientSession;

use crate::wire::Deframer;
use crate::{Link, Tunnel, TunnelError};

/// A metered byte stream through a relay. It keeps its tunnel open.
///
/// Bytes are paid for when they are read or [consumed](AsyncBufRead::consume). So a reader that
/// uses [`AsyncBufRead`] can check them, or hand them on, before it owes anything.
#[derive(Debug)]
pub struct Stream {
    tunnel: Tunnel,
    send: SendStream<Bytes>,
    receive: Receive,
    unread: Bytes,
    shut: bool,
}

#[derive(Debug)]
enum Receive {
    Asked(ResponseFuture),
    Open(RecvStream),
    Failed(TunnelError),
}

impl Stream {
    const LARGEST_WRITE: usize = 64 << 10;

    pub(crate) fn new(tunnel: Tunnel, answer: ResponseFuture, send: SendStream<Bytes>) -> Self {
        Self { tunnel, send, receive: Receive::Asked(answer), unread: Bytes::new(), shut: false }
    }

    /// Waits until the relay has reached the destination.
    pub async fn connected(&mut self) -> Result<(), TunnelError> {
        poll_fn(|cx| self.poll_open(cx).map_ok(drop)).await
    }

    fn poll_open(&mut self, cx: &mut Context<'_>) -> Poll<Result<&mut RecvStream, TunnelError>> {
        if let Receive::Asked(answer) = &mut self.receive {
            let answer = ready!(Pin::new(answer).poll(cx)).map_err(|it| self.tunnel.explain(it));
            self.receive =
                answer.and_then(Link::granted).map_or_else(Receive::Failed, Receive::Open);
        }
        match &mut self.receive {
            Receive::Asked(_) => Poll::Pending,
            Receive::Open(body) => Poll::Ready(Ok(body)),
            Receive::Failed(error) => Poll::Ready(Err(error.clone())),
        }
    }
}

impl AsyncBufRead for Stream {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        while this.unread.is_empty() {
            let body = ready!(this.poll_open(cx))?;
            let Some(chunk) = ready!(body.poll_data(cx)) else {
                this.tunnel.report(ClientSession::handle_end);
                break;
            };
            let released = chunk.and_then(|chunk| {
                body.flow_control().release_capacity(chunk.len()).map(|()| chunk)
            });
            this.unread = released.map_err(|error| this.tunnel.explain(error))?;
        }
        Poll::Ready(Ok(&this.unread))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        if bytes > 0 {
            self.unread.advance(bytes);
            let id = self.send.stream_id().as_u32();
            self.tunnel
                .report(|session, now| session.handle_taken(id, ByteCount(bytes as u64), now));
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        poll_read_buffered(self, cx, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(poll_drained(&mut self.send, cx)).map_err(|error| self.tunnel.explain(error))?;
        let bytes = Bytes::copy_from_slice(&bytes[..bytes.len().min(Self::LARGEST_WRITE)]);
        let size = bytes.len();
        // Counted first, or the relay's acknowledgement could overtake the count.
        self.tunnel.report(|session, now| session.handle_sent(ByteCount(size as u64), now));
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
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.tunnel.report(ClientSession::handle_end);
    }
}

/// The next message of a stream, for a reader that need not hold the sender back. It is safe to cancel.
pub async fn next_message<T: BorshDeserialize>(
    messages: &mut Deframer<T>,
    from: &mut RecvStream,
) -> Result<T, TunnelError> {
    loop {
        if let Some(message) = messages.pop()? {
            return Ok(message);
        }
        let chunk = from.data().await.ok_or(TunnelError::Closed)??;
        from.flow_control().release_capacity(chunk.len())?;
        messages.push(&chunk);
    }
}

/// Reads by way of a buffer, so that whatever [`AsyncBufRead::consume`] counts is counted here too.
pub fn poll_read_buffered(
    mut reader: Pin<&mut impl AsyncBufRead>,
    cx: &mut Context<'_>,
    buffer: &mut ReadBuf<'_>,
) -> Poll<io::Result<()>> {
    let unread = ready!(reader.as_mut().poll_fill_buf(cx))?;
    let size = unread.len().min(buffer.remaining());
    buffer.put_slice(&unread[..size]);
    reader.consume(size);
    Poll::Ready(Ok(()))
}

/// Waits until most of what was written to a stream has left, and the peer will take more.
///
/// It reserves a single byte, so that idle streams do not tie up the connection's window.
pub fn poll_drained(
    stream: &mut SendStream<Bytes>,
    cx: &mut Context<'_>,
) -> Poll<Result<(), h2::Error>> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        ready!(stream.poll_capacity(cx)).unwrap_or(Err(h2::Reason::STREAM_CLOSED.into()))?;
    }
    Poll::Ready(Ok(()))
}
