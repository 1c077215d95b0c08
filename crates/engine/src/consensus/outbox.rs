//! The last gate that this validator's votes pass, after its journal and before the wire.
//!
//! A vote to finalize is the one vote that a validator cannot simply avoid contradicting, since the
//! log may need it to skip that very view. So the vote is *pledged* first: the validator says that it
//! is in its journal, and lets it out only when enough peers have said the same to make a quorum.
//! Without those peers the vote could not have counted anyway. With them, every quorum that a later
//! life can reach holds somebody who remembers, and the [voting limits](super::limits) do the rest.
//!
//! A pledge covers every view before its own too, so a lost one is made good by the next.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Roundable;
use parking_lot::Mutex;
use tollgate_protocol::{ValidatorId, codec};

use super::Vote;
use super::limits::{LastVotes, ViewId, VotingLimits};
use crate::Committee;
use crate::net::{Mux, Topic};

/// A later vote finalizes the same blocks and more, so the oldest can go.
const MAX_HELD: usize = 16;

#[derive(Default)]
pub(super) struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    last_votes: LastVotes,
    pledges: BTreeMap<ValidatorId, ViewId>,
    held: VecDeque<Held>,
}

struct Held {
    place: ViewId,
    committee: Committee,
    to: Vec<ValidatorId>,
    body: Bytes,
}

impl Outbox {
    /// How far this validator has voted, in this life or by its journal.
    pub fn last_votes(&self) -> LastVotes {
        self.0.lock().last_votes
    }

    /// Goes on from what the journal holds.
    pub fn resume(&self, last_votes: LastVotes) {
        self.0.lock().last_votes = last_votes;
    }

    /// Takes a vote that simplex has made durable, as it would travel.
    pub fn post(
        &self,
        mux: &Mux,
        (committee, limits): (&Committee, Option<&VotingLimits>),
        to: &[ValidatorId],
        body: Bytes,
    ) {
        let vote = Vote::decode(body.slice(size_of::<u64>()..)).expect("simplex encoded it");
        let place = ViewId::from(vote.round());
        let mut state = self.0.lock();
        state.last_votes.note(&vote);
        match vote {
            Vote::Finalize(_) => {
                if state.held.len() == MAX_HELD {
                    state.held.pop_front();
                }
                state.held.push_back(Held {
                    place,
                    committee: committee.clone(),
                    to: to.into(),
                    body,
                });
                mux.send(Topic::Pledges, committee.members(), codec::encode(&place).into());
                state.release(mux);
            }
            // Simplex repeats it for as long as the view lasts. Its signer cannot be the one to
            // refuse, because simplex journals only its first attempt.
            Vote::Nullify(_) if limits.is_some_and(|limits| !limits.may_skip(place.view)) => {}
            _ => mux.send(Topic::Votes, to, body),
        }
    }

    /// Hears the peers' pledges.
    pub async fn listen(&self, mux: &Mux) -> Infallible {
        loop {
            let inbound = mux.queue(Topic::Pledges).pop().await;
            let Some(place) = inbound.decode::<ViewId>() else { continue };
            let mut state = self.0.lock();
            if !state.pledges.contains_key(&inbound.peer) {
                let peers = mux.peers();
                state.pledges.retain(|peer, _| peers.contains(peer));
            }
            let pledged = state.pledges.entry(inbound.peer).or_default();
            *pledged = place.max(*pledged);
            state.release(mux);
        }
    }
}

impl State {
    fn release(&mut self, mux: &Mux) {
        self.held.retain(|Held { place, committee, to, body }| {
            let pledges = committee.members().iter().filter_map(|peer| self.pledges.get(peer));
            let backed = may_release(place, pledges, committee.quorum());
            if backed {
                mux.send(Topic::Votes, to, body.clone());
            }
            !backed
        });
    }
}

/// Whether a vote to finalize `view` may leave, given the furthest view that each peer has pledged.
pub(super) fn may_release<View: Ord>(
    view: View,
    pledges: impl Iterator<Item = View>,
    quorum: usize,
) -> bool {
    pledges.filter(|pledged| *pledged >= view).count() + 1 >= quorum
}
