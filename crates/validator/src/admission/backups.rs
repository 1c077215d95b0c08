//! Transactions that another validator was sent first. It does no I/O.
//!
//! A sender cannot tell a busy validator from a dead or lying one, so after a moment it sends a *backup* to another.
//! If that were sealed at once, the log would carry everything twice just when it is busiest. Senders pick their
//! validators at random, so the first is about as far behind as this one. A backup is therefore held back for
//! twice this validator's own delay. By then the first one's batch has come, unless something is wrong with it.
//! A validator that keeps up holds nothing back.

use std::time::Duration;

use tollgate_protocol::rpc;

use crate::admission::queue::{Class, Waiting};
use crate::mempool::recent_delay::RecentDelay;

/// A batch takes this long to reach a quorum 200 ms away, with no backlog. Senders wait longer by themselves.
const USUAL_DELAY: Duration = Duration::from_millis(300);
/// It is still sealed and answered before its request times out.
const LONGEST_HOLD: Duration = Duration::from_millis(rpc::WAIT_MS * 4 / 5);

#[derive(Default)]
pub struct Backups {
    /// Each with how long it waited in its queue.
    held: Vec<(Class, Waiting, Duration)>,
    delay: RecentDelay,
}

impl Backups {
    /// Takes note of how long claims waited for their turn, or a batch for a quorum.
    pub fn observe(&mut self, delay: Duration, now: Duration) {
        self.delay.observe(delay, now);
    }

    /// Holds back a backup whose turn has come, or gives it back if that would be for no time.
    pub fn hold(&mut self, class: Class, waiting: Waiting, now: Duration) -> Option<Waiting> {
        let queued_for = now.saturating_sub(waiting.arrived);
        if now >= held_until(&waiting, queued_for, self.delay.at(now)) {
            return Some(waiting);
        }
        self.held.push((class, waiting, queued_for));
        None
    }

    /// Those that have been held for long enough, or that are no longer `is_backup`.
    pub fn release(
        &mut self,
        now: Duration,
        is_backup: impl Fn(&Waiting) -> bool,
    ) -> Vec<(Class, Waiting)> {
        let delay = self.delay.at(now);
        let is_due = |(_, waiting, queued_for): &mut (_, Waiting, Duration)| {
            now >= held_until(waiting, *queued_for, delay) || !is_backup(waiting)
        };
        self.held.extract_if(.., is_due).map(|(class, waiting, _)| (class, waiting)).collect()
    }
}

fn held_until(waiting: &Waiting, queued_for: Duration, delay: Duration) -> Duration {
    waiting.arrived + LONGEST_HOLD.min(2 * queued_for.max(delay).saturating_sub(USUAL_DELAY))
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Digest, Query, Transaction};

    use super::*;
    use crate::admission::queue::Sender;

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// When a backup that came at 500 ms is let go, if this validator's delay at each time is as given.
    fn released_ms(delay_ms: impl Fn(u64) -> u64) -> u64 {
        let query = Transaction::query(Query::Accounts(Vec::new()));
        let waiting = Waiting::new(&query, Vec::new(), Digest::ZERO, Sender::Validator);
        let mut backups = Backups::default();
        backups.observe(ms(delay_ms(500)), ms(500));
        if backups.hold(Class::Staked, Waiting { arrived: ms(500), ..waiting }, ms(500)).is_some() {
            return 500;
        }
        let is_released = |now: &u64| {
            backups.observe(ms(delay_ms(*now)), ms(*now));
            !backups.release(ms(*now), |_| true).is_empty()
        };
        (600..).step_by(100).find(is_released).unwrap()
    }

    #[test]
    fn a_validator_that_keeps_up_holds_nothing_back() {
        assert_eq!(released_ms(|_| 300), 500);
    }

    #[test]
    fn a_backup_is_held_through_a_backlog_and_for_a_third_as_long_again() {
        assert_eq!(released_ms(|now| if now <= 4_500 { now + 100 } else { 0 }), 6_100);
    }

    #[test]
    fn an_endless_backlog_holds_no_backup_until_its_request_times_out() {
        assert!(released_ms(|now| now + 100) < 500 + rpc::WAIT_MS - 1_000);
    }
}
