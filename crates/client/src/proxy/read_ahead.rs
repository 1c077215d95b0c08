//! Sees whether an application has closed, when its close is queued behind an upload that is held up, or
//! whose connection is still opening.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use futures::FutureExt;
use futures::future::FusedFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio_util::io::poll_read_buf;

use super::framing::is_only_a_hello;
use super::upload::{MOST_DURING_STOP, SMALLEST_UPLOAD};
use crate::tasks::Tasks;

/// An application's socket, and what has been read from it early.
pub(super) struct ReadAhead<A> {
    pub application: A,
    ahead: BytesMut,
    given_bytes: usize,
    /// How the socket ended, after those bytes. It reports an error only once.
    end: Option<Result<(), io::ErrorKind>>,
}

/// What lies behind the bytes that were read ahead.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Behind {
    Nothing,
    /// A close or a reset.
    End,
    /// More than the limit.
    More,
}

impl<A: AsyncRead + Unpin> ReadAhead<A> {
    pub fn new(already_read: &[u8], application: A) -> Self {
        Self { application, ahead: already_read.into(), given_bytes: 0, end: None }
    }

    /// Reads all that is waiting, until it holds `limit` bytes.
    pub fn look(&mut self, cx: &mut Context<'_>, limit: usize) -> Behind {
        while self.end.is_none() && self.ahead.len() <= limit {
            self.ahead.reserve(self.ahead.len().clamp(2 << 10, 64 << 10));
            match poll_read_buf(Pin::new(&mut self.application), cx, &mut self.ahead) {
                Poll::Pending => return Behind::Nothing,
                Poll::Ready(Ok(0)) => self.end = Some(Ok(())),
                Poll::Ready(Ok(_)) => {}
                Poll::Ready(Err(error)) => self.end = Some(Err(error.kind())),
            }
        }
        if self.end.is_some() { Behind::End } else { Behind::More }
    }
}

impl ReadAhead<()> {
    /// Goes on with the socket that these bytes came from.
    pub fn then<A>(self, application: A) -> ReadAhead<A> {
        ReadAhead { application, ahead: self.ahead, given_bytes: 0, end: self.end }
    }
}

impl<A: AsyncRead + Unpin> AsyncRead for ReadAhead<A> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled = buffer.filled().len();
        if !self.ahead.is_empty() {
            let size = self.ahead.len().min(buffer.remaining());
            buffer.put_slice(&self.ahead[..size]);
            self.ahead.advance(size);
        } else if let Some(end) = self.end {
            end?;
        } else {
            let read = ready!(Pin::new(&mut self.application).poll_read(cx, buffer));
            read.inspect_err(|error| self.end = Some(Err(error.kind())))?;
        }
        self.given_bytes = self.given_bytes.saturating_add(buffer.filled().len() - filled);
        Poll::Ready(Ok(()))
    }
}

/// An application's socket while its connection opens. The dial and a stop can both read it.
pub(super) struct Waiting<A>(Mutex<ReadAhead<A>>);

impl<A: AsyncRead + Unpin> Waiting<A> {
    pub fn new(already_read: &[u8], application: A) -> Self {
        Self(Mutex::new(ReadAhead::new(already_read, application)))
    }

    /// Runs the dial. If that fails or is cut, and the application has written and may have closed, its upload is
    /// counted as cut. A TLS hello is no upload.
    pub async fn during<T, E>(
        &self,
        tasks: &Tasks,
        dial: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut dial = pin!(dial);
        let mut stop_begins = pin!(tasks.draining.cancelled().fuse());
        let mut unconfirmed = None;
        let mut hello_bytes = 0;
        let dialled = poll_fn(|cx| {
            let is_stopping =
                stop_begins.is_terminated() || stop_begins.as_mut().poll(cx).is_ready();
            let mut reader = self.0.lock();
            let behind = reader
                .look(cx, if is_stopping { MOST_DURING_STOP } else { SMALLEST_UPLOAD as usize });
            if reader.given_bytes == 0 && is_only_a_hello(&reader.ahead) {
                hello_bytes = reader.ahead.len();
            }
            let may_have_closed = behind == Behind::End || behind == Behind::More && !is_stopping;
            if may_have_closed && reader.given_bytes + reader.ahead.len() > hello_bytes {
                unconfirmed.get_or_insert_with(|| tasks.unconfirmed_upload());
            } else {
                unconfirmed = None;
            }
            drop(reader);
            dial.as_mut().poll(cx)
        });
        let dialled = dialled.await;
        if let Some(upload) = unconfirmed.filter(|_| dialled.is_err()) {
            upload.give_up();
        }
        dialled
    }

    /// What the dial has read and not sent, then what it has left unread, and how the socket ended if it has.
    pub fn into_unread(self, unsent: &[u8]) -> ReadAhead<()> {
        let ReadAhead { ahead, end, .. } = self.0.into_inner();
        let ahead = BytesMut::from(&[unsent, &ahead].concat()[..]);
        ReadAhead { application: (), ahead, given_bytes: 0, end }
    }
}

impl<A: AsyncRead + Unpin> AsyncRead for &Waiting<A> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(cx, buffer)
    }
}
