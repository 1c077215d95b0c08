//! Counts the payload that arrives on cancelled streams.
//!
//! h2 drops that without a word, so the frames' headers (RFC 9113, section 4.1) are read beneath it.

use std::collections::{BTreeMap, VecDeque};

use tollgate_protocol::ByteCount;
use tollgate_session::wire;

const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const PADDED: u8 = 0x8;

/// What has come from a relay on one HTTP/2 connection.
#[derive(Debug, Default)]
pub(crate) struct Arrivals {
    header: Vec<u8>,
    /// What is still to come of the current frame, and its stream if that is all payload.
    left: usize,
    stream: Option<u32>,
    /// Each open stream's payload so far.
    open: BTreeMap<u32, u64>,
    /// The streams that were cancelled last, and how much more of each may count.
    cancelled: VecDeque<(u32, u64)>,
    discarded: u64,
    frames: u64,
}

impl Arrivals {
    /// Takes the connection's next bytes.
    pub fn handle_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let wanted = if self.left > 0 { self.left } else { HEADER_BYTES - self.header.len() };
            let (part, rest) = bytes.split_at(wanted.min(bytes.len()));
            bytes = rest;
            if self.left > 0 {
                self.left -= part.len();
                self.count(part.len() as u64);
                continue;
            }
            self.header.extend_from_slice(part);
            if let [l0, l1, l2, kind, flags, s0, s1, s2, s3] = self.header[..] {
                self.left = u32::from_be_bytes([0, l0, l1, l2]) as usize;
                // No honest relay pads a frame.
                let is_payload = kind == DATA && flags & PADDED == 0;
                self.stream = is_payload.then_some(u32::from_be_bytes([s0, s1, s2, s3]));
                self.header.clear();
                self.frames += 1;
            }
        }
    }

    /// How many frames have begun, of any kind.
    pub fn frames(&self) -> u64 {
        self.frames
    }

    /// Begins to count a metered stream.
    pub fn open(&mut self, stream: u32) {
        self.open.insert(stream, 0);
    }

    /// Stops counting a stream, of which no more is to be paid for.
    pub fn close(&mut self, stream: u32) {
        self.open.remove(&stream);
    }

    /// The application has hung up, having taken this much, and `most` of the rest may count. It says
    /// whether the stream was open.
    pub fn cancel(&mut self, stream: u32, taken: u64, most: ByteCount) -> bool {
        let Some(arrived) = self.open.remove(&stream) else { return false };
        let untaken = arrived.saturating_sub(taken).min(most.0);
        self.discarded += untaken;
        if self.cancelled.len() == wire::MAX_STREAMS as usize {
            self.cancelled.pop_front();
        }
        self.cancelled.push_back((stream, most.0 - untaken));
        true
    }

    /// What has been discarded since the last call.
    pub fn take_discarded(&mut self) -> ByteCount {
        ByteCount(std::mem::take(&mut self.discarded))
    }

    fn count(&mut self, bytes: u64) {
        let Some(stream) = self.stream else { return };
        if let Some(arrived) = self.open.get_mut(&stream) {
            *arrived += bytes;
        } else if let Some((_, left)) = self.cancelled.iter_mut().find(|(id, _)| *id == stream) {
            self.discarded += bytes.min(*left);
            *left = left.saturating_sub(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOST: ByteCount = ByteCount(128 << 10);

    fn frame(kind: u8, flags: u8, stream: u32, size: u32) -> Vec<u8> {
        let payload = vec![0; size as usize];
        [&size.to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), &payload].concat()
    }

    #[test]
    fn a_cancelled_stream_cannot_use_up_what_is_allowed_for_others() {
        let mut arrivals = Arrivals::default();
        [3, 5].into_iter().for_each(|stream| arrivals.open(stream));
        arrivals.handle_bytes(&frame(DATA, 0, 3, 100_000));
        assert!(arrivals.cancel(3, 0, MOST) && arrivals.cancel(5, 0, MOST));
        arrivals.handle_bytes(&frame(DATA, 0, 3, 100_000));
        assert_eq!(arrivals.take_discarded(), MOST);
    }

    #[test]
    fn only_the_untaken_payload_of_cancelled_streams_counts_however_it_is_cut_up() {
        const HEADERS: u8 = 1;
        let frames = [
            frame(HEADERS, 0, 3, 1),
            frame(DATA, 0, 1, 20),
            frame(DATA, 0, 3, 0),
            frame(DATA, 0, 3, 300),
            frame(DATA, PADDED, 3, 4000),
            frame(DATA, 0, 5, 50_000),
            frame(DATA, 0, 7, 600),
        ];
        for piece in [1, 7, 100_000] {
            let mut arrivals = Arrivals::default();
            let receive = |arrivals: &mut Arrivals| {
                frames.concat().chunks(piece).for_each(|bytes| arrivals.handle_bytes(bytes));
                arrivals.take_discarded().0
            };
            [3, 5, 7].into_iter().for_each(|stream| arrivals.open(stream));
            assert_eq!(receive(&mut arrivals), 0);
            arrivals.close(7);
            assert!(arrivals.cancel(3, 100, MOST) && !arrivals.cancel(7, 0, MOST));
            assert_eq!(receive(&mut arrivals), 200 + 300);
        }
    }
}
