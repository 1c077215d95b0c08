//! A fixed amount of something, such as connections or memory, shared among IP prefixes.
//!
//! An IP prefix may hold no more than is still free. So there is no fixed cap for a carrier's NAT to run
//! into while the validator is idle, and yet `k` greedy IP prefixes always leave a `k + 1`th to others.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_protocol::IpPrefix;

#[derive(Clone)]
pub struct Quota(Arc<Mutex<Accounts>>);

struct Accounts {
    capacity: usize,
    used: usize,
    held: BTreeMap<IpPrefix, usize>,
}

/// Given back when it is dropped.
pub struct Grant {
    quota: Quota,
    prefix: IpPrefix,
    amount: usize,
}

impl Quota {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Accounts { capacity, used: 0, held: BTreeMap::new() })))
    }

    /// Changes how much there is. What is held stays so.
    pub fn resize(&self, capacity: usize) {
        self.0.lock().capacity = capacity;
    }

    /// How much there is.
    pub fn capacity(&self) -> usize {
        self.0.lock().capacity
    }

    /// How much is held.
    pub fn used(&self) -> usize {
        self.0.lock().used
    }

    /// A grant of nothing yet.
    pub fn open(&self, prefix: IpPrefix) -> Grant {
        Grant { quota: self.clone(), prefix, amount: 0 }
    }

    pub fn take(&self, prefix: IpPrefix, amount: usize) -> Option<Grant> {
        let mut grant = self.open(prefix);
        grant.grow(amount).then_some(grant)
    }
}

impl Grant {
    /// Takes more, unless the IP prefix has had its share.
    pub fn grow(&mut self, more: usize) -> bool {
        let mut accounts = self.quota.0.lock();
        let held = accounts.held.get(&self.prefix).copied().unwrap_or(0);
        let fits = held + 2 * more <= accounts.capacity.saturating_sub(accounts.used);
        if fits {
            accounts.held.insert(self.prefix, held + more);
            accounts.used += more;
            self.amount += more;
        }
        fits
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut accounts = self.quota.0.lock();
        accounts.used -= self.amount;
        match accounts.held.get_mut(&self.prefix) {
            Some(held) if *held > self.amount => *held -= self.amount,
            _ => drop(accounts.held.remove(&self.prefix)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_lines_leave_room_for_a_newcomer_and_give_all_back() {
        let quota = Quota::new(1000);
        let prefix = |last: u8| IpPrefix::of([10, 0, 0, last].into());
        let grants: Vec<_> =
            (0..9000).filter_map(|number| quota.take(prefix((number % 9) as u8), 1)).collect();
        assert!(quota.take(prefix(0), 1).is_none());
        assert!(quota.take(prefix(9), 40).is_some());
        drop(grants);
        let accounts = quota.0.lock();
        assert_eq!((accounts.used, accounts.held.len()), (0, 0));
    }
}
