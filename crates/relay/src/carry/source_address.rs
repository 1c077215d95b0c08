//! Ends an exit's connections and UDP flows when the address that they were made from is gone.
//!
//! Users resume their sessions at a relay's new address, but its old connections are dead, and the
//! kernel says so only after a timeout that each write starts again. Behind NAT the site resets them.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// The local addresses that connections have been made from. Clones share them.
#[derive(Clone, Debug, Default)]
pub(super) struct SourceAddresses(Arc<Mutex<BTreeMap<IpAddr, CancellationToken>>>);

/// Resolves once a source address is gone.
pub(super) type Gone = Pin<Box<WaitForCancellationFutureOwned>>;

/// A stream whose reads fail once its source address is gone.
pub(super) struct Tied<S> {
    stream: S,
    gone: Gone,
}

impl SourceAddresses {
    const CHECK_EVERY: Duration = Duration::from_secs(5);

    /// Ties a new stream to its source, which is watched with `is_gone` from now on.
    pub fn tie<S>(&self, stream: S, source: IpAddr, is_gone: fn(IpAddr) -> bool) -> Tied<S> {
        Tied { stream, gone: self.until_gone(source, is_gone) }
    }

    pub fn until_gone(&self, source: IpAddr, is_gone: fn(IpAddr) -> bool) -> Gone {
        let mut sources = self.0.lock();
        let gone = sources.entry(source).or_insert_with(|| {
            tokio::spawn(Self::watch(Arc::downgrade(&self.0), source, is_gone));
            CancellationToken::new()
        });
        // A token of its own, so that streams share no lock.
        Box::pin(gone.child_token().cancelled_owned())
    }

    async fn watch(
        sources: Weak<Mutex<BTreeMap<IpAddr, CancellationToken>>>,
        source: IpAddr,
        is_gone: fn(IpAddr) -> bool,
    ) {
        while sources.strong_count() > 0 && !is_gone(source) {
            tokio::time::sleep(Self::CHECK_EVERY).await;
        }
        if let Some(gone) = sources.upgrade().and_then(|sources| sources.lock().remove(&source)) {
            gone.cancel();
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Tied<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Poll::Ready(read) = Pin::new(&mut self.stream).poll_read(cx, buffer) {
            return Poll::Ready(read);
        }
        ready!(self.gone.as_mut().poll(cx));
        Poll::Ready(Err(io::ErrorKind::AddrNotAvailable.into()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Tied<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;

    #[tokio::test]
    async fn only_the_streams_whose_address_is_gone_are_ended() {
        let has_lost_address = |address: IpAddr| !address.is_loopback();
        let [kept, lost] = [[127, 0, 0, 1], [192, 0, 2, 1]].map(IpAddr::from);
        let sources = SourceAddresses::default();
        let (near, _far) = duplex(1);
        let mut alive = sources.tie(near, kept, has_lost_address);
        let (near, _far) = duplex(1);
        let mut dead = sources.tie(near, lost, has_lost_address);
        assert!(dead.read_u8().await.is_err());
        assert!(alive.read_u8().now_or_never().is_none());
    }
}
