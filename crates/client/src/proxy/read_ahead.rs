//! Lets a stop see whether an application has closed, when its close is queued behind an upload that is held up.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, ReadBuf};
use tokio_util::io::poll_read_buf;

/// An application's socket, and what has been read from it early.
pub(super) struct ReadAhead<A> {
    pub application: A,
    ahead: BytesMut,
    /// How the socket ended, after those bytes.
    end: Option<Result<(), io::ErrorKind>>,
}

/// What lies behind the bytes that were read ahead.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Behind {
    Nothing,
    End,
    /// More than the limit.
    More,
}

impl<A: AsyncRead + Unpin> ReadAhead<A> {
    pub fn new(already_read: &[u8], application: A) -> Self {
        Self { application, ahead: already_read.into(), end: None }
    }

    /// Reads all that is waiting, until it holds `limit` bytes.
    pub fn look(&mut self, cx: &mut Context<'_>, limit: usize) -> Behind {
        while self.end.is_none() && self.ahead.len() <= limit {
            self.ahead.reserve(64 << 10);
            match poll_read_buf(Pin::new(&mut self.application), cx, &mut self.ahead) {
                Poll::Pending => return Behind::Nothing,
                Poll::Ready(Ok(0)) => self.end = Some(Ok(())),
                Poll::Ready(Ok(_)) => {}
                Poll::Ready(Err(error)) => self.end = Some(Err(error.kind())),
            }
        }
        match self.end {
            Some(Ok(())) => Behind::End,
            Some(Err(_)) => Behind::Nothing,
            None => Behind::More,
        }
    }
}

impl<A: AsyncRead + Unpin> AsyncRead for ReadAhead<A> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.ahead.is_empty() {
            let size = self.ahead.len().min(buffer.remaining());
            buffer.put_slice(&self.ahead[..size]);
            self.ahead.advance(size);
        } else if let Some(end) = self.end {
            end?;
        } else {
            ready!(Pin::new(&mut self.application).poll_read(cx, buffer))?;
        }
        Poll::Ready(Ok(()))
    }
}
