//! A node's retry budget, which keeps late answers from bringing more requests. It does no I/O.
//!
//! A new request is free while the ledger answers. Three kinds take a token, whichever loop makes them:
//!
//! - a copy, which is sent while another route has the request;
//! - any request after a route has said that it is behind;
//! - any request in a *stall*, when the node has waited [`STALLED_AFTER`] with no answer to anything.
//!
//! A prompt answer fills the bucket. Otherwise a token comes after a quarter of the wait so far, up to a limit. So a
//! short outage is not noticed late, and a long one costs one question in 9 s, like TCP's zero-window probe. Validators
//! hold each for longer than that, and the first answer releases all that waited.
//!
//! Liars cannot keep the tokens to themselves. Each goes to the route that has gone longest unasked, and comes back
//! if that route is down or says no. A node that reaches only as many routes as may lie dials the rest for free.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::Params;
use tollgate_protocol::rpc::{self, RpcError};

use crate::CallError;

/// By then a validator that lives has answered, unless the ledger is halted or overloaded.
const STALLED_AFTER: Duration = Duration::from_millis(rpc::WAIT_MS);
/// Under the 10 s for which validators hold a question, and which the ledger gives relays after an outage.
pub(crate) const LONGEST_URGENT_PAUSE: Duration = Duration::from_secs(9);
/// Users are 50 times as many as relays, and have no deadline.
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
/// A pause is this part of the wait so far.
const WAIT_PART: u32 = 4;
const BURST: f32 = 6.0;
/// In a stall a relay still forwards a few requests, since it cannot see which are for the directory, and need no quorum.
const FORWARD_BURST: f32 = 16.0;
const FORWARDS_PER_PAUSE: u32 = 4;
/// Whichever kind took the last token waits for this much more than one, so that kinds take turns.
const YIELD: f32 = 1.0 / 64.0;

/// What a request means to the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Answered at once, even in a halt. Its caller sets its pace.
    Immediate,
    /// It may be held for long on a healthy ledger, so its silence says nothing.
    LongPoll,
    /// A transaction, or a payout that is due.
    Ordinary,
    /// Claims or reports, which have a deadline.
    Staked,
    /// An empty read, to learn when a stall ends.
    Probe,
    /// A user's sealed request. A user can make it slow on purpose, so it has buckets of its own.
    Forwarded,
}

/// One request that a call wants to send.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand {
    pub kind: Kind,
    /// For a copy, the pause between tokens that its hedge delay calls for.
    pub copy_pause: Option<Duration>,
    /// When its call began to wait to send it.
    pub since: Instant,
    /// No answer is expected before this.
    pub due: Instant,
    /// Whether its call has a reserve left.
    pub has_reserve: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Send it by this route.
    Send(usize, Payment),
    /// Ask again then, or once anything has changed.
    Wait(Instant),
    /// Leave these routes out. The call must be free to dial those that are down.
    Skip,
}

/// What a request was sent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Payment {
    Free,
    Reserve,
    Token(Share),
}

/// Names a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Share {
    Own,
    Forwards,
    ForwardedCopies,
}

/// How a route last replied, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Serving,
    CatchingUp,
    Down,
}

pub(crate) struct Budget {
    longest_urgent_pause: Duration,
    longest_pause: Duration,
    /// By [`Share`].
    buckets: [Bucket; 3],
    last_taker: Kind,
    wait: Wait,
}

/// What has happened since the ledger was last seen to run.
#[derive(Default)]
struct Wait {
    /// When the first answer was due.
    since: Option<Instant>,
    /// The last word of a route that is behind.
    pushback: Option<RpcError>,
    has_sent_staked: bool,
    has_probed: bool,
    /// How often a call has found a route worse than before.
    worsenings: usize,
    /// By their places.
    routes: BTreeMap<usize, RouteState>,
}

#[derive(Clone, Copy, Default)]
struct RouteState {
    asked: Option<Instant>,
    health: Health,
    /// Whether it has put off claims or reports. A reserve is for reaching other routes.
    has_refused_staked: bool,
}

/// A token bucket whose rate is given at each use.
struct Bucket {
    burst: f32,
    tokens: f32,
    counted: Instant,
    /// When the last prompt answer came.
    filled: Option<Instant>,
}

impl Budget {
    pub fn new(params: &Params, now: Instant) -> Self {
        let epoch = Duration::from_millis(params.epoch_ms);
        let bucket = |burst| Bucket { burst, tokens: burst, counted: now, filled: None };
        Self {
            longest_urgent_pause: (epoch / 18).clamp(SHORTEST_PAUSE, LONGEST_URGENT_PAUSE),
            longest_pause: (epoch / 15).clamp(SHORTEST_PAUSE, LONGEST_PAUSE),
            buckets: [BURST, FORWARD_BURST, BURST].map(bucket),
            last_taker: Kind::Immediate,
            wait: Wait::default(),
        }
    }

