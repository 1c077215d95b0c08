//! Balances, and the memory that stops an account transaction from running twice.
//!
//! An account transaction runs only with its account's next nonce, and only until an epoch that it names, at most
//! [`AccountTx::LIFE_EPOCHS`] ahead. So an account that has been empty for that long is forgotten, nonce
//! and all: every transaction that it ever ran has expired. One that holds less than the smallest note
//! is forgotten too, after lying untouched for that share of two weeks: otherwise single units
//! would buy weeks of every validator's memory. One with a memo, an open channel or a batch's gift is kept.
//! Those that are kept [move to disk](crate::dormancy) while nothing changes them.
//!
//! A restart moves every nonce on, so nothing that was signed for the old log runs on the new one. A wallet may have
//! signed twice for one payment, on the word of blocks that were lost.
//!
//! Those records are paid for by the fee on a transfer or a purchase. Each account may be emptied by one transfer
//! for free, which whatever funded it has paid for; a free transfer does not pass that right on. So one fee
//! never opens more than two accounts.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, AccountState, AccountTx, Action, Amount, Denomination, Digest, Epoch, EraNumber,
    Memo, Params, Refusal,
};

use crate::archive::{Archive, Part, Subject};
use crate::idle::Answers;
use crate::purses::Payer;
use crate::table::{AT_ONCE, Deadline, Position, Record, Table};

/// Every account that is worth remembering. Unless a method says otherwise, it sees only what is in memory.
#[derive(Clone, Debug, Default)]
pub struct Accounts {
    accounts: Table<Account>,
    /// Account transactions that ran and have not expired, so that a repeat is told from a rival.
    /// A named transfer stays until it is archived, with its name and its terms.
    executed: Table<Digest>,
    total: Amount,
    /// No account's next nonce is lower.
    least_nonce: u64,
    pub(crate) archive: Archive,
    /// The part of the total that is there.
    archived: Amount,
}

#[derive(Clone, Debug)]
pub(crate) struct Account {
    id: AccountId,
    pub balance: Amount,
    next_nonce: u64,
    may_empty_for_free: bool,
    flags: u8,
    /// Its number, while it is a purse with open channels.
    pub payer: Payer,
    pub memo: Option<Box<Memo>>,
    /// How many notes it has withdrawn from version 4 on, less those whose fee it has paid.
    unpaid_notes: u16,
}

const _: () = assert!(size_of::<Account>() == 64, "there are millions");

/// A batch of gifts has paid into it, and nothing has been taken out since. Version 3 has no other flag.
const HAS_GIFT: u8 = 1;
/// Nothing has changed it since the last sweep.
const IS_STALE: u8 = 2;
/// It has only been paid into, and the archive may have the rest.
const IS_PARTIAL: u8 = 4;
/// Only in its encoding, which then ends with the count of unpaid notes.
const HAS_UNPAID_NOTES: u8 = 8;

/// What the archive keeps of an account: its balance, next nonce, right to a free transfer, number, memo and unpaid notes.
type Dormant = (Amount, u64, bool, Payer, Option<Box<Memo>>, u16);

/// Begins the encoding of accounts that have an archive. Version 3's begins with a count that is never this high.
const WITH_ARCHIVE: [u8; 4] = [u8::MAX; 4];

/// The rules and the epoch by which an account's deadline is set.
#[derive(Clone, Copy)]
pub struct Now<'a> {
    /// The network's rules.
    pub params: &'a Params,
    /// The epoch in which traffic falls.
    pub epoch: Epoch,
}

impl Now<'_> {
    /// Checks that a transaction has not expired, and will soon enough to be forgotten.
    pub fn check_life(self, valid_through: Epoch) -> Result<(), Refusal> {
        let life = self.epoch..=self.epoch.plus(AccountTx::LIFE_EPOCHS);
        life.contains(&valid_through).then_some(()).ok_or(Refusal::TxExpired)
    }
}

