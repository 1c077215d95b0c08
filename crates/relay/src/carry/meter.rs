//! What a connection's streams must ask before they carry a byte: its credit, any first hop's
//! window, and the scheduler.

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{ByteCount, ChannelId, Timestamp};
use tollgate_session::relay::{Direction, SessionId, Sessions};
use tollgate_session::{Flight, FlightWindow, FrameSize};

use super::overhead::OverheadAccount;
use crate::schedule::Flow;
use crate::sessions::{SessionTable, SessionWakers};

/// A connection that has attached a payment channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayingClient {
    /// The first channel that it attached.
    pub channel: ChannelId,
    /// What that channel holds.
    pub deposit: ByteCount,
    /// When the ledger proved it.
    pub proved: Timestamp,
    /// Where it connects from.
    pub address: IpAddr,
    /// Whether that channel had never been paid on.
    pub is_new: bool,
}

/// One connection's session, which is closed when this is dropped.
pub(super) struct Meter {
    table: SessionTable,
    id: SessionId,
    wakers: SessionWakers,
    overhead: Arc<OverheadAccount>,
    /// Wakes all the waiting streams.
    streams_waker: Waker,
    /// From its first channel on.
    scheduled: Mutex<Option<Scheduled>>,
    /// While it comes through a first hop: the leg's number, and its window.
    forwarded: Mutex<Option<(u32, FlightWindow)>>,
}

struct Scheduled {
    client: PayingClient,
    flow: Flow,
    /// What is left of the flow's last quantum.
    quantum: usize,
    /// The link may be fast and the way beyond it slow, so a quantum is no measure of a frame.
    frame_size: FrameSize,
}

impl Meter {
    pub fn id(&self) -> SessionId {
        self.id
    }

    pub fn open(table: &SessionTable, overhead: Arc<OverheadAccount>) -> Self {
        let (id, wakers) = table.open();
        let streams_waker = wakers.streams.clone().into();
        Self {
            table: table.clone(),
            id,
            wakers,
            overhead,
            streams_waker,
            scheduled: Mutex::new(None),
            forwarded: Mutex::new(None),
        }
    }

    /// Calls the state machine about this session.
    pub fn with<T>(&self, act: impl FnOnce(&mut Sessions, SessionId) -> T) -> T {
        self.table.with(|sessions| act(sessions, self.id))
    }

    /// Waits until the state machine has something for the control stream.
    pub async fn has_output(&self) {
        self.wakers.control.notified().await;
    }

    /// Waits until the state machine has ended the session.
    pub async fn ended(&self) {
        self.wakers.ended.cancelled().await;
    }

    /// Gives the connection a flow in the scheduler, unless it has one.
    pub fn schedule(&self, client: PayingClient, join: impl FnOnce() -> Flow) {
        self.overhead.handle_attached(client.channel);
        self.scheduled.lock().get_or_insert_with(|| Scheduled {
            client,
            flow: join(),
            quantum: 0,
            frame_size: FrameSize::new(Instant::now()),
        });
    }

    /// Who is paying, once a channel has been attached.
    pub fn client(&self) -> Option<PayingClient> {
        self.scheduled.lock().as_ref().map(|scheduled| scheduled.client)
    }

    /// The connection has proved that it is a probe, and has priority for this window.
    pub fn handle_claim(&self, window: Range<Instant>) {
        if let Some(scheduled) = &*self.scheduled.lock() {
            scheduled.flow.handle_claim(window);
        }
        self.with(|sessions, id| sessions.handle_probe(id));
    }

    /// Takes the leg's number and counts, if it comes through a first hop.
    pub fn handle_flight(&self, leg: Option<(u32, Flight)>) {
        let has_more_room = match (&mut *self.forwarded.lock(), leg) {
            (None, None) => false,
            (Some((old, window)), Some((new, flight))) if *old == new => {
                window.handle_flight(flight, Instant::now())
            }
            (forwarded, _) => {
                *forwarded =
                    leg.map(|(new, flight)| (new, FlightWindow::new(flight, Instant::now())));
                true
            }
        };
        if has_more_room {
            self.streams_waker.wake_by_ref();
        }
    }

    /// Waits until there is a channel with money left.
    pub fn poll_client(&self, cx: &mut Context<'_>) -> Poll<PayingClient> {
        let client = self.client();
        self.with(|sessions, id| match client {
            Some(client) if sessions.is_funded(id) => Poll::Ready(client),
            _ => self.wakers.streams.add(cx.waker()),
        })
    }

    /// Waits until some bytes may be carried, and says how many. The caller uses the answer at once,
    /// or asks again.
    pub fn poll_room(&self, direction: Direction, cx: &mut Context<'_>) -> Poll<usize> {
        let credit = ready!(self.with(|sessions, id| match sessions.room(id, direction) {
            ByteCount::ZERO => self.wakers.streams.add(cx.waker()),
            credit => Poll::Ready(credit),
        }));
        let credit = match (direction, &*self.forwarded.lock()) {
            (Direction::Down(_), Some((_, window))) => credit.min(window.room()),
            _ => credit,
        };
        let mut scheduled = self.scheduled.lock();
        let Some(scheduled) = scheduled.as_mut().filter(|_| credit > ByteCount::ZERO) else {
            return self.wakers.streams.add(cx.waker());
        };
        if scheduled.quantum == 0 {
            // Listed first, since the quantum may be granted from another thread at any moment.
            let _: Poll<()> = self.wakers.streams.add(cx.waker());
            let quantum = ready!(scheduled.flow.poll_quantum(&self.streams_waker));
            scheduled.quantum = self.overhead.trim(quantum);
        }
        let most = match direction {
            Direction::Down(_) => {
                credit.min(scheduled.frame_size.among(scheduled.flow.senders, Instant::now()))
            }
            Direction::Up => credit,
        };
        Poll::Ready(scheduled.quantum.min(usize::try_from(most.0).unwrap_or(usize::MAX)))
    }

    /// Counts a chunk, and sends its stream to the back of the queue. Left where it was listed on
    /// asking, it would be first for every quantum.
    pub fn handle_carried(&self, direction: Direction, bytes: usize, cx: &mut Context<'_>) {
        self.wakers.streams.remove(cx.waker());
        cx.waker().wake_by_ref();
        self.overhead.handle_carried(direction, bytes);
        if let Some(scheduled) = &mut *self.scheduled.lock() {
            scheduled.quantum = scheduled.quantum.saturating_sub(bytes);
            if direction == Direction::Up {
                scheduled.flow.handle_uploaded(bytes);
            } else {
                scheduled.frame_size.handle_forwarded(ByteCount(bytes as u64), Instant::now());
            }
        }
        if let (Direction::Down(_), Some((_, window))) = (direction, &mut *self.forwarded.lock()) {
            window.handle_carried(ByteCount(bytes as u64));
        }
        self.with(|sessions, id| sessions.handle_carried(id, direction, ByteCount(bytes as u64)));
    }

    /// A stream has been opened or closed.
    pub fn handle_streams_changed(&self) {
        if let Some(scheduled) = &*self.scheduled.lock() {
            scheduled.flow.handle_streams_changed();
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.table.close(self.id);
    }
}
