//! What a validator that has not recovered may say, in views that an earlier life may have reached.
//!
//! Its own disk is no guide, and nor are its peers' copies of its votes, which may have reached only
//! those who are away. It goes by how far the peers have voted *themselves*, which their journals
//! keep through any power cut:
//!
//! - It can have entered a view only if a quorum voted in the one before. Up to there it votes for
//!   no block, since it may have voted for another, or to skip.
//! - Its vote to finalize can have [left](super::outbox) only if a quorum cast the same. Up to
//!   there it does not vote to skip. Nobody needs that vote: whoever got so far has the certificate.
//!
//! Any peers that make a quorum with it include an honest one of those. So the limits are set by the
//! quorum that claims least, and a liar who claims too much is no worse than one who is silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_consensus::Roundable;
use commonware_consensus::types::Round;
use parking_lot::Mutex;
use tollgate_protocol::ValidatorId;

use super::Vote;
use crate::{Committee, Host};

/// More than `f` disks may have lost their last moments in one power cut. So one peer's word counts
/// too, for this many views beyond the quorum's or the last final one,
const MAX_LEAD: u64 = 8;
/// and against skipping, for long enough that it can show its certificate several times.
const LONE_WORD_LASTS: Duration = Duration::from_secs(4);

/// One view of one term.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub(crate) struct ViewId {
    pub term: u64,
    pub view: u64,
}

/// How far a validator has voted.
#[derive(
    Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub(crate) struct LastVotes {
    /// It has cast no vote beyond this,
    pub voted: ViewId,
    /// and none to finalize beyond this.
    pub finalized: ViewId,
}

/// The least that each peer has claimed since this validator started. Whatever they have done
/// since then, no earlier life can have seen.
#[derive(Clone, Default)]
pub(super) struct PeerVotes(Arc<Mutex<BTreeMap<ValidatorId, LastVotes>>>);

/// The limits in one term. They loosen as more peers answer.
#[derive(Clone)]
pub(super) struct VotingLimits {
    pub peer_votes: PeerVotes,
    pub host: Arc<dyn Host>,
    pub committee: Committee,
    pub term: u64,
    /// The term's last view that had a finalization here when voting began, or 0.
    pub final_view: u64,
    /// When the validator was cleared to vote, by [`Host::uptime`].
    pub since: Duration,
}

/// The furthest view that peers claim to have reached.
#[derive(Clone, Copy)]
pub(super) struct ClaimedViews {
    /// In the quorum that claims least.
    by_quorum: u64,
    by_anyone: u64,
}

impl From<Round> for ViewId {
    fn from(round: Round) -> Self {
        Self { term: round.epoch().get(), view: round.view().get() }
    }
}

impl LastVotes {
    pub(super) fn note(&mut self, vote: &Vote) {
        let place = ViewId::from(vote.round());
        self.voted = self.voted.max(place);
        if matches!(vote, Vote::Finalize(_)) {
            self.finalized = self.finalized.max(place);
        }
    }
}

impl PeerVotes {
    /// Takes a claim that was made after its peer had heard this life's recovery nonce.
    pub fn hear(&self, peer: ValidatorId, claim: LastVotes) {
        let mut all = self.0.lock();
        let least = all.entry(peer).or_insert(claim);
        least.voted = least.voted.min(claim.voted);
        least.finalized = least.finalized.min(claim.finalized);
    }

    pub fn retain(&self, peers: &[ValidatorId]) {
        self.0.lock().retain(|peer, _| peers.contains(peer));
    }
}

impl VotingLimits {
    /// Whether it may vote to notarize or finalize a block in this view.
    pub fn may_back(&self, view: u64) -> bool {
        let voted = self.claims(|last_votes| last_votes.voted);
        voted.is_some_and(|voted| voted.allow_backing(view, self.final_view))
    }

    /// Whether it may vote to skip this view.
    pub fn may_skip(&self, view: u64) -> bool {
        let heeds_anyone = self.host.uptime() < self.since + LONE_WORD_LASTS;
        let finalized = self.claims(|last_votes| last_votes.finalized);
        finalized.is_some_and(|finalized| finalized.allow_skipping(view, heeds_anyone))
    }

    fn claims(&self, which: impl Fn(&LastVotes) -> ViewId) -> Option<ClaimedViews> {
        let view = |place: ViewId| match place.term.cmp(&self.term) {
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => place.view,
            std::cmp::Ordering::Greater => u64::MAX,
        };
        let all = self.peer_votes.0.lock();
        let peers = self.committee.members().iter().filter_map(|member| all.get(member));
        ClaimedViews::new(peers.map(which).map(view), self.committee.quorum())
    }
}

impl ClaimedViews {
    /// From the view that each peer claims, if enough have answered to make a quorum.
    pub fn new(peers: impl Iterator<Item = u64>, quorum: usize) -> Option<Self> {
        // This validator is the quorum's first member, and its own word counts for nothing.
        let mut views: Vec<_> = [0].into_iter().chain(peers).collect();
        views.sort_unstable();
        Some(Self { by_quorum: *views.get(quorum - 1)?, by_anyone: *views.last()? })
    }

    /// Whether peers that have voted so far allow a vote for a block in this view.
    ///
    /// A quorum with old disks claims too little, but a finalization proves that one voted in `final_view`.
    pub fn allow_backing(self, view: u64, final_view: u64) -> bool {
        let credible = self.by_quorum.max(final_view).saturating_add(MAX_LEAD);
        view > self.by_anyone.min(credible).saturating_add(1)
    }

    /// Whether peers that have voted to finalize so far allow a vote to skip this view.
    pub fn allow_skipping(self, view: u64, heeds_anyone: bool) -> bool {
        view > if heeds_anyone { self.by_anyone } else { self.by_quorum }
    }
}

impl std::fmt::Debug for VotingLimits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "VotingLimits(term {}, {:?})", self.term, self.peer_votes.0.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_backed(peers: [u64; 3], final_view: u64) -> Option<u64> {
        let voted = ClaimedViews::new(peers.into_iter(), 3)?;
        (0..1000).find(|&view| voted.allow_backing(view, final_view))
    }

    #[test]
    fn old_disks_believe_the_one_current_member_anywhere_in_a_term() {
        for final_view in 0..300 {
            assert_eq!(first_backed([0, 0, final_view + 1], final_view), Some(final_view + 3));
        }
    }

    #[test]
    fn a_liar_is_believed_for_only_a_few_views_beyond_what_is_proved() {
        assert_eq!(first_backed([0, 0, u64::MAX], 100), Some(102 + MAX_LEAD));
        assert_eq!(first_backed([101, 101, u64::MAX], 100), Some(103 + MAX_LEAD));
    }
}
