//! The time that a validator puts in its blocks, and holds other leaders' to.
//!
//! That is its wall clock, unless the clock is absurd. After a power cut every machine may come up
//! in 1970, and then no epoch would end until their clocks were set. So a validator whose clock is
//! over a day behind the log counts on from the log's own time instead.

use std::time::Duration;

use tollgate_protocol::Timestamp;

use crate::Host;

/// How far ahead of a voter's clock a block may be, so that small errors cost no time.
pub(crate) const TOLERANCE_MS: u64 = 500;
const ABSURD_MS: u64 = 24 * 3_600_000;

/// The log's time at some [uptime](Host::uptime).
#[derive(Clone, Copy, Default)]
pub(crate) struct Clock(Option<(Timestamp, Duration)>);

impl Clock {
    /// Takes note of a block that has just become final.
    pub fn observe(&mut self, host: &dyn Host, block_time: Timestamp) {
        // Some honest clock has reached this much. Going by more would let a liar wind them all on.
        let confirmed = Timestamp(block_time.0.saturating_sub(TOLERANCE_MS));
        if self.counted(host) < Some(confirmed) {
            self.0 = Some((confirmed, host.uptime()));
        }
    }

    pub fn now(&self, host: &dyn Host) -> Timestamp {
        let wall = host.now();
        self.counted(host).filter(|counted| counted.ms_since(wall) > ABSURD_MS).unwrap_or(wall)
    }

    fn counted(&self, host: &dyn Host) -> Option<Timestamp> {
        self.0.map(|(time, since)| time.plus_ms((host.uptime() - since).as_millis() as u64))
    }
}
