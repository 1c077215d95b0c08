//! Makes a stop wait for uploads that the proxies have taken, like `SO_LINGER`.
//!
//! An application that has closed, or has read a clean end, hears no reset. Its close can be queued
//! behind its upload, where the proxy cannot see it. So a stop waits for every upload.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tollgate_protocol::ByteCount;
use tollgate_transport::Tunnel;

use crate::error::ConnectError;
use crate::tasks::Tasks;
use crate::timers;

/// Writes that are closer together than this are one burst.
const PAUSE: Duration = Duration::from_secs(1);
/// An exit's socket takes a smaller burst at once, whether or not the site is reading.
const SMALLEST_UPLOAD: u64 = 32 << 10;
/// More than the sockets between an application and a proxy hold. An application that sends this much
/// during a stop is still writing, and so hears the reset.
const MOST_DURING_STOP: u64 = 16 << 20;

/// Holds a stop while a connection opens, since its application may already have sent everything and closed.
pub(super) struct Opening {
    _hold: oneshot::Sender<()>,
}

impl Opening {
    /// Fails if it is too late for a stop to wait.
    pub fn new(tasks: &Tasks) -> Result<Self, ConnectError> {
        if tasks.draining.is_cancelled() {
            return Err(ConnectError::Stopped);
        }
        let (hold, released) = oneshot::channel();
        tasks.delay_stop(async {
            released.await.ok();
            sleep(timers::UNREAD_UPLOAD).await;
        });
        Ok(Self { _hold: hold })
    }
}

/// Follows what is written to one connection. Clones share it.
#[derive(Clone)]
pub(crate) struct Upload {
    progress: Arc<Mutex<Progress>>,
    tunnel: Tunnel,
    stream: u32,
    tasks: Tasks,
}

struct Progress {
    all_bytes: u64,
    burst_bytes: u64,
    moved: Instant,
    writer: Writer,
    is_blocked: bool,
    is_followed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Writer {
    Open,
    /// It goes on after a whole answer, so its pauses are waited out.
    Answered,
    Finished,
    Reset,
}

impl Upload {
    pub fn new(tunnel: Tunnel, stream: u32, tasks: Tasks) -> Self {
        let progress = Progress {
            all_bytes: 0,
            burst_bytes: 0,
            moved: Instant::now(),
            writer: Writer::Open,
            is_blocked: false,
            is_followed: false,
        };
        Self { progress: Arc::new(Mutex::new(progress)), tunnel, stream, tasks }
    }

    pub fn handle_write(&self, bytes: usize) {
        let mut progress = self.progress.lock();
        let now = Instant::now();
        if !progress.is_followed && now > progress.moved + PAUSE {
            progress.burst_bytes = 0;
        }
        progress.all_bytes += bytes as u64;
        progress.burst_bytes += bytes as u64;
        progress.moved = now;
        progress.is_blocked = false;
        if progress.burst_bytes >= SMALLEST_UPLOAD {
            self.follow(&mut progress);
        }
    }

    /// The rest of an upload, and its close, may be unread behind this write.
    pub fn handle_blocked_write(&self) {
        let mut progress = self.progress.lock();
        progress.is_blocked = true;
        self.follow(&mut progress);
    }

    /// The site has answered in full, and the application has more to send.
    pub fn handle_early_answer(&self) {
        let mut progress = self.progress.lock();
        if progress.writer == Writer::Open {
            progress.writer = Writer::Answered;
        }
        self.follow(&mut progress);
    }

    pub fn handle_shutdown(&self) {
        let mut progress = self.progress.lock();
        progress.writer = Writer::Finished;
        if progress.burst_bytes > 0 {
            self.follow(&mut progress);
        }
    }

    pub fn handle_close(&self) {
        let mut progress = self.progress.lock();
        if progress.writer != Writer::Finished {
            progress.writer = Writer::Reset;
        }
    }

    fn follow(&self, progress: &mut Progress) {
        if !std::mem::replace(&mut progress.is_followed, true) {
            self.tasks.delay_stop(self.clone().passed_on());
        }
    }

    /// Waits until the exit has passed the burst on, or never will.
    async fn passed_on(self) {
        let mut seen_backlog = ByteCount::ZERO;
        let mut seen_passed = ByteCount::ZERO;
        let mut seen_bytes = 0;
        let mut bytes_before_stop = 0;
        let mut stop_began = Instant::now();
        loop {
            sleep(PAUSE / 10).await;
            // The session's backlog includes what reset uploads have left, so a stop asks about this one.
            let is_draining = self.tasks.draining.is_cancelled();
            let mut passed = ByteCount::ZERO;
            if is_draining && self.tunnel.status().backlog.0 > 0 {
                let Some(so_far) = self.tunnel.track(self.stream).await else { return };
                passed = so_far;
            }
            let status = self.tunnel.status();
            let mut progress = self.progress.lock();
            let has_written =
                std::mem::replace(&mut seen_bytes, progress.burst_bytes) != progress.burst_bytes;
            let has_shrunk = std::mem::replace(&mut seen_backlog, status.backlog) > status.backlog;
            let has_passed = passed > seen_passed;
            seen_passed = seen_passed.max(passed);
            // Other streams move the backlog too, and must not hold a stop.
            if has_written || has_passed || has_shrunk && !is_draining {
                progress.moved = Instant::now();
            }
            if !is_draining {
                bytes_before_stop = seen_bytes;
                stop_began = Instant::now();
            }
            let still = progress.moved.elapsed();
            let is_passed_on = status.backlog.0 == 0 || seen_bytes < SMALLEST_UPLOAD;
            let is_over = match progress.writer {
                Writer::Open if progress.is_blocked => false,
                Writer::Open if seen_bytes < SMALLEST_UPLOAD => still >= PAUSE / 10,
                Writer::Open => (is_passed_on || passed.0 == progress.all_bytes) && still > PAUSE,
                Writer::Answered => false,
                Writer::Finished => is_passed_on && !status.unconfirmed_end,
                Writer::Reset => true,
            };
            // The proxy has read all that its application has written, and no close.
            let is_open = progress.writer != Writer::Finished && !progress.is_blocked;
            if is_over
                || is_open && status.backlog.0 == 0 && still > timers::PAUSED_APPLICATION
                || is_open && stop_began.elapsed() > timers::OPEN_UPLOAD
                || status.ended.is_some()
                || still > timers::STILL_UPLOAD
                || seen_bytes > bytes_before_stop + MOST_DURING_STOP
            {
                // One that a stop has given up is not followed again.
                progress.is_followed = is_draining && !is_over;
                if progress.is_followed && status.backlog.0 > 0 {
                    tracing::warn!(
                        "an upload is cut; if its application has already closed, it cannot be told"
                    );
                }
                return;
            }
        }
    }
}
