//! Who is a relay, a prober or a validator, and what each has bonded.
//!
//! A bond can rise at once but falls only whole: its owner leaves the role, and the stake stays at
//! risk for `unbond_epochs` more. Bonding again within that time calls the leaving off.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, AddressTag, Amount, Bond, Endpoint, Epoch, Params, PublicKey, Rate, Refusal,
    RelayId, Role, Roster, RosterProber, RosterRelay, ValidatorId,
};

/// Begins the encoding of stakes that have `borrowers`. Version 3's begins with a count that is never this high.
const WITH_BORROWERS: [u8; 4] = [u8::MAX; 4];

/// Every bond.
#[derive(Clone, Debug, Default)]
pub struct Stakes {
    members: BTreeMap<(Role, AccountId), Member>,
    total: Amount,
    /// Each sponsored relay's sponsor, and what it has lent.
    loans: BTreeMap<(Role, AccountId), (AccountId, Amount)>,
    /// The relay that took each of those loans, by the account in which it waited. From version 4.
    borrowers: BTreeMap<AccountId, RelayId>,
    /// Whose [active](Stakes::active) stake may have changed in the running block. Whatever changes one adds to this.
    changed: Vec<(Role, AccountId)>,
}

state! {
    /// What a member says about itself.
    #[allow(missing_docs, reason = "the fields are those of the actions")]
    pub enum Entry {
        Relay { claim: Rate, tag: AddressTag },
        Prober { link: Rate },
        Validator { endpoint: Option<Box<Endpoint>> },
    }

    struct Member {
        entry: Entry,
        stake: Amount,
        earned: Amount,
        returns: Option<Epoch>,
    }
}

impl BorshSerialize for Stakes {
    fn serialize<To: Write>(&self, to: &mut To) -> io::Result<()> {
        if !self.borrowers.is_empty() {
            (WITH_BORROWERS, &self.borrowers).serialize(to)?;
        }
        (&self.members, self.total, &self.loans).serialize(to)
    }
}

impl BorshDeserialize for Stakes {
    fn deserialize_reader<From: Read>(from: &mut From) -> io::Result<Self> {
        let start = <[u8; 4]>::deserialize_reader(from)?;
        let (borrowers, unread) = match start {
            WITH_BORROWERS => (BTreeMap::deserialize_reader(from)?, &[][..]),
            _ => (BTreeMap::new(), &start[..]),
        };
        let (members, total, loans) =
            BorshDeserialize::deserialize_reader(&mut unread.chain(from))?;
        Ok(Self { members, total, loans, borrowers, changed: Vec::new() })
    }
}

impl Stakes {
    /// The sum of all bonds.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// The same, counted afresh.
    pub fn recount(&self) -> u128 {
        self.members
            .values()
            .map(|member| u128::from(member.stake.0) + u128::from(member.earned.0))
            .sum()
    }

    /// An account's bond in a role, even if it is leaving.
    pub fn bond(&self, role: Role, id: AccountId) -> Option<Bond> {
        let &Member { stake, earned, returns, .. } = self.members.get(&(role, id))?;
        let lent = self.loans.get(&(role, id)).map_or(Amount::ZERO, |&(_, lent)| lent);
        Some(Bond { role, stake, earned, returns, lent })
    }

    /// An account's stake in a role that it is not leaving.
    pub fn active(&self, role: Role, id: AccountId) -> Option<Amount> {
        let member = self.members.get(&(role, id))?;
        member.returns.is_none().then_some(member.stake)
    }

    /// Everyone who has a role and is not leaving it, with the stake.
    pub fn all_active(&self, role: Role) -> impl Iterator<Item = (AccountId, Amount)> {
        let members = self.members.iter();
        let active =
            members.filter(move |((of, _), member)| *of == role && member.returns.is_none());
        active.map(|((_, id), member)| (*id, member.stake))
    }

    /// What an account must add for its bond to be at least `stake`.
    pub fn shortfall(
        &self,
        params: &Params,
        role: Role,
        id: AccountId,
        stake: Amount,
    ) -> Result<Amount, Refusal> {
        let least = match role {
            Role::Relay => params.relay_stake,
            Role::Prober => params.prober_stake,
            // A restart's founders have no stake, and must still be able to give a new address.
            Role::Validator => {
                self.active(role, id).unwrap_or(params.validator_stake).min(params.validator_stake)
            }
        };
        if stake < least {
            return Err(Refusal::TooLittleStake { least });
        }
        Ok(stake.saturating_sub(self.bond(role, id).map_or(Amount::ZERO, |bond| bond.stake)))
    }

    /// Takes on or renews a role, with so much more stake.
    pub fn enter(&mut self, id: AccountId, entry: Entry, added: Amount) {
        let role = entry.role();
        let stake = self.bond(role, id).map_or(Amount::ZERO, |bond| bond.stake) + added;
        let earned = self.bond(role, id).map_or(Amount::ZERO, |bond| bond.earned);
        self.members.insert((role, id), Member { entry, stake, earned, returns: None });
        self.total += added;
        self.changed.push((role, id));
    }

    /// Says that so much of a relay's stake is its sponsor's.
    pub fn record_loan(&mut self, relay: AccountId, sponsor: AccountId, lent: Amount) {
        self.loans.insert((Role::Relay, relay), (sponsor, lent));
    }

    /// Says which relay has taken the stake that waited in an account.
    pub fn record_borrower(&mut self, source: AccountId, relay: RelayId) {
        self.borrowers.insert(source, relay);
    }

