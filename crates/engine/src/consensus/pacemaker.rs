//! Decides when a view has timed out.
//!
//! Timeouts are multiples of a measured *step*: the time from this validator's part in a view, a proposal or a
//! timeout, until a quorum's votes end the view. So a step holds a trip and the syncs on its way. The median of
//! 2f + 1 steps is taken, which faulty leaders cannot move. If over f + 1 views time out in a row all the same, the
//! timeouts double. A leader that has fallen silent is not waited for at all.
//!
//! Simplex fixes its timeouts when it starts. So it is given a [placeholder](Timer::placeholder) of many years for
//! each, and a [clock](Paced) that recognises those and wakes it when the pacemaker says.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::{BlobVersion, Clock, Error, Storage};
use parking_lot::Mutex;
use tollgate_protocol::ValidatorId;

use super::{Run, Runtime, gossip};
use crate::Committee;
use crate::overlay::Overlay;

/// A proposal needs up to three syncs and two trips, and a step has at least one of each.
const PROPOSAL_STEPS: u32 = 4;
/// No timeout is over this many times `leader_timeout`.
const MAX_STRETCH: u32 = 16;
/// Views also fail while too few may vote, and the log then waits out a doubled timeout once they may. Slow links
/// and disks need no doubling, since they lengthen the step.
const MAX_DOUBLINGS: u32 = 2;
const LEAST_SAMPLES: usize = 5;
/// Doubled timeouts are halved again after so many final blocks.
const RELAX_AFTER_BLOCKS: u64 = 128;
/// How often to look whether a leader that is waited for has fallen silent.
const RECHECK: Duration = Duration::from_millis(50);
const DECADE: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// One of simplex's timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timer {
    /// From a view's start, for the leader's block.
    Proposal = 1,
    /// From a view's start, for the votes on that block.
    Votes = 2,
    /// Between repeats of a vote to skip.
    Retry = 3,
}

/// What views have taken lately. It has no clock.
#[derive(Default)]
pub(super) struct Estimator {
    steps: VecDeque<Duration>,
    /// When the present view began.
    entered: Option<SystemTime>,
    /// When it had its proposal, or else timed out.
    step_began: Option<SystemTime>,
    doublings: u32,
    /// The views that have timed out since the block at `finalized`.
    fruitless: usize,
    finalized: u64,
    /// The height at which `doublings` last changed.
    doubled_at: u64,
}

/// The timers of one term's simplex.
pub(super) struct Pacemaker {
    run: Arc<Run>,
    committee: Committee,
    started: Duration,
    /// Of the view after the last that has a certificate, which simplex may not have entered yet.
    pub next_leader: Mutex<Option<ValidatorId>>,
    /// Of the view that began then.
    leader: Mutex<Option<(SystemTime, Option<ValidatorId>)>>,
}

/// The runtime that simplex is given.
pub(super) type Paced<E> = Overlay<E, Arc<Pacemaker>>;

impl Timer {
    /// Longer than every placeholder.
    pub const NEVER: Duration = DECADE.saturating_mul(4);

    pub fn placeholder(self) -> Duration {
        DECADE * self as u32
    }

    /// The timer that has so long left to run.
    fn with(left: Duration) -> Option<Self> {
        let is_near = |timer: &Self| timer.placeholder().abs_diff(left) < DECADE / 2;
        [Self::Proposal, Self::Votes, Self::Retry].into_iter().find(is_near)
    }
}

impl Estimator {
    /// Takes note that a timer which was set at `since` is running.
    fn handle_timer(&mut self, timer: Timer, since: SystemTime, now: SystemTime, faults: usize) {
        if timer != Timer::Retry && self.entered.replace(since) != Some(since) {
            let step = self.step_began.take().and_then(|began| since.duration_since(began).ok());
            self.steps.extend(step);
            while self.steps.len() > LEAST_SAMPLES.max(2 * faults + 1) {
                self.steps.pop_front();
            }
        }
        if timer == Timer::Votes {
            self.step_began.get_or_insert(now);
        }
    }

