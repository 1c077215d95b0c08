//! The window over a receiver's link, and the pulling of one piece through it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::paces::MUCH_SLOWER;
use crate::{Clock, Paces};

/// As many pieces are in flight as have arrived in this long. So a full link has about this much queued, whatever its
/// rate, and the window doubles with each round trip until then.
const QUEUE: Duration = Duration::from_millis(500);
/// The window has so many more.
const LEAST_WINDOW: usize = 2;
/// The same while pieces come within [`QUEUE`], which shows that the link has room.
const OPEN_WINDOW: usize = 8;
const LEAST_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Peers that answer within this count as equally quick, and share the load.
const QUICK: Duration = Duration::from_millis(50);
/// A peer that refuses a piece, or sends a false one, counts as this slow.
const REFUSAL: Duration = Duration::from_secs(5);
const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// A receiver's link, as its downloads see it.
pub struct Link<Peer> {
    clock: Clock,
    max_window: usize,
    least_timeout: Duration,
    state: Mutex<State<Peer>>,
    /// Held by whoever gets the next slot, so that slots are given in order.
    queue: tokio::sync::Mutex<()>,
    freed: Notify,
}

/// A place in the window, for one piece.
pub struct Slot<'a, Peer>(&'a Link<Peer>);

/// No holder has sent a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missed {
    /// How many have answered without it. The rest were silent.
    pub refusals: usize,
}

struct State<Peer> {
    slots: usize,
    /// When the last pieces arrived, oldest first.
    arrivals: VecDeque<Duration>,
    has_room: bool,
    paces: Paces<Peer>,
    /// Whom each open request has gone to and when, by its serial.
    open: BTreeMap<u64, (Peer, Duration)>,
    serial: u64,
    /// The highest serial that has brought a piece, and what that took.
    answered: (u64, Duration),
    /// The last arrival or probe, and how many probes have followed the last arrival.
    quiet_since: Duration,
    probes: u32,
}

/// An open request. Dropping it counts the wait against its peer.
struct Request<'a, Peer: Ord + Copy> {
    link: &'a Link<Peer>,
    serial: u64,
    peer: Peer,
    sent: Duration,
}

impl<Peer: Ord + Copy> Link<Peer> {
    /// At most `max_window` pieces are in flight, and a request gets at least `least_timeout`.
    pub fn new(clock: Clock, max_window: usize, least_timeout: Duration) -> Self {
        let state = State {
            slots: 0,
            arrivals: VecDeque::new(),
            has_room: false,
            paces: Paces::default(),
            open: BTreeMap::new(),
            serial: 0,
            answered: (0, Duration::ZERO),
            quiet_since: Duration::ZERO,
            probes: 0,
        };
        let state = Mutex::new(state);
        Self {
            clock,
            max_window,
            least_timeout,
            state,
            queue: <_>::default(),
            freed: Notify::new(),
        }
    }

    /// Waits until the window has room for another piece.
    pub async fn slot(&self) -> Slot<'_, Peer> {
        let _first = self.queue.lock().await;
        loop {
            let freed = self.freed.notified();
            if self.state.lock().take_slot(self.max_window, self.now()) {
                return Slot(self);
            }
            freed.await;
        }
    }

    fn now(&self) -> Duration {
        (self.clock.now)()
    }

    /// Opens a request to the one of these peers that should answer first, and takes it off the list.
    fn open(&self, untried: &mut Vec<Peer>) -> Option<Request<'_, Peer>> {
        let sent = self.now();
        let mut state = self.state.lock();
        let best = (0..untried.len()).min_by_key(|&place| state.cost(untried[place], sent))?;
        let peer = untried.remove(best);
        state.serial += 1;
        let serial = state.serial;
        state.open.insert(serial, (peer, sent));
        Some(Request { link: self, serial, peer, sent })
    }
}

impl<Peer: Ord + Copy> Slot<'_, Peer> {
    /// Pulls one piece. `ask` gives it only if it is the right one. Of holders that are as quick, the first is asked.
    pub async fn pull<T, Reply: Future<Output = Option<T>>>(
        self,
        holders: &[Peer],
        ask: impl Fn(Peer) -> Reply,
    ) -> Result<T, Missed> {
        let link = self.0;
        let mut untried = holders.to_vec();
        let mut asked = FuturesUnordered::new();
        let mut last = (0, Duration::ZERO);
        let mut refusals = 0;
        let mut wants_another = true;
        loop {
            if wants_another && let Some(request) = link.open(&mut untried) {
                last = (request.serial, request.sent);
                let reply = ask(request.peer);
                asked.push(request.wait_for(reply));
            }
            wants_another = tokio::select! {
                biased;
                answer = asked.next() => {
                    match answer.ok_or(Missed { refusals })? {
                        Ok(piece) => return Ok(piece),
                        Err(missed) => refusals += missed.refusals,
                    }
                    true
                }
                () = (link.clock.sleep)(REVIEW_EVERY), if !untried.is_empty() => {
                    link.state.lock().take_hedge(last, holders, link.now())
                }
            };
        }
    }
}

impl<Peer> Drop for Slot<'_, Peer> {
    fn drop(&mut self) {
        self.0.state.lock().slots -= 1;
        self.0.freed.notify_waiters();
    }
}

