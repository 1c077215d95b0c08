//! What a connection's streams must ask before they carry a byte: its tab, and its lane.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::{ByteCount, ChannelId, Delivery, Timestamp};
use tollgate_tunnel::wire::Recall;
use tollgate_tunnel::{Account, CreditRule, Deliveries, Ending, Tab};

use crate::schedule;

/// Whom a relay is working for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Customer {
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

/// Which way bytes go.
#[derive(Clone, Copy, Debug)]
pub(super) enum Flow {
    /// To the client, on this stream.
    Down(u32),
    Up,
}

pub(crate) struct Meter {
    state: Mutex<State>,
    waiting: Arc<Waiting>,
    /// Tells the control stream that [`Self::reading`] has changed.
    pub(super) news: Notify,
}

/// What the control stream has to tell the client about.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    pub forwarded: ByteCount,
    /// A stream is waiting for credit, and there is next to none.
    pub is_stuck: bool,
    pub ending: Option<Ending>,
}

struct State {
    tab: Tab,
    deliveries: Deliveries,
    lane: Option<(Customer, schedule::Flow)>,
    /// What is left of the lane's last turn.
    turn: usize,
    reading: Reading,
    /// Channels that the client has yet to be asked for.
    recalls: Vec<Recall>,
}

impl Meter {
    pub fn new(rule: CreditRule) -> Self {
        let (tab, reading) = (Tab::new(rule), Reading::default());
        let state = State {
            tab,
            deliveries: Deliveries::default(),
            lane: None,
            turn: 0,
            reading,
            recalls: Vec::new(),
        };
        Self { state: Mutex::new(state), waiting: Arc::default(), news: Notify::new() }
    }

    pub fn with_tab<T>(&self, act: impl FnOnce(&mut Tab) -> T) -> T {
        act(&mut self.state.lock().tab)
    }

    /// Stops all carrying, and gives the channels back.
    pub fn end(&self, ending: Ending) -> Vec<Account> {
        let mut state = self.state.lock();
        state.reading.ending.get_or_insert(ending);
        self.news.notify_one();
        state.tab.settle()
    }

    /// Whether it still carries.
    pub fn is_running(&self) -> bool {
        self.reading().ending.is_none()
    }

    /// Has the client asked to yield a channel.
    pub fn recall(&self, recall: Recall) {
        let mut state = self.state.lock();
        state.tab.recall(recall.channel);
        state.recalls.push(recall);
        self.news.notify_one();
    }

    /// Has the control stream look at once whether a channel's turn has come.
    pub fn nudge(&self) {
        self.news.notify_one();
    }

    /// The statement of delivery that a receipt on this channel makes due, if any.
    pub(super) fn delivery(&self, channel: ChannelId) -> Option<Delivery> {
        self.state.lock().deliveries.handle_receipt(channel)
    }

    pub(super) fn take_recalls(&self) -> Vec<Recall> {
        std::mem::take(&mut self.state.lock().recalls)
    }

    /// Gives the connection a lane, unless it has one.
    pub(super) fn join(&self, customer: Customer, lane: impl FnOnce() -> schedule::Flow) {
        self.state.lock().lane.get_or_insert_with(|| (customer, lane()));
    }

    /// A stream has been opened or closed.
    pub(super) fn streams_changed(&self) {
        if let Some((_, flow)) = &self.state.lock().lane {
            flow.handle_streams_changed();
        }
    }

    /// The credit has grown, so streams should ask again.
    pub(super) fn replenished(&self) {
        self.state.lock().reading.is_stuck = false;
        self.wake();
    }

    /// Has streams ask again, though they may be no less stuck.
    pub(super) fn wake(&self) {
        self.waiting.wake_by_ref();
    }

    pub(super) fn reading(&self) -> Reading {
        self.state.lock().reading
    }

    /// Waits until there is a channel with money left.
    pub(super) fn poll_customer(&self, cx: &mut Context<'_>) -> Poll<Customer> {
        let state = self.state.lock();
        match state.lane.as_ref().filter(|_| !state.tab.accounts().is_empty()) {
            Some((customer, _)) => Poll::Ready(*customer),
            None => self.waiting.add(cx.waker()),
        }
    }

    /// Waits until some bytes may be carried, and says how many. Nothing is set aside, so that an
    /// idle stream holds nothing: the caller uses the answer at once or asks again.
    pub(super) fn poll_room(&self, flow: Flow, cx: &mut Context<'_>) -> Poll<usize> {
        let state = &mut *self.state.lock();
        let credit = match flow {
            Flow::Down(stream) => state.tab.room_to_send(stream),
            Flow::Up => state.tab.room_to_forward(),
        };
        let Some((_, lane)) = state.lane.as_mut().filter(|_| credit.0 > 0) else {
            if state.tab.is_short() && !std::mem::replace(&mut state.reading.is_stuck, true) {
                self.news.notify_one();
            }
            return self.waiting.add(cx.waker());
        };
        if state.turn == 0 {
            // Listed first, since the turn may be granted from another thread at any moment.
            let _: Poll<()> = self.waiting.add(cx.waker());
            state.turn = ready!(lane.poll_turn(&self.waiting.clone().into()));
        }
        Poll::Ready(state.turn.min(usize::try_from(credit.0).unwrap_or(usize::MAX)))
    }

    /// Counts a chunk, and sends its stream to the back of the line. Left where it was listed on
    /// asking, it would be first for every turn.
    pub(super) fn carried(&self, flow: Flow, bytes: usize, cx: &mut Context<'_>) {
        self.waiting.0.lock().retain(|listed| !listed.will_wake(cx.waker()));
        cx.waker().wake_by_ref();
        let mut state = self.state.lock();
        state.turn = state.turn.saturating_sub(bytes);
        let bytes = ByteCount(bytes as u64);
        match flow {
            Flow::Down(stream) => {
                state.tab.handle_sent(stream, bytes);
                state.deliveries.handle_sent(bytes);
            }
            Flow::Up => {
                if let Some((_, flow)) = &mut state.lane {
                    flow.handle_uploaded(bytes.0 as usize);
                }
                state.tab.handle_forwarded(bytes);
                state.reading.forwarded += bytes;
                self.news.notify_one();
            }
        }
    }
}

/// The streams that are waiting for credit or a turn, in the order in which they began to.
#[derive(Default)]
struct Waiting(Mutex<Vec<Waker>>);

impl Waiting {
    /// Streams that have ended stay listed until the next waking, so a long list is woken early.
    const LONGEST: usize = 4 * tollgate_tunnel::wire::MAX_STREAMS as usize;

    fn add<T>(&self, waker: &Waker) -> Poll<T> {
        let mut wakers = self.0.lock();
        if wakers.len() >= Self::LONGEST {
            wakers.drain(..).for_each(Waker::wake);
        }
        if !wakers.iter().any(|listed| listed.will_wake(waker)) {
            wakers.push(waker.clone());
        }
        Poll::Pending
    }
}

impl Wake for Waiting {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.lock().drain(..).for_each(Waker::wake);
    }
}