    /// Takes note that the present view has timed out, though its leader is there.
    fn handle_timeout(&mut self, faults: usize) {
        self.fruitless += 1;
        if self.fruitless > faults + 1 && self.doublings < MAX_DOUBLINGS {
            tracing::warn!(step = ?self.step(), "every view times out, so the timeouts are doubled");
            self.fruitless = 0;
            self.doublings += 1;
            self.doubled_at = self.finalized;
        }
    }

    fn handle_finalized(&mut self, height: u64) {
        if std::mem::replace(&mut self.finalized, height) != height {
            self.fruitless = 0;
        }
        if self.doublings > 0 && height >= self.doubled_at + RELAX_AFTER_BLOCKS {
            self.doublings -= 1;
            self.doubled_at = height;
        }
    }

    pub fn step(&self) -> Duration {
        let mut steps = Vec::from_iter(self.steps.iter().copied());
        // The first view after a start may have lasted as long as an outage did.
        steps.resize(steps.len().max(LEAST_SAMPLES), Duration::ZERO);
        steps.sort_unstable();
        steps[(steps.len() - 1) / 2]
    }

    /// How long a leader can keep its block back, and still have it arrive in time. Voters may be a step ahead of it,
    /// and the block takes another. The last step counts too, since the median is slow to follow a change.
    /// Nothing comes in less than a step, so less is none. Nor is there any where views have been timing out.
    pub fn slack(&self, base: Duration, pause: Duration) -> Duration {
        let step = self.step().max(self.steps.back().copied().unwrap_or_default());
        let slack =
            self.timeout(Timer::Proposal, base, pause).saturating_sub(2 * step).min(base / 3);
        if slack < step || self.doublings > 0 { Duration::ZERO } else { slack }
    }

    /// How long a timer runs, given the configured `base` and how long an idle leader may `pause`.
    fn timeout(&self, timer: Timer, base: Duration, pause: Duration) -> Duration {
        let stretch = |least: Duration| {
            (least.max(self.step() * PROPOSAL_STEPS) * (1 << self.doublings))
                .min(base * MAX_STRETCH)
        };
        match timer {
            Timer::Proposal => pause + stretch(base / 2),
            // Voters may have to fetch and check a full block, which no earlier step foretells.
            Timer::Votes => stretch(base / 2) + stretch(base).max(pause),
            Timer::Retry => stretch(base) / 2,
        }
    }
}

impl Pacemaker {
    pub fn new(run: Arc<Run>, committee: Committee) -> Arc<Self> {
        let started = run.shared.host.uptime();
        Arc::new(Self {
            run,
            committee,
            started,
            next_leader: Mutex::default(),
            leader: Mutex::default(),
        })
    }

    /// Ends when a timer does, which has already run for so long at `now`.
    async fn expiry(self: Arc<Self>, timer: Timer, since: SystemTime, now: SystemTime) {
        let Run { shared, estimator, .. } = &*self.run;
        let faults = self.committee.max_faults();
        let called = shared.host.uptime();
        let current = || now + (shared.host.uptime() - called);
        estimator.lock().handle_finalized(shared.progress.read(|progress| progress.finalized));
        estimator.lock().handle_timer(timer, since, now, faults);
        let pause = self.run.idle_pause();
        let due = since + estimator.lock().timeout(timer, shared.timing.leader_timeout, pause);
        // A leader that dies while it sends its block leaves those who got it waiting for the others' votes.
        let leader = (timer != Timer::Retry).then(|| self.leader_since(since)).flatten();
        let is_skipped = || leader.is_some_and(|leader| self.is_absent(leader));
        while let Ok(left) = due.duration_since(current())
            && !left.is_zero()
            && !is_skipped()
        {
            shared.host.sleep(if leader.is_some() { left.min(RECHECK) } else { left }).await;
        }
        if timer != Timer::Retry {
            estimator.lock().step_began = Some(current());
            if !is_skipped() {
                estimator.lock().handle_timeout(faults);
            }
        }
    }

    fn leader_since(&self, entered: SystemTime) -> Option<ValidatorId> {
        let mut leader = self.leader.lock();
        if leader.is_none_or(|(known, _)| known != entered) {
            *leader = Some((entered, *self.next_leader.lock()));
        }
        leader.and_then(|(_, leader)| leader)
    }

