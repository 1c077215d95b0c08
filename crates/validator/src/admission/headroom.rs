//! How much of users' work this validator may have in the log at once. It does no I/O.
//!
//! Every member checks and executes whatever any has sealed, in order, and a sealed batch cannot be taken back. So
//! users' work is sealed only while it fits in this member's share of a window, of which claims take what they need
//! first. The rest waits in its queue, where senders take turns and what nobody awaits any more is dropped unchecked.
//!
//! Nothing is refused, since a refusal brings the request back sooner. Nor is anything measured: a log that is slow
//! for want of leaders keeps its window. `journal/overload-by-waiting.md` has the runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::admission::queue::Class;

/// The whole committee's window, as [`cost_us`](crate::mempool::validity::cost_us) for each core. Work stays in it for
/// about 1 s, and takes half of what that reckons. So a full window keeps the cores busy, and delays a claim by 1 s.
const WINDOW_US_PER_CORE: u64 = 2_000_000;
/// Reads have this part of the window, and so has the rest of users' work however many claims there are.
const LEAST_PART: u64 = 8;

pub struct Headroom {
    window_us: u64,
    /// What each of [`Class::ALL`] has in the log.
    in_log_us: [Arc<AtomicU64>; 4],
}

/// One transaction's part of the window, until this is dropped.
pub struct InLog {
    total_us: Arc<AtomicU64>,
    cost_us: u64,
}

impl Headroom {
    pub fn new(cores: usize) -> Self {
        Self { window_us: cores as u64 * WINDOW_US_PER_CORE, in_log_us: Default::default() }
    }

    /// Whether a queue's next batch may be sealed, while claims of this cost are still queued.
    pub fn admits(&self, class: Class, queued_claims_us: u64, members: usize) -> bool {
        let in_log_us = |class: Class| self.in_log_us[class as usize].load(Relaxed);
        let share_us = self.window_us / members.max(1) as u64;
        let claims_us = in_log_us(Class::Staked) + queued_claims_us;
        let most_us = match class {
            // Claims are bounded by the channels, and the penalised queue has a slow pace of its own.
            Class::Staked | Class::Penalised => return true,
            Class::Open => share_us.saturating_sub(claims_us).max(share_us / LEAST_PART),
            Class::Reads => share_us / LEAST_PART,
        };
        in_log_us(class) <= most_us
    }

    /// Counts a transaction that is being sealed.
    pub fn enter(&self, class: Class, cost_us: u64) -> InLog {
        let total_us = self.in_log_us[class as usize].clone();
        total_us.fetch_add(cost_us, Relaxed);
        InLog { total_us, cost_us }
    }
}

impl Drop for InLog {
    fn drop(&mut self) {
        self.total_us.fetch_sub(self.cost_us, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many transactions of 1 ms one of 31 members with 8 cores seals, beside these claims.
    fn sealed(headroom: &Headroom, class: Class, queued_claims_us: u64) -> Vec<InLog> {
        let admits = || headroom.admits(class, queued_claims_us, 31);
        std::iter::from_fn(|| admits().then(|| headroom.enter(class, 1_000))).collect()
    }

    #[test]
    fn claims_take_the_window_first_and_neither_they_nor_reads_shut_openings_out() {
        let headroom = Headroom::new(8);
        let reads = sealed(&headroom, Class::Reads, 0);
        assert_eq!((reads.len(), sealed(&headroom, Class::Open, 0).len()), (65, 517));
        let claims = headroom.enter(Class::Staked, 200_000);
        assert_eq!(sealed(&headroom, Class::Open, 100_000).len(), 217);
        assert_eq!(sealed(&headroom, Class::Open, 9_000_000).len(), 65);
        assert!(headroom.admits(Class::Staked, 9_000_000, 31));
        drop(claims);
        assert_eq!(sealed(&headroom, Class::Open, 0).len(), 517);
    }
}
