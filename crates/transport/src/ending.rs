//! The one rule for how a carried connection ends. The proxies, the TUN, bypassed connections and the exit all copy by it.
//!
//! In each direction, every byte that the source gave is delivered, and then its end or its error, as it was given.
//!
//! - A source that fails is not reported until its sink has acknowledged all that came before, since a reset discards
//!   what has not been sent.
//! - A sink that takes no more ends only its own direction. Its peer's last bytes are still to be read.
//! - What can no longer be passed on is discarded, up to a limit, since its writer may read nothing until it has been
//!   taken. One that writes on past the limit, and reads nothing, is given up.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Sleep, sleep};
use tollgate_session::Liveness;

/// How long a peer may read nothing while it is blocked in a write to one that has gone.
const DEADLOCK: Duration = Liveness::GIVE_UP_AFTER.saturating_add(Liveness::MAX_TIMEOUT);
const DEADLOCK_LOOK: Duration = Duration::from_secs(2);
/// So much is discarded, and twice what has been carried the other way, which leaves room for an echo.
const LEAST_DISCARDED: u64 = 256 << 10;

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// From the application to its site.
    Up,
    /// From the site to the application.
    Down,
}

/// What came of copying in one direction.
#[derive(Debug)]
pub enum Step {
    /// Some bytes were copied, and it is another connection's turn. The task will be woken.
    Yield,
    /// The source has no more.
    End,
    /// The source has failed.
    Failed(io::Error),
    /// The sink takes no more.
    Refused(io::Error),
}

