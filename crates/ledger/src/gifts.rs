//! Batches of gifts. Each gift's credit is in an account of its own, so taking one does not touch its batch.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, Amount, BatchState, Digest, Epoch, GiftBatch, GiftTerms, GiftTx, Refusal,
    Transaction, TxResult,
};

use crate::accounts::Now;
use crate::allowances::Allowances;
use crate::archive::Subject;
use crate::execute::BlockRun;
use crate::ledger::State;
use crate::table::{Deadline, Position, Record, Table};

/// Begins the encoding of gifts that have allowances. Version 3's begins with a count that is never this high.
const WITH_ALLOWANCES: [u8; 4] = [u8::MAX; 4];

#[derive(Clone, Debug, Default)]
pub(crate) struct Gifts {
    pub batches: Table<Batch>,
    pub allowances: Allowances,
}

state! {
    /// It lasts until its last epoch while it is open, and until it is archived once it is closed.
    pub struct Batch {
        id: Digest,
        giver: AccountId,
        /// Its bits are set only when it closes.
        state: BatchState,
        /// Empty from then on.
        accounts: Arc<[AccountId]>,
    }
}

impl BlockRun<'_> {
    pub fn gift_tx(&mut self, giver: AccountId, tx: &GiftTx) -> Result<TxResult, Refusal> {
        self.now.check_life(tx.valid_through)?;
        let id = GiftTx::batch_id(giver, tx.serial);
        match (self.state.gifts.batches.find(&id), &tx.batch) {
            (None, Some(batch)) if self.state.gift_batch(id).is_none() => {
                self.with_account(giver, |run| run.open_batch(id, giver, batch))?;
            }
            (Some(position), None)
                if self.state.gifts.batches.at(position).state.closed.is_none() =>
            {
                let batch = self.state.gifts.batches.remove(position);
                // Each gift's fee has paid for emptying its account.
                self.paid += Amount(self.params.transfer_fee().0 * u64::from(batch.state.count));
                self.close_batch(batch);
            }
            _ => {}
        }
        Ok(TxResult::Gifts(vec![self.state.gift_batch(id)]))
    }

    /// Closes batches whose last epoch has settled, with at most so many gifts in all.
    pub fn expire_gifts(&mut self, settled: Epoch, most: usize) {
        for _ in 0..most / Transaction::MAX_ITEMS {
            let Some(batch) = self.state.gifts.batches.pop_due(settled) else { break };
            self.close_batch(batch);
        }
    }

    fn open_batch(
        &mut self,
        id: Digest,
        giver: AccountId,
        &GiftBatch { terms, ref keys }: &GiftBatch,
    ) -> Result<(), Refusal> {
        let GiftTerms { amount, last_epoch, is_stake } = terms;
        if amount == Amount::ZERO || keys.is_empty() {
            return Err(Refusal::Malformed);
        }
        if is_stake && amount < self.params.relay_stake {
            return Err(Refusal::TooLittleStake { least: self.params.relay_stake });
        }
        if last_epoch.is_some_and(|last| last < self.now.epoch) {
            return Err(Refusal::WrongEpoch);
        }
        self.state.accounts.debit(self.now, giver, terms.price(self.params, keys.len()))?;
        let accounts: Arc<[_]> = keys.iter().map(|(key, _)| terms.account(giver, *key)).collect();
        for &account in accounts.iter() {
            self.state.accounts.give(self.now, account, amount);
            self.collect(self.params.transfer_fee());
        }
        let count = keys.len() as u32;
        let state =
            BatchState { terms, opened: self.now.epoch, closed: None, count, taken: Vec::new() };
        let deadline = last_epoch.map_or(Deadline::NEVER, Deadline::from);
        self.state.gifts.batches.insert(deadline, Batch { id, giver, state, accounts });
        Ok(())
    }

    fn close_batch(&mut self, mut batch: Batch) {
        let amount = batch.state.terms.amount;
        let accounts = &mut self.state.accounts;
        let mut returned = Amount::ZERO;
        batch.state.taken = bits(&std::mem::take(&mut batch.accounts), |account| {
            let is_left = accounts.holds_gift(account, amount)
                && accounts.debit(self.now, account, amount).is_ok();
            if is_left {
                returned += amount;
            }
            !is_left
        });
        accounts.credit(self.now, batch.giver, returned);
        self.state.gifts.allowances.end_waiting(batch.id);
        batch.state.closed = Some(self.now.epoch);
        self.state.gifts.batches.insert(Deadline::NEVER, batch);
    }
}

impl State {
    pub fn gift_batch(&self, id: Digest) -> Option<BatchState> {
        let Some(Batch { state, accounts, .. }) = self.gifts.batches.get(&id) else {
            return self.accounts.archive.get(Subject::Batch(id));
        };
        if state.closed.is_some() {
            return Some(state.clone());
        }
        let is_taken = |account| !self.accounts.holds_gift(account, state.terms.amount);
        Some(BatchState { taken: bits(accounts, is_taken), ..*state })
    }

    pub fn archive_if_closed(&mut self, now: Now, position: Position) {
        if self.gifts.batches.at(position).state.closed.is_some() {
            let Batch { id, state, .. } = self.gifts.batches.remove(position);
            self.accounts.archive.put(now, Subject::Batch(id), &state);
        }
    }
}

impl Gifts {
    /// What each gift of an open batch is worth, and their accounts, unless they are stakes.
    pub fn open_gifts(&self, id: Digest) -> Option<(Amount, Arc<[AccountId]>)> {
        let Batch { state, accounts, .. } = self.batches.get(&id)?;
        let is_open = state.closed.is_none() && !state.terms.is_stake;
        is_open.then(|| (state.terms.amount, accounts.clone()))
    }
}

impl BorshSerialize for Gifts {
    fn serialize<To: Write>(&self, to: &mut To) -> io::Result<()> {
        if !self.allowances.is_empty() {
            (WITH_ALLOWANCES, &self.allowances).serialize(to)?;
        }
        self.batches.serialize(to)
    }
}

impl BorshDeserialize for Gifts {
    fn deserialize_reader<From: Read>(from: &mut From) -> io::Result<Self> {
        let start = <[u8; 4]>::deserialize_reader(from)?;
        let (allowances, unread) = match start {
            WITH_ALLOWANCES => (Allowances::deserialize_reader(from)?, &[][..]),
            _ => (Allowances::default(), &start[..]),
        };
        Ok(Self { allowances, batches: Table::deserialize_reader(&mut unread.chain(from))? })
    }
}

fn bits(accounts: &[AccountId], mut is_set: impl FnMut(AccountId) -> bool) -> Vec<u8> {
    let mut bytes = vec![0; accounts.len().div_ceil(8)];
    for (place, &account) in accounts.iter().enumerate() {
        bytes[place / 8] |= u8::from(is_set(account)) << (place % 8);
    }
    bytes
}

impl Record for Batch {
    type Key = Digest;

    fn key(&self) -> &Digest {
        &self.id
    }
}
