//! The time that a validator puts in its blocks, and holds other leaders' to.
//!
//! That is its wall clock, unless the log is ahead of it. Then no epoch would end until the clock had
//! caught up, so the validator counts on from the log's own time. It counts a little slowly, so that the
//! two meet again. If the clock is absurd, as after a boot in 1970, they never would, and it keeps the pace.

use std::time::Duration;

use tollgate_protocol::Timestamp;

use crate::Host;

/// How far ahead of a voter's clock a block may be, so that small errors cost no time.
pub(crate) const TOLERANCE_MS: u64 = 500;
const ABSURD_MS: u64 = 24 * 3_600_000;
/// A log that is ahead loses 1 ms in so many.
const SLEW: u64 = 10;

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