    /// That relay, until the stake returns.
    pub fn borrower(&self, source: AccountId) -> Option<RelayId> {
        self.borrowers.get(&source).copied()
    }

    /// The relays that have a sponsor.
    pub fn sponsored(&self) -> impl Iterator<Item = RelayId> {
        self.loans.keys().map(|(_, id)| id.key().into())
    }

    /// Takes all pay out of relays' bonds.
    pub fn take_relays_pay(&mut self) -> BTreeMap<RelayId, Amount> {
        let mut taken = BTreeMap::new();
        for ((role, id), member) in &mut self.members {
            if *role == Role::Relay && member.earned > Amount::ZERO {
                self.total -= member.earned;
                taken.insert(id.key().into(), std::mem::take(&mut member.earned));
            }
        }
        taken
    }

    /// Adds pay to an account's bond, and says whether it has one.
    pub fn earn(&mut self, role: Role, id: AccountId, pay: Amount) -> bool {
        let Some(member) = self.members.get_mut(&(role, id)) else { return false };
        member.earned += pay;
        self.total += pay;
        true
    }

    /// Takes a prober's pay out of its bond.
    pub fn collect(&mut self, id: AccountId) -> Result<Amount, Refusal> {
        let member = self.members.get_mut(&(Role::Prober, id)).ok_or(Refusal::NotBonded)?;
        let earned = std::mem::take(&mut member.earned);
        self.total -= earned;
        Ok(earned)
    }

    /// Leaves a role. The stake is due back when the epoch `returns` begins.
    pub fn leave(&mut self, role: Role, id: AccountId, returns: Epoch) -> Result<(), Refusal> {
        let member = self.members.get_mut(&(role, id)).ok_or(Refusal::NotBonded)?;
        member.returns.get_or_insert(returns);
        self.changed.push((role, id));
        Ok(())
    }

    /// The active stakes that may have changed since the last call, as they are now.
    pub fn take_changes(&mut self) -> Vec<(PublicKey, Role, Option<Amount>)> {
        let changed = std::mem::take(&mut self.changed);
        changed.into_iter().map(|(role, id)| (id.key(), role, self.active(role, id))).collect()
    }

    /// Keeps the stake of a member that is leaving until the epoch `returns` at least.
    pub fn postpone(&mut self, role: Role, id: AccountId, returns: Epoch) {
        if let Some(Member { returns: Some(due), .. }) = self.members.get_mut(&(role, id)) {
            *due = returns.max(*due);
        }
    }

    /// Gives up the stakes that are due back in this epoch.
    pub fn release(&mut self, epoch: Epoch) -> Vec<(AccountId, Amount)> {
        let due = |_: &_, member: &mut Member| member.returns.is_some_and(|when| when <= epoch);
        let mut released = Vec::new();
        for (key @ (_, id), member) in self.members.extract_if(.., due) {
            let loan = self.loans.remove(&key);
            released.push((id, member.worth() - loan.map_or(Amount::ZERO, |(_, lent)| lent)));
            released.extend(loan);
        }
        if !released.is_empty() {
            self.borrowers
                .retain(|_, relay| self.loans.contains_key(&(Role::Relay, relay.account())));
        }
        self.total -= released.iter().map(|&(_, stake)| stake).sum();
        released
    }

    /// All relays and probers that are not leaving.
    pub fn roster(&self, epoch: Epoch) -> Roster {
        let mut roster = Roster { epoch, relays: Vec::new(), probers: Vec::new() };
        for (id, member) in self.serving(Role::Relay).chain(self.serving(Role::Prober)) {
            let key = id.key();
            let stake = member.worth();
            match member.entry {
                Entry::Relay { claim, tag } => {
                    roster.relays.push(RosterRelay::new(key.into(), claim, tag));
                }
                Entry::Prober { link } => {
                    roster.probers.push(RosterProber::new(key.into(), stake, link))
                }
                Entry::Validator { .. } => {}
            }
        }
        roster
    }

    /// Where a bonded validator says that it is.
    pub fn endpoint(&self, id: ValidatorId) -> Option<&Endpoint> {
        match &self.members.get(&(Role::Validator, id.account()))?.entry {
            Entry::Validator { endpoint } => endpoint.as_deref(),
            Entry::Relay { .. } | Entry::Prober { .. } => None,
        }
    }

    fn serving(&self, role: Role) -> impl Iterator<Item = (AccountId, &Member)> {
        (self.members.range((role, AccountId([0; 32]))..=(role, AccountId([u8::MAX; 32]))))
            .filter(|(_, member)| member.returns.is_none())
            .map(|(&(_, id), member)| (id, member))
    }
}

impl Member {
    fn worth(&self) -> Amount {
        self.stake + self.earned
    }
}

impl Entry {
    /// The role that it is an entry for.
    pub fn role(&self) -> Role {
        match self {
            Self::Relay { .. } => Role::Relay,
            Self::Prober { .. } => Role::Prober,
            Self::Validator { .. } => Role::Validator,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_false_snapshots_bond_that_no_amount_can_hold_is_counted_without_a_panic() {
        let most = Amount(u64::MAX);
        let entry = Entry::Validator { endpoint: None };
        let member = Member { entry, stake: most, earned: most, returns: None };
        let members = BTreeMap::from([((Role::Validator, AccountId([1; 32])), member)]);
        assert_eq!(Stakes { members, ..Stakes::default() }.recount(), 2 * u128::from(u64::MAX));
    }
}
