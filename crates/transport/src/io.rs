//! Small helpers for byte streams and HTTP/2 streams.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use h2::{RecvStream, SendStream};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tollgate_session::wire::{self, Deframer};

use crate::error::TunnelError;

/// A reliable byte stream that a tunnel can run over, or that a relay can carry.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Transport for T {}

/// The sending half of a stream of messages, for a writer that cannot wait. HTTP/2 alone would queue
/// without limit for a peer that asks for answers and takes none.
#[derive(Debug)]
pub struct MessageSender {
    stream: SendStream<Bytes>,
    /// What has been sent since the peer last had room.
    queued: usize,
}

impl MessageSender {
    /// Connection window that other streams can never take, so that messages always get through.
    const RESERVE: usize = 16 << 10;
    /// Several times the receipts for all that a client can have buffered when its connection breaks.
    const MAX_QUEUED: usize = 512 << 10;

    /// Takes a stream over.
    pub fn new(mut stream: SendStream<Bytes>) -> Self {
        stream.reserve_capacity(Self::RESERVE);
        Self { stream, queued: 0 }
    }

    /// Queues a message. It fails only if too much is waiting: a broken stream is for its reader to report.
    pub fn send(&mut self, message: &impl BorshSerialize) -> Result<(), TunnelError> {
        let frame = wire::frame(message);
        if self.stream.capacity() >= frame.len().min(Self::RESERVE) {
            self.queued = 0;
        }
        self.queued += frame.len();
        if self.queued > Self::MAX_QUEUED {
            return Err(TunnelError::Broken("the relay takes no messages".into()));
        }
        let _ = self.stream.send_data(frame, false);
        self.stream.reserve_capacity(Self::RESERVE);
        Ok(())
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

/// Implements `AsyncRead` for an `AsyncBufRead`, with [`poll_read_buffered`].
#[macro_export]
macro_rules! impl_read_buffered {
    ($reader:ty) => {
        impl tokio::io::AsyncRead for $reader {
            fn poll_read(
                self: std::pin::Pin<&mut Self>,
                cx: &mut std::task::Context<'_>,
                buffer: &mut tokio::io::ReadBuf<'_>,
            ) -> std::task::Poll<std::io::Result<()>> {
                $crate::poll_read_buffered(self, cx, buffer)
            }
        }
    };
}

/// Supplies `poll_write` and `is_write_vectored` to an `AsyncWrite` that has `poll_write_vectored`.
#[macro_export]
macro_rules! write_through_vectored {
    () => {
        fn poll_write(
            self: std::pin::Pin<&mut Self>,
            cx: &mut std::task::Context<'_>,
            bytes: &[u8],
        ) -> std::task::Poll<std::io::Result<usize>> {
            self.poll_write_vectored(cx, &[std::io::IoSlice::new(bytes)])
        }

        fn is_write_vectored(&self) -> bool {
            true
        }
    };
}
