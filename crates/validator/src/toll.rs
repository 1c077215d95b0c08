//! What strangers get for nothing, and the [stamps](Stamp) that they pay with beyond it. It does no I/O.
//!
//! Each line has a trickle of free work, as much as a busy relay's users need, out of a bounded whole.
//! Beyond its trickle it draws on a small common reserve, which a flood soon empties. So a flood from
//! a few lines costs nobody else anything, one from thousands costs everyone 2 ms a request,
//! and no line is ever shut out: whoever shares one with a flooder pays the same 2 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_protocol::{Digest, Line, Stamp, Timestamp};

use crate::Allowance;

/// How far ahead of its rate anyone may run.
const BURST: Duration = Duration::from_secs(5);
/// The common reserve, as a part of the whole.
const RESERVE_SHARE: u32 = 20;
const MAX_LINES: usize = 1 << 16;
/// Ten seconds of all that the public port can take in.
const MAX_STAMPS: usize = 1 << 19;
/// This validator may be a little behind the one that told the sender the time.
const AHEAD_MS: u64 = 10_000;

pub struct Toll {
    allowance: Allowance,
    lines: BTreeMap<Line, Debt>,
    trickles: Debt,
    reserve: Debt,
    /// Oldest first.
    taken: BTreeSet<(Stamp, Digest)>,
    /// Stamps up to this time may have been taken and forgotten.
    forgotten: Timestamp,
}

/// When what was used will have been paid off.
#[derive(Clone, Copy, Default)]
struct Debt(Duration);

impl Toll {
    pub fn new(allowance: Allowance) -> Self {
        let (lines, trickles, reserve, taken) = Default::default();
        Self { allowance, lines, trickles, reserve, taken, forgotten: Timestamp(0) }
    }

    /// Whether a line may have this much work for nothing.
    pub fn waives(&mut self, line: Line, work_us: u64, now: Duration) -> bool {
        let (each, all) = (self.allowance.work_us_per_s, self.allowance.all_work_us_per_s);
        let (mut own, work) =
            (self.lines.get(&line).copied().unwrap_or_default(), Duration::from_secs(work_us));
        if own.is_small(now) && self.trickles.is_small(now) {
            own.add(work / each.get(), now);
            self.trickles.add(work / all.get(), now);
            if self.lines.len() >= MAX_LINES {
                self.lines.clear();
            }
            self.lines.insert(line, own);
            return true;
        }
        let spare = self.reserve.is_small(now);
        if spare {
            self.reserve.add(work * RESERVE_SHARE / all.get(), now);
        }
        spare
    }

    /// Takes a stamp that [pays for](Stamp::pays_for) this transaction, if it is fresh and unused.
    pub fn takes(&mut self, stamp: Stamp, transaction: Digest, ledger_time: Timestamp) -> bool {
        let is_stale = |stamp: &Stamp| ledger_time.ms_since(stamp.time) > Stamp::LIFE_MS;
        while let Some(&(oldest, _)) = self.taken.first()
            && (is_stale(&oldest) || self.taken.len() >= MAX_STAMPS)
        {
            self.forgotten = oldest.time;
            self.taken.pop_first();
        }
        !is_stale(&stamp)
            && stamp.time > self.forgotten
            && stamp.time <= ledger_time.plus_ms(AHEAD_MS)
            && self.taken.insert((stamp, transaction))
    }
}

impl Debt {
    fn is_small(self, now: Duration) -> bool {
        self.0 <= now + BURST
    }

    fn add(&mut self, more: Duration, now: Duration) {
        self.0 = self.0.max(now) + more;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(number: u32) -> Line {
        Line::of(std::net::Ipv4Addr::from_bits(number).into())
    }

    /// The work that so many lines get for nothing in each second of a minute's flood.
    fn free_us_per_s(toll: &mut Toll, lines: u32) -> u64 {
        let asks = (0..600_000).map(|it| (line(it % lines), Duration::from_micros(100) * it));
        asks.filter(|&(line, now)| toll.waives(line, 1_000, now)).count() as u64 * 1_000 / 60
    }

    #[test]
    fn a_flood_gets_a_bounded_amount_for_nothing_and_from_few_lines_takes_nobody_elses() {
        let (mut toll, end) = (Toll::new(Allowance::default()), Duration::from_secs(60));
        let all = u64::from(toll.allowance.all_work_us_per_s.get());
        assert!(free_us_per_s(&mut toll, 4) < all / 10);
        assert!((0..100).all(|_| toll.waives(line(4), 200, end)));
        let crowd = free_us_per_s(&mut Toll::new(Allowance::default()), 200_000);
        assert!((all..all * 6 / 5).contains(&crowd), "{crowd}");
    }

    #[test]
    fn a_stamp_is_taken_once_and_only_while_it_is_fresh() {
        let (mut toll, now) = (Toll::new(Allowance::default()), Timestamp(1_000_000));
        let mut takes = |time, now| toll.takes(Stamp { time, nonce: 0 }, Digest::ZERO, now);
        assert!(takes(now, now) && !takes(now, now.plus_ms(Stamp::LIFE_MS)));
        assert!(!takes(now, now.plus_ms(Stamp::LIFE_MS + 1)));
        assert!(!takes(now.plus_ms(AHEAD_MS + 2), now.plus_ms(1)));
        assert!(toll.taken.is_empty());
    }
}
