//! An application's socket, watched while hyper is not reading it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio_util::sync::CancellationToken;
use tollgate_runtime::net::TcpStream;

use super::deadlock::DeadlockTimer;

/// hyper does not read between the end of a request and the end of its answer, but it writes or flushes
/// whenever it is polled. So each of those reads ahead.
pub(super) struct HttpSocket {
    stream: BufReader<TcpStream>,
    /// Cancelled once the application has finished sending.
    pub ended: CancellationToken,
    deadlock: DeadlockTimer,
}

impl HttpSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream: BufReader::with_capacity(16 << 10, stream),
            ended: CancellationToken::new(),
            deadlock: DeadlockTimer::default(),
        }
    }

    /// The socket, and what has been read ahead from it.
    pub fn into_parts(self) -> (TcpStream, Vec<u8>) {
        let ahead = self.stream.buffer().to_vec();
        (self.stream.into_inner(), ahead)
    }

    /// Whether the application has sent more than has been read.
    fn look_ahead(&mut self, cx: &mut Context<'_>) -> io::Result<bool> {
        let Poll::Ready(ahead) = Pin::new(&mut self.stream).poll_fill_buf(cx)? else {
            return Ok(false);
        };
        if ahead.is_empty() {
            self.ended.cancel();
        }
        Ok(!ahead.is_empty())
    }
}

impl AsyncRead for HttpSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.deadlock.stop();
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for HttpSocket {
    tollgate_transport::write_through_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        if written.is_pending() && self.look_ahead(cx)? {
            self.deadlock.run(cx)?;
        } else {
            self.deadlock.stop();
        }
        written
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.look_ahead(cx)?;
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