    /// Whether a leader has fallen silent or stopped voting, and a quorum has not.
    fn is_absent(&self, leader: ValidatorId) -> bool {
        let Run { shared, estimator, .. } = &*self.run;
        let base = shared.timing.leader_timeout;
        let longest_silence =
            gossip::SILENCE.max(gossip::TICK + estimator.lock().step() * PROPOSAL_STEPS);
        let longest_view = estimator.lock().timeout(Timer::Votes, base, Duration::ZERO);
        let is_new = shared.host.uptime() < self.started + longest_view;
        let is_present = |&member: &ValidatorId| {
            member == shared.me
                || (shared.mux.silence(member).is_some_and(|silence| silence < longest_silence)
                    && (is_new || shared.mux.has_voted_within(member, longest_view)))
        };
        !is_present(&leader)
            && self.committee.members().iter().filter(|member| is_present(member)).count()
                >= self.committee.quorum()
    }
}

impl<E: Runtime> Clock for Paced<E> {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E> {
        use futures::future::Either;
        let now = self.current();
        match Timer::with(deadline.duration_since(now).unwrap_or_default()) {
            Some(timer) => {
                Either::Left(self.own.clone().expiry(timer, deadline - timer.placeholder(), now))
            }
            None => Either::Right(self.inner.sleep_until(deadline)),
        }
    }
}

impl<E: Runtime> governor::clock::Clock for Paced<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Runtime> governor::clock::ReasonablyRealtime for Paced<E> {}

impl<E: Runtime> Storage for Paced<E> {
    type Blob = E::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULTS: usize = 10;

    fn proposal_ms(estimator: &Estimator) -> u128 {
        estimator.timeout(Timer::Proposal, Duration::from_secs(1), Duration::ZERO).as_millis()
    }

    /// After views with steps of these lengths.
    fn after(steps_ms: impl IntoIterator<Item = u64>) -> Estimator {
        let mut estimator = Estimator::default();
        let mut now = SystemTime::UNIX_EPOCH;
        for step_ms in steps_ms.into_iter().chain([0]) {
            estimator.handle_timer(Timer::Votes, now, now, FAULTS);
            now += Duration::from_millis(step_ms);
        }
        estimator
    }

    #[test]
    fn timeouts_follow_the_step_between_a_floor_and_a_cap() {
        let timeouts = [1, 200, 2_000, 60_000].map(|step| proposal_ms(&after([step; 30])));
        assert_eq!(timeouts, [500, 800, 8_000, 16_000]);
        assert_eq!(proposal_ms(&after([2_000; 30].into_iter().chain([1; 11]))), 500);
    }

    #[test]
    fn a_leader_keeps_its_block_back_only_while_the_timeout_has_room() {
        let slack_ms = |last_step| {
            let estimator = after([100; 30].into_iter().chain([last_step]));
            estimator.slack(Duration::from_secs(1), Duration::from_millis(150)).as_millis()
        };
        assert_eq!([100, 200, 250].map(slack_ms), [333, 250, 0]);
    }

    #[test]
    fn a_partition_before_some_failed_views_is_not_taken_for_slow_disks() {
        assert_eq!(proposal_ms(&after([100, 100, 40_000, 100])), 500);
        assert_eq!(proposal_ms(&after([40_000, 40_000])), 500);
    }

    #[test]
    fn faulty_leaders_in_a_row_stretch_no_timeout() {
        let mut estimator = after([100; 30].into_iter().chain([1_400; FAULTS]));
        for height in 1..5 {
            (0..FAULTS).for_each(|_| estimator.handle_timeout(FAULTS));
            estimator.handle_finalized(height);
        }
        assert_eq!(proposal_ms(&estimator), 500);
    }

    #[test]
    fn more_failures_than_faults_explain_double_the_timeouts_for_a_while() {
        let mut estimator = after([100; 30]);
        (0..FAULTS + 2).for_each(|_| estimator.handle_timeout(FAULTS));
        estimator.handle_finalized(1);
        assert_eq!(proposal_ms(&estimator), 1_000);
        assert_eq!(estimator.slack(Duration::from_secs(1), Duration::ZERO), Duration::ZERO);
        estimator.handle_finalized(RELAX_AFTER_BLOCKS);
        assert_eq!(proposal_ms(&estimator), 500);
    }
}