impl Accounts {
    /// The sum of all balances.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// The same, counted afresh but for the archived ones.
    pub fn recount(&self) -> u128 {
        let active = self.accounts.iter().map(|account| u128::from(account.balance.0));
        active.sum::<u128>() + u128::from(self.archived.0)
    }

    /// How many are in memory.
    pub fn len(&self) -> usize {
        self.accounts.len()
    }

    /// What an account can spend.
    pub fn balance(&self, id: AccountId) -> Amount {
        self.accounts.get(&id).map_or(Amount::ZERO, |account| account.balance)
    }

    /// The nonce that an account's next transaction must have.
    pub fn next_nonce(&self, id: AccountId) -> u64 {
        self.next_nonce_of(self.accounts.get(&id))
    }

    /// The same, given its record.
    pub(crate) fn next_nonce_of(&self, account: Option<&Account>) -> u64 {
        account.map_or(0, |account| account.next_nonce).max(self.least_nonce)
    }

    /// Voids every transaction that has not run, as a new log begins with this era.
    pub fn restart(&mut self, era: EraNumber) {
        self.least_nonce = era.0 * AccountState::NONCES_PER_LOG;
    }

    /// Whether an account is remembered.
    pub fn knows(&self, id: AccountId) -> bool {
        self.accounts.find(&id).is_some()
    }

    /// What a wallet has left in its account.
    pub fn memo(&self, id: AccountId) -> Option<Memo> {
        self.accounts.get(&id)?.memo.as_deref().copied()
    }

    pub fn set_memo(&mut self, now: Now, id: AccountId, memo: Option<Memo>) {
        self.update(now, id, |account| account.memo = memo.map(Box::new));
    }

    /// A purse's number.
    pub fn payer(&self, id: AccountId) -> Payer {
        self.accounts.get(&id).map_or(Payer::NONE, |account| account.payer)
    }

    pub fn set_payer(&mut self, now: Now, id: AccountId, payer: Payer) {
        self.update(now, id, |account| account.payer = payer);
    }

    /// Adds to a balance, for a reason that has cost somebody a fee or a stake.
    pub fn credit(&mut self, now: Now, id: AccountId, amount: Amount) {
        self.add(now, id, None, amount, true);
    }

    /// The same for many accounts. Other threads find them, and their cache misses overlap.
    pub fn credit_all<T: Sync>(
        &mut self,
        now: Now,
        items: &[T],
        due: impl Fn(&T) -> (AccountId, Amount) + Sync,
    ) {
        let guesses = self.accounts.find_each(items, |item| due(item).0, |found| Some(found?.0));
        for (items, guesses) in items.chunks(AT_ONCE).zip(guesses.chunks(AT_ONCE)) {
            for account in guesses.iter().flatten().filter_map(|&it| self.accounts.peek(it)) {
                std::hint::black_box((account.id.0[0], account.balance));
            }
            let new = items.iter().zip(guesses).filter(|(_, guess)| guess.is_none());
            self.accounts.find_together(new.map(|(item, _)| due(item).0));
            for ((id, amount), &guess) in items.iter().map(&due).zip(guesses) {
                self.add(now, id, guess, amount, true);
            }
        }
    }

    /// Adds to a balance, with no right to a free transfer.
    pub fn deposit(&mut self, now: Now, id: AccountId, amount: Amount) {
        self.add(now, id, None, amount, false);
    }

    /// Adds a batch's gift to a balance.
    pub fn give(&mut self, now: Now, id: AccountId, amount: Amount) {
        self.credit(now, id, amount);
        self.update(now, id, |account| account.flags |= HAS_GIFT);
    }

    /// Whether such a gift is still whole.
    pub fn holds_gift(&self, id: AccountId, amount: Amount) -> bool {
        self.accounts
            .get(&id)
            .is_some_and(|account| account.has(HAS_GIFT) && account.balance >= amount)
    }

