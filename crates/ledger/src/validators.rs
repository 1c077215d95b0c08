//! Who may validate: admission and eviction by a quorum of the committee.
//!
//! Each validator has one vote, so stake alone buys nothing. With `n` members, `f = (n - 1) / 3` may
//! be faulty and a quorum is `n - f`.
//!
//! - A bonded candidate is *approved* once a quorum of committee members has voted for it. It stays
//!   approved until it unbonds, or until a quorum votes to evict it. An approval that has not been used
//!   lapses when departures lower the `f` of the committee that it was given for.
//! - The ledger only *nominates*. The engine deals key shares to the nominees, installs them when they
//!   have accepted, and reports who is in the committee through [`Validators::follow`].
//! - A member may leave by itself only if those who stay keep their `f`, and at least 1.
//!   Otherwise honest departures could hand a third of the votes to those who stay.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{Action, Amount, Endpoint, Genesis, Refusal, Role, Timestamp, ValidatorId};

use crate::stakes::Stakes;

/// How long one change of committee is tried while others wait. A dealer waits 15 s for an absent
/// member, and a quorum of dealers must then lead a block each.
const NOMINATION_MS: u64 = 60_000;
/// The smallest committee that tolerates a fault.
const SMALLEST_TOLERANT: usize = 4;

state! {
    /// The committee, and its members' decisions about who belongs in it.
    pub struct Validators {
        /// Who votes on the next block.
        committee: BTreeSet<ValidatorId>,
        /// Who has been dealt shares, and takes over when the term ends. Usually empty.
        incoming: BTreeSet<ValidatorId>,
        /// Founders, and those whom a quorum has approved, until they unbond or are evicted.
        approved: BTreeSet<ValidatorId>,
        /// For each validator, the members who want to approve it or, if it is approved, to evict it.
        votes: BTreeMap<ValidatorId, BTreeSet<ValidatorId>>,
    }
}

/// A validator that is in the committee, is approved, or has been voted for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Who.
    pub id: ValidatorId,
    /// Its bond.
    pub stake: Amount,
    /// Where it is. A founder has none until it gives one: the network file has its address.
    pub endpoint: Option<Endpoint>,
    /// Where it stands.
    pub membership: Membership,
    /// The members who have voted to approve an applicant, or to evict anyone else.
    pub votes: Vec<ValidatorId>,
}

/// How far a validator has come into the committee, or out of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// Bonded, and not approved by a quorum. Other validators do not talk to it.
    Applicant,
    /// Approved. It joins the committee once it has caught up and accepted its key shares.
    Nominee,
    /// In the committee.
    Member,
    /// Unbonded or evicted, but its vote counts until the committee has changed.
    Leaving,
}

impl Validators {
    /// A committee of these founders.
    pub fn founded(founders: &[ValidatorId]) -> Self {
        let committee: BTreeSet<_> = founders.iter().copied().collect();
        Self {
            approved: committee.clone(),
            committee,
            incoming: BTreeSet::new(),
            votes: BTreeMap::new(),
        }
    }

    /// Takes note of the engine's committee, and of the one that has been dealt shares to follow it.
    pub fn follow(&mut self, committee: &[ValidatorId], incoming: &[ValidatorId]) {
        self.committee = committee.iter().copied().collect();
        self.incoming = incoming.iter().copied().collect();
        // A member's votes leave with it.
        self.votes.retain(|_, voters| {
            voters.retain(|voter| committee.contains(voter));
            !voters.is_empty()
        });
    }

    /// Whether this validator is in the committee.
    pub fn in_committee(&self, id: ValidatorId) -> bool {
        self.committee.contains(&id)
    }

    /// Those whose votes are needed now or from the next term, and whose stake must stay bonded.
    pub fn needed(&self) -> impl Iterator<Item = ValidatorId> {
        self.committee.union(&self.incoming).copied()
    }

