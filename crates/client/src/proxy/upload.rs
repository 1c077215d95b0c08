//! Makes a stop wait for uploads that the proxies have taken, like `SO_LINGER`.
//!
//! An application that has closed hears no reset. So a stop waits until the exit has acknowledged the end of its
//! upload, however long the site pauses, and counts the upload as cut if that never comes. An application that is
//! still open does hear a reset, so its upload is waited for only within limits.
//!
//! One rule gives the count, whether the stream was reset, its session was lost, the wait was cut short or the client
//! was killed: an upload is cut if it is [in doubt](Progress::is_in_doubt) when nothing more of it can be passed on.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tollgate_session::Liveness;
use tollgate_transport::Tunnel;
use tollgate_transport::link::{Outgoing, SendState, SendWatch};

use super::cuts::UnconfirmedUpload;
use super::read_ahead::Behind;
use crate::direct::SiteWatch;
use crate::error::ConnectError;
use crate::tasks::Tasks;
use crate::timers;

/// Writes that are closer together than this are one burst.
const PAUSE: Duration = Duration::from_secs(1);
/// A site that has closed refuses bytes within a round trip. An end that comes later than this is a timeout.
const LATEST_REFUSAL: Duration = Duration::from_secs(Liveness::GIVE_UP_AFTER.as_secs() / 2);
/// An exit's socket takes a smaller burst at once, whether or not the site is reading.
pub(super) const SMALLEST_UPLOAD: u64 = 32 << 10;
/// What a peer may send once the other is done, and only be saying goodbye, as with TLS's `close_notify`.
pub(super) const GOODBYE_BYTES: u64 = 1 << 10;
/// More than the sockets between an application and a proxy hold. An application that sends this much
/// during a stop is still writing, and so hears the reset.
pub(super) const MOST_DURING_STOP: usize = 16 << 20;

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
        Ok(Self::from_listener(tasks))
    }

    /// For a connection that a proxy's listener has just given, since a stop waits for its last.
    pub fn from_listener(tasks: &Tasks) -> Self {
        let (hold, released) = oneshot::channel();
        tasks.delay_stop(async {
            released.await.ok();
            sleep(timers::UNREAD_UPLOAD).await;
        });
        Self { _hold: hold }
    }
}

/// Follows what is written to one connection. Clones share it.
#[derive(Clone)]
pub(super) struct Upload {
    progress: Arc<Mutex<Progress>>,
    watch: Arc<Watch>,
    tasks: Tasks,
}

/// Tells how much of an upload has been passed on.
pub(super) enum Watch {
    Exit { tunnel: Tunnel, stream: SendWatch },
    Direct(SiteWatch),
}

impl Watch {
    fn outgoing(&self) -> Outgoing {
        match self {
            Self::Exit { stream, .. } => stream.outgoing(),
            Self::Direct(site) => site.outgoing(),
        }
    }

    /// Whether it is the site that has ended the upload.
    fn is_refused(&self) -> bool {
        match self {
            Self::Exit { stream, .. } => stream.is_refused(),
            Self::Direct(site) => matches!(site.outgoing().state, SendState::Reset(_)),
        }
    }

    /// Whether the site has acknowledged what was taken, which could otherwise have died in an exit's socket.
    fn is_acknowledged(&self) -> bool {
        match self {
            Self::Exit { stream, .. } => stream.is_acknowledged(),
            Self::Direct(_) => true,
        }
    }

    fn tunnel(&self) -> Option<&Tunnel> {
        match self {
            Self::Exit { tunnel, .. } => Some(tunnel),
            Self::Direct(_) => None,
        }
    }
}

struct Progress {
    /// All that has been written to the stream, or discarded because that took no more.
    bytes: u64,
    /// How many of the last of those only say hello or goodbye.
    formal_bytes: u64,
    /// How many had been passed on when the site last spoke.
    answered_bytes: Option<u64>,
    burst_bytes: u64,
    moved: Instant,
    /// When a write last found all before it passed on.
    caught_up: Instant,
    /// Some of it has been met with silence for too long for its end to be a refusal.
    is_overdue: bool,
    writer: Writer,
    /// Some of it has not been written to the stream yet.
    is_blocked: bool,
    is_followed: bool,
    unconfirmed: Option<UnconfirmedUpload>,
}

#[derive(Clone, Copy, PartialEq)]
enum Writer {
    Open,
    /// It goes on after a whole answer, so its pauses are waited out.
    Answered,
    /// It has sent so much during a stop, or for so long, that it is not waited for, unless it closes.
    Endless,
    Closed,
    Reset,
    /// Its upload has been counted as cut.
    Cut,
}

