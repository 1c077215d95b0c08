//! What a connection's streams must ask before they carry a byte: its credit, and the scheduler.

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{ByteCount, ChannelId, Timestamp};
use tollgate_session::relay::{Direction, SessionId, Sessions};

use super::allowance::Allowance;
use super::overhead::OverheadAccount;
use crate::schedule::{Flow, StreamChange};
use crate::sessions::{SessionTable, SessionWakers};

/// A chunk of up to this much is *short*. It need not wait for its session's next quantum, which a download
/// beside it may have put off for half a second.
pub(super) const SHORT_CHUNK: usize = 2048;
/// Short chunks may take this much of the next quanta in advance.
const OVERDRAFT: usize = 8 << 10;
/// An overdraft is forgiven at most this often, so that cancelling streams gains next to nothing.
const FORGIVEN_EVERY: Duration = Duration::from_secs(60);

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
    /// Whether it has proved to be on the relay's committee.
    pub is_prober: bool,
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
}

struct Scheduled {
    client: PayingClient,
    flow: Flow,
    allowance: Allowance,
    forgiven_at: Option<Instant>,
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
            allowance: Allowance::default(),
            forgiven_at: None,
        });
    }

    /// Who is paying, once a channel has been attached.
    pub fn client(&self) -> Option<PayingClient> {
        self.scheduled.lock().as_ref().map(|scheduled| scheduled.client)
    }

    /// Whether its share of the link is so small that every packet counts.
    pub fn is_crawling(&self) -> bool {
        self.scheduled.lock().as_ref().is_some_and(|scheduled| scheduled.flow.is_crawling())
    }

    /// The connection has proved that it is a probe, and has priority for this window.
    pub fn handle_claim(&self, window: Range<Instant>) {
        if let Some(scheduled) = &mut *self.scheduled.lock() {
            scheduled.client.is_prober = true;
            scheduled.flow.handle_claim(window);
        }
        self.with(|sessions, id| sessions.handle_probe(id));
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
    pub fn poll_room(
        &self,
        direction: Direction,
        is_short: bool,
        cx: &mut Context<'_>,
    ) -> Poll<usize> {
        let credit = ready!(self.with(|sessions, id| match sessions.room(id, direction) {
            ByteCount::ZERO => self.wakers.streams.add(cx.waker()),
            credit => Poll::Ready(credit),
        }));
        let mut scheduled = self.scheduled.lock();
        let Some(scheduled) = scheduled.as_mut() else {
            return self.wakers.streams.add(cx.waker());
        };
        if self.poll_quantum(scheduled, cx).is_pending() {
            // On a link that crawls, a download's overdraft takes 10 s to repay. A second hop's requests and
            // receipts gather into long chunks meanwhile, so there uploads have an overdraft of their own.
            let has_own = || direction == Direction::Up && scheduled.flow.is_crawling();
            let overdraft = scheduled.allowance.overdraft();
            let may_overdraw =
                is_short && overdraft < OVERDRAFT || overdraft < 2 * OVERDRAFT && has_own();
            let room = credit.0.min(SHORT_CHUNK as u64) as usize;
            return if may_overdraw { Poll::Ready(room) } else { Poll::Pending };
        }
        Poll::Ready(credit.0.min(scheduled.allowance.left() as u64) as usize)
    }

    /// Spends quanta on repeats that the limit on overhead has held up. Returns whether any may now go.
    pub fn release_repeats(&self, cx: &Context<'_>) -> bool {
        let mut has_released = false;
        while let held_up @ 1.. = self.overhead.held_up()
            && let Some(scheduled) = &mut *self.scheduled.lock()
            && self.poll_quantum(scheduled, cx).is_ready()
        {
            let bytes = held_up.min(scheduled.allowance.left());
            scheduled.allowance.spend(bytes);
            self.overhead.handle_repeated(bytes);
            has_released = true;
        }
        has_released
    }

    /// Waits until part of a quantum is left.
    fn poll_quantum(&self, scheduled: &mut Scheduled, cx: &Context<'_>) -> Poll<()> {
        while scheduled.allowance.left() == 0 {
            // Listed first, since the quantum may be granted from another thread at any moment.
            let _: Poll<()> = self.wakers.streams.add(cx.waker());
            let quantum = ready!(scheduled.flow.poll_quantum(&self.streams_waker));
            scheduled.allowance.handle_quantum(self.overhead.trim(quantum));
        }
        Poll::Ready(())
    }

    /// Counts a chunk, and sends its stream to the back of the queue. Left where it was listed on
    /// asking, it would be first for every quantum.
    pub fn handle_carried(&self, direction: Direction, bytes: usize, cx: &mut Context<'_>) {
        self.wakers.streams.remove(cx.waker());
        cx.waker().wake_by_ref();
        self.overhead.handle_carried(direction, bytes);
        if let Some(scheduled) = &mut *self.scheduled.lock() {
            scheduled.allowance.spend(bytes);
            if direction == Direction::Up {
                scheduled.flow.handle_uploaded(bytes);
            }
        }
        self.with(|sessions, id| sessions.handle_carried(id, direction, ByteCount(bytes as u64)));
    }

    /// Counts the headers of a client's datagrams against the relay's limits. Nobody pays for them.
    pub fn handle_headers(&self, bytes: usize) {
        self.overhead.handle_headers(bytes);
        if let Some(scheduled) = &mut *self.scheduled.lock() {
            scheduled.allowance.spend(bytes);
            scheduled.flow.handle_uploaded(bytes);
        }
    }

    /// A second hop's lane has closed. On a link that crawls it was probably jammed, so its last quanta were never
    /// sent, and the lane that replaces it should not wait to repay them.
    pub fn handle_lane_closed(&self) {
        if let Some(scheduled) = &mut *self.scheduled.lock()
            && scheduled.forgiven_at.is_none_or(|at| at.elapsed() > FORGIVEN_EVERY)
            && scheduled.flow.is_crawling()
        {
            scheduled.forgiven_at = Some(Instant::now());
            scheduled.allowance.forgive_overdraft();
            self.streams_waker.wake_by_ref();
        }
    }

    /// A stream has been opened or closed.
    pub fn handle_stream(&self, change: StreamChange) {
        if let Some(scheduled) = &*self.scheduled.lock() {
            scheduled.flow.handle_stream(change);
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.table.close(self.id);
    }
}
