//! Who may use the link next.
//!
//! Every byte of payload crosses a relay's link once in each direction, so one budget covers
//! uploads and downloads alike. Each paying connection has a [`Lane`], and asks it for turns.

mod ceiling;
mod fair_share;
mod gauge;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Poll, Waker};

use fair_share::{FairShare, LaneId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tollgate_protocol::{ByteCount, ChannelId, Rate, Timestamp};
use tollgate_tunnel::{Advice, Loss};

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

/// The speeds that a scheduler keeps to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// The operator's limit, which nothing exceeds.
    pub limit: Rate,
    /// The speed that the relay is paid for, once it has a score.
    pub score: Option<Rate>,
    /// So much pay is already waiting for cap that traffic should stay under the score.
    pub is_over_cap: bool,
}

/// Shares a relay's link among its customers.
pub trait Scheduler: Send + Sync + 'static {
    /// Gives a connection its lane.
    fn join(&self, customer: Customer) -> Box<dyn Lane>;

    /// Changes the speeds.
    fn set_pace(&self, pace: Pace);

    /// Hears what one connection has lately lost, and says how the link is doing.
    fn handle_loss(&self, loss: Loss) -> Advice;

    /// Whether the users that it has already take all that it can be paid for.
    fn is_crowded(&self) -> bool;

    /// Whether the link has been found too slow for what is asked of it.
    fn is_strained(&self) -> bool;
}

/// One connection's place in a [`Scheduler`].
pub trait Lane: Send + 'static {
    /// Asks for a turn: a number of bytes, to be carried whenever the connection has them.
    fn poll_turn(&mut self, waker: &Waker) -> Poll<usize>;
}

/// The scheduler of an honest relay. `docs/relay.md` explains its rules.
pub struct Fair {
    shared: Arc<Shared>,
    _timer: AbortOnDropHandle<()>,
}

impl Fair {
    /// Starts it on the current runtime.
    pub fn new(limit: Rate) -> Self {
        let share = FairShare::new(limit, Instant::now());
        let state = Mutex::new(State { share, waiting: HashMap::new() });
        let shared = Arc::new(Shared { state, queued: Notify::new() });
        Self { _timer: AbortOnDropHandle::new(tokio::spawn(shared.clone().run())), shared }
    }
}

impl Scheduler for Fair {
    fn join(&self, customer: Customer) -> Box<dyn Lane> {
        let id = self.shared.state.lock().share.join(customer.is_new);
        Box::new(FairLane { id, shared: self.shared.clone() })
    }

    fn set_pace(&self, pace: Pace) {
        self.shared.state.lock().share.set_pace(pace);
    }

    fn handle_loss(&self, loss: Loss) -> Advice {
        self.shared.state.lock().share.handle_loss(loss)
    }

    fn is_crowded(&self) -> bool {
        self.shared.state.lock().share.is_crowded(Instant::now())
    }

    fn is_strained(&self) -> bool {
        self.shared.state.lock().share.is_strained()
    }
}

struct Shared {
    state: Mutex<State>,
    queued: Notify,
}

struct State {
    share: FairShare,
    waiting: HashMap<LaneId, Waiting>,
}

enum Waiting {
    Queued(Waker),
    Granted(usize),
}

impl State {
    fn dispatch(&mut self, now: Instant, asker: Option<LaneId>) {
        while let Some((lane, bytes)) = self.share.poll_grant(now) {
            let before = self.waiting.insert(lane, Waiting::Granted(bytes));
            if let Some(Waiting::Queued(waker)) = before.filter(|_| asker != Some(lane)) {
                waker.wake();
            }
        }
    }
}

impl Shared {
    async fn run(self: Arc<Self>) {
        loop {
            let pause = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                state.dispatch(now, None);
                state.share.poll_timeout(now)
            };
            match pause {
                Some(pause) => drop(tokio::time::timeout(pause, self.queued.notified()).await),
                None => self.queued.notified().await,
            }
        }
    }
}

struct FairLane {
    id: LaneId,
    shared: Arc<Shared>,
}

impl Lane for FairLane {
    fn poll_turn(&mut self, waker: &Waker) -> Poll<usize> {
        let mut state = self.shared.state.lock();
        let is_asking = !state.waiting.contains_key(&self.id);
        if is_asking {
            let now = Instant::now();
            state.share.handle_request(self.id, now);
            state.dispatch(now, Some(self.id));
        }
        if let Some(Waiting::Granted(bytes)) = state.waiting.remove(&self.id) {
            return Poll::Ready(bytes);
        }
        state.waiting.insert(self.id, Waiting::Queued(waker.clone()));
        if is_asking {
            self.shared.queued.notify_one();
        }
        Poll::Pending
    }
}

impl Drop for FairLane {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.share.leave(self.id);
        state.waiting.remove(&self.id);
    }
}
