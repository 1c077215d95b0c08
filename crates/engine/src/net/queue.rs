//! Messages waiting to be handled, with a budget for each sender.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::BorshDeserializeBounded;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::{ValidatorId, codec};

/// What holding a message costs beyond its bytes, so that empty ones are not free.
const OVERHEAD_BYTES: usize = 1024;

/// A first-in, first-out queue for one reader.
#[derive(Debug)]
pub(crate) struct Queue {
    waiting: Mutex<VecDeque<Inbound>>,
    arrived: Notify,
    budget: Budget,
}

/// How many bytes of messages may be held for each peer.
#[derive(Debug)]
pub(super) struct Budget {
    bytes: usize,
    held: Arc<Mutex<BTreeMap<ValidatorId, usize>>>,
}

/// A message. It counts against its peer's budget until it is dropped, not merely until it is
/// taken from the queue.
#[derive(Debug)]
pub(crate) struct Inbound {
    pub peer: ValidatorId,
    pub body: Bytes,
    held: Arc<Mutex<BTreeMap<ValidatorId, usize>>>,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, held: Arc::default() }
    }

    /// Counts a message against a peer, unless that peer is over budget.
    pub fn charge(&self, peer: ValidatorId, body: Bytes) -> Option<Inbound> {
        let mut held = self.held.lock();
        let held = held.entry(peer).or_default();
        (*held < self.bytes).then(|| {
            *held += body.len() + OVERHEAD_BYTES;
            Inbound { peer, body, held: self.held.clone() }
        })
    }
}

impl Queue {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            waiting: Mutex::default(),
            arrived: Notify::new(),
            budget: Budget::new(budget_bytes),
        }
    }

    /// Drops the message if its sender is over budget.
    pub fn push(&self, from: ValidatorId, body: Bytes) {
        if let Some(inbound) = self.budget.charge(from, body) {
            self.waiting.lock().push_back(inbound);
            self.arrived.notify_one();
        }
    }

    /// It is safe to cancel.
    pub async fn pop(&self) -> Inbound {
        loop {
            if let Some(inbound) = self.waiting.lock().pop_front() {
                return inbound;
            }
            self.arrived.notified().await;
        }
    }
}

impl Inbound {
    /// Its content. The topic has already limited its size.
    pub fn decode<T: BorshDeserializeBounded>(&self) -> Option<T> {
        codec::decode(&self.body, self.body.len()).ok()
    }
}

impl AsRef<[u8]> for Inbound {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Inbound {
    fn drop(&mut self) {
        let mut held = self.held.lock();
        if let Some(bytes) = held.get_mut(&self.peer) {
            *bytes -= self.body.len() + OVERHEAD_BYTES;
            if *bytes == 0 {
                held.remove(&self.peer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flood_crowds_out_only_its_own_sender_until_it_is_handled() {
        let flooder = ValidatorId([1; 32]);
        let other = ValidatorId([2; 32]);
        let queue = Queue::new(3 * OVERHEAD_BYTES);
        let drain = || std::iter::from_fn(|| queue.pop().now_or_never()).collect::<Vec<_>>();
        (0..100).for_each(|_| queue.push(flooder, Bytes::new()));
        queue.push(other, Bytes::new());
        let in_hand = drain();
        let senders: Vec<_> = in_hand.iter().map(|inbound| inbound.peer).collect();
        assert_eq!(senders, [flooder, flooder, flooder, other]);

        queue.push(flooder, Bytes::new());
        assert!(drain().is_empty());
        drop(in_hand);
        queue.push(flooder, Bytes::new());
        assert_eq!(drain().len(), 1);
    }
}