impl Upload {
    pub fn new(watch: Watch, tasks: Tasks) -> Self {
        let progress = Progress {
            bytes: 0,
            formal_bytes: 0,
            answered_bytes: None,
            burst_bytes: 0,
            moved: Instant::now(),
            caught_up: Instant::now(),
            is_overdue: false,
            writer: Writer::Open,
            is_blocked: false,
            is_followed: false,
            unconfirmed: None,
        };
        Self { progress: Arc::new(Mutex::new(progress)), watch: Arc::new(watch), tasks }
    }

    pub fn handle_write(&self, bytes: usize) {
        let mut progress = self.progress.lock();
        let now = Instant::now();
        if !progress.is_followed && now > progress.moved + PAUSE {
            progress.burst_bytes = 0;
        }
        if now > progress.caught_up + PAUSE
            && progress.bytes.saturating_sub(progress.answered_bytes.unwrap_or(0)) <= GOODBYE_BYTES
            && self.watch.outgoing().taken >= progress.bytes
        {
            progress.caught_up = now;
        }
        progress.bytes += bytes as u64;
        progress.formal_bytes = 0;
        progress.burst_bytes += bytes as u64;
        progress.moved = now;
        progress.is_blocked = false;
        if progress.is_large() {
            self.follow(&mut progress);
        }
    }

    /// The rest of an upload, and its close, may be unread behind this write.
    pub fn handle_blocked_write(&self) {
        let mut progress = self.progress.lock();
        progress.is_blocked = true;
        self.follow(&mut progress);
    }

    /// The last bytes written are TLS's hello or `close_notify`, which no site is waiting for.
    pub fn handle_formality(&self, bytes: usize) {
        self.progress.lock().formal_bytes = bytes as u64;
    }

    /// The site has said something.
    pub fn handle_answer(&self) {
        let mut progress = self.progress.lock();
        progress.caught_up = Instant::now();
        progress.is_overdue = false;
        if progress.answered_bytes != Some(progress.bytes) {
            progress.answered_bytes = Some(self.watch.outgoing().taken);
        }
    }

    /// The site has answered in full, and the application has more to send.
    pub fn handle_early_answer(&self) {
        let mut progress = self.progress.lock();
        if progress.writer == Writer::Open {
            progress.writer = Writer::Answered;
            self.follow(&mut progress);
        }
    }

    /// A stop has read past the write that is held up.
    pub fn handle_look(&self, behind: Behind) {
        match behind {
            Behind::Nothing => {}
            Behind::End => self.handle_shutdown(),
            Behind::More => self.progress.lock().stop_waiting(),
        }
    }

    /// The application has closed or reset its connection, and so can be told nothing.
    pub fn handle_shutdown(&self) {
        let mut progress = self.progress.lock();
        if progress.writer == Writer::Cut {
            return;
        }
        progress.writer = Writer::Closed;
        if progress.burst_bytes > 0 {
            self.follow(&mut progress);
        }
    }

    /// The connection has been dropped, which abandons an upload that has not ended.
    pub fn handle_close(&self) {
        let mut progress = self.progress.lock();
        if progress.writer != Writer::Closed {
            self.review(&mut progress);
            progress.give_up();
            progress.writer = Writer::Reset;
        }
    }

    pub fn stop_begins(&self) -> impl Future<Output = ()> + use<> {
        self.tasks.draining.clone().cancelled_owned()
    }

    fn follow(&self, progress: &mut Progress) {
        if matches!(progress.writer, Writer::Endless | Writer::Cut) {
            return;
        }
        if !std::mem::replace(&mut progress.is_followed, true) {
            self.tasks.delay_stop(self.clone().passed_on());
        }
        // A stop may be cut short before the next look.
        if progress.writer == Writer::Closed {
            self.review(progress);
        }
    }

    /// Keeps the upload in the count while the rule says so. Returns whether more of it may be passed on,
    /// and how much has not been.
    fn review(&self, progress: &mut Progress) -> (bool, u64) {
        let Outgoing { state, taken, .. } = self.watch.outgoing();
        let unpassed = progress.bytes.saturating_sub(taken);
        if state.is_live() {
            progress.is_overdue = unpassed > 0 && progress.caught_up.elapsed() > LATEST_REFUSAL;
        }
        let is_complete = state == SendState::Delivered
            || !state.is_live()
                && (progress.has_only_said_goodbye() && self.watch.is_refused()
                    || progress.is_answered() && self.watch.is_acknowledged());
        if !is_complete && progress.is_in_doubt(unpassed, self.tasks.draining.is_cancelled()) {
            progress.unconfirmed.get_or_insert_with(|| self.tasks.unconfirmed_upload());
        } else {
            progress.unconfirmed = None;
        }
        (state.is_live(), unpassed)
    }

