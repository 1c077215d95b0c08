//! Tollgate's one rate limiter: a token [`Bucket`], and a [`Limit`] that keeps one for each source.
//!
//! A bucket may be overdrawn, so a cost can be charged once it is known, and a request larger than
//! the burst is still served. Nothing here reads a clock: `now` is the time since any fixed origin.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

/// A token bucket that may be overdrawn.
#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    per_second: f64,
    depth: f64,
    level: f64,
    filled: Duration,
}

impl Bucket {
    /// A full bucket that holds `depth` tokens and gains `per_second`.
    pub fn full(per_second: f64, depth: f64, now: Duration) -> Self {
        Self { per_second, depth, level: depth, filled: now }
    }

    /// Changes the rate and the depth from now on. Any debt stays.
    pub fn resize(&mut self, per_second: f64, depth: f64, now: Duration) {
        self.fill(now);
        *self = Self { per_second, depth, level: self.level.min(depth), filled: self.filled };
    }

    /// How long until it is out of debt. It is zero only if it [is](Self::is_open).
    pub fn wait(&mut self, now: Duration) -> Duration {
        let debt = (-self.fill(now)).max(0.0);
        let wait = Duration::try_from_secs_f64(debt / self.per_second).unwrap_or_default();
        if debt > 0.0 { wait.max(Duration::from_nanos(1)) } else { wait }
    }

    /// Whether it is out of debt.
    pub fn is_open(&mut self, now: Duration) -> bool {
        self.fill(now) >= 0.0
    }

    /// Takes tokens, whether or not it has them.
    pub fn charge(&mut self, tokens: f64) {
        self.level -= tokens;
    }

    /// Brings the level up to date, and returns it.
    fn fill(&mut self, now: Duration) -> f64 {
        let gained = now.saturating_sub(self.filled).as_secs_f64() * self.per_second;
        self.level = (self.level + gained).min(self.depth);
        self.filled = self.filled.max(now);
        self.level
    }
}

/// A rate limit for each source, and a larger one for all of them together.
///
/// While the total is used up, each source keeps a hundredth of its own rate, so a few greedy
/// sources cannot shut out the many that ask little. A caller that has another way to let those in
/// can make the total a hard limit with [`Self::is_saturated`].
pub struct Limit<Source> {
    /// The bucket of a source that is not in the table.
    unused: Bucket,
    max_sources: usize,
    buckets: Mutex<Buckets<Source>>,
}

struct Buckets<Source> {
    each: BTreeMap<Source, Bucket>,
    all: Bucket,
}

/// How far ahead of its rate a source may run, unless the limit says otherwise.
const BURST: Duration = Duration::from_secs(5);
/// What a unit costs a source while the total is used up.
const SATURATED_PRICE: f64 = 100.0;
/// The most that a source can owe, in bursts: two minutes, at the usual burst.
const MAX_DEBT_BURSTS: f64 = 23.0;
/// About 6 MB.
const MAX_SOURCES: usize = 1 << 16;

impl<Source: Ord + Copy> Limit<Source> {
    /// With so many units a second for each source, and for all together. Neither may be zero.
    pub fn new(each_per_s: u32, all_per_s: u32) -> Self {
        Self::with_burst(each_per_s, all_per_s, BURST)
    }

    /// The same, for sources that may use `burst`'s worth of their rate at once.
    pub fn with_burst(each_per_s: u32, all_per_s: u32, burst: Duration) -> Self {
        let full = |per_s: u32| {
            Bucket::full(per_s.into(), f64::from(per_s) * burst.as_secs_f64(), Duration::ZERO)
        };
        let buckets = Buckets { each: BTreeMap::new(), all: full(all_per_s) };
        Self { unused: full(each_per_s), max_sources: MAX_SOURCES, buckets: Mutex::new(buckets) }
    }

    /// The same limit, with room for the debts of so many sources. That suits sources that are costly to have.
    pub fn for_sources(self, max_sources: usize) -> Self {
        Self { max_sources, ..self }
    }

    /// Charges a source for so many units, unless it is over its limit.
    pub fn allows(&self, source: Source, units: usize, now: Duration) -> bool {
        let mut buckets = self.buckets.lock();
        let is_open = self.level(&buckets, source, now) >= 0.0;
        if is_open {
            self.take(&mut buckets, source, units, now);
        }
        is_open
    }

    /// Whether a source is within its limit.
    pub fn is_open(&self, source: Source, now: Duration) -> bool {
        self.level(&self.buckets.lock(), source, now) >= 0.0
    }

    /// Whether a source has used more than half of its burst.
    pub fn is_strained(&self, source: Source, now: Duration) -> bool {
        self.level(&self.buckets.lock(), source, now) < self.unused.depth / 2.0
    }

    /// Whether all sources together have used up the total.
    pub fn is_saturated(&self, now: Duration) -> bool {
        !self.buckets.lock().all.is_open(now)
    }

