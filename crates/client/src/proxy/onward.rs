//! The side of a pipe that leads to the site.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncWrite, BufReader};

use super::upload::{Upload, Watch};
use crate::connection::Connection;
use crate::direct::Site;
use crate::tasks::Tasks;

const DIRECT_BUFFER: usize = 16 << 10;

pub(super) enum Onward {
    Exit(Box<Connection>),
    Direct(BufReader<Site>),
}

impl From<Connection> for Onward {
    fn from(connection: Connection) -> Self {
        Self::Exit(Box::new(connection))
    }
}

impl From<Site> for Onward {
    fn from(site: Site) -> Self {
        Self::Direct(BufReader::with_capacity(DIRECT_BUFFER, site))
    }
}

impl Onward {
    /// Has a stop wait for what is uploaded.
    pub fn linger(&self, tasks: &Tasks) -> Upload {
        let watch = match self {
            Self::Exit(connection) => {
                Watch::Exit { tunnel: connection.slot().tunnel.clone(), stream: connection.watch() }
            }
            Self::Direct(site) => Watch::Direct(site.get_ref().watch()),
        };
        Upload::new(watch, tasks.clone())
    }

    /// See [`Site::watch_idle`]. An exit does that itself.
    pub fn watch_idle(&self, cx: &mut Context<'_>) {
        if let Self::Direct(site) = self {
            site.get_ref().watch_idle(cx);
        }
    }

    /// Whether a write that is waiting will fail.
    pub fn is_gone(&self) -> bool {
        matches!(self, Self::Exit(connection) if connection.is_gone())
    }

    /// Waits until dropping it would lose none of the upload. Unless that has ended cleanly, the site then gets a reset.
    pub fn poll_delivered(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        match self {
            Self::Exit(connection) => {
                connection.fail_upload();
                Poll::Ready(())
            }
            Self::Direct(site) => site.get_ref().poll_delivered(cx).map(drop),
        }
    }

    pub fn cancel_download(&mut self) {
        match self {
            Self::Exit(connection) => connection.cancel_download(),
            Self::Direct(site) => site.get_ref().desert(),
        }
    }

    /// An exit discards a cancelled download itself, so that nobody pays for it.
    pub fn poll_discard(&mut self, cx: &mut Context<'_>) -> Poll<u64> {
        let Self::Direct(site) = self else { return Poll::Ready(0) };
        let bytes = ready!(Pin::new(&mut *site).poll_fill_buf(cx)).map_or(0, <[u8]>::len);
        Pin::new(site).consume(bytes);
        Poll::Ready(bytes as u64)
    }

    /// How much of the upload a bypassed site has.
    pub fn acknowledged(&self) -> Option<u64> {
        match self {
            Self::Exit(_) => None,
            Self::Direct(site) => Some(site.get_ref().watch().outgoing().taken),
        }
    }
}

impl AsyncBufRead for Onward {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        match self.get_mut() {
            Self::Exit(connection) => Pin::new(connection).poll_fill_buf(cx),
            Self::Direct(site) => Pin::new(site).poll_fill_buf(cx),
        }
    }

    fn consume(self: Pin<&mut Self>, bytes: usize) {
        match self.get_mut() {
            Self::Exit(connection) => Pin::new(connection).consume(bytes),
            Self::Direct(site) => Pin::new(site).consume(bytes),
        }
    }
}

tollgate_transport::impl_read_buffered!(Onward);

impl AsyncWrite for Onward {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            // A tunnel's download has its own end, whatever has become of the upload.
            Self::Exit(connection) => Pin::new(connection)
                .poll_write(cx, bytes)
                .map_err(|error| io::Error::new(io::ErrorKind::BrokenPipe, error)),
            Self::Direct(site) => Pin::new(site).poll_write(cx, bytes),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Exit(connection) => Pin::new(connection).poll_shutdown(cx),
            Self::Direct(site) => Pin::new(site).poll_shutdown(cx),
        }
    }
}
