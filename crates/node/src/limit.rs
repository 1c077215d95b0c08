//! Rate limits for work that nobody pays for.
//!
//! Each source has an allowance, and all of them together a larger one. When that is used up, each
//! source keeps a hundredth of its own, so a few greedy ones cannot shut out the many who ask little.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

/// How far ahead of its rate anyone may run.
const BURST: Duration = Duration::from_secs(5);
const SCARCE_SHARE: u32 = 100;
/// No source is kept out for longer than this after it has stopped.
const MAX_OWED: Duration = Duration::from_secs(120);
const MAX_SOURCES: usize = 1 << 16;

/// What each source, and all together, may still use.
pub struct Limit<Source> {
    each_per_s: u32,
    all_per_s: u32,
    debts: Mutex<Debts<Source>>,
}

/// When each will have paid off what it has used.
struct Debts<Source> {
    each: BTreeMap<Source, Duration>,
    all: Duration,
}

impl<Source: Ord + Copy> Limit<Source> {
    /// With so many units a second for each source, and for all together. Neither may be zero.
    pub fn new(each_per_s: u32, all_per_s: u32) -> Self {
        let debts = Mutex::new(Debts { each: BTreeMap::new(), all: Duration::ZERO });
        Self { each_per_s, all_per_s, debts }
    }

    /// Charges a source for so many units, unless it is over its limit.
    pub fn allows(&self, source: Source, units: usize, now: Duration) -> bool {
        let mut debts = self.debts.lock();
        let is_open = debts.of(source) <= now + BURST;
        if is_open {
            self.add(&mut debts, source, units, now);
        }
        is_open
    }

    /// Whether a source is within its limit.
    pub fn is_open(&self, source: Source, now: Duration) -> bool {
        self.debts.lock().of(source) <= now + BURST
    }

    /// Whether a source is more than half way to its limit.
    pub fn is_strained(&self, source: Source, now: Duration) -> bool {
        self.debts.lock().of(source) > now + BURST / 2
    }

    /// Charges a source for what it has already had.
    pub fn charge(&self, source: Source, units: usize, now: Duration) {
        self.add(&mut self.debts.lock(), source, units, now);
    }

    fn add(&self, debts: &mut Debts<Source>, source: Source, units: usize, now: Duration) {
        let (own, units) = (debts.of(source).max(now), Duration::from_secs(units as u64));
        if debts.each.len() >= MAX_SOURCES {
            debts.each.clear();
        }
        let scarce = debts.all > now + BURST;
        let price = if scarce { SCARCE_SHARE } else { 1 };
        debts.each.insert(source, (own + units * price / self.each_per_s).min(now + MAX_OWED));
        if !scarce {
            debts.all = debts.all.max(now) + units / self.all_per_s;
        }
    }
}

impl<Source: Ord> Debts<Source> {
    fn of(&self, source: Source) -> Duration {
        self.each.get(&source).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_source_is_held_to_its_rate_and_leaves_the_rest_to_others() {
        let limit = Limit::new(10, 40);
        let granted = |source, now| (0..1000).filter(|_| limit.allows(source, 1, now)).count();
        assert_eq!(granted(1, Duration::ZERO), 51);
        assert_eq!(granted(1, Duration::from_secs(1)), 10);
        assert_eq!(granted(2, Duration::from_secs(1)), 51);
        let crowd: usize = (3..100).map(|source| granted(source, Duration::from_secs(1))).sum();
        assert!((200..=300).contains(&crowd), "{crowd}");
        assert_eq!(granted(100, Duration::from_secs(1)), 1);
    }
}
