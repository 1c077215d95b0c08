//! Balances, and the memory that stops an account transaction from running twice.
//!
//! An account transaction runs only with its account's next nonce, and only until an epoch that it names, at most
//! [`AccountTx::LIFE_EPOCHS`] ahead. So an account that has been empty for that long is forgotten, nonce
//! and all: every transaction that it ever ran has expired. One that holds less than the smallest note
//! is forgotten too, after lying untouched for that share of a note's life: otherwise single units
//! would buy weeks of every validator's memory.
//!
//! Those records are paid for by the fee on a transfer. Each account may be emptied by one transfer
//! for free, which whatever funded it has paid for; a free transfer does not pass that right on.
//!
//! A deposit has no fee, since wallets exchange notes that way. So an account that only deposits have
//! funded, and that has less than [`Params::KEPT_FREE`], pays a transfer's fee if it lies untouched for
//!
//! ```text
//! generation × balance / KEPT_FREE
//! ```
//!
//! Credit and transactions therefore buy the same memory, however the credit is split. While there is room, an
//! account that has never been spent from, such as one where a wallet has parked its notes, gets a whole generation.

use tollgate_protocol::{
    AccountId, AccountTx, Amount, Denomination, Digest, Epoch, Generation, Params, Refusal,
};

use crate::table::{Deadline, Record, Table};

state! {
    /// Every account that is worth remembering.
    #[derive(Default)]
    pub struct Accounts {
        accounts: Table<Account>,
        /// Account transactions that ran and have not expired, so that a repeat is told from a rival.
        executed: Table<Digest>,
        total: Amount,
    }

    struct Account {
        id: AccountId,
        balance: Amount,
        next_nonce: u64,
        may_empty_for_free: bool,
        is_paid_for: bool,
    }
}

/// The rules and the epoch by which an account's deadline is set.
#[derive(Clone, Copy)]
pub struct Now<'a> {
    /// The network's rules.
    pub params: &'a Params,
    /// The epoch in which traffic falls.
    pub epoch: Epoch,
}

impl Now<'_> {
    /// The generation of the notes that are made now.
    pub fn generation(self) -> Generation {
        self.params.generation(self.epoch)
    }
}

impl Accounts {
    /// Up to so many accounts, about 20 MB, there is room.
    const ROOM: usize = 1 << 18;

    /// The sum of all balances.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// The same, counted afresh.
    pub fn recount(&self) -> u128 {
        self.accounts.iter().map(|account| u128::from(account.balance.0)).sum()
    }

    /// How many are remembered.
    pub fn len(&self) -> usize {
        self.accounts.len()
    }

    /// What an account can spend.
    pub fn balance(&self, id: AccountId) -> Amount {
        self.accounts.get(&id).map_or(Amount::ZERO, |account| account.balance)
    }

    /// The nonce that an account's next transaction must have.
    pub fn next_nonce(&self, id: AccountId) -> u64 {
        self.accounts.get(&id).map_or(0, |account| account.next_nonce)
    }

    /// Adds to a balance, for a reason that has cost somebody a fee or a stake.
    pub fn credit(&mut self, now: Now, id: AccountId, amount: Amount) {
        self.add(now, id, amount, true);
    }

    /// The same for many accounts, whose cache misses it overlaps.
    pub fn credit_all<T>(
        &mut self,
        now: Now,
        items: &[T],
        due: impl Fn(&T) -> (AccountId, Amount),
    ) {
        for items in items.chunks(256) {
            let dues = Vec::from_iter(items.iter().map(&due));
            self.accounts.prefetch(dues.iter().map(|(id, _)| id));
            dues.into_iter().for_each(|(id, amount)| self.credit(now, id, amount));
        }
    }

    /// Adds the worth of notes to a balance.
    pub fn deposit(&mut self, now: Now, id: AccountId, amount: Amount) {
        self.add(now, id, amount, false);
    }

    /// Moves credit to another account, and returns the fee that the sender paid on top.
    pub fn transfer(
        &mut self,
        now: Now,
        from: AccountId,
        to: AccountId,
        amount: Amount,
    ) -> Result<Amount, Refusal> {
        let is_free = |sender: &Account| sender.may_empty_for_free && sender.balance == amount;
        if self.accounts.get(&from).is_some_and(is_free) {
            let mut is_paid_for = false;
            self.update(now, from, |sender| {
                is_paid_for = std::mem::take(&mut sender.is_paid_for);
                sender.balance = Amount::ZERO;
                sender.may_empty_for_free = false;
            });
            self.update(now, to, |payee| {
                payee.balance += amount;
                payee.is_paid_for |= is_paid_for;
            });
            return Ok(Amount::ZERO);
        }
        let fee = now.params.transfer_fee();
        let needed = amount.checked_add(fee).ok_or(Refusal::InsufficientFunds {
            needed: Amount(u64::MAX),
            available: self.balance(from),
        })?;
        self.debit(now, from, needed)?;
        self.credit(now, to, amount);
        Ok(fee)
    }

    /// Takes from a balance, or changes nothing.
    pub fn debit(&mut self, now: Now, id: AccountId, needed: Amount) -> Result<(), Refusal> {
        let available = self.balance(id);
        if needed > available {
            return Err(Refusal::InsufficientFunds { needed, available });
        }
        self.total -= needed;
        self.update(now, id, |account| account.balance -= needed);
        Ok(())
    }

