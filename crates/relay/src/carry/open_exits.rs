//! Ends an exit's connections and UDP flows when new rules forbid their destinations.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::AddressGuard;
use crate::ExitConfig;

/// Where the open streams go.
#[derive(Default)]
pub(super) struct OpenExits(Mutex<Vec<Weak<Destination>>>);

struct Destination {
    host: String,
    /// A UDP flow may move among several.
    addresses: Vec<SocketAddr>,
    is_forbidden: AtomicBool,
    reader: AtomicWaker,
}

/// A stream that fails once its destination is forbidden.
pub(super) struct Revocable<S> {
    stream: S,
    destination: Arc<Destination>,
}

impl OpenExits {
    /// Judges the stream once more, since the guard's rules may have changed during its dial.
    pub fn add<S>(
        &self,
        stream: S,
        host: &str,
        addresses: Vec<SocketAddr>,
        guard: &AddressGuard,
    ) -> Revocable<S> {
        let destination = Arc::new(Destination {
            host: host.to_owned(),
            addresses,
            is_forbidden: AtomicBool::new(false),
            reader: AtomicWaker::new(),
        });
        let mut open = self.0.lock();
        if open.len() == open.capacity() {
            open.retain(|destination| destination.strong_count() > 0);
            // So that the next sweep is as many additions away as this one has kept.
            let kept = open.len();
            open.reserve(kept);
        }
        open.push(Arc::downgrade(&destination));
        destination.judge(&guard.rules());
        Revocable { stream, destination }
    }

    /// Call it after the guard has these rules.
    pub fn enforce(&self, rules: &ExitConfig) {
        let open = self.0.lock().clone();
        open.iter().filter_map(Weak::upgrade).for_each(|destination| destination.judge(rules));
    }
}

impl Destination {
    fn judge(&self, rules: &ExitConfig) {
        if !self.addresses.iter().all(|&address| rules.may_exit(&self.host, address)) {
            self.is_forbidden.store(true, Ordering::Release);
            self.reader.wake();
        }
    }

    fn check(&self) -> io::Result<()> {
        if self.is_forbidden.load(Ordering::Acquire) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Revocable<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.destination.reader.register(cx.waker());
        self.destination.check()?;
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Revocable<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.destination.check()?;
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
