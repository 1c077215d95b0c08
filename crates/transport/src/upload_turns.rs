//! Keeps a client's uploads from queueing in HTTP/2, and to a [`FlightWindow`] while its leg runs through
//! a first hop. HTTP/2 sends one frame of each stream in turn, so beside many uploads that have frames
//! queued, receipts would fall ever further behind.
//!
//! Whenever there is room again, every stream that was waiting may send one frame. So a request
//! is not left to compete with uploads for that room. Those frames share that room between them, so
//! that many uploads make a round little longer than a few.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

use tokio::time::Instant;
use tollgate_protocol::ByteCount;
use tollgate_session::{Flight, FlightWindow};

#[derive(Debug, Default)]
pub(crate) struct UploadTurns {
    pub is_forwarded: bool,
    /// The leg's number, and its window.
    window: Option<(u32, FlightWindow)>,
    /// What streams have sent since HTTP/2 last had nothing left to write.
    queued: usize,
    /// The leg did not take the last write or flush.
    pub is_leg_full: bool,
    is_closed: bool,
    waiting: BTreeMap<u32, Waker>,
    /// The streams that have been let go, and how much each may send.
    shares: BTreeMap<u32, usize>,
}

impl UploadTurns {
    /// Two of the largest frames, and under 4 s of a link that has fallen to 300 kbps.
    const MOST_QUEUED: usize = 128 << 10;
    /// Framing adds about a tenth to it.
    const LEAST_SHARE: usize = 512;
    /// A write of up to this much, such as a TLS hello, is not spread over several rounds.
    const LONGEST_REQUEST: usize = 2 << 10;

    pub fn handle_flight(&mut self, leg: u32, flight: Flight) {
        match &mut self.window {
            _ if !self.is_forwarded => self.window = None,
            Some((old, window)) if *old == leg => _ = window.handle_flight(flight, Instant::now()),
            _ => self.window = Some((leg, FlightWindow::new(flight, Instant::now()))),
        }
        if self.has_room() {
            self.begin_round();
        }
    }

    /// HTTP/2 has written all that it can for now.
    pub fn handle_written(&mut self) {
        if !self.is_leg_full {
            self.queued = 0;
            if self.has_room() {
                self.begin_round();
            }
        }
    }

    /// The session is over, and its writers must find that out.
    pub fn close(&mut self) {
        self.is_closed = true;
        self.begin_round();
    }

    /// Waits until a stream may send a frame, and says how many of the offered bytes it may hold.
    pub fn poll_turn(&mut self, stream: u32, offered: usize, cx: &Context<'_>) -> Poll<usize> {
        match self.shares.remove(&stream) {
            Some(share) if offered > Self::LONGEST_REQUEST => Poll::Ready(offered.min(share)),
            None if !self.has_room() => {
                self.waiting.insert(stream, cx.waker().clone());
                Poll::Pending
            }
            _ => Poll::Ready(offered),
        }
    }

    /// The stream is gone.
    pub fn forget(&mut self, stream: u32) {
        self.waiting.remove(&stream);
        self.shares.remove(&stream);
    }

    pub fn handle_sent(&mut self, bytes: ByteCount) {
        self.queued += bytes.0 as usize;
        if let Some((_, window)) = &mut self.window {
            window.handle_carried(bytes);
        }
    }

    fn has_room(&self) -> bool {
        let is_open =
            self.window.as_ref().is_none_or(|(_, window)| window.room() > ByteCount::ZERO);
        self.is_closed || is_open && self.queued < Self::MOST_QUEUED
    }

    fn begin_round(&mut self) {
        let whole = self.window.as_ref().map_or(usize::MAX, |(_, window)| window.size().0 as usize);
        let share =
            (whole.min(Self::MOST_QUEUED) / self.waiting.len().max(1)).max(Self::LEAST_SHARE);
        for (stream, waker) in std::mem::take(&mut self.waiting) {
            self.shares.insert(stream, share);
            waker.wake();
        }
    }
}
