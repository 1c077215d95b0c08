//! A byte stream that outlives the connections that carry it.
//!
//! A session's HTTP/2 runs over a series of *legs*, each a TLS connection to the same relay. Both
//! ends number the bytes that they send, and keep those that the other has not acknowledged. A new
//! leg begins with a [`Resume`], and each end then sends again what the other lacks. Streams, receipts
//! and the credit window notice nothing, so the relay is paid for no byte twice.
//!
//! The stream is cut into frames, whose headers carry the acknowledgements:
//!
//! ```text
//! length: u32, whose top bit means "I shall not resume" | bytes received: u64 | payload
//! ```
//!
//! A client that has little unacknowledged sends it all again at once. One in mid-upload first waits to
//! hear what arrived, since its new first hop would be paid for the duplicates.
//!
//! Receipts and pings follow nearly all traffic, and carry the acknowledgements. But nothing pays for
//! bytes that no application or site takes, so their receiver then sends an empty frame.
//! A full buffer holds no sender back: it forgets its oldest bytes, and a leg that needs them is refused.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Digest;

use crate::wire::Binding;

/// One end's counts, and its buffer of bytes that may have to be sent again.
#[derive(Debug)]
pub struct Sequence {
    /// The outgoing stream from `kept` to `written`.
    chunks: VecDeque<Vec<u8>>,
    kept: u64,
    /// How much of it the current leg has taken.
    sent: u64,
    written: u64,
    /// How much of it the peer says that it has.
    acknowledged: u64,
    /// The index in `chunks`, and the place in the stream, of the chunk that `sent` lies in.
    cursor: (usize, u64),
    replayed: u64,
    capacity: u64,
    is_final: bool,
    received: u64,
    /// How much of that the peer has been told of.
    reported: u64,
    header: Vec<u8>,
    payload_left: u64,
    /// Bytes that the current leg will repeat.
    duplicates: u64,
    is_peer_final: bool,
    /// Nothing is sent until the relay has said how much it has.
    awaits_position: bool,
}

/// The first thing said on a leg, inside its TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resume {
    /// Names the session. It is secret, so no first hop can forge a leg or link one to another.
    pub ticket: Digest,
    /// Counts from 0, which begins a session. A leg that is overtaken by a later one is refused.
    pub leg: u32,
    /// How much of the relay's stream the client has.
    pub received: u64,
    /// Where the client's own stream takes up again, or [`Self::ASK`].
    pub resends_from: u64,
}

impl Resume {
    /// Its length when encoded.
    pub const BYTES: usize = 32 + 4 + 8 + 8;

    /// Asks the relay to answer with its [`Sequence::received`], from which the client will go on.
    pub const ASK: u64 = u64::MAX;

    /// The ticket of the session whose first leg has this binding.
    pub fn ticket(binding: Binding) -> Digest {
        Digest::of("tollgate/resume/1", &binding)
    }
}

/// How much of one end's stream has been written, and how much of that the other end has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the type's description names both")]
pub struct Flight {
    pub written: u64,
    pub acknowledged: u64,
}

/// What to read from the leg next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expected {
    /// Up to this many bytes for [`Sequence::handle_framing`].
    Framing(usize),
    /// Up to this many bytes of payload, to be counted by [`Sequence::handle_payload`].
    Payload(u64),
}

impl Sequence {
    /// What is kept for a peer that has paid nothing.
    pub const LEAST_CAPACITY: u64 = 64 << 10;
    /// The most that is ever kept: 130 ms of a gigabit link.
    pub const MOST_CAPACITY: u64 = 16 << 20;
    /// How long an end leaves [`Self::is_acknowledgement_owed`] to a receipt, which takes at most 250 ms.
    pub const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(300);
    /// A quarter of the least [`FlightWindow`](crate::FlightWindow).
    const MOST_UNREPORTED: u64 = 4 << 10;
    /// Half of what an opening fee buys. A peer that has paid nothing gets only its capacity.
    const REPLAY_ALLOWANCE: u64 = 512 << 10;
    /// TCP's first flight on a new connection. Any more would wait a round trip anyway.
    const MOST_RESENT_UNASKED: u64 = 16 << 10;
    const HEADER_BYTES: usize = 12;
    const FINAL: u32 = 1 << 31;
    /// Small frames share a chunk, so that the buffer's overhead is bounded too.
    const CHUNK_BYTES: usize = 2048;

