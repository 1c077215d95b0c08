//! Ends an exit's connections to sites when the address that they were made from is gone.
//!
//! Users resume their sessions at a relay's new address, but its old connections are dead, and the
//! kernel says so only after a timeout that each write starts again. Behind NAT the site resets them.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// The local addresses that connections have been made from.
#[derive(Debug, Default)]
pub(super) struct SourceAddresses(Mutex<BTreeMap<IpAddr, CancellationToken>>);

/// A stream whose reads fail once its source address is gone.
pub(super) struct Tied<S> {
    stream: S,
    gone: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl SourceAddresses {
    /// Ties a new stream to its source. A source not seen before is the sign to check the others.
    pub fn tie<S>(&self, stream: S, source: IpAddr, is_gone: impl Fn(IpAddr) -> bool) -> Tied<S> {
        let mut sources = self.0.lock();
        if !sources.contains_key(&source) {
            for (_, gone) in sources.extract_if(.., |address, _| is_gone(*address)) {
                gone.cancel();
            }
        }
        // A token of its own, so that streams share no lock.
        let gone = sources.entry(source).or_default().child_token();
        Tied { stream, gone: Box::pin(gone.cancelled_owned()) }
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

    #[test]
    fn a_new_source_ends_only_the_streams_whose_address_is_gone() {
        let [kept, lost, new] = [1, 2, 3].map(|host| IpAddr::from([192, 0, 2, host]));
        let sources = SourceAddresses::default();
        let (near, _far) = duplex(1);
        let mut alive = sources.tie(near, kept, |_| false);
        let (near, _far) = duplex(1);
        let mut dead = sources.tie(near, lost, |_| false);
        assert!(dead.read_u8().now_or_never().is_none());

        sources.tie((), new, |address| address == lost);
        assert!(dead.read_u8().now_or_never().unwrap().is_err());
        assert!(alive.read_u8().now_or_never().is_none());
    }
}
