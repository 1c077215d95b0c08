//! How many notes may be on their way from a request to its signatures: an adaptive concurrency limit.
//!
//! A mint that takes every withdrawal signs most notes after their askers have gone, and then again when they
//! return. So a request holds a part of the window from its arrival to its answer, and one that finds no room is
//! turned away before it is logged. As in TCP, the window shrinks by a share when signing is slow, and grows by a step
//! when it is not. As in CoDel, one slow round among prompt ones is no sign of a queue: it has waited for a slow member.
//!
//! Every validator signs every note, so the window is the whole committee's, and each member gets an equal part.

use std::time::Duration;

use tollgate_protocol::{IpPrefix, Note};

use crate::admission::quota::{Grant, Quota};

/// A core signs and checks 2,000 notes a second, and a withdrawal takes about 2 s. One address gets half at most.
const MAX_NOTES_PER_CORE: usize = 8_000;
/// From the ledger's word that a note is paid for to its signature. A round across the world takes 0.4 s.
const SLOW: Duration = Duration::from_secs(1);
/// Among 31 validators, each ends 5 rounds in this time.
const ALL_SLOW_FOR: Duration = Duration::from_millis(500);
/// The window grows from nothing to its largest in this time.
const RECOVERY: Duration = Duration::from_secs(40);
/// It passes this part of its largest only while half of it is in use (RFC 7661), so a crowd finds no idle excess.
const UNTRIED: f64 = 0.25;
/// From a withdrawal's arrival until it has run. Users send a second copy soon after that.
const SLOW_LOG: Duration = Duration::from_millis(1_800);
/// A slow log shrinks the window to this part of its largest at most, since dead leaders slow it too.
const LEAST_FOR_THE_LOG: f64 = 1.0 / 32.0;

pub struct MintWindow {
    largest: f64,
    notes: f64,
    /// Requests from before then were admitted under a larger window.
    shrunk: Duration,
    changed: Duration,
    /// When the last round ended that was not slow.
    prompt: Duration,
    /// How long the last round's requests waited, up to [`SLOW`].
    last_wait: Duration,
    /// One for each [`Asker`], so that none crowds another out.
    quotas: [Quota; 3],
}

/// Whose request it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// She takes a gift, and needs up to [`Note::URGENT_COUNT`] notes.
    Newcomer,
    /// Anyone else who wants so few.
    Regular,
    Bulk,
}

impl Asker {
    pub fn of(notes: usize, takes_gift: bool) -> Self {
        match takes_gift {
            _ if notes > Note::URGENT_COUNT => Self::Bulk,
            true => Self::Newcomer,
            false => Self::Regular,
        }
    }
}

impl MintWindow {
    pub fn new(cores: usize) -> Self {
        let largest = (cores * MAX_NOTES_PER_CORE) as f64;
        Self {
            largest,
            notes: largest * UNTRIED,
            shrunk: Duration::ZERO,
            changed: Duration::ZERO,
            prompt: Duration::ZERO,
            last_wait: Duration::ZERO,
            quotas: [(); 3].map(|()| Quota::new(0)),
        }
    }

    /// This member's part.
    pub fn notes(&self, members: usize) -> usize {
        self.notes as usize / members
    }

    /// Room for a request, if there is any. However small the window, one request of each kind fits.
    pub fn admit(
        &self,
        from: IpPrefix,
        asker: Asker,
        notes: usize,
        members: usize,
    ) -> Option<Grant> {
        let room = match asker {
            // These get a quarter of each round.
            Asker::Bulk => self.notes.min(self.largest / 4.0) as usize / members,
            Asker::Newcomer | Asker::Regular => self.notes(members) * 3 / 4,
        };
        let quota = &self.quotas[asker as usize];
        quota.resize(room.max(2 * notes));
        quota.take(from, notes)
    }

    /// A round has ended, whose requests had waited for the mint since then.
    pub fn handle_round(&mut self, since: Duration, now: Duration, members: usize) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.changed, now));
        let waited = now.saturating_sub(since);
        self.last_wait = waited.min(SLOW);
        if waited > SLOW {
            if now.saturating_sub(self.prompt) > ALL_SLOW_FOR {
                self.shrink(since, now, 0.0);
            }
            return;
        }
        self.prompt = now;
        let used = members * self.quotas.iter().map(Quota::used).sum::<usize>();
        let most = (2.0 * used as f64).clamp(self.largest * UNTRIED, self.largest);
        let step = self.largest * elapsed.div_duration_f64(RECOVERY);
        self.notes = most.min(self.notes + step);
    }

    /// How long any member should need to sign a withdrawal that has run.
    pub fn expected_wait(&self) -> Duration {
        self.last_wait
    }

    /// A withdrawal that arrived then has run.
    pub fn handle_logged(&mut self, since: Duration, now: Duration) {
        if now.saturating_sub(since) > SLOW_LOG {
            self.changed = now;
            self.shrink(since, now, self.largest * LEAST_FOR_THE_LOG);
        }
    }

    fn shrink(&mut self, since: Duration, now: Duration, least: f64) {
        if since >= self.shrunk {
            self.notes = (0.7 * self.notes).max(least.min(self.notes));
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
                waiting
                    .extend(window.admit(from, Asker::Newcomer, 1, 1).map(|grant| (logged, grant)));
            }
            for _ in 0..capacity / 100 {
                let is_due = |(logged, _): &mut (Duration, _)| *logged + 30 * TICK <= now;
                let Some((logged, _grant)) = waiting.pop_front_if(is_due) else { break };
                window.handle_round(logged, now, 1);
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
    fn rounds_that_wait_for_a_slow_member_among_prompt_ones_do_not_shrink_the_window() {
        let mut window = MintWindow::new(8);
        let untried = window.notes(1);
        for round in 20..1_000 {
            let now = Duration::from_millis(100) * round;
            let took = if round % 10 >= 8 { 3 * SLOW / 2 } else { SLOW / 2 };
            window.handle_round(now - took, now, 31);
            assert_eq!(window.notes(1), untried);
        }
    }

    #[test]
    fn no_kind_of_request_crowds_another_out() {
        let from = |number: u32| IpPrefix::of(std::net::Ipv4Addr::from_bits(number << 8).into());
        let kinds = [(1, true), (1, false), (Note::MAX_AT_ONCE, false)];
        for flood in kinds {
            let window = MintWindow::new(1);
            let admit = |number, (notes, gift)| {
                window.admit(from(number), Asker::of(notes, gift), notes, 31)
            };
            let held = Vec::from_iter((0..).map_while(|number| admit(number, flood)));
            assert!(!held.is_empty());
            assert!(kinds.into_iter().all(|other| other == flood || admit(0, other).is_some()));
        }
    }

    #[test]
    fn a_log_that_stays_slow_leaves_room_for_driftways_ordinary_load() {
        let mut window = MintWindow::new(8);
        for turn in 0..100 {
            window.handle_logged(turn * 2 * SLOW_LOG, (turn + 1) * 2 * SLOW_LOG);
        }
        assert_eq!(window.notes(1), 2_000);
    }
}