    /// Whether those who meet a condition are a quorum of the committee, and of any that is to take over.
    pub fn has_quorum(&self, counts: impl Fn(&ValidatorId) -> bool) -> bool {
        [&self.committee, &self.incoming].into_iter().all(|members| {
            members.iter().filter(|&member| counts(member)).count() >= quorum(members.len())
        })
    }

    /// The same, of the present committee alone.
    pub fn has_quorum_now(&self, counts: impl Fn(&ValidatorId) -> bool) -> bool {
        self.committee.iter().filter(|&member| counts(member)).count()
            >= quorum(self.committee.len())
    }

    /// Records a member's vote for `subject`, in place of any vote against it.
    pub fn approve(
        &mut self,
        stakes: &Stakes,
        voter: ValidatorId,
        subject: ValidatorId,
    ) -> Result<(), Refusal> {
        self.check_voter(voter)?;
        if stakes.active(Role::Validator, subject.account()).is_none() {
            return Err(Refusal::NotBonded);
        }
        if self.approved.contains(&subject) {
            self.withdraw_vote(voter, subject);
        } else if self.add_vote(voter, subject) {
            self.approved.insert(subject);
        }
        Ok(())
    }

    /// Records a member's vote against `subject`, in place of any vote for it. Returns whether that
    /// has evicted it.
    pub fn evict(
        &mut self,
        stakes: &Stakes,
        voter: ValidatorId,
        subject: ValidatorId,
    ) -> Result<bool, Refusal> {
        self.check_voter(voter)?;
        if stakes.bond(Role::Validator, subject.account()).is_none() {
            return Err(Refusal::NotBonded);
        }
        if !self.approved.contains(&subject) {
            self.withdraw_vote(voter, subject);
            return Ok(false);
        }
        if self.staying().all(|member| member == subject) {
            return Err(Refusal::TooFewValidators);
        }
        let is_evicted = self.add_vote(voter, subject);
        if is_evicted {
            self.disapprove(subject);
        }
        Ok(is_evicted)
    }

    /// Votes that have become a quorum because the committee has shrunk, each with one of its voters.
    pub fn carried(&self) -> Vec<(ValidatorId, Action)> {
        let mut carried = Vec::new();
        for (&subject, voters) in &self.votes {
            if voters.len() >= quorum(self.committee.len())
                && let Some(&voter) = voters.first()
            {
                let action =
                    if self.approved.contains(&subject) { Action::Evict } else { Action::Approve };
                carried.push((voter, action(subject)));
            }
        }
        carried
    }

    /// Gives up a validator's approval, unless the committee cannot spare it. Bonding again does not
    /// bring that back, or one member could keep restarting every dealing by changing its mind.
    pub fn resign(&mut self, id: ValidatorId) -> Result<(), Refusal> {
        let mut staying = Vec::from_iter(self.staying());
        // A leaver that is approved again has no shares among those that have been dealt.
        if !self.incoming.is_empty() {
            staying.retain(|member| self.incoming.contains(member));
        }
        if staying.contains(&id) && staying.len() <= least_size(staying.len()) {
            return Err(Refusal::TooFewValidators);
        }
        self.disapprove(id);
        Ok(())
    }

    /// The committee that the engine should deal shares to, in order of id.
    ///
    /// The engine completes no change until the newcomer in it has accepted its shares. So each
    /// newcomer is a change of its own, all departures together are another, and the changes take
    /// turns. A nominee that never starts then delays the rest, and cannot block them. New keys for the same
    /// members are a change too.
    pub fn nominees(&self, now: Timestamp, wants_new_keys: bool) -> Vec<ValidatorId> {
        let mut changes = Vec::new();
        let remaining: BTreeSet<_> = self.staying().collect();
        if remaining != self.committee || wants_new_keys {
            changes.push(remaining);
        }
        if self.committee.len() < Genesis::MAX_VALIDATORS {
            for &newcomer in self.approved.difference(&self.committee) {
                changes.push(self.committee.iter().copied().chain([newcomer]).collect());
            }
        }
        let turn = (now.0 / NOMINATION_MS).checked_rem(changes.len() as u64);
        let nominees = turn.map_or(&self.committee, |turn| &changes[turn as usize]);
        nominees.iter().copied().collect()
    }

