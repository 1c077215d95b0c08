//! A fair cap on the connections of unauthenticated peers.
//!
//! When the cap is reached, the IP prefix with the most connections loses its oldest. So a newcomer
//! always gets in, and a flood from one prefix pushes out only itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::IpPrefix;

/// The open connections. Clones share them.
#[derive(Clone, Debug)]
pub struct ConnectionCap {
    capacity: usize,
    table: Arc<Mutex<Table>>,
}

/// One connection's place under the cap, until the permit is dropped.
#[derive(Debug)]
pub struct Permit {
    table: Arc<Mutex<Table>>,
    prefix: IpPrefix,
    number: u64,
    /// Cancelled when the connection must close to admit another.
    pub evicted: CancellationToken,
}

#[derive(Debug, Default)]
struct Table {
    arrivals: u64,
    present: usize,
    prefixes: BTreeMap<IpPrefix, Permits>,
    /// Prefixes by their count, then by the age of their oldest connection. The last is evicted next.
    ranks: BTreeSet<(usize, Reverse<u64>, IpPrefix)>,
}

type Permits = BTreeMap<u64, CancellationToken>;

impl ConnectionCap {
    /// A cap of `capacity` connections.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, table: Arc::default() }
    }

    /// Admits a connection, evicting another if the cap is reached.
    pub fn enter(&self, address: IpAddr) -> Permit {
        let mut table = self.table.lock();
        if table.present >= self.capacity
            && let Some(&(_, Reverse(oldest), prefix)) = table.ranks.last()
        {
            table.change(prefix, |permits| permits.remove(&oldest).inspect(|token| token.cancel()));
        }
        table.arrivals += 1;
        let prefix = IpPrefix::of(address);
        let number = table.arrivals;
        let evicted = CancellationToken::new();
        table.change(prefix, |permits| permits.insert(number, evicted.clone()));
        Permit { table: self.table.clone(), prefix, number, evicted }
    }

    /// How many connections it admits.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// How many connections hold a permit.
    pub fn present(&self) -> usize {
        self.table.lock().present
    }
}

impl Permit {
    /// Keeps the permit for as long as some work takes. If it is evicted first, the work is dropped.
    pub async fn during<T>(self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.table.lock().change(self.prefix, |permits| permits.remove(&self.number));
    }
}

impl Table {
    fn change<T>(&mut self, prefix: IpPrefix, change: impl FnOnce(&mut Permits) -> T) {
        let rank = |permits: &Permits| {
            Some((permits.len(), Reverse(*permits.first_key_value()?.0), prefix))
        };
        let mut permits = self.prefixes.remove(&prefix).unwrap_or_default();
        if let Some(before) = rank(&permits) {
            self.ranks.remove(&before);
        }
        self.present -= permits.len();
        change(&mut permits);
        self.present += permits.len();
        if let Some(after) = rank(&permits) {
            self.ranks.insert(after);
            self.prefixes.insert(prefix, permits);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_prefix_pushes_out_only_itself_and_leaves_nothing_behind() {
        let cap = ConnectionCap::new(100);
        let user = cap.enter([192, 0, 2, 1].into());
        let flood: Vec<_> = (0..200).map(|_| cap.enter([192, 0, 2, 66].into())).collect();
        let gone: Vec<_> = flood.iter().map(|permit| permit.evicted.is_cancelled()).collect();
        assert_eq!(gone, [vec![true; 101], vec![false; 99]].concat());
        assert!(cap.present() == 100 && !user.evicted.is_cancelled());
        drop((user, flood));
        let table = cap.table.lock();
        assert_eq!((table.present, table.prefixes.len(), table.ranks.len()), (0, 0, 0));
    }
}
