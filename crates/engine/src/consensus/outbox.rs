//! The last gate that this validator's votes pass, after its journal and before the wire.
//!
//! A vote to finalize is the one vote that a validator cannot simply avoid contradicting, since the
//! log may need it to skip that very view. So the vote is *pledged* first: the validator says that it
//! is in its journal, and lets it out only when enough peers have said the same to make a quorum.
//! Without those peers the vote could not have counted anyway. With them, every quorum that a later
//! life can reach holds somebody who remembers, and the [leash](super::leash) does the rest.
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
use super::leash::{Leash, Place, Standing};
use crate::Committee;
use crate::net::{Lane, Switchboard};

/// A later vote finalizes the same blocks and more, so the oldest can go.
const MAX_HELD: usize = 16;

#[derive(Default)]
pub(super) struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    standing: Standing,
    pledges: BTreeMap<ValidatorId, Place>,
    held: VecDeque<Held>,
}

struct Held {
    place: Place,
    committee: Committee,
    to: Vec<ValidatorId>,
    body: Bytes,
}

impl Outbox {
    /// How far this validator has voted, in this life or by its journal.
    pub fn standing(&self) -> Standing {
        self.0.lock().standing
    }

    /// Goes on from what the journal holds.
    pub fn resume(&self, standing: Standing) {
        self.0.lock().standing = standing;
    }

    /// Takes a vote that simplex has made durable, as it would travel.
    pub fn post(
        &self,
        switchboard: &Switchboard,
        (committee, leash): (&Committee, Option<&Leash>),
        to: &[ValidatorId],
        body: Bytes,
    ) {
        let vote = Vote::decode(body.slice(size_of::<u64>()..)).expect("simplex encoded it");
        let place = Place::from(vote.round());
        let mut state = self.0.lock();
        state.standing.note(&vote);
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
                switchboard.send(Lane::Pledges, committee.members(), codec::encode(&place).into());
                state.release(switchboard);
            }
            // Simplex repeats it for as long as the view lasts. Its signer cannot be the one to
            // refuse, because simplex journals only its first attempt.
            Vote::Nullify(_) if leash.is_some_and(|leash| !leash.may_skip(place.view)) => {}
            _ => switchboard.send(Lane::Votes, to, body),
        }
    }

    /// Hears the peers' pledges.
    pub async fn listen(&self, switchboard: &Switchboard) -> Infallible {
        loop {
            let parcel = switchboard.queue(Lane::Pledges).pop().await;
            let Some(place) = parcel.decode::<Place>() else { continue };
            let mut state = self.0.lock();
            if !state.pledges.contains_key(&parcel.peer) {
                let peers = switchboard.peers();
                state.pledges.retain(|peer, _| peers.contains(peer));
            }
            let pledged = state.pledges.entry(parcel.peer).or_default();
            *pledged = place.max(*pledged);
            state.release(switchboard);
        }
    }
}

impl State {
    fn release(&mut self, switchboard: &Switchboard) {
        self.held.retain(|Held { place, committee, to, body }| {
            let pledges = committee.members().iter().filter_map(|peer| self.pledges.get(peer));
            let backed = may_release(place, pledges, committee.quorum());
            if backed {
                switchboard.send(Lane::Votes, to, body.clone());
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
