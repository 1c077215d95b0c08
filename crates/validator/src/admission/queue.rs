//! The queues in which transactions wait to be checked. It does no I/O.
//!
//! Each queue has its own room and its own threads, and is fair among its senders. Queues never share
//! a batch, so a forgery slows the batch verification of its own queue only, and not for long: its
//! sender soon moves to the slow queue.
//!
//! After a stall every validator has the same transactions waiting. If all took them in one order, each would be
//! sealed by all at once. So a turn's length is stretched by up to 2 times, differently at each validator.

use std::time::Duration;

use tollgate_protocol::{Digest, IpPrefix, PublicKey, Transaction};

use crate::admission::fair_queue::FairQueue;
use crate::mempool::pace::{Pace, SHORTEST_LINGER};
use crate::mempool::validity::{BATCH_COST_US, cost_us};
use crate::wire::batch::Batch;

/// The memory that a waiting transaction takes besides its own bytes, its request's included.
const OVERHEAD_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Claims and reports under a bonded key, and this validator's own transactions.
    Staked,
    /// Whatever else changes the ledger.
    Open,
    /// Reads, which nobody pays for.
    Reads,
    /// Senders that lately forged a signature, and what a bonded one sends beyond its quota.
    Penalised,
}

/// Whose turn a transaction takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sender {
    Validator,
    Staked(PublicKey),
    /// Many people share an IP prefix, or a relay that forwards for them. Counting each kind of
    /// transaction apart keeps one's flood of claims from holding up another's new channel.
    Unauthenticated(IpPrefix, Kind),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// From a purse that has the credit. A crowd of newcomers, whose notes are slow to check, has its own turn.
    Pay,
    Notes,
    Order,
    Query,
    Other,
}

pub struct Waiting {
    pub encoded: Vec<u8>,
    pub digest: Digest,
    pub cost_us: u64,
    pub sender: Sender,
    /// It names a bonded sender, whose signature has not been checked.
    pub unproven: bool,
    /// It has waited once for a peer's batch, which is all that a liar gets.
    pub was_parked: bool,
    pub arrived: Duration,
}

pub struct Queue {
    queue: FairQueue<Sender, Waiting>,
    cost_us: u64,
    next_partial: Duration,
    /// Secret, or a sender could search for transactions whose turns are short.
    salt: u128,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Staked, Self::Open, Self::Reads, Self::Penalised];

    /// How many of so many threads may work for it at once.
    pub fn threads(self, workers: usize) -> usize {
        match self {
            Self::Staked => workers.clamp(1, 8),
            Self::Open => (workers / 4).clamp(1, 4),
            Self::Reads | Self::Penalised => 1,
        }
    }

    /// How long its thread rests after a batch that took so long to check.
    pub fn rest(self, worked: Duration) -> Duration {
        match self {
            Self::Staked | Self::Open => Duration::ZERO,
            Self::Reads => SHORTEST_LINGER,
            Self::Penalised => SHORTEST_LINGER.max(4 * worked),
        }
    }

    /// The least time between its batches that are not full.
    pub fn linger(self, pace: Pace) -> Duration {
        if self == Self::Staked { pace.claims } else { pace.linger }
    }

    fn capacity_bytes(self) -> usize {
        match self {
            // Every channel's last receipt at once, for two million channels.
            Self::Staked => 320 << 20,
            Self::Open => 64 << 20,
            Self::Reads | Self::Penalised => 16 << 20,
        }
    }
}

impl Kind {
    pub fn of(transaction: &Transaction) -> Self {
        match transaction {
            Transaction::Pay(pay) if pay.unverified().notes.is_empty() => Self::Pay,
            Transaction::Pay(_) | Transaction::Reclaim(_) => Self::Notes,
            Transaction::Account(_) | Transaction::Gifts(_) => Self::Order,
            Transaction::Query { .. } => Self::Query,
            // Anyone can send these for nothing, as they can a query.
            Transaction::Swap(_) => Self::Query,
            _ => Self::Other,
        }
    }
}

