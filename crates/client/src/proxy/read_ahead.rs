//! Lets a stop see whether an application has closed, when its close is queued behind an upload that is held up, or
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

use super::upload::MOST_DURING_STOP;
use crate::tasks::Tasks;

/// An application's socket, and what has been read from it early.
pub(super) struct ReadAhead<A> {
    pub application: A,
    ahead: BytesMut,
    has_given_bytes: bool,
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
        Self { application, ahead: already_read.into(), has_given_bytes: false, end: None }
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
        let filled = buffer.filled().len();
        if !self.ahead.is_empty() {
            let size = self.ahead.len().min(buffer.remaining());
            buffer.put_slice(&self.ahead[..size]);
            self.ahead.advance(size);
        } else if let Some(end) = self.end {
            end?;
        } else {
            ready!(Pin::new(&mut self.application).poll_read(cx, buffer))?;
        }
        self.has_given_bytes |= buffer.filled().len() > filled;
        Poll::Ready(Ok(()))
    }
}

/// An application's socket while its connection opens. The dial and a stop can both read it.
pub(super) struct Waiting<A>(Mutex<ReadAhead<A>>);

impl<A: AsyncRead + Unpin> Waiting<A> {
    pub fn new(already_read: &[u8], application: A) -> Self {
        Self(Mutex::new(ReadAhead::new(already_read, application)))
    }

    /// Runs the dial. If that fails or is cut during a stop, and the application has written and closed, the stop
    /// counts its upload as cut.
    pub async fn during<T, E>(
        &self,
        tasks: &Tasks,
        dial: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut dial = pin!(dial);
        let mut stop_begins = pin!(tasks.draining.cancelled().fuse());
        let mut unconfirmed = None;
        let dialled = poll_fn(|cx| {
            if stop_begins.is_terminated() || stop_begins.as_mut().poll(cx).is_ready() {
                let mut reader = self.0.lock();
                let has_closed = reader.look(cx, MOST_DURING_STOP) == Behind::End;
                if has_closed && (reader.has_given_bytes || !reader.ahead.is_empty()) {
                    unconfirmed.get_or_insert_with(|| tasks.unconfirmed_upload());
                }
            }
            dial.as_mut().poll(cx)
        });
        let dialled = dialled.await;
        if let Some(upload) = unconfirmed.filter(|_| dialled.is_err()) {
            upload.give_up();
        }
        dialled
    }

    /// What the dial has left unread. A socket reports a reset only once, so one that was found is an error here.
    pub fn into_unread(self) -> io::Result<Vec<u8>> {
        let reader = self.0.into_inner();
        reader.end.transpose()?;
        Ok(reader.ahead.into())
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
