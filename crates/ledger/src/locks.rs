//! Hash time-locked transfers.
//!
//! Expiry only lets the sender ask for a refund. Until it does, the preimage still opens the lock. So an honest
//! sender who has been paid elsewhere leaves the credit to its recipient, however late either comes back.
//! The wait protects only the recipient, who may give the lock back at any time.

use tollgate_protocol::{
    AccountId, Amount, Denomination, Epoch, LockId, LockState, LockStatus, LockTerms, Preimage,
    Refusal, SwapAction, SwapQuery, SwapTx, TxResult,
};

use crate::execute::BlockRun;
use crate::ledger::State;
use crate::table::{Record, Table};

state! {
    /// Every lock that holds credit, or has ended within `hold_epochs`.
    #[derive(Default)]
    pub struct Locks {
        locks: Table<Lock>,
        total: Amount,
    }

    struct Lock {
        id: LockId,
        state: LockState,
    }
}

impl Locks {
    /// The credit that is locked.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// The same, counted afresh.
    pub fn recount(&self) -> u128 {
        let locked = self.locks.iter().filter(|lock| lock.state.status == LockStatus::Locked);
        locked.map(|lock| u128::from(lock.state.terms.amount.0)).sum()
    }

    fn get(&self, id: LockId) -> Option<LockState> {
        self.locks.get(&id).map(|lock| lock.state)
    }
}

impl BlockRun<'_> {
    pub fn swap_action(&mut self, by: AccountId, action: &SwapAction) -> Result<(), Refusal> {
        match action {
            // A lock that is there already takes no fee, which a name must pay.
            SwapAction::NamedLock(terms, _)
                if self.state.locks.get(LockId::of(by, terms.tag)).is_some() =>
            {
                Err(Refusal::Malformed)
            }
            SwapAction::Lock(terms) | SwapAction::NamedLock(terms, _) => self.lock(by, *terms),
            SwapAction::Refund(id) => self.refund_lock(by, *id),
            SwapAction::Offer(offer) => self.list_offer(by, offer),
        }
    }

    pub fn swap_tx(&mut self, tx: &SwapTx) -> Result<TxResult, Refusal> {
        match tx {
            SwapTx::Unlock(id, preimage) => self.unlock(*id, *preimage),
            SwapTx::Post(to, letter) => self.state.board.post(*to, letter),
        }
    }

    /// Refunds so many of the locks that are abandoned once an epoch has settled, or forgets those that have ended.
    pub fn expire_locks(&mut self, settled: Epoch, most: usize) {
        for _ in 0..most {
            let Some(lock) = self.state.locks.locks.pop_due(settled) else { break };
            if lock.state.status == LockStatus::Locked {
                let id = lock.id;
                self.state.locks.locks.insert(settled.into(), lock);
                self.end_lock(id, LockStatus::Refunded);
            }
        }
    }

    fn lock(&mut self, from: AccountId, terms: LockTerms) -> Result<(), Refusal> {
        let id = LockId::of(from, terms.tag);
        if let Some(earlier) = self.state.locks.get(id) {
            return (earlier.terms == terms).then_some(()).ok_or(Refusal::Malformed);
        }
        if terms.amount < Denomination::SMALLEST.value() {
            return Err(Refusal::Malformed);
        }
        // A lock is remembered beyond its expiry, so the same terms never lock credit twice.
        if terms.expires < self.now.epoch {
            return Err(Refusal::TxExpired);
        }
        let fee = self.params.transfer_fee();
        self.state.accounts.debit(self.now, from, terms.amount.saturating_add(fee))?;
        self.collect(fee);
        let state = LockState { from, terms, status: LockStatus::Locked };
        self.state.locks.total += terms.amount;
        self.state.locks.locks.insert(terms.abandoned(self.params).into(), Lock { id, state });
        Ok(())
    }

    fn unlock(&mut self, id: LockId, preimage: Preimage) -> Result<TxResult, Refusal> {
        let lock = self.state.locks.get(id).ok_or(Refusal::UnknownLock)?;
        if preimage.hash() != lock.terms.hash {
            return Err(Refusal::WrongPreimage);
        }
        self.end_lock(id, LockStatus::Unlocked(preimage));
        Ok(TxResult::Locks(vec![self.state.locks.get(id)]))
    }

    fn refund_lock(&mut self, by: AccountId, id: LockId) -> Result<(), Refusal> {
        let lock = self.state.locks.get(id).ok_or(Refusal::UnknownLock)?;
        let is_declined = lock.terms.to == by;
        if !is_declined && lock.from != by {
            return Err(Refusal::UnknownLock);
        }
        if !is_declined && self.state.clock.claiming() <= lock.terms.expires {
            return Err(Refusal::LockNotExpired);
        }
        self.end_lock(id, LockStatus::Refunded);
        Ok(())
    }

    /// Pays a lock out, unless it has ended.
    fn end_lock(&mut self, id: LockId, status: LockStatus) {
        let State { locks: Locks { locks, total }, accounts, .. } = self.state;
        let Some(place) = locks.find(&id) else { return };
        let LockState { from, terms, status: LockStatus::Locked } = locks.at(place).state else {
            return;
        };
        locks.at_mut(place).state.status = status;
        let forgotten = terms.expires.max(self.now.epoch).plus(self.params.hold_epochs);
        locks.set_deadline(place, forgotten.into());
        *total -= terms.amount;
        let payee = if status == LockStatus::Refunded { from } else { terms.to };
        accounts.credit(self.now, payee, terms.amount);
    }
}

impl State {
    pub fn swap_query(&self, query: &SwapQuery) -> TxResult {
        match query {
            SwapQuery::Locks(ids) => {
                TxResult::Locks(ids.iter().map(|&id| self.locks.get(id)).collect())
            }
            SwapQuery::Offers => TxResult::Offers(self.board.offers(&self.accounts)),
            SwapQuery::Letters(to, first) => self.board.letters(*to, *first),
        }
    }
}

impl Record for Lock {
    type Key = LockId;

    fn key(&self) -> &LockId {
        &self.id
    }
}
