//! One proxied connection, and what it tells its path about the relay.

use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::time::{Instant, sleep};
use tollgate_protocol::{ByteCount, RelayId};
use tollgate_session::Liveness;
use tollgate_session::paths::{ConnectionEvent, Stall, Stopwatch, Transfer};
use tollgate_transport::link::SendWatch;
use tollgate_transport::{Stream, Target, TunnelError};
use tracing::{Span, debug};

use crate::path::{Route, Slot};
use crate::proxy::framing::is_hello;

/// A byte stream to a destination, through one relay or two.
///
/// Bytes are paid for when they are read or [consumed](AsyncBufRead::consume). A caller that can
/// tell good data from bad should check it before consuming it, and [reject](Self::reject) the bad.
pub struct Connection {
    stream: Stream,
    slot: Slot,
    phase: Phase,
    /// A UDP flow goes at its application's pace and may never be answered, so it says nothing of its path.
    is_udp: bool,
    opened: Instant,
    stopwatch: Stopwatch,
    is_download_cancelled: bool,
    /// Its application has gone.
    is_deserted: bool,
    span: Span,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Unused,
    Asked,
    Answered,
}

impl Connection {
    /// The relays that it goes through, nearest first.
    pub fn relays(&self) -> Vec<RelayId> {
        self.slot.route.relays()
    }

    /// A handle that goes on telling which relays those are.
    pub fn route(&self) -> Route {
        self.slot.route.clone()
    }

    /// Reports that the data is wrong. Nothing unconsumed is paid for, the path's other connections
    /// end too, and the exit is not used again for a day.
    pub fn reject(self) {
        self.stream.refuse_rest();
        self.slot.reject();
    }

    /// Asks for a stream, without waiting for the answer.
    pub(crate) async fn open(slot: Slot, target: &Target) -> Result<Self, TunnelError> {
        let stream = slot.tunnel.open_early(target).await?;
        debug!(session = ?slot.path(), exit = %format_args!("{:.8}", slot.tunnel.relay()), stream = stream.id(), "opened");
        let stopwatch = Stopwatch::default();
        let is_udp = matches!(target, Target::Datagrams { .. });
        let phase = if is_udp { Phase::Answered } else { Phase::Unused };
        Ok(Self {
            stream,
            slot,
            phase,
            is_udp,
            opened: Instant::now(),
            stopwatch,
            is_download_cancelled: false,
            is_deserted: false,
            span: Span::current(),
        })
    }

    pub(crate) async fn connected(&mut self) -> Result<(), TunnelError> {
        self.stream.connected().await
    }

    /// See [`Stream::watch`].
    pub(crate) fn watch(&self) -> SendWatch {
        self.stream.watch()
    }

    /// Whether its site or its tunnel is [gone](Stream::gone). Once the download is cancelled, a write says so at once.
    pub(crate) fn is_gone(&self) -> bool {
        !self.is_download_cancelled && self.stream.gone().is_cancelled()
    }

    /// See [`Stream::fail_upload`].
    pub(crate) fn fail_upload(&mut self) {
        self.is_deserted = true;
        self.stream.fail_upload();
    }

    /// Ends the connection. One whose upload was [failed](Self::fail_upload) keeps its place on its path for as long
    /// as its exit keeps one.
    pub(crate) async fn close(mut self, is_abandoned: bool) {
        if is_abandoned {
            self.slot.fail(Stall::Abandoned, self.opened);
        }
        if !self.is_deserted {
            return;
        }
        // An exit that is busy sending tells of a slow site's progress only when it is asked.
        let ask = async {
            loop {
                sleep(Liveness::GIVE_UP_AFTER / 3).await;
                _ = self.slot.tunnel.ping().await;
            }
        };
        tokio::select! {
            biased;
            () = self.stream.see_off() => {}
            () = ask => {}
        }
    }

    /// See [`Stream::cancel_download`].
    pub(crate) fn cancel_download(&mut self) {
        self.is_download_cancelled = true;
        self.stream.cancel_download();
    }

    /// Ends the connection, and counts that against its path.
    pub(crate) fn fail(mut self, stall: Stall) {
        if stall == Stall::Garbled {
            self.stream.refuse_rest();
        }
        self.slot.fail(stall, self.opened);
    }

    pub(crate) fn slot(&self) -> &Slot {
        &self.slot
    }

    fn record(&self, transfer: Option<Transfer>) {
        if let Some(transfer) = transfer.filter(|_| !self.is_udp) {
            self.slot.report(ConnectionEvent::Timed(transfer));
        }
    }
}

impl AsyncBufRead for Connection {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let Self { stream, stopwatch, slot, .. } = self.get_mut();
        let filled = Pin::new(stream).poll_fill_buf(cx);
        match &filled {
            Poll::Pending => stopwatch.handle_wait(Instant::now()),
            Poll::Ready(Err(_)) => slot.is_success = false,
            Poll::Ready(Ok(_)) => {}
        }
        filled
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        if bytes == 0 {
            return;
        }
        Pin::new(&mut self.stream).consume(bytes);
        if self.phase != Phase::Answered {
            self.phase = Phase::Answered;
            self.slot.is_success = true;
            self.slot.report(ConnectionEvent::Answered);
        }
        let bytes = bytes as u64;
        self.slot.taken += ByteCount(bytes);
        let received = ByteCount(self.slot.received.fetch_add(bytes, Relaxed) + bytes);
        let transfer = self.stopwatch.handle_data(ByteCount(bytes), Instant::now(), received);
        self.record(transfer);
    }
}

tollgate_transport::impl_read_buffered!(Connection);

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.phase == Phase::Unused {
            self.phase = Phase::Asked;
            self.slot.report(ConnectionEvent::Asked { is_handshake: is_hello(bytes) });
        }
        let received = ByteCount(self.slot.received.load(Relaxed));
        let transfer = self.stopwatch.handle_write(Instant::now(), received);
        self.record(transfer);
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        debug!(parent: &self.span, received = self.slot.taken.0, lasted = ?self.opened.elapsed(), "closed");
        let transfer = self.stopwatch.finish();
        self.record(transfer);
    }
}