    /// Everyone who is in the committee, is approved, or has a vote for it, in order of id. Only members can make
    /// this list longer.
    pub fn candidates(&self, stakes: &Stakes) -> Vec<Candidate> {
        let mut ids: BTreeSet<_> = self.needed().collect();
        ids.extend(self.approved.iter().chain(self.votes.keys()));
        let describe = |id: ValidatorId| {
            let membership = match (self.in_committee(id), self.approved.contains(&id)) {
                (true, true) => Membership::Member,
                (true, false) => Membership::Leaving,
                (false, true) => Membership::Nominee,
                (false, false) if self.incoming.contains(&id) => Membership::Leaving,
                (false, false) => Membership::Applicant,
            };
            let bond = stakes.bond(Role::Validator, id.account());
            Candidate {
                id,
                stake: bond.map_or(Amount::ZERO, |bond| bond.stake),
                endpoint: stakes.endpoint(id).cloned(),
                membership,
                votes: self.votes.get(&id).into_iter().flatten().copied().collect(),
            }
        };
        ids.into_iter().map(describe).collect()
    }

    /// The members who have neither unbonded nor been evicted.
    fn staying(&self) -> impl Iterator<Item = ValidatorId> {
        self.committee.intersection(&self.approved).copied()
    }

    /// Ends an approval. Nominees were approved as part of a larger committee, and could be a third of a
    /// smaller one. Any number of them may go on to join, so if `f` would be lower for any such number they must
    /// ask again. Those who have their shares cannot be stopped.
    fn disapprove(&mut self, id: ValidatorId) {
        self.votes.remove(&id);
        if !self.approved.remove(&id) {
            return;
        }
        let needed: BTreeSet<_> = self.needed().collect();
        let with_all = self.approved.len();
        let with_one = self.approved.intersection(&needed).count() + 1;
        // A nominee's going changes only the size that the committee would have had with all of them.
        let least = if needed.contains(&id) { with_one } else { with_all };
        if (least..=with_all).any(|size| max_faults(size) < max_faults(size + 1)) {
            for lapsed in self.approved.extract_if(.., |id| !needed.contains(id)) {
                self.votes.remove(&lapsed);
            }
        }
    }

    fn check_voter(&self, voter: ValidatorId) -> Result<(), Refusal> {
        if self.in_committee(voter) { Ok(()) } else { Err(Refusal::NotInCommittee) }
    }

    /// Adds a vote to change `subject`'s approval, and returns whether a quorum now wants that.
    fn add_vote(&mut self, voter: ValidatorId, subject: ValidatorId) -> bool {
        let voters = self.votes.entry(subject).or_default();
        voters.insert(voter);
        let is_carried = voters.len() >= quorum(self.committee.len());
        if is_carried {
            self.votes.remove(&subject);
        }
        is_carried
    }

    fn withdraw_vote(&mut self, voter: ValidatorId, subject: ValidatorId) {
        if let Some(voters) = self.votes.get_mut(&subject) {
            voters.remove(&voter);
        }
    }
}

impl Default for Validators {
    fn default() -> Self {
        Self::founded(&[])
    }
}

impl Membership {
    /// Its name in the JSON API and the explorer.
    pub fn name(self) -> &'static str {
        match self {
            Self::Applicant => "applicant",
            Self::Nominee => "nominee",
            Self::Member => "member",
            Self::Leaving => "leaving",
        }
    }
}

fn max_faults(members: usize) -> usize {
    members.saturating_sub(1) / 3
}

fn quorum(members: usize) -> usize {
    members - max_faults(members)
}

/// The smallest committee that tolerates as many faults as one of this size, and at least one.
fn least_size(members: usize) -> usize {
    (3 * max_faults(members) + 1).max(SMALLEST_TOLERANT)
}
