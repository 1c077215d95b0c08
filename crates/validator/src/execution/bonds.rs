//! Who has a stake, as the executor last published it.
//!
//! Heartbeats, the directory and charges ask only this of the ledger. Its lock would make them wait for a whole block,
//! and would then make the next block wait for them.

use std::collections::HashMap;

use parking_lot::RwLock;
use tollgate_ledger::Ledger;
use tollgate_protocol::{Amount, PublicKey, Role};

/// What [`Ledger::stake`] gives, from the moment that a block has been applied.
pub struct Bonds(RwLock<HashMap<(PublicKey, Role), Amount>>);

impl Bonds {
    pub fn of(ledger: &Ledger) -> Self {
        let in_role = |role| ledger.bonded(role).map(move |(key, stake)| ((key, role), stake));
        let roles = [Role::Relay, Role::Prober, Role::Validator];
        Self(RwLock::new(roles.into_iter().flat_map(in_role).collect()))
    }

    /// Follows a ledger that was loaded instead of executed.
    pub fn replace(&self, other: Self) {
        *self.0.write() = other.0.into_inner();
    }

    /// Follows a block's [changes](tollgate_ledger::Executed::bonds).
    pub fn update(&self, changes: &[(PublicKey, Role, Option<Amount>)]) {
        for &(key, role, stake) in changes {
            let mut stakes = self.0.write();
            match stake {
                Some(stake) => stakes.insert((key, role), stake),
                None => stakes.remove(&(key, role)),
            };
        }
    }

    pub fn stake(&self, key: PublicKey, role: Role) -> Option<Amount> {
        self.0.read().get(&(key, role)).copied()
    }

    /// Every key that has a stake in this role, in order, so that simulations replay.
    pub fn keys(&self, role: Role) -> Vec<PublicKey> {
        let of_role = |&(key, of): &(PublicKey, Role)| (of == role).then_some(key);
        let mut keys = Vec::from_iter(self.0.read().keys().filter_map(of_role));
        keys.sort_unstable();
        keys
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::Block;
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::*;

    use super::*;

    #[test]
    fn the_published_stakes_follow_bonding_raising_leaving_and_coming_back() {
        let key = SecretKey::from_seed([1; 32]);
        let params = Params::for_epoch_ms(600_000);
        let funds = Allocation { account: key.id(), amount: Amount(1 << 50) };
        let authority = Authority::new(params.clone(), vec![funds]);
        let network = authority.network();
        let mut ledger = Ledger::new(network);
        let bonds = Bonds::of(&ledger);
        let least = params.relay_stake;
        let relay =
            |stake| Action::Relay { stake, claim: Rate::mbps(10), tag: AddressTag([0; 16]) };
        let steps = [
            (relay(least), Some(least)),
            (relay(least + least), Some(least + least)),
            (Action::Unbond(Role::Relay), None),
            (relay(least), Some(least + least)),
        ];
        for (nonce, (action, stake)) in (0..).zip(steps) {
            let order = AccountTx { nonce, valid_through: Epoch(1), action };
            let order = Transaction::Account(Signed::new(network.id(), &key, order));
            let transactions = &Transaction::check_all(network, vec![order]);
            let block =
                Block { height: nonce + 1, time: Timestamp(0), drained: false, transactions };
            bonds.update(&ledger.execute(&block).bonds);
            assert_eq!(bonds.stake(key.id(), Role::Relay), stake);
            assert_eq!(bonds.keys(Role::Relay), Vec::from_iter(stake.map(|_| key.id())));
            assert_eq!(*bonds.0.read(), *Bonds::of(&ledger).0.read());
        }
    }
}