    /// Charges a source for what it has already had.
    pub fn charge(&self, source: Source, units: usize, now: Duration) {
        self.take(&mut self.buckets.lock(), source, units, now);
    }

    /// Gives back units that a source was charged, and has paid for in another way.
    pub fn refund(&self, source: Source, units: usize) {
        let Buckets { each, all } = &mut *self.buckets.lock();
        for bucket in each.get_mut(&source).into_iter().chain([all]) {
            bucket.level = (bucket.level + units as f64).min(bucket.depth);
        }
    }

    fn level(&self, buckets: &Buckets<Source>, source: Source, now: Duration) -> f64 {
        buckets.each.get(&source).copied().unwrap_or(self.unused).fill(now)
    }

    fn take(&self, buckets: &mut Buckets<Source>, source: Source, units: usize, now: Duration) {
        let mut price = units as f64;
        if buckets.all.is_open(now) {
            buckets.all.charge(price);
        } else {
            price *= SATURATED_PRICE;
        }
        if buckets.each.len() >= self.max_sources {
            buckets.forget_smallest_debts(now);
        }
        let bucket = buckets.each.entry(source).or_insert(self.unused);
        bucket.level = (bucket.fill(now) - price).max(-MAX_DEBT_BURSTS * bucket.depth);
    }
}

impl<Source: Ord + Copy> Buckets<Source> {
    /// Drops the quarter of the table that owes least. To have a debt forgotten, an attacker must
    /// first run up a larger one from each of 49,152 other sources.
    fn forget_smallest_debts(&mut self, now: Duration) {
        let mut levels: Vec<_> =
            self.each.iter_mut().map(|(source, bucket)| (bucket.fill(now), *source)).collect();
        let kept = levels.len() * 3 / 4;
        levels.select_nth_unstable_by(kept, |(left, _), (right, _)| left.total_cmp(right));
        for (_, source) in &levels[kept..] {
            self.each.remove(source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_of_under_a_nanosecond_is_still_waited_for() {
        let mut bucket = Bucket::full(1e6, 1.0, Duration::ZERO);
        bucket.charge(1.0 + 1e-9);
        let wait = bucket.wait(Duration::ZERO);
        assert!(!bucket.is_open(Duration::ZERO) && bucket.is_open(wait));
    }

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_greedy_source_is_held_to_its_rate_and_leaves_the_rest_to_others() {
        let limit = Limit::new(10, 40);
        let granted = |source, now| (0..1000).filter(|_| limit.allows(source, 1, now)).count();
        assert_eq!(granted(1, Duration::ZERO), 51);
        assert_eq!(granted(1, SECOND), 10);
        assert_eq!(granted(2, SECOND), 51);
        let crowd: usize = (3..100).map(|source| granted(source, SECOND)).sum();
        assert!((200..=300).contains(&crowd), "{crowd}");
        assert!(limit.is_saturated(SECOND));
        assert_eq!(granted(100, SECOND), 1);
    }

    #[test]
    fn a_crowd_of_sources_does_not_wipe_out_a_debt_or_grow_the_table() {
        let limit = Limit::new(10, u32::MAX);
        limit.charge(0, 1000, SECOND);
        for source in 1..4 * MAX_SOURCES {
            assert!(limit.allows(source, 1, SECOND));
        }
        assert!(!limit.is_open(0, SECOND));
        assert!(limit.buckets.lock().each.len() <= MAX_SOURCES);
    }

    #[test]
    fn a_limit_for_more_sources_forgets_none_of_200_000_debts() {
        let limit = Limit::new(10, u32::MAX).for_sources(1 << 18);
        (0..200_000).for_each(|source| limit.charge(source, 100, SECOND));
        assert!((0..200_000).all(|source| !limit.is_open(source, SECOND)));
    }

    #[test]
    fn the_deepest_debt_is_paid_off_in_two_minutes() {
        let limit = Limit::new(10, 40);
        limit.charge(0, usize::MAX, Duration::ZERO);
        assert!(!limit.is_open(0, 110 * SECOND) && limit.is_open(0, 120 * SECOND));
    }

    #[test]
    fn a_refund_undoes_a_charge_and_earns_nothing_more() {
        let limit = Limit::new(10, 10);
        limit.charge(0, 60, SECOND);
        assert!(!limit.is_open(0, SECOND) && limit.is_saturated(SECOND));
        limit.refund(0, 1000);
        assert_eq!((0..1000).filter(|_| limit.allows(0, 1, SECOND)).count(), 51);
    }

    #[test]
    fn an_overdrawn_bucket_says_how_long_to_wait_and_keeps_its_debt_when_resized() {
        let mut bucket = Bucket::full(100.0, 50.0, SECOND);
        bucket.charge(250.0);
        assert_eq!(bucket.wait(SECOND), 2 * SECOND);
        bucket.resize(50.0, 50.0, 2 * SECOND);
        assert_eq!(bucket.wait(2 * SECOND), 2 * SECOND);
        assert!(bucket.is_open(4 * SECOND));
    }
}
