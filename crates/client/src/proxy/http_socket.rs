//! An application's socket, watched while hyper is not reading it.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;
use tollgate_runtime::net::TcpStream;

use super::deadlock::{DeadlockTimer, taken_by};

/// hyper does not read between the end of a request and the end of its answer, but it writes or flushes
/// whenever it is polled. So each of those reads ahead.
pub(super) struct HttpSocket {
    stream: TcpStream,
    ahead: Vec<u8>,
    pub ends: Arc<Ends>,
    deadlock: DeadlockTimer,
}

/// What a socket and its requests tell each other.
#[derive(Default)]
pub(super) struct Ends {
    /// Cancelled once the application has finished sending.
    pub application: CancellationToken,
    /// Cancelled once the newest request's site has gone. There is none before the first is reached.
    pub site: Mutex<Option<CancellationToken>>,
    /// hyper may have more to write. It flushes only once it has written all that it holds.
    pub is_unflushed: AtomicBool,
}

impl HttpSocket {
    const MOST_AHEAD: usize = 16 << 10;

    pub fn new(stream: TcpStream) -> Self {
        Self { stream, ahead: Vec::new(), ends: Arc::default(), deadlock: DeadlockTimer::default() }
    }

    /// The socket, and what has been read ahead from it.
    pub fn into_parts(self) -> (TcpStream, Vec<u8>) {
        (self.stream, self.ahead)
    }

    /// Whether the application has sent so much more than has been read that its write may be blocked.
    fn look_ahead(&mut self, cx: &mut Context<'_>) -> io::Result<bool> {
        while self.ahead.len() < Self::MOST_AHEAD {
            let mut space = [MaybeUninit::uninit(); Self::MOST_AHEAD];
            let mut more = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.stream).poll_read(cx, &mut more)?.is_pending() {
                return Ok(false);
            }
            if more.filled().is_empty() {
                self.ends.application.cancel();
                return Ok(false);
            }
            self.ahead.extend_from_slice(more.filled());
        }
        Ok(true)
    }
}

impl AsyncRead for HttpSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.deadlock.stop();
        if self.ahead.is_empty() {
            return Pin::new(&mut self.stream).poll_read(cx, buffer);
        }
        let size = self.ahead.len().min(buffer.remaining());
        buffer.put_slice(self.ahead.drain(..size).as_slice());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HttpSocket {
    tollgate_transport::write_through_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.ends.is_unflushed.store(true, Relaxed);
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        if written.is_pending() && self.look_ahead(cx)? {
            let Self { stream, deadlock, ends, .. } = &mut *self;
            let is_site_gone =
                ends.site.lock().as_ref().is_none_or(CancellationToken::is_cancelled);
            deadlock.run(cx, is_site_gone, || taken_by(stream))?;
        } else {
            self.deadlock.stop();
        }
        written
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.ends.is_unflushed.store(false, Relaxed);
        self.look_ahead(cx)?;
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
