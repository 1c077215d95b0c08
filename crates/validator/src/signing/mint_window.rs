//! How many notes may be on their way from a request to its signatures: an adaptive concurrency limit.
//!
//! A mint that takes every withdrawal signs most notes after their askers have gone, and then again when they
//! return. So a request holds a part of the window from its arrival to its answer, and one that finds no room is
//! turned away before it is logged. As in TCP, the window shrinks by a share when signing is slow, and grows by a step
//! when it is not.
//!
//! Every validator signs every note, so the window is the whole committee's, and each member gets an equal part.

use std::time::Duration;

use tollgate_protocol::{IpPrefix, Note};

use crate::admission::quota::{Grant, Quota};

/// A core signs and checks 2,000 notes a second, and a withdrawal takes about 2 s. One address gets half at most.
const MAX_NOTES_PER_CORE: usize = 8_000;
/// From the ledger's word that a note is paid for to its signature. A round across the world takes 0.4 s.
const SLOW: Duration = Duration::from_secs(1);
/// The window grows from nothing to its largest in this time.
const RECOVERY: Duration = Duration::from_secs(40);

pub struct MintWindow {
    largest: f64,
    notes: f64,
    /// Requests from before then were admitted under a larger window.
    shrunk: Duration,
    changed: Duration,
    /// For requests of up to [`Note::URGENT_COUNT`], which larger ones must not crowd out.
    small: Quota,
    large: Quota,
}

impl MintWindow {
    pub fn new(cores: usize) -> Self {
        let largest = (cores * MAX_NOTES_PER_CORE) as f64;
        Self {
            largest,
            notes: largest,
            shrunk: Duration::ZERO,
            changed: Duration::ZERO,
            small: Quota::new(0),
            large: Quota::new(0),
        }
    }

    /// This member's part.
    pub fn notes(&self, members: usize) -> usize {
        self.notes as usize / members
    }

    /// Room for a request, if there is any. However small the window, one request of each kind fits.
    pub fn admit(&self, from: IpPrefix, notes: usize, members: usize) -> Option<Grant> {
        let quarter = self.notes(members) / 4;
        let (quota, room) = if notes <= Note::URGENT_COUNT {
            (&self.small, (3 * quarter).max(2 * Note::URGENT_COUNT))
        } else {
            (&self.large, quarter.max(2 * notes))
        };
        quota.resize(room);
        quota.take(from, notes)
    }

    /// A round has ended, whose requests had waited for the mint since then.
    pub fn handle_round(&mut self, since: Duration, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.changed, now));
        if now - since <= SLOW {
            let step = self.largest * elapsed.div_duration_f64(RECOVERY);
            self.notes = self.largest.min(self.notes + step);
        } else if since >= self.shrunk {
            self.notes *= 0.7;
            self.shrunk = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// Notes a second that are signed within 5 s, in the last minute of two, by a mint that can sign `capacity`.
    /// A request takes 1 s to be logged, and a round 0.3 s.
    fn goodput(offered: usize, capacity: usize) -> usize {
        let mut window = MintWindow::new(8);
        let mut waiting = VecDeque::new();
        let mut in_time = 0;
        for tick in 0..12_000 {
            let now = TICK * tick;
            for asker in 0..offered as u32 / 100 {
                let from =
                    IpPrefix::of(std::net::Ipv4Addr::from_bits((tick * 997 + asker) << 8).into());
                let logged = now + Duration::from_secs(1);
                waiting.extend(window.admit(from, 1, 1).map(|grant| (logged, grant)));
            }
            for _ in 0..capacity / 100 {
                let is_due = |(logged, _): &mut (Duration, _)| *logged + 30 * TICK <= now;
                let Some((logged, _grant)) = waiting.pop_front_if(is_due) else { break };
                window.handle_round(logged, now);
                in_time += usize::from(tick >= 6_000 && now - logged < Duration::from_secs(4));
            }
        }
        in_time / 60
    }

    #[test]
    fn a_mint_of_any_speed_keeps_nine_tenths_of_it_at_twice_the_load_and_turns_nobody_away_below() {
        for capacity in [1_000, 4_000, 16_000] {
            assert_eq!(goodput(capacity * 9 / 10, capacity), capacity * 9 / 10);
            let overloaded = goodput(2 * capacity, capacity);
            assert!(overloaded >= capacity * 9 / 10, "{overloaded} of {capacity}");
        }
    }

    #[test]
    fn small_and_large_requests_do_not_crowd_each_other_out() {
        let from = |number: u32| IpPrefix::of(std::net::Ipv4Addr::from_bits(number << 8).into());
        for (flood, other) in [(1, Note::MAX_AT_ONCE), (Note::MAX_AT_ONCE, 1)] {
            let window = MintWindow::new(1);
            let held =
                Vec::from_iter((0..).map_while(|number| window.admit(from(number), flood, 31)));
            assert!(!held.is_empty() && window.admit(from(0), other, 31).is_some());
        }
    }
}
