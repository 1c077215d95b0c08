//! The collateral for what a sponsored relay may come to owe probers.
//!
//! A relay's own stake returns to its account, from which its [debts](crate::probes::Debt) are taken. A lent stake
//! does not, so two things stand in for it. The fees guarantee the first 1/32 of the loan. For the
//! rest, pay waits in the relay's bond for as long as a prober could still disclose it as a probe's.

use std::collections::BTreeMap;

use tollgate_protocol::{Amount, Bond, ByteCount, Epoch, Payout, RelayId, Role, parallel};

use crate::execute::BlockRun;
use crate::ledger::State;
use crate::table::AT_ONCE;

/// A ring can run up debts on purpose, so it must earn less by them than by leaving the same stake bonded.
const LOANS_PER_GUARANTEE: u64 = 32;

impl BlockRun<'_> {
    /// How much of each debtor's debts the fees make good if it leaves.
    pub fn guarantees(&self) -> BTreeMap<RelayId, ByteCount> {
        let State { probes, stakes, .. } = &*self.state;
        let of_debtor = |&relay: &RelayId| {
            Some((relay, guarantee(&stakes.bond(Role::Relay, relay.account())?).buys()))
        };
        probes.debts.keys().filter_map(of_debtor).collect()
    }

    /// Moves the pay in relays' bonds to their accounts, where debts are collected, and returns each one's.
    pub fn release_collateral(&mut self) -> BTreeMap<RelayId, Amount> {
        let released = self.state.stakes.take_relays_pay();
        let due = Vec::from_iter(&released);
        self.state.accounts.credit_all(self.now, &due, |(relay, pay)| (relay.account(), **pay));
        released
    }

    /// Bonds as much as is needed of what was `released`, and of this epoch's pay. Older pay is never touched.
    pub fn take_collateral(
        &mut self,
        settled: Epoch,
        mut released: BTreeMap<RelayId, Amount>,
        payouts: &[Payout],
    ) {
        let State { probes, stakes, accounts, totals, .. } = self.state;
        let sponsored = Vec::from_iter(stakes.sponsored().map(|id| (id, released.remove(&id))));
        let needed = parallel::map(&sponsored, |&(relay, released)| {
            let row = payouts.binary_search_by_key(&relay, |row| row.relay).map(|at| &payouts[at]);
            let pay = released.unwrap_or_default() + row.map_or(Amount::ZERO, |row| row.amount);
            let bond = stakes.bond(Role::Relay, relay.account()).filter(|_| pay > Amount::ZERO)?;
            let paid_before = totals.paid(relay);
            let ever_paid =
                row.map_or(paid_before, |row| paid_before.saturating_add(row.paid_bytes));
            let at_risk =
                probes.exposure(self.params, relay, settled).min(ever_paid).price().min(bond.stake);
            let covered = bond.stake.saturating_sub(bond.lent) + guarantee(&bond);
            Some((relay.account(), at_risk.saturating_sub(covered).min(pay)))
        });
        let needed = needed.into_iter().flatten().filter(|(_, needed)| *needed > Amount::ZERO);
        for needed in Vec::from_iter(needed).chunks(AT_ONCE) {
            accounts.table().find_together(needed.iter().map(|(account, _)| *account));
            for &(account, needed) in needed {
                let taken = needed.min(accounts.balance(account));
                if taken > Amount::ZERO && stakes.earn(Role::Relay, account, taken) {
                    accounts.debit(self.now, account, taken).expect("no more than it has is taken");
                }
            }
        }
    }
}

fn guarantee(bond: &Bond) -> Amount {
    Amount(bond.lent.0 / LOANS_PER_GUARANTEE)
}
