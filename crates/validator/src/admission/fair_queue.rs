//! A bounded queue that shares both its room and its turns fairly among senders.
//!
//! Turns go by cost (self-clocked fair queueing: Golestani, INFOCOM 1994), so a sender with little to say is served next
//! however much another has waiting. A sender may hold no more than is still free, so one takes at
//! most half the room, and `k` of them always leave a `k + 1`th for a newcomer.

use std::collections::BTreeMap;

pub struct FairQueue<Sender, T> {
    /// By the virtual time at which each would be finished, then by arrival.
    items: BTreeMap<(u64, u64), Item<Sender, T>>,
    senders: BTreeMap<Sender, Share>,
    free_bytes: usize,
    virtual_now: u64,
    arrivals: u64,
}

struct Item<Sender, T> {
    sender: Sender,
    size: usize,
    cost: u64,
    value: T,
}

#[derive(Clone, Copy, Default)]
struct Share {
    bytes: usize,
    finishes: u64,
}

impl<Sender: Ord + Copy, T> FairQueue<Sender, T> {
    pub fn new(capacity_bytes: usize) -> Self {
        let items = BTreeMap::new();
        let senders = BTreeMap::new();
        Self { items, senders, free_bytes: capacity_bytes, virtual_now: 0, arrivals: 0 }
    }

    /// Queues a value of a nonzero size, or gives it back if the sender has had its share.
    pub fn push(&mut self, sender: Sender, size: usize, cost: u64, value: T) -> Result<(), T> {
        let share = self.senders.get(&sender).copied().unwrap_or_default();
        if share.bytes + 2 * size > self.free_bytes {
            return Err(value);
        }
        let finishes = share.finishes.max(self.virtual_now) + cost;
        self.senders.insert(sender, Share { bytes: share.bytes + size, finishes });
        self.free_bytes -= size;
        self.arrivals += 1;
        self.items.insert((finishes, self.arrivals), Item { sender, size, cost, value });
        Ok(())
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((finishes, _), item) = self.items.pop_first()?;
        self.virtual_now = finishes;
        Some(self.release(item))
    }

    /// Takes these out, wherever they are.
    pub fn remove_if(&mut self, is_removed: impl Fn(&T) -> bool) -> Vec<T> {
        let removed = Vec::from_iter(self.items.extract_if(.., |_, item| is_removed(&item.value)));
        // A sender is not charged for turns that it never got, or its later ones would never come.
        for (_, Item { sender, cost, .. }) in &removed {
            self.senders.entry(*sender).and_modify(|share| share.finishes -= cost);
        }
        removed.into_iter().map(|(_, item)| self.release(item)).collect()
    }

    fn release(&mut self, Item { sender, size, value, .. }: Item<Sender, T>) -> T {
        self.free_bytes += size;
        let share = self.senders.get_mut(&sender).expect("a sender with an item has a share");
        share.bytes -= size;
        if share.bytes == 0 {
            self.senders.remove(&sender);
        }
        value
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flooder_takes_half_the_room_and_a_newcomer_is_served_at_once() {
        let mut queue = FairQueue::new(10_000);
        let taken = (0..1000).filter(|_| queue.push("flooder", 100, 7, "flood").is_ok()).count();
        assert_eq!(taken, 50);
        queue.pop();
        queue.push("newcomer", 100, 7, "news").unwrap();
        assert!([queue.pop(), queue.pop()].contains(&Some("news")));
    }

    #[test]
    fn a_sender_whose_items_were_removed_unserved_is_not_put_behind_for_them() {
        let mut queue = FairQueue::new(10_000);
        (0..100).for_each(|place| queue.push('a', 1, 10, ('a', place)).unwrap());
        assert_eq!(queue.remove_if(|(_, place)| *place < 99).len(), 99);
        (0..3).for_each(|place| queue.push('b', 1, 15, ('b', place)).unwrap());
        queue.push('a', 1, 10, ('a', 100)).unwrap();
        assert_eq!([queue.pop(), queue.pop()], [Some(('b', 0)), Some(('a', 100))]);
    }

    #[test]
    fn turns_go_by_cost_and_each_sender_keeps_its_order() {
        let mut queue = FairQueue::new(10_000);
        for place in 0..2 {
            queue.push('a', 1, 25, ('a', place)).unwrap();
        }
        for place in 0..4 {
            queue.push('b', 1, 10, ('b', place)).unwrap();
        }
        let served: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        assert_eq!(served, [('b', 0), ('b', 1), ('a', 0), ('b', 2), ('b', 3), ('a', 1)]);
        assert_eq!((queue.free_bytes, queue.senders.len()), (10_000, 0));
    }
}
