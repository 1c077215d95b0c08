//! Keeps an upload that comes in very small frames from ending its session.
//!
//! h2 closes a connection on which about 8,000 small frames wait unread, whatever its windows allow. An
//! application that writes a few bytes at a time to a slow site sends that many. So streams take their
//! frames from h2 at once, and h2 reads only so much before they get the chance.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use h2::RecvStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// What a stream has taken from h2 and not yet used. It still counts against the stream's window.
#[derive(Default)]
pub(super) struct UploadQueue {
    chunks: VecDeque<Bytes>,
    /// The small frames that came after those, joined.
    tail: BytesMut,
    end: Option<Result<(), io::ErrorKind>>,
}

impl UploadQueue {
    /// h2 counts frames under this size.
    const SMALL: usize = 256;

    /// Takes all that has come.
    pub fn fill(&mut self, from: &mut RecvStream, cx: &mut Context<'_>) {
        while self.end.is_none()
            && let Poll::Ready(frame) = from.poll_data(cx)
        {
            match frame {
                Some(Ok(chunk)) if chunk.len() < Self::SMALL => self.tail.extend_from_slice(&chunk),
                Some(Ok(chunk)) => {
                    self.close_tail();
                    self.chunks.push_back(chunk);
                }
                Some(Err(_)) => self.end = Some(Err(io::ErrorKind::Other)),
                None => self.end = Some(Ok(())),
            }
        }
    }

    /// The next chunk, or nothing at the end. It is [`Self::fill`] that arranges for a wake-up.
    pub fn pop(&mut self) -> Poll<io::Result<Option<Bytes>>> {
        if self.chunks.is_empty() {
            self.close_tail();
        }
        match (self.chunks.pop_front(), self.end) {
            (Some(chunk), _) => Poll::Ready(Ok(Some(chunk))),
            (None, Some(end)) => Poll::Ready(end.map(|()| None).map_err(Into::into)),
            (None, None) => Poll::Pending,
        }
    }

    fn close_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push_back(std::mem::take(&mut self.tail).freeze());
        }
    }
}

/// A connection whose reader has to yield now and then. h2 would read until nothing is left.
pub(super) struct Yielding<T> {
    stream: T,
    /// What may be read before the next yield.
    left: usize,
}

impl<T> Yielding<T> {
    /// A frame of 1 byte takes 10, and the streams run at least once in any two turns.
    const BYTES: usize = 24 << 10;

    pub fn new(stream: T) -> Self {
        Self { stream, left: Self::BYTES }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Yielding<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let left = std::mem::replace(&mut self.left, Self::BYTES);
        if left == 0 {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.left = left.saturating_sub(buffer.filled().len() - filled);
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Yielding<T> {
    tollgate_transport::write_through_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
