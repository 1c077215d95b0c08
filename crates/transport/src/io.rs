//! Small helpers for byte streams and HTTP/2 streams.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use borsh::BorshDeserialize;
use bytes::Bytes;
use h2::{RecvStream, SendStream};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tollgate_session::wire::Deframer;

use crate::error::TunnelError;

/// A reliable byte stream that a tunnel can run over, or that a relay can carry.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Transport for T {}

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