    /// Decides whether one of the `candidates`, best first, may be asked now. There are so many `routes` in all.
    pub fn take(
        &mut self,
        demand: Demand,
        candidates: &VecDeque<usize>,
        routes: usize,
        now: Instant,
    ) -> Verdict {
        let Some(&first) = candidates.front() else { return Verdict::Skip };
        let is_cut_off = self.is_cut_off(routes);
        let is_down = |route: usize| self.route(route).health == Health::Down;
        let down = candidates.iter().copied().find(|&route| is_cut_off && is_down(route));
        let is_reserved =
            |route: usize| demand.has_reserve && !self.route(route).has_refused_staked;
        let reserved = candidates.iter().copied().find(|&route| is_reserved(route));
        let (route, payment) = match self.price(demand, now) {
            None => (first, Payment::Free),
            Some(_) if down == Some(first) => (first, Payment::Free),
            Some(_) if let Some(reserved) = reserved => (reserved, Payment::Reserve),
            Some((share, pause)) => match (self.take_token(demand.kind, share, pause, now), down) {
                (Ok(()), _) if share == Share::Own => {
                    let stalest = candidates.iter().copied().min_by_key(|&it| self.route(it).asked);
                    (stalest.unwrap_or(first), Payment::Token(share))
                }
                (Ok(()), _) => (first, Payment::Token(share)),
                (Err(_), Some(down)) => (down, Payment::Free),
                (Err(_), None) if is_cut_off => return Verdict::Skip,
                (Err(until), None) => return Verdict::Wait(until),
            },
        };
        if demand.kind.expects_news() {
            let due = demand.due.max(now);
            self.wait.since = Some(self.wait.since.map_or(due, |since| since.min(due)));
            self.wait.has_sent_staked |= demand.kind == Kind::Staked;
            self.wait.has_probed |= demand.kind == Kind::Probe;
        }
        if demand.kind.expects_news() || payment == Payment::Token(Share::Own) {
            self.wait.routes.entry(route).or_default().asked = Some(now);
        }
        Verdict::Send(route, payment)
    }

    /// A route has given an answer that its call accepts. Returns whether that may release a request that waits.
    pub fn handle_answer(
        &mut self,
        kind: Kind,
        route: usize,
        payment: Payment,
        is_prompt: bool,
        now: Instant,
    ) -> bool {
        self.set_health(route, Health::Serving);
        match kind {
            Kind::Immediate | Kind::LongPoll => self.refund(payment),
            // A relay cannot read the answer, so that is no news of the ledger.
            Kind::Forwarded if is_prompt && !self.is_stalled(now) => {
                self.buckets[Share::ForwardedCopies as usize].fill(now);
                true
            }
            Kind::Forwarded => false,
            Kind::Ordinary | Kind::Staked | Kind::Probe => {
                if is_prompt {
                    self.buckets[Share::Own as usize].fill(now);
                }
                self.handle_news(now) || is_prompt
            }
        }
    }

    /// A route has given none. It returns the same.
    pub fn handle_failure(
        &mut self,
        kind: Kind,
        route: usize,
        payment: Payment,
        error: &CallError,
    ) -> bool {
        let health = Health::after(error);
        let state = self.wait.routes.entry(route).or_default();
        let has_gone = health == Health::Down && state.health != health;
        self.wait.worsenings += usize::from(health > state.health);
        state.health = health;
        match error {
            CallError::Unanswered(
                error @ (RpcError::Busy | RpcError::NotYet | RpcError::CatchingUp),
            ) => {
                state.has_refused_staked |= kind == Kind::Staked;
                if kind.expects_news() {
                    self.wait.pushback = Some(error.clone());
                }
                false
            }
            _ => self.refund(payment) || has_gone,
        }
    }

    /// The ledger has been seen to run. It returns the same.
    pub fn handle_news(&mut self, now: Instant) -> bool {
        let was_repeating = self.is_repeating(now);
        self.wait = Wait::default();
        was_repeating
    }

    /// The routes have other places now.
    pub fn forget_routes(&mut self) {
        self.wait.routes.clear();
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.waited(now) >= STALLED_AFTER
    }

    /// Why a call was kept from asking.
    pub fn excuse(&self) -> RpcError {
        self.wait.pushback.clone().unwrap_or(RpcError::NotYet)
    }

    /// The pause between a relay's questions in a long stall.
    pub fn longest_urgent_pause(&self) -> Duration {
        self.longest_urgent_pause
    }

    /// Whether the routes that are not down could all be liars.
    pub fn is_cut_off(&self, routes: usize) -> bool {
        self.has_quorum_as_bad_as(Health::Down, routes)
    }

