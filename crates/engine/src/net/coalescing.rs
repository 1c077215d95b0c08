//! Small messages that wait for the next broadcast, so that they share its write to each peer. It does no I/O.
//!
//! A write costs both kernels far more than a few kilobytes in it do, and consensus broadcasts several times for each
//! block anyway. The transport makes one write of the messages that it is given for a peer in a row. All that waits
//! leaves together, so no peer has a message much sooner than another.

use std::collections::BTreeSet;

use bytes::Bytes;
use tollgate_protocol::ValidatorId;

use super::Topic;

/// A longer message pays for a write of its own, and would hold up the vote that it went with.
const MAX_WAITING_BYTES: usize = 32 << 10;

pub(super) struct Message {
    pub topic: Topic,
    pub to: Vec<ValidatorId>,
    pub body: Bytes,
}

#[derive(Default)]
pub(super) struct Coalescer {
    waiting: Vec<Message>,
    /// All that those go to.
    peers: BTreeSet<ValidatorId>,
    /// How many times what waited has left.
    round: u64,
}

impl Coalescer {
    /// Keeps a message and returns the round in which it will leave, or gives it back if too much would wait.
    pub fn hold(&mut self, message: Message) -> Result<u64, Message> {
        let bytes: usize = self.waiting.iter().chain([&message]).map(|it| it.body.len()).sum();
        if bytes > MAX_WAITING_BYTES {
            return Err(message);
        }
        self.peers.extend(&message.to);
        self.waiting.push(message);
        Ok(self.round)
    }

    /// What to send for a message that leaves now. It takes along what waits, if it goes to most of the same peers.
    pub fn send(&mut self, message: Message) -> Vec<Message> {
        if self.waiting.is_empty() || 2 * message.to.len() <= self.peers.len() {
            return vec![message];
        }
        let place = if message.topic.is_urgent() { 0 } else { self.waiting.len() };
        self.peers.extend(&message.to);
        self.waiting.insert(place, message);
        self.end(self.round)
    }

    /// What to send to end a round, unless it is over.
    pub fn end(&mut self, round: u64) -> Vec<Message> {
        if round != self.round {
            return Vec::new();
        }
        self.round += 1;
        let waiting = std::mem::take(&mut self.waiting);
        let mut by_peer = Vec::new();
        for peer in &std::mem::take(&mut self.peers) {
            for Message { topic, body, .. } in waiting.iter().filter(|it| it.to.contains(peer)) {
                by_peer.push(Message { topic: *topic, to: vec![*peer], body: body.clone() });
            }
        }
        by_peer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message(topic: Topic, peers: &[u8], length: usize) -> Message {
        let to = peers.iter().map(|&peer| ValidatorId([peer; 32])).collect();
        Message { topic, to, body: vec![0; length].into() }
    }

    /// Each one's first peer, and its length.
    fn summary(messages: Vec<Message>) -> Vec<(u8, usize)> {
        messages.iter().map(|message| (message.to[0].0[0], message.body.len())).collect()
    }

    #[test]
    fn what_waits_leaves_once_behind_the_next_broadcast_and_reaches_every_peer() {
        let mut coalescer = Coalescer::default();
        let round = coalescer.hold(message(Topic::Application, &[1, 2, 3], 10)).ok().unwrap();
        assert_eq!(summary(coalescer.send(message(Topic::Signing, &[2], 5))), [(2, 5)]);
        let sent = coalescer.send(message(Topic::Votes, &[1, 2], 7));
        assert_eq!(summary(sent), [(1, 7), (1, 10), (2, 7), (2, 10), (3, 10)]);

        let next = coalescer.hold(message(Topic::Application, &[1], 20)).ok().unwrap();
        assert_eq!(summary(coalescer.end(round)), []);
        assert_eq!(summary(coalescer.end(next)), [(1, 20)]);
    }

    #[test]
    fn a_message_to_one_peer_does_not_end_the_wait_of_those_to_many() {
        let mut coalescer = Coalescer::default();
        for peer in [1, 2, 3, 1] {
            assert!(coalescer.hold(message(Topic::Application, &[peer], 10)).is_ok());
        }
        assert_eq!(summary(coalescer.send(message(Topic::Signing, &[1], 5))), [(1, 5)]);
        assert_eq!(summary(coalescer.end(0)), [(1, 10), (1, 10), (2, 10), (3, 10)]);
    }

    #[test]
    fn a_large_message_does_not_wait_and_does_not_overtake() {
        let mut coalescer = Coalescer::default();
        assert!(coalescer.hold(message(Topic::Application, &[1], 10)).is_ok());
        let large = coalescer.hold(message(Topic::Application, &[1], MAX_WAITING_BYTES));
        let sent = coalescer.send(large.unwrap_err());
        assert_eq!(summary(sent), [(1, 10), (1, MAX_WAITING_BYTES)]);
    }
}
