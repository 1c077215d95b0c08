//! How much a validator does for nothing. It is the `[rate_limits]` table of its configuration.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use tollgate_limit::rate::Limit;
use tollgate_protocol::IpPrefix;

use super::quota::Quota;

const IN_FLIGHT_BYTES: usize = 768 << 20;
/// For 87,000 of them.
const REFUSALS_BYTES: usize = 256 << 20;
/// Even seven witnesses in one IP prefix can each fetch half a full block at once.
const WITNESSES_BYTES: usize = 256 << 20;

/// How much one IP prefix may ask for without paying. Of rows and lookups, all IP prefixes together get
/// three times as much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimits {
    /// Rows of whole tables, of about 100 bytes each.
    pub rows_per_s: NonZeroU32,
    /// Requests to the directory, each of which costs a signature check or a pairing.
    pub lookups_per_s: NonZeroU32,
    /// Microseconds of requests that no fee pays for, beyond which each needs a proof of work. Reads
    /// and withdrawals, failed payments, and passes shown to the directory each have this much.
    pub work_us_per_s: NonZeroU32,
    /// The same, for all IP prefixes together.
    pub all_work_us_per_s: NonZeroU32,
    /// Microseconds of serving its connections, whatever they say, beyond which each needs a proof of work.
    pub port_us_per_s: NonZeroU32,
    /// The same, for all IP prefixes together.
    pub all_port_us_per_s: NonZeroU32,
    /// Open connections, of all callers together. The limit on open files may allow fewer.
    pub connections: NonZeroU32,
}

impl Default for RateLimits {
    /// Generous, since a relay or a carrier's NAT speaks for many.
    fn default() -> Self {
        let rate = |per_s| NonZeroU32::new(per_s).expect("the defaults are not zero");
        Self {
            rows_per_s: rate(2_000_000),
            lookups_per_s: rate(6_000),
            // Ten newcomers a second, each with her withdrawal and her reads.
            work_us_per_s: rate(5_000),
            // Twice what Driftway's users ask of each of four validators.
            all_work_us_per_s: rate(1_000_000),
            // Two thousand small requests a second, which is more than a relay will forward.
            port_us_per_s: rate(100_000),
            // Driftway's requests, and a pairing for each user in each epoch, among four validators.
            all_port_us_per_s: rate(2_000_000),
            // Twice Driftway's relays, so that none has to connect again.
            connections: rate(80_000),
        }
    }
}

/// The limits on requests that do not go through the log.
pub struct ReadLimits {
    pub rows: Limit<IpPrefix>,
    pub lookups: Limit<IpPrefix>,
    /// For requests and answers on their way.
    pub memory: Quota,
    /// The same for witnesses, whom a crowd must not shut out.
    pub witnesses_memory: Quota,
    /// For refusals that are held back.
    pub refusals: Quota,
}

impl ReadLimits {
    pub fn new(rate_limits: RateLimits) -> Self {
        let limit = |each: NonZeroU32| Limit::new(each.get(), each.get().saturating_mul(3));
        Self {
            rows: limit(rate_limits.rows_per_s),
            lookups: limit(rate_limits.lookups_per_s),
            memory: Quota::new(IN_FLIGHT_BYTES),
            witnesses_memory: Quota::new(WITNESSES_BYTES),
            refusals: Quota::new(REFUSALS_BYTES),
        }
    }
}
