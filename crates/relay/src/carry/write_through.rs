//! Keeps a queue from forming inside TLS.
//!
//! TLS goes on taking writes while its socket is full. Whatever it holds has left the scheduler's
//! hands, stands before every pong, and is sent as fast as TCP dares however full the link is.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A stream that takes no write until it has passed the last one on.
pub(super) struct WriteThrough<T>(pub T);

impl<T: AsyncRead + Unpin> AsyncRead for WriteThrough<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for WriteThrough<T> {
    tollgate_transport::write_through_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.0).poll_write_vectored(cx, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};

    use super::*;

    #[tokio::test]
    async fn while_the_socket_is_full_one_write_waits_behind_it_and_no_more() {
        let (socket, mut peer) = tokio::io::duplex(100);
        let mut stream = WriteThrough(BufWriter::with_capacity(10_000, socket));
        let mut taken = 0;
        while let Some(written) = stream.write(&[0; 100]).now_or_never() {
            taken += written.unwrap();
        }
        assert_eq!(taken, 200);
        peer.read_exact(&mut [0; 100]).await.unwrap();
        assert_eq!(stream.write(&[0; 100]).await.unwrap(), 100);
    }
}
