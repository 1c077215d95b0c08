//! The sending half of a stream.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::Violation;
use crate::limits::FRAGMENT_BYTES;
use crate::ranges::Ranges;
use crate::streams::Outgoing;

/// Where one direction of a stream stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SendState {
    /// More may be written.
    #[default]
    Open,
    /// It has been ended with this code, and the reader has not confirmed that yet.
    Finished(u64),
    /// The reader has passed on every byte, and the end.
    Delivered,
    /// One side abandoned it, with this code.
    Reset(u64),
}

impl SendState {
    /// Whether more of it may yet be passed on.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Open | Self::Finished(_))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Send {
    pub state: SendState,
    /// Each write is a datagram, so what the reader has taken is not a prefix.
    pub is_unordered: bool,
    /// Unacknowledged chunks, each with its offset.
    chunks: VecDeque<(u64, Bytes)>,
    pub written: u64,
    /// Every byte before this has been sent at least once.
    pub sent: u64,
    /// What the reader says that it has passed on.
    pub taken: u64,
    acked: Ranges,
    lost: Ranges,
}

impl Send {
    pub fn write(&mut self, bytes: Bytes) {
        let offset = self.written;
        self.written += bytes.len() as u64;
        self.chunks.push_back((offset, bytes));
    }

    pub fn reset(&mut self, code: u64) {
        self.state = SendState::Reset(code);
        self.written = self.sent;
        self.handle_ack(0..self.sent);
        self.chunks.clear();
    }

    pub fn unsent(&self) -> u64 {
        self.written - self.sent
    }

    /// The bytes from the first that is not acknowledged to the last that is written.
    pub fn outstanding(&self) -> u64 {
        self.written - self.acked_prefix()
    }

    pub fn outstanding_writes(&self) -> u64 {
        self.chunks.len() as u64
    }

    /// About how much memory its unacknowledged writes take.
    pub fn memory(&self) -> u64 {
        self.outstanding() + FRAGMENT_BYTES * self.outstanding_writes()
    }

    fn acked_prefix(&self) -> u64 {
        self.acked.first().filter(|range| range.start == 0).map_or(0, |range| range.end)
    }

    pub fn progress(&self) -> Outgoing {
        let Self { state, written, taken, .. } = *self;
        Outgoing { state, written, taken, outstanding: self.outstanding() }
    }

    fn chunk_at(&self, offset: u64) -> usize {
        self.chunks.partition_point(|(start, _)| *start <= offset) - 1
    }

    /// The offsets of the write that an unacknowledged byte came from.
    pub fn write_around(&self, offset: u64) -> Range<u64> {
        let (start, chunk) = &self.chunks[self.chunk_at(offset)];
        *start..start + chunk.len() as u64
    }

    pub fn first_lost(&self) -> Option<Range<u64>> {
        self.lost.first()
    }

    /// Gives `append` each chunk that has some of `range`, and which part of it that is.
    pub fn emit(&mut self, range: Range<u64>, mut append: impl FnMut(&Bytes, Range<usize>)) {
        for (offset, chunk) in self.chunks.range(self.chunk_at(range.start)..) {
            if *offset >= range.end {
                break;
            }
            let start = range.start.saturating_sub(*offset) as usize;
            append(chunk, start..chunk.len().min((range.end - offset) as usize));
        }
        self.sent = self.sent.max(range.end);
        self.lost.remove(range);
    }

    pub fn handle_ack(&mut self, range: Range<u64>) {
        self.lost.remove(range.clone());
        self.acked.insert(range);
        let prefix = self.acked_prefix();
        while self.chunks.pop_front_if(|(at, chunk)| *at + chunk.len() as u64 <= prefix).is_some() {
        }
    }

    pub fn handle_loss(&mut self, mut range: Range<u64>) {
        while let Some(gap) = self.acked.first_gap(range.clone()) {
            range.start = gap.end;
            self.lost.insert(gap);
        }
    }

    pub fn handle_taken(&mut self, offset: u64, is_end: bool) -> Result<(), Violation> {
        if offset > self.sent {
            return Err(Violation::FalseAck);
        }
        self.taken = self.taken.max(offset);
        if !self.is_unordered {
            self.handle_ack(0..offset);
        }
        if is_end && offset == self.written && matches!(self.state, SendState::Finished(_)) {
            self.state = SendState::Delivered;
            self.handle_ack(0..offset);
        }
        Ok(())
    }
}
