//! One proxied connection, and what it tells its path about the relay.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tollgate_protocol::{Rate, RelayId};
use tollgate_tunnel::{Stream, Target, TunnelError, poll_read_buffered};

use crate::path::Path;
use crate::{Departure, Stall};

/// A byte stream to a destination, through one relay or two.
///
/// Bytes are paid for when they are read or [consumed](AsyncBufRead::consume). A caller that can
/// tell good data from bad should check it before consuming it, and [reject](Self::reject) the bad.
pub struct Connection {
    stream: Stream,
    path: Arc<Path>,
    phase: Phase,
    opened: Instant,
    run: Run,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Unused,
    Unanswered,
    Answered,
    Abandoned,
}

impl Connection {
    /// The relays that it goes through, nearest first.
    pub fn relays(&self) -> Vec<RelayId> {
        self.path.hops().map(|hop| hop.hold.relay()).collect()
    }

    /// Reports that the data is wrong. Nothing unconsumed is paid for, the path's other connections
    /// end too, and the exit is not used again for a day.
    pub fn reject(self) {
        self.path.condemn(self.path.exit().hold.place, Departure::BadData);
    }

    /// Asks for a stream, without waiting for the answer.
    pub(crate) async fn open(path: Arc<Path>, target: &Target) -> Result<Self, TunnelError> {
        let stream = path.tunnel().open_early(target).await?;
        path.traffic.streams.fetch_add(1, Relaxed);
        path.shared().counts.connections.fetch_add(1, Relaxed);
        path.stir();
        let opened = Instant::now();
        Ok(Self { stream, path, phase: Phase::Unused, opened, run: Run::new(opened) })
    }

    pub(crate) async fn connected(&mut self) -> Result<(), TunnelError> {
        self.stream.connected().await
    }

    /// The application hung up while more was coming. A path on which that keeps happening is replaced.
    pub(crate) fn abandon(mut self) {
        self.enter(Phase::Abandoned);
        self.path.let_down(self.opened, Stall::Unwanted);
    }

    pub(crate) fn path(&self) -> &Arc<Path> {
        &self.path
    }

    fn enter(&mut self, phase: Phase) {
        let unanswered = &self.path.traffic.unanswered;
        match (std::mem::replace(&mut self.phase, phase), phase) {
            (Phase::Unanswered, _) => drop(unanswered.fetch_sub(1, Relaxed)),
            (_, Phase::Unanswered) => drop(unanswered.fetch_add(1, Relaxed)),
            _ => {}
        }
    }
}

impl AsyncBufRead for Connection {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        let filled = Pin::new(&mut this.stream).poll_fill_buf(cx);
        if filled.is_pending() {
            this.run.waiting.get_or_insert_with(Instant::now);
        } else if let Some(since) = this.run.waiting.take() {
            this.run.waited_for(since).inspect(|speed| this.path.judge_speed(*speed));
        }
        filled
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        if bytes > 0 && self.phase != Phase::Answered {
            self.enter(Phase::Answered);
        }
        self.run.bytes += bytes as u64;
        self.path.traffic.received.fetch_add(bytes as u64, Relaxed);
        Pin::new(&mut self.stream).consume(bytes);
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        poll_read_buffered(self, cx, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.phase == Phase::Unused {
            self.enter(Phase::Unanswered);
        }
        // An exchange of small messages is not a slow download.
        self.run = Run::new(Instant::now());
        self.path.stir();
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
        if self.phase == Phase::Answered {
            // One at a time, so that a relay that fails most streams is still left.
            let forgive = |strikes: u32| strikes.checked_sub(1);
            self.path.traffic.strikes.fetch_update(Relaxed, Relaxed, forgive).ok();
        }
        self.enter(Phase::Answered);
        if self.path.traffic.streams.fetch_sub(1, Relaxed) == 1 {
            self.path.traffic.emptied.notify_one();
        }
    }
}

/// A stretch of one download with no long pause in it.
struct Run {
    started: Instant,
    bytes: u64,
    /// Time spent waiting on the relay, and not on the application.
    waited: Duration,
    waiting: Option<Instant>,
}

impl Run {
    const PAUSE: Duration = Duration::from_secs(2);
    const LENGTH: Duration = Duration::from_secs(5);
    const LEAST_BYTES: u64 = 8 << 10;

    fn new(now: Instant) -> Self {
        Self { started: now, bytes: 0, waited: Duration::ZERO, waiting: None }
    }

    /// Ends a wait. It returns the run's speed when the run is long enough to judge the relay by.
    fn waited_for(&mut self, since: Instant) -> Option<Rate> {
        let now = Instant::now();
        self.waited += now - since;
        let (length, paused) = (now - self.started, now - since > Self::PAUSE);
        if !paused && length < Self::LENGTH {
            return None;
        }
        let Self { bytes, waited, .. } = std::mem::replace(self, Self::new(now));
        let telling = !paused && bytes >= Self::LEAST_BYTES && waited >= length * 3 / 4;
        telling.then(|| Rate((8.0 * bytes as f64 / length.as_secs_f64()) as u64))
    }
}