    pub fn has_quorum_as_bad_as(&self, health: Health, routes: usize) -> bool {
        let bad = self.wait.routes.range(..routes).filter(|(_, state)| state.health >= health);
        bad.count() >= routes - routes.saturating_sub(1) / 3
    }

    pub fn set_health(&mut self, route: usize, health: Health) {
        self.wait.routes.entry(route).or_default().health = health;
    }

    pub fn health(&self, route: usize) -> Health {
        self.route(route).health
    }

    /// How often calls have found a route worse than before. In a stall a liar can add one for each turn that it gets.
    pub fn worsenings(&self) -> usize {
        self.wait.worsenings
    }

    /// The bucket that a request takes a token from, unless it is free, and the pause between tokens.
    fn price(&self, demand: Demand, now: Instant) -> Option<(Share, Duration)> {
        let is_stalled = self.is_stalled(now);
        // One prompt answer shows that some validator works, and releases every copy that waited for it.
        let copy_pause = |share: Share| {
            demand.copy_pause.filter(|_| self.buckets[share as usize].filled <= Some(demand.since))
        };
        let longest = match demand.kind {
            Kind::Immediate => return None,
            Kind::LongPoll if !is_stalled => return None,
            Kind::Forwarded => {
                let forward = (Share::Forwards, self.longest_urgent_pause / FORWARDS_PER_PAUSE);
                let copy = copy_pause(Share::ForwardedCopies);
                let copy = copy.map(|pause| (Share::ForwardedCopies, pause));
                return copy.or(is_stalled.then_some(forward));
            }
            Kind::LongPoll | Kind::Ordinary => self.longest_pause,
            Kind::Staked | Kind::Probe => self.longest_urgent_pause,
        };
        let is_repeat = self.is_repeating(now);
        let shortest = copy_pause(Share::Own).or(is_repeat.then_some(2 * SHORTEST_PAUSE))?;
        Some((Share::Own, (self.waited(now) / WAIT_PART).max(shortest).min(longest)))
    }

    /// Takes a token, or says when there will be one.
    fn take_token(
        &mut self,
        kind: Kind,
        share: Share,
        pause: Duration,
        now: Instant,
    ) -> Result<(), Instant> {
        // Claims that wait are probes themselves. Only once they take every token from ordinary requests do they need
        // a rival, lest a fault of their own keep the node from seeing that the ledger runs.
        let is_early = self.waited(now) < WAIT_PART * LONGEST_URGENT_PAUSE;
        if kind == Kind::Probe && self.wait.has_sent_staked && is_early {
            return Err(now + pause);
        }
        let is_own = share == Share::Own;
        // Once tokens are scarce, one that has come back from a dead route must still go to a request with a deadline.
        let has_deadline = self.wait.has_sent_staked || self.wait.has_probed;
        let needed = if is_own && has_deadline && pause > self.longest_urgent_pause {
            2.0
        } else if is_own && kind == self.last_taker {
            1.0 + YIELD
        } else {
            1.0
        };
        let is_stalled = self.is_stalled(now);
        let bucket = &mut self.buckets[share as usize];
        let tokens = bucket.tokens + (now - bucket.counted).div_duration_f32(pause);
        if tokens < needed {
            return Err(now + pause.mul_f32(needed - tokens) + Duration::from_millis(1));
        }
        // All relays stall at the same epoch's end, and must not stay in step.
        let cost = if is_stalled { tollgate_runtime::random_range(0.95..1.05) } else { 1.0 };
        bucket.tokens = tokens.min(bucket.burst) - cost;
        bucket.counted = now;
        if is_own {
            self.last_taker = kind;
        }
        Ok(())
    }

    /// Gives back a token, and returns whether one was paid.
    fn refund(&mut self, payment: Payment) -> bool {
        let Payment::Token(share) = payment else { return false };
        self.buckets[share as usize].tokens += 1.0;
        true
    }

    /// Whether any request of the node's own counts as a repeat.
    fn is_repeating(&self, now: Instant) -> bool {
        self.is_stalled(now) || self.wait.pushback.is_some()
    }

    fn waited(&self, now: Instant) -> Duration {
        self.wait.since.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    fn route(&self, route: usize) -> RouteState {
        self.wait.routes.get(&route).copied().unwrap_or_default()
    }
}

impl Kind {
    /// Whether a running ledger answers it soon, and a halted one never.
    pub fn expects_news(self) -> bool {
        matches!(self, Self::Ordinary | Self::Staked | Self::Probe)
    }
}

impl Health {
    pub fn after(error: &CallError) -> Self {
        match error {
            CallError::Unanswered(RpcError::Unreachable) => Self::Down,
            CallError::Unanswered(RpcError::CatchingUp) => Self::CatchingUp,
            _ => Self::Serving,
        }
    }
}

impl Bucket {
    fn fill(&mut self, now: Instant) {
        self.tokens = self.burst;
        self.filled = Some(now);
    }
}