    /// Waits until the exit has passed the upload on, or never will.
    async fn passed_on(self) {
        let mut bytes_before_stop = 0;
        let mut stop_began = Instant::now();
        let mut paid_at = Instant::now();
        let mut passed = (0, Instant::now());
        let mut ping = pin!(Fuse::terminated());
        loop {
            sleep(PAUSE / 10).await;
            let is_draining = self.tasks.draining.is_cancelled();
            let status = self.watch.tunnel().map(Tunnel::status);
            if !is_draining || status.as_ref().is_none_or(|status| !status.credit_blocked) {
                paid_at = Instant::now();
            }
            let mut progress = self.progress.lock();
            if !is_draining {
                bytes_before_stop = progress.burst_bytes;
                stop_began = Instant::now();
            }
            let is_endless = stop_began.elapsed() > timers::OPEN_UPLOAD
                || progress.burst_bytes > bytes_before_stop + MOST_DURING_STOP as u64;
            if is_endless {
                progress.stop_waiting();
            }
            let (is_live, unpassed) = self.review(&mut progress);
            if !is_draining || passed.0 != progress.bytes - unpassed {
                passed = (progress.bytes - unpassed, Instant::now());
            }
            let is_lost = status.is_some_and(|status| status.ended.is_some())
                || paid_at.elapsed() > timers::UNPAID_UPLOAD
                || passed.1.elapsed() > timers::STUCK_UPLOAD;
            if is_lost || !is_live || progress.is_over(unpassed) {
                progress.is_followed = false;
                progress.give_up();
                return;
            }
            drop(progress);
            // The exit's acknowledgements wait for something else to send.
            if let Some(tunnel) = self.watch.tunnel()
                && is_draining
                && unpassed > 0
                && ping.is_terminated()
            {
                ping.set(tunnel.ping().fuse());
            }
            ping.as_mut().now_or_never();
        }
    }
}

impl Progress {
    fn is_large(&self) -> bool {
        self.burst_bytes >= SMALLEST_UPLOAD
    }

    /// Whether the user is to be told if no more is passed on. `unpassed` bytes have not been.
    fn is_in_doubt(&self, unpassed: u64, is_stopping: bool) -> bool {
        match self.writer {
            // What has been passed on of a large one may still be in the exit's socket.
            Writer::Closed => self.is_large() || self.is_blocked || unpassed > self.formal_bytes,
            // Its close may be unread behind the rest. A stop reads ahead, and so knows.
            Writer::Open | Writer::Answered => {
                !is_stopping && (self.is_blocked || self.is_large() && unpassed > 0)
            }
            Writer::Endless | Writer::Reset | Writer::Cut => false,
        }
    }

    /// Whether the site has answered all but a few last words, which a site that has closed meets with a reset.
    fn has_only_said_goodbye(&self) -> bool {
        let since_answer = self.answered_bytes.map(|answered| self.bytes.saturating_sub(answered));
        !self.is_blocked && !self.is_overdue && matches!(since_answer, Some(1..=GOODBYE_BYTES))
    }

    /// Whether the site has spoken since all of it was passed on.
    fn is_answered(&self) -> bool {
        !self.is_blocked && self.answered_bytes == Some(self.bytes)
    }

    fn stop_waiting(&mut self) {
        if matches!(self.writer, Writer::Open | Writer::Answered) {
            self.writer = Writer::Endless;
        }
    }

    fn give_up(&mut self) {
        if let Some(upload) = self.unconfirmed.take() {
            upload.give_up();
            self.writer = Writer::Cut;
        }
    }

    /// Whether a stop need not wait, though the exit has not acknowledged the end.
    fn is_over(&self, unpassed: u64) -> bool {
        let still = self.moved.elapsed();
        let is_passed_on = unpassed == 0 && !self.is_blocked;
        match self.writer {
            Writer::Open if !self.is_large() => !self.is_blocked && still >= PAUSE / 10,
            Writer::Open => is_passed_on && still > PAUSE,
            Writer::Answered => is_passed_on && still > timers::PAUSED_APPLICATION,
            Writer::Closed => false,
            Writer::Endless | Writer::Reset | Writer::Cut => true,
        }
    }
}
