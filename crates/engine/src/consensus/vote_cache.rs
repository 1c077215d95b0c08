//! Each peer's last votes, kept so that it can be shown them if it forgets.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::ValidatorId;

/// A validator casts two votes in a view, and only the views that are not final yet matter.
pub(super) const KEPT_VOTES: usize = 32;

/// The votes are as they arrived, and unchecked: only their signer has a use for them.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteCache {
    votes: BTreeMap<ValidatorId, VecDeque<Vec<u8>>>,
    #[borsh(skip)]
    unsaved: bool,
}

impl VoteCache {
    pub fn record(&mut self, voter: ValidatorId, vote: &[u8]) {
        let votes = self.votes.entry(voter).or_default();
        // A vote to skip a view is repeated for as long as the view lasts.
        if !votes.iter().any(|known| known == vote) {
            if votes.len() >= KEPT_VOTES {
                votes.pop_front();
            }
            votes.push_back(vote.to_vec());
            self.unsaved = true;
        }
    }

    pub fn retain(&mut self, keep: impl Fn(ValidatorId) -> bool) {
        self.votes.retain(|&voter, _| keep(voter));
    }

    pub(super) fn votes_of(&self, voter: ValidatorId) -> Vec<Vec<u8>> {
        self.votes.get(&voter).into_iter().flatten().cloned().collect()
    }

    /// Puts what was saved before the last restart behind what has arrived since.
    pub(super) fn recall(&mut self, saved: Self) {
        for (voter, votes) in std::mem::replace(self, saved).votes {
            votes.iter().for_each(|vote| self.record(voter, vote));
        }
    }

    /// Its encoding, if it has changed since the last call.
    pub(super) fn take_changes(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.unsaved).then(|| tollgate_protocol::codec::encode(self))
    }
}
