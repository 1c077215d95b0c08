//! How long work waits for company. It does no I/O.
//!
//! A batch costs every validator a message, and a round of checks costs a pairing, a sync and a message to
//! each peer, however little either holds. So both wait longer as the network has more transactions under way.
//! Payouts wait for an epoch's last claims, so around its end those keep the quickest pace, unless the pool is full.

use std::time::Duration;

use tollgate_protocol::Checkpoint;

/// The least time between a queue's batches that are not full.
pub const SHORTEST_LINGER: Duration = Duration::from_millis(20);
/// Half the time between blocks, among validators 200 ms apart.
const LONGEST_LINGER: Duration = Duration::from_millis(100);
const LINGER_PER_TRANSACTION: Duration = Duration::from_millis(1);
/// Whatever the committee's size, one kind of queue then makes at most 1,000 such batches a second. Blocks can
/// name 5,000.
const LINGER_PER_MEMBER: Duration = Duration::from_millis(1);
/// The tip may be a second old, and relays begin to send before the end.
const HURRY_BEFORE_END_MS: u64 = 2_000;
/// With so many in the pool, claims wait for cores and not for their batch. A third as many batches leave them more.
const HURRY_BELOW_TRANSACTIONS: usize = 5_000;

/// The least times between rounds of work that is not a full load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// Between batches of claims and reports.
    pub claims: Duration,
    /// Between any other queue's batches.
    pub linger: Duration,
    /// Between checks of peers' batches, between syncs, and between messages that say which are held.
    pub gather: Duration,
    /// The most that a small batch, or a message about a deal, waits to share a write with a vote.
    pub coalescing: Duration,
    /// The same for claims and reports, and for word of which batches are held.
    pub claims_coalescing: Duration,
}

impl Pace {
    /// For a pool that holds so many transactions.
    pub fn new(transactions: usize, members: usize, is_epoch_ending: bool) -> Self {
        let by_load = LONGEST_LINGER.min(LINGER_PER_TRANSACTION * transactions as u32);
        let shortest = SHORTEST_LINGER.max(LINGER_PER_MEMBER * members as u32);
        let linger = by_load.max(shortest);
        let is_hurried = is_epoch_ending && transactions < HURRY_BELOW_TRANSACTIONS;
        let claims = if is_hurried { shortest } else { linger };
        let coalescing = by_load / 2;
        let claims_coalescing = if is_hurried { Duration::ZERO } else { coalescing };
        Self { claims, linger, gather: by_load.min(claims) / 2, coalescing, claims_coalescing }
    }
}

/// Whether payouts wait for the claims that come now.
pub fn is_epoch_ending(tip: &Checkpoint) -> bool {
    tip.closing().is_some() || tip.epoch_ends.ms_since(tip.time) <= HURRY_BEFORE_END_MS
}

#[cfg(test)]
mod tests {
    use tollgate_engine::MAX_VALIDATORS;

    use super::*;
    use crate::wire::batch::Payload;

    #[test]
    fn load_slows_everything_but_an_epochs_last_claims() {
        let idle = Pace::new(0, 4, false);
        assert_eq!((idle.linger, idle.gather), (SHORTEST_LINGER, Duration::ZERO));
        let busy = Pace::new(1_000, 4, false);
        assert_eq!([busy.claims, busy.linger], [LONGEST_LINGER; 2]);
        let ending = Pace::new(1_000, 4, true);
        assert_eq!([ending.claims, ending.linger], [idle.claims, busy.linger]);
        assert!(ending.gather < ending.claims);
        assert_eq!([idle.coalescing, ending.claims_coalescing], [Duration::ZERO; 2]);
    }

    #[test]
    fn an_epochs_end_hurries_nothing_while_the_pool_is_full() {
        assert_ne!(Pace::new(4_000, 31, true), Pace::new(4_000, 31, false));
        assert_eq!(Pace::new(6_000, 31, true), Pace::new(6_000, 31, false));
    }

    #[test]
    fn a_block_can_name_all_that_the_largest_committee_seals_in_300_ms() {
        let Pace { claims, linger, .. } = Pace::new(1_000, MAX_VALIDATORS, true);
        let each = 300 / claims.as_millis() + 3 * (300 / linger.as_millis());
        assert!(each as usize * MAX_VALIDATORS <= Payload::MAX_BATCHES);
    }
}
