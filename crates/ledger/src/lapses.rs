//! From version 3, a sponsored relay that has vanished leaves by itself, so that its sponsor gets the stake back.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Payout, Rate, RelayId, Role, Version};

use crate::earnings::Score;
use crate::execute::BlockRun;
use crate::ledger::State;
use crate::snapshot::Tail;

/// A relay has vanished after so many times `hold_epochs`, or 4 weeks by default.
const HOLDS: u64 = 4;

/// For how many epochs in a row each sponsored relay has had no score, receipt, held pay or registration.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Absences(BTreeMap<RelayId, u64>);

impl Absences {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A relay has registered, so it is still there.
    pub fn end(&mut self, relay: RelayId) {
        self.0.remove(&relay);
    }
}

impl BlockRun<'_> {
    /// Counts a settled epoch. Both lists are in order of relay.
    pub fn unbond_vanished(&mut self, scores: &[Score], payouts: &[Payout]) {
        if self.state.upgrades.version() < Version::THIRD {
            return;
        }
        let returns = self.unbonding_ends();
        let longest = self.params.hold_epochs.max(self.params.unbond_epochs).saturating_mul(HOLDS);
        let State { stakes, tail: Tail { absences, .. }, .. } = self.state;
        let is_absent = |relay: &RelayId| {
            let score = scores.binary_search_by_key(relay, |score| score.relay);
            if score.is_ok_and(|at| scores[at].bps > Rate::ZERO) {
                return false;
            }
            let row = payouts.binary_search_by_key(relay, |row| row.relay);
            // Held pay waits for a score for as long as the relay stays, and leaving would burn it.
            !row.is_ok_and(|at| {
                payouts[at].signed_bytes.max(payouts[at].held_bytes) > ByteCount::ZERO
            }) && stakes.active(Role::Relay, relay.account()).is_some()
        };
        let count =
            |relay| (relay, absences.0.get(&relay).map_or(1, |epochs| epochs.saturating_add(1)));
        absences.0 = stakes.sponsored().filter(is_absent).map(count).collect();
        for (relay, _) in absences.0.extract_if(.., |_, epochs| *epochs >= longest) {
            stakes.leave(Role::Relay, relay.account(), returns).ok();
        }
    }
}