/// The sources and sinks of a connection's two directions.
pub trait Ends {
    /// Copies what it can.
    fn poll_copy(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<Step>;

    /// Gives the sink a clean end.
    fn poll_end(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<io::Result<()>>;

    /// Waits until dropping the sink would lose nothing that was copied to it. Nothing more will be.
    fn poll_delivered(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<()>;

    /// Tells the source, if it can be told, that no more of it will be passed on.
    fn refuse(&mut self, way: Way);

    /// Throws away some of a refused source's bytes. Returns how many, or 0 once it needs no more of that.
    fn poll_discard(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<u64>;

    /// How many bytes have been copied.
    fn copied(&self, way: Way) -> u64;

    /// How many the sink's peer has acknowledged, if that is known. Writes would not show a slow reader.
    fn acknowledged(&self, _: Way) -> Option<u64> {
        None
    }
}

/// How far a connection has come towards its end.
pub struct Closing {
    states: [State; 2],
    /// The direction that yielded last comes second.
    order: [Way; 2],
    /// A socket reports its error once. If a write has had it, reads end as if the stream were whole.
    taken_errors: [Option<io::ErrorKind>; 2],
    failure: Option<io::Error>,
    deadlock: Option<Deadlock>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Open,
    /// The source's clean end is being passed on.
    Ending,
    /// The source has ended or failed, and the sink may not have all of it yet.
    Draining,
    /// The sink is gone, and so many of the source's bytes have been thrown away.
    Discarding(u64),
    Over,
}

struct Deadlock {
    next_look: Pin<Box<Sleep>>,
    progress: (u64, Option<u64>),
    still: Duration,
}

impl Way {
    fn opposite(self) -> Self {
        match self {
            Self::Up => Self::Down,
            Self::Down => Self::Up,
        }
    }
}

impl Closing {
    /// For a connection that is open both ways, and copies this way first.
    pub fn new(first: Way) -> Self {
        Self {
            states: [State::Open; 2],
            order: [first, first.opposite()],
            taken_errors: [None; 2],
            failure: None,
            deadlock: None,
        }
    }

    /// Copies until both directions have ended. After an error, reset both peers: each has all that it can be given.
    pub fn poll(&mut self, ends: &mut impl Ends, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        for way in self.order {
            if self.advance(ends, way, cx) {
                self.order = [way.opposite(), way];
                return Poll::Pending;
            }
        }
        if self.failure.is_none() {
            let is_over = self.states == [State::Draining; 2];
            return if is_over { Poll::Ready(Ok(())) } else { Poll::Pending };
        }
        let mut is_over = true;
        for way in self.order {
            let is_blocked = self.discard(ends, way.opposite(), cx);
            let state = &mut self.states[way as usize];
            if *state == State::Draining && ends.poll_delivered(way, cx).is_ready() {
                *state = State::Over;
            }
            is_over &= matches!(state, State::Discarding(_) | State::Over)
                || is_blocked && self.poll_deadlock(ends, way, cx).is_ready();
        }
        self.failure.take_if(|_| is_over).map_or(Poll::Pending, |error| Poll::Ready(Err(error)))
    }

    /// A write to this direction's sink has failed.
    pub fn handle_refusal(&mut self, ends: &mut impl Ends, way: Way, error: io::Error) {
        // These mean that the peer finished first, or that its error is still there for a read.
        if !matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::NotConnected) {
            self.taken_errors[way.opposite() as usize] = Some(error.kind());
        }
        self.failure.get_or_insert(error);
        self.refuse(ends, way);
    }

    /// Returns whether the direction has yielded.
    fn advance(&mut self, ends: &mut impl Ends, way: Way, cx: &mut Context<'_>) -> bool {
        if self.states[way as usize] == State::Open {
            match ends.poll_copy(way, cx) {
                Poll::Pending => {}
                Poll::Ready(Step::Yield) => return true,
                Poll::Ready(Step::End) => match self.taken_errors[way as usize] {
                    Some(kind) => self.handle_failure(ends, way, kind.into()),
                    None => self.states[way as usize] = State::Ending,
                },
                Poll::Ready(Step::Failed(error)) => self.handle_failure(ends, way, error),
                Poll::Ready(Step::Refused(error)) => self.handle_refusal(ends, way, error),
            }
        }
        if self.states[way as usize] == State::Ending {
            match ends.poll_end(way, cx) {
                Poll::Pending => {}
                Poll::Ready(Ok(())) => self.states[way as usize] = State::Draining,
                Poll::Ready(Err(error)) => self.handle_refusal(ends, way, error),
            }
        }
        false
    }

    fn handle_failure(&mut self, ends: &mut impl Ends, way: Way, error: io::Error) {
        self.failure = Some(error);
        self.states[way as usize] = State::Draining;
        let opposite = &mut self.states[way.opposite() as usize];
        match opposite {
            State::Open | State::Ending => self.refuse(ends, way.opposite()),
            State::Draining => *opposite = State::Over,
            State::Discarding(_) | State::Over => {}
        }
    }

    fn refuse(&mut self, ends: &mut impl Ends, way: Way) {
        self.states[way as usize] = State::Discarding(0);
        ends.refuse(way);
    }

    /// Returns whether the source has passed its limit, and so may be blocked.
    fn discard(&mut self, ends: &mut impl Ends, way: Way, cx: &mut Context<'_>) -> bool {
        let limit = LEAST_DISCARDED + 2 * ends.copied(way.opposite());
        let state = &mut self.states[way as usize];
        while let State::Discarding(discarded) = state {
            if *discarded > limit {
                return true;
            }
            match ends.poll_discard(way, cx) {
                Poll::Pending => break,
                Poll::Ready(0) => *state = State::Over,
                Poll::Ready(bytes) => *discarded += bytes,
            }
        }
        false
    }

    fn poll_deadlock(&mut self, ends: &impl Ends, way: Way, cx: &mut Context<'_>) -> Poll<()> {
        let progress = || (ends.copied(way), ends.acknowledged(way));
        let deadlock = self.deadlock.get_or_insert_with(|| Deadlock {
            next_look: Box::pin(sleep(DEADLOCK_LOOK)),
            progress: progress(),
            still: Duration::ZERO,
        });
        while deadlock.still < DEADLOCK {
            ready!(deadlock.next_look.as_mut().poll(cx));
            deadlock.next_look.set(sleep(DEADLOCK_LOOK));
            let before = std::mem::replace(&mut deadlock.progress, progress());
            let is_still = before == deadlock.progress;
            deadlock.still = if is_still { deadlock.still + DEADLOCK_LOOK } else { Duration::ZERO };
        }
        Poll::Ready(())
    }
}
