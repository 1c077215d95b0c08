//! The time that a validator puts in its blocks, and holds other leaders' to.
//!
//! That is its wall clock, unless the log is ahead of it. Then no epoch would end until the clock had
//! caught up, so the validator counts on from the log's own time. It counts a little slowly, so that the
//! two meet again. If the clock is absurd, as after a boot in 1970, they never would, and it keeps the pace.
//!
//! While `f` validators are down, one slow clock can refuse every block but its own. Then a leader now and
//! then offers its parent's time, which every voter takes. See [`Refusals`].

use std::time::Duration;

use tollgate_protocol::{Timestamp, ValidatorId};

use crate::{Block, Host};

/// How far ahead of a voter's clock a block may be, so that small errors cost no time.
pub(crate) const TOLERANCE_MS: u64 = 500;
/// A clock that is 10 years behind the log was never set.
const ABSURD_MS: u64 = 10 * 365 * 24 * 3_600_000;
/// A log that is ahead loses 1 ms in so many.
const SLEW: u64 = 10;
/// One block can fail in an outage, and the first after that must bear the true time.
const REFUSALS_BEFORE_YIELDING: u32 = 2;

#[derive(Clone, Copy, Default)]
pub(crate) struct Clock {
    /// The log's time at some [uptime](Host::uptime).
    observed: Option<(Timestamp, Duration)>,
    /// The application's time at the start. It stands still, since counting on from it would put whoever
    /// booted first ahead of the rest.
    pub floor: Timestamp,
}

impl Clock {
    /// Takes note of a block that has just become final.
    pub fn observe(&mut self, host: &dyn Host, block_time: Timestamp) {
        // Some honest clock has reached this much. Going by more would let a liar wind them all on.
        let confirmed = Timestamp(block_time.0.saturating_sub(TOLERANCE_MS));
        if self.counted(host) < Some(confirmed) {
            self.observed = Some((confirmed, host.uptime()));
        }
    }

    pub fn now(&self, host: &dyn Host) -> Timestamp {
        self.counted(host).unwrap_or_default().max(host.now()).max(self.floor)
    }

    fn counted(&self, host: &dyn Host) -> Option<Timestamp> {
        let (time, since) = self.observed?;
        let passed_ms = (host.uptime() - since).as_millis() as u64;
        let is_absurd = time.plus_ms(passed_ms).ms_since(host.now()) > ABSURD_MS;
        Some(time.plus_ms(if is_absurd { passed_ms } else { passed_ms - passed_ms / SLEW }))
    }
}

/// Tells when this validator's blocks are being refused for their time.
///
/// A block counts as refused if the log has gone on without it, and some leader's clock was seen to be
/// slow meanwhile. Any other turn starts the count again. So an outage, in which the log does not go on,
/// changes no block's time, and at most one turn in three succeeds with its parent's.
#[derive(Default)]
pub(crate) struct Refusals {
    /// The height of our last proposal, unless that is known to be final.
    proposed: Option<u64>,
    saw_slow_clock: bool,
    in_a_row: u32,
}

impl Refusals {
    /// Takes note of a proposal that has just arrived.
    pub fn saw_proposal(&mut self, time: Timestamp, now: Timestamp) {
        self.saw_slow_clock |= now.ms_since(time) > 2 * TOLERANCE_MS;
    }

    /// Takes note of a block that is in the log.
    pub fn saw_accepted(&mut self, block: &Block, me: ValidatorId) {
        self.proposed.take_if(|height| *height == block.height && block.proposer == me);
    }

    /// Takes note of our proposal at `height`, and says whether it should bear its parent's time.
    pub fn should_yield(&mut self, height: u64) -> bool {
        let was_passed_over = self.proposed.replace(height).is_some_and(|last| last < height);
        let saw_slow_clock = std::mem::take(&mut self.saw_slow_clock);
        let was_refused = was_passed_over && saw_slow_clock;
        self.in_a_row = if was_refused { self.in_a_row.saturating_add(1) } else { 0 };
        self.in_a_row >= REFUSALS_BEFORE_YIELDING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: ValidatorId = ValidatorId([1; 32]);

    /// Which of our turns yield. Each has a height, and follows a proposal that was so many ms old.
    fn yields(turns: &[(u64, u64)], accepted: &[u64]) -> Vec<u64> {
        let mut refusals = Refusals::default();
        let mut yielded = Vec::new();
        for &(height, age_ms) in turns {
            refusals.saw_proposal(Timestamp(0), Timestamp(age_ms));
            if refusals.should_yield(height) {
                yielded.push(height);
            }
            if accepted.contains(&height) {
                let payload = Default::default();
                refusals
                    .saw_accepted(&Block { height, time: Timestamp(0), proposer: ME, payload }, ME);
            }
        }
        yielded
    }

    #[test]
    fn a_leader_yields_only_after_the_log_has_twice_gone_on_without_it_beside_a_slow_clock() {
        let slow = [1, 2, 3, 4, 5, 6].map(|height| (height, 3_000));
        assert_eq!(yields(&slow, &[3, 6]), [3, 6]);
        assert_eq!(yields(&slow, &[1, 2, 3, 4, 5, 6]), [0; 0], "its blocks are taken");
        assert_eq!(yields(&slow.map(|(height, _)| (height, 300)), &[]), [0; 0], "no clock is slow");
        let outage = [1, 1, 1, 2].map(|height| (height, 60_000));
        assert_eq!(yields(&outage, &[]), [0; 0]);
    }
}
