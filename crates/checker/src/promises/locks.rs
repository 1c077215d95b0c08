//! A hash lock is as its sender signed it, is in escrow while it lasts, and ends once: opened by its preimage, or
//! refunded after its expiry or, from version 3, on its recipient's signature.

use std::collections::BTreeMap;

use tollgate_protocol::{AccountId, Epoch, LockId, LockState, LockStatus, LockTerms, Params};

use super::Violations;
use crate::Breach;
use crate::history::History;

#[derive(Default)]
pub(crate) struct Locks(BTreeMap<LockId, LockHistory>);

#[derive(Default)]
struct LockHistory {
    signed: Vec<(AccountId, LockTerms)>,
    /// Who has signed its refund.
    refunders: Vec<AccountId>,
    /// In order of height.
    reads: Vec<Read>,
}

struct Read {
    state: Option<LockState>,
    height: u64,
    settled: Option<Epoch>,
}

impl Locks {
    pub fn signed(&mut self, from: AccountId, terms: LockTerms) {
        self.0.entry(LockId::of(from, terms.tag)).or_default().signed.push((from, terms));
    }

    pub fn refunding(&mut self, id: LockId, by: AccountId) {
        self.0.entry(id).or_default().refunders.push(by);
    }

    pub fn read(
        &mut self,
        id: LockId,
        state: Option<LockState>,
        height: u64,
        settled: Option<Epoch>,
    ) {
        let reads = &mut self.0.entry(id).or_default().reads;
        let place = reads.partition_point(|read| read.height <= height);
        reads.insert(place, Read { state, height, settled });
    }
}

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    let mut locked = BTreeMap::<Epoch, u128>::new();
    for (id, lock) in &history.locks.0 {
        if let Some(fault) = lock.fault(params) {
            violations.add(Breach::BrokenLock, format_args!("lock {id:.12} {fault}"));
        }
        for (before, after) in lock.reads.iter().zip(lock.reads.iter().skip(1)) {
            let held = before.state.filter(|state| state.status == LockStatus::Locked);
            let Some(state) = held.filter(|_| before.state == after.state) else { continue };
            let first = before.settled.map_or(Epoch(0), Epoch::next);
            let epochs = history.epochs.range(first..).map(|(epoch, _)| *epoch);
            for epoch in epochs.take_while(|epoch| Some(*epoch) <= after.settled) {
                *locked.entry(epoch).or_default() += u128::from(state.terms.amount.0);
            }
        }
    }
    for (epoch, locked) in locked {
        for summary in &history.epochs[&epoch].summaries {
            let escrow = summary.supply.escrow.0;
            if u128::from(escrow) < locked {
                let detail = format_args!("epoch {epoch} keeps {escrow} for locks of {locked}");
                violations.add(Breach::Unconserved, detail);
            }
        }
    }
}

impl LockHistory {
    fn fault(&self, params: &Params) -> Option<&'static str> {
        // Each state, and the height at which it was first read.
        let mut seen = Vec::<(LockState, u64)>::new();
        for read in &self.reads {
            // Two reads in one block have no order.
            for (earlier, _) in seen.iter().filter(|(_, height)| *height < read.height) {
                let may_be_forgotten =
                    read.settled >= Some(earlier.terms.expires.plus(params.hold_epochs));
                match read.state.filter(|state| state.terms == earlier.terms) {
                    None if !may_be_forgotten => return Some("vanished, or changed its terms"),
                    Some(state) if earlier.status != LockStatus::Locked && state != *earlier => {
                        return Some("changed after it had ended");
                    }
                    _ => {}
                }
            }
            let Some(state) = read.state else { continue };
            if !self.signed.contains(&(state.from, state.terms)) {
                return Some("has terms that its sender never signed");
            }
            let is_declined = self.refunders.contains(&state.terms.to);
            match state.status {
                LockStatus::Unlocked(preimage) if preimage.hash() != state.terms.hash => {
                    return Some("was opened without its preimage");
                }
                LockStatus::Refunded
                    if read.settled < Some(state.terms.expires) && !is_declined =>
                {
                    return Some("was refunded before its expiry");
                }
                _ => {}
            }
            if seen.iter().all(|(known, _)| *known != state) {
                seen.push((state, read.height));
            }
        }
        None
    }
}