impl<Peer: Ord + Copy> Request<'_, Peer> {
    async fn wait_for<T>(self, reply: impl Future<Output = Option<T>>) -> Result<T, Missed> {
        let link = self.link;
        let timeout = link.state.lock().paces.timeout(self.peer, link.least_timeout);
        let answer = tokio::select! {
            biased;
            answer = reply => answer,
            () = (link.clock.sleep)(timeout) => return Err(Missed { refusals: 0 }),
        };
        let now = link.now();
        let mut state = link.state.lock();
        state.open.remove(&self.serial);
        match answer {
            Some(_) => state.arrive(&self, now),
            None => state.paces.unanswered(self.peer, REFUSAL, now),
        }
        answer.ok_or(Missed { refusals: 1 })
    }
}

impl<Peer: Ord + Copy> Drop for Request<'_, Peer> {
    fn drop(&mut self) {
        let now = self.link.now();
        let mut state = self.link.state.lock();
        if state.open.remove(&self.serial).is_some() {
            state.paces.unanswered(self.peer, now - self.sent, now);
        }
    }
}

impl<Peer: Ord + Copy> State<Peer> {
    fn take_slot(&mut self, max_window: usize, now: Duration) -> bool {
        while self.arrivals.pop_front_if(|arrived| *arrived + QUEUE < now).is_some() {}
        let window = self.arrivals.len() + if self.has_room { OPEN_WINDOW } else { LEAST_WINDOW };
        let is_free = self.slots < window.min(max_window);
        self.slots += usize::from(is_free);
        is_free
    }

    /// About how long one more request would take at this peer.
    fn cost(&self, peer: Peer, now: Duration) -> Duration {
        let waits = self.open.values().filter(|(other, _)| *other == peer);
        let waits = waits.map(|(_, sent)| now.saturating_sub(*sent));
        let pace = self.paces.of(peer).unwrap_or_default().max(QUICK);
        waits.clone().fold(pace, Duration::max) * (1 + waits.count() as u32)
    }

    fn arrive(&mut self, request: &Request<Peer>, now: Duration) {
        let latency = now - request.sent;
        self.paces.answered(request.peer, latency, now);
        self.arrivals.push_back(now);
        self.has_room = latency < QUEUE;
        self.answered = self.answered.max((request.serial, latency));
        self.quiet_since = now;
        self.probes = 0;
    }

    /// Whether to ask another holder as well, for a piece that was last asked for with this serial and at this time.
    ///
    /// A late piece may only be queued in the link, where a second copy would make all of them later. So, as in TCP's
    /// RACK, it must have been overtaken. While nothing arrives, one piece probes, at intervals that double.
    fn take_hedge(
        &mut self,
        (serial, sent): (u64, Duration),
        holders: &[Peer],
        now: Duration,
    ) -> bool {
        let (newest, latency) = self.answered;
        // The paces lag when a burst fills the link.
        let delay = self.paces.hedge_delay(holders, LEAST_HEDGE_DELAY).max(MUCH_SLOWER * latency);
        if now < sent + delay {
            return false;
        } else if serial < newest {
            return true;
        }
        let is_probe_due = now >= self.quiet_since + delay * (1 << self.probes.min(4));
        if is_probe_due {
            self.quiet_since = now;
            self.probes += 1;
        }
        is_probe_due
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep, sleep_until};

    use super::*;

    const PIECES: u32 = 300;
    const PIECE_BITS: u32 = 8 * (256 << 10);

    /// Pulls every piece from three peers, of which the first takes this much longer. Returns the time that it took, and
    /// the pieces that were sent, each as a multiple of the least.
    async fn download(mbps: u32, round_trip: Duration, lag: Duration) -> [f64; 2] {
        let link = Link::new(Clock::tokio(), 96, Duration::from_secs(5));
        let each = Duration::from_micros((PIECE_BITS / mbps).into());
        let began = Instant::now();
        let free_at = Cell::new(began);
        let sent = Cell::new(0);
        let ask = async |peer| {
            sleep(round_trip + if peer == 0 { lag } else { Duration::ZERO }).await;
            sent.set(sent.get() + 1);
            free_at.set(free_at.get().max(Instant::now()) + each);
            sleep_until(free_at.get()).await;
            Some(())
        };
        let pull = async |_| while link.slot().await.pull(&[0, 1, 2], &ask).await.is_err() {};
        join_all((0..PIECES).map(pull)).await;
        [began.elapsed().div_duration_f64(PIECES * each), f64::from(sent.get()) / f64::from(PIECES)]
    }

    #[tokio::test(start_paused = true)]
    async fn any_link_is_filled_and_carries_each_piece_about_once_even_beside_a_slow_or_silent_peer()
     {
        for mbps in [1, 10, 100] {
            for round_trip in [0, 200].map(Duration::from_millis) {
                for lag in [0, 3, 3600].map(Duration::from_secs) {
                    let [time, sent] = download(mbps, round_trip, lag).await;
                    let case =
                        format!("{mbps} Mbit/s, {round_trip:?}, {lag:?}: {time:.2} {sent:.2}");
                    println!("{case}");
                    assert!(time < 1.5 && sent < 1.1, "{case}");
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_is_told_from_silence() {
        let link = Link::new(Clock::tokio(), 8, Duration::from_secs(5));
        let ask = async |peer| if peer == 0 { None::<()> } else { std::future::pending().await };
        assert_eq!(link.slot().await.pull(&[0, 1, 2], ask).await, Err(Missed { refusals: 1 }));
        assert_eq!(link.slot().await.pull(&[], ask).await, Err(Missed { refusals: 0 }));
    }
}
