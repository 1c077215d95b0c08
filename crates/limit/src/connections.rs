//! Room for so many strangers, which none of them can keep from another.
//!
//! When it is full, the line that has the most in it loses its oldest. So a newcomer always gets in,
//! and a flood from one place pushes out only itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::IpPrefix;

/// Those who are in. Clones share them.
#[derive(Clone, Debug)]
pub struct ConnectionCap {
    capacity: usize,
    room: Arc<Mutex<Room>>,
}

/// One stranger's share of the room, until it is dropped.
#[derive(Debug)]
pub struct Permit {
    room: Arc<Mutex<Room>>,
    line: IpPrefix,
    number: u64,
    /// Cancelled when it has to make room.
    pub evicted: CancellationToken,
}

#[derive(Debug, Default)]
struct Room {
    arrivals: u64,
    present: usize,
    lines: BTreeMap<IpPrefix, Spots>,
    /// The last is the next to go.
    ranks: BTreeSet<(usize, Reverse<u64>, IpPrefix)>,
}

type Spots = BTreeMap<u64, CancellationToken>;

impl ConnectionCap {
    /// An empty room for so many.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, room: Arc::default() }
    }

    /// Lets one more in.
    pub fn enter(&self, address: IpAddr) -> Permit {
        let mut room = self.room.lock();
        if room.present >= self.capacity
            && let Some(&(_, Reverse(oldest), line)) = room.ranks.last()
        {
            room.change(line, |spots| spots.remove(&oldest).inspect(|it| it.cancel()));
        }
        room.arrivals += 1;
        let line = IpPrefix::of(address);
        let number = room.arrivals;
        let evicted = CancellationToken::new();
        room.change(line, |spots| spots.insert(number, evicted.clone()));
        Permit { room: self.room.clone(), line, number, evicted }
    }

    /// How many are in.
    pub fn present(&self) -> usize {
        self.room.lock().present
    }
}

impl Permit {
    /// Keeps the spot for as long as some work takes. If it is evicted first, the work is dropped.
    pub async fn during<T>(self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.room.lock().change(self.line, |spots| spots.remove(&self.number));
    }
}

impl Room {
    fn change<T>(&mut self, line: IpPrefix, change: impl FnOnce(&mut Spots) -> T) {
        let rank = |spots: &Spots| Some((spots.len(), Reverse(*spots.first_key_value()?.0), line));
        let mut spots = self.lines.remove(&line).unwrap_or_default();
        if let Some(before) = rank(&spots) {
            self.ranks.remove(&before);
        }
        self.present -= spots.len();
        change(&mut spots);
        self.present += spots.len();
        if let Some(after) = rank(&spots) {
            self.ranks.insert(after);
            self.lines.insert(line, spots);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_line_pushes_out_only_itself_and_leaves_nothing_behind() {
        let crowd = ConnectionCap::new(100);
        let user = crowd.enter([192, 0, 2, 1].into());
        let flood: Vec<_> = (0..200).map(|_| crowd.enter([192, 0, 2, 66].into())).collect();
        let gone: Vec<_> = flood.iter().map(|spot| spot.evicted.is_cancelled()).collect();
        assert_eq!(gone, [vec![true; 101], vec![false; 99]].concat());
        assert!(crowd.present() == 100 && !user.evicted.is_cancelled());
        drop((user, flood));
        let room = crowd.room.lock();
        assert_eq!((room.present, room.lines.len(), room.ranks.len()), (0, 0, 0));
    }
}
