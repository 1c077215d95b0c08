//! A fair cap on connections, or on anything else that peers hold.
//!
//! When the cap is reached, the source with the most connections loses its oldest. So a newcomer
//! always gets in, and a flood from one source pushes out only itself. Unauthenticated peers are told
//! apart by their IP prefixes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::IpPrefix;

/// The open connections. Clones share them.
#[derive(Clone, Debug)]
pub struct ConnectionCap<Source = IpPrefix> {
    capacity: usize,
    table: Arc<Mutex<Table<Source>>>,
}

/// One connection's place under the cap, until the permit is dropped.
#[derive(Debug)]
pub struct Permit<Source: Ord + Copy = IpPrefix> {
    table: Arc<Mutex<Table<Source>>>,
    source: Source,
    number: u64,
    /// Cancelled when the connection must close to admit another.
    pub evicted: CancellationToken,
}

#[derive(Debug)]
struct Table<Source> {
    arrivals: u64,
    present: usize,
    sources: BTreeMap<Source, Permits>,
    /// Sources by their count, then by the age of their oldest connection. The last is evicted next.
    ranks: BTreeSet<(usize, Reverse<u64>, Source)>,
}

type Permits = BTreeMap<u64, CancellationToken>;

impl ConnectionCap {
    /// Admits a connection, evicting another if the cap is reached.
    pub fn enter(&self, address: IpAddr) -> Permit {
        self.enter_with(address, CancellationToken::new())
    }

    /// The same, for a connection that already closes when this token is cancelled.
    pub fn enter_with(&self, address: IpAddr, evicted: CancellationToken) -> Permit {
        self.admit(&mut self.table.lock(), IpPrefix::of(address), evicted)
    }
}

impl<Source: Ord + Copy> ConnectionCap<Source> {
    /// A cap of `capacity` connections.
    pub fn new(capacity: usize) -> Self {
        let table =
            Table { arrivals: 0, present: 0, sources: BTreeMap::new(), ranks: BTreeSet::new() };
        Self { capacity, table: Arc::new(Mutex::new(table)) }
    }

    /// Admits a connection, unless the cap is reached and its source would have as many as any other.
    pub fn try_enter(&self, source: Source) -> Option<Permit<Source>> {
        let mut table = self.table.lock();
        let held = table.sources.get(&source).map_or(0, Permits::len);
        let most = table.ranks.last().map_or(0, |(count, ..)| *count);
        let has_room = table.present < self.capacity || held + 1 < most;
        has_room.then(|| self.admit(&mut table, source, CancellationToken::new()))
    }

    /// How many connections it admits.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// How many connections hold a permit.
    pub fn present(&self) -> usize {
        self.table.lock().present
    }

    fn admit(
        &self,
        table: &mut Table<Source>,
        source: Source,
        evicted: CancellationToken,
    ) -> Permit<Source> {
        if table.present >= self.capacity
            && let Some(&(_, Reverse(oldest), loser)) = table.ranks.last()
        {
            table.change(loser, |permits| permits.remove(&oldest).inspect(|token| token.cancel()));
        }
        table.arrivals += 1;
        let number = table.arrivals;
        table.change(source, |permits| permits.insert(number, evicted.clone()));
        Permit { table: self.table.clone(), source, number, evicted }
    }
}

impl<Source: Ord + Copy> Permit<Source> {
    /// Keeps the permit for as long as some work takes. If it is evicted first, the work is dropped.
    pub async fn during<T>(self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }
}

impl<Source: Ord + Copy> Drop for Permit<Source> {
    fn drop(&mut self) {
        self.table.lock().change(self.source, |permits| permits.remove(&self.number));
    }
}

impl<Source: Ord + Copy> Table<Source> {
    fn change<T>(&mut self, source: Source, change: impl FnOnce(&mut Permits) -> T) {
        let rank = |permits: &Permits| {
            Some((permits.len(), Reverse(*permits.first_key_value()?.0), source))
        };
        let mut permits = self.sources.remove(&source).unwrap_or_default();
        if let Some(before) = rank(&permits) {
            self.ranks.remove(&before);
        }
        self.present -= permits.len();
        change(&mut permits);
        self.present += permits.len();
        if let Some(after) = rank(&permits) {
            self.ranks.insert(after);
            self.sources.insert(source, permits);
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
        assert_eq!((table.present, table.sources.len(), table.ranks.len()), (0, 0, 0));
    }

    #[test]
    fn at_the_cap_the_source_with_the_most_is_refused_and_gives_way_until_the_shares_are_even() {
        let cap = ConnectionCap::new(10);
        let take_all = |source| std::iter::from_fn(|| cap.try_enter(source)).collect::<Vec<_>>();
        let first = take_all('a');
        assert!(first.len() == 10 && first.iter().all(|permit| !permit.evicted.is_cancelled()));
        let second = take_all('b');
        assert_eq!(second.len(), 5);
        assert_eq!(first.iter().filter(|permit| permit.evicted.is_cancelled()).count(), 5);
    }
}
