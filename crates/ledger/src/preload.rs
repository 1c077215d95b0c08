//! A network that is born busy: the snapshot for a genesis to name.

use tollgate_protocol::{
    AccountId, AddressTag, Amount, ChannelTerms, Epoch, Network, ProberId, Rate, RelayId,
};

use crate::accounts::Now;
use crate::purses::Payer;
use crate::stakes::Entry;
use crate::{Ledger, Snapshot};

/// A ledger before its first block, with members, channels and notes put straight in. Their money is
/// issued on top of the genesis's, in the open: every node checks the snapshot's digest.
#[derive(Debug)]
pub struct Preload(Ledger);

impl Preload {
    /// Starts from a network that is like the one to be founded, but names no snapshot yet.
    pub fn new(draft: &Network) -> Self {
        Self(Ledger::new(draft))
    }

    /// Adds a relay with the least stake.
    pub fn relay(&mut self, id: RelayId, claim: Rate, tag: AddressTag) {
        let stake = self.0.network.params().relay_stake;
        self.0.state.stakes.enter(id.account(), Entry::Relay { claim, tag }, stake);
    }

    /// Gives a relay a level that two committees are taken to have confirmed.
    pub fn score(&mut self, id: RelayId, level: Rate) {
        self.0.state.scorer.inherit(id, level);
    }

    /// Adds a prober.
    pub fn prober(&mut self, id: ProberId, stake: Amount, link: Rate) {
        self.0.state.stakes.enter(id.account(), Entry::Prober { link }, stake);
    }

    /// Adds to an account's balance.
    pub fn account(&mut self, id: AccountId, amount: Amount) {
        let now = Now { params: self.0.network.params(), epoch: Epoch(0) };
        self.0.state.accounts.credit(now, id, amount);
    }

    /// Adds an open channel, unless there is one of that id. Its change goes to the account of its own key.
    pub fn channel(&mut self, terms: ChannelTerms) {
        let Ledger { network, state, .. } = &mut self.0;
        if state.channel(terms.id).is_none() {
            state.channels.open(network.params(), &mut state.earnings, terms, Payer::NONE);
        }
    }

    /// Adds an open channel of a purse's, whose id is not in use.
    pub fn purse_channel(&mut self, purse: AccountId, terms: ChannelTerms) {
        self.0.state.open(Now { params: self.0.network.params(), epoch: Epoch(0) }, purse, terms);
    }

    /// Backs notes that the mint has signed beforehand.
    pub fn notes(&mut self, worth: Amount) {
        self.0.state.notes.inherit(worth);
    }

    /// The snapshot, whose digest goes into the genesis.
    pub fn finish(mut self) -> Snapshot {
        self.0.state.issued = self.0.supply().total();
        self.0.snapshot()
    }
}