    /// A stream that keeps up to `capacity` unacknowledged bytes.
    pub fn new(capacity: u64) -> Self {
        Self {
            chunks: VecDeque::new(),
            kept: 0,
            sent: 0,
            written: 0,
            acknowledged: 0,
            cursor: (0, 0),
            replayed: 0,
            capacity,
            is_final: false,
            received: 0,
            reported: 0,
            header: Vec::with_capacity(Self::HEADER_BYTES),
            payload_left: 0,
            duplicates: 0,
            is_peer_final: false,
            awaits_position: false,
        }
    }

    /// Changes how much is kept.
    pub fn set_capacity(&mut self, bytes: u64) {
        self.capacity = bytes.min(Self::MOST_CAPACITY);
    }

    /// Has every frame from now on tell the peer not to wait for another leg.
    pub fn finish(&mut self) {
        self.is_final = true;
    }

    /// Whether the peer has said so.
    pub fn is_peer_final(&self) -> bool {
        self.is_peer_final
    }

    /// Appends one frame, and returns the length of its payload, which must be under 2 GiB.
    pub fn write(&mut self, payload: &[IoSlice<'_>]) -> usize {
        let length: usize = payload.iter().map(|slice| slice.len()).sum();
        let framed = Self::HEADER_BYTES + length;
        if self.chunks.back().is_none_or(|last| last.capacity() - last.len() < framed) {
            self.chunks.push_back(Vec::with_capacity(framed.max(Self::CHUNK_BYTES)));
        }
        if let Some(chunk) = self.chunks.back_mut() {
            let flags = if self.is_final { Self::FINAL } else { 0 };
            chunk.extend_from_slice(&(length as u32 | flags).to_le_bytes());
            chunk.extend_from_slice(&self.received.to_le_bytes());
            for slice in payload {
                chunk.extend_from_slice(slice);
            }
        }
        self.written += framed as u64;
        self.reported = self.received;
        self.forget_until(self.written.saturating_sub(self.capacity));
        length
    }

    /// The next bytes for the leg. It is empty when the leg has taken them all.
    pub fn unsent(&mut self) -> &[u8] {
        if self.awaits_position {
            return &[];
        }
        let (index, start) = &mut self.cursor;
        while *index + 1 < self.chunks.len()
            && *start + self.chunks[*index].len() as u64 <= self.sent
        {
            *start += self.chunks[*index].len() as u64;
            *index += 1;
        }
        self.chunks.get(*index).map_or(&[], |chunk| &chunk[(self.sent - *start) as usize..])
    }

    /// The leg has taken this much of [`Self::unsent`].
    pub fn handle_sent(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    /// What to read next.
    pub fn expected(&self) -> Expected {
        match (self.duplicates, self.payload_left) {
            (0, 0) => Expected::Framing(Self::HEADER_BYTES - self.header.len()),
            (0, left) => Expected::Payload(left),
            (duplicates, _) => Expected::Framing(duplicates.min(Self::CHUNK_BYTES as u64) as usize),
        }
    }

    /// Takes bytes that were read for [`Expected::Framing`].
    pub fn handle_framing(&mut self, bytes: &[u8]) {
        if self.duplicates > 0 {
            self.duplicates -= bytes.len() as u64;
            return;
        }
        self.received += bytes.len() as u64;
        self.header.extend_from_slice(bytes);
        if let Ok((length, acknowledged)) = borsh::from_slice::<(u32, u64)>(self.whole_header()) {
            self.header.clear();
            self.payload_left = u64::from(length & !Self::FINAL);
            self.is_peer_final |= length & Self::FINAL != 0;
            self.acknowledged = acknowledged.clamp(self.acknowledged, self.written);
            self.forget_until(acknowledged);
        }
    }

    /// Counts bytes that were read for [`Expected::Payload`].
    pub fn handle_payload(&mut self, bytes: usize) {
        self.received += bytes as u64;
        self.payload_left -= bytes as u64;
    }

    /// How much of the peer's stream has arrived.
    pub fn received(&self) -> u64 {
        self.received
    }

    /// Whether the peer may be waiting to hear what has arrived. Any frame tells it.
    pub fn is_acknowledgement_owed(&self) -> bool {
        self.received - self.reported >= Self::MOST_UNREPORTED
    }

    /// How much of this end's stream is on its way.
    pub fn flight(&self) -> Flight {
        Flight { written: self.written, acknowledged: self.acknowledged }
    }

    /// The client moves to a new leg.
    pub fn start_leg(&mut self, ticket: Digest, leg: u32) -> Resume {
        self.rewind(self.kept);
        self.awaits_position = self.written - self.kept > Self::MOST_RESENT_UNASKED;
        let resends_from = if self.awaits_position { Resume::ASK } else { self.kept };
        Resume { ticket, leg, received: self.received, resends_from }
    }

    /// Whether the client has said [`Resume::ASK`], and has had no answer.
    pub fn awaits_position(&self) -> bool {
        self.awaits_position
    }

    /// The relay says how much it has. Returns whether the stream can go on from there.
    pub fn handle_position(&mut self, received: u64) -> bool {
        if !(self.kept..=self.written).contains(&received) {
            return false;
        }
        self.awaits_position = false;
        self.rewind(received);
        true
    }

    /// The relay moves to a new leg, unless either end has forgotten bytes that the other lacks.
    ///
    /// Bytes that are sent again earn nothing, so in all they may be no more than twice the stream,
    /// and an allowance for a young session whose first legs all fail.
    pub fn accept_leg(&mut self, resume: &Resume) -> bool {
        let Some(missing) = self.written.checked_sub(resume.received) else { return false };
        let is_asking = resume.resends_from == Resume::ASK;
        let resends_from = if is_asking { self.received } else { resume.resends_from };
        let is_whole = resume.received >= self.kept && resends_from <= self.received;
        let allowance = self.capacity.min(Self::REPLAY_ALLOWANCE);
        if !is_whole || self.replayed + missing > 2 * self.written + allowance {
            return false;
        }
        self.replayed += missing;
        self.acknowledged = resume.received;
        self.duplicates = self.received - resends_from;
        self.rewind(resume.received);
        true
    }

    fn whole_header(&self) -> &[u8] {
        self.header.get(..Self::HEADER_BYTES).unwrap_or_default()
    }

    fn rewind(&mut self, to: u64) {
        self.sent = to;
        self.cursor = (0, self.kept);
    }

    /// Drops whole chunks, and none that the leg has yet to take.
    fn forget_until(&mut self, place: u64) {
        while let Some(first) = self.chunks.front()
            && self.kept + first.len() as u64 <= place.min(self.sent)
        {
            self.kept += first.len() as u64;
            self.chunks.pop_front();
            self.cursor = match self.cursor {
                (0, _) => (0, self.kept),
                (index, start) => (index - 1, start),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// One end, with what its application has written and read, and its leg's bytes in flight.
    struct End {
        sequence: Sequence,
        wrote: Vec<u8>,
        read: Vec<u8>,
        in_flight: VecDeque<u8>,
    }

    impl End {
        fn new(capacity: u64) -> Self {
            let sequence = Sequence::new(capacity);
            Self { sequence, wrote: Vec::new(), read: Vec::new(), in_flight: VecDeque::new() }
        }

        fn write(&mut self, length: usize) {
            let bytes: Vec<_> =
                (self.wrote.len()..).take(length).map(|at| (at % 251) as u8).collect();
            self.sequence.write(&[IoSlice::new(&bytes)]);
            self.wrote.extend(bytes);
        }

        fn send(&mut self, most: usize) {
            let unsent = self.sequence.unsent();
            let taken = unsent.len().min(most);
            self.in_flight.extend(&unsent[..taken]);
            self.sequence.handle_sent(taken);
        }

        fn receive(&mut self, from: &mut Self, most: usize) {
            let most = most.min(from.in_flight.len());
            match self.sequence.expected() {
                Expected::Framing(wanted) => {
                    let bytes: Vec<_> = from.in_flight.drain(..wanted.min(most)).collect();
                    self.sequence.handle_framing(&bytes);
                }
                Expected::Payload(wanted) => {
                    let length = most.min(wanted as usize);
                    self.read.extend(from.in_flight.drain(..length));
                    self.sequence.handle_payload(length);
                }
            }
        }

        fn deliver_all(&mut self, to: &mut Self) {
            while !self.sequence.unsent().is_empty() || !self.in_flight.is_empty() {
                self.send(usize::MAX);
                to.receive(self, usize::MAX);
            }
        }

        fn buffered(&self) -> usize {
            self.sequence.chunks.iter().map(Vec::capacity).sum()
        }
    }

    fn change_leg(client: &mut End, relay: &mut End) -> bool {
        client.in_flight.clear();
        relay.in_flight.clear();
        relay.sequence.accept_leg(&client.sequence.start_leg(Digest([0; 32]), 1))
            && (!client.sequence.awaits_position()
                || client.sequence.handle_position(relay.sequence.received()))
    }

    proptest! {
        #[test]
        fn both_streams_arrive_whole_wherever_legs_break(
            steps in prop::collection::vec((0..13u8, 0..5000usize), 0..200),
        ) {
            let mut client = End::new(Sequence::MOST_CAPACITY);
            let mut relay = End::new(Sequence::MOST_CAPACITY);
            // So that the limit on replays is never reached.
            relay.write(1 << 22);
            relay.deliver_all(&mut client);
            for (step, size) in steps {
                let (near, far) =
                    if step % 2 == 0 { (&mut client, &mut relay) } else { (&mut relay, &mut client) };
                match step / 2 {
                    0 => near.write(size),
                    1 | 2 => near.send(size),
                    3 | 4 => near.receive(far, size),
                    5 => near.receive(far, size % 12),
                    _ => prop_assert!(change_leg(&mut client, &mut relay)),
                }
            }
            client.deliver_all(&mut relay);
            relay.deliver_all(&mut client);
            prop_assert!(client.read == relay.wrote && relay.read == client.wrote);
        }
    }

    #[test]
    fn a_peer_that_never_acknowledges_fills_no_more_than_the_capacity_and_cannot_resume() {
        let mut client = End::new(Sequence::MOST_CAPACITY);
        let mut relay = End::new(100_000);
        for length in [1, 1100, 9000].repeat(200) {
            relay.write(length);
            while !relay.sequence.unsent().is_empty() {
                relay.send(usize::MAX);
            }
            assert!(relay.buffered() < 220_000);
        }
        assert!(!change_leg(&mut client, &mut relay));
    }

    #[test]
    fn an_upload_that_arrived_unacknowledged_is_not_sent_again() {
        let mut client = End::new(Sequence::MOST_CAPACITY);
        let mut relay = End::new(Sequence::MOST_CAPACITY);
        client.write(1_000_000);
        client.deliver_all(&mut relay);
        assert!(change_leg(&mut client, &mut relay));
        assert!(client.sequence.unsent().is_empty());
    }

    #[test]
    fn a_relay_cannot_ask_for_bytes_that_were_never_written() {
        let mut client = End::new(Sequence::MOST_CAPACITY);
        client.write(100_000);
        client.sequence.start_leg(Digest([0; 32]), 1);
        assert!(!client.sequence.handle_position(200_000));
    }

    #[test]
    fn an_acknowledgement_frees_the_buffer() {
        let mut client = End::new(Sequence::MOST_CAPACITY);
        let mut relay = End::new(Sequence::MOST_CAPACITY);
        relay.write(1_000_000);
        relay.deliver_all(&mut client);
        client.write(1);
        client.deliver_all(&mut relay);
        assert_eq!(relay.buffered(), 0);
    }

    #[test]
    fn a_young_session_on_an_overloaded_link_survives_many_legs_that_bring_nothing() {
        let mut client = End::new(Sequence::MOST_CAPACITY);
        let mut relay = End::new(1 << 20);
        relay.write(60_000);
        assert_eq!([(); 10].map(|()| change_leg(&mut client, &mut relay)), [true; 10]);
    }

    #[test]
    fn a_client_cannot_have_the_same_bytes_sent_for_ever() {
        let mut client = End::new(Sequence::MOST_CAPACITY);
        let mut relay = End::new(Sequence::MOST_CAPACITY);
        relay.write(1_000_000);
        assert_eq!([(); 3].map(|()| change_leg(&mut client, &mut relay)), [true, true, false]);
    }
}
