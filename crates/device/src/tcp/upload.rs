//! What a connection has received, in order or not.

use std::collections::VecDeque;

use smoltcp::wire::{TcpControl, TcpRepr, TcpSeqNumber};

use super::socket::{BUFFER_BYTES, distance};
use crate::ranges::Ranges;

/// A site's socket takes a smaller upload at once, whether or not its answer is read.
const SMALLEST_BLOCKED_UPLOAD: usize = 32 << 10;
/// A discarded answer is paid for. So it may be this many times its upload, up to the next limit.
const DISCARDED_PER_UPLOADED: usize = 64;
const MAX_DISCARDED: usize = 128 << 20;

#[derive(Default)]
pub(super) struct Upload {
    pub unread: VecDeque<u8>,
    pub next: TcpSeqNumber,
    total: usize,
    pub has_ended: bool,
    /// What is left of the window that the application was last told.
    pub told_window: usize,
    pub owes_ack: bool,
    /// The stream from `next` on, with zeros in its gaps.
    early: VecDeque<u8>,
    /// The parts of `early` that have arrived, and where the latest segment began.
    arrived: Ranges,
    latest: usize,
}

impl Upload {
    pub fn after(syn: TcpSeqNumber) -> Self {
        Self { next: syn + 1, ..Self::default() }
    }

    pub fn room(&self) -> usize {
        BUFFER_BYTES - self.unread.len()
    }

    pub fn has_gaps(&self) -> bool {
        !self.early.is_empty()
    }

    pub fn most_discarded(&self) -> usize {
        if self.total < SMALLEST_BLOCKED_UPLOAD {
            return 0;
        }
        self.total.saturating_mul(DISCARDED_PER_UPLOADED).min(MAX_DISCARDED)
    }

    /// It takes what there is room for. The edge of a scaled window moves back as it is rounded, and is no limit.
    pub fn handle_segment(&mut self, segment: &TcpRepr<'_>) {
        let known = distance(segment.seq_number, self.next);
        self.owes_ack |= segment.segment_len() > 0 || known > 0;
        if self.has_ended {
            return;
        }
        let Ok(known) = usize::try_from(known) else {
            return self.keep_early(known.unsigned_abs(), segment.payload);
        };
        let Some(new) = segment.payload.get(known..) else { return };
        let mut taken = new.len().min(self.room());
        self.unread.extend(&new[..taken]);
        self.has_ended = segment.control == TcpControl::Fin && taken == new.len();
        let passed = if self.has_ended { self.early.len() } else { taken.min(self.early.len()) };
        self.early.drain(..passed);
        self.arrived.advance(passed);
        let following = self.arrived.leading();
        self.unread.extend(self.early.drain(..following));
        self.arrived.advance(following);
        taken += following;
        self.total = self.total.saturating_add(taken);
        self.told_window = self.told_window.saturating_sub(taken);
        self.next += taken + usize::from(self.has_ended);
    }

    /// The SACK option's blocks: that of the latest segment, and then the last ones (RFC 2018).
    pub fn blocks(&self) -> [Option<(u32, u32)>; 3] {
        let latest = self.arrived.iter().filter(|range| range.contains(&self.latest));
        let others = self.arrived.iter().rev().filter(|range| !range.contains(&self.latest));
        let number = |offset| (self.next + offset).0 as u32;
        let mut blocks = latest.chain(others).map(|range| (number(range.start), number(range.end)));
        std::array::from_fn(|_| blocks.next())
    }

    /// An early FIN is not kept, so it is sent again.
    fn keep_early(&mut self, offset: usize, payload: &[u8]) {
        let end = (offset + payload.len()).min(self.room());
        if offset < end && self.arrived.insert(offset..end) {
            self.latest = offset;
            self.early.resize(self.arrived.end(), 0);
            self.early.range_mut(offset..end).zip(payload).for_each(|(kept, new)| *kept = *new);
        }
    }
}
