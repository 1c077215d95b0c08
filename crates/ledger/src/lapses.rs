//! A sponsored relay that has vanished leaves by itself, so that its sponsor gets the stake back.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Params, Payout, Rate, RelayId, Role, Version, parallel};

use crate::earnings::Score;
use crate::execute::BlockRun;
use crate::ledger::State;

/// A relay has vanished after so many times `hold_epochs`, or 4 weeks by default.
const HOLDS: u64 = 4;

/// For how many epochs in a row each sponsored relay has had no score, receipt or registration. Under version 3 the
/// count of one that has vanished goes on while it has held pay, so that the pay is not burned.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Absences(BTreeMap<RelayId, u64>);

impl Absences {
    /// Whether a relay was unbonded for its absence, and its held pay still waits for it.
    pub fn has_lapsed(&self, params: &Params, relay: RelayId) -> bool {
        self.0.get(&relay).is_some_and(|&epochs| epochs >= longest_absence(params))
    }

    /// A relay has registered, so it is still there.
    pub fn end(&mut self, relay: RelayId) {
        self.0.remove(&relay);
    }
}

impl BlockRun<'_> {
    /// Counts a settled epoch. Both lists are in order of relay.
    pub fn unbond_vanished(&mut self, scores: &[Score], payouts: &[Payout]) {
        let burns = self.state.upgrades.version() < Version::FOURTH;
        let returns = self.unbonding_ends();
        let longest = longest_absence(self.params);
        let State { stakes, absences, .. } = self.state;
        let row = |relay: &RelayId| {
            payouts.binary_search_by_key(relay, |row| row.relay).ok().map(|at| &payouts[at])
        };
        let is_absent = |relay: &RelayId| {
            let score = scores.binary_search_by_key(relay, |score| score.relay);
            !score.is_ok_and(|at| scores[at].bps > Rate::ZERO)
                && row(relay).is_none_or(|row| row.signed_bytes == ByteCount::ZERO)
                && stakes.active(Role::Relay, relay.account()).is_some()
        };
        let lapsed =
            absences.0.keys().copied().filter(|&relay| absences.has_lapsed(self.params, relay));
        let count =
            |relay| (relay, absences.0.get(&relay).map_or(1, |epochs| epochs.saturating_add(1)));
        let sponsored = Vec::from_iter(stakes.sponsored());
        let absent = parallel::map(&sponsored, |relay| is_absent(relay).then_some(*relay));
        absences.0 = absent.into_iter().flatten().chain(lapsed).map(count).collect();
        absences.0.retain(|relay, epochs| {
            if *epochs < longest {
                return true;
            }
            stakes.leave(Role::Relay, relay.account(), returns).ok();
            burns && row(relay).is_some_and(|row| row.held_bytes > ByteCount::ZERO)
        });
    }
}

/// After so many epochs a relay has vanished.
fn longest_absence(params: &Params) -> u64 {
    params.hold_epochs.max(params.unbond_epochs).saturating_mul(HOLDS)
}
