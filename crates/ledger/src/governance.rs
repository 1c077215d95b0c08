//! Validators' votes on the network's [`Policy`] and its hosting list.
//!
//! A motion passes when a quorum of the committee has voted for it, and takes effect when the next epoch settles. So
//! the terms change only together with the scores, and validators that have settled the same epoch deal alike.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    HostingList, Motion, Policy, ProberId, Refusal, RelayId, Transaction, ValidatorId, Vote,
};

use crate::validators::Validators;

/// The most votes that one member may have waiting. It bounds what a liar can store.
const MAX_OPEN_VOTES: usize = Transaction::MAX_ITEMS;

/// The terms, and the votes to change them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Governance {
    in_force: Terms,
    /// With all that has passed in this epoch.
    next: Terms,
    votes: BTreeMap<ValidatorId, BTreeMap<Subject, Vote>>,
}

state! {
    /// All that is decided by vote.
    #[derive(Default, PartialEq, Eq)]
    pub struct Terms {
        /// The settings and approvals.
        pub policy: Arc<Policy>,
        /// Empty if there is none.
        pub hosting_list: Arc<HostingList>,
    }

    /// What a member has one vote on.
    #[derive(Copy, PartialEq, Eq, PartialOrd, Ord)]
    enum Subject {
        Entry,
        Census,
        Probers,
        Exit(RelayId),
        Prober(ProberId),
        HostingList,
    }
}

impl Governance {
    pub(crate) fn founded(policy: &Policy) -> Self {
        let terms = Terms { policy: policy.clone().into(), ..Terms::default() };
        Self { in_force: terms.clone(), next: terms, votes: BTreeMap::new() }
    }

    /// The terms since the last settlement.
    pub fn in_force(&self) -> &Terms {
        &self.in_force
    }

    /// The terms from the next.
    pub fn next(&self) -> &Terms {
        &self.next
    }

    /// The votes that have not made a quorum.
    pub fn open_votes(&self) -> impl Iterator<Item = (ValidatorId, Vote)> {
        self.votes.iter().flat_map(|(&voter, votes)| votes.values().map(move |&vote| (voter, vote)))
    }

    /// Records a member's votes. One for what stands already only withdraws that member's vote against it.
    pub(crate) fn vote(
        &mut self,
        validators: &Validators,
        voter: ValidatorId,
        motions: &[Motion],
    ) -> Result<(), Refusal> {
        if !validators.in_committee(voter) {
            return Err(Refusal::NotInCommittee);
        }
        let mut own = self.votes.get(&voter).cloned().unwrap_or_default();
        for motion in motions {
            let vote = motion.vote();
            if self.next.has(motion) {
                own.remove(&Subject::of(vote));
            } else {
                own.insert(Subject::of(vote), vote);
            }
        }
        if own.len() > MAX_OPEN_VOTES {
            return Err(Refusal::Oversized);
        }
        self.votes.insert(voter, own);
        for motion in motions {
            let vote = motion.vote();
            let subject = Subject::of(vote);
            let agrees =
                |member: &_| self.votes.get(member).and_then(|it| it.get(&subject)) == Some(&vote);
            if validators.has_quorum_now(agrees) {
                self.next.adopt(motion);
                self.votes.values_mut().for_each(|votes| _ = votes.remove(&subject));
            }
        }
        self.votes.retain(|_, votes| !votes.is_empty());
        Ok(())
    }

    /// Puts into force what has passed, and forgets the votes of those who have left.
    pub(crate) fn end_epoch(&mut self, validators: &Validators) {
        self.in_force = self.next.clone();
        self.votes.retain(|&voter, _| validators.in_committee(voter));
    }
}

impl Terms {
    fn has(&self, motion: &Motion) -> bool {
        let policy = &self.policy;
        match motion {
            Motion::Entry(entry) => policy.entry == *entry,
            Motion::Census(is_on) => policy.census == *is_on,
            Motion::Probers(admission) => policy.probers == *admission,
            Motion::Exit(relay, is_in) => policy.approved_exits.contains(relay) == *is_in,
            Motion::Prober(prober, is_in) => policy.approved_probers.contains(prober) == *is_in,
            Motion::HostingList(list) => *self.hosting_list == *list,
        }
    }

    fn adopt(&mut self, motion: &Motion) {
        fn place<T: Ord>(set: &mut BTreeSet<T>, id: T, is_in: bool) {
            if is_in {
                set.insert(id);
            } else {
                set.remove(&id);
            }
        }
        let policy = Arc::make_mut(&mut self.policy);
        match *motion {
            Motion::Entry(entry) => policy.entry = entry,
            Motion::Census(is_on) => policy.census = is_on,
            Motion::Probers(admission) => policy.probers = admission,
            Motion::Exit(relay, is_in) => place(&mut policy.approved_exits, relay, is_in),
            Motion::Prober(prober, is_in) => place(&mut policy.approved_probers, prober, is_in),
            Motion::HostingList(ref list) => self.hosting_list = list.clone().into(),
        }
    }
}

impl Subject {
    fn of(vote: Vote) -> Self {
        match vote {
            Vote::Entry(_) => Self::Entry,
            Vote::Census(_) => Self::Census,
            Vote::Probers(_) => Self::Probers,
            Vote::Exit(relay, _) => Self::Exit(relay),
            Vote::Prober(prober, _) => Self::Prober(prober),
            Vote::HostingList(_) => Self::HostingList,
        }
    }
}

/// Begins the encoding, which ends a snapshot. The default, which is all that version 3 can have, has none.
const TAG: u8 = 1;

impl BorshSerialize for Governance {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        if *self == Self::default() {
            return Ok(());
        }
        (TAG, &self.in_force, &self.next, &self.votes).serialize(to)
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let mut tag = Vec::new();
        from.by_ref().take(1).read_to_end(&mut tag)?;
        match tag[..] {
            [] => Ok(Self::default()),
            [TAG] => {
                let (in_force, next, votes) = BorshDeserialize::deserialize_reader(from)?;
                Ok(Self { in_force, next, votes })
            }
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "bytes follow the state")),
        }
    }
}
