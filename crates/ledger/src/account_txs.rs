//! What an account can do.
//!
//! An account transaction that succeeds uses up its nonce. From version 3, so does a payment that is refused for want
//! of credit, or whoever had kept it could have it run after a top-up. Any other that was refused could still run
//! later, until it expires or another transaction takes that nonce.

use tollgate_protocol::{
    AccountId, AccountTx, Action, AllowanceAction, Amount, Digest, Epoch, Refusal, Role,
    SwapAction, TxResult, Version, Voucher, Withdrawal,
};

use crate::execute::BlockRun;
use crate::stakes::Entry;

impl BlockRun<'_> {
    pub fn account_tx(
        &mut self,
        name: Digest,
        id: AccountId,
        tx: &AccountTx,
    ) -> Result<TxResult, Refusal> {
        let accounts = &self.state.accounts;
        let is_named = tx.action.names().next().is_some();
        let has_run = if is_named { accounts.has_name(name) } else { accounts.has_executed(name) };
        if !has_run {
            // This comes first, so that nobody can fill the memory by replaying old transactions.
            self.now.check_life(tx.valid_through)?;
            self.with_account(id, |run| run.new_account_tx(name, id, tx))?;
        }
        Ok(TxResult::Accounts(vec![self.state.account(id)]))
    }

    fn new_account_tx(
        &mut self,
        name: Digest,
        id: AccountId,
        tx: &AccountTx,
    ) -> Result<(), Refusal> {
        self.state.accounts.check_nonce(id, tx)?;
        if let Err(refusal) = self.act(id, &tx.action) {
            let is_payment = tx.action.transfer().is_some()
                || matches!(
                    tx.action,
                    Action::Swap(SwapAction::Lock(_) | SwapAction::NamedLock(..))
                        | Action::Allowance(AllowanceAction::Collect(_))
                );
            if is_payment && matches!(refusal, Refusal::InsufficientFunds { .. }) {
                self.state.accounts.use_nonce(self.now, id);
            }
            return Err(refusal);
        }
        self.state.accounts.record_executed(self.now, id, name, &tx.action);
        Ok(())
    }

    /// Carries out the members' votes that a smaller committee has made a quorum.
    pub(crate) fn recount_votes(&mut self) {
        for (voter, vote) in self.state.validators.carried() {
            // One that is refused stays on record, as it would if it were cast again.
            self.act(voter.account(), &vote).ok();
        }
    }

    fn act(&mut self, id: AccountId, action: &Action) -> Result<(), Refusal> {
        let returns = self.unbonding_ends();
        let now = self.now;
        let state = &mut *self.state;
        match *action {
            // Account transactions that take no money would let anyone fill the ledger with accounts.
            _ if matches!(action.transfer(), Some((_, Amount::ZERO))) => Err(Refusal::Malformed),
            Action::AliasedTransfer { name, alias, .. } if name == alias => Err(Refusal::Malformed),
            Action::Withdraw(Withdrawal { ref notes, memo: None, gift: None, .. })
                if notes.is_empty() =>
            {
                Err(Refusal::Malformed)
            }
            _ if action
                .names()
                .any(|name| state.accounts.has_name(AccountTx::name_id(id, name))) =>
            {
                Err(Refusal::NameUsed)
            }
            // A program that names no payment cannot read a newer refusal.
            _ if action.is_unnamed_payment()
                && state.upgrades.version() >= Version::FOURTH
                && state.accounts.has_name(AccountTx::name_id(id, AccountTx::NAMES_ONLY)) =>
            {
                Err(Refusal::Malformed)
            }
            Action::Transfer { to, amount }
            | Action::NamedTransfer { to, amount, .. }
            | Action::AliasedTransfer { to, amount, .. } => {
                let fee =
                    self.with_account(to, |run| run.state.accounts.transfer(now, id, to, amount))?;
                self.state.fees += fee;
                self.state.gifts.allowances.offer(id, to, self.time);
                // A free one was paid for when the account was funded.
                self.paid += now.params.transfer_fee();
                Ok(())
            }
            Action::Withdraw(ref asked) => match asked.gift {
                Some((giver, _)) => self.with_account(giver, |run| run.withdraw(id, asked)),
                None => self.withdraw(id, asked),
            },
            Action::Deposit(ref deposit) => self.deposit(id, deposit),
            Action::Relay { stake, claim, tag } => {
                self.bond(id, Entry::Relay { claim, tag }, stake)?;
                self.state.absences.end(id.key().into());
                Ok(())
            }
            Action::SponsoredRelay { voucher, claim, tag } => {
                self.bond_sponsored(id, Entry::Relay { claim, tag }, voucher)
            }
            Action::Prober { stake, link } => {
                self.bond(id, Entry::Prober { link }, stake)?;
                self.hear_prober(id.key().into());
                Ok(())
            }
            Action::Validator { ref endpoint, .. } if endpoint.id.account() != id => {
                Err(Refusal::Malformed)
            }
            Action::Validator { stake, ref endpoint } => {
                self.bond(id, Entry::Validator { endpoint: Some(endpoint.clone().into()) }, stake)
            }
            Action::Unbond(Role::Validator) => {
                state.stakes.bond(Role::Validator, id).ok_or(Refusal::NotBonded)?;
                state.validators.resign(id.key().into())?;
                state.stakes.leave(Role::Validator, id, returns)
            }
            Action::Unbond(role) => state.stakes.leave(role, id, returns),
            Action::Approve(subject) => {
                state.validators.approve(&state.stakes, id.key().into(), subject)
            }
            Action::Evict(subject) => {
                if state.validators.evict(&state.stakes, id.key().into(), subject)? {
                    state.stakes.leave(Role::Validator, subject.account(), returns)?;
                }
                Ok(())
            }
            Action::Vote(ref motions) => {
                state.governance.vote(&state.validators, id.key().into(), motions)
            }
            Action::Swap(ref action) => self.swap_action(id, action),
            Action::Allowance(ref action) => self.allowance_action(id, action),
            Action::Collect => match state.stakes.collect(id)? {
                Amount::ZERO => Err(Refusal::Malformed),
                earned => {
                    state.accounts.credit(now, id, earned);
                    Ok(())
                }
            },
        }
    }

    /// When stake that is unbonded now comes back. This epoch's duties are still its owner's, so the
    /// delay starts with the next.
    pub fn unbonding_ends(&self) -> Epoch {
        self.now.epoch.next().plus(self.params.unbond_epochs)
    }

    fn bond_sponsored(
        &mut self,
        id: AccountId,
        entry: Entry,
        Voucher { sponsor, key, .. }: Voucher,
    ) -> Result<(), Refusal> {
        if self.state.stakes.bond(Role::Relay, id).is_some() {
            return Err(Refusal::Malformed);
        }
        let source = Voucher::account_of(sponsor, key);
        let stake = self.state.accounts.balance(source);
        if !self.state.accounts.holds_gift(source, self.params.relay_stake) {
            return Err(Refusal::SpentVoucher);
        }
        self.state.accounts.debit(self.now, source, stake)?;
        self.state.stakes.enter(id, entry, stake);
        self.state.stakes.record_loan(id, sponsor, stake);
        if self.state.upgrades.version() >= tollgate_protocol::Version::FOURTH {
            self.state.stakes.record_borrower(source, id.key().into());
        }
        self.state.absences.end(id.key().into());
        self.paid += stake;
        Ok(())
    }

    fn bond(&mut self, id: AccountId, entry: Entry, stake: Amount) -> Result<(), Refusal> {
        let missing = self.state.stakes.shortfall(self.params, entry.role(), id, stake)?;
        self.state.accounts.debit(self.now, id, missing)?;
        self.state.stakes.enter(id, entry, missing);
        self.paid += missing;
        Ok(())
    }
}
