//! Small helpers for byte streams and streams of messages.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use smallvec::SmallVec;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tollgate_session::wire::{self, Deframer};

use crate::error::TunnelError;
use crate::link::RawStream;

/// A reliable byte stream that a tunnel can run over, or that a relay can carry.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Transport for T {}

/// The sending half of a stream of messages, for a writer that cannot wait. The stream alone would queue
/// without limit for a peer that asks for answers and takes none.
#[derive(Debug)]
pub struct MessageSender(RawStream);

impl MessageSender {
    /// Several times the receipts for all that a client can have buffered when its connection breaks.
    const MAX_QUEUED: u64 = 512 << 10;

    /// Writes to this stream.
    pub fn new(stream: RawStream) -> Self {
        Self(stream)
    }

    /// Queues a message. It fails only if too much is waiting: a broken stream is for its reader to report.
    pub fn send(&mut self, message: &impl BorshSerialize) -> Result<(), TunnelError> {
        if self.0.outstanding() > Self::MAX_QUEUED {
            return Err(TunnelError::Broken("the relay takes no messages".into()));
        }
        self.0.write(wire::frame(message));
        Ok(())
    }
}

/// The next message of a stream, for a reader that need not hold the sender back. It is safe to cancel.
pub async fn next_message<T: BorshDeserializeBounded>(
    messages: &mut Deframer<T>,
    from: &RawStream,
) -> Result<T, TunnelError> {
    loop {
        if let Some(message) = messages.pop()? {
            return Ok(message);
        }
        messages.push(&from.data().await?.ok_or(TunnelError::Closed)?);
    }
}

/// The length of a vectored write.
pub fn total_length(slices: &[IoSlice<'_>]) -> usize {
    slices.iter().map(|slice| slice.len()).sum()
}

/// The parts of a vectored write that lie in this range of its bytes. None is empty.
pub fn subslices<'a>(
    slices: impl IntoIterator<Item = &'a [u8]>,
    mut range: Range<usize>,
) -> SmallVec<[IoSlice<'a>; 6]> {
    let mut parts = SmallVec::new();
    for slice in slices {
        let part = &slice[range.start.min(slice.len())..range.end.min(slice.len())];
        if !part.is_empty() {
            parts.push(IoSlice::new(part));
        }
        range = range.start.saturating_sub(slice.len())..range.end.saturating_sub(slice.len());
    }
    parts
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
