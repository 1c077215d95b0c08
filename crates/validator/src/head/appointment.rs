//! How witnesses are appointed: each leader names its operator's choice in a block, and a quorum's choice holds.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::Committee;
use tollgate_protocol::{Ancestry, Digest, Genesis, Head, ValidatorId, Version, Witnesses};

use crate::head::chain::LedgerTip;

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

/// Whether a network's founding plan had to name witnesses, or opt out. An older network may lack them by oversight.
pub fn had_to_choose_witnesses(genesis: &Genesis) -> bool {
    genesis.version >= Version::FOURTH
}

impl WitnessChoice {
    pub(crate) fn names_any(&self) -> bool {
        !self.founding.is_empty() || self.configured.as_ref().is_some_and(|named| !named.is_empty())
    }

    /// Whether its operator's list is empty only because the network began without witnesses. That line may be left
    /// in a file, or come back with a backup, so it dismisses none that were appointed later.
    pub fn is_opt_out(&self) -> bool {
        self.founding.is_empty() && self.configured.as_ref().is_some_and(Witnesses::is_empty)
    }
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

    /// The head that it makes with a ledger.
    pub fn head(&self, (time, settled): LedgerTip) -> Head {
        let witnesses = self.appointed.clone().unwrap_or_default();
        Head { ancestry: self.ancestry, time, settled, witnesses }
    }

    /// Who must cosign this block. The founders' witnesses must cosign the blocks before their appointment too.
    pub fn in_force<'a>(&'a self, choice: &'a WitnessChoice) -> &'a Witnesses {
        self.appointed.as_ref().unwrap_or(&choice.founding)
    }

    /// Whom a validator with this choice would have, unless it has no opinion and nobody was ever appointed.
    pub fn wanted<'a>(&'a self, choice: &'a WitnessChoice) -> Option<&'a Witnesses> {
        let founding = Some(&choice.founding).filter(|founding| !founding.is_empty());
        let is_overruled = choice.is_opt_out() && self.appointed.is_some();
        let configured = choice.configured.as_ref().filter(|_| !is_overruled);
        configured.or(self.appointed.as_ref()).or(founding)
    }

    /// Whether the operator, a quorum or the founders have chosen to have none. An operator who has named none has not,
    /// since the others can appoint some without her.
    pub fn has_opted_out(&self, choice: &WitnessChoice, founders_had_to_choose: bool) -> bool {
        self.wanted(choice).map_or(founders_had_to_choose, Witnesses::is_empty)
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
    fn an_empty_list_dismisses_witnesses_only_where_it_cannot_be_a_leftover_opt_out() {
        let me = SecretKey::generate().id();
        let none = Some(Witnesses::default());
        let opt_out = WitnessChoice { founding: Witnesses::default(), configured: none.clone() };
        let dismissal = WitnessChoice { founding: only(1), configured: none.clone() };
        assert_eq!(HeadState::default().to_name(me, &opt_out), none);
        let witnessed = HeadState { appointed: Some(only(2)), ..HeadState::default() };
        assert_eq!(witnessed.to_name(me, &opt_out), None);
        assert_eq!(witnessed.to_name(me, &dismissal), none);
    }

    #[test]
    fn on_an_older_network_an_operator_who_names_no_witnesses_has_not_opted_out() {
        let state = HeadState::default();
        let opts_out = |configured, is_new| {
            state.has_opted_out(&WitnessChoice { configured, ..WitnessChoice::default() }, is_new)
        };
        assert!(!opts_out(None, false) && !opts_out(Some(only(1)), true));
        assert!(opts_out(None, true) && opts_out(Some(Witnesses::default()), false));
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