    /// Whether the transaction with this digest is an account transaction that ran, and has not expired.
    pub fn has_executed(&self, transaction: Digest) -> bool {
        self.executed.find(&transaction).is_some()
    }

    /// Checks that a transaction has the account's next nonce, and has not expired.
    pub fn check_nonce(&self, now: Now, id: AccountId, tx: &AccountTx) -> Result<(), Refusal> {
        if !(now.epoch..=now.epoch.plus(AccountTx::LIFE_EPOCHS)).contains(&tx.valid_through) {
            return Err(Refusal::TxExpired);
        }
        let expected = self.next_nonce(id);
        if tx.nonce == expected { Ok(()) } else { Err(Refusal::WrongNonce { expected }) }
    }

    /// Notes that an account transaction has run.
    pub fn record_executed(&mut self, now: Now, id: AccountId, transaction: Digest) {
        self.update(now, id, |account| account.next_nonce += 1);
        self.executed.insert(now.epoch.plus(AccountTx::LIFE_EPOCHS).into(), transaction);
    }

    /// Forgets so many of the accounts and of the account transactions that are due once an epoch has settled, and
    /// returns the dust that was left in them. One that was never paid for is charged instead, and that is returned too.
    pub fn expire(&mut self, now: Now, settled: Epoch, most: usize) -> Amount {
        for _ in 0..most {
            if self.executed.pop_due(settled).is_none() {
                break;
            }
        }
        let mut taken = Amount::ZERO;
        for _ in 0..most {
            let Some(mut account) = self.accounts.pop_due(settled) else { break };
            let is_dust = account.balance < Denomination::SMALLEST.value();
            let fee = if is_dust { account.balance } else { now.params.transfer_fee() };
            taken += fee.min(account.balance);
            account.balance = account.balance.saturating_sub(fee);
            account.is_paid_for = true;
            if account.balance > Amount::ZERO {
                self.accounts.insert(account.deadline(now, false), account);
            }
        }
        self.total -= taken;
        taken
    }

    /// Builds the indexes.
    pub fn build_index(&self) {
        self.accounts.build_index();
        self.executed.build_index();
    }

    fn add(&mut self, now: Now, id: AccountId, amount: Amount, is_paid_for: bool) {
        if amount > Amount::ZERO {
            self.total += amount;
            self.update(now, id, |account| {
                account.balance += amount;
                account.may_empty_for_free = true;
                account.is_paid_for |= is_paid_for;
            });
        }
    }

    fn update(&mut self, now: Now, id: AccountId, change: impl FnOnce(&mut Account)) {
        let is_room = self.accounts.len() < Self::ROOM;
        if let Some(place) = self.accounts.find(&id) {
            let account = self.accounts.at_mut(place);
            change(account);
            let deadline = account.deadline(now, is_room);
            self.accounts.set_deadline(place, deadline);
        } else {
            let mut account = Account {
                id,
                balance: Amount::ZERO,
                next_nonce: 0,
                may_empty_for_free: false,
                is_paid_for: false,
            };
            change(&mut account);
            self.accounts.insert(account.deadline(now, is_room), account);
        }
    }
}

impl Account {
    fn deadline(&self, Now { params, epoch }: Now, is_room: bool) -> Deadline {
        let transactions_expire = epoch.plus(AccountTx::LIFE_EPOCHS);
        let is_parked = is_room && self.next_nonce == 0;
        match self.balance {
            dust if dust < Denomination::SMALLEST.value() => {
                let note = Denomination::SMALLEST.value();
                let share = params.generation_epochs.saturating_mul(2 * dust.0) / note.0;
                transactions_expire.plus(share).into()
            }
            small if small < Params::KEPT_FREE && !self.is_paid_for => {
                let share = params.generation_epochs.saturating_mul(small.0) / Params::KEPT_FREE.0;
                transactions_expire
                    .plus(if is_parked { params.generation_epochs } else { share })
                    .into()
            }
            _ => Deadline::NEVER,
        }
    }
}

impl Record for Account {
    type Key = AccountId;

    fn key(&self) -> &AccountId {
        &self.id
    }
}

impl Record for Digest {
    type Key = Self;

    fn key(&self) -> &Self {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whoever moves its credit to new accounts before any is charged gets past a rule about touching.
    #[test]
    fn small_accounts_that_are_new_each_time_are_kept_for_nothing_only_while_there_is_room() {
        let params = Params::for_epoch_ms(600_000);
        let at = |epoch| Now { params: &params, epoch: Epoch(epoch) };
        let id = |number: usize| AccountId(Digest::of("test", &(number as u64)).0);
        let mut accounts = Accounts::default();
        for number in 0..Accounts::ROOM + 1000 {
            accounts.deposit(at(0), id(number), Denomination::SMALLEST.value());
        }
        let parked = AccountId([1; 32]);
        let half = Amount(Params::KEPT_FREE.0 / 2);
        accounts.deposit(at(0), parked, half);
        let mut pass = |epochs: std::ops::Range<u64>| {
            for epoch in epochs {
                accounts.expire(at(epoch + 1), Epoch(epoch), usize::MAX);
            }
            (accounts.len(), accounts.balance(parked))
        };
        assert_eq!(pass(0..12), (Accounts::ROOM + 1, half));
        assert_eq!(pass(12..params.generation_epochs / 2).1, half);
    }
}