impl Waiting {
    pub fn new(
        transaction: &Transaction,
        encoded: Vec<u8>,
        digest: Digest,
        sender: Sender,
    ) -> Self {
        let cost_us = cost_us(transaction);
        Self {
            encoded,
            digest,
            cost_us,
            sender,
            unproven: false,
            was_parked: false,
            arrived: Duration::ZERO,
        }
    }
}

impl Queue {
    pub fn new(class: Class, salt: u128) -> Self {
        let queue = FairQueue::new(class.capacity_bytes());
        Self { queue, cost_us: 0, next_partial: Duration::ZERO, salt }
    }

    /// Queues a transaction, unless its sender has had its share of the room.
    pub fn push(&mut self, waiting: Waiting) -> bool {
        let cost = waiting.cost_us;
        let size = waiting.encoded.capacity() + OVERHEAD_BYTES;
        let [jitter, ..] = Digest::of("tollgate/turn/1", &(self.salt, waiting.digest)).0;
        let turn = cost * (256 + u64::from(jitter));
        let queued = self.queue.push(waiting.sender, size, turn, waiting).is_ok();
        self.cost_us += if queued { cost } else { 0 };
        queued
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    /// What all that waits would cost each validator.
    pub fn cost_us(&self) -> u64 {
        self.cost_us
    }

    /// How long until a batch should be taken, if there is anything to take.
    pub fn due_in(&self, now: Duration) -> Option<Duration> {
        let due = if self.cost_us >= BATCH_COST_US { now } else { self.next_partial };
        (self.len() > 0).then(|| due.saturating_sub(now))
    }

    /// Takes out those that came before this time.
    pub fn expire(&mut self, before: Duration) -> Vec<Waiting> {
        let expired = self.queue.remove_if(|waiting| waiting.arrived < before);
        self.cost_us -= expired.iter().map(|waiting| waiting.cost_us).sum::<u64>();
        expired
    }

    /// The next batch's worth of those that `sift` gives back. It ends once it has filled `room_us`.
    pub fn take(
        &mut self,
        now: Duration,
        linger: Duration,
        room_us: u64,
        mut sift: impl FnMut(Waiting) -> Option<Waiting>,
    ) -> Vec<Waiting> {
        self.next_partial = now + linger;
        let mut taken = Vec::new();
        let mut bytes = 0;
        let mut cost = 0;
        while bytes < Batch::TARGET_BYTES
            && cost < BATCH_COST_US.min(room_us)
            && taken.len() < Batch::MAX_TRANSACTIONS
            && let Some(waiting) = self.queue.pop()
        {
            let own_cost = waiting.cost_us;
            self.cost_us -= own_cost;
            if let Some(waiting) = sift(waiting) {
                bytes += Batch::room_for(waiting.encoded.len());
                cost += own_cost;
                taken.push(waiting);
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Query;

    use super::*;

    #[test]
    fn validators_with_the_same_backlog_begin_with_different_transactions() {
        let query = Transaction::query(Query::Accounts(Vec::new()));
        let first_batch = |salt| {
            let mut queue = Queue::new(Class::Staked, salt);
            for relay in 0..1_000 {
                let digest = Digest::of("test", &relay);
                let sender = Sender::Staked(PublicKey(digest.0));
                let waiting = Waiting::new(&query, Vec::new(), digest, sender);
                assert!(queue.push(Waiting { cost_us: BATCH_COST_US / 50, ..waiting }));
            }
            Vec::from_iter(
                queue
                    .take(Duration::ZERO, Duration::ZERO, u64::MAX, Some)
                    .iter()
                    .map(|waiting| waiting.digest),
            )
        };
        let [one, other] = [1, 2].map(first_batch);
        let shared = one.iter().filter(|digest| other.contains(digest)).count();
        assert!(shared <= 10, "{shared} of {} would be logged twice", one.len());
    }
}
