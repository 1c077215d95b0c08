//! How witnesses are appointed: each leader names its operator's choice in a block, and a quorum's choice holds.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::Committee;
use tollgate_protocol::{Ancestry, Digest, ValidatorId, Witnesses};

/// What heads are made from, besides the ledger. It is a function of the log, and is kept in snapshots.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HeadState {
    pub ancestry: Ancestry,
    /// `None` until the first appointment.
    pub appointed: Option<Witnesses>,
    /// What members have named since the last.
    named: BTreeMap<ValidatorId, Witnesses>,
}

/// The witnesses that a validator's files name.
#[derive(Clone, Debug, Default)]
pub struct WitnessChoice {
    /// The founding plan's. They count only until the first appointment, since network files outlive them.
    pub founding: Witnesses,
    /// Its operator's.
    pub configured: Option<Witnesses>,
}

impl Default for HeadState {
    fn default() -> Self {
        Self { ancestry: Ancestry::ORIGIN, appointed: None, named: BTreeMap::new() }
    }
}

impl HeadState {
    /// Takes the next block, in which its leader may have named witnesses.
    pub fn advance(
        &mut self,
        block: Digest,
        named: Option<(ValidatorId, Witnesses)>,
        committee: &Committee,
    ) {
        self.ancestry = self.ancestry.after(block);
        self.count(named, committee);
    }

    /// The part of that which decides who is appointed.
    pub fn count(&mut self, named: Option<(ValidatorId, Witnesses)>, committee: &Committee) {
        self.named.extend(named);
        self.named.retain(|member, _| committee.contains(*member));
        let has_quorum = |choice: &&Witnesses| {
            self.named.values().filter(|other| other == choice).count() >= committee.quorum()
        };
        if let Some(chosen) = self.named.values().find(has_quorum).cloned() {
            self.appointed = Some(chosen);
            self.named.clear();
        }
    }

    /// Whom a validator with this choice would have, unless it has no opinion and nobody was ever appointed.
    pub fn wanted<'a>(&'a self, choice: &'a WitnessChoice) -> Option<&'a Witnesses> {
        let founding = Some(&choice.founding).filter(|founding| !founding.is_empty());
        choice.configured.as_ref().or(self.appointed.as_ref()).or(founding)
    }

    /// What it should name in its next block. An idle block has no payload, so nothing is said twice.
    pub fn to_name(&self, me: ValidatorId, choice: &WitnessChoice) -> Option<Witnesses> {
        let on_record = self.named.get(&me).or(self.appointed.as_ref());
        self.wanted(choice).filter(|wanted| Some(*wanted) != on_record).cloned()
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::SecretKey;

    use super::*;

    fn only(witness: u8) -> Witnesses {
        vec![SecretKey::from_seed([witness; 32]).id()].try_into().unwrap()
    }

    #[test]
    fn it_takes_a_quorum_to_appoint_and_an_old_network_file_then_names_nobody() {
        let members = [(); 4].map(|()| SecretKey::generate().id());
        let committee = Committee::new(&members).unwrap();
        let newcomer = WitnessChoice { founding: only(1), configured: None };
        let mut state = HeadState::default();
        for (leader, witness) in [(0, 2), (0, 2), (1, 2), (3, 1)] {
            state.advance(Digest::ZERO, Some((members[leader], only(witness))), &committee);
        }
        assert_eq!(state.appointed, None);
        assert_eq!(state.to_name(members[2], &newcomer), Some(only(1)));
        state.advance(Digest::ZERO, Some((members[2], only(2))), &committee);
        assert_eq!(state.appointed, Some(only(2)));
        assert_eq!(state.to_name(members[3], &newcomer), None);
    }
}