    /// The most that one transfer can move out of an account.
    pub fn transferable(&self, now: Now, id: AccountId) -> Amount {
        match self.accounts.get(&id) {
            Some(account) if account.may_empty_for_free => account.balance,
            Some(account) => account.balance.saturating_sub(now.params.transfer_fee()),
            None => Amount::ZERO,
        }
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
            self.update(now, from, |sender| {
                sender.balance = Amount::ZERO;
                sender.may_empty_for_free = false;
            });
            self.update(now, to, |payee| payee.balance += amount);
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

    /// The part of the fees for so many more notes that cannot be put off. An account may owe for as many as it
    /// had prepaid, so that a wallet can withdraw all that it has.
    pub fn least_note_fees(&self, now: Now, id: AccountId, notes: u16) -> Amount {
        let unpaid = self.accounts.get(&id).map_or(0, |account| account.unpaid_notes) + notes;
        Amount(
            now.params.note_fee().0 * u64::from(unpaid.saturating_sub(2 * Params::PREPAID_NOTES)),
        )
    }

    /// Counts notes that have been withdrawn. It takes the fees that are then owed, as far as the balance goes, and returns them.
    pub fn charge_for_notes(&mut self, now: Now, id: AccountId, notes: u16) -> Amount {
        let fee = now.params.note_fee();
        let mut paid = Amount::ZERO;
        self.update(now, id, |account| {
            account.unpaid_notes += notes;
            let owed = account.unpaid_notes.saturating_sub(Params::PREPAID_NOTES);
            let count = account.balance.0.checked_div(fee.0).unwrap_or(u64::MAX).min(owed.into());
            account.unpaid_notes -= count as u16;
            paid = Amount(fee.0 * count);
            account.balance -= paid;
        });
        self.total -= paid;
        paid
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

    /// Whether a named payment has left this digest, in memory or in the archive.
    pub fn has_name(&self, digest: Digest) -> bool {
        self.has_executed(digest) || self.archive.get::<()>(Subject::Name(digest)).is_some()
    }

    /// Checks that a transaction has the account's next nonce.
    pub fn check_nonce(&self, id: AccountId, tx: &AccountTx) -> Result<(), Refusal> {
        let expected = self.next_nonce(id);
        if tx.nonce == expected { Ok(()) } else { Err(Refusal::WrongNonce { expected }) }
    }

    /// Voids every transaction that has the account's next nonce.
    pub fn use_nonce(&mut self, now: Now, id: AccountId) {
        let next_nonce = self.next_nonce(id) + 1;
        self.update(now, id, |account| account.next_nonce = next_nonce);
    }

    /// Notes that an account transaction has run.
    pub fn record_executed(
        &mut self,
        now: Now,
        id: AccountId,
        transaction: Digest,
        action: &Action,
    ) {
        self.use_nonce(now, id);
        let mut names = action.names().map(|name| AccountTx::name_id(id, name));
        if let Some(name_id) = names.next() {
            let terms =
                action.transfer().map(|(to, amount)| AccountTx::payment_id(name_id, to, amount));
            for digest in [transaction, name_id].into_iter().chain(terms).chain(names) {
                self.executed.insert(Deadline::NEVER, digest);
            }
        } else {
            self.executed.insert(now.epoch.plus(AccountTx::LIFE_EPOCHS).into(), transaction);
        }
    }

    /// Forgets so many of the accounts and of the account transactions that are due once an epoch has settled, and
    /// returns the dust that was left in them.
    pub fn expire(&mut self, settled: Epoch, most: usize) -> Amount {
        for _ in 0..most {
            if self.executed.pop_due(settled).is_none() {
                break;
            }
        }
        let mut taken = Amount::ZERO;
        for _ in 0..most {
            let Some(account) = self.accounts.pop_due(settled) else { break };
            taken += account.balance;
        }
        self.total -= taken;
        taken
    }

    /// Builds the indexes.
    pub fn build_index(&self) {
        self.accounts.build_index();
        self.executed.build_index();
        self.archive.build_index();
    }

    pub(crate) fn table(&self) -> &Table<Account> {
        &self.accounts
    }

    pub(crate) fn executed(&self) -> &Table<Digest> {
        &self.executed
    }

    /// Whether all of an account is in memory.
    pub(crate) fn is_whole(&self, id: AccountId) -> bool {
        self.accounts.get(&id).is_some_and(|account| !account.is_partial())
    }

    /// An account with what the archive has of it, unless that takes an answer which is not among these.
    pub(crate) fn whole(
        &self,
        id: AccountId,
        answers: &Answers<Digest, Part>,
    ) -> Option<Option<Account>> {
        let mut account = self.accounts.get(&id).cloned();
        if account.as_ref().is_none_or(Account::is_partial)
            && let Some(dormant) = self.archive.find(Subject::Account(id), answers)?
        {
            account.get_or_insert_with(|| Account::new(id)).absorb(dormant);
        }
        Some(account)
    }

    /// Makes an account whole, and returns it if the archive had any of it.
    pub(crate) fn merge(&mut self, now: Now, id: AccountId) -> Option<Account> {
        let is_partial = self.accounts.get(&id).map(Account::is_partial);
        if is_partial == Some(false) {
            return None;
        }
        let Some(dormant) = self.archive.take::<Dormant>(Subject::Account(id)) else {
            if is_partial.is_some() {
                self.update(now, id, |account| account.flags &= !IS_PARTIAL);
            }
            return None;
        };
        self.archived -= dormant.0;
        self.update(now, id, |account| account.absorb(dormant));
        self.accounts.get(&id).cloned()
    }

    pub(crate) fn mark_stale(&mut self, position: Position) {
        self.accounts.at_mut(position).flags |= IS_STALE;
    }

    /// Moves a whole account to the archive, unless it will be forgotten, or its batch must see whether its gift is taken.
    pub(crate) fn archive_if_lasting(&mut self, now: Now, id: AccountId) {
        let position = self.accounts.find(&id).expect("it is being swept");
        if position.deadline == Deadline::NEVER && !self.accounts.at(position).has(HAS_GIFT) {
            let Account {
                balance, next_nonce, may_empty_for_free, payer, memo, unpaid_notes, ..
            } = self.accounts.remove(position);
            let dormant: Dormant =
                (balance, next_nonce, may_empty_for_free, payer, memo, unpaid_notes);
            self.archive.put(now, Subject::Account(id), &dormant);
            self.archived += balance;
        }
    }

    pub(crate) fn archive_name(&mut self, now: Now, position: Position) {
        self.archive.put(now, Subject::Name(self.executed.remove(position)), &());
    }

    fn add(
        &mut self,
        now: Now,
        id: AccountId,
        guess: Option<Position>,
        amount: Amount,
        is_paid_for: bool,
    ) {
        if amount > Amount::ZERO {
            self.total += amount;
            self.update_from(now, id, guess, |account| {
                account.balance += amount;
                account.may_empty_for_free |= is_paid_for;
            });
        }
    }

    fn update(&mut self, now: Now, id: AccountId, change: impl FnOnce(&mut Account)) {
        self.update_from(now, id, None, change);
    }

    fn update_from(
        &mut self,
        now: Now,
        id: AccountId,
        guess: Option<Position>,
        change: impl FnOnce(&mut Account),
    ) {
        if let Some(place) = self.accounts.find_from(guess, &id) {
            let account = self.accounts.at_mut(place);
            let before = account.balance;
            change(account);
            account.flags &= !IS_STALE;
            if account.balance < before {
                account.flags &= !HAS_GIFT;
            }
            let deadline = account.deadline(now);
            self.accounts.set_deadline(place, deadline);
        } else {
            let mut account = Account::new(id);
            if self.archive.is_in_use() {
                account.flags = IS_PARTIAL;
            }
            change(&mut account);
            self.accounts.insert(account.deadline(now), account);
        }
    }
}

impl BorshSerialize for Accounts {
    fn serialize<To: Write>(&self, to: &mut To) -> io::Result<()> {
        if self.archive.is_in_use() {
            (WITH_ARCHIVE, &self.archive, self.archived).serialize(to)?;
        }
        (&self.accounts, &self.executed, self.total, self.least_nonce).serialize(to)
    }
}

impl BorshDeserialize for Accounts {
    fn deserialize_reader<From: Read>(from: &mut From) -> io::Result<Self> {
        let start = <[u8; 4]>::deserialize_reader(from)?;
        let ((archive, archived), unread) = match start {
            WITH_ARCHIVE => (BorshDeserialize::deserialize_reader(from)?, &[][..]),
            _ => (Default::default(), &start[..]),
        };
        let (accounts, executed, total, least_nonce) =
            BorshDeserialize::deserialize_reader(&mut unread.chain(from))?;
        Ok(Self { accounts, executed, total, least_nonce, archive, archived })
    }
}

impl BorshSerialize for Account {
    fn serialize<To: Write>(&self, to: &mut To) -> io::Result<()> {
        let Self { id, balance, next_nonce, may_empty_for_free, payer, memo, unpaid_notes, .. } =
            self;
        let flags = if *unpaid_notes > 0 { self.flags | HAS_UNPAID_NOTES } else { self.flags };
        (id, balance, next_nonce, may_empty_for_free, flags, payer, memo).serialize(to)?;
        if *unpaid_notes > 0 { unpaid_notes.serialize(to) } else { Ok(()) }
    }
}

impl BorshDeserialize for Account {
    fn deserialize_reader<From: Read>(from: &mut From) -> io::Result<Self> {
        let (id, balance, next_nonce, may_empty_for_free, flags, payer, memo) =
            <(_, _, _, _, u8, _, _)>::deserialize_reader(from)?;
        let unpaid_notes =
            if flags & HAS_UNPAID_NOTES == 0 { 0 } else { u16::deserialize_reader(from)? };
        let flags = flags & !HAS_UNPAID_NOTES;
        Ok(Self { id, balance, next_nonce, may_empty_for_free, flags, payer, memo, unpaid_notes })
    }
}

impl Account {
    fn new(id: AccountId) -> Self {
        Self {
            id,
            balance: Amount::ZERO,
            next_nonce: 0,
            may_empty_for_free: false,
            flags: 0,
            payer: Payer::NONE,
            memo: None,
            unpaid_notes: 0,
        }
    }

    pub fn is_stale(&self) -> bool {
        self.has(IS_STALE)
    }

    pub fn is_partial(&self) -> bool {
        self.has(IS_PARTIAL)
    }

    fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Adds the rest to a partial account. Only an account's owner sets its other fields, so it has none yet.
    fn absorb(&mut self, dormant: Dormant) {
        let (balance, next_nonce, may_empty_for_free, payer, memo, unpaid_notes) = dormant;
        self.balance += balance;
        self.next_nonce = next_nonce;
        self.may_empty_for_free |= may_empty_for_free;
        self.flags &= !IS_PARTIAL;
        self.payer = payer;
        self.memo = memo;
        self.unpaid_notes = unpaid_notes;
    }

    fn deadline(&self, Now { params, epoch }: Now) -> Deadline {
        let note = Denomination::SMALLEST.value();
        let is_kept = self.payer != Payer::NONE || self.memo.is_some() || self.has(HAS_GIFT);
        // Whether a partial account is dust shows only once the sweep has merged it.
        if self.balance >= note || is_kept || self.is_partial() {
            return Deadline::NEVER;
        }
        let share = params.hold_epochs.saturating_mul(2 * self.balance.0) / note.0;
        epoch.plus(AccountTx::LIFE_EPOCHS).plus(share).into()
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
