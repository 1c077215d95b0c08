//! How much of users' work this validator may have in the log at once. It does no I/O.
//!
//! Every member checks and executes whatever any has sealed, in order, and a sealed batch cannot be taken back. So
//! users' work is sealed only while it fits in this member's window, of which claims take what they need first. The
//! rest waits in its queue, where senders take turns and what could not be answered in time is dropped unchecked.
//!
//! As in TCP, the window halves when the log is slow, and grows with what the log gets through promptly.
//! `journal/overload-by-waiting.md` has the runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::admission::queue::Class;

/// All members' windows together, as [`cost_us`](crate::mempool::validity::cost_us) for each core. Work stays in the log
/// for about 1 s, and on good cores takes half of what that reckons. So this is about twice what keeps them busy.
const LARGEST_US_PER_CORE: u64 = 4_000_000;
/// The window never shrinks below this part of that.
const SMALLEST_PART: u64 = 32;
/// Reads and the rest of users' work are counted apart. Each keeps this part of the window, however many claims there are.
const USERS_PART: u64 = 8;
/// From sealing to execution. With a third of the leaders dead, that seldom takes 2 s.
const SLOW: Duration = Duration::from_millis(2_500);
/// A window that is not in use grows back in this time.
const RECOVERY: Duration = Duration::from_secs(60);

pub struct Headroom {
    cores: u64,
    /// The window, unless the largest is less.
    window_us: u64,
    /// What was sealed before then was let in by a larger window.
    shrunk: Duration,
    changed: Duration,
    /// What each of [`Class::ALL`] has in the log.
    in_log_us: [Arc<AtomicU64>; 4],
}

/// One transaction's part of the window, until this is dropped.
pub struct InLog {
    total_us: Arc<AtomicU64>,
    cost_us: u64,
    sealed: Duration,
}

impl Headroom {
    pub fn new(cores: usize) -> Self {
        Self {
            cores: cores as u64,
            window_us: u64::MAX,
            shrunk: Duration::ZERO,
            changed: Duration::ZERO,
            in_log_us: Default::default(),
        }
    }

    /// How much more a queue may seal, while claims of this cost are still queued.
    pub fn room_us(&self, class: Class, queued_claims_us: u64, members: usize) -> u64 {
        let in_log_us = |class: Class| self.in_log_us[class as usize].load(Relaxed);
        let window_us = self.window_us.min(self.largest_us(members));
        let claims_us = in_log_us(Class::Staked) + queued_claims_us;
        let most_us = match class {
            // Claims are bounded by the channels, and the penalised queue has a slow pace of its own.
            Class::Staked | Class::Penalised => u64::MAX,
            Class::Open | Class::Reads => {
                window_us.saturating_sub(claims_us).max(window_us / USERS_PART)
            }
        };
        most_us.saturating_sub(in_log_us(class))
    }

    /// Counts a transaction that is being sealed.
    pub fn enter(&self, class: Class, cost_us: u64, now: Duration) -> InLog {
        let total_us = self.in_log_us[class as usize].clone();
        total_us.fetch_add(cost_us, Relaxed);
        InLog { total_us, cost_us, sealed: now }
    }

    /// A block had these. It is slow only if the quickest was, since one batch may be late by chance.
    pub fn handle_block(&mut self, executed: Vec<InLog>, members: usize, now: Duration) {
        let Some(sealed) = executed.iter().map(|it| it.sealed).max() else { return };
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.changed, now));
        let largest_us = self.largest_us(members);
        let mut window_us = self.window_us.min(largest_us);
        let used_us = self.in_log_us.iter().map(|it| it.load(Relaxed)).sum::<u64>();
        if now.saturating_sub(sealed) <= SLOW {
            if used_us < window_us / 2 {
                window_us += (largest_us as f64 * elapsed.div_duration_f64(RECOVERY)) as u64;
            }
            window_us += executed.iter().map(|it| it.cost_us).sum::<u64>() / 2;
        } else if sealed >= self.shrunk {
            window_us = window_us.min(used_us) / 2;
            self.shrunk = now;
        }
        self.window_us = window_us.max(largest_us / SMALLEST_PART);
    }

    fn largest_us(&self, members: usize) -> u64 {
        self.cores * LARGEST_US_PER_CORE / members.max(1) as u64
    }
}

impl Drop for InLog {
    fn drop(&mut self) {
        self.total_us.fetch_sub(self.cost_us, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The transactions of 1 ms that one of 31 members seals, beside these claims.
    fn sealed(headroom: &Headroom, class: Class, claims_us: u64, now: Duration) -> Vec<InLog> {
        let has_room = || headroom.room_us(class, claims_us, 31) > 0;
        std::iter::from_fn(|| has_room().then(|| headroom.enter(class, 1_000, now))).collect()
    }

    #[test]
    fn claims_take_the_window_first_and_neither_they_nor_reads_shut_openings_out() {
        let headroom = Headroom::new(8);
        let sealed = |class, claims_us| sealed(&headroom, class, claims_us, Duration::ZERO);
        let reads = sealed(Class::Reads, 0);
        assert_eq!((reads.len(), sealed(Class::Open, 0).len()), (1_033, 1_033));
        let claims = headroom.enter(Class::Staked, 200_000, Duration::ZERO);
        assert_eq!(sealed(Class::Open, 100_000).len(), 733);
        assert_eq!(sealed(Class::Open, 9_000_000).len(), 130);
        assert!(headroom.room_us(Class::Staked, 9_000_000, 31) > 1 << 60);
        drop(claims);
        assert_eq!(sealed(Class::Open, 0).len(), 1_033);
    }

    #[test]
    fn an_endless_crowd_keeps_a_log_of_any_speed_nine_tenths_busy_and_under_5_s_behind() {
        const BLOCK: Duration = Duration::from_millis(250);
        for per_block in [5, 20, 100] {
            let mut headroom = Headroom::new(8);
            let mut log = VecDeque::new();
            let mut waits = Vec::new();
            for now in (0..800).map(|block| BLOCK * block) {
                log.extend(sealed(&headroom, Class::Open, 0, now));
                let next = || log.pop_front_if(|it| it.sealed + 4 * BLOCK <= now);
                let block = Vec::from_iter(std::iter::from_fn(next).take(per_block));
                if now >= 400 * BLOCK {
                    waits.extend(block.iter().map(|it| now - it.sealed));
                }
                headroom.handle_block(block, 31, now);
            }
            assert!(waits.len() >= 360 * per_block, "{} at {per_block}", waits.len());
            let longest = waits.into_iter().max().unwrap();
            assert!(longest <= 20 * BLOCK, "{longest:?} at {per_block}");
        }
    }
}
