//! A relay's homes: the few validators that it calls for routine business.
//!
//! Each relay has its own fixed order of the validators, by rendezvous hashing, and moves along it by [`HOMES`]
//! places a turn. So the load is even, and `f` liars can be all of a relay's homes for at most `f / HOMES` turns
//! in a row. No validator checks whether it is a home, so nobody has to agree on the turn.

use crate::{Digest, RelayId, ValidatorId};

/// How many homes a relay has at a time.
pub const HOMES: usize = 2;

/// All of `validators`, in the order in which a relay calls them in this turn. The first [`HOMES`] are its homes.
pub fn homes(relay: RelayId, turn: u64, validators: &[ValidatorId]) -> Vec<ValidatorId> {
    let mut order = validators.to_vec();
    order.sort_by_cached_key(|validator| Digest::of("tollgate/home/1", &(relay, validator)));
    if let Some(turn) = turn.checked_rem(order.len() as u64) {
        let first = turn as usize * HOMES % order.len();
        order.rotate_left(first);
    }
    order
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn committee(size: u8) -> Vec<ValidatorId> {
        (0..size).map(|number| ValidatorId([number; 32])).collect()
    }

    #[test]
    fn every_validator_is_home_to_about_as_many_relays() {
        let validators = committee(31);
        let mut counts = BTreeMap::new();
        for number in 0..3_100u32 {
            let relay = RelayId(Digest::of("relay", &number).0);
            for home in &homes(relay, 7, &validators)[..HOMES] {
                *counts.entry(*home).or_insert(0) += 1;
            }
        }
        assert!(counts.len() == 31 && counts.values().all(|count| (150..250).contains(count)));
    }

    #[test]
    fn a_few_turns_in_a_row_have_more_homes_than_can_lie() {
        for size in [4, 7, 31, 64] {
            let validators = committee(size);
            let liars = u64::from(size - 1) / 3;
            for first in 0..70 {
                let turns = first..=first + liars / HOMES as u64;
                let visit = |turn| homes(RelayId([1; 32]), turn, &validators)[..HOMES].to_vec();
                assert!(turns.flat_map(visit).collect::<BTreeSet<_>>().len() as u64 > liars);
            }
        }
    }
}
