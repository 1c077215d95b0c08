//! Keeps a client's uploads to a [`FlightWindow`] while its leg runs through a first hop.
//!
//! Whenever the window has room again, every stream that was waiting may send one frame. So a request
//! is not left to compete with uploads for that room.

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
    waiting: BTreeMap<u32, Waker>,
    /// How often the waiting streams have been let go.
    round: u64,
}

impl UploadTurns {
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

    /// The session is over, and its writers must find that out.
    pub fn close(&mut self) {
        self.window = None;
        self.begin_round();
    }

    /// Waits until a stream may send a frame. The stream keeps the round in which it began to wait.
    pub fn poll_turn(
        &mut self,
        stream: u32,
        since: &mut Option<u64>,
        cx: &Context<'_>,
    ) -> Poll<()> {
        if self.has_room() || *since.get_or_insert(self.round) < self.round {
            *since = None;
            return Poll::Ready(());
        }
        self.waiting.insert(stream, cx.waker().clone());
        Poll::Pending
    }

    pub fn handle_sent(&mut self, bytes: ByteCount) {
        if let Some((_, window)) = &mut self.window {
            window.handle_carried(bytes);
        }
    }

    fn has_room(&self) -> bool {
        self.window.as_ref().is_none_or(|(_, window)| window.room() > ByteCount::ZERO)
    }

    fn begin_round(&mut self) {
        self.round += 1;
        std::mem::take(&mut self.waiting).into_values().for_each(Waker::wake);
    }
}
