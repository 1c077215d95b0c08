//! Which of two validators dials, when both are trying.
//!
//! Commonware refuses a peer's call while it is dialling that peer. Over a long round trip each end is nearly always
//! dialling, so the two would refuse each other for ever. A validator therefore stops dialling a peer whose calls are
//! arriving. The one with the higher key stops at the first call. The other stops only if the calls go on, which shows
//! that its own do not arrive, or that the peer runs release 30d6a837.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_protocol::ValidatorId;

/// Longer than a dial may take, and so than the pause between two of a peer's calls.
const YIELD_FOR: Duration = Duration::from_secs(5);
/// More than a peer that yields makes before it has heard this validator's first call.
const PERSISTENT_CALLS: u32 = 5;

/// The peers that have called lately.
#[derive(Clone, Debug, Default)]
pub(super) struct Calls(BTreeMap<ValidatorId, Streak>);

#[derive(Clone, Copy, Debug, Default)]
struct Streak {
    calls: u32,
    ends: Duration,
}

impl Calls {
    pub fn note(&mut self, from: ValidatorId, now: Duration) {
        self.0.retain(|_, streak| now < streak.ends);
        let streak = self.0.entry(from).or_default();
        *streak = Streak { calls: streak.calls.saturating_add(1), ends: now + YIELD_FOR };
    }

    /// The peers that `me` leaves the dialling to.
    pub fn awaited(&self, me: ValidatorId, now: Duration) -> BTreeSet<ValidatorId> {
        let calling = self.0.iter().filter(|(_, streak)| now < streak.ends);
        let first =
            calling.filter(|(peer, streak)| **peer < me || streak.calls >= PERSISTENT_CALLS);
        first.map(|(peer, _)| *peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lower_key_is_yielded_to_at_once_and_a_higher_only_if_it_keeps_calling() {
        let [lower, me, higher] = [1, 2, 3].map(|byte| ValidatorId([byte; 32]));
        let second = Duration::from_secs(1);
        let mut calls = Calls::default();
        for call in 1..=PERSISTENT_CALLS {
            calls.note(lower, second * call);
            calls.note(higher, second * call);
            let awaited = calls.awaited(me, second * call);
            assert!(awaited.contains(&lower));
            assert_eq!(awaited.contains(&higher), call == PERSISTENT_CALLS);
        }
        assert!(calls.awaited(me, second * PERSISTENT_CALLS + YIELD_FOR).is_empty());
    }
}
