//! What an exit has been paid for connections that went wrong.
//!
//! A relay's share of failures forgets within a few connections, so an exit could send junk on every
//! third for ever. This account does not forget. An exit is *wasteful* for a day once
//!
//! ```text
//! bytes of spoiled connections > 1 MiB + other bytes / 50
//! ```
//!
//! A dead site sends nothing, and so adds nothing. Each site adds at most 1/8 MiB, so that neither a
//! site that sends junk nor a user who cancels a long download can turn the client against an exit.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_protocol::ByteCount;
use tollgate_runtime::Instant;

#[derive(Debug, Default)]
pub(super) struct Waste {
    spoiled_by_site: BTreeMap<String, u64>,
    other_bytes: u64,
    /// When the account starts afresh: a day after its first spoiled connection, or after the verdict.
    ends: Option<Instant>,
    is_excessive: bool,
}

impl Waste {
    const ALLOWED_BYTES: u64 = 1 << 20;
    const MAX_BYTES_PER_SITE: u64 = Self::ALLOWED_BYTES / 8;
    const OTHER_BYTES_PER_SPOILED: u64 = 50;

    pub fn record_success(&mut self, received: ByteCount) {
        self.other_bytes = self.other_bytes.saturating_add(received.0);
    }

    pub fn record_spoiled(&mut self, site: &str, received: ByteCount, now: Instant, day: Duration) {
        if self.is_excessive || received == ByteCount::ZERO {
            return;
        }
        let of_site = self.spoiled_by_site.entry(site.to_owned()).or_default();
        *of_site = of_site.saturating_add(received.0).min(Self::MAX_BYTES_PER_SITE);
        let allowed = Self::ALLOWED_BYTES + self.other_bytes / Self::OTHER_BYTES_PER_SPOILED;
        self.is_excessive = self.spoiled_by_site.values().sum::<u64>() > allowed;
        if self.is_excessive || self.ends.is_none() {
            self.ends = Some(now + day);
        }
    }

    pub fn expire(&mut self, now: Instant) {
        if self.ends.is_some_and(|ends| now >= ends) {
            *self = Self::default();
        }
    }

    pub fn is_excessive(&self) -> bool {
        self.is_excessive
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    fn sites_until_excessive(waste: &mut Waste, now: Instant) -> Option<u32> {
        (1..100).find(|site| {
            waste.record_spoiled(&site.to_string(), ByteCount(1 << 30), now, DAY);
            waste.is_excessive()
        })
    }

    #[test]
    fn the_allowance_is_a_mebibyte_and_a_fiftieth_of_what_went_well() {
        let now = Instant::now();
        assert_eq!(sites_until_excessive(&mut Waste::default(), now), Some(9));
        let mut waste = Waste::default();
        waste.record_success(ByteCount(50 << 20));
        assert_eq!(sites_until_excessive(&mut waste, now), Some(17));
    }

    #[test]
    fn a_verdict_lasts_a_day_whatever_follows_it() {
        let now = Instant::now();
        let mut waste = Waste::default();
        sites_until_excessive(&mut waste, now);
        waste.record_success(ByteCount(1 << 40));
        waste.record_spoiled("late", ByteCount(1), now + DAY / 2, DAY);
        waste.expire(now + DAY / 2);
        assert!(waste.is_excessive());
        waste.expire(now + DAY);
        assert!(!waste.is_excessive());
    }

    #[test]
    #[should_panic(expected = "8 GiB of junk was allowed")]
    fn an_exit_that_spoils_all_that_it_brings_from_eight_sites_is_wasteful() {
        let now = Instant::now();
        let mut waste = Waste::default();
        for site in 0..8 {
            waste.record_spoiled(&site.to_string(), ByteCount(1 << 30), now, DAY);
        }
        assert!(waste.is_excessive(), "8 GiB of junk was allowed");
    }
}
